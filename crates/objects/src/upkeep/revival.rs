//! Claiming the blocks of the versions that an accepted loss has brought back.
//!
//! Such a version may have been replaced before, and its references released. With new ones, the blocks that are left stay,
//! and operators are told of the objects that lack some. But if one has been freed, the version had been replaced or deleted
//! and can never be read, so it is deleted again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Entry, Key, Kind, mutation::rule};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::{
    Bucket, Condition, Error, Object, Objects, Result, VersionId,
    schema::{
        names::{self, ARCHIVED, PART},
        object::{Data, Head},
        table::Table,
    },
};

const AT_ONCE: usize = 32;
/// The pause between two tries. The other replicas, and those of the blocks, may still be recovering.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

pub(crate) async fn run(objects: Arc<Objects>) {
    let (objects, mut left) = (&*objects, BTreeSet::new());
    let fails =
        |key: Key| async move { matches!(objects.claim_again(&key).await, Err(Error::Cluster(_))).then_some(key) };
    loop {
        tokio::select! {
            biased;
            revived = objects.cluster.revived() => left.extend(revived),
            () = sleep(RETRY_PAUSE), if !left.is_empty() => {}
        }
        left.retain(|_| rule("revived_version_is_claimed"));
        left = stream::iter(left).map(fails).buffer_unordered(AT_ONCE).flat_map(stream::iter).collect().await;
    }
}

impl Objects {
    async fn claim_again(&self, key: &Key) -> Result<()> {
        let Some(Entry { stamp, content: Some(content) }) = self.cluster.read_final(key).await?.entry else {
            return Ok(());
        };
        if matches!(key.kind(), Kind::OBJECT | ARCHIVED)
            && rule("freed_version_is_not_revived")
            && let Some(object) = Object::decode(key.clone(), Entry { stamp, content: Some(content.clone()) })?
            && self.has_freed_block(&object).await?
        {
            return self.delete_again(key, &object).await;
        }
        let blocks = match key.kind() {
            Kind::OBJECT | ARCHIVED => self.blocks_of_object(&content.body).await?,
            PART => self.blocks_of_part(&content.body).await?,
            _ => Vec::new(),
        };
        Ok(self.cluster.claim_for(key, stamp, &blocks).await?)
    }

    /// Of the blocks that its entry names itself.
    async fn has_freed_block(&self, object: &Object) -> Result<bool> {
        let Data::Blocks(manifest) = &object.data else { return Ok(false) };
        let blocks = match &manifest.blocks {
            Table::Rows(blocks) => blocks.clone(),
            Table::Pages(pages) => pages.iter().map(|page| page.block).collect(),
        };
        for block in blocks {
            if self.cluster.was_freed(block).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn delete_again(&self, place: &Key, object: &Object) -> Result<()> {
        let has_it = |bucket: &Bucket| bucket.sets().any(|set| Some(set.prefix) == place.bucket());
        let Some(bucket) = self.all_cached::<Bucket>().find(|bucket| has_it(bucket)) else { return Ok(()) };
        let (key, id) = if place.kind() == ARCHIVED {
            let (key, number) = names::parse_archived(&place.name)?;
            let head = self.read_entry(&bucket, &bucket.object_key(&key)).await?.1.and_then(|entry| entry.content);
            let history = head.map(|it| Head::decode(&it.head)).transpose()?.and_then(|head| head.history);
            let Some(history) = history else { return Ok(()) };
            (key, VersionId::of(number, &history))
        } else {
            (names::parse_object(&place.name)?, object.summary.version)
        };
        // A member may have written the key meanwhile.
        let modified = Some(object.summary.last_modified());
        let is_the_same = Condition { modified, ..Condition::matching(object.summary.etag) };
        tracing::warn!(
            bucket = bucket.name,
            key,
            "an accepted loss left a version whose bytes were freed; deleting it"
        );
        self.delete_versions(&bucket, &key, &[(id, &is_the_same)]).await.map(drop)
    }
}
