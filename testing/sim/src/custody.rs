//! The judge of what nodes throw away. It watches the disks, so a breach shows although no site fails afterwards.
//!
//! A key's newest version is **saved** once the disks of a quorum hold it, as they do before any write is acknowledged.
//! No node may then drop its copy if that leaves a quorum without one, nor free the last copy of a block that it refers to.
//!
//! Left out: whatever was saved before a scenario last changed a disk behind its node's back, and the entries that such
//! a node holds or drops while it does not count in their partition, or is damaged there.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use cobble_cluster::Cluster;
use cobble_model::{BlockHash, BlockRef, Key, Kind, Layout, NodeId, PartitionId, quorum::is_quorum, verdict::Version};
use cobble_table::replica::rows::{CONTENT, HEAD, LAYOUT, LAYOUT_ROW, head_key, key_of_head, version_key};
use parking_lot::Mutex;

use crate::fake::{Disk, DiskEvent};

struct Newest {
    version: Version,
    /// The number of tamperings there had been when it was last seen on a quorum.
    saved_after: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Custody {
    disks: BTreeMap<NodeId, Weak<Disk>>,
    /// The nodes that are running.
    pub running: BTreeMap<NodeId, Weak<Cluster>>,
    /// The newest that any disk has held.
    layout: Arc<Layout>,
    newest: BTreeMap<Key, Newest>,
    /// Whose disk it was, each time.
    tamperings: Vec<NodeId>,
    /// The newest versions in buckets that are live and were ever saved, with their blocks.
    pub objects: BTreeMap<Key, (Version, Vec<BlockRef>)>,
    /// The nodes that were given an old disk, and have not been seen to know it.
    pub rolled_back: BTreeSet<NodeId>,
    pub first_breach: Option<String>,
}

pub(crate) fn version_in(row: &Bytes) -> Option<Version> {
    HEAD.decode(row).ok().map(|head| head.version())
}

impl Custody {
    pub fn watch(custody: &Arc<Mutex<Self>>, node: NodeId, disk: &Arc<Disk>) {
        custody.lock().disks.insert(node, Arc::downgrade(disk));
        let custody = custody.clone();
        disk.watch(move |event| {
            let mut custody = custody.lock();
            if let Some(breach) = custody.judge(node, event) {
                tracing::error!("{node:?} {breach}");
                custody.first_breach.get_or_insert(format!("{node:?} {breach}"));
            }
        });
    }

    /// Returns what is wrong with the event, if anything.
    fn judge(&mut self, node: NodeId, event: DiskEvent) -> Option<String> {
        match event {
            DiskEvent::Tampered => self.tamperings.push(node),
            DiskEvent::Freed(partition, hash) => return self.judge_freeing(partition, hash),
            DiskEvent::Row { key, after, .. } if key == LAYOUT_ROW => {
                self.layout = LAYOUT.decode(&after?).ok().filter(|layout| layout.epoch > self.layout.epoch)?;
            }
            DiskEvent::Row { key, before, after } => {
                let (key, [before, after]) = (key_of_head(&key)?, [before, after].map(|row| version_in(&row?)));
                match before.filter(|before| after.is_none_or(|after| after.stamp < before.stamp)) {
                    Some(_) if self.is_excused(node, key.partition) => {}
                    Some(dropped) => return self.judge_dropping(&key, dropped),
                    None => self.note_stored(node, key, after?),
                }
            }
        }
        None
    }

    fn is_excused(&self, node: NodeId, partition: PartitionId) -> bool {
        let is_sound = |it: Arc<Cluster>| ![it.not_counting(), it.damaged_partitions()].concat().contains(&partition);
        self.tamperings.contains(&node) && !self.running.get(&node).and_then(Weak::upgrade).is_some_and(is_sound)
    }

    fn held(&self, node: NodeId, key: &Key) -> Option<Version> {
        version_in(self.disks.get(&node)?.upgrade()?.image().rows.get(&head_key(key))?)
    }

    fn is_saved(&self, newest: &Newest) -> bool {
        newest.saved_after == Some(self.tamperings.len())
    }

    fn blocks_of(&self, node: NodeId, key: &Key, version: Version) -> Option<Vec<BlockRef>> {
        let image = self.disks.get(&node)?.upgrade()?.image();
        let content = CONTENT.decode(image.rows.get(&version_key(key, version.stamp))?).ok()??;
        Some(cobble_objects::blocks_named_in(key, &content))
    }

    fn note_stored(&mut self, node: NodeId, key: Key, version: Version) {
        let is_known = |it: &Newest| it.version.stamp > version.stamp || (it.version == version && self.is_saved(it));
        if !self.newest.get(&key).is_some_and(is_known) {
            let holds = |node| self.held(node, &key) == Some(version);
            let is_saved = self.layout.placement(key.partition).is_some_and(|placement| is_quorum(placement, holds));
            if is_saved && version.live && key.kind().is_in_a_bucket() {
                let blocks = self.blocks_of(node, &key, version).unwrap_or_default();
                self.objects.insert(key.clone(), (version, blocks));
            } else if self.objects.get(&key).is_some_and(|&(saved, _)| saved != version) {
                self.objects.remove(&key);
            }
            self.newest.insert(key, Newest { version, saved_after: is_saved.then_some(self.tamperings.len()) });
        }
    }

    fn judge_dropping(&self, key: &Key, dropped: Version) -> Option<String> {
        self.newest.get(key).filter(|newest| newest.version == dropped && self.is_saved(newest))?;
        let placement = self.layout.placement(key.partition)?;
        // A tombstone is needed for as long as an owner holds what it deletes.
        let lasts = |version| !key.kind().is_mortal(version);
        let revives = |node| self.held(node, key).is_some_and(lasts) && !self.is_excused(node, key.partition);
        let is_needed = lasts(dropped) || placement.owners().into_iter().any(revives);
        (is_needed && is_quorum(placement, |node| self.held(node, key) != Some(dropped)))
            .then(|| format!("has dropped a saved write, which a quorum now lacks: {key:?} at {}", dropped.stamp))
    }

    fn judge_freeing(&self, partition: PartitionId, hash: BlockHash) -> Option<String> {
        let first = Key::new(partition, Kind::REFERENCE, &[&hash.0]);
        let is_reference = |key: &Key| key.partition == partition && key.name.starts_with(&first.name);
        let mut references = self.newest.range(&first..).take_while(|(key, _)| is_reference(key));
        references.find(|(_, newest)| newest.version.live && self.is_saved(newest))?;
        let has_copy = self.disks.values().flat_map(Weak::upgrade).any(|disk| disk.image().has_intact(partition, hash));
        (!has_copy).then(|| format!("has freed the last copy of a block that is needed: {hash:?} of {partition:?}"))
    }
}
