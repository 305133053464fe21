//! Inquiries: asking every node for something that only it has, such as its metrics or its log of changes.
//!
//! One node of each site asks the others there, merges their answers and compresses them, so an inquiry crosses each line
//! once. Nothing is sent while nobody asks. An answer names the nodes that it has heard, so silence never passes for "nothing".

mod advice;
mod changes;
mod metrics;
mod usage;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_activity::{Change, Found, Gap, Month, Search, Traffic};
use cobble_cluster::NodeRecord;
use cobble_host::Class;
use cobble_model::{NodeId, Site, record};
use futures::{
    FutureExt,
    future::{join, join_all, select_ok},
};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use self::metrics::Series;
use crate::{Admin, api::SilentNode};

/// So many nodes of a site are greeted at once, and the first to answer asks the others.
const CANDIDATES: usize = 3;
const GREETING_TIME: Duration = Duration::from_secs(2);
/// Enough for all of a log on a spinning disk.
const SEARCH_TIME: Duration = Duration::from_secs(20);
const LIFE_CHECKED_EVERY: Duration = Duration::from_millis(250);
/// Of a site's answer, once it is decompressed.
const MAX_ANSWER: u64 = 64 << 20;
/// The threads that may wait for a disk on behalf of inquiries.
static DISK_READS: Semaphore = Semaphore::const_new(4);

record!(const QUESTION: Question = "question of an inquiry");
record!(const ANSWER: Answer = "answer to an inquiry");

#[derive(Clone, Serialize, Deserialize)]
enum Topic {
    Greeting,
    Metrics,
    Changes(Search),
    Traffic(Month),
    Encryption,
}

impl Topic {
    /// How long a node may take, how much longer the way between sites may, and the class in which it goes.
    fn terms(&self) -> (Duration, Duration, Class) {
        let seconds = Duration::from_secs;
        match self {
            // With the greeting, these stay within the 10 s that Prometheus waits.
            Self::Greeting | Self::Metrics | Self::Encryption => (seconds(2), seconds(4), Class::Request),
            Self::Changes(_) => (SEARCH_TIME + seconds(5), seconds(30), Class::Bulk),
            Self::Traffic(_) => (seconds(10), seconds(60), Class::Bulk),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Question {
    topic: Topic,
    /// The other nodes of its site that the receiver is to ask.
    mates: Vec<NodeId>,
}

/// Only the parts that belong to the topic are filled.
#[derive(Default, Serialize, Deserialize)]
struct Answer {
    heard: BTreeSet<NodeId>,
    metrics: Vec<(NodeId, Series)>,
    /// The latest first.
    changes: Vec<(NodeId, Change)>,
    gaps: Vec<(NodeId, Gap)>,
    /// By the id of the account.
    traffic: BTreeMap<String, Traffic>,
    /// Each disk's path, and whether it is encrypted, if the node can tell.
    disks: Vec<(NodeId, String, Option<bool>)>,
}

impl Answer {
    fn merge(topic: &Topic, answers: impl IntoIterator<Item = Self>) -> Self {
        let mut sum = Self::default();
        for Self { heard, metrics, changes, gaps, traffic, disks } in answers {
            sum.heard.extend(heard);
            sum.metrics.extend(metrics);
            sum.changes.extend(changes);
            sum.gaps.extend(gaps);
            traffic.into_iter().for_each(|(account, more)| *sum.traffic.entry(account).or_default() += more);
            sum.disks.extend(disks);
        }
        if let Topic::Changes(search) = topic {
            sum.changes.sort_by_key(|(_, change)| Reverse(change.time));
            sum.changes.truncate(search.most());
        }
        sum
    }

    fn pack(&self) -> Option<Bytes> {
        zstd::bulk::compress(&ANSWER.encode(self), zstd::DEFAULT_COMPRESSION_LEVEL).ok().map(Bytes::from)
    }

    fn unpack(packed: &[u8]) -> Option<Self> {
        let mut bytes = Vec::new();
        zstd::Decoder::with_buffer(packed).ok()?.take(MAX_ANSWER).read_to_end(&mut bytes).ok()?;
        ANSWER.decode(&bytes).ok()
    }
}

/// It is the only release that works beside this one and takes no inquiries.
fn runs_0_5(node: &NodeRecord) -> bool {
    node.release.as_ref().is_some_and(|release| release.version.starts_with("0.5."))
}

/// Runs long work away from the threads that serve members.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    tokio::task::spawn_blocking(work).await.ok()?
}

async fn from_disk<T: Send + 'static>(read: impl FnOnce() -> io::Result<T> + Send + 'static) -> Option<T> {
    let turn = DISK_READS.acquire().await.ok()?;
    aside(move || {
        let _turn = turn;
        read().inspect_err(|error| tracing::warn!("cannot read meta/activity: {error}")).ok()
    })
    .await
}

impl Admin {
    pub(crate) async fn answer_inquiry(self: Arc<Self>, question: Bytes) -> Option<Bytes> {
        let Question { topic, mates } = QUESTION.decode(&question).ok()?;
        let (limit, ..) = topic.terms();
        let others = join_all(mates.into_iter().map(|mate| self.put_to(mate, &topic, Vec::new(), limit)));
        let (own, others) = join(timeout(limit, self.own_answer(&topic)), others).await;
        aside(move || Answer::merge(&topic, others.into_iter().chain(own).flatten()).pack()).await
    }

    async fn own_answer(self: &Arc<Self>, topic: &Topic) -> Option<Answer> {
        let (admin, me, now) = (self.clone(), self.cluster.id(), self.cluster.now());
        let mut answer = Answer { heard: [me].into(), ..Answer::default() };
        match topic.clone() {
            Topic::Greeting => {}
            Topic::Metrics => answer.metrics.push((me, Series::of(&admin.node_metrics()))),
            Topic::Changes(search) => {
                let deadline = std::time::Instant::now() + SEARCH_TIME;
                let Found { changes, gaps } =
                    from_disk(move || admin.activity.changes.search(&search, deadline)).await?;
                answer.changes = changes.into_iter().map(|change| (me, change)).collect();
                answer.gaps = gaps.into_iter().map(|gap| (me, gap)).collect();
            }
            Topic::Traffic(month) => {
                answer.traffic = from_disk(move || admin.activity.traffic.in_month(month, Month::of(now))).await?;
            }
            Topic::Encryption => {
                let disks = from_disk(move || Ok(admin.machine.encryption())).await?;
                answer.disks = disks.into_iter().map(|(path, is_encrypted)| (me, path, is_encrypted)).collect();
            }
        }
        Some(answer)
    }

    /// It gives up early on a node that turns out to be away.
    async fn put_to(&self, node: NodeId, topic: &Topic, mates: Vec<NodeId>, limit: Duration) -> Option<Answer> {
        let question = QUESTION.encode(&Question { topic: topic.clone(), mates });
        let until_away = async {
            while self.may_answer(node) {
                sleep(LIFE_CHECKED_EVERY).await;
            }
        };
        let packed = tokio::select! {
            answer = timeout(limit, self.cluster.inquire(node, topic.terms().2, question)) => answer.ok()??,
            () = until_away => return None,
        };
        aside(move || Answer::unpack(&packed)).await
    }

    fn may_answer(&self, node: NodeId) -> bool {
        node == self.cluster.id() || self.cluster.is_up(node)
    }

    async fn inquire_of_site(&self, topic: &Topic, mut nodes: Vec<NodeId>) -> Option<Answer> {
        let (own_time, time_on_the_way, _) = topic.terms();
        nodes.sort_by_key(|&node| (node != self.cluster.id(), !self.cluster.shows_life(node)));
        let greet = |&node: &NodeId| {
            let answer = self.put_to(node, &Topic::Greeting, Vec::new(), GREETING_TIME);
            answer.map(move |answer| answer.map(|_| node).ok_or(())).boxed()
        };
        let relay = match nodes[..] {
            [first, ..] if first == self.cluster.id() || nodes.len() == 1 => first,
            _ => select_ok(nodes.iter().take(CANDIDATES).map(greet)).await.ok()?.0,
        };
        nodes.retain(|&node| node != relay);
        self.put_to(relay, topic, nodes, own_time + time_on_the_way).await
    }

    /// Also returns the nodes that should have answered: those of the layout, and any other that is up.
    async fn inquire(&self, topic: Topic) -> (Answer, Vec<NodeRecord>) {
        let (mut nodes, layout) = (self.cluster.nodes(), self.cluster.layout().unwrap_or_default());
        nodes.retain(|node| layout.node(node.id).is_some() || self.may_answer(node.id));
        nodes.sort_by(|a, b| (&a.site, a.id).cmp(&(&b.site, b.id)));
        let mut sites = BTreeMap::<Site, Vec<NodeId>>::new();
        for node in nodes.iter().filter(|node| self.may_answer(node.id) && !runs_0_5(node)) {
            sites.entry(node.site.clone()).or_default().push(node.id);
        }
        let answers = join_all(sites.into_values().map(|nodes| self.inquire_of_site(&topic, nodes))).await;
        let merged = aside(move || Some(Answer::merge(&topic, answers.into_iter().flatten()))).await;
        (merged.unwrap_or_default(), nodes)
    }

    fn silent_among(&self, nodes: &[NodeRecord], answer: &Answer) -> Vec<SilentNode> {
        let describe = |node: &NodeRecord| SilentNode {
            id: node.id.to_string(),
            site: node.site.to_string(),
            is_too_old: runs_0_5(node),
        };
        nodes.iter().filter(|node| !answer.heard.contains(&node.id)).map(describe).collect()
    }
}
