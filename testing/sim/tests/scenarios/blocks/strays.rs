//! Blocks on a node that is not their replica: one that has left them, or a new one that has a dead node's disks.

use cobble_sim::{Calls, needs_rule};

use super::*;

/// Kills the node, and starts a new one in its site with its blocks.
async fn heir_of(w: &World, site: usize) -> (NodeId, NodeId) {
    heir_of_node(w, site, w.site(site)[0]).await
}

async fn heir_of_node(w: &World, site: usize, dead: NodeId) -> (NodeId, NodeId) {
    w.crash(dead);
    let (blocks, heir) = (w.disk(dead).image().blocks, w.add_node(site).await);
    w.disk(dead).tamper(|image| image.blocks.clear());
    w.crash(heir);
    w.disk(heir).tamper(|image| image.blocks = blocks);
    w.restart(heir).await;
    w.until("the heir is ready", async || w.is_ready(heir)).await;
    (dead, heir)
}

#[test]
fn an_heir_fetches_no_block_that_it_found_and_frees_those_that_were_deleted_meanwhile() {
    needs_rule("strays_go_only_on_proof", || {
        collecting().run(async |w| {
            let gateway = w.site(0)[0];
            let [kept, deleted] =
                [store(w, gateway, "k", noise(w, 20, SMALL)).await, store(w, gateway, "d", noise(w, 5, SMALL)).await];
            kept.settles(w).await;
            deleted.settles(w).await;
            let (dead, heir) = heir_of(w, 2).await;
            delete(w, gateway, "d").await.unwrap();
            w.wait(60).await;
            assert_eq!(blocks_on(w, heir), 25);

            w.remove(gateway, &[dead]).await.unwrap();
            kept.settles(w).await;
            deleted.is_freed(w).await;
            assert_eq!(w.cluster(heir).block_backlog().resynced, 0);
        })
    });
}

#[test]
fn an_heir_keeps_all_until_it_has_partitions_and_then_frees_the_strays() {
    needs_rule("newcomer_keeps_strays", || {
        Setup { sites: 5, partitions: 16, ..collecting() }.run(async |w| {
            let gateway = w.site(0)[0];
            let (kept, deleted) =
                (store(w, gateway, "k", noise(w, 40, SMALL)).await, store(w, gateway, "d", noise(w, 20, SMALL)).await);
            kept.settles(w).await;
            deleted.settles(w).await;
            let mut all = w.disk(gateway).image().blocks;
            w.nodes().into_iter().for_each(|node| all.extend(w.disk(node).image().blocks));
            delete(w, gateway, "d").await.unwrap();
            deleted.is_freed(w).await;

            let heir = w.add_node(4).await;
            w.crash(heir);
            w.disk(heir).tamper(|image| image.blocks = all);
            w.restart(heir).await;
            w.wait(60).await;
            assert_eq!(blocks_on(w, heir), 60);
            w.apply_layout(gateway).await.unwrap();
            kept.settles(w).await;
            deleted.is_freed(w).await;
        })
    });
}

#[test]
fn a_stray_that_is_the_last_copy_goes_to_its_replicas() {
    needs_rule("last_stray_is_handed_on", || {
        Setup { sites: 4, partitions: 16, ..collecting() }.run(async |w| {
            let stored = store(w, w.nodes()[0], "k", noise(w, 1, SMALL)).await;
            stored.settles(w).await;
            let holders = replicas(w, &stored.blocks[0]);
            let (outsider, blocks) = (w.nodes_except(&holders)[0], w.disk(holders[0]).image().blocks);
            w.crash(outsider);
            holders.into_iter().for_each(|node| w.disk(node).tamper(|image| image.blocks.clear()));
            w.disk(outsider).tamper(|image| image.blocks = blocks);
            w.restart(outsider).await;
            stored.settles(w).await;
            stored.assert_readable(w, outsider).await;
        })
    });
}

#[test]
fn an_heir_in_a_large_cluster_keeps_all_that_it_found_even_if_the_dead_node_was_replaced_first() {
    needs_rule("heir_gets_what_it_found", || {
        for was_replaced in [false, true] {
            Setup { sites: 5, nodes_per_site: 2, partitions: 20, ..Setup::default() }.run(async |w| {
                let gateway = w.site(0)[0];
                let kept = store(w, w.site(2)[0], "k", noise(w, 60, SMALL)).await;
                kept.settles(w).await;
                // Steering may have given all of the site's blocks to one of its nodes.
                let dead = w.site(2).into_iter().find(|&node| blocks_on(w, node) > 0).unwrap();
                if was_replaced {
                    w.crash(dead);
                    w.remove(gateway, &[dead]).await.unwrap();
                    w.settle().await;
                }
                let (dead, heir) = heir_of_node(w, 2, dead).await;
                let found = Vec::from_iter(kept.blocks.iter().filter(|block| copies(w, block).contains(&heir)));
                w.wait(10).await;
                w.remove(gateway, &[dead]).await.unwrap();
                kept.settles(w).await;
                assert!(!found.is_empty(), "the dead node had no block");
                assert!(found.iter().all(|block| replicas(w, block).contains(&heir)));
                assert_eq!(w.cluster(heir).block_backlog().resynced as usize, blocks_on(w, heir) - found.len());
            })
        }
    });
}

#[test]
fn a_node_that_was_dismissed_while_its_disk_was_away_hands_on_the_last_copies() {
    needs_rule("strays_go_only_on_proof", || {
        Setup::default().run(async |w| {
            let [a, b, leaver] = [0, 1, 2].map(|site| w.site(site)[0]);
            let stored = store(w, a, "k", noise(w, 20, SMALL)).await;
            stored.settles(w).await;
            let disk = w.disk(leaver).image().blocks;
            for node in [a, b, leaver] {
                w.disk(node).tamper(|image| image.blocks.clear());
            }
            w.add_node(2).await;
            let search = w.net().hold(Calls::named("HasBlocks").to(leaver));
            w.remove(a, &[leaver]).await.unwrap();
            w.entries_have_moved().await;
            let dismissal = w.net().lose(Calls::named("AskProgress"));
            search.release();
            w.wait(90).await;

            // It last knew itself to be draining, and then hears that it is out.
            w.crash(leaver);
            dismissal.release();
            w.settle().await;
            w.disk(leaver).tamper(|image| image.blocks = disk);
            w.restart(leaver).await;
            stored.settles(w).await;
            stored.assert_readable(w, a).await;
            assert!(w.is_safe_to_stop(a, leaver).await);
        })
    });
}

#[test]
fn strays_are_freed_while_another_node_is_absent() {
    Setup { partitions: 1, ..stand_ins::prompt(3) }.run(async |w| {
        let [away, b, _] = w.replicas("k");
        store(w, b, "k", noise(w, 5, SMALL)).await.settles(w).await;
        w.crash(away);
        stand_ins::is_relieved(w, away).await;
        let outsider = w.nodes_except(&Vec::from_iter(w.layout().placements[0].holders()))[0];
        w.disk(outsider).tamper(|image| image.blocks = w.disk(b).image().blocks);
        w.restart(outsider).await;
        w.until("they are freed", async || blocks_on(w, outsider) == 0).await;
    })
}

#[test]
fn two_full_nodes_with_each_others_disks_lose_nothing_and_sort_them_out_with_a_little_room() {
    Setup { nodes_per_site: 2, partitions: 16, ..collecting() }.run(async |w| {
        let (gateway, pair) = (w.site(0)[0], w.site(2));
        let kept = store(w, gateway, "k", noise(w, 60, LARGE)).await;
        kept.settles(w).await;
        pair.iter().for_each(|&node| w.crash(node));
        let disks = Vec::from_iter(pair.iter().rev().map(|&node| w.disk(node).image().blocks));
        let bytes_on = |node| (blocks_on(w, node) * LARGE) as u64;
        for (&node, disk) in pair.iter().zip(disks) {
            w.disk(node).tamper(|image| image.blocks = disk);
            w.set_capacity(node, bytes_on(node)).await;
        }
        w.wait(120).await;
        kept.assert_copies(w, 3);
        kept.assert_readable(w, pair[0]).await;

        // Either disk fits with 2 MB to spare, and both together are far from it.
        let room = bytes_on(pair[0]).max(bytes_on(pair[1])) + (2 << 20);
        for &node in &pair {
            w.set_capacity(node, room).await;
        }
        kept.settles(w).await;
    })
}
