//! Closing a bucket or an account while a deletion by force counts, for the last time, what it would destroy.
//!
//! Invariant: a deletion lifts only its own suspension. That has the deletion's number, and any other replaces it.
//!
//! The number also names the node that counts, and says whether the count has passed. So if that node stops, whoever is
//! left lifts the suspension, or orders the deletion. Either is safe while the node still runs: it then cannot confirm, or
//! gives the same order.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_cluster::requester::urgently;
use cobble_model::{NodeId, PartitionId, id::short_hash, mutation::rule};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    Account, AccountState, Bucket, Doomed, Error, Objects, Result, Standing, accounts::StoredAccount,
    record::Registered,
};

/// It looks only at this node's memory.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// The parts of a deletion's number. The rest is random.
const NODE_BITS: u64 = u64::MAX << 32;
const CONFIRMED_BIT: u64 = 1;

fn bits_of(node: NodeId) -> u64 {
    short_hash(&[&node.0]) & NODE_BITS
}

/// The numbers of the counts that this node is making.
#[derive(Default)]
pub(crate) struct Running(Mutex<BTreeSet<u64>>);

fn counted_bucket(bucket: Bucket) -> Option<(Doomed, u64)> {
    let Standing::BeingCounted(number) = bucket.standing else { return None };
    bucket.exists().then(|| (Doomed::Bucket { id: bucket.id, name: bucket.name.clone() }, number))
}

fn counted_account(stored: StoredAccount) -> Option<(Doomed, u64)> {
    let Account { state: AccountState::BeingCounted(number), name, id, .. } = stored.into() else { return None };
    Some((Doomed::Account { name, id }, number))
}

pub(crate) fn is_being_counted(name: &[u8], value: &bytes::Bytes) -> bool {
    fn decoded<T: Registered>(name: &[u8], value: &bytes::Bytes) -> Option<T> {
        name.starts_with(T::PREFIX.as_bytes()).then(|| T::from_value(value).ok())?
    }
    decoded(name, value).and_then(counted_bucket).or_else(|| counted_account(decoded(name, value)?)).is_some()
}

/// Ends the counts that their nodes have abandoned.
pub(crate) async fn run(objects: Arc<Objects>) {
    loop {
        sleep(LOOK_EVERY).await;
        let buckets = objects.watched().filter_map(counted_bucket);
        for (doomed, number) in Vec::from_iter(buckets.chain(objects.watched().filter_map(counted_account))) {
            if objects.inherits_count(number)
                && rule("abandoned_count_is_ended")
                && let Err(error) = objects.end_count(&doomed, number).await
            {
                tracing::debug!(?doomed, %error, "a deletion that broke off will be looked at again");
            }
        }
    }
}

/// One deletion's suspension of what it would delete.
pub struct LastCount<'a> {
    objects: &'a Objects,
    doomed: &'a Doomed,
    number: u64,
}

impl Drop for LastCount<'_> {
    fn drop(&mut self) {
        self.objects.last_counts.0.lock().remove(&self.number);
    }
}

impl Objects {
    /// Suspends it, unless an operator has.
    pub async fn close_for_last_count<'a>(&'a self, doomed: &'a Doomed) -> Result<LastCount<'a>> {
        let number = bits_of(self.cluster.id()) | (self.cluster.random() & !(NODE_BITS | CONFIRMED_BIT));
        self.last_counts.0.lock().insert(number);
        let count = LastCount { objects: self, doomed, number };
        let close = |held| match held {
            Standing::Suspended => held,
            Standing::BeingCounted(other) if other & CONFIRMED_BIT != 0 => held,
            _ => count.own(),
        };
        count.change(close).await?;
        Ok(count)
    }

    fn inherits_count(&self, number: u64) -> bool {
        let is_counter = |node| bits_of(node) == number & NODE_BITS;
        if is_counter(self.cluster.id()) {
            return !self.last_counts.0.lock().contains(&number);
        }
        !self.cluster.known_nodes().iter().any(|node| is_counter(node.id) && self.cluster.is_up(node.id))
            && self.is_housekeeper_of(PartitionId::of(&number.to_le_bytes(), self.cluster.partitions()))
    }

    async fn end_count(self: &Arc<Self>, doomed: &Doomed, number: u64) -> Result<()> {
        let count = LastCount { objects: self, doomed, number };
        if number & CONFIRMED_BIT == 0 {
            return count.call_off().await.map(drop);
        }
        // This node's copy may be from before an operator's `restore`.
        if count.change(|held| held).await? == count.own() {
            self.delete_by_force(doomed.clone()).await?;
        }
        Ok(())
    }
}

impl LastCount<'_> {
    /// Lifts this deletion's suspension. Returns whether it is now served.
    pub async fn call_off(self) -> Result<bool> {
        Ok(self.replace_own_by(Standing::InService).await? == Standing::InService)
    }

    /// Decides on the deletion, so that no other lifts the suspension. Returns false if somebody has lifted it or taken it over.
    pub async fn confirm(self) -> Result<bool> {
        let confirmed = Standing::BeingCounted(self.number | CONFIRMED_BIT);
        Ok([confirmed, Standing::Suspended, Standing::Condemned].contains(&self.replace_own_by(confirmed).await?))
    }

    fn own(&self) -> Standing {
        Standing::BeingCounted(self.number)
    }

    async fn replace_own_by(&self, standing: Standing) -> Result<Standing> {
        self.change(|held| if held == self.own() { standing } else { held }).await
    }

    /// Returns the standing that is then in force.
    async fn change(&self, change: impl Fn(Standing) -> Standing + Send + Sync) -> Result<Standing> {
        match self.doomed {
            Doomed::Bucket { name, id } => {
                let bucket = self.objects.current_bucket(name).await?;
                if bucket.id != *id {
                    return Err(Error::BucketReplaced);
                }
                Ok(self.objects.change_standing(&bucket, change).await?.standing)
            }
            Doomed::Account { id, .. } => {
                let edited = self.objects.edit_account(id, |account| {
                    account.state = state_for(change(standing_for(account.state)));
                    Ok(())
                });
                Ok(standing_for(urgently(edited).await?.state))
            }
        }
    }
}

fn standing_for(state: AccountState) -> Standing {
    match state {
        AccountState::Active => Standing::InService,
        AccountState::Suspended => Standing::Suspended,
        AccountState::Deleted => Standing::Condemned,
        AccountState::BeingCounted(number) => Standing::BeingCounted(number),
    }
}

fn state_for(standing: Standing) -> AccountState {
    match standing {
        Standing::InService => AccountState::Active,
        Standing::Suspended => AccountState::Suspended,
        Standing::Condemned => AccountState::Deleted,
        Standing::BeingCounted(number) => AccountState::BeingCounted(number),
    }
}
