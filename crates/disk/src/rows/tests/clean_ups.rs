//! Something else deletes or empties the store's files.

use super::*;

/// Those of the index whose names hold `part`.
fn index_files(rig: &Rig, part: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(&rig.engine.index.folder).unwrap().map(Result::unwrap);
    let named = files.filter(|file| file.file_name().to_str().unwrap().contains(part));
    named.map(|file| file.path()).filter(|path| path.is_file()).collect()
}

async fn assert_whole_after_a_crash(rig: Rig, numbers: std::ops::Range<u32>) {
    let rig = rig.crash_and(|| ());
    assert!(!rig.has_losses() && !rig.engine.was_put_back);
    assert_eq!(rig.held().await, (numbers.collect(), Vec::new()));
}

#[tokio::test]
async fn deleted_files_of_the_index_are_back_before_the_next_commit_ends() {
    for part in [".sst", "MANIFEST", "CURRENT", ""] {
        let rig = Rig::new();
        rig.put([0]);
        rig.engine.index.flush().unwrap();
        // A folder's time moves in steps.
        std::thread::sleep(Duration::from_millis(20));
        index_files(&rig, part).into_iter().for_each(|file| fs::remove_file(file).unwrap());
        rig.put([1]);
        assert_whole_after_a_crash(rig, 0..2).await;
    }
}

#[tokio::test]
async fn a_deleted_manifest_is_replaced_before_a_log_is_deleted() {
    let rig = Rig::new();
    rig.put([0]);
    fs::remove_dir_all(&rig.engine.index.folder).unwrap();
    rig.put([1]);
    rig.seal();
    rig.tidy(3);
    assert_whole_after_a_crash(rig, 0..2).await;
}

#[tokio::test]
async fn so_is_one_that_is_deleted_as_soon_as_it_is_made_or_gives_way_to_an_earlier_one() {
    for puts_back in [false, true] {
        let rig = Rig::new();
        let files = |rig: &Rig| [index_files(rig, "MANIFEST"), index_files(rig, "CURRENT")].concat();
        let earlier = Vec::from_iter(files(&rig).into_iter().filter_map(|file| Some((fs::read(&file).ok()?, file))));
        rig.put([0]);
        if puts_back {
            rig.seal();
            rig.tidy(3);
        } else {
            rig.engine.index.db.flush().unwrap();
        }
        files(&rig).into_iter().for_each(|file| drop(fs::remove_file(file)));
        earlier.iter().filter(|_| puts_back).for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
        rig.engine.undo_clean_ups().unwrap();
        assert_whole_after_a_crash(rig, 0..1).await;
    }
}

/// A power cut amid an append could spoil the records before it.
#[test]
fn a_manifest_in_use_never_grows() {
    let has_grown = || {
        let rig = Rig::new();
        let index = &rig.engine.index;
        let grows_by = |change: &dyn Fn()| {
            let name = fs::read_to_string(index.folder.join("CURRENT")).unwrap();
            let manifest = File::open(index.folder.join(name.trim_end())).unwrap();
            let before = manifest.metadata().unwrap().len();
            change();
            manifest.metadata().unwrap().len() != before
        };
        (0..10).any(|number| {
            rig.put([number]);
            grows_by(&|| index.flush().unwrap())
                || grows_by(&|| drop(tight::tend(index)))
                || number % 3 == 2 && grows_by(&|| index.db.compact_range(None::<&[u8]>, None::<&[u8]>))
        })
    };
    assert!(!has_grown());
    let _without = cobble_model::mutation::without("manifest_is_written_once");
    assert!(has_grown());
}

#[tokio::test]
async fn a_table_that_is_deleted_as_soon_as_it_is_made_is_written_again() {
    let rig = Rig::new();
    rig.put([0]);
    rig.engine.index.db.flush().unwrap();
    index_files(&rig, ".sst").into_iter().for_each(|file| fs::remove_file(file).unwrap());
    rig.engine.undo_clean_ups().unwrap();
    assert_whole_after_a_crash(rig, 0..1).await;
}

#[tokio::test]
async fn a_log_that_is_deleted_or_rotated_just_before_a_crash_loses_nothing() {
    for leaves_an_empty_one in [false, true] {
        let rig = Rig::new();
        let (log, _) = rig.put([0, 1]);
        fs::remove_file(&log).unwrap();
        if leaves_an_empty_one {
            File::create(log).unwrap();
        }
        assert_whole_after_a_crash(rig, 0..2).await;
    }
}

#[tokio::test]
async fn a_deleted_log_is_put_back_although_its_name_cannot_be_looked_up_at_first() {
    let rig = Rig::new();
    let (log, _) = rig.put([0]);
    fs::remove_file(&log).and_then(|()| std::os::unix::fs::symlink(&log, &log)).unwrap();
    let errors = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(300));
        fs::remove_file(log).unwrap();
    });
    assert_whole_after_a_crash(rig, 0..1).await;
    errors.join().unwrap();
}

#[tokio::test]
async fn an_earlier_log_that_is_put_back_is_reported_only_if_it_has_live_values() {
    for was_emptied in [false, true] {
        let rig = Rig::new();
        let (log, _) = rig.put([0]);
        rig.seal();
        rig.put([1]);
        rig.engine.index.flush().unwrap();
        let bytes = fs::read(&log).unwrap();
        if was_emptied {
            rig.tidy(3);
            // Release 0.4 knows no second names.
            fs::write(log.with_extension("kept"), bytes).unwrap();
        }
        let rig = rig.crash_and(|| drop(fs::remove_file(&log)));
        assert_eq!(
            survey(&rig.engine, 3, &|| Ok(())).unwrap().rescued_logs,
            Vec::from_iter((!was_emptied).then(|| log.clone()))
        );
        rig.tidy(3);
        assert!(!log.exists() && !log.with_extension("kept").exists());
        assert_whole_after_a_crash(rig, 0..2).await;
    }
}

#[tokio::test]
async fn an_emptied_log_gets_its_recent_values_back_with_or_without_another_commit() {
    for commits in [1, 2] {
        let rig = Rig::new();
        File::create(rig.put([0]).0).unwrap();
        if commits == 2 {
            drop(rig.put([1]))
        } else {
            rig.engine.undo_clean_ups().unwrap()
        }
        assert!(!rig.engine.index.needs_reopening.load(Relaxed));
        assert_whole_after_a_crash(rig, 0..commits).await;
    }
}

#[tokio::test]
async fn values_of_an_emptied_file_that_are_not_in_memory_are_listed_as_lost() {
    let rig = Rig::new();
    let (log, _) = rig.put([0]);
    let rig = rig.crash_and(|| ());
    File::create(log).unwrap();
    rig.engine.undo_clean_ups().unwrap();
    assert!(rig.engine.index.needs_reopening.load(Relaxed));
    rig.put([1]);
    let rig = rig.crash_and(|| ());
    assert!(!rig.has_losses() && rig.engine.index.db.get(b"!v").unwrap().is_some());
    assert_eq!(rig.held().await, (vec![0, 1], vec![0]));
}
