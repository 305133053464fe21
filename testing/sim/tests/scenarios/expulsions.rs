//! A thief goes on using a node that has been expelled, and some nodes have missed the expulsion.

use std::time::Duration;

use cobble_model::NodeId;
use cobble_sim::{Setup, World, needs_rule};

async fn expel(w: &World, by: NodeId, node: NodeId) {
    let _ = w.on(by, |cluster| async move { cluster.expel(node).await }).await;
}

fn members(w: &World, node: NodeId) -> Vec<NodeId> {
    w.cluster(node).nodes().iter().map(|member| member.id).collect()
}

/// Of four sites, one is stolen and expelled while another is off. Returns the honest nodes, the absent one last.
async fn expel_while_one_is_off(w: &World) -> ([NodeId; 3], NodeId) {
    let [a, b, absent, stolen] = [0, 1, 2, 3].map(|site| w.site(site)[0]);
    [absent, stolen].into_iter().for_each(|node| w.crash(node));
    expel(w, a, stolen).await;
    w.wait(30).await;
    w.restart(stolen).await;
    ([a, b, absent], stolen)
}

#[test]
fn nodes_that_an_expelled_one_invites_stay_out_although_an_absent_site_has_let_them_in() {
    needs_rule("invitations_of_the_expelled_are_void", || {
        for has_layout in [true, false] {
            Setup { sites: 4, has_layout, ..Setup::default() }.run(async |w| {
                let (honest @ [a, b, absent], stolen) = expel_while_one_is_off(w).await;
                let first = w.add_node_through(stolen, 4).await;
                let second = w.add_node_through(first, 5).await;
                w.net().cut(&[absent], &[a, b]);
                w.restart(absent).await;
                w.until("it trusts the thief's nodes", async || members(w, absent).contains(&second)).await;

                w.heal().await;
                for _ in 0..3000 {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    assert_eq!([members(w, a), members(w, b)], [honest; 2]);
                }
                assert_eq!(members(w, absent), honest);

                let later = w.add_node_through(absent, 6).await;
                w.wait(20).await;
                assert_eq!([members(w, a), members(w, later)], [[a, b, absent, later]; 2]);
            });
        }
    });
}

#[test]
fn they_stay_out_when_the_stolen_node_is_taken_back_and_each_can_be_let_in() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let ([a, b, absent], stolen) = expel_while_one_is_off(w).await;
        let invited = w.add_node_through(stolen, 4).await;
        w.net().cut(&[absent], &[a, b]);
        w.restart(absent).await;
        w.until("it trusts the thief's node", async || members(w, absent).contains(&invited)).await;
        w.heal().await;
        w.wait(30).await;
        for (node, wanted) in [(stolen, vec![a, b, absent, stolen]), (invited, vec![a, b, absent, stolen, invited])] {
            w.on(a, |cluster| async move { cluster.readmit(node).await }).await.unwrap();
            w.wait(20).await;
            assert_eq!(members(w, b), wanted);
        }
    });
}

#[test]
fn a_site_that_returns_hears_of_an_expulsion_before_it_listens_to_a_nearer_thief() {
    needs_rule("returning_node_hears_expulsions_first", || {
        for seed in 0..4 {
            Setup { seed, sites: 4, ..Setup::default() }.run(async |w| {
                let (honest @ [a, b, absent], stolen) = expel_while_one_is_off(w).await;
                for (other, millis) in [(a, 300), (b, 300), (stolen, 2)] {
                    w.net().set_round_trip(&w.site_of(absent), &w.site_of(other), Duration::from_millis(millis));
                }
                expel(w, stolen, a).await;
                expel(w, stolen, b).await;
                w.restart(absent).await;
                for number in 0..100 {
                    let name = format!("thief {number}");
                    drop(w.as_member(stolen, |objects| async move { objects.create_account(&name).await }));
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
                w.wait(30).await;
                assert!(
                    honest.iter().all(|&node| members(w, node) == honest && w.objects(node).accounts().count() == 0)
                );
            });
        }
    });
}

#[test]
fn an_expulsion_by_a_node_that_was_away_shuts_out_nobody_who_was_invited_before() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let [a, b, absent, stolen] = [0, 1, 2, 3].map(|site| w.site(site)[0]);
        w.crash(absent);
        let earlier = w.add_node_through(stolen, 4).await;
        w.wait(30).await;
        w.crash(stolen);
        w.restart(absent).await;
        expel(w, absent, stolen).await;
        w.wait(30).await;
        assert_eq!([members(w, a), members(w, absent)], [[a, b, absent, earlier]; 2]);
    });
}
