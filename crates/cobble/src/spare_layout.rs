//! A copy of the layout outside the row store.
//!
//! A node that loses its layout gets it from any other. But if damage took it from all of them, nothing would say who
//! holds what, and not even `accept-loss` could run. The copy may be a few seconds old, as the layout of any old disk
//! is.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::{Cluster, LAYOUT_ROW};
use cobble_host::{Batch, DiskError, Scan, Store, disk::LOST_TABLE};
use data_encoding::BASE64;

use crate::{
    files::{read_dispensable, write_checked},
    folder::Folder,
};

const CHECK_EVERY: Duration = Duration::from_secs(2);

fn file(folder: &Folder) -> PathBuf {
    folder.meta().join("layout-spare")
}

/// Whether this node has ever had a layout, since its disk was last emptied.
pub fn exists(folder: &Folder) -> io::Result<bool> {
    file(folder).try_exists()
}

fn read(folder: &Folder) -> Option<Bytes> {
    let text: String = read_dispensable(&file(folder), "the layout must come from another node")?;
    BASE64.decode(text.as_bytes()).ok().map(Bytes::from)
}

/// Runs for as long as the node does.
pub async fn keep_saved(folder: Folder, store: Arc<dyn Store>, cluster: Arc<Cluster>) {
    let mut saved = None;
    loop {
        let epoch = cluster.layout().map(|layout| layout.epoch);
        if epoch != saved
            && let Ok(Some(Some(row))) = store.get(vec![LAYOUT_ROW.into()]).await.map(|mut rows| rows.pop())
        {
            let (file, text) = (file(&folder), BASE64.encode(&row));
            if let Ok(Ok(())) = tokio::task::spawn_blocking(move || write_checked(&file, &text)).await {
                saved = epoch;
            }
        }
        tokio::time::sleep(CHECK_EVERY).await;
    }
}

/// Puts the copy where a salvage found no row. The row stays listed as lost, so the node trusts it no more than any
/// other row in a lost range.
pub async fn restore_if_lost(folder: &Folder, store: &dyn Store) -> Result<(), DiskError> {
    let (from, until) = (vec![LOST_TABLE].into(), vec![LOST_TABLE + 1].into());
    let losses = store.scan(Scan { from, until, max_rows: usize::MAX, max_bytes: usize::MAX }).await?;
    let is_lost = losses.iter().any(|(key, end)| (&key[1..]..&end[..]).contains(&LAYOUT_ROW));
    if is_lost
        && store.get(vec![LAYOUT_ROW.into()]).await? == [None]
        && let Some(row) = read(folder)
    {
        store.commit(Batch { erase: Vec::new(), rows: vec![(LAYOUT_ROW.into(), Some(row))] }).await?;
    }
    Ok(())
}
