//! Folders of blocks that another node has used, or that have come from a backup.

use std::{fs, os::unix::fs::FileExt, path::Path, process::Command, time::Duration};

use bytes::Bytes;
use cobble_disk::{BlockDisks, Owner};
use cobble_host::{BlockStore, DiskError};
use cobble_model::{BlockHash, PartitionId};

const PARTITION: PartitionId = PartitionId(7);

fn owner(folder: &Path, cluster: u64, node: &str) -> Owner {
    Owner { cluster, node: node.into(), node_folder: folder.into(), has_unlabelled_blocks: false }
}

fn open(folder: &Path, cluster: u64, node: &str) -> Result<BlockDisks, DiskError> {
    BlockDisks::open_as(&[folder.into()], Some(owner(folder, cluster, node)))
}

async fn put(store: &BlockDisks, byte: u8) {
    store.put(PARTITION, BlockHash([byte; 32]), Bytes::from(vec![byte; 1000])).await.unwrap();
}

async fn count(store: Result<BlockDisks, DiskError>) -> usize {
    store.unwrap().list(PARTITION).await.unwrap().len()
}

fn refusal(store: Result<BlockDisks, DiskError>) -> String {
    match store.err() {
        Some(DiskError::NotItsOwn(why)) => why,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_folder_passes_to_another_node_but_not_to_another_cluster_and_not_while_it_is_in_use() {
    let folder = tempfile::tempdir().unwrap();
    drop(open(folder.path(), 9, "one that stored nothing").unwrap());
    let first = open(folder.path(), 1, "a").unwrap();
    put(&first, 1).await;
    assert!(refusal(open(folder.path(), 1, "b")).contains("a running node"));
    drop(first);
    assert!(refusal(open(folder.path(), 9, "a")).contains("another cluster"));
    assert_eq!(count(open(folder.path(), 1, "b")).await, 1);
}

#[tokio::test]
async fn an_operators_own_files_are_no_labels_and_stay() {
    let folder = tempfile::tempdir().unwrap();
    let (folders, own) = ([folder.path().into()], ["node-v22.tar.xz", "node-1", "cluster-notes.txt", "anchor.jpg"]);
    own.iter().for_each(|name| fs::write(folder.path().join(name), "mine").unwrap());
    fs::create_dir(folder.path().join("node-2")).unwrap();
    put(&BlockDisks::open(&folders).unwrap(), 1).await;
    let owner = Owner { has_unlabelled_blocks: true, ..owner(folder.path(), 1, "a") };
    assert_eq!(count(BlockDisks::open_as(&folders, Some(owner))).await, 1);
    assert_eq!(own.map(|name| fs::read_to_string(folder.path().join(name)).unwrap()), ["mine"; 4]);
}

#[tokio::test]
async fn blocks_without_a_label_are_taken_at_an_upgrade_or_on_an_operators_word() {
    for is_upgrade in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let folders = [folder.path().into()];
        put(&BlockDisks::open(&folders).unwrap(), 1).await;
        let why = refusal(open(folder.path(), 1, "a"));
        if is_upgrade {
            let owner = Owner { has_unlabelled_blocks: true, ..owner(folder.path(), 1, "a") };
            drop(BlockDisks::open_as(&folders, Some(owner)).unwrap());
        } else {
            fs::write(why.split("`touch ").nth(1).unwrap().trim_end_matches('`'), []).unwrap();
        }
        assert_eq!(count(open(folder.path(), 1, "a")).await, 1);
    }
}

#[tokio::test]
async fn an_index_that_is_put_back_alone_lists_no_block_that_was_freed_since() {
    let root = tempfile::tempdir().unwrap();
    let [folder, backup] = ["blocks", "backup"].map(|name| root.path().join(name));
    let copy =
        |from: &Path, to: &Path| assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    let names = || Vec::from_iter(fs::read_dir(&folder).unwrap().map(|file| file.unwrap().file_name()));
    let store = open(&folder, 1, "a").unwrap();
    put(&store, 1).await;
    put(&store, 2).await;
    copy(&folder.join("index"), &backup);
    let before = names();
    store.remove(PARTITION, BlockHash([1; 32])).await.unwrap();
    for _ in (0..1200).take_while(|_| before.iter().all(|name| names().contains(name))) {
        std::thread::sleep(Duration::from_millis(50));
    }
    drop(store);
    fs::remove_dir_all(folder.join("index")).unwrap();
    copy(&backup, &folder.join("index"));
    assert_eq!(count(open(&folder, 1, "a")).await, 1);
}

#[tokio::test]
async fn a_folder_that_was_only_opened_again_looks_at_no_record() {
    let folder = tempfile::tempdir().unwrap();
    put(&open(folder.path(), 1, "a").unwrap(), 1).await;
    let pack = fs::File::options().write(true).open(folder.path().join("00000001.pack")).unwrap();
    pack.write_all_at(&[0; 4096], 0).unwrap();
    assert_eq!(count(open(folder.path(), 1, "a")).await, 1);
}

#[tokio::test]
async fn of_two_copies_on_one_node_one_is_freed_only_if_they_are_equal() {
    let root = tempfile::tempdir().unwrap();
    let folders = ["first", "second"].map(|name| root.path().join(name));
    for (folder, damage) in folders.iter().zip([0, 1]) {
        let store = open(folder, 1, "a").unwrap();
        put(&store, 1).await;
        store.put(PARTITION, BlockHash([2; 32]), vec![2 + damage; 1000].into()).await.unwrap();
    }
    let both = BlockDisks::open(&folders).unwrap();
    both.free_doubles(8).await;
    assert_eq!(both.get(PARTITION, BlockHash([1; 32])).await.unwrap().unwrap(), vec![1; 1000]);
    drop(both);
    let mut left = Vec::new();
    for folder in &folders {
        left.extend(open(folder, 1, "a").unwrap().list(PARTITION).await.unwrap().iter().map(|hash| hash.0[0]));
    }
    left.sort_unstable();
    assert_eq!(left, [1, 2, 2]);
}
