//! Whenever the assessment says that a site can be lost, losing it loses nothing and fails nothing.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use cobble_sim::{Calls, Failure, needs_rule};
use futures::future::{join, join_all};

use super::*;

const SEEDS: u64 = 120;
const KEYS: usize = 12;

/// Something that goes wrong with one node, and that the node comes to know of.
async fn ail(w: &World, node: NodeId, objects: &[Stored]) {
    let blocks = || objects.iter().flat_map(|object| &object.blocks);
    match w.dice().within(0..=8) {
        0 => w.crash(node),
        1 => w.disk(node).fill(),
        2 => w.disk(node).stall_syncs(),
        3 => w.set_capacity(node, 1000).await,
        4 => {
            w.wipe(node);
            w.restart(node).await;
        }
        5 => w.disk(node).fail_block_reads(),
        6 => {
            w.crash(node);
            w.disk(node).tamper(|image| image.blocks.clear());
            w.restart(node).await;
        }
        _ => blocks().filter(|_| w.dice().chance(0.3)).for_each(|block| w.disk(node).rot(block.partition, block.hash)),
    }
}

async fn upload(w: &World, node: NodeId, key: &str) -> Result<(), Failure> {
    let draft = Draft::begin(w, node, key);
    draft.put(&noise(w, 1, SMALL)).await?;
    draft.commit().await
}

/// Returns whether a site was lost although something was wrong already.
async fn lose_a_site_if_told_so(w: &World) -> bool {
    let mut objects = Vec::new();
    for number in 0..KEYS {
        w.put(w.nodes()[0], &format!("small{number}")).await.unwrap();
        objects.push(store(w, w.nodes()[0], &format!("large{number}"), noise(w, 1, SMALL)).await);
    }
    w.recover().await;
    let _no_resyncing = w.net().lose(Calls::named("FetchBlock"));
    for _ in 0..w.dice().within(1..=3) {
        ail(w, w.dice().pick(&w.nodes()), &objects).await;
    }
    // Members' writes show which stores fail, and the scrub finds the rot.
    for number in 0..KEYS {
        let put = w.put(w.dice().pick(&w.nodes()), &format!("small{number}"));
        drop(tokio::time::timeout(Duration::from_secs(2), put).await);
    }
    w.wait(90).await;

    // Three faults can leave no node that could assess anything.
    if !w.nodes().into_iter().any(|node| w.is_running(node) && w.cluster(node).layout().is_some()) {
        return false;
    }
    let nodes = w.survey();
    let needed = w.needed_sites();
    let spare: Vec<_> = (0..w.setup().sites).filter(|&site| !needed.contains(&w.site_name(site))).collect();
    if spare.is_empty() {
        return false;
    }
    w.site(w.dice().pick(&spare)).into_iter().for_each(|node| w.wipe(node));
    w.wait(10).await;
    let gateway = w.dice().pick(&w.nodes().into_iter().filter(|&node| w.is_ready(node)).collect::<Vec<_>>());
    for (number, object) in objects.iter().enumerate() {
        let small = format!("small{number}");
        object.assert_readable(w, gateway).await;
        assert!(w.get(gateway, &small).await.unwrap().is_some());
        w.put(gateway, &small).await.unwrap();
        upload(w, gateway, &format!("new{number}")).await.unwrap();
    }
    nodes.values().any(|node| !node.up || node.problems != Default::default())
}

fn a_site_that_is_said_to_be_spare_is() {
    let trial = |seed| {
        let tuning = Tuning { block_scrub_interval: Duration::from_secs(20), ..Tuning::default() };
        let sites = 3 + seed as usize % 4;
        Setup { seed, sites, partitions: 2 + seed as u16 % 5, tuning, ..Setup::default() }.run(lose_a_site_if_told_so)
    };
    let put_to_the_test = (0..SEEDS).filter(|&seed| trial(seed)).count() as u64;
    assert!(put_to_the_test > SEEDS / 4, "only {put_to_the_test} runs lost a site beside another fault");
}

#[test]
fn safety_counts_failed_stores() {
    needs_rule("safety_counts_failed_stores", a_site_that_is_said_to_be_spare_is);
}

#[test]
fn safety_counts_full_nodes() {
    needs_rule("safety_counts_full_nodes", a_site_that_is_said_to_be_spare_is);
}

#[test]
fn safety_counts_missing_blocks() {
    needs_rule("safety_counts_missing_blocks", a_site_that_is_said_to_be_spare_is);
}

/// An operator empties, restores or ruins one site's disks after another, and adds nodes, while members upload. Each
/// time they wait only until the assessment says that the site can be lost. Returns how often it did.
async fn harm_one_site_after_another(w: &World) -> usize {
    let (acknowledged, is_done) = (RefCell::new(Vec::new()), Cell::new(false));
    let member = async {
        for number in (0..).take_while(|_| !is_done.get()) {
            let ready: Vec<_> = w.nodes().into_iter().filter(|&node| w.is_ready(node)).collect();
            let (key, body) = (format!("new{number}"), noise(w, 1, SMALL));
            let draft = Draft::begin(w, w.dice().pick(&ready), &key);
            if let Ok(blocks) = draft.put(&body).await
                && draft.commit().await.is_ok()
            {
                acknowledged.borrow_mut().push((key, Stored { body, blocks }));
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let operator = async {
        let backups: BTreeMap<_, _> = w.nodes().into_iter().map(|node| (node, w.disk(node).image())).collect();
        w.wait(5).await;
        let mut harmed = 0;
        for _ in 0..6 {
            let site = w.dice().within(0..=w.setup().sites as u64 - 1) as usize;
            if w.dice().chance(0.2) {
                let node = w.add_node(site).await;
                w.until("the node is in the layout", async || w.apply_layout(node).await.is_ok()).await;
            }
            // A failed upload may leave a reference to a block that nobody has, which looks like a loss until it is released.
            let gives_up = w.elapsed() + Duration::from_secs(60);
            let is_needed = || w.needed_sites().contains(&w.site_name(site));
            w.until("the site can be lost", async || !is_needed() || w.elapsed() > gives_up).await;
            if is_needed() {
                break;
            }
            harmed += 1;
            for node in w.site(site) {
                let backup = backups.get(&node).cloned().unwrap_or_default();
                match w.dice().within(0..=2) {
                    0 => w.wipe(node),
                    1 => w.restore_files(node, backup),
                    _ => {
                        w.crash(node);
                        let entries = [b"ef", b"vw", b"xy"].map(|[from, to]| vec![*from].into()..vec![*to].into());
                        w.disk(node).tamper(|image| {
                            image.damage.unreadable.extend(entries);
                            image.salvage(&backup);
                            image.blocks.clear();
                        });
                    }
                }
            }
            join_all(w.site(site).into_iter().map(|node| w.restart(node))).await;
        }
        is_done.set(true);
        harmed
    };
    let ((), harmed) = join(member, operator).await;
    w.wait(60).await;
    let (reader, acknowledged) = (w.nodes()[0], acknowledged.into_inner());
    assert!(acknowledged.len() > 5);
    for (key, object) in acknowledged {
        object.assert_readable(w, reader).await;
        let key = w.key(&key);
        let found = w.on(reader, |cluster| async move { cluster.read(&key).await }).await.unwrap();
        assert!(found.entry.is_some_and(|entry| entry.content.is_some()));
    }
    harmed
}

#[test]
fn an_operator_who_follows_the_assessment_loses_nothing_under_load() {
    needs_rule("count_skips_no_new_block", || {
        let setup = |seed| Setup { seed, sites: 3 + seed as usize % 2, partitions: 4, ..collecting() };
        let harmed: usize = (0..24).map(|seed| setup(seed).run(harm_one_site_after_another)).sum();
        assert!(harmed > 100, "only {harmed} sites were said to be spare");
    });
}

#[test]
fn a_block_that_no_node_can_read_names_its_object_and_holds_up_no_recovery() {
    needs_rule("recovery_ends_without_unreadable_blocks", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let object = store(w, a, "k", noise(w, 1, SMALL)).await;
            object.settles(w).await;
            [a, b].into_iter().for_each(|node| w.disk(node).fail_block_reads());
            w.wipe(c);
            w.restart(c).await;
            w.until("the object is named", async || w.cluster(c).lost_objects() == [w.key("k")].into()).await;
            w.until("the recovery ends", async || w.cluster(c).recovering_partitions() == 0).await;
            assert!(!w.needed_sites().is_empty());

            delete(w, a, "k").await.unwrap();
            w.until("it is no longer named", async || w.cluster(c).lost_objects().is_empty()).await;
        })
    });
}

#[test]
fn beside_a_stand_in_and_a_replica_that_is_behind_the_third_site_is_needed() {
    needs_rule("replica_beside_a_stand_in_doubts_its_blocks", || {
        Setup { partitions: 1, ..stand_ins::prompt(3) }.run(async |w| {
            let [dead, behind, last] = w.replicas("k");
            let is_needed = || w.needed_sites().contains(&w.site_of(last));
            w.crash(behind);
            let stored = store(w, last, "k", noise(w, 5, SMALL)).await;
            w.wait(20).await;
            w.crash(dead);
            let entries = ["Fetch", "Fill"].map(|name| w.net().hold(Calls::named(name).from(behind)));
            w.restart(behind).await;
            stand_ins::is_relieved(w, dead).await;
            w.wait(30).await;
            assert!(is_needed());

            drop(entries);
            w.until("the site can be lost", async || !is_needed()).await;
            w.crash(last);
            stored.assert_readable(w, behind).await;
        })
    });
}

#[test]
fn the_partners_of_one_dead_data_disk_among_many_are_needed_to_claim_its_blocks_again() {
    Setup { nodes_per_site: 5, partitions: 16, ..Setup::default() }.run(async |w| {
        let object = store(w, w.nodes()[0], "k", noise(w, 1, SMALL)).await;
        w.recover().await;
        let [dead, a, b] = w.layout().placement(object.blocks[0].partition).unwrap().replicas;
        w.disk(dead).fail_block_reads();
        w.wait(60).await;
        assert_eq!(w.needed_sites(), [w.site_of(a), w.site_of(b)].into());
        w.disk(dead).mend();
        w.until("any site can be lost", async || w.needed_sites().is_empty()).await;
    })
}

#[test]
fn a_survey_finds_a_path_between_two_other_sites_that_passes_no_full_packets() {
    Setup::default().run(async |w| {
        let [asker, a, b] = w.replicas("k");
        let unreached = async || reports::weak_paths(w, asker).await.unreached;
        w.wait(10).await;
        let narrow = w.net().hold(Calls::named("Echo").from(a).to(b));
        assert_eq!(unreached().await, [(w.site_of(a), [w.site_of(b)].into())].into());
        drop(narrow);
        assert!(unreached().await.is_empty());
    })
}

#[test]
fn a_site_that_an_interrupted_apply_announced_counts_until_the_next_apply() {
    needs_rule("apply_ends_an_open_announcement", || {
        Setup::default().run(async |w| {
            let (operator, newcomer) = (w.nodes()[0], w.add_node(3).await);
            w.wait(20).await;
            let announcing = w.on(operator, |cluster| async move { cluster.apply_layout(None).await });
            // The nearer voter could decide the layout before the other has heard of it.
            while (1..=2).all(|site| w.cluster(w.site(site)[0]).counted_sites(&w.layout()).len() == 1) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            w.crash(operator);
            drop(announcing);
            w.crash(newcomer);
            w.restart(operator).await;
            w.wait(60).await;
            assert_eq!(w.layout().version, 1);
            assert!(!w.needed_sites().is_empty());

            let remove = cobble_cluster::Staged::Remove;
            w.on(operator, move |cluster| async move { cluster.stage(newcomer, remove).await }).await.unwrap();
            w.apply_layout(operator).await.unwrap();
            w.wait(20).await;
            assert_eq!(w.needed_sites(), [].into());
            w.crash(operator);
            w.wait(30).await;
            w.as_member(w.site(1)[0], |objects| async move { objects.create_account("bob").await }).await.unwrap();
        })
    });
}

#[test]
fn old_blocks_are_at_risk_beside_a_stand_in_once_a_second_replica_is_away() {
    Setup { partitions: 1, ..stand_ins::prompt(3) }.run(async |w| {
        let [dead, away, last] = w.replicas("k");
        let at_risk = || cobble_model::safety::assess(&w.layout(), &[], &[], &w.survey()).with_one_holder;
        store(w, last, "k", noise(w, 5, SMALL)).await.settles(w).await;
        w.crash(dead);
        stand_ins::is_relieved(w, dead).await;
        assert_eq!(at_risk(), 0);
        w.crash(away);
        assert_eq!(at_risk(), 1);
    })
}

#[test]
fn a_disk_that_goes_amid_a_round_of_resyncing_counts_at_once() {
    needs_rule("change_of_disks_voids_every_audit", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [last, busy, behind] = w.replicas("k");
            let _slow = w.net().hold(Calls::named("FetchBlock"));
            let store_without = async |absent, key| {
                w.crash(absent);
                let stored = store(w, last, key, noise(w, 1, SMALL)).await;
                w.restart(absent).await;
                w.until("it misses the block", async || w.cluster(absent).block_backlog().missing == 1).await;
                stored.blocks[0]
            };
            let block = store_without(behind, "first").await;
            store_without(busy, "second").await;
            w.until("any site can be lost", async || w.needed_sites().is_empty()).await;

            w.disk(busy).swap_block_disk();
            assert_eq!(copies(w, &block), [last]);
            for _ in 0..300 {
                assert!(w.needed_sites().contains(&w.site_of(last)), "the last copy's site is said to be spare");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        })
    });
}
