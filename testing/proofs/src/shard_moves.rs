//! A key stays a linearizable register while its bucket moves to a new set of shards.
//!
//! The old shard has three replicas, which start with one version. The new shard is one register with a closed
//! watermark and a resolved watermark: other models show that its quorums behave so. One writer has the record from
//! before the move, and writes in one trip or in two. Another has the new record, and puts or deletes. A reader reads
//! again and again, with any record. A copy may arrive again and again. Everybody may stall at any point, for any time.
//! Lost disks and changes of layout are left to the simulator.

use cobble_model::{
    Seal, Watermark,
    mutation::{self, rule},
    shard_move::{self as rules, Access, Stage},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

const BASE: u64 = 4;

/// In the order of their stamps in the old shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Value {
    First,
    Stale,
    Fresh,
    Deleted,
}

/// One way to order the requests so far: the register's value, which writes have taken effect, and what the read saw.
type Order = (Value, [bool; 2], Option<Value>);

/// A set of them, one bit each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Orders(u128);

impl Orders {
    fn iter(self) -> impl Iterator<Item = Order> {
        const VALUES: [Value; 4] = [Value::First, Value::Stale, Value::Fresh, Value::Deleted];
        let rests = std::iter::successors(Some(self.0), |rest| Some(rest & rest.wrapping_sub(1)));
        let bits = rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize);
        bits.map(|bit| (VALUES[bit % 4], [bit & 4 != 0, bit & 8 != 0], VALUES.get(bit / 16).copied()))
    }

    fn of(orders: impl IntoIterator<Item = Order>) -> Self {
        let bit = |(value, [first, second], seen): Order| {
            value as usize + 4 * first as usize + 8 * second as usize + 16 * seen.map_or(4, |seen| seen as usize)
        };
        Self(orders.into_iter().fold(0, |set, order| set | 1 << bit(order)))
    }

    fn extend(&mut self, order: Option<Order>) {
        self.0 |= Self::of(order).0;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Writer {
    Idle,
    /// Its first trip asks replicas 0 and 1 in turn. Those that took its fast write are among the holders.
    Asking {
        next: usize,
        seal: Seal,
        holders: [bool; 3],
    },
    Storing {
        holders: [bool; 3],
    },
    WritingNew,
    AwaitingSeal,
    Acknowledging,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Read {
    /// The number in the reader's record, if that has both sets.
    known: Option<u64>,
    old: Option<Value>,
    /// `None` within lets the old shard's value show.
    new: Option<Option<Value>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    stage: Stage,
    number: u64,
    old: [(Value, Seal); 3],
    new: Option<(u64, Value)>,
    is_held: bool,
    /// The new shard's closed watermark and resolved watermark, which pass the base and every write so far in one step.
    resolved: u64,
    compared: [Option<Value>; 3],
    copy: Option<Value>,
    is_copied: bool,
    writers: [Writer; 2],
    read: Option<Read>,
    orders: Orders,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Advance,
    Reopen,
    Seal(usize),
    Compare(usize),
    ReadToCopy(usize),
    Copy,
    Clear,
    EraseEarly(usize),
    Collect,
    Repair(usize),
    Write(usize),
    Store(usize),
    BeginRead { is_stale: bool },
    ReadOld(usize),
    ReadNew,
    EndRead,
}

struct Move {
    fast_writes: bool,
    /// What the second writer writes, if there is one.
    fresh: Option<Value>,
    reopens: bool,
    without: Option<&'static str>,
}

impl State {
    fn is_sealed(&self, least: Seal) -> bool {
        self.old.iter().filter(|(_, seal)| *seal >= least).count() >= 2
    }

    /// How many of the old shard's replicas have the present stage's seal.
    fn sealed(&self) -> usize {
        self.old.iter().filter(|(_, seal)| *seal == self.stage.access().seal(self.number)).count()
    }

    fn may_use_new(&self) -> bool {
        self.is_sealed(Access::Draining.seal(1)) || !rule("new_set_waits_for_the_seal")
    }

    fn is_retired(&self) -> bool {
        self.stage == Stage::Clearing && self.is_sealed(Access::Frozen.seal(self.number))
    }

    /// A quorum read of this replica and the next, with its write-back.
    fn read_old(&mut self, first: usize) -> (Value, Seal) {
        let [a, b] = [first, (first + 1) % 3];
        let value = self.old[a].0.max(self.old[b].0);
        (self.old[a].0, self.old[b].0) = (value, value);
        (value, self.old[a].1.max(self.old[b].1))
    }

    /// Under one stamp, two different copies would each stay on some replica.
    fn store_new(&mut self, time: u64, value: Value) {
        if time > self.resolved && self.new.is_none_or(|(held, _)| held <= time) {
            self.new = Some((time, value));
        }
    }

    fn step(&mut self, stage: Stage) {
        (self.stage, self.number, self.compared) = (stage, self.number + 1, [None; 3]);
    }
}

impl Move {
    fn advance(&self, state: &mut State) -> Option<()> {
        let (sealed, compared) = (state.sealed(), Vec::from_iter(state.compared.into_iter().flatten()));
        match state.stage {
            Stage::Preparing if sealed >= 2 && rules::may_begin(sealed) => state.step(Stage::Draining),
            Stage::Draining => state.step(Stage::Freezing),
            Stage::Freezing if compared.len() >= 2 && rules::is_final(&compared) => state.step(Stage::Copying),
            Stage::Copying if state.is_copied => state.step(Stage::Clearing),
            Stage::Clearing if state.is_retired() => state.is_held = false,
            _ => return None,
        }
        Some(())
    }

    fn write(&self, state: &mut State, who: usize) -> Option<()> {
        let value = [Some(Value::Stale), self.fresh][who]?;
        let next = match state.writers[who] {
            Writer::Idle if who == 0 => Writer::Asking { next: 0, seal: Seal::NONE, holders: [false; 3] },
            Writer::Idle if state.stage >= Stage::Draining => Writer::WritingNew,
            Writer::Asking { next: 2, seal, holders } if seal.turns_writes_away() && holders == [false; 3] => {
                Writer::WritingNew
            }
            Writer::Asking { next: 2, holders, .. } => Writer::Storing { holders },
            Writer::Asking { next, seal, mut holders } => {
                let (held, met) = &mut state.old[next];
                if self.fast_writes && !met.refuses_fast_writes() {
                    (*held, holders[next]) = (value.max(*held), true);
                }
                let is_told = met.access() >= Access::Draining;
                Writer::Asking { next: next + 1, seal: if is_told { Access::Draining.seal(0) } else { seal }, holders }
            }
            Writer::Storing { holders } if holders.iter().filter(|&&holds| holds).count() >= 2 => Writer::Acknowledging,
            Writer::WritingNew => {
                let held = state.new.map_or(0, |(time, _)| time);
                state.store_new(held.max(state.resolved).max(rules::above_copies(BASE).time) + 1, value);
                Writer::AwaitingSeal
            }
            Writer::AwaitingSeal if state.may_use_new() => Writer::Acknowledging,
            Writer::Acknowledging => {
                state.orders = Orders::of(state.orders.iter().filter(|(_, done, _)| done[who]));
                Writer::Ended
            }
            _ => return None,
        };
        state.writers[who] = next;
        Some(())
    }

    /// Takes one of a read's two replies. An attempt that starts again is as good as a read that never began.
    fn read(&self, state: &mut State, old_replica: Option<usize>) -> Option<()> {
        let mut read = state.read?;
        match old_replica {
            Some(at) if read.old.is_none() => {
                let (value, seal) = state.read_old(at);
                let is_newer = read.known.map_or(seal.access() >= Access::Draining, |known| seal.step() > known);
                read.old = Some(Some(value).filter(|_| !is_newer || !rule("read_heeds_a_newer_seal"))?);
            }
            None if read.new.is_none() => {
                let is_void = state.new.is_none() && rules::is_over(Watermark::at(state.resolved), BASE);
                read.new = Some((!is_void).then_some(state.new.map(|(_, value)| value))?);
            }
            _ => return None,
        }
        state.read = Some(read);
        Some(())
    }

    fn end_read(&self, state: &mut State) -> Option<()> {
        let Read { old, new, .. } = state.read.take().filter(|read| read.known.is_none() || state.may_use_new())?;
        let answer = new?.unwrap_or(old?);
        let fits = state.orders.iter().filter(|(.., seen)| *seen == Some(answer));
        state.orders = Orders::of(fits.map(|(value, done, _)| (value, done, None)));
        Some(())
    }

    /// Lets every request in progress take effect, in every order.
    fn widen(&self, state: &mut State) {
        for _ in 0..3 {
            for (value, done, seen) in state.orders.iter() {
                state.orders.extend(state.read.map(|_| (value, done, seen.or(Some(value)))));
                for who in (0..2).filter(|&who| !done[who] && state.writers[who] != Writer::Idle) {
                    let done = [done[0] || who == 0, done[1] || who == 1];
                    state.orders.extend([Some(Value::Stale), self.fresh][who].map(|value| (value, done, seen)));
                }
            }
        }
    }
}

impl Model for Move {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            stage: Stage::Preparing,
            number: 0,
            old: [(Value::First, Seal::NONE); 3],
            new: None,
            is_held: true,
            resolved: 0,
            compared: [None; 3],
            copy: None,
            is_copied: false,
            writers: [Writer::Idle; 2],
            read: None,
            orders: Orders::of([(Value::First, [false; 2], None)]),
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Advance, Reopen, Collect, ReadNew, EndRead, Write(0), Write(1), Copy, Clear]);
        actions.extend([true, false].map(|is_stale| BeginRead { is_stale }));
        for at in 0..3 {
            actions.extend([Seal, EraseEarly, Compare, ReadToCopy, Repair, Store, ReadOld].map(|action| action(at)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let _broken = self.without.map(mutation::without);
        let mut state = before.clone();
        let seal = before.stage.access().seal(before.number);
        match action {
            Action::Advance => self.advance(&mut state)?,
            Action::Reopen if self.reopens && state.stage == Stage::Freezing && state.number == 2 => {
                state.step(Stage::Draining)
            }
            Action::Seal(at) if state.stage != Stage::Copying => state.old[at].1 = seal,
            Action::Compare(at)
                if state.stage == Stage::Freezing
                    && state.old[at].1 == seal
                    && rules::is_final(&vec![(); state.sealed()]) =>
            {
                state.compared[at].get_or_insert(before.old[at].0);
            }
            Action::ReadToCopy(at) if state.stage == Stage::Copying && state.copy.is_none() => {
                state.copy = Some(state.read_old(at).0);
            }
            Action::Copy => {
                state.store_new(BASE, before.copy?);
                state.is_copied = true;
            }
            Action::Clear if state.is_retired() => state.old = before.old.map(|(_, seal)| (Value::Deleted, seal)),
            Action::EraseEarly(at)
                if state.stage == Stage::Copying && rules::may_erase_early(state.new?.1 == Value::Deleted) =>
            {
                state.old[at].0 = Value::Deleted
            }
            Action::Collect if state.resolved == 0 && !(state.is_held && rule("move_holds_the_closed_watermark")) => {
                state.resolved = state.new.map_or(BASE, |(time, _)| time.max(BASE));
                state.new = state.new.filter(|(_, value)| *value != Value::Deleted);
            }
            Action::Repair(at) => state.old[at].0 = before.old.map(|(value, _)| value).into_iter().max()?,
            Action::Write(who) => self.write(&mut state, who)?,
            Action::Store(at) if !state.old[at].1.refuses_writes() => {
                let Writer::Storing { holders, .. } = &mut state.writers[0] else { return None };
                (state.old[at].0, holders[at]) = (before.old[at].0.max(Value::Stale), true);
            }
            Action::BeginRead { is_stale } if state.read.is_none() && (is_stale || state.stage.uses_both()) => {
                let (known, new) = if is_stale { (None, Some(None)) } else { (Some(state.number), None) };
                state.read = Some(Read { known, old: None, new });
            }
            Action::ReadOld(at) => self.read(&mut state, Some(at))?,
            Action::ReadNew => self.read(&mut state, None)?,
            Action::EndRead => self.end_read(&mut state)?,
            _ => return None,
        }
        self.widen(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_explained = |_: &Self, state: &State| {
            // After the move, the new shard alone must give a right answer.
            let held = state.new.map_or(Value::Deleted, |(_, value)| value);
            state.orders.iter().any(|(value, ..)| state.stage != Stage::Clearing || value == held)
        };
        vec![
            Property::always("the requests have an order", is_explained),
            Property::sometimes("a move ends", |_, state: &State| {
                state.resolved > 0 && state.writers[0] == Writer::Ended
            }),
        ]
    }
}

#[test]
fn a_key_is_linearizable_while_its_bucket_moves() {
    for (fast_writes, fresh) in
        [(true, None), (true, Some(Value::Deleted)), (false, Some(Value::Fresh)), (false, Some(Value::Deleted))]
    {
        let checker = Move { fast_writes, fresh, reopens: fresh.is_none(), without: None }.checker().spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_rule_of_a_shard_move_is_needed() {
    for rule in [
        "new_set_waits_for_the_seal",
        "first_trip_reports_the_move",
        "shard_that_is_left_refuses_fast_writes",
        "move_begins_behind_three_seals",
        "frozen_shard_refuses_writes",
        "copy_waits_for_all_three",
        "move_holds_the_closed_watermark",
        "writes_stay_above_the_copies",
        "read_heeds_a_newer_seal",
        "only_deleted_keys_are_erased_early",
        "resolved_watermark_hides_the_old_set",
    ] {
        let (model, invariant) = (
            Move {
                fast_writes: rule.contains("fast_writes") || rule.contains("seals"),
                fresh: Some(Value::Deleted),
                reopens: false,
                without: Some(rule),
            },
            "the requests have an order",
        );
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
        println!("{rule}: {:?}", checker.assert_any_discovery(invariant).into_actions());
    }
}
