//! Uploads that gateways of format 7 have left half completed.

use cobble_sim::{Shows, known_issue};

use super::*;
use crate::staging::{SEVERAL_COLLECTIONS, collecting};

fn any_object() -> Condition {
    Condition { matches: Some(cobble_objects::Etags::Any), ..Condition::default() }
}

impl Scene<'_> {
    /// An upload that lists an attempt. If that `was_made`, a conditional write stands for its swap.
    async fn with_attempt(&self, was_made: bool) -> Upload {
        let upload = self.uploads(&format!("{was_made}"), 1).await.remove(0);
        let stamp = || {
            let key = upload.key.clone();
            self.at(self.near, |objects, bucket| async move { Ok(objects.get(&bucket, &key).await?.unwrap().stamp) })
        };
        // Housekeeping has had its first look by then.
        self.w.wait(120).await;
        self.put(&upload, "earlier").await;
        let base = stamp().await.unwrap();
        let (mut writer, Upload { key, id }) = (cobble_model::UploadId(0), upload.clone());
        if was_made {
            self.put_if(&upload, "made", any_object()).await;
            writer = stamp().await.unwrap().upload();
        }
        let listed = self.at(self.near, move |objects, bucket| async move {
            objects.make_up_attempt(&objects.multipart(&bucket, &key, id).await?, base, writer, UPLOADED).await
        });
        assert!(listed.await.unwrap());
        upload
    }

    /// The attempt's object is deleted, and the completion repeated once `meanwhile` has removed the tombstone.
    async fn repeat_after(&self, meanwhile: impl Future) -> (Upload, Result<Summary, Failure>) {
        let upload = self.with_attempt(true).await;
        self.delete(&upload).await;
        meanwhile.await;
        let repeated = self.complete(self.near, &upload).await;
        assert_eq!(self.held(&upload).await, "", "it was made again");
        (upload, repeated)
    }
}

#[test]
fn an_attempt_that_was_not_made_is_repeated_or_aborted() {
    for aborts in [false, true] {
        scene(calm(), None, async |s| {
            let upload = s.with_attempt(false).await;
            if aborts {
                s.abort(s.near, &upload).await.unwrap();
            }
            assert_eq!(s.complete(s.near, &upload).await.is_ok(), !aborts);
            assert_eq!(s.held(&upload).await, if aborts { "earlier" } else { "uploaded" });
        });
    }
}

#[test]
fn a_later_write_is_undone_only_if_the_attempt_was_not_made() {
    for (rule, on) in
        [("lineage_tells_of_an_attempt", any_object()), ("lineage_bridges_a_plain_write", Condition::default())]
    {
        needs_rule(rule, || {
            scene(calm(), None, async |s| {
                for was_made in [false, true] {
                    let upload = s.with_attempt(was_made).await;
                    s.put_if(&upload, "later", on.clone()).await;
                    s.complete(s.near, &upload).await.unwrap();
                    assert_eq!(s.held(&upload).await, if was_made { "later" } else { "uploaded" });
                }
            });
        });
    }
}

#[test]
fn housekeeping_finds_out_what_became_of_an_attempt_before_the_tombstones_go() {
    needs_rule("housekeeping_settles_attempts", || {
        let mut setup = calm();
        setup.tuning.collection_delay = Duration::from_secs(25 * 60);
        scene(setup, None, async |s| _ = s.repeat_after(s.w.wait(100 * 60)).await.1.unwrap());
    });
}

#[test]
fn a_move_finds_out_what_became_of_an_attempt_before_it_leaves_the_tombstones_behind() {
    needs_rule("move_settles_attempts", || {
        scene(calm(), None, async |s| {
            let moved = async {
                s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
                s.w.wait(1).await;
                s.w.buckets_have_moved().await;
            };
            s.repeat_after(moved).await.1.unwrap();
        });
    });
}

#[test]
fn an_upload_of_which_nothing_tells_is_not_made_again_and_can_be_ended() {
    needs_rule("attempt_leaves_only_on_proof", || {
        scene(collecting(), None, async |s| {
            let (upload, repeated) = s.repeat_after(s.w.wait(SEVERAL_COLLECTIONS)).await;
            assert!(matches!(repeated, Err(Failure::Objects(Error::UploadInDoubt))), "{repeated:?}");
            assert!(is_gone(&s.abort(s.near, &upload).await));
            assert_eq!(s.usage().await.uploads, 0);
        });
    });
}

/// Known issue 740.
#[test]
fn such_an_upload_gets_its_answer() {
    known_issue(Shows::Always, "UploadInDoubt", || {
        scene(collecting(), None, async |s| _ = s.repeat_after(s.w.wait(SEVERAL_COLLECTIONS)).await.1.unwrap());
    });
}

#[test]
fn housekeeping_ends_an_upload_that_was_left_open_behind_its_object() {
    needs_rule("housekeeping_settles_attempts", || {
        scene(calm(), None, async |s| {
            let (w, upload) = (s.w, s.uploads("k", 1).await.remove(0));
            let open = w.entries(s.near, PartitionId(0)).await;
            s.complete(s.near, &upload).await.unwrap();
            w.wait(3).await;
            for (key, now) in w.entries(s.near, PartitionId(0)).await {
                if key.kind() == Kind::RECEIPT || now.content.is_none() {
                    let before = open.iter().find(|it| *it.0.name == *key.name).and_then(|it| it.1.content.clone());
                    w.on(s.near, |cluster| async move { cluster.write(&key, before).await }).await.unwrap();
                }
            }
            w.wait(25 * 60).await;
            s.delete(&upload).await;
            s.complete(s.near, &upload).await.unwrap();
            assert_eq!(s.held(&upload).await, "", "it was made again");
        });
    });
}
