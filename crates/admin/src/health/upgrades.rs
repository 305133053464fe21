//! Nodes that have a new release installed: whether the cluster can spare this one, and why any is still waiting.

use std::collections::BTreeSet;

use cobble_cluster::{Depth, Installation, Program, Turn, WeakPaths};
use cobble_model::{Format, NodeId};

use super::progress::Backlog;
use crate::{
    Admin,
    api::{Finding, NodeStatus, Safety, Severity, Status, Work},
    words::{counted, listed, short},
};

/// A turn that has lasted this many times `well_after` has stopped the upgrade.
const STUCK_AFTER: u32 = 10;
/// As in a version's usual form. Names are printed on other people's terminals.
const MAX_RELEASE: usize = 32;

impl Installation for Admin {
    fn running(&self) -> &str {
        self.machine.release()
    }

    async fn installed(&self) -> Option<Program> {
        self.machine.installed_program().await
    }

    async fn can_be_spared(&self) -> bool {
        // While a site is away this node knows enough, and for days asks nobody.
        self.cluster.can_spare_this_node(self.seen(&self.own_brief_report(), &WeakPaths::default())) && {
            let reports = self.survey(Depth::Brief).await;
            self.cluster.can_spare_this_node(self.seen(&reports, &self.cluster.weak_paths()))
        }
    }
}

fn printable(release: &str) -> String {
    release.chars().filter(char::is_ascii_graphic).take(MAX_RELEASE).collect()
}

fn name(node: &NodeStatus) -> String {
    format!("{} in {}", short(&node.id), node.site)
}

impl Admin {
    /// The findings on the upgrade, and what is left of it while it goes on.
    pub(super) async fn upgrade(&self, status: &Status) -> (Vec<Finding>, Backlog) {
        let (own, format) = (self.installed().await, Format(status.format));
        let installed = status.nodes.iter().filter(|node| node.up).filter_map(|node| {
            let id: NodeId = node.id.parse().ok()?;
            Some((node, if id == self.cluster.id() { own.clone() } else { self.cluster.program_installed_on(id) }?))
        });
        let (waiting, unusable): (Vec<_>, Vec<_>) = installed.partition(|(_, program)| program.reads(format));
        let turn = self.cluster.turn_to_restart();
        let stopped = turn.as_ref().and_then(|turn| self.stopped_by(turn, status));
        let can_begin = status.safety == Safety::Safe && format >= Format::RELEASE_0_6;
        let goes_on = stopped.is_none() && (turn.is_some() || can_begin);
        let mut left = BTreeSet::from_iter(waiting.iter().map(|(node, _)| node.id.clone()));
        left.extend(turn.as_ref().map(|turn| turn.node.to_string()));
        let left = if goes_on { left.len() } else { 0 };

        let is_held_up = !goes_on && turn.is_none() && !waiting.is_empty();
        let mut findings =
            Vec::from_iter(stopped.into_iter().chain(is_held_up.then(|| held_up(waiting.len(), format))));
        findings.extend(of_unusable(&unusable, format));
        let title = Work::RESTARTS.into();
        (findings, Backlog { title, amount: left as u64, in_words: counted(left, "node"), ..Backlog::default() })
    }

    fn stopped_by(&self, turn: &Turn, status: &Status) -> Option<Finding> {
        let (id, from) = (turn.node.to_string(), printable(&turn.from));
        let node = status.nodes.iter().find(|node| node.id == id);
        let state = match node.filter(|node| node.up) {
            None => "has not come back".into(),
            Some(node) if node.release.as_ref() == Some(&turn.from) => format!("runs {from} again"),
            Some(_) => "is not well yet".into(),
        };
        let who = node.map_or(short(&id).into(), name);
        (self.cluster.now().since(turn.since) > self.cluster.tuning().well_after * STUCK_AFTER).then(|| Finding {
            name: format!("upgrade_stopped:{}", short(&id)),
            severity: Severity::Critical,
            problem: format!(
                "The upgrade has stopped, since node {who} restarted to leave release {from}, and {state}."
            ),
            advice: "Read its log: the new release may be at fault. The others go on once it is well on any newer \
                     release. To go on without it, run `cobble upgrade resume`."
                .into(),
        })
    }
}

fn held_up(nodes: usize, format: Format) -> Finding {
    let why = if format < Format::RELEASE_0_6 {
        "Nodes restart by themselves only from format 10 on."
    } else {
        "Each restarts by itself once the cluster can spare it."
    };
    Finding {
        name: "upgrade_waits".into(),
        severity: Severity::Warning,
        problem: format!("Another release is installed on {}, and does not run yet.", counted(nodes, "node")),
        advice: format!("{why} To be done sooner, run `systemctl restart cobble` on one node at a time."),
    }
}

fn of_unusable(nodes: &[(&NodeStatus, Program)], format: Format) -> Option<Finding> {
    let why = |program: &Program| match program.formats {
        None => "does not run there".into(),
        Some(_) => format!("is release {}, which cannot read format {format}", printable(&program.release)),
    };
    let (first, names) = (&nodes.first()?.1, listed(nodes.iter().map(|(node, _)| name(node))));
    Some(Finding {
        name: "program_unusable".into(),
        severity: Severity::Critical,
        problem: format!("{names} would not start again: the program that is installed {}.", why(first)),
        advice: "They stay on the release that they run until they stop. Install that one again, or the one after it, \
                 and let the cluster switch its format before you go further."
            .into(),
    })
}
