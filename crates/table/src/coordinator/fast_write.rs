//! Writing an entry in one trip, where its key is quiet. The rules, and why they are safe, are in
//! [`cobble_model::offer`].
//!
//! The offer goes to the two nearest replicas only, so that the writer usually knows of every copy. The third replica
//! gets its copy after the acknowledgement. A refused offer has served as the first trip of an ordinary write.

use std::{ops::ControlFlow, sync::Arc};

use cobble_model::{
    Content, Entry, Key, NodeId, Placement, Stamp,
    offer::{Next, Trace, Withdrawal, after_refusal, after_withdrawal},
    probe::{reached, rule},
};
use cobble_peers::{DiskWork, Error, Result};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use super::{
    Votes, is_short,
    quorum::Fanout,
    write::{Heard, Written},
};
use crate::{
    Table,
    replica::{
        Haste,
        calls::{Asked, At, Confirm, FAR_AHEAD, Held, Offer, Offered, PassOn, Read, Source, Store, Stored, Withdraw},
    },
};

/// What first trips have shown of the stamps in one partition.
#[derive(Clone, Copy, Default)]
pub(super) struct Outlook {
    /// It gets no offers until the cluster's time has passed the highest stamp, and met the marks as they were last seen.
    stamps_ahead: u64,
    marks_met: u64,
    /// How often that time had jumped back by the last of them. After one more jump, its fences may be anywhere.
    setbacks: u64,
}

impl Table {
    /// Whether an offer is likely to be taken.
    pub(super) fn should_offer(&self, key: &Key) -> bool {
        let last_written = self.coordinator.settled.peek(key).map(|entry| entry.stamp).unwrap_or_default();
        let (now, outlook) =
            (self.peers.now(), self.coordinator.outlooks.lock().get(&key.partition).copied().unwrap_or_default());
        self.peers.clock.is_agreed()
            && self.is_quiet(last_written, now)
            && outlook.stamps_ahead.max(outlook.marks_met) < now
            && (outlook.setbacks == self.peers.clock.setbacks() || !rule("first_write_after_a_setback_asks"))
            && !self.has_marks_ahead(key, now)
    }

    /// Once the clocks have gone back, an offer is below the fences, and can be neither spread nor given up unless every
    /// replica answers it. All partitions raise their marks together, so any that this node holds will tell.
    fn has_marks_ahead(&self, key: &Key, now: u64) -> bool {
        let state = self.replica.state();
        let is_ahead = |partition| state.partition(partition).marks.announced.time.saturating_sub(now) > FAR_AHEAD;
        let any_own = state.own_partitions().next();
        (is_ahead(key.partition) || any_own.is_some_and(|(partition, _)| is_ahead(partition)))
            && rule("no_offer_below_own_marks")
    }

    /// Where wrong clocks have left stamps in the future, offers lose, and replicas may be unable to help withdraw them.
    pub(super) fn note_stamps_ahead(&self, votes: &Votes<Asked>) {
        let (setbacks, now) = (self.peers.clock.setbacks(), self.peers.now());
        let is_ahead = |time: &u64| time.saturating_sub(now) > FAR_AHEAD;
        let stamps = votes.answers().flat_map(|asked| [asked.held.unwrap_or_default().time, asked.past_unknown]);
        // Marks that are ahead go on at half pace, so the time takes twice their lead to meet them.
        let met = |mark: u64| if rule("outlook_allows_for_half_pace") { mark.saturating_add(mark - now) } else { mark };
        let marks_met = votes.answers().map(|asked| asked.announced).filter(is_ahead).map(met).max().unwrap_or(0);
        let mut outlooks = self.coordinator.outlooks.lock();
        let outlook = outlooks.entry(votes.seat().partition).or_default();
        let stamps_ahead = stamps.filter(is_ahead).fold(outlook.stamps_ahead, u64::max);
        *outlook = Outlook { stamps_ahead, marks_met, setbacks };
    }

    /// Finishes the write, or returns what a first trip would have heard, once no reader can ever see the offer.
    pub(super) async fn offer(
        self: &Arc<Self>,
        key: &Key,
        content: Option<Content>,
    ) -> Result<ControlFlow<Written, Heard>> {
        let (asked_at, entry) = (
            Instant::now(),
            Entry { stamp: Stamp::offered(self.peers.now(), Stamp::writer(self.peers.random())), content },
        );
        let mut votes = self.no_votes(key.partition)?;
        let first_haste = self.haste_of_nearest(votes.placement());
        let haste = |asked_before| if asked_before == 0 { first_haste } else { Haste::Now };
        let question =
            |asked_before| Offer { name: key.name.clone(), entry: entry.clone(), haste: haste(asked_before) };
        self.complete_quorum(&mut votes, Fanout::Nearest, &[], question).await?;
        let mut holders = votes.carry(Offered::stored);
        if !holders.is_quorum() {
            let refusals = votes.carry(Offered::refusal);
            let heard = self.heard(&refusals, asked_at);
            let is_out = votes.asked.iter().any(|&node| !never_accepted(&votes, node));
            match after_refusal(entry.stamp, heard.held, is_out) {
                Next::Restamp => return Ok(ControlFlow::Continue(heard)),
                Next::Withdraw => {
                    if let Some(greater) = Box::pin(self.greater_entry(key, entry.stamp)).await? {
                        return Box::pin(self.withdraw(key, entry.stamp, greater, &votes, heard)).await;
                    }
                }
                Next::Spread => reached("offer_spread"),
            }
            Box::pin(self.store_fresh(&mut holders, key, &entry)).await?;
        }
        let written = Written { stamp: entry.stamp, seal: holders.seal() };
        self.follow_up(key, entry, &votes, &holders);
        Ok(ControlFlow::Break(written))
    }

    /// The nearest replica need not hurry if its vote would then wait for the next one's.
    fn haste_of_nearest(&self, placement: &Placement) -> Haste {
        let ranked = self.peers.health.rank_for(placement.voters(), Some(DiskWork::Sync));
        let [(first, false), (second, _), ..] = ranked[..] else { return Haste::Now };
        let time = |node| self.peers.health.round_trip(node) + self.peers.health.disk_time(node, DiskWork::Sync);
        let lead = time(second).saturating_sub(time(first));
        if lead > 2 * Haste::Soon.leeway() { Haste::Soon } else { Haste::Now }
    }

    /// Confirms the offer where it went, and has the entry sent where it did not, if the lines have room for it.
    fn follow_up(self: &Arc<Self>, key: &Key, entry: Entry, offered: &Votes<Offered>, holders: &Votes<Stored>) {
        let (offer, seat, is_short) = (entry.stamp, holders.seat(), is_short(&entry));
        let store = At(seat, Store { name: key.name.clone(), entry, source: Source::Spare });
        let (calls, mut left_out) = (FuturesUnordered::new(), None);
        let lacks = |node: &NodeId| !offered.asked.contains(node) && !holders.asked.contains(node);
        for to in holders.placement().voters().filter(|node| lacks(node) && !self.peers.health.is_away(*node)) {
            let from = if is_short { self.peers.id() } else { self.cheapest_sender(holders, to) };
            let room = if is_short || !rule("third_copy_yields") { 1.0 } else { self.peers.lines.room(from, to) };
            if room < 1.0 && self.peers.random() as f64 >= room * u64::MAX as f64 {
                reached("third_copy_left_to_repair");
                left_out = Some(to.into());
            } else if from == self.peers.id() {
                calls.push(self.peers.call(to, &store).map(drop).boxed());
            } else {
                calls
                    .push(self.peers.call(from, &PassOn { seat, name: key.name.clone(), offer, to }).map(drop).boxed());
            }
        }
        let seal = if rule("confirmation_reports_seal") { holders.seal() } else { 0 };
        for node in holders.placement().voters().filter(|node| offered.asked.contains(node)) {
            calls.push(self.peers.call(node, &Confirm { offer, seal, left_out }).map(drop).boxed());
        }
        self.peers.straggle(calls.collect());
    }

    /// This node, unless a holder has a freer line, or a freer link from here than `to` has.
    fn cheapest_sender(&self, holders: &Votes<Stored>, to: NodeId) -> NodeId {
        let holders = || holders.votes.iter().map(|vote| vote.node);
        let cost = |&from: &NodeId| self.peers.lines.cost_of_sending(from, to);
        let cheaper = holders().min_by_key(cost).filter(|from| cost(from) < cost(&self.peers.id()));
        let cheaper = cheaper.filter(|_| rule("freer_line_passes_on"));
        cheaper
            .or_else(|| holders().find(|&holder| self.peers.health.has_freer_link(holder, to)))
            .unwrap_or(self.peers.id())
    }

    async fn withdraw(
        self: &Arc<Self>,
        key: &Key,
        offer: Stamp,
        greater: Entry,
        offered: &Votes<Offered>,
        heard: Heard,
    ) -> Result<ControlFlow<Written, Heard>> {
        let question = |_| Withdraw { name: key.name.clone(), offer, greater: greater.clone() };
        let (mut votes, mut forgetful) = (self.no_votes(key.partition)?, Vec::new());
        // One that has held the offer is left out of the next quorum, but a second holder makes a quorum with it.
        let mut holder = None;
        loop {
            self.complete_quorum(&mut votes, Fanout::All, &forgetful, question).await?;
            // A move's newcomers may not have the history yet. The old replicas are a quorum without them.
            let placement = votes.placement();
            let keepers = || votes.votes.iter().filter(|vote| placement.newcomers().all(|node| node != vote.node));
            let has_holder = holder.is_some_and(|node| placement.keepers().contains(&node));
            let is_not_alone = |node| has_holder || is_not_alone(offered, node);
            let traces: Vec<_> = keepers().map(|vote| (vote.answer.trace, is_not_alone(vote.node))).collect();
            match after_withdrawal(&traces) {
                Withdrawal::Done => {
                    reached("offer_withdrawn");
                    return Ok(ControlFlow::Continue(Heard { held: heard.held.max(Some(greater.stamp)), ..heard }));
                }
                Withdrawal::TooLate if votes.answers().any(|withdrawn| withdrawn.is_fenced) => {
                    return Err(Error::Expired);
                }
                Withdrawal::TooLate => {
                    reached("offer_withdrawn_too_late");
                    let seal = votes.answers().map(|withdrawn| withdrawn.seal).max().unwrap_or(0);
                    return Ok(ControlFlow::Break(Written { stamp: offer, seal }));
                }
                Withdrawal::Undecided => {
                    reached("offer_needs_third_trace");
                    tracing::debug!(?traces, %offer, "a replica cannot say what became of an offer");
                    let held = keepers().find(|vote| vote.answer.trace == Trace::Held);
                    holder = holder.or(held.map(|vote| vote.node)).filter(|_| rule("first_holder_is_remembered"));
                    forgetful
                        .extend(keepers().filter(|vote| !vote.answer.trace.denies_vouching()).map(|vote| vote.node));
                    votes.votes.retain(|vote| !forgetful.contains(&vote.node));
                }
            }
        }
    }

    /// An entry above the offer. If this quorum has none, the one that was heard of is not complete, and the offer stands.
    async fn greater_entry(self: &Arc<Self>, key: &Key, offer: Stamp) -> Result<Option<Entry>> {
        let question =
            || Read { name: key.name.clone(), want_content: true, cached: Some(offer), confirm: None, first: None };
        let votes = self.gather(key.partition, Fanout::Nearest, question).await?;
        Ok(votes.answers().filter_map(Held::entry).filter(|entry| entry.stamp > offer).max_by_key(|entry| entry.stamp))
    }
}

/// Whether the node was either not sent the offer, or refused the only one sent.
fn never_accepted(offered: &Votes<Offered>, node: NodeId) -> bool {
    let refusals = offered.votes.iter().filter(|vote| vote.node == node && vote.answer.refusal().is_some()).count();
    offered.asked.iter().filter(|&&asked| asked == node).count() == refusals
}

/// Whether, if this node has held the offered entry, two of the replicas that had the partition's history have.
fn is_not_alone(offered: &Votes<Offered>, node: NodeId) -> bool {
    let keepers = offered.placement().old.unwrap_or(offered.placement().replicas);
    let took_it = |other| offered.votes.iter().any(|vote| vote.node == other && vote.answer.stored().is_some());
    let came_from_a_keeper = never_accepted(offered, node) && offered.asked.iter().all(|asked| keepers.contains(asked));
    keepers.contains(&node) && (came_from_a_keeper || keepers.iter().any(|&other| other != node && took_it(other)))
}
