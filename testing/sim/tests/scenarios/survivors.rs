//! Once too few voters are left, all the nodes that are decide the next layout.

use cobble_cluster::Staged;
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::future::{join, join_all, try_join_all};

use crate::{grantors::grantor_and_mate, staging::accept_loss};

fn sites_of_two() -> Setup {
    Setup { nodes_per_site: 2, ..Setup::default() }
}

/// Two new sites join, and the operator removes all other nodes but the `survivors`.
async fn replace_all_but(w: &World, survivors: &[NodeId]) {
    let gone = w.nodes_except(survivors);
    gone.iter().for_each(|&node| w.crash(node));
    join_all([3, 4].map(|site| w.add_node_through(survivors[0], site))).await;
    w.wait(30).await;
    try_join_all(gone.iter().map(|&node| w.stage(survivors[0], node, Staged::Remove))).await.unwrap();
    w.wait(5).await;
}

#[test]
fn a_loss_is_accepted_although_no_survivor_is_a_voter() {
    sites_of_two().run(async |w| {
        let [_, mate] = grantor_and_mate(w, 0);
        let key = (0..).map(|number| format!("k{number}")).find(|key| w.replicas(key).contains(&mate)).unwrap();
        let value = w.put(mate, &key).await.unwrap();
        w.converge().await;
        replace_all_but(w, &[mate]).await;
        accept_loss(w, mate, true).await.unwrap();
        w.settle().await;
        assert_eq!(w.get(mate, &key).await.unwrap(), Some(value));
    })
}

/// Each has one vote since a site went away. They hear nothing of each other's layouts.
#[test]
fn the_halves_of_a_last_pair_do_not_each_decide_a_layout() {
    needs_rule("every_survivor_votes", || {
        sites_of_two().run(async |w| {
            let pair @ [a, b] = grantor_and_mate(w, 0);
            w.site(1).into_iter().for_each(|node| w.crash(node));
            w.until("they are a pair", async || pair.map(|it| w.layout().voter(it).is_some()) == [true; 2]).await;
            w.wait(10).await;
            replace_all_but(w, &pair).await;
            let base = w.cluster(a).layout().unwrap().epoch;
            let apart = ["RequestVote", "Announce", "FetchLayout"].map(|it| w.net().lose(Calls::named(it)));
            let _ = join(accept_loss(w, a, true), accept_loss(w, b, true)).await;
            let epochs = pair.map(|node| w.cluster(node).layout().unwrap().epoch);
            assert!(epochs.contains(&base), "each has decided a layout of its own");

            drop(apart);
            let (first, second) = join(accept_loss(w, a, true), accept_loss(w, b, true)).await;
            first.or(second).unwrap();
            w.settle().await;
            assert_eq!(w.cluster(a).layout(), w.cluster(b).layout());
            w.put(a, "k").await.unwrap();
        })
    });
}

/// The survivors move the votes of the dead sites just as the loss is being accepted.
#[test]
fn a_stopped_node_that_may_know_a_later_layout_is_waited_for() {
    needs_rule("moved_votes_refuse_no_change", wait_for_a_stopped_node);
}

fn wait_for_a_stopped_node() {
    Setup { sites: 7, partitions: 1, ..Setup::default() }.run(async |w| {
        let replicas @ [a, ..] = w.replicas("k");
        let value = w.put(a, "k").await.unwrap();
        w.converge().await;
        let (gone, stopped) = (w.nodes_except(&replicas), w.add_node(7).await);
        w.wait(5).await;
        replicas.into_iter().for_each(|node| w.crash(node));
        w.wait(10).await;
        let later = w.remove(gone[0], &gone[3..]).await.unwrap();
        w.wait(5).await;
        gone.iter().chain([&stopped]).for_each(|&node| w.crash(node));
        for node in replicas {
            w.restart(node).await;
        }
        w.wait(30).await;
        try_join_all(gone.iter().map(|&node| w.stage(a, node, Staged::Remove))).await.unwrap();
        let refusal = accept_loss(w, a, true).await.unwrap_err();
        assert!(format!("{refusal:?}").contains("the last record"), "{refusal:?}");

        w.restart(stopped).await;
        w.wait(30).await;
        assert_eq!(w.cluster(a).layout().unwrap().version, later);
        accept_loss(w, a, true).await.unwrap();
        w.settle().await;
        assert_eq!(w.get(stopped, "k").await.unwrap(), Some(value));
    })
}
