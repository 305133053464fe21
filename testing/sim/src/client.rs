//! Requests as a client makes them, recorded for the judge.
//!
//! They go to the entries of one bucket that has a shard in every partition. Each request starts when its method is
//! called and is recorded whether or not anybody awaits it, so a scenario can leave one hanging meanwhile.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::{Cluster, Error, ListQuery, Listed, outlasting_its_stamps};
use cobble_judge::{Action, Value};
use cobble_model::{BucketId, Content, Key, Kind, NodeId, PartitionId, mutation::rule};
use futures::TryFutureExt;
use tokio::time::timeout;

use crate::{World, record::Request};

const BUCKET: BucketId = BucketId(*b"simulate");

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the node is down")]
    Down,
    #[error(transparent)]
    Cluster(#[from] Error),
    #[error(transparent)]
    Objects(#[from] cobble_objects::Error),
}

/// A request that has started, and goes on whether or not it is awaited.
pub trait Started<T>: Future<Output = Result<T, Failure>> {}
impl<T, F: Future<Output = Result<T, Failure>>> Started<T> for F {}

/// One page of a listing.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Page {
    pub found: Vec<(String, Value)>,
    /// Empty without a delimiter.
    pub prefixes: Vec<String>,
    pub is_last: bool,
}

fn name(key: &str) -> Bytes {
    Key::new(PartitionId(0), Kind::OBJECT, &[&BUCKET.0, key.as_bytes()]).name
}

fn key_of(name: &[u8]) -> String {
    String::from_utf8_lossy(&name[1 + BUCKET.0.len()..]).into()
}

/// Both halves say which write they belong to, so that a mixture shows.
fn content(value: Value) -> Content {
    Content { head: value.to_be_bytes().to_vec().into(), body: value.to_le_bytes().repeat(4).into() }
}

fn value_of(head: &[u8]) -> Value {
    head.try_into().map_or(Value::MAX, Value::from_be_bytes)
}

impl World {
    pub fn key(&self, key: &str) -> Key {
        Key { partition: PartitionId::of(key.as_bytes(), self.setup().partitions), name: name(key) }
    }

    fn request(&self, node: NodeId) -> Request {
        Request::begin(&self.record, node, "entries")
    }

    /// Writes a new value, and says which.
    pub fn put(&self, node: NodeId, key: &str) -> impl Started<Value> + use<> {
        let value = self.record.lock().new_value();
        self.write(node, key, Some(value)).map_ok(move |()| value)
    }

    /// A write that its gateway drops after `patience`, wherever it has come by then, and answers with an error.
    pub fn put_within(&self, node: NodeId, name: &str, patience: Duration) -> impl Started<()> + use<> {
        let (request, key, name) = (self.request(node), self.key(name), name.to_owned());
        let value = Some(self.record.lock().new_value());
        self.through_the_door(node, move |cluster| async move {
            let write = timeout(patience, outlasting_its_stamps(write_once(&cluster, &key, value.map(content))));
            request.write(&name, value, cluster.admit(async { write.await.unwrap_or(Err(Error::Overloaded)) })).await
        })
    }

    pub fn delete(&self, node: NodeId, key: &str) -> impl Started<()> + use<> {
        self.write(node, key, None)
    }

    fn write(&self, node: NodeId, name: &str, value: Option<Value>) -> impl Started<()> + use<> {
        let (request, key, name) = (self.request(node), self.key(name), name.to_owned());
        self.through_the_door(node, move |cluster| async move {
            request.write(&name, value, outlasting_its_stamps(write_once(&cluster, &key, value.map(content)))).await
        })
    }

    pub fn get(&self, node: NodeId, name: &str) -> impl Started<Option<Value>> + use<> {
        let (request, key, name) = (self.request(node), self.key(name), name.to_owned());
        self.through_the_door(node, |cluster| async move {
            let found = cluster.read(&key).await?.entry.and_then(|entry| entry.content);
            let value = found.as_ref().map(|found| value_of(&found.head));
            request.read(&name, if found == value.map(content) { Action::Read(value) } else { Action::Torn });
            Ok::<_, Error>(value)
        })
    }

    /// The live keys under a prefix.
    pub fn list(&self, node: NodeId, prefix: &str) -> impl Started<Vec<String>> + use<> {
        let page = self.list_page(node, prefix, None, None, usize::from(u16::MAX));
        async { Ok(page.await?.found.into_iter().map(|(key, _)| key).collect()) }
    }

    /// The judge sees only pages without a delimiter.
    pub fn list_page(
        &self,
        node: NodeId,
        prefix: &str,
        after: Option<&str>,
        delimiter: Option<&str>,
        limit: usize,
    ) -> impl Started<Page> + use<> {
        let query = ListQuery {
            partitions: (0..self.setup().partitions).map(PartitionId).collect(),
            prefix: name(prefix),
            from: after.map_or(name(prefix), |after| name(&format!("{after}\0"))),
            delimiter: delimiter.map(|delimiter| delimiter.to_owned().into()),
            limit,
            ..ListQuery::default()
        };
        let (request, prefix, after) = (self.request(node), prefix.to_owned(), after.map(String::from));
        self.through_the_door(node, |cluster| async move {
            let is_judged = query.delimiter.is_none();
            let page = fetch_page(&cluster, query).await?;
            if is_judged {
                request.listed(&prefix, after.as_deref(), &page.found, page.is_last);
            }
            Ok::<_, Error>(page)
        })
    }
}

/// A tempting way to finish a failed write. The gateway has no code for it, so it is planted here.
async fn write_once(cluster: &Arc<Cluster>, key: &Key, content: Option<Content>) -> Result<(), Error> {
    match cluster.write(key, content.clone()).await {
        Err(_) if !rule("never_restamp") => cluster.write(key, content).await.map(drop),
        written => written.map(drop),
    }
}

async fn fetch_page(cluster: &Arc<Cluster>, query: ListQuery) -> Result<Page, Error> {
    let listing = cluster.list(query).await?;
    let mut page = Page { is_last: listing.next.is_none(), ..Page::default() };
    for item in listing.items {
        match item {
            Listed::Entry { key, head, .. } => page.found.push((key_of(&key.name), value_of(&head))),
            Listed::Deleted(key) => panic!("a listing shows the tombstone of {key:?}"),
            Listed::Prefix(prefix, _) => page.prefixes.push(key_of(&prefix)),
        }
    }
    Ok(page)
}
