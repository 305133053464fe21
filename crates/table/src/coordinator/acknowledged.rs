//! A shorter way to finish a read that has met a write in one trip.
//!
//! By itself the reader needs up to two more trips, to spread the offer and to confirm it. But the writer is about to
//! acknowledge it, and from then on it is on a quorum and keeps its stamp. The replica that showed the offer passes that
//! word on as soon as it has it, and the reader takes whichever ends first.

use std::collections::VecDeque;

use cobble_model::probe::reached;
use cobble_peers::rpc::Router;
use futures::{FutureExt, Stream, StreamExt, future::ready, stream};
use tokio::sync::watch;

use super::Found;
use crate::{
    Table,
    replica::calls::{Acknowledged, Confirm},
};

/// Word is of use for one round trip, if it overtakes the read's other reply. At the peak a gateway gets a few a second.
const MAX_REMEMBERED: usize = 64;

/// The latest offers of which replicas have sent word, the newest first.
pub(super) type Lately = watch::Sender<VecDeque<Confirm>>;

pub(crate) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, Acknowledged(confirm)| async move {
        table.coordinator.acknowledged.send_modify(|lately| {
            lately.truncate(MAX_REMEMBERED - 1);
            lately.push_front(confirm);
        });
        Ok(())
    });
}

impl Table {
    /// Any offer that has won an attempt of a read will do for it. On a key that takes one offer after another, the
    /// first may be withdrawn and each later one overwritten before the reader can confirm it.
    pub(super) async fn first_acknowledged(&self, mut met: impl Stream<Item = Found> + Unpin) -> Option<Found> {
        // Most reads meet none, and should not pay for the rest.
        let met = stream::iter([met.next().await?]).chain(met);
        let words = met.flat_map_unordered(None, |found| self.once_acknowledged(found).boxed().into_stream());
        words.filter_map(ready).next().await
    }

    /// Waits until the writer of an offer that won a read has acknowledged it, which may be never.
    async fn once_acknowledged(&self, found: Found) -> Option<Found> {
        let (offer, mut lately) = (found.entry.as_ref()?.stamp, self.coordinator.acknowledged.subscribe());
        let is_awaited = |confirm: &Confirm| confirm.offer == offer;
        let lately = lately.wait_for(|lately| lately.iter().any(is_awaited)).await.ok()?;
        let Confirm { seal, .. } = *lately.iter().find(|confirm| is_awaited(confirm))?;
        reached("read_hears_of_acknowledgement");
        Some(Found { seal: seal.max(found.seal), ..found })
    }
}
