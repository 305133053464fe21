use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
};

use tempfile::TempDir;

use super::*;

pub const PARTITION: PartitionId = PartitionId(7);

pub fn block(number: u16) -> (BlockHash, Bytes) {
    let bytes = Bytes::from(number.to_be_bytes().repeat(500 + usize::from(number)));
    (BlockHash::of(&[0; 32], &bytes), bytes)
}

pub fn folders(root: &TempDir, count: usize) -> Vec<PathBuf> {
    (0..count).map(|disk| root.path().join(format!("disk{disk}"))).collect()
}

/// Makes everything under the folder fail, even for root.
fn break_disk(folder: &PathBuf) {
    let _ = fs::remove_dir_all(folder);
    fs::write(folder, b"not a folder").unwrap();
}

#[tokio::test]
async fn blocks_outlive_a_restart_until_they_are_removed() {
    let root = TempDir::new().unwrap();
    let ((kept, kept_bytes), (gone, gone_bytes)) = (block(1), block(2));
    let store = BlockDisks::open(&folders(&root, 1)).unwrap();
    store.put(PARTITION, kept, Bytes::from_static(b"damaged")).await.unwrap();
    store.put(PARTITION, kept, kept_bytes.clone()).await.unwrap();
    store.put(PARTITION, gone, gone_bytes).await.unwrap();
    store.remove(PARTITION, gone).await.unwrap();
    drop(store);

    let store = BlockDisks::open(&folders(&root, 1)).unwrap();
    assert_eq!(store.list(PARTITION).await.unwrap(), [kept]);
    assert_eq!(store.get(PARTITION, kept).await.unwrap(), Some(kept_bytes));
    assert_eq!(store.get(PARTITION, gone).await.unwrap(), None);
    assert!(store.has(PARTITION, kept).await.unwrap());
    assert!(!store.has(PartitionId(8), kept).await.unwrap());
}

async fn fill(store: &BlockDisks, numbers: std::ops::Range<u16>) {
    let puts = numbers.map(block).map(|(hash, bytes)| store.put(PARTITION, hash, bytes));
    futures::future::try_join_all(puts).await.unwrap();
}

async fn assert_holds_exactly(store: &BlockDisks, numbers: impl Iterator<Item = u16>) {
    let mut blocks: Vec<_> = numbers.map(block).collect();
    blocks.sort();
    assert_eq!(store.list(PARTITION).await.unwrap(), blocks.iter().map(|(hash, _)| *hash).collect::<Vec<_>>());
    for (hash, bytes) in blocks {
        assert_eq!(store.get(PARTITION, hash).await.unwrap(), Some(bytes));
    }
}

fn files(folder: &std::path::Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect()
}

#[tokio::test]
async fn removing_blocks_gives_their_space_back() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    let store = BlockDisks::open(&folders).unwrap();
    let on_disk = || files(&folders[0], "pack").iter().map(|pack| pack.metadata().unwrap().blocks() * 512).sum::<u64>();
    fill(&store, 0..200).await;
    fill(&store, 0..200).await;
    assert_eq!(store.space().used, 200 * 4096);
    let full = on_disk();

    let remove =
        |numbers: std::ops::Range<u16>| join_all(numbers.map(|number| store.remove(PARTITION, block(number).0)));
    remove(0..150).await;
    assert_holds_exactly(&store, 150..200).await;
    assert!(on_disk() < full / 2);
    remove(150..200).await;
    assert_eq!((store.space().used, files(&folders[0], "pack")), (0, Vec::new()));
    fill(&store, 0..3).await;
    assert_holds_exactly(&store, 0..3).await;
}

#[tokio::test]
async fn what_the_index_had_not_synced_is_recovered_from_the_packs_up_to_a_torn_record() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    let store = BlockDisks::open(&folders).unwrap();
    fill(&store, 0..10).await;
    let log = files(&folders[0].join("index"), "log").pop().unwrap();
    let synced = log.metadata().unwrap().len();
    fill(&store, 10..20).await;
    fill(&store, 20..21).await;
    drop(store);
    let cut = |path: &PathBuf, len| fs::File::options().write(true).open(path).unwrap().set_len(len).unwrap();
    cut(&log, synced);
    cut(&files(&folders[0], "pack")[0], 20 * 4096 + 100);

    let store = BlockDisks::open(&folders).unwrap();
    assert_holds_exactly(&store, 0..20).await;
    assert_eq!(store.space().used, 20 * 4096);
}

#[tokio::test]
async fn a_pack_ends_on_a_page_and_one_that_ends_with_its_last_block_is_whole_too() {
    for loses_its_index in [false, true] {
        let root = TempDir::new().unwrap();
        let folders = folders(&root, 1);
        let store = BlockDisks::open(&folders).unwrap();
        fill(&store, 0..1).await;
        fill(&store, 1..2).await;
        drop(store);
        let pack = fs::File::options().write(true).open(&files(&folders[0], "pack")[0]).unwrap();
        assert_eq!(pack.metadata().unwrap().len(), 2 * 4096);
        pack.set_len(pack::Place { pack: 0, offset: 4096, len: block(1).1.len() as u32 }.end()).unwrap();
        if loses_its_index {
            fs::remove_dir_all(folders[0].join("index")).unwrap();
        }

        let store = BlockDisks::open(&folders).unwrap();
        assert_holds_exactly(&store, 0..2).await;
        assert!(store.has(PARTITION, block(1).0).await.unwrap());
    }
}

#[tokio::test]
async fn a_damaged_index_is_made_again_from_the_packs() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    let store = BlockDisks::open(&folders).unwrap();
    fill(&store, 0..300).await;
    join_all((0..300).step_by(2).map(|number| store.remove(PARTITION, block(number).0))).await;
    drop(store);
    // The first damage is found while opening the index, and the second only while reading it.
    for (name, offset) in [("MANIFEST", 20), ("sst", 200)] {
        drop(BlockDisks::open(&folders).unwrap());
        let index = fs::read_dir(folders[0].join("index")).unwrap().map(|file| file.unwrap().path());
        let damaged: Vec<_> = index.filter(|path| path.file_name().unwrap().to_str().unwrap().contains(name)).collect();
        assert!(!damaged.is_empty());
        for path in damaged {
            fs::File::options().write(true).open(path).unwrap().write_all_at(b"rot", offset).unwrap();
        }
        assert_holds_exactly(&BlockDisks::open(&folders).unwrap(), (1..300).step_by(2)).await;
    }
}

/// Without its log, the index has its anchor in the first block of a table, and the rows that open it in the last.
#[tokio::test]
async fn so_is_one_whose_damage_only_its_shelf_meets() {
    let root = TempDir::new().unwrap();
    let (folders, index) = (folders(&root, 1), root.path().join("disk0/index"));
    fill(&BlockDisks::open(&folders).unwrap(), 0..300).await;
    drop(BlockDisks::open(&folders).unwrap());
    files(&index, "log").iter().for_each(|log| fs::write(log, b"").unwrap());
    for table in files(&index, "sst") {
        fs::File::options().write(true).open(table).unwrap().write_all_at(b"rot", 200).unwrap();
    }
    assert_holds_exactly(&BlockDisks::open(&folders).unwrap(), 0..300).await;
}

#[tokio::test]
async fn blocks_that_vanish_under_a_running_node_are_known_to_be_missing_and_can_be_stored_again() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    let store = BlockDisks::open(&folders).unwrap();
    let vanishings: [fn(&PathBuf) -> std::io::Result<()>; 2] =
        [|folder| files(folder, "pack").iter().try_for_each(fs::remove_file), |folder| fs::remove_dir_all(folder)];
    fill(&store, 0..5).await;
    for vanish in vanishings {
        vanish(&folders[0]).unwrap();
        assert!(!store.has(PARTITION, block(0).0).await.unwrap());
        assert_holds_exactly(&store, 0..0).await;
        fill(&store, 0..5).await;
        assert_holds_exactly(&store, 0..5).await;
    }
}

#[tokio::test]
async fn partitions_spread_over_the_disks() {
    let root = TempDir::new().unwrap();
    let store = BlockDisks::open(&folders(&root, 2)).unwrap();
    for number in 0..64 {
        let (hash, bytes) = block(number);
        store.put(PartitionId(number), hash, bytes.clone()).await.unwrap();
        assert_eq!(store.get(PartitionId(number), hash).await.unwrap(), Some(bytes));
    }
    assert!(store.disks().iter().all(|disk| disk.used > 0));
}

#[tokio::test]
async fn a_disk_that_fails_is_set_aside_and_the_other_takes_its_blocks() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 2);
    let store = BlockDisks::open(&folders).unwrap();
    break_disk(&folders[0]);
    for number in 0..64 {
        let (hash, bytes) = block(number);
        store.put(PartitionId(number), hash, bytes.clone()).await.unwrap();
        assert_eq!(store.get(PartitionId(number), hash).await.unwrap(), Some(bytes));
        assert_eq!(store.list(PartitionId(number)).await.unwrap(), [hash]);
    }
    let set_aside: Vec<_> = store.disks().iter().map(|disk| disk.set_aside.is_some()).collect();
    assert_eq!(set_aside, [true, false]);
}

#[tokio::test]
async fn a_node_starts_without_one_of_its_disks_but_not_without_all() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 2);
    break_disk(&folders[0]);
    assert!(BlockDisks::open(&folders).unwrap().disks()[0].set_aside.is_some());
    assert!(BlockDisks::open(&folders[..1]).is_err());
}

async fn until(what: &str, is_so: impl AsyncFn() -> bool) {
    for _ in 0..1200 {
        if is_so().await {
            return;
        }
        thread::sleep(Duration::from_millis(100));
    }
    panic!("gave up waiting until {what}");
}

#[tokio::test]
async fn a_pack_that_cannot_be_read_is_kept_and_never_taken_for_empty_and_is_indexed_once_it_can() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    fill(&BlockDisks::open(&folders).unwrap(), 0..5).await;
    let (pack, aside) = (files(&folders[0], "pack").remove(0), root.path().join("aside"));
    fs::rename(&pack, &aside).unwrap();
    fs::remove_dir_all(folders[0].join("index")).unwrap();
    // A link to itself cannot be opened, but could be deleted.
    std::os::unix::fs::symlink(&pack, &pack).unwrap();
    fill(&BlockDisks::open(&folders).unwrap(), 5..10).await;

    let store = BlockDisks::open(&folders).unwrap();
    assert!(pack.is_symlink() && store.disks()[0].recent_error.is_some());
    assert!(store.has(PARTITION, block(0).0).await.is_err());
    let surprises = store.surprises();
    fs::rename(&aside, &pack).unwrap();
    until("the pack is read", async || store.has(PARTITION, block(99).0).await.is_ok()).await;
    assert_holds_exactly(&store, 0..10).await;
    assert!(store.surprises() > surprises);
}

#[tokio::test]
async fn a_flipped_bit_anywhere_in_a_record_costs_a_new_index_that_record_alone() {
    // In the name, the length, the checksum and the block.
    for offset in [0, 20, 34, 35, 36, 37, 40, 500] {
        let root = TempDir::new().unwrap();
        let folders = folders(&root, 1);
        let store = BlockDisks::open(&folders).unwrap();
        for number in 0..5 {
            fill(&store, number..number + 1).await;
        }
        drop(store);
        let pack = files(&folders[0], "pack").remove(0);
        let mut bytes = fs::read(&pack).unwrap();
        bytes[2 * 4096 + offset] ^= 4;
        fs::write(pack, bytes).unwrap();
        fs::remove_dir_all(folders[0].join("index")).unwrap();
        assert_holds_exactly(&BlockDisks::open(&folders).unwrap(), [0, 1, 3, 4].into_iter()).await;
    }
}

#[tokio::test]
async fn a_failed_sync_acknowledges_nothing_and_the_disk_is_used_again_afterwards() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    let store = BlockDisks::open(&folders).unwrap();
    fill(&store, 0..5).await;
    let (pack, aside) = (files(&folders[0], "pack").remove(0), root.path().join("aside"));
    fs::rename(&pack, &aside).unwrap();
    // It takes every write, and fails every sync.
    std::os::unix::fs::symlink("/dev/null", &pack).unwrap();
    let (hash, bytes) = block(5);
    assert!(store.put(PARTITION, hash, bytes).await.is_err());
    assert_eq!(store.disks()[0].errors, 1);

    fs::rename(&aside, &pack).unwrap();
    assert_holds_exactly(&store, 0..5).await;
    until("the disk is back", async || store.disks()[0].set_aside.is_none()).await;
    fill(&store, 5..10).await;
    drop(store);
    assert_holds_exactly(&BlockDisks::open(&folders).unwrap(), 0..10).await;
}

#[tokio::test]
async fn a_disk_that_is_mounted_late_or_comes_back_loses_nothing() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 2);
    let (disk, away) = (&folders[0], root.path().join("away"));
    fill(&BlockDisks::open(&folders[..1]).unwrap(), 0..5).await;

    // The store first finds the bare mount point, and would give its first pack the number of the disk's.
    fs::rename(disk, &away).unwrap();
    let store = BlockDisks::open(&folders[..1]).unwrap();
    fs::rename(disk, root.path().join("hidden")).unwrap();
    fs::rename(&away, disk).unwrap();
    fill(&store, 5..10).await;
    assert_holds_exactly(&store, 0..10).await;
    drop(store);

    fs::rename(disk, &away).unwrap();
    break_disk(disk);
    let store = BlockDisks::open(&folders).unwrap();
    assert!(store.has(PARTITION, block(0).0).await.is_err());
    fs::remove_file(disk).unwrap();
    fs::rename(&away, disk).unwrap();
    until("the disk is open", async || store.disks()[0].set_aside.is_none()).await;
    assert_holds_exactly(&store, 0..10).await;
}

#[tokio::test]
async fn an_index_that_cannot_be_written_is_kept_and_serves_reads() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    fill(&BlockDisks::open(&folders).unwrap(), 0..5).await;
    let lock = folders[0].join("index/LOCK");
    fs::remove_file(&lock).unwrap();
    fs::create_dir(&lock).unwrap();

    let store = BlockDisks::open(&folders).unwrap();
    assert_holds_exactly(&store, 0..5).await;
    assert!(store.put(PARTITION, block(5).0, block(5).1).await.is_err());
    fs::remove_dir(&lock).unwrap();
    until("it takes a block", async || store.put(PARTITION, block(5).0, block(5).1).await.is_ok()).await;
    assert_holds_exactly(&store, 0..6).await;
}

#[tokio::test]
async fn blocks_that_a_backup_took_into_the_index_but_not_into_the_pack_are_missing() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    let store = BlockDisks::open(&folders).unwrap();
    for number in 0..6 {
        fill(&store, number..number + 1).await;
    }
    drop(store);
    let pack = fs::File::options().write(true).open(&files(&folders[0], "pack")[0]).unwrap();
    pack.set_len(4 * 4096 + 100).unwrap();

    let store = BlockDisks::open(&folders).unwrap();
    assert_holds_exactly(&store, 0..4).await;
    // A hole, as if the pack had been taken later than the index.
    pack.write_all_at(&[0; 4096], 4096).unwrap();
    assert!(!store.has(PARTITION, block(1).0).await.unwrap());
    fill(&store, 0..6).await;
    assert_holds_exactly(&store, 0..6).await;
}

/// A store whose first disk got these blocks while the second was absent, and whose rows then want all of that disk.
async fn crowded(root: &TempDir, numbers: std::ops::Range<u16>) -> BlockDisks {
    let folders = folders(root, 2);
    fill(&BlockDisks::open(&folders[..1]).unwrap(), numbers).await;
    let store = BlockDisks::open(&folders).unwrap();
    store.share_first_with_rows(|| u64::MAX);
    store
}

#[tokio::test]
async fn blocks_leave_the_disk_of_the_rows_and_are_never_missed_meanwhile() {
    let root = TempDir::new().unwrap();
    let store = crowded(&root, 0..100).await;
    fill(&store, 100..110).await;
    let clearing = async {
        while store.disks()[0].used > 0 {
            store.clear_first(8, &store.all()[1..]).await;
        }
    };
    let reading = async {
        while store.disks()[0].used > 0 {
            assert_holds_exactly(&store, 0..110).await;
        }
    };
    futures::join!(clearing, reading);
    drop(store);
    assert_holds_exactly(&BlockDisks::open(&folders(&root, 2)[1..]).unwrap(), 0..110).await;
}

#[tokio::test]
async fn of_two_copies_that_differ_clearing_drops_neither() {
    let root = TempDir::new().unwrap();
    let (store, (hash, bytes)) = (crowded(&root, 0..1).await, block(0));
    store.all()[1].put(PARTITION, hash, Bytes::from_static(b"other")).await.unwrap();
    assert_eq!(store.clear_first(8, &store.all()[1..]).await, 0);
    assert_eq!(store.all()[0].get(PARTITION, hash).await.unwrap(), Some(bytes));
    assert_eq!(store.all()[1].get(PARTITION, hash).await.unwrap(), Some(Bytes::from_static(b"other")));
}

#[tokio::test]
async fn blocks_leave_the_rows_their_share_while_the_other_disk_is_absent() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 2);
    break_disk(&folders[1]);
    let (store, (hash, bytes)) = (BlockDisks::open(&folders).unwrap(), block(0));
    store.share_first_with_rows(|| u64::MAX);
    assert_eq!(store.space().free, 0);
    assert!(store.put(PARTITION, hash, bytes).await.is_err());
}

#[tokio::test]
async fn a_copy_lists_no_block_whose_record_is_a_hole_also_after_a_restart() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    let store = BlockDisks::open(&folders).unwrap();
    for number in 0..4 {
        fill(&store, number..number + 1).await;
    }
    store.put(PartitionId(3), block(9).0, block(9).1).await.unwrap();
    let pack = fs::File::options().write(true).open(&files(&folders[0], "pack")[0]).unwrap();
    pack.write_all_at(&[0; 4096], 4096).unwrap();
    assert_eq!(store.list(PARTITION).await.unwrap().len(), 4, "only a copy looks");
    store.doubt().await;
    drop(store);

    for _ in 0..2 {
        assert_holds_exactly(&BlockDisks::open(&folders).unwrap(), [0, 2, 3].into_iter()).await;
    }
}

#[tokio::test]
async fn the_anchor_of_an_earlier_index_is_gone_as_soon_as_a_block_is_freed() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 1);
    let store = BlockDisks::open(&folders).unwrap();
    fill(&store, 0..2).await;
    let mut files = fs::read_dir(&folders[0]).unwrap().flatten();
    let anchor = files.find(|file| file.file_name().to_string_lossy().starts_with("anchor.")).unwrap().path();
    store.remove(PARTITION, block(0).0).await.unwrap();
    assert!(!anchor.exists());
}

#[tokio::test]
async fn a_sound_block_under_a_damaged_header_is_still_held_also_in_a_copy() {
    for damage in [&[0xff][..], &[0; 42]] {
        let root = TempDir::new().unwrap();
        let folders = folders(&root, 1);
        let store = BlockDisks::open(&folders).unwrap();
        fill(&store, 1..2).await;
        let pack = fs::File::options().write(true).open(&files(&folders[0], "pack")[0]).unwrap();
        pack.write_all_at(damage, 0).unwrap();
        assert!(store.has(PARTITION, block(1).0).await.unwrap());
        store.doubt().await;
        assert_holds_exactly(&store, 1..2).await;
    }
}

#[tokio::test]
async fn a_drain_misses_no_block_that_is_read_or_written_meanwhile() {
    let root = TempDir::new().unwrap();
    let folders = folders(&root, 3);
    let store = BlockDisks::open(&folders[..2]).unwrap();
    store.set_draining(&folders[0], true).unwrap();
    fill(&store, 0..100).await;
    store.set_draining(&folders[0], false).unwrap();
    store.add(&folders[2]).unwrap();
    store.set_draining(&folders[1], true).unwrap();
    let using = async {
        fill(&store, 100..120).await;
        while store.disks()[1].used > 0 {
            assert_holds_exactly(&store, 0..120).await;
        }
    };
    futures::join!(store.drain(&folders[1], 8), using).0.unwrap();
    store.close(&folders[1]).unwrap();
    assert_holds_exactly(&store, 0..120).await;
}

#[tokio::test]
async fn a_drain_is_not_done_while_a_block_cannot_be_moved() {
    let root = TempDir::new().unwrap();
    let (store, first) = (crowded(&root, 0..5).await, &folders(&root, 1)[0]);
    store.all()[1].put(PARTITION, block(0).0, Bytes::from_static(b"other")).await.unwrap();
    store.set_draining(first, true).unwrap();
    assert!(store.drain(first, 8).await.unwrap_err().starts_with("1 of its blocks"));
}
