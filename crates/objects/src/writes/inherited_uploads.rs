//! Uploads that an earlier program has completed and left open. Until commit `6f2fd36` a completion stored the object and
//! then deleted the upload, so if its node died between the two, only the object tells that the upload has taken effect.
//!
//! Invariant: a node that has started before the switch to format 8 replaces no object whose upload was open at that start,
//! without ending the upload first. Later starts rely on [housekeeping](crate::upkeep::housekeeping), which ends them all.

use std::collections::{BTreeMap, BTreeSet};

use cobble_cluster::Cluster;
use cobble_model::{Format, Key, PartitionId, id::short_hash, mutation::rule};
use parking_lot::Mutex;

use crate::{
    Bucket, Objects, Result,
    schema::names::{self, MULTIPART},
};

/// A partition with this many open uploads is not remembered key by key.
const MAX_REMEMBERED: usize = 256;

/// For each partition that it has listed, the hashes of the objects' names that had an open upload, unless there were too many.
pub(crate) struct OpenUploads(Mutex<BTreeMap<PartitionId, Option<BTreeSet<u64>>>>);

impl OpenUploads {
    /// `None` in a cluster that is new, or whose upgrade has ended.
    pub(crate) fn at_start_of(cluster: &Cluster) -> Option<Self> {
        cluster.confirmed_format().is_some_and(|it| it < Format::RELEASE_0_4).then(|| Self(Mutex::default()))
    }

    /// `None` if the object's partition has not been listed.
    fn may_include(&self, object: &Key) -> Option<bool> {
        let listed = self.0.lock();
        Some(listed.get(&object.partition)?.as_ref().is_none_or(|it| it.contains(&short_hash(&[&object.name]))))
    }
}

impl Objects {
    /// To be called before `object` is replaced in a bucket without a fence. Behind one, every write sees to this itself.
    pub(crate) async fn end_inherited_upload(&self, bucket: &Bucket, object: &Key) -> Result<()> {
        let Some(open) = self.open_uploads.as_ref().filter(|_| rule("write_ends_an_inherited_upload")) else {
            return Ok(());
        };
        Box::pin(async {
            // While the bucket moves, the upload may lie in either set.
            if bucket.overlay().is_none() && !self.may_have_upload(open, object).await {
                return Ok(());
            }
            self.finish_upload_of(&self.read_head(bucket, &names::parse_object(&object.name)?).await?).await
        })
        .await
    }

    /// Without a listing, which damage to other keys can prevent, any object may have one.
    async fn may_have_upload(&self, open: &OpenUploads, object: &Key) -> bool {
        if open.may_include(object).is_none()
            && let Ok(rows) = self.scan(vec![object.partition], vec![MULTIPART.0].into()).rows(MAX_REMEMBERED).await
        {
            let hashes = rows.iter().map(|row| short_hash(&[&names::object_of_multipart(&row.key.name)]));
            open.0.lock().insert(object.partition, (rows.len() < MAX_REMEMBERED).then(|| hashes.collect()));
        }
        open.may_include(object).unwrap_or(true)
    }
}
