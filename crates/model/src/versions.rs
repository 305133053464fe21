//! The rules by which a key keeps its versions. `journal/decisions/versions.md` has the whole argument.
//!
//! The key's own entry, its **head**, holds the current version and a [`History`]. Each older version is an entry of
//! the key's **archive**. Every change takes effect at a **step**: a compare-and-set of the head.
//!
//! Invariant: the head dictates every write to the archive, and its stamp. So anybody may make such a write, any number
//! of times and however late: it loses to those of every later step.
//!
//! Since [`RELEASE_0_6`](crate::Format::RELEASE_0_6) the head's own ballots count as tokens too. Whatever follows a head is
//! chosen above all of them, so its writes still win.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BucketId, Key, Kind, Stamp, Watermark,
    id::short_hash,
    mutation::rule,
    ranges::{Ranges, only},
    shard_move,
    verdict::Version,
};

/// The first byte of a delete marker's head.
pub const MARKER_TAG: u8 = 2;

/// Whether a live entry says that its object is deleted. A listing of objects takes it for a tombstone.
pub fn is_delete_marker(name: &[u8], head: &[u8]) -> bool {
    name.first() == Some(&Kind::OBJECT.0) && head.first() == Some(&MARKER_TAG)
}

/// Orders the versions of one key. No two ever share a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "[u8; 16]", into = "[u8; 16]")]
pub struct Number {
    /// That of the step that made the version, or 0 if the bucket had no versioning then.
    pub time: u64,
    pub random: u64,
}

/// The bytes sort newest first.
impl From<Number> for [u8; 16] {
    fn from(number: Number) -> Self {
        (!(u128::from(number.time) << 64 | u128::from(number.random))).to_be_bytes()
    }
}

impl From<[u8; 16]> for Number {
    fn from(bytes: [u8; 16]) -> Self {
        let both = !u128::from_be_bytes(bytes);
        Self { time: (both >> 64) as u64, random: both as u64 }
    }
}

/// A version's number is spelled in control characters, each of which holds four bits. No prefix or delimiter of a
/// listing can match those.
const DIGITS: usize = 32;
const ZERO_DIGIT: u8 = 0x10;

/// Where the archive of the key with this head has a version. No key that can be stored holds a 0.
pub fn archived_key(head: &Key, number: Number) -> Key {
    let digits = <[u8; 16]>::from(number).map(|byte| [ZERO_DIGIT + (byte >> 4), ZERO_DIGIT + (byte & 15)]);
    Key::new(head.partition, Kind::ARCHIVED, &[head.rest(), &[0], digits.as_flattened()])
}

/// All the names in the archive of the key with this head.
pub fn names_in_archive(head: &Key) -> Range<Bytes> {
    let ending_with = |byte| Key::new(head.partition, Kind::ARCHIVED, &[head.rest(), &[byte]]).name;
    ending_with(0)..ending_with(1)
}

/// All the names under which the version in this head, or in this entry of an archive, may lie.
pub fn names_of_versions(key: &Key) -> Ranges {
    let archived = Some(key).filter(|key| key.kind() == Kind::ARCHIVED);
    let head = archived.and_then(head_and_number).map_or_else(|| key.clone(), |(head, _)| head);
    Ranges::from_iter([only(&head.name), names_in_archive(&head)])
}

/// Splits the name of an old version into what follows the kind in the name of its head, and its number.
pub fn split_archived(name: &[u8]) -> Option<(&[u8], Number)> {
    let (rest, digits) = name.split_last_chunk::<DIGITS>()?;
    let bytes: [u8; 16] = std::array::from_fn(|at| digits[2 * at] << 4 | digits[2 * at + 1] & 15);
    Some((rest.strip_suffix(&[0])?.get(1..)?, bytes.into()))
}

/// The inverse of [`archived_key`].
pub fn head_and_number(archived: &Key) -> Option<(Key, Number)> {
    split_archived(&archived.name).map(|(rest, number)| (Key::new(archived.partition, Kind::OBJECT, &[rest]), number))
}

/// Whether an entry of the archive says only that its version has become the current one, and not that it is deleted.
pub fn is_removed_copy(entry: Version) -> bool {
    !entry.live && entry.stamp.writer == 0
}

/// A fencing token: where, and under which stamp, the archive may be written for one head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token {
    pub time: u64,
    /// The prefix of a set of shards.
    pub set: BucketId,
}

impl Token {
    /// The token for the step after `last`, which is in a head stamped `head`. Its time passes `least`.
    pub fn after(last: Option<(Self, Stamp)>, set: BucketId, least: Watermark, now: u64) -> Self {
        let passed = last.map_or(0, |(last, head)| {
            let time = if rule("token_rises_with_every_step") { last.time } else { 0 };
            // A move has stamped the head's copy and the archive's copies at about the same time.
            let has_moved = last.set != set && last.time > 0 && rule("token_passes_the_copies_of_a_move");
            if has_moved { time.max(shard_move::above_copies(head.time).time) } else { time }
        });
        Self { time: Stamp::after(Stamp { time: passed.max(least.time), writer: 0 }, now, 0).time, set }
    }

    /// The token by which to write for a head that was read under this stamp, in this set. A ballot that was promised
    /// on the head before may be above its own token, and is below the stamp.
    pub fn raised_to(self, head: Stamp, set: BucketId) -> Self {
        let is_raised = self.set == set && head.is_swapped() && rule("token_follows_the_heads_stamp");
        if is_raised { Self { time: self.time.max(head.time), set } } else { self }
    }

    /// A ballot that a quorum has promised on the head, as its token in place of a renewal. An object from before
    /// versioning gets none, since it [ends](History::may_end) as if it had no copy.
    pub fn of_promise(self, head: Stamp, (set, ballot): (BucketId, u64)) -> Option<Self> {
        let least = Self::after(Some((self, head)), set, Watermark::default(), 0);
        (self.time > 0 && ballot >= least.time).then_some(Self { time: ballot, set })
    }

    /// A move leaves tombstones behind, so a late write must not follow the bucket to its new set.
    pub fn is_good_in(self, set: BucketId) -> bool {
        self.set == set || !rule("token_is_good_in_one_set")
    }

    /// The stamp of a write to this key of the archive. It names the claims on the version's blocks.
    pub fn stamp(self, key: &Key) -> Stamp {
        Stamp { time: self.time, writer: Stamp::writer(origin(key, self.time) | 1) }
    }

    /// The same for the removal of the current version's copy, which replicas must [tell apart](is_removed_copy).
    pub fn stamp_to_remove_copy(self, key: &Key) -> Stamp {
        if rule("removed_copy_is_no_deletion") { Stamp { time: self.time, writer: 0 } } else { self.stamp(key) }
    }

    /// The stamp under which an accepted loss puts a version back, or deletes one. It passes what is `held`, and every
    /// replica's resolved watermark. It loses to whatever a head can still dictate.
    pub fn stamp_to_put_back(key: &Key, held: Option<Version>, closed: Watermark) -> Stamp {
        // Only a removed copy loses to every other stamp of its time.
        let passed = held.map_or(0, |held| held.stamp.time.saturating_add(u64::from(held.live)));
        let time = Stamp::after(Stamp { time: closed.time, writer: 0 }, passed, 0).time;
        Stamp { time, writer: Stamp::writer(origin(key, time) & !1) }
    }
}

fn origin(key: &Key, time: u64) -> u64 {
    short_hash(&[&key.name, &time.to_be_bytes()])
}

/// What a head says of its key's versions. `A` is what can change in a version, such as its tags.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History<A> {
    pub current: Number,
    /// The version whose id is `null`. It may be the current one.
    pub null: Option<Number>,
    pub token: Token,
    /// How often an old version has become the current one.
    pub promotions: u32,
    /// The entries that are to go from the archive. That of the current version is only a copy.
    pub removed: Vec<Number>,
    /// An old version that has changed, whatever the archive still shows.
    pub amended: Option<(Number, A)>,
}

/// A write that a head dictates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Write<'a, A> {
    CopyCurrent,
    Remove(Number),
    Amend(Number, &'a A),
}

impl<A: Clone> History<A> {
    /// Of an object from before its bucket had versioning. Its token is good nowhere.
    pub fn unversioned() -> Self {
        Self::beginning(Number::default(), true, Token { time: 0, set: BucketId([0; 8]) })
    }

    /// Of a key's first version.
    pub fn beginning(current: Number, is_null: bool, token: Token) -> Self {
        Self { current, null: is_null.then_some(current), token, promotions: 0, removed: Vec::new(), amended: None }
    }

    /// Whether the archive's entry with this number, if there is one, is a version.
    pub fn shows(&self, number: Number) -> bool {
        (number < self.current || !rule("archive_ends_below_the_head"))
            && !(self.removed.contains(&number) && rule("head_hides_removed_versions"))
    }

    /// Whether this very step has deleted the version. A rival's write for it may be stamped above the token.
    pub fn has_deleted(&self, number: Number) -> bool {
        number != self.current && self.removed.contains(&number) && rule("loss_believes_a_listed_deletion")
    }

    /// Whether the current version of an `earlier` head is an old one now, as far as the two heads can tell.
    pub fn has_archived(&self, earlier: &Self) -> bool {
        self.shows(earlier.current) && (earlier.null != Some(earlier.current) || self.null == earlier.null)
    }

    pub fn with_amendment<B>(self, amended: Option<(Number, B)>) -> History<B> {
        let Self { current, null, token, promotions, removed, .. } = self;
        History { current, null, token, promotions, removed, amended }
    }

    /// What has changed in this old version, if the archive may not show it yet.
    pub fn amendment(&self, number: Number) -> Option<&A> {
        self.amended.as_ref().filter(|(of, _)| *of == number && rule("head_shows_its_amendment")).map(|(_, to)| to)
    }

    /// Whether a version that this head showed may have left the archive for the head, by the time of `later`.
    pub fn may_have_promoted(&self, later: &Self) -> bool {
        self.promotions != later.promotions && rule("reader_follows_a_promotion")
    }

    /// Whether the current version must be in the archive before a new one takes its place.
    pub fn keeps_current(&self, new_is_null: bool) -> bool {
        !(new_is_null && self.null == Some(self.current)) && rule("current_version_is_archived_first")
    }

    /// What must be in the archive before the next step, unless that is a [renewal](Self::renewed). `None` if the head
    /// must be renewed first, because it cannot have its copy both removed and stored.
    pub fn writes(&self, with_copy: bool) -> Option<Vec<Write<'_, A>>> {
        if with_copy && self.removed.contains(&self.current) && rule("token_stamps_each_entry_once") {
            return None;
        }
        let removals = self.removed.iter().map(|&number| Write::Remove(number));
        let amendment = self.amended.iter().map(|(number, to)| Write::Amend(*number, to));
        Some(removals.chain(amendment).chain(with_copy.then_some(Write::CopyCurrent)).collect())
    }

    /// The same under a new token. It is the one step that may leave writes undone, since it dictates them again.
    pub fn renewed(&self, token: Token, with_copy: bool) -> Self {
        let mut renewed = if rule("renewal_carries_pending_writes") { self.clone() } else { self.settled(token) };
        renewed.removed.retain(|&number| !with_copy || number != self.current);
        Self { token, ..renewed }
    }

    /// The same, once its writes are done.
    pub fn settled(&self, token: Token) -> Self {
        Self { token, removed: Vec::new(), amended: None, ..*self }
    }

    /// With a new current version. A null one takes the place of the last null one.
    pub fn pushed(&self, token: Token, random: u64, is_null: bool) -> Self {
        let current = Number { time: token.time, random };
        let replaced = self.null.filter(|_| is_null && rule("null_version_replaces_the_last"));
        let null = if is_null { Some(current) } else { self.null };
        Self { current, null, removed: replaced.into_iter().collect(), ..self.settled(token) }
    }

    /// Without these old versions. If the current one is among them it stays, but can no longer be copied.
    pub fn without(&self, token: Token, removed: &[Number]) -> Self {
        let null = self.null.filter(|null| *null == self.current || !removed.contains(null));
        Self { null, removed: removed.to_vec(), ..self.settled(token) }
    }

    /// Without these versions, of which one is the current. `next` is the newest that is left.
    pub fn promoted(&self, token: Token, removed: &[Number], next: Number) -> Self {
        let null = self.null.filter(|null| !removed.contains(null));
        let is_kept = |number: &Number| *number != self.current || rule("promotion_removes_a_stray_copy");
        let removed = removed.iter().copied().filter(is_kept).chain([next]).collect();
        Self { current: next, null, promotions: self.promotions.wrapping_add(1), removed, ..self.settled(token) }
    }

    /// Whether the head may become a tombstone once its writes are done, if `removed` are all the key's versions.
    pub fn may_end(&self, removed: &[Number]) -> bool {
        let was_never_copied = self.token.time == 0;
        was_never_copied || removed.iter().all(|it| self.removed.contains(it)) || !rule("head_goes_after_its_archive")
    }

    pub fn amending(&self, token: Token, number: Number, to: A) -> Self {
        Self { amended: Some((number, to)), ..self.settled(token) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_bytes_of_numbers_sort_newest_first(a: (u64, u64), b: (u64, u64)) {
            let [a, b] = [a, b].map(|(time, random)| Number { time, random });
            prop_assert_eq!(Number::from(<[u8; 16]>::from(a)), a);
            prop_assert_eq!(<[u8; 16]>::from(a).cmp(&b.into()), b.cmp(&a));
        }

        #[test]
        fn a_token_stamps_neither_a_fast_write_nor_an_edit(time in 0..u64::MAX / 2, now: u32, name: Vec<u8>) {
            let set = BucketId([1; 8]);
            let token = Token::after(Some((Token { time, set }, Stamp::default())), set, Watermark::default(), now.into());
            let stamp = token.stamp(&Key { partition: crate::PartitionId(0), name: name.into() });
            prop_assert!(stamp.time > time && !stamp.is_tentative() && stamp.edits() == 0);
        }
    }
}
