//! Raising the resolved watermarks after finished pulls.
//!
//! Invariant: a resolved watermark rises only as far as the latest pulls from both other replicas have covered.

use std::{collections::BTreeMap, sync::Arc};

use cobble_model::{
    Epoch, NodeId, PartitionId, Watermark,
    mutation::{reached, rule},
    watermarks::covered,
};
use cobble_peers::rpc::Refusal;
use parking_lot::Mutex;

use super::pull::{Pull, Terms};
use crate::{
    Table,
    replica::{State, Txn},
};

/// What the latest finished pull of a partition from one source has shown.
#[derive(Clone, Copy)]
struct Pulled {
    since: Epoch,
    own_incarnation: u32,
    covered: Watermark,
    source_resolved_watermark: Watermark,
}

#[derive(Default)]
pub(super) struct ResolvedWatermarks {
    pulled: Mutex<BTreeMap<(PartitionId, NodeId), Pulled>>,
}

impl ResolvedWatermarks {
    /// `sources` are sorted.
    pub(super) fn keep_only(&self, sources: &[NodeId]) {
        self.pulled.lock().retain(|(_, source), _| sources.binary_search(source).is_ok());
    }

    /// A pull counts only under the placement and the incarnation in which it was made.
    fn pulled(&self, state: &State, partition: PartitionId, source: NodeId) -> Option<Pulled> {
        let now = (state.placement(partition)?.since, state.partition(partition).incarnation(state.id));
        self.pulled
            .lock()
            .get(&(partition, source))
            .copied()
            .filter(|pulled| (pulled.since, pulled.own_incarnation) == now)
    }
}

/// Whether a pull from `source` could raise the resolved watermark or the cleared watermark.
pub(super) fn watermarks_wait_for(table: &Table, state: &State, partition: PartitionId, source: NodeId) -> bool {
    let watermarks = state.partition(partition).watermarks;
    let pulled = table.repair.resolved_watermarks.pulled(state, partition, source);
    let (covered, source_resolved_watermark) =
        pulled.map(|pulled| (pulled.covered, pulled.source_resolved_watermark)).unwrap_or_default();
    let waits = watermarks.resolved.max(covered) < watermarks.closed
        || watermarks.cleared.max(source_resolved_watermark) < watermarks.resolved;
    waits && state.other_settled_replicas(partition).is_some()
}

/// `before` is this replica's state from before the source took its snapshot.
pub(super) async fn note_pulls(table: &Arc<Table>, before: &State, pulls: Vec<Pull>) -> Result<(), Refusal> {
    let mut finished = Vec::with_capacity(pulls.len());
    for Pull { terms, status, damage, .. } in pulls {
        let Terms { partition_epoch, own_incarnation, source, .. } = terms;
        let covered = covered(before.partition(partition_epoch.partition).watermarks.closed, status.watermarks.closed);
        let pulled = Pulled {
            since: partition_epoch.since,
            own_incarnation,
            covered,
            source_resolved_watermark: status.watermarks.resolved,
        };
        // The source may have been unable to send an entry, or this replica to take one.
        let is_whole = damage.names.is_empty() && before.partition(partition_epoch.partition).damage.is_empty();
        if is_whole || !rule("damage_holds_resolved_watermarks") {
            table.repair.resolved_watermarks.pulled.lock().insert((partition_epoch.partition, source), pulled);
        }
        finished.push((terms, status.incarnations));
    }
    let owner = table.clone();
    let raise = move |txn: &mut Txn| {
        for (terms, incarnations) in finished {
            if terms.check(txn.state()).is_ok() && txn.state().is_whole(terms.partition_epoch.partition) {
                raise_watermarks(&owner, txn, terms.partition_epoch.partition);
                hear_incarnations(txn, terms, &incarnations);
            }
        }
    };
    table.replica.update(Vec::new(), raise).await
}

fn raise_watermarks(table: &Table, txn: &mut Txn, partition: PartitionId) {
    let Some(others) = txn.state().other_settled_replicas(partition) else { return };
    let pulled = others.map(|source| table.repair.resolved_watermarks.pulled(txn.state(), partition, source));
    txn.change_partition(partition, |state| {
        state
            .watermarks
            .raise_resolved_watermark(pulled.map(|pulled| pulled.map(|pulled| pulled.covered).unwrap_or_default()));
        state.watermarks.raise_cleared(
            pulled.map(|pulled| pulled.map(|pulled| pulled.source_resolved_watermark).unwrap_or_default()),
        );
    });
}

/// Acts on the incarnations that a peer knows. If it knows a later one of this replica, then this replica has forgotten
/// something, and its votes are void.
fn hear_incarnations(txn: &mut Txn, terms: Terms, incarnations: &[u32]) {
    let (id, partition) = (txn.state().id, terms.partition_epoch.partition);
    let voters: Vec<NodeId> =
        txn.state().placement(partition).into_iter().flat_map(|placement| placement.voters()).collect();
    txn.change_partition(partition, |state| {
        voters.into_iter().zip(incarnations).for_each(|(node, &heard)| state.hear_incarnation(node, heard));
        if state.incarnation(id) > terms.own_incarnation {
            reached("peer_knows_later_incarnation");
            state.begin_joining(id);
        }
    });
}
