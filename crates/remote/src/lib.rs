//! Another S3 store, as the [source](cobble_import::Source) of an import, which is only ever sent GETs and HEADs, or as
//! the [place](cobble_export::Shelf) of an export.
//!
//! `client` signs and repeats requests, and `answer` tells what is absent from what is unknown. `listing`, `settings` and
//! `objects` read the answers, and `verify` checks bodies.
//! `shelf` keeps an export in a bucket. `folder` keeps one on a disk, and `lending` makes that a bucket for a node.
//! `rewind` is a member's use of the same client.

mod acl;
mod answer;
mod client;
mod folder;
mod lending;
mod listing;
mod objects;
mod rewind;
mod settings;
mod shelf;
mod verify;

use std::{collections::BTreeSet, sync::Arc};

use async_trait::async_trait;
use cobble_import::{Address, Body, Cursor, Fault, Page, Settings, Source, Version};
use cobble_objects::Attributes;
use tokio::sync::RwLock;

use crate::{client::Client, objects::Object};
pub use crate::{
    folder::Folder,
    lending::lend,
    rewind::{Change, Plan, Rewind},
    shelf::{split_url, tells_of_a_full_store},
};

type Result<T, E = Fault> = std::result::Result<T, E>;

struct Remote {
    client: Arc<Client>,
    /// The buckets whose settings have shown object lock.
    locked: RwLock<BTreeSet<String>>,
}

impl Remote {
    async fn object(&self, bucket: &str, key: &str, version: &Version) -> Object {
        Object::new(&self.client, (bucket, self.locked.read().await.contains(bucket)), key, version)
    }
}

/// It sends nothing yet. The error says what is wrong with the address.
pub fn connect(address: Address) -> Result<Arc<dyn Source>, String> {
    Ok(Arc::new(Remote { client: Client::new(address, "the source")?.into(), locked: RwLock::default() }))
}

/// The same for an address that names a bucket.
pub fn shelf(address: Address) -> Result<Arc<dyn cobble_export::Shelf>, String> {
    Ok(Arc::new(shelf::InBucket::new(address)?))
}

#[async_trait]
impl Source for Remote {
    fn identity(&self) -> u64 {
        self.client.identity()
    }

    async fn buckets(&self) -> Result<Vec<String>> {
        listing::buckets(&self.client).await
    }

    async fn settings(&self, bucket: &str) -> Result<Settings> {
        let settings = settings::read(&self.client, bucket).await?;
        self.locked.write().await.extend(settings.wanted.lock.map(|_| bucket.to_owned()));
        Ok(settings)
    }

    async fn list(&self, bucket: &str, has_versions: bool, cursor: Cursor) -> Result<Page> {
        listing::page(&self.client, bucket, has_versions, cursor).await
    }

    async fn list_key(&self, bucket: &str, key: &str, has_versions: bool) -> Result<Vec<Version>> {
        listing::of_key(&self.client, bucket, key, has_versions).await
    }

    async fn has(&self, bucket: &str, key: &str, id: Option<&str>) -> Result<bool> {
        objects::exists(&self.client, bucket, key, id).await
    }

    async fn attributes(&self, bucket: &str, key: &str, version: &Version) -> Result<Attributes> {
        self.object(bucket, key, version).await.attributes().await
    }

    async fn read(&self, bucket: &str, key: &str, version: &Version) -> Result<Body> {
        self.object(bucket, key, version).await.read().await
    }
}
