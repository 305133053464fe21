//! Finding the queue on one direction of this site's own line.
//!
//! A packet waits on two lines, its sender's and its receiver's. What the packets of most other sites have in common
//! cannot be one site's trouble, so it is taken for this site's. That takes two other sites to tell.
//!
//! Jitter delays most packets, and a queue delays them all. So a queue counts as long only if even the quickest met it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use cobble_host::net::Leg;
use cobble_model::Site;
use tokio::time::Instant;

/// How long a site's packets say something about this line.
const MEMORY: Duration = Duration::from_secs(2);
/// And about the queue that stands on it now.
const JUST_NOW: Duration = Duration::from_millis(250);
/// The quickest is looked for among this many packets of each site.
const SAMPLES: usize = 4;
const LOSS_HALF_LIFE: Duration = Duration::from_millis(500);
/// Loss is judged over at least this many packets, so that a few lost ones are no overflow.
const FEWEST_PACKETS: f64 = 64.0;

/// Transfers keep the queue below this, so more means that the line has too much that cannot slow down.
pub(super) const LONG_QUEUE: Duration = Duration::from_millis(30);
/// In both directions together.
const FULL_LINE: Duration = Duration::from_millis(60);
/// A queue alone is no overload: the home's other traffic makes one too, and requests still get through. It overflows
/// when it also loses packets. A router with a huge buffer loses none, and one without a buffer shows no queue.
const OVERFLOW_LOSS: f64 = 0.03;
const ENDLESS_QUEUE: Duration = Duration::from_millis(500);
const RUINOUS_LOSS: f64 = 0.25;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reading {
    pub queue: Duration,
    /// What even the quickest packets of every site have just met. Other sites' queues have no part in it.
    pub standing: Duration,
    /// A share of the packets.
    pub loss: f64,
}

impl Reading {
    pub(super) fn is_busy(self) -> bool {
        self.queue > LONG_QUEUE / 3 || self.overflows()
    }

    pub(super) fn is_long(self) -> bool {
        self.queue > LONG_QUEUE
    }

    pub(super) fn overflows(self) -> bool {
        (self.is_long() && self.loss > OVERFLOW_LOSS) || self.is_ruinous()
    }

    pub(super) fn is_ruinous(self) -> bool {
        self.is_endless() || self.loss > RUINOUS_LOSS
    }

    pub(super) fn is_endless(self) -> bool {
        self.queue > ENDLESS_QUEUE
    }

    pub(super) fn is_full([outward, inward]: [Self; 2]) -> bool {
        outward.queue + inward.queue > FULL_LINE || outward.overflows() || inward.overflows()
    }
}

#[derive(Default)]
struct SiteDelays {
    queue: Option<(Duration, Instant)>,
    /// The newest first.
    samples: VecDeque<(Duration, Instant)>,
    /// Decaying sums.
    packets: f64,
    lost: f64,
}

#[derive(Default)]
pub(super) struct Gauge(BTreeMap<Site, SiteDelays>);

impl Gauge {
    /// Takes what was measured with each node of another site.
    pub(super) fn note(&mut self, site: &Site, legs: impl Iterator<Item = Leg>, now: Instant) {
        let site = self.0.entry(site.clone()).or_default();
        let (mut sum, mut timed) = (Duration::ZERO, 0);
        for Leg { queue, packets, lost } in legs {
            (site.packets, site.lost) = (site.packets + f64::from(packets), site.lost + f64::from(lost));
            (sum, timed) = queue.map_or((sum, timed), |queue| (sum + queue, timed + 1));
            // Each is the quickest of its packets already.
            for queue in queue.into_iter().cycle().take((packets as usize).clamp(1, SAMPLES)) {
                site.samples.push_front((queue, now));
            }
        }
        site.samples.truncate(SAMPLES);
        site.queue = sum.checked_div(timed).map(|mean| (mean, now)).or(site.queue);
    }

    pub(super) fn forget_losses(&mut self) {
        self.0.values_mut().for_each(|site| site.lost = 0.0);
    }

    pub(super) fn read(&mut self, elapsed: Duration, now: Instant) -> Reading {
        let recent = |&(queue, at): &(Duration, Instant)| (now - at < MEMORY).then_some(queue);
        let typical = median(self.0.values().filter_map(|site| site.queue.as_ref().and_then(recent)));
        let quickest = median(self.0.values().filter_map(|site| site.samples.iter().filter_map(recent).min()));
        let latest = || self.0.values().filter_map(|site| site.queue.filter(|(_, at)| now - *at < JUST_NOW));
        let standing = latest().map(|(queue, _)| queue).min().filter(|_| latest().count() >= 2).unwrap_or_default();
        let worst = self.0.iter().max_by(|(_, a), (_, b)| a.lost.total_cmp(&b.lost)).map(|(name, _)| name.clone());
        let (mut packets, mut lost) = (0.0, 0.0);
        let kept = 0.5_f64.powf(elapsed.div_duration_f64(LOSS_HALF_LIFE));
        for (name, site) in &mut self.0 {
            if Some(name) != worst.as_ref() {
                (packets, lost) = (packets + site.packets, lost + site.lost);
            }
            (site.packets, site.lost) = (site.packets * kept, site.lost * kept);
        }
        let reading = |(typical, quickest): (Duration, Duration)| Reading {
            queue: typical.min(quickest.max(LONG_QUEUE)),
            standing,
            loss: lost / f64::max(packets, FEWEST_PACKETS),
        };
        typical.zip(quickest).map(reading).unwrap_or_default()
    }
}

/// The lower one, of at least two.
fn median(queues: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut queues: Vec<_> = queues.collect();
    queues.sort_unstable();
    (queues.len() >= 2).then(|| queues[(queues.len() - 1) / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each other site with its queue in milliseconds, and how many of 100 packets were lost.
    fn read(sites: &[(u64, u32)]) -> Reading {
        let (mut gauge, now) = (Gauge::default(), Instant::now());
        for (number, &(queue, lost)) in sites.iter().enumerate() {
            let leg = Leg { queue: Some(Duration::from_millis(queue)), packets: 100, lost };
            gauge.note(&Site(number.to_string().into()), [leg].into_iter(), now);
        }
        gauge.read(Duration::ZERO, now)
    }

    #[test]
    fn one_choked_site_is_not_taken_for_the_own_line() {
        for sites in [&[(400, 60)][..], &[(400, 60), (0, 0)], &[(400, 60), (1, 0), (2, 1)]] {
            assert!(!read(sites).is_long() && !read(sites).overflows(), "{sites:?}");
        }
    }

    #[test]
    fn jitter_is_no_long_queue() {
        let (mut gauge, now) = (Gauge::default(), Instant::now());
        for (number, millis) in [70, 20, 45, 60, 10, 75, 50, 65, 55, 40, 25, 70].into_iter().enumerate() {
            let leg = Leg { queue: Some(Duration::from_millis(millis)), packets: 1, lost: 0 };
            gauge.note(&Site((number / 4).to_string().into()), [leg].into_iter(), now);
        }
        let reading = gauge.read(Duration::ZERO, now);
        assert!(reading.is_busy() && !reading.is_long() && !Reading::is_full([reading; 2]));
    }

    #[test]
    fn a_line_overflows_when_it_is_both_queued_and_losing_or_far_gone_in_either() {
        let overflows = |each| read(&[each; 3]).overflows();
        assert_eq!([(100, 5), (800, 0), (0, 40)].map(overflows), [true; 3]);
        assert_eq!([(200, 1), (0, 10)].map(overflows), [false; 2]);
    }
}
