//! A block is freed only on proof that no version which can still win needs it.
//!
//! The argument has two halves. [`release`] shows that a reference is released only once its version can never be
//! read again. [`keeping`] takes that as given, and shows that the block stays on two disks until then. [`handover`] shows
//! the same for a version that changes places.

mod handover;
mod keeping;
mod release;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};

use self::{handover::Handover, keeping::Keeping, release::Release};

/// Checks the model's first property, which must fail, and prints the shortest way there.
fn assert_broken<M>(model: M)
where
    M: Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let invariant = model.properties()[0].name;
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(invariant).into_actions());
}

#[test]
fn a_version_that_can_be_read_keeps_its_references() {
    for (deadline, rival_time) in [(1, 1), (1, 2), (2, 1), (2, 3)] {
        Release { deadline, rival_time, without: None }.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn every_rule_of_release_is_needed() {
    for rule in
        ["release_waits_for_resolved_watermarks", "release_needs_quorum", "void_votes", "commit_within_deadline"]
    {
        assert_broken(Release { deadline: 1, rival_time: 2, without: Some(rule) });
    }
}

#[test]
fn a_referenced_block_stays_on_two_disks() {
    Keeping { without: None }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn every_rule_of_keeping_is_needed() {
    for rule in ["block_lock", "reference_needs_bytes", "joiner_frees_nothing", "draining_keeps_blocks"] {
        assert_broken(Keeping { without: Some(rule) });
    }
}

#[test]
fn a_version_that_changes_places_keeps_every_copy() {
    Handover { votes_needed: 2, without: None }.checker().spawn_bfs().join().assert_properties();
    assert_broken(Handover { votes_needed: 2, without: Some("freeing_asks_a_quorum") });
    assert_broken(Handover { votes_needed: 1, without: None });
}
