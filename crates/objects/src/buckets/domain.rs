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

#[derive(Serialize, Deserialize)]
struct Domain {
    host: String,
    /// With the id, so that whoever takes the name of a deleted bucket does not get its domains.
    bucket: Option<(String, BucketId)>,
}

cobble_model::record!(const DOMAIN: Domain = "domain");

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
    /// Points a host name in lower case at this bucket, or with `is_served` false at nothing. If the host belongs to
    /// another bucket that still exists, it changes nothing, and returns that bucket's name.
    pub async fn set_domain(&self, host: &str, bucket: &Bucket, is_served: bool) -> Result<Option<String>> {
        let seen = self.lookup::<Domain>(host).await?.and_then(|domain| domain.bucket);
        if let Some((name, id)) = seen.as_ref().filter(|(_, id)| *id != bucket.id)
            && self.lookup::<Bucket>(name).await?.is_some_and(|other| other.exists() && other.id == *id)
        {
            return Ok(Some(name.clone()));
        }
        let target = is_served.then(|| (bucket.name.clone(), bucket.id));
        let edit = |held: Option<Domain>| {
            let held = held.and_then(|domain| domain.bucket);
            (held == seen || held == target).then(|| Domain { host: host.into(), bucket: target.clone() })
        };
        let holder = self.change_rights(host, edit).await?.and_then(|domain| domain.bucket);
        Ok(holder.filter(|(_, id)| *id != bucket.id).map(|(name, _)| name))
    }

    /// The host names that point at this bucket.
    pub fn domains_of(&self, bucket: &Bucket) -> Vec<String> {
        let points_here = |domain: &Domain| domain.bucket.as_ref().is_some_and(|(_, id)| *id == bucket.id);
        self.all_cached().filter(points_here).map(|domain| domain.host).collect()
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
