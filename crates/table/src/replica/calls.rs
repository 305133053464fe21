//! What a gateway asks of the replicas of one partition.

use bytes::Bytes;
use cobble_host::Class;
use cobble_model::{
    Ballot, Content, Entry, Epoch, NodeId, PartitionId, Seal, Stamp, Watermark,
    fast_write::AbortAnswer,
    id::short_hash,
    mutation::rule,
    position::LogPosition,
    verdict::{Holding, Version},
};
use cobble_peers::{
    DiskReport, DiskWork,
    rpc::{Call, Wire},
};
use serde::{Deserialize, Serialize};

use super::{Rank, SyncPriority};

/// In microseconds: more than a concurrent write's stamp can be ahead, between clocks that agree.
pub(crate) const FAR_AHEAD: u64 = 2_000_000;

/// In bytes. Relaying a body takes one more call.
const WORTH_A_DETOUR: usize = 1024;

/// A call whose replies are votes toward a quorum.
pub trait QuorumRequest: Wire {
    const ID: u8;
    const CLASS: Class = Class::Request;
    /// Whether the answer takes a replica next to no time besides its disk's, so that the wait for it measures the
    /// link.
    const QUICK: bool = false;
    /// What an answer may wait for on the replica's disk.
    const DISK: Option<DiskWork> = Some(DiskWork::Sync);
    /// Whether it brings a body to the replicas that are asked first, and perhaps to no other.
    const CARRIES_CONTENT: bool = false;
    /// Whether a write may be acknowledged on these votes, which must then come from two sites.
    const SAVES: bool = false;
    type Answer: Wire;

    /// Whether, after this answer, a quorum may not be enough to go on with.
    fn calls_for_every_answer(&self, _: &Self::Answer) -> bool {
        false
    }

    /// Whether two answers show different versions, which leaves the gateway with a write-back to do.
    fn differ(_: &Self::Answer, _: &Self::Answer) -> bool {
        false
    }

    /// Whether the gateway has another way to go if a replica refuses this as below its closed watermark: to name a
    /// holder of the entry, or to start again.
    fn yields_to_a_closed_watermark(&self) -> bool {
        false
    }

    /// Whether the gateway can insist if a full replica refuses this, rather than wait for one that is late.
    fn yields_to_a_full_disk(&self) -> bool {
        false
    }

    fn priority(&self) -> SyncPriority {
        SyncPriority::Now
    }

    /// How much longer than usual a replica may take, before it is late.
    fn leeway(&self) -> std::time::Duration {
        self.priority().leeway()
    }

    /// Leaves the content to the replica that was asked first.
    fn spare_the_disk(&mut self) {}

    /// Has the replica send the body on to another.
    fn relay_to(&mut self, _: NodeId) {}

    /// Leaves the body out, for another replica to relay.
    fn take_body(&mut self) -> Option<RelayedBody> {
        None
    }

    /// Whether its body is large enough to be worth a detour.
    fn has_long_body(&self) -> bool {
        false
    }

    /// The request as it is sent to a replica after `first` was asked.
    fn after(self, _first: Option<NodeId>) -> Self {
        self
    }
}

/// The partition that a request is about, and the epoch of the placement under which the gateway counts the votes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartitionEpoch {
    pub partition: PartitionId,
    pub since: Epoch,
}

#[derive(Serialize, Deserialize)]
pub struct At<Q>(pub PartitionEpoch, pub Q);

#[derive(Clone, Serialize, Deserialize)]
pub struct Voted<A> {
    /// The incarnations that the voter knows, in the order of the placement's voters. If another of them may be in its
    /// site, [that site](cobble_model::Site::digest) follows.
    pub incarnations: Vec<u32>,
    /// After a change: the log position that covers it.
    pub position: Option<LogPosition>,
    pub disk: DiskReport,
    pub answer: A,
}

impl<Q: QuorumRequest> Call for At<Q> {
    const ID: u8 = Q::ID;
    const CLASS: Class = Q::CLASS;
    const ONLY_READS: bool = matches!(Q::DISK, Some(DiskWork::Seek));
    type Reply = Voted<Q::Answer>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Read {
    pub name: Bytes,
    /// Whether to send the content. If not, it comes only if it is in memory, and so new that the other replica may
    /// lack it.
    pub want_content: bool,
    /// A version whose content the gateway has already.
    pub cached: Option<Stamp>,
    /// A fast write that the gateway has seen a quorum hold, to be confirmed first.
    pub confirm: Option<Stamp>,
    /// The replica that was asked for the content. If that one got no copy of the entry, this one sends it too.
    pub first: Option<Hint>,
}

/// One byte of a node's id, which nearly always tells a partition's replicas apart. A mistake costs one body, or one
/// trip.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hint(u8);

impl From<NodeId> for Hint {
    fn from(node: NodeId) -> Self {
        Self(node.0[0])
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Held {
    pub holding: Holding,
    pub content: Option<Content>,
    pub has_lost_body: bool,
    /// False while the entry is tentative, and the replica has yet to hear the outcome. For any other entry, false while
    /// the replica is bound by a promise to a swap.
    pub reports_confirmed: bool,
    /// Whether the entry is a fast write that its writer has acknowledged. Then `seal` covers the writer's
    /// too.
    pub acknowledged: bool,
    pub seal: Seal,
}

impl Held {
    /// `None` if the replica holds nothing, or left out the content.
    pub(crate) fn entry(&self) -> Option<Entry> {
        let Holding::Version(Version { stamp, live }) = self.holding else { return None };
        (!live || self.content.is_some()).then(|| Entry { stamp, content: self.content.clone() })
    }
}

impl QuorumRequest for Read {
    const ID: u8 = 16;
    const QUICK: bool = true;
    const DISK: Option<DiskWork> = Some(DiskWork::Seek);

    type Answer = Held;

    /// The replica has lost the body, and one that is still to answer may have it.
    fn calls_for_every_answer(&self, held: &Held) -> bool {
        held.has_lost_body
    }

    fn differ(one: &Held, other: &Held) -> bool {
        one.holding.stamp() != other.holding.stamp()
    }

    fn spare_the_disk(&mut self) {
        self.want_content = false;
    }

    fn after(self, first: Option<NodeId>) -> Self {
        Self { first: first.map(Hint::from), ..self }
    }
}

/// A [`Read`] of the key with this name that never waits for a seek: the content comes only if it is in memory. Since
/// [`Format::RELEASE_0_6`](cobble_model::Format::RELEASE_0_6).
#[derive(Serialize, Deserialize)]
pub(crate) struct Peek(pub Bytes);

impl QuorumRequest for Peek {
    const ID: u8 = 100;
    const DISK: Option<DiskWork> = None;
    type Answer = Held;
}

/// A write's first trip.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask {
    pub name: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Asked {
    pub held: Option<Stamp>,
    /// The time of the announced closed watermark.
    pub announced: u64,
    /// The time up to which the replica cannot say which fast writes it has held, and so takes none.
    pub past_unknown: u64,
    pub clock: u64,
    pub seal: Seal,
}

impl QuorumRequest for Ask {
    const ID: u8 = 17;
    const QUICK: bool = true;
    const DISK: Option<DiskWork> = None;
    type Answer = Asked;
}

/// A write's second trip, or a write-back. The vote says that this entry or a greater one is synced.
#[derive(Serialize, Deserialize)]
pub(crate) struct Store {
    pub name: Bytes,
    pub entry: Entry,
    pub source: Source,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Source {
    /// The vote may acknowledge a write, so it is refused below the closed watermark whatever the replica holds: the
    /// greater entry could be the expiry of the version before.
    Writer,
    /// A write-back. A replica whose closed watermark has passed the entry may pull it from the holder.
    Copy { holder: Option<NodeId> },
    /// The third copy of a write that has been acknowledged.
    Spare,
    /// A tombstone for a shard that no request can use any more.
    Eraser,
    /// A [`Self::Copy`] that a full replica refuses, since another may complete the quorum.
    Offer { holder: Option<NodeId> },
    /// A [`Self::Writer`] whose entry a full replica may take.
    Ranked(Rank),
}

impl Source {
    /// What it means to a replica that has room, and to one that is full.
    pub(crate) fn split(self) -> (Self, Rank) {
        match self {
            Self::Offer { holder } => (Self::Copy { holder }, Rank::New),
            Self::Copy { .. } => (self, Rank::Read),
            Self::Ranked(rank) => (Self::Writer, rank),
            Self::Writer | Self::Spare | Self::Eraser => (self, Rank::New),
        }
    }
}

impl QuorumRequest for Store {
    const ID: u8 = 18;
    const SAVES: bool = true;
    type Answer = Stored;

    fn yields_to_a_closed_watermark(&self) -> bool {
        matches!(self.source.split().0, Source::Copy { holder } if holder.is_none() || rule("vain_fetch_ends_the_wait"))
    }

    fn yields_to_a_full_disk(&self) -> bool {
        matches!(self.source, Source::Offer { .. })
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub seal: Seal,
    pub kept: Kept,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kept {
    /// The replica holds a greater entry.
    Superseded,
    /// It holds this one as tentative, and has yet to hear the outcome.
    Pending,
    Confirmed,
}

impl Kept {
    pub(crate) fn held(reports_confirmed: bool) -> Self {
        if reports_confirmed { Self::Confirmed } else { Self::Pending }
    }
}

/// A write's first trip, with the entry already stamped from the gateway's clock.
#[derive(Serialize, Deserialize)]
pub struct FastWrite {
    pub name: Bytes,
    pub entry: Entry,
    pub priority: SyncPriority,
    pub route: BodyRoute,
}

/// How the body of a fast write reaches a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BodyRoute {
    Direct,
    /// Likewise, and the replica sends it on to this other one, to spare the gateway's uplink a second copy.
    RelayTo(NodeId),
    /// It is left out, and comes from another replica as a [`RelayedBody`] with this hash.
    Relayed(u64),
}

/// The body of the fast write with this stamp.
#[derive(Serialize, Deserialize)]
pub struct RelayedBody(pub Stamp, pub Bytes);

impl Call for RelayedBody {
    const ID: u8 = 122;
    type Reply = ();
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum FastWriteVote {
    /// The replica has synced the entry, and holds nothing greater.
    Taken {
        seal: Seal,
    },
    Refused(Asked),
}

impl FastWriteVote {
    pub(crate) fn stored(&self) -> Option<Stored> {
        if let Self::Taken { seal } = *self { Some(Stored { seal, kept: Kept::Pending }) } else { None }
    }

    pub(crate) fn refusal(&self) -> Option<Asked> {
        if let Self::Refused(asked) = self { Some(*asked) } else { None }
    }
}

impl QuorumRequest for FastWrite {
    const CARRIES_CONTENT: bool = true;
    const SAVES: bool = true;
    const ID: u8 = 22;
    const QUICK: bool = true;
    type Answer = FastWriteVote;

    /// A fast write cannot be spread past a closed watermark in the future, or in a shard that is left. It can be given
    /// up, once all who got it have refused it. The closed watermark may also be right, and the gateway's time behind.
    fn calls_for_every_answer(&self, answer: &FastWriteVote) -> bool {
        let tentative =
            if rule("closed_watermark_is_judged_by_the_fast_write") { self.entry.stamp.time } else { u64::MAX };
        let is_ahead = |asked: Asked| asked.announced.saturating_sub(asked.clock.min(tentative)) > FAR_AHEAD;
        answer.refusal().is_some_and(|asked| is_ahead(asked) || asked.seal.turns_writes_away())
            && rule("closed_out_fast_write_awaits_every_refusal")
    }

    fn priority(&self) -> SyncPriority {
        self.priority
    }

    fn relay_to(&mut self, other: NodeId) {
        self.route = BodyRoute::RelayTo(other);
    }

    fn take_body(&mut self) -> Option<RelayedBody> {
        let body = std::mem::take(&mut self.entry.content.as_mut()?.body);
        self.route = BodyRoute::Relayed(short_hash(&[&body]));
        Some(RelayedBody(self.entry.stamp, body))
    }

    fn has_long_body(&self) -> bool {
        self.entry.content.as_ref().is_some_and(|content| content.body.len() >= WORTH_A_DETOUR)
    }
}

/// The writer has acknowledged its fast write. If this is lost, the next reader finds out for itself that the fast
/// write stands.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Confirm {
    pub fast_write: Stamp,
    /// The latest seal that the writer's quorum had seen.
    pub seal: Seal,
    /// The replica whose copy was left to repair, for lack of room on a line.
    pub left_out: Option<Hint>,
}

impl Call for Confirm {
    const ID: u8 = 23;
    const IS_TOLD: bool = true;
    type Reply = ();
}

/// A confirmation, passed on by a replica to a gateway that read the fast write there too early.
#[derive(Serialize, Deserialize)]
pub(crate) struct Acknowledged(pub Confirm);

impl Call for Acknowledged {
    const ID: u8 = 26;
    const IS_TOLD: bool = true;
    type Reply = ();
}

/// Has a holder of an acknowledged fast write send the third copy, because its line or its link to that replica is
/// freer.
#[derive(Serialize, Deserialize)]
pub(crate) struct PassOn {
    pub partition_epoch: PartitionEpoch,
    pub name: Bytes,
    pub fast_write: Stamp,
    pub to: NodeId,
}

impl Call for PassOn {
    const ID: u8 = 27;
    const IS_TOLD: bool = true;
    type Reply = ();
}

/// Aborts a fast write. By giving the replica a greater entry, it makes sure that it never reports the tentative one as
/// confirmed from now on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Abort {
    pub name: Bytes,
    pub fast_write: Stamp,
    pub greater: Entry,
}

impl QuorumRequest for Abort {
    const ID: u8 = 24;
    type Answer = Aborted;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Aborted {
    pub trace: AbortAnswer,
    /// Whether the fast write is below the closed watermark, and so can no longer be acknowledged. See
    /// [`Source::Writer`].
    pub is_closed: bool,
    pub seal: Seal,
}

/// Names in order, tombstones included. Of the names that share a common prefix, none follow the first that
/// [ends its group](ends_its_group).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Range {
    pub prefix: Bytes,
    pub from: Bytes,
    pub delimiter: Option<Bytes>,
    pub limit: u32,
    /// An attempt to delete the bucket. The replica stores it as the shard's seal before it reads the
    /// names.
    pub seal: Option<Seal>,
}

impl Range {
    /// The common prefix that `name` is rolled up into, if any.
    pub(crate) fn group<'a>(&self, name: &'a [u8]) -> Option<&'a [u8]> {
        let delimiter = self.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty())?;
        let at = name.get(self.prefix.len()..)?.windows(delimiter.len()).position(|window| window == delimiter)?;
        Some(&name[..self.prefix.len() + at + delimiter.len()])
    }
}

/// Whether an entry is enough to show its common prefix.
pub(crate) fn ends_its_group(name: &[u8], head: Option<&[u8]>) -> bool {
    head.is_some_and(|head| !cobble_model::versions::is_delete_marker(name, head))
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PageRow {
    /// The name, without the range's prefix.
    pub suffix: Bytes,
    pub stamp: Stamp,
    /// `None` is a tombstone.
    pub head: Option<Bytes>,
    pub reports_confirmed: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub rows: Vec<PageRow>,
    /// The name at which the reply was cut short.
    pub cut: Option<Bytes>,
    pub resolved: Watermark,
    pub seal: Seal,
}

impl QuorumRequest for Range {
    const ID: u8 = 19;
    const DISK: Option<DiskWork> = None;
    type Answer = Page;
}

/// Reads a register. With a ballot, it first promises to accept no lower one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub name: Bytes,
    pub ballot: Option<Ballot>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Register {
    /// The highest ballot promised or accepted.
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Bytes)>,
}

impl QuorumRequest for Prepare {
    const ID: u8 = 20;
    type Answer = Register;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Accept {
    pub name: Bytes,
    pub ballot: Ballot,
    pub value: Bytes,
}

impl QuorumRequest for Accept {
    const ID: u8 = 21;
    /// The highest ballot promised or accepted, which is this one if it was accepted.
    type Answer = Ballot;
}
