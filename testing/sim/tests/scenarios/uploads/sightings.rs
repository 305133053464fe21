//! A gateway dies amid a completion, the key is deleted, and nothing is left of its history when the completion is repeated.

use cobble_objects::Etags;

use super::*;
use crate::staging::{SEVERAL_COLLECTIONS, collecting};

/// How a member finds out whether an upload's object is there.
#[derive(Clone, Copy, Debug)]
enum Look {
    Get,
    List,
    /// By a listing that shows only its common prefix.
    Folder,
    /// By a conditional write that is refused either way.
    Condition,
}

impl Scene<'_> {
    async fn shows(&self, upload: &Upload, look: Look) -> bool {
        let key = upload.key.clone();
        let shown = self.at(self.near, move |objects, bucket| async move {
            Ok(match look {
                Look::Get => objects.get(&bucket, &key).await?.is_some(),
                Look::List => {
                    let request = ListRequest { prefix: key, limit: 1, ..ListRequest::default() };
                    !objects.list(&bucket, request).await?.items.is_empty()
                }
                Look::Folder => {
                    let prefix = key.trim_end_matches("/film").into();
                    let request = ListRequest { prefix, delimiter: "/".into(), limit: 1, ..ListRequest::default() };
                    !objects.list(&bucket, request).await?.prefixes.is_empty()
                }
                Look::Condition => {
                    let never = Condition { matches: Some(Etags::Listed(Vec::new())), ..Condition::default() };
                    matches!(objects.delete_if(&bucket, &key, &never).await, Err(Error::PreconditionFailed))
                }
            })
        });
        shown.await.unwrap()
    }

    /// Whether any replica holds an object under the upload's key. No member has seen it for that.
    async fn has_stored(&self, upload: &Upload) -> bool {
        let entries = join_all(self.w.replicas("").map(|node| self.w.entries(node, PartitionId(0)))).await.concat();
        let objects = entries.into_iter().filter(|(key, it)| key.kind() == Kind::OBJECT && it.content.is_some());
        objects.into_iter().any(|(key, _)| key.name.ends_with(upload.key.as_bytes()))
    }

    /// Deletes the keys, and removes their tombstones and lineages.
    async fn forget(&self, uploads: &[Upload], by_a_move: bool) {
        if by_a_move {
            self.w.move_bucket(self.near, &self.bucket, 1).await.unwrap();
            self.w.wait(5).await;
        }
        join_all(uploads.iter().map(|upload| self.delete(upload))).await;
        self.w.buckets_have_moved().await;
        self.w.wait(2 * SEVERAL_COLLECTIONS).await;
    }

    async fn notes(&self) -> usize {
        let entries = self.w.entries(self.near, PartitionId(0)).await;
        entries.iter().filter(|(key, entry)| key.kind() == Kind::NOTE && entry.content.is_some()).count()
    }
}

fn repeat_after_a_look(look: Look, by_a_move: bool) {
    scene(collecting(), None, async |s| {
        let uploads = s.die_amid_completions(false, &Condition::default()).await;
        let shown = join_all(uploads.iter().map(|upload| s.shows(upload, look))).await;
        assert!(shown.contains(&true) && shown.contains(&false));
        s.forget(&uploads, by_a_move).await;
        for (upload, was_shown) in uploads.iter().zip(shown) {
            s.complete(s.near, upload).await.unwrap_or_else(|it| panic!("{upload:?}: {it:?}"));
            assert_eq!(s.held(upload).await, if was_shown { "" } else { "uploaded" }, "{upload:?} after a {look:?}");
        }
    });
}

#[test]
fn a_repetition_is_answered_however_late_it_comes() {
    needs_rule("completed_object_is_provisional", || repeat_after_a_look(Look::Get, false));
    repeat_after_a_look(Look::Get, true);
}

#[test]
fn a_repetition_does_not_bring_back_an_object_that_a_member_has_seen_in_any_way() {
    needs_rule("read_records_a_sighting", || repeat_after_a_look(Look::Get, false));
    needs_rule("listing_records_a_sighting", || repeat_after_a_look(Look::List, false));
    needs_rule("folder_records_a_sighting", || repeat_after_a_look(Look::Folder, false));
    needs_rule("swap_records_a_sighting", || repeat_after_a_look(Look::Condition, false));
}

#[test]
fn an_upload_that_nobody_has_seen_is_aborted_or_answered_and_never_answered_for_nothing() {
    for aborts in [false, true] {
        scene(collecting(), None, async |s| {
            let uploads = s.die_amid_completions(false, &Condition::default()).await;
            let stored = join_all(uploads.iter().map(|upload| s.has_stored(upload))).await;
            s.forget(&uploads, false).await;
            let mut unseen = 0;
            for (upload, was_stored) in uploads.iter().zip(stored) {
                let is_aborted = aborts && s.abort(s.near, upload).await.is_ok();
                let completed = s.complete(s.near, upload).await;
                assert!(if is_aborted { is_gone(&completed) } else { completed.is_ok() }, "{completed:?}");
                let is_made_now = s.held(upload).await == "uploaded";
                assert!(!(aborts && is_made_now) && (was_stored || is_aborted || is_made_now), "{upload:?}");
                unseen += usize::from(was_stored && (is_aborted || is_made_now));
            }
            assert!(unseen > 0, "no gateway died between its swap and its sighting");
        });
    }
}

#[test]
fn housekeeping_confirms_the_objects_of_dead_gateways_and_clears_the_sightings() {
    needs_rule("notes_are_cleared", || {
        scene(calm(), None, async |s| {
            let uploads = s.die_amid_completions(false, &Condition::default()).await;
            s.w.wait(25 * 60).await;
            let met = cobble_model::mutation::times("read_met_a_provisional_object");
            join_all(uploads.iter().map(|upload| s.get(upload))).await;
            assert!(met > 0 && met == cobble_model::mutation::times("read_met_a_provisional_object"));
            assert!(s.notes().await > 0);

            s.w.nodes().into_iter().for_each(|node| s.w.clock(node).set_error(2 * 24 * 60 * 60));
            s.w.wait(25 * 60).await;
            assert_eq!(s.notes().await, 0);
        });
    });
}
