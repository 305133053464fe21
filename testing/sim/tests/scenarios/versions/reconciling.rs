//! The survivor of a loss has got later writes of a key's archive than of its head, or the other way round.

use bytes::Bytes;
use cobble_model::ranges::only;
use cobble_sim::Calls;
use cobble_table::replica::rows::Keyspace;

use super::*;
use crate::staging::{accept_loss, missing_writes};

impl Scene<'_> {
    /// The survivor gets the writes of the archive, and none of the head.
    pub(super) fn missing_heads(&self) -> impl Sized + use<> {
        let calls =
            ["AcceptSwap", "PullSwap", "Read"].map(|it| self.w.net().lose(Calls::named(it).to(self.survivor())));
        (self.w.stop_repair(), calls)
    }

    /// Makes a marker. The judge is not told of this and the next two, since the loss may take them.
    pub(super) async fn add(&self) -> VersionId {
        let bucket = self.bucket.clone();
        let marking =
            self.w.as_member(self.near, |it| async move { it.delete_if(&bucket, "k", &Default::default()).await });
        marking.await.unwrap().unwrap().version
    }

    pub(super) async fn remove(&self, id: VersionId) {
        let bucket = self.bucket.clone();
        let deleting = self.w.as_member(self.near, move |it| async move {
            it.delete_versions(&bucket, "k", &[(id, &Default::default())]).await
        });
        deleting.await.unwrap();
    }

    pub(super) async fn listed(&self) -> Vec<VersionId> {
        let (bucket, request) = (self.bucket.clone(), ListRequest { limit: 100, ..Default::default() });
        let page = self.w.as_member(self.near, |it| async move { it.list_versions(&bucket, request, None).await });
        page.await.unwrap().page.items.into_iter().map(|(_, version)| version.summary.version).collect()
    }

    /// The key has exactly these versions, also after it is written again.
    pub(super) async fn assert_has(&self, versions: &[VersionId]) {
        assert_eq!(self.listed().await, versions, "the wrong versions are listed");
        let new = self.add().await;
        assert_eq!(self.listed().await, [&[new], versions].concat());
    }
}

#[test]
fn versions_above_the_survivors_head_are_listed_after_a_loss_and_so_are_those_without_a_head() {
    needs_rule("loss_reconciles_heads", || {
        for has_head in [true, false] {
            scene(async |s| {
                let first = if has_head { Some(s.add().await) } else { None };
                s.w.wait(SEVERAL_COLLECTIONS).await;
                let behind = s.missing_heads();
                let [second, third, _] = [s.add().await, s.add().await, s.add().await];
                s.lose_two(behind).await;
                s.assert_has(&Vec::from_iter([third, second].into_iter().chain(first))).await;
            })
        }
    });
}

#[test]
fn a_version_that_a_loss_makes_current_keeps_its_blocks_and_gives_them_up_when_it_is_deleted() {
    scene(async |s| {
        let first = s.put().await;
        s.w.converge().await;
        let behind = s.missing_heads();
        let second = s.put().await;
        s.add().await;
        s.w.until("it has both blocks", async || s.w.disk(s.survivor()).image().blocks.len() == 2).await;
        s.lose_two(behind).await;
        s.w.wait(2 * SEVERAL_COLLECTIONS).await;
        assert_eq!(s.versions().await, [second, first]);
        s.delete(&[second]).await;
        assert_eq!(s.versions().await, [first]);
        s.until_blocks_are(1).await;
    })
}

#[test]
fn the_version_from_before_versioning_is_still_the_null_one() {
    unversioned(collecting(), async |s| {
        s.put().await;
        let s = Scene { bucket: s.set(Versioning::Enabled).await, ..s };
        s.w.converge().await;
        let behind = s.missing_heads();
        let [second, _] = [s.add().await, s.add().await];
        s.lose_two(behind).await;
        s.assert_has(&[second, VersionId::Null]).await;
    })
}

#[test]
fn a_version_that_the_survivors_head_shows_to_be_deleted_does_not_return_with_the_next_write() {
    needs_rule("loss_removes_stray_copies", || {
        scene_in(calm(), async |s| {
            let [first, second, third] = [s.add().await, s.add().await, s.add().await];
            s.w.converge().await;
            let behind = (s.w.stop_repair(), missing_writes(s.w, &[s.survivor()]));
            s.remove(third).await;
            s.remove(second).await;
            s.remove(s.add().await).await;
            s.lose_two(behind).await;
            s.assert_has(&[first]).await;
        })
    });
}

/// The survivor's head has a token that is still good, and its archive has the later removal of that version's copy.
#[test]
fn the_next_write_after_a_loss_keeps_a_version_that_was_promoted_just_before() {
    crate::staging::needs_rule_without("token_follows_the_heads_stamp", "reconciled_token_passes_the_archive", || {
        scene_in(calm(), async |s| {
            let first = s.add().await;
            s.w.converge().await;
            let behind = s.missing_heads();
            s.remove(s.add().await).await;
            s.lose_two(behind).await;
            s.assert_has(&[first]).await;
        })
    });
}

/// The survivor is sound, and has missed the heads that both others lose. If those `are_readable`, they are only untrusted.
fn damage_two_heads(are_readable: bool) {
    scene(async |s| {
        let first = s.add().await;
        s.w.converge().await;
        let (others, mut earlier) = (&s.w.replicas("")[..2], Vec::new());
        let calls = ["AcceptSwap", "PullSwap", "Read", "Compare", "Fill"];
        let behind = calls.map(|it| match it {
            "Compare" | "Fill" => s.w.net().lose(Calls::named(it).from(s.survivor())),
            _ => s.w.net().lose(Calls::named(it).to(s.survivor())),
        });
        earlier.extend(others.iter().filter(|_| !are_readable).map(|&node| s.w.disk(node).image()));
        let [second, third] = [s.add().await, s.add().await];
        s.w.wait(SEVERAL_COLLECTIONS).await;
        others.iter().for_each(|&node| s.w.crash(node));
        earlier.extend(others.iter().map(|&node| s.w.disk(node).image()));
        let no_resync = s.w.net().lose(Calls::named("ReadItems"));
        for (&node, earlier) in others.iter().zip(&earlier) {
            let [from, until] = [Kind::OBJECT.0, Kind::OBJECT.0 + 1].map(|kind| Keyspace::Heads.key(&[&[0, 0, kind]]));
            s.w.disk(node).tamper(|image| {
                let is_of_head = |row: &&Bytes| row[0] == Keyspace::Versions as u8 && row[19] == Kind::OBJECT.0;
                let bodies = Vec::from_iter(image.rows.keys().filter(is_of_head).map(|row| only(row)));
                image.damage.unreadable.extend(bodies.into_iter().chain([from..until, only(&[b'x', 0, 0])]));
            });
            s.w.salvage(node, earlier).await;
        }
        s.w.wait(30).await;
        drop((behind, no_resync));
        s.w.wait(30).await;
        assert!(!accept_loss(s.w, s.survivor(), true).await.unwrap().is_empty());
        s.w.wait(60).await;
        s.assert_has(&[third, second, first][usize::from(!are_readable)..]).await;
    })
}

#[test]
fn versions_are_listed_after_two_disks_have_lost_the_heads_that_the_third_had_missed() {
    needs_rule("loss_reconciles_heads", || damage_two_heads(false));
}

#[test]
fn a_head_that_a_damaged_disk_can_still_read_wins_over_the_reconciled_one() {
    needs_rule("missed_head_beats_a_reconciled_one", || damage_two_heads(true));
}

#[test]
fn a_version_that_a_backup_has_kept_aside_does_not_return_once_its_deletion_is_purged() {
    needs_rule("heir_adopts_nothing_dead", || {
        scene(async |s| {
            let old = s.add().await;
            s.w.converge().await;
            s.w.wait(SEVERAL_COLLECTIONS).await;
            let behind = (s.w.stop_repair(), missing_writes(s.w, &[s.survivor()]));
            let first = s.add().await;
            s.w.until("it is displaced", async || s.displaced() == 1).await;
            let backup = s.w.disk(s.survivor()).image();
            drop(behind);
            s.remove(old).await;
            // Otherwise the last step would write that tombstone again.
            s.remove(s.add().await).await;
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            let second = s.add().await;
            s.w.converge().await;
            s.w.restore_files(s.survivor(), backup);
            s.w.wipe(s.w.replicas("")[1]);
            s.accept().await;
            s.assert_has(&[second, first]).await;
        })
    });
}

/// The block lies in a partition that is not lost, on the draws that need the rule. Its only claim is the lost copy's.
#[test]
fn a_version_that_is_put_back_keeps_its_blocks_however_long_the_review_takes() {
    needs_rule("claims_outlast_the_review_of_a_loss", || {
        scene_in(Setup { sites: 5, partitions: 4, ..collecting() }, async |s| {
            s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
            s.w.buckets_have_moved().await;
            let bucket = s.w.known_record(s.near, &s.bucket);
            let [near, other, survivor] = s.w.layout().placements[usize::from(bucket.shards()[0].0)].replicas;
            let s = Scene { bucket, near, ..s };
            let old = s.put().await;
            s.w.wait(SEVERAL_COLLECTIONS).await;
            s.w.recover().await;
            let repair = ["Open", "Fill"].map(|it| s.w.net().lose(Calls::named(it).from(survivor)));
            let behind = (repair, missing_writes(s.w, &[survivor]));
            s.add().await;
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            [near, other].into_iter().for_each(|node| s.w.wipe(node));
            drop(behind);
            s.w.heal().await;
            s.w.wait(30).await;
            accept_loss(s.w, survivor, true).await.unwrap();
            let no_review = s.w.net().lose(Calls::named("Read"));
            s.w.wait(3 * SEVERAL_COLLECTIONS).await;
            let remains = s.w.remains_of(&s.bucket).await;
            assert!(remains.iter().any(|key| key.kind() == Kind::REFERENCE), "nothing claims its block");
            drop(no_review);
            s.w.wait(3 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.w.get_version(near, &s.bucket, "k", Some(old)).await.unwrap(), Some(old));
        })
    });
}
