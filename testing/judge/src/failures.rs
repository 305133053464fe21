//! Checks that a write which failed never replaces one that began after it had failed.
//!
//! Linearizability alone lets a failed write take effect at any time. This asks more, of the writes that were answered
//! with an error: those whose end is after their start. It raises no false alarm. It is not exact, since one deletion may
//! explain any number of absences.

use std::collections::BTreeMap;

use crate::{Action, Kind, Op, Value, VersionAction, VersionOp, register::Finding};

/// No write that begins after this may be replaced by `write`.
fn deadline(write: &Op) -> u64 {
    if write.action.has_failed() && write.end == write.start { u64::MAX } else { write.end }
}

/// Of the requests that pass `test`, the best by `rank` among those that come before each moment by `time`.
struct BestBefore<'a>(Vec<(u64, &'a Op)>);

impl<'a> BestBefore<'a> {
    fn new(ops: &'a [Op], test: fn(Action) -> bool, time: fn(&Op) -> u64, rank: fn(&Op) -> u64) -> Self {
        let mut list: Vec<_> = ops.iter().filter(|op| test(op.action)).map(|op| (time(op), op)).collect();
        list.sort_by_key(|&(time, _)| time);
        for index in 1..list.len() {
            list[index].1 = std::cmp::max_by_key(list[index - 1].1, list[index].1, |op| rank(op));
        }
        Self(list)
    }

    fn at(&self, moment: u64) -> Option<&'a Op> {
        self.0[..self.0.partition_point(|&(time, _)| time < moment)].last().map(|&(_, op)| op)
    }
}

/// None of the requests may be conditional.
pub(crate) fn check(ops: &[Op]) -> Result<(), Finding> {
    use Action::*;
    let writes = BestBefore::new(ops, |it| matches!(it, Put(_) | Delete), |op| op.end, |op| op.start);
    let puts = BestBefore::new(ops, |it| matches!(it, Put(_)), |op| op.end, |op| op.start);
    let deletes = BestBefore::new(ops, |it| matches!(it, Delete | FailedDelete), |op| op.start, deadline);
    let value = |op: &Op| if let FailedPut(value) = op.action { Some(value) } else { None };
    let failed: BTreeMap<Value, &Op> = ops.iter().filter_map(|op| Some((value(op)?, op))).collect();
    for read in ops {
        let (cause, later) = match read.action {
            Read(Some(value)) | Listed(Some(value)) => (failed.get(&value).copied(), writes.at(read.start)),
            Read(None) | Listed(None) => (deletes.at(read.end.saturating_add(1)), puts.at(read.start)),
            _ => continue,
        };
        if let Some((cause, later)) = cause.zip(later).filter(|(cause, later)| deadline(cause) < later.start) {
            return Err((Kind::Undone, vec![*cause, *later, *read]));
        }
    }
    Ok(())
}

/// The same for a key's versions: no listing shows that of a failed write above one whose write began after the failure.
pub(crate) fn check_versions(ops: &[VersionOp]) -> Result<(), Finding> {
    let write = |op: &VersionOp| match &op.action {
        VersionAction::Made(version) => version.value.map(|value| (value, op.with(Action::Put(value)))),
        VersionAction::FailedToMake(value) => value.map(|value| (value, op.with(Action::FailedPut(value)))),
        _ => None,
    };
    let writes: BTreeMap<Value, Op> = ops.iter().filter_map(write).collect();
    for op in ops {
        let VersionAction::Listed(versions) = &op.action else { continue };
        let mut above: Option<&Op> = None;
        for write in versions.iter().filter_map(|version| writes.get(&version.value?)) {
            if write.action.has_failed() {
                above = above.into_iter().chain([write]).min_by_key(|it| deadline(it));
            } else if let Some(failed) = above.filter(|failed| deadline(failed) < write.start) {
                return Err((Kind::Undone, vec![*failed, *write, op.with(Action::Listed(None))]));
            }
        }
    }
    Ok(())
}
