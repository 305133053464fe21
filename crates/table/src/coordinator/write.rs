//! Writing an entry, in two trips: ask a quorum for its stamps, then store under a greater one. Most writes are over
//! after the first, by way of a [fast write](super::fast_write).
//!
//! A write that failed is never undone and never sent again under another stamp, since it may have landed.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use cobble_model::{Content, Date, Entry, Key, NodeId, Seal, Stamp, UploadId, Watermark, mutant, mutation::rule};
use cobble_peers::{Error, Result};
use futures::{
    FutureExt,
    future::{BoxFuture, join},
};
use tokio::time::{Instant, sleep};

use super::{Doubt, LastLook, Obstacle, Outcome, PendingWrite, Votes, Written, quorum::Fanout};
use crate::{
    Table,
    replica::{
        Rank,
        calls::{Ask, Asked, QuorumRequest, Source, Store, Stored},
        room::adds_data,
    },
};

/// The longest that a write waits for a ballot dated in the future. Beyond this, a clock is wrong.
const LONGEST_LEAD: Duration = Duration::from_millis(2800);

/// One plain write.
pub struct Write<'a> {
    /// `None` deletes.
    pub content: Option<Content>,
    /// What its stamp must pass.
    pub least: Watermark,
    pub start: Start,
    pub look: LastLook<'a>,
    pub references: Option<&'a dyn References>,
}

impl Write<'_> {
    pub fn new(content: Option<Content>) -> Self {
        Self { content, least: Watermark::default(), start: Start::Fast, look: LastLook::default(), references: None }
    }
}

/// How a write takes its first trip.
pub enum Start {
    /// As a fast write, if the key is quiet.
    Fast,
    /// It has left already, as a fast write.
    Sent(Box<PendingWrite>),
    /// It only asks, unless that has been done.
    Ask(Option<Heard>),
}

/// The references that keep the blocks which an entry names.
pub trait References: Sync {
    fn upload(&self) -> UploadId;

    /// The part of [`Self::cover`] that may take long.
    fn prepare(&self, stamp: Stamp) -> BoxFuture<'_, Result<()>>;

    /// Resolves once an entry with this stamp may leave.
    fn cover(&self, stamp: Stamp) -> BoxFuture<'_, Result<()>>;
}

/// What a write's first trip learned: the highest stamps of a quorum.
#[derive(Clone, Copy, Debug)]
pub struct Heard {
    pub held: Option<Stamp>,
    pub announced: Watermark,
    /// The highest of those announcements that is a promise to a swap, or 0.
    pub promised: u64,
    pub asked_at: Instant,
    pub seal: Seal,
}

impl Heard {
    pub(super) fn of(votes: &Votes<Asked>, asked_at: Instant) -> Self {
        Self {
            held: votes.answers().filter_map(|asked| asked.held).max(),
            announced: Watermark::at(votes.answers().map(|asked| asked.announced).max().unwrap_or(0)),
            promised: votes.answers().map(|asked| asked.announced).filter(|time| time & 1 == 1).max().unwrap_or(0),
            asked_at,
            seal: votes.answers().map(|asked| asked.seal).max().unwrap_or_default(),
        }
    }

    fn obstacle(&self, key: &Key) -> Option<Obstacle> {
        let fenced = || self.seal.refuses_plain_writes(key.kind()).then_some(Obstacle::Fenced);
        self.seal.turns_writes_away().then_some(Obstacle::Moved).or_else(fenced)
    }

    /// A stamp above every write that was acknowledged before the first trip began. `now` is the stamp clock's.
    pub(super) fn next_stamp(&self, now: Date, writer: u64) -> Stamp {
        let held = self.held.filter(|_| rule("stamp_above_what_was_heard")).unwrap_or_default();
        Stamp::after(self.announced.last_stamp().max(held), now.micros(), writer)
    }
}

impl Table {
    /// It is done once the entry is synced in two sites.
    pub async fn write(self: &Arc<Self>, key: &Key, write: Write<'_>) -> Result<Outcome> {
        let to_lend = write.references.is_none().then(|| write.content.clone());
        let outcome = self.write_either_way(key, write).await?;
        if let (&Outcome::Done(Written { stamp, seal: Seal::NONE }), Some(content)) = (&outcome, to_lend)
            && let Some(cache_node) = self.cache_node_of(key)
        {
            self.lend(cache_node, key, Entry { stamp, content });
        }
        Ok(outcome)
    }

    async fn write_either_way(self: &Arc<Self>, key: &Key, write: Write<'_>) -> Result<Outcome> {
        let Write { content, least, start, look, references } = write;
        let writer = || references.map_or_else(|| Stamp::writer(self.peers.random()), |it| it.upload().writer());
        let (fast, heard) = match start {
            Start::Fast if self.should_write_fast(key) => (
                self.begin_fast_write(key, content.clone(), writer(), look).await?.filter(|it| it.stamp() > least),
                None,
            ),
            Start::Fast => (None, None),
            Start::Sent(sent) => (Some(*sent), None),
            Start::Ask(heard) => (None, heard),
        };
        if let Some((fast, references)) = fast.as_ref().zip(references) {
            references.cover(fast.stamp()).await?;
        }
        let heard = match (fast, heard) {
            (Some(fast), _) => match self.fast_write(fast).await? {
                ControlFlow::Break(outcome) => return Ok(outcome),
                ControlFlow::Continue(heard) => heard,
            },
            (None, Some(heard)) => heard,
            (None, None) => self.ask(key).await?,
        };
        let mut heard = self.clear_the_way(key, heard, least).await?;
        if let (Ok(first), Some(references)) = (heard, references) {
            // As in S3, of two uploads that overlap the one that ends last wins, so the stamp has the time of the end.
            references.prepare(first.next_stamp(self.peers.now(), writer())).await?;
            heard = Box::pin(self.clear_the_way(key, first, least)).await?;
        }
        let heard = match heard {
            Ok(heard) => heard,
            Err(obstacle) => return Ok(Outcome::NotSent(obstacle)),
        };
        let entry = Entry { stamp: heard.next_stamp(self.peers.now(), writer()), content };
        if let Some(references) = references {
            references.cover(entry.stamp).await?;
        }
        self.second_trip(key, entry, &heard, look).await
    }

    /// What the write's stamp must pass, unless it belongs in other shards or has to be a swap. It waits until no swap of the
    /// key has a ballot ahead of the clock: a write that was stamped above one, and then given up, could beat a later write.
    async fn clear_the_way(
        self: &Arc<Self>,
        key: &Key,
        mut heard: Heard,
        least: Watermark,
    ) -> Result<Result<Heard, Obstacle>> {
        // A closed watermark that was not yet announced in that trip may be enforced before the second one ends.
        if heard.asked_at.elapsed() > self.settings.collection_delay / 2 {
            heard = Box::pin(self.ask(key)).await?;
        }
        if let Some(obstacle) = heard.obstacle(key) {
            return Ok(Err(obstacle));
        }
        let ballot = heard.held.filter(|held| held.is_swapped()).map_or(0, |held| held.time).max(heard.promised);
        let lead = Duration::from_micros(ballot.saturating_sub(self.peers.now().micros()));
        if !lead.is_zero() && lead <= LONGEST_LEAD && key.swap_promise().is_some() && rule("write_waits_out_a_lead") {
            sleep(lead).await;
        }
        Ok(Ok(Heard { announced: heard.announced.max(least), ..heard }))
    }

    async fn second_trip(
        self: &Arc<Self>,
        key: &Key,
        entry: Entry,
        heard: &Heard,
        look: LastLook<'_>,
    ) -> Result<Outcome> {
        self.cover(key.partition, entry.stamp).await?;
        if !look.passes_at_once() && !look.passes_a_probe().await? {
            // The first trip may be from before whatever has held the request up.
            let again = Box::pin(self.ask(key)).await?;
            let obstacle = match again.obstacle(key) {
                None => look.take(self.unchanged_for(again.held, again.announced.max(heard.announced))).await?,
                obstacle => obstacle,
            };
            if let Some(obstacle) = obstacle {
                return Ok(Outcome::NotSent(obstacle));
            }
        }
        let outcome = self.store(key, entry.clone(), Rank::New).await?;
        // Remembering a busy key spares the next write a fast write that would be refused, and the next read the content.
        let is_busy = |held| self.settings.quiet_after.is_some() && !self.is_quiet(held, entry.stamp.time);
        if matches!(outcome, Outcome::Done(_)) && heard.held.is_some_and(is_busy) {
            self.coordinator.settled.insert(key.clone(), entry);
        }
        Ok(outcome)
    }

    /// How long ago a key was last written. Where nothing is `held`, a tombstone may have been purged below `watermark`,
    /// but not before that was enforced.
    pub(super) fn unchanged_for(&self, held: Option<Stamp>, watermark: Watermark) -> Duration {
        // Clocks that have just been set forward would make every write look old.
        let age = |stamp: Stamp| self.peers.age_of(stamp).min(self.peers.times().earlier().since(stamp.date()));
        held.map_or_else(
            || age(watermark.last_stamp()).max(self.settings.collection_delay / 2),
            |held| self.peers.sightings.age_of(held, age(held)),
        )
    }

    /// A write's first trip.
    pub async fn ask(self: &Arc<Self>, key: &Key) -> Result<Heard> {
        let asked_at = Instant::now();
        let asking = self.gather(key.partition, Fanout::Nearest, || Ask { name: key.name.clone() });
        let (votes, passed) = join(asking.boxed(), self.pass_failed_writes(key.partition)).await;
        let votes = votes?;
        // A node that seems to be cut off tries only the first of two rounds.
        if passed.is_err() {
            self.pass_failed_writes(key.partition).await?;
        }
        Ok(Heard::of(&votes, asked_at))
    }

    /// Stores an entry whose stamp is fixed already. Its `rank` says whether full replicas may take it.
    pub async fn store(self: &Arc<Self>, key: &Key, entry: Entry, rank: Rank) -> Result<Outcome> {
        let source = if rank != Rank::New { Source::Ranked(rank) } else { Source::Writer };
        self.store_as(source, &mut self.no_votes(key.partition)?, key, &entry).await
    }

    /// Gets a write that is yet to be acknowledged from its `holders` onto a quorum.
    pub(super) async fn store_as(
        self: &Arc<Self>,
        source: Source,
        holders: &mut Votes<Stored>,
        key: &Key,
        entry: &Entry,
    ) -> Result<Outcome> {
        let request = |source| {
            self.note_sent(key.partition, entry.stamp);
            Store { name: key.name.clone(), entry: entry.clone(), source }
        };
        let mut stored = self.complete_quorum(holders, Fanout::All, &[], |_| request(source)).await;
        let may_insist = || source == Source::Writer && !adds_data(key, entry) && rule("deletion_insists");
        if matches!(stored, Err(Error::DiskFull)) && may_insist() {
            let insist = |_| request(Source::Ranked(Rank::Deletion));
            stored = Box::pin(self.complete_quorum(holders, Fanout::All, &[], insist)).await;
        }
        mutant! { crate::mutants::undo_if_failed(self, key, entry.stamp, &stored); }
        if matches!(stored, Err(Error::Undecided)) {
            return Ok(Outcome::InDoubt(entry.stamp, Doubt::Late { has_passed_a_quorum: true }));
        }
        stored?;
        assert!(holders.is_quorum() || !rule("two_copies"), "a write is acknowledged before a quorum has it");
        Ok(Outcome::Done(Written { stamp: entry.stamp, seal: holders.seal() }))
    }

    /// Gets `entry` from its `holders` onto a quorum, past their closed watermarks if need be. A full replica gets it only
    /// if there is no quorum without it.
    pub(super) async fn store_beyond(
        self: &Arc<Self>,
        holders: &mut Votes<Stored>,
        key: &Key,
        entry: &Entry,
    ) -> Result<()> {
        let store = |source| Store { name: key.name.clone(), entry: entry.clone(), source };
        if rule("write_back_spares_a_full_replica") {
            match self.complete_past_closed_watermarks(holders, |holder| store(Source::Offer { holder })).await {
                Err(Error::DiskFull) => {}
                stored => return stored,
            }
        }
        self.complete_past_closed_watermarks(holders, |holder| store(Source::Copy { holder })).await
    }

    /// Asks again once a closed watermark is in the way, naming one of the `holders` for the others to pull the entry
    /// from.
    pub(crate) async fn complete_past_closed_watermarks<Q: QuorumRequest>(
        self: &Arc<Self>,
        holders: &mut Votes<Q::Answer>,
        request: impl Fn(Option<NodeId>) -> Q + Sync,
    ) -> Result<()> {
        let mut holder = None;
        loop {
            match self.complete_quorum(holders, Fanout::All, &[], |_| request(holder)).await {
                Err(Error::Expired) if holder.is_none() && !holders.votes.is_empty() => {
                    holder = Some(holders.votes[0].node)
                }
                stored => return stored,
            }
        }
    }
}

impl Votes<Stored> {
    pub(super) fn seal(&self) -> Seal {
        self.answers().map(|stored| stored.seal).max().unwrap_or_default()
    }
}
