//! The ballots of one swap.

use std::{sync::Arc, time::Duration};

use cobble_model::{
    Ballot, Content, Entry, Format, Key, Kind, NodeId, Seal, Stamp, UploadId, Watermark,
    mutation::{reached, rule},
    shard_move::Access,
    swap::{Fate, FirstAttempt, Lineage, needs_a_second_look},
    verdict::Holding,
};
use cobble_peers::{
    Error, Result,
    paxos::{Decision, Phase, Stop},
    requester::last_look_of,
};
use futures::{FutureExt, future::join_all};
use tokio::time::timeout;

use super::{
    Decided, Progress, Purpose, ShardIs, Swap, Swapped,
    survey::{Survey, first_attempt},
};
use crate::{
    Table,
    coordinator::{
        Fanout, Found, Outcome, Votes,
        ticket::{Precedence, Ticket},
    },
    replica::{
        Rank,
        calls::{At, FAR_AHEAD},
        swap::{AcceptAndStay, AcceptSwap, InsistOnPromise, LONGEST_REQUEST, PrepareSwap, Prepared, PullSwap},
    },
};

/// In microseconds: more than the watermarks rise in the longest pause between two ballots.
const HEAD_START: u64 = 10_000_000;
/// More than the longest link takes one way.
const MAX_LEAD: Duration = Duration::from_millis(400);
/// How long a proposer waits for a lineage beyond two round trips.
const LEEWAY: Duration = Duration::from_secs(1);

/// One gateway's part in deciding a key's next entry.
pub(super) struct Proposer<'a> {
    table: &'a Arc<Table>,
    key: &'a Key,
    swap: &'a Swap<'a>,
    progress: &'a mut Progress,
    ticket: Arc<Ticket>,
    upload: UploadId,
    wants_body: bool,
    /// Whether a plain write has outbid it.
    is_overtaken: bool,
    /// Whether a ballot has ended without telling what became of the request.
    has_doubted: bool,
    /// Whether a full replica has refused an entry that a read or a deletion needs.
    was_short_of_room: bool,
    /// Its swaps that are known to have failed. A busy key's lineage may not reach back to them for long.
    ruled_out: Vec<Stamp>,
    /// The highest that the accepting replicas had.
    seal: Seal,
}

/// An entry to be accepted, and what that will mean for the request.
pub(super) struct Proposed {
    entry: Entry,
    base: Survey,
    /// `None` if the entry is the request's own.
    outcome: Option<Swapped>,
}

impl<'a> Proposer<'a> {
    pub(super) fn new(table: &'a Arc<Table>, key: &'a Key, swap: &'a Swap<'a>, progress: &'a mut Progress) -> Self {
        let upload = swap.references.map_or_else(|| UploadId::new(table.peers.random()), |it| it.upload());
        let wants_body = swap.remake.is_some() || progress.purpose == Purpose::Read;
        let ticket = progress.ticket.get_or_insert_with(|| match progress.purpose {
            Purpose::Change | Purpose::Explain | Purpose::Restamp(_) | Purpose::Close(_) => {
                swap.promise.and_then(|it| it.ticket_for(key)).unwrap_or_else(|| table.ticket_for(key))
            }
            Purpose::Finish => table.new_ticket(Precedence::Urgent),
            Purpose::Read => table.new_ticket(Precedence::Reader),
        });
        let (ticket, (is_overtaken, has_doubted, ruled_out, seal)) = (ticket.clone(), Default::default());
        Self {
            table,
            key,
            swap,
            progress,
            ticket,
            upload,
            wants_body,
            is_overtaken,
            has_doubted,
            was_short_of_room: false,
            ruled_out,
            seal,
        }
    }

    pub(super) async fn run(self) -> Result<Outcome<Decided>> {
        let (table, least) = (self.table, Ballot::last_below(self.swap.least));
        table.peers.propose(self, least).await
    }
}

fn holds_more(answer: &Prepared, than: Option<Stamp>) -> bool {
    matches!(answer.holding, Holding::Version(version) if Some(version.stamp) > than)
}

impl Proposer<'_> {
    /// What the next ballot must exceed. Watermarks that are ahead of the clock keep rising, so a ballot just above them
    /// could be too low again at every attempt.
    fn outbid<T>(&self, votes: &Votes<Prepared>) -> Stop<T> {
        let announced = votes.answers().map(|answer| answer.announced.time).max().unwrap_or(0);
        let is_ahead = announced.saturating_sub(self.table.peers.now().micros()) > FAR_AHEAD;
        let least = announced.saturating_add(if is_ahead { HEAD_START } else { 0 });
        Stop::Outbid(Ballot::last_below(Watermark::at(
            votes.answers().filter_map(|it| it.outbid_by).fold(least, u64::max),
        )))
    }

    fn fate(&self, lineage: &Lineage) -> Fate {
        let open = self.progress.attempts.iter().copied().filter(|it| !self.ruled_out.contains(it));
        lineage.fate(&open.collect::<Vec<_>>(), self.progress.first)
    }

    /// The request's first attempt, if that is a fast write of which nothing is known yet.
    fn fast_write(&self) -> Option<Stamp> {
        let is_open = self.progress.first == FirstAttempt::Unexplored && rule("late_fast_write_is_traced");
        self.progress.attempts.first().copied().filter(|first| first.is_tentative() && is_open)
    }

    fn request(&self, ballot: Option<u64>) -> PrepareSwap {
        PrepareSwap {
            name: self.key.name.clone(),
            ballot,
            ticket: self.ticket.number(),
            want_content: self.wants_body,
            fast_write: self.fast_write(),
        }
    }

    /// How much of a full replica's reserve its promise may take.
    fn rank(&self) -> Rank {
        match self.progress.purpose {
            Purpose::Restamp(rank) | Purpose::Close(rank) => rank,
            Purpose::Read => Rank::Read,
            _ if !rule("deletion_insists") => Rank::New,
            _ if self.swap.frees_room => Rank::Deletion,
            _ if self.swap.remake.is_some() || self.swap.keeps_blocks => Rank::Successor,
            _ if self.swap.content.is_none() => Rank::Deletion,
            _ => Rank::New,
        }
    }

    /// Asks for promises, and insists on that of a full replica only if there is no quorum without it.
    async fn gather_promises(&self, ballot: Option<u64>) -> Result<Votes<Prepared>> {
        let (table, mut votes) = (self.table, self.table.no_votes(self.key.partition)?);
        match table.complete_quorum(&mut votes, Fanout::All, &[], |_| self.request(ballot)).await {
            Err(Error::DiskFull) => {
                let insist = |_| InsistOnPromise(self.request(ballot), self.rank());
                Box::pin(table.complete_quorum(&mut votes, Fanout::All, &[], insist)).await?
            }
            offered => offered?,
        }
        Ok(votes)
    }

    /// The outcome if `base` stays, or `None` if the request has yet to be made.
    fn outcome(&self, base: &Survey) -> Option<Swapped> {
        match self.fate(&base.lineage) {
            Fate::Made(stamp) => Some(Swapped::Made(stamp)),
            Fate::Unknown => {
                reached("fate_of_a_swap_is_unknown");
                tracing::debug!(attempts = ?self.progress.attempts, ?base.lineage, "a swap cannot tell what became of it");
                Some(Swapped::Unknown)
            }
            Fate::NotMade if !rule("swap_tests_its_base") => None,
            Fate::NotMade
                if self.swap.base.is_some_and(|latest| base.stamp().unwrap_or(base.resolved.last_stamp()) > latest) =>
            {
                Some(Swapped::Refused)
            }
            Fate::NotMade => {
                let is_stale = self.swap.latest_step.is_some_and(|step| base.seal.step() > step);
                (!(self.swap.test)(base.live()) || is_stale).then_some(Swapped::Refused)
            }
        }
    }

    fn end(&self, swapped: Swapped, found: Found, base: Survey) -> Outcome<Decided> {
        let is_fenced = swapped == Swapped::Refused && self.progress.has_met_fence;
        Outcome::Done(Decided {
            swapped: if is_fenced { Swapped::Fenced } else { swapped },
            found,
            lineage: base.lineage,
        })
    }

    /// A second ballot may tell more: a replica may have answered too early, or have still held the request's fast write.
    fn tries_again(&mut self, outcome: Swapped) -> bool {
        outcome == Swapped::Unknown && !std::mem::replace(&mut self.has_doubted, true)
    }

    /// What the votes show, which may include more of the request's fast write.
    fn survey<T>(&mut self, votes: &Votes<Prepared>) -> Result<Survey, Stop<T>> {
        let mut base = Survey::of(votes).ok_or_else(|| self.outbid(votes))?;
        if self.fast_write().is_some() {
            self.progress.first = first_attempt(votes);
        }
        let has_failed = |it: &Stamp| it.is_swapped() && (self.ruled_out.contains(it) || base.rules_out(*it));
        self.ruled_out = self.progress.attempts.iter().copied().filter(has_failed).collect();
        if self.progress.shard == ShardIs::Final {
            base.lineage = base.sure_lineage.clone();
        }
        Ok(base)
    }

    /// A write-back brings a swap without its lineage, which a replica outside the quorum may then have. It matters only
    /// to requests that are still under way. That replica may also know more of the request's fast write.
    fn needs_the_rest(&self, base: &Survey) -> bool {
        let is_recent = |time| self.table.peers.now().micros().saturating_sub(time) < LONGEST_REQUEST;
        base.unexplained.is_some_and(is_recent)
            || (self.fast_write().is_some() && self.fate(&base.lineage) == Fate::Unknown)
    }

    /// Adds what the replicas outside the quorum hold. They promise nothing.
    async fn hear_the_rest(&self, votes: &mut Votes<Prepared>, base: &Survey) {
        let (peers, look) = (&self.table.peers, &At(votes.partition_epoch(), self.request(None)));
        let is_left = |node: &NodeId| votes.votes.iter().all(|vote| vote.node != *node) && !peers.is_away(*node);
        let ask = |node| async move {
            Some((node, timeout(peers.health.round_trip(node) * 2 + LEEWAY, peers.call(node, look)).await.ok()?.ok()?))
        };
        for (node, voted) in join_all(votes.placement().voters().filter(is_left).map(ask)).await.into_iter().flatten() {
            if self.progress.shard != ShardIs::Final || !holds_more(&voted.answer, base.stamp()) {
                votes.add(node, voted);
            }
        }
    }

    /// A move waits for all three replicas of an old shard to be equal, and cannot wait for repair. So each that may lack
    /// this swap pulls it from one that may have it.
    fn spread(&self, stamp: Stamp, accepted: &Votes<Seal>) {
        let (peers, partition_epoch) = (&self.table.peers, accepted.partition_epoch());
        let sure = accepted.votes.first().map(|vote| vote.node);
        let may_lack = |node: &NodeId| accepted.votes.iter().all(|vote| vote.node != *node) && !peers.is_away(*node);
        for to in accepted.placement().voters().filter(may_lack) {
            for holder in accepted.placement().voters().filter(|&it| it != to && sure.is_none_or(|sure| sure == it)) {
                let pull = PullSwap { partition_epoch, name: self.key.name.clone(), stamp, holder };
                peers.straggle(peers.call(to, &pull).map(drop));
            }
        }
    }

    /// The base under the ballot's time, which buries whatever lower ballots may have left anywhere.
    fn restamped(&self, base: &Survey, time: u64) -> Option<Entry> {
        let Some((stamp, head)) = base.live() else {
            return Some(Entry { stamp: Stamp::swapped(time, self.upload), content: None });
        };
        let restamp = self
            .table
            .coordinator
            .restamp
            .get()
            .filter(|_| self.key.kind() == Kind::OBJECT && rule("settling_keeps_the_date"));
        let head = restamp.and_then(|restamp| restamp(head, stamp)).unwrap_or_else(|| head.clone());
        let content = Content { head, body: base.body.clone()? };
        Some(Entry { stamp: Stamp::swapped(time, stamp.upload()), content: Some(content) })
    }
}

impl Decision for Proposer<'_> {
    type Value = Proposed;
    type Outcome = Outcome<Decided>;
    const IS_OF_AN_ENTRY: bool = true;

    async fn prepare(&mut self, Ballot { round: time, .. }: Ballot) -> Phase<Proposed, Self> {
        let (table, key, is_final) = (self.table, self.key, self.progress.shard == ShardIs::Final);
        if !is_final {
            self.ticket.enter(key);
        }
        let is_untouched = self.progress.shard == ShardIs::Current && self.progress.attempts.is_empty();
        let (time, mut votes) =
            match self.swap.promise.filter(|_| is_untouched).and_then(|it| it.redeem(key, self.swap.least)) {
                Some(promised) => promised,
                None => (time, self.gather_promises((!is_final).then_some(time)).await?),
            };
        let is_outbid = votes.answers().any(|answer| answer.outbid_by.is_some());
        let mut base = self.survey(&votes)?;
        if self.needs_the_rest(&base) {
            self.hear_the_rest(&mut votes, &base).await;
            base = if votes.is_quorum() { self.survey(&votes)? } else { return Err(self.outbid(&votes)) };
        }
        self.is_overtaken |= base.stamp().is_some_and(|stamp| stamp.is_plain() && stamp.time >= time);
        let has_promises = !is_outbid && base.is_promised(&votes, time);
        if self.progress.shard == ShardIs::Current {
            if base.seal.turns_writes_away() && rule("swap_heeds_the_move") {
                return Err(Stop::Done(self.progress.moved()));
            }
            self.progress.shard = ShardIs::Owner;
        }
        let outcome = self.outcome(&base);
        self.progress.has_met_fence |= !self.swap.passes_fence && base.seal.refuses_plain_writes(key.kind());
        let outcome = outcome.or((self.progress.has_met_fence || self.progress.is_leaving).then_some(Swapped::Refused));
        let is_sure = match self.progress.purpose == Purpose::Explain {
            true => base.sure_lineage == base.lineage,
            false => self.fate(&base.sure_lineage) == self.fate(&base.lineage) || !rule("bridged_lineage_is_accepted"),
        };
        let is_settled = is_final || (base.is_chosen && is_sure && base.lineage.has_passed(&self.progress.attempts));
        let is_too_early = match self.progress.purpose {
            Purpose::Restamp(_) => base.stamp().is_none_or(|stamp| stamp <= self.swap.least),
            purpose => matches!(purpose, Purpose::Close(_)),
        };
        match outcome {
            Some(outcome) if is_settled && !is_too_early && !(self.wants_body && base.lacks_body()) => {
                let tries_again = self.tries_again(outcome);
                return Err(if tries_again {
                    self.outbid(&votes)
                } else {
                    Stop::Done(self.end(outcome, base.found(), base))
                });
            }
            Some(_) if is_final => return Err(self.outbid(&votes)),
            _ if is_final || base.seal.refuses_writes() => return Err(Stop::Done(self.progress.moved())),
            _ if !has_promises => {
                reached("swap_loses_a_ballot");
                self.progress.is_outbid = true;
                return Err(self.outbid(&votes));
            }
            None if base.seal.turns_writes_away()
                && base.may_be_closed(self.progress.open_until)
                && rule("swap_heeds_a_closed_key") =>
            {
                self.progress.may_be_closed = Some(Watermark::at(time));
                return Err(Stop::Done(self.progress.moved()));
            }
            _ => {}
        }
        let needs_body = base.lacks_body() && (outcome.is_some() || self.swap.remake.is_some());
        let may_have_lost = base.stamp().is_some_and(|stamp| needs_a_second_look(stamp, base.is_on_a_quorum));
        if needs_body || may_have_lost {
            self.wants_body |= needs_body;
            let again = table.gather(key.partition, Fanout::All, || self.request(None)).await?;
            let has_it = |answer: &&Prepared| Some(answer.holding) == base.version.map(Holding::Version);
            base.body = base.body.take().or_else(|| again.answers().filter(has_it).find_map(|it| it.body.clone()));
            let has_lost = may_have_lost && again.answers().any(|answer| holds_more(answer, base.stamp()));
            if has_lost || (needs_body && base.lacks_body()) {
                return Err(self.outbid(&again));
            }
        }
        let content = match self.swap.remake {
            _ if outcome.is_some() => None,
            Some(remake) => base.entry().and_then(remake).map(Some),
            None => Some(self.swap.content.clone()),
        };
        let Some(content) = content else {
            reached("key_is_settled");
            let entry = self.restamped(&base, time).ok_or_else(|| self.outbid(&votes))?;
            return Ok(Proposed { entry, base, outcome: outcome.or(Some(Swapped::Refused)) });
        };
        let kept = base.live().filter(|_| self.swap.keeps_blocks).map(|(stamp, _)| stamp.upload());
        let stamp = Stamp::swapped(time, kept.unwrap_or(self.upload));
        if let Some(references) = self.swap.references {
            references.cover(stamp).await?;
        }
        last_look_of(self.swap.requester, table.unchanged_for(base.stamp(), base.resolved)).await?;
        Ok(Proposed { entry: Entry { stamp, content }, base, outcome })
    }

    async fn accept(&mut self, ballot: Ballot, Proposed { entry, base, outcome }: &Proposed) -> Phase<(), Self> {
        let name = &self.key.name;
        let lineage = match outcome {
            Some(_) => base.lineage.settled(entry.stamp),
            None if self.progress.purpose == Purpose::Finish => base.lineage.then_blindly(entry.stamp),
            None => base.lineage.then(entry.stamp),
        };
        self.progress.attempts.extend(outcome.is_none().then_some(entry.stamp));
        let needs_room = outcome.is_none() && !self.swap.frees_room;
        let accept = || AcceptSwap {
            name: name.clone(),
            entry: entry.clone(),
            base: base.version,
            lineage: lineage.clone(),
            needs_room,
        };
        let mut seals = self.table.no_votes(self.key.partition)?;
        let accepted = if self.swap.keeps_turn && self.table.peers.formats.state().format >= Format::RELEASE_0_6 {
            self.table.complete_quorum(&mut seals, Fanout::All, &[], |_| AcceptAndStay(accept())).boxed().await
        } else {
            self.ticket.use_turn();
            self.table.complete_quorum(&mut seals, Fanout::All, &[], |_| accept()).await
        };
        if base.seal.access() != Access::Open && rule("swap_in_a_move_reaches_every_replica") {
            self.spread(entry.stamp, &seals);
        }
        let hides_the_move = || !seals.is_quorum_of(|vote| vote.answer.turns_writes_away());
        match accepted {
            Ok(()) if matches!(self.progress.purpose, Purpose::Close(_)) && hides_the_move() => {
                return Err(Stop::Outbid(ballot));
            }
            Ok(()) => self.seal = seals.answers().copied().fold(base.seal, Seal::max),
            // The next prepare shows why.
            Err(Error::Undecided | Error::Expired) => {
                reached("swap_loses_a_ballot");
                self.progress.is_outbid = true;
                return Err(Stop::Outbid(ballot));
            }
            // A replica that had promised has failed. The next prepare insists on the full one.
            Err(Error::DiskFull) if (!needs_room || entry.content.is_none()) && !self.was_short_of_room => {
                self.was_short_of_room = true;
                return Err(Stop::Outbid(ballot));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    async fn commit(
        &mut self,
        ballot: Ballot,
        Proposed { entry, outcome, base }: Proposed,
    ) -> Phase<Self::Outcome, Self> {
        self.table.coordinator.settled.insert(self.key.clone(), entry.clone());
        if outcome.is_some_and(|outcome| self.tries_again(outcome)) {
            return Err(Stop::Outbid(ballot));
        }
        let swapped = outcome.unwrap_or(Swapped::Made(entry.stamp));
        Ok(self.end(swapped, Found { entry: Some(entry), seal: self.seal, ..Found::default() }, base))
    }

    fn has_a_place(&self) -> bool {
        true
    }

    /// Among plain writes a ballot has the time at which it will reach a quorum, so that none above it arrives first.
    fn lead(&self) -> Duration {
        let Some(votes) = self.table.no_votes::<()>(self.key.partition).ok().filter(|_| self.is_overtaken) else {
            return Duration::ZERO;
        };
        let health = &self.table.peers.health;
        let nearest = health.rank(votes.placement().voters()).into_iter().take(votes.placement().voters().count() - 1);
        nearest.map(|(node, _)| health.round_trip(node) * 3 / 5).max().unwrap_or_default().min(MAX_LEAD)
    }
}
