//! Keeping the versions that have left one of this replica's entries before they have reached the other.
//!
//! A version moves between its key's [head and archive](cobble_model::versions) by two writes, which a replica that is behind
//! may get in the wrong order. It then keeps the **displaced** version in a table of its own. No vote, read or pull looks
//! there. Only an accepted loss does, and puts the version into the archive.
//!
//! Only a head says which version is `null`. So that table also notes which was, until the archive has its deletion. Otherwise a
//! loss would bring it back under a number that no client was ever given.
//!
//! Every replica does so, whether it counts or not. But one that does not may have missed a deletion of which nothing is left.
//! So it drops these rows at the end of its join: its two sources have then brought the other write, if there was one.
//!
//! Invariant: a replica gives up a version only for a write or a resolved watermark which shows that it was deleted.

use std::sync::Arc;

use bytes::Bytes;
use cobble_host::{DiskError, Rows, Scan};
use cobble_model::{
    Content, Entry, Key, Kind, PartitionId, Watermark,
    damage::ALL_NAMES,
    mutation::{Limit, reached, rule},
    ranges::Ranges,
    reconciliation::HeldHead,
    record,
    versions::{Number, Token, archived_key, head_and_number, is_removed_copy},
};
use cobble_peers::rpc::Refusal;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{
    Replica, Schema, Txn,
    rows::{self, Head, Keyspace},
};
use crate::Table;

/// Versions that are read at a time.
const PAGE: Limit = Limit::new(256, 2);
/// A page fits into one message.
const PAGE_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Displaced {
    /// `None` if it lies in the archive.
    pub content: Option<Content>,
    pub is_null: bool,
}

record!(const DISPLACED: Displaced = "displaced version");

/// A version that a batch has taken out of an entry, and that may belong in the archive.
pub(super) struct Leaving {
    pub archived: Key,
    /// The row that had its body, and its head. `None` if it has only ceased to be the `null` version.
    parts: Option<(Bytes, Bytes)>,
    /// A source's resolved watermark, if the version is dropped because that source lacks it.
    resolved: Watermark,
}

fn row_of(archived: &Key) -> Bytes {
    Keyspace::Displaced.key(&[&archived.partition.0.to_be_bytes(), &archived.name])
}

/// The **counterpart** of a change that may take a version out of this entry: the other entry, to which it may have moved.
fn counterpart(schema: Schema, key: &Key, held: Option<&Head>, new: Option<&Entry>) -> Option<Key> {
    let held = held.filter(|held| held.version().live)?;
    match key.kind() {
        Kind::OBJECT => {
            let new = new.filter(|new| new.stamp.is_swapped())?;
            let split = schema.split_head;
            let ((before, _), (after, _)) = (split(held.head.as_ref()?, held.stamp)?, split(new.head()?, new.stamp)?);
            after.has_archived(&before).then(|| archived_key(key, before.current))
        }
        Kind::ARCHIVED if new.is_none_or(|new| is_removed_copy(new.version())) => Some(head_and_number(key)?.0),
        _ => None,
    }
}

impl Replica {
    /// The [`counterpart`] of putting `new` in the place of `held`.
    pub(crate) fn counterpart(&self, key: &Key, held: Option<&Head>, new: Option<&Entry>) -> Option<Key> {
        counterpart(self.schema, key, held, new)
    }
}

impl Txn {
    /// Whether `new` has a [`counterpart`].
    pub(crate) fn is_displacing(&self, key: &Key, new: &Entry) -> bool {
        counterpart(self.schema, key, self.held(key), Some(new)).is_some()
    }

    /// Call it before `new` replaces what is held.
    pub(super) fn note_what_leaves(&mut self, key: &Key, new: &Entry) {
        match key.kind() {
            Kind::OBJECT if new.stamp.is_swapped() => _ = self.leave_the_head(key, new),
            Kind::ARCHIVED if is_removed_copy(new.version()) => self.leave_the_archive(key, Watermark::default()),
            Kind::ARCHIVED => self.set_row(row_of(key), None),
            _ => {}
        }
    }

    /// Removes an entry that a source with this resolved watermark lacks. The source may itself be waiting for its version.
    pub(crate) fn drop_entry(&mut self, key: &Key, resolved: Watermark) {
        if key.kind() == Kind::ARCHIVED && rule("dropped_version_is_displaced") {
            self.leave_the_archive(key, resolved);
        }
        self.replace(key, None);
    }

    /// Replaces an untrusted entry by what two sound peers hold, after its [`counterpart`]. It may have been deleted long ago, so
    /// its version is not kept.
    pub(crate) fn restore(&mut self, key: &Key, entry: Option<&Entry>, is_in_tree: bool) {
        let body = self.held(key).map(|old| rows::version_key(key, old.stamp));
        self.replace_held(key, entry, is_in_tree);
        let is_untrusted = |it: &mut Leaving| it.parts.as_ref().is_some_and(|(row, _)| Some(row) == body.as_ref());
        self.leaving.pop_if(|it| is_untrusted(it) && rule("resync_keeps_nothing_aside"));
    }

    /// Keeps a version that another holder has displaced, unless this replica may have purged its deletion.
    pub(crate) fn adopt_displaced(&mut self, archived: &Key, displaced: &Displaced) {
        let resolved = self.state().partition(archived.partition).watermarks.resolved;
        let is_unresolved = |(_, number): (_, Number)| number.time >= resolved.time;
        if head_and_number(archived).is_some_and(is_unresolved) || !rule("heir_adopts_nothing_dead") {
            self.set_row(row_of(archived), Some(DISPLACED.encode(displaced)));
        }
    }

    fn leave_the_archive(&mut self, key: &Key, resolved: Watermark) {
        if let Some(Head { stamp, head: Some(head), .. }) = self.held(key) {
            let parts = Some((rows::version_key(key, *stamp), head.clone()));
            self.leaving.push(Leaving { archived: key.clone(), parts, resolved });
        }
    }

    fn leave_the_head(&mut self, key: &Key, new: &Entry) -> Option<()> {
        let old = self.held(key)?;
        let (body, resolved) = (rows::version_key(key, old.stamp), Watermark::default());
        let (before, head) = (self.schema.split_head)(old.head.as_ref()?, old.stamp)?;
        let (after, _) = (self.schema.split_head)(new.head()?, new.stamp)?;
        if after.current < before.current {
            self.set_row(row_of(&archived_key(key, after.current)), None);
        }
        if let Some(null) = before.null.filter(|_| after.null != before.null) {
            self.leaving.push(Leaving { archived: archived_key(key, null), parts: None, resolved });
        }
        let leaving = Leaving { archived: archived_key(key, before.current), parts: Some((body, head)), resolved };
        after.has_archived(&before).then(|| self.leaving.push(leaving))
    }

    /// Adds to the batch those of the versions that have left which it would otherwise leave nowhere.
    pub(super) async fn keep_displaced(&mut self, store: &dyn Rows) -> Result<(), DiskError> {
        let leaving = std::mem::take(&mut self.leaving);
        let wanted = leaving.iter().filter(|_| rule("displaced_version_is_kept"));
        for (row, value) in try_join_all(wanted.map(|it| self.if_displaced(store, it))).await?.into_iter().flatten() {
            reached("version_displaced");
            self.set_row(row, Some(value));
        }
        Ok(())
    }

    async fn if_displaced(&self, store: &dyn Rows, it: &Leaving) -> Result<Option<(Bytes, Bytes)>, DiskError> {
        let Some((key, number)) = head_and_number(&it.archived) else { return Ok(None) };
        let held = async |key| {
            let row = self.readable(store, rows::head_key(key), |_| true).await?;
            Ok::<_, DiskError>(row.and_then(|row| rows::HEAD.decode(&row).ok()))
        };
        let keep = |content, is_null| (row_of(&it.archived), DISPLACED.encode(&Displaced { content, is_null }));
        let archived = held(&it.archived).await?;
        let Some((row, head)) = it.parts.clone() else {
            return Ok(archived.is_some_and(|it| it.version().live).then(|| keep(None, true)));
        };
        let awaits = |head: &HeldHead| head.awaits(number, archived.as_ref().map(Head::version)) > Some(it.resolved);
        let Some(held_head) = self.schema.held_head(held(&key).await?.as_ref()).filter(awaits) else { return Ok(None) };
        let is_null = held_head.history().is_some_and(|it| it.null == Some(number));
        let row = self.readable(store, row, Option::is_some).await?;
        let content = row.and_then(|row| rows::CONTENT.decode(&row).ok()?);
        Ok(content.map(|Content { body, .. }| keep(Some(Content { head, body }), is_null)))
    }

    /// The last value that the batch gives a row and that `is_wanted`, or else the store's. Damage must not fail the batch.
    async fn readable(
        &self,
        store: &dyn Rows,
        row: Bytes,
        is_wanted: fn(&Option<Bytes>) -> bool,
    ) -> Result<Option<Bytes>, DiskError> {
        if let Some((_, value)) = self.batch.rows.iter().rfind(|(key, value)| *key == row && is_wanted(value)) {
            return Ok(value.clone());
        }
        let found = match store.get(vec![row.clone()]).await {
            Err(DiskError::Busy) => store.background().get(vec![row]).await,
            found => found,
        };
        match found {
            Err(DiskError::BadValue(_)) => Ok(None),
            found => Ok(found?.pop().flatten()),
        }
    }

    /// Makes the write that the archive still lacks. See [`Table::put_back_displaced`].
    pub(crate) fn put_back(&mut self, archived: &Key, displaced: Displaced, lost: &Ranges, unsound: &Ranges) {
        let own = self.state().partition(archived.partition);
        // An untrusted entry may be missing from the Merkle tree, so only a resync can replace it.
        let is_writable =
            own.damage.salvaged.is_none() && !(own.damage.hides(&archived.name) && self.held(archived).is_some());
        if let Some(content) = self.still_lacks(archived, displaced)
            && both_names(archived).all(|name| !own.damage.hides(&name) || (unsound.contains(&name) && is_writable))
            && both_names(archived).any(|name| lost.contains(&name))
        {
            let stamp =
                Token::stamp_to_put_back(archived, self.held(archived).map(Head::version), own.watermarks.closed);
            self.merge(archived, &Entry { stamp, content });
        }
    }

    /// The write that the archive still lacks, if any: the version, or its deletion.
    fn still_lacks(&self, archived: &Key, Displaced { content, is_null }: Displaced) -> Option<Option<Content>> {
        let (key, number) = head_and_number(archived)?;
        let (head, held) = (self.schema.held_head(self.held(&key))?, self.held(archived).map(Head::version));
        let is_deleted = is_null
            && head.history().is_none_or(|it| it.null != Some(number))
            && rule("loss_heeds_the_end_of_a_null_version");
        if is_deleted {
            return held.is_some_and(|it| it.live).then_some(None);
        }
        let resolved = self.state().partition(archived.partition).watermarks.resolved;
        content.filter(|_| head.awaits(number, held) > Some(resolved)).map(Some)
    }
}

/// The names of both entries in which this version may lie.
fn both_names(archived: &Key) -> impl Iterator<Item = Bytes> + use<> {
    head_and_number(archived).map(|(key, _)| key.name).into_iter().chain([archived.name.clone()])
}

impl Table {
    /// For a loss that is being accepted at these names. No other replica may have begun to join from this one.
    ///
    /// In a damaged range, another owner may hold the deletion that this one has lost. So there it acts only at the names that
    /// are `unsound` in all owners.
    pub async fn put_back_displaced(
        &self,
        partition: PartitionId,
        lost: Ranges,
        unsound: Ranges,
    ) -> Result<(), Refusal> {
        let unsound = if rule("damaged_heir_puts_versions_back") { unsound } else { Ranges::default() };
        let put_back = move |txn: &mut Txn, key: Key, displaced| txn.put_back(&key, displaced, &lost, &unsound);
        self.with_each_displaced(partition, put_back).await
    }

    /// For a replica that is about to count, but for its `damaged` names.
    pub(crate) async fn drop_displaced(&self, partition: PartitionId, damaged: Ranges) -> Result<(), Refusal> {
        let drop_it = move |txn: &mut Txn, key: Key, _| {
            if !both_names(&key).any(|name| damaged.contains(&name)) && rule("joiner_drops_what_it_kept_aside") {
                txn.set_row(row_of(&key), None);
            }
        };
        self.with_each_displaced(partition, drop_it).await
    }

    /// Most go when their entry comes. These are the rest: of a key that has been deleted wholly and made again, say.
    pub(crate) async fn drop_needless_displaced(&self, partition: PartitionId) -> Result<(), Refusal> {
        let drop_it = move |txn: &mut Txn, key: Key, displaced| {
            let is_hidden = both_names(&key).any(|name| txn.state().partition(partition).damage.hides(&name));
            if !is_hidden && txn.still_lacks(&key, displaced).is_none() {
                txn.set_row(row_of(&key), None);
            }
        };
        self.with_each_displaced(partition, drop_it).await
    }

    /// Some of the rows from this name on. One that cannot be decoded has no value.
    pub(crate) async fn page_of_displaced(
        &self,
        partition: PartitionId,
        from: Bytes,
    ) -> Result<Vec<(Bytes, Option<Displaced>)>, DiskError> {
        let [from, until] = [from, ALL_NAMES.end].map(|name| row_of(&Key { partition, name }));
        let scan = Scan { from, until, max_rows: PAGE.get(), max_bytes: PAGE_BYTES };
        let page = self.replica.store.background().scan(scan).await?.into_iter();
        Ok(page.map(|(row, value)| (row.slice(rows::PREFIX..), DISPLACED.decode(&value).ok())).collect())
    }

    async fn with_each_displaced(
        &self,
        partition: PartitionId,
        change: impl Fn(&mut Txn, Key, Displaced) + Send + Sync + 'static,
    ) -> Result<(), Refusal> {
        let (mut from, change) = (Bytes::new(), Arc::new(change));
        loop {
            let page = self.page_of_displaced(partition, from).await?;
            let Some((last, _)) = page.last() else { return Ok(()) };
            from = rows::successor(last);
            let key_of = move |name| Key { partition, name };
            let keys = page.iter().flat_map(|(name, _)| both_names(&key_of(name.clone()))).map(key_of);
            let (keys, change) = (keys.collect(), change.clone());
            let change_all = move |txn: &mut Txn| {
                for (name, displaced) in page {
                    match displaced {
                        Some(displaced) => change(txn, key_of(name), displaced),
                        None => txn.set_row(row_of(&key_of(name)), None),
                    }
                }
            };
            self.replica.update_unguarded(super::SyncPriority::Now, keys, change_all).await?;
        }
    }
}
