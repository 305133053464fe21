//! Buckets: a register for each name, which says who owns it, where its shards are and how it is set up.
//!
//! Entries are named by a random prefix, so a later bucket of the same name starts empty whatever is left over.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cobble_model::{BucketId, Date, lock::BucketLock, shard_move::LeftSet};
use serde::{Deserialize, Serialize};

use crate::{
    Acl, Import, Quota, Rule, Standing, VersionRule, Versioning,
    schema::{
        bucket_state::State,
        shards::{Move, ShardSet},
        versioning::Fence,
    },
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bucket {
    pub name: String,
    pub id: BucketId,
    /// The id of the account that made it.
    pub owner: String,
    pub created: Date,
    /// The site where its members are, unless they are everywhere. Its host names lead there, and its shards lie near.
    pub home: Option<String>,
    /// Those that take its writes.
    pub(crate) shards: ShardSet,
    /// Whether their number was asked for. Otherwise it follows the bucket's size and traffic.
    pub has_fixed_shards: bool,
    pub(crate) moving: Option<Move>,
    pub(crate) state: State,
    /// How large this record may be: what its owner's [holdings](crate::buckets::holdings) cover. In a deleted
    /// bucket's record, 0 says that those are released, and that its shards have been cleared.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) held_bytes: u64,
    pub settings: BucketSettings,
    #[serde(skip)]
    pub standing: Standing,
    /// From the first attempt to give it versioning.
    #[serde(skip)]
    pub(crate) fence: Option<Fence>,
    #[serde(skip)]
    pub(crate) past: KnownPast,
    /// The latest comes first.
    #[serde(skip)]
    pub(crate) left_sets: Vec<LeftSet>,
    /// From the first import into it, or into an earlier bucket of its name.
    #[serde(skip)]
    pub import: Option<Import>,
}

/// How far back the entries in a bucket's shards tell of each write under its name. A move leaves the keys' past behind, and
/// so does making the bucket again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum KnownPast {
    /// The record does not say, so it is as far back as its last change. That is so amid a move.
    #[default]
    Unsaid,
    /// No bucket has had its name before. It holds only for its first set of shards.
    Whole,
    Since(Date),
}

/// Everything about a bucket that can change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSettings {
    pub acl: Acl,
    /// By account id.
    pub grants: BTreeMap<String, Rights>,
    pub quota: Quota,
    /// The lifecycle rules that are enabled.
    pub lifecycle: Vec<Rule>,
    pub documents: BTreeMap<Document, Bytes>,
    #[serde(skip)]
    pub versioning: Option<Versioning>,
    #[serde(skip)]
    pub lock: Option<BucketLock>,
    /// What the enabled lifecycle rules say of versions.
    #[serde(skip)]
    pub version_rules: Vec<VersionRule>,
    /// The accounts that have an owner's rights only because a member said so. Nobody has asked them.
    #[serde(skip)]
    pub(crate) unasked: BTreeSet<String>,
}

impl BucketSettings {
    /// For a bucket that is yet to be made.
    pub fn with_versioning(self) -> Self {
        Self { versioning: Some(Versioning::Enabled), ..self }
    }

    /// The same, with object lock too.
    pub fn with_lock(self) -> Self {
        Self { lock: Some(BucketLock::default()), ..self.with_versioning() }
    }

    /// The accounts that answer for the bucket beside its owner: those that an operator has given an owner's rights, or
    /// that had them in release 0.2.
    pub fn heirs(&self) -> impl Iterator<Item = &String> {
        self.grants.iter().filter(|(id, rights)| rights.owner && !self.unasked.contains(*id)).map(|(id, _)| id)
    }

    /// Sets one account's rights, as an operator does.
    pub fn grant(&mut self, id: &str, rights: Rights) {
        self.unasked.remove(id);
        self.grants.insert(id.to_owned(), rights);
        self.grants.retain(|_, rights| *rights != Rights::default());
    }
}

/// That an owner or an import may give in one bucket.
pub const MAX_GRANTS: usize = 100;

/// What another account may do in a bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    /// List and read objects.
    pub read: bool,
    /// Store and delete objects.
    pub write: bool,
    /// Everything that the owner may, the other two included.
    pub owner: bool,
}

/// A piece of configuration in S3's own syntax, which only the S3 layer reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Document {
    Cors,
    Lifecycle,
    Policy,
    Tagging,
    Website,
    PublicAccessBlock,
}

impl Bucket {
    pub(crate) fn exists(&self) -> bool {
        !matches!(self.state, State::Deleted { .. })
    }

    pub(crate) fn known_past(&self) -> KnownPast {
        let has_moved = self.past == KnownPast::Whole && self.shards.prefix != self.id;
        if has_moved || self.moving.is_some() { KnownPast::Unsaid } else { self.past }
    }

    /// Keys the hashes of its blocks, so that one member's blocks are never shared with another's.
    pub(crate) fn salt(&self) -> [u8; 32] {
        blake3::derive_key("cobble 2027 block salt of an owner", self.owner.as_bytes())
    }

    #[cfg(test)]
    pub(crate) fn example(id: [u8; 8]) -> Self {
        Self {
            name: "photos".into(),
            id: BucketId(id),
            owner: "CKEXAMPLE".into(),
            created: Date::UNIX_EPOCH,
            home: None,
            shards: ShardSet { prefix: BucketId(id), partitions: (0..4).map(cobble_model::PartitionId).collect() },
            has_fixed_shards: false,
            moving: None,
            state: State::default(),
            held_bytes: 0,
            fence: None,
            past: KnownPast::Unsaid,
            left_sets: Vec::new(),
            import: None,
            settings: BucketSettings::default(),
            standing: Standing::InService,
        }
    }
}
