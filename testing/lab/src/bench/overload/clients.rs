//! Clients that retry as the AWS SDKs do, and what became of each of their attempts.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::Cluster;
use crate::load::body::{Body, scramble};
use crate::load::{Answer, Client, Plan, Refused};

const BYTES: u64 = 5_000;
/// Each pause is drawn between nothing and this. Real SDKs also stop retrying once most attempts fail, and these do not.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];
const TIMEOUT: Duration = Duration::from_secs(10);
/// Of one site. An attempt that finds them all in use is not sent.
const CONNECTIONS: usize = 6_000;
const FILLERS: usize = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Served,
    Refused,
    /// Any other error, or no answer.
    Failed,
    Unsent,
}

pub struct Attempt {
    /// Since the load began.
    pub ended: Duration,
    pub wait: Duration,
    pub outcome: Outcome,
    pub is_quiet_member: bool,
}

#[derive(Clone, Copy)]
pub enum Mix {
    /// Four GETs of this many keys of each site, a few of them far busier than the rest, for each PUT of a new key.
    Cached(u64),
    /// Only GETs, and none of a key that has been read before.
    Cold(u64),
}

#[derive(Clone, Copy)]
pub enum Pace<'a> {
    /// Writes the keys that the GETs will read.
    Fill,
    /// So many clients in each site, for so long, each waiting for its answer.
    Closed(usize, Duration),
    /// Requests a second from all sites together, whatever became of the earlier ones, and for how long.
    Open(&'a [(f64, Duration)]),
}

pub struct Clients<'a> {
    cluster: &'a Cluster<'a>,
    plan: &'a Plan,
    mix: Mix,
    /// For each site, in no order.
    unread: Vec<VecDeque<u64>>,
}

impl<'a> Clients<'a> {
    /// The owner of bucket 0 is the quiet member, who makes one request in this many, as counted at the first rate.
    const QUIET_SHARE: f64 = 50.0;

    pub fn new(cluster: &'a Cluster<'a>, plan: &'a Plan, mix: Mix) -> Self {
        let (Mix::Cached(keys) | Mix::Cold(keys)) = mix;
        let shuffled = |_| {
            let mut keys = Vec::from_iter(0..keys);
            keys.shuffle(&mut rand::rng());
            keys.into()
        };
        Self { cluster, plan, mix, unread: (0..plan.topology.sites()).map(shuffled).collect() }
    }

    /// Fails at a wrong answer.
    pub fn run(&mut self, pace: Pace) -> Result<Vec<Attempt>> {
        let (cluster, plan, mix, began) = (self.cluster, self.plan, self.mix, Instant::now());
        let in_site = |site, unread| {
            cluster.rig.enter(site, move || {
                let client = |bucket| Client::new(cluster.endpoints(site)[0], plan.owner_of(bucket).clone());
                let (members, unread) = ((0..plan.scenario.load.buckets).map(client).collect(), RefCell::new(unread));
                let site = Site { plan, site, mix, began, members, unread, in_use: 0.into(), attempts: <_>::default() };
                tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(site.run(pace))?;
                Ok(site.attempts.into_inner())
            })
        };
        std::thread::scope(|scope| {
            let start = |(site, unread)| scope.spawn(move || in_site(site, unread));
            let mut attempts = Vec::new();
            for site in self.unread.iter_mut().enumerate().map(start).collect::<Vec<_>>() {
                attempts.extend(site.join().map_err(|_| anyhow!("the clients panicked"))??);
            }
            Ok(attempts)
        })
    }
}

struct Site<'a> {
    plan: &'a Plan,
    site: usize,
    mix: Mix,
    began: Instant,
    members: Vec<Client>,
    unread: RefCell<&'a mut VecDeque<u64>>,
    in_use: Cell<usize>,
    attempts: RefCell<Vec<Attempt>>,
}

impl Site<'_> {
    async fn run(&self, pace: Pace<'_>) -> Result<()> {
        let (Mix::Cached(keys) | Mix::Cold(keys)) = self.mix;
        match pace {
            Pace::Fill => {
                let put =
                    async |key| self.retry(key, true).await?.then_some(()).context("the store could not be filled");
                stream::iter(0..keys).map(put).buffer_unordered(FILLERS).try_collect().await
            }
            Pace::Closed(clients, time) => {
                let client = async |_| {
                    while self.began.elapsed() < time {
                        self.request(false).await?;
                    }
                    Ok(())
                };
                (0..clients).map(client).collect::<FuturesUnordered<_>>().try_collect().await
            }
            Pace::Open(steps) => {
                let quiet = [(steps[0].0 / Clients::QUIET_SHARE, steps.iter().map(|&(_, time)| time).sum())];
                tokio::try_join!(self.offer(steps, false), self.offer(&quiet, true)).map(drop)
            }
        }
    }

    async fn offer(&self, steps: &[(f64, Duration)], is_quiet: bool) -> Result<()> {
        let (mut under_way, mut due, mut end) = (FuturesUnordered::new(), self.began, self.began);
        for &(rate, time) in steps {
            end += time;
            while due < end {
                while due <= Instant::now().min(end) {
                    under_way.push(self.request(is_quiet));
                    let mean_gap = self.plan.topology.sites() as f64 / rate;
                    due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() * mean_gap);
                }
                tokio::select! {
                    Some(ended) = under_way.next() => ended?,
                    () = sleep_until(due) => {}
                }
            }
        }
        under_way.try_collect().await
    }

    /// The quiet member's keys are few.
    fn bucket_of(&self, key: u64) -> usize {
        if key.is_multiple_of(32) { 0 } else { 1 + key as usize % (self.members.len() - 1) }
    }

    async fn request(&self, is_quiet: bool) -> Result<()> {
        let is_own = |key: &u64| (self.bucket_of(*key) == 0) == is_quiet;
        match self.mix {
            Mix::Cached(keys) => {
                let is_put = rand::random_ratio(1, 5);
                let draw = || match is_put {
                    true => rand::random_range(keys..u64::MAX),
                    false => (rand::random::<f64>().powi(3) * keys as f64) as u64,
                };
                self.retry(std::iter::repeat_with(draw).find(is_own).unwrap_or_default(), is_put).await.map(drop)
            }
            Mix::Cold(_) => {
                let place = self.unread.borrow().iter().position(is_own);
                let key =
                    place.and_then(|at| self.unread.borrow_mut().remove(at)).context("every key has been read")?;
                if !self.retry(key, false).await? {
                    self.unread.borrow_mut().push_back(key);
                }
                Ok(())
            }
        }
    }

    /// Returns whether the request was served in the end.
    async fn retry(&self, key: u64, is_put: bool) -> Result<bool> {
        for pause in PAUSES {
            if self.attempt(key, is_put).await? {
                return Ok(true);
            }
            sleep(pause.mul_f64(rand::random())).await;
        }
        self.attempt(key, is_put).await
    }

    async fn attempt(&self, key: u64, is_put: bool) -> Result<bool> {
        let (sent, mut outcome) = (Instant::now(), Outcome::Unsent);
        if self.in_use.get() < CONNECTIONS {
            self.in_use.update(|count| count + 1);
            outcome = Box::pin(timeout(TIMEOUT, self.exchange(key, is_put))).await.unwrap_or(Ok(Outcome::Failed))?;
            self.in_use.update(|count| count - 1);
        }
        let (ended, wait, is_quiet_member) = (self.began.elapsed(), sent.elapsed(), self.bucket_of(key) == 0);
        self.attempts.borrow_mut().push(Attempt { ended, wait, outcome, is_quiet_member });
        Ok(outcome == Outcome::Served)
    }

    async fn exchange(&self, key: u64, is_put: bool) -> Result<Outcome> {
        let (bucket, version) = (self.bucket_of(key), scramble(self.plan.seed ^ key) ^ self.site as u64);
        let (client, path) =
            (&self.members[bucket], format!("/{}/{}-{key}", self.plan.bucket(bucket as u32), self.site));
        let answer = match is_put {
            true => client.put(&path, Body { version, size: BYTES }.whole()).await.map(|()| Answer::Found { version }),
            false => client.get(&path).await,
        };
        Ok(match answer {
            Ok(answer) => {
                ensure!(answer == Answer::Found { version }, "a GET of {path} was answered wrongly: {answer:?}");
                Outcome::Served
            }
            Err(error) if error.downcast_ref::<Refused>().is_some_and(|it| it.code == "SlowDown") => Outcome::Refused,
            Err(_) => Outcome::Failed,
        })
    }
}
