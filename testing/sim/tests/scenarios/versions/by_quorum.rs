//! A bucket that holds objects gets its first versioning while a replica is away.

use std::time::Duration;

use cobble_model::{Kind, PartitionId, mutation, shard_move::Stage};
use cobble_objects::{Condition, VersionId, Versioning};
use cobble_sim::{Calls, Setup, needs_rule};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::{Scene, calm};
use crate::staging::missing_writes;

/// Gateways go by their gossip here. "k" holds an object.
fn scene(scenario: impl AsyncFnOnce(Scene)) {
    Setup { fast_writes: false, sites: 5, ..calm() }.run(async |w| {
        let (replicas, bucket) = (w.replicas(""), w.create_bucket(w.nodes()[0], "photos").await.unwrap());
        let s = Scene { w, bucket, near: replicas[0], far: w.nodes_except(&replicas)[0] };
        s.put().await;
        w.wait(30).await;
        scenario(s).await;
    });
}

#[test]
fn a_deletion_that_failed_on_the_absent_replica_takes_no_object_once_versioning_is_on() {
    for (rule, unnoticed) in
        [("fence_buries_failed_writes", 0), ("fence_buries_failed_writes", 30), ("fence_needs_all_three", 0)]
    {
        needs_rule(rule, || {
            scene(async |s| {
                let ([a, b, third], repair) = (s.w.replicas(""), s.w.stop_repair());
                let lost = missing_writes(s.w, &[a, b]);
                s.w.put_marker(s.far, &s.bucket, "k").await.unwrap_err();
                drop(lost);
                s.w.isolate(&[third]);
                s.w.wait(unnoticed).await;
                s.set(Versioning::Enabled).await;
                repair.release();
                s.w.heal().await;
                s.w.converge().await;
                assert_eq!([s.put().await, VersionId::Null][..], s.versions().await);
            })
        });
    }
}

#[test]
fn one_request_gives_a_bucket_versioning_however_long_its_objects_take() {
    // With three sites no node can stand in.
    Setup { sites: 3, ..calm() }.run(async |w| {
        let [near, far, third] = w.replicas("");
        let s = Scene { w, bucket: w.create_bucket(near, "photos").await.unwrap(), near, far };
        let (objects, bucket) = (&w.objects(near), &s.bucket);
        let noise = || (0..400).flat_map(|_| w.cluster(near).random().to_le_bytes()).collect();
        let put = |number: u32| async move { objects.put(bucket, &number.to_string(), noise()).await };
        stream::iter(0..1500).map(put).buffered(50).try_for_each(async |_| Ok(())).await.unwrap();
        w.crash(third);
        w.wait(30).await;
        w.net().choke(&w.site_of(far), Some(50_000));
        let began = w.elapsed();
        s.set(Versioning::Enabled).await;
        let took = w.elapsed() - began;
        assert!(took > Duration::from_secs(45), "it is no long request, since it took {took:?}");
        w.net().heal();
        let bucket = &w.known_record(near, bucket);
        objects.delete(bucket, "7").await.unwrap();
        assert!(objects.get_version(bucket, "7", Some(VersionId::Null)).await.unwrap().is_some());
    })
}

#[test]
fn a_plain_write_that_stalled_before_its_stamp_does_not_reach_the_replica_without_a_fence() {
    needs_rule("last_look_heeds_the_record", || {
        scene(async |s| {
            let (third, repair) = (s.w.replicas("")[2], s.w.stop_repair());
            let stalled = s.w.net().hold(Calls::named("Ask").from(s.far));
            let marker = s.w.put_marker(s.far, &s.bucket, "k");
            stalled.catches(2).await;
            s.w.pause(s.far);
            stalled.release();
            s.w.wait(2).await;
            s.w.crash(third);
            s.w.wait(10).await;
            s.set(Versioning::Enabled).await;
            let id = s.put().await;
            s.w.wait(10).await;
            s.w.restart(third).await;
            s.w.wait(10).await;
            s.w.resume(s.far);
            let marker = marker.await.unwrap();
            let held = s.w.entries(third, PartitionId(0)).await;
            let mut objects = held.iter().filter(|(key, _)| key.kind() == Kind::OBJECT);
            assert!(objects.all(|(_, entry)| entry.content.is_some()), "a plain deletion has reached it");
            repair.release();
            s.w.converge().await;
            assert_eq!(s.versions().await, [marker, id, VersionId::Null]);
        })
    });
}

#[test]
fn a_bucket_gets_versioning_in_each_stage_of_a_move_that_an_absent_replica_holds_up() {
    for stage in [Stage::Preparing, Stage::Draining, Stage::Freezing, Stage::Copying, Stage::Clearing] {
        scene(async |s| {
            hold_up_move(&s, stage).await;
            s.set(Versioning::Enabled).await;
            let first = s.put().await;
            s.w.heal().await;
            s.w.buckets_have_moved().await;
            assert_eq!([s.put().await, first, VersionId::Null][..], s.versions().await);
        })
    }
}

async fn hold_up_move(s: &Scene<'_>, stage: Stage) {
    s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
    while s.w.known_record(s.near, &s.bucket).moving_to().unwrap().0 < stage {
        sleep(Duration::from_millis(5)).await;
    }
    s.w.crash(s.w.replicas("")[2]);
}

#[test]
fn a_conditional_write_that_has_heard_of_the_move_but_not_of_versioning_keeps_versions() {
    let _unaware = mutation::without("write_takes_the_latest_record");
    scene(async |s| {
        let objects = s.w.objects(s.far);
        let first = objects.put(&s.bucket, "c", "first".into()).await.unwrap();
        hold_up_move(&s, Stage::Draining).await;
        let draining = s.w.known_record(s.near, &s.bucket);
        s.set(Versioning::Enabled).await;
        objects.delete_if(&draining, "c", &Condition::matching(first.etag)).await.unwrap();
        let kept = objects.get_version(&draining, "c", Some(VersionId::Null)).await.unwrap();
        assert_eq!(kept.map(|kept| kept.summary), Some(first));
    })
}
