//! Requests that stall or die between their head and their archive.

use std::time::Duration;

use cobble_model::mutation;
use cobble_objects::{ListRequest, VersionId, Versioning};
use cobble_sim::{Calls, Shows, fake::Trap, known_issue_among, needs_rule};
use tokio::time::sleep;

use super::{Scene, calm, scene, scene_in, unversioned};
use crate::staging::SEVERAL_COLLECTIONS;

impl Scene<'_> {
    fn set_round_trips(&self, among_replicas_ms: u64, of_far_ms: u64) {
        let w = self.w;
        for (a, b) in w.nodes().into_iter().flat_map(|a| w.nodes_except(&[a]).into_iter().map(move |b| (a, b))) {
            let millis = if a == self.far || b == self.far { of_far_ms } else { among_replicas_ms };
            w.net().set_round_trip(&w.site_of(a), &w.site_of(b), Duration::from_millis(millis));
        }
    }

    /// A PUT dies with its copy of the current version on the way.
    async fn late_copy(&self) -> Trap {
        let held = self.w.net().hold(Calls::named("Store").from(self.far));
        drop(self.w.put_version(self.far, &self.bucket, "k"));
        held.catches(2).await;
        held
    }

    /// The gateway of a request dies after its step, before it has written to the archive.
    async fn without_its_writes<F>(&self, request: impl FnOnce() -> F) {
        // If the replicas differed, the first to be lost would be a write-back from before the step.
        self.w.converge().await;
        let lost = self.w.net().lose(Calls::named("Store").from(self.far));
        let _request = request();
        lost.catches(1).await;
        self.w.crash(self.far);
        self.w.wait(5).await;
    }

    async fn has(&self, id: VersionId) -> bool {
        self.versions().await.contains(&id)
    }
}

#[test]
fn a_late_copy_does_not_bring_back_an_old_version_even_after_its_tombstone_is_purged() {
    for seconds in [0, 2 * SEVERAL_COLLECTIONS] {
        scene(async |s| {
            let first = s.put().await;
            let late = s.late_copy().await;
            s.put().await;
            s.delete(&[first]).await;
            s.w.wait(seconds).await;
            late.release();
            s.w.wait(SEVERAL_COLLECTIONS).await;
            assert!(!s.has(first).await);
        })
    }
}

#[test]
fn a_late_copy_does_not_bring_back_a_version_that_was_deleted_as_the_current_one() {
    needs_rule("promotion_removes_a_stray_copy", || {
        scene_in(calm(), async |s| {
            let [_, second] = [s.put().await, s.put().await];
            let late = s.late_copy().await;
            s.delete(&[second]).await;
            s.put().await;
            late.release();
            s.w.wait(5).await;
            assert!(!s.has(second).await);
        })
    });
}

#[test]
fn a_late_copy_does_not_bring_back_a_keys_last_version() {
    needs_rule("head_goes_after_its_archive", || {
        scene_in(calm(), async |s| {
            let only = s.put().await;
            let late = s.late_copy().await;
            s.delete(&[only]).await;
            late.release();
            s.w.wait(5).await;
            s.put().await;
            assert!(!s.has(only).await);
        })
    });
}

#[test]
fn a_deletion_that_never_reached_the_archive_holds() {
    // After a promotion the next PUT renews the head.
    for (rule, is_old, promotes) in [
        ("head_hides_removed_versions", false, false),
        ("step_completes_pending_writes", false, false),
        ("step_completes_pending_writes", true, false),
        ("renewal_carries_pending_writes", true, true),
    ] {
        needs_rule(rule, || {
            scene_in(calm(), async |s| {
                let [first, second] = [s.put().await, s.put().await];
                let ids = if promotes { vec![first, s.put().await] } else { vec![first] };
                s.without_its_writes(|| s.w.delete_versions(s.far, &s.bucket, "k", &ids)).await;
                assert_eq!(s.versions().await, [second]);
                s.w.wait(if is_old { 1900 } else { 0 }).await;
                assert_eq!([s.put().await, second][..], s.versions().await);
            })
        });
    }
}

#[test]
fn housekeeping_frees_the_blocks_of_a_deletion_that_never_reached_the_archive() {
    needs_rule("housekeeping_completes_deletions", || {
        scene(async |s| {
            let [first, _] = [s.put().await, s.put().await];
            s.without_its_writes(|| s.w.delete_versions(s.far, &s.bucket, "k", &[first])).await;
            s.tidy_as_in(s.near, 0).await.unwrap();
            s.until_blocks_are(1).await;
        })
    });
}

#[test]
fn new_tags_that_never_reached_the_archive_are_read_and_promoted() {
    needs_rule("head_shows_its_amendment", || {
        scene_in(calm(), async |s| {
            let [first, second] = [s.put().await, s.put().await];
            s.without_its_writes(|| s.w.tag_version(s.far, &s.bucket, "k", first)).await;
            let tags = async || {
                s.w.objects(s.near)
                    .get_version(&s.bucket, "k", Some(first))
                    .await
                    .unwrap()
                    .unwrap()
                    .attributes
                    .tags
                    .len()
            };
            assert_eq!(tags().await, 1);
            s.delete(&[second]).await;
            assert_eq!((s.versions().await, tags().await), (vec![first], 1));
        })
    });
}

#[test]
fn a_read_finds_a_version_that_is_promoted_between_its_two_trips() {
    needs_rule("reader_follows_a_promotion", || {
        scene_in(calm(), async |s| {
            let [first, second] = [s.put().await, s.put().await];
            let held = s.w.net().hold(Calls::named("Read").from(s.far).replies());
            let read = s.w.get_version(s.far, &s.bucket, "k", Some(first));
            held.catches(3).await;
            s.delete(&[second]).await;
            held.release();
            assert_eq!(read.await.unwrap(), Some(first));
        })
    });
}

#[test]
fn a_listing_shows_once_a_version_that_is_promoted_or_archived_between_its_trips() {
    for promotes in [true, false] {
        let scenario = || {
            scene_in(calm(), async |s| {
                let [first, second] = [s.put().await, s.put().await];
                // Replicas that still differ would make the listing look again, and rightly see a later version.
                s.w.wait(2).await;
                let held = s.w.net().hold(Calls::named("Sketch").from(s.far).replies());
                let listing = s.w.list_versions(s.far, &s.bucket, (&["k"], 10));
                held.catches(3).await;
                if promotes {
                    s.delete(&[second]).await
                } else {
                    _ = s.put().await
                }
                held.release();
                assert_eq!(listing.await.unwrap()["k"], if promotes { vec![first] } else { vec![second, first] });
            })
        };
        if promotes { needs_rule("reader_follows_a_promotion", scenario) } else { scenario() }
    }
}

/// It is the judge that objects.
#[test]
fn a_listing_shows_a_null_version_that_is_replaced_between_its_trips() {
    for keys in [&["k"][..], &["before", "k"]] {
        needs_rule("listing_follows_the_null_version", || {
            scene_in(calm(), async |s| {
                for setting in [Versioning::Suspended, Versioning::Enabled] {
                    s.set(setting).await;
                    for key in keys {
                        s.w.put_version(s.near, &s.bucket, key).await.unwrap();
                    }
                }
                let bucket = s.set(Versioning::Suspended).await;
                s.w.wait(5).await;
                let held = s.w.net().hold(Calls::named("Sketch").from(s.far).replies());
                let listing = s.w.list_versions(s.far, &bucket, (keys, 10));
                held.catches(3).await;
                assert_eq!(s.put().await, VersionId::Null);
                held.release();
                listing.await.unwrap();
            })
        });
    }
}

/// Lists five versions, of which the third is null, in pages of `limit`. That one is replaced after `before` have been shown.
fn replace_the_null_version_between_pages((limit, before): (usize, usize), is_covered: bool, needs_null: bool) {
    scene_in(calm(), async |s| {
        let put_null = async || {
            s.set(Versioning::Suspended).await;
            assert_eq!(s.put().await, VersionId::Null);
            s.set(Versioning::Enabled).await
        };
        let _ = [s.put().await, s.put().await];
        let bucket = put_null().await;
        let _ = [s.put().await, s.put().await];
        let list = async |after, limit, version| {
            let request = ListRequest { after, limit, ..ListRequest::default() };
            let listed = s.w.objects(s.far).list_versions(&bucket, request, version).await.unwrap();
            let marker = listed.next_version.map(|marker| marker.to_string().parse().unwrap());
            let rows = Vec::from_iter(listed.page.items.iter().map(|(_, it)| (it.summary, it.is_current)));
            (rows, listed.page.next.map(|key| (key, marker)))
        };
        let (mut all, _) = list(String::new(), 10, None).await;
        let (mut shown, mut next) = (Vec::new(), Some((String::new(), None)));
        while let Some((after, version)) = next {
            let rows;
            (rows, next) = list(after, limit, version).await;
            shown.extend(rows);
            if shown.len() == before {
                put_null().await;
                if is_covered {
                    s.put().await;
                }
            }
        }
        let nulls = shown.iter().filter(|(it, _)| it.version == VersionId::Null).count();
        assert!(nulls == 1 || !needs_null, "not exactly one null version");
        if before < 3 {
            all.remove(2);
        }
        assert_eq!(shown, all);
    })
}

#[test]
fn a_listing_shows_one_null_version_if_it_is_replaced_after_its_page() {
    for (before, is_covered) in [(3, false), (3, true), (4, false), (4, true)] {
        replace_the_null_version_between_pages((1, before), is_covered, true);
    }
}

const ABOVE_THE_NULL_VERSION: [(usize, usize); 3] = [(1, 1), (1, 2), (2, 2)];

#[test]
fn later_pages_show_no_replaced_null_version_and_all_others_in_order() {
    for pages in ABOVE_THE_NULL_VERSION {
        for is_covered in [false, true] {
            replace_the_null_version_between_pages(pages, is_covered, false);
        }
    }
}

/// Known issue 345.
#[test]
fn a_listing_shows_one_null_version_if_it_is_replaced_before_its_page() {
    known_issue_among(Shows::Always, "not exactly one null version", ABOVE_THE_NULL_VERSION, |pages| {
        replace_the_null_version_between_pages(pages, false, true);
    });
}

#[test]
fn writers_at_every_site_each_get_a_version_and_none_is_lost() {
    needs_rule("step_follows_the_head_that_it_read", || {
        scene_in(calm(), async |s| {
            let writer = async |node| {
                let mut ids = Vec::new();
                for _ in 0..10 {
                    ids.push(s.w.put_version(node, &s.bucket, "k").await.unwrap());
                }
                ids
            };
            let mut made = futures::future::join_all(s.w.nodes().into_iter().map(writer)).await.concat();
            made.sort();
            made.reverse();
            assert_eq!(s.versions().await, made);
        })
    })
}

/// The PUT must first renew the head, and the deletion must first list the version as removed. Each undoes the other's step.
fn put_beside_the_last_deletion((near_ms, far_ms): (u64, u64)) {
    unversioned(calm(), async |s| {
        let keys: Vec<_> = (0..16).map(|number| number.to_string()).collect();
        for key in &keys {
            s.w.put_version(s.near, &s.bucket, key).await.unwrap();
        }
        let bucket = s.set(Versioning::Enabled).await;
        s.set_round_trips(near_ms, far_ms);
        s.w.wait(10).await;
        for (number, key) in (0..).zip(&keys) {
            let [putter, deleter] = if number % 2 == 0 { [s.near, s.far] } else { [s.far, s.near] };
            let (renewed_before, put) = (mutation::times("head_renewed"), s.w.put_version(putter, &bucket, key));
            sleep(Duration::from_millis(number / 2 * far_ms / 2)).await;
            s.w.delete_versions(deleter, &bucket, key, &[VersionId::Null]).await.unwrap();
            let put = put.await.unwrap();
            assert_eq!(s.w.get_version(s.near, &bucket, key, None).await.unwrap(), Some(put));
            assert!(mutation::times("head_renewed") - renewed_before <= 2, "key {key}, at {near_ms} and {far_ms} ms");
        }
    });
}

#[test]
fn a_put_and_the_deletion_of_the_only_version_do_not_undo_each_others_steps() {
    needs_rule("oldest_request_takes_the_next_step", || {
        [(40, 40), (40, 80), (100, 150), (10, 250)].into_iter().for_each(put_beside_the_last_deletion)
    });
}

#[test]
fn a_far_writer_gets_its_turn_beside_a_near_one_that_never_stops() {
    let scenario = |(near_ms, far_ms)| {
        scene_in(calm(), async |s| {
            s.set_round_trips(near_ms, far_ms);
            let near = async {
                loop {
                    s.w.put_version(s.near, &s.bucket, "k").await.unwrap();
                }
            };
            let far = async {
                for _ in 0..5 {
                    s.w.put_version(s.far, &s.bucket, "k").await.unwrap();
                }
            };
            tokio::select! { () = near => {}, () = far => {} }
        })
    };
    needs_rule("oldest_request_takes_the_next_step", || {
        [(10, 250), (10, 60), (40, 80), (100, 150), (100, 250), (200, 300)].into_iter().for_each(scenario)
    });
}

/// Each writer keeps deleting the version that it has just made, far faster than the listing's trips.
fn list_among_promotions(writers: usize) {
    scene_in(calm(), async |s| {
        let (first, is_listing) = (s.put().await, std::cell::Cell::new(true));
        for (a, b) in s.w.nodes().into_iter().flat_map(|a| s.w.replicas("").map(|b| (a, b))).filter(|(a, b)| a != b) {
            let trip = Duration::from_millis(if a == s.far { 200 } else { 10 });
            s.w.net().set_round_trip(&s.w.site_of(a), &s.w.site_of(b), trip);
        }
        let write = async |_| {
            while is_listing.get() {
                s.remove(s.add().await).await;
            }
        };
        let list = async {
            for _ in 0..6 {
                let (bucket, request) = (s.bucket.clone(), ListRequest { limit: 100, ..Default::default() });
                let listed = s.w.as_member(s.far, |it| async move { it.list_versions(&bucket, request, None).await });
                let items = listed.await.unwrap().page.items;
                assert_eq!(items.iter().filter(|(_, it)| it.summary.version == first).count(), 1);
            }
            is_listing.set(false);
        };
        futures::join!(futures::future::join_all((0..writers).map(write)), list);
    })
}

#[test]
fn a_listing_ends_and_misses_nothing_however_fast_versions_are_promoted() {
    needs_rule("listing_follows_promotions", || list_among_promotions(3));
    needs_rule("listing_fetches_a_promoted_version", || list_among_promotions(1));
}
