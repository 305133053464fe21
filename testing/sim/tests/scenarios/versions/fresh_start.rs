//! New buckets that get versioning while a site is away.

use std::sync::Arc;

use cobble_model::NodeId;
use cobble_objects::{Attributes, Bucket, BucketSettings, ListRequest, NewBucket, VersionId, Versioning};
use cobble_sim::{Failure, Setup, needs_rule};
use futures::future::join;
use tokio::time::{Duration, sleep};

use super::{Scene, calm, unversioned};
use crate::staging::missing_writes;

impl Scene<'_> {
    /// Enables versioning as a node of release 0.5 does.
    async fn start_afresh(&self) -> Result<Arc<Bucket>, Failure> {
        let bucket = self.bucket.clone();
        self.w.as_member(self.near, |it| async move { it.start_afresh(&bucket).await }).await?;
        self.w.set_versioning(self.near, &self.bucket, Versioning::Enabled).await
    }

    pub(super) async fn begin_upload(&self) -> Result<(), Failure> {
        let bucket = self.bucket.clone();
        let begun = self.w.as_member(self.far, |it| async move {
            it.begin_multipart(&bucket, "k", None, None, &Attributes::default()).await
        });
        begun.await.map(drop)
    }
}

#[test]
fn a_bucket_is_made_with_versioning_while_a_site_is_away() {
    unversioned(calm(), async |s| {
        s.w.crash(s.w.replicas("")[2]);
        s.w.wait(30).await;
        let settings = BucketSettings::default().with_versioning();
        let new = NewBucket { settings, ..NewBucket::default() };
        let made = s.w.as_member(s.near, |it| async move { it.create_bucket("backups", "owner", new).await });
        let s = Scene { bucket: made.await.unwrap(), ..s };
        let [first, second] = [s.put().await, s.put().await];
        s.w.heal().await;
        s.w.converge().await;
        assert_eq!(s.versions().await, [second, first]);
    });
}

/// Has `enable` give an empty bucket versioning, without the replica on which `fail` has left a deletion.
fn enable_beside_a_failed_write(setup: &Setup, fail: impl AsyncFn(&Scene, NodeId), enable: impl AsyncFn(&Scene)) {
    for unnoticed in [0, 30] {
        unversioned(setup.clone(), async |s| {
            let (third, repair) = (s.w.replicas("")[2], s.w.stop_repair());
            fail(&s, third).await;
            s.w.crash(third);
            s.w.wait(unnoticed).await;
            enable(&s).await;
            // These go by the record from before.
            let [first, second] = [s.put().await, s.put().await];
            assert_ne!(first, VersionId::Null);
            repair.release();
            s.w.heal().await;
            s.w.converge().await;
            assert_eq!(s.versions().await, [second, first]);
        })
    }
}

#[test]
fn an_empty_bucket_gets_versioning_without_the_replica_that_holds_a_failed_write() {
    let fail = async |s: &Scene<'_>, third| {
        let _lost = missing_writes(s.w, &s.w.nodes_except(&[third]));
        s.w.put_marker(s.far, &s.bucket, "k").await.unwrap_err();
    };
    enable_beside_a_failed_write(&Setup { fast_writes: false, ..calm() }, fail, async |s| {
        assert!(s.set(Versioning::Enabled).await.has_prefix(s.bucket.id))
    });
}

#[test]
fn a_gateway_follows_a_fresh_start_that_it_has_not_heard_of() {
    needs_rule("fence_may_mean_a_fresh_start", || {
        enable_beside_a_failed_write(
            &calm(),
            async |s, third| s.stray_delete(third).await,
            async |s| assert!(!s.start_afresh().await.unwrap().has_prefix(s.bucket.id)),
        )
    });
}

/// Begins a PUT or an upload in parts at each moment of a fresh start.
fn race(in_parts: bool) {
    let mut outcomes = Vec::new();
    for delay in (0..2400).step_by(40) {
        unversioned(calm(), async |s| {
            s.w.crash(s.w.replicas("")[2]);
            s.w.wait(30).await;
            let name = s.bucket.name.clone();
            let write = async {
                sleep(Duration::from_millis(delay)).await;
                match in_parts {
                    true => s.begin_upload().await,
                    false => s.w.put_version(s.far, &s.bucket, "k").await.map(drop),
                }
            };
            let (set, written) = join(s.start_afresh(), write).await;
            let count = s.w.as_member(s.near, |it| async move {
                let (bucket, all) = (it.current_bucket(&name).await?, ListRequest { limit: 9, ..<_>::default() });
                let objects = it.list(&bucket, all.clone()).await?.items.len();
                Ok(objects + it.list_multiparts(&bucket, all, None).await?.items.len())
            });
            written.unwrap_or_else(|error| panic!("after {delay} ms: {error:?}"));
            assert_eq!(count.await.unwrap(), 1, "after {delay} ms");
            outcomes.push(set.unwrap().has_prefix(s.bucket.id));
        });
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_fresh_start_loses_no_write_that_races_it() {
    race(false);
    needs_rule("upload_fails_a_fresh_start", || race(true));
    needs_rule("dropped_set_answers_nothing", || race(true));
}
