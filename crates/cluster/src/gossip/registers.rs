//! Registers whose values are also gossiped, so that reading one seldom costs a trip.
//!
//! Only chosen values are gossiped. So a record that is newer than its register shows that the register has lost it, in an
//! accepted loss, and it is put back.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{Ballot, mutation::rule};
use cobble_peers::requester::is_urgent;
use cobble_table::coordinator::{Agreed, Changed, Known};

use super::{GossipRecord, RecordKind};
use crate::{Cluster, Result};

/// A value that starts with this leaves the gossip map after [`Cluster::tombstone_lifetime`]. Its register keeps it.
pub const DELETED: &[u8] = b"\xffdeleted";

/// Stands for a tombstone of which no copy is left. Callers are told that the register has no value.
pub(super) const BARE_TOMBSTONE: &[u8] = b"\xffdeleted\xff";

cobble_model::fixture!("bare tombstone", bytes BARE_TOMBSTONE);

/// Of a register whose name starts with this, the gossip map holds only the version. For values that are large and
/// many.
const NOT_GOSSIPED: &[u8] = b"stored/";

/// How the names begin of the registers that are [changed quietly](Cluster::change_quietly). One that is missing here may be
/// taken into the gossip map, which only costs memory.
const QUIET: [&[u8]; 5] = [b"account name/", b"answered/", b"identity/", b"last use/", super::late_records::MARK];

pub(super) fn is_quiet(name: &[u8]) -> bool {
    QUIET.iter().any(|prefix| name.starts_with(prefix))
}

impl Cluster {
    /// Replaces a register's value by what `change` makes of it, or leaves it if that is `None`, and returns the value
    /// now in force. `change` may run several times, and may be shown its own earlier result.
    pub async fn change(
        self: &Arc<Self>,
        name: &[u8],
        change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Bytes>> {
        let Some(Changed { value, agreed }) = self.agree(name, change).await? else { return Ok(None) };
        self.spread(name, gossiped(name, &record(agreed))).await?;
        Ok(Some(value).filter(is_a_value))
    }

    /// Like [`Self::change`], for a register by which rights are judged. The inner result is that of spreading the value,
    /// which is in force either way. Once that has succeeded, no node goes by an older value. For that it waits some
    /// seconds for a node that has only just fallen silent.
    pub async fn change_rights(
        self: &Arc<Self>,
        name: &[u8],
        mut change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<(Option<Bytes>, Result<()>)> {
        Box::pin(self.hear_most_sites()).await?;
        let mut is_first = true;
        let change = |held: Option<&Bytes>| {
            is_first &= held.is_none();
            change(held)
        };
        let Some(Changed { value, agreed }) = self.agree(name, change).await? else { return Ok((None, Ok(()))) };
        let record = gossiped(name, &record(agreed));
        let spread = if is_first && !is_urgent() && rule("new_records_spread_in_batches") {
            self.spread_in_a_batch(name, record).await
        } else {
            self.spread_to_all(name, record).await
        };
        Ok((Some(value).filter(is_a_value), spread))
    }

    /// A register's value, by quorum, which this node's gossip map then has too. It is not pushed to the others, since
    /// every node that is asked during a change would do so. If the change's own node has died, they pull it.
    pub async fn lookup(self: &Arc<Self>, name: &[u8]) -> Result<Option<Bytes>> {
        let known = self.known(name).map(|known| known.agreed.ballot.round);
        let mut found = self.read_register(name).await?;
        if known > found.as_ref().map(|record| record.version) {
            found = Box::pin(self.agree(name, |_| None)).await?.map(|changed| record(changed.agreed));
        }
        let Some(record) = found else { return Ok(None) };
        let held = self.gossip.version(name);
        // A tombstone that has left the gossip map stays away, however often somebody asks for its name.
        if held < record.version && (held > 0 || record.kind != RecordKind::Tombstone) {
            self.save_soon(self.remember_certain(&vec![(Bytes::copy_from_slice(name), gossiped(name, &record))]));
        }
        Ok(Some(record.value).filter(is_a_value))
    }

    /// Gives a register this node's record, unless it has a newer one, although the node may not have caught up.
    pub(super) async fn put_back(&self, name: &[u8]) -> Result<Option<GossipRecord>> {
        let known = self.known(name).map(|known| Known { is_in_doubt: false, ..known });
        Ok(self.table.agree_after(name, known, |_| None).await?.map(|changed| record(changed.agreed)))
    }

    fn known(&self, name: &[u8]) -> Option<Known> {
        let is_caught_up = self.is_caught_up() || !rule("lagging_node_restores_no_record");
        // A plain record under a register's name is forged. Unless the register passes it, no change would reach the map.
        let is_forged = |held: &GossipRecord| held.kind == RecordKind::Plain && rule("register_passes_any_copy");
        let held =
            self.gossip.map.read().get(name).filter(|held| is_whole_copy(name, held) || is_forged(held))?.clone();
        let agreed = Agreed { ballot: Ballot::last_of(held.version), value: held.value };
        let is_in_doubt = held.kind == RecordKind::Register && !is_caught_up;
        rule("register_does_not_fall_behind_gossip").then_some(Known { agreed, is_in_doubt })
    }

    async fn agree(
        &self,
        name: &[u8],
        mut change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Changed>> {
        self.table.agree_after(name, self.known(name), move |held| change(held.filter(|it| is_a_value(it)))).await
    }

    /// Like [`Self::change`], for a register that is seldom read. No node keeps it in its gossip map.
    pub async fn change_quietly(
        &self,
        name: &[u8],
        change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Bytes>> {
        Ok(self.table.agree_on(name, change).await?.map(|changed| changed.value))
    }

    /// The value of such a register, by quorum.
    pub async fn lookup_quietly(&self, name: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.table.read_register(name, |_| false).await?.map(|agreed| agreed.value))
    }

    /// Spreads this node's copy of a register as a change of rights is spread, since that may have failed.
    pub async fn spread_again(self: &Arc<Self>, name: &[u8]) -> Result<()> {
        let Some(record) = self.gossip.map.read().get(name).cloned() else { return Ok(()) };
        self.spread_to_all(name, record).await
    }

    pub(super) async fn read_register(self: &Arc<Self>, name: &[u8]) -> Result<Option<GossipRecord>> {
        // Only values that were chosen are ever gossiped.
        let (cluster, key) = (self.clone(), Bytes::copy_from_slice(name));
        let is_chosen = move |agreed: &Agreed| cluster.gossip.map.read().get(&key) == Some(&record(agreed.clone()));
        Ok(self.table.read_register(name, is_chosen).await?.map(record))
    }
}

fn is_a_value(value: &Bytes) -> bool {
    value != BARE_TOMBSTONE
}

/// Whether the record has a register's value.
pub(super) fn is_whole_copy(name: &[u8], record: &GossipRecord) -> bool {
    record.kind != RecordKind::Plain && !name.starts_with(NOT_GOSSIPED)
}

fn record(Agreed { ballot, value }: Agreed) -> GossipRecord {
    let kind = if value.starts_with(DELETED) { RecordKind::Tombstone } else { RecordKind::Register };
    GossipRecord { version: ballot.round, kind, value }
}

pub(crate) fn gossiped(name: &[u8], record: &GossipRecord) -> GossipRecord {
    GossipRecord { value: if name.starts_with(NOT_GOSSIPED) { Bytes::new() } else { record.value.clone() }, ..*record }
}
