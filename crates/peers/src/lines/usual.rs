//! How many requests this node has in progress while one direction of the line has room, and how much of it members then
//! take. The ratio says how many fit, so [admission](super::admission) need not find that out by overflowing the line.

/// What is left of the sums after a tick, so they are of about three seconds. They count from the first on.
const KEPT: f64 = 0.97;
const FEWEST_TICKS: f64 = 10.0;
/// A line is full only with a short queue, and disks are slower then too.
const LONGER_WHEN_FULL: f64 = 1.15;

/// Decaying sums over the ticks without a long queue.
#[derive(Clone, Copy, Default)]
pub(super) struct Usual {
    ticks: f64,
    in_progress: f64,
    fill: f64,
}

/// Numbers of requests in progress.
#[derive(Clone, Copy)]
pub(super) struct Fit {
    pub usual: f64,
    pub full: f64,
}

impl Usual {
    /// `fill` is the share of the line that members take, those of all sites.
    pub(super) fn note(&mut self, in_progress: usize, fill: f64) {
        self.ticks = self.ticks * KEPT + 1.0;
        self.in_progress = self.in_progress * KEPT + in_progress as f64;
        self.fill = self.fill * KEPT + fill.min(1.0);
    }

    pub(super) fn fit(self) -> Option<Fit> {
        (self.ticks >= FEWEST_TICKS && self.fill > 0.0).then(|| Fit {
            usual: self.in_progress / self.ticks,
            full: self.in_progress / self.fill * LONGER_WHEN_FULL,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::VecDeque, time::Duration};

    use cobble_model::mutation::without;
    use futures::future::join_all;
    use parking_lot::Mutex;
    use tokio::time::{Instant, sleep};

    use super::super::{Admission, Reading, TICK};

    const TRIP: Duration = Duration::from_millis(160);
    const BUFFER: Duration = Duration::from_millis(100);
    /// In requests a second: what the uplink carries, and what is usually asked.
    const RATE: u32 = 500;
    const USUAL: u32 = 350;

    #[derive(Debug, Default)]
    struct Seen {
        lost: u32,
        refused: usize,
        blamed: [bool; 2],
    }

    /// After five usual seconds come three with `times` as many requests, and five with this reading of the downlink.
    async fn run(times: u32, downlink: Reading) -> Seen {
        let (admission, began, second) = (Admission::default(), Instant::now(), Duration::from_secs(1));
        let (free_at, this_tick, seen) = (Mutex::new(began), Mutex::new([0_u32; 2]), Mutex::new(Seen::default()));
        let queue = || *free_at.lock() - Instant::now();
        let downlink = || if (5..10).contains(&began.elapsed().as_secs()) { downlink } else { Reading::default() };
        let measure = async {
            let (mut on_their_way, mut sums) = (VecDeque::from([Reading::default(); 2]), [1.0, 0.0]);
            loop {
                sleep(TICK).await;
                let [sent, lost] = std::mem::take(&mut *this_tick.lock()).map(f64::from);
                sums = [sums[0] * 0.87 + sent, sums[1] * 0.87 + lost];
                on_their_way.push_back(Reading { queue: queue(), standing: queue(), loss: sums[1] / sums[0] });
                let fill = sent / TICK.as_secs_f64() / f64::from(RATE);
                admission.follow([on_their_way.pop_front().unwrap(), downlink()], [Some(fill), Some(0.7)], 4);
                seen.lock().blamed.iter_mut().zip(admission.waits_for()).for_each(|(ever, now)| *ever |= now);
            }
        };
        let cross = async || {
            while queue() > BUFFER {
                this_tick.lock().iter_mut().for_each(|count| *count += 1);
                seen.lock().lost += 1;
                sleep(TRIP + BUFFER).await;
            }
            let wait = queue();
            this_tick.lock()[0] += 1;
            *free_at.lock() = Instant::now() + wait + second / RATE;
            sleep(TRIP + wait + downlink().queue).await;
            Ok(())
        };
        let usual = (0..USUAL * 12).map(|number| second * number / USUAL);
        let more = (0..USUAL * 3 * (times - 1)).map(|number| second * 5 + second * number / (USUAL * (times - 1)));
        let request = async |due| {
            sleep(due).await;
            admission.small(cross()).await.is_err()
        };
        let refused = tokio::select! {
            biased;
            never = measure => never,
            refused = join_all(usual.chain(more).map(request)) => refused,
        };
        Seen { refused: refused.into_iter().filter(|&refused| refused).count(), ..seen.into_inner() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_at_the_door_and_not_on_the_line() {
        let seen = run(2, Reading::default()).await;
        assert!(seen.refused == 0 && seen.blamed == [true, false], "{seen:?}");
        let _without = without("burst_is_held_to_what_fits");
        let before = run(2, Reading::default()).await;
        assert!(seen.lost * 3 < before.lost, "{seen:?} and {before:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn members_keep_their_usual_part_of_a_downlink_that_other_sites_overflow() {
        let overflow = Reading { queue: BUFFER, standing: BUFFER, loss: 0.1 };
        let seen = run(1, overflow).await;
        assert!(seen.refused == 0 && seen.blamed[1], "{seen:?}");
        let _without = without("cut_leaves_what_is_usual");
        let before = run(1, overflow).await;
        assert!(before.refused > 0, "{before:?}");
    }
}
