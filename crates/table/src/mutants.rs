//! Tempting algorithms that are wrong. A scenario switches each one in, to show that the checks would catch it.
//!
//! The product does not compile this file: see [`cobble_model::mutant`].

use std::sync::Arc;

use cobble_model::{Entry, Key, Stamp, Watermark, mutation::rule};
use cobble_peers::Result;

use crate::{
    Table,
    coordinator::Fanout,
    replica::calls::{Source, Store},
};

/// Tidies up after a failed write with a tombstone, which loses the version before it too.
pub(crate) fn undo_if_failed(table: &Arc<Table>, key: &Key, failed: Stamp, stored: &Result<()>) {
    if stored.is_ok() || rule("never_undo") {
        return;
    }
    let (owner, key) = (table.clone(), key.clone());
    let tombstone = Entry { stamp: Stamp::after(failed, 0, Stamp::writer(table.peers.random())), content: None };
    table.peers.spawn(async move {
        let store = || Store { name: key.name.clone(), entry: tombstone.clone(), source: Source::Writer };
        drop(owner.gather(key.partition, Fanout::All, store).await);
    });
}

/// What a grace period would purge: all that is older than two or three collection delays.
pub(crate) fn cleared_by_timer(table: &Table) -> Option<Watermark> {
    let delay = table.settings.collection_delay.as_micros().max(1) as u64;
    (!rule("purge_on_proof_alone")).then(|| Watermark::at((table.peers.now().micros() / delay).saturating_sub(2) * delay))
}
