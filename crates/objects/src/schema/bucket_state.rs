//! Whether a bucket is alive or being deleted, and whether it is in service.

use cobble_model::Date;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    /// Counts the failed attempts and the steps of moves, whose seals are numbered in one series.
    Alive {
        steps: u64,
    },
    Deleting {
        attempt: u64,
    },
    Deleted {
        at: Date,
    },
}

impl Default for State {
    fn default() -> Self {
        Self::Alive { steps: 0 }
    }
}

impl State {
    /// Whether the attempt that left this seal is known to have failed. No seal at all is
    /// attempt 0.
    pub(crate) fn has_outlived(self, seal: u64) -> bool {
        match self {
            Self::Alive { steps } => seal <= steps,
            Self::Deleting { attempt } => seal < attempt,
            Self::Deleted { .. } => false,
        }
    }

    /// The number of the latest attempt or step.
    pub(crate) fn step(self) -> u64 {
        match self {
            Self::Alive { steps: number } | Self::Deleting { attempt: number } => number,
            Self::Deleted { .. } => u64::MAX,
        }
    }

    /// Counts a step of a move, unless an attempt is under way: the shards that it has sealed must stay the bucket's.
    pub(crate) fn take_step(&mut self) -> bool {
        let Self::Alive { steps } = self else { return false };
        *steps += 1;
        true
    }

    /// Counts a step that cannot wait. An attempt that is under way fails.
    pub(crate) fn force_step(&mut self) {
        self.fail(self.step());
        self.take_step();
    }

    /// Starts an attempt, or joins the one that is under way.
    pub(crate) fn begin(&mut self) {
        if let Self::Alive { steps } = *self {
            *self = Self::Deleting { attempt: steps + 1 };
        }
    }

    pub(crate) fn fail(&mut self, attempt: u64) {
        self.end(attempt, Self::Alive { steps: attempt });
    }

    pub(crate) fn end(&mut self, attempt: u64, outcome: Self) {
        if *self == (Self::Deleting { attempt }) {
            *self = outcome;
        }
    }
}

/// What operators have decided about a bucket. Its owner cannot change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    InService,
    Suspended,
    /// It is being [deleted by force](crate::upkeep::forced_deletion), and has lost objects or is about to. This is final.
    Condemned,
    /// Suspended by the deletion with this number, while that [counts what it holds](crate::upkeep::last_count).
    BeingCounted(u64),
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELETED: State = State::Deleted { at: Date::from_micros(7) };

    #[test]
    fn a_write_that_meets_the_seal_first_makes_the_attempt_fail() {
        let mut state = State::default();
        state.begin();
        assert!(state.has_outlived(0) && !state.has_outlived(1));
        state.fail(1);
        state.end(1, DELETED);
        assert_eq!(state, State::Alive { steps: 1 });
        assert!(state.has_outlived(1));
    }

    #[test]
    fn a_write_that_comes_too_late_does_not_bring_the_bucket_back() {
        let mut state = State::default();
        state.begin();
        state.end(1, DELETED);
        state.fail(1);
        state.begin();
        assert_eq!(state, DELETED);
    }

    #[test]
    fn an_old_attempt_cannot_decide_a_new_one() {
        let mut state = State::default();
        state.begin();
        state.fail(1);
        state.begin();
        state.end(1, DELETED);
        assert_eq!(state, State::Deleting { attempt: 2 });
    }
}
