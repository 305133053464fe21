//! A bucket's shards, and which of them hold a key while the bucket [moves](cobble_model::shard_move).

use bytes::Bytes;
use cobble_model::{
    BucketId, Content, Key, Kind, NodeId, PartitionId, Seal, Stamp, Watermark,
    id::short_hash,
    mutation::rule,
    shard_move::{self, Access, Stage},
};
use serde::{Deserialize, Serialize};

use crate::{
    Bucket, Result,
    schema::{names, object, part},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardSet {
    /// Begins the names of its entries, after their kind. It is the bucket's id in the first set, and random in later
    /// ones.
    pub prefix: BucketId,
    /// Never empty.
    pub partitions: Vec<PartitionId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Move {
    pub stage: Stage,
    /// The set that takes no new writes: the new one while it is being prepared, and then the old one.
    pub other: ShardSet,
    /// Known once the new set is prepared.
    pub base: u64,
    /// The number of the step that ended the preparing. A final set needs it no more, and 0 then says that its entries
    /// are being erased early.
    pub first_step: u64,
    /// The node that does the work while it is up. Any other may too, which only wastes work.
    pub mover: NodeId,
}

impl Move {
    pub(crate) fn erases_early(&self) -> bool {
        self.stage == Stage::Copying && self.first_step == 0
    }

    /// Members' writes to the new set pass it, and so does whoever closes a key in the old one.
    pub(crate) fn above_copies(&self) -> Watermark {
        shard_move::above_copies(self.base)
    }
}

/// What an entry with this stamp holds in another set. It gets another stamp there, so its head must carry its date.
pub(crate) fn copy_of(kind: Kind, stamp: Stamp, Content { head, body }: Content) -> Result<Content> {
    let head = match kind {
        Kind::OBJECT | Kind::ARCHIVED => object::dated_head(&head, stamp)?,
        Kind::PART => part::dated_head(&head, stamp)?,
        _ => head,
    };
    Ok(Content { head, body })
}

impl ShardSet {
    /// The name that an entry of any set of the bucket has in this one. It may be only the start of a name.
    pub(crate) fn rename(&self, name: &Bytes) -> Bytes {
        match name.get(1..names::BUCKET_PREFIX) {
            Some(prefix) if prefix != self.prefix.0 => {
                [&name[..1], &self.prefix.0, &name[names::BUCKET_PREFIX..]].concat().into()
            }
            _ => name.clone(),
        }
    }
}

impl Bucket {
    /// The partitions that take its writes.
    pub fn shards(&self) -> &[PartitionId] {
        &self.shards.partitions
    }

    /// The partitions that may hold its entries.
    pub fn all_shards(&self) -> impl Iterator<Item = PartitionId> {
        self.sets().flat_map(|set| set.partitions.iter().copied())
    }

    /// While it moves: how far that has come, and how many shards it will have.
    pub fn moving_to(&self) -> Option<(Stage, usize)> {
        Some((self.moving.as_ref()?.stage, self.new_set()?.partitions.len()))
    }

    /// Whether an entry whose name has this prefix is one of its own.
    pub fn has_prefix(&self, prefix: BucketId) -> bool {
        self.sets().any(|set| set.prefix == prefix)
    }

    pub(crate) fn sets(&self) -> impl Iterator<Item = &ShardSet> {
        [&self.shards].into_iter().chain(self.moving.iter().map(|moving| &moving.other))
    }

    /// The set to which it is moving.
    pub(crate) fn new_set(&self) -> Option<&ShardSet> {
        self.moving.as_ref().map(|moving| if moving.stage == Stage::Preparing { &moving.other } else { &self.shards })
    }

    /// The move, while requests have to look under the bucket's shards into the old ones.
    pub(crate) fn overlay(&self) -> Option<&Move> {
        self.moving.as_ref().filter(|moving| moving.stage.uses_both())
    }

    /// Whether this key is in a set that will never change again. It must be from this record or an earlier one.
    pub(crate) fn has_frozen(&self, key: &Key) -> bool {
        let unfrozen = self.overlay().filter(|moving| moving.stage < Stage::Copying).map(|moving| &moving.other);
        [&self.shards].into_iter().chain(unfrozen).all(|set| key.bucket() != Some(set.prefix))
    }

    /// Whether an old set lies under this key, and may still change.
    pub(crate) fn has_open_old_set(&self, key: &Key) -> bool {
        self.overlay().is_some_and(|moving| !self.has_frozen(&self.place(&moving.other, &key.name)))
    }

    /// Two records of a bucket send requests to the same places if they agree in this, and no old entry that a
    /// request under the first may need has been erased under the second.
    pub(crate) fn route(&self) -> (BucketId, Option<u64>) {
        (self.shards.prefix, self.overlay().map(|moving| if moving.erases_early() { self.state.step() } else { 0 }))
    }

    /// The stamp that its writes must pass.
    pub(crate) fn least_stamp(&self) -> Watermark {
        let above_copies = self.overlay().map(Move::above_copies);
        let above_plain_writes = self.fence.map(|fence| fence.floor).filter(|_| rule("versions_pass_all_plain_writes"));
        above_copies.max(above_plain_writes).unwrap_or_default()
    }

    /// The seal that one of its sets gets in the step with this number.
    pub(crate) fn seal(&self, set: &ShardSet, access: Access, step: u64) -> Seal {
        // A fence that is raised amid a move names the new set, and covers the old one too.
        let is_fenced =
            self.fence.is_some_and(|it| it.set == set.prefix || self.new_set().is_some_and(|new| it.set == new.prefix))
                || (self.has_tried_afresh() && set.prefix == self.id);
        if is_fenced { access.seal(step).fenced() } else { access.seal(step) }
    }

    /// The same for the set that takes its writes, which it may be about to leave.
    pub(crate) fn seal_of_shards(&self, step: u64) -> Seal {
        let is_leaving = self.moving.as_ref().is_some_and(|moving| moving.stage == Stage::Preparing);
        self.seal(&self.shards, if is_leaving { Access::NoFastWrites } else { Access::Open }, step)
    }

    /// Where an entry with this name, in any of the bucket's sets, lies in `set`.
    pub(crate) fn place(&self, set: &ShardSet, name: &Bytes) -> Key {
        let hash = short_hash(&[&self.id.0, names::shard_key(name)]);
        Key { partition: set.partitions[hash as usize % set.partitions.len()], name: set.rename(name) }
    }

    /// Where writes to `key` go, which may be of an earlier set.
    pub(crate) fn current_place(&self, key: &Key) -> Key {
        if key.bucket() == Some(self.shards.prefix) { key.clone() } else { self.place(&self.shards, &key.name) }
    }
}
