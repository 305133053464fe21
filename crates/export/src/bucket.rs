//! Exporting one bucket: its listing is walked beside the rows of the last run, and only what differs is read.
//!
//! Invariant: a version that exists all through the run is in it, or its row says why not. The run's catalog gets a tree only once
//! all its packs are durable.

use std::{
    collections::{BTreeMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use cobble_cluster::bulk::in_bulk;
use cobble_import::{
    Counts, Error, Event, Fault, Subject, Summary,
    listing::{MAX_VERSIONS, Pair, Rows, in_cluster, rows, side_by_side},
};
use cobble_model::BucketId;
use cobble_objects::{Attributes, Bucket, Error as Refusal, ListedVersion, Object, Standing, VersionId};
use data_encoding::BASE64;
use futures::{
    FutureExt, TryStreamExt,
    future::{BoxFuture, ready, try_join},
    stream,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, timeout_at},
};

use crate::{
    Result, begun,
    evidence::{Fate, Guard},
    format::{BucketRow, FileId, Link, VersionRow, Whole},
    packs::{Packer, SMALL},
    run::Run,
    tree::{Found, Known, Walk, Writer},
};

/// In KiB, what a run may have asked the cluster for. It fills 200 Mbit/s for a round trip of 300 ms, and more would only stand
/// in the queue ahead of members' downloads.
const UNDER_WAY: u32 = 12 << 10;
/// The least and the most that one version takes of that.
const SHARES: [u64; 2] = [16, 4 << 10];
/// The rows that may wait for a slow one before them.
const ROWS_AHEAD: usize = 1024;
/// An object that keeps being overwritten may lose its blocks before they are read.
const ATTEMPTS: usize = 4;

pub(crate) struct Exporter {
    run: Arc<Run>,
    domains: BTreeMap<BucketId, Vec<String>>,
    is_full: bool,
    /// The buckets of which the operator gives up what the cluster lacks.
    given_up: HashSet<String>,
    under_way: Arc<Semaphore>,
}

/// The work on one bucket.
struct Job {
    run: Arc<Run>,
    bucket: Arc<Bucket>,
    packer: Packer,
    counts: Mutex<Counts>,
    guard: Option<Guard>,
    is_full: bool,
    /// The numbers of this run's files that the store has not kept.
    missing: HashSet<u64>,
}

/// `None` if the version has been deleted since it was listed.
type Coming = BoxFuture<'static, Result<Option<VersionRow>, Error>>;

impl Exporter {
    pub(crate) fn new(run: &Arc<Run>, domains: BTreeMap<BucketId, Vec<String>>, request: &crate::Request) -> Self {
        let given_up = request.buckets.iter().filter(|_| request.adopts).cloned().collect();
        let under_way = Semaphore::new(UNDER_WAY as usize).into();
        Self { run: run.clone(), domains, is_full: request.is_full, given_up, under_way }
    }

    /// It fails only if the export's own store does. A bucket that cannot be listed, or that may have been lost, stays as the
    /// last run has it. What lay in the `missing` files is written again.
    pub(crate) async fn export(&self, name: String, missing: HashSet<u64>) -> Result<()> {
        let (run, before) = (&self.run, self.run.edit_row(&name, |row| row.clone()));
        let mut summary = Summary { bucket: name.clone(), is_new: before.whole.is_none(), ..Summary::default() };
        match Box::pin(self.write_unless_deleted(&before, missing)).await {
            Ok(Some((whole, counts))) => {
                (summary.counts, summary.held) = (counts, whole.versions);
                run.edit_row(&name, |row| (row.whole, row.resume, row.lack) = (Some(whole), None, None));
                run.has_news.fetch_or(counts.copied > 0, Relaxed);
            }
            Ok(None) => {
                let Some(whole) = run.remove_row(&name).and_then(|row| row.whole) else { return Ok(()) };
                summary.counts.deleted = whole.versions;
            }
            Err(Error::Source(fault)) => return Err(fault),
            Err(error) => {
                let is_passing = matches!(error, Error::Cluster(_)) && before.awaits_restore();
                run.edit_row(&name, |row| row.lack = if is_passing { before.lack } else { Some(error.to_string()) });
                run.tell_skipped(&name, error.to_string()).await;
                return Ok(());
            }
        }
        run.reporter.tell(Event::Bucket(summary)).await;
        Ok(())
    }

    async fn write_unless_deleted(
        &self,
        row: &BucketRow,
        missing: HashSet<u64>,
    ) -> Result<Option<(Whole, Counts)>, Error> {
        let guard = || Guard::new(&self.run, row, self.given_up.contains(&row.name));
        match self.write(row, guard().await?, missing).await {
            Err(Error::Cluster(error @ (Refusal::NoSuchBucket | Refusal::BucketReplaced))) => match guard().await? {
                Some(Guard { fate: Fate::Here | Fate::BeingRestored, .. }) => Err(error.into()),
                _ => Ok(None),
            },
            written => written.map(Some),
        }
    }

    async fn record(&self, name: &str) -> Result<Arc<Bucket>, Error> {
        let found = self.run.reporter.patiently(|| async { Ok(self.run.objects.current_bucket(name).await?) }).await?;
        if found.standing == Standing::Condemned { Err(Refusal::NoSuchBucket.into()) } else { Ok(found) }
    }

    async fn write(
        &self,
        row: &BucketRow,
        guard: Option<Guard>,
        missing: HashSet<u64>,
    ) -> Result<(Whole, Counts), Error> {
        let (name, old) = (&row.name, row.resume.clone().or_else(|| row.whole.as_ref()?.root.clone()));
        let (run, bucket, is_full) = (&self.run, self.record(name).await?, self.is_full);
        let (packer, counts) = (Packer::new(&run.export, &run.namer), Mutex::default());
        let job = &Arc::new(Job { run: run.clone(), bucket, packer, counts, guard, is_full, missing });
        let walk = Walk::new(&run.export, old.as_ref(), String::new());
        let writer = Writer::new(&run.export, &run.namer, if is_full { Known::default() } else { walk.known.clone() });
        let (rows, coming) = mpsc::channel(ROWS_AHEAD);
        let ((), whole) =
            try_join(self.compare(job, job.clone().old_rows(walk), rows), job.write_rows(coming, writer, old)).await?;
        // It may have been given versions or locks meanwhile, and never loses those.
        let record =
            Some(self.record(name).await?).filter(|it| it.id == job.bucket.id).ok_or(Refusal::BucketReplaced)?;
        if let Some(guard) = &job.guard {
            guard.require_settings(&record)?;
        }
        let mut domains = self.domains.get(&record.id).cloned().unwrap_or_default();
        domains.retain(|host| run.objects.known_bucket_at(host).is_some_and(|it| it.id == record.id));
        run.note_owner(&record.owner);
        let record = BASE64.encode(&record.to_saved());
        let counts = *job.counts.lock();
        Ok((Whole { record, domains, ..whole }, counts))
    }

    /// Sends each version's row, in order. It begins to read those that the export lacks.
    async fn compare(&self, job: &Arc<Job>, old: Rows<VersionRow>, rows: mpsc::Sender<Coming>) -> Result<(), Error> {
        let listed = in_cluster(
            self.run.objects.clone(),
            self.run.reporter.clone(),
            (Some(job.bucket.clone()), String::new()),
            |it| it,
        );
        let (mut pairs, mut drops_any) = (side_by_side(listed, old), false);
        while let Some(Pair { key, mut offered, held }) = pairs.try_next().await? {
            self.run.reporter.progress.lock().listed += offered.len() as u64;
            let mut held = BTreeMap::from_iter(held.into_iter().flatten().map(|row| (row.id.clone(), row)));
            let is_too_long = offered.len() > MAX_VERSIONS;
            offered.truncate(MAX_VERSIONS);
            let all: Arc<[VersionId]> = offered.iter().map(|it| it.summary.version).collect();
            // A null version that is older than the export's has not taken its place.
            let dates =
                BTreeMap::from_iter(offered.iter().map(|it| (it.summary.id().to_string(), it.summary.modified)));
            for row in held.values().filter(|row| dates.get(&row.id).is_none_or(|&it| it < row.modified)) {
                let Some(guard) = &job.guard else { break };
                guard.require_trace(&job.run, &job.bucket, Some(row)).await?;
                if !std::mem::replace(&mut drops_any, true) {
                    guard.require_no_loss(&job.run, &job.bucket).await?;
                }
            }
            for (index, listed) in offered.into_iter().enumerate() {
                let old = held.remove(&listed.summary.id().to_string());
                let row: Coming = match old.filter(|row| job.trusts(row.body.as_ref().map(|it| it.pack))) {
                    _ if is_too_long && index + 1 == MAX_VERSIONS => {
                        let cause =
                            format!("its key has over {MAX_VERSIONS} versions, so it and all older ones are left out");
                        ready(Ok(Some(lacking(&key, &listed, cause)))).boxed()
                    }
                    Some(row) if row.edition == listed.edition && row.has_body_of(&listed.summary) => {
                        ready(Ok(Some(row))).boxed()
                    }
                    old => {
                        let share = listed.summary.size.div_ceil(1024).clamp(SHARES[0], SHARES[1]);
                        let share = self.under_way.clone().acquire_many_owned(share as u32).await;
                        let fetch = job.clone().fetch(key.clone(), listed, all.clone(), old);
                        begun(Box::pin(fetch).inspect(|_| drop(share))).boxed()
                    }
                };
                let _ = rows.send(row).await;
            }
            job.counts.lock().deleted += held.len() as u64;
        }
        // A loss may have been accepted amid the listing.
        if let Some(guard) = job.guard.as_ref().filter(|_| drops_any)
            && let Err(error) = guard.require_no_loss(&job.run, &job.bucket).await
        {
            job.run.edit_row(&job.bucket.name, |row| row.resume = None);
            return Err(error);
        }
        Ok(())
    }
}

fn lacking(key: &str, listed: &ListedVersion, cause: String) -> VersionRow {
    let mut row = VersionRow::new(key, &listed.summary, listed.edition, Attributes::default());
    row.lack = Some(cause);
    row
}

impl Job {
    /// Whether a row may be taken over whose body lies in this pack. A full run takes only what it has written itself.
    fn trusts(&self, pack: Option<FileId>) -> bool {
        let is_own = pack.is_some_and(|it| it.run == self.run.namer.run());
        (is_own || !self.is_full) && pack.is_none_or(|it| !self.missing.contains(&it.number))
    }

    fn old_rows(self: Arc<Self>, walk: Walk<VersionRow>) -> Rows<VersionRow> {
        rows(stream::try_unfold((self, walk), |(job, mut walk)| async move {
            let rows = match walk.next().await? {
                None => return Ok(None),
                Some(Found::Row(row)) => vec![(row.key.clone(), row)],
                Some(Found::Gap { cause, .. }) => {
                    if let Some(guard) = &job.guard {
                        guard.require_trace(&job.run, &job.bucket, None).await?;
                        guard.require_no_loss(&job.run, &job.bucket).await?;
                    }
                    if !job.is_full && job.missing.is_empty() {
                        job.run.tell_skipped(&job.bucket.name, format!("{cause}, so they are written again")).await;
                    }
                    Vec::new()
                }
            };
            Ok(Some((rows, (job, walk))))
        }))
    }

    fn count(&self, counts: Counts) {
        *self.counts.lock() += counts;
        self.run.reporter.progress.lock().done += counts;
    }

    async fn write_rows(
        &self,
        mut coming: mpsc::Receiver<Coming>,
        mut writer: Writer<VersionRow>,
        old: Option<Link>,
    ) -> Result<Whole, Error> {
        let (run, name, mut whole) = (&self.run, &self.bucket.name, Whole::default());
        let (mut due, mut next, mut is_saved, mut copied) =
            (Instant::now() + run.pause_between_checkpoints(), None, true, 0);
        loop {
            // It also saves while one large body holds up the rows.
            if Instant::now() >= due {
                let (is_saved, now) = (std::mem::replace(&mut is_saved, true), self.counts.lock().copied);
                if !is_saved && now > 0 && (now > copied || next.is_some()) {
                    self.packer.flush().await?;
                    let resume = writer.followed_by(old.as_ref()).await?;
                    run.edit_row(name, |row| row.resume = resume);
                    run.has_news.store(true, Relaxed);
                    copied = now;
                }
                due = Instant::now() + run.pause_between_checkpoints();
            }
            if next.is_none() {
                let Ok(received) = timeout_at(due, coming.recv()).await else { continue };
                next = received;
            }
            let Some(row) = &mut next else { break };
            let Ok(row) = timeout_at(due, row).await else { continue };
            next = None;
            let Some(row) = row? else { continue };
            if let Some(cause) = row.lack.clone() {
                let (key, version) = (Some(row.key.clone()), self.bucket.versioning().map(|_| row.id.clone()));
                run.reporter.tell(Event::Skipped(Subject { bucket: name.clone(), key, version, cause })).await;
                whole.lacking += 1;
            }
            (whole.versions, whole.bytes, is_saved) = (whole.versions + 1, whole.bytes + row.size, false);
            writer.push(&row).await?;
        }
        self.packer.flush().await?;
        Ok(Whole { root: writer.finish().await?, ..whole })
    }

    /// `all` are the key's listed versions.
    async fn fetch(
        self: Arc<Self>,
        key: String,
        listed: ListedVersion,
        all: Arc<[VersionId]>,
        old: Option<VersionRow>,
    ) -> Result<Option<VersionRow>, Error> {
        let mut attempts = 0;
        loop {
            attempts += 1;
            match self.run.reporter.patiently(|| self.try_to_fetch(&key, &listed, &all, old.as_ref())).await {
                Err(Error::Cluster(
                    error @ (Refusal::Cluster(cobble_cluster::Error::MissingBlock) | Refusal::Unreadable),
                )) => {
                    if attempts == ATTEMPTS {
                        return Ok(Some(lacking(&key, &listed, error.to_string())));
                    }
                }
                outcome => return outcome,
            }
        }
    }

    async fn try_to_fetch(
        &self,
        key: &str,
        listed: &ListedVersion,
        all: &[VersionId],
        old: Option<&VersionRow>,
    ) -> Result<Option<VersionRow>, Error> {
        let (objects, summary) = (&self.run.objects, &listed.summary);
        let mut found = in_bulk(Box::pin(objects.version_by_own_id(&self.bucket, key, summary.version))).await?;
        // Its successor stands for it, or a key that always had an object would be left out.
        if found.is_none() && listed.is_current {
            let current = Box::pin(objects.get_current(&self.bucket, key)).await?;
            found = current.filter(|it| it.summary.version == summary.version || !all.contains(&it.summary.version));
        }
        // A new null version takes the place of the current one. Beneath others it would be out of order.
        let Some(object) = found.filter(|it| listed.is_current || it.summary.modified == summary.modified) else {
            return Ok(None);
        };
        let mut row = VersionRow::of(key, &object, listed.edition);
        if let Some(old) = old.filter(|old| old.has_body_of(&object.summary)) {
            (row.parts, row.body) = (old.parts.clone(), old.body.clone());
            self.count(Counts { updated: (row.attributes() != old.attributes()).into(), ..Counts::default() });
        } else {
            row.parts = objects.segments(&object).await?;
            row.body = if row.size == 0 { None } else { Some(self.store(&object).await?) };
            self.count(Counts { copied: 1, ..Counts::default() });
        }
        Ok(Some(row))
    }

    async fn store(&self, object: &Object) -> Result<crate::format::Stored, Error> {
        let (run, size) = (&self.run, object.summary.size);
        let count = |piece: &Bytes| self.count(Counts { bytes: piece.len() as u64, ..Counts::default() });
        let pieces = run.objects.body(object, 0..size).inspect_ok(count).map_err(Error::from);
        if size > SMALL {
            return run.export.write_pack(run.namer.next(), pieces).await;
        }
        let body = pieces.try_collect::<Vec<_>>().await?.concat();
        self.packer.add(&body).await.map_err(Fault::into)
    }
}
