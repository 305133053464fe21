//! Making each head agree with its archive, at the names whose loss an operator is accepting. The rules are in
//! [`cobble_model::reconciliation`].
//!
//! Invariant: it changes only keys whose heads have no quorum yet. So no request sees a key before it is reconciled, and none
//! takes a step meanwhile.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use cobble_host::{Class, DiskError, Rows};
use cobble_model::{
    BucketId, Content, Entry, Key, Kind, NodeId, PartitionId, Stamp, Watermark,
    mutation::{Limit, reached, rule},
    ranges::Ranges,
    reconciliation::{HeldHead, Reconciliation},
    versions::{History, Token, archived_key, head_and_number, names_in_archive, names_of_versions},
};
use cobble_peers::rpc::{Call, Refusal, Router};
use serde::{Deserialize, Serialize};

use super::gathering::take;
use crate::{
    Table,
    replica::{
        State, SyncPriority, Txn,
        rows::{self, Head},
    },
};

/// The entries of the archive that are read at a time. A step goes on to the end of its last key.
const ENTRIES_PER_STEP: Limit = Limit::new(256, 2);

/// Has a replica take one step through its archive. The reply is where the next begins, unless this was the last.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reconcile {
    pub partition: PartitionId,
    pub from: Bytes,
    pub lost: Ranges,
    /// The names at which no replica is sound. Elsewhere a damaged one leaves the work to the one that is.
    pub unsound: Ranges,
    /// The old sets of shards that moves are copying. A tombstone there may only mean that its head is in the new set.
    pub being_copied: BTreeSet<BucketId>,
}

impl Call for Reconcile {
    const ID: u8 = 197;
    const CLASS: Class = Class::Bulk;
    type Reply = Option<Bytes>;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(reconcile);
}

async fn reconcile(table: Arc<Table>, _: NodeId, call: Reconcile) -> Result<Option<Bytes>, Refusal> {
    table.require_rebuilt(call.partition)?;
    let (state, own) = table.replica.unguarded_snapshot().await;
    let mut step = Step { table: &table, call: &call, state: &state, own: &*own, writes: Vec::new() };
    let next = table.doubt_if_damaged(call.partition, step.run().await)?;
    let (keys, writes) = (Vec::from_iter(step.writes.iter().map(|(key, _)| key.clone())), step.writes);
    let bodiless = table.bodiless(&*own, &keys).await?;
    let write_all = move |txn: &mut Txn| writes.iter().for_each(|(key, entry)| take(txn, key, entry, &bodiless));
    table.replica.update_unguarded(SyncPriority::Now, keys, write_all).await?;
    // The heads that it has replaced have displaced their versions.
    if next.is_none() {
        table.put_back_displaced(call.partition, call.lost, call.unsound).await?;
    }
    Ok(next)
}

struct Step<'a> {
    table: &'a Table,
    call: &'a Reconcile,
    state: &'a State,
    own: &'a dyn Rows,
    writes: Vec<(Key, Entry)>,
}

impl Step<'_> {
    async fn run(&mut self) -> Result<Option<Bytes>, DiskError> {
        let page = self.page(rows::names_with(&[Kind::ARCHIVED.0], &self.call.from)).await?;
        let mut heads = Vec::from_iter(page.iter().filter_map(|(archived, _)| Some(head_and_number(archived)?.0)));
        heads.dedup();
        for (key, held) in heads.iter().zip(rows::heads(self.own, &heads).await?) {
            if self.is_its_job(key, held.as_ref()) {
                self.reconcile(key, held).await?;
            }
        }
        let after = |(last, _): &(Key, Head)| match head_and_number(last) {
            Some((key, _)) => names_in_archive(&key).end,
            None => rows::successor(&last.name),
        };
        Ok(page.last().map(after))
    }

    async fn page(&self, names: Range<Bytes>) -> Result<Vec<(Key, Head)>, DiskError> {
        let partition = self.call.partition;
        let found = rows::scan_heads_in(self.own, partition, names, ENTRIES_PER_STEP.get()).await?;
        Ok(found.into_iter().map(|(name, head)| (Key { partition, name }, head)).collect())
    }

    fn is_its_job(&self, key: &Key, held: Option<&Head>) -> bool {
        let own = self.state.partition(key.partition);
        let names = names_of_versions(key).without(&self.call.unsound);
        let may_lie_elsewhere = held.is_some_and(|it| it.head.is_none())
            && key.bucket().is_some_and(|set| self.call.being_copied.contains(&set))
            && rule("moving_key_may_have_its_head_elsewhere");
        self.call.lost.contains(&key.name)
            && names.iter().all(|names| own.damage.first_hidden(names).is_none())
            && !may_lie_elsewhere
    }

    fn closed(&self) -> Watermark {
        self.state.partition(self.call.partition).watermarks.closed
    }

    async fn is_readable(&self, key: &Key) -> Result<bool, DiskError> {
        Ok(self.table.bodiless(self.own, std::slice::from_ref(key)).await?.is_empty())
    }

    async fn reconcile(&mut self, key: &Key, held: Option<Head>) -> Result<(), DiskError> {
        let is_readable = self.is_readable(key).await?;
        let head = match self.table.replica.schema.held_head(held.as_ref()) {
            Some(head) => head,
            // A rebuild makes up the head of an entry that it cannot read.
            None if !is_readable => HeldHead::Nothing,
            None => return Ok(()),
        };
        let (mut reconciliation, mut rest) = (Reconciliation::new(head, is_readable), names_in_archive(key));
        loop {
            let page = self.page(rest.clone()).await?;
            for (archived, entry) in &page {
                let Some((_, number)) = head_and_number(archived) else { continue };
                if reconciliation.note((archived, number), entry.version(), self.is_readable(archived).await?) {
                    reached("stray_copy_is_removed");
                    let stamp = Token::stamp_to_put_back(archived, Some(entry.version()), self.closed());
                    self.writes.push((archived.clone(), Entry { stamp, content: None }));
                }
            }
            let Some((last, _)) = page.get(ENTRIES_PER_STEP.get() - 1) else { break };
            rest.start = rows::successor(&last.name);
        }
        let Some(history) = reconciliation.history(key, self.closed()) else { return Ok(()) };
        self.replace_head(key, held, (history, reconciliation.latest()), reconciliation.keeps_current()).await
    }

    /// A version that comes from the archive keeps its copy there. That claims its blocks until the loss's review has made
    /// the head's claims.
    ///
    /// The stamp is as low as it can be. A head that this replica has missed wins, should a damaged disk still have it.
    async fn replace_head(
        &mut self,
        key: &Key,
        held: Option<Head>,
        (history, latest): (History<()>, Watermark),
        is_kept: bool,
    ) -> Result<(), DiskError> {
        reached(if is_kept { "token_is_reconciled" } else { "head_is_reconciled" });
        let place = if is_kept { key.clone() } else { archived_key(key, history.current) };
        let Some(source) = rows::heads(self.own, [&place]).await?.pop().flatten() else { return Ok(()) };
        let Some(Content { head, body }) = rows::content(self.own, &place, &source).await? else { return Ok(()) };
        let former = held.as_ref().and_then(|it| it.head.as_deref());
        let resolved = self.state.partition(key.partition).watermarks.resolved;
        let latest = if rule("missed_head_beats_a_reconciled_one") { latest } else { latest.max(self.closed()) };
        let time =
            Stamp::after(held.as_ref().map(|it| it.stamp).unwrap_or_default(), latest.max(resolved).time + 1, 0).time;
        let upload = if is_kept { source.stamp } else { history.token.stamp(key) }.upload();
        let Some(head) = (self.table.replica.schema.join_head)((&head, source.stamp), history, former) else {
            return Ok(());
        };
        self.writes
            .push((key.clone(), Entry { stamp: Stamp::swapped(time, upload), content: Some(Content { head, body }) }));
        Ok(())
    }
}
