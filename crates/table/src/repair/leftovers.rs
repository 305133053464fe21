//! Dropping what the source of a [pull](super::pull) lacks. A replica that does not count leaves that for the pull's end.
//!
//! Invariant: it holds an entry until it has the snapshot's successor of that entry, since its sources may be lost at any moment.

use std::collections::BTreeSet;

use cobble_model::{
    Entry, Key, Kind, Stamp,
    mutation::rule,
    tree::{Fingerprint, Item, Span},
    versions::archived_key,
    watermarks::join_drops,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    pull::{Mode, Pull, PullError},
    span_queue::{ComparedSpan, MAX_STEPS},
};
use crate::replica::{
    State,
    index::{self, Entries},
    rows,
};

/// What the source lacks of a span.
pub(super) struct Extras {
    pub span: Span,
    /// `None` stands for all.
    pub items: Option<BTreeSet<Item>>,
}

#[derive(Default)]
pub(super) struct Leftovers {
    extras: Vec<Extras>,
    /// The keys of the entries that stay, since their successors did not fit.
    kept: BTreeSet<Key>,
}

impl Pull {
    /// Has a joiner keep what these entries would have replaced. That includes the archive's copy of a head's own version.
    pub(super) async fn keep_predecessors_of(&self, unfit: Vec<(Key, Entry)>) -> Result<(), PullError> {
        if !matches!(self.mode, Mode::Join { .. }) || !rule("full_joiner_keeps_what_it_could_not_replace") {
            return Ok(());
        }
        let (replica, mut keys) = (&self.table.replica, Vec::new());
        for (key, Entry { stamp, content }) in unfit {
            let Some(content) = content else { continue };
            let split = (key.kind() == Kind::OBJECT).then(|| (replica.schema.split_head)(&content.head, stamp));
            keys.extend(split.flatten().map(|(history, _)| archived_key(&key, history.current)));
            keys.push(key);
        }
        let heads = rows::heads(&*replica.unguarded_snapshot().await.1, &keys).await?;
        self.leftovers.lock().kept.extend(keys.into_iter().zip(heads).filter_map(|(key, held)| held.map(|_| key)));
        Ok(())
    }

    /// Returns the parts of a span that differ, until it is down to one of the source's items. Then it drops all others.
    pub(super) async fn prune(&self, span: Span, theirs: Fingerprint) -> Result<Vec<ComparedSpan>, PullError> {
        let descends = theirs.count > 1 && rule("newcomer_keeps_its_copy");
        let parts = if descends { self.descend(span).await? } else { Vec::new() };
        if parts.len() > 1 {
            return self.compare(&parts).await;
        }
        let mut extras = BTreeSet::new();
        self.view()?.visit(span, 0, |item| extras.extend((item.fingerprint() != theirs).then_some(item))).await?;
        self.drop_extras(Extras { span, items: Some(extras) }).await.map(|()| Vec::new())
    }

    /// A head that the source lacks may only have a successor that is yet to come, and no version is found without one.
    pub(super) async fn drop_extras(&self, extras: Extras) -> Result<(), PullError> {
        if matches!(self.mode, Mode::Join { .. } | Mode::Mirror) && rule("joiner_drops_last") {
            self.leftovers.lock().extras.push(extras);
            return Ok(());
        }
        self.drop_now(extras).await
    }

    pub(super) async fn drop_leftovers(&self) -> Result<(), PullError> {
        let extras = std::mem::take(&mut self.leftovers.lock().extras);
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
                && !self.leftovers.lock().kept.contains(key)
        };
        let entries =
            Entries::new(terms.partition_epoch.partition, Span { last: span.last.min(resolved.time), ..span });
        self.table.remove_entries((entries, resolved), doomed, allowed).await.map(drop)
    }
}
