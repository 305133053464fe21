//! Buckets keep moving within one partition, so that some move always holds its watermarks.

use std::time::Duration;

use cobble_model::BLOCK_SIZE;
use cobble_sim::{Shows, known_issue};
use futures::future::join_all;
use tokio::time::sleep;

use crate::staging::{SEVERAL_COLLECTIONS, collecting};

/// Known issue 730.
#[test]
fn room_is_freed_while_moves_overlap() {
    known_issue(Shows::Always, "it was freed only once the moves had paused", overlapping_moves);
}

fn overlapping_moves() {
    collecting().run(async |w| {
        let node = w.replicas("")[0];
        let keep_moving = async |number: u64| {
            let bucket = w.create_bucket(node, &format!("moving-{number}")).await.unwrap();
            w.wait(5 * number).await;
            while w.elapsed() < Duration::from_secs(8 * SEVERAL_COLLECTIONS) {
                let _ = w.move_bucket(node, &bucket, 1).await;
                sleep(Duration::from_millis(500)).await;
            }
        };
        let put_and_delete = async {
            let bucket = w.create_bucket(node, "photos").await.unwrap();
            w.wait(20).await;
            w.objects(node).put(&bucket, "k", vec![7; BLOCK_SIZE - 1].into()).await.unwrap();
            // That comes before the reference's deadline, so only a resolved watermark can prove it dead.
            w.objects(node).delete(&bucket, "k").await.unwrap();
        };
        futures::join!(join_all((0..3).map(keep_moving)), put_and_delete);
        let was_freed = w.disk(node).image().blocks.is_empty();
        w.until("the blocks are freed", async || w.disk(node).image().blocks.is_empty()).await;
        assert!(was_freed, "it was freed only once the moves had paused");
    });
}
