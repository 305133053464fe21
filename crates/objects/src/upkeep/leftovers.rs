//! Removing what a gateway has left, by dying just after it had ended an upload or deleted a version.
//!
//! An upload that has ended leaves a tombstone, which is kept for a collection delay. The housekeeper of its partition finds
//! that on its own disk, and looks once for its parts. So the work follows the uploads that end, and not those that lie idle.
//! A node also removes what its [walks](crate::buckets::walk) have met, so that a quota soon needs no more of them.
//!
//! Invariant: parts are removed only once a quorum has shown that their upload has ended.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_cluster::bulk::in_bulk;
use cobble_model::{Key, PartitionId, mutation::rule};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::{
    Bucket, Objects, Result,
    buckets::walk::Leftover,
    schema::names::{self, MULTIPART, PART},
};

const LOOK_EVERY: Duration = Duration::from_secs(4 * 60);
const UPLOADS_AT_ONCE: usize = 16;
/// Mostly the gateway is still at work, and needs no help.
const GATEWAYS_TURN: Duration = Duration::from_secs(5);

pub(crate) async fn run(objects: Arc<Objects>) {
    futures::join!(follow_tombstones(&objects), follow_walks(&objects));
}

async fn follow_walks(objects: &Objects) {
    while rule("walk_leads_to_the_leftovers") {
        objects.leftovers.has_some.notified().await;
        sleep(GATEWAYS_TURN).await;
        let remove = |((id, leftover), name): ((_, Leftover), String)| async move {
            let Some(bucket) = objects.cached::<Bucket>(&name).filter(|it| it.id == id && it.exists()) else { return };
            let removed = match leftover {
                Leftover::PartsOf(upload) => in_bulk(Box::pin(objects.remove_parts(&bucket, upload))).await,
                Leftover::VersionsOf(key) => in_bulk(Box::pin(objects.complete_writes(&bucket, &key, false))).await,
            };
            if let Err(error) = removed {
                tracing::debug!(bucket = name, %error, "left hidden entries to housekeeping");
            }
        };
        let found = std::mem::take(&mut *objects.leftovers.found.lock());
        stream::iter(found).for_each_concurrent(UPLOADS_AT_ONCE, remove).await;
    }
}

async fn follow_tombstones(objects: &Objects) {
    // Only tombstones that are still on the disk stay in it.
    let mut cleared = BTreeSet::new();
    while rule("tombstone_leads_to_the_parts") {
        sleep(LOOK_EVERY).await;
        let ended = objects.ended_uploads().await;
        cleared.retain(|key| ended.contains(key));
        let due: Vec<Key> = ended.difference(&cleared).cloned().collect();
        if !due.is_empty() {
            cleared.extend(objects.clear_leftovers(due).await);
        }
    }
}

impl Objects {
    /// By this node's disk, in the partitions where it keeps house.
    async fn ended_uploads(&self) -> BTreeSet<Key> {
        let mut ended = BTreeSet::new();
        for partition in (0..self.cluster.partitions()).map(PartitionId).filter(|&it| self.is_housekeeper_of(it)) {
            let names = self.cluster.local_names(partition, MULTIPART, |head| head.is_none()).await;
            ended.extend(names.into_iter().flatten().map(|name| Key { partition, name }));
        }
        ended
    }

    /// Returns the uploads that need no further look.
    async fn clear_leftovers(&self, uploads: Vec<Key>) -> Vec<Key> {
        let sets: BTreeSet<_> = uploads.iter().filter_map(Key::bucket).collect();
        let is_named = |bucket: &Bucket| bucket.exists() && bucket.sets().any(|set| sets.contains(&set.prefix));
        let buckets: &Vec<_> = &self.all_cached().filter(is_named).collect();
        let clear = |upload: Key| async move {
            let bucket = buckets.iter().find(|bucket| upload.bucket().is_some_and(|set| bucket.has_prefix(set)));
            let Some(bucket) = bucket else { return Some(upload) };
            let outcome = in_bulk(Box::pin(self.remove_leftovers(bucket, &upload))).await;
            let note =
                |error: &_| tracing::debug!(bucket = bucket.name, %error, "will look for an upload's parts again");
            outcome.inspect_err(note).is_ok().then_some(upload)
        };
        stream::iter(uploads)
            .map(clear)
            .buffer_unordered(UPLOADS_AT_ONCE)
            .filter_map(std::future::ready)
            .collect()
            .await
    }

    async fn remove_leftovers(&self, bucket: &Bucket, upload: &Key) -> Result<()> {
        let (key, id) = names::parse_multipart(&upload.name)?;
        if !self.scan_bucket(bucket, PART, &id.0).rows(1).await?.is_empty()
            && self.has_tombstone_of_upload(bucket, &key, id).await?
        {
            self.remove_parts(bucket, id).await?;
        }
        Ok(())
    }
}
