//! Changes of rights that reach a node late or never, although it hears the others.

use std::time::Duration;

use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, fake::Trap, needs_rule};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{
    grantors::grantor_and_mate,
    returning::{all_hold_leases, new_key, revoke, works},
};

/// Heartbeats and leases get through to these nodes, and no record does.
fn hold_records_for(w: &World, nodes: &[NodeId]) -> [Trap; 3] {
    let to = |name| nodes.iter().copied().fold(Calls::named(name), Calls::to);
    let pulls = nodes.iter().copied().fold(Calls::named("BranchSums"), Calls::from);
    [to("PushRecords"), to("OutlastLeases"), pulls].map(|calls| w.net().hold(calls))
}

fn slow_sites_obey_no_revoked_key(sites: usize, slow: &[usize]) {
    Setup { sites, ..Setup::default() }.run(async |w| {
        let (near, slow) = (w.site(0)[0], Vec::from_iter(slow.iter().map(|&site| w.site(site)[0])));
        let key = new_key(w, near).await;
        let held = hold_records_for(w, &slow);
        revoke(w, near, &key).await.unwrap();
        for &node in &slow {
            assert!(w.cluster(node).is_caught_up(), "it has noticed nothing");
            assert!(!works(w, node, &key).await.unwrap(), "a revoked key works");
        }
        drop(held);
        all_hold_leases(w).await;
    });
}

#[test]
fn a_node_to_which_a_revocation_is_slow_to_come_does_not_obey_the_key() {
    for rule in ["rights_need_a_lease", "lease_needs_the_grantors_changes"] {
        needs_rule(rule, || slow_sites_obey_no_revoked_key(3, &[2]));
    }
}

#[test]
fn nor_do_two_that_have_leases_of_each_other() {
    needs_rule("leases_of_most_sites", || slow_sites_obey_no_revoked_key(5, &[3, 4]));
}

/// Whoever gave the lease may have restarted since.
#[test]
fn nor_does_a_node_that_only_some_nodes_of_other_sites_reach() {
    needs_rule("change_outlasts_leases", || {
        for restarts in [false, true] {
            Setup { nodes_per_site: 2, ..Setup::default() }.run(async |w| {
                let (near, far, grantor) = (w.site(0)[0], grantor_and_mate(w, 2)[0], grantor_and_mate(w, 1)[0]);
                let key = new_key(w, near).await;
                w.net().cut(&[far], &w.nodes_except(&[far, grantor]));
                w.wait(40).await;
                w.until("it holds a lease", async || w.cluster(far).judges_by_gossip()).await;
                let _no_pulls = w.net().lose(Calls::named("BranchSums").from(far));
                if restarts {
                    w.crash(grantor);
                    w.restart(grantor).await;
                }
                revoke(w, near, &key).await.unwrap();
                assert!(!works(w, far, &key).await.unwrap_or(false), "a revoked key works");
            });
        }
    });
}

/// Such a node would refuse an imported key, since it takes its lack of an alias for proof.
#[test]
fn a_node_that_a_new_record_has_missed_gets_no_lease_without_it() {
    needs_rule("lease_lists_what_missed_its_holder", || {
        Setup::default().run(async |w| {
            let (near, slow) = (w.site(0)[0], w.site(2)[0]);
            all_hold_leases(w).await;
            w.wait(5).await;
            let held = hold_records_for(w, &[slow]);
            w.on(near, |cluster| async move { cluster.change_rights(b"new", |_| Some("x".into())).await?.1 })
                .await
                .unwrap();
            for _ in 0..50 {
                assert!(!w.cluster(slow).judges_by_gossip() || w.cluster(slow).gossip().get(b"new").is_some());
                sleep(Duration::from_millis(100)).await;
            }
            drop(held);
            all_hold_leases(w).await;
            assert!(w.cluster(slow).gossip().get(b"new").is_some());
        })
    });
}

#[test]
fn a_node_that_has_long_been_dead_costs_a_change_of_rights_no_wait() {
    Setup { nodes_per_site: 2, ..Setup::default() }.run(async |w| {
        let key = new_key(w, w.site(0)[0]).await;
        w.crash(w.site(2)[1]);
        w.wait(20).await;
        let began = Instant::now();
        revoke(w, w.site(0)[0], &key).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(3), "it took {:?}", began.elapsed());
    });
}

#[test]
fn nodes_keep_their_leases_while_rights_keep_changing_and_a_site_goes_away() {
    needs_rule("lease_lists_the_latest_changes", || {
        Setup { sites: 12, ..Setup::default() }.run(async |w| {
            let (leaving, steady) = (w.site(2), w.nodes_except(&w.site(2)));
            all_hold_leases(w).await;
            w.wait(5).await;
            let mut changes = Vec::new();
            for tenth in 0..200 {
                if tenth == 100 {
                    w.isolate(&leaving);
                }
                changes.push(w.on(w.dice().pick(&steady), move |cluster| async move {
                    cluster.change_rights(format!("right{tenth}").as_bytes(), |_| Some("x".into())).await?.1
                }));
                sleep(Duration::from_millis(100)).await;
                assert!(
                    steady.iter().all(|&node| w.cluster(node).judges_by_gossip()),
                    "after {tenth} tenths of a second"
                );
            }
            let calls = |wanted| w.net().traffic(|from, to, name| from != to && name == wanted).messages;
            let (pulls, leases) = (calls("BranchSums"), calls("AskLease"));
            assert!(pulls * 5 < leases * 2, "{pulls} pulls for {leases} leases");
            assert!(join_all(changes).await.iter().all(Result::is_ok));
        })
    });
}

/// Cuts the last site off for a while, and returns as soon as its nodes judge by gossip again.
async fn cut_off_and_return(w: &World, meanwhile: impl AsyncFnOnce()) -> Vec<NodeId> {
    let away = w.site(w.setup().sites - 1);
    w.isolate(&away);
    w.wait(30).await;
    meanwhile().await;
    w.net().heal();
    while !away.iter().all(|&node| w.cluster(node).judges_by_gossip()) {
        sleep(Duration::from_millis(10)).await;
    }
    away
}

fn bring_sites_near(w: &World) {
    for (a, b) in (0..w.setup().sites).flat_map(|a| (0..a).map(move |b| (a, b))) {
        w.net().set_round_trip(&w.site_name(a), &w.site_name(b), Duration::from_millis(60));
    }
}

#[test]
fn a_site_that_returns_soon_judges_rights_without_a_trip_and_knows_what_it_missed() {
    needs_rule("returned_node_takes_leases_at_once", || {
        for sites in [3, 12] {
            Setup { sites, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
                bring_sites_near(w);
                let (key, mut healed) = (new_key(w, w.site(0)[0]).await, Instant::now());
                let meanwhile = async || {
                    revoke(w, w.site(0)[0], &key).await.unwrap();
                    healed = Instant::now();
                };
                let returned = cut_off_and_return(w, meanwhile).await;
                assert!(healed.elapsed() < Duration::from_secs(2), "it took {:?}", healed.elapsed());
                for node in returned {
                    assert!(!works(w, node, &key).await.unwrap(), "a revoked key works");
                }
            });
        }
    });
}

#[test]
fn it_obeys_no_key_that_is_revoked_before_it_has_caught_up() {
    needs_rule("lease_needs_the_grantors_changes", || {
        Setup { sites: 5, ..Setup::default() }.run(async |w| {
            bring_sites_near(w);
            let key = new_key(w, w.site(0)[0]).await;
            let _never_caught_up = w.net().lose(Calls::named("AskCaughtUp"));
            let returned = cut_off_and_return(w, async || {}).await;
            let _held = hold_records_for(w, &returned);
            revoke(w, w.site(0)[0], &key).await.unwrap();
            assert!(!w.cluster(returned[0]).is_caught_up());
            assert!(!works(w, returned[0], &key).await.unwrap(), "a revoked key works");
        })
    });
}
