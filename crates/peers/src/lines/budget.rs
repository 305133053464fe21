//! Sharing out one direction of this site's line: small calls first, then members' blocks, and then repair.
//!
//! The line's queue is in a router that knows no priorities. Small calls pass it quickly only if all else, from all of the
//! site's nodes, stays below what they leave. So the nodes report their loads to each other, and each works out the same
//! **budget** from those and the line's [capacity](super::capacity). Rates are in bytes a second.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{capacity::STANDING_QUEUE, gauge::Reading};

/// There is a budget while small calls take this share of the line. Below that, most of its load follows the queue by itself.
const LEAST_SMALL_SHARE: f64 = 0.15;
/// Beside less than this, a queue is of somebody else's making.
const LEAST_SMALL: f64 = 100e3;
/// Small calls come at random, and need room to spare. For them to wait over 15 ms only rarely, that is their share of
/// the line times the first of these, whatever its rate. The second is a part of their load, for swings and errors.
const ROOM_FOR_BURSTS: f64 = 500e3;
const ROOM_FOR_SWINGS: f64 = 0.15;
/// Of their load. A line of under 16 Mbit/s cannot spare what they need.
const MOST_FOR_BURSTS: f64 = 0.25;
/// Of what the line carries. Where that and members' load would fill more than the second, repair keeps as little as a fifth of it.
pub(super) const LEAST_REPAIR_SHARE: f64 = 0.1;
const FULLEST: f64 = 0.92;
/// Of what repair has, for [moves](super::moves). Late copies keep the rest. Moves come at a steady pace and have an end, so they
/// also get the room for bursts, up to [`FULLEST`].
const MOST_FOR_MOVES: f64 = 0.8;
/// For all long messages together: a share of the line, and 1 Mbit/s in case its capacity is underrated.
const LEAST_LONG_SHARE: f64 = 0.25;
const LEAST_LONG: f64 = 125e3;
/// Of that rate, for one of members' blocks on its way here. Nothing keeps a second from coming at the same time.
const SHARE_OF_A_BLOCK: f64 = 0.4;
/// Loads swing at random within a second, and a new rate shows on the line only after half of one. To follow every swing
/// would have repair at its fastest just when the next burst comes.
const EASING: Duration = Duration::from_secs(2);

/// What a node, or a whole site, has lately put on one direction of the line.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Load<T = f64> {
    pub small: T,
    pub blocks: T,
    pub repair: T,
}

impl<T> Load<T> {
    pub(super) fn map<U>(self, convert: impl Fn(T) -> U) -> Load<U> {
        Load { small: convert(self.small), blocks: convert(self.blocks), repair: convert(self.repair) }
    }
}

impl Load {
    pub(super) fn sum(loads: &[Self]) -> Self {
        let of = |part: fn(&Self) -> f64| loads.iter().map(part).sum();
        Self { small: of(|it| it.small), blocks: of(|it| it.blocks), repair: of(|it| it.repair) }
    }

    pub(super) fn total(self) -> f64 {
        self.small + self.blocks + self.repair
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    /// This node's rates: for members' blocks and repair together, and for repair alone.
    pub long: f64,
    pub repair: f64,
    /// The rate for one flow of members' blocks on a downlink.
    pub block: f64,
    /// And for moves.
    pub moves: f64,
    /// The share of the line that small calls and members' blocks take.
    pub members: f64,
    /// The share by which they leave repair less than its least. It is negative where there is room.
    pub excess: f64,
}

impl Budget {
    /// `loads` are those of the site's nodes that use the line, this one's first. So are the rates of `moves`, which are among the blocks.
    pub(super) fn of(capacity: f64, loads: &[Load], moves: Vec<f64>) -> Option<Self> {
        let (Load { small, blocks, .. }, moved) = (Load::sum(loads), moves.iter().sum::<f64>());
        let blocks = blocks - moved;
        let capacity = capacity.max(LEAST_SMALL);
        let room = small * (ROOM_FOR_SWINGS + (ROOM_FOR_BURSTS / capacity).min(MOST_FOR_BURSTS));
        let (members, for_repair) = (small + blocks, capacity - room - small - blocks);
        let least = (capacity - room).max(capacity / 2.0) * LEAST_REPAIR_SHARE;
        let assured = (capacity * FULLEST - members).clamp(least / 5.0, least);
        let shared = for_repair.max(assured);
        let kept_for_late_copies = shared * (1.0 - MOST_FOR_MOVES);
        let for_moves = shared.max(capacity * FULLEST - members) - kept_for_late_copies;
        // Members wait for their blocks, so those may use most of the room.
        let for_long = (capacity - room / 4.0 - small).max(capacity * LEAST_LONG_SHARE).max(LEAST_LONG);
        (small > LEAST_SMALL.max(capacity * LEAST_SMALL_SHARE)).then(|| Self {
            long: own_part(for_long, loads.iter().map(|load| load.blocks + load.repair).collect()),
            repair: own_part(
                (shared - moved).max(kept_for_late_copies),
                loads.iter().map(|load| load.repair).collect(),
            ),
            moves: own_part(for_moves, moves),
            block: for_long * SHARE_OF_A_BLOCK,
            members: members / capacity,
            excess: (least - for_repair) / capacity,
        })
    }

    /// With the rates that others keep to moved only part of the way from those of the `earlier` budget. Behind a queue they
    /// fall at once, but that of moves only if the line overflows. It would otherwise stay near the lowest of its swings.
    pub(super) fn eased(self, earlier: Option<Self>, reading: Reading, elapsed: Duration) -> Self {
        let ease = |rate: fn(Self) -> f64, falls: bool| {
            let from = rate(earlier.unwrap_or(self));
            let from = if falls { from.min(rate(self)) } else { from };
            from + (rate(self) - from) * elapsed.div_duration_f64(EASING).min(1.0)
        };
        let is_queued = reading.standing > STANDING_QUEUE;
        Self {
            repair: ease(|it| it.repair, is_queued),
            moves: ease(|it| it.moves, reading.overflows()),
            block: ease(|it| it.block, is_queued),
            ..self
        }
    }
}

/// How much of `rate` the first of the nodes may take, given what each uses. It has an equal part, and more of what the
/// others leave. It grows into that by steps, since others may be growing into it too.
fn own_part(rate: f64, mut used: Vec<f64>) -> f64 {
    let (nodes, unused) = (used.len() as f64, rate - used.iter().sum::<f64>());
    let next_step = used.swap_remove(0) + unused / nodes.sqrt();
    used.sort_by(|a, b| b.total_cmp(a));
    let mut left = rate;
    while let Some(&least) = used.last().filter(|&&least| least < left / (used.len() + 1) as f64) {
        left -= least;
        used.pop();
    }
    next_step.min(left / (used.len() + 1) as f64).max(rate / nodes)
}

#[test]
fn blocks_and_repair_are_promised_no_more_than_a_nearly_full_line_has_left() {
    let percent = |small: f64, blocks: f64| {
        let budget =
            Budget::of(10e6, &[Load { small: small * 1e5, blocks: blocks * 1e5, repair: 0.0 }], vec![0.0]).unwrap();
        [budget.long, budget.repair].map(|rate| (rate / 1e5).round())
    };
    assert_eq!(
        [percent(65.0, 15.0), percent(65.0, 23.0), percent(70.0, 25.0)],
        [[32.0, 9.0], [32.0, 4.0], [27.0, 2.0]]
    );
}

#[test]
fn a_node_grows_into_what_the_others_leave_and_gives_it_back() {
    let settled = |others: [f64; 3], from| (0..20).fold(from, |own, _| own_part(100.0, [&[own][..], &others].concat()));
    assert_eq!(own_part(100.0, vec![0.0; 4]), 50.0);
    assert_eq!(settled([0.0, 4.0, 6.0], 0.0).round(), 90.0);
    assert_eq!(settled([0.0, 10.0, 45.0], 90.0).round(), 45.0);
    assert_eq!(settled([60.0; 3], 90.0), 25.0);
}

#[test]
fn moves_have_the_room_for_bursts_and_most_of_what_the_whole_site_has_for_repair() {
    let budget = |own: f64, neighbours: &[f64]| {
        let moves = [&[own], neighbours].concat();
        let load = |node: usize| Load { small: 0.7e6, blocks: moves.get(node).copied().unwrap_or(0.0), repair: 1e6 };
        Budget::of(10e6, &std::array::from_fn::<_, 10, _>(load), moves.clone()).unwrap()
    };
    let (before, alone, beside) = (budget(0.0, &[]), budget(1.88e6, &[]), budget(0.94e6, &[0.94e6]));
    assert_eq!([before.repair, alone.repair, beside.repair].map(f64::round), [160e3, 32e3, 32e3]);
    assert_eq!([before.moves, alone.moves, beside.moves].map(f64::round), [1.88e6, 1.88e6, 0.94e6]);
    assert_eq!([alone.excess, alone.members], [before.excess, before.members]);
}

#[test]
fn a_burst_with_a_queue_cuts_the_rate_of_repair_at_once_and_that_of_moves_only_if_the_line_overflows() {
    let budget = |small| Budget::of(10e6, &[Load { small, ..Load::default() }], vec![0.0]).unwrap();
    let (usual, burst, queue) = (budget(6e6), budget(9e6), Duration::from_millis(100));
    let after = |loss| burst.eased(Some(usual), Reading { queue, standing: queue, loss }, EASING / 20);
    assert_eq!([after(0.0).repair, after(0.5).moves], [burst.repair, burst.moves]);
    assert!(after(0.0).moves > usual.moves * 0.9);
}
