//! Writes in one trip.

use std::time::Duration;

use cobble_judge::Value;
use cobble_model::{NodeId, mutation};
use cobble_sim::{Calls, Setup, Started, World, fake::Trap, needs_rule};
use futures::future::try_join_all;
use tokio::time::timeout;

use crate::staging::{
    YEAR, collecting, missing_writes, outsider, put_and_drop_what_is_unsynced, recover, set_clocks, set_round_trip,
    stop_anti_entropy, unaware_of_setbacks, until_purged, without,
};
use crate::stored_edits::plant_edit;

fn with_fast_writes(scenario: impl AsyncFnOnce(&World)) {
    Setup { fast_writes: true, ..Setup::default() }.run(async |w| {
        w.wait(10).await;
        scenario(w).await;
    });
}

pub fn missing_everything(w: &World, replica: NodeId) -> [Trap; 3] {
    ["FastWrite", "Store", "Abort"].map(|name| w.net().lose(Calls::named(name).to(replica)))
}

/// Writes the key to all replicas but `stale`, and then sets every clock back, so that the next fast write is too low.
async fn write_and_turn_back_the_clocks(w: &World, gateway: NodeId, stale: NodeId) {
    let missing = missing_everything(w, stale);
    w.put(gateway, "k").await.unwrap();
    w.wait(30).await;
    drop(missing);
    set_clocks(w, &w.nodes(), -3600).await;
}

#[test]
fn a_write_to_a_quiet_key_needs_no_second_trip_and_reaches_all_three() {
    with_fast_writes(async |w| {
        let [a, b, c] = w.replicas("k");
        let _repair = w.stop_repair();
        let second_trips = ["Ask", "Store", "Confirm"].map(|name| w.net().hold(Calls::named(name)));
        w.put(a, "k").await.unwrap();

        drop(second_trips);
        w.wait(2).await;
        assert!(w.held(a, "k").await.is_some());
        assert_eq!(w.held(a, "k").await, w.held(b, "k").await);
        assert_eq!(w.held(a, "k").await, w.held(c, "k").await);
    });
}

#[test]
fn a_writer_confirms_at_its_own_replica_however_many_third_copies_are_stuck() {
    Setup { fast_writes: true, partitions: 1, ..Setup::default() }.run(async |w| {
        let ([a, _, c], keys) = (w.replicas("k"), 1300);
        w.wait(10).await;
        let _stuck = (w.stop_repair(), ["FastWrite", "Store"].map(|name| w.net().hold(Calls::named(name).to(c))));
        for first in (0..keys).step_by(260) {
            try_join_all((first..first + 260).map(|number| w.put(a, &format!("k{number}")))).await.unwrap();
        }
        w.wait(1).await;

        w.crash(c);
        let _no_second_look = w.net().lose(Calls::named("Read"));
        assert_eq!(w.list(a, "").await.unwrap().len(), keys);
    });
}

#[test]
fn a_third_copy_goes_around_a_link_that_is_queued() {
    Setup { fast_writes: true, sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
        let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
        let link =
            |node, millis| w.net().set_round_trip(&w.site_of(gateway), &w.site_of(node), Duration::from_millis(millis));
        let _repair = w.stop_repair();
        for millis in [40, 400] {
            [(a, 100), (b, 120), (c, millis)].into_iter().for_each(|(node, millis)| link(node, millis));
            w.wait(30).await;
        }
        let _direct = w.net().lose(Calls::named("Store").from(gateway));
        w.put(gateway, "k").await.unwrap();
        w.wait(2).await;
        assert!(w.held(c, "k").await.is_some());
    });
}

#[test]
fn a_reader_confirms_the_fast_write_of_a_gateway_that_died() {
    with_fast_writes(async |w| {
        let [a, b, _] = w.replicas("k");
        let _unconfirmed = w.net().lose(Calls::named("Confirm"));
        let value = w.put(a, "k").await.unwrap();
        w.crash(a);

        assert_eq!(w.list(b, "").await.unwrap(), ["k"]);
        assert_eq!(w.get(b, "k").await.unwrap(), Some(value));
    });
}

#[test]
fn a_read_that_meets_a_fast_write_ends_on_its_writers_word_and_not_before() {
    with_fast_writes(async |w| {
        let [a, b, c] = w.replicas("k");
        // Over shorter links the read would use up its attempts within the two seconds.
        [a, b].into_iter().for_each(|node| set_round_trip(w, c, node, 300));
        let _repair = w.stop_repair();
        w.disk(c).fill();
        let _deaf = w.net().lose(Calls::named("Read").to(b));
        let unheard = w.net().hold(Calls::named("FastWrite").to(b).replies());
        let put = w.put(a, "k");
        unheard.catches(1).await;

        let mut get = Box::pin(w.get(c, "k"));
        assert!(timeout(Duration::from_secs(2), &mut get).await.is_err());
        unheard.release();
        assert_eq!(get.await.unwrap(), Some(put.await.unwrap()));
        // Later readers find the word waiting.
        assert!(w.get(a, "k").await.unwrap().is_some());
        assert_eq!(w.held(c, "k").await, None);
    });
}

#[test]
fn a_fast_write_below_an_acknowledged_write_is_aborted_with_a_replica_down() {
    let _fast_writing = unaware_of_setbacks();
    needs_rule("fast_write_yields_to_a_greater_stamp", || {
        with_fast_writes(async |w| {
            let [a, b, c] = w.replicas("k");
            let _repair = w.stop_repair();
            write_and_turn_back_the_clocks(w, a, c).await;
            w.crash(b);

            let aborted = mutation::times("fast_write_aborted");
            let value = w.put(c, "k").await.unwrap();
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
            assert!(mutation::times("fast_write_aborted") > aborted);
        })
    });
}

/// Two replicas take a fast write, a reader returns it, and it is overwritten, all before its writer hears from a
/// second replica. A new stamp would bring it back.
#[test]
fn a_fast_write_that_was_read_and_then_deleted_does_not_come_back() {
    for rule in ["abort_before_restamping", "pending_fast_write_is_not_confirmed", "fast_write_settles_once"] {
        needs_rule(rule, || {
            with_fast_writes(async |w| {
                let [a, b, c] = w.replicas("k");
                let _repair = w.stop_repair();
                let _unheard = w.net().lose(Calls::named("FastWrite").from(a).to(b).replies());
                let late = w.net().hold(Calls::named("FastWrite").from(a).to(c));
                let put = w.put(a, "k");
                w.wait(2).await;

                let seen = without(w, c, async || w.get(b, "k").await.unwrap()).await;
                assert!(seen.is_some());
                without(w, a, async || w.delete(b, "k").await.unwrap()).await;
                assert_eq!(w.get(b, "k").await.unwrap(), None);

                w.crash(b);
                late.release();
                put.await.unwrap();
                assert_eq!(w.get(c, "k").await.unwrap(), None);
            })
        });
    }
}

#[test]
fn many_writers_of_one_new_key_all_succeed_with_a_replica_down() {
    with_fast_writes(async |w| {
        let [a, b, c] = w.replicas("k");
        w.crash(c);
        for round in 0..20 {
            let key = format!("k{round}");
            let puts = [a, b, a, b, a, b].map(|gateway| w.put(gateway, &key));
            let gets = [a, b].map(|gateway| w.get(gateway, &key));
            futures::future::try_join_all(puts).await.unwrap();
            futures::future::try_join_all(gets).await.unwrap();
            w.get(a, &key).await.unwrap();
        }
    });
}

#[test]
fn a_fast_write_that_only_its_gateways_site_has_is_not_acknowledged() {
    with_fast_writes(async |w| {
        let [a, b, c] = w.replicas("k");
        let _repair = w.stop_repair();
        let missing = [b, c].map(|replica| missing_everything(w, replica));
        w.put(a, "k").await.unwrap_err();
        assert!(missing.iter().all(|[fast_writes, ..]| fast_writes.caught() > 0));

        w.crash(a);
        assert_eq!(w.get(b, "k").await.unwrap(), None);
    });
}

#[test]
fn a_fast_write_that_is_not_yet_synced_counts_as_no_copy() {
    needs_rule("sync_before_reply", || {
        with_fast_writes(async |w| {
            let [a, b, c] = w.replicas("k");
            let _repair = w.stop_repair();
            let missing = missing_everything(w, c);
            let acknowledged = put_and_drop_what_is_unsynced(w, a, b, "FastWrite").await;
            w.crash(a);
            drop(missing);
            assert_eq!(w.get(c, "k").await.unwrap(), acknowledged);
        })
    });
}

#[test]
fn an_expiry_does_not_beat_a_fast_write_that_stalled_and_is_acknowledged() {
    Setup { fast_writes: true, ..collecting() }.run(async |w| {
        let ([a, ..], slow, key) = (w.replicas("k"), outsider(w, "k"), w.key("k"));
        w.put(a, "k").await.unwrap();
        let seen = w.held(a, "k").await.unwrap().stamp;
        w.wait(60).await;
        let on_its_way = w.net().hold(Calls::named("FastWrite").from(slow));
        let put = w.put(slow, "k");
        on_its_way.catches(2).await;

        // Long enough for a closed watermark to pass it, and not for its gateway to give up.
        w.wait(12).await;
        plant_edit(w, &w.replicas("k"), &key, seen, None).await;
        on_its_way.release();
        // The expiry is made behind the judge's back, so only an acknowledged write is looked for.
        if let Ok(value) = put.await {
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        }
    });
}

/// Begins a write through `taker`, whose fast write it alone takes, since a rival's entry reaches the others first. The
/// write goes on to its abort when the trap is released.
pub async fn fast_write_below_a_rival(w: &World, taker: NodeId, rival: NodeId) -> (impl Started<Value> + use<>, Trap) {
    let late = w.net().hold(Calls::named("FastWrite").from(taker));
    let put = w.put(taker, "k");
    late.catches(1).await;
    let _missing = missing_everything(w, taker);
    w.put(rival, "k").await.unwrap();
    (put, late)
}

#[test]
fn a_join_that_brought_a_stamp_from_the_future_casts_no_doubt_on_new_keys() {
    let _fast_writing = unaware_of_setbacks();
    needs_rule("absent_key_has_no_past", || {
        Setup { fast_writes: true, partitions: 1, ..Setup::default() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            set_clocks(w, &w.nodes(), YEAR).await;
            w.put(a, "other").await.unwrap();
            set_clocks(w, &w.nodes(), 0).await;
            for replica in [b, c] {
                w.wipe(replica);
                recover(w, replica).await;
            }
            w.wait(10).await;

            let _repair = w.stop_repair();
            let (put, late) = fast_write_below_a_rival(w, a, b).await;
            late.release();
            put.await.unwrap();
        })
    });
}

#[test]
fn a_fast_write_that_two_replicas_have_held_is_acknowledged_though_neither_remembers_taking_it() {
    needs_rule("two_holders_are_a_quorum", || {
        Setup { fast_writes: true, sites: 4, ..Setup::default() }.run(async |w| {
            w.wait(10).await;
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            let unheard = w.net().lose(Calls::named("FastWrite").from(gateway).replies());
            let put = w.put(gateway, "k");
            unheard.catches(3).await;
            w.delete(a, "k").await.unwrap();
            w.wait(1).await;

            unheard.release();
            w.crash(a);
            futures::join!(w.restart(b), w.restart(c));
            put.await.unwrap();
            assert_eq!(w.get(b, "k").await.unwrap(), None);
        })
    });
}

pub fn with_an_outsider(scenario: impl AsyncFnOnce(&World, [NodeId; 3], NodeId)) {
    Setup { fast_writes: true, sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
        w.wait(10).await;
        let _repair = stop_anti_entropy(w);
        scenario(w, w.replicas("k"), outsider(w, "k")).await;
    });
}

/// Two replicas take a fast write, a reader returns it, and it is deleted. The writer hears nothing of the second ever,
/// and nothing of the other two until the traps are released.
pub async fn read_and_delete_behind_the_writer(w: &World, [a, b, c]: [NodeId; 3], writer: NodeId) -> ([Trap; 2], Trap) {
    let fast_writes = |replica| Calls::named("FastWrite").from(writer).to(replica);
    let [unheard, never_heard] = [a, b].map(|replica| w.net().lose(fast_writes(replica).replies()));
    let late = w.net().hold(fast_writes(c));
    unheard.catches(1).await;
    never_heard.catches(1).await;
    assert!(without(w, c, async || w.get(a, "k").await.unwrap()).await.is_some());
    w.delete(a, "k").await.unwrap();
    w.until("the third replica will refuse the fast write", async || w.held(c, "k").await.is_some()).await;
    ([unheard, late], never_heard)
}

#[test]
fn a_replica_that_has_restarted_still_knows_of_the_fast_write_that_a_deletion_replaced() {
    needs_rule("remember_replaced_fast_writes", || {
        with_an_outsider(async |w, [a, b, c], gateway| {
            let put = w.put(gateway, "k");
            let (stalled, _unheard) = read_and_delete_behind_the_writer(w, [a, b, c], gateway).await;
            w.crash(b);
            w.restart(a).await;
            drop(stalled);
            let _either = put.await;
            assert_eq!(w.get(c, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn a_fast_write_that_only_a_stale_replica_has_held_is_not_acknowledged() {
    let _fast_writing = unaware_of_setbacks();
    needs_rule("one_holder_proves_nothing", || {
        with_an_outsider(async |w, [a, b, c], gateway| {
            write_and_turn_back_the_clocks(w, a, c).await;
            let deaf = missing_everything(w, b);
            let aborting = w.net().hold(Calls::named("Abort").to(c));
            let put = w.put(gateway, "k");
            aborting.catches(1).await;
            w.restart(c).await;
            aborting.release();
            w.wait(3).await;

            drop(deaf);
            let value = put.await.unwrap();
            assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
        })
    });
}

/// The first replica takes the fast write and is cut off before it can say so, but a reader has copied it to the
/// second.
fn copy_overtakes_its_fast_write(before_the_read: impl AsyncFn(&World)) {
    needs_rule("copy_of_a_fast_write_is_pending", || {
        with_an_outsider(async |w, [a, b, c], gateway| {
            let unheard = w.net().lose(Calls::named("FastWrite").to(a).replies());
            let late = w.net().hold(Calls::named("FastWrite").to(b).to(c));
            let put = w.put(gateway, "k");
            unheard.catches(1).await;
            before_the_read(w).await;
            let missing = missing_writes(w, &[c]);
            assert!(w.get(a, "k").await.unwrap().is_some());
            drop(missing);

            w.isolate(&[a]);
            let _missing = missing_writes(w, &[b]);
            drop(w.delete(c, "k"));
            w.wait(1).await;
            late.release();
            put.await.unwrap();
        })
    });
}

#[test]
fn a_fast_write_whose_copy_overtook_it_is_aborted_without_the_replica_that_took_it() {
    copy_overtakes_its_fast_write(async |_| {});
}

#[test]
fn so_is_one_that_was_held_up_for_almost_as_long_as_its_writer_waits() {
    copy_overtakes_its_fast_write(async |w| w.wait(15).await);
}

#[test]
fn a_fast_write_that_stays_pending_is_repaired_and_purged_like_any_entry() {
    Setup { fast_writes: true, ..collecting() }.run(async |w| {
        w.wait(10).await;
        let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
        // A writer that has failed at the two nearest replicas does not try the third.
        [(a, 40), (b, 200), (c, 200)]
            .into_iter()
            .for_each(|(replica, millis)| set_round_trip(w, gateway, replica, millis));
        w.wait(30).await;
        let _missing = [b, c].map(|replica| missing_everything(w, replica));
        drop(w.delete(gateway, "k"));
        w.until("one replica has the fast write", async || w.held(a, "k").await.is_some()).await;
        w.crash(gateway);

        for replica in [b, c] {
            w.until("repair has copied it", async || w.held(replica, "k").await.is_some()).await;
        }
        until_purged(w, "k").await;
    });
}

/// Word of the first fast write never comes, and the reader gets no further than meeting the second.
#[test]
fn a_read_ends_on_the_writers_word_of_any_fast_write_that_it_has_met() {
    needs_rule("read_listens_for_every_fast_write", || {
        with_an_outsider(async |w, [.., c], reader| {
            let _deaf = missing_everything(w, c);
            let _unasked = w.net().lose(Calls::named("Read").to(c));
            let replies = || w.net().hold(Calls::named("Read").from(reader).replies());
            let unconfirmed = w.net().lose(Calls::named("Confirm"));
            w.put(reader, "k").await.unwrap();
            w.wait(2).await;
            unconfirmed.release();
            let first_trip = replies();
            let get = w.get(reader, "k");
            first_trip.catches(2).await;

            let confirmation = w.net().hold(Calls::named("Confirm"));
            let value = w.put(reader, "k").await.unwrap();
            let second_trip = replies();
            first_trip.release();
            second_trip.catches(2).await;
            let _no_more = w.net().lose(Calls::named("Read").from(reader));
            drop((second_trip, confirmation));
            assert_eq!(get.await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_replica_whose_acceptance_was_not_heard_still_counts_as_a_holder() {
    needs_rule("taker_is_a_holder", || {
        Setup { fast_writes: true, sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            w.add_node(0).await;
            w.wait(10).await;
            let _repair = w.stop_repair();
            let unheard = w.net().lose(Calls::named("FastWrite").from(gateway).replies());
            let put = w.put(gateway, "k");
            unheard.catches(3).await;
            w.delete(a, "k").await.unwrap();
            w.wait(1).await;

            // The restart makes one replica forget, and a move makes the gateway ask the other again.
            w.remove(a, &[gateway]).await.unwrap();
            let _silent = w.net().lose(Calls::any().to(c));
            unheard.release();
            w.restart(b).await;
            put.await.unwrap();
        })
    });
}
