//! A wrapper around the store that spares the lookup of a [swap's promise](super::swap) where there is none. Every vote
//! on an object asks for one, and most partitions never have any.
//!
//! Invariant: a partition counts as free of promises only if a scan has found none, and no commit since the start has
//! had one. A commit is noted before its rows can be read. A lookup finds each promise that was made before the entry that it finds.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{
    Batch, Row, Rows, Scan, Store,
    disk::{DiskFuture, Rest},
};
use cobble_model::{Kind, PartitionId, mutation::rule};
use futures::{FutureExt, future::ready};

use super::rows;

const UNKNOWN: u8 = 0;
const HAS_NONE: u8 = 1;
const MAY_HAVE_SOME: u8 = 2;

pub(super) struct PromiseFilter {
    /// One of the constants above for each partition.
    known: Arc<[AtomicU8]>,
    rows: Arc<dyn Store>,
}

/// The partition whose promise this row is, if it is one.
fn promised_in(row: &Bytes) -> Option<PartitionId> {
    rows::partition_of_head(row).filter(|_| row.get(rows::PREFIX) == Some(&Kind::SWAP_PROMISE.0))
}

impl PromiseFilter {
    pub(super) fn new(rows: Arc<dyn Store>) -> Self {
        Self { known: (0..=u16::MAX).map(|_| AtomicU8::new(UNKNOWN)).collect(), rows }
    }

    fn state_of(&self, row: &Bytes) -> Option<(PartitionId, u8)> {
        promised_in(row).map(|partition| (partition, self.known[usize::from(partition.0)].load(SeqCst)))
    }
}

impl Rows for PromiseFilter {
    fn get(&self, mut keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        let (mut skipped, mut unknown, mut position) = (Vec::new(), None, 0);
        keys.retain_mut(|key| {
            match self.state_of(key) {
                Some((partition, HAS_NONE)) => skipped.push((position, partition, std::mem::take(key))),
                Some((partition, UNKNOWN)) => unknown = Some(partition),
                _ => {}
            }
            position += 1;
            skipped.last().is_none_or(|(last, ..)| *last != position - 1)
        });
        let found = self.rows.get(keys);
        if skipped.is_empty() && unknown.is_none() {
            return found;
        }
        let (known, store) = (self.known.clone(), self.rows.clone());
        Box::pin(async move {
            let mut values = found.await?;
            for (position, partition, key) in skipped {
                // The lookup may have waited while the partition had its first promise, and the entry became late.
                let is_free = known[usize::from(partition.0)].load(SeqCst) == HAS_NONE || !rule("filter_looks_again");
                values.insert(position, if is_free { None } else { store.get(vec![key]).await?.pop().flatten() });
            }
            if let Some(partition) = unknown {
                let any = Box::pin(rows::scan_heads(&*store, partition, &[], &[Kind::SWAP_PROMISE.0], 1)).await;
                let is_free = any.is_ok_and(|any| any.is_empty());
                let state = if is_free { HAS_NONE } else { MAY_HAVE_SOME };
                let _ = known[usize::from(partition.0)].compare_exchange(UNKNOWN, state, SeqCst, SeqCst);
            }
            Ok(values)
        })
    }

    /// A listing looks for promises after it has read its entries.
    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        if matches!(self.state_of(&scan.from), Some((_, HAS_NONE)))
            && scan.until <= rows::prefix_end(&scan.from[..=rows::PREFIX])
        {
            return ready(Ok(Vec::new())).boxed();
        }
        self.rows.scan(scan)
    }

    fn scan_leaping(&self, scan: Scan, leap: cobble_host::disk::Leap) -> DiskFuture<Vec<Row>> {
        self.rows.scan_leaping(scan, leap)
    }

    fn background(&self) -> Arc<dyn Rows> {
        self.rows.background()
    }
}

impl Store for PromiseFilter {
    fn size(&self) -> u64 {
        self.rows.size()
    }

    fn free(&self) -> u64 {
        self.rows.free()
    }

    fn is_failing(&self) -> bool {
        self.rows.is_failing()
    }

    fn is_dead(&self) -> bool {
        self.rows.is_dead()
    }

    fn reclaim(&self) -> DiskFuture<()> {
        self.rows.reclaim()
    }

    fn commit(&self, batch: Batch) -> DiskFuture<()> {
        for partition in batch.rows.iter().filter_map(|(row, _)| promised_in(row)) {
            self.known[usize::from(partition.0)].store(MAY_HAVE_SOME, SeqCst);
        }
        self.rows.commit(batch)
    }

    fn snapshot(&self) -> Arc<dyn Rows> {
        self.rows.snapshot()
    }

    fn get_cached(&self, key: &[u8]) -> Option<Bytes> {
        self.rows.get_cached(key)
    }

    fn preload(&self, mut keys: Vec<Bytes>) -> DiskFuture<()> {
        keys.retain(|key| !matches!(self.state_of(key), Some((_, HAS_NONE))));
        self.rows.preload(keys)
    }

    fn is_slow(&self) -> bool {
        self.rows.is_slow()
    }

    fn wait(&self) -> Duration {
        self.rows.wait()
    }

    fn rest_before_sync(&self, is_pressing: bool) -> Option<Rest> {
        self.rows.rest_before_sync(is_pressing)
    }
}

#[tokio::test(start_paused = true)]
async fn a_promise_is_found_whether_it_was_made_before_the_start_or_since() {
    use cobble_fakes::{Clock, Dice, Disk, Process};
    use cobble_model::Key;

    let row = |partition, kind| rows::head_key(&Key::new(PartitionId(partition), kind, &[b"k"]));
    let head = rows::HEAD.encode(&rows::Head { stamp: Default::default(), head: None, past: Default::default() });
    let put = |row| Batch { rows: vec![(row, Some(head.clone()))], ..Batch::default() };
    let clock = Arc::new(Clock::new(tokio::time::Instant::now()));
    let disk = Disk::new(Dice::new(0)).mount(Process::new(Dice::new(0), clock, tracing::Span::none()));
    disk.commit(put(row(0, Kind::SWAP_PROMISE))).await.unwrap();
    disk.commit(put(row(1, Kind::OBJECT))).await.unwrap();

    let filter = PromiseFilter::new(disk);
    let finds = async |partition| {
        let values = filter.get(vec![row(partition, Kind::SWAP_PROMISE), row(partition, Kind::OBJECT)]).await.unwrap();
        Vec::from_iter(values.iter().map(Option::is_some))
    };
    for _ in 0..2 {
        assert_eq!([finds(0).await, finds(1).await], [[true, false], [false, true]]);
    }
    assert_eq!(filter.known[1].load(SeqCst), HAS_NONE);
    let scan = async |kinds: &[u8]| rows::scan_heads(&filter, PartitionId(1), &[], kinds, 9).await.unwrap().len();
    assert_eq!([scan(&[Kind::SWAP_PROMISE.0]).await, scan(&[]).await], [0, 1]);
    let begun_before = filter.get(vec![row(1, Kind::OBJECT), row(1, Kind::SWAP_PROMISE)]);
    filter.commit(put(row(1, Kind::SWAP_PROMISE))).await.unwrap();
    assert!(begun_before.await.unwrap().iter().all(Option::is_some));
    assert_eq!(finds(1).await, [true, true]);
    assert_eq!(scan(&[Kind::SWAP_PROMISE.0]).await, 1);
}
