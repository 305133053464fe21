//! Running a scenario in a fresh world.

use std::{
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
    /// If the record is not linearizable, or else if the scenario or any node does. So no other failure hides a wrong answer.
    pub fn run<T>(mut self, scenario: impl AsyncFnOnce(&World) -> T) -> T {
        self.seed = shifted(self.seed);
        self.tuning.quiet_after = self.tuning.quiet_after.filter(|_| self.fast_writes);
        mutation::set_small_limits(self.small_limits);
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
pub fn needs_rule(rule: &str, scenario: impl Fn()) {
    scenario();
    let _without = mutation::without(rule);
    let skipped_before = mutation::times(rule);
    eprintln!("Now without the rule {rule:?}, so a failure should follow.");
    let failed = catch_unwind(AssertUnwindSafe(scenario)).is_err();
    assert!(mutation::times(rule) > skipped_before, "the scenario never came to a rule named {rule:?}");
    assert!(failed, "the scenario passes without the rule {rule:?} too");
}

/// How surely a scenario shows its bug. Nearly any change to the product draws every seed anew.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shows {
    /// So a pass means that the bug is mended, and the mark must go.
    Always,
    OnSomeDraws,
}

/// Marks a scenario that shows a bug which is still open. It is expected to fail, with a message that contains `reason`.
pub fn known_issue(shows: Shows, reason: &str, scenario: impl FnOnce()) {
    eprintln!("This is a known issue, so a failure should follow: {reason:?}");
    match catch_unwind(AssertUnwindSafe(scenario)) {
        Ok(()) => assert!(shows == Shows::OnSomeDraws, "it passes, so remove its mark and the README's known issue"),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            if !message.is_some_and(|message| message.contains(reason)) {
                resume_unwind(panic);
            }
        }
    }
}

#[test]
fn a_known_issue_excuses_only_its_own_failure() {
    let passes = |shows, scenario: fn()| catch_unwind(|| known_issue(shows, "the reason", scenario)).is_ok();
    for shows in [Shows::Always, Shows::OnSomeDraws] {
        assert!(passes(shows, || panic!("for the reason")) && !passes(shows, || panic!("for another")));
        assert_eq!(passes(shows, || ()), shows == Shows::OnSomeDraws);
    }
}
