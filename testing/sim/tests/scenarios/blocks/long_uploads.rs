//! An upload outlasts the loss of a site, although the third replica of some of its blocks cannot take them.

use cobble_model::BLOCK_SIZE;
use cobble_objects::{Attributes, Etag, Versioning};
use cobble_sim::needs_rule;
use futures::TryStreamExt;
use tokio::sync::oneshot;

use super::*;

const BLOCKS: usize = 12;

/// `spoil` gets a node of the third site, which has none of the blocks yet.
fn lose_a_site_meanwhile(versioning: Option<Versioning>, spoil: impl AsyncFn(&World, NodeId)) {
    needs_rule("long_upload_moves_its_blocks", || {
        Setup { sites: 3, nodes_per_site: 2, partitions: 16, ..Setup::default() }.run(async |w| {
            let (gateway, third) = (w.site(0)[0], w.site(2));
            let mut bucket = w.create_bucket(gateway, "backups").await.unwrap();
            if let Some(to) = versioning {
                bucket = w.set_versioning(gateway, &bucket, to).await.unwrap();
            }
            let [(key, _), _] = bucket.make_up("k", Bytes::new(), Default::default(), 1).entries;
            let of_entry = w.layout().placement(key.partition).unwrap().replicas;
            let spoilt = *third.iter().find(|node| !of_entry.contains(node)).unwrap();
            third.iter().for_each(|&node| w.crash(node));
            w.wait(10).await;

            let (body, (resume, paused)) = (noise(w, BLOCKS, BLOCK_SIZE).concat(), oneshot::channel());
            let (sent, to) = (body.clone(), bucket.clone());
            let upload = w.as_member(gateway, |objects| async move {
                let mut draft = objects.draft(&to, "k");
                draft.write(&sent).await?;
                paused.await.unwrap();
                draft.commit(Etag::default(), &Attributes::default()).await
            });
            let in_second_site = || w.site(1).into_iter().map(|node| blocks_on(w, node)).sum::<usize>();
            w.until("the blocks are in two sites", async || in_second_site() >= BLOCKS).await;
            let no_resyncing = w.net().lose(cobble_sim::Calls::named("FetchBlock"));
            futures::future::join_all(third.iter().map(|&node| crate::staging::recover(w, node))).await;
            spoil(w, spoilt).await;
            w.wait(10).await;
            w.site(1).into_iter().for_each(|node| w.crash(node));
            no_resyncing.release();
            w.wait(5).await;
            resume.send(()).unwrap();
            upload.await.unwrap();

            w.site(0).into_iter().for_each(|node| w.disk(node).tamper(|image| image.blocks.clear()));
            let read = w.as_member(w.site(0)[1], |objects| async move {
                let object = objects.get(&bucket, "k").await?.unwrap();
                objects.body(&object, 0..object.summary.size).map_ok(Vec::from).try_concat().await
            });
            assert!(read.await.unwrap() == body, "the third site has other bytes");
        })
    });
}

#[test]
fn a_long_upload_outlasts_a_site_beside_a_node_without_room() {
    lose_a_site_meanwhile(None, async |w, node| w.set_capacity(node, BLOCK_SIZE as u64).await);
}

#[test]
fn a_long_versioned_upload_outlasts_a_site_beside_a_dead_node() {
    lose_a_site_meanwhile(Some(Versioning::Enabled), async |w, node| w.crash(node));
}

#[test]
fn a_versioned_put_of_one_block_outlasts_a_site_beside_a_node_without_room() {
    needs_rule("long_upload_moves_its_blocks", || {
        Setup { sites: 3, nodes_per_site: 2, partitions: 16, ..Setup::default() }.run(async |w| {
            let (gateway, third) = (w.site(0)[0], w.site(2));
            let bucket = w.create_bucket(gateway, "photos").await.unwrap();
            let bucket = w.set_versioning(gateway, &bucket, Versioning::Enabled).await.unwrap();
            third.iter().for_each(|&node| w.crash(node));
            w.wait(10).await;

            let votes = w.net().hold(cobble_sim::Calls::named("HoldBlock").replies());
            let put = |(number, body): (usize, Bytes)| {
                let bucket = bucket.clone();
                w.as_member(
                    gateway,
                    move |objects| async move { objects.put(&bucket, &format!("k{number}"), body).await },
                )
            };
            let puts: Vec<_> = noise(w, 12, 20_000).into_iter().enumerate().map(put).collect();
            votes.catches(puts.len()).await;
            w.pause(gateway);
            votes.release();
            let no_resyncing = w.net().lose(cobble_sim::Calls::named("FetchBlock"));
            // It takes entries, and no block.
            let no_room = w.net().lose(cobble_sim::Calls::named("HoldBlock").to(third[0]));
            futures::future::join_all(third.iter().map(|&node| crate::staging::recover(w, node))).await;
            w.site(1).into_iter().for_each(|node| w.crash(node));
            w.wait(4).await;
            w.resume(gateway);
            futures::future::try_join_all(puts).await.unwrap();
            drop((no_resyncing, no_room));
        })
    });
}
