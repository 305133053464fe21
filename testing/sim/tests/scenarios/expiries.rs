//! Changes of tags and expiries that meet each other, stalled writes, purges and joins. [`Edits`] checks every answer.

use std::time::Duration;

use cobble_cluster::Tuning;
use cobble_model::{Kind, NodeId, PartitionId};
use cobble_sim::{Calls, Edits, Setup, World, fake::Trap, needs_rule};
use futures::FutureExt;

use crate::{
    moves::old_and_new,
    staging::{SEVERAL_COLLECTIONS, collecting, place, recover, stop_anti_entropy},
};

/// Gives the scenario the object "k", which the watermarks have passed, its replicas, and two gateways that are no
/// replicas.
fn with_old_object(scenario: impl AsyncFnOnce(&World, &Edits, [NodeId; 3], [NodeId; 2])) {
    Setup { sites: 5, ..collecting() }.run(async |w| {
        let (edits, replicas) = (Edits::new(w).await, w.replicas(""));
        edits.put(replicas[0], "k").await.unwrap();
        w.wait(SEVERAL_COLLECTIONS).await;
        let gateways = w.nodes_except(&replicas);
        scenario(w, &edits, replicas, [gateways[0], gateways[1]]).await;
        for node in w.nodes() {
            edits.get(node, "k").await.unwrap();
        }
    });
}

async fn holds_no_object(w: &World, node: NodeId) -> bool {
    w.entries(node, PartitionId(0)).await.iter().all(|(key, _)| key.kind() != Kind::OBJECT)
}

fn hold(w: &World, call: &'static str, gateway: NodeId) -> Trap {
    w.net().hold(Calls::named(call).from(gateway))
}

#[test]
fn a_change_of_tags_that_is_acknowledged_stops_an_expiry_that_had_not_seen_it() {
    for call in ["PrepareSwap", "AcceptSwap"] {
        with_old_object(async |w, edits, _, [x, y]| {
            let (stalled, expiry) = loop {
                let (stalled, expiry) = (hold(w, call, x), edits.expire(x, "k"));
                w.wait(2).await;
                if stalled.caught() > 0 {
                    break (stalled, expiry);
                }
            };
            let value = edits.edit(y, "k").await.unwrap();
            stalled.release();
            assert!(!expiry.await.unwrap());
            assert_eq!(edits.get(x, "k").await.unwrap().pop(), value);
        });
    }
}

#[test]
fn a_change_of_tags_that_an_expiry_overtakes_learns_that_the_object_is_gone() {
    with_old_object(async |w, edits, _, [x, y]| {
        let (stalled, edit) = (hold(w, "AcceptSwap", y), edits.edit(y, "k"));
        stalled.catches(3).await;
        assert!(edits.expire(x, "k").await.unwrap());
        stalled.release();
        assert_eq!(edit.await.unwrap(), None);
    });
}

/// Lets the closed watermarks get ahead of the resolved watermarks, and then takes a replica away, so that they stay
/// there.
async fn lose_a_site_between_closed_watermark_and_resolved_watermark(w: &World, replica: NodeId) {
    let _apart = stop_anti_entropy(w);
    w.wait(SEVERAL_COLLECTIONS).await;
    w.crash(replica);
    w.wait(5).await;
}

#[test]
fn a_change_of_tags_finishes_a_half_made_expiry_while_a_site_is_away() {
    with_old_object(async |w, edits, [_, _, c], [x, y]| {
        let (lost, _expiry) = (w.net().lose(Calls::named("AcceptSwap").from(x).replies()), edits.expire(x, "k"));
        lost.catches(3).await;
        w.crash(x);
        lose_a_site_between_closed_watermark_and_resolved_watermark(w, c).await;

        let began = w.elapsed();
        assert_eq!(edits.edit(y, "k").await.unwrap(), None);
        assert!(w.elapsed() - began < Duration::from_secs(2));
        recover(w, c).await;
        recover(w, x).await;
    });
}

#[test]
fn an_object_that_expires_while_a_site_is_away_stays_gone_and_is_forgotten() {
    with_old_object(async |w, edits, replicas @ [.., c], [x, _]| {
        lose_a_site_between_closed_watermark_and_resolved_watermark(w, c).await;
        assert!(edits.expire(x, "k").await.unwrap());
        w.list_objects(x, &edits.bucket).await.unwrap();
        recover(w, c).await;
        for node in replicas {
            w.until("nothing is left of the object", async || holds_no_object(w, node).await).await;
        }
    });
}

#[test]
fn an_expiry_is_carried_through_a_move_and_forgotten_after_it() {
    Setup { sites: 3, ..collecting() }.run(async |w| {
        let edits = Edits::new(w).await;
        let (old, new) = old_and_new(w).await;
        edits.put(old[0], "k").await.unwrap();
        w.wait(SEVERAL_COLLECTIONS).await;
        let (apart, lost) = (stop_anti_entropy(w), w.net().lose(Calls::named("AcceptSwap").to(old[2])));
        w.wait(SEVERAL_COLLECTIONS).await;
        assert!(edits.expire(old[0], "k").await.unwrap());

        w.remove(old[0], &old).await.unwrap();
        drop((apart, lost));
        w.settle().await;
        assert!(edits.get(new[0], "k").await.unwrap().is_empty());
        for node in new {
            w.until("nothing is left of the object", async || holds_no_object(w, node).await).await;
        }
    });
}

#[test]
fn an_edit_that_a_rival_finished_is_not_made_a_second_time() {
    with_old_object(async |w, edits, [a, b, c], [x, y]| {
        let unaccepted = w.net().hold(Calls::named("AcceptSwap").from(x).to(b).to(c));
        let first = edits.edit(x, "k");
        unaccepted.catches(2).await;
        w.wait(1).await;
        let _hears_a = w.net().lose(Calls::named("PrepareSwap").from(y).to(c));
        edits.edit(y, "k").await.unwrap();
        unaccepted.release();
        first.await.unwrap();
        assert_eq!(edits.get(a, "k").await.unwrap().len(), 3);
    });
}

#[test]
fn an_edit_that_stalled_until_its_promise_was_purged_undoes_no_other() {
    with_old_object(async |w, edits, [a, ..], [x, y]| {
        let stalled = hold(w, "AcceptSwap", x);
        let first = edits.edit(x, "k");
        stalled.catches(3).await;
        w.pause(x);
        w.wait(SEVERAL_COLLECTIONS).await;
        let overtaken = hold(w, "AcceptSwap", y);
        let second = edits.edit(y, "k");
        overtaken.catches(3).await;

        stalled.release();
        w.wait(1).await;
        edits.get(a, "k").await.unwrap();
        overtaken.release();
        let value = second.await.unwrap().unwrap();
        w.resume(x);
        let _ = first.await;
        assert!(edits.get(a, "k").await.unwrap().contains(&value));
    });
}

#[test]
fn an_edit_that_stalled_until_a_deletion_was_purged_revives_nothing() {
    let tuning = Tuning { collection_delay: Duration::from_secs(60), ..Tuning::default() };
    Setup { sites: 5, tuning, ..collecting() }.run(async |w| {
        let (edits, replicas) = (Edits::new(w).await, w.replicas(""));
        let [x, y] = [0, 1].map(|index| w.nodes_except(&replicas)[index]);
        edits.put(x, "k").await.unwrap();
        // A closed watermark comes to lie between the deletion's stamp and the edit's ballot.
        w.wait(178 - w.cluster(x).now().micros() / 1_000_000 % 60).await;
        let (undelivered, deletion) = (hold(w, "Store", y), edits.delete(y, "k"));
        w.wait(4).await;
        let (stalled, edit) = (hold(w, "AcceptSwap", x), edits.edit(x, "k"));
        stalled.catches(3).await;
        undelivered.release();
        deletion.await.unwrap();
        edit.await.unwrap_err();
        for node in replicas {
            w.until("the tombstone is purged", async || holds_no_object(w, node).await).await;
        }

        stalled.release();
        w.wait(1).await;
        assert!(edits.get(y, "k").await.unwrap().is_empty());
    });
}

#[test]
fn an_edit_is_read_although_the_nearest_replica_missed_it_and_has_a_full_disk() {
    needs_rule("closed_watermark_lets_the_third_answer", || {
        with_old_object(async |w, edits, [near, b, c], [x, y]| {
            let _apart = stop_anti_entropy(w);
            place(w, y, near, b);
            place(w, y, near, c);
            let _missing = w.net().lose(Calls::named("AcceptSwap").to(near));
            let value = edits.edit(x, "k").await.unwrap();
            w.wait(60).await;
            w.disk(near).fill();
            let began = w.elapsed();
            assert_eq!(edits.get(y, "k").await.unwrap().pop(), value);
            assert!(w.elapsed() - began < Duration::from_secs(2));
        })
    });
}

#[test]
fn an_old_object_can_be_edited_while_its_learners_hold_nothing() {
    Setup { sites: 3, ..collecting() }.run(async |w| {
        let edits = Edits::new(w).await;
        let (old, new) = old_and_new(w).await;
        edits.put(old[0], "k").await.unwrap();
        w.wait(SEVERAL_COLLECTIONS).await;

        let no_joins = w.stop_repair();
        w.remove(old[0], &old).await.unwrap();
        let value = edits.edit(new[0], "k").await.unwrap();
        no_joins.release();
        w.settle().await;
        assert_eq!(edits.get(new[1], "k").await.unwrap().pop(), value);
    });
}

/// Either request is held at each of its calls while the other runs, and may die there, also with a replica away and until
/// the watermarks have passed it.
#[test]
fn a_swap_of_tags_and_an_expiry_never_both_follow_one_version() {
    for (call, is_tagging) in ["PrepareSwap", "AcceptSwap"].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        for case in 0..16 {
            let [at_replies, dies, lacks_one, is_long] = [1, 2, 4, 8].map(|bit| case & bit != 0);
            Setup { seed: case, sites: 5, ..collecting() }.run(async |w| {
                let (edits, replicas) = (Edits::new(w).await, w.replicas(""));
                let [x, y] = [0, 1].map(|index| w.nodes_except(&replicas)[index]);
                edits.put(x, "k").await.unwrap();
                w.wait(SEVERAL_COLLECTIONS).await;
                w.isolate(&replicas[..usize::from(lacks_one)]);
                let begin = |node, is_tagging: bool| match is_tagging {
                    true => edits.edit(node, "k").map(drop).left_future(),
                    false => edits.expire(node, "k").map(drop).right_future(),
                };
                let calls = Calls::named(call).from(x);
                let stalled = w.net().hold(if at_replies { calls.replies() } else { calls });
                let first = begin(x, is_tagging);
                stalled.catches(1).await;
                w.pause(x);
                begin(y, !is_tagging).await;
                w.wait(if is_long { SEVERAL_COLLECTIONS } else { 0 }).await;
                stalled.release();
                w.resume(x);
                if dies {
                    w.restart(x).await;
                }
                first.await;
                w.heal().await;
                w.wait(SEVERAL_COLLECTIONS).await;
                for node in w.nodes() {
                    edits.get(node, "k").await.unwrap();
                }
            });
        }
    }
}
