//! One fast write across one move: D replaces C, while a competing write or delete with a greater stamp goes round.
//!
//! Nodes and the writer adopt the three placements late and in their own time, and the move may end the moment that D
//! has joined. A replica may refuse the fast write or forget what became of it. Either entry may be copied anywhere at
//! any time, which stands for the other write's second trip, write-backs, repair, and aborts that go unanswered.
//! Readers are everywhere: what a quorum has shown under one placement, each member at any time, counts as read.
//!
//! Each [`Case`] can go wrong in one way, and gives the writer and the readers more freedom than they really have
//! wherever that saves states. In a longer check, one replica may also lose its disk and join again.
//!
//! Left out: watermarks, a second move or learner, and a rival that is a fast write too.

mod checks;
mod replica;

use cobble_model::{
    Stamp,
    fast_write::{AbortAnswer, AbortOutcome, FastWriteState, Next, after_abort, after_refusal, reports_confirmed},
    mutation::rule,
};
use replica::{A, B, C, D, NODES, Replica, STAGES, Stage};

const OLD: Stamp = Stamp { time: 2, writer: 0 };
const FAST_WRITE: Stamp = Stamp { time: 5, writer: 0 };
const RIVAL: Stamp = Stamp { time: 8, writer: 0 };
/// Of another key in the partition.
const NEWEST: Stamp = Stamp { time: 10, writer: 0 };

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Case {
    /// The rival is not complete when the writer begins, so either stamp will do for the write, but not both. The fast
    /// write may reach anybody and be confirmed at any time, and the writer aborts it whatever the answers were.
    Concurrent,
    /// The rival is complete when the writer begins, so the tentative stamp must not stand. No quorum may even hold it,
    /// which is what a confirmation takes.
    Behind,
    /// As `Concurrent`, while the fast write is fresh, and no replica forgets but one that the writer does without. Any
    /// two others must be able to decide the abort.
    OneAway,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Answer {
    /// Refused, though for a lesser stamp.
    Busy,
    Taken,
    Outdone,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Writer {
    AwaitingRival,
    Idle,
    FastWriting([Option<Answer>; 4]),
    Aborting(Aborting),
    Restamped,
    KeptStamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Aborting {
    is_not_alone: [bool; 4],
    traces: [Option<AbortAnswer>; 4],
    holder: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    case: Case,
    replicas: [Replica; 4],
    /// The old replica that the learner has pulled first.
    first_source: Option<usize>,
    writer: Writer,
    /// The placement of the writer's votes.
    stage: Stage,
    /// Who was sent a copy of the fast write that none of those votes answers.
    unanswered: [bool; 4],
    /// Whether some replica has held the fast write.
    is_out: bool,
    /// Whether a quorum has shown the fast write.
    is_read: bool,
    has_lost_a_disk: bool,
    /// In [`Case::OneAway`]: whether the fast write or the rival is older than the learner's join. The move outlasts
    /// such.
    precedes_join: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    CompleteRival(Stage, [bool; 4]),
    Begin(Stage),
    FastWrite { node: usize, busy: bool },
    SendUnanswered(usize),
    ArriveLate(usize),
    Abort(usize),
    Resend(Stage),
    Confirm(usize),
    Forget(usize),
    Copy(Stamp, usize),
    FreshCopy(usize),
    Rejoin { node: usize, amid_other_keys: bool },
    Pull { source: usize, amid_other_keys: bool },
    EndMove(usize),
}

impl World {
    /// `held` is what the old replicas have for the key.
    fn new(case: Case, held: Option<Stamp>) -> Self {
        Self {
            case,
            replicas: NODES.map(|node| if node == D { Replica::empty(Stage::Moving) } else { Replica::holding(held) }),
            first_source: None,
            writer: if case == Case::Behind { Writer::AwaitingRival } else { Writer::Idle },
            stage: Stage::Before,
            unanswered: [false; 4],
            is_out: false,
            is_read: false,
            has_lost_a_disk: false,
            precedes_join: false,
        }
    }

    fn is_agreed(&self, stage: Stage) -> bool {
        stage < Stage::After || self.replicas[D].has_joined
    }

    fn may_vote(&self, node: usize, stage: Stage) -> bool {
        self.is_agreed(stage) && stage.has_voter(node) && self.replicas[node].stage <= stage
    }

    /// Whether some quorum can still answer with nothing as great as `stamp`.
    fn can_miss(&self, stamp: Stamp) -> bool {
        let misses = |node, stage| self.may_vote(node, stage) && self.replicas[node].held < Some(stamp);
        STAGES.into_iter().any(|stage| stage.is_quorum(|node| misses(node, stage)))
    }

    /// A call under an outdated placement is refused. Old replicas learn that the move has begun from a pull alone,
    /// which is later than real ones do, so they refuse less.
    fn call(&mut self, node: usize, stage: Stage) -> Option<&mut Replica> {
        self.may_vote(node, stage).then_some(())?;
        if stage == Stage::After {
            self.replicas[node].stage = stage;
        }
        Some(&mut self.replicas[node])
    }

    /// As the gateway's `fast_write`. Its second look for the greater entry is left out, since no quorum can miss that.
    fn fast_write(&mut self, node: usize, busy: bool) -> Option<()> {
        let (Writer::FastWriting(mut answers), stage) = (self.writer, self.stage) else { return None };
        answers[node].is_none().then_some(())?;
        let replica = self.call(node, stage)?;
        if !busy {
            replica.take_fast_write();
        }
        answers[node] = Some(match replica.held {
            Some(FAST_WRITE) => Answer::Taken,
            Some(RIVAL) => Answer::Outdone,
            _ => Answer::Busy,
        });
        let took_it = |node: usize| answers[node] == Some(Answer::Taken);
        let never_accepted = |node: usize| !self.unanswered[node] && !took_it(node);
        let is_not_alone = |node: usize| {
            let owners = stage.owners();
            let mut asked = NODES.iter().filter(|&&at| self.unanswered[at] || answers[at].is_some());
            let came_from_an_owner = never_accepted(node) && asked.all(|at| owners.contains(at));
            owners.contains(&node) && (came_from_an_owner || owners.iter().any(|&at| at != node && took_it(at)))
        };
        self.writer = if stage.is_quorum(took_it) {
            Writer::KeptStamp
        } else if stage.is_quorum(|node| answers[node].is_some()) {
            let greatest = answers.contains(&Some(Answer::Outdone)).then_some(RIVAL);
            match after_refusal(FAST_WRITE, greatest, !NODES.into_iter().all(never_accepted)) {
                Next::Restamp => Writer::Restamped,
                Next::Spread => Writer::KeptStamp,
                Next::Abort => {
                    Writer::Aborting(Aborting { is_not_alone: NODES.map(is_not_alone), ..Aborting::default() })
                }
            }
        } else {
            Writer::FastWriting(answers)
        };
        Some(())
    }

    /// As the gateway's `abort`, but that a replica which could not say may be asked again.
    fn abort(&mut self, node: usize) -> Option<()> {
        let (Writer::Aborting(mut round), stage) = (self.writer, self.stage) else { return None };
        (round.traces[node].is_none() && round.holder != Some(node)).then_some(())?;
        let (trace, owners) = (self.call(node, stage)?.abort(), stage.owners());
        // A learner's vote counts, and its trace is not looked at.
        round.traces[node] = Some(if owners.contains(&node) { trace } else { AbortAnswer::Unknown });
        self.writer = Writer::Aborting(round);
        if !stage.is_quorum(|node| round.traces[node].is_some()) {
            return Some(());
        }
        let has_holder = round.holder.is_some_and(|holder| owners.contains(&holder));
        let traces: Vec<_> =
            owners.iter().filter_map(|&at| Some((round.traces[at]?, has_holder || round.is_not_alone[at]))).collect();
        self.writer = match after_abort(&traces) {
            AbortOutcome::Done => Writer::Restamped,
            AbortOutcome::TooLate => Writer::KeptStamp,
            AbortOutcome::Undecided => {
                // A holder is only a reason to keep the stamp.
                let held = owners.into_iter().find(|&at| round.traces[at] == Some(AbortAnswer::Held));
                round.holder = round.holder.or(held).filter(|_| self.case == Case::Behind);
                for at in owners {
                    round.traces[at].take_if(|trace| !trace.never_confirmed());
                }
                Writer::Aborting(round)
            }
        };
        Some(())
    }

    /// The writer hears of a newer placement, and drops its votes.
    fn resend(&mut self, stage: Stage) -> Option<()> {
        (stage > self.stage && self.is_agreed(stage)).then_some(())?;
        match &mut self.writer {
            Writer::FastWriting(answers) => {
                self.unanswered = NODES.map(|node| answers[node].take().is_some() || self.unanswered[node]);
                // A round begins by asking a whole quorum.
                self.stage.is_quorum(|node| self.unanswered[node]).then_some(())?;
            }
            Writer::Aborting(round) => round.traces = [None; 4],
            _ => return None,
        }
        self.stage = stage;
        Some(())
    }

    fn pull(&mut self, source: usize, amid_other_keys: bool) -> Option<()> {
        (!self.replicas[D].has_joined && self.first_source != Some(source)).then_some(())?;
        self.replicas[source].stage = Stage::Moving;
        if let Some(pulled) = self.replicas[source].held {
            self.replicas[D].merge(pulled);
        }
        if self.first_source.take().is_none() && rule("join_from_both") {
            self.first_source = Some(source);
        } else {
            self.replicas[D].finish_join(amid_other_keys.then_some(NEWEST));
        }
        Some(())
    }

    /// An empty disk learns the latest placement and pulls from both others. Its earlier votes are void from then on.
    fn rejoin(&mut self, node: usize, amid_other_keys: bool) -> Option<()> {
        let stage = self.replicas.iter().map(|replica| replica.stage).max()?;
        (!self.has_lost_a_disk && stage.owners().contains(&node)).then_some(())?;
        let mut replica = Replica::empty(stage);
        for source in stage.owners().into_iter().filter(|&source| source != node) {
            self.replicas[source].stage = stage;
            self.replicas[source].held.inspect(|&pulled| replica.merge(pulled));
        }
        replica.finish_join(amid_other_keys.then_some(NEWEST));
        (self.replicas[node], self.has_lost_a_disk) = (replica, true);
        match &mut self.writer {
            Writer::FastWriting(answers) => self.unanswered[node] |= answers[node].take().is_some(),
            Writer::Aborting(round) => round.traces[node] = None,
            _ => {}
        }
        Some(())
    }

    fn step(&mut self, step: Step) -> Option<()> {
        let is_fast_writing = matches!(self.writer, Writer::FastWriting(_));
        let holds_fast_write = |node: usize| self.replicas[node].held == Some(FAST_WRITE);
        match step {
            Step::CompleteRival(stage, quorum) if self.writer == Writer::AwaitingRival => {
                for node in NODES.into_iter().filter(|&node| quorum[node]) {
                    self.call(node, stage)?.merge(RIVAL);
                }
                self.writer = Writer::Idle;
            }
            Step::Begin(stage) if self.writer == Writer::Idle && self.is_agreed(stage) => {
                self.stage = stage;
                (self.writer, self.unanswered) = match self.case {
                    Case::Concurrent | Case::OneAway => (Writer::Aborting(Aborting::default()), [true; 4]),
                    Case::Behind => (Writer::FastWriting([None; 4]), [false; 4]),
                };
            }
            Step::FastWrite { node, busy } => self.fast_write(node, busy)?,
            Step::SendUnanswered(node) if is_fast_writing && self.stage.has_voter(node) => self.unanswered[node] = true,
            Step::ArriveLate(node) if self.unanswered[node] => self.replicas[node].take_fast_write(),
            Step::Abort(node) => self.abort(node)?,
            Step::Resend(stage) => self.resend(stage)?,
            // Once the fast write is overwritten, these two add nothing to their having happened just before.
            Step::Confirm(node) if holds_fast_write(node) => {
                self.replicas[node].settle(FastWriteState::Confirmed);
            }
            Step::Forget(node) if holds_fast_write(node) => self.replicas[node].forget(),
            Step::Copy(stamp, node) if stamp == RIVAL || self.is_out => self.replicas[node].merge(stamp),
            Step::FreshCopy(node) if self.is_out => self.replicas[node].take_fresh_copy(),
            Step::Rejoin { node, amid_other_keys } => self.rejoin(node, amid_other_keys)?,
            Step::Pull { source, amid_other_keys } => self.pull(source, amid_other_keys)?,
            Step::EndMove(node) => self.call(node, Stage::After).map(drop)?,
            _ => return None,
        }
        Some(())
    }

    fn read_everywhere(&mut self) {
        for (node, replica) in self.replicas.iter_mut().enumerate().filter(|(_, at)| at.held == Some(FAST_WRITE)) {
            self.is_out = true;
            if self.case == Case::Behind || reports_confirmed(replica.status) {
                // A reader could have brought it the move's placement.
                for stage in [replica.stage, replica.stage.max(Stage::Moving)] {
                    replica.has_shown[stage as usize] = stage.has_voter(node);
                }
            }
        }
        let is_written = self.replicas.iter().any(|replica| replica.held >= Some(FAST_WRITE));
        self.precedes_join |= self.case == Case::OneAway && is_written && !self.replicas[D].has_joined;
        self.is_read |= STAGES.iter().any(|&at| at.is_quorum(|node| self.replicas[node].has_shown[at as usize]));
    }

    fn drop_what_no_longer_matters(&mut self) {
        for stage in STAGES {
            if self.is_read || !stage.is_quorum(|node| self.replicas[node].may_show(stage)) {
                self.replicas.iter_mut().for_each(|replica| replica.has_shown[stage as usize] = false);
            }
        }
        let is_decided = matches!(self.writer, Writer::Restamped | Writer::KeptStamp);
        for (replica, unanswered) in self.replicas.iter_mut().zip(&mut self.unanswered) {
            replica.keep_only_its_trace(is_decided);
            *unanswered &= matches!(self.writer, Writer::FastWriting(_)) || replica.held < Some(FAST_WRITE);
        }
        let rank = |node: usize| {
            let Replica { held, stage, status, has_shown, .. } = self.replicas[node];
            (held, stage, status.map(|status| status as u8), has_shown, self.unanswered[node])
        };
        if rank(A) > rank(B) {
            self.swap_a_and_b();
        }
    }

    /// The two are alike, so of two worlds that differ by their names one will do.
    fn swap_a_and_b(&mut self) {
        let other = |node: usize| [B, A, C, D][node];
        self.replicas.swap(A, B);
        self.unanswered.swap(A, B);
        self.first_source = self.first_source.map(other);
        match &mut self.writer {
            Writer::FastWriting(answers) => answers.swap(A, B),
            Writer::Aborting(round) => {
                round.is_not_alone.swap(A, B);
                round.traces.swap(A, B);
                round.holder = round.holder.map(other);
            }
            _ => {}
        }
    }
}
