//! Below a resolved watermark, holding nothing means "deleted". These scenarios are about applying that, and about
//! keeping it true.

use std::time::Duration;

use cobble_cluster::Tuning;
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, fake::Trap, needs_rule};

use crate::staging::{
    SEVERAL_COLLECTIONS, add_successor, assert_held_nowhere, collecting, damage, lagging_closed_watermarks,
    missing_writes, outsider, place, put_unknown_to, recover, stop_anti_entropy, stop_pulls, unknown_to, until_purged,
    without, write_only_to,
};

/// Purges a tombstone in less time than a gateway waits for a replica.
fn hurried() -> Setup {
    Setup { tuning: Tuning { collection_delay: Duration::from_secs(1), ..Tuning::default() }, ..collecting() }
}

async fn delete_only_at(w: &World, replica: NodeId, key: &str) {
    let _missing = missing_writes(w, &w.nodes_except(&[replica]));
    w.delete(replica, key).await.expect_err("one copy is no quorum");
}

/// The reader remembers a version whose deletion the last replica has missed. Closed watermarks have passed the
/// tombstone, and it is purged within seconds of the trap's release.
async fn delete_behind_a_reader(w: &World, reader: NodeId) -> Trap {
    let [a, _, c] = w.replicas("k");
    let repair = stop_anti_entropy(w);
    w.wait(2).await;
    w.put(a, "k").await.unwrap();
    w.wait(1).await;
    w.get(reader, "k").await.unwrap();
    unknown_to(w, c, async || w.delete(a, "k").await.unwrap()).await;
    w.wait(SEVERAL_COLLECTIONS).await;
    repair
}

#[test]
fn a_read_that_straddles_a_purge_takes_absence_for_the_deletion() {
    needs_rule("absence", || {
        hurried().run(async |w| {
            let ([a, b, _], reader) = (w.replicas("k"), outsider(w, "k"));
            let repair = delete_behind_a_reader(w, reader).await;
            let late = w.net().hold(Calls::named("Read").from(reader).to(a).to(b));
            let read = w.get(reader, "k");
            w.wait(1).await;

            repair.release();
            until_purged(w, "k").await;
            late.release();
            assert_eq!(read.await.unwrap(), None);
        })
    });
}

#[test]
fn a_replica_that_purges_while_it_reads_does_not_answer_with_its_earlier_resolved_watermark() {
    needs_rule("entry_and_watermarks_from_one_snapshot", || {
        hurried().run(async |w| {
            let ([a, b, _], reader) = (w.replicas("k"), outsider(w, "k"));
            let repair = delete_behind_a_reader(w, reader).await;
            let _unheard = w.net().hold(Calls::named("Read").from(reader).to(a));
            w.disk(b).lag_lookups(Duration::from_secs(6));
            let read = w.get(reader, "k");
            w.wait(1).await;

            w.disk(b).lag_lookups(Duration::ZERO);
            repair.release();
            assert_eq!(read.await.unwrap(), None);
            assert_eq!(w.held(b, "k").await, None, "the purge came too late for this scenario");
        })
    });
}

#[test]
fn a_write_back_that_fetched_its_version_before_a_purge_does_not_store_it_afterwards() {
    needs_rule("absence", || {
        hurried().run(async |w| {
            let ([a, b, c], reader) = (w.replicas("k"), outsider(w, "k"));
            let repair = stop_anti_entropy(w);
            put_unknown_to(w, c, a).await;
            w.wait(SEVERAL_COLLECTIONS).await;
            let fetched = w.net().hold(Calls::named("Read").from(c).replies().first(1));
            without(w, b, async || {
                drop(w.get(reader, "k"));
                fetched.catches(1).await;
            })
            .await;

            repair.release();
            w.delete(a, "k").await.unwrap();
            until_purged(w, "k").await;
            let _repair = stop_anti_entropy(w);
            fetched.release();
            assert_held_nowhere(w, "k").await;
        })
    });
}

#[test]
fn a_resolved_watermark_waits_for_the_replicas_own_closed_watermark() {
    needs_rule("resolved_watermark_after_own_closed_watermark", || {
        collecting().run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            let _lagging = lagging_closed_watermarks(w, &[c]).await;
            let frozen = w.net().hold(Calls::named("Store").from(gateway));
            drop(w.put(gateway, "k"));
            // It pulls from two replicas whose closed watermarks have passed the write.
            w.wait(SEVERAL_COLLECTIONS).await;
            w.restart(c).await;

            // A joiner takes over its resolved watermark, which must not have passed what it can still accept.
            w.wipe(a);
            recover(w, a).await;
            let _repair = stop_anti_entropy(w);
            frozen.release();
            w.wait(1).await;
            assert!(w.held(c, "k").await.is_some());
            w.crash(b);
            assert!(w.get(c, "k").await.unwrap().is_some());
        })
    });
}

#[test]
fn a_resolved_watermark_waits_for_the_entries_above_the_closed_watermark_too() {
    needs_rule("pull_everything", || {
        // Whether c's resolved watermark can rise at all depends on where in a round of collection the scenario begins.
        // About one seed in three has such a moment.
        for (seed, delay) in (0..16).flat_map(|seed| (0..4).map(move |delay| (seed, delay))) {
            Setup { seed, ..collecting() }.run(async |w| {
                w.wait(delay).await;
                let [a, b, c] = w.replicas("k");
                let _b_lags = stop_pulls(w, b, a);
                let c_lags = stop_pulls(w, c, a);
                w.wait(2).await;
                write_only_to(w, a, "k").await;
                w.wait(SEVERAL_COLLECTIONS).await;

                // The first version reaches b after c has pulled from b, and leaves a before c pulls from a.
                let _c_misses_it = stop_pulls(w, c, b);
                w.wait(2).await;
                let missing = missing_writes(w, &[c]);
                assert!(without(w, c, async || w.get(a, "k").await.unwrap()).await.is_some());
                let (first, unshared) = (w.held(a, "k").await, missing_writes(w, &[b]));
                drop(w.put(a, "k"));
                w.until("a holds the second version", async || w.held(a, "k").await != first).await;
                c_lags.release();
                w.wait(2).await;

                w.crash(a);
                drop((unshared, missing));
                assert!(w.get(c, "k").await.unwrap().is_some());
            });
        }
    });
}

#[test]
fn a_joiner_drops_what_its_second_source_has_purged_since_it_copied_the_first() {
    needs_rule("join_drops_the_dead", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            place(w, a, c, b);
            w.put(a, "k").await.unwrap();
            w.converge().await;
            let [a_lags, c_lags] = [a, c].map(|puller| stop_pulls(w, puller, b));
            w.wait(2).await;
            delete_only_at(w, b, "k").await;
            w.wait(SEVERAL_COLLECTIONS).await;
            // The resolved watermarks of a and b pass the tombstone. That of c only waits for a pull from b.
            let c_misses_it = stop_pulls(w, c, a);
            w.wait(2).await;
            a_lags.release();
            w.wait(SEVERAL_COLLECTIONS).await;

            w.wipe(a);
            // The trap is not meant for a call of the node's last life.
            w.wait(1).await;
            let second_source = w.net().hold(Calls::named("Open").from(a).to(b));
            w.restart(a).await;
            second_source.catches(1).await;
            assert!(w.held(a, "k").await.is_some_and(|entry| entry.content.is_some()));
            c_lags.release();
            w.until("b has purged", async || w.held(b, "k").await.is_none()).await;
            let unnoticed = [stop_pulls(w, a, c), stop_pulls(w, b, a)];
            second_source.release();
            c_misses_it.release();
            w.until("c has purged", async || w.held(c, "k").await.is_none()).await;
            drop(unnoticed);
            w.wait(SEVERAL_COLLECTIONS).await;
            assert_held_nowhere(w, "k").await;
        })
    });
}

#[test]
fn a_learner_refuses_a_stalled_write_that_was_deleted_and_purged_before_the_move() {
    needs_rule("learner_takes_closed_watermark", || {
        hurried().run(async |w| {
            let ([a, b, c], gateway) = (w.replicas("k"), outsider(w, "k"));
            let learner = add_successor(w, c).await;
            w.wait(5).await;
            let stalled = w.net().hold(Calls::named("Store").from(gateway).to(b).to(c));
            drop(w.put(gateway, "k"));
            w.until("a has it", async || w.held(a, "k").await.is_some()).await;
            w.delete(a, "k").await.unwrap();
            until_purged(w, "k").await;

            // The write lands when the last snapshot of the join has been taken.
            let last_pull = w.net().hold(Calls::named("Open").from(learner).to(a).to(b).to(gateway).replies());
            w.remove(a, &[c]).await.unwrap();
            last_pull.catches(1).await;
            let sent_on = w.net().hold(Calls::named("Store").to(learner).replies());
            stalled.release();
            sent_on.catches(1).await;
            last_pull.release();
            w.entries_have_moved().await;
            assert_held_nowhere(w, "k").await;
        })
    });
}

#[test]
fn a_replica_that_has_lost_a_row_takes_it_from_nobody_else() {
    needs_rule("only_a_joiner_drops", || {
        collecting().run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.put(b, "k").await.unwrap();
            w.wait(SEVERAL_COLLECTIONS).await;
            w.crash(a);
            damage(w, a, b"evx", None);
            let _unaware = [b, c].map(|source| stop_pulls(w, a, source));
            w.restart(a).await;
            w.wait(SEVERAL_COLLECTIONS).await;
            assert!(w.held(b, "k").await.is_some() && w.held(c, "k").await.is_some());
        })
    });
}
