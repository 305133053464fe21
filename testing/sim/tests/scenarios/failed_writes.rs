//! A write that has failed may lie on one replica. It must undo nothing that is acknowledged afterwards, not even a change
//! that keeps the object's bytes, or finds nothing to do.

use cobble_objects::{Error, Summary, VersionId, Versioning};
use cobble_sim::{Calls, Failure, Setup, needs_rule};

use crate::{
    staging::without,
    swaps::{Scene, scene},
};

impl Scene<'_> {
    /// `failing` reaches the third replica alone, which `later` does not reach. Then repair has its way.
    async fn after_a_failure(&self, failing: impl AsyncFnOnce() -> Option<Failure>, later: impl AsyncFnOnce()) {
        let ([a, b, c], x) = (self.replicas, self.gateways[0]);
        self.until_equal(&self.replicas).await;
        let repair = self.w.stop_repair();
        let _lost = ["Store", "AcceptSwap"].map(|call| self.lose(call, x, &[a, b]));
        failing().await.expect("one copy is no quorum");
        assert_ne!(self.held(c).await, self.held(a).await);
        without(self.w, c, later).await;
        repair.release();
        self.until_equal(&self.replicas).await;
    }

    async fn replace(&self, deletes: bool) -> Option<Failure> {
        let x = self.gateways[0];
        if deletes { self.w.delete_object(x, &self.bucket, "k").await.err() } else { self.put(x).await.err() }
    }

    /// With how many tags it has.
    async fn object(&self) -> Option<(Summary, usize)> {
        let bucket = self.bucket.clone();
        let object = self.w.as_member(self.gateways[1], |it| async move { it.get(&bucket, "k").await });
        object.await.unwrap().map(|object| (object.summary, object.attributes.tags.len()))
    }
}

#[test]
fn a_write_that_had_failed_undoes_no_change_of_tags() {
    for deletes in [false, true] {
        scene(Setup::default(), async |s| {
            s.put(s.gateways[0]).await.unwrap();
            let (stored, _) = s.object().await.unwrap();
            let tag = async || s.w.tag_object(s.gateways[1], &s.bucket, "k").await.unwrap();
            s.after_a_failure(async || s.replace(deletes).await, tag).await;
            assert_eq!(s.object().await, Some((stored, 1)));
        });
    }
}

#[test]
fn nor_does_one_that_no_replica_had_got_yet() {
    scene(Setup::default(), async |s| {
        let [x, y] = s.gateways;
        s.put(x).await.unwrap();
        let ((stored, _), on_its_way) = (s.object().await.unwrap(), s.hold("Store", x, &[]));
        s.put(x).await.unwrap_err();
        s.w.tag_object(y, &s.bucket, "k").await.unwrap();
        on_its_way.release();
        s.w.wait(5).await;
        assert_eq!(s.object().await, Some((stored, 1)));
    });
}

#[test]
fn a_write_that_had_failed_replaces_no_object_that_was_sent_again() {
    for deletes in [false, true] {
        needs_rule("idle_change_buries_failed_writes", || {
            scene(Setup::default(), async |s| {
                s.put(s.gateways[0]).await.unwrap();
                let ((stored, _), bucket) = (s.object().await.unwrap(), s.bucket.clone());
                let send_again = async || {
                    let again =
                        s.w.as_member(s.gateways[1], |it| async move { it.reaffirm(&bucket, "k", stored).await });
                    again.await.unwrap();
                };
                s.after_a_failure(async || s.replace(deletes).await, send_again).await;
                assert_eq!(s.object().await, Some((stored, 0)));
            })
        });
    }
}

#[test]
fn a_write_that_had_failed_leaves_no_null_version_after_its_deletion() {
    for has_another_version in [false, true] {
        needs_rule("idle_change_buries_failed_writes", || {
            scene(Setup::default(), async |s| {
                let [x, y] = s.gateways;
                let bucket = s.w.set_versioning(x, &s.bucket, Versioning::Enabled).await.unwrap();
                if has_another_version {
                    s.w.put_version(x, &bucket, "k").await.unwrap();
                }
                let bucket = s.w.set_versioning(x, &s.bucket, Versioning::Suspended).await.unwrap();
                let put = async || {
                    // The copy of the current version is no part of the failure.
                    let _step_is_lost = s.lose("AcceptSwap", x, &s.replicas[..2]);
                    s.w.put_version(x, &bucket, "k").await.err()
                };
                s.until_equal(&s.replicas).await;
                let repair = s.w.stop_repair();
                put().await.expect("one copy is no quorum");
                let delete = async || s.w.delete_versions(y, &bucket, "k", &[VersionId::Null]).await.unwrap();
                without(s.w, s.replicas[2], delete).await;
                repair.release();
                s.until_equal(&s.replicas).await;
                assert_eq!(s.w.get_version(y, &bucket, "k", Some(VersionId::Null)).await.unwrap(), None);
                if has_another_version {
                    let current = s.w.get_version(y, &bucket, "k", None).await.unwrap().unwrap();
                    s.w.delete_versions(y, &bucket, "k", &[current]).await.unwrap();
                }
            })
        });
    }
}

#[test]
fn a_deletion_that_had_failed_takes_no_bucket_that_was_created_again() {
    needs_rule("creation_settles_a_deletion", || {
        Setup { sites: 5, partitions: 1, ..Setup::default() }.run(async |w| {
            let [a, b, c] = w.replicas("");
            let [x, y] = [0, 1].map(|index| w.nodes_except(&[a, b, c])[index]);
            let bucket = w.create_bucket(x, "photos").await.unwrap();
            w.wait(5).await;
            let (repair, beginning) = (w.stop_repair(), w.net().hold(Calls::named("Accept").from(x).replies()));
            let deletion = w.delete_bucket(x, &bucket);
            beginning.catches(3).await;
            let _lost = w.net().lose(Calls::named("Accept").from(x).to(a).to(b));
            beginning.release();
            deletion.await.unwrap_err();

            let created = without(w, c, async || w.create_bucket(y, "photos").await).await.unwrap();
            repair.release();
            w.wait(30).await;
            let found: Result<_, Error> = without(w, a, async || w.objects(c).current_bucket("photos").await).await;
            assert_eq!(found.unwrap().id, created.id);
        })
    });
}
