//! A **fresh start** gives an empty bucket versioning with a replica away, by dropping its first set of shards. Only nodes of
//! release 0.5 begin one. The others must not be misled by it, until [`Format::OLDEST`](cobble_model::Format::OLDEST) is 10.
//!
//! Invariant: nothing is dropped that has been acknowledged or read. It goes as an attempt at
//! [deletion](crate::upkeep::deletion) does, except that an upload in parts makes it fail too.

cobble_model::mutant! {
    impl crate::Objects {
        /// Does what a node of release 0.5 does, for the simulator. The bucket must be new.
        pub async fn start_afresh(&self, bucket: &crate::Bucket) -> crate::Result<()> {
            use crate::{Bucket, schema::{bucket_state::State, names::KINDS, versioning::{Fence, Versioning}}};
            let begin = |held: &mut Bucket| {
                held.state.force_step();
                held.state.begin();
                held.fence = Some(Fence { set: held.fresh_prefix(), floor: Default::default() });
            };
            let record = &self.change_bucket(bucket, begin).await?;
            let attempt = record.state.step();
            let first = |kind| async move { self.scan_bucket(record, kind, b"").sealing(Some(attempt)).take(1).await };
            let is_empty = futures::future::try_join_all(KINDS.map(first)).await?.iter().all(Vec::is_empty);
            let end = |held: &mut Bucket| {
                if is_empty && held.state == (State::Deleting { attempt }) {
                    (held.shards.prefix, held.settings.versioning) = (held.fresh_prefix(), Some(Versioning::Enabled));
                    held.state.force_step();
                }
                held.state.fail(attempt);
            };
            self.change_bucket(bucket, end).await.map(drop)
        }
    }
}
