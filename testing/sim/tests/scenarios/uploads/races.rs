//! A completion beside another, an abort, a plain write, or the end of its right.

use cobble_cluster::requester::{Requester, Withdrawn, on_behalf_of};
use cobble_model::shard_move::Stage;
use cobble_sim::Calls;
use futures::future::BoxFuture;
use tokio::time::sleep;

use super::*;
use crate::staging::{SEVERAL_COLLECTIONS, collecting};

/// Runs `race` on one upload after another, with a head start that grows by half a trip.
async fn with_every_head_start(s: &Scene<'_>, race: impl AsyncFn(&Upload, Duration)) {
    for (number, upload) in s.uploads("k", 40).await.iter().enumerate() {
        race(upload, ROUND_TRIP / 2 * number as u32).await;
    }
}

#[test]
fn two_completions_give_one_answer_and_a_deletion_after_either_stays() {
    for (mode, moves) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        scene(calm(), mode, async |s| {
            if moves {
                s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
            }
            with_every_head_start(&s, async |upload, head_start| {
                let first = s.complete(s.far, upload);
                sleep(head_start).await;
                let second = s.complete(s.near, upload).await.unwrap();
                assert_eq!(s.held(upload).await, "uploaded");
                s.delete(upload).await;
                assert_eq!(first.await.unwrap().version, second.version);
                assert_eq!(s.held(upload).await, "");
            })
            .await;
        });
    }
}

#[test]
fn of_a_completion_and_an_abort_exactly_one_succeeds() {
    needs_rule("abort_spends_the_permit", || {
        for mode in MODES {
            scene(calm(), mode, async |s| {
                with_every_head_start(&s, async |upload, head_start| {
                    let completion = s.complete(s.far, upload);
                    sleep(head_start).await;
                    let (aborted, completed) = (s.abort(s.near, upload).await, completion.await);
                    assert!(aborted.is_ok() != completed.is_ok() && (is_gone(&aborted) || is_gone(&completed)));
                    assert_eq!(s.held(upload).await, if aborted.is_ok() { "" } else { "uploaded" });
                })
                .await;
            });
        }
    });
}

#[test]
fn a_slow_attempt_does_not_take_a_deleted_object_for_the_absence_that_it_read() {
    needs_rule("completion_keeps_to_its_permit", || {
        for (setup, wait) in [(calm(), 0), (collecting(), SEVERAL_COLLECTIONS)] {
            scene(setup, None, async |s| {
                let upload = &s.uploads("k", 1).await[0];
                let delay = s.w.net().hold(Calls::named("PrepareSwap").from(s.far));
                let slow = s.complete(s.far, upload);
                delay.catches(1).await;
                s.w.pause(s.far);
                s.complete(s.near, upload).await.unwrap();
                s.delete(upload).await;
                s.w.wait(wait).await;
                delay.release();
                s.w.resume(s.far);
                _ = slow.await;
                assert_eq!(s.held(upload).await, "");
            });
        }
    });
}

#[test]
fn a_completion_and_a_plain_write_beside_it_both_succeed() {
    for mode in MODES {
        scene(calm(), mode, async |s| {
            with_every_head_start(&s, async |upload, head_start| {
                let completion = s.complete(s.far, upload);
                sleep(head_start).await;
                s.put(upload, "plain").await;
                let (answer, held) = (completion.await.unwrap(), s.held(upload).await);
                assert!(held == "plain" || held == "uploaded");
                assert_eq!(s.complete(s.near, upload).await.unwrap().version, answer.version);
                assert_eq!(s.held(upload).await, held);
            })
            .await;
        });
    }
}

#[test]
fn nor_does_it_take_a_tombstone_that_a_move_has_left_behind_for_that_absence() {
    needs_rule("permit_holds_in_one_set", || {
        scene(calm(), None, async |s| {
            let upload = &s.uploads("k", 1).await[0];
            let delay = s.w.net().hold(Calls::named("PrepareSwap").from(s.far));
            let slow = s.complete(s.far, upload);
            delay.catches(1).await;
            s.abort(s.near, upload).await.unwrap();
            s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
            s.w.wait(1).await;
            let has_left =
                async || s.w.known_record(s.far, &s.bucket).moving_to().is_none_or(|it| it.0 >= Stage::Copying);
            s.w.until("the old set is final", has_left).await;
            delay.release();
            _ = slow.await;
            assert_eq!(s.held(upload).await, "");
        });
    });
}

#[test]
fn a_completion_whose_object_was_deleted_unseen_and_an_abort_do_not_both_succeed() {
    needs_rule("upload_changes_as_it_was_read", || {
        scene(calm(), None, async |s| {
            let upload = &s.uploads("k", 1).await[0];
            let unheard = s.w.net().hold(Calls::named("AcceptSwap").from(s.far).replies());
            let completion = s.complete(s.far, upload);
            unheard.catches(3).await;
            s.delete(upload).await;
            s.abort(s.near, upload).await.unwrap();
            unheard.release();
            assert!(is_gone(&completion.await));
        });
    });
}

#[test]
fn a_completion_succeeds_although_its_key_is_overwritten_all_the_time() {
    needs_rule("permit_runs_ahead_of_a_busy_key", || {
        scene(calm(), None, async |s| {
            let uploads = s.uploads("k", 5).await;
            for upload in &uploads {
                tokio::select! {
                    biased;
                    completed = s.complete(s.far, upload) => assert_eq!(completed.unwrap().etag, UPLOADED),
                    () = async { loop { s.put(upload, "plain").await } } => {}
                }
            }
        });
    });
}

#[test]
fn an_upload_that_has_outlasted_tombstones_is_completed() {
    for mode in MODES {
        scene(collecting(), mode, async |s| {
            let upload = &s.uploads("k", 1).await[0];
            s.w.wait(2 * SEVERAL_COLLECTIONS).await;
            s.complete(s.far, upload).await.unwrap();
            let (object, body) = s.get(upload).await.unwrap();
            assert!(body == "uploaded" && object.is_known_by(object.last_modified()));
        });
    }
}

struct Revoked;

impl Requester for Revoked {
    fn passes_at_once(&self) -> bool {
        false
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        Box::pin(async { Err(Withdrawn::Forbidden.into()) })
    }

    fn note_progress(&self) {}
}

#[test]
fn a_completion_that_was_forbidden_does_not_come_to_count_as_made() {
    for mode in MODES {
        scene(calm(), mode, async |s| {
            let upload = &s.uploads("k", 1).await[0];
            let forbidden = s.at(s.far, |objects, bucket| {
                on_behalf_of(Arc::new(Revoked), complete(objects, bucket, upload.clone(), Condition::default()))
            });
            assert!(forbidden.await.is_err());
            s.put(upload, "plain").await;
            s.complete(s.near, upload).await.unwrap();
            assert_eq!(s.held(upload).await, "uploaded");
        });
    }
}

#[test]
fn a_completion_that_waits_for_its_blocks_holds_up_no_other_write_of_its_key() {
    needs_rule("slow_blocks_leave_the_queue", || {
        for mode in MODES {
            scene(calm(), mode, async |s| {
                let upload = &s.uploads("k", 1).await[0];
                let unclaimed = s.w.net().hold(cobble_sim::Calls::named("AdoptBlocks").from(s.near));
                let completion = s.complete(s.near, upload);
                s.w.wait(1).await;
                s.put_if(upload, "first", Condition::absent()).await;
                s.delete(upload).await;
                s.put(upload, "last").await;
                assert_eq!(s.held(upload).await, "last");
                drop(unclaimed);
                completion.await.unwrap();
                assert_eq!(s.held(upload).await, "uploaded");
            });
        }
    });
}
