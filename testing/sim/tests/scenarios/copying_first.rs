//! Large changes of the layout, whose newcomers copy each partition before it changes hands.

use std::time::Duration;

use cobble_cluster::{Staged, Tuning};
use cobble_model::{Format, NodeId};
use cobble_sim::{Calls, Setup, World, fake::Trap, needs_rule};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::fast_writes::fast_write_below_a_rival;
use crate::staging::{
    accept_loss, add_successor, assert_held_nowhere, place, put_unknown_to, recover, set_round_trip, stop_anti_entropy,
    unknown_to, until_purged, write_in_bulk, write_only_to,
};

fn copying_first(partitions: u16) -> Setup {
    let [collection_delay, stand_in_after] = [6, 60].map(Duration::from_secs);
    let tuning = Tuning { copy_first_from: 0, collection_delay, stand_in_after, ..Tuning::default() };
    Setup { sites: 4, partitions, fast_writes: partitions > 1, tuning, ..Setup::default() }
}

async fn add(w: &World, site: usize) -> NodeId {
    let node = w.add_node(site).await;
    w.until("the new node is ready", async || w.is_ready(node)).await;
    w.wait(5).await;
    node
}

/// Applies a change that adds `newcomer`. It may copy, but no move begins until the trap is released.
async fn plan(w: &World, newcomer: NodeId, leavers: &[NodeId]) -> Trap {
    let not_yet = w.net().hold(Calls::named("Open").from(newcomer));
    w.remove(w.nodes()[0], leavers).await.unwrap();
    let later = w.net().lose(w.layout().voters().nodes().fold(Calls::named("RequestVote"), Calls::from));
    assert!(w.layout().planned_moves() > 0);
    not_yet.release();
    later
}

/// The same for "k". Also returns its leaver and its newcomer.
async fn plan_a_move(w: &World) -> (NodeId, NodeId, Trap) {
    let leaver = w.replicas("k")[0];
    let newcomer = add_successor(w, leaver).await;
    w.until("the new node is ready", async || w.is_ready(newcomer)).await;
    w.wait(15).await;
    (leaver, newcomer, plan(w, newcomer, &[leaver]).await)
}

/// Writes and reads through a node until all entries have moved. Returns the most partitions that needed both quorums.
async fn use_until_moved(w: &World, gateway: NodeId) -> usize {
    let mut most = 0;
    for round in 0.. {
        let (layout, key) = (w.layout(), format!("key/{}", round % 50));
        most = most.max(layout.partitions_changing_hands());
        if layout.planned_moves() + layout.partitions_changing_hands() == 0 {
            break;
        }
        w.put(gateway, &key).await.unwrap();
        w.get(gateway, &format!("key/{}", round * 7 % 50)).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    most
}

async fn all_is_readable(w: &World, gateway: NodeId) {
    w.settle().await;
    w.converge().await;
    try_join_all((0..50).map(|number| w.get(gateway, &format!("key/{number}")))).await.unwrap();
}

#[test]
fn few_partitions_need_both_quorums_at_a_time() {
    needs_rule("few_partitions_change_hands", || {
        copying_first(128).run(async |w| {
            let gateway = w.site(0)[0];
            write_in_bulk(w, gateway, 0..1000, true).await;
            for site in [0, 4] {
                add(w, site).await;
            }
            w.apply_layout(gateway).await.unwrap();
            assert!(w.layout().planned_moves() > 4 * w.layout().max_handovers());
            assert!((1..=w.layout().max_handovers()).contains(&use_until_moved(w, gateway).await));
            all_is_readable(w, gateway).await;
        })
    });
}

#[test]
fn a_small_change_moves_all_at_once_and_so_does_any_before_the_switch_of_formats() {
    let cases = [(400, Format::NEWEST, true), (4000, Format::NEWEST, false), (0, Format::RELEASE_0_5, false)];
    for (copy_first_from, newest_format, is_planned) in cases {
        let tuning = Tuning { copy_first_from, newest_format, ..Tuning::default() };
        Setup { tuning, ..Setup::default() }.run(async |w| {
            let gateway = w.site(0)[0];
            write_in_bulk(w, gateway, 0..2000, true).await;
            add(w, 0).await;
            w.wait(30).await;
            w.apply_layout(gateway).await.unwrap();
            assert_eq!(w.layout().planned_moves() > 0, is_planned);
            w.settle().await;
        });
    }
}

#[test]
fn a_newcomer_fetches_each_entry_once_although_others_are_rewritten_before_it_enters() {
    needs_rule("newcomer_keeps_its_copy", || {
        copying_first(1).run(async |w| {
            let gateway = w.replicas("k")[1];
            write_in_bulk(w, gateway, 0..1000, true).await;
            let (_, newcomer, later) = plan_a_move(w).await;
            let pulled = || w.cluster(newcomer).entry_backlog().pulled;
            w.until("it has copied", async || pulled() >= 1000).await;
            write_in_bulk(w, gateway, (0..1000).step_by(25), true).await;
            later.release();
            w.settle().await;
            assert!(pulled() < 1100, "it has fetched {} entries", pulled());
            w.converge().await;
        })
    });
}

#[test]
fn a_newcomer_keeps_the_entries_that_another_owner_than_its_source_has_missed() {
    needs_rule("newcomer_prunes_by_the_source_that_it_copied", || {
        Setup { sites: 3, ..copying_first(1) }.run(async |w| {
            let [leaver, whole, late] = w.replicas("k");
            let newcomer = add(w, 3).await;
            let _no_repair = (stop_anti_entropy(w), w.net().lose(Calls::named("Fill")));
            unknown_to(w, late, async || write_in_bulk(w, whole, 0..1000, true).await).await;
            place(w, newcomer, whole, late);
            set_round_trip(w, newcomer, leaver, 100);
            w.wait(30).await;
            let later = plan(w, newcomer, &[leaver]).await;
            let pulled = || w.cluster(newcomer).entry_backlog().pulled;
            w.until("it has copied", async || pulled() >= 1000).await;
            place(w, newcomer, late, whole);
            w.wait(5).await;
            later.release();
            w.entries_have_moved().await;
            assert!(pulled() < 1100, "it has fetched {} entries", pulled());
        })
    });
}

#[test]
fn what_is_deleted_and_purged_after_the_copy_does_not_come_back_with_it() {
    copying_first(1).run(async |w| {
        let gateway = w.replicas("k")[1];
        w.put(gateway, "k").await.unwrap();
        let (_, newcomer, later) = plan_a_move(w).await;
        w.until("it has copied", async || w.held(newcomer, "k").await.is_some()).await;
        let no_passes = w.net().lose(Calls::named("Open").from(newcomer));
        w.delete(gateway, "k").await.unwrap();
        until_purged(w, "k").await;
        later.release();
        w.until("the move has begun", async || w.layout().planned_moves() == 0).await;
        no_passes.release();
        w.settle().await;
        assert_eq!(w.get(newcomer, "k").await.unwrap(), None);
        assert_held_nowhere(w, "k").await;
    });
}

#[test]
fn a_write_that_the_copied_replica_has_missed_is_pulled_from_another() {
    needs_rule("join_from_both", || {
        copying_first(1).run(async |w| {
            let [leaver, gateway, _] = w.replicas("k");
            let _no_repair = (stop_anti_entropy(w), w.net().lose(Calls::named("Fill")));
            put_unknown_to(w, leaver, gateway).await;
            assert!(w.held(leaver, "k").await.is_none());
            let (_, newcomer, later) = plan_a_move(w).await;
            later.release();
            w.entries_have_moved().await;
            assert!(w.held(newcomer, "k").await.is_some());
        })
    });
}

#[test]
fn a_failed_write_that_only_the_copy_still_has_is_dropped() {
    copying_first(1).run(async |w| {
        let no_repair = stop_anti_entropy(w);
        write_only_to(w, w.replicas("k")[0], "k").await;
        let (leaver, newcomer, later) = plan_a_move(w).await;
        w.until("it has copied", async || w.held(newcomer, "k").await.is_some()).await;
        let no_passes = w.net().lose(Calls::named("Open").from(newcomer));
        w.wipe(leaver);
        recover(w, leaver).await;
        no_repair.release();
        w.wait(40).await;
        later.release();
        w.until("the move has begun", async || w.layout().planned_moves() == 0).await;
        no_passes.release();
        w.settle().await;
        assert_held_nowhere(w, "k").await;
    });
}

#[test]
fn a_change_that_is_taken_back_erases_the_copies() {
    copying_first(8).run(async |w| {
        let gateway = w.site(0)[0];
        write_in_bulk(w, gateway, 0..200, true).await;
        let newcomer = add(w, 1).await;
        let later = plan(w, newcomer, &[]).await;
        w.until("it has copied", async || w.cluster(newcomer).entry_backlog().pulled > 0).await;
        later.release();
        w.remove(gateway, &[newcomer]).await.unwrap();
        w.settle().await;
        w.until("it is safe to stop", async || w.is_safe_to_stop(gateway, newcomer).await).await;
    });
}

#[test]
fn the_moves_end_and_no_request_fails_while_a_site_is_cut_off() {
    let mut setup = copying_first(64);
    setup.tuning.stand_in_after = Tuning::default().stand_in_after;
    setup.run(async |w| {
        let gateway = w.site(0)[0];
        write_in_bulk(w, gateway, 0..500, true).await;
        add(w, 1).await;
        w.apply_layout(gateway).await.unwrap();
        w.wait(2).await;
        w.isolate(&w.site(3));
        use_until_moved(w, gateway).await;
        assert!(w.layout().absent_nodes().is_empty());
        w.heal().await;
        all_is_readable(w, gateway).await;
    });
}

#[test]
fn an_owner_or_a_newcomer_that_dies_amid_the_handovers_gets_stand_ins_and_returns() {
    for is_newcomer in [false, true] {
        let mut setup = copying_first(256);
        setup.tuning.stand_in_after = Duration::from_secs(10);
        setup.run(async |w| {
            let gateway = w.site(0)[0];
            write_in_bulk(w, gateway, 0..500, true).await;
            let newcomers = [add(w, 1).await, add(w, 2).await];
            w.apply_layout(gateway).await.unwrap();
            w.wait(8).await;
            let dead = if is_newcomer { newcomers[0] } else { w.site(1)[0] };
            w.crash(dead);
            w.until("it has stand-ins", async || w.layout().absent_nodes().contains_key(&dead)).await;
            assert!(w.layout().planned_moves() > 0);
            use_until_moved(w, gateway).await;
            w.restart(dead).await;
            all_is_readable(w, gateway).await;
        });
    }
}

#[test]
fn a_second_change_gets_through_although_it_takes_longer_than_a_handover() {
    needs_rule("handovers_make_way_for_a_version", || {
        copying_first(1024).run(async |w| {
            let gateway = w.site(0)[0];
            add(w, 4).await;
            w.apply_layout(gateway).await.unwrap();
            let second = add(w, 1).await;
            // Each poll then takes five seconds.
            let slow = ["AskUsage", "AskFoundBlocks"].map(|name| w.net().lose(Calls::named(name).to(second)));
            let slower = w.net().lose(Calls::named("AskUsage").to(w.site(2)[0]));
            assert_eq!(w.apply_layout(gateway).await.unwrap(), 3);
            assert!(w.layout().replicas_held()[&second] > 0);
            drop((slow, slower));
        })
    });
}

#[test]
fn a_newcomer_gives_up_its_copy_and_votes_if_the_disk_of_a_staying_replica_stalls() {
    needs_rule("replica_with_a_stalled_disk_is_no_vote", || {
        copying_first(1).run(async |w| {
            let [_, gateway, stalled] = w.replicas("k");
            w.put(gateway, "k").await.unwrap();
            let (_, newcomer, later) = plan_a_move(w).await;
            w.until("it has copied", async || w.held(newcomer, "k").await.is_some()).await;
            let _slow_last_pass = w.net().hold(Calls::named("Open").from(newcomer));
            later.release();
            w.until("the move has begun", async || w.layout().planned_moves() == 0).await;
            w.wait(2).await;
            w.disk(stalled).stall_syncs();
            let began = w.elapsed();
            w.put(gateway, "k").await.unwrap();
            assert!(w.elapsed() - began < Duration::from_secs(6));
        })
    });
}

/// All three owners lose their disks. In the second case accepting that also ends the plan, since the operator has removed
/// the newcomer, and one owner is gone.
#[test]
fn an_accepted_loss_keeps_what_only_a_newcomer_has_left() {
    for ends_the_plan in [false, true] {
        let scenario = || {
            copying_first(1).run(async |w| {
                let owners @ [_, gateway, _] = w.replicas("k");
                let value = w.put(gateway, "k").await.unwrap();
                let idle = w.nodes_except(&owners)[0];
                let no_handover = w.net().lose(Calls::named("AskReady"));
                let (leaver, newcomer, later) = plan_a_move(w).await;
                w.until("it has copied", async || w.held(newcomer, "k").await.is_some()).await;
                owners.into_iter().for_each(|node| w.wipe(node));
                drop(later);
                futures::future::join_all(owners.map(|node| w.restart(node))).await;
                if ends_the_plan {
                    w.crash(leaver);
                    w.stage(newcomer, idle, Staged::Restore).await.unwrap();
                    w.stage(newcomer, newcomer, Staged::Remove).await.unwrap();
                }
                w.wait(30).await;
                accept_loss(w, gateway, true).await.unwrap();
                no_handover.release();
                w.settle().await;
                assert_eq!(w.get(gateway, "k").await.unwrap(), Some(value));
            })
        };
        if ends_the_plan { scenario() } else { needs_rule("heir_gathers_from_newcomers", scenario) }
    }
}

#[test]
fn an_accepted_loss_brings_back_nothing_from_a_copy_that_the_survivor_has_purged() {
    needs_rule("heir_takes_nothing_dead", || {
        copying_first(1).run(async |w| {
            let [a, b, survivor] = w.replicas("k");
            w.put(survivor, "k").await.unwrap();
            let (_, newcomer, later) = plan_a_move(w).await;
            w.until("it has copied", async || w.held(newcomer, "k").await.is_some()).await;
            let no_passes = w.net().lose(Calls::named("Open").from(newcomer));
            w.delete(survivor, "k").await.unwrap();
            until_purged(w, "k").await;
            [a, b].into_iter().for_each(|node| w.wipe(node));
            drop((later, no_passes));
            w.heal().await;
            w.wait(30).await;
            assert!(w.held(newcomer, "k").await.is_some());
            accept_loss(w, survivor, true).await.unwrap();
            w.settle().await;
            assert_eq!(w.get(survivor, "k").await.unwrap(), None);
            assert_held_nowhere(w, "k").await;
        })
    });
}

#[test]
fn a_fast_write_from_just_before_a_handover_is_aborted_with_a_replica_down() {
    needs_rule("handover_outlasts_open_fast_writes", || {
        Setup { fast_writes: true, ..copying_first(1) }.run(async |w| {
            let [_, gateway, dead] = w.replicas("k");
            for (a, b) in w.nodes().into_iter().flat_map(|a| w.nodes_except(&[a]).into_iter().map(move |b| (a, b))) {
                set_round_trip(w, a, b, 40);
            }
            w.put(gateway, "other").await.unwrap();
            w.converge().await;
            let not_ready = w.net().hold(Calls::named("Fetch"));
            let (leaver, _, later) = plan_a_move(w).await;
            later.release();
            let _repair = stop_anti_entropy(w);
            w.wait(3).await;
            let (put, late) = fast_write_below_a_rival(w, gateway, leaver).await;
            let abort = w.net().hold(Calls::named("Abort"));
            late.release();
            abort.catches(1).await;

            not_ready.release();
            w.wait(3).await;
            w.crash(dead);
            abort.release();
            put.await.unwrap();
        })
    });
}
