//! The layout that this node holds. Only agreed layouts travel, so the one with the higher epoch is always right. A
//! layout of another generation is never taken, nor one with another number of partitions than this node hashes by.
//!
//! Invariant: the replica votes by the layout that it has saved. The gateway goes by the **newest** that any node is
//! known to have saved, so a slow or hung disk holds up no request through its node. However long the disk takes, the
//! node fetches each layout once, and has one save under way.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_host::{DiskError, disk::HUNG_AFTER};
use cobble_model::{Epoch, Layout, NodeId, mutation::rule};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::future::select;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, timeout},
};

use crate::Table;

/// How long one fetch keeps others waiting, in case its peer has gone silent.
const FETCH_TURN: Duration = Duration::from_secs(2);
/// A disk that has not saved a layout in this time may never do so.
const SAVE_LIMIT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub struct FetchLayout;

impl Call for FetchLayout {
    const ID: u8 = 32;
    type Reply = Option<Arc<Layout>>;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, FetchLayout| async move { Ok(table.newest_layout()) });
}

/// Layouts on their way from other nodes to this one's disk.
#[derive(Default)]
pub(crate) struct Arriving {
    turn: Mutex<()>,
    /// Each is held during a fetch from that peer, and says when one last brought nothing.
    sources: parking_lot::Mutex<BTreeMap<NodeId, Arc<Mutex<Option<Instant>>>>>,
    newest: parking_lot::Mutex<Option<Arc<Layout>>>,
    /// It also tells of each new layout.
    is_saving: watch::Sender<bool>,
    /// The epoch of the oldest layout that may not be saved yet, and when it came.
    awaited: parking_lot::Mutex<Option<(Epoch, Instant)>>,
}

impl Table {
    pub fn layout(&self) -> Option<Arc<Layout>> {
        self.replica.state().layout.clone()
    }

    pub fn epoch(&self) -> Epoch {
        self.replica.state().epoch()
    }

    /// The layout by which this node sends requests. A node that has saved none sends none.
    pub fn newest_layout(&self) -> Option<Arc<Layout>> {
        let saved = self.layout()?;
        let is_newer = |it: &&Arc<Layout>| it.epoch > saved.epoch && rule("gateway_goes_by_the_newest_layout");
        let newer = self.arriving.newest.lock().as_ref().filter(is_newer).cloned();
        newer.or(Some(saved))
    }

    pub fn newest_epoch(&self) -> Epoch {
        self.epoch().max(self.arriving.newest.lock().as_ref().map(|it| it.epoch).unwrap_or_default())
    }

    /// Fetches the layout from a peer that showed `epoch`, unless this node has that one already, and saves it. Either
    /// may fail.
    pub async fn reach_epoch(self: &Arc<Self>, peer: NodeId, epoch: Epoch) {
        if self.epoch() < epoch {
            Box::pin(self.learn_epoch(peer, epoch)).await;
            Box::pin(self.until_saved(epoch)).await;
        }
    }

    /// As [`Self::reach_epoch`], but for the gateway, which does not wait for the disk.
    pub async fn learn_epoch(self: &Arc<Self>, peer: NodeId, epoch: Epoch) {
        if self.newest_epoch() >= epoch || epoch.generation() != self.peers.generation.number {
            return;
        }
        // Its announcement is usually on the way already, and beats a fetch by a round trip or more.
        let heard =
            async { self.arriving.is_saving.subscribe().wait_for(|_| self.newest_epoch() >= epoch).await.is_ok() };
        let decided = async { self.replica.changes().wait_for(|state| state.epoch() >= epoch).await.is_ok() };
        select(Box::pin(self.fetch_layout(peer, epoch)), select(Box::pin(heard), Box::pin(decided))).await;
    }

    async fn fetch_layout(self: &Arc<Self>, peer: NodeId, epoch: Epoch) {
        let (source, began) = (self.arriving.sources.lock().entry(peer).or_default().clone(), Instant::now());
        let mut failed_at = source.lock().await;
        if failed_at.is_some_and(|at| at > began) {
            return;
        }
        let _turn = timeout(FETCH_TURN, self.arriving.turn.lock()).await;
        if self.newest_epoch() < epoch {
            match self.peers.call(peer, &FetchLayout).await.ok().flatten().map(|layout| self.learn_layout(layout)) {
                Some(Ok(())) => {}
                Some(Err(refusal)) => tracing::warn!("cannot take the new layout: {refusal}"),
                None => *failed_at = Some(Instant::now()),
            }
        }
    }

    /// Takes a layout that another node has saved, and begins to save it here.
    pub fn learn_layout(self: &Arc<Self>, layout: Arc<Layout>) -> Result<(), Refusal> {
        self.expect_layout(&layout)?;
        let mut newest = self.arriving.newest.lock();
        *newest = newest.take().filter(|known| known.epoch >= layout.epoch).or(Some(layout));
        drop(newest);
        self.save_newest();
        Ok(())
    }

    /// In a task of its own, so that it neither has the priority of one request nor ends with it.
    fn save_newest(self: &Arc<Self>) {
        if self.arriving.is_saving.send_replace(true) {
            return;
        }
        let table = self.clone();
        self.peers.spawn(async move {
            let layout = table.arriving.newest.lock().clone().unwrap_or_default();
            let epoch = layout.epoch;
            if let Err(refusal) = table.replica.update(Vec::new(), |txn| txn.adopt_layout(layout)).await {
                tracing::warn!("cannot save the new layout: {refusal}");
            }
            table.arriving.is_saving.send_replace(false);
            if table.newest_epoch() > epoch.max(table.epoch()) {
                table.save_newest();
            }
        });
    }

    /// It gives up if the disk fails or hangs, so that callers do not pile up behind it.
    async fn until_saved(self: &Arc<Self>, epoch: Epoch) {
        if self.epoch() >= epoch.min(self.newest_epoch()) {
            return;
        }
        let mut is_saving = self.arriving.is_saving.subscribe();
        if !*is_saving.borrow() {
            self.save_newest();
        }
        if !(self.is_stuck_with_old_layout() && self.replica.store.is_failing()) {
            let _ = timeout(HUNG_AFTER, is_saving.wait_for(|&is_saving| !is_saving || self.epoch() >= epoch)).await;
        }
    }

    /// Saves a layout that this node has decided. Nobody sees it before that, since a crash could undo the decision.
    /// Once this resolves, the replica takes no write that names an older placement.
    pub async fn adopt_layout(&self, layout: Arc<Layout>) -> Result<(), Refusal> {
        self.expect_layout(&layout)?;
        self.replica.update(Vec::new(), |txn| txn.adopt_layout(layout)).await
    }

    fn expect_layout(&self, layout: &Layout) -> Result<(), Refusal> {
        if layout.epoch.generation() != self.peers.generation.number {
            return Err(Refusal::Denied("the layout is of another generation".into()));
        }
        if let Err(wrong) = self.check_partitions(layout) {
            // A layout that this node already holds has proved its number right.
            self.wrong_partitions.send_replace(self.layout().is_none().then_some(wrong));
            return Err(Refusal::Denied("the layout has another number of partitions".into()));
        }
        let mut awaited = self.arriving.awaited.lock();
        *awaited = awaited.filter(|&(epoch, _)| epoch > self.epoch()).or(Some((layout.epoch, Instant::now())));
        Ok(())
    }

    /// Whether this node has a newer layout than its disk will take. It then votes in no partition that has moved.
    pub fn is_stuck_with_old_layout(&self) -> bool {
        self.arriving.awaited.lock().is_some_and(|(epoch, since)| epoch > self.epoch() && since.elapsed() >= SAVE_LIMIT)
    }

    pub(crate) fn check_partitions(&self, layout: &Layout) -> Result<(), DiskError> {
        let (of_layout, of_settings) = (layout.placements.len(), self.partitions());
        if of_layout == usize::from(of_settings) {
            Ok(())
        } else {
            Err(DiskError::WrongPartitions { of_layout, of_settings })
        }
    }

    /// Resolves if this node has no layout, and can never take its cluster's.
    pub async fn until_wrong_partitions(&self) -> DiskError {
        let found =
            self.wrong_partitions.subscribe().wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
        found.expect("the table holds the sender")
    }
}
