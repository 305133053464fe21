//! Which replicas a round asks, and in which order.
//!
//! Nothing here bears on safety. A poor choice costs a wait, a seek or bytes on a line.

use cobble_model::{NodeId, mutation::rule, quorum::complete};
use cobble_peers::{CHEAP_SEEK, DiskWork, Status, quorum::CallState, rpc::Call};
use tokio::time::Instant;

use super::{Fanout, QuorumRound};
use crate::{
    Table,
    coordinator::Votes,
    replica::calls::{At, QuorumRequest, Store},
};

pub(super) struct RoundVoter {
    pub node: NodeId,
    /// Whether it has lately failed to answer in time. It is asked if need be, but never relied on.
    pub suspect: bool,
    pub shunned: bool,
    /// When its call is late, if the round [looks after it](QuorumRound::looks_again) before then.
    pub late_at: Option<Instant>,
}

impl Table {
    /// The replicas that may vote, the one to ask first coming first.
    pub(super) fn order_voters<Q: QuorumRequest>(
        &self,
        votes: &Votes<Q::Answer>,
        fanout: Fanout,
        excluded: &[NodeId],
    ) -> Vec<RoundVoter> {
        let nodes = votes.placement().voters().filter(|node| !excluded.contains(node));
        // Only one of them will seek.
        let mut ranked = self.peers.health.rank_for(nodes, Q::DISK.filter(|&work| work == DiskWork::Sync));
        if let Some(index) = ranked.iter().position(|&(node, _)| Some(node) == votes.sender) {
            ranked[..=index].rotate_right(1);
        }
        if At::<Q>::ONLY_READS && fanout == Fanout::All {
            // The first is asked for the content, which a learner may not have yet.
            ranked.sort_by_key(|&(node, _)| votes.placement().learners().any(|learner| learner == node));
        }
        if Q::CARRIES_CONTENT {
            self.spare_full_downlinks(&mut ranked);
        }
        let voters = ranked.into_iter().map(|(node, status)| {
            let shunned = votes.shunned.contains(&node);
            RoundVoter { node, suspect: status.is_suspect() || shunned, shunned, late_at: None }
        });
        voters.collect()
    }

    /// Puts a replica whose downlink is full behind those that are not much further away.
    pub(in crate::coordinator) fn spare_full_downlinks(&self, ranked: &mut [(NodeId, Status)]) {
        let cost = |node| self.peers.lines.cost_of_receiving(self.peers.id(), node);
        if ranked.iter().any(|&(node, _)| !cost(node).is_zero()) && rule("write_goes_around_a_full_line") {
            ranked
                .sort_by_cached_key(|&(node, status)| (status.tier(), self.peers.health.round_trip(node) + cost(node)));
        }
    }
}

impl<Q: QuorumRequest> QuorumRound<'_, Q> {
    /// The indices of the voters to ask now.
    pub(super) fn whom_to_ask(&self, now: Instant) -> Vec<usize> {
        let nodes = |test: fn(&RoundVoter, &CallState) -> bool| -> Vec<NodeId> {
            self.voters
                .iter()
                .filter(|voter| test(voter, self.calls.state(voter.node)))
                .map(|voter| voter.node)
                .collect()
        };
        let relied_on = nodes(|voter, state| match state {
            CallState::Answered => true,
            CallState::Awaited => !voter.suspect,
            _ => false,
        });
        let fresh = nodes(|voter, state| *state == CallState::Unasked && !voter.suspect);
        let chosen = complete(|voted| self.votes.would_suffice::<Q>(voted), &relied_on, &fresh);
        let health = &self.table.peers.health;
        let is_first = self.asked == 0;
        let has_room = |node| !Q::CARRIES_CONTENT || self.table.peers.lines.room(self.table.peers.id(), node) == 1.0;
        let lines = &self.table.peers.lines;
        let is_left_to_repair = |node| {
            let yields = || lines.has_no_room_upwards() && !lines.is_in_site(node) && rule("stored_copy_yields");
            Q::ID == Store::ID && (yields() || health.is_resting(node))
        };
        let wanted = |voter: &RoundVoter| match (self.calls.state(voter.node), &chosen) {
            (CallState::Unasked, None) => true,
            (CallState::Failed(_), None) => {
                self.calls.record(voter.node).and_then(|call| self.retry_at(call, now)).is_some_and(|at| at <= now)
            }
            (CallState::Unasked, Some(chosen)) => {
                chosen.contains(&voter.node)
                    || (self.fanout == Fanout::All
                        && !is_left_to_repair(voter.node)
                        && !matches!(health.status(voter.node), Status::Saturated | Status::Away))
                    || (is_first
                        && !voter.shunned
                        && has_room(voter.node)
                        && health.is_worth_asking(voter.node, chosen.iter().copied()))
            }
            _ => false,
        };
        (0..self.voters.len()).filter(|&index| wanted(&self.voters[index])).collect()
    }

    /// Asks a hedge for the stamp alone, so that it costs a slow disk no seek and no line a body, unless it is the content that is late.
    pub(super) fn leave_content_to_the_sender(&mut self, hedge: NodeId) -> bool {
        let (health, votes) = (&self.table.peers.health, &*self.votes);
        let would_seek = health.disk_time(hedge, DiskWork::Seek) > CHEAP_SEEK;
        let is_sure = |&sender: &NodeId| {
            votes.votes.iter().any(|vote| vote.node == sender)
                || self.is_due(sender)
                    && health.status(sender) <= if would_seek { Status::Degraded } else { Status::Up }
        };
        let is_dear = |&sender: &NodeId| {
            would_seek
                || (self.table.peers.lines.is_in_site(sender) || !self.is_due(sender))
                    && rule("hedge_brings_no_second_body")
        };
        self.sole_sender = votes.sender.filter(is_sure).filter(is_dear);
        self.sole_sender.is_some()
    }
}
