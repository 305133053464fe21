//! What to expect of a link, judging by the round trips of its latest calls.

use std::time::Duration;

use tokio::time::Instant;

/// Assumed of a site that has never answered: the longest round trip that links are expected to have.
pub(super) const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Added to every expectation, for the scheduling of two busy machines.
pub(super) const SLACK: Duration = Duration::from_millis(15);
/// An answer is late after this whatever the pace. When a cut ends, everything that it held up arrives at once and
/// looks like a pace of many seconds, which must not be waited out if the link goes silent again.
const ALWAYS_LATE: Duration = Duration::from_secs(1);
/// A disk that takes this many times its mean is merely in a burst. A hedge would add a seek where all disks are busy.
const DISK_TAIL: u32 = 6;
/// Samples further apart than this say little about each other.
const SPARSE: Duration = Duration::from_millis(750);
/// The number of samples over which the least round trip follows a route that has become longer.
const ROUTE_SAMPLES: u32 = 256;

/// A smoothed round trip and its mean deviation, as TCP keeps them.
#[derive(Clone, Copy)]
pub(super) struct RttEstimate {
    pub smooth: Duration,
    spread: Duration,
    /// What the link takes when nothing is queued.
    pub least: Duration,
    pub at: Instant,
}

impl RttEstimate {
    pub(super) fn assumed(round_trip: Duration, now: Instant) -> Self {
        Self { smooth: round_trip, spread: Duration::ZERO, least: round_trip, at: now }
    }

    pub(super) fn after(earlier: Option<Self>, sample: Duration, now: Instant) -> Self {
        let afresh = Self { smooth: sample, spread: sample / 16, least: sample, at: now };
        let Some(Self { smooth, spread, least, at }) = earlier else { return afresh };
        // One lost packet must not spoil the estimate, but a queue that keeps growing must show within a few samples.
        let sample = sample.min(smooth * 2 + SLACK * 4);
        let least = sample.min(least + sample.saturating_sub(least).min(SLACK * 4) / ROUTE_SAMPLES);
        let is_sparse = now - at > SPARSE;
        // A link that looks slow gets few calls, so one of them must be enough to show that its queue has gone.
        if is_sparse && sample <= least + SLACK && smooth > sample + SLACK {
            return Self { least, ..afresh };
        }
        let weight = if is_sparse { 2 } else { 8 };
        let blend = |old: Duration, new: Duration| (old * (weight - 1) + new) / weight;
        Self { smooth: blend(smooth, sample), spread: blend(spread, sample.saturating_sub(smooth)), least, at: now }
    }

    pub(super) fn likely(self) -> Duration {
        self.smooth + self.spread * 2
    }

    pub(super) fn late(self) -> Duration {
        self.late_with(Self::assumed(Duration::ZERO, self.at))
    }

    /// For a call that also waits for `disk`, whose times have a far longer tail than a link's.
    pub(super) fn late_with(self, disk: Self) -> Duration {
        (self.smooth + disk.smooth * DISK_TAIL + (self.spread + disk.spread) * 4 + SLACK).min(ALWAYS_LATE)
    }

    pub(super) fn queue(self) -> Duration {
        self.smooth.saturating_sub(self.least)
    }

    pub(super) fn is_queued(self) -> bool {
        self.queue() > SLACK * 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rtt_after(samples: impl IntoIterator<Item = (u64, u64)>) -> RttEstimate {
        let start = Instant::now();
        let take = |rtt, (at, sample)| {
            Some(RttEstimate::after(rtt, Duration::from_millis(sample), start + Duration::from_millis(at)))
        };
        samples.into_iter().fold(None, take).unwrap()
    }

    #[test]
    fn one_prompt_answer_after_a_pause_ends_a_bad_spell() {
        let spell = || [(0, 100)].into_iter().chain((1..40).map(|n| (n * 10, 3000)));
        assert!(rtt_after(spell()).is_queued());
        assert!(rtt_after(spell().chain([(410, 100)])).is_queued());
        assert_eq!(rtt_after(spell().chain([(1400, 100)])).smooth, Duration::from_millis(100));
    }

    #[test]
    fn a_longer_route_is_not_taken_for_a_queue_for_ever() {
        assert!(!rtt_after([(0, 100)].into_iter().chain((1..1000).map(|n| (n * 10, 200)))).is_queued());
    }
}
