use std::{fs, time::Instant};

use super::*;

const WEEK: Duration = Duration::from_hours(7 * 24);
const START: Date = Date::from_seconds(1_800_000_000);

fn at(seconds: u64) -> Date {
    START + Duration::from_secs(seconds)
}

fn put(log: &ChangeLog, maker: Maker, key: &str, time: Date) {
    let change = Change {
        time,
        bucket: "photos",
        key,
        version: "",
        action: "PutObject",
        is_done: true,
        via: "key",
        account: "ada",
        account_id: "CKA",
        access_key_id: "CKA1",
        address: Some([192, 0, 2, 1].into()),
        forwarded_for: None,
    };
    log.note(maker, change);
}

fn all() -> Search {
    let (bucket, prefix, signers, address) = Default::default();
    Search { bucket, prefix, signers, address, since: Date::UNIX_EPOCH, until: Date::MAX, limit: 1000 }
}

fn under(prefix: &str) -> Search {
    Search { bucket: "photos".into(), prefix: prefix.into(), ..all() }
}

fn find(log: &ChangeLog, search: &Search) -> (Vec<String>, Vec<Gap>) {
    let found = log.search(search, Instant::now() + Duration::from_secs(3600)).unwrap();
    (found.changes.into_iter().map(|change| change.key).collect(), found.gaps)
}

fn sizes(folder: &Path) -> Vec<u64> {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).collect()
}

#[test]
fn a_change_is_found_once_in_memory_on_disk_and_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let (log, keys) = (ChangeLog::new(folder.path()), ["a\"\\\n{\"unrecorded\":1}", "a\"é", "b"]);
    for (seconds, key) in (0..).zip(keys) {
        log.tend(at(seconds), WEEK).unwrap();
        put(&log, Maker::Request, key, at(seconds));
    }
    let check = |log: &ChangeLog| {
        assert_eq!(find(log, &under("a\"")), (vec![keys[1].into(), keys[0].into()], vec![]));
        assert_eq!(find(log, &Search { since: at(1), until: at(2), ..all() }).0, [keys[1]]);
        assert_eq!(find(log, &Search { limit: 1, ..all() }).0, [keys[2], keys[1]]);
        let by = |signer: &str| find(log, &Search { signers: vec![signer.into()], ..all() }).0.len();
        assert_eq!(["ada", "CKA", "CKA1", "CK", "photos"].map(by), [3, 3, 3, 0, 0]);
        let from = |last| find(log, &Search { address: Some([192, 0, 2, last].into()), ..all() }).0.len();
        assert_eq!([1, 10].map(from), [3, 0]);
    };
    check(&log);
    log.tend(at(3), WEEK).unwrap();
    check(&log);
    check(&ChangeLog::new(folder.path()));
    assert_eq!(sizes(folder.path()).len(), 1);
}

#[test]
fn files_go_when_their_time_is_over_and_all_go_when_it_is_turned_off() {
    let folder = tempfile::tempdir().unwrap();
    let log = ChangeLog::new(folder.path());
    for day in 0..10 {
        put(&log, Maker::Request, &day.to_string(), at(day * 86_400));
        log.tend(at(day * 86_400 + 7200), WEEK).unwrap();
    }
    assert_eq!(find(&log, &all()), ((3..10).rev().map(|day| day.to_string()).collect(), vec![]));
    put(&log, Maker::Cluster, "last", at(10 * 86_400));
    log.tend(at(10 * 86_400), Duration::ZERO).unwrap();
    assert_eq!((find(&log, &all()).0.len(), sizes(folder.path()).len()), (0, 0));
}

#[test]
fn a_flood_drops_the_oldest_of_its_own_part_and_a_search_says_so() {
    const ROOM: u64 = 20_000;
    let folder = tempfile::tempdir().unwrap();
    let log = ChangeLog::with_room(folder.path(), [ROOM; 2]);
    put(&log, Maker::Request, "kept", at(0));
    for second in 0..1000 {
        put(&log, Maker::Cluster, &format!("flood/{second}"), at(second));
        log.tend(at(second), WEEK).unwrap();
    }
    assert!(sizes(folder.path()).iter().sum::<u64>() < ROOM + 1000);
    let log = ChangeLog::new(folder.path());
    let (keys, gaps) = find(&log, &under("flood/"));
    let oldest = 1000 - keys.len() as u64;
    assert!((500..990).contains(&oldest), "{oldest}");
    assert_eq!(gaps, [Gap::Dropped { until: at(oldest + 1) }]);
    assert_eq!(find(&log, &under("kept")).0, ["kept"]);
    assert_eq!(find(&log, &Search { since: at(990), ..all() }).1, []);
}

#[test]
fn while_the_disk_fails_changes_wait_within_a_bound_and_the_rest_are_counted() {
    let parent = tempfile::tempdir().unwrap();
    let (disk, long) = (parent.path().join("disk"), "x".repeat(1000));
    let log = ChangeLog::new(&disk.join("activity"));
    put(&log, Maker::Request, "first", at(0));
    assert!(log.tend(at(1), WEEK).is_err());
    (0..10_000).for_each(|_| put(&log, Maker::Request, &long, at(2)));
    assert!(log.tend(at(3), WEEK).is_err() && log.unrecorded() > 3000);
    let before = find(&log, &under("first"));
    assert!(matches!(before.1[..], [Gap::Unrecorded { count, .. }] if count == log.unrecorded()), "{before:?}");
    assert_eq!(before.0, ["first"]);

    fs::create_dir(&disk).unwrap();
    log.tend(at(4), WEEK).unwrap();
    assert_eq!(find(&ChangeLog::new(&disk.join("activity")), &under("first")), before);
}

#[test]
fn a_stalled_disk_holds_up_no_change() {
    let log = ChangeLog::new(Path::new("/nonexistent"));
    let _stalled = log.parts.each_ref().map(|part| part.files.lock());
    put(&log, Maker::Request, "key", at(0));
    assert!(!log.parts[0].waiting.lock().lines.is_empty());
}

#[test]
fn a_torn_write_hides_only_itself_and_a_search_that_is_cut_short_says_so() {
    let folder = tempfile::tempdir().unwrap();
    let write = |log: &ChangeLog, key, second| {
        put(log, Maker::Request, key, at(second));
        log.tend(at(second), WEEK).unwrap();
    };
    let log = ChangeLog::new(folder.path());
    write(&log, "whole", 0);
    write(&log, "torn", 1);
    let file = fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
    fs::File::options().write(true).open(&file).unwrap().set_len(sizes(folder.path())[0] - 20).unwrap();

    let log = ChangeLog::new(folder.path());
    write(&log, "later", 2);
    let (keys, gaps) = find(&log, &all());
    assert!(keys == ["later", "whole"] && matches!(gaps[..], [Gap::Unreadable { .. }]), "{keys:?} {gaps:?}");
    assert!(matches!(log.search(&all(), Instant::now()).unwrap().gaps[..], [Gap::NotSearched { .. }]));
}

/// Prints what `journal/decisions/watching.md` reports: run it with `--ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn the_cost_of_a_change_and_of_a_search() {
    use rand::Rng;
    const CHANGES: u64 = 1_000_000;
    for at_once in [1, 45, 450] {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), rand::rng());
        let (log, mut noting, mut writing) = (ChangeLog::new(folder.path()), Duration::ZERO, Duration::ZERO);
        let rounds = (CHANGES / at_once).min(20_000);
        for round in 0..rounds {
            let texts = (0..at_once).map(|_| {
                let member = u64::from(random.random_range(1..3300u32).pow(2) / 3300);
                let hash = member.wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let key = format!("2027/01/{:016x}.jpg", random.random::<u64>());
                ([format!("photos-{member}"), key, format!("member-{member}"), format!("CK{hash:016X}")], hash as u32)
            });
            let (texts, began) = (Vec::from_iter(texts), Instant::now());
            for (index, ([bucket, key, account, id], address)) in (0..).zip(&texts) {
                let change = Change::<&str> {
                    time: at(round * 5) + Duration::from_micros(index * 5_000_000 / at_once + u64::from(address % 997)),
                    bucket,
                    key,
                    version: "",
                    action: "PutObject",
                    is_done: true,
                    via: "key",
                    account,
                    account_id: id,
                    access_key_id: id,
                    address: Some(address.to_be_bytes().into()),
                    forwarded_for: None,
                };
                log.note(Maker::Request, change);
            }
            noting += began.elapsed();
            let began = Instant::now();
            log.tend(at(round * 5), WEEK).unwrap();
            writing += began.elapsed();
        }
        let (began, changes) = (Instant::now(), (rounds * at_once) as u32);
        assert_eq!(find(&log, &under("absent")), (vec![], vec![]));
        let bytes = sizes(folder.path()).iter().sum::<u64>() / u64::from(changes);
        let [noting, writing, searching] = [noting, writing, began.elapsed()].map(|time| time / changes);
        println!("{at_once} at once: {noting:?} to note, {writing:?} to write, {bytes} B, {searching:?} to search");
    }
}
