//! Restarting into a release that has been installed on the node's own machine, one node at a time.
//!
//! Invariant: a node restarts by itself only while it has the cluster's one **turn**, and the cluster can spare it. It
//! keeps the turn until it has been well on the new release for a while. The turn never runs out, so a release that
//! breaks one node breaks no second. `testing/proofs/src/restart_turns.rs` is the model.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    Date, Format, NodeId, Site,
    mutation::rule,
    record,
    safety::{Seen, assess},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{Cluster, Result};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const TURN_NAME: &[u8] = b"upgrade/turn";

record!(const TURN: Option<Turn> = "turn to restart");
record!(const INSTALLED: Option<Program> = "program that is installed");

/// A program that lies in the place of the running one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub release: String,
    /// The oldest and the newest that it reads, or `None` if it does not run on that machine.
    pub formats: Option<(Format, Format)>,
}

impl Program {
    pub fn reads(&self, format: Format) -> bool {
        self.formats.is_some_and(|(oldest, newest)| (oldest..=newest).contains(&format))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    pub node: NodeId,
    /// The release that it ran when it took the turn.
    pub from: String,
    pub since: Date,
    /// Drawn by that process, which alone may give the turn back without having restarted.
    run: u64,
}

/// What a node knows of its machine and of the other nodes.
pub trait Installation: Sync {
    fn running(&self) -> &str;

    /// `None` unless it is of another release.
    fn installed(&self) -> impl Future<Output = Option<Program>> + Send;

    /// Surveys the other nodes, and asks [`Cluster::can_spare_this_node`].
    fn can_be_spared(&self) -> impl Future<Output = bool> + Send;
}

fn installed_on(node: NodeId) -> Vec<u8> {
    [b"upgrade/installed/", &node.0[..]].concat()
}

fn turn_in(register: Option<&Bytes>) -> Option<Turn> {
    TURN.decode(register?).ok()?
}

impl Cluster {
    /// Resolves when this node is to restart into the installed program. Meanwhile it ends any turn that it has finished.
    pub async fn until_turn_to_restart(self: &Arc<Self>, machine: &impl Installation) -> Program {
        let (run, mut well_since) = (self.random(), None);
        loop {
            sleep(LOOK_EVERY).await;
            let installed = machine.installed().await;
            let usable = installed.clone().filter(|it| it.reads(self.format()) || !rule("upgrade_skips_no_release"));
            // Such a node serves nothing, and cannot reach the register.
            let is_outside = self.format_mismatch().is_some() || self.layout().is_none();
            if let Some(program) = usable.clone().filter(|_| is_outside) {
                return program;
            }
            if self.format() < Format::RELEASE_0_6 {
                continue;
            }
            self.announce_installed(&installed);
            let turn = self.turn_to_restart();
            let own = turn.as_ref().filter(|turn| turn.node == self.id());
            let is_well = (own.is_some() || usable.is_some()) && self.is_well();
            well_since = is_well.then(|| well_since.unwrap_or_else(Instant::now));
            if let Some(turn) = own {
                let is_new = turn.from != machine.running() || !rule("node_that_went_back_keeps_its_turn");
                let is_proven = well_since.is_some_and(|since| since.elapsed() >= self.tuning().well_after)
                    || !rule("turn_lasts_until_the_node_is_well");
                if turn.run == run || is_new && is_proven {
                    let _ = self.end_turn(|held| held == turn).await;
                    continue;
                }
            }
            // The holder need not be well, since the program may be its cure. Of the others, about one tries each second.
            let is_free = turn.is_none() || !rule("one_node_restarts_at_a_time");
            let may_try = || own.is_some() || is_free && is_well && self.random().is_multiple_of(self.waiting());
            if let Some(program) = usable.filter(|_| may_try())
                && machine.can_be_spared().await
                && self.take_turn(machine.running(), run).await
                // Another node may have had a whole turn since the first survey.
                && machine.can_be_spared().await
            {
                let releases = format!("{} from {}", program.release, machine.running());
                self.note_act("restart into release", releases, "it is installed, and this node has the turn");
                return program;
            }
        }
    }

    /// Whether, without this node, every partition keeps its quorum and every block a copy.
    pub fn can_spare_this_node(&self, mut nodes: BTreeMap<NodeId, Seen>) -> bool {
        // In a site of its own, the verdict on that site is the verdict on the node.
        let alone = Site::from("");
        nodes.entry(self.id()).and_modify(|node| node.site = alone.clone());
        let is_needed = self.layout().is_some_and(|layout| {
            assess(&layout, &self.counted_sites(&layout), &self.proposed_grantors(&layout), &nodes)
                .needed
                .contains(&alone)
        });
        !is_needed || !rule("indispensable_node_does_not_restart")
    }

    /// By this node's copy of the register.
    pub fn turn_to_restart(&self) -> Option<Turn> {
        turn_in(self.gossip.get(TURN_NAME).as_ref())
    }

    /// What that node has last said is waiting on its machine.
    pub fn program_installed_on(&self, node: NodeId) -> Option<Program> {
        INSTALLED.decode(&self.gossip.get(&installed_on(node))?).ok()?
    }

    /// An operator's order to go on without the node that has the turn. Returns that node.
    pub async fn resume_restarts(self: &Arc<Self>) -> Result<Option<NodeId>> {
        let Some(stuck) = turn_in(self.lookup(TURN_NAME).await?.as_ref()) else { return Ok(None) };
        self.end_turn(|held| *held == stuck).await.map(|()| Some(stuck.node))
    }

    fn is_well(&self) -> bool {
        self.is_ready() && self.is_caught_up() && self.not_counting().is_empty() && !self.problems().store_fails
    }

    /// The nodes that want a turn, this one among them.
    fn waiting(&self) -> u64 {
        let waits = |node| self.is_up(node) && self.program_installed_on(node).is_some();
        self.nodes().iter().filter(|node| waits(node.id)).count().max(1) as u64
    }

    fn announce_installed(self: &Arc<Self>, installed: &Option<Program>) {
        if self.program_installed_on(self.id()) != *installed {
            let name = installed_on(self.id());
            self.publish_soon(&name, self.gossip.version(&name).saturating_add(1), INSTALLED.encode(installed));
        }
    }

    /// A turn that this node has already stays as it is.
    async fn take_turn(self: &Arc<Self>, running: &str, run: u64) -> bool {
        let own = TURN.encode(&Some(Turn { node: self.id(), from: running.into(), since: self.now(), run }));
        let is_free = |held: Option<&Bytes>| turn_in(held).is_none() || !rule("one_node_restarts_at_a_time");
        let in_force = self.change(TURN_NAME, |held| is_free(held).then(|| own.clone())).await;
        in_force.is_ok_and(|value| turn_in(value.as_ref()).is_some_and(|turn| turn.node == self.id()))
    }

    async fn end_turn(self: &Arc<Self>, is_over: impl Fn(&Turn) -> bool + Send + Sync) -> Result<()> {
        let end = |held: Option<&Bytes>| turn_in(held).filter(&is_over).map(|_| TURN.encode(&None));
        self.change(TURN_NAME, end).await.map(drop)
    }
}
