//! `cobble-lab`: the command line of the lab.

use std::fs::{self, File};
use std::io::BufReader;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser};
use cobble_lab::cluster::Holdings;
use cobble_lab::fault::Fault;
use cobble_lab::load::{self, Credentials, Plan, Record, Sender, Stage};
use cobble_lab::lone_desktop::LoneDesktop;
use cobble_lab::report::{Evidence, Plot, Report};
use cobble_lab::rig::Rig;
use cobble_lab::run::{Lab, Options};
use cobble_lab::sandbox::isolate;
use cobble_lab::scenario::Choice;
use cobble_lab::wan::{Links, Topology, router};
use cobble_lab::{bench, script, slow_motion};
use rayon::prelude::*;
use serde::de::DeserializeOwned;

/// Packets are freed by another thread than made them, which took a sixth of the WAN's time with the system's
/// allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Real processes on an emulated WAN, with load, faults, a judge and a report.
#[derive(Parser)]
#[command(name = "cobble-lab")]
enum Cli {
    /// Measures the figures that Cobble is held to, and prints each beside its bar.
    Bench {
        #[command(flatten)]
        request: bench::Request,
        #[command(flatten)]
        options: Options,
    },
    /// Runs a scenario. Fails on a wrong answer, a failed request at a connected site, or replicas that differ.
    Run {
        #[command(flatten)]
        choice: Choice,
        #[command(flatten)]
        options: Options,
        /// Slows time by this factor, so that the load needs fewer cores. Processors and disks then seem that much faster.
        #[arg(long, value_name = "FACTOR")]
        slow_motion: Option<f64>,
    },
    /// Prints an SVG plot of saved reports.
    #[command(subcommand)]
    Plot(Plot),
    /// Lists the faults that a scenario can hold.
    Faults,
    /// Runs a command of yours beside a scenario's cluster, with no load.
    #[command(after_help = script::HELP)]
    Up {
        #[command(flatten)]
        choice: Choice,
        #[command(flatten)]
        options: Options,
        #[arg(last = true, required = true)]
        command: Vec<String>,
    },
    /// Runs a command of yours beside an emulated WAN, with no cluster.
    #[command(after_help = script::HELP)]
    Wan {
        #[arg(long, default_value_t = 2)]
        sites: usize,
        #[command(flatten)]
        links: Links,
        #[arg(last = true, required = true)]
        command: Vec<String>,
    },
    /// Prints the plan for a load on a cluster that you run yourself. Its faults are yours to inflict, on time.
    Plan {
        #[command(flatten)]
        choice: Choice,
        #[command(flatten)]
        credentials: Credentials,
        /// When the first phase starts, in seconds since 1970.
        #[arg(long)]
        start: u64,
        /// Gives separate machines the same plan. Use a new one for each run [default: random].
        #[arg(long)]
        seed: Option<u64>,
    },
    /// Sends one site's part of a plan to any S3 endpoints, and writes the record to standard output.
    Load {
        stage: Stage,
        #[arg(long)]
        plan: PathBuf,
        #[command(flatten)]
        sender: Sender,
        #[arg(required = true, value_name = "HOST:PORT")]
        endpoints: Vec<String>,
    },
    /// Runs a command of yours on an old desktop, as a plan describes it. Prints what its disk has done, every second.
    /// The disk is slow while the plan's phases run, and you may change their start. If the plan kills this node, the
    /// command is killed, and runs again once the phases have ended.
    Desktop(LoneDesktop),
    /// Joins this machine to a WAN that spans several, whose clocks must agree. Machine M of site N, counting from 0,
    /// gets the address 10.N+1.M.1. Inflicts the plan's cuts, chokes and heals, and prints what it has carried, every
    /// second.
    Router(router::Options),
    /// Checks the records of all of a plan's sites, and reports.
    Judge {
        #[arg(long)]
        plan: PathBuf,
        /// How far the clocks of the machines that ran the load may differ.
        #[arg(long, default_value_t = 0)]
        clock_error_ms: u64,
        /// What `cobble inspect entries` printed on each node, between the traffic and the sweep. With these,
        /// convergence is checked too.
        #[arg(long, value_name = "SITE=FILE")]
        entries: Vec<String>,
        /// How long after the traffic that was, for the report.
        #[arg(long, value_name = "SECONDS", default_value_t = 0.0)]
        inspected_after: f64,
        /// What `cobble-lab desktop` printed, once for each node.
        #[arg(long, value_name = "FILE")]
        disk: Vec<PathBuf>,
        /// What `cobble-lab router` printed, once for each machine.
        #[arg(long, value_name = "FILE")]
        router: Vec<PathBuf>,
        #[arg(long, default_value = "target/lab/judged")]
        out: PathBuf,
        /// Also saves every request, as a table with tabs.
        #[arg(long)]
        trace: bool,
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

fn main() -> ExitCode {
    // In one piece, because the load's processes share standard error.
    let outcome = Cli::parse().execute().map_err(|error| format!("cobble-lab: {error:#}\n"));
    let succeeded = outcome.inspect_err(|complaint| eprint!("{complaint}"));
    if succeeded.unwrap_or(false) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Cli {
    fn execute(self) -> Result<bool> {
        match self {
            Self::Bench { request, options } => {
                let results = bench::run(&Lab { options, isolated: isolate() }, &request)?;
                print!("\n{results}");
                return Ok(results.passed());
            }
            Self::Run { choice, options, slow_motion } => {
                slow_motion.map_or(Ok(()), |factor| slow_motion::enter(factor, &options.out))?;
                let (scenario, lab) = (choice.scenario()?, Lab { options, isolated: isolate() });
                return Ok(show(&lab.run(&scenario)?, &lab.folder(&scenario)));
            }
            Self::Plot(plot) => println!("{}", plot.svg()?),
            Self::Faults => Fault::command().print_help()?,
            Self::Up { choice, options, command } => {
                let lab = Lab { options, isolated: isolate() };
                return lab.with_cluster(&choice.scenario()?, |cluster, plan| {
                    script::run(cluster.rig, Some((cluster, &plan)), &command)
                });
            }
            Self::Wan { sites, links, command } => {
                isolate()?;
                return script::run(
                    &Rig::start(Topology::new(sites, &links)?, &std::env::temp_dir(), &Ok(()))?,
                    None,
                    &command,
                );
            }
            Self::Plan { choice, credentials, start, seed } => {
                let plan = Plan::new(choice.scenario()?, credentials)?;
                let (start, seed) = (SystemTime::UNIX_EPOCH + Duration::from_secs(start), seed.unwrap_or(plan.seed));
                println!("{}", serde_json::to_string(&Plan { start, seed, ..plan })?);
            }
            Self::Load { stage, plan, sender, endpoints } => {
                let resolve = |name: &String| {
                    name.to_socket_addrs()
                        .ok()
                        .and_then(|mut found| found.next())
                        .with_context(|| format!("{name} is no HOST:PORT"))
                };
                let endpoints = endpoints.iter().map(resolve).collect::<Result<Vec<_>>>()?;
                load::run(Plan::read(&plan)?, stage, sender, &endpoints, std::io::stdout())?;
            }
            Self::Desktop(desktop) => return desktop.run(),
            Self::Router(options) => router::run(&options)?,
            Self::Judge { plan, clock_error_ms, entries, inspected_after, disk, router, out, trace, records } => {
                let mut evidence = read_evidence(Plan::read(&plan)?, &records, clock_error_ms)?;
                evidence.add_machines(read_lines(&disk)?, &read_lines(&router)?);
                if !entries.is_empty() {
                    let holdings = read_holdings(&evidence.plan, &entries)?;
                    evidence.replicas = Some(holdings.convergence(inspected_after));
                }
                let report = Report::new(&evidence)?;
                report.save(&out)?;
                evidence.save_failures(&out)?;
                if trace {
                    evidence.save_trace(&out)?;
                }
                return Ok(show(&report, &out));
            }
        }
        Ok(true)
    }
}

fn show(report: &Report, folder: &Path) -> bool {
    eprintln!("The plots are in {}", folder.join("report.html").display());
    print!("\n{report}");
    report.passed()
}

/// Each file's lines of JSON.
fn read_lines<T: DeserializeOwned + Send>(paths: &[PathBuf]) -> Result<Vec<Vec<T>>> {
    let read = |path: &PathBuf| {
        let lines = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        // The last line may still be being written.
        Ok(lines.lines().map_while(|line| serde_json::from_str(line).ok()).collect())
    };
    paths.par_iter().map(read).collect()
}

fn read_holdings(plan: &Plan, entries: &[String]) -> Result<Holdings> {
    let mut holdings = Holdings::default();
    for named in entries {
        let (site, path) = named.split_once('=').with_context(|| format!("{named} is not SITE=FILE"))?;
        let lines = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
        holdings.add(plan.topology.site(site)?, &lines)?;
    }
    Ok(holdings)
}

fn read_evidence(plan: Plan, paths: &[PathBuf], clock_error_ms: u64) -> Result<Evidence> {
    let mut records = Vec::new();
    for path in paths {
        let read = File::open(path)
            .map_err(Into::into)
            .and_then(|file| Record::read_all(BufReader::new(file)).collect::<Result<Vec<_>>>());
        records.extend(read.with_context(|| format!("cannot read {}", path.display()))?);
    }
    let (absences, clock_error) = ([plan.scenario.outages()?, plan.scenario.deaths()?].concat(), clock_error_ms * 1000);
    Ok(Evidence {
        plan,
        records,
        absences,
        samples: Vec::new(),
        disks: Vec::new(),
        restarts: None,
        replicas: None,
        has_wan: true,
        clock_error,
    })
}
