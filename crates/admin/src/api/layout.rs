//! Invitations, the layout, and changes to it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewInvitation {
    /// How many nodes may join with the token.
    pub uses: u32,
    pub valid_seconds: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Invitation {
    /// For `cobble init --join`.
    pub token: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewTrustList {
    /// Ids, or enough of their start.
    pub stolen: Vec<String>,
    /// For how long those nodes may have been in a thief's hands.
    pub since_seconds: u64,
}

/// The nodes to trust after a theft, as far as this node can tell.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TrustListDraft {
    pub generation: u8,
    /// The node that will make the first layout.
    pub founder: String,
    pub nodes: Vec<TrustListNode>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TrustListNode {
    pub id: String,
    #[serde(rename = "zone")]
    pub site: String,
    pub capacity: u64,
    pub addresses: Vec<String>,
    /// Why it should not be trusted, if so.
    pub left_out: Option<String>,
}

/// The layout in force, and what applying would change.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LayoutReport {
    /// 0 until there is a layout.
    pub version: u32,
    pub partitions: u16,
    pub moving_partitions: usize,
    /// How much members can store before the first node is full.
    pub usable_capacity: u64,
    pub nodes: Vec<LayoutNode>,
    pub fail_together: FailTogether,
    /// Absent when there is nothing to apply, or when it would be refused.
    pub change: Option<Change>,
    /// Why applying would be refused.
    pub refusal: Option<String>,
    /// The ids of the known nodes that the next layout leaves out, even if applying would be refused.
    #[serde(default)]
    pub left_out: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LayoutNode {
    pub id: String,
    #[serde(rename = "zone")]
    pub site: String,
    pub capacity: u64,
    /// Of how many partitions it is, or would be, a replica.
    pub partitions: u32,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// Give it to `apply` as `shown`, so that no other change is applied in its place.
    #[serde(default)]
    pub id: Option<String>,
    pub version: u32,
    pub added: Vec<LayoutNode>,
    pub removed: Vec<LayoutNode>,
    /// Nodes with another capacity or site.
    pub resized: Vec<LayoutNode>,
    pub usable_capacity: u64,
    /// As they would be, if that changes or some partitions would be exposed.
    pub fail_together: Option<FailTogether>,
    pub transfers: Vec<Transfer>,
    /// About how long the blocks take to move, if every site's line carries `line_mbit`.
    pub seconds: u64,
    pub line_mbit: u32,
}

/// The sites that are likely to fail together.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FailTogether {
    pub pairs: Vec<[String; 2]>,
    /// Those with replicas in both sites of a pair, because the other sites have too little room.
    pub exposed_partitions: usize,
}

/// Whether two sites are likely to fail together.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SitePair {
    pub sites: [String; 2],
    pub fail_together: bool,
}

/// Replicas that are copied from one site to another, or over one site's LAN.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    pub from: String,
    pub to: String,
    /// Whether they come from other sites. They do even within a site, if the node that they leave is dead or has lost a disk.
    #[serde(default)]
    pub crosses_lines: bool,
    pub replicas: u32,
    /// An estimate, from the partitions' mean size.
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Applied {
    pub version: u32,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub id: String,
    #[serde(rename = "zone")]
    pub site: String,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AcceptLoss {
    /// Without this, the loss is only described.
    pub confirm: bool,
    /// The ids of the nodes to shut out for good, or enough of their starts. It is refused unless they are all named.
    #[serde(default)]
    pub shut_out: Vec<String>,
    /// Vouches that the sites which do not answer are destroyed, and not cut off. It is needed unless most sites answer.
    #[serde(default)]
    pub without_majority: bool,
    /// The `id` of the description that was agreed to. It is refused if the loss is another by now.
    #[serde(default)]
    pub shown: Option<String>,
}

/// What is lost, and what accepting that does.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    /// Differs between descriptions that need another consent.
    pub id: String,
    /// Those with two replicas gone, or damaged at the same keys.
    pub partitions: Vec<u16>,
    /// How many partitions the cluster has.
    pub all_partitions: u16,
    /// Buckets that keep entries there. Large objects of any bucket may have blocks there.
    pub buckets: Vec<String>,
    /// The nodes that are removed, do not answer, and are not shut out yet.
    pub shut_out: Vec<LostNode>,
    /// Whether the sites that answer are no majority.
    pub lacks_majority: bool,
    /// The voters on the layout that are gone or have lost their disks, if the rest are too few to change it.
    pub lost_votes: Vec<LostNode>,
    /// The nodes that do not answer, and stay in the cluster.
    pub silent: Vec<LostNode>,
    /// The staged change of the layout, if accepting applies one.
    pub change: Option<Change>,
}

/// Numbers of this node's partitions.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ConfirmedFolder {
    /// It counts in these because of the confirmation.
    pub released: usize,
    /// It still does not count in these: a replica is away or empty, or has shown the folder to be old.
    pub waiting: usize,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LostNode {
    pub id: String,
    pub site: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FinishUpgrade {
    /// Whether to pass over nodes that do not answer.
    pub force: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Switched {
    /// The format in force.
    pub format: u8,
    /// The ids of the nodes that did not answer.
    pub passed_over: Vec<String>,
}
