//! Reading a register by quorum, as [`cobble_model::register`] allows.
//!
//! Anybody can cause lookups, so they must not compete with changes. A lookup takes no ballot while it has any other
//! way to an answer, or while the change in its way may still be going on. And however many lookups of one register a
//! node is asked for, it runs only a few at a time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    Ballot, PartitionId,
    mutation::{reached, rule},
    register::{Acceptor, Latest, Step, finishing_after, is_finishing, judge},
};
use cobble_peers::{Error, Peers, Result};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, sleep},
};

use super::{Agreed, quorum::Fanout};
use crate::{
    Table,
    replica::calls::{Accept, Prepare, Register},
};

/// Of one register on one node. Those of 120 nodes then fill under a quarter of a replica's queue.
const AT_ONCE: usize = 4;
/// Between two looks at a register that is being changed.
const PAUSE: Duration = Duration::from_millis(50);
/// A proposer whose promise has stood for this long is taken for dead. It is several times the longest trip.
const PATIENCE: Duration = Duration::from_secs(2);
/// After this long, a lookup no longer gives way to changes that begin and never end.
const OVERDUE: Duration = Duration::from_secs(5);
/// How far its ballot then runs ahead of theirs, so that they leave it time for its two trips.
const LEAD: Duration = Duration::from_secs(1);
/// Clients usually wait for 30 s.
const TIMEOUT: Duration = Duration::from_secs(20);
/// It looks this often even so, in case the time went on a pause of its own.
const MIN_LOOKS: u32 = 8;

impl Table {
    /// [`Self::read_register`], by this node's own calls to the replicas.
    pub(super) async fn read_register_directly(
        self: &Arc<Self>,
        name: &[u8],
        is_chosen: impl Fn(&Agreed) -> bool + Send + Sync + 'static,
    ) -> Result<Option<Agreed>> {
        let name = Bytes::copy_from_slice(name);
        let lookups = self.coordinator.lookups.enter(&name);
        let (table, name) = (self.clone(), name.clone());
        lookups.share(&self.peers, async move { table.look_up(&name, is_chosen).await }).await
    }

    async fn look_up(self: &Arc<Self>, name: &Bytes, is_chosen: impl Fn(&Agreed) -> bool) -> Result<Option<Agreed>> {
        let (partition, began) = (PartitionId::of(name, self.partitions()), Instant::now());
        let (mut seen, mut obstacle) = (BTreeMap::new(), (Ballot::default(), began));
        let (mut bid, mut looks) = (None, 0);
        while looks < MIN_LOOKS || began.elapsed() < TIMEOUT {
            looks += 1;
            let ballot = bid.take();
            let votes = self.gather(partition, Fanout::All, || Prepare { name: name.clone(), ballot }).await?;
            let Some((latest, value)) = votes.answers().filter_map(|it| it.accepted.as_ref()).max().cloned() else {
                return Ok(None);
            };
            // By the time that one value is known to be chosen, a busy register may have accepted the next.
            seen.insert(latest, Agreed { ballot: latest, value: value.clone() });
            let known = seen.values().rfind(|&it| is_chosen(it) && rule("lookup_passes_a_change"));
            match (judge(latest, &votes.answers().map(acceptor).collect::<Vec<_>>()), known) {
                (Latest::Chosen, _) => return Ok(seen.remove(&latest)),
                _ if !rule("lookup_finishes_changes") => return Ok(seen.remove(&latest)),
                (_, Some(known)) => return Ok(Some(known.clone())),
                (Latest::Acceptable(ballot), None) => {
                    if ballot != latest {
                        self.announce_step(
                            name,
                            Step { round: ballot.round, base: Some(latest.round), changes: Vec::new() },
                        );
                    }
                    let accept = || Accept { name: name.clone(), ballot, value: value.clone() };
                    if self.gather(partition, Fanout::All, accept).await?.answers().all(|&it| it == ballot) {
                        return Ok(Some(Agreed { ballot, value }));
                    }
                }
                (Latest::Behind(promised), None) => {
                    if obstacle.0 != promised {
                        obstacle = (promised, Instant::now());
                    }
                    bid = finishing_ballot(latest, obstacle, began);
                    if bid.is_none() {
                        sleep(PAUSE).await;
                    }
                }
            }
        }
        Err(Error::Overloaded)
    }
}

fn acceptor(register: &Register) -> Acceptor {
    Acceptor { promised: register.promised, accepted: register.accepted.as_ref().map(|(ballot, _)| *ballot) }
}

/// The ballot for a lookup that `began` then, and has found `latest` behind one promise `since` then. `None` while it
/// should wait.
fn finishing_ballot(latest: Ballot, (promised, since): (Ballot, Instant), began: Instant) -> Option<Ballot> {
    let lead = if began.elapsed() >= OVERDUE && !is_finishing(promised) && rule("overdue_lookup_goes_first") {
        LEAD
    } else if since.elapsed() >= PATIENCE || !rule("lookup_waits_for_a_change") {
        Duration::ZERO
    } else {
        return None;
    };
    reached("lookup_takes_a_ballot");
    Some(finishing_after(promised.round.saturating_add(lead.as_micros() as u64), latest))
}

/// This node's lookups of one register.
pub(super) struct Lookups {
    turns: Arc<Semaphore>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// How many lookups have begun.
    begun: u64,
    /// Of those that have ended, the one that began last, with its number.
    newest: Option<(u64, Result<Option<Agreed>>)>,
}

impl Default for Lookups {
    fn default() -> Self {
        Self { turns: Semaphore::new(AT_ONCE).into(), progress: Mutex::default() }
    }
}

impl Lookups {
    /// The outcome of `lookup`, or of another that began after this call did.
    async fn share(
        self: &Arc<Self>,
        peers: &Peers,
        lookup: impl Future<Output = Result<Option<Agreed>>> + Send + 'static,
    ) -> Result<Option<Agreed>> {
        let Self { turns, progress } = &**self;
        let (begun_before, is_crowded) = (progress.lock().begun, turns.available_permits() == 0);
        let turn = if rule("lookups_are_shared") { turns.clone().acquire_owned().await.ok() } else { None };
        let number = {
            let mut progress = progress.lock();
            if let Some((number, outcome)) = &progress.newest
                && (*number > begun_before || !rule("shared_lookup_began_later"))
            {
                return outcome.clone();
            }
            progress.begun += 1;
            progress.begun
        };
        let lookups = self.clone();
        let lookup = lookup.inspect(move |outcome| {
            let (_turn, newest) = (turn, &mut lookups.progress.lock().newest);
            if newest.as_ref().is_none_or(|(other, _)| *other < number) {
                *newest = Some((number, outcome.clone()));
            }
        });
        if !is_crowded || !rule("shared_lookup_outlives_its_caller") {
            return lookup.await;
        }
        // Callers who each left just before their answer would otherwise use up the turns, and leave nothing to share.
        let (done, outcome) = oneshot::channel();
        peers.spawn(lookup.map(|outcome| drop(done.send(outcome))));
        outcome.await.unwrap_or(Err(Error::Overloaded))
    }
}
