//! The rule by which a multipart upload takes effect once or never. `docs/internals/protocols/uploads.md` has the
//! argument.
//!
//! The upload's entry holds a **permit**, which names a time. A completion may [swap](crate::swap) only an entry of the
//! key that is stamped up to that time, and stamps its object after it. The permit is then **spent**, as it is by any
//! other write of the key.
//!
//! Invariant: a permit makes at most one object, and leaves the upload's entry only once it is spent.

use serde::{Deserialize, Serialize};

use crate::{BucketId, Stamp, UploadId, Watermark, mutation::rule};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Permit {
    /// It names the sighting of the permit's object.
    pub id: UploadId,
    /// The only set of shards in which it holds. Stamps in different sets cannot be compared.
    pub set: BucketId,
    pub until: Watermark,
}

impl Permit {
    /// Whether it may let a completion replace what a read has found in `set`. Only the swap can tell that of a key
    /// without an entry, whose tombstone may have been purged.
    pub fn may_cover(self, set: BucketId, stamp: Option<Stamp>) -> bool {
        set == self.set && stamp.is_none_or(|stamp| stamp <= self.until)
    }

    /// Whether that read proves that it will make no object any more. `newest` is the set that the bucket has, or is
    /// moving to. Absence proves nothing, since a swap may still find a replica that has purged nothing.
    pub fn is_spent(self, set: BucketId, stamp: Option<Stamp>, newest: BucketId) -> bool {
        match stamp {
            Some(stamp) if set == self.set => stamp > self.until,
            Some(_) => self.set != newest,
            None => !rule("absence_spends_no_permit"),
        }
    }
}
