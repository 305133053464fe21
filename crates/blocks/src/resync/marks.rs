//! **Marks**: the lasting record that a partition has lost references.
//!
//! Invariant: from an accepted loss until the references are [rebuilt](super::rebuilding), no node takes the lack of a
//! reference for proof that a block is not needed.
//!
//! A mark is an entry of the partition itself, so it reaches whoever holds that later, and any other node can ask for it.
//! It is **open** until the references are rebuilt, and then stays as a closed one. Until a holder has stored the mark, it
//! **owes** it, which its own state records.

use std::sync::Arc;

use cobble_host::DiskError;
use cobble_model::{Content, Entry, Key, PartitionId, Stamp, mutation::rule, ranges::only};
use cobble_peers::{Result, rpc::Refusal};
use cobble_table::replica::{Rank, State, Txn, rows};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{audit::RETRY_PAUSE, rebuilding::AT_ONCE};
use crate::Blocks;

/// The stamp's writer of a mark or an order that nothing has been done about. Its time tells one from the next.
pub(super) const OPEN: u64 = 0;
/// The highest writer, so only a later mark or order replaces one that is closed.
pub(super) const CLOSED: u64 = Stamp::writer(u64::MAX);

pub(super) fn is_open(mark: Option<Stamp>) -> bool {
    mark.is_some_and(|mark| mark.writer != CLOSED)
}

fn entry(stamp: Stamp) -> Entry {
    Entry { stamp, content: Some(Content::default()) }
}

/// Whether this node has to hold the mark itself. It fails if it has to, and cannot yet.
fn is_replica(state: &State, mark: &Key) -> Result<bool, Refusal> {
    let votes = state.placement(mark.partition).is_some_and(|it| it.voters().any(|node| node == state.id));
    let is_able = state.is_whole(mark.partition) && !state.hides(mark);
    if votes && !is_able { Err(Refusal::NotCounting) } else { Ok(votes) }
}

/// Stores the marks that this node owes, each once it has [retained](super::retain) what it holds.
pub(crate) async fn run(blocks: Arc<Blocks>) {
    let (blocks, owed) = (&blocks, &blocks.rebuilding.owed);
    let pay = |partition| async move {
        let only_mark = only(&Key::loss_mark(partition).name).into();
        if blocks.table.replica.state().partition(partition).lost_references == only_mark
            && let Err(error) = blocks.open_mark(partition).await
        {
            tracing::debug!(partition = partition.0, "cannot record the loss of references yet: {error}");
        }
        if blocks.owes_mark(partition) {
            owed.add(partition);
        }
    };
    loop {
        stream::iter(owed.next().await).for_each_concurrent(AT_ONCE, pay).await;
        sleep(RETRY_PAUSE).await;
    }
}

impl Blocks {
    /// Meanwhile this node tells nobody that it lacks a block, since others cannot know of the loss yet.
    pub(crate) fn owes_mark(&self, partition: PartitionId) -> bool {
        !self.table.replica.state().partition(partition).lost_references.is_empty()
    }

    /// Whether an accepted loss has taken references there that are not rebuilt yet, as of the last audit.
    pub fn lacks_references(&self, partition: PartitionId) -> bool {
        self.owes_mark(partition) || self.backlog.ledger(partition, |ledger| ledger.has_open_mark)
    }

    /// An open stamp above `held`. Two nodes do not draw the same, even if their clocks are behind it.
    pub(super) fn opening_after(&self, held: Option<Stamp>) -> Stamp {
        let held = held.unwrap_or_default();
        Stamp::after(held, self.peers.now().micros().max(held.time.saturating_add(self.peers.random() % 100_000)), OPEN)
    }

    async fn open_mark(self: &Arc<Self>, partition: PartitionId) -> Result<()> {
        let key = Key::loss_mark(partition);
        is_replica(&self.table.replica.state(), &key)?;
        let mark = entry(self.opening_after(self.mark(partition).await?));
        self.table.store(&key, mark.clone(), Rank::New).await?.done()?;
        let keys = vec![key.clone()];
        let note = move |txn: &mut Txn| {
            if is_replica(txn.state(), &key)? {
                txn.merge(&key, &mark);
            }
            txn.change_partition(partition, |state| {
                state.lost_references = state.lost_references.clone().without(&only(&key.name).into())
            });
            Ok::<_, Refusal>(())
        };
        Ok(self.table.replica.update(keys, note).await??)
    }

    pub(super) async fn close_mark(&self, partition: PartitionId, mark: Stamp) -> Result<()> {
        self.table
            .store(&Key::loss_mark(partition), entry(Stamp { writer: CLOSED, ..mark }), Rank::New)
            .await?
            .done()
            .map(drop)
    }

    /// The partition's mark, by quorum.
    pub(super) async fn mark(&self, partition: PartitionId) -> Result<Option<Stamp>> {
        Ok(self.table.ask(&Key::loss_mark(partition)).await?.held)
    }

    /// What this replica itself holds under the key.
    pub(super) async fn own_stamp(&self, key: &Key) -> Result<Option<Stamp>, DiskError> {
        let mut heads = rows::heads(&*self.table.replica.store.background(), [key]).await?;
        Ok(heads.pop().flatten().map(|head| head.stamp))
    }

    /// Whether this replica's references may be incomplete, although it counts.
    pub(super) async fn doubts_own_references(&self, partition: PartitionId) -> Result<bool, DiskError> {
        let doubts = self.owes_mark(partition) || is_open(self.own_stamp(&Key::loss_mark(partition)).await?);
        Ok(doubts && rule("open_mark_keeps_blocks"))
    }
}
