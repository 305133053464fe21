//! References: the entries that keep a block, and the proof that releases one.
//!
//! Invariant: a reference is released only on proof that no version which can still win needs it.
//!
//! A reference says "keep this block for the version of this object that this upload writes, if it is stamped by this
//! deadline". All of that but the object is in its name, so a reference is written once and released once, and whatever
//! proved it unneeded stays true. A long upload does not extend a reference, it takes another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BlockHash, BlockRef, Content, Key, Kind, PartitionId, Stamp, UploadId, Watermark, mutation};

/// The version for which an upload keeps blocks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub object: Key,
    pub upload: UploadId,
    /// The latest `time` of the version's stamp.
    pub deadline: u64,
}

impl Claim {
    /// Whether the version with this stamp is the one claimed, or an edit of it. A swap is first made by the deadline too,
    /// and keeps its upload when it is [settled](crate::swap) later.
    pub fn covers(&self, stamp: Stamp) -> bool {
        let is_settled = stamp.is_swapped() && mutation::rule("claim_covers_a_settled_entry");
        stamp.upload() == self.upload && (stamp.time <= self.deadline || is_settled)
    }

    /// Whether a replica of the object that holds `held`, and has this resolved watermark, can never take the claimed
    /// version.
    ///
    /// One such replica proves nothing: what it holds may be unacknowledged, and die with its disk. A quorum does.
    pub fn is_ruled_out(&self, held: Option<Stamp>, resolved: Watermark) -> bool {
        let deadline = Watermark::at(self.deadline);
        match held {
            Some(held) if self.covers(held) => false,
            Some(held) if held > deadline => true,
            _ => resolved >= deadline || !mutation::rule("release_waits_for_resolved_watermarks"),
        }
    }
}

/// One claim on one block. It lives in the block's partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reference {
    pub block: BlockRef,
    pub claim: Claim,
}

crate::fixture!("reference to a block", bytes {
    let block = BlockRef { hash: BlockHash::of(&[1; 32], b"block"), partition: PartitionId::of(b"block", 4096), len: 5 };
    let object = Key::new(block.hash.candidates(4096)[0], Kind::OBJECT, &[b"a bucket and a key"]);
    let reference = Reference { block, claim: Claim { object, upload: UploadId(6), deadline: 7 } };
    let (key, Content { head, body }) = (reference.key(), reference.content());
    [&key.partition.0.to_be_bytes()[..], &key.name, &head, &body].concat()
});

impl Reference {
    pub fn key(&self) -> Key {
        let Self { block, claim } = self;
        let name = [&block.hash.0[..], &claim.upload.0.to_be_bytes(), &claim.deadline.to_be_bytes()];
        Key::new(block.partition, Kind::REFERENCE, &name)
    }

    pub fn content(&self) -> Content {
        let object = &self.claim.object;
        Content {
            head: Bytes::copy_from_slice(&self.block.len.to_be_bytes()),
            body: [&object.partition.0.to_be_bytes(), &object.name[..]].concat().into(),
        }
    }

    pub fn parse(key: &Key, content: &Content) -> Option<Self> {
        let block = Self::block_of(key, &content.head)?;
        let (upload, deadline) = Self::upload_and_deadline(key)?;
        let partition = PartitionId(u16::from_be_bytes(*content.body.first_chunk()?));
        let claim =
            Claim { object: Key { partition, name: content.body.slice(size_of::<PartitionId>()..) }, upload, deadline };
        Some(Self { block, claim })
    }

    pub fn upload_and_deadline(key: &Key) -> Option<(UploadId, u64)> {
        let (upload, deadline) = key.rest().get(size_of::<BlockHash>()..)?.split_first_chunk()?;
        Some((UploadId(u64::from_be_bytes(*upload)), u64::from_be_bytes(deadline.try_into().ok()?)))
    }

    /// The block that the reference with this key is about, live or released.
    pub fn hash_of(key: &Key) -> Option<BlockHash> {
        key.rest().first_chunk().filter(|_| key.kind() == Kind::REFERENCE).map(|hash| BlockHash(*hash))
    }

    /// The block that a live reference keeps, from what a listing shows of it.
    pub fn block_of(key: &Key, head: &[u8]) -> Option<BlockRef> {
        let len = u32::from_be_bytes(head.try_into().ok()?);
        Some(BlockRef { hash: Self::hash_of(key)?, partition: key.partition, len })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn claim(upload: u64, deadline: u64) -> Claim {
        Claim { object: Key::new(PartitionId(7), Kind::OBJECT, &[b"photo"]), upload: UploadId(upload), deadline }
    }

    fn stamp() -> impl Strategy<Value = Stamp> {
        (0..6u64, 0..3u64).prop_map(|(time, origin)| Stamp { time, writer: Stamp::writer(origin) })
    }

    proptest! {
        #[test]
        fn a_reference_survives_its_entry(hash: [u8; 32], partition: u16, len: u32, upload: u64, deadline: u64) {
            let block = BlockRef { hash: BlockHash(hash), partition: PartitionId(partition), len };
            let reference = Reference { block, claim: claim(upload, deadline) };
            prop_assert_eq!(Reference::parse(&reference.key(), &reference.content()), Some(reference));
        }

        #[test]
        fn a_replica_that_rules_a_version_out_neither_holds_it_nor_would_take_it(
            version in stamp(), held in prop::option::of(stamp()), resolved in 0..6u64, deadline in 0..6u64,
        ) {
            let (claim, resolved) = (claim(version.writer, deadline), Watermark::at(resolved));
            if claim.covers(version) && claim.is_ruled_out(held, resolved) {
                prop_assert_ne!(held, Some(version));
                prop_assert!(held > Some(version) || version <= resolved);
            }
        }
    }
}
