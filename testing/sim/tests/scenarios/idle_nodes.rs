//! Nodes that have given up their share, as they do when their last data disk dies.

use cobble_model::NodeId;
use cobble_sim::{Setup, World, needs_rule};

use crate::{
    most_sites::{keys, revoke_and_try},
    returning::works,
};

/// In seconds.
const UNTIL_STAND_INS: u64 = 20 * 60;

async fn give_up_the_share(w: &World, node: NodeId) {
    w.cluster(node).set_capacity(w.layout().node(node).unwrap().capacity, 0);
    assert!(w.on(node, |cluster| async move { cluster.apply_own_weight().await }).await.unwrap());
    w.entries_have_moved().await;
}

/// Like a real node, it asks again if a step of an earlier move was decided instead.
async fn set_share(w: &World, node: NodeId, share: u64) {
    w.cluster(node).set_capacity(w.layout().node(node).unwrap().capacity.max(share), share);
    let apply = async || w.on(node, |cluster| async move { cluster.apply_own_weight().await }).await.unwrap();
    w.until("the layout has its share", apply).await;
    w.until("partitions have moved", async || w.layout().moving_partitions() == 0).await;
}

fn lose_an_idle_site_and_then_another(idle: usize, away: usize) {
    Setup { sites: 4, nodes_per_site: 1, partitions: 32, ..Setup::default() }.run(async |w| {
        let [idle, away, near, last] = [idle, away, 2, 3].map(|site| w.site(site)[0]);
        let keys = keys(w, near).await;
        give_up_the_share(w, idle).await;
        w.crash(idle);
        w.wait(90).await;
        w.isolate(&[away]);
        w.wait(20).await;
        assert_eq!(revoke_and_try(w, &keys[..20], near, last).await, 20);

        // These two may have been a quorum, by the layout that one of them has.
        w.net().heal();
        w.isolate(&[idle, away]);
        w.restart(idle).await;
        w.wait(40).await;
        for node in [idle, away] {
            assert!(!works(w, node, &keys[0]).await.unwrap_or(false), "a revoked key works");
        }
        w.net().heal();
        w.wait(90).await;
        assert!(w.layout().voter(idle).is_some(), "it has its vote back");
        w.isolate(&[near]);
        w.wait(20).await;
        assert_eq!(revoke_and_try(w, &keys[20..30], idle, last).await, 10);
    })
}

#[test]
fn any_site_can_go_away_beside_a_dead_one_without_partitions_and_again_once_that_is_back() {
    needs_rule("silent_idle_site_has_no_vote", || lose_an_idle_site_and_then_another(0, 1));
    needs_rule("idle_site_asks_for_its_votes", || lose_an_idle_site_and_then_another(1, 0));
}

#[test]
fn so_it_can_beside_one_whose_disk_hangs() {
    needs_rule("failing_store_costs_the_vote", || {
        Setup { sites: 4, nodes_per_site: 1, partitions: 32, ..Setup::default() }.run(async |w| {
            let [idle, away, near, last] = [0, 1, 2, 3].map(|site| w.site(site)[0]);
            let keys = keys(w, near).await;
            give_up_the_share(w, idle).await;
            w.disk(idle).hang();
            w.wait(90).await;
            w.isolate(&[away]);
            w.wait(20).await;
            assert_eq!(revoke_and_try(w, &keys[..10], near, last).await, 10);
            assert_eq!(revoke_and_try(w, &keys[10..20], near, idle).await, 10);

            w.heal().await;
            w.until("it has its vote back", async || w.layout().voter(idle).is_some()).await;
        })
    });
}

#[test]
fn keys_are_made_after_a_power_cut_beside_dead_idle_nodes_in_two_sites_and_none_comes_back() {
    needs_rule("idle_node_is_done_without", || {
        Setup { sites: 3, nodes_per_site: 2, partitions: 16, ..Setup::default() }.run(async |w| {
            let idle = [0, 1].map(|site| w.site(site)[0]);
            let left = w.nodes_except(&idle);
            let keys = keys(w, left[0]).await;
            for node in idle {
                set_share(w, node, 0).await;
            }
            assert_eq!(revoke_and_try(w, &keys[..5], idle[0], left[0]).await, 5);
            for node in idle {
                w.crash(node);
                w.wait(90).await;
            }
            left.iter().for_each(|&node| w.crash(node));
            for &node in &left {
                w.restart(node).await;
            }
            w.wait(30).await;
            w.as_member(left[0], |it| async move { it.create_account("zoe").await }).await.unwrap();
            for &node in &left {
                assert!(w.cluster(node).is_caught_up());
                assert!(!works(w, node, &keys[0]).await.unwrap() && works(w, node, &keys[5]).await.unwrap());
            }
        })
    });
}

#[test]
fn shares_follow_their_disks_beside_a_dead_node_that_has_none() {
    needs_rule("idle_node_is_done_without", || {
        Setup { sites: 5, nodes_per_site: 1, partitions: 32, ..Setup::default() }.run(async |w| {
            let [dead, ailing] = [0, 1].map(|site| w.site(site)[0]);
            let (capacity, value) = (w.layout().node(ailing).unwrap().capacity, w.put(dead, "k").await.unwrap());
            give_up_the_share(w, dead).await;
            w.crash(dead);
            w.wait(90).await;
            for share in [0, capacity] {
                set_share(w, ailing, share).await;
                assert_eq!([dead, ailing].map(|node| w.layout().has_a_place(node)), [false, share > 0]);
            }
            assert_eq!(w.get(ailing, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_cut_between_an_idle_site_and_one_other_changes_no_voters() {
    Setup { sites: 4, nodes_per_site: 1, partitions: 32, ..Setup::default() }.run(async |w| {
        give_up_the_share(w, w.site(0)[0]).await;
        w.net().cut(&w.site(0), &w.site(1));
        w.wait(5 * 60).await;
        assert_eq!(w.layout().version, 2);
    })
}

#[test]
fn a_node_without_a_share_stands_in_only_if_no_other_can() {
    for (sites, stood_in_before) in [(4, false), (4, true), (3, false), (3, true)] {
        let scenario = || {
            Setup { sites, nodes_per_site: 2, partitions: 16, ..Setup::default() }.run(async |w| {
                let [dead, ailing] = [0, 1].map(|number| w.site(1)[number]);
                let value = w.put(dead, "k").await.unwrap();
                if !stood_in_before {
                    give_up_the_share(w, ailing).await;
                }
                w.crash(dead);
                w.wait(UNTIL_STAND_INS).await;
                if stood_in_before {
                    assert!(w.layout().placements.iter().any(|it| it.stands_in_for(ailing).is_some()));
                    give_up_the_share(w, ailing).await;
                }
                assert!(w.layout().placements.iter().all(|it| it.voters().all(|voter| voter != dead)));
                assert_eq!(w.layout().has_a_place(ailing), sites == 3);
                assert_eq!(w.get(ailing, "k").await.unwrap(), Some(value));
            })
        };
        if sites == 4 { needs_rule("stand_in_has_a_share", scenario) } else { scenario() }
    }
}
