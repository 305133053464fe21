//! Replacing whatever a key holds if that passes a test, in two trips: prepare and accept. The rules, and why they are
//! safe, are in [`cobble_model::swap`].
//!
//! Invariant: a swap takes effect at most once, directly after a version that passed its test. It is said to be refused
//! only if none of its attempts has taken effect or ever will.

use std::{future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    Ballot, Content, Entry, Key, NodeId, Stamp, UploadId, Watermark,
    mutation::{reached, rule},
    shard_move::{Access, refuses_plain_writes, refuses_writes, turns_writes_away},
    swap::{Base, Fate, Lineage},
    verdict::{Holding, Verdict, Version, verdict},
};
use cobble_peers::{
    Error, Result,
    paxos::{Decision, Phase, Stop},
    requester::last_look,
};
use futures::{FutureExt, future::join_all};
use tokio::time::timeout;

use super::{Found, Votes, compare_and_set::HEAD_START, quorum::Fanout};
use crate::{
    Table,
    replica::{
        calls::{At, FAR_AHEAD},
        swap::{AcceptSwap, PrepareSwap, Prepared, PullSwap},
    },
};

/// In microseconds.
const LONGEST_REQUEST: u64 = 30_000_000;
/// How long a proposer waits for a lineage beyond two round trips.
const LEEWAY: Duration = Duration::from_millis(100);

/// A condition on the stamp and head of a key's live entry. It may be asked several times. Settling changes the stamp.
pub type Test<'a> = &'a (dyn Fn(Option<(Stamp, &Bytes)>) -> bool + Sync);

/// Gives the head that an entry has under a new stamp, from its head and its present stamp.
pub type Restamp = fn(&[u8], Stamp) -> Option<Bytes>;

/// One request to swap. It outlives a call that has failed because the bucket is moving.
pub struct Swap<'a> {
    /// `None` deletes.
    pub content: Option<Content>,
    pub test: Test<'a>,
    /// The only version that it may replace, live or not.
    pub base: Option<Stamp>,
    /// That of what the key held when it last looked.
    pub lineage: Option<Lineage>,
    /// Whether the test passes everything, and the first attempt is above every write that ended before it began.
    pub is_blind: bool,
    /// Whether the content names the blocks of the entry that it replaces, and no others.
    pub keeps_blocks: bool,
    /// Whether a full disk takes it too, although it names other blocks.
    pub frees_room: bool,
    /// Whether it knows of its bucket's versions. Otherwise a [fence](cobble_model::shard_move::SWAPS_ONLY) turns it away.
    pub passes_fence: bool,
    /// Whether one has. It is then refused as if its test had failed.
    pub has_met_fence: bool,
    /// The stamps under which the content may be out already.
    pub attempts: Vec<Stamp>,
    /// What its stamp must pass.
    pub least: Watermark,
    pub shard: ShardIs,
    /// Whether it has lost a ballot to another proposer.
    pub is_outbid: bool,
}

/// What a request knows of the shard, in case its bucket is leaving it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ShardIs {
    /// The request must start again if the bucket has left.
    Current,
    /// It began before the key was written anywhere else, and so may end here.
    Owner,
    /// The shard will never change again.
    Final,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Swapped {
    /// It took effect under this stamp.
    Made(Stamp),
    /// The test failed. Nobody will ever see the content.
    Refused,
    /// An attempt may have taken effect, and been overwritten since.
    Unknown,
}

impl<'a> Swap<'a> {
    pub fn new(content: Option<Content>, test: Test<'a>) -> Self {
        let (attempts, least) = Default::default();
        Self {
            content,
            test,
            base: None,
            lineage: None,
            is_blind: false,
            keeps_blocks: false,
            frees_room: false,
            passes_fence: false,
            has_met_fence: false,
            attempts,
            least,
            shard: ShardIs::Current,
            is_outbid: false,
        }
    }

    /// One that only finds out what has become of `attempts`.
    fn settling(attempts: Vec<Stamp>, shard: ShardIs) -> Self {
        Self { attempts, shard, ..Self::new(None, &|_| false) }
    }
}

/// What a quorum's answers to a prepare show.
struct Survey {
    version: Option<Version>,
    head: Option<Bytes>,
    body: Option<Bytes>,
    lineage: Lineage,
    /// Whether a reader could return it.
    is_chosen: bool,
    resolved: Watermark,
    seal: u64,
}

impl Survey {
    /// `None` if the answers straddle a purge.
    fn of(votes: &Votes<Prepared>) -> Option<Self> {
        let holdings = || votes.answers().map(|answer| answer.holding);
        let version = match verdict(holdings()) {
            Verdict::Contradiction => return None,
            Verdict::Absent => None,
            Verdict::Winner(version) => Some(version),
        };
        let holds = |answer: &Prepared| version.is_none_or(|version| answer.holding == Holding::Version(version));
        let holders = || votes.answers().filter(|answer| holds(answer));
        let resolved = holdings().filter_map(Holding::resolved).max().unwrap_or_default();
        let kept = || votes.answers().filter_map(|answer| answer.lineage.as_ref()).map(|(lineage, _)| lineage);
        let has_accepted =
            |answer: &Prepared, it: &Lineage| answer.lineage.as_ref().is_some_and(|(own, is_own)| *is_own && own == it);
        let accepted = kept().find(|lineage| votes.is_quorum_of(|vote| has_accepted(&vote.answer, lineage)));
        let stamp = |holding| if let Holding::Version(version) = holding { Some(version) } else { None };
        Some(Self {
            // A tombstone that another replica has purged is still what this one compares with.
            version: holdings().filter_map(stamp).max(),
            head: holders().find_map(|answer| answer.head.clone()).filter(|_| version.is_some()),
            body: holders().find_map(|answer| answer.body.clone()),
            lineage: Lineage::of(version.map(|version| version.stamp), resolved, kept(), accepted),
            is_chosen: votes.is_quorum_of(|vote| holds(&vote.answer) && vote.answer.is_readable)
                || !rule("refusal_needs_a_chosen_base"),
            resolved,
            seal: votes.answers().map(|answer| answer.seal).max().unwrap_or(0),
        })
    }

    fn live(&self) -> Option<(Stamp, &Bytes)> {
        self.version.map(|version| version.stamp).zip(self.head.as_ref())
    }

    fn lacks_body(&self) -> bool {
        self.head.is_some() && self.body.is_none()
    }

    fn found(&self) -> Found {
        let content = self.head.clone().map(|head| Content { head, body: self.body.clone().unwrap_or_default() });
        let entry = self.version.map(|version| Entry { stamp: version.stamp, content });
        Found { entry, seal: self.seal, resolved: self.resolved }
    }
}

/// One gateway's part in deciding a key's next entry.
struct SwapProposer<'a, 'b, C> {
    table: &'a Arc<Table>,
    key: &'a Key,
    swap: &'a mut Swap<'b>,
    upload: UploadId,
    /// Makes the upload's references last until this time.
    cover: C,
    wants_body: bool,
    /// What the key holds in the end. Its body is there if it was wanted from the start.
    found: Found,
}

/// An entry to be accepted, and what that will mean for the request.
struct Proposed {
    entry: Entry,
    base: Survey,
    /// `None` if the entry is the request's own.
    outcome: Option<Swapped>,
}

impl Table {
    /// Says how heads change when their entries are settled. Until then they stay as they are.
    pub fn restamp_with(&self, restamp: Restamp) {
        let _ = self.coordinator.restamp.set(restamp);
    }

    /// Returns the outcome and the seal. After [`Error::Moved`] it may be called again with the same `swap`.
    pub async fn swap(self: &Arc<Self>, key: &Key, swap: &mut Swap<'_>) -> Result<(Swapped, u64)> {
        self.swap_upload(key, swap, UploadId::new(self.peers.random()), |_| ready(Ok(()))).await
    }

    /// The same, for content that names the blocks of `upload`. `cover` is awaited with the time of each attempt.
    pub async fn swap_upload<F: Future<Output = Result<()>> + Send>(
        self: &Arc<Self>,
        key: &Key,
        swap: &mut Swap<'_>,
        upload: UploadId,
        cover: impl Fn(u64) -> F + Send + Sync,
    ) -> Result<(Swapped, u64)> {
        let least = Ballot::last_below(swap.least);
        let proposer =
            SwapProposer { table: self, key, swap, upload, cover, wants_body: false, found: Found::default() };
        self.peers.propose(proposer, least).await.map(|(swapped, found)| (swapped, found.seal))
    }

    /// Reads a key that is late at too many replicas, and says what has become of `attempts`.
    pub(super) async fn settle(self: &Arc<Self>, key: &Key, attempts: Vec<Stamp>) -> Result<(Swapped, Found)> {
        self.look(key, Swap::settling(attempts, ShardIs::Owner)).await
    }

    /// Reads a key in a shard that will never change again, where no promise can be kept or broken any more.
    pub async fn read_final(self: &Arc<Self>, key: &Key) -> Result<Found> {
        match self.read(key).await {
            Err(Error::Moved) if rule("final_shard_heeds_no_promise") => {
                Ok(Box::pin(self.look(key, Swap::settling(Vec::new(), ShardIs::Final))).await?.1)
            }
            found => found,
        }
    }

    async fn look(self: &Arc<Self>, key: &Key, mut swap: Swap<'_>) -> Result<(Swapped, Found)> {
        let (upload, cover, found) = (UploadId::new(self.peers.random()), |_| ready(Ok(())), Found::default());
        let proposer = SwapProposer { table: self, key, swap: &mut swap, upload, cover, wants_body: true, found };
        self.peers.propose(proposer, Ballot::default()).await
    }
}

impl<C> SwapProposer<'_, '_, C> {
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

    /// The outcome if `base` stays, or `None` if the request has yet to be made.
    fn outcome(&self, base: &Survey) -> Option<Swapped> {
        match base.lineage.fate(&self.swap.attempts, self.swap.is_blind) {
            Fate::Made(stamp) => Some(Swapped::Made(stamp)),
            Fate::Unknown => {
                reached("fate_of_a_swap_is_unknown");
                tracing::debug!(attempts = ?self.swap.attempts, ?base.lineage, "a swap cannot tell what became of it");
                Some(Swapped::Unknown)
            }
            Fate::NotMade if !rule("swap_tests_its_base") => None,
            Fate::NotMade if self.swap.base.is_some_and(|only| base.version.is_none_or(|it| it.stamp != only)) => {
                Some(Swapped::Refused)
            }
            Fate::NotMade => (!(self.swap.test)(base.live())).then_some(Swapped::Refused),
        }
    }

    /// A write-back brings a swap without its lineage, which a replica outside the quorum may then have. It matters only
    /// to requests that are still under way.
    async fn missing_lineage(&self, votes: &Votes<Prepared>, base: &Survey) -> Option<Lineage> {
        let (peers, stamp) = (&self.table.peers, base.version?.stamp);
        let is_recent = peers.now().micros().saturating_sub(stamp.time) < LONGEST_REQUEST;
        let explains = |answer: &Prepared| answer.lineage.as_ref().is_some_and(|(lineage, _)| lineage.leads_to(stamp));
        (stamp.is_swapped() && is_recent && !votes.answers().any(explains)).then_some(())?;
        let look =
            At(votes.partition_epoch(), PrepareSwap { name: self.key.name.clone(), ballot: None, want_content: false });
        let is_left = |node: &NodeId| votes.votes.iter().all(|vote| vote.node != *node) && !peers.is_away(*node);
        let ask = |node| timeout(peers.health.round_trip(node) * 2 + LEEWAY, peers.call(node, &look));
        let answers = join_all(votes.placement().voters().filter(is_left).map(ask)).await;
        let (lineage, _) = answers.into_iter().flatten().flatten().map(|voted| voted.answer).find(explains)?.lineage?;
        Some(Lineage::of(Some(stamp), base.resolved, [lineage].iter(), None))
    }

    /// A move waits for all three replicas of an old shard to be equal, and cannot wait for repair. So each that may lack
    /// this swap pulls it from one that may have it.
    fn spread(&self, stamp: Stamp, accepted: &Votes<u64>) {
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
        let restamp = self.table.coordinator.restamp.get().filter(|_| rule("settling_keeps_the_date"));
        let head = restamp.and_then(|restamp| restamp(head, stamp)).unwrap_or_else(|| head.clone());
        let content = Content { head, body: base.body.clone()? };
        Some(Entry { stamp: Stamp::swapped(time, stamp.upload()), content: Some(content) })
    }
}

impl<C: Fn(u64) -> F + Send + Sync, F: Future<Output = Result<()>> + Send> Decision for SwapProposer<'_, '_, C> {
    type Value = Proposed;
    type Outcome = (Swapped, Found);

    async fn prepare(&mut self, Ballot { round: time, .. }: Ballot) -> Phase<Proposed, Self> {
        let (table, key, is_final) = (self.table, self.key, self.swap.shard == ShardIs::Final);
        let ask = |ballot, want_content| {
            table.gather(key.partition, Fanout::All, move || PrepareSwap {
                name: key.name.clone(),
                ballot,
                want_content,
            })
        };
        let votes = ask((!is_final).then_some(time), self.wants_body).await?;
        let mut base = Survey::of(&votes).ok_or_else(|| self.outbid(&votes))?;
        if let Some(lineage) = self.missing_lineage(&votes, &base).await {
            base.lineage = lineage;
        }
        if self.swap.shard == ShardIs::Current {
            if turns_writes_away(base.seal) && rule("swap_heeds_the_move") {
                return Err(Error::Moved.into());
            }
            self.swap.shard = ShardIs::Owner;
        }
        self.swap.lineage = Some(base.lineage.clone());
        let outcome = self.outcome(&base);
        self.swap.has_met_fence |= !self.swap.passes_fence && refuses_plain_writes(base.seal, key.kind());
        let outcome = outcome.or(self.swap.has_met_fence.then_some(Swapped::Refused));
        let is_settled = is_final || (base.is_chosen && base.lineage.has_passed(&self.swap.attempts));
        match outcome {
            Some(outcome) if is_settled && !(self.wants_body && base.lacks_body()) => {
                return Err(Stop::Done((outcome, base.found())));
            }
            Some(_) if is_final => return Err(self.outbid(&votes)),
            _ if is_final || refuses_writes(base.seal) => return Err(Error::Moved.into()),
            _ if votes.answers().any(|answer| answer.outbid_by.is_some()) => {
                reached("swap_loses_a_ballot");
                self.swap.is_outbid = true;
                return Err(self.outbid(&votes));
            }
            Some(_) => reached("key_is_settled"),
            None => {
                let kept = base.live().filter(|_| self.swap.keeps_blocks).map(|(stamp, _)| stamp.upload());
                let stamp = Stamp::swapped(time, kept.unwrap_or(self.upload));
                (self.cover)(time).await?;
                let held = base.version.map(|version| version.stamp);
                last_look(table.unchanged_for(held, base.resolved)).await?;
                return Ok(Proposed { entry: Entry { stamp, content: self.swap.content.clone() }, base, outcome });
            }
        }
        if base.lacks_body() {
            self.wants_body = true;
            let again = ask(None, true).await?;
            let has_it = |answer: &&Prepared| Some(answer.holding) == base.version.map(Holding::Version);
            base.body = again.answers().filter(has_it).find_map(|answer| answer.body.clone());
        }
        let entry = self.restamped(&base, time).ok_or_else(|| self.outbid(&votes))?;
        Ok(Proposed { entry, base, outcome })
    }

    async fn accept(&mut self, ballot: Ballot, Proposed { entry, base, outcome }: &Proposed) -> Phase<(), Self> {
        let name = &self.key.name;
        let lineage =
            if outcome.is_none() { base.lineage.then(entry.stamp) } else { base.lineage.settled(entry.stamp) };
        self.swap.attempts.extend(outcome.is_none().then_some(entry.stamp));
        let needs_room = outcome.is_none() && !self.swap.keeps_blocks && !self.swap.frees_room;
        let accept = || AcceptSwap {
            name: name.clone(),
            entry: entry.clone(),
            base: Base { version: base.version, is_chosen: base.is_chosen },
            lineage: lineage.clone(),
            needs_room,
        };
        let mut seals = self.table.no_votes(self.key.partition)?;
        let accepted = self.table.complete_quorum(&mut seals, Fanout::All, &[], |_| accept()).await;
        if Access::of(base.seal) != Access::Open && rule("swap_in_a_move_reaches_every_replica") {
            self.spread(entry.stamp, &seals);
        }
        match accepted {
            Ok(()) => self.found.seal = seals.answers().copied().fold(base.seal, u64::max),
            // The next prepare shows why.
            Err(Error::Undecided | Error::Expired) => {
                reached("swap_loses_a_ballot");
                return Err(Stop::Outbid(ballot));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    async fn commit(&mut self, _: Ballot, Proposed { entry, outcome, .. }: Proposed) -> Phase<Self::Outcome, Self> {
        self.table.coordinator.settled.insert(self.key.clone(), entry.clone());
        Ok((outcome.unwrap_or(Swapped::Made(entry.stamp)), Found { entry: Some(entry), ..self.found }))
    }
}
