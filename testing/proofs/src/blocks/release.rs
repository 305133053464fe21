//! When may a reference be released?
//!
//! One object on three replicas. An upload claims its blocks until a deadline, may renew the claim, and may commit at
//! any time or never. Another writer overwrites the object, and may reach only one replica. Watermarks rise, replicas
//! pull, disks are lost, and a collector asks the replicas one at a time. Whenever a read could return the upload's
//! version, a claim that covers it must still stand.

use cobble_model::{
    Key, Kind, PartitionId, Stamp, UploadId, Watermark, Watermarks, mutation, quorum::is_void, reference::Claim,
};
use stateright::{Model, Property};

const UPLOAD: UploadId = UploadId::new(1);
const RIVAL: u64 = Stamp::writer(2);
/// Those of the first claim and of its renewal.
const DEADLINES: [u64; 2] = [1, 2];
const LAST_TIME: u64 = 3;
const MAX_LOST_DISKS: u32 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    held: Option<Stamp>,
    watermarks: Watermarks,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    incarnations: [u32; 3],
    renewed: bool,
    committed: Option<Stamp>,
    /// For each replica that has told the collector that the version is ruled out, the incarnations that it knew.
    votes: [Option<[u32; 3]>; 3],
    released: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Renew,
    Commit(u64),
    Deliver(usize, Stamp),
    Pull { to: usize, from: usize },
    RaiseClosedWatermark(usize),
    RaiseResolvedWatermark(usize),
    LoseDiskAndJoin(usize),
    Ask(usize),
    Release,
}

/// The collector is after the claim with `deadline`. Claims are released independently, so one at a time is enough.
pub struct Release {
    pub deadline: u64,
    pub rival_time: u64,
    pub without: Option<&'static str>,
}

impl Release {
    fn claim(deadline: u64) -> Claim {
        Claim { object: Key::new(PartitionId(0), Kind::OBJECT, &[]), upload: UPLOAD, deadline }
    }
}

impl State {
    fn deadlines(&self) -> &[u64] {
        &DEADLINES[..=usize::from(self.renewed)]
    }

    fn may_read(&self, version: Stamp) -> bool {
        (0..3).any(|first| self.replicas[first].held.max(self.replicas[(first + 1) % 3].held) == Some(version))
    }

    fn valid_votes(&self) -> usize {
        let known = || self.votes.iter().flatten().map(|known| &known[..]);
        let is_valid =
            |voter: usize, own: [u32; 3]| !is_void(voter, own[voter], known()) || !mutation::rule("void_votes");
        (0..3).filter(|&voter| self.votes[voter].is_some_and(|own| is_valid(voter, own))).count()
    }
}

impl Model for Release {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Renew, Action::Release]);
        actions.extend((1..=LAST_TIME).map(Action::Commit));
        for to in 0..3 {
            let writes = state.committed.into_iter().chain([Stamp { time: self.rival_time, writer: RIVAL }]);
            actions.extend(writes.map(|stamp| Action::Deliver(to, stamp)));
            actions.extend([1, 2].map(|step| Action::Pull { to, from: (to + step) % 3 }));
            actions.extend(
                [Action::RaiseClosedWatermark, Action::RaiseResolvedWatermark, Action::LoseDiskAndJoin, Action::Ask]
                    .map(|of| of(to)),
            );
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let _broken = self.without.map(mutation::without);
        let mut state = before.clone();
        let watermark = Watermark::at(self.deadline);
        match action {
            Action::Renew => state.renewed = true,
            Action::Commit(time) => {
                let in_time = state.deadlines().iter().any(|&deadline| time <= deadline);
                if state.committed.is_none() && (in_time || !mutation::rule("commit_within_deadline")) {
                    state.committed = Some(Stamp { time, writer: UPLOAD.writer() });
                }
            }
            Action::Deliver(to, stamp) => {
                let replica = &mut state.replicas[to];
                replica.held = replica.held.max(replica.watermarks.admits(stamp).then_some(stamp));
            }
            Action::Pull { to, from } => {
                state.replicas[to].held = before.replicas[to].held.max(before.replicas[from].held)
            }
            Action::RaiseClosedWatermark(at) => state.replicas[at].watermarks.closed = watermark,
            Action::RaiseResolvedWatermark(at) => {
                if before.replicas.iter().all(|replica| replica.watermarks.closed == watermark) {
                    state.replicas[at].held = before.replicas.iter().filter_map(|replica| replica.held).max();
                    state.replicas[at].watermarks.resolved = watermark;
                }
            }
            Action::LoseDiskAndJoin(at) => {
                if state.incarnations.iter().sum::<u32>() < MAX_LOST_DISKS {
                    let [one, other] = [1, 2].map(|step| before.replicas[(at + step) % 3]);
                    let replica = &mut state.replicas[at];
                    replica.held = one.held.max(other.held);
                    replica.watermarks.closed = one.watermarks.closed.max(other.watermarks.closed);
                    replica.watermarks.resolved = one.watermarks.resolved.max(other.watermarks.resolved);
                    state.incarnations[at] += 1;
                }
            }
            Action::Ask(at) => {
                let Replica { held, watermarks } = state.replicas[at];
                let exists = state.deadlines().contains(&self.deadline);
                let ruled_out =
                    exists && !state.released && Self::claim(self.deadline).is_ruled_out(held, watermarks.resolved);
                state.votes[at] = ruled_out.then_some(state.incarnations);
            }
            Action::Release => {
                if state.valid_votes() >= if mutation::rule("release_needs_quorum") { 2 } else { 1 } {
                    (state.released, state.votes) = (true, [None; 3]);
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a version that can be read keeps its blocks", |model: &Self, state: &State| {
                let Some(version) = state.committed.filter(|&version| state.may_read(version)) else { return true };
                let mut covering = state.deadlines().iter().filter(|&&deadline| Self::claim(deadline).covers(version));
                let is_released = |&deadline: &u64| state.released && deadline == model.deadline;
                covering.clone().next().is_some() && !covering.any(is_released)
            }),
            Property::sometimes("an abandoned upload is released", |_, state: &State| {
                state.released && state.committed.is_none()
            }),
            Property::sometimes("a replaced version is released", |_, state: &State| {
                state.released && state.committed.is_some()
            }),
        ]
    }
}
