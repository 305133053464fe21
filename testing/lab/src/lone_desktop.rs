//! One old desktop of a cluster that somebody runs on separate machines.

use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::cluster::{Usage, ask};
use crate::desktop::{Counts, Desktop, Reading};
use crate::fault::{Fault, NodeFault};
use crate::load::{Micros, Plan};
use crate::report::LineMetrics;
use crate::sandbox::{Sandbox, sleep_until_next_second};

/// The page cache is emptied this long before the phases. The node is watched from then until as long after them.
const MARGIN: Duration = Duration::from_secs(5);
/// A node that takes longer would cost the next second its line.
const PATIENCE: Duration = Duration::from_millis(700);

#[derive(Debug, clap::Args)]
pub struct LoneDesktop {
    #[arg(long)]
    plan: PathBuf,
    /// Counting from 0.
    #[arg(long)]
    site: usize,
    /// Within its site, counting from 0.
    #[arg(long, default_value_t = 0)]
    number: usize,
    /// The node's admin port. With it, the report has the node's own counts too.
    #[arg(long, value_name = "ADDRESS:PORT")]
    admin: Option<SocketAddr>,
    /// A new folder, on which the disk is mounted. It goes, with all that it holds, when the command ends.
    #[arg(long)]
    disk: PathBuf,
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

/// What it prints every second.
#[derive(Serialize, Deserialize)]
pub struct Observation {
    /// Its site and number.
    pub node: (usize, usize),
    #[serde(flatten)]
    pub reading: Reading,
    pub usage: Usage,
    /// What its disk did in the second before, by kind of file.
    pub files: BTreeMap<String, Counts>,
    pub metrics: Option<LineMetrics>,
}

/// Whether the plan has killed a node by `time`. Outside the phases all nodes run.
fn is_dead(plan: &Plan, (site, number): (usize, usize), time: Micros) -> Result<bool> {
    let mut is_dead = false;
    for event in plan.scenario.events()?.iter().filter(|event| (event.at..plan.scenario.end()).contains(&time)) {
        if let Fault::Node(NodeFault::Kill { nodes }) = &event.fault {
            let (its_site, its_number) = plan.topology.nodes(nodes)?;
            is_dead |= its_site == site && its_number.is_none_or(|its_number| its_number == number);
        }
    }
    Ok(is_dead)
}

impl LoneDesktop {
    /// Returns whether the command succeeded. The plan is read again every second, so that its start can be set once the
    /// cluster is full and warm.
    pub fn run(&self) -> Result<bool> {
        let (sandbox, mut plan) = (Sandbox::new(&std::env::temp_dir(), false)?, Plan::read(&self.plan)?);
        fs::create_dir(&self.disk).with_context(|| format!("cannot make {}", self.disk.display()))?;
        let site = plan.topology.names.get(self.site).context("the plan has no such site")?;
        let desktop = Desktop::new(&sandbox, &plan.scenario, site, &self.disk)?;
        let (program, arguments) = self.command.split_first().context("name a command")?;
        let mut command = desktop.command(&sandbox, program.as_ref());
        command.args(arguments).stdout(std::io::stderr());
        let (node, mut child) = ((self.site, self.number), Some(sandbox.spawn(None, &mut command)?));
        let (mut emptied_for, mut usage) = (None, Usage::default());
        loop {
            plan = Plan::read(&self.plan).unwrap_or(plan);
            let time = plan.start.elapsed().map_or(Micros::MAX, |age| age.as_micros() as Micros);
            match (&mut child, is_dead(&plan, node, time)?) {
                (Some(running), false) => {
                    if let Some(status) = running.try_wait()? {
                        return Ok(status.success());
                    }
                    usage = Usage::of(running.id());
                }
                (Some(running), true) => {
                    running.kill()?;
                    running.wait()?;
                    child = None;
                }
                (None, false) => child = Some(sandbox.spawn(None, &mut command)?),
                (None, true) => {}
            }
            let (now, end) = (SystemTime::now(), plan.start + Duration::from_micros(plan.scenario.end()));
            desktop.set_slow((plan.start..end).contains(&now));
            let reading = desktop.read();
            let is_watched = now + MARGIN >= plan.start && now < end + MARGIN;
            let metrics = self.admin.filter(|_| is_watched).and_then(|admin| {
                let metrics = ask(TcpStream::connect_timeout(&admin, PATIENCE).ok()?, "/metrics/line", PATIENCE);
                Some(LineMetrics::from_metrics(&metrics.ok()?).with_cpu(usage.cpu))
            });
            let files = desktop.take_counts_by_file();
            println!("{}", serde_json::to_string(&Observation { node, reading, usage, files, metrics })?);
            let is_cold = plan.scenario.desktops.as_ref().is_some_and(|desktops| desktops.cold_page_cache);
            if is_cold && is_watched && now < plan.start && emptied_for.replace(plan.start) != Some(plan.start) {
                desktop.forget_bodies()?;
            }
            sleep_until_next_second()?;
        }
    }
}

#[test]
fn only_the_named_node_is_dead_and_only_until_the_phases_end() {
    let credentials = crate::load::Credentials { access_key_id: String::new(), secret_access_key: String::new() };
    let plan = Plan::new(crate::scenario::Scenario::named("stand-ins").unwrap(), credentials).unwrap();
    let dead = |node| [39, 40, 669, 670].map(|second| is_dead(&plan, node, second * crate::load::SECOND).unwrap());
    assert_eq!([(0, 1), (0, 0), (1, 1)].map(dead), [[false, true, true, false], [false; 4], [false; 4]]);
}
