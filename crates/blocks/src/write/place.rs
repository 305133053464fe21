//! Getting one block onto a quorum of one partition.
//!
//! The gateway sends the bytes to just enough replicas: the one in its own site, and the remote one that should take
//! them soonest. The third is told afterwards and fetches its copy from that remote one, so an upload takes the
//! gateway's line once, and nothing is held in memory for a slow third. It gets the bytes from the gateway only in
//! place of a replica that fails or lags.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    BLOCK_SIZE, BlockRef, NodeId, PartitionId, block::Fitness, mutation, quorum::complete, reference::Claim,
};
use cobble_peers::{
    Direction, Error, Result,
    quorum::{CallState, Calls, Event, Plan, Round, gather},
    rpc::{Failure, Refusal},
};
use cobble_table::{
    coordinator::Votes,
    replica::calls::{At, Voted},
};
use tokio::time::{Instant, sleep};

use super::one_trip::Piggyback;
use crate::{
    Blocks,
    calls::{Carried, Forward, Forwarded, HintBlock, HoldBlock, Holding},
    store::format::Verified,
    transfer::hedged::HedgedRequest,
};

/// The pause before a block is sent again to a replica that failed, when no other can take its place.
const RETRY_PAUSE: Duration = Duration::from_millis(400);
/// How long that goes on after its first failure: long enough for a restart's first moments, and longer for a replica
/// that is only busy.
const RETRY_FOR: Duration = Duration::from_secs(4);
const RETRY_BUSY_FOR: Duration = Duration::from_secs(20);

/// One attempt, on one partition under one placement.
struct Attempt<'a, 'r> {
    blocks: &'a Arc<Blocks>,
    block: BlockRef,
    stored: &'a Bytes,
    claim: &'a Claim,
    time: u64,
    began: Instant,
    first_failures: BTreeMap<NodeId, Instant>,
    votes: Votes<()>,
    candidates: &'a [PartitionId],
    /// Nodes that have failed or been in doubt, in this attempt or an earlier one.
    troubled: &'a mut Vec<NodeId>,
    /// Nodes that were slow or in doubt in an earlier attempt. They are not relied on a second time.
    lagged_before: Vec<NodeId>,
    hedged: HedgedRequest<Voted<Holding>>,
    piggyback: Option<&'a mut Piggyback<'r>>,
    /// The node that it left with.
    carrier: Option<NodeId>,
    /// The first vote, which goes with it.
    first: Option<(NodeId, Voted<()>)>,
}

impl Blocks {
    /// Stores the block and a reference to it in the first of `candidates` that has a quorum for them.
    pub(crate) async fn place(
        self: &Arc<Self>,
        block: &Verified,
        claim: &Claim,
        candidates: &[PartitionId],
    ) -> Result<BlockRef> {
        self.place_with(block, claim, candidates, None).await
    }

    /// The same, and takes the `piggyback` along if it can.
    pub(super) async fn place_with(
        self: &Arc<Self>,
        block: &Verified,
        claim: &Claim,
        candidates: &[PartitionId],
        mut piggyback: Option<&mut Piggyback<'_>>,
    ) -> Result<BlockRef> {
        let (mut troubled, mut lagging) = (Vec::new(), Vec::new());
        let mut partition = *candidates.first().ok_or(Error::NoLayout)?;
        loop {
            let mut attempt = Attempt {
                blocks: self,
                block: BlockRef { hash: block.hash, partition, len: block.plain.len() as u32 },
                stored: &block.stored,
                claim,
                time: self.peers.now().micros(),
                began: Instant::now(),
                first_failures: BTreeMap::new(),
                votes: self.table.no_votes(partition)?,
                candidates,
                troubled: &mut troubled,
                lagged_before: lagging.clone(),
                hedged: HedgedRequest::new(self),
                piggyback: piggyback.as_deref_mut(),
                carrier: None,
                first: None,
            };
            match gather(&mut attempt).await? {
                Some(instead) => partition = instead,
                None => return Ok(attempt.finish()),
            }
            lagging.extend(attempt.nodes(CallState::is_lagging));
        }
    }
}

impl Round for Attempt<'_, '_> {
    type Vote = Voted<Holding>;
    /// `None` with a quorum, and otherwise the partition in which to start again.
    type Outcome = Option<PartitionId>;

    fn calls(&mut self) -> &mut Calls<Self::Vote> {
        &mut self.hedged.calls
    }

    fn plan(&mut self) -> Result<Plan<Self::Outcome>> {
        if self.has_enough() {
            return Ok(Plan::Done(None));
        }
        if self.blocks.table.no_votes::<()>(self.block.partition)?.placement().since != self.votes.placement().since {
            return Ok(Plan::Done(Some(self.block.partition)));
        }
        if !self.send_with_entry() {
            self.send_to_enough();
        }
        if !self.votes.would_save(|node| !self.troubled.contains(&node))
            && !self.is_named_by_an_entry()
            && let Some(instead) = self.alternative()
        {
            mutation::reached("block_changed_partition");
            return Ok(Plan::Done(Some(instead)));
        }
        self.retry_if_needed().map(|()| Plan::Wait(None))
    }

    fn hear(&mut self, event: Event<Self::Vote>) {
        if let Event::Late(node) | Event::Doubt(node) = event {
            self.blocks.suspect_if_its_disk_is_slow(node);
        }
        let node = match event {
            Event::Done(node, Ok(voted)) => return self.count(node, voted),
            Event::Done(node, Err(failure)) => {
                self.first_failures.entry(node).or_insert_with(Instant::now);
                // A replica refuses before it forwards anything.
                self.hear_carrier(
                    node,
                    if failure == Failure::Unreachable { Forwarded::Unanswered } else { Forwarded::No },
                );
                node
            }
            Event::Doubt(node) if *self.state(node) == CallState::InDoubt => node,
            Event::Late(_) | Event::Doubt(_) => return,
        };
        tracing::debug!(?node, state = ?self.state(node), after = ?self.began.elapsed(), "a block's replica is not relied on");
        if !self.troubled.contains(&node) {
            self.troubled.push(node);
        }
    }

    fn shortfall(&self) -> Error {
        let refused = |refusal: &Refusal| {
            let refused = CallState::Failed(refusal.clone().into());
            !self.nodes(|state| *state == refused).is_empty()
        };
        match [Refusal::DiskFull, Refusal::Busy].into_iter().find(refused).filter(|_| !self.is_named_by_an_entry()) {
            Some(refusal) => refusal.into(),
            None => self.blocks.peers.unreachable(self.nodes(|state| *state != CallState::Answered).into_iter()),
        }
    }
}

impl Attempt<'_, '_> {
    fn count(&mut self, node: NodeId, Voted { incarnations, position, disk, answer }: Voted<Holding>) {
        let voted = Voted { incarnations, position, disk, answer: () };
        self.hear_carrier(node, answer.forwarded);
        if self.piggyback.is_some() && self.votes.votes.is_empty() {
            self.first = Some((node, voted.clone()));
        }
        voted.position.inspect(|&position| self.blocks.table.witness.hear(node, position));
        for void in self.votes.add(node, voted) {
            self.hedged.calls.set(void, CallState::Failed(Refusal::NotCounting.into()));
        }
    }

    fn state(&self, node: NodeId) -> &CallState {
        self.hedged.calls.state(node)
    }

    fn nodes(&self, test: impl Fn(&CallState) -> bool) -> Vec<NodeId> {
        self.hedged.calls.nodes(test).collect()
    }

    fn has_enough(&self) -> bool {
        if mutation::rule("block_in_two_sites") {
            self.votes.is_saved_by(|_| true)
        } else {
            !self.votes.votes.is_empty()
        }
    }

    fn unasked(&self) -> impl Iterator<Item = NodeId> {
        self.votes.placement().voters().filter(|node| *self.state(*node) == CallState::Unasked)
    }

    /// Only its first answer is to the call that had the entry.
    fn hear_carrier(&mut self, node: NodeId, forwarded: Forwarded) {
        if let (Some(_), Some(piggyback)) = (self.carrier.take_if(|carrier| *carrier == node), &mut self.piggyback) {
            piggyback.hear(self.blocks, forwarded);
        }
    }

    fn is_named_by_an_entry(&self) -> bool {
        self.piggyback.as_ref().is_some_and(|piggyback| piggyback.write.is_some())
            && mutation::rule("named_block_stays_put")
    }

    /// Takes the next step of a write in [one trip](super::one_trip), or returns false if there is none.
    fn send_with_entry(&mut self) -> bool {
        let (blocks, placement) = (self.blocks, self.votes.placement());
        let Some(to) = self.piggyback.as_ref().filter(|piggyback| piggyback.is_waiting()).map(|piggyback| piggyback.to)
        else {
            return false;
        };
        let voter_in = |site| placement.voters().find(|&node| blocks.peers.site_of(node) == site);
        let pair = voter_in(Some(blocks.peers.site().clone())).zip(voter_in(blocks.peers.site_of(to)));
        // The third replica will be the only way on, and the entry's stamp must not grow old in a queue.
        let is_smooth = |&(own, carrier): &(NodeId, NodeId)| {
            own != carrier
                && placement.old.is_none()
                && placement.voters().all(|node| blocks.fitness(node) == Fitness::Fit)
                && !blocks.peers.lines.was_full()
                && !blocks.has_blocks_queued_for(carrier)
        };
        let Some((own, carrier)) = pair.filter(is_smooth) else { return false };
        if self.hedged.calls.nodes(|_| true).any(|node| node != own) {
            return false;
        }
        match (self.hedged.calls.state(own), self.first.take()) {
            (CallState::Unasked, _) => self.send(own, Duration::ZERO, None),
            (CallState::Awaited, _) => {}
            (CallState::Answered, Some(first)) => {
                let then = self
                    .piggyback
                    .as_mut()
                    .and_then(|piggyback| piggyback.leave(blocks, (self.block, self.claim), first));
                self.carrier = Some(carrier);
                self.send(carrier, Duration::ZERO, then);
            }
            _ => return false,
        }
        true
    }

    fn send_to_enough(&mut self) {
        let blocks = self.blocks;
        let costs_nothing = |&node: &NodeId| blocks.is_in_site(node) && blocks.fitness(node) != Fitness::Unfit;
        let mut near: Vec<_> = self.unasked().filter(costs_nothing).collect();
        if !self.puts_off_own_site() {
            near.drain(..).for_each(|node| self.send(node, Duration::ZERO, None));
        }
        let is_reliable = |node: &NodeId| !self.lagged_before.contains(node) && blocks.fitness(*node) != Fitness::Unfit;
        let awaited = self.nodes(|state| *state == CallState::Awaited).into_iter().filter(is_reliable);
        let voted = self.nodes(|state| *state == CallState::Answered);
        let relied_on: Vec<_> = awaited.chain(voted).chain(near.iter().copied()).collect();
        let far = self.unasked().filter(|node| !near.contains(node));
        let unasked = blocks.soonest_first(far, Direction::Out, self.stored.len());
        let reliable: Vec<_> = unasked.iter().copied().filter(is_reliable).collect();
        for node in complete(|holds| self.votes.would_save(holds), &relied_on, &reliable).unwrap_or(unasked) {
            self.send(node, Duration::ZERO, None);
        }
    }

    /// Whether this site's copy is made last, as it is on a full line and for a whole block. Otherwise the other replicas
    /// would soon hear of it by repair, and each fetch it over that line while it is still on its way, or has been given up.
    fn puts_off_own_site(&self) -> bool {
        let is_held_up = self.blocks.peers.lines.was_full() || self.block.len as usize == BLOCK_SIZE;
        self.votes.votes.is_empty() && is_held_up && mutation::rule("own_site_comes_last")
    }

    fn send(&mut self, node: NodeId, after: Duration, then: Option<Forward>) {
        let hold = HoldBlock {
            block: self.block,
            claim: self.claim.clone(),
            time: self.time,
            stored: Carried(self.stored.clone()),
            then,
        };
        let (blocks, hold) = (self.blocks.clone(), At(self.votes.partition_epoch(), hold));

        self.hedged.start_transfer(node, (Direction::Out, self.stored.len()), async move {
            if !after.is_zero() {
                sleep(after).await;
            }
            let reply = blocks.peers.call(node, &hold).await;
            match &reply {
                Ok(voted) => blocks.steering.heard(node, voted.answer.condition),
                Err(Failure::Refused(Refusal::NewerLayout(epoch))) => blocks.table.learn_epoch(node, *epoch).await,
                Err(Failure::Unreachable) => blocks.peers.missed(node),
                Err(failure) => blocks.steering.refused(node, failure),
            }
            reply
        });
    }

    /// The best candidate that needs no node which has given trouble. Trouble only grows, so this cannot go in circles.
    fn alternative(&self) -> Option<PartitionId> {
        let is_sound = |node| !self.troubled.contains(&node) && self.blocks.fitness(node) != Fitness::Unfit;
        let has_quorum = |&partition: &PartitionId| {
            self.blocks.table.no_votes::<()>(partition).is_ok_and(|it| it.would_save(is_sound))
        };
        self.candidates.iter().copied().find(has_quorum)
    }

    fn retry_if_needed(&mut self) -> Result<()> {
        let is_promising = |node| !matches!(self.state(node), CallState::Failed(_) | CallState::InDoubt);
        let lags = |node| match self.state(node) {
            CallState::Awaited => self.lagged_before.contains(&node),
            state => *state == CallState::Late,
        };
        if self
            .votes
            .would_save(|node| is_promising(node) && !(lags(node) && mutation::rule("retry_beside_a_slow_replica")))
        {
            return Ok(());
        }
        // A busy replica is left alone for as long as a slow one may do.
        let has_no_other_hope = !self.votes.would_save(is_promising);
        // Neither the time that the block took to travel counts, nor this node's own pauses.
        let failing_for = |node: &NodeId| {
            let first = self.first_failures.get(node).filter(|_| mutation::rule("retries_count_from_the_failure"));
            first.map_or(self.began, |&first| self.blocks.peers.health.running_since(first)).elapsed()
        };
        let may_retry = |node: &NodeId| match self.state(*node) {
            CallState::Failed(Failure::Refused(Refusal::Busy)) => {
                has_no_other_hope && failing_for(node) < RETRY_BUSY_FOR
            }
            CallState::Failed(Failure::Refused(Refusal::NotCounting) | Failure::Unreachable) => {
                let peers = &self.blocks.peers;
                (failing_for(node) < RETRY_FOR || peers.health.is_restarting(*node)) && peers.is_up(*node)
            }
            _ => false,
        };
        let (again, hopeless): (Vec<_>, Vec<_>) =
            self.nodes(|state| matches!(state, CallState::Failed(_))).into_iter().partition(may_retry);
        if !self.votes.would_save(|node| !hopeless.contains(&node)) {
            return Err(self.shortfall());
        }
        again.into_iter().for_each(|node| self.send(node, RETRY_PAUSE, None));
        Ok(())
    }

    /// Sees to the third copy without waiting for it. Whatever fails here, repair makes up for.
    fn finish(self) -> BlockRef {
        let blocks = self.blocks;
        tracing::debug!(block = ?self.block, voters = ?self.nodes(|state| *state == CallState::Answered), took = ?self.began.elapsed(), "placed");
        let budget = blocks.steering.stragglers.clone().try_acquire_owned().ok();
        let budget = budget.filter(|_| !blocks.peers.lines.is_full());
        let mut owing: Vec<_> = self.unasked().collect();
        if budget.is_none() {
            owing.extend(self.nodes(|state| matches!(state, CallState::Awaited | CallState::Late)));
        }
        let mut sources = self.nodes(|state| *state == CallState::Answered);
        sources.sort_by_key(|&node| blocks.is_in_site(node));
        let hint = At(
            self.votes.partition_epoch(),
            HintBlock { block: self.block, claim: self.claim.clone(), time: self.time, sources },
        );
        for node in owing.into_iter().filter(|&node| blocks.peers.is_up(node)) {
            let (owner, call) = (blocks.clone(), blocks.peers.call(node, &hint));
            blocks.peers.spawn(async move {
                if let Ok(voted) = call.await {
                    owner.steering.heard(node, voted.answer);
                }
            });
        }
        if let Some(budget) = budget
            && !self.hedged.calls.is_idle()
        {
            self.hedged.leave_running(budget);
        }
        self.block
    }
}
