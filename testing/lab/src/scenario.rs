//! A scenario: the cluster, its links, its load, and the faults that strike in each phase. See `scenarios/`.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::desktop::Desktops;
use crate::fault::{Fault, LinkFault, NodeFault};
use crate::load::{Micros, SECOND, Stream, Workload};
use crate::sample_node::SampleNode;
use crate::variants::{self, Run};
use crate::wan::{Links, Topology};

const BUILT_IN: &[(&str, &str)] = &[
    ("peak", include_str!("../scenarios/peak.toml")),
    ("lines", include_str!("../scenarios/lines.toml")),
    ("homes", include_str!("../scenarios/homes.toml")),
    ("evening", include_str!("../scenarios/evening.toml")),
    ("surge", include_str!("../scenarios/surge.toml")),
    ("photos", include_str!("../scenarios/photos.toml")),
    ("overhead", include_str!("../scenarios/overhead.toml")),
    ("idle", include_str!("../scenarios/idle.toml")),
    ("short-faults", include_str!("../scenarios/short-faults.toml")),
    ("all-faults", include_str!("../scenarios/all-faults.toml")),
    ("swaps", include_str!("../scenarios/swaps.toml")),
    ("grow", include_str!("../scenarios/grow.toml")),
    ("grow-faults", include_str!("../scenarios/grow-faults.toml")),
    ("grow-homes", include_str!("../scenarios/grow-homes.toml")),
    ("grow-lines", include_str!("../scenarios/grow-lines.toml")),
    ("reshape", include_str!("../scenarios/reshape.toml")),
    ("operators", include_str!("../scenarios/operators.toml")),
    ("relocate", include_str!("../scenarios/relocate.toml")),
    ("long-cuts", include_str!("../scenarios/long-cuts.toml")),
    ("clocks-back", include_str!("../scenarios/clocks-back.toml")),
    ("stale-site", include_str!("../scenarios/stale-site.toml")),
    ("slow-disks", include_str!("../scenarios/slow-disks.toml")),
    ("full-line", include_str!("../scenarios/full-line.toml")),
    ("refill", include_str!("../scenarios/refill.toml")),
    ("refill-site", include_str!("../scenarios/refill-site.toml")),
    ("dead-node", include_str!("../scenarios/dead-node.toml")),
    ("stand-ins", include_str!("../scenarios/stand-ins.toml")),
    ("drain", include_str!("../scenarios/drain.toml")),
    ("old-desktops", include_str!("../scenarios/old-desktops.toml")),
    ("cobblenet", include_str!("../scenarios/cobblenet.toml")),
    ("hostile", include_str!("../scenarios/hostile.toml")),
    ("versions", include_str!("../scenarios/versions.toml")),
    ("training", include_str!("../scenarios/training.toml")),
];

/// A site that refuses requests at once cannot know in the same instant that its line is back. From this long after,
/// its clients count like everybody's.
const RETURN: Micros = 2 * SECOND;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub sites: usize,
    /// Dealt to the sites by their sizes.
    pub nodes: usize,
    /// Instead of the store's default.
    pub partitions: Option<u16>,
    /// TOML to append to each node's `cobble.toml`.
    #[serde(default)]
    pub settings: String,
    /// Follows that as the table `[tuning]`, so that `--set` can change one line of it.
    #[serde(default)]
    pub tuning: toml::Table,
    #[serde(default)]
    pub run: Run,
    /// The lines have their rates only during the phases, and afterwards no delays either. The fill and the last checks
    /// would otherwise take far longer than the phases.
    #[serde(default)]
    pub thin_only_in_phases: bool,
    /// Seconds that the replicas may take to converge, on top of `--settle`.
    #[serde(default)]
    pub more_settle: u64,
    pub desktops: Option<Desktops>,
    pub sample: Option<SampleNode>,
    #[serde(default)]
    pub links: Links,
    #[serde(default)]
    pub load: Workload,
    /// The first one only writes the shared keys, unless they are prefilled.
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub seconds: u64,
    /// Its answers are checked, but its waits are not reported.
    #[serde(default)]
    pub preparation: bool,
    /// It is run only if `run.phases` names it.
    #[serde(default)]
    pub optional: bool,
    /// Another phase, with which it is run or left out.
    pub part_of: Option<String>,
    /// In this phase alone, photos and backups fill this share of every line, so that a wide line sends more of them.
    pub line_share: Option<f64>,
    /// Multiplies the rates of small requests.
    pub load: Option<f64>,
    #[serde(default)]
    pub without: Vec<Stream>,
    /// Such as `cut gdansk`, or `+5 kill lyon/0` for five seconds into the phase.
    #[serde(default)]
    pub faults: Vec<String>,
    pub surge: Option<Surge>,
    /// The nodes that a stranger and a hostile member attack, such as `lyon` or `lyon/0`.
    #[serde(default)]
    pub attacked: Vec<String>,
}

/// One site's members send more PUTs and GETs than its line may carry. They are reported apart.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surge {
    pub site: String,
    /// Over what they send otherwise.
    pub times: f64,
}

/// A fault, and when it strikes.
#[derive(Clone, Debug)]
pub struct Event {
    pub at: Micros,
    pub text: String,
    pub fault: Fault,
}

/// A time in which some clients may get errors, and are reported apart.
#[derive(Clone, Debug, Serialize)]
pub struct Absence {
    pub site: usize,
    /// `None`: the whole site is cut off or choked.
    pub node: Option<usize>,
    pub time: Range<Micros>,
}

/// Picks a scenario on the command line, and changes its size.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Choice {
    /// A file, or one of: peak, lines, homes, surge, photos, overhead, idle, short-faults, all-faults, swaps, grow,
    /// grow-faults, grow-homes, grow-lines, reshape, operators, relocate, long-cuts, clocks-back, slow-disks, dead-node,
    /// stale-site, full-line, refill, refill-site, drain, old-desktops, cobblenet, hostile, versions, training, evening,
    /// stand-ins.
    pub scenario: PathBuf,
    /// Multiplies the rates of small requests, and the number of keys.
    #[arg(long)]
    pub scale: Option<f64>,
    /// Multiplies those and the rates of all links alike, for a quick try on a small machine.
    #[arg(long)]
    pub shrink: Option<f64>,
    #[arg(long)]
    pub sites: Option<usize>,
    /// In all sites together.
    #[arg(long)]
    pub nodes: Option<usize>,
    /// The length of each reported phase.
    #[arg(long)]
    pub seconds: Option<u64>,
    /// Leaves out the phases after this one.
    #[arg(long, value_name = "PHASE")]
    pub until: Option<String>,
    /// Changes any value of the file, such as load.buckets=1 or links.mbit=200. run.phases=healthy,cut:60 runs
    /// only those phases, and run.peak=1.25 multiplies the rates.
    #[arg(long, value_name = "TABLE.KEY=VALUE")]
    pub set: Vec<String>,
}

impl Choice {
    pub fn scenario(&self) -> Result<Scenario> {
        let text = match BUILT_IN.iter().find(|(name, _)| self.scenario.as_os_str() == *name) {
            Some((_, text)) => (*text).to_owned(),
            None => std::fs::read_to_string(&self.scenario)
                .with_context(|| format!("cannot read the scenario {}", self.scenario.display()))?,
        };
        let mut scenario: Scenario = variants::resolve(text.parse()?, &self.set)?.try_into()?;
        scenario.run.select(&mut scenario.phases)?;
        scenario.load.scale(self.scale.unwrap_or(1.0) * self.shrink.unwrap_or(1.0));
        if let Some(shrink) = self.shrink {
            *scenario.links.rate_scale.get_or_insert(1.0) *= shrink;
        }
        scenario.sites = self.sites.unwrap_or(scenario.sites);
        scenario.nodes = self.nodes.unwrap_or(scenario.nodes);
        for phase in scenario.phases.iter_mut().filter(|phase| !phase.preparation) {
            phase.seconds = self.seconds.unwrap_or(phase.seconds);
        }
        if let Some(until) = &self.until {
            let last = scenario.phases.iter().position(|phase| phase.name == *until);
            scenario.phases.truncate(last.with_context(|| format!("there is no phase {until}"))? + 1);
        }
        ensure!(scenario.nodes >= scenario.sites, "every site needs a node");
        ensure!(scenario.load.shared_keys > 0, "the load needs a shared key");
        let has_buckets = scenario.load.home_share == 0.0 || scenario.load.buckets as usize >= scenario.sites;
        ensure!(has_buckets, "with a home share, every site needs a bucket");
        ensure!(!scenario.phases.is_empty(), "a scenario needs a phase");
        ensure!(scenario.phases.iter().all(|phase| phase.seconds > 0), "a phase lasts a second or more");
        scenario.outages()?;
        Ok(scenario)
    }
}

impl Scenario {
    /// A built-in scenario or a file, as it is written.
    pub fn named(name: &str) -> Result<Self> {
        Choice { scenario: name.into(), ..Choice::default() }.scenario()
    }

    pub fn topology(&self) -> Result<Topology> {
        Topology::new(self.sites, &self.links)
    }

    /// Each phase, with the time that it covers.
    pub fn spans(&self) -> impl Iterator<Item = (&Phase, Range<Micros>)> {
        self.phases.iter().scan(0, |end, phase| {
            let start = *end;
            *end += phase.seconds * SECOND;
            Some((phase, start..*end))
        })
    }

    pub fn end(&self) -> Micros {
        self.phases.iter().map(|phase| phase.seconds * SECOND).sum()
    }

    pub fn phase_at(&self, time: Micros) -> Option<usize> {
        self.spans().position(|(_, span)| span.contains(&time))
    }

    /// In order of time.
    pub fn events(&self) -> Result<Vec<Event>> {
        let mut events = Vec::new();
        for (phase, span) in self.spans() {
            for line in &phase.faults {
                let (seconds, text) =
                    line.strip_prefix('+').and_then(|rest| rest.split_once(' ')).unwrap_or(("0", line));
                let at = span.start + (seconds.parse::<f64>().with_context(|| format!("in `{line}`"))? * 1e6) as Micros;
                ensure!(at < span.end, "`{line}` comes after the end of its phase");
                events.extend(text.parse::<Fault>()?.steps().into_iter().map(|(after, fault)| Event {
                    at: at + after.as_micros() as Micros,
                    text: if after.is_zero() { text.to_owned() } else { String::new() },
                    fault,
                }));
            }
        }
        events.sort_by_key(|event| event.at);
        Ok(events)
    }

    /// When each site is cut off, choked or in a surge. Whatever still is at the end is healed then.
    pub fn outages(&self) -> Result<Vec<Absence>> {
        let topology = self.topology()?;
        let mut outages: Vec<Absence> = Vec::new();
        for Event { at, fault, .. } in self.events()? {
            match fault {
                Fault::Link(LinkFault::Cut { site } | LinkFault::Choke { site, .. }) => {
                    outages.push(Absence { site: topology.site(&site)?, node: None, time: at..self.end() + RETURN });
                }
                Fault::Link(LinkFault::Heal { site }) => {
                    let site = topology.site(&site)?;
                    for outage in outages.iter_mut().filter(|outage| outage.site == site) {
                        outage.time.end = outage.time.end.min(at + RETURN);
                    }
                }
                _ => {}
            }
        }
        for (phase, span) in self.spans() {
            if let Some(Surge { site, .. }) = &phase.surge {
                outages.push(Absence { site: topology.site(site)?, node: None, time: span.start..span.end + RETURN });
            }
        }
        Ok(outages)
    }

    /// The moment at which each node is killed, for a run that the lab did not watch. It excuses only the requests that
    /// the node had in hand: later ones find its port closed, and go to another.
    pub fn deaths(&self) -> Result<Vec<Absence>> {
        let (topology, mut deaths) = (self.topology()?, Vec::new());
        for Event { at, fault, .. } in self.events()? {
            if let Fault::Node(NodeFault::Kill { nodes }) = fault {
                let (site, node) = topology.nodes(&nodes)?;
                deaths.push(Absence { site, node, time: at..at + RETURN });
            }
        }
        Ok(deaths)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_built_in_scenarios_are_valid() {
        for &(name, _) in BUILT_IN {
            assert_eq!(Scenario::named(name).unwrap().name, name);
        }
    }

    /// Figures of different releases compare only on the same file. Give a different load a different name.
    #[test]
    fn cobblenet_is_pinned() {
        use sha2::{Digest, Sha256};
        let digest = Sha256::digest(include_str!("../scenarios/cobblenet.toml"));
        assert_eq!(data_encoding::HEXLOWER.encode(&digest[..8]), "6aaf21a60d774f39");
    }

    #[test]
    fn a_site_is_away_from_its_cut_until_just_after_it_is_healed() {
        let outages = Scenario::named("peak").unwrap().outages().unwrap();
        let seconds: Vec<_> =
            outages.iter().map(|outage| outage.time.start / SECOND..outage.time.end / SECOND).collect();
        assert_eq!(seconds, [30..52, 70..92]);
    }

    #[test]
    fn a_kill_excuses_only_that_node_and_only_for_a_moment() {
        let deaths = Scenario::named("dead-node").unwrap().deaths().unwrap();
        let Absence { site, node, time } = deaths[0].clone();
        assert_eq!((deaths.len(), site, node, time), (2, 0, Some(1), 30 * SECOND..32 * SECOND));
    }
}
