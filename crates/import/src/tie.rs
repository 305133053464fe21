//! What a bucket here is to the source of a run, and so what the run may do there without consent.
//!
//! Invariant: unasked, a run replaces, deletes or configures only in a bucket that follows its source.

use std::sync::Arc;

use cobble_model::mutation::rule;
use cobble_objects::{Bucket, Former, ImportStage, Setting, Standing};

use crate::{Error, Result, Run, Settings, settings::is_wider};

const WAS_SUSPENDED: &str = "it was suspended, and another bucket of its name is in service here; suspend that one with \
                             `cobble bucket suspend`, or restore this one with --as";
const NO_VERSIONS: &str = "it had versioning or object lock, which the bucket here lacks and could never be rid of; restore \
                           it with --as, or its newest objects with --replace";
const WAS_CLOSED: &str = "the bucket here is more open than in this run, and --only changes no setting; restore all of it, or \
                          add --as";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Tie {
    /// It is new, or has last followed this source. For an export, that was at this run or an earlier one.
    #[default]
    Follows,
    /// The export was made of this very bucket, so whatever differs is newer here.
    Original,
    /// It has followed a later run of this export.
    Ahead,
    /// It has last followed another address, which may be a copy of the same store.
    Elsewhere,
    /// A member has made it, and it has had no import.
    Members,
}

/// Which changes need an operator's consent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AsksFor {
    ManyDeletions,
    Deletions,
    /// All but adding what is missing. With the reason, in words.
    MoreThanAdding(&'static str),
    Anything(&'static str),
}

/// What a survey has seen.
#[derive(Clone, Copy, Default)]
pub(crate) struct Evidence {
    /// Whether the bucket has a version that the source has too, or a restore has made it of the source's.
    pub shares: bool,
    pub has_members_objects: bool,
    pub is_export: bool,
    /// Whether a policy, lifecycle rules or object lock are due, which would bind members' objects too.
    pub would_bind: bool,
    /// Whether the source has versioning or object lock, and the bucket has not.
    pub lacks_versions: bool,
    /// Whether a restore has brought the bucket without the traces of an earlier import.
    pub has_lost_traces: bool,
}

impl Tie {
    pub(crate) fn asks(self, seen: Evidence) -> AsksFor {
        let only_adds = |why| if seen.lacks_versions { AsksFor::Anything(why) } else { AsksFor::MoreThanAdding(why) };
        match self {
            Self::Ahead => only_adds("has followed a later run of this export"),
            Self::Elsewhere if !seen.shares && rule("import_fills_no_namesake") => {
                AsksFor::Anything("came from another address, and has no object in common with this source")
            }
            Self::Elsewhere if seen.has_lost_traces => {
                AsksFor::Anything("was restored from an export, which does not tell what its members had changed")
            }
            // Nothing tells which of two exports is the later.
            Self::Elsewhere if seen.is_export => only_adds("last came from another export or store"),
            Self::Elsewhere => AsksFor::Deletions,
            Self::Members if seen.has_members_objects && seen.would_bind => {
                AsksFor::Anything("has a member's objects, and has had no import")
            }
            Self::Follows | Self::Original | Self::Members => AsksFor::ManyDeletions,
        }
    }
}

pub(crate) fn lacks_versions(bucket: &Bucket, source: &Settings) -> bool {
    let (here, wanted) = (&bucket.settings, &source.wanted);
    (wanted.versioning.is_some() && here.versioning.is_none()) || (wanted.lock.is_some() && here.lock.is_none())
}

impl Run {
    /// What a bucket's record says of a source that it follows.
    pub(crate) fn mark(&self) -> u64 {
        self.source.identity().wrapping_add(self.request.run.into())
    }

    fn run_followed_by(&self, bucket: &Bucket) -> Option<u32> {
        bucket.import.as_ref()?.run_of(self.source.identity())
    }

    pub(crate) fn tie_of(&self, bucket: &Bucket, former: Option<&Former>) -> Tie {
        let has_followed = bucket.import.as_ref().is_some_and(|it| it.stage >= ImportStage::Open && it.source != 0);
        // A record that names no run may have followed any.
        let is_later = |run| run > self.request.run || (run == 0 && self.request.has_later_runs);
        match self.run_followed_by(bucket) {
            _ if former.is_some_and(|it| it.record.id == bucket.id) && rule("restore_only_adds_to_the_original") => {
                Tie::Original
            }
            _ if !has_followed && former.is_some_and(|it| it.has_its_copy_in(bucket)) => Tie::Follows,
            _ if !has_followed => Tie::Members,
            Some(run) if is_later(run) && rule("earlier_run_only_adds") => Tie::Ahead,
            Some(_) => Tie::Follows,
            None => Tie::Elsewhere,
        }
    }

    /// Whether a bucket that has appeared since the survey may be the work of another part of this import.
    pub(crate) fn is_made_for(&self, bucket: &Bucket, former: Option<&Former>) -> bool {
        matches!(self.tie_of(bucket, former), Tie::Follows | Tie::Members)
            && former.is_none_or(|it| it.has_its_copy_in(bucket))
    }

    /// Takes out of `source.known` the settings that a restore must leave alone in this bucket, and returns them. Fails if its
    /// objects cannot do without them.
    pub(crate) async fn leave_alone(&self, bucket: &Arc<Bucket>, source: &mut Settings) -> Result<Vec<Setting>> {
        let (Some(former), request) = (&source.former, &self.request) else { return Ok(Vec::new()) };
        let (is_copy, tie) = (former.has_its_copy_in(bucket), self.tie_of(bucket, Some(former)));
        // Only a copy has had all its settings from a restore. In any other, nothing shows what its owner has removed.
        if is_copy && !request.replaces && request.only.is_empty() {
            return Ok(Vec::new());
        }
        let is_namesake = !is_copy && former.record.id != bucket.id;
        let was_closed = || async {
            let is_later = self.run_followed_by(bucket) < Some(request.run);
            let wider = self.objects.close_like(former, bucket.clone(), true).await?.1;
            Ok::<_, Error>(is_wider(bucket, &source.wanted) || (is_later && !wider.is_empty()))
        };
        let refusal =
            if is_namesake && former.record.standing != Standing::InService && bucket.standing == Standing::InService {
                WAS_SUSPENDED
            } else if !request.replaces && lacks_versions(bucket, source) {
                NO_VERSIONS
            } else if !request.replaces && is_copy && tie != Tie::Ahead && was_closed().await? {
                WAS_CLOSED
            } else {
                let left = std::mem::take(&mut source.known);
                return Ok(if request.replaces || !request.only.is_empty() { Vec::new() } else { left });
            };
        Err(Error::Refused(refusal.into()))
    }
}
