//! What nodes ask each other about blocks.

use std::{fmt, ops::Range, time::Duration};

use bytes::Bytes;
use cobble_host::Class;
use cobble_model::{BlockHash, BlockRef, NodeId, mutation::Limit, reference::Claim};
use cobble_peers::rpc::{Call, share_field};
use cobble_table::replica::{
    Rank,
    calls::{At, FastWrite, FastWriteVote, PartitionEpoch, QuorumRequest, Voted},
};
use serde::{Deserialize, Deserializer, Serialize, de::Visitor};

/// The most blocks or claims that one call names: 12 to 20 kB.
pub(super) const MAX_BATCH: Limit = Limit::new(256, 6);

/// A block in a call or a reply. It is encoded as [`Bytes`] is, and decoded without a copy.
#[derive(Serialize)]
#[serde(transparent)]
pub(crate) struct Carried(pub Bytes);

impl<'de> Deserialize<'de> for Carried {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Sharing;
        impl Visitor<'_> for Sharing {
            type Value = Carried;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a block")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Carried, E> {
                Ok(Carried(share_field(bytes)))
            }
        }
        deserializer.deserialize_byte_buf(Sharing)
    }
}

/// How well a node could take a block now, by its own account.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Condition {
    /// How long its disks have lately taken for a block, or have taken so far for the oldest that is waiting.
    pub disk_time: Duration,
    pub full: bool,
    /// It is nearly full, or is falling behind with the third copies that it has to fetch.
    pub overloaded: bool,
    /// How full it is, in percent.
    pub fill: u8,
}

/// Asks for a node's [`Condition`]. It is answered from memory, so it tells a busy link from a silent one, and a hung
/// disk from both.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckCondition;

impl Call for CheckCondition {
    const ID: u8 = 80;
    type Reply = Condition;
}

/// Stores a block and a reference to it. The vote says that both are synced.
#[derive(Serialize, Deserialize)]
pub(super) struct HoldBlock {
    pub block: BlockRef,
    pub claim: Claim,
    /// The time of the reference's stamp.
    pub time: u64,
    pub stored: Carried,
    pub then: Option<Forward>,
}

/// The entry that names a block. The replica fast writes it on the gateway's behalf, if its own vote completes a
/// quorum.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forward {
    /// The block's first vote, from the gateway's site.
    pub first: (NodeId, Voted<()>),
    /// The entry's replica in this site.
    pub to: NodeId,
    pub fast_write: At<FastWrite>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Holding {
    pub condition: Condition,
    pub forwarded: Forwarded,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Forwarded {
    No,
    /// The fast write may have been taken all the same.
    Unanswered,
    Answered(Voted<FastWriteVote>),
}

impl QuorumRequest for HoldBlock {
    const ID: u8 = 81;
    const CLASS: Class = Class::Bulk;
    type Answer = Holding;
}

/// Hinted handoff for the third replica: gives it a reference to a block that two others hold already. It fetches the
/// block itself.
#[derive(Serialize, Deserialize)]
pub(super) struct HintBlock {
    pub block: BlockRef,
    pub claim: Claim,
    pub time: u64,
    /// The holders, the one to try first coming first.
    pub sources: Vec<NodeId>,
}

impl QuorumRequest for HintBlock {
    const ID: u8 = 82;
    type Answer = Condition;
}

/// Stores references to blocks of any partitions. There is a vote for each block whose bytes the replica has.
#[derive(Serialize, Deserialize)]
pub(super) struct AdoptBlocks {
    pub blocks: Vec<(PartitionEpoch, BlockRef)>,
    pub claim: Claim,
    pub time: u64,
}

impl Call for AdoptBlocks {
    const ID: u8 = 83;
    type Reply = Vec<Option<Voted<()>>>;
}

/// The same for blocks that another reference keeps meanwhile, so that the replica votes without their bytes too. Since
/// `Format::RELEASE_0_5`.
#[derive(Serialize, Deserialize)]
pub(super) struct InheritBlocks {
    pub references: AdoptBlocks,
    pub rank: Rank,
}

impl Call for InheritBlocks {
    const ID: u8 = 201;
    type Reply = Vec<Option<Voted<()>>>;
}

/// Reads a block from the node's own disks, for a member.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadBlock(pub BlockRef);

impl Call for ReadBlock {
    const ID: u8 = 84;
    const CLASS: Class = Class::Bulk;
    const ONLY_READS: bool = true;
    type Reply = Option<Carried>;
}

/// The same for a replica that lacks it.
#[derive(Serialize, Deserialize)]
pub(super) struct FetchBlock {
    pub block: BlockRef,
    /// Whether another holder could be asked, if this one's line is busy.
    pub has_choice: bool,
}

impl Call for FetchBlock {
    const ID: u8 = 85;
    const CLASS: Class = Class::Repair;
    type Reply = Option<Carried>;
}

/// Reads a block from other sites, through the node that caches it for this one.
#[derive(Serialize, Deserialize)]
pub(super) struct RelayBlock(pub BlockRef);

impl Call for RelayBlock {
    const ID: u8 = 86;
    const CLASS: Class = Class::Bulk;
    type Reply = Option<Carried>;
}

/// Reads a piece of a block, as its [proof](crate::store::proof).
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadPiece {
    pub block: BlockRef,
    pub piece: Range<u32>,
    /// Whether the node is asked as the one that caches the block for the caller's site. Otherwise it reads its own disks.
    pub is_relayed: bool,
}

impl Call for ReadPiece {
    const ID: u8 = 90;
    const CLASS: Class = Class::Bulk;
    const ONLY_READS: bool = true;
    type Reply = Option<Bytes>;
}

/// Asks which of these blocks a node has. The answer for one is `None` if its disk cannot tell for now.
#[derive(Serialize, Deserialize)]
pub(super) struct HasBlocks(pub Vec<BlockRef>);

impl Call for HasBlocks {
    const ID: u8 = 87;
    const CLASS: Class = Class::Repair;
    type Reply = Vec<Option<bool>>;
}

/// Asks one replica which of these claims, on objects of any partitions, look ruled out. That is a first filter and no
/// proof.
#[derive(Serialize, Deserialize)]
pub(super) struct ScreenClaims(pub Vec<Claim>);

impl Call for ScreenClaims {
    const ID: u8 = 88;
    const CLASS: Class = Class::Repair;
    type Reply = Vec<bool>;
}

/// Asks a replica to vote on which of these claims, on objects of one partition, are ruled out.
#[derive(Serialize, Deserialize)]
pub(super) struct RuleOutClaims(pub Vec<Claim>);

impl QuorumRequest for RuleOutClaims {
    const ID: u8 = 89;
    type Answer = Vec<bool>;

    /// That replica may be full, and never able to tell.
    fn calls_for_every_answer(&self, answer: &Vec<bool>) -> bool {
        answer.contains(&false)
    }
}

/// Asks a replica to vote on which of these blocks of one partition have a live reference. Since `Format::RELEASE_0_5`.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskIfReferenced(pub Vec<BlockHash>);

impl QuorumRequest for AskIfReferenced {
    const ID: u8 = 216;
    type Answer = Vec<bool>;

    /// That replica may only have missed the release.
    fn calls_for_every_answer(&self, answer: &Vec<bool>) -> bool {
        answer.contains(&true)
    }
}
