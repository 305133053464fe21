//! A key keeps exactly the versions that were stored and not deleted. The judge checks every answer here.

mod accepted_losses;
mod aftermath;
mod by_quorum;
mod enabling;
mod fresh_start;
mod full_disks;
mod lacking_replicas;
mod late_disks;
mod left_sets;
mod lifecycle;
mod locks;
mod losses_in_moves;
mod lost_blocks;
mod races;
mod reconciling;
mod recovering_survivors;
mod trips;

use std::{sync::Arc, time::Duration};

use cobble_model::{Content, Key, Kind, NodeId, PartitionId, mutation};
use cobble_objects::{Bucket, Error, ListRequest, Quota, VersionId, Versioning};
use cobble_sim::{Failure, Setup, World, needs_rule};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::staging::{SEVERAL_COLLECTIONS, collecting};

/// One partition on three replicas, of which `near` is one, and a fourth node, `far`. Gateways use the record that they
/// are given, as if no gossip had reached them.
struct Scene<'a> {
    w: &'a World,
    bucket: Arc<Bucket>,
    near: NodeId,
    far: NodeId,
}

fn unversioned(setup: Setup, scenario: impl AsyncFnOnce(Scene)) {
    let _unaware = mutation::without("write_takes_the_latest_record");
    setup.run(async |w| {
        let (replicas, bucket) = (w.replicas(""), w.create_bucket(w.nodes()[0], "photos").await.unwrap());
        scenario(Scene { w, bucket, near: replicas[0], far: w.nodes_except(&replicas)[0] }).await;
    });
}

fn scene_in(setup: Setup, scenario: impl AsyncFnOnce(Scene)) {
    unversioned(setup, async |s| scenario(Scene { bucket: s.set(Versioning::Enabled).await, ..s }).await);
}

/// Its tombstones and blocks go within seconds.
fn scene(scenario: impl AsyncFnOnce(Scene)) {
    scene_in(collecting(), scenario);
}

/// Its watermarks do not move, so no head needs a renewal.
fn calm() -> Setup {
    Setup { sites: 4, partitions: 1, fast_writes: true, ..Setup::default() }
}

impl Scene<'_> {
    async fn set(&self, to: Versioning) -> Arc<Bucket> {
        self.w.set_versioning(self.near, &self.bucket, to).await.unwrap()
    }

    async fn put(&self) -> VersionId {
        self.w.put_large_version(self.near, &self.bucket, "k").await.unwrap()
    }

    async fn mark(&self, key: &str) -> VersionId {
        self.w.put_marker(self.near, &self.bucket, key).await.unwrap()
    }

    async fn delete(&self, ids: &[VersionId]) {
        self.w.delete_versions(self.near, &self.bucket, "k", ids).await.unwrap();
    }

    /// Lists the versions of "k", and reads every byte of each.
    async fn versions(&self) -> Vec<VersionId> {
        let ids = self.w.list_versions(self.near, &self.bucket, (&["k"], 2)).await.unwrap().remove("k").unwrap();
        for &id in &ids {
            assert_eq!(self.w.get_version(self.near, &self.bucket, "k", Some(id)).await.unwrap(), Some(id));
        }
        assert_eq!(self.w.get_version(self.near, &self.bucket, "k", None).await.unwrap(), ids.first().copied());
        ids
    }

    async fn until_blocks_are(&self, count: usize) {
        let is_so = async || match self.w.disk(self.near).image().blocks.len() {
            held if held == count => Ok(()),
            held => Err(format!("{held} blocks are kept, for {:?}", self.w.remains_of(&self.bucket).await)),
        };
        self.w.until_ok(is_so).await;
    }

    async fn objects_counted(&self) -> u64 {
        self.w.wait(2).await;
        let bucket = self.bucket.clone();
        self.w.as_member(self.near, |it| async move { it.bucket_usage(&bucket).await }).await.unwrap().objects
    }

    /// The keys and common prefixes of a LIST.
    async fn list(&self, delimiter: &str) -> Vec<String> {
        let (bucket, request) =
            (self.bucket.clone(), ListRequest { delimiter: delimiter.into(), limit: 100, ..Default::default() });
        let page = self.w.as_member(self.far, |it| async move { it.list(&bucket, request).await }).await.unwrap();
        page.items.into_iter().map(|(key, _)| key).chain(page.prefixes).collect()
    }
}

#[test]
fn a_versions_blocks_stay_wherever_it_lies_and_go_with_it() {
    for rule in [
        "current_version_is_archived_first",
        "archived_version_claims_its_blocks",
        "promoted_version_claims_its_blocks",
    ] {
        needs_rule(rule, || {
            scene(async |s| {
                let [first, second, third] = [s.put().await, s.put().await, s.put().await];
                s.w.wait(2 * SEVERAL_COLLECTIONS).await;
                assert_eq!(s.versions().await, [third, second, first]);
                s.delete(&[third]).await;
                s.w.wait(2 * SEVERAL_COLLECTIONS).await;
                assert_eq!(s.versions().await, [second, first]);
                s.until_blocks_are(2).await;
                s.delete(&[first, second]).await;
                s.until_blocks_are(0).await;
                assert_eq!(s.w.remains_of(&s.bucket).await, []);
            })
        });
    }
}

#[test]
fn a_version_that_was_promoted_is_archived_again() {
    crate::staging::needs_rule_without("removed_copy_is_no_deletion", "token_stamps_each_entry_once", || {
        scene_in(calm(), async |s| {
            let first = s.put().await;
            s.delete(&[s.mark("k").await]).await;
            assert_eq!([s.put().await, first][..], s.versions().await);
        })
    });
}

#[test]
fn while_versioning_is_suspended_a_key_has_one_null_version() {
    needs_rule("null_version_replaces_the_last", || {
        unversioned(collecting(), async |s| {
            assert_eq!(s.put().await, VersionId::Null);
            s.set(Versioning::Enabled).await;
            let kept = s.put().await;
            assert_eq!(s.versions().await, [kept, VersionId::Null]);
            s.set(Versioning::Suspended).await;
            assert_eq!([s.put().await, s.put().await, s.mark("k").await], [VersionId::Null; 3]);
            assert_eq!(s.versions().await, [VersionId::Null, kept]);
            s.until_blocks_are(1).await;
        })
    });
}

#[test]
fn a_delete_marker_hides_its_key_and_its_folder_but_keeps_its_bucket() {
    needs_rule("listing_hides_delete_markers", || {
        scene(async |s| {
            for key in ["gone", "gone/a", "some/a", "some/b"] {
                s.w.put_version(s.near, &s.bucket, key).await.unwrap();
                if key != "some/b" {
                    s.mark(key).await;
                }
            }
            assert_eq!(s.list("").await, ["some/b"]);
            assert_eq!(s.list("/").await, ["some/"]);
            s.mark("some/b").await;
            let deleted = s.w.delete_bucket(s.near, &s.bucket).await;
            assert!(matches!(deleted, Err(Failure::Objects(Error::BucketNotEmpty))));
        })
    });
}

#[test]
fn versions_move_with_their_bucket() {
    needs_rule("move_copies_old_versions", || {
        scene(async |s| {
            let [first, second, third] = [s.put().await, s.put().await, s.put().await];
            s.w.move_bucket(s.far, &s.bucket, 1).await.unwrap();
            s.w.wait(5).await;
            s.delete(&[second]).await;
            let fourth = s.put().await;
            s.w.moves_leave_nothing_behind().await;
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.versions().await, [fourth, third, first]);
            s.delete(&[fourth, third, first]).await;
            s.until_blocks_are(0).await;
            s.w.delete_bucket(s.near, &s.bucket).await.unwrap();
        })
    });
}

#[test]
fn old_versions_and_markers_count_toward_a_quota_and_a_full_one_lets_members_delete() {
    scene(async |s| {
        let (bucket, quota) = (s.bucket.clone(), Quota { objects: Some(3), bytes: None });
        let bucket = s.w.as_member(s.near, move |it| async move { it.set_bucket_quota(&bucket, quota).await }).await;
        let s = Scene { bucket: bucket.unwrap(), ..s };
        let ids = [s.put().await, s.put().await, s.put().await];
        let is_refused = |made| matches!(made, Err(Failure::Objects(Error::QuotaExceeded(_))));
        assert!(is_refused(s.w.put_version(s.near, &s.bucket, "k").await));
        s.mark("k").await;
        assert_eq!(s.objects_counted().await, 4);
        assert!(is_refused(s.w.put_marker(s.near, &s.bucket, "k").await));
        s.delete(&ids).await;
        assert_eq!(s.objects_counted().await, 1);
        s.w.until("there is room again", async || s.w.put_version(s.near, &s.bucket, "k").await.is_ok()).await;
    })
}

#[test]
fn full_disks_let_members_delete_versions() {
    scene(async |s| {
        let [first, second, third] = [s.put().await, s.put().await, s.put().await];
        crate::staging::write_in_bulk(s.w, s.near, 0..2000, true).await;
        for node in s.w.replicas("") {
            s.w.set_capacity(node, s.w.cluster(node).room().used() * 9 / 10).await;
        }
        s.w.wait(SEVERAL_COLLECTIONS).await;
        let refused = s.w.put_version(s.near, &s.bucket, "k").await;
        assert!(matches!(refused, Err(Failure::Objects(Error::Cluster(cobble_cluster::Error::DiskFull)))));
        for id in [first, third, second] {
            s.delete(&[id]).await;
        }
        assert_eq!(s.versions().await, []);
    })
}

#[test]
fn get_and_list_do_no_more_work_with_100_000_versions() {
    scene_in(calm(), async |s| {
        // Messages, their bytes, and the rows that the replicas looked at.
        let work = async || {
            s.w.wait(60).await;
            let _quiet = s.w.stop_repair();
            s.w.wait(5).await;
            let so_far = || {
                let sent = s.w.net().traffic(|_, _, name| ["Read", "Range", "Sketch"].contains(&name));
                [sent.messages, sent.bytes, s.w.replicas("").map(|node| s.w.disk(node).rows_scanned()).iter().sum()]
            };
            let before = so_far();
            let bucket = s.bucket.clone();
            s.w.as_member(s.far, |it| async move { it.get(&bucket, "k").await }).await.unwrap().unwrap();
            assert_eq!([s.list("").await, s.list("/").await], [["k"], ["k"]]);
            [0, 1, 2].map(|at| so_far()[at] - before[at])
        };
        let (bucket, node) = (s.bucket.clone(), s.near);
        for _ in 0..2 {
            let bucket = bucket.clone();
            s.w.as_member(node, |it| async move { it.put(&bucket, "k", "body".into()).await }).await.unwrap();
        }
        let with_two = work().await;

        // They are stored as a PUT would store them, but many at a time.
        let entries = s.w.entries(node, PartitionId(0)).await;
        let (key, entry) = entries.into_iter().rfind(|(key, _)| key.kind().0 > Kind::OBJECT.0).unwrap();
        let store = |number: u32| {
            let digits = (0..8).map(|at| 0x10 + (number >> (4 * at)) as u8 % 16);
            let name = key.name[..key.name.len() - 8].iter().copied().chain(digits).collect();
            let (key, content): (_, Option<Content>) = (Key { name, ..key.clone() }, entry.content.clone());
            s.w.on(node, |cluster| async move { cluster.write(&key, content).await })
        };
        stream::iter(0..100_000).map(store).buffer_unordered(200).try_for_each(async |_| Ok(())).await.unwrap();
        assert_eq!(s.objects_counted().await, 100_002);
        let with_many = work().await;
        assert!((0..3).all(|at| with_many[at] <= with_two[at] + with_two[at] / 10), "{with_two:?} {with_many:?}");
    })
}
