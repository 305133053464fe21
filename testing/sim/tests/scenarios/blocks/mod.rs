//! Bodies that live in blocks: placing and reading them, resyncing them, freeing them, and moving them.

mod changes_beside_stand_ins;
mod crowding;
mod freeing;
mod full_replicas;
mod late_and_lost;
mod long_uploads;
mod losses;
mod moving;
mod one_trip;
mod pieces;
mod placing;
mod reports;
mod resyncing;
mod returns;
mod safety;
mod second_failures;
mod silent_newcomers;
mod stand_ins;
mod strays;
mod verdicts;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::{Error, Start, Tuning, Upload, Write};
use cobble_model::{BlockRef, Content, NodeId, Salt};
use cobble_sim::{Setup, Started, World};
use futures::future::try_join_all;

const SALT: Salt = [9; 32];
const SMALL: usize = 2 << 10;
/// Large enough that the messages around a block hardly count beside it.
const LARGE: usize = 200 << 10;

/// Closed watermarks, resolved watermarks and releases happen all the time.
fn collecting() -> Setup {
    Setup { tuning: Tuning { collection_delay: Duration::from_secs(5), ..Tuning::default() }, ..Setup::default() }
}

fn twelve_sites() -> Setup {
    Setup { sites: 12, partitions: 256, ..Setup::default() }
}

/// New bytes that do not compress, as `count` blocks.
fn noise(w: &World, count: usize, size: usize) -> Vec<Bytes> {
    let block = |_| (0..size / 8).flat_map(|_| w.dice().within(0..=u64::MAX).to_le_bytes()).collect();
    (0..count).map(block).collect()
}

/// An upload that a scenario takes through its steps one by one.
struct Draft {
    w: World,
    node: NodeId,
    upload: Arc<Upload>,
}

impl Draft {
    fn begin(w: &World, node: NodeId, key: &str) -> Self {
        Self { w: w.clone(), node, upload: Arc::new(w.cluster(node).begin_upload(w.key(key), SALT)) }
    }

    fn put(&self, body: &[Bytes]) -> impl Started<Vec<BlockRef>> + use<> {
        let (upload, body) = (self.upload.clone(), body.to_vec());
        self.w.on(self.node, |_| async move { try_join_all(body.into_iter().map(|bytes| upload.put(bytes))).await })
    }

    fn adopt(&self, blocks: &[BlockRef]) -> impl Started<Vec<BlockRef>> + use<> {
        let (upload, blocks) = (self.upload.clone(), blocks.to_vec());
        self.w.on(self.node, |_| async move { upload.adopt(&blocks).await })
    }

    fn commit(&self) -> impl Started<()> + use<> {
        let upload = self.upload.clone();
        self.w.on(self.node, |_| async move { commit_upload(&upload).await })
    }
}

/// An acknowledged object.
struct Stored {
    body: Vec<Bytes>,
    blocks: Vec<BlockRef>,
}

async fn store(w: &World, node: NodeId, key: &str, body: Vec<Bytes>) -> Stored {
    let draft = Draft::begin(w, node, key);
    let blocks = draft.put(&body).await.unwrap();
    draft.commit().await.unwrap();
    Stored { body, blocks }
}

/// Unlike [`World::delete`], this is not recorded, since the uploads are not.
fn delete(w: &World, node: NodeId, key: &str) -> impl Started<()> + use<> {
    let key = w.key(key);
    w.on(node, |cluster| async move { cluster.write(&key, None).await.map(drop) })
}

fn read(w: &World, node: NodeId, blocks: &[BlockRef]) -> impl Started<Vec<Bytes>> + use<> {
    let blocks = blocks.to_vec();
    w.on(node, |cluster| async move { try_join_all(blocks.iter().map(|block| cluster.read_block(block))).await })
}

fn replicas(w: &World, block: &BlockRef) -> [NodeId; 3] {
    w.layout().placement(block.partition).unwrap().replicas
}

/// The nodes on whose disks the block lies.
fn copies(w: &World, block: &BlockRef) -> Vec<NodeId> {
    let has_it = |node: &NodeId| w.disk(*node).image().blocks.contains_key(&(block.partition, block.hash));
    w.nodes().into_iter().filter(has_it).collect()
}

fn blocks_on(w: &World, node: NodeId) -> usize {
    w.disk(node).image().blocks.len()
}

/// Bytes that have crossed between sites in calls of these names.
fn wan_bytes(w: &World, calls: &[&str]) -> u64 {
    w.net().traffic(|from, to, name| from != to && calls.contains(&name)).bytes
}

impl Stored {
    async fn assert_readable(&self, w: &World, node: NodeId) {
        assert!(read(w, node, &self.blocks).await.unwrap() == self.body, "{node:?} read other bytes");
    }

    fn assert_copies(&self, w: &World, least: usize) {
        for block in &self.blocks {
            assert!(copies(w, block).len() >= least, "{block:?} is only on {:?}", copies(w, block));
        }
    }

    /// Waits until each block is on its three replicas, and nowhere else.
    async fn settles(&self, w: &World) {
        let is_settled = |block| {
            let copies = copies(w, block);
            copies.len() == 3 && replicas(w, block).iter().all(|node| copies.contains(node))
        };
        w.until("every block is on its replicas", async || self.blocks.iter().all(is_settled)).await;
    }

    async fn is_freed(&self, w: &World) {
        w.until("the blocks are freed", async || self.blocks.iter().all(|block| copies(w, block).is_empty())).await;
    }

    fn size(&self) -> f64 {
        self.body.iter().map(Bytes::len).sum::<usize>() as f64
    }
}

/// Writes an empty entry for the upload, in two trips.
pub async fn commit_upload(upload: &Upload) -> cobble_cluster::Result<()> {
    upload.write(Write { start: Start::Ask(None), ..Write::new(Some(Content::default())) }).await?.done().map(drop)
}
