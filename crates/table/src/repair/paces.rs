//! How fast each source has lately delivered entries, so that a slow one gives way to a better.
//!
//! A pace is measured only over a **stint**: some seconds in which this node had work for the source all the time. A
//! source without a pace has not been tried, or has always finished sooner. It is presumed to be the faster.
//!
//! Invariant: paces only choose sources. A pull that gives way has failed, and counts for nothing.

use std::{collections::BTreeMap, time::Duration};

use cobble_model::{NodeId, mutation::rule};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Several pages, even from a choked line.
const FIRST_STINT: Duration = Duration::from_secs(10);
/// A pace is remembered for this many of its stints, so trying a slow source again takes a small part of the time.
const STINTS_REMEMBERED: u32 = 12;
/// So that two sources that are about as fast do not take the work from each other.
const FASTER_BY: f64 = 2.0;
/// In bytes a second: a home's whole uplink of 20 Mbit/s. Such a source is not left on a presumption.
const FAST_ENOUGH: f64 = 20e6 / 8.0;
/// About what repair gets of a busy line. A source in this node's site that delivers more is not left for one outside.
const FASTER_THAN_A_LINE: f64 = FAST_ENOUGH / 10.0;
/// For this long a source from which a pull has failed outpaces no other.
const FAILURE_REMEMBERED: Duration = Duration::from_secs(30);
/// After this long without a measurement, a source's stints are short again.
const FRESH_START: Duration = Duration::from_secs(3600);

#[derive(Default)]
struct Source {
    bytes: u64,
    pace: Option<Pace>,
    failed_at: Option<Instant>,
    /// When another owner last sent a page of what was being pulled from it.
    helped_at: Option<Instant>,
    /// The longest stint after which a join has left it.
    left_after: Duration,
}

#[derive(Clone, Copy)]
struct Pace {
    bytes_per_second: f64,
    at: Instant,
    over: Duration,
}

pub(crate) struct Stint {
    pub source: NodeId,
    pub length: Duration,
    began: Instant,
    bytes_before: u64,
}

#[derive(Default)]
pub(crate) struct Paces(Mutex<BTreeMap<NodeId, Source>>);

impl Paces {
    fn with<R>(&self, source: NodeId, act: impl FnOnce(&mut Source) -> R) -> R {
        act(self.0.lock().entry(source).or_default())
    }

    pub(super) fn arrived(&self, source: NodeId, bytes: usize) {
        self.with(source, |source| source.bytes += bytes as u64);
    }

    pub(super) fn failed(&self, source: NodeId) {
        self.with(source, |source| source.failed_at = Some(Instant::now()));
    }

    pub(super) fn helped(&self, source: NodeId) {
        self.with(source, |source| source.helped_at = Some(Instant::now()));
    }

    pub(crate) fn was_helped(&self, stint: &Stint) -> bool {
        self.with(stint.source, |source| source.helped_at > Some(stint.began))
    }

    /// Doubles the source's later stints, so that a join ends however often it changes its mind.
    pub(crate) fn leave(&self, stint: &Stint) {
        self.with(stint.source, |source| source.left_after = source.left_after.max(stint.length));
    }

    pub(crate) fn begin(&self, source: NodeId) -> Stint {
        self.with(source, |known| {
            if known.pace.is_some_and(|pace| pace.at.elapsed() > FRESH_START) {
                known.left_after = Duration::ZERO;
            }
            let length = FIRST_STINT.max(known.left_after * 2);
            Stint { source, length, began: Instant::now(), bytes_before: known.bytes }
        })
    }

    pub(super) fn has_delivered(&self, stint: &Stint) -> bool {
        self.with(stint.source, |source| source.bytes > stint.bytes_before)
    }

    /// If the stint is over, notes its pace and begins the next.
    pub(crate) fn measure(&self, stint: &mut Stint) {
        let (took, at) = (stint.began.elapsed(), Instant::now());
        if took >= stint.length {
            self.with(stint.source, |source| {
                let bytes_per_second = (source.bytes - stint.bytes_before) as f64 / took.as_secs_f64();
                source.pace = Some(Pace { bytes_per_second, at, over: stint.length });
                (stint.began, stint.bytes_before) = (at, source.bytes);
            });
        }
    }

    fn pace(&self, source: NodeId) -> Option<f64> {
        let pace = self.with(source, |source| source.pace)?;
        (pace.at.elapsed() < pace.over * STINTS_REMEMBERED).then_some(pace.bytes_per_second)
    }

    pub(crate) fn beats_a_line(&self, source: NodeId) -> bool {
        self.pace(source).is_some_and(|pace| pace >= FASTER_THAN_A_LINE)
    }

    /// Whether `source` should leave its work to `rival`.
    pub(crate) fn outpaces(&self, rival: NodeId, source: NodeId) -> bool {
        let is_faster = |pace| self.pace(rival).map_or(pace < FAST_ENOUGH, |theirs| theirs > pace * FASTER_BY);
        self.pace(source).is_some_and(is_faster)
            && self.with(rival, |rival| rival.failed_at.is_none_or(|at| at.elapsed() > FAILURE_REMEMBERED))
            && rule("slow_source_gives_way")
    }
}
