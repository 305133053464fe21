//! Every figure that Cobble is held to, each beside its bar.
//!
//! A group of figures is one function that takes a [`Bench`] and returns [`Figure`]s, from a cluster of its own. Groups
//! that need the machine's cores run alone. The rest mostly wait for their links, so a few run side by side.

mod batch_delete;
mod blocks;
mod catch_up;
mod desktops;
mod emptied_bucket;
mod figure;
mod full_desktop;
mod full_node;
mod hostile;
pub(crate) mod import;
mod large_bucket;
mod lines;
mod loads;
mod moves;
mod operations;
mod overload;

use std::time::Instant;

use anyhow::{Result, anyhow};
use clap::ValueEnum;
use parking_lot::Mutex;

pub use self::catch_up::Point;
use self::figure::Measured;
pub use self::figure::{Figure, Results};
use self::full_node::{DISK_PER_OBJECT, FULL_OBJECTS};
use crate::report::{Report, machine};
use crate::run::Lab;
use crate::scenario::{Choice, Scenario};

/// The cores for which the defaults are the whole peak on 120 nodes.
const FULL_CORES: usize = 32;
const FULL_NODES: usize = 120;
/// What a site misses in six hours.
const FULL_CHANGES: u64 = 40_000_000;
/// Of the scratch folder, with room for the stores to compact.
const DISK_PER_CHANGE: u64 = 1_000;
const MEMORY_PER_NODE: u64 = 100 << 20;
/// For each of the groups that run side by side.
const CORES_PER_LIGHT_GROUP: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Group {
    /// Waits, refusals, CPU and memory under the peak.
    Peak,
    /// The share of the peak that is carried with each site behind its one line, on both maps.
    Lines,
    /// The same, where most of a site's requests go to its own buckets.
    Homes,
    /// One thin line that is offered too much.
    Surge,
    /// WAN bytes besides bodies.
    Overhead,
    /// Small requests while nodes are added.
    Grow,
    /// Idle traffic, and a light load, on 1,000 nodes.
    Thousand,
    /// Time, bytes and memory for a site to catch up, and a full node's restart.
    CatchUp,
    /// The same for uploads with real bodies: entries and blocks apart.
    CatchUpBodies,
    /// Idle traffic, and a light load, on 12 and 120 nodes.
    Sizes,
    /// Small requests beside photos and backups.
    Photos,
    /// The data that moves when nodes are added.
    Moves,
    /// WAN copies of a large upload and of a hot block.
    Copies,
    /// One large upload and download on a long, lossy link.
    Transfer,
    /// One request that deletes 1,000 keys.
    BatchDelete,
    /// One node with 10 million entries and 5 million blocks: memory, a restart, and what LIST, repair, scrub and
    /// collection cost it. Runs only when it is named.
    FullNode,
    /// One node with 10 million objects, a spinning disk and 2 GB, at its share of the peak. Needs root, and 10 GB of
    /// scratch space. Runs only when it is named.
    FullDesktop,
    /// The same node catches up on 4 million changes over 20 Mbit/s, and is then the source. Likewise.
    DesktopCatchUp,
    /// A node with 1.2 million objects and 1.5 GB is rebooted at its share of the peak. Likewise.
    DesktopReboot,
    /// Listings of a bucket while its million keys are deleted. Runs only when it is named.
    EmptiedBucket,
    /// Listings of buckets of 256 shards at three sizes, and the pace of a split, an expiry and a deletion by force. Runs
    /// only when it is named.
    LargeBucket,
    /// Six nodes, each at its share of the peak on one spinning disk, and the same on fast disks. Needs root. Runs only
    /// when it is named.
    OldDesktops,
    /// Small requests and memory beside a stranger and a hostile member. Needs root. Runs only when it is named.
    Hostile,
    /// Two and five times what one core carries, from clients that retry. Runs only when it is named.
    Overload,
    /// The same for spinning disks. Needs root. Runs only when it is named.
    OverloadDisks,
    /// How long a move takes, beside what `cobble layout show` said. Runs only when it is named.
    Estimate,
    /// Every S3 operation by itself, in trips, bytes and CPU, on wide lines and home lines. Runs only when it is named.
    Operations,
    /// Raises the load until the small p99 passes one second. Runs only when it is named.
    Ceiling,
}

impl Group {
    fn runs_alone(self) -> bool {
        self <= Self::Thousand
            || matches!(
                self,
                Self::FullNode
                    | Self::FullDesktop
                    | Self::DesktopCatchUp
                    | Self::DesktopReboot
                    | Self::EmptiedBucket
                    | Self::LargeBucket
                    | Self::OldDesktops
                    | Self::Hostile
                    | Self::Overload
                    | Self::OverloadDisks
                    | Self::Operations
                    | Self::Ceiling
            )
    }

    fn figures(self, bench: &Bench) -> Result<Vec<Figure>> {
        match self {
            Self::Peak => loads::peak(bench),
            Self::Lines => lines::carried(bench, "lines", (0.5, 0.75)),
            Self::Homes => lines::carried(bench, "homes", (0.75, 1.0)),
            Self::Surge => lines::surge(bench),
            Self::Overhead => loads::overhead(bench),
            Self::Grow => moves::grow(bench),
            Self::Thousand => loads::sizes(bench, &[1_000]),
            Self::CatchUp => catch_up::catch_up(bench),
            Self::CatchUpBodies => catch_up::with_bodies(bench),
            Self::Sizes => loads::sizes(bench, &[12, FULL_NODES]),
            Self::Photos => loads::photos(bench),
            Self::Moves => moves::moves(bench),
            Self::Copies => blocks::copies(bench),
            Self::Transfer => blocks::transfer(bench),
            Self::BatchDelete => batch_delete::batch_delete(bench),
            Self::FullNode => full_node::full_node(bench),
            Self::FullDesktop => full_desktop::at_its_share(bench),
            Self::DesktopCatchUp => full_desktop::catching_up(bench),
            Self::DesktopReboot => full_desktop::rebooting(bench),
            Self::EmptiedBucket => emptied_bucket::emptied_bucket(bench),
            Self::LargeBucket => large_bucket::large_bucket(bench),
            Self::OldDesktops => desktops::old_desktops(bench),
            Self::Hostile => hostile::hostile(bench),
            Self::Overload => overload::of_the_cpu(bench),
            Self::OverloadDisks => overload::of_disks(bench),
            Self::Estimate => moves::estimate(bench),
            Self::Operations => operations::operations(bench),
            Self::Ceiling => loads::ceiling(bench),
        }
    }

    /// On a thread of its own, so that not even a panic stops the other groups.
    fn measure(self, bench: &Bench) -> Measured {
        let start = Instant::now();
        let outcome = std::thread::scope(|scope| scope.spawn(|| self.figures(bench)).join());
        let (figures, error) = match outcome.unwrap_or_else(|_| Err(anyhow!("the lab panicked"))) {
            Ok(figures) => (figures, None),
            Err(error) => (Vec::new(), Some(format!("{error:#}"))),
        };
        let group = self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default();
        Measured { group, seconds: start.elapsed().as_secs_f64(), figures, error }
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct Request {
    /// The groups of figures to measure [default: all].
    groups: Vec<Group>,
    /// The share of the peak [default: all of it on 32 cores, less on fewer].
    #[arg(long)]
    scale: Option<f64>,
    /// [default: 120 on 32 cores, fewer on fewer]
    #[arg(long)]
    nodes: Option<usize>,
    /// The length of each reported phase.
    #[arg(long)]
    seconds: Option<u64>,
    /// The most changes that a site misses. Each million takes up to 1 GB of disk [default: 40 million on 32 cores, one
    /// million on fewer, as far as the disk has room].
    #[arg(long)]
    changes: Option<u64>,
    /// The objects on a full node, each two entries and a block. Each million takes up to 6 GB of disk [default: 5
    /// million, as far as the disk has room]. For `old-desktops`, the objects on each: a million take 80 GB in all
    /// [default: 1.2 million, likewise]. For `large-bucket`, those in the largest: a million take 1 GB [default: 10 million].
    /// For `full-desktop` and `desktop-catch-up` the same, and for `emptied-bucket` a million.
    #[arg(long)]
    objects: Option<u64>,
    /// For `full-desktop`, `desktop-catch-up` and `desktop-reboot`: the node's memory, page cache included [default: 1740,
    /// which is what its systemd unit leaves of 2 GiB, and 1536 for the last].
    #[arg(long)]
    memory_mib: Option<u64>,
    /// How many of the light groups run side by side [default: one for every 8 cores].
    #[arg(long)]
    at_once: Option<usize>,
    #[command(flatten)]
    operations: operations::Selection,
}

pub struct Bench<'a> {
    lab: &'a Lab,
    scale: f64,
    nodes: usize,
    /// For groups that need few cores, and whose figures mean little on a small cluster.
    quiet_nodes: usize,
    seconds: Option<u64>,
    changes: u64,
    objects: u64,
    asked_objects: Option<u64>,
    memory_mib: Option<u64>,
    /// In the scratch folder.
    room: u64,
    at_once: usize,
    asked_nodes: Option<usize>,
    operations: operations::Selection,
}

/// Measures the groups, and saves `bench.json` and `bench.txt` after each. One that fails does not stop the others.
pub fn run(lab: &Lab, request: &Request) -> Result<Results> {
    lab.isolated.clone()?;
    let bench = Bench::sized_to_the_machine(lab, request)?;
    let results = Mutex::new(Results { setting: bench.setting()?, groups: Vec::new() });
    eprintln!("{}", results.lock().setting);
    std::fs::create_dir_all(&lab.options.out)?;
    let measure = |group: Group| {
        let measured = group.measure(&bench);
        let mut results = results.lock();
        results.groups.push(measured);
        results.groups.sort_by_key(|measured| Group::from_str(&measured.group, false).ok());
        std::fs::write(lab.options.out.join("bench.json"), serde_json::to_vec_pretty(&*results)?)?;
        anyhow::Ok(std::fs::write(lab.options.out.join("bench.txt"), results.to_string())?)
    };
    let is_wanted =
        |group: &Group| request.groups.contains(group) || request.groups.is_empty() && *group < Group::FullNode;
    let (alone, light): (Vec<_>, Vec<_>) =
        Group::value_variants().iter().copied().filter(is_wanted).partition(|group| group.runs_alone());
    alone.into_iter().try_for_each(measure)?;
    let light = Mutex::new(light.into_iter());
    let take_turns = || std::iter::from_fn(|| light.lock().next()).try_for_each(measure);
    std::thread::scope(|scope| {
        let lanes: Vec<_> = (0..bench.at_once).map(|_| scope.spawn(take_turns)).collect();
        lanes.into_iter().try_for_each(|lane| lane.join().map_err(|_| anyhow!("the lab panicked"))?)
    })?;
    Ok(results.into_inner())
}

fn has_memory_for(nodes: usize) -> Result<bool> {
    Ok(nodes as u64 * MEMORY_PER_NODE <= nix::sys::sysinfo::sysinfo()?.ram_total())
}

impl<'a> Bench<'a> {
    fn sized_to_the_machine(lab: &'a Lab, request: &Request) -> Result<Self> {
        let cores = std::thread::available_parallelism()?.get().min(FULL_CORES);
        let disk = nix::sys::statvfs::statvfs(&lab.options.scratch)?;
        let room = disk.blocks_available() * disk.fragment_size();
        let changes = if cores == FULL_CORES { FULL_CHANGES } else { 1_000_000 };
        Ok(Self {
            lab,
            scale: request.scale.unwrap_or(cores as f64 / FULL_CORES as f64),
            nodes: request.nodes.unwrap_or((FULL_NODES * cores / FULL_CORES / 12).max(1) * 12),
            quiet_nodes: request.nodes.unwrap_or(if has_memory_for(FULL_NODES)? { FULL_NODES } else { 12 }),
            seconds: request.seconds,
            changes: request.changes.unwrap_or(changes.min(room / DISK_PER_CHANGE)),
            objects: request.objects.unwrap_or(FULL_OBJECTS.min(room / DISK_PER_OBJECT)),
            asked_objects: request.objects,
            memory_mib: request.memory_mib,
            room,
            at_once: request.at_once.unwrap_or(cores / CORES_PER_LIGHT_GROUP).max(1),
            asked_nodes: request.nodes,
            operations: request.operations.clone(),
        })
    }

    fn setting(&self) -> Result<String> {
        let Self { scale, nodes, changes, at_once, .. } = *self;
        let sizes = format!("{:.0}% of the peak, {nodes} nodes, {changes} changes missed", scale * 100.0);
        let verdict = match scale >= 1.0 && nodes >= FULL_NODES && changes >= FULL_CHANGES {
            true => "That is the full size".to_owned(),
            false => format!("THAT IS SCALED DOWN from the whole peak, {FULL_NODES} nodes and {FULL_CHANGES} changes"),
        };
        let by_name = "Only by name: `full-node`, `large-bucket`, `old-desktops`, `hostile`, `operations`, `ceiling`.";
        let others = "To compare another store, run again with --store.";
        Ok(format!("On {}: {sizes}; light groups {at_once} at a time.\n{verdict}.\n{by_name}\n{others}", machine()?))
    }

    /// A built-in scenario on this bench's nodes, at the scenario's own rates.
    fn choose(&self, name: &str) -> Choice {
        Choice { scenario: name.into(), nodes: Some(self.nodes), seconds: self.seconds, ..Choice::default() }
    }

    fn run(&self, scenario: &Scenario) -> Result<Report> {
        self.lab.run(scenario).inspect(|report| eprintln!("\n{report}"))
    }
}
