//! The rebalancer, which advances moving partitions from one stage to the next.
//!
//! Somebody has to notice that a partition's learners have joined, and later that its blocks have followed, and propose
//! the epoch that says so. Any node could. To save messages the first voter that is at work does it, and the next two look
//! in now and then, in case it hangs. It keeps no state, so a move resumes after any restart.
//! The same epochs begin the [planned moves](super::handovers).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    Epoch, Layout, NodeId, PartitionId, Placement,
    layout::{MoveProgressStep, Step},
    mutation,
};
use cobble_peers::rpc::{Call, Refusal, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{Cluster, Result};

const TICK: Duration = Duration::from_millis(500);
/// The rebalancer pauses for the layout version's age divided by this. So a small move ends promptly, and a long one
/// takes few epochs.
const AGE_PER_PAUSE: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_secs(20);
/// While planned moves wait, since a partition that has been handed over would keep the next one waiting.
const MAX_PAUSE_IN_HANDOVERS: Duration = Duration::from_millis(100);
/// Between handovers. Ballots that cannot win would otherwise keep outbidding those of an operator who mends the voters.
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_secs(2);
/// The extra pause of the rebalancer, and of each of the two voters that stand in for it.
const TURNS: [Duration; 3] = [Duration::ZERO, Duration::from_secs(15), Duration::from_secs(45)];

#[derive(Serialize, Deserialize)]
struct AskProgress(Epoch);

/// How far one node has come with the moving partitions of which it is a replica.
#[derive(Default, Serialize, Deserialize)]
struct MoveProgress {
    joined: BTreeSet<PartitionId>,
    filled: BTreeSet<PartitionId>,
}

impl Call for AskProgress {
    const ID: u8 = 37;
    type Reply = MoveProgress;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(progress);
}

async fn progress(
    cluster: Arc<Cluster>,
    rebalancer: NodeId,
    AskProgress(epoch): AskProgress,
) -> Result<MoveProgress, Refusal> {
    cluster.table.reach_epoch(rebalancer, epoch).await;
    let (state, mut progress) = (cluster.table.replica.state(), MoveProgress::default());
    for (partition, placement) in state.own_partitions().filter(|(_, it)| it.old.is_some() || it.has_leavers()) {
        match (state.whole_partition_epoch(partition), placement.old) {
            // Only the old replicas may have what it needs to resync.
            _ if cluster.table.is_damaged(partition) && mutation::rule("move_waits_for_resyncing") => {}
            (Some(_), Some(_)) if !cluster.table.has_just_joined(partition) => progress.joined.extend([partition]),
            (Some(_), None) if placement.defers_blocks(cluster.id()) => progress.filled.extend([partition]),
            // The leaver may have the second copy of a block of which this replica has yet to hear.
            _ if placement.has_leavers() && cluster.table.may_lack_references_since(partition).is_some() => {}
            (Some(_), None) if cluster.blocks_complete(partition) => progress.filled.extend([partition]),
            _ => {}
        }
    }
    // What was looked at above holds only for the epoch that was asked about.
    if state.epoch() == epoch && cluster.table.epoch() == epoch { Ok(progress) } else { Err(Refusal::NotCounting) }
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    let (mut version, mut version_seen, mut last_look) = (0, Instant::now(), Instant::now());
    let (mut has_handovers, mut last_look_at_blocks) = (false, Instant::now());
    loop {
        sleep(if has_handovers { MAX_PAUSE_IN_HANDOVERS } else { TICK }).await;
        let Some(layout) = cluster.layout() else { continue };
        if layout.version != version {
            (version, version_seen, last_look) = (layout.version, Instant::now(), Instant::now());
        }
        has_handovers = layout.planned_moves() > 0 || (has_handovers && layout.partitions_changing_hands() > 0);
        if layout.moving_partitions() == 0 {
            continue;
        }
        let rebalancers = cluster.table.in_order_of_duty(layout.voters.iter().map(|voter| voter.node)).into_iter();
        let Some((_, turn)) = rebalancers.zip(TURNS).find(|&(voter, _)| voter == cluster.id()) else { continue };
        let longest = if has_handovers { MAX_PAUSE_IN_HANDOVERS } else { MAX_PAUSE };
        let pause = turn + (version_seen.elapsed() / AGE_PER_PAUSE).min(longest);
        if last_look.elapsed() >= pause && !cluster.is_making_way(&layout) {
            // Blocks take days, and asking about them involves nearly every node.
            let with_blocks = !has_handovers || last_look_at_blocks.elapsed() >= MAX_PAUSE;
            if with_blocks {
                last_look_at_blocks = Instant::now();
            }
            if let Err(error) = note_progress(&cluster, layout, with_blocks).await {
                tracing::debug!("cannot finish moves yet: {error}");
                if has_handovers {
                    sleep(PAUSE_AFTER_A_FAILURE).await;
                }
            }
            last_look = Instant::now();
        }
    }
}

async fn note_progress(cluster: &Arc<Cluster>, layout: Arc<Layout>, with_blocks: bool) -> Result<()> {
    let awaited = |placement: &Placement| -> Vec<NodeId> {
        if placement.old.is_some() { placement.learners().collect() } else { placement.replicas.into() }
    };
    let moving = || layout.partitions().filter(|(_, it)| it.old.is_some() || (with_blocks && it.has_leavers()));
    let nodes: BTreeSet<NodeId> = moving().flat_map(|(_, placement)| awaited(placement)).collect();
    let ask = AskProgress(layout.epoch);
    let (reports, ready) = futures::join!(cluster.poll(nodes, &ask), cluster.moves_that_may_begin(&layout));
    let reports = BTreeMap::from_iter(reports);

    let mut progress = MoveProgressStep::default();
    for (partition, placement) in moving() {
        let all_say = |stage: fn(&MoveProgress) -> &BTreeSet<PartitionId>| {
            awaited(placement).iter().all(|node| reports.get(node).is_some_and(|said| stage(said).contains(&partition)))
        };
        match placement.old {
            Some(_) if all_say(|said| &said.joined) || !mutation::rule("wait_for_learners") => {
                progress.moved.extend([partition])
            }
            None if all_say(|said| &said.filled) || !mutation::rule("wait_for_blocks") => {
                progress.filled.extend([partition])
            }
            _ => {}
        }
    }
    let begun = cluster.next_handovers(&layout, &progress.moved, ready);
    let step = match begun.is_empty() {
        true if progress == MoveProgressStep::default() => return Ok(()),
        true => Step::MoveProgressStep(progress),
        false => Step::Handover { progress, begun },
    };
    cluster.election(layout).decide(Some(step)).await
}

impl Cluster {
    /// Partitions of the whole cluster whose entries or blocks are still on their way.
    pub fn moving_partitions(&self) -> usize {
        self.layout().map_or(0, |layout| layout.moving_partitions())
    }
}
