//! Anti-entropy sessions: when to compare with a peer, and what to pull from it.
//!
//! There is no fixed interval. A session is due when the link to the peer returns, or when either side's digests have
//! changed since the last one. So an idle cluster is silent, except for one round of watermarks in each collection
//! delay.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_host::net::Congestion;
use cobble_model::{
    Epoch, NodeId, PartitionId, Watermarks,
    id::short_hash,
    mutation::{Limit, rule},
};
use cobble_peers::{
    Status,
    rpc::{Refusal, Router},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    calls::{Compare, Compared, Difference, Digest, PartitionSummary, Summarise},
    gaps,
    pull::{Mode, PullError},
    round::{MAX_PARTITIONS, PullOrder, pull_all},
    watermarks::{note_pulls, watermarks_wait_for},
};
use crate::{Table, replica::State};

const TICK: Duration = Duration::from_millis(250);
/// The pause between two sessions with one peer is this for each peer that there is, within the bounds below. Under
/// load every digest changes all the time, and a session fetches the writes that happen to be in flight. The pause
/// keeps that to a few percent of the traffic.
const PAUSE_PER_PEER: Duration = Duration::from_millis(250);
const MIN_PAUSE: Duration = Duration::from_secs(10);
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// Once a node has changed nothing for this long, no write is in flight, and a known difference need not wait.
const CALM: Duration = Duration::from_secs(1);
/// The pause after a session that left something undone. It doubles, up to the ordinary one.
const FIRST_RETRY: Duration = Duration::from_millis(500);
/// The first pause after a link has returned, which doubles likewise. Gateways notice the return at different moments,
/// and until then go on leaving the replica out.
const FIRST_FOLLOW_UP: Duration = Duration::from_secs(2);
/// After an outage, a peer has this long to begin catching up. That takes it about six of the longest round trips.
const TIME_TO_BEGIN: Duration = Duration::from_secs(5);
/// A full node fetches all that it lacks in every session, only to drop most of it. So it rests this many times as long.
pub(super) const FULL_NODES_REST: u32 = 9;
/// A peer behind a fuller uplink is left out for no longer than this. It may hold a failed write that no other has.
const LONGEST_SPARED: Duration = Duration::from_secs(60);
/// In congestion levels. It keeps two that are about as full from both being left out.
const FREER_BY: u8 = 2;
/// Partitions under one digest. Three nodes share 4,096, which then take 2 kB to compare.
const GROUP: Limit = Limit::new(16, 2);

struct PeerSchedule {
    shared: Vec<PartitionId>,
    was_up: bool,
    /// Whether the link has been down since gaps were last looked for.
    may_have_gaps: bool,
    running: bool,
    /// Whether a session is due whatever this node's digests say.
    owed: bool,
    not_before: Instant,
    /// The same, for as long as this node is full.
    not_before_if_full: Instant,
    /// Whether the latest comparison, by either side, found a difference, and when the last session went well.
    differs: bool,
    finished_at: Option<Instant>,
    retry: Duration,
    follow_up: Duration,
    /// This node's digest as last sent, the batch at which it was last looked at, and the peer's as last received.
    sent: Digest,
    looked_at: u64,
    received: Digest,
    /// By how much this node's trees outweighed the peer's, in the partitions that the last session left alone.
    lead: Option<u64>,
    /// The last moment of its last outage.
    was_away_at: Option<Instant>,
    /// Since when every session has left some partitions to their other holders.
    spared_since: Option<Instant>,
}

impl PeerSchedule {
    fn new() -> Self {
        Self {
            shared: Vec::new(),
            was_up: false,
            may_have_gaps: true,
            running: false,
            owed: true,
            not_before: Instant::now(),
            not_before_if_full: Instant::now(),
            differs: false,
            finished_at: None,
            retry: FIRST_RETRY,
            follow_up: MAX_PAUSE,
            sent: Digest::default(),
            looked_at: 0,
            received: Digest::default(),
            lead: None,
            was_away_at: None,
            spared_since: None,
        }
    }
}

#[derive(Default)]
pub(crate) struct AntiEntropy {
    peers: Mutex<BTreeMap<NodeId, PeerSchedule>>,
}

impl AntiEntropy {
    fn shared(&self, peer: NodeId) -> Vec<PartitionId> {
        self.peers.lock().get(&peer).map(|peer| peer.shared.clone()).unwrap_or_default()
    }

    fn change<R>(&self, peer: NodeId, change: impl FnOnce(&mut PeerSchedule) -> R) -> Option<R> {
        self.peers.lock().get_mut(&peer).map(change)
    }

    pub(crate) fn peers(&self) -> Vec<NodeId> {
        self.peers.lock().keys().copied().collect()
    }

    /// Whether to leave the partitions where the peer is behind for a later session. Until it has pulled, most of what
    /// differs there is out of date. It may have something new as well, so it is waited for only while it gains.
    fn lets_catch_up(&self, peer: NodeId, lead: u64) -> bool {
        let mut peers = self.peers.lock();
        let Some(peer) = peers.get_mut(&peer) else { return false };
        let is_back = peer.was_away_at.is_some_and(|at| at.elapsed() < TIME_TO_BEGIN);
        let gains = peer.lead.is_none_or(|earlier| lead < earlier) || (is_back && rule("laggard_has_time_to_begin"));
        let waits = lead > 0 && gains && rule("behind_pulls_first");
        peer.lead = waits.then_some(lead);
        peer.owed |= waits;
        waits
    }

    fn follow_layout(&self, state: &State) {
        let mut peers = self.peers.lock();
        peers.values_mut().for_each(|peer| peer.shared.clear());
        for (partition, placement) in state.own_partitions() {
            for peer in placement.voters().filter(|&node| node != state.id) {
                peers.entry(peer).or_insert_with(PeerSchedule::new).shared.push(partition);
            }
        }
        peers.retain(|_, peer| peer.running || !peer.shared.is_empty());
    }
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(compare);
    router.on(summarise);
}

fn summary(table: &Table, state: &State, partition: PartitionId) -> PartitionSummary {
    let (Some(partition_epoch), Some(tree)) = (state.whole_partition_epoch(partition), table.replica.tree(partition))
    else {
        return PartitionSummary { partition, digest: Digest::default(), weight: 0 };
    };
    let Watermarks { closed, resolved, .. } = state.partition(partition).watermarks;
    let words = [
        partition.0.into(),
        partition_epoch.since.0.into(),
        tree.root().count,
        tree.root().sum,
        closed.time,
        resolved.time,
    ];
    let digest = Digest(short_hash(&[words.map(u64::to_le_bytes).as_flattened()]));
    PartitionSummary { partition, digest, weight: u64::try_from(tree.weight() >> 16).unwrap_or(u64::MAX) }
}

fn summaries(table: &Table, shared: &[PartitionId]) -> Vec<PartitionSummary> {
    let state = table.replica.state();
    shared.iter().map(|&partition| summary(table, &state, partition)).collect()
}

fn digest(summaries: &[PartitionSummary]) -> Digest {
    Digest(summaries.iter().fold(0, |sum, summary| summary.digest.0.wrapping_add(sum)))
}

fn weight(summaries: &[PartitionSummary]) -> u64 {
    summaries.iter().fold(0, |sum, summary| summary.weight.saturating_add(sum))
}

async fn compare(table: Arc<Table>, from: NodeId, Compare(theirs): Compare) -> Result<Compared, Refusal> {
    table.peers.called_by(from);
    let (anti_entropy, state) = (&table.repair.anti_entropy, table.replica.state());
    let own = summaries(&table, &anti_entropy.shared(from));
    let differs = digest(&own) != theirs;
    let is_of_use = differs || own.iter().any(|own| watermarks_wait_for(&table, &state, own.partition, from));
    let may_have_gaps = anti_entropy.change(from, |peer| {
        if is_of_use {
            peer.owed |= peer.received != theirs;
        } else {
            // Comparing in the other direction would show nothing new, but after an outage it has the log position
            // checked.
            (peer.owed, peer.sent) = (peer.owed && peer.may_have_gaps, theirs);
            own.iter().for_each(|own| table.caught_up(own.partition, Instant::now()));
        }
        (peer.received, peer.differs) = (theirs, differs);
        peer.may_have_gaps
    });
    let may_have_gaps = may_have_gaps.ok_or(Refusal::NotCounting)?;
    let difference =
        Difference { weight: weight(&own), may_have_gaps, partitions: (own.len() <= GROUP.get()).then_some(own) };
    Ok(Compared { difference: differs.then_some(difference), remembered: table.witness.memory_of(from) })
}

async fn summarise(
    table: Arc<Table>,
    from: NodeId,
    Summarise(theirs): Summarise,
) -> Result<Vec<PartitionSummary>, Refusal> {
    let own = summaries(&table, &table.repair.anti_entropy.shared(from));
    let differing =
        own.chunks(GROUP.get()).enumerate().filter(|&(index, group)| theirs.get(index) != Some(&digest(group)));
    Ok(differing.flat_map(|(_, group)| group).copied().collect())
}

pub(crate) async fn run(table: Arc<Table>) {
    let (mut epoch, mut batches, mut changed_at) = (Epoch::default(), 0, Instant::now());
    loop {
        let position = table.replica.position();
        if position.batches != batches {
            (batches, changed_at) = (position.batches, Instant::now());
        }
        let state = table.replica.state();
        if state.epoch() != epoch {
            epoch = state.epoch();
            table.repair.anti_entropy.follow_layout(&state);
            table.repair.resolved_watermarks.keep_only(&table.repair.anti_entropy.peers());
        }
        if state.is_sound() && table.replica.has_trees() {
            start_due_sessions(&table, batches, changed_at.elapsed() >= CALM);
        }
        drop(state);
        sleep(TICK).await;
    }
}

fn start_due_sessions(table: &Arc<Table>, batches: u64, is_calm: bool) {
    let (now, is_full) = (Instant::now(), !table.room().takes_objects());
    let mut peers = table.repair.anti_entropy.peers.lock();
    for (&id, peer) in peers.iter_mut() {
        let is_up = table.peers.is_up(id);
        peer.may_have_gaps |= !is_up;
        if !is_up && (peer.was_up || peer.was_away_at.is_some()) {
            peer.was_away_at = Some(now);
        }
        if peer.was_up && !is_up && rule("follow_up_an_outage") {
            peer.follow_up = FIRST_FOLLOW_UP;
        }
        if !std::mem::replace(&mut peer.was_up, is_up) && is_up {
            (peer.owed, peer.not_before, peer.retry) = (true, now, FIRST_RETRY);
        }
        let may_go =
            now >= peer.not_before || (is_calm && peer.differs && peer.finished_at.is_some_and(|at| now - at >= CALM));
        let rests = is_full && now < peer.not_before_if_full;
        if !is_up || peer.running || !may_go || rests || (!peer.owed && peer.looked_at == batches) {
            continue;
        }
        let summaries = summaries(table, &peer.shared);
        peer.looked_at = batches;
        if peer.owed || digest(&summaries) != peer.sent {
            (peer.running, peer.owed) = (true, false);
            table.peers.spawn(anti_entropy(table.clone(), id, summaries));
        }
    }
}

async fn anti_entropy(table: Arc<Table>, id: NodeId, summaries: Vec<PartitionSummary>) {
    let began = Instant::now();
    let finished = tokio::select! {
        biased;
        finished = compare_and_pull(&table, id, summaries) => finished.unwrap_or_else(|error| {
            tracing::debug!(peer = ?id, "an exchange broke off: {error}");
            false
        }),
        () = table.until_away(id) => false,
    };
    let mut peers = table.repair.anti_entropy.peers.lock();
    let pause = (PAUSE_PER_PEER * peers.len() as u32).clamp(MIN_PAUSE, MAX_PAUSE);
    let pause = pause.min(table.settings.collection_delay / 4);
    let Some(peer) = peers.get_mut(&id) else { return };
    let pause = if finished { pause.min(peer.follow_up) } else { pause };
    peer.follow_up = if finished { MAX_PAUSE.min(peer.follow_up * 2) } else { peer.follow_up };
    // Jitter keeps the sessions with all peers, which begin together, from staying together.
    let pause = if finished { pause - pause * (table.peers.random() % 64) as u32 / 256 } else { peer.retry.min(pause) };
    if !finished && table.peers.is_up(id) && !table.room().takes_objects() {
        peer.not_before_if_full = Instant::now() + began.elapsed() * FULL_NODES_REST;
    }
    peer.finished_at = finished.then(Instant::now);
    peer.retry = if finished { FIRST_RETRY } else { pause * 2 };
    (peer.running, peer.owed, peer.not_before) = (false, peer.owed || !finished, Instant::now() + pause);
}

async fn compare_with(
    table: &Arc<Table>,
    id: NodeId,
    own: &[PartitionSummary],
) -> Result<Option<Difference>, PullError> {
    let Compared { difference, remembered } = table.peers.call(id, &Compare(digest(own))).await?;
    table.check_position(&remembered).await?;
    table.repair.anti_entropy.change(id, |peer| (peer.sent, peer.differs) = (digest(own), difference.is_some()));
    Ok(difference)
}

/// Runs one session. Returns whether nothing was left undone.
async fn compare_and_pull(table: &Arc<Table>, peer: NodeId, mut own: Vec<PartitionSummary>) -> Result<bool, PullError> {
    let anti_entropy = &table.repair.anti_entropy;
    let mut difference = compare_with(table, peer, &own).await?;
    let is_after_outage = anti_entropy.change(peer, |peer| peer.may_have_gaps) == Some(true) && rule("gaps_first");
    let mut peer_fills = false;
    match difference.as_ref().filter(|_| is_after_outage) {
        Some(theirs) if theirs.weight > weight(&own) => {
            let (mut partitions, state) = (anti_entropy.shared(peer), table.replica.state());
            partitions.retain(|&partition| !has_freer_holder(table, &state, partition, peer));
            if let Err(error) = gaps::fill(table, peer, &partitions).await {
                tracing::debug!(?peer, "the gaps were not filled: {error}");
            }
            own = summaries(table, &anti_entropy.shared(peer));
            difference = compare_with(table, peer, &own).await?;
        }
        Some(theirs) => peer_fills = theirs.weight < weight(&own) && theirs.may_have_gaps,
        None => {}
    }
    anti_entropy.change(peer, |peer| peer.may_have_gaps = false);
    let partitions = match difference {
        None => Vec::new(),
        Some(Difference { partitions: Some(all), .. }) => all,
        Some(_) if peer_fills => {
            // The peer compares again when it is done.
            anti_entropy.change(peer, |peer| (peer.owed, peer.differs) = (true, false));
            return Ok(true);
        }
        Some(_) => table.peers.call(peer, &Summarise(own.chunks(GROUP.get()).map(digest).collect())).await?,
    };
    pull_differing(table, peer, own, partitions).await
}

/// The partitions that `partitions` leaves out do not differ.
async fn pull_differing(
    table: &Arc<Table>,
    peer: NodeId,
    own: Vec<PartitionSummary>,
    partitions: Vec<PartitionSummary>,
) -> Result<bool, PullError> {
    let theirs: BTreeMap<PartitionId, PartitionSummary> =
        partitions.into_iter().map(|summary| (summary.partition, summary)).collect();
    let state = table.replica.state();
    let (mut orders, mut ahead, mut lead) = (Vec::new(), Vec::new(), 0u64);
    for own in own {
        let (partition, theirs) = (own.partition, theirs.get(&own.partition).unwrap_or(&own));
        let Some(partition_epoch) =
            state.whole_partition_epoch(partition).filter(|_| theirs.digest != Digest::default())
        else {
            continue;
        };
        let order = PullOrder { partition_epoch, mode: Mode::Merge, announces: false };
        if theirs.digest == own.digest {
            table.caught_up(partition, Instant::now());
        }
        if watermarks_wait_for(table, &state, partition, peer)
            || (theirs.digest != own.digest && theirs.weight >= own.weight)
        {
            orders.push(order);
        } else if theirs.digest != own.digest {
            ahead.push(order);
            lead = lead.saturating_add(own.weight - theirs.weight);
        }
    }
    if !table.repair.anti_entropy.lets_catch_up(peer, lead) {
        orders.extend(ahead);
    }
    spare_a_full_uplink(table, &state, peer, &mut orders);
    let mut finished = true;
    for orders in orders.chunks(MAX_PARTITIONS.get()) {
        let pulls = pull_all(table, peer, orders, &[]).await?;
        finished &= pulls.len() == orders.len();
        note_pulls(table, &state, pulls).await?;
    }
    Ok(finished)
}

/// Leaves out the partitions that a session with their other holder will bring over a freer uplink.
fn spare_a_full_uplink(table: &Table, state: &State, source: NodeId, orders: &mut Vec<PullOrder>) {
    let anti_entropy = &table.repair.anti_entropy;
    let since = anti_entropy.change(source, |peer| peer.spared_since.take()).flatten().unwrap_or_else(Instant::now);
    let is_spared = |order: &mut PullOrder| has_freer_holder(table, state, order.partition_epoch.partition, source);
    if since.elapsed() < LONGEST_SPARED && orders.extract_if(.., is_spared).count() > 0 {
        anti_entropy.change(source, |peer| (peer.spared_since, peer.owed, peer.differs) = (Some(since), true, false));
    }
}

/// An acknowledged entry that this replica lacks lies on both others.
fn has_freer_holder(table: &Table, state: &State, partition: PartitionId, source: NodeId) -> bool {
    let level = |node| table.peers.lines.congestion(node).up;
    let is_freer = |other| {
        other != state.id
            && table.peers.health.status(other) <= Status::Degraded
            && level(other) + FREER_BY <= level(source)
    };
    level(source) > Congestion::BUSY
        && state.placement(partition).is_some_and(|it| it.old.is_none() && it.voters().any(is_freer))
        && rule("repair_comes_from_the_freer_line")
}
