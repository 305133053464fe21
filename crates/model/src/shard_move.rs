//! The rules by which a bucket moves from one set of shards to another while it is in use.
//!
//! The new set lies over the old: writes go to the new one, and a read takes the old one's entry only where the new one
//! has none. Once the old set can no longer change, its entries are copied under a **base** stamp, which is below every
//! member's write to the new set. `journal/moving-shards.md` has the whole argument.
//!
//! Invariant: everybody who copies an entry sends the same bytes under the same stamp. So a copy may be made by any
//! node, any number of times, and arrive at any time.

use serde::{Deserialize, Serialize};

use crate::{Key, Stamp, id::short_hash, mutation::rule};

/// How far a move has come. It is in the bucket's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// Requests use the old set, while the new one's closed watermarks are being stopped.
    Preparing,
    /// Requests use both. Writes that began before may still end in the old set.
    Draining,
    /// The old set's replicas stop taking writes, and are compared. If that fails, it drains again.
    Closing,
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

    /// What a delete generation may make of the old set in this stage.
    pub fn access(self) -> Access {
        match self {
            Self::Preparing => Access::Open,
            Self::Draining => Access::Draining,
            Self::Closing | Self::Copying | Self::Clearing => Access::Closed,
        }
    }
}

/// What a replica takes for a bucket's shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    Open,
    /// No write begins here. One that has begun may end.
    Draining,
    /// Nothing from a gateway, as if the closed watermark were above every stamp.
    Closed,
}

/// Set in the delete generations of a shard that its bucket is leaving, which never opens again.
const LEAVING: u64 = 1 << 62;

impl Access {
    /// The delete generation for a step with this number. Steps of moves and attempts to delete the bucket share one
    /// count, so of two delete generations the later is the greater.
    pub const fn delete_generation(self, number: u64) -> u64 {
        match self {
            Self::Open => number,
            Self::Draining => LEAVING | number << 1,
            Self::Closed => LEAVING | number << 1 | 1,
        }
    }

    pub fn of(delete_generation: u64) -> Self {
        match (delete_generation & LEAVING, delete_generation & 1) {
            (0, _) => Self::Open,
            (_, 0) => Self::Draining,
            _ => Self::Closed,
        }
    }
}

/// The number of the step that left this delete generation.
pub fn number(delete_generation: u64) -> u64 {
    if delete_generation & LEAVING == 0 { delete_generation } else { (delete_generation & !LEAVING) >> 1 }
}

/// Whether a write whose first trip met this delete generation may have begun after one to the new set, and so must go
/// there too.
pub fn turns_writes_away(delete_generation: u64) -> bool {
    Access::of(delete_generation) != Access::Open && rule("first_trip_reports_the_move")
}

pub fn refuses_fast_writes(delete_generation: u64) -> bool {
    Access::of(delete_generation) != Access::Open && rule("draining_shard_refuses_fast_writes")
}

pub fn refuses_writes(delete_generation: u64) -> bool {
    Access::of(delete_generation) == Access::Closed && rule("closed_shard_refuses_writes")
}

/// Whether a shard will never change again, given what its three closed replicas hold.
pub fn is_final<T: PartialEq>(held: &[T]) -> bool {
    (held.len() == 3 && held.iter().all(|it| *it == held[0])) || !rule("copy_waits_for_all_three")
}

/// The base, given the highest closed watermark that the new shards had announced when they were held.
pub fn base_above(announced: Stamp) -> u64 {
    Stamp::after(announced, 0, 0).time
}

/// The stamp of the copy that is stored under `key`. Its writer names the claims on its blocks, and so differs by key.
pub fn base_stamp(base: u64, key: &Key) -> Stamp {
    Stamp { time: base, writer: Stamp::writer(short_hash(&[&key.name]) | 1) }
}

/// The stamp that members' writes to the new set must pass.
pub fn above_base(base: u64) -> Stamp {
    if rule("writes_stay_above_the_base") { Stamp::last_at(base) } else { Stamp::default() }
}

/// Whether the old set's entry counts for a key of which a quorum of the new shard, with this resolved watermark, holds
/// nothing. A resolved watermark passes the base only after the move, and a tombstone may have been purged since.
pub fn shows_through(resolved: Stamp, base: u64) -> bool {
    resolved.time < base || !rule("resolved_watermark_hides_the_old_set")
}

/// Whether a write may be acknowledged that ended in the old set, although its first trip met a delete generation,
/// given the stamp that the new set holds afterwards. A member's write there may have ended before this one began, and
/// hides it.
pub fn is_still_in_time(held: Option<Stamp>, resolved: Stamp, base: u64) -> bool {
    held.map_or(shows_through(resolved, base), |held| held.time <= base) || !rule("late_write_looks_at_the_new_set")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_delete_generation_tells_its_step_and_later_steps_win(step in 0..1u64 << 40, later in 1..9u64) {
            for access in [Access::Open, Access::Draining, Access::Closed] {
                prop_assert_eq!((Access::of(access.delete_generation(step)), number(access.delete_generation(step))), (access, step));
                prop_assert!(Access::Draining.delete_generation(step + later) > access.delete_generation(step));
            }
        }
    }
}
