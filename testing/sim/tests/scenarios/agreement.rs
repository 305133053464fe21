//! Agreeing on the layout: one for each version, from any node, and only with a majority of sites.

use std::collections::BTreeSet;

use cobble_cluster::{Error, Staged};
use cobble_model::NodeId;
use cobble_sim::{Calls, Failure, Setup, World, fake::Trap, needs_rule};
use futures::join;

use crate::staging::{needs_rule_without, outsider};

const PAIRS: &str = "voters_pair_up_while_a_site_is_away";

fn sites(sites: usize) -> Setup {
    Setup { sites, ..Setup::default() }
}

/// Stops the gossip map, so that each operator's staged changes stay on their own node.
fn hush(w: &World) -> [Trap; 2] {
    ["PushRecords", "BranchSums"].map(|name| w.net().lose(Calls::named(name)))
}

async fn stage_in_secret(w: &World, through: NodeId, node: NodeId) {
    w.stage(through, node, Staged::Remove).await.expect_err("nobody else has heard");
}

fn nodes_in_layout(w: &World, node: NodeId) -> BTreeSet<NodeId> {
    w.cluster(node).layout().unwrap().nodes.iter().map(|node| node.id).collect()
}

pub fn refusal(outcome: Result<u32, Failure>) -> String {
    match outcome {
        Err(Failure::Cluster(Error::Refused(reason))) => reason,
        other => panic!("expected a refusal, but got {other:?}"),
    }
}

#[test]
fn of_two_different_changes_at_once_one_wins_and_the_loser_is_told() {
    for seed in 0..20 {
        Setup { seed, ..sites(5) }.run(async |w| {
            let [a, b, _, d, e] = w.nodes()[..] else { unreachable!() };
            let hush = hush(w);
            join!(stage_in_secret(w, a, d), stage_in_secret(w, b, e));
            let slow_to_plan = w.net().hold(Calls::named("AskLife"));
            let (first, second) = (w.apply_layout(a), w.apply_layout(b));
            w.wait(2).await;
            // Both plans are made, and their sites have yet to be announced.
            drop(hush);
            slow_to_plan.release();

            let (won, lost, removed) = match join!(first, second) {
                (Ok(version), lost) => (version, lost, d),
                (lost, won) => (won.unwrap(), lost, e),
            };
            assert_eq!(won, 2);
            assert!(refusal(lost).contains("another change became version 2 first"));
            w.settle().await;
            for node in w.nodes() {
                assert_eq!(nodes_in_layout(w, node), w.nodes_except(&[removed]).into_iter().collect());
            }
        })
    }
}

#[test]
fn only_the_side_of_a_cut_with_most_sites_changes_the_layout_however_many_nodes_the_other_has() {
    sites(5).run(async |w| {
        for site in [0, 0, 0, 1, 1, 1] {
            w.add_node(site).await;
        }
        w.apply_layout(w.nodes()[0]).await.unwrap();
        let (few_sites, most_sites) = ([w.site(0), w.site(1)].concat(), [w.site(2), w.site(3), w.site(4)].concat());
        w.isolate(&few_sites);
        w.wait(10).await;

        let (lost, won) = join!(w.remove(few_sites[0], &few_sites[1..2]), w.remove(most_sites[0], &few_sites[2..3]));
        assert_eq!(won.unwrap(), 3);
        let Err(Failure::Cluster(Error::NoQuorum { unreachable })) = lost else { panic!("{lost:?}") };
        assert_eq!(unreachable, [2, 3, 4].map(|site| w.site_name(site)));
        w.heal().await;
        w.settle().await;
        assert_eq!(nodes_in_layout(w, few_sites[0]), w.nodes_except(&few_sites[2..3]).into_iter().collect());
    })
}

#[test]
fn any_node_takes_the_command_with_any_one_site_away() {
    for (away, through) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        sites(3).run(async |w| {
            let added = w.add_node(through).await;
            w.until("it is ready", async || w.is_ready(added)).await;
            w.isolate(&w.site(away));
            assert_eq!(w.apply_layout(added).await.unwrap(), 2);
        })
    }
}

/// Version 2 is chosen by `a` and `b` without one spare node, and only `a` knows. Then `a` is cut off, and an operator
/// at `c` wants the other spare out instead. Returns `a`, `b` and `c`.
async fn a_version_is_chosen_in_secret(w: &World) -> ([NodeId; 3], [Trap; 2]) {
    let [a, b, c] = w.nodes()[..] else { unreachable!() };
    let spares = [w.add_node(1).await, w.add_node(2).await];
    w.wait(5).await;
    let hush = hush(w);
    join!(stage_in_secret(w, a, spares[0]), stage_in_secret(w, c, spares[1]));
    let unheard = [Calls::named("RequestVote").to(c), Calls::named("Announce"), Calls::named("FetchLayout")];
    let _unheard = unheard.map(|calls| w.net().lose(calls));
    assert_eq!(w.apply_layout(a).await.unwrap(), 2);
    w.isolate(&[a]);
    w.wait(5).await;
    ([a, b, c], hush)
}

#[test]
fn a_version_that_only_its_proposer_knows_of_is_not_made_again() {
    needs_rule_without(PAIRS, "adopt_pending_step", || {
        sites(3).run(async |w| {
            let ([a, _, c], hush) = a_version_is_chosen_in_secret(w).await;
            let mut made = w.apply_layout(c).await;
            // Pairs need a handover, which fails while gossip is hushed.
            if made.is_err() && cobble_model::mutation::rule(PAIRS) {
                eprintln!("While gossip is hushed: {made:?}");
                for node in w.nodes().into_iter().filter(|&it| w.cluster(it).layout().unwrap_or_default().version == 2)
                {
                    assert_eq!(nodes_in_layout(w, node), nodes_in_layout(w, a), "version 2 was made twice");
                }
                drop(hush);
                w.wait(5).await;
                made = w.apply_layout(c).await;
            }
            assert_eq!(made.unwrap(), 3, "version 2 is {:?}", nodes_in_layout(w, a));
        })
    });
}

#[test]
fn a_voter_with_an_empty_disk_has_no_vote_until_the_others_give_it_back() {
    needs_rule_without(PAIRS, "vote_dies_with_disk", || {
        sites(3).run(async |w| {
            let ([a, b, c], hush) = a_version_is_chosen_in_secret(w).await;
            let secret = w.net().lose(Calls::named("PushRecords"));
            drop(hush);
            w.wipe(b);
            w.restart(b).await;
            w.wait(20).await;
            w.apply_layout(c).await.expect_err("one site is away and another has forgotten its vote");

            secret.release();
            w.heal().await;
            w.settle().await;
            w.wait(20).await;
            w.isolate(&[c]);
            let added = w.add_node(0).await;
            w.apply_layout(a).await.unwrap();
            assert!(nodes_in_layout(w, b).contains(&added));
        })
    });
}

#[test]
fn two_groups_that_have_not_met_make_only_one_first_layout() {
    needs_rule("first_layout_needs_founder", || {
        Setup { has_layout: false, ..sites(3) }.run(async |w| {
            let [_founder, b, c] = w.nodes()[..] else { unreachable!() };
            w.isolate(&[b, c]);
            let (_, _, f) = (w.add_node(3).await, w.add_node(4).await, w.add_node(5).await);
            w.wait(10).await;

            let (with_founder, without) = join!(w.apply_layout(f), w.apply_layout(b));
            assert_eq!(with_founder.unwrap(), 1);
            assert!(refusal(without).contains("founded"));
        })
    });
}

#[test]
fn a_change_that_would_leave_two_sites_is_refused() {
    sites(3).run(async |w| {
        let [a, _, c] = w.nodes()[..] else { unreachable!() };
        assert!(refusal(w.remove(a, &[c]).await).contains("three sites"));
        w.stage(a, c, Staged::Restore).await.unwrap();
        assert_eq!(w.apply_layout(a).await.unwrap(), 1);
    })
}

#[test]
fn a_voter_that_was_appointed_while_away_can_help_an_empty_disk_back() {
    needs_rule("absent_voters_keep_their_life", || {
        Setup::default().run(async |w| {
            let [proposer, wiped, leaver] = [0, 1, 2].map(|site| w.site(site)[0]);
            let absent = w.add_node(2).await;
            w.wait(10).await;
            w.isolate(&[absent]);
            w.remove(proposer, &[leaver]).await.unwrap();

            w.wipe(wiped);
            w.heal().await;
            w.recover().await;
        })
    });
}

#[test]
fn a_voter_whose_empty_disk_was_also_full_does_not_lose_its_vote_a_second_time() {
    needs_rule("nothing_synced_proves_nothing", || {
        for seed in 0..4 {
            Setup { seed, partitions: 1, ..sites(5) }.run(async |w| {
                // Nobody compares entries with it, so it hears what the others remember only when it starts.
                let ([replica, ..], idle) = (w.replicas("k"), outsider(w, "k"));
                w.wipe(idle);
                w.disk(idle).fill();
                w.restart(idle).await;
                w.wait(10).await;
                w.heal().await;
                w.recover().await;
                w.wait(10).await;

                let fifth = w.nodes_except(&[&w.replicas("k")[..], &[idle]].concat())[0];
                let _every_vote_is_needed = w.net().lose(Calls::named("RequestVote").to(fifth));
                w.crash(idle);
                w.wipe(replica);
                w.heal().await;
                w.recover().await;
                assert_eq!(w.remove(replica, &[idle]).await.unwrap(), 2);
            })
        }
    });
}
