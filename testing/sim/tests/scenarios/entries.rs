//! Reading and writing one key.

use std::time::Duration;

use cobble_model::Content;
use cobble_sim::{Calls, Setup, needs_rule};

use crate::staging::{collecting, missing_writes, outsider, put_and_drop_what_is_unsynced, unknown_to, without};
use crate::stored_edits::plant_edit;

const CENTURY: i64 = 100 * 365 * 24 * 3600;

#[test]
fn a_later_write_wins_although_every_clock_has_jumped_back() {
    crate::staging::needs_rule_if_unaware("stamp_above_what_was_heard", || {
        Setup::default().run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.put(a, "k").await.unwrap();

            [a, b, c].into_iter().for_each(|node| w.clock(node).set_error(-3600));
            w.wait(10).await;
            w.delete(b, "k").await.unwrap();
            assert_eq!(w.get(c, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn one_wrong_clock_dates_neither_stamps_nor_requests() {
    needs_rule("median_clock", || {
        Setup::default().run(async |w| {
            let [a, b, _] = w.replicas("k");
            w.clock(a).set_error(CENTURY);
            w.wait(10).await;
            w.put(a, "k").await.unwrap();

            let stamp = w.held(a, "k").await.unwrap().stamp;
            for micros in [stamp.time, w.cluster(a).now().micros()] {
                assert!(micros.abs_diff(w.cluster(b).now().micros()) < 5_000_000);
            }
        })
    });
}

#[test]
fn an_acknowledged_write_survives_the_loss_of_its_gateways_site() {
    needs_rule("two_copies", || {
        Setup::default().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let _repair = w.stop_repair();
            let _missing = missing_writes(w, &[b, c]);
            let acknowledged = w.put(a, "k").await.ok();

            w.crash(a);
            assert_eq!(w.get(b, "k").await.unwrap(), acknowledged);
        })
    });
}

#[test]
fn a_write_that_is_not_yet_synced_counts_as_no_copy() {
    needs_rule("sync_before_reply", || {
        for seed in 0..4 {
            Setup { seed, ..Setup::default() }.run(async |w| {
                let [a, b, c] = w.replicas("k");
                let _repair = w.stop_repair();
                let _missing = missing_writes(w, &[c]);
                let acknowledged = put_and_drop_what_is_unsynced(w, a, b, "Store").await;
                w.crash(a);
                assert_eq!(w.get(c, "k").await.unwrap(), acknowledged);
            })
        }
    });
}

#[test]
fn a_version_that_one_read_returned_is_returned_by_every_later_read() {
    needs_rule("write_back", || {
        Setup::default().run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            w.converge().await;
            let _repair = w.stop_repair();
            let missing = missing_writes(w, &[b, c]);
            w.delete(a, "k").await.unwrap_err();
            missing.release();

            assert_eq!(without(w, c, async || w.get(a, "k").await).await.unwrap(), None);
            assert_eq!(without(w, a, async || w.get(c, "k").await).await.unwrap(), None);
        })
    });
}

#[test]
fn an_overwrite_that_fails_leaves_the_old_version_or_the_new() {
    needs_rule("never_undo", || {
        Setup::default().run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.put(a, "k").await.unwrap();

            let unanswered = w.net().lose(Calls::named("Store").replies());
            w.put(a, "k").await.unwrap_err();
            unanswered.release();
            for node in [a, b, c] {
                assert!(w.get(node, "k").await.unwrap().is_some());
            }
        })
    });
}

#[test]
fn a_write_that_was_seen_and_deleted_does_not_come_back_when_its_gateway_gives_up() {
    needs_rule("never_restamp", || {
        Setup::default().run(async |w| {
            let [a, b, _] = w.replicas("k");
            let unanswered = w.net().lose(Calls::named("Store").from(a).replies());
            let put = w.put(a, "k");
            unanswered.catches(2).await;

            assert!(w.get(b, "k").await.unwrap().is_some());
            w.delete(b, "k").await.unwrap();
            put.await.unwrap_err();
            assert_eq!(w.get(b, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn a_read_does_not_share_the_answers_of_one_that_left_before_it_began() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let replicas = w.replicas("k");
        let gateway = w.nodes_except(&replicas)[0];
        let old = w.put(replicas[0], "k").await.unwrap();
        let answers = w.net().hold(Calls::named("Read").from(gateway).replies());
        let earlier = w.get(gateway, "k");
        answers.catches(3).await;

        let new = w.put(replicas[0], "k").await.unwrap();
        let later = w.get(gateway, "k");
        answers.release();
        assert_eq!(earlier.await.unwrap(), Some(old));
        assert_eq!(later.await.unwrap(), Some(new));
    });
}

#[test]
fn a_gateway_that_remembers_an_entry_does_not_serve_it_once_it_is_replaced() {
    Setup::default().run(async |w| {
        let [a, b, _] = w.replicas("k");
        let _repair = w.stop_repair();
        w.put(a, "k").await.unwrap();
        w.get(a, "k").await.unwrap();

        unknown_to(w, a, async || w.delete(b, "k").await.unwrap()).await;
        assert_eq!(w.get(a, "k").await.unwrap(), None);
    });
}

#[test]
fn a_change_to_the_version_in_force_is_not_lost_to_a_failed_write() {
    Setup::default().run(async |w| {
        let [a, b, c] = w.replicas("k");
        let key = w.key("k");
        let write = |head: &'static str| {
            let (key, content) = (key.clone(), Content { head: head.into(), ..Content::default() });
            w.on(a, |cluster| async move { cluster.write(&key, Some(content)).await })
        };
        let seen = write("old").await.unwrap().stamp;
        w.converge().await;
        let _repair = w.stop_repair();
        let missing = missing_writes(w, &[b, c]);
        write("failed").await.unwrap_err();
        missing.release();

        plant_edit(w, &[a, b, c], &key, seen, None).await;
        let found = without(w, a, async || w.on(b, |cluster| async move { cluster.read(&key).await }).await).await;
        assert_ne!(found.unwrap().entry.unwrap().stamp, seen);
    });
}

#[test]
fn a_put_that_stalled_while_the_version_before_it_expired_is_not_acknowledged() {
    needs_rule("stalled_write_checks_for_edits", || {
        collecting().run(async |w| {
            let ([a, ..], slow, key) = (w.replicas("k"), outsider(w, "k"), w.key("k"));
            w.put(a, "k").await.unwrap();
            let seen = w.held(a, "k").await.unwrap().stamp;
            let on_its_way = w.net().hold(Calls::named("Store").from(slow));
            let put = w.put(slow, "k");
            on_its_way.catches(3).await;

            // The expiry gets a stamp above the PUT's, before the PUT's gateway gives up.
            plant_edit(w, &w.replicas("k"), &key, seen, None).await;
            w.until("the marker is converted", async || w.held(a, "k").await.unwrap().stamp != seen.edited()).await;
            on_its_way.release();
            put.await.unwrap_err();
        })
    });
}

#[test]
fn a_read_of_a_busy_key_needs_no_write_back_and_misses_no_acknowledged_write() {
    needs_rule("median_of_three", || {
        Setup { sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
            let ([a, b, c], reader) = (w.replicas("k"), outsider(w, "k"));
            for (one, other) in [(a, b), (a, c), (b, c), (reader, a), (reader, b)] {
                w.net().set_round_trip(&w.site_of(one), &w.site_of(other), Duration::from_millis(40));
            }
            w.net().set_round_trip(&w.site_of(reader), &w.site_of(c), Duration::from_millis(100));
            w.wait(120).await;
            let _repair = w.stop_repair();
            w.put(a, "k").await.unwrap();
            w.get(reader, "k").await.unwrap();

            let _missing = missing_writes(w, &[b]);
            let value = w.put(a, "k").await.unwrap();
            let _no_write_backs = w.net().hold(Calls::named("Store").from(reader));
            assert_eq!(w.get(reader, "k").await.unwrap(), Some(value));
        })
    });
}
