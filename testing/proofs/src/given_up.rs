//! A client gives up a request on a line that hides the end of its connection, and writes the key again elsewhere.
//!
//! The request may wait anywhere for any time, and may be stamped twice. Meanwhile its bucket may move or be made again,
//! the clocks may be set forward, and the later write's gateway may fall behind. That gateway only stamps, so its release
//! does not matter. The model also shows the windows that remain: each allowance of the promise is needed.

use stateright::{Checker, Model, Property};

// In ticks.
const DOUBTED_AFTER: u8 = 1;
const SILENT_AFTER: u8 = 3;
const MARGIN: u8 = 1;
const LONGEST_LAG: u8 = 3;
const JUMP: u8 = 20;
const START: u8 = 20;
const END: u8 = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Sound,
    /// As in release 0.4.
    ProbesOnlyIfTheKeyLooksNewer,
    /// As in release 0.4.
    DateTakesDoubtAway,
    /// As in release 0.4.
    SlowAnswerGivesALease,
    ProbeIsReused,
    ProxyIsUnknown,
    ClockIsNotShared,
    PromisesTheHastyToo,
    PromisesWithinTheMarginToo,
}

/// What can make a key look older than its last write.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    /// The entry's copy gets an old stamp.
    Move,
    /// The entry is gone.
    BucketMadeAgain,
    ClocksSetForward,
    /// The later write has its stamp for a while before a quorum has it.
    SlowStore,
}

const TROUBLES: [Trouble; 4] = [Trouble::Move, Trouble::BucketMadeAgain, Trouble::ClocksSetForward, Trouble::SlowStore];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Request {
    #[default]
    Waiting,
    Stamped(u8),
    Sent(u8),
}

/// The request is sent at tick 0, on a connection that has just been answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    now: u8,
    jump: u8,
    is_proxied: bool,
    /// By how much its signed date makes the request look younger.
    date_hides: u8,
    request: Request,
    has_been_restamped: bool,
    was_sent_last: bool,
    has_taken_a_probe: bool,
    gave_up_at: Option<u8>,
    later: Option<u8>,
    is_stored: bool,
    /// The stamp that the key's replicas show.
    held: Option<u8>,
}

impl State {
    fn clock(&self) -> u8 {
        START + self.now + self.jump
    }

    fn is_undone(&self) -> bool {
        matches!((self.request, self.later), (Request::Sent(stamp), Some(later)) if stamp >= later)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    Stamp,
    Probe,
    Send,
    /// The replicas refuse a fast write, or a rival outbids a swap.
    Refuse,
    GiveUp,
    StampLater {
        lag: u8,
    },
    StoreLater,
    Suffer(Trouble),
}

struct GivenUp(Variant, Vec<Trouble>);

impl GivenUp {
    fn passes_its_last_look(&self, state: &State) -> bool {
        let age = state.now.saturating_sub(if self.0 == Variant::DateTakesDoubtAway { state.date_hides } else { 0 });
        let looks_newer = state.held.is_some_and(|held| state.clock() - held <= age + LONGEST_LAG);
        let is_doubted = age > DOUBTED_AFTER && (looks_newer || self.0 != Variant::ProbesOnlyIfTheKeyLooksNewer);
        let is_overdue = state.is_proxied && age > SILENT_AFTER && self.0 != Variant::ProxyIsUnknown;
        !is_overdue && (!is_doubted || state.has_taken_a_probe)
    }

    /// Whether a write that begins now is safe by the promise.
    fn is_promised(&self, state: &State) -> bool {
        let patience = if state.is_proxied { SILENT_AFTER } else { DOUBTED_AFTER };
        let patience = if self.0 == Variant::PromisesTheHastyToo { 0 } else { patience };
        let margin = if self.0 == Variant::PromisesWithinTheMarginToo { 0 } else { MARGIN };
        state.gave_up_at.is_some_and(|at| state.now > at.max(patience) + margin)
    }
}

impl Model for GivenUp {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = |(is_proxied, date_hides)| State { is_proxied, date_hides, ..State::default() };
        [(false, 0), (false, END), (true, 0)].map(first).into()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Stamp, Probe, Send, Refuse, GiveUp, StoreLater]);
        actions.extend((0..=LONGEST_LAG).map(|lag| StampLater { lag }).chain(self.1.iter().copied().map(Suffer)));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match (action, state.request) {
            (Action::Tick, _) if state.now < END => state.now += 1,
            (Action::Stamp, Request::Waiting) => {
                state.request = Request::Stamped(state.clock());
                state.has_taken_a_probe &= self.0 == Variant::ProbeIsReused;
            }
            (Action::Probe, Request::Stamped(_)) => {
                state.has_taken_a_probe |= state.gave_up_at.is_none() || state.is_proxied;
            }
            (Action::Send, Request::Stamped(stamp)) if self.passes_its_last_look(&state) => {
                (state.request, state.was_sent_last) = (Request::Sent(stamp), state.later.is_some());
            }
            (Action::Refuse, Request::Sent(_)) if !state.has_been_restamped => {
                (state.request, state.has_been_restamped) = (Request::Waiting, true);
            }
            (Action::GiveUp, _) if state.gave_up_at.is_none() => state.gave_up_at = Some(state.now),
            (Action::StampLater { lag }, _) if state.later.is_none() && self.is_promised(&state) => {
                // A gateway is behind by no more than a heartbeat's round trip. Without a lease it asks the replicas.
                let has_lease = lag <= MARGIN || self.0 == Variant::SlowAnswerGivesALease;
                let lag = if has_lease || self.0 == Variant::ClockIsNotShared { lag } else { 0 };
                state.later = Some(state.clock() - lag);
                if !self.1.contains(&Trouble::SlowStore) {
                    return self.next_state(&state, Action::StoreLater);
                }
            }
            (Action::StoreLater, _) if !state.is_stored => (state.held, state.is_stored) = (Some(state.later?), true),
            (Action::Suffer(Trouble::Move), _) => state.held = state.held.map(|_| 0),
            (Action::Suffer(Trouble::BucketMadeAgain), _) => state.held = None,
            (Action::Suffer(Trouble::ClocksSetForward), _) => state.jump = JUMP,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, it: &State| !it.is_undone()),
            Property::always(SAFE_ONCE_BEGUN, |_, it: &State| !(it.is_undone() && it.was_sent_last)),
            Property::sometimes("a client that waits is served however late", |_, it: &State| {
                it.request == Request::Sent(it.clock()) && it.now == END
            }),
            Property::sometimes("a prompt request is served without a probe", |_, it: &State| {
                matches!(it.request, Request::Sent(_)) && !it.has_taken_a_probe
            }),
        ]
    }
}

const SAFE: &str = "the later write passes the request that was given up";
const SAFE_ONCE_BEGUN: &str = "it does if that request leaves after it has begun";

fn breaks(property: &'static str, variant: Variant, troubles: &[Trouble]) -> bool {
    GivenUp(variant, troubles.into()).checker().spawn_bfs().join().discovery(property).is_some()
}

#[test]
fn a_request_that_was_given_up_undoes_no_later_write() {
    GivenUp(Variant::Sound, TROUBLES.into()).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn a_keys_age_misleads_in_each_kind_of_trouble() {
    assert!(!breaks(SAFE_ONCE_BEGUN, Variant::ProbesOnlyIfTheKeyLooksNewer, &[]));
    for trouble in TROUBLES {
        assert!(breaks(SAFE_ONCE_BEGUN, Variant::ProbesOnlyIfTheKeyLooksNewer, &[trouble]), "{trouble:?}");
    }
}

#[test]
fn each_rule_and_each_allowance_is_needed() {
    use Variant::*;
    let rules = [DateTakesDoubtAway, SlowAnswerGivesALease, ProbeIsReused, ProxyIsUnknown, ClockIsNotShared];
    for variant in rules.into_iter().chain([PromisesTheHastyToo, PromisesWithinTheMarginToo]) {
        assert!(breaks(SAFE, variant, &[]), "{variant:?}");
    }
}
