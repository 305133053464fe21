//! The share of this site's line for **moves**: the entries of whole partitions, for stand-ins, refills, returns and newcomers.
//!
//! Repair's part of a busy line is divided among all of a site's nodes, and at each source among all who pull from it, where
//! each flow yields to every queue. A whole partition would take an hour on that. So moves have most of what members leave of the
//! whole site's [budget](super::budget), at both ends, and its nodes tell each other what they use of that. Since both ends
//! space the pages out, those travel as members' blocks do.

use std::{collections::BTreeMap, time::Duration};

use cobble_host::{Class, net::Congestion};
use cobble_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Direction, Lines, Need};

/// In bytes a second. A node with less keeps it to itself.
const LEAST_REPORTED: f64 = 2e3;
const REPORT_LIFE: Duration = Duration::from_secs(2);

/// What a node's moves have lately used, in bytes a second, by [`Direction`]. Since [`cobble_model::Format::RELEASE_0_6`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReportMoves([u32; 2]);

#[derive(Default)]
pub(super) struct NeighboursMoves(BTreeMap<NodeId, (Instant, ReportMoves)>);

impl NeighboursMoves {
    /// The rates of the nodes that have moves in this direction, after this one's `own`.
    pub(super) fn beside(&self, own: f64, direction: Direction) -> Vec<f64> {
        let recent = self.0.values().filter(|(at, _)| at.elapsed() < REPORT_LIFE);
        let rates = recent.map(|(_, report)| f64::from(report.0[direction as usize]));
        [own].into_iter().chain(rates.filter(|&rate| rate >= LEAST_REPORTED)).collect()
    }
}

impl Lines {
    pub(super) fn report_moves(&self) -> Option<ReportMoves> {
        let used = self.moves.each_ref().map(|throttle| throttle.used());
        used.iter().any(|&it| it >= LEAST_REPORTED).then(|| ReportMoves(used.map(|it| it as u32)))
    }

    pub(crate) fn hear_moves(&self, from: NodeId, report: ReportMoves) {
        if self.is_in_site(from) {
            self.state.lock().moves.0.insert(from, (Instant::now(), report));
        }
    }

    /// In which a move's calls go to `source`. Between lines that have room, the transport has them yield as repair does.
    pub fn class_of_moves(&self, source: NodeId) -> Class {
        let has_budget = self.state.lock().budgets[Direction::In as usize].is_some();
        let is_busy = has_budget || self.congestion(source).up > Congestion::BUSY;
        if is_busy && !self.is_in_site(source) { Class::Bulk } else { Class::Repair }
    }

    /// Waits until a page of a move may leave for `puller`. The shorter go first, since those end a join.
    pub async fn admit_move_to(&self, puller: NodeId, len: usize) {
        if !self.is_in_site(puller) {
            let need = Need::Join { lacking: (len / super::pages::MIN_COPIED_PAGE.real) as u64, since: Instant::now() };
            self.moves[Direction::Out as usize].turn(need, || self.cost_of_repair(len as u32)).await;
        }
    }

    /// Whether pages of moves are waiting for this site's own line.
    pub fn holds_back_moves(&self) -> bool {
        self.moves[Direction::In as usize].has_waiters()
    }

    /// The less, the more a move can expect of this source's uplink. Of two busy sites, the one with more nodes mostly has
    /// the wider line. Above [`Congestion::BUSY`], the uplink is turning third copies away.
    pub fn strain_of_uplink(&self, source: NodeId) -> u32 {
        let (level, busy) = (u32::from(self.congestion(source).up), u32::from(Congestion::BUSY));
        if level <= busy {
            return level;
        }
        let sites = &self.state.lock().sites;
        let nodes = sites.values().filter(|&site| Some(site) == sites.get(&source)).count();
        level + level * 1000 / nodes.max(1) as u32
    }
}
