//! Seeing moves through.
//!
//! Somebody has to notice that a partition's newcomers have joined, and later that its blocks have followed, and
//! propose the epoch that says so. Any node could. To save messages the first elector that is up does it, and the next
//! two look in now and then, in case it hangs. It keeps no state, so a move resumes after any restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    Epoch, Layout, NodeId, PartitionId, Placement,
    layout::{Step, Upkeep},
    probe,
};
use cobble_peers::rpc::{Call, Refusal, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{Cluster, Result};

const TICK: Duration = Duration::from_millis(500);
/// The steward pauses for this part of a version's age. So a small move ends promptly, and a long one in few epochs.
const AGE_PER_PAUSE: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_secs(20);
/// The further pause of the steward, and of each of its deputies.
const TURNS: [Duration; 3] = [Duration::ZERO, Duration::from_secs(15), Duration::from_secs(45)];

#[derive(Serialize, Deserialize)]
struct AskProgress(Epoch);

/// How far one node has come with the moving partitions of which it is a replica.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    joined: BTreeSet<PartitionId>,
    filled: BTreeSet<PartitionId>,
}

impl Call for AskProgress {
    const ID: u8 = 37;
    type Reply = Progress;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(progress);
}

async fn progress(
    cluster: Arc<Cluster>,
    steward: NodeId,
    AskProgress(epoch): AskProgress,
) -> Result<Progress, Refusal> {
    cluster.table.reach_epoch(steward, epoch).await;
    let (state, mut progress) = (cluster.table.replica.state(), Progress::default());
    for (partition, placement) in state.own_partitions().filter(|(_, placement)| placement.is_moving()) {
        match (state.whole_seat(partition), placement.old) {
            // Only the old replicas may be able to mend it.
            _ if cluster.table.is_damaged(partition) && probe::rule("move_waits_for_mending") => {}
            (Some(_), Some(_)) if !cluster.table.has_just_joined(partition) => progress.joined.extend([partition]),
            (Some(_), None) if cluster.blocks_complete(partition) => progress.filled.extend([partition]),
            _ => {}
        }
    }
    // What was looked at above holds only for the epoch that was asked about.
    if state.epoch() == epoch && cluster.table.epoch() == epoch { Ok(progress) } else { Err(Refusal::NotCounting) }
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    let (mut version, mut version_seen, mut last_look) = (0, Instant::now(), Instant::now());
    loop {
        sleep(TICK).await;
        let Some(layout) = cluster.layout() else { continue };
        if layout.version != version {
            (version, version_seen, last_look) = (layout.version, Instant::now(), Instant::now());
        }
        let stewards = layout.electors.iter().filter(|elector| cluster.is_up(elector.node));
        let Some((_, turn)) = stewards.zip(TURNS).find(|(elector, _)| elector.node == cluster.id()) else { continue };
        let pause = turn + (version_seen.elapsed() / AGE_PER_PAUSE).min(MAX_PAUSE);
        if last_look.elapsed() >= pause && layout.moving_partitions() > 0 {
            if let Err(error) = note_progress(&cluster, layout).await {
                tracing::debug!("cannot finish moves yet: {error}");
            }
            last_look = Instant::now();
        }
    }
}

async fn note_progress(cluster: &Arc<Cluster>, layout: Arc<Layout>) -> Result<()> {
    let awaited = |placement: &Placement| -> Vec<NodeId> {
        if placement.old.is_some() { placement.newcomers().collect() } else { placement.replicas.into() }
    };
    let moving = || layout.partitions().filter(|(_, placement)| placement.is_moving());
    let nodes: BTreeSet<NodeId> = moving().flat_map(|(_, placement)| awaited(placement)).collect();
    let reports = BTreeMap::from_iter(cluster.poll(nodes, &AskProgress(layout.epoch)).await);

    let mut upkeep = Upkeep::default();
    for (partition, placement) in moving() {
        let all_say = |stage: fn(&Progress) -> &BTreeSet<PartitionId>| {
            awaited(placement).iter().all(|node| reports.get(node).is_some_and(|said| stage(said).contains(&partition)))
        };
        match placement.old {
            Some(_) if all_say(|said| &said.joined) || !probe::rule("wait_for_newcomers") => {
                upkeep.moved.extend([partition])
            }
            None if all_say(|said| &said.filled) || !probe::rule("wait_for_blocks") => {
                upkeep.filled.extend([partition])
            }
            _ => {}
        }
    }
    if upkeep == Upkeep::default() {
        return Ok(());
    }
    cluster.election(layout, &[]).decide(Some(Step::Upkeep(upkeep))).await
}

impl Cluster {
    /// Partitions of the whole cluster whose entries or blocks are still on their way.
    pub fn moving_partitions(&self) -> usize {
        self.layout().map_or(0, |layout| layout.moving_partitions())
    }
}
