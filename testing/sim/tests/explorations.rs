//! A few random runs, and evidence that random runs are worth something. `cobble-sim run` does as many as you like.

use std::panic::catch_unwind;

use cobble_model::mutation;
use cobble_sim::{Failure, Setup, explore};
use rayon::prelude::*;

/// A known failure is excused only while it is rare. In the mixes that meet most, one request in 1,700 does.
fn sum_of(reports: impl ParallelIterator<Item = explore::Report>) -> explore::Report {
    let report = reports.reduce(explore::Report::default, explore::Report::plus);
    assert!(report.known_failures.len() as u64 * 100 < report.promised_requests, "too many known failures: {report}");
    report
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let reports = (0..48).into_par_iter().map(explore::run);
    let report = sum_of(reports);
    assert!(report.promised_requests > 1000 && report.failed_requests > 100, "{report}");
}

/// Known issues 56 and 57. Such a write was owed a prompt success.
#[test]
#[ignore = "it may take hundreds of seeds"]
fn a_plain_write_beside_a_change_of_tags_succeeds_promptly() {
    cobble_sim::known_issue(cobble_sim::Shows::Always, "a write beside a change of tags", || {
        let is_one = |story: &String| story.contains("of an edited object") || story.contains("of an expired object");
        let story_of = |seed| explore::run(seed).known_failures.into_iter().map(|(_, story)| story).find(is_one);
        let found = (0..5000).into_par_iter().find_map_any(story_of);
        assert!(found.is_none(), "a write beside a change of tags failed or was slow: {found:?}");
    });
}

/// Known issue 56. The copy was owed a prompt success.
#[test]
#[ignore = "it may take hundreds of seeds"]
fn a_copy_of_an_upload_that_is_being_completed_succeeds_promptly() {
    cobble_sim::known_issue(cobble_sim::Shows::Always, "a copy waited for its source", || {
        let failures_of = |seed| explore::run_in(&explore::Mix::SHARDS, seed).known_failures;
        let is_one = |(failure, _): &(_, String)| *failure == explore::KnownFailure::CopyWaitsForItsSource;
        let found = (0..5000).into_par_iter().find_map_any(|seed| failures_of(seed).into_iter().find(is_one));
        assert!(found.is_none(), "a copy waited for its source: {found:?}");
    });
}

#[test]
fn the_first_seeds_with_damaged_rows_keep_every_promise() {
    let reports = (0..32).into_par_iter().map(|seed| explore::run_in(&explore::Mix::DAMAGE, seed));
    let report = sum_of(reports);
    for branch in ["damaged_range_is_closed", "bookkeeping_is_lost"] {
        assert!(report.branches.contains_key(branch), "{report}");
    }
}

#[test]
fn the_first_seeds_with_moving_buckets_keep_every_promise() {
    let reports = (0..16).into_par_iter().map(|seed| explore::run_in(&explore::Mix::SHARDS, seed));
    let report = sum_of(reports);
    for branch in ["bucket_moved", "entry_copied", "read_from_the_old_set"] {
        assert!(report.branches.contains_key(branch), "{report}");
    }
}

#[test]
fn the_first_seeds_with_versions_keep_every_promise() {
    let seeds = (0..16).into_par_iter().map(|seed| explore::run_in(&explore::Mix::VERSIONS, seed));
    let moving = (0..8).into_par_iter().map(|seed| explore::run_in(&explore::Mix::MOVING_VERSIONS, seed));
    let report = sum_of(seeds.chain(moving));
    for branch in ["version_promoted", "head_renewed", "bucket_moved"] {
        assert!(report.branches.contains_key(branch), "{report}");
    }
}

#[test]
fn the_first_seeds_that_end_in_a_loss_keep_every_version_that_the_survivor_held() {
    let mix = explore::Mix::VERSIONS.with_a_loss().with_small_limits();
    let report = sum_of((0..22).into_par_iter().map(|seed| explore::run_in(&mix, seed)));
    assert!(report.branches.contains_key("version_displaced"), "{report}");
}

#[test]
fn the_first_seeds_with_object_lock_keep_every_promise() {
    let mixes = [explore::Mix::BROAD.with_locks(), explore::Mix::SHARDS.with_locks()];
    (0..12).into_par_iter().for_each(|seed| _ = explore::run_in(&mixes[usize::from(seed >= 8)], seed));
    find_planted_bugs(
        &mixes[0],
        ANY_FAILURE,
        &[
            ("removal_heeds_the_lock", 0),
            ("step_follows_the_head_that_it_read", 0),
            ("rolling_default_keeps_what_is_replaced", 1),
        ],
    );
}

#[test]
fn the_first_seeds_with_imports_keep_every_promise() {
    let (broad, moving) = (explore::Mix::BROAD.with_imports(), explore::Mix::SHARDS.with_imports().with_small_limits());
    let reports = (0..12).into_par_iter().map(|seed| explore::run_in(if seed < 8 { &broad } else { &moving }, seed));
    let report = reports.reduce(explore::Report::default, explore::Report::plus);
    assert!(report.branches.contains_key("import_planned_again"), "{report}");
    let rules = ["change_leaves_a_trace", "import_looks_at_traces_last", "import_replaces_only_what_it_saw"];
    find_planted_bugs(&broad, "an import has changed", &rules.map(|rule| (rule, 0)));
}

#[test]
fn the_first_seeds_with_conditional_writes_keep_every_promise() {
    let mixes = [explore::Mix::BROAD.with_swaps(), explore::Mix::SHARDS.with_swaps()];
    let reports = (0..32).into_par_iter().map(|seed| explore::run_in(&mixes[usize::from(seed >= 24)], seed));
    let report = sum_of(reports);
    for branch in ["key_is_settled", "late_write_is_finished", "swap_in_the_old_set"] {
        assert!(report.branches.contains_key(branch), "{report}");
    }
}

#[test]
fn the_first_seeds_with_slow_disks_keep_every_promise() {
    use explore::Mix;
    let mixes = [Mix::BROAD, Mix::BROAD.with_swaps(), Mix::DAMAGE, Mix::SHARDS].map(|mix| mix.with_slow_disks());
    let report = sum_of((0..16).into_par_iter().map(|seed| explore::run_in(&mixes[seed as usize / 4], seed)));
    assert!(report.branches.contains_key("peek_found_the_body"), "{report}");
}

#[test]
fn the_first_seeds_with_interruptions_keep_every_promise() {
    let mixes = [explore::Mix::BROAD.with_interruptions(), explore::Mix::SHARDS.with_interruptions()];
    let reports = (0..12).into_par_iter().map(|seed| explore::run_in(&mixes[usize::from(seed >= 8)], seed));
    let report = sum_of(reports);
    for branch in ["read_met_a_provisional_object", "listing_met_a_provisional_object"] {
        assert!(report.branches.contains_key(branch), "{report}");
    }
}

#[test]
fn the_first_seeds_with_a_dead_node_besides_keep_every_promise() {
    let mix = explore::Mix::BROAD.with_deaths();
    let report = sum_of((0..8).into_par_iter().map(|seed| explore::run_in(&mix, seed)));
    for branch in ["stand_ins_are_proposed", "return_is_proposed"] {
        assert!(report.branches.contains_key(branch), "{report}");
    }
}

#[test]
fn the_first_seeds_with_an_upgrade_keep_every_promise_and_finish_it() {
    let mix = explore::Mix::BROAD.with_an_upgrade();
    assert_eq!(sum_of((0..6).into_par_iter().map(|seed| explore::run_in(&mix, seed))).runs, 6);
}

#[test]
fn the_first_seeds_that_begin_with_stand_ins_keep_every_promise_and_come_to_rest() {
    let mix = explore::Mix::BROAD.with_an_absence();
    let report = sum_of((0..8).into_par_iter().map(|seed| explore::run_in(&mix, seed)));
    assert!(report.promised_requests > 0 && report.branches.contains_key("return_is_proposed"), "{report}");
}

#[test]
fn the_first_seeds_with_small_limits_keep_every_promise() {
    use explore::Mix;
    let mixes = [Mix::BROAD.with_swaps(), Mix::DAMAGE, Mix::EXPIRIES, Mix::VERSIONS, Mix::MOVING_VERSIONS];
    (0..20).into_par_iter().for_each(|seed| _ = explore::run_in(&mixes[seed as usize / 4].with_small_limits(), seed));
}

/// Takes each rule out, and demands a seed whose run then fails with a message that contains `symptom`. The seed that
/// last did so is tried first, since a search costs hundreds of runs.
fn find_planted_bugs(mix: &explore::Mix, symptom: &str, rules_and_last_seeds: &[(&str, u64)]) {
    for &(rule, last_seed) in rules_and_last_seeds {
        let fails = |&seed: &u64| {
            let _without = mutation::without(rule);
            let panic = catch_unwind(|| explore::run_in(mix, seed)).err();
            panic.is_some_and(|panic| panic.downcast_ref::<String>().map_or("", String::as_str).contains(symptom))
        };
        if !fails(&last_seed) {
            let seed = (0..seeds_to_search(rule)).into_par_iter().find_any(fails);
            let seed = seed.unwrap_or_else(|| panic!("no seed needs the rule {rule:?}"));
            println!("The rule {rule:?} is now needed by seed {seed}, which would be quicker to try first.");
        }
    }
}

/// The stamp clock hides one of these bugs in all but about one run of 4,000. `scenarios/entries.rs` shows it every time.
fn seeds_to_search(rule: &str) -> u64 {
    if rule == "stamp_above_what_was_heard" { 20_000 } else { 2_000 }
}

const ANY_FAILURE: &str = "";
const A_WRONG_ANSWER: &str = "violations";

#[test]
fn random_runs_find_planted_bugs_in_versions() {
    let rules = [
        ("current_version_is_archived_first", 0),
        ("promotion_removes_a_stray_copy", 250),
        ("reader_follows_a_promotion", 31),
    ];
    find_planted_bugs(&explore::Mix::VERSIONS, ANY_FAILURE, &rules);
}

#[test]
fn random_runs_find_planted_bugs_in_conditional_writes() {
    let rules = [
        ("swap_tests_its_base", 0),
        ("swap_heeds_promises", 82),
        ("swap_looks_for_itself", 250),
        ("swap_supersedes_nothing", 502),
    ];
    find_planted_bugs(&explore::Mix::BROAD.with_swaps(), A_WRONG_ANSWER, &rules);
}

#[test]
fn random_runs_find_a_planted_bug_in_the_verdict_on_safety() {
    find_planted_bugs(&explore::Mix::BROAD, "called safe", &[("survey_counts_on_no_silent_node", 31)]);
}

#[test]
fn a_seed_replays_message_for_message() {
    (0..6).into_par_iter().for_each(|seed| assert_eq!(explore::run(seed), explore::run(seed)));
}

#[test]
fn random_runs_find_planted_bugs_without_being_told_where() {
    let rules = [
        ("two_copies", 0),
        ("stamp_above_what_was_heard", 8929),
        ("write_back", 1250),
        ("list_merges_tombstones", 125),
        ("joining_does_not_count", 188),
        ("release_waits_for_resolved_watermarks", 38),
    ];
    find_planted_bugs(&explore::Mix::BROAD, ANY_FAILURE, &rules);
}

#[test]
#[should_panic = "a node panicked"]
fn a_panic_in_a_task_that_nobody_awaits_fails_the_run() {
    async fn broken() -> Result<(), Failure> {
        panic!("on purpose")
    }
    Setup::default().run(async |w| {
        drop(w.on(w.nodes()[0], |_| broken()));
        w.wait(1).await;
    });
}

#[test]
fn a_failure_of_the_scenario_does_not_hide_a_wrong_answer() {
    let stale_read = || {
        let _without = ["stamp_above_what_was_heard", "stamp_clock_never_goes_back"].map(mutation::without);
        Setup::default().run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            [a, b, c].into_iter().for_each(|node| w.clock(node).set_error(-3600));
            w.wait(10).await;
            w.delete(b, "k").await.unwrap();
            w.get(c, "k").await.unwrap();
            panic!("on purpose")
        })
    };
    let panic = catch_unwind(stale_read).unwrap_err();
    assert!(panic.downcast_ref::<String>().is_some_and(|why| why.contains("violations")));
}
