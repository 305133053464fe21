//! A shorter way to finish reading a key that is being rewritten all the time.
//!
//! Two replicas of such a key seldom agree, and a write-back doubles the wait. But of three replies the middle one
//! needs none: two replicas hold no more than it, so nothing greater was complete when the read began, and two hold at
//! least it, so no later read returns less. The third replica is never more than the longest round trip away.

use std::sync::Arc;

use cobble_model::{
    Entry, NodeId, Seal, Stamp,
    mutation::{reached, rule},
};
use tokio::sync::oneshot;

use super::Votes;
use crate::{
    Table,
    replica::calls::{At, Held, PartitionEpoch, Read, Voted},
};

/// In microseconds. A key that this gateway last saw written less long ago is worth a third call.
const BUSY: u64 = 1_000_000;

/// A call to the replica that a read would otherwise leave out.
pub(super) struct ThirdReply {
    node: NodeId,
    partition_epoch: PartitionEpoch,
    reply: oneshot::Receiver<Voted<Held>>,
}

impl Table {
    pub(super) fn ask_third(
        self: &Arc<Self>,
        votes: &Votes<Held>,
        cached: &Entry,
        read: impl FnOnce() -> Read,
    ) -> Option<ThirdReply> {
        if self.peers.now().micros().abs_diff(cached.stamp.time) > BUSY || votes.placement().old.is_some() {
            return None;
        }
        let (node, _) = self
            .peers
            .health
            .rank(votes.placement().voters())
            .pop()
            .filter(|(_, status)| *status < cobble_peers::Status::Saturated)?;
        let (call, (tell, reply)) = (self.peers.call(node, &At(votes.partition_epoch(), read())), oneshot::channel());
        self.peers.straggle(async move {
            if let Ok(voted) = call.await {
                let _ = tell.send(voted);
            }
        });
        Some(ThirdReply { node, partition_epoch: votes.partition_epoch(), reply })
    }
}

impl ThirdReply {
    /// The middle entry of this reply and the two `votes`, with the seal. `None` unless its stamp is final
    /// and its content is at hand.
    pub(super) async fn median(self, mut votes: Votes<Held>, cached: Option<Entry>) -> Option<(Entry, Seal)> {
        let is_new = votes.partition_epoch().since == self.partition_epoch.since
            && votes.votes.iter().all(|vote| vote.node != self.node);
        votes.add(self.node, self.reply.await.ok().filter(|_| is_new)?);
        let stamp = |held: &Held| held.holding.stamp();
        let mut stamps: [_; 3] = votes.answers().map(stamp).collect::<Option<Vec<_>>>()?.try_into().ok()?;
        stamps.sort_unstable();
        let middle = if rule("median_of_three") { stamps[1] } else { stamps[0] };
        // One that holds more speaks for the middle as it would for a write-back: not if a swap may lie between the two.
        let is_superseded = |held: &Held, greater: Stamp| {
            held.reports_confirmed && !greater.is_tentative() && !greater.is_swapped() && !middle.is_swapped()
        };
        let votes_for_it =
            |held: &Held| stamp(held).is_some_and(|it| it == middle || (it > middle && is_superseded(held, it)));
        if !votes.is_quorum_of(|vote| votes_for_it(&vote.answer)) && rule("median_heeds_swaps") {
            return None;
        }
        let sent = votes.answers().filter_map(Held::entry).filter(|entry| !entry.stamp.is_tentative());
        let entry = cached.into_iter().chain(sent).find(|entry| entry.stamp == middle)?;
        reached("read_by_median");
        Some((entry, votes.answers().map(|held| held.seal).max()?))
    }
}
