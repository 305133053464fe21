//! What a [resync](super::resync) takes out of turn: the entry to which a version has moved, before the one that it has left.
//!
//! The peers may be lost at any moment, and a resync keeps no [displaced](crate::replica::displaced) version aside. Unlike a join,
//! it does not go through both entries of every key, so it could never tell whether that version was deleted and purged.
//!
//! Invariant: it takes only what a sound peer holds now, as a pull would. In a damaged range that stays untrusted.

use std::collections::BTreeSet;

use bytes::Bytes;
use cobble_model::{
    Entry, Key, NodeId, Stamp,
    damage::{ALL_NAMES, newest},
    mutation::{reached, rule},
    ranges::Ranges,
    watermarks::takes_pulled,
};

use super::{
    excerpt::MAX_RANGES,
    resync::{Resync, copies, stamp_if_bodiless},
};
use crate::{
    Table,
    repair::pull::PullError,
    replica::{Txn, rows},
};

impl Resync<'_> {
    /// Call it once the `peers` have said what will replace the entries that these names are the counterparts of.
    pub(super) async fn take_counterparts(&self, mut wanted: Ranges, peers: Vec<NodeId>) -> Result<(), PullError> {
        while !wanted.is_empty() && rule("resync_takes_counterparts_first") {
            let names: Ranges = wanted.iter().take(MAX_RANGES.get()).collect();
            let excerpts = self.ask(&peers, names.clone()).await;
            if excerpts.len() < peers.len() {
                return Err(PullError::Overtaken);
            }
            let cut = excerpts.iter().filter_map(|(_, excerpt)| excerpt.cut.clone()).min();
            let names: Ranges = names.within(Bytes::new()..cut.unwrap_or(ALL_NAMES.end)).collect();
            if names.is_empty() {
                return Err(PullError::Inconsistent);
            }
            let theirs = excerpts.iter().flat_map(|(_, excerpt)| excerpt.entries.keys());
            let theirs: BTreeSet<Bytes> = theirs.filter(|name| names.contains(name)).cloned().collect();
            let keys: Vec<Key> = theirs.into_iter().map(|name| self.partition_epoch.key(name)).collect();
            let (_, own) = self.table.replica.unguarded_snapshot().await;
            let mut found = Vec::new();
            for (key, held) in keys.iter().zip(rows::heads(&*own, &keys).await?) {
                let mut sound = copies(key, &excerpts);
                sound.retain(|copy| copy.resolved.is_some());
                let Some(entry) = newest(key.kind(), &sound).1 else { continue };
                found.push((key.clone(), entry.clone(), stamp_if_bodiless(&*own, key, held.as_ref()).await?));
            }
            let table = self.table.clone();
            let take_all = move |txn: &mut Txn| {
                found.iter().for_each(|(key, entry, bodiless)| take(&table, txn, key, entry, *bodiless));
            };
            self.change(keys, &excerpts, take_all).await?;
            wanted = wanted.without(&names);
        }
        Ok(())
    }
}

fn take(table: &Table, txn: &mut Txn, key: &Key, entry: &Entry, bodiless: Option<Stamp>) {
    let held = txn.held(key).map(|held| held.stamp);
    // Such an entry has a counterpart of its own, and waits for its turn.
    if txn.is_displacing(key, entry) || held >= Some(entry.stamp) {
        return;
    }
    reached("counterpart_is_taken");
    if txn.state().hides(key) {
        txn.restore(key, Some(entry), held != bodiless);
    } else if takes_pulled(txn.state().partition(key.partition).resolved_watermark_for(key), held, entry.stamp) {
        table.expect_copy(txn, key, entry.stamp);
        txn.replace(key, Some(entry));
    }
}
