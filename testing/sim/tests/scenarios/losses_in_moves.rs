//! A loss that is accepted during or after a bucket's move takes no old object, and undoes no later deletion.

use std::{sync::Arc, time::Duration};

use cobble_model::{NodeId, shard_move::Stage};
use cobble_objects::Bucket;
use cobble_sim::{Calls, Setup, World, needs_rule};
use tokio::time::{sleep, timeout};

use crate::staging::{SEVERAL_COLLECTIONS, accept_loss, collecting, needs_rule_without};

async fn reach(w: &World, node: NodeId, bucket: &Arc<Bucket>, stage: Stage) {
    let reached = async {
        while w.known_record(node, bucket).moving_to().is_none_or(|(now, _)| now != stage) {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(Duration::from_secs(200), reached).await.unwrap();
}

async fn lose_and_accept(w: &World, lost: [NodeId; 2]) {
    lost.into_iter().for_each(|node| w.wipe(node));
    w.heal().await;
    w.wait(30).await;
    assert!(!accept_loss(w, lost[0], true).await.unwrap().is_empty());
}

/// The bucket's object "k" has three copies, and the value that is returned. The last replica dies as the copying begins.
async fn copy_without_the_third(w: &World) -> (Arc<Bucket>, u64) {
    let [a, _, c] = w.replicas("");
    let bucket = w.create_bucket(a, "photos").await.unwrap();
    let value = w.put_object(a, &bucket, "k").await.unwrap();
    w.converge().await;
    w.move_bucket(a, &bucket, 1).await.unwrap();
    reach(w, a, &bucket, Stage::Copying).await;
    w.crash(c);
    (bucket, value)
}

#[test]
fn an_old_object_outlasts_the_loss_of_the_two_replicas_that_took_its_copy() {
    needs_rule_without("loss_forwards_left_sets", "move_waits_for_the_third_copy", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("");
            let (bucket, value) = copy_without_the_third(w).await;
            w.wait(120).await;
            lose_and_accept(w, [a, b]).await;
            w.wait(30).await;
            w.buckets_have_moved().await;
            assert_eq!(w.get_object(c, &w.known_record(c, &bucket), "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_move_that_waits_for_a_third_copy_serves_members_and_ends_with_a_stand_in() {
    let mut setup = Setup { sites: 5, ..collecting() };
    setup.tuning.stand_in_after = Duration::from_secs(120);
    setup.run(async |w| {
        let [a, b, _] = w.replicas("");
        let (bucket, value) = copy_without_the_third(w).await;
        w.wait(40).await;
        assert_eq!(w.get_object(b, &bucket, "k").await.unwrap(), Some(value));
        w.put_object(b, &bucket, "other").await.unwrap();
        w.delete_object(a, &bucket, "k").await.unwrap();
        assert_eq!(w.known_record(a, &bucket).moving_to(), Some((Stage::Copying, 1)));
        w.wait(180).await;
        w.buckets_have_moved().await;
        assert_eq!(w.list_objects(b, &bucket).await.unwrap(), ["other"]);
        w.until("the hold is lifted", async || w.cluster(a).local_holds().await.is_empty()).await;
    });
}

#[test]
fn a_move_whose_hold_was_lost_ends_and_undoes_no_later_deletion() {
    let scenario = || {
        Setup { sites: 4, partitions: 8, ..collecting() }.run(async |w| {
            let (node, keys) = (w.nodes()[0], Vec::from_iter((0..40).map(|number| format!("{number:02}"))));
            let bucket = w.create_bucket(node, "photos").await.unwrap();
            w.move_bucket(node, &bucket, 1).await.unwrap();
            w.buckets_have_moved().await;
            let bucket = w.known_record(node, &bucket);
            for key in &keys {
                w.put_object(node, &bucket, key).await.unwrap();
            }
            w.converge().await;
            let replicas = |shard| w.layout().placement(shard).unwrap().replicas;
            let old = replicas(bucket.shards()[0]);
            let (mover, fourth) = (old[0], w.nodes_except(&old)[0]);
            w.crash(fourth);
            w.wait(30).await;
            w.move_bucket(mover, &bucket, 8).await.unwrap();
            reach(w, mover, &bucket, Stage::Draining).await;
            let stalled = w.net().lose(Calls::named("Count"));
            w.wait(5).await;
            let new = w.known_record(mover, &bucket);
            let shared = new.shards().iter().map(|&it| replicas(it)).find(|it| it.contains(&fourth)).unwrap();
            let lost = Vec::from_iter(shared.into_iter().filter(|&node| node != fourth));
            lose_and_accept(w, [lost[0], lost[1]]).await;
            w.wait(30).await;

            let (deleted, kept) = keys.split_at(30);
            for key in deleted {
                w.delete_object(mover, &new, key).await.unwrap();
            }
            w.wait(SEVERAL_COLLECTIONS).await;
            for key in deleted {
                assert_eq!(w.get_object(mover, &new, key).await.unwrap(), None);
            }
            stalled.release();
            w.buckets_have_moved().await;
            assert_eq!(w.list_objects(mover, &new).await.unwrap(), kept);
        })
    };
    needs_rule("lost_holds_are_placed_again", scenario);
    // As if the review of the loss were slow to begin.
    needs_rule_without("revived_version_is_claimed", "loss_may_have_taken_a_hold", scenario);
}
