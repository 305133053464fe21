//! Keeping a failed write in a move's new set from undoing a later swap in the old one.
//!
//! Any entry of the new set lies over the old set's, whatever its stamp. A write that has reached one replica there, and
//! failed, would come out on top of all that was decided in the old set meanwhile.
//!
//! Invariant: while the old set can still change, a plain write of an object is sent to the new set only once a quorum
//! there has its **intent**. A key that has an intent is neither swapped nor written in the old set.

use std::collections::BTreeSet;

use cobble_cluster::{
    Error::{Moved, MovedMeanwhile},
    requester::regardless,
};
use cobble_model::{Key, Kind, mutation::Limit};
use parking_lot::Mutex;

use crate::{Bucket, Objects, Result, schema::names::INTENT};

/// Forgetting one costs a trip.
const MAX_DECLARED: Limit = Limit::new(1024, 3);

/// The intents that this gateway has stored.
#[derive(Default)]
pub(crate) struct Declared(Mutex<BTreeSet<Key>>);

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
        match Box::pin(regardless(self.cluster.write_above(&intent, None, bucket.least_stamp()))).await {
            // This move has ended, and the write will hear of the next.
            Err(Moved | MovedMeanwhile(_)) => return Ok(()),
            written => written?,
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
}
