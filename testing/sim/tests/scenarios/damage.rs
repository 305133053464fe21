//! Rows that cannot be read, on one replica or on all three.

use std::time::Duration;

use bytes::Bytes;
use cobble_cluster::{Staged, Tuning};
use cobble_model::{Kind, NodeId, PartitionId, mutation, ranges::only};
use cobble_sim::{Calls, Setup, World, fake::Image, needs_rule};

use crate::staging::{
    SEVERAL_COLLECTIONS, accept_loss, collecting, missing_writes, outsider, place, put_unknown_to, recover,
    stop_anti_entropy, without, write_only_to,
};

fn scrubbing() -> Setup {
    let tuning = Tuning { row_scrub_interval: Duration::from_secs(5), ..Tuning::default() };
    Setup { sites: 4, partitions: 1, tuning, ..Setup::default() }
}

/// The key's rows in these tables, of heads and of versions.
fn rows_of(w: &World, image: &Image, key: &str, tables: &[u8]) -> Vec<Bytes> {
    let name = w.key(key).name;
    image.rows.keys().filter(|row| tables.contains(&row[0]) && row.ends_with(&name)).cloned().collect()
}

fn spoil_body(w: &World, node: NodeId, key: &str) {
    let rows = rows_of(w, &w.disk(node).image(), key, b"v");
    assert!(!rows.is_empty());
    w.disk(node).tamper(|image| image.damage.bad_values.extend(rows));
}

/// The key's head and version, and an item beside them, so that the items cannot say what is missing.
fn spoil_entry(w: &World, node: NodeId, key: &str, earlier: &Image) {
    let mut rows = [&w.disk(node).image(), earlier].map(|image| rows_of(w, image, key, b"ev")).concat();
    rows.push([&b"x"[..], &w.key(key).partition.0.to_be_bytes()].concat().into());
    w.disk(node).tamper(|image| image.damage.unreadable.extend(rows.iter().map(|row| only(row))));
}

/// The node starts again with the key's rows as they were `earlier`, and knows it.
async fn lose_rows(w: &World, node: NodeId, key: &str, earlier: &Image) {
    spoil_entry(w, node, key, earlier);
    w.salvage(node, earlier).await;
    w.wait(3).await;
}

pub async fn lose_entry(w: &World, node: NodeId, key: &str) {
    lose_rows(w, node, key, &Image::default()).await;
}

async fn lose_tables(w: &World, node: NodeId, tables: &[u8], earlier: &Image) {
    let whole = |&table: &u8| Bytes::from(vec![table])..vec![table + 1].into();
    w.disk(node).tamper(|image| image.damage.unreadable.extend(tables.iter().map(whole)));
    w.salvage(node, earlier).await;
    w.wait(3).await;
}

fn stop_resyncing(w: &World) -> cobble_sim::fake::Trap {
    w.net().lose(Calls::named("ReadExcerpt"))
}

fn is_unproven(w: &World, node: NodeId, key: &str) -> bool {
    w.cluster(node).unproven().values().any(|names| names.contains(&w.key(key).name))
}

#[test]
fn three_replicas_that_are_damaged_in_different_places_resync_themselves() {
    scrubbing().run(async |w| {
        let (replicas, mut values) = (w.replicas("k"), Vec::new());
        let keys = ["a", "b", "c", "d", "e", "f"];
        for key in keys {
            values.push(w.put(replicas[0], key).await.unwrap());
        }
        w.converge().await;
        let resyncing = (stop_resyncing(w), stop_anti_entropy(w));
        for (node, keys) in replicas.into_iter().zip(keys.chunks(2)) {
            spoil_body(w, node, keys[0]);
            lose_entry(w, node, keys[1]).await;
        }
        let reader = outsider(w, "k");
        for (key, &value) in keys.iter().zip(&values) {
            assert_eq!(w.get(reader, key).await.unwrap(), Some(value), "each abstains only where it is damaged");
        }
        assert_eq!(w.list(reader, "").await.unwrap(), keys);

        drop(resyncing);
        w.recover().await;
        w.converge().await;
        assert_eq!(w.entries(replicas[0], w.key("k").partition).await.len(), keys.len());
    });
}

#[test]
fn a_lost_body_is_resynced_from_one_peer_while_the_third_is_away() {
    scrubbing().run(async |w| {
        let [a, b, c] = w.replicas("k");
        w.isolate(&[c]);
        let values = [w.put(a, "k").await.unwrap(), w.put(a, "l").await.unwrap()];
        spoil_body(w, a, "k");
        spoil_body(w, b, "l");
        assert_eq!([w.get(a, "k").await.unwrap(), w.get(b, "l").await.unwrap()], values.map(Some));
        w.until("both are mended", async || [a, b].iter().all(|&node| w.disk(node).image().damage.is_empty())).await;
    });
}

#[test]
fn any_one_table_is_rebuilt_from_the_others_without_a_peer() {
    for tables in [&b"e"[..], b"x", b"ex", b"g"] {
        scrubbing().run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            w.put(a, "gone").await.unwrap();
            let earlier = w.disk(a).image();
            w.isolate(&[c]);
            let value = w.put(a, "k").await.unwrap();
            w.delete(a, "gone").await.unwrap();
            let _repair = w.stop_repair();
            lose_tables(w, a, tables, &earlier).await;
            assert_eq!(w.cluster(a).recovering_partitions(), 0);
            assert_eq!(w.held(a, "k").await, w.held(b, "k").await);
            assert_eq!((w.get(a, "k").await.unwrap(), w.get(a, "gone").await.unwrap()), (Some(value), None));
        });
    }
}

#[test]
fn a_damaged_range_is_not_taken_for_absence() {
    let scenario = || {
        scrubbing().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let repair = stop_anti_entropy(w);
            put_unknown_to(w, c, a).await;
            let other = w.put(a, "other").await.unwrap();
            w.crash(b);
            lose_entry(w, a, "k").await;
            w.wait(20).await;
            w.get(c, "k").await.unwrap_err();
            w.list(c, "").await.unwrap_err();
            assert_eq!(w.get(c, "other").await.unwrap(), Some(other));
            assert!(!is_unproven(w, a, "k"), "it only waits for a site");

            w.restart(b).await;
            w.until("a is mended", async || w.cluster(a).recovering_partitions() == 0).await;
            w.crash(b);
            assert!(w.get(c, "k").await.unwrap().is_some());
            drop(repair);
        })
    };
    for rule in ["damaged_range_abstains", "lost_rows_leave_a_damaged_range", "damaged_range_needs_two_sound_peers"] {
        needs_rule(rule, scenario);
    }
}

#[test]
fn a_vote_from_before_a_damaged_range_completes_no_quorum() {
    needs_rule("damaged_range_takes_a_new_incarnation", || {
        scrubbing().run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            let (_repair, _missing) = (stop_anti_entropy(w), missing_writes(w, &[c]));
            [b, c].into_iter().for_each(|peer| place(w, a, peer, gateway));
            let on_its_way = w.net().hold(Calls::named("Store").to(b));
            let put = w.put(gateway, "k");
            w.until("a has voted", async || w.held(a, "k").await.is_some()).await;

            spoil_entry(w, a, "k", &Image::default());
            w.salvage(a, &Image::default()).await;
            w.until("a is mended", async || w.cluster(a).recovering_partitions() == 0).await;
            on_its_way.release();
            let value = put.await.unwrap();
            w.crash(b);
            assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_body_that_nobody_else_has_is_read_around_and_given_up() {
    needs_rule("read_goes_around_a_lost_body", || {
        scrubbing().run(async |w| {
            let [a, ..] = w.replicas("k");
            let value = w.put(a, "k").await.unwrap();
            w.converge().await;
            let (_repair, resyncing) = (stop_anti_entropy(w), stop_resyncing(w));
            write_only_to(w, a, "k").await;
            spoil_body(w, a, "k");
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
            drop(resyncing);
            w.recover().await;
            w.converge().await;
            assert!(mutation::times("lost_body_is_given_up") > 0);
        })
    });
}

#[test]
fn no_resolved_watermark_passes_an_entry_that_its_only_holders_cannot_send() {
    needs_rule("damage_holds_resolved_watermarks", || {
        let tuning = Tuning { row_scrub_interval: Duration::from_secs(2), ..collecting().tuning };
        Setup { tuning, ..collecting() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            let repair = stop_anti_entropy(w);
            put_unknown_to(w, c, a).await;
            [a, b].into_iter().for_each(|node| spoil_body(w, node, "k"));
            w.wait(10).await;
            drop(repair);
            w.wait(SEVERAL_COLLECTIONS).await;
            assert!(is_unproven(w, a, "k"));

            // It was only a loose cable.
            w.disk(a).tamper(|image| image.damage.bad_values.clear());
            let _no_disputes = w.net().lose(Calls::named("Read").from(c));
            w.recover().await;
            w.converge().await;
        })
    });
}

#[test]
fn an_untrusted_entry_goes_nowhere() {
    needs_rule("untrusted_entries_are_not_pulled", || {
        scrubbing().run(async |w| {
            let [a, b, _] = w.replicas("k");
            let repair = stop_anti_entropy(w);
            write_only_to(w, a, "k").await;
            let with_the_stray_version = w.disk(a).image();
            w.wipe(a);
            recover(w, a).await;

            let _resyncing = stop_resyncing(w);
            w.restore(a, with_the_stray_version);
            w.restart(a).await;
            drop(repair);
            w.wait(60).await;
            assert_eq!(w.held(b, "k").await, None);
        })
    });
}

#[test]
fn a_join_goes_on_from_a_damaged_source_and_abstains_where_that_does() {
    needs_rule("join_inherits_damaged_ranges", || {
        scrubbing().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let (_repair, _resyncing) = (stop_anti_entropy(w), stop_resyncing(w));
            put_unknown_to(w, c, a).await;
            let other = w.put(a, "other").await.unwrap();
            lose_entry(w, b, "k").await;
            w.wipe(a);
            w.restart(a).await;
            w.wait(30).await;
            assert_eq!(without(w, c, async || w.get(a, "other").await.unwrap()).await, Some(other));
            w.get(c, "k").await.unwrap_err();
        })
    });
}

#[test]
fn an_empty_disk_refills_although_its_nearest_source_has_a_bad_body_that_nobody_has_met() {
    Setup { sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
        let [a, b, c] = w.replicas("k");
        w.put(a, "k").await.unwrap();
        w.converge().await;
        place(w, a, b, c);
        spoil_body(w, b, "k");
        w.wipe(a);
        recover(w, a).await;
        w.recover().await;
        w.converge().await;
    });
}

#[test]
fn an_old_disk_drops_nothing_that_a_source_has_merely_lost() {
    needs_rule("lost_is_not_purged", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let value = w.put(a, "k").await.unwrap();
            w.wait(SEVERAL_COLLECTIONS).await;
            let (old, resyncing) = (w.disk(a).image(), stop_resyncing(w));
            lose_entry(w, b, "k").await;
            lose_entry(w, c, "k").await;
            w.restore(a, old);
            w.restart(a).await;
            w.wait(30).await;
            drop(resyncing);
            accept_loss(w, a, true).await.unwrap();
            w.recover().await;
            assert_eq!(w.get(b, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_stray_on_an_old_disk_does_not_keep_out_the_version_below_it() {
    needs_rule("join_misses_nothing_behind_a_stray", || {
        collecting().run(async |w| {
            let [a, b, _] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            w.converge().await;
            let repair = stop_anti_entropy(w);
            write_only_to(w, a, "k").await;
            let with_the_stray_version = w.disk(a).image();
            w.wipe(a);
            recover(w, a).await;
            drop(repair);
            w.wait(SEVERAL_COLLECTIONS).await;

            let _repair = stop_anti_entropy(w);
            w.restore(a, with_the_stray_version);
            recover(w, a).await;
            assert_eq!(w.held(a, "k").await, w.held(b, "k").await);
        })
    });
}

#[test]
fn a_move_keeps_its_old_replicas_until_the_learners_are_resynced() {
    needs_rule("move_waits_for_resyncing", || {
        Setup { sites: 3, ..scrubbing() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            let (_repair, resyncing) = (stop_anti_entropy(w), stop_resyncing(w));
            put_unknown_to(w, b, a).await;
            lose_entry(w, a, "k").await;
            let deaf = w.net().lose(Calls::named("AskStatus").to(c));
            futures::future::join_all([0, 1, 2].map(|site| w.add_node(site))).await;
            w.remove(a, &[a, b, c]).await.unwrap();
            w.wait(60).await;
            drop((resyncing, deaf));
            w.settle().await;
            assert!(w.get(w.replicas("k")[0], "k").await.unwrap().is_some());
        })
    });
}

#[test]
fn the_second_copy_of_the_bookkeeping_spares_a_join() {
    needs_rule("bookkeeping_has_a_copy", || {
        scrubbing().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let (earlier, value) = (w.disk(a).image(), w.put(a, "k").await.unwrap());
            w.crash(c);
            lose_tables(w, a, b"LVdp", &earlier).await;
            lose_tables(w, b, b"z", &earlier).await;
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_replica_that_has_lost_both_copies_does_not_count_with_its_old_records() {
    needs_rule("lost_bookkeeping_means_an_old_disk", || {
        scrubbing().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let (earlier, _repair) = (w.disk(a).image(), stop_anti_entropy(w));
            put_unknown_to(w, c, a).await;
            w.crash(b);
            let _resyncing = stop_resyncing(w);
            lose_entry(w, a, "k").await;

            // The record of the damaged range goes, and the count of batches stays.
            let watermarks = [&b"p"[..], b"zp"].map(|table| Bytes::from(table)..[table, &[u8::MAX]].concat().into());
            w.disk(a).tamper(|image| image.damage.unreadable.extend(watermarks));
            w.salvage(a, &earlier).await;
            w.wait(10).await;
            w.get(c, "k").await.unwrap_err();
        })
    });
}

/// Two replicas lose the second version of "k", and a still has the first. The third replica never had either.
async fn lose_the_newest_version_twice(w: &World) -> [NodeId; 3] {
    let [a, b, c] = w.replicas("k");
    let _resyncing = stop_resyncing(w);
    put_unknown_to(w, c, a).await;
    let earlier = w.disk(a).image();
    let _missing = missing_writes(w, &[c]);
    // It is not recorded, since it will be lost.
    let key = w.key("k");
    w.on(a, |cluster| async move { cluster.write(&key, Some(Default::default())).await }).await.unwrap();
    lose_rows(w, a, "k", &earlier).await;
    lose_entry(w, b, "k").await;
    [a, b, c]
}

#[test]
fn only_unproven_keys_fail_and_accepting_their_loss_keeps_what_is_readable() {
    needs_rule("accepted_loss_keeps_untrusted_entries", || {
        scrubbing().run(async |w| {
            let repair = stop_anti_entropy(w);
            let [a, b, c] = lose_the_newest_version_twice(w).await;
            drop(repair);
            w.wait(60).await;
            w.get(c, "k").await.unwrap_err();
            assert!(is_unproven(w, a, "k") && is_unproven(w, b, "k") && !is_unproven(w, a, "other"));
            let other = w.put(c, "other").await.unwrap();

            assert_eq!(accept_loss(w, c, true).await.unwrap(), [w.key("k").partition]);
            w.recover().await;
            assert!(w.get(c, "k").await.unwrap().is_some());
            assert_eq!(w.get(c, "other").await.unwrap(), Some(other));
            w.converge().await;
        })
    });
}

#[test]
fn an_accepted_loss_waits_for_a_replica_that_is_only_away() {
    crate::staging::needs_rule_without("damaged_range_is_gathered", "forced_resyncing_hears_everybody", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let value = w.put(a, "k").await.unwrap();
            w.wait(SEVERAL_COLLECTIONS).await;
            let silence = w.net().lose(Calls::named("ReadExcerpt").to(c));
            lose_entry(w, a, "k").await;
            lose_entry(w, b, "k").await;
            accept_loss(w, a, true).await.unwrap();
            w.wait(30).await;
            drop(silence);
            w.recover().await;
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_damaged_range_beside_a_dead_node_is_listed_and_can_be_accepted() {
    Setup { sites: 3, ..scrubbing() }.run(async |w| {
        let [a, b, c] = w.replicas("k");
        let value = w.put(a, "k").await.unwrap();
        w.converge().await;
        w.crash(a);
        lose_entry(w, b, "k").await;
        w.add_node(3).await;
        w.stage(c, a, Staged::Remove).await.unwrap();
        w.apply_layout(c).await.unwrap();
        w.until("the key is listed", async || is_unproven(w, b, "k")).await;
        accept_loss(w, c, true).await.unwrap();
        w.settle().await;
        assert_eq!(w.get(b, "k").await.unwrap(), Some(value));
    });
}

#[test]
fn two_replicas_that_have_lost_the_same_heads_and_different_versions_resync_themselves() {
    needs_rule("items_name_what_is_missing", || {
        scrubbing().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let values = [w.put(a, "k").await.unwrap(), w.put(a, "l").await.unwrap()];
            w.converge().await;
            let resyncing = stop_resyncing(w);
            for (node, key) in [(a, "k"), (b, "l")] {
                let version = rows_of(w, &w.disk(node).image(), key, b"v");
                w.disk(node).tamper(|image| image.damage.unreadable.extend(version.iter().map(|row| only(row))));
                lose_tables(w, node, b"e", &Image::default()).await;
            }
            drop(resyncing);
            w.recover().await;
            w.crash(c);
            assert_eq!([w.get(a, "k").await.unwrap(), w.get(b, "l").await.unwrap()], values.map(Some));
            assert_eq!(w.list(a, "").await.unwrap(), ["k", "l"]);
        })
    });
}

#[test]
fn thousands_of_lost_bodies_are_all_on_record_and_hold_up_no_join() {
    scrubbing().run(async |w| {
        let [a, b, c] = w.replicas("k");
        let value = w.put(a, "k").await.unwrap();
        w.converge().await;
        let repair = stop_anti_entropy(w);
        w.crash(c);
        for round in 0..45 {
            let keys: Vec<_> = (0..100).map(|number| w.key(&format!("lost{round}-{number}"))).collect();
            // They are not recorded, since they will be lost.
            let write = |key| w.on(a, |it| async move { it.write(&key, Some(Default::default())).await });
            futures::future::try_join_all(keys.into_iter().map(write)).await.unwrap();
        }
        let mut versions: Vec<Bytes> = w.disk(a).image().rows.keys().filter(|row| row[0] == b'v').cloned().collect();
        versions.retain(|row| row.windows(4).any(|part| part == b"lost"));
        w.wipe(b);
        w.disk(a).tamper(|image| image.damage.bad_values.extend(versions));
        w.heal().await;
        drop(repair);
        let read = async || without(w, c, async || w.get(b, "k").await.map_err(|error| format!("{error:?}"))).await;
        w.wait(200).await;
        assert_eq!(w.until_ok(read).await, Some(value));
        accept_loss(w, c, true).await.unwrap();
        w.recover().await;
        w.converge().await;
    });
}

#[test]
fn a_node_keeps_no_damaged_range_in_a_partition_that_it_does_not_hold() {
    needs_rule("stray_damage_is_erased", || {
        // Its rebuild must still be under way when the node first looks for partitions that it has left.
        for slowness in [30, 100, 200, 300, 500, 1000] {
            scrubbing().run(async |w| {
                let node = outsider(w, "k");
                w.disk(node).slow_down(slowness);
                lose_tables(w, node, b"evx", &Image::default()).await;
                w.wait(60).await;
                w.settle().await;
            })
        }
    });
}

#[test]
fn a_learner_that_is_redirected_keeps_the_last_copy_of_a_write() {
    let scenario = || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [a, b, c] = [0, 1, 2].map(|site| w.site(site)[0]);
            w.put(a, "k").await.unwrap();
            let [learner, unwanted] = [w.add_node(1).await, w.add_node(2).await];
            w.until("they are ready", async || w.is_ready(learner) && w.is_ready(unwanted)).await;
            let unfinished = w.net().lose(Calls::named("AskProgress"));
            w.remove(a, &[b, c]).await.unwrap();
            w.wait(30).await;
            let repair = stop_anti_entropy(w);
            w.crash(b);
            let value = w.put(a, "k").await.unwrap();
            w.until("the learner has it", async || w.held(learner, "k").await == w.held(a, "k").await).await;
            w.crash(c);
            lose_entry(w, a, "k").await;
            w.restart(b).await;

            let spare = w.add_node(2).await;
            w.until("it is ready", async || w.is_ready(spare)).await;
            w.stage(a, unwanted, Staged::Remove).await.unwrap();
            w.wait(30).await;
            accept_loss(w, a, true).await.unwrap();
            drop((repair, unfinished));
            w.settle().await;
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        })
    };
    scenario();
    // So does one that enters anew, as a replica does that is taken back.
    let _entering_anew = mutation::without("redirected_learner_keeps_its_entries");
    let _from_no_former_learner = mutation::without("heir_gathers");
    needs_rule("learner_erases_only_what_two_hold", scenario);
}

#[test]
fn a_folder_that_is_moved_beside_a_damaged_replica_needs_no_command() {
    needs_rule("copy_inherits_no_damage", || {
        scrubbing().run(async |w| {
            let [a, b, _] = w.replicas("k");
            let value = w.put(a, "k").await.unwrap();
            w.converge().await;
            let resyncing = (stop_resyncing(w), w.net().lose(Calls::named("AskAboutCopy")));
            lose_entry(w, a, "k").await;
            w.move_folder(b);
            w.restart(b).await;
            w.wait(10).await;
            drop(resyncing);
            w.recover().await;
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_damaged_replica_still_knows_that_a_restored_folder_is_old() {
    scrubbing().run(async |w| {
        let [a, b, c] = w.replicas("k");
        w.put(a, "k").await.unwrap();
        w.converge().await;
        let (backup, _repair) = (w.disk(b).image(), stop_anti_entropy(w));
        w.crash(c);
        w.put(a, "k").await.unwrap();
        w.wait(60).await;
        w.restore_files(b, backup);
        lose_entry(w, a, "k").await;
        lose_tables(w, a, b"w", &Image::default()).await;
        w.restart(c).await;
        w.restart(b).await;
        w.wait(60).await;
        w.get(c, "k").await.unwrap_err();
    });
}

#[test]
fn a_learner_waits_for_the_seals_that_its_sources_cannot_read() {
    needs_rule("damage_may_hide_a_seal", || {
        collecting().run(async |w| {
            let (replicas, learner) = (w.replicas(""), outsider(w, ""));
            let bucket = w.create_bucket(learner, "photos").await.unwrap();
            w.move_bucket(learner, &bucket, 1).await.unwrap();
            w.buckets_have_moved().await;
            w.converge().await;
            let _never_pulls = w.net().lose(Calls::named("Open").from(learner));
            let seal = [&b"e\0\0"[..], &[Kind::SEAL.0], &bucket.id.0].concat();
            for node in replicas {
                w.disk(node).tamper(|image| image.damage.unreadable.extend([only(&seal)]));
            }
            w.remove(learner, &replicas[2..]).await.unwrap();
            w.wait(5).await;
            for node in replicas {
                w.disk(node).tamper(|image| image.damage.unreadable = Default::default());
            }
            w.wait(30).await;
            let entries = w.entries(learner, PartitionId(0)).await;
            assert!(entries.iter().any(|(key, _)| key.kind() == Kind::SEAL));
        })
    });
}
