//! A quota refuses only by what its member can list, and holds although entries that no listing shows take no room.

use std::{sync::Arc, time::Duration};

use cobble_model::NodeId;
use cobble_objects::{
    Attributes, Bucket, Error, Etag, ListRequest, MultipartId, NewBucket, Objects, VersionId, Versioning,
};
use cobble_sim::{Calls, Failure, Setup, World, needs_rule};
use tokio::time::{sleep, timeout};

use crate::quotas::{bucket_with, bytes, fitted, put, usage};

const QUOTA: u64 = 30_000;

/// What a member asks for. Keys are numbers, and an upload has one part.
#[derive(Clone, Copy, Debug)]
enum Ask {
    Put(usize, usize),
    Upload(usize, usize),
    Complete(usize, MultipartId),
    Abort(usize, MultipartId),
    Delete(usize, VersionId),
}

async fn serve(objects: Arc<Objects>, bucket: Arc<Bucket>, ask: Ask) -> Result<(), Error> {
    match ask {
        Ask::Put(key, size) => objects.put(&bucket, &key.to_string(), vec![7; size].into()).await.map(drop),
        Ask::Upload(key, size) => {
            let id = objects.begin_multipart(&bucket, &key.to_string(), None, None, &Attributes::default()).await?;
            let mut part = objects.draft_part(&objects.multipart(&bucket, &key.to_string(), id).await?, 1);
            part.body.write(&vec![7; size]).await?;
            part.commit(Etag::default(), None, None).await.map(drop)
        }
        Ask::Complete(key, id) => {
            let (upload, parts) = objects.multipart_to_complete(&bucket, (&key.to_string(), id), &[1]).await?;
            objects.complete(upload, parts.into_iter().flatten().collect(), Etag::default()).await.map(drop)
        }
        Ask::Abort(key, id) => objects.end_multipart(objects.multipart(&bucket, &key.to_string(), id).await?).await,
        Ask::Delete(key, id) => {
            objects.delete_versions(&bucket, &key.to_string(), &[(id, &Default::default())]).await.map(drop)
        }
    }
}

/// The client hangs up after `patience`.
async fn ask_for(w: &World, node: NodeId, bucket: &Arc<Bucket>, ask: Ask, patience: Duration) -> Result<(), Failure> {
    let bucket = bucket.clone();
    w.as_member(node, move |objects| async move {
        timeout(patience, serve(objects, bucket, ask)).await.unwrap_or(Err(Error::Contended))
    })
    .await
}

async fn ask(w: &World, node: NodeId, bucket: &Arc<Bucket>, ask: Ask) -> Result<(), Failure> {
    ask_for(w, node, bucket, ask, Duration::from_secs(60)).await
}

/// What a member's listings show.
#[derive(Debug, Default)]
struct Listed {
    bytes: u64,
    /// Of `bytes`, those of uploads that are listed beside their objects, since their completions were cut short.
    listed_twice: u64,
    entries: u64,
    versions: Vec<(usize, VersionId)>,
    uploads: Vec<(usize, MultipartId)>,
}

impl Listed {
    /// No entry here counts for more than this beside its body.
    const PER_ENTRY: u64 = 200;

    async fn by(objects: Arc<Objects>, bucket: Arc<Bucket>) -> Result<Self, Error> {
        let (mut all, request) = (Self::default(), ListRequest { limit: 1000, ..ListRequest::default() });
        let mut sizes = Vec::new();
        for (key, version) in objects.list_versions(&bucket, request.clone(), None).await?.page.items {
            sizes.push((key.clone(), version.summary.size));
            all.versions.push((key.parse().unwrap(), version.summary.version));
            (all.bytes, all.entries) = (all.bytes + version.summary.size, all.entries + 1);
        }
        for (key, upload) in objects.list_multiparts(&bucket, request, None).await?.items {
            all.uploads.push((key.parse().unwrap(), upload.id));
            let parts = objects.list_parts(&objects.multipart(&bucket, &key, upload.id).await?, 1, 10).await?;
            let size = parts.iter().map(|part| part.segment.size).sum::<u64>();
            all.bytes += size;
            all.listed_twice += if sizes.contains(&(key, size)) { size } else { 0 };
            all.entries += 1 + parts.len() as u64;
        }
        Ok(all)
    }

    async fn at(w: &World, node: NodeId, bucket: &Arc<Bucket>) -> Self {
        w.until_ok(async || w.as_member(node, |it| Self::by(it, bucket.clone())).await.map_err(|it| format!("{it:?}")))
            .await
    }
}

fn scene(setup: Setup, is_versioned: bool, scenario: impl AsyncFnOnce(&World, &Arc<Bucket>, [NodeId; 3])) {
    setup.run(async |w| {
        let (nodes, mut bucket) = (w.replicas(""), bucket_with(w, bytes(QUOTA)).await);
        if is_versioned {
            bucket = w.set_versioning(nodes[0], &bucket, Versioning::Enabled).await.unwrap();
        }
        w.wait(5).await;
        scenario(w, &bucket, nodes).await;
    });
}

/// The second node answers a request that leaves 12 kB hidden, and dies before it has removed them.
fn leftovers_take_no_room(is_versioned: bool, first: Ask, last: fn(&Listed) -> Ask) {
    scene(Setup::default(), is_versioned, async |w, bucket, [a, b, _]| {
        ask(w, a, bucket, first).await.unwrap();
        put(w, a, bucket, 0, 10).await.unwrap();
        let last = last(&Listed::at(w, a, bucket).await);
        ask(w, b, bucket, last).await.unwrap();
        w.crash(b);
        let listed = Listed::at(w, a, bucket).await.bytes;
        assert!(usage(w, a, bucket).await.bytes > listed, "nothing was left over");

        assert!(fitted(ask(w, a, bucket, Ask::Upload(1, (QUOTA - listed - 2000) as usize)).await));
        let shown = w.objects(a).listed_usage_of(&[Bucket::clone(bucket)], drop).await.unwrap();
        assert!(shown.is_exact() && shown.usage.bytes == QUOTA - 2000, "she is shown {:?}", shown.usage);
        assert!(!fitted(put(w, a, bucket, 2, 3000).await));
        w.wait(20).await;
        assert_eq!(usage(w, a, bucket).await.bytes, QUOTA - 2000, "the leftovers stay");
        assert!(!fitted(put(w, a, bucket, 2, 3000).await), "the quota was passed");
    });
}

#[test]
fn a_deleted_version_takes_no_room_although_its_gateway_has_died() {
    for rule in ["hidden_entries_take_no_room", "walk_ends_with_any_change", "walk_leads_to_the_leftovers"] {
        needs_rule(rule, || leftovers_take_no_room(true, Ask::Put(0, 12_000), |it| Ask::Delete(0, it.versions[1].1)));
    }
}

#[test]
fn the_parts_of_an_ended_upload_take_no_room_although_its_gateway_has_died() {
    needs_rule("hidden_entries_take_no_room", || {
        for is_versioned in [false, true] {
            leftovers_take_no_room(is_versioned, Ask::Upload(5, 12_000), |it| Ask::Abort(5, it.uploads[0].1));
            leftovers_take_no_room(is_versioned, Ask::Upload(5, 12_000), |it| Ask::Complete(5, it.uploads[0].1));
        }
    });
}

#[test]
fn a_version_that_a_stalled_write_has_archived_counts_once_and_is_kept() {
    needs_rule("hidden_entries_take_no_room", || {
        scene(Setup::default(), true, async |w, bucket, [a, b, c]| {
            put(w, a, bucket, 0, 12_000).await.unwrap();
            w.wait(5).await;
            let step = w.net().hold(Calls::named("AcceptSwap").from(b));
            let stalled = put(w, b, bucket, 0, 100);
            step.catches(1).await;
            // This node has never counted, so it does before it hands out the last room.
            assert!(fitted(put(w, c, bucket, 1, 16_000).await));
            step.release();
            stalled.await.unwrap();
            w.wait(30).await;
            assert_eq!(Listed::at(w, a, bucket).await.bytes, 28_100);
            assert!(!fitted(put(w, c, bucket, 2, 3000).await));
        })
    });
}

#[test]
fn parts_and_old_versions_fill_a_quota_and_are_walked_once_for_many_refusals() {
    scene(Setup::default(), true, async |w, bucket, [a, ..]| {
        for filling in [Ask::Put(0, 12_000), Ask::Put(0, 10), Ask::Upload(1, 12_000)] {
            ask(w, a, bucket, filling).await.unwrap();
        }
        w.wait(5).await;
        assert!(!fitted(put(w, a, bucket, 2, 7000).await));
        let _no_walk = w.net().lose(Calls::named("Sketch"));
        for _ in 0..5 {
            assert!(!fitted(put(w, a, bucket, 2, 7000).await));
        }
    });
}

#[test]
fn a_write_that_only_another_under_way_keeps_out_is_not_called_too_large() {
    scene(Setup::default(), false, async |w, bucket, [a, ..]| {
        let mut under_way = w.objects(a).draft(bucket, "k");
        under_way.reserve(20_000).await.unwrap();
        let refusal = put(w, a, bucket, 0, 20_000).await;
        assert!(matches!(refusal, Err(Failure::Objects(Error::Cluster(cobble_cluster::Error::Overloaded)))));
        drop(under_way);
        put(w, a, bucket, 0, 20_000).await.unwrap();
    });
}

/// A count of all the account's buckets takes half a minute to be paid for.
fn with_many_buckets(scenario: impl AsyncFnOnce(&World, &[Arc<Bucket>], NodeId)) {
    Setup { partitions: 64, ..Setup::default() }.run(async |w| {
        let (node, mut buckets) = (w.nodes()[0], Vec::new());
        let objects = w.objects(node);
        let owner = objects.create_account("member").await.unwrap().id.clone();
        for number in 0..50 {
            let new = NewBucket { shards: Some(64), ..NewBucket::default() };
            buckets.push(objects.create_bucket(&format!("bucket-{number}"), &owner, new).await.unwrap());
        }
        objects.set_account_quota(&owner, bytes(QUOTA)).await.unwrap();
        scenario(w, &buckets, node).await;
    });
}

#[test]
fn an_account_with_many_buckets_can_keep_replacing_a_file() {
    needs_rule("written_buckets_are_counted_apart", || {
        with_many_buckets(async |w, buckets, node| {
            for _ in 0..20 {
                put(w, node, &buckets[0], 0, 4000).await.unwrap();
            }
        })
    });
}

#[test]
fn an_account_with_many_buckets_is_not_refused_by_an_old_count() {
    needs_rule("quota_refuses_by_a_fresh_count", || {
        with_many_buckets(async |w, buckets, node| {
            put(w, node, &buckets[0], 0, 20_000).await.unwrap();
            w.wait(35).await;
            w.objects(w.nodes()[1]).delete(&buckets[0], "0").await.unwrap();
            w.until("it is stored", async || {
                let outcome = put(w, node, &buckets[1], 0, 20_000).await;
                assert!(!matches!(outcome, Err(Failure::Objects(Error::QuotaExceeded(_)))), "an empty account is full");
                outcome.is_ok()
            })
            .await;
        })
    });
}

/// One member keeps her bucket near its quota, while nodes die or are cut off and her clients hang up. New bytes all come
/// through the first node, through which the quota is exact. Returns how many writes were refused and stored.
fn random_run(seed: u64) -> (u32, u32) {
    let mut outcomes = (0, 0);
    let setup = Setup { seed, fast_writes: true, small_limits: seed % 4 >= 2, ..Setup::default() };
    scene(setup, seed.is_multiple_of(2), async |w, bucket, [a, b, c]| {
        // Beyond one quota's worth, the blocks of failed uploads count too.
        let (dice, mut failed) = (w.dice(), 0);
        for _ in 0..60 {
            let before = Listed::at(w, a, bucket).await;
            assert!(before.bytes - before.listed_twice <= QUOTA, "the quota was passed: {before:?}");
            let (key, size, other) = (dice.within(0..=3), dice.within(1000..=14_000), dice.pick(&[b, c]));
            let (node, request) = match dice.within(0..=6) {
                0 | 1 if !before.versions.is_empty() => {
                    let (key, id) = dice.pick(&before.versions);
                    (other, Ask::Delete(key, id))
                }
                0..=3 if !before.uploads.is_empty() => {
                    let (key, id) = dice.pick(&before.uploads);
                    (other, dice.pick(&[Ask::Complete(key, id), Ask::Abort(key, id)]))
                }
                4 => (a, Ask::Upload(key, size)),
                _ => (a, Ask::Put(key, size)),
            };
            let patience = dice.millis(if dice.chance(0.25) { 0..=800 } else { 60_000..=60_000 });
            match ask_for(w, node, bucket, request, patience).await {
                Err(Failure::Objects(Error::QuotaExceeded(_))) => {
                    let after = Listed::at(w, a, bucket).await;
                    let needed = |it: &Listed| it.bytes + (it.entries + 2) * Listed::PER_ENTRY + size as u64;
                    let needed = needed(&before).max(needed(&after)) + u64::saturating_sub(failed, QUOTA);
                    assert!(needed > QUOTA, "{request:?} was refused beside {before:?}");
                    outcomes.0 += 1;
                }
                Ok(()) => outcomes.1 += u32::from(node == a),
                Err(_) => failed += if let Ask::Upload(..) = request { size as u64 } else { 0 },
            }
            if node == other && dice.chance(0.6) {
                if dice.chance(0.5) {
                    w.crash(other)
                } else {
                    w.isolate(&[other])
                };
                sleep(dice.millis(0..=8000)).await;
                w.heal().await;
                w.until("it is ready", async || w.is_ready(other)).await;
            }
        }
        w.wait(30).await;
        let listed = Listed::at(w, a, bucket).await;
        let room = QUOTA
            .saturating_sub(listed.bytes + (listed.entries + 1) * Listed::PER_ENTRY + failed.saturating_sub(QUOTA));
        assert!(room == 0 || fitted(put(w, a, bucket, 9, room as usize).await), "no room beside {listed:?}");
    });
    outcomes
}

#[test]
fn random_runs_near_a_quota_refuse_nothing_that_fits_and_never_pass_it() {
    let (refused, stored) = (0..24).map(random_run).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(refused > 24 && stored > 100, "{refused} were refused, and {stored} stored");
}

#[test]
fn random_runs_near_a_quota_notice_a_missing_rule() {
    for rule in ["hidden_entries_take_no_room", "quota_refuses_by_a_fresh_count", "walk_ends_with_any_change"] {
        let _off = cobble_model::mutation::without(rule);
        assert!((0..100).any(|seed| std::panic::catch_unwind(|| random_run(seed)).is_err()), "{rule}");
    }
}
