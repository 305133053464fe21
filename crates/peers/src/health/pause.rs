//! Noticing that this node itself was not running: it was stopped, suspended or swapped out.
//!
//! Its calls may not have left meanwhile, and it read no answer. So that silence says nothing about any peer, and the
//! time does not count against any call.

use std::time::Duration;

use cobble_model::mutation::rule;
use parking_lot::MutexGuard;
use tokio::time::Instant;

use super::{Health, Tracks};

/// The longest that a running node goes without calling [`Health::note_running`].
pub const TICK: Duration = Duration::from_millis(500);
/// A tick that is this late shows a pause.
const OVERSLEPT: Duration = Duration::from_secs(1);
/// A call is excused only so many, or a node that always runs late would never give one up.
const MAX_PAUSES: usize = 2;

#[derive(Default)]
pub(super) struct Pauses {
    last_tick: Option<Instant>,
    /// When the latest ones ended, the newest first.
    ends: [Option<Instant>; MAX_PAUSES + 1],
}

impl Tracks {
    /// Whichever task wakes first after a pause notices it, so none of them has to wait for the next tick.
    fn notice_pause(&mut self, now: Instant) {
        if self.pauses.last_tick.is_none_or(|last| now <= last + TICK + OVERSLEPT) {
            return;
        }
        self.pauses.ends.rotate_right(1);
        (self.pauses.ends[0], self.pauses.last_tick) = (Some(now), Some(now));
        if rule("own_freeze_is_no_silence") {
            self.sites.iter_mut().for_each(|site| site.track.unanswered_since = None);
            self.nodes.values_mut().for_each(|(track, _)| track.unanswered_since = None);
        }
    }
}

impl Health {
    /// The tracks and the time. Whatever judges a silence takes them from here, so that it never counts a pause.
    pub(super) fn tracks(&self) -> (MutexGuard<'_, Tracks>, Instant) {
        let (mut tracks, now) = (self.0.lock(), Instant::now());
        tracks.notice_pause(now);
        (tracks, now)
    }

    pub fn note_running(&self) {
        let (mut tracks, now) = self.tracks();
        tracks.pauses.last_tick = Some(now);
    }

    /// The time from which to reckon the timeouts of a call that was made at `asked`.
    pub fn running_since(&self, asked: Instant) -> Instant {
        let (tracks, _) = self.tracks();
        let [newest, .., one_too_many] = tracks.pauses.ends;
        let is_excused = one_too_many < Some(asked) && rule("own_pause_is_no_silence");
        newest.filter(|_| is_excused).map_or(asked, |end| end.max(asked))
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_is_excused_two_pauses_and_no_ordinary_tick() {
    let (health, asked) = (Health::new("own".into()), Instant::now());
    let excused_after = async |gap| {
        health.note_running();
        tokio::time::advance(gap).await;
        health.running_since(asked) - asked
    };
    let minute = Duration::from_secs(60);
    assert_eq!(excused_after(TICK + OVERSLEPT).await, Duration::ZERO);
    assert_eq!(excused_after(minute).await, asked.elapsed());
    assert_eq!(excused_after(minute).await, asked.elapsed());
    assert_eq!(excused_after(minute).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn no_site_looks_away_to_a_task_that_wakes_before_the_tick() {
    let nodes @ [first, _] = [1, 2].map(|number| cobble_model::NodeId([number; 32]));
    let site = |node: cobble_model::NodeId| cobble_model::Site(node.to_string().into());
    let looks: [&dyn Fn(&Health) -> bool; 5] = [
        &|health| !health.status(first).is_up(),
        &|health| !health.link(site(first)).up,
        &|health| health.is_silent(&site(first)),
        &|health| health.is_cut_off(true),
        &|health| (0..2).any(|_| health.refuses_at_once()),
    ];
    for (index, looks_away) in looks.into_iter().enumerate() {
        let health = Health::new("own".into());
        health.note_running();
        for node in nodes {
            health.place(node, &site(node));
            health.answered(node, None);
            health.asking(node, Instant::now());
        }
        tokio::time::advance(Duration::from_secs(40)).await;
        nodes.into_iter().for_each(|node| _ = health.missed(node));
        assert!(!looks_away(&health), "look {index}");
    }
}
