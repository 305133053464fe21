//! A shorter way to finish a read that has found a tentative entry.
//!
//! By itself the reader needs up to two more trips, to spread the entry and to confirm it. But the writer is about to
//! acknowledge it, and from then on it is on a quorum and keeps its stamp. The replica that showed the entry tells the
//! reader as soon as it hears of that, and the reader takes whichever way ends first.

use std::collections::VecDeque;

use cobble_model::mutation::{Limit, reached};
use cobble_peers::rpc::Router;
use futures::{FutureExt, Stream, StreamExt, future::ready, stream};
use tokio::sync::watch;

use super::Found;
use crate::{
    Table,
    replica::calls::{Acknowledged, Confirm},
};

/// How many acknowledgements are remembered. One is of use for a round trip, if it overtakes the read's other reply. At
/// the peak a gateway gets a few a second.
const MAX_REMEMBERED: Limit = Limit::new(64, 2);

/// The latest fast writes that replicas have reported as acknowledged, the newest first.
pub(super) type RecentAcks = watch::Sender<VecDeque<Confirm>>;

pub(crate) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, Acknowledged(confirm)| async move {
        table.coordinator.acknowledged.send_modify(|recent_acks| {
            recent_acks.truncate(MAX_REMEMBERED.get() - 1);
            recent_acks.push_front(confirm);
        });
        Ok(())
    });
}

impl Table {
    /// The first of the tentative entries that a read has `met` to be acknowledged. Any will do. On a key that takes
    /// one fast write after another, the first may be aborted and each later one overwritten before the reader can
    /// confirm it.
    pub(super) async fn first_acknowledged(&self, mut met: impl Stream<Item = Found> + Unpin) -> Option<Found> {
        // Most reads meet none, and should not pay for the rest.
        let met = stream::iter([met.next().await?]).chain(met);
        let words = met.flat_map_unordered(None, |found| self.once_acknowledged(found).boxed().into_stream());
        words.filter_map(ready).next().await
    }

    /// Waits until the writer of a fast write that won a read has acknowledged it, which may be never.
    async fn once_acknowledged(&self, found: Found) -> Option<Found> {
        let (fast_write, mut recent_acks) = (found.entry.as_ref()?.stamp, self.coordinator.acknowledged.subscribe());
        let is_awaited = |confirm: &Confirm| confirm.fast_write == fast_write;
        let recent_acks = recent_acks.wait_for(|recent_acks| recent_acks.iter().any(is_awaited)).await.ok()?;
        let Confirm { seal, .. } = *recent_acks.iter().find(|confirm| is_awaited(confirm))?;
        reached("read_hears_of_acknowledgement");
        Some(Found { seal: seal.max(found.seal), ..found })
    }
}
