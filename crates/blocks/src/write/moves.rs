//! Blocks that an upload has had to place in another partition, because their own could no longer keep two copies.
//!
//! Invariant: no entry leaves that names a block's old place, and no block moves once an entry may have left.

use std::collections::BTreeMap;

use cobble_model::BlockRef;

/// Where blocks were and where they went, in order, since the caller last [followed](Self::follow) them. It is `None` if
/// blocks must stay where they are.
#[derive(Clone, Default)]
pub(super) struct Moves(Option<Vec<(BlockRef, BlockRef)>>);

impl Moves {
    pub(super) fn allowed() -> Self {
        Self(Some(Vec::new()))
    }

    pub(super) fn are_allowed(&self) -> bool {
        self.0.is_some()
    }

    /// Returns false if it is too late, so that the old place still counts.
    pub(super) fn add(&mut self, from: BlockRef, to: BlockRef) -> bool {
        self.0.as_mut().map(|moves| moves.push((from, to))).is_some()
    }

    /// Returns whether anything had moved, which shows that no entry has left.
    pub(super) fn follow(&mut self, blocks: &mut [BlockRef]) -> bool {
        let moves = self.0.as_mut().map(std::mem::take).unwrap_or_default();
        let mut last_places = BTreeMap::new();
        for (from, to) in moves.iter().rev() {
            last_places.insert(*from, *last_places.get(to).unwrap_or(to));
        }
        for block in blocks {
            *block = *last_places.get(block).unwrap_or(block);
        }
        !moves.is_empty()
    }

    /// Ends all moving, so that an entry may leave. Returns false if the caller has yet to follow a move.
    pub(super) fn end(&mut self) -> bool {
        self.0.take_if(|moves| moves.is_empty());
        self.0.is_none()
    }
}

#[test]
fn an_entry_leaves_only_after_every_move_is_followed_and_nothing_moves_afterwards() {
    use cobble_model::{BlockHash, PartitionId};
    let [a, b, c, d] = [0, 1, 2, 3].map(|at| BlockRef { hash: BlockHash([0; 32]), partition: PartitionId(at), len: 1 });
    let (mut moves, mut blocks) = (Moves::allowed(), [a, d, a]);
    assert!(moves.add(a, b) && moves.add(b, c) && !moves.end());
    assert!(moves.follow(&mut blocks) && moves.end());
    assert!(!moves.add(c, a) && !moves.follow(&mut blocks) && moves.end());
    assert_eq!(blocks, [c, d, c]);
}
