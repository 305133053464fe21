//! What follows a survey: whether its changes have consent, and the changes themselves.

use std::{
    future::ready,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cobble_objects::{Bucket, Import, ImportStage};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::{
    Error, Event, Result,
    bucket::{Job, Survey, forget},
    owners::Birth,
    plan::Step,
    review::Task,
    settings::name_of,
    tie::{AsksFor, Tie},
};

const TASKS_AT_ONCE: usize = 256;
const WAS_MADE: &str = "a bucket of this name has been made here since the run began; run the import again";

/// Whether so many deletions need consent, in a bucket that holds so many imported versions.
fn is_much(deletions: u64, held: u64) -> bool {
    deletions > (held / 2).min(20).max(held / 10).min(1000)
}

impl Survey {
    fn import(&self) -> Option<&Import> {
        self.bucket.as_ref()?.import.as_ref()
    }

    fn names_of_due_settings(&self) -> Vec<&'static str> {
        self.job.due_settings(self.bucket.as_deref()).into_iter().map(name_of).chain(self.wider.clone()).collect()
    }

    /// How many changes need consent, and have none.
    fn withheld(&self) -> u64 {
        let (request, settings) = (&self.job.run.request, self.names_of_due_settings().len() as u64);
        // Once it has been needed, the bucket's growth does not make it needless.
        let was_needed = self.import().is_some_and(|it| it.awaits_consent);
        let changes = match self.asks {
            AsksFor::ManyDeletions if !was_needed && !is_much(self.due.deleted, self.job.summary.lock().held) => 0,
            AsksFor::ManyDeletions | AsksFor::Deletions => self.due.deleted,
            AsksFor::MoreThanAdding(_) => self.displacing + settings,
            AsksFor::Anything(_) => self.due.steps() + settings,
        };
        let agreed = request.agreed_deletions.get(&self.job.name).copied().unwrap_or(0);
        if request.deletes_freely || changes <= agreed { 0 } else { changes }
    }

    /// Why the bucket does not follow the source, and what the run would do there with consent.
    fn doubt(&self) -> Option<String> {
        let (why, copies) = match self.asks {
            AsksFor::MoreThanAdding(why) => (why, 0),
            AsksFor::Anything(why) => (why, self.due.copied),
            AsksFor::ManyDeletions | AsksFor::Deletions => return None,
        };
        let settings = self.names_of_due_settings().join(", ");
        let changes = [
            (copies > 0).then(|| format!("copy {copies} into it")),
            (self.displacing > 0).then(|| format!("replace, change or delete {} of its objects", self.displacing)),
            (!settings.is_empty()).then(|| format!("set its {settings}")),
        ];
        Some(format!("{why}, and this run would {}", Vec::from_iter(changes.into_iter().flatten()).join(" and ")))
    }

    pub(crate) async fn carry_out(self) {
        let (job, withheld, doubt) = (&self.job, self.withheld(), self.doubt());
        let agreed = if doubt.is_some() { self.displacing } else { self.due.deleted };
        job.deletions_left.store(if withheld > 0 { 0 } else { agreed }, Relaxed);
        job.is_wary.store(doubt.is_some(), Relaxed);
        job.may_configure.store(withheld == 0 || doubt.is_none(), Relaxed);
        let is_barred = withheld > 0 && matches!(self.asks, AsksFor::Anything(_));
        if job.run.request.is_dry_run {
            let mut summary = job.summary.lock();
            summary.settings = self.names_of_due_settings().into_iter().map(Into::into).collect();
            summary.counts = self.due;
        }
        let done = match job.run.request.is_dry_run || is_barred {
            true => self.name_the_displaced().await,
            false => self.copy(withheld > 0).await,
        };
        if let Err(error) = done {
            job.run.give_up(job.name.clone(), error).await;
        }
        self.tasks.inspect(|all| forget(&job.run, all));
        let mut summary = job.summary.lock().clone();
        (summary.withheld, summary.doubt) = (summary.withheld.max(withheld), doubt.filter(|_| withheld > 0));
        job.run.reporter.tell(Event::Bucket(summary)).await;
    }

    /// For a run that changes nothing in a bucket that does not follow its source.
    async fn name_the_displaced(&self) -> Result<()> {
        let job = &self.job;
        if job.is_wary.load(Relaxed) && self.displacing > 0 {
            // A dry run's survey has named the deletions.
            let is_named = |step: &Step| job.run.request.is_dry_run && step.counts().deleted > 0;
            let mut tasks = job.tasks((self.bucket.as_ref(), true), |_| {});
            while let Some(task) = tasks.try_next().await? {
                for step in task.steps.iter().filter(|step| step.does_more_than_add() && !is_named(step)) {
                    job.tell_of_deletion(&task.key, step).await;
                }
            }
        }
        Ok(())
    }

    /// Whether the bucket follows this source from now on.
    fn changes_source(&self, lacks_consent: bool, is_partial: bool) -> bool {
        match self.job.terms.tie {
            Tie::Follows | Tie::Members => true,
            Tie::Original => self.import().is_none_or(|it| it.source == 0),
            Tie::Elsewhere => !self.is_behind && !lacks_consent,
            Tie::Ahead => !lacks_consent && !is_partial && self.displacing > 0,
        }
    }

    async fn copy(&self, lacks_consent: bool) -> Result<()> {
        let (job, run) = (&self.job, &self.job.run);
        if let Some(bucket) = self.bucket.as_ref().filter(|_| run.request.replaces) {
            return Box::pin(self.settle_all(bucket)).await;
        }
        let is_partial = run.request.part.is_some() || !run.request.only.is_empty();
        let note = |import: &mut Import| {
            import.has_ambiguous_ids |= self.has_ambiguous_ids;
            if !job.is_wary.load(Relaxed) && job.terms.tie != Tie::Original {
                // A part cannot tell what the others lack.
                import.awaits_consent = lacks_consent || (import.awaits_consent && is_partial);
            }
            if self.changes_source(lacks_consent, is_partial) {
                import.source = run.mark();
            }
        };
        let mut noted = self.import().cloned();
        noted.iter_mut().for_each(note);
        let is_open = self.import().is_some_and(|it| it.stage == ImportStage::Open && Some(it) == noted.as_ref());
        if is_open && !self.has_steps && self.names_of_due_settings().is_empty() {
            return Ok(());
        }
        let open = || async { Ok(run.objects.open_import(&*self.make().await?, run.request.again, note).await?) };
        let first = run.reporter.patiently(open).await?;
        if job.terms.tie != Tie::Original && job.former().is_some_and(|it| it.record.import.is_some()) {
            let note = || async { Ok(run.objects.note_lost_traces(&first).await?) };
            Box::pin(run.reporter.patiently(note)).await?;
        }
        if !job.may_configure.load(Relaxed) {
            return self.settle_all(&first).await;
        }
        if let Some(former) = job.former().filter(|_| !self.wider.is_empty()) {
            Job::close_like(run, former, first.clone(), false).await?;
        }
        let note_changes = |now: &Arc<Bucket>| {
            let changed = job.settings.known.iter().filter(|it| it.differs(&first.settings, &now.settings));
            let names = changed.map(|&it| name_of(it)).chain(self.wider.clone());
            job.summary.lock().settings = names.map(Into::into).collect();
        };
        let closed = Box::pin(job.close(&first)).await.inspect(note_changes)?;
        self.settle_all(&closed).await?;
        Box::pin(job.open(&closed)).await.inspect(note_changes).map(drop)
    }

    /// The bucket, which it makes if need be.
    async fn make(&self) -> Result<Arc<Bucket>> {
        let (job, run) = (&self.job, &self.job.run);
        let bucket = match run.find(&job.name, job.former()).await? {
            Some(bucket) if self.bucket.is_none() && !run.is_made_for(&bucket, job.former()) => {
                return Err(Error::Refused(WAS_MADE.into()));
            }
            Some(bucket) => bucket,
            None => {
                let Birth { owner, mut new, .. } = run.birth_of(&job.name, job.former()).await?;
                (new.settings.versioning, new.settings.lock) =
                    (job.settings.wanted.versioning, job.settings.wanted.lock);
                run.objects.create_bucket(&job.name, &owner, new).await?
            }
        };
        if let Some(former) = job.former().filter(|_| bucket.import_stage() < Some(ImportStage::Open)) {
            for host in run.objects.take_the_place_of(former, &bucket).await? {
                run.give_up(job.name.clone(), Error::Refused(format!("its domain {host}: another bucket has it here")))
                    .await;
            }
        }
        Ok(bucket)
    }

    async fn settle_all(&self, bucket: &Arc<Bucket>) -> Result<()> {
        let (job, stopped) = (&self.job, Arc::new(Mutex::new(None)));
        // `work_off` passes on only the cluster's errors, and would repeat some.
        let stop = |stopped: &Mutex<Option<Error>>, error| {
            stopped.lock().get_or_insert(error);
            cobble_objects::Error::Contended
        };
        let tasks = match &self.tasks {
            Some(tasks) => stream::iter(tasks).map(|task| Ok(task.clone())).boxed(),
            None => job.tasks((Some(bucket), false), |_| {}).try_filter(|task| ready(!task.steps.is_empty())).boxed(),
        };
        let give_all = async |feed: cobble_objects::Feed<Task>| {
            let mut chunks = tasks.try_ready_chunks(TASKS_AT_ONCE);
            while let Some(chunk) = chunks.try_next().await.map_err(|error| stop(&stopped, error.1))?
                && feed.give(chunk, |task| task.counts().bytes).await
            {}
            Ok(())
        };
        let settle_batch = |_, batch: Arc<[Task]>| {
            let (job, bucket, stopped) = (job.clone(), bucket.clone(), stopped.clone());
            async move {
                let settled = futures::future::try_join_all(batch.iter().map(|task| job.settle(&bucket, task)));
                settled.await.map(drop).map_err(|error| stop(&stopped, error))
            }
        };
        let worked = job.run.objects.work_off(give_all, settle_batch).await;
        worked.map_err(|error| stopped.lock().take().unwrap_or(error.into()))
    }
}

#[test]
fn much_is_more_than_half_of_a_small_bucket_a_tenth_of_a_larger_one_or_a_thousand() {
    let most = |held| (0..).take_while(|&deletions| !is_much(deletions, held)).last();
    assert_eq!([1, 10, 100, 5000, 1_000_000].map(most), [0, 5, 20, 500, 1000].map(Some));
}
