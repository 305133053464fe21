//! No version that the cluster makes by itself takes redundancy away, even if a node dies amid a change.

use std::collections::BTreeSet;

use cobble_model::{
    Layout, LayoutNode, Site,
    layout::{Offer, plan},
    safety::{Problems, Seen, assess},
};
use cobble_sim::needs_rule;

use super::*;

const GB: u64 = 1_000_000_000;

/// The sites that are needed while these nodes are silent and all others are well.
fn needed(layout: &Layout, nodes: &[LayoutNode], silent: &[NodeId]) -> BTreeSet<Site> {
    let seen = |it: &LayoutNode| {
        let (site, up, problems) = (it.site.clone(), !silent.contains(&it.id), Problems::default());
        (it.id, Seen { site, up, is_only_relay: false, unreached: [].into(), problems })
    };
    assess(layout, &[], &[], &nodes.iter().map(seen).collect()).needed
}

/// Every change of up to six nodes, made at once or planned, meets one or two deaths, with and without room to stand in.
fn relieve_amid_every_change() {
    let subsets =
        |of: &[LayoutNode], bits: u8| Vec::from_iter(of.iter().filter(|it| (bits >> it.id.0[0]) & 1 == 1).cloned());
    let starts = (3..6).flat_map(|sites| [0b111, 0b1111, 0b11111].map(|before| (sites, before)));
    for ((sites, before), after) in starts.flat_map(|start| (0..64).map(move |after| (start, after))) {
        let node =
            |it: u8| LayoutNode { id: NodeId([it; 32]), site: (it % sites).to_string().as_str().into(), capacity: GB };
        let nodes = Vec::from_iter((0..6).map(node));
        let base = plan(None, &subsets(&nodes, before), 6, 0).unwrap().layout;
        let Ok(at_once) = plan(Some(&base), &subsets(&nodes, after), 6, 0).map(|it| it.layout) else { continue };
        let mut planned = at_once.clone();
        planned.postpone(&base, &at_once.postponable_moves(&base, |_| true));
        for dead in (1..64u8).filter(|it| it.count_ones() <= 2) {
            let silent = Vec::from_iter(subsets(&nodes, dead).iter().map(|it| it.id));
            for (layout, room) in [(&at_once, 0), (&at_once, GB), (&planned, 0), (&planned, GB)] {
                let offers = nodes.iter().map(|it| (it.id, Offer { room, line: 1 })).collect();
                let next = layout.relieve(&silent, &offers, 1).unwrap_or_else(|| layout.clone());
                let [was, is] = [layout, &next].map(|it| needed(it, &nodes, &silent));
                assert!(is.is_subset(&was), "{was:?} were needed, and now {is:?}, without {silent:?} in {next:?}");
                for (was, now) in layout.placements.iter().zip(&next.placements) {
                    let is_new = |node: &NodeId| was.voters().all(|it| it != *node);
                    assert!(!now.voters().filter(is_new).any(|it| silent.contains(&it)), "{was:?} became {now:?}");
                    let sites = now.replicas.map(|it| &nodes[usize::from(it.0[0])].site);
                    assert_eq!(BTreeSet::from(sites).len(), 3);
                }
            }
        }
    }
}

#[test]
fn no_relief_adds_a_silent_voter_or_needs_a_further_site() {
    needs_rule("plan_waits_where_nobody_can_stand_in", relieve_amid_every_change);
}

/// A new machine is to replace a site's only one, and dies at once. Later another site goes away, and at last both return.
fn outlast_a_dead_newcomer(copy_first_from: u64) {
    let mut setup = Setup { partitions: 4, nodes_per_site: 1, ..stand_ins::prompt(3) };
    setup.tuning.copy_first_from = copy_first_from;
    setup.run(async |w| {
        let [gateway, other, leaver] = [0, 1, 2].map(|site| w.site(site)[0]);
        let stored = store(w, gateway, "k", noise(w, 5, SMALL)).await;
        let newcomer = w.add_node(2).await;
        let no_join = w.net().lose(cobble_sim::Calls::named("Open").from(newcomer));
        w.remove(gateway, &[leaver]).await.unwrap();
        w.crash(newcomer);
        drop(no_join);
        w.wait(300).await;
        assert_eq!(assess(&w.layout(), &[], &[], &w.survey()).whole, 4);
        assert_eq!(w.layout().planned_moves(), if copy_first_from == 0 { 4 } else { 0 });
        assert!(!w.is_safe_to_stop(gateway, leaver).await);

        w.crash(other);
        w.wait(10).await;
        stored.assert_readable(w, gateway).await;
        let later = store(w, gateway, "later", noise(w, 5, SMALL)).await;
        w.heal().await;
        w.until("the leaver may go", async || w.is_safe_to_stop(gateway, leaver).await).await;
        [stored, later].iter().for_each(|it| it.assert_copies(w, 3));
    })
}

#[test]
fn a_large_change_stays_planned_while_its_newcomer_is_dead() {
    needs_rule("plan_waits_where_nobody_can_stand_in", || outlast_a_dead_newcomer(0));
}

#[test]
fn in_a_small_one_the_removed_node_keeps_its_places() {
    needs_rule("owner_stays_for_a_silent_learner", || outlast_a_dead_newcomer(u64::MAX));
}
