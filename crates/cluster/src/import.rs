//! Filling the stores of a node that is stopped, for benchmarks that need more than requests could bring.

use std::sync::Arc;

use bytes::Bytes;
use cobble_blocks::{Backlog, encode_block};
use cobble_host::{RealRuntime, Store};
use cobble_model::{BlockHash, Entry, Format, Key, NodeId, PartitionId, Salt};
use cobble_peers::Formats;
use cobble_table::replica::Replica;
pub use cobble_table::replica::rows::of_new_entry as rows_of;

use crate::{Cluster, Gossip, Result, Tuning};

const ENTRIES_PER_CHANGE: usize = 4096;

/// Merges what `entries` gives into the partitions of which the node is a replica. It asks no quorum and ignores the
/// watermarks, so it is not for a cluster that holds anything of value.
pub async fn entries<I: Iterator<Item = (Key, Entry)>>(
    store: Arc<dyn Store>,
    id: NodeId,
    entries: impl FnOnce(Vec<PartitionId>) -> I,
) -> Result<()> {
    let blocks = Arc::new(Backlog::new(Tuning::default().collection_delay));
    let formats = Arc::new(Formats::new(Format::OLDEST, Format::NEWEST));
    let replica = Replica::open(
        &(Arc::new(RealRuntime) as _),
        store,
        (id, cobble_model::Site("".into())),
        false,
        (blocks, crate::Schema::OPAQUE),
        formats,
        Arc::default(),
    )
    .await?;
    let mut entries = entries(replica.state().own_partitions().map(|(partition, _)| partition).collect()).peekable();
    while entries.peek().is_some() {
        let some: Vec<(Key, Entry)> = entries.by_ref().take(ENTRIES_PER_CHANGE).collect();
        let keys = some.iter().map(|(key, _)| key.clone()).collect();
        replica.update(keys, move |txn| some.iter().for_each(|(key, entry)| txn.merge(key, entry))).await?;
    }
    Ok(())
}

/// Merges one entry into a running node's replica, for tests of what only an earlier release could store.
pub async fn entry(cluster: &Cluster, key: Key, entry: Entry) -> Result<()> {
    Ok(cluster.table.replica.update(key.with_guards(), move |txn| txn.merge(&key, &entry)).await?)
}

pub async fn gossip(store: &dyn Store) -> Result<Gossip> {
    Ok(Gossip::load(store, 0).await?)
}

/// A block as a block store takes it.
pub struct Block {
    pub hash: BlockHash,
    pub stored: Bytes,
}

impl Block {
    pub fn new(salt: &Salt, plain: Bytes) -> Self {
        let block = encode_block(salt, plain);
        Self { hash: block.hash, stored: block.stored }
    }
}
