//! Writes in one trip while their partition moves.

use cobble_cluster::Staged;
use cobble_model::mutation;
use cobble_sim::{Calls, Setup, needs_rule};

use crate::{
    fast_writes::{fast_write_below_a_rival, missing_everything, read_and_delete_behind_the_writer, with_an_outsider},
    staging::{add_successor, missing_writes, place},
};

#[test]
fn a_fast_write_from_just_before_a_move_is_aborted_with_a_replica_down() {
    needs_rule("move_outlasts_fast_writes", || {
        Setup { fast_writes: true, partitions: 1, ..Setup::default() }.run(async |w| {
            let [gateway, leaver, dead] = [0, 1, 2].map(|site| w.site(site)[0]);
            w.add_node(1).await;
            w.stage(gateway, leaver, Staged::Remove).await.unwrap();
            w.wait(10).await;
            let repair = w.stop_repair();
            let (put, late) = fast_write_below_a_rival(w, gateway, leaver).await;
            let abort = w.net().hold(Calls::named("Abort"));
            late.release();
            abort.catches(1).await;

            w.apply_layout(gateway).await.unwrap();
            repair.release();
            w.wait(3).await;
            w.crash(dead);
            abort.release();
            put.await.unwrap();
        })
    });
}

/// The learner takes the fast write as if it were new, and so cannot know that the replica it replaces has confirmed
/// it.
#[test]
fn a_fast_write_that_was_read_and_deleted_before_a_move_does_not_come_back_after_it() {
    needs_rule("early_fast_write_has_no_past", || {
        with_an_outsider(async |w, [a, b, c], gateway| {
            let learner = add_successor(w, a).await;
            w.wait(10).await;
            let put = w.put(gateway, "k");
            let (stalled, _unheard) = read_and_delete_behind_the_writer(w, [a, b, c], gateway).await;

            let joining = w.net().hold(Calls::named("Open").from(learner));
            w.remove(b, &[a]).await.unwrap();
            joining.catches(1).await;
            let _deaf = missing_everything(w, b);
            let aborting = w.net().hold(Calls::named("Abort"));
            drop(stalled);
            aborting.catches(2).await;
            assert!(w.held(learner, "k").await.is_some_and(|entry| entry.content.is_some()));
            joining.release();
            w.entries_have_moved().await;
            w.wait(1).await;
            aborting.release();
            let _either = put.await;
            assert_eq!(w.get(c, "k").await.unwrap(), None);
        })
    });
}

/// What ails the old replica that is neither the reader nor the leaver.
#[derive(Clone, Copy, PartialEq)]
enum Third {
    IsDown,
    /// From the abort on, so that nobody can suspect it when the fast write is made.
    FallsSilent,
    /// It answers the abort after the others, about a fast write that was this many seconds old when it was copied.
    IsLate(u64),
}

/// In a move that never ends, the learner begins a write. A reader copies its fast write from the learner to the other
/// replicas but the leaver, and a rival overwrites it before any of them is sent it.
fn overwritten_after_spreading_from_a_learner(trouble: Third) {
    Setup { fast_writes: true, partitions: 1, ..Setup::default() }.run(async |w| {
        let [reader, leaver, third] = [0, 1, 2].map(|site| w.site(site)[0]);
        let learner = w.add_node(1).await;
        let _unfinished = w.stop_repair();
        w.remove(reader, &[leaver]).await.unwrap();
        place(w, reader, learner, third);
        let mut abort = Some(w.net().hold(Calls::named("Abort").to(third)));
        if trouble == Third::IsDown {
            w.crash(third);
        }
        w.wait(15).await;

        let late = w.net().hold(Calls::named("FastWrite").from(learner));
        let put = w.put(learner, "k");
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
        abort.take_if(|_| matches!(trouble, Third::IsLate(_)));
        put.await.unwrap();
    })
}

#[test]
fn an_abort_that_hears_of_two_holders_one_after_the_other_ends_the_write() {
    // As at replicas to whose clocks the fast write looks old.
    let _no_copy_is_fresh = mutation::without("copy_of_a_fast_write_is_pending");
    needs_rule("first_holder_is_remembered", || overwritten_after_spreading_from_a_learner(Third::IsLate(6)));
}

#[test]
fn an_abort_of_fresh_copies_ends_the_write_although_one_holder_is_late() {
    overwritten_after_spreading_from_a_learner(Third::IsLate(0));
}

#[test]
fn so_does_one_of_copies_that_were_made_six_seconds_late() {
    overwritten_after_spreading_from_a_learner(Third::IsLate(6));
}

#[test]
fn a_write_in_a_move_does_not_come_to_need_a_replica_that_is_down() {
    needs_rule("copy_of_a_fast_write_is_pending", || overwritten_after_spreading_from_a_learner(Third::IsDown));
}

#[test]
fn a_write_in_a_move_does_not_come_to_need_a_replica_that_falls_silent() {
    needs_rule("copy_of_a_fast_write_is_pending", || overwritten_after_spreading_from_a_learner(Third::FallsSilent));
}

#[test]
fn a_write_in_a_move_takes_one_trip_with_a_site_cut_off() {
    Setup { fast_writes: true, partitions: 1, ..Setup::default() }.run(async |w| {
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
