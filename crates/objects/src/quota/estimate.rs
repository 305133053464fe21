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
    /// The same just after the last count of all buckets. No other gateway has heard of what it has grown by since.
    of_all: Charge,
    at: Instant,
    /// The version of the published count that it overrules.
    overrules: u64,
}

/// The estimate as it was when a count began.
pub(super) struct Before {
    estimate: Charge,
    added: Charge,
    unpublished: Charge,
    recent: Charge,
}

#[derive(Default)]
pub(super) struct Estimate {
    counted: Option<Counted>,
    /// Written since the last count began. It takes overwrites for new objects, so it errs high.
    added: Charge,
    /// The same since the last count of all buckets. Other gateways cannot have heard of it.
    unpublished: Charge,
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
            Some(own) => own.charge.combine(published.charge.plus(own.charge.minus(own.of_all)), u64::max),
            None => published.charge,
        };
        counted.plus(self.added)
    }

    /// Failed uploads have as much room again as the quota, so that a member can retry the upload that would fill it.
    fn of_failed_uploads(&self, quota: Quota, now: Instant) -> Charge {
        let failed = self.failed.iter().filter(|(freed, _)| *freed > now).map(|(_, bytes)| bytes).sum::<u64>();
        let bytes = if rule("failed_uploads_count") { failed.saturating_sub(quota.bytes.unwrap_or(0)) } else { 0 };
        Charge { bytes, objects: 0 }
    }

    fn wanted(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> Charge {
        let reserved = if rule("uploads_reserve_their_room") { self.reserved } else { Charge::default() };
        self.stored(published, now).plus(reserved).plus(more).plus(self.of_failed_uploads(quota, now))
    }

    pub(super) fn has_room(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> bool {
        !self.wanted(quota, published, more, now).exceeds(quota, |limit| limit)
    }

    /// Whether a write of this size cannot fit beside what is `listed`, whatever becomes of the writes under way.
    pub(super) fn is_too_large(&self, quota: Quota, listed: Charge, size: Charge, now: Instant) -> bool {
        listed.plus(size).plus(self.of_failed_uploads(quota, now)).exceeds(quota, |limit| limit)
    }

    /// A restart forgets what was added, so a gateway hands out the last two steps only after a count of its own.
    pub(super) fn has_sure_room(&self, quota: Quota, published: Published, more: Charge, now: Instant) -> bool {
        let margin = if self.counted.is_none() && rule("last_room_needs_a_count") { 2 } else { 0 };
        !self.wanted(quota, published, more, now).exceeds(quota, |limit| limit - margin * (limit / STEPS))
    }

    pub(super) fn add(&mut self, written: Charge, now: Instant) {
        (self.added, self.unpublished) = (self.added.plus(written), self.unpublished.plus(written));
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
        self.unpublished.exceeds(quota, |limit| limit / STEPS / gateways.max(1) as u64)
    }

    pub(super) fn begin_count(&self, published: Published, now: Instant) -> Before {
        let recent = self.recent.iter().filter(|(settled, _)| *settled > now);
        let recent = recent.fold(Charge::default(), |sum, (_, written)| sum.plus(*written));
        Before { estimate: self.stored(published, now), added: self.added, unpublished: self.unpublished, recent }
    }

    /// After a count of all buckets, which began `at` that time.
    pub(super) fn end_count(&mut self, before: Before, charge: Charge, is_agreed: bool, overrules: u64, at: Instant) {
        self.unpublished = self.unpublished.minus(before.unpublished);
        self.counted = Some(Counted { charge, of_all: charge, at, overrules });
        self.end_partial_count(before, charge, is_agreed);
        self.counted.iter_mut().for_each(|it| it.of_all = it.charge);
    }

    /// After a count of the buckets that this gateway has written to, where `charge` has the others as last counted. It
    /// overrules no further published count, since that may tell of those.
    pub(super) fn end_partial_count(&mut self, before: Before, charge: Charge, is_agreed: bool) {
        let missed = if is_agreed { Charge::default() } else { before.recent };
        let doubt = before.estimate.minus(charge).combine(missed, u64::min);
        self.counted = self.counted.map(|counted| Counted { charge: charge.plus(doubt), ..counted });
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
        assert!(!estimate.is_too_large(QUOTA, bytes(100), bytes(900), now));
        assert!(estimate.is_too_large(QUOTA, bytes(100), bytes(901), now));
    }

    #[test]
    fn a_partial_count_makes_room_but_overrules_no_newer_published_one_and_leaves_a_count_due() {
        let (mut estimate, none, now) = (Estimate::default(), Published::default(), Instant::now());
        estimate.end_count(estimate.begin_count(none, now), bytes(100), true, 0, now);
        estimate.add(bytes(800), now);
        let newer = Published { version: 7, charge: bytes(600) };
        estimate.end_partial_count(estimate.begin_count(newer, now), bytes(200), true);
        assert_eq!((room(&estimate, none, now), room(&estimate, newer, now)), (800, 300));
        assert!(estimate.is_count_due(QUOTA, 1));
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
