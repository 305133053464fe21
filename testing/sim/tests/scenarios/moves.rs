//! Partitions that move while their keys are in use.

use std::time::Duration;

use cobble_cluster::Staged;
use cobble_host::Class;
use cobble_model::{NodeId, mutation};
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::{
    FutureExt,
    future::{join, join_all, try_join_all},
};

use crate::staging::{missing_writes, write_in_bulk};

/// Three nodes that hold everything, and three more that are about to take all of it over.
pub async fn old_and_new(w: &World) -> ([NodeId; 3], [NodeId; 3]) {
    let old = w.replicas("k");
    let new = [w.add_node(0).await, w.add_node(1).await, w.add_node(2).await];
    w.until("the new nodes are ready", async || new.iter().all(|&node| w.is_ready(node))).await;
    w.wait(5).await;
    (old, new)
}

fn keys() -> impl Iterator<Item = String> {
    (0..40).map(|number| format!("key/{number}"))
}

/// Writes every key and deletes every third. Any failure fails the scenario.
async fn write_all(w: &World, through: NodeId) {
    try_join_all(keys().map(|key| w.put(through, &key))).await.unwrap();
    try_join_all(keys().step_by(3).map(|key| w.delete(through, &key))).await.unwrap();
}

/// The judge checks the answers.
async fn read_all(w: &World, through: NodeId) {
    try_join_all(keys().map(|key| w.get(through, &key))).await.unwrap();
    w.list(through, "").await.unwrap();
}

#[test]
fn a_read_during_a_move_finds_what_only_the_old_replicas_hold() {
    needs_rule("old_quorum", || {
        Setup::default().run(async |w| {
            let (old, new) = old_and_new(w).await;
            let value = w.put(old[0], "k").await.unwrap();

            let _no_joins = w.stop_repair();
            w.remove(old[0], &old).await.unwrap();
            assert_eq!(w.get(new[0], "k").await.unwrap(), Some(value));
        });
        // A read asks old and new replicas alike, so only if the old ones are late could the new ones answer alone.
        Setup::default().run(async |w| {
            let (old, new) = old_and_new(w).await;
            let value = w.put(old[0], "k").await.unwrap();

            let _no_joins = w.stop_repair();
            w.remove(old[0], &old).await.unwrap();
            let late = w.net().hold(old.iter().fold(Calls::named("Read"), |calls, &node| calls.to(node)));
            let (found, ()) = join(w.get(new[0], "k"), w.wait(1).map(|()| late.release())).await;
            assert_eq!(found.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_read_needs_no_write_back_to_a_learner_that_is_still_pulling() {
    needs_rule("read_does_without_a_learner", || {
        Setup::default().run(async |w| {
            let [leaver, near, far] = w.replicas("k");
            for (node, millis) in [(near, 50), (far, 250)] {
                w.net().set_round_trip(&w.site_of(leaver), &w.site_of(node), Duration::from_millis(millis));
            }
            let value = w.put(leaver, "k").await.unwrap();
            let site = w.nodes().iter().position(|&node| node == leaver).unwrap();
            let learner = w.add_node(site).await;
            w.until("the new node is ready", async || w.is_ready(learner)).await;
            w.wait(60).await;

            let _no_joins = w.stop_repair();
            w.remove(leaver, &[leaver]).await.unwrap();
            w.wait(5).await;
            let _no_write_backs = missing_writes(w, &[leaver, near, far, learner]);
            assert_eq!(w.get(leaver, "k").await.unwrap(), Some(value));
            assert!(w.held(learner, "k").await.is_none());
        })
    });
}

#[test]
fn a_write_after_the_learners_have_joined_still_reaches_them() {
    needs_rule("new_quorum", || {
        Setup::default().run(async |w| {
            let (old, new) = old_and_new(w).await;
            let unfinished = w.net().lose(Calls::named("AskProgress"));
            w.remove(old[0], &old).await.unwrap();
            w.wait(30).await;

            let _no_repair = w.stop_repair();
            let slow = missing_writes(w, &new);
            let acknowledged = w.put(old[0], "k").await.ok();
            slow.release();
            unfinished.release();
            w.entries_have_moved().await;
            let found = w.get(new[0], "k").await.unwrap();
            assert!(acknowledged.is_none() || found == acknowledged);
        })
    });
}

#[test]
fn a_move_does_not_finish_before_its_learners_have_joined() {
    needs_rule("wait_for_learners", || {
        Setup::default().run(async |w| {
            let (old, new) = old_and_new(w).await;
            let value = w.put(old[0], "k").await.unwrap();

            let _no_joins = w.stop_repair();
            w.remove(old[0], &old).await.unwrap();
            w.wait(60).await;
            assert_eq!(w.get(new[0], "k").await.unwrap(), Some(value));
            assert!(!w.is_safe_to_stop(new[0], old[0]).await);
        })
    });
}

#[test]
fn a_gateway_frozen_through_a_whole_move_cannot_finish_on_the_old_replicas() {
    needs_rule("same_placement", || {
        Setup::default().run(async |w| {
            let (old, new) = old_and_new(w).await;
            let gateway = w.add_node(0).await;
            w.until("the gateway is ready", async || w.is_ready(gateway)).await;
            let _uninformed = w.net().lose(Calls::named("Heartbeat").from(gateway));
            w.pause(gateway);
            let untold = w.net().lose(Calls::any().to(gateway));
            w.remove(new[0], &[&old[..], &[gateway]].concat()).await.unwrap();
            w.entries_have_moved().await;

            w.resume(gateway);
            let value = w.put(gateway, "k").await.unwrap();
            untold.release();
            assert_eq!(w.get(new[1], "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_write_in_flight_from_before_a_move_until_after_it_is_not_lost() {
    Setup::default().run(async |w| {
        let (old, new) = old_and_new(w).await;
        let in_flight = w.net().hold(Calls::named("Store").from(new[0]));
        let put = w.put(new[0], "k");
        in_flight.catches(3).await;
        w.pause(new[0]);
        w.remove(old[0], &[&old[1..], &new[..1]].concat()).await.unwrap();
        w.entries_have_moved().await;

        in_flight.release();
        w.resume(new[0]);
        let acknowledged = put.await.ok();
        let found = w.get(new[1], "k").await.unwrap();
        assert!(acknowledged.is_none() || found == acknowledged);
    })
}

#[test]
fn with_a_site_away_requests_succeed_and_the_move_finishes_wherever_that_site_gets_nothing_new() {
    for away in 0..4 {
        Setup { sites: 4, partitions: 32, ..Setup::default() }.run(async |w| {
            write_all(w, w.nodes()[0]).await;
            join_all((0..4).map(|site| w.add_node(site))).await;
            w.wait(5).await;
            let (absent, through) = (w.site(away), w.site((away + 1) % 4)[0]);
            w.isolate(&absent);
            w.apply_layout(through).await.unwrap();
            read_all(w, through).await;
            write_all(w, through).await;

            let waits_for_absent = |at: &cobble_model::Placement| at.learners().any(|node| absent.contains(&node));
            let is_as_far_as_it_can_be = |at: &cobble_model::Placement| at.old.is_none() || waits_for_absent(at);
            w.until("the rest has moved", async || w.layout().placements.iter().all(is_as_far_as_it_can_be)).await;
            assert!(w.layout().placements.iter().any(waits_for_absent));
            read_all(w, through).await;
            w.heal().await;
            w.settle().await;
            read_all(w, absent[1]).await;
        })
    }
}

#[test]
fn a_move_resumes_after_every_node_loses_power() {
    for tenths in [0, 3, 6, 10, 15, 25, 40] {
        Setup::default().run(async |w| {
            let (old, new) = old_and_new(w).await;
            write_all(w, old[0]).await;
            w.remove(old[0], &old).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(100 * tenths)).await;
            w.nodes().into_iter().for_each(|node| w.crash(node));
            w.heal().await;
            w.settle().await;
            old.into_iter().for_each(|node| w.wipe(node));
            read_all(w, new[0]).await;
        })
    }
}

#[test]
fn an_old_or_a_new_replica_may_lose_its_disk_at_any_stage_of_a_move() {
    for (victim, stage) in [0, 3].into_iter().flat_map(|victim| ["joining", "joined"].map(|stage| (victim, stage))) {
        Setup::default().run(async |w| {
            let (old, new) = old_and_new(w).await;
            let (victim, through) = (w.nodes()[victim], new[1]);
            write_all(w, through).await;
            let stop = w.net().lose(if stage == "joining" {
                Calls::of_class(Class::Repair)
            } else {
                Calls::named("AskProgress")
            });
            w.remove(through, &old).await.unwrap();
            w.wait(20).await;

            w.wipe(victim);
            w.restart(victim).await;
            read_all(w, through).await;
            write_all(w, through).await;
            stop.release();
            w.settle().await;
            w.converge().await;
            w.crash(new[2]);
            read_all(w, through).await;
        })
    }
}

#[test]
fn a_learner_that_dies_is_replaced_in_mid_move() {
    Setup::default().run(async |w| {
        let (old, new) = old_and_new(w).await;
        write_all(w, old[0]).await;
        w.crash(new[0]);
        w.remove(old[0], &old).await.unwrap();
        write_all(w, old[0]).await;

        w.add_node(0).await;
        assert_eq!(w.remove(old[0], &new[..1]).await.unwrap(), 3);
        w.settle().await;
        w.heal().await;
        w.crash(new[1]);
        read_all(w, new[0]).await;
    })
}

#[test]
fn a_move_can_be_called_off() {
    Setup::default().run(async |w| {
        let (old, new) = old_and_new(w).await;
        let unfinished = w.net().lose(Calls::named("AskProgress"));
        w.remove(old[0], &old).await.unwrap();
        write_all(w, new[0]).await;

        try_join_all(old.map(|node| w.stage(old[0], node, Staged::Restore))).await.unwrap();
        w.remove(old[0], &new).await.unwrap();
        assert!(w.layout().placements.iter().all(|placement| placement.old.is_none()));
        unfinished.release();
        w.settle().await;
        read_all(w, new[0]).await;
    })
}

#[test]
fn a_site_is_added_a_capacity_changes_and_another_site_is_removed_without_a_pause() {
    Setup { nodes_per_site: 2, partitions: 60, ..Setup::default() }.run(async |w| {
        let (through, grown, leaving) = (w.site(1)[0], w.site(2)[0], w.site(0));
        write_all(w, through).await;
        join_all([3, 3].map(|site| w.add_node(site))).await;
        assert_eq!(w.apply_layout(through).await.unwrap(), 2);
        w.set_capacity(grown, 2 * w.layout().node(grown).unwrap().capacity).await;
        assert_eq!(w.apply_layout(grown).await.unwrap(), 3);
        write_all(w, through).await;
        assert_eq!(w.remove(through, &leaving).await.unwrap(), 4);
        read_all(w, through).await;

        for &node in &leaving {
            w.until("it is safe to stop", async || w.is_safe_to_stop(through, node).await).await;
            assert!(join_all(keys().map(async |key| w.held(node, &key).await)).await.iter().all(Option::is_none));
            w.wipe(node);
        }
        assert_eq!(w.layout().replicas_held()[&grown], 40);
        assert!(!w.is_safe_to_stop(through, grown).await);
        read_all(w, through).await;
    })
}

#[test]
fn a_node_that_left_lost_its_disk_and_came_back_counts_beside_a_replica_that_remembers_it() {
    needs_rule("incarnations_end_with_their_placement", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [returning, other, stayer] = [0, 1, 2].map(|site| w.site(site)[0]);
            let refill = async || {
                w.wipe(returning);
                w.restart(returning).await;
                w.recover().await;
            };
            refill().await;
            let replace = async |node, site| {
                let successor = w.add_node(site).await;
                w.wait(5).await;
                w.remove(stayer, &[node]).await.unwrap();
                w.settle().await;
                successor
            };
            let acquaintance = replace(returning, 0).await;
            let successors = [replace(acquaintance, 0).await, replace(other, 1).await];
            refill().await;

            // It comes back by way of the two replicas that never met it.
            let _unasked = w.net().lose(Calls::named("AskStatus").to(stayer));
            let _unmended = w.net().lose(Calls::of_class(Class::Repair).from(returning).to(stayer));
            w.stage(stayer, returning, Staged::Restore).await.unwrap();
            w.remove(stayer, &successors[..1]).await.unwrap();
            w.entries_have_moved().await;

            w.crash(successors[1]);
            w.put(stayer, "k").await.unwrap();
        })
    });
}

/// Joins that took each other's snapshots away could start over for ever, if each needed several pages.
#[test]
fn the_joins_of_one_learner_do_not_break_each_other_off() {
    needs_rule("learner_keeps_its_snapshots", || {
        Setup { sites: 4, partitions: 32, ..Setup::default() }.run(async |w| {
            let gateway = w.nodes()[0];
            write_in_bulk(w, gateway, 0..500, true).await;
            let learner = w.add_node(0).await;
            w.until("the new node is ready", async || w.is_ready(learner)).await;

            let (broken_off, slow) =
                (mutation::times("snapshot_is_gone"), w.net().hold(Calls::named("Fetch").from(learner)));
            w.apply_layout(gateway).await.unwrap();
            w.wait(5).await;
            slow.release();
            w.until("nothing moves", async || w.cluster(gateway).moving_partitions() == 0).await;
            assert_eq!(mutation::times("snapshot_is_gone"), broken_off);
        })
    });
}

#[test]
fn a_node_that_left_before_it_had_refilled_counts_at_once_when_it_is_taken_back() {
    needs_rule("forgetting_ends_with_its_placement", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [wiped, gateway, dead] = [0, 1, 2].map(|site| w.site(site)[0]);
            let value = w.put(gateway, "k").await.unwrap();
            let _never_refilled = w.net().lose(Calls::named("Open").from(wiped));
            w.wipe(wiped);
            w.restart(wiped).await;
            let stand_in = w.add_node(0).await;
            w.wait(10).await;
            w.remove(gateway, &[wiped]).await.unwrap();
            w.settle().await;

            w.stage(gateway, wiped, Staged::Restore).await.unwrap();
            w.remove(gateway, &[stand_in]).await.unwrap();
            w.wait(5).await;
            w.crash(dead);
            assert_eq!(w.get(gateway, "k").await.unwrap(), Some(value));
        })
    });
}
