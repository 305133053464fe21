//! The tombstones and proposals that comparisons leave out, since any replica may have purged them.
//!
//! A node that was away may hold one from a write that failed. Nobody else has seen it, and all have long settled its key
//! without it. So a pull that undoes drops them all.

use std::sync::Arc;

use cobble_model::{
    Entry, Key,
    mutation::rule,
    tree::{Item, Span},
};

use super::pull::{Mode, Pull, PullError};
use crate::{
    Table,
    replica::index::{self, Entries},
};

impl Table {
    pub(crate) async fn drop_uncompared(self: &Arc<Self>, pull: &Pull) -> Result<(), PullError> {
        let (terms, cleared) = (pull.terms, pull.status.watermarks.cleared.time);
        let (partition, old) = (terms.partition_epoch.partition, [Span { last: cleared, ..Span::ALL }]);
        let view = self.replica.live_view(partition).ok_or(PullError::Overtaken)?;
        if view.fingerprints(&old, 0).await? == view.fingerprints(&old, cleared).await? {
            return Ok(());
        }
        let mut found: Option<Span> = None;
        let widen = |item: Item| {
            if !item.is_compared(cleared) {
                let Span { first, last } = found.unwrap_or(Span { first: item.time, last: item.time });
                found = Some(Span { first: first.min(item.time), last: last.max(item.time) });
            }
        };
        view.visit(old[0], 0, widen).await?;
        let Some(span) = found.filter(|_| rule("returning_node_drops_its_old_tombstones")) else { return Ok(()) };
        let is_doomed = |key: &Key, entry: &Entry| !index::item(key, entry.stamp, entry.head()).is_compared(cleared);
        self.remove_entries((Entries::new(partition, span), pull.status.watermarks.resolved), is_doomed, move |state| {
            terms.check_for(Mode::Prune, state)
        })
        .await
        .map(drop)
    }
}
