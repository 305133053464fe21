//! Holding other sites' long messages to what this site's downlink has room for.
//!
//! A window reacts to a queue after a round trip, and by then most blocks and pages have arrived. A few of them from wide
//! lines overflow a thin one that small calls half fill. So a node whose downlink has a budget names a **limit** for one
//! flow in every ack. The sender spaces its fragments by that, and starts at the last limit that it has heard from the site.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use cobble_host::{Class, net::Inflow};
use cobble_model::NodeId;

use super::PACKET;

/// A source shares repair's rate for this many gaps between its fragments after the last one, and at least this long.
const GAPS_UNTIL_IDLE: f64 = 2.0;
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
/// Many sources together may send this much more than repair's rate, since some cannot fill their shares.
const OVERBOOKING: f64 = 0.3;
/// How long a limit holds in its own session, and for the other sessions with that site.
pub(super) const OWN_LIFE: Duration = Duration::from_secs(2);
pub(super) const SITE_LIFE: Duration = Duration::from_secs(30);

/// For one flow of members' blocks and for one of repair, in kilobytes a second.
#[derive(Clone, Copy, Debug)]
pub struct Limit([u16; 2]);

impl Limit {
    pub fn to_bytes(self) -> [u8; 4] {
        let [[a, b], [c, d]] = self.0.map(u16::to_be_bytes);
        [a, b, c, d]
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let &[a, b, c, d] = bytes.first_chunk()?;
        Some(Self([[a, b], [c, d]].map(u16::from_be_bytes)))
    }

    /// The time between two fragments. Small calls have no limit.
    pub(super) fn gap(self, class: Class) -> Duration {
        let kilobytes = match class {
            Class::Request => return Duration::ZERO,
            Class::Bulk => self.0[0],
            Class::Repair => self.0[1],
        };
        super::pacer::time_of_a_packet(f64::from(kilobytes) * 1e3)
    }
}

cobble_model::fixture!("limit after an ack", bytes { Limit([0x0102, 0x0304]).to_bytes().to_vec() });

#[derive(Default)]
pub struct Downlink {
    pub inflow: Option<Inflow>,
    /// Until when each node counts as a source of repair.
    sources: BTreeMap<NodeId, Instant>,
}

impl Downlink {
    /// For an ack to `peer`, which answers fragments of repair if `has_repair`.
    pub(super) fn limit(&mut self, now: Instant, peer: NodeId, has_repair: bool) -> Option<Limit> {
        let Inflow { block, repair } = self.inflow?;
        self.sources.retain(|_, until| *until > now);
        let others = self.sources.len() - usize::from(self.sources.contains_key(&peer));
        let share = repair * (1.0 + OVERBOOKING) / (1.0 + OVERBOOKING + others as f64);
        if has_repair {
            let pause = Duration::from_secs_f64(GAPS_UNTIL_IDLE * PACKET as f64 / share.max(PACKET as f64));
            self.sources.insert(peer, now + pause.max(SHORTEST_PAUSE));
        }
        Some(Limit([block, share].map(|rate| (rate / 1e3).ceil() as u16)))
    }
}
