//! Watermarks, purging and joins: three replicas, one key, two writes, one lost disk.
//!
//! Gateways may be frozen for any time, so either write may reach any replica at any step. One vote and one pull may be
//! in flight while everything else goes on. The model keeps no history of reads. It asks instead, in every state, what
//! each quorum would answer.

use cobble_model::{
    Stamp, Watermark, Watermarks,
    mutation::{self, rule},
    quorum,
    watermarks::{self, absence_kills},
};
use stateright::{Checker, Model, Property};

/// A stamp's time. The two writes are 1 and 2, and 0 is none.
type Time = u8;

/// The replica that may lose its disk. The three are alike, so one will do.
const UNLUCKY: usize = 0;

fn stamp(time: Time) -> Stamp {
    Stamp { time: time.into(), writer: 0 }
}

fn watermark(time: Time) -> Watermark {
    Watermark::at(time.into())
}

fn others(replica: usize) -> [usize; 2] {
    [(replica + 1) % 3, (replica + 2) % 3]
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    held: Time,
    closed: Time,
    resolved: Time,
    /// What the finished pulls from each replica cover.
    covered: [Time; 3],
    /// The incarnation of [`UNLUCKY`] that this replica knows.
    incarnation: u8,
}

impl Replica {
    fn watermarks(&self) -> Watermarks {
        Watermarks { closed: watermark(self.closed), resolved: watermark(self.resolved), ..Watermarks::default() }
    }

    fn change_watermarks(&mut self, change: impl FnOnce(&mut Watermarks)) {
        let mut watermarks = self.watermarks();
        change(&mut watermarks);
        (self.closed, self.resolved) = (watermarks.closed.time as Time, watermarks.resolved.time as Time);
    }

    fn take(&mut self, pulled: Time) {
        if pulled > 0
            && watermarks::takes_pulled(
                watermark(self.resolved),
                (self.held > 0).then(|| stamp(self.held)),
                stamp(pulled),
            )
        {
            self.held = pulled;
        }
    }
}

/// A source's snapshot on its way to the puller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Pull {
    puller: usize,
    source: usize,
    held: Time,
    covers: Time,
    incarnation: u8,
}

/// The first answer of a quorum, on its way to the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Vote {
    voter: usize,
    held: Time,
    incarnation: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Disk {
    #[default]
    Original,
    /// With the sources that it has pulled from.
    Joining([bool; 3]),
    Joined,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 3],
    disk: Disk,
    /// The resolved watermark that the lost disk had, of which its peers may still hear.
    lost_resolved_watermark: Time,
    pull: Option<Pull>,
    vote: Option<Vote>,
    /// A replica that found the key missing but has yet to read its resolved watermark, and what was acknowledged
    /// before it looked.
    torn_reply: Option<(usize, Time)>,
    /// Whether any replica has accepted the second write.
    second_written: bool,
    acknowledged: Time,
    purged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// A gateway's write or write-back arrives.
    FastWrite(usize, Time),
    Vote(usize),
    /// The second answer of the quorum.
    Acknowledge(usize),
    BeginTornReply(usize),
    ClosedWatermark(usize),
    /// A replica that has closed fetches the key from a holder.
    Fetch {
        puller: usize,
        source: usize,
    },
    Pull {
        puller: usize,
        source: usize,
        slowly: bool,
    },
    FinishSlowPull,
    Purge(usize),
    /// The disk comes back empty, or as a copy that holds this version. The copy may date from before an earlier loss.
    Forget(Time),
    Announce(usize),
    JoinFrom(usize),
}

#[derive(Clone, Copy)]
struct Forgetting {
    second_is_delete: bool,
    /// The one height to which closed watermarks rise.
    closed: Time,
    loses_disk: bool,
    without: Option<&'static str>,
}

impl State {
    fn counts(&self, replica: usize) -> bool {
        replica != UNLUCKY || !matches!(self.disk, Disk::Joining(_)) || !rule("joining_does_not_count")
    }

    fn counting(&self) -> impl Iterator<Item = usize> {
        (0..3).filter(|&replica| self.counts(replica))
    }

    fn open(&self, puller: usize, source: usize) -> Pull {
        let from = self.replicas[source];
        let covers = watermarks::covered(watermark(self.replicas[puller].closed), watermark(from.closed)).time as Time;
        let held = if from.held <= from.closed || rule("pull_everything") { from.held } else { 0 };
        Pull { puller, source, held, covers, incarnation: if source == UNLUCKY { from.incarnation } else { 0 } }
    }

    fn finish(&mut self, pull: Pull) {
        // Without a snapshot, an overwrite can carry the key from ahead of the scan to behind it.
        let missed = self.replicas[pull.source].held != pull.held && !rule("pull_reads_one_snapshot");
        let puller = &mut self.replicas[pull.puller];
        if pull.source == UNLUCKY && pull.incarnation < puller.incarnation && rule("pull_from_current_incarnation") {
            return;
        }
        if !missed {
            puller.take(pull.held);
        }
        puller.covered[pull.source] = puller.covered[pull.source].max(pull.covers);
        let covered = others(pull.puller).map(|source| watermark(puller.covered[source]));
        puller.change_watermarks(|watermarks| watermarks.raise_resolved_watermark(covered));
    }

    fn join_from(&mut self, source: usize, mut pulled: [bool; 3]) {
        let from = self.replicas[source];
        let joiner = &mut self.replicas[UNLUCKY];
        // The product hides what neither source holds, and drops it later. It counts with the same entries.
        if pulled == [false; 3] && rule("join_keeps_no_strays") {
            joiner.held = from.held;
        }
        if joiner.held != from.held && watermarks::join_drops(watermark(from.resolved), stamp(joiner.held)) {
            joiner.held = 0;
        }
        joiner.take(from.held);
        joiner.change_watermarks(|watermarks| watermarks.inherit(&from.watermarks()));
        pulled[source] = true;
        let done = others(UNLUCKY).iter().all(|&source| pulled[source]) || !rule("join_from_both");
        self.disk = if done { Disk::Joined } else { Disk::Joining(pulled) };
    }
}

impl Forgetting {
    fn is_tombstone(&self, time: Time) -> bool {
        time == 2 && self.second_is_delete
    }

    /// The live version that two replies give a reader.
    fn read(&self, replies: [Replica; 2]) -> Option<Time> {
        let winner = replies[0].held.max(replies[1].held);
        let dead =
            replies.iter().any(|reply| reply.held == 0 && absence_kills(watermark(reply.resolved), stamp(winner)));
        (winner > 0 && !dead && !self.is_tombstone(winner)).then_some(winner)
    }

    fn is_as_new_as(&self, state: &State, answer: Option<Time>, acknowledged: Time) -> bool {
        match answer {
            Some(time) => time >= acknowledged,
            None => acknowledged == 0 || self.second_is_delete && state.second_written,
        }
    }

    fn every_quorum_is_right(&self, state: &State) -> bool {
        let _without = self.without.map(mutation::without);
        let with_any_other = |first: usize, reply: Replica, acknowledged: Time| {
            let mut seconds = state.counting().filter(|&second| second != first);
            seconds.all(|second| self.is_as_new_as(state, self.read([reply, state.replicas[second]]), acknowledged))
        };
        let torn = |(first, before)| with_any_other(first, Replica { held: 0, ..state.replicas[first] }, before);
        state.counting().all(|first| with_any_other(first, state.replicas[first], state.acknowledged))
            && state.torn_reply.is_none_or(torn)
    }

    /// The invariant that releasing blocks rests on: no version appears below a resolved watermark that has not seen
    /// it.
    fn resolved_watermarks_have_seen_everything(&self, state: &State) -> bool {
        let _without = self.without.map(mutation::without);
        let has_seen = |replica: Replica, time| replica.held >= time || replica.held == 0 && state.purged;
        state.counting().map(|index| state.replicas[index]).all(|replica| {
            let versions = state.counting().map(|index| state.replicas[index].held);
            versions.filter(|&time| time <= replica.resolved).all(|time| has_seen(replica, time))
        })
    }
}

impl Model for Forgetting {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let _without = self.without.map(mutation::without);
        for replica in state.counting() {
            actions.extend([1, 2].map(|time| Action::FastWrite(replica, time)));
            actions.extend(
                [Action::Vote, Action::Acknowledge, Action::ClosedWatermark, Action::Purge].map(|act| act(replica)),
            );
            if !rule("entry_and_watermarks_from_one_snapshot") {
                actions.push(Action::BeginTornReply(replica));
            }
            for source in state.counting().filter(|&source| source != replica) {
                actions.push(Action::Fetch { puller: replica, source });
                actions.extend([false, true].map(|slowly| Action::Pull { puller: replica, source, slowly }));
            }
        }
        actions.push(Action::FinishSlowPull);
        match state.disk {
            Disk::Original if self.loses_disk => actions.extend((0..=state.replicas[UNLUCKY].held).map(Action::Forget)),
            Disk::Joining(pulled) => {
                for source in others(UNLUCKY).into_iter().filter(|&source| !pulled[source]) {
                    let told = state.replicas[source].incarnation == 1;
                    actions.push(if told { Action::JoinFrom(source) } else { Action::Announce(source) });
                }
            }
            _ => {}
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let _without = self.without.map(mutation::without);
        let mut state = before.clone();
        let replicas = &mut state.replicas;
        match action {
            Action::FastWrite(replica, time) => {
                if time > replicas[replica].held && replicas[replica].watermarks().admits(stamp(time)) {
                    replicas[replica].held = time;
                    state.second_written |= time == 2;
                }
            }
            Action::Vote(voter) => {
                let Replica { held, incarnation, .. } = replicas[voter];
                // Only the unlucky replica's vote can go stale, so the others need not be delayed.
                if voter == UNLUCKY && held > state.acknowledged {
                    state.vote = Some(Vote { voter, held, incarnation });
                }
            }
            Action::Acknowledge(second) => {
                let Replica { held, incarnation, .. } = replicas[second];
                let known = [u32::from(incarnation)];
                let stands = |vote: &Vote| !quorum::is_void(0, vote.incarnation.into(), [&known[..]].into_iter());
                let delayed = state.vote.filter(|vote| vote.voter != second).filter(stands).map(|vote| vote.held);
                let prompt = before.counting().filter(|&first| first != second).map(|first| replicas[first].held);
                let first = prompt.chain(delayed).max().unwrap_or(0);
                state.acknowledged = state.acknowledged.max(first.min(held));
                state.vote = state.vote.filter(|vote| vote.held > state.acknowledged);
            }
            Action::BeginTornReply(replica) if replicas[replica].held == 0 => {
                state.torn_reply = Some((replica, state.acknowledged));
            }
            Action::BeginTornReply(_) => {}
            Action::ClosedWatermark(replica) => replicas[replica].closed = self.closed,
            Action::Fetch { puller, source } => {
                let held = replicas[source].held;
                replicas[puller].take(held);
            }
            Action::Pull { puller, source, slowly: false } => state.finish(before.open(puller, source)),
            Action::Pull { puller, source, slowly: true } => state.pull = Some(before.open(puller, source)),
            Action::FinishSlowPull => {
                let pull = state.pull.take()?;
                state.finish(pull);
            }
            Action::Purge(replica) => {
                let heard = |peer: usize| {
                    replicas[peer].resolved.max(if peer == UNLUCKY { before.lost_resolved_watermark } else { 0 })
                };
                let mut watermarks = replicas[replica].watermarks();
                watermarks.raise_cleared(others(replica).map(|peer| watermark(heard(peer))));
                if self.is_tombstone(replicas[replica].held) && stamp(replicas[replica].held) <= watermarks.cleared {
                    (replicas[replica].held, state.purged, state.acknowledged) = (0, true, 2);
                }
            }
            Action::Forget(held) => {
                state.lost_resolved_watermark = replicas[UNLUCKY].resolved;
                replicas[UNLUCKY] = Replica { held, incarnation: 1, ..Replica::default() };
                state.disk = Disk::Joining([false; 3]);
                state.pull = state.pull.filter(|pull| pull.puller != UNLUCKY);
            }
            Action::Announce(source) => replicas[source].incarnation = 1,
            Action::JoinFrom(source) => {
                let Disk::Joining(pulled) = state.disk else { return None };
                state.join_from(source, pulled);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RIGHT_ANSWERS, Self::every_quorum_is_right),
            Property::always(TRUE_RESOLVED_WATERMARKS, Self::resolved_watermarks_have_seen_everything),
            Property::always(NO_UNTRUSTED_ENTRIES, |_, state: &State| {
                !state.purged || state.counting().all(|replica| state.replicas[replica].held != 1)
            }),
            Property::sometimes("the last step is reached", |model: &Self, state: &State| {
                let forgotten = state.purged || !model.second_is_delete || model.closed < 2;
                let resolved_watermarks_risen = state.replicas.iter().all(|replica| replica.resolved > 0);
                forgotten && resolved_watermarks_risen && (state.disk == Disk::Joined || !model.loses_disk)
            }),
        ]
    }
}

const RIGHT_ANSWERS: &str = "every quorum answers with the acknowledged version or a newer one";
const NO_UNTRUSTED_ENTRIES: &str = "no replica holds the version that a purged tombstone deleted";
const TRUE_RESOLVED_WATERMARKS: &str = "no version appears below a resolved watermark that has not seen it";

const PUT_THEN_DELETE: Forgetting = Forgetting { second_is_delete: true, closed: 2, loses_disk: true, without: None };
const CLOSED_WATERMARK_BETWEEN_PUTS: Forgetting = Forgetting { second_is_delete: false, closed: 1, ..PUT_THEN_DELETE };
const CLOSED_WATERMARK_ABOVE_PUTS: Forgetting = Forgetting { closed: 2, ..CLOSED_WATERMARK_BETWEEN_PUTS };
const CLOSED_WATERMARK_BEFORE_DELETE: Forgetting = Forgetting { closed: 1, ..PUT_THEN_DELETE };

macro_rules! sound {
    ($($test:ident: $model:expr,)*) => {$(
        #[test]
        fn $test() {
            let checker = $model.checker().spawn_bfs().join();
            println!("{} states", checker.unique_state_count());
            checker.assert_properties();
        }
    )*};
}

sound! {
    a_deleted_key_stays_deleted: PUT_THEN_DELETE,
    a_delete_above_the_closed_watermark_is_kept: CLOSED_WATERMARK_BEFORE_DELETE,
    an_overwrite_across_the_closed_watermark_loses_nothing: CLOSED_WATERMARK_BETWEEN_PUTS,
    an_overwrite_below_the_closed_watermark_loses_nothing: CLOSED_WATERMARK_ABOVE_PUTS,
}

/// Each test is named after the rule that it takes out, and prints the shortest way to the failure.
mod without {
    use super::*;

    macro_rules! broken {
        ($($rule:ident: $model:expr => $property:expr,)*) => {$(
            #[test]
            fn $rule() {
                let model = Forgetting { without: Some(stringify!($rule)), ..$model };
                let stop = stateright::HasDiscoveries::AnyOf([$property].into());
                let checker = model.checker().finish_when(stop).spawn_bfs().join();
                println!("{:?}", checker.assert_any_discovery($property).into_actions());
            }
        )*};
    }

    broken! {
        closed_watermark: PUT_THEN_DELETE => RIGHT_ANSWERS,
        absence: Forgetting { loses_disk: false, ..PUT_THEN_DELETE } => RIGHT_ANSWERS,
        entry_and_watermarks_from_one_snapshot: CLOSED_WATERMARK_ABOVE_PUTS => RIGHT_ANSWERS,
        resolved_watermark_after_own_closed_watermark: CLOSED_WATERMARK_ABOVE_PUTS => TRUE_RESOLVED_WATERMARKS,
        resolved_watermark_after_source_closed_watermark: CLOSED_WATERMARK_ABOVE_PUTS => RIGHT_ANSWERS,
        resolved_watermark_needs_both_pulls: CLOSED_WATERMARK_ABOVE_PUTS => RIGHT_ANSWERS,
        pull_everything: CLOSED_WATERMARK_BETWEEN_PUTS => TRUE_RESOLVED_WATERMARKS,
        pull_reads_one_snapshot: Forgetting { loses_disk: false, ..CLOSED_WATERMARK_BETWEEN_PUTS } => TRUE_RESOLVED_WATERMARKS,
        pull_from_current_incarnation: CLOSED_WATERMARK_ABOVE_PUTS => RIGHT_ANSWERS,
        purge_needs_all_resolved_watermarks: PUT_THEN_DELETE => NO_UNTRUSTED_ENTRIES,
        joining_does_not_count: CLOSED_WATERMARK_ABOVE_PUTS => RIGHT_ANSWERS,
        join_from_both: CLOSED_WATERMARK_ABOVE_PUTS => RIGHT_ANSWERS,
        join_inherits_watermarks: PUT_THEN_DELETE => RIGHT_ANSWERS,
        join_drops_the_dead: PUT_THEN_DELETE => NO_UNTRUSTED_ENTRIES,
        incarnations: CLOSED_WATERMARK_ABOVE_PUTS => RIGHT_ANSWERS,
        join_keeps_no_strays: CLOSED_WATERMARK_BETWEEN_PUTS => RIGHT_ANSWERS,
    }
}
