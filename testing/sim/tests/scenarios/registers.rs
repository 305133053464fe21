//! Compare-and-set, and the gossip map that spreads its results.

use bytes::Bytes;
use cobble_model::NodeId;
use cobble_sim::{Calls, Failure, Setup, World, needs_rule};
use futures::future::join_all;

use crate::staging::without;

const NAME: &[u8] = b"name";

/// Takes the name if it is free, and says who has it.
fn claim(w: &World, node: NodeId) -> impl Future<Output = Result<Option<Bytes>, Failure>> + use<> {
    let mine = Bytes::from(format!("{node:?}"));
    w.on(node, |cluster| async move { cluster.change(NAME, |owner| owner.is_none().then(|| mine.clone())).await })
}

async fn lookup(w: &World, node: NodeId) -> Option<Bytes> {
    w.on(node, |cluster| async move { cluster.lookup(NAME).await }).await.unwrap()
}

#[test]
fn of_ten_gateways_that_claim_a_name_at_once_all_learn_the_same_winner() {
    Setup { sites: 5, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
        let claims = join_all(w.nodes().into_iter().map(|node| claim(w, node))).await;
        let winner = lookup(w, w.nodes()[0]).await;
        assert!(winner.is_some());
        claims.into_iter().for_each(|claim| assert_eq!(claim.unwrap(), winner));
    });
}

#[test]
fn six_gateways_that_change_one_register_without_a_pause_all_get_their_turns() {
    needs_rule("oldest_ticket_goes_first", || {
        for seed in 0..4 {
            Setup { seed, sites: 6, partitions: 1, ..Setup::default() }.run(async |w| {
                let keep_changing = async |node| {
                    let began = tokio::time::Instant::now();
                    while began.elapsed().as_secs() < 120 {
                        let change =
                            w.on(node, |cluster| async move { cluster.change(NAME, |_| Some("x".into())).await });
                        change.await.unwrap();
                    }
                };
                join_all(w.nodes().into_iter().map(keep_changing)).await;
            });
        }
    });
}

#[test]
fn a_claim_that_was_overtaken_between_its_two_trips_loses() {
    needs_rule("promises_are_kept", || {
        Setup::default().run(async |w| {
            let [slow, quick] = [w.nodes()[0], w.nodes()[1]];
            let _repair = w.stop_repair();
            let second_trip = w.net().hold(Calls::named("Accept").from(slow));
            let slow_claim = claim(w, slow);
            second_trip.catches(2).await;

            let winner = without(w, slow, async || claim(w, quick).await).await.unwrap();
            second_trip.release();
            assert_eq!(slow_claim.await.unwrap(), winner);
        })
    });
}

#[test]
fn a_half_made_change_that_one_lookup_saw_is_seen_by_all_later_ones() {
    needs_rule("lookup_finishes_changes", || {
        Setup::default().run(async |w| {
            let [a, b] = [w.nodes()[0], w.nodes()[1]];
            let _repair = w.stop_repair();
            let second_trip = w.net().lose(Calls::named("Accept"));
            claim(w, a).await.unwrap_err();
            second_trip.release();

            let seen = lookup(w, a).await;
            assert!(seen.is_some());
            assert_eq!(without(w, a, async || lookup(w, b).await).await, seen);
        })
    });
}

#[test]
fn every_node_has_an_agreed_value_at_once_and_a_cut_off_one_soon_after_it_returns() {
    Setup { sites: 4, nodes_per_site: 3, ..Setup::default() }.run(async |w| {
        // A node that has just started answers nothing until it has asked the other sites who is expelled.
        w.wait(5).await;
        let away = w.site(3);
        w.isolate(&away);
        let value = claim(w, w.site(0)[0]).await.unwrap();
        w.nodes_except(&away).into_iter().for_each(|node| assert_eq!(w.cluster(node).gossip().get(NAME), value));

        w.wait(600).await;
        w.heal().await;
        w.wait(5).await;
        away.into_iter().for_each(|node| assert_eq!(w.cluster(node).gossip().get(NAME), value));
    });
}
