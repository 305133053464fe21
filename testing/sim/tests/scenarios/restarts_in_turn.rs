//! Nodes that restart by themselves into a release that has been installed on their machines.

use std::time::Duration;

use cobble_cluster::Tuning;
use cobble_model::{Format, NodeId};
use cobble_sim::{Setup, Upgrades, World, needs_rule};

const NEXT: (Format, Format) = (Format::NEWEST, Format(Format::NEWEST.0 + 1));
/// In seconds: many turns, and less than it takes for stand-ins to come.
const LONG: u64 = 120;

fn cluster(sites: usize, nodes_per_site: usize) -> Setup {
    let tuning = Tuning { well_after: Duration::from_secs(10), ..Tuning::default() };
    Setup { sites, nodes_per_site, tuning, ..Setup::default() }
}

async fn run_for(w: &World, upgrades: &Upgrades, seconds: u64) {
    let end = w.elapsed() + Duration::from_secs(seconds);
    upgrades.run_until(|| w.elapsed() >= end).await;
}

async fn finish(w: &World, upgrades: &Upgrades) {
    let end = w.elapsed() + Duration::from_secs(5 * LONG);
    upgrades.run_until(|| upgrades.is_done() || w.elapsed() >= end).await;
    assert!(upgrades.is_done(), "only {:?} have restarted", upgrades.restarted());
}

async fn first_to_restart(upgrades: &Upgrades) -> NodeId {
    upgrades.run_until(|| !upgrades.restarted().is_empty()).await;
    upgrades.restarted()[0]
}

#[test]
fn every_node_restarts_once_and_only_after_the_last_has_been_well() {
    for rule in ["one_node_restarts_at_a_time", "turn_lasts_until_the_node_is_well"] {
        needs_rule(rule, || {
            cluster(3, 2).run(async |w| {
                let upgrades = Upgrades::install(w, NEXT);
                finish(w, &upgrades).await;
                let mut restarted = upgrades.restarted();
                restarted.sort();
                assert_eq!(restarted, w.nodes());
            })
        });
    }
}

#[test]
fn nodes_that_an_absent_site_makes_indispensable_wait_for_it() {
    needs_rule("indispensable_node_does_not_restart", || {
        cluster(3, 1).run(async |w| {
            let (upgrades, away) = (Upgrades::install(w, NEXT), w.site(2));
            w.isolate(&away);
            w.wait(20).await;
            run_for(w, &upgrades, LONG).await;
            assert_eq!(upgrades.restarted(), []);
            w.net().join(&away, &w.nodes_except(&away));
            finish(w, &upgrades).await;
        })
    });
}

#[test]
fn a_node_that_does_not_come_back_stops_the_others_until_an_operator_says_otherwise() {
    let tuning = Tuning { stand_in_after: Duration::from_secs(10), ..cluster(3, 2).tuning };
    Setup { tuning, ..cluster(3, 2) }.run(async |w| {
        let upgrades = Upgrades::install(w, NEXT);
        let first = first_to_restart(&upgrades).await;
        w.crash(first);
        run_for(w, &upgrades, LONG).await;
        assert_eq!(upgrades.restarted(), [first]);
        let resumed = w.on(w.nodes_except(&[first])[0], |cluster| async move { cluster.resume_restarts().await });
        assert_eq!(resumed.await.unwrap(), Some(first));
        run_for(w, &upgrades, LONG).await;
        assert!(upgrades.restarted().len() > 1);
        w.restart(first).await;
        finish(w, &upgrades).await;
    });
}

#[test]
fn a_node_that_is_put_back_to_the_old_release_stops_the_others() {
    needs_rule("node_that_went_back_keeps_its_turn", || {
        cluster(3, 1).run(async |w| {
            let upgrades = Upgrades::install(w, NEXT);
            let first = first_to_restart(&upgrades).await;
            upgrades.put_back(first);
            w.restart(first).await;
            run_for(w, &upgrades, LONG).await;
            assert_eq!(upgrades.restarted(), [first]);
        })
    });
}

#[test]
fn no_node_restarts_into_a_release_that_cannot_read_the_format() {
    needs_rule("upgrade_skips_no_release", || {
        cluster(3, 1).run(async |w| {
            let upgrades = Upgrades::install(w, (NEXT.1, NEXT.1));
            run_for(w, &upgrades, LONG).await;
            assert_eq!(upgrades.restarted(), []);
        })
    });
}
