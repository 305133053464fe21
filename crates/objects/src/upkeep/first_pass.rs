//! Seeing the first [pass](super::housekeeping) of new lifecycle rules through, whatever becomes of the node that took them.
//!
//! Invariant: a pass stays **owed** until one has succeeded that began later, or several have failed for other reasons than
//! absent sites. It is owed in a register, or in this node's memory if no register takes it. Nothing here bears on what is
//! deleted, and the daily pass makes up for whatever is missed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::Error::NoQuorum;
use cobble_model::{BucketId, NodeId, PartitionId, mutation::rule};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Bucket, Error, Objects, Result, record::Registered};

/// It looks only at this node's memory.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Each attempt scans the bucket from its start.
const ATTEMPTS: u8 = 8;

/// The passes that only this node knows to be owed. There is at most one for each bucket.
#[derive(Default)]
pub(super) struct Unregistered(Mutex<BTreeMap<BucketId, OwedPass>>);

impl Unregistered {
    /// Returns whether it was one of these.
    fn note_end(&self, owed: &OwedPass, attempts_left: u8) -> bool {
        let mut all = self.0.lock();
        let Some(held) = all.get_mut(&owed.id).filter(|held| held.change == owed.change) else { return false };
        held.attempts_left = attempts_left;
        if held.is_tombstone() {
            all.remove(&owed.id);
        }
        true
    }
}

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
    sleep(LOOK_EVERY).await;
    loop {
        let unregistered = objects.passes.unregistered.0.lock().clone().into_values();
        for owed in objects.all_cached().chain(unregistered).filter(|owed| objects.should_resume(owed)) {
            match objects.lookup::<Bucket>(&owed.name).await {
                Ok(Some(bucket)) if bucket.id == owed.id && bucket.exists() => objects.tidy_soon(bucket.into()),
                Ok(_) => objects.note_end_of_pass(&owed, &Ok(())).await,
                Err(error) => tracing::debug!(bucket = owed.name, %error, "an owed pass will be looked at again"),
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

impl Objects {
    /// The rules are in force already, so a failure here is none of their request.
    pub(super) async fn note_pass_as_owed(&self, bucket: &Bucket) {
        let (change, worker) = (self.cluster.random(), self.cluster.id());
        let owed = OwedPass { name: bucket.name.clone(), id: bucket.id, change, worker, attempts_left: ATTEMPTS };
        let Err(error) = self.change(&bucket.name, |_| Some(owed.clone())).await else { return };
        tracing::debug!(bucket = bucket.name, %error, "only this node knows that a pass is owed");
        if rule("unregistered_pass_is_owed") {
            self.passes.unregistered.0.lock().insert(bucket.id, owed);
        }
    }

    pub(super) fn owed_pass(&self, bucket: &Bucket) -> Option<OwedPass> {
        let unregistered = self.passes.unregistered.0.lock().get(&bucket.id).cloned();
        unregistered.or_else(|| self.cached(&bucket.name)).filter(|owed| owed.id == bucket.id && !owed.is_tombstone())
    }

    /// If this fails, the pass is made again.
    pub(super) async fn note_end_of_pass(&self, owed: &OwedPass, outcome: &Result<()>) {
        let attempts_left = match outcome {
            Ok(()) => 0,
            Err(Error::Cluster(NoQuorum { unreachable }))
                if !unreachable.is_empty() && rule("outage_costs_no_pass") =>
            {
                return;
            }
            Err(_) => owed.attempts_left.saturating_sub(1),
        };
        if self.passes.unregistered.note_end(owed, attempts_left) {
            return;
        }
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
