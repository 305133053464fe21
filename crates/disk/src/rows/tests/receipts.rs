//! What the receipts decide about the end of the log.

use super::*;

impl Rig {
    /// Writes a commit up to its receipt, and returns where it lies in the last log.
    fn begin(&self, number: u32) -> u64 {
        let Engine { log, files, spare, disk, .. } = &*self.engine;
        let rows = rows_of(number).map(|(key, value)| (key, Some(value))).to_vec();
        let record =
            log.lock().append(Batch { erase: Vec::new(), rows }, Default::default(), files, spare, disk).unwrap();
        record.commit.at.1.into()
    }
}

#[tokio::test]
async fn whatever_a_power_cut_leaves_of_a_commit_without_a_receipt_is_no_damage() {
    for (sector, left) in (0..20).flat_map(|sector| [(sector, 0), (sector, 0xee)]) {
        let rig = Rig::new();
        let (log, _) = rig.put([0]);
        let start = rig.begin(1);
        let rig = rig.crash_and(|| overwrite(&log, start + sector * 512, &[left; 512]));
        assert_eq!(rig.held().await, (vec![0], vec![]), "sector {sector}");
        assert!(!rig.has_losses() && !rig.engine.was_put_back, "sector {sector}");
    }
}

#[tokio::test]
async fn one_spoilt_receipt_costs_nothing_and_hides_no_damage_to_an_earlier_commit() {
    for (mark, is_damaged) in [(0, false), (1, false), (0, true), (1, true)] {
        let rig = Rig::new();
        let ((log, place), marks) = (rig.put([0]), rig.marks());
        rig.put([1]);
        let rig = rig.crash_and(|| {
            overwrite(&marks[mark], 0, &[0xee; 512]);
            overwrite(&log, place.offset.into(), &vec![0; if is_damaged { 2000 } else { 0 }]);
        });
        assert_eq!(rig.held().await, (vec![0, 1], Vec::from_iter(is_damaged.then_some(0))));
        assert!(!rig.has_losses());
    }
}

#[tokio::test]
async fn a_commit_that_a_start_has_shown_has_a_receipt() {
    let rig = Rig::new();
    rig.put([0]);
    let start = rig.begin(1);
    let salt = index::decode::<record::Checkpoint>(&rig.engine.index.db.get(b"\0log").unwrap().unwrap()).unwrap().salt;
    let rig = rig.crash_and(|| ());
    assert_eq!(rig.held().await, (vec![0, 1], vec![]));
    let receipts = rig.engine.marks.receipts(salt);
    assert!(receipts.would_show(0) && receipts.would_show(1) && u64::from(receipts.synced.1) == start);
}

#[tokio::test]
async fn receipts_are_not_exact_after_a_release_that_does_not_write_them() {
    let rig = Rig::new();
    let ((log, _), unsynced) = (rig.put([0]), rig.dir.path().join(receipt::UNSYNCED));
    let start = rig.begin(1);
    let rig = rig.crash_and(|| {
        fs::write(&unsynced, []).unwrap();
        overwrite(&log, start, b"damage");
    });
    assert!(rig.has_losses() && !unsynced.exists());
}

/// The receipt shows it, whatever a power cut has done to the marks' times.
#[test]
fn a_log_that_is_put_back_without_the_marks_is_a_loss() {
    let rig = Rig::new();
    let (log, _) = rig.put([0]);
    let backup = fs::read(&log).unwrap();
    rig.put([1]);
    assert!(rig.crash_and(|| fs::write(log, backup).unwrap()).has_losses());
}

#[tokio::test]
async fn a_commit_that_fails_after_its_receipt_makes_no_old_disk() {
    for is_followed_by_a_torn_one in [false, true] {
        let rig = Rig::new();
        rig.put([0]);
        let rows =
            rows_of(1).map(|(key, value)| (key, Some(value))).into_iter().chain(rig.engine.marks.claim(None).unwrap());
        rig.engine
            .save(&mut rig.engine.log.lock(), Batch { erase: Vec::new(), rows: rows.collect() }, Default::default())
            .unwrap();
        let (log, _) = rig.place_of(&rows_of(0)[1].0);
        let torn = is_followed_by_a_torn_one.then(|| rig.begin(2));
        rig.seal();
        rig.tidy(3);
        let rig = rig.crash_and(|| torn.into_iter().for_each(|start| overwrite(&log, start + 1024, &[0; 512])));
        assert!(!rig.has_losses() && !rig.engine.was_put_back);
        assert_eq!(rig.held().await, (vec![0, 1], vec![]));
    }
}

/// Rot changes no time, and a write from here would. So the receipts are judged by themselves.
#[test]
fn only_the_receipt_that_a_later_commit_would_have_written_must_be_sound() {
    for commits in 1..=2 {
        let rig = Rig::new();
        (0..commits).for_each(|number| _ = rig.put([number]));
        let salt =
            index::decode::<record::Checkpoint>(&rig.engine.index.db.get(b"\0log").unwrap().unwrap()).unwrap().salt;
        let claim: marks::Claim =
            index::decode(&rig.engine.index.db.get(marks::CLAIM_ROWS[0]).unwrap().unwrap()).unwrap();
        let [own, next] = [commits, commits + 1].map(|number| rig.marks()[number as usize % 2].clone());
        overwrite(&own, 0, &[0xee; 512]);
        assert!(rig.engine.marks.receipts(salt).would_show(claim.number + 1));
        overwrite(&next, 0, &[0xee; 512]);
        assert!(!rig.engine.marks.receipts(salt).would_show(claim.number + 1));
    }
}

/// The power cut has taken the marks back to the backup's moment, so the tool skips them.
#[test]
fn on_zfs_a_backup_from_just_before_a_power_cut_is_noticed_and_a_crash_is_not() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("as-on-zfs"), []).unwrap();
    let rig = Rig::open(dir);
    rig.put([0]);
    rig.put([1]);
    let receipt = rig.dir.path().join("receipt-odd");
    let rig = rig.crash_and(|| ());
    assert!(!rig.engine.was_put_back && !rig.engine.may_lack_last_commits);
    // Some file systems keep whole seconds.
    std::thread::sleep(Duration::from_millis(1100));
    let rig = rig.crash_and(|| fs::write(&receipt, fs::read(&receipt).unwrap()).unwrap());
    assert!(rig.engine.may_lack_last_commits && !rig.engine.was_put_back);
}

#[derive(Default)]
struct Notes(parking_lot::Mutex<Vec<(Progress, Outlasts)>>);

impl Witness for Notes {
    fn note(&self, progress: Progress, outlasts: Outlasts) {
        self.0.lock().push((progress, outlasts));
    }
}

/// Backs the store up after so many commits, makes another, and restores the backup. Returns whether the notes that outlast a
/// power cut expose it.
fn is_exposed_after_a_power_cut(rig: Rig, commits: u32) -> bool {
    let copy = |from: &std::path::Path, to: &std::path::Path| {
        assert!(std::process::Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    let (folder, backup, notes) = (rig.dir.path().to_owned(), tempfile::tempdir().unwrap(), Arc::<Notes>::default());
    (0..commits).for_each(|number| _ = rig.put([number]));
    let rig = rig.crash_and(|| copy(&folder, backup.path()));
    rig.engine.set_witness(notes.clone());
    rig.put([commits]);
    let lacks_synced = |rig: &Rig| {
        notes.0.lock().iter().any(|&(noted, outlasts)| outlasts == Outlasts::PowerCut && rig.engine.lacks(noted))
    };
    let rig = rig.crash_and(|| ());
    assert!(!lacks_synced(&rig));
    lacks_synced(&rig.crash_and(|| {
        fs::remove_dir_all(&folder).unwrap();
        copy(backup.path(), &folder);
    }))
}

#[test]
fn a_backup_from_before_the_first_commit_is_noticed() {
    assert!(is_exposed_after_a_power_cut(Rig::new(), 0));
}

/// There it looks like a folder that only lost power, for which the node would vouch.
#[test]
fn on_zfs_the_witness_exposes_a_backup_from_just_before_a_power_cut() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("as-on-zfs"), []).unwrap();
    assert!(is_exposed_after_a_power_cut(Rig::open(dir), 2));
}
