//! Heartbeats: the only traffic of an idle cluster. A node sends as many whether there are 12 nodes or 1,000.
//!
//! It calls the nodes of its own site in turn, over the LAN, and one other site each second. The reply says which nodes
//! of that site are away, gives its clocks, and shows whether it has a newer layout or other gossip. A node or site
//! that has stopped answering is called at every tick, so that its return is seen at once. When a site stops, all others
//! are called once, so that a node soon knows if it is cut off from most of them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Epoch, NodeId, layout::Sites, mutation::rule, position::LogPosition};
use cobble_peers::{
    CalendarNote, Clocks, MatesReading, StampReading, TICK,
    rpc::{Call, Failure, Router},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{Cluster, HEARTBEAT_ID, gossip};

/// Another site gets a heartbeat at every second tick: about 350 B/s each way.
const TICKS_PER_SITE: usize = 2;
/// A heartbeat is given up after this, and the next one takes its place.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(6);
/// How many silent nodes are called in one tick, besides one in each site that is silent as a whole.
const MAX_RECHECKS: usize = 2;
/// The heartbeats to a silent site rotate among this many of its nodes, and move on by one in each round. Calling all
/// would be worse: every node that is called during a cut is slower to reach after it.
const ROTA: usize = 10;

/// The reply also says for which of its mates the receiver speaks.
#[derive(Serialize, Deserialize)]
struct Heartbeat;

#[derive(Serialize, Deserialize)]
struct HeartbeatReply {
    clocks: Clocks,
    gossip: u64,
    epoch: Epoch,
    position: LogPosition,
    /// The nodes of the sender's site that do not answer it.
    away: BTreeSet<NodeId>,
}

impl Call for Heartbeat {
    const ID: u8 = HEARTBEAT_ID;
    type Reply = (HeartbeatReply, Option<CalendarNote>, Option<(StampReading, Option<MatesReading>)>);
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, from, Heartbeat| async move {
        let (clock, mut nodes) = (&cluster.peers.clock, cluster.peers.membership.in_site(cluster.site()));
        // Word from a third mate would be a round older.
        if nodes.contains(&from) {
            nodes.clear();
        }
        Ok((reply_to(&cluster, from), clock.calendar().note(), clock.stamps().show_with_mates(cluster.id(), &nodes)))
    });
}

async fn ask(cluster: &Cluster, peer: NodeId) -> Result<(HeartbeatReply, Option<CalendarNote>), Failure> {
    let (asked_at, stamps) = (Instant::now(), cluster.peers.clock.stamps());
    let (reply, calendar, shown) = cluster.peers.call(peer, &Heartbeat).await?;
    let Some(site) = cluster.peers.site_of(peer) else { return Ok((reply, calendar)) };
    stamps.hear(site.clone(), shown.as_ref().map(|(reading, _)| *reading), asked_at);
    if let Some((reading, mates)) = shown {
        let (nodes, alone) = (cluster.peers.membership.in_site(&site), [peer]);
        let speaks_alone = site == *cluster.site() || rule("heartbeat_names_the_mates");
        stamps.hear_nodes(if speaks_alone { &alone } else { &nodes }, reading, asked_at);
        mates.inspect(|mates| stamps.hear_mates(&nodes, reading, mates, asked_at));
    }
    Ok((reply, calendar))
}

fn reply_to(cluster: &Cluster, from: NodeId) -> HeartbeatReply {
    cluster.peers.called_by(from);
    HeartbeatReply {
        clocks: cluster.peers.clock.show(cluster.host.runtime.wall_clock()),
        gossip: cluster.gossip.digest(),
        epoch: cluster.table.epoch(),
        position: cluster.table.replica.position(),
        away: cluster.site_mates().into_iter().filter(|&mate| !cluster.is_up(mate)).collect(),
    }
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    let (mut doubted, mut counted) = (usize::MAX, None);
    // Nodes start at different points of the rotation, so that they do not all call the same one.
    for tick in (cluster.random() as u16 as usize).. {
        if let Some(layout) = cluster.layout().filter(|layout| counted.replace(layout.epoch) != Some(layout.epoch)) {
            cluster.peers.clock.count_sites(cluster.site().clone(), Sites::of(&layout));
        }
        cluster.peers.adjust_clock();
        cluster.note_presence();
        let sites = cluster.peers.membership.sites();
        let in_doubt = sites.iter().filter(|&site| site != cluster.site() && cluster.peers.health.is_in_doubt(site));
        let before = std::mem::replace(&mut doubted, in_doubt.count());
        for peer in heartbeat_targets(&cluster, tick, doubted > before) {
            cluster.spawn(heartbeat(cluster.clone(), peer));
        }
        sleep(TICK).await;
        cluster.peers.health.note_running();
    }
}

fn heartbeat_targets(cluster: &Cluster, tick: usize, to_every_site: bool) -> BTreeSet<NodeId> {
    let in_turn = |nodes: &[NodeId], turn: usize| turn.checked_rem(nodes.len()).map(|index| nodes[index]);
    let mut peers = BTreeSet::new();
    let mut suspects = cluster.site_mates();
    peers.extend(in_turn(&suspects, tick));

    let mut sites = cluster.peers.membership.sites();
    sites.retain(|site| site != cluster.site());
    let (silent, sites): (Vec<_>, Vec<_>) = sites.into_iter().partition(|site| cluster.peers.health.is_in_doubt(site));
    for site in &silent {
        peers.extend(in_turn(&cluster.peers.membership.in_site(site), tick % ROTA + tick / ROTA));
    }
    // The sites that answer share all the turns, or a node would seem to be out of touch whenever some are silent.
    for (index, site) in sites.iter().enumerate() {
        if to_every_site
            || cluster.awaits_witness(site)
            || tick % (sites.len() * TICKS_PER_SITE) == index * TICKS_PER_SITE
        {
            let relays = cluster.peers.relays(site);
            peers.extend(relays.first());
            // Otherwise a node that was missed once would be listed as down until a request happened to need it.
            let missed: Vec<NodeId> =
                relays.into_iter().filter(|&node| cluster.peers.health.status(node).is_suspect()).collect();
            peers.extend((0..MAX_RECHECKS).filter_map(|n| in_turn(&missed, cluster.random() as u16 as usize + n)));
        }
    }
    suspects.retain(|&mate| cluster.peers.health.status(mate).is_suspect());
    peers.extend((0..MAX_RECHECKS).filter_map(|n| in_turn(&suspects, tick * MAX_RECHECKS + n)));
    peers
}

pub(crate) async fn heartbeat(cluster: Arc<Cluster>, peer: NodeId) {
    let sent = Instant::now();
    let late = cluster.peers.health.asking(peer, sent).max(TICK);
    let mut call = Box::pin(ask(&cluster, peer));
    let (reply, in_time) = match timeout(late, &mut call).await {
        Ok(reply) => (reply.ok(), true),
        Err(_) => {
            cluster.peers.missed(peer);
            (timeout(HEARTBEAT_TIMEOUT, call).await.ok().and_then(Result::ok), false)
        }
    };
    let Some((reply, calendar)) = reply else { return cluster.peers.missed(peer) };

    let round_trip = sent.elapsed();
    cluster.peers.health.answered(peer, Some(round_trip));
    cluster.screen_soon();
    cluster.table.witness.hear(peer, reply.position);
    cluster.peers.health.report(peer, reply.away);
    calendar.into_iter().for_each(|note| cluster.peers.clock.calendar().hear(note));
    let is_first = !cluster.peers.clock.has_heard();
    if let Some(site) = cluster.peers.site_of(peer).filter(|it| (in_time || is_first) && it != cluster.site()) {
        cluster.peers.clock.observe(peer, site, reply.clocks, round_trip);
        if is_first {
            cluster.peers.adjust_clock();
        }
    }
    gossip::compare(&cluster, peer, reply.gossip);
    cluster.table.reach_epoch(peer, reply.epoch).await;
}
