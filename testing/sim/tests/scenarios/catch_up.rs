//! What it costs a replica to catch up, and what a replica that cannot keep up costs the others.

use std::time::Duration;

use cobble_cluster::{EntryBacklog, Error, Tuning};
use cobble_model::mutation;
use cobble_sim::{Calls, Failure, Setup, World, needs_rule};
use futures::future::join_all;

use crate::staging::{
    BULK_ENTRY_BYTES, SEVERAL_COLLECTIONS, collecting, missing_writes, outsider, set_round_trip, stop_anti_entropy,
    unknown_to, write_in_bulk, write_only_to,
};

const REPAIR_CALLS: [&str; 6] = ["Compare", "Summarise", "Fill", "Open", "Descend", "Fetch"];

fn repair_bytes(w: &World) -> u64 {
    w.net().traffic(|_, _, name| REPAIR_CALLS.contains(&name)).bytes
}

/// Has a site miss overwrites that are spread over all that it stores. Returns the repair traffic of all three sites,
/// in both directions, over the bytes of the entries missed.
fn cost_of_missing(missed: u64, stored: u64, meanwhile: impl AsyncFnOnce(&World)) -> f64 {
    cost_in_partitions(2, missed, stored, meanwhile)
}

fn cost_in_partitions(partitions: u16, missed: u64, stored: u64, meanwhile: impl AsyncFnOnce(&World)) -> f64 {
    Setup { partitions, ..Setup::default() }.run(async |w| {
        let [a, _, c] = w.replicas("k");
        write_in_bulk(w, a, 0..stored, true).await;
        w.wait(60).await;
        w.isolate(&[c]);
        w.wait(10).await;
        write_in_bulk(w, a, (0..missed).map(|n| n * stored / missed), true).await;
        w.wait(60).await;

        let (before, pulled) = (repair_bytes(w), w.cluster(c).entry_backlog().pulled);
        w.heal().await;
        meanwhile(w).await;
        w.until("it has caught up", async || w.cluster(c).entry_backlog().pulled >= pulled + missed).await;
        w.wait(60).await;
        for (partition, _) in w.layout().partitions() {
            assert!(w.entries(a, partition).await == w.entries(c, partition).await);
        }
        (repair_bytes(w) - before) as f64 / (missed * BULK_ENTRY_BYTES) as f64
    })
}

fn catching_up_is_cheap() {
    // The trap makes the first source look slow. Whether the other takes over before the last page is left to chance.
    let _one_source = mutation::without("slow_source_gives_way");
    let until_every_pair_has_compared = async |w: &World| {
        let _pages = w.net().hold(Calls::named("Fetch"));
        w.wait(30).await;
    };
    let cost = cost_of_missing(1000, 8000, until_every_pair_has_compared);
    println!("it cost {cost:.2} times the entries missed");
    assert!(cost < 1.1, "{cost}");
}

#[test]
fn the_cost_follows_what_was_missed_and_not_what_is_stored() {
    let [small, large] = [1000, 30_000].map(|stored| cost_of_missing(1000, stored, async |_| {}));
    assert!(small < 1.1 && large < 1.1, "{small} and {large}");
}

#[test]
fn a_few_entries_in_each_of_many_partitions_are_as_cheap() {
    needs_rule("gaps_first", || {
        let cost = cost_in_partitions(512, 600, 4000, async |_| {});
        assert!(cost < 1.1, "{cost}");
    });
}

#[test]
fn that_shortcut_finds_an_outage_although_newer_writes_have_arrived_since() {
    let cost = cost_in_partitions(512, 600, 4000, async |w| {
        let [a, _, c] = w.replicas("k");
        // One that was only held would be out of date, and make the others look for gaps too.
        let _not_yet = w.net().lose(Calls::named("Compare"));
        w.wait(3).await;
        write_in_bulk(w, a, 5000..5200, true).await;
        w.until("they have arrived", async || w.cluster(c).entry_backlog().held >= 4200).await;
    });
    assert!(cost < 1.1, "{cost}");
}

#[test]
fn gaps_that_are_scattered_through_a_partition_take_few_calls() {
    needs_rule("scattered_gaps_are_one_fetch", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let ([a, _, c], stopped) = (w.replicas("k"), w.stop_repair());
            for first in (0..4000).step_by(10) {
                write_in_bulk(w, a, first..first + 9, true).await;
                w.wait(1).await;
                let _dropped = (missing_writes(w, &[c]), w.net().lose(Calls::named("FastWrite").to(c)));
                write_in_bulk(w, a, [first + 9], true).await;
                w.wait(1).await;
            }
            assert_eq!(w.cluster(c).entry_backlog().held + 400, w.cluster(a).entry_backlog().held);
            drop(stopped);
            w.until("it has caught up", async || w.cluster(c).entry_backlog().pulled >= 400).await;
            let calls = w.net().traffic(|_, _, name| ["Descend", "Fetch"].contains(&name)).messages / 2;
            let cost = repair_bytes(w) as f64 / (400 * BULK_ENTRY_BYTES) as f64;
            println!("{calls} calls, and {cost:.2} times the entries missed");
            assert!(calls < 100 && cost < 1.7);
        })
    });
}

#[test]
fn catching_up_over_a_thin_line_is_as_cheap() {
    let choke = async |w: &World| w.net().choke(&w.site_of(w.replicas("k")[2]), Some(20_000));
    let cost = cost_of_missing(1000, 8000, choke);
    assert!(cost < 1.1, "{cost}");
}

#[test]
fn the_versions_that_new_entries_replace_are_not_searched_for() {
    needs_rule("newest_first", catching_up_is_cheap);
}

#[test]
fn each_missed_entry_comes_from_one_peer() {
    needs_rule("one_source_at_a_time", catching_up_is_cheap);
}

#[test]
fn nobody_fetches_the_outdated_versions_of_a_site_that_is_behind() {
    needs_rule("behind_pulls_first", catching_up_is_cheap);
}

#[test]
fn a_catch_up_that_is_interrupted_resumes() {
    interrupt_a_catch_up(0);
}

#[test]
fn nobody_pulls_old_entries_from_a_replica_that_takes_a_moment_to_resume() {
    needs_rule("laggard_has_time_to_begin", || interrupt_a_catch_up(3));
}

#[test]
fn the_backlog_shows_between_two_partitions_too() {
    watch_a_catch_up(|_, _| {});
}

#[test]
fn so_does_the_time_that_is_left() {
    watch_a_catch_up(|done, backlog| assert!(backlog.time_left.is_some(), "it shows no time left after {done}"));
}

#[test]
fn the_backlog_counts_overwrites() {
    needs_rule("backlog_counts_overwrites", || {
        watch_a_catch_up(|done, backlog| {
            assert!((9000..15_000).contains(&(done + backlog.missing)), "after {done}: {backlog:?}")
        });
    });
}

/// `look` is given how many of 10,000 entries have been pulled, and what is said of the rest.
fn watch_a_catch_up(look: impl Fn(u64, EntryBacklog)) {
    cost_of_missing(10_000, 10_000, async |w| {
        let c = w.cluster(w.replicas("k")[2]);
        let before = c.entry_backlog().pulled;
        w.net().choke(c.site(), Some(100_000));
        while let done @ ..10_000 = c.entry_backlog().pulled - before {
            let backlog = c.entry_backlog();
            if done >= 2000 {
                assert!(backlog.missing > 0 && c.recovering_partitions() > 0, "after {done}: {backlog:?}");
                look(done, backlog);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
}

fn interrupt_a_catch_up(seconds_to_resume: u64) {
    let cost = cost_of_missing(10_000, 10_000, async |w| {
        let c = w.replicas("k")[2];
        let before = w.cluster(c).entry_backlog().pulled;
        w.net().choke(&w.site_of(c), Some(100_000));
        w.until("half is done", async || w.cluster(c).entry_backlog().pulled > before + 5000).await;
        let backlog = w.cluster(c).entry_backlog();
        assert!(
            backlog.missing > 0 && backlog.time_left.is_some() && w.cluster(c).recovering_partitions() > 0,
            "it shows no backlog: {backlog:?}"
        );

        w.isolate(&[c]);
        w.wait(60).await;
        w.heal().await;
        let _slow = w.net().hold(Calls::named("Open").from(c));
        w.wait(seconds_to_resume).await;
    });
    assert!(cost < 1.45, "starting over would cost 1.5, and this cost {cost}");
}

#[test]
fn repair_begins_when_the_link_returns_and_an_idle_cluster_does_none() {
    Setup::default().run(async |w| {
        let [a, _, c] = w.replicas("k");
        w.isolate(&[c]);
        w.wait(10).await;
        w.put(a, "k").await.unwrap();
        w.wait(100).await;
        w.heal().await;
        w.wait(4).await;
        assert!(w.held(c, "k").await.is_some());

        w.wait(60).await;
        let rows_but_the_time = || {
            let rows = w.disk(a).image().rows.into_iter();
            Vec::from_iter(rows.filter(|(key, _)| {
                !matches!(&key[..], b"dcalendar" | b"zdcalendar" | b"dreservation" | b"zdreservation")
            }))
        };
        let (traffic, rows) = (repair_bytes(w), rows_but_the_time());
        w.wait(600).await;
        assert_eq!(repair_bytes(w), traffic);
        assert!(rows_but_the_time() == rows, "an idle node writes nothing but the time");
    });
}

#[test]
fn what_is_missed_just_after_a_link_has_returned_does_not_wait_for_the_ordinary_pause() {
    needs_rule("follow_up_an_outage", || {
        Setup::default().run(async |w| {
            let [a, _, c] = w.replicas("k");
            w.wait(10).await;
            w.isolate(&[c]);
            w.wait(10).await;
            w.heal().await;
            w.wait(2).await;
            let _never_arrives = missing_writes(w, &[c]);
            w.put(a, "k").await.unwrap();
            // Other writes go on, so that no node is calm.
            for n in 0..8 {
                futures::join!(write_in_bulk(w, a, [n], true), tokio::time::sleep(Duration::from_millis(500)));
            }
            assert!(w.held(c, "k").await.is_some());
        })
    });
}

#[test]
fn no_node_of_a_large_site_is_still_left_out_once_the_site_has_returned() {
    needs_rule("return_of_a_site_excuses_its_nodes", || {
        Setup { nodes_per_site: 30, ..Setup::default() }.run(async |w| {
            w.wait(10).await;
            w.isolate(&w.site(0));
            w.wait(60).await;
            w.heal().await;
            w.wait(5).await;
            for node in w.nodes() {
                assert!(w.nodes().into_iter().all(|other| w.cluster(node).is_up(other)));
            }
        })
    });
}

#[test]
fn the_one_node_of_a_large_site_that_returns_is_found_by_its_calls() {
    needs_rule("absent_caller_is_probed", || {
        Setup { nodes_per_site: 30, ..Setup::default() }.run(async |w| {
            let (site, survivor) = (w.site(0), w.site(0)[0]);
            w.wait(10).await;
            site.iter().for_each(|&node| w.crash(node));
            w.wait(20).await;
            w.restart(survivor).await;
            w.wait(1).await;
            assert!(w.nodes_except(&site).into_iter().all(|node| w.cluster(node).is_up(survivor)));
        })
    });
}

#[test]
fn a_replica_too_slow_for_the_load_holds_up_no_write_and_catches_up_later() {
    let troubles: [fn(&World, _); 3] = [
        |w, node| w.disk(node).slow_down(1000),
        |w, node| w.disk(node).hang(),
        |w, node| w.net().choke(&w.site_of(node), Some(2_000)),
    ];
    for trouble in troubles {
        Setup::default().run(async |w| {
            let [a, _, c] = w.replicas("k");
            trouble(w, c);
            let began = w.elapsed();
            write_in_bulk(w, a, 0..6000, true).await;
            // Thirty waves of 200 writes, each of two trips of at most 330 ms.
            assert!(w.elapsed() - began < Duration::from_secs(22), "{:?}", w.elapsed() - began);

            w.heal().await;
            w.until("it has caught up", async || {
                w.cluster(c).entry_backlog().held == w.cluster(a).entry_backlog().held
            })
            .await;
        });
    }
}

#[test]
fn a_partition_that_is_never_quiet_is_repaired_all_the_same() {
    needs_rule("later_writes_are_no_lead", || {
        collecting().run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            for (from, to) in [(a, b), (b, c), (c, a)] {
                w.net().set_round_trip(&w.site_of(from), &w.site_of(to), Duration::from_millis(300));
            }
            let repair = stop_anti_entropy(w);
            write_only_to(w, c, "stray").await;
            unknown_to(w, c, async || w.delete(a, "k").await.unwrap()).await;
            repair.release();
            // A write every millisecond, so over a hundred while one answer travels between replicas.
            for number in 0..SEVERAL_COLLECTIONS * 1000 {
                drop(w.put(gateway, &number.to_string()));
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            assert!(w.held(a, "stray").await.is_some());
            assert_eq!(w.held(a, "k").await, None, "its tombstone is not purged");
        })
    });
}

/// Three gateways, which are the replicas, send 3,000 writes each at once to slow disks.
async fn burst(w: &World, meanwhile: impl Future<Output = ()>) {
    let nodes = w.nodes();
    nodes.iter().for_each(|&node| w.disk(node).slow_down(300));
    let puts: Vec<_> = (0..9_000).map(|n| w.put(nodes[n % 3], &format!("k{n}"))).collect();
    meanwhile.await;
    let outcomes = join_all(puts).await;
    let refused: Vec<&Failure> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    assert!(!refused.is_empty());
    let other: Vec<_> =
        refused.iter().filter(|failure| !matches!(failure, Failure::Cluster(Error::Overloaded))).collect();
    assert!(other.is_empty(), "{} of {} were like {}", other.len(), refused.len(), other[0]);

    w.wait(10).await;
    w.put(nodes[0], "after").await.unwrap();
    assert!(outcomes.len() - refused.len() > 1000, "too few of the burst succeeded: {} refused", refused.len());
}

#[test]
fn more_than_a_quorum_can_take_is_told_to_slow_down_and_the_rest_succeeds() {
    Setup::default().run(async |w| {
        // The writes of one gateway, which are too many already, come first everywhere.
        let later = w.net().hold(Calls::named("Ask").from(w.nodes()[1]).from(w.nodes()[2]));
        let release = async {
            tokio::time::sleep(Duration::from_millis(1400)).await;
            later.release();
        };
        burst(w, release).await;
    });
}

/// If each replica kept what reached it first, that could be its own gateway's writes, and few would be taken twice.
#[test]
fn a_burst_through_all_three_replicas_at_once_does_not_waste_what_their_disks_take() {
    Setup::default().run(async |w| burst(w, async {}).await);
    needs_rule("queues_go_by_priority", || {
        Setup::default().run(async |w| {
            for (one, other) in [(0, 1), (0, 2), (1, 2)] {
                set_round_trip(w, w.nodes()[one], w.nodes()[other], 200);
            }
            w.wait(30).await;
            burst(w, async {}).await;
        });
    });
}

#[test]
#[ignore = "simulates 120 nodes, for two minutes"]
fn an_hours_round_of_watermarks_costs_an_idle_node_next_to_nothing() {
    // A round costs the same whatever the delay, so a short one stands for the hour.
    const DELAY: u64 = 150;
    const HEADERS: u64 = 62;
    let tuning = Tuning { collection_delay: Duration::from_secs(DELAY), ..Tuning::default() };
    Setup { sites: 12, nodes_per_site: 10, partitions: 4096, tuning, ..Setup::default() }.run(async |w| {
        let sent = || {
            let traffic = w.net().traffic(|_, _, name| REPAIR_CALLS.contains(&name));
            traffic.bytes + traffic.messages * HEADERS
        };
        w.wait(DELAY * 7 / 2).await;
        let before = sent();
        w.wait(DELAY).await;
        let per_node = (sent() - before) / w.nodes().len() as u64 / 3600;
        println!("{per_node} B/s");
        assert!((1..300).contains(&per_node), "{per_node} B/s");
    });
}
