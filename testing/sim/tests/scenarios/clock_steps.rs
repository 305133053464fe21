//! Telling a step of the wall clock, which must cost nothing, from a sleep, in which rights may have changed.

use std::time::Duration;

use cobble_sim::{Setup, needs_rule};
use tokio::time::{Instant, sleep};

use crate::returning::{all_hold_leases, new_key, works};

#[test]
fn a_step_of_one_sites_clock_costs_no_request_a_trip_for_its_key() {
    for sites in [3, 12] {
        needs_rule("clock_step_is_no_sleep", || {
            Setup { sites, ..Setup::default() }.run(async |w| {
                let key = new_key(w, w.nodes()[0]).await;
                for error in [240, -310, 2] {
                    w.site(0).into_iter().for_each(|node| w.clock(node).set_error(error));
                    for _ in 0..60 {
                        let began = Instant::now();
                        assert!(works(w, w.site(0)[0], &key).await.unwrap());
                        assert_eq!(began.elapsed(), Duration::ZERO, "with a clock that is off by {error} s");
                        assert!(w.nodes().into_iter().all(|node| w.cluster(node).judges_by_gossip()));
                        sleep(Duration::from_millis(100)).await;
                    }
                }
            });
        });
    }
}

#[test]
fn a_machine_that_wakes_from_a_suspension_catches_up_before_it_trusts_its_gossip() {
    needs_rule("suspension_is_absence", || {
        Setup::default().run(async |w| {
            let node = w.nodes()[0];
            all_hold_leases(w).await;
            w.clock(node).add_suspension(Duration::from_secs(4));
            assert!(!w.cluster(node).is_caught_up() && !w.cluster(node).judges_by_gossip());
            all_hold_leases(w).await;
        });
    });
}

/// To a virtual machine that was frozen with all its clocks, it is the others' that have jumped.
#[test]
fn a_machine_that_finds_all_other_clocks_ahead_takes_itself_to_have_been_away() {
    Setup::default().run(async |w| {
        all_hold_leases(w).await;
        let (node, began) = (w.site(0)[0], Instant::now());
        w.nodes_except(&[node]).into_iter().for_each(|other| w.clock(other).set_error(600));
        w.until("it has noticed", async || w.cluster(node).was_away_since(began)).await;
        all_hold_leases(w).await;
    });
}

#[test]
fn nodes_stay_caught_up_on_lossy_lines_although_the_clocks_of_each_site_disagree() {
    let scenario = |seconds_apart: i64| {
        Setup { sites: 5, nodes_per_site: 3, ..Setup::default() }.run(async |w| {
            (0..).zip(w.nodes()).for_each(|(turn, node)| w.clock(node).set_error(turn * 7 % 15 * seconds_apart));
            w.net().set_packet_loss(0.3);
            w.wait(30).await;
            let mut behind = 0;
            for _ in 0..100 {
                behind += w.nodes().into_iter().filter(|&node| !w.cluster(node).is_caught_up()).count();
                w.wait(1).await;
            }
            assert!(behind < 75, "nodes keep taking themselves to have slept: in {behind} of 1,500 looks");
        })
    };
    scenario(0);
    needs_rule("another_nodes_clock_is_no_sleep", || scenario(10));
}
