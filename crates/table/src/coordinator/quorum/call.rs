//! One call of a round, and what its reply tells of the replica.

use std::time::Duration;

use cobble_host::priority::Urgency;
use cobble_model::{Key, NodeId, mutation::rule};
use cobble_peers::{
    DiskWork, Status, bulk,
    quorum::CallState,
    rpc::{Failure, Refusal},
};
use futures::future::OptionFuture;
use tokio::time::Instant;

use super::QuorumRound;
use crate::replica::calls::{Ask, At, QuorumRequest, Voted};

/// How often a round that waits for a sync looks whether other calls have found the replica's site cut off or choked.
const LOOK_EVERY: Duration = Duration::from_millis(50);

impl<Q: QuorumRequest> QuorumRound<'_, Q> {
    /// A slow disk's sync has so long a tail that its call is late only after most of a second. Reads show a silent site far
    /// sooner. Returns the time of the first look, or else `late_at`.
    fn watch(&mut self, node: NodeId, now: Instant, late_at: Instant) -> Instant {
        let peers = &self.table.peers;
        let is_watched = Q::QUICK
            && Q::DISK == Some(DiskWork::Sync)
            && self.votes.asked.len() < self.voters.len()
            && !peers.lines.is_in_site(node)
            && peers.health.status(node) < Status::Saturated
            && rule("write_heeds_what_reads_have_found");
        let Some(voter) = self.voters.iter_mut().find(|voter| voter.node == node) else { return late_at };
        voter.late_at = is_watched.then_some(late_at);
        if is_watched { late_at.min(now + peers.health.round_trip(node) + LOOK_EVERY) } else { late_at }
    }

    /// Goes on waiting for a call that is not late yet, unless its replica has become a suspect. Returns whether it does.
    pub(super) fn looks_again(&mut self, node: NodeId) -> bool {
        let (now, voter) = (Instant::now(), self.voters.iter().find(|voter| voter.node == node));
        let late_at = voter.and_then(|voter| voter.late_at).filter(|&late_at| now < late_at);
        let late_at = late_at.filter(|_| self.table.peers.health.status(node) < Status::Saturated);
        late_at.inspect(|&late_at| self.calls.await_until(node, late_at.min(now + LOOK_EVERY))).is_some()
    }

    /// `detour` is the most that relaying may add to its time.
    pub(super) fn ask(&mut self, node: NodeId, request: At<Q>, detour: Duration, now: Instant) {
        let table = self.table.clone();
        let leeway = request.1.leeway();
        // The wait for a bundle says nothing of the replica or its link.
        let is_bulk = bulk::is_bulk();
        let usual = if is_bulk { bulk::LATE_AFTER } else { table.peers.health.asking_for(node, Q::DISK, now) };
        let late_at = now + usual + leeway + detour + table.peers.lines.allowance(table.peers.id(), node);
        let late_at = if is_bulk { late_at } else { self.watch(node, now, late_at) };

        let (call, priority) = (table.peers.call(node, &request), Urgency::current().priority);
        // Bodies that are sent again and again would fill the line over which the replica is catching up.
        let is_probed = Q::DISK == Some(DiskWork::Sync)
            && *self.calls.state(node) == CallState::Failed(Refusal::NotCounting.into())
            && rule("refused_body_waits_for_a_vote");
        let probe = is_probed.then(|| {
            let name = Key::loss_mark(request.0.partition).name;
            Box::pin(table.peers.call(node, &At(request.0, Ask { name })))
        });
        let reply = async move {
            let reply = match OptionFuture::from(probe).await {
                Some(Err(refusal @ Failure::Refused(Refusal::NotCounting))) => Err(refusal),
                _ => call.await,
            };
            if let Ok(Voted { position: Some(position), .. }) = reply {
                table.witness.hear(node, position);
            }
            match reply {
                Ok(_) | Err(Failure::Unreachable | Failure::Refused(Refusal::Busy | Refusal::DiskBusy)) if is_bulk => {}
                Ok(Voted { disk, position, .. }) => {
                    let is_timed = Q::QUICK && detour.is_zero() && !is_probed;
                    table.peers.health.answered(node, is_timed.then(|| now.elapsed().saturating_sub(disk.spent())));
                    let sought = if position.is_none() { disk.spent() } else { Duration::ZERO };
                    table.peers.health.note_disk(node, DiskWork::Seek, disk.wait().max(sought));
                    if position.is_some() && leeway.is_zero() {
                        table.peers.health.note_disk(node, DiskWork::Sync, disk.spent());
                    }
                }
                Err(Failure::Refused(Refusal::NewerLayout(epoch))) => Box::pin(table.learn_epoch(node, epoch)).await,
                Err(Failure::Refused(Refusal::Busy)) => table.peers.health.refused(node, Some(priority)),
                Err(Failure::Refused(Refusal::DiskBusy)) => {
                    table.peers.health.answered(node, None);
                    table.peers.health.refused(node, None);
                }
                Err(Failure::Refused(
                    Refusal::BelowWatermark | Refusal::DiskFull | Refusal::Damaged | Refusal::NoBody | Refusal::Late,
                )) => table.peers.health.answered(node, None),
                Err(_) => table.peers.missed(node),
            }
            reply
        };
        self.calls.start(node, Some(late_at), reply);
        self.last_request = Some(request.1);
    }
}
