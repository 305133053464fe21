//! Writes in one trip: three replicas, one key, two writers whose clocks say anything, and a reader that never stops.
//!
//! A replica may refuse any offer, may forget any standing, and may never be heard from again; repair copies entries at
//! any moment. A history is linearizable in stamp order if each write takes effect under one stamp, greater than all
//! that were complete when it began, and each read returns at least what was complete when it began.

use std::cmp::Ordering;

use cobble_model::{
    Stamp,
    offer::{
        Next, Past, Standing, Trace, Withdrawal, after_refusal, after_withdrawal, copy_is_pending, speaks_alone, trace,
        vouches,
    },
    probe::{self, rule},
};
use stateright::{Checker, Model, Property};

const REPLICAS: [usize; 3] = [0, 1, 2];
const PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];
/// The stamp of the key before anybody writes.
const OLD: Stamp = Stamp { time: 0, writer: 0 };

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Replica {
    held: Stamp,
    past: Past,
    /// For each writer's offer.
    standings: [Option<Standing>; 2],
}

impl Replica {
    fn merge(&mut self, stamp: Stamp) {
        if stamp > self.held {
            self.past = self.past.after(self.held, stamp);
            self.held = stamp;
        }
    }

    fn copy(&mut self, stamp: Stamp, is_fresh: bool) {
        if is_fresh && stamp.is_offered() && copy_is_pending(stamp, Some(self.held), &self.past) {
            self.standings[stamp.origin() as usize] = Some(Standing::Pending);
        }
        self.merge(stamp);
    }

    fn vouches(&self) -> bool {
        !self.held.is_offered() || vouches(self.standings[self.held.origin() as usize])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Idle,
    Offering,
    Withdrawing(Stamp),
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
    offer: Stamp,
    sent: [Sent; 3],
    traces: [Option<Trace>; 3],
    /// Whether a confirmation of the offer may arrive anywhere from now on.
    confirmed: bool,
    complete_at_start: Stamp,
    took_effect_as: Option<Stamp>,
}

impl Writer {
    fn never_accepted(&self, replica: usize) -> bool {
        self.sent[replica] == Sent::No || matches!(self.sent[replica], Sent::Answered(held) if held != self.offer)
    }

    fn is_not_alone(&self, replica: usize) -> bool {
        self.never_accepted(replica)
            || REPLICAS.iter().any(|&other| other != replica && self.sent[other] == Sent::Answered(self.offer))
    }

    fn may_withdraw(&self) -> bool {
        matches!(self.phase, Phase::Idle | Phase::Offering | Phase::Withdrawing(_))
    }

    fn heard(&self) -> Vec<Stamp> {
        self.sent.iter().filter_map(|sent| if let Sent::Answered(held) = sent { Some(*held) } else { None }).collect()
    }

    fn restamp(&mut self, above: Stamp) {
        self.phase = Phase::Storing(Stamp::after(above, 0, self.offer.writer));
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
    vouched: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    replicas: [Replica; 3],
    writers: [Writer; 2],
    reader: Reader,
    /// Whether the replicas' clocks make offers look fresh.
    is_fresh: bool,
    /// The greatest stamp that an acknowledged write or a finished read has shown.
    complete: Stamp,
    wrong: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Begin { writer: usize, time: u64, to: [bool; 3] },
    BeginInTwoTrips,
    Offer { writer: usize, replica: usize, busy: bool, heard: bool },
    Withdraw { writer: usize, replica: usize, heard: bool },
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
        self.writers[writer].confirmed |= stamp.is_offered();
        self.show(stamp);
    }

    fn offer(&mut self, index: usize, at: usize, busy: bool, heard: bool) -> Option<()> {
        let (writer, replica) = (&mut self.writers[index], &mut self.replicas[at]);
        (writer.sent[at] == Sent::InFlight && (writer.phase == Phase::Offering || !heard)).then_some(())?;
        if !busy && writer.offer > replica.held {
            replica.merge(writer.offer);
            replica.standings[index] = Some(Standing::Pending);
        }
        writer.sent[at] = if heard { Sent::Answered(replica.held) } else { Sent::Unheard };
        let (offer, held) = (writer.offer, writer.heard());
        if heard && let Some(&greatest) = held.iter().max().filter(|_| held.len() == 2) {
            if held == [offer; 2] {
                self.acknowledge(index, offer);
                return Some(());
            }
            match after_refusal(offer, Some(greatest), !REPLICAS.iter().all(|&at| writer.never_accepted(at))) {
                Next::Restamp => writer.restamp(greatest),
                Next::Spread => writer.phase = Phase::Storing(offer),
                Next::Withdraw => writer.phase = Phase::Withdrawing(greatest),
            }
        }
        Some(())
    }

    fn withdraw(&mut self, index: usize, at: usize, heard: bool) -> Option<()> {
        let (writer, replica) = (&mut self.writers[index], &mut self.replicas[at]);
        let Phase::Withdrawing(greater) = writer.phase else { return None };
        writer.traces[at].is_none().then_some(())?;
        let standing = &mut replica.standings[index];
        standing.iter_mut().for_each(|standing| standing.settle(Standing::Withdrawn));
        writer.traces[at] = heard.then(|| trace(writer.offer, *standing, Some(replica.held), &replica.past));
        if rule("withdrawal_stores_the_greater_entry") {
            replica.copy(greater, self.is_fresh);
        }
        let traces: Vec<_> =
            REPLICAS.iter().filter_map(|&at| Some((writer.traces[at]?, writer.is_not_alone(at)))).collect();
        if traces.len() == 2 {
            writer.traces = [None; 3];
            match (after_withdrawal(&traces), writer.offer) {
                (Withdrawal::Done, _) => writer.restamp(greater),
                (Withdrawal::TooLate, offer) => self.acknowledge(index, offer),
                (Withdrawal::Undecided, _) => writer.phase = Phase::Failed,
            }
        }
        Some(())
    }

    fn read(&mut self, at: usize) -> Option<()> {
        let (held, vouched) = (self.replicas[at].held, self.replicas[at].vouches());
        match self.reader {
            Reader::Idle => {
                self.reader = Reader::OneReply(Reply { complete_at_start: self.complete, from: at, held, vouched })
            }
            Reader::OneReply(first) if first.from != at => match first.held.cmp(&held) {
                Ordering::Equal if self.has_word(first) => self.finish_read(first),
                Ordering::Equal => self.end_attempt(first, at),
                Ordering::Greater => self.reader = Reader::WritingBack(first),
                Ordering::Less => self.reader = Reader::WritingBack(Reply { from: at, held, vouched, ..first }),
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
        let (index, is_offer) = (held.origin() as usize, held.is_offered());
        is_offer && {
            let writer = &self.writers[index];
            let is_acknowledged = writer.phase == Phase::Acknowledged && writer.took_effect_as == Some(held);
            speaks_alone(self.replicas[from].standings[index].unwrap_or(Standing::Pending), is_acknowledged)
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
        let is_vouched = is_held && self.replicas[at].vouches();
        self.reader = Reader::Idle;
        if !winner.held.is_offered()
            || (winner.vouched && (is_vouched || !(is_held || rule("greater_entry_is_no_vouch"))))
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
                    phase: Phase::Offering,
                    offer: Stamp::offered(time, Stamp::writer(writer as u64)),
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
            Step::Offer { writer, replica, busy, heard } => self.offer(writer, replica, busy, heard)?,
            Step::Withdraw { writer, replica, heard } => self.withdraw(writer, replica, heard)?,
            Step::Store { writer, replica } => {
                let Phase::Storing(stamp) = self.writers[writer].phase else { return None };
                self.replicas[replica].merge(stamp);
                if self.is_on_a_quorum(stamp) {
                    self.acknowledge(writer, stamp);
                }
            }
            Step::Confirm { writer, replica } => {
                self.writers[writer].confirmed.then_some(())?;
                self.replicas[replica].standings[writer].as_mut()?.settle(Standing::Confirmed);
            }
            Step::Forget { writer, replica } => {
                self.replicas[replica].standings[writer].take()?;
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
        for (index, writer) in self.writers.iter_mut().enumerate().filter(|(_, writer)| !writer.may_withdraw()) {
            writer.sent = writer.sent.map(|sent| if sent == Sent::InFlight { sent } else { Sent::No });
            for Replica { held, standings, .. } in &mut self.replicas {
                standings[index].take_if(|standing| *held != writer.offer || *standing == Standing::Confirmed);
            }
        }
        if !self.writers.iter().any(Writer::may_withdraw) {
            self.replicas.iter_mut().for_each(|replica| replica.past = Past::default());
        }
    }
}

/// Both at once make too many states to check with every build.
#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    /// Both writers offer, each to two replicas that both answer.
    RivalOffers,
    /// Replicas lose their standings, answers are lost, and the first writer takes two trips.
    Forgetting,
}

struct Offers {
    trouble: Trouble,
    without: Option<&'static str>,
}

impl Model for Offers {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        [false, true].map(|is_fresh| World { is_fresh, ..World::default() }).into()
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        let is_forgetting = self.trouble == Trouble::Forgetting;
        // The replicas are alike, so the second writer may as well offer to the first two, and perhaps the third.
        for time in [1, 21] {
            steps.extend([false, is_forgetting].map(|third| Step::Begin { writer: 1, time, to: [true, true, third] }));
        }
        match self.trouble {
            Trouble::RivalOffers => steps.extend([[true, true, false], [true, false, true]].map(|to| Step::Begin {
                writer: 0,
                time: 11,
                to,
            })),
            Trouble::Forgetting => {
                steps.push(Step::BeginInTwoTrips);
                steps.extend(REPLICAS.map(|replica| Step::Forget { writer: 1, replica }));
            }
        }
        for writer in [0, 1] {
            for replica in REPLICAS {
                let outcomes = [(false, true), (true, true), (false, !is_forgetting)];
                steps.extend(outcomes.map(|(busy, heard)| Step::Offer { writer, replica, busy, heard }));
                steps.extend([true, !is_forgetting].map(|heard| Step::Withdraw { writer, replica, heard }));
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
        let _out = self.without.map(probe::without);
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
            Property::sometimes("an offer is withdrawn", |_, world: &World| {
                world.replicas[0].standings[1] == Some(Standing::Withdrawn)
            }),
        ]
    }
}

fn check(trouble: Trouble, without: Option<&'static str>) -> impl Checker<Offers> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    Offers { trouble, without }.checker().threads(threads).spawn_dfs().join()
}

#[test]
fn a_write_in_one_trip_is_linearizable_whatever_the_clocks_say() {
    for trouble in [Trouble::Forgetting, Trouble::RivalOffers] {
        let checker = check(trouble, None);
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_of_offers_is_needed() {
    for rule in [
        "offer_yields_to_a_greater_stamp",
        "withdraw_before_restamping",
        "withdrawal_stores_the_greater_entry",
        "pending_offer_is_not_vouched_for",
        "greater_entry_is_no_vouch",
        "confirm_only_what_a_quorum_held",
        "offer_settles_once",
        "remember_replaced_offers",
        "one_holder_proves_nothing",
        "only_the_writers_word_is_final",
    ] {
        assert!(
            check(Trouble::Forgetting, Some(rule)).discovery("linearizable").is_some(),
            "nothing goes wrong without {rule}"
        );
    }
}
