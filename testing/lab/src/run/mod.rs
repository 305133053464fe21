//! One run of a scenario: start a cluster, send the load while faults strike, let replicas settle, read every key.

mod counters;
mod director;

use std::fs;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;

use self::director::{Director, Seen};
use crate::attack::Attackers;
use crate::cluster::{Cluster, Node, Store, wait_for};
use crate::fault::{Fault, NodeFault};
use crate::load::{Plan, Record, Sender};
use crate::report::{Evidence, LineMetrics, Report};
use crate::rig::Rig;
use crate::sandbox::NotAllowed;
use crate::scenario::Scenario;
use crate::wan::Wan;

/// Time for the load's processes to start.
const LEAD_TIME: Duration = Duration::from_secs(1);
/// Caches are warm once a round of reads misses them this often, over the round before.
const STEADY: f64 = 0.95;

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
        if let Some(sample) = &plan.scenario.sample {
            sample.fill(cluster, &plan)?;
        }
        let wide = cluster.rig.wan.as_ref().filter(|_| plan.scenario.thin_only_in_phases);
        if plan.scenario.load.prefilled {
            wide.into_iter().for_each(Wan::widen_lines);
            prefill(cluster, &plan)?;
            wide.into_iter().for_each(Wan::restore);
        }
        if plan.scenario.events()?.iter().any(|event| matches!(event.fault, Fault::Node(NodeFault::RestartInTurn))) {
            plan.rota = Some(cluster.rota());
        }
        let is_attacked = plan.scenario.phases.iter().any(|phase| !phase.attacked.is_empty());
        let attackers = is_attacked.then(|| Attackers::prepare(cluster)).transpose()?;
        cluster.set_disks_slow(true);
        plan.start = SystemTime::now() + LEAD_TIME;
        let (records, mut seen) = (Mutex::default(), Seen::default());
        run_stage(cluster, &plan, "traffic", &records, |clients| {
            seen = Director::new(cluster, &plan, self.options.trace).direct(&records, clients, attackers.as_ref())?;
            Ok(())
        })?;
        let Seen { samples, mut absences, restarts } = seen;
        wide.into_iter().for_each(Wan::make_perfect);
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
            let settle = Duration::from_secs(self.options.settle + plan.scenario.more_settle);
            replicas = cluster.converge(settle)?.map(|(found, _)| found);
            eprintln!("{}: reading every key", plan.scenario.name);
            run_stage(cluster, &plan, "sweep", &records, |_| Ok(()))?;
        }
        cluster.nodes().iter().try_for_each(|node| node.ensure_alive())?;
        absences.extend(plan.scenario.outages()?);
        let has_wan = cluster.rig.wan.is_some();
        let readings = |disk: usize| samples.iter().filter_map(|sample| sample.disks.get(disk).copied()).collect();
        let nodes = cluster.nodes();
        let desktops = nodes.iter().filter(|node| node.desktop.is_some());
        let disks = desktops.enumerate().map(|(disk, node)| (node.name.clone(), readings(disk))).collect();
        Ok(Evidence {
            plan,
            records: records.into_inner(),
            absences,
            samples,
            disks,
            restarts,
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
    if plan.scenario.thin_only_in_phases {
        // Third copies that the fill had left undone would be made during the phases, and no two runs would begin alike.
        wait_for("the third copies of the fill", || {
            let late = |node: &Arc<Node>| {
                let metrics = node.ask_admin(cluster.rig, "/metrics/line")?;
                anyhow::Ok(LineMetrics::from_metrics(&metrics).has_late_copies())
            };
            Ok((!cluster.nodes().iter().map(late).collect::<Result<Vec<_>>>()?.contains(&true)).then_some(()))
        })?;
    }
    let reads = || cluster.read_disks().iter().map(|reading| reading.counts.reads).sum::<u64>() as f64;
    let mut last = f64::INFINITY;
    loop {
        cluster.forget_bodies()?;
        let before = reads();
        run_stage(cluster, plan, "warm", &Mutex::default(), |_| Ok(()))?;
        let round = reads() - before;
        eprintln!("{name}: a round of warming took {round} reads from the disks");
        if round >= STEADY * std::mem::replace(&mut last, round) {
            return cluster.forget_bodies();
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
