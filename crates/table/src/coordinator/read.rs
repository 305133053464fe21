//! Reading an entry: one trip when the replicas agree.
//!
//! When they differ the winner is written back until a quorum holds it, so that no later read returns anything older.

use std::sync::Arc;

use cobble_model::{
    Entry, Key, NodeId,
    edit::may_return,
    id::short_hash,
    probe::{reached, rule},
    verdict::{Holding, Verdict, verdict},
};
use cobble_peers::{Error, Result};
use futures::channel::mpsc;

use super::{Votes, quorum::Fanout};
use crate::{
    Table,
    replica::calls::{Held, Kept, Read, Stored},
};

/// A read starts again only after an event that cannot keep happening, such as a purge between two replies, or
/// meeting an offer, which takes two attempts and of which a quiet key has up to three at once.
const MAX_ATTEMPTS: usize = 10;

#[derive(Debug)]
pub struct Found {
    /// A tombstone and `None` mean the same.
    pub entry: Option<Entry>,
    /// The latest attempt to delete the key's bucket that one of the replicas has seen, or 0.
    pub seal: u64,
}

impl Table {
    pub async fn read(self: &Arc<Self>, key: &Key) -> Result<Found> {
        let keeper = self.keeper_of(key);
        let known = match keeper {
            Some(keeper) => Box::pin(self.borrow(keeper, key)).await,
            None => None,
        };
        let (tell, met) = mpsc::unbounded();
        let found = tokio::select! {
            biased;
            found = self.read_unaided(key, tell) => found?,
            Some(found) = self.first_acknowledged(met) => found,
        };
        if let Some((keeper, entry)) = keeper.zip(found.entry.as_ref()).filter(|(_, entry)| Some(entry.stamp) != known)
        {
            self.lend(keeper, key, entry.clone(), found.seal);
        }
        Ok(found)
    }

    /// `met` is told of each offer that wins an attempt and cannot be returned yet.
    async fn read_unaided(self: &Arc<Self>, key: &Key, met: mpsc::UnboundedSender<Found>) -> Result<Found> {
        let mut contradictions = 0;
        let mut doubted: Vec<NodeId> = Vec::new();
        let (mut confirm, mut shunned, mut last_resort) = (None, Vec::new(), None);
        for attempt in 0..MAX_ATTEMPTS {
            let cached = self.coordinator.settled.get(key);
            let mut votes = self.no_votes(key.partition)?;
            votes.shunned.clone_from(&shunned);
            let spares_disks = attempt == usize::from(last_resort.is_some());
            votes.content_of = (spares_disks && cached.is_none()).then(|| short_hash(&[&key.name]));
            votes.last_resort = last_resort;
            let nearest = votes.placement().old.map_or(2, |_| 3);
            let question = |asked_before| Read {
                name: key.name.clone(),
                // One copy is enough, unless the replica that was to send it may be the one that is late or behind.
                want_content: asked_before == 0 || asked_before >= nearest || !spares_disks,
                cached: cached.as_ref().filter(|_| attempt == 0).map(|entry| entry.stamp),
                confirm,
                first: None,
            };
            let third = cached.as_ref().and_then(|cached| self.ask_third(&votes, cached, || question(1)));
            match self.complete_quorum(&mut votes, Fanout::Nearest, &doubted, question).await {
                // Those that have no time for the content still give a stamp, and the one that gave a stamp may have time.
                Err(Error::Overloaded) if attempt == 0 && votes.content_of.is_some() && votes.were_disks_busy => {
                    last_resort = Some(votes.votes.first().ok_or(Error::Overloaded)?.node);
                    continue;
                }
                gathered => gathered?,
            }
            let seal = votes.answers().map(|held| held.seal).max().unwrap_or(0);

            let winner = match verdict(votes.answers().map(|held| held.holding)) {
                Verdict::Winner(winner) => winner,
                Verdict::Absent => return Ok(Found { entry: None, seal }),
                // The third replica has sided with the one that holds nothing.
                Verdict::Contradiction if !doubted.is_empty() => return Ok(Found { entry: None, seal }),
                Verdict::Contradiction => {
                    contradictions += 1;
                    if contradictions > 1 {
                        let empty =
                            votes.votes.iter().find(|vote| matches!(vote.answer.holding, Holding::Nothing { .. }));
                        doubted.extend(empty.map(|vote| vote.node));
                    }
                    continue;
                }
            };
            if let Some(entry) = cached.clone().filter(|entry| entry.stamp == winner.stamp) {
                return Ok(Found { entry: Some(entry), seal });
            }
            let is_winner = |held: &Held| held.holding == Holding::Version(winner);
            let Some(entry) = votes.answers().filter(|held| is_winner(held)).find_map(Held::entry) else {
                let useless = votes.votes.iter().filter(|vote| vote.answer.has_lost_body).map(|vote| vote.node);
                shunned.extend(useless.filter(|_| rule("read_goes_around_a_lost_body")));
                continue;
            };
            let mut holders =
                votes.carry(|held| is_winner(held).then(|| Stored { seal, kept: Kept::held(held.vouches) }));
            let is_acknowledged = votes.answers().any(|held| is_winner(held) && held.acknowledged);
            // Any other stamp is final. An offer that a quorum does not vouch for may yet come back under a new one.
            let is_in_doubt = |holders: &Votes<Stored>| {
                winner.stamp.is_offered()
                    && !is_acknowledged
                    && !holders.is_quorum_of(|vote| vote.answer.kept == Kept::Vouched)
            };
            if is_in_doubt(&holders) && (attempt == 0 || rule("read_listens_for_every_offer")) {
                let _ = met.unbounded_send(Found { entry: Some(entry.clone()), seal });
            }
            if !is_acknowledged && !holders.is_quorum() && rule("write_back") {
                let median = async { third?.median(votes, cached).await };
                tokio::select! {
                    biased;
                    Some((entry, seal)) = median => {
                        self.coordinator.settled.insert(key.clone(), entry.clone());
                        return Ok(Found { entry: Some(entry), seal });
                    }
                    stored = Box::pin(self.store_beyond(&mut holders, key, &entry)) => match stored {
                        Err(Error::Expired) => {
                            // The holder that was named may be out of the others' reach.
                            shunned = holders.votes.iter().take(1).map(|vote| vote.node).collect();
                            continue;
                        }
                        stored => stored?,
                    },
                }
            }
            let has_first_holder = holders.votes.iter().any(|vote| !holders.asked.contains(&vote.node));
            if !may_return(winner.stamp, has_first_holder) {
                continue;
            }
            if is_in_doubt(&holders) {
                reached("read_meets_offer");
                confirm = holders.is_quorum_of(|vote| vote.answer.kept != Kept::Superseded).then_some(winner.stamp);
                // A replica that answers reads and takes no writes would stand in the way every time.
                let lags = |node: &NodeId| holders.votes.iter().all(|vote| vote.node != *node);
                shunned = holders.placement().voters().filter(lags).collect();
                continue;
            }
            self.coordinator.settled.insert(key.clone(), entry.clone());
            // A replica that answered before it was sealed may have taken the write-back afterwards.
            let seal = if rule("write_back_reports_seal") { seal.max(holders.seal()) } else { seal };
            return Ok(Found { entry: Some(entry), seal });
        }
        Err(Error::NoQuorum { unreachable: Vec::new() })
    }
}
