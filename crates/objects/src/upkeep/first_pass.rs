//! Seeing the first [pass](super::housekeeping) of new lifecycle rules through, whatever becomes of the node that took them.
//!
//! Invariant: a pass stays **owed**, in a register, until one has succeeded that began later, or several have failed. Nothing
//! here bears on what is deleted, and the daily pass makes up for whatever is missed.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{BucketId, Format, NodeId, PartitionId, mutation::rule};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Bucket, Objects, Result, record::Registered};

/// It looks only at this node's memory.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Each attempt scans the bucket from its start.
const ATTEMPTS: u8 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct OwedPass {
    name: String,
    id: BucketId,
    /// Drawn at each change of the rules, so that a pass by the earlier ones does not count.
    change: u64,
    /// The node that makes it while it is up.
    worker: NodeId,
    attempts_left: u8,
}

cobble_model::record!(const OWED_PASS: OwedPass = "owed pass of lifecycle rules");

impl Registered for OwedPass {
    const PREFIX: &str = "first-pass/";

    fn encode(&self) -> Bytes {
        OWED_PASS.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(OWED_PASS.decode(bytes)?)
    }

    fn is_tombstone(&self) -> bool {
        self.attempts_left == 0
    }
}

/// Takes up the passes that this node owes, and those of dead nodes for which it is the housekeeper.
pub(crate) async fn run(objects: Arc<Objects>) {
    loop {
        sleep(LOOK_EVERY).await;
        for owed in objects.all_cached::<OwedPass>().filter(|owed| objects.should_resume(owed)) {
            match objects.lookup::<Bucket>(&owed.name).await {
                Ok(Some(bucket)) if bucket.id == owed.id && bucket.exists() => objects.tidy_soon(bucket.into()),
                Ok(_) => objects.note_end_of_pass(&owed, true).await,
                Err(error) => tracing::debug!(bucket = owed.name, %error, "an owed pass will be looked at again"),
            }
        }
    }
}

impl Objects {
    /// The rules are in force already, so a failure here is none of their request.
    pub(super) async fn note_pass_as_owed(&self, bucket: &Bucket) {
        let (change, worker) = (self.cluster.random(), self.cluster.id());
        let owed = OwedPass { name: bucket.name.clone(), id: bucket.id, change, worker, attempts_left: ATTEMPTS };
        if self.cluster.has_format(Format::RELEASE_0_5)
            && let Err(error) = self.change(&bucket.name, |_| Some(owed.clone())).await
        {
            tracing::debug!(bucket = bucket.name, %error, "only this node knows that a pass is owed");
        }
    }

    pub(super) fn owed_pass(&self, bucket: &Bucket) -> Option<OwedPass> {
        self.cached::<OwedPass>(&bucket.name).filter(|owed| owed.id == bucket.id && !owed.is_tombstone())
    }

    /// If this fails, the pass is made again.
    pub(super) async fn note_end_of_pass(&self, owed: &OwedPass, has_succeeded: bool) {
        let attempts_left = if has_succeeded { 0 } else { owed.attempts_left.saturating_sub(1) };
        let end = |held: Option<OwedPass>| {
            let held = held.filter(|held| held.change == owed.change && held.attempts_left > attempts_left)?;
            Some(OwedPass { attempts_left, ..held })
        };
        if let Err(error) = self.change(&owed.name, end).await {
            tracing::debug!(bucket = owed.name, %error, "a pass stays owed");
        }
    }

    fn should_resume(&self, owed: &OwedPass) -> bool {
        let is_heir = || self.is_housekeeper_of(PartitionId::of(owed.name.as_bytes(), self.cluster.partitions()));
        !owed.is_tombstone()
            && !self.passes.include(owed.id)
            && (owed.worker == self.cluster.id() || (!self.cluster.is_at_work(owed.worker) && is_heir()))
            && rule("first_pass_is_resumed")
    }
}
