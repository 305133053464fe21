//! Telling all gateways how much a move has copied, since the running counts have each copy in both sets of shards.
//!
//! Invariant: no more is published than has been copied. A mover adds its own copies to what was published before it began
//! to list the entries that are left, so nothing counts twice, however many movers there are.

use std::time::Duration;

use cobble_model::mutation::rule;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::estimate::{CHARGE, Charge};
use crate::{Bucket, Objects, Usage};

const PUBLISHED_EVERY: Duration = Duration::from_secs(5);

/// What one mover knows to be copied, and when it last saw to publishing that.
pub(crate) struct Copies(Mutex<(Charge, Instant)>);

/// All moves of a bucket share one record in the gossip map.
fn name_of(bucket: &Bucket) -> Vec<u8> {
    [&b"usage/copied/"[..], &bucket.id.0].concat()
}

/// The least version of that record which belongs to the present move. Those of a later move are all higher.
fn first_version(bucket: &Bucket) -> Option<u64> {
    bucket.overlay().map(|moving| moving.first_step << u32::BITS)
}

impl Objects {
    pub(super) fn copied_of(&self, bucket: &Bucket) -> Charge {
        let Some(first) = first_version(bucket) else { return Charge::default() };
        let published = self.published(&name_of(bucket));
        if published.version >> u32::BITS == first >> u32::BITS { published.charge } else { Charge::default() }
    }

    /// Before the listing of what is left to copy.
    pub(crate) fn begin_copies(&self, bucket: &Bucket) -> Copies {
        Copies(Mutex::new((self.copied_of(bucket), Instant::now())))
    }

    pub(crate) fn note_copy(&self, bucket: &Bucket, copies: &Copies, entry: Usage) {
        let mut copies = copies.0.lock();
        copies.0 = copies.0.plus(entry.into());
        if copies.1.elapsed() >= PUBLISHED_EVERY {
            copies.1 = Instant::now();
            self.publish_copies(bucket, copies.0);
        }
    }

    pub(crate) fn end_copies(&self, bucket: &Bucket, copies: &Copies) {
        self.publish_copies(bucket, copies.0.lock().0);
    }

    /// Only if it makes a difference of a step to some quota.
    fn publish_copies(&self, bucket: &Bucket, copied: Charge) {
        let (name, published) = (name_of(bucket), self.copied_of(bucket));
        if let Some(first) = first_version(bucket)
            && self.limits_on(bucket).iter().any(|limit| copied.is_a_step_above(published, limit.quota))
            && let version = first.max(self.cluster.gossip().version(&name) + 1)
            && version >> u32::BITS == first >> u32::BITS
            && rule("mover_publishes_its_copies")
        {
            self.cluster.publish_soon(&name, version, CHARGE.encode(&copied));
        }
    }
}
