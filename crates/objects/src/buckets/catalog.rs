//! Finding, making and configuring buckets.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_model::{
    BucketId, Date, Format, PartitionId, Site, Watermark,
    mutation::rule,
    shards::{self, FIRST_SHARDS, Home, MAX_SHARDS},
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Error, Import, Objects, Result, Spender, Standing,
    record::Registered,
    schema::{
        bucket::{Bucket, BucketSettings, KnownPast, Rights},
        bucket_state::State,
        shards::ShardSet,
        versioning::Fence,
    },
};

/// By then a node on the small side of a cut knows that it is, and acknowledges no bucket.
const CUT_IS_NOTICED: Duration = Duration::from_secs(30);
pub(crate) const NO_HOME: &str = "none";
/// Enough to tell each site's share of the shards within a tenth, in about a millisecond.
const SAMPLED_BUCKETS: usize = 512;
const LOOKUPS_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct NewBucket {
    /// A number to keep. Otherwise it follows the bucket's size and traffic.
    pub shards: Option<u16>,
    /// Its home, or `none`. Otherwise, as for any name of an Amazon region, its home is the site of this node.
    pub location: Option<String>,
    pub settings: BucketSettings,
    /// Who is charged if the bucket exists and is spread again. Otherwise its owner is.
    pub spender: Option<Spender>,
    /// For one that is restored from an export: when it was first made, and its standing.
    pub former: Option<(Date, Standing)>,
}

impl Bucket {
    pub fn is_deleted(&self) -> bool {
        !self.exists()
    }

    /// Whether its record shows that no bucket of this cluster had its name before. It may cease to after a move.
    pub fn is_first_of_its_name(&self) -> bool {
        self.past == KnownPast::Whole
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
        self.shared::<Bucket, _>(&self.decoded_buckets, name).filter(|bucket| bucket.exists())
    }

    /// Makes this node's copy fit to judge rights by. If that took a lookup, it returns the size of the record.
    pub async fn refresh_bucket(&self, name: &str) -> Result<Option<usize>> {
        self.refresh::<Bucket>(name).await
    }

    /// The bucket as it is now, by quorum.
    pub async fn current_bucket(&self, name: &str) -> Result<Arc<Bucket>> {
        self.lookup(name).await?.filter(Bucket::exists).map(Arc::new).ok_or(Error::NoSuchBucket)
    }

    /// The same, but also one that has been deleted, whose record stays for good.
    pub async fn last_bucket_named(&self, name: &str) -> Result<Option<Bucket>> {
        self.lookup(name).await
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
    /// The record of a deleted bucket of that name is given to `clear` before it is replaced.
    pub(crate) async fn make_bucket<F: Future<Output = Result<()>>>(
        &self,
        name: &str,
        owner: &str,
        new: NewBucket,
        clear: impl FnOnce(Bucket) -> F,
    ) -> Result<Arc<Bucket>> {
        let owned = |bucket: Bucket| (bucket.owner == owner).then(|| Arc::new(bucket)).ok_or(Error::BucketTaken);
        // Should its register be lost, most sites' lack of a bucket must show that it was deleted.
        let needs_most_sites = rule("new_bucket_is_known_to_most_sites");
        if needs_most_sites {
            Box::pin(self.cluster.hear_most_sites()).await?;
        }
        let spender = new.spender.clone().unwrap_or_else(|| Spender::Member(owner.into()));
        let _turn = self
            .spreading
            .turn(&self.cluster, Some(spender), new.settings.documents.values().map(|it| it.len() as u64).sum())
            .await?;
        let mut found = self.lookup::<Bucket>(name).await?;
        // A deletion that has failed may have ended on one replica. A ballot either finishes that or buries it.
        let is_in_doubt = |it: &Bucket| it.owner == owner && matches!(it.state, State::Deleting { .. });
        if found.as_ref().is_some_and(is_in_doubt) && rule("creation_settles_a_deletion") {
            found = self.change(name, |_| None).await?;
        }
        if let Some(bucket) = found.take_if(|it| it.exists()) {
            // This may repeat a request that reached too few sites.
            if needs_most_sites && bucket.owner == owner && self.now().since(bucket.created) < CUT_IS_NOTICED {
                self.charge_change(&bucket, &new.spender.unwrap_or_else(|| bucket.owner_as_spender()))?;
                Box::pin(self.cluster.spread_again(&Bucket::register(name))).await?;
            }
            return owned(bucket);
        }
        if let Some(deleted) = found {
            Box::pin(clear(deleted)).await?;
        }
        let (home, id) = (self.home_named(new.location), BucketId(self.random()));
        let (created, standing) = new.former.unwrap_or((self.now(), Standing::InService));
        let mut bucket = Bucket {
            name: name.to_owned(),
            id,
            owner: owner.to_owned(),
            created,
            home: home.as_ref().map(Site::to_string),
            shards: ShardSet {
                prefix: id,
                partitions: self.choose_shards(home, new.shards.unwrap_or(FIRST_SHARDS)).await?,
            },
            has_fixed_shards: new.shards.is_some(),
            moving: None,
            state: State::default(),
            held_bytes: 0,
            // Nobody can know of it without knowing of its versioning, so its shards need no seal.
            fence: new.settings.versioning.map(|_| Fence { set: id, floor: Watermark::default() }),
            past: KnownPast::Whole,
            left_sets: Vec::new(),
            import: None,
            settings: new.settings,
            standing,
        };
        // The holding comes first, so that no bucket is ever missing from its owner's list.
        let holding = bucket.holding_key(self.cluster.partitions());
        bucket.held_bytes = bucket.record_bytes();
        self.hold(owner, &holding, bucket.held_bytes).await?;
        let times = AtomicU32::new(0);
        let make = |held: Option<Bucket>| {
            times.fetch_add(1, Relaxed);
            // No later import may take a new bucket of this name for one that has yet to be filled.
            let import = held.as_ref().and_then(Bucket::import_stage).map(|_| Import::inherited());
            let is_free = held.as_ref().is_none_or(|held| !held.exists() && held.id != bucket.id);
            // A register keeps the record of a deleted bucket for good.
            let past = match held.map(|held| held.state) {
                None => KnownPast::Whole,
                Some(State::Deleted { at }) if self.cluster.has_format(Format::RELEASE_0_6) => KnownPast::Since(at),
                Some(_) => KnownPast::Unsaid,
            };
            is_free.then(|| Bucket { past, import, ..bucket.clone() })
        };
        let change = async {
            if needs_most_sites { self.change_rights(name, make).await } else { self.change(name, make).await }
        };
        let made = self.release_if_withdrawn(Some(&holding), &times, Box::pin(change)).await?;
        let made = made.ok_or(Error::NoSuchBucket)?;
        if made.id != bucket.id {
            self.cluster.write(&holding, None).await?;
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
}
