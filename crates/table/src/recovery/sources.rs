//! Choosing the replicas from which a node joins a partition, and choosing again if they turn out to be slow.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_host::net::Congestion;
use cobble_model::{NodeId, mutation::rule};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use crate::{
    Table,
    repair::{
        calls::{AskStatus, ReplicaStatus},
        round::PullOrder,
    },
    replica::calls::PartitionEpoch,
};

/// How long a join waits for an answer to its first trip.
pub(super) const ENQUIRY_LIMIT: Duration = Duration::from_secs(4);
/// How long it waits for a faster source once it has two. Writes may be waiting for the learner.
const WAIT_FOR_FASTER: Duration = Duration::from_secs(1);

/// Finds two sources for each partition where it can: undamaged ones if there are, or one site's damage would spread to
/// a second. First comes the one that a newcomer has copied, since its prune drops whatever that source lacks. Then the faster, and
/// otherwise one in this node's own site, or else the one with the freer uplink.
pub(crate) async fn find_sources(
    table: &Arc<Table>,
    mut candidates: Vec<NodeId>,
    partition_epochs: &[PartitionEpoch],
) -> Vec<Vec<(NodeId, ReplicaStatus)>> {
    let call = &AskStatus(partition_epochs.to_vec());
    let ask = |&node: &NodeId| async move { (node, timeout(ENQUIRY_LIMIT, table.peers.call(node, call)).await) };
    let mut replies: FuturesUnordered<_> = candidates.iter().map(ask).collect();
    let (mut sources, mut answered) = (vec![Vec::new(); partition_epochs.len()], Vec::new());
    let distance = |node| is_remote(table, node).then(|| table.peers.lines.strain_of_uplink(node));
    // A busy, thin uplink would hold up the whole partition.
    let is_much_freer = |rival: NodeId, node| {
        let strain = distance(node).filter(|&strain| strain > Congestion::BUSY.into());
        strain.is_some_and(|strain| distance(rival) < Some(strain * 3 / 4))
            && !table.peers.health.status(rival).is_suspect()
    };
    let copied = Vec::from_iter(partition_epochs.iter().map(|it| table.copies.source_of(it.partition)));
    loop {
        let has_enough = sources.iter().all(|found| are_two_sound(found));
        let is_best = |&node: &NodeId| {
            faster_among(table, &candidates, node) == 0 && !candidates.iter().any(|&it| is_much_freer(it, node))
        };
        let next = if !has_enough {
            replies.next().await
        } else if !answered.iter().all(is_best) {
            timeout(WAIT_FOR_FASTER, replies.next()).await.ok().flatten()
        } else if let Some(&node) = candidates.iter().find(|&&node| copied.contains(&Some(node))) {
            timeout(WAIT_FOR_FASTER.min(table.peers.health.round_trip(node) * 3 / 2), replies.next())
                .await
                .ok()
                .flatten()
        } else {
            None
        };
        let Some((node, reply)) = next else { break };
        candidates.retain(|&other| other != node);
        let Ok(Ok(standings)) = reply else { continue };
        answered.push(node);
        for (found, status) in sources.iter_mut().zip(standings) {
            found.extend(status.map(|status| (node, status)));
        }
    }
    for (found, copied) in sources.iter_mut().zip(&copied) {
        let is_other = |node| Some(node) != *copied || !rule("newcomer_prunes_by_the_source_that_it_copied");
        let freer = |node| answered.iter().filter(|&&it| is_much_freer(it, node)).count();
        found.sort_by_cached_key(|(node, status)| {
            (status.is_damaged, is_other(*node), faster_among(table, &answered, *node), freer(*node))
        });
        found.truncate(2);
        found.sort_by_cached_key(|&(node, _)| (is_other(node), faster_among(table, &answered, node), distance(node)));
    }
    sources
}

fn is_remote(table: &Table, node: NodeId) -> bool {
    table.peers.site_of(node).as_ref() != Some(table.peers.site())
}

fn outpaces(table: &Table, rival: NodeId, source: NodeId) -> bool {
    let paces = &table.repair.paces;
    paces.outpaces(rival, source) && (is_remote(table, source) || !paces.beats_a_line(source))
}

/// How many of `rivals` outpace `source`.
fn faster_among(table: &Table, rivals: &[NodeId], source: NodeId) -> usize {
    rivals.iter().filter(|&&rival| outpaces(table, rival, source)).count()
}

/// Runs beside a pull from `source`, which was chosen at this `rank` among a partition's sources. Resolves once
/// [`find_sources`] would put a faster one there.
pub(super) async fn until_outpaced(table: &Arc<Table>, source: NodeId, rank: usize, sample: Option<PartitionEpoch>) {
    let Some(sample) = sample else { return std::future::pending().await };
    let paces = &table.repair.paces;
    let mut stint = paces.begin(source);
    loop {
        sleep(stint.length).await;
        // What arrives then says nothing of the source, and another would be no faster.
        if (table.peers.lines.holds_back_moves() && is_remote(table, source)) || paces.was_helped(&stint) {
            stint = paces.begin(source);
            continue;
        }
        paces.measure(&mut stint);
        let owners = table.replica.state().placement(sample.partition).map(|placement| placement.owners());
        let mut candidates = Vec::from_iter(owners.into_iter().flatten());
        candidates.retain(|&node| node != table.peers.id() && !table.peers.is_away(node));
        if faster_among(table, &candidates, source) <= rank {
            continue;
        }
        let found = find_sources(table, candidates, &[sample]).await.concat();
        if are_two_sound(&found) && found.iter().take(rank + 1).all(|&(rival, _)| outpaces(table, rival, source)) {
            return paces.leave(&stint);
        }
    }
}

/// Those of any of these partitions.
pub(super) fn owners_of(table: &Table, orders: &[PullOrder]) -> Vec<NodeId> {
    let state = table.replica.state();
    let placements = orders.iter().filter_map(|order| state.placement(order.partition_epoch.partition));
    Vec::from_iter(BTreeSet::from_iter(placements.flat_map(|placement| placement.owners())))
}

pub(super) fn are_two_sound(sources: &[(NodeId, ReplicaStatus)]) -> bool {
    sources.iter().filter(|(_, status)| !status.is_damaged).count() >= 2
}
