//! Nodes that have reached their capacity.

use cobble_cluster::Error;
use cobble_model::NodeId;
use cobble_sim::{Failure, Setup, World, needs_rule};
use futures::future::try_join_all;

use crate::staging::{place, put_unknown_to, without, write_in_bulk};

const CAPACITY: u64 = 50_000;
/// Several times as many entries as fit.
const TOO_MANY: u64 = 2000;

fn one_partition() -> Setup {
    Setup { sites: 3, partitions: 1, ..Setup::default() }
}

#[test]
fn full_replicas_refuse_new_objects_but_read_and_delete_and_then_take_objects_again() {
    needs_rule("entries_heed_room", || {
        one_partition().run(async |w| {
            let [a, b, c] = w.replicas("k");
            write_in_bulk(w, a, 0..TOO_MANY, true).await;
            w.converge().await;
            let repair = w.stop_repair();
            put_unknown_to(w, c, a).await;
            for node in [b, c] {
                w.set_capacity(node, CAPACITY).await;
            }
            w.wait(5).await;

            assert!(matches!(w.put(a, "other").await, Err(Failure::Cluster(Error::DiskFull))));
            // This read has to write its answer back to c.
            assert!(without(w, b, async || w.get(a, "k").await.unwrap()).await.is_some());
            drop(repair);
            w.wait(5).await;
            w.delete(a, "k").await.unwrap();
            for node in [b, c] {
                w.set_capacity(node, w.cluster(node).room().used() * 9 / 10).await;
            }
            w.wait(5).await;
            write_in_bulk(w, a, 0..TOO_MANY, false).await;
            w.put(a, "other").await.unwrap();
        })
    });
}

#[test]
fn repair_does_not_overfill_a_small_node_and_goes_on_when_it_has_room() {
    needs_rule("entries_heed_room", || {
        one_partition().run(async |w| {
            let [a, _, small] = w.replicas("k");
            w.set_capacity(small, CAPACITY).await;
            w.wait(5).await;
            write_in_bulk(w, a, 0..TOO_MANY, true).await;
            w.wait(5).await;
            let held = w.cluster(small).entry_backlog().held;
            w.wait(120).await;
            assert!(held < TOO_MANY && w.cluster(small).entry_backlog().held == held);

            w.set_capacity(small, 1 << 30).await;
            w.converge().await;
        })
    });
}

/// The third replica is down to this reserve, and has missed many times as much.
const RESERVE: u64 = 20_000;

async fn keys_that_a_full_replica_lacks(w: &World, [gateway, _, full]: [NodeId; 3]) -> Vec<String> {
    w.disk(full).leave_only(RESERVE, 2 * RESERVE);
    let keys: Vec<_> = (0..200).map(|number| format!("{number:0200}")).collect();
    try_join_all(keys.iter().map(|key| w.put(gateway, key))).await.unwrap();
    keys
}

#[test]
fn reads_write_nothing_back_to_a_full_replica_while_the_third_answers() {
    needs_rule("write_back_spares_a_full_replica", || {
        one_partition().run(async |w| {
            let [a, b, full] = w.replicas("k");
            place(w, full, a, b);
            let keys = keys_that_a_full_replica_lacks(w, [a, b, full]).await;
            w.wait(10).await;
            for key in &keys[..20] {
                assert!(w.get(full, key).await.unwrap().is_some());
                assert_eq!(w.held(full, key).await, None);
            }
        })
    });
}

#[test]
fn reads_that_need_a_full_replica_stop_at_a_floor_that_is_kept_for_deletions() {
    needs_rule("reserve_has_a_floor", || {
        one_partition().run(async |w| {
            let [a, b, full] = w.replicas("k");
            let keys = keys_that_a_full_replica_lacks(w, [a, b, full]).await;
            w.crash(b);
            let mut read = Vec::new();
            for key in &keys {
                match w.get(full, key).await {
                    Ok(value) => read.push((key, value)),
                    Err(refusal) => assert!(matches!(refusal, Failure::Cluster(Error::DiskFull)), "{refusal:?}"),
                }
            }
            assert!(read.len() >= 10 && w.disk(full).available() > RESERVE / 3, "{} were read", read.len());
            for (key, value) in read {
                assert_eq!(w.get(a, key).await.unwrap(), value);
            }
            for key in &keys[180..] {
                w.delete(a, key).await.unwrap();
                assert_eq!(w.get(a, key).await.unwrap(), None);
            }
        })
    });
}

#[test]
fn restarts_do_not_lower_that_floor() {
    needs_rule("floor_outlasts_a_restart", || {
        one_partition().run(async |w| {
            let [a, b, full] = w.replicas("k");
            let mut keys = keys_that_a_full_replica_lacks(w, [a, b, full]).await.into_iter();
            w.crash(b);
            let mut read = [0; 4];
            for read in &mut read {
                while w.get(full, &keys.next().unwrap()).await.is_ok() {
                    *read += 1;
                }
                w.restart(full).await;
                w.wait(10).await;
            }
            assert!(matches!(read, [(10..), 0, 0, 0]), "{read:?} were read");
            w.delete(a, &keys.next().unwrap()).await.unwrap();
        })
    });
}

#[test]
fn the_room_that_a_removal_needs_counts_small_objects() {
    Setup { nodes_per_site: 2, ..Setup::default() }.run(async |w| {
        let (leaving, staying) = (w.site(0)[0], w.site(0)[1]);
        write_in_bulk(w, staying, 0..TOO_MANY, true).await;
        w.converge().await;
        let both = w.cluster(leaving).room().used() + w.cluster(staying).room().used();
        for node in [leaving, staying] {
            w.set_capacity(node, both * 3 / 4).await;
        }
        w.wait(5).await;
        let refusal = w.remove(staying, &[leaving]).await.unwrap_err();
        assert!(format!("{refusal:?}").contains("room for"), "{refusal:?}");
    })
}

#[test]
fn deletions_of_what_a_full_replica_lacks_take_its_reserve_only_if_they_need_its_vote() {
    for rule in ["rows_that_free_nothing_are_rationed", "deletion_insists"] {
        needs_rule(rule, || {
            one_partition().run(async |w| {
                let [a, b, full] = w.replicas("k");
                let keys = keys_that_a_full_replica_lacks(w, [a, b, full]).await;
                w.wait(30).await;
                try_join_all(keys[10..].iter().map(|key| w.delete(a, key))).await.unwrap();
                w.wait(60).await;
                assert!(w.disk(full).available() > RESERVE * 3 / 4, "{} bytes are left", w.disk(full).available());
                w.crash(b);
                for key in &keys[..10] {
                    w.delete(a, key).await.unwrap();
                    assert_eq!(w.get(a, key).await.unwrap(), None);
                }
            })
        });
    }
}
