//! Deletions that failed on a node which then stayed away for long.

use cobble_cluster::Staged;
use cobble_sim::{Setup, needs_rule};

use crate::staging::{SEVERAL_COLLECTIONS, collecting, missing_writes, stop_anti_entropy};

#[test]
fn a_node_that_is_put_back_into_the_layout_brings_no_failed_deletion_with_it() {
    needs_rule("returning_node_drops_its_old_tombstones", || {
        Setup { sites: 4, partitions: 1, ..collecting() }.run(async |w| {
            let [away, b, c] = w.replicas("k");
            let value = w.put(b, "k").await.unwrap();
            w.converge().await;
            w.wait(10).await;
            let unshared = (missing_writes(w, &[b, c]), stop_anti_entropy(w));
            w.delete(away, "k").await.unwrap_err();
            assert!(w.held(away, "k").await.unwrap().content.is_none());
            w.crash(away);
            drop(unshared);
            w.remove(b, &[away]).await.unwrap();
            w.entries_have_moved().await;
            w.wait(SEVERAL_COLLECTIONS).await;

            w.stage(b, away, Staged::Restore).await.unwrap();
            w.apply_layout(b).await.unwrap();
            let fourth = w.nodes_except(&[away, b, c]);
            w.remove(b, &fourth).await.unwrap();
            w.restart(away).await;
            w.crash(c);
            for _ in 0..20 {
                assert_ne!(w.get(away, "k").await.ok(), Some(None));
                w.wait(1).await;
            }
            assert_eq!(w.get(away, "k").await.unwrap(), Some(value));
        })
    });
}
