//! An old version that has just gone from its key's head to the archive, when two replicas are lost.

use cobble_sim::{Shows, known_issue};

use super::*;
use crate::staging::{accept_loss, missing_writes};

/// Known issue 670.
#[test]
fn an_old_version_outlasts_a_loss_although_the_survivor_has_only_the_head_that_replaced_it() {
    known_issue(Shows::Always, "the old version is gone", || {
        scene_in(calm(), async |s| {
            let (w, [a, b, survivor]) = (s.w, s.w.replicas(""));
            let old = s.put().await;
            w.converge().await;
            let behind = (w.stop_repair(), missing_writes(w, &[survivor]));
            s.put().await;
            w.wait(2).await;
            [a, b].into_iter().for_each(|node| w.wipe(node));
            drop(behind);
            w.heal().await;
            w.wait(30).await;
            accept_loss(w, survivor, true).await.unwrap();
            w.wait(30).await;
            let bucket = s.bucket.clone();
            let found = w.as_member(survivor, move |it| async move { it.get_version(&bucket, "k", Some(old)).await });
            assert!(found.await.unwrap().is_some(), "the old version is gone");
        })
    });
}
