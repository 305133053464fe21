//! Working off a long list of entries as fast as members leave room for.
//!
//! A job's entries go in **batches**. All but the first are [bulk work](cobble_cluster::bulk), which waits wherever a
//! member's request does not. So their time tells how much room there is: a job has more batches under way for as long as
//! they do not slow down, and fewer when they do. Jobs take turns at the node's one bound, so none waits for another's end.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use cobble_cluster::{
    Error::{NoQuorum, Overloaded},
    bulk::{apart, in_bulk, is_bulk},
};
use cobble_model::{
    format::leading_fields,
    mutation::{Limit, rule},
};
use futures::{FutureExt, StreamExt, future::join, stream::FuturesUnordered};
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, sleep},
};

use crate::{
    Error, INLINE_LIMIT, Objects, Result,
    entries::scan::{Row, Scan},
};

const ENTRIES_IN_BATCH: Limit = Limit::new(64, 2);
const BYTES_IN_BATCH: u64 = 128 << 10;
/// Of all of a node's jobs. An expiry takes about ten trips, so this is 8,000 a second at 100 ms.
const MAX_BATCHES: usize = 128;
/// What is listed at once, after the first page, and what may wait for its turn.
const BATCHES_AHEAD: Limit = Limit::new(64, 2);
/// A batch is slow if it takes this many times as long as the job's fastest, within these bounds. The transport spreads a
/// long message over a round trip, so even on a free line a trip can take three times as long.
const SLOWER: u32 = 4;
const NEVER_SLOW: Duration = Duration::from_secs(2);
const SLOW: Duration = Duration::from_secs(10);
/// How often a batch or a page is tried again that got no quorum in time.
const RETRIES: u32 = 5;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Batches {
    turns: Semaphore,
    /// For those that run in tasks of their own.
    objects: Weak<Objects>,
}

impl Batches {
    pub(crate) fn new(objects: Weak<Objects>) -> Self {
        Self { turns: Semaphore::new(MAX_BATCHES), objects }
    }
}

/// Takes a job's entries.
pub struct Feed<T> {
    batches: mpsc::Sender<Arc<[T]>>,
    may_go_in_bulk: bool,
}

/// Roughly what the entry of an object or a part of this size takes: its body, or else its list of blocks.
pub(crate) fn size_of_entry(size: u64) -> u64 {
    if size <= INLINE_LIMIT as u64 { size } else { size >> 12 }
}

impl<T> Feed<T> {
    /// Waits until there is room for them. Returns false if the job has failed.
    pub async fn give(&self, items: Vec<T>, size: fn(&T) -> u64) -> bool {
        let (mut batch, mut bytes, mut items) = (Vec::new(), 0, items.into_iter());
        while let Some(item) = items.next() {
            bytes += size(&item);
            batch.push(item);
            if batch.len() == ENTRIES_IN_BATCH.get() || bytes >= BYTES_IN_BATCH || items.len() == 0 {
                bytes = 0;
                if self.batches.send(std::mem::take(&mut batch).into()).await.is_err() {
                    return false;
                }
            }
        }
        !self.batches.is_closed()
    }
}

impl Feed<Row> {
    /// Gives the rows of a scan that are `wanted`.
    pub(crate) async fn give_all(self, mut scan: Scan<'_>, wanted: impl Fn(&Row) -> bool) -> Result<()> {
        let size = |row: &Row| {
            let (size, metadata): (u64, u64) = leading_fields(&row.head).unwrap_or_default();
            size_of_entry(size) + metadata.min(BYTES_IN_BATCH) + row.key.name.len() as u64
        };
        let mut rows = scan.page().await?.unwrap_or_default();
        while !rows.is_empty() {
            rows.retain(&wanted);
            if !self.give(rows, size).await {
                break;
            }
            let next = || {
                let mut scan = scan.clone();
                async move { Ok((scan.rows(BATCHES_AHEAD.get() * ENTRIES_IN_BATCH.get()).await?, scan)) }
            };
            (rows, scan) =
                if self.may_go_in_bulk { patiently(|| in_bulk(next().boxed())).await } else { next().boxed().await }?;
        }
        Ok(())
    }
}

/// Bulk work is the first to be refused, and a day's pass must not end for that.
async fn patiently<T, F: Future<Output = Result<T>>>(work: impl Fn() -> F) -> Result<T> {
    let mut failures = 0;
    loop {
        match work().await {
            Err(Error::Cluster(Overloaded | NoQuorum { .. })) if failures < RETRIES => failures += 1,
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE * failures).await;
    }
}

/// How many batches of one job may be under way.
struct Window {
    size: f32,
    fastest: Duration,
}

impl Window {
    /// In the time of one batch it triples, or halves.
    fn note(&mut self, took: Duration) {
        self.fastest = self.fastest.min(took);
        let is_slow = took > (self.fastest * SLOWER).clamp(NEVER_SLOW, SLOW);
        self.size = (self.size + if is_slow { -0.5 } else { 2.0 }).clamp(1.0, MAX_BATCHES as f32);
        tracing::trace!(?took, window = self.size, "a batch has ended");
    }
}

impl Objects {
    /// How many entries of one batch to work on at once.
    pub(crate) fn entries_at_once(&self) -> usize {
        match (is_bulk(), self.cluster.was_line_full()) {
            (true, _) => ENTRIES_IN_BATCH.real,
            (false, false) => ENTRIES_IN_BATCH.real / 2,
            (false, true) => ENTRIES_IN_BATCH.real / 16,
        }
    }

    /// Has `work` done for all that `source` gives, perhaps more than once. After a failure it begins no further batch.
    pub async fn work_off<T, S, F>(
        &self,
        source: impl FnOnce(Feed<T>) -> S,
        work: impl Fn(Arc<Self>, Arc<[T]>) -> F,
    ) -> Result<()>
    where
        S: Future<Output = Result<()>>,
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let may_go_in_bulk = rule("long_jobs_go_in_bulk");
        let ((batches, mut given), work) = (mpsc::channel::<Arc<[T]>>(BATCHES_AHEAD.get()), &work);
        let objects = &self.batches.objects.upgrade().expect("it is in use");
        let run = |batch: Arc<[T]>, goes_in_bulk: bool| async move {
            let _turn = if goes_in_bulk { self.batches.turns.acquire().await.ok() } else { None };
            let began = Instant::now();
            let work = || work(objects.clone(), batch.clone()).boxed();
            if goes_in_bulk { patiently(|| apart(in_bulk(work()))).await } else { work().await }
                .map(|()| began.elapsed())
        };
        let working = async move {
            let (mut window, mut running) = (Window { size: 1.0, fastest: SLOW }, FuturesUnordered::new());
            let (mut outcome, mut goes_in_bulk) = (Ok(()), false);
            loop {
                let has_room = outcome.is_ok() && running.len() < window.size as usize;
                tokio::select! {
                    biased;
                    Some(ended) = running.next() => match ended {
                        Ok(took) if may_go_in_bulk => window.note(took),
                        ended => outcome = outcome.and(Result::map(ended, drop)),
                    },
                    Some(batch) = given.recv(), if has_room => {
                        running.push(run(batch, std::mem::replace(&mut goes_in_bulk, may_go_in_bulk)));
                    }
                    else => return outcome,
                }
            }
        };
        let (worked, given) = join(working, source(Feed { batches, may_go_in_bulk })).await;
        worked.and(given)
    }

    /// The same for each row of a scan that is `wanted`.
    pub(crate) async fn for_each_row<F: Future<Output = Result<()>> + Send>(
        &self,
        scan: Scan<'_>,
        wanted: impl Fn(&Row) -> bool,
        work: impl Fn(Arc<Self>, cobble_model::Key) -> F + Send + Sync + 'static,
    ) -> Result<()> {
        let work = Arc::new(work);
        let work_on_batch = |objects: Arc<Self>, rows: Arc<[Row]>| {
            let work = work.clone();
            async move {
                let outcomes =
                    futures::stream::iter(0..rows.len()).map(|at| work(objects.clone(), rows[at].key.clone()));
                outcomes.buffer_unordered(objects.entries_at_once()).collect::<Vec<_>>().await.into_iter().collect()
            }
        };
        self.work_off(|feed| feed.give_all(scan, wanted), work_on_batch).await
    }
}
