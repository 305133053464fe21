//! The one estimate of the link to each site.
//!
//! The transport times every packet, without the time that either node took over it. Everything that chooses among
//! peers, or sets a timeout, starts from what it has measured.

use std::time::Duration;

use cobble_host::net::{Congestion, Path};
use tokio::time::Instant;

/// Assumed of a site that has never answered: the longest round trip that links are expected to have.
pub(crate) const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(300);
/// A queue of up to this is noise, and so is the scheduling of two busy machines.
pub(crate) const SLACK: Duration = Duration::from_millis(15);
/// A measurement that comes this long after the last one replaces it.
const SPARSE: Duration = Duration::from_millis(750);
/// The number of measurements over which the least round trip follows a route that has become longer.
const ROUTE_SAMPLES: u32 = 256;
/// A site that has said nothing for this long is taken to have a free line.
const ANNOUNCEMENT_LIFE: Duration = Duration::from_secs(15);
/// Not every node of a saturated site says so at every moment.
const SATURATED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(crate) struct LinkEstimate {
    round_trip: Option<RoundTrip>,
    announced: Option<(Congestion, Instant)>,
    saturated_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct RoundTrip {
    smooth: Duration,
    /// What the link takes when nothing is queued.
    least: Duration,
    at: Instant,
}

impl RoundTrip {
    fn after(earlier: Option<Self>, sample: Duration, now: Instant) -> Self {
        let Some(Self { smooth, least, at }) = earlier else { return Self { smooth: sample, least: sample, at: now } };
        // When a cut ends, the packets that it held up look like a round trip of many seconds.
        let sample = sample.min(smooth * 2 + SLACK * 4);
        let least = sample.min(least + sample.saturating_sub(least).min(SLACK * 4) / ROUTE_SAMPLES);
        let has_cleared = now - at > SPARSE && sample <= least + SLACK;
        Self { smooth: if has_cleared { sample } else { (smooth + sample) / 2 }, least, at: now }
    }
}

impl LinkEstimate {
    /// Takes what was just measured with some nodes of the site.
    pub(crate) fn note(&mut self, paths: &[&Path], now: Instant) {
        let samples = || paths.iter().filter_map(|path| path.round_trip);
        if let Some(mean) = samples().sum::<Duration>().checked_div(samples().count() as u32) {
            self.round_trip = Some(RoundTrip::after(self.round_trip, mean, now));
        }
        let mean = |of: fn(&Congestion) -> u8| {
            let sum: usize = paths.iter().map(|path| usize::from(of(&path.congestion))).sum();
            ((sum + paths.len() / 2) / paths.len().max(1)) as u8
        };
        self.announced =
            Some((Congestion { up: mean(|it| it.up), down: mean(|it| it.down), is_saturated: false }, now));
        if paths.iter().any(|path| path.congestion.is_saturated) {
            self.saturated_at = Some(now);
        }
    }

    /// With its queues.
    pub(crate) fn round_trip(&self) -> Option<Duration> {
        self.round_trip.map(|it| it.smooth)
    }

    /// In a round trip, wherever on the way it is.
    pub(crate) fn queue(&self) -> Duration {
        self.round_trip.map_or(Duration::ZERO, |it| it.smooth.saturating_sub(it.least))
    }

    pub(crate) fn is_queued(&self) -> bool {
        self.queue() > SLACK * 2
    }

    /// On that site's line, by its own account.
    pub(crate) fn congestion(&self, now: Instant) -> Congestion {
        let announced = self.announced.filter(|&(_, at)| now - at < ANNOUNCEMENT_LIFE);
        let Some((announced, heard)) = announced else { return Congestion::default() };
        // A site that is spared is seldom heard, so only its own word ends that.
        Congestion { is_saturated: self.saturated_at.is_some_and(|at| heard - at < SATURATED_FOR), ..announced }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link_after(samples: impl IntoIterator<Item = (u64, u64)>) -> LinkEstimate {
        let (mut link, start) = (LinkEstimate::default(), Instant::now());
        for (at, sample) in samples {
            let path = Path { round_trip: Some(Duration::from_millis(sample)), ..Path::default() };
            link.note(&[&path], start + Duration::from_millis(at));
        }
        link
    }

    #[test]
    fn one_prompt_answer_after_a_pause_ends_a_bad_spell() {
        let spell = || [(0, 100)].into_iter().chain((1..40).map(|n| (n * 10, 3000)));
        assert!(link_after(spell()).is_queued());
        assert!(link_after(spell().chain([(410, 100)])).is_queued());
        assert_eq!(link_after(spell().chain([(1400, 100)])).round_trip(), Some(Duration::from_millis(100)));
    }

    #[test]
    fn a_saturated_site_stays_so_until_it_says_otherwise() {
        let (mut link, start) = (LinkEstimate::default(), Instant::now());
        let saturated = Path { congestion: Congestion { is_saturated: true, ..Default::default() }, ..Path::default() };
        link.note(&[&saturated], start);
        let later = start + SATURATED_FOR * 5;
        assert!(link.congestion(later).is_saturated && !link.congestion(start + ANNOUNCEMENT_LIFE).is_saturated);
        link.note(&[&Path::default()], later);
        assert!(!link.congestion(later).is_saturated);
    }

    #[test]
    fn a_longer_route_is_not_taken_for_a_queue_for_ever() {
        assert!(!link_after([(0, 100)].into_iter().chain((1..1000).map(|n| (n * 10, 200)))).is_queued());
    }
}
