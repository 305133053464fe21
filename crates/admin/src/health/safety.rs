//! The first question, in words: is the data safe, and could another site be lost right now?
//!
//! [`cobble_model::safety`] answers it. Nothing here may add to that answer, or differ from it.

use std::collections::{BTreeMap, BTreeSet};

use cobble_model::{
    Layout, NodeId, PartitionId, Site,
    layout::{Grantors, Sites, site_pair},
    safety::{Problems, Seen, assess},
};

use crate::{
    api::{Partitions, Safety},
    words::{counted, listed},
};

#[derive(Clone, Debug)]
pub struct Verdict {
    pub safety: Safety,
    pub summary: String,
    /// What is wrong with the replicas, unless all is well.
    pub cause: Option<String>,
    pub partitions: Partitions,
    pub without_quorum: BTreeSet<PartitionId>,
    /// Every site, and whether it could be lost.
    pub sites: BTreeMap<Site, bool>,
    pub quorums_needing: BTreeMap<NodeId, usize>,
}

/// `cut_off` is this node's own site, if it has heard from no other for a while.
pub fn verdict(
    layout: Option<&Layout>,
    counted_sites: &[Sites],
    proposed: &[Grantors],
    nodes: &BTreeMap<NodeId, Seen>,
    cut_off: Option<&Site>,
) -> Verdict {
    let sites = || nodes.values().map(|node| node.site.clone());
    let Some(layout) = layout else {
        let (safety, summary) = if nodes.values().any(|node| !node.problems.not_counting.is_empty()) {
            (
                Safety::CutOff,
                "Cannot tell whether data is safe: this node has an empty disk, and is looking for its cluster.",
            )
        } else {
            (Safety::NoLayout, "No data is stored yet: this node has no layout.")
        };
        let sites = sites().map(|site| (site, false)).collect();
        return Verdict {
            safety,
            summary: summary.into(),
            cause: None,
            partitions: Partitions::default(),
            without_quorum: BTreeSet::new(),
            sites,
            quorums_needing: BTreeMap::new(),
        };
    };
    let found = assess(layout, counted_sites, proposed, nodes);
    let why = || cause(layout, counted_sites, proposed, nodes);
    let risk = (found.blocks_endangered > 0).then(|| {
        let have = agreeing(found.blocks_endangered, "has", "have");
        format!("{} {have} at most one reachable copy", counted(found.blocks_endangered, "block"))
    });
    let (safety, summary) = if let Some(here) = cut_off {
        let summary =
            format!("Cannot tell whether data is safe: {here} is cut off from every other site, and refuses requests.");
        (Safety::CutOff, summary)
    } else if !found.unavailable.is_empty() {
        let (stopped, all) = (found.unavailable.len(), layout.placements.len());
        let risk = risk.map(|risk| format!(" Some data is at risk, too: {risk}.")).unwrap_or_default();
        (
            Safety::Unavailable,
            format!(
                "Some data is out of reach, and no other site can be lost: \
                 {stopped} of {all} partitions have no quorum, because {}.{risk}",
                why()
            ),
        )
    } else if let Some(risk) = risk {
        (Safety::Endangered, format!("Some data is at risk, and no other site can be lost: {risk}."))
    } else if found.is_degraded {
        (Safety::Degraded, format!("Some requests may be refused, and no other site can be lost: {}.", why()))
    } else if !found.needed.is_empty() {
        let is_in_doubt = found.with_one_holder + found.with_unknown_blocks > 0;
        let state = if is_in_doubt { "Some data may be at risk, and" } else { "Data is safe, but" };
        (Safety::Exposed, format!("{state} losing another site would stop some requests: {}.", why()))
    } else {
        let mut summary = "Data is safe, and any one site can be lost right now without harm.".to_owned();
        let absent = layout.nodes.iter().map(|node| node.id).filter(|id| nodes.get(id).is_some_and(|node| !node.up));
        if let absences @ [_, ..] = &ailments(layout, &absent.collect(), nodes)[..] {
            summary += &format!(" But {}: see `cobble doctor`.", listed(absences));
        }
        (Safety::Safe, summary)
    };
    let summary = match (found.with_one_holder, safety) {
        (0, _) | (_, Safety::CutOff) => summary,
        (number, _) => format!(
            "{summary} In {}, older blocks are at risk until a stand-in has fetched a second copy.",
            counted(number, "partition")
        ),
    };
    let partitions = Partitions { whole: found.whole, exposed: found.exposed, unavailable: found.unavailable.len() };
    let sites = sites().map(|site| (site.clone(), !found.needed.contains(&site))).collect();
    let cause = (safety != Safety::Safe).then(why);
    let (without_quorum, quorums_needing) = (found.unavailable, found.quorums_needing);
    Verdict { safety, summary, cause, partitions, without_quorum, sites, quorums_needing }
}

fn agreeing<'a>(number: u64, one: &'a str, many: &'a str) -> &'a str {
    if number == 1 { one } else { many }
}

/// The gravest thing that is wrong with a node that is up.
fn gravest_problem(problems: &Problems) -> Option<&'static str> {
    let worst_first = [
        (problems.store_fails, "unable to write"),
        (!problems.not_counting.is_empty(), "recovering"),
        (!problems.damaged.is_empty(), "damaged"),
        (problems.refuses_objects, "full"),
        (problems.refuses_blocks, "unable to take blocks"),
        (!problems.lacking.is_empty() || !problems.lacking_many.is_empty(), "checking or fetching blocks"),
    ];
    worst_first.into_iter().find_map(|(is_so, words)| is_so.then_some(words))
}

/// What is wrong with these nodes, such as "porto is away" and "2 nodes in lyon are out of reach".
fn ailments(layout: &Layout, ids: &BTreeSet<NodeId>, nodes: &BTreeMap<NodeId, Seen>) -> Vec<String> {
    let sites_up: BTreeSet<&Site> = nodes.values().filter(|node| node.up).map(|node| &node.site).collect();
    let known = || ids.iter().filter_map(|id| Some((id, nodes.get(id)?)));
    let verb = |number: usize| agreeing(number as u64, "is", "are");
    let (mut away, mut ailing) = (BTreeSet::new(), BTreeMap::<&str, Vec<&Site>>::new());
    for (&id, node) in known() {
        let has_moved = layout.node(id).is_some_and(|planned| planned.site != node.site);
        let state = if node.up { gravest_problem(&node.problems) } else { Some("out of reach") };
        if !sites_up.contains(&node.site) {
            away.insert(&node.site);
        } else if let Some(state) = state.or(has_moved.then_some("in another site than the layout says")) {
            ailing.entry(state).or_default().push(&node.site);
        }
    }
    // Even a site that holds nothing counts toward most sites.
    let idle = layout.nodes.iter().filter_map(|node| nodes.get(&node.id)).map(|node| &node.site);
    away.extend(idle.filter(|site| !sites_up.contains(site)));
    let describe = |(state, sites): (&str, Vec<&Site>)| {
        let (number, sites) = (sites.len(), BTreeSet::from_iter(sites));
        format!("{} in {} {} {state}", counted(number, "node"), listed(sites), verb(number))
    };
    let gone = ids.len() - known().count();
    let away = (!away.is_empty()).then(|| format!("{} {} away", listed(&away), verb(away.len())));
    let gone = (gone > 0).then(|| format!("{} of the layout {} not in the cluster", counted(gone, "node"), verb(gone)));
    away.into_iter().chain(ailing.into_iter().map(describe)).chain(gone).collect()
}

/// What is wrong with the replicas, or with the paths between them.
fn cause(layout: &Layout, counted_sites: &[Sites], proposed: &[Grantors], nodes: &BTreeMap<NodeId, Seen>) -> String {
    let mut voters: BTreeSet<NodeId> = layout.placements.iter().flat_map(|placement| placement.voters()).collect();
    // Changes of rights need these, even if they hold nothing.
    voters.extend(layout.voters.iter().map(|voter| voter.node));
    let mut causes = ailments(layout, &voters, nodes);
    let relays: BTreeSet<&Site> = nodes.values().filter(|node| node.is_only_relay).map(|node| &node.site).collect();
    causes.extend(relays.into_iter().map(|site| format!("two sites reach each other only through {site}")));
    let broken = nodes.values().flat_map(|node| node.unreached.iter().map(|other| site_pair(&node.site, other)));
    causes.extend(BTreeSet::from_iter(broken).iter().map(|[a, b]| format!("no full packets pass between {a} and {b}")));
    let own = Sites::present_in(layout);
    if counted_sites.iter().any(|sites| !sites.counts_like(&own)) {
        causes.push("a change of sites is unfinished until `cobble layout apply` runs again".into());
    }
    if proposed.iter().flat_map(|set| set.voters.nodes()).any(|id| nodes.get(&id).is_none_or(|node| !node.up)) {
        causes.push("a node is out of reach that an unfinished change of the layout would have made a voter".into());
    }
    if causes.is_empty() { "some replicas share a site until their move ends".into() } else { listed(causes) }
}

#[cfg(test)]
mod tests {
    use cobble_model::{Epoch, LayoutNode, PartitionId, Placement};
    use proptest::prelude::*;

    use super::*;

    /// Node `n` is in the site named by its first digit.
    fn assess_with(trios: &[([u8; 3], Option<[u8; 3]>)], change: impl Fn(u8, &mut Seen)) -> Verdict {
        let ids = |trio: [u8; 3]| trio.map(|node| NodeId([node; 32]));
        let placement = |&(replicas, old): &(_, Option<_>)| Placement {
            old: old.map(ids),
            ..Placement::settled(Epoch(1), ids(replicas))
        };
        let layout = Layout { placements: trios.iter().map(placement).collect(), ..Layout::default() };
        let record = |node: u8| {
            let site = ["lyon", "gent", "porto", "graz"][usize::from(node / 10)].into();
            let mut seen =
                Seen { site, up: true, is_only_relay: false, unreached: [].into(), problems: Problems::default() };
            change(node, &mut seen);
            (NodeId([node; 32]), seen)
        };
        let (nodes, here) = (BTreeMap::from([0, 10, 11, 20, 21, 30].map(record)), Site::from("lyon"));
        let is_cut_off = nodes.values().all(|node| !node.up || node.site == here);
        verdict(Some(&layout), &[], &[], &nodes, is_cut_off.then_some(&here))
    }

    fn needed(found: &Verdict) -> Vec<&str> {
        found.sites.iter().filter(|(_, can_be_lost)| !**can_be_lost).map(|(site, _)| &*site.0).collect()
    }

    fn without(down: &[u8]) -> Verdict {
        assess_with(&[([0, 10, 20], None), ([0, 11, 21], None)], |node, seen| seen.up = !down.contains(&node))
    }

    #[test]
    fn a_site_that_holds_nothing_is_not_missed() {
        assert_eq!(without(&[30]).safety, Safety::Safe);
    }

    #[test]
    fn a_site_is_needed_if_most_sites_would_be_gone_without_it_or_it_is_the_only_relay() {
        let sites = ["a", "b", "c", "d"].map(Site::from);
        let node =
            |index: u8| LayoutNode { id: NodeId([index; 32]), site: sites[usize::from(index)].clone(), capacity: 1 };
        let nodes = [0, 1, 2, 3].map(node);
        let placements = vec![Placement::settled(Epoch(1), [1, 2, 3].map(|index| node(index).id))];
        let layout = Layout { nodes: nodes.to_vec(), placements, ..Layout::default() };
        let found = |away: &str, relay: &str| {
            let seen = |LayoutNode { id, site, .. }: LayoutNode| {
                let (up, is_only_relay) = (*site.0 != *away, *site.0 == *relay);
                (id, Seen { site, up, is_only_relay, unreached: [].into(), problems: Problems::default() })
            };
            verdict(Some(&layout), &[Sites::of(&layout)], &[], &nodes.clone().map(seen).into(), None)
        };
        assert_eq!(found("", "").safety, Safety::Safe);
        assert_eq!(needed(&found("", "a")), ["a"]);
        assert_eq!(needed(&found("a", "")), ["b", "c", "d"]);
        assert!(found("a", "").summary.ends_with("a is away."));
    }

    #[test]
    fn the_first_line_names_absent_nodes_although_no_partition_needs_them() {
        let node = |index: u8| {
            let site = ["a", "b", "c", "d", "e", "a"][usize::from(index)].into();
            LayoutNode { id: NodeId([index; 32]), site, capacity: 1 }
        };
        let placements = vec![Placement::settled(Epoch(1), [0, 1, 2].map(|index| node(index).id))];
        let layout = Layout { nodes: (0..6).map(node).collect(), placements, ..Layout::default() };
        let seen = (0..6).map(|index| {
            let (LayoutNode { id, site, .. }, problems) = (node(index), Problems::default());
            (id, Seen { site, up: index < 4, is_only_relay: false, unreached: [].into(), problems })
        });
        let found = verdict(Some(&layout), &[], &[], &seen.collect(), None);
        assert_eq!(found.safety, Safety::Safe);
        let absences = "without harm. But e is away and 1 node in a is out of reach: see `cobble doctor`.";
        assert!(found.summary.ends_with(absences), "{}", found.summary);
    }

    #[test]
    fn a_silent_voter_is_counted_and_named_although_it_holds_nothing_or_is_only_proposed() {
        let node = |index: u8| {
            let site = ["a", "b", "c", "c"][usize::from(index)].into();
            LayoutNode { id: NodeId([index; 32]), site, capacity: 1 }
        };
        let with_voters = |voters: [u8; 3]| Layout {
            nodes: [0, 1, 2, 3].map(node).to_vec(),
            placements: vec![Placement::settled(Epoch(1), [0, 1, 2].map(|index| node(index).id))],
            voters: voters.map(|index| cobble_model::layout::LayoutVoter { node: node(index).id, life: 1 }).to_vec(),
            ..Layout::default()
        };
        let seen = BTreeMap::from([0, 1, 2, 3].map(|index| {
            let (LayoutNode { id, site, .. }, problems) = (node(index), Problems::default());
            (id, Seen { site, up: index < 3, is_only_relay: false, unreached: [].into(), problems })
        }));
        let (well, silent) = (with_voters([0, 1, 2]), with_voters([0, 1, 3]));
        assert_eq!(verdict(Some(&well), &[], &[], &seen, None).safety, Safety::Safe);
        let found = verdict(Some(&silent), &[], &[], &seen, None);
        assert!(found.summary.ends_with("1 node in c is out of reach."), "{}", found.summary);
        let found = verdict(Some(&well), &[], &[Grantors::of(&silent)], &seen, None);
        assert_eq!(needed(&found), ["a", "b"]);
        assert!(found.summary.ends_with("would have made a voter."), "{}", found.summary);
    }

    #[test]
    fn with_a_site_away_the_sites_that_share_its_partitions_are_needed() {
        let found = without(&[20, 21]);
        assert_eq!(found.summary, "Data is safe, but losing another site would stop some requests: porto is away.");
        assert_eq!(needed(&found), ["gent", "lyon"]);
    }

    #[test]
    fn a_restart_takes_the_quorums_that_have_no_third_replica() {
        let needing = |down: &[u8]| -> Vec<_> {
            without(down).quorums_needing.into_iter().map(|(node, count)| (node.0[0], count)).collect()
        };
        assert_eq!(needing(&[]), []);
        assert_eq!(needing(&[20, 21]), [(0, 2), (10, 1), (11, 1)]);
        assert_eq!(needing(&[10, 20, 21]), [(0, 1), (11, 1)]);
    }

    #[test]
    fn two_dead_nodes_stop_only_what_they_share() {
        assert_eq!(without(&[10, 21]).safety, Safety::Exposed);
        let found = without(&[10, 20]);
        assert_eq!(
            (found.safety, found.partitions),
            (Safety::Unavailable, Partitions { whole: 1, exposed: 0, unavailable: 1 })
        );
        assert!(found.summary.ends_with("2 nodes in gent and porto are out of reach."));
    }

    #[test]
    fn a_node_that_hears_no_other_site_does_not_guess() {
        assert_eq!(without(&[10, 11, 20, 21, 30]).safety, Safety::CutOff);
    }

    #[test]
    fn a_replica_that_is_up_but_recovering_does_not_count() {
        let found = assess_with(&[([0, 10, 20], None), ([0, 10, 21], None)], |node, seen| {
            seen.problems.not_counting.extend((node == 10).then_some(PartitionId(1)));
        });
        assert_eq!(
            (found.safety, found.partitions),
            (Safety::Exposed, Partitions { whole: 1, exposed: 1, unavailable: 0 })
        );
    }

    #[test]
    fn a_moving_partition_still_needs_its_old_replicas() {
        let found = assess_with(&[([0, 11, 21], Some([0, 10, 20]))], |node, seen| seen.up = node != 10 && node != 20);
        assert_eq!(found.safety, Safety::Unavailable);
    }

    #[test]
    fn a_block_with_one_copy_is_not_safe() {
        let found =
            assess_with(&[([0, 10, 20], None)], |node, seen| seen.problems.blocks_endangered = u64::from(node == 20));
        assert_eq!(found.safety, Safety::Endangered);
        assert_eq!(needed(&found), ["gent", "graz", "lyon", "porto"]);
    }

    #[test]
    fn a_lost_quorum_does_not_hide_blocks_at_risk() {
        let found = assess_with(&[([0, 10, 20], None)], |node, seen| {
            (seen.up, seen.problems.blocks_endangered) = (node != 10 && node != 20, u64::from(node == 0));
        });
        assert_eq!(found.safety, Safety::Unavailable);
        assert!(found.summary.ends_with("at risk, too: 1 block has at most one reachable copy."));
    }

    #[test]
    fn two_sites_that_exchange_no_full_packets_need_the_third() {
        let found = assess_with(&[([0, 10, 20], None)], |node, seen| {
            seen.unreached.extend((node / 10 == 1).then(|| Site::from("porto")));
        });
        assert_eq!(needed(&found), ["lyon"]);
        assert!(found.summary.ends_with("no full packets pass between gent and porto."));
    }

    fn with_porto(change: impl Fn(&mut Problems)) -> Verdict {
        assess_with(&[([0, 10, 20], None)], |node, seen| {
            if node == 20 {
                change(&mut seen.problems)
            }
        })
    }

    #[test]
    fn the_partners_of_a_failed_full_or_damaged_replica_are_needed() {
        let changes: [fn(&mut Problems); 4] = [
            |porto| porto.store_fails = true,
            |porto| porto.refuses_objects = true,
            |porto| porto.refuses_blocks = true,
            |porto| porto.damaged = [PartitionId(0)].into(),
        ];
        for found in changes.map(with_porto) {
            assert_eq!((found.safety, needed(&found)), (Safety::Exposed, vec!["gent", "lyon"]));
        }
    }

    #[test]
    fn one_replica_among_many_that_lacks_blocks_and_takes_none_needs_its_partners() {
        let mut trios = vec![([0, 10, 21], None); 8];
        trios[0].0[2] = 20;
        let found = |lacks: bool| {
            assess_with(&trios, |node, seen| {
                seen.problems.refuses_blocks = node == 20;
                let holders = vec![NodeId([0; 32]), NodeId([10; 32])];
                seen.problems.lacking.extend((lacks && node == 20).then_some((PartitionId(0), holders)));
            })
        };
        assert_eq!(found(false).safety, Safety::Safe);
        assert_eq!(needed(&found(true)), ["gent", "lyon"]);
    }

    #[test]
    fn missing_blocks_need_a_site_only_if_no_other_is_known_to_have_them() {
        let held_by = |nodes: &[u8]| {
            let holders: Vec<_> = nodes.iter().map(|&node| NodeId([node; 32])).collect();
            with_porto(|porto| porto.lacking = [(PartitionId(0), holders.clone())].into())
        };
        assert_eq!(held_by(&[0, 10]).safety, Safety::Safe);
        assert_eq!(needed(&held_by(&[10])), ["gent"]);
        assert_eq!(needed(&held_by(&[])), ["gent", "lyon"]);
    }

    #[test]
    fn two_replicas_that_each_lack_many_blocks_need_the_third() {
        let lacking_many = |nodes: &[u8]| {
            assess_with(&[([0, 10, 20], None)], |node, seen| {
                seen.problems.lacking_many.extend(nodes.contains(&node).then_some(PartitionId(0)));
            })
        };
        assert_eq!(lacking_many(&[10]).safety, Safety::Safe);
        assert_eq!(needed(&lacking_many(&[10, 20])), ["lyon"]);
    }

    #[test]
    fn data_is_not_called_safe_while_nobody_knows_which_blocks_are_needed() {
        let found = assess_with(&[([0, 10, 20], None)], |_, seen| {
            seen.problems.lacking.insert(PartitionId(0), Vec::new());
            seen.problems.lacking_many.insert(PartitionId(0));
        });
        assert!(found.summary.starts_with("Some data may be at risk"), "{}", found.summary);
    }

    fn ailing() -> impl Strategy<Value = (bool, Problems)> {
        prop::array::uniform9(prop::bool::weighted(0.04)).prop_map(|is| {
            let first = |is_so: bool| is_so.then_some(PartitionId(0)).into_iter();
            let problems = Problems {
                not_counting: first(is[1]).collect(),
                damaged: first(is[2]).collect(),
                lacking: first(is[3]).map(|partition| (partition, vec![NodeId([10; 32])])).collect(),
                lacking_many: first(is[8]).collect(),
                blocks_endangered: is[4].into(),
                store_fails: is[5],
                refuses_objects: is[6],
                refuses_blocks: is[7],
            };
            (!is[0], problems)
        })
    }

    proptest! {
        #[test]
        fn the_first_line_and_the_table_never_disagree(states in prop::collection::vec(ailing(), 31)) {
            let trios = [([0, 10, 20], None), ([30, 11, 21], Some([0, 11, 21]))];
            let found = assess_with(&trios, |node, seen| (seen.up, seen.problems) = states[usize::from(node)].clone());
            let can_be_lost = found.sites.values().filter(|&&can| can).count();
            prop_assert_eq!(found.summary.contains("any one site can be lost"), can_be_lost == found.sites.len());
            prop_assert!(found.summary.starts_with("Data is safe") || can_be_lost == 0);
            prop_assert!(!found.summary.contains("share a site"));
        }
    }
}
