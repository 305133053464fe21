//! The verdict in both directions, while members upload: a late copy makes no site needed, and a lost one always does.

use std::cell::{Cell, RefCell};

use cobble_sim::{Calls, needs_rule};
use futures::future::join;
use tokio::time::sleep;

use super::*;

const SEEDS: u64 = 32;
const GLANCE: Duration = Duration::from_millis(100);

/// The blocks of acknowledged uploads.
type Saved = RefCell<Vec<BlockRef>>;

/// Whether any site is called spare. If so, every saved block must be on running holders in two sites.
fn is_rightly_called_safe(w: &World, saved: &Saved) -> bool {
    if !w.needed_sites().is_empty() {
        return false;
    }
    let (layout, nodes) = (w.layout(), w.nodes());
    let running = nodes.iter().filter(|&&node| w.is_running(node));
    let disks = Vec::from_iter(running.map(|&node| (node, w.disk(node).image().blocks)));
    for block in saved.borrow().iter() {
        let is_holder = |node| layout.placement(block.partition).unwrap().holders().any(|it| it == node);
        let having =
            disks.iter().filter(|(node, it)| is_holder(*node) && it.contains_key(&(block.partition, block.hash)));
        let sites = std::collections::BTreeSet::from_iter(having.map(|&(node, _)| w.site_of(node)));
        assert!(sites.len() >= 2, "called safe at {:?}, but only {sites:?} has {block:?}", w.elapsed());
    }
    true
}

async fn keep_uploading(w: &World, gateway: NodeId, saved: &Saved, is_over: &Cell<bool>) {
    for number in (0..).take_while(|_| !is_over.get()) {
        let draft = Draft::begin(w, gateway, &format!("k{number}"));
        if let Ok(blocks) = draft.put(&noise(w, 1, SMALL)).await
            && draft.commit().await.is_ok()
        {
            saved.borrow_mut().extend(blocks);
        }
        sleep(Duration::from_millis(300)).await;
    }
}

/// One node falls behind. Then another loses its copies in some way, and is slow to get them back.
async fn fall_behind_and_lose(w: &World, saved: &Saved, [gateway, late, loser]: [NodeId; 3]) {
    let dice = w.dice().of("faults");
    let site = (0..3).find(|&site| w.site(site).contains(&loser)).unwrap();
    w.wait(40).await;
    let mut traps = vec![w.net().lose(Calls::named("HoldBlock").to(late))];
    traps.push(w.net().lose(Calls::named("FetchBlock").from(late)));
    traps.extend(dice.chance(0.7).then(|| w.net().lose(Calls::named("HintBlock").to(late))));
    traps.extend(dice.chance(0.3).then(|| w.net().lose(Calls::named("HasBlocks").from(late))));
    if dice.chance(0.5) {
        traps.extend(["Open", "Fill"].map(|name| w.net().lose(Calls::named(name).from(late))));
    }
    for _ in 0..dice.pick(&[10, 30, 400]) {
        assert!(is_rightly_called_safe(w, saved), "nothing is lost or away, but {:?} are needed", w.needed_sites());
        sleep(GLANCE).await;
    }

    let refilled = Cell::new(loser);
    let lose = async {
        match dice.within(0..=3) {
            0 => w.disk(loser).swap_block_disk(),
            1 => {
                w.wipe(loser);
                w.restart(loser).await;
            }
            2 => {
                w.crash(loser);
                w.disk(loser).tamper(|image| image.blocks.clear());
                w.restart(loser).await;
            }
            _ => {
                refilled.set(w.add_node_through(gateway, site).await);
                w.crash(loser);
                w.until("it is removed", async || w.remove(gateway, &[loser]).await.is_ok()).await;
            }
        }
        let stalled = w.net().lose(Calls::named("FetchBlock").from(refilled.get()));
        w.wait(30).await;
        // Once the late node has caught up, every block has two copies, however long the refill takes.
        traps.clear();
        w.until("any site can be lost", async || w.needed_sites().is_empty()).await;
        drop(stalled);
        w.wait(10).await;
    };
    let judge = async {
        loop {
            sleep(GLANCE).await;
            is_rightly_called_safe(w, saved);
        }
    };
    tokio::select! { biased; () = lose => (), () = judge => () }
}

fn the_verdict_is_right() {
    for seed in 0..SEEDS {
        let (partitions, small_limits) = (1 + seed as u16 % 3, seed % 4 > 0);
        Setup { seed, partitions, small_limits, ..Setup::default() }.run(async |w| {
            let (saved, is_over, mut nodes) = (Saved::default(), Cell::new(false), w.replicas("k"));
            nodes.rotate_left(w.dice().within(0..=2));
            let faults = async {
                fall_behind_and_lose(w, &saved, nodes).await;
                is_over.set(true);
            };
            join(keep_uploading(w, nodes[0], &saved, &is_over), faults).await;
        })
    }
}

#[test]
fn a_lost_copy_is_found_among_any_number_of_missing_blocks() {
    needs_rule("loss_calls_for_a_count", the_verdict_is_right);
}

#[test]
fn a_late_copy_makes_no_site_needed() {
    needs_rule("late_copy_calls_for_no_proof", the_verdict_is_right);
}

#[test]
fn nor_does_a_question_about_it_that_is_lost() {
    needs_rule("lost_call_endangers_nothing", the_verdict_is_right);
}

#[test]
fn nor_does_an_upload_that_never_got_its_second_copy() {
    needs_rule("unfinished_upload_endangers_nothing", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [gateway, other, _] = w.replicas("k");
            w.until("any site can be lost", async || w.needed_sites().is_empty()).await;
            let _stuck = ["HoldBlock", "FetchBlock"].map(|name| w.net().lose(Calls::named(name)));
            let draft = Draft::begin(w, gateway, "k");
            let _upload = draft.put(&noise(w, 1, SMALL));
            for _ in 0..600 {
                assert_eq!(w.needed_sites(), [].into());
                sleep(GLANCE).await;
            }
            assert_eq!(w.cluster(other).block_backlog().missing, 1);
        })
    });
}

/// The new node's audits are held up by a round of fetches for another partition.
#[test]
fn a_node_that_takes_a_dead_ones_place_is_in_doubt_from_the_end_of_its_join() {
    needs_rule("learner_owes_a_count_before_it_has_joined", || {
        Setup { partitions: 4, ..Setup::default() }.run(async |w| {
            let [gateway, late, dead] = w.replicas("k");
            let site = (0..3).find(|&site| w.site(site).contains(&dead)).unwrap();
            let heir = w.add_node(site).await;
            let _slow = w.net().hold(Calls::named("HasBlocks").from(heir));
            let _untold = ["HoldBlock", "HintBlock"].map(|name| w.net().lose(Calls::named(name).to(late)));
            let _no_pulls = w.net().lose(Calls::named("FetchBlock").from(late));
            let saved = Saved::new(store(w, gateway, "k", noise(w, 40, SMALL)).await.blocks);
            w.apply_layout(gateway).await.unwrap();
            w.entries_have_moved().await;
            w.crash(dead);
            w.until("it is removed", async || w.remove(gateway, &[dead]).await.is_ok()).await;
            w.entries_have_moved().await;
            let lacking = w.cluster(heir).problems().lacking;
            assert_eq!(lacking.len(), 4, "it vouches for blocks that it has not looked at");
            assert!(!is_rightly_called_safe(w, &saved));
        })
    });
}
