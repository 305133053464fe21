//! Where certificates lie: one replicated entry for each, like an object's, and so not in the gossip. The head is its
//! status, which a listing shows, and the body is its text and private key.

use std::sync::Arc;

use bytes::Bytes;
use cobble_cluster::{Cluster, ListQuery, Listed, Result};
use cobble_model::{Content, Key, Kind, PartitionId};

use crate::{PEM, STATUS, Status, pem::Pem};

const CERTIFICATE: Kind = Kind(13);
/// A listing asks this many partitions.
const SHARDS: u16 = 4;
const PAGE: usize = 1000;

pub(crate) struct Store(pub Arc<Cluster>);

impl Store {
    fn shards(&self) -> u16 {
        SHARDS.min(self.0.partitions())
    }

    fn key(&self, name: &str) -> Key {
        Key::new(PartitionId::of(name.as_bytes(), self.shards()), CERTIFICATE, &[name.as_bytes()])
    }

    pub(crate) async fn get(&self, name: &str) -> Result<(Status, Option<Pem>)> {
        let Some(Content { head, body }) = self.0.read(&self.key(name)).await?.entry.and_then(|entry| entry.content)
        else {
            return Ok((Status::new(name), None));
        };
        Ok((STATUS.decode(&head)?, PEM.decode(&body)?))
    }

    pub(crate) async fn put(&self, status: &Status, pem: &Option<Pem>) -> Result<()> {
        self.0
            .write(&self.key(&status.name), Some(Content { head: STATUS.encode(status), body: PEM.encode(pem) }))
            .await
            .map(drop)
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        self.0.write(&self.key(name), None).await.map(drop)
    }

    pub(crate) async fn list(&self) -> Result<Vec<Status>> {
        let prefix = Bytes::from_static(&[CERTIFICATE.0]);
        let (mut statuses, mut next) = (Vec::new(), Some(prefix.clone()));
        while let Some(from) = next {
            let partitions = (0..self.shards()).map(PartitionId).collect();
            let query = ListQuery { partitions, prefix: prefix.clone(), from, limit: PAGE, ..ListQuery::default() };
            let page = self.0.list(query).await?;
            statuses.extend(page.items.into_iter().filter_map(|item| match item {
                Listed::Entry { head, .. } => STATUS.decode(&head).ok(),
                Listed::Prefix(..) | Listed::Deleted(_) => None,
            }));
            next = page.next;
        }
        Ok(statuses)
    }
}
