//! Claiming the blocks of the versions that an accepted loss has brought back.
//!
//! Such a version may have been replaced before, and its references released. With new ones, the blocks that are left stay,
//! and operators are told of the objects that lack some. But if one has been freed, the version had been replaced or deleted
//! and can never be read, so it is deleted again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Key, Kind, lock::Authority, mutation::rule};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::{
    Bucket, Condition, Error, Object, Objects, Removal, Result, VersionId,
    schema::{
        names::{self, ARCHIVED},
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
        let Some(entry) = self.cluster.read_final(key).await?.entry else { return Ok(()) };
        if matches!(key.kind(), Kind::OBJECT | ARCHIVED)
            && rule("freed_version_is_not_revived")
            && let Some(object) = Object::decode(key.clone(), entry.clone())?
            && self.has_freed_block(&object).await?
            && self.delete_again(key, &object).await?
        {
            return Ok(());
        }
        self.claim_lists(key, &entry, |_| true).await?;
        self.claim_data(key, &entry, |_| true).await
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

    /// Returns whether it was deleted.
    async fn delete_again(&self, place: &Key, object: &Object) -> Result<bool> {
        let has_it = |bucket: &Bucket| bucket.sets().any(|set| Some(set.prefix) == place.bucket());
        let Some(bucket) = self.all_cached::<Bucket>().find(|bucket| has_it(bucket)) else { return Ok(false) };
        let (key, id) = if place.kind() == ARCHIVED {
            let (key, number) = names::parse_archived(&place.name)?;
            let head = self.read_entry(&bucket, &bucket.object_key(&key)).await?.1.and_then(|entry| entry.content);
            let history = head.map(|it| Head::decode(&it.head)).transpose()?.and_then(|head| head.history);
            let Some(history) = history else { return Ok(false) };
            (key, VersionId::of(number, &history))
        } else {
            (names::parse_object(&place.name)?, object.summary.version)
        };
        // A member may have written the key meanwhile.
        let mut is_the_same = Condition::matching(object.summary.etag);
        if rule("revived_version_is_known_by_its_commit") {
            is_the_same.committed = Some(object.summary.modified);
        } else {
            is_the_same.modified = Some(object.summary.last_modified());
        }
        tracing::warn!(
            bucket = bucket.name,
            key,
            "an accepted loss left a version whose bytes were freed; deleting it"
        );
        // Whatever lock it shows had ended, or its blocks would not have been freed.
        let removals = self.delete_versions_with(&bucket, &key, &[(id, &is_the_same, Authority::Operator)]).await?;
        Ok(matches!(removals[..], [Removal::Removed { .. }]))
    }
}
