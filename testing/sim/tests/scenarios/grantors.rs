//! Cuts that go through a site, and changes of the nodes that give leases.

use cobble_cluster::Staged;
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, Shows, World, known_issue, needs_rule};
use futures::future::{join, join_all};

use crate::{
    most_sites::{keys, revoke_and_try},
    returning::{all_hold_leases, revoke, works},
};

fn with_nodes_per_site(nodes_per_site: usize) -> Setup {
    Setup { nodes_per_site, partitions: 32, ..Setup::default() }
}

/// The two nodes of a site: first the one that gives leases.
pub fn grantor_and_mate(w: &World, site: usize) -> [NodeId; 2] {
    let mut nodes = w.site(site);
    let layout = w.cluster(nodes[0]).layout().unwrap();
    nodes.sort_by_key(|&node| layout.voter(node).is_none());
    nodes.try_into().unwrap()
}

/// Waits for a cut to be noticed, and returns a key whose revocation is then acknowledged and no longer pushed to anybody.
async fn revoke_one<'a>(w: &World, through: NodeId, keys: &'a [String]) -> &'a str {
    w.wait(20).await;
    let revocations = join_all(keys.iter().map(|key| revoke(w, through, key))).await;
    w.wait(20).await;
    &keys[revocations.iter().position(Result::is_ok).unwrap()]
}

#[test]
fn one_side_of_a_cut_through_a_site_revokes_keys_and_neither_obeys_a_revoked_one() {
    let scenario = |nodes_per_site| {
        with_nodes_per_site(nodes_per_site).run(async |w| {
            let (near, far) = (w.site(0)[0], w.site(1)[0]);
            let stray = if nodes_per_site == 2 { grantor_and_mate(w, 2)[1] } else { w.site(2)[0] };
            let (keys, island) = (keys(w, near).await, [w.site(1), vec![stray]].concat());
            w.net().cut(&island, &w.nodes_except(&island));
            w.wait(20).await;
            revoke_and_try(w, &keys, far, near).await;
            assert!(revoke_and_try(w, &keys[..20], near, stray).await > 0);
            assert!(revoke_and_try(w, &keys[20..], near, far).await > 0);
            assert!(w.cluster(near).judges_by_gossip(), "the larger side pays no trip");
            w.net().heal();
            all_hold_leases(w).await;
        });
    };
    for rule in ["own_site_gives_leases_too", "each_grantor_speaks_for_itself"] {
        needs_rule(rule, || scenario(2));
    }
    scenario(3);
}

/// It has no leases, and reaches no quorum of the keys whose replica in its own site is its mate.
#[test]
fn a_node_that_reaches_one_other_site_obeys_good_keys_and_no_revoked_one() {
    needs_rule("lookup_is_forwarded", || {
        with_nodes_per_site(2).run(async |w| {
            let ([_, stray], keys) = (grantor_and_mate(w, 0), keys(w, w.site(1)[0]).await);
            w.net().cut(&[stray], &w.nodes_except(&[w.site(1), vec![stray]].concat()));
            w.wait(20).await;
            assert!(!w.cluster(stray).judges_by_gossip());
            for key in &keys {
                assert!(works(w, stray, key).await.unwrap());
                revoke(w, w.site(2)[0], key).await.unwrap();
                assert!(!works(w, stray, key).await.unwrap());
            }
        })
    });
}

/// The first site's grantor is cut off from its mate, and the other two sites from each other.
#[test]
fn no_node_obeys_a_revoked_key_where_two_partial_cuts_meet() {
    with_nodes_per_site(2).run(async |w| {
        let ([grantor, mate], keys) = (grantor_and_mate(w, 0), keys(w, w.site(1)[0]).await);
        w.net().cut(&[grantor], &[mate]);
        w.net().cut(&w.site(1), &w.site(2));
        w.wait(20).await;
        let mut revoked = 0;
        for (turn, key) in keys.chunks(1).enumerate() {
            revoked += revoke_and_try(w, key, w.site(1)[turn % 2], w.site(2)[turn / 2 % 2]).await;
        }
        assert!(revoked > 0);
    });
}

#[test]
fn nodes_that_have_missed_a_change_of_grantors_do_not_go_by_the_old_ones() {
    needs_rule("new_grantors_are_announced", || {
        with_nodes_per_site(2).run(async |w| {
            let (near, far, [leaving, _]) = (w.site(0)[0], w.site(1)[0], grantor_and_mate(w, 2));
            let (keys, island) = (keys(w, near).await, [w.site(1), vec![leaving]].concat());
            let _untold = w.net().lose(island.iter().copied().fold(Calls::named("Announce"), Calls::to));
            let _unfetched = w.net().lose(island.iter().copied().fold(Calls::named("FetchLayout"), Calls::from));
            w.remove(near, &[leaving]).await.unwrap();
            w.net().cut(&island, &w.nodes_except(&island));
            w.wait(20).await;
            assert_eq!([far, near].map(|node| w.cluster(node).layout().unwrap().version), [1, 2]);
            assert!(revoke_and_try(w, &keys, near, far).await > 0);
        })
    });
}

/// The side that has missed the revocations can pull nothing. So the layout that would make it a quorum is refused.
#[test]
fn new_grantors_do_not_take_over_without_the_changes_of_the_old_ones() {
    needs_rule("new_grantors_take_over_all_records", || {
        with_nodes_per_site(2).run(async |w| {
            let (near, far, [leaving, heir]) = (w.site(0)[0], w.site(1)[0], grantor_and_mate(w, 2));
            let (keys, island) = (keys(w, near).await, [w.site(1), vec![heir]].concat());
            let rest = w.nodes_except(&island);
            let pulls = island.iter().copied().fold(Calls::named("BranchSums"), Calls::from);
            let no_pulls = w.net().lose(rest.iter().copied().fold(pulls, Calls::to));
            w.net().cut(&island, &rest);
            let revoked = revoke_one(w, near, &keys).await;
            w.net().heal();
            w.wait(20).await;
            let _ = w.remove(near, &[leaving]).await;
            w.net().cut(&island, &rest);
            w.wait(20).await;
            assert!(!works(w, far, revoked).await.unwrap_or(false), "a revoked key works");
            drop(no_pulls);
            w.net().heal();
            w.wait(20).await;
            w.apply_layout(near).await.unwrap();
            assert!(w.layout().node(leaving).is_none() && w.layout().voter(heir).is_some());
        })
    });
}

/// It comes back on the other side of the cut, whose nodes take themselves to be caught up.
#[test]
fn a_grantor_that_has_lost_its_disk_gives_no_lease_without_what_it_had() {
    needs_rule("grantor_with_another_disk_waits", || {
        with_nodes_per_site(2).run(async |w| {
            let (near, far, [grantor, mate]) = (w.site(0)[0], w.site(1)[0], grantor_and_mate(w, 2));
            let (keys, mut island) = (keys(w, near).await, [w.site(1), vec![mate]].concat());
            w.net().cut(&island, &w.nodes_except(&island));
            let revoked = revoke_one(w, near, &keys).await;
            w.crash(grantor);
            w.wipe(grantor);
            island.push(grantor);
            w.net().cut(&[grantor], &w.site(0));
            w.net().join(&[grantor], &island);
            w.restart(grantor).await;
            w.wait(30).await;
            assert!(!works(w, far, revoked).await.unwrap_or(false), "a revoked key works");
            w.net().heal();
            all_hold_leases(w).await;
        })
    });
}

/// It is asked to confirm revocations that its disk cannot save, and restarts on the other side of the cut.
#[test]
fn nor_does_one_whose_disk_has_hung_or_had_no_room() {
    let scenario = |fault: fn(&World, NodeId), is_mended: bool| {
        with_nodes_per_site(3).run(async |w| {
            let (near, far, [grantor, _, stray]) = (w.site(0)[0], w.site(1)[0], w.site(2).try_into().unwrap());
            let (keys, mut island) = (keys(w, near).await, [w.site(1), vec![stray]].concat());
            w.net().cut(&island, &w.nodes_except(&island));
            fault(w, grantor);
            w.wait(20).await;
            let mut revocations = join_all(keys.iter().map(|key| revoke(w, near, key))).await;
            if is_mended {
                w.disk(grantor).mend();
                revocations = join_all(keys.iter().map(|key| revoke(w, near, key))).await;
                assert!(revocations.iter().any(Result::is_ok));
            }
            w.wait(20).await;
            w.crash(grantor);
            w.disk(grantor).mend();
            island.push(grantor);
            w.net().heal();
            w.net().cut(&island, &w.nodes_except(&island));
            w.restart(grantor).await;
            w.wait(30).await;
            for (key, _) in keys.iter().zip(revocations).filter(|(_, revocation)| revocation.is_ok()) {
                assert!(!works(w, far, key).await.unwrap_or(false), "a revoked key works");
            }
        })
    };
    for fault in [|w: &World, node| w.disk(node).hang(), |w: &World, node| w.disk(node).fill()] {
        needs_rule("grantor_confirms_what_it_saved", || scenario(fault, false));
        scenario(fault, true);
    }
}

#[test]
fn keys_are_revoked_with_a_site_away_beside_a_disk_that_hangs_or_is_slow() {
    for nodes_per_site in [3, 2] {
        with_nodes_per_site(nodes_per_site).run(async |w| {
            let (near, keys) = (w.site(0)[0], keys(w, w.site(0)[0]).await);
            w.isolate(&w.site(1));
            w.wait(90).await;
            w.disk(w.site(2)[0]).hang();
            w.wait(20).await;
            assert!(revoke_and_try(w, &keys, near, near).await > 0);
        })
    }
    with_nodes_per_site(1).run(async |w| {
        let (near, slow, keys) = (w.site(0)[0], w.site(2)[0], keys(w, w.site(0)[0]).await);
        w.isolate(&w.site(1));
        w.wait(20).await;
        let pushes = w.net().hold(Calls::named("PushRecords").to(slow));
        let stall = async {
            pushes.catches(1).await;
            w.disk(slow).hang();
            pushes.release();
            w.wait(3).await;
            w.disk(slow).mend();
        };
        assert_eq!(join(revoke_and_try(w, &keys[..1], near, near), stall).await.0, 1);
    })
}

/// Known issue 724.
#[test]
fn so_they_are_beside_a_disk_that_stays_slow() {
    known_issue(Shows::OnSomeDraws, "no key could be revoked", || {
        with_nodes_per_site(1).run(async |w| {
            let (near, keys) = (w.site(0)[0], keys(w, w.site(0)[0]).await);
            w.isolate(&w.site(1));
            w.wait(90).await;
            w.disk(w.site(2)[0]).slow_down(300);
            w.wait(20).await;
            assert!(revoke_and_try(w, &keys, near, near).await > 0, "no key could be revoked");
        })
    });
}

/// The heir has missed a revocation, and its disk hangs just as it is to take over.
#[test]
fn a_new_grantor_takes_over_only_what_it_has_saved() {
    needs_rule("new_grantors_save_all_records", || {
        with_nodes_per_site(2).run(async |w| {
            let (near, [leaving, heir]) = (w.site(0)[0], grantor_and_mate(w, 2));
            let keys = keys(w, near).await;
            let untold = ["PushRecords", "OutlastLeases"].map(|call| w.net().lose(Calls::named(call).to(heir)));
            let no_pulls = w.net().lose(Calls::named("BranchSums").from(heir));
            revoke(w, near, &keys[0]).await.unwrap();
            let _heir_is_needed = w.net().lose(w.site(1).into_iter().fold(Calls::named("TakeAllRecords"), Calls::to));
            let handover = w.net().hold(Calls::named("TakeAllRecords").to(heir));
            let hang = async {
                handover.catches(1).await;
                w.disk(heir).hang();
                drop((untold, no_pulls));
                handover.release();
            };
            let _ = join(w.remove(near, &[leaving]), hang).await;
            assert!(w.layout().voter(heir).is_none(), "it would forget the revocation in a restart");
            w.disk(heir).mend();
        })
    });
}

/// The proposer cannot read the third grantor's records, so it would have to count on the one that leaves.
#[test]
fn an_old_grantor_hands_over_only_once_it_has_saved_who_follows_it() {
    needs_rule("old_grantors_save_the_announcement", || {
        with_nodes_per_site(2).run(async |w| {
            let [[near, _], [third, _], [leaving, heir]] = [0, 1, 2].map(|site| grantor_and_mate(w, site));
            let _no_pulls = w.net().lose(Calls::named("BranchSums").from(near).to(third));
            w.disk(leaving).fill();
            let _ = w.remove(near, &[leaving]).await;
            assert!(w.layout().voter(heir).is_none(), "after a restart the old one would confirm changes alone");
            w.disk(leaving).mend();
        })
    });
}

#[test]
fn the_grantors_of_a_proposal_that_has_failed_are_not_needed_for_good() {
    needs_rule("voters_are_appointed_anew", || {
        with_nodes_per_site(2).run(async |w| {
            let (near, [leaving, heir]) = (w.site(0)[0], grantor_and_mate(w, 2));
            let keys = keys(w, near).await;
            let no_handover = w.net().lose(Calls::named("TakeAllRecords"));
            w.remove(near, &[leaving]).await.unwrap_err();
            drop(no_handover);
            w.stage(near, leaving, Staged::Restore).await.unwrap();
            w.wait(20 * 60).await;
            w.crash(heir);
            w.isolate(&w.site(1));
            w.wait(20).await;
            assert!(revoke_and_try(w, &keys, near, leaving).await > 0);
            assert_eq!(w.layout().version, 2);
        })
    });
}
