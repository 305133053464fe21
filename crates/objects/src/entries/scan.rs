//! Walking over a range of names. The cluster merges the shards of one set and may return a short page whenever it
//! likes. Here pages are filled, and a moving bucket's new set is laid over its old one.
//!
//! A walk for a member's request is **bounded**: it stops among deleted names once they have cost enough. Invariant: every
//! live name before [where it has stopped](Scan::position) has been shown, itself or by its common prefix.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cobble_cluster::{Error::Moved, ListQuery, Listed, Listing};
use cobble_model::{
    BucketId, Content, Entry, Key, Kind, PartitionId, Stamp, Watermark,
    mutation::{Limit, reached, rule},
    shard_move::Access,
    shard_move::Stage,
};
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all, try_join3},
};

use crate::{
    Bucket, Error, Objects, Result,
    entries::{Signs, seals::Shows},
    schema::{
        names::{self, AFTER_ALL_TEXT, BUCKET_PREFIX},
        object::{Head, Provisional},
        shards::{Move, ShardSet},
    },
};

/// The most items asked of the cluster at once.
const SCAN_PAGE: Limit = Limit::new(1024, 3);
/// The fewest that are asked of each set of a moving bucket, where any number of them may be deleted.
const LEAST_OF_BOTH: Limit = Limit::new(128, 4);
/// The [effort](Listing::effort) at which a bounded walk stops: about 15,000 short names, or 2,000 of the longest.
const PATIENCE: Limit = Limit::new(16, 3);

/// A live entry without its body.
pub(crate) struct Row {
    /// Where it lies.
    pub key: Key,
    pub stamp: Stamp,
    pub head: Bytes,
}

/// A walk over the live entries whose names share a prefix.
#[derive(Clone)]
pub(crate) struct Scan<'a> {
    objects: &'a Objects,
    /// The bucket that it follows from set to set, if any. The names in `query` are those in its present set.
    bucket: Option<Bucket>,
    query: ListQuery,
    ended: bool,
    /// The latest attempt to delete the bucket, or step of a move, that any replica has reported so far.
    pub step: u64,
    /// The sum of its [listings'](Listing::passed_over).
    pub passed_over: u64,
    /// It has missed no tombstone above this, unless a move has left that behind.
    pub resolved: Watermark,
}

impl Scan<'_> {
    pub(crate) fn skip_to(&mut self, name: Vec<u8>) {
        let name = Bytes::from(name);
        let name = self.bucket.as_ref().map_or(name.clone(), |bucket| bucket.shards.rename(&name));
        self.query.from = self.query.from.clone().max(name);
    }

    pub(crate) fn with_delimiter(mut self, delimiter: &str) -> Self {
        self.query.delimiter = Some(Bytes::from(delimiter.to_owned())).filter(|delimiter| !delimiter.is_empty());
        self
    }

    pub(crate) fn hiding_markers(mut self) -> Self {
        self.query.hides_markers = rule("listing_hides_delete_markers");
        self
    }

    /// It then skips no run of deleted names.
    pub(crate) fn showing_removed_copies(mut self, shows: bool) -> Self {
        self.query.shows_removed_copies = shows;
        self
    }

    /// The [route](Bucket::route) by which it has last gone.
    pub(crate) fn route(&self) -> Option<(BucketId, Option<u64>)> {
        self.bucket.as_ref().map(Bucket::route)
    }

    /// Lets it stop in a long run of deleted keys.
    pub(crate) fn bounded(mut self) -> Self {
        self.query.patience = rule("listing_ends_early").then(|| PATIENCE.get() as u64);
        self
    }

    /// Checks that what it has found may be shown.
    pub(crate) async fn confirm(&self, shows: Shows) -> Result<()> {
        let Some(bucket) = &self.bucket else { return Ok(()) };
        self.objects.confirm(bucket, self.step, shows).await
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.query.patience == Some(0)
    }

    /// Where in its bucket it would go on, unless it has ended.
    pub(crate) fn position(&self) -> Option<&[u8]> {
        self.query.from.get(BUCKET_PREFIX..).filter(|_| !self.ended)
    }

    /// Has each replica sealed by this attempt to delete the bucket before it answers.
    pub(crate) fn sealing(mut self, attempt: Option<u64>) -> Self {
        self.query.seal = attempt.map(|attempt| Access::Open.seal(attempt));
        self
    }

    /// The next `count` items, or fewer only at the end or once it [is spent](Self::is_spent). Each call gets further.
    pub(crate) async fn take(&mut self, count: usize) -> Result<Vec<Listed>> {
        let mut items = Vec::new();
        while !self.ended && items.len() < count {
            let (listing, signs) = match (self.list_some(count - items.len()).await, &self.bucket) {
                (Err(Error::Cluster(Moved)), Some(bucket)) => {
                    let newer = Box::pin(self.objects.record_after_freezing(bucket, &bucket.object_key(""))).await?;
                    self.query = query_in(&newer, &newer.shards, &self.query);
                    self.bucket = Some(newer);
                    continue;
                }
                (listed, _) => listed?,
            };
            if let Some(bucket) = &self.bucket
                && let Some(newer) = self.objects.superseding(bucket, signs).await?
            {
                self.query = query_in(&newer, &newer.shards, &self.query);
                self.bucket = Some(*newer);
                continue;
            }
            items.extend(match &self.bucket {
                Some(bucket) => self.sight(bucket, listing.items).await?,
                None => listing.items,
            });
            self.passed_over += listing.passed_over;
            (self.step, self.resolved) = (self.step.max(signs.step()), self.resolved.max(listing.resolved));
            match listing.next {
                Some(next) => self.query.from = next,
                None => self.ended = true,
            }
            self.query.patience = self.query.patience.map(|left| left.saturating_sub(listing.effort));
            if self.is_spent() {
                break;
            }
        }
        Ok(items)
    }

    /// Replaces whatever is shown for a provisional object by what a second look finds, which records its sighting.
    fn sight<'b>(&'b self, bucket: &'b Bucket, items: Vec<Listed>) -> BoxFuture<'b, Result<Vec<Listed>>> {
        let is_provisional = |item: &Listed| match item {
            Listed::Entry { key, head, .. } => {
                Provisional::of(key, head).is_some() && rule("listing_records_a_sighting")
            }
            Listed::Prefix(_, Some((key, head))) => {
                Provisional::of(key, head).is_some() && rule("folder_records_a_sighting")
            }
            Listed::Prefix(_, None) | Listed::Deleted(_) => false,
        };
        let look_again = move |item: Listed| async move {
            Result::<_>::Ok(match (is_provisional(&item), item) {
                (true, Listed::Entry { key, .. }) => match self.objects.read_entry(bucket, &key).await? {
                    (key, Some(Entry { stamp, content: Some(Content { head, .. }) })) => {
                        let is_hidden = self.query.hides_markers && Head::decode(&head)?.is_marker;
                        (!is_hidden).then_some(Listed::Entry { key, stamp, head })
                    }
                    _ => None,
                },
                (true, Listed::Prefix(group, _)) => {
                    let mut scan = self.within(&group);
                    scan.query.patience = None;
                    (!scan.take(1).await?.is_empty()).then_some(Listed::Prefix(group, None))
                }
                (_, item) => Some(item),
            })
        };
        async move {
            if !items.iter().any(is_provisional) {
                return Ok(items);
            }
            reached("listing_met_a_provisional_object");
            Ok(try_join_all(items.into_iter().map(look_again)).await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    /// A walk over the names that a common prefix stands for.
    fn within(&self, group: &Bytes) -> Self {
        let from = group.clone().max(self.query.from.clone());
        let query = ListQuery { prefix: group.clone(), from, delimiter: None, ..self.query.clone() };
        Scan { query, passed_over: 0, ..self.clone() }
    }

    async fn ask(&self, query: ListQuery) -> Result<Listing> {
        let listing = self.objects.cluster.list(query);
        Ok(if cobble_cluster::bulk::is_bulk() {
            Box::pin(listing).await
        } else {
            self.objects.cluster.admit(listing).await
        }?)
    }

    async fn list_some(&self, limit: usize) -> Result<(Listing, Signs)> {
        if let Some((bucket, moving)) = self.bucket.as_ref().and_then(|bucket| Some((bucket, bucket.overlay()?))) {
            return self.list_both(bucket, moving, limit).await;
        }
        // A plain seal would lose to those of a move.
        let seal = self.query.seal.map(|seal| self.bucket.as_ref().map_or(seal, |it| it.seal_of_shards(seal.step())));
        let listing = self.ask(ListQuery { limit, seal, ..self.query.clone() }).await?;
        let signs = Signs { seal: listing.seal, ..Signs::default() };
        Ok((listing, signs))
    }

    /// The common prefix that `name` is rolled up into, if any.
    fn group(&self, name: &Bytes) -> Option<Bytes> {
        let (delimiter, start) = (self.query.delimiter.as_ref()?, self.query.prefix.len());
        let at = name.get(start..)?.windows(delimiter.len()).position(|window| window == delimiter)?;
        Some(name.slice(..start + at + delimiter.len()))
    }

    fn list_both<'b>(
        &'b self,
        bucket: &'b Bucket,
        moving: &'b Move,
        limit: usize,
    ) -> BoxFuture<'b, Result<(Listing, Signs)>> {
        async move {
            let query = ListQuery { limit: limit.max(LEAST_OF_BOTH.get()), ..self.query.clone() };
            let seal = query.seal.map(|seal| bucket.seal(&moving.other, moving.stage.access(), seal.step()));
            let of_old =
                ListQuery { seal, is_final: moving.stage == Stage::Copying, ..query_in(bucket, &moving.other, &query) };
            let sealing =
                of_old.partitions.clone().into_iter().map(|shard| self.objects.have_sealed(bucket, moving, shard));
            let of_new = ListQuery { shows_tombstones: rule("listing_lays_tombstones_over"), ..query };
            let (new, old, _) = try_join3(self.ask(of_new), self.ask(of_old), try_join_all(sealing)).await?;
            let mut signs = Signs { seal: new.seal, old_seal: old.seal, resolved: new.resolved };

            let (mut passed_over, mut effort) = (new.passed_over + old.passed_over, new.effort + old.effort);

            // Nothing is known past the point at which either listing was cut short.
            let mut next = [new.next, old.next.map(|next| bucket.shards.rename(&next))].into_iter().flatten().min();
            let named = old.items.into_iter().map(|item| (bucket.shards.rename(item.name()), item));
            let mut items: BTreeMap<Bytes, Listed> = named.collect();
            // Common prefixes that may have lost all their names, or have more than the new set's listing came to.
            let mut doubted = BTreeSet::new();
            for item in new.items.into_iter().rev() {
                match (&item, self.group(item.name())) {
                    (Listed::Deleted(_), Some(group)) => _ = doubted.insert(group),
                    (Listed::Deleted(key), None) => _ = items.remove(&key.name),
                    _ => _ = (doubted.remove(item.name()), items.insert(item.name().clone(), item)),
                }
            }
            items.retain(|name, _| next.as_ref().is_none_or(|next| name < next));
            let cut_group = next.as_ref().and_then(|next| self.group(next).filter(|group| group < next));
            doubted.retain(|group| items.contains_key(group));
            doubted.extend(cut_group.clone());
            next = cut_group.map(|group| [&group[..], &[AFTER_ALL_TEXT]].concat().into()).or(next);

            let look_into = |group: Bytes| async move {
                let mut scan = self.within(&group);
                Result::<_>::Ok((group, !scan.take(1).await?.is_empty(), scan))
            };
            for (group, is_live, scan) in try_join_all(doubted.into_iter().map(look_into)).await? {
                signs.old_seal = signs.old_seal.max(moving.stage.access().seal(scan.step));
                passed_over += scan.passed_over;
                effort = effort.max(self.query.patience.zip(scan.query.patience).map_or(0, |(had, left)| had - left));
                _ = if is_live {
                    items.insert(group.clone(), Listed::Prefix(group, None))
                } else {
                    items.remove(&group)
                };
                if !is_live && !scan.ended {
                    next = next.into_iter().chain([bucket.shards.rename(&scan.query.from)]).min();
                }
            }
            items.retain(|name, _| next.as_ref().is_none_or(|next| name < next));
            let next = items.keys().nth(limit).cloned().or(next);
            Ok((
                Listing {
                    items: items.into_values().take(limit).collect(),
                    next,
                    passed_over,
                    effort,
                    resolved: new.resolved.max(old.resolved),
                    ..Listing::default()
                },
                signs,
            ))
        }
        .boxed()
    }

    /// Like [`Self::take`], for a scan without a delimiter.
    pub(crate) async fn rows(&mut self, count: usize) -> Result<Vec<Row>> {
        let rows = self.take(count).await?.into_iter().filter_map(|item| match item {
            Listed::Entry { key, stamp, head } => Some(Row { key, stamp, head }),
            Listed::Prefix(..) | Listed::Deleted(_) => None,
        });
        Ok(rows.collect())
    }

    /// The next rows, or `None` at the end.
    pub(crate) async fn page(&mut self) -> Result<Option<Vec<Row>>> {
        Ok(Some(self.rows(SCAN_PAGE.get()).await?).filter(|rows| !rows.is_empty()))
    }

    /// Only for sets whose size is bounded.
    pub(crate) async fn all(mut self) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        while let Some(page) = self.page().await? {
            rows.extend(page);
        }
        Ok(rows)
    }
}

/// The same query, of the shards of `set` that can hold such names.
fn query_in(bucket: &Bucket, set: &ShardSet, query: &ListQuery) -> ListQuery {
    let partitions = match names::is_in_one_shard(&query.prefix) {
        true => vec![bucket.place(set, &query.prefix).partition],
        false => set.partitions.clone(),
    };
    ListQuery { partitions, prefix: set.rename(&query.prefix), from: set.rename(&query.from), ..query.clone() }
}

impl Objects {
    pub(crate) fn scan(&self, partitions: Vec<PartitionId>, prefix: Bytes) -> Scan<'_> {
        let query = ListQuery { partitions, from: prefix.clone(), prefix, ..ListQuery::default() };
        Scan {
            objects: self,
            bucket: None,
            query,
            ended: false,
            step: 0,
            passed_over: 0,
            resolved: Watermark::default(),
        }
    }

    /// Of one set alone, whatever has become of its bucket.
    pub(crate) fn scan_set(&self, set: &ShardSet, kind: Kind) -> Scan<'_> {
        let mut scan = self.scan(set.partitions.clone(), [&[kind.0][..], &set.prefix.0].concat().into());
        // If it is frozen, that is for good.
        scan.query.is_final = true;
        scan
    }

    pub(crate) fn scan_bucket(&self, bucket: &Bucket, kind: Kind, prefix: &[u8]) -> Scan<'_> {
        let scan = self.scan(Vec::new(), bucket.prefix(kind, prefix).into());
        Scan { query: query_in(bucket, &bucket.shards, &scan.query), bucket: Some(bucket.clone()), ..scan }
    }
}
