//! An upload's entry is among those that an accepted loss must keep.

use cobble_model::shard_move::Stage;
use cobble_sim::Calls;

use super::*;
use crate::staging::accept_loss;

/// The survivor promises a ballot for the upload in the new set, and gets none of its entries.
#[test]
fn an_upload_whose_completion_has_begun_amid_a_move_is_not_ended_by_a_loss() {
    needs_rule("loss_copies_the_head_under_a_promise", || {
        scene(calm(), None, async |s| {
            let (upload, [a, b, survivor]) = (&s.uploads("k", 1).await[0], s.w.replicas(""));
            let is_at = async |stage| s.w.known_record(a, &s.bucket).moving_to().is_some_and(|it| it.0 == stage);
            s.w.move_bucket(s.far, &s.bucket, 1).await.unwrap();
            s.w.until("it drains", async || is_at(Stage::Draining).await).await;
            let stalled = s.w.net().lose(Calls::named("Read").from(s.far));
            s.w.until("it copies", async || is_at(Stage::Copying).await).await;
            let calls = ["Store", "AcceptSwap", "AcceptAndStay", "PullSwap"];
            let behind = (s.w.stop_repair(), calls.map(|it| s.w.net().lose(Calls::named(it).to(survivor))));
            s.complete(a, upload).await.unwrap();
            s.w.wait(2).await;
            [a, b].into_iter().for_each(|node| s.w.wipe(node));
            drop(behind);
            s.w.heal().await;
            s.w.wait(30).await;
            accept_loss(s.w, survivor, true).await.unwrap();
            s.w.wait(30).await;
            s.complete(a, upload).await.unwrap();
            drop(stalled);
            s.w.buckets_have_moved().await;
            assert_eq!(s.held(upload).await, "uploaded");
        })
    });
}
