//! Writing an entry, in two trips: ask a quorum for its stamps, then store under a greater one. Most writes are over
//! after the first, by way of a [fast write](super::fast_write).
//!
//! A write that failed is never undone and never sent again under another stamp, since it may have landed.
//! After [`Error::Late`], a [swap](super::swap) can find out whether it has, and finish it.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use cobble_model::{
    Content, Date, Entry, Key, NodeId, Stamp, Watermark, mutant,
    mutation::rule,
    shard_move::{refuses_plain_writes, turns_writes_away},
};
use cobble_peers::{Error, LateWrite, Result, requester};
use futures::{FutureExt, future::join};
use tokio::time::{Instant, sleep};

use super::{Votes, quorum::Fanout};
use crate::{
    Table,
    replica::{
        Rank,
        calls::{Ask, Asked, QuorumRequest, Source, Store, Stored},
        room::adds_data,
    },
};

/// That of release 0.3. Only wrong clocks put a ballot further ahead.
const LONGEST_LEAD: Duration = Duration::from_millis(2800);

#[derive(Clone, Copy, Debug)]
pub struct Written {
    pub stamp: Stamp,
    /// The latest attempt to delete the key's bucket that one of the replicas had seen, or 0.
    pub seal: u64,
}

/// What a write's first trip learned: the highest stamps of a quorum.
#[derive(Clone, Copy, Debug)]
pub struct Heard {
    pub held: Option<Stamp>,
    pub announced: Watermark,
    /// The highest of those announcements that is a promise to a swap, or 0.
    pub promised: u64,
    pub asked_at: Instant,
    pub seal: u64,
}

impl Heard {
    pub(super) fn of(votes: &Votes<Asked>, asked_at: Instant) -> Self {
        Self {
            held: votes.answers().filter_map(|asked| asked.held).max(),
            announced: Watermark::at(votes.answers().map(|asked| asked.announced).max().unwrap_or(0)),
            promised: votes.answers().map(|asked| asked.announced).filter(|time| time & 1 == 1).max().unwrap_or(0),
            asked_at,
            seal: votes.answers().map(|asked| asked.seal).max().unwrap_or(0),
        }
    }

    /// Fails if the write belongs in other shards, or has to be a swap. Otherwise its stamp will also pass `least`.
    pub fn cleared_above(self, key: &Key, least: Watermark) -> Result<Self> {
        if turns_writes_away(self.seal) {
            Err(Error::Moved)
        } else if refuses_plain_writes(self.seal, key.kind()) {
            Err(Error::Fenced)
        } else {
            Ok(Self { announced: self.announced.max(least), ..self })
        }
    }

    /// A stamp above every write that was acknowledged before the first trip began. `now` is the stamp clock's.
    pub fn next_stamp(&self, now: Date, writer: u64) -> Stamp {
        let held = self.held.filter(|_| rule("stamp_above_what_was_heard")).unwrap_or_default();
        Stamp::after(self.announced.last_stamp().max(held), now.micros(), writer)
    }
}

impl Table {
    /// `None` deletes. Resolves once the entry is synced in two sites.
    pub async fn write(self: &Arc<Self>, key: &Key, content: Option<Content>) -> Result<Written> {
        self.write_above(key, content, Watermark::default()).await
    }

    /// The same, with no attempt at a fast write.
    pub async fn write_in_two_trips(self: &Arc<Self>, key: &Key, content: Option<Content>) -> Result<Written> {
        self.write_after(self.ask(key).await?, key, content, Watermark::default()).await
    }

    /// The same, under a stamp above `least`.
    pub async fn write_above(
        self: &Arc<Self>,
        key: &Key,
        content: Option<Content>,
        least: Watermark,
    ) -> Result<Written> {
        let written = self.write_once(key, content.clone(), least).await?;
        if let Some(cache_node) = self.cache_node_of(key) {
            self.lend(cache_node, key, Entry { stamp: written.stamp, content }, written.seal);
        }
        Ok(written)
    }

    async fn write_once(self: &Arc<Self>, key: &Key, content: Option<Content>, least: Watermark) -> Result<Written> {
        let fast = match self.should_write_fast(key) {
            true => self.begin_fast_write(key, content.clone(), Stamp::writer(self.peers.random())).await?,
            false => None,
        };
        let heard = if let Some(write) = fast.filter(|write| write.stamp() > least) {
            match self.fast_write(write).await? {
                ControlFlow::Break(written) => return Ok(written),
                ControlFlow::Continue(heard) => heard,
            }
        } else {
            self.ask(key).await?
        };
        self.write_after(heard, key, content, least).await
    }

    async fn write_after(
        self: &Arc<Self>,
        mut heard: Heard,
        key: &Key,
        content: Option<Content>,
        least: Watermark,
    ) -> Result<Written> {
        if self.has_grown_old(&heard) {
            heard = Box::pin(self.ask(key)).await?;
        }
        let heard = self.wait_out_leads(key, heard, least).await?;
        let stamp = heard.next_stamp(self.peers.now(), Stamp::writer(self.peers.random()));
        self.store_after(&heard, key, Entry { stamp, content }).await
    }

    /// Does what [`Heard::cleared_above`] does, once no swap of the key has a ballot ahead of the clock. A write that was stamped
    /// above one, and then given up, could beat a write that began later.
    pub async fn wait_out_leads(&self, key: &Key, heard: Heard, least: Watermark) -> Result<Heard> {
        let heard = heard.cleared_above(key, least)?;
        let ballot = heard.held.filter(|held| held.is_swapped()).map_or(0, |held| held.time).max(heard.promised);
        let lead = Duration::from_micros(ballot.saturating_sub(self.peers.now().micros()));
        if !lead.is_zero() && lead <= LONGEST_LEAD && key.swap_promise().is_some() && rule("write_waits_out_a_lead") {
            sleep(lead).await;
        }
        Ok(heard)
    }

    /// A write's second trip, after a first that learned `heard`.
    pub async fn store_after(self: &Arc<Self>, heard: &Heard, key: &Key, entry: Entry) -> Result<Written> {
        self.cover(key.partition, entry.stamp).await?;
        if !requester::passes_at_once() && !requester::passes_a_probe().await? {
            // The first trip may be from before whatever has held the request up.
            let Heard { held, announced, .. } = Box::pin(self.ask(key)).await?.cleared_above(key, heard.announced)?;
            requester::last_look_before_plain_write(self.unchanged_for(held, announced)).await?;
        }
        let written = self.store(key, entry.clone()).await?;
        // Remembering a busy key spares the next write a fast write that would be refused, and the next read the
        // content.
        if self.settings.quiet_after.is_some() && heard.held.is_some_and(|held| !self.is_quiet(held, entry.stamp.time))
        {
            self.coordinator.settled.insert(key.clone(), entry);
        }
        Ok(written)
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

    /// Whether a closed watermark that was not yet announced in that first trip may be enforced before a second one
    /// ends.
    pub fn has_grown_old(&self, heard: &Heard) -> bool {
        heard.asked_at.elapsed() > self.settings.collection_delay / 2
    }

    /// A write's second trip.
    pub async fn store(self: &Arc<Self>, key: &Key, entry: Entry) -> Result<Written> {
        self.store_ranked(key, entry, Rank::New).await
    }

    /// The same, for an entry that full replicas may take.
    pub async fn store_ranked(self: &Arc<Self>, key: &Key, entry: Entry, rank: Rank) -> Result<Written> {
        let mut holders = self.no_votes(key.partition)?;
        let source = if rank != Rank::New { Source::Ranked(rank) } else { Source::Writer };
        self.store_as(source, &mut holders, key, &entry).await?;
        assert!(holders.is_quorum() || !rule("two_copies"), "a write is acknowledged before a quorum has it");
        Ok(Written { stamp: entry.stamp, seal: holders.seal() })
    }

    /// Gets a write that is yet to be acknowledged from its `holders` onto a quorum.
    pub(super) async fn store_fresh(
        self: &Arc<Self>,
        holders: &mut Votes<Stored>,
        key: &Key,
        entry: &Entry,
    ) -> Result<()> {
        self.store_as(Source::Writer, holders, key, entry).await
    }

    async fn store_as(
        self: &Arc<Self>,
        source: Source,
        holders: &mut Votes<Stored>,
        key: &Key,
        entry: &Entry,
    ) -> Result<()> {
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
        stored.map_err(|error| error.of_write(LateWrite { stamp: entry.stamp, has_passed_a_quorum: true }))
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
    pub(super) fn seal(&self) -> u64 {
        self.answers().map(|stored| stored.seal).max().unwrap_or(0)
    }
}
