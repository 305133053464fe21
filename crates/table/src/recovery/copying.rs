//! A newcomer copies the partitions that are planned to move to it, a few at a time and without a vote.
//!
//! Invariant: no answer depends on a copy, or on what is said of it here. Once a move has begun, the newcomer checks its copy
//! as a [returning](super::returning) node does, and then pulls from two owners as any learner does. The copy only makes that brief.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    Layout, NodeId, PartitionId, Placement,
    mutation::{Limit, reached},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Table;

const TICK: Duration = Duration::from_millis(250);
/// Passes that run at once from this site, and from others. One source on a busy line delivers little over 100 kB a second.
const MAX_RUNNING: Limit = Limit::new(8, 1);
/// A copy is brought up to date until its move begins, which costs a fourth copy of each write. So a node keeps only a few.
const LEAST_KEPT: usize = 2;
/// A copy whose last pass began longer ago gets another. The join then lacks about a megabyte of a partition at the peak. Passes
/// are no cheaper than the join, and a busy partition on a thin line would never be ready if they had to be short.
const FRESH: Duration = Duration::from_secs(120);
/// A pass that fails only after this long does not count.
const PROMPT: Duration = Duration::from_secs(20);
/// After this many passes a move may begin however they went. A join can do with damaged sources, and a mirror cannot.
const MAX_PASSES: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Progress {
    is_running: bool,
    /// Leaves out those that failed after a long time, since they had a slow source or had to wait for a join.
    passes: usize,
    /// When the last pass began that succeeded.
    taken_at: Option<Instant>,
    /// The owner that it has mirrored, until the next pass or the prune begins.
    source: Option<NodeId>,
}

impl Progress {
    fn is_fresh(&self) -> bool {
        self.taken_at.is_some_and(|at| at.elapsed() < FRESH)
    }

    fn is_ready(&self) -> bool {
        self.is_fresh() || self.passes >= MAX_PASSES
    }
}

#[derive(Default)]
pub(crate) struct Copies(Mutex<BTreeMap<PartitionId, Progress>>);

impl Copies {
    pub(super) fn has_begun(&self, partition: PartitionId) -> bool {
        self.0.lock().contains_key(&partition)
    }

    pub(super) fn source_of(&self, partition: PartitionId) -> Option<NodeId> {
        self.0.lock().get(&partition)?.source
    }

    pub(super) fn note_source(&self, partition: PartitionId, source: Option<NodeId>) {
        self.0.lock().entry(partition).and_modify(|copy| copy.source = source);
    }
}

impl Table {
    fn planned_here<'a>(&self, layout: &'a Layout) -> impl Iterator<Item = (PartitionId, &'a Placement)> {
        let own = self.peers.id();
        layout.partitions().filter(move |(_, it)| it.newcomers().any(|node| node == own))
    }

    /// In their order: first those that have lost a replica. Where a quorum would wait for this node, a copy is of no use.
    fn worth_copying(&self, layout: &Layout) -> Vec<PartitionId> {
        let is_up = |node| self.peers.is_up(node);
        let mut found = Vec::from_iter(self.planned_here(layout).filter(|(_, it)| it.can_wait_for_newcomer(is_up)));
        found.sort_by_cached_key(|(_, it)| it.replicas.into_iter().all(is_up));
        found.into_iter().map(|(partition, _)| partition).collect()
    }

    fn can_take_partitions(&self) -> bool {
        let has_room = self.room().rows.free > 0 && !self.replica.store.is_failing();
        has_room && self.replica.state().is_sound() && self.replica.has_trees()
    }

    /// The planned moves to this node that may begin. One with a second newcomer needs no copy. One that is not worth a copy
    /// because an owner is away comes after all others.
    pub fn moves_that_may_begin(&self) -> BTreeSet<PartitionId> {
        let Some(layout) = self.layout().filter(|_| self.can_take_partitions()) else { return BTreeSet::new() };
        let (copied, copies) = (BTreeSet::from_iter(self.worth_copying(&layout)), self.copies.0.lock());
        let may_begin = |(partition, placement): &(PartitionId, &Placement)| {
            if copied.contains(partition) {
                return copies.get(partition).is_some_and(Progress::is_ready);
            }
            let sources = placement.replicas.iter().filter(|&&node| self.peers.is_up(node)).count();
            sources == placement.replicas.len() || (sources >= 2 && copied.is_empty())
        };
        self.planned_here(&layout).filter(may_begin).map(|(partition, _)| partition).collect()
    }
}

pub(crate) async fn run(table: Arc<Table>) {
    let mut changes = table.replica.changes();
    loop {
        let layout = table.layout().unwrap_or_default();
        let is_coming = |it: &Placement| it.newcomers().chain(it.learners()).any(|node| node == table.peers.id());
        table.copies.0.lock().retain(|&it, copy| copy.is_running || layout.placement(it).is_some_and(is_coming));
        if table.planned_here(&layout).next().is_some() {
            if table.can_take_partitions() {
                start_passes(&table, &layout);
            }
            sleep(TICK).await;
        } else if changes.wait_for(|state| state.epoch() != layout.epoch).await.is_err() {
            return;
        }
    }
}

fn start_passes(table: &Arc<Table>, layout: &Layout) {
    let newcomers = BTreeSet::from_iter(layout.placements.iter().flat_map(Placement::newcomers));
    let kept = (layout.max_handovers() / newcomers.len()).max(LEAST_KEPT);
    let is_in_site = |partition: &PartitionId| {
        layout.placement(*partition).is_some_and(|it| it.replicas.iter().any(|&it| table.peers.lines.is_in_site(it)))
    };
    // Neither kind waits for the other.
    let (near, far): (Vec<_>, Vec<_>) = table.worth_copying(layout).into_iter().partition(is_in_site);
    let mut copies = table.copies.0.lock();
    for wanted in [near, far] {
        let begun = || wanted.iter().filter_map(|it| copies.get(it));
        let needs_more = begun().filter(|it| it.taken_at.is_some() || it.is_ready()).count() < kept;
        let free = MAX_RUNNING.get().saturating_sub(begun().filter(|it| it.is_running).count());
        let is_due = |it: &PartitionId| copies.get(it).map_or(needs_more, |it| !it.is_running && !it.is_fresh());
        for partition in Vec::from_iter(wanted.iter().copied().filter(is_due).take(free)) {
            copies.entry(partition).or_default().is_running = true;
            table.peers.spawn(pass(table.clone(), partition));
        }
    }
}

async fn pass(table: Arc<Table>, partition: PartitionId) {
    let began = Instant::now();
    let is_copied = !table.catch_up_without_a_vote(&[partition].into()).await.is_empty();
    let counts = is_copied || began.elapsed() < PROMPT;
    tracing::debug!(partition = partition.0, is_copied, took = ?began.elapsed(), "a pass of a copy has ended");
    if is_copied {
        reached("partition_is_copied_first");
    } else {
        sleep(RETRY_PAUSE).await;
    }
    table.copies.0.lock().entry(partition).and_modify(|copy| {
        let taken_at = is_copied.then_some(began).or(copy.taken_at);
        *copy = Progress { is_running: false, passes: copy.passes + usize::from(counts), taken_at, ..*copy };
    });
}
