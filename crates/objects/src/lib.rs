//! Accounts, buckets, objects and multipart uploads, in terms of the cluster's entries and blocks.
//!
//! Accounts and buckets are compare-and-set registers that every node also keeps in its gossip map, so a request
//! finds them without a trip. An object is one entry, with its body inside if it is small. So a small GET is one `read`
//! and a small PUT is one `write`.
//!
//! This crate knows nothing of HTTP and decides nobody's rights. It reaches clocks, randomness and tasks only through
//! the cluster, so it runs unchanged in the simulator.

mod accounts;
mod audit;
mod buckets;
mod entries;
mod error;
mod foreign;
mod import;
mod inspect;
mod quota;
mod reads;
mod record;
mod schema;
mod skipped_time;
mod spreading;
mod upkeep;
mod uploads;
mod versions;
mod window;
mod writes;

use std::{sync::Arc, time::Duration};

pub use accounts::{
    Access, AccessKey, Account, AccountState, Actions, CHALLENGE_LASTS, Credential, Fate, Handle, Intake, IntakeTerms,
    Invited, KeyState, MAX_KEYS, Manager, NewKey, OldAccount, OldKey, Permits, Place, Reach, Restored, Scope,
    SharedLink, SignInMethod, Signer, WebAccess, short_hash, visible_name,
};
pub use audit::{Act, ActId, ActPage, Bookmark, Log, Outcome, OwnChange};
pub use buckets::{
    catalog::NewBucket,
    domain::MAX_HOST,
    endpoints::Front,
    holdings::{MAX_BUCKETS, Spender},
    usage::Census,
};
use cobble_cluster::Cluster;
pub use cobble_cluster::Times;
pub use cobble_model::{BLOCK_SIZE, Date, Format, lock, shards::MAX_SHARDS};
pub use entries::pace::Feed;
pub use error::{Doubt, Error, ProposedKey, Result};
pub use foreign::{putting_back::Replacing, restoring::Former, versions::Arrival};
pub use import::Uploaded;
pub use inspect::{Inspected, InspectedEntry, blocks_named_in};
pub use reads::listing::{ListRequest, Page};
pub use record::InForce;
pub use schema::{
    attributes::{Acl, Algorithm, Attributes, Checksum, Encryption, Etag, Field, Nonce, StorageClass, Tag},
    bucket::{Bucket, BucketSettings, Document, MAX_GRANTS, Rights},
    bucket_state::Standing,
    import::{Import, ImportStage, Setting},
    lifecycle::{DAY, Expiry, Rule, VersionRule},
    names::is_fit as is_fit_key,
    object::{Began, INLINE_LIMIT, Object, Segment, Summary},
    origin::{Alias, Origin, SourceId},
    part::{MultipartId, Part},
    receipt::Receipt,
    upload::{ChecksumPlan, Multipart, UploadSummary},
    usage::{Quota, QuotaChange, Usage},
    versioning::{VersionId, Versioning},
};
use tokio::sync::Semaphore;
pub use upkeep::{forced_deletion::Doomed, last_count::LastCount, moving::Destination};
pub use uploads::multipart::{MAX_OBJECT_SIZE, MAX_PARTS, PartDraft};
pub use versions::{
    changes::Removal,
    listing::{ListedVersion, VersionPage},
};
pub use writes::{
    condition::{Condition, Etags},
    copy::Original,
    draft::Draft,
    outflow::Outflow,
};

/// A node [starts](Cluster::start) with it.
pub const SCHEMA: cobble_cluster::Schema = cobble_cluster::Schema {
    split_head: schema::object::split_head,
    join_head: schema::object::join_head,
    overlay: upkeep::moving::overlay_of,
    names_of_buckets: <Bucket as record::Registered>::PREFIX.as_bytes(),
    forwarding: schema::left_sets::forwarding_of,
};

/// How long a request goes on while others keep coming first. It is less than clients wait.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(20);

/// One node's view of everything that members store.
pub struct Objects {
    cluster: Arc<Cluster>,
    decoded_buckets: record::Decoded<Bucket>,
    decoded_accounts: record::Decoded<Account>,
    transfers: window::Transfers,
    outflow: Outflow,
    queues: entries::queues::Queues,
    sealed: entries::Sealed,
    declared: entries::intent::Declared,
    closable: entries::intent::Closable,
    moves: upkeep::moving::Running,
    deletions: upkeep::forced_deletion::Running,
    ledger: quota::QuotaLedger,
    leftovers: buckets::walk::Leftovers,
    rate_limits: buckets::holdings::RateLimits,
    spreading: spreading::Spreading,
    bucket_names: inspect::BucketNames,
    batches: entries::pace::Batches,
    last_counts: upkeep::last_count::Running,
    passes: upkeep::housekeeping::Passes,
    account_lookups: Semaphore,
    noting_an_endpoint: tokio::sync::Mutex<()>,
    uses: accounts::Uses,
    skipped_time: skipped_time::Skips,
    enforced: buckets::enforcing::Enforced,
    recent_uploads: uploads::multipart::Recent,
    changes: audit::ChangeRecorder,
}

impl Objects {
    /// Also starts this node's share of the housekeeping.
    pub fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        cluster.restamp_with(|head, stamp| schema::object::dated_head(head, stamp).ok());
        let objects = Arc::new_cyclic(|objects| Self {
            cluster,
            decoded_buckets: Default::default(),
            decoded_accounts: Default::default(),
            transfers: Default::default(),
            outflow: Default::default(),
            queues: Default::default(),
            sealed: Default::default(),
            declared: Default::default(),
            closable: Default::default(),
            moves: Default::default(),
            deletions: Default::default(),
            ledger: Default::default(),
            leftovers: Default::default(),
            rate_limits: Default::default(),
            spreading: Default::default(),
            bucket_names: Default::default(),
            batches: entries::pace::Batches::new(objects.clone()),
            last_counts: Default::default(),
            passes: Default::default(),
            account_lookups: Semaphore::new(accounts::MAX_LOOKUPS),
            noting_an_endpoint: Default::default(),
            uses: Default::default(),
            skipped_time: Default::default(),
            enforced: Default::default(),
            recent_uploads: uploads::multipart::Recent::new(uploads::multipart::MAX_RECENT),
            changes: Default::default(),
        });
        objects.cluster.gossip().watch(|name, value| {
            upkeep::moving::is_moving(name, value) || upkeep::last_count::is_being_counted(name, value)
        });
        objects.cluster.gossip().index_by(accounts::index_key);
        objects.cluster.spawn(upkeep::leftovers::run(objects.clone()));
        objects.cluster.spawn(uploads::unwritten_parts::run(objects.clone()));
        objects.cluster.spawn(upkeep::housekeeping::run(objects.clone()));
        objects.cluster.spawn(upkeep::housekeeping::resolve_uploads(objects.clone()));
        objects.cluster.spawn(upkeep::first_pass::run(objects.clone()));
        objects.cluster.spawn(upkeep::reclaiming::run(objects.clone()));
        objects.cluster.spawn(upkeep::revival::run(objects.clone()));
        objects.cluster.spawn(upkeep::fitting::run(objects.clone()));
        objects.cluster.spawn(upkeep::last_count::run(objects.clone()));
        objects.cluster.spawn(upkeep::forced_deletion::run(objects.clone()));
        objects.cluster.spawn(skipped_time::note_blackout(objects.clone()));
        objects
    }

    pub fn cpu(&self) -> &Arc<cobble_cluster::Cpu> {
        self.cluster.cpu()
    }

    /// The cluster's time. One node's wrong clock does not move it.
    pub fn now(&self) -> Date {
        self.cluster.now()
    }

    /// The times by which to judge dates. They allow for a jump of most clocks.
    pub async fn times(&self) -> Result<Times> {
        Ok(self.cluster.heard_times().await?)
    }

    /// The same, without waiting for other clocks after a start.
    pub fn known_times(&self) -> Times {
        self.cluster.times()
    }

    /// Whether this node may judge rights by its own copies, with no trip.
    pub fn judges_by_gossip(&self) -> bool {
        self.cluster.judges_by_gossip()
    }

    /// Whether this node has been stopped, paused or cut off since then, and so may have missed a change of rights.
    pub fn was_away_since(&self, time: tokio::time::Instant) -> bool {
        self.cluster.was_away_since(time)
    }

    /// Refuses a feature whose records some node may be unable to read.
    pub fn require_format(&self, format: Format) -> Result<()> {
        if self.cluster.has_format(format) { Ok(()) } else { Err(Error::NeedsUpgrade) }
    }

    /// This node's id.
    pub fn node(&self) -> cobble_model::NodeId {
        self.cluster.id()
    }

    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&self.cluster.random().to_le_bytes()[..chunk.len()]);
        }
        bytes
    }
}
