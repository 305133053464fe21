//! The gateway's side of a fast write: one trip, for a key that has not been written lately. The rules, and why they
//! are safe, are in [`cobble_model::fast_write`].
//!
//! The entry goes to the two nearest replicas only, so that the writer usually knows of every copy. The third replica
//! gets its copy after the acknowledgement. If the replicas refuse, the attempt has served as the first trip of an
//! ordinary write.

use std::{ops::ControlFlow, sync::Arc};

use cobble_model::{
    Content, Entry, Key, NodeId, Placement, Seal, Stamp,
    fast_write::{AbortAnswer, AbortOutcome, Next, after_abort, after_refusal},
    mutation::{reached, rule},
};
use cobble_peers::{DiskWork, Error, Result, Status};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use super::{Doubt, Heard, LastLook, Outcome, Votes, Written, is_short, quorum::Fanout};
use crate::{
    Table,
    replica::{
        SyncPriority,
        calls::{
            Abort, At, BodyRoute, Confirm, FastWrite, FastWriteVote, Held, PassOn, Read, Source, Store, Stored, Voted,
        },
    },
};

/// A stamp that has passed its [last look](LastLook).
#[derive(Clone, Copy)]
pub struct FastStamp {
    stamp: Stamp,
    at: Instant,
}

/// A fast write that has its stamp. Another node may deliver it to one replica first.
pub struct PendingWrite {
    key: Key,
    entry: Entry,
    votes: Votes<FastWriteVote>,
    asked_at: Instant,
}

impl PendingWrite {
    pub fn stamp(&self) -> Stamp {
        self.entry.stamp
    }

    /// The call for `replica`, which from now on may have taken the fast write.
    pub fn call_for(&mut self, table: &Table, replica: NodeId) -> At<FastWrite> {
        table.note_sent(self.key.partition, self.entry.stamp);
        self.votes.asked.push(replica);
        let (name, entry) = (self.key.name.clone(), self.entry.clone());
        At(
            self.votes.partition_epoch(),
            FastWrite { name, entry, priority: SyncPriority::Now, route: BodyRoute::Direct },
        )
    }

    /// Takes the answer to that call.
    pub fn add_vote(&mut self, replica: NodeId, voted: Voted<FastWriteVote>) {
        self.votes.add(replica, voted);
    }
}

impl Table {
    /// Whether a fast write is likely to be taken.
    pub fn should_write_fast(&self, key: &Key) -> bool {
        let last_written = self.coordinator.settled.peek(key).map(|entry| entry.stamp).unwrap_or_default();
        self.is_quiet(last_written, self.peers.now().micros()) && self.may_stamp_alone(key.partition)
    }

    /// A stamp from the clock, unless the write had better take two trips. `writer` makes it unique.
    fn fast_stamp(&self, key: &Key, writer: u64) -> Option<FastStamp> {
        let stamp = || FastStamp { stamp: Stamp::tentative(self.peers.now().micros(), writer), at: Instant::now() };
        self.should_write_fast(key).then(stamp)
    }

    /// A fast write's stamp, if its last look passes without a wait.
    pub fn stamp_at_once(&self, key: &Key, writer: u64, look: LastLook<'_>) -> Option<FastStamp> {
        self.fast_stamp(key, writer).filter(|_| look.passes_at_once())
    }

    /// A fast write's stamp, if its last look has to ask the client, and nobody else.
    pub async fn stamp_and_probe(&self, key: &Key, writer: u64, look: LastLook<'_>) -> Result<Option<FastStamp>> {
        let Some(stamp) = self.fast_stamp(key, writer) else { return Ok(None) };
        // The lease may have run out meanwhile.
        Ok((look.passes_a_probe().await? && self.may_stamp_alone(key.partition)).then_some(stamp))
    }

    /// Stamps the content in either of those ways.
    pub(super) async fn begin_fast_write(
        &self,
        key: &Key,
        content: Option<Content>,
        writer: u64,
        look: LastLook<'_>,
    ) -> Result<Option<PendingWrite>> {
        let stamp = match self.stamp_at_once(key, writer, look) {
            None => self.stamp_and_probe(key, writer, look).await?,
            stamp => stamp,
        };
        Ok(stamp.and_then(|stamp| self.fast_write_under(stamp, key, content)))
    }

    /// `None` if a closed watermark may have passed the stamp by now.
    pub fn fast_write_under(
        &self,
        FastStamp { stamp, at }: FastStamp,
        key: &Key,
        content: Option<Content>,
    ) -> Option<PendingWrite> {
        let votes = self.no_votes(key.partition).ok().filter(|_| at.elapsed() <= self.settings.collection_delay / 2)?;
        Some(PendingWrite { key: key.clone(), entry: Entry { stamp, content }, votes, asked_at: Instant::now() })
    }

    /// The replica in another site whose vote would make a quorum with that of one in this site, if both are well.
    pub fn partner_of_own_site(&self, key: &Key) -> Option<NodeId> {
        let layout = self.newest_layout()?;
        let placement = layout.placement(key.partition).filter(|placement| placement.old.is_none())?;
        let mut ranked = self.peers.health.rank_for(placement.voters(), Some(DiskWork::Sync));
        ranked.sort_by_key(|&(node, _)| !self.peers.lines.is_in_site(node));
        let ([(own, Status::Up)], others) = ranked.split_at_mut_checked(1)? else { return None };
        self.spare_full_downlinks(others);
        let &(partner, status) = others.first()?;
        (self.peers.lines.is_in_site(*own) && status <= Status::Degraded).then_some(partner)
    }

    /// Finishes the write, or returns what a first trip would have heard, once no reader can ever see the fast write.
    pub(super) async fn fast_write(self: &Arc<Self>, write: PendingWrite) -> Result<ControlFlow<Outcome, Heard>> {
        let stamp = write.stamp();
        match self.try_fast_write(write).await {
            Err(Error::Undecided) => {
                Ok(ControlFlow::Break(Outcome::InDoubt(stamp, Doubt::Late { has_passed_a_quorum: false })))
            }
            tried => tried,
        }
    }

    async fn try_fast_write(self: &Arc<Self>, write: PendingWrite) -> Result<ControlFlow<Outcome, Heard>> {
        let PendingWrite { key, entry, mut votes, asked_at } = write;
        let key = &key;
        let first_priority =
            if votes.asked.is_empty() { self.priority_of_nearest(votes.placement()) } else { SyncPriority::Now };
        let priority = |asked_before| if asked_before == 0 { first_priority } else { SyncPriority::Now };
        let request = |asked_before| {
            self.note_sent(key.partition, entry.stamp);
            let (name, entry) = (key.name.clone(), entry.clone());
            FastWrite { name, entry, priority: priority(asked_before), route: BodyRoute::Direct }
        };
        self.complete_quorum(&mut votes, Fanout::Nearest, &[], request).await?;
        let mut holders = votes.carry(FastWriteVote::stored);
        if !holders.is_quorum() {
            let refusals = votes.carry(FastWriteVote::refusal);
            let heard = Heard::of(&refusals, asked_at);
            let is_out = votes.asked.iter().any(|&node| !never_accepted(&votes, node));
            match after_refusal(entry.stamp, heard.held, is_out) {
                Next::Restamp => return Ok(ControlFlow::Continue(heard)),
                Next::Abort => {
                    if let Some(greater) = Box::pin(self.greater_entry(key, entry.stamp)).await? {
                        return Box::pin(self.abort(key, entry.stamp, greater, &votes, heard)).await;
                    }
                }
                Next::Spread => reached("fast_write_spread"),
            }
            // Only a replica that took it proves that it began before its bucket left this shard.
            if holders.votes.is_empty() && heard.seal.turns_writes_away() && rule("doubtful_fast_write_is_not_spread") {
                return Ok(ControlFlow::Break(Outcome::InDoubt(entry.stamp, Doubt::Moved)));
            }
        }
        if !holders.is_saved_by(|_| true)
            && let late @ Outcome::InDoubt(..) =
                Box::pin(self.store_as(Source::Writer, &mut holders, key, &entry)).await?
        {
            return Ok(ControlFlow::Break(late));
        }
        let written = Written { stamp: entry.stamp, seal: holders.seal() };
        self.follow_up(key, entry, &votes, &holders);
        Ok(ControlFlow::Break(Outcome::Done(written)))
    }

    /// How urgent the nearest replica's sync is. It need not hurry if its vote would then wait for the next one's.
    fn priority_of_nearest(&self, placement: &Placement) -> SyncPriority {
        let ranked = self.peers.health.rank_for(placement.voters(), Some(DiskWork::Sync));
        let [(first, Status::Up | Status::Degraded), (second, _), ..] = ranked[..] else { return SyncPriority::Now };
        let time = |node| self.peers.health.round_trip(node) + self.peers.health.disk_time(node, DiskWork::Sync);
        let lead = time(second).saturating_sub(time(first));
        if lead > 2 * SyncPriority::Soon.leeway() { SyncPriority::Soon } else { SyncPriority::Now }
    }

    /// Confirms the fast write where it went, and has the entry sent where it did not, if the lines have room for it.
    fn follow_up(self: &Arc<Self>, key: &Key, entry: Entry, tentative: &Votes<FastWriteVote>, holders: &Votes<Stored>) {
        let (fast_write, partition_epoch, is_short) = (entry.stamp, holders.partition_epoch(), is_short(&entry));
        let store = At(partition_epoch, Store { name: key.name.clone(), entry, source: Source::Spare });
        let (calls, mut left_out) = (FuturesUnordered::new(), None);
        let lacks = |node: &NodeId| !tentative.asked.contains(node) && !holders.asked.contains(node);
        let is_there = |node: NodeId| !self.peers.is_away(node) && !self.peers.health.is_resting(node);
        for to in holders.placement().voters().filter(|node| lacks(node) && is_there(*node)) {
            let status = self.peers.health.status(to);
            // Asking a holder to pass a short entry on saves no bytes, but it can still avoid a bad link.
            let from = if is_short && status != Status::Degraded {
                self.peers.id()
            } else {
                self.cheapest_sender(holders, to)
            };
            let yields = (!is_short || status == Status::Saturated) && rule("third_copy_yields");
            let room = if yields { self.peers.lines.room(from, to) } else { 1.0 };
            if room < 1.0 && self.peers.random() as f64 >= room * u64::MAX as f64 {
                reached("third_copy_left_to_repair");
                left_out = Some(to.into());
            } else if from == self.peers.id() {
                calls.push(self.peers.call(to, &store).map(drop).boxed());
            } else {
                self.peers.tell(from, &PassOn { partition_epoch, name: key.name.clone(), fast_write, to });
            }
        }
        let may_miss_it = |node: &NodeId| {
            holders.votes.iter().all(|vote| vote.node != *node) && self.peers.health.status(*node).is_suspect()
        };
        let absent = holders.placement().voters().find(may_miss_it).filter(|_| rule("absent_replica_is_left_out"));
        let left_out = left_out.or(absent.map(Into::into));
        let seal = if rule("confirmation_reports_seal") { holders.seal() } else { Seal::NONE };
        for node in holders.placement().voters().filter(|node| tentative.asked.contains(node)) {
            self.peers.tell(node, &Confirm { fast_write, seal, left_out });
        }
        self.peers.straggle(calls.collect());
    }

    /// The node to send the third copy to `to`: this one, unless a holder has a freer line, or a freer link from here
    /// than `to` has.
    fn cheapest_sender(&self, holders: &Votes<Stored>, to: NodeId) -> NodeId {
        let holders = holders.votes.iter().map(|vote| vote.node);
        let cost = |&from: &NodeId| self.peers.lines.cost_of_sending(from, to);
        let cheaper = holders.min_by_key(cost).filter(|from| cost(from) < cost(&self.peers.id()));
        cheaper.filter(|_| rule("freer_line_passes_on")).unwrap_or(self.peers.id())
    }

    async fn abort(
        self: &Arc<Self>,
        key: &Key,
        fast_write: Stamp,
        greater: Entry,
        tentative: &Votes<FastWriteVote>,
        heard: Heard,
    ) -> Result<ControlFlow<Outcome, Heard>> {
        let request = |_| Abort { name: key.name.clone(), fast_write, greater: greater.clone() };
        let (mut votes, mut forgetful) = (self.no_votes(key.partition)?, Vec::new());
        // One that has held the fast write is left out of the next quorum, but a second holder makes a quorum with it.
        let mut holder = None;
        loop {
            self.complete_quorum(&mut votes, Fanout::All, &forgetful, request).await?;
            // A move's learners may not have the history yet. The old replicas are a quorum without them.
            let placement = votes.placement();
            let owners = || votes.votes.iter().filter(|vote| placement.learners().all(|node| node != vote.node));
            let has_holder = holder.is_some_and(|node| placement.owners().contains(&node));
            let is_not_alone = |node| has_holder || is_not_alone(tentative, node);
            let traces: Vec<_> = owners().map(|vote| (vote.answer.trace, is_not_alone(vote.node))).collect();
            match after_abort(&traces) {
                AbortOutcome::Done => {
                    reached("fast_write_aborted");
                    return Ok(ControlFlow::Continue(Heard { held: heard.held.max(Some(greater.stamp)), ..heard }));
                }
                AbortOutcome::TooLate if votes.answers().any(|aborted| aborted.is_closed) => {
                    return Err(Error::Expired);
                }
                AbortOutcome::TooLate => {
                    reached("fast_write_aborted_too_late");
                    let seal = votes.answers().map(|aborted| aborted.seal).max().unwrap_or_default();
                    return Ok(ControlFlow::Break(Outcome::Done(Written { stamp: fast_write, seal })));
                }
                AbortOutcome::Undecided => {
                    reached("fast_write_needs_third_trace");
                    tracing::debug!(?traces, %fast_write, "a replica cannot say what became of a fast write");
                    let held = owners().find(|vote| vote.answer.trace == AbortAnswer::Held);
                    holder = holder.or(held.map(|vote| vote.node)).filter(|_| rule("first_holder_is_remembered"));
                    forgetful
                        .extend(owners().filter(|vote| !vote.answer.trace.never_confirmed()).map(|vote| vote.node));
                    votes.votes.retain(|vote| !forgetful.contains(&vote.node));
                }
            }
        }
    }

    /// Finds an entry above the tentative one. If this quorum has none, the write that was heard of is not complete,
    /// and the fast write stands.
    async fn greater_entry(self: &Arc<Self>, key: &Key, fast_write: Stamp) -> Result<Option<Entry>> {
        let request = || Read {
            name: key.name.clone(),
            want_content: true,
            cached: Some(fast_write),
            confirm: None,
            first: None,
        };
        let votes = self.gather(key.partition, Fanout::Nearest, request).await?;
        Ok(votes
            .answers()
            .filter_map(Held::entry)
            .filter(|entry| entry.stamp > fast_write)
            .max_by_key(|entry| entry.stamp))
    }
}

/// Whether the node was either not sent the fast write, or refused the only one sent.
fn never_accepted(tentative: &Votes<FastWriteVote>, node: NodeId) -> bool {
    let refusals = tentative.votes.iter().filter(|vote| vote.node == node && vote.answer.refusal().is_some()).count();
    tentative.asked.iter().filter(|&&asked| asked == node).count() == refusals
}

/// Whether, if this node has held the tentative entry, two of the replicas that had the partition's history have.
fn is_not_alone(tentative: &Votes<FastWriteVote>, node: NodeId) -> bool {
    let owners = tentative.placement().old.unwrap_or(tentative.placement().replicas);
    let took_it = |other| tentative.votes.iter().any(|vote| vote.node == other && vote.answer.stored().is_some());
    let came_from_an_owner =
        never_accepted(tentative, node) && tentative.asked.iter().all(|asked| owners.contains(asked));
    owners.contains(&node) && (came_from_an_owner || owners.iter().any(|&other| other != node && took_it(other)))
}
