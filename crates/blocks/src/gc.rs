//! Garbage collection of blocks: releasing the references of versions that were deleted, overwritten, or never
//! committed.
//!
//! A block's replicas need not be told that an object has gone, so nothing can be lost on the way. Each of the three walks
//! a third of the references that are past their deadlines, and asks one replica of each object about them, many at a
//! time. Only for those that look dead does it gather the proof, from a quorum. It then writes the tombstone to its own
//! disk, and repair spreads it. While one of the three is away or full, the next walks its third too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{Class, DiskError};
use cobble_model::{
    Entry, Key, Kind, NodeId, PartitionId, Stamp, UploadId,
    mutation::{self, Limit},
    reference::Reference,
};
use cobble_peers::rpc::Call;
use cobble_table::{
    coordinator::Fanout,
    replica::{Txn, rows},
};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{
    Blocks,
    calls::{MAX_BATCH, RuleOutClaims, ScreenClaims},
    full_replicas::FullNodes,
    store::replaced::{Hint, hint},
};

/// References that are read at a time: a third of a full partition's. The more, the closer they lie on the disk.
const PAGE: Limit = Limit::new(16_384, 3);
/// References that are asked about together. With 120 nodes, that is dozens for each.
const MAX_IN_SWEEP: Limit = Limit::new(4096, 8);
const MAX_CALLS: usize = 32;
/// How many references that turn out to be needed are checked in a collection delay. Each costs about 80 bytes of WAN,
/// for nothing. With a delay of an hour this is 2 kB/s, and takes a node through its third of 5 million in 17 hours.
/// Dead ones are not limited.
const LIVE_PER_DELAY: u32 = 100_000;
/// Bounds on the pace, for a very short collection delay.
const MIN_TIME_PER_LIVE: Duration = Duration::from_millis(1);
const MIN_PAUSE: Duration = Duration::from_secs(1);

/// The bytes of blocks whose references look dead, and cannot be released since a replica of their object is away.
#[derive(Default)]
pub(super) struct Uncollected {
    in_last_sweep: AtomicU64,
    so_far: AtomicU64,
}

pub(super) async fn run(blocks: Arc<Blocks>) {
    let delay = blocks.settings.collection_delay;
    let time_per_live = MIN_TIME_PER_LIVE.max(delay / LIVE_PER_DELAY);
    loop {
        sleep(MIN_PAUSE.max(delay / 2)).await;
        let Uncollected { in_last_sweep, so_far } = &blocks.uncollected;
        blocks.sweep(time_per_live, |_| mutation::rule("sweep_checks_every_reference"), so_far).await;
        in_last_sweep.store(so_far.swap(0, Relaxed), Relaxed);
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HintReplaced(pub Vec<Hint>);

impl Call for HintReplaced {
    const ID: u8 = 163;
    const CLASS: Class = Class::Repair;
    type Reply = ();
}

/// Passes on this node's [hints](crate::store::replaced), and checks the references that all nodes' hints name.
pub(super) async fn follow_hints(blocks: Arc<Blocks>) {
    let (peers, replaced) = (&blocks.peers, &blocks.backlog.replaced);
    loop {
        sleep(MIN_PAUSE.max(blocks.settings.collection_delay / 2)).await;
        let own = HintReplaced(replaced.take_own(|partition, upload| blocks.share_in(partition) == Some(upload.0 % 3)));
        if !own.0.is_empty() && mutation::rule("sweep_follows_hints") {
            let nodes = blocks.table.layout().unwrap_or_default().nodes.iter().map(|node| node.id).collect::<Vec<_>>();
            let calls = stream::iter(nodes).map(|node| blocks.while_answering(node, peers.call(node, &own)));
            calls.buffer_unordered(MAX_CALLS).count().await;
        }
        let (heard, mut led) = (replaced.take_heard(), BTreeSet::new());
        if !heard.is_empty() {
            let is_named = |upload| heard.get(&hint(upload)).inspect(|_| _ = led.insert(hint(upload))).is_some();
            blocks.sweep(MIN_TIME_PER_LIVE, is_named, &AtomicU64::new(0)).await;
            replaced.keep(heard, &led);
        }
    }
}

/// Groups references by `group`, into batches that fit in a call.
fn batches<G: Ord + Copy>(
    references: Vec<Reference>,
    group: impl Fn(&Reference) -> Option<G>,
) -> Vec<(G, Vec<Reference>)> {
    let mut groups = BTreeMap::<G, Vec<Reference>>::new();
    for reference in references {
        group(&reference).inspect(|&group| groups.entry(group).or_default().push(reference));
    }
    groups
        .iter()
        .flat_map(|(&group, all)| all.chunks(MAX_BATCH.get()).map(move |batch| (group, batch.to_vec())))
        .collect()
}

impl Blocks {
    /// In this node's share of the references, counting one copy of each block.
    pub fn uncollected_bytes(&self) -> u64 {
        self.uncollected.in_last_sweep.load(Relaxed).max(self.uncollected.so_far.load(Relaxed))
    }

    /// Checks this node's share of the references whose uploads are `wanted`.
    async fn sweep(
        self: &Arc<Self>,
        time_per_live: Duration,
        mut wanted: impl FnMut(UploadId) -> bool,
        uncollected: &AtomicU64,
    ) {
        // A node that restarts every day must not walk the same first partitions every day.
        let mut partitions: Vec<_> = (0..self.table.partitions()).map(PartitionId).collect();
        partitions.rotate_left((self.peers.random() % u64::from(self.table.partitions())) as usize);
        let (mut overdue, full) = (Vec::new(), &mut FullNodes::default());
        for partition in partitions {
            let mut from = Some(Bytes::new());
            while let Some(start) = from.take() {
                match self.overdue_references(partition, &start, &mut wanted, full, &mut overdue).await {
                    Ok(next) => from = next,
                    Err(error) => tracing::warn!("cannot read the references of partition {}: {error}", partition.0),
                }
                if overdue.len() >= MAX_IN_SWEEP.get() {
                    sleep(time_per_live * self.check_references(std::mem::take(&mut overdue), full, uncollected).await)
                        .await;
                }
            }
        }
        sleep(time_per_live * self.check_references(overdue, full, uncollected).await).await;
    }

    /// Which third of the uploads is this node's to see to, if it is a replica.
    fn share_in(&self, partition: PartitionId) -> Option<u64> {
        let replicas = self.table.layout()?.placement(partition)?.replicas;
        replicas.iter().position(|&node| node == self.peers.id()).map(|share| share as u64)
    }

    /// This node's `own` third, and those before it whose replicas cannot see to them. A full one lacks references.
    async fn shares_to_walk(self: &Arc<Self>, partition: PartitionId, own: u64, full: &mut FullNodes) -> Vec<u64> {
        let mut shares = vec![own];
        let Some(replicas) = self.table.layout().and_then(|it| Some(it.placement(partition)?.replicas)) else {
            return shares;
        };
        for other in [(own + 2) % 3, (own + 1) % 3] {
            let node = replicas[other as usize];
            let is_away = self.peers.is_away(node) && mutation::rule("absent_replicas_third_is_walked");
            if !(is_away || full.contains(self, node).await && mutation::rule("full_replicas_third_is_walked")) {
                break;
            }
            shares.push(other);
        }
        shares
    }

    /// Adds this replica's share of one page of references to `overdue`, and returns where the next page starts.
    async fn overdue_references(
        self: &Arc<Self>,
        partition: PartitionId,
        from: &[u8],
        wanted: &mut impl FnMut(UploadId) -> bool,
        full: &mut FullNodes,
        overdue: &mut Vec<Reference>,
    ) -> Result<Option<Bytes>, DiskError> {
        let Some(share) = self.share_in(partition) else { return Ok(None) };
        let (store, running) = (&*self.table.replica.store.background(), self.running_deadlines());
        let page = rows::scan_heads(store, partition, from, &[Kind::REFERENCE.0], PAGE.get()).await?;
        let next = page.last().filter(|_| page.len() == PAGE.get()).map(|(name, _)| rows::successor(name));
        if page.is_empty() {
            return Ok(None);
        }
        let shares = self.shares_to_walk(partition, share, full).await;
        let mut is_due = |(upload, deadline): (UploadId, _)| {
            shares.contains(&(upload.0 % 3)) && wanted(upload) && !running.contains(&deadline)
        };
        let live = page.into_iter().filter(|(_, head)| head.head.is_some());
        let mut due: Vec<_> = live.map(|(name, head)| (Key { partition, name }, head.stamp)).collect();
        due.retain(|(key, _)| Reference::upload_and_deadline(key).is_some_and(&mut is_due));
        due.sort_unstable_by_key(|(_, stamp)| *stamp);
        let contents = match rows::contents(store, &due).await {
            Ok(contents) => contents,
            // A damaged body is for the scrub of rows to deal with, and must not hold up the others.
            Err(_) => {
                let one = |index: usize| rows::contents(store, &due[index..=index]).map(|found| found.ok()?.pop()?);
                join_all((0..due.len()).map(one)).await
            }
        };
        overdue.extend(due.iter().zip(contents).filter_map(|((key, _), content)| Reference::parse(key, &content?)));
        Ok(next)
    }

    /// Releases the dead ones among the references. Returns how many stay.
    async fn check_references(
        self: &Arc<Self>,
        mut references: Vec<Reference>,
        full: &mut FullNodes,
        uncollected: &AtomicU64,
    ) -> u32 {
        let count = references.len();
        let released = self.release_dead(references.clone(), uncollected).await;
        references.retain(|reference| !released.contains(&reference.key()));
        let restamped = self.restamp_stalled(references, full).await;
        let released = released.len() + self.release_dead(restamped, uncollected).await.len();
        self.backlog.count(|totals| totals.references_checked += count as u64);
        (count - released) as u32
    }

    /// Releases those of the references that a quorum proves dead, and returns their keys.
    async fn release_dead(self: &Arc<Self>, references: Vec<Reference>, uncollected: &AtomicU64) -> BTreeSet<Key> {
        let relieved = self.relieved(&references).await;
        let by_node = batches(references, |reference| self.nearest_replica(reference.claim.object.partition));
        let screened = stream::iter(by_node).map(|(node, batch)| self.screen(node, batch)).buffer_unordered(MAX_CALLS);
        let by_partition = batches(screened.concat().await, |reference| Some(reference.claim.object.partition));
        let proving =
            stream::iter(by_partition).map(|(partition, batch)| self.prove_dead(partition, batch, uncollected));
        let dead = [relieved, proving.buffer_unordered(MAX_CALLS).concat().await].concat();
        for batch in dead.chunks(MAX_BATCH.get()) {
            self.release(batch.iter().map(Reference::key).collect()).await;
        }
        dead.iter().map(Reference::key).collect()
    }

    fn nearest_replica(&self, partition: PartitionId) -> Option<NodeId> {
        let layout = self.table.layout()?;
        let placement = layout.placement(partition)?;
        let ranked = self.peers.health.rank(placement.old.unwrap_or(placement.replicas).into_iter());
        ranked.into_iter().map(|(node, _)| node).find(|&node| self.peers.is_up(node))
    }

    async fn screen(self: &Arc<Self>, node: NodeId, references: Vec<Reference>) -> Vec<Reference> {
        let call = self.peers.call(node, &ScreenClaims(references.iter().map(|it| it.claim.clone()).collect()));
        let look_dead = self.while_answering(node, call).await.unwrap_or_default();
        references.into_iter().zip(look_dead).filter(|(_, dead)| *dead).map(|(reference, _)| reference).collect()
    }

    async fn prove_dead(
        self: &Arc<Self>,
        partition: PartitionId,
        mut references: Vec<Reference>,
        uncollected: &AtomicU64,
    ) -> Vec<Reference> {
        if !mutation::rule("release_needs_quorum") {
            return references;
        }
        // Should two replicas be lost, whatever the third holds is live again. So it too must be done with the version.
        let owners = self.table.layout().and_then(|layout| Some(layout.placement(partition)?.owners()));
        for node in owners.into_iter().flatten().filter(|_| mutation::rule("release_waits_for_the_third")) {
            if !self.peers.is_up(node) {
                uncollected.fetch_add(references.iter().map(|it| u64::from(it.block.len)).sum(), Relaxed);
                return Vec::new();
            }
            references = self.screen(node, references).await;
            if references.is_empty() {
                return references;
            }
        }
        let request = || RuleOutClaims(references.iter().map(|it| it.claim.clone()).collect());
        let Ok(votes) = self.table.gather(partition, Fanout::All, request).await else { return Vec::new() };
        let is_dead = |index: &usize| votes.is_quorum_of(|vote| vote.answer.get(*index) == Some(&true));
        (0..references.len()).filter(is_dead).map(|index| references[index].clone()).collect()
    }

    /// Writes the references' tombstones. What fails here is proved again by the next sweep.
    async fn release(&self, keys: Vec<Key>) {
        let (now, writer) = (self.peers.now().micros(), self.peers.random());
        let change = {
            let keys = keys.clone();
            move |txn: &mut Txn| {
                for (key, offset) in keys.iter().zip(0..) {
                    let Some(held) = txn.held(key).filter(|held| held.head.is_some()) else { continue };
                    if txn.state().is_whole(key.partition) {
                        let watermarks = txn.state().partition(key.partition).watermarks;
                        let above = held.stamp.max(watermarks.announced.max(watermarks.closed).last_stamp());
                        txn.merge(
                            key,
                            &Entry { stamp: Stamp::after(above, now, Stamp::writer(writer ^ offset)), content: None },
                        );
                    }
                }
            }
        };
        if let Err(refusal) = self.table.update_in_background(keys, change).await {
            tracing::debug!("cannot release references: {refusal}");
        }
    }
}
