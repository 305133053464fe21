//! Probes: the only traffic of an idle cluster, and the same for a node whether there are 12 nodes or 1,000.
//!
//! A node probes the nodes of its own zone in turn, over the LAN, and one other zone a second. The reply carries that
//! zone's view of its own nodes, its clocks, and enough to notice a newer layout or bulletin. Whoever is in doubt is
//! probed at every tick, so that a link's return is seen at once.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Epoch, NodeId, position::Position, probe::rule};
use cobble_peers::{
    Clocks,
    rpc::{Call, Router},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{Cluster, gossip};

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

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, from, Probe| async move {
        cluster.peers.called_by(from);
        Ok(Echo {
            clocks: cluster.peers.clock.show(cluster.host.runtime.wall_clock()),
            bulletin: cluster.bulletin.digest(),
            epoch: cluster.table.epoch(),
            position: cluster.table.replica.position(),
            away: cluster.zone_mates().into_iter().filter(|&mate| !cluster.is_up(mate)).collect(),
        })
    });
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    // Nodes start at different points of the rota, so that they do not all probe the same one.
    for tick in (cluster.random() as u16 as usize).. {
        cluster.peers.adjust_clock();
        for peer in whom_to_probe(&cluster, tick) {
            cluster.spawn(probe(cluster.clone(), peer));
        }
        let due = Instant::now() + TICK;
        sleep(TICK).await;
        if due.elapsed() > FROZEN_AFTER && rule("own_freeze_is_no_silence") {
            cluster.peers.health.forget_silences();
        }
    }
}

fn whom_to_probe(cluster: &Cluster, tick: usize) -> BTreeSet<NodeId> {
    let in_turn = |nodes: &[NodeId], turn: usize| turn.checked_rem(nodes.len()).map(|index| nodes[index]);
    let mut peers = BTreeSet::new();
    let mut suspects = cluster.zone_mates();
    peers.extend(in_turn(&suspects, tick));

    let mut zones = cluster.peers.members.zones();
    zones.retain(|zone| zone != cluster.zone());
    for (index, zone) in zones.iter().enumerate() {
        if cluster.peers.health.is_in_doubt(zone) {
            peers.extend(in_turn(&cluster.peers.members.in_zone(zone), tick % ROTA + tick / ROTA));
        } else if tick % (zones.len() * TICKS_PER_ZONE) == index * TICKS_PER_ZONE {
            let relays = cluster.peers.relays(zone);
            peers.extend(relays.first());
            // Otherwise a node that was missed once would be listed as down until a request happened to need it.
            let missed: Vec<NodeId> =
                relays.into_iter().filter(|&node| cluster.peers.health.is_suspect(node)).collect();
            peers.extend((0..MAX_RECHECKS).filter_map(|n| in_turn(&missed, cluster.random() as u16 as usize + n)));
        }
    }
    suspects.retain(|&mate| cluster.peers.health.is_suspect(mate));
    peers.extend((0..MAX_RECHECKS).filter_map(|n| in_turn(&suspects, tick * MAX_RECHECKS + n)));
    peers
}

pub(crate) async fn probe(cluster: Arc<Cluster>, peer: NodeId) {
    let sent = Instant::now();
    let late = cluster.peers.health.asking(peer, sent).max(TICK);
    let mut call = Box::pin(cluster.peers.call(peer, &Probe));
    let (echo, in_time) = match timeout(late, &mut call).await {
        Ok(echo) => (echo.ok(), true),
        Err(_) => {
            cluster.peers.missed(peer);
            (timeout(PROBE_LIMIT, call).await.ok().and_then(Result::ok), false)
        }
    };
    let Some(echo) = echo else { return cluster.peers.missed(peer) };

    let round_trip = sent.elapsed();
    cluster.peers.health.answered(peer, Some(round_trip));
    cluster.table.witness.hear(peer, echo.position);
    cluster.peers.health.report(peer, echo.away);
    let is_first = !cluster.peers.clock.has_heard();
    if let Some(zone) = cluster.peers.zone_of(peer).filter(|zone| (in_time || is_first) && zone != cluster.zone()) {
        cluster.peers.clock.observe(zone, echo.clocks, round_trip);
        if is_first {
            cluster.peers.adjust_clock();
        }
    }
    gossip::compare(&cluster, peer, echo.bulletin);
    cluster.table.reach_epoch(peer, echo.epoch).await;
}
