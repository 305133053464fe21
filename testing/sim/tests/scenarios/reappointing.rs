//! One failure after another, where sites have too few nodes for three voters.

use cobble_cluster::Staged;
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, fake::Disk, needs_rule};
use futures::future::join_all;

use crate::{
    grantors::grantor_and_mate,
    most_sites::{keys, revoke_and_try},
    returning::{all_hold_leases, revoke, works},
};

/// In seconds: time enough to appoint other voters, and too little for stand-ins.
const A_WHILE: u64 = 90;

fn sites_of_two(sites: usize) -> Setup {
    Setup { sites, nodes_per_site: 2, partitions: 32, ..Setup::default() }
}

/// Each node that is left accepts every key, and can revoke those whose registers have a quorum.
async fn assert_served_without(w: &World, lost: &[NodeId], keys: &[String]) {
    w.wait(20).await;
    let left = w.nodes_except(lost);
    for &node in &left {
        for key in keys {
            assert!(works(w, node, key).await.unwrap());
        }
    }
    assert!(revoke_and_try(w, keys, left[0], left[left.len() - 1]).await > 0);
}

fn lose_a_site_and_then_a_node(sites: usize, site: usize, node: usize) {
    sites_of_two(sites).run(async |w| {
        let (dead, away, keys) = (grantor_and_mate(w, site)[node], w.site(1), keys(w, w.site(2)[0]).await);
        w.isolate(&away);
        w.wait(A_WHILE).await;
        w.crash(dead);
        assert_served_without(w, &[&away[..], &[dead]].concat(), &keys).await;
    })
}

#[test]
fn any_node_can_die_while_a_site_is_away() {
    needs_rule("voters_pair_up_while_a_site_is_away", || lose_a_site_and_then_a_node(3, 0, 0));
    for (sites, site, node) in [(3, 0, 1), (3, 2, 0), (3, 2, 1), (4, 0, 0)] {
        lose_a_site_and_then_a_node(sites, site, node);
    }
}

#[test]
fn a_site_or_a_second_voter_can_fail_before_a_dead_voter_has_stand_ins() {
    needs_rule("votes_go_to_nodes_that_answer", || {
        for more in [2, 1] {
            sites_of_two(3).run(async |w| {
                let lost = [&grantor_and_mate(w, 0)[..1], &grantor_and_mate(w, 1)[..more]].concat();
                let keys = keys(w, w.site(2)[0]).await;
                w.crash(lost[0]);
                w.wait(A_WHILE).await;
                lost[1..].iter().for_each(|&node| w.crash(node));
                assert_served_without(w, &lost, &keys).await;
            })
        }
    });
}

#[test]
fn so_they_can_before_a_voter_whose_disk_hangs_has_any() {
    for (fault, more) in [(Disk::hang as fn(&Disk), 2), (Disk::stall_syncs, 1), (Disk::fill, 2)] {
        needs_rule("failing_store_costs_the_vote", || {
            sites_of_two(3).run(async |w| {
                let ([hung, mate], near) = (grantor_and_mate(w, 0), w.site(2)[0]);
                let (dead, keys) = (grantor_and_mate(w, 1)[..more].to_vec(), keys(w, near).await);
                fault(&w.disk(hung));
                // A disk is found to be full only once it has something to save.
                let _ = revoke(w, near, &keys[0]).await;
                w.wait(A_WHILE).await;
                assert!(works(w, hung, &keys[1]).await.unwrap());
                dead.iter().for_each(|&node| w.crash(node));
                w.wait(A_WHILE).await;
                assert!(revoke_and_try(w, &keys[1..20], near, mate).await > 0);
                assert!(revoke_and_try(w, &keys[20..], near, hung).await > 0);
                assert!(w.cluster(near).layout().unwrap().voter(hung).is_none(), "it was appointed again");
                w.disk(hung).mend();
            })
        });
    }
}

/// It restarts with a layout in which it still votes, and reaches only one other voter of that layout.
#[test]
fn a_voter_that_could_not_save_the_loss_of_its_vote_obeys_no_revoked_key() {
    sites_of_two(3).run(async |w| {
        let [[hung, mate], [far, _], [near, _]] = [0, 1, 2].map(|site| grantor_and_mate(w, site));
        let (keys, island) = (keys(w, near).await, [&w.site(1)[..], &[hung]].concat());
        w.disk(hung).hang();
        w.wait(A_WHILE).await;
        assert!(w.layout().voter(mate).is_some() && w.cluster(hung).layout().unwrap().voter(hung).is_some());
        w.crash(hung);
        w.disk(hung).mend();
        w.net().cut(&island, &w.nodes_except(&island));
        w.restart(hung).await;
        w.wait(30).await;
        assert!(revoke_and_try(w, &keys[..20], near, hung).await > 0);
        assert!(revoke_and_try(w, &keys[20..], near, far).await > 0);
    })
}

#[test]
fn the_site_that_was_away_takes_the_place_of_another_at_once_and_obeys_no_revoked_key_beside_half_of_one() {
    sites_of_two(3).run(async |w| {
        let (away, near, [voter, _]) = (w.site(1), w.site(2)[0], grantor_and_mate(w, 0));
        let keys = keys(w, near).await;
        w.isolate(&away);
        w.wait(A_WHILE).await;
        // These were a quorum before.
        let island = [&away[..], &[voter]].concat();
        w.net().heal();
        w.net().cut(&island, &w.nodes_except(&island));
        w.wait(20).await;
        assert!(revoke_and_try(w, &keys[..20], near, away[0]).await > 0);
        w.net().heal();
        w.isolate(&w.site(0));
        assert_served_without(w, &w.site(0), &keys[20..]).await;
        w.net().heal();
        all_hold_leases(w).await;
    })
}

#[test]
fn the_three_nodes_that_are_left_go_on_after_a_cut_between_them() {
    needs_rule("cut_does_not_stop_a_grantor", || {
        sites_of_two(3).run(async |w| {
            let (dead, away, keys) = (grantor_and_mate(w, 0)[0], w.site(1), keys(w, w.site(2)[0]).await);
            away.iter().for_each(|&node| w.crash(node));
            w.wait(A_WHILE).await;
            w.crash(dead);
            w.isolate(&w.site(2));
            w.wait(20).await;
            w.net().heal();
            assert_served_without(w, &[&away[..], &[dead]].concat(), &keys).await;
            w.wait(20 * 60).await;
            assert!(w.cluster(w.site(2)[0]).is_caught_up(), "once the dead node has stand-ins, rights can be given");
        })
    });
}

#[test]
fn so_they_do_after_one_of_them_was_paused_or_has_restarted_and_it_obeys_no_revoked_key() {
    for restarts in [false, true] {
        needs_rule("lease_makes_up_for_catching_up", || {
            sites_of_two(3).run(async |w| {
                let ([dead, last], away, near) = (grantor_and_mate(w, 0), w.site(1), w.site(2)[0]);
                let keys = keys(w, near).await;
                away.iter().for_each(|&node| w.crash(node));
                w.wait(A_WHILE).await;
                w.crash(dead);
                w.wait(20).await;
                let revocations = join_all(keys[..20].iter().map(|key| revoke(w, near, key))).await;
                if restarts {
                    w.crash(last)
                } else {
                    w.pause(last)
                }
                w.wait(8).await;
                if restarts {
                    w.restart(last).await
                } else {
                    w.resume(last)
                }
                w.wait(15).await;
                assert_served_without(w, &[&away[..], &[dead]].concat(), &keys[20..]).await;
                assert!(!works(w, last, &keys[revocations.iter().position(Result::is_ok).unwrap()]).await.unwrap());
            })
        });
    }
}

#[test]
fn an_absence_costs_one_version_and_none_where_sites_have_three_voters_or_one_node() {
    for (nodes_per_site, versions) in [(1, 1), (2, 2), (3, 1)] {
        Setup { nodes_per_site, ..sites_of_two(3) }.run(async |w| {
            for _ in 0..2 {
                w.isolate(&w.site(1));
                w.wait(2 * A_WHILE).await;
                w.net().heal();
                w.wait(A_WHILE).await;
            }
            assert_eq!(w.layout().version, versions);
        })
    }
}

#[test]
fn any_site_can_go_away_once_others_stand_in_for_a_fourth_and_again_once_that_is_back() {
    needs_rule("absent_site_has_no_vote", || {
        for (dead, away) in [(0, 1), (1, 0)] {
            Setup { nodes_per_site: 1, ..sites_of_two(4) }.run(async |w| {
                let [dead, away, near] = [dead, away, 2].map(|site| w.site(site)[0]);
                let keys = keys(w, near).await;
                w.crash(dead);
                w.wait(20 * 60).await;
                w.isolate(&[away]);
                w.wait(20).await;
                assert_eq!(revoke_and_try(w, &keys[..20], near, near).await, 20);

                // These two were a quorum, by the layout that one of them has.
                w.net().heal();
                w.isolate(&[dead, away]);
                w.restart(dead).await;
                w.wait(40).await;
                for node in [dead, away] {
                    assert!(!works(w, node, &keys[0]).await.unwrap_or(false), "a revoked key works");
                }
                w.net().heal();
                w.wait(10 * 60).await;
                w.until("it has its vote back", async || w.layout().voter(dead).is_some()).await;
                w.isolate(&[near]);
                assert_served_without(w, &[near], &keys[20..]).await;
            })
        }
    });
}

/// Two of four sites are a quorum of grantors, and yet can decide no layout.
#[test]
fn voters_are_not_announced_while_too_few_answer_to_appoint_them() {
    needs_rule("hopeless_proposal_is_not_announced", || {
        sites_of_two(4).run(async |w| {
            let (near, [dead, _]) = (w.site(0)[0], grantor_and_mate(w, 2));
            all_hold_leases(w).await;
            w.crash(dead);
            w.isolate(&w.site(3));
            w.wait(20).await;
            w.remove(near, &[dead]).await.unwrap_err();
            assert_eq!(w.cluster(near).proposed_grantors(&w.layout()), []);
        })
    });
}

fn lose_the_voter_of_a_failed_proposal_and_then_a_site(after: u64) {
    sites_of_two(3).run(async |w| {
        let (near, [leaving, heir]) = (w.site(0)[0], grantor_and_mate(w, 2));
        let keys = keys(w, near).await;
        let no_handover = w.net().lose(Calls::named("TakeAllRecords"));
        w.remove(near, &[leaving]).await.unwrap_err();
        drop(no_handover);
        w.stage(near, leaving, Staged::Restore).await.unwrap();
        w.crash(heir);
        w.wait(after).await;
        w.isolate(&w.site(1));
        w.wait(A_WHILE - after).await;
        assert_served_without(w, &[w.site(1), vec![heir]].concat(), &keys).await;
    })
}

#[test]
fn a_failed_proposal_is_ended_soon_after_one_of_its_voters_has_fallen_silent() {
    for after in [0, A_WHILE] {
        needs_rule("votes_go_to_nodes_that_answer", || lose_the_voter_of_a_failed_proposal_and_then_a_site(after));
    }
}

#[test]
fn so_is_one_whose_proposer_died_when_it_had_announced_only_its_sites() {
    needs_rule("announcement_of_sites_is_ended", || {
        Setup::default().run(async |w| {
            let (operator, near, newcomer) = (w.site(0)[0], w.site(1)[0], w.add_node(3).await);
            let keys = keys(w, near).await;
            w.wait(20).await;
            let announcing = w.apply_layout(operator);
            while w.cluster(near).counted_sites(&w.layout()).len() == 1 {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            w.crash(operator);
            drop(announcing);
            w.crash(newcomer);
            w.restart(operator).await;
            w.wait(6 * 60).await;
            w.isolate(&w.site(0));
            assert_served_without(w, &[w.site(0), vec![newcomer]].concat(), &keys).await;
        })
    });
}
