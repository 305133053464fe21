//! A **piece** of a block, with the proof that it is one.
//!
//! A block's hash is the root of BLAKE3's tree over chunks of 1 KiB. A proof is the salt, and then that tree from left to
//! right: the bytes of each subtree whose chunks all touch the piece, and the hash of each that has none of them. Its shape
//! follows from the block's length and the piece's place, which the reader knows, so the sender has no say in it.

use std::ops::Range;

use blake3::{
    CHUNK_LEN, Hasher,
    hazmat::{ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root},
};
use bytes::Bytes;
use cobble_model::{BlockRef, Salt, mutation};

use super::format::Verified;

cobble_model::fixture!("proof of a piece", bytes {
    prove(&super::format::encode(&[1; 32], vec![2; 3 * CHUNK_LEN + 5].into()), 3073..3074).unwrap_or_default()
});

/// The whole chunks that a piece touches. `None` if it is not within the block, or the block's tree has no branches.
fn chunks_of(piece: &Range<u32>, len: usize) -> Option<Range<usize>> {
    let (start, end) = (piece.start as usize, piece.end as usize);
    (start < end && end <= len && len > CHUNK_LEN)
        .then(|| start - start % CHUNK_LEN..end.next_multiple_of(CHUNK_LEN).min(len))
}

/// The hashes of the two halves of `tree`. `visit` is asked for that of each subtree in the proof, and told whether its
/// bytes are `shown`.
fn halves(
    salt: &Salt,
    (tree, shown): (Range<usize>, &Range<usize>),
    visit: &mut impl FnMut(Range<usize>, bool) -> Option<ChainingValue>,
) -> Option<[ChainingValue; 2]> {
    let middle = tree.start + left_subtree_len(tree.len() as u64) as usize;
    let mut hash = |half: Range<usize>| match half.end.min(shown.end).saturating_sub(half.start.max(shown.start)) {
        0 => visit(half, false),
        overlap if overlap == half.len() => visit(half, true),
        _ => halves(salt, (half, shown), visit)
            .map(|[left, right]| merge_subtrees_non_root(&left, &right, Mode::KeyedHash(salt))),
    };
    Some([hash(tree.start..middle)?, hash(middle..tree.end)?])
}

fn hash_subtree(salt: &Salt, start: usize, bytes: &[u8]) -> ChainingValue {
    Hasher::new_keyed(salt).set_input_offset(start as u64).update(bytes).finalize_non_root()
}

pub(crate) fn prove(block: &Verified, piece: Range<u32>) -> Option<Bytes> {
    let (shown, salt) = (chunks_of(&piece, block.plain.len())?, block.salt()?);
    let mut proof = salt.to_vec();
    halves(salt, (0..block.plain.len(), &shown), &mut |subtree, is_shown| {
        let (bytes, hash) = (&block.plain[subtree.clone()], hash_subtree(salt, subtree.start, &block.plain[subtree]));
        proof.extend_from_slice(if is_shown { bytes } else { &hash });
        Some(hash)
    })?;
    Some(proof.into())
}

/// The piece's bytes, if the proof leads to the block's hash.
pub fn verify(block: BlockRef, piece: Range<u32>, proof: &[u8]) -> Option<Bytes> {
    let (shown, (salt, mut rest)) = (chunks_of(&piece, block.len as usize)?, proof.split_first_chunk()?);
    let mut bytes = Vec::with_capacity(rest.len());
    let [left, right] = halves(salt, (0..block.len as usize, &shown), &mut |subtree, is_shown| {
        let given = rest.split_off(..if is_shown { subtree.len() } else { size_of::<ChainingValue>() })?;
        if !is_shown {
            return given.try_into().ok();
        }
        bytes.extend_from_slice(given);
        Some(hash_subtree(salt, subtree.start, given))
    })?;
    let matches = merge_subtrees_root(&left, &right, Mode::KeyedHash(salt)) == block.hash.0 && rest.is_empty();
    (matches || !mutation::rule("verify_blocks"))
        .then(|| Bytes::from(bytes).slice(piece.start as usize - shown.start..piece.end as usize - shown.start))
}

#[cfg(test)]
mod tests {
    use cobble_model::{BLOCK_SIZE, PartitionId};

    use super::*;
    use crate::store::format::encode;

    fn block(len: u32) -> (Verified, BlockRef) {
        let block = encode(&[7; 32], (0..len).map(|at| (at % 251) as u8).collect());
        let hash = block.hash;
        (block, BlockRef { hash, partition: PartitionId(0), len })
    }

    #[test]
    fn every_piece_comes_back_for_under_3_kb_more() {
        for len in [1025, 2048, 2049, 5000, 450_000, BLOCK_SIZE as u32] {
            let (block, name) = block(len);
            let edges = [0, 1, 1023, 1024, 1025, 4096, len / 2, len - 1, len, len + 1];
            for (start, end) in edges.into_iter().flat_map(|start| edges.map(|end| (start, end))) {
                let expected = block.plain.get(start as usize..end as usize).filter(|piece| !piece.is_empty());
                let proof = prove(&block, start..end).unwrap_or_default();
                assert_eq!(verify(name, start..end, &proof).as_deref(), expected, "{start}..{end} of {len}");
                assert!(proof.len() < (start..end).len() + 3_000);
            }
        }
    }

    #[test]
    fn no_changed_proof_and_none_for_another_place_is_believed() {
        let ((block, name), piece) = (block(9_000), 2_100..3_200);
        let proof = prove(&block, piece.clone()).unwrap();
        for at in 0..proof.len() {
            let mut changed = proof.to_vec();
            changed[at] ^= 1;
            assert_eq!([&changed[..], &proof[..at]].map(|proof| verify(name, piece.clone(), proof)), [None, None]);
        }
        assert_eq!(verify(name, piece, &[&proof[..], &[0]].concat()), None);
        assert_eq!(verify(name, 100..1_200, &proof), None);
    }
}
