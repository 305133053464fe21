//! Folders that are copies, whether restored from a backup or only moved.

use std::{cell::RefCell, collections::BTreeSet};

use cobble_host::Class;
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::{FutureExt, future::join_all};

use crate::staging::{needs_rule_without, recover, without};

fn three_sites() -> Setup {
    Setup { sites: 3, partitions: 1, ..Setup::default() }
}

/// Only a and b learn that "k" is deleted, and a is then restored from before that. Returns with b and c switched off.
async fn restore_with_one_witness(w: &World) -> [NodeId; 3] {
    let [a, b, c] = w.replicas("k");
    w.put(a, "k").await.unwrap();
    w.converge().await;
    w.crash(c);
    let backup = w.disk(a).image();
    w.delete(b, "k").await.unwrap();
    w.wait(10).await;
    w.crash(b);
    w.restore_files(a, backup);
    w.restart(a).await;
    [a, b, c]
}

#[test]
fn a_restored_folder_waits_for_its_only_witness() {
    needs_rule("copied_folder_is_noticed", || {
        three_sites().run(async |w| {
            let [a, b, c] = restore_with_one_witness(w).await;
            for node in [c, a] {
                w.restart(node).await;
                w.wait(30).await;
                w.get(c, "k").await.unwrap_err();
            }
            w.restart(b).await;
            recover(w, a).await;
            w.crash(b);
            assert_eq!(w.get(c, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn a_restored_folder_does_not_take_the_word_of_an_emptied_witness() {
    needs_rule_without("emptied_disk_is_no_witness", "backups_wait_for_an_operator", || {
        three_sites().run(async |w| {
            let [_, b, c] = restore_with_one_witness(w).await;
            w.wipe(b);
            w.heal().await;
            w.wait(120).await;
            w.get(c, "k").await.unwrap_err();
        })
    });
}

#[test]
fn a_snapshot_that_doubts_its_start_does_not_take_the_word_of_an_emptied_witness() {
    needs_rule("emptied_disk_is_no_witness", || {
        three_sites().run(async |w| {
            let [a, b, c] = restore_with_one_witness(w).await;
            vouch(w, a, true).await;
            w.wipe(b);
            w.heal().await;
            w.wait(120).await;
            w.get(c, "k").await.unwrap_err();
        })
    });
}

#[test]
fn a_restored_folder_is_exposed_although_its_witness_was_moved() {
    three_sites().run(async |w| {
        let [a, b, c] = restore_with_one_witness(w).await;
        w.move_folder(b);
        w.heal().await;
        w.wait(120).await;
        for node in [a, b, c] {
            assert!(!matches!(w.get(node, "k").await, Ok(Some(_))));
        }
    });
}

/// As after a power cut on ZFS: the folder counts as a copy, and its machine vouches for it.
async fn restart_in_doubt(w: &World, node: NodeId) {
    w.move_folder(node);
    w.restart(node).await;
    vouch(w, node, false).await;
}

async fn vouch(w: &World, node: NodeId, may_be_snapshot: bool) {
    let vouch = w.on(node, move |cluster| async move {
        cluster.vouch_for_folder(may_be_snapshot);
        Ok::<_, cobble_sim::Failure>(())
    });
    vouch.await.unwrap();
}

/// A folder that goes `to_other_machines` has nothing to vouch for it.
fn move_folders_under_load(to_other_machines: bool) {
    for seed in 0..40 {
        Setup { seed, sites: 4, partitions: 4, ..Setup::default() }.run(async |w| {
            let pause = async || tokio::time::sleep(w.dice().millis(0..=1500)).await;
            let keys = ["a", "b", "c", "d", "e"];
            let moved = RefCell::new(BTreeSet::new());
            let mover = async |node| {
                for _ in 0..w.dice().within(0..=3) {
                    pause().await;
                    moved.borrow_mut().insert(node);
                    if to_other_machines {
                        w.move_folder(node);
                        w.restart(node).await;
                    } else {
                        restart_in_doubt(w, node).await;
                    }
                }
            };
            let member = async |key| {
                for _ in 0..12 {
                    pause().await;
                    let node = w.dice().pick(&w.nodes());
                    match w.dice().within(0..=2) {
                        0 => drop(w.put(node, key).await),
                        1 => drop(w.delete(node, key).await),
                        _ => drop(w.get(node, key).await),
                    }
                }
            };
            tokio::join!(join_all(w.nodes().into_iter().map(mover)), join_all(keys.map(member)));
            w.heal().await;
            if to_other_machines {
                w.wait(30).await;
                confirm_where_two_wait(w, moved.take()).await;
            }
            w.recover().await;
            w.crash(w.nodes()[0]);
            for key in keys {
                w.get(w.nodes()[1], key).await.unwrap();
            }
        });
    }
}

/// As the guide says: only folders that were moved, and that wait in the same partition as another such.
async fn confirm_where_two_wait(w: &World, moved: BTreeSet<NodeId>) {
    let mut waiting = Vec::new();
    for node in moved {
        let partitions =
            w.on(node, |cluster| async move { Ok::<_, cobble_sim::Failure>(cluster.not_counting()) }).await.unwrap();
        waiting.push((node, BTreeSet::from_iter(partitions)));
    }
    for (node, own) in &waiting {
        if waiting.iter().any(|(other, its)| other != node && !its.is_disjoint(own)) {
            w.on(*node, |cluster| async move { cluster.confirm_folder().await }).await.unwrap();
        }
    }
}

#[test]
fn folders_that_restart_in_doubt_at_any_moments_under_load_lose_nothing_and_need_no_command() {
    move_folders_under_load(false);
}

#[test]
fn folders_that_go_to_other_machines_under_load_need_a_command_only_where_two_meet() {
    move_folders_under_load(true);
}

/// The replica that misses the write is cut off from before the backups, so it remembers nothing that they lack.
async fn restore_backups_of_which_nobody_knows(w: &World, treat_the_third: impl AsyncFnOnce(NodeId)) {
    let [a, b, c] = w.replicas("k");
    w.isolate(&[c]);
    w.wait(10).await;
    let backups = [a, b].map(|node| (node, w.disk(node).image()));
    w.put(a, "k").await.unwrap();
    backups.into_iter().for_each(|(node, backup)| w.restore_files(node, backup));
    treat_the_third(c).await;
    w.heal().await;
    w.wait(120).await;
    w.get(c, "k").await.unwrap_err();
}

#[test]
fn two_restored_folders_do_not_vouch_for_each_other() {
    needs_rule("backups_wait_for_an_operator", || {
        three_sites().run(async |w| restore_backups_of_which_nobody_knows(w, async |_| ()).await)
    });
}

#[test]
fn two_restored_folders_wait_beside_a_moved_one() {
    needs_rule("backups_wait_for_an_operator", || {
        three_sites().run(async |w| {
            restore_backups_of_which_nobody_knows(w, async |third| restart_in_doubt(w, third).await).await
        })
    });
}

#[test]
fn three_restored_folders_do_not_vouch_for_each_other() {
    needs_rule("backups_wait_for_an_operator", || {
        three_sites().run(async |w| restore_backups_of_which_nobody_knows(w, async |third| w.move_folder(third)).await)
    });
}

#[test]
fn three_folders_that_restart_in_doubt_at_once_need_no_command() {
    needs_rule("copies_do_not_wait_for_each_other", || {
        for seed in 0..10 {
            Setup { seed, ..three_sites() }.run(async |w| {
                let value = w.put(w.nodes()[0], "k").await.unwrap();
                w.nodes().into_iter().for_each(|node| w.move_folder(node));
                for node in w.nodes() {
                    restart_in_doubt(w, node).await;
                }
                w.recover().await;
                assert_eq!(w.get(w.nodes()[1], "k").await.unwrap(), Some(value));
            });
        }
    });
}

/// Only a and b have "k". The disk of b is replaced while a restarts, in any order, and clients go on meanwhile.
fn restart_beside_a_replaced_disk(restart: impl AsyncFn(&World, NodeId)) {
    for seed in 0..20 {
        Setup { seed, ..three_sites() }.run(async |w| {
            let ([a, b, c], repair) = (w.replicas("k"), w.stop_repair());
            let pause = async || tokio::time::sleep(w.dice().millis(0..=3000)).await;
            w.crash(c);
            let value = w.put(a, "k").await.unwrap();
            w.crash(a);
            w.wipe(b);
            repair.release();
            w.restart(c).await;
            let member = async {
                for _ in 0..8 {
                    pause().await;
                    drop(tokio::join!(w.put(c, "other"), w.get(c, "k")));
                }
            };
            tokio::join!(member, pause().then(|()| w.restart(b)), pause().then(|()| restart(w, a)));
            w.recover().await;
            w.crash(a);
            assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
        });
    }
}

#[test]
fn a_restart_in_doubt_beside_a_replaced_disk_needs_no_command() {
    restart_beside_a_replaced_disk(restart_in_doubt);
}

#[test]
fn a_moved_folder_beside_a_replaced_disk_counts_once_an_operator_confirms_it() {
    restart_beside_a_replaced_disk(async |w, node| {
        w.move_folder(node);
        w.restart(node).await;
        w.wait(60).await;
        let confirmed = w.on(node, |cluster| async move { cluster.confirm_folder().await });
        assert_eq!(confirmed.await.unwrap(), (1, 0));
    });
}

/// Only a and b have "k". Returns once a, whose folder is a copy, has lost b amid its join: in its pull from b, or from c.
async fn lose_a_disk_amid_a_join(w: &World, is_vouched_for: bool, pulls_from_b: bool) -> u64 {
    let [a, b, c] = w.replicas("k");
    let behind = w.net().lose(Calls::of_class(Class::Repair).from(c));
    let value = without(w, c, async || w.put(a, "k").await.unwrap()).await;
    let pulls = w.net().hold(Calls::named("Open").from(a).to(if pulls_from_b { b } else { c }));
    w.move_folder(a);
    w.restart(a).await;
    if is_vouched_for {
        vouch(w, a, false).await;
    }
    w.wait(10).await;
    w.wipe(b);
    drop((behind, pulls));
    w.heal().await;
    w.wait(120).await;
    value
}

#[test]
fn a_disk_that_is_lost_while_a_copy_joins_from_it_needs_no_command() {
    needs_rule("joining_copy_stays_whole", || {
        for pulls_from_b in [true, false] {
            three_sites().run(async |w| {
                let ([a, _, c], value) = (w.replicas("k"), lose_a_disk_amid_a_join(w, true, pulls_from_b).await);
                assert!(w.get(c, "k").await.is_ok(), "it waits for accept-loss");
                w.recover().await;
                w.crash(a);
                assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
            })
        }
    });
}

#[test]
fn a_copy_that_may_be_a_backup_and_loses_its_source_waits_for_an_operators_word() {
    three_sites().run(async |w| {
        let ([a, _, c], value) = (w.replicas("k"), lose_a_disk_amid_a_join(w, false, true).await);
        w.get(c, "k").await.unwrap_err();
        assert_eq!(w.on(a, |cluster| async move { cluster.confirm_folder().await }).await.unwrap(), (1, 0));
        w.recover().await;
        assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
    })
}

/// They lack a write that the third replica has missed. Their machines vouch for neither, since they have counted that write.
#[test]
fn two_backups_from_just_before_a_power_cut_lose_no_write_in_silence() {
    three_sites().run(async |w| {
        let [a, b, c] = w.replicas("k");
        w.converge().await;
        w.crash(c);
        let backups = [a, b].map(|node| (node, w.disk(node).image()));
        w.put(a, "k").await.unwrap();
        backups.into_iter().for_each(|(node, backup)| w.restore_files(node, backup));
        w.heal().await;
        w.wait(120).await;
        assert!(!matches!(w.get(c, "k").await, Ok(None)), "the write is lost in silence");
    })
}
