//! Wrong clocks may cost time. They must not get a write refused, or keep what is deleted from being forgotten.

use std::time::Duration;

use cobble_cluster::{Times, Tuning};
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, fake::Trap, needs_rule};

use crate::staging::{
    SEVERAL_COLLECTIONS, YEAR, collecting, needs_rule_if_unaware, outsider, place, recover, set_clocks,
    unaware_of_setbacks, until_purged,
};

/// All clocks are a year ahead for a while, and one replica's watermarks miss that. The others' are left in the future.
async fn jump_ahead_without(w: &World, replica: NodeId) -> Trap {
    let unaware = w.net().lose(Calls::named("AskStatus").from(replica));
    w.wait(SEVERAL_COLLECTIONS).await;
    set_clocks(w, &w.nodes(), YEAR).await;
    w.wait(SEVERAL_COLLECTIONS).await;
    set_clocks(w, &w.nodes(), 0).await;
    unaware
}

#[test]
fn a_fast_write_that_one_replica_has_taken_meets_no_closed_watermark_at_the_others() {
    needs_rule_if_unaware("closed_watermark_waits_for_all_announcements", || {
        Setup { fast_writes: true, ..collecting() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            let _unaware = jump_ahead_without(w, a).await;
            let _unoffered = w.net().lose(Calls::named("FastWrite").to(c));
            let value = w.put(a, "k").await.unwrap();
            assert_eq!(w.get(b, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn tombstones_that_are_stamped_in_the_future_are_purged_all_the_same() {
    needs_rule_if_unaware("watermarks_go_on_ahead_of_the_clock", || {
        collecting().run(async |w| {
            let [a, ..] = w.replicas("k");
            drop(jump_ahead_without(w, a).await);
            w.delete(a, "k").await.unwrap();
            until_purged(w, "k").await;
        })
    });
}

#[test]
fn the_time_catches_up_with_watermarks_that_are_ahead_of_it() {
    let _left_ahead = unaware_of_setbacks();
    collecting().run(async |w| {
        let [a, ..] = w.replicas("k");
        w.wait(SEVERAL_COLLECTIONS).await;
        set_clocks(w, &w.nodes(), -100).await;
        let is_stamped_ahead = async || {
            w.put(a, "k").await.unwrap();
            w.wait(1).await;
            w.held(a, "k").await.unwrap().stamp.time > w.cluster(a).now().micros()
        };
        assert!(is_stamped_ahead().await);
        w.wait(300).await;
        assert!(!is_stamped_ahead().await);
    });
}

async fn put_succeeds_with_one_late_answer(w: &World, gateway: NodeId, seconds: u64) {
    let late = w.net().hold(Calls::named("FastWrite").replies().first(1));
    let put = w.put(gateway, "k");
    w.wait(seconds).await;
    late.release();
    put.await.unwrap();
}

#[test]
fn a_fast_write_below_all_closed_watermarks_is_given_up_although_one_refusal_comes_late() {
    needs_rule_if_unaware("closed_out_fast_write_awaits_every_refusal", || {
        Setup { fast_writes: true, ..collecting() }.run(async |w| {
            let gateway = outsider(w, "k");
            set_clocks(w, &w.nodes(), YEAR).await;
            w.wait(SEVERAL_COLLECTIONS).await;
            set_clocks(w, &w.nodes(), 0).await;

            put_succeeds_with_one_late_answer(w, gateway, 2).await;
        })
    });
}

#[test]
fn so_is_one_that_is_below_them_because_its_gateways_time_is_behind() {
    crate::staging::needs_rule_without("fast_write_is_covered", "closed_watermark_is_judged_by_the_fast_write", || {
        Setup { fast_writes: true, ..collecting() }.run(async |w| {
            let gateway = outsider(w, "k");
            w.wait(10).await;
            let _unaware = w.net().lose(Calls::named("Heartbeat").from(gateway));
            set_clocks(w, &w.nodes_except(&[gateway]), HOUR).await;
            w.wait(SEVERAL_COLLECTIONS).await;

            put_succeeds_with_one_late_answer(w, gateway, 1).await;
        })
    });
}

#[test]
fn the_first_write_after_the_clocks_went_back_needs_no_answer_from_a_site_just_cut_off() {
    for site in 0..4 {
        needs_rule("stamp_clock_never_goes_back", || {
            Setup { fast_writes: true, partitions: 8, ..collecting() }.run(async |w| {
                let gateway = w.site(site)[0];
                let [near, far, other] = w.nodes_except(&[gateway])[..] else { unreachable!() };
                [far, other].into_iter().for_each(|far| place(w, gateway, near, far));
                w.wait(SEVERAL_COLLECTIONS).await;
                set_clocks(w, &w.nodes(), -HOUR).await;

                w.isolate(&[near]);
                let puts = (0..20).map(|number| w.put(gateway, &format!("k{number}")));
                futures::future::try_join_all(puts).await.unwrap();
            })
        });
    }
}

/// All clocks go from one error to another, in hours. The gateway has no watermarks of its own.
fn write_after_a_setback(collection_delay: Duration, hours: [i64; 2], meanwhile: impl AsyncFn(&World, NodeId)) {
    let tuning = Tuning { collection_delay, ..Tuning::default() };
    Setup { fast_writes: true, tuning, ..collecting() }.run(async |w| {
        let ([near, far, other], gateway) = (w.replicas("k"), outsider(w, "k"));
        [far, other].into_iter().for_each(|far| place(w, gateway, near, far));
        w.wait(10).await;
        set_clocks(w, &w.nodes(), hours[0] * HOUR).await;
        w.wait(3 * collection_delay.as_secs()).await;
        w.put(gateway, "earlier").await.unwrap();
        set_clocks(w, &w.nodes(), hours[1] * HOUR).await;
        meanwhile(w, gateway).await;

        w.isolate(&[near]);
        for key in ["k", "next"] {
            let value = w.put(gateway, key).await.unwrap();
            assert_eq!(w.get(far, key).await.unwrap(), Some(value));
        }
    })
}

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn nor_does_it_when_its_gateway_holds_no_partition() {
    for (delay, hours) in [(Tuning::default().collection_delay, [0, -24]), (MINUTE, [1, 0])] {
        needs_rule("stamp_clock_never_goes_back", || write_after_a_setback(delay, hours, async |_, _| {}));
    }
}

#[test]
fn nor_when_that_gateway_has_restarted_since() {
    needs_rule("stamp_clock_never_goes_back", || {
        write_after_a_setback(MINUTE, [0, -1], async |w, gateway| {
            recover(w, gateway).await;
            w.wait(10).await;
        })
    });
}

#[test]
fn nor_when_it_has_started_only_since_clocks_that_were_ahead_were_set_right() {
    needs_rule("stamp_clock_never_goes_back", || {
        write_after_a_setback(MINUTE, [1, 0], async |w, gateway| {
            recover(w, gateway).await;
            w.wait(10).await;
        })
    });
}

#[test]
fn nor_does_the_first_after_a_lull_in_which_the_closed_watermarks_went_on() {
    needs_rule("stamp_clock_never_goes_back", || {
        write_after_a_setback(MINUTE, [0, -1], async |w, gateway| {
            w.put(gateway, "before the lull").await.unwrap();
            w.wait(70 * 60).await;
        })
    });
}

#[test]
fn fast_writes_resume_after_a_setback_that_left_no_stamp_ahead() {
    Setup { fast_writes: true, partitions: 1, ..Setup::default() }.run(async |w| {
        let [a, ..] = w.replicas("k");
        set_clocks(w, &w.nodes(), HOUR).await;
        set_clocks(w, &w.nodes(), 0).await;
        w.put(a, "first").await.unwrap();
        let _first_trips = w.net().lose(Calls::named("Ask"));
        w.put(a, "k").await.unwrap();
    });
}

#[test]
fn they_also_resume_once_clocks_that_went_back_are_set_right() {
    Setup { fast_writes: true, ..collecting() }.run(async |w| {
        let gateway = outsider(w, "k");
        w.wait(SEVERAL_COLLECTIONS).await;
        set_clocks(w, &w.nodes(), -YEAR).await;
        w.put(gateway, "while they were wrong").await.unwrap();
        set_clocks(w, &w.nodes(), 0).await;
        w.put(gateway, "first").await.unwrap();
        let _first_trips = w.net().lose(Calls::named("Ask"));
        w.put(gateway, "k").await.unwrap();
    });
}

#[test]
fn the_stamp_clock_passes_watermarks_that_an_older_release_left_ahead() {
    needs_rule("stamp_clock_passes_own_watermarks", || {
        Setup { fast_writes: true, ..collecting() }.run(async |w| {
            let (older_release, [a, ..]) = (unaware_of_setbacks(), w.replicas("k"));
            set_clocks(w, &w.nodes(), YEAR).await;
            w.wait(SEVERAL_COLLECTIONS).await;
            set_clocks(w, &w.nodes(), 0).await;
            drop(older_release);
            w.wait(10).await;
            let _second_trips = w.net().lose(Calls::named("Store"));
            w.put(a, "k").await.unwrap();
        })
    });
}

const HOUR: i64 = 3600;

/// How many hours `time` is ahead of `began`, less the time since.
fn hours_ahead(w: &World, began: u64, time: u64) -> i64 {
    let truth = (began + w.elapsed().as_micros() as u64) as i64;
    ((time as i64 - truth) as f64 / 1e6 / HOUR as f64).round() as i64
}

/// How many hours the median and the steady time of every node are ahead.
fn assert_errors(w: &World, began: u64, hours: [i64; 2]) {
    for node in w.nodes() {
        let Times { median, steady, .. } = w.cluster(node).times();
        assert_eq!([median, steady].map(|time| hours_ahead(w, began, time.micros())), hours, "at {node:?}");
    }
}

/// The true time at which the world began.
fn beginning(w: &World) -> u64 {
    w.cluster(w.nodes()[0]).now().micros() - w.elapsed().as_micros() as u64
}

#[test]
fn the_steady_time_outlives_jumps_of_all_clocks_and_restarts_of_all_nodes() {
    needs_rule("steady_time", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let began = beginning(w);
            w.wait(10).await;
            for hours in [3, 0, -24, 5] {
                set_clocks(w, &w.nodes(), hours * HOUR).await;
                for node in w.nodes() {
                    w.wipe(node);
                    recover(w, node).await;
                    w.wait(5).await;
                }
                assert_errors(w, began, [hours, 0]);
            }
        })
    });
}

#[test]
fn a_few_wrong_clocks_that_are_first_back_from_a_blackout_leave_no_time_behind() {
    needs_rule("steady_time_begins_with_most_sites", || {
        Setup { sites: 5, partitions: 1, ..Setup::default() }.run(async |w| {
            let (began, nodes) = (beginning(w), w.nodes());
            nodes.iter().for_each(|&node| w.crash(node));
            set_clocks(w, &nodes[..2], -HOUR).await;
            for &node in &nodes {
                w.restart(node).await;
                w.wait(20).await;
            }
            assert_errors(w, began, [0, 0]);
        })
    });
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_judges_no_date_by_it() {
    needs_rule("dates_wait_for_other_clocks", || {
        Setup::default().run(async |w| {
            let [a, b, _] = w.replicas("k");
            w.wait(10).await;
            let truth = w.cluster(b).now().micros();
            set_clocks(w, &w.nodes(), -YEAR).await;
            w.crash(a);
            w.restart(a).await;
            let times = w.on(a, |cluster| async move { cluster.heard_times().await }).await.unwrap();
            assert!(times.steady.micros() >= truth, "{times:?}");
        })
    });
}

/// Three sites, of which the last has been away for longer than its clock usually counts.
async fn with_two_clocks_left(w: &World) -> [NodeId; 2] {
    let [a, b, c] = w.replicas("k");
    w.crash(c);
    w.wait(150).await;
    [a, b]
}

/// How many hours ahead the time is by which this node refuses what has run out.
fn error_of_expiries(w: &World, node: NodeId, began: u64) -> i64 {
    hours_ahead(w, began, w.cluster(node).times().later().micros())
}

#[test]
fn one_wrong_clock_of_the_two_that_are_left_ends_nothing_early() {
    needs_rule("steady_time_breaks_a_tie", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let began = beginning(w);
            w.wait(10).await;
            let two = with_two_clocks_left(w).await;
            for hours in [3, -3, 0] {
                set_clocks(w, &two[..1], hours * HOUR).await;
                assert_eq!(two.map(|node| error_of_expiries(w, node, began)), [0, 0]);
            }
        })
    });
}

#[test]
fn clocks_that_were_set_right_do_not_go_back_when_one_of_them_leaves() {
    for (rule, seconds_apart) in
        ["tie_undoes_no_jump", "absence_undoes_no_jump"].into_iter().flat_map(|it| [(it, 0), (it, 5)])
    {
        needs_rule(rule, || {
            Setup { partitions: 1, ..Setup::default() }.run(async |w| {
                let (began, [a, _, c]) = (beginning(w), w.replicas("k"));
                w.wait(10).await;
                w.clock(c).set_error(HOUR + seconds_apart);
                set_clocks(w, &[a], HOUR).await;
                let two = with_two_clocks_left(w).await;
                assert_eq!(two.map(|node| error_of_expiries(w, node, began)), [1, 1]);
                assert_eq!(hours_ahead(w, began, w.cluster(a).now().micros()), 1);
            })
        });
    }
}

/// Two clocks of three are set back by two days, and one of those leaves. The second node is the one that is ahead.
async fn with_one_of_two_left_ahead(w: &World) -> [NodeId; 2] {
    let [a, _, c] = w.replicas("k");
    w.wait(10).await;
    set_clocks(w, &[a, c], -48 * HOUR).await;
    with_two_clocks_left(w).await
}

#[test]
fn nor_does_a_clock_that_was_left_ahead_then_expire_objects_early() {
    needs_rule("absence_undoes_no_jump", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let (began, two) = (beginning(w), with_one_of_two_left_ahead(w).await);
            assert_eq!(two.map(|node| hours_ahead(w, began, w.cluster(node).times().earlier().micros())), [-48, -48]);
        })
    });
}

#[test]
fn not_even_when_it_has_restarted_and_forgotten_the_clock_that_left() {
    needs_rule("removal_waits_for_most_clocks", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let (began, [_, b]) = (beginning(w), with_one_of_two_left_ahead(w).await);
            w.restart(b).await;
            for _ in 0..10 {
                let times = w.on(b, |cluster| async move { cluster.heard_times().await }).await.unwrap();
                assert_eq!(hours_ahead(w, began, times.earliest().micros()), -48);
                w.wait(1).await;
            }
        })
    });
}

#[test]
fn a_node_that_restarts_beside_a_clock_that_has_crept_back_revives_nothing() {
    crate::staging::needs_rule_without("what_ran_out_stays_so", "tie_undoes_no_jump", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let began = beginning(w);
            w.wait(10).await;
            let [a, b] = with_two_clocks_left(w).await;
            for step in 1..=HOUR / 50 {
                set_clocks(w, &[b], -50 * step).await;
            }
            // The calendar keeps even the node whose clock has crept from going back.
            assert_eq!(
                error_of_expiries(w, b, began),
                if cobble_model::mutation::rule("what_ran_out_stays_so") { 0 } else { -1 }
            );
            w.restart(a).await;
            w.wait(10).await;
            assert_eq!(error_of_expiries(w, a, began), 0);
        })
    });
}

#[test]
fn absent_wrong_clocks_do_not_count_once_those_that_are_left_agree() {
    Setup { sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
        let (began, nodes) = (beginning(w), w.nodes());
        w.wait(10).await;
        set_clocks(w, &nodes[1..], YEAR).await;
        nodes[2..].iter().for_each(|&node| w.crash(node));
        w.wait(150).await;
        set_clocks(w, &nodes[1..2], 0).await;
        assert_eq!([nodes[0], nodes[1]].map(|node| error_of_expiries(w, node, began)), [0, 0]);
    })
}
