//! The moves that are checked, and one check for each rule that shows what goes wrong without it.

use stateright::Checker;

use super::*;

fn check(model: Moves) -> impl Checker<Moves> {
    let checker = model.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

fn assert_safe(model: Moves) {
    check(model).assert_properties();
}

fn assert_broken(model: Moves) {
    println!("{:?}", check(model).assert_any_discovery("reads are right").into_actions());
}

#[test]
fn one_replica_moves_while_tombstones_are_collected() {
    assert_safe(Moves::new(&[[A, B, D]], None).collecting());
}

#[test]
fn one_replica_moves_while_a_disk_is_lost() {
    assert_safe(Moves::new(&[[A, B, D]], None).losing_a_disk());
}

#[test]
fn two_replicas_move() {
    assert_safe(Moves::new(&[[A, D, E]], None));
}

#[test]
fn a_move_is_called_off_or_undone() {
    assert_safe(Moves::new(&[[A, B, D], [A, B, C]], None));
}

#[test]
#[ignore = "millions of states"]
fn one_replica_moves_while_tombstones_are_collected_and_a_disk_is_lost() {
    assert_safe(Moves::new(&[[A, B, D]], None).collecting().losing_a_disk());
}

#[test]
#[ignore = "millions of states"]
fn two_replicas_move_while_tombstones_are_collected() {
    assert_safe(Moves::new(&[[A, D, E]], None).collecting());
}

#[test]
#[ignore = "millions of states"]
fn two_replicas_move_while_a_disk_is_lost() {
    assert_safe(Moves::new(&[[A, D, E]], None).losing_a_disk());
}

#[test]
#[ignore = "millions of states"]
fn a_second_change_comes_during_or_after_the_first() {
    assert_safe(Moves::new(&[[A, B, D], [A, B, E]], None));
}

#[test]
#[ignore = "millions of states"]
fn a_draining_replica_is_taken_back_while_tombstones_are_collected() {
    assert_safe(Moves::new(&[[A, B, D], [A, B, C]], None).collecting());
}

#[test]
#[ignore = "millions of states"]
fn a_learner_is_redirected_while_tombstones_are_collected() {
    assert_safe(Moves::new(&[[A, B, D], [A, E, D]], None).collecting());
}

#[test]
#[ignore = "millions of states"]
fn a_learner_is_redirected_while_a_disk_is_lost() {
    assert_safe(Moves::new(&[[A, B, D], [A, C, D]], None).losing_a_disk());
}

#[test]
fn a_learner_is_redirected() {
    assert_safe(Moves::new(&[[A, B, D], [A, C, D]], None));
}

#[test]
#[ignore = "millions of states"]
fn a_learner_misses_that_its_move_is_called_off_and_begun_again() {
    assert_safe(Moves::new(&[[A, B, D], [A, B, C], [A, B, D]], None).collecting());
}

#[test]
#[ignore = "millions of states"]
fn a_learner_that_missed_a_placement_and_goes_on_brings_back_a_dead_put() {
    let targets = [[A, B, D], [A, B, C], [A, B, D]];
    assert_broken(Moves::new(&targets, Some(Rule::MissedPlacementMeansJoin)).collecting());
}

#[test]
fn a_redirected_learner_that_starts_from_nothing_erases_a_copy() {
    let model = Moves::new(&[[A, B, D], [A, C, D]], Some(Rule::RedirectedLearnerKeeps));
    check(model).assert_any_discovery("a learner keeps what it has");
}

#[test]
fn without_the_old_quorum_a_read_misses_the_history() {
    assert_broken(Moves::new(&[[A, B, D]], Some(Rule::OldQuorum)));
}

#[test]
fn without_the_new_quorum_a_write_after_the_join_is_lost() {
    assert_broken(Moves::new(&[[A, B, D]], Some(Rule::NewQuorum)));
}

#[test]
fn a_frozen_gateway_that_is_served_finishes_on_old_replicas_alone() {
    assert_broken(Moves::new(&[[A, B, D]], Some(Rule::SamePlacement)));
}

#[test]
fn a_move_that_finishes_early_loses_the_history() {
    assert_broken(Moves::new(&[[A, B, D]], Some(Rule::WaitForLearners)));
}

#[test]
fn a_learner_without_a_closed_watermark_lets_a_late_put_in_below_a_resolved_watermark() {
    assert_broken(Moves::new(&[[A, B, D]], Some(Rule::LearnerTakesClosedWatermark)).collecting());
}

#[test]
#[ignore = "millions of states"]
fn a_draining_replica_that_keeps_its_rows_brings_back_a_dead_put() {
    assert_broken(Moves::new(&[[A, B, D], [A, B, C]], Some(Rule::LearnerStartsEmpty)).collecting());
}

#[test]
fn an_empty_disk_that_trusts_a_stale_layout_joins_from_the_wrong_nodes() {
    assert_broken(Moves::new(&[[A, B, D]], Some(Rule::LatestLayoutFirst)).losing_a_disk());
}

#[test]
fn a_second_change_that_drops_the_old_replicas_loses_the_history() {
    assert_broken(Moves::new(&[[A, B, D], [A, E, D]], Some(Rule::SecondChangeKeepsOld)));
}

const AWAY_AND_BACK: [[usize; 3]; 2] = [[A, B, D], [A, B, C]];
/// The stand-in dies too, and gets one of its own.
const TWO_STAND_INS_IN_TURN: [[usize; 3]; 3] = [[A, B, D], [A, B, E], [A, B, C]];

#[test]
fn an_absent_node_returns_with_what_it_kept() {
    assert_safe(Moves::new(&AWAY_AND_BACK, None).returning(&[C]));
}

#[test]
#[ignore = "millions of states"]
fn an_absent_node_returns_while_tombstones_are_collected() {
    assert_safe(Moves::new(&AWAY_AND_BACK, None).returning(&[C]).collecting());
}

#[test]
#[ignore = "millions of states"]
fn an_absent_node_returns_while_a_disk_is_lost() {
    assert_safe(Moves::new(&AWAY_AND_BACK, None).returning(&[C]).losing_a_disk());
}

#[test]
#[ignore = "millions of states"]
fn an_absent_node_returns_halfway_and_falls_silent_again() {
    assert_safe(Moves::new(&[[A, B, D], [A, B, C], [A, B, D]], None).returning(&[C]));
}

#[test]
#[ignore = "millions of states"]
fn an_absent_node_returns_while_a_second_has_a_stand_in() {
    assert_safe(Moves::new(&[[A, B, D], [A, E, D], [A, E, C]], None).returning(&[C]).in_turn());
}

#[test]
#[ignore = "millions of states"]
fn an_absent_node_returns_after_its_stand_in_has_died_too() {
    assert_safe(Moves::new(&TWO_STAND_INS_IN_TURN, None).returning(&[C]).in_turn());
}

#[test]
#[ignore = "millions of states"]
fn an_absent_node_that_only_merges_brings_back_a_dead_put() {
    assert_broken(Moves::new(&AWAY_AND_BACK, Some(Rule::MirrorDrops)).returning(&[C]).collecting());
}

#[test]
fn a_newcomer_copies_first() {
    assert_safe(Moves::new(&[[A, B, D]], None).returning(&[D]).collecting());
}

#[test]
#[ignore = "millions of states"]
fn a_newcomer_copies_first_while_tombstones_are_collected_and_a_disk_is_lost() {
    assert_safe(Moves::new(&[[A, B, D]], None).returning(&[D]).collecting().losing_a_disk());
}

#[test]
#[ignore = "millions of states"]
fn a_newcomer_copies_first_and_a_second_change_redirects_its_move() {
    assert_safe(Moves::new(&[[A, B, D], [A, C, D]], None).returning(&[D]).collecting());
}

#[test]
#[ignore = "millions of states"]
fn a_newcomer_copies_first_while_an_owner_dies_and_returns() {
    assert_safe(Moves::new(&[[A, E, C], [A, E, D], [A, B, D]], None).returning(&[B, D]).in_turn());
}

#[test]
#[ignore = "millions of states"]
fn a_copy_that_is_not_checked_brings_back_a_put_that_a_lost_disk_had() {
    let model = Moves::new(&[[A, B, D]], Some(Rule::CopyIsChecked));
    assert_broken(model.returning(&[D]).collecting().losing_a_disk());
}

#[test]
fn all_owners_help_a_learner_while_tombstones_are_collected() {
    assert_safe(Moves::new(&[[A, B, D]], None).prefetching().collecting());
}

#[test]
#[ignore = "millions of states"]
fn all_owners_help_a_newcomer_and_an_empty_disk_while_tombstones_are_collected() {
    assert_safe(Moves::new(&[[A, B, D]], None).prefetching().returning(&[D]).collecting().losing_a_disk());
}

#[test]
#[ignore = "millions of states"]
fn all_owners_help_a_learner_that_is_redirected_while_tombstones_are_collected() {
    assert_safe(Moves::new(&[[A, B, D], [A, C, D]], None).prefetching().collecting());
}
