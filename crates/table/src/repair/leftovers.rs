//! Dropping what the source of a [pull](super::pull) lacks. A replica that does not count leaves that for the pull's end.
//!
//! Invariant: it holds an entry until it has the snapshot's successor of that entry, since its sources may be lost at any moment.

use std::collections::BTreeSet;

use cobble_model::{
    Entry, Key, Stamp,
    mutation::rule,
    tree::{Item, Span},
    watermarks::join_drops,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    pull::{Mode, Pull, PullError},
    span_queue::MAX_STEPS,
};
use crate::replica::{
    State,
    index::{self, Entries},
};

/// What the source lacks of a span.
pub(super) struct Extras {
    pub span: Span,
    /// `None` stands for all.
    pub items: Option<BTreeSet<Item>>,
}

impl Pull {
    /// A head that the source lacks may only have a successor that is yet to come, and no version is found without one.
    pub(super) async fn drop_extras(&self, extras: Extras) -> Result<(), PullError> {
        if matches!(self.mode, Mode::Join { .. } | Mode::Mirror) && rule("joiner_drops_last") {
            self.leftovers.lock().push(extras);
            return Ok(());
        }
        self.drop_now(extras).await
    }

    pub(super) async fn drop_leftovers(&self) -> Result<(), PullError> {
        let extras = std::mem::take(&mut *self.leftovers.lock());
        stream::iter(extras).map(|it| self.drop_now(it)).buffer_unordered(MAX_STEPS.get()).try_collect().await
    }

    /// Removes the entries of a span that the source lacks, where the mode says so.
    async fn drop_now(&self, Extras { span, items }: Extras) -> Result<(), PullError> {
        let is_extra = |key: &Key, entry: &Entry| {
            items.as_ref().is_none_or(|items| items.contains(&index::item(key, entry.stamp, entry.head())))
        };
        let (terms, mode, resolved) = (self.terms, self.mode, self.status.watermarks.resolved);
        let allowed = move |state: &State| terms.check_for(mode, state);
        if matches!(self.mode, Mode::Merge) && rule("only_a_joiner_drops") {
            return Ok(());
        }
        if self.mode.is_undoing() {
            let entries = Entries::new(terms.partition_epoch.partition, span);
            return self.table.remove_entries((entries, resolved), is_extra, allowed).await.map(drop);
        }
        let may_be_lost = |key: &Key| self.damage.names.contains(&key.name) && rule("lost_is_not_purged");
        // Resolved watermarks know only of writes, so a source that holds the write says nothing against its edit.
        let writes: BTreeSet<(Key, Stamp)> =
            self.surplus.lock().outranked.iter().map(|(key, stamp)| (key.clone(), stamp.unedited())).collect();
        let is_edit = |key: &Key, entry: &Entry| {
            writes.contains(&(key.clone(), entry.stamp.unedited())) && rule("join_keeps_edits_of_held_writes")
        };
        let doomed = |key: &Key, entry: &Entry| {
            key.kind().is_collected()
                && join_drops(resolved, entry.stamp)
                && is_extra(key, entry)
                && !may_be_lost(key)
                && !is_edit(key, entry)
        };
        let entries =
            Entries::new(terms.partition_epoch.partition, Span { last: span.last.min(resolved.time), ..span });
        self.table.remove_entries((entries, resolved), doomed, allowed).await.map(drop)
    }
}
