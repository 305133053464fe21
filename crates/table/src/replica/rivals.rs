//! The one place where rivals for a key or a register meet: what its replica remembers of the last few seconds.
//!
//! - Proposers take [turns](cobble_model::turns).
//! - A swap's promise and the plain writes around it are taken in the order of their times, and not of their arrival. So the
//!   promise makes no write late, and no write outbids it.
//! - A vote is repeated for a reader's write-back, which would otherwise find that the key has changed again.
//!
//! Invariant: whatever happens here could also have happened on the way, to messages that are slow, lost or sent twice.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use cobble_model::{
    Epoch, Key, NodeId, Stamp,
    mutation::rule,
    turns::{Standing, Turns},
};
use cobble_peers::{
    paxos::LONGEST_TURN,
    rpc::{Call, Router},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout_at},
};

use crate::Table;

/// How long a call is kept at the most. It is more than the longest link takes one way, and looks like no silence.
const LONGEST_HOLD: Duration = Duration::from_millis(500);
/// For a gateway to stamp a write and send it.
const LEEWAY: Duration = Duration::from_millis(5);
/// After this many turns without an accept, plain writes wait for a promise however much that slows them.
const MAX_VAIN_TURNS: u32 = 4;
/// How long a key is remembered after its last rival has come.
const MEMORY: Duration = Duration::from_secs(4);
/// Under 10 MiB, with the longest names. At other keys rivals outbid each other until there is room.
const MAX_KEYS: usize = 4096;
/// Of plain writes under way, and of votes: more than a key has in two trips.
const MAX_REMEMBERED: usize = 128;

/// The request with this ticket needs its place no longer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Leave {
    pub key: Key,
    pub ticket: u64,
}

impl Call for Leave {
    const ID: u8 = 180;
    const IS_TOLD: bool = true;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, gateway, Leave { key, ticket }| async move {
        table.replica.contests.change(&key, |contest| contest.turns.leave((ticket, gateway)));
        Ok(())
    });
}

/// That this replica has voted for an entry, under this placement and with these incarnations.
pub(super) type CastVote = (Stamp, Epoch, Vec<u32>);

#[derive(Default)]
struct Contest {
    turns: Turns<(u64, NodeId), Instant>,
    /// The gateways of the plain writes that are between their two trips, and when each has asked.
    writers: VecDeque<(NodeId, Instant)>,
    /// The times of the promises and writes that have arrived, and are yet to be answered. `true` marks a promise.
    arrived: Vec<(u64, bool)>,
    /// How many prepares have had their turn since the last accept.
    vain_turns: u32,
    votes: VecDeque<CastVote>,
}

fn remember<T>(list: &mut VecDeque<T>, item: T) {
    list.drain(..(list.len() + 1).saturating_sub(MAX_REMEMBERED));
    list.push_back(item);
}

#[derive(Default)]
pub(super) struct Contests(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    /// Each with the time at which it may be forgotten.
    keys: BTreeMap<Key, (watch::Sender<Contest>, Instant)>,
    next_sweep: Option<Instant>,
}

impl Contests {
    fn open(&self, key: &Key) -> watch::Sender<Contest> {
        let (mut recent, now) = (self.0.lock(), Instant::now());
        if recent.next_sweep < Some(now) {
            recent.keys.retain(|_, (_, until)| *until > now);
            recent.next_sweep = Some(now + MEMORY / 4);
        }
        let known = recent.keys.get(key).map(|(contest, _)| contest.clone());
        let (has_room, contest) = (known.is_some() || recent.keys.len() < MAX_KEYS, known.unwrap_or_default());
        if has_room {
            recent.keys.insert(key.clone(), (contest.clone(), now + MEMORY));
        }
        contest
    }

    fn get(&self, key: &Key) -> Option<watch::Sender<Contest>> {
        self.0.lock().keys.get(key).map(|(contest, _)| contest.clone())
    }

    fn change(&self, key: &Key, change: impl FnOnce(&mut Contest)) {
        self.get(key).inspect(|contest| contest.send_modify(change));
    }

    /// Notes a plain write's first trip.
    pub(super) fn expect_write(&self, key: &Key, gateway: NodeId) {
        if key.swap_promise().is_some() {
            self.open(key).send_modify(|contest| {
                contest.writers.retain(|(_, asked_at)| asked_at.elapsed() < MEMORY);
                remember(&mut contest.writers, (gateway, Instant::now()));
            });
        }
    }

    pub(super) fn end_turn(&self, key: &Key, gateway: NodeId, ballot: u64, keeps_it: bool) {
        self.change(key, |contest| {
            contest.turns.end_turn(
                ballot,
                |(_, sender)| sender == gateway,
                keeps_it.then(|| Instant::now() + LONGEST_TURN),
            );
            contest.vain_turns = 0;
        });
    }

    /// Call it only once the vote is synced.
    pub(super) fn note_vote(&self, key: &Key, vote: impl FnOnce() -> CastVote) {
        self.change(key, |contest| remember(&mut contest.votes, vote()));
    }

    pub(super) fn has_voted(&self, key: &Key, vote: &CastVote) -> bool {
        self.get(key).is_some_and(|contest| contest.borrow().votes.contains(vote)) && rule("replica_repeats_its_vote")
    }
}

/// A promise or a write is in [`Contest::arrived`] for as long as this lives.
pub(super) struct Arrival(watch::Sender<Contest>, (u64, bool));

impl Arrival {
    fn new(contest: &watch::Sender<Contest>, what: (u64, bool)) -> Self {
        contest.send_modify(|contest| contest.arrived.push(what));
        Self(contest.clone(), what)
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.0.send_modify(|Contest { arrived, .. }| {
            arrived.iter().position(|&it| it == self.1).inspect(|&at| _ = arrived.swap_remove(at));
        });
    }
}

/// Says whether the test has passed by then.
async fn wait_until(contest: &watch::Sender<Contest>, limit: Instant, test: impl Fn(&Contest) -> bool) -> bool {
    timeout_at(limit, contest.subscribe().wait_for(test)).await.is_ok()
}

impl Table {
    /// Says whether this ballot may be promised. It resolves at the ticket's turn, when there is news, or after a while.
    pub(super) async fn await_turn(&self, key: &Key, ticket: (u64, NodeId), ballot: u64) -> bool {
        let (contest, limit) = (self.replica.contests.open(key), Instant::now() + LONGEST_HOLD);
        let standing = |contest: &Contest| contest.turns.standing(ticket, ballot);
        contest.send_modify(|contest| contest.turns.enter(ticket, ballot, Instant::now() + LONGEST_TURN));
        loop {
            let mut wake = limit;
            contest.send_modify(|it| wake = it.turns.drop_lapsed(Instant::now()).map_or(limit, |at| at.min(limit)));
            if wait_until(&contest, wake, |it| standing(it) != Standing::Waiting).await || wake == limit {
                contest.send_modify(|contest| contest.turns.inform(ticket, ballot));
                return standing(&contest.borrow()) == Standing::First;
            }
        }
    }

    /// Resolves once no promise below `stamp` is about to be made, or the write would be slowed by a fifth of a trip.
    /// `writer` is its gateway, if this is its second trip.
    pub(super) async fn order_write(&self, key: &Key, stamp: Stamp, writer: Option<NodeId>) -> Option<Arrival> {
        let contest = self.replica.contests.get(key)?;
        let (arrival, mut first_trip) = (Arrival::new(&contest, (stamp.time, false)), None);
        contest.send_modify(|Contest { writers, .. }| {
            first_trip =
                writers.iter().position(|&(gateway, _)| Some(gateway) == writer).and_then(|at| writers.remove(at));
        });
        // Its two calls are one trip apart. It needs a vote that is as far away, so a nearer one has time to spare.
        let hold = match first_trip.filter(|_| contest.borrow().vain_turns <= MAX_VAIN_TURNS) {
            Some((gateway, asked_at)) => {
                (asked_at.elapsed() * 6 / 5).saturating_sub(self.peers.health.round_trip(gateway))
            }
            None => LONGEST_HOLD,
        };
        let is_free = |it: &Contest| !it.arrived.iter().any(|&(time, is_promise)| is_promise && time <= stamp.time);
        if rule("write_waits_for_an_earlier_promise") {
            wait_until(&contest, Instant::now() + hold.min(LONGEST_HOLD), is_free).await;
        }
        Some(arrival)
    }

    /// Resolves once the plain writes that are stamped below `ballot` have been stored, or should have been. Those above
    /// it wait for as long as the result lives.
    pub(super) async fn order_promise(&self, key: &Key, ballot: u64) -> Option<Arrival> {
        let (contest, now) = (self.replica.contests.get(key)?, self.peers.now().micros());
        // Only a wrong clock is further off.
        let distance = Some(Duration::from_micros(ballot.abs_diff(now))).filter(|&it| it < LONGEST_HOLD)?;
        let due = if ballot > now { Instant::now() + distance } else { Instant::now().checked_sub(distance)? };
        let (arrival, limit) = (Arrival::new(&contest, (ballot, true)), Instant::now() + LONGEST_HOLD);
        contest.send_modify(|it| it.vain_turns = it.vain_turns.saturating_add(1));
        if !rule("promise_waits_for_earlier_writes") {
            return Some(arrival);
        }
        if ballot > now && !contest.borrow().writers.is_empty() {
            sleep_until(due).await;
        }
        let writers = contest.borrow().writers.clone();
        for writer @ (gateway, asked_at) in writers {
            // A write is stamped once this replica's answer has reached its gateway, and then leaves at once.
            let round_trip = self.peers.health.round_trip(gateway);
            if asked_at + round_trip / 3 < due {
                let expected = due + round_trip * 2 / 3 + LEEWAY;
                wait_until(&contest, expected.min(limit), |it| !it.writers.contains(&writer)).await;
            }
        }
        wait_until(&contest, limit, |it| it.arrived.iter().all(|&(time, is_promise)| is_promise || time >= ballot))
            .await;
        Some(arrival)
    }
}
