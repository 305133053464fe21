//! The cluster's time: the median of the sites' wall clocks, so that one wrong clock refuses no request.
//!
//! It dates objects, and judges signatures and expiries. No write is safe or unsafe because of it: entries are stamped
//! by a [clock of their own](stamps).
//!
//! Most clocks can also jump at once, and nobody here can tell whether they broke or were corrected. So there is a
//! second time, the **steady** one. It equals the median until that jumps. It then runs on by the monotonic clock for
//! a day, and heartbeats carry it to nodes that restart. Meanwhile each use takes whichever of the two [`Times`] does
//! less harm if it is the wrong one. `journal/decisions/wrong-clocks.md` has the cases.
//!
//! What must outlast that day, or a restart of all sites, goes by the [calendar](crate::calendar).

mod sightings;
mod sleep;
mod stamps;
mod times;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{Date, NodeId, Site, Stamp, layout::Sites, mutation::rule};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

pub use self::{
    sightings::Sightings,
    stamps::{MatesReading, StampClock, StampReading, outlasting_dropped_writes, outlasting_its_stamps},
    times::Times,
};
use self::{sleep::FalseJumps, stamps::Voters};
use crate::{Calendar, CalendarNote, Error, Peers, Result, calendar::Outlook};

/// A reading older than this is from a site that has gone away.
const MAX_AGE: Duration = Duration::from_secs(120);

/// After a start, the sites that can answer have done so this long after the first.
const LAST_ANSWER: Duration = Duration::from_secs(2);
/// How long a request waits for other clocks after a start. It keeps a refusal within five seconds.
const START_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_EVERY: Duration = Duration::from_millis(20);

/// How close to the median a clock must be to agree with it.
const AGREEMENT: Duration = Duration::from_secs(1);
/// The least difference that is a jump. It is well within the 15 minutes that a signature may be off.
const JUMP: Duration = Duration::from_secs(60);
/// How long the steady time outlives a jump. Then the clocks are taken to be right.
const STEADY_LIFE: Duration = Duration::from_secs(24 * 3600);

/// The clocks of one node, at one moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Clocks {
    wall: Date,
    steady: Option<Steady>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Steady {
    #[serde(rename = "micros")]
    time: Date,
    /// What it read when it last matched the median.
    confirmed: Date,
}

impl Steady {
    fn is_in_force(&self) -> bool {
        self.time.since(self.confirmed) < STEADY_LIFE
    }

    fn matches(self, time: Date) -> bool {
        self.time.abs_diff(time) < JUMP
    }
}

/// Clocks that were read, carried forward by the monotonic clock.
#[derive(Clone, Copy)]
struct ClockReading {
    clocks: Clocks,
    at: Instant,
    /// How far off it may be, since the two ways of a round trip need not take equally long.
    error: Duration,
}

impl ClockReading {
    fn new(clocks: Clocks) -> Self {
        Self { clocks, at: Instant::now(), error: Duration::ZERO }
    }

    /// What the wall clock shows now. That is `own` if the round trip allows it, so where clocks are right, no line's delay
    /// enters. The further `own` is known to be ahead, the less it is believed, since the stamp clock keeps any lead.
    fn likely_wall(self, own: Date) -> Date {
        let wall = self.now().wall;
        let latest = wall + self.error;
        own.min(latest - own.since(latest)).max(wall - self.error)
    }

    fn now(self) -> Clocks {
        self.clocks.after(self.at.elapsed())
    }
}

impl Clocks {
    fn after(self, span: Duration) -> Self {
        Self { wall: self.wall + span, steady: self.steady.map(|steady| Steady { time: steady.time + span, ..steady }) }
    }
}

pub struct ClusterClock(RwLock<ClockState>, Arc<Calendar>, StampClock);

struct ClockState {
    /// The latest reading from each other site.
    sites: BTreeMap<Site, ClockReading>,
    first_answer: Option<Instant>,
    /// The median as its wall clock, and this node's steady time.
    reading: ClockReading,
    /// How far the median is ahead of the lower one of two middle clocks.
    disputed: Duration,
    /// How far those two are apart.
    spread: Duration,
    /// How far the median is behind the upper middle one of the sites' steady times, or without any, of their clocks.
    /// Unless most clocks agree, it reaches the calendar too.
    lag: Duration,
    /// How far the cluster's time is ahead of the median: up to the calendar, if the later of two middle clocks bears that out.
    lift: Duration,
    /// This node's site, and the layout's. Only those count for the calendar, since retired ones never answer again.
    voters: Option<(Site, Sites)>,
    /// As of `reading`.
    calendar: Option<CalendarNote>,
    /// Whether the clocks of most sites, counting those that are not heard, are within a jump of the median.
    is_borne_out: bool,
    /// In microseconds: a jump that has lost its majority only because a site went away. It may have been a correction,
    /// so [`Times`] still show it. The median does not follow it, since nobody can correct an absent clock.
    orphaned_jump: i64,
    /// Whether the median has left the steady time, and most clocks have not agreed with that since.
    has_jumped: bool,
    is_agreed: bool,
    has_heard: bool,
    /// The first date that this node could give, if it has started at a time when no site had kept the steady time.
    end_of_blackout: Option<Date>,
    false_jumps: FalseJumps,
}

impl ClusterClock {
    pub(crate) fn new(own: Date) -> Self {
        let state = ClockState {
            sites: BTreeMap::new(),
            first_answer: None,
            reading: ClockReading::new(Clocks { wall: own, steady: None }),
            disputed: Duration::ZERO,
            spread: Duration::ZERO,
            lag: Duration::ZERO,
            lift: Duration::ZERO,
            voters: None,
            calendar: None,
            is_borne_out: false,
            orphaned_jump: 0,
            has_jumped: false,
            is_agreed: false,
            has_heard: false,
            end_of_blackout: None,
            false_jumps: FalseJumps::default(),
        };
        Self(RwLock::new(state), Arc::default(), StampClock::default())
    }

    pub fn calendar(&self) -> &Arc<Calendar> {
        &self.1
    }

    pub fn stamps(&self) -> &StampClock {
        &self.2
    }

    pub fn count_sites(&self, own: Site, of_layout: Sites) {
        self.0.write().voters = Some((own, of_layout));
    }

    /// What a node whose wall clock reads `own` tells the others.
    pub fn show(&self, own: Date) -> Clocks {
        Clocks { wall: own, ..self.0.read().reading.now() }
    }

    pub fn observe(&self, node: NodeId, site: Site, clocks: Clocks, round_trip: Duration) {
        let mut state = self.0.write();
        state.first_answer.get_or_insert_with(Instant::now);
        let error = round_trip / 2;
        let reading = ClockReading { error, ..ClockReading::new(clocks.after(error)) };
        let of_its_site = state.sites.insert(site, reading);
        state.false_jumps.hear(Some(node), reading, of_its_site);
    }

    /// Works out all times again. `all_sites` also counts those that have not been heard.
    fn adjust(&self, own: Date, oscillator: Duration, all_sites: usize) {
        let state = &mut *self.0.write();
        let (before, lift_before) = (state.reading.now(), state.lift);
        let counts_absent = state.has_jumped && rule("absence_undoes_no_jump");
        let life = if counts_absent { STEADY_LIFE } else { MAX_AGE };
        state.sites.retain(|_, reading| reading.at.elapsed() < life);
        let fresh = state.sites.values().filter(|reading| reading.at.elapsed() < MAX_AGE && rule("median_clock"));
        let readings: Vec<_> = [Clocks { wall: own, ..before }].into_iter().chain(fresh.map(|it| it.now())).collect();

        // The median. Of two middle clocks it is the one that the steady time matches, or else the one nearer to this
        // node's. After a jump the steady time may be the wrong one, and going back to it would revive expired URLs.
        let [low, high] = middles(readings.iter().map(|clocks| clocks.wall)).unwrap_or([own; 2]);
        let nearer = own.clamp(low, high);
        let breaks_ties = !(state.has_jumped && rule("tie_undoes_no_jump")) && rule("steady_time_breaks_a_tie");
        let matched = |steady: Steady| [nearer, low, high].into_iter().find(|&wall| steady.matches(wall));
        let median = before.steady.filter(|it| it.is_in_force() && breaks_ties).and_then(matched).unwrap_or(nearer);
        let agreeing = readings.iter().filter(|clocks| clocks.wall.abs_diff(median) < AGREEMENT).count();
        let is_most_of = |count: usize| agreeing >= 2 && agreeing * 2 > count;

        // The steady time. A node that has just started waits for all sites before it begins one, or takes one that
        // differs from the median: the first to answer may have just started too, or have been suspended.
        let has_all = state.first_answer.is_some_and(|at| readings.len() >= all_sites || at.elapsed() > LAST_ANSWER);
        let carried = carried(&readings, median).filter(|_| rule("steady_time"));
        let voters = if rule("steady_time_begins_with_most_sites") { all_sites } else { readings.len() };
        let is_confirmed = carried.map_or(has_all && is_most_of(voters), |steady| steady.matches(median));
        if !state.has_heard && (is_confirmed || has_all) {
            let before_blackout = self.1.saved().filter(|_| carried.is_none());
            (state.has_heard, state.end_of_blackout) =
                (true, before_blackout.map(|it| median.max(it.proven() - AGREEMENT)));
        }
        let steady = if is_confirmed { Some(Steady { time: median, confirmed: median }) } else { carried };
        let steady = steady.filter(|_| state.has_heard);

        state.reading = ClockReading::new(Clocks { wall: median, steady });
        (state.disputed, state.spread) = (median.since(low), high.since(low));

        let most_show = |test: &dyn Fn(Date) -> bool| {
            let count = readings.iter().filter(|clocks| test(clocks.wall)).count();
            let voters = state.voters.as_ref().filter(|_| rule("calendar_counts_the_layouts_sites"));
            let heard = |site| state.sites.get(&site).filter(|it| it.at.elapsed() < MAX_AGE).map(|it| it.now().wall);
            count >= 2
                && voters.map_or(count * 2 > all_sites, |(home, sites)| {
                    sites.are_most(
                        |site, _| if site == home { test(own) } else { heard(site.clone()).is_some_and(test) },
                    )
                })
        };
        let (most_agree, hears_most) = (most_show(&|wall| wall.abs_diff(median) < JUMP), most_show(&|_| true));
        state.is_borne_out = state.has_heard && most_agree;
        let is_alone = readings.len() == 1;
        let outlook = Outlook {
            agreed: (state.is_borne_out && steady.is_none_or(|steady| steady.matches(median))).then_some(median),
            limit: if is_alone { Date::MAX } else { steady.map_or(high, |steady| steady.time.max(high)) },
            hears_most,
        };
        state.calendar = self.1.tick(oscillator, outlook);
        // A site that restarts takes the other's steady time, even if that has crept back. The calendar has not.
        let reached = state.calendar.filter(|_| !state.is_borne_out).map_or(Date::UNIX_EPOCH, |note| note.reached);
        state.lift = if rule("time_heeds_the_calendar") { reached.min(high).since(median) } else { Duration::ZERO };
        state.false_jumps.note_adjustment(own, state.is_agreed, before.wall + lift_before, median + state.lift);
        let reached = if rule("restart_takes_back_no_date") { reached } else { Date::UNIX_EPOCH };
        let steady_times = readings.iter().filter_map(|clocks| clocks.steady.filter(Steady::is_in_force));
        state.lag = middles(steady_times).map_or(high, |[_, upper]| upper.time).max(reached).since(median);
        state.is_agreed = is_most_of(readings.len());
        state.has_jumped = (steady.is_some() && !is_confirmed) || (state.has_jumped && !state.is_agreed);
        let with_absent = state.sites.values().map(|reading| reading.now().wall).chain([own]);
        state.orphaned_jump = if is_confirmed && counts_absent { jump_of_most(with_absent, median) } else { 0 };
    }

    /// Has the stamp clock follow the time that most sites' clocks have passed, or the calendar has.
    fn adjust_stamps(&self, (home, own): (&Site, Date), known: Vec<Site>) {
        let state = self.0.read();
        let sites = state.voters.as_ref().map_or(Voters::Known(known), |(_, sites)| Voters::Layout(sites.clone()));
        let fresh = state.sites.iter().filter(|(_, reading)| reading.at.elapsed() < MAX_AGE);
        let walls = fresh.map(|(site, reading)| (site, reading.likely_wall(own))).chain([(home, own)]).collect();
        let median = state.reading.now().wall;
        let of_calendar = (!state.lift.is_zero()).then_some(median + state.lift);
        self.2.tick((home, &sites), sites.passed_by_most(&walls).max(of_calendar), median - state.disputed);
    }

    fn times(&self) -> Times {
        let state = self.0.read();
        let Clocks { wall, steady } = state.reading.now();
        Times {
            median: Date::from_micros(wall.micros().saturating_add_signed(state.orphaned_jump)),
            steady: steady.map_or(wall, |steady| steady.time),
            passed: wall - state.disputed,
            contested: wall - state.disputed + state.spread,
            reached: wall + state.lag,
            proven: state.calendar.map(|note| note.proven() + state.reading.at.elapsed()),
            remembered: state.calendar.map(|note| note.reached + state.reading.at.elapsed()),
            confirmations: state.calendar.map_or(0, CalendarNote::confirmations),
            stamp: self.2.now().filter(|_| self.2.is_settled()),
        }
    }

    /// Whether enough sites have answered since the start that this node need not go by its own clock alone.
    pub fn has_heard(&self) -> bool {
        self.0.read().has_heard
    }

    /// Whether most clocks, and at least two, agree with the cluster's time.
    pub fn is_agreed(&self) -> bool {
        self.0.read().is_agreed
    }
}

/// The lower and the upper middle value, which are the same of an odd number.
fn middles<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<[T; 2]> {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    Some([values[values.len().checked_sub(1)? / 2], values[values.len() / 2]])
}

/// How far most of `walls` are ahead of `median`, or behind it. It is 0 unless that is a jump.
fn jump_of_most(walls: impl Iterator<Item = Date>, median: Date) -> i64 {
    let jumped = middles(walls).map(|[low, high]| median.clamp(low, high)).filter(|most| most.abs_diff(median) >= JUMP);
    jumped.and_then(|most| most.micros().checked_signed_diff(median.micros())).unwrap_or(0)
}

/// The middle one of the sites' steady times, with this node's first in `readings`. A node that has restarted learns it
/// again this way, and one whose monotonic clock stood still, in a suspended machine, is outvoted.
fn carried(readings: &[Clocks], median: Date) -> Option<Steady> {
    let in_force = |clocks: &Clocks| clocks.steady.filter(Steady::is_in_force);
    let middle = middles(readings.iter().filter_map(in_force))?;
    let common = middle.into_iter().min_by_key(|steady| steady.time.abs_diff(median))?;
    // Taking over each other's readings at every tick would add up the errors of their round trips.
    in_force(readings.first()?).filter(|own| own.matches(common.time)).or(Some(common))
}

impl Peers {
    /// The [stamp clock](stamps), for all that is compared with an entry's stamp. It may be far from the date.
    pub fn now(&self) -> Date {
        self.clock.2.now().unwrap_or_else(|| self.date())
    }

    /// Whether this node's stamp clock has passed every write that has failed.
    pub fn has_stamp_lease(&self) -> bool {
        self.clock.2.has_lease(self.runtime.time_suspended())
    }

    /// Whether the stamp clock of `site` is known to have reached `time`, for good.
    pub fn is_witnessed_by(&self, site: &Site, time: Date) -> bool {
        self.clock.2.is_witnessed_by(Some(site).filter(|site| *site != self.site()), time)
    }

    /// How long ago an entry got this stamp, at the least. The stamp clock may have jumped ahead since.
    pub fn age_of(&self, stamp: Stamp) -> Duration {
        self.now().min(if rule("jump_ages_no_entry") { self.date() } else { Date::MAX }).since(stamp.date())
    }

    /// The cluster's time.
    pub fn date(&self) -> Date {
        let state = self.clock.0.read();
        state.reading.now().wall + state.lift
    }

    /// The cluster's time without the jumps that [show no sleep](mod@sleep). Only its differences mean anything.
    pub fn date_without_false_jumps(&self) -> Date {
        let state = self.clock.0.read();
        state.false_jumps.taken_from(state.reading.now().wall + state.lift)
    }

    /// The times by which to judge a date. A node that has just started knows only its own clock, and waits for others.
    pub async fn heard_times(&self) -> Result<Times> {
        let began = Instant::now();
        while !self.clock.has_heard() && self.membership.sites().len() > 1 && rule("dates_wait_for_other_clocks") {
            if self.health.is_cut_off(false) || began.elapsed() > START_TIMEOUT {
                let silent = self.links().into_iter().filter(|link| !link.up);
                return Err(Error::NoQuorum { unreachable: silent.map(|link| link.site).collect() });
            }
            sleep(POLL_EVERY).await;
        }
        Ok(self.times())
    }

    pub fn times(&self) -> Times {
        self.clock.times()
    }

    pub fn adjust_clock(&self) {
        let (own, sites) = (self.runtime.wall_clock(), self.membership.sites());
        self.clock.adjust(own, self.runtime.oscillator(), sites.len());
        self.clock.2.note_suspension(self.runtime.time_suspended());
        self.clock.adjust_stamps((self.site(), own), sites);
        self.clock.2.note_own(self.id(), self.membership.largest_site());
    }

    /// The cluster's time, if it is fit to be confirmed.
    pub fn time_to_confirm(&self) -> Result<Date> {
        self.adjust_clock();
        if !self.clock.0.read().is_borne_out {
            return Err(Error::Refused("most sites' clocks must be heard, and agree; see `cobble doctor`".into()));
        }
        // The operator can have checked only this machine's clock.
        let median = self.times().median;
        if median.abs_diff(self.runtime.wall_clock()) >= JUMP && rule("confirmed_time_is_the_operators") {
            let why = "most sites' clocks differ from this machine's; correct those that are wrong first";
            return Err(Error::Refused(why.into()));
        }
        Ok(median)
    }

    /// The first date that this node could give, if it has started after a blackout. It waits until other sites have answered.
    pub async fn end_of_blackout(&self) -> Option<Date> {
        while !self.clock.has_heard() {
            sleep(crate::TICK).await;
        }
        self.clock.0.read().end_of_blackout
    }

    /// Has the calendar start again from a [time](Self::time_to_confirm), on an operator's word that it is right.
    pub fn confirm_time(&self, now: Date) {
        self.adjust_clock();
        self.clock.1.confirm(now);
        self.adjust_clock();
    }
}

#[cfg(test)]
mod tests;
