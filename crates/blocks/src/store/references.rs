//! Writing the references that keep blocks.

use cobble_model::{Entry, Stamp, id::short_hash, reference::Reference};
use cobble_peers::rpc::Refusal;
use cobble_table::replica::{Rank, Txn};

use crate::Blocks;

impl Blocks {
    /// Refuses a new reference once a full disk's reserve has no more room for its rank.
    pub(crate) async fn admit_reference(&self, reference: &Reference, rank: Rank) -> Result<(), Refusal> {
        let entry = Entry { stamp: Stamp::default(), content: Some(reference.content()) };
        self.table.admit_ranked(&reference.key(), &entry, rank).await
    }
}

/// Stores a reference. It means the same under any stamp, and so does its tombstone. So one that comes too late for the
/// closed watermark need not be refused: it is stamped again.
pub(crate) fn record(txn: &mut Txn, reference: &Reference, time: u64) {
    let key = reference.key();
    let watermarks = txn.state().partition(key.partition).watermarks;
    let writer = short_hash(&[&key.name]);
    let stamp = Some(Stamp { time, writer }).filter(|&stamp| watermarks.admits(stamp));
    let stamp =
        stamp.unwrap_or_else(|| Stamp::after(watermarks.announced.max(watermarks.closed).last_stamp(), time, writer));
    txn.merge(&key, &Entry { stamp, content: Some(reference.content()) });
}
