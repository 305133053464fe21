//! An old desktop: one spinning disk for everything, and little memory, page cache included.
//!
//! Its disk is held to its pace only while the load runs, so that filling it and warming its caches take minutes.

mod arm;
mod files;
mod platter;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};

pub use self::arm::Drive;
use self::arm::Pace;
pub use self::platter::Counts;
use self::platter::Platter;
use crate::sandbox::Sandbox;
use crate::scenario::Scenario;

const COPIES: f64 = 3.0;
/// A desktop stores this many times its memory.
const STORED_OVER_MEMORY: f64 = 4.0;

/// A scenario's `[desktops]`: with it, every node runs on one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Desktops {
    pub drive: Drive,
    /// An even drive's reads, writes and flushes together, a second. Zero makes either drive as fast as the machine's.
    pub operations: f64,
    pub mb_per_s: f64,
    /// The share of a rotating drive's tracks over which its data is spread. A small disk partition is 0.01.
    pub spread: f64,
    /// Takes all but the indexes out of the page cache before the load. A small store would fit there whole, and a real
    /// one does not.
    pub cold_page_cache: bool,
    /// Instead of a quarter of what the shared keys take on a node.
    pub memory_mib: Option<u64>,
    pub disk_gb: u64,
    /// Instead of what this kernel gives a spinning disk. Debian 12 gives it 128.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_ahead_kb: Option<u32>,
    /// If any sites are named, only their disks are slow.
    pub only: Vec<String>,
    /// The other sites' nodes then have neither an emulated disk nor a limit on their memory.
    pub others_are_plain: bool,
}

impl Default for Desktops {
    fn default() -> Self {
        Self {
            drive: Drive::Even,
            operations: 150.0,
            mb_per_s: 120.0,
            spread: 1.0,
            cold_page_cache: false,
            memory_mib: None,
            disk_gb: 20,
            read_ahead_kb: None,
            only: Vec::new(),
            others_are_plain: false,
        }
    }
}

/// A disk's counts at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub at: SystemTime,
    #[serde(flatten)]
    pub counts: Counts,
    /// What the desktop has in its page cache.
    #[serde(default)]
    pub cached_bytes: u64,
}

pub struct Desktop {
    platter: Platter,
    pace: Option<Pace>,
    folder: PathBuf,
    /// The control group that limits its memory.
    group: PathBuf,
}

impl Desktop {
    /// Mounts its disk on `folder`.
    pub fn new(sandbox: &Sandbox, scenario: &Scenario, site: &str, folder: &Path) -> Result<Self> {
        let desktops = scenario.desktops.as_ref().context("the scenario has no [desktops]")?;
        let is_slow = desktops.only.is_empty() || desktops.only.iter().any(|only| only == site);
        let Desktops { drive, operations, mb_per_s, spread, .. } = *desktops;
        let pace = Pace { drive, operations, bytes: mb_per_s * 1e6, spread };
        let stored = f64::from(scenario.load.shared_keys) * scenario.load.mean_bytes * COPIES / scenario.nodes as f64;
        let memory = desktops.memory_mib.map_or((stored / STORED_OVER_MEMORY) as u64, |mib| mib << 20);
        let platter = Platter::mount(sandbox, folder, desktops.disk_gb * 1_000_000_000, desktops.read_ahead_kb)?;
        let (group, is_first_version) =
            control_group("memory", &folder.file_name().unwrap_or_default().to_string_lossy())?;
        sandbox.remove_afterwards(&group)?;
        fs::create_dir(&group).context("limiting memory needs a control group")?;
        fs::write(
            group.join(if is_first_version { "memory.limit_in_bytes" } else { "memory.max" }),
            memory.to_string(),
        )?;
        Ok(Self { platter, pace: (is_slow && pace.operations > 0.0).then_some(pace), folder: folder.into(), group })
    }

    /// A command that runs within its memory from its first instruction.
    pub fn command(&self, sandbox: &Sandbox, program: &Path) -> Command {
        let mut command = sandbox.command("sh");
        command.args(["-ec", r#"echo 0 > "$0/cgroup.procs"; exec "$@""#]).arg(&self.group).arg(program);
        command
    }

    pub fn set_slow(&self, slow: bool) {
        self.platter.hold_to(self.pace.filter(|_| slow));
    }

    pub fn read(&self) -> Reading {
        let (at, counts) = (SystemTime::now(), self.platter.counts());
        let memory = fs::read_to_string(self.group.join("memory.stat")).unwrap_or_default();
        let cached = |line: &str| line.strip_prefix("cache ").or(line.strip_prefix("file "))?.parse().ok();
        Reading { at, counts, cached_bytes: memory.lines().find_map(cached).unwrap_or(0) }
    }

    /// What its disk has done since the last call, by kind of file.
    pub fn take_counts_by_file(&self) -> BTreeMap<String, Counts> {
        self.platter.take_counts_by_file()
    }

    /// Takes every file out of the page cache that is in no folder named `index`.
    pub fn forget_bodies(&self) -> Result<()> {
        self.forget(|path| !path.parent().is_some_and(|folder| folder.ends_with("index")))
    }

    /// Empties the page cache. What another process has put there does not count toward the desktop's memory.
    pub fn forget_all(&self) -> Result<()> {
        self.forget(|_| true)
    }

    fn forget(&self, is_wanted: impl Fn(&Path) -> bool) -> Result<()> {
        for file in files::files_in(&self.folder).iter().filter(|path| is_wanted(path)).flat_map(File::open) {
            // Dirty pages would stay.
            file.sync_data()?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }
}

/// The path for a control group of this process's own, and whether it is of the kernel's first version.
pub fn control_group(controller: &str, name: &str) -> Result<(PathBuf, bool)> {
    let (ours, root) = (fs::read_to_string("/proc/self/cgroup")?, Path::new("/sys/fs/cgroup"));
    let first_version = ours.lines().find_map(|line| Some(line.split_once(&format!(":{controller}:/"))?.1));
    let parent = first_version.map_or(root.into(), |ours| root.join(controller).join(ours));
    Ok((parent.join(format!("cobble-lab-{}-{name}", std::process::id())), first_version.is_some()))
}
