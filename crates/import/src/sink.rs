//! Takes the steps of one key. After any step that has met a rival, or may not have ended, it reads the key and plans again.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use cobble_model::mutation::reached;
use cobble_objects::{Acl, Arrival, Attributes, Bucket, Draft, Error as Refusal, Etag, Origin, Replacing, SourceId};
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::SemaphorePermit;

use crate::{
    Body, Counts, Error, Event, Fault, Result, Run, Version,
    bucket::Job,
    log::{logged, may_have_taken_effect},
    plan::Step,
    review::Task,
};

/// The most that one body takes of the run's memory for them, in KiB. Two pieces from the source fit in it.
const LARGEST_SHARE: u64 = 8 << 10;
const IS_PRIVATE: &str = "it comes back private, since its owner may have withdrawn it after the export";
const DROPPED_ID: &str =
    "it was copied, but under a new id, since Cobble keeps ids of up to 39 letters, digits and -._+/=";

/// The work on one key, across its attempts.
struct Work<'a> {
    job: &'a Job,
    bucket: &'a Arc<Bucket>,
    key: &'a str,
    /// What the run's progress has yet to count of it.
    uncounted: Mutex<Counts>,
    /// The versions that have been told of as unfit.
    unfit: Mutex<Vec<Origin>>,
    /// The step that has failed last, if it may have taken effect all the same.
    in_doubt: Mutex<Option<Box<Step>>>,
    /// That of the key's current version before the first attempt.
    first_top: Option<Origin>,
}

impl Run {
    pub(crate) async fn memory_for(&self, version: &Version) -> Option<SemaphorePermit<'_>> {
        self.body_memory.acquire_many(version.size.div_ceil(1024).min(LARGEST_SHARE) as u32).await.ok()
    }
}

impl Job {
    /// It takes little memory until its turn has come.
    pub(crate) async fn settle(&self, bucket: &Arc<Bucket>, task: &Task) -> Result<()> {
        let _turn = self.run.keys.acquire().await;
        Box::pin(self.settle_now(bucket, task)).await
    }

    async fn settle_now(&self, bucket: &Arc<Bucket>, task: &Task) -> Result<()> {
        let (key, is_stale) = (&task.key, AtomicBool::new(false));
        let work = Work {
            job: self,
            bucket,
            key,
            uncounted: task.counts().into(),
            unfit: Mutex::default(),
            in_doubt: Mutex::default(),
            first_top: task.top,
        };
        let attempt = || async {
            if !is_stale.swap(true, Relaxed) {
                return work.take_steps(task).await;
            }
            reached("import_planned_again");
            let held = self.held(Some(bucket), key).await?;
            let again = self.review(Some(bucket), key, (&task.offered, &held), true).await?;
            let is_needless = |step: &Step| !again.steps.contains(step) && again.events.is_empty();
            if let Some(step) = work.in_doubt.lock().take().filter(|step| is_needless(step)) {
                self.summary.lock().counts += step.counts();
            }
            work.take_steps(&again).await?;
            self.tell_all(again.events).await;
            Ok(())
        };
        self.run.reporter.patiently(attempt).await?;
        self.run.reporter.progress.lock().done += *work.uncounted.lock();
        Ok(())
    }
}

impl Work<'_> {
    async fn take_steps(&self, task: &Task) -> Result<()> {
        let is_done = self.take_all(task).await?;
        if task.steps.iter().any(Step::uncovers) || !(is_done || task.steps.is_empty()) {
            // What an earlier run has left on top stays in view, unless the newest version can never come.
            let newest = task.offered.first();
            let never_comes = newest.is_some_and(|it| self.unfit.lock().contains(&it.origin()));
            let is_new = |top: Origin| self.first_top.is_none_or(|it| it.fingerprint != top.fingerprint);
            let adjust = self.job.adjust_cover((self.bucket, self.key), newest, |top| never_comes || is_new(top));
            return match Box::pin(adjust).await {
                Err(Error::Cluster(Refusal::PreconditionFailed)) => Err(Refusal::Contended.into()),
                adjusted => adjusted,
            };
        }
        Ok(())
    }

    /// Takes all steps but those about covers. Says whether it has left none undone.
    async fn take_all(&self, task: &Task) -> Result<bool> {
        let (job, mut top) = (self.job, task.top);
        let mut is_done = self.unfit.lock().is_empty() && !task.events.iter().any(|it| matches!(it, Event::Skipped(_)));
        for (index, step) in task.steps.iter().enumerate().filter(|(_, step)| !step.uncovers()) {
            let origin = if let Step::Add { version, .. } = step { Some(version.origin()) } else { None };
            if origin.is_some_and(|it| self.unfit.lock().contains(&it)) {
                continue;
            } else if job.needs_consent(step) && !job.may_delete() {
                // What follows a version must not come before it.
                let rest = if origin.is_some() { &task.steps[index..] } else { &task.steps[index..=index] };
                job.withhold(self.key, rest).await;
                is_done = false;
                if origin.is_some() { break } else { continue }
            }
            let may_show_an_old_version = match step {
                Step::Add { version, .. } => !version.is_marker && Some(version) != task.offered.first(),
                Step::Remove(_) => !is_done,
                Step::Amend(..) | Step::PutBack { .. } => false,
            };
            if may_show_an_old_version {
                Box::pin(job.close_for_old_versions(self.bucket)).await?;
            }
            let skip =
                |error: Error| job.tell_all([Event::Skipped(job.subject_of(self.key, step, &error.to_string()))]);
            match self.take(step, top).await.inspect_err(|_| job.take_back(step)) {
                Ok(loss) => {
                    top = origin.or(top);
                    job.summary.lock().counts += step.counts();
                    let is_dropped = origin.is_some_and(|it| it.id == SourceId::Dropped);
                    for loss in [loss, is_dropped.then_some(DROPPED_ID)].into_iter().flatten() {
                        skip(Error::Refused(loss.into())).await;
                    }
                }
                Err(Error::Source(Fault::Gone)) => {}
                Err(Error::Cluster(Refusal::PreconditionFailed)) => return Err(Refusal::Contended.into()),
                Err(error @ (Error::Source(Fault::Unfit(_)) | Error::Cluster(Refusal::Locked(_)))) => {
                    self.unfit.lock().extend(origin);
                    is_done = false;
                    skip(error).await;
                }
                // A later run could not put this version beneath those that follow it.
                Err(
                    error @ (Error::Source(Fault::Refused(_) | Fault::Changed)
                    | Error::Cluster(Refusal::WouldLoseVersion)),
                ) => {
                    job.is_incomplete.store(true, Relaxed);
                    skip(error).await;
                    return Ok(false);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(is_done)
    }

    /// Gives what the version has lost on its way, if anything.
    async fn take(&self, step: &Step, follows: Option<Origin>) -> Result<Option<&'static str>> {
        let (Self { job, bucket, key, .. }, run) = (self, &self.job.run);
        match step {
            Step::Add { version, .. } => {
                let Version { modified, is_marker, .. } = *version;
                let arrival =
                    Arrival { origin: version.origin(), modified, began: None, etag: Etag::default(), follows };
                if !is_marker {
                    let (draft, mut body, _memory) = self.fetch(version).await?;
                    self.keep_private(step, &mut body.attributes).await;
                    let arrival = Arrival { etag: body.etag, began: body.began, ..arrival };
                    self.write(step, draft.commit_import(key, arrival, &body.attributes, body.parts)).await?;
                    return Ok(body.loss);
                } else if version.row.is_none() && !run.source.has(&job.name, key, version.id.as_deref()).await? {
                    return Err(Fault::Gone.into());
                }
                self.write(step, run.objects.import_marker(bucket, key, arrival)).await?;
            }
            Step::Amend(version, copy) => {
                let mut wanted = run.source.attributes(&job.name, key, version).await?;
                self.keep_private(step, &mut wanted).await;
                self.write(step, run.objects.amend_imported(bucket, key, **copy, &wanted)).await?;
            }
            Step::Remove(copy) => self.write(step, run.objects.remove_imported(bucket, key, **copy)).await?,
            Step::PutBack { version, over, deletes, mends_headers } => {
                let (draft, body, _memory) = Box::pin(self.fetch(version)).await?;
                let over =
                    Replacing { object: over.as_deref().copied(), may_erase: *deletes, with_headers: *mends_headers };
                let put_back = draft.put_back((key, over), body.etag, body.attributes, body.parts);
                self.write(step, Box::pin(put_back)).await?;
            }
        }
        Ok(None)
    }

    /// The future is boxed, or each layer around it would hold a copy.
    fn write<'a, T: Send + 'a>(
        &'a self,
        step: &'a Step,
        write: impl Future<Output = Result<T, Refusal>> + Send + 'a,
    ) -> impl Future<Output = Result<T, Refusal>> + 'a {
        logged((&self.job.run.objects, self.bucket, self.key), step, write.boxed()).inspect(|outcome| {
            *self.in_doubt.lock() = outcome.as_ref().is_err_and(may_have_taken_effect).then(|| step.clone().into());
        })
    }

    async fn keep_private(&self, step: &Step, attributes: &mut Attributes) {
        if self.job.terms.adds_privately && std::mem::replace(&mut attributes.acl, Acl::Private) != Acl::Private {
            self.job.tell_all([Event::Kept(self.job.subject_of(self.key, step, IS_PRIVATE))]).await;
        }
    }

    /// A draft that has the version's whole body, with the rest of what the source has told, and the memory that it takes.
    async fn fetch(&self, version: &Version) -> Result<(Draft, Body, Option<SemaphorePermit<'_>>)> {
        let run = &self.job.run;
        let memory = run.memory_for(version).await;
        let mut draft = run.objects.draft(self.bucket, self.key);
        if self.job.former().is_some() {
            draft.exempt_from_quotas();
        }
        draft.reserve(version.size).await?;
        let mut body = run.source.read(&self.job.name, self.key, version).await?;
        while let Some(piece) = body.pieces.try_next().await.or_else(|fault| run.request.judge(fault))? {
            draft.write(&piece).await?;
            let mut uncounted = self.uncounted.lock();
            let bytes = uncounted.bytes.min(piece.len() as u64);
            uncounted.bytes -= bytes;
            run.reporter.progress.lock().done.bytes += bytes;
        }
        Ok((draft, body, memory))
    }
}
