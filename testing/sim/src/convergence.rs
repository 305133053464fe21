//! Looking at what each replica holds, without repairing anything.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cobble_model::{
    Entry, Key, Kind, Layout, NodeId, PartitionId,
    reference::{Claim, Reference},
};

use crate::World;

const PAGE: usize = 1000;

impl World {
    /// The newest layout that any running node knows.
    pub fn layout(&self) -> Arc<Layout> {
        let running = self.nodes().into_iter().filter(|&node| self.is_running(node));
        running.filter_map(|node| self.cluster(node).layout()).max_by_key(|layout| layout.epoch).expect("a layout")
    }

    pub fn replicas(&self, key: &str) -> [NodeId; 3] {
        self.layout().placements[usize::from(self.key(key).partition.0)].replicas
    }

    /// What a running node itself holds for a key.
    pub async fn held(&self, node: NodeId, key: &str) -> Option<Entry> {
        self.held_at(node, &self.key(key)).await
    }

    pub(crate) async fn held_at(&self, node: NodeId, key: &Key) -> Option<Entry> {
        let next = self.cluster(node).local_entries(key.partition, key.name.clone(), 1).await.expect("a readable disk");
        next.into_iter().find(|(found, _)| found == key).map(|(_, entry)| entry)
    }

    /// Everything that a running node itself holds in a partition.
    pub async fn entries(&self, node: NodeId, partition: PartitionId) -> Vec<(Key, Entry)> {
        let (mut entries, mut from) = (Vec::new(), Bytes::new());
        loop {
            let read = async || {
                self.cluster(node).local_entries(partition, from.clone(), PAGE).await.map_err(|error| {
                    // Damage may be on its way to being mended. Nothing else excuses a failed read.
                    let was_damaged = self.nodes().into_iter().any(|node| self.disk(node).has_had_damage());
                    assert!(was_damaged, "{node:?} cannot read a sound disk: {error}");
                    format!("{node:?}: {error}")
                })
            };
            let page = self.until_ok(read).await;
            let Some((last, _)) = page.last() else { return entries };
            from = [&last.name[..], &[0]].concat().into();
            entries.extend(page);
        }
    }

    /// Waits until every node counts in all its partitions again, and every block that is referenced now has three
    /// intact copies or is no longer needed. All nodes must be running. The stand-in of one that is set aside may lack blocks.
    pub async fn recover(&self) {
        self.recover_while(false).await;
    }

    /// While `buckets_move`, their holds can keep the reference of a failed upload for longer than this waits, although
    /// its only copy has rotted. The caller must then check that [nothing is left](Self::moves_leave_nothing_behind).
    pub(crate) async fn recover_while(&self, buckets_move: bool) {
        for node in self.nodes() {
            let is_undamaged = || self.disk(node).image().damage.is_empty();
            let has_recovered =
                async || self.is_ready(node) && self.cluster(node).recovering_partitions() == 0 && is_undamaged();
            self.until(&format!("{node:?} has recovered"), has_recovered).await;
        }
        for partition in (0..self.setup().partitions).map(PartitionId) {
            let referenced = self.live_references(partition).await;
            let is_mended = async || {
                let placement = self.layout().placements[usize::from(partition.0)].clone();
                let stays = |node| placement.stands_in_for(node).is_some_and(|absent| !self.nodes().contains(&absent));
                let mut replicas = placement.replicas.to_vec();
                replicas
                    .retain(|&node| self.nodes().contains(&node) && !(placement.defers_blocks(node) && stays(node)));
                let still_live = self.live_references(partition).await;
                for (key, claim) in referenced.keys().filter_map(|key| still_live.get_key_value(key)) {
                    let hash = Reference::hash_of(key).expect("a reference");
                    let is_gone =
                        || self.nodes().iter().all(|&node| !self.disk(node).image().has_intact(partition, hash));
                    if let Some(claim) = claim.as_ref().filter(|_| buckets_move && is_gone())
                        && !self.holds_claimed_version(claim).await
                    {
                        continue;
                    }
                    if let Some(node) =
                        replicas.iter().find(|&&node| !self.disk(node).image().has_intact(partition, hash))
                    {
                        return Err(format!(
                            "{node:?} lacks block {hash:?} of {partition:?}, which is kept for {claim:?}"
                        ));
                    }
                }
                Ok(())
            };
            self.until_ok(is_mended).await;
        }
    }

    /// Whether any node does.
    async fn holds_claimed_version(&self, claim: &Claim) -> bool {
        for node in self.nodes() {
            if self.held_at(node, &claim.object).await.is_some_and(|entry| claim.covers(entry.stamp)) {
                return true;
            }
        }
        false
    }

    async fn live_references(&self, partition: PartitionId) -> BTreeMap<Key, Option<Claim>> {
        let mut references = BTreeMap::new();
        for node in self.layout().placements[usize::from(partition.0)].voters().filter(|it| self.nodes().contains(it)) {
            let entries = self.entries(node, partition).await.into_iter();
            for (key, entry) in entries.filter(|(key, _)| key.kind() == Kind::REFERENCE) {
                if let Some(content) = entry.content {
                    let claim = Reference::parse(&key, &content).map(|reference| reference.claim);
                    references.insert(key, claim);
                }
            }
        }
        references
    }

    /// Waits until the replicas of every partition hold the same live entries. They must all be running.
    pub async fn converge(&self) {
        self.until_ok(async || self.compare_replicas().await).await;
    }

    /// Leaves out tombstones, proposals and block references, since each replica drops those at a moment of its own.
    async fn compare_replicas(&self) -> Result<(), String> {
        let live = async |node, partition| {
            let mut entries = self.entries(node, partition).await;
            entries.retain(|(key, entry)| !key.kind().is_mortal(entry.version()) && key.kind() != Kind::REFERENCE);
            entries
        };
        for (partition, placement) in self.layout().partitions() {
            let [a, b, c] = placement.replicas;
            let copies = [(a, live(a, partition).await), (b, live(b, partition).await), (c, live(c, partition).await)];
            for ((holder, these), (other, those)) in copies.iter().zip(copies.iter().cycle().skip(1)) {
                if let Some((key, entry)) = these.iter().find(|entry| !those.contains(entry)) {
                    return Err(format!("{holder:?} holds {key:?} at {}, and {other:?} does not", entry.stamp));
                }
            }
        }
        Ok(())
    }
}
