//! Moving buckets as an operator does, and checking what a move has left behind.

use std::sync::Arc;

use cobble_model::{Kind, NodeId, PartitionId, reference::Reference};
use cobble_objects::{Bucket, Destination};

use crate::{Started, World};

impl World {
    /// Returns once the move has begun.
    pub fn move_bucket(&self, node: NodeId, bucket: &Arc<Bucket>, shards: u16) -> impl Started<Arc<Bucket>> + use<> {
        let (bucket, to) = (bucket.clone(), Destination { home: None, shards: Some(shards) });
        self.as_member(node, |objects| async move { objects.move_bucket(&bucket, to).await })
    }

    /// The record of the bucket that `node` would serve a request with.
    pub fn known_record(&self, node: NodeId, bucket: &Arc<Bucket>) -> Arc<Bucket> {
        let known = self.is_running(node).then(|| self.objects(node).known_bucket(&bucket.name)).flatten();
        known.filter(|known| known.id == bucket.id).unwrap_or(bucket.clone())
    }

    /// Waits until no running node knows of a bucket that is moving.
    pub async fn buckets_have_moved(&self) {
        for node in self.nodes().into_iter().filter(|&node| self.is_running(node)) {
            let is_at_rest = async || self.objects(node).buckets().iter().all(|bucket| bucket.moving_to().is_none());
            self.until("every bucket has moved", is_at_rest).await;
        }
    }

    /// Waits until no hold is left, and no block is kept for an entry that does not exist. All nodes must be running.
    pub async fn moves_leave_nothing_behind(&self) {
        self.buckets_have_moved().await;
        for node in self.nodes() {
            // Those of a bucket that was deleted in mid-move may have to wait for housekeeping.
            self.wait(if self.cluster(node).local_holds().await.is_empty() { 0 } else { 20 * 60 }).await;
        }
        // A deadline that wrong clocks have put further ahead than this keeps its block until the time has come.
        let soon = self.nodes().into_iter().map(|node| self.cluster(node).stamp_time().micros()).min().unwrap_or(0)
            + 120_000_000;
        self.until_ok(async || {
            let mut live = std::collections::BTreeMap::new();
            for partition in (0..self.setup().partitions).map(PartitionId) {
                let replica = self.layout().placements[usize::from(partition.0)].replicas[0];
                // An expiry marker keeps its version's blocks for as long as a wrong clock's ballot keeps the marker.
                let mut entries = self.entries(replica, partition).await;
                entries.retain(|(key, it)| it.content.is_some() || key.kind().is_expiry_marker(it.version()));
                live.extend(entries.into_iter().map(|(key, it)| (key, (it.stamp, it.content.unwrap_or_default()))));
            }
            let is_needless = |Reference { claim, .. }: &Reference| {
                claim.deadline < soon && live.get(&claim.object).is_none_or(|it| !claim.covers(it.0))
            };
            if let Some(hold) = live.keys().find(|key| key.kind() == Kind::HOLD) {
                return Err(format!("left behind: {hold:?}"));
            }
            let mut references = live.iter().filter_map(|(key, (_, content))| Reference::parse(key, content));
            references.find(is_needless).map_or(Ok(()), |left| Err(format!("left behind: {left:?}")))
        })
        .await
    }
}
