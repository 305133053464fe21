//! How far a shrinking backlog has come, and when it should end, from looking at it now and then.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use crate::api::Work;

/// With less than this to go by, a pace is noise.
const MIN_OBSERVATION: Duration = Duration::from_secs(2);

/// Something that is left to do.
pub struct Backlog {
    pub title: String,
    pub amount: u64,
    /// The amount with its unit.
    pub in_words: String,
    /// What the slowest of the nodes that it waits for says, in seconds. The others' pace would hide that one's.
    pub slowest_node: Option<u64>,
}

/// For each backlog, the most that was seen left, and when.
#[derive(Default)]
pub struct Progress(BTreeMap<String, (u64, Instant)>);

impl Progress {
    pub fn observe(&mut self, mut backlogs: Vec<Backlog>, now: Instant) -> Vec<Work> {
        backlogs.retain(|backlog| backlog.amount > 0);
        self.0.retain(|title, _| backlogs.iter().any(|backlog| backlog.title == *title));
        let work = |Backlog { title, amount, in_words, slowest_node }| {
            let peak = self.0.entry(title.clone()).or_insert((amount, now));
            if amount > peak.0 {
                *peak = (amount, now);
            }
            let (finished, elapsed) = ((peak.0 - amount) as f64, now - peak.1);
            let seconds_left = (finished > 0.0 && elapsed >= MIN_OBSERVATION)
                .then(|| (elapsed.as_secs_f64() * amount as f64 / finished) as u64)
                .max(slowest_node);
            Work { title, left: in_words, done: finished / peak.0 as f64, seconds_left }
        };
        backlogs.into_iter().map(work).collect()
    }
}

#[test]
fn the_pace_so_far_gives_the_time_left_and_a_new_backlog_starts_afresh() {
    let (mut progress, start) = (Progress::default(), Instant::now());
    let mut at = |seconds, amount| {
        let backlog = Backlog { title: "move".into(), amount, in_words: String::new(), slowest_node: None };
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
    let backlog = |amount| Backlog { title: "move".into(), amount, in_words: String::new(), slowest_node: Some(171) };
    progress.observe(vec![backlog(400)], start);
    assert_eq!(progress.observe(vec![backlog(200)], start + Duration::from_secs(12))[0].seconds_left, Some(171));
}
