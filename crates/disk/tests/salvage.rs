//! Whatever happens to a file of the index, every row is right afterwards or lies in a range that is listed as lost.

use std::{collections::BTreeMap, fs, path::Path};

use bytes::Bytes;
use cobble_disk::RocksStore;
use cobble_host::{Batch, DiskError, Row, Rows, Scan, Store, disk::LOST_TABLE};
use cobble_model::ranges::Ranges;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const TABLES: [u8; 3] = *b"aem";
const ROWS: u32 = 2000;

type Model = BTreeMap<Bytes, Bytes>;

async fn table(store: &RocksStore, table: u8) -> Result<Vec<Row>, DiskError> {
    let (from, until) = (vec![table].into(), vec![table + 1].into());
    store.scan(Scan { from, until, max_rows: usize::MAX, max_bytes: usize::MAX }).await
}

async fn rows(store: &RocksStore) -> Result<Model, DiskError> {
    let mut rows = Model::new();
    for name in TABLES {
        rows.extend(table(store, name).await?);
    }
    // Only a lookup reads the filters.
    store.get(rows.keys().cloned().collect()).await.map(|_| rows)
}

/// A store whose index has no parity, as if the damage were more than that can repair.
async fn fill(dir: &Path, shares: &[f64], dice: &mut StdRng) -> Model {
    let model = fill_with_parity(dir, shares, dice).await;
    let _ = fs::remove_dir_all(dir.join("index/parity"));
    model
}

/// Each start makes a file of what the one before it wrote. The last commit is only in the log.
async fn fill_with_parity(dir: &Path, shares: &[f64], dice: &mut StdRng) -> Model {
    let mut model = Model::new();
    for &share in shares {
        let mut batch = Batch::default();
        for (table, number) in TABLES.into_iter().flat_map(|table| (0..ROWS).map(move |number| (table, number))) {
            if dice.random_bool(share) {
                let key = Bytes::from([&[table][..], &number.to_be_bytes()].concat());
                let value = dice.random_bool(0.9).then(|| Bytes::copy_from_slice(&dice.random::<[u8; 32]>()));
                model.remove(&key);
                model.extend(value.clone().map(|value| (key.clone(), value)));
                batch.rows.push((key, value));
            }
        }
        RocksStore::open(dir).unwrap().commit(batch).await.unwrap();
    }
    model
}

/// Opens the store again for as long as it meets damage, as a node does. Returns its rows and its lost ranges.
async fn recover(dir: &Path) -> (Model, Ranges) {
    let has_parity = dir.join("index/parity").exists();
    let mut store = RocksStore::open(dir).unwrap();
    // The first start may repair only the files that have parity.
    for _ in 0..1 + usize::from(has_parity) {
        if rows(&store).await.is_err() {
            assert!(store.is_rotten());
            drop(store);
            store = RocksStore::open(dir).unwrap();
        }
    }
    assert!(!store.is_rotten());
    let lost = table(&store, LOST_TABLE).await.unwrap().into_iter().map(|(key, until)| key.slice(1..)..until);
    (rows(&store).await.unwrap(), lost.collect())
}

fn files(dir: &Path, is_wanted: impl Fn(&str) -> bool) -> Vec<std::path::PathBuf> {
    let mut files: Vec<_> = fs::read_dir(dir.join("index")).unwrap().map(|file| file.unwrap().path()).collect();
    files.retain(|path| is_wanted(path.file_name().unwrap().to_str().unwrap()));
    files.sort_by_key(|path| path.metadata().unwrap().len());
    files
}

fn flip(path: &Path, at: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = at(bytes.len());
    bytes[at] ^= 4;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn no_damage_to_the_index_goes_unlisted() {
    let with_losses = damage_at_random(fill).await;
    assert!(with_losses > 30, "{with_losses}");
}

#[tokio::test]
async fn no_damage_goes_unlisted_beside_parity() {
    damage_at_random(fill_with_parity).await;
}

/// Returns how many of the stores have listed a loss.
async fn damage_at_random(fill: impl AsyncFn(&Path, &[f64], &mut StdRng) -> Model) -> usize {
    let mut with_losses = 0;
    for seed in 0..60 {
        let (dir, mut dice) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let model = fill(dir.path(), &[1.0, 0.3, 0.01], &mut dice).await;
        let mut files = files(dir.path(), |name| name.ends_with("sst") || name.starts_with("MAN") || name == "CURRENT");
        for _ in 0..dice.random_range(1..=3) {
            let file = files.choose(&mut dice).unwrap().clone();
            match dice.random_range(0..8) {
                0 => fs::remove_file(&file).unwrap(),
                1 => flip(&file, |len| len - 1 - dice.random_range(0..len.min(2000))),
                _ => flip(&file, |len| dice.random_range(0..len)),
            }
            files.retain(|file| file.exists());
        }
        let (rows, lost) = recover(dir.path()).await;
        let is_wrong = |key: &&Bytes| !lost.contains(key) && rows.get(*key) != model.get(*key);
        assert_eq!(rows.keys().chain(model.keys()).find(is_wrong), None, "seed {seed}");
        with_losses += usize::from(!lost.is_empty());
    }
    with_losses
}

#[tokio::test]
async fn with_parity_damage_to_every_file_of_the_index_costs_no_row() {
    for seed in 0..20 {
        let (dir, mut dice) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let model = fill_with_parity(dir.path(), &[1.0, 0.3], &mut dice).await;
        let store = RocksStore::open(dir.path()).unwrap();
        let is_vital = |name: &str| name.ends_with("sst") || name.starts_with("MAN");
        let parity = |file: &Path| {
            dir.path().join("index/parity").join(file.file_name().unwrap()).with_added_extension("parity")
        };
        // This ends with the parity up to date, and nothing under way.
        store.reclaim().await.unwrap();
        drop(store);
        assert!(files(dir.path(), |name| name.ends_with("sst")).iter().any(|table| parity(table).exists()));
        // Files that compaction has replaced have no parity, and may not have been deleted yet.
        for file in files(dir.path(), is_vital).into_iter().filter(|file| parity(file).exists()) {
            flip(&file, |len| len - 1 - dice.random_range(0..40));
            for file in [parity(&file), file].iter().cycle().take(8) {
                flip(file, |len| dice.random_range(0..len));
            }
        }
        flip(&dir.path().join("index/CURRENT"), |len| dice.random_range(0..len));
        let (rows, lost) = recover(dir.path()).await;
        assert!(rows == model && lost.is_empty(), "seed {seed}");
    }
}

#[tokio::test]
async fn two_bad_blocks_cost_their_own_rows_and_the_other_files_fill_the_gaps() {
    let dir = tempfile::tempdir().unwrap();
    // With a third commit, RocksDB might merge the files.
    let model = fill(dir.path(), &[1.0, 0.3], &mut StdRng::seed_from_u64(0)).await;
    let largest = files(dir.path(), |name| name.ends_with("sst")).pop().unwrap();
    flip(&largest, |len| len / 5);
    flip(&largest, |len| len / 5 * 4);
    let (rows, lost) = recover(dir.path()).await;
    assert_eq!(lost.iter().count(), 2);
    assert!(model.keys().filter(|key| lost.contains(key)).count() < 300);
    assert!(rows.keys().any(|key| lost.contains(key)) && rows.iter().all(|(key, value)| model[key] == value));
}

#[tokio::test]
async fn a_bad_manifest_discards_no_row() {
    let dir = tempfile::tempdir().unwrap();
    let model = fill(dir.path(), &[1.0, 0.3, 0.01], &mut StdRng::seed_from_u64(0)).await;
    flip(&files(dir.path(), |name| name.starts_with("MANIFEST"))[0], |len| len / 2);
    let (rows, lost) = recover(dir.path()).await;
    assert!(rows == model && model.keys().all(|key| lost.contains(key)));
}

#[tokio::test]
async fn a_bad_type_of_record_in_a_manifest_hangs_no_start() {
    let second_type = |manifest: &Path| {
        let bytes = fs::read(manifest).unwrap();
        7 + usize::from(u16::from_le_bytes([bytes[4], bytes[5]])) + 6
    };
    let (dir, blocks) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let model = fill(dir.path(), &[1.0, 0.3, 0.01], &mut StdRng::seed_from_u64(0)).await;
    drop(cobble_disk::BlockDisks::open(&[blocks.path().into()]).unwrap());
    for store in [&dir, &blocks] {
        let manifest = &files(store.path(), |name| name.starts_with("MANIFEST"))[0];
        flip(manifest, |_| second_type(manifest));
    }
    assert!(recover(dir.path()).await.0 == model);
    assert_eq!(cobble_disk::BlockDisks::open(&[blocks.path().into()]).unwrap().disks()[0].set_aside, None);
}

#[tokio::test]
async fn damage_to_the_list_of_losses_is_not_taken_for_an_empty_list() {
    let dir = tempfile::tempdir().unwrap();
    fill(dir.path(), &[1.0, 0.3], &mut StdRng::seed_from_u64(0)).await;
    let largest = || files(dir.path(), |name| name.ends_with("sst")).pop().unwrap();
    flip(&largest(), |len| len / 2);
    let (_, first) = recover(dir.path()).await;
    // That puts all rows in one file, which begins with the list.
    RocksStore::open(dir.path()).unwrap().reclaim().await.unwrap();
    fs::remove_dir_all(dir.path().join("index/parity")).unwrap();
    flip(&largest(), |_| 10);
    let (_, second) = recover(dir.path()).await;
    assert!(!first.is_empty() && first.iter().all(|range| second.contains(&range.start)));
}

#[tokio::test]
async fn tables_without_their_footers_keep_every_row_and_every_deletion() {
    for spoilt in [1, 53, 512] {
        let dir = tempfile::tempdir().unwrap();
        let mut model = fill(dir.path(), &[1.0], &mut StdRng::seed_from_u64(0)).await;
        // These compress well, unlike the others.
        let names = (0..ROWS).map(|number| Bytes::from(format!("m{number:040}")));
        let mut rows: Vec<_> = names.map(|key| (key.clone(), Some(key))).collect();
        rows.extend(model.keys().step_by(7).map(|key| (key.clone(), None)));
        model.retain(|key, _| key[0] != b'e');
        for (key, value) in &rows {
            model.remove(key);
            model.extend(value.clone().map(|value| (key.clone(), value)));
        }
        let batch = Batch { erase: vec![("e".into(), "f".into())], rows };
        RocksStore::open(dir.path()).unwrap().commit(batch).await.unwrap();
        drop(RocksStore::open(dir.path()).unwrap());
        let _ = fs::remove_dir_all(dir.path().join("index/parity"));
        for table in files(dir.path(), |name| name.ends_with("sst")) {
            (1..=spoilt).for_each(|back| flip(&table, |len| len - back));
        }
        let (rows, lost) = recover(dir.path()).await;
        assert!(rows == model && !lost.is_empty(), "{spoilt} bytes");
    }
}

#[tokio::test]
async fn many_bad_blocks_in_one_table_cost_only_their_own_rows() {
    const SPOTS: usize = 12;
    /// Of 4 KiB, with rows of some 45 bytes.
    const ROWS_IN_A_BLOCK: usize = 110;
    let dir = tempfile::tempdir().unwrap();
    let model = fill(dir.path(), &[1.0, 0.0], &mut StdRng::seed_from_u64(0)).await;
    let largest = files(dir.path(), |name| name.ends_with("sst")).pop().unwrap();
    (1..=SPOTS).for_each(|spot| flip(&largest, |len| len / (SPOTS + 2) * spot));
    let (rows, lost) = recover(dir.path()).await;
    assert!(rows.iter().all(|(key, value)| model[key] == value));
    assert!(model.keys().all(|key| rows.contains_key(key) != lost.contains(key)));
    assert!(model.len() - rows.len() <= SPOTS * ROWS_IN_A_BLOCK, "{} of {} are left", rows.len(), model.len());
}

/// A full node reclaims.
#[tokio::test]
async fn reclaiming_room_keeps_the_values_whose_rows_are_lost() {
    let dir = tempfile::tempdir().unwrap();
    fill(dir.path(), &[1.0, 0.3], &mut StdRng::seed_from_u64(0)).await;
    files(dir.path(), |name| name.ends_with("sst")).iter().for_each(|table| fs::remove_file(table).unwrap());
    recover(dir.path()).await;
    let store = RocksStore::open(dir.path()).unwrap();
    assert!(store.keeps_orphans());
    store.reclaim().await.unwrap();
    assert!(store.keeps_orphans(), "the values whose rows are lost were let go");
}
