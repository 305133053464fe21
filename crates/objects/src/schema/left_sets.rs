//! The sets of shards that a bucket has left. Only an accepted loss looks there, on a disk from before their moves.

use bytes::Bytes;
use cobble_model::{
    BucketId, Entry, Key, PartitionId,
    shard_move::{Forwarding, LeftSet, forwarded_stamp},
};

use crate::{
    Bucket,
    record::Registered,
    schema::shards::{Move, ShardSet, copy_of},
};

/// Every node keeps every bucket's record in memory, and each takes 17 bytes of that.
const MAX_LEFT_SETS: usize = 16;

impl Bucket {
    /// Call it as the move begins to clear its old set, and only since [`RELEASE_0_6`](cobble_model::Format::RELEASE_0_6).
    pub(crate) fn note_left_set(&mut self, moving: &Move) {
        self.left_sets.insert(0, LeftSet { prefix: moving.other.prefix, base: moving.base });
        self.left_sets.truncate(MAX_LEFT_SETS);
    }

    /// Whether an accepted loss would forward an entry whose name has this prefix.
    pub fn has_left(&self, prefix: BucketId) -> bool {
        self.left_sets.iter().any(|set| set.prefix == prefix)
    }

    /// The set to which the last move that has ended made its copies.
    fn last_destination(&self) -> &ShardSet {
        self.overlay().map_or(&self.shards, |moving| &moving.other)
    }
}

pub(crate) fn forwarding_of(record: &Bytes) -> Option<Box<dyn Forwarding>> {
    let bucket = Bucket::from_value(record).ok().filter(|it| it.exists() && !it.left_sets.is_empty())?;
    Some(Box::new(Moved(bucket)))
}

struct Moved(Bucket);

impl Forwarding for Moved {
    fn left_sets(&self) -> &[LeftSet] {
        &self.0.left_sets
    }

    fn shards(&self) -> &[PartitionId] {
        &self.0.last_destination().partitions
    }

    fn forward(&self, key: &Key, old: Entry) -> Option<(Key, Entry)> {
        let to = self.0.place(self.0.last_destination(), &key.name);
        let content = old.content.map(|content| copy_of(key.kind(), old.stamp, content)).transpose().ok()?;
        let stamp = forwarded_stamp(self.0.left_sets.first()?.base, &to);
        Some((to, Entry { stamp, content }))
    }
}
