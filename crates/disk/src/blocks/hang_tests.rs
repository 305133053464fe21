//! Disks that hang. A named pipe stands in for a file, since opening one waits until its other end is opened.

use std::fs::{self, File};

use rustix::fs::{CWD, Mode, mkfifoat};
use tempfile::TempDir;
use tokio::time::sleep;

use super::{
    tests::{PARTITION, block, folders},
    *,
};

struct Hang {
    file: PathBuf,
}

impl Hang {
    fn of(disk: &Disk) -> Self {
        Self::at(pack::path(disk.path(), 1))
    }

    fn at(file: PathBuf) -> Self {
        fs::rename(&file, file.with_extension("aside")).unwrap();
        mkfifoat(CWD, &file, Mode::RWXU).unwrap();
        Self { file }
    }
}

impl Drop for Hang {
    fn drop(&mut self) {
        let pipe = self.file.with_extension("pipe");
        fs::hard_link(&self.file, &pipe).unwrap();
        fs::rename(self.file.with_extension("aside"), &self.file).unwrap();
        File::options().read(true).write(true).open(pipe).unwrap();
    }
}

async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), work).await.expect("it waits for the hung disk")
}

async fn until_all_work(store: &BlockDisks) {
    while store.health().failed > 0 {
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_hung_disk_is_a_failed_one_until_it_wakes() {
    let (root, (hash, bytes)) = (TempDir::new().unwrap(), block(1));
    let store = BlockDisks::open(&folders(&root, 2)).unwrap();
    store.put(PARTITION, hash, bytes.clone()).await.unwrap();
    let (hang, surprises) = (Hang::of(&store.preferred(PARTITION)[0]), store.surprises());

    assert!(matches!(soon(store.get(PARTITION, hash)).await, Err(DiskError::Hung)));
    assert!(soon(store.has(PARTITION, hash)).await.is_err(), "silence must not pass for absence");
    assert_eq!((store.list(PARTITION).await.unwrap(), store.space().used), (vec![], 0));
    assert_eq!(store.health(), DiskHealth { working: 1, failed: 1, hung: 1, crawls: false });
    assert!(store.surprises() > surprises);
    store.put(PARTITION, block(2).0, block(2).1).await.unwrap();

    drop(hang);
    soon(until_all_work(&store)).await;
    assert_eq!(store.get(PARTITION, hash).await.unwrap(), Some(bytes));
    assert_eq!(store.list(PARTITION).await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_disk_takes_no_block_until_a_removal_that_hung_has_ended() {
    let (root, (hash, bytes)) = (TempDir::new().unwrap(), block(1));
    let store = BlockDisks::open(&folders(&root, 1)).unwrap();
    store.put(PARTITION, hash, bytes.clone()).await.unwrap();
    let (wake, woken) = mpsc::channel::<()>();
    let late_removal = move |shelf: &shelf::Shelf| {
        let _ = woken.recv();
        shelf.remove(PARTITION, hash)
    };
    assert!(matches!(soon(store.all()[0].run(late_removal)).await, Err(DiskError::Hung)));
    // The rest of the disk would take a trial write meanwhile.
    sleep(3 * TEND_EVERY).await;
    assert!(store.put(PARTITION, hash, bytes.clone()).await.is_err() && store.health().is_stalled());
    assert!(store.has(PARTITION, hash).await.is_err());

    drop(wake);
    soon(until_all_work(&store)).await;
    store.put(PARTITION, hash, bytes.clone()).await.unwrap();
    assert_eq!(store.get(PARTITION, hash).await.unwrap(), Some(bytes));
}

#[tokio::test]
async fn a_second_copy_whose_removal_hangs_does_not_lock_up_the_first() {
    let (root, (hash, bytes)) = (TempDir::new().unwrap(), block(1));
    let store = BlockDisks::open(&folders(&root, 2)).unwrap();
    for disk in store.all() {
        disk.put(PARTITION, hash, bytes.clone()).await.unwrap();
    }
    let _hang = Hang::of(&store.preferred(PARTITION)[1]);
    soon(store.free_doubles(PARTITION.0 + 1)).await;
    assert_eq!(store.health().hung, 1);
    assert_eq!(soon(store.get(PARTITION, hash)).await.unwrap(), Some(bytes));
}

#[tokio::test]
async fn a_disk_that_hangs_at_the_start_is_taken_up_when_it_wakes() {
    let (root, (hash, bytes)) = (TempDir::new().unwrap(), block(1));
    let (folders, store) = (folders(&root, 1), BlockDisks::open(&folders(&root, 1)).unwrap());
    store.put(PARTITION, hash, bytes.clone()).await.unwrap();
    drop(store);
    let hang = Hang::at(folders[0].join("index/CURRENT"));
    let store = BlockDisks::open(&folders).unwrap();
    assert!(store.health().is_stalled());
    drop(hang);
    soon(until_all_work(&store)).await;
    assert_eq!(store.get(PARTITION, hash).await.unwrap(), Some(bytes));
}
