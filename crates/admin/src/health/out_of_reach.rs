//! The buckets and members that partitions without a quorum affect.

use std::{collections::BTreeSet, sync::Arc};

use cobble_model::PartitionId;
use cobble_objects::Bucket;

use super::Reports;
use crate::{
    Admin,
    api::{Safety, Status},
    words::{counted, listed},
};

const NAMED: usize = 10;

impl Admin {
    /// Those of which some keys are in these partitions, so that they cannot be listed.
    pub(crate) fn buckets_in(&self, partitions: &BTreeSet<PartitionId>) -> Vec<Arc<Bucket>> {
        let mut buckets = self.objects.buckets();
        buckets.retain(|bucket| bucket.all_shards().any(|shard| partitions.contains(&shard)));
        buckets
    }

    /// A few sentences to follow others, or nothing.
    pub(super) fn affected(&self, status: &Status, reports: &Reports) -> String {
        if status.safety != Safety::Unavailable {
            return String::new();
        }
        let verdict = self.verdict(self.cluster.layout().as_deref(), reports, &self.cluster.weak_paths());
        let buckets = self.buckets_in(&verdict.without_quorum);
        let owners = BTreeSet::from_iter(buckets.iter().map(|bucket| &bucket.owner));
        let with_owner = |bucket: &Arc<Bucket>| {
            let owner = self.objects.known_account(&bucket.owner).map_or_else(|| bucket.owner.clone(), |it| it.name);
            format!("{} ({owner})", bucket.name)
        };
        let (all, named) = (counted(buckets.len(), "bucket"), listed(buckets.iter().take(NAMED).map(with_owner)));
        let all = format!(" Until then, {all} of {} cannot be listed", counted(owners.len(), "member"));
        match buckets.len() {
            0 => String::new(),
            1..=NAMED => format!("{all}: {named}."),
            _ => format!("{all}, among them {named}. `cobble bucket list --out-of-reach` shows all."),
        }
    }
}
