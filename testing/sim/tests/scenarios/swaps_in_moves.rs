//! Conditional writes while their bucket moves to new shards. Gateways use the record that they are given.

use std::{sync::Arc, time::Duration};

use cobble_model::{mutation, shard_move::Stage};
use cobble_objects::Bucket;
use cobble_sim::{Calls, Failure, Setup, Shows, fake::Trap, known_issue, needs_rule};
use futures::future::join_all;
use tokio::time::sleep;

use crate::{
    staging::collecting,
    swaps::{Scene, scene},
};

fn moving(setup: Setup, scenario: impl AsyncFnOnce(&Scene)) {
    let _unaware = mutation::without("write_takes_the_latest_record");
    scene(setup, scenario);
}

/// The first replica moves the bucket.
pub fn record(s: &Scene) -> Arc<Bucket> {
    s.w.known_record(s.replicas[0], &s.bucket)
}

pub async fn reach(s: &Scene<'_>, stage: Stage) -> Arc<Bucket> {
    if record(s).moving_to().is_none() {
        s.w.move_bucket(s.replicas[0], &s.bucket, 1).await.unwrap();
    }
    let began = s.w.elapsed();
    while record(s).moving_to().is_none_or(|(now, _)| now != stage) {
        assert!(s.w.elapsed() - began < Duration::from_secs(200), "the move never came to {stage:?}");
        sleep(Duration::from_millis(1)).await;
    }
    record(s)
}

/// The move goes no further until the trap is released.
async fn draining(s: &Scene<'_>) -> (Arc<Bucket>, Trap) {
    let (new, stalled) = (reach(s, Stage::Draining).await, s.w.net().lose(Calls::named("Count")));
    s.w.wait(4).await;
    (new, stalled)
}

/// Every swap must have had an answer.
fn answers<T>(outcomes: Vec<Result<T, Failure>>) -> Vec<T> {
    outcomes.into_iter().map(Result::unwrap).collect()
}

#[test]
fn a_creator_finds_the_object_in_the_old_shards() {
    needs_rule("swap_looks_under_the_new_set", || {
        moving(collecting(), async |s| {
            let (x, first) = (s.gateways[0], s.put(s.gateways[0]).await.ok());
            let (new, stalled) = draining(s).await;
            assert_eq!(s.w.swap(x, &new, "k", None).await.unwrap(), None);
            let second = s.w.swap(x, &new, "k", first).await.unwrap();
            drop(stalled);
            let copying = reach(s, Stage::Copying).await;
            s.w.swap(x, &copying, "k", second).await.unwrap().unwrap();
            s.w.moves_leave_nothing_behind().await;
        })
    });
}

#[test]
fn a_gateway_that_has_not_heard_of_the_move_finds_the_object_in_the_new_shards() {
    needs_rule("swap_heeds_the_move", || {
        moving(collecting(), async |s| {
            let (new, _stalled) = draining(s).await;
            s.w.put_object(s.gateways[0], &new, "k").await.unwrap();
            assert_eq!(s.swap(s.gateways[1], None).await.unwrap(), None);
        })
    });
}

#[test]
fn of_racing_creators_exactly_one_wins_in_every_stage_with_any_record_and_a_site_cut_off() {
    let cases = (0..16).zip([Stage::Preparing, Stage::Draining, Stage::Freezing, Stage::Copying].into_iter().cycle());
    cases.for_each(|(seed, stage)| {
        moving(Setup { seed, ..collecting() }, async |s| {
            let (new, away) = (reach(s, stage).await, &s.replicas[2..2 + seed as usize / 8]);
            s.w.isolate(away);
            for key in ["k", "second", "third"] {
                let records = [&new, &s.bucket];
                let racers =
                    s.w.nodes_except(away).into_iter().flat_map(|node| records.map(|it| s.w.swap(node, it, key, None)));
                let outcomes = answers(join_all(racers.collect::<Vec<_>>()).await);
                assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
            }
        })
    });
}

#[test]
fn a_swap_that_is_late_when_its_shard_freezes_is_read_listed_and_acknowledged() {
    for rule in ["final_shard_heeds_no_promise", "swap_stays_with_its_attempts"] {
        needs_rule(rule, || {
            moving(Setup::default(), async |s| {
                let ([a, b, c], [x, y]) = (s.replicas, s.gateways);
                let (new, stalled_move) = draining(s).await;
                let (repair, stalled) = (s.w.stop_repair(), s.hold("AcceptSwap", x, &[b, c]));
                let first = s.w.swap(x, &new, "k", None);
                stalled.catches(2).await;
                s.w.pause(x);
                s.w.until("the first replica has accepted it", async || s.held(a).await.is_some()).await;
                let unheard =
                    (s.lose("PrepareSwap", y, &[a]), s.lose("AcceptSwap", y, &[]), s.lose("AcceptSwap", x, &[]));
                s.w.swap(y, &new, "k", None).await.unwrap_err();
                s.w.wait(2).await;
                drop((repair, stalled_move, unheard));

                let copying = reach(s, Stage::Copying).await;
                let _no_copies = s.lose("Sketch", a, &[]);
                assert_eq!(s.w.list_objects(y, &copying).await.unwrap(), ["k"]);
                let read = s.get(y).await.unwrap();
                stalled.release();
                s.w.resume(x);
                assert_eq!(first.await.unwrap(), read);
            })
        });
    }
}

#[test]
fn a_swap_that_stalled_until_the_old_shards_were_cleared_starts_again_in_the_new() {
    needs_rule("swap_heeds_the_clearing", || {
        moving(Setup::default(), async |s| {
            let (x, from) = (s.gateways[0], s.put(s.gateways[0]).await.ok());
            let (new, stalled_move) = draining(s).await;
            let (stalled, swap) = (s.hold("PrepareSwap", x, &[]), s.w.swap(x, &new, "k", from));
            stalled.catches(3).await;
            s.w.pause(x);
            drop(stalled_move);
            s.w.until("the bucket has moved", async || record(s).moving_to().is_none()).await;
            stalled.release();
            s.w.resume(x);
            swap.await.unwrap().unwrap();
        })
    });
}

#[test]
fn a_bucket_moves_under_fifty_creations_a_second() {
    for rule in ["freezing_waits_for_repair", "swap_in_a_move_reaches_every_replica"] {
        needs_rule(rule, || {
            scene(Setup::default(), async |s| {
                reach(s, Stage::Preparing).await;
                let mut creations = Vec::new();
                while record(s).moving_to().is_some_and(|(stage, _)| stage < Stage::Copying) {
                    assert!(creations.len() < 50 * 45, "the move is held up");
                    let node = s.w.dice().pick(&s.w.nodes());
                    creations.push(s.w.swap(
                        node,
                        &s.w.known_record(node, &s.bucket),
                        &creations.len().to_string(),
                        None,
                    ));
                    sleep(Duration::from_millis(20)).await;
                }
                assert!(answers(join_all(creations).await).iter().all(Option::is_some));
            });
        });
    }
}

/// Known issue 60.
#[test]
fn a_swap_is_answered_although_its_gateway_stood_still_after_an_attempt_until_the_move_had_ended() {
    known_issue(Shows::Always, "MovedMeanwhile", || {
        moving(Setup::default(), async |s| {
            let (x, from) = (s.gateways[0], s.put(s.gateways[0]).await.ok());
            let (new, stalled_move) = draining(s).await;
            let (stalled, swap) = (s.hold("AcceptSwap", x, &[]), s.w.swap(x, &new, "k", from));
            stalled.catches(3).await;
            s.w.pause(x);
            drop(stalled_move);
            s.w.until("the bucket has moved", async || record(s).moving_to().is_none()).await;
            stalled.release();
            s.w.resume(x);
            swap.await.unwrap().unwrap();
        })
    });
}

/// Known issue 60.
#[test]
fn a_swap_does_not_wait_for_a_freeze_that_a_silent_replica_holds_up() {
    known_issue(Shows::Always, "it waited for the freeze", || {
        scene(Setup::default(), async |s| {
            let freezing = reach(s, Stage::Freezing).await;
            let silent = s.w.net().hold(Calls::named("Count").to(s.replicas[2]));
            silent.catches(1).await;
            s.w.swap(s.gateways[0], &freezing, "k", None).await.unwrap().unwrap();
            assert_eq!(
                s.w.known_record(s.gateways[0], &s.bucket).moving_to(),
                freezing.moving_to(),
                "it waited for the freeze"
            );
        })
    });
}
