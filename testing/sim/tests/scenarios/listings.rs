//! Listing, when the replicas of a shard differ.

use cobble_model::NodeId;
use cobble_sim::{Setup, World, needs_rule};
use futures::future::try_join_all;

use crate::staging::{missing_writes, needs_rule_without, unknown_to, without};

fn in_one_shard(scenario: impl AsyncFnOnce(&World, [NodeId; 3])) {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let _repair = w.stop_repair();
        scenario(w, w.replicas("")).await;
    });
}

#[test]
fn a_listing_hides_a_key_whose_deletion_one_replica_missed() {
    needs_rule("list_merges_tombstones", || {
        in_one_shard(async |w, [a, b, _]| {
            w.put(a, "deleted").await.unwrap();
            w.put(a, "kept").await.unwrap();
            unknown_to(w, a, async || w.delete(b, "deleted").await.unwrap()).await;

            assert_eq!(w.list(a, "").await.unwrap(), ["kept"]);
        })
    });
}

#[test]
fn what_a_listing_showed_a_later_read_returns() {
    needs_rule("write_back", || {
        in_one_shard(async |w, [a, b, c]| {
            let missing = missing_writes(w, &[b, c]);
            w.put(a, "k").await.unwrap_err();
            missing.release();

            assert_eq!(without(w, c, async || w.list(a, "").await).await.unwrap(), ["k"]);
            assert!(without(w, a, async || w.get(c, "k").await).await.unwrap().is_some());
        })
    });
}

/// A run or a hash would leave a gap there, which is a second guard.
#[test]
fn a_listing_skips_no_key_behind_tombstones_that_fill_one_replicas_page() {
    let scenario = || {
        in_one_shard(async |w, [a, b, c]| {
            let only_a_and_c_know = async || {
                for n in 0..10 {
                    w.delete(a, &format!("a{n}")).await.unwrap();
                }
                w.put(a, "b").await.unwrap();
            };
            unknown_to(w, b, only_a_and_c_know).await;
            for n in 0..10 {
                w.put(a, &format!("c{n}")).await.unwrap();
            }

            let page = without(w, c, async || w.list_page(a, "", None, None, 2).await).await.unwrap();
            assert_eq!(page.found.iter().map(|(key, _)| key).collect::<Vec<_>>(), ["b", "c0"]);
        })
    };
    scenario();
    let _no_hashes = cobble_model::mutation::without("far_replica_sends_hashes");
    needs_rule_without("listing_skips_dead_runs", "list_stops_at_lowest_cut", scenario);
}

#[test]
fn a_common_prefix_is_not_shown_for_a_deleted_key() {
    needs_rule("list_merges_tombstones", || {
        in_one_shard(async |w, [a, b, _]| {
            w.put(a, "emptied/1").await.unwrap();
            w.put(a, "kept/1").await.unwrap();
            unknown_to(w, a, async || w.delete(b, "emptied/1").await.unwrap()).await;

            assert_eq!(w.list_page(a, "", None, Some("/"), 10).await.unwrap().prefixes, ["kept/"]);
        })
    });
}

#[test]
fn a_common_prefix_is_shown_for_a_live_key_behind_a_deleted_one() {
    needs_rule("list_returns_to_skipped_names", || {
        in_one_shard(async |w, [a, b, _]| {
            w.put(a, "folder/1").await.unwrap();
            w.put(a, "folder/2").await.unwrap();
            unknown_to(w, a, async || w.delete(b, "folder/1").await.unwrap()).await;

            assert_eq!(w.list_page(a, "", None, Some("/"), 10).await.unwrap().prefixes, ["folder/"]);
        })
    });
}

#[test]
fn pages_of_any_size_add_up_to_the_live_keys_however_the_replicas_differ() {
    for seed in 0..10 {
        Setup { seed, partitions: 4, ..Setup::default() }.run(async |w| {
            let (dice, nodes) = (w.dice(), w.nodes());
            let _repair = w.stop_repair();
            let mut live = std::collections::BTreeSet::new();
            for _ in 0..60 {
                let key = format!("{}{}", dice.pick(&["", "a/", "a/b/", "a0/", "c/"]), dice.within(0..=5));
                let absentee = dice.pick(&nodes);
                let gateway = dice.pick(&w.nodes_except(&[absentee]));
                let write = async || match live.remove(&key) {
                    true => w.delete(gateway, &key).await.unwrap(),
                    false => live.extend(w.put(gateway, &key).await.map(|_| Some(key.clone())).unwrap()),
                };
                unknown_to(w, absentee, write).await;
            }

            let rolled_up = |key: &String| key.split_inclusive('/').next().map(String::from);
            let mut expected: Vec<_> = live.iter().filter_map(rolled_up).collect();
            expected.dedup();
            let (mut listed, limit) = (Vec::<String>::new(), dice.within(1..=4));
            loop {
                // A tilde sorts after everything that a common prefix stands for here.
                let after = listed.last().map(|last| format!("{last}~"));
                let page = w.list_page(dice.pick(&nodes), "", after.as_deref(), Some("/"), limit).await.unwrap();
                listed.extend(page.found.into_iter().map(|(key, _)| key).chain(page.prefixes));
                listed.sort();
                if page.is_last {
                    break;
                }
            }
            assert_eq!(listed, expected);
        });
    }
}

#[test]
fn a_full_page_takes_one_trip_and_fetches_few_rows_that_it_does_not_show() {
    Setup { partitions: 16, ..Setup::default() }.run(async |w| {
        let node = w.site(0)[0];
        for hundred in 0..40 {
            let names = (0..100).map(|number| format!("photos/{hundred:02}{number:02}.jpg"));
            try_join_all(names.map(|name| w.put(node, &name))).await.unwrap();
        }
        w.converge().await;
        let traffic =
            || w.net().traffic(|from, to, name| from != to && ["Range", "Sketch", "SketchUntil"].contains(&name));
        let before = traffic();
        let page = w.list_page(node, "photos/", None, None, 1000).await.unwrap();
        let after = traffic();
        assert_eq!(page.found.len(), 1000);
        // One call and its reply for each shard, since the other replica is in this site. A row is 37 bytes.
        assert_eq!(after.messages - before.messages, 2 * 16);
        assert!(after.bytes - before.bytes < 37 * 1500, "{} bytes", after.bytes - before.bytes);
    });
}
