//! Telling the jumps of the cluster's time that may show a sleep from those that cannot.
//!
//! To a virtual machine that was frozen with its clocks, every other node's clock has stepped. But the median also jumps when
//! another node answers for a site whose clocks disagree. Such a jump is left out, unless some clock has stepped meanwhile.

use std::collections::BTreeMap;

use cobble_model::{Date, NodeId, mutation::rule};

use super::{AGREEMENT, ClockReading, Clocks};

#[derive(Default)]
pub(super) struct FalseJumps {
    /// The latest reading of each node. `None` is this one.
    nodes: BTreeMap<Option<NodeId>, ClockReading>,
    /// Since the time was last worked out: whether a site's reading has jumped, a node's has, or a node's is its first.
    has_site_jumped: bool,
    has_clock_stepped: bool,
    has_heard_a_new_node: bool,
    /// In microseconds.
    sum: i64,
}

impl FalseJumps {
    pub(super) fn hear(&mut self, node: Option<NodeId>, reading: ClockReading, of_its_site: Option<ClockReading>) {
        let differs = |earlier: ClockReading| {
            earlier.now().wall.abs_diff(reading.now().wall) >= AGREEMENT + earlier.error + reading.error
        };
        self.has_site_jumped |= of_its_site.is_some_and(differs);
        match self.nodes.insert(node, reading) {
            Some(earlier) => self.has_clock_stepped |= differs(earlier),
            None => self.has_heard_a_new_node = true,
        }
    }

    /// The cluster's time has been worked out again, with this node's `own` clock.
    pub(super) fn note_adjustment(&mut self, own: Date, did_clocks_agree: bool, before: Date, after: Date) {
        self.hear(None, ClockReading::new(Clocks { wall: own, steady: None }), None);
        let may_have_slept = self.has_clock_stepped || (self.has_heard_a_new_node && did_clocks_agree);
        if self.has_site_jumped && !may_have_slept && rule("another_nodes_clock_is_no_sleep") {
            self.sum = self.sum.saturating_add(after.micros().checked_signed_diff(before.micros()).unwrap_or(0));
        }
        (self.has_site_jumped, self.has_clock_stepped, self.has_heard_a_new_node) = (false, false, false);
    }

    pub(super) fn taken_from(&self, date: Date) -> Date {
        Date::from_micros(date.micros().saturating_sub_signed(self.sum))
    }
}
