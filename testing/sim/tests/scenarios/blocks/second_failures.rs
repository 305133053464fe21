//! A node or a disk is dead, something else fails, and nobody is on call.

use std::time::Duration;

use cobble_model::{NodeId, mutation};
use cobble_sim::{Calls, Setup, Shows, World, known_issue, needs_rule};

use super::{
    blocks_on, copies,
    stand_ins::{DELAY, is_relieved, large, prompt},
};
use crate::{
    grantors::grantor_and_mate,
    most_sites::{keys, revoke_and_try},
    replacement::{NODE_DELAY, impatient, retired},
    returning::{all_catch_up, new_key, revoke, works},
    staging::needs_rule_without,
};

fn voter_of(w: &World, site: usize) -> NodeId {
    w.site(site).into_iter().find(|&node| w.layout().voter(node).is_some()).unwrap()
}

#[test]
fn a_stand_in_fetches_the_old_blocks_that_a_second_replica_cannot_keep_and_no_others() {
    needs_rule("stand_in_fetches_last_copies", || {
        for small_limits in [false, true] {
            Setup { partitions: 1, small_limits, ..prompt(3) }.run(async |w| {
                let [dead, full, last] = w.replicas("k");
                let old = large(w, last, "old").await;
                old.settles(w).await;
                w.wipe(dead);
                is_relieved(w, dead).await;
                let lost = &old.blocks[..2];
                w.disk(full)
                    .tamper(|image| lost.iter().for_each(|it| _ = image.blocks.remove(&(it.partition, it.hash))));
                w.disk(full).fill();
                w.until("they have two copies", async || lost.iter().all(|it| copies(w, it).len() == 2)).await;
                w.wait(2 * DELAY).await;
                let stand_in = w.layout().placements[0].stand_ins[0].node;
                assert_eq!(blocks_on(w, stand_in), lost.len());
                w.crash(last);
                old.assert_readable(w, stand_in).await;
            })
        }
    });
}

#[test]
fn it_fetches_all_once_a_second_replica_that_can_get_no_stand_in_has_been_silent_for_long() {
    Setup { partitions: 1, nodes_per_site: 1, ..prompt(4) }.run(async |w| {
        let [dead, second, last] = w.replicas("k");
        let (stand_in, old) = (w.nodes_except(&[dead, second, last])[0], large(w, last, "old").await);
        old.settles(w).await;
        w.crash(dead);
        is_relieved(w, dead).await;
        w.crash(second);
        w.wait(DELAY - 1).await;
        assert_eq!(blocks_on(w, stand_in), 0, "a reboot copies nothing");
        w.wait(2 * DELAY).await;
        assert_eq!(blocks_on(w, stand_in), old.blocks.len());
    })
}

#[test]
fn a_buckets_move_ends_although_the_disk_dies_under_the_node_that_began_it() {
    needs_rule("work_leaves_an_absent_node", || {
        Setup { partitions: 1, ..prompt(3) }.run(async |w| {
            let [mover, other, _] = w.replicas("k");
            let bucket = w.create_bucket(other, "photos").await.unwrap();
            w.move_bucket(mover, &bucket, 1).await.unwrap();
            w.disk(mover).hang();
            let _its_steps_fail = w.net().lose(Calls::named("Prepare").from(mover));
            is_relieved(w, mover).await;
            w.until("the move has ended", async || w.known_record(other, &bucket).moving_to().is_none()).await;
        })
    });
}

#[test]
fn a_node_whose_disk_has_died_leaves_its_sites_vote_to_another() {
    needs_rule_without("failing_store_costs_the_vote", "absent_node_is_no_voter", || {
        prompt(3).run(async |w| {
            let [broken, dead, through] = [0, 1, 2].map(|site| voter_of(w, site));
            w.disk(broken).hang();
            large(w, through, "k").await;
            is_relieved(w, broken).await;
            w.crash(dead);
            is_relieved(w, dead).await;
        })
    });
}

#[test]
fn a_site_keeps_its_vote_after_two_of_its_three_nodes_have_died() {
    needs_rule("absent_node_is_no_voter", || {
        Setup { nodes_per_site: 3, ..prompt(3) }.run(async |w| {
            for dead in [&w.site(0)[1..], &w.site(1)[1..]].concat() {
                w.crash(dead);
                is_relieved(w, dead).await;
            }
        })
    });
}

#[test]
fn so_it_does_soon_after_an_upgrade_that_found_them_dead() {
    needs_rule("voters_are_appointed_anew", || {
        Setup { nodes_per_site: 3, ..prompt(3) }.run(async |w| {
            let (last, key) = (w.site(0)[0], new_key(w, w.site(0)[0]).await);
            let as_in_release_0_4 = mutation::without("absent_node_is_no_voter");
            for &dead in &w.site(0)[1..] {
                w.crash(dead);
                is_relieved(w, dead).await;
            }
            drop(as_in_release_0_4);
            let before = w.layout().version;
            w.wait(DELAY).await;
            w.isolate(&w.site(1));
            w.wait(20).await;
            revoke(w, last, &key).await.unwrap();
            assert_eq!(w.layout().version, before + 1);
        })
    });
}

#[test]
fn a_second_site_gets_stand_ins_once_the_first_has_them_and_neither_is_replaced() {
    needs_rule("site_with_stand_ins_is_no_second_fault", || {
        let mut setup = Setup { partitions: 14, nodes_per_site: 1, ..prompt(7) };
        (setup.tuning.replace_node_after, setup.tuning.replace_site_after) = [Duration::from_secs(4 * DELAY); 2].into();
        setup.run(async |w| {
            let [first, second, last] = w.replicas("k");
            let value = w.put(last, "k").await.unwrap();
            for dead in [first, second] {
                w.crash(dead);
                is_relieved(w, dead).await;
            }
            w.wait(10 * DELAY).await;
            assert_eq!(retired(w), []);
            w.crash(last);
            assert_eq!(w.get(w.nodes_except(&[first, second, last])[0], "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_dead_node_is_replaced_although_the_others_keep_restarting_and_no_sooner_if_their_clocks_jump() {
    needs_rule("silences_outlast_restarts", || {
        impatient(3).run(async |w| {
            let dead = w.replicas("k")[0];
            w.crash(dead);
            for night in 1..=8 {
                w.wait(NODE_DELAY / 3).await;
                assert!(night > 2 || retired(w).is_empty());
                for node in w.nodes_except(&[dead]) {
                    w.crash(node);
                    w.clock(node).set_error(3600);
                    w.restart(node).await;
                }
            }
            assert_eq!(retired(w), [dead]);
        })
    });
}

#[test]
fn a_voter_that_has_slept_through_a_nodes_return_does_not_add_its_two_silences_up() {
    needs_rule("saved_silence_needs_most_sites", || {
        impatient(4).run(async |w| {
            let (sleeper, flaky) = (voter_of(w, 0), voter_of(w, 1));
            w.crash(flaky);
            w.wait(NODE_DELAY - 10).await;
            w.crash(sleeper);
            w.restart(flaky).await;
            w.wait(20).await;
            w.crash(flaky);
            w.restart(sleeper).await;
            w.wait(NODE_DELAY - 10).await;
            assert_eq!(retired(w), []);
        })
    });
}

#[test]
fn keys_can_be_changed_after_a_power_cut_with_a_node_dead_and_a_site_away() {
    needs_rule("catching_up_does_without_absent_nodes", || {
        prompt(3).run(async |w| {
            let (dead, away) = (w.site(0)[0], w.site(1));
            let left = w.nodes_except(&[&away[..], &[dead]].concat());
            w.crash(dead);
            is_relieved(w, dead).await;
            w.nodes().into_iter().for_each(|node| w.crash(node));
            for &node in &left {
                w.restart(node).await;
            }
            w.wait(20).await;
            let account = w.as_member(left[0], |it| async move { it.create_account("ada").await }).await.unwrap();
            revoke(w, left[1], &account.id).await.unwrap();
            assert!(!works(w, left[0], &account.id).await.unwrap());
        })
    });
}

/// These nodes are told of no change of rights, and ask for none.
fn keep_in_the_dark(w: &World, nodes: &[NodeId]) -> impl Sized + use<> {
    let untold = ["PushRecords", "OutlastLeases"].map(|name| nodes.iter().copied().fold(Calls::named(name), Calls::to));
    let unasked = nodes.iter().copied().fold(Calls::named("BranchSums"), Calls::from);
    (untold.map(|calls| w.net().lose(calls)), w.net().lose(unasked))
}

async fn start_and_await_leases(w: &World, nodes: &[NodeId]) {
    for &node in nodes {
        w.restart(node).await;
    }
    w.until("they hold leases", async || nodes.iter().all(|&it| w.cluster(it).judges_by_gossip())).await;
}

/// Such changes were acknowledged in format 8, where a relay spoke for its whole site, and a cluster may still hold them.
#[test]
fn changes_that_only_an_absent_node_and_a_site_that_is_away_were_told_of_hold_all_the_same() {
    let _as_in_format_8 = mutation::without("each_grantor_speaks_for_itself");
    needs_rule("registers_make_up_for_absent_nodes", || {
        Setup { partitions: 1, small_limits: true, ..prompt(3) }.run(async |w| {
            let (absent, away) = (w.replicas("k").into_iter().find(|it| w.site(0).contains(it)).unwrap(), w.site(1));
            let told = [&away[..], &[absent]].concat();
            let (left, key) = (w.nodes_except(&told), new_key(w, away[0]).await);
            w.crash(absent);
            is_relieved(w, absent).await;
            let _stays_absent = w.net().lose(Calls::named("Open").from(absent));
            w.restart(absent).await;
            all_catch_up(w, &told).await;

            let traps = keep_in_the_dark(w, &left);
            revoke(w, away[0], &key).await.unwrap();
            let mut new_keys = Vec::new();
            for name in ["bob", "cem", "dan", "eva"] {
                let created = w.as_member(away[0], move |it| async move { it.create_account(name).await });
                new_keys.push(created.await.unwrap().id.clone());
            }
            w.nodes().into_iter().for_each(|node| w.crash(node));
            drop(traps);
            start_and_await_leases(w, &left).await;
            for &node in &left {
                assert!(!works(w, node, &key).await.unwrap());
                assert!(new_keys.iter().all(|key| w.objects(node).known_key(key).is_some()));
                assert_eq!(w.cluster(node).gossip().with_prefix(b"account name/"), []);
            }
        })
    });
}

/// Of the nodes that are left, only a voter was told, and its disk has saved nothing. After the switch that may be refused.
#[test]
fn so_does_a_revocation_that_a_voter_has_acknowledged_and_lost_in_a_power_cut() {
    let since_format_9 = "each_grantor_speaks_for_itself";
    needs_rule_without(since_format_9, "registers_make_up_for_absent_nodes", || {
        Setup { partitions: 1, ..prompt(3) }.run(async |w| {
            let (absent, away) = (w.replicas("k").into_iter().find(|it| w.site(0).contains(it)).unwrap(), w.site(1));
            let (left, key) = (w.nodes_except(&[&away[..], &[absent]].concat()), new_key(w, away[0]).await);
            w.crash(absent);
            is_relieved(w, absent).await;
            let _stays_absent = w.net().lose(Calls::named("Open").from(absent));
            start_and_await_leases(w, &[absent]).await;

            let traps = keep_in_the_dark(w, &w.site(2));
            w.disk(voter_of(w, 0)).hang();
            if let Err(refusal) = revoke(w, away[0], &key).await {
                return assert!(mutation::rule(since_format_9), "{refusal:?}");
            }
            w.nodes().into_iter().for_each(|node| w.crash(node));
            left.iter().for_each(|&node| w.disk(node).mend());
            drop(traps);
            start_and_await_leases(w, &left).await;
            for &node in &left {
                assert!(!works(w, node, &key).await.unwrap(), "a revoked key works");
            }
        })
    });
}

#[test]
fn a_dead_voters_mate_takes_over_its_revocations_and_confirms_new_ones_with_a_site_away() {
    prompt(3).run(async |w| {
        let (dead, away) = (voter_of(w, 0), w.site(1));
        let (left, keys) = (w.nodes_except(&[&away[..], &[dead]].concat()), keys(w, dead).await);
        let traps = keep_in_the_dark(w, &left);
        revoke(w, away[0], &keys[0]).await.unwrap();
        w.crash(dead);
        w.wait(DELAY).await;
        drop(traps);
        is_relieved(w, dead).await;
        w.nodes().into_iter().for_each(|node| w.crash(node));
        start_and_await_leases(w, &left).await;
        for &node in &left {
            assert!(!works(w, node, &keys[0]).await.unwrap(), "a revoked key works");
        }
        assert_eq!(revoke_and_try(w, &keys[1..], left[0], left[2]).await, keys.len() - 1);
    })
}

/// Known issue 640: both fail in the same moment. About half of the keys have a quorum.
#[test]
fn some_keys_can_be_revoked_if_a_voter_dies_while_another_of_three_sites_is_away() {
    let scenario = |is_voter: bool| {
        Setup { partitions: 32, ..prompt(3) }.run(async |w| {
            let (dead, away, through) = (grantor_and_mate(w, 0)[usize::from(!is_voter)], w.site(1), w.site(2)[0]);
            let keys = keys(w, through).await;
            w.isolate(&away);
            w.crash(dead);
            w.wait(2 * DELAY).await;
            let revoked = revoke_and_try(w, &keys[1..], through, through).await;
            w.net().heal();
            is_relieved(w, dead).await;
            w.isolate(&away);
            w.wait(20).await;
            revoke(w, through, &keys[0]).await.unwrap();
            assert!(revoked > 0, "no key could be revoked until the node had stand-ins");
        })
    };
    scenario(false);
    known_issue(Shows::Always, "no key could be revoked until", || scenario(true));
}

#[test]
fn a_new_site_is_not_proposed_on_the_word_of_an_absent_node() {
    needs_rule("voters_hear_of_new_sites", || {
        prompt(3).run(async |w| {
            let (absent, proposers) = (w.site(0)[0], w.site(1));
            w.crash(absent);
            is_relieved(w, absent).await;
            let _stays_absent = w.net().lose(Calls::named("Open").from(absent));
            w.restart(absent).await;
            let others = w.nodes_except(&[&proposers[..], &[absent]].concat());
            w.add_node_through(proposers[0], 3).await;
            all_catch_up(w, &w.nodes()).await;
            let untold = w.net().lose(others.into_iter().fold(Calls::named("PushRecords"), Calls::to));
            w.apply_layout(proposers[0]).await.unwrap_err();
            drop(untold);
            w.wait(5).await;
            w.apply_layout(proposers[0]).await.unwrap();
        })
    });
}

#[test]
fn with_four_sites_a_dead_one_is_replaced_although_another_has_had_a_new_disk() {
    needs_rule_without("absent_site_has_no_vote", "reborn_voter_breaks_a_tie", || {
        let mut setup = Setup { nodes_per_site: 1, ..prompt(4) };
        setup.tuning.replace_site_after = Duration::from_secs(5 * DELAY);
        setup.run(async |w| {
            let [dead, emptied, _] = w.replicas("k");
            w.crash(dead);
            is_relieved(w, dead).await;
            w.wipe(emptied);
            w.restart(emptied).await;
            w.until("it is replaced", async || retired(w) == [dead]).await;
        })
    });
}
