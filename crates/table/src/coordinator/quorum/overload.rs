//! The calls that a round leaves unmade because replicas are overloaded.

use std::time::Duration;

use cobble_host::priority::Urgency;
use cobble_model::{NodeId, mutation::reached, quorum::is_quorum};
use cobble_peers::{DiskWork, quorum::CallState, rpc::Refusal};
use tokio::time::Instant;

use super::QuorumRound;
use crate::replica::calls::QuorumRequest;

/// A hedge that the budget does not allow is considered again this often, and made anyway once the call is this old.
const HEDGE_PUT_OFF_BY: Duration = Duration::from_millis(20);
const LATEST_HEDGE: Duration = Duration::from_millis(2500);

impl<Q: QuorumRequest> QuorumRound<'_, Q> {
    fn unasked(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().map(|voter| voter.node).filter(|&node| *self.calls.state(node) == CallState::Unasked)
    }

    /// Takes the refusals that are sure to come as given. Returns whether they leave no quorum.
    pub(super) fn is_refused_in_advance(&mut self) -> bool {
        let refusing = self.table.peers.health.would_refuse(self.unasked(), Urgency::current().priority);
        refusing.iter().for_each(|&node| _ = self.calls.set(node, CallState::Failed(Refusal::Busy.into())));
        !refusing.is_empty() && !is_quorum(self.votes.placement(), |node| !refusing.contains(&node))
    }

    /// After one replica's refusal, counts the others as having refused too, unless a retry there is worth it.
    pub(super) fn limit_retries(&mut self, refusal: Refusal) {
        let (work, urgency) = ((refusal == Refusal::DiskBusy).then_some(DiskWork::Seek), Urgency::current());
        for node in self.unasked().collect::<Vec<_>>() {
            if !self.table.peers.health.may_retry(node, work, urgency) {
                self.calls.set(node, CallState::Failed(refusal.clone().into()));
            }
        }
    }

    /// Such lateness makes no suspect, or every later round would ask all three replicas.
    pub(super) fn is_late_for_overload(&self, late: NodeId) -> bool {
        let health = &self.table.peers.health;
        self.calls.record(late).is_some_and(|call| health.is_late_for_overload(late, call.first_asked, Q::DISK))
    }

    /// Goes on waiting for a late replica, if it is only busy and so are the others. Returns whether it does.
    pub(super) fn puts_off_hedge(&mut self, late: NodeId) -> bool {
        let Some(asked) = self.calls.record(late).map(|call| call.first_asked) else { return false };
        let may_hedge = |other| self.table.peers.health.may_hedge(late, asked, other, Q::DISK);
        let waits = asked.elapsed() < LATEST_HEDGE && self.unasked().next().is_some() && !self.unasked().any(may_hedge);
        if waits {
            reached("hedge_is_put_off");
            self.calls.await_until(late, Instant::now() + HEDGE_PUT_OFF_BY);
        }
        waits
    }
}
