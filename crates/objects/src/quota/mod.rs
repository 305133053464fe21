//! Enforcing quotas, at no cost of a round trip.
//!
//! A write first **reserves** its room in this gateway's [`estimate`], which starts from the count in the gossip map.
//! Once the gateway has added its small part of the quota it reads the replicas' running counts in the background, and
//! publishes the sum if that has moved by a step. So the work follows the share of the quota that is written, and not
//! the time or the number of requests. Only a write that seems not to fit waits for [counts], and for a [walk](walks) if
//! they cannot tell.
//!
//! Invariant: a write is admitted by an upper bound on the usage. It is called too large only by a lower bound on what its
//! member can list, read after the write began. Between the two it waits, and then gets an error that asks for a retry.

mod copies;
mod counts;
mod estimate;
mod traces;
mod walks;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_model::BucketId;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout},
};

use self::{
    counts::{Budgets, Counts, Scope},
    estimate::{CHARGE, Charge, Estimate, Published},
    traces::Traces,
};
use crate::{Account, Bucket, Error, Objects, Quota, QuotaChange, Result, Usage};

/// How long a write waits for a count. After that it is judged by the estimate.
const COUNT_WAIT: Duration = Duration::from_secs(4);
/// How long it waits between the two bounds, and how often it counts meanwhile.
const DOUBT_WAIT: Duration = Duration::from_secs(12);
const DOUBT_PAUSE: Duration = Duration::from_millis(250);
/// Writes on their way, and the parts of an upload that has just ended, mostly settle within this time, which saves a walk.
const WALK_AFTER: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_secs(5);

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

#[derive(Default)]
struct Book {
    name: Vec<u8>,
    estimate: Mutex<Estimate>,
    counts: Mutex<Counts>,
    /// Held during a count.
    counting: tokio::sync::Mutex<Budgets>,
    is_count_planned: AtomicBool,
    /// Held during a walk, and taken before `counting`.
    walking: Arc<tokio::sync::Mutex<counts::Budget>>,
    traces: Mutex<Traces>,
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

impl QuotaLimit {
    fn refusal(&self) -> Error {
        Error::QuotaExceeded(if matches!(self.holder, QuotaHolder::Bucket(_)) { "bucket" } else { "bucket's owner" })
    }
}

/// Room for one write, under the quotas of a bucket and of its owner. Dropping it gives back what was not used.
pub(crate) struct Reservation {
    objects: Arc<Objects>,
    bucket: BucketId,
    limits: Vec<QuotaLimit>,
    charge: Charge,
    /// Bytes that have gone into blocks, and stay there for a while even if the write fails.
    pub in_blocks: u64,
    may_have_landed: bool,
    /// It is counted, but never refused.
    pub is_exempt: bool,
}

impl Reservation {
    /// Makes it cover `usage`, if it does not yet.
    pub(crate) async fn cover(&mut self, usage: Usage) -> Result<()> {
        let more = Charge::from(usage).minus(self.charge);
        let fits = if self.is_exempt { |_: &_, _, _, _, _| true } else { Estimate::has_sure_room };
        if self.limits.is_empty() || more == Charge::default() || self.take(more, fits) {
            return Ok(());
        }
        // Boxed, so that this rare path does not enlarge the future of every request.
        Box::pin(self.take_after_counts(more)).await
    }

    async fn take_after_counts(&mut self, more: Charge) -> Result<()> {
        let (asked, has_walked) = (Instant::now(), Arc::new(Notify::new()));
        let mut since = asked;
        loop {
            self.refuse_if_too_large(more, asked)?;
            self.count_where_short(more, since).await;
            if self.take(more, Estimate::has_room) {
                return Ok(());
            }
            self.refuse_if_too_large(more, asked)?;
            if asked.elapsed() >= DOUBT_WAIT {
                return Err(cobble_cluster::Error::Overloaded.into());
            } else if asked.elapsed() >= WALK_AFTER {
                for limit in self.limits.iter().filter(|it| !self.objects.has_sure_room(it, more)) {
                    self.objects.begin_walk(limit, has_walked.clone());
                }
            }
            since = Instant::now();
            _ = timeout(DOUBT_PAUSE, has_walked.notified()).await;
        }
    }

    fn refuse_if_too_large(&self, more: Charge, asked: Instant) -> Result<()> {
        let is_too_large = |QuotaLimit { quota, book, .. }: &&QuotaLimit| {
            let listed = book.counts.lock().least_since(asked);
            book.estimate.lock().is_too_large(*quota, listed, self.charge.plus(more), Instant::now())
        };
        self.limits.iter().find(is_too_large).map_or(Ok(()), |limit| Err(limit.refusal()))
    }

    /// A count that another write has begun `since` then will do.
    async fn count_where_short(&self, more: Charge, since: Instant) {
        for limit in &self.limits {
            let (objects, limit, bucket) = (self.objects.clone(), limit.clone(), self.bucket);
            let (done, counted) = tokio::sync::oneshot::channel::<()>();
            // In a task, so that a client who hangs up cannot begin counts that are never paid for.
            self.objects.cluster.spawn(async move {
                let Ok(mut budgets) = timeout(COUNT_WAIT, limit.book.counting.lock()).await else { return };
                let scope = limit.book.counts.lock().next_scope(&budgets, bucket, since);
                if let Some(scope) = scope.filter(|_| !objects.has_sure_room(&limit, more)) {
                    let _ = objects.recount(&limit, &mut budgets, scope, BTreeMap::new()).await;
                }
                drop(done);
            });
            let _ = timeout(COUNT_WAIT, counted).await;
        }
    }

    fn take(&mut self, more: Charge, fits: fn(&Estimate, Quota, Published, Charge, Instant) -> bool) -> bool {
        // The bucket's estimate is always locked before its owner's.
        let mut estimates = Vec::new();
        for QuotaLimit { quota, book, .. } in &self.limits {
            let (published, estimate) = (self.objects.published(&book.name), book.estimate.lock());
            if !fits(&estimate, *quota, published, more, Instant::now()) {
                return false;
            }
            estimates.push(estimate);
        }
        estimates.iter_mut().for_each(|estimate| estimate.reserved = estimate.reserved.plus(more));
        self.charge = self.charge.plus(more);
        true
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
                limit.book.counts.lock().note_write(self.bucket, self.charge, Instant::now());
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
        let turn = limit.book.counting.lock().await.of_all.turn();
        sleep_until(turn).await;
        let mut budgets = limit.book.counting.lock().await;
        if objects.is_count_due(&limit)
            && let Err(error) = objects.recount(&limit, &mut budgets, Scope::All, BTreeMap::new()).await
        {
            tracing::debug!(%error, "kept an old count of usage");
            drop(budgets);
            sleep(RETRY_PAUSE).await;
        }
        limit.book.is_count_planned.store(false, Relaxed);
        if !objects.is_count_due(&limit) || limit.book.is_count_planned.swap(true, Relaxed) {
            return;
        }
    }
}

impl Objects {
    fn limits_on(&self, bucket: &Bucket) -> Vec<QuotaLimit> {
        let of_owner = self.shared_account(&bucket.owner).map(|owner| owner.quota).unwrap_or_default();
        let mut limits = Vec::new();
        if bucket.settings.quota != Quota::default() {
            limits.push(self.limit(QuotaHolder::Bucket(Arc::new(bucket.clone())), bucket.settings.quota));
        }
        if of_owner != Quota::default() {
            limits.push(self.limit(QuotaHolder::Account(bucket.owner.clone()), of_owner));
        }
        limits
    }

    /// It covers nothing yet.
    pub(crate) fn reservation(self: &Arc<Self>, bucket: &Bucket) -> Reservation {
        let (objects, limits) = (self.clone(), self.limits_on(bucket));
        let (charge, in_blocks, may_have_landed, is_exempt) = Default::default();
        Reservation { objects, bucket: bucket.id, limits, charge, in_blocks, may_have_landed, is_exempt }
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
        self.recount(&limit, &mut *limit.book.counting.lock().await, Scope::All, BTreeMap::new()).await
    }

    fn limit(&self, holder: QuotaHolder, quota: Quota) -> QuotaLimit {
        let open = |name: &Vec<u8>| Arc::new(Book { name: name.clone(), ..Book::default() });
        let book = self.ledger.0.lock().entry(holder.name()).or_insert_with_key(open).clone();
        QuotaLimit { holder, quota, book }
    }

    fn published(&self, name: &[u8]) -> Published {
        let gossip = self.cluster.gossip();
        let charge = gossip.get(name).and_then(|value| CHARGE.decode(&value).ok());
        Published { version: gossip.version(name), charge: charge.unwrap_or_default() }
    }

    fn has_sure_room(&self, QuotaLimit { quota, book, .. }: &QuotaLimit, more: Charge) -> bool {
        let published = self.published(&book.name);
        book.estimate.lock().has_sure_room(*quota, published, more, Instant::now())
    }

    fn is_count_due(&self, limit: &QuotaLimit) -> bool {
        let gateways = self.cluster.node_count();
        limit.book.estimate.lock().is_count_due(limit.quota, gateways)
    }
}
