//! Buckets, and who may use which.

use cobble_objects::{Census, Quota, Usage};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Bucket {
    pub name: String,
    /// The id of the account that made it.
    pub owner: String,
    /// That account's name, or its id if this node knows none.
    #[serde(default)]
    pub account: String,
    pub created: String,
    /// The site where its members are.
    pub home: Option<String>,
    /// `active`, `suspended` or `deleting`.
    #[serde(default)]
    pub state: String,
    /// If so, every request for the bucket gets 403, whatever its own state.
    #[serde(default)]
    pub account_suspended: bool,
    /// If so, deleting it takes `even_if_locked`.
    #[serde(default)]
    pub object_lock: bool,
    /// Whether it has been imported, and `cobble import finish` has yet to end that.
    #[serde(default)]
    pub open_to_imports: bool,
}

/// Some of the buckets, in order of name.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Buckets {
    pub items: Vec<Bucket>,
    /// Of all that the search finds.
    pub total: usize,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

/// Bytes and objects: how many there are, or, in a quota, may be. Absent is no limit.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Amount {
    pub bytes: Option<u64>,
    pub objects: Option<u64>,
}

impl Amount {
    pub(crate) fn overhead(usage: Usage) -> Self {
        Self { bytes: Some(usage.metadata), objects: Some(usage.uploads) }
    }
}

/// How far a usage can be relied on. Only a bucket that is too large to walk through leaves a doubt.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct UsageDoubt {
    /// Whether the usage may be lower than it says, since a large bucket is moving or its replicas differ.
    #[serde(default)]
    pub usage_is_a_bound: bool,
    /// Whether it may also be higher, since each replica may lack other writes.
    #[serde(default)]
    pub usage_is_disputed: bool,
}

impl UsageDoubt {
    /// What stands before the number.
    pub fn words(self) -> &'static str {
        match self {
            Self { usage_is_disputed: true, .. } => "roughly ",
            Self { usage_is_a_bound: true, .. } => "up to ",
            _ => "",
        }
    }
}

impl From<&Census> for UsageDoubt {
    fn from(census: &Census) -> Self {
        Self { usage_is_a_bound: !census.is_exact(), usage_is_disputed: census.is_disputed }
    }
}

impl From<Usage> for Amount {
    fn from(usage: Usage) -> Self {
        Self { bytes: Some(usage.bytes), objects: Some(usage.objects) }
    }
}

impl From<Quota> for Amount {
    fn from(Quota { bytes, objects }: Quota) -> Self {
        Self { bytes, objects }
    }
}

/// A limit that is absent stays as it is, and null lifts it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct QuotaChange {
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub bytes: Option<Option<u64>>,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub objects: Option<Option<u64>>,
}

fn present<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Option<u64>>, D::Error> {
    Option::deserialize(field).map(Some)
}

impl From<QuotaChange> for cobble_objects::QuotaChange {
    fn from(QuotaChange { bytes, objects }: QuotaChange) -> Self {
        Self { bytes, objects }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BucketDetails {
    #[serde(flatten)]
    pub bucket: Bucket,
    pub usage: Amount,
    /// What counts toward the quota besides: the bytes of metadata, and the number of unfinished uploads.
    pub overhead: Amount,
    /// It changes with what is held. Give it to a deletion, as a part of `shown`.
    #[serde(default)]
    pub fingerprint: String,
    #[serde(flatten)]
    pub doubt: UsageDoubt,
    pub quota: Amount,
    /// The canned one, such as `public-read`. Each object has its own too.
    #[serde(default)]
    pub acl: String,
    #[schema(value_type = Option<Object>)]
    pub policy: Option<serde_json::Value>,
    pub grants: Vec<Grant>,
    /// The hosts at which it is served as a website.
    pub domains: Vec<String>,
    pub shards: Shards,
    /// The busiest site first. Sites that do not answer are left out.
    pub requests: Vec<SiteRequests>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Shards {
    pub count: usize,
    /// How many of them have a replica in the bucket's home.
    pub at_home: usize,
    /// Otherwise their number follows the bucket's size and traffic.
    pub fixed: bool,
    pub moving: Option<ShardMove>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ShardMove {
    /// `preparing`, `draining`, `freezing`, `copying` or `clearing`.
    pub stage: String,
    /// How many shards the bucket will have.
    pub count: usize,
    /// While it is copying or clearing, if its shards could be counted.
    pub progress: Option<MoveProgress>,
    /// What holds it up, in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_for: Option<String>,
}

/// How far the present stage of a move has come, in objects.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct MoveProgress {
    pub done: u64,
    pub total: u64,
}

impl ShardMove {
    /// In a sentence about `bucket`.
    pub fn sentence(&self, bucket: &str) -> String {
        let work = match self.stage.as_str() {
            "copying" => "its entries are being copied",
            "clearing" => "the old ones are being emptied",
            _ => "this step needs every replica of the old ones",
        };
        let progress = self.progress.filter(|it| it.total > 0).map_or(String::new(), |MoveProgress { done, total }| {
            format!(
                ", about {}% of {} so far",
                done.saturating_mul(100) / total,
                crate::words::counted(total, "object")
            )
        });
        let wait = self.waits_for.as_ref().map_or(String::new(), |obstacle| format!(" It waits for {obstacle}."));
        format!(
            "{bucket} is moving to {} ({}: {work}{progress}).{wait}",
            crate::words::counted(self.count, "new shard"),
            self.stage
        )
    }
}

/// The requests to a bucket that came through one site.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteRequests {
    pub site: String,
    /// A moving average over about an hour. Each node counts from its start.
    pub per_hour: u64,
}

/// Where a bucket is to move. What is absent stays as it is.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Destination {
    /// A site, or `none` for a bucket that is used from everywhere.
    pub home: Option<String>,
    /// From 1 to 256, or 0 to let their number follow the bucket's size and traffic.
    pub shards: Option<u16>,
}

/// What another account may do in a bucket. A grant of nothing takes an earlier one back.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Grant {
    /// The account's id. A request may give its name instead.
    pub access_key_id: String,
    /// The account's name. A request leaves it out, or names the same account.
    #[serde(default)]
    pub account: String,
    pub read: bool,
    pub write: bool,
    /// Everything that the owner may.
    pub owner: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Domain {
    pub host: String,
    /// False takes the host away from the bucket.
    pub served: bool,
}
