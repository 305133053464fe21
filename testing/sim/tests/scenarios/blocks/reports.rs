//! What surveys and counts tell an operator about paths, relays, stand-ins and refills.

use std::cell::Cell;

use cobble_cluster::{Depth, WeakPaths};
use cobble_sim::{Calls, Failure, needs_rule};
use futures::future::join;

use super::*;

pub(super) async fn weak_paths(w: &World, asker: NodeId) -> WeakPaths {
    // A node without a reporter counts as silent.
    w.nodes().into_iter().filter(|&node| w.is_running(node)).for_each(|node| w.cluster(node).report_with(|_| None));
    let survey = w.on(asker, |cluster| async move {
        cluster.survey(Depth::Brief).await;
        Ok::<_, Failure>(cluster.weak_paths())
    });
    survey.await.unwrap()
}

#[test]
fn a_survey_finds_a_narrow_path_between_any_two_nodes() {
    Setup { nodes_per_site: 3, ..Setup::default() }.run(async |w| {
        for (a, b) in w.site(1).into_iter().flat_map(|a| w.site(2).into_iter().map(move |b| (a, b))) {
            let _narrow = w.net().hold(Calls::named("Echo").from(a).to(b));
            w.wait(31).await;
            let found = weak_paths(w, w.site(0)[0]).await;
            assert_eq!(found.unreached, [(w.site_of(a), [w.site_of(b)].into())].into());
        }
    })
}

#[test]
fn a_node_that_has_just_died_does_not_silence_its_site() {
    Setup { nodes_per_site: 3, ..Setup::default() }.run(async |w| {
        let asker = w.site(0)[0];
        for dead in w.site(1) {
            w.wait(31).await;
            weak_paths(w, asker).await;
            w.crash(dead);
            let survey = w.on(asker, |cluster| async move { Ok::<_, Failure>(cluster.survey(Depth::Brief).await) });
            assert_eq!(survey.await.unwrap().silent, [dead]);
            assert!(w.cluster(asker).weak_paths().narrow.is_empty());
            w.restart(dead).await;
        }
    })
}

#[test]
fn large_sites_try_all_their_paths_in_turn() {
    Setup { nodes_per_site: 7, ..Setup::default() }.run(async |w| {
        let a = w.site(1)[3];
        for b in w.site(2) {
            let _narrow = w.net().hold(Calls::named("Echo").from(a).to(b));
            w.wait(31).await;
            weak_paths(w, w.site(0)[0]).await;
            w.wait(31).await;
            assert_eq!(weak_paths(w, w.site(0)[0]).await.narrow_pairs, [[a, b]]);
        }
    })
}

#[test]
fn a_site_that_is_away_may_need_any_relay_unless_it_was_seen_to_need_none() {
    Setup::default().run(async |w| {
        let [asker, other, away] = w.replicas("k");
        w.wait(10).await;
        assert!(weak_paths(w, asker).await.with_unknown_relays.is_empty());
        w.crash(away);
        assert!(weak_paths(w, asker).await.with_unknown_relays.is_empty());
        assert_eq!(weak_paths(w, other).await.with_unknown_relays, [w.site_of(away)].into());
    })
}

#[test]
fn the_blocks_that_a_stand_in_does_without_count_as_late_until_the_node_is_back() {
    Setup { partitions: 1, ..stand_ins::prompt(3) }.run(async |w| {
        let [dead, _, through] = w.replicas("k");
        let running = || w.nodes().into_iter().filter(|&node| w.is_running(node));
        let late = || running().map(|node| w.cluster(node).late_copies().1 as usize).sum::<usize>();
        let stored = store(w, through, "k", noise(w, 5, SMALL)).await;
        stored.settles(w).await;
        w.crash(dead);
        stand_ins::is_relieved(w, dead).await;
        w.until("they are counted", async || late() == stored.blocks.len()).await;
        w.restart(dead).await;
        w.until("none is late", async || late() == 0).await;
    })
}

#[test]
fn a_refill_ends_although_some_new_block_is_always_on_its_way() {
    needs_rule("refill_waits_for_no_new_block", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let ([through, _, refilled], is_over) = (w.replicas("k"), Cell::new(false));
            store(w, through, "k", noise(w, 5, SMALL)).await.settles(w).await;
            let _only_third_copies = w.net().lose(Calls::named("HoldBlock").to(refilled));
            let member = async {
                for number in (0..).take_while(|_| !is_over.get()) {
                    store(w, through, &format!("new{number}"), noise(w, 1, SMALL)).await;
                }
            };
            let operator = async {
                let slow = w.net().lose(Calls::named("FetchBlock").from(refilled));
                w.wipe(refilled);
                w.restart(refilled).await;
                w.wait(40).await;
                assert_eq!(w.cluster(refilled).recovering_partitions(), 1);
                drop(slow);
                w.wait(20).await;
                assert_eq!(w.cluster(refilled).recovering_partitions(), 0);
                is_over.set(true);
            };
            join(member, operator).await;
        })
    });
}

#[test]
fn the_judge_of_the_verdict_sees_a_block_with_one_copy() {
    needs_rule("safety_counts_missing_blocks", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            let bucket = w.create_bucket(a, "photos").await.unwrap();
            for number in 0..20 {
                w.put_object(a, &bucket, &format!("k{number}")).await.unwrap();
            }
            w.recover().await;
            cobble_sim::explore::demand_two_sites(w);
            let _no_resyncing = w.net().lose(Calls::named("FetchBlock"));
            for node in [b, c] {
                w.crash(node);
                w.disk(node).tamper(|image| image.blocks.clear());
                w.restart(node).await;
            }
            w.wait(30).await;
            if w.needed_sites().is_empty() {
                cobble_sim::explore::demand_two_sites(w);
            }
        })
    });
}
