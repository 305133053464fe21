//! Buckets: a register for each name, which says who owns it, where its shards are and how it is set up.
//!
//! Entries are named by a random prefix, so a later bucket of the same name starts empty whatever is left over.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cobble_cluster::requester::regardless;
use cobble_model::{
    BucketId, Date, PartitionId, Site,
    mutation::rule,
    shards::{self, FIRST_SHARDS, Home, MAX_SHARDS},
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{
    Acl, Error, Objects, Quota, Result, Rule, Standing, VersionRule, Versioning,
    deletion::State,
    shards::{Move, ShardSet},
    versioning::Fence,
};

const NO_HOME: &str = "none";

/// Enough to tell each site's share of the shards within a tenth, in about a millisecond.
const SAMPLED_BUCKETS: usize = 512;

const LOOKUPS_AT_ONCE: usize = 64;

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
    /// How large this record may be: what its owner's [holdings](crate::holdings) cover.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) held_bytes: u64,
    pub settings: BucketSettings,
    #[serde(skip)]
    pub standing: Standing,
    /// From the first attempt to give it versioning.
    #[serde(skip)]
    pub(crate) fence: Option<Fence>,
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
    /// What the enabled lifecycle rules say of versions.
    #[serde(skip)]
    pub version_rules: Vec<VersionRule>,
    /// The accounts that have an owner's rights only because a member said so. Nobody has asked them.
    #[serde(skip)]
    pub(crate) unasked: BTreeSet<String>,
}

impl BucketSettings {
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

#[derive(Default)]
pub struct NewBucket {
    /// A number to keep. Otherwise it follows the bucket's size and traffic.
    pub shards: Option<u16>,
    /// Its home, or `none`. Otherwise, as for any name of an Amazon region, its home is the site of this node.
    pub location: Option<String>,
    pub settings: BucketSettings,
}

impl Bucket {
    pub(crate) fn exists(&self) -> bool {
        !matches!(self.state, State::Deleted { .. })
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
            shards: ShardSet { prefix: BucketId(id), partitions: (0..4).map(PartitionId).collect() },
            has_fixed_shards: false,
            moving: None,
            state: State::default(),
            held_bytes: 0,
            fence: None,
            settings: BucketSettings::default(),
            standing: Standing::InService,
        }
    }
}

impl Objects {
    /// Takes a trip only if this node knows no such bucket. Its settings may be a moment behind, and it may just have
    /// been deleted, which every operation on it then finds out.
    pub async fn bucket(&self, name: &str) -> Result<Arc<Bucket>> {
        match self.known_bucket(name) {
            Some(bucket) => Ok(bucket),
            None => Box::pin(self.current_bucket(name)).await,
        }
    }

    /// This node's copy. It never takes a trip.
    pub fn known_bucket(&self, name: &str) -> Option<Arc<Bucket>> {
        self.cached(name).filter(Bucket::exists).map(Arc::new)
    }

    /// Makes this node's copy fit to judge rights by. If that took a lookup, it returns the size of the record.
    pub async fn refresh_bucket(&self, name: &str) -> Result<Option<usize>> {
        self.refresh::<Bucket>(name).await
    }

    /// The bucket as it is now, by quorum.
    pub async fn current_bucket(&self, name: &str) -> Result<Arc<Bucket>> {
        self.lookup(name).await?.filter(Bucket::exists).map(Arc::new).ok_or(Error::NoSuchBucket)
    }

    /// Every bucket that this node has heard of.
    pub fn buckets(&self) -> Vec<Arc<Bucket>> {
        self.all_cached().filter(Bucket::exists).map(Arc::new).collect()
    }

    /// The buckets that an account owns now, in order of name.
    pub async fn buckets_of(&self, owner: &str) -> Result<Vec<Arc<Bucket>>> {
        let names = self.holdings(owner).await?;
        let lookups = names.into_iter().map(|name| async move { self.lookup::<Bucket>(&name).await });
        let found: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        Ok(found
            .into_iter()
            .flatten()
            .filter(|bucket| bucket.exists() && bucket.owner == owner)
            .map(Arc::new)
            .collect())
    }

    /// Makes a bucket. If `owner` already has one of this name, returns that one unchanged.
    pub async fn create_bucket(&self, name: &str, owner: &str, new: NewBucket) -> Result<Arc<Bucket>> {
        let owned = |bucket: Bucket| (bucket.owner == owner).then(|| Arc::new(bucket)).ok_or(Error::BucketTaken);
        let mut found = self.lookup::<Bucket>(name).await?;
        // A deletion that has failed may have ended on one replica. A ballot either finishes that or buries it.
        let is_in_doubt = |it: &Bucket| it.owner == owner && matches!(it.state, State::Deleting { .. });
        if found.as_ref().is_some_and(is_in_doubt) && rule("creation_settles_a_deletion") {
            found = self.change(name, |_| None).await?;
        }
        if let Some(bucket) = found.filter(Bucket::exists) {
            return owned(bucket);
        }
        let (home, id) = (self.home_named(new.location), BucketId(self.random()));
        let mut bucket = Bucket {
            name: name.to_owned(),
            id,
            owner: owner.to_owned(),
            created: self.now(),
            home: home.as_ref().map(Site::to_string),
            shards: ShardSet {
                prefix: id,
                partitions: self.choose_shards(home, new.shards.unwrap_or(FIRST_SHARDS)).await?,
            },
            has_fixed_shards: new.shards.is_some(),
            moving: None,
            state: State::default(),
            held_bytes: 0,
            fence: None,
            settings: new.settings,
            standing: Standing::InService,
        };
        // The holding comes first, so that no bucket is ever missing from its owner's list.
        let holding = bucket.holding_key(self.cluster.partitions());
        bucket.held_bytes = bucket.record_bytes();
        self.hold(owner, &holding, bucket.held_bytes).await?;
        // A round that seemed lost may have made the bucket, and it may have been deleted since. Its id must not live
        // twice, so it only ever takes the place of the record that it first found.
        let (first_found, times) = (OnceLock::new(), AtomicU32::new(0));
        let make = |held: Option<Bucket>| {
            times.fetch_add(1, Relaxed);
            let (found, is_free) = (held.as_ref().map(|held| held.id), held.is_none_or(|held| !held.exists()));
            let is_first = *first_found.get_or_init(|| found) == found || !rule("bucket_id_lives_once");
            (is_free && is_first && found != Some(bucket.id)).then(|| bucket.clone())
        };
        let made = self.release_if_withdrawn(Some(&holding), &times, self.change(name, make)).await?;
        let made = made.ok_or(Error::NoSuchBucket)?;
        if made.id != bucket.id {
            regardless(self.cluster.write(&holding, None)).await?;
            if !made.exists() {
                return Err(Error::BucketReplaced);
            }
        }
        owned(made)
    }

    pub(crate) fn home_named(&self, location: Option<String>) -> Option<Site> {
        let named =
            self.cluster.links().into_iter().map(|link| link.site).find(|site| location.as_deref() == Some(&site.0));
        named.or_else(|| (location.as_deref() != Some(NO_HOME)).then(|| self.cluster.site().clone()))
    }

    pub(crate) async fn choose_shards(&self, home: Option<Site>, wanted: u16) -> Result<Vec<PartitionId>> {
        let home = match home {
            Some(site) => Some(Home { round_trips: self.cluster.round_trips_from(&site).await, site }),
            None => None,
        };
        let layout = self.cluster.layout().ok_or(cobble_cluster::Error::NoLayout)?;
        let existing =
            self.sample_cached(SAMPLED_BUCKETS).filter(Bucket::exists).flat_map(|bucket| bucket.shards.partitions);
        let wanted = wanted.clamp(1, MAX_SHARDS).into();
        Ok(shards::choose(&layout, home.as_ref(), existing, wanted, self.cluster.random()))
    }

    /// Replaces all grants, as a member does. That makes no new [heir](BucketSettings::heirs).
    pub fn replace_grants(&self, settings: &mut BucketSettings, grants: BTreeMap<String, Rights>) {
        let owners = grants.iter().filter(|(_, rights)| rights.owner).map(|(id, _)| id);
        settings.unasked = owners.filter(|&id| settings.heirs().all(|heir| heir != id)).cloned().collect();
        settings.grants = grants;
    }

    /// Changes a bucket's settings, as an operator may. `edit` may run several times.
    pub async fn configure(
        &self,
        bucket: &Bucket,
        edit: impl Fn(&mut BucketSettings) + Send + Sync,
    ) -> Result<Arc<Bucket>> {
        let edited = self.change_bucket_rights(bucket, |held| edit(&mut held.settings)).await?;
        if edited.exists() { Ok(Arc::new(edited)) } else { Err(Error::NoSuchBucket) }
    }

    /// Edits this very bucket, and neither a deleted one nor a later one of the same name.
    pub(crate) async fn change_bucket(
        &self,
        bucket: &Bucket,
        edit: impl Fn(&mut Bucket) + Send + Sync,
    ) -> Result<Bucket> {
        same_bucket(bucket, self.change(&bucket.name, on_same(bucket, edit)).await?)
    }

    /// The same for an edit that may [take a right away](Self::change_rights).
    pub(crate) async fn change_bucket_rights(
        &self,
        bucket: &Bucket,
        edit: impl Fn(&mut Bucket) + Send + Sync,
    ) -> Result<Bucket> {
        same_bucket(bucket, self.change_rights(&bucket.name, on_same(bucket, edit)).await?)
    }
}

fn on_same(bucket: &Bucket, edit: impl Fn(&mut Bucket)) -> impl Fn(Option<Bucket>) -> Option<Bucket> {
    move |held| {
        let mut held = held.filter(|held| held.id == bucket.id && held.exists())?;
        edit(&mut held);
        Some(held)
    }
}

/// The record `found` under the name of `bucket`, unless the name has since gone to another bucket.
pub(crate) fn same_bucket(bucket: &Bucket, found: Option<Bucket>) -> Result<Bucket> {
    match found {
        Some(found) if found.id == bucket.id => Ok(found),
        Some(found) if found.exists() => Err(Error::BucketReplaced),
        _ => Err(Error::NoSuchBucket),
    }
}
