//! An old version that has just moved between its key's head and the archive, when two replicas are lost.

use cobble_sim::{Calls, Shows, known_issue};
use cobble_table::replica::rows::Keyspace;

use super::*;
use crate::staging::{accept_loss, missing_writes};

impl Scene<'_> {
    pub(super) fn survivor(&self) -> NodeId {
        self.w.replicas("")[2]
    }

    pub(super) fn displaced(&self) -> usize {
        self.w.disk(self.survivor()).image().rows.keys().filter(|row| row[0] == Keyspace::Displaced as u8).count()
    }

    /// The survivor is kept `behind` until the other two have lost their disks.
    pub(super) async fn lose_two(&self, behind: impl Sized) {
        self.w.wait(2).await;
        self.w.replicas("")[..2].iter().for_each(|&node| self.w.wipe(node));
        drop(behind);
        self.accept().await;
    }

    pub(super) async fn accept(&self) {
        self.w.heal().await;
        self.w.wait(30).await;
        accept_loss(self.w, self.survivor(), true).await.unwrap();
        self.w.wait(2 * SEVERAL_COLLECTIONS).await;
    }

    pub(super) async fn finds(&self, id: VersionId) -> bool {
        let bucket = self.bucket.clone();
        let found = self.w.as_member(self.near, move |it| async move { it.get_version(&bucket, "k", Some(id)).await });
        found.await.unwrap().is_some()
    }

    /// It is a version like any other: every byte can be read, and it can be deleted for good.
    pub(super) async fn assert_whole(&self, old: VersionId) {
        assert!(self.finds(old).await, "the old version is gone");
        assert_eq!(self.w.get_version(self.near, &self.bucket, "k", Some(old)).await.unwrap(), Some(old));
        self.delete(&[old]).await;
        self.put().await;
        assert!(!self.finds(old).await && self.displaced() == 0);
    }
}

#[test]
fn an_old_version_outlasts_a_loss_although_the_survivor_has_only_the_head_that_replaced_it() {
    for setup in [calm, collecting] {
        needs_rule("displaced_version_is_kept", || {
            scene_in(setup(), async |s| {
                let old = s.put().await;
                s.w.converge().await;
                s.w.wait(SEVERAL_COLLECTIONS).await;
                let behind = (s.w.stop_repair(), missing_writes(s.w, &[s.survivor()]));
                s.put().await;
                s.lose_two(behind).await;
                s.assert_whole(old).await;
            })
        });
    }
}

#[test]
fn so_does_one_from_before_versioning_although_the_survivor_restarts() {
    unversioned(collecting(), async |s| {
        let old = s.put().await;
        let s = Scene { bucket: s.set(Versioning::Enabled).await, ..s };
        s.w.converge().await;
        let behind = (s.w.stop_repair(), missing_writes(s.w, &[s.survivor()]));
        s.mark("k").await;
        s.w.until("it is displaced", async || s.displaced() == 1).await;
        s.w.crash(s.survivor());
        s.lose_two(behind).await;
        s.assert_whole(old).await;
    })
}

#[test]
fn a_survivor_that_has_only_the_archives_tombstone_keeps_a_promoted_version_and_no_deleted_one() {
    needs_rule("removed_copy_is_no_deletion", || {
        for is_promoted in [true, false] {
            scene(async |s| {
                let [old, marker] = [s.put().await, s.mark("k").await];
                s.w.converge().await;
                let swaps = ["AcceptSwap", "PullSwap"].map(|it| s.w.net().lose(Calls::named(it).to(s.survivor())));
                let behind = (s.w.stop_repair(), swaps, s.w.net().lose(Calls::named("Read").to(s.survivor())));
                let (bucket, id) = (s.bucket.clone(), if is_promoted { marker } else { old });
                // The judge is not told, since the loss may take this deletion.
                let deleting = s.w.as_member(s.near, move |it| async move {
                    it.delete_versions(&bucket, "k", &[(id, &Default::default())]).await
                });
                deleting.await.unwrap();
                s.lose_two(behind).await;
                if is_promoted { s.assert_whole(old).await } else { assert!(!s.finds(old).await) }
            })
        }
    });
}

#[test]
fn a_null_version_that_the_survivors_head_shows_to_be_gone_does_not_return_under_a_number() {
    needs_rule("loss_heeds_the_end_of_a_null_version", || {
        for (before, has_its_copy) in
            [None, Some(Versioning::Suspended)].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            unversioned(calm(), async |mut s| {
                if let Some(versioning) = before {
                    s.set(Versioning::Enabled).await;
                    s.bucket = s.set(versioning).await;
                }
                assert_eq!(s.put().await, VersionId::Null);
                let s = Scene { bucket: s.set(Versioning::Enabled).await, ..s };
                let put = async || s.w.put_version(s.near, &s.bucket, "k").await.unwrap();
                let mut kept = Vec::from_iter(if has_its_copy { Some(put().await) } else { None });
                s.w.converge().await;
                let behind = (s.w.stop_repair(), missing_writes(s.w, &[s.survivor()]));
                if !has_its_copy {
                    kept.push(put().await);
                    s.w.until("it is displaced", async || s.displaced() == 1).await;
                }
                s.delete(&[VersionId::Null]).await;
                kept.insert(0, put().await);
                // A read leaves the latest head with the survivor.
                let unheard = s.w.net().lose(Calls::named("Read").to(s.near));
                s.w.get_version(s.survivor(), &s.bucket, "k", None).await.unwrap();
                unheard.release();
                s.lose_two(behind).await;
                let listed = s.w.list_versions(s.near, &s.bucket, (&["k"], 2)).await.unwrap();
                assert_eq!(listed["k"], kept);
            })
        }
    });
}

#[test]
fn a_replica_that_catches_up_keeps_nothing_aside() {
    for ends_between in [false, true] {
        scene(async |s| {
            let old = s.put().await;
            s.delete(&[s.mark("k").await]).await;
            s.w.wait(1).await;
            let behind = (s.w.stop_repair(), missing_writes(s.w, &[s.survivor()]));
            if ends_between {
                let _unseen = s.w.net().lose(Calls::any().to(s.survivor()));
                s.delete(&[old]).await;
            }
            s.w.until("it is displaced", async || (s.put().await, s.displaced()).1 > 0).await;
            drop(behind);
            s.w.until("nothing is displaced", async || s.displaced() == 0).await;
            assert_eq!(s.versions().await.contains(&old), !ends_between);
        })
    }
}

#[test]
fn blocks_that_were_held_at_a_loss_go_with_their_versions() {
    needs_rule("rebuilt_reference_takes_over", || {
        scene(async |s| {
            let [old, new] = [s.put().await, s.put().await];
            s.w.converge().await;
            s.lose_two(()).await;
            s.delete(&[old]).await;
            s.until_blocks_are(1).await;
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.versions().await, [new]);
            s.delete(&[new]).await;
            s.until_blocks_are(0).await;
        })
    });
}

/// Known issue 701.
#[test]
fn those_of_a_version_that_was_deleted_by_then_go_too() {
    known_issue(Shows::Always, "blocks are kept", || {
        scene(async |s| {
            let old = s.put().await;
            s.w.converge().await;
            s.w.wait(SEVERAL_COLLECTIONS).await;
            let blocks = s.w.disk(s.survivor()).image().blocks;
            s.delete(&[old]).await;
            s.until_blocks_are(0).await;
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            // Two nodes lose their rows, and have older data disks.
            for &node in &s.w.replicas("")[..2] {
                s.w.wipe(node);
                s.w.disk(node).tamper(|image| image.blocks = blocks.clone());
            }
            s.accept().await;
            s.until_blocks_are(0).await;
        })
    });
}
