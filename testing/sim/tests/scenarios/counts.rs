//! What is counted beside a replica that is behind, amid a stalled move, and after a gateway has died amid its work.

use std::{ops::Range, sync::Arc};

use cobble_model::{NodeId, shard_move::Stage};
use cobble_objects::{Attributes, Bucket, Date, Expiry, Rule, Versioning};
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::{StreamExt, stream};

use crate::{
    quotas::{bucket_with, bytes, fitted, put, usage},
    staging::{missing_writes, place, stop_anti_entropy, unknown_to},
};

/// The bucket has nine objects of 10 kB under a quota of 100 kB. The first node hears the second before the third.
fn nearly_full(scenario: impl AsyncFnOnce(&World, &Arc<Bucket>, [NodeId; 3])) {
    Setup { partitions: 1, fast_writes: false, ..Setup::default() }.run(async |w| {
        let (nodes @ [a, b, c], bucket) = (w.replicas(""), bucket_with(w, bytes(100_000)).await);
        place(w, a, b, c);
        store(w, a, &bucket, 0..9, 10_000).await;
        w.wait(60).await;
        scenario(w, &bucket, nodes).await;
    });
}

async fn store(w: &World, node: NodeId, bucket: &Arc<Bucket>, keys: Range<usize>, size: usize) {
    for key in keys {
        put(w, node, bucket, key, size).await.unwrap();
    }
}

async fn delete(w: &World, node: NodeId, bucket: &Bucket, keys: Range<usize>) {
    for key in keys {
        w.objects(node).delete(bucket, &key.to_string()).await.unwrap();
    }
}

async fn stall_a_move(w: &World, bucket: &Arc<Bucket>, mover: NodeId, dying: NodeId) -> Arc<Bucket> {
    w.move_bucket(mover, bucket, 1).await.unwrap();
    let stage = || w.known_record(mover, bucket).moving_to().map(|(stage, _)| stage);
    w.until("it drains", async || stage() == Some(Stage::Draining)).await;
    w.crash(dying);
    w.wait(30).await;
    assert_eq!(stage(), Some(Stage::Draining));
    w.known_record(mover, bucket)
}

/// The objects that an operator is shown, whether that is exact, and the fingerprint.
async fn shown(w: &World, node: NodeId, bucket: &Bucket) -> (u64, bool, u64) {
    let census = w.objects(node).count_closely(std::slice::from_ref(bucket)).await.unwrap();
    (census.usage.objects, census.is_exact(), census.fingerprint)
}

#[test]
fn a_replica_that_misses_deletions_is_outvoted_in_a_count() {
    needs_rule("disputed_count_asks_the_third_replica", || {
        nearly_full(async |w, bucket, [a, b, _]| {
            let _behind = (missing_writes(w, &[b]), stop_anti_entropy(w));
            delete(w, a, bucket, 0..9).await;
            assert_eq!(usage(w, a, bucket).await.objects, 0);
            assert!(fitted(put(w, a, bucket, 0, 10_000).await));

            let (_, _, fingerprint) = shown(w, a, bucket).await;
            store(w, a, bucket, 0..1, 10_000).await;
            assert!(matches!(shown(w, a, bucket).await, (1, true, later) if later != fingerprint));
        })
    });
}

#[test]
fn deleting_makes_room_while_one_replica_is_behind_and_another_away() {
    needs_rule("quota_refuses_by_an_exact_count", || {
        nearly_full(async |w, bucket, [a, b, c]| {
            let _behind = stop_anti_entropy(w);
            unknown_to(w, b, async || delete(w, a, bucket, 0..5).await).await;
            w.crash(c);
            assert!(fitted(put(w, a, bucket, 10, 50_000).await));
            w.wait(10).await;
            assert!(!fitted(put(w, a, bucket, 11, 10_000).await));
        })
    });
}

#[test]
fn deleting_makes_room_while_each_of_two_replicas_lacks_other_deletions() {
    nearly_full(async |w, bucket, [a, b, c]| {
        let _behind = stop_anti_entropy(w);
        unknown_to(w, a, async || delete(w, c, bucket, 0..3).await).await;
        unknown_to(w, b, async || delete(w, c, bucket, 3..6).await).await;
        w.crash(c);
        assert!(fitted(put(w, a, bucket, 10, 60_000).await));
        w.wait(10).await;
        assert!(!fitted(put(w, a, bucket, 11, 10_000).await));
    });
}

#[test]
fn deleting_makes_just_as_much_room_amid_a_stalled_move() {
    needs_rule("quota_refuses_by_an_exact_count", || {
        nearly_full(async |w, bucket, [a, b, c]| {
            let bucket = &stall_a_move(w, bucket, a, c).await;
            assert!(!fitted(put(w, a, bucket, 10, 10_000).await));
            delete(w, b, bucket, 0..5).await;
            {
                let _no_walk = w.net().lose(Calls::named("Sketch"));
                let refusal = w.objects(a).put(bucket, "k", vec![7; 10_000].into()).await.unwrap_err();
                assert!(!matches!(refusal, cobble_objects::Error::QuotaExceeded(_)));
            }
            w.wait(30).await;
            store(w, a, bucket, 10..15, 10_000).await;
            assert!(!fitted(put(w, a, bucket, 15, 10_000).await));
        })
    });
}

#[test]
fn a_quota_holds_amid_a_stalled_move() {
    needs_rule("quota_adds_the_sets_of_a_move", || {
        nearly_full(async |w, bucket, [a, _, c]| {
            let bucket = &stall_a_move(w, bucket, a, c).await;
            let stored = stored_until_full(w, a, bucket).await;
            assert_eq!(stored, 2, "the quota was passed");
        })
    });
}

/// How many new objects of 3 kB fit.
async fn stored_until_full(w: &World, node: NodeId, bucket: &Arc<Bucket>) -> usize {
    let mut stored = 0;
    while fitted(put(w, node, bucket, 100 + stored, 3000).await) {
        stored += 1;
        w.wait(6).await;
    }
    stored
}

#[test]
fn rewrites_amid_a_stalled_move_take_no_more_room_than_at_rest() {
    nearly_full(async |w, bucket, [a, b, c]| {
        let bucket = &stall_a_move(w, bucket, a, c).await;
        delete(w, a, bucket, 0..2).await;
        for node in [a, b, a] {
            store(w, node, bucket, 2..9, 10_000).await;
        }
    });
}

#[test]
fn a_quota_holds_while_a_move_copies() {
    needs_rule("quota_adds_the_sets_of_a_move", || {
        nearly_full(async |w, bucket, [a, b, _]| {
            w.move_bucket(a, bucket, 1).await.unwrap();
            let stage = || w.known_record(a, bucket).moving_to().map(|(stage, _)| stage);
            while stage() != Some(Stage::Copying) {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            let slow = ["Sketch", "Store"].map(|call| w.net().lose(Calls::named(call).from(a)));
            w.wait(5).await;
            let bucket = &w.known_record(b, bucket);
            for key in 100..106 {
                let _ = w.objects(b).put(bucket, &key.to_string(), vec![7; 3000].into()).await;
                w.wait(6).await;
            }
            assert_eq!(stage(), Some(Stage::Copying));
            drop(slow);
            w.buckets_have_moved().await;
            assert_eq!(usage(w, b, &w.known_record(b, bucket)).await.objects, 11, "the quota was passed");
        })
    });
}

#[test]
fn what_a_move_has_copied_counts_once_without_a_walk() {
    needs_rule("mover_publishes_its_copies", || {
        nearly_full(async |w, bucket, [a, b, _]| {
            w.move_bucket(a, bucket, 1).await.unwrap();
            let stage = || w.known_record(b, bucket).moving_to().map(|(stage, _)| stage);
            w.until("it copies", async || stage() == Some(Stage::Copying)).await;
            w.wait(3).await;
            let _no_walk = w.net().lose(Calls::named("Sketch").from(b));
            assert!(fitted(put(w, b, &w.known_record(b, bucket), 100, 3000).await));
            assert_eq!(stage(), Some(Stage::Copying), "it has waited for the move to end");
        })
    });
}

#[test]
fn an_operator_is_shown_both_sets_of_a_stalled_move() {
    needs_rule("operator_is_shown_all_that_is_there", || {
        nearly_full(async |w, bucket, [a, _, c]| {
            let bucket = &stall_a_move(w, bucket, a, c).await;
            store(w, a, bucket, 7..14, 10).await;
            delete(w, a, bucket, 0..1).await;
            assert!(matches!(shown(w, a, bucket).await, (13, true, _)));

            let _no_walk = w.net().lose(Calls::named("Sketch"));
            assert!(matches!(shown(w, a, bucket).await, (16, false, _)));
        })
    });
}

#[test]
fn an_operator_is_shown_all_objects_although_each_replica_lacks_others() {
    needs_rule("operator_is_shown_all_that_is_there", || {
        nearly_full(async |w, bucket, [a, b, c]| {
            let _behind = stop_anti_entropy(w);
            unknown_to(w, a, async || store(w, c, bucket, 10..12, 10).await).await;
            unknown_to(w, b, async || store(w, c, bucket, 12..14, 10).await).await;
            w.crash(c);
            assert!(matches!(shown(w, a, bucket).await, (13, true, _)));
        })
    });
}

/// The objects that a member is shown, after she has deleted five of so many amid a stalled move.
fn check_what_a_member_is_shown(objects: usize, is_exact: bool) {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let [a, _, c] = w.replicas("");
        let bucket = &w.create_bucket(a, "photos").await.unwrap();
        let store = async |key: usize| _ = w.objects(a).put(bucket, &key.to_string(), "x".into()).await.unwrap();
        stream::iter(0..objects).for_each_concurrent(100, store).await;
        let bucket = &stall_a_move(w, bucket, a, c).await;
        delete(w, a, bucket, 0..5).await;
        let census = w.objects(a).account_usage(&bucket.owner).await.unwrap();
        let (shown, left) = (census.usage.objects, objects as u64 - 5);
        assert_eq!(census.is_exact(), is_exact, "{shown} of {objects} are shown");
        assert!(if is_exact { shown == left } else { shown >= left }, "{shown} of {objects} are shown");
    });
}

#[test]
fn a_member_is_shown_her_deletions_amid_a_stalled_move() {
    needs_rule("shown_usage_is_walked", || check_what_a_member_is_shown(9, true));
}

#[test]
fn a_member_is_shown_a_bound_as_such_amid_the_stalled_move_of_a_large_bucket() {
    check_what_a_member_is_shown(5_100, false);
}

#[test]
fn new_rules_are_applied_although_their_node_restarts_or_dies() {
    for comes_back in [true, false] {
        needs_rule("first_pass_is_resumed", || {
            nearly_full(async |w, bucket, [a, b, _]| {
                let long_ago = Rule { expiry: Some(Expiry::At(Date::UNIX_EPOCH)), ..Rule::default() };
                let ruled = bucket.clone();
                let change = w.as_member(b, |objects| async move {
                    let spender = ruled.owner_as_spender();
                    objects.configure_lifecycle(&ruled, &spender, |it| it.lifecycle = vec![long_ago.clone()]).await
                });
                change.await.unwrap();
                if comes_back {
                    w.restart(b).await
                } else {
                    w.crash(b)
                };
                w.wait(120).await;
                assert_eq!(usage(w, a, bucket).await.objects, 0);

                store(w, a, bucket, 0..1, 10).await;
                w.wait(120).await;
                assert_eq!(usage(w, a, bucket).await.objects, 1, "the pass is made again and again");
            })
        });
    }
}

#[test]
fn a_repeated_abort_removes_the_parts_that_a_dead_gateway_has_left() {
    needs_rule("repeated_abort_removes_the_parts", || {
        nearly_full(async |w, bucket, [a, b, _]| {
            let objects = w.objects(a);
            let id = objects.begin_multipart(bucket, "k", None, None, &Attributes::default()).await.unwrap();
            let upload = objects.multipart(bucket, "k", id).await.unwrap();
            let mut part = objects.draft_part(&upload, 1);
            part.body.write(&[7; 100]).await.unwrap();
            part.commit(Default::default(), None, None).await.unwrap();
            objects.repeat_abort(bucket, "another key", id).await.unwrap();

            let listing_of_parts = w.net().hold(Calls::named("Sketch").from(b));
            let _abort = w.as_member(b, |objects| async move { objects.end_multipart(upload).await });
            listing_of_parts.catches(1).await;
            w.crash(b);
            assert_eq!(usage(w, a, bucket).await.bytes, 90_100);
            objects.repeat_abort(bucket, "k", id).await.unwrap();
            assert_eq!(usage(w, a, bucket).await.bytes, 90_000);
        })
    });
}

#[test]
fn a_repeated_deletion_of_a_version_frees_the_room_that_a_dead_gateway_has_left() {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let [a, b, _] = w.replicas("");
        let bucket = w.create_bucket(a, "photos").await.unwrap();
        let bucket = &w.set_versioning(a, &bucket, Versioning::Enabled).await.unwrap();
        w.put_large_version(a, bucket, "k").await.unwrap();
        let current = w.put_large_version(a, bucket, "k").await.unwrap();

        let removal_of_the_copy = w.net().lose(Calls::named("Store"));
        let _deletion = w.delete_versions(b, bucket, "k", &[current]);
        removal_of_the_copy.catches(1).await;
        w.crash(b);
        assert_eq!(usage(w, a, bucket).await.objects, 2);
        removal_of_the_copy.release();
        w.delete_versions(a, bucket, "k", &[current]).await.unwrap();
        assert_eq!(usage(w, a, bucket).await.objects, 1);
    })
}
