//! The four nodes, their three placements, and what each keeps for the key.

use std::sync::LazyLock;

use cobble_model::{
    Epoch, NodeId, Placement, Stamp, Watermark,
    fast_write::{AbortAnswer, FastWriteState, ReplacedStamps, copy_is_pending, trace},
    quorum,
};

use super::{FAST_WRITE, RIVAL};

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const D: usize = 3;
pub const NODES: [usize; 4] = [A, B, C, D];
pub const STAGES: [Stage; 3] = [Stage::Before, Stage::Moving, Stage::After];

/// A placement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    #[default]
    Before,
    Moving,
    After,
}

impl Stage {
    /// The replicas that have the partition's history.
    pub fn owners(self) -> [usize; 3] {
        if self == Self::After { [A, B, D] } else { [A, B, C] }
    }

    pub fn has_voter(self, node: usize) -> bool {
        self == Self::Moving || self.owners().contains(&node)
    }

    pub fn is_quorum(self, voted: impl Fn(usize) -> bool) -> bool {
        static PLACEMENTS: LazyLock<[Placement; 3]> = LazyLock::new(|| {
            let [old, new] = [Stage::Before, Stage::After].map(|at| at.owners().map(|node| NodeId([node as u8; 32])));
            let moving = Placement { old: Some(old), ..Placement::settled(Epoch(2), new) };
            [Placement::settled(Epoch(1), old), moving, Placement::settled(Epoch(3), new)]
        });
        quorum::is_quorum(&PLACEMENTS[self as usize], |node| voted(node.0[0].into()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Replica {
    pub stage: Stage,
    pub has_joined: bool,
    pub held: Option<Stamp>,
    past: ReplacedStamps,
    past_unknown: Stamp,
    pub status: Option<FastWriteState>,
    /// Whether the standing dates from before the join.
    is_early: bool,
    /// The placements under which a reader can have seen the fast write here.
    pub has_shown: [bool; 3],
}

impl Replica {
    pub fn holding(held: Option<Stamp>) -> Self {
        Self { held, has_joined: true, ..Self::default() }
    }

    pub fn empty(stage: Stage) -> Self {
        Self { stage, ..Self::default() }
    }

    /// As the replica's `Txn::merge`.
    pub fn merge(&mut self, stamp: Stamp) {
        if Some(stamp) > self.held {
            self.past = match self.held {
                Some(old) if self.has_joined => self.past.after(old, stamp),
                None if self.has_joined && self.past_unknown != Stamp::default() => ReplacedStamps::of_absent_key(),
                _ => ReplacedStamps::default(),
            };
            self.held = Some(stamp);
            if !self.has_joined {
                self.past_unknown = stamp;
            }
        }
    }

    pub fn finish_join(&mut self, newest_of_other_keys: Option<Stamp>) {
        self.has_joined = true;
        self.past_unknown = self.past_unknown.max(newest_of_other_keys.unwrap_or_default());
    }

    fn past(&self) -> ReplacedStamps {
        self.past.clone().given(self.held, Watermark::default(), self.past_unknown)
    }

    pub fn take_fast_write(&mut self) {
        if self.held < Some(FAST_WRITE) && FAST_WRITE.time > self.past().unknown_until() {
            (self.status, self.is_early) = (Some(FastWriteState::Pending), !self.has_joined);
            self.merge(FAST_WRITE);
        }
    }

    /// As the replica's `expect_copy`, and the merge that follows it.
    pub fn take_fresh_copy(&mut self) {
        if self.has_joined && copy_is_pending(FAST_WRITE, self.held, &self.past()) {
            (self.status, self.is_early) = (Some(FastWriteState::Pending), false);
        }
        self.merge(FAST_WRITE);
    }

    pub fn settle(&mut self, outcome: FastWriteState) {
        self.status.iter_mut().for_each(|status| status.settle(outcome));
    }

    pub fn forget(&mut self) {
        (self.status, self.is_early) = (None, false);
    }

    pub fn abort(&mut self) -> AbortAnswer {
        self.settle(FastWriteState::Aborted);
        let trace = trace(FAST_WRITE, self.status, self.held, &self.past()).given(self.is_early);
        self.merge(RIVAL);
        trace
    }

    pub fn may_show(&self, stage: Stage) -> bool {
        self.has_shown[stage as usize] || (self.stage <= stage && self.held <= Some(FAST_WRITE))
    }

    /// Once the rival is here, only an abort looks at the rest, and none comes after the writer has decided.
    pub fn keep_only_its_trace(&mut self, is_decided: bool) {
        if self.held == Some(RIVAL) {
            self.settle(FastWriteState::Aborted);
            if is_decided {
                self.forget();
            }
            if is_decided || self.status.is_some() {
                (self.past, self.past_unknown) = Default::default();
            }
        }
    }
}
