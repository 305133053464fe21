//! Tables under one layout that never changes. The tests of `blocks` use this too.

#[path = "../../../peers/tests/rig/mod.rs"]
mod peers;

use std::{sync::Arc, time::Duration};

use cobble_host::Host;
use cobble_model::{Layout, LayoutNode, NodeId, layout};
use cobble_peers::{Generation, Result};
use cobble_table::{Layouts, Settings, Table, replica::Observer};
use tokio::time::{Instant, sleep};

pub use self::peers::{NODES, Rig, serve};

pub const PARTITIONS: u16 = 4;
pub const COLLECTION_DELAY: Duration = Duration::from_secs(20);

pub struct FixedLayout;

impl Layouts for FixedLayout {
    async fn fetch_latest(self: &Arc<Self>) -> Result<()> {
        Ok(())
    }

    fn is_wanted(&self, _: &Layout, _: NodeId) -> bool {
        true
    }
}

/// The caller has yet to serve and start it.
pub async fn open_table(rig: &Rig, id: NodeId, observer: Arc<dyn Observer>) -> (Host, Arc<Table>) {
    let (host, peers) = rig.machine(id, Generation::default());
    let settings = Settings {
        partitions: PARTITIONS,
        has_served: false,
        lineage: 0,
        collection_delay: COLLECTION_DELAY,
        quiet_after: Some(Duration::from_secs(1)),
        row_scrub_interval: Duration::from_secs(3600),
        least_read_time: Duration::ZERO,
        gateway_cache: 32 << 20,
    };
    let disks = host.clone();
    let table = Table::open(
        peers,
        host.store.clone(),
        settings,
        move || disks.room(1 << 40),
        observer,
        cobble_table::replica::Schema::OPAQUE,
    )
    .await
    .unwrap();
    let nodes = NODES.map(|node| LayoutNode::from(&peers::record(node)));
    table.adopt_layout(Arc::new(layout::plan(None, &nodes, PARTITIONS, 0).unwrap().layout)).await.unwrap();
    // In place of heartbeats. The node becomes a witness of the stamp clock, and with no lease asks the replicas.
    NODES.into_iter().for_each(|node| table.peers.clock.stamps().hear(peers::record(node).site, None, Instant::now()));
    table.peers.adjust_clock();
    (host, table)
}

/// Waits for up to ten minutes of simulated time.
pub async fn until(what: &str, is_done: impl AsyncFn() -> bool) {
    let began = Instant::now();
    while !is_done().await {
        assert!(began.elapsed() < Duration::from_secs(600), "it never happened that {what}");
        sleep(Duration::from_millis(200)).await;
    }
}
