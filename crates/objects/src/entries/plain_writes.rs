//! Ending the plain writes to a set of shards without hearing from all its replicas.
//!
//! A plain write wins by its stamp, even if it has reached only a replica that is away. A seal on the other two cannot stop
//! it, so its gateway does: at its [last look](cobble_cluster::requester) it goes by a record that is fit to judge rights by.
//!
//! Invariant: once a record that turns plain writes away has been spread as a change of rights, none is sent under a stamp
//! that is fixed afterwards. One term of the stamp clock later, every gateway's clock has passed the earlier stamps.

use std::{sync::Arc, time::Duration};

use cobble_cluster::{
    Cluster,
    Error::{Fenced, Moved},
    requester::{self, Requester, on_behalf_of},
};
use cobble_model::{BucketId, Key, Kind, Watermark, mutation::rule};
use futures::{FutureExt, future::BoxFuture};
use tokio::time::Instant;

use crate::{Bucket, Objects, Result, record::Registered};

/// Adds the bucket's record to the last look of a plain write.
struct PlainWrite {
    client: Option<Arc<dyn Requester>>,
    cluster: Arc<Cluster>,
    register: Vec<u8>,
    id: BucketId,
    /// That of the record by which the write was begun.
    step: u64,
    set: Option<BucketId>,
}

impl PlainWrite {
    fn check_record(&self) -> cobble_cluster::Result<()> {
        let known = self.cluster.gossip().get(&self.register).and_then(|value| Bucket::from_value(&value).ok());
        match known.filter(|it| it.id == self.id && it.exists() && it.state.step() > self.step) {
            Some(later) if later.fence.is_some() => Err(Fenced),
            Some(later) if Some(later.shards.prefix) != self.set => Err(Moved),
            _ => Ok(()),
        }
    }
}

impl Requester for PlainWrite {
    /// A write that does not pass asks its replicas once more, whose seals then stand in for the record.
    fn passes_at_once(&self) -> bool {
        let is_fit = self.client.as_ref().map_or_else(|| self.cluster.judges_by_gossip(), |it| it.passes_at_once());
        is_fit && self.check_record().is_ok()
    }

    fn look(&self, unchanged_for: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        self.client.as_ref().map_or_else(|| async { Ok(()) }.boxed(), |it| it.look(unchanged_for))
    }

    fn look_before_plain_write(&self, unchanged_for: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        Box::pin(async move {
            if let Some(client) = &self.client {
                // It judges the client's rights again, and so refreshes the record.
                client.look_before_plain_write(unchanged_for).await?;
            }
            self.check_record()
        })
    }

    fn needs_only_a_probe(&self) -> bool {
        self.client.as_ref().is_some_and(|it| it.needs_only_a_probe())
    }

    fn note_progress(&self) {
        self.client.iter().for_each(|it| it.note_progress());
    }

    fn keep_waiting(&self) -> cobble_cluster::Result<()> {
        self.client.iter().try_for_each(|it| it.keep_waiting())
    }
}

impl Objects {
    /// Runs a plain write at `key`. It fails with [`Fenced`] or [`Moved`], and sends nothing more, if a later record says so.
    pub(crate) fn heeding_the_record<F: Future>(
        &self,
        bucket: &Bucket,
        key: &Key,
        write: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        if key.kind() != Kind::OBJECT || !rule("write_takes_the_latest_record") || !rule("last_look_heeds_the_record") {
            return write.left_future();
        }
        let plain = PlainWrite {
            client: requester::current(),
            cluster: self.cluster.clone(),
            register: Bucket::register(&bucket.name),
            id: bucket.id,
            step: bucket.state.step(),
            set: key.bucket(),
        };
        on_behalf_of(Arc::new(plain), write).right_future()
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
