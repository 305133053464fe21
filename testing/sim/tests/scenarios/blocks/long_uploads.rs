//! An upload outlasts the loss of a site, although the third replica of some of its blocks cannot take them.

use cobble_model::BLOCK_SIZE;
use cobble_objects::{Attributes, Bucket, Etag, MultipartId, Objects, Versioning};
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

/// With small limits, the count before the entry takes eight trips. No sample of the blocks would do.
#[test]
fn a_long_copy_is_in_two_sites_although_a_disk_was_lost_after_its_blocks_were_counted() {
    needs_rule("copies_are_counted_again", || {
        for with_third_copy in [0, 57] {
            Setup { small_limits: true, ..Setup::default() }.run(async |w| {
                let [gateway, second, third] = w.replicas("k");
                let old = store(w, gateway, "old", noise(w, with_third_copy, SMALL)).await;
                old.settles(w).await;
                w.crash(third);
                w.wait(10).await;
                let _no_resyncing = w.net().lose(cobble_sim::Calls::named("FetchBlock"));
                let new = store(w, gateway, "new", noise(w, 60 - with_third_copy, SMALL)).await;
                crate::staging::recover(w, third).await;

                let copy = Draft::begin(w, gateway, "copy");
                copy.adopt(&[new.blocks.clone(), old.blocks].concat()).await.unwrap();
                w.wait(4).await;
                w.disk(second).tamper(|image| image.blocks.clear());
                copy.commit().await.unwrap();
                new.assert_copies(w, 2);
            })
        }
    });
}

#[test]
fn claims_are_resumed_only_until_an_entry_may_have_left() {
    needs_rule("sent_entry_spends_its_claims", || {
        Setup::default().run(async |w| {
            let (gateway, key) = (w.nodes()[0], w.key("copy"));
            let blocks = store(w, gateway, "k", noise(w, 70, SMALL)).await.blocks;
            let ids = w.on(gateway, |cluster| async move {
                let mut ids = Vec::new();
                for commits in [false, true, true] {
                    let upload = cluster.begin_upload(key.clone(), SALT).resuming(&blocks).await;
                    upload.adopt(&blocks).await?;
                    if commits {
                        commit_upload(&upload).await?;
                    }
                    ids.push(upload.id());
                }
                Ok::<_, Error>(ids)
            });
            let ids = ids.await.unwrap();
            assert!(ids[0] == ids[1] && ids[1] != ids[2]);
        })
    });
}

/// The blocks lie in the first two sites. The second fails, and a node of the third, while the `call` before the entry
/// takes 3.5 s.
fn lose_a_site_just_before_the_entry<
    F: Future<Output = cobble_objects::Result<cobble_objects::Summary>> + Send + 'static,
>(
    call: &'static str,
    nodes_per_site: usize,
    write: impl Fn(Arc<Objects>, Arc<Bucket>, MultipartId) -> F,
) {
    needs_rule("long_upload_moves_its_blocks", || {
        Setup { sites: 3, nodes_per_site, partitions: 16, fast_writes: false, ..Setup::default() }.run(async |w| {
            for (a, b, millis) in [(0, 1, 20), (0, 2, 200), (1, 2, 200)] {
                w.net().set_round_trip(&w.site_name(a), &w.site_name(b), Duration::from_millis(millis));
            }
            w.wait(30).await;
            let (gateway, _no_resyncing) = (w.site(0)[0], w.net().lose(cobble_sim::Calls::named("FetchBlock")));
            let bucket = w.create_bucket(gateway, "backups").await.unwrap();
            let (to, body) = (bucket.clone(), noise(w, 4, BLOCK_SIZE).concat());
            let prepared = w.as_member(gateway, |objects| async move {
                objects.put(&to, "source", body.clone().into()).await?;
                let id = objects.begin_multipart(&to, "k", None, None, &Attributes::default()).await?;
                let mut part = objects.draft_part(&objects.multipart(&to, "k", id).await?, 1);
                part.body.write(&body).await?;
                part.commit(Etag::default(), None, None).await.map(|_| id)
            });
            let id = prepared.await.unwrap();
            let [(key, _), _] = bucket.make_up("k", Bytes::new(), Default::default(), 1).entries;
            let of_entry = w.layout().placement(key.partition).unwrap().replicas;
            let spoilt = w.site(2).into_iter().find(|node| !of_entry.contains(node));

            let slow = w.net().hold(cobble_sim::Calls::named(call).from(gateway));
            let written = w.as_member(gateway, |objects| write(objects, bucket.clone(), id));
            slow.catches(1).await;
            w.wait(3).await;
            w.site(1).into_iter().chain(spoilt).for_each(|node| w.crash(node));
            tokio::time::sleep(Duration::from_millis(500)).await;
            slow.release();
            let size = written.await.unwrap().size;

            w.site(0).into_iter().for_each(|node| w.disk(node).tamper(|image| image.blocks.clear()));
            // Reading a provisional object needs another partition too, which may have lost two replicas.
            w.wait(5).await;
            let read = w.as_member(w.site(0)[1], |objects| async move {
                let object = objects.get(&bucket, "k").await?.unwrap();
                objects.body(&object, 0..size).map_ok(Vec::from).try_concat().await
            });
            assert_eq!(read.await.unwrap().len() as u64, size);
        })
    });
}

#[test]
fn a_slow_copy_outlasts_a_site_beside_a_dead_node() {
    lose_a_site_just_before_the_entry("Ask", 2, |objects, bucket, _| async move {
        let source = objects.get(&bucket, "source").await?.unwrap();
        objects.copy(&source, &bucket, "k", &Attributes::default(), &Default::default()).await
    });
}

/// It needs its bucket's record, so the dead node must not be its site's only voter. That is known issue 640.
#[test]
fn so_does_a_slow_completion() {
    lose_a_site_just_before_the_entry("PrepareSwap", 3, |objects, bucket, id| async move {
        let (upload, parts) = objects.multipart_to_complete(&bucket, ("k", id), &[1]).await?;
        objects.complete(upload, parts.into_iter().flatten().collect(), Etag::default()).await
    });
}

#[test]
fn so_does_a_slow_upload_of_one_block() {
    lose_a_site_just_before_the_entry("Ask", 2, |objects, bucket, _| async move {
        objects.put(&bucket, "k", vec![1; 50_000].into()).await
    });
}
