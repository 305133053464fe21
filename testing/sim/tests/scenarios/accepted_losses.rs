//! An accepted loss keeps all that any disk has left, brings back nothing that one has purged, and covers no later loss.

use std::time::Duration;

use cobble_cluster::Staged;
use cobble_model::{NodeId, PartitionId};
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::future::join_all;
use tokio::time::sleep;

use crate::damage::lose_entry;
use crate::staging::{
    SEVERAL_COLLECTIONS, accept_loss, collecting, put_unknown_to, recover, stop_anti_entropy, until_purged,
};

fn one_partition() -> Setup {
    Setup { partitions: 1, ..Setup::default() }
}

fn with_stand_ins() -> Setup {
    let mut setup = Setup { sites: 5, ..collecting() };
    setup.tuning.stand_in_after = Duration::from_secs(60);
    setup
}

async fn start_all_and_accept(w: &World, through: NodeId) {
    w.heal().await;
    w.wait(30).await;
    assert_eq!(accept_loss(w, through, true).await.unwrap(), [PartitionId(0)]);
}

#[test]
fn empty_disks_do_not_count_before_they_have_the_entries_of_a_moved_survivor() {
    needs_rule("only_the_heir_joins_from_nobody", || {
        one_partition().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let value = w.put(a, "k").await.unwrap();
            w.converge().await;
            [a, b].into_iter().for_each(|node| w.wipe(node));
            w.move_folder(c);
            let stalled = w.net().lose(Calls::named("AskStatus").to(c));
            let no_repair = w.stop_repair();
            start_all_and_accept(w, a).await;
            w.pause(c);
            w.wait(300).await;
            w.get(a, "k").await.unwrap_err();
            drop((stalled, no_repair));
            w.resume(c);
            w.wait(60).await;
            w.crash(c);
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn the_older_of_two_backups_brings_back_nothing_that_the_newer_has_purged() {
    for rule in ["old_disk_keeps_its_resolved_watermark", "heir_takes_nothing_dead"] {
        needs_rule(rule, || {
            for first in 0..3 {
                collecting().run(async |w| {
                    let [older, newer, empty] = [0, 1, 2].map(|at| w.replicas("k")[(first + at) % 3]);
                    w.put(older, "k").await.unwrap();
                    let kept = w.put(older, "kept").await.unwrap();
                    w.converge().await;
                    let older_backup = w.disk(older).image();
                    w.delete(older, "k").await.unwrap();
                    until_purged(w, "k").await;
                    let newer_backup = w.disk(newer).image();
                    w.wait(SEVERAL_COLLECTIONS).await;
                    w.restore_files(older, older_backup);
                    w.restore_files(newer, newer_backup);
                    w.wipe(empty);
                    start_all_and_accept(w, empty).await;
                    w.wait(30).await;
                    for node in [older, newer, empty] {
                        assert_eq!(w.held(node, "k").await, None);
                        assert_eq!(w.get(node, "kept").await.unwrap(), Some(kept));
                    }
                })
            }
        });
    }
}

#[test]
fn the_first_quorum_has_the_writes_that_only_a_moved_folder_holds() {
    needs_rule("heir_gathers", || {
        Setup { small_limits: true, ..one_partition() }.run(async |w| {
            let [behind, moved, empty] = w.replicas("k");
            w.crash(behind);
            let mut written = Vec::new();
            for key in (0..20).map(|number| format!("k{number}")) {
                written.push((w.put(moved, &key).await.unwrap(), key));
            }
            w.wipe(empty);
            w.move_folder(moved);
            let _never_joins = w.net().lose(Calls::named("AskStatus").from(moved));
            start_all_and_accept(w, behind).await;
            w.crash(moved);
            w.wait(30).await;
            for (value, key) in written {
                assert_eq!(w.get(empty, &key).await.unwrap(), Some(value));
            }
        })
    });
}

#[test]
fn a_loss_waits_for_an_absent_node_and_keeps_the_write_that_only_that_one_holds() {
    needs_rule("heir_gathers", || {
        with_stand_ins().run(async |w| {
            let [absent, b, c] = w.replicas("k");
            w.wait(SEVERAL_COLLECTIONS).await;
            let backup = w.disk(c).image();
            let value = w.put(absent, "k").await.unwrap();
            w.converge().await;
            w.crash(absent);
            w.wait(180).await;
            let stand_in = w.replicas("k").into_iter().find(|node| ![absent, b, c].contains(node)).unwrap();
            [b, stand_in].into_iter().for_each(|node| w.wipe(node));
            w.restore_files(c, backup);
            for node in [b, c, stand_in] {
                w.restart(node).await;
            }
            w.wait(30).await;
            let refusal = accept_loss(w, c, true).await.unwrap_err();
            assert!(format!("{refusal:?}").contains("the last copy"), "{refusal:?}");
            start_all_and_accept(w, c).await;
            w.wait(600).await;
            assert!(w.replicas("k").contains(&absent));
            assert_eq!(w.get(absent, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn an_absent_node_gives_back_what_damage_has_taken_from_all_three_replicas() {
    needs_rule("damaged_range_is_gathered", || {
        with_stand_ins().run(async |w| {
            let absent = w.replicas("k")[0];
            let value = w.put(absent, "k").await.unwrap();
            w.converge().await;
            w.crash(absent);
            w.wait(180).await;
            let no_repair = w.stop_repair();
            for replica in w.replicas("k") {
                lose_entry(w, replica, "k").await;
            }
            no_repair.release();
            start_all_and_accept(w, absent).await;
            w.wait(600).await;
            assert_eq!(w.get(absent, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn an_accepted_loss_outlasts_a_restart_of_all() {
    needs_rule("acceptance_is_saved", || {
        one_partition().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let value = w.put(a, "k").await.unwrap();
            w.converge().await;
            [a, b].into_iter().for_each(|node| w.wipe(node));
            let no_joins = w.stop_repair();
            start_all_and_accept(w, c).await;
            w.nodes().into_iter().for_each(|node| w.crash(node));
            no_joins.release();
            w.heal().await;
            w.wait(60).await;
            w.crash(c);
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_backup_from_the_middle_of_a_recovery_does_not_join_from_one_replica_again() {
    needs_rule("acceptance_is_not_restored", || {
        Setup { sites: 5, ..one_partition() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            [a, b].into_iter().for_each(|node| w.wipe(node));
            let no_joins = w.stop_repair();
            start_all_and_accept(w, c).await;
            let backup = w.disk(a).image();
            no_joins.release();
            w.wait(60).await;
            w.crash(c);
            let value = w.put(a, "k").await.unwrap();
            w.crash(b);
            w.restore_files(a, backup);
            for node in [a, c] {
                w.restart(node).await;
            }
            w.wait(60).await;
            w.get(c, "k").await.unwrap_err();
            recover(w, b).await;
            assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_learner_that_lost_its_place_after_a_loss_needs_two_sources_when_it_gets_another() {
    needs_rule("acceptance_ends_with_its_place", || {
        one_partition().run(async |w| {
            let [a, b, c] = [0, 1, 2].map(|site| w.site(site)[0]);
            let learner = w.add_node(0).await;
            let cannot_join = w.net().lose(Calls::named("AskStatus").from(learner));
            w.remove(c, &[a]).await.unwrap();
            [a, b].into_iter().for_each(|node| w.wipe(node));
            start_all_and_accept(w, c).await;
            w.wait(30).await;
            w.stage(c, a, Staged::Restore).await.unwrap();
            w.remove(c, &[learner]).await.unwrap();
            w.settle().await;

            let _no_repair = (stop_anti_entropy(w), w.net().lose(Calls::named("Open").from(c)));
            put_unknown_to(w, c, a).await;
            let only_c_answers = w.net().lose(Calls::named("AskStatus").from(learner).to(a).to(b));
            cannot_join.release();
            w.stage(c, learner, Staged::Restore).await.unwrap();
            w.remove(c, &[a]).await.unwrap();
            w.wait(60).await;
            assert!(w.layout().placements[0].old.is_some(), "it has joined from the replica that lacks the write");
            only_c_answers.release();
            w.until("it has the write", async || w.held(learner, "k").await.is_some()).await;
        })
    });
}

#[test]
fn an_empty_disk_refills_although_too_few_sites_are_left_to_give_its_vote_back() {
    needs_rule("refill_needs_no_vote", || {
        Setup { sites: 4, nodes_per_site: 3, ..one_partition() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            w.converge().await;
            let is_struck = |&node: &NodeId| [b, c].iter().all(|&it| w.site_of(it) != w.site_of(node));
            w.nodes().into_iter().filter(is_struck).for_each(|node| w.wipe(node));
            w.heal().await;
            w.wait(60).await;
            assert!(w.held(a, "k").await.is_some());
            assert_eq!(w.cluster(b).lost_votes().len(), 6);

            assert_eq!(accept_loss(w, b, true).await.unwrap(), []);
            assert_eq!(w.cluster(b).lost_votes(), []);
            w.add_node(0).await;
            assert_eq!(w.apply_layout(a).await.unwrap(), 2);
        })
    });
}

#[test]
fn a_removal_that_is_staged_after_the_survey_is_left_for_the_next_change() {
    needs_rule("loss_applies_what_was_shown", || {
        Setup { sites: 6, ..one_partition() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            for gone in [a, b] {
                w.crash(gone);
                w.stage(c, gone, Staged::Remove).await.unwrap();
            }
            w.wait(30).await;
            let accepting = w.on(c, move |cluster| async move {
                let survey = cluster.survey_loss().await?;
                cluster.stage(c, Staged::Remove).await?;
                cluster.accept_loss(&survey).await
            });
            accepting.await.unwrap();
            let layout = w.cluster(c).layout().unwrap();
            assert_eq!([a, b, c].map(|node| layout.node(node).is_some()), [false, false, true]);
            assert!(!w.cluster(c).is_wanted(&layout, c));
        })
    });
}

/// An empty replica refuses each request, and so seems away whenever its last heartbeat is 4 s old.
fn accept_while_an_empty_replica_seems_away() {
    Setup { sites: 4, nodes_per_site: 2, ..one_partition() }.run(async |w| {
        let [a, b, c] = w.replicas("k");
        let value = w.put(a, "k").await.unwrap();
        w.converge().await;
        [a, b].into_iter().for_each(|node| w.wipe(node));
        w.heal().await;
        w.wait(30).await;
        // In some clusters the gaps between heartbeats are long enough by themselves.
        let (gap, mut reads) = (w.net().lose(Calls::named("Heartbeat").from(c).to(a)), Vec::new());
        while w.cluster(c).is_up(a) {
            assert!(reads.len() < 1000, "it always seems to be up");
            reads.push(w.get(c, "k"));
            sleep(Duration::from_millis(50)).await;
        }
        drop(gap);
        assert_eq!(accept_loss(w, c, true).await.unwrap(), [PartitionId(0)], "the survey finds no loss");
        join_all(reads).await;
        w.wait(60).await;
        assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
    })
}

#[test]
fn a_loss_is_accepted_although_an_empty_replica_seems_away() {
    needs_rule("loss_asks_who_seems_away", accept_while_an_empty_replica_seems_away);
}
