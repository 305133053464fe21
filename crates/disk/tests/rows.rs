//! The row store against a real disk.

use std::{
    fs,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use bytes::Bytes;
use cobble_disk::RocksStore;
use cobble_host::{Batch, DiskError, Rows, Scan, Store};

fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

fn put(rows: &[(&str, &str)]) -> Batch {
    Batch { erase: vec![], rows: rows.iter().map(|(key, value)| (bytes(key), Some(bytes(value)))).collect() }
}

async fn value(rows: &dyn Rows, key: &str) -> Option<Bytes> {
    rows.get(vec![bytes(key)]).await.unwrap().remove(0)
}

async fn keys(rows: &dyn Rows, from: &str, until: &str, max_rows: usize, max_bytes: usize) -> Vec<Bytes> {
    let scan = Scan { from: bytes(from), until: bytes(until), max_rows, max_bytes };
    rows.scan(scan).await.unwrap().into_iter().map(|(key, _)| key).collect()
}

#[tokio::test]
async fn rows_that_are_only_on_disk_are_found_beside_cached_ones() {
    let dir = tempfile::tempdir().unwrap();
    let large = "x".repeat(20_000);
    let store = RocksStore::open(dir.path()).unwrap();
    store.commit(put(&[("a1", "small"), ("v1", &large)])).await.unwrap();
    drop(store);

    let store = RocksStore::open(dir.path()).unwrap();
    store.commit(put(&[("a2", "fresh")])).await.unwrap();
    for _cold_then_cached in 0..2 {
        let found = store.get(["a2", "a1", "a3", "v1", "v2"].map(bytes).to_vec()).await.unwrap();
        assert_eq!(found, [Some(bytes("fresh")), Some(bytes("small")), None, Some(bytes(&large)), None]);
    }
}

#[tokio::test]
async fn a_batch_erases_first_and_a_snapshot_does_not_see_it() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path()).unwrap();
    store.commit(put(&[("v1", "old"), ("v2", "old"), ("v3", "old"), ("v4", "old")])).await.unwrap();
    let before = store.snapshot();
    let rows = vec![(bytes("v2"), Some(bytes("new"))), (bytes("v4"), None)];
    store.commit(Batch { erase: vec![(bytes("v1"), bytes("v3"))], rows }).await.unwrap();

    assert_eq!(keys(&store, "v", "w", 9, 99).await, ["v2", "v3"]);
    assert_eq!(value(&store, "v2").await.unwrap(), "new");
    assert_eq!(keys(&*before, "v", "w", 9, 99).await, ["v1", "v2", "v3", "v4"]);
    assert_eq!(value(&*before, "v2").await.unwrap(), "old");
}

#[tokio::test]
async fn a_scan_stops_at_each_of_its_bounds() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path()).unwrap();
    store.commit(put(&[("a1", "123"), ("a2", "123"), ("a3", "123"), ("b1", "123")])).await.unwrap();
    assert_eq!(keys(&store, "a2", "b1", 9, 99).await, ["a2", "a3"]);
    assert_eq!(keys(&store, "a", "b", 2, 99).await, ["a1", "a2"]);
    assert_eq!(keys(&store, "a", "b", 9, 6).await, ["a1", "a2"]);
    assert_eq!(keys(&store, "a", "b", 9, 1).await, ["a1"]);
}

#[tokio::test]
async fn a_log_with_a_damaged_tail_opens_at_an_earlier_commit() {
    let dir = tempfile::tempdir().unwrap();
    // Without a prepared log the store soon changes to another, and then saves both commits in its index.
    let young = RocksStore::open(dir.path()).unwrap();
    while !dir.path().join("values/spare").exists() {
        std::thread::yield_now();
    }
    drop(young);
    let store = RocksStore::open(dir.path()).unwrap();
    store.commit(put(&[("a1", "first"), ("v1", "first")])).await.unwrap();
    store.commit(put(&[("a1", "second"), ("v1", "second")])).await.unwrap();
    drop(store);
    let files = fs::read_dir(dir.path().join("values")).unwrap().map(|file| file.unwrap().path());
    let log = files.filter(|path| path.extension().is_some_and(|ending| ending == "log")).max().unwrap();
    let mut content = fs::read(&log).unwrap();
    // A log ends in zeros that mean nothing.
    *content.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 1;
    fs::write(log, content).unwrap();
    // The receipts are lost too.
    ["mark-even", "mark-odd"].into_iter().for_each(|mark| fs::remove_file(dir.path().join(mark)).unwrap());

    let store = RocksStore::open(dir.path()).unwrap();
    assert_eq!(value(&store, "a1").await.unwrap(), "first");
    assert_eq!(value(&store, "v1").await.unwrap(), "first");
}

#[test]
fn a_store_is_private_and_an_unknown_format_is_refused() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("rows");
    drop(RocksStore::open(&dir).unwrap());
    assert_eq!(fs::metadata(&dir).unwrap().permissions().mode() & 0o777, 0o700);
    fs::write(dir.join("FORMAT"), "cobble rows 99\n").unwrap();
    let refusal = RocksStore::open(&dir).err().unwrap().to_string();
    assert!(refusal.contains("cobble rows 99"), "{refusal}");
}

/// A file system of a few MiB, unmounted when dropped.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn mount(at: &Path) -> Option<Self> {
        let mounted = Command::new("mount").args(["-t", "tmpfs", "-o", "size=96m", "tmpfs"]).arg(at).output();
        mounted.is_ok_and(|output| output.status.success()).then(|| Self(at.into()))
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[tokio::test]
async fn a_full_disk_refuses_commits_loses_nothing_and_resumes() {
    let dir = tempfile::tempdir().unwrap();
    let Some(_disk) = SmallDisk::mount(dir.path()) else {
        return eprintln!("skipped: mounting a small file system needs root");
    };
    let (rows, filler) = (dir.path().join("rows"), dir.path().join("filler"));
    let store = RocksStore::open(&rows).unwrap();
    fs::write(&filler, vec![1; 94 << 20]).unwrap();

    let body = "x".repeat(50_000);
    let mut saved = 0;
    let refusal = loop {
        match store.commit(put(&[(&format!("v{saved:03}"), &body)])).await {
            Ok(()) => saved += 1,
            Err(error) => break error,
        }
    };
    assert!(saved > 0 && matches!(refusal, DiskError::Full), "{refusal} after {saved} commits");
    assert!(matches!(store.commit(put(&[("a", &body)])).await, Err(DiskError::Full)));
    assert_eq!(keys(&store, "v", "w", 999, usize::MAX).await.len(), saved);

    fs::remove_file(filler).unwrap();
    let resumed = async {
        while store.commit(put(&[("a", "after")])).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), resumed).await.expect("commits resume once there is room");
    drop(store);
    let store = RocksStore::open(&rows).unwrap();
    assert!(keys(&store, "v", "w", 999, usize::MAX).await.len() >= saved);
    assert_eq!(value(&store, "a").await.unwrap(), "after");
}

#[tokio::test]
async fn the_saved_cache_gives_way_on_a_disk_that_is_nearly_full() {
    let dir = tempfile::tempdir().unwrap();
    let Some(_disk) = SmallDisk::mount(dir.path()) else {
        return eprintln!("skipped: mounting a small file system needs root");
    };
    let (rows, saved) = (dir.path().join("rows"), dir.path().join("rows/saved-cache"));
    RocksStore::open(&rows).unwrap().commit(put(&[("v", "kept")])).await.unwrap();
    assert!(fs::write(&saved, vec![1; 100 << 20]).is_err());
    let store = RocksStore::open(&rows).unwrap();
    assert!(!saved.exists() && value(&store, "v").await.unwrap() == "kept");

    fs::write(&saved, "as if the disk had filled since").unwrap();
    store.keep_warm();
    let gone = async {
        while saved.exists() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), gone).await.unwrap();
}

/// Fills the disk until this much is free.
fn leave_free(dir: &Path, bytes: u64) {
    let stats = rustix::fs::statvfs(dir).unwrap();
    fs::write(dir.join("filler"), vec![1; (stats.f_bavail * stats.f_frsize - bytes) as usize]).unwrap();
}

fn tables(rows: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(rows.join("index")).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|extension| extension == "sst")).collect()
}

#[tokio::test]
async fn a_table_gets_its_parity_on_a_full_disk() {
    let dir = tempfile::tempdir().unwrap();
    let Some(_disk) = SmallDisk::mount(dir.path()) else { return eprintln!("skipped: it needs root") };
    let rows = dir.path().join("rows");
    leave_free(dir.path(), 6 << 20);
    let store = RocksStore::open(&rows).unwrap();
    store.commit(put(&[("a", "small")])).await.unwrap();
    store.reclaim().await.unwrap();
    let parity =
        |table: &Path| rows.join("index/parity").join(table.file_name().unwrap()).with_added_extension("parity");
    assert!(tables(&rows).iter().any(|table| parity(table).exists()));
}

/// A store whose index has 24 MiB that do not compress, in several tables that overlap, and 12 MiB free beside it.
async fn with_an_index_that_does_not_fit_twice(dir: &Path) -> PathBuf {
    let rows = dir.join("rows");
    for round in 0..2 {
        let row = |number| {
            let mut value = vec![0; 4096];
            rand::fill(&mut value[..]);
            (bytes(&format!("a{number:04}-{round}")), Some(value.into()))
        };
        let store = RocksStore::open(&rows).unwrap();
        store.commit(Batch { erase: Vec::new(), rows: (0..3072).map(row).collect() }).await.unwrap();
    }
    let store = RocksStore::open(&rows).unwrap();
    leave_free(dir, 12 << 20);
    store.reclaim().await.unwrap();
    drop(store);
    fs::remove_file(dir.join("filler")).unwrap();
    leave_free(dir, 12 << 20);
    rows
}

#[tokio::test]
async fn an_index_that_cannot_be_compacted_goes_on_deleting_and_starting() {
    let dir = tempfile::tempdir().unwrap();
    let Some(_disk) = SmallDisk::mount(dir.path()) else { return eprintln!("skipped: it needs root") };
    let rows = with_an_index_that_does_not_fit_twice(dir.path()).await;
    let store = RocksStore::open(&rows).unwrap();
    for number in 0..60 {
        let deletion = Batch { erase: Vec::new(), rows: vec![(bytes(&format!("a{number:04}-0")), None)] };
        store.commit(deletion).await.unwrap();
        tokio::time::timeout(Duration::from_secs(60), store.reclaim()).await.expect("the flush ends").unwrap();
    }
    drop(store);
    assert!(tables(&rows).len() < 15, "{} tables", tables(&rows).len());
    assert_eq!(keys(&RocksStore::open(&rows).unwrap(), "a", "b", usize::MAX, usize::MAX).await.len(), 2 * 3072 - 60);
}

#[tokio::test]
async fn an_index_is_not_compacted_if_a_flush_would_not_fit_beside_that() {
    let dir = tempfile::tempdir().unwrap();
    let Some(_disk) = SmallDisk::mount(dir.path()) else { return eprintln!("skipped: it needs root") };
    let rows = with_an_index_that_does_not_fit_twice(dir.path()).await;
    let before = tables(&rows).into_iter().filter(|table| table.metadata().unwrap().len() > 1 << 20);
    let before = Vec::from_iter(before);
    fs::remove_file(dir.path().join("filler")).unwrap();
    leave_free(dir.path(), 39 << 20);
    let store = RocksStore::open(&rows).unwrap();
    for number in 0..12 {
        let deletion = Batch { erase: Vec::new(), rows: vec![(bytes(&format!("a{number:04}-0")), None)] };
        store.commit(deletion).await.unwrap();
        store.reclaim().await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    assert!(!before.is_empty() && before.iter().all(|table| table.exists()), "the index was written again");
}

#[tokio::test]
async fn reclaiming_on_a_tight_disk_takes_no_room_where_keys_are_longer_than_values() {
    let dir = tempfile::tempdir().unwrap();
    let Some(_disk) = SmallDisk::mount(dir.path()) else { return eprintln!("skipped: it needs root") };
    let row = |_| {
        let mut key = vec![b'v'; 1000];
        rand::fill(&mut key[1..]);
        (Bytes::from(key), Some(bytes("a tiny value")))
    };
    let (store, rows) = (RocksStore::open(&dir.path().join("rows")).unwrap(), Vec::from_iter((0..6000).map(row)));
    let deletions = rows[..600].iter().map(|(key, _)| (key.clone(), None)).collect();
    store.commit(Batch { erase: Vec::new(), rows }).await.unwrap();
    store.reclaim().await.unwrap();
    drop(store);
    let store = RocksStore::open(&dir.path().join("rows")).unwrap();
    store.reclaim().await.unwrap();
    leave_free(dir.path(), 11 << 20);
    let size = || tables(&dir.path().join("rows")).iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>();
    store.commit(Batch { erase: Vec::new(), rows: deletions }).await.unwrap();
    store.reclaim().await.unwrap();
    assert!(size() < 8 << 20, "the index of 6 MB has grown to {} bytes", size());
}

#[tokio::test]
async fn without_room_for_a_salvage_an_error_that_has_passed_is_forgotten_and_one_that_lasts_is_not() {
    let dir = tempfile::tempdir().unwrap();
    let Some(_disk) = SmallDisk::mount(dir.path()) else { return eprintln!("skipped: it needs root") };
    let rows = with_an_index_that_does_not_fit_twice(dir.path()).await;
    let request = rows.join("index/DAMAGED");
    fs::write(&request, []).unwrap();
    assert!(!RocksStore::open(&rows).unwrap().is_rotten() && !request.exists());

    fs::remove_dir_all(rows.join("index/parity")).and(fs::write(&request, [])).unwrap();
    let largest = tables(&rows).into_iter().max_by_key(|table| table.metadata().unwrap().len()).unwrap();
    fs::File::options().write(true).open(largest).unwrap().write_all_at(b"damage", 1 << 20).unwrap();
    let store = RocksStore::open(&rows).unwrap();
    assert!(store.salvage_has_failed() && !store.has_room_for_salvage() && request.exists());
}
