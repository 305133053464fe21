//! Keeping the versions that have left one of this replica's entries before they have reached the other.
//!
//! A version moves between its key's [head and archive](cobble_model::versions) by two writes, which a replica that is behind
//! may get in the wrong order. It then keeps the **displaced** version in a table of its own. No vote, read or pull looks
//! there. Only an accepted loss does, and puts the version into the archive.
//!
//! Only a head says which version is `null`. So that table also notes which was, until the archive has its deletion. Otherwise a
//! loss would bring it back under a number that no client was ever given.
//!
//! A replica that does not count keeps nothing aside: it may have missed a deletion of which nothing is left. Its
//! [pulls](crate::repair::leftovers) and its [resync](crate::recovery::counterparts) take the two writes in the right order.
//!
//! Invariant: a replica that counts gives up a version only for a write which shows that it was deleted.

use std::sync::Arc;

use bytes::Bytes;
use cobble_host::{DiskError, Rows, Scan};
use cobble_model::{
    Content, Entry, Key, Kind, PartitionId, Stamp,
    mutation::{Limit, reached, rule},
    ranges::Ranges,
    record,
    versions::{History, Token, archived_key, head_and_number, is_removed_copy},
};
use cobble_peers::rpc::Refusal;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{
    Replica, State, Txn,
    rows::{self, Head, Keyspace},
};
use crate::Table;

/// Versions that are read at a time: 4 MB, if all have their bytes inline.
const PAGE: Limit = Limit::new(256, 2);

/// Splits the head of an object's entry into its history, and the head that its version would have in the archive.
pub type SplitHead = fn(&[u8], Stamp) -> Option<(History<()>, Bytes)>;

#[derive(Serialize, Deserialize)]
struct Displaced {
    /// `None` if it lies in the archive.
    content: Option<Content>,
    is_null: bool,
}

record!(const DISPLACED: Displaced = "displaced version");

/// A version that a batch has taken out of an entry, and that may belong in the archive.
pub(super) struct Leaving {
    pub archived: Key,
    /// The row that had its body, and its head. `None` if it has only ceased to be the `null` version.
    parts: Option<(Bytes, Bytes)>,
}

fn row_of(archived: &Key) -> Bytes {
    Keyspace::Displaced.key(&[&archived.partition.0.to_be_bytes(), &archived.name])
}

fn history_in(held: Option<&Head>, split: SplitHead) -> Option<History<()>> {
    Some(split(held?.head.as_ref()?, held?.stamp)?.0)
}

/// The **counterpart** of a change that may take a version out of this entry: the other entry, to which it may have moved.
fn counterpart(split: SplitHead, key: &Key, held: Option<&Head>, new: Option<&Entry>) -> Option<Key> {
    let held = held.filter(|held| held.version().live)?;
    match key.kind() {
        Kind::OBJECT => {
            let new = new.filter(|new| new.stamp.is_swapped())?;
            let (before, (after, _)) = (history_in(Some(held), split)?, split(new.head()?, new.stamp)?);
            after.has_archived(&before).then(|| archived_key(key, before.current))
        }
        Kind::ARCHIVED if new.is_none_or(|new| is_removed_copy(new.version())) => Some(head_and_number(key)?.0),
        _ => None,
    }
}

impl Replica {
    /// The [`counterpart`] of putting `new` in the place of `held`.
    pub(crate) fn counterpart(&self, key: &Key, held: Option<&Head>, new: Option<&Entry>) -> Option<Key> {
        counterpart(self.split_head, key, held, new)
    }
}

impl Txn {
    /// Whether `new` has a [`counterpart`].
    pub(crate) fn is_displacing(&self, key: &Key, new: &Entry) -> bool {
        counterpart(self.split_head, key, self.held(key), Some(new)).is_some()
    }

    /// Call it before `new` replaces what is held.
    pub(super) fn note_what_leaves(&mut self, key: &Key, new: &Entry, counts: bool) {
        let leaving = match key.kind() {
            Kind::OBJECT if new.stamp.is_swapped() => self.leaving_the_head(key, new),
            Kind::ARCHIVED if is_removed_copy(new.version()) => {
                self.held(key).and_then(|old| Some((key.clone(), old.head.clone()?)))
            }
            Kind::ARCHIVED => return self.set_row(row_of(key), None),
            _ => return,
        };
        if let Some(((archived, head), old)) = leaving.zip(self.held(key)).filter(|_| counts) {
            self.leaving.push(Leaving { archived, parts: Some((rows::version_key(key, old.stamp), head)) });
        }
    }

    fn leaving_the_head(&mut self, key: &Key, new: &Entry) -> Option<(Key, Bytes)> {
        let old = self.held(key)?;
        let (before, head) = (self.split_head)(old.head.as_ref()?, old.stamp)?;
        let (after, _) = (self.split_head)(new.head()?, new.stamp)?;
        if after.current < before.current {
            self.set_row(row_of(&archived_key(key, after.current)), None);
        }
        if let Some(null) = before.null.filter(|_| after.null != before.null) {
            self.leaving.push(Leaving { archived: archived_key(key, null), parts: None });
        }
        after.has_archived(&before).then(|| (archived_key(key, before.current), head))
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
        let history = history_in(held(&key).await?.as_ref(), self.split_head);
        let Some(history) = history.filter(|it| it.awaits(number, archived.as_ref().map(Head::version)).is_some())
        else {
            return Ok(None);
        };
        let row = self.readable(store, row, Option::is_some).await?;
        let content = row.and_then(|row| rows::CONTENT.decode(&row).ok()?);
        Ok(content.map(|Content { body, .. }| keep(Some(Content { head, body }), history.null == Some(number))))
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

    /// The write that the archive still lacks, if any: the version, or its deletion.
    fn still_lacks(&self, archived: &Key, Displaced { content, is_null }: Displaced) -> Option<Option<Content>> {
        let (key, number) = head_and_number(archived)?;
        let (history, held) = (history_in(self.held(&key), self.split_head)?, self.held(archived).map(Head::version));
        let is_deleted = is_null && history.null != Some(number) && rule("loss_heeds_the_end_of_a_null_version");
        if is_deleted {
            return held.is_some_and(|it| it.live).then_some(None);
        }
        let resolved = self.state().partition(archived.partition).watermarks.resolved;
        content.filter(|_| history.awaits(number, held).is_some_and(|awaited| awaited > resolved)).map(Some)
    }
}

fn is_hidden(state: &State, archived: &Key) -> bool {
    state.hides(archived) || head_and_number(archived).is_some_and(|(key, _)| state.hides(&key))
}

impl Table {
    /// For a loss that is being accepted at these names. No other replica may have begun to join from this one.
    ///
    /// In a damaged range, another owner may hold the deletion that this one has lost. So there it acts only if it `is_last`.
    pub async fn put_back_displaced(&self, partition: PartitionId, lost: Ranges, is_last: bool) -> Result<(), Refusal> {
        let is_last = is_last && rule("damaged_heir_puts_versions_back");
        let put_back = move |txn: &mut Txn, key: Key, displaced| {
            let is_lost = |key: &Key| lost.contains(&key.name);
            // An untrusted entry may be missing from the Merkle tree, so only a resync can replace it.
            let is_writable = txn.state().partition(partition).damage.salvaged.is_none()
                && !(txn.state().hides(&key) && txn.held(&key).is_some());
            if let Some(content) = txn.still_lacks(&key, displaced)
                && (!is_hidden(txn.state(), &key) || (is_last && is_writable))
                && (is_lost(&key) || head_and_number(&key).is_some_and(|(it, _)| is_lost(&it)))
            {
                let closed = txn.state().partition(partition).watermarks.closed;
                // Only a removed copy loses to every other stamp of its time.
                let passed =
                    |held: &Head| if held.version().live { Stamp::after(held.stamp, 0, 0) } else { held.stamp };
                let stamp = Token::stamp_to_put_back(&key, txn.held(&key).map(passed), closed);
                txn.merge(&key, &Entry { stamp, content });
            }
        };
        self.with_each_displaced(partition, put_back).await
    }

    /// Most go when their entry comes. These are the rest: of a key that has been deleted wholly and made again, say.
    pub(crate) async fn drop_needless_displaced(&self, partition: PartitionId) -> Result<(), Refusal> {
        let drop_it = |txn: &mut Txn, key: Key, displaced| {
            if !is_hidden(txn.state(), &key) && txn.still_lacks(&key, displaced).is_none() {
                txn.set_row(row_of(&key), None);
            }
        };
        self.with_each_displaced(partition, drop_it).await
    }

    async fn with_each_displaced(
        &self,
        partition: PartitionId,
        change: impl Fn(&mut Txn, Key, Displaced) + Send + Sync + 'static,
    ) -> Result<(), Refusal> {
        let (mut rest, change) =
            (rows::all_with(Keyspace::Displaced.key(&[&partition.0.to_be_bytes()])), Arc::new(change));
        loop {
            let scan = Scan { from: rest.start, until: rest.end.clone(), max_rows: PAGE.get(), max_bytes: usize::MAX };
            let page = self.replica.store.background().scan(scan).await?;
            let Some((last, _)) = page.last() else { return Ok(()) };
            rest.start = rows::successor(last);
            let key_of = move |row: &Bytes| Key { partition, name: row.slice(rows::PREFIX..) };
            let archived = page.iter().map(|(row, _)| key_of(row));
            let keys = archived.flat_map(|key| head_and_number(&key).map(|(head, _)| head).into_iter().chain([key]));
            let (keys, change) = (keys.collect(), change.clone());
            let change_all = move |txn: &mut Txn| {
                for (row, value) in page {
                    match DISPLACED.decode(&value) {
                        Ok(displaced) => change(txn, key_of(&row), displaced),
                        Err(_) => txn.set_row(row, None),
                    }
                }
            };
            self.replica.update_unguarded(super::SyncPriority::Now, keys, change_all).await?;
        }
    }
}
