//! Listings skip runs of deleted names, and have one replica send only hashes of its rows. Meanwhile writes reach three
//! replicas one by one, and may never reach the others.
//!
//! A listing that skips a name says that it is deleted. No listing or read may then show what is older than a version that
//! was acknowledged or shown before. Purges are left out: a replica that has purged a row agrees with none that holds it.

use cobble_model::{
    Stamp, Watermark,
    verdict::{Holding, Verdict, Version, verdict},
};
use stateright::{Checker, Model, Property};

const NAMES: usize = 2;
const QUORUMS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];
/// Each name is stored, deleted, stored and deleted, at these times. At 0 a replica holds nothing.
const TIMES: [u8; 4] = [1, 2, 3, 4];

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// Otherwise it is enough that no replica of the quorum holds a live row.
    SameRows,
    /// Otherwise the first replica alone is asked.
    WholeQuorum,
    /// Otherwise a hash that matches none of the first replica's rows is passed over.
    EndsAtUnknownHash,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    held: [[u8; NAMES]; 3],
    /// The latest time that has been on a quorum, or been shown.
    known: [u8; NAMES],
    has_gone_back: bool,
    has_skipped_all: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Store {
        replica: usize,
        name: usize,
        time: u8,
    },
    Read {
        quorum: [usize; 2],
        name: usize,
    },
    Skip {
        quorum: [usize; 2],
        names: usize,
    },
    /// The gateway uses them from their start, and again from a row, or after a run, that both have.
    Sketch {
        sender: usize,
        witness: usize,
        from: usize,
    },
}

struct Listings(Option<Rule>);

fn holding(time: u8) -> Holding {
    match time {
        0 => Holding::Nothing { resolved: Watermark::default() },
        _ => Holding::Version(Version { stamp: Stamp { time: time.into(), writer: 1 }, live: time % 2 == 1 }),
    }
}

impl State {
    fn show(&mut self, name: usize, time: u8) {
        self.has_gone_back |= time < self.known[name];
        self.known[name] = self.known[name].max(time);
    }

    fn winner(&self, replicas: &[usize], name: usize) -> Option<Version> {
        let found = verdict(replicas.iter().map(|&replica| holding(self.held[replica][name])));
        if let Verdict::Winner(winner) = found { Some(winner) } else { None }
    }
}

impl Model for Listings {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        let both_ways = QUORUMS.into_iter().flat_map(|[a, b]| [(a, b), (b, a)]);
        for name in 0..NAMES {
            actions.extend(both_ways.clone().map(|(sender, witness)| Action::Sketch { sender, witness, from: name }));
            actions.extend((0..3).flat_map(|replica| TIMES.map(|time| Action::Store { replica, name, time })));
            actions.extend(QUORUMS.map(|quorum| Action::Read { quorum, name }));
            actions.extend(QUORUMS.map(|quorum| Action::Skip { quorum, names: name + 1 }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, time_of) =
            (before.clone(), |winner: Option<Version>| winner.map_or(0, |it| it.stamp.time as u8));
        match action {
            Action::Store { replica, name, time } => {
                state.held[replica][name] = time.max(state.held[replica][name]);
                let on_a_quorum = QUORUMS.map(|[one, other]| state.held[one][name].min(state.held[other][name]));
                state.known[name] = on_a_quorum.into_iter().fold(state.known[name], u8::max);
            }
            Action::Read { quorum, name } => {
                let time = time_of(state.winner(&quorum, name));
                quorum.into_iter().for_each(|replica| state.held[replica][name] = time);
                state.show(name, time);
            }
            Action::Sketch { sender, witness, from } => {
                let (sent, hashed) = (before.held[sender], before.held[witness]);
                let is_shared = |name: usize| sent[name] > 0 && sent[name] == hashed[name];
                (from == 0 || is_shared(from) || is_shared(from - 1) && sent[from - 1] % 2 == 0).then_some(())?;
                let is_unknown = |&name: &usize| hashed[name] > 0 && hashed[name] != sent[name];
                // The gateway cannot tell the name of such a row, so the witness's page ends with the row before it.
                let end = match (from..NAMES).find(is_unknown).filter(|_| self.0 != Some(Rule::EndsAtUnknownHash)) {
                    Some(unknown) => (0..unknown).rfind(|&name| hashed[name] > 0).map_or(0, |last| last + 1),
                    None => NAMES,
                };
                for name in from..end {
                    if sent[name] == if is_unknown(&name) { 0 } else { hashed[name] } {
                        state.show(name, sent[name]);
                    } else {
                        state = self.next_state(&state, Action::Read { quorum: [sender, witness], name })?;
                    }
                }
            }
            Action::Skip { quorum, names } => {
                let asked = &quorum[..if self.0 == Some(Rule::WholeQuorum) { 1 } else { 2 }];
                for name in 0..names {
                    let is_dead = |&replica: &usize| !state.winner(&[replica], name).is_some_and(|it| it.live);
                    let agrees = asked.iter().all(|&replica| state.held[replica][name] == state.held[asked[0]][name]);
                    (asked.iter().all(is_dead) && (agrees || self.0 == Some(Rule::SameRows))).then_some(())?;
                    state.show(name, time_of(state.winner(asked, name)));
                }
                state.has_skipped_all |= names == NAMES && state.known.iter().all(|&time| time > 0);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no answer goes back", |_, it: &State| !it.has_gone_back),
            Property::sometimes("a run is skipped", |_, it: &State| it.has_skipped_all),
        ]
    }
}

#[test]
fn a_listing_shows_and_skips_only_what_a_quorum_holds() {
    Listings(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::SameRows, Rule::WholeQuorum, Rule::EndsAtUnknownHash] {
        Listings(Some(rule)).checker().spawn_bfs().join().assert_any_discovery("no answer goes back");
    }
}
