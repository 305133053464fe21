//! One run of a scenario: start a cluster, send the load while faults strike, let replicas settle, read every key.

use std::collections::BTreeMap;
use std::fs;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;

use crate::attack::Attackers;
use crate::cluster::{Cluster, Node, Store, Usage};
use crate::fault::{Fault, NodeFault};
use crate::load::{Micros, Plan, Record, SECOND, Sender};
use crate::report::{Evidence, LineMetrics, Report, Sample, millis, percentile};
use crate::rig::Rig;
use crate::sandbox::NotAllowed;
use crate::scenario::{Absence, Event, Scenario};

/// Time for the load's processes to start.
const LEAD_TIME: Duration = Duration::from_secs(1);
/// Caches are warm once a round of reads misses them this often, over the round before.
const STEADY: f64 = 0.95;
/// Without a terminal, progress is a line this often.
const PROGRESS_SECONDS: u64 = 10;

/// What to run, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The binary to measure [default: the one beside this program].
    #[arg(long, value_name = "PATH")]
    pub cobble: Option<PathBuf>,
    /// Measures another store. `SCRIPT serve SITE ADDRESS PORT FOLDER` must become one node, with S3 on PORT+1 and
    /// GET /health on PORT+2. `SCRIPT form "SITE ADDRESS PORT FOLDER"...` must make them a cluster, and print an
    /// access key as `cobble key create --json` does.
    #[arg(long, value_name = "SCRIPT", conflicts_with = "cobble")]
    pub store: Option<PathBuf>,
    /// Where the nodes keep their data for the length of the run.
    #[arg(long, value_name = "FOLDER", default_value = "/var/tmp")]
    pub scratch: PathBuf,
    /// Where reports and the nodes' logs go.
    #[arg(long, value_name = "FOLDER", default_value = "target/lab")]
    pub out: PathBuf,
    /// How long the replicas may take to converge after the load.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub settle: u64,
    /// Ends with the load, for a quick try. Nothing checks that the replicas converge, or reads every key again.
    #[arg(long)]
    pub load_only: bool,
    /// Also saves every request, and each second of every line and node, as tables with tabs.
    #[arg(long)]
    pub trace: bool,
}

/// The means to run scenarios, one after another.
pub struct Lab {
    pub options: Options,
    /// What [`crate::sandbox::isolate`] returned.
    pub isolated: Result<(), NotAllowed>,
}

impl Lab {
    pub fn store(&self) -> Result<Store> {
        let find = |path: &Path| path.canonicalize().with_context(|| format!("cannot find {}", path.display()));
        Ok(match (&self.options.store, &self.options.cobble) {
            (Some(script), _) => Store::Other(find(script)?),
            (_, Some(binary)) => Store::Cobble(find(binary)?),
            _ => Store::Cobble(find(&std::env::current_exe()?.with_file_name("cobble"))?),
        })
    }

    /// Forms the scenario's cluster and hands it to `work`. Whatever happens, the nodes' logs are kept.
    pub fn with_cluster<T>(&self, scenario: &Scenario, work: impl FnOnce(&Cluster, Plan) -> Result<T>) -> Result<T> {
        let rig = Rig::start(scenario.topology()?, &self.options.scratch, &self.isolated)?;
        eprintln!("{}: starting {} nodes in {} sites", scenario.name, scenario.nodes, scenario.sites);
        let outcome = Cluster::start(&rig, self.store()?, scenario).and_then(|(cluster, credentials)| {
            let plan = Plan { owners: cluster.owners(&scenario.load)?, ..Plan::new(scenario.clone(), credentials)? };
            run_stage(&cluster, &plan, "buckets", &Mutex::default(), |_| Ok(()))?;
            work(&cluster, plan)
        });
        let logs = self.folder(scenario).join("logs");
        let _ = fs::remove_dir_all(&logs);
        fs::create_dir_all(&logs)?;
        for file in fs::read_dir(rig.sandbox.scratch())?.flatten() {
            if file.path().extension().is_some_and(|extension| extension == "log") {
                fs::copy(file.path(), logs.join(file.file_name()))?;
            }
        }
        outcome
            .with_context(|| format!("{} could not be run; the nodes' logs are in {}", scenario.name, logs.display()))
    }

    /// Runs a scenario, and saves its report.
    pub fn run(&self, scenario: &Scenario) -> Result<Report> {
        let evidence =
            self.with_cluster(scenario, |cluster, plan| self.gather(cluster, plan, &self.folder(scenario)))?;
        let report = Report::new(&evidence)?;
        report.save(&self.folder(scenario))?;
        if self.options.trace {
            evidence.save_trace(&self.folder(scenario))?;
        }
        Ok(report)
    }

    pub fn folder(&self, scenario: &Scenario) -> PathBuf {
        self.options.out.join(&scenario.name)
    }

    fn gather(&self, cluster: &Cluster, mut plan: Plan, folder: &Path) -> Result<Evidence> {
        if plan.scenario.load.prefilled {
            prefill(cluster, &plan)?;
        }
        let is_attacked = plan.scenario.phases.iter().any(|phase| !phase.attacked.is_empty());
        let attackers = is_attacked.then(|| Attackers::prepare(cluster)).transpose()?;
        cluster.set_disks_slow(true);
        plan.start = SystemTime::now() + LEAD_TIME;
        let (records, mut samples, mut absences) = (Mutex::default(), Vec::new(), Vec::new());
        run_stage(cluster, &plan, "traffic", &records, |clients| {
            let (over, moving_partitions) = Default::default();
            let (start, traces) = (plan.start_instant(), self.options.trace);
            let director = Director { cluster, plan: &plan, start, traces, over, moving_partitions };
            (samples, absences) = director.direct(&records, clients, attackers.as_ref())?;
            Ok(())
        })?;
        cluster.set_disks_slow(false);
        let first = &cluster.nodes()[0];
        fs::create_dir_all(folder)?;
        if let Some(summary) = attackers.map(|attackers| attackers.summary()) {
            eprintln!("{summary}");
            fs::write(folder.join("attack.txt"), summary)?;
        }
        fs::write(folder.join("metrics.txt"), first.ask_admin(cluster.rig, "/metrics").unwrap_or_default())?;
        let mut replicas = None;
        if !self.options.load_only {
            // Before the sweep, whose reads would mend what repair has missed.
            eprintln!("{}: waiting for the replicas to converge", plan.scenario.name);
            replicas = cluster.converge(Duration::from_secs(self.options.settle))?.map(|(found, _)| found);
            eprintln!("{}: reading every key", plan.scenario.name);
            run_stage(cluster, &plan, "sweep", &records, |_| Ok(()))?;
        }
        cluster.nodes().iter().try_for_each(|node| node.ensure_alive())?;
        absences.extend(plan.scenario.outages()?);
        let has_wan = cluster.rig.wan.is_some();
        let disks = (0..samples.first().map_or(0, |first| first.disks.len()))
            .map(|disk| samples.iter().map(|sample| sample.disks[disk]).collect())
            .collect();
        Ok(Evidence {
            plan,
            records: records.into_inner(),
            absences,
            samples,
            disks,
            replicas,
            has_wan,
            clock_error: 0,
        })
    }
}

/// Writes the shared keys, and reads them until that costs the disks no less than the time before.
fn prefill(cluster: &Cluster, plan: &Plan) -> Result<()> {
    let name = &plan.scenario.name;
    eprintln!("{name}: storing {} objects", plan.scenario.load.shared_keys);
    run_stage(cluster, plan, "fill", &Mutex::default(), |_| Ok(()))?;
    let reads = || cluster.read_disks().iter().map(|reading| reading.counts.reads).sum::<u64>() as f64;
    let mut last = f64::INFINITY;
    loop {
        let before = reads();
        run_stage(cluster, plan, "warm", &Mutex::default(), |_| Ok(()))?;
        let round = reads() - before;
        eprintln!("{name}: a round of warming took {round} reads from the disks");
        if round >= STEADY * std::mem::replace(&mut last, round) {
            return Ok(());
        }
    }
}

/// Runs one stage of the load in every site. `meanwhile` gets the ids of its processes.
fn run_stage(
    cluster: &Cluster,
    plan: &Plan,
    stage: &str,
    records: &Mutex<Vec<Record>>,
    meanwhile: impl FnOnce(&[u32]) -> Result<()>,
) -> Result<()> {
    let rig = cluster.rig;
    let plan_file = rig.sandbox.scratch().join("plan.json");
    fs::write(&plan_file, serde_json::to_vec(plan)?)?;
    let start = |Sender { site, part, parts, .. }| {
        // Still this program, even if its file has been rebuilt since it started.
        let mut load = rig.sandbox.command(format!("/proc/{}/exe", std::process::id()));
        load.args(format!("load {stage} --site {site} --part {part} --parts {parts} --plan").split(' '))
            .arg(&plan_file);
        // Every 404 and 503 is an error, and a backtrace for each would cost more than the request.
        load.env("RUST_LIB_BACKTRACE", "0");
        rig.spawn(site, load.args(cluster.endpoints(site).iter().map(ToString::to_string)).stdout(Stdio::piped()))
    };
    let mut clients = plan.senders().map(start).collect::<Result<Vec<Child>>>()?;
    std::thread::scope(|scope| {
        let collect = |output| {
            Record::read_all(BufReader::new(output))
                .try_for_each(|record| record.map(|record| records.lock().push(record)))
        };
        let outputs = clients.iter_mut().filter_map(|client| client.stdout.take());
        let collectors: Vec<_> = outputs.map(|output| scope.spawn(move || collect(output))).collect();
        if let Err(error) = meanwhile(&clients.iter().map(Child::id).collect::<Vec<_>>()) {
            clients.iter_mut().for_each(|client| drop(client.kill()));
            return Err(error);
        }
        collectors
            .into_iter()
            .try_for_each(|collector| collector.join().map_err(|_| anyhow!("a collector panicked"))?)
    })?;
    for mut client in clients {
        ensure!(client.wait()?.success(), "the load's stage `{stage}` failed");
    }
    Ok(())
}

/// Keeps a scenario's timetable.
struct Director<'a> {
    cluster: &'a Cluster<'a>,
    plan: &'a Plan,
    start: Instant,
    traces: bool,
    over: AtomicBool,
    moving_partitions: Mutex<Option<f64>>,
}

impl Director<'_> {
    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    /// Returns false if the run has been given up meanwhile.
    fn sleep_until(&self, time: Micros) -> bool {
        let deadline = self.start + Duration::from_micros(time);
        while let Some(left) = deadline.checked_duration_since(Instant::now()).filter(|_| !self.over.load(Relaxed)) {
            std::thread::sleep(left.min(Duration::from_millis(200)));
        }
        !self.over.load(Relaxed)
    }

    /// Faults of nodes take time, so they have a thread to themselves, and delay neither a cut nor a sample.
    fn direct(
        &self,
        records: &Mutex<Vec<Record>>,
        clients: &[u32],
        attackers: Option<&Attackers>,
    ) -> Result<(Vec<Sample>, Vec<Absence>)> {
        let (events, absences) = (self.plan.scenario.events()?, Mutex::new(Vec::new()));
        let give_up = |_: &anyhow::Error| self.over.store(true, Relaxed);
        let samples = std::thread::scope(|scope| {
            let sampler = scope.spawn(|| self.sample_every_second(records, clients).inspect_err(give_up));
            let counter = scope.spawn(|| self.count_calls());
            let links = scope.spawn(|| self.strike_links(&events).inspect_err(give_up));
            let attacks = scope.spawn(|| attackers.map_or(Ok(()), |them| self.attack(them)).inspect_err(give_up));
            if events.iter().any(|event| matches!(event.fault, Fault::Node(NodeFault::Apply))) {
                scope.spawn(|| self.watch_moves());
            }
            let nodes = self.strike_nodes(&events, &absences, scope).inspect_err(give_up);
            let mut samples = sampler.join().map_err(|_| anyhow!("the sampler panicked"))??;
            let mut counts = counter.join().map_err(|_| anyhow!("the count of calls panicked"))?;
            for (second, sample) in (0..).zip(&mut samples) {
                sample.calls = counts.remove(&(second * SECOND)).unwrap_or_default();
            }
            links.join().map_err(|_| anyhow!("a fault panicked"))?.and(nodes)?;
            attacks.join().map_err(|_| anyhow!("an attack panicked"))??;
            self.cluster.mend().inspect_err(give_up)?;
            self.over.store(true, Relaxed);
            anyhow::Ok(samples)
        })?;
        let mut absences = absences.into_inner();
        absences.iter_mut().for_each(|absence| absence.time.end = absence.time.end.min(self.now()));
        Ok((samples, absences))
    }

    /// Asks all nodes at the end of each phase, or in a trace every second, where lines are the limit.
    fn count_calls(&self) -> BTreeMap<Micros, BTreeMap<(usize, usize), LineMetrics>> {
        let ask = |node: &Node| {
            let metrics = node.ask_admin(self.cluster.rig, "/metrics/line").ok()?;
            Some(((node.site, node.number), LineMetrics::from_metrics(&metrics)))
        };
        let ask_all = || {
            let nodes = self.cluster.nodes();
            std::thread::scope(|scope| {
                let asked: Vec<_> = nodes.iter().map(|node| scope.spawn(move || ask(node))).collect();
                asked.into_iter().filter_map(|answer| answer.join().ok()?).collect()
            })
        };
        let has_lines = self.plan.topology.lines.iter().any(|line| line.mbit.is_some());
        let is_due = |time: &Micros| self.traces || self.plan.scenario.spans().any(|(_, span)| span.end == *time);
        let ends = (0..=self.plan.scenario.end()).step_by(SECOND as usize).filter(is_due);
        ends.take_while(|&end| has_lines && self.sleep_until(end)).map(|end| (end, ask_all())).collect()
    }

    /// On a thread of its own, since the node that it asks may be paused.
    fn watch_moves(&self) {
        let (first, end) = (&self.cluster.nodes()[0], self.plan.scenario.end());
        while self.now() < end && self.sleep_until(self.now() + SECOND) {
            let moving = first.gauge(self.cluster.rig, "cobble_moving_partitions").ok();
            *self.moving_partitions.lock() = moving;
        }
    }

    fn attack(&self, attackers: &Attackers) -> Result<()> {
        for (phase, _) in self.plan.scenario.spans().take_while(|(_, span)| self.sleep_until(span.start)) {
            let nodes =
                phase.attacked.iter().map(|name| self.cluster.named(name)).collect::<Result<Vec<_>>>()?.concat();
            std::thread::scope(|scope| {
                let attack = |node| {
                    scope.spawn(move || attackers.attack(self.cluster, node, Duration::from_secs(phase.seconds)))
                };
                let attacks: Vec<_> = nodes.iter().map(|node| attack(&**node)).collect();
                attacks.into_iter().try_for_each(|attack| attack.join().map_err(|_| anyhow!("an attack panicked"))?)
            })?;
        }
        Ok(())
    }

    fn strike_links(&self, events: &[Event]) -> Result<()> {
        for Event { at, fault, .. } in events {
            if let Fault::Link(fault) = fault
                && self.sleep_until(*at)
            {
                self.cluster.rig.inflict(fault)?;
            }
        }
        Ok(())
    }

    /// A node's own clients are excused from the moment it is stopped until it says that it is healthy again.
    fn strike_nodes<'scope>(
        &'scope self,
        events: &[Event],
        absences: &'scope Mutex<Vec<Absence>>,
        scope: &'scope std::thread::Scope<'scope, '_>,
    ) -> Result<()> {
        use NodeFault::{Kill, Pause, Resize, Restart, Restore, Resume, Start, Wipe};
        for Event { at, text, fault } in events {
            let Fault::Node(fault) = fault else { continue };
            if !self.sleep_until(*at) {
                break;
            }
            if let Kill { nodes }
            | Pause { nodes }
            | Restart { nodes }
            | Wipe { nodes }
            | Restore { nodes }
            | Resize { nodes, .. } = fault
            {
                let absent =
                    |node: &Node| Absence { site: node.site, node: Some(node.number), time: self.now()..Micros::MAX };
                absences.lock().extend(self.cluster.named(nodes)?.iter().map(|node| absent(node)));
            }
            self.cluster.inflict(fault).with_context(|| format!("the fault `{text}` failed"))?;
            if let Start { nodes }
            | Resume { nodes }
            | Restart { nodes }
            | Wipe { nodes }
            | Restore { nodes }
            | Resize { nodes, .. } = fault
            {
                for node in self.cluster.named(nodes)? {
                    scope.spawn(move || self.note_return(&node, absences));
                }
            }
        }
        Ok(())
    }

    fn note_return(&self, node: &Node, absences: &Mutex<Vec<Absence>>) {
        let earlier = absences.lock().len();
        while !node.is_healthy(self.cluster.rig) && self.sleep_until(self.now() + SECOND / 20) {}
        for absence in &mut absences.lock()[..earlier] {
            if (absence.site, absence.node) == (node.site, Some(node.number)) {
                absence.time.end = absence.time.end.min(self.now());
            }
        }
    }

    fn sample_every_second(&self, records: &Mutex<Vec<Record>>, clients: &[u32]) -> Result<Vec<Sample>> {
        let (scenario, progress) = (&self.plan.scenario, ProgressBar::new_spinner());
        let (mut samples, mut seen, mut failed) = (Vec::<Sample>::new(), 0, 0);
        for second in (0..=scenario.end() / SECOND).take_while(|second| self.sleep_until(second * SECOND)) {
            let ends_a_phase = scenario.spans().any(|(_, span)| span.end == second * SECOND);
            let sample = self.sample(clients, ends_a_phase)?;
            let mut waits: Vec<f64> = records.lock()[seen..].iter().map(Record::wait_ms).collect();
            seen += waits.len();
            failed += waits.extract_if(.., |wait| wait.is_infinite()).count();
            if let (Some(last), Some(phase)) = (samples.last(), scenario.phase_at((second * SECOND).saturating_sub(1)))
            {
                let line = format!(
                    "{}: {second:3} s  {:10} {:6} answers/s  p99 {:>5} ms  {failed} failed so far  \
                     WAN {:4.0} Mbit/s  nodes {:4.1} cores",
                    scenario.name,
                    scenario.phases[phase].name,
                    waits.len(),
                    millis(percentile(&mut waits, 99.0)),
                    (sample.wan.bytes() - last.wan.bytes()) as f64 * 8e-6,
                    sample.nodes_cpu_s - last.nodes_cpu_s,
                );
                if progress.is_hidden() && second.is_multiple_of(PROGRESS_SECONDS) {
                    eprintln!("{line}");
                }
                progress.set_message(line);
            }
            samples.push(sample);
        }
        progress.finish_and_clear();
        Ok(samples)
    }

    fn sample(&self, clients: &[u32], ends_a_phase: bool) -> Result<Sample> {
        let (rig, nodes) = (self.cluster.rig, self.cluster.nodes());
        nodes.iter().try_for_each(|node| node.ensure_alive())?;
        let usage: Vec<Usage> = nodes.iter().map(|node| node.usage()).collect();
        Ok(Sample {
            wan: rig.counts()?,
            flows: rig.wan.as_ref().filter(|_| ends_a_phase).map_or(0, |wan| wan.take_flows()),
            calls: BTreeMap::new(),
            nodes: nodes.len(),
            nodes_cpu_s: usage.iter().map(|usage| usage.cpu.as_secs_f64()).sum(),
            clients_cpu_s: clients.iter().map(|&pid| Usage::of(pid).cpu.as_secs_f64()).sum(),
            lab_cpu_s: Usage::of(std::process::id()).cpu.as_secs_f64(),
            resident_bytes: usage.iter().map(|usage| usage.resident_bytes).sum(),
            most_resident_bytes: usage.iter().map(|usage| usage.resident_bytes).max().unwrap_or(0),
            disks: self.cluster.read_disks(),
            moving_partitions: *self.moving_partitions.lock(),
        })
    }
}
