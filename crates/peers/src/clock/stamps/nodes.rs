//! What is known of each single node's stamp clock. Heartbeats go to one node of a site, which need not hear the others. So
//! its answer counts only for the mates that it names.
//!
//! Invariant: a named mate has come as far as the word on it says, and was no further than the speaker, by more than the
//! lag, within the last **round**: the time in which a node calls all its mates.

use std::{collections::BTreeMap, time::Duration};

use cobble_model::{Date, NodeId, id::short_hash, mutation::rule};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{MARGIN, Running, StampClock, StampReading, State, TOLERANCE};
use crate::TICK;

/// How far a mate's clock may be from the speaker's.
const NEAR: Duration = Duration::from_millis(250);
/// A mate that has less left of its reservation would cut short the word on all.
const LEAST_LEFT: Duration = Duration::from_secs(20);
/// For heartbeats that are late, and for nodes that know of fewer mates than the speaker.
const ROUND_SLACK: Duration = Duration::from_secs(1);

/// A node's word on the stamp clocks of its mates.
#[derive(Serialize, Deserialize)]
pub struct MatesReading {
    /// A hash of the site's nodes, since the bits mean nothing to a node that knows of others.
    roll: u64,
    /// A bit for each of those, in the order of their ids.
    named: Vec<u8>,
    /// What all of them have reached.
    least: StampReading,
    /// How far any of them may be ahead of the speaker.
    lag_millis: u16,
}

fn hash_of(nodes: &[NodeId]) -> u64 {
    short_hash(&Vec::from_iter(nodes.iter().map(|node| &node.0[..]))) >> 32
}

struct Known {
    time: Running,
    reserved: Date,
    asked_at: Instant,
    /// The same for the last answer which proved that this node is within the margin, and how far behind it may have been.
    in_step: Option<(Instant, Duration)>,
    /// How far it had come a whole term ago or earlier, and what takes that place once it is as old.
    settled: Option<Running>,
    settling: Running,
}

impl Known {
    fn settled(&self, whole_term: Duration) -> Option<Running> {
        Some(self.settling).filter(|it| it.at.elapsed() >= whole_term).or(self.settled)
    }
}

#[derive(Default)]
pub(super) struct NodeClocks {
    known: BTreeMap<NodeId, Known>,
    /// That of the largest site.
    pub(super) round: Duration,
}

impl State {
    /// Takes in that `node` had reached `reading`, and that this node is at most `lag` behind it.
    pub(super) fn note_node(&mut self, node: NodeId, reading: StampReading, asked_at: Instant, lag: Duration) {
        let (whole_term, StampReading { time, reserved }) = (self.whole_term(), reading);
        let before = self.nodes.known.get(&node);
        if before.is_some_and(|it| it.asked_at > asked_at) {
            return;
        }
        let reached = Running::from(time.min(reserved));
        let is_settling = |it: &Running| it.at.elapsed() < whole_term && reached.time <= it.now() + MARGIN;
        let is_in_step = lag <= MARGIN || !rule("slow_answer_gives_no_lease");
        let known = Known {
            time: Running::from(time),
            reserved,
            asked_at,
            in_step: is_in_step.then_some((asked_at, lag)).or_else(|| before?.in_step),
            settled: before.and_then(|it| it.settled(whole_term)),
            settling: before.map(|it| it.settling).filter(is_settling).unwrap_or(reached),
        };
        self.nodes.known.insert(node, known);
    }
}

impl StampClock {
    pub(in crate::clock) fn note_own(&self, own: NodeId, largest_site: usize) {
        let state = &mut *self.0.write();
        state.nodes.round = if largest_site > 1 { TICK * largest_site as u32 + ROUND_SLACK } else { Duration::ZERO };
        if let Some(reading) = state.reading() {
            state.note_node(own, reading, Instant::now(), Duration::ZERO);
        }
    }

    /// This node's reading, and its word on the others among the `nodes` of its site.
    pub fn show_with_mates(&self, own_id: NodeId, nodes: &[NodeId]) -> Option<(StampReading, Option<MatesReading>)> {
        let state = self.0.read();
        let own = state.reading()?;
        let (mut least, mut most_lag) = (StampReading { reserved: Date::MAX, ..own }, None);
        let mut named = vec![0; nodes.len().div_ceil(8)];
        for (index, node) in nodes.iter().enumerate().filter(|(_, node)| **node != own_id) {
            let Some(known) = state.nodes.known.get(node) else { continue };
            let Some((asked_at, lag)) = known.in_step else { continue };
            let is_recent = asked_at.elapsed() <= state.nodes.round && state.has_run_since(asked_at);
            let (time, reserved) = (known.time.now(), known.reserved);
            if is_recent && lag <= NEAR && own.time <= time + NEAR && own.time + LEAST_LEFT <= reserved {
                named[index / 8] |= 1 << (index % 8);
                least = StampReading { time: least.time.min(time), reserved: least.reserved.min(reserved) };
                most_lag = most_lag.max(Some(lag));
            }
        }
        let lag_millis = most_lag.map(|lag| lag.as_micros().div_ceil(1000) as u16);
        Some((own, lag_millis.map(|lag_millis| MatesReading { roll: hash_of(nodes), named, least, lag_millis })))
    }

    /// Takes `reading` for that of each of these nodes. Call it after [`Self::hear`].
    pub fn hear_nodes(&self, nodes: &[NodeId], reading: StampReading, asked_at: Instant) {
        let state = &mut *self.0.write();
        let lag = state.lag_behind(reading, asked_at.elapsed());
        nodes.iter().for_each(|&node| state.note_node(node, reading, asked_at, lag));
    }

    /// The same for the mates of a node that showed `reading`, in a site of these `nodes`.
    pub fn hear_mates(&self, nodes: &[NodeId], reading: StampReading, mates: &MatesReading, asked_at: Instant) {
        if mates.roll != hash_of(nodes) {
            return;
        }
        let state = &mut *self.0.write();
        let lag = state.lag_behind(reading, asked_at.elapsed() + Duration::from_millis(mates.lag_millis.into()));
        let is_named = |index: usize| mates.named.get(index / 8).is_some_and(|bits| bits & 1 << (index % 8) != 0);
        for (_, &node) in nodes.iter().enumerate().filter(|(index, _)| is_named(*index)) {
            state.note_node(node, mates.least, asked_at, lag);
        }
    }

    /// Whether `node` is known to have come this far, for good.
    pub fn has_reached(&self, node: NodeId, time: Date) -> bool {
        self.0.read().nodes.known.get(&node).is_some_and(|it| time <= it.time.now().min(it.reserved) + TOLERANCE)
    }

    /// Whether this node has come as far as `node` had a [whole term](Self::term) ago.
    pub fn is_in_step_with(&self, node: NodeId) -> bool {
        let state = self.0.read();
        let in_step = state.nodes.known.get(&node).and_then(|it| it.in_step);
        in_step.is_some_and(|(asked_at, _)| asked_at.elapsed() < state.term && state.has_run_since(asked_at))
    }

    /// How long it takes, if `node` has reached `time`, until all that are in step with it have passed that.
    pub fn wait_for_followers_of(&self, node: NodeId, time: Date) -> Duration {
        let state = self.0.read();
        let whole_term = state.whole_term();
        let oldest = state.nodes.known.get(&node).map(|it| it.settled(whole_term).unwrap_or(it.settling));
        oldest.map_or(whole_term, |oldest| oldest.wait_for_followers(time, whole_term))
    }
}
