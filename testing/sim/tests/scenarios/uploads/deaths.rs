//! A gateway dies between each two steps of a completion.

use cobble_model::{mutation, shard_move::Stage};
use cobble_objects::{DAY, Etags, Rule, VersionId};
use cobble_sim::Calls;
use tokio::time::sleep;

use super::*;
use crate::staging::{SEVERAL_COLLECTIONS, collecting};

/// More half trips than the longest completion takes.
const MOMENTS: usize = 54;

impl Scene<'_> {
    /// Begins to complete uploads half a trip apart, and then cuts their gateway's power. With `replaces`, each key
    /// holds an object beforehand.
    pub(super) async fn die_amid_completions(&self, replaces: bool, on: &Condition) -> Vec<Upload> {
        let uploads = self.uploads(&format!("{replaces}/"), MOMENTS).await;
        join_all(uploads.iter().filter(|_| replaces).map(|upload| self.put(upload, "earlier"))).await;
        for upload in &uploads {
            drop(self.complete_if(self.far, upload, on));
            sleep(ROUND_TRIP / 2).await;
        }
        self.w.restart(self.far).await;
        self.w.wait(1).await;
        uploads
    }

    /// The same. Each upload comes with its object, if that can be read.
    pub(super) async fn interrupted(&self, replaces: bool, on: &Condition) -> Vec<(Upload, Option<Summary>)> {
        let uploads = self.die_amid_completions(replaces, on).await;
        let objects = join_all(uploads.iter().map(|upload| self.get(upload))).await;
        let made: Vec<_> = objects.into_iter().map(|it| it.map(|it| it.0).filter(|it| it.etag == UPLOADED)).collect();
        assert!(made[0].is_some() && made[MOMENTS - 1].is_none(), "the moments span a whole completion");
        uploads.into_iter().zip(made).collect()
    }

    /// Repeats the completion twice. It must give one answer, which names the object that was `made`, if any was.
    pub(super) async fn repeat(&self, upload: &Upload, made: Option<Summary>, on: &Condition) {
        let answer = self.complete_if(self.near, upload, on).await.unwrap_or_else(|it| panic!("{upload:?}: {it:?}"));
        assert_eq!(answer.version, made.unwrap_or(answer).version);
        assert_eq!(self.complete_if(self.near, upload, on).await.unwrap(), answer);
    }
}

fn in_every_mode(setup: &Setup, scenario: impl AsyncFn(&Scene, bool)) {
    for mode in MODES {
        scene(setup.clone(), mode, async |s| {
            for replaces in [false, true] {
                scenario(&s, replaces).await;
            }
        });
    }
}

fn holding(replaces: bool) -> Condition {
    if replaces { Condition::matching(Etag::default()) } else { Condition::absent() }
}

#[test]
fn the_next_request_finishes_what_a_dead_gateway_began_and_makes_one_version() {
    for mode in MODES {
        scene(calm(), mode, async |s| {
            for (replaces, on) in [(false, Condition::absent()), (true, Condition::default())] {
                for (upload, made) in s.interrupted(replaces, &on).await {
                    s.repeat(&upload, made, &on).await;
                    assert_eq!(s.held(&upload).await, "uploaded");
                }
            }
            let (keys, earlier) = (2 * MOMENTS as u64, if mode == MODES[1] { MOMENTS as u64 } else { 0 });
            let Usage { bytes, objects, uploads, .. } = s.usage().await;
            assert_eq!((bytes, objects, uploads), (8 * keys + 7 * earlier, keys + earlier, 0));
        });
    }
}

#[test]
fn a_repetition_undoes_no_write_that_replaced_the_object() {
    for rule in ["completed_object_is_provisional", "step_ends_the_upload_first"] {
        needs_rule(rule, || {
            in_every_mode(&calm(), async |s, replaces| {
                let (on, later) = (Condition::default(), if replaces { "later" } else { "" });
                for (upload, made) in s.interrupted(replaces, &on).await {
                    if replaces {
                        s.put(&upload, later).await
                    } else {
                        s.delete(&upload).await
                    }
                    s.repeat(&upload, made, &on).await;
                    let expected = if made.is_some() { later } else { "uploaded" };
                    assert_eq!(s.held(&upload).await, expected, "{upload:?}");
                }
            });
        });
    }
}

#[test]
fn a_conditional_write_in_between_is_neither_undone_nor_taken_to_have_replaced_the_upload() {
    in_every_mode(&calm(), async |s, replaces| {
        let on = if replaces { Condition::default() } else { Condition::absent() };
        for (upload, made) in s.interrupted(replaces, &on).await {
            let any = Condition { matches: Some(Etags::Any), ..Condition::default() };
            s.put_if(&upload, "later", if made.is_some() { any } else { holding(replaces) }).await;
            if made.is_none() && !replaces {
                let refused = s.complete_if(s.near, &upload, &on).await;
                assert!(matches!(refused, Err(Failure::Objects(Error::PreconditionFailed))), "{refused:?}");
            }
            s.repeat(&upload, made, &Condition::default()).await;
            assert_eq!(s.held(&upload).await, if made.is_some() { "later" } else { "uploaded" });
        }
    });
}

#[test]
fn a_conditional_completion_that_a_plain_write_follows_is_not_made_again_or_can_be_aborted() {
    in_every_mode(&calm(), async |s, replaces| {
        for (upload, made) in s.interrupted(replaces, &holding(replaces)).await {
            s.delete(&upload).await;
            s.put(&upload, "later").await;
            if made.is_some() {
                s.repeat(&upload, made, &holding(replaces)).await;
            } else {
                let refused = s.complete_if(s.near, &upload, &Condition::absent()).await;
                assert!(matches!(refused, Err(Failure::Objects(Error::PreconditionFailed))), "{refused:?}");
                s.abort(s.near, &upload).await.unwrap();
            }
            assert_eq!(s.held(&upload).await, "later");
        }
    });
}

#[test]
fn a_version_that_was_deleted_for_good_is_not_made_again() {
    scene(collecting(), Some(Versioning::Enabled), async |s| {
        let interrupted = s.interrupted(false, &Condition::default()).await;
        for (Upload { key, .. }, made) in interrupted.clone() {
            let id = made.map_or(VersionId::Null, |made| made.version);
            let deletion = s.at(s.near, move |objects, bucket| async move {
                objects.delete_versions(&bucket, &key, &[(id, &Condition::default())]).await
            });
            deletion.await.unwrap();
        }
        s.w.wait(SEVERAL_COLLECTIONS).await;
        for (upload, made) in interrupted {
            s.repeat(&upload, made, &Condition::default()).await;
            assert_eq!(s.held(&upload).await, if made.is_some() { "" } else { "uploaded" });
        }
    });
}

#[test]
fn an_abort_succeeds_exactly_where_the_object_was_not_made() {
    in_every_mode(&calm(), async |s, replaces| {
        for (upload, made) in s.interrupted(replaces, &Condition::default()).await {
            let (aborted, completed) = (s.abort(s.near, &upload).await, s.complete(s.near, &upload).await);
            assert_eq!((aborted.is_ok(), completed.is_ok()), (made.is_none(), made.is_some()));
            assert!(is_gone(&aborted) || is_gone(&completed));
            assert_eq!(s.held(&upload).await == "uploaded", made.is_some());
        }
    });
}

#[test]
fn a_lifecycle_rule_ends_every_upload_and_takes_no_answer_away() {
    in_every_mode(&calm(), async |s, replaces| {
        let interrupted = s.interrupted(replaces, &Condition::default()).await;
        let tidied = s.at(s.near, |objects, bucket| async move {
            let rule = Rule { abort_after_days: Some(1), ..Rule::default() };
            let bucket = objects.configure(&bucket, |settings| settings.lifecycle = vec![rule.clone()]).await?;
            objects.tidy(&bucket, objects.now() + 3 * DAY).await
        });
        tidied.await.unwrap();
        assert_eq!(s.usage().await.uploads, 0);
        for (upload, made) in interrupted {
            assert_eq!(s.complete(s.near, &upload).await.ok().map(|it| it.version), made.map(|it| it.version));
            assert_eq!(s.held(&upload).await == "uploaded", made.is_some());
        }
    });
}

/// Every other key whose object was made is deleted, and all are repeated once `meanwhile` has removed the tombstones.
async fn repeat_after(s: &Scene<'_>, meanwhile: impl Future) {
    let interrupted = s.interrupted(false, &Condition::default()).await;
    let is_deleted = |number: usize| number.is_multiple_of(2) && interrupted[number].1.is_some();
    join_all((0..MOMENTS).filter(|&number| is_deleted(number)).map(|number| s.delete(&interrupted[number].0))).await;
    meanwhile.await;
    for (number, (upload, made)) in interrupted.iter().enumerate() {
        s.repeat(upload, *made, &Condition::default()).await;
        assert_eq!(s.held(upload).await, if is_deleted(number) { "" } else { "uploaded" });
    }
}

#[test]
fn a_repetition_revives_nothing_once_the_tombstones_have_gone() {
    let mut setup = calm();
    setup.tuning.collection_delay = Duration::from_secs(25 * 60);
    scene(setup, None, async |s| repeat_after(&s, s.w.wait(75 * 60)).await);
}

#[test]
fn nor_once_a_move_has_left_them_behind() {
    for mode in MODES {
        scene(calm(), mode, async |s| {
            let moved = async {
                s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
                s.w.wait(1).await;
                s.w.buckets_have_moved().await;
            };
            repeat_after(&s, moved).await;
        });
    }
}

fn die_during_a_move(mode: Option<Versioning>, stage: Stage) {
    scene(calm(), mode, async |s| {
        s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
        while s.w.known_record(s.near, &s.bucket).moving_to().is_none_or(|(now, _)| now != stage) {
            sleep(ROUND_TRIP).await;
        }
        repeat_after(&s, async {}).await;
    });
}

#[test]
fn a_gateway_may_die_at_any_stage_of_a_move_under_versioning() {
    for stage in [Stage::Draining, Stage::Freezing] {
        MODES[1..].iter().for_each(|&mode| die_during_a_move(mode, stage));
    }
}

#[test]
fn a_gateway_may_die_at_any_stage_of_a_move_without_versioning() {
    for stage in [Stage::Draining, Stage::Freezing] {
        die_during_a_move(None, stage);
    }
}

#[test]
fn a_completion_that_was_interrupted_can_be_answered_after_a_plain_write() {
    for on in [Condition::default(), Condition::absent()] {
        scene(calm(), None, async |s| {
            for (upload, made) in s.interrupted(false, &on).await {
                s.put(&upload, "later").await;
                s.repeat(&upload, made, &Condition::default()).await;
            }
        });
    }
}

#[test]
fn a_gateway_that_knows_of_the_fence_and_not_yet_of_versioning_ends_the_upload_whose_object_it_replaces() {
    needs_rule("fence_ends_the_upload_too", || {
        let _unaware = mutation::without("write_takes_the_latest_record");
        scene(calm(), None, async |s| {
            // The request that turns versioning on changes the bucket's record, and then seals no shard with that.
            let (setter, fencing) = (s.far, s.w.net().hold(Calls::named("LatestStamp")));
            let _enabling = s.w.set_versioning(setter, &s.bucket, Versioning::Enabled);
            fencing.catches(1).await;
            let (fenced, _unsealed) =
                (s.w.known_record(setter, &s.bucket), s.w.net().lose(Calls::named("Store").from(setter)));
            fencing.release();
            let has_heard = |node| s.w.known_record(node, &s.bucket).versioning().is_some();
            s.w.until("the others have heard", async || has_heard(s.near) && has_heard(s.far)).await;

            let interrupted = s.interrupted(false, &Condition::default()).await;
            let replace = |(upload, _): &(Upload, _)| {
                let (key, fenced) = (upload.key.clone(), fenced.clone());
                s.w.as_member(s.near, |it| async move { it.put(&fenced, &key, "later".into()).await })
            };
            join_all(interrupted.iter().map(replace)).await.into_iter().for_each(|put| _ = put.unwrap());
            for (upload, made) in interrupted {
                s.repeat(&upload, made, &Condition::default()).await;
                assert_eq!(s.held(&upload).await, if made.is_some() { "later" } else { "uploaded" });
            }
        });
    });
}
