//! Running a scenario in a fresh world.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    time::Duration,
};

use cobble_cluster::Tuning;
use cobble_model::mutation;
use futures::FutureExt;
use tokio::{
    runtime::{Builder, RngSeed},
    time::timeout,
};

use crate::{
    World,
    fake::{shifted, until_a_task_panics},
};

/// A scenario that lasts this long in simulated time is stuck.
const LONGEST_SCENARIO: Duration = Duration::from_secs(6 * 3600);
/// How many draws [`needs_rule`] looks at, and how far apart their seeds are.
const DRAWS: u64 = 32;
const BETWEEN_DRAWS: u64 = 1 << 32;

thread_local! {
    static REDRAWN_BY: Cell<u64> = const { Cell::new(0) };
}

/// The cluster that a scenario begins with.
#[derive(Clone)]
pub struct Setup {
    pub seed: u64,
    pub sites: usize,
    pub nodes_per_site: usize,
    pub partitions: u16,
    /// Whether writes may take one trip. Most scenarios are about the two trips of the others.
    pub fast_writes: bool,
    pub tuning: Tuning,
    pub has_layout: bool,
    /// Whether pages, batches and caps are so small that a few keys cross them.
    pub small_limits: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            seed: 0,
            sites: 3,
            nodes_per_site: 1,
            partitions: 8,
            fast_writes: false,
            tuning: Tuning::default(),
            has_layout: true,
            small_limits: false,
        }
    }
}

impl Setup {
    /// Starts the cluster, gives it a layout, runs the scenario, and judges every request that it recorded.
    ///
    /// # Panics
    /// If the record is not linearizable, if a node has thrown away a copy that was needed, or else if the scenario or any
    /// node does. So no other failure hides a wrong answer.
    pub fn run<T>(mut self, scenario: impl AsyncFnOnce(&World) -> T) -> T {
        self.seed = shifted(self.seed).wrapping_add(REDRAWN_BY.get());
        self.tuning.quiet_after = self.tuning.quiet_after.filter(|_| self.fast_writes);
        mutation::set_small_limits(self.small_limits);
        let _log = crate::log::log_if_asked();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&self.seed.to_le_bytes()))
            .build()
            .expect("a runtime without I/O needs nothing from the system");
        let whole = async {
            let world = World::new(self);
            let _ending = Ending(&world);
            let story = async {
                world.found().await;
                timeout(LONGEST_SCENARIO, scenario(&world)).await.expect("the scenario never ended")
            };
            let outcome = AssertUnwindSafe(until_a_task_panics(story)).catch_unwind().await;
            let verdict = world.record.lock().verdict();
            assert!(verdict.is_clean(), "{verdict}");
            world.custody.lock().first_breach.take().inspect(|breach| panic!("{breach}"));
            outcome.unwrap_or_else(|panic| resume_unwind(panic))
        };
        runtime.block_on(whole)
    }
}

/// Frees the nodes however the scenario ends, so that one process can run any number of them.
struct Ending<'a>(&'a World);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.nodes().into_iter().for_each(|node| self.0.crash(node));
    }
}

/// Runs a scenario twice: it must pass as the code stands, and fail once the named [`mutation::rule`] is taken out.
///
/// A draw that does not need the rule is followed by another, up to [`DRAWS`]. As the code stands, each of them must
/// pass, so no failure is ever tried again, and the test cannot pass unless losing the rule would fail it.
pub fn needs_rule(rule: &str, scenario: impl Fn()) {
    let skipped_before = mutation::times(rule);
    let is_needed = |draw| {
        let _draw = Redrawn::by(draw * BETWEEN_DRAWS);
        scenario();
        let (_without, skipped_before) = (mutation::without(rule), mutation::times(rule));
        eprintln!("Now without the rule {rule:?}, so a failure should follow.");
        let failed = catch_unwind(AssertUnwindSafe(&scenario)).is_err();
        let came_to_it = mutation::times(rule) > skipped_before;
        assert!(came_to_it || !failed, "the scenario failed, and never came to a rule named {rule:?}");
        failed
    };
    if !(0..DRAWS).any(is_needed) {
        assert!(mutation::times(rule) > skipped_before, "the scenario never came to a rule named {rule:?}");
        panic!("the scenario passes without the rule {rule:?} too");
    }
}

/// Adds to the seed of every world that this thread runs, until it is dropped.
pub(crate) struct Redrawn(u64);

impl Redrawn {
    pub(crate) fn by(shift: u64) -> Self {
        Self(REDRAWN_BY.replace(REDRAWN_BY.get() + shift))
    }
}

impl Drop for Redrawn {
    fn drop(&mut self) {
        REDRAWN_BY.set(self.0);
    }
}

#[test]
fn a_rule_is_shown_to_be_needed_only_if_every_draw_until_then_passes_with_it() {
    let passes = |needed_from: u64, broken_in: u64| {
        let scenario = || {
            let draw = REDRAWN_BY.get() / BETWEEN_DRAWS;
            assert!((mutation::rule("a_rule") || draw < needed_from) && draw != broken_in);
        };
        catch_unwind(|| needs_rule("a_rule", scenario)).is_ok()
    };
    assert!(passes(0, DRAWS) && passes(DRAWS - 1, DRAWS) && !passes(DRAWS, DRAWS));
    assert!((0..=2).all(|broken_in| !passes(2, broken_in)));
}
