//! The log positions that this node remembers of its peers, and what it does when they remember a later one of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_host::{DiskError, Rows};
use cobble_model::{
    NodeId,
    mutation::{reached, rule},
    position::{LogPosition, Memory},
};
use cobble_peers::rpc::Refusal;
use parking_lot::Mutex;

use super::{
    Txn,
    rows::{self, Keyspace},
};
use crate::Table;

cobble_model::record!(const MEMORY: (NodeId, Memory) = "memory of a peer's log position");

#[derive(Default)]
struct Memories {
    of: BTreeMap<NodeId, Memory>,
    unsaved: BTreeSet<NodeId>,
}

pub struct Witness(Mutex<Memories>);

impl Witness {
    pub(crate) async fn load(store: &dyn Rows) -> Result<Self, DiskError> {
        let saved = rows::whole_table(store, Keyspace::Witnessed).await?;
        let of = saved.iter().map(|(_, value)| MEMORY.decode(value)).collect::<Result<_, _>>()?;
        Ok(Self(Mutex::new(Memories { of, unsaved: BTreeSet::new() })))
    }

    pub fn hear(&self, peer: NodeId, position: LogPosition) {
        let mut memories = self.0.lock();
        if memories.of.entry(peer).or_default().hear(position) {
            memories.unsaved.insert(peer);
        }
    }

    pub(crate) fn memory_of(&self, peer: NodeId) -> Memory {
        self.0.lock().of.get(&peer).cloned().unwrap_or_default()
    }
}

impl Table {
    /// Stops this node from voting if a peer remembers a later log position than its disk has.
    pub(crate) async fn check_position(&self, remembered: &Memory) -> Result<(), Refusal> {
        let (batches, state) = (self.replica.position().batches, self.replica.state());
        let ahead = remembered.positions().iter().filter(|&&position| state.disk.history.is_behind(batches, position));
        let Some(&furthest) = ahead.max().filter(|_| rule("old_disk_is_detected")) else { return Ok(()) };
        reached("old_disk");
        tracing::warn!(
            "this disk is empty, or older than other nodes remember it; refilling it before it counts again"
        );
        let forget = move |txn: &mut Txn| {
            if txn.state().disk.history.is_behind(batches, furthest) {
                txn.change_disk(|disk| disk.forget(furthest));
                txn.erase_invitations();
            }
        };
        self.replica.update(Vec::new(), forget).await
    }
}

/// Puts what was heard on disk, so that it outlasts a restart of the whole cluster.
pub(crate) async fn save(table: Arc<Table>) {
    let witness = &table.witness;
    let unsaved = std::mem::take(&mut witness.0.lock().unsaved);
    if unsaved.is_empty() {
        return;
    }
    let (owner, peers) = (table.clone(), unsaved.clone());
    let note = move |txn: &mut Txn| {
        for peer in peers {
            txn.note(Keyspace::Witnessed.key(&[&peer.0]), MEMORY.encode(&(peer, owner.witness.memory_of(peer))));
        }
    };
    if table.replica.update(Vec::new(), note).await.is_err() {
        witness.0.lock().unsaved.extend(unsaved);
    }
}
