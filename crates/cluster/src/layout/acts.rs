//! What the audit log is told of the versions that no operator has asked for.
//!
//! A proposal also succeeds when a rival's has been decided in its place. So the proposer describes the difference that it
//! finds afterwards, and not the one that it wanted.

use std::collections::BTreeSet;

use cobble_model::{Layout, LayoutNode, NodeId};

use crate::Cluster;

/// Such as "1a2b3c4d, 5e6f7a8b in lyon; 9c0d1e2f in gent".
fn by_site<'a>(nodes: impl Iterator<Item = &'a LayoutNode>) -> String {
    let nodes = BTreeSet::from_iter(nodes.map(|node| (&node.site, node.id)));
    let of_site = |nodes: &[(_, NodeId)]| {
        let ids = Vec::from_iter(nodes.iter().map(|(_, id)| format!("{id:?}")));
        format!("{} in {}", ids.join(", "), nodes[0].0)
    };
    Vec::from_iter(Vec::from_iter(nodes).chunk_by(|a, b| a.0 == b.0).map(of_site)).join("; ")
}

impl Cluster {
    /// Notes an act on those nodes of `base` for which `is_changed` holds in the layout that is now in force.
    fn note_change(
        &self,
        base: &Layout,
        (action, reason): (&'static str, &'static str),
        is_changed: impl Fn(&Layout, &LayoutNode) -> bool,
    ) {
        let Some(now) = self.layout().filter(|now| now.version > base.version) else { return };
        let nodes = by_site(base.nodes.iter().filter(|node| is_changed(&now, node)));
        if !nodes.is_empty() {
            self.note_act(action, format!("{nodes} (layout version {})", now.version), reason);
        }
    }

    pub(super) fn note_removal(&self, base: &Layout, dead: &[NodeId]) {
        let act = ("remove node", "dead for longer than replace_node_after or replace_site_after");
        self.note_change(base, act, |now, node| dead.contains(&node.id) && now.node(node.id).is_none());
    }

    pub(super) fn note_stand_ins(&self, base: &Layout, silent: &[NodeId]) {
        let act = ("appoint stand-ins for", "silent for longer than stand_in_after or stand_in_for_site_after");
        self.note_change(base, act, |now, node| {
            silent.contains(&node.id) && absences(now, node) > absences(base, node)
        });
    }

    pub(super) fn note_return(&self, base: &Layout) {
        let act = ("end stand-ins for", "it is back");
        self.note_change(base, act, |now, node| node.id == self.id() && absences(now, node) < absences(base, node));
    }

    pub(super) fn note_own_share(&self, base: &Layout) {
        let is_resized =
            |now: &Layout, node: &LayoutNode| now.node(node.id).is_some_and(|it| it.capacity != node.capacity);
        let act = ("change the share of", "the size of its working disks has changed");
        self.note_change(base, act, |now, node| node.id == self.id() && is_resized(now, node));
    }

    pub(super) fn note_voters(&self, base: &Layout) {
        let reason = "votes go to nodes that answer";
        let votes = |layout: &Layout, node: &LayoutNode| layout.voter(node.id).is_some();
        self.note_change(base, ("take the vote from", reason), |now, node| votes(base, node) && !votes(now, node));
        self.note_change(base, ("give a vote to", reason), |now, node| !votes(base, node) && votes(now, node));
    }
}

fn absences(layout: &Layout, node: &LayoutNode) -> usize {
    layout.placements.iter().filter(|placement| placement.is_absent(node.id)).count()
}
