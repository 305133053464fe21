//! Tombstones are really purged, and nothing that they deleted returns.

use cobble_sim::{Calls, World, fake::Trap, needs_rule};

use crate::staging::{
    SEVERAL_COLLECTIONS, assert_held_nowhere, collecting, lagging_closed_watermarks, outsider, put_unknown_to, recover,
    stop_anti_entropy, stop_pulls, unknown_to, until_purged, without, write_in_bulk, write_only_to,
};

/// The one table that may gain a row for each node.
const POSITIONS_OF_PEERS: u8 = b'w';

/// A reader freezes while it writes a version back. The key is deleted and purged, and the write-back is still to come.
async fn purge_behind_a_frozen_write_back(w: &World) -> Trap {
    let ([a, b, c], reader) = (w.replicas("k"), outsider(w, "k"));
    let repair = stop_anti_entropy(w);
    put_unknown_to(w, c, a).await;
    let frozen = w.net().hold(Calls::named("Store").from(reader));
    without(w, b, async || {
        drop(w.get(reader, "k"));
        frozen.catches(1).await;
    })
    .await;
    repair.release();

    w.delete(a, "k").await.unwrap();
    w.wait(SEVERAL_COLLECTIONS).await;
    until_purged(w, "k").await;
    frozen
}

#[test]
fn writing_and_deleting_leaves_nothing_behind() {
    collecting().run(async |w| {
        let [a, ..] = w.replicas("k");
        w.wait(SEVERAL_COLLECTIONS).await;
        // Each position is written twice. The copy's key starts with a `z`.
        let is_position = |key: &[u8]| matches!(key, [POSITIONS_OF_PEERS, ..] | [b'z', POSITIONS_OF_PEERS, ..]);
        let rows = || w.disk(a).image().rows.keys().filter(|key| !is_position(key)).count();
        let before = rows();
        for round in 0..3 {
            write_in_bulk(w, a, round * 600..(round + 1) * 600, true).await;
            write_in_bulk(w, a, round * 600..(round + 1) * 600, false).await;
        }
        w.wait(SEVERAL_COLLECTIONS).await;
        assert_eq!(rows(), before);
        assert_eq!(w.cluster(a).entry_backlog().purged, 1800);
    });
}

#[test]
fn tombstones_that_one_replica_has_yet_to_purge_are_not_fetched_back() {
    needs_rule("compare_without_cleared", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let a_waits = [b, c].map(|source| stop_pulls(w, a, source));
            write_in_bulk(w, b, 0..100, false).await;
            w.wait(SEVERAL_COLLECTIONS).await;
            // The last resolved watermark rises, but c does not hear of it.
            let _c_waits = [a, b].map(|source| stop_pulls(w, c, source));
            w.wait(2).await;
            drop(a_waits);
            w.wait(SEVERAL_COLLECTIONS).await;

            let [at_a, at_c] = [a, c].map(|node| w.cluster(node).entry_backlog());
            assert_eq!((at_a.held, at_a.pulled, at_c.held), (0, 0, 100));
        })
    });
}

#[test]
fn a_delete_outlasts_any_absence_of_the_replica_that_missed_it() {
    collecting().run(async |w| {
        let [a, _, c] = w.replicas("k");
        w.put(a, "k").await.unwrap();
        w.converge().await;
        w.crash(c);
        w.delete(a, "k").await.unwrap();
        w.wait(100 * w.setup().tuning.collection_delay.as_secs()).await;

        w.restart(c).await;
        assert_eq!(w.get(c, "k").await.unwrap(), None);
        until_purged(w, "k").await;
        assert_held_nowhere(w, "k").await;
    });
}

#[test]
fn a_deleted_key_does_not_return_with_a_replica_that_was_away_while_others_worked() {
    needs_rule("purge_on_proof_alone", || {
        collecting().run(async |w| {
            let [a, _, c] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            w.converge().await;
            w.crash(c);
            w.delete(a, "k").await.unwrap();
            for _ in 0..SEVERAL_COLLECTIONS {
                w.put(a, "other").await.unwrap();
                w.wait(1).await;
            }

            w.restart(c).await;
            w.converge().await;
            assert_eq!(w.get(c, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn a_tombstone_stays_until_the_replica_that_missed_it_has_pulled() {
    needs_rule("purge_needs_all_resolved_watermarks", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            w.converge().await;
            let not_pulling = [a, b].map(|source| stop_pulls(w, c, source));
            w.wait(2).await;
            unknown_to(w, c, async || w.delete(a, "k").await.unwrap()).await;
            w.wait(SEVERAL_COLLECTIONS).await;

            assert!(w.held(a, "k").await.is_some() && w.held(b, "k").await.is_some());
            drop(not_pulling);
            w.wait(SEVERAL_COLLECTIONS).await;
            assert_held_nowhere(w, "k").await;
        })
    });
}

#[test]
fn a_gateway_frozen_in_a_write_back_cannot_bring_a_purged_key_back() {
    needs_rule("closed_watermark", || {
        collecting().run(async |w| {
            purge_behind_a_frozen_write_back(w).await.release();
            assert_held_nowhere(w, "k").await;
        })
    });
}

#[test]
fn nor_can_it_through_a_replica_that_has_lost_its_disk_since() {
    needs_rule("join_inherits_watermarks", || {
        collecting().run(async |w| {
            let frozen = purge_behind_a_frozen_write_back(w).await;
            let c = w.replicas("k")[2];
            w.wipe(c);
            recover(w, c).await;
            frozen.release();
            assert_held_nowhere(w, "k").await;
        })
    });
}

#[test]
fn a_version_below_the_closed_watermark_is_written_back_by_fetching_it_from_its_holder() {
    needs_rule("fenced_replica_fetches", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let _repair = stop_anti_entropy(w);
            write_only_to(w, a, "k").await;
            w.wait(SEVERAL_COLLECTIONS).await;

            w.crash(c);
            assert!(w.get(b, "k").await.unwrap().is_some());
        })
    });
}

#[test]
fn a_resolved_watermark_waits_for_a_pull_from_both_peers() {
    needs_rule("resolved_watermark_needs_both_pulls", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let _unseen = [b, c].map(|puller| stop_pulls(w, puller, a));
            w.wait(2).await;
            write_only_to(w, a, "k").await;
            w.wait(SEVERAL_COLLECTIONS).await;

            let _repair = stop_anti_entropy(w);
            w.crash(b);
            assert!(w.get(c, "k").await.unwrap().is_some());
        })
    });
}

#[test]
fn a_resolved_watermark_waits_until_the_peers_have_fenced_too() {
    needs_rule("resolved_watermark_after_source_closed_watermark", || {
        collecting().run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            let _lagging = lagging_closed_watermarks(w, &[a, b]).await;
            let frozen = w.net().hold(Calls::named("Store").from(gateway));
            drop(w.put(gateway, "k"));
            w.wait(SEVERAL_COLLECTIONS).await;

            let _repair = stop_anti_entropy(w);
            w.wait(2).await;
            frozen.release();
            w.wait(1).await;
            let landed = w.held(a, "k").await.is_some();
            w.crash(b);
            assert!(landed && w.get(c, "k").await.unwrap().is_some());
        })
    });
}

#[test]
fn a_page_from_a_disk_that_has_been_lost_since_does_not_pass_the_closed_watermark() {
    needs_rule("pull_from_current_incarnation", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let (unseen, on_its_way) = (stop_pulls(w, c, a), w.net().hold(Calls::named("Fetch").from(b).replies()));
            w.wait(2).await;
            write_only_to(w, a, "k").await;
            on_its_way.catches(1).await;

            w.wipe(a);
            recover(w, a).await;
            unseen.release();
            w.wait(SEVERAL_COLLECTIONS).await;
            on_its_way.release();
            assert_held_nowhere(w, "k").await;
        })
    });
}
