//! Deleting a bucket or an account with all that it holds, on an operator's word.
//!
//! Invariant: nothing is deleted before an **order** for it is in a register, and the order stands until all is gone.
//! Every step may be taken by any node, twice, or late, since it names a bucket by its id and an account is never made
//! again. So if the node that took the order dies, another goes on.
//!
//! The bucket is closed to members first, then emptied, and then [deleted](crate::upkeep::deletion) as its owner would delete
//! it. A write that was under way makes that last step fail, and the bucket is emptied again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{BucketId, NodeId, PartitionId, mutation::rule};
use data_encoding::HEXLOWER;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{AccountState, Bucket, Error, Objects, Result, Standing, record::Registered};

/// For orders that nobody is working on. It looks only at this node's memory.
const LOOK_EVERY: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// Lets a deleted account's requests end that were under way, and might yet make a bucket.
const LAST_REQUESTS: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Doomed {
    Bucket { name: String, id: BucketId },
    Account { name: String, id: String },
}

impl Doomed {
    fn register_name(&self) -> String {
        match self {
            Self::Bucket { id, .. } => HEXLOWER.encode(&id.0),
            Self::Account { id, .. } => id.clone(),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Order {
    doomed: Doomed,
    /// The node that does the work while it is up. `None` when the work is done.
    worker: Option<NodeId>,
}

cobble_model::record!(const ORDER: Order = "order to delete");

impl Registered for Order {
    const PREFIX: &str = "deletion/";

    fn encode(&self) -> Bytes {
        ORDER.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(ORDER.decode(bytes)?)
    }

    fn is_tombstone(&self) -> bool {
        self.worker.is_none()
    }
}

/// The orders that this node is working on.
#[derive(Default)]
pub(crate) struct Running(Mutex<BTreeSet<String>>);

pub(crate) async fn run(objects: Arc<Objects>) {
    loop {
        sleep(LOOK_EVERY).await;
        objects.resume_deletions();
    }
}

impl Objects {
    /// Returns once members are shut out. The rest goes on in the background.
    pub async fn delete_by_force(self: &Arc<Self>, doomed: Doomed) -> Result<()> {
        self.set_worker(&doomed, Some(self.cluster.id())).await?;
        let closed = self.close(&doomed).await;
        self.work_on_order(doomed);
        closed
    }

    /// What is still being deleted, as far as this node has heard.
    pub fn forced_deletions(&self) -> Vec<Doomed> {
        self.all_cached::<Order>().filter(|order| order.worker.is_some()).map(|order| order.doomed).collect()
    }

    /// Takes up the orders that are this node's, and those of dead nodes for which it is the housekeeper.
    fn resume_deletions(self: &Arc<Self>) {
        for Order { doomed, worker } in self.all_cached() {
            let Some(worker) = worker.filter(|_| rule("forced_deletions_are_resumed")) else { continue };
            let partition = PartitionId::of(doomed.register_name().as_bytes(), self.cluster.partitions());
            if worker == self.cluster.id() || (!self.cluster.is_at_work(worker) && self.is_housekeeper_of(partition)) {
                self.work_on_order(doomed);
            }
        }
    }

    async fn set_worker(&self, doomed: &Doomed, worker: Option<NodeId>) -> Result<()> {
        self.change(&doomed.register_name(), |_| Some(Order { doomed: doomed.clone(), worker })).await.map(drop)
    }

    fn work_on_order(self: &Arc<Self>, doomed: Doomed) {
        if !self.deletions.0.lock().insert(doomed.register_name()) {
            return;
        }
        let objects = self.clone();
        self.cluster.spawn(async move {
            for failures in 1u32.. {
                let Err(error) = objects.carry_out(&doomed).await else { break };
                if failures > 8 && failures.is_power_of_two() {
                    tracing::warn!(?doomed, %error, "a deletion is held up");
                }
                sleep(RETRY_PAUSE * failures.isqrt().min(30)).await;
            }
            objects.deletions.0.lock().remove(&doomed.register_name());
        });
    }

    async fn carry_out(&self, doomed: &Doomed) -> Result<()> {
        match doomed {
            Doomed::Bucket { name, id } => self.destroy(name, *id).await?,
            Doomed::Account { id, .. } => {
                self.close(doomed).await?;
                sleep(LAST_REQUESTS).await;
                for bucket in self.buckets_of(id).await? {
                    self.destroy(&bucket.name, bucket.id).await?;
                }
                if !self.buckets_of(id).await?.is_empty() {
                    return Err(Error::Contended);
                }
            }
        }
        self.set_worker(doomed, None).await
    }

    async fn close(&self, doomed: &Doomed) -> Result<()> {
        match doomed {
            Doomed::Bucket { name, id } => self.condemn(name, *id).await.map(drop),
            Doomed::Account { id, .. } => match self.set_account_state(id, AccountState::Deleted).await {
                Ok(_) | Err(Error::NoSuchAccount) => Ok(()),
                Err(error) => Err(error),
            },
        }
    }

    /// `None` if it is gone already.
    async fn condemn(&self, name: &str, id: BucketId) -> Result<Option<Arc<Bucket>>> {
        let Some(bucket) = self.lookup::<Bucket>(name).await?.filter(|it| it.id == id) else { return Ok(None) };
        match self.set_standing(&bucket, Standing::Condemned).await {
            Err(Error::NoSuchBucket | Error::BucketReplaced) => Ok(None),
            condemned => condemned.map(Some),
        }
    }

    async fn destroy(&self, name: &str, id: BucketId) -> Result<()> {
        let Some(bucket) = self.condemn(name, id).await? else { return Ok(()) };
        // The old set of a move goes first, so that nothing is copied from it into one that is empty already.
        for set in bucket.sets().collect::<Vec<_>>().into_iter().rev() {
            self.erase_set(set).await?;
        }
        self.delete_bucket(&bucket).await
    }
}
