//! `Blocks` on a table, with nothing above it.

#[path = "../../table/tests/rig/mod.rs"]
mod rig;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_blocks::{Backlog, Blocks, Settings};
use cobble_model::{BlockRef, Content, Key, Kind, PartitionId};
use cobble_peers::rpc::Router;
use cobble_table::Table;
use cobble_table::coordinator::{Start, Write};
use rig::{COLLECTION_DELAY, FixedLayout, NODES, Rig, until};
use tokio::time::sleep;

struct Parts {
    table: Arc<Table>,
    blocks: Arc<Blocks>,
}

fn routes(router: &mut Router<Parts>) {
    router.include(cobble_table::routes, |parts| &parts.table);
    router.include(cobble_blocks::routes, |parts| &parts.blocks);
}

async fn start(rig: &Rig) -> Vec<Arc<Parts>> {
    let mut nodes = Vec::new();
    for id in NODES {
        let backlog = Arc::new(Backlog::new(COLLECTION_DELAY));
        let (host, table) = rig::open_table(rig, id, backlog.clone()).await;
        let settings = Settings {
            collection_delay: COLLECTION_DELAY,
            block_scrub_interval: Duration::from_secs(3600),
            stand_in_after: tokio::sync::watch::channel(Duration::from_secs(900)).1,
        };
        let parts =
            Arc::new(Parts { blocks: Blocks::new(table.clone(), host.blocks.clone(), backlog, settings), table });
        rig::serve(&host, &parts.table.peers, parts.clone(), routes);
        parts.table.start(Arc::new(FixedLayout));
        parts.blocks.start();
        nodes.push(parts);
    }
    until("all vote", async || nodes.iter().all(|node| node.table.not_counting().is_empty())).await;
    nodes
}

fn key() -> Key {
    Key::new(PartitionId(1), Kind::OBJECT, &[b"photo"])
}

async fn copies(nodes: &[Arc<Parts>], block: BlockRef) -> usize {
    let mut missing = 0;
    for node in nodes {
        missing += node.blocks.blocks_missing(&[block]).await;
    }
    nodes.len() - missing
}

#[tokio::test(start_paused = true)]
async fn a_block_gets_three_copies_and_keeps_them_exactly_as_long_as_its_entry_lives() {
    let (nodes, bytes) = (start(&Rig::new()).await, Bytes::from(vec![7; 100_000]));
    let upload = nodes[0].blocks.begin_upload(key(), Default::default());
    let block = upload.put(bytes.clone()).await.unwrap();
    assert!(copies(&nodes, block).await >= 2);
    upload
        .write(Write { start: Start::Ask(None), ..Write::new(Some(Content::default())) })
        .await
        .unwrap()
        .done()
        .unwrap();
    drop(upload);

    sleep(20 * COLLECTION_DELAY).await;
    assert_eq!(copies(&nodes, block).await, 3);
    assert_eq!(nodes[2].blocks.read_block(&block).await.unwrap(), bytes);

    nodes[1].table.write(&key(), Write::new(None)).await.unwrap().done().unwrap();
    until("the block is freed", async || copies(&nodes, block).await == 0).await;
}

#[tokio::test(start_paused = true)]
async fn the_block_of_an_abandoned_upload_is_freed() {
    let nodes = start(&Rig::new()).await;
    let block = nodes[0].blocks.begin_upload(key(), Default::default()).put(vec![7; 100].into()).await.unwrap();
    assert!(copies(&nodes, block).await >= 2);
    until("the block is freed", async || copies(&nodes, block).await == 0).await;
}
