//! What cannot be read is not taken for absent. A link to itself stands for a file whose every lookup fails.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use bytes::Bytes;
use cobble_disk::{BlockDisks, MountNote, RocksStore, StagedBlocks, is_unlabelled};
use cobble_host::BlockStore;
use cobble_model::{BlockHash, PartitionId};

const PARTITION: PartitionId = PartitionId(7);
const HASH: BlockHash = BlockHash([1; 32]);

/// Returns what undoes it.
fn hide(path: &Path) -> impl FnOnce() + use<> {
    let (path, aside) = (path.to_owned(), path.with_file_name("aside"));
    fs::rename(&path, &aside).and_then(|()| symlink(&path, &path)).unwrap();
    move || {
        fs::rename(&aside, &path).or_else(|_| fs::remove_file(&path).and_then(|()| fs::rename(aside, &path))).unwrap()
    }
}

fn file_with(folder: &Path, extension: &str) -> PathBuf {
    let mut files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    files.find(|path| path.extension().is_some_and(|it| it == extension)).unwrap()
}

#[test]
fn a_store_of_a_later_format_is_refused_although_its_mark_cannot_be_read_at_first() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("FORMAT"), "cobble rows 99\n").unwrap();
    let show = hide(&dir.path().join("FORMAT"));
    let errors = thread::spawn(move || {
        thread::sleep(Duration::from_millis(50));
        show();
    });
    let refusal = RocksStore::open(dir.path()).err();
    errors.join().unwrap();
    assert!(refusal.is_some_and(|why| why.to_string().contains("cobble rows 99")));
}

#[test]
fn a_folder_that_cannot_be_read_is_neither_mounted_nor_unlabelled() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("blocks");
    fs::create_dir(&folder).unwrap();
    assert!(is_unlabelled(&folder) && MountNote::of(&folder, dir.path()).check().is_ok());
    let show = hide(&folder);
    let note = MountNote::of(&folder, dir.path());
    assert!(!is_unlabelled(&folder));
    show();
    assert!(note.check().is_err(), "the folder may be a link, and its note have another name");
}

#[test]
fn a_disk_whose_mark_of_draining_cannot_be_read_takes_no_blocks() {
    let dir = tempfile::tempdir().unwrap();
    let folders = ["first", "second"].map(|name| dir.path().join(name));
    BlockDisks::open(&folders).unwrap().set_draining(&folders[1], true).unwrap();
    let _show = hide(&folders[1].join("draining"));
    assert!(BlockDisks::open(&folders).unwrap().disks()[1].set_aside.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_drain_is_not_done_while_a_pack_cannot_be_looked_at() {
    let dir = tempfile::tempdir().unwrap();
    let folders = ["first", "second"].map(|name| dir.path().join(name));
    BlockDisks::open(&folders[1..]).unwrap().put(PARTITION, HASH, Bytes::from("block")).await.unwrap();
    let disks = BlockDisks::open(&folders).unwrap();
    let _show = hide(&file_with(&folders[1], "pack"));
    disks.set_draining(&folders[1], true).unwrap();
    assert!(disks.drain(&folders[1], 8).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_staged_block_outlives_a_start_that_reads_it_wrongly_at_first() {
    let dir = tempfile::tempdir().unwrap();
    let open_rows = || Arc::new(RocksStore::open(&dir.path().join("rows")).unwrap());
    let packs = Arc::new(BlockDisks::open(&[dir.path().join("blocks")]).unwrap());
    let (rows, body) = (open_rows(), Bytes::from(vec![9; 20_000]));
    StagedBlocks::open(rows.clone(), packs.clone()).await.unwrap().put(PARTITION, HASH, body.clone()).await.unwrap();
    cobble_host::Store::reclaim(&*rows).await.unwrap();
    drop(rows);

    let file = file_with(&dir.path().join("rows/values"), "values");
    fs::write(&file, vec![8; body.len()]).unwrap();
    let mend = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fs::write(&file, &body).unwrap();
    };
    let (staged, ()) = tokio::join!(StagedBlocks::open(open_rows(), packs), mend);
    assert_eq!(staged.unwrap().get(PARTITION, HASH).await.unwrap(), Some(body));
}
