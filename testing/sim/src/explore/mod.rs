//! Random runs. A seed draws a cluster, a load and faults; then everything heals, and every promise is checked.
//!
//! Even seeds are **spells**: one site at a time suffers anything at all, and requests at the other sites must succeed
//! promptly. Odd seeds are **storms**: faults strike anywhere at once, requests may fail, and no answer may be wrong.
//! Either way the record must be linearizable, the replicas must converge, and everything must be readable afterwards.
//! In every third pair of seeds the layout keeps changing meanwhile, by operators' commands and by itself, and half of those copy first. In every
//! fifth pair, those that end in 8 and 9, objects also have their tags changed and expire.
//! Each run ends with an [`ambush`]. That is the broad [`Mix`]; others dwell on moves, expiries, damage or buckets that
//! change their shards. Any of them can have conditional writes, interrupted work, [`deaths`], [`absences`] or [`losses`] added, and its limits made small.
//!
//! A request that misses what it was owed fails the run only at its end, so that it hides no worse failure. A few
//! [`KnownFailure`]s are only reported.

mod absences;
mod ambush;
mod changes;
mod completers;
mod damage;
mod deaths;
mod editors;
mod expirers;
mod faults;
mod importers;
mod intakes;
mod invitations;
mod known;
mod load;
mod lockers;
mod losses;
mod members;
mod mix;
mod register;
mod rights;
mod swappers;
mod verdict;
mod versions;

use std::{collections::BTreeMap, fmt, time::Duration};

use cobble_cluster::Tuning;
use cobble_model::{Format, mutation};
use futures::{future::OptionFuture, join};
use tokio::time::sleep;

use self::{
    absences::Absence, changes::Changes, completers::Completers, editors::Editors, expirers::Expirers, faults::Weather,
    importers::Importers, load::Load, lockers::Lockers, swappers::Swappers, versions::Versions,
};
pub use self::{known::KnownFailure, mix::Mix, verdict::demand_two_sites};
use crate::{Setup, Upgrades, World, fake::Dice, world::PATIENCE};

/// What one or more runs did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub runs: u64,
    pub simulated: Duration,
    pub requests: u64,
    pub failed_requests: u64,
    /// Requests that were required to succeed promptly, and did.
    pub promised_requests: u64,
    /// Each with its story.
    pub known_failures: Vec<(KnownFailure, String)>,
    pub faults: BTreeMap<String, u64>,
    /// How often each [`mutation::reached`] was.
    pub branches: BTreeMap<String, u64>,
    /// Of every message sent, with its time.
    pub digest: u64,
}

impl Report {
    pub fn plus(mut self, other: Self) -> Self {
        self.runs += other.runs;
        self.simulated += other.simulated;
        self.requests += other.requests;
        self.failed_requests += other.failed_requests;
        self.promised_requests += other.promised_requests;
        self.known_failures.extend(other.known_failures);
        self.digest ^= other.digest;
        for (sum, more) in [(&mut self.faults, other.faults), (&mut self.branches, other.branches)] {
            more.into_iter().for_each(|(name, count)| *sum.entry(name).or_default() += count);
        }
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { runs, requests, failed_requests, promised_requests, .. } = self;
        writeln!(f, "{runs} seeds passed, {:.1} simulated hours", self.simulated.as_secs_f64() / 3600.0)?;
        writeln!(
            f,
            "{requests} requests: {promised_requests} had to succeed promptly, {failed_requests} others failed"
        )?;
        let mut known = BTreeMap::new();
        self.known_failures.iter().for_each(|(failure, _)| *known.entry(format!("{failure:?}")).or_default() += 1);
        for (what, counts) in
            [("faults", &self.faults), ("rare branches taken", &self.branches), ("known failures", &known)]
        {
            writeln!(f, "{} {what}", counts.values().sum::<u64>())?;
            counts.iter().try_for_each(|(name, count)| writeln!(f, "{count:>12} {name}"))?;
        }
        Ok(())
    }
}

pub fn has_edits(seed: u64) -> bool {
    seed % 10 >= 8
}

/// Runs one seed of the broad mix.
pub fn run(seed: u64) -> Report {
    run_in(&Mix::BROAD, seed)
}

/// # Panics
/// If a promise is broken other than by a [`KnownFailure`], saying which and how.
pub fn run_in(mix: &Mix, seed: u64) -> Report {
    let dice = Dice::new(!seed);
    let is_storm = seed % mix.storms_every == 1;
    // Safety must not depend on the delay. Requests succeed only if it is longer than they take.
    let mut tuning = Tuning {
        collection_delay: dice.millis(if is_storm { 300..=8_000 } else { 6_000..=15_000 }),
        row_scrub_interval: dice.millis(10_000..=100_000),
        block_scrub_interval: dice.millis(10_000..=30_000),
        quiet_after: Some(dice.millis(mix.quiet_after.clone())),
        least_read_time: Duration::from_millis(if mix.has_slow_disks { 40 } else { 0 }),
        well_after: dice.of("upgrade").millis(1_000..=9_000),
        ..Tuning::default()
    };
    let spares = if (seed / 2 + 1).is_multiple_of(mix.changes_every) { dice.within(1..=4) } else { 0 };
    if spares > 0 && dice.chance(0.5) {
        (tuning.replace_node_after, tuning.replace_site_after) =
            (dice.millis(1_000..=9_000), dice.millis(3_000..=15_000));
    }
    if mix.has_deaths || mix.has_absence {
        let dice = dice.of("stand-ins");
        (tuning.stand_in_after, tuning.stand_in_for_site_after) =
            (dice.millis(1_000..=9_000), dice.millis(3_000..=30_000));
    }
    if dice.of("copying first").chance(0.5) {
        tuning.copy_first_from = 0;
    }
    let mut setup = Setup {
        fast_writes: true,
        seed,
        sites: dice.pick(&[3, 3, 4, 5]),
        nodes_per_site: dice.pick(&[1, 1, 2]) + usize::from(mix.has_deaths),
        partitions: dice.pick(&[1, 2, 4, 8]),
        tuning,
        has_layout: true,
        small_limits: mix.has_small_limits,
    };
    if mix.has_absence {
        let dice = dice.of("absence");
        (setup.sites, setup.nodes_per_site) = dice.pick(&[(4, 1), (4, 1), (3, 2), (3, 2), (4, 2), (5, 1)]);
        (setup.tuning.replace_node_after, setup.tuning.replace_site_after) =
            (dice.millis(60_000..=300_000), dice.millis(90_000..=300_000));
    }
    // Operators may take away the sites that stand in, after which no request is owed anything.
    let spares = if mix.has_absence && !is_storm { 0 } else { spares };
    // The survivor of a loss must keep its places while it is off.
    if mix.ends_in_a_loss {
        let Tuning { replace_node_after, replace_site_after, .. } = Tuning::default();
        (setup.tuning.replace_node_after, setup.tuning.replace_site_after) = (replace_node_after, replace_site_after);
    }
    // As if gossip never told a writer of a move.
    let _unaware = (mix.moves_buckets && is_storm).then(|| mutation::without("write_takes_the_latest_record"));
    mutation::take_counts();
    let report = setup.run(async |world| tell(world, mix, is_storm, spares).await);
    let branches = mutation::take_counts().into_iter().map(|(name, count)| (name.into(), count)).collect();
    Report { branches, ..report }
}

async fn tell(world: &World, mix: &Mix, is_storm: bool, spares: usize) -> Report {
    let weather = Weather::new(world, mix, is_storm);
    let load = Load::new(world, &weather).await;
    let changes = Changes::new(world, &weather, spares).await;
    let has_editors =
        has_edits(world.setup().seed) || mix.doomed_keys > 0 || (mix.moves_buckets && world.setup().seed % 4 >= 2);
    let editors = OptionFuture::from(has_editors.then(|| Editors::new(world, mix.doomed_keys))).await;
    let editing = OptionFuture::from(editors.as_ref().map(|editors| editors.run(&load, &weather)));
    let swappers = OptionFuture::from(mix.has_swaps.then(|| Swappers::new(world))).await;
    let swapping = OptionFuture::from(swappers.as_ref().map(|swappers| swappers.run(&load, &weather)));
    let versions = OptionFuture::from(mix.has_versions.then(|| Versions::new(world))).await;
    let versioning = OptionFuture::from(versions.as_ref().map(|versions| versions.run(world, &weather)));
    let lockers = OptionFuture::from(mix.has_locks.then(|| Lockers::new(world))).await;
    let locking = OptionFuture::from(lockers.as_ref().map(|lockers| lockers.run(world, &weather)));
    let importers = OptionFuture::from(mix.has_imports.then(|| Importers::new(world))).await;
    let importing = OptionFuture::from(importers.as_ref().map(|importers| importers.run(world, &weather)));
    let versioning = futures::future::join3(versioning, locking, importing);
    let completers = OptionFuture::from(mix.has_interruptions.then(|| Completers::new(world))).await;
    let completing = OptionFuture::from(completers.as_ref().map(|completers| completers.run(&load, &weather)));
    let expirers = OptionFuture::from(mix.has_interruptions.then(|| Expirers::new(world))).await;
    let expiring = OptionFuture::from(expirers.as_ref().map(|expirers| expirers.run(world, &weather)));
    let inviting = OptionFuture::from(mix.has_interruptions.then(|| invitations::keep_inviting(world, &weather)));
    let upgrades = mix.has_upgrade.then(|| Upgrades::install(world, (Format::OLDEST, Format::NEWEST)));
    let upgrading =
        OptionFuture::from(upgrades.as_ref().filter(|_| is_storm).map(|it| it.run_until(|| weather.is_over())));
    let intakes = OptionFuture::from(mix.has_imports.then(|| intakes::keep_importing(world, &weather)));
    let rights = async { join!(rights::keep_changing(world, &weather), inviting, intakes).2 };
    // Members are at work by then, so that the dead node holds what they later delete.
    let faults = async {
        let absence = OptionFuture::from(mix.has_absence.then(|| Absence::begin(world, &weather))).await;
        let watch = OptionFuture::from(absence.as_ref().map(|it| it.end_early_if_needed(world, &weather)));
        join!(weather.run(), changes.run(), verdict::keep_judging(world, &weather), watch, upgrading);
        absence
    };
    let (absence, _, intakes, ..) =
        join!(faults, load.run(), rights, editing, swapping, versioning, completing, expiring);
    if let Some(absence) = absence {
        absence.end(world).await;
    }
    world.settle().await;
    world.recover_while(mix.moves_buckets).await;
    if let Some(upgrades) = &upgrades {
        let end = world.elapsed() + PATIENCE;
        upgrades.run_until(|| upgrades.is_done() || world.elapsed() > end).await;
        assert!(upgrades.is_done(), "the upgrade has stopped after {:?}", upgrades.restarted());
        world.recover_while(mix.moves_buckets).await;
    }
    if mix.has_deaths || mix.has_absence {
        absences::takes_further_changes(world).await;
        world.recover_while(mix.moves_buckets).await;
    }
    OptionFuture::from(importers.as_ref().map(|importers| importers.finish(world))).await;
    OptionFuture::from(intakes.as_ref().map(|done| intakes::finish(world, done))).await;
    if mix.moves_buckets {
        world.moves_leave_nothing_behind().await;
    }
    if mix.moves_buckets || mix.has_versions || mix.has_locks || mix.has_imports {
        // Whatever blocks have lost their references are gone after this.
        sleep(world.setup().tuning.collection_delay * 3).await;
    }
    world.converge().await;
    verdict::demand_safety(world).await;
    load.read_everything().await;
    if let Some(editors) = &editors {
        editors.read_everything(world).await;
    }
    if let Some(swappers) = &swappers {
        swappers.read_everything(world).await;
    }
    OptionFuture::from(versions.as_ref().map(|versions| versions.read_everything(world))).await;
    OptionFuture::from(lockers.as_ref().map(|lockers| lockers.read_everything(world))).await;
    OptionFuture::from(importers.as_ref().map(|importers| importers.read_everything(world))).await;
    OptionFuture::from(completers.as_ref().map(|completers| completers.finish_everything(world))).await;
    OptionFuture::from(expirers.as_ref().map(|expirers| expirers.read_everything(world))).await;
    let ambush = OptionFuture::from(mix.has_ambush.then(|| ambush::spring(world))).await;
    let loss = OptionFuture::from(mix.ends_in_a_loss.then(|| losses::suffer(world, mix.moves_buckets))).await;
    let others = ambush.into_iter().chain(loss).map(|name| (name, 1)).chain([("LayoutChange".into(), changes.made())]);
    let report = load.report();
    Report {
        runs: 1,
        simulated: world.elapsed(),
        faults: weather.faults().into_iter().chain(others).collect(),
        digest: world.net().digest(),
        ..report
    }
}
