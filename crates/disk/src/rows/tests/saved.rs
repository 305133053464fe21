//! The saved cache, whatever has become of its file.

use std::ops::Range;

use cobble_model::mutation::without;

use super::*;
use crate::scheduler::CHUNK;

/// Their values fill three segments.
const NUMBERS: Range<u32> = 0..250;
const AMPLE: u64 = 1 << 40;

fn key(number: u32) -> Bytes {
    format!("v{number:05}").into()
}

fn value(number: u32, edition: u8) -> Bytes {
    [number as u8, edition].repeat(5000).into()
}

impl Rig {
    /// The values lie in the same places in every new store.
    fn with_edition(self, edition: u8) -> Self {
        let rows = NUMBERS.map(|number| (key(number), Some(value(number, edition)))).collect();
        self.engine.commit(Batch { erase: Vec::new(), rows }).unwrap();
        self.crash_and(|| ())
    }

    fn saved_cache(&self) -> PathBuf {
        saved_cache::path_in(self.dir.path())
    }

    fn save_cache(&self, free: u64) {
        (0..5).for_each(|_| saved_cache::save(&self.engine, free).unwrap());
    }

    fn restart_with(self, file: &[u8]) -> Self {
        let path = self.saved_cache();
        let rig = self.crash_and(|| fs::write(path, file).unwrap());
        saved_cache::restore(&rig.engine, || true).unwrap();
        rig
    }

    /// Reads all values, and returns how many were wrong and how many came from the disk.
    async fn read_edition(&self, edition: u8) -> (usize, u64) {
        let before = self.engine.values.misses();
        let found = self.view().get(NUMBERS.map(key).collect()).await.unwrap();
        let wrong = NUMBERS.zip(found).filter(|(number, found)| *found != Some(value(*number, edition))).count();
        (wrong, self.engine.values.misses() - before)
    }
}

async fn saved(edition: u8) -> (Rig, Vec<u8>) {
    let rig = Rig::new().with_edition(edition);
    assert_eq!(rig.read_edition(edition).await, (0, 250));
    rig.save_cache(AMPLE);
    let file = fs::read(rig.saved_cache()).unwrap();
    (rig, file)
}

#[tokio::test]
async fn the_cache_outlasts_crashes_and_follows_its_values_into_a_sorted_file() {
    let (rig, file) = saved(1).await;
    let rig = rig.restart_with(&file);
    assert_eq!(rig.read_edition(1).await, (0, 0));
    rig.tidy(3);
    rig.save_cache(AMPLE);
    let later = fs::read(rig.saved_cache()).unwrap();
    assert!(later != file && later.len() == file.len());
    let rig = rig.restart_with(&later);
    assert_eq!(rig.read_edition(1).await, (0, 0));
    assert_eq!(rig.restart_with(&file).read_edition(1).await, (0, 250));
}

#[tokio::test]
async fn a_stale_file_or_another_stores_gives_nothing() {
    let ((rig, stale), (_, foreign)) = (saved(1).await, saved(2).await);
    let rig = rig.restart_with(&foreign);
    assert_eq!(rig.engine.values.popular.lock().segment_count(), 0);
    assert_eq!(rig.read_edition(1).await, (0, 250));
    assert_eq!(rig.with_edition(3).restart_with(&stale).read_edition(3).await, (0, 250));
}

#[tokio::test]
async fn damage_costs_only_the_chunks_that_it_touches() {
    let ((mut rig, sound), mut dice) = (saved(1).await, StdRng::seed_from_u64(0));
    for round in 0..16 {
        let mut file = sound.clone();
        let at = dice.random_range(0..2) * CHUNK + if round < 8 { round * 5 } else { dice.random_range(0..1_000_000) };
        match round % 4 {
            0 => file[at] ^= 1,
            1 => dice.fill(&mut file[at..at + 4096]),
            2 => file[at..at + 4096].fill(0xff),
            _ => file.truncate(2 * CHUNK + at % 300_000),
        }
        rig = rig.restart_with(&file);
        let (wrong, misses) = rig.read_edition(1).await;
        assert!(wrong == 0 && (1..=105).contains(&misses), "round {round}: {wrong} wrong, {misses} misses");
    }
}

/// A store that was put back uses the same places again, and a checksum of 32 bits may be the same too.
#[tokio::test]
async fn another_rows_value_in_the_same_place_is_not_returned() {
    let rig = Rig::new().with_edition(1);
    rig.engine.values.was_read(rig.place_of(&key(7)).1, &value(8, 1));
    rig.save_cache(AMPLE);
    let file = fs::read(rig.saved_cache()).unwrap();
    let rig = rig.restart_with(&file);
    assert_eq!([rig.read_edition(1).await, rig.read_edition(1).await], [(0, 250), (0, 0)]);

    let (rig, _without) = (rig.restart_with(&file), without("cached_value_is_checked"));
    assert_eq!(rig.read_edition(1).await.0, 1);
}

#[tokio::test]
async fn the_file_needs_ample_room_shrinks_with_the_cache_and_comes_back_if_it_is_deleted() {
    let (rig, file) = saved(1).await;
    fs::remove_file(rig.saved_cache()).unwrap();
    rig.save_cache(257 << 20);
    assert!(!rig.saved_cache().exists());
    rig.save_cache(AMPLE);
    let again = fs::read(rig.saved_cache()).unwrap();
    let rig = rig.restart_with(&again);
    assert_eq!(rig.read_edition(1).await, (0, 0));

    let rig = rig.restart_with(&file);
    rig.engine.values.resize(3 << 19);
    rig.read_edition(1).await;
    rig.save_cache(AMPLE);
    assert!(fs::metadata(rig.saved_cache()).unwrap().len() <= CHUNK as u64);
}
