//! What the [sweep](crate::gc) of references does beside replicas that are full.
//!
//! Invariant: nothing here releases a reference. It only brings about the proof.
//!
//! An object that is deleted before its claim's deadline is proved dead by the resolved watermarks. Those stand still for
//! as long as two replicas are full, or one cannot finish its join. The key is then **restamped**: stored again, unchanged,
//! after the deadline. That is as good a proof.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_model::{
    Key, Kind, NodeId, PartitionId, Watermark,
    mutation::rule,
    reference::{Claim, Reference},
};
use cobble_peers::Result;
use cobble_table::replica::{AskIfFull, Rank};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Blocks;

/// Keys that are restamped at once.
const AT_ONCE: usize = 16;
/// The next sweep finds any others again.
const MAX_UNWRITTEN_PARTS: usize = 4096;

#[derive(Default)]
pub(crate) struct UnwrittenParts {
    keys: Mutex<BTreeSet<Key>>,
    found: Notify,
}

impl UnwrittenParts {
    fn note(&self, key: &Key) {
        let mut keys = self.keys.lock();
        if keys.len() < MAX_UNWRITTEN_PARTS {
            keys.insert(key.clone());
        }
        self.found.notify_one();
    }
}

/// Which nodes are full. Each is asked once in a sweep.
#[derive(Default)]
pub(crate) struct FullNodes(BTreeMap<NodeId, bool>);

impl FullNodes {
    pub(crate) async fn contains(&mut self, blocks: &Arc<Blocks>, node: NodeId) -> bool {
        if !self.0.contains_key(&node) && blocks.peers.is_up(node) {
            let answer = blocks.while_answering(node, blocks.peers.call(node, &AskIfFull)).await;
            self.0.insert(node, answer.unwrap_or(false));
        }
        self.0.get(&node) == Some(&true)
    }
}

impl Blocks {
    /// Restamps the keys of those references that wait in vain for the watermarks, and returns those references.
    pub(crate) async fn restamp_stalled(
        self: &Arc<Self>,
        mut references: Vec<Reference>,
        full: &mut FullNodes,
    ) -> Vec<Reference> {
        let (now, mut by_partition) = (self.peers.now().micros(), BTreeMap::<PartitionId, BTreeSet<Claim>>::new());
        for Reference { claim, .. } in &references {
            if claim.deadline < now && rule("stalled_claim_is_restamped") {
                by_partition.entry(claim.object.partition).or_default().insert(claim.clone());
            }
        }
        let mut stalled = Vec::new();
        for (partition, claims) in by_partition {
            if let Some(resolved) = self.stalled_by_full_node(partition, full).await {
                stalled.extend(claims.into_iter().filter(|claim| claim.deadline > resolved.time));
            }
        }
        let restamp = |claim: Claim| async move { self.restamp(&claim).await.ok()?.then_some(claim) }.boxed();
        let restamped: Vec<_> = stream::iter(stalled).map(restamp).buffer_unordered(AT_ONCE).collect().await;
        let restamped: BTreeSet<Claim> = restamped.into_iter().flatten().collect();
        references.retain(|reference| restamped.contains(&reference.claim));
        references
    }

    async fn stalled_by_full_node(self: &Arc<Self>, partition: PartitionId, full: &mut FullNodes) -> Option<Watermark> {
        for node in Vec::from_iter(self.table.layout()?.placement(partition)?.voters()) {
            if full.contains(self, node).await {
                return self.table.stalled_watermark(partition).await;
            }
        }
        None
    }

    /// Returns whether it has restamped the claim's key. It leaves the claimed version alone.
    async fn restamp(&self, claim: &Claim) -> Result<bool> {
        let (table, key) = (&self.table, &claim.object);
        let held = table.ask(key).await?.held;
        if held.is_some_and(|held| claim.covers(held)) {
            return Ok(false);
        }
        if key.swap_promise().is_some() {
            // A key without an entry is that of a failed upload, and there is no end to those.
            let rank = if held.is_some() { Rank::Deletion } else { Rank::Read };
            return table.restamp(key, Watermark::at(claim.deadline), rank).await.map(|()| true);
        }
        // A part cannot be swapped. But once it is deleted, no write that a second tombstone could replace matters.
        if key.kind() != Kind::PART {
            return Ok(false);
        }
        match table.read(key).await?.entry {
            Some(entry) if entry.content.is_none() => return table.erase(key).await.map(|()| true),
            Some(_) => {}
            None => self.unwritten_parts.note(key),
        }
        Ok(false)
    }

    /// Waits for parts that have no entry, and whose blocks stay until they get a tombstone. Only the caller can tell
    /// whether their uploads have ended, so that a tombstone replaces nothing.
    pub async fn unwritten_parts(&self) -> BTreeSet<Key> {
        self.unwritten_parts.found.notified().await;
        std::mem::take(&mut self.unwritten_parts.keys.lock())
    }
}
