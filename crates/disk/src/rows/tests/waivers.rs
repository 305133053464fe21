//! Commits of one sync, on real files and the real index.

use super::*;
use crate::{rows::page_cache::PAGE, scheduler::Scheduler};

/// A store that holds the numbers below 4, with its log and the offset of the last frame. That has five pages.
///
/// A waiver runs out on a machine that stalls, so it tries until the last commit has had no receipt.
fn strained() -> (Rig, PathBuf, u64) {
    loop {
        let mut rig = Rig::new();
        let (disk, engine) = (Scheduler::without_a_clock(), Arc::into_inner(rig.engine).unwrap());
        disk.pretend_strain(true);
        rig.engine = Arc::new(Engine { disk: disk.into(), ..engine });
        rig.engine.spare.uses_filler.store(true, Relaxed);
        rig.engine.spare.prepare(4 << 20, &rig.engine.disk, || Ok(())).unwrap();
        let receipts = |rig: &Rig| rig.marks().map(|mark| fs::read(mark).unwrap());
        (0..3).for_each(|number| _ = rig.put([number]));
        let (before, (log, place)) = (receipts(&rig), rig.put([3]));
        let waiver = rig.engine.log.lock().waiver.unwrap();
        if receipts(&rig) == before && waiver.covers(REAL.stat(&log).unwrap().ctime) {
            let record = u64::from(place.offset) / PAGE as u64 * PAGE as u64;
            return (rig, log, record - frame::OVERHEAD as u64);
        }
    }
}

/// What is held, and whether losses are listed, once these pages of the last frame have been overwritten.
async fn after_harm(pages: &[u64], with: &[u8]) -> ((Vec<u32>, Vec<u32>), bool) {
    let (rig, log, frame) = strained();
    let harm = |&page: &u64| overwrite(&log, frame + page * PAGE as u64, &with.repeat(PAGE / with.len()));
    let rig = rig.crash_and(|| pages.iter().for_each(harm));
    (rig.held().await, rig.has_losses())
}

#[tokio::test]
async fn one_bad_page_of_a_frame_costs_nothing_and_more_are_reported() {
    for page in 0..5 {
        assert_eq!(after_harm(&[page], &[0]).await, ((vec![0, 1, 2, 3], vec![]), false), "page {page}");
    }
    assert_eq!(after_harm(&[1, 3], &[0]).await, ((vec![0, 1, 2, 3], vec![3]), false));
    assert_eq!(after_harm(&[0, 1, 2, 3, 4], &[0]).await, ((vec![0, 1, 2], vec![]), true));
}

#[tokio::test]
async fn a_frame_that_was_not_written_to_its_end_is_dropped_without_a_report() {
    for page in 2..5 {
        assert_eq!(after_harm(&[page], &frame::FILLER).await, ((vec![0, 1, 2], vec![]), false), "page {page}");
    }
}

#[test]
fn a_log_that_is_put_back_is_noticed_although_no_receipt_has_changed() {
    let (rig, log, frame) = strained();
    let rig = rig.crash_and(|| {
        // Some file systems keep whole seconds.
        std::thread::sleep(Duration::from_millis(2100));
        overwrite(&log, frame, &frame::FILLER.repeat(5 * PAGE / frame::FILLER.len()));
    });
    assert!(rig.engine.was_put_back);
    let rig = rig.crash_and(|| ());
    assert!(rig.engine.was_put_back);
    rig.put([9]);
    assert!(!rig.crash_and(|| ()).engine.was_put_back);
}

#[test]
fn a_record_that_looks_unwritten_gets_a_receipt() {
    for flipped in [0, 1] {
        let (rig, ..) = strained();
        let (key, before) = (Bytes::from("v-filler"), rig.marks().map(|mark| fs::read(mark).unwrap()));
        let mut body = frame::FILLER.repeat(100);
        body.iter_mut().step_by(record::SECTOR).for_each(|byte| *byte ^= flipped);
        rig.engine.commit(Batch { erase: Vec::new(), rows: vec![(key, Some(body.into()))] }).unwrap();
        assert!(rig.marks().map(|mark| fs::read(mark).unwrap()) != before);
    }
}

#[tokio::test]
async fn a_waived_log_that_loses_both_names_is_written_again() {
    let (rig, log, _) = strained();
    fs::remove_file(log.with_extension("kept")).and(fs::remove_file(&log)).unwrap();
    rig.put([4]);
    rig.put([5]);
    let rig = rig.crash_and(|| ());
    assert_eq!(rig.held().await, (vec![0, 1, 2, 3, 4, 5], vec![]));
    assert!(!rig.has_losses() && !rig.engine.was_put_back);
}
