//! Runs ranges of seeds on many cores, or replays one with a trace.

use std::{
    cell::RefCell,
    panic::{catch_unwind, set_hook},
    process::ExitCode,
};

use clap::{Parser, Subcommand};
use cobble_model::mutation;
use cobble_sim::explore::{self, Mix, Report};
use indicatif::{ParallelProgressIterator, ProgressBar};
use rayon::prelude::*;
use tracing::Level;

/// One seed in this many is run twice, to check that it replays. A prime, so that all kinds of seed are.
const REPLAY_EVERY: u64 = 23;

/// Simulates Cobble clusters under random faults, and checks every promise.
#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    command: Command,
    /// Takes a named rule out of the code, to see whether the checks notice
    #[arg(long, global = true, value_name = "RULE")]
    without: Option<String>,
    /// Dwells on moves during which a site suddenly falls silent
    #[arg(long, global = true)]
    moves: bool,
    /// Dwells on changes of tags that meet a half-made expiry
    #[arg(long, global = true, conflicts_with = "moves")]
    expiries: bool,
    /// Dwells on damaged rows, in one site or in all
    #[arg(long, global = true, conflicts_with_all = ["moves", "expiries"])]
    damage: bool,
    /// Dwells on buckets that move to new shards
    #[arg(long, global = true, conflicts_with_all = ["moves", "expiries", "damage"])]
    shards: bool,
    /// Adds conditional writes
    #[arg(long, global = true)]
    swaps: bool,
    /// Adds completions that are interrupted and repeated, and lifecycle rules that are removed in mid-pass
    #[arg(long, global = true)]
    interruptions: bool,
    /// Has disks say that they are slow, so that reads choose among them, and peek
    #[arg(long, global = true)]
    slow_disks: bool,
    /// Dwells on the versions of objects. With --shards, their bucket moves too
    #[arg(long, global = true, conflicts_with_all = ["moves", "expiries", "damage"])]
    versions: bool,
    /// Dwells on object lock
    #[arg(long, global = true)]
    locks: bool,
    /// Also import another store, again and again
    #[arg(long, global = true)]
    imports: bool,
    /// Makes pages, batches and caps so small that every run crosses them
    #[arg(long, global = true)]
    small_limits: bool,
    /// Has a node die before each bout of faults
    #[arg(long, global = true)]
    deaths: bool,
    /// Has a node dead, with stand-ins, during all faults. A third of the clusters have four sites of one node
    #[arg(long, global = true, conflicts_with = "deaths")]
    absence: bool,
    /// Has the nodes restart by themselves into a new release
    #[arg(long, global = true)]
    upgrade: bool,
    /// Ends with the loss of two replicas of a versioned bucket, while the third is catching up
    #[arg(long, global = true, conflicts_with_all = ["deaths", "absence"])]
    loss: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Runs many seeds, and prints those that fail
    Run {
        #[arg(long, default_value_t = 1000)]
        seeds: usize,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// 0 takes every core
        #[arg(long, default_value_t = 0)]
        threads: usize,
        /// Skips the seeds in which no tags change and nothing expires
        #[arg(long)]
        only_edits: bool,
        /// Fails a seed for a known failure too, instead of only printing it
        #[arg(long)]
        strict: bool,
    },
    /// Runs one seed again, exactly as before, and prints what happens
    Replay {
        seed: u64,
        /// info: faults; debug: requests too; trace: every message
        #[arg(long, default_value_t = Level::DEBUG)]
        level: Level,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    let Options {
        command,
        without,
        moves,
        expiries,
        damage,
        shards,
        swaps,
        interruptions,
        slow_disks,
        versions,
        locks,
        imports,
        small_limits,
        deaths,
        absence,
        upgrade,
        loss,
    } = Options::parse();
    let mix = match (moves, expiries) {
        (true, _) => &Mix::MOVES,
        (_, true) => &Mix::EXPIRIES,
        _ if damage => &Mix::DAMAGE,
        _ if versions && shards => &Mix::MOVING_VERSIONS,
        _ if versions => &Mix::VERSIONS,
        _ if shards => &Mix::SHARDS,
        _ => &Mix::BROAD,
    };
    let mix = &if swaps { mix.with_swaps() } else { mix.clone() };
    let mix = &if interruptions { mix.with_interruptions() } else { mix.clone() };
    let mix = &if slow_disks { mix.with_slow_disks() } else { mix.clone() };
    let mix = &if locks { mix.with_locks() } else { mix.clone() };
    let mix = &if imports { mix.with_imports() } else { mix.clone() };
    let mix = &if small_limits { mix.with_small_limits() } else { mix.clone() };
    let mix = &if deaths { mix.with_deaths() } else { mix.clone() };
    let mix = &if absence { mix.with_an_absence() } else { mix.clone() };
    let mix = &if upgrade { mix.with_an_upgrade() } else { mix.clone() };
    let mix = &if loss { mix.with_a_loss() } else { mix.clone() };
    match command {
        Command::Run { seeds, first, threads, only_edits, strict } => {
            rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
            let wanted = (first..u64::MAX).filter(|&seed| !only_edits || explore::has_edits(seed));
            Ok(run(mix, wanted.take(seeds).collect(), without.as_deref(), strict))
        }
        Command::Replay { seed, level } => {
            let _log = cobble_sim::log_at(level);
            let _without = without.as_deref().map(mutation::without);
            print!("{}", explore::run_in(mix, seed));
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn run(mix: &Mix, seeds: Vec<u64>, without: Option<&str>, is_strict: bool) -> ExitCode {
    thread_local! {
        /// A node's panic ends the run with a second one, and the judge may add a third.
        static PANICS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
    }
    set_hook(Box::new(|panic| PANICS.with_borrow_mut(|panics| panics.push(panic.to_string()))));

    let total = seeds.len() as u64;
    let progress = ProgressBar::new(total);
    let passed = seeds.into_par_iter().progress_with(progress.clone()).filter_map(|seed| {
        let _without = without.map(mutation::without);
        let outcome = catch_unwind(|| {
            let report = explore::run_in(mix, seed);
            assert!(
                !seed.is_multiple_of(REPLAY_EVERY) || explore::run_in(mix, seed) == report,
                "the seed does not replay"
            );
            for (failure, story) in &report.known_failures {
                progress.suspend(|| println!("seed {seed} has the known failure {failure:?}: {story}\n"));
            }
            assert!(!is_strict || report.known_failures.is_empty(), "--strict allows no known failure");
            report
        });
        for panic in PANICS.take() {
            progress.suspend(|| println!("seed {seed} {panic}\n"));
        }
        outcome.ok()
    });
    let report = passed.reduce(Report::default, Report::plus);
    progress.finish_and_clear();
    print!("{report}");
    if report.runs == total {
        return ExitCode::SUCCESS;
    }
    println!("{} seeds FAILED. To see one: cobble-sim replay SEED, with the same options", total - report.runs);
    ExitCode::FAILURE
}
