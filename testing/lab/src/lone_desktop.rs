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
use crate::load::Plan;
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
        let mut child = sandbox.spawn(None, command.args(arguments).stdout(std::io::stderr()))?;
        let mut emptied_for = None;
        loop {
            if let Some(status) = child.try_wait()? {
                return Ok(status.success());
            }
            plan = Plan::read(&self.plan).unwrap_or(plan);
            let (now, end) = (SystemTime::now(), plan.start + Duration::from_micros(plan.scenario.end()));
            desktop.set_slow((plan.start..end).contains(&now));
            let (reading, usage) = (desktop.read(), Usage::of(child.id()));
            let is_watched = now + MARGIN >= plan.start && now < end + MARGIN;
            let metrics = self.admin.filter(|_| is_watched).and_then(|admin| {
                let metrics = ask(TcpStream::connect_timeout(&admin, PATIENCE).ok()?, "/metrics/line", PATIENCE);
                Some(LineMetrics::from_metrics(&metrics.ok()?).with_cpu(usage.cpu))
            });
            let (node, files) = ((self.site, self.number), desktop.take_counts_by_file());
            println!("{}", serde_json::to_string(&Observation { node, reading, usage, files, metrics })?);
            let is_cold = plan.scenario.desktops.as_ref().is_some_and(|desktops| desktops.cold_page_cache);
            if is_cold && is_watched && now < plan.start && emptied_for.replace(plan.start) != Some(plan.start) {
                desktop.forget_bodies()?;
            }
            sleep_until_next_second()?;
        }
    }
}
