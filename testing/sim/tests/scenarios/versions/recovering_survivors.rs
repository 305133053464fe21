//! An old version moves between its key's head and the archive while the survivor of a loss does not count.

use bytes::Bytes;
use cobble_host::Class;
use cobble_model::ranges::only;
use cobble_sim::Calls;
use cobble_table::replica::rows::Keyspace;

use super::*;
use crate::staging::{accept_loss, missing_writes, place, stop_anti_entropy, write_in_bulk};

fn start_of(kind: Kind) -> Bytes {
    vec![Keyspace::Heads as u8, 0, 0, kind.0].into()
}

impl Scene<'_> {
    /// What this node's disk has of the head of "k", or of its archive.
    fn rows_of(&self, node: NodeId, kind: Kind) -> Vec<Bytes> {
        let (rows, start) = (self.w.disk(node).image().rows, start_of(kind));
        let is_wanted = |row: &Bytes| row.starts_with(&start) && (kind == Kind::ARCHIVED || row.ends_with(b"k"));
        rows.iter().filter(|(row, _)| is_wanted(row)).map(|(_, value)| value.clone()).collect()
    }

    /// Crashes the node as soon as its disk no longer has what it had `before`.
    async fn crash_once_changed(&self, node: NodeId, kind: Kind, before: Vec<Bytes>) {
        self.crash_once(node, || self.rows_of(node, kind) != before).await;
    }

    async fn crash_once(&self, node: NodeId, is_due: impl Fn() -> bool) {
        let began = Instant::now();
        while !is_due() {
            assert!(began.elapsed() < Duration::from_secs(600), "the node does not catch up");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        self.w.crash(node);
    }

    /// Starts the survivor, which catches up until the entry of this kind has changed. Then the other two are lost.
    async fn lose_two_once_changed(&self, kind: Kind) {
        let before = self.rows_of(self.survivor(), kind);
        self.w.restart(self.survivor()).await;
        self.crash_once_changed(self.survivor(), kind, before).await;
        self.w.replicas("")[..2].iter().for_each(|&node| self.w.wipe(node));
        self.accept().await;
    }

    /// The survivor starts again, and no longer trusts its entries of these kinds, although it has lost none.
    async fn damage(&self, kinds: &[Kind]) {
        let (disk, whole) =
            (self.w.disk(self.survivor()), |table: u8| Bytes::from(vec![table])..vec![table + 1].into());
        let heads = kinds.iter().map(|&kind| start_of(kind)..start_of(Kind(kind.0 + 1)));
        let rest = [whole(Keyspace::Versions as u8), only(&[b'x', 0, 0])];
        self.w.crash(self.survivor());
        let earlier = disk.image();
        disk.tamper(|image| image.damage.unreadable.extend(heads.chain(rest)));
        self.w.salvage(self.survivor(), &earlier).await;
        self.w.wait(5).await;
    }

    /// A version that every replica holds, and the marker above it if it `is_archived`.
    async fn old_version(&self, is_archived: bool) -> (VersionId, Option<VersionId>) {
        let both = (self.put().await, if is_archived { Some(self.mark("k").await) } else { None });
        self.w.converge().await;
        both
    }

    /// Moves that version to its other entry, and returns the kind of the one that it leaves.
    async fn move_it(&self, marker: Option<VersionId>) -> Kind {
        let Some(marker) = marker else { return (self.put().await, Kind::OBJECT).1 };
        // The judge is not told, since the loss may take this deletion.
        let bucket = self.bucket.clone();
        let deleting = self.w.as_member(self.near, move |it| async move {
            it.delete_versions(&bucket, "k", &[(marker, &Default::default())]).await
        });
        deleting.await.unwrap();
        Kind::ARCHIVED
    }
}

/// The survivor's folder has been moved, and it crashes once it has pulled the new head.
#[test]
fn an_old_version_outlasts_a_loss_although_the_survivor_was_joining_when_its_head_was_replaced() {
    needs_rule("displaced_version_is_kept", || {
        for between in [300, 900, 2500] {
            scene_in(calm(), async |s| {
                let (old, _) = s.old_version(false).await;
                s.w.move_folder(s.survivor());
                write_in_bulk(s.w, s.near, 0..between, true).await;
                s.put().await;
                s.lose_two_once_changed(Kind::OBJECT).await;
                s.assert_whole(old).await;
            })
        }
    });
}

/// The sources' resolved watermarks have passed the entry that the backup holds, and they hold another.
#[test]
fn a_backup_that_joins_drops_no_entry_before_it_has_the_one_to_which_its_version_has_moved() {
    let scenario = || {
        for is_archived in [false, true] {
            scene_in(Setup { small_limits: true, ..collecting() }, async |s| {
                let (old, marker) = s.old_version(is_archived).await;
                let backup = s.w.disk(s.survivor()).image();
                write_in_bulk(s.w, s.near, 0..300, true).await;
                s.w.wait(SEVERAL_COLLECTIONS).await;
                write_in_bulk(s.w, s.near, 300..900, true).await;
                let left = s.move_it(marker).await;
                s.w.wait(SEVERAL_COLLECTIONS).await;
                s.w.restore_files(s.survivor(), backup);
                s.lose_two_once_changed(left).await;
                s.assert_whole(old).await;
            })
        }
    };
    scenario();
    // A prefetch brings the successors before anything could be dropped.
    let _alone = cobble_model::mutation::without("all_owners_help_a_join");
    needs_rule("joiner_drops_last", scenario);
}

#[test]
fn nor_does_a_node_that_catches_up_beside_its_stand_in_when_all_three_others_are_lost() {
    for is_archived in [false, true] {
        let mut setup = if is_archived { collecting() } else { calm() };
        (setup.sites, setup.tuning.stand_in_after) = (5, Duration::from_secs(60));
        let scenario = || {
            scene_in(setup.clone(), async |s| {
                let (absent, (old, marker)) = (s.survivor(), s.old_version(is_archived).await);
                s.w.crash(absent);
                write_in_bulk(s.w, s.near, 0..900, true).await;
                let left = s.move_it(marker).await;
                s.w.wait(180).await;
                let (others, before) = (s.w.replicas(""), s.rows_of(absent, left));
                assert!(!others.contains(&absent));
                s.w.restart(absent).await;
                s.crash_once_changed(absent, left, before).await;
                others.into_iter().for_each(|node| s.w.wipe(node));
                s.w.heal().await;
                s.w.wait(30).await;
                accept_loss(s.w, absent, true).await.unwrap();
                s.w.wait(300).await;
                s.assert_whole(old).await;
            })
        };
        if is_archived { scenario() } else { needs_rule("heir_gathers_displaced_versions", scenario) }
    }
}

#[test]
fn a_resync_gives_up_no_version_before_it_has_the_entry_to_which_that_has_moved() {
    let both = [Kind::OBJECT, Kind::ARCHIVED];
    for (is_archived, kinds) in [(false, &both[..1]), (false, &both), (true, &both[1..])] {
        needs_rule("resync_takes_counterparts_first", || {
            scene_in(calm(), async |s| {
                let (old, marker) = s.old_version(is_archived).await;
                let _no_pulls = (stop_anti_entropy(s.w), s.w.net().lose(Calls::named("Fill")));
                let no_resync = s.w.net().lose(Calls::named("ReadExcerpt"));
                s.damage(kinds).await;
                s.w.crash(s.survivor());
                let left = s.move_it(marker).await;
                // These lie between the head and the archive, and are more than one excerpt takes.
                write_in_bulk(s.w, s.near, 0..if kinds.len() > 1 { 3000 } else { 0 }, true).await;
                s.w.wait(30).await;
                no_resync.release();
                s.lose_two_once_changed(left).await;
                s.assert_whole(old).await;
            })
        });
    }
}

#[test]
fn a_survivor_whose_archive_is_damaged_puts_back_the_version_that_it_has_kept_aside() {
    needs_rule("damaged_heir_puts_versions_back", || {
        scene_in(calm(), async |s| {
            let (old, _) = s.old_version(false).await;
            let no_resync = s.w.net().lose(Calls::named("ReadExcerpt"));
            s.damage(&[Kind::ARCHIVED]).await;
            s.w.until("it is displaced", async || (s.put().await, s.displaced()).1 > 0).await;
            s.lose_two(no_resync).await;
            s.assert_whole(old).await;
        })
    });
}

#[test]
fn a_backup_that_has_joined_or_resynced_brings_back_no_version_that_was_purged_meanwhile() {
    for (is_damaged, rule) in [(false, "joiner_drops_what_it_kept_aside"), (true, "resync_keeps_nothing_aside")] {
        needs_rule(rule, || {
            scene(async |s| {
                // The review of a loss would delete a version whose blocks were freed.
                let old = s.mark("k").await;
                s.w.converge().await;
                let backup = s.w.disk(s.survivor()).image();
                let first = s.put().await;
                s.delete(&[old]).await;
                // Otherwise the last step would write that tombstone again.
                s.delete(&[s.mark("k").await]).await;
                s.w.wait(2 * SEVERAL_COLLECTIONS).await;
                assert_eq!(s.rows_of(s.near, Kind::ARCHIVED), [] as [Bytes; 0]);
                let second = s.put().await;
                s.w.converge().await;
                let unresolved = stop_anti_entropy(s.w);
                if is_damaged {
                    let tables = [Keyspace::Heads as u8, Keyspace::Versions as u8, b'x'];
                    let whole = tables.map(|table| Bytes::from(vec![table])..vec![table + 1].into());
                    s.w.disk(s.survivor()).tamper(|image| image.damage.unreadable.extend(whole));
                    s.w.salvage(s.survivor(), &backup).await;
                    s.w.wait(10).await;
                } else {
                    s.w.restore_files(s.survivor(), backup);
                    crate::staging::recover(s.w, s.survivor()).await;
                }
                s.lose_two(unresolved).await;
                assert!(!s.finds(old).await && s.finds(first).await && s.finds(second).await);
            })
        });
    }
}

#[test]
fn a_join_ends_while_versions_keep_moving_and_another_site_is_away() {
    scene(async |s| {
        s.old_version(false).await;
        let _missing = missing_writes(s.w, &[s.survivor()]);
        s.w.crash(s.far);
        s.w.move_folder(s.survivor());
        s.put().await;
        let has_joined = std::cell::Cell::new(false);
        let writing = async {
            while !has_joined.get() {
                s.put().await;
                s.delete(&[s.mark("k").await]).await;
            }
        };
        let joining = async {
            crate::staging::recover(s.w, s.survivor()).await;
            has_joined.set(true);
        };
        futures::join!(writing, joining);
    })
}

/// The survivor joins with a disk that is into its reserve if it `is_full`, and otherwise has as much left above it.
fn join_with_little_room(is_full: bool) {
    const LEFT: u64 = 1 << 20;
    scene_in(calm(), async |s| {
        let (old, _) = s.old_version(false).await;
        s.w.until("it has the block", async || !s.w.disk(s.survivor()).image().blocks.is_empty()).await;
        s.w.wait(5).await;
        s.w.move_folder(s.survivor());
        s.put().await;
        s.w.disk(s.survivor()).leave_only(LEFT, if is_full { 2 * LEFT } else { 0 });
        s.lose_two_once_changed(Kind::OBJECT).await;
        s.assert_whole(old).await;
    })
}

#[test]
fn a_joiner_with_room_for_the_archives_copy_keeps_the_old_version() {
    join_with_little_room(false);
}

/// A full disk refuses the copy, which is a new entry, and takes the head, which replaces one.
#[test]
fn so_does_a_joiner_with_a_full_disk() {
    join_with_little_room(true);
}

/// What is left of its reserve takes neither the head that has replaced its version, nor the one to which that was promoted.
#[test]
fn a_backup_that_joins_with_no_room_drops_no_entry_whose_successor_did_not_fit() {
    for is_archived in [false, true] {
        needs_rule("full_joiner_keeps_what_it_could_not_replace", || {
            scene(async |s| {
                let put = async || {
                    let (bucket, body) =
                        (s.bucket.clone(), Bytes::from_iter((0..15_000).map(|_| s.w.dice().within(0..=255))));
                    s.w.as_member(s.near, |it| async move { it.put(&bucket, "k", body).await }).await.unwrap().version
                };
                let (old, disk) = (put().await, s.w.disk(s.survivor()));
                let marker = if is_archived { Some(s.add().await) } else { None };
                s.w.converge().await;
                let backup = disk.image();
                match marker {
                    Some(marker) => s.remove(marker).await,
                    None => _ = put().await,
                }
                s.w.wait(2 * SEVERAL_COLLECTIONS).await;
                s.w.restore_files(s.survivor(), backup);
                disk.leave_only(40_000, 1 << 20);
                s.w.restart(s.survivor()).await;
                s.w.wait(60).await;
                assert!(!s.w.cluster(s.survivor()).not_counting().is_empty(), "everything has fitted");
                s.w.replicas("")[..2].iter().for_each(|&node| s.w.wipe(node));
                disk.leave_only(1 << 30, 0);
                s.accept().await;
                assert!(s.finds(old).await, "the old version is gone");
            })
        });
    }
}

/// A backup joins, first from the nearer source. If that `is_behind`, it has only the write that takes the version away.
fn join_from_the_nearer_source(is_archived: bool, is_behind: bool) {
    scene_in(calm(), async |s| {
        let (source, (old, marker)) = (s.w.replicas("")[1], s.old_version(is_archived).await);
        place(s.w, s.survivor(), source, s.near);
        s.w.wait(30).await;
        let backup = s.w.disk(s.survivor()).image();
        let missed: &[_] = if is_archived { &["AcceptSwap", "PullSwap", "Read"] } else { &["Store"] };
        let missed = missed.iter().map(|it| Calls::named(it).to(source));
        let calls = missed.chain([Calls::of_class(Class::Repair).from(source)]);
        let behind = Vec::from_iter(calls.filter(|_| is_behind).map(|it| s.w.net().lose(it)));
        let left = s.move_it(marker).await;
        s.w.wait(5).await;

        s.w.restore_files(s.survivor(), backup);
        // Any change would be too early, since the archive first gains the marker's tombstone.
        let [row]: [Bytes; 1] = s.rows_of(s.survivor(), left).try_into().unwrap();
        s.w.restart(s.survivor()).await;
        s.crash_once(s.survivor(), || !s.rows_of(s.survivor(), left).contains(&row)).await;
        s.lose_two(behind).await;
        s.assert_whole(old).await;
    })
}

#[test]
fn a_joiner_whose_source_has_both_writes_keeps_the_old_version() {
    for is_archived in [false, true] {
        join_from_the_nearer_source(is_archived, false);
    }
}

/// The source has kept the version aside, where no pull looks.
#[test]
fn so_does_a_joiner_whose_source_is_behind() {
    for is_archived in [false, true] {
        join_from_the_nearer_source(is_archived, true);
    }
}
