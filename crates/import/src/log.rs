//! How a step gets into the log of changes.
//!
//! Invariant: a step that may have taken effect is logged, also if it has failed or its run was stopped.

use cobble_objects::{Bucket, Error, Objects, OwnChange};

use crate::plan::Step;

/// It logs when it is dropped.
struct Entry<'a> {
    objects: &'a Objects,
    change: Option<OwnChange<'a>>,
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.change.take().into_iter().for_each(|change| self.objects.note_own_change(change));
    }
}

fn action_of(step: &Step) -> &'static str {
    match step {
        Step::Add { version, .. } if !version.is_marker => "PutObject",
        Step::PutBack { .. } => "PutObject",
        Step::Amend(..) => "AmendObject",
        _ => "DeleteObject",
    }
}

pub(crate) fn may_have_taken_effect(error: &Error) -> bool {
    matches!(error, Error::Cluster(_) | Error::Contended | Error::Conflict)
}

/// Runs `write`, which makes the step take effect.
pub(crate) async fn logged<T>(
    (objects, bucket, key): (&Objects, &Bucket, &str),
    step: &Step,
    write: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let change = |is_done| OwnChange { bucket: &bucket.name, key, action: action_of(step), via: "import", is_done };
    let mut entry = Entry { objects, change: Some(change(false)) };
    let outcome = write.await;
    if !outcome.as_ref().is_err_and(may_have_taken_effect) {
        entry.change = outcome.is_ok().then(|| change(true));
    }
    drop(entry);
    outcome
}
