//! Adding, amending and removing imported versions. Each is one swap that [heeds traces](crate::entries::traces).
//!
//! Invariant: an import changes only a key that has no version, or whose current one has an origin. So all that lies
//! beneath an imported version is imported too. A change that is refused fails with [`Error::PreconditionFailed`].

use std::sync::Arc;

use cobble_cluster::Times;
use cobble_model::{
    lock::{Authority, Lock},
    mutation::rule,
    versions::Number,
};

use crate::{
    Attributes, Began, Bucket, Condition, Date, Draft, Error, Etag, Object, Objects, Origin, Removal, Result, Segment,
    Summary,
    entries::change::{Change, Claims},
    schema::{object::Head, versioning::History},
    versions::archive::{Seen, Version},
};

/// A version of another store, without its body and its attributes.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub origin: Origin,
    /// It is shown, and lifecycle rules count from it. It is never a stamp.
    pub modified: Date,
    pub began: Option<Began>,
    pub etag: Etag,
    /// That of the key's current version, or `None` if the key must have no version.
    pub follows: Option<Origin>,
}

impl Arrival {
    fn condition(&self) -> Condition {
        Condition { origin: Some(self.follows.map(|it| it.fingerprint)), ..Condition::default() }
    }

    fn head(&self, size: u64, attributes: &Attributes) -> Head {
        let origin = Some(self.origin.with(&attributes.tags, attributes.lock, attributes.acl));
        Head { modified: Some(self.modified), began: self.began, origin, ..Head::new(size, self.etag, attributes) }
    }
}

impl Draft {
    /// For a body that its owner had already. A quota may have been lowered since, or overrun.
    pub fn exempt_from_quotas(&mut self) {
        self.room.is_exempt = true;
    }

    /// Makes the body the newest version of `key`. `parts` are those that it was uploaded in, if they are known.
    pub async fn commit_import(
        mut self,
        key: &str,
        arrival: Arrival,
        attributes: &Attributes,
        parts: Vec<Segment>,
    ) -> Result<()> {
        let (objects, bucket, head) = (self.objects.clone(), self.bucket.clone(), arrival.head(self.size, attributes));
        self.condition = arrival.condition();
        self.parts = parts;
        objects.unless_traced(&bucket, (key, Some(arrival.origin)), self.commit_head(head, attributes)).await.map(drop)
    }
}

impl Objects {
    pub async fn import_marker(self: &Arc<Self>, bucket: &Bucket, key: &str, arrival: Arrival) -> Result<()> {
        let head = Head { is_marker: true, ..arrival.head(0, &Attributes::default()) };
        let (marker, condition) = (Version { head, ..self.delete_marker() }, arrival.condition());
        let check = |seen: &Seen<'_>| condition.check(seen.summary().as_ref());
        let add = self.add_version(bucket, key, (marker, Claims::None), check);
        // All covers have one origin, so the expiry of one must not keep out the next.
        self.unless_traced(bucket, (key, Some(arrival.origin).filter(|it| !it.is_a_cover())), add).await.map(drop)
    }

    /// The number of the key's current version, which must have an origin.
    async fn imported_top(&self, bucket: &Bucket, key: &str) -> Result<Number> {
        let current = self.read_head(bucket, key).await?.current;
        let is_imported = |top: &Version| top.head.origin.is_some() || !rule("import_reaches_under_no_members_version");
        current.filter(|(top, _)| is_imported(top)).map(|(_, history)| history.current).ok_or(Error::PreconditionFailed)
    }

    /// Deletes an imported version for good. As at the source, only a hold or a compliance retention keeps it.
    pub async fn remove_imported(self: &Arc<Self>, bucket: &Bucket, key: &str, copy: Summary) -> Result<()> {
        let is_it = is_the_same(copy)?;
        let remove = async {
            if bucket.fence.is_none()
                && self.replace_unversioned(bucket, &bucket.object_key(key), Change::delete(), &is_it).await?.is_some()
            {
                return Ok(());
            }
            let top = self.imported_top(bucket, key).await?;
            let holds = |_, it: &Object, history: &History, _: &[_]| {
                history.current == top && is_it.check(Some(&it.summary)).is_ok()
            };
            match self.remove_versions(bucket, key, &[(copy.version, Authority::Bypass)], 0, holds).await?[..] {
                [Removal::Locked(locked)] => Err(Error::Locked(locked)),
                [Removal::Removed { .. }] => Ok(()),
                _ => Err(Error::PreconditionFailed),
            }
        };
        self.unless_traced(bucket, (key, None), remove).await
    }

    /// Gives an imported version the tags, the ACL and the lock that it has in its source now. A compliance retention only grows.
    pub async fn amend_imported(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        copy: Summary,
        wanted: &Attributes,
    ) -> Result<()> {
        let is_it = is_the_same(copy)?;
        let amend = async {
            let retag = |it: &mut Attributes| (it.tags, it.acl) = (wanted.tags.clone(), wanted.acl);
            let is_meant = |it: &Summary| is_it.check(Some(it)).is_ok();
            if bucket.versioning().is_none()
                && self.swap_attributes(bucket, (key, &is_meant), 0, retag).await?.is_break()
            {
                return Ok(());
            }
            let (top, now) = (self.imported_top(bucket, key).await?, self.proven(Times::of_locks).await?);
            let change = |attributes: &mut Attributes, version: &Version, history: &History| {
                if history.current != top || !is_meant(&version.summary(top, history)) {
                    return Err(Error::PreconditionFailed);
                }
                let lock = attributes.lock.retained(
                    wanted.lock.retention,
                    now.for_retention(version.date()),
                    Authority::Bypass,
                );
                attributes.lock = Lock { hold: wanted.lock.hold, ..lock.map_err(Error::Locked)? };
                retag(attributes);
                Ok(())
            };
            self.amend_version(bucket, (key, Some(copy.version)), change).await.map(drop)
        };
        match self.unless_traced(bucket, (key, None), amend).await {
            Err(Error::NoSuchKey | Error::NoSuchVersion) => Err(Error::PreconditionFailed),
            amended => amended,
        }
    }
}

fn is_the_same(copy: Summary) -> Result<Condition> {
    let fingerprint = copy.origin.ok_or(Error::PreconditionFailed)?.fingerprint;
    Ok(Condition { origin: Some(Some(fingerprint)), ..Condition::default() })
}
