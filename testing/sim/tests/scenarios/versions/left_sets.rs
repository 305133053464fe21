//! The only disk that a loss leaves is from before the bucket's move.

use std::collections::BTreeSet;

use cobble_model::shard_move::Stage;
use cobble_sim::{Shows, fake::Image, known_issue};
use futures::future::try_join_all;

use super::{losses_in_moves::amid_a_move, *};
use crate::staging::accept_loss;

impl Scene<'_> {
    async fn back_up(&self) -> Image {
        self.w.converge().await;
        self.w.disk(self.survivor()).image()
    }

    /// Gives so many keys a marker each. The judge is not told.
    async fn mark_each(&self, keys: u8) {
        let mark = |key: u8| {
            let (bucket, always) = (self.bucket.clone(), Default::default());
            self.w.as_member(self.near, move |it| async move { it.delete_if(&bucket, &key.to_string(), &always).await })
        };
        try_join_all((0..keys).map(mark)).await.unwrap();
    }

    async fn moved(self) -> Self {
        self.w.buckets_have_moved().await;
        self.w.move_bucket(self.far, &self.bucket, 1).await.unwrap();
        self.w.wait(5).await;
        self.w.buckets_have_moved().await;
        Scene { bucket: self.w.known_record(self.far, &self.bucket), ..self }
    }

    async fn lose_all_but(&self, backup: Image) {
        self.w.wait(2).await;
        self.w.replicas("").into_iter().for_each(|node| self.w.wipe(node));
        self.w.restore_files(self.survivor(), backup);
        self.accept().await;
    }
}

#[test]
fn a_backup_from_before_two_moves_keeps_every_version_with_its_blocks() {
    needs_rule("loss_forwards_left_sets", || {
        scene(async |s| {
            let [first, second] = [s.put().await, s.put().await];
            let backup = s.back_up().await;
            let s = s.moved().await.moved().await;
            s.lose_all_but(backup).await;
            assert_eq!(s.versions().await, [second, first]);
            let third = s.put().await;
            let s = s.moved().await;
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.versions().await, [third, second, first]);
        })
    });
}

/// The first loss leaves the old set on every replica.
#[test]
fn a_left_set_brings_back_nothing_that_the_survivor_has_purged() {
    needs_rule("heir_that_saw_the_move_end_takes_nothing", || {
        scene(async |s| {
            let first = s.add().await;
            let backup = s.back_up().await;
            let s = s.moved().await;
            s.lose_all_but(backup).await;
            s.remove(first).await;
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            s.lose_two(()).await;
            s.assert_has(&[]).await;
        })
    });
}

#[test]
fn a_backup_from_amid_an_earlier_move_keeps_its_deletions() {
    needs_rule("forwarded_tombstone_hides_an_earlier_set", || {
        scene_in(calm(), async |s| {
            let [first, second] = [s.add().await, s.add().await];
            let (s, stalled) = amid_a_move(s, Stage::Copying).await;
            s.remove(first).await;
            let third = s.add().await;
            s.w.wait(2).await;
            let backup = s.w.disk(s.survivor()).image();
            drop(stalled);
            let s = s.moved().await;
            s.lose_all_but(backup).await;
            s.assert_has(&[third, second]).await;
        })
    });
}

/// That has the copies of some later versions without their heads, and the backup has earlier heads.
#[test]
fn a_backup_hides_no_version_on_a_disk_that_has_begun_to_refill() {
    needs_rule("forwarded_head_denies_no_later_version", || {
        scene_in(Setup { small_limits: true, ..collecting() }, async |s| {
            s.mark_each(8).await;
            let backup = s.back_up().await;
            for _ in 0..3 {
                s.mark_each(8).await;
            }
            let s = s.moved().await;
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            let [refilling, other, _] = s.w.replicas("");
            s.w.wipe(refilling);
            s.w.restart(refilling).await;
            while s.w.versions_held_by(refilling).is_empty() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            s.w.crash(refilling);
            s.w.wipe(other);
            s.w.restore_files(s.survivor(), backup);
            let held = [refilling, s.survivor()].into_iter().flat_map(|node| s.w.versions_held_by(node));
            let held = BTreeSet::from_iter(held.map(|(_, id)| id));
            s.accept().await;
            assert_eq!(&held - &BTreeSet::from_iter(s.listed().await), BTreeSet::new());
        })
    });
}

/// Known issue 1310. The backup's node catches up in the old shard's partition as soon as it starts.
#[test]
fn a_backup_from_before_a_move_keeps_its_objects_although_the_old_shard_has_lost_no_other_replica() {
    known_issue(Shows::Always, "the backup's versions are gone", || {
        scene_in(Setup { sites: 5, partitions: 16, ..calm() }, async |s| {
            let (s, replicas) = {
                let w = s.w;
                (s.moved().await, move |shard| w.layout().placement(shard).unwrap().replicas)
            };
            s.mark_each(90).await;
            s.w.converge().await;
            let old = replicas(s.bucket.shards()[0]);
            let backups = old.map(|node| (node, s.w.disk(node).image()));
            s.w.move_bucket(s.far, &s.bucket, 16).await.unwrap();
            s.w.wait(5).await;
            s.w.buckets_have_moved().await;
            let s = Scene { bucket: s.w.known_record(s.far, &s.bucket), ..s };
            let shares_one = |new: &[NodeId; 3]| new.iter().filter(|node| old.contains(node)).count() == 1;
            let lost = s.bucket.shards().iter().map(|&it| replicas(it)).find(shares_one).unwrap();
            let (node, backup) = backups.into_iter().find(|(node, _)| lost.contains(node)).unwrap();
            lost.into_iter().for_each(|node| s.w.wipe(node));
            s.w.restore_files(node, backup);
            s.w.heal().await;
            s.w.wait(60).await;
            accept_loss(s.w, node, true).await.unwrap();
            s.w.wait(60).await;
            assert_eq!(s.listed().await.len(), 90, "the backup's versions are gone");
        })
    });
}
