//! A thief has a node and uses it against the others, whose operators take the cluster back.

use std::{sync::Arc, time::Duration};

use cobble_cluster::{Staged, TrustList};
use cobble_host::Service;
use cobble_model::{Epoch, Layout, NodeId, layout::Step};
use cobble_sim::{Calls, Failure, Setup, World, fake::Trap, needs_rule};
use futures::future::join_all;

const DAY: Duration = Duration::from_secs(24 * 3600);

fn keys() -> impl Iterator<Item = String> {
    (0..24).map(|number| format!("k{number}"))
}

async fn put_all(w: &World, node: NodeId) -> bool {
    join_all(keys().map(|key| w.put(node, &key))).await.iter().all(Result::is_ok)
}

/// The judge checks the values.
async fn get_all(w: &World, node: NodeId) -> bool {
    join_all(keys().map(|key| w.get(node, &key))).await.iter().all(|found| matches!(found, Ok(Some(_))))
}

async fn until_it_serves(w: &World, node: NodeId) {
    w.until("it serves", async || get_all(w, node).await && put_all(w, node).await).await;
}

async fn expel(w: &World, by: NodeId, nodes: &[NodeId]) {
    for &node in nodes {
        let _ = w.on(by, |cluster| async move { cluster.expel(node).await }).await;
    }
    w.wait(10).await;
}

fn draft(w: &World, on: NodeId, stolen: NodeId) -> TrustList {
    w.cluster(on).draft_trust_list(&[stolen], DAY).unwrap().trust_list
}

fn ids(trust_list: &TrustList) -> Vec<NodeId> {
    let mut ids: Vec<_> = trust_list.nodes.iter().map(|node| node.id).collect();
    ids.sort();
    ids
}

async fn accept(w: &World, nodes: &[NodeId], trust_list: &TrustList) {
    join_all(nodes.iter().map(|&node| w.accept_trust_list(node, trust_list))).await;
}

async fn reclaim(w: &World, nodes: &[NodeId], trust_list: &TrustList) {
    accept(w, nodes, trust_list).await;
    let is_in_force = async || nodes.iter().all(|&node| w.cluster(node).awaited_generation().is_none());
    w.until("the trust list is in force", is_in_force).await;
}

fn members(w: &World, node: NodeId) -> Vec<NodeId> {
    w.cluster(node).nodes().iter().map(|member| member.id).collect()
}

/// The last of three sites is stolen. The thief invites three sites of his own, and gives them everything.
async fn begin_to_carry_off(w: &World) -> ([NodeId; 2], NodeId) {
    let (honest, stolen) = ([w.site(0)[0], w.site(1)[0]], w.site(2)[0]);
    let first = w.add_node_through(stolen, 3).await;
    join_all([4, 5].map(|site| w.add_node_through(first, site))).await;
    w.wait(10).await;
    w.remove(stolen, &honest).await.unwrap();
    (honest, stolen)
}

#[test]
fn two_sites_of_three_undo_a_thiefs_invitations_layout_and_expulsions_and_lose_nothing() {
    needs_rule("moves_to_thieves_end", || {
        Setup::default().run(async |w| {
            assert!(put_all(w, w.site(0)[0]).await);
            let unfinished = w.stop_repair();
            let (honest, stolen) = begin_to_carry_off(w).await;
            expel(w, stolen, &honest).await;
            unfinished.release();
            assert!(!get_all(w, honest[0]).await);

            let trust_list = draft(w, honest[0], stolen);
            assert_eq!(ids(&trust_list), honest);
            reclaim(w, &honest, &trust_list).await;
            until_it_serves(w, honest[1]).await;

            // He has read the trust list, and goes on.
            w.accept_trust_list(stolen, &trust_list).await;
            expel(w, stolen, &honest).await;
            assert!(w.put(stolen, "k0").await.is_err());

            let fresh = w.add_node_through(honest[0], 2).await;
            w.wait(10).await;
            w.apply_layout(honest[1]).await.unwrap();
            w.nodes_except(&[honest[0], honest[1], fresh]).into_iter().for_each(|node| w.crash(node));
            w.settle().await;
            assert_eq!(members(w, fresh), [honest[0], honest[1], fresh]);
            w.crash(honest[0]);
            until_it_serves(w, fresh).await;
        })
    });
}

/// Has the entries of all partitions move in one step. No move ends until the trap is released.
async fn move_entries_and_no_further(w: &World) -> Trap {
    let (progress, rebalancer) = (Calls::named("AskProgress"), w.layout().voters[0].node);
    let _stand_ins = w.net().lose(w.nodes_except(&[rebalancer]).into_iter().fold(progress.clone(), Calls::from));
    let unasked = w.net().hold(progress.clone().from(rebalancer));
    w.wait(60).await;
    // A poll that has only just begun has the time to hear every learner.
    unasked.catches(unasked.caught() + 1).await;
    unasked.release();
    w.entries_have_moved().await;
    assert!(w.layout().placements.iter().all(|placement| placement.is_moving()));
    w.net().lose(progress)
}

#[test]
fn partitions_that_a_thief_has_moved_away_give_no_answer_until_the_loss_is_accepted() {
    Setup::default().run(async |w| {
        assert!(put_all(w, w.site(0)[0]).await);
        w.converge().await;
        let (honest, stolen) = begin_to_carry_off(w).await;
        // The draining replicas still hold their entries.
        let unfinished = move_entries_and_no_further(w).await;
        w.wait(5).await;
        expel(w, stolen, &honest).await;
        w.nodes_except(&honest).into_iter().for_each(|node| w.crash(node));
        reclaim(w, &honest, &draft(w, honest[0], stolen)).await;
        unfinished.release();
        w.wait(30).await;
        assert!(join_all(keys().map(|key| w.get(honest[0], &key))).await.iter().all(Result::is_err));

        w.add_node_through(honest[0], 2).await;
        w.wait(10).await;
        crate::staging::accept_loss(w, honest[0], true).await.unwrap();
        until_it_serves(w, honest[1]).await;
        w.settle().await;
    });
}

#[test]
fn a_trust_list_needs_a_majority_of_its_sites_and_the_others_follow_later_with_every_answer_right() {
    needs_rule("generations_do_not_mix", || {
        for seed in 0..4 {
            Setup { seed, sites: 7, nodes_per_site: 2, fast_writes: true, ..Setup::default() }.run(async |w| {
                let (stolen, founder) = (w.site(6)[1], w.site(0)[0]);
                let honest = w.nodes_except(&[stolen]);
                assert!(put_all(w, founder).await);
                let trust_list = draft(w, founder, stolen);
                let operators = async {
                    for site in 0..7 {
                        let nodes: Vec<_> = w.site(site).into_iter().filter(|&node| node != stolen).collect();
                        accept(w, &nodes, &trust_list).await;
                        w.wait(30).await;
                        assert_eq!(w.cluster(founder).awaited_generation().is_none(), site >= 3);
                        // The sites that have not acted yet still believe him.
                        expel(w, stolen, &nodes[..1]).await;
                    }
                };
                let load = async {
                    loop {
                        let (node, key) = (w.dice().pick(&honest), format!("k{}", w.dice().within(0..=23)));
                        if w.is_running(node) && w.dice().within(0..=1) == 0 {
                            drop(w.put(node, &key));
                        } else if w.is_running(node) {
                            drop(w.get(node, &key));
                        }
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                };
                tokio::select! { biased; () = operators => {}, () = load => {} }
                for &node in &honest {
                    assert_eq!(members(w, node), honest);
                    until_it_serves(w, node).await;
                }
            });
        }
    });
}

#[test]
fn a_step_that_was_chosen_and_that_only_an_absent_site_has_adopted_is_kept() {
    needs_rule("trust_list_takes_the_pending_step", || {
        Setup { sites: 5, ..Setup::default() }.run(async |w| {
            let ([absent, stolen], added) = ([w.site(3)[0], w.site(4)[0]], w.add_node(0).await);
            w.wait(10).await;
            let unheard = ["Announce", "FetchLayout"].map(|name| w.net().lose(Calls::named(name)));
            w.apply_layout(absent).await.unwrap();
            [absent, stolen].into_iter().for_each(|node| w.crash(node));
            let present = w.nodes_except(&[absent, stolen]);
            accept(w, &present, &draft(w, present[0], stolen)).await;
            drop(unheard);
            w.until("it is in force", async || w.cluster(present[0]).awaited_generation().is_none()).await;
            assert!(w.layout().replicas_held()[&added] > 0);
        })
    });
}

#[test]
fn a_token_from_before_a_trust_list_admits_nobody() {
    needs_rule("trust_list_voids_invitations", || {
        Setup::default().run(async |w| {
            let (honest, stolen) = ([w.site(0)[0], w.site(1)[0]], w.site(2)[0]);
            let mut token = w.on(honest[0], |cluster| async move { cluster.invite(9, DAY).await }).await.unwrap();
            let trust_list = draft(w, honest[0], stolen);
            reclaim(w, &honest, &trust_list).await;
            token.generation = trust_list.generation();
            w.join(3, token).await;
            w.wait(30).await;
            assert_eq!(members(w, honest[0]), honest);
        })
    });
}

#[test]
fn a_forged_layout_with_the_greatest_numbers_does_not_outlast_a_trust_list() {
    const ANNOUNCE: u8 = 35;
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let (stolen, honest) = (w.site(3)[0], w.nodes_except(&w.site(3)));
        assert!(put_all(w, honest[0]).await);
        for epoch in [Epoch(u32::MAX), Epoch(Epoch::first_of(1).0 - 2)] {
            let base = w.layout();
            let mut forged = Layout { version: u32::MAX, epoch, voters: Vec::new(), ..Layout::clone(&base) };
            forged.placements.iter_mut().for_each(|placement| placement.since = Epoch(u32::MAX));
            let call = postcard::to_extend(
                &(base.epoch, Step::Version(Arc::new(forged)), false),
                crate::staging::start_of_request(ANNOUNCE),
            );
            let answer = |cluster: Arc<cobble_cluster::Cluster>| cluster.answer(stolen, call.unwrap().into());
            w.on(honest[0], |cluster| futures::FutureExt::map(answer(cluster), Ok::<_, Failure>)).await.unwrap();
            w.wait(10).await;
        }
        assert_eq!(w.cluster(honest[1]).layout().unwrap().version, u32::MAX);

        reclaim(w, &honest, &draft(w, honest[1], stolen)).await;
        w.crash(stolen);
        w.apply_layout(honest[2]).await.unwrap();
        w.settle().await;
        until_it_serves(w, honest[0]).await;
    });
}

#[test]
fn an_emptied_disk_stays_under_its_trust_list_and_a_second_trust_list_corrects_the_first() {
    Setup { sites: 5, ..Setup::default() }.run(async |w| {
        let [a, b, c, blamed, stolen] = [0, 1, 2, 3, 4].map(|site| w.site(site)[0]);
        assert!(put_all(w, a).await);
        reclaim(w, &[a, b, c, stolen], &draft(w, a, blamed)).await;

        let mut second = w.cluster(b).draft_trust_list(&[stolen], DAY).unwrap();
        let (cleared, _) = second.left_out.into_iter().find(|(node, _)| node.id == blamed).unwrap();
        second.trust_list.nodes.push(cleared);
        reclaim(w, &[a, b, c, blamed], &second.trust_list).await;
        w.apply_layout(c).await.unwrap();
        w.crash(stolen);
        w.settle().await;

        let later = w.add_node_through(a, 0).await;
        w.wait(10).await;
        w.wipe(c);
        w.heal().await;
        w.until("it has refilled", async || w.is_ready(c) && w.cluster(c).recovering_partitions() == 0).await;
        assert_eq!(members(w, c), [a, b, c, blamed, later]);
        until_it_serves(w, blamed).await;
    });
}

#[test]
fn a_node_that_has_lost_the_row_of_its_generation_expels_nobody_who_joined_since() {
    needs_rule("trust_list_expels_only_once", || {
        Setup::default().run(async |w| {
            let [a, b, stolen] = [0, 1, 2].map(|site| w.site(site)[0]);
            reclaim(w, &[a, b], &draft(w, a, stolen)).await;
            let later = w.add_node_through(a, 2).await;
            w.wait(10).await;
            w.crash(b);
            w.disk(b).tamper(|image| _ = image.rows.remove(&b"dgeneration"[..]).unwrap());
            w.restart(b).await;
            w.wait(30).await;
            assert_eq!([members(w, a), members(w, b)], [[a, b, later]; 2]);
        })
    });
}

#[test]
fn an_expulsion_can_be_lifted_by_others_and_not_by_its_subject() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let [a, b, c, _] = [0, 1, 2, 3].map(|site| w.site(site)[0]);
        let readmit = |on| w.on(on, move |cluster| async move { cluster.readmit(c).await });
        assert!(put_all(w, a).await);
        for _ in 0..2 {
            expel(w, a, &[c]).await;
            readmit(c).await.unwrap();
            w.wait(10).await;
            assert!(w.cluster(b).is_expelled(c) && !put_all(w, c).await);

            readmit(b).await.unwrap();
            w.stage(b, c, Staged::Restore).await.unwrap();
            w.wait(10).await;
            assert!(members(w, a).contains(&c));
            until_it_serves(w, c).await;
        }
    });
}
