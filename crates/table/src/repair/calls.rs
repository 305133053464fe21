//! What one replica asks of another in a repair or a join.

use bytes::Bytes;
use cobble_host::Class;
use cobble_model::{
    Entry, Epoch, PartitionId, Watermarks,
    damage::Damage,
    format::Record,
    position::{LogPosition, Memory},
    ranges::Ranges,
    record,
    tree::{Fingerprint, ItemId, Span},
};
use cobble_peers::rpc::Call;
use serde::{Deserialize, Serialize};

pub(super) use crate::compressed::Compressed;
use crate::{compressed::Packable, replica::calls::PartitionEpoch};

record!(const PAGE: EntryPage = "packed page");
record!(const PAGES: Vec<EntryPage> = "packed pages");
record!(const OFFERS: Vec<Option<SourceView>> = "packed summaries of partitions");

impl Packable for EntryPage {
    const RECORD: Record<Self> = PAGE;
}

impl Packable for Vec<EntryPage> {
    const RECORD: Record<Self> = PAGES;
}

impl Packable for Vec<Option<SourceView>> {
    const RECORD: Record<Self> = OFFERS;
}

/// Reads a value of each type that travels packed, before and after it is decompressed.
#[cfg(feature = "fuzz")]
pub fn fuzz_packed(bytes: &[u8]) {
    Compressed::<EntryPage>(Bytes::copy_from_slice(bytes), std::marker::PhantomData).unpack();
    cobble_peers::fuzz::decode::<Vec<EntryPage>>(bytes);
    cobble_peers::fuzz::decode::<Vec<Option<SourceView>>>(bytes);
}

/// A hash of one or several partitions: their entries, placements and watermarks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Digest(#[serde(with = "postcard::fixint::le")] pub u64);

/// Asks whether any shared partition differs, given the digest of them all.
#[derive(Serialize, Deserialize)]
pub(super) struct Compare(pub Digest);

#[derive(Serialize, Deserialize)]
pub(super) struct Compared {
    /// `None` if nothing differs.
    pub difference: Option<Difference>,
    /// The positions of the caller that the peer remembers.
    pub remembered: Memory,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Difference {
    /// The tree weight of all the shared partitions together.
    pub weight: u64,
    /// Whether the peer has yet to look for the gaps that an outage may have left.
    pub may_have_gaps: bool,
    /// A summary of every shared partition, if they are so few that it would cost more to ask.
    pub partitions: Option<Vec<PartitionSummary>>,
}

impl Call for Compare {
    const ID: u8 = 48;
    const CLASS: Class = Class::Repair;
    type Reply = Compared;
}

/// Finds the shared partitions that differ, given a digest for each group of them. The reply has those of the groups
/// that differ.
#[derive(Serialize, Deserialize)]
pub(super) struct Summarise(pub Vec<Digest>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PartitionSummary {
    pub partition: PartitionId,
    /// Zero if the replica cannot serve a pull.
    pub digest: Digest,
    /// The tree's weight, in units of 65 ms.
    pub weight: u64,
}

impl Call for Summarise {
    const ID: u8 = 55;
    const CLASS: Class = Class::Repair;
    type Reply = Vec<PartitionSummary>;
}

/// Partitions in rising order, each as its distance from the one before, which mostly takes one byte.
#[derive(Serialize, Deserialize)]
pub(super) struct PartitionList(Vec<u16>);

impl PartitionList {
    pub(super) fn new(partitions: impl Iterator<Item = PartitionId>) -> Self {
        Self(partitions.scan(0, |last, PartitionId(it)| Some(it.wrapping_sub(std::mem::replace(last, it)))).collect())
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = PartitionId> {
        self.0.iter().scan(0u16, |last, &distance| {
            *last = last.wrapping_add(distance);
            Some(PartitionId(*last))
        })
    }
}

/// Asks for the entries in some spans of many partitions. The reply has a page for each, as far as `max_bytes` reach.
#[derive(Serialize, Deserialize)]
pub(super) struct Fill {
    pub partitions: PartitionList,
    /// The source refuses unless it has the placements and incarnations that the puller takes it to have.
    pub terms: Digest,
    pub gaps: Vec<Span>,
    pub max_bytes: u32,
}

impl Call for Fill {
    const ID: u8 = 56;
    const CLASS: Class = Class::Repair;
    type Reply = Compressed<Vec<EntryPage>>;
}

/// Has the source take a snapshot of some partitions.
#[derive(Serialize, Deserialize)]
pub(super) struct Open {
    pub requests: Vec<SnapshotRequest>,
    /// A puller's repair keeps one snapshot at a time. Its joins run side by side, and each keeps its own.
    pub is_for_join: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotRequest {
    pub partition_epoch: PartitionEpoch,
    /// The root of the puller's tree, and the time of its cleared watermark.
    pub root: Fingerprint,
    pub cleared: u64,
    /// The incarnation under which the puller joins. The source syncs it before it takes the snapshot.
    pub incarnation: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Opened {
    pub snapshot: u64,
    /// One for each request: `None` where the source may not serve it.
    pub source_views: Compressed<Vec<Option<SourceView>>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SourceView {
    pub status: ReplicaStatus,
    pub damage: SourceDamage,
    /// `None` if the roots are equal.
    pub outline: Option<Outline>,
}

/// Where a source's snapshot proves nothing. The ranges may cover more than they need to.
#[derive(Serialize, Deserialize)]
pub(crate) struct SourceDamage {
    /// What it lacks here, it may have lost.
    pub names: Ranges,
    /// What it holds here is untrusted.
    pub damaged_ranges: Ranges,
}

impl SourceDamage {
    /// Outside a join, which comes seldom, it matters only whether there are any names.
    pub(super) fn new(damage: &Damage, is_for_join: bool) -> Self {
        let (for_names, for_damaged_ranges) = if is_for_join { (256 << 10, 256 << 10) } else { (0, 16 << 10) };
        Self {
            names: damage.names().shortened(for_names),
            damaged_ranges: damage.damaged_ranges.clone().shortened(for_damaged_ranges),
        }
    }
}

/// What a replica knows of a partition besides its entries.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplicaStatus {
    pub watermarks: Watermarks,
    /// In the order of the placement's voters.
    pub incarnations: Vec<u32>,
    /// Whoever joins from it would inherit a damaged range.
    pub is_damaged: bool,
    /// These two are only in answers to [`AskStatus`]. No closed watermark may rise to the announcement of a replica
    /// that is held.
    pub is_held: bool,
    pub has_left_shards: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Outline {
    /// Both sides leave out the tombstones up to this time.
    pub cleared: u64,
    pub weight: u128,
    pub parts: Parts,
}

impl Call for Open {
    const ID: u8 = 49;
    const CLASS: Class = Class::Repair;
    type Reply = Opened;
}

/// The parts of a span, oldest first, each as its last time less its first, and its fingerprint.
#[derive(Serialize, Deserialize)]
pub(super) struct Parts(Vec<(u64, Fingerprint)>);

impl Parts {
    pub(super) fn new(parts: Vec<(Span, Fingerprint)>) -> Self {
        Self(parts.into_iter().map(|(span, fingerprint)| (span.last - span.first, fingerprint)).collect())
    }

    /// `None` unless the parts cover `whole` exactly.
    pub(super) fn within(self, whole: Span) -> Option<Vec<(Span, Fingerprint)>> {
        let mut parts: Vec<(Span, Fingerprint)> = Vec::with_capacity(self.0.len());
        for (width, fingerprint) in self.0 {
            let first = parts.last().map_or(Some(whole.first), |(before, _)| before.last.checked_add(1))?;
            parts.push((Span { first, last: first.checked_add(width)? }, fingerprint));
        }
        (parts.last()?.0.last == whole.last).then_some(parts)
    }
}

/// A span of one partition in a snapshot.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SnapshotSpan {
    pub snapshot: u64,
    pub partition: PartitionId,
    pub span: Span,
}

/// Descends one level.
#[derive(Serialize, Deserialize)]
pub(super) struct Descend(pub SnapshotSpan);

impl Call for Descend {
    const ID: u8 = 50;
    const CLASS: Class = Class::Repair;
    type Reply = Parts;
}

/// Asks for a page of the entries in a span, except those that the puller has.
#[derive(Serialize, Deserialize)]
pub(super) struct Fetch {
    pub place: SnapshotSpan,
    pub bookmark: Option<Bytes>,
    pub have: Vec<ItemId>,
    pub max_bytes: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FetchedPage {
    pub page: Compressed<EntryPage>,
    /// The positions in `have` of the entries that were left out.
    pub shared: Vec<u32>,
    pub bookmark: Option<Bytes>,
}

pub(super) type EntryPage = Vec<(Bytes, Entry)>;

impl Call for Fetch {
    const ID: u8 = 51;
    const CLASS: Class = Class::Repair;
    type Reply = FetchedPage;
}

/// A join's first trip. The reply has `None` where the peer could not be a source.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskStatus(pub Vec<PartitionEpoch>);

impl Call for AskStatus {
    const ID: u8 = 52;
    type Reply = Vec<Option<ReplicaStatus>>;
}

/// Tells a peer this node's position, and asks for the earlier ones that it remembers, and for its epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct ComparePositions(pub LogPosition);

impl Call for ComparePositions {
    const ID: u8 = 53;
    type Reply = (Memory, Epoch);
}

/// Tells a source that its entries did not add up to its own tree.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportBadTree(pub PartitionId);

impl Call for ReportBadTree {
    const ID: u8 = 54;
    type Reply = ();
}
