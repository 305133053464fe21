//! What a bucket of another Cobble brings that no other S3 store tells: its owner, grants, home, standing and domains.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Date, PartitionId, id::short_hash};

use crate::{Bucket, BucketSettings, NewBucket, Objects, Quota, Result, Rights, Standing, record::Registered};

/// No object has this key, so its [trace](crate::entries::traces) can stand for all those that a lost cluster had.
const ANY_KEY: &str = "";

/// A bucket as an export has it.
#[derive(Clone, Debug)]
pub struct Former {
    pub record: Bucket,
    pub domains: Vec<String>,
    /// The run that saw it last, if that is not the one which is restored.
    pub run: Option<u32>,
    /// Whether it is restored under another name.
    pub is_aside: bool,
}

impl Bucket {
    /// Its whole record. Each later release can read it.
    pub fn to_saved(&self) -> Bytes {
        self.encode()
    }

    pub fn from_saved(bytes: &[u8]) -> Result<Self> {
        Self::decode(bytes)
    }
}

impl Former {
    /// Whether a restore has made that bucket.
    pub fn has_its_copy_in(&self, bucket: &Bucket) -> bool {
        bucket.id != self.record.id && bucket.created == self.record.created
    }

    /// Takes from the settings what this did not allow, of all that only a first restore sets.
    fn narrow(&self, settings: &mut BucketSettings) {
        let had = &self.record.settings;
        settings.acl = settings.acl.min(had.acl);
        for (account, now) in settings.grants.clone() {
            let was = had.grants.get(&account).copied().unwrap_or_default();
            let (read, write) = (was.read && (now.read || now.owner), was.write && (now.write || now.owner));
            if !was.owner {
                settings.grant(&account, Rights { read, write, owner: false });
            }
        }
    }

    /// For a copy under another name. Nothing opens it to others, and no rule or lock acts in it.
    pub fn set_aside(mut self, name: &str) -> Self {
        let settings = BucketSettings { versioning: self.record.settings.versioning, ..BucketSettings::default() };
        // A copy is known by its date, so this one gets its own, which is the same at each run and at most a second earlier.
        let earlier = Duration::from_micros(1 + short_hash(&[name.as_bytes()]) % 1_000_000);
        self.record.created = self.record.created - earlier;
        (self.record.name, self.record.settings) = (name.into(), settings);
        Self { domains: Vec::new(), is_aside: true, ..self }
    }

    /// It has only the settings that no import brings later. One that was suspended is never in service.
    pub fn as_new(&self, with_grants: bool) -> NewBucket {
        let Bucket { settings: had, home, has_fixed_shards, created, standing, .. } = &self.record;
        let quota = Quota { bytes: None, ..had.quota };
        let mut settings = BucketSettings { acl: had.acl, quota, ..BucketSettings::default() };
        if with_grants {
            (settings.grants, settings.unasked) = (had.grants.clone(), had.unasked.clone());
        }
        let standing = if *standing == Standing::InService { Standing::InService } else { Standing::Suspended };
        NewBucket {
            shards: has_fixed_shards.then(|| self.record.shards().len() as u16),
            location: Some(home.clone().unwrap_or(crate::buckets::catalog::NO_HOME.into())),
            settings,
            former: Some((*created, standing)),
            spender: None,
        }
    }
}

impl Objects {
    /// The partition that keeps the record of a bucket with this name.
    pub fn partition_of_record(&self, name: &str) -> PartitionId {
        PartitionId::of(&Bucket::register(name), self.cluster.partitions())
    }

    /// Whether a loss has been accepted in one of the bucket's shards after that time.
    pub async fn has_had_a_loss_since(&self, bucket: &Bucket, time: Date) -> Result<bool> {
        let age = self.cluster.last_loss_in(bucket.all_shards().collect()).await?;
        Ok(age.is_some_and(|age| age <= self.now().since(time)))
    }

    /// Notes that a restored bucket lacks the traces that its members had left. An export has none.
    pub async fn note_lost_traces(&self, bucket: &Bucket) -> Result<()> {
        self.leave_trace(bucket, ANY_KEY).await
    }

    pub async fn has_lost_traces(&self, bucket: &Bucket) -> Result<bool> {
        self.is_traced(bucket, ANY_KEY, None).await
    }

    /// Whether this cluster has deleted a bucket of that name, or has one that is neither the former bucket nor its copy.
    pub async fn has_given_up(&self, former: &Former) -> Result<bool> {
        let is_other = |it: &Bucket| it.id != former.record.id && !former.has_its_copy_in(it);
        Ok(self.lookup::<Bucket>(&former.record.name).await?.is_some_and(|it| !it.exists() || is_other(&it)))
    }

    /// Closes a copy to all whom the former bucket did not let in. Returns it, and the names of what has been wider.
    pub async fn close_like(
        &self,
        former: &Former,
        mut copy: Arc<Bucket>,
        is_dry_run: bool,
    ) -> Result<(Arc<Bucket>, Vec<&'static str>)> {
        let mut narrow = copy.settings.clone();
        former.narrow(&mut narrow);
        let (acl, grants) = (narrow.acl != copy.settings.acl, narrow.grants != copy.settings.grants);
        let is_due = copy.standing == Standing::InService && former.record.standing != Standing::InService;
        if (acl || grants) && !is_dry_run {
            copy = self.configure(&copy, |settings| former.narrow(settings)).await?;
        }
        if is_due && !is_dry_run {
            copy = self.set_standing(&copy, Standing::Suspended).await?;
        }
        let wider = [(acl, "ACL"), (grants, "grants"), (is_due, "suspension")];
        Ok((copy, wider.into_iter().filter_map(|(is_wider, name)| is_wider.then_some(name)).collect()))
    }

    /// Leads the former bucket's links and domains to its copy. Returns the domains that belong to other buckets here.
    /// Any other bucket of its name gets neither.
    pub async fn take_the_place_of(&self, former: &Former, copy: &Bucket) -> Result<Vec<String>> {
        let (Former { record, domains, is_aside, .. }, mut taken) = (former, Vec::new());
        if *is_aside || !former.has_its_copy_in(copy) || record.owner != copy.owner {
            return Ok(taken);
        }
        for account in record.settings.grants.keys().chain([&record.owner]) {
            self.move_links(account, record.id, copy.id).await?;
        }
        for host in domains {
            taken.extend(self.add_domain(host, copy).await?.map(|_| host.clone()));
        }
        Ok(taken)
    }
}
