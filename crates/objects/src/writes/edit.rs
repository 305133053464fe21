//! Changing an object's tags or ACL, and expiring it. The body and its blocks stay as they are.
//!
//! Invariant: a change takes effect at most once, and no write that had failed before it began undoes it. So it is a swap,
//! which gives the object a stamp above any such write.
//!
//! An expiry is an [edit](cobble_model::edit), and the simulator can make a change one too, as its rival. Another proposer
//! may finish that without its gateway's knowledge, so each version names the requests that made its latest changes, and a
//! request looks for its own name before it tries again.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::{Edited, Swap};
use cobble_model::{
    Content, Entry, Stamp,
    format::encoded_len,
    mutation::{Limit, rule},
};
use futures::{FutureExt, future::try_join};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{
    Attributes, Bucket, Error, Object, Objects, Result, Usage, VersionId,
    entries::swap::Claims,
    schema::{
        body,
        object::{Editors, Head},
        versioning::Amendment,
    },
    versions::{archive::Seen, changes::Attempt},
};

/// How long a request waits for competing edits: several of them over the longest links, and less than clients wait.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for competing swaps, which go by age.
const SWAP_TIMEOUT: Duration = Duration::from_secs(20);
/// How many edits a version remembers: more than fit into the longest pause of a request that lost a ballot. They add
/// 160 bytes to a listing's row.
const MAX_EDITORS: Limit = Limit::new(32, 8);

impl Object {
    /// Who made the edit of the version stamped `edited`, if this later one remembers.
    fn editor_of(&self, edited: Stamp) -> Option<u32> {
        let since = self.stamp.edits().checked_sub(edited.edits() + 1)?;
        self.editors.0.get(since as usize).copied().filter(|_| self.stamp.unedited() == edited.unedited())
    }
}

/// Why a change was not made to what a key holds.
enum Obstacle {
    Versions,
    /// It needs room for this many more bytes.
    Quota(u64),
    Failure(Error),
}

impl Objects {
    /// Changes some attributes of `object`, which this request has read. If it has been replaced since, `change` is
    /// made to whatever has taken its place.
    pub async fn edit(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        object: Object,
        change: impl Fn(&mut Attributes) + Sync,
    ) -> Result<()> {
        self.edit_version(bucket, (key, None), object, change).await.map(drop)
    }

    /// The same for the version with this id, if there is one. Returns the id of the version that was changed.
    pub async fn edit_version(
        self: &Arc<Self>,
        bucket: &Bucket,
        (key, id): (&str, Option<VersionId>),
        object: Object,
        change: impl Fn(&mut Attributes) + Sync,
    ) -> Result<VersionId> {
        // Giving up at any point is as safe as dying there.
        let limit = |limit| if rule("edit_gives_up_in_time") { limit } else { Duration::MAX };
        let edited = if object.is_versioned {
            Ok(Ok(ControlFlow::Continue(())))
        } else if rule("change_of_tags_is_a_swap") {
            timeout(limit(SWAP_TIMEOUT), Box::pin(self.swap_attributes(bucket, key, object, &change))).await
        } else {
            timeout(limit(CONTENTION_TIMEOUT), Box::pin(self.edit_in_turn(bucket, key, object, &change))).await
        };
        match edited.unwrap_or(Err(Error::Contended))? {
            ControlFlow::Break(()) => Ok(VersionId::Null),
            ControlFlow::Continue(()) => Box::pin(self.amend_version(bucket, (key, id), change)).await,
        }
    }

    /// The content of `object` after a change, and by how many bytes it has grown.
    fn changed(&self, object: Object, editor: u32, change: impl Fn(&mut Attributes)) -> (Content, u64) {
        let Object { summary, mut attributes, editors, data, .. } = object;
        let had = encoded_len(&attributes);
        change(&mut attributes);
        let editors = Editors([editor].into_iter().chain(editors.0).take(MAX_EDITORS.get()).collect());
        let head = Head {
            editors,
            modified: Some(summary.modified),
            began: summary.began,
            ..Head::new(summary.size, summary.etag, &attributes)
        };
        (data.content(&head, &attributes, self.cluster.format()), head.metadata.saturating_sub(had))
    }

    /// Changes whatever object the key holds when the swap has its turn, so that overwrites cannot starve it. It continues
    /// if the key turns out to have versions, before anything has changed.
    async fn swap_attributes(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        seen: Object,
        change: impl Fn(&mut Attributes) + Sync,
    ) -> Result<ControlFlow<()>> {
        let (entry_key, editor, born) = (bucket.object_key(key), self.cluster.random() as u32, Some(self.now()));
        let (mut room, mut covered) = (self.reservation(bucket), self.changed(seen, editor, &change).1);
        loop {
            room.cover(Usage { metadata: covered, ..Usage::default() }).await?;
            let obstacle = Mutex::new(Obstacle::Versions);
            let test = |current: Option<(Stamp, &Bytes)>| {
                *obstacle.lock() = Obstacle::Failure(Error::NoSuchKey);
                current.is_some()
            };
            let changed = |entry: Entry| {
                let object = Object::decode(entry_key.clone(), entry).and_then(|it| it.ok_or(Error::NoSuchKey));
                let object = Some(object.map_err(Obstacle::Failure)?).filter(|it| !it.is_versioned);
                let (content, growth) = self.changed(object.ok_or(Obstacle::Versions)?, editor, &change);
                if growth > covered { Err(Obstacle::Quota(growth)) } else { Ok(content) }
            };
            let remake = |entry| changed(entry).map_err(|why| *obstacle.lock() = why).ok();
            let swap = Swap {
                remake: Some(&remake),
                keeps_blocks: true,
                frees_room: covered == 0,
                passes_fence: true,
                born,
                ..Swap::new(None, &test)
            };
            match room.spend(self.swap_in_turn(bucket, &entry_key, swap, None)).await {
                Ok(Some(_)) => return Ok(ControlFlow::Break(())),
                Ok(None) => match obstacle.into_inner() {
                    Obstacle::Versions => return Ok(ControlFlow::Continue(())),
                    Obstacle::Quota(growth) => covered = growth,
                    Obstacle::Failure(error) => return Err(error),
                },
                Err(Error::Conflict) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The same by an edit.
    async fn edit_in_turn(
        self: &Arc<Self>,
        bucket: &Bucket,
        key: &str,
        mut object: Object,
        change: impl Fn(&mut Attributes),
    ) -> Result<ControlFlow<()>> {
        let (entry_key, editor) = (bucket.object_key(key), self.cluster.random() as u32);
        let queue = self.queues.of(&entry_key);
        let _turn = match queue.try_lock() {
            Ok(turn) => turn,
            Err(_) => {
                let turn = queue.lock().await;
                object = self.get_current(bucket, key).await?.ok_or(Error::NoSuchKey)?;
                turn
            }
        };
        let mut room = self.reservation(bucket);
        for losses in 0.. {
            if object.is_versioned {
                return Ok(ControlFlow::Continue(()));
            }
            let (began, Object { summary, mut attributes, stamp, place, editors, data, .. }) = (Instant::now(), object);
            let had = encoded_len(&attributes);
            let expiry = bucket.settings.expiry(key, &summary, &attributes.tags);
            let spares = expiry.is_none_or(|(time, _)| time > self.cluster.times().of_rules());
            change(&mut attributes);
            let editors = Editors([editor].into_iter().chain(editors.0).take(MAX_EDITORS.get()).collect());
            let modified = Some(summary.modified).filter(|&modified| modified != stamp.date());
            let head =
                Head { editors, modified, began: summary.began, ..Head::new(summary.size, summary.etag, &attributes) };
            room.cover(Usage { metadata: head.metadata.saturating_sub(had), ..Usage::default() }).await?;
            let content = data.content(&head, &attributes, self.cluster.format());
            let current = match room.spend(self.edit_entry(bucket, (&place, stamp), Some(content), spares)).await? {
                None => self.get_current(bucket, key).await?,
                Some(Edited::Made) => return Ok(ControlFlow::Break(())),
                Some(Edited::Unknown) if rule("edit_looks_for_itself") => {
                    let current = self.get_current(bucket, key).await?;
                    // A move keeps a version's editors, but not the stamp that says whose edit is which.
                    let has_moved_on = |it: &Object| it.place != place && it.editors.0.contains(&editor);
                    if current.as_ref().is_some_and(has_moved_on)
                        || current.as_ref().and_then(|current| current.editor_of(stamp)).ok_or(Error::Contended)?
                            == editor
                    {
                        return Ok(ControlFlow::Break(()));
                    }
                    current
                }
                Some(Edited::NotMade | Edited::Unknown) => {
                    // An object that is gone has no competing edits to wait for.
                    let is_there = async { self.get_current(bucket, key).await?.ok_or(Error::NoSuchKey) };
                    try_join(self.cluster.back_off(began, losses).map(Ok), is_there).await?;
                    self.get_current(bucket, key).await?
                }
            };
            object = current.ok_or(Error::NoSuchKey)?;
        }
        Err(Error::Contended)
    }

    /// Changes the tags or the ACL of the version with this id, or else of the current one, and returns its id.
    async fn amend_version<'k>(
        self: &Arc<Self>,
        bucket: &Bucket,
        (key, id): (&'k str, Option<VersionId>),
        change: impl Fn(&mut Attributes),
    ) -> Result<VersionId> {
        let change = &change;
        let attempt = |seen: Seen<'k>| async move {
            let number = seen.history().and_then(|it| id.map_or(Some(it.current), |id| id.number(it)));
            let Some((number, (current, history))) = number.zip(seen.current.as_ref()) else {
                return Ok(Attempt::Done(None));
            };
            let Some(version) = self.version_under(&seen, number).await?.filter(|it| !it.head.is_marker) else {
                return self.unless_moved(&seen, None).await;
            };
            let mut attributes = body::decode(&version.body)?.0;
            change(&mut attributes);
            let to = Amendment { tags: attributes.tags, acl: attributes.acl };
            let amended = version.amended(&to)?;
            let metadata = amended.head.metadata.saturating_sub(version.head.metadata);
            let mut room = self.reserve(bucket, Usage { metadata, ..Usage::default() }).await?;
            if !self.settle(&seen, false).await? {
                return Ok(Attempt::Again);
            }
            let (token, is_old) = (self.token_after(&seen), number != history.current);
            let next = if is_old {
                (current, history.amending(token, number, to))
            } else {
                (&amended, history.settled(token))
            };
            let claims = if metadata > 0 { Claims::KeptAndGrown } else { Claims::Kept };
            let is_made = room.spend(self.step(&seen, Some(next), claims)).await?;
            Ok(Attempt::done_if(is_made, Some((VersionId::of(number, history), is_old))))
        };
        let absent = if id.is_some() { Error::NoSuchVersion } else { Error::NoSuchKey };
        let (id, is_old) = self.change_versions(bucket, key, attempt).await?.ok_or(absent)?;
        if is_old {
            self.follow_up(bucket, key).await;
        }
        Ok(id)
    }

    /// Deletes this version, if it has been neither replaced nor edited.
    pub async fn expire(&self, bucket: &Bucket, seen: &Object) -> Result<Edited> {
        Ok(self.edit_entry(bucket, (&seen.place, seen.stamp), None, false).await?.unwrap_or(Edited::NotMade))
    }
}
