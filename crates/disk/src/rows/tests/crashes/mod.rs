//! The crash simulation: the engine that ships, on a [fake disk](crate::vfs::fake) and a fake [index].
//!
//! A run does random work, and at every step also starts another [life] from what a crash there would leave. Each is
//! judged by a plain [model]. `docs/internals/protocols/disk.md` has the faults, and how to replay a seed.

mod index;
mod life;
mod model;
mod witness;

use std::{env, ops::Range, panic::catch_unwind, sync::Arc};

use cobble_model::mutation::{set_small_limits, take_counts, without};
use rand::{Rng, seq::IndexedRandom};

use self::life::{VIOLATION, World};
use crate::{
    rows::waiver,
    vfs::fake::{Dice, Weather},
};

/// What happens besides crashes and power cuts.
#[derive(Clone, Copy, Debug)]
struct Faults {
    failing_writes: bool,
    failing_reads: bool,
    fills: bool,
    damage: bool,
    restores: bool,
    /// Most commits then waive the next one's receipt.
    strain: bool,
    filler_in_bodies: bool,
    /// Backups may then be snapshots, and are taken and put back at any time.
    witness: bool,
    /// Also after a power cut has taken the witness's newest note.
    dares_a_lagging_witness: bool,
    /// Syncs at times take longer than a waiver lasts.
    stalls: bool,
    pauses: bool,
}

/// The seeds from this one on have a strained disk.
const STRAINED: u64 = 10_000_000_000;
/// And from this one on, half of the values are the text that fills unused logs.
const WITH_FILLER: u64 = 2 * STRAINED;
/// From this one on the store has a witness, as in a node. The others show what it notices by itself.
const WITNESSED: u64 = 3 * STRAINED;
/// And from this one on, its disk is strained and stalls.
const STALLING: u64 = 4 * STRAINED;

impl Faults {
    /// Seeds go through all combinations in turn.
    fn of(seed: u64) -> Self {
        let [failing_writes, damage, restores, fills, failing_reads, sixth] =
            [0, 1, 2, 3, 4, 5].map(|bit| seed >> bit & 1 == 1);
        let [witness, stalls] = [WITNESSED, STALLING].map(|first| seed >= first);
        Self {
            failing_writes,
            failing_reads,
            fills,
            damage,
            restores,
            strain: stalls || if witness { sixth } else { seed >= STRAINED },
            filler_in_bodies: (WITH_FILLER..WITNESSED).contains(&seed),
            witness,
            dares_a_lagging_witness: false,
            stalls,
            pauses: stalls && sixth,
        }
    }

    fn weather(self, dice: &mut Dice) -> Weather {
        let mut chance = |is_on| if is_on { *[0.0, 0.03, 0.2].choose(dice).unwrap() } else { 0.0 };
        let (failing_writes, failing_reads) = (chance(self.failing_writes), chance(self.failing_reads));
        let room = (self.fills && dice.random()).then(|| dice.random_range(0..12));
        let sync_time = if self.stalls && dice.random_bool(0.3) { waiver::LASTS / 5 * 6 } else { 0 };
        Weather { failing_writes, failing_reads, room, sync_time }
    }
}

/// Returns the story of the run's main line. With `minds_alarms`, a sound disk must lose nothing and raise no alarm.
fn run(seed: u64, minds_alarms: bool) -> Vec<Arc<str>> {
    set_small_limits(true);
    World::new(seed, Faults::of(seed), minds_alarms).run(0)
}

fn seeds(count: u64) -> Range<u64> {
    let first = env::var("COBBLE_SEED_SHIFT").map_or(0, |shift| shift.parse().unwrap());
    first..first + count
}

fn assert_safe(seeds: Range<u64>) {
    seeds.clone().for_each(|seed| drop(run(seed, true)));
    let counts = take_counts();
    println!("seeds {seeds:?}: {counts:?}");
    let runs = seeds.end - seeds.start;
    assert!(counts["starts"] > 300 * runs && counts["commits"] > 50 * runs && counts["compactions"] > 10 * runs);
    assert!(seeds.start < STRAINED || counts["frames"] > 3 * runs && counts["mended frames"] > 0);
    assert!(seeds.start < WITNESSED || counts["exposed by the witness alone"] > runs);
}

#[test]
fn no_crash_loses_a_commit_in_silence() {
    assert_safe(seeds(128));
}

#[test]
fn nor_does_one_on_a_strained_disk() {
    let Range { start, end } = seeds(64);
    assert_safe(STRAINED + start % STRAINED..STRAINED + end % STRAINED);
}

#[test]
fn nor_does_one_after_bodies_that_look_like_an_unused_log() {
    let Range { start, end } = seeds(32);
    assert_safe(WITH_FILLER + start % STRAINED..WITH_FILLER + end % STRAINED);
}

#[test]
fn nor_does_a_snapshot_or_a_backup_at_any_time_beside_a_witness() {
    let Range { start, end } = seeds(64);
    assert_safe(WITNESSED + start % STRAINED..WITNESSED + end % STRAINED);
}

#[test]
fn nor_does_a_stall_lose_one_or_raise_an_alarm() {
    let Range { start, end } = seeds(64);
    assert_safe(STALLING + start % STRAINED..STALLING + end % STRAINED);
}

/// A survey then reads the index once, and not twice.
#[test]
fn nor_does_one_with_the_real_limits() {
    set_small_limits(false);
    seeds(32).for_each(|seed| drop(World::new(seed, Faults::of(seed), true).run(0)));
    assert!(take_counts()["compactions"] > 10 * 32);
}

#[test]
#[ignore = "takes over an hour"]
fn no_crash_loses_a_commit_in_silence_with_new_seeds() {
    let first = u64::from(rand::random::<u32>());
    let firsts = [0, STRAINED, WITH_FILLER, WITNESSED, STALLING].map(|kind| kind + first);
    firsts.into_iter().for_each(|first| assert_safe(first..first + 20_000));
}

#[test]
fn a_seed_replays_its_run() {
    for seed in seeds(32).step_by(7) {
        let counted = || (run(seed, true), take_counts());
        assert!(counted() == counted(), "seed {seed}");
    }
}

/// Demands a violation without the rule, in a seed that passes with it. The search begins at `first`, which is a seed
/// that has shown it before.
fn needs_rule<T>(rule: &str, first: u64, minds_alarms: bool, run: fn(u64, bool) -> T) {
    let fails = |&seed: &u64| {
        let _without = without(rule);
        let Err(panic) = catch_unwind(|| run(seed, minds_alarms)) else { return false };
        assert!(panic.downcast_ref::<String>().is_some_and(|text| text.starts_with(VIOLATION)), "another panic");
        true
    };
    let seed = (first..first + 10_000).find(fails).unwrap_or_else(|| panic!("nothing fails without {rule}"));
    println!("{rule} shows with seed {seed}");
    run(seed, true);
}

#[test]
fn a_waiver_is_not_used_once_its_revocation_has_failed() {
    let run = |seed, minds_alarms| {
        let faults = Faults { damage: true, ..Faults::of(STRAINED) };
        World::new(seed, faults, minds_alarms).run_a_failing_revocation();
    };
    needs_rule("waiver_ends_before_its_revocation", 0, false, run);
}

/// Known issue 2540. It demands a silent loss, in a seed that passes without such a rollback.
#[test]
fn a_snapshot_from_just_before_a_power_cut_is_noticed() {
    let fails = |&seed: &u64| {
        set_small_limits(true);
        let world = || World::new(seed, Faults { dares_a_lagging_witness: true, ..Faults::of(seed) }, true);
        let Err(panic) = catch_unwind(|| world().run(0)) else { return false };
        assert!(panic.downcast_ref::<String>().is_some_and(|text| text.contains("differ in silence")), "another panic");
        true
    };
    run((WITNESSED..WITNESSED + 10_000).find(fails).expect("known issue 2540 no longer shows"), true);
}

macro_rules! needs_rules {
    ($minds_alarms:literal: $($rule:ident $first:literal),*) => {
        $(#[test]
        fn $rule() {
            super::needs_rule(stringify!($rule), $first, $minds_alarms, super::run);
        })*
    };
}

/// Without any of these, the store shows wrong or old rows and says nothing.
mod silent_loss_without {
    needs_rules!(false:
        changed_row_is_not_moved 0,
        claim_excludes_later_times 55,
        claim_is_checked 4,
        commit_tells_the_witness 30_000_000_004,
        first_count_is_synced 30_000_000_005,
        start_tells_the_witness 30_000_000_005,
        empty_commit_follows_a_failure 11,
        frame_that_resembles_filler_gets_a_receipt 20_000_000_002,
        gap_is_noted_before_it_is_passed 1602,
        log_reaches_its_receipt 3,
        losses_are_saved_first 14,
        lost_receipt_makes_a_copy 7,
        missing_commit_is_a_gap 226,
        receipt_has_its_own_descriptor 479,
        receipt_is_synced 2,
        record_is_checked 2,
        start_breaks_the_claim_of_a_lost_commit 2311,
        time_of_a_waived_log_is_checked 10_000_000_004,
        written_frame_counts_as_a_receipt 10_000_000_002,
        broken_waiver_stands 10_000_000_061,
        value_is_checked 2,
        values_without_an_index_are_a_loss 2
    );
}

/// Without any of these the store fails in some way, mostly by losing rows or counting as put back on a sound disk.
mod violation_without {
    needs_rules!(true:
        active_log_is_not_compacted 0,
        claim_names_every_unsynced_time 0,
        failed_commit_is_displaced 1,
        index_is_flushed_before_a_file_goes 0,
        log_of_a_failed_commit_is_kept 473,
        name_of_a_mark_is_synced 0,
        name_of_a_new_file_is_synced 0,
        new_store_has_both_receipts 0,
        owed_receipt_precedes_a_commit 199,
        record_is_synced 0,
        repeat_spares_a_failed_commit 353,
        replay_reads_past_the_cache 209,
        replay_syncs_first 0,
        replayed_commit_gets_a_receipt 5,
        salt_is_saved_first 0,
        sorted_file_is_synced 0,
        start_syncs_the_names 247,
        start_waits_for_an_error_to_pass 16,
        time_of_a_mark_is_synced 0,
        time_replaces_a_lost_commits_receipt 601_031,
        torn_commit_is_dropped 0,
        unread_value_keeps_its_file 212,
        failure_ends_waivers 10_000_000_001,
        failure_seals_a_waived_log 10_000_000_592,
        filler_is_synced 10_000_000_032,
        frame_with_filler_is_torn 10_000_000_006,
        header_stands_in_for_a_spoilt_guard 10_000_000_133,
        late_waiver_is_revoked 40_000_000_032,
        time_is_read_after_the_syncs 40_000_000_000,
        mended_values_are_synced 10_000_000_104,
        parity_mends_a_spoilt_page 10_000_000_002,
        revocation_is_read_past_the_cache 10_000_000_976,
        revocation_is_synced 10_000_000_000,
        time_of_a_waived_log_is_synced 10_000_000_000,
        waived_log_is_kept 10_000_000_037,
        waiver_is_revoked 10_000_000_001,
        waiver_runs_out 10_000_000_009
    );
}
