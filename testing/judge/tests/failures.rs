//! A write that was answered with an error may take effect, but not over one that began afterwards.

use cobble_judge::{Action, Action::*, History, Kind, Op, Version, VersionAction, VersionOp};

fn kinds(history: &History) -> Vec<Kind> {
    history.check_with_failures().violations.iter().map(|violation| violation.kind).collect()
}

fn judge(ops: &[(u64, u64, Action)]) -> Vec<Kind> {
    let mut history = History::default();
    ops.iter().for_each(|&(start, end, action)| history.record("k", Op { client: 0, start, end, action }));
    assert!(history.check().is_clean(), "each of these is linearizable");
    kinds(&history)
}

#[test]
fn a_failed_write_that_replaces_a_later_one_is_caught() {
    let swap = Swap { from: None, to: Some(2) };
    for (failed, later, read) in [
        (FailedPut(1), Put(2), Read(Some(1))),
        (FailedPut(1), Delete, Listed(Some(1))),
        (FailedPut(1), swap, Read(Some(1))),
        (FailedDelete, Put(2), Read(None)),
    ] {
        assert_eq!(judge(&[(0, 1, failed), (2, 3, later), (4, 5, read)]), [Kind::Undone]);
        assert_eq!(judge(&[(0, 2, failed), (2, 3, later), (4, 5, read)]), [], "they overlap");
        assert_eq!(judge(&[(0, 0, failed), (2, 3, later), (4, 5, read)]), [], "it got no answer");
    }
}

#[test]
fn it_may_show_late_and_until_a_later_write_has_ended() {
    assert_eq!(judge(&[(0, 1, Put(1)), (2, 3, FailedPut(2)), (4, 5, Read(Some(1))), (6, 7, Read(Some(2)))]), []);
    assert_eq!(judge(&[(0, 1, FailedPut(1)), (2, 5, Put(2)), (3, 6, Read(Some(1)))]), []);
    assert_eq!(judge(&[(0, 1, FailedDelete), (2, 3, Put(1)), (4, 5, FailedDelete), (6, 7, Read(None))]), []);
}

#[test]
fn its_version_lies_below_those_of_later_writes() {
    let version = |value: u64| Version { id: value.to_string(), value: Some(value) };
    for (listed, expected) in [([2, 1], vec![]), ([1, 2], vec![Kind::Undone])] {
        let mut history = History::default();
        let listing = VersionAction::Listed(listed.map(version).into());
        for (action, n) in
            [VersionAction::FailedToMake(Some(1)), VersionAction::Made(version(2)), listing].into_iter().zip(0..)
        {
            history.record_version("k", VersionOp { client: 0, start: 2 * n, end: 2 * n + 1, action });
        }
        assert_eq!(kinds(&history), expected);
    }
}
