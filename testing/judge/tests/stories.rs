//! Short histories that the judge must accept or refuse, and what it says about them.

use cobble_judge::{Action, Action::*, History, Kind, List, Op};

fn history(ops: &[(u64, u64, Action)]) -> History {
    let mut history = History::default();
    for (&(start, end, action), client) in ops.iter().zip(0..) {
        history.record("a/k", Op { client, start, end, action });
    }
    history
}

fn kinds(history: &History) -> Vec<Kind> {
    history.check().violations.iter().map(|violation| violation.kind).collect()
}

fn judge(ops: &[(u64, u64, Action)]) -> Vec<Kind> {
    kinds(&history(ops))
}

#[test]
fn a_stale_read_is_caught_and_explained() {
    let verdict = history(&[(0, 1, Put(1)), (2, 3, Put(2)), (4, 5, Read(Some(1)))]).check();
    let expected = "3 operations on 1 keys, violations: 1
key \"a/k\", stale read: a version was returned after another had taken its place
     0.000000 to    0.000001 s  client 0   PUT 1: acknowledged
     0.000002 to    0.000003 s  client 1   PUT 2: acknowledged
     0.000004 to    0.000005 s  client 2   GET: 1";
    assert_eq!(verdict.to_string(), expected);
}

#[test]
fn reads_may_not_go_back_during_a_slow_write() {
    let ops = [(0, 1, Put(1)), (2, 99, Put(2)), (4, 5, Read(Some(2))), (6, 7, Read(Some(1)))];
    assert_eq!(judge(&ops), [Kind::StaleRead]);
}

#[test]
fn a_lost_write_is_caught() {
    assert_eq!(judge(&[(0, 1, Delete), (2, 3, Put(1)), (4, 5, Read(None))]), [Kind::LostWrite]);
}

#[test]
fn a_resurrection_is_caught() {
    assert_eq!(judge(&[(0, 1, Put(1)), (2, 3, Delete), (4, 5, Read(Some(1)))]), [Kind::Resurrection]);
    let only_seen = [(0, 1, Put(1)), (2, 3, FailedDelete), (4, 5, Read(None)), (6, 7, Read(Some(1)))];
    assert_eq!(judge(&only_seen), [Kind::Resurrection]);
}

#[test]
fn a_torn_body_is_caught() {
    assert_eq!(judge(&[(0, 1, Put(1)), (2, 3, Torn)]), [Kind::TornBody]);
}

#[test]
fn a_version_that_nobody_had_written_is_caught() {
    assert_eq!(judge(&[(0, 1, Read(Some(1)))]), [Kind::Phantom]);
    assert_eq!(judge(&[(0, 1, Read(Some(1))), (2, 3, Put(1))]), [Kind::Phantom]);
}

#[test]
fn a_failed_write_takes_effect_late_or_never() {
    assert_eq!(judge(&[(0, 1, FailedPut(1)), (2, 3, Put(2)), (4, 5, Read(Some(2))), (6, 7, Read(Some(1)))]), []);
    assert_eq!(judge(&[(0, 1, FailedPut(1)), (2, 3, Read(None))]), []);
}

#[test]
fn a_failed_delete_takes_effect_only_once() {
    let once = [(0, 1, FailedDelete), (2, 3, Put(1)), (4, 5, Read(None)), (6, 7, Put(2))];
    assert_eq!(judge(&once), []);
    assert_eq!(judge(&[&once[..], &[(8, 9, Read(None))]].concat()), [Kind::LostWrite]);
}

#[test]
fn a_listing_reads_exactly_the_keys_in_its_range() {
    let listed = |prefix: &str, after: Option<&str>, through: Option<&str>, found: &[(&str, u64)]| {
        let mut history = history(&[(0, 1, Put(1))]);
        let found = found.iter().map(|&(key, value)| (key.into(), value)).collect();
        let (prefix, after, through) = (prefix.into(), after.map(Into::into), through.map(Into::into));
        history.record_list(List { client: 9, start: 2, end: 3, prefix, after, through, found });
        kinds(&history)
    };
    assert_eq!(listed("a/", None, None, &[("a/k", 1)]), []);
    assert_eq!(listed("a/", None, None, &[]), [Kind::LostWrite]);
    assert_eq!(listed("a/k", Some("a"), Some("a/k"), &[]), [Kind::LostWrite]);
    assert_eq!(listed("b/", None, None, &[]), []);
    assert_eq!(listed("a/j", None, None, &[]), []);
    assert_eq!(listed("", Some("a/k"), None, &[]), []);
    assert_eq!(listed("", None, Some("a/j"), &[]), []);
    assert_eq!(listed("", None, None, &[("a/j", 7), ("a/k", 1)]), [Kind::Phantom]);
    assert_eq!(listed("", None, None, &[("a/k", 1), ("a/k", 1)]), [Kind::BadListing]);
    assert_eq!(listed("b/", None, None, &[("a/k", 1)]), [Kind::BadListing]);
}

#[test]
fn of_two_creators_exactly_one_wins() {
    let create = |value| Swap { from: None, to: Some(value) };
    assert_eq!(judge(&[(0, 9, create(1)), (0, 9, Mismatch(None))]), []);
    assert_eq!(judge(&[(0, 9, create(1)), (0, 9, create(2))]), [Kind::BrokenCondition]);
    assert_eq!(judge(&[(0, 9, Mismatch(None)), (0, 9, Mismatch(None))]), [Kind::BrokenCondition]);
    assert_eq!(judge(&[(0, 9, create(1)), (0, 9, create(2)), (0, 9, FailedDelete)]), []);
}

#[test]
fn a_swap_may_not_bury_a_write_that_was_read() {
    let swap = Swap { from: Some(1), to: Some(3) };
    let ops = [(0, 1, Put(1)), (2, 3, FailedPut(2)), (2, 9, swap), (4, 5, Read(Some(2))), (10, 11, Read(Some(3)))];
    assert_eq!(judge(&ops), [Kind::BrokenCondition]);
}
