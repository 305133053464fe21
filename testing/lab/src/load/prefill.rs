//! A store that is full, and warm, before the timetable starts.
//!
//! These stages try again what fails, and leave no records. Warming is paced, and filling may be. The
//! first version of each shared key follows from the plan, so the judge can tell what was written.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::body::{Body, scramble};
use super::schedule::Schedule;
use super::{Answer, Client, Family, Key, Members, PATIENCE, Plan, SETUP_PATIENCE};

/// Large objects go after the small ones, beside a flood of which they would get nowhere.
const SMALL_BYTES: u64 = 16_000;
/// For each process: small requests, and large ones.
const AT_ONCE: [usize; 2] = [1000, 200];
/// In one round of warming. More reads of one key would change no cache.
const MOST_READS_OF_A_KEY: u32 = 3;
/// Warming reads this many times as fast as the load. A flood would make links look degraded, so that reads went to
/// other replicas than the load's will, and warmed the wrong caches.
const WARMING_SPEED: f64 = 5.0;

fn idle_keys(count: u32) -> impl Iterator<Item = Key> {
    (0..count).map(|number| Key { family: Family::Idle, number })
}

fn paced(keys: impl Iterator<Item = Key>, per_s: f64) -> impl Stream<Item = Key> {
    let began = Instant::now();
    let when_due =
        move |(turn, key)| sleep_until(began + Duration::from_secs_f64(turn as f64 / per_s)).map(move |()| key);
    stream::iter(keys.enumerate()).then(when_due)
}

impl Plan {
    pub fn shared_keys(&self) -> Vec<Key> {
        Schedule::new(self).shared_keys().collect()
    }

    pub fn first_version(&self, key: Key) -> Body {
        Body { version: scramble(!self.seed ^ u64::from(key.number) << 32), size: self.scenario.load.size_of(key) }
    }
}

impl Members {
    pub(super) async fn fill(self: Arc<Self>) -> Result<()> {
        let plan = &self.plan;
        let all = plan.shared_keys().into_iter().chain(idle_keys(plan.scenario.load.idle_keys));
        let ours = all.skip(self.sender.site).step_by(plan.topology.sites());
        let put = async |client: &Client, key| {
            client.put(&plan.path_of(key), plan.first_version(key).whole()).await.map(|()| None)
        };
        self.flood(ours, put).await
    }

    pub(super) async fn churn(self: Arc<Self>) -> Result<()> {
        let (plan, stored) = (&self.plan, self.plan.scenario.load.idle_keys);
        let mut ours: Vec<_> = idle_keys(2 * stored).skip(self.sender.site).step_by(plan.topology.sites()).collect();
        ours.sort_by_key(|key| scramble(key.number.into()));
        let change = async |client: &Client, key: Key| {
            let (path, body) = (plan.path_of(key), Body { version: rand::random(), ..plan.first_version(key) });
            let deletes = key.number < stored && key.number.is_multiple_of(2);
            if deletes { client.delete(&path).await } else { client.put(&path, body.whole()).await }.map(|()| None)
        };
        self.flood(ours.into_iter(), change).await
    }

    /// One round: all sites together draw as many keys as there are, as the load would, and read them at an even rate.
    pub(super) async fn warm(self: Arc<Self>) -> Result<()> {
        let (plan, site, mut reads) = (&self.plan, self.sender.site, HashMap::<Key, u32>::new());
        let draws = f64::from(plan.scenario.load.shared_keys) * plan.topology.clients[site];
        let keys = Schedule::new(plan).popular_keys(site).take(draws as usize);
        let keys =
            keys.filter(|&key| *reads.entry(key).and_modify(|reads| *reads += 1).or_insert(1) <= MOST_READS_OF_A_KEY);
        let per_s = plan.scenario.load.gets_per_s * WARMING_SPEED * plan.topology.clients[site];
        let keys = paced(self.sender.turns(keys), per_s / self.sender.parts as f64);
        self.insist(keys, AT_ONCE[0], async |client, key| client.get(&plan.path_of(key)).await.map(Some)).await
    }

    async fn flood(
        &self,
        keys: impl Iterator<Item = Key>,
        send: impl AsyncFn(&Client, Key) -> Result<Option<Answer>>,
    ) -> Result<()> {
        let (small, large): (Vec<_>, _) =
            self.sender.turns(keys).partition(|&key| self.plan.scenario.load.size_of(key) <= SMALL_BYTES);
        let senders = self.plan.topology.sites() * self.sender.parts;
        let per_s = self.plan.scenario.load.fill_per_s.unwrap_or(f64::INFINITY) / senders as f64;
        for (mut keys, at_once) in [small, large].into_iter().zip(AT_ONCE) {
            // Otherwise one home after the other would be filled, while the nodes of the rest stood idle.
            if self.plan.scenario.load.home_share > 0.0 {
                keys.sort_by_key(|key| scramble(key.number.into()));
            }
            let per_s = per_s * at_once as f64 / AT_ONCE[0] as f64;
            // A paced fill that falls behind must not become a flood.
            self.insist(paced(keys.into_iter(), per_s), at_once.min(per_s as usize / 2 + 1), &send).await?;
        }
        Ok(())
    }

    /// Sends a request for each key until it succeeds, and gives up only once none has for a long time. `send` returns
    /// the answer to a read.
    async fn insist(
        &self,
        keys: impl Stream<Item = Key>,
        at_once: usize,
        send: impl AsyncFn(&Client, Key) -> Result<Option<Answer>>,
    ) -> Result<()> {
        let succeeded = Cell::new(Instant::now());
        let insist = async |key| loop {
            let client = self.client(self.nodes.pick(), key);
            match timeout(PATIENCE, send(client, key)).await.context("no answer").flatten() {
                Err(_) if succeeded.get().elapsed() < SETUP_PATIENCE => sleep(Duration::from_millis(500)).await,
                outcome => {
                    let (answer, right) = (outcome?, Answer::Found { version: self.plan.first_version(key).version });
                    ensure!(
                        answer.as_ref().is_none_or(|answer| *answer == right),
                        "{key:?} was answered wrongly: {answer:?}"
                    );
                    succeeded.set(Instant::now());
                    return Ok(());
                }
            }
        };
        keys.map(Ok).try_for_each_concurrent(at_once, insist).await
    }
}
