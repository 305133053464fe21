//! What a bucket of another Cobble brings that no other S3 store tells: its owner, grants, home, standing and domains.

use bytes::Bytes;

use crate::{Bucket, BucketSettings, NewBucket, Objects, Quota, Result, Rights, Standing, record::Registered};

/// A bucket as an export has it.
#[derive(Clone, Debug)]
pub struct Former {
    pub record: Bucket,
    pub domains: Vec<String>,
    /// The run that saw it last, if that is not the one which is restored.
    pub run: Option<u32>,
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

    /// Whether that bucket lets in anybody whom this did not, by what only a first restore sets.
    pub fn is_narrower_than(&self, bucket: &Bucket) -> bool {
        let (had, has) = (&self.record.settings, &bucket.settings);
        let is_new = |(account, now): (&String, &Rights)| {
            let was = had.grants.get(account).copied().unwrap_or_default();
            !was.owner && (now.owner || now.read && !was.read || now.write && !was.write)
        };
        let is_served = |it: &Bucket| it.standing == Standing::InService;
        has.acl > had.acl || has.grants.iter().any(is_new) || is_served(bucket) && !is_served(&self.record)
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
    /// Whether this cluster has deleted a bucket of that name, or has one that is neither the former bucket nor its copy.
    pub async fn has_given_up(&self, former: &Former) -> Result<bool> {
        let is_other = |it: &Bucket| it.id != former.record.id && !former.has_its_copy_in(it);
        Ok(self.lookup::<Bucket>(&former.record.name).await?.is_some_and(|it| !it.exists() || is_other(&it)))
    }

    /// Leads the former bucket's links and domains to its copy. Returns the domains that belong to other buckets here.
    pub async fn take_the_place_of(
        &self,
        Former { record, domains, .. }: &Former,
        copy: &Bucket,
    ) -> Result<Vec<String>> {
        let mut taken = Vec::new();
        if record.id == copy.id || record.owner != copy.owner {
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
