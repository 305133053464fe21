//! Reading the running counts for one quota, and the bounds that they and the [walks](super::walks) give for each bucket.
//!
//! Counts are rationed by the shards that they ask. While a count of all of an account's buckets is not yet paid for, a
//! **partial** one reads those that this gateway has written to.
//!
//! Invariant: only a count of all buckets is published.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cobble_model::{BucketId, mutation::rule};
use tokio::time::Instant;

use super::{
    QuotaHolder, QuotaLimit,
    estimate::{CHARGE, Charge, LOWERED_AFTER},
};
use crate::{
    Bucket, Objects, Result,
    buckets::{usage::BucketCount, walk::Walk},
};

/// One gateway counts 100 shards a second for one quota, which is 400 packets, after a burst of two seconds' worth.
const TIME_PER_SHARD: Duration = Duration::from_millis(10);
const BURST: Duration = Duration::from_secs(2);

/// When the work so far will have been paid for.
pub(super) struct Budget(Instant);

impl Default for Budget {
    fn default() -> Self {
        Self(Instant::now())
    }
}

impl Budget {
    /// When more work may begin.
    pub(super) fn turn(&self) -> Instant {
        self.0.checked_sub(BURST).unwrap_or(self.0)
    }

    pub(super) fn is_open(&self) -> bool {
        self.turn() <= Instant::now()
    }

    pub(super) fn spend(&mut self, cost: Duration) {
        self.0 = self.0.max(Instant::now()) + cost;
    }
}

pub(super) fn cost_of_asking<'a>(buckets: impl Iterator<Item = &'a Bucket>) -> Duration {
    TIME_PER_SHARD * (1 + buckets.map(|bucket| bucket.shards().len() as u32).sum::<u32>())
}

#[derive(Default)]
pub(super) struct Budgets {
    pub of_all: Budget,
    of_some: Budget,
}

/// The buckets that a count reads.
pub(super) enum Scope {
    All,
    /// And those that this gateway has written to.
    Only(BTreeSet<BucketId>),
}

/// What is known of one bucket.
struct Known {
    count: BucketCount,
    /// When that count began.
    at: Instant,
    /// No less than its member can list.
    most: Charge,
    /// What this gateway has written since its last walk began, which that walk may have missed.
    unwalked: Charge,
    /// The last walk, for as long as it [stands](Walk::stands).
    walk: Option<Walk>,
    /// What the last walk has surely listed, and when the count before it began.
    walked: Option<(Charge, Instant)>,
    /// By how much the two sets of a move lay above a walk, and the new set's prefix. It stays so during that move.
    overlap: Option<(Charge, BucketId)>,
}

impl Known {
    /// `walked` has just ended. `copied` is what both sets of a move are known to hold.
    fn new(
        (count, at): (BucketCount, Instant),
        earlier: Option<Self>,
        walked: Option<(Walk, Instant)>,
        copied: Charge,
    ) -> Self {
        let (all, set) = (Charge::from(count.most), count.bucket.overlay().map(|_| count.bucket.shards.prefix));
        let (mut walk, mut least, mut overlap, unwalked) =
            earlier.map(|it| (it.walk, it.walked, it.overlap, it.unwalked)).unwrap_or_default();
        overlap = overlap.filter(|(_, of)| Some(*of) == set);
        let mut most = all.minus(overlap.map(|(charge, _)| charge).unwrap_or_default());
        if let Some((walked, began)) = walked {
            let bounds = walked.bounds(&count);
            (least, most) = (Some((bounds.0.into(), began)), Charge::from(bounds.1).plus(unwalked));
            overlap = set.map(|set| (all.minus(most).minus(walked.hidden().into()), set));
            walk = Some(walked);
        }
        // Its hidden entries are taken off only while it stands. Once they had gone, they would be taken off twice.
        walk = walk.filter(|it| it.stands(&count) || !rule("walk_ends_with_any_change"));
        if let Some(walk) = &walk {
            most = all.minus(walk.hidden().into());
            least = Some((most, at));
        }
        // A move that runs out of room erases what it has copied, so the greater set always counts.
        let uncopied = if rule("quota_adds_the_sets_of_a_move") { all.minus(copied) } else { Charge::default() };
        let most = most.combine(uncopied.combine(count.usage.into(), u64::max), u64::min);
        Self { most: most.combine(count.least.into(), u64::max), count, at, unwalked, walk, walked: least, overlap }
    }

    fn least_since(&self, since: Instant) -> Charge {
        let counted = if rule("quota_refuses_by_an_exact_count") { self.count.least.into() } else { self.most };
        let is_fresh = |(_, at): &(Charge, Instant)| *at >= since || !rule("quota_refuses_by_a_fresh_count");
        let bounds = self.walked.into_iter().chain([(counted, self.at)]).filter(is_fresh);
        bounds.fold(Charge::default(), |least, (bound, _)| least.combine(bound, u64::max))
    }
}

/// The buckets under one quota, of which an account has [`MAX_BUCKETS`](crate::MAX_BUCKETS) at most.
#[derive(Default)]
pub(super) struct Counts {
    known: BTreeMap<BucketId, Known>,
    /// When the last count of all began.
    all_at: Option<Instant>,
    /// When this gateway last wrote to each bucket that it has not counted since.
    written: BTreeMap<BucketId, Instant>,
}

impl Counts {
    pub(super) fn note_write(&mut self, bucket: BucketId, charge: Charge, now: Instant) {
        self.written.insert(bucket, now);
        self.known.entry(bucket).and_modify(|it| it.unwalked = it.unwalked.plus(charge));
    }

    /// What the member could surely list at some time `since` then.
    pub(super) fn least_since(&self, since: Instant) -> Charge {
        self.known.values().map(|it| it.least_since(since)).fold(Charge::default(), Charge::plus)
    }

    /// The best count that is paid for, unless a write to this bucket has had it `since` then.
    pub(super) fn next_scope(&self, budgets: &Budgets, bucket: BucketId, since: Instant) -> Option<Scope> {
        if self.all_at >= Some(since) {
            return None;
        } else if budgets.of_all.is_open() {
            return Some(Scope::All);
        }
        let is_due = self.known.len() > 1 && self.known.get(&bucket).is_none_or(|it| it.at < since);
        (is_due && budgets.of_some.is_open() && rule("written_buckets_are_counted_apart"))
            .then(|| Scope::Only([bucket].into()))
    }

    /// Returns the last counts that a walk may improve on, and when they began.
    pub(super) fn begin_walk(&mut self) -> Vec<(BucketCount, Instant)> {
        self.known.values_mut().for_each(|it| it.unwalked = Charge::default());
        let in_doubt = self.known.values().filter(|it| it.walk.is_none() && it.count.needs_a_walk());
        in_doubt.map(|it| (it.count.clone(), it.at)).collect()
    }
}

impl Objects {
    /// The caller holds `counting`. `walks` have just ended, and each has the time of the count before it.
    pub(super) async fn recount(
        &self,
        QuotaLimit { holder, quota, book }: &QuotaLimit,
        budgets: &mut Budgets,
        mut scope: Scope,
        mut walks: BTreeMap<BucketId, (Walk, Instant)>,
    ) -> Result<()> {
        let (began, published) = (Instant::now(), self.published(&book.name));
        let before = book.estimate.lock().begin_count(published, began);
        let mut buckets = match holder {
            QuotaHolder::Bucket(bucket) => vec![self.latest(bucket).into_owned()],
            QuotaHolder::Account(id) => self.known_buckets_of(id).await?,
        };
        if let Scope::Only(wanted) = &mut scope {
            wanted.extend(book.counts.lock().written.keys());
            if buckets.extract_if(.., |it| !wanted.contains(&it.id)).count() == 0 {
                scope = Scope::All;
            }
        }
        let is_of_all = matches!(scope, Scope::All);
        let budget = if is_of_all { &mut budgets.of_all } else { &mut budgets.of_some };
        budget.spend(cost_of_asking(buckets.iter()));
        // Before the count, which must include these copies.
        let copied = BTreeMap::from_iter(buckets.iter().map(|it| (it.shards.prefix, self.copied_of(it))));
        let counted = self.count(&buckets).await?;

        let is_agreed = !counted.iter().any(|it| it.is_disputed);
        let mut counts = book.counts.lock();
        let is_read = |id: &BucketId| if let Scope::Only(wanted) = &scope { wanted.contains(id) } else { true };
        let mut earlier: BTreeMap<_, _> = counts.known.extract_if(.., |id, _| is_read(id)).collect();
        for count in counted {
            let (id, copied) = (count.bucket.id, copied.get(&count.bucket.shards.prefix).copied().unwrap_or_default());
            counts.known.insert(id, Known::new((count, began), earlier.remove(&id), walks.remove(&id), copied));
        }
        counts.written.retain(|id, at| *at >= began || !is_read(id));
        counts.all_at = if is_of_all { Some(began) } else { counts.all_at };
        let charge = counts.known.values().map(|it| it.most).fold(Charge::default(), Charge::plus);
        // The estimate is locked before the counts.
        drop(counts);
        if !is_of_all {
            book.estimate.lock().end_partial_count(before, charge, is_agreed);
            return Ok(());
        }
        book.estimate.lock().end_count(before, charge, is_agreed, published.version, began);

        let (latest, now) = (self.published(&book.name), self.now().micros());
        let may_lower = Duration::from_micros(now.abs_diff(latest.version)) >= LOWERED_AFTER && latest == published;
        let has_moved = charge.is_a_step_above(latest.charge, *quota)
            || (may_lower && latest.charge.is_a_step_above(charge, *quota));
        if has_moved && rule("counts_are_published") {
            self.cluster.publish_soon(&book.name, now.max(latest.version.saturating_add(1)), CHARGE.encode(&charge));
        }
        Ok(())
    }
}
