//! Burying graves: replacing each by an ordinary tombstone, which the marks then collect.
//!
//! Every replica buries its own, without asking anybody. The rule is [`edit::burial`].

use std::sync::Arc;

use cobble_host::Scan;
use cobble_model::{Entry, Key, PartitionId, edit, probe::reached};

use crate::{
    Table,
    repair::{ENTRIES_PER_CHANGE, pull::PullError},
    replica::{Txn, rows},
};

/// Graves that cannot be buried yet stay for the next time.
pub(super) async fn bury_graves(table: &Arc<Table>, partition: PartitionId) -> Result<(), PullError> {
    let start = rows::grave_key(partition, b"");
    let (mut from, until) = (start.clone(), rows::prefix_end(&start));
    loop {
        let scan = Scan { from, until: until.clone(), max_rows: ENTRIES_PER_CHANGE, max_bytes: usize::MAX };
        let found = table.replica.store.background().scan(scan).await?;
        let Some((last, _)) = found.last() else { return Ok(()) };
        from = rows::successor(last);
        let keys: Vec<Key> = found.iter().map(|(row, _)| Key { partition, name: row.slice(start.len()..) }).collect();
        let with_proposals = keys.iter().flat_map(|key| [key.clone(), proposal_of(key)]).collect();
        table.update_in_background(with_proposals, move |txn| keys.iter().for_each(|key| bury(txn, key))).await?;
    }
}

fn bury(txn: &mut Txn, key: &Key) {
    let marks = txn.state().partition(key.partition).marks;
    let grave = txn.held(key).filter(|held| key.kind().is_grave(held.version()));
    let holds_proposal = txn.held(&proposal_of(key)).is_some();
    if let Some(stamp) = grave.and_then(|grave| edit::burial(grave.stamp, &marks, holds_proposal))
        && txn.state().other_settled_replicas(key.partition).is_some()
    {
        reached("grave_is_buried");
        txn.merge(key, &Entry { stamp, content: None });
    }
}

fn proposal_of(key: &Key) -> Key {
    let [_, proposal] = key.bid_and_proposal();
    proposal
}
