//! Rebuilding lost references from the entries that survived, whether or not their blocks are at hand.
//!
//! Invariant: a [mark](super::marks) is closed only once two replicas of every partition have **walked** their entries
//! since it was opened, and claimed each block that these name in the marked partition. Any two replicas hold every
//! acknowledged entry between them.
//!
//! A replica of the first marked partition leads: it stores an **order** in every partition, and waits for them all to
//! be closed. All progress is in the stamps of those entries, so any node can take over, and two leaders do no harm. The
//! walk itself is left to the layer that can read an entry's body.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use cobble_model::{Content, Entry, Epoch, Key, Kind, PartitionId, Stamp, id::short_hash};
use cobble_peers::Result;
use cobble_table::replica::Rank;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{
    audit::RETRY_PAUSE,
    marks::{CLOSED, OPEN, is_open},
};
use crate::Blocks;

/// Partitions that are asked or written to at once.
pub(super) const AT_ONCE: usize = 256;
/// A leader's turn asks every partition twice. It then rests up to this many times as long, since the
/// first turns are all that small partitions need.
const REST_FACTOR: u32 = 4;

fn order_key(partition: PartitionId) -> Key {
    Key::new(partition, Kind::LOSS, &[b"order"])
}

/// The head tells these marks from any others, and the body has a bit for each marked partition.
fn order_for(marks: &[(PartitionId, Stamp)]) -> Content {
    let (mut named, mut bits) = (Vec::new(), Vec::new());
    for &(PartitionId(number), mark) in marks {
        named.extend(number.to_be_bytes().into_iter().chain(mark.time.to_be_bytes()));
        bits.resize(bits.len().max(usize::from(number / 8) + 1), 0u8);
        bits[usize::from(number / 8)] |= 1 << (number % 8);
    }
    Content { head: Bytes::copy_from_slice(&short_hash(&[&named]).to_be_bytes()), body: bits.into() }
}

cobble_model::fixture!("mark of a loss, and order to rebuild references", bytes {
    let partition = PartitionId(10);
    let Content { head, body } = order_for(&[(partition, Stamp { time: 6, writer: OPEN })]);
    [&Key::loss_mark(partition).name[..], &order_key(partition).name, &head, &body, &CLOSED.to_be_bytes()].concat()
});

/// Partitions that a task has yet to look at.
#[derive(Default)]
pub(super) struct Inbox {
    partitions: Mutex<BTreeSet<PartitionId>>,
    news: Notify,
}

impl Inbox {
    pub(super) fn add(&self, partition: PartitionId) {
        self.partitions.lock().insert(partition);
        self.news.notify_one();
    }

    pub(super) async fn next(&self) -> BTreeSet<PartitionId> {
        self.news.notified().await;
        std::mem::take(&mut self.partitions.lock())
    }
}

#[derive(Default)]
pub(crate) struct Rebuilding {
    pub(super) owed: Inbox,
    marked: Inbox,
    ordered: Inbox,
}

/// One replica's walk through one partition. It is void once [`Blocks::walk_due`] returns another.
#[derive(Clone, PartialEq, Eq)]
pub struct Walk {
    partition: PartitionId,
    ordered_at: u64,
    order: Content,
    since: Epoch,
    incarnation: u32,
}

impl Walk {
    /// Whether blocks of this partition are to be claimed.
    pub fn claims_in(&self, PartitionId(number): PartitionId) -> bool {
        self.order.body.get(usize::from(number / 8)).is_some_and(|bits| bits >> (number % 8) & 1 == 1)
    }
}

pub(crate) async fn run(blocks: Arc<Blocks>) {
    let (marked, mut turns) = (&blocks.rebuilding.marked, 0);
    loop {
        let (mut open, partitions) = (Vec::new(), marked.next().await);
        for partition in partitions.into_iter().filter(|&partition| blocks.duty(partition).resyncs) {
            if blocks.own_stamp(&Key::loss_mark(partition)).await.map_or(true, is_open) {
                open.push(partition);
                marked.add(partition);
            }
        }
        let began = Instant::now();
        // Each further mark would make all walks begin again.
        let expects_more = blocks.table.replica.state().own_partitions().any(|(it, _)| blocks.owes_mark(it));
        if !expects_more
            && open.iter().any(|&partition| blocks.table.keeps_house_in(partition))
            && let Err(error) = blocks.lead_rebuilding().await
        {
            tracing::debug!("cannot have references rebuilt yet: {error}");
        }
        sleep(RETRY_PAUSE.max(began.elapsed() * turns)).await;
        turns = if expects_more || open.is_empty() { 0 } else { REST_FACTOR.min(turns + 1) };
    }
}

impl Blocks {
    /// Wakes the tasks that this replica's mark or order calls for. What cannot be read now, they try again. Returns
    /// whether the mark may be open.
    pub(super) async fn look_for_rebuilding(&self, partition: PartitionId) -> bool {
        let is_marked = self.own_stamp(&Key::loss_mark(partition)).await.map_or(true, is_open);
        if is_marked {
            self.rebuilding.marked.add(partition);
        }
        if self.own_stamp(&order_key(partition)).await.map_or(true, is_open) {
            self.rebuilding.ordered.add(partition);
        }
        is_marked
    }

    /// One turn, unless another node leads.
    async fn lead_rebuilding(&self) -> Result<()> {
        let all = || stream::iter(0..self.table.partitions()).map(PartitionId);
        let mut asked = all().map(|it| async move { self.mark(it).await.map(|mark| (it, mark)) }).buffered(AT_ONCE);
        let mut marks = Vec::new();
        while let Some((partition, mark)) = asked.try_next().await? {
            if is_open(mark) && marks.is_empty() && !self.table.keeps_house_in(partition) {
                return Ok(());
            }
            marks.extend(mark.filter(|_| is_open(mark)).map(|mark| (partition, mark)));
        }
        let (order, Some(&(first, its_mark))) = (&order_for(&marks), marks.first()) else { return Ok(()) };
        let walked: Vec<_> = all().map(|it| self.is_walked(it, order)).buffer_unordered(AT_ONCE).collect().await;
        if !walked.iter().all(|walked| matches!(walked, Ok(true))) {
            return Ok(());
        }
        // The first goes last, or another node would lead the rest all over again.
        let closing = stream::iter(marks.split_off(1)).map(|(partition, mark)| self.close_mark(partition, mark));
        closing.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        self.close_mark(first, its_mark).await?;
        tracing::info!("the references that an accepted loss took are rebuilt, so unneeded blocks are freed again");
        Ok(())
    }

    /// Whether the partition has carried out the order. It is given the order if it does not have it.
    async fn is_walked(&self, partition: PartitionId, order: &Content) -> Result<bool> {
        let key = order_key(partition);
        let held = self.table.read(&key).await?.entry;
        if let Some(held) = held.as_ref().filter(|held| held.content.as_ref() == Some(order)) {
            return Ok(held.stamp.writer == CLOSED);
        }
        let stamp = self.opening_after(held.map(|held| held.stamp));
        self.table.store(&key, Entry { stamp, content: Some(order.clone()) }, Rank::New).await?.done().map(|_| false)
    }

    /// Waits for partitions in which a walk may be due.
    pub async fn partitions_to_walk(&self) -> BTreeSet<PartitionId> {
        self.rebuilding.ordered.next().await
    }

    /// The walk that the partition's order asks of this replica. One that has yet to join is told again once it has.
    pub async fn walk_due(&self, partition: PartitionId) -> Result<Option<Walk>> {
        let (state, key) = (self.table.replica.state(), order_key(partition));
        let Some(since) = state.whole_partition_epoch(partition).map(|it| it.since) else { return Ok(None) };
        let incarnation = state.partition(partition).incarnation(state.id);
        let held = self.table.local_entries(partition, key.name.clone(), 1).await?.into_iter().next();
        let held = held.filter(|(found, entry)| *found == key && is_open(Some(entry.stamp)));
        Ok(held.and_then(|(_, it)| {
            Some(Walk { partition, ordered_at: it.stamp.time, order: it.content?, since, incarnation })
        }))
    }

    /// Records that this replica has claimed all. The first to do so signs the order, and the second closes it.
    pub async fn end_walk(&self, walk: &Walk) -> Result<()> {
        let key = order_key(walk.partition);
        let held = self.table.ask(&key).await?.held.filter(|held| held.time == walk.ordered_at);
        let signature = Stamp::writer((short_hash(&[&self.peers.id().0]) >> 25) + 1);
        if let Some(held) = held.filter(|held| held.writer != signature)
            && self.walk_due(walk.partition).await?.as_ref() == Some(walk)
        {
            let stamp = Stamp { writer: if held.writer == OPEN { signature } else { CLOSED }, ..held };
            self.table.store(&key, Entry { stamp, content: Some(walk.order.clone()) }, Rank::New).await?.done()?;
        }
        Ok(())
    }
}
