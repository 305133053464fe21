//! Blocks that lose copies while their upload runs, or that belong to no object when they are lost.

use cobble_cluster::Swap;
use cobble_model::Kind;
use cobble_sim::{Calls, needs_rule};

use super::*;
use crate::staging::recover;

/// The third site is away, and a second loses its data disk while it runs.
fn lose_a_disk_before(commit: impl AsyncFn(&Draft)) {
    needs_rule("copies_are_counted_again", || {
        Setup::default().run(async |w| {
            let [gateway, second, third] = w.replicas("k");
            w.crash(third);
            w.wait(10).await;
            let _no_resyncing = w.net().lose(Calls::named("FetchBlock"));
            let (draft, body) = (Draft::begin(w, gateway, "k"), noise(w, 20, SMALL));
            let blocks = draft.put(&body).await.unwrap();
            w.wait(4).await;
            w.disk(second).tamper(|image| image.blocks.clear());
            commit(&draft).await;
            Stored { body, blocks }.assert_copies(w, 2);
        })
    });
}

#[test]
fn a_long_upload_is_in_two_sites_although_a_disk_was_lost_during_it() {
    lose_a_disk_before(async |draft| draft.commit().await.unwrap());
}

#[test]
fn so_is_one_that_ends_in_a_swap() {
    lose_a_disk_before(async |draft| {
        let upload = draft.upload.clone();
        let swap = |_| async move {
            upload.swap(Swap::new(Some(Content::default()), &|_| true), &mut <_>::default()).await?.done()
        };
        draft.w.on(draft.node, swap).await.unwrap();
    });
}

#[test]
fn a_disk_that_is_lost_while_copies_are_made_up_for_is_noticed_too() {
    Setup::default().run(async |w| {
        let [gateway, second, third] = w.replicas("k");
        w.crash(third);
        w.wait(10).await;
        let _no_resyncing = w.net().lose(Calls::named("FetchBlock"));
        let (draft, body) = (Draft::begin(w, gateway, "k"), noise(w, 2, SMALL));
        let blocks = draft.put(&body).await.unwrap();
        let lose = |it: &BlockRef| w.disk(second).tamper(|image| image.blocks.remove(&(it.partition, it.hash)));
        w.wait(4).await;
        lose(&blocks[0]);
        let slow = w.net().hold(Calls::named("HoldBlock").to(second));
        let commit = draft.commit();
        slow.catches(1).await;
        lose(&blocks[1]);
        w.wait(4).await;
        slow.release();
        commit.await.unwrap();
        Stored { body, blocks }.assert_copies(w, 2);
    })
}

async fn replace_all_data_disks(w: &World) {
    w.wait(15).await;
    for node in w.nodes() {
        w.crash(node);
        w.disk(node).tamper(|image| image.blocks.clear());
    }
    futures::future::join_all(w.nodes().into_iter().map(|node| recover(w, node))).await;
    w.wait(20).await;
}

#[test]
fn a_lost_block_is_reported_only_if_an_object_needs_it() {
    needs_rule("loss_asks_the_object", || {
        Setup::default().run(async |w| {
            let gateway = w.nodes()[0];
            Draft::begin(w, gateway, "abandoned").put(&noise(w, 10, SMALL)).await.unwrap();
            store(w, gateway, "deleted", noise(w, 10, SMALL)).await;
            delete(w, gateway, "deleted").await.unwrap();
            replace_all_data_disks(w).await;
            for cluster in w.nodes().into_iter().map(|node| w.cluster(node)) {
                assert_eq!((cluster.problems(), cluster.block_backlog().missing), Default::default());
                assert!(cluster.lost_objects().is_empty());
            }

            store(w, gateway, "k", noise(w, 3, SMALL)).await;
            replace_all_data_disks(w).await;
            for cluster in w.nodes().into_iter().map(|node| w.cluster(node)) {
                assert_eq!((cluster.problems().blocks_endangered, cluster.lost_objects()), (3, [w.key("k")].into()));
            }
        })
    });
}

/// The references of an upload spread by repair, also those of blocks that have not left its gateway's site.
#[test]
fn a_block_that_only_an_absent_node_has_is_reported_only_if_an_object_needs_it() {
    needs_rule("block_out_of_reach_asks_the_object", || {
        for is_committed in [false, true] {
            Setup::default().run(async |w| {
                let [gateway, second, third] = w.replicas("k");
                let draft = Draft::begin(w, gateway, "k");
                draft.put(&noise(w, 3, SMALL)).await.unwrap();
                if is_committed {
                    draft.commit().await.unwrap();
                }
                w.wait(15).await;
                w.crash(gateway);
                for node in [second, third] {
                    w.crash(node);
                    w.disk(node).tamper(|image| image.blocks.clear());
                }
                futures::future::join_all([second, third].map(|node| w.restart(node))).await;
                w.wait(90).await;
                for cluster in [second, third].map(|node| w.cluster(node)) {
                    let expected = if is_committed { 3 } else { 0 };
                    assert_eq!(
                        (cluster.problems().blocks_endangered, cluster.block_backlog().missing),
                        (expected, expected)
                    );
                    assert!(cluster.lost_objects().is_empty());
                }
            })
        }
    });
}

#[test]
fn a_reference_that_does_not_parse_keeps_its_block() {
    needs_rule("unreadable_reference_is_no_release", || {
        collecting().run(async |w| {
            let node = w.nodes()[0];
            let stored = store(w, node, "k", noise(w, 1, SMALL)).await;
            w.converge().await;
            let entries = w.entries(replicas(w, &stored.blocks[0])[0], stored.blocks[0].partition).await;
            for (key, _) in entries.into_iter().filter(|(key, _)| key.kind() == Kind::REFERENCE) {
                w.on(node, |it| async move { it.write(&key, Some(Content::default())).await }).await.unwrap();
            }
            w.wait(600).await;
            stored.assert_copies(w, 3);
        })
    });
}
