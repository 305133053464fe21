//! The engine without its background thread, so that each test says when logs are sealed and compacted. Dropping an
//! engine flushes nothing, and so stands for a crash.

use std::{collections::BTreeMap, os::unix::fs::FileExt, path::PathBuf, sync::mpsc::Receiver};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

mod clean_ups;
mod crashes;
mod moved;
mod places;
mod receipts;
mod saved;
mod waivers;

use super::{
    compaction::{compact, survey},
    files::Place,
    tasks::Task,
    *,
};

type Model = BTreeMap<Bytes, Bytes>;

struct Rig {
    engine: Arc<Engine>,
    tasks: Receiver<Task>,
    dir: TempDir,
}

impl Rig {
    fn new() -> Self {
        Self::open(tempfile::tempdir().unwrap())
    }

    fn open(dir: TempDir) -> Self {
        let (ask, tasks) = tasks::channel();
        Self { engine: Arc::new(Engine::open(dir.path(), ask).unwrap()), tasks, dir }
    }

    fn crash_and(self, meanwhile: impl FnOnce()) -> Self {
        drop(self.engine);
        meanwhile();
        Self::open(self.dir)
    }

    fn view(&self) -> View {
        View::live(self.engine.clone())
    }

    /// Commits a small and a large row for each number. Returns the file and the place of the last large one.
    fn put(&self, numbers: impl IntoIterator<Item = u32>) -> (PathBuf, Place) {
        let rows: Vec<_> = numbers.into_iter().flat_map(rows_of).map(|(key, value)| (key, Some(value))).collect();
        let last = rows.last().unwrap().0.clone();
        self.engine.commit(Batch { erase: Vec::new(), rows }).unwrap();
        self.place_of(&last)
    }

    fn place_of(&self, key: &[u8]) -> (PathBuf, Place) {
        let place = Place::decode(&self.engine.index.db.get(key).unwrap().unwrap()).unwrap();
        (self.engine.files.path_of(&self.engine.files.current()[&place.file]), place)
    }

    fn marks(&self) -> [PathBuf; 2] {
        marks::NAMES.map(|name| self.dir.path().join(name))
    }

    fn lose_the_receipts(&self) {
        self.marks().iter().for_each(|mark| fs::remove_file(mark).unwrap());
    }

    fn has_losses(&self) -> bool {
        self.engine.index.db.get(b"!a").unwrap().is_some()
    }

    fn seal(&self) {
        self.engine.log.lock().seal(&self.engine.files);
    }

    fn tidy(&self, tolerance: u64) {
        for job in survey(&self.engine, tolerance, &|| Ok(())).unwrap().jobs {
            compact(&self.engine, job, &|| Ok(())).unwrap();
        }
    }

    /// Of the numbers below 10, those whose small row is there, and those whose large row is damaged.
    async fn held(&self) -> (Vec<u32>, Vec<u32>) {
        let (rows, mut held, mut damaged) = (self.view().background(), Vec::new(), Vec::new());
        for (number, [small, large]) in (0..10).map(|number| (number, rows_of(number))) {
            let is_held = rows.get(vec![small.0]).await.unwrap() == [Some(small.1)];
            held.extend(is_held.then_some(number));
            match rows.get(vec![large.0.clone()]).await {
                Ok(found) => assert_eq!(found, [is_held.then_some(large.1)]),
                Err(DiskError::BadValue(key)) if key == large.0 => damaged.push(number),
                Err(error) => panic!("{error}"),
            }
        }
        (held, damaged)
    }
}

fn rows_of(number: u32) -> [Row; 2] {
    let value = |len| Bytes::from(vec![number as u8 + 1; len]);
    [(format!("a{number:05}").into(), value(30)), (format!("v{number:05}").into(), value(10_000))]
}

fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

async fn all_rows(rows: &dyn Rows) -> Model {
    let table = |table: u8| Scan {
        from: vec![table].into(),
        until: vec![table + 1].into(),
        max_rows: usize::MAX,
        max_bytes: usize::MAX,
    };
    [rows.scan(table(b'a')).await.unwrap(), rows.scan(table(b'v')).await.unwrap()].into_iter().flatten().collect()
}

fn random_batch(dice: &mut StdRng, model: &mut Model) -> Batch {
    let key = |table: char, dice: &mut StdRng| Bytes::from(format!("{table}{:03}", dice.random_range(0..200)));
    let mut batch = Batch::default();
    if dice.random_bool(0.03) {
        let (from, until) = (key('v', dice), key('v', dice));
        model.retain(|key, _| !(&from..&until).contains(&key));
        batch.erase.push((from, until));
    }
    for _ in 0..dice.random_range(1..20) {
        let (table, longest) = if dice.random() { ('a', 100) } else { ('v', 20_000) };
        let mut value = vec![0; dice.random_range(0..longest)];
        dice.fill(&mut value[..]);
        let (key, value) = (key(table, dice), dice.random_bool(0.8).then(|| Bytes::from(value)));
        model.remove(&key);
        model.extend(value.clone().map(|value| (key.clone(), value)));
        batch.rows.push((key, value));
    }
    batch
}

#[tokio::test]
async fn commits_compactions_and_crashes_in_any_order_leave_what_a_map_would_hold() {
    for seed in 0..8 {
        let (mut dice, mut rig, mut model) = (StdRng::seed_from_u64(seed), Rig::new(), Model::new());
        let (mut snapshot, mut jobs) = (None, Vec::new());
        for _ in 0..400 {
            let Engine { spare, disk, .. } = &*rig.engine;
            match dice.random_range(0..20) {
                0 => {
                    (snapshot, jobs) = (None, Vec::new());
                    rig = rig.crash_and(|| ());
                }
                1 => rig.seal(),
                2 if !spare.is_ready() => spare.prepare(1 << 20, disk, || Ok(())).unwrap(),
                3 => snapshot = Some((View::frozen(rig.engine.clone()), model.clone())),
                4 => jobs.extend(survey(&rig.engine, 3, &|| Ok(())).unwrap().jobs),
                5 => jobs.extend(rig.tasks.try_iter().filter_map(|task| match task {
                    Task::Compact(job) => Some(job),
                    _ => None,
                })),
                6 | 7 => {
                    // Commits go on between the steps of a compaction, which may be broken off at any of them.
                    let shared = parking_lot::Mutex::new((&mut dice, &mut model));
                    let meanwhile = || {
                        let (dice, model) = &mut *shared.lock();
                        rig.engine.commit(random_batch(dice, model)).unwrap();
                        if dice.random_bool(0.1) { Err(io::Error::other("stopped")) } else { Ok(()) }
                    };
                    let _ = jobs.pop().map(|job| compact(&rig.engine, job, &meanwhile));
                }
                8 => {
                    let found = rig.view().get(model.keys().cloned().collect()).await.unwrap();
                    assert!(found.iter().map(Option::as_ref).eq(model.values().map(Some)), "seed {seed}");
                    assert!(all_rows(&rig.view()).await == model, "seed {seed}");
                    if let Some((rows, then)) = &snapshot {
                        assert!(all_rows(rows).await == *then, "seed {seed}");
                    }
                }
                _ => rig.engine.commit(random_batch(&mut dice, &mut model)).unwrap(),
            }
        }
        rig.seal();
        rig.tidy(u64::MAX);
        let large = model.iter().filter(|(key, _)| is_large(key));
        assert_eq!(rig.engine.files.size(), large.map(|(_, value)| value.len() as u64).sum::<u64>(), "seed {seed}");
    }
}

#[tokio::test]
async fn any_one_page_of_a_log_costs_at_most_its_values_or_the_last_commit() {
    const PAGES_PER_RECORD: u32 = 3;
    for page in 0..4 * PAGES_PER_RECORD {
        let rig = Rig::new();
        let [.., (log, _)] = [0, 1, 2, 3].map(|number| rig.put([number]));
        rig.lose_the_receipts();
        let rig = rig.crash_and(|| overwrite(&log, u64::from(page) * 4096, &[0xee; 4096]));
        // The last record has no other to repeat its header and its changes.
        let loses_commit = [9, 11].contains(&page);
        let expected =
            if loses_commit { (vec![0, 1, 2], vec![]) } else { (vec![0, 1, 2, 3], vec![page / PAGES_PER_RECORD]) };
        assert_eq!(rig.held().await, expected, "page {page}");
        assert_eq!(rig.engine.index.db.get(b"!a").unwrap().is_some(), loses_commit, "page {page}");
    }
}

/// Two commits, and a power cut after which the receipts are lost too. `harm` gets the bytes of the second commit's record.
async fn after_a_power_cut(harm: impl FnOnce(&mut [u8])) -> ((Vec<u32>, Vec<u32>), bool) {
    let rig = Rig::new();
    let [_, (log, place)] = [0, 1].map(|number| rig.put([number]));
    rig.lose_the_receipts();
    let mut bytes = fs::read(&log).unwrap();
    let end = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    harm(&mut bytes[place.offset as usize / 4096 * 4096..=end]);
    let rig = rig.crash_and(|| fs::write(&log, bytes).unwrap());
    (rig.held().await, rig.engine.index.db.get(b"!a").unwrap().is_some())
}

#[tokio::test]
async fn after_a_power_cut_a_flipped_bit_in_the_last_commit_is_damage_and_a_torn_write_is_not() {
    let (torn, lost) = (((vec![0], vec![]), false), ((vec![0], vec![]), true));
    for at in [0, 15, 10_020, 10_100] {
        assert_eq!(after_a_power_cut(|record| record[at] ^= 1).await, lost, "byte {at}");
    }
    for at in [16, 5000, 10_015] {
        assert_eq!(after_a_power_cut(|record| record[at] ^= 1).await, ((vec![0, 1], vec![1]), false), "byte {at}");
    }
    for at in [1, 15, 16, 700, 10_020, 10_100] {
        assert_eq!(after_a_power_cut(|record| record[at..].fill(0)).await, torn, "written up to byte {at}");
    }
    for sector in 0..20 {
        let unwritten = |record: &mut [u8]| record.chunks_mut(512).nth(sector).unwrap().fill(0);
        assert_eq!(after_a_power_cut(unwritten).await, torn, "sector {sector}");
    }
}

#[test]
fn rows_that_are_put_back_by_one_commit_are_noticed_and_a_crash_is_not() {
    for commits in 1..=4 {
        let rig = Rig::new();
        rig.put([0]);
        let rig = rig.crash_and(|| ());
        assert!(!rig.engine.was_put_back);
        (1..commits).for_each(|number| _ = rig.put([number]));
        let (log, _) = rig.put([commits]);
        let [even, odd] = rig.marks();
        let backup = [log, even, odd].map(|file| (fs::read(&file).unwrap(), file));
        // Some file systems keep whole seconds.
        std::thread::sleep(Duration::from_millis(1100));
        rig.put([9]);
        let rig = rig.crash_and(|| backup.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap()));
        assert!(rig.engine.was_put_back && rig.engine.index.db.get(b"!a").unwrap().is_none());

        // The evidence lasts until the next commit.
        let rig = rig.crash_and(|| ());
        assert!(rig.engine.was_put_back);
        rig.put([9]);
        assert!(!rig.crash_and(|| ()).engine.was_put_back);
    }
}

#[tokio::test]
async fn a_gap_in_the_log_is_listed_as_a_loss_and_the_commits_after_it_are_kept() {
    let rig = Rig::new();
    let places: Vec<_> = (0..5).map(|number| rig.put([number])).collect();
    let spoil = |(log, place): &(PathBuf, Place)| overwrite(log, place.end(), b"damage");
    let rig = rig.crash_and(|| places[1..3].iter().for_each(spoil));
    assert_eq!(rig.held().await, (vec![0, 2, 3, 4], vec![]));
    assert!(rig.engine.index.db.get(b"!a").unwrap().is_some_and(|until| until == b"b"));
    rig.put([7]);
    assert_eq!(rig.crash_and(|| ()).held().await, (vec![0, 2, 3, 4, 7], vec![]));
}

#[tokio::test]
async fn a_commit_that_failed_after_its_sync_does_not_come_back_behind_a_later_one() {
    let rig = Rig::new();
    rig.put([0]);
    let Engine { log, files, spare, disk, .. } = &*rig.engine;
    let rows = rows_of(1).map(|(key, value)| (key, Some(value))).to_vec();
    log.lock().append(Batch { erase: Vec::new(), rows }, Default::default(), files, spare, disk).unwrap();
    rig.put([2]);
    assert_eq!(rig.crash_and(|| ()).held().await, (vec![0, 2], vec![]));
}

#[tokio::test]
async fn a_damaged_file_is_kept_until_its_bad_row_is_written_again() {
    let rig = Rig::new();
    rig.put(0..3);
    rig.seal();
    rig.tidy(3);
    let (file, place) = rig.place_of(&rows_of(1)[1].0);
    overwrite(&file, place.end() - 1, b"x");
    assert_eq!(rig.held().await, (vec![0, 1, 2], vec![1]));

    rig.tidy(3);
    assert_eq!(rig.held().await, (vec![0, 1, 2], vec![1]));
    assert!(file.exists() && rig.place_of(&rows_of(0)[1].0).0 != file);

    rig.put([1]);
    rig.tidy(3);
    assert_eq!(rig.held().await, (vec![0, 1, 2], vec![]));
    assert!(!file.exists());
}

#[tokio::test]
async fn compaction_lays_values_side_by_side_in_the_order_of_their_keys() {
    let rig = Rig::new();
    [3, 0, 2, 1].into_iter().for_each(|number| _ = rig.put([number]));
    rig.seal();
    rig.tidy(3);
    let offsets = [0, 1, 2, 3].map(|number| rig.place_of(&rows_of(number)[1].0).1.offset);
    assert_eq!(offsets, [0, 10_000, 20_000, 30_000]);
}

#[tokio::test]
async fn a_file_that_cannot_be_opened_costs_its_own_rows() {
    let rig = Rig::new();
    rig.put(0..2);
    rig.seal();
    rig.tidy(3);
    let ((sorted, _), (log, _)) = (rig.place_of(&rows_of(0)[1].0), rig.put([2]));
    let spoil = |file: &Path| fs::remove_file(file).and_then(|()| fs::create_dir(file)).unwrap();
    let rig = rig.crash_and(|| spoil(&sorted));
    assert_eq!(rig.held().await, (vec![0, 1, 2], vec![0, 1]));
    assert!(rig.engine.index.db.get(b"!a").unwrap().is_none());

    let (later_log, _) = rig.put([3]);
    assert_ne!(later_log, log);
    let rig = rig.crash_and(|| spoil(&later_log));
    assert!(rig.engine.index.db.get(b"!a").unwrap().is_some());
}

#[tokio::test]
async fn files_without_a_live_value_are_deleted_before_any_is_written() {
    let rig = Rig::new();
    rig.put([0]);
    rig.seal();
    let (dead, _) = rig.put([1]);
    rig.seal();
    rig.put([1]);
    rig.seal();
    let (first, files) = (survey(&rig.engine, 3, &|| Ok(())).unwrap().jobs.remove(0), rig.engine.files.current().len());
    compact(&rig.engine, first, &|| Err(io::Error::other("no room"))).unwrap();
    assert!(!dead.exists() && rig.engine.files.current().len() == files - 1);
}

#[tokio::test]
async fn damage_to_the_end_of_the_log_is_not_taken_for_a_torn_write_once_it_was_synced() {
    for zeros in [1, 10, 30_000] {
        let rig = Rig::new();
        let [_, (log, place)] = [0, 1].map(|number| rig.put([number]));
        let rig = rig.crash_and(|| overwrite(&log, place.end() - 1, &vec![0; zeros]));
        assert_eq!(rig.held().await, if zeros == 1 { (vec![0, 1], vec![1]) } else { (vec![0], vec![]) });
        assert_eq!(rig.engine.index.db.get(b"!a").unwrap().is_none(), zeros == 1);
    }
}
