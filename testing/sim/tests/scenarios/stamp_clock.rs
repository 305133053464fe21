//! A write that has failed replaces no write that begins afterwards, whatever the wall clocks do and whoever restarts.

use std::time::Duration;

use cobble_model::{NodeId, mutation};
use cobble_sim::{Calls, Setup, Shows, World, known_issue, needs_rule};

use crate::staging::{YEAR, outsider, set_clocks};

const HOUR: i64 = 3600;

fn run(sites: usize, fast_writes: bool, scenario: impl AsyncFnOnce(&World)) {
    Setup { sites, fast_writes, partitions: 1, ..Setup::default() }.run(async |w| {
        w.wait(15).await;
        scenario(w).await
    })
}

/// Leaves a write of "k" on the first replica alone, and cuts that off.
async fn fail(w: &World) {
    let [a, b, c] = w.replicas("k");
    let (_repair, before) = (w.stop_repair(), w.held(a, "k").await);
    let _lost = ["FastWrite", "Store"].map(|call| [b, c].map(|to| w.net().lose(Calls::named(call).to(to))));
    w.put(a, "k").await.unwrap_err();
    assert_ne!(w.held(a, "k").await, before);
    w.isolate(&[a]);
}

/// Writes "k" again, and then has the failed write meet that.
async fn write_later(w: &World, gateway: NodeId) {
    let value = w.put(gateway, "k").await.unwrap();
    w.heal().await;
    w.wait(20).await;
    assert_eq!(w.get(w.replicas("k")[0], "k").await.unwrap(), Some(value));
}

/// Restarts these nodes together, with clocks that are wrong by `error` seconds.
async fn restart(w: &World, nodes: &[NodeId], error: i64) {
    for &node in nodes {
        w.crash(node);
        w.clock(node).set_error(error);
    }
    for &node in nodes {
        w.restart(node).await;
    }
}

/// How far the node's stamp clock is ahead of its date.
fn lead(w: &World, node: NodeId) -> Duration {
    w.cluster(node).stamp_time().since(w.cluster(node).now())
}

#[test]
fn a_failed_write_undoes_nothing_where_half_of_the_clocks_have_drifted() {
    for fast_writes in [false, true] {
        run(4, fast_writes, async |w| {
            let ([_, _, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            set_clocks(w, &[c, gateway], -50).await;
            fail(w).await;
            write_later(w, gateway).await;
        })
    }
}

#[test]
fn nor_once_all_clocks_have_been_set_back() {
    for (fast_writes, error) in [(false, -50), (true, -50), (true, -YEAR)] {
        needs_rule("stamp_clock_never_goes_back", || {
            run(3, fast_writes, async |w| {
                fail(w).await;
                restart(w, &w.replicas("k")[1..2], error).await;
                set_clocks(w, &w.nodes(), error).await;
                w.put(w.replicas("k")[1], "other").await.unwrap();
                write_later(w, w.replicas("k")[1]).await;
            })
        });
    }
}

#[test]
fn nor_after_a_blackout_of_the_other_sites_that_leaves_their_clocks_slow() {
    for (fast_writes, error) in [(false, -600), (true, -20 * YEAR)] {
        needs_rule("start_passes_the_reservation", || {
            run(3, fast_writes, async |w| {
                let [_, b, c] = w.replicas("k");
                w.wait(100).await;
                fail(w).await;
                restart(w, &[b, c], error).await;
                write_later(w, b).await;
            })
        });
    }
}

#[test]
fn nor_when_its_gateway_alone_has_seen_most_clocks_ahead() {
    for (rule, fast_writes) in [("stamp_is_covered", false), ("fast_write_is_covered", true)] {
        needs_rule(rule, || {
            run(3, fast_writes, async |w| {
                let [a, b, c] = w.replicas("k");
                let unaware = [b, c].map(|node| w.net().lose(Calls::named("Heartbeat").from(node).to(a)));
                set_clocks(w, &[a, b], HOUR).await;
                set_clocks(w, &[a, b], 0).await;
                assert!(lead(w, a) > lead(w, b) + Duration::from_secs(3000));
                fail(w).await;
                drop(unaware);
                write_later(w, b).await;
            })
        });
    }
}

#[test]
fn nor_when_the_later_gateway_has_missed_that() {
    for (rule, hears_again) in [("stamp_clock_is_shared", true), ("gateway_without_a_lease_asks", false)] {
        needs_rule(rule, || {
            run(4, true, async |w| {
                let gateway = outsider(w, "k");
                let deaf = w.net().lose(Calls::named("Heartbeat").from(gateway));
                set_clocks(w, &w.nodes(), HOUR).await;
                set_clocks(w, &w.nodes(), 0).await;
                let _deaf = (!hears_again).then_some(deaf);
                fail(w).await;
                w.wait(if hears_again { 10 } else { 0 }).await;
                write_later(w, gateway).await;
            })
        });
    }
}

#[test]
fn nor_when_the_later_gateway_has_heard_of_it_over_a_slow_line() {
    needs_rule("slow_answer_gives_no_lease", || {
        run(4, true, async |w| {
            let (replicas, gateway) = (w.replicas("k"), outsider(w, "k"));
            for node in replicas {
                w.net().set_round_trip(w.cluster(gateway).site(), w.cluster(node).site(), Duration::from_secs(3));
            }
            w.wait(30).await;
            set_clocks(w, &replicas, HOUR).await;
            set_clocks(w, &replicas, 0).await;
            w.wait(20).await;
            // The write ends as soon as an error may be given.
            let [a, b, c] = replicas;
            let traps = (w.stop_repair(), [b, c].map(|to| w.net().lose(Calls::named("FastWrite").to(to))));
            tokio::time::timeout(Duration::from_millis(700), w.put(a, "k")).await.unwrap_err();
            assert!(w.held(a, "k").await.is_some());
            w.crash(a);
            drop(traps);
            let value = w.put(gateway, "k").await.unwrap();
            w.restart(a).await;
            w.wait(30).await;
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        })
    });
}

/// The first gateway is far away, and its clock is a little ahead. The judge finds each write that was undone.
#[test]
fn nor_when_its_gateway_drops_it_at_any_point() {
    for fast_writes in [false, true] {
        needs_rule("dropped_write_passes_on_its_hold", || {
            run(3, fast_writes, async |w| {
                let [a, b, c] = w.replicas("k");
                for (one, other, millis) in [(a, b, 850), (a, c, 850), (b, c, 10)] {
                    w.net().set_round_trip(
                        w.cluster(one).site(),
                        w.cluster(other).site(),
                        Duration::from_millis(millis),
                    );
                }
                w.clock(a).set_error_in_millis(w.dice().within(200..=400));
                w.wait(30).await;
                for number in 0..60 {
                    let (key, patience) = (format!("k{number}"), w.dice().millis(0..=2000));
                    let _ = w.put_within(a, &key, patience).await;
                    w.put(b, &key).await.unwrap();
                    w.wait(2).await;
                    w.get(a, &key).await.unwrap();
                }
            })
        });
    }
}

/// Three sites of two nodes. It is given the key's replicas, and the mate of each.
fn run_with_mates(scenario: impl AsyncFnOnce(&World, [NodeId; 3], [NodeId; 3])) {
    Setup { nodes_per_site: 2, fast_writes: true, partitions: 1, ..Setup::default() }.run(async |w| {
        w.wait(15).await;
        let replicas = w.replicas("k");
        scenario(w, replicas, replicas.map(|node| w.cluster(node).site_mates()[0])).await
    })
}

fn heartbeats(from: &[NodeId], to: &[NodeId]) -> Calls {
    to.iter().copied().fold(from.iter().copied().fold(Calls::named("Heartbeat"), Calls::from), Calls::to)
}

async fn jump(w: &World, nodes: &[NodeId]) {
    set_clocks(w, nodes, 120).await;
    set_clocks(w, nodes, 0).await;
}

#[test]
fn nor_when_only_half_of_each_sites_nodes_have_heard_of_it() {
    for rule in ["heartbeat_names_the_mates", "lease_follows_the_replicas"] {
        needs_rule(rule, || {
            run_with_mates(async |w, replicas, mates| {
                let _deaf = w.net().lose(heartbeats(&mates, &replicas));
                jump(w, &replicas).await;
                fail(w).await;
                write_later(w, mates[1]).await;
            })
        });
    }
}

#[test]
fn nor_when_two_replicas_have_missed_it_and_their_mates_have_not() {
    needs_rule("heartbeat_names_the_mates", || {
        run_with_mates(async |w, [_, b, c], _| {
            let rest = w.nodes_except(&[b, c]);
            let _deaf = [heartbeats(&[b, c], &rest), heartbeats(&rest, &[b, c])].map(|calls| w.net().lose(calls));
            jump(w, &rest).await;
            w.wait(20).await;
            fail(w).await;
            write_later(w, b).await;
        })
    });
}

/// Most sites have long known of the jump, and the replica is told only by the write that fails.
#[test]
fn nor_when_the_later_gateway_was_in_step_with_a_replica_that_has_just_been_told() {
    needs_rule("hold_follows_the_replicas", || {
        run_with_mates(async |w, [a, b, c], [_, gateway, _]| {
            let (island, rest) = ([b, c, gateway], w.nodes_except(&[b, c, gateway]));
            let _deaf = [heartbeats(&island, &rest), heartbeats(&rest, &island)].map(|calls| w.net().lose(calls));
            jump(w, &rest).await;
            w.wait(20).await;
            let _deafer = w.net().lose(heartbeats(&[gateway], &[b, c]));
            let (_repair, full) = (w.stop_repair(), [b, c].map(|node| w.disk(node)));
            let stores = w.net().hold(Calls::named("Store").from(a).to(b).to(c));
            let refuse = async {
                stores.catches(2).await;
                full.iter().for_each(|disk| disk.fill());
                stores.release();
            };
            futures::join!(w.put(a, "k"), refuse).0.unwrap_err();
            full.iter().for_each(|disk| disk.mend());
            w.isolate(&[a]);
            write_later(w, gateway).await;
        })
    });
}

#[test]
fn nor_when_only_a_minority_of_the_sites_has_seen_a_jump_and_the_later_gateway_has_a_lease_of_the_rest() {
    needs_rule("lease_follows_the_replicas", || {
        run(5, true, async |w| {
            let [a, b, c] = w.replicas("k");
            let _deaf = w.net().lose(heartbeats(&w.nodes_except(&[a, b]), &[a, b]));
            let blind = w.net().lose(heartbeats(&[a], &w.nodes_except(&[a, b])));
            restart(w, &[a], 0).await;
            w.wait(10).await;
            drop(blind);
            assert!(lead(w, a) > lead(w, c) + Duration::from_secs(30));
            fail(w).await;
            write_later(w, c).await;
        })
    });
}

/// Known issue 307. The second witness forgets the jump, and hears only nodes that have missed it.
#[test]
fn nor_when_a_replica_restarts_among_nodes_that_have_missed_it() {
    known_issue(Shows::OnSomeDraws, "a write that had failed replaced one", || {
        run_with_mates(async |w, [_, b, c], mates| {
            let island = [c, mates[0]];
            let _deaf = w.net().lose(heartbeats(&island, &w.nodes_except(&island)));
            jump(w, &w.nodes_except(&island)).await;
            fail(w).await;
            let _moved = w.net().lose(heartbeats(&[b], &w.nodes_except(&island)));
            restart(w, &[b], 0).await;
            w.wait(5).await;
            write_later(w, b).await;
        })
    });
}

#[test]
fn nor_when_most_sites_have_seen_that_and_the_later_gateway_is_cut_off_from_them() {
    let scenario = || {
        run(5, true, async |w| {
            let [a, b, c] = w.replicas("k");
            w.isolate(&[b, c]);
            set_clocks(w, &w.nodes_except(&[b, c]), HOUR).await;
            w.put(a, "k").await.unwrap_err();
            write_later(w, b).await;
        })
    };
    scenario();
    // That rule would stop the write first.
    let _has_a_lease = mutation::without("lease_follows_the_replicas");
    needs_rule("replicas_are_witnesses", scenario);
}

#[test]
fn a_quiet_key_takes_one_trip_with_a_site_away_and_clocks_that_differ_or_have_been_ahead() {
    run(3, true, async |w| {
        let [a, b, c] = w.replicas("k");
        set_clocks(w, &w.nodes(), YEAR).await;
        set_clocks(w, &w.nodes(), 0).await;
        set_clocks(w, &[b], -25).await;
        w.put(a, "first").await.unwrap();
        let _other_trips = ["Ask", "Advance"].map(|call| w.net().lose(Calls::named(call)));
        w.isolate(&[c]);
        for number in 0..30 {
            w.put(a, &format!("k{number}")).await.unwrap();
            w.wait(1).await;
        }
    })
}

#[test]
fn restarts_in_turn_leave_the_stamp_clock_at_the_date_and_the_lead_of_a_blackout_wears_off() {
    run(3, true, async |w| {
        for node in w.nodes() {
            restart(w, &[node], 0).await;
            w.wait(5).await;
        }
        assert!(w.nodes().into_iter().all(|node| lead(w, node) < Duration::from_secs(1)));
        restart(w, &w.nodes(), 0).await;
        w.wait(5).await;
        let at_first = lead(w, w.nodes()[0]);
        assert!((40..340).contains(&at_first.as_secs()), "{at_first:?}");
        w.wait(600).await;
        assert!(lead(w, w.nodes()[0]) + Duration::from_secs(2) < at_first);
    });
}

/// An entry that looks old may be replaced by a request that was given up.
#[test]
fn a_jump_of_the_stamp_clock_makes_no_entry_look_old() {
    needs_rule("jump_ages_no_entry", || {
        run(3, true, async |w| {
            let [a, ..] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            restart(w, &w.nodes(), 0).await;
            w.wait(5).await;
            assert!(w.cluster(a).age_of(w.held(a, "k").await.unwrap().stamp) < Duration::from_secs(20));
        })
    });
}
