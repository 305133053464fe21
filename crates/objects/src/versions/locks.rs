//! What [object lock](cobble_model::lock) asks of a step that adds or removes a version.
//!
//! Invariant: a version's own lock is heeded whatever the gateway believes of the bucket.

use std::{borrow::Cow, time::Duration};

use cobble_cluster::Times;
use cobble_model::{
    Date,
    lock::{Authority, Locked},
    mutation::{reached, rule},
    skipped_time::Proven,
    versions::Number,
};
use tokio::time::sleep;

use crate::{
    BucketSettings, Objects, Result, Versioning,
    schema::{body, versioning::Amendment},
    versions::archive::{Seen, Version},
};

/// A node's proven time is behind by up to the age of a heartbeat. A deletion just after a retention's end waits that out.
const USUAL_LAG: Duration = Duration::from_secs(2);

impl Seen<'_> {
    /// What a rolling default makes of the current version, if that is replaced `now`.
    pub(crate) fn keep_current(&self, settings: &BucketSettings, now: Date) -> Result<Option<(Number, Amendment)>> {
        let until = settings.lock.and_then(|lock| lock.keeps_current_until(now));
        let until = until.filter(|_| rule("rolling_default_keeps_what_is_replaced"));
        let current = self.current.as_ref().filter(|(version, _)| !version.head.is_marker);
        let Some(((version, history), until)) = current.zip(until) else { return Ok(None) };
        let (attributes, lock) = (body::decode(&version.body)?.0, version.head.lock.kept(until));
        Ok(Some((history.current, Amendment { tags: attributes.tags, acl: attributes.acl, lock })))
    }
}

impl Objects {
    /// The settings by which to add `new`. A null version would take the place of the last. If either has a lock, the
    /// record is out of date: the change that brought object lock has failed before its seals.
    pub(crate) async fn settings_to_add<'a>(
        &self,
        seen: &'a Seen<'_>,
        new: &Version,
    ) -> Result<Cow<'a, BucketSettings>> {
        if seen.bucket.versioning() != Some(Versioning::Enabled) && rule("null_version_heeds_the_lock") {
            let replaced = match seen.history().and_then(|history| history.null) {
                Some(null) => self.version_under(seen, null).await?,
                None => None,
            };
            if replaced.iter().chain([new]).any(|version| version.head.lock.is_set()) {
                reached("lock_showed_a_stale_record");
                return Ok(Cow::Owned(Box::pin(self.current(&seen.bucket)).await?.settings));
            }
        }
        Ok(Cow::Borrowed(&seen.bucket.settings))
    }

    /// Why the version with this number must stay, if it must.
    pub(crate) async fn lock_against(
        &self,
        seen: &Seen<'_>,
        (number, version): (Number, &Version),
        authority: Authority,
    ) -> Result<Option<Locked>> {
        let is_current = seen.history().is_some_and(|history| history.current == number) && !version.head.is_marker;
        let (own, of_bucket) = (version.head.lock, seen.bucket.settings.lock.filter(|_| is_current));
        if !own.is_set() && of_bucket.is_none() {
            return Ok(None);
        }
        let at = |now: Proven| {
            let of_bucket =
                of_bucket.unwrap_or_default().check_removal(now.for_any_since(seen.bucket.created), authority);
            of_bucket.and(own.check_removal((now, version.date()), authority)).err()
        };
        let (now, time) = (self.proven(Times::of_locks).await?, self.known_times().earliest());
        let lag = time.since(now.time);
        if lag < USUAL_LAG && at(now).is_some() && at(Proven { time, ..now }).is_none() {
            sleep(lag).await;
        }
        Ok(at(self.proven(Times::of_locks).await?))
    }
}
