//! Gathering a quorum of votes on one partition.
//!
//! A round asks the replicas that are likely to answer first, and the next as soon as one of them is late or fails.
//! Liveness only orders the asking and bounds the wait. What makes a quorum is decided by the placement alone.

mod call;
mod choice;
mod giving_up;
mod overload;
mod relay;

use std::{sync::Arc, time::Duration};

use cobble_host::{
    priority::note_round,
    waits::{self, Cause, LastVote},
};
use cobble_model::{NodeId, PartitionId, mutation::rule, quorum::is_quorum};
use cobble_peers::{
    Error, Result,
    quorum::{CallState, Calls, Event, Plan, Round, gather},
    rpc::{Call, Failure, Refusal},
};
use tokio::time::Instant;

use self::choice::RoundVoter;
use super::Votes;
use crate::{
    Table,
    replica::calls::{At, QuorumRequest, RelayedBody, Voted},
};

/// How long a round that has its quorum waits for the other answers, where they matter.
const LAST_ANSWERS: Duration = Duration::from_secs(2);

/// Whom a round asks at first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fanout {
    /// Just enough for a quorum.
    Nearest,
    /// Every replica that is neither away nor saturated.
    All,
}

/// Is told how many replicas were asked before. It is no type parameter, or each caller would get its own copy of the round.
type MakeRequest<'a, Q> = &'a (dyn Fn(usize) -> Q + Sync);

struct QuorumRound<'a, Q: QuorumRequest> {
    table: &'a Arc<Table>,
    votes: &'a mut Votes<Q::Answer>,
    request: MakeRequest<'a, Q>,
    fanout: Fanout,
    /// The likeliest to answer first comes first.
    voters: Vec<RoundVoter>,
    calls: Calls<Voted<Q::Answer>>,
    /// How many different replicas have been asked.
    asked: usize,
    /// Whether a call has failed since the placement was last looked at.
    has_failed: bool,
    last_request: Option<Q>,
    /// The latest voter, and what it waited for on its disk.
    last_voter: Option<(NodeId, (Cause, Duration))>,

    /// The replica that was chosen to send the content, where the others could make a quorum without it.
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
        request: impl Fn() -> Q + Sync,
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
        request: impl Fn(usize) -> Q + Sync,
    ) -> Result<()> {
        self.run_rounds(votes, fanout, excluded, &request).await
    }

    async fn run_rounds<Q: QuorumRequest>(
        self: &Arc<Self>,
        votes: &mut Votes<Q::Answer>,
        fanout: Fanout,
        excluded: &[NodeId],
        request: MakeRequest<'_, Q>,
    ) -> Result<()> {
        while !votes.suffice::<Q>() {
            let mut round = QuorumRound::new(self, fanout, votes, excluded, request);
            let began = Instant::now();
            let outcome = if self.peers.health.refuses_at_once() || round.is_refused_in_advance() {
                Err(round.shortfall())
            } else {
                self.peers.health.add_to_budget();
                gather(&mut round).await
            };
            let is_incomplete = |asked: &Q| round.votes.answers().any(|answer| asked.calls_for_every_answer(answer));
            if outcome.is_ok() && round.last_request.as_ref().is_some_and(is_incomplete) {
                Box::pin(round.hear_the_rest()).await;
            }
            waits::note_round(began, || round.last_vote().filter(|_| outcome.is_ok()));
            // A late call makes a write's third copy, or shows that its replica is no suspect after all. But reads that are
            // still queued somewhere would only add to an overload.
            let adds_to_overload = At::<Q>::ONLY_READS && matches!(outcome, Err(Error::Overloaded));
            if !round.calls.is_idle() && !adds_to_overload {
                self.peers.straggle(round.calls.stragglers());
            }
            outcome?;
            note_round();
        }
        Ok(())
    }
}

impl<Q: QuorumRequest> Round for QuorumRound<'_, Q> {
    type Vote = Voted<Q::Answer>;
    /// There is a quorum, or there are no votes and a newer placement.
    type Outcome = ();

    fn calls(&mut self) -> &mut Calls<Self::Vote> {
        &mut self.calls
    }

    fn plan(&mut self) -> Result<Plan<()>> {
        if std::mem::take(&mut self.has_failed) {
            let fresh = self.table.no_votes(self.votes.partition_epoch().partition)?;
            if fresh.placement().since != self.votes.placement().since {
                self.votes.asked = std::mem::replace(self.votes, fresh).asked;
                return Ok(Plan::Done(()));
            }
        }
        if self.votes.suffice::<Q>() && !self.sole_sender.is_some_and(|node| self.is_due(node)) {
            return Ok(if self.may_do_without_learner() { Plan::Wait(None) } else { Plan::Done(()) });
        }
        self.send_body_if_relay_lags();
        // Pulling from a holder or starting again is quicker than waiting for a third replica that is late, and may be
        // dead.
        if self.has_met(Refusal::BelowWatermark)
            && !self.expects_an_answer()
            && !self.votes.votes.is_empty()
            && self.last_request.as_ref().is_some_and(Q::yields_to_a_closed_watermark)
            && rule("closed_watermark_ends_the_wait")
        {
            return Err(Error::Expired);
        }
        let now = Instant::now();
        self.ask_all(self.whom_to_ask(now), now);
        // Settling the key needs no replica that is away.
        if self.has_met(Refusal::Late) && !self.expects_an_answer() {
            return Err(Error::Undecided);
        }
        if self.has_met(Refusal::DiskFull)
            && !self.expects_an_answer()
            && self.last_request.as_ref().is_some_and(Q::yields_to_a_full_disk)
        {
            return Err(Error::DiskFull);
        }
        self.next_wake(now).map(Plan::Wait)
    }

    fn hear(&mut self, event: Event<Self::Vote>) {
        match event {
            Event::Late(node) if cobble_peers::bulk::is_bulk() || self.looks_again(node) => {}
            Event::Late(node) if self.puts_off_hedge(node) => {}
            Event::Late(node) if Q::QUICK && !self.waits_for_relay(node) && !self.is_late_for_overload(node) => {
                self.table.peers.missed(node);
            }
            Event::Late(_) | Event::Doubt(_) => {}
            Event::Done(node, Ok(voted)) => {
                let work = if voted.position.is_some() { Cause::Commit } else { Cause::DiskRead };
                self.last_voter = Some((node, (work, voted.disk.spent())));
                for void in self.votes.add(node, voted) {
                    self.calls.set(void, CallState::Failed(Refusal::NotCounting.into()));
                }
            }
            Event::Done(node, Err(failure)) => {
                self.has_failed = true;
                self.votes.busy_disks.extend((failure == Refusal::DiskBusy.into()).then_some(node));
                if let Failure::Refused(refusal @ (Refusal::Busy | Refusal::DiskBusy)) = failure {
                    self.limit_retries(refusal);
                }
            }
        }
    }

    fn shortfall(&self) -> Error {
        self.cause_of_failure()
    }
}

impl<'a, Q: QuorumRequest> QuorumRound<'a, Q> {
    fn new(
        table: &'a Arc<Table>,
        fanout: Fanout,
        votes: &'a mut Votes<Q::Answer>,
        excluded: &[NodeId],
        request: MakeRequest<'a, Q>,
    ) -> Self {
        let (voters, mut calls) = (table.order_voters::<Q>(votes, fanout, excluded), Calls::default());
        votes.votes.iter().for_each(|vote| _ = calls.set(vote.node, CallState::Answered));
        Self {
            table,
            votes,
            request,
            fanout,
            voters,
            calls,
            asked: 0,
            has_failed: false,
            last_request: None,
            last_voter: None,
            sole_sender: None,
            relayed: None,
        }
    }

    fn ask_all(&mut self, wanted: Vec<usize>, now: Instant) {
        let relay = if Q::CARRIES_CONTENT && self.votes.asked.is_empty() { self.relay(&wanted) } else { None };
        for index in wanted {
            let first = self.votes.asked.first().map(|&first| self.votes.sender.unwrap_or(first));
            let (node, mut request) = (
                self.voters[index].node,
                (self.request)(self.asked).after(first.filter(|&first| first != self.voters[index].node)),
            );
            if Some(node) == self.votes.sender {
                // A peek's vote, or those of all the others, could make a quorum without it.
                self.sole_sender = Some(node).filter(|_| self.fanout == Fanout::All || first.is_some());
            } else if self.votes.asked.len() >= 2
                && self.votes.sender.is_some()
                && self.fanout == Fanout::Nearest
                && self.leave_content_to_the_sender(node)
            {
                request.spare_the_disk();
            }
            let relay = relay.filter(|_| request.has_long_body());
            let detour = relay.map_or(Duration::ZERO, |relay| self.route_body(relay, node, &mut request));
            self.asked += usize::from(*self.calls.state(node) == CallState::Unasked);
            self.votes.asked.push(node);
            self.ask(node, At(self.votes.partition_epoch(), request), detour, now);
        }
    }
}

impl<Q: QuorumRequest> QuorumRound<'_, Q> {
    fn is_due(&self, node: NodeId) -> bool {
        *self.calls.state(node) == CallState::Awaited
    }

    /// Whether only a learner disagrees, and a replica that is about to answer would make a quorum without it. That is
    /// quicker than a write-back, which nearly every read would need for as long as the learner is pulling.
    fn may_do_without_learner(&self) -> bool {
        let (votes, placement) = (&self.votes.votes, self.votes.placement());
        let is_learner = |node| placement.learners().any(|learner| learner == node);
        let Some(first) = votes.iter().find(|vote| !is_learner(vote.node)) else { return false };
        let agrees = |node| votes.iter().any(|vote| vote.node == node && !Q::differ(&vote.answer, &first.answer));
        let is_expected = |node| self.is_due(node) && self.voters.iter().any(|it| it.node == node && !it.suspect);
        !is_quorum(placement, agrees)
            && votes.iter().all(|vote| is_learner(vote.node) || agrees(vote.node))
            && is_quorum(placement, |node| agrees(node) || is_expected(node))
            && rule("read_does_without_a_learner")
    }

    fn last_vote(&self) -> Option<LastVote> {
        let (node, disk) = self.last_voter?;
        let took = self.calls.record(node).map(|call| call.since - call.first_asked)?;
        Some(LastVote { took, distance: self.table.peers.health.distance(node), disk })
    }

    fn has_met(&self, refusal: Refusal) -> bool {
        let refused = CallState::Failed(refusal.into());
        self.calls.nodes(|state| *state == refused).next().is_some()
    }

    async fn hear_the_rest(&mut self) {
        let until = Instant::now() + LAST_ANSWERS;
        while !self.calls.is_idle()
            && let Some(event) = self.calls.next(Some(until)).await
        {
            if let Event::Done(node, Ok(voted)) = event {
                self.votes.add(node, voted);
            }
        }
    }

    fn expects_an_answer(&self) -> bool {
        let is_due = |voter: &RoundVoter| self.is_due(voter.node) && (!voter.suspect || voter.shunned);
        self.voters.iter().any(is_due) && rule("closed_watermark_lets_the_third_answer")
    }
}

impl<Q: QuorumRequest> Drop for QuorumRound<'_, Q> {
    /// A round is dropped with its calls when its request has found a shorter way, or its client has gone.
    fn drop(&mut self) {
        let dropped = self.calls.nodes(|state| !self.calls.is_idle() && *state == CallState::Awaited);
        dropped.for_each(|node| self.table.peers.health.abandoned(node));
    }
}
