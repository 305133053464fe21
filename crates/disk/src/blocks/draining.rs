//! Adding a disk while the node runs, and **draining** one: moving its blocks to the others, so that it can be taken out.
//!
//! Invariant: a drain is done only when no write to the disk is under way, and all of it has been listed and found empty.
//!
//! Errors here are for the operator who asked. All but [`BlockDisks::drain`] block their thread, but not
//! beyond a hang.

use std::{fs, path::Path, sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use cobble_model::PartitionId;
use tokio::time::sleep;

use super::{BlockDisks, disk::Disk, owner::is_unlabelled, start_tender};
use crate::{MountNote, unless_it_hangs};

/// All that a new file system holds.
const MADE_BY_MKFS: &str = "lost+found";
const PAUSE: Duration = Duration::from_millis(20);
/// After a power cut an emptied pack of a sound disk may turn out to hold more, and is read again within seconds.
const WAITS_FOR_A_REREAD: u32 = 30;

impl BlockDisks {
    fn find(&self, folder: &Path) -> Result<(Arc<Disk>, Vec<Arc<Disk>>), String> {
        let (mut found, others): (Vec<_>, _) = self.all().into_iter().partition(|disk| disk.path() == folder);
        Ok((found.pop().ok_or_else(|| format!("{} is not a disk of this node", folder.display()))?, others))
    }

    /// The folder must be empty, or one that a node of this cluster has used.
    pub fn add(&self, folder: &Path) -> Result<(), String> {
        let path = folder.to_owned();
        // A folder that cannot be read does not open either.
        let holds_other_files = move || {
            fs::read_dir(&path).into_iter().flatten().flatten().any(|file| file.file_name() != MADE_BY_MKFS)
                && is_unlabelled(&path)
        };
        if unless_it_hangs(holds_other_files).map_err(|why| format!("{}: {why}", folder.display()))? {
            return Err(format!("{} holds other files: name an empty folder", folder.display()));
        }
        let disk = Disk::open(folder, self.owner.clone());
        disk.why_closed().map_or(Ok(()), |why| Err(why.to_string()))?;
        disk.set_draining(false);
        self.tenders.lock().push((folder.into(), start_tender(&disk)));
        self.disks.write().push(disk);
        Ok(())
    }

    /// A draining disk takes no new blocks, also after a restart.
    pub fn set_draining(&self, folder: &Path, is_draining: bool) -> Result<(), String> {
        let (disk, others) = self.find(folder)?;
        if is_draining && others.iter().map(|other| other.space().1).sum::<u64>() <= disk.space().0 {
            return Err(format!("the node's other disks have no room for the blocks of {}", folder.display()));
        }
        disk.set_draining(is_draining);
        Ok(())
    }

    /// Moves all blocks off a draining disk, or says why some are left.
    pub async fn drain(&self, folder: &Path, partitions: u16) -> Result<(), String> {
        let (disk, others) = self.find(folder)?;
        // A write that began earlier holds its lock until it has ended.
        for lock in &self.locks {
            while lock.try_write().is_err() {
                sleep(PAUSE).await;
            }
        }
        let mut waits = 0;
        // Asked before the listing, which misses the blocks of a pack that is read after it.
        let has_unread_packs = loop {
            while self.clear(&disk, partitions, &others, || disk.is_draining()).await > 0 {
                sleep(PAUSE).await;
            }
            match disk.run(|shelf| Ok((shelf.is_in_first_round(), shelf.has_unread_packs()))).await {
                Ok((true, _)) if disk.is_draining() => {}
                Ok((_, true)) if waits < WAITS_FOR_A_REREAD => waits += 1,
                known => break known.map_or(true, |(_, has_unread_packs)| has_unread_packs),
            }
            sleep(Duration::from_secs(1)).await;
        };
        let mut left = 0;
        for partition in (0..partitions).map(PartitionId) {
            left += disk.run(move |shelf| shelf.list(partition)).await.map_err(|error| error.to_string())?.len();
        }
        match disk.run(move |shelf| Ok(has_unread_packs || shelf.has_unread_packs())).await {
            _ if !disk.is_draining() => Err("it was called off".into()),
            Ok(false) if left == 0 => Ok(()),
            Ok(false) => Err(format!("{left} of its blocks cannot be read, or find no room")),
            Ok(true) | Err(_) => Err("a part of the disk cannot be read".into()),
        }
    }

    /// Stops using a disk other than the first. Any blocks stay on it.
    pub fn close(&self, folder: &Path) -> Result<(), String> {
        let (disk, _) = self.find(folder)?;
        self.disks.write().retain(|other| !Arc::ptr_eq(other, &disk));
        self.tenders.lock().retain(|(path, _)| path != folder);
        self.former_surprises.fetch_add(disk.surprises() + 1, Relaxed);
        // It may have hung.
        let owner = self.owner.clone();
        std::thread::spawn(move || {
            owner.inspect(|owner| MountNote::of(disk.path(), &owner.node_folder).forget());
            disk.retire();
        });
        Ok(())
    }
}
