//! Blocks on a line that is full.

use cobble_model::BLOCK_SIZE;
use cobble_sim::{Calls, needs_rule};

use super::*;

const QUEUE: Duration = Duration::from_millis(150);

/// Every call from the first site waits for `queue` more than its link takes. Small reads go on, and show it.
async fn queue_at_first_site(w: &World, queue: Duration) {
    for other in 1..w.setup().sites {
        w.net().set_round_trip(&w.site_name(0), &w.site_name(other), Duration::from_millis(50) + queue);
    }
    for number in 0..40 {
        w.get(w.site(0)[0], &format!("small{number}")).await.unwrap();
    }
}

fn four_sites() -> Setup {
    Setup { sites: 4, ..Setup::default() }
}

#[test]
fn on_a_full_line_blocks_take_turns_and_a_photo_does_not_wait_for_a_whole_backup() {
    needs_rule("blocks_take_turns", || {
        four_sites().run(async |w| {
            queue_at_first_site(w, Duration::ZERO).await;
            queue_at_first_site(w, QUEUE).await;
            let (node, door) = (w.site(0)[0], w.net().hold(Calls::named("HoldBlock")));
            let backup = Draft::begin(w, node, "backup").put(&noise(w, 12, BLOCK_SIZE));
            w.wait(1).await;
            assert!(wan_bytes(w, &["HoldBlock"]) < 5 * BLOCK_SIZE as u64);

            let photo = Draft::begin(w, node, "photo").put(&noise(w, 1, LARGE));
            door.release();
            photo.await.unwrap();
            assert!(wan_bytes(w, &["HoldBlock"]) < 10 * BLOCK_SIZE as u64);
            backup.await.unwrap();
        })
    });
}

#[test]
fn a_block_that_is_slow_to_leave_a_full_line_is_not_fetched_over_it_meanwhile() {
    needs_rule("own_site_comes_last", || {
        Setup::default().run(async |w| {
            queue_at_first_site(w, Duration::ZERO).await;
            queue_at_first_site(w, QUEUE).await;
            let doors = [1, 2].map(|site| w.net().hold(Calls::named("HoldBlock").to(w.site(site)[0])));
            let upload = Draft::begin(w, w.site(0)[0], "k").put(&noise(w, 1, LARGE));
            w.wait(60).await;
            assert_eq!(wan_bytes(w, &["FetchBlock"]), 0);
            drop(doors);
            upload.await.unwrap();
        })
    });
}

#[test]
fn a_third_copy_comes_from_the_holder_whose_line_is_free() {
    needs_rule("repair_keeps_off_a_full_line", || {
        four_sites().run(async |w| {
            // The first site's own calls are not held, or their answers would later show it a line without a queue.
            let fetches = w.nodes_except(&w.site(0)).into_iter().fold(Calls::named("FetchBlock"), Calls::from);
            let held_up = w.net().hold(fetches);
            queue_at_first_site(w, Duration::ZERO).await;
            let stored = store(w, w.site(1)[0], "k", noise(w, 16, LARGE)).await;
            queue_at_first_site(w, QUEUE).await;
            held_up.release();
            tokio::join!(stored.settles(w), queue_at_first_site(w, QUEUE));
            let served = w.net().traffic(|from, _, name| *from == w.site_name(0) && name == "FetchBlock");
            assert!(served.bytes < LARGE as u64, "{served:?}");
        })
    });
}

#[test]
fn an_upload_that_has_ended_does_not_leave_its_sites_looking_silent() {
    needs_rule("ended_transfer_leaves_no_silence", || {
        twelve_sites().run(async |w| {
            w.wait(30).await;
            let node = w.site(0)[0];
            let unanswered = w.net().hold(Calls::named("CheckCondition"));
            let slow = w.net().hold(Calls::named("HoldBlock"));
            let upload = Draft::begin(w, node, "k").put(&noise(w, 60, SMALL));
            tokio::time::sleep(Duration::from_millis(300)).await;
            drop(slow);
            upload.await.unwrap();
            drop(unanswered);
            w.wait(5).await;

            let delayed = ["Read", "Heartbeat"].map(|name| w.net().hold(Calls::named(name).from(node)));
            let reads: Vec<_> = (0..20).map(|number| w.get(node, &format!("k{number}"))).collect();
            w.wait(2).await;
            drop(delayed);
            try_join_all(reads).await.unwrap();
        })
    });
}

#[test]
fn two_hundred_transfers_that_wait_ask_their_peers_no_more_than_one_would() {
    needs_rule("transfers_share_a_check", || {
        Setup::default().run(async |w| {
            let (node, door) = (w.site(0)[0], w.net().hold(Calls::named("HoldBlock")));
            let mut uploads = Vec::new();
            for number in 0..200 {
                uploads.push(Draft::begin(w, node, &format!("k{number}")).put(&noise(w, 1, SMALL)));
                tokio::time::sleep(Duration::from_millis(7)).await;
            }
            let messages = || w.net().traffic(|_, _, name| name == "CheckCondition").messages;
            let before = messages();
            w.wait(5).await;
            // Two peers are each asked, and answer, at most five times a second.
            assert!((10..=2 * 2 * 5 * 5).contains(&(messages() - before)), "{}", messages() - before);
            door.release();
            try_join_all(uploads).await.unwrap();
        })
    });
}
