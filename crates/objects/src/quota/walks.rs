//! [Walking](crate::buckets::walk) a quota's buckets, where the running counts cannot tell whether a write fits.
//!
//! A walk outlasts the write that began it, so that a retry gains by it. It stands until its bucket changes, so a full
//! account is walked once, and each further refusal costs only a count.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_cluster::bulk::in_bulk;
use tokio::sync::Notify;

use super::{
    QuotaLimit,
    counts::{Budget, Scope, cost_of_asking},
};
use crate::{Objects, Result};

/// One gateway walks 1,000 entries a second for one quota on average, which is about 100 kB.
const TIME_PER_ENTRY: Duration = Duration::from_millis(1);
/// A longer walk gives way to members' requests.
const SHORT_WALK: u64 = 10_000;

impl Objects {
    /// It does nothing while another walk runs, or is not yet paid for.
    pub(super) fn begin_walk(self: &Arc<Self>, limit: &QuotaLimit, has_walked: Arc<Notify>) {
        let Some(mut budget) = limit.book.walking.clone().try_lock_owned().ok().filter(|it| it.is_open()) else {
            return;
        };
        let (objects, limit) = (self.clone(), limit.clone());
        self.cluster.spawn(async move {
            if let Err(error) = objects.walk_and_count(&limit, &mut budget, &has_walked).await {
                tracing::debug!(%error, "could not list what a quota holds");
            }
        });
    }

    async fn walk_and_count(&self, limit: &QuotaLimit, budget: &mut Budget, has_walked: &Notify) -> Result<()> {
        let in_doubt = limit.book.counts.lock().begin_walk();
        if in_doubt.is_empty() {
            return Ok(());
        }
        let entries: u64 = in_doubt.iter().map(|(count, _)| count.entries_to_walk()).sum();
        let of_shards = cost_of_asking(in_doubt.iter().map(|(count, _)| &count.bucket));
        budget.spend(of_shards + TIME_PER_ENTRY * entries.try_into().unwrap_or(u32::MAX));
        let mut walks = BTreeMap::new();
        for (count, at) in &in_doubt {
            let walk = Box::pin(self.walk(count));
            walks.insert(count.bucket.id, (if entries > SHORT_WALK { in_bulk(walk).await } else { walk.await }?, *at));
        }
        let mut budgets = limit.book.counting.lock().await;
        let scope = if budgets.of_all.is_open() { Scope::All } else { Scope::Only(walks.keys().copied().collect()) };
        self.recount(limit, &mut budgets, scope, walks).await?;
        has_walked.notify_one();
        Ok(())
    }
}
