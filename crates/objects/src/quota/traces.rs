//! Bounding the [traces](crate::entries::traces) that a member can leave in a bucket that is open to imports.
//!
//! A trace outlasts its object, and an object may be deleted through any gateway or by a rule, whatever the quota says. So a
//! gateway counts each write or deletion that may bring a new key into play. Beyond an allowance it looks first.
//!
//! Invariant: a key that has an entry or a trace is never refused here.

use std::collections::BTreeMap;

use cobble_model::{BucketId, Key, mutation::rule};
use futures::future::try_join;

use super::QuotaLimit;
use crate::{Bucket, Error, Objects, Quota, Result, schema::names};

/// A trace takes about what an empty object does, which counts as 128 bytes. So a member can fill her quota with those and
/// empty it again.
const BYTES_PER_KEY: u64 = 64;
/// Overwrites are counted too, so a limit on objects leaves far more.
const KEYS_PER_OBJECT: u64 = 100;

/// How many keys this gateway has let pass in each bucket, and that bucket's name.
#[derive(Default)]
pub(super) struct Traces(BTreeMap<BucketId, (u64, String)>);

fn allowance(Quota { bytes, objects }: Quota) -> u64 {
    let by_objects = objects.map_or(u64::MAX, |objects| objects.saturating_mul(KEYS_PER_OBJECT));
    bytes.map_or(u64::MAX, |bytes| bytes / BYTES_PER_KEY).min(by_objects)
}

impl Objects {
    /// For a member's write or deletion of the object at `place`.
    pub(crate) async fn allow_a_trace(&self, bucket: &Bucket, place: &Key) -> Result<()> {
        if !bucket.keeps_traces() || !rule("traces_need_room") {
            return Ok(());
        }
        if self.limits_on(bucket).iter().all(|limit| self.count_a_key(limit, bucket)) {
            return Ok(());
        }
        let key = names::parse_object(&place.name)?;
        let look = try_join(self.read_entry(bucket, place), self.is_traced(bucket, &key, None));
        let ((_, entry), is_traced) = Box::pin(self.admit(look)).await?;
        if is_traced || entry.is_some_and(|it| it.content.is_some()) { Ok(()) } else { Err(Error::TooManyTraces) }
    }

    /// Says whether the allowance had room for it.
    fn count_a_key(&self, QuotaLimit { quota, book, .. }: &QuotaLimit, bucket: &Bucket) -> bool {
        let Traces(keys) = &mut *book.traces.lock();
        let has_room = |keys: &BTreeMap<_, (u64, _)>| keys.values().map(|it| it.0).sum::<u64>() < allowance(*quota);
        if !has_room(keys) {
            let is_open = |id: BucketId, name: &str| {
                self.cached::<Bucket>(name).is_some_and(|it| it.id == id && it.exists() && it.keeps_traces())
            };
            *keys =
                keys.iter().filter(|(id, (_, name))| is_open(**id, name)).map(|(id, it)| (*id, it.clone())).collect();
        }
        has_room(keys).then(|| keys.entry(bucket.id).or_insert_with(|| (0, bucket.name.clone())).0 += 1).is_some()
    }
}
