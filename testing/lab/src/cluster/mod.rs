//! A cluster of real processes, formed and changed with the commands that an operator would type.

mod disk;
mod node;
mod replicas;

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;
use parking_lot::RwLock;
use rayon::prelude::*;
use serde::Deserialize;

pub use self::node::{Node, Usage, ask};
pub use self::replicas::{Convergence, Holdings};
use crate::desktop::{Desktop, Reading};
use crate::fault::{Fault, NodeFault};
use crate::load::{Credentials, Rota, Workload};
use crate::rig::Rig;
use crate::scenario::Scenario;
use crate::wan::Limit;

/// Only a hang should run into this, even with 1,000 nodes or on two busy cores.
const PATIENCE: Duration = Duration::from_secs(300);
const COMMANDS_AT_ONCE: usize = 128;
const NODE_GB: f64 = 100.0;
const POLL: Duration = Duration::from_millis(100);

/// What the nodes run.
#[derive(Clone, Debug)]
pub enum Store {
    /// A `cobble` binary, of any commit.
    Cobble(PathBuf),
    /// A script that runs another store. See `--store`.
    Other(PathBuf),
}

/// The part of `cobble status --json` that the lab reads.
#[derive(Deserialize)]
pub struct Status {
    pub node_id: String,
    pub moving_partitions: u64,
    pub recovering_partitions: u64,
    pub nodes: Vec<serde::de::IgnoredAny>,
}

/// Polls until `check` finds something. An error is only final once patience has run out.
pub fn wait_for<T>(what: &str, mut check: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let start = Instant::now();
    loop {
        match check() {
            Ok(Some(found)) => return Ok(found),
            Ok(None) if start.elapsed() > PATIENCE => bail!("gave up waiting for {what}"),
            Err(error) if start.elapsed() > PATIENCE => {
                return Err(error.context(format!("gave up waiting for {what}")));
            }
            _ => std::thread::sleep(POLL),
        }
    }
}

/// For commands that spend most of their time waiting for a node, of which far more run at once than there are cores.
fn waiting_threads(commands: usize) -> Result<rayon::ThreadPool> {
    Ok(rayon::ThreadPoolBuilder::new().num_threads(commands.min(COMMANDS_AT_ONCE)).build()?)
}

pub struct Cluster<'a> {
    pub rig: &'a Rig,
    store: Store,
    scenario: Scenario,
    /// Of a node in each site, in GB. They give each site its share of the space, however its nodes were rounded.
    capacities: Vec<f64>,
    nodes: RwLock<Vec<Arc<Node>>>,
    has_slow_disks: AtomicBool,
}

impl<'a> Cluster<'a> {
    /// Starts the scenario's nodes, and returns once all of them serve, with an access key.
    pub fn start(rig: &'a Rig, store: Store, scenario: &Scenario) -> Result<(Self, Credentials)> {
        let sites = rig.topology.deal(scenario.nodes);
        let capacity = |(site, size): (usize, &f64)| match scenario.links.limit {
            Limit::Homes => NODE_GB * size * sites.len() as f64 / sites.iter().filter(|&&it| it == site).count() as f64,
            _ => NODE_GB,
        };
        let capacities = rig.topology.sizes.iter().enumerate().map(capacity).collect();
        let cluster = Self {
            rig,
            store,
            scenario: scenario.clone(),
            capacities,
            nodes: RwLock::default(),
            has_slow_disks: false.into(),
        };
        let sample = scenario.sample.iter().map(|_| &0);
        let nodes = sites.iter().chain(sample).map(|&site| cluster.new_node(site)).collect::<Result<Vec<_>>>()?;
        cluster.prepare_for_faults(scenario)?;
        let key = match &cluster.store {
            Store::Cobble(_) => {
                cluster.found(&nodes[0], scenario.partitions)?;
                cluster.join(&nodes[1..])?;
                cluster.inflict(&NodeFault::Apply)?;
                cluster.wait_until_healthy()?;
                cluster.cobble(&nodes[0], &["key", "create", "lab", "--json"])?
            }
            Store::Other(script) => {
                nodes.iter().try_for_each(|node| cluster.serve(node))?;
                let described: Vec<_> = nodes.iter().map(|node| cluster.describe(node).join(" ")).collect();
                let key = rig.output(0, rig.sandbox.command(script).arg("form").args(described))?;
                cluster.wait_until_healthy()?;
                key
            }
        };
        Ok((cluster, serde_json::from_str(&key).context("the new access key is not the JSON expected")?))
    }

    /// A member with a quota for each bucket, if the load asks for quotas. Other stores keep their one key.
    pub fn owners(&self, load: &Workload) -> Result<Vec<Credentials>> {
        let (Store::Cobble(_), Some(quota)) = (&self.store, &load.quota) else { return Ok(Vec::new()) };
        let nodes = self.nodes();
        let create =
            |bucket: u32| self.member(&nodes[bucket as usize % nodes.len()], &format!("member-{bucket}"), quota);
        waiting_threads(load.buckets as usize)?
            .install(|| (0..load.buckets).into_par_iter().with_max_len(1).map(create).collect())
    }

    pub fn member(&self, through: &Node, name: &str, quota: &str) -> Result<Credentials> {
        let key: Credentials = serde_json::from_str(&self.cobble(through, &["key", "create", name, "--json"])?)?;
        self.cobble(through, &["key", "quota", &key.access_key_id, "--size", quota]).map(|_| key)
    }

    pub fn nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.read().clone()
    }

    /// The nodes that `lyon` or `lyon/2` stands for.
    pub fn named(&self, name: &str) -> Result<Vec<Arc<Node>>> {
        let (site, number) = self.rig.topology.nodes(name)?;
        let mut nodes = self.nodes();
        nodes.retain(|node| node.site == site && number.is_none_or(|number| number == node.number));
        ensure!(!nodes.is_empty(), "there is no node {name}");
        Ok(nodes)
    }

    pub fn endpoints(&self, site: usize) -> Vec<SocketAddr> {
        self.nodes.read().iter().filter(|node| node.site == site).map(|node| node.s3()).collect()
    }

    /// Holds the old desktops' disks to their pace, or lets them go.
    pub fn set_disks_slow(&self, slow: bool) {
        self.has_slow_disks.store(slow, Relaxed);
        self.nodes.read().iter().flat_map(|node| &node.desktop).for_each(|desktop| desktop.set_slow(slow));
    }

    /// Takes all but the indexes out of the page cache, if the scenario asks for that.
    pub fn forget_bodies(&self) -> Result<()> {
        let is_cold = self.scenario.desktops.as_ref().is_some_and(|desktops| desktops.cold_page_cache);
        self.nodes().iter().filter(|_| is_cold).flat_map(|node| &node.desktop).try_for_each(Desktop::forget_bodies)
    }

    /// What the load needs to take a node's requests elsewhere.
    pub fn rota(&self) -> Rota {
        let network = |site| self.rig.wan.as_ref().map(|wan| wan.network(site).path().into());
        let sites = (0..self.rig.topology.sites()).map(|site| (network(site), self.endpoints(site)));
        Rota { resting: self.rig.sandbox.scratch().join("resting"), sites: sites.collect() }
    }

    /// As an operator would behind a load balancer: it gets no new request from before its stop until it is healthy.
    pub fn restart_gently(&self, node: &Node) -> Result<()> {
        self.rota().without(node.s3(), || {
            node.stop(Signal::SIGTERM)?;
            self.serve(node)?;
            self.wait_while_alive(&format!("{} to be healthy", node.name), || node.is_healthy(self.rig))
        })
    }

    pub fn read_disks(&self) -> Vec<Reading> {
        self.nodes.read().iter().flat_map(|node| &node.desktop).map(Desktop::read).collect()
    }

    /// Runs a `cobble` command on a node, and returns what it printed.
    pub fn cobble(&self, node: &Node, arguments: &[&str]) -> Result<String> {
        let Store::Cobble(binary) = &self.store else { bail!("`{}` works only with Cobble", arguments.join(" ")) };
        self.rig.output(node.site, self.rig.sandbox.command(binary).args(arguments).arg("--dir").arg(node.dir()))
    }

    pub fn status(&self, node: &Node) -> Result<Status> {
        Ok(serde_json::from_str(&self.cobble(node, &["status", "--json"])?)?)
    }

    pub fn inflict(&self, fault: &NodeFault) -> Result<()> {
        let each =
            |nodes: &str, act: &dyn Fn(&Node) -> Result<()>| self.named(nodes)?.iter().try_for_each(|node| act(node));
        let while_stopped = |nodes: &str, signal: Signal, act: &dyn Fn(&Node) -> Result<()>| {
            each(nodes, &|node| node.stop(signal))?;
            each(nodes, act)?;
            each(nodes, &|node| self.serve(node))
        };
        match fault {
            NodeFault::Kill { nodes } => each(nodes, &|node| node.stop(Signal::SIGKILL)),
            NodeFault::Start { nodes } => each(nodes, &|node| self.serve(node)),
            NodeFault::Restart { nodes } => while_stopped(nodes, Signal::SIGTERM, &|_| Ok(())),
            NodeFault::RestartInTurn => self.nodes().iter().try_for_each(|node| self.restart_gently(node)),
            NodeFault::Pause { nodes } => each(nodes, &|node| node.signal(Signal::SIGSTOP)),
            NodeFault::Resume { nodes } => each(nodes, &|node| node.signal(Signal::SIGCONT)),
            NodeFault::Wipe { nodes } => while_stopped(nodes, Signal::SIGKILL, &Node::wipe),
            NodeFault::Snapshot { nodes } => each(nodes, &|node| {
                node.signal(Signal::SIGSTOP)?;
                // A thread that is in a system call finishes it first.
                std::thread::sleep(POLL);
                node.take_snapshot().and(node.signal(Signal::SIGCONT))
            }),
            NodeFault::Restore { nodes } => while_stopped(nodes, Signal::SIGKILL, &Node::restore_snapshot),
            NodeFault::SlowDisk { nodes, operations } => each(nodes, &|node| node.cap_disk(self.rig, *operations)),
            NodeFault::FillDisk { nodes } => each(nodes, &Node::fill_disk),
            NodeFault::MendDisk { nodes } => each(nodes, &|node| node.mend_disk(self.rig)),
            NodeFault::Corrupt { nodes, files } => each(nodes, &|node| node.corrupt(*files)),
            NodeFault::ShiftClock { nodes, seconds } => each(nodes, &|node| node.shift_clock(*seconds)),
            NodeFault::Add { site, count } => {
                let site = self.rig.topology.site(site)?;
                self.join(&(0..*count).map(|_| self.new_node(site)).collect::<Result<Vec<_>>>()?)
            }
            NodeFault::Remove { nodes } => each(nodes, &|node| self.stage(&self.nodes()[0], "remove", node)),
            NodeFault::TakeBack { nodes } => each(nodes, &|node| self.stage(&self.nodes()[0], "restore", node)),
            NodeFault::Resize { nodes, capacity } => {
                while_stopped(nodes, Signal::SIGTERM, &|node| node.set_capacity(capacity))
            }
            NodeFault::Resign { rivals } => self.resign(rivals),
            NodeFault::Apply => self.cobble(&self.nodes()[0], &["layout", "apply", "--yes"]).map(drop),
        }
    }

    fn stage(&self, through: &Node, wish: &str, node: &Node) -> Result<()> {
        self.cobble(through, &["layout", wish, &self.status(node)?.node_id]).map(drop)
    }

    fn resign(&self, rivals: &[String]) -> Result<()> {
        let rivals = rivals.iter().map(|name| self.named(name)).collect::<Result<Vec<_>>>()?.concat();
        let resign = |node: &Arc<Node>| {
            // A node that is cut off cannot spread its wish, but keeps it.
            let _ = self.stage(node, "remove", node);
            self.cobble(node, &["layout", "apply", "--yes"]).map(drop)
        };
        rivals.par_iter().map(resign).reduce_with(Result::or).context("`resign` needs a node")?
    }

    /// Ends every fault that is still in force, but leaves clocks shifted.
    pub fn mend(&self) -> Result<()> {
        if let Some(wan) = &self.rig.wan {
            wan.restore();
        }
        for node in self.nodes() {
            node.ensure_alive()?;
            node.mend_disk(self.rig)?;
            self.serve(&node)?;
            node.signal(Signal::SIGCONT)?;
        }
        self.wait_until_healthy()
    }

    fn new_node(&self, site: usize) -> Result<Arc<Node>> {
        let mut node = Node::new(self.rig, site, self.endpoints(site).len());
        std::fs::create_dir(&node.disk)?;
        if self.scenario.desktops.is_some() {
            let site = &self.rig.topology.names[site];
            let desktop = node.desktop.insert(Desktop::new(&self.rig.sandbox, &self.scenario, site, &node.disk)?);
            desktop.set_slow(self.has_slow_disks.load(Relaxed));
        }
        let node = Arc::new(node);
        self.nodes.write().push(node.clone());
        Ok(node)
    }

    /// Some faults need a node to have been started in a special way.
    fn prepare_for_faults(&self, scenario: &Scenario) -> Result<()> {
        for event in scenario.events()? {
            match event.fault {
                Fault::Node(NodeFault::SlowDisk { nodes, .. } | NodeFault::FillDisk { nodes }) => {
                    self.named(&nodes)?.iter().try_for_each(|node| node.mount_own_disk(self.rig))?;
                }
                Fault::Node(NodeFault::ShiftClock { nodes, .. }) => {
                    self.named(&nodes)?.iter().try_for_each(|node| node.shift_clock(0))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// SITE, ADDRESS, PORT and FOLDER, as another store's script gets them.
    fn describe(&self, node: &Node) -> [String; 4] {
        let (site, folder) = (self.rig.topology.names[node.site].clone(), node.dir().display().to_string());
        [site, node.listen.ip().to_string(), node.listen.port().to_string(), folder]
    }

    fn serve(&self, node: &Node) -> Result<()> {
        let (Store::Cobble(program) | Store::Other(program)) = &self.store;
        let mut serve: Command = match &node.desktop {
            Some(desktop) => desktop.command(&self.rig.sandbox, program),
            None => self.rig.sandbox.command(program),
        };
        match self.store {
            Store::Cobble(_) => serve.args(["serve", "--dir"]).arg(node.dir()),
            Store::Other(_) => serve.arg("serve").args(self.describe(node)),
        };
        node.use_own_clock(&mut serve)?;
        node.start(self.rig, serve)
    }

    fn init(&self, node: &Node, more: &[&str]) -> Result<()> {
        let (site, listen, s3, admin) = (&self.rig.topology.names[node.site], node.listen, node.s3(), node.admin());
        let is_sample = self.nodes.read().get(self.scenario.nodes).is_some_and(|it| it.name == node.name);
        let share = self.scenario.sample.as_ref().filter(|_| is_sample).map_or(1.0, |it| it.size);
        let size = (self.capacities[node.site] * share).round();
        let init = format!("init --zone {site} --capacity {size}GB --listen {listen} --s3 {s3} --admin {admin}");
        self.cobble(node, &init.split(' ').chain(more.iter().copied()).collect::<Vec<_>>())?;
        let mut settings = std::fs::File::options().append(true).open(node.dir().join("cobble.toml"))?;
        writeln!(settings, "\n{}", self.scenario.settings)?;
        if !self.scenario.tuning.is_empty() {
            writeln!(settings, "[tuning]\n{}", self.scenario.tuning)?;
        }
        Ok(())
    }

    fn found(&self, founder: &Node, partitions: Option<u16>) -> Result<()> {
        let partitions = partitions.map(|count| format!("--partitions={count}"));
        self.init(founder, partitions.as_deref().as_slice())?;
        self.serve(founder)?;
        self.wait_while_alive("the first node to answer", || self.status(founder).is_ok())
    }

    fn join(&self, newcomers: &[Arc<Node>]) -> Result<()> {
        let nodes = self.nodes();
        let token = self.cobble(&nodes[0], &["invite", "--uses", &newcomers.len().max(1).to_string()])?;
        newcomers.par_iter().try_for_each(|node| self.init(node, &["--join", token.trim()]))?;
        newcomers.iter().try_for_each(|node| self.serve(node))?;
        self.wait_while_alive("every node to join", || {
            self.status(&nodes[0]).is_ok_and(|status| status.nodes.len() >= nodes.len())
        })
    }

    fn wait_until_healthy(&self) -> Result<()> {
        let mut waiting = self.nodes();
        self.wait_while_alive("every node to be healthy", || {
            waiting.retain(|node| !node.is_healthy(self.rig));
            waiting.is_empty()
        })
    }

    /// Gives up at once if a node ends by itself.
    fn wait_while_alive(&self, what: &str, mut done: impl FnMut() -> bool) -> Result<()> {
        wait_for(what, || {
            let alive = self.nodes().iter().try_for_each(|node| node.ensure_alive());
            Ok((alive.is_err() || done()).then_some(alive))
        })?
    }
}
