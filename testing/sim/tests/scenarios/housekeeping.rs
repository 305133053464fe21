//! Expiry, abandoned uploads, edits and quotas, beside members who go on writing.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::NodeId;
use cobble_objects::{
    Acl, Attributes, Bucket, Condition, DAY, Date, Error, Expiry, INLINE_LIMIT, ListRequest, MultipartId, Quota, Rule,
    Tag,
};
use cobble_sim::{Calls, Failure, Setup, Started, World, needs_rule};
use futures::TryStreamExt;

use crate::staging::{YEAR, set_clocks};

/// These scenarios expire objects behind the judge's back, so they make their requests without it.
fn with_rule(rule: Rule, scenario: impl AsyncFnOnce(&World, &Arc<Bucket>, [NodeId; 3])) {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let nodes = w.replicas("");
        let bucket = w.create_bucket(nodes[0], "photos").await.unwrap();
        let configured = w.as_member(nodes[0], |objects| async move {
            objects.configure(&bucket, |settings| settings.lifecycle = vec![rule.clone()]).await
        });
        scenario(w, &configured.await.unwrap(), nodes).await;
    });
}

fn after_two_days() -> Rule {
    Rule { expiry: Some(Expiry::AfterDays(2)), abort_after_days: Some(2), ..Rule::default() }
}

fn put(w: &World, node: NodeId, bucket: &Arc<Bucket>, body: Vec<u8>) -> impl Started<()> + use<> {
    let bucket = bucket.clone();
    w.as_member(node, |objects| async move { objects.put(&bucket, "k", body.into()).await.map(drop) })
}

async fn get(w: &World, node: NodeId, bucket: &Arc<Bucket>) -> Option<Vec<u8>> {
    let bucket = bucket.clone();
    let read = w.as_member(node, |objects| async move {
        let Some(object) = objects.get(&bucket, "k").await? else { return Ok(None) };
        let pieces: Vec<Bytes> = objects.body(&object, 0..object.summary.size).try_collect().await?;
        Ok(Some(pieces.concat()))
    });
    read.await.unwrap()
}

fn tidy_as_in(w: &World, node: NodeId, bucket: &Arc<Bucket>, days: u32) -> impl Started<()> + use<> {
    let bucket = bucket.clone();
    w.as_member(node, move |objects| async move { objects.tidy(&bucket, objects.now() + days * DAY).await })
}

/// Bytes, objects and unfinished uploads.
async fn usage(w: &World, node: NodeId, bucket: &Arc<Bucket>) -> (u64, u64, u64) {
    let bucket = bucket.clone();
    w.wait(2).await;
    let usage = w.as_member(node, |objects| async move { objects.bucket_usage(&bucket).await }).await.unwrap();
    (usage.bytes, usage.objects, usage.uploads)
}

/// An upload with one part of 100 bytes.
async fn half_an_upload(w: &World, node: NodeId, bucket: &Arc<Bucket>) -> MultipartId {
    let bucket = bucket.clone();
    let begun = w.as_member(node, |objects| async move {
        let id = objects.begin_multipart(&bucket, "k", None, None, &Attributes::default()).await?;
        let mut part = objects.draft_part(&objects.multipart(&bucket, "k", id).await?, 1);
        part.body.write(&[7; 100]).await?;
        part.commit(Default::default(), None, None).await.map(|_| id)
    });
    begun.await.unwrap()
}

#[test]
fn objects_and_uploads_go_when_their_days_are_up_and_not_before() {
    with_rule(after_two_days(), async |w, bucket, [a, b, _]| {
        put(w, a, bucket, b"old".into()).await.unwrap();
        half_an_upload(w, a, bucket).await;
        tidy_as_in(w, b, bucket, 1).await.unwrap();
        assert_eq!(usage(w, b, bucket).await, (103, 1, 1));

        tidy_as_in(w, b, bucket, 3).await.unwrap();
        assert_eq!(usage(w, b, bucket).await, (0, 0, 0));
        let bucket = bucket.clone();
        let request = ListRequest { limit: 10, ..ListRequest::default() };
        let uploads = w.as_member(a, |objects| async move { objects.list_multiparts(&bucket, request, None).await });
        assert!(uploads.await.unwrap().items.is_empty());
    });
}

#[test]
fn a_housekeeper_expires_objects_unasked_while_a_site_is_away() {
    with_rule(
        Rule { expiry: Some(Expiry::At(Date::from_micros(0))), ..Rule::default() },
        async |w, bucket, [a, b, _]| {
            put(w, a, bucket, b"old".into()).await.unwrap();
            w.crash(a);
            w.wait(30 * 60).await;
            w.nodes().into_iter().for_each(|node| w.clock(node).set_error(24 * 60 * 60));
            w.wait(30 * 60).await;
            assert_eq!(get(w, b, bucket).await, None);
        },
    );
}

/// Its notice and its promise stay behind.
#[test]
fn what_an_interrupted_pass_has_left_goes_in_the_next_daily_one() {
    let long_ago = Rule { expiry: Some(Expiry::At(Date::from_micros(0))), ..Rule::default() };
    with_rule(long_ago, async |w, bucket, [a, b, _]| {
        put(w, a, bucket, b"old".into()).await.unwrap();
        let stalled = w.net().hold(Calls::named("PrepareSwap").from(b));
        w.objects(b).tidy_soon(bucket.clone());
        stalled.catches(2).await;
        w.restart(b).await;
        stalled.release();
        w.wait(60).await;
        assert_eq!(get(w, a, bucket).await.unwrap(), b"old");
        w.wait(20 * 60).await;
        w.nodes().into_iter().for_each(|node| w.clock(node).set_error(24 * 60 * 60));
        w.wait(21 * 60).await;
        assert_eq!(get(w, b, bucket).await, None);
    });
}

#[test]
fn clocks_that_all_jump_ahead_expire_nothing_and_abort_no_upload() {
    crate::staging::needs_rule_without("rules_wait_for_the_proven_time", "steady_time", || {
        with_rule(after_two_days(), async |w, bucket, [a, b, _]| {
            put(w, a, bucket, b"new".into()).await.unwrap();
            half_an_upload(w, a, bucket).await;
            w.wait(30 * 60).await;
            set_clocks(w, &w.nodes(), YEAR).await;
            w.wait(30 * 60).await;
            assert_eq!(usage(w, b, bucket).await, (103, 1, 1));
        })
    });
}

#[test]
fn an_expiry_loses_to_an_overwrite_that_it_did_not_see() {
    // The overwrite comes after the listing, and before each of the expiry's trips.
    for held_up in ["Read", "PrepareSwap", "AcceptSwap"] {
        with_rule(after_two_days(), async |w, bucket, [a, b, _]| {
            put(w, a, bucket, b"old".into()).await.unwrap();
            w.wait(1).await;
            let delay = w.net().hold(Calls::named(held_up).from(b));
            let expiry = tidy_as_in(w, b, bucket, 3);
            delay.catches(1).await;
            put(w, a, bucket, b"new".into()).await.unwrap();
            delay.release();
            expiry.await.unwrap();
            assert_eq!(get(w, b, bucket).await.unwrap(), b"new");
        });
    }
}

/// A lock whose holder has died, and that another client has tried to take, or keeps trying to.
#[test]
fn an_object_expires_although_conditional_writes_were_refused_for_it() {
    for keeps_trying in [false, true] {
        with_rule(after_two_days(), async |w, bucket, [a, b, _]| {
            put(w, a, bucket, b"old".into()).await.unwrap();
            let gateway = w.objects(a);
            let is_taken = async || {
                let mut draft = gateway.draft(bucket, "k");
                draft.condition = Condition::absent();
                draft.commit(Default::default(), &Attributes::default()).await.is_ok()
            };
            assert!(!is_taken().await);
            let pass = tidy_as_in(w, b, bucket, 3);
            for _ in 0..if keeps_trying { 100 } else { 0 } {
                if is_taken().await {
                    break;
                }
            }
            pass.await.unwrap();
            assert_ne!(get(w, b, bucket).await.as_deref(), Some(&b"old"[..]));
        });
    }
}

#[test]
fn an_expiry_loses_to_new_tags_that_it_did_not_see() {
    let doomed = |value: &str| vec![Tag { key: "doomed".into(), value: value.into() }];
    with_rule(Rule { tags: doomed("y"), ..after_two_days() }, async |w, bucket, [a, b, _]| {
        let gateway = w.objects(a);
        let tag = async |value| {
            let object = gateway.get(bucket, "k").await.unwrap().unwrap();
            gateway.edit(bucket, "k", object, |it| it.tags = doomed(value)).await.unwrap();
        };
        put(w, a, bucket, b"old".into()).await.unwrap();
        tag("y").await;
        let delay = w.net().hold(Calls::named("PrepareSwap").from(b));
        let pass = tidy_as_in(w, b, bucket, 3);
        delay.catches(1).await;
        tag("n").await;
        delay.release();
        pass.await.unwrap();
        assert_eq!(get(w, b, bucket).await.unwrap(), b"old");
    });
}

#[test]
fn an_edit_brings_back_neither_replaced_bytes_nor_a_deleted_object() {
    for (size, replacement) in [(3, Some(b"new")), (INLINE_LIMIT + 1, Some(b"new")), (INLINE_LIMIT + 1, None)] {
        with_rule(Rule::default(), async |w, bucket, [a, b, _]| {
            put(w, a, bucket, vec![1; size]).await.unwrap();
            let bucket_there = bucket.clone();
            let edit = w.as_member(b, move |objects| async move {
                let seen = objects.get(&bucket_there, "k").await?.unwrap();
                match replacement {
                    Some(body) => objects.put(&bucket_there, "k", Bytes::from_static(body)).await.map(drop)?,
                    None => objects.delete(&bucket_there, "k").await?,
                }
                objects.edit(&bucket_there, "k", seen, |attributes| attributes.acl = Acl::PublicRead).await
            });
            let edited = edit.await;
            let is_gone = matches!(edited, Err(Failure::Objects(Error::NoSuchKey)));
            assert!(if replacement.is_some() { edited.is_ok() } else { is_gone }, "{edited:?}");
            assert_eq!(get(w, a, bucket).await, replacement.map(Vec::from));
        });
    }
}

#[test]
fn a_part_that_arrives_after_its_upload_ended_is_removed_and_other_uploads_are_spared() {
    with_rule(Rule::default(), async |w, bucket, [a, b, _]| {
        half_an_upload(w, a, bucket).await;
        let (ended, bucket_there) = (half_an_upload(w, a, bucket).await, bucket.clone());
        let late = w.as_member(a, move |objects| async move {
            let upload = objects.multipart(&bucket_there, "k", ended).await?;
            let mut part = objects.draft_part(&upload, 2);
            objects.end_multipart(upload).await?;
            tokio::time::sleep(std::time::Duration::from_secs(10)).await;
            part.body.write(&[7; 5]).await?;
            part.commit(Default::default(), None, None).await
        });
        late.await.unwrap();
        assert_eq!(usage(w, b, bucket).await.0, 105);
        tidy_as_in(w, b, bucket, 0).await.unwrap();
        assert_eq!(usage(w, b, bucket).await.0, 100);
    });
}

#[test]
fn a_bucket_without_rules_is_scanned_only_if_it_has_parts() {
    needs_rule("bucket_without_rules_is_not_scanned", || {
        Setup { partitions: 4, ..Setup::default() }.run(async |w| {
            let a = w.nodes()[0];
            let let_pass = async |days: i64| {
                w.nodes().into_iter().for_each(|node| w.clock(node).set_error(days * 24 * 60 * 60));
                w.wait(30 * 60).await;
            };
            let scans = || w.net().traffic(|_, _, name| ["Range", "Sketch"].contains(&name)).messages;
            let bucket = &w.create_bucket(a, "photos").await.unwrap();
            put(w, a, bucket, b"old".into()).await.unwrap();
            let_pass(0).await;
            let before = scans();
            let_pass(1).await;
            assert_eq!(scans(), before);

            let (ended, bucket_there) = (half_an_upload(w, a, bucket).await, bucket.clone());
            let late = w.as_member(a, move |objects| async move {
                let upload = objects.multipart(&bucket_there, "k", ended).await?;
                let mut part = objects.draft_part(&upload, 2);
                objects.end_multipart(upload).await?;
                tokio::time::sleep(std::time::Duration::from_secs(10)).await;
                part.body.write(&[7; 5]).await?;
                part.commit(Default::default(), None, None).await
            });
            late.await.unwrap();
            assert_eq!(usage(w, a, bucket).await.0, 8);
            let_pass(2).await;
            assert_eq!(usage(w, a, bucket).await.0, 3);
        })
    });
}

#[test]
fn a_request_that_an_uploads_end_overtakes_does_not_take_its_parts_for_missing() {
    needs_rule("missing_parts_need_their_upload", || {
        with_rule(Rule::default(), async |w, bucket, [a, ..]| {
            let (id, bucket) = (half_an_upload(w, a, bucket).await, bucket.clone());
            let overtaken = w.as_member(a, move |objects| async move {
                let upload = objects.multipart(&bucket, "k", id).await?;
                objects.end_multipart(upload.clone()).await?;
                tokio::time::sleep(std::time::Duration::from_secs(10)).await;
                Ok((objects.list_parts(&upload, 1, 10).await, objects.parts(&upload, vec![1]).await))
            });
            assert!(matches!(overtaken.await.unwrap(), (Err(Error::NoSuchUpload), Err(Error::NoSuchUpload))));
        })
    });
}

#[test]
fn finding_a_key_a_bucket_and_room_under_a_quota_waits_for_no_trip() {
    with_rule(Rule::default(), async |w, bucket, [a, b, _]| {
        let bucket = bucket.clone();
        let set_up = w.as_member(a, |objects| async move {
            objects
                .configure(&bucket, |settings| settings.quota = Quota { bytes: Some(10_000), objects: None })
                .await?;
            objects.create_account("member").await
        });
        let id = set_up.await.unwrap().id.clone();
        w.wait(5).await;

        w.isolate(&[b]);
        let admit = |bytes| {
            let id = id.clone();
            w.as_member(b, move |objects| async move {
                objects.key(&id).await?;
                objects.draft(&objects.bucket("photos").await?, "k").reserve(bytes).await
            })
        };
        // An entry counts for 128 bytes and its name: a kind, the bucket's id and "k".
        let (began, metadata) = (w.elapsed(), 128 + 1 + 8 + 1);
        admit(9000 - metadata).await.unwrap();
        assert_eq!(w.elapsed(), began);
        // For the last tenth it tries to count first. Without an answer it still gives out all the room, and no more.
        admit(10_000 - metadata).await.unwrap();
        assert!(matches!(admit(10_001 - metadata).await, Err(Failure::Objects(Error::QuotaExceeded(_)))));
    });
}

#[test]
fn what_a_node_heard_while_its_disk_was_full_outlasts_a_later_restart() {
    needs_rule("gossip_is_saved_later", || {
        Setup::default().run(async |w| {
            let node = w.site(2)[0];
            w.disk(node).fill();
            let added = w.add_node(0).await;
            w.wait(10).await;
            w.heal().await;
            w.wait(10).await;

            w.isolate(&[node]);
            w.restart(node).await;
            assert!(w.cluster(node).nodes().iter().any(|member| member.id == added));
        })
    });
}
