//! Changing a version's retention or legal hold. Like a change of its tags, each is one step of the key, and so is in
//! order with the version's deletion. It takes no room, so no quota refuses it.

use std::sync::Arc;

use cobble_cluster::Times;
use cobble_model::{
    Date,
    lock::{Authority, Lock, Retention},
};

use crate::{Attributes, Bucket, Error, Objects, Result, VersionId, versions::archive::Version};

impl Objects {
    /// Here and below, it is about the version with this id, or else the current one, and returns its id.
    pub async fn set_retention(
        self: &Arc<Self>,
        bucket: &Bucket,
        version: (&str, Option<VersionId>),
        retention: Option<Retention>,
        authority: Authority,
    ) -> Result<VersionId> {
        let now = self.proven(Times::of_locks).await?;
        let change =
            |lock: Lock, made| lock.retained(retention, now.for_retention(made), authority).map_err(Error::Locked);
        self.change_lock(bucket, version, change).await
    }

    pub async fn set_legal_hold(
        self: &Arc<Self>,
        bucket: &Bucket,
        version: (&str, Option<VersionId>),
        is_held: bool,
    ) -> Result<VersionId> {
        self.change_lock(bucket, version, |lock, _| Ok(Lock { hold: Some(is_held), ..lock })).await
    }

    async fn change_lock(
        self: &Arc<Self>,
        bucket: &Bucket,
        version: (&str, Option<VersionId>),
        change: impl Fn(Lock, Date) -> Result<Lock>,
    ) -> Result<VersionId> {
        bucket.settings.lock.ok_or(Error::NoObjectLock)?;
        self.note_request(bucket);
        let change = |attributes: &mut Attributes, version: &Version| {
            change(attributes.lock, version.date()).map(|lock| attributes.lock = lock)
        };
        self.admit(Box::pin(self.amend_for_member(bucket, version, change))).await
    }
}
