//! Nodes that have reached their capacity.

use cobble_cluster::Error;
use cobble_sim::{Failure, Setup, needs_rule};

use crate::staging::{put_unknown_to, without, write_in_bulk};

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
