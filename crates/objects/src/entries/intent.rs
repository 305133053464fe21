//! Keeping a failed write in a move's new set from undoing a later swap in the old one.
//!
//! Any entry of the new set lies over the old set's, whatever its stamp. A write that has reached one replica there, and
//! failed, would come out on top of all that was decided in the old set meanwhile.
//!
//! Invariant: while the old set can still change, a plain write of an object is sent to the new set only once a quorum
//! there has its **intent**. No swap of a key that has an intent begins in the old set.
//!
//! If the write does not show, the swap **closes** the key in the old set, which takes only a quorum. The key is final there
//! from then on, so it is copied ahead of the others, and swapped in the new set.

use std::collections::{BTreeMap, BTreeSet};

use cobble_cluster::{Doubt, Outcome, Rank, Write};
use cobble_model::{
    BucketId, Key, Kind, PartitionId,
    mutation::{Limit, reached, rule},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Bucket, Objects, Result,
    schema::{names::INTENT, shards::Move},
};

/// Forgetting one costs a trip.
const MAX_DECLARED: Limit = Limit::new(1024, 3);

/// The intents that this gateway has stored.
#[derive(Default)]
pub(crate) struct Declared(Mutex<BTreeSet<Key>>);

/// Forgetting one costs a swap some seconds.
const MAX_CLOSABLE: usize = 1024;

/// From when the keys of an old shard may be closed.
#[derive(Default)]
pub(crate) struct Closable(Mutex<BTreeMap<(BucketId, PartitionId), Instant>>);

/// It is a tombstone, and so lasts until the move lifts its holds.
fn intent_for(key: &Key) -> Key {
    Key::new(key.partition, INTENT, &[key.rest()])
}

impl Objects {
    /// Comes before a plain write at `key`, which is in the new set, while the old one is open.
    pub(crate) async fn declare_intent(&self, bucket: &Bucket, key: &Key) -> Result<()> {
        if key.kind() != Kind::OBJECT {
            return Ok(());
        }
        let intent = intent_for(key);
        if self.declared.0.lock().contains(&intent) {
            return Ok(());
        }
        match self.cluster.try_write(&intent, Write { least: bucket.least_stamp(), ..Write::new(None) }).await? {
            // This move has ended, and the write will hear of the next.
            Outcome::NotSent(_) | Outcome::InDoubt(_, Doubt::Moved) => return Ok(()),
            written => written.done()?,
        };
        let mut declared = self.declared.0.lock();
        if declared.insert(intent) && declared.len() > MAX_DECLARED.get() {
            declared.clear();
        }
        Ok(())
    }

    /// Whether a plain write may have been sent to `key`, which is in the new set.
    pub(crate) async fn has_intent(&self, key: &Key) -> Result<bool> {
        Ok(key.kind() == Kind::OBJECT && self.cluster.read(&intent_for(key)).await?.entry.is_some())
    }

    /// The same for a key of an old set. Once the move is over, that set's seal keeps all swaps out.
    pub(crate) async fn has_intent_over(&self, bucket: &Bucket, old: &Key) -> Result<bool> {
        match self.record_of_leaving(bucket, old).await? {
            Some(newer) => self.has_intent(&newer.current_place(old)).await,
            None => Ok(false),
        }
    }

    /// Makes the entry at `old` final, whose key has an intent. Says whether it has, and otherwise it is too early.
    pub(crate) async fn close_key(&self, bucket: &Bucket, moving: &Move, old: &Key, rank: Rank) -> Result<bool> {
        let may_close = rule("key_with_an_intent_is_closed");
        if !may_close || self.closable_from(bucket, (moving.other.prefix, old.partition)).await? > Instant::now() {
            return Ok(false);
        }
        reached("key_closed_in_the_old_set");
        self.cluster.close_key(old, self.above_plain_writes(old).await?.max(moving.above_copies()), rank).await?;
        Ok(true)
    }

    /// The shard must be sealed on a quorum.
    async fn closable_from(&self, bucket: &Bucket, shard: (BucketId, PartitionId)) -> Result<Instant> {
        let queue = self.queues.of(&Key::new(shard.1, INTENT, &[&shard.0.0]));
        let _turn = queue.lock().await;
        if let Some(&from) = self.closable.0.lock().get(&shard) {
            return Ok(from);
        }
        let from = self.end_plain_writes(bucket).await?;
        let mut closable = self.closable.0.lock();
        if closable.len() >= MAX_CLOSABLE {
            closable.clear();
        }
        closable.insert(shard, from);
        Ok(from)
    }
}
