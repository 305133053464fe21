//! What nobody asks for: expiring objects, giving up old uploads, removing what failed requests left behind, and
//! [fitting](crate::upkeep::fitting) the shards to the bucket.
//!
//! Each bucket is tidied once a day, in an hour that its id picks, by its **steward**: the first reachable replica of
//! its first shard. Two nodes may both think that they are the steward, which only wastes work. An expiry is a
//! conditional deletion of the version that was examined, under whatever stamp that has by then.
//! Whatever a rule deletes, it deletes under a [notice](crate::upkeep::notice).
//! A bucket without rules is not scanned unless a partition's housekeeper, in its own hour, finds parts of it on its disk.
//! Ages are judged by a [time that no clock can bring forward](cobble_cluster::Times::of_rules).

use std::{collections::BTreeSet, iter::repeat, sync::Arc, time::Duration};

use cobble_cluster::Times;
use cobble_model::{BucketId, Kind, PartitionId, mutation::rule, skipped_time::Proven};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

use super::first_pass::Unregistered;
use crate::{
    Bucket, Condition, Error, MultipartId, Object, Objects, Result, Summary,
    entries::change::Change,
    entries::scan::Row,
    schema::{
        names::{self, BUCKET_PREFIX, MULTIPART, PART},
        note::Target,
    },
};

/// Several times an hour, so that no bucket's hour is slept through.
const WAKE_EVERY: Duration = Duration::from_secs(20 * 60);

/// A stop of all nodes interrupts completions, and those of 0.2 leave no trace but their object, which may soon be deleted.
const AFTER_A_START: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];

/// Passes that members can set off at once on one node, by changing their rules.
const PROMPT_PASSES: usize = 4;
/// A pass that takes longer goes on beside the others, and so many may. They share the node's [pace](crate::entries::pace).
const LONG_PASS: Duration = Duration::from_secs(5);
const MAX_LONG_PASSES: usize = 32;

pub(crate) struct Passes {
    prompt: Arc<Semaphore>,
    waiting: Mutex<BTreeSet<BucketId>>,
    /// A bucket is here twice if its rules have changed during its pass.
    running: Mutex<Vec<BucketId>>,
    /// Those of them that go on beside the others.
    long: Mutex<Vec<BucketId>>,
    pub(super) unregistered: Unregistered,
}

impl Default for Passes {
    fn default() -> Self {
        let (waiting, running, long, unregistered) = Default::default();
        Self { prompt: Arc::new(Semaphore::new(PROMPT_PASSES)), waiting, running, long, unregistered }
    }
}

impl Passes {
    pub(super) fn include(&self, bucket: BucketId) -> bool {
        self.waiting.lock().contains(&bucket) || self.running.lock().contains(&bucket)
    }
}

/// It runs beside the daily passes, which may take longer than a tombstone is kept.
pub(crate) async fn resolve_uploads(objects: Arc<Objects>) {
    for pause in
        AFTER_A_START.into_iter().chain(repeat(WAKE_EVERY)).take_while(|_| rule("housekeeping_settles_attempts"))
    {
        tokio::time::sleep(pause).await;
        for partition in (0..objects.cluster.partitions()).map(PartitionId) {
            if objects.is_housekeeper_of(partition)
                && let Err(error) = objects.resolve_uploads_in(partition).await
            {
                tracing::info!(partition = partition.0, %error, "housekeeping will look at these uploads again");
            }
        }
    }
}

pub(crate) async fn run(objects: Arc<Objects>) {
    let mut done = None;
    loop {
        tokio::time::sleep(WAKE_EVERY).await;
        let hour = objects.now().seconds() / 3600;
        let first = done.map_or(hour, |done: u64| done + 1).max(hour.saturating_sub(23));
        let has_its_hour = |id: u64| (first..=hour).any(|hour| hour % 24 == id % 24);
        // A deleted bucket is searched for what is left in it every time, since its record soon leaves the gossip map.
        let is_due = |bucket: &Bucket| !bucket.exists() || has_its_hour(u64::from_le_bytes(bucket.id.0));
        let due: Vec<_> =
            objects.all_cached().filter(|bucket| is_due(bucket) && objects.is_housekeeper(bucket)).collect();
        for bucket in due {
            if !objects.passes.long.lock().contains(&bucket.id) {
                let (turn, has_ended) = oneshot::channel::<()>();
                objects.begin_pass(bucket.into(), turn);
                let _ = has_ended.await;
            }
        }
        if let Err(error) = objects.lift_orphaned_holds().await {
            tracing::debug!(%error, "housekeeping will look at the holds again");
        }
        let partitions = (0..objects.cluster.partitions()).filter(|&number| has_its_hour(number.into()));
        for partition in partitions.map(PartitionId).filter(|&partition| objects.is_housekeeper_of(partition)) {
            let tidied = objects.tidy_parts_in(partition).await.and(objects.remove_receipts_in(partition).await);
            if let Err(error) = tidied.and(objects.clear_notes_in(partition).await) {
                tracing::info!(partition = partition.0, %error, "housekeeping will try this partition again");
            }
        }
        done = Some(hour);
    }
}

impl Objects {
    pub(crate) fn is_housekeeper(&self, bucket: &Bucket) -> bool {
        bucket.shards().first().is_some_and(|&shard| self.is_housekeeper_of(shard))
    }

    pub(crate) fn is_housekeeper_of(&self, partition: PartitionId) -> bool {
        self.cluster.keeps_house_in(partition)
    }

    /// Applies new lifecycle rules in the background, without waiting for the bucket's hour.
    pub fn tidy_soon(self: &Arc<Self>, bucket: Arc<Bucket>) {
        // A pass reads the rules as it begins, so one that waits will do for all changes.
        if self.passes.waiting.lock().insert(bucket.id) {
            let objects = self.clone();
            self.cluster.spawn(async move {
                let turn = objects.passes.prompt.clone().acquire_owned().await;
                objects.passes.waiting.lock().remove(&bucket.id);
                objects.begin_pass(bucket, turn);
            });
        }
    }

    /// Drops `turn` once the pass has ended, or has turned out long and goes on beside others.
    fn begin_pass(self: &Arc<Self>, bucket: Arc<Bucket>, turn: impl Send + 'static) {
        let (objects, owed) = (self.clone(), self.owed_pass(&bucket));
        self.passes.running.lock().push(bucket.id);
        self.cluster.spawn(async move {
            let mut pass = Box::pin(async {
                if bucket.exists() { objects.tidy_now(&bucket).await } else { objects.clear_deleted(&bucket).await }
            });
            let steps_aside = || {
                let mut long = objects.passes.long.lock();
                let has_room = long.len() < MAX_LONG_PASSES && long.iter().filter(|&&id| id == bucket.id).count() < 2;
                (has_room && rule("long_pass_steps_aside")).then(|| long.push(bucket.id)).is_some()
            };
            let outcome = loop {
                if let Ok(outcome) = timeout(LONG_PASS, &mut pass).await {
                    drop(turn);
                    break outcome;
                } else if steps_aside() {
                    drop(turn);
                    let outcome = pass.await;
                    objects.passes.long.lock().extract_if(.., |id| *id == bucket.id).next();
                    break outcome;
                }
            };
            if let Some(owed) = owed {
                objects.note_end_of_pass(&owed, &outcome).await;
            }
            objects.passes.running.lock().extract_if(.., |id| *id == bucket.id).next();
            if let Err(error) = outcome {
                tracing::info!(bucket = bucket.name, %error, "housekeeping will try this bucket again");
            }
        });
    }

    async fn tidy_now(self: &Arc<Self>, bucket: &Bucket) -> Result<()> {
        self.tidy(bucket, self.proven(Times::of_rules).await?).await
    }

    /// Does everything that is due in this bucket at the time `now`.
    pub async fn tidy(self: &Arc<Self>, bucket: &Bucket, now: impl Into<Proven>) -> Result<()> {
        let (now, bucket) = (now.into(), self.current(bucket).await?);
        if !bucket.settings.lifecycle.is_empty() || !rule("bucket_without_rules_is_not_scanned") {
            self.tidy_uploads(&bucket, now).await?;
        }
        let rules = bucket.settings.lifecycle.iter().filter(|rule| rule.expiry.is_some());
        let version_rules = bucket.settings.version_rules.iter().filter(|_| bucket.versioning().is_some());
        let rules = rules.chain(version_rules.map(|rule| &rule.filter));
        let prefixes: BTreeSet<_> = rules.map(|rule| rule.prefix.as_str()).collect();
        for &prefix in &prefixes {
            if !prefixes.iter().any(|&wider| wider != prefix && prefix.starts_with(wider)) {
                match bucket.fence {
                    Some(_) => Box::pin(self.expire_versions(&bucket, prefix, now)).await?,
                    None => self.expire_under(&bucket, prefix, now).await?,
                }
            }
        }
        if bucket.versioning().is_some() && rule("housekeeping_completes_deletions") {
            self.complete_all_writes(&bucket).await?;
        }
        self.fit(&bucket, now.time).await
    }

    async fn expire_under(self: &Arc<Self>, bucket: &Bucket, prefix: &str, now: Proven) -> Result<()> {
        let target = move |bucket: &Bucket, row: &Row| {
            let (key, summary) = (names::parse_object(&row.key.name)?, Summary::decode(&row.head, row.stamp)?);
            let may_expire = bucket.fence.is_none() && bucket.settings.may_expire(&key, &summary, now);
            Ok((may_expire && !bucket.spares(&summary)).then_some(Target::Object(key)))
        };
        let expire_all = |objects: Arc<Self>, rows: Arc<[Row]>| {
            let bucket = bucket.clone();
            async move {
                let objects = &objects;
                let expire = |bucket: Arc<Bucket>, row| async move { objects.expire_if_due(&bucket, row, now).await };
                objects.apply_rules(&bucket, &rows, target, expire).await
            }
        };
        let scan = self.scan_bucket(bucket, Kind::OBJECT, prefix.as_bytes());
        self.work_off(|feed| feed.give_all(scan, |row| !matches!(target(bucket, row), Ok(None))), expire_all).await
    }

    async fn expire_if_due(&self, bucket: &Bucket, row: &Row, now: Proven) -> Result<()> {
        if bucket.fence.is_some() {
            return Ok(());
        }
        // A listing does not show the tags, and a swap that is refused would still get in the way of the key's writers.
        let (place, Some(entry)) = self.read_entry(bucket, &row.key).await? else { return Ok(()) };
        let key = names::parse_object(&place.name)?;
        let is_due = |it: &Object| {
            bucket.settings.has_expired(&key, &it.summary, &it.attributes.tags, now) && !bucket.spares(&it.summary)
        };
        // The rules were read after the listing, and may have been removed before a later version was stored.
        let listed = Summary::decode(&row.head, row.stamp)?;
        let Some(object) = Object::decode(place, entry)?.filter(|it| it.summary == listed && is_due(it)) else {
            return Ok(());
        };
        let is_unchanged = Condition { original: Some(self.original(&object)), ..Condition::default() };
        let delete = self.replace_unversioned(bucket, &object.place, Change::delete(), &is_unchanged);
        match self.tracing_expiry(bucket, &key, &[listed.origin], delete).await {
            Ok(Some(_)) => self.note_expiry(bucket, &key),
            Ok(None) | Err(Error::Conflict | Error::PreconditionFailed) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// A bucket without rules can only have parts that came too late. Few have any parts, and this node can tell which.
    async fn tidy_parts_in(self: &Arc<Self>, partition: PartitionId) -> Result<()> {
        let prefixes = self.cluster.local_prefixes(partition, PART, BUCKET_PREFIX).await?;
        if prefixes.is_empty() {
            return Ok(());
        }
        let has_parts = |bucket: &Bucket| prefixes.contains(&bucket.prefix(PART, b"").into());
        let is_due = |bucket: &Bucket| bucket.exists() && bucket.settings.lifecycle.is_empty() && has_parts(bucket);
        for bucket in self.all_cached().filter(|bucket| is_due(bucket)).collect::<Vec<_>>() {
            self.tidy_uploads(&self.current(&bucket).await?, self.proven(Times::of_rules).await?).await?;
        }
        Ok(())
    }

    /// Gives up the uploads that a rule says to, and removes the parts that have no upload.
    async fn tidy_uploads(self: &Arc<Self>, bucket: &Bucket, now: Proven) -> Result<()> {
        // Parts are listed first. Each had its upload by then, so an upload that is missing afterwards has ended.
        let mut orphans = self.uploads_with_parts(bucket).await?;
        if orphans.is_empty() && bucket.settings.lifecycle.is_empty() {
            return Ok(());
        }
        let mut scan = self.scan_bucket(bucket, MULTIPART, b"");
        while let Some(rows) = scan.page().await? {
            let uploads = rows.iter().map(|row| names::parse_multipart(&row.key.name)).collect::<Result<Vec<_>>>()?;
            let with_parts: BTreeSet<_> = uploads.iter().map(|(_, id)| *id).filter(|id| orphans.remove(id)).collect();
            let ended = Mutex::new(BTreeSet::new());
            let is_due = |bucket: &Bucket, (key, id): &(String, MultipartId)| {
                bucket
                    .settings
                    .abandonment(key, id.initiated())
                    .is_some_and(|(time, _)| time <= now.for_age(id.initiated()))
            };
            let target = |bucket: &Bucket, it: &_| Ok(is_due(bucket, it).then(|| Target::Upload(it.0.clone(), it.1)));
            let abandon = |bucket: Arc<Bucket>, upload: &(String, MultipartId)| {
                let (is_due, (key, id), ended) = (is_due(&bucket, upload), upload.clone(), &ended);
                async move {
                    if is_due {
                        if let Some(upload) = self.find_multipart(&bucket, &key, id).await? {
                            self.abort(upload).await?;
                        }
                        ended.lock().insert(id);
                    }
                    Ok(())
                }
            };
            self.apply_rules(bucket, &uploads, target, abandon).await?;
            orphans.extend(with_parts.intersection(&ended.into_inner()));
        }
        for id in orphans {
            self.remove_parts(bucket, id).await?;
        }
        Ok(())
    }

    async fn uploads_with_parts(&self, bucket: &Bucket) -> Result<BTreeSet<MultipartId>> {
        let mut ids = BTreeSet::new();
        let mut scan = self.scan_bucket(bucket, PART, b"");
        while let Some(rows) = scan.page().await? {
            for row in rows {
                ids.insert(names::parse_part(&row.key.name)?.0);
            }
        }
        Ok(ids)
    }
}
