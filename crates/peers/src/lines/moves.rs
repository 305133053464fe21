//! The share of this site's downlink for the entries of whole partitions: those of stand-ins, refills, returns and newcomers.
//!
//! Repair's tenth of a busy line is divided among all of a site's nodes, and at each source among all who pull from it. A
//! whole partition would take an hour on that. So on a line with a [budget](super::budget) its pages travel as members'
//! blocks do. Both ends then count them as load, and leave more third copies to repair, which keeps its tenth.
//!
//! The pages take what is spare, and then push third copies back until they and members' blocks have as much of the line as
//! it has room for third copies. So they take only what those give up, and members lose nothing.

use std::time::Duration;

use cobble_host::Class;
use cobble_model::NodeId;

use super::{
    Direction, Lines, LinesState, Need,
    budget::{Budget, LEAST_REPAIR_SHARE, Load, own_part},
    congestion,
};

/// For a partition that a quorum waits for, the room for third copies counts as this many times as much.
const LEAD_OF_JOINS: f64 = 3.0;
/// How much of what they lack of their share the pages push for, and the time in which a rate follows. The congestion level
/// answers in steps and half a second late, so with twice the push or half the time the load swings.
const PUSH: f64 = 0.15;
const SETTLING: Duration = Duration::from_secs(2);
/// Of the line. A node's rate is never further above what it uses and what is spare, so that it does not grow while it is idle.
const STEP: f64 = 0.06;

/// This node's next rate, from its last and what it has used of that. `loads` are those of the site's nodes, its own first.
fn next_rate(budget: Budget, loads: &[Load], room: f64, (rate, used): (f64, f64), elapsed: Duration) -> f64 {
    let (capacity, spare, blocks) = (budget.capacity, -budget.excess * budget.capacity, Load::sum(loads).blocks);
    let of_site = blocks + spare + PUSH * (capacity * room.min(1.0) - blocks);
    let more = own_part(of_site, loads.iter().map(|load| load.blocks).collect()) - loads[0].blocks;
    let (least, most) = (capacity * LEAST_REPAIR_SHARE / loads.len() as f64, used + spare.max(0.0) + STEP * capacity);
    (rate + more * elapsed.div_duration_f64(SETTLING)).min(most).max(least)
}

impl Lines {
    pub(super) fn rate_of_moves(&self, state: &LinesState, budget: Budget, elapsed: Duration) -> f64 {
        let lead = if matches!(self.moves.first(), Some(Need::Join { .. })) { LEAD_OF_JOINS } else { 1.0 };
        let room = congestion::room(state.own_congestion().down) * lead;
        next_rate(budget, &state.loads_of_site(Direction::In), room, self.moves.rate_and_use(), elapsed)
    }

    /// In which a page of a whole partition comes from `source`. A line that takes no third copies has nothing to give up.
    pub(super) fn class_of_moves(&self, source: NodeId) -> Class {
        let has_budget = self.state.lock().budgets[Direction::In as usize].is_some();
        if has_budget && congestion::room(self.congestion(source).up) > 0.0 { Class::Bulk } else { Class::Repair }
    }

    /// Whether pages of whole partitions are waiting for this site's own line.
    pub fn holds_back_moves(&self) -> bool {
        self.moves.first().is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::{TICK, congestion::Level, gauge::Reading},
        *,
    };

    const NODES: usize = 10;
    const LINE: f64 = 12.5e6;

    /// Two minutes of a downlink on which some nodes take all the pages that they may, which arrive half a second later.
    /// Returns, of the last minute, their mean share of the line, the most that members and pages took, and the highest level.
    fn share(peak: f64, takers: usize, lead: f64) -> (f64, f64, u8) {
        let (mut level, mut rates, mut used, mut seen) = (Level::default(), vec![0.0; 5], 0.0, (0.0, 0.0f64, 0));
        for tick in 0..1200 {
            let (part, pages, room) = (peak * LINE / NODES as f64, rates[tick], congestion::room(level.announced()));
            let blocks = |node| 0.15 * part + if node < takers { pages } else { 0.0 };
            let load = |node| Load { small: part * (0.42 + 0.25 * room), blocks: blocks(node), repair: 0.0 };
            let loads: [Load; NODES] = std::array::from_fn(load);
            let budget = Budget::of(LINE, &loads).unwrap();
            level.follow_budget(budget, Reading::default(), TICK);
            used += (pages - used) / 20.0;
            rates.push(next_rate(budget, &loads, room * lead, (rates[tick + 4], used), TICK));
            if tick >= 600 {
                let taken = pages * takers as f64 / LINE / 600.0;
                seen = (seen.0 + taken, seen.1.max(budget.members), seen.2.max(level.announced()));
            }
        }
        seen
    }

    #[test]
    fn pages_take_what_third_copies_give_up_and_nothing_from_members() {
        for (peak, lead, least) in [(1.0, 1.0, 0.12), (1.0, LEAD_OF_JOINS, 0.2), (0.4, 1.0, 0.5)] {
            for takers in [1, 2, NODES] {
                let seen @ (pages, most, level) = share(peak, takers, lead);
                assert!(pages > least && most < 0.9 && level <= 11, "{peak}, {lead}, {takers}: {seen:?}");
            }
        }
    }
}
