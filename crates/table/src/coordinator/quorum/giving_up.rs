//! How long a round waits for a replica, when it asks again, and which error it ends with.

use std::time::Duration;

use cobble_model::{NodeId, mutation::rule, quorum::is_quorum};
use cobble_peers::{
    Error, Result,
    quorum::{CallRecord, CallState},
    rpc::{Failure, Refusal},
};
use tokio::time::Instant;

use super::{QuorumRound, choice::RoundVoter};
use crate::replica::calls::QuorumRequest;

/// The pause before a replica that failed is asked again, when no other can take its place.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A replica that has only restarted counts again well within this. One that has to join may take hours.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(8);
/// A call that repeats a failed one shows its replica to be busy only once it has been late for this long.
const LATE_RETRY: Duration = Duration::from_secs(1);

impl<Q: QuorumRequest> QuorumRound<'_, Q> {
    /// Until when a node that is late, or has failed, is worth waiting for. `None` if that time has passed.
    fn timeout(&self, call: &CallRecord, now: Instant) -> Option<Instant> {
        Some(self.table.peers.health.timeout(call.node, call.first_asked)).filter(|&until| until > now)
    }

    /// When a node that has failed may be asked again. `None` if asking again would not help.
    pub(super) fn retry_at(&self, call: &CallRecord, now: Instant) -> Option<Instant> {
        let CallState::Failed(failure) = &call.state else { return None };
        let is_lasting = match failure {
            Failure::Refused(
                Refusal::BelowWatermark
                | Refusal::DiskFull
                | Refusal::Busy
                | Refusal::DiskBusy
                | Refusal::Denied(_)
                | Refusal::Late,
            ) => true,
            Failure::Refused(Refusal::NotCounting) => {
                call.since > self.table.peers.health.running_since(call.first_asked) + RECOVERY_TIMEOUT
            }
            _ => false,
        };
        (!is_lasting && self.timeout(call, now).is_some()).then_some(call.since + RETRY_PAUSE)
    }

    /// When there is next something to do unless a call ends, or the error if no quorum can be hoped for any more.
    pub(super) fn next_wake(&self, now: Instant) -> Result<Option<Instant>> {
        let (mut wake, mut hopeless) = (None::<Instant>, Vec::new());
        for call in self.voters.iter().filter_map(|voter| self.calls.record(voter.node)) {
            let next = match call.state {
                CallState::Unasked | CallState::Awaited | CallState::Answered => continue,
                CallState::Late | CallState::InDoubt => self.timeout(call, now),
                CallState::Failed(_) => {
                    self.retry_at(call, now).map(|at| if at > now { at } else { now + RETRY_PAUSE })
                }
            };
            hopeless.extend(next.is_none().then_some(call.node));
            wake = wake.into_iter().chain(next).min();
        }
        let hopeful = |node| self.voters.iter().any(|voter| voter.node == node) && !hopeless.contains(&node);
        if self.votes.would_suffice::<Q>(hopeful) { Ok(wake) } else { Err(self.cause_of_failure()) }
    }

    /// Why there is no quorum.
    pub(super) fn cause_of_failure(&self) -> Error {
        let is_missing = |voter: &&RoundVoter| match self.calls.state(voter.node) {
            CallState::Answered => false,
            CallState::Unasked => voter.suspect && !voter.shunned,
            _ => true,
        };
        let missing = || self.voters.iter().filter(is_missing);
        for telling in [Refusal::Late, Refusal::BelowWatermark, Refusal::DiskFull, Refusal::Busy, Refusal::DiskBusy] {
            let refused = CallState::Failed(telling.clone().into());
            // A long queue on this site's own line refuses calls, and also makes the other sites look away.
            let is_own_line = telling == Refusal::Busy && self.table.peers.lines.is_full();
            let is_believed = |node| is_own_line || !self.table.peers.is_away(node);
            if missing().any(|voter| *self.calls.state(voter.node) == refused && is_believed(voter.node)) {
                return telling.into();
            }
        }
        // A replica that answers heartbeats and other calls, but has left this one waiting, is busy too. That is not
        // the cause if the others are too few for a quorum anyway.
        let answers = |node| self.table.peers.is_up(node);
        let is_there = |node| answers(node) || missing().all(|voter| voter.node != node);
        if missing().any(|voter| self.keeps_waiting(voter.node) && answers(voter.node))
            && (is_quorum(self.votes.placement(), is_there) || !rule("absent_sites_are_named_first"))
        {
            return Error::Overloaded;
        }
        self.table.peers.unreachable(missing().map(|voter| voter.node))
    }

    /// Time may run out at any moment of the last retry, which says less than the failures before it.
    fn keeps_waiting(&self, node: NodeId) -> bool {
        let is_retry = self.votes.asked.iter().filter(|&&asked| asked == node).count() > 1;
        self.calls.record(node).is_some_and(|call| {
            call.state.is_lagging()
                && !(is_retry && call.since.elapsed() < LATE_RETRY && rule("late_retry_is_no_overload"))
        })
    }
}
