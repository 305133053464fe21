//! The verdict on safety, as the simulator sees it.

use std::collections::{BTreeMap, BTreeSet};

use cobble_model::{
    NodeId, Site,
    mutation::rule,
    safety::{Seen, assess},
};

use crate::World;

impl World {
    /// What a survey would find if it took no time, and every running node answered.
    pub fn survey(&self) -> BTreeMap<NodeId, Seen> {
        let seen = |node| {
            let up = self.is_running(node);
            let problems = if up { self.cluster(node).problems() } else { Default::default() };
            let up = up || !rule("survey_counts_on_no_silent_node");
            (node, Seen { site: self.site_of(node), up, is_only_relay: false, unreached: [].into(), problems })
        };
        self.nodes().into_iter().map(seen).collect()
    }

    /// The sites that the verdict would not spare.
    pub fn needed_sites(&self) -> BTreeSet<Site> {
        let layout = self.layout();
        let running = || self.nodes().into_iter().filter(|&node| self.is_running(node));
        let counted: Vec<_> = running().flat_map(|node| self.cluster(node).counted_sites(&layout)).collect();
        let proposed: Vec<_> = running().flat_map(|node| self.cluster(node).proposed_grantors(&layout)).collect();
        assess(&layout, &counted, &proposed, &self.survey()).needed
    }
}
