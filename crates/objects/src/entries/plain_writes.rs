//! Ending the plain writes to a set of shards without hearing from all its replicas.
//!
//! A plain write wins by its stamp, even if it has reached only a replica that is away. A seal on the other two cannot stop
//! it, so its gateway does: at its [last look](cobble_cluster::requester) it goes by a record that is fit to judge rights by.
//!
//! Invariant: once a record that turns plain writes away has been spread as a change of rights, none is sent under a stamp
//! that is fixed afterwards. One term of the stamp clock later, every gateway's clock has passed the earlier stamps.

use cobble_cluster::{Obstacle, Record, requester::Requester};
use cobble_model::{Key, Kind, Watermark, mutation::rule};
use tokio::time::Instant;

use crate::{Bucket, Objects, Result, record::Registered};

impl Objects {
    /// What this node's copy of the record says to a plain write at `key`, which has begun by `bucket`.
    pub(crate) fn judge_plain_write(&self, bucket: &Bucket, key: &Key, requester: Option<&dyn Requester>) -> Record {
        if key.kind() != Kind::OBJECT || !rule("write_takes_the_latest_record") || !rule("last_look_heeds_the_record") {
            return Record::Allows;
        }
        match self.known_later(bucket) {
            Some(later) if later.fence.is_some() => Record::Refuses(Obstacle::Fenced),
            Some(later) if Some(later.shards.prefix) != key.bucket() => Record::Refuses(Obstacle::Moved),
            // A requester sees to it that the copy is fit to judge its rights by.
            _ if requester.is_none() && !self.cluster.judges_by_gossip() => Record::MayBeStale,
            _ => Record::Allows,
        }
    }

    /// Makes every gateway go by this record, whose seal must be on a quorum already. Returns the time from which
    /// [`Self::above_plain_writes`] holds for the shards from which it turns plain writes away.
    pub(crate) async fn end_plain_writes(&self, bucket: &Bucket) -> Result<Instant> {
        self.cluster.hear_most_sites().await?;
        self.current(bucket).await?;
        self.cluster.spread_again(&Bucket::register(&bucket.name)).await?;
        Ok(Instant::now() + self.cluster.stamp_term())
    }

    /// A time that no plain write to this key's shard has passed, or ever will.
    pub(crate) async fn above_plain_writes(&self, key: &Key) -> Result<Watermark> {
        Ok(Watermark::at(self.cluster.time_past_failed_writes(key).await?.micros()))
    }
}
