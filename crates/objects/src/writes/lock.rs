//! Changing a version's retention or legal hold. Like a change of its tags, each is one step of the key, and so is in
//! order with the version's deletion. It takes no room, so no quota refuses it.

use std::sync::Arc;

use cobble_model::lock::{Authority, Lock, Retention};

use crate::{Attributes, Bucket, Error, Objects, Result, VersionId};

impl Objects {
    /// Here and below, it is about the version with this id, or else the current one, and returns its id.
    pub async fn set_retention(
        self: &Arc<Self>,
        bucket: &Bucket,
        version: (&str, Option<VersionId>),
        retention: Option<Retention>,
        authority: Authority,
    ) -> Result<VersionId> {
        let proven = self.times().await?.of_locks();
        self.change_lock(bucket, version, |lock| lock.retained(retention, proven, authority).map_err(Error::Locked))
            .await
    }

    pub async fn set_legal_hold(
        self: &Arc<Self>,
        bucket: &Bucket,
        version: (&str, Option<VersionId>),
        is_held: bool,
    ) -> Result<VersionId> {
        self.change_lock(bucket, version, |lock| Ok(Lock { hold: Some(is_held), ..lock })).await
    }

    async fn change_lock(
        self: &Arc<Self>,
        bucket: &Bucket,
        version: (&str, Option<VersionId>),
        change: impl Fn(Lock) -> Result<Lock>,
    ) -> Result<VersionId> {
        bucket.settings.lock.ok_or(Error::NoObjectLock)?;
        self.note_request(bucket);
        let change = |attributes: &mut Attributes| change(attributes.lock).map(|lock| attributes.lock = lock);
        self.admit(Box::pin(self.amend_version(bucket, version, change))).await
    }
}
