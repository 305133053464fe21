//! Where this node's blocks may differ from its references.
//!
//! Invariant: the backlog itself is that difference, on disk. This is only a note for each partition of when to look
//! at it, and two short lists that spare most of the looking. What does not fit in them is found by an audit.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use cobble_model::{
    BlockRef, Entry, Epoch, Key, Kind, NodeId, PartitionId,
    mutation::{Limit, rule},
    reference::Reference,
};
use cobble_table::replica::Observer;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::Instant};

use super::doubt::{Counted, Doubt, Loss};
use crate::Blocks;

/// In microseconds. A reference may arrive by repair this long before its block arrives from the gateway.
pub(crate) const ON_ITS_WAY: u64 = 10_000_000;
/// References whose blocks are yet to be looked for, and third copies yet to be fetched: 400 and 100 kB.
const MAX_EXPECTED: Limit = Limit::new(8192, 3);
const MAX_HINTED: Limit = Limit::new(1024, 2);
/// With more third copies than this to fetch, a node asks gateways to choose others.
const BEHIND: usize = 32;
/// The rate of resyncing is measured over stretches of about this long.
const RATE_WINDOW: Duration = Duration::from_secs(30);
/// A shorter one shows only the burst with which repair begins.
const SHORTEST_STRETCH: Duration = Duration::from_secs(5);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// This node's blocks, as status shows them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlockBacklog {
    /// Blocks that this node should hold and does not.
    pub missing: u64,
    pub missing_bytes: u64,
    /// Those of them that are only the third copies of uploads just made, and that this node keeps up with.
    pub arriving: u64,
    /// About how many of those have at most one copy that can be reached.
    pub endangered: u64,
    /// At the recent rate, once it is known what is missing, and something was fetched lately.
    pub time_left: Option<Duration>,
    /// Blocks since the node started: fetched from other replicas, deleted as unneeded, and found damaged.
    pub resynced: u64,
    pub freed: u64,
    pub damaged: u64,
    /// Whether any was found damaged within a day.
    pub is_damage_recent: bool,
    /// Blocks that the scrub has read since then, and references that were checked against their objects.
    pub scrubbed: u64,
    pub references_checked: u64,
}

impl BlockBacklog {
    /// Leaves out the third copies that are always on their way under any load.
    pub fn overdue(&self) -> u64 {
        self.missing - self.arriving
    }
}

/// What the last audit of a partition found, and when the next is due.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct AuditState {
    pub due: Option<Instant>,
    /// Since when every audit has found something missing.
    short_since: Option<Instant>,
    pub missing: u64,
    pub missing_bytes: u64,
    pub endangered: u64,
    /// The old blocks that a stand-in does without. They are not among the missing ones.
    pub deferred: u64,
    /// How many of the missing blocks, and of their bytes, cannot be had and belong to no object. Nobody is told.
    pub unwanted: (u64, u64),
    /// The missing blocks that no holder can read, and some of the objects that they belong to.
    pub unreadable: u64,
    pub lost_objects: Vec<Key>,
    /// Three nodes had each of the missing blocks that the last audit named.
    pub has_three_copies: bool,
    /// All that it named were lost.
    pub found_only_lost: bool,
    /// Blocks may have gone missing since the last audit.
    pub is_unchecked: bool,
    pub doubt: Doubt,
    /// The partition's [mark](crate::resync::marks) is open, so blocks may be missing that no reference names yet.
    pub has_open_mark: bool,
    /// The placement under which this replica was found to lack nothing that any holder could give it.
    pub complete_since: Option<Epoch>,
}

impl AuditState {
    fn missed(&self) -> u64 {
        self.missing.saturating_sub(self.unwanted.0)
    }

    /// Whether a node's return calls for another audit.
    pub(crate) fn waits_for_holders(&self) -> bool {
        self.missing > 0 || self.doubt.counted().is_some_and(Counted::is_partial)
    }

    /// Any block may be missing, and may have had its second copy here or on a node that has left.
    pub(crate) fn doubt_all(&mut self, loss: Loss) {
        self.is_unchecked = true;
        self.doubt.raise(loss);
    }

    /// An audit has ended. Whatever happened while it ran has made another one due.
    pub(crate) fn note_checked(&mut self) {
        self.is_unchecked &= self.due.is_some_and(|due| due <= Instant::now());
    }

    pub(crate) fn audit_by(&mut self, when: Instant) {
        self.due = Some(self.due.map_or(when, |due| due.min(when)));
    }
}

#[derive(Default)]
struct Notes {
    ledgers: BTreeMap<PartitionId, AuditState>,
    /// Until any of them changes. It is asked for many times a second, and they seldom do.
    outlook: Option<Outlook>,
    /// By the time of the reference's stamp.
    expected: BTreeSet<(u64, BlockRef)>,
    hinted: VecDeque<(BlockRef, Vec<NodeId>)>,
    /// Blocks that are hinted or being fetched, so that nothing fetches one twice, and since when they have been missing.
    claimed: BTreeMap<BlockRef, Instant>,
    totals: BlockBacklog,
    last_damage: Option<Instant>,
    /// When the present stretch of resyncing began, the bytes fetched in it, and when the last of them came.
    stretch: Option<(Instant, u64, Instant)>,
    /// Whether a partition had yet to be joined when the audit states were last brought up to date.
    was_joining: bool,
    /// The disks' [surprises](cobble_host::BlockStore::surprises) by then.
    surprises: Option<u64>,
    /// For the partitions that have not been found whole since the start: when they last were. It is only for reports.
    inherited: BTreeMap<PartitionId, Instant>,
}

/// What the ledgers say together.
#[derive(Clone, Copy)]
struct Outlook {
    first_due: Option<Instant>,
    waits_for_holders: bool,
}

impl Notes {
    fn ledgers_mut(&mut self) -> &mut BTreeMap<PartitionId, AuditState> {
        self.outlook = None;
        &mut self.ledgers
    }

    fn outlook(&mut self) -> Outlook {
        *self.outlook.get_or_insert_with(|| Outlook {
            first_due: self.ledgers.values().filter_map(|ledger| ledger.due).min(),
            waits_for_holders: self.ledgers.values().any(AuditState::waits_for_holders),
        })
    }

    /// The claimed blocks that no audit has counted as missing.
    fn unaudited(&self) -> impl Iterator<Item = (&BlockRef, &Instant)> {
        self.claimed.iter().filter(|(block, _)| self.ledgers.get(&block.partition).is_none_or(|it| it.missing == 0))
    }

    /// Since when the block has been missing, or `None` if it is claimed already.
    fn claim(&mut self, block: BlockRef) -> Option<Instant> {
        let since = self.ledgers.get(&block.partition).and_then(|it| it.short_since).unwrap_or_else(Instant::now);
        (!self.claimed.contains_key(&block)).then(|| *self.claimed.entry(block).or_insert(since))
    }
}

pub struct Backlog {
    notes: Mutex<Notes>,
    owing: Notify,
    /// How long a released block is kept for those who are still reading it.
    pub(crate) keep_released: Duration,
    pub(crate) replaced: super::replaced::Replaced,
}

/// The sole right to fetch a block.
pub(crate) struct Fetching<'a> {
    backlog: &'a Backlog,
    pub block: BlockRef,
    /// Since when it has been missing, at most.
    pub since: Instant,
}

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        self.backlog.notes.lock().claimed.remove(&self.block);
    }
}

impl Observer for Backlog {
    fn watches(&self, key: &Key) -> bool {
        matches!(key.kind(), Kind::REFERENCE | Kind::LOSS)
    }

    fn version_replaced(&self, key: &Key, stamp: cobble_model::Stamp, head: &[u8]) {
        self.replaced.note(key, stamp, head);
    }

    fn entry_changed(&self, key: &Key, entry: Option<&Entry>) {
        if key.kind() == Kind::LOSS {
            if *key == Key::loss_mark(key.partition) {
                self.ledger(key.partition, |ledger| ledger.doubt_all(Loss::Own));
            }
            return self.audit_soon(key.partition);
        }
        let live =
            entry.and_then(|entry| Some((Reference::block_of(key, &entry.content.as_ref()?.head)?, entry.stamp)));
        match live {
            Some((block, stamp)) => self.expect(block, stamp.time),
            None => self.ledger(key.partition, |ledger| ledger.audit_by(Instant::now() + self.keep_released)),
        }
    }

    /// Notes that a partition was refilled. Call it before the replica votes again, so that there is no moment in which
    /// it seems to have every block.
    fn partition_refilled(&self, partition: PartitionId) {
        self.doubt(partition, Loss::Own);
    }

    fn partition_taken_over(&self, partition: PartitionId) {
        self.doubt(partition, Loss::Known);
    }
}

impl Backlog {
    pub fn new(keep_released: Duration) -> Self {
        Self { notes: Mutex::default(), owing: Notify::new(), keep_released, replaced: Default::default() }
    }

    /// Calls for a count at once.
    pub(crate) fn doubt(&self, partition: PartitionId, loss: Loss) {
        self.ledger(partition, |ledger| {
            ledger.doubt_all(loss);
            ledger.audit_by(Instant::now());
        });
    }

    /// Notes that this node may have been meant to hold the block since `time`.
    pub(super) fn expect(&self, block: BlockRef, time: u64) {
        let mut notes = self.notes.lock();
        if notes.expected.len() < MAX_EXPECTED.get() {
            notes.expected.insert((time, block));
        } else {
            notes.ledgers_mut().entry(block.partition).or_default().audit_by(Instant::now());
        }
    }

    /// The expected blocks that should have arrived by `now`, or whose time is too wrong to wait for.
    pub(crate) fn take_overdue(&self, now: u64) -> Vec<BlockRef> {
        let mut notes = self.notes.lock();
        let overdue = notes.expected.extract_if(.., |(time, _)| time.abs_diff(now) >= ON_ITS_WAY);
        overdue.map(|(_, block)| block).collect()
    }

    pub(crate) fn hint(&self, block: BlockRef, sources: Vec<NodeId>) {
        let mut notes = self.notes.lock();
        if notes.hinted.len() < MAX_HINTED.get() && notes.claim(block).is_some() {
            notes.hinted.push_back((block, sources));
            self.owing.notify_one();
        }
    }

    /// The oldest hinted third copy, and the nodes that hold the block.
    pub(crate) async fn next_hinted(&self) -> (Fetching<'_>, Vec<NodeId>) {
        loop {
            let next = self.notes.lock().hinted.pop_front();
            match next {
                Some((block, sources)) => {
                    let since = self.notes.lock().claimed.get(&block).copied().unwrap_or_else(Instant::now);
                    return (Fetching { backlog: self, block, since }, sources);
                }
                None => self.owing.notified().await,
            }
        }
    }

    pub(crate) fn begin_fetch(&self, block: BlockRef) -> Option<Fetching<'_>> {
        let since = self.notes.lock().claim(block)?;
        Some(Fetching { backlog: self, block, since })
    }

    pub(super) fn is_behind(&self) -> bool {
        self.notes.lock().hinted.len() > BEHIND
    }

    pub(crate) fn ledger<R>(&self, partition: PartitionId, change: impl FnOnce(&mut AuditState) -> R) -> R {
        let mut notes = self.notes.lock();
        let ledgers = notes.ledgers_mut();
        let ledger = ledgers.entry(partition).or_default();
        let result = change(ledger);
        ledger.short_since = (ledger.missed() > 0).then(|| ledger.short_since.unwrap_or_else(Instant::now));
        if *ledger == AuditState::default() {
            ledgers.remove(&partition);
        }
        result
    }

    /// Call it once the audit states are up to date.
    pub(crate) fn note_looked(&self, is_joining: bool, surprises: u64) {
        let mut notes = self.notes.lock();
        (notes.was_joining, notes.surprises) = (is_joining, Some(surprises));
    }

    pub(crate) fn note_whole(&self, partition: PartitionId) {
        self.notes.lock().inherited.remove(&partition);
    }

    /// For when a partition has been joined, which had a share of the line until now.
    pub(crate) fn forget_rate(&self) {
        self.notes.lock().stretch = None;
    }

    pub(crate) fn audit_soon(&self, partition: PartitionId) {
        self.ledger(partition, |ledger| ledger.audit_by(Instant::now()));
    }

    /// The partitions whose audit is due.
    pub(crate) fn due(&self) -> Vec<(PartitionId, AuditState)> {
        let (mut notes, now) = (self.notes.lock(), Instant::now());
        if notes.outlook().first_due.is_none_or(|due| due > now) {
            return Vec::new();
        }
        let due = notes.ledgers.iter().filter(|(_, ledger)| ledger.due.is_some_and(|due| due <= now));
        due.map(|(&partition, ledger)| (partition, ledger.clone())).collect()
    }

    pub(crate) fn waits_for_holders(&self) -> bool {
        self.notes.lock().outlook().waits_for_holders
    }

    pub(super) fn found_damage(&self, partition: PartitionId) {
        self.count(|totals| totals.damaged += 1);
        self.notes.lock().last_damage = Some(Instant::now());
        self.ledger(partition, |ledger| ledger.complete_since = None);
        self.doubt(partition, Loss::Known);
    }

    pub(crate) fn count(&self, change: impl FnOnce(&mut BlockBacklog)) {
        change(&mut self.notes.lock().totals);
    }

    pub(crate) fn fetched(&self, block: BlockRef, began: Instant) {
        let (mut notes, now) = (self.notes.lock(), Instant::now());
        let (since, bytes) = match notes.stretch.filter(|(_, _, last)| now - *last < RATE_WINDOW) {
            Some((since, bytes, _)) if now - since > RATE_WINDOW => (since + (now - since) / 2, bytes / 2),
            Some((since, bytes, _)) => (since, bytes),
            None => (began, 0),
        };
        notes.stretch = Some((since, bytes + u64::from(block.len), now));
        notes.totals.resynced += 1;
    }
}

impl Blocks {
    pub fn block_backlog(&self) -> BlockBacklog {
        let notes = self.backlog.notes.lock();
        let mut backlog = notes.totals.clone();
        backlog.is_damage_recent = notes.last_damage.is_some_and(|when| when.elapsed() < DAY);
        for ledger in notes.ledgers.values() {
            backlog.missing += ledger.missed();
            backlog.missing_bytes += ledger.missing_bytes.saturating_sub(ledger.unwanted.1);
            backlog.endangered += ledger.endangered.min(ledger.missed());
        }
        for (block, _) in notes.unaudited() {
            backlog.missing += 1;
            backlog.arriving += u64::from(notes.hinted.len() <= BEHIND);
            backlog.missing_bytes += u64::from(block.len);
        }
        let stretch = notes.stretch.filter(|(_, _, last)| backlog.missing > 0 && last.elapsed() < RATE_WINDOW);
        let knows_all = !notes.was_joining && notes.ledgers.values().all(|ledger| !ledger.is_unchecked);
        let stretch = stretch.filter(|(since, ..)| knows_all && since.elapsed() >= SHORTEST_STRETCH);
        backlog.time_left = stretch.and_then(|(since, bytes, _)| {
            Duration::try_from_secs_f64(since.elapsed().as_secs_f64() * backlog.missing_bytes as f64 / bytes as f64)
                .ok()
        });
        backlog
    }

    /// The blocks that wait for their third copy here, and for how long the oldest has, as far as this node
    /// has known. What a move has yet to bring is left out, since it still has its three old copies. Those that a stand-in
    /// does without are counted, but have no age: they wait for no line.
    pub fn late_blocks(&self) -> (u64, Duration) {
        let state = self.table.replica.state();
        let notes = self.backlog.notes.lock();
        let is_moving_in = |partition: PartitionId| {
            let has_fewer = |it: &AuditState| !it.is_unchecked && !it.has_three_copies;
            state.placement(partition).is_some_and(|placement| match placement.old {
                Some(old) => !old.contains(&state.id),
                None => placement.has_leavers() && !notes.ledgers.get(&partition).is_some_and(has_fewer),
            })
        };
        let audited = notes.ledgers.iter().filter_map(|(&partition, it)| {
            Some((partition, it.missed(), notes.inherited.get(&partition).copied().or(it.short_since)?))
        });
        let is_behind = notes.hinted.len() > BEHIND;
        let hinted = notes.unaudited().map(|(block, &since)| (block.partition, u64::from(is_behind), since));
        let late = audited.chain(hinted).filter(|&(partition, blocks, _)| blocks > 0 && !is_moving_in(partition));
        let defers = |partition| state.placement(partition).is_some_and(|it| it.defers_blocks(state.id));
        let deferred = notes.ledgers.iter().filter(|&(&partition, _)| defers(partition)).map(|(_, it)| it.deferred);
        late.fold((deferred.sum(), Duration::ZERO), |(sum, age), (_, blocks, since)| {
            (sum + blocks, age.max(since.elapsed()))
        })
    }

    /// Says that blocks may have been missing `since` before the start.
    pub fn inherit_late_blocks(&self, since: Instant) {
        let (state, notes) = (self.table.replica.state(), &mut *self.backlog.notes.lock());
        let is_unproven = |partition: &PartitionId| {
            notes.surprises.is_none()
                || notes.ledgers.get(partition).is_some_and(|it| it.is_unchecked || it.missed() > 0)
        };
        notes.inherited = state.own_partitions().map(|(it, _)| it).filter(is_unproven).map(|it| (it, since)).collect();
    }

    /// The age that was inherited, while a partition has not been found whole.
    pub fn unproven_blocks_age(&self) -> Duration {
        self.backlog.notes.lock().inherited.values().next().map(Instant::elapsed).unwrap_or_default()
    }

    /// See [`cobble_model::safety::Problems::lacking`].
    pub fn lacking_blocks(&self) -> BTreeMap<PartitionId, Vec<NodeId>> {
        let state = self.table.replica.state();
        let (surprises, notes) = (self.disk.surprises(), self.backlog.notes.lock());
        // The audit states hear of a change of disks only between two rounds of resyncing.
        if notes.surprises != Some(surprises) && rule("change_of_disks_voids_every_audit") {
            drop(notes);
            let own = (0..self.table.partitions()).map(PartitionId).filter(|&partition| self.duty(partition).resyncs);
            return own.map(|partition| (partition, Vec::new())).collect();
        }
        // A node of 0.5 judges its own losses by a sample, so nobody knows that it has what is late here.
        let may_be_uncounted = self.peers.formats.state().format < cobble_model::Format::RELEASE_0_6;
        let holders = |partition, ledger: &AuditState| {
            let placement = state.placement(partition).filter(|it| it.replicas.contains(&state.id))?;
            let others = placement.holders().filter(|&node| node != state.id);
            match ledger.doubt.holders() {
                _ if may_be_uncounted && ledger.missed() > 0 => Some(Vec::new()),
                Some(holders) => Some(others.filter(|node| holders.contains(node)).collect()),
                None if ledger.missed() == 0 => None,
                None if !rule("late_copy_calls_for_no_proof") => Some(Vec::new()),
                None => Some(others.filter(|node| placement.replicas.contains(node)).collect()),
            }
        };
        notes.ledgers.iter().filter_map(|(&partition, ledger)| Some((partition, holders(partition, ledger)?))).collect()
    }

    /// Some of the objects with a block that no node can read.
    pub fn lost_objects(&self) -> BTreeSet<Key> {
        self.backlog.notes.lock().ledgers.values().flat_map(|ledger| ledger.lost_objects.clone()).collect()
    }

    /// Whether this replica has every block that can be read anywhere. A disk that fails now may yet yield others.
    pub fn has_all_readable(&self, partition: PartitionId) -> bool {
        let lacks_only_those = |it: &mut AuditState| it.missing > 0 && it.missing == it.unreadable && !it.is_unchecked;
        self.blocks_complete(partition)
            || self.duty(partition).defers
            || (self.backlog.ledger(partition, lacks_only_those) && rule("recovery_ends_without_unreadable_blocks"))
    }

    /// Whether this replica, since the partition's entries last moved, has come to hold every block that it has a
    /// reference to and that any holder could give it. Once all three have, draining replicas are no longer needed.
    pub fn blocks_complete(&self, partition: PartitionId) -> bool {
        let since = self.backlog.ledger(partition, |ledger| ledger.complete_since);
        since.is_some() && since == self.duty(partition).knows_all_references
    }
}
