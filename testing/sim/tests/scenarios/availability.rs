//! Who gets an answer, and how soon, when sites go silent. All times here are simulated, and so exact.

use std::time::Duration;

use cobble_cluster::{Error, Staged};
use cobble_model::NodeId;
use cobble_sim::{Calls, Failure, Setup, Shows, World, known_issue, needs_rule};

use crate::staging::{
    SEVERAL_COLLECTIONS, collecting, outsider, place, set_round_trip, stop_anti_entropy, stop_pulls, write_only_to,
};

/// Three of the slowest round trips and a little more: a write's two, and one to notice that a replica is late.
const WITHOUT_A_TIMEOUT: Duration = Duration::from_millis(1200);

async fn timed<T>(w: &World, request: impl Future<Output = T>) -> (T, Duration) {
    let start = w.elapsed();
    (request.await, w.elapsed() - start)
}

/// A node remembers the least round trip of each link for minutes. After those that the seed drew, a link that a
/// scenario has made longer would look queued, and reads would be hedged otherwise than the scenario means them to be.
async fn forget_round_trips(w: &World, node: NodeId) {
    // Or a message that is on its way at the old speed would remind it.
    w.wait(2).await;
    w.restart(node).await;
}

/// Tries each site as the victim, with a request at the very moment of the fault and more for a minute.
fn requests_elsewhere_go_on(strike: fn(&World, NodeId)) {
    for victim in 0..3 {
        Setup::default().run(async |w| {
            let victim = w.site(victim)[0];
            w.wait(10).await;
            strike(w, victim);
            for node in w.nodes_except(&[victim]).repeat(10) {
                let (written, write_time) = timed(w, w.put(node, "k")).await;
                let (read, read_time) = timed(w, w.get(node, "k")).await;
                assert_eq!(read.unwrap(), Some(written.unwrap()));
                assert!(write_time.max(read_time) < WITHOUT_A_TIMEOUT, "{write_time:?} and {read_time:?}");
                w.wait(3).await;
            }
        });
    }
}

#[test]
fn nobody_waits_for_a_site_that_is_silently_cut_off() {
    requests_elsewhere_go_on(|w, victim| w.isolate(&[victim]));
}

#[test]
fn nobody_waits_for_a_site_that_is_dead_or_frozen() {
    requests_elsewhere_go_on(World::crash);
    requests_elsewhere_go_on(World::pause);
}

#[test]
fn nobody_waits_for_a_hung_or_full_disk_on_a_node_that_answers_probes() {
    requests_elsewhere_go_on(|w, victim| w.disk(victim).hang());
    requests_elsewhere_go_on(|w, victim| w.disk(victim).fill());
}

#[test]
fn a_cut_off_site_refuses_within_five_seconds_then_at_once_and_serves_as_soon_as_it_is_back() {
    Setup::default().run(async |w| {
        let node = w.site(0)[0];
        let value = w.put(node, "k").await.unwrap();
        w.isolate(&[node]);

        for limit in [5, 1] {
            let (read, time) = timed(w, w.get(node, "k")).await;
            let Err(Failure::Cluster(Error::NoQuorum { unreachable })) = read else { panic!("{read:?}") };
            assert_eq!(unreachable, [w.site_name(1), w.site_name(2)]);
            assert!(time < Duration::from_secs(limit), "{time:?}");
        }
        w.wait(600).await;
        w.heal().await;
        assert_eq!(w.get(node, "k").await.unwrap(), Some(value));
    });
}

/// How long a write waits for its error at a node that is cut off this many seconds after its start.
fn refusal_after_a_start(uptime: u64) -> Duration {
    Setup { sites: 4, fast_writes: true, ..Setup::default() }.run(async |w| {
        let node = w.site(0)[0];
        w.wait(30).await;
        w.crash(node);
        w.restart(node).await;
        w.wait(uptime).await;
        w.put(node, "before").await.unwrap();
        w.isolate(&[node]);
        let (written, time) = timed(w, w.put(node, "k")).await;
        written.map(drop).map_or(time, |()| panic!("a write succeeded without a quorum"))
    })
}

#[test]
fn a_node_that_is_cut_off_after_its_start_holds_an_error_only_until_it_has_run_for_one_term() {
    // The stamp clock's term is 8 s in four sites, and the first heartbeats take up to 3 s.
    for uptime in 1..12 {
        let limit = Duration::from_secs((11 - uptime).max(5));
        assert!(refusal_after_a_start(uptime) < limit, "{uptime} s after the start");
    }
}

/// Known issue 1006.
#[test]
fn a_node_that_is_cut_off_just_after_its_start_refuses_a_write_within_five_seconds() {
    known_issue(Shows::Always, "the refusal took", || {
        let time = (1..4).map(refusal_after_a_start).max().unwrap();
        assert!(time < Duration::from_secs(5), "the refusal took {time:?}");
    });
}

#[test]
fn two_full_disks_refuse_writes_and_lose_nothing() {
    Setup::default().run(async |w| {
        let [a, b, c] = w.replicas("k");
        let value = w.put(a, "k").await.unwrap();
        w.converge().await;
        [a, b].into_iter().for_each(|node| w.disk(node).fill());

        assert!(matches!(w.put(a, "other").await, Err(Failure::Cluster(Error::DiskFull))));
        assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
        w.heal().await;
        w.put(a, "other").await.unwrap();
    });
}

#[test]
fn a_request_ends_although_two_replicas_keep_failing_it_in_turn_and_answer_probes() {
    for seed in 0..5 {
        Setup { seed, ..Setup::default() }.run(async |w| {
            let _failing = w.net().lose(Calls::named("Store").replies());
            let written = tokio::time::timeout(Duration::from_secs(25), w.put(w.nodes()[0], "k")).await;
            assert!(matches!(written, Ok(Err(Failure::Cluster(Error::NoQuorum { .. })))), "{written:?}");
        });
    }
}

#[test]
fn replicas_that_kept_failing_a_request_are_not_called_busy_because_its_last_retry_was_late() {
    needs_rule("late_retry_is_no_overload", || {
        Setup::default().run(async |w| {
            let failing = w.net().lose(Calls::named("Store").replies());
            let put = w.put(w.nodes()[0], "k");
            failing.catches(1).await;
            // The request is given up after 20 s.
            tokio::time::sleep(Duration::from_millis(19_300)).await;
            let _late = w.net().hold(Calls::named("Store").replies());
            failing.release();
            let written = put.await;
            assert!(matches!(written, Err(Failure::Cluster(Error::NoQuorum { .. }))), "{written:?}");
        })
    });
}

#[test]
fn a_site_that_returns_with_a_burst_of_old_answers_and_goes_again_is_soon_a_suspect_again() {
    Setup::default().run(async |w| {
        let victim = w.site(2);
        let gateway = w.site(0)[0];
        w.net().set_round_trip(&w.site_name(0), &w.site_name(2), Duration::from_millis(300));
        w.wait(30).await;
        let held_up = w.net().hold(Calls::any().to(victim[0]).replies());
        for _ in 0..15 {
            w.get(gateway, "k").await.unwrap();
            w.wait(1).await;
        }
        held_up.release();
        tokio::time::sleep(Duration::from_millis(1)).await;
        w.isolate(&victim);

        // The only other replica fails once, and is not asked again before the victim is late.
        let _hiccup = w.net().lose(Calls::named("Read").to(w.site(1)[0]).first(1));
        let (read, time) = timed(w, w.get(gateway, "k")).await;
        assert!(read.is_ok() && time < Duration::from_secs(2), "{read:?} in {time:?}");
    });
}

#[test]
fn a_write_back_that_a_learner_has_fenced_off_does_not_wait_for_a_dead_replica() {
    needs_rule("closed_watermark_ends_the_wait", || {
        Setup { sites: 3, ..collecting() }.run(async |w| {
            let [gateway, leaver, dead] = [0, 1, 2].map(|site| w.site(site)[0]);
            let value = w.put(gateway, "k").await.unwrap();
            w.wait(SEVERAL_COLLECTIONS).await;
            let _learner = w.add_node(1).await;
            w.wait(5).await;
            let _no_pulls = w.stop_repair();
            w.remove(gateway, &[leaver]).await.unwrap();
            w.wait(5).await;

            w.crash(dead);
            let (read, time) = timed(w, w.get(gateway, "k")).await;
            assert_eq!(read.unwrap(), Some(value));
            assert!(time < 2 * WITHOUT_A_TIMEOUT, "{time:?}");
        })
    });
}

/// A real node's timers may fire before it has read the packets that came while it was paused.
#[test]
fn a_gateway_that_was_paused_waits_for_answers_that_it_reads_only_a_moment_later() {
    needs_rule("own_pause_is_no_silence", || {
        Setup { sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
            let gateway = outsider(w, "k");
            let value = w.put(gateway, "k").await.unwrap();
            let unsent = w.net().hold(Calls::any().from(gateway));
            let get = w.get(gateway, "k");
            w.wait(1).await;
            w.pause(gateway);
            w.wait(15).await;
            w.resume(gateway);
            tokio::time::sleep(Duration::from_millis(50)).await;
            unsent.release();
            assert_eq!(get.await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_gateway_that_was_frozen_does_not_take_the_other_sites_for_silent() {
    needs_rule("own_freeze_is_no_silence", || {
        Setup::default().run(async |w| {
            let [gateway, ..] = w.replicas("k");
            let value = w.put(gateway, "k").await.unwrap();
            let slow_to_reconnect = w.net().hold(Calls::any().from(gateway));
            w.wait(2).await;
            w.pause(gateway);
            w.wait(40).await;

            w.resume(gateway);
            tokio::time::sleep(Duration::from_millis(50)).await;
            let get = w.get(gateway, "k");
            w.wait(2).await;
            slow_to_reconnect.release();
            assert_eq!(get.await.unwrap(), Some(value));
        })
    });
}

#[test]
fn the_write_back_of_a_tombstone_that_a_learner_has_purged_does_not_wait_for_a_dead_replica() {
    needs_rule("vain_fetch_ends_the_wait", || {
        Setup { sites: 3, ..collecting() }.run(async |w| {
            let [gateway, leaver, dead] = [0, 1, 2].map(|site| w.site(site)[0]);
            let learner = w.add_node(1).await;
            // Only one replica learns that all resolved watermarks have passed the tombstone, and the learner joins
            // from it.
            let dead_lags = stop_pulls(w, dead, gateway);
            w.delete(leaver, "k").await.unwrap();
            w.wait(SEVERAL_COLLECTIONS).await;
            let _others_lag = [gateway, leaver].map(|puller| stop_pulls(w, puller, dead));
            w.wait(2).await;
            dead_lags.release();
            w.wait(SEVERAL_COLLECTIONS).await;
            let _no_source = w.net().lose(Calls::named("AskStatus").from(learner).to(gateway));
            let _unfinished = w.net().lose(Calls::named("AskProgress"));
            let join = w.net().hold(Calls::named("Open").from(learner));
            w.remove(leaver, &[leaver]).await.unwrap();
            join.catches(1).await;

            let _silent = ["Read", "Store"].map(|name| w.net().lose(Calls::named(name).to(dead)));
            let write_back = w.net().hold(Calls::named("Store"));
            let read = w.get(gateway, "k");
            write_back.catches(1).await;
            join.release();
            w.wait(3).await;
            write_back.release();
            let (read, time) = timed(w, read).await;
            assert_eq!(read.unwrap(), None);
            assert!(time < 2 * WITHOUT_A_TIMEOUT, "{time:?}");
        })
    });
}

/// The purge was allowed before the move began, and comes between a read and its write-back. That is a matter of a
/// moment, so the move begins at one time after another.
#[test]
fn the_write_back_of_a_tombstone_that_its_holder_has_purged_does_not_wait_for_a_dead_replica() {
    let begin_move_after = |pause| {
        Setup { sites: 3, ..collecting() }.run(async |w| {
            let [gateway, leaver, dead] = [0, 1, 2].map(|site| w.site(site)[0]);
            let learner = w.add_node(1).await;
            w.stage(gateway, leaver, Staged::Remove).await.unwrap();
            w.net().set_round_trip(&w.site_of(gateway), &w.site_of(leaver), Duration::from_millis(40));
            let _unjoined = w.net().hold(Calls::named("Open").from(learner));
            w.delete(gateway, "k").await.unwrap();
            tokio::time::sleep(pause).await;

            let _silent = ["Read", "Store"].map(|name| w.net().lose(Calls::named(name).to(dead)));
            let write_back = w.net().hold(Calls::named("Store"));
            w.apply_layout(gateway).await.unwrap();
            let read = w.get(gateway, "k");
            w.wait(2).await;
            write_back.release();
            let (read, time) = timed(w, read).await;
            assert_eq!(read.unwrap(), None);
            assert!(time < 2 * WITHOUT_A_TIMEOUT, "{time:?}");
        })
    };
    let pauses = (8_000..20_000).step_by(100).map(Duration::from_millis);
    needs_rule("vain_fetch_ends_the_wait", || pauses.clone().for_each(begin_move_after));
}

#[test]
fn a_write_back_does_not_wait_for_a_holder_that_was_cut_off_after_it_was_read() {
    needs_rule("late_holder_is_not_waited_for", || {
        collecting().run(async |w| {
            let ([holder, near, far], gateway) = (w.replicas("k"), outsider(w, "k"));
            place(w, gateway, holder, far);
            place(w, gateway, near, far);
            let _repair = stop_anti_entropy(w);
            write_only_to(w, holder, "k").await;
            w.wait(SEVERAL_COLLECTIONS).await;

            let write_back = w.net().hold(Calls::named("Store"));
            let read = w.get(gateway, "k");
            write_back.catches(1).await;
            w.isolate(&[holder]);
            write_back.release();
            let (read, time) = timed(w, read).await;
            assert_eq!(read.unwrap(), None);
            assert!(time < 2 * WITHOUT_A_TIMEOUT, "{time:?}");
        })
    });
}

/// Without the warning, each node of a site would first wait for the silent replica, and only then ask the far one.
#[test]
fn only_one_node_of_a_site_pays_for_finding_a_link_silent() {
    needs_rule("neighbours_are_warned", || {
        for seed in 0..8 {
            Setup { seed, nodes_per_site: 6, ..Setup::default() }.run(async |w| {
                let (near, far) = (Duration::from_millis(150), Duration::from_millis(200));
                w.net().set_round_trip(&w.site_name(0), &w.site_name(1), near);
                w.net().set_round_trip(&w.site_name(0), &w.site_name(2), far);
                for node in w.site(0) {
                    forget_round_trips(w, node).await;
                }
                w.wait(30).await;
                w.isolate(&w.site(1));

                let mut slow = 0;
                for node in w.site(0) {
                    let (read, time) = timed(w, w.get(node, "k")).await;
                    assert_eq!(read.unwrap(), None);
                    slow += usize::from(time > far + near / 2);
                }
                assert_eq!(slow, 1, "seed {seed}");
            })
        }
    });
}

#[test]
fn one_late_call_does_not_alarm_the_whole_of_a_large_site() {
    needs_rule("only_a_few_are_warned", || {
        Setup { nodes_per_site: 30, ..Setup::default() }.run(async |w| {
            let (gateway, warnings) = (outsider(w, "k"), || w.net().traffic(|_, _, name| name == "Warn").messages);
            w.wait(30).await;
            let (before, late) = (warnings(), w.net().hold(Calls::named("Read").from(gateway)));
            let get = w.get(gateway, "k");
            w.wait(1).await;
            late.release();
            assert_eq!(get.await.unwrap(), None);
            // To nine neighbours, about each of two sites.
            assert!((1..=9 * 2).contains(&(warnings() - before)), "{}", warnings() - before);
        })
    });
}

#[test]
fn a_near_site_is_preferred_again_soon_after_its_queue_has_gone() {
    Setup::default().run(async |w| {
        let (node, [near, far]) = (w.site(0)[0], [50, 250].map(Duration::from_millis));
        w.net().set_round_trip(&w.site_name(0), &w.site_name(2), far);
        for (round_trip, expected) in [(near, near), (near * 16, far), (near, near)] {
            w.net().set_round_trip(&w.site_name(0), &w.site_name(1), round_trip);
            let start = w.elapsed();
            while w.elapsed() - start < Duration::from_secs(3) {
                w.get(node, "k").await.unwrap();
            }
            let (_, time) = timed(w, w.get(node, "k")).await;
            // Jitter adds up to a tenth.
            assert!(time < expected * 11 / 10 + near / 5, "{time:?} with the near site at {round_trip:?}");
        }
    });
}

#[test]
fn a_read_loses_no_time_when_a_link_that_was_queued_goes_silent() {
    for seed in 0..20 {
        Setup { seed, sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            for queued in [40, 100] {
                for (node, millis) in [(a, 50), (b, queued), (c, 200)] {
                    w.net().set_round_trip(&w.site_of(gateway), &w.site_of(node), Duration::from_millis(millis));
                }
                if queued == 40 {
                    forget_round_trips(w, gateway).await;
                }
                w.wait(30).await;
            }
            let _silent = w.net().lose(Calls::named("Read").to(b));
            let (read, time) = timed(w, w.get(gateway, "k")).await;
            assert_eq!(read.unwrap(), None);
            assert!(time < Duration::from_millis(250), "seed {seed}: {time:?}");
        });
    }
}

#[test]
fn a_refusal_names_the_absent_sites_although_the_last_replica_is_late() {
    needs_rule("absent_sites_are_named_first", || {
        Setup { sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            w.net().set_round_trip(&w.site_of(gateway), &w.site_of(a), Duration::from_millis(40));
            w.isolate(&[b, c]);
            w.wait(30).await;
            w.get(gateway, "k").await.unwrap_err();

            let _late = w.net().hold(Calls::named("Read").to(a));
            let read = w.get(gateway, "k").await;
            let Err(Failure::Cluster(Error::NoQuorum { unreachable })) = read else { panic!("{read:?}") };
            assert!([b, c].iter().all(|&node| unreachable.contains(&w.site_of(node))), "{unreachable:?}");
        })
    });
}

#[test]
fn a_gateway_that_was_paused_in_a_write_hears_its_quorum_out_with_a_site_away() {
    let setup = Setup { fast_writes: true, sites: 4, partitions: 1, ..Setup::default() };
    let write_with_a_pause = async |w: &World, (away, millis): (usize, u64), (away_for, seconds): (u64, u64)| {
        let (replicas, gateway) = (w.replicas("k"), outsider(w, "k"));
        w.wait(10).await;
        w.isolate(&[replicas[away]]);
        w.wait(away_for).await;
        let put = w.put(gateway, "k");
        tokio::time::sleep(Duration::from_millis(millis)).await;
        w.pause(gateway);
        w.wait(seconds).await;
        w.resume(gateway);
        let value = put.await.unwrap();
        assert_eq!(w.get(gateway, "k").await.unwrap(), Some(value));
    };
    needs_rule("own_pause_is_no_silence", || {
        // The worst moment: the nearest replica is late already, and both others have been asked and not yet heard.
        setup.clone().run(async |w| {
            for (replica, millis) in w.replicas("k").into_iter().zip([10, 300, 300]) {
                set_round_trip(w, outsider(w, "k"), replica, millis);
            }
            w.wait(30).await;
            write_with_a_pause(w, (0, 200), (0, 60)).await;
        });
        let moments = (0..3).flat_map(|away| [1, 30, 100, 200].map(|millis| (away, millis)));
        let spells = [(1, 6), (1, 10), (1, 25), (1, 60), (10, 6), (10, 10), (10, 25), (10, 60)];
        for (moment, spell) in moments.flat_map(|moment| spells.map(|spell| (moment, spell))) {
            setup.clone().run(async |w| write_with_a_pause(w, moment, spell).await);
        }
    });
}
