//! Getting the gossip map onto the disk, which follows the memory.
//!
//! Invariant: a [grantor](super::grantors) confirms only what it has saved, since nobody may be there to remind it after a restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use cobble_model::mutation::rule;
use cobble_peers::rpc::Refusal;
use cobble_table::replica::{
    Txn,
    rows::{self, Keyspace},
};

use super::{DROPPED, GOSSIPED, GossipRecords};
use crate::Cluster;

#[derive(Default)]
pub(super) struct Unsaved {
    /// The names whose records are newer in memory, each with a version that the disk is known to have.
    versions: BTreeMap<Bytes, u64>,
    /// Those that the disk has refused. No peer would send them again, since the digests agree.
    refused: BTreeSet<Bytes>,
}

impl Unsaved {
    /// Call it before anybody can see the new records.
    pub(super) fn add(&mut self, names: &[Bytes]) {
        names.iter().for_each(|name| _ = self.versions.entry(name.clone()).or_default());
    }
}

impl Cluster {
    /// Writes the present records of these names to disk.
    pub(super) async fn save(self: &Arc<Self>, names: Vec<Bytes>) -> Result<(), Refusal> {
        let (cluster, wanted) = (self.clone(), names.clone());
        let write = move |txn: &mut Txn| {
            let map = cluster.gossip.map.read();
            txn.set_row(Keyspace::Disk.key(&[rows::DROPPED_GOSSIP_ROW]), Some(DROPPED.encode(&map.dropped_through)));
            let write_one = |name: &Bytes| {
                txn.set_row(Keyspace::Gossip.key(&[name]), map.get(name).map(|it| GOSSIPED.encode(it)));
                map.get(name).map(|record| record.version)
            };
            Vec::from_iter(wanted.iter().map(write_one))
        };
        let written = self.table.replica.update(Vec::new(), write).await;
        let map = self.gossip.map.read();
        let mut unsaved = self.gossip.unsaved.lock();
        let versions = written.inspect_err(|_| unsaved.refused.extend(names.iter().cloned()))?;
        for (name, saved) in names.iter().zip(versions) {
            if map.get(name).map(|record| record.version) == saved {
                unsaved.versions.remove(name);
            } else if let Some(known) = unsaved.versions.get_mut(name) {
                *known = saved.unwrap_or(0);
            }
        }
        Ok(())
    }

    pub(super) fn save_soon(self: &Arc<Self>, names: Vec<Bytes>) {
        if !names.is_empty() {
            let cluster = self.clone();
            self.spawn(async move { drop(cluster.save(names).await) });
        }
    }

    /// Resolves once the disk has all that the map has now.
    pub(super) async fn save_all(self: &Arc<Self>) -> Result<(), Refusal> {
        let names = Vec::from_iter(self.gossip.unsaved.lock().versions.keys().cloned());
        if names.is_empty() { Ok(()) } else { self.save(names).await }
    }

    /// Whether the disk has these records, which the map has taken, or later ones.
    pub(super) fn has_saved(&self, records: &GossipRecords) -> bool {
        let unsaved = self.gossip.unsaved.lock();
        records.iter().all(|(name, record)| unsaved.versions.get(name).is_none_or(|saved| *saved >= record.version))
    }

    /// Tries again to save what the disk has refused.
    pub(crate) fn save_gossip(self: &Arc<Self>) {
        let refused = std::mem::take(&mut self.gossip.unsaved.lock().refused);
        self.save_soon(refused.into_iter().filter(|_| rule("gossip_is_saved_later")).collect());
    }
}
