//! How far the buckets have come that are moving to new shards.

use std::{collections::BTreeMap, time::Duration};

use cobble_objects::Bucket;
use futures::future::{join, join_all};
use tokio::time::timeout;

use crate::{
    Admin,
    api::{MoveProgress, ShardMove},
};

/// A count asks every shard, so a status has no more than this many, and does not wait for a shard without a quorum.
const MOST_COUNTED: usize = 8;
const COUNTING_TIME: Duration = Duration::from_secs(3);

fn uncounted(bucket: &Bucket) -> Option<ShardMove> {
    let (stage, count) = bucket.moving_to()?;
    Some(ShardMove { stage: format!("{stage:?}").to_lowercase(), count, progress: None, waits_for: None })
}

impl Admin {
    pub(crate) async fn move_of(&self, bucket: &Bucket) -> Option<ShardMove> {
        let counted = timeout(COUNTING_TIME, self.objects.progress_of_move(bucket));
        let (counted, obstacle) = join(counted, timeout(COUNTING_TIME, self.objects.obstacle_of_move(bucket))).await;
        let progress = counted.ok().and_then(Result::ok).flatten().map(|(done, total)| MoveProgress { done, total });
        Some(ShardMove { progress, waits_for: obstacle.ok().flatten().map(Into::into), ..uncounted(bucket)? })
    }

    pub(super) async fn moving_buckets(&self) -> BTreeMap<String, ShardMove> {
        let describe = async |(index, bucket): (usize, Bucket)| {
            let moving = if index < MOST_COUNTED { self.move_of(&bucket).await } else { uncounted(&bucket) };
            Some((bucket.name, moving?))
        };
        join_all(self.objects.moving_buckets().into_iter().enumerate().map(describe))
            .await
            .into_iter()
            .flatten()
            .collect()
    }
}
