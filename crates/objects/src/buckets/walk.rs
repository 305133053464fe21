//! Walking a bucket as its member's listings do, where the [running counts](super::usage) give only bounds.
//!
//! Some entries are **hidden**: no listing shows them, and they only wait to be removed. They are the entry and the parts of an
//! upload that has ended or made its object, and whatever a key's archive has that its head does not show.
//!
//! Invariant: parts are walked before objects, and a head before its archive. A completion or a new version moves bytes in
//! that same direction, so a walk beside it may meet them twice, but does not miss them.

use std::{collections::BTreeMap, ops::Add, time::Duration};

use cobble_model::{BucketId, Date, Kind, mutation::rule};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::{
    Bucket, MultipartId, Object, Objects, Result, Usage,
    buckets::usage::BucketCount,
    entries::scan::Row,
    schema::{
        names::{self, ARCHIVED, MULTIPART, PART},
        object::Head,
        upload::decode_head,
        versioning::History,
    },
};

/// By how much the stamps of two nodes may differ.
const STAMP_SKEW: Duration = Duration::from_secs(2);
const UPLOADS_AT_ONCE: usize = 64;
/// Any more are found again by a later walk, or by housekeeping.
const MAX_LEFTOVERS: usize = 1024;

/// Hidden entries that anybody may remove.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Leftover {
    PartsOf(MultipartId),
    /// Those that the head of this key lists as removed.
    VersionsOf(String),
}

/// What this node's walks have met, with the name of its bucket. Upkeep takes it from here.
#[derive(Default)]
pub(crate) struct Leftovers {
    pub found: Mutex<BTreeMap<(BucketId, Leftover), String>>,
    pub has_some: tokio::sync::Notify,
}

impl Leftovers {
    fn note(&self, bucket: &Bucket, leftover: Leftover) {
        let mut found = self.found.lock();
        if found.len() < MAX_LEFTOVERS {
            found.insert((bucket.id, leftover), bucket.name.clone());
            self.has_some.notify_one();
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Sums {
    shown: Usage,
    /// The part of `shown` that is older than the walk. All of it was there at one time.
    settled: Usage,
    hidden: Usage,
}

impl Sums {
    fn of(row: &Row, settled_before: Date) -> Self {
        let shown = Usage::of_head(&row.key, &row.head);
        let settled = if row.stamp.date() < settled_before { shown } else { Usage::default() };
        Self { shown, settled, hidden: Usage::default() }
    }

    fn hidden_unless(self, is_shown: bool) -> Self {
        if is_shown || !rule("hidden_entries_take_no_room") {
            self
        } else {
            Self { hidden: self.shown, ..Self::default() }
        }
    }
}

impl Add for Sums {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (shown, settled) = (self.shown + other.shown, self.settled + other.settled);
        Self { shown, settled, hidden: self.hidden + other.hidden }
    }
}

/// What a walk of one bucket has found.
#[derive(Clone)]
pub(crate) struct Walk {
    /// The count that it began with.
    before: BucketCount,
    /// With their parts.
    uploads: Sums,
    /// With their old versions. `None` if the count had told them exactly.
    objects: Option<Sums>,
}

impl Walk {
    fn total(&self) -> Sums {
        let counted = self.before.least;
        self.uploads + self.objects.unwrap_or(Sums { shown: counted, settled: counted, hidden: Usage::default() })
    }

    pub(crate) fn shown(&self) -> Usage {
        self.total().shown
    }

    pub(crate) fn hidden(&self) -> Usage {
        self.total().hidden
    }

    /// Whether a later count proves that the bucket still holds just what was walked.
    pub(crate) fn stands(&self, later: &BucketCount) -> bool {
        let is_whole = self.shown() + self.hidden() == later.most;
        later.is_at_rest() && later.fingerprint == self.before.fingerprint && is_whole
    }

    /// The least and the most that the bucket has listed since the walk's first count, by a count made just `after` it.
    pub(crate) fn bounds(&self, after: &BucketCount) -> (Usage, Usage) {
        let shown = self.uploads.shown + self.objects.map_or(after.most_objects, |it| it.shown);
        // A new entry, or an old version that becomes the current one, can slip past a walk, but not past the count.
        let most = shown.max(after.agreed.minus(self.hidden()));
        let is_unchanged = after.fingerprint == self.before.fingerprint && !after.is_at_rest();
        (if is_unchanged || self.stands(after) { self.shown() } else { self.total().settled }, most)
    }
}

impl Objects {
    pub(crate) async fn walk(&self, before: &BucketCount) -> Result<Walk> {
        let (bucket, settled_before) = (&before.bucket, self.cluster.stamp_time() - STAMP_SKEW);
        let uploads = match before.needs_uploads_walked() {
            true => self.walk_uploads(bucket, settled_before).await?,
            false => Sums::default(),
        };
        let objects = match before.needs_objects_walked() {
            true => Some(self.walk_objects(bucket, settled_before).await?),
            false => None,
        };
        Ok(Walk { before: before.clone(), uploads, objects })
    }

    /// Each part had its upload when it was listed, so an upload that is missing afterwards has ended.
    async fn walk_uploads(&self, bucket: &Bucket, settled_before: Date) -> Result<Sums> {
        let (mut parts, mut scan) = (BTreeMap::<_, Sums>::new(), self.scan_bucket(bucket, PART, b""));
        while let Some(rows) = scan.page().await? {
            for row in rows {
                let of_upload = parts.entry(names::parse_part(&row.key.name)?.0).or_default();
                *of_upload = *of_upload + Sums::of(&row, settled_before);
            }
        }
        let (mut sum, mut scan) = (Sums::default(), self.scan_bucket(bucket, MULTIPART, b""));
        while let Some(rows) = scan.page().await? {
            let mut with_parts = Vec::new();
            for row in rows {
                let ((key, id), entry) = (names::parse_multipart(&row.key.name)?, Sums::of(&row, settled_before));
                if decode_head(&row.head)?.1.is_answered() {
                    sum = sum + entry.hidden_unless(false);
                } else if let Some(parts) = parts.remove(&id) {
                    with_parts.push((key, id, entry + parts));
                } else {
                    sum = sum + entry;
                }
            }
            let judge = |(key, id, sums): (String, MultipartId, Sums)| async move {
                let (place, entry) = self.read_entry(bucket, &bucket.object_key(&key)).await?;
                let object = entry.map(|entry| Object::decode(place, entry)).transpose()?.flatten();
                Result::<_>::Ok(sums.hidden_unless(object.and_then(|it| it.assembled_from()) != Some(id)))
            };
            let judged: Vec<_> = stream::iter(with_parts).map(judge).buffered(UPLOADS_AT_ONCE).try_collect().await?;
            sum = judged.into_iter().fold(sum, Sums::add);
        }
        for (id, orphans) in parts {
            self.leftovers.note(bucket, Leftover::PartsOf(id));
            sum = sum + orphans.hidden_unless(false);
        }
        Ok(sum)
    }

    async fn walk_objects(&self, bucket: &Bucket, settled_before: Date) -> Result<Sums> {
        let (mut sum, mut heads) = (Sums::default(), self.scan_bucket(bucket, Kind::OBJECT, b""));
        let mut last = Some(String::new());
        while let Some(after) = last {
            let mut histories = BTreeMap::new();
            for row in heads.page().await?.unwrap_or_default() {
                sum = sum + Sums::of(&row, settled_before);
                let history = Head::decode(&row.head)?.history.map_or_else(History::unversioned, |it| *it);
                histories.insert(names::parse_object(&row.key.name)?, history);
            }
            last = heads.position().and(histories.keys().next_back().cloned());
            if bucket.versioning().is_some() {
                sum = sum + self.walk_archives(bucket, (&after, last.as_ref()), &histories, settled_before).await?;
            }
        }
        Ok(sum)
    }

    /// Of the keys `after` one, up to the `last` if there is any. `histories` are those of their heads.
    async fn walk_archives(
        &self,
        bucket: &Bucket,
        (after, last): (&str, Option<&String>),
        histories: &BTreeMap<String, History>,
        settled_before: Date,
    ) -> Result<Sums> {
        let (mut sum, mut scan) = (Sums::default(), self.scan_bucket(bucket, ARCHIVED, b""));
        // The names in a key's archive go on with a 0.
        scan.skip_to(bucket.prefix(ARCHIVED, &[after.as_bytes(), &[1]].concat()));
        while let Some(rows) = scan.page().await? {
            for row in rows {
                let (key, number) = names::parse_archived(&row.key.name)?;
                if last.is_some_and(|last| key > *last) {
                    return Ok(sum);
                }
                let history = histories.get(&key);
                sum = sum + Sums::of(&row, settled_before).hidden_unless(history.is_some_and(|it| it.shows(number)));
                if history.is_some_and(|it| it.removed.contains(&number)) {
                    self.leftovers.note(bucket, Leftover::VersionsOf(key));
                }
            }
        }
        Ok(sum)
    }
}
