//! The faults that the lab can inflict, written the same way in a scenario file and from a script.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::Parser;

use crate::wan::{Conditions, Topology, Wan};

/// NODES is a site, for all of its nodes, or SITE/N for one, counting from 0.
#[derive(Clone, Debug, Parser)]
#[command(name = "", no_binary_name = true, disable_help_flag = true, disable_help_subcommand = true)]
#[command(subcommand_help_heading = "Faults", help_template = "{subcommands}\n\n{about}")]
pub enum Fault {
    #[command(flatten)]
    Link(LinkFault),
    #[command(flatten)]
    Node(NodeFault),
    /// SITE SECONDS TIMES: cuts a site for SECONDS, heals it for as long, and so on.
    Flap { site: String, seconds: f64, times: u32 },
}

#[derive(Clone, Debug, clap::Subcommand)]
pub enum LinkFault {
    /// SITE: drops everything to and from a site, silently.
    Cut { site: String },
    /// SITE MBIT LOSS_PERCENT: slows a site's line.
    Choke { site: String, mbit: f64, loss_percent: f64 },
    /// SITE: ends a cut or a choke.
    Heal { site: String },
    /// FROM TO: drops one direction of a pair.
    CutPair { from: String, to: String },
    /// FROM TO: ends that.
    HealPair { from: String, to: String },
}

#[derive(Clone, Debug, clap::Subcommand)]
pub enum NodeFault {
    /// NODES: kill -9.
    Kill { nodes: String },
    /// NODES: starts them again.
    Start { nodes: String },
    /// NODES: stops them cleanly, and starts them again.
    Restart { nodes: String },
    /// Restarts every node in turn, spread over the rest of the phase. Its clients go to other nodes until it is healthy.
    RestartInTurn,
    /// NODES: freezes them.
    Pause { nodes: String },
    /// NODES: ends a pause.
    Resume { nodes: String },
    /// NODES: kills them, empties their disks, and starts them.
    Wipe { nodes: String },
    /// NODES: copies their folders, for `restore`.
    Snapshot { nodes: String },
    /// NODES: kills them, puts the copies back, and starts them.
    Restore { nodes: String },
    /// NODES OPERATIONS: caps their disks' reads, and their writes, a second.
    SlowDisk { nodes: String, operations: u32 },
    /// NODES: leaves no free byte on their disks.
    FillDisk { nodes: String },
    /// NODES: ends `slow-disk` and `fill-disk`.
    MendDisk { nodes: String },
    /// NODES FILES: flips a byte in some of their files of blocks.
    Corrupt { nodes: String, files: usize },
    /// NODES SECONDS: sets their wall clocks this far from the truth.
    ShiftClock {
        nodes: String,
        #[arg(allow_negative_numbers = true)]
        seconds: i64,
    },
    /// SITE COUNT: starts new nodes, which the next `apply` adds to the layout.
    Add { site: String, count: usize },
    /// NODES: stages their removal. They keep running.
    Remove { nodes: String },
    /// NODES: stages their return, after they were removed or replaced.
    TakeBack { nodes: String },
    /// NODES CAPACITY: restarts them with another capacity, for the next `apply`.
    Resize { nodes: String, capacity: String },
    /// NODES...: each removes itself and applies that, all at once. Some may be refused, but not all.
    Resign { rivals: Vec<String> },
    /// Applies the layout.
    Apply,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::try_parse_from(text.split_whitespace())
            .map_err(|_| anyhow!("`{text}` is no fault: see `cobble-lab faults`"))
    }
}

impl Fault {
    /// The faults of links and nodes that it consists of, each with its delay.
    pub fn steps(self) -> Vec<(Duration, Self)> {
        let Self::Flap { site, seconds, times } = self else { return vec![(Duration::ZERO, self)] };
        let step = |step: u32| {
            let site = site.clone();
            let fault = if step.is_multiple_of(2) { LinkFault::Cut { site } } else { LinkFault::Heal { site } };
            (Duration::from_secs_f64(seconds.abs()) * step, Self::Link(fault))
        };
        (0..times * 2).map(step).collect()
    }
}

impl LinkFault {
    pub fn inflict(&self, wan: &Wan) -> Result<()> {
        let topology = wan.topology();
        if let Self::CutPair { from, to } | Self::HealPair { from, to } = self {
            let cut = matches!(self, Self::CutPair { .. });
            wan.change_pair(topology.site(from)?, topology.site(to)?, |pair| pair.cut = cut);
        } else if let Some(site) = self.line(topology)? {
            wan.change_line(site, |line| self.change_line(topology, site, line));
        }
        Ok(())
    }

    /// The site whose line it strikes, unless it strikes a pair.
    pub fn line(&self, topology: &Topology) -> Result<Option<usize>> {
        match self {
            Self::Cut { site } | Self::Choke { site, .. } | Self::Heal { site } => topology.site(site).map(Some),
            Self::CutPair { .. } | Self::HealPair { .. } => Ok(None),
        }
    }

    /// What it does to that line.
    pub fn change_line(&self, topology: &Topology, site: usize, line: &mut Conditions) {
        match self {
            Self::Cut { .. } => line.cut = true,
            Self::Choke { mbit, loss_percent, .. } => {
                (line.mbit, line.loss_percent) = (Some(mbit * topology.rate_scale), *loss_percent);
            }
            Self::Heal { .. } => *line = topology.lines[site],
            Self::CutPair { .. } | Self::HealPair { .. } => {}
        }
    }
}

#[test]
fn a_flap_cuts_and_heals_in_turn_and_ends_healed() {
    let steps = "flap pune 1.5 2".parse::<Fault>().unwrap().steps();
    let is_cut = |fault: &Fault| matches!(fault, Fault::Link(LinkFault::Cut { .. }));
    let steps: Vec<_> = steps.iter().map(|(after, fault)| (after.as_millis(), is_cut(fault))).collect();
    assert_eq!(steps, [(0, true), (1500, false), (3000, true), (4500, false)]);
}
