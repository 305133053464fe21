//! Three replicas of one key go on after an accepted loss, each with a disk of any age.
//!
//! The key was written at time 1, deleted at 2 and written again at 3, and the tombstone was purged. A fourth disk is a
//! newcomer's copy. It may be of any age too, and may have yet to get the key, so it has no watermark.

use cobble_model::{
    Stamp, Watermark,
    watermarks::{absence_kills, join_drops, takes_pulled},
};
use stateright::{Checker, Model, Property};

const DELETED_AT: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Disk {
    held: Option<u64>,
    resolved: u64,
}

/// An empty disk, and then every state that a replica went through.
const AGES: [(Option<u64>, u64); 7] =
    [(None, 0), (Some(1), 0), (Some(1), 1), (Some(2), 1), (Some(2), 2), (None, 2), (Some(3), 2)];

const COPY: usize = 3;
const COPIED: [Option<u64>; 4] = [None, Some(1), Some(2), Some(3)];

fn stamp(time: u64) -> Stamp {
    Stamp { time, writer: 0 }
}

/// The live version that these disks show together.
fn answer(disks: &[Disk]) -> Option<u64> {
    let newest = disks.iter().filter_map(|disk| disk.held).max()?;
    let kills = |disk: &Disk| disk.held.is_none() && absence_kills(Watermark::at(disk.resolved), stamp(newest));
    (newest != DELETED_AT && !disks.iter().any(kills)).then_some(newest)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    disks: [Disk; 4],
    heir: usize,
    gathered: [bool; 4],
    counts: [bool; 3],
    right_answer: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Gather(usize),
    CountAsItIs(usize),
    Join { who: usize, source: usize },
}

#[derive(Clone, Copy, PartialEq)]
enum Heirs {
    Sound,
    AnybodyIsHeir,
    NothingIsGathered,
    AllCountAsTheyAre,
    HeirForgetsItsWatermark,
    CopyIsPassedOver,
    CopyIsTakenWhole,
    CopyHasItsSourcesWatermark,
}

impl Model for Heirs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let ages = || AGES.into_iter().map(|(held, resolved)| Disk { held, resolved });
        let trios = ages().flat_map(|a| ages().flat_map(move |b| ages().map(move |c| [a, b, c])));
        let begin = |([a, b, c], held): ([Disk; 3], Option<u64>)| {
            let disks = [a, b, c, Disk { held, resolved: 0 }];
            let is_best = move |&heir: &usize| disks.iter().all(|disk| disk.resolved <= disks[heir].resolved);
            (0..3).filter(move |heir| is_best(heir) || *self == Self::AnybodyIsHeir).map(move |heir| {
                let is_skipped =
                    |at| *self == Self::NothingIsGathered || (at == COPY && *self == Self::CopyIsPassedOver);
                let gathered = [0, 1, 2, COPY].map(|at| at == heir || is_skipped(at));
                State { disks, heir, gathered, counts: [false; 3], right_answer: answer(&disks) }
            })
        };
        trios.flat_map(|trio| COPIED.map(|held| (trio, held))).flat_map(begin).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..=COPY).filter(|&at| !state.gathered[at]).map(Action::Gather));
        for who in (0..3).filter(|&who| !state.counts[who] && state.gathered == [true; 4]) {
            actions.extend((who == state.heir || *self == Self::AllCountAsTheyAre).then_some(Action::CountAsItIs(who)));
            actions.extend((0..3).filter(|&at| state.counts[at]).map(|source| Action::Join { who, source }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Gather(source) => {
                let heir = &mut state.disks[before.heir];
                let resolved = if source == COPY && *self == Self::CopyIsTakenWhole { 0 } else { heir.resolved };
                let is_taken = |&time: &u64| takes_pulled(Watermark::at(resolved), heir.held.map(stamp), stamp(time));
                heir.held = before.disks[source].held.filter(is_taken).or(heir.held);
                if source == COPY && *self == Self::CopyHasItsSourcesWatermark && before.disks[COPY].held.is_none() {
                    (heir.held, heir.resolved) = (heir.held.filter(|&time| time > DELETED_AT), DELETED_AT);
                }
                state.gathered[source] = true;
            }
            Action::CountAsItIs(who) => {
                state.counts[who] = true;
                if *self == Self::HeirForgetsItsWatermark {
                    state.disks[who].resolved = 0;
                }
            }
            Action::Join { who, source } => {
                let Disk { held, resolved } = before.disks[source];
                let kept = before.disks[who].held.filter(|&own| !join_drops(Watermark::at(resolved), stamp(own)));
                (state.disks[who], state.counts[who]) = (Disk { held: kept.max(held), resolved }, true);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every quorum answers as all disks together would", |_, it: &State| {
                let mut quorums =
                    [[0, 1], [0, 2], [1, 2]].into_iter().filter(|two| two.iter().all(|&at| it.counts[at]));
                quorums.all(|two| answer(&two.map(|at| it.disks[at])) == it.right_answer)
            }),
            Property::eventually("all count", |_, it: &State| it.counts == [true; 3]),
        ]
    }
}

#[test]
fn an_accepted_loss_keeps_what_any_disk_holds_and_brings_back_nothing_that_one_has_purged() {
    Heirs::Sound.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    use Heirs::*;
    let of_copies = [CopyIsPassedOver, CopyIsTakenWhole, CopyHasItsSourcesWatermark];
    for broken in
        [AnybodyIsHeir, NothingIsGathered, AllCountAsTheyAre, HeirForgetsItsWatermark].into_iter().chain(of_copies)
    {
        broken.checker().spawn_bfs().join().assert_any_discovery("every quorum answers as all disks together would");
    }
}
