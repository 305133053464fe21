//! Probes: the only traffic of an idle cluster, and the same for a node whether there are 12 nodes or 1,000.
//!
//! A node probes the nodes of its own zone in turn, over the LAN, and one other zone a second. The reply carries that
//! zone's view of its own nodes, its clocks, and enough to notice a newer layout or bulletin. Whoever is in doubt is
//! probed at every tick, so that a link's return is seen at once.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Epoch, NodeId, position::Position, probe::rule};
use futures::{FutureExt, future::join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::clock::Clocks;
use crate::{
    Cluster, bulletin,
    rpc::{Call, Router},
};

const TICK: Duration = Duration::from_millis(500);
/// A tick that comes this late shows that the node was not running.
const FROZEN_AFTER: Duration = Duration::from_secs(2);
/// Another zone is probed at every second tick: about 350 B/s each way.
const TICKS_PER_ZONE: usize = 2;
/// A probe is given up after this, and the next one takes its place.
const PROBE_LIMIT: Duration = Duration::from_secs(6);
/// Nodes in doubt that are probed in one tick, besides one in each zone that is in doubt as a whole.
const MAX_RECHECKS: usize = 2;
/// The probes of such a zone go round this many of its nodes, and move on by one in each round. Every node that is called
/// during a cut is slower to reach after it.
const ROTA: usize = 10;
/// A node warns this many neighbours, those that follow it by id. Most warnings are of one late call, and if each went to a
/// whole large site they would outnumber the requests, and make more calls late.
const MAX_WARNED: usize = 9;

#[derive(Serialize, Deserialize)]
struct Probe;

#[derive(Serialize, Deserialize)]
struct Echo {
    clocks: Clocks,
    bulletin: u64,
    epoch: Epoch,
    position: Position,
    /// The nodes of the sender's zone that do not answer it.
    away: BTreeSet<NodeId>,
}

impl Call for Probe {
    const ID: u8 = 2;
    type Reply = Echo;
}

/// Tells a neighbour that the zone of this node has fallen silent, so that not each must lose a request to learn it.
#[derive(Serialize, Deserialize)]
struct Warn(NodeId);

impl Call for Warn {
    const ID: u8 = 3;
    type Reply = ();
}

impl Cluster {
    fn adjust_clock(&self) {
        self.clock.adjust(self.host.runtime.wall_clock(), self.members.zones().len());
    }

    /// Probes a caller that was thought to be away. In a large zone its turn might not come for minutes.
    pub(crate) fn called_by(self: &Arc<Self>, node: NodeId) {
        if self.health.called_by(node) && rule("absent_caller_is_probed") {
            self.spawn(probe(self.clone(), node));
        }
    }

    /// Notes that a call is late or has failed.
    pub(crate) fn missed(self: &Arc<Self>, node: NodeId) {
        if self.health.missed(node) && rule("neighbours_are_warned") {
            let mut mates = self.zone_mates();
            let next = mates.partition_point(|&mate| mate < self.id());
            mates.rotate_left(next);
            let most = if rule("only_a_few_are_warned") { MAX_WARNED } else { mates.len() };
            let mates = mates.into_iter().filter(|&mate| self.is_up(mate)).take(most);
            self.straggle(join_all(mates.map(|mate| self.call(mate, &Warn(node)))).map(drop));
        }
    }
}

pub(super) fn routes(router: &mut Router) {
    router.on(|cluster, _, Warn(node)| async move {
        cluster.health.warned_of(node);
        Ok(())
    });
    router.on(|cluster, from, Probe| async move {
        cluster.called_by(from);
        Ok(Echo {
            clocks: cluster.clock.show(cluster.host.runtime.wall_clock()),
            bulletin: cluster.bulletin.digest(),
            epoch: cluster.epoch(),
            position: cluster.replica.position(),
            away: cluster.zone_mates().into_iter().filter(|&mate| !cluster.is_up(mate)).collect(),
        })
    });
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    // Nodes start at different points of the rota, so that they do not all probe the same one.
    for tick in (cluster.random() as u16 as usize).. {
        cluster.adjust_clock();
        for peer in whom_to_probe(&cluster, tick) {
            cluster.spawn(probe(cluster.clone(), peer));
        }
        let due = Instant::now() + TICK;
        sleep(TICK).await;
        if due.elapsed() > FROZEN_AFTER && rule("own_freeze_is_no_silence") {
            cluster.health.forget_silences();
        }
    }
}

fn whom_to_probe(cluster: &Cluster, tick: usize) -> BTreeSet<NodeId> {
    let in_turn = |nodes: &[NodeId], turn: usize| turn.checked_rem(nodes.len()).map(|index| nodes[index]);
    let mut peers = BTreeSet::new();
    let mut suspects = cluster.zone_mates();
    peers.extend(in_turn(&suspects, tick));

    let mut zones = cluster.members.zones();
    zones.retain(|zone| zone != cluster.zone());
    for (index, zone) in zones.iter().enumerate() {
        if cluster.health.is_in_doubt(zone) {
            peers.extend(in_turn(&cluster.members.in_zone(zone), tick % ROTA + tick / ROTA));
        } else if tick % (zones.len() * TICKS_PER_ZONE) == index * TICKS_PER_ZONE {
            let relays = cluster.relays(zone);
            peers.extend(relays.first());
            // Otherwise a node that was missed once would be listed as down until a request happened to need it.
            let missed: Vec<NodeId> = relays.into_iter().filter(|&node| cluster.health.is_suspect(node)).collect();
            peers.extend((0..MAX_RECHECKS).filter_map(|n| in_turn(&missed, cluster.random() as u16 as usize + n)));
        }
    }
    suspects.retain(|&mate| cluster.health.is_suspect(mate));
    peers.extend((0..MAX_RECHECKS).filter_map(|n| in_turn(&suspects, tick * MAX_RECHECKS + n)));
    peers
}

async fn probe(cluster: Arc<Cluster>, peer: NodeId) {
    let sent = Instant::now();
    let late = cluster.health.asking(peer, sent).max(TICK);
    let mut call = Box::pin(cluster.call(peer, &Probe));
    let (echo, in_time) = match timeout(late, &mut call).await {
        Ok(echo) => (echo.ok(), true),
        Err(_) => {
            cluster.missed(peer);
            (timeout(PROBE_LIMIT, call).await.ok().and_then(Result::ok), false)
        }
    };
    let Some(echo) = echo else { return cluster.missed(peer) };

    let round_trip = sent.elapsed();
    cluster.health.answered(peer, Some(round_trip));
    cluster.repair.witness.hear(peer, echo.position);
    cluster.health.report(peer, echo.away);
    let is_first = !cluster.clock.has_heard();
    if let Some(zone) = cluster.zone_of(peer).filter(|zone| (in_time || is_first) && zone != cluster.zone()) {
        cluster.clock.observe(zone, echo.clocks, round_trip);
        if is_first {
            cluster.adjust_clock();
        }
    }
    bulletin::compare(&cluster, peer, echo.bulletin);
    cluster.reach_epoch(peer, echo.epoch).await;
}
