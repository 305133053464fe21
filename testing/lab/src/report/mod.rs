//! From what a run left behind to its figures and its verdict.
//!
//! The gates come first: no wrong answer anywhere, no failed request at a connected site, and replicas that converge.
//! Apart from those, a run is void when the lab itself fell behind. Its answers still count then, but not its waits.

mod answers;
mod busy;
mod calls;
mod causes;
mod compare;
mod disks;
mod endings;
mod machines;
mod page;
mod sites;
mod summary;
mod text;
mod trace;
mod waits;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;

use self::busy::Busy;
pub use self::calls::{AllLines, LateCopies, LineMetrics, LineUse};
use self::causes::Causes;
pub use self::compare::Plot;
pub use self::disks::DiskCosts;
use self::endings::Ending;
pub use self::sites::Site;
pub use self::text::{millis, table};
pub use self::waits::{Apart, Class, Waits, percentile};
use self::waits::{Writes, due_in, p99};
use crate::cluster::Convergence;
use crate::desktop::{self, Reading};
use crate::load::{Answer, Micros, Plan, Record, SECOND};
use crate::scenario::{Absence, Phase, Scenario};
use crate::wan::{Counts, Topology};

/// A request that leaves the load generator later than this after it was due is late.
const LATE: Micros = 20_000;
/// More late requests than this would show in a p99.
const MOST_LATE_SHARE: f64 = 0.005;
const VIOLATIONS_KEPT: usize = 10;

/// Counters at one second of the run.
pub struct Sample {
    pub wan: Counts,
    /// At the end of a phase: the ends of connections that sent anything over the WAN in it.
    pub flows: usize,
    /// At the end of a phase, or every second: what each node has counted, by its site and number.
    pub calls: BTreeMap<(usize, usize), LineMetrics>,
    pub nodes: usize,
    pub nodes_cpu_s: f64,
    pub clients_cpu_s: f64,
    pub lab_cpu_s: f64,
    pub resident_bytes: u64,
    pub most_resident_bytes: u64,
    pub disks: Vec<Reading>,
    /// What each disk did in the second before, by kind of file.
    pub files: Vec<BTreeMap<String, desktop::Counts>>,
    /// As the first node sees them. It is asked only once a layout has been applied.
    pub moving_partitions: Option<f64>,
    /// Those of them that wait for their turn, and those that need both quorums. Release 0.5 does not say.
    pub handovers: Option<[f64; 2]>,
}

/// All that a run left behind.
pub struct Evidence {
    pub plan: Plan,
    pub records: Vec<Record>,
    pub absences: Vec<Absence>,
    pub samples: Vec<Sample>,
    /// For each old desktop, with its name.
    pub disks: Vec<(String, Vec<Reading>)>,
    pub restarts: Option<Restarts>,
    pub replicas: Option<Convergence>,
    pub has_wan: bool,
    /// How far the clocks of the load's processes may differ.
    pub clock_error: Micros,
}

/// A round in which every node was to restart.
#[derive(Clone, Serialize)]
pub struct Restarts {
    pub nodes: usize,
    /// For each node that had its turn within the phase: how long it got no requests.
    pub seconds: Vec<f64>,
}

impl Evidence {
    /// Whether a request's site or node was away at any time while it waited.
    fn is_apart(&self, record: &Record) -> bool {
        self.absences.iter().any(|Absence { site, node, time }| {
            *site == record.site
                && node.is_none_or(|node| node == record.node)
                && record.due < time.end
                && record.end >= time.start
        })
    }

    /// Such as `lyon/0`.
    fn name_of(&self, (site, number): (usize, usize)) -> String {
        format!("{}/{number}", self.plan.topology.names[site])
    }

    /// Whether a site's line is cut or choked, or has only just come back.
    fn is_unreachable(&self, site: usize, time: Micros) -> bool {
        self.absences.iter().any(|absence| (absence.site, absence.node) == (site, None) && absence.time.contains(&time))
    }
}

#[derive(Serialize)]
pub struct Report {
    pub scenario: Scenario,
    pub topology: Topology,
    pub machine: String,
    pub requests: usize,
    pub keys: usize,
    pub wrong_answers: usize,
    /// The first few, explained.
    pub violations: Vec<String>,
    /// Failed requests at connected sites, by phase and cause.
    pub failures: BTreeMap<String, usize>,
    pub convergence: Option<Convergence>,
    pub restarts: Option<Restarts>,
    /// Why the waits cannot be trusted.
    pub void: Vec<String>,
    pub phases: Vec<PhaseReport>,
    pub endings: Vec<Ending>,
    pub seconds: Vec<Second>,
    /// By sender, then by receiver.
    pub wan_bytes: Vec<Vec<u64>>,
}

#[derive(Serialize)]
pub struct PhaseReport {
    pub name: String,
    /// Of the clients of connected sites.
    pub waits: BTreeMap<Class, Waits>,
    /// What those clients' small requests waited for, by the nodes' own count.
    pub causes: Vec<Causes>,
    pub busy: Option<Busy>,
    pub apart: Option<Apart>,
    pub costs: Option<Costs>,
    pub sites: Vec<Site>,
    pub lines: Option<AllLines>,
    pub disks: Option<DiskCosts>,
    pub moves: Option<Moves>,
    /// At the phase's end.
    pub late_copies: LateCopies,
}

/// The partitions that were moving in a phase, blocks included.
#[derive(Serialize)]
pub struct Moves {
    pub most: f64,
    /// From the start of the phase until the last was seen moving.
    pub seconds: usize,
    /// All that their number fell by, from each second to the next. Moves that begin as others end hide those.
    pub moved: f64,
    pub left_at_the_end: f64,
    /// For each second, the partitions that waited for their turn, and those that needed both quorums.
    pub handovers: Vec<[f64; 2]>,
}

/// What a phase used. Its requests are those of all sites, whatever their answer.
#[derive(Serialize)]
pub struct Costs {
    pub requests_per_s: f64,
    pub cpu_us_per_request: f64,
    pub nodes_cores: f64,
    pub clients_cores: f64,
    pub lab_cores: f64,
    pub mean_resident_mib: f64,
    pub most_resident_mib: f64,
    /// Connections over the WAN that carried anything.
    pub connections_per_node: f64,
    pub wan_mbit: f64,
    pub wan_bytes_per_request: f64,
    pub wan_packets_per_request: f64,
    pub wan_bytes_per_node_s: f64,
    /// The share of packets that found a queue full.
    pub overflow_percent: f64,
    /// What was offered to the busiest link that has a rate, over that rate, faults aside.
    pub fullest_link_percent: f64,
}

/// One second of the run, for plots. Waits are those of connected sites.
#[derive(Serialize)]
pub struct Second {
    pub small_get_p99: f64,
    pub small_put_p99: f64,
    pub answered: usize,
    pub failed: usize,
    pub failed_apart: usize,
    pub wan_mbit: f64,
    pub nodes_cores: f64,
}

impl Report {
    pub fn new(evidence: &Evidence) -> Result<Self> {
        let Evidence { plan, records, samples, .. } = evidence;
        let mut sorted: Vec<&Record> = records.iter().collect();
        sorted.par_sort_by_key(|record| record.due);
        let (apart, counted): (Vec<&Record>, Vec<&Record>) =
            sorted.iter().partition(|record| evidence.is_apart(record));
        let reported: Vec<_> = plan.scenario.spans().filter(|(phase, _)| !phase.preparation).collect();
        let writes = Writes::new(&sorted);
        let describe = |(phase, span): &(&Phase, Range<Micros>)| {
            let mut by_class = BTreeMap::<Class, Vec<&Record>>::new();
            due_in(&counted, span.clone())
                .iter()
                .for_each(|&record| by_class.entry(Class::of(record)).or_default().push(record));
            let apart = due_in(&apart, span.clone());
            let (sites, samples) =
                (Site::all(evidence, due_in(&sorted, span.clone()), span), samples_of(evidence, span));
            PhaseReport {
                name: phase.name.clone(),
                waits: by_class
                    .into_iter()
                    .map(|(class, records)| (class, Waits::new(evidence, &writes, &records, span.clone())))
                    .collect(),
                causes: Causes::all(evidence, span),
                busy: samples.map(|samples| Busy::new(evidence, samples)),
                apart: (!apart.is_empty()).then(|| Apart::new(apart, span.clone())),
                costs: Costs::new(evidence, due_in(&sorted, span.clone()).len(), span),
                lines: samples.and_then(|samples| AllLines::new(&sites, samples)),
                sites,
                disks: DiskCosts::new(
                    evidence,
                    due_in(&sorted, span.clone()).iter().filter(|record| !record.failed()).count(),
                    span,
                ),
                late_copies: samples.and_then(LateCopies::after).unwrap_or_default(),
                moves: samples.and_then(Moves::new),
            }
        };
        let (verdict, phases): (_, Vec<PhaseReport>) = rayon::join(
            || answers::judge(plan, records, evidence.clock_error),
            || reported.par_iter().map(describe).collect(),
        );
        let complaints = reported.iter().zip(&phases).flat_map(|((phase, span), described)| {
            complaints(evidence, due_in(&sorted, span.clone()), span)
                .chain(described.disks.as_ref().and_then(DiskCosts::complaint))
                .map(|complaint| format!("{}: {complaint}", phase.name))
        });
        let sent = samples.last().map_or(&[][..], |last| &last.wan.sent);
        Ok(Self {
            scenario: plan.scenario.clone(),
            topology: plan.topology.clone(),
            machine: machine()?,
            requests: records.len(),
            keys: verdict.keys,
            wrong_answers: verdict.violations.len(),
            violations: verdict.violations.iter().take(VIOLATIONS_KEPT).map(ToString::to_string).collect(),
            failures: failures(&plan.scenario, &counted),
            convergence: evidence.replicas.clone(),
            restarts: evidence.restarts.clone(),
            void: if evidence.has_wan { complaints.collect() } else { vec!["there was no WAN".into()] },
            phases,
            endings: Ending::all(evidence)?,
            seconds: (0..plan.scenario.end() / SECOND)
                .map(|second| Second::new(second, &counted, &apart, samples))
                .collect(),
            wan_bytes: sent.iter().map(|row| row.iter().map(|traffic| traffic.bytes).collect()).collect(),
        })
    }

    pub fn passed(&self) -> bool {
        self.requests > 0 && self.gates().iter().all(|(holds, _)| *holds)
    }

    pub fn phase(&self, name: &str) -> Option<&PhaseReport> {
        self.phases.iter().find(|phase| phase.name == name)
    }

    /// Writes `report.txt`, `lines.txt`, `disks.txt`, `report.json` and `report.html`.
    pub fn save(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        fs::write(folder.join("report.txt"), self.to_string())?;
        fs::write(folder.join("lines.txt"), table(&self.line_rows(), 3).trim_fmt() + "\n")?;
        let disks = self.all_disk_rows().map(|rows| table(&rows, 2).trim_fmt() + "\n");
        fs::write(folder.join("disks.txt"), disks.join("\n"))?;
        fs::write(folder.join("report.json"), serde_json::to_vec_pretty(self)?)?;
        Ok(fs::write(folder.join("report.html"), page::render(self)?)?)
    }
}

fn failures(scenario: &Scenario, counted: &[&Record]) -> BTreeMap<String, usize> {
    let mut failures = BTreeMap::new();
    for record in counted {
        if let Answer::Failed(cause) = &record.answer {
            let phase = scenario.phase_at(record.due).map_or("at the end", |phase| &scenario.phases[phase].name);
            *failures.entry(format!("{phase}, {}: {cause}", Class::of(record).label())).or_default() += 1;
        }
    }
    failures
}

fn samples_of<'a>(evidence: &'a Evidence, span: &Range<Micros>) -> Option<&'a [Sample]> {
    evidence.samples.get((span.start / SECOND) as usize..=(span.end / SECOND) as usize)
}

fn complaints(evidence: &Evidence, records: &[&Record], span: &Range<Micros>) -> impl Iterator<Item = String> + use<> {
    let late = records.iter().filter(|record| record.start > record.due + LATE).count() as f64 / records.len() as f64;
    let load = (late > MOST_LATE_SHARE)
        .then(|| format!("the load could not keep up: {:.1}% of requests over {} ms late", late * 100.0, LATE / 1000));
    let wan =
        samples_of(evidence, span).and_then(|all| all.last()?.wan.health.complaint_since(all.first()?.wan.health));
    load.into_iter().chain(wan)
}

impl Costs {
    fn new(evidence: &Evidence, requests: usize, span: &Range<Micros>) -> Option<Self> {
        let samples @ [first, .., last] = samples_of(evidence, span)? else { return None };
        let (seconds, requests, nodes) = ((samples.len() - 1) as f64, requests as f64, last.nodes as f64);
        let (cpu, wan) = (last.nodes_cpu_s - first.nodes_cpu_s, last.wan.since(&first.wan));
        let mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
        Some(Self {
            requests_per_s: requests / seconds,
            cpu_us_per_request: cpu * 1e6 / requests,
            nodes_cores: cpu / seconds,
            clients_cores: (last.clients_cpu_s - first.clients_cpu_s).max(0.0) / seconds,
            lab_cores: (last.lab_cpu_s - first.lab_cpu_s) / seconds,
            mean_resident_mib: mib(last.resident_bytes) / nodes,
            most_resident_mib: mib(samples.iter().map(|sample| sample.most_resident_bytes).max()?),
            connections_per_node: last.flows as f64 / nodes,
            wan_mbit: wan.bytes() as f64 * 8e-6 / seconds,
            wan_bytes_per_request: wan.bytes() as f64 / requests,
            wan_packets_per_request: wan.packets() as f64 / requests,
            wan_bytes_per_node_s: wan.bytes() as f64 / nodes / seconds,
            overflow_percent: wan.overflowed() as f64 * 100.0 / wan.packets() as f64,
            fullest_link_percent: wan.seconds_on_fullest_link(&evidence.plan.topology) * 100.0 / seconds,
        })
    }
}

impl Moves {
    fn new(samples: &[Sample]) -> Option<Self> {
        let seen = || samples.iter().filter_map(|sample| sample.moving_partitions);
        Some(Self {
            most: seen().fold(0.0, f64::max),
            seconds: samples.iter().rposition(|sample| sample.moving_partitions > Some(0.0))?,
            moved: seen().zip(seen().skip(1)).map(|(before, after)| (before - after).max(0.0)).fold(0.0, |a, b| a + b),
            left_at_the_end: seen().next_back()?,
            handovers: samples.iter().filter_map(|sample| sample.handovers).collect(),
        })
    }
}

impl Second {
    fn new(second: u64, counted: &[&Record], apart: &[&Record], samples: &[Sample]) -> Self {
        let [counted, apart] = [counted, apart].map(|records| due_in(records, second * SECOND..(second + 1) * SECOND));
        let p99_of = |class| p99(counted.iter().copied().filter(|record| Class::of(record) == class));
        let [failed, failed_apart] =
            [counted, apart].map(|records| records.iter().filter(|record| record.failed()).count());
        let rise = |counter: fn(&Sample) -> f64| match samples.get(second as usize..) {
            Some([before, after, ..]) => counter(after) - counter(before),
            _ => f64::NAN,
        };
        Self {
            small_get_p99: p99_of(Class::SmallGet),
            small_put_p99: p99_of(Class::SmallPut),
            answered: counted.len() + apart.len() - failed - failed_apart,
            failed,
            failed_apart,
            wan_mbit: rise(|sample| sample.wan.bytes() as f64 * 8e-6),
            nodes_cores: rise(|sample| sample.nodes_cpu_s),
        }
    }
}

/// Such as `32 cores of Intel(R) Xeon(R) Processor, 126 GiB`.
pub fn machine() -> Result<String> {
    let processors = fs::read_to_string("/proc/cpuinfo")?;
    let model = processors.lines().find_map(|line| line.strip_prefix("model name")?.split_once(": "));
    let memory = nix::sys::sysinfo::sysinfo()?.ram_total() >> 30;
    let slowed =
        crate::slow_motion::factor().map(|factor| format!(", with time slowed by {factor}")).unwrap_or_default();
    Ok(format!(
        "{} cores of {}, {memory} GiB{slowed}",
        std::thread::available_parallelism()?,
        model.map_or("CPU", |model| model.1)
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{Credentials, Family, Key, Request};

    /// The report of `peak` for 200 GETs, 10 ms apart, from the moment at which gdansk is cut.
    fn report(change: impl Fn(&mut Record)) -> Report {
        let credentials = Credentials { access_key_id: String::new(), secret_access_key: String::new() };
        let plan = Plan::new(Scenario::named("peak").unwrap(), credentials).unwrap();
        let get = |number: u32| {
            let (due, key) = (30 * SECOND + Micros::from(number) * 10_000, Key { family: Family::Shared, number });
            let (request, answer) = (Request::Get, Answer::Absent);
            Record { site: 0, node: 0, due, start: due, end: due + 100_000, key, size: 16, request, answer }
        };
        let mut records: Vec<_> = (0..200).map(get).collect();
        records[..2].iter_mut().for_each(change);
        let (absences, samples) = (plan.scenario.outages().unwrap(), Vec::new());
        Report::new(&Evidence {
            plan,
            records,
            absences,
            samples,
            disks: Vec::new(),
            restarts: None,
            replicas: None,
            has_wan: true,
            clock_error: 0,
        })
        .unwrap()
    }

    #[test]
    fn a_load_that_leaves_late_makes_the_run_void() {
        assert_eq!(report(|record| record.start += LATE).verdict(), "passed");
        assert_eq!(report(|record| record.start += LATE + 1).verdict(), "passed, but its waits are VOID");
    }

    #[test]
    fn a_failure_misses_the_gate_unless_its_site_is_away() {
        let failed_at = |site| report(|record| (record.site, record.answer) = (site, Answer::Failed("503".into())));
        assert_eq!([0, 2].map(|site| failed_at(site).verdict()), ["FAILED", "passed"]);
    }
}
