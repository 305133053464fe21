//! One bucket: its **survey** lists both stores to the end and counts the work, and only then is anything changed.
//!
//! Invariant: no more is deleted than a complete survey has found gone, and not much without consent.

use std::{
    collections::BTreeSet,
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use cobble_cluster::bulk::in_bulk;
use cobble_objects::{Acl, Bucket, Former, Setting, VersionId, Versioning};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    Counts, Error, Event, REMEMBERED, Result, Run, Settings, Subject, Summary,
    listing::{Pair, pairs},
    plan::{Plan, Step, Terms, plan},
    review::Task,
    settings::{LIFECYCLE, POLICY, spell_policy_like},
    tie::{AsksFor, Evidence, Tie, lacks_versions},
};

/// Each review is a trip or two, which bulk work bundles.
const REVIEWS_AT_ONCE: usize = 1024;
const NO_ACL: &str = "its ACL: it opens the bucket to others; give it that ACL here, or use `cobble bucket grant`";
const IS_GIVEN_UP: &str =
    "it has been deleted here, or another bucket has its name; name it to restore it all the same";

/// The work on one bucket.
pub(crate) struct Job {
    pub run: Arc<Run>,
    pub name: String,
    pub terms: Terms,
    pub settings: Settings,
    pub summary: Mutex<Summary>,
    /// Whether a later run, or another part, has more to bring.
    pub is_incomplete: AtomicBool,
    /// Until it has, the copying does not read traces before each step too. That takes two trips, and half of all calls.
    pub has_met_traces: AtomicBool,
    /// How many more steps it may take of those that need consent.
    pub deletions_left: AtomicU64,
    /// Whether those are all that do more than add, and not only deletions.
    pub is_wary: AtomicBool,
    pub may_configure: AtomicBool,
    /// The bucket's record, once it has been closed amid the copying.
    pub closed: OnceCell<Arc<Bucket>>,
}

pub(crate) struct Survey {
    pub job: Arc<Job>,
    pub bucket: Option<Arc<Bucket>>,
    pub due: Counts,
    /// `None` if they were too many to remember.
    pub tasks: Option<Vec<Task>>,
    pub has_ambiguous_ids: bool,
    pub is_behind: bool,
    pub has_steps: bool,
    /// How many of the steps do more than add.
    pub displacing: u64,
    /// What an earlier run of the export had closed, and is open here.
    pub wider: Vec<&'static str>,
    pub asks: AsksFor,
}

type Closed = (Arc<Bucket>, Vec<&'static str>);

impl Run {
    pub(crate) async fn give_up(&self, bucket: String, error: Error) {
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

    pub(crate) fn needs_consent(&self, step: &Step) -> bool {
        if self.is_wary.load(Relaxed) { step.does_more_than_add() } else { step.counts().deleted > 0 }
    }

    /// For a step that has failed, and may be taken again.
    pub(crate) fn take_back(&self, step: &Step) {
        self.deletions_left.fetch_add(self.needs_consent(step).into(), Relaxed);
    }

    pub(crate) async fn withhold(&self, key: &str, steps: &[Step]) {
        self.is_incomplete.store(true, Relaxed);
        for step in steps.iter().filter(|step| self.needs_consent(step)) {
            self.summary.lock().withheld += 1;
            self.tell_of_deletion(key, step).await;
        }
    }

    pub(crate) async fn tell_of_deletion(&self, key: &str, step: &Step) {
        let cause = match step {
            Step::PutBack { .. } => "the export's would take its place",
            Step::Amend(..) => "the source's tags, ACL and lock would take the place of its own",
            Step::Add { deletes: false, .. } => "the source's would take its place",
            Step::Add { .. } | Step::Remove(_) => "it is gone from the source",
        };
        self.run.reporter.tell(Event::WouldDelete(self.subject_of(key, step, cause))).await;
    }

    /// A task for each key of this part that differs. `note` is shown every key.
    pub(crate) fn tasks<'a>(
        self: &'a Arc<Self>,
        (bucket, is_survey): (Option<&'a Arc<Bucket>>, bool),
        note: impl FnMut(&Pair) + Send + 'a,
    ) -> BoxStream<'a, Result<Task>> {
        let differs = move |Pair { key, offered, held }: &Pair| {
            let plan = held.as_ref().map(|held| plan(offered, held, self.terms));
            let is_ours = self.run.is_in_part(key);
            self.is_incomplete.fetch_or(!is_ours && plan.as_ref().is_none_or(|it| !it.steps.is_empty()), Relaxed);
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

    /// Takes from a restored bucket what the export's did not allow. Gives its record, and the names of what has been wider.
    pub(crate) async fn close_like(run: &Run, former: &Former, copy: Arc<Bucket>, is_dry_run: bool) -> Result<Closed> {
        let close = || async { Ok(run.objects.close_like(former, copy.clone(), is_dry_run).await?) };
        Box::pin(run.reporter.patiently(close)).await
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
        let (mut left_alone, mut rights, mut wider) = (Vec::new(), Vec::new(), Vec::new());
        let tie = bucket.as_ref().map_or(Tie::Follows, |it| run.tie_of(it, settings.former.as_ref()));
        if let Some(here) = &bucket {
            spell_policy_like(&mut settings.wanted, &here.settings);
            left_alone = Box::pin(run.leave_alone(here, &mut settings)).await?;
        }
        let copy = settings.former.as_ref().zip(bucket.clone()).filter(|(former, here)| former.has_its_copy_in(here));
        let mut seen = Evidence { shares: copy.is_some(), is_export: settings.former.is_some(), ..Evidence::default() };
        let has_consent = run.request.deletes_freely || run.request.agreed_deletions.contains_key(&name);
        let adds_privately =
            seen.is_export && bucket.is_some() && (copy.is_none() || (tie == Tie::Ahead && !has_consent));
        // It comes first, since the rest may take days, or fail.
        if let Some((former, here)) = copy.filter(|_| !settings.known.is_empty()) {
            let (closed, names) =
                Job::close_like(&run, former, here, run.request.is_dry_run || tie == Tie::Ahead).await?;
            bucket = Some(closed);
            if tie == Tie::Ahead {
                wider = names;
            } else if !names.is_empty() {
                let verb = if run.request.is_dry_run { "would close" } else { "closed" };
                rights.push(format!("{verb} it as in the export: {}", names.join(", ")));
            }
        }
        let has_other_source = tie == Tie::Elsewhere;
        if let Some(here) = bucket.as_ref().filter(|_| has_other_source && !seen.is_export) {
            let look = || async { Ok(run.objects.has_lost_traces(here).await?) };
            seen.has_lost_traces = Box::pin(run.reporter.patiently(look)).await?;
        }
        if bucket.is_none() {
            rights = run.birth_of(&name, settings.former.as_ref()).await?.words;
        }
        if bucket.as_ref().is_none_or(|it| !it.has_own(POLICY) && POLICY.differs(&it.settings, &settings.wanted)) {
            rights.extend(settings.losses.iter().map(|loss| format!("in its policy, {loss}")));
        }
        let summary =
            Summary { bucket: name.clone(), is_new: bucket.is_none(), has_other_source, rights, ..Summary::default() };
        let terms = Terms {
            has_locks: settings.wanted.lock.is_some(),
            tie,
            adds_privately,
            replaces: run.request.replaces,
            keeps_versions: bucket.as_ref().is_some_and(|it| it.versioning() == Some(Versioning::Enabled)),
        };
        let (has_met_traces, deletions_left, is_wary, may_configure, closed) = Default::default();
        let is_incomplete = (!run.request.only.is_empty()).into();
        let job = Arc::new(Job {
            run,
            name,
            terms,
            settings,
            summary: summary.into(),
            is_incomplete,
            has_met_traces,
            deletions_left,
            is_wary,
            may_configure,
            closed,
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
            job.summary.lock().overdue += u64::from(offered.first().is_some_and(|it| job.is_overdue(key, it)));
            seen.has_members_objects |= held.iter().flatten().any(|it| it.origin.is_none());
            if has_other_source && !seen.shares {
                // Two stores may count their ids alike, so the date must agree too.
                let theirs = BTreeSet::from_iter(offered.iter().map(|it| (it.origin().fingerprint, it.modified)));
                let is_theirs = |it: &cobble_objects::Summary| {
                    it.origin.is_some_and(|of| theirs.contains(&(of.fingerprint, it.modified)))
                };
                seen.shares = held.iter().flatten().any(is_theirs);
            }
        };
        let (mut due, mut remembered, mut has_steps, mut displacing) = (Counts::default(), Some(Vec::new()), false, 0);
        let mut tasks = job.tasks((bucket.as_ref(), true), note);
        while let Some(task) = tasks.try_next().await? {
            for step in task.steps.iter().filter(|step| run.request.is_dry_run && step.counts().deleted > 0) {
                job.tell_of_deletion(&task.key, step).await;
            }
            is_behind |= task.is_behind;
            has_steps |= !task.steps.is_empty();
            displacing += task.steps.iter().filter(|step| step.does_more_than_add()).count() as u64;
            due += task.counts();
            run.reporter.progress.lock().due += task.counts();
            if let Some(all) = remembered.as_mut().filter(|_| !task.steps.is_empty() && !run.request.is_dry_run) {
                let fits = run.remembered.fetch_add(task.weight(), Relaxed) < REMEMBERED.get();
                all.push(task);
                remembered.take_if(|_| !fits).inspect(|all| forget(run, all));
            }
        }
        drop(tasks);
        // An old copy of the store has old settings too.
        job.is_incomplete.fetch_or(is_behind, Relaxed);
        seen.would_bind =
            job.due_settings(bucket.as_deref()).iter().any(|it| [POLICY, LIFECYCLE, Setting::Lock].contains(it));
        seen.lacks_versions = bucket.as_ref().is_some_and(|it| lacks_versions(it, &job.settings));
        let asks = if run.request.replaces { AsksFor::Deletions } else { tie.asks(seen) };
        let (job, tasks) = (job.clone(), remembered);
        Ok(Self { job, bucket, due, tasks, has_ambiguous_ids, is_behind, has_steps, displacing, wider, asks })
    }
}

pub(crate) fn forget(run: &Run, tasks: &[Task]) {
    run.remembered.fetch_sub(tasks.iter().map(Task::weight).sum(), Relaxed);
}
