//! What one gateway knows of the usage under one quota. It reads no clock and makes no call.
//!
//! Invariant: the estimate includes everything that this gateway has admitted, until a count has seen it.

use std::{collections::VecDeque, time::Duration};

use cobble_model::mutation::rule;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Quota, Usage};

/// A quota is cut into this many steps. One step may be uncounted at all gateways together, and one counted but not yet
/// published, so gateways that know nothing of each other pass a quota by a tenth at most.
const STEPS: u64 = 20;
/// For this long a gateway's own count overrules a higher one in the gossip map, and a published count is not lowered.
/// So storing and deleting in turns causes little gossip.
pub(super) const LOWERED_AFTER: Duration = Duration::from_secs(60);
/// The time after a write in which replicas that disagree may each lack another write.
const WRITES_SETTLE: Duration = Duration::from_secs(5);
/// The writes of that time are remembered in about this many groups.
const RECENT_GROUPS: u32 = 20;
/// Failed uploads are remembered in about this many groups.
const FAILURE_GROUPS: u32 = 16;

/// Usage as a quota sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Charge {
    pub bytes: u64,
    pub objects: u64,
}

cobble_model::record!(pub(super) const CHARGE: Charge = "usage under a quota");

impl From<Usage> for Charge {
    fn from(Usage { bytes, metadata, objects, uploads }: Usage) -> Self {
        Self { bytes: bytes.saturating_add(metadata), objects: objects.saturating_add(uploads) }
    }
}

impl Charge {
    pub(super) fn combine(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self { bytes: by(self.bytes, other.bytes), objects: by(self.objects, other.objects) }
    }

    pub(super) fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub(super) fn minus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    /// Whether it is more than `share` of either limit.
    fn exceeds(self, quota: Quota, share: impl Fn(u64) -> u64) -> bool {
        let exceeds = |amount, limit: Option<u64>| limit.is_some_and(|limit| amount > share(limit));
        exceeds(self.bytes, quota.bytes) || exceeds(self.objects, quota.objects)
    }

    pub(super) fn is_a_step_above(self, other: Self, quota: Quota) -> bool {
        self.minus(other).exceeds(quota, |limit| limit / STEPS)
    }
}

/// The count in the gossip map. Where there is none, less than a step has been counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Published {
    pub version: u64,
    pub charge: Charge,
}

#[derive(Clone, Copy)]
struct Counted {
    charge: Charge,
    /// The part of it that the replicas did not report, and may only have lacked.
    doubt: Charge,
    /// The part of it that only a [walk](super::walks) can confirm.
    unconfirmed: Charge,
    is_walked: bool,
    at: Instant,
    /// The version of the published count that it overrules.
    overrules: u64,
}

/// The estimate as it was when a count began.
pub(super) struct Before {
    estimate: Charge,
    added: Charge,
    recent: Charge,
}

#[derive(Default)]
pub(super) struct Estimate {
    counted: Option<Counted>,
    /// Written since the last count began. It takes overwrites for new objects, so it errs high.
    added: Charge,
    /// What was written lately, and when it will have settled.
    recent: VecDeque<(Instant, Charge)>,
    /// For requests under way.
    pub reserved: Charge,
    /// The bytes that failed uploads have left on the disks, and when they will have been freed.
    failed: VecDeque<(Instant, u64)>,
}

impl Estimate {
    fn stored(&self, published: Published, now: Instant) -> Charge {
        let counted = match self.counted {
            Some(own) if own.overrules == published.version && now < own.at + LOWERED_AFTER => own.charge,
            Some(own) => own.charge.combine(published.charge, u64::max),
            None => published.charge,
        };
        counted.plus(self.added)
    }

    /// Failed uploads have as much room again as the quota, so that a member can retry the upload that would fill it.
    fn wanted(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> Charge {
        let failed = self.failed.iter().filter(|(freed, _)| *freed > now).map(|(_, bytes)| bytes).sum::<u64>();
        let bytes = if rule("failed_uploads_count") { failed.saturating_sub(quota.bytes.unwrap_or(0)) } else { 0 };
        let reserved = if rule("uploads_reserve_their_room") { self.reserved } else { Charge::default() };
        self.stored(published, now).plus(reserved).plus(more).plus(Charge { bytes, objects: 0 })
    }

    pub(super) fn has_room(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> bool {
        !self.wanted(quota, published, more, now).exceeds(quota, |limit| limit)
    }

    /// Whether over half of the quota is used. Only then does an answer wait for the room that its request frees.
    pub(super) fn is_tight(&self, quota: Quota, published: Published, now: Instant) -> bool {
        self.stored(published, now).exceeds(quota, |limit| limit / 2)
    }

    /// Whether a write may lack only room that is about to be freed, for a request that has its answer already. That
    /// request's gateway may have been two steps behind.
    pub(super) fn may_get_room(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> bool {
        !self.stored(published, now).exceeds(quota, |limit| limit / 2 + 2 * (limit / STEPS))
            && !self.reserved.plus(more).exceeds(quota, |limit| limit)
    }

    /// Whether it would have room but for writes that the last count may have missed.
    pub(super) fn may_have_room(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> bool {
        let doubt = self.counted.map(|counted| counted.doubt).unwrap_or_default();
        !self.wanted(quota, published, more, now).minus(doubt).exceeds(quota, |limit| limit)
    }

    /// Whether it has no room, and a walk may find some.
    pub(super) fn needs_a_walk(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> bool {
        let Some(Counted { doubt, unconfirmed, .. }) = self.counted else { return false };
        let least = self.wanted(quota, published, more, now).minus(doubt).minus(unconfirmed);
        !self.may_have_room(quota, published, more, now) && !least.exceeds(quota, |limit| limit)
    }

    /// Says by how much the last count may be too high, and whether it has followed a walk.
    pub(super) fn set_unconfirmed(&mut self, unconfirmed: Charge, is_walked: bool) {
        self.counted = self.counted.map(|counted| Counted { unconfirmed, is_walked, ..counted });
    }

    /// The published count as it was when an own count began, if that was not before `since`. One that has come meanwhile may
    /// be older or disputed, so it calls for another count, and not for a refusal.
    pub(super) fn overruled_since(&self, published: Published, since: Instant) -> Published {
        let own = self.counted.filter(|own| own.at >= since);
        own.map_or(published, |own| Published { version: own.overrules, ..published })
    }

    pub(super) fn is_walked(&self) -> bool {
        self.counted.is_some_and(|counted| counted.is_walked)
    }

    /// A restart forgets what was added, so a gateway hands out the last two steps only after a count of its own.
    pub(super) fn has_sure_room(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> bool {
        let margin = if self.counted.is_none() && rule("last_room_needs_a_count") { 2 } else { 0 };
        !self.wanted(quota, published, more, now).exceeds(quota, |limit| limit - margin * (limit / STEPS))
    }

    pub(super) fn add(&mut self, written: Charge, now: Instant) {
        self.added = self.added.plus(written);
        self.recent.retain(|(settled, _)| *settled > now);
        let group = WRITES_SETTLE / RECENT_GROUPS;
        match self.recent.back_mut() {
            Some((settled, sum)) if *settled + group > now + WRITES_SETTLE => *sum = sum.plus(written),
            _ => self.recent.push_back((now + WRITES_SETTLE, written)),
        }
    }

    pub(super) fn add_failed(&mut self, bytes: u64, now: Instant, freed_after: Duration) {
        self.failed.retain(|(freed, _)| *freed > now);
        match self.failed.back_mut() {
            Some((freed, sum)) if *freed >= now + freed_after => *sum += bytes,
            _ => self.failed.push_back((now + freed_after + freed_after / FAILURE_GROUPS, bytes)),
        }
    }

    /// Whether this gateway has added more than its part of a step.
    pub(super) fn is_count_due(&self, quota: Quota, gateways: usize) -> bool {
        self.added.exceeds(quota, |limit| limit / STEPS / gateways.max(1) as u64)
    }

    pub(super) fn begin_count(&self, published: Published, now: Instant) -> Before {
        let recent = self.recent.iter().filter(|(settled, _)| *settled > now);
        let recent = recent.fold(Charge::default(), |sum, (_, written)| sum.plus(*written));
        Before { estimate: self.stored(published, now), added: self.added, recent }
    }

    pub(super) fn end_count(&mut self, before: Before, charge: Charge, is_agreed: bool, overrules: u64, at: Instant) {
        let missed = if is_agreed { Charge::default() } else { before.recent };
        let doubt = before.estimate.minus(charge).combine(missed, u64::min);
        let (unconfirmed, is_walked) = Default::default();
        self.counted = Some(Counted { charge: charge.plus(doubt), doubt, unconfirmed, is_walked, at, overrules });
        self.added = self.added.minus(before.added);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUOTA: Quota = Quota { bytes: Some(1000), objects: None };

    fn bytes(bytes: u64) -> Charge {
        Charge { bytes, objects: 0 }
    }

    fn room(estimate: &Estimate, published: Published, now: Instant) -> u64 {
        (1..=1000).take_while(|&more| estimate.has_room(QUOTA, published, bytes(more), now)).count() as u64
    }

    #[test]
    fn a_count_on_which_replicas_disagree_does_not_drop_a_recent_write() {
        let (mut estimate, none, now) = (Estimate::default(), Published::default(), Instant::now());
        estimate.add(bytes(600), now);
        estimate.end_count(estimate.begin_count(none, now), bytes(300), false, 0, now);
        assert_eq!(room(&estimate, none, now), 400);

        let later = now + WRITES_SETTLE;
        estimate.end_count(estimate.begin_count(none, later), bytes(300), false, 0, later);
        assert_eq!(room(&estimate, none, later), 700);
    }

    #[test]
    fn steady_rewrites_do_not_add_up_while_replicas_disagree() {
        let (mut estimate, none, mut now) = (Estimate::default(), Published::default(), Instant::now());
        for _ in 0..60 {
            now += Duration::from_secs(1);
            estimate.add(bytes(100), now);
            estimate.end_count(estimate.begin_count(none, now), bytes(100), false, 0, now);
        }
        assert_eq!(room(&estimate, none, now), 400);
        assert!(estimate.may_have_room(QUOTA, none, bytes(900), now));
        assert!(!estimate.may_have_room(QUOTA, none, bytes(901), now));
    }

    #[test]
    fn a_write_that_ends_during_a_count_stays_in_the_estimate() {
        let (mut estimate, none, now) = (Estimate::default(), Published::default(), Instant::now());
        estimate.add(bytes(100), now);
        let before = estimate.begin_count(none, now);
        estimate.add(bytes(200), now);
        estimate.end_count(before, bytes(100), true, 0, now);
        assert_eq!(room(&estimate, none, now), 700);
    }

    #[test]
    fn an_own_count_overrules_a_higher_published_one_briefly_and_a_newer_one_never() {
        let (mut estimate, now) = (Estimate::default(), Instant::now());
        let published = Published { version: 7, charge: bytes(900) };
        estimate.end_count(estimate.begin_count(published, now), bytes(100), true, 7, now);
        assert_eq!(room(&estimate, published, now), 900);
        assert_eq!(room(&estimate, Published { version: 8, ..published }, now), 100);
        assert_eq!(room(&estimate, published, now + LOWERED_AFTER), 100);
    }
}
