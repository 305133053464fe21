//! Restored folders that hold more entries in one span than a pull can name to its source.

use std::time::Duration;

use cobble_cluster::Tuning;
use cobble_model::{Content, Key, Kind, NodeId, PartitionId, mutation};
use cobble_sim::{Setup, World, needs_rule};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::staging::{recover, stop_anti_entropy, unknown_to};

fn key(number: u64) -> Key {
    Key::new(PartitionId(0), Kind::OBJECT, &[b"the bulk", format!("{number:010}").as_bytes()])
}

/// One write begins each `pause`.
async fn write_all(w: &World, node: NodeId, numbers: &[u64], pause: Duration, content: Option<Content>) {
    let write = async |(turn, &number): (u32, &u64)| {
        sleep(pause * turn).await;
        let content = content.clone();
        w.on(node, move |cluster| async move { cluster.write(&key(number), content).await }).await
    };
    try_join_all((0..).zip(numbers).map(write)).await.expect("a bulk write");
}

/// Restores two folders, one after the other, from before some of 200 objects were deleted. Each must count again with
/// all that stay and no others, and doubt none.
fn restore_two_folders(pause: Duration, stays: fn(u64) -> bool) {
    let tuning = Tuning { collection_delay: Duration::from_secs(4), ..Tuning::default() };
    Setup { sites: 3, partitions: 1, tuning, small_limits: true, ..Setup::default() }.run(async |w| {
        let replicas @ [a, b, c] = w.layout().placements[0].replicas;
        let held = || replicas.map(|node| w.cluster(node).entry_backlog().held);
        w.put(c, "an object that stays").await.unwrap();
        w.wait(10).await;
        let ([others, ..], all) = (held(), Vec::from_iter(0..200));
        let deleted = Vec::from_iter(all.iter().copied().filter(|&number| !stays(number)));
        let left = others + 200 - deleted.len() as u64;
        write_all(w, c, &all, pause, Some(Content::default())).await;
        w.until("all three hold every object", async || held() == [others + 200; 3]).await;
        let backups = [a, b].map(|node| (node, w.disk(node).image()));
        write_all(w, c, &deleted, pause, None).await;
        w.until("the tombstones are purged", async || held() == [left; 3]).await;
        w.wait(30).await;

        let doubts = mutation::times("damaged_range_is_opened");
        for (node, backup) in backups {
            w.restore_files(node, backup);
            w.restart(node).await;
            w.until("it is confirmed", async || w.is_ready(node)).await;
            w.until("it counts again", async || w.cluster(node).not_counting().is_empty()).await;
            assert_eq!(held(), [left; 3], "the entries that each replica holds");
            assert_eq!(mutation::times("damaged_range_is_opened"), doubts, "entries were taken for strays");
            w.wait(30).await;
        }
        for number in all {
            let found = w.on(a, move |cluster| async move { cluster.read(&key(number)).await }).await.unwrap();
            assert_eq!(found.entry.is_some_and(|entry| entry.content.is_some()), stays(number), "object {number}");
        }
    })
}

#[test]
fn restored_folders_bring_back_none_of_very_many_deleted_objects() {
    needs_rule("unnamed_extras_count", || restore_two_folders(Duration::from_millis(1), |_| false));
}

#[test]
fn restored_folders_keep_all_of_very_many_objects_beside_deleted_ones() {
    for pause in [0, 1].map(Duration::from_millis) {
        restore_two_folders(pause, |number| number % 7 > 0);
        restore_two_folders(pause, |number| number % 50 >= 25);
    }
}

/// Each source lacks some objects, so the joiner names what it holds to both, and has room for only a few.
#[test]
fn a_restored_folder_doubts_none_of_very_many_objects_that_its_sources_hold() {
    needs_rule("what_was_sent_is_no_extra", || {
        Setup { sites: 3, partitions: 1, small_limits: true, ..Setup::default() }.run(async |w| {
            let [a, b, c] = w.layout().placements[0].replicas;
            let _repair = stop_anti_entropy(w);
            let write =
                async |numbers: &[u64]| write_all(w, a, numbers, Duration::ZERO, Some(Content::default())).await;
            for first in (0..200).step_by(10) {
                write(&Vec::from_iter(first..first + 8)).await;
                w.wait(1).await;
                unknown_to(w, b, async || write(&[first + 8]).await).await;
                unknown_to(w, c, async || write(&[first + 9]).await).await;
            }
            let (held, doubts) = (w.cluster(a).entry_backlog().held, mutation::times("damaged_range_is_opened"));
            w.move_folder(a);
            recover(w, a).await;
            assert_eq!(mutation::times("damaged_range_is_opened"), doubts, "entries were taken for strays");
            assert_eq!(w.cluster(a).entry_backlog().held, held);
        })
    });
}
