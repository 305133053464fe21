//! An operator deletes a bucket with all that it holds, while nodes die, the bucket moves and members write. And the log
//! of such acts.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Date, Kind, NodeId, PartitionId, shard_move::Stage};
use cobble_objects::{
    Act, Attributes, Bookmark, Bucket, Doomed, Error, Etag, ListRequest, Log, Outcome, Standing, Versioning,
};
use cobble_sim::{Calls, Failure, Setup, World, needs_rule};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::staging::collecting;

/// Not recorded for the judge, who knows of no deletion but a member's.
async fn put(w: &World, node: NodeId, bucket: &Arc<Bucket>, key: usize) -> Result<(), Failure> {
    let bucket = bucket.clone();
    w.as_member(node, move |objects| async move {
        let mut draft = objects.draft(&bucket, &key.to_string());
        draft.write(&vec![key as u8; if key.is_multiple_of(10) { 20_000 } else { 10 }]).await?;
        draft.commit(Etag::default(), &Attributes::default()).await.map(drop)
    })
    .await
}

async fn filled(w: &World, node: NodeId) -> Arc<Bucket> {
    let bucket = w.create_bucket(node, "photos").await.unwrap();
    try_join_all((0..100).map(|key| put(w, node, &bucket, key))).await.unwrap();
    bucket
}

async fn delete_by_force(w: &World, node: NodeId, bucket: &Bucket) {
    let doomed = Doomed::Bucket { name: bucket.name.clone(), id: bucket.id };
    w.as_member(node, |objects| async move { objects.delete_by_force(doomed).await }).await.unwrap();
}

async fn ends(w: &World, node: NodeId) {
    w.until("the deletion has ended", async || w.objects(node).forced_deletions().is_empty()).await;
    assert!(w.objects(node).known_bucket("photos").is_none());
}

async fn nothing_is_left(w: &World) {
    for node in w.nodes() {
        let is_object = |(key, entry): &(cobble_model::Key, cobble_model::Entry)| {
            key.kind().0 >= Kind::OBJECT.0 && entry.content.is_some()
        };
        w.until("no object is left", async || !w.entries(node, PartitionId(0)).await.iter().any(is_object)).await;
        w.until("the blocks are freed", async || w.disk(node).image().blocks.is_empty()).await;
    }
}

#[test]
fn a_forced_deletion_is_finished_by_another_node_and_frees_every_block() {
    needs_rule("forced_deletions_are_resumed", || {
        collecting().run(async |w| {
            let [first, other, _] = w.replicas("");
            let bucket = filled(w, first).await;
            delete_by_force(w, first, &bucket).await;
            w.crash(first);
            let restored =
                w.as_member(other, |objects| async move { objects.set_standing(&bucket, Standing::InService).await });
            assert!(matches!(restored.await, Err(Failure::Objects(Error::BeingDeleted))));
            ends(w, other).await;
            w.restart(first).await;
            nothing_is_left(w).await;
        })
    });
}

#[test]
fn a_forced_deletion_ends_at_every_stage_of_a_move_and_amid_writes_that_have_not_heard_of_it() {
    let stages = [Stage::Preparing, Stage::Draining, Stage::Freezing, Stage::Copying, Stage::Clearing];
    let stages = [None].into_iter().chain(stages.map(Some));
    for (stage, has_versions) in stages.flat_map(|stage| [(stage, false), (stage, true)]) {
        collecting().run(async |w| {
            let [mover, deleter, writer] = w.replicas("");
            let mut bucket = filled(w, mover).await;
            if has_versions {
                bucket = w.set_versioning(mover, &bucket, Versioning::Enabled).await.unwrap();
                try_join_all((0..60).map(|key| put(w, mover, &bucket, key))).await.unwrap();
            }
            if stage.is_some() {
                w.move_bucket(mover, &bucket, 1).await.unwrap();
            }
            while w.known_record(mover, &bucket).moving_to().map(|(now, _)| now) != stage {
                sleep(Duration::from_millis(5)).await;
            }
            let late_writes = join_all((0..30).map(async |turn| {
                sleep(Duration::from_millis(300) * turn).await;
                put(w, writer, &bucket, 10 * (turn as usize % 15)).await
            }));
            futures::join!(delete_by_force(w, deleter, &bucket), late_writes);
            ends(w, deleter).await;
            w.moves_leave_nothing_behind().await;
            nothing_is_left(w).await;
        })
    }
}

#[test]
fn a_node_that_wakes_with_an_old_order_leaves_the_next_bucket_of_that_name_alone() {
    collecting().run(async |w| {
        let [first, other, _] = w.replicas("");
        let old = filled(w, first).await;
        delete_by_force(w, first, &old).await;
        w.pause(first);
        ends(w, other).await;
        let new = filled(w, other).await;
        w.resume(first);
        w.wait(120).await;
        let count = w.as_member(first, |objects| async move {
            let new = objects.current_bucket(&new.name).await?;
            let page = objects.list(&new, ListRequest { limit: 1000, ..ListRequest::default() }).await?;
            Ok((page.items.len(), new.standing))
        });
        assert_eq!(count.await.unwrap(), (100, Standing::InService));
    })
}

#[test]
fn a_gateway_that_missed_a_suspension_learns_of_it_by_its_first_read_and_a_move_goes_on() {
    needs_rule("suspension_seals_the_shards", || {
        let stages = [Stage::Preparing, Stage::Draining, Stage::Freezing, Stage::Copying, Stage::Clearing];
        for stage in [None].into_iter().chain(stages.map(Some)) {
            // Most sites must take the suspension without the two gateways.
            cobble_sim::Setup { sites: 5, ..collecting() }.run(async |w| {
                let [mover, operator, lister] = w.replicas("");
                let reader = w.nodes_except(&w.replicas(""))[0];
                let bucket = filled(w, mover).await;
                if stage.is_some() {
                    w.move_bucket(mover, &bucket, 1).await.unwrap();
                }
                while w.known_record(reader, &bucket).moving_to().map(|(now, _)| now) != stage {
                    sleep(Duration::from_millis(5)).await;
                }
                let deaf = [reader, lister].map(|node| {
                    [
                        Calls::named("PushRecords").to(node),
                        Calls::named("OutlastLeases").to(node),
                        Calls::named("Missing").from(node),
                    ]
                    .map(|it| w.net().lose(it))
                });
                let (record, standing) = (bucket.clone(), |node| w.known_record(node, &bucket).standing);
                w.as_member(
                    operator,
                    |objects| async move { objects.set_standing(&record, Standing::Suspended).await },
                )
                .await
                .unwrap();
                assert_eq!([reader, lister].map(standing), [Standing::InService; 2]);

                let record = w.known_record(reader, &bucket);
                w.as_member(reader, |objects| async move { objects.get(&record, "1").await }).await.unwrap();
                let (record, all) =
                    (w.known_record(lister, &bucket), ListRequest { limit: 1000, ..Default::default() });
                let listed = w.as_member(lister, |objects| async move { objects.list(&record, all).await }).await;
                assert_eq!([reader, lister].map(standing), [Standing::Suspended; 2]);
                assert_eq!(listed.unwrap().items.len(), 100);
                drop(deaf);
                w.moves_leave_nothing_behind().await;
            })
        }
    });
}

#[test]
fn the_audit_log_keeps_its_latest_acts_in_order_whatever_the_clocks_say() {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let log = |number: u64| {
            let act = Act {
                time: Date::from_seconds(u64::from(u16::MAX) - number),
                operator: String::new(),
                node: String::new(),
                action: String::new(),
                subject: number.to_string(),
                reason: String::new(),
                outcome: Outcome::Done,
            };
            w.as_member(w.nodes()[number as usize % 3], |objects| async move {
                objects.store_act(Log::Main, objects.place_act(Log::Main).await?, &act).await
            })
        };
        let read = async || {
            let acts = w
                .as_member(w.nodes()[0], |objects| async move { objects.acts(Bookmark::default(), 20_000).await })
                .await;
            Vec::from_iter(acts.unwrap().acts.into_iter().map(|act| act.subject.parse::<u64>().unwrap()))
        };
        try_join_all((0..3).map(log)).await.unwrap();
        assert_eq!(BTreeSet::from_iter(read().await), [0, 1, 2].into(), "acts at the same moment are all kept");
        for number in 3..10_010 {
            log(number).await.unwrap();
        }
        assert_eq!(read().await, Vec::from_iter((10..10_010).rev()));
    })
}
