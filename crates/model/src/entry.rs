//! Entries: the one kind of record that replicas hold.
//!
//! An entry is a last-writer-wins register. Stamps are unique and the greater one wins, so replicas that have seen
//! the same entries hold the same one, in whatever order they arrived.

use std::fmt;

use bytes::Bytes;
use rand::{RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};

use crate::{BucketId, Date, PartitionId, Watermark, mutation::rule, verdict::Version};

/// Orders the versions of one key.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "[u8; 16]", into = "[u8; 16]")]
pub struct Stamp {
    /// Microseconds since 1970, raised where needed to pass every stamp that the writer heard of.
    pub time: u64,
    /// Drawn at random for each write. It breaks ties, and holds the write's [`UploadId`]. Its lowest bits count
    /// the [edits](crate::stored_edits) that the write has had.
    pub writer: u64,
}

/// Names the upload that brought an entry's blocks, in the entry and in each reference to those blocks. An entry keeps
/// it in its stamp, where it costs no byte. So a new body always needs a stamp of its own, and an edit keeps its blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct UploadId(pub u64);

impl UploadId {
    pub const fn new(random: u64) -> Self {
        Self(Stamp::writer(random))
    }

    /// That of the stamp under which the upload's entry is written.
    pub const fn writer(self) -> u64 {
        self.0
    }
}

/// The bits of `writer` below the random ones, which make two writes of one key in one microsecond tie once in 10^12
/// times.
const EDIT_BITS: u32 = 24;
/// The highest of those bits marks a [swap](crate::swap). The others count edits: enough for weeks without a pause.
const SWAPPED: u64 = 1 << (EDIT_BITS - 1);
const MAX_EDITS: u64 = SWAPPED - 1;

impl Stamp {
    /// The writer of a write, from a random number.
    pub const fn writer(random: u64) -> u64 {
        random << EDIT_BITS
    }

    /// The number that the writer was made from, which all edits of a write share.
    pub fn origin(self) -> u64 {
        self.writer >> EDIT_BITS
    }

    /// The upload whose references keep this version's blocks.
    pub fn upload(self) -> UploadId {
        UploadId::new(self.origin())
    }

    /// How many edits have led to this version.
    pub fn edits(self) -> u64 {
        self.writer & MAX_EDITS
    }

    /// The stamp of this version's edit. No other lies between the two.
    pub fn edited(self) -> Self {
        Self { writer: self.writer.saturating_add(1), ..self }
    }

    /// The stamp that the write had before any edit.
    pub fn unedited(self) -> Self {
        Self { writer: self.writer & !MAX_EDITS, ..self }
    }

    /// The stamp of a [swap](crate::swap) whose ballot has this time.
    pub fn swapped(time: u64, upload: UploadId) -> Self {
        Self { time, writer: upload.writer() | SWAPPED }
    }

    /// Whether it is a swap's, or that of an edit of one.
    pub fn is_swapped(self) -> bool {
        self.writer & SWAPPED != 0
    }

    /// Whether it is that of a write which did not depend on what it replaced, or of an edit of one.
    pub fn is_plain(self) -> bool {
        !self.is_swapped() && self.origin() != 0
    }

    /// A stamp above `watermark`, and below every write that is above it. Its origin is 0, since it is no edit of any.
    pub fn just_above(watermark: Watermark) -> Self {
        Self { time: watermark.time.saturating_add(1), writer: 0 }.edited()
    }

    /// A stamp at `now`, or just after `heard` if the clock has not passed it.
    pub fn after(heard: Stamp, now: u64, writer: u64) -> Self {
        Self { time: now.max(heard.time.saturating_add(1)).saturating_add(1) & !1, writer }
    }

    /// A stamp from the clock alone, for a [fast write](crate::fast_write). It is marked by an odd time, which no other
    /// write has.
    pub fn tentative(now: u64, writer: u64) -> Self {
        Self { time: now | 1, writer }
    }

    /// The date of the write, as near as the stamp tells it.
    pub fn date(self) -> Date {
        Date::from_micros(self.time)
    }

    pub fn is_tentative(self) -> bool {
        self.time & 1 == 1 && self.edits() == 0
    }

    /// For sums that tell two sets of stamps apart. It is cheap enough for every write.
    pub fn digest(self) -> u64 {
        let mix = |seed| Pcg64Mcg::seed_from_u64(seed).next_u64();
        mix(mix(self.time) ^ self.writer)
    }
}

/// The bytes sort as the stamps do.
impl From<Stamp> for [u8; 16] {
    fn from(stamp: Stamp) -> Self {
        (u128::from(stamp.time) << 64 | u128::from(stamp.writer)).to_be_bytes()
    }
}

impl From<[u8; 16]> for Stamp {
    fn from(bytes: [u8; 16]) -> Self {
        let both = u128::from_be_bytes(bytes);
        Self { time: (both >> 64) as u64, writer: both as u64 }
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016}-{:016x}", self.time, self.writer)
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// What an entry stands for: the first byte of its name. The values are part of the disk and wire formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Kind(pub u8);

impl Kind {
    /// The value that a compare-and-set register has accepted. Its stamp is the ballot.
    pub const REGISTER: Self = Self(1);
    /// The highest ballot that a register has promised.
    pub const PROMISE: Self = Self(2);
    /// The latest attempt to delete a bucket or to [leave](crate::shard_move) one of its shards, as the stamp's time.
    pub const SEAL: Self = Self(3);
    /// While it is live, the partition's closed watermark stands still, because a bucket is [moving](crate::shard_move)
    /// there.
    pub const HOLD: Self = Self(4);
    /// The mark of a partition that has lost references, or the order to rebuild them. Since
    /// [`Format::RELEASE_0_4`](crate::Format::RELEASE_0_4).
    pub const LOSS: Self = Self(5);
    /// An upload's claim on a block.
    pub const REFERENCE: Self = Self(8);
    /// The highest ballot promised for an [edit](crate::stored_edits) of the entry whose name follows: a tombstone, stamped
    /// with the ballot.
    pub const EDIT_PROMISE: Self = Self(9);
    /// The edit last accepted for the entry whose name follows. Its stamp is the ballot.
    pub const PROPOSAL: Self = Self(10);
    /// The highest time promised to a [swap](crate::swap) of the object whose name follows, as the stamp's.
    pub const SWAP_PROMISE: Self = Self(11);
    /// The lineage of the last swap of the object whose name follows, under that swap's stamp.
    pub const LINEAGE: Self = Self(15);
    /// An object.
    pub const OBJECT: Self = Self(16);
    /// A multipart upload that is under way.
    pub const MULTIPART: Self = Self(17);
    /// A part of such an upload. It is deleted only once no request can use it any more.
    pub const PART: Self = Self(18);
    /// An old version of an object, in its key's [archive](crate::versions).
    pub const ARCHIVED: Self = Self(19);
    /// The answer that a multipart upload got when it was [completed](crate::completion).
    pub const RECEIPT: Self = Self(20);
    /// Word of work that is under way in a bucket. Since [`Format::RELEASE_0_4`](crate::Format::RELEASE_0_4).
    pub const NOTE: Self = Self(22);

    /// Whether it belongs to a bucket, whose id follows in the name.
    pub fn is_in_a_bucket(self) -> bool {
        self.0 >= Self::OBJECT.0 && ![Self::RECEIPT, Self::NOTE].contains(&self)
    }

    /// Whether the watermarks apply. Entries of the other kinds pass every closed watermark and are never purged.
    pub fn is_collected(self) -> bool {
        self.0 >= Self::REFERENCE.0
    }

    /// Whether an entry is purged once all resolved watermarks have passed it.
    pub fn is_mortal(self, version: Version) -> bool {
        let is_kept = version.live || (self.is_expiry_marker(version) && rule("expiry_marker_is_not_purged"));
        self.is_collected() && (!is_kept || [Self::PROPOSAL, Self::SWAP_PROMISE, Self::LINEAGE].contains(&self))
    }

    /// Whether an entry is a tombstone that is stamped as an [edit](crate::stored_edits) of the version that it expired.
    pub fn is_expiry_marker(self, Version { stamp, live }: Version) -> bool {
        self.0 >= Self::OBJECT.0 && !live && stamp.edits() > 0 && stamp.origin() != 0
    }
}

/// Where an entry lives and what it is called. Within a partition, names sort bytewise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub partition: PartitionId,
    pub name: Bytes,
}

impl Key {
    pub fn new(partition: PartitionId, kind: Kind, pieces: &[&[u8]]) -> Self {
        let mut name = Vec::with_capacity(1 + pieces.iter().map(|piece| piece.len()).sum::<usize>());
        name.push(kind.0);
        pieces.iter().for_each(|piece| name.extend_from_slice(piece));
        Self { partition, name: name.into() }
    }

    /// The key of the entry which says that the partition has lost references.
    pub fn loss_mark(partition: PartitionId) -> Self {
        Self::new(partition, Kind::LOSS, &[b"mark"])
    }

    pub fn kind(&self) -> Kind {
        Kind(self.name.first().copied().unwrap_or(0))
    }

    /// The name without its kind.
    pub fn rest(&self) -> &[u8] {
        self.name.get(1..).unwrap_or_default()
    }

    /// The bucket that this entry belongs to, for the kinds that have one.
    pub fn bucket(&self) -> Option<BucketId> {
        let id = self.rest().first_chunk()?;
        self.kind().is_in_a_bucket().then_some(BucketId(*id))
    }

    /// The key of the seal that covers this entry.
    pub fn seal(&self) -> Option<Key> {
        self.bucket().map(|bucket| Self::new(self.partition, Kind::SEAL, &[&bucket.0]))
    }

    /// The keys of the promise and the proposal by which this entry's edits are decided.
    pub fn promise_and_proposal(&self) -> [Key; 2] {
        [Kind::EDIT_PROMISE, Kind::PROPOSAL].map(|kind| Self::new(self.partition, kind, &[&self.name]))
    }

    /// The key of the promise made to swaps of this entry. Only objects and uploads are swapped.
    pub fn swap_promise(&self) -> Option<Key> {
        self.beside_a_swapped_entry(Kind::SWAP_PROMISE)
    }

    pub fn lineage(&self) -> Option<Key> {
        self.beside_a_swapped_entry(Kind::LINEAGE)
    }

    fn beside_a_swapped_entry(&self, kind: Kind) -> Option<Key> {
        [Kind::OBJECT, Kind::MULTIPART].contains(&self.kind()).then(|| Self::new(self.partition, kind, &[&self.name]))
    }

    /// This key, and those that decide whether a replica may vote on it: its seal's and its promise's, if it has them.
    pub fn with_guards(&self) -> Vec<Key> {
        [self.clone()].into_iter().chain(self.seal()).chain(self.swap_promise()).collect()
    }
}

/// What a live entry holds. Replicas do not look inside either half.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Content {
    /// The few dozen bytes that a listing shows.
    pub head: Bytes,
    /// The rest, which only a read of this key fetches.
    pub body: Bytes,
}

/// One version of a key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub stamp: Stamp,
    /// `None` is a tombstone.
    pub content: Option<Content>,
}

impl Entry {
    /// For the key of a [seal](Kind::SEAL).
    pub fn seal(seal: crate::Seal) -> Self {
        Self { stamp: seal.stamp(), content: Some(Content::default()) }
    }

    /// `None` for a tombstone.
    pub fn head(&self) -> Option<&Bytes> {
        self.content.as_ref().map(|content| &content.head)
    }

    pub fn version(&self) -> Version {
        Version { stamp: self.stamp, live: self.content.is_some() }
    }

    /// The merge rule: whether this entry takes the place of the one stamped `held`.
    pub fn replaces(&self, held: Option<Stamp>) -> bool {
        Some(self.stamp) > held
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn stamp() -> impl Strategy<Value = Stamp> {
        (0..u64::MAX - 1, any::<u64>()).prop_map(|(time, writer)| Stamp { time, writer })
    }

    proptest! {
        #[test]
        fn stamp_bytes_keep_value_and_order(a in stamp(), b in stamp()) {
            prop_assert_eq!(Stamp::from(<[u8; 16]>::from(a)), a);
            prop_assert_eq!(<[u8; 16]>::from(a).cmp(&b.into()), a.cmp(&b));
        }

        #[test]
        fn a_new_stamp_passes_what_was_heard_whatever_the_clock_says(heard in stamp(), now: u64, writer: u64) {
            prop_assert!(Stamp::after(heard, now, writer) > heard);
        }

        #[test]
        fn no_write_lies_between_a_version_and_its_edits(times in [0..3u64, 0..3u64], origins in [0..3u64, 0..3u64]) {
            let [write, other] = [0, 1].map(|n| Stamp { time: times[n], writer: Stamp::writer(origins[n]) });
            let edit = write.edited().edited();
            prop_assert!(write < edit && edit.edits() == 2 && !edit.is_tentative());
            prop_assert_eq!(other > write, other > edit);
            prop_assert_eq!(other == write, other == edit.unedited());
        }

        #[test]
        fn any_order_of_arrival_leaves_the_same_winner(mut stamps in prop::collection::vec(stamp(), 1..8)) {
            let merge = |stamps: &[Stamp]| {
                let entries = stamps.iter().map(|&stamp| Entry { stamp, content: None });
                entries.fold(None, |held, entry| if entry.replaces(held) { Some(entry.stamp) } else { held })
            };
            let winner = merge(&stamps);
            stamps.sort();
            prop_assert_eq!(winner, stamps.last().copied());
            prop_assert_eq!(winner, merge(&stamps));
        }
    }
}
