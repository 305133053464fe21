//! Writes in one trip while their partition moves.

use cobble_cluster::Staged;
use cobble_model::probe;
use cobble_sim::{Calls, Setup, needs_rule};

use crate::{
    offers::{missing_everything, offer_below_a_rival, read_and_delete_behind_the_writer, with_an_outsider},
    staging::{missing_writes, place},
};

#[test]
fn an_offer_from_just_before_a_move_is_withdrawn_with_a_replica_down() {
    needs_rule("move_outlasts_offers", || {
        Setup { offers: true, partitions: 1, ..Setup::default() }.run(async |w| {
            let [gateway, leaver, dead] = [0, 1, 2].map(|site| w.site(site)[0]);
            w.add_node(1).await;
            w.stage(gateway, leaver, Staged::Remove).await.unwrap();
            w.wait(10).await;
            let repair = w.stop_repair();
            let (put, late) = offer_below_a_rival(w, gateway, leaver).await;
            let withdrawal = w.net().hold(Calls::named("Withdraw"));
            late.release();
            withdrawal.catches(1).await;

            w.apply_layout(gateway).await.unwrap();
            repair.release();
            w.wait(3).await;
            w.crash(dead);
            withdrawal.release();
            put.await.unwrap();
        })
    });
}

/// The newcomer takes the offer as if it were new, and so cannot know that the replica it replaces has vouched for it.
#[test]
fn an_offer_that_was_read_and_deleted_before_a_move_does_not_come_back_after_it() {
    needs_rule("early_offer_has_no_past", || {
        with_an_outsider(async |w, [a, b, c], gateway| {
            let newcomer = w.add_node((0..4).find(|&site| w.site(site) == [a]).unwrap()).await;
            w.wait(10).await;
            let put = w.put(gateway, "k");
            let (stalled, _unheard) = read_and_delete_behind_the_writer(w, [a, b, c]).await;

            let joining = w.net().hold(Calls::named("Open").from(newcomer));
            w.remove(b, &[a]).await.unwrap();
            joining.catches(1).await;
            let _deaf = missing_everything(w, b);
            let withdrawing = w.net().hold(Calls::named("Withdraw"));
            drop(stalled);
            withdrawing.catches(2).await;
            assert!(w.held(newcomer, "k").await.is_some_and(|entry| entry.content.is_some()));
            joining.release();
            w.entries_have_moved().await;
            w.wait(1).await;
            withdrawing.release();
            let _either = put.await;
            assert_eq!(w.get(c, "k").await.unwrap(), None);
        })
    });
}

/// What ails the old replica that is neither the reader nor the leaver.
#[derive(Clone, Copy, PartialEq)]
enum Third {
    IsDown,
    /// From the withdrawal on, so that nobody can suspect it when the offer is made.
    FallsSilent,
    /// It answers the withdrawal after the others, about an offer that was this many seconds old when it was copied.
    IsLate(u64),
}

/// In a move that never ends, the newcomer begins a write. A reader copies its offer from the newcomer to the other
/// replicas but the leaver, and a rival overwrites it before any of them is offered it.
fn overwritten_after_spreading_from_a_newcomer(trouble: Third) {
    Setup { offers: true, partitions: 1, ..Setup::default() }.run(async |w| {
        let [reader, leaver, third] = [0, 1, 2].map(|site| w.site(site)[0]);
        let newcomer = w.add_node(1).await;
        let _unfinished = w.stop_repair();
        w.remove(reader, &[leaver]).await.unwrap();
        place(w, reader, newcomer, third);
        let mut withdrawal = Some(w.net().hold(Calls::named("Withdraw").to(third)));
        if trouble == Third::IsDown {
            w.crash(third);
        }
        w.wait(15).await;

        let late = w.net().hold(Calls::named("Offer").from(newcomer));
        let put = w.put(newcomer, "k");
        if let Third::IsLate(age @ 1..) = trouble {
            w.wait(age).await;
        }
        let missing = missing_writes(w, &[leaver]);
        drop(w.get(reader, "k"));
        w.wait(1).await;
        drop(missing);
        w.delete(reader, "k").await.unwrap();
        late.release();
        w.wait(1).await;
        withdrawal.take_if(|_| matches!(trouble, Third::IsLate(_)));
        put.await.unwrap();
    })
}

#[test]
fn a_withdrawal_that_hears_of_two_holders_one_after_the_other_ends_the_write() {
    // As at replicas to whose clocks the offer looks old.
    let _no_copy_is_fresh = probe::without("copy_of_an_offer_is_pending");
    needs_rule("first_holder_is_remembered", || overwritten_after_spreading_from_a_newcomer(Third::IsLate(6)));
}

#[test]
fn a_withdrawal_of_fresh_copies_ends_the_write_although_one_holder_is_late() {
    overwritten_after_spreading_from_a_newcomer(Third::IsLate(0));
}

#[test]
fn so_does_one_of_copies_that_were_made_six_seconds_late() {
    overwritten_after_spreading_from_a_newcomer(Third::IsLate(6));
}

#[test]
fn a_write_in_a_move_does_not_come_to_need_a_replica_that_is_down() {
    needs_rule("copy_of_an_offer_is_pending", || overwritten_after_spreading_from_a_newcomer(Third::IsDown));
}

#[test]
fn a_write_in_a_move_does_not_come_to_need_a_replica_that_falls_silent() {
    needs_rule("copy_of_an_offer_is_pending", || overwritten_after_spreading_from_a_newcomer(Third::FallsSilent));
}

#[test]
fn a_write_in_a_move_takes_one_trip_with_a_site_cut_off() {
    Setup { offers: true, partitions: 1, ..Setup::default() }.run(async |w| {
        let [gateway, leaver, away] = [0, 1, 2].map(|site| w.site(site)[0]);
        w.add_node(1).await;
        let _unfinished = w.stop_repair();
        w.remove(gateway, &[leaver]).await.unwrap();
        w.isolate(&[away]);
        w.wait(15).await;

        let _second_trips = ["Ask", "Store"].map(|name| w.net().lose(Calls::named(name)));
        w.put(gateway, "k").await.unwrap();
    })
}
