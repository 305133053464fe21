//! Wrong clocks may cost time. They must not get a write refused, or keep what is deleted from being forgotten.

use std::time::Duration;

use cobble_cluster::{Edited, Tuning};
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, fake::Trap, needs_rule};

use crate::staging::{SEVERAL_COLLECTIONS, YEAR, collecting, outsider, place, set_clocks, until_purged};

/// All clocks are a year ahead for a while, and one replica's marks miss that. The others' are left in the future.
async fn jump_ahead_without(w: &World, replica: NodeId) -> Trap {
    let unaware = w.net().lose(Calls::named("Enquire").from(replica));
    w.wait(SEVERAL_COLLECTIONS).await;
    set_clocks(w, &w.nodes(), YEAR).await;
    w.wait(SEVERAL_COLLECTIONS).await;
    set_clocks(w, &w.nodes(), 0).await;
    unaware
}

#[test]
fn an_offer_that_one_replica_has_taken_meets_no_fence_at_the_others() {
    needs_rule("fence_waits_for_all_announcements", || {
        Setup { offers: true, ..collecting() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            let _unaware = jump_ahead_without(w, a).await;
            let _unoffered = w.net().lose(Calls::named("Offer").to(c));
            let value = w.put(a, "k").await.unwrap();
            assert_eq!(w.get(b, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn tombstones_that_are_stamped_in_the_future_are_purged_all_the_same() {
    needs_rule("marks_go_on_ahead_of_the_clock", || {
        collecting().run(async |w| {
            let [a, ..] = w.replicas("k");
            drop(jump_ahead_without(w, a).await);
            w.delete(a, "k").await.unwrap();
            until_purged(w, "k").await;
        })
    });
}

#[test]
fn the_time_catches_up_with_marks_that_are_ahead_of_it() {
    collecting().run(async |w| {
        let [a, ..] = w.replicas("k");
        w.wait(SEVERAL_COLLECTIONS).await;
        set_clocks(w, &w.nodes(), -100).await;
        let is_stamped_ahead = async || {
            w.put(a, "k").await.unwrap();
            w.wait(1).await;
            w.held(a, "k").await.unwrap().stamp.time > w.cluster(a).now()
        };
        assert!(is_stamped_ahead().await);
        w.wait(300).await;
        assert!(!is_stamped_ahead().await);
    });
}

#[test]
fn an_edit_is_not_outbid_for_ever_by_marks_that_are_ahead_of_the_clock() {
    needs_rule("bid_runs_ahead_of_the_marks", || {
        let tuning = Tuning { collection_delay: Duration::from_millis(100), ..Tuning::default() };
        Setup { tuning, ..collecting() }.run(async |w| {
            let ([a, b, c], gateway, key) = (w.replicas("k"), outsider(w, "k"), w.key("k"));
            // Several rounds of marks fit between two bids.
            place(w, a, b, gateway);
            place(w, b, c, gateway);
            place(w, c, a, gateway);
            w.put(a, "k").await.unwrap();
            let held = w.held(a, "k").await.unwrap();
            set_clocks(w, &w.nodes(), -YEAR).await;

            let edit = w.on(gateway, |cluster| async move { cluster.edit(&key, held.stamp, held.content).await });
            assert_eq!(edit.await.unwrap(), Edited::Made);
        })
    });
}

#[test]
fn an_offer_below_all_fences_is_given_up_although_one_refusal_comes_late() {
    needs_rule("fenced_offer_awaits_every_refusal", || {
        Setup { offers: true, ..collecting() }.run(async |w| {
            let gateway = outsider(w, "k");
            set_clocks(w, &w.nodes(), YEAR).await;
            w.wait(SEVERAL_COLLECTIONS).await;
            set_clocks(w, &w.nodes(), 0).await;

            let late = w.net().hold(Calls::named("Offer").replies().first(1));
            let put = w.put(gateway, "k");
            w.wait(2).await;
            late.release();
            put.await.unwrap();
        })
    });
}
