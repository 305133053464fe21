//! How far a shrinking backlog has come, and when it should end, from looking at it now and then.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use crate::api::Work;

/// With less than this to go by, a pace is noise.
const MIN_OBSERVATION: Duration = Duration::from_secs(2);

/// Something that is left to do.
#[derive(Clone, Default)]
pub struct Backlog {
    pub title: String,
    pub amount: u64,
    /// The amount with its unit.
    pub in_words: String,
    /// What the slowest of the nodes that it waits for says, in seconds. The others' pace would hide that one's.
    pub slowest_node: Option<u64>,
    /// Parts of the amount that each go at their own pace, by name. It ends with the slowest.
    pub parts: BTreeMap<String, u64>,
}

/// The most that was seen left, and when.
#[derive(Clone, Copy)]
struct Peak(u64, Instant);

impl Peak {
    /// Takes the `amount` that is left now, and returns how much is finished.
    fn follow(&mut self, amount: u64, now: Instant) -> u64 {
        if amount > self.0 {
            *self = Self(amount, now);
        }
        self.0 - amount
    }

    fn seconds_left(self, amount: u64, finished: u64, now: Instant) -> Option<u64> {
        let seconds = (now - self.1).as_secs_f64() * amount as f64 / finished as f64;
        (finished > 0 && now - self.1 >= MIN_OBSERVATION).then_some(seconds as u64)
    }
}

/// For each backlog, and for each of its parts.
#[derive(Default)]
pub struct Progress(BTreeMap<String, (Peak, BTreeMap<String, Peak>)>);

impl Progress {
    pub fn observe(&mut self, mut backlogs: Vec<Backlog>, now: Instant) -> Vec<Work> {
        backlogs.retain(|backlog| backlog.amount > 0);
        self.0.retain(|title, _| backlogs.iter().any(|backlog| backlog.title == *title));
        let work = |Backlog { title, amount, in_words, slowest_node, parts }| {
            let (peak, peaks) = self.0.entry(title.clone()).or_insert((Peak(amount, now), BTreeMap::new()));
            let finished = peak.follow(amount, now);
            peaks.retain(|name, _| parts.contains_key(name));
            let of_part = |(name, amount)| {
                let peak = peaks.entry(name).or_insert(Peak(amount, now));
                // One that has finished nothing takes at least as long as if it just had.
                let finished = peak.follow(amount, now).max(1);
                peak.seconds_left(amount, finished, now)
            };
            let slowest_part = parts.into_iter().filter_map(of_part).max().unwrap_or(0);
            let seconds_left =
                peak.seconds_left(amount, finished, now).map(|it| it.max(slowest_part)).max(slowest_node);
            Work { title, left: in_words, done: finished as f64 / peak.0 as f64, seconds_left }
        };
        backlogs.into_iter().map(work).collect()
    }
}

#[test]
fn the_pace_so_far_gives_the_time_left_and_a_new_backlog_starts_afresh() {
    let (mut progress, start) = (Progress::default(), Instant::now());
    let mut at = |seconds, amount| {
        let backlog = Backlog { title: "move".into(), amount, ..Backlog::default() };
        progress
            .observe(vec![backlog], start + Duration::from_secs(seconds))
            .pop()
            .map(|work| (work.done, work.seconds_left))
    };
    assert_eq!(at(0, 400), Some((0.0, None)));
    assert_eq!(at(60, 300), Some((0.25, Some(180))));
    assert_eq!(at(240, 0), None);
    assert_eq!(at(900, 10), Some((0.0, None)));
}

#[test]
fn a_quick_start_does_not_hide_the_slowest_node() {
    let (mut progress, start) = (Progress::default(), Instant::now());
    let backlog = |amount| Backlog { title: "move".into(), amount, slowest_node: Some(171), ..Backlog::default() };
    progress.observe(vec![backlog(400)], start);
    assert_eq!(progress.observe(vec![backlog(200)], start + Duration::from_secs(12))[0].seconds_left, Some(171));
}

#[test]
fn nor_the_site_whose_line_is_slowest() {
    let (mut progress, start) = (Progress::default(), Instant::now());
    let mut at = |seconds, amount, lyon, porto| {
        let parts = [("lyon".into(), lyon), ("porto".into(), porto)].into();
        let backlog = Backlog { title: "move".into(), amount, parts, ..Backlog::default() };
        progress.observe(vec![backlog], start + Duration::from_secs(seconds))[0].seconds_left
    };
    assert_eq!(at(0, 400, 100, 100), None);
    assert_eq!(at(60, 200, 50, 90), Some(540));
    assert_eq!(at(120, 80, 0, 80), Some(480));
}
