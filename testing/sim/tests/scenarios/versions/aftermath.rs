//! What an earlier trouble leaves behind must not harm a deletion of a version.

use std::time::Duration;

use cobble_cluster::Tuning;
use cobble_objects::{VersionId, Versioning};
use cobble_sim::{Calls, Setup, needs_rule};

use super::{Scene, calm, unversioned};
use crate::staging::{YEAR, set_clocks, without};

/// Two gateways delete a key's only version. The rival's deletion reaches one replica, a reader passes it on to a second,
/// and then the first may be cut off.
fn race_for_the_last_version(is_cut_off: bool) {
    unversioned(Setup { sites: 5, ..calm() }, async |s| {
        let (w, [a, b, c]) = (s.w, s.w.replicas(""));
        let (rival, null) = (w.nodes_except(&[a, b, c, s.far])[0], [VersionId::Null]);
        s.put().await;
        let s = Scene { bucket: s.set(Versioning::Enabled).await, ..s };
        w.wait(5).await;
        let _no_repair = w.stop_repair();

        let held = w.net().hold(Calls::named("AcceptSwap").from(s.far));
        let deletion = w.delete_versions(s.far, &s.bucket, "k", &null);
        held.catches(3).await;
        let lost = w.net().lose(Calls::named("AcceptSwap").from(rival).to(b).to(c));
        let _rivals = w.delete_versions(rival, &s.bucket, "k", &null);
        lost.catches(2).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert_eq!(without(w, c, async || w.get_version(b, &s.bucket, "k", None).await).await.unwrap(), None);
        if is_cut_off {
            w.isolate(&[a]);
        }
        held.release();
        deletion.await.expect("a deletion with at most one site away");
    })
}

#[test]
fn a_deletion_of_the_last_version_succeeds_beside_a_rival_while_a_site_goes_away() {
    race_for_the_last_version(true);
    let _bare = crate::rivals::readers_spread_bare_swaps();
    needs_rule("removal_in_doubt_looks_again", || race_for_the_last_version(true));
}

#[test]
fn control_a_deletion_of_the_last_version_succeeds_beside_a_rival() {
    race_for_the_last_version(false);
}

/// All clocks are a year ahead for some seconds, in which another member stores an object. Later, with right clocks, a
/// version or a plain object is stored and deleted.
fn delete_after_wrong_clocks(has_versioning: bool) {
    let tuning = Tuning { collection_delay: Duration::from_secs(60), ..Tuning::default() };
    unversioned(Setup { tuning, ..calm() }, async |s| {
        let (w, other) = (s.w, s.w.create_bucket(s.near, "other").await.unwrap());
        // Between two rounds of the watermarks.
        w.wait(70 - w.cluster(s.near).now().seconds() % 60).await;
        set_clocks(w, &w.nodes(), YEAR).await;
        w.objects(s.near).put(&other, "note", "body".into()).await.unwrap();
        set_clocks(w, &w.nodes(), 0).await;
        w.wait(600).await;

        let s = Scene { bucket: if has_versioning { s.set(Versioning::Enabled).await } else { s.bucket.clone() }, ..s };
        let id = s.put().await;
        s.until_blocks_are(1).await;
        s.delete(&[id]).await;
        w.wait(1800).await;
        s.until_blocks_are(0).await;
    })
}

#[test]
fn a_deleted_version_frees_its_blocks_although_the_clocks_were_once_ahead() {
    crate::staging::needs_rule_if_unaware("fence_ignores_other_buckets_stamps", || delete_after_wrong_clocks(true));
}

/// The object is stored while all clocks are a year ahead, and deleted once they are right.
#[test]
fn so_does_an_object_that_was_stored_while_they_were() {
    needs_rule("stamp_clock_never_goes_back", || {
        let tuning = Tuning { collection_delay: Duration::from_secs(60), ..Tuning::default() };
        unversioned(Setup { tuning, ..calm() }, async |s| {
            s.w.wait(70 - s.w.cluster(s.near).now().seconds() % 60).await;
            set_clocks(s.w, &s.w.nodes(), YEAR).await;
            let id = s.put().await;
            set_clocks(s.w, &s.w.nodes(), 0).await;
            s.until_blocks_are(1).await;
            s.delete(&[id]).await;
            s.w.wait(1800).await;
            s.until_blocks_are(0).await;
        })
    });
}

#[test]
fn control_a_deleted_object_frees_its_blocks_although_the_clocks_were_once_ahead() {
    delete_after_wrong_clocks(false);
}

#[test]
fn deletions_of_the_null_version_succeed_among_writers_who_keep_replacing_it() {
    (0..6).for_each(|seed| {
        unversioned(Setup { seed, ..calm() }, async |s| {
            let (w, bucket) = (s.w, &s.set(Versioning::Suspended).await);
            let end = w.elapsed() + Duration::from_secs(40);
            let client = async |(number, node)| {
                while w.elapsed() < end {
                    match number {
                        0 | 1 => drop(w.delete_versions(node, bucket, "k", &[VersionId::Null]).await.unwrap()),
                        _ => _ = w.put_version(node, bucket, "k").await.unwrap(),
                    }
                }
            };
            futures::future::join_all(w.nodes().repeat(2).into_iter().enumerate().map(client)).await;
        })
    });
}
