//! A node whose disk has hung or failed still answers. So it times that itself, and asks a voter to [replace](super::replace) it.
//!
//! Invariant: as with [silences](super::silences), only time in which this node ran is counted, and the count outlasts a restart.

use std::{pin::pin, sync::Arc, time::Duration};

use cobble_host::disk::HUNG_AFTER;
use cobble_model::{NodeId, mutation::rule, record};
use cobble_peers::rpc::{self, Call, Router};
use cobble_table::replica::{
    Txn,
    rows::{self, Keyspace},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{
    POLL_LIMIT,
    replace::{Complaint, is_one_fault_now, next_pause, replace, tick},
    silences::save_timer,
};
use crate::{Cluster, Error, Result, Tuning};

record!(const SAVED: Duration = "hang of the data disks");
/// In [`Keyspace::Disk`]. No earlier release reads this row, so it waits for no format.
const ROW: &[u8] = b"hang";
/// After a start, a disk that still hangs can seem to work until its probe has waited for it.
const PROBATION: Duration = HUNG_AFTER.saturating_mul(3);

/// The caller's disk has hung for as long as a node may stay dead.
#[derive(Serialize, Deserialize)]
struct ReplaceMe;

impl Call for ReplaceMe {
    const ID: u8 = 45;
    type Reply = ();
}

/// It has hung for as long as a node may be silent without a stand-in.
#[derive(Serialize, Deserialize)]
struct RelieveMe;

impl Call for RelieveMe {
    const ID: u8 = 141;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, hung, RelieveMe| async move {
        let layout = cluster.layout().unwrap_or_default();
        match cluster.worth_relieving(&layout, vec![hung]) {
            hung if hung.is_empty() => Ok(()),
            hung => cluster.relieve(layout, hung).await.map_err(|error| rpc::Refusal::Denied(error.to_string())),
        }
    });
    router.on(|cluster, hung, ReplaceMe| async move {
        let layout = cluster.layout().unwrap_or_default();
        if layout.node(hung).is_none() || !is_one_fault_now(&cluster, &layout, &[hung]) {
            return Ok(());
        }
        tracing::warn!("the disk of node {hung} has hung for too long");
        replace(&cluster, layout, vec![hung]).await.map_err(|error| rpc::Refusal::Denied(error.to_string()))
    });
}

/// Has this node treated as a silent one while its disk hangs. See [`Silences::were_kept`](super::silences::Silences::were_kept).
pub(super) async fn run(cluster: Arc<Cluster>, was_kept: bool) {
    let started = Instant::now();
    let mut timer = Timer::load(&cluster, was_kept).await;
    loop {
        let tick = tick(&cluster);
        timer.save(&cluster).await;
        // A look can commit, so only a data disk that is known to hang brings it forward.
        let _ = timeout(tick, until_blocks_stall(&cluster)).await;
        let (mut recovery, mut complaint) = (pin!(until_disks_work(&cluster, tick)), Complaint::default());
        let (mut counted_at, mut has_hung) = (Instant::now(), false);
        while timeout(timer.until_due(&cluster.tuning()).min(next_pause(tick, started).max(POLL_LIMIT)), &mut recovery)
            .await
            .is_err()
        {
            // Any longer, and this process was stopped.
            timer.hung_for += counted_at.elapsed().min(tick + 2 * POLL_LIMIT);
            (counted_at, has_hung) = (Instant::now(), true);
            // A node whose `meta/` hangs saves nothing, and does not start again either.
            if cluster.host.blocks.health().is_stalled() {
                timer.save(&cluster).await;
            }
            let tuning = cluster.tuning();
            let is_due = |limit| timer.hung_for >= limit && rule("hung_node_is_replaced");
            let (relief, replacement) = futures::join!(
                async { if is_due(tuning.stand_in_after) { ask_a_voter(&cluster, &RelieveMe).await } else { Ok(()) } },
                async {
                    if is_due(tuning.replace_node_after) { ask_a_voter(&cluster, &ReplaceMe).await } else { Ok(()) }
                },
            );
            complaint.note(
                "this node's disk has hung or failed for long, but it cannot be replaced",
                replacement.and(relief),
            );
        }
        if has_hung || started.elapsed() >= PROBATION {
            timer.hung_for = Duration::ZERO;
        }
    }
}

async fn until_blocks_stall(cluster: &Cluster) {
    while !cluster.host.blocks.health().is_stalled() {
        sleep(POLL_LIMIT).await;
    }
}

struct Timer {
    hung_for: Duration,
    saved: Duration,
}

impl Timer {
    /// What cannot be read only costs time.
    async fn load(cluster: &Cluster, was_kept: bool) -> Self {
        let saved = rows::get(&*cluster.host.store, Keyspace::Disk.key(&[ROW]), SAVED).await.ok().flatten();
        let hung_for = saved.filter(|_| was_kept && rule("hang_outlasts_restarts"));
        Self { hung_for: hung_for.unwrap_or_default(), saved: saved.unwrap_or_default() }
    }

    /// Until the next limit that it has yet to reach.
    fn until_due(&self, tuning: &Tuning) -> Duration {
        let left = [tuning.stand_in_after, tuning.replace_node_after].map(|limit| limit.saturating_sub(self.hung_for));
        left.into_iter().filter(|left| !left.is_zero()).min().unwrap_or(Duration::MAX)
    }

    async fn save(&mut self, cluster: &Cluster) {
        if self.saved != self.hung_for && save_timer(cluster, ROW, SAVED.encode(&self.hung_for)).await {
            self.saved = self.hung_for;
        }
    }
}

/// A disk that is merely full works: its copies can be read, and disks fill up together.
pub(super) async fn until_disks_work(cluster: &Cluster, tick: Duration) {
    // An empty change waits behind any read or sync that hangs, and itself touches no disk.
    while cluster.room().rows.free > 0 {
        match cluster.table.replica.update(Vec::new(), |_| ()).await {
            Err(rpc::Refusal::Busy | rpc::Refusal::DiskBusy) => sleep(tick).await,
            _ => break,
        }
    }
    // A disk that answers with errors is as bad as one that hangs. Only a commit shows that it has stopped.
    while cluster.room().rows.free > 0 && cluster.host.store.is_failing() {
        let outcome = cluster.table.replica.update(Vec::new(), Txn::force_commit).await;
        if outcome == Err(rpc::Refusal::DiskFull) || !cluster.host.store.is_failing() {
            break;
        }
        sleep(tick).await;
    }
    // No change is tried on a full disk, so only the store's own watch shows that it has died too.
    while cluster.host.store.is_dead() || cluster.host.blocks.health().is_stalled() {
        sleep(tick).await;
    }
}

async fn ask_a_voter(cluster: &Arc<Cluster>, call: &impl Call<Reply = ()>) -> Result<()> {
    let Some(layout) = cluster.layout().filter(|layout| layout.node(cluster.id()).is_some()) else { return Ok(()) };
    let voters = layout.voters.iter().map(|voter| voter.node);
    let voters: Vec<NodeId> = voters.filter(|&voter| voter != cluster.id() && cluster.is_up(voter)).collect();
    let Some(turn) = (cluster.random() as usize).checked_rem(voters.len()) else { return Ok(()) };
    cluster.peers.call(voters[turn], call).await.map_err(|failure| Error::Refused(failure.to_string()))
}
