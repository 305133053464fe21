//! Converting expiry markers to ordinary tombstones, which are then purged.
//!
//! Every replica converts its own, without asking anybody. The rule is [`edit::tombstone_for_expiry`].

use std::sync::Arc;

use cobble_host::Scan;
use cobble_model::{Entry, Key, PartitionId, mutation::reached, stored_edits as edit};

use crate::{
    Table,
    repair::{ENTRIES_PER_CHANGE, pull::PullError},
    replica::{Txn, rows},
};

/// Converts the markers of one partition. Those that cannot be converted yet stay for the next time.
pub(crate) async fn convert_expiry_markers(table: &Arc<Table>, partition: PartitionId) -> Result<(), PullError> {
    let start = rows::expiry_marker_key(partition, b"");
    let (mut from, until) = (start.clone(), rows::prefix_end(&start));
    loop {
        let scan = Scan { from, until: until.clone(), max_rows: ENTRIES_PER_CHANGE.get(), max_bytes: usize::MAX };
        let found = table.replica.store.background().scan(scan).await?;
        let Some((last, _)) = found.last() else { return Ok(()) };
        from = rows::successor(last);
        let keys: Vec<Key> = found.iter().map(|(row, _)| Key { partition, name: row.slice(start.len()..) }).collect();
        let with_proposals = keys.iter().flat_map(|key| [key.clone(), proposal_of(key)]).collect();
        table
            .update_in_background(with_proposals, move |txn| keys.iter().for_each(|key| convert_expiries(txn, key)))
            .await?;
    }
}

fn convert_expiries(txn: &mut Txn, key: &Key) {
    let watermarks = txn.state().partition(key.partition).watermarks;
    let expiry_marker = txn.held(key).filter(|held| key.kind().is_expiry_marker(held.version()));
    let holds_proposal = txn.held(&proposal_of(key)).is_some();
    if let Some(stamp) = expiry_marker
        .and_then(|expiry_marker| edit::tombstone_for_expiry(expiry_marker.stamp, &watermarks, holds_proposal))
        && txn.state().other_settled_replicas(key.partition).is_some()
    {
        reached("expiry_marker_is_converted");
        txn.merge(key, &Entry { stamp, content: None });
    }
}

fn proposal_of(key: &Key) -> Key {
    let [_, proposal] = key.promise_and_proposal();
    proposal
}
