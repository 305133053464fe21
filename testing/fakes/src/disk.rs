//! A machine's disks, in memory. A write is kept only once it is synced; at a power cut, any that were under way may
//! or may not have made it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{
    Batch, BlockStore, DiskError, Row, Rows, Scan, Space, Store,
    disk::{DiskFuture, DiskHealth, HUNG_AFTER, LARGE_TABLE},
};
use cobble_model::{BlockHash, PartitionId, ranges::only};
use futures::FutureExt;
use imbl::{OrdMap, OrdSet};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{Dice, Process, arm::Arm, damage::Damage};

const READ_MILLIS: RangeInclusive<u64> = 0..=1;
const SYNC_MILLIS: RangeInclusive<u64> = 1..=8;
const CAPACITY: u64 = 1 << 40;

type RowMap = OrdMap<Bytes, Bytes>;

/// Everything that is synced on one machine. Copies are cheap, and the default is an empty disk.
#[derive(Clone, Default)]
pub struct Image {
    pub rows: RowMap,
    pub blocks: OrdMap<(PartitionId, BlockHash), Bytes>,
    pub damage: Damage,
    rotten: OrdSet<(PartitionId, BlockHash)>,
    /// Of the rows' values, leaving aside any tampering.
    row_bytes: u64,
}

enum Change {
    Rows(Batch),
    Block((PartitionId, BlockHash), Option<Bytes>),
}

/// What a disk tells its [watcher](Disk::watch), once it is synced.
pub enum DiskEvent {
    Row {
        key: Bytes,
        before: Option<Bytes>,
        after: Option<Bytes>,
    },
    /// An intact block was removed.
    Freed(PartitionId, BlockHash),
    Tampered,
}

impl Image {
    pub fn has_intact(&self, partition: PartitionId, hash: BlockHash) -> bool {
        self.blocks.contains_key(&(partition, hash)) && !self.rotten.contains(&(partition, hash))
    }

    fn apply(&mut self, change: Change) -> Vec<DiskEvent> {
        match change {
            Change::Block(name @ (partition, hash), bytes) => {
                let is_freed = bytes.is_none() && self.has_intact(partition, hash);
                self.rotten.remove(&name);
                set(&mut self.blocks, name, bytes);
                Vec::from_iter(is_freed.then_some(DiskEvent::Freed(partition, hash)))
            }
            Change::Rows(batch) => {
                let erased = batch.erase.into_iter().flat_map(|(from, until)| self.rows.range(from..until));
                let rows: Vec<_> = erased.map(|(key, _)| (key.clone(), None)).chain(batch.rows).collect();
                let keys = BTreeSet::from_iter(rows.iter().map(|(key, _)| key.clone()));
                let before: Vec<_> = keys.iter().map(|key| self.rows.get(key).cloned()).collect();
                rows.into_iter().for_each(|(key, value)| self.set_row(key, value));
                let event = |(key, before)| DiskEvent::Row { after: self.rows.get(&key).cloned(), key, before };
                keys.into_iter().zip(before).map(event).collect()
            }
        }
    }

    pub(super) fn set_row(&mut self, key: Bytes, value: Option<Bytes>) {
        self.damage.bad_values.remove(&key);
        let [old, new] = [self.rows.get(&key), value.as_ref()].map(|value| value.map_or(0, Bytes::len) as u64);
        self.row_bytes = (self.row_bytes + new).saturating_sub(old);
        set(&mut self.rows, key, value);
    }
}

fn set<K: Ord + Clone>(map: &mut OrdMap<K, Bytes>, key: K, value: Option<Bytes>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

#[derive(Default)]
struct State {
    image: Image,
    /// Changes under way, by the order in which they began.
    unsynced: BTreeMap<u64, Change>,
    begun: u64,
    /// The last commit, if it failed. It may turn up after a restart.
    refused: Option<Change>,
    slowness: u32,
    read_lag: Duration,
    full: bool,
    was_full: bool,
    /// The disk's size and its reserve, if it is a small one.
    small: Option<(u64, u64)>,
    blocks_unreadable: bool,
    hung_since: Option<Instant>,
    has_had_damage: bool,
    surprises: u64,
    rows_scanned: u64,
    /// If it spins. Each large row that a member asks for is then a seek.
    arm: Option<Arc<Arm>>,
}

impl State {
    fn block_bytes(&self) -> u64 {
        self.image.blocks.values().map(|block| block.len() as u64).sum()
    }

    /// The free bytes, with the reserve and without it.
    fn room(&self) -> (u64, u64) {
        let Some((size, reserve)) = self.small else { return (u64::MAX, u64::MAX) };
        let available = size.saturating_sub(self.image.row_bytes + self.block_bytes());
        (available, available.saturating_sub(reserve))
    }
}

pub struct Disk {
    /// Apart, so that one more read changes neither how long the syncs take nor what a power cut keeps.
    reads: Dice,
    syncs: Dice,
    accidents: Dice,
    state: Mutex<State>,
    hung: watch::Sender<bool>,
    stalled: watch::Sender<bool>,
    watcher: OnceLock<Box<dyn Fn(DiskEvent) + Send + Sync>>,
}

impl Disk {
    pub fn new(dice: Dice) -> Arc<Self> {
        let state = Mutex::new(State { slowness: 1, ..State::default() });
        let [reads, syncs, accidents] = ["reads", "syncs", "accidents"].map(|name| dice.of(name));
        let (hung, stalled) = (watch::Sender::new(false), watch::Sender::new(false));
        Arc::new(Self { reads, syncs, accidents, state, hung, stalled, watcher: OnceLock::new() })
    }

    /// Sets the disk's one watcher, which may look at the disk.
    pub fn watch(&self, watcher: impl Fn(DiskEvent) + Send + Sync + 'static) {
        assert!(self.watcher.set(Box::new(watcher)).is_ok(), "the disk has a watcher already");
    }

    fn report(&self, events: impl IntoIterator<Item = DiskEvent>) {
        self.watcher.get().inspect(|watcher| events.into_iter().for_each(watcher));
    }

    fn sync(&self, change: Change) {
        let events = self.state.lock().image.apply(change);
        self.report(events);
    }

    /// The disk as one process sees it: its [`Store`] and its [`BlockStore`].
    pub fn mount(self: &Arc<Self>, process: Arc<Process>) -> Arc<impl Store + BlockStore + use<>> {
        Arc::new(Mount { view: View { disk: self.clone(), frozen: None }, process })
    }

    /// Makes everything take this many times longer.
    pub fn slow_down(&self, times: u32) {
        self.state.lock().slowness = times;
    }

    /// From now on, members' reads of large rows take turns, and each takes this long.
    pub fn spin(&self, seek: Duration) {
        self.state.lock().arm = Some(Arm::new(Some(seek)));
    }

    /// It spins, and refuses every seek, although it reports no queue. So it is when a queue has only just grown.
    pub fn refuse_seeks(&self) {
        self.state.lock().arm = Some(Arm::new(None));
    }

    pub fn rows_scanned(&self) -> u64 {
        self.state.lock().rows_scanned
    }

    /// Since it began to [spin](Disk::spin).
    pub fn seeks(&self) -> u64 {
        self.state.lock().arm.as_ref().map_or(0, |arm| arm.seeks())
    }

    /// Lookups of rows that begin from now on find the rows as they are this much later. Others overtake them.
    pub fn lag_lookups(&self, lag: Duration) {
        self.state.lock().read_lag = lag;
    }

    /// Nothing finishes until [`Disk::mend`].
    pub fn hang(&self) {
        self.hung.send_replace(true);
        self.state.lock().hung_since.get_or_insert_with(Instant::now);
    }

    /// Reads go on, but no write is synced until [`Disk::mend`].
    pub fn stall_syncs(&self) {
        self.stalled.send_replace(true);
        self.state.lock().hung_since.get_or_insert_with(Instant::now);
    }

    /// Refuses commits and new blocks until [`Disk::mend`].
    pub fn fill(&self) {
        self.state.lock().full = true;
    }

    /// Another program leaves it this many bytes until [`Disk::mend`], and new data stops at a `reserve`.
    pub fn leave_only(&self, available: u64, reserve: u64) {
        let mut state = self.state.lock();
        state.small = Some((state.image.row_bytes + state.block_bytes() + available, reserve));
    }

    pub fn available(&self) -> u64 {
        self.state.lock().room().0
    }

    /// Fails every read of a block, and lists none, until [`Disk::mend`].
    pub fn fail_block_reads(&self) {
        let mut state = self.state.lock();
        (state.blocks_unreadable, state.surprises) = (true, state.surprises + 1);
    }

    /// The same, because the blocks have a disk of their own, which has hung.
    pub fn hang_block_disk(&self) {
        self.fail_block_reads();
        self.state.lock().hung_since.get_or_insert_with(Instant::now);
    }

    /// Puts an empty disk in the place of that of the blocks, while the node runs.
    pub fn swap_block_disk(&self) {
        self.tamper(|image| image.blocks.clear());
        self.state.lock().surprises += 1;
    }

    /// Ends slowness, a hang, a stall, fullness and failing reads.
    pub fn mend(&self) {
        self.hung.send_replace(false);
        self.stalled.send_replace(false);
        let mut state = self.state.lock();
        (state.slowness, state.full, state.small, state.hung_since) = (1, false, None, None);
        state.surprises += u64::from(std::mem::take(&mut state.blocks_unreadable));
    }

    /// When it last lost power.
    pub fn was_full(&self) -> bool {
        self.state.lock().was_full
    }

    pub fn image(&self) -> Image {
        self.state.lock().image.clone()
    }

    /// Changes what is stored behind the node's back.
    pub fn tamper<T>(&self, change: impl FnOnce(&mut Image) -> T) -> T {
        self.report([DiskEvent::Tampered]);
        let state = &mut *self.state.lock();
        let outcome = change(&mut state.image);
        state.has_had_damage |= !state.image.damage.is_empty();
        outcome
    }

    /// Whether any of its rows has ever been made unreadable.
    pub fn has_had_damage(&self) -> bool {
        self.state.lock().has_had_damage
    }

    /// Garbles the end of a block, if it is here and intact. One bit would not do: a zstd frame has some to spare.
    pub fn rot(&self, partition: PartitionId, hash: BlockHash) {
        let image = &mut self.state.lock().image;
        if let Some(block) = image.blocks.get_mut(&(partition, hash))
            && image.rotten.insert((partition, hash)).is_none()
        {
            let mut bytes = block.to_vec();
            let from = self.accidents.within(0..=block.len() - 1).min(block.len().saturating_sub(8));
            bytes[from..].iter_mut().for_each(|byte| *byte = !*byte);
            *block = bytes.into();
        }
    }

    /// Settles by chance what becomes of each change under way.
    pub fn lose_power(&self) {
        let mut state = self.state.lock();
        state.was_full = state.full;
        let unsynced = std::mem::take(&mut state.unsynced).into_values();
        let changes = state.refused.take().into_iter().chain(unsynced);
        drop(state);
        changes.filter(|_| self.accidents.chance(0.5)).for_each(|change| self.sync(change));
    }

    async fn read(&self) {
        self.work(self.reads.millis(READ_MILLIS)).await;
    }

    async fn work(&self, usual_time: Duration) {
        let time = usual_time * self.state.lock().slowness;
        match time {
            Duration::ZERO => tokio::task::yield_now().await,
            _ => sleep(time).await,
        }
        wait_out(&self.hung).await;
    }

    async fn write(self: Arc<Self>, change: Change) -> Result<(), DiskError> {
        let number = {
            let mut state = self.state.lock();
            if matches!(change, Change::Rows(_)) {
                state.refused = None;
            }
            if state.full && !matches!(change, Change::Block(_, None)) {
                if matches!(change, Change::Rows(_)) {
                    state.refused = Some(change);
                }
                return Err(DiskError::Full);
            }
            state.begun += 1;
            let number = state.begun;
            state.unsynced.insert(number, change);
            number
        };
        self.work(self.syncs.millis(SYNC_MILLIS)).await;
        wait_out(&self.stalled).await;
        let change = self.state.lock().unsynced.remove(&number).ok_or_else(power_cut)?;
        self.sync(change);
        Ok(())
    }
}

async fn wait_out(trouble: &watch::Sender<bool>) {
    if *trouble.borrow() {
        drop(trouble.subscribe().wait_for(|lasts| !lasts).await);
    }
}

fn power_cut() -> DiskError {
    DiskError::Io("the power was cut".into())
}

/// The rows as they are now, or as they were at a snapshot.
#[derive(Clone)]
struct View {
    disk: Arc<Disk>,
    frozen: Option<RowMap>,
}

impl View {
    fn rows(&self) -> RowMap {
        self.frozen.clone().unwrap_or_else(|| self.disk.state.lock().image.rows.clone())
    }
}

impl Rows for View {
    /// Each row is read either before the wait or after it, which exposes a reader that needed a snapshot.
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        let (view, lag) = (self.clone(), self.disk.state.lock().read_lag);
        if let Err(error) = keys.iter().try_for_each(|key| self.disk.state.lock().image.damage.check(only(key))) {
            return Box::pin(async move {
                view.disk.read().await;
                Err(error)
            });
        }
        if !lag.is_zero() && !keys.is_empty() {
            return Box::pin(async move {
                sleep(lag).await;
                Ok(keys.iter().map(|key| view.rows().get(key).cloned()).collect())
            });
        }
        let before = self.rows();
        Box::pin(async move {
            view.disk.read().await;
            let after = view.rows();
            Ok(keys
                .iter()
                .map(|key| if view.disk.reads.chance(0.5) { &before } else { &after }.get(key).cloned())
                .collect())
        })
    }

    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        let (disk, rows) = (self.disk.clone(), self.rows());
        Box::pin(async move {
            disk.read().await;
            let (mut found, mut bytes, mut end) = (Vec::new(), 0, scan.until.clone());
            for (key, value) in rows.range(scan.from.clone()..).take_while(|(key, _)| **key < scan.until) {
                found.push((key.clone(), value.clone()));
                bytes += key.len() + value.len();
                if found.len() >= scan.max_rows || bytes >= scan.max_bytes {
                    end = only(key).end;
                    break;
                }
            }
            let mut state = disk.state.lock();
            state.rows_scanned += found.len() as u64;
            state.image.damage.check(scan.from..end).map(|()| found)
        })
    }

    fn background(&self) -> Arc<dyn Rows> {
        Arc::new(self.clone())
    }
}

struct Mount {
    view: View,
    process: Arc<Process>,
}

impl Mount {
    /// As on a real disk, the write goes on even if the caller gives up.
    fn write(&self, change: Change) -> DiskFuture<()> {
        let written = self.process.run(self.view.disk.clone().write(change));
        Box::pin(written.map(|result| result.unwrap_or_else(|| Err(power_cut()))))
    }

    fn read<T>(&self, read: impl FnOnce(&Image) -> T + Send + 'static) -> DiskFuture<T> {
        let disk = self.view.disk.clone();
        Box::pin(async move {
            disk.read().await;
            let state = disk.state.lock();
            if state.blocks_unreadable { Err(DiskError::Io("a bad cable".into())) } else { Ok(read(&state.image)) }
        })
    }
}

impl Rows for Mount {
    fn get(&self, keys: Vec<Bytes>) -> DiskFuture<Vec<Option<Bytes>>> {
        let is_large = keys.iter().any(|key| key[0] == LARGE_TABLE);
        let seek = self.view.disk.state.lock().arm.as_ref().filter(|_| is_large).map(Arm::seek);
        let found = self.view.get(keys);
        let Some(ends) = seek else { return found };
        Box::pin(async move {
            ends.await?;
            found.await
        })
    }

    fn scan(&self, scan: Scan) -> DiskFuture<Vec<Row>> {
        self.view.scan(scan)
    }

    fn background(&self) -> Arc<dyn Rows> {
        self.view.background()
    }
}

impl Store for Mount {
    fn size(&self) -> u64 {
        self.view.disk.state.lock().image.row_bytes
    }

    fn free(&self) -> u64 {
        self.view.disk.state.lock().room().1
    }

    fn available(&self) -> u64 {
        self.view.disk.available()
    }

    fn may_have_losses(&self) -> bool {
        self.view.rows().get_min().is_some_and(|(key, _)| key[0] == cobble_host::disk::LOST_TABLE)
    }

    fn is_failing(&self) -> bool {
        let (disk, state) = (&self.view.disk, self.view.disk.state.lock());
        // A real store probes its disk, so it finds a hang even while it has nothing to save.
        let is_noticed = !state.unsynced.is_empty() || state.hung_since.is_some_and(|it| it.elapsed() > 2 * HUNG_AFTER);
        state.refused.is_some() || (is_noticed && (*disk.hung.borrow() || *disk.stalled.borrow()))
    }

    fn commit(&self, batch: Batch) -> DiskFuture<()> {
        self.write(Change::Rows(batch))
    }

    fn snapshot(&self) -> Arc<dyn Rows> {
        Arc::new(View { disk: self.view.disk.clone(), frozen: Some(self.view.rows()) })
    }

    fn get_cached(&self, key: &[u8]) -> Option<Bytes> {
        self.view.disk.state.lock().image.damage.check(only(key)).ok()?;
        self.view.rows().get(key).cloned().filter(|_| self.wait().is_zero())
    }

    fn wait(&self) -> Duration {
        self.view.disk.state.lock().arm.as_ref().map_or(Duration::ZERO, |arm| arm.wait())
    }
}

impl BlockStore for Mount {
    fn put(&self, partition: PartitionId, hash: BlockHash, bytes: Bytes) -> DiskFuture<()> {
        self.write(Change::Block((partition, hash), Some(bytes)))
    }

    fn get(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<Option<Bytes>> {
        self.read(move |image| image.blocks.get(&(partition, hash)).cloned())
    }

    fn has(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<bool> {
        self.read(move |image| image.blocks.contains_key(&(partition, hash)))
    }

    fn remove(&self, partition: PartitionId, hash: BlockHash) -> DiskFuture<()> {
        self.write(Change::Block((partition, hash), None))
    }

    fn list(&self, partition: PartitionId) -> DiskFuture<Vec<BlockHash>> {
        let all = (partition, BlockHash([0; 32]))..=(partition, BlockHash([u8::MAX; 32]));
        let listed = self.read(move |image| image.blocks.range(all).map(|(&(_, hash), _)| hash).collect());
        Box::pin(listed.map(|listed| Ok(listed.unwrap_or_default())))
    }

    fn space(&self) -> Space {
        let state = self.view.disk.state.lock();
        let used = state.block_bytes();
        Space { used, free: if state.full { 0 } else { state.room().1.min(CAPACITY - used) } }
    }

    fn health(&self) -> DiskHealth {
        let state = self.view.disk.state.lock();
        let has_hung = state.hung_since.is_some_and(|since| since.elapsed() > HUNG_AFTER);
        let has_failed = has_hung || state.blocks_unreadable;
        DiskHealth { working: (!has_failed).into(), failed: has_failed.into(), hung: has_hung.into(), crawls: false }
    }

    fn surprises(&self) -> u64 {
        self.view.disk.state.lock().surprises
    }
}
