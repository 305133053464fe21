//! A **cover** is a delete marker on a key whose newest version could not be brought. Versions arrive oldest first, so without
//! it a file that was replaced or deleted in the source would be served here.
//!
//! Invariant: a cover erases nothing, since it is never the null version. It goes once the source's newest version is here.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use cobble_model::mutation::rule;
use cobble_objects::{Arrival, Bucket, Etag, Origin, Summary};

use crate::{Result, Version, bucket::Job};

pub(crate) fn is_cover(version: &Summary) -> bool {
    version.origin.is_some_and(|it| it.is_a_cover())
}

impl Job {
    /// Puts a cover on the key or takes it off, after the key's other steps. `newest` is the source's.
    ///
    /// A version that is not the newest gets a cover only if it `is_unfit_to_show`.
    pub(crate) async fn adjust_cover(
        &self,
        (bucket, key): (&Arc<Bucket>, &str),
        newest: Option<&Version>,
        is_unfit_to_show: impl Fn(Origin) -> bool,
    ) -> Result<()> {
        let (objects, held) = (&self.run.objects, self.held(Some(bucket), key).await?);
        let Some(top) = held.first().filter(|_| held.iter().all(|it| it.origin.is_some())) else { return Ok(()) };
        let is_newest = |it: &Origin| newest.is_some_and(|newest| newest.origin().fingerprint == it.fingerprint);
        let shown = held.iter().find(|it| !is_cover(it)).filter(|it| !it.is_marker);
        let stale = shown.and_then(|it| it.origin).filter(|it| !is_newest(it));
        let needed = usize::from(stale.is_some() && is_cover(top));
        for cover in held.iter().skip(needed).filter(|it| is_cover(it)).rev() {
            objects.remove_imported(bucket, key, *cover).await?;
        }
        if is_cover(top) || !stale.is_some_and(is_unfit_to_show) || !rule("import_covers_a_half_copied_key") {
            return Ok(());
        } else if bucket.versioning().is_none() {
            // A marker would erase the object, so the bucket stays closed instead.
            self.is_incomplete.store(true, Relaxed);
            return Ok(());
        }
        // Rules count an old version's age from the date of the next, so this has that of the version which is missing.
        let modified = newest.map_or(top.modified, |it| it.modified.max(top.modified));
        let cover =
            Arrival { origin: Origin::COVER, modified, began: None, etag: Etag::default(), follows: top.origin };
        Ok(objects.import_marker(bucket, key, cover).await?)
    }
}
