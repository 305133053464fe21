//! The open-loop load generator. One process stands for members in one site, and writes down all that they see.
//!
//! It needs only a [`Plan`] and the site's S3 endpoints, so it also serves other stores and separate machines.

pub mod body;
mod client;
mod connection;
mod prefill;
mod record;
mod rota;
mod schedule;
mod versions;
mod workload;

use std::collections::HashSet;
use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::body::Body;
use self::client::NotSent;
pub(crate) use self::client::Refused;
pub use self::client::{Client, Credentials};
pub use self::record::{Answer, Micros, Record, Request, SECOND};
use self::rota::Balancer;
pub use self::rota::Rota;
pub use self::schedule::Stream;
use self::schedule::{Due, PART_BYTES, Schedule, Task};
pub use self::workload::{Family, Key, Workload};
use crate::sandbox::{Urgency, allow_many_sockets};
use crate::scenario::Scenario;
use crate::wan::Topology;

/// A request that takes longer has failed. Bodies get more time, at `SLOWEST_BYTES_PER_S`.
pub const PATIENCE: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_PER_S: u64 = 100_000;
/// How long a new access key or bucket may take to reach every node of a store.
const SETUP_PATIENCE: Duration = Duration::from_secs(60);
/// The buckets that one site makes at a time. Twelve sites then keep the store as busy as a flood can without refusals.
const BUCKETS_AT_ONCE: usize = 80;

/// The table of sockets is made this large before the start, as far as the limit on open files allows.
const MOST_SOCKETS: u64 = 1 << 16;
/// What one process is given to send. That takes about half a core, and 12,000 sockets while a cut site holds requests.
const SENDER_REQUESTS_PER_S: f64 = 6_000.0;
/// A process that runs out of work waits this long for more to pile up, since waking costs more than a request does.
/// That counts in the waits that it measures.
const NAP: Duration = Duration::from_millis(1);

/// All that the sites' processes must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub scenario: Scenario,
    pub topology: Topology,
    pub credentials: Credentials,
    /// The owner of each bucket, unless `credentials` own them all.
    pub owners: Vec<Credentials>,
    /// Decides the schedule, the bodies and the buckets' names.
    pub seed: u64,
    pub start: SystemTime,
    /// Only if nodes restart in turn.
    pub rota: Option<Rota>,
}

impl Plan {
    pub fn new(scenario: Scenario, credentials: Credentials) -> Result<Self> {
        let topology = scenario.topology()?;
        Ok(Self {
            scenario,
            topology,
            credentials,
            owners: Vec::new(),
            seed: rand::random(),
            start: SystemTime::now(),
            rota: None,
        })
    }

    pub fn read(path: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?)?)
    }

    pub fn bucket(&self, number: u32) -> String {
        format!("lab-{:08x}-{number}", self.seed as u32)
    }

    pub fn bucket_of(&self, key: Key) -> String {
        self.bucket(self.bucket_number(key))
    }

    fn bucket_number(&self, key: Key) -> u32 {
        self.scenario.load.bucket_of(key, self.topology.sites())
    }

    pub fn owner_of(&self, bucket: u32) -> &Credentials {
        self.owners.get(bucket as usize).unwrap_or(&self.credentials)
    }

    /// `/bucket/key`.
    pub fn path_of(&self, key: Key) -> String {
        format!("/{}/{}", self.bucket_of(key), key.name())
    }

    /// Enough processes for each site to keep up.
    pub fn senders(&self) -> impl Iterator<Item = Sender> {
        let load = &self.scenario.load;
        self.topology.clients.iter().enumerate().flat_map(move |(site, share)| {
            let per_s = (load.puts_per_s + load.gets_per_s) * share;
            let parts = (per_s / SENDER_REQUESTS_PER_S) as usize + 1;
            (0..parts).map(move |part| Sender { site, part, parts, from: 0, first_node: 0 })
        })
    }

    /// The start, on this process's monotonic clock.
    pub fn start_instant(&self) -> std::time::Instant {
        // The two clocks cannot be read at once, so of a few tries take the one that was interrupted least.
        let read = |_| (std::time::Instant::now(), SystemTime::now(), std::time::Instant::now());
        let (now, wall, _) =
            (0..8).map(read).min_by_key(|(before, _, after)| *after - *before).unwrap_or_else(|| read(0));
        self.start.duration_since(wall).map_or_else(|past| now - past.duration(), |ahead| now + ahead)
    }
}

/// Which of a plan's requests one process sends.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Sender {
    /// Counting from 0.
    #[arg(long)]
    pub site: usize,
    /// Which of the site's processes this is, counting from 0.
    #[arg(long, default_value_t = 0)]
    pub part: usize,
    /// How many processes the site has. Give each at most 6,000 requests a second.
    #[arg(long, default_value_t = 1)]
    pub parts: usize,
    /// Leaves out the traffic that is due before this second, to go on with a plan that has been given more phases.
    #[arg(long, value_name = "SECOND", default_value_t = 0)]
    pub from: u64,
    /// The number of the first endpoint among its site's nodes, if the endpoints are only some of them.
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    pub first_node: usize,
}

impl Sender {
    /// Its turns among all that its site does.
    fn turns<T>(self, of_site: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        of_site.skip(self.part).step_by(self.parts)
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Stage {
    /// Makes this site's share of the buckets, before the start.
    Buckets,
    /// Writes this site's share of the shared keys, if the plan has them prefilled.
    Fill,
    /// After `fill`: reads them as the load will, but five times as fast. Repeat it until the disks' reads stop
    /// falling.
    Warm,
    /// After `fill`: changes for a site to miss, as fast as it can. It deletes half of the idle keys, overwrites the
    /// others, and adds as many new ones.
    Churn,
    /// Sends this site's part of the schedule.
    Traffic,
    /// Reads this site's share of all keys ever written, so that a lost write shows.
    Sweep,
}

/// Runs one sender's share of one stage, and writes its records to `output`.
pub fn run(
    plan: Plan,
    stage: Stage,
    sender: Sender,
    endpoints: &[SocketAddr],
    output: impl Write + Send,
) -> Result<()> {
    ensure!(sender.part < sender.parts, "--part must be below --parts");
    // The kernel stops a process with threads for tens of milliseconds each time that it doubles its table of sockets.
    let sockets = allow_many_sockets()?.min(MOST_SOCKETS);
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), sockets as i32 - 1)?);
    // Members do not share a CPU with the nodes. Where this is not allowed, late starts make the run void.
    if matches!(stage, Stage::Traffic) {
        Urgency::Load.claim();
    }
    let (records, to_write) = mpsc::unbounded_channel();
    let nodes = Balancer::new(&plan, sender.site, endpoints)?;
    let members = Arc::new(Members { start: plan.start_instant().into(), plan, sender, nodes, records });
    let nap = move || std::thread::sleep(if matches!(stage, Stage::Traffic) { NAP } else { Duration::ZERO });
    let runtime = tokio::runtime::Builder::new_current_thread().on_thread_park(nap).enable_all().build()?;
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| write_records(to_write, output));
        runtime.block_on(async {
            match stage {
                Stage::Buckets => {
                    members.make_versioned_bucket().await?;
                    members.make_buckets().await?
                }
                Stage::Fill => members.fill().await?,
                Stage::Warm => members.warm().await?,
                Stage::Churn => members.churn().await?,
                Stage::Traffic => {
                    let traffic = futures::future::join(members.clone().use_versions(), members.clone().send_traffic());
                    tokio::select! {
                        _ = traffic => {}
                        Some(()) = OptionFuture::from(members.plan.rota.as_ref().map(|it| members.nodes.follow(it))) => {}
                    }
                }
                Stage::Sweep => {
                    members.sweep_versions().await;
                    members.sweep().await
                }
            }
            anyhow::Ok(())
        })?;
        writer.join().map_err(|_| anyhow!("the writer of records panicked"))?
    })
}

/// Wakes ten times a second rather than for each record, until every sender has gone.
fn write_records(mut records: mpsc::UnboundedReceiver<Record>, output: impl Write) -> Result<()> {
    let mut output = std::io::BufWriter::new(output);
    while let Some(first) = records.blocking_recv() {
        std::thread::sleep(Duration::from_millis(100));
        first.write(&mut output)?;
        while let Ok(record) = records.try_recv() {
            record.write(&mut output)?;
        }
        output.flush()?;
    }
    Ok(())
}

struct Members {
    plan: Plan,
    start: Instant,
    sender: Sender,
    nodes: Balancer,
    records: mpsc::UnboundedSender<Record>,
}

impl Members {
    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    fn owner(&self, node: usize, bucket: u32) -> &Client {
        self.nodes.client(node, bucket)
    }

    fn client(&self, node: usize, key: Key) -> &Client {
        self.owner(node, self.plan.bucket_number(key))
    }

    async fn make_buckets(self: Arc<Self>) -> Result<()> {
        let Workload { buckets, made_through, .. } = self.plan.scenario.load;
        let maker = |number: u32| made_through.unwrap_or(number as usize % self.plan.topology.sites());
        let mut ours = Vec::from_iter((0..buckets).filter(|&number| maker(number) == self.sender.site));
        // The lowest numbers are the busiest, and in life those are not all made in the first second.
        if ours.len() > BUCKETS_AT_ONCE {
            ours.sort_by_key(|&number| body::scramble(number.into()));
        }
        let make = async |(number, deadline)| loop {
            let made =
                timeout(PATIENCE, self.owner(0, number).put(&format!("/{}", self.plan.bucket(number)), "".into()))
                    .await;
            match made.context("no answer").flatten() {
                Err(error)
                    if error
                        .downcast_ref::<Refused>()
                        .is_some_and(|refused| refused.code == "BucketAlreadyOwnedByYou") =>
                {
                    return Ok(());
                }
                Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(200)).await,
                made => return made.context("cannot make a bucket"),
            }
        };
        let ours = self.sender.turns(ours.into_iter()).map(|number| Ok((number, Instant::now() + SETUP_PATIENCE)));
        stream::iter(ours).try_for_each_concurrent(BUCKETS_AT_ONCE.div_ceil(self.sender.parts), make).await
    }

    async fn send_traffic(self: Arc<Self>) {
        let mut in_flight = tokio::task::JoinSet::new();
        let is_ours = |due: &Due| due.site == self.sender.site && due.at >= self.sender.from * SECOND;
        for due in self.sender.turns(Schedule::new(&self.plan).filter(is_ours)) {
            if due.at > self.now() || Instant::now() < self.start {
                sleep_until(self.start + Duration::from_micros(due.at)).await;
            }
            let members = self.clone();
            in_flight.spawn(async move { members.perform(due).await });
            while in_flight.try_join_next().is_some() {}
        }
        in_flight.join_all().await;
    }

    async fn sweep(self: Arc<Self>) {
        let (plan, mut seen) = (&self.plan, HashSet::new());
        let ours = Schedule::new(plan).filter_map(|due| match due.task {
            Task::Put(body) | Task::Swap(body) | Task::Backup { body, .. } => Some((due.key, body.size)),
            _ => None,
        });
        let prefilled = if plan.scenario.load.sweeps_prefilled { plan.shared_keys() } else { Vec::new() };
        let ours = ours.chain(prefilled.into_iter().map(|key| (key, plan.scenario.load.size_of(key))));
        let reader = |key: &Key| {
            let point = body::scramble(key.number.into()) as f64 / u64::MAX as f64;
            schedule::index_at(plan.topology.sizes.iter().copied(), point)
        };
        let ours = ours.filter(|(key, _)| reader(key) == self.sender.site && seen.insert(*key));
        // At a third of a second each, about as many GETs a second as the load itself sent.
        let at_once = (plan.scenario.load.gets_per_s / 3.0 * plan.topology.sizes[self.sender.site]) as usize;
        // No node has any of these bodies cached, so where lines are the limit that would be more than they carry.
        let most = plan.topology.lines[self.sender.site].mbit.map_or(usize::MAX, |mbit| mbit as usize);
        let at_once = at_once.min(most) / self.sender.parts;
        let read = async |(key, size)| self.get(self.now(), key, size).await;
        stream::iter(self.sender.turns(ours)).for_each_concurrent(at_once.max(16), read).await;
    }

    async fn perform(&self, Due { at, key, task, .. }: Due) {
        match task {
            Task::Get => self.get(at, key, self.plan.scenario.load.size_of(key)).await,
            Task::Put(body) => {
                let (path, bytes) = (self.plan.path_of(key), body.whole());
                let request =
                    Request::Put { version: body.version, etag: if key.is_listed() { body::etag(&bytes) } else { 0 } };
                let put = |node: usize| self.client(node, key).put(&path, bytes.clone());
                self.call(at, key, body.size, request, put, |_| Answer::Done).await;
            }
            Task::Delete => {
                let path = self.plan.path_of(key);
                self.call(at, key, 0, Request::Delete, |node| self.client(node, key).delete(&path), |_| Answer::Done)
                    .await;
            }
            Task::List => {
                let (bucket, folder) = (self.plan.bucket_of(key), key.folder());
                self.call(
                    at,
                    key,
                    0,
                    Request::List,
                    |node| self.client(node, key).list(&bucket, &folder),
                    Answer::clone,
                )
                .await;
            }
            Task::Swap(body) => drop(Box::pin(self.swap(at, key, body)).await),
            Task::Backup { body, gap } => drop(Box::pin(self.back_up(at, key, body, gap)).await),
        }
    }

    async fn get(&self, due: Micros, key: Key, size: u64) {
        let path = self.plan.path_of(key);
        self.call(due, key, size, Request::Get, |node| self.client(node, key).get(&path), Answer::clone).await;
    }

    async fn swap(&self, due: Micros, key: Key, body: Body) -> Option<Answer> {
        let (path, bytes) = (self.plan.path_of(key), body.whole());
        let get = |node| self.client(node, key).get(&path);
        let seen = self.call(due, key, body.size, Request::Get, get, Answer::clone).await?;
        let from = if let Answer::Found { version } = seen { Some(version) } else { None };
        let expected = from.map(|version| body::whole_etag(&Body { version, ..body }.whole()));
        let request = Request::Swap { from, version: body.version, etag: body::etag(&bytes) };
        let put = |node| self.client(node, key).put_if(&path, expected.as_deref(), bytes.clone());
        self.call(self.now(), key, body.size, request, put, Answer::clone).await
    }

    /// Every part is sent when it is due, whatever became of the others. One failure leaves the backup incomplete.
    async fn back_up(&self, at: Micros, key: Key, body: Body, gap: Micros) -> Option<()> {
        let path = &self.plan.path_of(key);
        let begin = |node: usize| self.client(node, key).begin_upload(path);
        let upload = &self.call(at, key, 0, Request::Part, begin, |_| Answer::Done).await?;
        let begun = self.now();
        let parts = (0..body.size / PART_BYTES).map(async |part| {
            let due = begun + part * gap;
            sleep_until(self.start + Duration::from_micros(due)).await;
            let bytes = body.slice(part * PART_BYTES, PART_BYTES as usize);
            let put = |node: usize| self.client(node, key).put_part(path, upload, part + 1, bytes.clone());
            self.call(due, key, PART_BYTES, Request::Part, put, |_| Answer::Done).await
        });
        let parts: String = futures::future::join_all(parts).await.into_iter().collect::<Option<_>>()?;
        let complete = |node: usize| self.client(node, key).complete_upload(path, upload, &parts);
        let request = Request::Put { version: body.version, etag: 0 };
        self.call(self.now(), key, 0, request, complete, |_| Answer::Done).await
    }

    /// Sends one request to any node of the site, and records it. Like a site's load balancer, it passes over
    /// nodes that refuse the connection.
    async fn call<T, Sent: Future<Output = Result<T>>>(
        &self,
        due: Micros,
        key: Key,
        size: u64,
        request: Request,
        send: impl Fn(usize) -> Sent,
        answer: impl FnOnce(&T) -> Answer,
    ) -> Option<T> {
        let start = self.now();
        let mut node = self.nodes.pick();
        let sent = timeout(PATIENCE + Duration::from_secs(size / SLOWEST_BYTES_PER_S), async {
            let mut others = 1..self.nodes.own();
            loop {
                match send(node).await {
                    Err(error) if error.is::<NotSent>() && others.next().is_some() => {
                        node = (node + 1) % self.nodes.own()
                    }
                    outcome => return outcome,
                }
            }
        });
        let outcome = sent.await.map_err(|_| anyhow!("no answer in time")).flatten();
        let answer = outcome.as_ref().map_or_else(|error| Answer::Failed(format!("{error:#}")), answer);
        // The writer only stops when it cannot write, and then the process fails.
        let _ = self.records.send(Record {
            site: self.sender.site,
            node: self.sender.first_node + node,
            due,
            start,
            end: self.now(),
            key,
            size,
            request,
            answer,
        });
        outcome.ok()
    }
}
