//! Writes in one trip: three replicas, one key, two writers whose clocks say anything, and a reader that never stops.
//!
//! A replica may refuse any fast write, may forget what became of any, and may never be heard from again; repair copies
//! entries at any moment. A history is linearizable in stamp order if each write takes effect under one stamp, greater
//! than all that were complete when it began, and each read returns at least what was complete when it began.

use std::cmp::Ordering;

use cobble_model::{
    Stamp,
    fast_write::{
        AbortAnswer, AbortOutcome, FastWriteState, Next, ReplacedStamps, after_abort, after_refusal, copy_is_pending,
        reports_confirmed, speaks_alone, trace,
    },
    mutation::{self, rule},
};
use stateright::{Checker, Model, Property};

const REPLICAS: [usize; 3] = [0, 1, 2];
const PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];
/// The stamp of the key before anybody writes.
const OLD: Stamp = Stamp { time: 0, writer: 0 };

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Replica {
    held: Stamp,
    past: ReplacedStamps,
    /// For each writer's fast write.
    fast_write_states: [Option<FastWriteState>; 2],
}

impl Replica {
    fn merge(&mut self, stamp: Stamp) {
        if stamp > self.held {
            self.past = self.past.after(self.held, stamp);
            self.held = stamp;
        }
    }

    fn copy(&mut self, stamp: Stamp, is_fresh: bool) {
        if is_fresh && stamp.is_tentative() && copy_is_pending(stamp, Some(self.held), &self.past) {
            self.fast_write_states[stamp.origin() as usize] = Some(FastWriteState::Pending);
        }
        self.merge(stamp);
    }

    fn reports_confirmed(&self) -> bool {
        !self.held.is_tentative() || reports_confirmed(self.fast_write_states[self.held.origin() as usize])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Idle,
    FastWriting,
    Aborting(Stamp),
    Storing(Stamp),
    Acknowledged,
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Sent {
    #[default]
    No,
    InFlight,
    /// Delivered, with what the replica held afterwards.
    Answered(Stamp),
    /// Delivered, but the writer never hears, or no longer listens.
    Unheard,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Writer {
    phase: Phase,
    fast_write: Stamp,
    sent: [Sent; 3],
    traces: [Option<AbortAnswer>; 3],
    /// Whether a confirmation of the fast write may arrive anywhere from now on.
    confirmed: bool,
    complete_at_start: Stamp,
    took_effect_as: Option<Stamp>,
}

impl Writer {
    fn never_accepted(&self, replica: usize) -> bool {
        self.sent[replica] == Sent::No || matches!(self.sent[replica], Sent::Answered(held) if held != self.fast_write)
    }

    fn is_not_alone(&self, replica: usize) -> bool {
        self.never_accepted(replica)
            || REPLICAS.iter().any(|&other| other != replica && self.sent[other] == Sent::Answered(self.fast_write))
    }

    fn may_abort(&self) -> bool {
        matches!(self.phase, Phase::Idle | Phase::FastWriting | Phase::Aborting(_))
    }

    fn heard(&self) -> Vec<Stamp> {
        self.sent.iter().filter_map(|sent| if let Sent::Answered(held) = sent { Some(*held) } else { None }).collect()
    }

    fn restamp(&mut self, above: Stamp) {
        self.phase = Phase::Storing(Stamp::after(above, 0, self.fast_write.writer));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Reader {
    #[default]
    Idle,
    OneReply(Reply),
    /// With the reply that held the winner.
    WritingBack(Reply),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Reply {
    complete_at_start: Stamp,
    from: usize,
    held: Stamp,
    confirmed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    replicas: [Replica; 3],
    writers: [Writer; 2],
    reader: Reader,
    /// Whether the replicas' clocks make fast writes look fresh.
    is_fresh: bool,
    /// The greatest stamp that an acknowledged write or a finished read has shown.
    complete: Stamp,
    wrong: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Begin { writer: usize, time: u64, to: [bool; 3] },
    BeginInTwoTrips,
    FastWrite { writer: usize, replica: usize, busy: bool, heard: bool },
    Abort { writer: usize, replica: usize, heard: bool },
    Store { writer: usize, replica: usize },
    Confirm { writer: usize, replica: usize },
    Forget { writer: usize, replica: usize },
    Repair { from: usize, to: usize },
    Read { replica: usize },
    Word,
}

impl World {
    fn is_on_a_quorum(&self, stamp: Stamp) -> bool {
        self.replicas.iter().filter(|replica| replica.held >= stamp).count() >= 2
    }

    /// A client learns of `stamp`, by a read or by an acknowledgement.
    fn show(&mut self, stamp: Stamp) {
        if stamp != OLD {
            let writer = &mut self.writers[stamp.origin() as usize];
            self.wrong |= stamp <= writer.complete_at_start || *writer.took_effect_as.get_or_insert(stamp) != stamp;
        }
        self.complete = self.complete.max(stamp);
    }

    fn acknowledge(&mut self, writer: usize, stamp: Stamp) {
        self.writers[writer].phase = Phase::Acknowledged;
        self.writers[writer].confirmed |= stamp.is_tentative();
        self.show(stamp);
    }

    fn fast_write(&mut self, index: usize, at: usize, busy: bool, heard: bool) -> Option<()> {
        let (writer, replica) = (&mut self.writers[index], &mut self.replicas[at]);
        (writer.sent[at] == Sent::InFlight && (writer.phase == Phase::FastWriting || !heard)).then_some(())?;
        if !busy && writer.fast_write > replica.held {
            replica.merge(writer.fast_write);
            replica.fast_write_states[index] = Some(FastWriteState::Pending);
        }
        writer.sent[at] = if heard { Sent::Answered(replica.held) } else { Sent::Unheard };
        let (fast_write, held) = (writer.fast_write, writer.heard());
        if heard && let Some(&greatest) = held.iter().max().filter(|_| held.len() == 2) {
            if held == [fast_write; 2] {
                self.acknowledge(index, fast_write);
                return Some(());
            }
            match after_refusal(fast_write, Some(greatest), !REPLICAS.iter().all(|&at| writer.never_accepted(at))) {
                Next::Restamp => writer.restamp(greatest),
                Next::Spread => writer.phase = Phase::Storing(fast_write),
                Next::Abort => writer.phase = Phase::Aborting(greatest),
            }
        }
        Some(())
    }

    fn abort(&mut self, index: usize, at: usize, heard: bool) -> Option<()> {
        let (writer, replica) = (&mut self.writers[index], &mut self.replicas[at]);
        let Phase::Aborting(greater) = writer.phase else { return None };
        writer.traces[at].is_none().then_some(())?;
        let status = &mut replica.fast_write_states[index];
        status.iter_mut().for_each(|status| status.settle(FastWriteState::Aborted));
        writer.traces[at] = heard.then(|| trace(writer.fast_write, *status, Some(replica.held), &replica.past));
        if rule("abort_stores_the_greater_entry") {
            replica.copy(greater, self.is_fresh);
        }
        let traces: Vec<_> =
            REPLICAS.iter().filter_map(|&at| Some((writer.traces[at]?, writer.is_not_alone(at)))).collect();
        if traces.len() == 2 {
            writer.traces = [None; 3];
            match (after_abort(&traces), writer.fast_write) {
                (AbortOutcome::Done, _) => writer.restamp(greater),
                (AbortOutcome::TooLate, fast_write) => self.acknowledge(index, fast_write),
                (AbortOutcome::Undecided, _) => writer.phase = Phase::Failed,
            }
        }
        Some(())
    }

    fn read(&mut self, at: usize) -> Option<()> {
        let (held, confirmed) = (self.replicas[at].held, self.replicas[at].reports_confirmed());
        match self.reader {
            Reader::Idle => {
                self.reader = Reader::OneReply(Reply { complete_at_start: self.complete, from: at, held, confirmed })
            }
            Reader::OneReply(first) if first.from != at => match first.held.cmp(&held) {
                Ordering::Equal if self.has_word(first) => self.finish_read(first),
                Ordering::Equal => self.end_attempt(first, at),
                Ordering::Greater => self.reader = Reader::WritingBack(first),
                Ordering::Less => self.reader = Reader::WritingBack(Reply { from: at, held, confirmed, ..first }),
            },
            Reader::WritingBack(winner) if winner.from != at => {
                self.replicas[at].copy(winner.held, self.is_fresh);
                self.end_attempt(winner, at);
            }
            _ => return None,
        }
        Some(())
    }

    /// Whether the replica that showed the winner can say that it is acknowledged.
    fn has_word(&self, Reply { from, held, .. }: Reply) -> bool {
        let (index, is_fast_write) = (held.origin() as usize, held.is_tentative());
        is_fast_write && {
            let writer = &self.writers[index];
            let is_acknowledged = writer.phase == Phase::Acknowledged && writer.took_effect_as == Some(held);
            speaks_alone(
                self.replicas[from].fast_write_states[index].unwrap_or(FastWriteState::Pending),
                is_acknowledged,
            )
        }
    }

    fn finish_read(&mut self, winner: Reply) {
        self.reader = Reader::Idle;
        self.wrong |= winner.held < winner.complete_at_start || !self.is_on_a_quorum(winner.held);
        self.show(winner.held);
    }

    /// The replica `at` has the winner or something greater. The reader returns it, or starts again.
    fn end_attempt(&mut self, winner: Reply, at: usize) {
        let is_held = self.replicas[at].held == winner.held;
        let is_confirmed = is_held && self.replicas[at].reports_confirmed();
        self.reader = Reader::Idle;
        if !winner.held.is_tentative()
            || (winner.confirmed && (is_confirmed || !(is_held || rule("greater_entry_is_no_confirmation"))))
        {
            self.finish_read(winner);
        } else if is_held || !rule("confirm_only_what_a_quorum_held") {
            self.writers[winner.held.origin() as usize].confirmed = true;
        }
    }

    fn step(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Begin { writer, time, to } => {
                // The writers are alike, so the first may as well begin first.
                let is_next = writer == 0 || self.writers[0].phase != Phase::Idle;
                (is_next && self.writers[writer].phase == Phase::Idle).then_some(())?;
                self.writers[writer] = Writer {
                    phase: Phase::FastWriting,
                    fast_write: Stamp::tentative(time, Stamp::writer(writer as u64)),
                    sent: to.map(|sent| if sent { Sent::InFlight } else { Sent::No }),
                    complete_at_start: self.complete,
                    ..Writer::default()
                };
            }
            Step::BeginInTwoTrips => {
                let writer = Some(&mut self.writers[0]).filter(|writer| writer.phase == Phase::Idle)?;
                writer.complete_at_start = self.complete;
                writer.phase = Phase::Storing(Stamp::after(self.complete, 12, 0));
            }
            Step::FastWrite { writer, replica, busy, heard } => self.fast_write(writer, replica, busy, heard)?,
            Step::Abort { writer, replica, heard } => self.abort(writer, replica, heard)?,
            Step::Store { writer, replica } => {
                let Phase::Storing(stamp) = self.writers[writer].phase else { return None };
                self.replicas[replica].merge(stamp);
                if self.is_on_a_quorum(stamp) {
                    self.acknowledge(writer, stamp);
                }
            }
            Step::Confirm { writer, replica } => {
                self.writers[writer].confirmed.then_some(())?;
                self.replicas[replica].fast_write_states[writer].as_mut()?.settle(FastWriteState::Confirmed);
            }
            Step::Forget { writer, replica } => {
                self.replicas[replica].fast_write_states[writer].take()?;
            }
            Step::Repair { from, to } => self.replicas[to].copy(self.replicas[from].held, self.is_fresh),
            Step::Read { replica } => self.read(replica)?,
            Step::Word => match self.reader {
                Reader::WritingBack(winner) if self.has_word(winner) => self.finish_read(winner),
                _ => return None,
            },
        }
        self.drop_what_no_longer_matters();
        Some(())
    }

    fn drop_what_no_longer_matters(&mut self) {
        for (index, writer) in self.writers.iter_mut().enumerate().filter(|(_, writer)| !writer.may_abort()) {
            writer.sent = writer.sent.map(|sent| if sent == Sent::InFlight { sent } else { Sent::No });
            for Replica { held, fast_write_states, .. } in &mut self.replicas {
                fast_write_states[index]
                    .take_if(|status| *held != writer.fast_write || *status == FastWriteState::Confirmed);
            }
        }
        if !self.writers.iter().any(Writer::may_abort) {
            self.replicas.iter_mut().for_each(|replica| replica.past = ReplacedStamps::default());
        }
    }
}

/// Both at once make too many states to check with every build.
#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    /// Both writers fast write, each to two replicas that both answer.
    RivalFastWrites,
    /// Replicas lose their standings, answers are lost, and the first writer takes two trips.
    Forgetting,
}

struct FastWrites {
    trouble: Trouble,
    without: Option<&'static str>,
}

impl Model for FastWrites {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        [false, true].map(|is_fresh| World { is_fresh, ..World::default() }).into()
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        let is_forgetting = self.trouble == Trouble::Forgetting;
        // The replicas are alike, so the second writer may as well fast write to the first two, and perhaps the third.
        for time in [1, 21] {
            steps.extend([false, is_forgetting].map(|third| Step::Begin { writer: 1, time, to: [true, true, third] }));
        }
        match self.trouble {
            Trouble::RivalFastWrites => steps
                .extend([[true, true, false], [true, false, true]].map(|to| Step::Begin { writer: 0, time: 11, to })),
            Trouble::Forgetting => {
                steps.push(Step::BeginInTwoTrips);
                steps.extend(REPLICAS.map(|replica| Step::Forget { writer: 1, replica }));
            }
        }
        for writer in [0, 1] {
            for replica in REPLICAS {
                let outcomes = [(false, true), (true, true), (false, !is_forgetting)];
                steps.extend(outcomes.map(|(busy, heard)| Step::FastWrite { writer, replica, busy, heard }));
                steps.extend([true, !is_forgetting].map(|heard| Step::Abort { writer, replica, heard }));
                steps.extend([Step::Store { writer, replica }, Step::Confirm { writer, replica }]);
            }
        }
        steps.extend(
            PAIRS.into_iter().flat_map(|[a, b]| [Step::Repair { from: a, to: b }, Step::Repair { from: b, to: a }]),
        );
        steps.extend(REPLICAS.map(|replica| Step::Read { replica }));
        steps.push(Step::Word);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let _out = self.without.map(mutation::without);
        let mut next = world.clone();
        next.step(step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let linearizable = Property::always("linearizable", |_, world: &World| !world.wrong);
        if self.without.is_some() {
            return vec![linearizable];
        }
        vec![
            linearizable,
            Property::always("a write fails only if a replica forgot", |model: &Self, world: &World| {
                model.trouble == Trouble::Forgetting || world.writers.iter().all(|writer| writer.phase != Phase::Failed)
            }),
            Property::sometimes("a fast write is aborted", |_, world: &World| {
                world.replicas[0].fast_write_states[1] == Some(FastWriteState::Aborted)
            }),
        ]
    }
}

fn check(trouble: Trouble, without: Option<&'static str>) -> impl Checker<FastWrites> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    FastWrites { trouble, without }.checker().threads(threads).spawn_dfs().join()
}

#[test]
fn a_write_in_one_trip_is_linearizable_whatever_the_clocks_say() {
    for trouble in [Trouble::Forgetting, Trouble::RivalFastWrites] {
        let checker = check(trouble, None);
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_of_fast_writes_is_needed() {
    for rule in [
        "fast_write_yields_to_a_greater_stamp",
        "abort_before_restamping",
        "abort_stores_the_greater_entry",
        "pending_fast_write_is_not_confirmed",
        "greater_entry_is_no_confirmation",
        "confirm_only_what_a_quorum_held",
        "fast_write_settles_once",
        "remember_replaced_fast_writes",
        "one_holder_proves_nothing",
        "only_the_writers_word_is_final",
    ] {
        assert!(
            check(Trouble::Forgetting, Some(rule)).discovery("linearizable").is_some(),
            "nothing goes wrong without {rule}"
        );
    }
}
