//! Deleting a bucket while gateways that have not heard of it go on writing.
//!
//! **No write is acknowledged into a deleted bucket, and no bucket is deleted with an acknowledged object in it.**
//!
//! Each attempt has a number, its **seal**. It sets the bucket's register to deleting, lists the shards on
//! replicas that store that number first, and then sets the register to deleted or back. A write's quorum shares a
//! replica with the listing's. Either that replica had the write before the number, and the listing shows it, or its
//! answer to the write reports the number. A gateway that is told of an attempt whose end it has not seen consults the
//! register, where it and the attempt race to decide, and exactly one of them wins.

use cobble_cluster::requester::regardless;
use cobble_model::{Kind, mutation::rule};
use tokio::time::Instant;

use crate::{Bucket, CONTENTION_TIMEOUT, Error, Objects, Result, schema::bucket_state::State};

/// How often at least a request tries that finds the bucket empty each time.
const MIN_ATTEMPTS: usize = 3;

impl Objects {
    /// Deletes a bucket if it holds no object. Its unfinished uploads go with it.
    pub async fn delete_bucket(&self, bucket: &Bucket) -> Result<()> {
        let began = Instant::now();
        for _ in (0..).take_while(|&attempts| attempts < MIN_ATTEMPTS || began.elapsed() < CONTENTION_TIMEOUT) {
            if self.attempt_deletion(bucket).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Says whether the bucket is gone. If not, the attempt saw no object, and a write or a change of settings ended it.
    async fn attempt_deletion(&self, bucket: &Bucket) -> Result<bool> {
        // Most refusals are found here, before any seal makes other gateways consult the register.
        if self.holds_objects(bucket, None).await? {
            return self.current(bucket).await.and(Err(Error::BucketNotEmpty));
        }
        let begun = self.change_bucket(bucket, |held| held.state.begin()).await?;
        let State::Deleting { attempt } = begun.state else { return Err(Error::NoSuchBucket) };
        let is_empty = !self.holds_objects(&begun, Some(attempt)).await?;
        let ended = self.change_bucket(bucket, |held| {
            // The next bucket of this name takes the date for that of the last write under it.
            let outcome = if is_empty { State::Deleted { at: self.now() } } else { State::Alive { steps: attempt } };
            held.state.end(attempt, outcome);
            if !held.exists() {
                held.settings = Default::default();
            }
        });
        // Settings and uploads may have been stored since the attempt began. If it is refused now, it stays open as after
        // a gateway's death, until the first object makes it fail.
        let takes_a_look = is_empty && rule("deletion_looks_again");
        match if takes_a_look { ended.await } else { regardless(ended).await } {
            // A move has made the attempt fail, and the bucket may well be empty.
            Ok(ended) if ended.exists() && takes_a_look && begun.moving.is_none() && ended.moving.is_some() => {
                return Err(Error::StillMoving);
            }
            Ok(ended) if ended.exists() && is_empty && rule("empty_bucket_is_tried_again") => return Ok(false),
            Ok(ended) if ended.exists() => return Err(Error::BucketNotEmpty),
            Ok(_) | Err(Error::BucketReplaced | Error::NoSuchBucket) => {}
            Err(error) => return Err(error),
        }
        if let Err(error) = regardless(self.clear_deleted(&begun)).await {
            tracing::debug!(bucket = bucket.name, %error, "left a deleted bucket's uploads to housekeeping");
        }
        Ok(true)
    }

    async fn holds_objects(&self, bucket: &Bucket, seal: Option<u64>) -> Result<bool> {
        let mut scan = self.scan_bucket(bucket, Kind::OBJECT, b"").sealing(seal);
        Ok(!scan.take(1).await?.is_empty())
    }
}
