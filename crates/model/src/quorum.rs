//! Which sets of replicas may speak for a partition.
//!
//! Invariant: any two quorums share a node, also when one is of a settled placement and the other of the move that
//! leads to it or away from it.

use crate::{NodeId, Placement, mutation::rule};

/// Whether the nodes for which `voted` holds are two of the three replicas, and during a move two of the old three too.
pub fn is_quorum(placement: &Placement, voted: impl Fn(NodeId) -> bool) -> bool {
    let majority = |replicas: &[NodeId; 3]| replicas.iter().filter(|&&node| voted(node)).count() >= 2;
    match &placement.old {
        None => majority(&placement.replicas),
        Some(old) => (majority(old) || !rule("old_quorum")) && (majority(&placement.replicas) || !rule("new_quorum")),
    }
}

/// The candidates to add to `have` so that together they `suffice`, preferring earlier ones and taking none that is not
/// needed.
pub fn complete(
    suffice: impl Fn(&dyn Fn(NodeId) -> bool) -> bool,
    have: &[NodeId],
    candidates: &[NodeId],
) -> Option<Vec<NodeId>> {
    let enough = |added: &[NodeId]| suffice(&|node| have.contains(&node) || added.contains(&node));
    let mut added = candidates.to_vec();
    if !enough(&added) {
        return None;
    }
    for index in (0..added.len()).rev() {
        let node = added.remove(index);
        if !enough(&added) {
            added.insert(index, node);
        }
    }
    Some(added)
}

/// Whether a vote cast under `incarnation` is void, since another reply knows a later incarnation of the voter at
/// `index`. That voter has lost its disk since, and with it whatever it acknowledged.
pub fn is_void<'a>(index: usize, incarnation: u32, mut replies: impl Iterator<Item = &'a [u32]>) -> bool {
    replies.any(|known| known.get(index).is_some_and(|&later| later > incarnation)) && rule("incarnations")
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::subsequence};

    use super::*;
    use crate::Epoch;

    fn nodes() -> Vec<NodeId> {
        (0..6).map(|n| NodeId([n; 32])).collect()
    }

    fn trio() -> impl Strategy<Value = [NodeId; 3]> {
        subsequence(nodes(), 3).prop_map(|three| [three[0], three[1], three[2]])
    }

    fn placement(replicas: [NodeId; 3], old: Option<[NodeId; 3]>) -> Placement {
        Placement { old, ..Placement::settled(Epoch(1), replicas) }
    }

    proptest! {
        #[test]
        fn a_quorum_during_a_move_meets_every_quorum_before_and_after(
            old in trio(), new in trio(), a in subsequence(nodes(), 2..=6), b in subsequence(nodes(), 2..=6),
        ) {
            let moving = placement(new, Some(old));
            for other in [placement(old, None), moving.clone(), placement(new, None)] {
                if is_quorum(&moving, |node| a.contains(&node)) && is_quorum(&other, |node| b.contains(&node)) {
                    prop_assert!(a.iter().any(|node| b.contains(node)));
                }
            }
        }

        #[test]
        fn completing_gives_a_quorum_with_nobody_to_spare(
            new in trio(), old in prop::option::of(trio()), order in Just(nodes()).prop_shuffle(),
        ) {
            let placement = placement(new, old);
            let chosen = complete(|voted| is_quorum(&placement, voted), &[], &order).unwrap();
            prop_assert!(is_quorum(&placement, |node| chosen.contains(&node)));
            for spare in &chosen {
                prop_assert!(!is_quorum(&placement, |node| node != *spare && chosen.contains(&node)));
            }
        }
    }
}
