//! Empty, old and damaged disks.

use std::time::Duration;

use bytes::Bytes;
use cobble_cluster::Tuning;
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, fake::Image, needs_rule};

use crate::staging::{
    SEVERAL_COLLECTIONS, collecting, damage, missing_writes, outsider, place, put_unknown_to, recover,
    stop_anti_entropy, without, write_in_bulk, write_only_to,
};

fn one_partition() -> Setup {
    Setup { sites: 4, partitions: 1, ..Setup::default() }
}

/// A write reaches a and b, and a forgets it. While it cannot join, a read that does not hear b must fail.
fn a_forgetful_replica_does_not_answer(disk: fn(Image) -> Image, witnesses_answer: bool) {
    one_partition().run(async |w| {
        let [a, b, c] = w.replicas("k");
        let (before, repair) = (w.disk(a).image(), w.stop_repair());
        put_unknown_to(w, c, b).await;

        let silence = (!witnesses_answer).then(|| w.net().lose(Calls::named("ComparePositions")));
        w.restore(a, disk(before));
        w.restart(a).await;
        w.wait(10).await;
        without(w, b, async || w.get(c, "k").await.unwrap_err()).await;

        drop((silence, repair));
        recover(w, a).await;
        w.crash(b);
        assert!(w.get(c, "k").await.unwrap().is_some());
    });
}

#[test]
fn an_empty_disk_does_not_count_until_it_has_joined() {
    needs_rule("joining_does_not_count", || a_forgetful_replica_does_not_answer(|_| Image::default(), true));
}

#[test]
fn an_old_disk_is_exposed_by_what_its_peers_remember() {
    needs_rule("old_disk_is_detected", || a_forgetful_replica_does_not_answer(|old| old, true));
}

#[test]
fn no_disk_counts_before_its_peers_have_been_asked() {
    needs_rule("confirm_before_counting", || a_forgetful_replica_does_not_answer(|old| old, false));
}

#[test]
fn an_old_disk_is_exposed_after_a_blackout_too() {
    one_partition().run(async |w| {
        let [a, b, c] = w.replicas("k");
        let (before, _repair) = (w.disk(a).image(), w.stop_repair());
        put_unknown_to(w, c, b).await;
        w.wait(10).await;

        w.nodes().into_iter().for_each(|node| w.crash(node));
        w.restore(a, before);
        w.restart(a).await;
        w.restart(c).await;
        w.wait(10).await;
        w.get(c, "k").await.unwrap_err();
    });
}

#[test]
fn an_old_disk_is_exposed_by_a_gateway_that_was_away_when_it_started() {
    needs_rule("every_witness_is_heard", || {
        one_partition().run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            w.wait(10).await;
            w.net().cut(&[a], &[b, c]);
            let (before, _repair) = (w.disk(a).image(), w.net().lose(Calls::named("Open")));
            put_unknown_to(w, c, gateway).await;
            w.wait(5).await;
            w.crash(gateway);

            w.restore(a, before);
            w.net().heal();
            w.restart(a).await;
            w.wait(40).await;
            w.restart(gateway).await;
            w.wait(10).await;
            without(w, b, async || w.get(c, "k").await.unwrap_err()).await;
        })
    });
}

#[test]
fn an_intact_disk_counts_at_once_although_another_site_is_away() {
    Setup::default().run(async |w| {
        let [a, b, c] = w.replicas("k");
        w.isolate(&[c]);
        let value = w.put(a, "k").await.unwrap();
        w.restart(a).await;
        let restarted = w.elapsed();
        assert_eq!(w.get(b, "k").await.unwrap(), Some(value));
        assert!(w.elapsed() - restarted < Duration::from_secs(3));
    });
}

#[test]
fn with_two_disks_lost_a_partition_refuses_requests() {
    one_partition().run(async |w| {
        let [a, b, c] = w.replicas("k");
        let _repair = stop_anti_entropy(w);
        put_unknown_to(w, c, a).await;
        w.wipe(a);
        w.wipe(b);
        w.heal().await;
        w.wait(60).await;
        for node in w.nodes() {
            w.get(node, "k").await.unwrap_err();
        }
    });
}

#[test]
fn a_join_pulls_from_the_far_replica_too() {
    needs_rule("join_from_both", || {
        one_partition().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let _repair = stop_anti_entropy(w);
            place(w, a, c, b);
            put_unknown_to(w, c, a).await;
            w.wipe(a);
            recover(w, a).await;
            w.crash(b);
            assert!(w.get(c, "k").await.unwrap().is_some());
        })
    });
}

#[test]
fn a_key_that_is_overwritten_during_a_join_is_not_missed() {
    needs_rule("pull_reads_one_snapshot", || {
        one_partition().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let _repair = stop_anti_entropy(w);
            place(w, a, c, b);
            put_unknown_to(w, c, a).await;
            write_in_bulk(w, a, 0..20, true).await;
            w.wait(1).await;

            // The newest span has been found equal, and the one with the key is about to be read.
            let about_to_read = w.net().hold(Calls::named("Fetch").to(b));
            w.wipe(a);
            w.restart(a).await;
            about_to_read.catches(1).await;
            write_only_to(w, b, "k").await;
            about_to_read.release();
            w.until("a has joined", async || w.cluster(a).recovering_partitions() == 0).await;
            w.crash(b);
            assert!(w.get(c, "k").await.unwrap().is_some());
        })
    });
}

#[test]
fn a_vote_from_before_a_disk_was_lost_completes_no_quorum() {
    let scenario = || {
        one_partition().run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            let (_repair, _missing) = (stop_anti_entropy(w), missing_writes(w, &[c]));
            let on_its_way = w.net().hold(Calls::named("Store").to(b));
            let put = w.put(gateway, "k");
            w.until("a has voted", async || w.held(a, "k").await.is_some()).await;

            w.wipe(a);
            recover(w, a).await;
            on_its_way.release();
            let value = put.await.unwrap();
            w.crash(b);
            assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
        })
    };
    needs_rule("incarnations", scenario);
    needs_rule("source_notes_incarnation", scenario);
}

#[test]
fn an_old_disk_drops_what_was_deleted_and_purged_since() {
    collecting().run(async |w| {
        let [a, b, _] = w.replicas("k");
        w.put(a, "k").await.unwrap();
        write_in_bulk(w, a, 0..2000, true).await;
        let before = w.disk(a).image();
        w.delete(b, "k").await.unwrap();
        write_in_bulk(w, a, (0..2000).step_by(100), false).await;
        w.wait(SEVERAL_COLLECTIONS).await;
        assert_eq!(w.held(b, "k").await, None);

        w.restore(a, before);
        recover(w, a).await;
        assert_eq!(w.held(a, "k").await, None);
        let backlog = w.cluster(a).entry_backlog();
        assert_eq!((backlog.held, backlog.pulled), (1980, 0), "it keeps what is still right");
    });
}

#[test]
fn an_old_disk_keeps_nothing_that_its_peers_do_not_have() {
    needs_rule("join_keeps_no_strays", || {
        one_partition().run(async |w| {
            let [a, ..] = w.replicas("k");
            let _repair = stop_anti_entropy(w);
            write_only_to(w, a, "k").await;
            let with_the_stray_version = w.disk(a).image();
            w.wipe(a);
            recover(w, a).await;

            w.restore(a, with_the_stray_version);
            recover(w, a).await;
            assert_eq!(w.held(a, "k").await, None);
        })
    });
}

async fn until_resynced(w: &World, node: NodeId, like: &Image) {
    let entry_rows = |image: &Image| -> Vec<(Bytes, Bytes)> {
        image.rows.clone().into_iter().filter(|(key, _)| b"evx".contains(&key[0])).collect()
    };
    w.until("the rows are mended", async || entry_rows(&w.disk(node).image()) == entry_rows(like)).await;
}

#[test]
fn the_scrub_resyncs_any_row_that_is_lost_or_rotten() {
    needs_rule("row_scrub", || {
        for (table, to) in [(b"e", None), (b"v", None), (b"x", None), (b"e", Some(&b"\xff"[..])), (b"v", Some(b"\xff"))]
        {
            let tuning = Tuning { row_scrub_interval: Duration::from_secs(60), ..Tuning::default() };
            Setup { tuning, ..one_partition() }.run(async |w| {
                let [a, ..] = w.replicas("k");
                w.put(a, "k").await.unwrap();
                w.wait(30).await;
                let sound = w.disk(a).image();
                damage(w, a, table, to);
                until_resynced(w, a, &sound).await;
            });
        }
    });
}

#[test]
fn a_read_that_meets_a_lost_body_is_served_by_the_others_and_has_it_resynced() {
    one_partition().run(async |w| {
        let [a, b, _] = w.replicas("k");
        let (value, reader) = (w.put(b, "k").await.unwrap(), outsider(w, "k"));
        place(w, reader, a, b);
        w.wait(30).await;
        let sound = w.disk(a).image();
        damage(w, a, b"v", None);
        assert_eq!(w.get(reader, "k").await.unwrap(), Some(value));
        until_resynced(w, a, &sound).await;
    });
}

#[test]
fn an_entry_lost_without_trace_below_the_resolved_watermark_is_not_taken_for_deleted() {
    collecting().run(async |w| {
        let [a, b, _] = w.replicas("k");
        let value = w.put(b, "k").await.unwrap();
        w.wait(SEVERAL_COLLECTIONS).await;
        let sound = w.disk(a).image();
        w.crash(a);
        damage(w, a, b"evx", None);
        w.restart(a).await;
        for node in w.nodes() {
            assert_eq!(w.get(node, "k").await.unwrap(), Some(value));
        }
        until_resynced(w, a, &sound).await;
    });
}

#[test]
fn two_empty_disks_that_find_each_other_first_still_find_the_rest() {
    Setup { nodes_per_site: 2, ..Setup::default() }.run(async |w| {
        let site = w.site(0);
        w.isolate(&site);
        for &node in &site {
            w.wipe(node);
        }
        for &node in &site {
            w.restart(node).await;
        }
        w.until("they have met", async || site.iter().all(|&node| w.cluster(node).nodes().len() == 2)).await;
        w.heal().await;
        w.recover().await;
    });
}
