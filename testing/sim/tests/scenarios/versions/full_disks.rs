//! Neither a move nor a change of tags leads full disks into a state that deletions cannot end.

use bytes::Bytes;
use cobble_cluster::Error::DiskFull;
use cobble_model::shard_move::Stage;
use cobble_sim::{Calls, Shows, known_issue};

use super::*;
use crate::staging::{missing_writes, needs_rule_without, write_in_bulk};

impl Scene<'_> {
    /// Leaves every disk this much, which is half of its reserve.
    fn fill_disks(&self, available: u64) {
        self.w.nodes().into_iter().for_each(|node| self.w.disk(node).leave_only(available, 2 * available));
    }

    /// Stores objects that do not compress. They are not recorded.
    async fn store_many(&self, prefix: &str, count: usize, size: usize) {
        for key in (0..count).map(|number| format!("{prefix}{number}")) {
            let (bucket, body) = (self.bucket.clone(), (0..size).map(|_| self.w.dice().within(0..=u8::MAX)));
            let body = Bytes::from_iter(body);
            self.w.as_member(self.near, |it| async move { it.put(&bucket, &key, body).await }).await.unwrap();
        }
    }

    async fn until_stage_is(&self, wanted: Stage) {
        let stage = || self.w.known_record(self.near, &self.bucket).moving_to().map(|(stage, _)| stage);
        self.w.until("the move has come that far", async || stage() == Some(wanted)).await;
    }

    async fn begin_move(&self) {
        self.w.move_bucket(self.far, &self.bucket, 1).await.unwrap();
        self.until_stage_is(Stage::Draining).await;
    }
}

#[test]
fn an_old_version_can_be_deleted_although_the_disks_filled_while_its_tags_were_changed() {
    needs_rule("amendment_needs_no_room", || {
        scene(async |s| {
            let ids = [s.put().await, s.put().await, s.put().await];
            s.w.wait(5).await;
            let archive_is_left = missing_writes(s.w, &s.w.replicas(""));
            s.w.tag_version(s.far, &s.bucket, "k", ids[0]).await.unwrap();
            s.fill_disks(1000);
            archive_is_left.release();
            for id in [ids[1], ids[2], ids[0]] {
                s.delete(&[id]).await;
            }
            assert_eq!(s.versions().await, []);
        })
    });
}

#[test]
fn changes_of_tags_on_full_disks_end_before_they_could_have_used_up_the_reserve() {
    needs_rule("tags_leave_room_for_deletions", || {
        unversioned(collecting(), async |s| {
            s.store_many("small", 1, 4000).await;
            let tag = |number: usize| {
                let (bucket, tag) =
                    (s.bucket.clone(), cobble_objects::Tag { key: "n".into(), value: format!("{number:03}") });
                s.w.as_member(s.near, |it| async move {
                    let object = it.get(&bucket, "small0").await?.unwrap();
                    it.edit(&bucket, "small0", object, |it| it.tags = vec![tag.clone()]).await
                })
            };
            tag(0).await.unwrap();
            s.w.wait(5).await;
            s.fill_disks(100_000);
            // A real store keeps each body that was replaced until it has the room to rewrite its file.
            let mut made = 0;
            while made < 25 && tag(made + 1).await.is_ok() {
                made += 1;
            }
            assert!((3..12).contains(&made), "{made} changes were made");
            let bucket = s.bucket.clone();
            s.w.as_member(s.near, |it| async move { it.delete(&bucket, "small0").await }).await.unwrap();
        })
    });
}

#[test]
fn a_move_ends_although_its_copies_pass_the_capacity() {
    needs_rule_without("stalled_move_erases_what_is_copied", "move_passes_the_capacity", || {
        unversioned(collecting(), async |s| {
            s.store_many("small", 40, 4000).await;
            s.w.wait(5).await;
            for node in s.w.replicas("") {
                s.w.set_capacity(node, s.w.cluster(node).room().used() * 3 / 2).await;
            }
            s.w.wait(10).await;
            s.begin_move().await;
            s.w.buckets_have_moved().await;
        })
    });
}

/// A move that erases what it has copied may end by itself.
fn must_stall() -> bool {
    !mutation::rule("stalled_move_erases_what_is_copied")
}

#[test]
fn deletions_make_room_for_a_move_that_has_filled_the_disks() {
    needs_rule_without("stalled_move_erases_what_is_copied", "stalled_move_erases_what_is_deleted", || {
        unversioned(collecting(), async |s| {
            s.store_many("small", 200, 4000).await;
            let keys: Vec<_> = (0..6).map(|number| format!("large{number}")).collect();
            s.store_many("large", keys.len(), 300_000).await;
            let kept = s.w.put_object(s.near, &s.bucket, "kept").await.unwrap();
            s.w.wait(30).await;
            s.begin_move().await;
            s.fill_disks(100_000);
            s.w.wait(90).await;
            if must_stall() {
                s.until_stage_is(Stage::Copying).await;
                let progress = s.w.objects(s.near).progress_of_move(&s.w.known_record(s.near, &s.bucket)).await;
                assert!(matches!(progress, Ok(Some((1..100, 207)))), "{progress:?}");
            }
            assert!(s.w.disk(s.near).available() > 50_000);
            for key in keys {
                let bucket = s.bucket.clone();
                s.w.as_member(s.near, |it| async move { it.delete(&bucket, &key).await }).await.unwrap();
            }
            s.w.buckets_have_moved().await;
            assert_eq!(s.w.get_object(s.near, &s.bucket, "kept").await.unwrap(), Some(kept));
            let listed = s.list("l").await;
            assert_eq!(listed, ["kept", "smal"]);
        })
    });
}

/// Known issue 932.
#[test]
fn copies_that_come_all_at_once_take_no_more_of_the_reserve_than_their_share() {
    known_issue(Shows::OnSomeDraws, "bytes are left", || {
        unversioned(collecting(), async |s| {
            s.store_many("small", 100, 2000).await;
            s.w.wait(30).await;
            s.begin_move().await;
            // This one is never needed for a quorum, so it is sent nothing that a read must write back.
            let third = s.w.replicas("")[2];
            s.w.disk(third).leave_only(200_000, 400_000);
            s.until_stage_is(Stage::Copying).await;
            s.w.wait(5).await;
            let available = s.w.disk(third).available();
            assert!(available > 147_000, "only {available} bytes are left");
        })
    });
}

#[test]
fn a_deletion_amid_a_move_frees_its_blocks_although_one_replica_had_no_room_for_the_copy() {
    needs_rule_without("stalled_move_erases_what_is_copied", "full_replica_takes_the_tombstone_of_a_copy", || {
        unversioned(collecting(), async |s| {
            // These come first, and take all that the move may have of the third disk.
            s.store_many("a", 200, 100).await;
            s.store_many("z", 1, 100_000).await;
            s.w.wait(30).await;
            s.begin_move().await;
            s.until_stage_is(Stage::Freezing).await;
            let no_copies_yet = s.w.net().hold(Calls::named("Read").from(s.far));
            s.until_stage_is(Stage::Copying).await;
            s.w.disk(s.w.replicas("")[2]).leave_only(50_000, 2_000_000);
            no_copies_yet.release();
            s.w.wait(30).await;
            let bucket = s.bucket.clone();
            s.w.as_member(s.near, |it| async move { it.delete(&bucket, "z0").await }).await.unwrap();
            let is_freed = || s.w.nodes().into_iter().all(|node| s.w.disk(node).image().blocks.is_empty());
            s.w.until("its block is freed", async || is_freed()).await;
        })
    });
}

#[test]
fn full_disks_let_versions_be_deleted_while_a_move_is_stalled() {
    needs_rule_without("stalled_move_erases_what_is_copied", "deletion_copies_without_room", || {
        scene(async |s| {
            // These come first, and take all that the move may have.
            s.store_many("z", 140, 4000).await;
            s.store_many("a", 140, 4000).await;
            let ids = [s.put().await, s.put().await, s.put().await];
            s.w.wait(5).await;
            s.begin_move().await;
            s.fill_disks(100_000);
            s.w.wait(60).await;
            if must_stall() {
                s.until_stage_is(Stage::Copying).await;
            }
            for id in [ids[0], ids[2], ids[1]] {
                s.delete(&[id]).await;
            }
            assert_eq!(s.w.get_version(s.near, &s.bucket, "k", None).await.unwrap(), None);
        })
    });
}

#[test]
fn a_replica_that_fills_up_and_lacks_some_entries_does_not_stall_a_move() {
    needs_rule("full_replica_lets_a_shard_go", || {
        unversioned(Setup { fast_writes: false, ..collecting() }, async |s| {
            let (third, repair) = (s.w.replicas("")[2], s.w.net().lose(Calls::named("Compare")));
            let missing = missing_writes(s.w, &[third]);
            s.store_many("small", 10, 1000).await;
            s.w.wait(5).await;
            missing.release();
            s.begin_move().await;
            s.w.disk(third).leave_only(200_000, 1_000_000);
            repair.release();
            s.w.buckets_have_moved().await;
        })
    });
}

#[test]
fn no_move_begins_on_a_full_replica() {
    needs_rule("move_needs_room", || {
        unversioned(collecting(), async |s| {
            write_in_bulk(s.w, s.near, 0..10, true).await;
            s.w.disk(s.near).leave_only(10_000, 100_000);
            let refused = s.w.move_bucket(s.far, &s.bucket, 1).await;
            assert!(matches!(refused, Err(Failure::Objects(Error::Cluster(DiskFull)))));
        })
    });
}

#[test]
fn versions_that_a_full_replica_refuses_leave_it_room_to_delete_them_with_a_site_away() {
    for rule in ["rows_that_free_nothing_are_rationed", "deletion_insists"] {
        needs_rule(rule, || {
            scene(async |s| {
                let [_, away, full] = s.w.replicas("");
                s.w.disk(full).leave_only(50_000, 100_000);
                s.store_many(&"n".repeat(200), 100, 1).await;
                let ids = [s.put().await, s.put().await, s.put().await];
                s.w.wait(30).await;
                assert!(s.w.disk(full).available() > 35_000);
                s.w.crash(away);
                s.w.wait(10).await;
                s.delete(&[ids[0]]).await;
                assert_eq!(s.w.get_version(s.near, &s.bucket, "k", Some(ids[0])).await.unwrap(), None);
            })
        });
    }
}

#[test]
fn a_current_version_is_deleted_beside_a_full_replica_and_an_absent_one_which_keeps_the_older_block() {
    for rule in ["promotion_needs_no_room", "freeing_asks_a_quorum"] {
        needs_rule(rule, || {
            scene(async |s| {
                let [_, away, full] = s.w.replicas("");
                s.w.set_capacity(full, 1).await;
                s.w.wait(10).await;
                let ids = [s.put().await, s.put().await];
                s.w.wait(2 * SEVERAL_COLLECTIONS).await;
                s.w.crash(away);
                s.w.wait(10).await;
                s.delete(&[ids[1]]).await;

                // It has room for the older version's entry and the releases, but not for the new reference.
                s.w.disk(away).leave_only(50_000, 1_000_000);
                let no_pulls = s.w.stop_repair();
                s.w.restart(away).await;
                s.w.set_capacity(full, 1 << 30).await;
                s.w.wait(10).await;
                s.store_many("other", 40, 1).await;
                no_pulls.release();
                s.w.until("it has freed the deleted version", async || s.w.disk(away).image().blocks.len() < 2).await;
                s.w.wait(4 * SEVERAL_COLLECTIONS).await;
                assert_eq!(s.w.disk(away).image().blocks.len(), 1);
                assert_eq!(s.w.get_version(s.near, &s.bucket, "k", None).await.unwrap(), Some(ids[0]));
            })
        });
    }
}

#[test]
fn large_objects_outlast_a_move_that_full_disks_have_stalled_between_their_claims_and_their_copies() {
    needs_rule("held_watermark_is_not_stalled", || {
        unversioned(collecting(), async |s| {
            s.store_many("large", 1, 100_000).await;
            s.w.wait(30).await;
            let claims = s.w.net().hold(Calls::named("InheritBlocks"));
            s.begin_move().await;
            claims.catches(1).await;
            s.fill_disks(100_000);
            let no_copies = missing_writes(s.w, &s.w.replicas(""));
            claims.release();
            s.w.wait(90).await;
            no_copies.release();
            s.w.buckets_have_moved().await;
            assert_eq!(s.list("/").await, ["large0"]);
        })
    });
}

#[test]
fn erasing_tiny_objects_stops_while_members_can_still_delete_theirs() {
    needs_rule("rows_that_free_nothing_are_rationed", || {
        unversioned(calm(), async |s| {
            s.store_many("tiny", 200, 1).await;
            s.store_many("large", 1, 100_000).await;
            s.w.wait(5).await;
            s.fill_disks(10_000);
            let entries = s.w.entries(s.near, PartitionId(0)).await.into_iter().map(|(key, _)| key);
            let (large, tiny): (Vec<_>, Vec<_>) =
                entries.filter(|key| key.kind() == Kind::OBJECT).partition(|key| key.name.ends_with(b"large0"));
            let erase = |key: Key| s.w.on(s.near, move |cluster| async move { cluster.erase(&key).await });
            let mut refused = 0;
            for key in tiny.into_iter().filter(|key| !key.name.ends_with(b"tiny0")) {
                refused += usize::from(erase(key).await.is_err());
                // An index that cannot be compacted gives nothing back.
                s.fill_disks(10_000);
            }
            assert!((1..190).contains(&refused), "{refused} were refused");
            let bucket = s.bucket.clone();
            s.w.as_member(s.near, |it| async move { it.delete(&bucket, "tiny0").await }).await.unwrap();
            erase(large[0].clone()).await.unwrap();
        })
    });
}

#[test]
fn a_move_ends_although_the_replica_that_missed_its_copies_has_no_capacity_for_them() {
    needs_rule_without("stalled_move_erases_what_is_copied", "full_replica_is_sent_its_copies", || {
        unversioned(collecting(), async |s| {
            let third = s.w.replicas("")[2];
            s.store_many("small", 40, 4000).await;
            s.w.wait(5).await;
            s.w.set_capacity(third, s.w.cluster(third).room().used() * 5 / 4).await;
            s.w.wait(10).await;
            s.begin_move().await;
            s.until_stage_is(Stage::Freezing).await;
            let no_copies_yet = s.w.net().hold(Calls::named("Read").from(s.far));
            s.until_stage_is(Stage::Copying).await;
            s.w.crash(third);
            no_copies_yet.release();
            s.w.wait(60).await;
            s.w.restart(third).await;
            s.w.buckets_have_moved().await;
        })
    });
}

#[test]
fn a_move_ends_although_disks_hold_its_bucket_only_once() {
    for small in 1..=2 {
        // With this much, most draws let the last copies in all at once, before the disk counts as full.
        move_with_room(small, 1_300_000);
        needs_rule("stalled_move_erases_what_is_copied", || move_with_room(small, 800_000));
    }
}

/// Known issue 675.
#[test]
fn so_it_does_if_all_three_hold_it_only_once() {
    known_issue(Shows::Rarely, "still waiting until the bucket has moved", || {
        needs_rule("stalled_move_erases_what_is_copied", || move_with_room(3, 1_300_000));
    });
}

#[test]
fn copies_that_only_one_replica_had_room_for_do_not_keep_a_move_from_making_room() {
    needs_rule("lone_copy_holds_up_no_erasure", || move_with_room(2, 800_000));
}

/// Moves a bucket of 1.6 MB while the disks of `small` replicas have `available` bytes left.
fn move_with_room(small: usize, available: u64) {
    unversioned(collecting(), async |s| {
        s.store_many("small", 200, 8000).await;
        s.w.converge().await;
        s.begin_move().await;
        s.w.replicas("")[3 - small..].iter().for_each(|&node| s.w.disk(node).leave_only(available, 400_000));
        s.until_stage_is(Stage::Copying).await;
        let copying = s.w.known_record(s.near, &s.bucket);
        let has_moved = async || {
            let (bucket, key) = (copying.clone(), format!("small{}", s.w.dice().within(0..=199)));
            assert!(s.w.as_member(s.near, |it| async move { it.get(&bucket, &key).await }).await.unwrap().is_some());
            s.w.known_record(s.near, &s.bucket).moving_to().is_none()
        };
        s.w.until("the bucket has moved", has_moved).await;
        s.w.converge().await;
        assert_eq!(s.objects_counted().await, 200);
    })
}

/// Known issue 675.
#[test]
fn a_move_ends_although_another_program_has_filled_one_replicas_disk() {
    known_issue(Shows::Always, "it still waits", || {
        unversioned(collecting(), async |s| {
            s.store_many("small", 100, 8000).await;
            s.begin_move().await;
            s.until_stage_is(Stage::Freezing).await;
            let no_copies_yet = s.w.net().hold(Calls::named("Read").from(s.far));
            s.until_stage_is(Stage::Copying).await;
            s.w.disk(s.w.replicas("")[2]).leave_only(20_000, 2_000_000);
            no_copies_yet.release();
            s.w.wait(200).await;
            let record = s.w.known_record(s.near, &s.bucket);
            if record.moving_to().is_some() {
                assert_eq!(s.w.objects(s.near).obstacle_of_move(&record).await, Some("room on a full node"));
                panic!("it still waits");
            }
        })
    });
}
