//! How long a node takes to answer beyond its link's round trip, judging by its latest calls.

use std::time::Duration;

use tokio::time::Instant;

use crate::links::SLACK;

/// Samples further apart than this say little about each other.
const SPARSE: Duration = Duration::from_millis(750);

/// A smoothed time and its mean deviation, as TCP keeps them.
#[derive(Clone, Copy)]
pub(super) struct Delay {
    pub smooth: Duration,
    pub spread: Duration,
    pub at: Instant,
}

impl Delay {
    /// None at all, on top of `base`.
    pub(super) fn none(base: Duration, now: Instant) -> Self {
        Self { smooth: Duration::ZERO, spread: base / 16, at: now }
    }

    /// `sample` is what a call took beyond `base`.
    pub(super) fn after(earlier: Option<Self>, base: Duration, sample: Duration, now: Instant) -> Self {
        let afresh = Self { smooth: sample, spread: (base + sample) / 16, at: now };
        let Some(Self { smooth, spread, at }) = earlier else { return afresh };
        // One lost packet must not spoil the estimate, but a delay that keeps growing must show within a few samples.
        let sample = sample.min(base + smooth * 2 + SLACK * 4);
        let is_sparse = now - at > SPARSE;
        // A node that looks slow gets few calls, so one of them must be enough to show that it has recovered.
        if is_sparse && sample <= SLACK && smooth > sample + SLACK {
            return afresh;
        }
        let weight = if is_sparse { 2 } else { 8 };
        let blend = |old: Duration, new: Duration| (old * (weight - 1) + new) / weight;
        Self { smooth: blend(smooth, sample), spread: blend(spread, sample.saturating_sub(smooth)), at: now }
    }

    pub(super) fn likely(self) -> Duration {
        self.smooth + self.spread * 2
    }
}
