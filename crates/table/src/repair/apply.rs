//! Making in the replica the changes that a [pull](super::pull) has found.
//!
//! Invariant: each transaction checks the pull's terms itself, since the snapshot that it acts on may be minutes old.

use std::sync::Arc;

use cobble_host::DiskError;
use cobble_model::{
    Entry, Key, Stamp, Watermark,
    damage::ALL_NAMES,
    mutation::{reached, rule},
    watermarks::takes_pulled,
};
use cobble_peers::rpc::Refusal;

use super::{
    ENTRIES_PER_CHANGE, PAGE_BYTES,
    pull::{Mode, PullError, Terms},
};
use crate::{
    Table,
    replica::{State, Txn, index::Entries},
};

/// What was offered and not taken.
#[derive(Default)]
pub(super) struct Untaken {
    /// In a join, the versions that were [outranked](super::pull::Surplus::outranked). In a repair, the live versions that this
    /// replica's own resolved watermark calls dead.
    pub refused: Vec<(Key, Stamp)>,
    /// The entries that were left out for lack of room.
    pub unfit: Vec<(Key, Entry)>,
}

impl Untaken {
    pub(super) fn unless_full(self) -> Result<(), PullError> {
        if self.unfit.is_empty() { Ok(()) } else { Err(Refusal::DiskFull.into()) }
    }
}

impl Table {
    pub(super) async fn take_pulled(
        self: &Arc<Self>,
        terms: Terms,
        mode: Mode,
        mut entries: Vec<(Key, Entry)>,
    ) -> Result<Untaken, PullError> {
        let state = self.replica.state();
        entries.retain(|(key, _)| !state.hides(key));
        drop(state);
        // A replica that is joining is of no use until it has everything, so only the disk itself stops it.
        let room = if matches!(mode, Mode::Merge) { self.room() } else { self.room().beyond_capacity() };
        let unfit = self.drop_what_does_not_fit(room, &mut entries).await?;
        let mut untaken = Untaken { unfit, ..Untaken::default() };
        while !entries.is_empty() {
            let some = entries.split_off(entries.len().saturating_sub(ENTRIES_PER_CHANGE.get()));
            let (keys, count) = (some.iter().map(|(key, _)| key.clone()).collect(), some.len() as u64);
            let table = self.clone();
            let change = move |txn: &mut Txn| {
                terms.check_for(mode, txn.state())?;
                // Here, since the change is made even if the pull is dropped meanwhile.
                table.repair.backlog.pulled(terms.partition_epoch.partition, count);
                table.repair.late.pulled(terms.partition_epoch.partition, count);
                Ok::<_, PullError>(take(&table, txn, mode, some))
            };
            let mut refused = self.update_in_background(keys, change).await??;
            if matches!(mode, Mode::Join { .. }) {
                untaken.refused.append(&mut refused);
            } else if let Some((key, stamp)) = refused.pop() {
                self.settle_dispute(&key, stamp).await;
            }
        }
        Ok(untaken)
    }

    /// Decides who is right when a peer sent a live version that this replica's resolved watermark calls dead. Usually
    /// a purge overtook it. But if a read that begins only now still finds it, the other two agree on it, and it is
    /// this replica that has lost it.
    pub(super) async fn settle_dispute(self: &Arc<Self>, key: &Key, stamp: Stamp) {
        let found = Box::pin(self.read(key)).await;
        if found.is_ok_and(|found| found.entry.is_some_and(|entry| entry.stamp == stamp)) {
            // It has left no trace, so nothing says what else is gone.
            let partition = key.partition;
            let _ =
                self.replica.update(Vec::new(), move |txn| txn.open_damaged_ranges(partition, &ALL_NAMES.into())).await;
            self.resyncing.rebuild(partition);
        }
    }

    /// Removes those of `entries` that are `doomed` and not replaced meanwhile, as long as `allowed`. Returns how many.
    /// `resolved` is that of the source which lacks them.
    pub(super) async fn remove_entries(
        &self,
        (mut entries, resolved): (Entries, Watermark),
        doomed: impl Fn(&Key, &Entry) -> bool,
        allowed: impl Fn(&State) -> Result<(), PullError> + Copy + Send + 'static,
    ) -> Result<u64, PullError> {
        let mut removed = 0;
        while entries.bookmark().is_some() {
            let page = entries.page(&*self.replica.store.background(), PAGE_BYTES.get()).await?.into_iter();
            if let Some((key, _)) = entries.unreadable.drain(..).find(|(key, _)| !self.has_lost_body(key)) {
                return Ok(self.doubt_if_damaged(key.partition, Err(DiskError::BadValue(key.name)))?);
            }
            let is_doomed = |(key, entry): &(Key, Entry)| doomed(key, entry) && !self.replica.state().hides(key);
            let found: Vec<_> = page.filter(is_doomed).map(|(key, entry)| (key, entry.stamp)).collect();
            if found.is_empty() {
                continue;
            }
            removed += found.len() as u64;
            let keys = found.iter().map(|(key, _)| key.clone()).collect();
            let remove = move |txn: &mut Txn| {
                allowed(txn.state())?;
                for (key, stamp) in found {
                    if txn.held(&key).is_some_and(|held| held.stamp == stamp) {
                        txn.drop_entry(&key, resolved);
                    }
                }
                Ok::<_, PullError>(())
            };
            self.update_in_background(keys, remove).await??;
        }
        Ok(removed)
    }
}

/// Returns what it has [refused](Untaken::refused).
fn take(table: &Table, txn: &mut Txn, mode: Mode, entries: Vec<(Key, Entry)>) -> Vec<(Key, Stamp)> {
    let mut refused = Vec::new();
    for (key, entry) in entries {
        if !rule("pull_everything") && entry.stamp > txn.state().partition(key.partition).watermarks.closed {
            continue;
        }
        let held = txn.held(&key).map(|held| held.stamp);
        let resolved = match mode {
            Mode::Join { earlier_resolved_watermark } if key.kind().is_collected() => earlier_resolved_watermark,
            _ => txn.state().partition(key.partition).resolved_watermark_for(&key),
        };
        if matches!(mode, Mode::Mirror) && held > Some(entry.stamp) {
            txn.replace(&key, None);
            txn.replace(&key, Some(&entry));
        } else if takes_pulled(resolved, held, entry.stamp) || txn.is_restored_by(&key, &entry) {
            table.expect_copy(txn, &key, entry.stamp);
            txn.replace(&key, Some(&entry));
        } else if held.is_none() && !key.kind().is_mortal(entry.version()) && matches!(mode, Mode::Merge) {
            reached("pulled_entry_is_dead");
            refused.push((key, entry.stamp));
        } else if held >= Some(entry.stamp) && matches!(mode, Mode::Join { .. }) {
            refused.push((key, entry.stamp));
        }
    }
    refused
}
