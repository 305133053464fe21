//! The one task that changes a replica.
//!
//! It takes every change that is waiting, reads the entries that they name, runs them in order, and commits them with
//! one sync. Only then does it publish the new [`State`] and tell the callers. Readers see the rows a moment before the
//! state, so a change that removes rows must come in a later `update` than the state that allows it.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{Batch, DiskError, Runtime, Store};
use cobble_model::{
    Entry, Horizon, Key, Kind, Layout, PartitionId, Stamp, Watermarks,
    fast_write::ReplacedStamps,
    mutation::{Limit, rule},
    position::LogPosition,
};
use cobble_peers::{Calendar, Formats, rpc::Refusal};
use futures::future::select;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, timeout_at},
};

use super::{
    Acceptance, Replica, Schema, calendar,
    displaced::Leaving,
    index, invariants,
    jobs::Receiver,
    losses,
    merkle::{MerkleTrees, TreeChange},
    range::remembered::RememberedRuns,
    rows::{self, Head, Keyspace},
    state::{BATCHES, BATCHES_ROW, DISK, DISK_ROW, DiskState, PARTITION, PartitionState, State},
    tallies::{self, Tallies},
};

/// Changes that share one sync.
const MAX_BATCH: Limit = Limit::new(512, 6);

/// Whether a member is waiting for this very sync. Of a write's three syncs, that is only the second to end. The others
/// wait until the disk has to sync anyway, which saves its seeks and leaves it idle for the sync that matters.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncPriority {
    Now,
    Soon,
    /// A [`Self::Now`] that has come a long way. The replica decides that, so it is never sent.
    #[serde(skip)]
    Pressing,
}

impl SyncPriority {
    /// How long the change may wait for others to share its sync: less than the 20 ms after which a caller takes its
    /// packet for lost.
    pub(crate) const fn leeway(self) -> Duration {
        match self {
            Self::Now | Self::Pressing => Duration::ZERO,
            Self::Soon => Duration::from_millis(12),
        }
    }
}

/// For whoever keeps something that depends on the entries. It is called on the writer's task, and must be quick.
pub trait Observer: Send + Sync {
    fn watches(&self, key: &Key) -> bool;

    /// The replica has synced this watched entry, whoever sent it, and reads now find it. `None` if it was purged.
    fn entry_changed(&self, key: &Key, entry: Option<&Entry>);

    /// A live entry is about to give way to one of another upload. It is only a hint, since the sync may yet fail.
    fn version_replaced(&self, _key: &Key, _stamp: Stamp, _head: &[u8]) {}

    /// The replica has pulled back what it had forgotten of a partition, and is about to count there again.
    fn partition_refilled(&self, partition: PartitionId);

    /// The partition has lost a replica, and this one now has the entries that were acknowledged until then.
    fn partition_taken_over(&self, _: PartitionId) {}
}

type Finish = Box<dyn FnOnce(Result<(), DiskError>) + Send>;
type QueuedChange = Box<dyn FnOnce(Result<&mut Txn, DiskError>) -> Finish + Send>;

pub(super) struct Job {
    keys: Vec<Key>,
    change: QueuedChange,
    priority: SyncPriority,
}

/// The replica as the changes so far in this batch have left it.
pub struct Txn {
    state: Arc<State>,
    heads: BTreeMap<Key, Option<Head>>,
    pub(super) batch: Batch,
    pub(super) schema: Schema,
    pub(super) leaving: Vec<Leaving>,
    /// For [`PartitionState::past_unknown`], which is saved once for the whole batch.
    newest_while_joining: BTreeMap<PartitionId, Stamp>,
    tree_changes: Vec<(PartitionId, TreeChange)>,
    tally_changes: tallies::Changes,
    /// Whether the batch holds anything that this node must not forget, and so advances its log position.
    counts: bool,
    observer: Arc<dyn Observer>,
    watched_changes: Vec<(Key, Option<Entry>)>,
    horizon: Horizon,
    /// Whether the current change has tried to store something beyond that. It was left out, and the change fails.
    has_overreached: bool,
}

impl Txn {
    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn held(&self, key: &Key) -> Option<&Head> {
        self.heads.get(key).expect("a change names the keys that it uses").as_ref()
    }

    /// Keeps `entry` if it wins over what is held. The caller has checked the watermarks.
    pub fn merge(&mut self, key: &Key, entry: &Entry) {
        if entry.replaces(self.held(key).map(|held| held.stamp)) || self.is_restored_by(key, entry) {
            self.replace(key, Some(entry));
        }
    }

    pub(crate) fn replace(&mut self, key: &Key, entry: Option<&Entry>) {
        invariants::check_entry(self.held(key).map(|held| held.stamp), entry.map(|entry| entry.stamp));
        if let (Some(Head { stamp, head: Some(head), .. }), Some(new)) = (self.held(key), entry)
            && stamp.upload() != new.stamp.upload()
        {
            self.observer.version_replaced(key, *stamp, head);
        }
        self.replace_held(key, entry, !self.has_lost_body(key));
    }

    /// Every change to an entry passes here.
    pub(crate) fn replace_held(&mut self, key: &Key, entry: Option<&Entry>, is_in_tree: bool) {
        // A deleted bucket's seal is the greatest there is.
        let new = entry.filter(|entry| key.kind() != Kind::SEAL && entry.replaces(self.held(key).map(|it| it.stamp)));
        if new.is_some_and(|entry| !self.horizon.admits(entry.stamp.time)) {
            self.has_overreached = true;
            return;
        }
        if let Some((old, item)) = self.held(key).map(|old| (old.stamp, index::item(key, old.stamp, old.head.as_ref())))
        {
            self.set_row(index::item_key(key.partition, item), None);
            if self.has_lost_body(key) {
                self.change_partition(key.partition, |state| _ = state.damage.lost_bodies.remove(&key.name));
            }
            if is_in_tree {
                self.tree_changes.push((key.partition, TreeChange::Remove(item)));
            }
            self.set_row(rows::version_key(key, old), None);
        }
        if let Some(entry) = entry {
            let item = index::item(key, entry.stamp, entry.head());
            let (item_key, item_value) = index::item_row(key, item);
            self.set_row(item_key, Some(item_value));
            self.tree_changes.push((key.partition, TreeChange::Insert(item)));
            self.set_row(rows::version_key(key, entry.stamp), Some(rows::CONTENT.encode(&entry.content)));
        }
        let is_expiry_marker = entry.is_some_and(|entry| key.kind().is_expiry_marker(entry.version()));
        if is_expiry_marker != self.held(key).is_some_and(|old| key.kind().is_expiry_marker(old.version())) {
            self.set_row(rows::expiry_marker_key(key.partition, &key.name), is_expiry_marker.then(Bytes::new));
        }
        let is_mirror = || self.state.standing(key.partition) == super::Standing::Outside;
        let has_joined = self.state.has_joined(key.partition) && !self.state.hides(key) && !is_mirror();
        let is_in_doubt = self.state.partition(key.partition).past_unknown != Stamp::default();
        let head = entry.map(|entry| Head {
            stamp: entry.stamp,
            head: entry.head().cloned(),
            past: match self.held(key) {
                Some(old) if has_joined && old.stamp == entry.stamp => old.past.clone(),
                Some(old) if has_joined => old.past.after(old.stamp, entry.stamp),
                None if has_joined && is_in_doubt => ReplacedStamps::of_absent_key(),
                _ => ReplacedStamps::default(),
            },
        });
        entry.into_iter().for_each(|entry| self.note_what_leaves(key, entry));
        self.set_head(key, head, has_joined);
        match self.observer.watches(key) {
            true if rule("observer_hears_after_the_sync") => self.watched_changes.push((key.clone(), entry.cloned())),
            true => self.observer.entry_changed(key, entry),
            false => {}
        }
    }

    pub(super) fn set_head(&mut self, key: &Key, head: Option<Head>, knows_past: bool) {
        if let Some(head) = head.as_ref().filter(|_| !knows_past) {
            let newest = self.newest_while_joining.entry(key.partition).or_default();
            *newest = head.stamp.max(*newest);
        }
        self.set_row(rows::head_key(key), head.as_ref().map(|head| rows::HEAD.encode(head)));
        self.tally_changes.replace(key, self.heads.get(key).and_then(Option::as_ref), head.as_ref());
        self.heads.insert(key.clone(), head);
    }

    pub(crate) fn adopt_layout(&mut self, layout: Arc<Layout>) {
        if layout.epoch > self.state.epoch() {
            self.set_row(Keyspace::Layout.key(&[]), Some(rows::LAYOUT.encode(&layout)));
            let id = self.state.id;
            for partition in self.state.outdated_incarnations(&layout) {
                self.change_partition(partition, |state| state.incarnations.clear());
            }
            for partition in self.state.outdated_acceptances(&layout) {
                self.change_acceptance(partition, Acceptance::stop_forcing);
            }
            let redirected = self.state.redirected_moves(&layout);
            for partition in self.state.needless_joins(&layout) {
                self.change_partition(partition, |state| state.joining = false);
            }
            // What it has pulled may become the last copy, so it does not enter anew.
            for (partition, since, counts) in redirected {
                self.change_partition(partition, |state| {
                    state.entered = since;
                    if !counts {
                        state.begin_joining(id);
                    }
                });
            }
            for partition in self.state.unearned_partitions(&layout) {
                self.change_partition(partition, |state| state.begin_joining(id));
            }
            Arc::make_mut(&mut self.state).set_layout(layout);
        }
    }

    /// Removes all entries of a partition in which this replica does not count.
    pub fn erase_entries(&mut self, partition: PartitionId) {
        let tables = rows::ENTRY_TABLES.into_iter().chain([Keyspace::Displaced]);
        let starts: Vec<_> = tables.map(|table| table.key(&[&partition.0.to_be_bytes()])).collect();
        self.leaving.retain(|it| it.archived.partition != partition);
        self.batch.rows.retain(|(key, _)| !starts.iter().any(|start| key.starts_with(start)));
        self.batch.erase.extend(starts.iter().map(|start| (start.clone(), rows::prefix_end(start))));
        self.heads.iter_mut().filter(|(key, _)| key.partition == partition).for_each(|(_, head)| *head = None);
        self.tree_changes.push((partition, TreeChange::Erase));
        self.tally_changes.erase(partition);
        self.change_partition(partition, |state| state.damage = Default::default());
        self.counts = true;
    }

    pub fn change_partition(&mut self, partition: PartitionId, change: impl FnOnce(&mut PartitionState)) {
        let mut state = self.state.partition(partition).clone();
        change(&mut state);
        let highest = |it: Watermarks| it.announced.max(it.closed).max(it.resolved).max(it.cleared).time;
        let (before, after) = (highest(self.state.partition(partition).watermarks), highest(state.watermarks));
        if after > before && !self.horizon.admits(after) {
            self.has_overreached = true;
            return;
        }
        invariants::check_partition(self.state.partition(partition), &state);
        // A head that resync restores was counted before it was lost.
        if state.damage.damaged_ranges != self.state.partition(partition).damage.damaged_ranges {
            self.tally_changes.erase(partition);
        }
        if state != *self.state.partition(partition) {
            let state = Arc::new(state);
            self.set_row(
                Keyspace::Partitions.key(&[&partition.0.to_be_bytes()]),
                Some(PARTITION.encode(&(partition, state.clone()))),
            );
            Arc::make_mut(&mut self.state).partitions.insert(partition, state);
        }
    }

    pub fn change_acceptance(&mut self, partition: PartitionId, change: impl FnOnce(&mut Acceptance)) {
        let before = self.state.acceptance(partition).cloned().unwrap_or_default();
        let mut after = before.clone();
        change(&mut after);
        if after != before {
            let (key, value) = after.row(partition);
            self.set_row(key, value);
            let all = Arc::make_mut(&mut Arc::make_mut(&mut self.state).acceptances);
            _ = if after == Acceptance::default() {
                all.remove(&partition)
            } else {
                all.insert(partition, after.into())
            };
        }
    }

    pub(crate) fn change_disk(&mut self, change: impl FnOnce(&mut DiskState)) {
        change(&mut Arc::make_mut(&mut self.state).disk);
        self.set_row(Keyspace::Disk.key(&[DISK_ROW]), Some(DISK.encode(&self.state.disk)));
    }

    pub(crate) fn confirm(&mut self) {
        Arc::make_mut(&mut self.state).confirmed = true;
    }

    /// For rows that are not entries.
    pub fn set_row(&mut self, key: Bytes, value: Option<Bytes>) {
        self.batch.rows.push((key, value));
        self.counts = true;
    }

    /// Writes a row that no vote rests on, such as another node's log position. If that advanced this node's own, two idle
    /// nodes would never rest.
    pub fn note(&mut self, key: Bytes, value: Bytes) {
        self.batch.rows.push((key, Some(value)));
    }

    /// Ends the join tokens that this node has made. A disk that may be old may not know that they are used up.
    pub(crate) fn erase_invitations(&mut self) {
        let start = Keyspace::Invitations.key(&[]);
        self.batch.erase.push((start.clone(), rows::prefix_end(&start)));
    }

    /// Has this batch committed even if it is empty, and with it the [`FormatNote`](cobble_peers::FormatNote).
    pub fn force_commit(&mut self) {
        self.counts = true;
    }
}

impl Replica {
    /// Runs `change`, which may use the entries of `keys`, and resolves once what it saw and did is synced.
    pub async fn update<R: Send + 'static>(
        &self,
        keys: Vec<Key>,
        change: impl FnOnce(&mut Txn) -> R + Send + 'static,
    ) -> Result<R, Refusal> {
        self.update_with(SyncPriority::Now, keys, change).await
    }

    /// Refuses a change that names a key in a damaged range.
    pub(crate) async fn update_with<R: Send + 'static>(
        &self,
        priority: SyncPriority,
        keys: Vec<Key>,
        change: impl FnOnce(&mut Txn) -> R + Send + 'static,
    ) -> Result<R, Refusal> {
        let used = keys.clone();
        let guarded = move |txn: &mut Txn| (!used.iter().any(|key| txn.state.hides(key))).then(|| change(txn));
        self.update_unguarded(priority, keys, guarded).await?.ok_or(Refusal::Damaged)
    }

    /// As [`Self::update`], but it may touch damaged ranges. Only for resync.
    pub(crate) async fn update_unguarded<R: Send + 'static>(
        &self,
        priority: SyncPriority,
        keys: Vec<Key>,
        change: impl FnOnce(&mut Txn) -> R + Send + 'static,
    ) -> Result<R, Refusal> {
        // The writer must not keep every other change waiting while it reads these.
        self.unguarded.preload(keys.iter().map(rows::head_key).collect()).await?;
        let (tell, told) = oneshot::channel();
        let change: QueuedChange = Box::new(move |txn| {
            let outcome = txn.map(|txn| (change(txn), std::mem::take(&mut txn.has_overreached)));
            Box::new(move |committed| drop(tell.send(committed.and(outcome))))
        });
        self.jobs.send(Job { keys, change, priority });
        match told.await.map_err(|_| Refusal::Busy)?? {
            (outcome, false) => Ok(outcome),
            (_, true) => Err(Refusal::Denied("a stamp lies centuries ahead, so some node must have forged it".into())),
        }
    }
}

pub(super) struct Writer {
    pub store: Arc<dyn Store>,
    pub merkle_trees: Arc<MerkleTrees>,
    pub tallies: Arc<Tallies>,
    pub runs: Arc<RememberedRuns>,
    pub state: watch::Sender<Arc<State>>,
    pub position: Arc<Mutex<LogPosition>>,
    /// The id of this start, until a batch has recorded it.
    pub start: Option<u32>,
    pub observer: Arc<dyn Observer>,
    pub schema: Schema,
    pub formats: Arc<Formats>,
    pub calendar: Arc<Calendar>,
    pub runtime: Arc<dyn Runtime>,
}

impl Writer {
    pub(super) async fn run(mut self, mut queue: Receiver<Job>) {
        let mut jobs = Vec::new();
        while queue.recv_many(&mut jobs, MAX_BATCH.get()).await > 0 {
            wait_for_company(&mut queue, &mut jobs, &*self.store).await;
            let state = self.state.borrow().clone();
            let mut txn = Txn {
                state,
                heads: BTreeMap::new(),
                batch: Batch::default(),
                schema: self.schema,
                leaving: Vec::new(),
                tree_changes: Vec::new(),
                tally_changes: tallies::Changes::default(),
                newest_while_joining: BTreeMap::new(),
                counts: false,
                observer: self.observer.clone(),
                watched_changes: Vec::new(),
                horizon: Horizon::at(self.runtime.wall_clock()),
                has_overreached: false,
            };
            let keys: Vec<Key> = jobs.iter_mut().flat_map(|job| std::mem::take(&mut job.keys)).collect();
            let read = rows::heads(&*self.store, &keys).await;
            let read = read.map(|heads| txn.heads.extend(keys.into_iter().zip(heads)));
            let mut finishes: Vec<Finish> =
                jobs.drain(..).map(|job| (job.change)(read.clone().map(|()| &mut txn))).collect();

            if !rule("sync_before_reply") {
                finishes.drain(..).for_each(|finish| finish(Ok(())));
            }
            let committed = self.commit(txn).await;
            finishes.into_iter().for_each(|finish| finish(committed.clone()));
        }
    }

    async fn commit(&mut self, mut txn: Txn) -> Result<(), DiskError> {
        txn.keep_displaced(&*self.store).await?;
        for (partition, newest) in std::mem::take(&mut txn.newest_while_joining) {
            txn.change_partition(partition, |state| state.past_unknown = state.past_unknown.max(newest));
        }
        let date = self.calendar.unsaved(calendar::LAG_WHEN_BUSY);
        let date = date.filter(|_| !txn.batch.rows.is_empty()).inspect(|&note| calendar::add(&mut txn, note));
        let batches = self.position.lock().batches + u64::from(txn.counts);
        // The store says which format it has no later than it holds a row in that format.
        let saved = *self.formats.saved.lock();
        let note = saved.filter(|_| !rule("format_is_saved_with_its_first_row")).unwrap_or(self.formats.note());
        let is_noted = txn.counts || (saved != Some(note) && !txn.batch.rows.is_empty());
        if is_noted {
            txn.note(Keyspace::Disk.key(&[BATCHES_ROW]), BATCHES.encode(&(note, batches)));
        }
        if let Some(id) = self.start.filter(|_| txn.counts) {
            txn.change_disk(|disk| disk.history.start(id, batches));
        }
        invariants::check_state(&self.state.borrow(), &txn.state);
        losses::add_copies(&mut txn.batch);
        let _gate = self.merkle_trees.gate.lock().await;
        if !(txn.batch.rows.is_empty() && txn.batch.erase.is_empty()) {
            self.runs.forget_what_changes(&txn.batch);
            self.store.commit(txn.batch).await?;
        }
        *self.formats.saved.lock() = if is_noted { Some(note) } else { saved };
        date.into_iter().for_each(|note| self.calendar.mark_saved(note));
        self.start = self.start.filter(|_| !txn.counts);
        self.merkle_trees.follow(txn.tree_changes);
        self.tallies.follow(txn.tally_changes);
        txn.watched_changes.iter().for_each(|(key, entry)| self.observer.entry_changed(key, entry.as_ref()));
        let position = txn.state.disk.history.position(batches);
        if !Arc::ptr_eq(&txn.state, &self.state.borrow()) {
            self.state.send_replace(txn.state);
        }
        *self.position.lock() = position;
        Ok(())
    }
}

/// Adds to `jobs` for as long as the disk asks to rest, and then until one is urgent or the first has waited long
/// enough.
async fn wait_for_company(queue: &mut Receiver<Job>, jobs: &mut Vec<Job>, store: &dyn Store) {
    let began = Instant::now();
    let is_pressing = |jobs: &[Job]| jobs.iter().any(|job| job.priority == SyncPriority::Pressing);
    for pressing in [false, true] {
        if is_pressing(jobs) == pressing
            && let Some(rest) = store.rest_before_sync(pressing)
        {
            let fill = async {
                while jobs.len() < MAX_BATCH.get()
                    && is_pressing(jobs) == pressing
                    && queue.recv_many(jobs, MAX_BATCH.get() - jobs.len()).await > 0
                {}
            };
            select(rest, pin!(fill)).await;
        }
    }
    while jobs.len() < MAX_BATCH.get() {
        let leeway = jobs.iter().map(|job| job.priority.leeway()).min().unwrap_or_default();
        let room = MAX_BATCH.get() - jobs.len();
        if leeway.is_zero() || !matches!(timeout_at(began + leeway, queue.recv_many(jobs, room)).await, Ok(1..)) {
            break;
        }
    }
}
