//! Reading an entry: one trip when the replicas agree.
//!
//! An attempt has three steps. A quorum **votes** with what it holds. [`decide`] works out which version wins. Where
//! the replicas differ, the winner is **written back** until a quorum holds it, so that no later read returns anything
//! older.

use std::{sync::Arc, time::Duration};

use cobble_host::priority::Urgency;
use cobble_model::{
    Entry, Key, NodeId, Seal, Watermark,
    mutation::{reached, rule},
    stored_edits::may_return,
};
use cobble_peers::{CHEAP_SEEK, DiskWork, Error, Result};
use futures::{FutureExt, channel::mpsc};
use tokio::time::sleep;

use super::{
    ShardIs, Votes,
    decide::{Decision, Winner, decide},
    median::ThirdReply,
    quorum::Fanout,
};
use crate::{
    Table,
    replica::calls::{Held, Kept, Read},
};

/// How often a read starts again. It does so only after an event that cannot keep happening: a purge between two
/// replies, or a tentative entry, which takes two attempts and of which a quiet key has up to three at once.
const MAX_ATTEMPTS: usize = 10;
const PAUSE_BETWEEN_READS: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub struct Found {
    /// A tombstone and `None` mean the same.
    pub entry: Option<Entry>,
    /// The latest attempt to delete the key's bucket that one of the replicas has seen, or 0.
    pub seal: Seal,
    /// The highest resolved watermark among the replicas that hold nothing.
    pub resolved: Watermark,
}

impl Table {
    pub async fn read(self: &Arc<Self>, key: &Key) -> Result<Found> {
        self.read_homed(key, None).await
    }

    /// The same for a key that is mostly read in the site `home`, whose replica then [sends the content](super::source).
    pub async fn read_homed(self: &Arc<Self>, key: &Key, home: Option<&str>) -> Result<Found> {
        let cache_node = self.cache_node_of(key).filter(|_| !cobble_peers::bulk::is_bulk());
        let known = match cache_node {
            Some(cache_node) => Box::pin(self.borrow(cache_node, key)).await,
            None => None,
        };
        let (tell, met) = mpsc::unbounded();
        let mut reader = Reader::new(self, key, home, tell);
        let found = reader.run_or_hear(met).await?;
        if let Some((cache_node, entry)) =
            cache_node.zip(found.entry.as_ref()).filter(|(_, entry)| Some(entry.stamp) != known)
            && found.seal <= reader.seal_on_a_quorum
        {
            self.lend(cache_node, key, entry.clone());
        }
        Ok(found)
    }

    /// A read that asks the `laggard` only if there is no quorum without it.
    pub(super) async fn read_without(self: &Arc<Self>, key: &Key, laggard: Option<NodeId>) -> Result<Found> {
        let (tell, met) = mpsc::unbounded();
        Reader { shunned: laggard.into_iter().collect(), ..Reader::new(self, key, None, tell) }.run_or_hear(met).await
    }
}

/// One read, with what its earlier attempts have learnt.
struct Reader<'a> {
    table: &'a Arc<Table>,
    key: &'a Key,
    home: Option<&'a str>,
    /// It is told of each fast write that wins an attempt and cannot be returned yet.
    met: mpsc::UnboundedSender<Found>,
    attempt: usize,
    contradictions: usize,
    /// A replica that keeps calling dead what another holds. The next quorum is formed without it.
    doubted: Vec<NodeId>,
    /// Replicas to ask only if need be.
    shunned: Vec<NodeId>,
    /// A fast write that a quorum was seen to hold. The next attempt confirms it.
    confirm: Option<Entry>,
    /// The replicas whose disks have turned the read away.
    busy_disks: Vec<NodeId>,
    /// The one that the next attempt asks for the content instead.
    last_resort: Option<NodeId>,
    /// Those that showed the newest version without its content. The next attempt asks one of them for that.
    holders: Vec<NodeId>,
    /// Every later read will meet this seal, or a later one.
    seal_on_a_quorum: Seal,
}

impl<'a> Reader<'a> {
    fn new(table: &'a Arc<Table>, key: &'a Key, home: Option<&'a str>, met: mpsc::UnboundedSender<Found>) -> Self {
        let (attempt, contradictions, doubted, shunned, confirm) = Default::default();
        let (busy_disks, last_resort, holders, seal_on_a_quorum) = Default::default();
        Self {
            table,
            key,
            home,
            met,
            attempt,
            contradictions,
            doubted,
            shunned,
            confirm,
            busy_disks,
            last_resort,
            holders,
            seal_on_a_quorum,
        }
    }

    /// It ends early if a fast write that it has `met` is acknowledged.
    async fn run_or_hear(&mut self, met: mpsc::UnboundedReceiver<Found>) -> Result<Found> {
        let table = self.table;
        tokio::select! {
            biased;
            found = self.run() => found,
            Some(found) = table.first_acknowledged(met) => Ok(found),
        }
    }

    async fn run(&mut self) -> Result<Found> {
        while self.attempt < MAX_ATTEMPTS {
            match self.try_once().await {
                Ok(None) => {}
                // Usually a swap is under way, which settling would disturb.
                Err(Error::Undecided) if self.attempt == 0 => {}
                Err(Error::Undecided) => return Box::pin(self.settle_or_read_on()).await,
                Ok(Some(found)) => return Ok(found),
                Err(error) => return Err(error),
            }
            self.attempt += 1;
        }
        Err(Error::NoQuorum { unreachable: Vec::new() })
    }

    /// Settling has to wait its turn among the swaps, any of which may leave the key readable before then.
    async fn settle_or_read_on(&mut self) -> Result<Found> {
        let (table, key) = (self.table, self.key);
        let read_on = async {
            loop {
                sleep(PAUSE_BETWEEN_READS).await;
                if let Ok(Some(found)) = self.try_once().await {
                    return found;
                }
            }
        };
        tokio::select! {
            biased;
            settled = table.settle(key, ShardIs::Owner).boxed() => settled,
            found = read_on => Ok(found),
        }
    }

    /// `None`, here and below, calls for another attempt.
    async fn try_once(&mut self) -> Result<Option<Found>> {
        let cached = self.table.coordinator.settled.get(self.key);
        let Some((votes, third)) = self.vote(cached.as_ref()).await? else { return Ok(None) };
        let seal = votes.answers().map(|held| held.seal).max().unwrap_or_default();
        let resolved = votes.answers().filter_map(|held| held.holding.resolved()).max().unwrap_or_default();
        // A replica that tells of an acknowledgement may be showing the writer's seal, and not its own.
        if seal > self.seal_on_a_quorum
            && votes.is_quorum_of(|vote| vote.answer.seal == seal && !vote.answer.acknowledged)
            && rule("sealed_bucket_uses_the_sites_cache")
        {
            self.seal_on_a_quorum = seal;
        }
        match decide(&votes, cached.as_ref()) {
            Decision::Known(entry) => return Ok(Some(Found { entry, seal, resolved })),
            Decision::Winner(winner) => {
                self.table.complete_own_site(self.key, &winner, &votes);
                let median = async { third?.median(votes, cached).await };
                return self.write_back(winner, seal, median).await;
            }
            // The third replica has sided with the one that holds nothing.
            Decision::Contradiction { .. } if !self.doubted.is_empty() => {
                return Ok(Some(Found { entry: None, seal, resolved }));
            }
            Decision::Contradiction { empty } => {
                self.contradictions += 1;
                self.doubted.extend(empty.filter(|_| self.contradictions > 1));
            }
            Decision::NoContent { held_by, lost_by } => {
                // The key may have moved on again, and that costs a trip. So it is tried once, and only to spare a seek.
                let is_slow = |&node: &NodeId| self.table.peers.health.disk_time(node, DiskWork::Seek) > CHEAP_SEEK;
                let is_worth_it = self.attempt == 0 && lost_by.is_empty() && held_by.iter().any(is_slow);
                if is_worth_it && rule("second_attempt_brings_one_body") {
                    self.holders = held_by;
                }
                self.confirm = None;
                self.shunned.extend(lost_by.into_iter().filter(|_| rule("read_goes_around_a_lost_body")));
            }
        }
        Ok(None)
    }

    /// Asks a quorum what it holds. For a busy key, the third replica's reply may be on its way too.
    async fn vote(&mut self, cached: Option<&Entry>) -> Result<Option<(Votes<Held>, Option<ThirdReply>)>> {
        let Self { table, key, attempt, .. } = *self;
        let (last_resort, holders) = (self.last_resort.take(), std::mem::take(&mut self.holders));
        let confirm = self.confirm.as_ref().map(|entry| entry.stamp);
        let at_hand = self.confirm.as_ref().filter(|_| rule("confirmation_brings_no_body"));
        let mut votes = table.no_votes(key.partition)?;
        votes.shunned.clone_from(&self.shunned);
        votes.sender = if attempt == 0 && cached.is_none() {
            // A learner may not have the content yet.
            table.sender_of_content(&key.name, self.home, votes.placement().owners().into_iter())
        } else {
            last_resort.or_else(|| table.sender_of_content(&key.name, self.home, holders.into_iter()))
        };
        if attempt == 0 {
            table.peek(key, &mut votes).await;
        }
        let (spares_disks, peeks) = (attempt == 0 || votes.sender.is_some(), votes.votes.len());
        let has_content = votes.answers().any(|held| held.content.is_some());
        // During a move, the nearest quorum may have a learner in it that does not count yet, or has yet to pull the key.
        let (fanout, nearest) = match votes.placement().old {
            Some(_) => (Fanout::All, votes.placement().voters().count()),
            None => (Fanout::Nearest, 2),
        };
        let request = |asked_before| Read {
            name: key.name.clone(),
            // One copy is enough, unless the replica that was to send it may be the one that is late or behind.
            want_content: (asked_before == 0 && !has_content) || asked_before + peeks >= nearest || !spares_disks,
            cached: cached.filter(|_| attempt == 0).or(at_hand).map(|entry| entry.stamp),
            confirm,
            first: None,
        };
        let third = cached.and_then(|cached| table.ask_third(&votes, cached, || request(1)));
        match table.complete_quorum(&mut votes, fanout, &self.doubted, request).await {
            // Those that have no time for the content still give a stamp, and the one that gave a stamp may have time.
            Err(Error::Overloaded) if !votes.busy_disks.is_empty() && attempt < MAX_ATTEMPTS / 2 => {
                let is_tried = votes.sender.is_some() || rule("any_attempt_turns_to_a_free_disk");
                self.busy_disks.append(&mut votes.busy_disks);
                // Both refusals may have come before its answer.
                let unheard = votes.asked.iter().copied().filter(|_| rule("third_disk_is_tried_unheard"));
                let spared = votes
                    .votes
                    .iter()
                    .map(|vote| vote.node)
                    .chain(unheard)
                    .find(|node| !self.busy_disks.contains(node));
                let spared =
                    spared.filter(|&node| table.peers.health.may_retry(node, Some(DiskWork::Seek), Urgency::current()));
                self.last_resort =
                    Some(spared.filter(|_| is_tried && rule("third_disk_is_tried")).ok_or(Error::Overloaded)?);
                Ok(None)
            }
            gathered => {
                at_hand.inspect(|entry| votes.fill_in(entry));
                gathered.map(|()| Some((votes, third)))
            }
        }
    }

    /// Gets the winner onto a quorum unless it is there, and returns it if no later read can return anything older.
    /// The `median` of three replies will do instead, if it comes first.
    async fn write_back(
        &mut self,
        mut winner: Winner,
        seal: Seal,
        median: impl Future<Output = Option<(Entry, Seal)>>,
    ) -> Result<Option<Found>> {
        if winner.is_in_doubt() && (self.attempt == 0 || rule("read_listens_for_every_fast_write")) {
            let _ = self.met.unbounded_send(Found {
                entry: Some(winner.entry.clone()),
                seal,
                resolved: Watermark::default(),
            });
        }
        if let Some(wait) = self.table.time_left_to_writer(&winner).filter(|_| self.attempt == 0) {
            sleep(wait).await;
        }
        if winner.needs_write_back() {
            tokio::select! {
                biased;
                Some((entry, seal)) = median => return Ok(Some(self.remember(entry, seal))),
                stored = Box::pin(self.table.store_beyond(&mut winner.holders, self.key, &winner.entry)) => match stored {
                    Err(Error::Expired) => {
                        // The holder that was named may be out of the others' reach.
                        self.shunned = winner.holders.votes.iter().take(1).map(|vote| vote.node).collect();
                        return Ok(None);
                    }
                    stored => stored?,
                },
            }
        }
        let (stamp, holders) = (winner.entry.stamp, &winner.holders);
        if !may_return(stamp, holders.votes.iter().any(|vote| !holders.asked.contains(&vote.node))) {
            return Ok(None);
        }
        if winner.is_in_doubt() {
            reached("read_meets_fast_write");
            self.confirm = holders.is_quorum_of(|vote| vote.answer.kept != Kept::Superseded).then_some(winner.entry);
            // A replica that answers reads and takes no writes would stand in the way every time.
            let lags = |node: &NodeId| holders.votes.iter().all(|vote| vote.node != *node);
            self.shunned = holders.placement().voters().filter(lags).collect();
            return Ok(None);
        }
        // A replica that answered before it heard of the deletion may have taken the write-back afterwards.
        let seal = if rule("write_back_reports_seal") { seal.max(holders.seal()) } else { seal };
        Ok(Some(self.remember(winner.entry, seal)))
    }

    /// Remembers an entry that is known to have reached a quorum.
    fn remember(&self, entry: Entry, seal: Seal) -> Found {
        self.table.coordinator.settled.insert(self.key.clone(), entry.clone());
        Found { entry: Some(entry), seal, resolved: Watermark::default() }
    }
}
