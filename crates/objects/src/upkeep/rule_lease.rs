//! Deleting by lifecycle rules only while they are in force.
//!
//! A quorum's reading of the rules is a **lease** on them, which runs from when the reading began. Invariant: a node
//! sends nothing on behalf of a rule once that lease has run out, and a change of the rules is acknowledged only after
//! every lease on the old ones has. Both go by monotonic clocks, which run on while a process is frozen.

use std::{
    collections::BTreeSet,
    future::{poll_fn, ready},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use cobble_model::mutation::{reached, rule};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{Bucket, BucketSettings, Error, Objects, Result};

/// Long enough for the deletions that are under way to end, once a renewal has found other rules.
const LEASE: Duration = Duration::from_secs(3);
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// How many leases in a row may run out with nothing done.
const FRUITLESS_LEASES: usize = 5;

/// Few, to leave the links to members.
const DELETIONS_AT_ONCE: usize = 16;

impl BucketSettings {
    fn has_rules(&self) -> bool {
        !self.lifecycle.is_empty() || !self.version_rules.is_empty()
    }

    fn has_the_rules_of(&self, other: &Self) -> bool {
        self.lifecycle == other.lifecycle && self.version_rules == other.version_rules
    }
}

struct Lease {
    bucket: Arc<Bucket>,
    /// When the latest reading that showed its rules began.
    since: Mutex<Instant>,
    /// It will not be renewed, so nothing more is begun under it.
    is_ending: AtomicBool,
}

impl Lease {
    fn end(&self) -> Instant {
        *self.since.lock() + LEASE
    }

    /// Renews it for as long as the rules stay, and returns when it has run out.
    async fn keep(&self, objects: &Objects) {
        loop {
            sleep_until(self.end() - (LEASE - RENEW_AFTER)).await;
            let began = Instant::now();
            match timeout_at(self.end(), objects.current(&self.bucket)).await {
                Ok(Ok(now)) if now.settings.has_the_rules_of(&self.bucket.settings) => *self.since.lock() = began,
                _ => break,
            }
        }
        self.is_ending.store(true, Relaxed);
        sleep_until(self.end()).await;
    }

    /// Runs `work` until it ends, or the lease does.
    async fn cover(&self, objects: &Objects, work: impl Future<Output = Result<()>>) -> Result<()> {
        let (mut keep, mut work) = (pin!(self.keep(objects)), pin!(work));
        poll_fn(|context| {
            // After a freeze, a reply may wake this task before its timer does.
            if Instant::now() >= self.end() || keep.as_mut().poll(context).is_ready() {
                reached("lease_on_rules_ran_out");
                return Poll::Ready(Ok(()));
            }
            work.as_mut().poll(context)
        })
        .await
    }
}

impl Objects {
    /// Changes a bucket's lifecycle rules, as its owner may, and applies the new ones in the background.
    pub async fn configure_lifecycle(
        self: &Arc<Self>,
        bucket: &Bucket,
        edit: impl Fn(&mut BucketSettings) + Send + Sync,
    ) -> Result<()> {
        let bucket = self.configure_within_limits(bucket, edit).await?;
        // Also if it found no rules, since they may have been removed only just now.
        if rule("change_of_rules_outlasts_their_leases") {
            sleep(LEASE).await;
        }
        if bucket.settings.has_rules() {
            self.tidy_soon(bucket);
        }
        Ok(())
    }

    /// Has `apply` judge each of `items` by the record in force, and delete what is due. It may be dropped at any point,
    /// and is then called again with a later record. Returns the last record.
    ///
    /// The rules are read after the items were listed, so a rule that was removed never touches what was stored since.
    pub(crate) async fn apply_rules<'a, T, F: Future<Output = Result<()>>>(
        &self,
        bucket: &Bucket,
        items: &'a [T],
        apply: impl Fn(Arc<Bucket>, &'a T) -> F,
    ) -> Result<Arc<Bucket>> {
        let (left, mut fruitless) = (Mutex::new(BTreeSet::from_iter(0..items.len())), 0);
        while fruitless < FRUITLESS_LEASES {
            let since = Mutex::new(Instant::now());
            let lease = Lease { since, bucket: self.current(bucket).await?.into(), is_ending: false.into() };
            let indexes = left.lock().clone();
            let count = indexes.len();
            let work = stream::iter(indexes).take_while(|_| ready(!lease.is_ending.load(Relaxed))).map(Ok);
            let work = work.try_for_each_concurrent(DELETIONS_AT_ONCE, |index| {
                let (applying, left) = (apply(lease.bucket.clone(), &items[index]), &left);
                async move { applying.await.map(|()| _ = left.lock().remove(&index)) }
            });
            if rule("deletion_needs_a_lease_on_its_rule") {
                lease.cover(self, work).await?
            } else {
                work.await?
            }
            match left.lock().len() {
                0 => return Ok(lease.bucket),
                now => fruitless = if now < count { 0 } else { fruitless + 1 },
            }
        }
        Err(Error::Contended)
    }
}
