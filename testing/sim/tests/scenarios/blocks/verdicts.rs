//! Blocks that have lost copies where no replica expects any, and what operators are told of them.

use cobble_model::PartitionId;
use cobble_sim::{Calls, needs_rule};
use tokio::time::sleep;

use super::{
    stand_ins::{is_relieved, prompt},
    *,
};
use crate::staging::accept_loss;

/// Looks at the verdict ten times a second, and calls `check` whenever it says that any site can be lost.
async fn is_ever_called_safe(w: &World, seconds: u64, check: impl Fn()) -> bool {
    let mut was_safe = false;
    for _ in 0..10 * seconds {
        if w.needed_sites().is_empty() {
            check();
            was_safe = true;
        }
        sleep(Duration::from_millis(100)).await;
    }
    was_safe
}

#[test]
fn a_new_cluster_that_is_called_safe_stays_so_when_its_first_entries_come() {
    needs_rule("founder_doubts_no_blocks", || {
        Setup { partitions: 1024, has_layout: false, ..Setup::default() }.run(async |w| {
            let nodes = w.nodes();
            let lacking = w.cluster(nodes[0]).problems().lacking;
            assert_eq!(lacking.len(), 1024, "a node without a layout cannot tell what it should have");
            nodes.iter().for_each(|&node| w.disk(node).slow_down(10));
            w.apply_layout(nodes[0]).await.unwrap();
            w.until("any site can be lost", async || w.needed_sites().is_empty()).await;
            for key in 0..20 {
                _ = w.put(nodes[0], &key.to_string()).await;
                assert_eq!(w.needed_sites(), [].into());
            }
        })
    });
}

/// A new block lies on the stand-in and on one regular replica, and the other is told nothing.
fn lose_a_second_copy(lose: impl AsyncFn(&World, NodeId)) {
    needs_rule("stand_in_looks_for_lost_second_copies", || {
        Setup { partitions: 1, ..prompt(3) }.run(async |w| {
            let [dead, gateway, third] = w.replicas("k");
            w.crash(dead);
            is_relieved(w, dead).await;
            w.until("any site can be lost", async || w.needed_sites().is_empty()).await;
            let stand_in = w.layout().placements[0].stand_ins[0].node;
            let _untold = ["HoldBlock", "HintBlock"].map(|name| w.net().lose(Calls::named(name).to(third)));
            let _no_pulls = ["Open", "Fill"].map(|name| w.net().lose(Calls::named(name).from(third)));
            let stored = store(w, gateway, "k", noise(w, 1, SMALL)).await;
            assert!(copies(w, &stored.blocks[0]).contains(&stand_in));
            lose(w, stand_in).await;
            assert!(is_ever_called_safe(w, 60, || stored.assert_copies(w, 2)).await);
        })
    });
}

#[test]
fn a_stand_in_with_an_empty_disk_misses_the_second_copy_of_a_new_block() {
    lose_a_second_copy(async |w, node| {
        w.wipe(node);
        w.restart(node).await;
    });
}

#[test]
fn so_does_one_that_has_lost_only_its_blocks() {
    lose_a_second_copy(async |w, node| {
        w.crash(node);
        w.disk(node).tamper(|image| image.blocks.clear());
        w.restart(node).await;
    });
}

/// A node loses the second copy of a new block, and so many old ones that it looks for only some.
async fn lose_a_new_block_among_many(w: &World, hears_of_it: bool) {
    put_photos(w, 60).await;
    let [gateway, emptied, third] = w.replicas("k");
    let _untold = ["HoldBlock", "HintBlock"].map(|name| w.net().lose(Calls::named(name).to(third)));
    let no_pulls = || ["Open", "Fill"].map(|name| w.net().lose(Calls::named(name).from(third)));
    let _no_pulls = (!hears_of_it).then(no_pulls);
    let stored = store(w, gateway, "k", noise(w, 1, SMALL)).await;
    let _no_refill = w.net().lose(Calls::named("FetchBlock").from(emptied));
    w.wipe(emptied);
    w.restart(emptied).await;
    let has_two = || assert!(copies(w, &stored.blocks[0]).len() >= 2, "called safe with one copy");
    is_ever_called_safe(w, 60, has_two).await;
}

#[test]
fn data_is_not_called_safe_while_a_new_block_that_was_lost_may_seem_to_be_on_its_way() {
    needs_rule("count_skips_no_new_block", || {
        Setup { partitions: 1, small_limits: true, ..Setup::default() }
            .run(async |w| lose_a_new_block_among_many(w, true).await)
    });
}

#[test]
fn nor_while_the_third_replica_has_not_heard_of_that_block() {
    needs_rule("loss_calls_for_a_count", || {
        Setup { partitions: 1, small_limits: true, ..Setup::default() }
            .run(async |w| lose_a_new_block_among_many(w, false).await)
    });
}

async fn put_photos(w: &World, count: usize) {
    let bucket = w.create_bucket(w.nodes()[0], "photos").await.unwrap();
    for number in 0..count {
        let (bucket, body) = (bucket.clone(), noise(w, 1, 20_000).remove(0));
        let put =
            w.as_member(w.nodes()[0], move |it| async move { it.put(&bucket, &format!("k{number}"), body).await });
        put.await.unwrap();
    }
    w.wait(30).await;
}

/// The replicas of a block that does not lie on the same nodes as its object's entry.
async fn replicas_of_a_distant_block(w: &World) -> [NodeId; 3] {
    let layout = w.layout();
    for (partition, placement) in layout.partitions() {
        for (key, entry) in w.entries(placement.replicas[0], partition).await {
            let blocks = entry.content.iter().flat_map(|content| cobble_objects::blocks_named_in(&key, content));
            let mut holders = blocks.map(|block| replicas(w, &block));
            if let Some(holders) = holders.find(|it| it.iter().any(|node| !placement.replicas.contains(node))) {
                return holders;
            }
        }
    }
    panic!("every block lies with its entry")
}

#[test]
fn data_is_not_called_safe_between_an_accepted_loss_and_the_count_of_lost_blocks() {
    needs_rule("safety_waits_for_claims_after_a_loss", || {
        Setup { nodes_per_site: 2, partitions: 16, ..Setup::default() }.run(async |w| {
            put_photos(w, 30).await;
            let lost = replicas_of_a_distant_block(w).await;
            lost.into_iter().for_each(|node| w.wipe(node));
            w.heal().await;
            w.wait(30).await;
            accept_loss(w, w.nodes_except(&lost)[0], true).await.unwrap();
            assert!(!is_ever_called_safe(w, 60, || ()).await, "data was called safe");
            assert!(w.nodes().into_iter().any(|node| w.cluster(node).problems().blocks_endangered > 0));
        })
    });
}

#[test]
fn it_is_called_safe_again_if_no_block_was_lost() {
    Setup { nodes_per_site: 2, partitions: 16, ..Setup::default() }.run(async |w| {
        put_photos(w, 30).await;
        let [a, b, c] = replicas_of_a_distant_block(w).await;
        [a, b].into_iter().for_each(|node| w.wipe(node));
        w.heal().await;
        w.wait(30).await;
        accept_loss(w, c, true).await.unwrap();
        assert!(is_ever_called_safe(w, 60, || ()).await);
    })
}

/// The objects that some node's inspection shows with a missing block.
async fn named_by_inspections(w: &World) -> usize {
    let mut named = std::collections::BTreeSet::new();
    for node in w.nodes().into_iter().filter(|&node| w.is_running(node)) {
        for partition in (0..w.setup().partitions).map(PartitionId) {
            let page = w.as_member(node, move |it| async move { it.inspect(partition, Bytes::new(), 100).await });
            let entries = page.await.unwrap().entries.into_iter();
            named.extend(entries.filter(|entry| entry.blocks_missing > 0).map(|entry| entry.key));
        }
    }
    named.len()
}

#[test]
fn an_inspection_names_every_object_whose_block_is_lost_and_none_whose_holders_are_only_away() {
    needs_rule("inspection_asks_the_holders", || {
        Setup { nodes_per_site: 3, partitions: 16, ..Setup::default() }.run(async |w| {
            put_photos(w, 30).await;
            replicas_of_a_distant_block(w).await.into_iter().for_each(|node| w.crash(node));
            w.wait(10).await;
            assert_eq!(named_by_inspections(w).await, 0);
            w.nodes().into_iter().for_each(|node| w.disk(node).tamper(|image| image.blocks.clear()));
            w.heal().await;
            w.wait(30).await;
            assert_eq!(named_by_inspections(w).await, 30);
        })
    });
}
