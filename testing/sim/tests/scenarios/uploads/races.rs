//! A completion beside another, an abort, a plain write, or the end of its right.

use cobble_cluster::requester::{Requester, Withdrawn, on_behalf_of};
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
    needs_rule("abort_waits_for_attempts", || {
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
    needs_rule("attempt_replaces_only_its_base", || {
        for (setup, wait) in [(calm(), 0), (collecting(), SEVERAL_COLLECTIONS)] {
            scene(setup, None, async |s| {
                let upload = &s.uploads("k", 1).await[0];
                s.delete(upload).await;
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
