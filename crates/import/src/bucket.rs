//! One bucket: its **survey** lists both stores to the end and counts the work, and only then is anything changed.
//!
//! Invariant: no more is deleted than a complete survey has found gone, and not much without consent.

use std::{
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use cobble_cluster::bulk::in_bulk;
use cobble_objects::{
    Acl, Bucket, BucketSettings, Document, Former, Import, ImportStage, Setting, VersionId, Versioning,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;

use crate::{
    Counts, Error, Event, REMEMBERED, Result, Run, Settings, Subject, Summary,
    listing::{Pair, pairs},
    owners::Birth,
    plan::{Plan, Step, Terms, plan},
    review::Task,
};

/// Each review is a trip or two, which bulk work bundles.
const REVIEWS_AT_ONCE: usize = 1024;
const TASKS_AT_ONCE: usize = 256;
const NO_ACL: &str = "its ACL: it opens the bucket to others; give it that ACL here, or use `cobble bucket grant`";
const IS_GIVEN_UP: &str =
    "it has been deleted here, or another bucket has its name; name it to restore it all the same";
const LIFECYCLE: Setting = Setting::Document(Document::Lifecycle);

/// The work on one bucket.
pub(crate) struct Job {
    pub run: Arc<Run>,
    pub name: String,
    pub terms: Terms,
    settings: Settings,
    pub summary: Mutex<Summary>,
    /// Whether a later run, or another part, has more to bring.
    pub is_incomplete: AtomicBool,
    /// Until it has, the copying does not read traces before each step too. That takes two trips, and half of all calls.
    pub has_met_traces: AtomicBool,
    deletions_left: AtomicU64,
}

pub(crate) struct Survey {
    job: Arc<Job>,
    bucket: Option<Arc<Bucket>>,
    due: Counts,
    /// `None` if they were too many to remember.
    tasks: Option<Vec<Task>>,
    has_ambiguous_ids: bool,
    is_behind: bool,
}

/// Whether so many deletions need consent, in a bucket that holds so many imported versions.
fn is_much(deletions: u64, held: u64) -> bool {
    deletions > (held / 2).min(20).max(held / 10).min(1000)
}

fn name_of(setting: Setting) -> &'static str {
    match setting {
        Setting::Versioning => "versioning",
        Setting::Lock => "object lock",
        Setting::Quota => "quota",
        Setting::Document(Document::Cors) => "CORS rules",
        Setting::Document(Document::Lifecycle) => "lifecycle rules",
        Setting::Document(Document::Policy) => "policy",
        Setting::Document(Document::Tagging) => "tags",
        Setting::Document(Document::Website) => "website",
        Setting::Document(Document::PublicAccessBlock) => "public access block",
    }
}

impl Run {
    async fn give_up(&self, bucket: String, error: Error) {
        self.reporter.tell(Event::Skipped(Subject { bucket, cause: error.to_string(), ..Subject::default() })).await;
    }
}

impl Job {
    pub(crate) fn former(&self) -> Option<&Former> {
        self.settings.former.as_ref()
    }

    pub(crate) fn has_versions(&self) -> bool {
        self.settings.wanted.versioning.is_some()
    }

    pub(crate) fn subject(&self, key: &str, version: Option<String>, cause: &str) -> Subject {
        Subject { bucket: self.name.clone(), key: Some(key.into()), version, cause: cause.into() }
    }

    pub(crate) fn subject_of(&self, key: &str, step: &Step, cause: &str) -> Subject {
        let version = match step {
            Step::Add { version, .. } | Step::Amend(version, _) | Step::PutBack { version, .. } => version.id.clone(),
            Step::Remove(copy) => self.has_versions().then(|| copy.id().to_string()),
        };
        self.subject(key, version, cause)
    }

    pub(crate) async fn tell_all(&self, events: impl IntoIterator<Item = Event, IntoIter: Send>) {
        for event in events {
            self.run.reporter.tell(event).await;
        }
    }

    pub(crate) fn may_delete(&self) -> bool {
        self.deletions_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }

    /// For a step that has failed, and may be taken again.
    pub(crate) fn take_back(&self, step: &Step) {
        self.deletions_left.fetch_add(step.counts().deleted, Relaxed);
    }

    pub(crate) async fn withhold(&self, key: &str, step: &Step) {
        self.summary.lock().withheld += 1;
        self.tell_of_deletion(key, step).await;
    }

    async fn tell_of_deletion(&self, key: &str, step: &Step) {
        let cause =
            if self.terms.replaces { "the export's would take its place" } else { "it is gone from the source" };
        self.run.reporter.tell(Event::WouldDelete(self.subject_of(key, step, cause))).await;
    }

    /// A task for each key of this part that differs. `note` is shown every key.
    fn tasks<'a>(
        self: &'a Arc<Self>,
        (bucket, is_survey): (Option<&'a Arc<Bucket>>, bool),
        note: impl FnMut(&Pair) + Send + 'a,
    ) -> BoxStream<'a, Result<Task>> {
        let differs = move |Pair { key, offered, held }: &Pair| {
            let plan = held.as_ref().map(|held| plan(offered, held, self.terms));
            let is_ours = self.run.is_in_part(key);
            let adds = |plan: &Plan| plan.steps.iter().any(|step| matches!(step, Step::Add { .. }));
            self.is_incomplete.fetch_or(!is_ours && plan.as_ref().is_none_or(adds), Relaxed);
            ready(is_ours && plan != Some(Plan::default()))
        };
        let review = move |Pair { key, offered, held }| async move {
            let bucket = bucket.map(|it| &**it);
            let review = || async {
                let held = if let Some(held) = &held { held } else { &self.held(bucket, &key).await? };
                self.review(bucket, &key, (&offered, held), is_survey || self.has_met_traces.load(Relaxed)).await
            };
            let task = in_bulk(Box::pin(self.run.reporter.patiently(review))).await?;
            self.tell_all(task.events.clone()).await;
            Ok(task)
        };
        let pairs = pairs(self, bucket.cloned()).inspect_ok(note);
        pairs.try_filter(differs).map_ok(review).try_buffer_unordered(REVIEWS_AT_ONCE).boxed()
    }

    /// Those that differ here, and are not the bucket's own.
    fn due_settings(&self, bucket: Option<&Bucket>) -> Vec<Setting> {
        let unset = BucketSettings::default();
        let differs = |it: &Setting| it.differs(bucket.map_or(&unset, |it| &it.settings), &self.settings.wanted);
        self.settings
            .known
            .iter()
            .copied()
            .filter(differs)
            .filter(|&it| !bucket.is_some_and(|of| of.has_own(it)))
            .collect()
    }

    fn about_setting(&self, setting: Setting, cause: &str) -> Subject {
        Subject { bucket: self.name.clone(), cause: format!("its {}: {cause}", name_of(setting)), ..Subject::default() }
    }

    async fn set(&self, bucket: Arc<Bucket>, is_meant: impl Fn(Setting) -> bool) -> Result<Arc<Bucket>> {
        let (run, Settings { wanted, known, .. }) = (&self.run, &self.settings);
        let is_noted = |it: Setting| !bucket.has_own(it) && !it.differs(&bucket.settings, wanted);
        let settings = Vec::from_iter(known.iter().copied().filter(|&it| is_meant(it) && !is_noted(it)));
        if settings.is_empty() {
            return Ok(bucket);
        }
        let due = self.due_settings(Some(&bucket)).into_iter().filter(|it| settings.contains(it));
        let names = Vec::from_iter(due.map(|it| name_of(it).to_owned()));
        let set = || async { Ok(run.objects.import_settings(&bucket, &settings, wanted).await?) };
        run.reporter.patiently(set).await.inspect(|_| self.summary.lock().settings.extend(names))
    }
}

impl Survey {
    pub(crate) async fn take(run: Arc<Run>, name: String) -> Option<Self> {
        match Self::try_to_take(run.clone(), name.clone()).await {
            Ok(survey) => Some(survey),
            Err(error) => {
                run.give_up(name, error).await;
                None
            }
        }
    }

    async fn try_to_take(run: Arc<Run>, name: String) -> Result<Self> {
        let mut settings = run.source.settings(&name).await?;
        let mut bucket = run.find(&name, settings.former.as_ref()).await?;
        if let Some(former) = settings.former.as_ref().filter(|_| run.request.buckets.is_empty() && !run.request.again)
            && run.reporter.patiently(|| async { Ok(run.objects.has_given_up(former).await?) }).await?
        {
            return Err(Error::Refused(IS_GIVEN_UP.into()));
        }
        let (mut left_alone, mut rights) = (Vec::new(), Vec::new());
        match settings.former.as_ref().zip(bucket.clone()) {
            _ if run.request.replaces => settings.known.clear(),
            // It comes first, since the rest may take days, or fail.
            Some((former, here)) if former.has_its_copy_in(&here) => {
                let close =
                    || async { Ok(run.objects.close_like(former, here.clone(), run.request.is_dry_run).await?) };
                let (closed, wider) = Box::pin(run.reporter.patiently(close)).await?;
                let verb = if run.request.is_dry_run { "would close" } else { "closed" };
                rights.extend((!wider.is_empty()).then(|| format!("{verb} it as in the export: {}", wider.join(", "))));
                bucket = Some(closed);
            }
            // Its owner may have removed a policy or a rule since the export, which nothing here would show.
            Some(_) => {
                let holds_versions = |it: &Setting| [Setting::Versioning, Setting::Lock].contains(it);
                (settings.known, left_alone) = settings.known.iter().partition(|it| holds_versions(it));
            }
            None => {}
        }
        let followed = bucket.as_ref().and_then(|it| it.import.as_ref()).map_or(0, |it| it.source);
        let has_other_source = ![0, run.source.identity()].contains(&followed);
        if bucket.is_none() {
            rights = run.birth_of(&name, settings.former.as_ref()).await?.words;
        }
        let summary =
            Summary { bucket: name.clone(), is_new: bucket.is_none(), has_other_source, rights, ..Summary::default() };
        let terms = Terms {
            has_locks: settings.wanted.lock.is_some(),
            has_other_source,
            replaces: run.request.replaces,
            keeps_versions: bucket.as_ref().is_some_and(|it| it.versioning() == Some(Versioning::Enabled)),
        };
        let (is_incomplete, (has_met_traces, deletions_left)) =
            ((!run.request.only.is_empty()).into(), Default::default());
        let job = Arc::new(Job {
            run,
            name,
            terms,
            settings,
            summary: summary.into(),
            is_incomplete,
            has_met_traces,
            deletions_left,
        });
        let (job, run) = (&job, &job.run);

        for (setting, cause) in &job.settings.skipped {
            run.reporter.tell(Event::Skipped(job.about_setting(*setting, cause))).await;
        }
        let here = bucket.as_ref().map(|it| &it.settings);
        let lacks_acl = job.settings.wanted.acl > here.map_or(Acl::Private, |it| it.acl)
            || (job.settings.has_grants && here.is_none_or(|it| it.grants.is_empty()));
        if lacks_acl && job.former().is_none() {
            run.give_up(job.name.clone(), Error::Refused(NO_ACL.into())).await;
        }
        if let Some(cause) = &job.settings.unread_acl {
            run.give_up(job.name.clone(), Error::Refused(format!("its ACL: {cause}"))).await;
        }
        let own = job.settings.known.iter().copied().filter(|&it| bucket.as_ref().is_some_and(|of| of.has_own(it)));
        for setting in left_alone.into_iter().chain(own).collect::<Vec<_>>() {
            if here.is_some_and(|it| setting.differs(it, &job.settings.wanted)) {
                run.reporter.tell(Event::Kept(job.about_setting(setting, "changed here"))).await;
            }
        }

        let (mut has_ambiguous_ids, mut is_behind) = (false, false);
        let note = |Pair { key, offered, held }: &Pair| {
            let looks_like_ours = |id: &String| matches!(id.parse(), Ok(VersionId::Numbered(_)));
            has_ambiguous_ids |= offered.iter().flat_map(|it| &it.id).any(looks_like_ours);
            run.reporter.progress.lock().listed += offered.len() as u64;
            let imported = held.iter().flatten().filter(|it| it.origin.is_some() && run.is_in_part(key));
            job.summary.lock().held += imported.count() as u64;
        };
        let (mut due, mut remembered) = (Counts::default(), Some(Vec::new()));
        let mut tasks = job.tasks((bucket.as_ref(), true), note);
        while let Some(task) = tasks.try_next().await? {
            for step in task.steps.iter().filter(|step| run.request.is_dry_run && step.counts().deleted > 0) {
                job.tell_of_deletion(&task.key, step).await;
            }
            is_behind |= task.is_behind;
            due += task.counts();
            run.reporter.progress.lock().due += task.counts();
            if let Some(all) = remembered.as_mut().filter(|_| !task.steps.is_empty() && !run.request.is_dry_run) {
                let fits = run.remembered.fetch_add(task.weight(), Relaxed) < REMEMBERED.get();
                all.push(task);
                remembered.take_if(|_| !fits).inspect(|all| forget(run, all));
            }
        }
        drop(tasks);
        Ok(Self { job: job.clone(), bucket, due, tasks: remembered, has_ambiguous_ids, is_behind })
    }

    fn import(&self) -> Option<&Import> {
        self.bucket.as_ref()?.import.as_ref()
    }

    /// Once it has been needed, the bucket's growth does not make it needless.
    fn lacks_consent(&self) -> bool {
        let (request, deletions) = (&self.job.run.request, self.due.deleted);
        let is_needed = request.replaces
            || self.job.terms.has_other_source
            || self.import().is_some_and(|it| it.awaits_consent)
            || is_much(deletions, self.job.summary.lock().held);
        is_needed
            && !request.deletes_freely
            && deletions > request.agreed_deletions.get(&self.job.name).copied().unwrap_or(0)
    }

    pub(crate) async fn carry_out(self) {
        let (job, withheld) = (&self.job, if self.lacks_consent() { self.due.deleted } else { 0 });
        job.deletions_left.store(self.due.deleted - withheld, Relaxed);
        if job.run.request.is_dry_run {
            let mut summary = job.summary.lock();
            summary.settings =
                job.due_settings(self.bucket.as_deref()).into_iter().map(|it| name_of(it).into()).collect();
            (summary.counts, summary.withheld) = (self.due, withheld);
        } else if let Err(error) = self.copy().await {
            job.run.give_up(job.name.clone(), error).await;
        }
        self.tasks.inspect(|all| forget(&job.run, all));
        let summary = job.summary.lock().clone();
        job.run.reporter.tell(Event::Bucket(summary)).await;
    }

    async fn copy(&self) -> Result<()> {
        let (job, run, lacks_consent) = (&self.job, &self.job.run, self.lacks_consent());
        if let Some(bucket) = self.bucket.as_ref().filter(|_| run.request.replaces) {
            return Box::pin(self.settle_all(bucket)).await;
        }
        let is_partial = run.request.part.is_some() || !run.request.only.is_empty();
        let note = |import: &mut Import| {
            import.has_ambiguous_ids |= self.has_ambiguous_ids;
            // A part cannot tell what the others lack.
            import.awaits_consent = lacks_consent || (import.awaits_consent && is_partial);
            if !job.terms.has_other_source || !(self.is_behind || lacks_consent) {
                import.source = run.source.identity();
            }
        };
        let mut noted = self.import().cloned();
        noted.iter_mut().for_each(note);
        let is_open = self.import().is_some_and(|it| it.stage == ImportStage::Open && Some(it) == noted.as_ref());
        if is_open && self.due.steps() == 0 && job.due_settings(self.bucket.as_deref()).is_empty() {
            return Ok(());
        }
        let open = || async { Ok(run.objects.open_import(&*self.make().await?, run.request.again, note).await?) };
        let opened = run.reporter.patiently(open).await?;
        // A new quota could refuse what the source holds, and new rules would judge half of a key's versions. But old ones
        // must not stay in force once the source has changed them.
        let is_late = |setting: Setting| {
            [Setting::Quota, LIFECYCLE].contains(&setting)
                && !setting.differs(&opened.settings, &BucketSettings::default())
        };
        let bucket = job.set(opened.clone(), |it| !is_late(it)).await?;
        self.settle_all(&bucket).await?;
        let waits = job.is_incomplete.load(Relaxed) && job.due_settings(Some(&bucket)).contains(&LIFECYCLE);
        job.summary.lock().lifecycle_waits = waits;
        job.set(bucket, |it| is_late(it) && !(waits && it == LIFECYCLE)).await.map(drop)
    }

    /// The bucket, which it makes if need be.
    async fn make(&self) -> Result<Arc<Bucket>> {
        let (job, run) = (&self.job, &self.job.run);
        let bucket = match run.find(&job.name, job.former()).await? {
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

fn forget(run: &Run, tasks: &[Task]) {
    run.remembered.fetch_sub(tasks.iter().map(Task::weight).sum(), Relaxed);
}

#[test]
fn much_is_more_than_half_of_a_small_bucket_a_tenth_of_a_larger_one_or_a_thousand() {
    let most = |held| (0..).take_while(|&deletions| !is_much(deletions, held)).last();
    assert_eq!([1, 10, 100, 5000, 1_000_000].map(most), [0, 5, 20, 500, 1000].map(Some));
}
