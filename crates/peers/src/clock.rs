//! The cluster's time: the median of the sites' clocks, so that one wrong clock refuses no request.
//!
//! No entry is safe or unsafe because of it. It dates objects, judges signatures, and keeps stamps near the truth.
//!
//! Most clocks can also jump at once, and nobody here can tell whether they broke or were set right. So beside the
//! median runs the **steady** time: what the clocks once agreed on, carried forward by monotonic clocks and passed on
//! in heartbeats. It follows the median's drift and not its jumps. For a day after one, both [`Times`] may be the true
//! one.

use std::{
    collections::BTreeMap,
    mem::replace,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use cobble_model::{Site, mutation::rule};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{Error, Peers, Result};

/// A reading older than this is from a site that has gone away.
const MAX_AGE: Duration = Duration::from_secs(120);

/// After a start, the sites that can answer have done so this long after the first.
const LAST_ANSWER: Duration = Duration::from_secs(2);
/// How long a request waits for other clocks after a start. It keeps a refusal within five seconds.
const HEARING: Duration = Duration::from_secs(4);
const LISTEN_EVERY: Duration = Duration::from_millis(20);

/// In microseconds: how close to the median a clock must be to agree with it.
const AGREEMENT: u64 = 1_000_000;
/// In microseconds: a difference from here on is a jump. It is well within the 15 minutes that a signature may be off.
const JUMP: u64 = 60_000_000;
/// In microseconds: how long the steady time outlives a jump. Then the clocks are taken to be right.
const DOUBT: u64 = 24 * 3600 * 1_000_000;

/// What the time may be, in microseconds since 1970. The two are the same unless most clocks have jumped.
#[derive(Clone, Copy, Debug)]
pub struct Times {
    pub median: u64,
    pub steady: u64,
    /// What most of the clocks in reach have passed.
    passed: u64,
}

impl Times {
    /// For removing what has grown old. That cannot be undone, so of two clocks that differ it waits for both.
    pub fn earliest(self) -> u64 {
        self.earlier().min(if rule("removal_waits_for_most_clocks") { self.passed } else { u64::MAX })
    }

    /// For reckoning when something is to run out.
    pub fn earlier(self) -> u64 {
        self.median.min(self.steady)
    }

    /// For refusing what has run out.
    pub fn later(self) -> u64 {
        self.median.max(self.steady)
    }
}

/// The clocks of one node, at one moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Clocks {
    wall: u64,
    steady: Option<Steady>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Steady {
    micros: u64,
    /// What it read when the median last bore it out.
    confirmed: u64,
    /// Whether it rests on one other site's word. Beside that word it must not count as a second.
    is_borrowed: bool,
}

impl Steady {
    fn is_in_force(&self) -> bool {
        self.micros.saturating_sub(self.confirmed) < DOUBT
    }

    fn is_near(self, other: Self) -> bool {
        self.micros.abs_diff(other.micros) < JUMP
    }
}

impl Clocks {
    fn after(self, span: Duration) -> Self {
        let on = |micros: u64| micros.saturating_add(span.as_micros() as u64);
        Self { wall: on(self.wall), steady: self.steady.map(|steady| Steady { micros: on(steady.micros), ..steady }) }
    }
}

/// Clocks that were read, carried forward by the monotonic clock.
#[derive(Clone, Copy)]
struct Reading {
    clocks: Clocks,
    at: Instant,
}

impl Reading {
    fn new(clocks: Clocks) -> Self {
        Self { clocks, at: Instant::now() }
    }

    fn now(self) -> Clocks {
        self.clocks.after(self.at.elapsed())
    }
}

#[derive(Clone, Copy)]
struct Verdict {
    /// Its wall clock is the median.
    reading: Reading,
    /// In microseconds: a jump that has lost its majority only because a site went away. It may have set the clocks
    /// right, so [`Times`] still show it. Nothing else heeds it, since nobody can correct an absent clock.
    orphaned_jump: i64,
    /// In microseconds: how far the median is ahead of the lower one of two middle clocks.
    disputed: u64,
}

pub struct ClusterClock {
    verdict: RwLock<Verdict>,
    agreed: AtomicBool,
    /// Whether the median has gainsaid the steady time since most clocks last agreed with it.
    has_jumped: AtomicBool,
    /// Whether enough others have been heard since the start that the own clock is not all there is to go by.
    heard: AtomicBool,
    first_answer: OnceLock<Instant>,
    setbacks: AtomicU64,
    sites: Mutex<BTreeMap<Site, Reading>>,
}

impl ClusterClock {
    pub(crate) fn new(own: u64) -> Self {
        let verdict = RwLock::new(Verdict {
            reading: Reading::new(Clocks { wall: own, steady: None }),
            orphaned_jump: 0,
            disputed: 0,
        });
        let [agreed, has_jumped, heard] = Default::default();
        Self {
            verdict,
            agreed,
            has_jumped,
            heard,
            first_answer: OnceLock::new(),
            setbacks: AtomicU64::new(0),
            sites: Mutex::default(),
        }
    }

    /// What a node whose wall clock reads `own` tells the others.
    pub fn show(&self, own: u64) -> Clocks {
        Clocks { wall: own, ..self.verdict.read().reading.now() }
    }

    pub fn observe(&self, site: Site, clocks: Clocks, round_trip: Duration) {
        self.first_answer.get_or_init(Instant::now);
        self.sites.lock().insert(site, Reading::new(clocks.after(round_trip / 2)));
    }

    /// `all_sites` counts those not heard too.
    pub(super) fn adjust(&self, own: u64, all_sites: usize) {
        let mut sites = self.sites.lock();
        let has_jumped = self.has_jumped.load(Ordering::Relaxed) && rule("absence_undoes_no_jump");
        let life = if has_jumped { Duration::from_micros(DOUBT) } else { MAX_AGE };
        sites.retain(|_, reading| reading.at.elapsed() < life);
        let fresh = sites.values().filter(|reading| reading.at.elapsed() < MAX_AGE && rule("median_clock"));
        let readings: Vec<Clocks> = [self.show(own)].into_iter().chain(fresh.map(|reading| reading.now())).collect();
        let mut walls: Vec<u64> = readings.iter().map(|clocks| clocks.wall).collect();
        let [low, high] = middles(&mut walls).unwrap_or([own; 2]);
        let median = self.break_tie(readings[0], [low, high]);
        let agreeing = walls.iter().filter(|wall| wall.abs_diff(median) < AGREEMENT).count();
        let is_most_of = |count: usize| agreeing >= 2 && agreeing * 2 > count;
        self.agreed.store(is_most_of(walls.len()), Ordering::Relaxed);

        // The first to answer may have just started too, and the last may have a steady time.
        let has_all = self.first_answer.get().is_some_and(|at| walls.len() >= all_sites || at.elapsed() > LAST_ANSWER);
        let carried = carried(&readings, median).filter(|_| rule("steady_time"));
        let may_begin =
            has_all && is_most_of(if rule("steady_time_begins_with_most_sites") { all_sites } else { walls.len() });
        let is_borne_out = carried.map_or(may_begin, |steady| steady.micros.abs_diff(median) < JUMP);
        let afresh = Steady { micros: median, confirmed: median, is_borrowed: false };
        let steady = if is_borne_out { Some(afresh) } else { carried };
        let with_absent = sites.values().map(|reading| reading.now().wall).chain([own]);
        let orphaned_jump = if is_borne_out && has_jumped { jump_of_most(with_absent, median).unwrap_or(0) } else { 0 };
        let reading = Reading::new(Clocks { wall: median, steady });
        let verdict = Verdict { reading, orphaned_jump, disputed: median - low };
        let before = replace(&mut *self.verdict.write(), verdict).reading.now();
        // A node that has just started learns from the steady time where the median has been.
        let learned = steady.filter(|_| before.steady.is_none()).map_or(0, |steady| steady.micros);
        if before.wall.max(learned).saturating_sub(median) >= JUMP {
            self.setbacks.fetch_add(1, Ordering::Release);
        }
        let is_gainsaid = carried.is_some() && !is_borne_out;
        if is_gainsaid || self.is_agreed() {
            self.has_jumped.store(is_gainsaid, Ordering::Relaxed);
        }
        // At a start the median of two readings is the own one. If the steady time gainsays it, the next site may
        // settle that.
        self.heard.fetch_or(is_borne_out || has_all, Ordering::Release);
    }

    /// Of two middle readings, takes the one nearer to the own clock, unless the own steady time bears out only the
    /// other. That could revive what has run out if the steady time were wrong, so it has no say once the median has
    /// gainsaid it.
    fn break_tie(&self, own: Clocks, [low, high]: [u64; 2]) -> u64 {
        let nearer = own.wall.clamp(low, high);
        let has_a_say = |steady: &Steady| {
            steady.is_in_force()
                && !(self.has_jumped.load(Ordering::Relaxed) && rule("tie_undoes_no_jump"))
                && rule("steady_time_breaks_a_tie")
        };
        let borne_out =
            |steady: Steady| [nearer, low, high].into_iter().find(|wall| wall.abs_diff(steady.micros) < JUMP);
        own.steady.filter(has_a_say).and_then(borne_out).unwrap_or(nearer)
    }

    fn times(&self) -> Times {
        let Verdict { reading, orphaned_jump, disputed } = *self.verdict.read();
        let Clocks { wall, steady } = reading.now();
        Times {
            median: wall.saturating_add_signed(orphaned_jump),
            steady: steady.map_or(wall, |steady| steady.micros),
            passed: wall - disputed,
        }
    }

    pub fn has_heard(&self) -> bool {
        self.heard.load(Ordering::Acquire)
    }

    /// How often the cluster's time has jumped back.
    pub fn setbacks(&self) -> u64 {
        self.setbacks.load(Ordering::Acquire)
    }

    /// Whether most clocks, and at least two, bear out the cluster's time.
    pub fn is_agreed(&self) -> bool {
        self.agreed.load(Ordering::Relaxed)
    }
}

/// The lower and the upper middle value, which are the same of an odd number.
fn middles<T: Copy + Ord>(values: &mut [T]) -> Option<[T; 2]> {
    values.sort_unstable();
    Some([values[values.len().checked_sub(1)? / 2], values[values.len() / 2]])
}

/// How far most of `walls` are ahead of `median`, or behind it, if that is a jump.
fn jump_of_most(walls: impl Iterator<Item = u64>, median: u64) -> Option<i64> {
    let [low, high] = middles(&mut walls.collect::<Vec<_>>())?;
    median.clamp(low, high).checked_signed_diff(median).filter(|jump| jump.unsigned_abs() >= JUMP)
}

/// The steady time that most of those who have one carry. A node that has restarted learns it again this way, and one
/// whose monotonic clock stood still, in a suspended machine, is outvoted. A node's own reading comes first.
fn carried(readings: &[Clocks], median: u64) -> Option<Steady> {
    let in_force = |clocks: &Clocks| clocks.steady.filter(Steady::is_in_force);
    let (firm, borrowed): (Vec<_>, Vec<_>) = readings.iter().filter_map(in_force).partition(|it| !it.is_borrowed);
    let mut all = if firm.is_empty() { borrowed } else { firm };
    let common = middles(&mut all)?.into_iter().min_by_key(|steady| steady.micros.abs_diff(median))?;
    // Taking over each other's readings at every tick would add up the errors of their round trips.
    let own = in_force(readings.first()?).filter(|own| own.is_near(common));
    let has_two_words = all.iter().filter(|it| !it.is_borrowed && it.is_near(common)).count() >= 2;
    Some(Steady { is_borrowed: !has_two_words && own.is_none_or(|own| own.is_borrowed), ..own.unwrap_or(common) })
}

impl Peers {
    /// The cluster's time, in microseconds since 1970.
    pub fn now(&self) -> u64 {
        self.clock.verdict.read().reading.now().wall
    }

    /// For judging a date. A node that has just started knows only its own clock, and first waits to hear others.
    pub async fn heard_times(&self) -> Result<Times> {
        let began = Instant::now();
        while !self.clock.has_heard() && self.membership.sites().len() > 1 && rule("dates_wait_for_other_clocks") {
            if self.health.is_cut_off(false) || began.elapsed() > HEARING {
                let silent = self.links().into_iter().filter(|link| !link.up);
                return Err(Error::NoQuorum { unreachable: silent.map(|link| link.site).collect() });
            }
            sleep(LISTEN_EVERY).await;
        }
        Ok(self.times())
    }

    pub fn times(&self) -> Times {
        self.clock.times()
    }

    pub fn adjust_clock(&self) {
        self.clock.adjust(self.runtime.wall_clock(), self.membership.sites().len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn clocks_that_have_jumped_are_believed_after_a_day() {
        const HOUR: u64 = DOUBT / 24;
        let nodes = ["lyon", "gent", "porto"].map(|site| (Site(site.into()), ClusterClock::new(0)));
        for hour in 0..30 {
            let wall = (hour + if hour < 3 { 0 } else { 100 }) * HOUR;
            for (own, clock) in &nodes {
                for (site, other) in nodes.iter().filter(|(site, _)| site != own) {
                    clock.observe(site.clone(), other.show(wall), Duration::ZERO);
                }
                clock.adjust(wall, nodes.len());
                let steady = clock.show(wall).steady.map(|steady| steady.micros);
                assert_eq!(steady, Some(if hour < 2 + 24 { hour * HOUR } else { wall }), "in hour {hour}");
            }
            tokio::time::advance(Duration::from_micros(HOUR)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_wrong_clock_of_a_lost_site_expires_no_object_early_and_is_forgotten_after_a_day() {
        const MINUTE: u64 = 60_000_000;
        let nodes = ["right", "wrong", "lost"].map(|site| (Site(site.into()), ClusterClock::new(0)));
        for minute in 0..30 * 60 {
            let (truth, jump) = (minute * MINUTE, if minute < 5 { 0 } else { 365 * DOUBT });
            let wall = |site: &Site| if *site == nodes[0].0 { truth } else { truth + jump };
            let present = &nodes[..if minute < 10 { 3 } else { 2 }];
            for (own, clock) in present {
                for (site, other) in present.iter().filter(|(site, _)| site != own) {
                    clock.observe(site.clone(), other.show(wall(site)), Duration::ZERO);
                }
                clock.adjust(wall(own), nodes.len());
                assert_eq!(clock.times().earliest(), truth, "in minute {minute}");
            }
            let later = if minute < 9 + 24 * 60 { truth + jump } else { truth };
            assert_eq!(nodes[0].1.times().later(), later, "in minute {minute}");
            tokio::time::advance(Duration::from_micros(MINUTE)).await;
        }
    }

    #[test]
    fn a_node_that_was_suspended_takes_the_others_steady_time_and_gives_them_none() {
        let at = |hours: u64| {
            let micros = hours * 3600 * 1_000_000;
            Clocks { wall: micros, steady: Some(Steady { micros, confirmed: micros, is_borrowed: false }) }
        };
        let (asleep, awake) = (at(1), at(5));
        for readings in [&[asleep, awake, awake][..], &[asleep, awake], &[awake, asleep]] {
            assert_eq!(carried(readings, awake.wall).map(|steady| steady.micros), Some(awake.wall));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_restart_does_not_give_one_wrong_steady_time_a_second_vote() {
        const HOUR: u64 = DOUBT / 24;
        let (now, z) = (100 * HOUR, |name: &str| Site(name.into()));
        let wrong =
            Clocks { wall: now, steady: Some(Steady { micros: 95 * HOUR, confirmed: 95 * HOUR, is_borrowed: false }) };
        let (right, restarted) = (ClusterClock::new(now), ClusterClock::new(now));
        right.observe(z("restarted"), restarted.show(now), Duration::ZERO);
        tokio::time::advance(LAST_ANSWER * 2).await;
        let now = now + 2 * LAST_ANSWER.as_micros() as u64;
        right.adjust(now, 3);
        assert_eq!(right.show(now).steady.unwrap().micros, now);
        restarted.observe(z("wrong"), wrong, Duration::ZERO);
        restarted.adjust(now, 3);
        for _ in 0..5 {
            restarted.observe(z("right"), right.show(now), Duration::ZERO);
            restarted.adjust(now, 3);
            right.observe(z("wrong"), wrong, Duration::ZERO);
            right.observe(z("restarted"), restarted.show(now), Duration::ZERO);
            right.adjust(now, 3);
        }
        assert_eq!([&right, &restarted].map(|it| it.show(now).steady.unwrap().micros / HOUR), [100, 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn restarts_together_or_in_turn_keep_the_steady_time() {
        let (truth, jumped) = (DOUBT, 9 * DOUBT);
        let survivor =
            Clocks { wall: jumped, steady: Some(Steady { micros: truth, confirmed: truth, is_borrowed: false }) };
        let hear = |clock: &ClusterClock, site: &str, clocks| {
            clock.observe(Site(site.into()), clocks, Duration::ZERO);
            clock.adjust(jumped, 3);
            clock.has_heard().then(|| clock.show(jumped).steady.map(|steady| steady.micros))
        };
        let [first, second] = [jumped; 2].map(ClusterClock::new);
        assert_eq!(hear(&first, "second", second.show(jumped)), None);
        assert_eq!(hear(&first, "survivor", survivor), Some(Some(truth)));
        assert_eq!(hear(&second, "first", first.show(jumped)), None);
        tokio::time::advance(LAST_ANSWER * 2).await;
        second.adjust(jumped, 3);
        assert!(second.has_heard() && second.show(jumped).steady.is_some_and(|it| it.micros - truth < JUMP));
    }

    #[tokio::test(start_paused = true)]
    async fn one_other_site_is_enough_to_go_by_once_the_rest_have_had_their_time() {
        let clock = ClusterClock::new(0);
        clock.adjust(0, 1);
        clock.observe(Site("other".into()), Clocks { wall: 0, steady: None }, Duration::ZERO);
        clock.adjust(0, 4);
        assert!(!clock.has_heard());
        tokio::time::advance(LAST_ANSWER * 2).await;
        clock.adjust(0, 4);
        assert!(clock.has_heard());
    }
}
