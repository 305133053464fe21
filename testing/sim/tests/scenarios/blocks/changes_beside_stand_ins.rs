//! The layout changes while others stand in for a node.

use cobble_model::quorum::is_quorum;
use cobble_sim::{Calls, Setup, World, needs_rule};

use super::{
    SMALL, blocks_on, noise,
    stand_ins::{is_relieved, prompt},
    store,
};

fn assert_quorums(w: &World) {
    for placement in &w.layout().placements {
        assert!(is_quorum(placement, |node| w.is_running(node)), "{placement:?} has no quorum");
    }
}

#[test]
fn a_dead_node_gets_stand_ins_in_its_new_places_by_the_same_version() {
    needs_rule("absent_node_gets_stand_ins_in_new_places", || {
        Setup { partitions: 24, nodes_per_site: 3, ..prompt(3) }.run(async |w| {
            let [dead, leaver, through] = w.site(0)[..] else { unreachable!() };
            w.crash(dead);
            is_relieved(w, dead).await;
            w.site(1).into_iter().for_each(|node| w.crash(node));
            w.wait(10).await;
            w.remove(through, &[leaver]).await.unwrap();
            assert_eq!(w.layout().absent_nodes(), [(dead, 12)].into());
            assert_quorums(w);
            w.heal().await;
            w.settle().await;
        })
    });
}

#[test]
fn a_change_that_would_take_a_quorum_away_is_refused_until_the_node_is_back() {
    needs_rule("version_keeps_every_quorum", || {
        Setup { partitions: 64, nodes_per_site: 1, ..prompt(6) }.run(async |w| {
            let [through, dead, away, leaver, ..] = w.nodes()[..] else { unreachable!() };
            [dead, away].into_iter().for_each(|node| w.crash(node));
            w.wait(10).await;
            let refusal = w.remove(through, &[leaver]).await.unwrap_err();
            assert!(refusal.to_string().contains("would stop some requests"), "{refusal}");
            w.restart(away).await;
            w.wait(10).await;
            w.apply_layout(through).await.unwrap();
            assert_quorums(w);
        })
    });
}

#[test]
fn nor_does_a_node_that_refills_count_as_a_vote() {
    needs_rule("version_counts_only_nodes_that_vote", || {
        Setup { partitions: 16, nodes_per_site: 1, ..prompt(5) }.run(async |w| {
            let [through, refilling, dead, ref leavers @ ..] = w.nodes()[..] else { unreachable!() };
            w.crash(dead);
            is_relieved(w, dead).await;
            let refill = w.net().hold(Calls::named("Open").from(refilling));
            w.wipe(refilling);
            w.restart(refilling).await;
            w.wait(20).await;
            let refusal = w.remove(through, leavers).await.unwrap_err();
            assert!(refusal.to_string().contains("is refilling"), "{refusal}");
            refill.release();
            w.until("it has refilled", async || w.cluster(refilling).not_counting().is_empty()).await;
            w.apply_layout(through).await.unwrap();
            w.put(through, "k").await.unwrap();
        })
    });
}

#[test]
fn a_node_is_added_while_another_refills() {
    Setup { sites: 4, partitions: 16, nodes_per_site: 1, ..Setup::default() }.run(async |w| {
        let [through, refilling, ..] = w.nodes()[..] else { unreachable!() };
        let refill = w.net().hold(Calls::named("Open").from(refilling));
        w.wipe(refilling);
        w.restart(refilling).await;
        let new = w.add_node_through(through, 4).await;
        w.wait(20).await;
        assert!(!w.cluster(refilling).not_counting().is_empty(), "it should still refill");
        w.apply_layout(through).await.unwrap();
        assert!(w.layout().node(new).is_some());
        refill.release();
        w.settle().await;
    })
}

#[test]
fn with_four_sites_a_node_that_returns_after_another_has_died_makes_three_replicas_again() {
    needs_rule("stand_in_moves_over_for_a_returned_node", || {
        Setup { partitions: 16, nodes_per_site: 1, ..prompt(4) }.run(async |w| {
            let [returning, dead, last] = w.replicas("k");
            w.crash(returning);
            is_relieved(w, returning).await;
            let value = w.put(last, "k").await.unwrap();
            w.crash(dead);
            w.wait(10).await;
            w.restart(returning).await;
            is_relieved(w, dead).await;
            w.crash(last);
            assert_quorums(w);
            assert_eq!(w.get(returning, "k").await.unwrap(), Some(value));
            w.heal().await;
            w.settle().await;
        })
    });
}

#[test]
fn a_stand_in_neither_lowers_the_estimate_of_what_is_stored_nor_fills_up_when_another_site_changes() {
    Setup { partitions: 1, ..prompt(3) }.run(async |w| {
        let [dead, leaver, through] = w.replicas("k");
        let stored = store(w, through, "k", noise(w, 20, 16 * SMALL)).await;
        stored.settles(w).await;
        w.crash(dead);
        is_relieved(w, dead).await;
        let estimate =
            w.on(through, |it| async move { Ok::<_, cobble_sim::Failure>(it.stored_bytes_per_partition().await) });
        assert!(estimate.await.unwrap() as f64 >= stored.size());

        w.remove(through, &[leaver]).await.unwrap();
        w.until("the leaver may go", async || w.is_safe_to_stop(through, leaver).await).await;
        assert_eq!(blocks_on(w, w.layout().placements[0].stand_ins[0].node), 0);
        [leaver, through].into_iter().for_each(|node| w.crash(node));
        stored.assert_readable(w, w.nodes_except(&[dead, leaver, through])[0]).await;
    })
}

#[test]
fn a_stand_in_is_dismissed_only_once_a_late_replica_has_fetched_the_blocks_of_which_it_has_heard() {
    needs_rule("audit_before_catching_up_completes_nothing", || {
        Setup { partitions: 1, ..prompt(3) }.run(async |w| {
            let [dead, late, last] = w.replicas("k");
            let site_of = |node| (0..3).find(|&site| w.site(site).contains(&node)).unwrap();
            w.crash(dead);
            is_relieved(w, dead).await;
            let stand_in = w.layout().placements[0].stand_ins[0].node;
            w.add_node(site_of(dead)).await;
            w.site(site_of(late)).into_iter().for_each(|node| w.crash(node));
            let stored = store(w, last, "k", noise(w, 5, SMALL)).await;
            w.wait(20).await;
            w.remove(last, &[stand_in]).await.unwrap();
            w.entries_have_moved().await;

            let [entries, fills, blocks] =
                ["Fetch", "Fill", "FetchBlock"].map(|name| w.net().hold(Calls::named(name).from(late)));
            for node in w.site(site_of(late)) {
                w.restart(node).await;
            }
            w.wait(10).await;
            drop((entries, fills));
            w.wait(60).await;
            assert!(w.layout().placements[0].draining.contains(&stand_in));
            blocks.release();
            w.until("the stand-in may go", async || w.is_safe_to_stop(last, stand_in).await).await;
            [stand_in, last].into_iter().for_each(|node| w.crash(node));
            stored.assert_readable(w, late).await;
        })
    });
}
