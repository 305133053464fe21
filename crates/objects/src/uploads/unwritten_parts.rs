//! Giving tombstones to parts that failed before their entries were written. While full nodes hold the watermarks still,
//! nothing else proves that their blocks are dead.
//!
//! Invariant: a part gets one only after its upload has ended, since it could otherwise replace a retry of that part.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{Key, mutation::rule};

use crate::{
    Bucket, MultipartId, Objects, Result,
    schema::names::{self, MULTIPART},
};

/// What one sweep finds then shares a few listings.
const PAUSE: Duration = Duration::from_secs(5);

pub(crate) async fn run(objects: Arc<Objects>) {
    while rule("unwritten_part_gets_a_tombstone") {
        let mut by_set = BTreeMap::<_, Vec<_>>::new();
        objects
            .cluster
            .unwritten_parts()
            .await
            .into_iter()
            .for_each(|it| by_set.entry(it.bucket()).or_default().push(it));
        let with_parts = |bucket: Bucket| {
            let parts: Vec<_> = bucket.sets().filter_map(|set| by_set.remove(&Some(set.prefix))).flatten().collect();
            (!parts.is_empty()).then_some((bucket, parts))
        };
        for (bucket, parts) in Vec::from_iter(objects.all_cached().filter_map(with_parts)) {
            if let Err(error) = objects.erase_parts_of_ended_uploads(&bucket, parts).await {
                tracing::debug!(bucket = bucket.name, %error, "the next sweep will find these failed parts again");
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
}

impl Objects {
    /// Each part had its upload when it was found, so an upload that is missing afterwards has ended.
    async fn erase_parts_of_ended_uploads(&self, bucket: &Bucket, parts: Vec<Key>) -> Result<()> {
        let mut by_upload = BTreeMap::<MultipartId, Vec<Key>>::new();
        for part in parts {
            by_upload.entry(names::parse_part(&part.name)?.0).or_default().push(part);
        }
        let mut uploads = self.scan_bucket(bucket, MULTIPART, b"");
        while bucket.exists()
            && let Some(rows) = uploads.page().await?
        {
            for row in rows {
                by_upload.remove(&names::parse_multipart(&row.key.name)?.1);
            }
        }
        for part in by_upload.values().flatten() {
            self.cluster.erase(part).await?;
        }
        Ok(())
    }
}
