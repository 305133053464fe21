//! Sharing out one direction of this site's line: small calls first, then members' blocks, and then repair.
//!
//! The line's queue is in a router that knows no priorities. Small calls pass it quickly only if all else, from all of the
//! site's nodes, stays below what they leave. So the nodes report their loads to each other, and each works out the same
//! **budget** from those and the line's [capacity](super::capacity). Rates are in bytes a second.

use serde::{Deserialize, Serialize};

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
/// Of what the line carries, however full it is.
pub(super) const LEAST_REPAIR_SHARE: f64 = 0.1;
/// For all long messages together: a share of the line, and 1 Mbit/s in case its capacity is underrated.
const LEAST_LONG_SHARE: f64 = 0.4;
const LEAST_LONG: f64 = 125e3;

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
    pub capacity: f64,
    /// This node's rates: for members' blocks and repair together, and for repair alone.
    pub long: f64,
    pub repair: f64,
    /// The share of the line that small calls and members' blocks take.
    pub members: f64,
    /// The share by which they leave repair less than its least. It is negative where there is room.
    pub excess: f64,
}

impl Budget {
    /// `loads` are those of the site's nodes that use the line, this one's first.
    pub(super) fn of(capacity: f64, loads: &[Load]) -> Option<Self> {
        let Load { small, blocks, .. } = Load::sum(loads);
        let capacity = capacity.max(LEAST_SMALL);
        let room = small * (ROOM_FOR_SWINGS + (ROOM_FOR_BURSTS / capacity).min(MOST_FOR_BURSTS));
        let (members, for_repair) = (small + blocks, capacity - room - small - blocks);
        let least = (capacity - room).max(capacity / 2.0) * LEAST_REPAIR_SHARE;
        // Members wait for their blocks, so those may use most of the room.
        let for_long = (capacity - room / 4.0 - small).max(capacity * LEAST_LONG_SHARE).max(LEAST_LONG);
        (small > LEAST_SMALL.max(capacity * LEAST_SMALL_SHARE)).then(|| Self {
            capacity,
            long: own_part(for_long, loads.iter().map(|load| load.blocks + load.repair).collect()),
            repair: own_part(for_repair.max(least), loads.iter().map(|load| load.repair).collect()),
            members: members / capacity,
            excess: (least - for_repair) / capacity,
        })
    }
}

/// How much of `rate` the first of the nodes may take, given what each uses. It has an equal part, and more of what the
/// others leave. It grows into that by steps, since others may be growing into it too.
pub(super) fn own_part(rate: f64, mut used: Vec<f64>) -> f64 {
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
fn a_node_grows_into_what_the_others_leave_and_gives_it_back() {
    let settled = |others: [f64; 3], from| (0..20).fold(from, |own, _| own_part(100.0, [&[own][..], &others].concat()));
    assert_eq!(own_part(100.0, vec![0.0; 4]), 50.0);
    assert_eq!(settled([0.0, 4.0, 6.0], 0.0).round(), 90.0);
    assert_eq!(settled([0.0, 10.0, 45.0], 90.0).round(), 45.0);
    assert_eq!(settled([60.0; 3], 90.0), 25.0);
}
