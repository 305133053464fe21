//! Making sure that `meta/` is on its disk, where it has one of its own.
//!
//! A start on the bare mount point would begin a new life, after which the real disk counts as old. So the node refuses
//! that.

use std::time::Duration;

use anyhow::{Context, Result};
use cobble_disk::{MountNote, RocksStore};

use crate::folder::Folder;

const CHECK_EVERY: Duration = Duration::from_millis(200);

fn mount(folder: &Folder) -> MountNote {
    MountNote::of(&folder.meta(), folder.path())
}

/// Fails while the disk of `meta/` is not mounted, unless its rows were copied to the bare folder.
pub fn require(folder: &Folder) -> Result<()> {
    mount(folder).check().with_context(|| format!("cannot start from {}", folder.meta().display()))
}

/// Notes where `meta/` is mounted.
pub fn note(folder: &Folder) {
    mount(folder).renew();
}

/// Resolves once another folder has taken the place of the open one.
pub async fn until_displaced(rows: &RocksStore) {
    while !rows.is_displaced() {
        tokio::time::sleep(CHECK_EVERY).await;
    }
}
