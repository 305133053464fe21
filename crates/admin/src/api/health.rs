//! Whether the data is safe, what is wrong, and how each node fares.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::words::{about, counted, listed, short};

/// Whether the data is safe, and whether it would be if another site failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Safety {
    NoLayout,
    /// Any one site can be lost.
    Safe,
    /// Everything can be read and written, but some of it only while no further site is lost.
    Exposed,
    /// Every partition has a quorum, but full or damaged replicas may refuse some requests.
    Degraded,
    /// Some blocks have only one reachable copy, or none.
    Endangered,
    /// Some partitions have no quorum.
    Unavailable,
    /// This node hears no other site, so it cannot tell how they are.
    CutOff,
}

/// The cluster as one node sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The safety, in a sentence.
    pub summary: String,
    pub safety: Safety,
    pub node_id: String,
    #[serde(rename = "zone")]
    pub site: String,
    pub release: String,
    /// The format in force, of what nodes send and store.
    pub format: u8,
    /// Why this node's release cannot work with the cluster, and what to do.
    pub format_mismatch: Option<String>,
    /// Why this node has yet to join its cluster, and what to do.
    pub join_problem: Option<String>,
    /// 0 until there is a layout.
    pub layout_version: u32,
    pub partitions: Partitions,
    /// In the whole cluster. 0 only when the blocks have moved too.
    pub moving_partitions: usize,
    /// The buckets that are moving to new shards, by name.
    #[serde(default)]
    pub moving_buckets: BTreeMap<String, super::ShardMove>,
    /// On this node.
    pub recovering_partitions: usize,
    /// How far ahead most clocks have jumped, or back if negative. 0 again when they return, or after a day.
    pub clock_jump_seconds: i64,
    /// How late lifecycle rules delete: the time that has passed by the clocks alone, as in blackouts of most sites.
    #[serde(default)]
    pub unproven_seconds: u64,
    /// How far the clocks are behind a time that most of them have shown before.
    #[serde(default)]
    pub setback_seconds: u64,
    /// Over all nodes that answered. Absent while every third copy is made promptly.
    pub late_copies: Option<LateCopies>,
    /// About how much room deleted objects take, on all disks together, because a replica of their entries is away.
    #[serde(default)]
    pub uncollected_bytes: u64,
    #[serde(rename = "zones")]
    pub sites: Vec<SiteStatus>,
    /// This node and every joined one. A removed node is listed until it is stopped.
    pub nodes: Vec<NodeStatus>,
}

impl Status {
    /// Whether a node was passed over by a forced switch, and stays shut out until it is upgraded.
    pub fn must_be_upgraded(&self, node: &NodeStatus) -> bool {
        node.newest_format.is_some_and(|newest| newest < self.format)
    }

    /// In a sentence, if there was one.
    pub fn clock_jump(&self) -> Option<String> {
        let (size, way) =
            (self.clock_jump_seconds.unsigned_abs(), if self.clock_jump_seconds > 0 { "ahead" } else { "back" });
        (size > 0).then(|| format!("Most clocks have jumped {way} by {}.", about(size)))
    }
}

/// What has only two copies, because a node has yet to fetch the third.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LateCopies {
    /// At least this many.
    pub entries: u64,
    pub blocks: u64,
    /// How long the oldest has waited, at most.
    pub seconds: u64,
}

impl LateCopies {
    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            entries: self.entries.saturating_add(other.entries),
            blocks: self.blocks.saturating_add(other.blocks),
            seconds: self.seconds.max(other.seconds),
        }
    }

    pub fn sentence(self) -> String {
        let late = [(self.entries, "change"), (self.blocks, "block")].into_iter().filter(|&(count, _)| count > 0);
        let late = listed(late.map(|(count, what)| counted(count, what)));
        let age = (self.seconds > 0).then(|| format!(" The oldest has waited {} for its third.", about(self.seconds)));
        format!("There are at most two copies of {late}.{}", age.unwrap_or_default())
    }
}

/// How many partitions can do without any one site, how many cannot, and how many have no quorum as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Partitions {
    pub whole: usize,
    pub exposed: usize,
    pub unavailable: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteStatus {
    #[serde(rename = "zone")]
    pub site: String,
    pub nodes: usize,
    pub nodes_up: usize,
    /// Whether losing this site now would lose no data and fail no request.
    pub can_be_lost: bool,
    /// From this node.
    pub round_trip_ms: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub id: String,
    #[serde(rename = "zone")]
    pub site: String,
    /// What it calls itself.
    pub host_name: Option<String>,
    pub up: bool,
    /// By the node that answers.
    pub last_seen: Option<String>,
    pub in_layout: bool,
    /// It has left the layout. While it is out of reach, it is listed only if it may hold copies that are needed.
    #[serde(default)]
    pub removed: bool,
    /// The node was removed, holds nothing that the cluster still needs, and is not needed as a relay.
    pub safe_to_stop: bool,
    /// What it ran when it last said so.
    pub release: Option<String>,
    /// The newest format that it reads.
    pub newest_format: Option<u8>,
    pub capacity: u64,
    /// Of how many partitions it is a replica.
    pub partitions: u32,
    /// In how many of those another node votes in its place, until it has returned and caught up.
    #[serde(default)]
    pub partitions_with_stand_ins: u32,
    /// Partitions that would have no quorum while it restarts, because another of their replicas is away.
    pub quorums_needing_it: usize,
    pub addresses: Vec<String>,
    /// Absent unless the node answered, and knows that it lacks something.
    pub behind: Option<Behind>,
    /// Its disks that are dead, hung, read-only, not mounted or another node's.
    #[serde(default)]
    pub failed_disks: Vec<Disk>,
}

impl NodeStatus {
    /// Whether it was removed, and is out of reach before it has handed everything over.
    pub fn is_absent_leaver(&self) -> bool {
        self.removed && !self.up
    }
}

/// What a node has yet to fetch from other replicas.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Behind {
    /// At least this many.
    pub entries: u64,
    pub blocks: u64,
    /// At its recent pace, once it has one.
    pub seconds_left: Option<u64>,
}

/// The status, and what every reachable node says about itself.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    pub status: Status,
    /// By node id. A node that did not answer is absent.
    pub vitals: BTreeMap<String, Vitals>,
    /// From each site that answered, to each other site.
    pub links: Vec<Link>,
    /// The gravest first.
    pub findings: Vec<Finding>,
    pub work: Vec<Work>,
    /// This node's S3 requests, oldest first.
    pub history: Vec<Sample>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Vitals {
    pub release: String,
    /// How far the machine's clock is ahead of the cluster's time.
    pub clock_offset_ms: i64,
    /// How long a synced write of entries has lately taken.
    pub sync_ms: f64,
    /// For how long it has failed to catch up with the gossip of a site that answers.
    pub gossip_stuck_seconds: u64,
    /// Of the records of all nodes, access keys and buckets, which it keeps in memory.
    pub gossip_bytes: u64,
    /// How long a read of a small object that is not in memory has lately taken, with its time in the disk's queue.
    pub read_ms: f64,
    /// Whether reads queue for so long that the disk is what limits the node.
    pub disk_is_the_limit: bool,
    /// Whether it has accepted a trust list that is not in force yet.
    pub awaits_trust_list: bool,
    pub recovering_partitions: usize,
    /// Entries that it holds, tombstones included.
    pub entries: u64,
    /// About this many have yet to be pulled.
    pub entries_missing: u64,
    /// Blocks that this node should hold and does not.
    pub blocks_missing: u64,
    pub bytes_missing: u64,
    /// Those of them with at most one copy elsewhere.
    pub blocks_endangered: u64,
    /// Blocks found damaged since the node started, or 0 if none was within a day.
    pub blocks_damaged: u64,
    /// Partitions in which rows are damaged, or `None` if the node has met no damaged row within a day.
    pub partitions_damaged: Option<usize>,
    /// The first of the keys, or ranges of keys, that are damaged here and on another replica, and so get 503.
    pub unproven: Vec<String>,
    /// Some of the objects with a block that no node can read.
    pub lost_objects: Vec<String>,
    /// Bytes that blocks and entries take.
    pub used: u64,
    /// The folder of the entries, then those of the blocks.
    pub disks: Vec<Disk>,
    /// Equal on nodes that have the same S3 settings.
    pub s3_settings: u32,
    pub certificate_files: Vec<super::Certificate>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Disk {
    pub path: String,
    pub used: u64,
    pub free: u64,
    /// Why the disk is set aside, if it is.
    pub problem: Option<String>,
    /// Of the block store, since the node started.
    pub errors: u64,
    /// The last of them, if it came within a day.
    pub recent_error: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Link {
    pub from: String,
    pub to: String,
    /// Absent when the link is cut.
    pub round_trip_ms: Option<f64>,
    pub bytes_per_second: u64,
    /// Whether a node of the first site has one of the second on its own network.
    pub is_on_link: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Needs a person.
    Critical,
    /// Cobble copes, and may repair it by itself.
    Warning,
}

/// Something that is wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// Stays the same for as long as the trouble lasts, such as `site_away:lyon`.
    pub name: String,
    pub severity: Severity,
    pub problem: String,
    pub advice: String,
}

impl Finding {
    /// The one node that it is about, if any.
    pub fn node<'a>(&self, status: &'a Status) -> Option<&'a NodeStatus> {
        status.nodes.iter().find(|node| self.name.split(':').nth(1) == Some(short(&node.id)))
    }

    /// The site in which somebody could put it right.
    pub fn site<'a>(&self, status: &'a Status) -> Option<&'a String> {
        let named = || status.sites.iter().map(|it| &it.site).find(|site| self.name.split(':').nth(1) == Some(site));
        self.node(status).map(|node| &node.site).or_else(named)
    }
}

/// Something that would be better otherwise, although nothing is failing.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Advice {
    /// `not_encrypted`, `encryption_unknown` or `no_contact`.
    pub name: String,
    pub problem: String,
    pub advice: String,
    /// All the nodes or sites that it is about. The problem names only the first few.
    pub subjects: Vec<String>,
}

/// A catch-up or a move.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Work {
    pub title: String,
    /// Such as "120 partitions".
    pub left: String,
    /// From 0 to 1, of the most that this node has seen left.
    pub done: f64,
    pub seconds_left: Option<u64>,
}

impl Work {
    /// The title of an upgrade's work.
    pub const RESTARTS: &str = "Restarting into the new release";
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// When the sampled interval ended, in seconds: since the node started in an overview, and since 1970 in trends.
    pub time: u64,
    pub reads: Waits,
    pub writes: Waits,
    /// Requests that failed through no fault of the client.
    pub failures_per_second: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Waits {
    pub per_second: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// The whole cluster, over time.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Trends {
    /// The requests of the other nodes are missing.
    pub nodes_heard: usize,
    /// All S3 requests of the last day, by the quarter of an hour, oldest first.
    pub day: Vec<Sample>,
    /// Absent until there is a layout.
    pub room: Option<Room>,
}

/// In bytes of members' data as it lies on the disks, counting one of its three copies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Room {
    /// By the nodes' capacities.
    pub usable: u64,
    pub stored: u64,
    /// Less than the difference of those two, if the disks have less room than their capacities say.
    pub left: u64,
    /// Negative if the store shrinks. Absent until nodes have kept the same partitions for a while.
    pub growth_per_day: Option<i64>,
    /// Over how long that was measured: at most a week.
    pub watched_seconds: Option<u64>,
    /// If it goes on growing like that.
    pub seconds_until_full: Option<u64>,
}
