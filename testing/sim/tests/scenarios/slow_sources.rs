//! A replica fetches what it lacks at the pace of its best source.

use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, needs_rule};

use crate::staging::{place, set_round_trip, write_in_bulk};

/// The choked line takes over three minutes for them.
const ENTRIES: u64 = 16_000;
const CHOKED: u64 = 10_000;

async fn has_all_within_a_minute(w: &World, node: NodeId, sound: NodeId) {
    w.wait(60).await;
    for (partition, _) in w.layout().partitions() {
        assert!(w.entries(node, partition).await == w.entries(sound, partition).await, "it still lacks entries");
    }
    w.until("it has recovered", async || w.cluster(node).recovering_partitions() == 0).await;
}

/// The partitions are heavy, light, or so small that their gaps are filled.
#[test]
fn a_replica_that_returns_leaves_a_choked_source_that_was_the_first_to_answer() {
    for partitions in [2, 16, 256] {
        needs_rule("slow_source_gives_way", || {
            Setup { partitions, ..Setup::default() }.run(async |w| {
                let [sound, choked, behind] = w.replicas("k");
                w.isolate(&[behind]);
                w.wait(10).await;
                write_in_bulk(w, sound, 0..ENTRIES, true).await;
                w.wait(60).await;
                let later = w.net().hold(Calls::named("Compare").from(behind).to(sound));
                w.heal().await;
                w.net().choke(&w.site_of(choked), Some(CHOKED));
                w.until("it has begun", async || w.cluster(behind).entry_backlog().pulled > 0).await;
                later.release();
                has_all_within_a_minute(w, behind, sound).await;
            })
        });
    }
}

#[test]
fn an_empty_disk_takes_its_entries_from_the_faster_of_its_two_sources() {
    needs_rule("slow_source_gives_way", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [sound, choked, empty] = w.replicas("k");
            write_in_bulk(w, sound, 0..ENTRIES, true).await;
            w.wait(60).await;
            place(w, empty, choked, sound);
            w.wipe(empty);
            let pages = w.net().hold(Calls::named("Fetch").from(empty));
            w.restart(empty).await;
            w.until("it has chosen", async || w.cluster(empty).entry_backlog().missing > 0).await;
            w.net().choke(&w.site_of(choked), Some(CHOKED));
            pages.release();
            has_all_within_a_minute(w, empty, sound).await;
        })
    });
}

#[test]
fn a_new_node_leaves_the_nearest_source_if_that_is_choked() {
    needs_rule("slow_source_gives_way", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [sound, other, choked] = w.replicas("k");
            write_in_bulk(w, sound, 0..ENTRIES, true).await;
            let new = w.add_node(3).await;
            place(w, new, choked, sound);
            set_round_trip(w, new, other, 300);
            w.wait(60).await;
            w.net().choke(&w.site_of(choked), Some(CHOKED));
            w.remove(sound, &[other]).await.unwrap();
            has_all_within_a_minute(w, new, sound).await;
        })
    });
}
