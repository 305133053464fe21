//! Making sure that `meta/` is the one that this node used last, where it has a disk of its own.
//!
//! A start on the bare mount point would begin a new life, after which the real disk counts as old. So the node refuses
//! that. If it has run on another `meta/` all the same, the one that returns lacks what was acknowledged meanwhile, and
//! counts as a copy.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use cobble_disk::{MountNote, RocksStore};

use crate::{
    folder::{Folder, read_checked, write_checked},
    lineage,
};

const CHECK_EVERY: Duration = Duration::from_millis(200);

/// Beside `meta/`, and not in it.
fn last_lineage_file(folder: &Folder) -> PathBuf {
    folder.path().join("used-lineage")
}

fn mount(folder: &Folder) -> MountNote {
    MountNote::of(&folder.meta(), folder.path())
}

/// Fails while the disk of `meta/` is not mounted, unless its rows were copied to the bare folder.
pub fn require(folder: &Folder) -> Result<()> {
    mount(folder).check().with_context(|| format!("cannot start from {}", folder.meta().display()))
}

/// Makes `meta/` count as a copy if the node has run on another since.
pub fn doubt_if_exchanged(folder: &Folder) -> Result<()> {
    let (meta, last) = (folder.meta(), read_checked::<u64>(&last_lineage_file(folder)));
    if lineage::kept(&meta).ok().flatten().zip(last).is_some_and(|(kept, last)| kept != last) {
        lineage::end(&meta).with_context(|| format!("cannot write to {}", meta.display()))?;
    }
    Ok(())
}

/// Notes which `meta/` is in use. Call it before the node answers anybody.
pub fn note(folder: &Folder, lineage: u64) {
    mount(folder).renew();
    let file = last_lineage_file(folder);
    if read_checked(&file) != Some(lineage)
        && let Err(error) = write_checked(&file, &lineage)
    {
        // A node on a full disk must start, and the earlier number would make it a copy at each start.
        tracing::warn!("{error:#}");
        let _ = fs::remove_file(file);
    }
}

/// Resolves once another folder has taken the place of the open one.
pub async fn until_displaced(rows: &RocksStore) {
    while !rows.is_displaced() {
        tokio::time::sleep(CHECK_EVERY).await;
    }
}
