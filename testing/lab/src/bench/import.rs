//! Writing entries straight into the stores, for benchmarks that need more than requests could bring.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use cobble_cluster::import;
use cobble_disk::RocksStore;
use cobble_model::{Entry, Key, NodeId, PartitionId};
use cobble_objects::Bucket;
use nix::sys::signal::Signal;

use crate::cluster::{Cluster, Node};

pub(crate) fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

fn rows(node: &Node) -> Result<RocksStore> {
    Ok(RocksStore::open(&node.dir().join("meta/rows"))?)
}

/// All nodes of a cluster, stopped.
pub(crate) struct Stopped(Vec<(Arc<Node>, NodeId)>);

impl Stopped {
    pub(crate) fn new(cluster: &Cluster) -> Result<Self> {
        let nodes = cluster.nodes().into_iter().map(|node| Ok((node.clone(), cluster.status(&node)?.node_id.parse()?)));
        let nodes = nodes.collect::<Result<Vec<_>>>()?;
        nodes.iter().try_for_each(|(node, _)| node.stop(Signal::SIGTERM))?;
        Ok(Self(nodes))
    }

    pub(crate) fn buckets(&self, names: impl Iterator<Item = String>) -> Result<Vec<Bucket>> {
        let gossip = block_on(async { Ok(import::gossip(&rows(&self.0[0].0)?).await?) })?;
        names.map(|name| Bucket::on_gossip(&gossip, &name).context("a bucket is not in the gossip map")).collect()
    }

    /// Those of the last node.
    pub(crate) fn last_partitions(&self) -> Result<Vec<PartitionId>> {
        let ((node, id), mut found) = (self.0.last().context("there is no node")?, Vec::new());
        let note = |own| {
            found = own;
            std::iter::empty()
        };
        block_on(async { Ok(import::entries(Arc::new(rows(node)?), *id, note).await?) })?;
        Ok(found)
    }

    /// Gives each node those of the entries that are in its partitions.
    pub(crate) fn import<I: Iterator<Item = (Key, Entry)>>(&self, entries: impl Fn() -> I + Sync) -> Result<()> {
        let fill = |(node, id): &(Arc<Node>, NodeId)| {
            let own =
                |own: Vec<PartitionId>| entries().filter(move |(key, _)| own.binary_search(&key.partition).is_ok());
            block_on(async { Ok(import::entries(Arc::new(rows(node)?), *id, own).await?) })
        };
        std::thread::scope(|scope| {
            let fills: Vec<_> = self.0.iter().map(|node| scope.spawn(|| fill(node))).collect();
            fills.into_iter().try_for_each(|fill| fill.join().map_err(|_| anyhow!("an import panicked"))?)
        })
    }
}
