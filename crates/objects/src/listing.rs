//! Listings. The cluster merges the shards and may return a short page whenever it likes; here pages are filled, and
//! S3's markers become positions among entry names.

use std::sync::Arc;

use bytes::Bytes;
use cobble_cluster::{Cluster, ListQuery, Listed};
use cobble_model::{Key, Kind, PartitionId, Stamp};

use crate::{
    Bucket, Objects, Result, Summary,
    deletion::Shows,
    names::{self, AFTER_ALL_TEXT},
};

/// The most items asked of the cluster at once.
const SCAN_PAGE: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct ListRequest {
    pub prefix: String,
    /// Keys that hold this after the prefix are rolled up into common prefixes. Empty means none.
    pub delimiter: String,
    /// Only keys and common prefixes that sort after this are listed.
    pub after: String,
    pub limit: usize,
}

impl ListRequest {
    /// The common prefix that `key` is rolled up into, if any.
    pub(crate) fn roll_up<'k>(&self, key: &'k str) -> Option<&'k str> {
        let rest = key.strip_prefix(&self.prefix).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + rest.find(&self.delimiter)? + self.delimiter.len()])
    }

    /// The least key that can be listed.
    fn start(&self) -> Vec<u8> {
        match self.roll_up(&self.after) {
            Some(common) => [common.as_bytes(), &[AFTER_ALL_TEXT]].concat(),
            None => [self.after.as_bytes(), &[0]].concat(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Page<T = Summary> {
    /// In order of key.
    pub items: Vec<(String, T)>,
    pub prefixes: Vec<String>,
    /// If more follows: the last key or common prefix of this page, which is the next request's `after`.
    pub next: Option<String>,
}

impl<T> Page<T> {
    pub(crate) fn new() -> Self {
        Self { items: Vec::new(), prefixes: Vec::new(), next: None }
    }

    pub(crate) fn len(&self) -> usize {
        self.items.len() + self.prefixes.len()
    }

    pub(crate) fn truncate_here(&mut self) {
        self.next = self.items.last().map(|(key, _)| key).max(self.prefixes.last()).cloned();
    }
}

/// A live entry without its body.
pub(crate) struct Row {
    pub key: Key,
    pub stamp: Stamp,
    pub head: Bytes,
}

/// A walk over the live entries whose names share a prefix.
pub(crate) struct Scan<'a> {
    cluster: &'a Arc<Cluster>,
    query: ListQuery,
    ended: bool,
    /// The highest delete generation that any replica has reported so far.
    pub delete_generation: u64,
}

impl Scan<'_> {
    pub(crate) fn skip_to(&mut self, name: Vec<u8>) {
        self.query.from = self.query.from.clone().max(name.into());
    }

    /// Has each replica sealed by this attempt to delete the bucket before it answers.
    pub(crate) fn sealing(mut self, attempt: Option<u64>) -> Self {
        self.query.delete_generation = attempt;
        self
    }

    /// The next `count` items, or fewer only at the end.
    pub(crate) async fn take(&mut self, count: usize) -> Result<Vec<Listed>> {
        let mut items = Vec::new();
        while !self.ended && items.len() < count {
            let query = ListQuery { limit: count - items.len(), ..self.query.clone() };
            let listing = self.cluster.admit(self.cluster.list(query)).await?;
            items.extend(listing.items);
            self.delete_generation = self.delete_generation.max(listing.delete_generation);
            match listing.next {
                Some(next) => self.query.from = next,
                None => self.ended = true,
            }
        }
        Ok(items)
    }

    /// Like [`Self::take`], for a scan without a delimiter.
    pub(crate) async fn rows(&mut self, count: usize) -> Result<Vec<Row>> {
        let rows = self.take(count).await?.into_iter().filter_map(|item| match item {
            Listed::Entry { key, stamp, head } => Some(Row { key, stamp, head }),
            Listed::Prefix(_) => None,
        });
        Ok(rows.collect())
    }

    /// The next rows, or `None` at the end.
    pub(crate) async fn page(&mut self) -> Result<Option<Vec<Row>>> {
        Ok(Some(self.rows(SCAN_PAGE).await?).filter(|rows| !rows.is_empty()))
    }

    /// Only for sets whose size is bounded.
    pub(crate) async fn all(mut self) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        while let Some(page) = self.page().await? {
            rows.extend(page);
        }
        Ok(rows)
    }
}

impl Objects {
    pub(crate) fn scan(&self, partitions: Vec<PartitionId>, prefix: Bytes) -> Scan<'_> {
        let query =
            ListQuery { partitions, from: prefix.clone(), prefix, delimiter: None, limit: 0, delete_generation: None };
        Scan { cluster: &self.cluster, query, ended: false, delete_generation: 0 }
    }

    pub(crate) fn scan_bucket(&self, bucket: &Bucket, kind: Kind, prefix: &[u8]) -> Scan<'_> {
        self.scan(bucket.shards.clone(), bucket.prefix(kind, prefix).into())
    }

    pub async fn list(&self, bucket: &Bucket, request: ListRequest) -> Result<Page> {
        let mut scan = self.scan_bucket(bucket, Kind::OBJECT, request.prefix.as_bytes());
        scan.query.delimiter = Some(Bytes::from(request.delimiter.clone())).filter(|delimiter| !delimiter.is_empty());
        scan.skip_to(bucket.prefix(Kind::OBJECT, &request.start()));
        // One more than is wanted tells whether the page is the last.
        let items = scan.take(request.limit.saturating_add(1)).await?;
        self.confirm(bucket, scan.delete_generation, Shows::an_object_if(!items.is_empty())).await?;

        let mut page = Page::new();
        for item in items {
            if page.len() == request.limit {
                page.truncate_here();
                break;
            }
            match item {
                Listed::Entry { key, stamp, head } => {
                    page.items.push((names::parse_object(&key.name)?, Summary::decode(&head, stamp)?))
                }
                Listed::Prefix(name) => page.prefixes.push(names::parse_object(&name)?),
            }
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_listing_starts_exactly_after_its_marker(
            prefix in "[aé/]{0,2}", delimiter in "[é/]{0,2}", after in "[aé/]{0,5}", rest in "[aé/]{1,4}",
        ) {
            let key = format!("{prefix}{rest}");
            let request = ListRequest { prefix, delimiter, after, limit: 1 };
            let shown_as = request.roll_up(&key).unwrap_or(&key);
            prop_assert_eq!(key.as_bytes() >= &request.start()[..], *shown_as > *request.after);
        }
    }
}
