//! What other nodes have lately refused for want of time, and which calls are therefore not worth making.
//!
//! Hedges and retries add most work just when there is too much, so they share one **budget**. But it binds only where
//! the node that would be asked is itself overloaded, and never when the one that it replaces has fallen silent.

use std::time::Duration;

use cobble_host::priority::{Priority, TIME_BUDGET, Urgency};
use cobble_model::{NodeId, mutation::rule};
use tokio::time::Instant;

use super::{DiskWork, Health, PeerTrack, Status};

/// A node counts as overloaded for this long after a refusal.
const REFUSAL_LIFE: Duration = Duration::from_millis(1500);
/// The share of calls that is sent to it grows ever faster until it refuses again. It first doubles in this time, and
/// has no bound after three times as long.
const CUT_OFF_DOUBLES_IN: Duration = Duration::from_secs(1);

/// A retry that may be refused must end within this of the time budget, as a first call does.
const LONGEST_TRIP: Duration = Duration::from_millis(300);
/// A disk whose seeks take this long has several waiting.
const SEEK_IN_A_QUEUE: Duration = Duration::from_millis(50);

/// One round in four may make a call more, which covers all that one troubled site in twelve takes part in.
const ROUNDS_PER_EXTRA_CALL: u32 = 4;
/// A hedge to a node that is overloaded has the same work done twice, and other work refused for it.
const ROUNDS_PER_HEDGE_TO_THE_OVERLOADED: u32 = 64;
/// Half of what can be saved up is kept for calls that are late or refused, and not merely likely to be.
const RESERVE: u32 = 32 * ROUNDS_PER_EXTRA_CALL;

/// In rounds.
pub(super) struct Budget(u32);

impl Budget {
    pub(super) const FULL: Self = Self(2 * RESERVE);

    pub(super) fn spend_in_advance(&mut self) -> bool {
        self.0 >= RESERVE + ROUNDS_PER_EXTRA_CALL && self.spend(ROUNDS_PER_EXTRA_CALL)
    }

    fn spend(&mut self, rounds: u32) -> bool {
        self.0.checked_sub(rounds).inspect(|&left| self.0 = left).is_some()
    }
}

/// A node's latest refusals.
#[derive(Default)]
pub(super) struct Refusals {
    last: Option<Instant>,
    /// The last that came from the node itself, and not from this node's queue for it.
    heard: Option<Instant>,
    /// From which priority on its processor or its writer has refused calls, and when it last did.
    cut_off: Option<(Priority, Instant)>,
}

impl Refusals {
    fn cut_off(&self, now: Instant) -> Option<Priority> {
        let (priority, at) = self.cut_off.filter(|&(_, at)| now - at < 3 * CUT_OFF_DOUBLES_IN)?;
        Some(priority.doubled((now - at).div_duration_f64(CUT_OFF_DOUBLES_IN).powi(2)))
    }
}

impl PeerTrack<'_> {
    pub(super) fn has_lately_refused(&self) -> bool {
        self.node.refusals.last.is_some_and(|at| self.now - at < REFUSAL_LIFE)
    }

    fn says_it_is_busy(&self) -> bool {
        self.node.refusals.heard.is_some_and(|at| self.now - at < REFUSAL_LIFE) && rule("late_refusal_is_believed")
    }

    /// Whether it has lately refused, or else a seek takes it longer than this.
    fn is_overloaded(&self, work: Option<DiskWork>, seek: Duration) -> bool {
        self.has_lately_refused() || self.disk(work.filter(|&work| work == DiskWork::Seek)).smooth > seek
    }

    /// Whether it answers other calls, although the one that left at `asked` is late. A cut shows no later in this way than
    /// by making a call late.
    fn is_only_busy(&self, asked: Instant, work: Option<DiskWork>) -> bool {
        let silence = self.late_after(work).saturating_sub(self.usual()).min(TIME_BUDGET);
        self.node.heard > Some(asked) && self.site.track.heard.is_some_and(|at| self.now - at < silence)
    }
}

impl Health {
    /// Once for each round.
    pub fn add_to_budget(&self) {
        let budget = &mut self.0.lock().budget;
        budget.0 = Budget::FULL.0.min(budget.0 + 1);
    }

    /// Notes that the node itself has said that it has no time.
    pub(crate) fn heard_refusal(&self, node: NodeId) {
        self.with(node, |peer| peer.node.refusals.heard = Some(peer.now));
    }

    /// Notes that a node had no time for a call. `priority` is given if any other such call would be refused too, which
    /// does not hold for a disk, since most reads need none.
    pub fn refused(&self, node: NodeId, priority: Option<Priority>) {
        self.with(node, |peer| {
            // It may have been this node's own queue for a peer that has fallen silent.
            if peer.status().is_suspect() && !peer.says_it_is_busy() {
                return;
            }
            let refusals = &mut peer.node.refusals;
            refusals.last = Some(peer.now);
            if let Some(priority) = priority.filter(|&priority| priority > Priority::VITAL) {
                refusals.cut_off =
                    Some((refusals.cut_off(peer.now).unwrap_or(priority).lowered_toward(priority), peer.now));
            }
        });
    }

    /// Those of the nodes that would refuse a call with this priority, so that it need not be sent.
    pub fn would_refuse(&self, nodes: impl Iterator<Item = NodeId>, priority: Priority) -> Vec<NodeId> {
        let (tracks, now) = self.tracks();
        let cut_off = |node: &NodeId| tracks.nodes.get(node)?.0.refusals.cut_off(now);
        nodes.filter(|node| cut_off(node).is_some_and(|it| it <= priority) && rule("gateway_heeds_a_cut_off")).collect()
    }

    /// Whether the call that left at `asked` is late for an overload that the node has made known.
    pub fn is_late_for_overload(&self, node: NodeId, asked: Instant, work: Option<DiskWork>) -> bool {
        self.with(node, |peer| peer.is_overloaded(work, TIME_BUDGET) && peer.is_only_busy(asked, work)).unwrap_or(false)
    }

    /// Whether to ask `other` as well, since the call that left for `late` at `asked` is late.
    pub fn may_hedge(&self, late: NodeId, asked: Instant, other: NodeId, work: Option<DiskWork>) -> bool {
        let (mut tracks, now) = self.tracks();
        let is_slow_everywhere = tracks.is_slow_everywhere();
        let is_only_busy = tracks.peer(late, now).is_some_and(|peer| peer.is_only_busy(asked, work));
        let cost = match tracks.peer(other, now) {
            _ if !is_only_busy && rule("hedge_for_a_silent_site_is_free") => return true,
            Some(peer) if peer.is_overloaded(work, SEEK_IN_A_QUEUE) => ROUNDS_PER_HEDGE_TO_THE_OVERLOADED,
            Some(peer) if is_slow_everywhere && peer.status() > Status::Up => ROUNDS_PER_EXTRA_CALL,
            _ => return true,
        };
        tracks.budget.spend(cost) || !rule("extra_calls_have_a_budget")
    }

    /// Whether to ask `other` for what another replica had no time for.
    pub fn may_retry(&self, other: NodeId, work: Option<DiskWork>, urgency: Urgency) -> bool {
        let (mut tracks, now) = self.tracks();
        let Some(peer) = tracks.peer(other, now) else { return true };
        let is_in_time = now + peer.link_round_trip() < urgency.due + LONGEST_TRIP;
        !(peer.is_overloaded(work, TIME_BUDGET) && rule("extra_calls_have_a_budget"))
            || (is_in_time && tracks.budget.spend(ROUNDS_PER_EXTRA_CALL))
    }
}

#[tokio::test(start_paused = true)]
async fn a_spent_budget_holds_back_no_hedge_once_a_site_is_silent_or_another_node_has_time() {
    let health = Health::new("own".into());
    let nodes @ [late, busy, idle] = [1, 2, 3].map(|number| NodeId([number; 32]));
    nodes.iter().for_each(|&node| health.place(node, &cobble_model::Site(node.to_string().into())));
    let asked = Instant::now();
    let (late_after, usual) = (health.asking(late, asked), health.round_trip(late));
    tokio::time::advance(usual).await;
    nodes.iter().for_each(|&node| health.answered(node, None));
    health.refused(busy, None);
    let hedges_to = |other| (0..1000).filter(|_| health.may_hedge(late, asked, other, None)).count();
    assert_eq!([busy, idle].map(hedges_to), [4, 1000]);
    tokio::time::advance(late_after - usual).await;
    assert_eq!(hedges_to(busy), 1000);
    let _without = cobble_model::mutation::without("hedge_for_a_silent_site_is_free");
    assert_eq!(hedges_to(busy), 0);
}
