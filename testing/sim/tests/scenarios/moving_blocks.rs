//! Blocks follow their partitions long after the entries, and they are what takes up the room.

use bytes::Bytes;
use cobble_cluster::Error;
use cobble_model::{BlockRef, NodeId, id::short_hash};
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::future::{join_all, try_join_all};

use crate::{
    agreement::refusal,
    moves::old_and_new,
    replacement::{NODE_DELAY, impatient, retired},
};

const BLOCKS: u8 = 48;
const BLOCK_BYTES: usize = 100_000;

/// Bytes that do not compress.
fn block(number: u8) -> Bytes {
    (0..BLOCK_BYTES / 8).flat_map(|at| short_hash(&[&[number], &at.to_le_bytes()]).to_le_bytes()).collect()
}

async fn upload(w: &World, through: NodeId) -> Vec<BlockRef> {
    let key = w.key("large");
    let upload = w.on(through, |cluster| async move {
        let upload = cluster.begin_upload(key, [0; 32]);
        let blocks = try_join_all((0..BLOCKS).map(|number| upload.put(block(number)))).await?;
        crate::blocks::commit_upload(&upload).await?;
        Ok::<_, Error>(blocks)
    });
    upload.await.unwrap()
}

async fn download(w: &World, through: NodeId, blocks: &[BlockRef]) {
    for (number, &wanted) in (0..).zip(blocks) {
        let read = w.on(through, |cluster| async move { cluster.read_block(&wanted).await });
        assert!(read.await.unwrap() == block(number));
    }
}

fn stored(w: &World, node: NodeId) -> u64 {
    w.cluster(node).stored_bytes()
}

#[test]
fn draining_replicas_keep_their_blocks_through_a_second_change_until_all_have_arrived() {
    needs_rule("wait_for_blocks", || {
        Setup::default().run(async |w| {
            let (old, new) = old_and_new(w).await;
            let blocks = upload(w, old[0]).await;
            w.wait(20).await;
            let thin_lines = w.net().lose(Calls::named("HasBlocks"));
            w.remove(old[0], &old).await.unwrap();
            w.entries_have_moved().await;
            let newest = w.add_node(0).await;
            w.remove(new[1], &new[..1]).await.unwrap();
            w.entries_have_moved().await;
            w.wait(60).await;
            download(w, new[1], &blocks).await;
            assert!(!w.is_safe_to_stop(newest, old[0]).await);

            thin_lines.release();
            for node in old.into_iter().chain([new[0]]) {
                w.until("it is safe to stop", async || w.is_safe_to_stop(newest, node).await).await;
                assert_eq!(stored(w, node), 0);
            }
            w.nodes_except(&[newest]).into_iter().for_each(|node| w.wipe(node));
            download(w, newest, &blocks).await;
        })
    });
}

#[test]
fn a_node_added_to_a_site_gets_its_blocks_over_the_lan() {
    Setup::default().run(async |w| {
        upload(w, w.nodes()[0]).await;
        w.wait(30).await;
        let over_the_wan = || w.net().traffic(|from, to, _| from != to).bytes;
        let (added, before) = (w.add_node(0).await, over_the_wan());
        w.until("it is ready", async || w.is_ready(added)).await;
        w.apply_layout(added).await.unwrap();
        w.settle().await;
        assert!(stored(w, added) > 10 * BLOCK_BYTES as u64);
        assert!(over_the_wan() - before < BLOCK_BYTES as u64, "{} bytes", over_the_wan() - before);
    })
}

/// Three sites of two nodes. Those of the first have room for what they hold and a half more, but not for each other's.
async fn one_tight_site(w: &World) -> [NodeId; 2] {
    upload(w, w.nodes()[0]).await;
    w.wait(30).await;
    let tight = w.site(0);
    let capacity = u64::from(BLOCKS) * BLOCK_BYTES as u64 * 3 / 4;
    join_all(tight.iter().map(|&node| w.set_capacity(node, capacity))).await;
    w.wait(5).await;
    [tight[0], tight[1]]
}

#[test]
fn a_removal_that_leaves_too_little_room_is_refused_with_the_figures() {
    Setup { nodes_per_site: 2, ..Setup::default() }.run(async |w| {
        let [leaving, staying] = one_tight_site(w).await;
        assert!(refusal(w.remove(staying, &[leaving]).await).contains("room for"));
        w.add_node(0).await;
        assert_eq!(w.apply_layout(staying).await.unwrap(), 2);
    })
}

#[test]
fn a_dead_node_is_not_replaced_until_there_is_room() {
    impatient(3).run(async |w| {
        let [dead, staying] = one_tight_site(w).await;
        w.apply_layout(staying).await.unwrap();
        w.crash(dead);
        w.wait(3 * NODE_DELAY).await;
        assert_eq!(retired(w), []);

        w.set_capacity(staying, 1 << 30).await;
        w.apply_layout(staying).await.unwrap();
        w.until("it is replaced", async || retired(w) == [dead]).await;
    })
}
