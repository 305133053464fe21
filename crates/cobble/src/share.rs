//! A node whose disks have shrunk asks for a smaller share of the data by itself, and for the whole again when they return.
//!
//! Only a loss counts. A `capacity` that the disks never had is its operator's business, and so is a change to it.

use std::{sync::Arc, time::Duration};

use cobble_admin::words::size;
use cobble_cluster::Cluster;
use serde::{Deserialize, Serialize};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    disks::Disks,
    files::{read_dispensable, write_checked},
    folder::Folder,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Disks that have returned wait for this part of the delay, and a change that was refused is tried again that often.
const SOONER: u32 = 24;
/// A change of less than this part moves nothing. The size of some file systems drifts.
const LEAST_CHANGE: u64 = 20;

/// It lies beside `meta/`, whose disk may be replaced, and in it, where release 0.4 keeps it.
pub const FILE: &str = "share";

/// What that file holds. All sizes are bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Share {
    /// The setting, and the most that the disks have measured under it.
    capacity: u64,
    largest_size: u64,
    /// The capacity by which the node asks to be weighed.
    weight: u64,
    /// Whether the node has changed that by itself, and the layout has yet to follow.
    is_pending: bool,
}

impl Share {
    /// Either file may have missed a change. A weight that is too low is soon raised, and the layout then follows.
    fn latest(saved: [Option<Self>; 2], capacity: u64) -> Self {
        let rank = |it: &Self| (it.capacity != capacity, it.weight, !it.is_pending);
        saved.into_iter().flatten().min_by_key(rank).unwrap_or_default()
    }

    /// The weight for disks of this size, if it is another.
    fn due(&mut self, capacity: u64, size: u64) -> Option<u64> {
        if self.capacity != capacity {
            *self = Self { capacity, weight: capacity, ..Self::default() };
        }
        self.largest_size = self.largest_size.max(size);
        let in_proportion = (u128::from(capacity) * u128::from(size)).checked_div(self.largest_size.into())? as u64;
        let due = in_proportion.max(size / 10 * 9).min(capacity);
        (due.abs_diff(self.weight) > capacity / LEAST_CHANGE).then_some(due)
    }
}

pub async fn follow_disks(cluster: Arc<Cluster>, disks: Arc<Disks>, folder: Folder) -> Option<()> {
    let files = [folder.path().join(FILE), folder.meta().join(FILE)];
    let paths = files.clone();
    let read = move || paths.map(|path| read_dispensable(&path, "a loss of disks may be forgotten"));
    let mut saved: [Option<Share>; 2] = spawn_blocking(read).await.ok()?;
    let mut share = Share::latest(saved, disks.capacity());
    let (mut was_right, mut next_try) = (Instant::now(), Instant::now());
    loop {
        let blocks = disks.blocks.clone();
        let measured = spawn_blocking(move || blocks.working_size()).await.ok()?;
        let delay = cluster.tuning().shrink_after;
        match share.due(disks.capacity(), measured) {
            None => was_right = Instant::now(),
            Some(due) if was_right.elapsed() >= if due < share.weight { delay } else { delay / SOONER } => {
                tracing::warn!(
                    "this node's working disks now have {}: it asks for the share of {}",
                    size(measured),
                    size(due)
                );
                (share.weight, share.is_pending) = (due, true);
            }
            Some(_) => {}
        }
        cluster.set_capacity(share.capacity, share.weight);
        for (path, saved) in files.clone().into_iter().zip(&mut saved) {
            if *saved != Some(share) && spawn_blocking(move || write_checked(&path, &share)).await.ok()?.is_ok() {
                *saved = Some(share);
            }
        }
        if share.is_pending && Instant::now() >= next_try {
            match cluster.apply_own_weight().await {
                Ok(is_in_force) => share.is_pending = !is_in_force,
                Err(error) => {
                    tracing::warn!("this node's share cannot follow its disks yet: {error}");
                    next_try = Instant::now() + delay / SOONER;
                }
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

#[test]
fn the_weight_follows_a_loss_that_matters_and_nothing_else() {
    let after = |capacity, sizes: &[u64]| {
        let mut share = Share::default();
        for &size in sizes {
            share.weight = share.due(capacity, size).unwrap_or(share.weight);
        }
        share.weight
    };
    assert_eq!([after(7200, &[8000, 4000]), after(7200, &[8000, 4000, 8000])], [3600, 7200]);
    assert_eq!(after(3000, &[8000, 4000]), 3000, "the rest has room for it all");
    assert_eq!([after(7200, &[100]), after(7200, &[0]), after(7200, &[100, 98])], [7200; 3]);
    assert_eq!(after(7200, &[100, 50]), 3600);
}

#[test]
fn a_loss_counts_whichever_file_has_missed_it() {
    let whole = Share { capacity: 7200, largest_size: 8000, weight: 7200, is_pending: false };
    let (lost, of_another_setting) = (Share { weight: 0, ..whole }, Share { capacity: 100, weight: 0, ..whole });
    for saved in [[Some(whole), Some(lost)], [Some(lost), Some(whole)], [None, Some(lost)]] {
        assert_eq!(Share::latest(saved, 7200), lost);
    }
    assert_eq!(Share::latest([Some(of_another_setting), Some(whole)], 7200), whole);
}
