//! Another S3 store, as the [source](cobble_import::Source) of an import, which is only ever sent GETs and HEADs, or as
//! the [place](cobble_export::Shelf) of an export.
//!
//! `client` signs and repeats requests. `listing`, `settings` and `objects` read the answers, and `verify` checks bodies.
//! `shelf` keeps an export in a bucket. `folder` keeps one on a disk, and `lending` makes that a bucket for a node.
//! `rewind` is a member's use of the same client.

mod acl;
mod client;
mod folder;
mod lending;
mod listing;
mod objects;
mod rewind;
mod settings;
mod shelf;
mod verify;

use std::sync::Arc;

use async_trait::async_trait;
use cobble_import::{Address, Body, Cursor, Fault, Page, Settings, Source, Version};
use cobble_objects::Attributes;

use crate::{client::Client, objects::Object};
pub use crate::{
    folder::Folder,
    lending::lend,
    rewind::{Change, Plan, Rewind},
    shelf::split_url,
};

type Result<T, E = Fault> = std::result::Result<T, E>;

struct Remote(Arc<Client>);

/// It sends nothing yet. The error says what is wrong with the address.
pub fn connect(address: Address) -> Result<Arc<dyn Source>, String> {
    Ok(Arc::new(Remote(Arc::new(Client::new(address, "the source")?))))
}

/// The same for an address that names a bucket.
pub fn shelf(address: Address) -> Result<Arc<dyn cobble_export::Shelf>, String> {
    Ok(Arc::new(shelf::InBucket::new(address)?))
}

#[async_trait]
impl Source for Remote {
    fn identity(&self) -> u64 {
        self.0.identity()
    }

    async fn buckets(&self) -> Result<Vec<String>> {
        listing::buckets(&self.0).await
    }

    async fn settings(&self, bucket: &str) -> Result<Settings> {
        settings::read(&self.0, bucket).await
    }

    async fn list(&self, bucket: &str, has_versions: bool, cursor: Cursor) -> Result<Page> {
        listing::page(&self.0, bucket, has_versions, cursor).await
    }

    async fn has(&self, bucket: &str, key: &str, id: Option<&str>) -> Result<bool> {
        objects::exists(&self.0, bucket, key, id).await
    }

    async fn attributes(&self, bucket: &str, key: &str, version: &Version) -> Result<Attributes> {
        Object::new(&self.0, bucket, key, version).attributes().await
    }

    async fn read(&self, bucket: &str, key: &str, version: &Version) -> Result<Body> {
        Object::new(&self.0, bucket, key, version).read().await
    }
}
