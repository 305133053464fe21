//! Every account's usage and traffic.
//!
//! Usage comes from the replicas' running counts, one quorum for each shard. That is bulk work, so it goes in compressed
//! bundles, and only as fast as members leave room for.

use std::{collections::BTreeMap, sync::Arc};

use cobble_activity::{Month, Traffic};
use cobble_cluster::Error::{NoQuorum, Overloaded};
use cobble_objects::{Account, Bucket, Error, Feed, Objects, Usage};
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;

use super::{Topic, aside};
use crate::{
    Admin,
    api::{AccountUsage, UsageDoubt, UsageReport, state_in_words},
};

/// A batch has 128 KiB, and so about 64 shards.
const WEIGHT_OF_A_SHARD: u64 = 2 << 10;
/// A pass ends when a batch keeps failing. The next leaves out what has lost its quorum since.
const PASSES: usize = 3;

/// An account's id, and its buckets.
type Holdings = Arc<(String, Vec<Bucket>)>;
type Counts = BTreeMap<String, (Usage, UsageDoubt)>;

async fn count_batch(objects: Arc<Objects>, batch: Arc<[Holdings]>, counts: Arc<Mutex<Counts>>) -> Result<(), Error> {
    let found = join_all(Vec::from_iter(batch.iter().map(|it| objects.usage_of(&it.1, drop).boxed()))).await;
    let mut outcome = Ok(());
    for (holdings, census) in batch.iter().zip(found) {
        match census {
            Ok(census) => drop(counts.lock().insert(holdings.0.clone(), (census.usage, (&census).into()))),
            // The batch is then tried again after a pause.
            Err(error @ Error::Cluster(Overloaded | NoQuorum { .. })) => outcome = Err(error),
            Err(_) => {}
        }
    }
    outcome
}

impl Admin {
    /// An account that could not be counted is left out.
    async fn count_all(&self, mut wanted: Vec<Holdings>) -> Counts {
        let counts = Arc::new(Mutex::new(Counts::new()));
        let weight = |it: &Holdings| it.1.iter().map(|bucket| bucket.shards().len() as u64 * WEIGHT_OF_A_SHARD).sum();
        for _ in 0..PASSES {
            let lost = self.recent_verdict().await.without_quorum;
            let is_in_reach = |bucket: &Bucket| bucket.all_shards().all(|shard| !lost.contains(&shard));
            wanted.retain(|it| !counts.lock().contains_key(&it.0) && it.1.iter().all(is_in_reach));
            let all = wanted.clone();
            let give = |feed: Feed<Holdings>| async move {
                feed.give(all, weight).await;
                Ok(())
            };
            let count = |objects, batch| count_batch(objects, batch, counts.clone()).boxed();
            let Err(error) = self.objects.work_off(give, count).await else { break };
            tracing::debug!(%error, "not every account was counted");
        }
        std::mem::take(&mut counts.lock())
    }

    /// `None` if the node is stopping.
    pub(crate) async fn usage_report(&self, month: Month) -> Option<UsageReport> {
        let objects = self.objects.clone();
        let (accounts, holdings) = aside(move || {
            let mut owned = BTreeMap::<String, Vec<Bucket>>::new();
            for bucket in objects.buckets() {
                owned.entry(bucket.owner.clone()).or_default().push(Arc::unwrap_or_clone(bucket));
            }
            let mut accounts = Vec::from_iter(objects.accounts().map(|it| blank_row(&it, owned.get(&it.id))));
            accounts.sort_by_cached_key(|row| (row.account.to_lowercase(), row.id.clone()));
            Some((accounts, Vec::from_iter(owned.into_iter().map(Arc::new))))
        })
        .await?;
        // One after the other, so that the traffic does not wait behind the counts.
        let (answer, nodes) = self.inquire(Topic::Traffic(month)).await;
        let counts = self.count_all(holdings).boxed().await;
        let fill = |row: AccountUsage| {
            let counted = counts.get(&row.id).copied().or((row.buckets == 0).then(Default::default));
            let Traffic { uploads, uploaded_bytes, downloads, downloaded_bytes } =
                answer.traffic.get(&row.id).copied().unwrap_or_default();
            let (bytes, objects) = counted.map(|(usage, _)| (usage.bytes, usage.objects)).unzip();
            let doubt = counted.map(|(_, doubt)| doubt).unwrap_or_default();
            AccountUsage { bytes, objects, doubt, uploads, uploaded_bytes, downloads, downloaded_bytes, ..row }
        };
        let (items, silent_nodes) = (accounts.into_iter().map(fill).collect(), self.silent_among(&nodes, &answer));
        Some(UsageReport { month: month.to_string(), items, silent_nodes })
    }
}

fn blank_row(account: &Account, buckets: Option<&Vec<Bucket>>) -> AccountUsage {
    AccountUsage {
        account: account.name.clone(),
        id: account.id.clone(),
        state: state_in_words(account.state).into(),
        buckets: buckets.map_or(0, Vec::len),
        quota: account.quota.into(),
        ..AccountUsage::default()
    }
}
