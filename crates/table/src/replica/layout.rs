//! The layout that this node holds. Only agreed layouts travel, so the one with the higher epoch is always right. A
//! layout of another generation is never taken.

use std::{sync::Arc, time::Duration};

use cobble_model::{Epoch, Layout, NodeId};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::future::select;
use serde::{Deserialize, Serialize};

use crate::Table;

/// How long one fetch keeps others waiting, in case its peer has gone silent.
const FETCH_TURN: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct FetchLayout;

impl Call for FetchLayout {
    const ID: u8 = 32;
    type Reply = Option<Arc<Layout>>;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, FetchLayout| async move { Ok(table.layout()) });
}

impl Table {
    pub fn layout(&self) -> Option<Arc<Layout>> {
        self.replica.state().layout.clone()
    }

    pub fn epoch(&self) -> Epoch {
        self.replica.state().epoch()
    }

    /// Fetches the layout from a peer that showed `epoch`, unless this node has that one already.
    pub async fn reach_epoch(self: &Arc<Self>, peer: NodeId, epoch: Epoch) {
        if self.epoch() >= epoch || epoch.generation() != self.peers.generation.number {
            return;
        }
        let fetch = async {
            let _turn = tokio::time::timeout(FETCH_TURN, self.fetching_layout.lock()).await;
            if self.epoch() < epoch
                && let Ok(Some(layout)) = self.peers.call(peer, &FetchLayout).await
                && let Err(refusal) = self.adopt_layout(layout).await
            {
                tracing::warn!("cannot save the new layout: {refusal}");
            }
        };
        // Its announcement is usually on the way already, and beats a fetch by a round trip or more.
        let announced = async { self.replica.changes().wait_for(|state| state.epoch() >= epoch).await.is_ok() };
        select(Box::pin(fetch), Box::pin(announced)).await;
    }

    /// Once this resolves, the replica takes no write that names an older placement.
    pub async fn adopt_layout(&self, layout: Arc<Layout>) -> Result<(), Refusal> {
        if layout.epoch.generation() != self.peers.generation.number {
            return Err(Refusal::Denied("the layout is of another generation".into()));
        }
        self.replica.update(Vec::new(), |txn| txn.adopt_layout(layout)).await
    }
}
