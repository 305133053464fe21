//! Gathering a quorum of votes on one partition.
//!
//! A round asks the replicas that are likely to answer first, and the next as soon as one of them is late or fails.
//! Liveness only orders the asking and bounds the wait. What makes a quorum is decided by the placement alone.

use std::{sync::Arc, time::Duration};

use cobble_model::{
    NodeId, PartitionId, Placement,
    mutation::rule,
    quorum::{complete, is_quorum},
};
use cobble_peers::{
    CHEAP_SEEK, DiskWork, Error, Result, Status,
    rpc::{Call, Failure, Refusal},
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use super::{
    Votes,
    source::{Candidate, sender_of_content},
};
use crate::{
    Table,
    replica::calls::{At, QuorumRequest, RelayedBody, Voted},
};

/// The pause before a replica that failed is asked again, when no other can take its place.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A replica that has only restarted counts again well within this. One that has to join may take hours.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a round that has its quorum waits for the other answers, where they matter.
const LAST_ANSWERS: Duration = Duration::from_secs(2);
/// A round that wakes this much later than it meant to has not been running.
const OVERSLEPT: Duration = Duration::from_secs(1);
/// It allows for that only so often, or a node that always runs late would never give up.
const MAX_PAUSES: u8 = 2;

/// Whom a round asks at first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fanout {
    /// Just enough for a quorum.
    Nearest,
    /// Every replica that is neither away nor saturated.
    All,
}

enum CallState {
    Unasked,
    Awaited { late_at: Instant },
    Late,
    Failed { retry_at: Option<Instant>, failure: Failure },
    Voted,
}

struct RoundVoter {
    node: NodeId,
    /// Whether it has lately failed to answer in time. It is asked if need be, but never relied on.
    suspect: bool,
    shunned: bool,
    first_asked: Option<Instant>,
    status: CallState,
}

type Reply<A> = (NodeId, Result<Voted<A>, Failure>);

struct QuorumRound<'a, Q: QuorumRequest> {
    table: &'a Arc<Table>,
    fanout: Fanout,
    /// The likeliest to answer first comes first.
    voters: Vec<RoundVoter>,
    pending: FuturesUnordered<BoxFuture<'static, Reply<Q::Answer>>>,
    last_request: Option<Q>,
    pauses: u8,
    /// The replica that was chosen to send the content, once a hedge has left that to it.
    sole_sender: Option<NodeId>,
    /// A body that the first replica is to send on to the second.
    relayed: Option<(NodeId, NodeId, RelayedBody)>,
}

impl Table {
    /// Sends the same request to the replicas of a partition until a quorum has answered.
    pub async fn gather<Q: QuorumRequest>(
        self: &Arc<Self>,
        partition: PartitionId,
        fanout: Fanout,
        request: impl Fn() -> Q,
    ) -> Result<Votes<Q::Answer>> {
        let mut votes = self.no_votes(partition)?;
        self.complete_quorum(&mut votes, fanout, &[], |_| request()).await?;
        Ok(votes)
    }

    /// Adds to `votes` until they are a quorum, without asking `excluded`. `request` is told how many replicas were
    /// asked before. If the placement turns out to have changed, the votes so far are dropped.
    pub(crate) async fn complete_quorum<Q: QuorumRequest>(
        self: &Arc<Self>,
        votes: &mut Votes<Q::Answer>,
        fanout: Fanout,
        excluded: &[NodeId],
        request: impl Fn(usize) -> Q,
    ) -> Result<()> {
        while !votes.suffice::<Q>() {
            let mut round = QuorumRound::<Q>::new(self, fanout, votes, excluded);
            let outcome = round.run(votes, &request).await;
            let is_incomplete = |asked: &Q| votes.answers().any(|answer| asked.calls_for_every_answer(answer));
            if outcome.is_ok() && round.last_request.as_ref().is_some_and(is_incomplete) {
                Box::pin(round.hear_the_rest(votes)).await;
            }
            // Reads that are still queued somewhere would only add to the overload.
            if !(At::<Q>::ONLY_READS && matches!(outcome, Err(Error::Overloaded))) {
                round.leave_stragglers();
            }
            outcome?;
        }
        Ok(())
    }

    /// Puts a replica whose downlink is full behind those that are not much further away.
    pub(super) fn spare_full_downlinks(&self, ranked: &mut [(NodeId, Status)]) {
        let cost = |node| self.peers.lines.cost_of_receiving(self.peers.id(), node);
        if ranked.iter().any(|&(node, _)| !cost(node).is_zero()) && rule("write_goes_around_a_full_line") {
            ranked
                .sort_by_cached_key(|&(node, status)| (status.tier(), self.peers.health.round_trip(node) + cost(node)));
        }
    }
}

impl<'a, Q: QuorumRequest> QuorumRound<'a, Q> {
    fn new(table: &'a Arc<Table>, fanout: Fanout, votes: &Votes<Q::Answer>, excluded: &[NodeId]) -> Self {
        let nodes = votes.placement().voters().filter(|node| !excluded.contains(node));
        // Only one of them will seek.
        let mut ranked = table.peers.health.rank_for(nodes, Q::DISK.filter(|&work| work == DiskWork::Sync));
        if let Some(key) = votes.content_of.filter(|_| votes.placement().old.is_none()) {
            let candidate = |&(node, status): &(NodeId, Status)| Candidate {
                node,
                round_trip: table.peers.health.round_trip(node),
                seek: table.peers.health.disk_time(node, DiskWork::Seek),
                size: table.coordinator.sizes.lock().get(&node).copied(),
                line: table.peers.lines.cost_of_sending(node, table.peers.id()),
                is_degraded: status > Status::Up,
            };
            let candidates: Vec<_> =
                ranked.iter().filter(|(_, status)| *status < Status::Saturated).map(candidate).collect();
            let named = ranked.iter().position(|&(node, _)| Some(node) == votes.last_resort);
            ranked[..=named.unwrap_or_else(|| sender_of_content(key, &candidates))].rotate_right(1);
        }
        if Q::CARRIES_CONTENT {
            table.spare_full_downlinks(&mut ranked);
        }
        let voters = ranked.into_iter().map(|(node, status)| {
            let shunned = votes.shunned.contains(&node);
            let voted = votes.votes.iter().any(|vote| vote.node == node);
            RoundVoter {
                node,
                suspect: status.is_suspect() || shunned,
                shunned,
                first_asked: None,
                status: if voted { CallState::Voted } else { CallState::Unasked },
            }
        });
        Self {
            table,
            fanout,
            voters: voters.collect(),
            pending: FuturesUnordered::new(),
            last_request: None,
            pauses: 0,
            sole_sender: None,
            relayed: None,
        }
    }

    /// Returns with a quorum, or with no votes and a newer placement.
    async fn run(&mut self, votes: &mut Votes<Q::Answer>, request: &impl Fn(usize) -> Q) -> Result<()> {
        let partition_epoch = votes.partition_epoch();
        if self.table.peers.health.refuses_at_once() {
            return Err(self.shortfall(votes.placement()));
        }
        loop {
            let now = Instant::now();
            if votes.suffice::<Q>() && !self.sole_sender.is_some_and(|node| self.is_due(node, now)) {
                break;
            }
            self.note_lateness(now);
            // Pulling from a holder or starting again is quicker than waiting for a third replica that is late, and
            // may be dead.
            if self.has_met_a_closed_watermark()
                && !self.expects_an_answer()
                && !votes.votes.is_empty()
                && self.last_request.as_ref().is_some_and(Q::yields_to_a_closed_watermark)
                && rule("closed_watermark_ends_the_wait")
            {
                return Err(Error::Expired);
            }
            let wanted = self.whom_to_ask(votes.placement(), now);
            let relay = if Q::CARRIES_CONTENT && votes.asked.is_empty() { self.relay(&wanted) } else { None };
            for index in wanted {
                let first = votes.asked.first().copied();
                let asked_before = self.voters.iter().filter(|voter| voter.first_asked.is_some()).count();
                let (node, mut request) = (self.voters[index].node, request(asked_before).after(first));
                if asked_before >= 2
                    && votes.content_of.is_some()
                    && votes.placement().old.is_none()
                    && self.leave_content_to_the_first(node, votes, now)
                {
                    request.spare_the_disk();
                }
                let mut detour = Duration::ZERO;
                if let Some((from, to)) = relay.filter(|_| request.has_long_body()) {
                    if node == from {
                        request.relay_to(to);
                    } else {
                        self.relayed = request.take_body().map(|body| (from, to, body));
                        detour = self.table.peers.health.round_trip(from);
                    }
                }
                votes.asked.push(node);
                self.ask(index, At(partition_epoch, request), detour, now);
            }
            let wake = self.next_wake(votes.placement(), now)?;
            let reply = async {
                match self.pending.next().await {
                    Some(reply) => reply,
                    None => std::future::pending().await,
                }
            };
            let reply = timeout_at(wake, reply).await;
            self.allow_for_own_pause(wake);
            match reply {
                Ok((node, Ok(voted))) => {
                    self.set(node, CallState::Voted);
                    for void in votes.add(node, voted) {
                        self.fail(void, Refusal::NotCounting.into());
                    }
                }
                Ok((node, Err(failure))) => {
                    let fresh = self.table.no_votes(partition_epoch.partition)?;
                    if fresh.placement().since != partition_epoch.since {
                        votes.asked = std::mem::replace(votes, fresh).asked;
                        break;
                    }
                    votes.were_disks_busy |= failure == Refusal::DiskBusy.into();
                    self.fail(node, failure);
                }
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// The replica that is to send the body on to the other, if both are in other sites and this one's uplink is full.
    fn relay(&self, wanted: &[usize]) -> Option<(NodeId, NodeId)> {
        let (&[first, second], peers) = (wanted, &self.table.peers) else { return None };
        let (from, to) = (self.voters[first].node, self.voters[second].node);
        let is_sound = |node| peers.health.status(node) < Status::Saturated;
        (peers.lines.should_relay(from, to) && is_sound(from) && is_sound(to) && rule("body_leaves_a_full_line_once"))
            .then_some((from, to))
    }

    fn is_due(&self, node: NodeId, now: Instant) -> bool {
        let is_due = |voter: &RoundVoter| matches!(voter.status, CallState::Awaited { late_at } if late_at > now);
        self.voters.iter().any(|voter| voter.node == node && is_due(voter))
    }

    /// Asks a hedge for the stamp alone, so that it costs a slow disk no seek, unless it is the content that is late.
    fn leave_content_to_the_first(&mut self, hedge: NodeId, votes: &Votes<Q::Answer>, now: Instant) -> bool {
        let health = &self.table.peers.health;
        let is_sure = |&first: &NodeId| {
            votes.votes.iter().any(|vote| vote.node == first)
                || self.is_due(first, now) && health.status(first) == Status::Up
        };
        let is_slow = health.disk_time(hedge, DiskWork::Seek) > CHEAP_SEEK;
        self.sole_sender = votes.asked.first().copied().filter(is_sure).filter(|_| is_slow);
        self.sole_sender.is_some()
    }

    /// Restarts the timeouts if this node was paused, since its requests may not have left, and it read no answer
    /// meanwhile.
    fn allow_for_own_pause(&mut self, wake: Instant) {
        let now = Instant::now();
        if now > wake + OVERSLEPT && self.pauses < MAX_PAUSES && rule("own_pause_is_no_silence") {
            self.pauses += 1;
            self.voters.iter_mut().filter_map(|voter| voter.first_asked.as_mut()).for_each(|asked| *asked = now);
        }
    }

    fn set(&mut self, node: NodeId, status: CallState) {
        if let Some(voter) = self.voters.iter_mut().find(|voter| voter.node == node) {
            voter.status = status;
        }
    }

    fn fail(&mut self, node: NodeId, failure: Failure) {
        let lasting = matches!(
            failure,
            Failure::Refused(
                Refusal::BelowWatermark | Refusal::DiskFull | Refusal::Busy | Refusal::DiskBusy | Refusal::Denied(_)
            )
        );
        let first_asked = self.voters.iter().find(|voter| voter.node == node).and_then(|voter| voter.first_asked);
        let is_still_recovering = failure == Failure::Refused(Refusal::NotCounting)
            && first_asked.is_some_and(|asked| asked.elapsed() > RECOVERY_TIMEOUT);
        let lasting = lasting || is_still_recovering;
        self.set(node, CallState::Failed { retry_at: (!lasting).then(|| Instant::now() + RETRY_PAUSE), failure });
    }

    fn has_met_a_closed_watermark(&self) -> bool {
        let is_closed = Failure::Refused(Refusal::BelowWatermark);
        self.voters
            .iter()
            .any(|voter| matches!(&voter.status, CallState::Failed { failure, .. } if *failure == is_closed))
    }

    fn expects_an_answer(&self) -> bool {
        let is_due =
            |voter: &RoundVoter| matches!(voter.status, CallState::Awaited { .. }) && (!voter.suspect || voter.shunned);
        self.voters.iter().any(is_due) && rule("closed_watermark_lets_the_third_answer")
    }

    fn note_lateness(&mut self, now: Instant) {
        for voter in &mut self.voters {
            if matches!(voter.status, CallState::Awaited { late_at } if late_at <= now) {
                voter.status = CallState::Late;
                if Q::QUICK && self.relayed.as_ref().is_none_or(|(_, to, _)| *to != voter.node) {
                    self.table.peers.missed(voter.node);
                }
            }
        }
        self.send_body_if_relay_lags(now);
    }

    /// The second replica must not go on waiting for a first one that may be gone.
    fn send_body_if_relay_lags(&mut self, now: Instant) {
        let Some(&(from, to, _)) = self.relayed.as_ref() else { return };
        let has_voted =
            |node| self.voters.iter().any(|voter| voter.node == node && matches!(voter.status, CallState::Voted));
        if [from, to].into_iter().any(|node| !self.is_due(node, now) && !has_voted(node))
            && let Some((_, _, body)) = self.relayed.take()
        {
            self.table.peers.straggle(self.table.peers.call(to, &body).map(drop));
        }
    }

    fn whom_to_ask(&self, placement: &Placement, now: Instant) -> Vec<usize> {
        let nodes = |test: fn(&RoundVoter) -> bool| -> Vec<NodeId> {
            self.voters.iter().filter(|voter| test(voter)).map(|voter| voter.node).collect()
        };
        let relied_on = nodes(|voter| match voter.status {
            CallState::Voted => true,
            CallState::Awaited { .. } => !voter.suspect,
            _ => false,
        });
        let fresh = nodes(|voter| matches!(voter.status, CallState::Unasked) && !voter.suspect);
        let chosen = complete(placement, &relied_on, &fresh);
        let health = &self.table.peers.health;
        let is_first = self.voters.iter().all(|voter| voter.first_asked.is_none());
        let has_room = |node| !Q::CARRIES_CONTENT || self.table.peers.lines.room(self.table.peers.id(), node) == 1.0;
        let wanted = |voter: &RoundVoter| match (&voter.status, &chosen) {
            (CallState::Unasked, None) => true,
            (CallState::Failed { retry_at, .. }, None) => {
                retry_at.is_some_and(|at| at <= now)
                    && health.timeout(voter.node, voter.first_asked.unwrap_or(now)) > now
            }
            (CallState::Unasked, Some(chosen)) => {
                chosen.contains(&voter.node)
                    || (self.fanout == Fanout::All
                        && !matches!(health.status(voter.node), Status::Saturated | Status::Away))
                    || (is_first
                        && !voter.shunned
                        && has_room(voter.node)
                        && health.is_worth_asking(voter.node, chosen.iter().copied()))
            }
            _ => false,
        };
        (0..self.voters.len()).filter(|&index| wanted(&self.voters[index])).collect()
    }

    /// `detour` is the most that relaying may add to its time.
    fn ask(&mut self, index: usize, request: At<Q>, detour: Duration, now: Instant) {
        let voter = &mut self.voters[index];
        let (node, table) = (voter.node, self.table.clone());
        voter.first_asked.get_or_insert(now);
        let leeway = request.1.priority().leeway();
        let late_at = now
            + table.peers.health.asking_for(node, Q::DISK, now)
            + leeway
            + detour
            + table.peers.lines.allowance(table.peers.id(), node);
        voter.status = CallState::Awaited { late_at };
        let call = table.peers.call(node, &request);
        let reply = async move {
            let reply = call.await;
            if let Ok(Voted { position: Some(position), .. }) = reply {
                table.witness.hear(node, position);
            }
            match reply {
                Ok(Voted { disk, position, .. }) => {
                    let is_timed = Q::QUICK && detour.is_zero();
                    table.peers.health.answered(node, is_timed.then(|| now.elapsed().saturating_sub(disk.spent())));
                    let sought = if position.is_none() { disk.spent() } else { Duration::ZERO };
                    table.peers.health.note_disk(node, DiskWork::Seek, disk.wait().max(sought));
                    if let Some(size) = disk.size() {
                        table.coordinator.sizes.lock().insert(node, size);
                    }
                    if position.is_some() && leeway.is_zero() {
                        table.peers.health.note_disk(node, DiskWork::Sync, disk.spent());
                    }
                }
                Err(Failure::Refused(Refusal::NewerLayout(epoch))) => Box::pin(table.reach_epoch(node, epoch)).await,
                Err(Failure::Refused(
                    Refusal::BelowWatermark
                    | Refusal::DiskFull
                    | Refusal::DiskBusy
                    | Refusal::Damaged
                    | Refusal::NoBody,
                )) => table.peers.health.answered(node, None),
                Err(_) => table.peers.missed(node),
            }
            (node, reply)
        };
        self.pending.push(reply.boxed());
        self.last_request = Some(request.1);
    }

    /// When there is next something to do, or the error if no quorum can be hoped for any more.
    fn next_wake(&self, placement: &Placement, now: Instant) -> Result<Instant> {
        let mut wake = None::<Instant>;
        let mut hopeless = Vec::new();
        for voter in &self.voters {
            let timeout = || self.table.peers.health.timeout(voter.node, voter.first_asked.unwrap_or(now));
            let next = match voter.status {
                CallState::Unasked | CallState::Voted => continue,
                CallState::Awaited { late_at } => Some(late_at),
                CallState::Late => Some(timeout()).filter(|&until| until > now),
                CallState::Failed { retry_at, .. } => {
                    retry_at.filter(|_| timeout() > now).map(|at| if at > now { at } else { now + RETRY_PAUSE })
                }
            };
            match next {
                Some(next) => wake = Some(wake.map_or(next, |wake| wake.min(next))),
                None => hopeless.push(voter),
            }
        }
        let hopeful = |node| {
            self.voters.iter().any(|voter| voter.node == node) && !hopeless.iter().any(|voter| voter.node == node)
        };
        wake.filter(|_| is_quorum(placement, hopeful)).ok_or_else(|| self.shortfall(placement))
    }

    fn shortfall(&self, placement: &Placement) -> Error {
        let is_missing = |voter: &&RoundVoter| match voter.status {
            CallState::Voted => false,
            CallState::Unasked => voter.suspect && !voter.shunned,
            _ => true,
        };
        let missing = || self.voters.iter().filter(is_missing);
        for telling in [Refusal::BelowWatermark, Refusal::DiskFull, Refusal::Busy, Refusal::DiskBusy] {
            let refused = Failure::Refused(telling.clone());
            let refused =
                |voter: &RoundVoter| matches!(&voter.status, CallState::Failed { failure, .. } if *failure == refused);
            if missing().any(|voter| refused(voter) && !self.table.peers.is_away(voter.node)) {
                return telling.into();
            }
        }
        // A replica that answers heartbeats and other calls, but has left this one waiting, is busy too. That is not
        // the cause if the others are too few for a quorum anyway.
        let answers = |node| self.table.peers.is_up(node);
        let is_there = |node| answers(node) || missing().all(|voter| voter.node != node);
        if missing().any(|voter| matches!(voter.status, CallState::Late) && answers(voter.node))
            && (is_quorum(placement, is_there) || !rule("absent_sites_are_named_first"))
        {
            return Error::Overloaded;
        }
        let mut unreachable: Vec<_> = missing().filter_map(|voter| self.table.peers.site_of(voter.node)).collect();
        unreachable.sort();
        unreachable.dedup();
        Error::NoQuorum { unreachable }
    }

    async fn hear_the_rest(&mut self, votes: &mut Votes<Q::Answer>) {
        let until = Instant::now() + LAST_ANSWERS;
        while let Ok(Some((node, reply))) = timeout_at(until, self.pending.next()).await {
            if let Ok(voted) = reply {
                votes.add(node, voted);
            }
        }
    }

    /// Lets the calls that are still out finish in the background. A late one makes a write's third copy, or shows that
    /// its replica is no suspect after all.
    fn leave_stragglers(mut self) {
        if !self.pending.is_empty() {
            self.table.peers.straggle(std::mem::take(&mut self.pending).for_each(|_| async {}));
        }
    }
}

impl<Q: QuorumRequest> Drop for QuorumRound<'_, Q> {
    /// A round is dropped with its calls when its request has found a shorter way, or its client has gone.
    fn drop(&mut self) {
        let is_dropped =
            |voter: &&RoundVoter| !self.pending.is_empty() && matches!(voter.status, CallState::Awaited { .. });
        self.voters.iter().filter(is_dropped).for_each(|voter| self.table.peers.health.abandoned(voter.node));
    }
}
