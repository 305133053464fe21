//! Enforcing quotas, at no cost of a round trip.
//!
//! A write first **reserves** its room in this gateway's [`estimate`], which starts from the count in the gossip map.
//! Once the gateway has added its small part of the quota it reads the replicas' running counts in the background, and
//! publishes the sum if that has moved by a step. So the work follows the share of the quota that is written, and not
//! the time or the number of requests. Only a write that seems not to fit waits for a count, and for a [walk](walks) if
//! that cannot tell.

mod estimate;
mod walks;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_model::mutation::rule;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::{
    estimate::{CHARGE, Charge, Estimate, LOWERED_AFTER, Published},
    walks::{LastWalk, Overlap},
};
use crate::{Account, Bucket, Error, Objects, Quota, QuotaChange, Result, Usage};

/// One gateway counts 100 shards a second for one quota, which is 400 packets, after a burst of two seconds' worth.
const TIME_PER_SHARD: Duration = Duration::from_millis(10);
const BURST: Duration = Duration::from_secs(2);
/// How long a write waits for a count. After that it is judged by the estimate.
const COUNT_WAIT: Duration = Duration::from_secs(4);
/// How long it waits for earlier writes to settle, if only they may be in its way, and how often it counts meanwhile.
const DOUBT_WAIT: Duration = Duration::from_secs(12);
const DOUBT_PAUSE: Duration = Duration::from_millis(250);
/// Replicas that differ only by writes on their way mostly agree within this time, which saves a walk.
const WALK_AFTER: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// How long anybody waits for an upload's parts to go: a listing and two rounds of removals over the longest links.
pub(crate) const FREEING_TIME: Duration = Duration::from_secs(2);

/// A bucket or an account that has a quota.
#[derive(Clone)]
enum QuotaHolder {
    Bucket(Arc<Bucket>),
    Account(String),
}

impl QuotaHolder {
    /// Of its count in the gossip map.
    fn name(&self) -> Vec<u8> {
        match self {
            Self::Bucket(bucket) => [&b"usage/bucket/"[..], &bucket.id.0].concat(),
            Self::Account(id) => [b"usage/key/", id.as_bytes()].concat(),
        }
    }
}

struct Book {
    name: Vec<u8>,
    estimate: Mutex<Estimate>,
    /// Held during a count. It says when the counts so far will have been paid for.
    counting: tokio::sync::Mutex<Instant>,
    is_count_planned: AtomicBool,
    /// Held during a walk, and taken before `counting`.
    walking: tokio::sync::Mutex<LastWalk>,
    overlap: Mutex<Overlap>,
}

/// A book for each quota that was written under through this gateway. Only operators set quotas, which bounds them.
#[derive(Default)]
pub(crate) struct QuotaLedger(Mutex<BTreeMap<Vec<u8>, Arc<Book>>>);

#[derive(Clone)]
struct QuotaLimit {
    holder: QuotaHolder,
    quota: Quota,
    book: Arc<Book>,
}

/// Room for one write, under the quotas of a bucket and of its owner. Dropping it gives back what was not used.
pub(crate) struct Reservation {
    objects: Arc<Objects>,
    limits: Vec<QuotaLimit>,
    charge: Charge,
    /// Bytes that have gone into blocks, and stay there for a while even if the write fails.
    pub in_blocks: u64,
    may_have_landed: bool,
    /// It is counted, but never refused.
    pub is_exempt: bool,
}

impl Reservation {
    /// Whether a request that frees room should be answered only after that. Otherwise a write that needs this room waits
    /// for it.
    pub(crate) fn is_tight(&self) -> bool {
        !self.holds_for_all(|estimate, quota, published, now| !estimate.is_tight(quota, published, now))
    }

    fn holds_for_all(&self, test: impl Fn(&Estimate, Quota, Published, Instant) -> bool) -> bool {
        self.limits.iter().all(|QuotaLimit { quota, book, .. }| {
            let published = self.objects.published(book);
            test(&book.estimate.lock(), *quota, published, Instant::now())
        })
    }

    fn may_get_room(&self, more: Charge) -> bool {
        self.holds_for_all(|it, quota, published, now| {
            it.has_room(quota, published, more, now) || it.may_get_room(quota, published, more, now)
        }) && rule("refusal_waits_for_room_that_is_being_freed")
    }

    /// Makes it cover `usage`, if it does not yet.
    pub(crate) async fn cover(&mut self, usage: Usage) -> Result<()> {
        let more = Charge::from(usage).minus(self.charge);
        let fits = if self.is_exempt { |_: &_, _, _, _, _| true } else { Estimate::has_sure_room };
        if self.limits.is_empty() || more == Charge::default() || self.take(more, fits).is_ok() {
            return Ok(());
        }
        // Boxed, so that this rare path does not enlarge the future of every request.
        Box::pin(self.take_after_counts(more)).await
    }

    async fn take_after_counts(&mut self, more: Charge) -> Result<()> {
        let (asked, mut walked) = (Instant::now(), vec![false; self.limits.len()]);
        let deadline = asked + DOUBT_WAIT;
        self.count_where_short(more).await;
        loop {
            // For each limit, whether it may fit as counted, and whether it may after a walk.
            let judge = |(QuotaLimit { quota, book, .. }, is_walked): (&QuotaLimit, &bool)| {
                let (published, estimate, now) = (self.objects.published(book), book.estimate.lock(), Instant::now());
                let published = estimate.overruled_since(published, asked);
                // A later count takes the place of a walk.
                let needs_a_walk =
                    !(*is_walked && estimate.is_walked()) && estimate.needs_a_walk(*quota, published, more, now);
                (
                    estimate.may_have_room(*quota, published, more, now),
                    needs_a_walk && rule("quota_refuses_by_an_exact_count"),
                )
            };
            let judged: Vec<_> = self.limits.iter().zip(&walked).map(judge).collect();
            let may_fit = !judged.contains(&(false, false));
            if let Some(index) = judged.iter().position(|&(_, needs_a_walk)| needs_a_walk)
                && may_fit
                && asked.elapsed() >= WALK_AFTER
            {
                let since = if walked[index] { Instant::now() } else { asked };
                self.objects.walk_for(&self.limits[index], since, deadline).await?;
                walked[index] = true;
                continue;
            }
            match self.take(more, Estimate::has_room) {
                Err(_) if may_fit && Instant::now() < deadline => sleep(DOUBT_PAUSE).await,
                Err(_) if may_fit => return Err(cobble_cluster::Error::Overloaded.into()),
                Err(_) if asked.elapsed() < FREEING_TIME && self.may_get_room(more) => {
                    sleep_until(asked + FREEING_TIME).await;
                }
                taken => return taken,
            }
            self.count_where_short(more).await;
        }
    }

    async fn count_where_short(&self, more: Charge) {
        for limit in &self.limits {
            let (objects, limit) = (self.objects.clone(), limit.clone());
            let (done, counted) = tokio::sync::oneshot::channel::<()>();
            // In a task, so that a client who hangs up cannot begin counts that are never paid for.
            self.objects.cluster.spawn(async move {
                let Ok(mut paid_at) = timeout(COUNT_WAIT, limit.book.counting.lock()).await else { return };
                let (published, now) = (objects.published(&limit.book), Instant::now());
                let has_room = limit.book.estimate.lock().has_sure_room(limit.quota, published, more, now);
                if !has_room && *paid_at <= now + BURST {
                    let _ = objects.recount(&limit, &mut paid_at, None).await;
                }
                drop(done);
            });
            let _ = timeout(COUNT_WAIT, counted).await;
        }
    }

    fn take(&mut self, more: Charge, fits: fn(&Estimate, Quota, Published, Charge, Instant) -> bool) -> Result<()> {
        // The bucket's estimate is always locked before its owner's.
        let mut estimates = Vec::new();
        for QuotaLimit { holder, quota, book } in &self.limits {
            let (published, estimate) = (self.objects.published(book), book.estimate.lock());
            if !fits(&estimate, *quota, published, more, Instant::now()) {
                let is_bucket = matches!(holder, QuotaHolder::Bucket(_));
                return Err(Error::QuotaExceeded(if is_bucket { "bucket" } else { "bucket's owner" }));
            }
            estimates.push(estimate);
        }
        estimates.iter_mut().for_each(|estimate| estimate.reserved = estimate.reserved.plus(more));
        self.charge = self.charge.plus(more);
        Ok(())
    }

    /// Runs the write of the entry. One that fails or is dropped may have landed, so it counts until the next count.
    pub(crate) async fn spend<T, E>(&mut self, write: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        self.may_have_landed = true;
        write.await.inspect(|_| self.in_blocks = 0)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        for limit in self.limits.drain(..) {
            let (cluster, mut estimate) = (&self.objects.cluster, limit.book.estimate.lock());
            estimate.reserved = estimate.reserved.minus(self.charge);
            if self.in_blocks > 0 {
                estimate.add_failed(self.in_blocks, Instant::now(), cluster.abandoned_block_lifetime());
            }
            if self.may_have_landed {
                estimate.add(self.charge, Instant::now());
            }
            drop(estimate);
            if self.objects.is_count_due(&limit) && !limit.book.is_count_planned.swap(true, Relaxed) {
                cluster.spawn(count_while_due(self.objects.clone(), limit));
            }
        }
    }
}

async fn count_while_due(objects: Arc<Objects>, limit: QuotaLimit) {
    loop {
        let paid_at = *limit.book.counting.lock().await;
        sleep_until(paid_at.checked_sub(BURST).unwrap_or(paid_at)).await;
        let mut paid_at = limit.book.counting.lock().await;
        if objects.is_count_due(&limit)
            && let Err(error) = objects.recount(&limit, &mut paid_at, None).await
        {
            tracing::debug!(%error, "kept an old count of usage");
            drop(paid_at);
            sleep(RETRY_PAUSE).await;
        }
        limit.book.is_count_planned.store(false, Relaxed);
        if !objects.is_count_due(&limit) || limit.book.is_count_planned.swap(true, Relaxed) {
            return;
        }
    }
}

impl Objects {
    /// It covers nothing yet.
    pub(crate) fn reservation(self: &Arc<Self>, bucket: &Bucket) -> Reservation {
        let of_owner = self.shared_account(&bucket.owner).map(|owner| owner.quota).unwrap_or_default();
        let mut limits = Vec::new();
        if bucket.settings.quota != Quota::default() {
            limits.push(self.limit(QuotaHolder::Bucket(Arc::new(bucket.clone())), bucket.settings.quota));
        }
        if of_owner != Quota::default() {
            limits.push(self.limit(QuotaHolder::Account(bucket.owner.clone()), of_owner));
        }
        let (charge, in_blocks, may_have_landed, is_exempt) = Default::default();
        Reservation { objects: self.clone(), limits, charge, in_blocks, may_have_landed, is_exempt }
    }

    pub(crate) async fn reserve(self: &Arc<Self>, bucket: &Bucket, usage: Usage) -> Result<Reservation> {
        let mut reservation = self.reservation(bucket);
        reservation.cover(usage).await.map(|()| reservation)
    }

    pub async fn set_bucket_quota(&self, bucket: &Arc<Bucket>, change: impl Into<QuotaChange>) -> Result<Arc<Bucket>> {
        let change = change.into();
        self.count_first(QuotaHolder::Bucket(bucket.clone()), change.applied_to(bucket.settings.quota)).await?;
        self.configure(bucket, |settings| settings.quota = change.applied_to(settings.quota)).await
    }

    pub async fn set_account_quota(&self, id: &str, change: impl Into<QuotaChange>) -> Result<Arc<Account>> {
        let (change, known) = (change.into(), self.account(id).await?);
        self.count_first(QuotaHolder::Account(known.id), change.applied_to(known.quota)).await?;
        self.edit_account(id, |account| {
            account.quota = change.applied_to(account.quota);
            Ok(())
        })
        .await
    }

    /// So that every gateway hears of what is already stored when it hears of the quota.
    async fn count_first(&self, holder: QuotaHolder, quota: Quota) -> Result<()> {
        if quota == Quota::default() {
            return Ok(());
        }
        let limit = self.limit(holder, quota);
        self.recount(&limit, &mut *limit.book.counting.lock().await, None).await
    }

    fn limit(&self, holder: QuotaHolder, quota: Quota) -> QuotaLimit {
        let open = |name: &Vec<u8>| {
            let (estimate, is_count_planned, walking, overlap) = Default::default();
            Arc::new(Book {
                name: name.clone(),
                estimate,
                counting: Instant::now().into(),
                is_count_planned,
                walking,
                overlap,
            })
        };
        let book = self.ledger.0.lock().entry(holder.name()).or_insert_with_key(open).clone();
        QuotaLimit { holder, quota, book }
    }

    fn published(&self, book: &Book) -> Published {
        let gossip = self.cluster.gossip();
        let charge = gossip.get(&book.name).and_then(|value| CHARGE.decode(&value).ok());
        Published { version: gossip.version(&book.name), charge: charge.unwrap_or_default() }
    }

    fn is_count_due(&self, limit: &QuotaLimit) -> bool {
        let gateways = self.cluster.node_count();
        limit.book.estimate.lock().is_count_due(limit.quota, gateways)
    }

    async fn buckets_under(&self, holder: &QuotaHolder) -> Result<Vec<Bucket>> {
        match holder {
            QuotaHolder::Bucket(bucket) => Ok(vec![Bucket::clone(bucket)]),
            QuotaHolder::Account(id) => self.known_buckets_of(id).await,
        }
    }

    /// The caller holds `counting`. `walked` is what a walk has just found.
    async fn recount(
        &self,
        QuotaLimit { holder, quota, book }: &QuotaLimit,
        paid_at: &mut Instant,
        walked: Option<Usage>,
    ) -> Result<()> {
        let (began, published) = (Instant::now(), self.published(book));
        let before = book.estimate.lock().begin_count(published, began);
        let buckets = self.buckets_under(holder).await?;
        let shards = buckets.iter().map(|bucket| bucket.shards().len() as u32).sum::<u32>();
        *paid_at = began.max(*paid_at) + TIME_PER_SHARD * (1 + shards);
        let census = self.count(&buckets).await?;
        let charge = book.overlap.lock().charge(&census, walked);
        {
            let mut estimate = book.estimate.lock();
            estimate.end_count(before, charge, !census.is_disputed, published.version, began);
            estimate.set_unconfirmed(charge.minus(census.least.into()), walked.is_some());
        }

        let (latest, now) = (self.published(book), self.now().micros());
        let may_lower = Duration::from_micros(now.abs_diff(latest.version)) >= LOWERED_AFTER && latest == published;
        let has_moved = charge.is_a_step_above(latest.charge, *quota)
            || (may_lower && latest.charge.is_a_step_above(charge, *quota));
        if has_moved && rule("counts_are_published") {
            self.cluster.publish_soon(&book.name, now.max(latest.version.saturating_add(1)), CHARGE.encode(&charge));
        }
        Ok(())
    }
}
