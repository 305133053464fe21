//! Short records of one key's versions, each with what the judge must say of it.

use cobble_judge::{
    History, Kind, Version,
    VersionAction::{self, Current, Deleted, FailedToDelete, FailedToMake, Listed, ListedInPages, Made, Read},
    VersionOp,
};

fn version(id: &str, value: u64) -> Version {
    Version { id: id.into(), value: Some(value) }
}

fn a() -> Version {
    version("a", 1)
}

fn b() -> Version {
    version("b", 2)
}

fn marker() -> Version {
    Version { id: "m".into(), value: None }
}

/// After `a` and then `b` were made. Each request ends before the next begins.
fn judged(actions: impl IntoIterator<Item = VersionAction>) -> Option<Kind> {
    let mut history = History::default();
    for (action, at) in [Made(a()), Made(b())].into_iter().chain(actions).zip(0..) {
        history.record_version("k", VersionOp { client: 0, start: 2 * at, end: 2 * at + 1, action });
    }
    history.check().violations.first().map(|violation| violation.kind)
}

#[test]
fn a_right_record_passes() {
    let (c, null) = (version("c", 3), version("null", 4));
    let record = [
        Listed(vec![b(), a()]),
        Made(marker()),
        Current(Some(marker())),
        Deleted("m".into()),
        FailedToDelete("b".into()),
        Current(Some(b())),
        Current(Some(a())),
        FailedToMake(Some(3)),
        Listed(vec![a()]),
        Listed(vec![c, a()]),
        Made(null.clone()),
        Read("null".into(), Some(null)),
        Read("b".into(), None),
    ];
    assert_eq!(judged(record), None);
}

#[test]
fn a_lost_version_is_found_by_each_kind_of_read() {
    for read in [Read("a".into(), None), Listed(vec![b()]), Current(Some(a())), Current(None)] {
        assert_eq!(judged([read]), Some(Kind::LostWrite));
    }
}

#[test]
fn a_deleted_version_must_not_come_back() {
    for read in [Read("b".into(), Some(b())), Listed(vec![b(), a()]), Current(Some(b()))] {
        assert_eq!(judged([Deleted("b".into()), read.clone()]), Some(Kind::Resurrection));
        assert!(judged([FailedToDelete("b".into()), Read("b".into(), None), read]).is_some());
    }
}

#[test]
fn a_request_makes_one_version_and_listings_keep_their_order() {
    assert_eq!(judged([Listed(vec![version("c", 2), b(), a()])]), Some(Kind::Duplicate));
    assert_eq!(judged([Made(version("a", 3))]), Some(Kind::Duplicate));
    assert_eq!(judged([Listed(vec![marker(), b(), a()])]), Some(Kind::Phantom));
    assert_eq!(judged([Read("a".into(), Some(version("a", 9)))]), Some(Kind::Phantom));
    assert_eq!(judged([Listed(vec![a(), b()])]), Some(Kind::BadListing));
    assert_eq!(judged([Listed(vec![b(), b(), a()])]), Some(Kind::BadListing));
}

#[test]
fn a_null_version_takes_the_place_of_the_last() {
    let (first, second) = (version("null", 3), version("null", 4));
    assert_eq!(judged([Made(first.clone()), Made(second), Read("null".into(), Some(first))]), Some(Kind::StaleRead));
}

#[test]
fn a_listing_may_lack_the_null_version_only_if_it_was_replaced_between_two_pages() {
    let (old, new) = (version("null", 3), version("null", 4));
    // The old one is replaced from time 10 to 20.
    let is_clean = |start, action| {
        let mut history = History::default();
        for (start, end, action) in
            [(0, 1, Made(old.clone())), (2, 3, Made(a())), (10, 20, Made(new.clone())), (start, start + 2, action)]
        {
            history.record_version("k", VersionOp { client: 0, start, end, action });
        }
        history.check().is_clean()
    };
    assert!(is_clean(15, Listed(vec![a(), old.clone()])) && is_clean(15, Listed(vec![new.clone(), a()])));
    assert!(!is_clean(15, Listed(vec![a()])) && !is_clean(15, Listed(vec![new.clone(), a(), old.clone()])));
    assert_eq!([5, 15, 25].map(|start| is_clean(start, ListedInPages(vec![a()]))), [false, true, false]);
    assert_eq!([5, 15, 25].map(|start| is_clean(start, Listed(vec![a()]))), [false; 3]);
    assert!(!is_clean(15, ListedInPages(vec![new.clone(), a(), old.clone()])));
}

#[test]
fn a_failed_write_excuses_no_listing_once_it_was_seen_or_if_it_has_a_number() {
    let (old, new, numbered) = (version("null", 3), version("null", 4), version("c", 4));
    let after_a_failure =
        |rest: Vec<VersionAction>| judged([vec![Made(old.clone()), FailedToMake(Some(4))], rest].concat());
    let (lacking, is_read) = (ListedInPages(vec![b(), a()]), Current(Some(new)));
    assert_eq!(after_a_failure(vec![lacking.clone(), is_read.clone()]), None);
    assert!(after_a_failure(vec![is_read, lacking.clone()]).is_some());
    assert!(after_a_failure(vec![lacking.clone(), Current(Some(numbered))]).is_some());
    assert!(judged([Made(old.clone()), FailedToMake(None), lacking, Current(Some(old))]).is_some());
}
