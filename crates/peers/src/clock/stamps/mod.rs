//! The **stamp clock**, from which entries get their stamps. It is no date: it follows the wall clocks forward and never
//! back, and runs on by the monotonic clock. Every node takes over the latest that it hears.
//!
//! Invariant: once a write has been answered with an error, every write that begins gets a greater stamp. It may still
//! lie on one replica, where no quorum sees it, so only the clock can keep it from undoing those. Four rules see to that.
//!
//! 1. A stamp leaves its gateway only if it is **covered**: most sites, and a quorum of the key's [replicas](nodes), are
//!    known to have come as far, and to have **reserved** that time on their disks. Otherwise those replicas are told first.
//! 2. A gateway goes by its own stamp clock only under a **lease**: within one term, answers have proven that it is not far
//!    behind most sites, nor behind a quorum of the key's replicas. Otherwise it asks those replicas.
//! 3. An error is [**held**](holds) until every node with a lease has passed the stamp.
//! 4. A node that starts is a witness again once it has heard running nodes of most sites. If it cannot, it goes on from
//!    the end of its reservation.
//!
//! No wall clock has to be right. The monotonic clocks must run at about the right speed, and one trip cannot do with
//! less. `journal/decisions/stamp-clock.md` has the argument, and `cobble-proofs` a model.

mod holds;
mod nodes;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use cobble_model::{Date, Site, layout::Sites, mutation::rule};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::nodes::NodeClocks;
pub use self::{
    holds::{outlasting_dropped_writes, outlasting_its_stamps},
    nodes::MatesReading,
};
use super::LAST_ANSWER;

/// The clock loses one part in this many. So the fastest oscillator does not drag it away from the date, and the date
/// catches up with a clock that is ahead.
const LOSS: u32 = 256;
/// How far a covered stamp may be ahead of what the witnesses have shown, which took a while to arrive.
const TOLERANCE: Duration = Duration::from_secs(1);
/// How far a node with a lease may be behind its witnesses, for the same reason.
const MARGIN: Duration = Duration::from_millis(500);
/// A machine that has been suspended for longer has to hear from the others again.
const SHORTEST_SUSPENSION: Duration = Duration::from_millis(100);
/// A lease is worked out at every tick, and lasts this long. So a node that was frozen has none.
const LEASE: Duration = Duration::from_secs(2);
/// A term is this much longer than heartbeats take to go round the sites.
const TERM_SLACK: Duration = Duration::from_secs(5);
/// How far ahead a node reserves, and how little may be left. An idle node so commits as often as for its calendar.
const RESERVATION: Duration = Duration::from_secs(330);
const LEAST_RESERVED: Duration = Duration::from_secs(45);
/// The year 2400. Nobody's word takes the clock further, so that no forged time leaves it without room.
const FARTHEST: Date = Date::from_seconds(13_569_465_600);

/// What a witness shows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StampReading {
    time: Date,
    reserved: Date,
}

/// A time that runs on.
#[derive(Clone, Copy)]
struct Running {
    time: Date,
    at: Instant,
}

impl Running {
    fn from(time: Date) -> Self {
        Self { time, at: Instant::now() }
    }

    fn now(self) -> Date {
        let span = self.at.elapsed();
        self.time + (span - span / LOSS)
    }

    /// For a time that witnesses have shown, which all their followers pass within one `term`: how long it takes until
    /// those have passed `time`, which is covered.
    fn wait_for_followers(self, time: Date, term: Duration) -> Duration {
        (time + MARGIN).since(self.now()).max(term.saturating_sub(self.at.elapsed())).min(term)
    }
}

struct Witness {
    time: Running,
    reserved: Date,
    asked_at: Instant,
    /// The same for its last answer which proved that this node is within the margin of it.
    in_step_at: Option<Instant>,
}

#[derive(Default)]
pub struct StampClock(RwLock<State>);

#[derive(Default)]
struct State {
    time: Option<Running>,
    /// What this node's disk says.
    reserved: Option<Date>,
    is_witness: bool,
    /// The sites that have answered since the start, as witnesses or not.
    answered: BTreeSet<Site>,
    /// When another site first answered, or a gateway asked for a witness.
    first_contact: Option<Instant>,
    witnesses: BTreeMap<Site, Witness>,
    nodes: NodeClocks,
    /// How far most sites had come at each tick with a lease, back to the last that is a term old.
    witnessed: VecDeque<Running>,
    term: Duration,
    /// Whether it was in step with most sites at the last tick.
    is_in_step: bool,
    /// For how long the machine had been suspended when that last grew, and when this was noticed.
    suspension: Option<(Duration, Instant)>,
}

impl State {
    fn raise(&mut self, time: Date) {
        let time = time.min(FARTHEST);
        if self.time.is_none_or(|own| own.now() < time) {
            self.time = Some(Running::from(time));
        }
    }

    fn lease(&self) -> Option<Running> {
        self.witnessed.back().copied().filter(|latest| latest.at.elapsed() < LEASE)
    }

    fn reading(&self) -> Option<StampReading> {
        let time = self.time.filter(|_| self.is_witness)?.now();
        Some(StampReading { time, reserved: self.reserved.unwrap_or(Date::UNIX_EPOCH) })
    }

    fn whole_term(&self) -> Duration {
        self.term + self.nodes.round
    }

    fn has_run_since(&self, time: Instant) -> bool {
        self.suspension.is_none_or(|(_, noticed)| noticed <= time)
    }

    /// How far this node may be behind a witness that it has heard, which may have run on for this long.
    fn lag_behind(&self, reading: StampReading, span: Duration) -> Duration {
        span.saturating_sub(self.time.map_or(Duration::ZERO, |own| own.now().since(reading.time)))
    }

    /// Before its start this node may have been the only witness in reach that knew of some time.
    fn become_a_witness(&mut self, (home, sites): (&Site, &Voters), fallback: Date) {
        let has_heard_most = sites.are_most(|site| self.witnesses.contains_key(site));
        if self.answered.iter().any(|site| site != home) {
            self.first_contact.get_or_insert_with(Instant::now);
        }
        let has_heard_all = sites.all().all(|site| site == home || self.answered.contains(site));
        let has_waited = self.first_contact.is_some_and(|at| has_heard_all || at.elapsed() > LAST_ANSWER);
        if !has_heard_most && !has_waited {
            return;
        }
        if let Some(reserved) = self.reserved.filter(|_| !has_heard_most && rule("start_passes_the_reservation")) {
            self.raise(reserved + LEASE + TOLERANCE);
        }
        self.time.get_or_insert(Running::from(fallback));
        self.is_witness = true;
    }

    fn renew_lease(&mut self, home: &Site, sites: &Voters) {
        self.term = Duration::from_secs(sites.all().count().saturating_sub(1) as u64) + TERM_SLACK;
        let is_fresh = |asked_at: Instant| asked_at.elapsed() + LEASE < self.term;
        let holds = |asked_at| is_fresh(asked_at) && self.has_run_since(asked_at);
        let in_step_at = |site: &Site| self.witnesses.get(site)?.in_step_at;
        self.is_in_step =
            sites.are_most(|site| (site == home && self.is_witness) || in_step_at(site).is_some_and(holds));
        let fresh = self.witnesses.iter().filter(|(_, witness)| is_fresh(witness.asked_at));
        let mut shown: BTreeMap<_, _> = fresh.map(|(site, it)| (site, it.time.now().min(it.reserved))).collect();
        shown.extend(self.reading().map(|own| (home, own.time.min(own.reserved))));
        self.witnessed.extend(sites.passed_by_most(&shown).map(Running::from));
        while self.witnessed.get(1).is_some_and(|next| next.at.elapsed() >= self.term) {
            self.witnessed.pop_front();
        }
    }
}

/// The sites that count: the layout's, or until there is one, all that are known.
pub(super) enum Voters {
    Layout(Sites),
    Known(Vec<Site>),
}

impl Voters {
    fn all(&self) -> Box<dyn Iterator<Item = &Site> + '_> {
        match self {
            Self::Layout(sites) => Box::new(sites.nodes.keys()),
            Self::Known(sites) => Box::new(sites.iter()),
        }
    }

    fn are_most(&self, test: impl Fn(&Site) -> bool) -> bool {
        let count = self.all().filter(|site| test(site)).count();
        match self {
            Self::Layout(sites) => count >= 2 && sites.are_most(|site, _| test(site)),
            Self::Known(sites) => count >= 2 && count * 2 > sites.len(),
        }
    }

    /// The latest of the sites' `times` that most of them have reached.
    pub(super) fn passed_by_most(&self, times: &BTreeMap<&Site, Date>) -> Option<Date> {
        let mut sorted: Vec<Date> = times.values().copied().collect();
        sorted.sort_unstable();
        let passed = sorted.partition_point(|time| self.are_most(|site| times.get(site) >= Some(time)));
        sorted[..passed].last().copied()
    }
}

impl StampClock {
    /// `None` just after a start.
    pub(super) fn now(&self) -> Option<Date> {
        self.0.read().time.map(Running::now)
    }

    /// `walls` is a time that the wall clocks bear out, if there is one, and `fallback` the best guess.
    pub(super) fn tick(&self, (home, sites): (&Site, &Voters), walls: Option<Date>, fallback: Date) {
        let state = &mut *self.0.write();
        if !rule("stamp_clock_never_goes_back") {
            state.time = Some(Running::from(walls.unwrap_or(fallback)));
        } else if let Some(time) = walls {
            state.raise(time);
        }
        if !state.is_witness {
            state.become_a_witness((home, sites), fallback);
        }
        state.renew_lease(home, sites);
    }

    /// `None` unless this node is a witness.
    pub fn show(&self) -> Option<StampReading> {
        self.0.read().reading()
    }

    /// Takes in what a node of `site` has shown, at some moment since `asked_at`.
    pub fn hear(&self, site: Site, reading: Option<StampReading>, asked_at: Instant) {
        let state = &mut *self.0.write();
        state.answered.insert(site.clone());
        let Some(reading @ StampReading { time, reserved }) = reading else { return };
        if rule("stamp_clock_is_shared") && rule("stamp_clock_never_goes_back") {
            state.raise(time);
        }
        if state.witnesses.get(&site).is_none_or(|known| known.asked_at <= asked_at) {
            let is_in_step =
                state.lag_behind(reading, asked_at.elapsed()) <= MARGIN || !rule("slow_answer_gives_no_lease");
            let in_step_at = is_in_step.then_some(asked_at).or_else(|| state.witnesses.get(&site)?.in_step_at);
            state.witnesses.insert(site, Witness { time: Running::from(time), reserved, asked_at, in_step_at });
        }
    }

    /// Goes forward to `time`, and says where it stands if this node is a witness.
    pub fn advance_to(&self, time: Date) -> Option<Date> {
        let state = &mut *self.0.write();
        state.first_contact.get_or_insert_with(Instant::now);
        if time > Date::UNIX_EPOCH && rule("stamp_clock_never_goes_back") {
            state.raise(time);
        }
        state.reading().map(|reading| reading.time)
    }

    /// This long after a stamp was covered, every node with a lease has passed it: a term, and a [round](nodes).
    pub fn term(&self) -> Duration {
        self.0.read().whole_term()
    }

    /// How far it has jumped within the last term. Other gateways may still be that far behind.
    pub fn recent_jump(&self) -> Duration {
        let state = self.0.read();
        let jump = state.time.zip(state.witnessed.front()).map(|(own, oldest)| own.now().since(oldest.now()));
        jump.filter(|jump| *jump > state.term).unwrap_or_default()
    }

    /// Whether this node's clock has passed every write that has failed. It has not run while the machine was `suspended`.
    pub(super) fn has_lease(&self, suspended: Duration) -> bool {
        self.note_suspension(suspended);
        let state = self.0.read();
        state.is_in_step && state.lease().is_some()
    }

    pub(super) fn note_suspension(&self, suspended: Duration) {
        let known = self.0.read().suspension.map_or(Duration::ZERO, |(known, _)| known);
        if suspended > known + SHORTEST_SUSPENSION {
            let state = &mut *self.0.write();
            (state.suspension, state.is_in_step) = (Some((suspended, Instant::now())), false);
        }
    }

    /// Whether it is unlikely to jump: it has a lease, or no node shares its own.
    pub(super) fn is_settled(&self) -> bool {
        let state = self.0.read();
        state.lease().is_some() || state.answered.is_empty()
    }

    /// Whether a node of `site` is known to have come this far. `None` stands for this node.
    pub(super) fn is_witnessed_by(&self, site: Option<&Site>, time: Date) -> bool {
        let state = self.0.read();
        let shown = match site {
            Some(site) => state.witnesses.get(site).map(|it| it.time.now().min(it.reserved)),
            None => state.reading().map(|own| own.time.min(own.reserved)),
        };
        shown.is_some_and(|shown| time <= shown + TOLERANCE)
    }

    /// Whether most sites have lately been heard to have come this far.
    pub fn covers(&self, time: Date) -> bool {
        self.0.read().lease().is_some_and(|witnessed| time <= witnessed.now() + TOLERANCE)
    }

    /// The time to store, if the last reservation is running out. Call [`Self::mark_reserved`] once it is synced.
    pub fn next_reservation(&self) -> Option<Date> {
        let StampReading { time, reserved } = self.show()?;
        (reserved < time + LEAST_RESERVED).then_some(time + RESERVATION)
    }

    pub fn mark_reserved(&self, time: Date) {
        let reserved = &mut self.0.write().reserved;
        *reserved = Some(time).max(*reserved);
    }

    /// Notes that the present task is sending a covered stamp, for [`outlasting_its_stamps`]. Its replicas demand a
    /// hold of `at_least`.
    pub fn note_sent(&self, time: Date, at_least: Duration) {
        let state = self.0.read();
        let hold = state.witnessed.front().map_or(state.term, |oldest| oldest.wait_for_followers(time, state.term));
        holds::note_sent(Instant::now() + hold.max(at_least));
    }
}

#[cfg(test)]
mod tests;
