//! Timers that outlast a restart: they run out although nodes keep restarting, and never add two faults up.

use std::time::Duration;

use cobble_model::{Format, NodeId};
use cobble_sim::{World, needs_rule};
use futures::future::join_all;

use crate::replacement::{NODE_DELAY, impatient, retired};

/// Returns the node that is off, and the others.
async fn be_off_for_most_of_the_delay(w: &World) -> (NodeId, Vec<NodeId>) {
    let late = w.site(2)[1];
    w.crash(late);
    w.wait(NODE_DELAY * 3 / 4).await;
    assert_eq!(retired(w), [], "two silences were added up");
    (late, w.nodes_except(&[late]))
}

#[test]
fn a_silence_that_ended_beside_full_disks_is_not_added_to_the_next() {
    needs_rule("neglected_silences_are_dropped", || {
        impatient(3).run(async |w| {
            let (late, others) = be_off_for_most_of_the_delay(w).await;
            others.iter().for_each(|&node| w.disk(node).fill());
            w.restart(late).await;
            w.wait(20).await;
            w.nodes().into_iter().for_each(|node| w.crash(node));
            for &node in &others {
                w.disk(node).mend();
                w.restart(node).await;
            }
            be_off_for_most_of_the_delay(w).await;
        })
    });
}

/// The simulator's earlier release keeps the timers, unlike the real one. So the node stays off here.
#[test]
fn timers_begin_anew_after_another_release_has_run() {
    needs_rule("neglected_silences_are_dropped", || {
        let mut setup = impatient(3);
        setup.tuning.newest_format = Format::OLDEST;
        setup.run(async |w| {
            for node in be_off_for_most_of_the_delay(w).await.1 {
                w.install_release(node, Format::OLDEST..=Format::NEWEST).await;
            }
            be_off_for_most_of_the_delay(w).await;
        })
    });
}

async fn keep_restarting(w: &World, nodes: &[NodeId], every: u64, times: u64) {
    for _ in 0..times {
        nodes.iter().for_each(|&node| w.crash(node));
        futures::join!(join_all(nodes.iter().map(|&node| w.restart(node))), w.wait(every));
    }
}

#[test]
fn a_node_whose_data_disk_hangs_is_replaced_although_it_keeps_restarting() {
    needs_rule("hang_outlasts_restarts", || {
        impatient(4).run(async |w| {
            let hung = w.replicas("k")[0];
            w.disk(hung).hang_block_disk();
            keep_restarting(w, &[hung], NODE_DELAY / 3, 3).await;
            assert_eq!(retired(w), []);
            keep_restarting(w, &[hung], NODE_DELAY / 3, 4).await;
            assert_eq!(retired(w), [hung]);
        })
    });
}

#[test]
fn two_hangs_are_not_added_up_if_the_disk_has_worked_in_between() {
    for is_mended_while_off in [false, true] {
        impatient(4).run(async |w| {
            let hung = w.replicas("k")[0];
            for _ in 0..3 {
                w.disk(hung).hang_block_disk();
                keep_restarting(w, &[hung], NODE_DELAY * 3 / 4, 1).await;
                w.disk(hung).mend();
                if is_mended_while_off { keep_restarting(w, &[hung], 40, 1).await } else { w.wait(10).await }
            }
            assert_eq!(retired(w), []);
        })
    }
}

#[test]
fn a_dead_node_is_replaced_although_the_others_restart_every_few_seconds() {
    needs_rule("due_replacement_resumes_at_the_start", || {
        impatient(3).run(async |w| {
            let (dead, others) = be_off_for_most_of_the_delay(w).await;
            keep_restarting(w, &others, 6, 20).await;
            assert_eq!(retired(w), [dead]);
        })
    });
}

#[test]
fn runs_that_are_shorter_than_the_pause_between_two_looks_count_too() {
    needs_rule("first_looks_come_soon", || {
        let mut setup = impatient(3);
        (setup.tuning.replace_node_after, setup.tuning.replace_site_after) =
            [600, 2000].map(Duration::from_secs).into();
        setup.run(async |w| {
            let dead = w.site(2)[1];
            w.crash(dead);
            keep_restarting(w, &w.nodes_except(&[dead]), 28, 21).await;
            assert_eq!(retired(w), []);
            keep_restarting(w, &w.nodes_except(&[dead]), 28, 25).await;
            assert_eq!(retired(w), [dead]);
        })
    });
}
