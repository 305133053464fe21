//! Nodes that stay dead, with nobody on call, and replicas that are gone for good.

use std::time::Duration;

use cobble_cluster::{Staged, Tuning};
use cobble_model::{NodeId, PartitionId};
use cobble_sim::{Calls, Setup, World, fake::Disk, needs_rule};
use futures::future::{join_all, try_join_all};

use crate::staging::accept_loss;

pub const NODE_DELAY: u64 = 60;
const SITE_DELAY: u64 = 200;

pub fn impatient(sites: usize) -> Setup {
    let [replace_node_after, replace_site_after] = [NODE_DELAY, SITE_DELAY].map(Duration::from_secs);
    let tuning = Tuning { replace_node_after, replace_site_after, ..Tuning::default() };
    Setup { sites, nodes_per_site: 2, tuning, ..Setup::default() }
}

pub fn retired(w: &World) -> Vec<NodeId> {
    w.layout().retired.iter().map(|retired| retired.node.id).collect()
}

#[test]
fn a_dead_node_is_replaced_does_no_harm_when_it_returns_and_can_be_taken_back() {
    impatient(4).run(async |w| {
        let [dead, through, _] = w.replicas("k");
        w.put(through, "k").await.unwrap();
        w.converge().await;
        w.crash(dead);
        w.wait(NODE_DELAY - 5).await;
        assert_eq!(retired(w), []);
        w.wait(30).await;
        assert_eq!(retired(w), [dead]);
        w.settle().await;
        assert!(w.is_safe_to_stop(through, dead).await);

        let version = w.layout().version;
        assert!(version <= 3, "an absence and a replacement led to version {version}");
        w.delete(through, "k").await.unwrap();
        w.restart(dead).await;
        assert_eq!(w.get(dead, "k").await.unwrap(), None);
        w.settle().await;
        assert_eq!(w.apply_layout(through).await.unwrap(), version, "it stays out until somebody says otherwise");

        w.stage(through, dead, Staged::Restore).await.unwrap();
        assert_eq!(w.apply_layout(through).await.unwrap(), version + 1);
        w.settle().await;
        assert_eq!(retired(w), []);
        assert_eq!(w.get(dead, "k").await.unwrap(), None);
    })
}

#[test]
fn a_whole_site_gets_longer_and_replaces_nobody_from_its_side_of_the_cut() {
    impatient(4).run(async |w| {
        w.isolate(&w.site(0));
        w.wait(SITE_DELAY - 5).await;
        assert_eq!(retired(w), []);
        w.wait(40).await;
        assert_eq!(retired(w), w.site(0));
        assert_eq!(w.cluster(w.site(0)[0]).layout().unwrap().version, 1);

        w.heal().await;
        w.wait(NODE_DELAY).await;
        assert_eq!(retired(w), w.site(0));
    })
}

#[test]
fn nobody_is_replaced_while_two_sites_are_away() {
    needs_rule("replace_with_one_site_away", || {
        impatient(5).run(async |w| {
            w.isolate(&[w.site(0), w.site(1)].concat());
            w.wait(2 * SITE_DELAY).await;
            w.heal().await;
            w.wait(NODE_DELAY).await;
            assert_eq!(retired(w), []);
        })
    });
}

#[test]
fn a_site_that_returns_within_its_limit_keeps_the_nodes_that_boot_late() {
    needs_rule("absence_of_a_site_pauses_its_nodes", || {
        for absence in [2 * NODE_DELAY, SITE_DELAY - 15] {
            impatient(4).run(async |w| {
                w.site(3).into_iter().for_each(|node| w.crash(node));
                w.wait(absence).await;
                w.restart(w.site(3)[0]).await;
                w.wait(NODE_DELAY / 2).await;
                w.heal().await;
                w.wait(SITE_DELAY).await;
                assert_eq!(retired(w), []);
            })
        }
    });
}

#[test]
fn a_site_that_flaps_keeps_its_live_node_and_not_its_dead_one() {
    needs_rule("only_an_answer_ends_a_silence", || {
        impatient(4).run(async |w| {
            let [live, dead] = [0, 1].map(|index| w.site(3)[index]);
            w.crash(dead);
            for _ in 0..8 {
                w.crash(live);
                w.wait(NODE_DELAY / 2).await;
                w.restart(live).await;
                w.wait(NODE_DELAY / 3).await;
            }
            assert_eq!(retired(w), [dead]);
        })
    });
}

#[test]
fn sites_that_were_said_to_fail_together_are_replaced_like_one() {
    needs_rule("named_sites_are_one_fault", || {
        impatient(7).run(async |w| {
            let (through, pair, lost) =
                (w.site(0)[0], [3, 4].map(|it| w.site_name(it)), [w.site(3), w.site(4)].concat());
            w.on(through, |cluster| async move { cluster.stage_failing_together(pair, true).await }).await.unwrap();
            w.apply_layout(through).await.unwrap();
            w.settle().await;
            lost.iter().for_each(|&node| w.crash(node));
            w.wait(SITE_DELAY - 5).await;
            assert_eq!(retired(w), []);
            w.wait(60).await;
            assert!(retired(w).len() == lost.len() && lost.iter().all(|node| retired(w).contains(node)));
            w.settle().await;
        })
    });
}

#[test]
fn a_node_whose_disk_has_hung_is_replaced_and_then_says_that_it_cannot_serve() {
    needs_rule("hung_node_is_replaced", || {
        for (hang, is_voter) in [Disk::hang, Disk::stall_syncs].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            impatient(4).run(async |w| {
                let first = w.layout();
                let mut keys = (0..).map(|number| format!("k{number}"));
                let key = &keys.find(|key| first.voter(w.replicas(key)[0]).is_some() == is_voter).unwrap();
                let [hung, through, _] = w.replicas(key);
                hang(&w.disk(hung));
                let value = w.put(through, key).await.unwrap();
                w.wait(NODE_DELAY - 10).await;
                assert!(retired(w).is_empty() && w.layout().placements == first.placements);
                // The one version that it may have failed to save is that which takes its vote.
                let has_lost_its_vote = is_voter && w.layout().voter(hung).is_none();
                assert_eq!(w.layout().version, first.version + u32::from(has_lost_its_vote));
                assert!(has_lost_its_vote || !w.cluster(hung).is_stuck_with_old_layout());
                assert_eq!(w.get(hung, key).await.unwrap(), Some(value));
                w.wait(NODE_DELAY).await;
                assert!(retired(w) == [hung] && w.cluster(hung).is_stuck_with_old_layout());
                w.until("its partitions have moved", async || w.layout().moving_partitions() == 0).await;

                w.heal().await;
                w.settle().await;
                assert!(!w.cluster(hung).is_stuck_with_old_layout());
                assert_eq!(w.get(hung, key).await.unwrap(), Some(value));
            })
        }
    });
}

#[test]
fn a_disk_that_is_full_or_hangs_only_now_and_then_is_not_replaced() {
    impatient(4).run(async |w| {
        let [full, through, hanging] = w.replicas("k");
        w.disk(full).fill();
        for _ in 0..4 {
            w.disk(hanging).hang();
            let _ = w.put(through, "k").await;
            w.wait(NODE_DELAY / 2).await;
            w.disk(hanging).mend();
            w.wait(10).await;
        }
        assert_eq!(retired(w), []);
    })
}

#[test]
fn a_node_that_only_its_own_site_cannot_reach_is_not_replaced() {
    needs_rule("replace_needs_witnesses", || {
        impatient(3).run(async |w| {
            let unheard = w.site(1).into_iter().find(|&node| w.layout().voter(node).is_none()).unwrap();
            let mates = w.site(1).into_iter().fold(Calls::any().to(unheard), Calls::from);
            let _one_way = w.net().lose(mates);
            w.wait(3 * NODE_DELAY).await;
            assert_eq!(retired(w), []);
        })
    });
}

#[test]
fn a_third_site_is_never_replaced() {
    impatient(3).run(async |w| {
        let first = w.layout();
        w.isolate(&w.site(0));
        w.wait(2 * SITE_DELAY).await;
        assert_eq!((&w.layout().nodes, &w.layout().placements), (&first.nodes, &first.placements));
        assert!(w.layout().version <= 2, "one absence led to version {}", w.layout().version);
    })
}

#[test]
fn two_replicas_that_are_gone_for_good_stop_their_partitions_until_the_loss_is_accepted() {
    for sites in [3, 4, 7] {
        Setup { sites, ..Setup::default() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            let value = w.put(a, "k").await.unwrap();
            w.converge().await;
            let layout = w.layout();
            let on_both = layout.partitions().filter(|(_, at)| at.replicas.contains(&a) && at.replicas.contains(&b));
            let on_both: Vec<PartitionId> = on_both.map(|(partition, _)| partition).collect();
            [a, b].into_iter().for_each(|node| w.crash(node));
            join_all([w.add_node(sites), w.add_node(sites + 1)]).await;
            w.wait(30).await;
            assert_eq!(accept_loss(w, c, true).await.unwrap(), [], "nobody has said that they are gone");
            w.get(c, "k").await.unwrap_err();

            try_join_all([a, b].map(|node| w.stage(c, node, Staged::Remove))).await.unwrap();
            assert_eq!(accept_loss(w, c, false).await.unwrap(), on_both);
            w.wait(30).await;
            w.get(c, "k").await.unwrap_err();

            assert_eq!(accept_loss(w, c, true).await.unwrap(), on_both);
            w.settle().await;
            assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
            w.crash(c);
            assert_eq!(w.get(*w.nodes().last().unwrap(), "k").await.unwrap(), Some(value));
        })
    }
}

#[test]
fn two_empty_disks_of_three_refill_from_the_third_once_the_loss_is_accepted() {
    Setup::default().run(async |w| {
        let [a, b, c] = w.replicas("k");
        let value = w.put(a, "k").await.unwrap();
        w.converge().await;
        [a, b].into_iter().for_each(|node| w.wipe(node));
        w.heal().await;
        w.wait(60).await;
        w.get(c, "k").await.unwrap_err();

        assert_eq!(accept_loss(w, a, true).await.unwrap().len(), 8);
        w.converge().await;
        w.wait(5).await;
        w.crash(c);
        assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        w.add_node(0).await;
        assert_eq!(w.apply_layout(w.nodes()[0]).await.unwrap(), 2, "they vote on the layout again");
    })
}
