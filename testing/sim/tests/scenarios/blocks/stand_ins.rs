//! A dead node's votes go to stand-ins within minutes, its blocks much later, and it takes its places back cheaply.

use std::time::Duration;

use bytes::Bytes;
use cobble_cluster::Tuning;
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, fake::Image, needs_rule};
use futures::future::{join_all, try_join_all};

use super::{SMALL, Stored, copies, delete, noise, store};
use crate::staging::SEVERAL_COLLECTIONS;

pub(super) const DELAY: u64 = 30;

pub(super) fn prompt(sites: usize) -> Setup {
    let [stand_in_after, stand_in_for_site_after, collection_delay] = [DELAY, 4 * DELAY, 5].map(Duration::from_secs);
    let tuning = Tuning { stand_in_after, stand_in_for_site_after, collection_delay, ..Tuning::default() };
    Setup { sites, nodes_per_site: 2, tuning, ..Setup::default() }
}

pub(super) async fn is_relieved(w: &World, node: NodeId) {
    let is_out = async || w.layout().placements.iter().all(|it| it.voters().all(|voter| voter != node));
    w.until("others stand in", is_out).await;
    w.wait(5).await;
}

fn site_of(w: &World, node: NodeId) -> Vec<NodeId> {
    w.nodes().into_iter().filter(|&other| w.site_of(other) == w.site_of(node)).collect()
}

pub(super) fn bytes_of(w: &World, call: &str) -> u64 {
    w.net().traffic(|_, _, name| name == call).bytes
}

pub(super) async fn large(w: &World, through: NodeId, key: &str) -> Stored {
    store(w, through, key, noise(w, 24, SMALL)).await
}

#[test]
fn by_default_a_node_that_died_an_hour_ago_and_any_absent_site_cost_no_request() {
    needs_rule("silent_node_gets_stand_ins", || {
        Setup { sites: 4, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
            let [dead, ..] = w.replicas("k");
            let old = large(w, dead, "old").await;
            old.settles(w).await;
            let first = w.layout();
            w.crash(dead);
            w.wait(14 * 60).await;
            let now = w.layout();
            assert_eq!((&now.nodes, &now.placements), (&first.nodes, &first.placements), "a reboot moves nothing");
            assert!(now.version <= 2, "one absence led to version {}", now.version);
            w.wait(5 * 60).await;
            for site in 0..4 {
                let through = w.nodes_except(&[w.site(site), vec![dead]].concat())[0];
                w.isolate(&w.site(site));
                let value = w.put(through, "k").await.unwrap();
                assert_eq!(w.get(through, "k").await.unwrap(), Some(value));
                old.assert_readable(w, through).await;
                large(w, through, &format!("new{site}")).await.assert_readable(w, through).await;
                w.net().heal();
                w.wait(20).await;
            }
            let stand_ins = w.layout().placements.iter().flat_map(|it| it.stand_ins.clone()).collect::<Vec<_>>();
            assert!(stand_ins.iter().all(|it| it.absent == dead && w.site_of(it.node) == w.site_of(dead)));
        })
    });
}

#[test]
fn old_blocks_wait_until_a_second_node_dies_and_then_nobody_has_to_act() {
    needs_rule("stand_in_defers_old_blocks", || {
        Setup { partitions: 1, ..prompt(3) }.run(async |w| {
            let [first, second, last] = w.replicas("k");
            let (value, old) = (w.put(last, "k").await.unwrap(), large(w, last, "old").await);
            old.settles(w).await;
            w.wipe(first);
            is_relieved(w, first).await;
            let new = large(w, last, "new").await;
            new.settles(w).await;
            w.wait(60).await;
            assert!(old.blocks.iter().all(|block| copies(w, block).len() == 2));
            assert_eq!(w.layout().moving_partitions(), 0);

            w.wipe(second);
            is_relieved(w, second).await;
            old.settles(w).await;
            new.settles(w).await;
            w.wipe(last);
            let through = w.nodes_except(&[first, second, last])[0];
            assert_eq!(w.get(through, "k").await.unwrap(), Some(value));
            old.assert_readable(w, through).await;
        })
    });
}

#[test]
fn a_node_that_stays_dead_is_replaced_with_its_blocks() {
    let mut setup = prompt(4);
    setup.tuning.replace_node_after = Duration::from_secs(5 * DELAY);
    setup.run(async |w| {
        let [dead, through, _] = w.replicas("k");
        let old = large(w, through, "old").await;
        old.settles(w).await;
        w.wipe(dead);
        is_relieved(w, dead).await;
        assert!(w.layout().node(dead).is_some());
        w.until("it is replaced", async || w.layout().node(dead).is_none()).await;
        w.settle().await;
        old.settles(w).await;
        assert!(w.layout().absent_nodes().is_empty() && w.is_safe_to_stop(through, dead).await);
    })
}

#[test]
fn a_node_that_returns_copies_little_more_than_it_missed() {
    needs_rule("returning_node_keeps_its_entries", || {
        for was_cut_off in [false, true] {
            Setup { partitions: 1, ..prompt(3) }.run(async |w| {
                let [away, through, _] = w.replicas("k");
                let put_many = async |keys: std::ops::Range<u32>| {
                    for some in keys.collect::<Vec<_>>().chunks(50) {
                        try_join_all(some.iter().map(|key| w.put(through, &format!("k{key}")))).await.unwrap();
                    }
                };
                put_many(0..600).await;
                let old = large(w, through, "old").await;
                old.settles(w).await;
                w.converge().await;
                let start = bytes_of(w, "Fetch");
                if was_cut_off {
                    w.isolate(&[away])
                } else {
                    w.crash(away)
                }
                is_relieved(w, away).await;
                let whole = bytes_of(w, "Fetch") - start;
                put_many(590..620).await;
                let new = store(w, through, "new", noise(w, 2, SMALL)).await;
                w.wait(SEVERAL_COLLECTIONS).await;

                let before = ["Fetch", "FetchBlock"].map(|call| bytes_of(w, call));
                w.heal().await;
                w.settle().await;
                w.converge().await;
                old.settles(w).await;
                new.settles(w).await;
                assert!(w.replicas("k").contains(&away));
                let (entries, blocks) = (bytes_of(w, "Fetch") - before[0], bytes_of(w, "FetchBlock") - before[1]);
                println!("entries: {entries} bytes of {whole}; blocks: {blocks} bytes for {}", new.size());
                assert!(entries < whole / 5 && (blocks as f64) < 1.5 * new.size());
            })
        }
    });
}

#[test]
fn what_was_deleted_and_purged_meanwhile_and_a_failed_write_do_not_come_back_with_it() {
    needs_rule("returning_node_mirrors_an_owner", || {
        Setup { partitions: 1, ..prompt(3) }.run(async |w| {
            let [away, b, c] = w.replicas("k");
            w.put(b, "deleted").await.unwrap();
            let kept = w.put(b, "overwritten").await.unwrap();
            w.converge().await;
            let traps = (w.stop_repair(), w.net().lose(Calls::named("Store").to(b).to(c)));
            w.put(away, "failed").await.unwrap_err();
            w.put(away, "overwritten").await.unwrap_err();
            assert!(w.held(away, "failed").await.is_some());
            w.crash(away);
            drop(traps);
            is_relieved(w, away).await;
            w.delete(b, "deleted").await.unwrap();
            w.until("the tombstone is purged", async || w.held(b, "deleted").await.is_none()).await;

            w.restart(away).await;
            w.until("it may vote again", async || w.replicas("k").contains(&away)).await;
            assert_eq!([w.held(away, "deleted").await, w.held(away, "failed").await], [None, None]);
            w.settle().await;
            assert_eq!(w.held(away, "overwritten").await, w.held(b, "overwritten").await);
            w.crash(c);
            for (key, value) in [("deleted", None), ("failed", None), ("overwritten", Some(kept))] {
                assert_eq!(w.get(away, key).await.unwrap(), value);
            }
        })
    });
}

#[test]
fn a_node_that_dies_again_halfway_back_gets_the_same_stand_in_at_no_cost() {
    Setup { partitions: 1, nodes_per_site: 3, ..prompt(3) }.run(async |w| {
        let [away, b, c] = w.replicas("k");
        w.crash(away);
        is_relieved(w, away).await;
        let (value, stand_ins) = (w.put(b, "k").await.unwrap(), w.layout().placements[0].stand_ins.clone());
        let _unfinished = w.net().lose(Calls::named("AskProgress"));
        w.restart(away).await;
        w.until("it is on its way back", async || w.replicas("k").contains(&away)).await;
        w.wait(3).await;
        w.crash(away);
        is_relieved(w, away).await;
        assert_eq!(w.layout().placements[0].stand_ins, stand_ins);
        w.isolate(&site_of(w, c));
        assert_eq!(w.get(b, "k").await.unwrap(), Some(value));
    })
}

#[test]
fn a_node_does_not_take_its_place_back_while_another_replica_is_away() {
    needs_rule("return_waits_for_the_other_replicas", || {
        Setup { partitions: 1, ..prompt(3) }.run(async |w| {
            let [flaky, b, c] = w.replicas("k");
            w.crash(flaky);
            is_relieved(w, flaky).await;
            w.isolate(&site_of(w, c));
            w.restart(flaky).await;
            w.wait(2 * DELAY).await;
            w.crash(flaky);
            w.put(b, "k").await.unwrap();
            w.heal().await;
            w.settle().await;
            assert!(w.replicas("k").contains(&flaky));
        })
    });
}

#[test]
fn a_site_gets_stand_ins_later_and_none_while_two_are_away() {
    prompt(5).run(async |w| {
        let (first, through) = (w.layout(), w.site(4)[0]);
        let old = large(w, through, "old").await;
        old.settles(w).await;
        w.isolate(&[w.site(0), w.site(1)].concat());
        w.wait(6 * DELAY).await;
        w.net().heal();
        w.wait(DELAY).await;
        w.isolate(&w.site(0));
        w.wait(3 * DELAY).await;
        let now = w.layout();
        assert_eq!((&now.nodes, &now.placements), (&first.nodes, &first.placements));
        assert!(now.version <= 3, "two absences led to version {}", now.version);
        for node in w.site(0) {
            is_relieved(w, node).await;
        }
        w.isolate(&w.site(1));
        old.assert_readable(w, through).await;
        try_join_all((0..40).map(|key| w.put(through, &format!("k{key}")))).await.unwrap();
        w.heal().await;
        w.settle().await;
        w.converge().await;
        for (was, now) in first.placements.iter().zip(&w.layout().placements) {
            assert!(was.replicas.iter().all(|node| now.replicas.contains(node)));
        }
    })
}

#[test]
fn a_node_whose_disk_hangs_gets_stand_ins_and_returns_once_it_works() {
    prompt(3).run(async |w| {
        let [hung, through, _] = w.replicas("k");
        w.disk(hung).hang();
        let value = w.put(through, "k").await.unwrap();
        is_relieved(w, hung).await;
        w.heal().await;
        w.settle().await;
        assert!(w.replicas("k").contains(&hung));
        assert_eq!(w.get(hung, "k").await.unwrap(), Some(value));
    })
}

#[test]
fn an_absent_site_holds_up_only_the_deletions_whose_entries_it_has_and_none_once_others_stand_in() {
    needs_rule("absent_replicas_third_is_walked", || {
        let mut setup = Setup { partitions: 48, nodes_per_site: 1, ..prompt(12) };
        (setup.tuning.stand_in_after, setup.tuning.stand_in_for_site_after) = [200; 2].map(Duration::from_secs).into();
        setup.run(async |w| {
            let (away, present) = (w.site(0)[0], w.nodes_except(&w.site(0)));
            let keys = Vec::from_iter((0..100).map(|key| format!("k{key}")));
            let stored = keys.iter().zip(w.nodes().into_iter().cycle());
            let stored = join_all(stored.map(|(key, through)| store(w, through, key, noise(w, 1, SMALL)))).await;
            join_all(stored.iter().map(|stored| stored.settles(w))).await;
            let held_up = keys.iter().filter(|key| w.replicas(key).contains(&away)).count();
            w.wait(SEVERAL_COLLECTIONS).await;
            w.crash(away);
            try_join_all(keys.iter().map(|key| delete(w, present[0], key))).await.unwrap();
            w.wait(120).await;
            let kept = || stored.iter().filter(|it| copies(w, &it.blocks[0]).iter().any(|&node| node != away)).count();
            let shown = || present.iter().map(|&node| w.cluster(node).uncollected_bytes()).sum::<u64>();
            println!("{} of 100 deleted blocks stay, and {held_up} have to", kept());
            assert_eq!((kept(), shown()), (held_up, (3 * held_up * SMALL) as u64));
            w.until("all are freed", async || (kept(), shown()) == (0, 0)).await;
        })
    });
}

#[test]
fn a_node_that_returns_with_damaged_rows_takes_its_place_back_too() {
    needs_rule("damaged_node_returns_too", || {
        Setup { partitions: 1, ..prompt(3) }.run(async |w| {
            let [away, b, c] = w.replicas("k");
            let value = w.put(b, "k").await.unwrap();
            w.converge().await;
            w.crash(away);
            is_relieved(w, away).await;
            let tables = b"evx".map(|table| Bytes::from(vec![table])..vec![table + 1].into());
            w.disk(away).tamper(|image| image.damage.unreadable.extend(tables));
            w.salvage(away, &Image::default()).await;
            w.settle().await;
            w.converge().await;
            w.crash(c);
            assert_eq!(w.get(away, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn what_an_inspection_finds_missing_on_a_stand_in_is_on_both_other_replicas() {
    Setup { partitions: 1, ..prompt(3) }.run(async |w| {
        let [dead, b, c] = w.replicas("k");
        let bucket = w.create_bucket(b, "photos").await.unwrap();
        w.as_member(b, |it| async move { it.put(&bucket, "k", vec![1; 50_000].into()).await }).await.unwrap();
        w.wait(30).await;
        w.crash(dead);
        is_relieved(w, dead).await;
        w.wait(4 * DELAY).await;
        let missing = async |node| {
            let page = w
                .as_member(node, |it| async move { it.inspect(cobble_model::PartitionId(0), Bytes::new(), 100).await });
            page.await.unwrap().entries.iter().map(|entry| entry.blocks_missing).sum::<usize>()
        };
        let on_replicas = async || join_all(w.replicas("k").map(&missing)).await.into_iter().sum::<usize>();
        assert_eq!((missing(b).await, missing(c).await, on_replicas().await), (0, 0, 1));
        w.remove(b, &[dead]).await.unwrap();
        w.settle().await;
        w.until("nothing is missing", async || on_replicas().await == 0).await;
    })
}
