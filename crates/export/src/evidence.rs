//! Telling what a cluster has deleted from what it has lost, or has not been given back yet.
//!
//! Invariant: a run drops only what the cluster knows to be deleted, or what an operator gives up. Any other bucket stays as the
//! last run has it, with a `lack`, and no old run is deleted while the last one lacks something.

use std::collections::BTreeSet;

use cobble_import::Error;
use cobble_model::{PartitionId, mutation::rule};
use cobble_objects::{Bucket, Date, ImportStage, Setting, Standing};
use data_encoding::BASE64;

use crate::{
    format::{BucketRow, VersionRow, Whole},
    restore::DOCUMENTS,
    run::Run,
};

/// Later runs know a row by these, so they are stored data.
const NO_RECORD: &str = "this cluster has no record of it, so it stays as an earlier run has it; \
    restore it, or give it up by naming it in an export with --adopt";
const NOT_RESTORED: &str = "it has not been restored in full, so it stays as an earlier run has it; \
    restore the rest, or give that up with `cobble import finish`";
const MAY_BE_LOST: &str = "it lacks objects that `accept-loss` may have cost, so it stays as an earlier run has it; \
    restore them, and give up any others by naming it in an export with --adopt";

/// What has become of a bucket that the export has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fate {
    /// It is here, or a restore of it has been finished.
    Here,
    /// A restore is filling a bucket of its name.
    BeingRestored,
    /// Another bucket may have its name by now.
    Deleted,
    Lost,
}

impl Whole {
    pub(crate) fn bucket(&self) -> Option<Bucket> {
        Bucket::from_saved(&BASE64.decode(self.record.as_bytes()).ok()?).ok()
    }
}

impl BucketRow {
    /// Whether a run has found that this is not the cluster which had the bucket.
    pub(crate) fn awaits_restore(&self) -> bool {
        self.lack.as_deref().is_some_and(|it| [NO_RECORD, NOT_RESTORED].contains(&it))
    }

    pub(crate) fn await_restore(&mut self) {
        self.lack = Some(NO_RECORD.into());
    }
}

/// Whether `found`, the cluster's record under that name, shows that it has never had the `saved` bucket.
pub(crate) fn was_never_here(saved: &Bucket, found: Option<&Bucket>) -> bool {
    found.is_none_or(|it| it.id != saved.id && (it.is_first_of_its_name() || it.created < saved.created))
}

/// Another bucket of that name shows a deletion only in a cluster that has had the saved one, which it has not if that `awaits_restore`.
pub(crate) fn fate(saved: &Bucket, found: Option<&Bucket>, awaits_restore: bool) -> Fate {
    let was_here = !awaits_restore && !was_never_here(saved, found);
    let live = found.filter(|it| !it.is_deleted() && it.standing != Standing::Condemned);
    let fate = match live {
        Some(it) if it.id == saved.id => Fate::Here,
        // A restore gives its copy the same date, and may also fill a bucket that a member has made first.
        Some(it) if it.created == saved.created || (!was_here && it.import_stage() >= Some(ImportStage::Open)) => {
            if it.import_stage() > Some(ImportStage::Open) { Fate::Here } else { Fate::BeingRestored }
        }
        _ if was_here || found.is_some_and(|it| it.id == saved.id) => Fate::Deleted,
        _ => Fate::Lost,
    };
    if fate == Fate::Lost && !rule("export_keeps_a_lost_bucket") { Fate::Deleted } else { fate }
}

/// What a bucket must show before a run drops one of its versions.
pub(crate) struct Guard {
    pub fate: Fate,
    /// The bucket as the export has it.
    saved: Bucket,
    /// The run that saw it last. `None` for an earlier attempt at this one.
    seen_by: Option<u32>,
}

impl Guard {
    /// `None` if the export has nothing to lose, or if the operator `gives_up` what the cluster lacks. Fails for a lost bucket.
    pub(crate) async fn new(run: &Run, row: &BucketRow, gives_up: bool) -> Result<Option<Self>, Error> {
        let Some(whole) = row.whole.as_ref().filter(|_| !gives_up) else { return Ok(None) };
        let Some(saved) = whole.bucket() else { return Err(Error::Refused(NO_RECORD.into())) };
        let found = run.reporter.patiently(|| async { Ok(run.objects.last_bucket_named(&row.name).await?) }).await?;
        let guard = Self { fate: fate(&saved, found.as_ref(), row.awaits_restore()), saved, seen_by: whole.run };
        // Its own record may have been lost before another bucket took the name.
        let is_inferred = guard.fate == Fate::Deleted && found.is_some_and(|it| it.id != guard.saved.id);
        let is_in_doubt = is_inferred
            && rule("export_keeps_a_lost_bucket")
            && guard.has_had_a_loss(run, [run.objects.partition_of_record(&row.name)].into()).await?;
        if guard.fate == Fate::Lost || is_in_doubt { Err(Error::Refused(NO_RECORD.into())) } else { Ok(Some(guard)) }
    }

    /// Fails if a restore has yet to give its copy one of the settings that wait for the objects.
    pub(crate) fn require_settings(&self, bucket: &Bucket) -> Result<(), Error> {
        let waits = |it: Setting| it.differs(&bucket.settings, &self.saved.settings) && !bucket.has_own(it);
        let is_copy = self.fate == Fate::BeingRestored && bucket.created == self.saved.created;
        if is_copy && DOCUMENTS.map(Setting::Document).into_iter().chain([Setting::Quota]).any(waits) {
            return Err(Error::Refused(NOT_RESTORED.into()));
        }
        Ok(())
    }

    /// Fails if a restore has yet to bring this version, which the bucket lacks. `None` stands for any in a damaged page.
    pub(crate) async fn require_trace(
        &self,
        run: &Run,
        bucket: &Bucket,
        row: Option<&VersionRow>,
    ) -> Result<(), Error> {
        if self.fate != Fate::BeingRestored || !rule("export_waits_for_a_restore") {
            return Ok(());
        }
        if let Some(row) = row {
            let (key, version) = crate::restore::listed(row.clone(), self.saved.versioning().is_some());
            let of_key = version.goes_with_its_key(bucket.versioning()).then_some(None);
            for origin in of_key.into_iter().chain([Some(version.origin())]) {
                if run.reporter.patiently(|| async { Ok(run.objects.is_traced(bucket, &key, origin).await?) }).await? {
                    return Ok(());
                }
            }
        }
        Err(Error::Refused(NOT_RESTORED.into()))
    }

    /// Fails if the loss of one of the bucket's partitions has been accepted since the export saw it.
    pub(crate) async fn require_no_loss(&self, run: &Run, bucket: &Bucket) -> Result<(), Error> {
        // In a restored bucket, traces show what was deleted.
        let is_restored = self.fate == Fate::BeingRestored && run.adopts;
        if self.fate == Fate::Deleted || is_restored || !rule("export_keeps_what_a_loss_took") {
            return Ok(());
        }
        let shards = bucket.all_shards().chain(self.saved.all_shards()).collect();
        if self.has_had_a_loss(run, shards).await? { Err(Error::Refused(MAY_BE_LOST.into())) } else { Ok(()) }
    }

    /// Whether one has been accepted in these partitions since the export saw the bucket.
    async fn has_had_a_loss(&self, run: &Run, partitions: BTreeSet<PartitionId>) -> Result<bool, Error> {
        let look =
            || async { Ok(run.cluster.last_loss_in(partitions.clone()).await.map_err(cobble_objects::Error::from)?) };
        let Some(age) = run.reporter.patiently(look).await? else { return Ok(false) };
        let seen = run.export.manifest(self.seen_by).await.ok().and_then(|it| it.began).unwrap_or(Date::UNIX_EPOCH);
        Ok(run.objects.now().since(seen) >= age)
    }
}
