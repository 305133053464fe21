//! Rivals for one key, among them plain writes. Each is owed an answer, and the judge checks that it is true.

use std::time::Duration;

use cobble_judge::Value;
use cobble_model::{NodeId, mutation};
use cobble_objects::Condition;
use cobble_sim::{Edits, Setup, Shows, Started, known_issue, needs_rule};
use futures::future::{join, join_all};
use tokio::time::sleep;

use crate::swaps::{Scene, scene};

fn fast_writing(seed: u64) -> Setup {
    Setup { seed, fast_writes: true, ..Setup::default() }
}

impl Scene<'_> {
    /// A PUT that is not recorded.
    fn beat(&self, node: NodeId) -> impl Started<()> + use<> {
        let bucket = self.bucket.clone();
        self.w.as_member(node, |it| async move { it.put(&bucket, "busy", "beat".into()).await.map(drop) })
    }

    /// Leaves a promise above all that has been written, by a swap that is refused.
    async fn promise(&self) {
        assert_eq!(self.swap(self.gateways[1], Some(Value::MAX)).await.unwrap(), None);
    }

    /// The first gateway's `request` gets its `call` to the first replica alone, and stands still during `meanwhile`.
    async fn overtaken<T, F: Started<T>>(
        &self,
        (call, request): (&'static str, impl FnOnce() -> F),
        meanwhile: impl AsyncFnOnce(),
    ) -> F {
        let (x, _repair) = (self.gateways[0], self.w.stop_repair());
        let (stalled, request) = (self.hold(call, x, &self.replicas[1..]), request());
        stalled.catches(2).await;
        self.w.until("one replica has it", async || self.held(self.replicas[0]).await.is_some()).await;
        self.w.pause(x);
        if call == "AcceptSwap" {
            // Until its turn has lapsed, no rival gets a promise.
            self.w.wait(2).await;
        }
        meanwhile().await;
        stalled.release();
        self.w.resume(x);
        request
    }

    /// The second gateway reads what the first replica holds, and writes it back to the second.
    async fn read_from_the_first(&self) {
        let _unheard =
            ["Read", "Store", "PrepareSwap"].map(|call| self.lose(call, self.gateways[1], &self.replicas[2..]));
        self.get(self.gateways[1]).await.unwrap().unwrap();
    }
}

/// They then stand in for repair, which can bring a swap without its lineage.
pub fn readers_spread_bare_swaps() -> impl Sized {
    mutation::without("swap_travels_with_its_lineage")
}

#[test]
fn a_swap_that_reached_one_replica_and_was_overwritten_gets_a_verdict() {
    for was_read in [false, true] {
        let scenario = || {
            scene(Setup::default(), async |s| {
                let [x, y] = s.gateways;
                let swap = s.overtaken(("AcceptSwap", || s.swap(x, None)), async || {
                    if was_read {
                        s.read_from_the_first().await;
                    }
                    s.put(y).await.unwrap();
                    s.promise().await;
                });
                assert!(swap.await.await.unwrap().is_some() || !was_read);
            })
        };
        scenario();
        let _bare = readers_spread_bare_swaps();
        needs_rule("lineage_bridges_a_plain_write", scenario);
    }
}

/// Only the first replica knows whose swap the reader has passed on, and it is cut off.
async fn lose_the_only_witness(s: &Scene<'_>) -> bool {
    let [x, y] = s.gateways;
    let swap = s.overtaken(("AcceptSwap", || s.swap(x, None)), async || {
        s.read_from_the_first().await;
        s.w.isolate(&s.replicas[..1]);
        s.put(y).await.unwrap();
        s.promise().await;
    });
    let _repair = s.w.stop_repair();
    swap.await.await.is_ok()
}

#[test]
fn a_swap_whose_only_witness_is_cut_off_is_not_said_to_be_refused() {
    let _bare = readers_spread_bare_swaps();
    needs_rule("remember_replaced_swaps", || scene(Setup::default(), async |s| _ = lose_the_only_witness(s).await));
}

#[test]
fn a_swap_whose_only_witness_is_cut_off_gets_a_verdict() {
    needs_rule("swap_travels_with_its_lineage", || {
        scene(Setup::default(), async |s| assert!(lose_the_only_witness(s).await, "no verdict"));
    });
}

/// A lineage has its swap's stamp and a lower name, so no page of repair brings the swap first.
#[test]
fn so_does_one_whose_witness_is_cut_off_between_two_pages_of_repair() {
    for seed in 0..4 {
        scene(Setup { seed, ..Setup::default() }, async |s| {
            let ([a, b, c], [x, y]) = (s.replicas, s.gateways);
            s.set_round_trips(100).await;
            // Its body fills the first page.
            let (stalled, swap) = (s.hold("AcceptSwap", x, &[b, c]), s.store(x, 8000, Condition::absent()));
            stalled.catches(2).await;
            s.w.until("one replica has it", async || s.held(a).await.is_some()).await;
            s.w.pause(x);
            while s.held(b).await.or(s.held(c).await).is_none() {
                sleep(Duration::from_millis(5)).await;
            }
            s.w.isolate(&[a]);
            let _repair = s.w.stop_repair();
            s.store(y, 1, Condition::default()).await.unwrap();
            s.store(y, 2, Condition::absent()).await.unwrap_err();
            stalled.release();
            s.w.resume(x);
            swap.await.expect("no verdict");
        });
    }
}

/// Known issue 57. The lineage no longer reaches back to it.
#[test]
fn so_does_one_whose_gateway_stands_still_during_forty_more() {
    known_issue(Shows::Always, "no verdict", || {
        scene(Setup::default(), async |s| {
            let [x, y] = s.gateways;
            s.set_round_trips(10).await;
            let swap = s.overtaken(("AcceptSwap", || s.swap(x, None)), async || {
                s.read_from_the_first().await;
                for _ in 0..40 {
                    s.swap(y, s.get(y).await.unwrap()).await.unwrap().unwrap();
                }
            });
            swap.await.await.expect("no verdict");
        });
    });
}

#[test]
fn a_fast_write_that_a_plain_write_and_a_promise_overtake_takes_effect_once() {
    let cases = [
        ("late_fast_write_is_traced", false),
        ("late_fast_write_is_traced", true),
        ("fast_write_that_was_read_is_made", true),
    ];
    for (rule, was_read) in cases {
        needs_rule(rule, || {
            scene(fast_writing(0), async |s| {
                let [x, y] = s.gateways;
                let put = s.overtaken(("FastWrite", || s.put(x)), async || {
                    if was_read {
                        s.read_from_the_first().await;
                    }
                    s.put(y).await.unwrap();
                    s.get(y).await.unwrap();
                    s.promise().await;
                });
                put.await.await.unwrap();
            })
        });
    }
}

/// Runs `client` on each node for a while.
async fn keep_asking(s: &Scene<'_>, nodes: &[NodeId], client: impl AsyncFn(NodeId)) {
    let end = s.w.elapsed() + Duration::from_secs(30);
    join_all(nodes.iter().map(async |&node| {
        while s.w.elapsed() < end {
            sleep(s.w.dice().millis(0..=600)).await;
            client(node).await;
        }
    }))
    .await;
}

#[test]
fn contenders_for_a_lock_file_all_get_a_verdict_with_every_site_up_or_one_away() {
    for seed in 0..12 {
        scene(fast_writing(seed), async |s| {
            let away = &s.replicas[..seed as usize % 2];
            s.w.isolate(away);
            s.w.wait(10).await;
            keep_asking(s, &s.w.nodes_except(away)[..3], async |node| {
                if s.swap(node, None).await.unwrap().is_some() {
                    s.w.delete_object(node, &s.bucket, "k").await.unwrap();
                }
            })
            .await;
        });
    }
}

#[test]
fn changes_of_tags_all_succeed_beside_each_other_and_beside_overwrites() {
    for seed in 0..12 {
        scene(fast_writing(seed), async |s| {
            let (edits, away) = (Edits::new(s.w).await, &s.replicas[..seed as usize % 2]);
            edits.put(s.gateways[0], "k").await.unwrap();
            s.w.isolate(away);
            s.w.wait(10).await;
            let nodes = s.w.nodes_except(away);
            let (taggers, writers) = (nodes[..3].repeat(2), &nodes[3..3 + seed as usize / 2 % 2]);
            let tag = async |node| assert!(edits.edit(node, "k").await.unwrap().is_some());
            let overwrite = async |node| _ = edits.put(node, "k").await.unwrap();
            join(keep_asking(s, &taggers, tag), keep_asking(s, writers, overwrite)).await;
        });
    }
}

#[test]
fn a_write_that_was_given_up_just_after_a_contest_undoes_no_later_one() {
    for seed in 0..8 {
        scene(Setup { seed, ..Setup::default() }, async |s| {
            let ([x, y], moment) = (s.gateways, || sleep(Duration::from_millis(40)));
            s.set_round_trips(10).await;
            let (stalled, late) = (s.hold("Store", x, &[]), s.put(x));
            stalled.catches(3).await;
            s.swap(y, None).await.unwrap().unwrap();
            s.until_equal(&s.replicas).await;
            stalled.release();
            late.await.unwrap();

            let (on_its_way, _given_up) = (s.hold("Store", x, &[]), s.put(x));
            on_its_way.catches(3).await;
            s.w.pause(x);
            moment().await;
            let last = s.put(y).await.ok();
            on_its_way.release();
            moment().await;
            assert_eq!(s.get(y).await.unwrap(), last);
            s.w.crash(x);
        });
    }
}

#[test]
fn one_change_of_tags_does_not_hold_up_a_busy_key_for_good() {
    [40, 250].into_iter().for_each(tag_a_busy_key);
}

fn tag_a_busy_key(round_trip: u64) {
    for seed in 0..2 {
        scene(fast_writing(seed), async |s| {
            s.set_round_trips(round_trip).await;
            s.beat(s.gateways[0]).await.unwrap();
            let began = s.w.elapsed();
            let client = async |node| {
                let mut last_wait = Duration::ZERO;
                while s.w.elapsed() < began + Duration::from_secs(20) {
                    let sent = s.w.elapsed();
                    s.beat(node).await.unwrap();
                    last_wait = s.w.elapsed() - sent;
                }
                last_wait
            };
            let rival = async {
                s.w.wait(2).await;
                s.w.tag_object(s.gateways[0], &s.bucket, "busy").await
            };
            let (last_waits, tagged) = join(join_all(s.replicas.repeat(6).into_iter().map(client)), rival).await;
            assert!(tagged.is_ok(), "still slow: {tagged:?}");
            assert!(
                last_waits.iter().all(|it| *it < 4 * Duration::from_millis(round_trip)),
                "still slow: {last_waits:?}"
            );
        });
    }
}

#[test]
fn a_gateway_that_dies_in_its_turn_holds_up_its_rivals_for_two_seconds() {
    needs_rule("silent_rival_loses_its_place", || {
        scene(Setup::default(), async |s| {
            let [x, y] = s.gateways;
            s.set_round_trips(100).await;
            let (lost, _dying) = (s.lose("AcceptSwap", x, &[]), s.swap(x, None));
            lost.catches(3).await;
            s.w.crash(x);
            let began = s.w.elapsed();
            s.swap(y, None).await.unwrap().unwrap();
            assert!(s.w.elapsed() - began < Duration::from_millis(2500));
        })
    });
}

#[test]
fn a_read_ends_with_its_write_back_although_the_key_has_been_swapped_again() {
    needs_rule("replica_repeats_its_vote", || {
        scene(Setup::default(), async |s| {
            let ([_, b, c], [x, y]) = (s.replicas, s.gateways);
            s.set_round_trips(40).await;
            let (_repair, slow) = (s.w.stop_repair(), s.hold("AcceptSwap", x, &[b]));
            let first = s.swap(x, None).await.unwrap();
            let (_unheard, write_back) = (s.lose("Read", y, &[c]), s.hold("Store", y, &[]));
            let read = s.get(y);
            write_back.catches(1).await;
            slow.release();
            s.swap(x, first).await.unwrap().unwrap();
            s.until_equal(&s.replicas).await;
            write_back.release();
            assert_eq!(read.await.unwrap(), first);
        })
    });
}

#[test]
fn a_far_change_of_tags_gets_its_turn_among_near_writers_who_never_pause() {
    needs_rule("write_waits_for_an_earlier_promise", || _ = longest_far_change_of_tags(0));
}

/// Known issue 56.
#[test]
fn a_far_change_of_tags_gets_it_within_six_seconds() {
    known_issue(Shows::OnSomeDraws, "it has waited for", || {
        let longest = (0..3).map(longest_far_change_of_tags).max().unwrap();
        assert!(longest < Duration::from_secs(6), "it has waited for {longest:?}");
    });
}

/// Of eight, which must all succeed.
fn longest_far_change_of_tags(seed: u64) -> Duration {
    let longest = std::cell::Cell::new(Duration::ZERO);
    scene(Setup { seed, ..Setup::default() }, async |s| {
        let (far, is_over) = (s.gateways[0], std::cell::Cell::new(false));
        s.set_round_trips(40).await;
        for replica in s.replicas {
            s.w.net().set_round_trip(&s.w.site_of(far), &s.w.site_of(replica), Duration::from_millis(300));
        }
        s.w.wait(60).await;
        s.beat(far).await.unwrap();
        let client = async |node| {
            while !is_over.get() {
                sleep(s.w.dice().millis(0..=20)).await;
                s.beat(node).await.unwrap();
            }
        };
        let rival = async {
            for _ in 0..8 {
                let began = s.w.elapsed();
                s.w.tag_object(far, &s.bucket, "busy").await.unwrap();
                longest.set(longest.get().max(s.w.elapsed() - began));
            }
            is_over.set(true);
        };
        join(join_all(s.replicas.repeat(10).into_iter().map(client)), rival).await;
    });
    longest.get()
}

#[test]
fn a_change_of_tags_takes_two_trips_and_finds_an_absent_key_in_one() {
    scene(Setup::default(), async |s| {
        s.set_round_trips(200).await;
        s.beat(s.gateways[0]).await.unwrap();
        s.w.wait(1).await;
        for (key, expected) in [("busy", (true, 2)), ("absent", (false, 1))] {
            let (bucket, tags) =
                (s.bucket.clone(), vec![cobble_objects::Tag { key: "year".into(), value: "2027".into() }]);
            let tagged = s.w.as_member(s.gateways[1], move |objects| async move {
                let began = tokio::time::Instant::now();
                let outcome = (objects.try_to_tag(&bucket, key, &tags).await?, began.elapsed().as_millis() / 200);
                assert_eq!(objects.get(&bucket, key).await?.map(|it| it.attributes.tags), outcome.0.then_some(tags));
                Ok(outcome)
            });
            assert_eq!(tagged.await.unwrap(), expected);
        }
    });
}
