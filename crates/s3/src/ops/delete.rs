//! Deleting objects and versions, one at a time or in a batch.

use std::{collections::BTreeMap, slice, sync::Arc};

use cobble_host::priority::{Priority, Urgency};
use cobble_objects::{Bucket, Condition, Removal, VersionId, lock::Authority};
use futures::{StreamExt, stream};
use s3s::dto::*;

use super::{Reply, reply};
use crate::{
    access::{Action, MAX_KEY_BYTES, denied},
    call::Call,
    conditions,
    dates::from_timestamp,
    error::{Refusal, Result},
    pending::{Deletion, Pending},
    strict::grammar::MAX_BATCH,
    versions,
};

/// A batch goes all at once, and takes a trip or two. Beside as much other work it goes this many at a time, which
/// takes a trip more and lets a client send eight batches side by side before the node is crowded.
const DELETES_WHEN_BUSY: usize = MAX_BATCH / 2;

/// One thing to delete.
struct Target {
    key: String,
    /// Otherwise the object is deleted, which under versioning only adds a delete marker.
    version: Option<VersionId>,
    condition: Condition,
}

/// What became of a target.
enum Outcome {
    /// With the delete marker that was made or deleted, if any.
    Deleted(Option<VersionId>),
    /// The version's lock or the target's condition was in the way.
    Kept(Refusal),
}

impl Target {
    fn action(&self, bucket: &Bucket) -> Action {
        Action::DELETE.on_version(bucket, self.version)
    }

    /// `None` if it has surely stayed.
    fn deletion(&self, result: &Result<Outcome>) -> Option<Deletion> {
        let marker = match result {
            Ok(Outcome::Deleted(marker)) => *marker,
            Err(refusal) if refusal.status().is_server_error() => None,
            _ => return None,
        };
        let version = self.version.or(marker).map(|id| id.to_string()).unwrap_or_default();
        Some(Deletion { key: self.key.clone(), version, is_done: result.is_ok() })
    }

    fn check(&self, call: &Call<'_>, bucket: &Bucket) -> Result<Authority> {
        call.may(bucket, self.action(bucket), Some(&self.key))?.then_some(()).ok_or_else(denied)?;
        call.condition(bucket, &self.key, self.condition.clone())?;
        call.authority(bucket, &self.key)
    }
}

/// The bucket, if the caller may delete any of the targets. The null version is just the object only as long as there is
/// no versioning, so whoever may not delete versions is judged by the record in force, and not by this node's copy.
async fn bucket_of(call: &Call<'_>, name: &str, targets: &[Target]) -> Result<Arc<Bucket>> {
    let (known, mut steps) = (call.bucket_for_any(name, targets, |it, bucket| (it.action(bucket), &it.key)).await?, 0);
    for target in targets.iter().filter(|it| it.version == Some(VersionId::Null) && known.versioning().is_none()) {
        call.pace(&known, &target.key, &mut steps).await?;
        if !call.may(&known, Action::DELETE_VERSION, Some(&target.key))? {
            let current = Box::pin(call.context.current_bucket(&call.payer, name)).await?;
            return if current.id == known.id {
                Ok(current)
            } else {
                Err(cobble_objects::Error::BucketReplaced.into())
            };
        }
    }
    Ok(known)
}

fn condition_of(object: &ObjectIdentifier) -> Condition {
    Condition {
        matches: object.e_tag.as_ref().map(|etag| conditions::etags(etag.as_strong().unwrap_or_default())),
        size: object.size.map(|size| size as u64),
        modified: object.last_modified_time.clone().map(from_timestamp),
        ..Condition::default()
    }
}

/// Deletes an object, or versions that are all of one key.
async fn delete(call: &Call<'_>, bucket: &Bucket, targets: &[(&Target, Authority)]) -> Result<Vec<Outcome>> {
    let Target { key, condition, .. } = targets[0].0;
    let versions: Vec<_> =
        targets.iter().filter_map(|(it, authority)| Some((it.version?, &it.condition, *authority))).collect();
    if versions.is_empty() {
        return Ok(vec![Outcome::Deleted(
            call.objects().delete_if(bucket, key, condition).await?.map(|it| it.version),
        )]);
    }
    let outcome = |(removal, (id, ..)): (_, &(VersionId, _, _))| match removal {
        Removal::Removed { was_marker } => Outcome::Deleted(was_marker.then_some(*id)),
        Removal::Absent => Outcome::Deleted(None),
        Removal::Locked(locked) => Outcome::Kept(locked.into()),
        Removal::Kept => Outcome::Kept(refusal!(PreconditionFailed, "A condition of the request does not hold.")),
    };
    Ok(call
        .objects()
        .delete_versions_with(bucket, key, &versions)
        .await?
        .into_iter()
        .zip(&versions)
        .map(outcome)
        .collect())
}

pub(crate) async fn delete_object(call: &Call<'_>, input: DeleteObjectInput) -> Reply<DeleteObjectOutput> {
    let target = Target { key: input.key, version: call.version()?, condition: conditions::of_change(&call.headers)? };
    let is_clear = !(call.headers.contains_key(super::rewind::REWIND) && target.version.is_some());
    require!(is_clear, InvalidRequest, "A rewind deletes no version.");
    let bucket = bucket_of(call, &input.bucket, slice::from_ref(&target)).await?;
    let marker = match delete(call, &bucket, &[(&target, target.check(call, &bucket)?)]).await?.pop() {
        Some(Outcome::Kept(refusal)) => return Err(refusal),
        Some(Outcome::Deleted(marker)) => marker,
        None => None,
    };
    reply(DeleteObjectOutput {
        delete_marker: marker.map(|_| true),
        version_id: marker.map(|id| id.to_string()).or_else(|| versions::shown(&bucket, target.version?)),
        ..Default::default()
    })
}

pub(crate) async fn delete_objects(call: &Call<'_>, input: DeleteObjectsInput) -> Reply<DeleteObjectsOutput> {
    let Delete { objects, quiet } = input.delete;
    let target = |object: ObjectIdentifier| {
        require!(object.key.len() <= MAX_KEY_BYTES, KeyTooLongError, "A key may have {MAX_KEY_BYTES} bytes.");
        Ok(Target {
            condition: condition_of(&object),
            version: versions::parse(object.version_id.as_deref().filter(|id| !id.is_empty()))?,
            key: object.key,
        })
    };
    let targets = objects.into_iter().map(target).collect::<Result<Vec<_>>>()?;
    let bucket = &bucket_of(call, &input.bucket, &targets).await?;

    targets.iter().flat_map(|target| target.version).try_for_each(|id| bucket.alias_in(id).map(drop))?;

    // The versions of one key go together, since each would otherwise wait for the one before.
    let (mut results, mut groups) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    let mut steps = 0;
    for (index, target) in targets.iter().enumerate() {
        for _judgement in 0..=u8::from(call.asks_to_bypass()) {
            call.pace(bucket, &target.key, &mut steps).await?;
        }
        match target.check(call, bucket) {
            Ok(authority) => groups
                .entry((&target.key, (target.version.is_none() || bucket.versioning().is_none()).then_some(index)))
                .or_default()
                .push((target, authority)),
            Err(refusal) => results.push((target, Err(refusal))),
        }
    }
    let admission = &call.context.admission;
    let is_busy = admission.weight_beside(&call.payer) >= MAX_BATCH || !call.objects().cpu().pace().is_zero();
    let at_once = targets.len().min(if is_busy { DELETES_WHEN_BUSY } else { MAX_BATCH });
    let _turn = admission.admit_many(&call.payer, at_once)?;
    let groups: Vec<_> = groups.into_values().collect();
    let window = admission.batch_window(&call.payer, MAX_BATCH);
    let presence = Pending::presence();
    let is_silent = || presence.as_ref().is_some_and(|it| it.leaves_a_probe_waiting());
    let deletions: Vec<_> = groups.iter().map(|group| window.run(|| delete(call, bucket, group), is_silent)).collect();
    // One refused call would waste all the others, so a batch is shed at the door or not at all.
    let outcomes: Vec<_> =
        Urgency::new(Priority::VITAL).scope(stream::iter(deletions).buffered(at_once).collect()).await;
    for (group, outcomes) in groups.iter().zip(outcomes) {
        match outcomes {
            Ok(outcomes) => results.extend(group.iter().map(|(target, _)| *target).zip(outcomes.into_iter().map(Ok))),
            Err(refusal) => results.extend(group.iter().map(|(target, _)| (*target, Err(refusal.repeated())))),
        }
    }

    call.note_batch(results.iter().filter_map(|(target, result)| target.deletion(result)).collect());
    let none_succeeded = results.iter().all(|(target, result)| result.is_err() && target.condition.is_none());
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    for (Target { key, version, .. }, result) in results {
        let (key, version_id) = (Some(key.clone()), version.map(|id| id.to_string()));
        match result {
            Ok(Outcome::Deleted(marker)) => deleted.push(DeletedObject {
                key,
                version_id,
                delete_marker: marker.map(|_| true),
                delete_marker_version_id: marker.map(|id| id.to_string()),
            }),
            // Clients retry a request that failed, but often overlook the failures inside one that succeeded.
            Err(refusal) if none_succeeded || refusal.status().is_server_error() => return Err(refusal),
            Ok(Outcome::Kept(refusal)) | Err(refusal) => {
                let (code, message) = (Some(refusal.0.code().as_str().into()), refusal.0.message().map(Into::into));
                errors.push(Error { code, message, key, version_id });
            }
        }
    }
    let deleted = Some(deleted).filter(|_| quiet != Some(true));
    reply(DeleteObjectsOutput { deleted, errors: Some(errors), ..Default::default() })
}
