//! Members' own domain names, each pointing at the bucket that holds its website.
//!
//! Operators assign them, and so do members whose DNS proves the name theirs. If a bucket's name were enough, as on AWS, a
//! member could take over a host name that others use to reach the cluster.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::BucketId;
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Error, Objects, Result, record::Registered};

/// The longest name that DNS has.
pub const MAX_HOST: usize = 253;

#[derive(Serialize, Deserialize)]
struct Domain {
    host: String,
    /// With the id, so that whoever takes the name of a deleted bucket does not get its domains.
    bucket: Option<(String, BucketId)>,
}

cobble_model::record!(const DOMAIN: Domain = "domain");

impl Domain {
    fn points_at(&self, bucket: &Bucket) -> bool {
        self.bucket.as_ref().is_some_and(|(_, id)| *id == bucket.id)
    }
}

impl Registered for Domain {
    const PREFIX: &str = "domain/";

    fn encode(&self) -> Bytes {
        DOMAIN.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(DOMAIN.decode(bytes)?)
    }
}

impl Objects {
    /// Points a host name in lower case at this bucket. If the host belongs to another bucket that still exists, it
    /// changes nothing, and returns that bucket's name.
    pub async fn add_domain(&self, host: &str, bucket: &Bucket) -> Result<Option<String>> {
        let seen = self.lookup::<Domain>(host).await?.and_then(|domain| domain.bucket);
        if let Some((name, id)) = seen.as_ref().filter(|(_, id)| *id != bucket.id)
            && self.lookup::<Bucket>(name).await?.is_some_and(|other| other.exists() && other.id == *id)
        {
            return Ok(Some(name.clone()));
        }
        let target = Some((bucket.name.clone(), bucket.id));
        let edit = |held: Option<Domain>| {
            let held = held.and_then(|domain| domain.bucket);
            (held == seen || held == target).then(|| Domain { host: host.into(), bucket: target.clone() })
        };
        let holder = self.change_rights(host, edit).await?.and_then(|domain| domain.bucket);
        Ok(holder.filter(|(_, id)| *id != bucket.id).map(|(name, _)| name))
    }

    /// Whether any node may serve the bucket under this name, as one can after a removal that failed halfway.
    pub async fn may_serve(&self, host: &str, bucket: &Bucket) -> Result<bool> {
        let domain = if host.len() <= MAX_HOST { self.lookup::<Domain>(host).await? } else { None };
        Ok(domain.is_some_and(|domain| domain.points_at(bucket) || domain.bucket.is_none()))
    }

    /// Once it has succeeded, no node serves the bucket under this name.
    pub async fn remove_domain(&self, host: &str, bucket: &Bucket) -> Result<()> {
        let edit = |held: Option<Domain>| Some(Domain { bucket: None, ..held.filter(|it| it.points_at(bucket))? });
        self.change_rights(host, edit).await.map(drop)
    }

    /// The host names that point at this bucket. A node that may have missed one first hears from most sites.
    pub async fn domains_of(&self, bucket: &Bucket) -> Result<Vec<String>> {
        if !self.cluster.judges_by_gossip() {
            self.cluster.catch_up().await?;
        }
        Ok(self.all_cached().filter(|domain: &Domain| domain.points_at(bucket)).map(|domain| domain.host).collect())
    }

    /// Every host name that points at a bucket.
    pub fn domains(&self) -> Vec<String> {
        let is_in_use = |domain: &Domain| self.known_bucket_at(&domain.host).is_some();
        self.all_cached().filter(is_in_use).map(|domain| domain.host).collect()
    }

    /// The bucket behind a host name in lower case, if this node has heard of both. It takes no trip.
    pub fn known_bucket_at(&self, host: &str) -> Option<Bucket> {
        let (name, id) = self.cached::<Domain>(host)?.bucket?;
        self.cached(&name).filter(|bucket: &Bucket| bucket.exists() && bucket.id == id)
    }

    /// Brings this node's copy of a domain up to date, by quorum.
    pub async fn look_up_domain(&self, host: &str) -> Result<()> {
        if host.len() <= MAX_HOST {
            self.admit(self.lookup::<Domain>(host)).await?;
        }
        Ok(())
    }

    /// The bucket behind a host name in lower case, or `None` if no operator has assigned that name.
    /// Both records are fit to judge rights by.
    pub async fn bucket_at(&self, host: &str) -> Option<Result<Arc<Bucket>>> {
        self.cached::<Domain>(host)?.bucket?;
        if let Err(error) = self.refresh::<Domain>(host).await {
            return Some(Err(error));
        }
        let (name, id) = self.cached::<Domain>(host)?.bucket?;
        let bucket = self.refresh_bucket(&name).and_then(|_| self.bucket(&name)).await;
        Some(bucket.and_then(|bucket| if bucket.id == id { Ok(bucket) } else { Err(Error::NoSuchBucket) }))
    }
}
