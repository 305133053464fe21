//! Whenever the assessment says that a site can be lost, losing it loses nothing and fails nothing.

use std::collections::BTreeMap;

use cobble_model::safety::{Seen, assess};
use cobble_sim::{Calls, Failure, needs_rule};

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

    let seen = |node| {
        let up = w.is_running(node);
        let problems = if up { w.cluster(node).problems() } else { Default::default() };
        (node, Seen { site: w.site_of(node), up, problems })
    };
    let nodes: BTreeMap<_, _> = w.nodes().into_iter().map(seen).collect();
    let needed = assess(&w.layout(), &nodes).needed;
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
