//! Machines on which a new release has been installed, and whose nodes restart into it by themselves.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use cobble_cluster::{Cluster, Installation, Program};
use cobble_model::{Format, NodeId};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing::info;

use crate::{Failure, World};

const OLD: &str = "old";
const NEW: &str = "new";
const GLANCE: Duration = Duration::from_millis(200);

pub struct Upgrades {
    world: World,
    /// The new release, on each machine that has it.
    installed: Mutex<BTreeMap<NodeId, Program>>,
    /// Each node's process when the release was installed. Any later one runs that release.
    old: Mutex<BTreeMap<NodeId, Weak<Cluster>>>,
    restarts: Mutex<Vec<(NodeId, Instant)>>,
}

struct Machine {
    world: World,
    cluster: Arc<Cluster>,
    running: &'static str,
    installed: Option<Program>,
}

impl Installation for Machine {
    fn running(&self) -> &str {
        self.running
    }

    async fn installed(&self) -> Option<Program> {
        self.installed.clone()
    }

    async fn can_be_spared(&self) -> bool {
        let mut nodes = self.world.survey();
        nodes.iter_mut().for_each(|(&node, seen)| seen.up &= self.cluster.is_up(node));
        self.cluster.can_spare_this_node(nodes)
    }
}

impl Upgrades {
    /// Installs a release that reads these formats on every running node's machine.
    pub fn install(world: &World, formats: (Format, Format)) -> Self {
        let nodes = Vec::from_iter(world.nodes().into_iter().filter(|&node| world.is_running(node)));
        let program = Program { release: NEW.into(), formats: Some(formats) };
        Self {
            installed: Mutex::new(nodes.iter().map(|&node| (node, program.clone())).collect()),
            old: Mutex::new(nodes.iter().map(|&node| (node, Arc::downgrade(&world.cluster(node)))).collect()),
            restarts: Mutex::default(),
            world: world.clone(),
        }
    }

    /// Installs the old release again, which the node runs from its next start on.
    pub fn put_back(&self, node: NodeId) {
        self.installed.lock().remove(&node);
    }

    /// The nodes that have restarted by themselves, in order.
    pub fn restarted(&self) -> Vec<NodeId> {
        self.restarts.lock().iter().map(|&(node, _)| node).collect()
    }

    /// Whether no node runs the old release or has the turn.
    pub fn is_done(&self) -> bool {
        let is_done = |node| !self.is_first_process(node) && self.world.cluster(node).turn_to_restart().is_none();
        let nodes = Vec::from_iter(self.old.lock().keys().copied());
        nodes.into_iter().all(|node| !self.world.is_running(node) || is_done(node))
    }

    /// Lets the nodes act until `is_over`.
    ///
    /// # Panics
    /// If one restarts before the one before it can have been well for long enough.
    pub async fn run_until(&self, is_over: impl Fn() -> bool) {
        let nodes = Vec::from_iter(self.old.lock().keys().copied());
        join_all(nodes.into_iter().map(|node| self.run_on(node, &is_over))).await;
    }

    fn is_first_process(&self, node: NodeId) -> bool {
        self.old.lock()[&node].as_ptr() == Arc::as_ptr(&self.world.cluster(node))
    }

    async fn run_on(&self, node: NodeId, is_over: &impl Fn() -> bool) {
        while !is_over() {
            sleep(GLANCE).await;
            if !self.world.is_running(node) {
                continue;
            }
            let (world, program) = (self.world.clone(), self.installed.lock().get(&node).cloned());
            let (running, installed) =
                if program.is_none() || self.is_first_process(node) { (OLD, program) } else { (NEW, None) };
            let (_going_on, is_dropped) = tokio::sync::oneshot::channel::<()>();
            let turn = self.world.on(node, move |cluster| async move {
                let machine = Machine { world, cluster: cluster.clone(), running, installed };
                tokio::select! {
                    biased;
                    _ = is_dropped => Err(Failure::Down),
                    _ = cluster.until_turn_to_restart(&machine) => Ok(()),
                }
            });
            let end = async {
                while !is_over() {
                    sleep(GLANCE).await;
                }
            };
            if tokio::select! { biased; () = end => false, turn = turn => turn.is_ok() } {
                self.restart(node).await;
            }
        }
    }

    async fn restart(&self, node: NodeId) {
        info!("{node:?} restarts into the new release");
        if let Some(&(before, at)) = self.restarts.lock().last() {
            let is_in_turn = at.elapsed() >= self.world.setup().tuning.well_after;
            assert!(is_in_turn, "{node:?} restarted only {:?} after {before:?}", at.elapsed());
        }
        self.restarts.lock().push((node, Instant::now()));
        self.world.restart(node).await;
    }
}
