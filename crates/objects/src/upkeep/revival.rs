//! Claiming the blocks of the versions that an accepted loss has brought back.
//!
//! Such a version may have been replaced before, and its references released. With new ones, the blocks that are left stay,
//! and operators are told of the objects that lack some. But if one has been freed, the version had been replaced or deleted
//! and can never be read, so it is deleted again.
//!
//! Invariant: a name stays on record as unreviewed until that is done for its entry, so a restart forgets none.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    Key, Kind, PartitionId, Stamp,
    lock::Authority,
    mutation::{Limit, rule},
    ranges::{Ranges, only},
    shard_move::names_of_holds,
};
use futures::{StreamExt, TryFutureExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::reclaiming::tables_of;
use crate::{
    Bucket, Condition, Error, Object, Objects, Removal, Result, VersionId,
    schema::{
        names::{self, ARCHIVED, HOLDING},
        object::{Data, Head},
        table::Table,
    },
};

/// Entries that are read at a time: 4 MB, if all have their bytes inline.
const PAGE: Limit = Limit::new(256, 2);
const PARTITIONS_AT_ONCE: usize = 8;
/// Partitions share the commit that ends their reviews, since a commit copies the state of all.
const SAVE_EVERY: Duration = Duration::from_secs(1);
const KEYS_AT_ONCE: usize = 16;
/// The pause between two tries. The other replicas, and those of the blocks, may still be recovering.
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);
/// What a partition's record spends on the names that have to be tried again. Beyond that, their neighbours are too.
const MAX_FAILED_BYTES: usize = 16 << 10;

/// The versions whose lists of blocks are claimed, and cannot be read yet. A block whose reference is written again and again
/// would seem to be still on its way, and not lost.
type HalfClaimed = Mutex<BTreeMap<Key, Stamp>>;

pub(crate) async fn run(objects: Arc<Objects>) {
    let (objects, half_claimed) = (&objects, &HalfClaimed::default());
    while rule("revived_version_is_claimed") {
        let (due, began) = (objects.cluster.due_for_review().await, Instant::now());
        // Buckets' records tell what belongs at these names. A node that is behind may not know of every bucket or move.
        let of_records = [names_of_holds(), Bytes::from_static(&[HOLDING.0])..Bytes::from_static(&[HOLDING.0 + 1])];
        let is_due = |names: &Ranges| of_records.iter().any(|it| names.overlaps(it.clone()));
        let held = due.iter().filter(|(_, names)| is_due(names) && objects.cluster.is_caught_up());
        let held = Vec::from_iter(held.map(|(&partition, _)| partition));
        let (holds, holdings) = (&Ranges::from_iter(of_records.clone()), &objects.first_holdings());
        // A partition's watermarks stand still until its holds are back.
        let restore = |partition| async move {
            objects.restore_holds(partition).await?;
            objects.restore_holdings(holdings.get(&partition).map_or(&[], Vec::as_slice)).await?;
            Ok(holds.clone())
        };
        objects.review_each(held, restore).await;
        let review = |it| objects.review_revived(it, due[&it].clone().without(holds), half_claimed);
        objects.review_each(due.keys().copied().collect(), review).await;
        sleep(began.elapsed().clamp(RETRY_PAUSE, LONGEST_PAUSE)).await;
    }
}

impl Objects {
    /// Saves the names that `review` returns for each partition as reviewed.
    async fn review_each<F: Future<Output = Result<Ranges>>>(
        &self,
        partitions: Vec<PartitionId>,
        review: impl Fn(PartitionId) -> F,
    ) {
        let note = |error: &Error| tracing::debug!("cannot review what an accepted loss has left yet: {error}");
        let reviews = stream::iter(partitions).map(|it| review(it).map_ok(move |names| (it, names)));
        let mut reviews = reviews.buffer_unordered(PARTITIONS_AT_ONCE).fuse();
        while !reviews.is_done() {
            let ended: Vec<_> = reviews.by_ref().take_until(sleep(SAVE_EVERY)).collect().await;
            let reviewed = Vec::from_iter(ended.into_iter().filter_map(|it| it.inspect_err(note).ok()));
            if !reviewed.is_empty() {
                self.cluster.end_reviews(reviewed).await.unwrap_or_else(|error| note(&error.into()));
            }
        }
    }

    /// Goes through this replica's entries at these names, and returns those that need no other try. No replica can tell
    /// which of them had been replaced.
    async fn review_revived(
        self: &Arc<Self>,
        partition: PartitionId,
        names: Ranges,
        half_claimed: &HalfClaimed,
    ) -> Result<Ranges> {
        let fails = |key: Key| async move {
            matches!(self.claim_again(&key, half_claimed).await, Err(Error::Cluster(_))).then(|| only(&key.name))
        };
        let mut failed = Ranges::default();
        for mut range in names.iter() {
            while !range.is_empty() {
                let limit = if range == only(&range.start) { 1 } else { PAGE.get() };
                let mut page = self.cluster.local_entries(partition, range.start.clone(), limit).await?;
                range.start = page.last().map_or(range.end.clone(), |(last, _)| only(&last.name).end);
                page.retain(|(key, entry)| key.name < range.end && matches!(tables_of(key, entry), Ok(Some(_))));
                let keys: Vec<Key> = page.into_iter().map(|(key, _)| key).collect();
                let outcomes: Vec<_> = stream::iter(keys).map(fails).buffer_unordered(KEYS_AT_ONCE).collect().await;
                failed.extend(outcomes.into_iter().flatten());
                failed = failed.shortened(MAX_FAILED_BYTES);
            }
        }
        Ok(names.without(&failed))
    }

    async fn claim_again(self: &Arc<Self>, key: &Key, half_claimed: &HalfClaimed) -> Result<()> {
        let Some(entry) = self.cluster.read_final(key).await?.entry else { return Ok(()) };
        if matches!(key.kind(), Kind::OBJECT | ARCHIVED)
            && rule("freed_version_is_not_revived")
            && let Some(object) = Object::decode(key.clone(), entry.clone())?
            && self.has_freed_block(&object).await?
            && self.delete_again(key, &object).await?
        {
            return Ok(());
        }
        if half_claimed.lock().get(key) != Some(&entry.stamp) {
            self.claim_lists(key, &entry, |_| true).await?;
            half_claimed.lock().insert(key.clone(), entry.stamp);
        }
        self.claim_data(key, &entry, |_| true).await.map(|()| _ = half_claimed.lock().remove(key))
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
    async fn delete_again(self: &Arc<Self>, place: &Key, object: &Object) -> Result<bool> {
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
        let is_removed = matches!(removals[..], [Removal::Removed { .. }]);
        is_removed.then(|| self.note_change(&bucket, &key, "DeleteObject", "accept-loss"));
        Ok(is_removed)
    }
}
