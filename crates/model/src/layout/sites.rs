//! What **most sites** of a layout are: more than half, or just half with the one that breaks a tie.
//!
//! Invariant: two sets of sites that are each most have a site in common.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Layout;
use crate::{NodeId, Site, mutation::rule};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites {
    pub nodes: BTreeMap<Site, Vec<NodeId>>,
    /// The first by name that is not expected to fail together with another, so that the loss of a pair leaves most.
    pub(super) tie_breaker: Option<Site>,
}

impl Sites {
    pub fn of(layout: &Layout) -> Self {
        Self::among(layout, |_| true)
    }

    /// Those that count for changes of rights: all but the ones that have lost their votes, and have no replica at work.
    pub fn present_in(layout: &Layout) -> Self {
        let voters = layout.voters().by_site;
        let is_at_work = |node| !layout.has_given_up(node) && layout.has_a_place(node);
        let is_present = |site: &Site| layout.nodes.iter().any(|it| it.site == *site && is_at_work(it.id));
        Self::among(layout, |site| voters.is_empty() || voters.contains_key(site) || is_present(site))
    }

    pub(super) fn among(layout: &Layout, counts: impl Fn(&Site) -> bool) -> Self {
        let mut nodes = BTreeMap::<Site, Vec<NodeId>>::new();
        for node in layout.nodes.iter().filter(|node| counts(&node.site)) {
            nodes.entry(node.site.clone()).or_default().push(node.id);
        }
        let pairs = || layout.fail_together.iter().filter(|pair| pair.iter().all(|site| nodes.contains_key(site)));
        let tie_breaker = nodes.keys().min_by_key(|site| pairs().filter(|pair| pair.contains(site)).count()).cloned();
        Self { nodes, tie_breaker }
    }

    pub fn are_most(&self, test: impl Fn(&Site, &[NodeId]) -> bool) -> bool {
        let passing: Vec<&Site> = self.nodes.iter().filter(|(site, nodes)| test(site, nodes)).map(|it| it.0).collect();
        let breaks_a_tie =
            self.tie_breaker.iter().any(|site| passing.contains(&site)) || !rule("only_one_half_is_most");
        2 * passing.len() + usize::from(breaks_a_tie) > self.nodes.len()
    }

    /// Whether the same sets of sites are most in both.
    pub fn counts_like(&self, other: &Self) -> bool {
        self.nodes.keys().eq(other.nodes.keys()) && self.tie_breaker == other.tie_breaker
    }
}

#[test]
fn just_one_side_of_any_cut_is_most_and_so_is_what_one_site_or_a_named_pair_leaves() {
    use super::{LayoutNode, site_pair};
    let site = |number: u8| Site::from(number.to_string().as_str());
    for (count, a, b) in (3..=7).flat_map(|count| (0..count).flat_map(move |a| (0..=a).map(move |b| (count, a, b)))) {
        let nodes = (0..count).map(|number| LayoutNode { id: NodeId([number; 32]), site: site(number), capacity: 1 });
        let fail_together = (a != b).then(|| site_pair(&site(a), &site(b))).into_iter().collect();
        let sites = Sites::of(&Layout { nodes: nodes.collect(), fail_together, ..Layout::default() });
        let are_most = |set: u8| sites.are_most(|_, nodes| set & 1 << nodes[0].0[0] != 0);
        assert!((0..=u8::MAX).all(|side| are_most(side) != are_most(!side)));
        assert!(are_most(!(1 << a)) && (count == 3 || are_most(!(1 << a | 1 << b))));
    }
}
