//! Reading what single replicas hold, for operators, while a partition has no quorum. It may be old, and must be shown as that.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Entry, Format, Key, PartitionId};
use cobble_peers::rpc::{Call, Refusal, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Cluster;

/// A page of the audit log, and one to show that there is more.
const MAX_ENTRIES: usize = 1001;
const PATIENCE: Duration = Duration::from_secs(5);

/// Since [`Format::RELEASE_0_6`].
#[derive(Serialize, Deserialize)]
struct ReadOwnCopy {
    partition: PartitionId,
    from: Bytes,
    prefix: Bytes,
    limit: u16,
}

impl Call for ReadOwnCopy {
    const ID: u8 = 123;
    type Reply = Vec<(Bytes, Entry)>;
}

pub(crate) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, ReadOwnCopy { partition, from, prefix, limit }| async move {
        let found = cluster.local_entries(partition, from, MAX_ENTRIES.min(limit.into())).await;
        let found = found.map_err(|error| Refusal::DiskFailed(error.to_string()))?.into_iter();
        Ok(found.map(|(key, entry)| (key.name, entry)).filter(|(name, _)| name.starts_with(&prefix)).collect())
    });
}

impl Cluster {
    /// The first entries with a prefix that the replicas in reach hold from a name on, tombstones included. It is `None` if no
    /// replica answers. Only for small entries.
    pub async fn copies_in_reach(
        self: &Arc<Self>,
        Key { partition, name: prefix }: Key,
        from: Bytes,
        limit: usize,
    ) -> Option<Vec<(Bytes, Entry)>> {
        let layout = self.layout().filter(|_| self.has_format(Format::RELEASE_0_6))?;
        let call = ReadOwnCopy { partition, from, prefix, limit: limit.min(MAX_ENTRIES) as u16 };
        let replicas = layout.placement(partition)?.voters().filter(|&node| self.is_up(node));
        let asked = Vec::from_iter(replicas.map(|node| timeout(PATIENCE, self.peers.call(node, &call))));
        let copies = Vec::from_iter(join_all(asked).await.into_iter().flatten().flatten());
        let has_answered = !copies.is_empty();
        let mut entries = Vec::from_iter(copies.into_iter().flatten());
        // Of each name, the last is kept.
        entries.sort_by_key(|(_, entry)| entry.stamp);
        let mut newest = BTreeMap::new();
        newest.extend(entries);
        has_answered.then(|| newest.into_iter().take(limit).collect())
    }
}
