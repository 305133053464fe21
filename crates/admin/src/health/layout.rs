//! Findings about a cluster that is less safe than its layout says, although every node that it lists is well.

use std::collections::BTreeMap;

use cobble_cluster::{NodeRecord, WeakPaths};
use cobble_model::{Layout, NodeId};

use crate::{
    api::{Finding, Severity},
    words::{listed, short},
};

pub(super) fn lost_votes(voters: &[NodeId]) -> Option<Finding> {
    let ids = listed(voters.iter().map(|id| short(&id.to_string()).to_owned()));
    (!voters.is_empty()).then(|| Finding {
        name: "lost_votes".into(),
        severity: Severity::Warning,
        problem: format!("The layout cannot change, so no node can be replaced: {ids} lost a vote with a disk."),
        advice: "Bring back the sites that are away. Remove any that is gone for good. If none is away then, run \
                 `cobble layout accept-loss`."
            .into(),
    })
}

pub(super) fn findings(layout: &Layout, members: &[NodeRecord], paths: &WeakPaths) -> Vec<Finding> {
    let warning =
        |name, problem, advice: &str| Finding { name, severity: Severity::Warning, problem, advice: advice.into() };
    let (sites, mut found) = (BTreeMap::from_iter(members.iter().map(|node| (node.id, &node.site))), Vec::new());
    for node in &layout.nodes {
        let (id, planned) = (node.id.to_string(), &node.site);
        let id = short(&id);
        match sites.get(&node.id) {
            None => found.push(warning(
                format!("node_shut_out:{id}"),
                format!("Node {id} in {planned} is in the layout but not in the cluster, so its copies are missing."),
                "Run `cobble layout apply`. If fewer than three sites would remain, join a new node first.",
            )),
            Some(&site) if site != planned => found.push(warning(
                format!("site_changed:{id}"),
                format!("Node {id} is in {site}, and the layout has it in {planned}, so two copies may share a site."),
                "Run `cobble layout apply`, or put back the `zone` in its cobble.toml.",
            )),
            Some(_) => {}
        }
    }
    for (relay, [a, b]) in &paths.only_relays {
        found.push(warning(
            format!("only_relay:{relay}"),
            format!("{a} and {b} reach each other only through {relay}, so requests would fail without it."),
            "Forward the node port on the router of one more site, and name it in `advertise` in cobble.toml.",
        ));
    }
    found
}
