//! What finished pulls do for the marks.
//!
//! Invariant: a floor rises only as far as the latest pulls from both other replicas have covered.

use std::{collections::BTreeMap, sync::Arc};

use cobble_model::{
    Epoch, NodeId, PartitionId, Stamp,
    marks::covered,
    probe::{reached, rule},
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
    covered: Stamp,
    source_floor: Stamp,
}

#[derive(Default)]
pub(super) struct Floors {
    pulled: Mutex<BTreeMap<(PartitionId, NodeId), Pulled>>,
}

impl Floors {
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

/// Whether a pull from `source` could raise the floor or the cleared mark.
pub(super) fn marks_wait_for(table: &Table, state: &State, partition: PartitionId, source: NodeId) -> bool {
    let marks = state.partition(partition).marks;
    let pulled = table.repair.floors.pulled(state, partition, source);
    let (covered, source_floor) = pulled.map(|pulled| (pulled.covered, pulled.source_floor)).unwrap_or_default();
    let waits = marks.floor.max(covered) < marks.fence || marks.cleared.max(source_floor) < marks.floor;
    waits && state.other_settled_replicas(partition).is_some()
}

/// `before` is this replica's state from before the source took its snapshot.
pub(super) async fn note_pulls(table: &Arc<Table>, before: &State, pulls: Vec<Pull>) -> Result<(), Refusal> {
    let mut finished = Vec::with_capacity(pulls.len());
    for Pull { terms, standing, damage, .. } in pulls {
        let Terms { seat, own_incarnation, source, .. } = terms;
        let covered = covered(before.partition(seat.partition).marks.fence, standing.marks.fence);
        let pulled = Pulled { since: seat.since, own_incarnation, covered, source_floor: standing.marks.floor };
        // The source may have been unable to send an entry, or this replica to take one.
        let is_whole = damage.names.is_empty() && before.partition(seat.partition).damage.is_empty();
        if is_whole || !rule("damage_holds_floors") {
            table.repair.floors.pulled.lock().insert((seat.partition, source), pulled);
        }
        finished.push((terms, standing.incarnations));
    }
    let owner = table.clone();
    let raise = move |txn: &mut Txn| {
        for (terms, incarnations) in finished {
            if terms.check(txn.state()).is_ok() && txn.state().whole_seat(terms.seat.partition).is_some() {
                raise_marks(&owner, txn, terms.seat.partition);
                hear_incarnations(txn, terms, &incarnations);
            }
        }
    };
    table.replica.update(Vec::new(), raise).await
}

fn raise_marks(table: &Table, txn: &mut Txn, partition: PartitionId) {
    let Some(others) = txn.state().other_settled_replicas(partition) else { return };
    let pulled = others.map(|source| table.repair.floors.pulled(txn.state(), partition, source));
    txn.change_partition(partition, |state| {
        state.marks.raise_floor(pulled.map(|pulled| pulled.map(|pulled| pulled.covered).unwrap_or_default()));
        state.marks.raise_cleared(pulled.map(|pulled| pulled.map(|pulled| pulled.source_floor).unwrap_or_default()));
    });
}

/// A replica whose peer knows a later incarnation of it has had a life that it does not remember, and casts void votes.
fn hear_incarnations(txn: &mut Txn, terms: Terms, incarnations: &[u32]) {
    let (id, partition) = (txn.state().id, terms.seat.partition);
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
