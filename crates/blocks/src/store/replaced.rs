//! Hints of which references to check first.
//!
//! The sweep takes a day or more for all of a full node's. So one replica of each large object that is deleted or replaced
//! tells all nodes of its upload. A hint proves nothing, and one that is lost only leaves that room to the sweep.

use std::collections::{BTreeMap, BTreeSet};

use cobble_model::{Key, PartitionId, Stamp, UploadId, format::leading_fields, mutation::Limit};
use parking_lot::Mutex;

/// An object of this size or less lies in its entry.
const LARGEST_WITHOUT_BLOCKS: u64 = 16 << 10;
/// What a node tells at once: 256 kB to each other node, twice in a collection delay.
const MAX_TO_TELL: Limit = Limit::new(1 << 16, 4);
/// About 10 MB.
const MAX_HEARD: Limit = Limit::new(1 << 20, 8);
/// How often a hint is followed. The proof may have to wait for the watermarks, or for a replica that is away.
const TRIES: u8 = 48;

/// Half of an upload's id. Among a full node's references, a thousand hints name one more by chance.
pub(crate) type Hint = [u8; 4];

pub(crate) fn hint(UploadId(upload): UploadId) -> Hint {
    ((upload ^ upload >> 32) as u32).to_le_bytes()
}

#[derive(Default)]
pub(crate) struct Replaced {
    to_tell: Mutex<Vec<(PartitionId, UploadId)>>,
    /// With how often each has been followed.
    heard: Mutex<BTreeMap<Hint, u8>>,
}

impl Replaced {
    pub(super) fn note(&self, key: &Key, stamp: Stamp, head: &[u8]) {
        if key.kind().is_in_a_bucket() && leading_fields(head).is_some_and(|size: u64| size > LARGEST_WITHOUT_BLOCKS) {
            let mut to_tell = self.to_tell.lock();
            if to_tell.len() < 3 * MAX_TO_TELL.get() {
                to_tell.push((key.partition, stamp.upload()));
            }
        }
    }

    pub(crate) fn take_own(&self, is_own: impl Fn(PartitionId, UploadId) -> bool) -> Vec<Hint> {
        let all = std::mem::take(&mut *self.to_tell.lock()).into_iter();
        all.filter(|&(partition, upload)| is_own(partition, upload))
            .map(|it| hint(it.1))
            .take(MAX_TO_TELL.get())
            .collect()
    }

    pub(crate) fn hear(&self, hints: Vec<Hint>) {
        let mut heard = self.heard.lock();
        let room = MAX_HEARD.get().saturating_sub(heard.len());
        heard.extend(hints.into_iter().take(room).map(|hint| (hint, 0)));
    }

    pub(crate) fn take_heard(&self) -> BTreeMap<Hint, u8> {
        std::mem::take(&mut self.heard.lock())
    }

    /// Keeps those of the hints that were `followed` for another time which have `led` to a reference.
    pub(crate) fn keep(&self, followed: BTreeMap<Hint, u8>, led: &BTreeSet<Hint>) {
        let kept = followed.into_iter().filter(|(hint, tries)| led.contains(hint) && tries + 1 < TRIES);
        self.heard.lock().extend(kept.map(|(hint, tries)| (hint, tries + 1)));
    }
}
