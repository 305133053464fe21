//! Quotas: they hold through one node, are passed by a tenth at most through many, and cost a PUT no trip.

use std::sync::Arc;

use cobble_model::{BLOCK_SIZE, NodeId};
use cobble_objects::{Attributes, Bucket, Error, Field, ListRequest, Quota, Tag, Usage};
use cobble_sim::{Calls, Failure, Setup, Started, World, needs_rule};
use futures::future::join_all;

pub async fn bucket_with(w: &World, quota: Quota) -> Arc<Bucket> {
    let bucket = w.create_bucket(w.nodes()[0], "photos").await.unwrap();
    set_quota(w, bucket, quota).await
}

async fn set_quota(w: &World, bucket: Arc<Bucket>, quota: Quota) -> Arc<Bucket> {
    w.as_member(w.nodes()[0], |objects| async move { objects.set_bucket_quota(&bucket, quota).await }).await.unwrap()
}

pub fn bytes(bytes: u64) -> Quota {
    Quota { bytes: Some(bytes), objects: None }
}

pub fn put(w: &World, node: NodeId, bucket: &Arc<Bucket>, key: usize, size: usize) -> impl Started<()> + use<> {
    let bucket = bucket.clone();
    w.as_member(node, move |objects| async move {
        objects.put(&bucket, &key.to_string(), vec![7; size].into()).await.map(drop)
    })
}

/// Fails on any error but a full quota.
pub fn fitted<T>(outcome: Result<T, Failure>) -> bool {
    !matches!(outcome, Err(Failure::Objects(Error::QuotaExceeded(_)))) && outcome.map(|_| true).unwrap()
}

pub async fn usage(w: &World, node: NodeId, bucket: &Arc<Bucket>) -> Usage {
    let bucket = bucket.clone();
    w.wait(5).await;
    w.as_member(node, |objects| async move { objects.bucket_usage(&bucket).await }).await.unwrap()
}

async fn charged(w: &World, bucket: &Arc<Bucket>) -> u64 {
    let usage = usage(w, w.nodes()[0], bucket).await;
    usage.bytes + usage.metadata
}

#[test]
fn through_one_node_a_quota_holds_however_many_uploads_begin_together() {
    needs_rule("uploads_reserve_their_room", || {
        Setup::default().run(async |w| {
            let (node, bucket) = (w.nodes()[1], bucket_with(w, bytes(1_000_000)).await);
            for wave in 0..4 {
                let puts = (0..100).map(|number| put(w, node, &bucket, 100 * wave + number, 1000 << (number % 6)));
                join_all(puts).await.into_iter().for_each(|outcome| _ = fitted(outcome));
            }
            let charged = charged(w, &bucket).await;
            assert!((990_000..=1_000_000).contains(&charged), "{charged}");
        })
    });
}

#[test]
fn a_restart_gives_no_new_room_and_a_deletion_does() {
    needs_rule("last_room_needs_a_count", || {
        Setup::default().run(async |w| {
            let (node, bucket) = (w.nodes()[1], bucket_with(w, bytes(1_000_000)).await);
            let mut key = 0;
            for _ in 0..4 {
                while fitted(put(w, node, &bucket, key, 7000).await) {
                    key += 1;
                }
                w.restart(node).await;
                w.until("it is ready", async || w.is_ready(node)).await;
            }
            assert!(charged(w, &bucket).await <= 1_000_000);
            w.delete_object(w.nodes()[0], &bucket, "0").await.unwrap();
            w.wait(5).await;
            assert!(fitted(put(w, node, &bucket, key, 7000).await));
        })
    });
}

#[test]
fn through_many_nodes_in_turn_a_quota_is_passed_by_a_tenth_at_most() {
    needs_rule("counts_are_published", || {
        // Small objects stay below each node's part of a step for long. Large ones each meet a node that is new to
        // them.
        for size in [500, 16_000, 150_000] {
            Setup { sites: 4, nodes_per_site: 3, ..Setup::default() }.run(async |w| {
                let (nodes, bucket) = (w.nodes(), bucket_with(w, bytes(500_000)).await);
                for (key, &node) in nodes.iter().cycle().enumerate().take(nodes.len() + 1_000_000 / size) {
                    fitted(put(w, node, &bucket, key, size).await);
                    w.wait(1).await;
                }
                let charged = charged(w, &bucket).await;
                println!("objects of {size} bytes: {charged}");
                assert!((450_000..=550_000).contains(&charged), "{charged}");
            })
        }
    });
}

#[test]
fn a_put_under_a_roomy_quota_makes_no_count_and_one_under_a_small_quota_waits_for_none() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let counts = || w.net().traffic(|_, _, name| name == "Count").messages;
        let bucket = bucket_with(w, bytes(50_000_000_000)).await;
        // Housekeeping counts each bucket once a day, in the hour that its id picks. A run begins at midnight.
        let is_tidied_soon = u64::from_le_bytes(bucket.id.0) % 24 < 2;
        w.wait(if is_tidied_soon { 2 * 3600 } else { 5 }).await;
        let before = counts();
        for (key, node) in w.nodes().into_iter().cycle().enumerate().take(100) {
            put(w, node, &bucket, key, 5000).await.unwrap();
            w.wait(60).await;
        }
        assert!(before > 0 && counts() == before);

        let (bucket, held) = (set_quota(w, bucket, bytes(2_000_000)).await, w.net().hold(Calls::named("Count")));
        for key in 100..150 {
            let began = w.elapsed();
            put(w, w.nodes()[1], &bucket, key, 5000).await.unwrap();
            assert!((w.elapsed() - began).as_secs() < 1);
        }
        assert!(held.caught() > 0);
    });
}

#[test]
fn a_new_quota_counts_what_is_stored_already_through_every_node() {
    Setup::default().run(async |w| {
        let bucket = w.create_bucket(w.nodes()[0], "photos").await.unwrap();
        put(w, w.nodes()[0], &bucket, 0, 10_000).await.unwrap();
        let bucket = set_quota(w, bucket, bytes(10_000)).await;
        w.wait(1).await;
        assert!(!fitted(put(w, w.nodes()[2], &bucket, 1, 0).await));
    });
}

#[test]
fn failed_uploads_leave_room_for_one_retry_and_then_count_until_their_blocks_are_freed() {
    needs_rule("failed_uploads_count", || {
        Setup::default().run(async |w| {
            let (node, bucket) = (w.nodes()[0], bucket_with(w, bytes(BLOCK_SIZE as u64 * 3 / 2)).await);
            let break_off = || {
                let bucket = bucket.clone();
                w.as_member(
                    node,
                    |objects| async move { objects.draft(&bucket, "k").write(&vec![7; BLOCK_SIZE]).await },
                )
            };
            assert!(fitted(break_off().await) && fitted(break_off().await));
            assert!(!fitted(break_off().await));
            w.wait(w.cluster(node).abandoned_block_lifetime().as_secs() * 11 / 10).await;
            assert!(fitted(put(w, node, &bucket, 0, BLOCK_SIZE).await));
        })
    });
}

#[test]
fn unfinished_uploads_count_as_objects_and_by_their_metadata() {
    for (quota, expected) in [(Quota { bytes: None, objects: Some(7) }, 7), (bytes(100_000), 12)] {
        Setup::default().run(async |w| {
            let (node, bucket) = (w.nodes()[0], bucket_with(w, quota).await);
            let begin = |_| {
                let attributes = Attributes { fields: vec![(Field::ContentType, vec![7; 8000])], ..Default::default() };
                let bucket = bucket.clone();
                w.as_member(node, |objects| async move {
                    objects.begin_multipart(&bucket, "k", None, None, &attributes).await
                })
            };
            assert_eq!(join_all((0..30).map(begin)).await.into_iter().map(fitted).filter(|&it| it).count(), expected);
            assert_eq!(usage(w, node, &bucket).await.uploads, expected as u64);
        });
    }
}

#[test]
fn tags_need_room_and_taking_them_away_does_not() {
    Setup::default().run(async |w| {
        let (node, bucket) = (w.nodes()[0], bucket_with(w, bytes(2000)).await);
        put(w, node, &bucket, 0, 0).await.unwrap();
        let tag = |size: usize| {
            let (bucket, tags) = (bucket.clone(), vec![Tag { key: "k".into(), value: "v".repeat(size) }]);
            w.as_member(node, |objects| async move {
                let object = objects.get(&bucket, "0").await?.unwrap();
                objects.edit(&bucket, "0", object, |attributes| attributes.tags = tags.clone()).await
            })
        };
        assert!(fitted(tag(1500).await) && !fitted(tag(2500).await) && fitted(tag(10).await));
    });
}

#[test]
fn running_counts_match_a_listing_after_overwrites_deletions_a_refill_and_a_move() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let (nodes, bucket) = (w.nodes(), w.create_bucket(w.nodes()[0], "photos").await.unwrap());
        for round in 0..4 {
            let churn = (0..200).map(async |_| {
                let (node, key) = (w.dice().pick(&nodes[..3]), w.dice().within(0..=60));
                tokio::time::sleep(std::time::Duration::from_millis(w.dice().within(0..=2000))).await;
                let bucket = bucket.clone();
                match w.dice().within(0..=3) {
                    0 => {
                        w.as_member(node, |objects| async move { objects.delete(&bucket, &key.to_string()).await })
                            .await
                    }
                    1 => {
                        w.as_member(node, |objects| async move { objects.bucket_usage(&bucket).await.map(drop) }).await
                    }
                    _ => put(w, node, &bucket, key, w.dice().within(0..=999)).await,
                }
            });
            join_all(churn).await.into_iter().for_each(Result::unwrap);
            match round {
                0 => w.wipe(nodes[1]),
                1 => _ = w.remove(nodes[0], &nodes[3..]).await.unwrap(),
                2 => {
                    w.stage(nodes[0], nodes[3], cobble_cluster::Staged::Restore).await.unwrap();
                    w.apply_layout(nodes[0]).await.unwrap();
                }
                _ => {}
            }
            w.heal().await;
            w.settle().await;
            w.converge().await;

            let (listed, request) = (bucket.clone(), ListRequest { limit: 1000, ..ListRequest::default() });
            let page = w.as_member(nodes[0], |objects| async move { objects.list(&listed, request).await }).await;
            let sizes: Vec<u64> = page.unwrap().items.into_iter().map(|(_, summary)| summary.size).collect();
            for &node in &nodes {
                let Usage { bytes, objects, .. } = usage(w, node, &bucket).await;
                assert_eq!((bytes, objects), (sizes.iter().sum(), sizes.len() as u64));
            }
        }
    });
}
