//! A version whose blocks are lost goes wherever any other would.

use bytes::Bytes;
use cobble_model::{BLOCK_SIZE, ranges::only};
use cobble_sim::fake::Image;

use super::*;
use crate::staging::accept_loss;

impl Scene<'_> {
    /// Returns what one of the disks had.
    async fn lose_all_blocks(&self) -> Image {
        self.w.wait(15).await;
        let before = self.w.disk(self.near).image();
        self.w.nodes().into_iter().for_each(|node| self.w.disk(node).tamper(|image| image.blocks.clear()));
        before
    }
}

#[test]
fn a_lost_version_is_archived_moved_and_promoted_and_is_whole_if_its_block_returns() {
    needs_rule("lost_block_is_claimed", || {
        scene(async |s| {
            let lost = s.put().await;
            let before = s.lose_all_blocks().await;
            let newer = s.put().await;
            s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
            s.w.buckets_have_moved().await;
            s.delete(&[newer]).await;
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.w.cluster(s.near).lost_objects().len(), 1);

            s.w.disk(s.near).tamper(|image| image.blocks.extend(before.blocks));
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.versions().await, [lost]);
            s.delete(&[lost]).await;
            s.until_blocks_are(0).await;
        })
    });
}

/// With small limits, a body of two blocks has its list in a third.
fn with_a_long_body(scenario: impl AsyncFnOnce(&Scene, &dyn Fn() -> futures::future::LocalBoxFuture<'static, bool>)) {
    scene_in(Setup { small_limits: true, ..collecting() }, async |s| {
        let (w, bucket, near) = (s.w.clone(), s.bucket.clone(), s.near);
        let put = move |size: usize| {
            let (bucket, body) = (bucket.clone(), Bytes::from(vec![1; size]));
            w.as_member(near, |it| async move { it.put(&bucket, "long", body).await })
        };
        put(BLOCK_SIZE + 1).await.unwrap();
        scenario(&s, &|| Box::pin(futures::FutureExt::map(put(1), |stored| stored.is_ok()))).await;
    })
}

#[test]
fn a_key_can_be_written_although_its_list_of_blocks_is_lost() {
    needs_rule("references_stand_in_for_a_lost_list", || {
        with_a_long_body(async |s, overwrites| {
            let before = s.lose_all_blocks().await;
            assert!(overwrites().await);
            s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
            s.w.buckets_have_moved().await;
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;

            s.w.disk(s.near).tamper(|image| image.blocks.extend(before.blocks));
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.w.disk(s.near).image().blocks.len(), 3);
        })
    });
}

#[test]
fn a_list_of_blocks_that_is_missing_for_a_while_loses_none_of_them() {
    with_a_long_body(async |s, overwrites| {
        s.w.wait(15).await;
        let before: Vec<_> = s.w.nodes().into_iter().map(|node| (node, s.w.disk(node).image())).collect();
        s.lose_all_blocks().await;
        overwrites().await;
        for (node, image) in before {
            s.w.disk(node).tamper(|now| now.blocks.extend(image.blocks));
        }
        s.w.wait(4 * SEVERAL_COLLECTIONS).await;
        assert_eq!(s.w.disk(s.near).image().blocks.len(), 3);
    })
}

#[test]
fn a_list_of_blocks_that_only_cannot_be_read_for_now_is_not_given_up() {
    with_a_long_body(async |s, overwrites| {
        s.w.wait(15).await;
        s.w.nodes().into_iter().for_each(|node| s.w.disk(node).fail_block_reads());
        overwrites().await;
        s.w.wait(4 * SEVERAL_COLLECTIONS).await;
        s.w.heal().await;
        s.w.until("it is overwritten", async || overwrites().await).await;
        s.w.wait(4 * SEVERAL_COLLECTIONS).await;
        assert_eq!(s.w.disk(s.near).image().blocks.len(), 3);
    })
}

#[derive(PartialEq)]
enum OldBlock {
    Freed,
    /// Another object keeps it.
    Shared,
    /// The object is not overwritten, and its block is only out of sight.
    Unmounted,
    /// Its version is an old one, and is deleted by its id.
    Archived,
    /// It is freed. Its version was uploaded in parts, and the key was written while that went on.
    InParts,
    /// It is unmounted, and its references are lost too.
    Unreferenced,
}

/// An object is overwritten. Then every replica loses the key's rows, finds the old ones in their
/// place, and the loss is accepted. Its answers are not judged.
fn after_a_revival(block_is: OldBlock, scenario: impl AsyncFnOnce(&Scene, Vec<Image>)) {
    unversioned(Setup { partitions: 1, ..collecting() }, async |s| {
        let s =
            if block_is == OldBlock::Archived { Scene { bucket: s.set(Versioning::Enabled).await, ..s } } else { s };
        let put = |key: &'static str, byte: u8| {
            let (bucket, body) = (s.bucket.clone(), Bytes::from(vec![byte; 20_000]));
            s.w.as_member(s.near, move |it| async move { it.put(&bucket, key, body).await })
        };
        if block_is == OldBlock::InParts {
            s.upload_around_a_write().await;
        } else {
            put("photo", 1).await.unwrap();
        }
        let bucket = s.bucket.clone();
        let first = s.w.as_member(s.near, |it| async move { it.get(&bucket, "photo").await }).await.unwrap();
        let first = first.unwrap().summary.version;
        if block_is == OldBlock::Archived {
            put("photo", 2).await.unwrap();
        } else if block_is == OldBlock::Shared {
            put("twin", 1).await.unwrap();
        }
        s.w.wait(SEVERAL_COLLECTIONS).await;
        let mut earlier = s.w.replicas("").map(|node| s.w.disk(node).image());
        let hash = earlier[0].blocks.keys().next().unwrap().1;
        let is_lost_reference =
            |row: &[u8]| block_is == OldBlock::Unreferenced && row.windows(32).any(|it| it == hash.0);
        for image in &mut earlier {
            image.rows = image.rows.clone().into_iter().filter(|(row, _)| !is_lost_reference(row)).collect();
        }
        if matches!(block_is, OldBlock::Unmounted | OldBlock::Unreferenced) {
            s.lose_all_blocks().await;
        } else if block_is == OldBlock::Archived {
            let bucket = s.bucket.clone();
            let delete = move |it: Arc<cobble_objects::Objects>| async move {
                it.delete_versions(&bucket, "photo", &[(first, &Default::default())]).await.map(drop)
            };
            s.w.as_member(s.near, delete).await.unwrap();
            s.w.wait(SEVERAL_COLLECTIONS).await;
            s.until_blocks_are(1).await;
        } else {
            put("photo", 2).await.unwrap();
            s.w.wait(SEVERAL_COLLECTIONS).await;
            s.until_blocks_are(if block_is == OldBlock::Shared { 2 } else { 1 }).await;
        }
        s.w.replicas("").into_iter().for_each(|node| s.w.crash(node));
        for (node, earlier) in s.w.replicas("").into_iter().zip(&earlier) {
            s.w.disk(node).tamper(|image| {
                let is_its =
                    |row: &[u8]| row.windows(5).any(|it| it == b"photo") && !row.windows(6).any(|it| it == b"photos");
                let rows = image.rows.keys().chain(earlier.rows.keys());
                let lost = rows
                    .filter(|row| row[0] == b'x' || b"ev".contains(&row[0]) && is_its(row) || is_lost_reference(row));
                let lost: Vec<_> = lost.map(|row| only(row)).collect();
                image.damage.unreadable.extend(lost);
            });
            s.w.salvage(node, earlier).await;
        }
        s.w.wait(30).await;
        let slow_rebuilding =
            (block_is == OldBlock::Unreferenced).then(|| s.w.net().lose(cobble_sim::Calls::named("HintBlock")));
        accept_loss(s.w, s.near, true).await.unwrap();
        if let Some(slow_rebuilding) = slow_rebuilding {
            s.w.wait(60).await;
            slow_rebuilding.release();
        }
        s.w.wait(4 * SEVERAL_COLLECTIONS).await;
        scenario(&s, earlier.into()).await;
    })
}

impl Scene<'_> {
    async fn upload_around_a_write(&self) {
        let bucket = self.bucket.clone();
        let upload = |it: Arc<cobble_objects::Objects>| async move {
            let id = it.begin_multipart(&bucket, "photo", None, None, &Default::default()).await?;
            let mut part = it.draft_part(&it.multipart(&bucket, "photo", id).await?, 1);
            part.body.write(&[1; 20_000]).await?;
            part.commit(Default::default(), None, None).await?;
            it.put(&bucket, "photo", Bytes::new()).await?;
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            let upload = it.multipart(&bucket, "photo", id).await?;
            let parts = it.parts(&upload, vec![1]).await?.into_iter().flatten().collect();
            it.complete_if(upload, parts, cobble_objects::Etag { digest: [7; 16], parts: 1 }, &Default::default())
                .await?;
            it.get(&bucket, "photo").await
        };
        let summary = self.w.as_member(self.near, upload).await.unwrap().unwrap().summary;
        assert!(!summary.is_known_by(summary.last_modified()));
    }

    /// `None` if there is no such object.
    pub(super) async fn is_readable(&self, key: &'static str) -> Option<bool> {
        let bucket = self.bucket.clone();
        let read = |it: Arc<cobble_objects::Objects>| async move {
            let Some(object) = it.get(&bucket, key).await? else { return Ok(None) };
            Ok(Some(it.body(&object, 0..object.summary.size).try_collect::<Vec<_>>().await.is_ok()))
        };
        self.w.as_member(self.near, read).await.unwrap()
    }
}

#[test]
fn a_version_that_an_accepted_loss_revives_keeps_the_blocks_that_are_left() {
    needs_rule("revived_version_is_claimed", || {
        after_a_revival(OldBlock::Shared, async |s, _| {
            let bucket = s.bucket.clone();
            s.w.as_member(s.near, |it| async move { it.delete(&bucket, "twin").await }).await.unwrap();
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.is_readable("photo").await, Some(true));
        })
    });
}

#[test]
fn one_whose_blocks_are_only_out_of_sight_is_named_and_kept() {
    after_a_revival(OldBlock::Unmounted, async |s, earlier| {
        assert_eq!(s.w.cluster(s.near).lost_objects().len(), 1);
        s.w.disk(s.near).tamper(|image| image.blocks.extend(earlier[0].blocks.clone()));
        s.w.wait(4 * SEVERAL_COLLECTIONS).await;
        assert_eq!(s.is_readable("photo").await, Some(true));
        assert!(s.w.cluster(s.near).lost_objects().is_empty());
    })
}

#[test]
fn an_accepted_loss_revives_no_version_whose_blocks_were_freed() {
    needs_rule("freed_version_is_not_revived", || {
        after_a_revival(OldBlock::Freed, async |s, _| {
            assert!(s.is_readable("photo").await != Some(false), "it cannot be read");
            assert!(s.w.cluster(s.near).lost_objects().is_empty());
        })
    });
}

#[test]
fn nor_an_old_version_that_was_deleted_by_its_id() {
    needs_rule("freed_version_is_not_revived", || {
        after_a_revival(OldBlock::Archived, async |s, _| {
            assert!(s.w.cluster(s.near).lost_objects().is_empty());
            assert_eq!(s.is_readable("photo").await, Some(true));
        })
    });
}

#[test]
fn nor_an_upload_in_parts_whose_date_is_ambiguous() {
    needs_rule("revived_version_is_known_by_its_commit", || {
        after_a_revival(OldBlock::InParts, async |s, _| {
            assert!(s.is_readable("photo").await != Some(false), "it cannot be read");
            assert!(s.w.cluster(s.near).lost_objects().is_empty());
        })
    });
}

#[test]
fn a_revived_version_is_not_taken_for_a_deleted_one_because_its_references_are_lost() {
    after_a_revival(OldBlock::Unreferenced, async |s, earlier| {
        assert_eq!(s.w.cluster(s.near).lost_objects().len(), 1);
        s.w.disk(s.near).tamper(|image| image.blocks.extend(earlier[0].blocks.clone()));
        s.w.wait(4 * SEVERAL_COLLECTIONS).await;
        assert_eq!(s.is_readable("photo").await, Some(true));
    })
}
