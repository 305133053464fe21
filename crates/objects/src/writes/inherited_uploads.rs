//! Uploads that an earlier program has completed and left open. Until commit `6f2fd36` a completion stored the object and
//! then deleted the upload, so if its node died between the two, only the object tells that the upload has taken effect.
//!
//! Invariant: no such object is replaced before its upload has been ended. Until the switch to format 8 each write sees to
//! that, and no node agrees to the switch before it has ended all such uploads that it holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{Format, Key, PartitionId, id::short_hash, mutation::rule};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    Bucket, Error, Objects, Result,
    schema::names::{self, MULTIPART},
};

const AT_ONCE: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A partition with this many open uploads is not remembered key by key.
const MAX_REMEMBERED: usize = 256;

/// For each partition that it has listed, the hashes of the objects' names that had an open upload, unless there were too many.
#[derive(Default)]
pub(crate) struct OpenUploads(Mutex<BTreeMap<PartitionId, Option<BTreeSet<u64>>>>);

impl OpenUploads {
    /// `None` if the object's partition has not been listed.
    fn may_include(&self, object: &Key) -> Option<bool> {
        let listed = self.0.lock();
        Some(listed.get(&object.partition)?.as_ref().is_none_or(|it| it.contains(&short_hash(&[&object.name]))))
    }
}

pub(crate) fn end_all_before_the_switch(objects: Arc<Objects>) -> impl Future<Output = ()> {
    let is_needed = objects.cluster.saved_format().is_some() && objects.is_before_the_switch();
    let hold = (is_needed && rule("switch_waits_for_inherited_uploads")).then(|| objects.cluster.hold_switch());
    async move {
        let (Some(_hold), mut done) = (hold, PartitionId(0)) else { return };
        while objects.is_before_the_switch() && objects.end_own_uploads(&mut done).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl Objects {
    fn is_before_the_switch(&self) -> bool {
        !self.cluster.has_format(Format::RELEASE_0_4) && self.cluster.newest_format() >= Format::RELEASE_0_4
    }

    /// Those on this node's disk that have made their objects. It leaves `from` where another try has to go on.
    async fn end_own_uploads(&self, from: &mut PartitionId) -> Result<()> {
        while let Some(partition) = self.cluster.next_local_partition(*from).await? {
            let names = self.cluster.local_names(partition, MULTIPART, |_| true).await?;
            let mut by_set = BTreeMap::<_, Vec<_>>::new();
            for key in names.into_iter().map(|name| Key { partition, name }) {
                by_set.entry(key.bucket()).or_default().push(names::object_of_multipart(&key.name));
            }
            let mut objects = Vec::new();
            let buckets = self.all_cached::<Bucket>().take_while(|_| !by_set.is_empty());
            for bucket in buckets.filter(|it| it.exists()).map(Arc::new) {
                let names = bucket.sets().filter_map(|set| by_set.get(&Some(set.prefix))).flatten();
                objects.extend(names.map(|name| Ok((bucket.clone(), name.clone()))));
            }
            let end = |(bucket, name): (Arc<Bucket>, Bytes)| async move {
                // An entry that cannot be decoded would be no better the next time.
                self.end_upload_of(&bucket, &name)
                    .await
                    .or_else(|it| if let Error::Cluster(_) = it { Err(it) } else { Ok(()) })
            };
            stream::iter(objects).try_for_each_concurrent(AT_ONCE, end).await?;
            *from = PartitionId(partition.0 + 1);
        }
        Ok(())
    }

    async fn end_upload_of(&self, bucket: &Bucket, object: &[u8]) -> Result<()> {
        self.finish_upload_of(&self.read_head(bucket, &names::parse_object(object)?).await?).await
    }

    /// To be called before `object` is replaced in a bucket without a fence. Behind one, every write sees to this itself.
    pub(crate) async fn end_inherited_upload(&self, bucket: &Bucket, object: &Key) -> Result<()> {
        if !self.is_before_the_switch() || !rule("write_ends_an_inherited_upload") {
            return Ok(());
        }
        Box::pin(async {
            // While the bucket moves, the upload may lie in either set.
            if bucket.overlay().is_none() && !self.may_have_upload(object).await {
                return Ok(());
            }
            self.end_upload_of(bucket, &object.name).await
        })
        .await
    }

    /// Without a listing, which damage to other keys can prevent, any object may have one.
    async fn may_have_upload(&self, object: &Key) -> bool {
        let open = &self.open_uploads;
        if open.may_include(object).is_none()
            && let Ok(rows) = self.scan(vec![object.partition], vec![MULTIPART.0].into()).rows(MAX_REMEMBERED).await
        {
            let hashes = rows.iter().map(|row| short_hash(&[&names::object_of_multipart(&row.key.name)]));
            open.0.lock().insert(object.partition, (rows.len() < MAX_REMEMBERED).then(|| hashes.collect()));
        }
        open.may_include(object).unwrap_or(true)
    }
}
