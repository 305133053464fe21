//! Two replicas are lost while a bucket with versions moves, and the third has missed some of its writes.

use cobble_model::shard_move::Stage;
use cobble_sim::{Calls, fake::Trap};
use futures::future::try_join_all;

use super::*;
use crate::staging::{accept_loss, missing_writes, needs_rule_without};

/// Stops a move at this stage. Once it copies, it does so only for the keys that members change.
pub(super) async fn amid_a_move(s: Scene<'_>, stage: Stage) -> (Scene<'_>, Trap) {
    let is_at = async |stage| s.w.known_record(s.near, &s.bucket).moving_to().is_some_and(|it| it.0 == stage);
    s.w.move_bucket(s.far, &s.bucket, 1).await.unwrap();
    s.w.until("it drains", async || is_at(Stage::Draining).await).await;
    let stalled = s.w.net().lose(Calls::named(if stage == Stage::Draining { "Count" } else { "Read" }).from(s.far));
    s.w.until("it has got there", async || is_at(stage).await).await;
    (Scene { bucket: s.w.known_record(s.near, &s.bucket), ..s }, stalled)
}

impl Scene<'_> {
    /// The key has these versions at once, and also when the move has ended.
    async fn assert_moves_with(&self, stalled: impl Sized, versions: &[VersionId]) {
        for &id in versions {
            assert!(self.finds(id).await, "a version is hidden");
        }
        drop(stalled);
        self.w.buckets_have_moved().await;
        self.assert_has(versions).await;
    }
}

#[test]
fn a_loss_amid_a_move_takes_no_old_version_for_the_current_one() {
    for stage in [Stage::Draining, Stage::Copying] {
        scene_in(calm(), async |s| {
            let first = s.add().await;
            let (s, stalled) = amid_a_move(s, stage).await;
            let second = s.add().await;
            s.w.converge().await;
            s.lose_two(()).await;
            s.assert_moves_with(stalled, &[second, first]).await;
        })
    }
}

/// The move has begun while the survivor was off, and waits for it.
#[test]
fn versions_from_before_a_move_are_listed_after_a_loss_although_they_have_no_head() {
    needs_rule("loss_reconciles_heads", || {
        scene_in(calm(), async |s| {
            s.w.wait(10).await;
            let behind = s.missing_heads();
            let [first, second, _] = [s.add().await, s.add().await, s.add().await];
            s.w.wait(2).await;
            s.w.crash(s.survivor());
            s.w.wait(10).await;
            s.w.move_bucket(s.far, &s.bucket, 1).await.unwrap();
            s.lose_two(behind).await;
            s.assert_moves_with((), &[second, first]).await;
        })
    });
}

#[test]
fn versions_above_the_survivors_head_are_listed_after_a_loss_amid_a_move() {
    for stage in [Stage::Draining, Stage::Copying] {
        needs_rule("loss_reconciles_heads", || {
            scene_in(calm(), async |s| {
                let first = s.add().await;
                s.w.converge().await;
                let (s, stalled) = amid_a_move(s, stage).await;
                let behind = s.missing_heads();
                let [second, _] = [s.add().await, s.add().await];
                s.lose_two(behind).await;
                s.assert_moves_with(stalled, &[second, first]).await;
            })
        });
    }
}

/// The survivor gets the last head, and neither the copy of the first one nor the archive's.
#[test]
fn a_version_whose_head_was_replaced_before_the_survivor_had_its_copy_outlasts_a_loss() {
    needs_rule("loss_looks_beneath_a_new_set", lose_a_replaced_head);
}

fn lose_a_replaced_head() {
    scene_in(calm(), async |s| {
        let first = s.add().await;
        let (s, stalled) = amid_a_move(s, Stage::Copying).await;
        let behind = (s.w.stop_repair(), missing_writes(s.w, &[s.survivor()]));
        let no_heads =
            ["AcceptSwap", "AcceptAndStay", "PullSwap"].map(|it| s.w.net().lose(Calls::named(it).to(s.survivor())));
        s.add().await;
        s.w.wait(30).await;
        drop(no_heads);
        s.add().await;
        s.lose_two(behind).await;
        drop(stalled);
        s.w.buckets_have_moved().await;
        assert!(s.finds(first).await, "the old version is gone");
    })
}

/// The survivor promises a ballot for the key in the new set, and gets none of its entries.
#[test]
fn a_key_that_was_about_to_change_in_the_new_set_is_not_deleted_by_a_loss() {
    needs_rule("loss_copies_the_head_under_a_promise", || {
        scene_in(calm(), async |s| {
            let first = s.add().await;
            let (s, stalled) = amid_a_move(s, Stage::Copying).await;
            let calls = ["Store", "AcceptSwap", "AcceptAndStay", "PullSwap"];
            let behind = (s.w.stop_repair(), calls.map(|it| s.w.net().lose(Calls::named(it).to(s.survivor()))));
            s.add().await;
            s.lose_two(behind).await;
            s.assert_moves_with(stalled, &[first]).await;
        })
    });
}

/// The survivor gets the tombstones of a promotion, which lie over the old set's archive, and not its head.
#[test]
fn so_does_one_that_was_promoted() {
    needs_rule("loss_looks_beneath_a_new_set", || {
        scene_in(calm(), async |s| {
            let [first, second] = [s.add().await, s.add().await];
            let (s, stalled) = amid_a_move(s, Stage::Copying).await;
            let no_heads = s.missing_heads();
            s.remove(second).await;
            s.lose_two(no_heads).await;
            s.assert_moves_with(stalled, &[second, first]).await;
        })
    });
}

/// The survivor gets only the write that says where the version no longer is. The move must keep the old set meanwhile.
#[test]
fn a_version_that_was_promoted_or_archived_amid_a_move_outlasts_a_loss_however_long_after() {
    for is_promoted in [true, false] {
        let scenario = || {
            scene_in(calm(), async |s| {
                let first = s.add().await;
                let second = if is_promoted { Some(s.add().await) } else { None };
                let (s, stalled) = amid_a_move(s, Stage::Copying).await;
                let miss = |call| s.w.net().lose(Calls::named(call).to(s.survivor()));
                let behind = (
                    is_promoted.then(|| s.missing_heads()),
                    (!is_promoted).then(|| (s.w.stop_repair(), ["Store", "AcceptAndStay", "PullSwap"].map(miss))),
                );
                match second {
                    Some(second) => s.remove(second).await,
                    None => _ = s.add().await,
                }
                drop(stalled);
                s.w.wait(120).await;
                s.lose_two(behind).await;
                assert!(s.finds(first).await, "the old version is gone");
                s.w.buckets_have_moved().await;
                assert!(s.finds(first).await, "the old version is gone");
            })
        };
        match is_promoted {
            true => needs_rule_without("loss_forwards_left_sets", "third_copy_holds_the_version", scenario),
            false => scenario(),
        }
    }
}

/// A move that is short of room erases the old entries that lie under tombstones.
#[test]
fn so_does_one_that_was_promoted_while_the_survivor_was_full() {
    needs_rule("promoted_version_is_not_erased_early", || {
        scene_in(calm(), async |s| {
            let [first, second] = [s.add().await, s.add().await];
            let (s, stalled) = amid_a_move(s, Stage::Copying).await;
            let no_heads = s.missing_heads();
            s.remove(second).await;
            s.w.wait(2).await;
            s.w.disk(s.survivor()).leave_only(1 << 20, 2 << 20);
            drop(stalled);
            s.w.wait(120).await;
            s.lose_two(no_heads).await;
            assert!(s.finds(first).await, "the old version is gone");
        })
    });
}

/// The survivor gets the heads, and none of the tombstones that lie over the old set's archive.
#[test]
fn versions_that_were_deleted_amid_a_move_do_not_return_with_the_next_write_after_a_loss() {
    for left in [1, 0] {
        needs_rule("loss_buries_what_a_new_head_has_deleted", || {
            scene_in(calm(), async |s| {
                let mut versions = vec![s.add().await, s.add().await, s.add().await, s.add().await];
                let (s, stalled) = amid_a_move(s, Stage::Copying).await;
                let behind = (s.w.stop_repair(), missing_writes(s.w, &[s.survivor()]));
                for id in versions.split_off(left).into_iter().rev() {
                    s.remove(id).await;
                }
                s.lose_two(behind).await;
                s.assert_moves_with(stalled, &versions).await;
            })
        });
    }
}

/// A move that is short of room erases the old head as soon as the new set has the key's.
#[test]
fn old_versions_that_are_yet_to_be_copied_outlast_a_loss_although_their_head_is_erased() {
    needs_rule("moving_key_may_have_its_head_elsewhere", || {
        scene_in(calm(), async |s| {
            let [first, second] = [s.add().await, s.add().await];
            let mut entries = s.w.entries(s.near, PartitionId(0)).await.into_iter();
            let (head, _) = entries.find(|(key, _)| key.kind() == Kind::OBJECT).unwrap();
            let (s, stalled) = amid_a_move(s, Stage::Copying).await;
            let third = s.add().await;
            s.w.on(s.near, |cluster| async move { cluster.erase(&head).await }).await.unwrap();
            s.w.converge().await;
            s.lose_two(()).await;
            s.assert_moves_with(stalled, &[third, second, first]).await;
        })
    });
}

/// The survivor of the new shard has missed the whole move, while the old shard has lost nothing.
#[test]
fn an_old_version_that_is_replaced_amid_a_move_outlasts_the_loss_of_the_new_shard() {
    needs_rule("archive_lies_with_its_head", || {
        scene_in(Setup { sites: 6, partitions: 16, ..calm() }, async |s| {
            let replicas = |shard: &PartitionId| s.w.layout().placements[usize::from(shard.0)].replicas;
            s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
            s.w.buckets_have_moved().await;
            let bucket = s.w.known_record(s.near, &s.bucket);
            let (old, keys) = (replicas(&bucket.shards()[0]), Vec::from_iter((0..100).map(|it| format!("{it}"))));
            let mark = |key: &String| {
                let (bucket, key) = (bucket.clone(), key.clone());
                s.w.as_member(s.near, |it| async move { it.delete_if(&bucket, &key, &Default::default()).await })
            };
            try_join_all(keys.iter().map(mark)).await.unwrap();
            s.w.move_bucket(s.near, &bucket, 16).await.unwrap();
            let is_draining = async || s.w.known_record(s.near, &bucket).moving_to() == Some((Stage::Draining, 16));
            s.w.until("it drains", is_draining).await;
            let stalled = s.w.net().lose(Calls::named("Count"));
            s.w.wait(5).await;

            let moving = s.w.known_record(s.near, &bucket);
            let shared = |nodes: &[NodeId]| nodes.iter().filter(|it| old.contains(it)).count();
            let mut new = moving.shards().iter().map(replicas).min_by_key(|it| shared(it)).unwrap();
            new.sort_by_key(|it| old.contains(it));
            assert!(shared(&new[..2]) < 2, "every new shard has the replicas of the old one");
            let behind = (s.w.stop_repair(), missing_writes(s.w, &new[2..]));
            try_join_all(keys.iter().map(mark)).await.unwrap();
            new[..2].iter().for_each(|&node| s.w.wipe(node));
            drop(behind);
            s.w.heal().await;
            s.w.wait(30).await;
            accept_loss(s.w, new[2], true).await.unwrap();
            s.w.recover().await;
            drop(stalled);
            s.w.buckets_have_moved().await;
            let request = ListRequest { limit: 1000, ..Default::default() };
            let listed = s.w.as_member(s.near, |it| async move { it.list_versions(&bucket, request, None).await });
            assert_eq!(listed.await.unwrap().page.items.len(), 2 * keys.len());
        })
    });
}
