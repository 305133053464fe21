//! The rules by which a bucket moves from one set of shards to another while it is in use.
//!
//! The new set lies over the old: writes go to the new one, and a read takes the old one's entry only where the new one
//! has none. Once the old set can no longer change, its entries are copied under a **base** stamp, which is below every
//! member's write to the new set. `journal/decisions/moving-shards.md` has the whole argument.
//!
//! Invariant: everybody who copies an entry sends the same bytes under the same stamp. So a copy may be made by any
//! node, any number of times, and arrive at any time.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BucketId, Entry, Key, Kind, PartitionId, Stamp, Watermark, id::short_hash, mutation::rule};

/// How far a move has come. It is in the bucket's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// Requests use the old set, while the new one's closed watermarks are stopped, and then the old one's fast writes.
    Preparing,
    /// Requests use both. Writes that began before may still end in the old set.
    Draining,
    /// The old set's replicas stop taking writes, and are compared. If that fails, it drains again.
    Freezing,
    /// The old set will never change.
    Copying,
    /// Requests use the new set, while the old one's entries are deleted.
    Clearing,
}

impl Stage {
    /// Whether requests use both sets.
    pub fn uses_both(self) -> bool {
        (Self::Draining..=Self::Copying).contains(&self)
    }

    /// What a seal may make of the old set in this stage.
    pub fn access(self) -> Access {
        match self {
            Self::Preparing => Access::NoFastWrites,
            Self::Draining => Access::Draining,
            Self::Freezing | Self::Copying | Self::Clearing => Access::Frozen,
        }
    }
}

/// A bucket whose requests use both sets, as the crates see it that cannot read its record.
pub trait Overlay: Send + Sync {
    /// The prefixes and shards of the old set, and of the new one.
    fn sets(&self) -> [(BucketId, &[PartitionId]); 2];

    /// Whether the old set will never change, but for entries that are erased once the new set has them.
    fn is_final(&self) -> bool;

    /// The place in the old set that lies under this one.
    fn beneath(&self, key: &Key) -> Key;

    /// The copy at `key` of an old entry, unless that is deleted.
    fn copy(&self, key: &Key, old: Entry) -> Option<Entry>;
}

/// A set of shards whose entries a move has copied. A disk from before that move may be all that is left of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftSet {
    pub prefix: BucketId,
    /// That of the move.
    pub base: u64,
}

/// A bucket that has left some sets, as the crates see it that cannot read its record.
pub trait Forwarding: Send + Sync {
    /// The latest comes first.
    fn left_sets(&self) -> &[LeftSet];

    /// Those of the set to which the latest was copied.
    fn shards(&self) -> &[PartitionId];

    /// An entry of a left set, as it would lie in those shards. It loses to the true copy, and to every later write.
    fn forward(&self, key: &Key, old: Entry) -> Option<(Key, Entry)>;
}

/// What a replica takes for a bucket's shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Access {
    Open,
    /// Every write takes two trips, so that none is stored before its gateway has heard a quorum's seals.
    NoFastWrites,
    /// No write begins here. One that has begun may end.
    Draining,
    /// Nothing from a gateway, as if the closed watermark were above every stamp.
    Frozen,
}

impl Access {
    /// The seal for the step with this number.
    pub const fn seal(self, step: u64) -> Seal {
        Seal(if matches!(self, Self::Open) { step } else { Seal::LEAVING | step << 2 | self as u64 })
    }
}

/// What a shard's replicas remember of the last step of its bucket that concerned them, and show in every answer. Steps of
/// moves and attempts to delete the bucket share one count, so of two seals the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Seal(u64);

impl Seal {
    pub const NONE: Self = Self(0);
    /// Set in a shard that its bucket is leaving, which never opens again. The two lowest bits are then its access.
    const LEAVING: u64 = 1 << 62;
    const FENCE: u64 = 1 << 61;
    /// A seal is stored as the time of a stamp. With either flag it is at least this, which no clock reaches.
    pub const ABOVE_TIMES: u64 = Self::FENCE;

    pub fn of(stamp: Stamp) -> Self {
        Self(stamp.time)
    }

    pub(crate) fn stamp(self) -> Stamp {
        Stamp { time: self.0, writer: 0 }
    }

    #[must_use]
    pub fn fenced(self) -> Self {
        Self(self.0 | Self::FENCE)
    }

    /// Every seal of a shard is a fence from the time that its bucket is given versioning. A plain write would replace a
    /// key's versions unseen, so such a shard takes objects only from swaps.
    pub fn is_fence(self) -> bool {
        self.0 & Self::FENCE != 0
    }

    pub fn access(self) -> Access {
        match (self.0 & Self::LEAVING, self.0 & 3) {
            (0, _) => Access::Open,
            (_, 0 | 1) => Access::NoFastWrites,
            (_, 2) => Access::Draining,
            _ => Access::Frozen,
        }
    }

    /// The number of the step that left it.
    pub fn step(self) -> u64 {
        let bits = self.0 & !Self::FENCE;
        if bits & Self::LEAVING == 0 { bits } else { (bits & !Self::LEAVING) >> 2 }
    }

    pub fn refuses_plain_writes(self, kind: Kind) -> bool {
        self.is_fence() && kind == Kind::OBJECT && rule("fenced_shard_refuses_plain_writes")
    }

    /// Whether a write whose first trip met it may have begun after one to the new set, and so must go there too.
    pub fn turns_writes_away(self) -> bool {
        self.access() >= Access::Draining && rule("first_trip_reports_the_move")
    }

    pub fn refuses_fast_writes(self) -> bool {
        self.access() != Access::Open && rule("shard_that_is_left_refuses_fast_writes")
    }

    pub fn refuses_writes(self) -> bool {
        self.access() == Access::Frozen && rule("frozen_shard_refuses_writes")
    }
}

/// Whether the new set may be used, given how many of an old shard's replicas refuse fast writes. One that did not
/// could take a fast write that began after a write to the new set, and a slow reader could return the two in the wrong
/// order.
pub fn may_begin(refusing: usize) -> bool {
    refusing == 3 || !rule("move_begins_behind_three_seals")
}

/// Whether a shard will never change again, given what its three frozen replicas hold.
pub fn is_final<T: PartialEq>(held: &[T]) -> bool {
    (held.len() == 3 && held.iter().all(|it| *it == held[0])) || !rule("copy_waits_for_all_three")
}

/// Whether an old entry may be erased before the move has ended, given what lies over it in the new set. A reader may
/// miss that and then find the old set empty. It was then running while the key was deleted, so its answer is right. But a
/// key that was only copied or overwritten has never been absent.
pub fn may_erase_early(is_under_a_tombstone: bool) -> bool {
    is_under_a_tombstone || !rule("only_deleted_keys_are_erased_early")
}

/// The names of all holds in a partition.
pub fn names_of_holds() -> Range<Bytes> {
    Bytes::from_static(&[Kind::HOLD.0])..Bytes::from_static(&[Kind::HOLD.0 + 1])
}

/// The base, given the highest closed watermark that the new shards had announced when they were held.
pub fn base_above(announced: Watermark) -> u64 {
    Stamp::after(announced.last_stamp(), 0, 0).time
}

/// In microseconds. Copies are spread over this time after the base, since the Merkle tree divides entries by their
/// time.
const COPIES_SPAN: u64 = 1 << 20;

/// The stamp of the copy that is stored under `key`. It names the claims on the copy's blocks, and so differs by key.
pub fn copy_stamp(base: u64, key: &Key) -> Stamp {
    let hash = short_hash(&[&key.name]);
    Stamp { time: base.saturating_add(((hash >> 40) % COPIES_SPAN) & !1), writer: Stamp::writer(hash | 1) }
}

/// The stamp of a [forwarded](Forwarding::forward) entry. Its bytes may be older than the copy's, so it is below all copies.
pub fn forwarded_stamp(base: u64, key: &Key) -> Stamp {
    copy_stamp(base.saturating_sub(COPIES_SPAN), key)
}

/// Whether this is the [`copy_stamp`] of some move.
pub fn is_copy(key: &Key, stamp: Stamp) -> bool {
    stamp.writer == copy_stamp(0, key).writer
}

/// The stamp that members' writes to the new set must pass.
pub fn above_copies(base: u64) -> Watermark {
    if rule("writes_stay_above_the_copies") {
        Watermark::at(base.saturating_add(COPIES_SPAN))
    } else {
        Watermark::default()
    }
}

/// Whether this resolved watermark of a new shard shows that the move is over. A tombstone may have been purged there
/// since, so the old set's entry must not show in its place.
pub fn is_over(resolved: Watermark, base: u64) -> bool {
    resolved.time >= base && rule("resolved_watermark_hides_the_old_set")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_seal_tells_its_step_and_later_steps_win(step in 0..1u64 << 40, later in 1..9u64) {
            for access in [Access::Open, Access::NoFastWrites, Access::Draining, Access::Frozen] {
                prop_assert_eq!((access.seal(step).access(), access.seal(step).fenced().step()), (access, step));
                prop_assert!(Access::Draining.seal(step + later) > access.seal(step));
            }
        }
    }
}
