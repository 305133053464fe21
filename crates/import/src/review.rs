//! Turns a key's plan into a task, by asking what no listing shows: traces here, and the source about each version that seems
//! to be gone or changed. It changes nothing, so a dry run shows just what a run would do.
//!
//! Invariant: the source is asked after the key was read here, and a step then replaces only what was read. So a stale
//! listing, or a stalled importer, never undoes what another run has brought. Each difference ends as a step or as an event.

use std::{borrow::Cow, collections::BTreeSet, sync::atomic::Ordering::Relaxed};

use cobble_model::mutation::rule;
use cobble_objects::{Acl, Bucket, Origin, SourceId, Summary, VersionId, is_fit_key};

use crate::{
    Counts, Error, Event, Fault, Result, Version,
    bucket::Job,
    doubts::UNLISTED,
    listing::MAX_VERSIONS,
    plan::{Step, erases_a_version, plan},
    tie::Tie,
};

/// So often a key is listed anew while the source has versions of it that each listing lacks.
const LISTINGS_OF_A_KEY: usize = 4;
const UNFIT_KEY: &str =
    "Cobble takes no key that has a control character, or over 1,024 bytes; rename it in the source";
const TOO_LATE: &str = "a newer version has been imported already, and none can be put beneath it";
const NO_ID: &str = "the source no longer lists it, but cannot be asked for it without its old id; delete it by hand";
const MEMBERS: &str = "a member has written, changed or deleted it here";
const MARKED: &str = "a member has deleted it here; --replace brings it back";
const SET_BACK: &str = "it is older here, perhaps since `accept-loss`; --replace with --only brings the export's back";
const SHUT_OUT: &str = "a member has changed it here before all its versions had come; get those with --as and --only";
const EXPIRED: &str = "a lifecycle rule has deleted it here";

/// What there is to do for one key.
#[derive(Clone, Default)]
pub(crate) struct Task {
    pub key: String,
    pub offered: Vec<Version>,
    /// That of the key's current version.
    pub top: Option<Origin>,
    pub steps: Vec<Step>,
    /// About what gets no step.
    pub events: Vec<Event>,
    /// Whether the source lacks something newer that is here, as an old copy of it would.
    pub is_behind: bool,
    /// Whether the source has a version that its listing lacks.
    is_short: bool,
}

impl Task {
    /// Roughly what it takes in memory. A step has a copy of its version.
    pub(crate) fn weight(&self) -> usize {
        let versions = self.offered.iter().map(Version::weight).sum::<usize>();
        size_of::<Self>() + self.key.len() + 2 * versions + self.steps.len() * size_of::<Summary>()
    }

    pub(crate) fn counts(&self) -> Counts {
        let mut counts = Counts::default();
        self.steps.iter().for_each(|step| counts += step.counts());
        counts
    }
}

impl Job {
    /// The versions of a key as they are now, or as many as make it too long.
    pub(crate) async fn held(&self, bucket: Option<&Bucket>, key: &str) -> Result<Vec<Summary>> {
        let Some(bucket) = bucket.filter(|_| is_fit_key(key)) else { return Ok(Vec::new()) };
        Ok(self.run.objects.versions_of(bucket, key, MAX_VERSIONS + 1, |_| true).await?)
    }

    /// Unless it `reads_traces`, it leaves them to each step's last look, which refuses the step.
    pub(crate) async fn review(
        &self,
        bucket: Option<&Bucket>,
        key: &str,
        (offered, held): (&[Version], &[Summary]),
        reads_traces: bool,
    ) -> Result<Task> {
        let (mut offered, mut listings) = (Cow::Borrowed(offered), 0);
        let fault = loop {
            let task = self.review_as_listed(bucket, key, (&offered, held), reads_traces).await?;
            if !task.is_short || !rule("import_tells_of_an_unlisted_key") {
                return Ok(task);
            }
            // The key may only have been written since it was listed.
            listings += 1;
            match Box::pin(self.list_key(key)).await {
                Ok(_) if listings > LISTINGS_OF_A_KEY => break Fault::Changed,
                Ok(again) if again == *offered && listings > 1 => break Fault::Refused(UNLISTED.into()),
                Ok(again) => offered = again.into(),
                Err(fault @ Fault::Unreachable(_)) => return Err(Error::Source(fault)),
                Err(fault) => break fault,
            }
        };
        let events = vec![self.unknown(self.subject(key, None, &fault.to_string()))];
        Ok(Task { key: key.into(), events, ..Task::default() })
    }

    async fn review_as_listed(
        &self,
        bucket: Option<&Bucket>,
        key: &str,
        (offered, held): (&[Version], &[Summary]),
        reads_traces: bool,
    ) -> Result<Task> {
        let mut task = Task { key: key.into(), top: held.first().and_then(|it| it.origin), ..Task::default() };
        let about =
            |version: Option<&Version>, cause: &str| self.subject(key, version.and_then(|it| it.id.clone()), cause);
        let is_traced = async |version| match bucket.filter(|_| reads_traces) {
            Some(bucket) => {
                let found = self.run.objects.is_traced(bucket, key, version).await;
                found.inspect(|&it| _ = self.has_met_traces.fetch_or(it, Relaxed))
            }
            None => Ok(false),
        };
        let plan = plan(offered, held, self.terms);
        if !is_fit_key(key) {
            task.events.push(Event::Skipped(about(None, UNFIT_KEY)));
        } else if plan.is_members || matches!(plan.steps[..], [Step::PutBack { .. }]) {
            let is_marked = self.former().is_some() && held.first().is_some_and(|it| it.is_marker);
            let cause = if is_marked && offered.first().is_some_and(|it| !it.is_marker) { MARKED } else { MEMBERS };
            task.events.extend(plan.is_members.then(|| Event::Kept(about(None, cause))));
            if let (Some(bucket), [Step::PutBack { version, over, .. }]) = (bucket, &plan.steps[..]) {
                let same = over.as_deref().filter(|it| version.is_backup_of(it));
                if same.is_some_and(|it| self.terms.replaces && it.modified != version.modified)
                    && self.has_other_headers(bucket, key, version).await?
                {
                    let (version, over, deletes) = (version.clone(), over.clone(), erases_a_version(held, self.terms));
                    task.steps = vec![Step::PutBack { version, over, deletes, mends_headers: true }];
                } else if same.is_none() || self.is_lost(bucket, key, version).await? {
                    task.steps = plan.steps;
                }
            }
        } else if offered.len().max(held.len()) > MAX_VERSIONS {
            let cause = format!("it has over {MAX_VERSIONS} versions; delete some old ones in the source");
            task.events.push(Event::Skipped(about(None, &cause)));
        } else {
            let listed = BTreeSet::from_iter(offered.iter().map(|it| it.origin().fingerprint));
            for step in plan.steps {
                let is_due = match &step {
                    Step::Add { version, .. } => Ok(!is_traced(Some(version.origin())).await?),
                    Step::Amend(version, copy) => self.has_changed(key, version, copy).await,
                    // It is the double of a version that stays.
                    Step::Remove(copy) if copy.origin.is_some_and(|it| listed.contains(&it.fingerprint)) => Ok(true),
                    Step::Remove(copy) => self.is_gone(key, copy).await,
                    Step::PutBack { .. } => Ok(false),
                };
                match (is_due, &step) {
                    (Ok(true), _) => task.steps.push(step),
                    (Ok(false), Step::Add { version, .. }) => {
                        task.events.push(Event::Kept(about(Some(version), EXPIRED)))
                    }
                    (Ok(false), Step::Remove(_)) => task.is_short = true,
                    (Ok(false) | Err(Fault::Gone), _) => {}
                    (Err(fault @ Fault::Unreachable(_)), _) => return Err(Error::Source(fault)),
                    (Err(Fault::Unfit(cause)), _) => {
                        task.events.push(Event::Skipped(self.subject_of(key, &step, &cause)))
                    }
                    (Err(fault), _) => task.events.push(self.unknown(self.subject_of(key, &step, &fault.to_string()))),
                }
            }
            for version in &plan.too_late {
                if !is_traced(Some(version.origin())).await? {
                    task.events.push(Event::Skipped(about(Some(version), TOO_LATE)));
                    task.is_behind |= version.origin().id == SourceId::Null;
                }
            }
            if (task.is_short || task.steps.len() + task.events.len() > 0) && is_traced(None).await? {
                task = Task { events: vec![Event::Kept(about(None, MEMBERS))], key: task.key, ..Task::default() };
            }
        }
        if let Some(bucket) = bucket.filter(|_| self.former().is_some() && task.steps.is_empty())
            && matches!(&task.events[..], [Event::Kept(it)] if it.version.is_none())
            && let Some(cause) = Box::pin(self.lack_of_a_kept_key(bucket, key, (offered, held))).await?
        {
            task.events = vec![Event::Skipped(about(None, cause))];
        }
        task.offered = if task.steps.is_empty() { Vec::new() } else { offered.into() };
        Ok(task)
    }

    /// Why a key that a restore leaves to its member lacks something of the export's that nobody has deleted, if it does.
    async fn lack_of_a_kept_key(
        &self,
        bucket: &Bucket,
        key: &str,
        (offered, held): (&[Version], &[Summary]),
    ) -> Result<Option<&'static str>> {
        let objects = &self.run.objects;
        if self.terms.tie == Tie::Original {
            let is_newer = |it: &&Version| {
                !it.is_marker && held.first().is_some_and(|top| top.modified < it.modified && !it.is_backup_of(top))
            };
            let Some(newer) = offered.first().filter(is_newer) else { return Ok(None) };
            return Ok(objects.has_had_a_loss_since(bucket, newer.modified).await?.then_some(SET_BACK));
        }
        let here = BTreeSet::from_iter(held.iter().filter_map(|it| Some(it.origin?.fingerprint)));
        // A later run may have removed what an earlier one has.
        for version in offered.iter().filter(|_| self.terms.tie != Tie::Ahead) {
            let origin = version.origin();
            let is_replaced = origin.id == SourceId::Null && held.iter().any(|it| it.version == VersionId::Null);
            if !version.goes_with_its_key(bucket.versioning())
                && !is_replaced
                && !here.contains(&origin.fingerprint)
                && !objects.is_traced(bucket, key, Some(origin)).await?
            {
                return Ok(Some(SHUT_OUT));
            }
        }
        Ok(None)
    }

    async fn has_other_headers(&self, bucket: &Bucket, key: &str, version: &Version) -> Result<bool> {
        let Some(here) = Box::pin(self.run.objects.get(bucket, key)).await? else { return Ok(false) };
        // If the export lacks them, the step fails and says so.
        let Ok(saved) = self.run.source.attributes(&self.name, key, version).await else { return Ok(true) };
        Ok((here.attributes.fields, here.attributes.tags) != (saved.fields, saved.tags))
    }

    async fn is_lost(&self, bucket: &Bucket, key: &str, version: &Version) -> Result<bool> {
        let _memory = self.run.memory_for(version).await;
        Ok(Box::pin(self.run.objects.has_lost_body(bucket, key)).await?)
    }

    async fn has_changed(&self, key: &str, version: &Version, copy: &Summary) -> Result<bool, Fault> {
        let now = self.run.source.attributes(&self.name, key, version).await?;
        let has = |acl| copy.origin.is_none_or(|origin| origin.is_of(&now.tags, now.lock, acl));
        Ok(!(has(now.acl) || (self.terms.adds_privately && has(Acl::Private))))
    }

    async fn is_gone(&self, key: &str, copy: &Summary) -> Result<bool, Fault> {
        let id = match copy.origin.as_ref().map(|origin| &origin.id) {
            Some(SourceId::Kept(alias)) => Some(alias.as_str()),
            Some(SourceId::Null) => self.has_versions().then_some("null"),
            _ if crate::cover::is_cover(copy) => return Ok(true),
            _ => return Err(Fault::Unfit(NO_ID.into())),
        };
        Ok(!rule("import_asks_before_it_deletes") || !self.run.source.has(&self.name, key, id).await?)
    }
}
