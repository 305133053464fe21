//! Blocks following their partitions to other nodes.

use cobble_sim::{Calls, needs_rule};

use super::*;
use crate::staging::{needs_rule_without, place};

/// Adds a node to each of the three sites, and returns the old nodes and the new.
async fn add_successors(w: &World) -> (Vec<NodeId>, Vec<NodeId>) {
    let old = w.nodes();
    let new = vec![w.add_node(0).await, w.add_node(1).await, w.add_node(2).await];
    w.until("the new nodes are ready", async || new.iter().all(|&node| w.is_ready(node))).await;
    w.wait(15).await;
    (old, new)
}

fn draining_replicas_outlast_the_blocks_journey() {
    collecting().run(async |w| {
        let stored = store(w, w.nodes()[0], "k", noise(w, 30, SMALL)).await;
        stored.settles(w).await;
        let (old, new) = add_successors(w).await;
        let journey = w.net().lose(Calls::named("FetchBlock"));
        w.remove(old[0], &old).await.unwrap();
        w.entries_have_moved().await;
        w.wait(120).await;

        stored.assert_copies(w, 3);
        stored.assert_readable(w, new[0]).await;
        assert!(w.cluster(new[0]).moving_partitions() > 0);
        assert!(!w.is_safe_to_stop(new[0], old[1]).await);

        journey.release();
        w.settle().await;
        stored.settles(w).await;
        w.until("the old node may go", async || w.is_safe_to_stop(new[0], old[1]).await).await;
    })
}

#[test]
fn draining_replicas_keep_and_serve_their_blocks() {
    needs_rule_without(
        "strays_go_only_on_proof",
        "draining_keeps_blocks",
        draining_replicas_outlast_the_blocks_journey,
    );
}

#[test]
fn a_move_is_not_over_until_the_blocks_have_followed() {
    needs_rule("wait_for_blocks", draining_replicas_outlast_the_blocks_journey);
}

#[test]
fn draining_replicas_that_cannot_read_their_blocks_for_a_while_are_not_dismissed() {
    needs_rule_without("strays_go_only_on_proof", "unreadable_is_not_absent", || {
        collecting().run(async |w| {
            let stored = store(w, w.nodes()[0], "k", noise(w, 10, SMALL)).await;
            stored.settles(w).await;
            let (old, new) = add_successors(w).await;
            old.iter().for_each(|&node| w.disk(node).fail_block_reads());
            w.remove(old[0], &old).await.unwrap();
            w.entries_have_moved().await;
            w.wait(180).await;

            w.heal().await;
            w.wait(120).await;
            stored.assert_readable(w, new[0]).await;
            w.settle().await;
        })
    });
}

#[test]
fn a_new_node_fetches_its_share_within_its_site() {
    Setup { partitions: 32, ..Setup::default() }.run(async |w| {
        let stored = store(w, w.nodes()[0], "k", noise(w, 60, SMALL)).await;
        stored.settles(w).await;
        let (_, new) = add_successors(w).await;
        let before = wan_bytes(w, &["FetchBlock"]);
        w.apply_layout(new[0]).await.unwrap();
        w.settle().await;
        stored.settles(w).await;
        assert!(new.iter().all(|&node| blocks_on(w, node) > 0));
        assert_eq!(wan_bytes(w, &["FetchBlock"]), before);
    });
}

#[test]
fn uploads_and_copies_go_on_through_a_move_with_a_site_away() {
    collecting().run(async |w| {
        let mut all = vec![store(w, w.nodes()[0], "first", noise(w, 10, SMALL)).await];
        let (old, new) = add_successors(w).await;
        w.isolate(&w.site(2));
        w.remove(old[0], &old[..2]).await.unwrap();
        for round in 0..20 {
            all.push(store(w, new[round % 2], &format!("k{round}"), noise(w, 3, SMALL)).await);
            let copy = Draft::begin(w, new[0], &format!("copy{round}"));
            let blocks = copy.adopt(&all[0].blocks).await.unwrap();
            copy.commit().await.unwrap();
            all.push(Stored { body: all[0].body.clone(), blocks });
        }
        w.heal().await;
        w.settle().await;
        for stored in &all {
            stored.settles(w).await;
            stored.assert_readable(w, new[2]).await;
        }
    });
}

#[test]
fn a_dead_node_is_replaced_from_the_other_sites() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let stored = store(w, w.nodes()[0], "k", noise(w, 30, SMALL)).await;
        stored.settles(w).await;
        w.wipe(w.nodes()[3]);
        w.remove(w.nodes()[0], &[w.nodes()[3]]).await.unwrap();
        w.settle().await;
        stored.settles(w).await;
    });
}

#[test]
fn a_read_does_not_try_one_holder_after_another_in_a_site_that_has_just_gone_silent() {
    needs_rule("next_holder_in_another_site", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [first, near, far] = [0, 1, 2].map(|site| w.site(site)[0]);
            let stored = store(w, far, "k", noise(w, 1, SMALL)).await;
            stored.settles(w).await;
            // Every replica that the near site has had remains a holder.
            let _unfinished = w.net().lose(Calls::named("AskProgress"));
            let mut leaver = near;
            for _ in 0..5 {
                let next = w.add_node(1).await;
                w.remove(first, &[leaver]).await.unwrap();
                leaver = next;
            }
            w.wait(5).await;
            place(w, first, near, far);
            w.disk(first).tamper(|image| image.blocks.clear());
            let _unmended = w.stop_repair();
            w.wait(20).await;

            w.isolate(&w.site(1));
            let began = w.elapsed();
            stored.assert_readable(w, first).await;
            assert!(w.elapsed() - began < Duration::from_millis(1500), "{:?}", w.elapsed() - began);
        })
    });
}

#[test]
fn the_estimate_of_a_drain_is_steady_while_its_partitions_end_one_by_one() {
    Setup { partitions: 256, ..Setup::default() }.run(async |w| {
        store(w, w.site(0)[0], "k", noise(w, 400, LARGE / 4)).await.settles(w).await;
        let (leaving, new) = (w.site(2)[0], w.add_node(3).await);
        w.until("the new node is ready", async || w.is_ready(new)).await;
        w.wait(15).await;
        w.net().choke(&w.site_of(new), Some(100_000));
        w.remove(w.site(0)[0], &[leaving]).await.unwrap();
        w.entries_have_moved().await;
        w.wait(30).await;
        let mut estimates = Vec::new();
        while blocks_on(w, new) < 390 {
            estimates.push((w.cluster(new).block_backlog().time_left, w.elapsed()));
            w.wait(1).await;
        }
        w.until("it has every block", async || blocks_on(w, new) == 400).await;
        assert!(estimates.len() > 100);
        for (said, took) in estimates.into_iter().map(|(said, at)| (said, w.elapsed() - at)) {
            assert!(said.is_some_and(|said| said > took / 2 && said < took * 2), "it said {said:?} and took {took:?}");
        }
    });
}

#[test]
fn a_move_ends_although_more_blocks_are_lost_than_one_audit_names() {
    needs_rule("every_lost_block_is_named", || {
        Setup { partitions: 1, small_limits: true, ..Setup::default() }.run(async |w| {
            store(w, w.nodes()[0], "k", noise(w, 10, SMALL)).await.settles(w).await;
            for node in w.nodes() {
                w.crash(node);
                w.disk(node).tamper(|image| image.blocks.clear());
            }
            w.heal().await;
            let (old, new) = add_successors(w).await;
            w.remove(old[0], &old).await.unwrap();
            w.entries_have_moved().await;
            w.wait(300).await;
            assert_eq!(w.cluster(new[0]).moving_partitions(), 0);
        })
    });
}

#[test]
fn late_blocks_are_counted_while_another_site_moves_partitions() {
    Setup { partitions: 16, ..Setup::default() }.run(async |w| {
        let [gateway, behind] = [0, 2].map(|site| w.site(site)[0]);
        let _no_copies = ["HoldBlock", "FetchBlock"].map(|name| {
            let calls = cobble_sim::Calls::named(name);
            w.net().lose(if name == "HoldBlock" { calls.to(behind) } else { calls })
        });
        w.crash(behind);
        store(w, gateway, "k", noise(w, 40, SMALL)).await;
        w.restart(behind).await;
        w.until("its blocks are late", async || w.cluster(behind).late_copies().1 == 40).await;
        let newcomer = w.add_node(0).await;
        w.until("it is ready", async || w.is_ready(newcomer)).await;
        w.wait(10).await;
        w.apply_layout(gateway).await.unwrap();
        w.wait(10).await;
        assert!((1..16).contains(&w.layout().moving_partitions()));
        assert_eq!(w.cluster(behind).late_copies().1, 40, "the move hides them");
    })
}
