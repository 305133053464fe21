//! The Merkle trees of this node's partitions.
//!
//! Invariant: a [`View`]'s trees sum exactly the items in its rows. The trees live only in memory. The writer updates
//! them with each commit, and after a start they are read back from the index while the node already serves.

use std::{collections::BTreeMap, sync::Arc};

use cobble_host::{DiskError, Rows};
use cobble_model::{
    PartitionId,
    tree::{Fingerprint, Item, Span, Stretch, Tree},
};
use parking_lot::Mutex;

use super::{
    Replica, State, index,
    rows::{Keyspace, next_partition},
};

pub(super) enum TreeChange {
    Insert(Item),
    Remove(Item),
    Erase,
}

#[derive(Default)]
pub(super) struct MerkleTrees {
    /// The writer holds this from before a commit until the trees have followed it.
    pub gate: tokio::sync::Mutex<()>,
    /// Held while trees are built, since there is one log.
    building: tokio::sync::Mutex<()>,
    trees: Mutex<Trees>,
}

#[derive(Default)]
struct Trees {
    /// Whether the trees have been read since the start. From then on, a partition that is not listed is empty.
    loaded: bool,
    /// `None` if the partition's index could not be read, or is being rebuilt.
    by_partition: BTreeMap<PartitionId, Option<Arc<Tree>>>,
    /// While trees are built from a snapshot: the changes since.
    log: Option<Vec<(PartitionId, TreeChange)>>,
}

impl Trees {
    fn get(&self, partition: PartitionId) -> Option<Arc<Tree>> {
        self.by_partition.get(&partition).cloned().unwrap_or_else(|| self.loaded.then(Arc::default))
    }
}

fn apply(trees: &mut BTreeMap<PartitionId, Option<Arc<Tree>>>, partition: PartitionId, change: &TreeChange) {
    let tree = trees.entry(partition).or_insert_with(|| Some(Arc::default()));
    match (change, tree.as_mut()) {
        (TreeChange::Erase, _) => *tree = Some(Arc::default()),
        (TreeChange::Insert(item), Some(tree)) => Arc::make_mut(tree).insert(*item),
        (TreeChange::Remove(item), Some(tree)) => Arc::make_mut(tree).remove(*item),
        (_, None) => {}
    }
}

impl MerkleTrees {
    pub(super) fn follow(&self, changes: Vec<(PartitionId, TreeChange)>) {
        let mut trees = self.trees.lock();
        if trees.loaded {
            changes.iter().for_each(|(partition, change)| apply(&mut trees.by_partition, *partition, change));
        }
        if let Some(log) = &mut trees.log {
            log.extend(changes);
        }
    }

    pub(super) async fn withhold(&self, partition: PartitionId) {
        let _alone = self.building.lock().await;
        self.trees.lock().by_partition.insert(partition, None);
    }

    /// Brings trees that were built from the snapshot up to date, and puts them in place.
    fn plant(&self, mut built: BTreeMap<PartitionId, Option<Arc<Tree>>>) {
        let mut trees = self.trees.lock();
        for (partition, change) in trees.log.take().unwrap_or_default() {
            if !trees.loaded || built.contains_key(&partition) {
                apply(&mut built, partition, &change);
            }
        }
        trees.by_partition.extend(built);
        trees.loaded = true;
    }
}

/// One partition's rows, with its tree.
#[derive(Clone)]
pub(crate) struct View {
    pub partition: PartitionId,
    pub rows: Arc<dyn Rows>,
    pub tree: Arc<Tree>,
}

impl View {
    /// The fingerprints of spans that lie in order, without the tombstones at or below `cleared`. A leaf in which
    /// several of them end is read once.
    pub(crate) async fn fingerprints(&self, spans: &[Span], cleared: u64) -> Result<Vec<Fingerprint>, DiskError> {
        let (mut sums, mut unread) = (vec![Fingerprint::default(); spans.len()], Vec::<Span>::new());
        for (&span, sum) in spans.iter().zip(&mut sums) {
            for stretch in self.tree.stretches(span, cleared) {
                match (stretch, unread.last_mut()) {
                    (Stretch::Summed(_, fingerprint), _) => *sum = *sum + fingerprint,
                    (Stretch::Unread(part), Some(before)) if before.last + 1 == part.first => before.last = part.last,
                    (Stretch::Unread(part), _) => unread.push(part),
                }
            }
        }
        for part in unread {
            let add = |item: Item| {
                let sum = &mut sums[spans.partition_point(|span| span.last < item.time)];
                *sum = *sum + item.fingerprint();
            };
            self.visit(part, cleared, add).await?;
        }
        Ok(sums)
    }

    pub(crate) async fn visit(&self, span: Span, cleared: u64, mut visit: impl FnMut(Item)) -> Result<(), DiskError> {
        let if_compared = |item: Item| {
            if item.is_compared(cleared) {
                visit(item);
            }
        };
        index::visit_items(&*self.rows, self.partition, span, if_compared).await
    }
}

async fn build(rows: &dyn Rows, partition: PartitionId, span: Span) -> Result<Tree, DiskError> {
    let (mut tree, mut same_time) = (Tree::default(), Vec::<Item>::new());
    let add = |item: Item| {
        if same_time.first().is_some_and(|first| first.time != item.time) {
            tree.extend(&same_time);
            same_time.clear();
        }
        same_time.push(item);
    };
    index::visit_items(rows, partition, span, add).await?;
    tree.extend(&same_time);
    Ok(tree)
}

impl Replica {
    /// `None` until the trees are loaded, and for a partition whose index is damaged.
    pub fn tree(&self, partition: PartitionId) -> Option<Arc<Tree>> {
        self.merkle_trees.trees.lock().get(partition)
    }

    /// Whether anything of the partition may be on this disk.
    pub fn holds_any(&self, partition: PartitionId) -> bool {
        self.tree(partition).is_none_or(|tree| tree.root().count > 0)
            || !self.state().partition(partition).damage.is_empty()
    }

    pub fn has_trees(&self) -> bool {
        self.merkle_trees.trees.lock().loaded
    }

    /// The state and the partitions at one moment, which later changes leave as it is.
    pub(crate) async fn freeze(&self, partitions: &[PartitionId]) -> (Arc<State>, Vec<Option<View>>) {
        let _between_commits = self.merkle_trees.gate.lock().await;
        let (rows, trees) = (self.unguarded.snapshot().background(), self.merkle_trees.trees.lock());
        let view = |&partition| Some(View { partition, rows: rows.clone(), tree: trees.get(partition)? });
        (self.state(), partitions.iter().map(view).collect())
    }

    /// The state and all rows at one moment, untrusted entries included.
    pub(crate) async fn unguarded_snapshot(&self) -> (Arc<State>, Arc<dyn Rows>) {
        let _between_commits = self.merkle_trees.gate.lock().await;
        (self.state(), self.unguarded.snapshot().background())
    }

    /// The partition as it changes. A fingerprint taken from it sums only items that were held at some moment.
    pub(crate) fn live_view(&self, partition: PartitionId) -> Option<View> {
        Some(View { partition, rows: self.unguarded.background(), tree: self.tree(partition)? })
    }

    /// Takes a snapshot with the trees that go with it, and begins to log the changes after it.
    async fn begin_building(&self) -> (Arc<dyn Rows>, BTreeMap<PartitionId, Option<Arc<Tree>>>) {
        let _between_commits = self.merkle_trees.gate.lock().await;
        let mut trees = self.merkle_trees.trees.lock();
        trees.log = Some(Vec::new());
        (self.unguarded.snapshot().background(), trees.by_partition.clone())
    }

    /// Reads all trees from the index, and returns the partitions where it is damaged.
    pub(crate) async fn load_trees(&self, partitions: u16) -> Vec<PartitionId> {
        let _alone = self.merkle_trees.building.lock().await;
        let (rows, mut built) = self.begin_building().await;
        let mut next = 0;
        while next < partitions {
            let found = next_partition(&*rows, Keyspace::Items, PartitionId(next)).await;
            let Some(partition) = found.unwrap_or(Some(PartitionId(next))) else { break };
            built.insert(partition, build(&*rows, partition, Span::ALL).await.ok().map(Arc::new));
            next = partition.0.saturating_add(1);
        }
        let state = self.state();
        let salvaged = state.partitions.iter().filter(|(_, state)| state.damage.salvaged.is_some());
        built.extend(salvaged.map(|(&partition, _)| (partition, None)));
        let unreadable = built.iter().filter(|(_, tree)| tree.is_none()).map(|(&partition, _)| partition).collect();
        self.merkle_trees.plant(built);
        unreadable
    }

    /// Reads one tree from the index again.
    pub(super) async fn reload_tree(&self, partition: PartitionId) -> Result<(), DiskError> {
        let _alone = self.merkle_trees.building.lock().await;
        let (rows, _) = self.begin_building().await;
        let tree = build(&*rows, partition, Span::ALL).await.map(Arc::new);
        self.merkle_trees.plant([(partition, tree.clone().ok())].into());
        tree.map(drop)
    }

    /// Splits the leaves that a catch-up has filled too far.
    pub(crate) async fn split_overgrown_leaves(&self) {
        let is_overgrown =
            |tree: &Option<Arc<Tree>>| tree.as_ref().is_some_and(|tree| tree.overgrown().next().is_some());
        if !self.merkle_trees.trees.lock().by_partition.values().any(is_overgrown) {
            return;
        }
        let _alone = self.merkle_trees.building.lock().await;
        let (rows, mut built) = self.begin_building().await;
        built.retain(|_, tree| is_overgrown(tree));
        for (&partition, tree) in built.iter_mut().filter_map(|(partition, tree)| Some((partition, tree.as_mut()?))) {
            for span in tree.overgrown().collect::<Vec<_>>() {
                // A leaf that cannot be read stays as it is. The scrub deals with the damage.
                if let Ok(leaves) = build(&*rows, partition, span).await {
                    Arc::make_mut(tree).replace(span, leaves);
                }
            }
        }
        self.merkle_trees.plant(built);
    }
}
