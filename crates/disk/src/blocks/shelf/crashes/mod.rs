//! The crash simulation of the packs: the shelf that ships, on a [fake disk](crate::vfs::fake) and fake [rows].
//!
//! A run stores and removes blocks at random, and at every step also opens another shelf on what a crash there would leave.
//! `docs/internals/protocols/disk.md` has the faults, and how to replay a seed.

mod life;
mod rows;

use std::{env, ops::Range, panic::catch_unwind, sync::Arc};

use cobble_model::mutation::{set_small_limits, take_counts, without};
use rand::{Rng, seq::IndexedRandom};

use self::life::{VIOLATION, World};
use crate::vfs::fake::{Dice, Weather};

/// What happens besides crashes and power cuts.
#[derive(Clone, Copy, Debug)]
struct Faults {
    failing_writes: bool,
    failing_reads: bool,
    fills: bool,
    /// It is lost whole, or a power cut spoils the end of its log.
    harms_the_index: bool,
}

impl Faults {
    /// Errors come in bursts, of a few actions each.
    fn weather(self, dice: &mut Dice) -> Weather {
        let mut chance = |is_on| if is_on { *[0.0, 0.0, 0.05, 0.4].choose(dice).unwrap() } else { 0.0 };
        let (failing_writes, failing_reads) = (chance(self.failing_writes), chance(self.failing_reads));
        let room = (self.fills && dice.random()).then(|| dice.random_range(0..12));
        Weather { failing_writes, failing_reads, room, ..Weather::default() }
    }
}

/// Seeds go through all combinations of faults in turn. Returns the story of the run's main line.
fn run(seed: u64) -> Vec<Arc<str>> {
    set_small_limits(true);
    let [failing_writes, harms_the_index, fills, failing_reads] = [0, 1, 2, 3].map(|bit| seed >> bit & 1 == 1);
    World::new(seed, Faults { failing_writes, failing_reads, fills, harms_the_index }).run(0)
}

fn assert_safe(seeds: Range<u64>) {
    seeds.clone().for_each(|seed| drop(run(seed)));
    let (counts, runs) = (take_counts(), seeds.end - seeds.start);
    println!("seeds {seeds:?}: {counts:?}");
    assert!(counts["openings"] > 200 * runs && counts["puts"] > 50 * runs && counts["saved blocks"] > 500 * runs);
}

#[test]
fn no_crash_loses_a_block() {
    let first = env::var("COBBLE_SEED_SHIFT").map_or(0, |shift| shift.parse().unwrap());
    assert_safe(first..first + 256);
}

#[test]
#[ignore = "takes many minutes"]
fn no_crash_loses_a_block_with_new_seeds() {
    let first = u64::from(rand::random::<u32>());
    assert_safe(first..first + 20_000);
}

#[test]
fn a_seed_replays_its_run() {
    for seed in 0..16 {
        let counted = || (run(seed), take_counts());
        assert!(counted() == counted(), "seed {seed}");
    }
}

/// Demands a violation without the rule, in a seed that passes with it.
fn needs_rule(rule: &str) {
    let fails = |&seed: &u64| {
        let _without = without(rule);
        let Err(panic) = catch_unwind(|| run(seed)) else { return false };
        assert!(panic.downcast_ref::<String>().is_some_and(|text| text.starts_with(VIOLATION)), "another panic");
        true
    };
    let seed = (0..2000).find(fails).unwrap_or_else(|| panic!("nothing fails without {rule}"));
    println!("{rule} shows with seed {seed}");
    run(seed);
}

mod violation_without {
    macro_rules! needs_rules {
        ($($rule:ident),*) => {
            $(#[test]
            fn $rule() {
                super::needs_rule(stringify!($rule));
            })*
        };
    }

    needs_rules!(
        halted_index_confirms_no_block,
        halted_index_stops_appends,
        index_forgets_before_a_hole,
        last_pack_is_read_on,
        name_of_a_pack_is_synced,
        name_of_an_unread_pack_is_synced,
        pack_is_synced,
        record_fills_its_last_page,
        record_in_a_pack_is_checked,
        sound_record_stays_in_its_place,
        unread_pack_is_read_past_the_cache,
        unread_pack_is_synced
    );
}
