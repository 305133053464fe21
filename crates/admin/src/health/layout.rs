//! Findings about a cluster that is less safe than its layout says, although every node that it lists is well.

use std::collections::{BTreeMap, BTreeSet};

use cobble_cluster::{NodeRecord, WeakPaths};
use cobble_model::{Layout, NodeId, layout::site_pair};

use crate::{
    api::{Finding, Link, Safety, Severity, Status},
    words::{listed, short},
};

const FORWARD_A_PORT: &str =
    "Forward the node port on the router of one more site, and name it in `advertise` in cobble.toml.";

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

/// A dead node that was removed is no trouble, unless the others are short of copies.
pub(super) fn absent_leavers(status: &Status) -> impl Iterator<Item = Finding> {
    let is_short = matches!(status.safety, Safety::Endangered | Safety::Unavailable);
    status.nodes.iter().filter(move |node| is_short && node.is_absent_leaver()).map(|node| {
        let (id, site) = (short(&node.id), &node.site);
        Finding {
            name: format!("removed_node_needed:{id}"),
            severity: Severity::Critical,
            problem: format!("Node {id} in {site} was removed and does not answer, but it may have the last copies of some data."),
            advice: "Do not wipe its disks. Start it again, and keep it running until `cobble status` calls it safe to stop.".into(),
        }
    })
}

pub(super) fn findings(layout: &Layout, members: &[NodeRecord], paths: &WeakPaths, links: &[Link]) -> Vec<Finding> {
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
            FORWARD_A_PORT,
        ));
    }
    for (relay, [a, b]) in
        paths.outside_relays.iter().filter(|&(&id, _)| layout.retired.iter().any(|it| it.node.id == id))
    {
        let id = relay.to_string();
        found.push(warning(
            format!("removed_relay:{}", short(&id)),
            format!(
                "Node {} was removed, but must keep running: no node of the layout can relay between {a} and {b}.",
                short(&id)
            ),
            FORWARD_A_PORT,
        ));
    }
    // A link that is cut altogether has a finding of its own.
    let is_cut =
        |from: &str, to: &str| links.iter().any(|it| it.from == from && it.to == to && it.round_trip_ms.is_none());
    let pairs = paths.unreached.iter().flat_map(|(from, sites)| sites.iter().map(move |to| site_pair(from, to)));
    for [a, b] in BTreeSet::from_iter(pairs.filter(|[a, b]| !is_cut(&a.0, &b.0) && !is_cut(&b.0, &a.0))) {
        let joins_them =
            |pair: &&[NodeId; 2]| [&a, &b].iter().all(|site| pair.iter().any(|it| sites.get(it) == Some(site)));
        let pair = paths.narrow_pairs.iter().find(joins_them);
        let nodes = pair.map(|pair| {
            format!(" It shows between the nodes {}.", listed(pair.map(|id| short(&id.to_string()).to_owned())))
        });
        found.push(warning(
            format!("narrow_path:{a}:{b}"),
            format!("Only small packets pass between {a} and {b}, so neither can store an upload at the other."),
            &format!("Look for a tunnel, or a lossy or overloaded line.{}", nodes.unwrap_or_default()),
        ));
    }
    for node in members.iter().filter(|node| paths.twins.contains(&node.id)) {
        let id = node.id.to_string();
        found.push(Finding {
            name: format!("node_runs_twice:{}", short(&id)),
            severity: Severity::Critical,
            problem: format!("Two machines run node {} of {}, and keep displacing each other.", short(&id), node.site),
            advice: "Its folder was copied or restored. On the machine that is no longer meant to run it, run \
                     `systemctl disable --now cobble`. This clears two minutes later."
                .into(),
        });
    }
    found
}
