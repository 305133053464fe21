//! A move stands still because a replica is away, and a plain write to its new shards has failed. Its key can still be swapped.

use std::sync::Arc;

use cobble_judge::Value;
use cobble_model::shard_move::Stage;
use cobble_objects::Bucket;
use cobble_sim::{Calls, Setup, needs_rule};
use futures::future::join_all;

use crate::{
    swaps::{Scene, scene},
    swaps_in_moves::{reach, record},
};

/// Leaves the intent of a PUT of "k" on a quorum, and the PUT itself on the last replica only.
async fn fail_in_the_new_set(s: &Scene<'_>, new: &Arc<Bucket>) {
    let ([a, b, _], y) = (s.replicas, s.gateways[1]);
    s.w.get_object(y, new, "k").await.unwrap();
    let intent = s.hold("Store", y, &[a, b]);
    let put = s.w.put_object(y, new, "k");
    intent.catches(2).await;
    intent.release();
    let _lost = s.lose("Store", y, &[a, b]);
    put.await.unwrap_err();
}

fn two_trips() -> Setup {
    Setup { fast_writes: false, ..Setup::default() }
}

async fn ends_with(s: &Scene<'_>, value: Option<Value>) {
    s.w.heal().await;
    s.w.buckets_have_moved().await;
    assert_eq!(s.get(s.gateways[0]).await.unwrap(), value);
}

#[test]
fn one_of_many_swaps_wins_while_the_replica_with_a_failed_write_is_away() {
    for exists in [true, false] {
        needs_rule("key_with_an_intent_is_closed", || {
            scene(two_trips(), async |s| {
                let from = if exists { s.put(s.gateways[0]).await.ok() } else { None };
                let stalled = (s.w.net().lose(Calls::named("Count")), s.w.stop_repair());
                let new = reach(s, Stage::Draining).await;
                s.w.wait(4).await;
                fail_in_the_new_set(s, &new).await;
                s.w.isolate(&s.replicas[2..]);
                drop(stalled);
                let swaps = s.w.nodes_except(&s.replicas[2..]).into_iter().map(|node| s.w.swap(node, &new, "k", from));
                let made: Vec<_> =
                    join_all(swaps.collect::<Vec<_>>()).await.into_iter().flat_map(Result::unwrap).collect();
                assert_eq!((made.len(), record(s).moving_to()), (1, Some((Stage::Draining, 1))));
                ends_with(s, Some(made[0])).await;
            })
        });
    }
}

#[test]
fn a_swap_that_stalled_before_its_key_was_closed_does_not_win_too() {
    for call in ["PrepareSwap", "AcceptSwap"] {
        needs_rule("swap_heeds_a_closed_key", || {
            scene(two_trips(), async |s| {
                let ([x, y], from) = (s.gateways, s.put(s.gateways[0]).await.ok());
                let stalled_move = (s.w.net().lose(Calls::named("Count")), s.w.stop_repair());
                let new = reach(s, Stage::Draining).await;
                s.w.wait(4).await;
                let (stalled, early) = (s.hold(call, x, &[]), s.w.swap(x, &new, "k", from));
                stalled.catches(3).await;
                s.w.pause(x);
                fail_in_the_new_set(s, &new).await;
                s.w.isolate(&s.replicas[2..]);
                let made = s.w.swap(y, &new, "k", from).await.unwrap();
                stalled.release();
                s.w.resume(x);
                assert_eq!((made.is_some(), early.await.unwrap()), (true, None));
                drop(stalled_move);
                ends_with(s, made).await;
            })
        });
    }
}
