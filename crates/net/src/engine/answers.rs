//! The part of the site's cap that answers to clients get.
//!
//! They go into the same imaginary queue as packets between sites, but only while it is too short to slow those.
//! Downloads stop at a shorter queue than small answers do. So that days of repair shut no client out, each lane also
//! has a share of the cap whatever the queue. That is counted too, and the traffic between sites makes room for it.

use std::time::{Duration, Instant};

use cobble_host::uplink::Lane;

use super::{Engine, line::ALLOWANCE};
use crate::{chance, outbox::Outbox};

/// One grant is at most what the cap carries in this time, or one segment.
const PIECE: Duration = Duration::from_millis(10);

/// What a TCP packet carries, and its headers with those of IP and Ethernet.
const SEGMENT: usize = 1400;
const SEGMENT_HEADERS: usize = 66;

struct Policy {
    /// The queue up to which the lane takes all that it wants.
    free_below: Duration,
    /// Of the cap, for the whole site. Each node has an equal part of it, and may save up for this long.
    share: f64,
    savings: Duration,
}

impl Policy {
    fn of(lane: Lane) -> Self {
        match lane {
            Lane::Small => Self { free_below: ALLOWANCE - PIECE, share: 0.3, savings: Duration::from_secs(1) },
            Lane::Download => Self { free_below: 3 * PIECE, share: 0.1, savings: Duration::ZERO },
        }
    }
}

impl Engine {
    /// Counts as many of the `wanted` bytes as may leave for a client now, or says when to ask again.
    pub fn grant(&mut self, now: Instant, lane: Lane, wanted: usize, out: &mut Outbox) -> Result<usize, Instant> {
        let (line, policy) = (&mut self.line, Policy::of(lane));
        let Some(rate) = line.sending.bytes_per_second.map(|rate| rate.get() as f64) else { return Ok(wanted) };
        let piece = ((rate * PIECE.as_secs_f64()) as usize).max(SEGMENT);
        let bytes = wanted.min(piece);
        let on_the_line = bytes + bytes.div_ceil(SEGMENT) * SEGMENT_HEADERS;

        let excess = line.sending.backlog(now).saturating_sub(policy.free_below);
        if !excess.is_zero() {
            let spent_until = &mut line.shares_spent_until[lane as usize];
            let spent = spent_until.map_or(Duration::ZERO, |until| until - now);
            if spent > policy.savings {
                // By chance, or the site's nodes would all take a piece at the same moment, or always in one order.
                return Err(now + (excess + PIECE.mul_f64(chance::random())).min(spent - policy.savings));
            }
            let own_rate = rate * policy.share / (1 + line.neighbours.len()) as f64;
            *spent_until = Some(now + spent + Duration::from_secs_f64(on_the_line as f64 / own_rate));
        }

        line.sending.spend(now, on_the_line as u64);
        // Ten nodes that each filled the queue before they heard of the others would stop the traffic between sites.
        if line.sending.unreported >= piece as u64 {
            self.report_usage(now, out);
        } else {
            self.report_soon(now);
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use super::*;
    use crate::{Cap, engine::world::World};

    const RATE: usize = 625_000;
    const SECONDS: usize = 20;

    /// Lets `act` use a capped node in each millisecond.
    fn drive(mut act: impl FnMut(&mut Engine, Instant, usize)) {
        let (mut world, start) = (World::new(1, 0), Instant::now());
        let engine = &mut world.nodes[0].engine;
        engine.set_cap(Cap { send: NonZeroU64::new(RATE as u64), receive: None }, Vec::new());
        for tick in 0..SECONDS * 1000 {
            act(engine, start + Duration::from_millis(tick as u64), tick);
        }
    }

    /// Takes all that it can get, and returns that as a share of what the cap carries in the whole run.
    fn take_all(engine: &mut Engine, now: Instant, lane: Lane) -> f64 {
        let grants = std::iter::from_fn(|| engine.grant(now, lane, 64 << 10, &mut Outbox::default()).ok());
        grants.take(1000).sum::<usize>() as f64 / (RATE * SECONDS) as f64
    }

    #[test]
    fn answers_of_any_size_fill_the_cap_and_no_more() {
        for lanes in [&[Lane::Download][..], &[Lane::Small], &[Lane::Download, Lane::Small]] {
            let mut total = 0.0;
            drive(|engine, now, _| lanes.iter().for_each(|&lane| total += take_all(engine, now, lane)));
            assert!((0.9..1.0).contains(&total), "{total} for {lanes:?}");
        }
    }

    #[test]
    fn downloads_hold_up_neither_small_answers_nor_other_sites() {
        drive(|engine, now, tick| {
            take_all(engine, now, Lane::Download);
            assert!(engine.line.sending.backlog(now) < ALLOWANCE);
            if tick % 20 == 0 {
                assert_eq!(engine.grant(now, Lane::Small, 5000, &mut Outbox::default()), Ok(5000));
            }
        });
    }

    #[test]
    fn traffic_between_sites_leaves_downloads_only_their_share() {
        let mut downloads = 0.0;
        drive(|engine, now, _| {
            while engine.line.sending.backlog(now) < ALLOWANCE {
                engine.line.sending.spend(now, 1400);
            }
            downloads += take_all(engine, now, Lane::Download);
        });
        assert!((0.08..0.11).contains(&downloads), "{downloads}");
    }
}
