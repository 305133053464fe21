//! Writing the references that keep blocks.

use cobble_model::{Entry, Stamp, id::short_hash, reference::Reference};
use cobble_table::replica::Txn;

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
