//! Lifecycle rules in a bucket with versioning: current versions get a delete marker, and old versions and lone markers
//! go for good.
//!
//! Invariant: a listing only suggests what is due. Each rule is judged again on the head that its step replaces, so a
//! version that a member has restored or retagged meanwhile stays.

use std::{collections::BTreeMap, sync::Arc};

use cobble_model::{
    Date, Key, Kind,
    mutation::{Limit, rule},
    skipped_time::Proven,
    versions::Number,
};

use crate::{
    Bucket, Error, ListRequest, ListedVersion, Object, Objects, Origin, Result, Summary, Tag, VersionPage,
    entries::{
        change::Claims,
        pace::{Feed, size_of_entry},
        scan::Row,
    },
    lock::Authority,
    schema::{names, note::Target, object::Head, versioning::History},
    upkeep::notice::concerns_one_key,
    versions::archive::Seen,
};

const PAGE: Limit = Limit::new(1000, 3);

/// An old version's place among its key's: how many old versions are newer, and when the next one was made.
type Rank = (u32, Date);

/// What one page shows of a key.
#[derive(Clone, Default)]
struct Versions {
    /// With whether it is the key's only version.
    current: Option<(ListedVersion, bool)>,
    old: Vec<(ListedVersion, Rank)>,
}

impl Versions {
    /// Roughly what their expiry sends: the current version again, and a tombstone for each old one.
    fn size(&self) -> u64 {
        self.current.map_or(0, |(version, _)| size_of_entry(version.summary.size)) + 256 * self.old.len() as u64
    }

    /// Whether some rule may delete any of them, depending on their tags.
    fn may_be_due(&self, bucket: &Bucket, key: &str, now: Proven) -> bool {
        self.old.iter().any(|(version, rank)| is_due(bucket, key, (&version.summary, *rank), None, now))
            || self.current.is_some_and(|(ListedVersion { summary, .. }, is_alone)| match summary.is_marker {
                true => is_alone && is_marker_due(bucket, key, &summary, now),
                false => may_expire(bucket, key, &summary, now),
            })
    }
}

/// Of a current version, whatever its tags.
fn may_expire(bucket: &Bucket, key: &str, summary: &Summary, now: Proven) -> bool {
    bucket.settings.may_expire(key, summary, now) && !bucket.spares(summary)
}

/// Of an old version. Without tags, it says whether some might make it due.
fn is_due(bucket: &Bucket, key: &str, (summary, rank): (&Summary, Rank), tags: Option<&[Tag]>, now: Proven) -> bool {
    let rules = bucket.settings.version_rules.iter().filter(|it| tags.is_none_or(|tags| it.filter.matches(tags)));
    rules.filter_map(|it| it.expires(key, summary, rank)).any(|time| time <= now.for_age(rank.1))
        && !bucket.spares(summary)
}

/// As in S3, a rule that expires objects after some days does the same to lone markers.
fn is_marker_due(bucket: &Bucket, key: &str, marker: &Summary, now: Proven) -> bool {
    let is_due =
        bucket.settings.version_rules.iter().any(|it| it.removes_lone_markers && it.filter.applies(key, marker))
            || bucket.settings.has_expired(key, marker, &[], now);
    is_due && !bucket.spares(marker)
}

impl Objects {
    pub(crate) async fn expire_versions(self: &Arc<Self>, bucket: &Bucket, prefix: &str, now: Proven) -> Result<()> {
        let target = move |bucket: &Bucket, (key, versions): &(String, Versions)| {
            Ok(versions.may_be_due(bucket, key, now).then(|| Target::Object(key.clone())))
        };
        let expire_all = |objects: Arc<Self>, keys: Arc<[(String, Versions)]>| {
            let bucket = bucket.clone();
            async move {
                let objects = &objects;
                let expire = |bucket: Arc<Bucket>, item: &(String, Versions)| {
                    let (key, versions) = item.clone();
                    async move { objects.expire_versions_of(&bucket, &key, versions, now).await }
                };
                objects.apply_rules(&bucket, &keys, target, expire).await
            }
        };
        self.work_off(|feed| self.find_due_versions(bucket, prefix, now, feed), expire_all).await
    }

    async fn find_due_versions(
        &self,
        bucket: &Bucket,
        prefix: &str,
        now: Proven,
        feed: Feed<(String, Versions)>,
    ) -> Result<()> {
        let (mut request, mut after_version) =
            (ListRequest { prefix: prefix.into(), limit: PAGE.get(), ..ListRequest::default() }, None);
        // The key that was listed last, the promotions that it had when it was first met, and its next version's rank.
        let mut last: Option<(String, u32, Rank)> = None;
        // A marker with which a page has ended. Only the next one shows whether it is alone.
        let mut undecided = None;
        loop {
            let VersionPage { page, next_version } =
                self.page_of_versions(bucket, request.clone(), after_version, false).await?;
            let mut keys = BTreeMap::<String, Versions>::from_iter(undecided.take());
            for (key, version) in page.items {
                let (versions, made) = (keys.entry(key.clone()).or_default(), version.summary.modified);
                match last.as_mut().filter(|(last, ..)| *last == key && !version.is_current) {
                    Some((_, promotions, rank)) => {
                        versions.current.iter_mut().for_each(|(_, is_alone)| *is_alone = false);
                        versions.old.push((ListedVersion { promotions: *promotions, ..version }, *rank));
                        *rank = (rank.0 + 1, made);
                    }
                    None => {
                        versions.current = Some((version, page.next.as_ref() != Some(&key)));
                        last = Some((key, version.promotions, (0, made)));
                    }
                }
            }
            if let Some((key, Versions { current: Some((marker, _)), old })) = keys.last_key_value()
                && marker.summary.is_marker
                && old.is_empty()
                && page.next.as_ref() == Some(key)
                && rule("marker_at_the_end_of_a_page_expires")
            {
                undecided = Some((key.clone(), Versions { current: Some((*marker, true)), old: Vec::new() }));
            }
            keys.retain(|key, versions| versions.may_be_due(bucket, key, now));
            let goes_on = feed.give(Vec::from_iter(keys), |(key, versions)| key.len() as u64 + versions.size()).await;
            let Some(next) = page.next.filter(|_| goes_on) else { return Ok(()) };
            (request.after, after_version) = (next, next_version);
        }
    }

    async fn expire_versions_of(
        &self,
        bucket: &Bucket,
        key: &str,
        Versions { current, mut old }: Versions,
        now: Proven,
    ) -> Result<()> {
        let is_due = |summary: &Summary, rank, tags: Option<&[Tag]>| is_due(bucket, key, (summary, rank), tags, now);
        old.retain(|(version, rank)| is_due(&version.summary, *rank, None));
        let is_still_due = |index: usize, object: &Object, history: &History, newest: &[Number]| {
            let (listed, mut rank) = old[index];
            if rule("expiry_counts_newer_versions_again") {
                rank.0 = newest.iter().filter(|&&number| number > listed.number).count() as u32;
            }
            let is_as_listed = history
                .null
                .filter(|_| listed.summary.version == crate::VersionId::Null)
                .is_none_or(|null| null == listed.number);
            let is_still_old = history.promotions == listed.promotions || !rule("expiry_spares_a_restored_version");
            is_as_listed && is_still_old && is_due(&object.summary, rank, Some(&object.attributes.tags))
        };
        let ids: Vec<_> = old.iter().map(|(version, _)| (version.summary.version, Authority::None)).collect();
        let kept = bucket.settings.version_rules.iter().map(|it| it.keep_newest as usize).max().unwrap_or(0);
        let origins = Vec::from_iter(old.iter().map(|(version, _)| version.summary.origin));
        let remove = self.remove_versions(bucket, key, &ids, kept, is_still_due);
        self.note_removals(bucket, key, &self.tracing_expiry(bucket, key, &origins, remove).await?);
        match current {
            Some((marker, true)) if marker.summary.is_marker => self.expire_lone_marker(bucket, key, marker, now).await,
            Some((version, _)) if !version.summary.is_marker => self.expire_current(bucket, key, version, now).await,
            _ => Ok(()),
        }
    }

    fn note_removals(&self, bucket: &Bucket, key: &str, removals: &[crate::Removal]) {
        let removed = removals.iter().filter(|it| matches!(it, crate::Removal::Removed { .. }));
        removed.for_each(|_| self.note_expiry(bucket, key));
    }

    async fn expire_lone_marker(&self, bucket: &Bucket, key: &str, marker: ListedVersion, now: Proven) -> Result<()> {
        let summary = &marker.summary;
        if is_marker_due(bucket, key, summary, now) {
            // Versions are only ever added above it, so it is alone whenever it is the current one.
            let is_alone = |_, object: &Object, history: &History, _: &[_]| {
                object.summary == *summary && history.current == marker.number
            };
            let ids = [(summary.version, Authority::None)];
            let remove = self.remove_versions(bucket, key, &ids, 0, is_alone);
            self.note_removals(bucket, key, &self.tracing_expiry(bucket, key, &[summary.origin], remove).await?);
        }
        Ok(())
    }

    async fn expire_current(&self, bucket: &Bucket, key: &str, listed: ListedVersion, now: Proven) -> Result<()> {
        if !may_expire(bucket, key, &listed.summary, now) {
            return Ok(());
        }
        let is_still_due = |seen: &Seen<'_>| {
            let (version, history) = seen.current.as_ref().ok_or(Error::NoSuchKey)?;
            let Object { summary, attributes, .. } = seen.object(version, history.current, history)?;
            let is_due = bucket.settings.has_expired(key, &summary, &attributes.tags, now);
            if is_due && summary == listed.summary { Ok(()) } else { Err(Error::NoSuchKey) }
        };
        // An import may put the source's later versions on top of this marker, since no member has made it.
        let mut marker = self.delete_marker();
        marker.head.origin = listed.summary.origin.map(|_| Origin::EXPIRY).filter(|_| rule("import_passes_an_expiry"));
        let add = self.add_version(bucket, key, (marker, Claims::None), is_still_due);
        match self.tracing_expiry(bucket, key, &[listed.summary.origin], add).await {
            Err(Error::NoSuchKey) => Ok(()),
            added => added.map(|_| self.note_expiry(bucket, key)),
        }
    }

    /// Makes the writes to the archive that requests have left undone, so that deleted versions take no more room.
    pub(crate) async fn complete_all_writes(&self, bucket: &Bucket) -> Result<()> {
        let is_undone = |row: &Row| {
            let history = Head::decode(&row.head).ok().and_then(|head| head.history);
            history.is_some_and(|it| !it.removed.is_empty() || it.amended.is_some())
        };
        let shared = Arc::new(bucket.clone());
        let complete = move |objects: Arc<Self>, key: Key| {
            let bucket = shared.clone();
            async move {
                let outcome = objects.complete_writes(&bucket, &names::parse_object(&key.name)?, true).await;
                outcome.or_else(|error| if concerns_one_key(&error) { Ok(()) } else { Err(error) })
            }
        };
        self.for_each_row(self.scan_bucket(bucket, Kind::OBJECT, b""), is_undone, complete).await
    }
}
