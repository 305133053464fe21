//! The small languages that members configure buckets in. Each module checks a document and applies it, and touches
//! nothing else.

pub(crate) mod cors;
pub(crate) mod lifecycle;
pub(crate) mod policy;
pub(crate) mod policy_conditions;
mod policy_denials;
pub(crate) mod policy_minio;
pub(crate) mod website;

use std::sync::Arc;

use bytes::Bytes;
use cobble_objects::{Bucket, Document};
use quick_cache::{Weighter, sync::Cache};
use s3s::{
    dto::{CORSConfiguration, PublicAccessBlockConfiguration, WebsiteConfiguration},
    xml,
};

use self::policy::Policy;
use crate::error::Result;

/// For each kind, which is about a thousand ordinary documents. A miss costs some microseconds of parsing.
const BYTES_KEPT: u64 = 8 << 20;
/// So few make the cache choose large shards, and the largest document must fit into one.
const FEWEST_KEPT: usize = 64;

type Parsed<T> = Cache<Bytes, Arc<T>, ParsedBytes>;

/// A list of one-letter patterns takes 15 times as much as its text.
#[derive(Clone)]
struct ParsedBytes;

impl<T> Weighter<Bytes, T> for ParsedBytes {
    fn weight(&self, text: &Bytes, _: &T) -> u64 {
        1024 + 16 * text.len() as u64
    }
}

fn new_cache<T>() -> Parsed<T> {
    Cache::with_weighter(FEWEST_KEPT, BYTES_KEPT, ParsedBytes)
}

/// Parsed documents by their text, so nothing here can be out of date.
pub(crate) struct Rules {
    policies: Parsed<Policy>,
    cors: Parsed<CORSConfiguration>,
    blocks: Parsed<PublicAccessBlockConfiguration>,
    websites: Parsed<WebsiteConfiguration>,
}

fn parsed<T>(
    cache: &Parsed<T>,
    bucket: &Bucket,
    document: Document,
    parse: fn(&[u8]) -> Result<T>,
) -> Result<Option<Arc<T>>> {
    let text = bucket.settings.documents.get(&document);
    text.map(|text| cache.get_or_insert_with(text, || parse(text).map(Arc::new))).transpose()
}

impl Rules {
    pub(crate) fn new() -> Self {
        Self { policies: new_cache(), cors: new_cache(), blocks: new_cache(), websites: new_cache() }
    }

    pub(crate) fn policy(&self, bucket: &Bucket) -> Result<Option<Arc<Policy>>> {
        parsed(&self.policies, bucket, Document::Policy, Policy::parse)
    }

    pub(crate) fn cors(&self, bucket: &Bucket) -> Result<Option<Arc<CORSConfiguration>>> {
        parsed(&self.cors, bucket, Document::Cors, from_xml)
    }

    /// Whether the bucket has a public access block in which `switch` is on.
    pub(crate) fn blocks(
        &self,
        bucket: &Bucket,
        switch: fn(&PublicAccessBlockConfiguration) -> Option<bool>,
    ) -> Result<bool> {
        let block = parsed(&self.blocks, bucket, Document::PublicAccessBlock, from_xml)?;
        Ok(block.is_some_and(|block| switch(&block) == Some(true)))
    }

    pub(crate) fn website(&self, bucket: &Bucket) -> Result<Option<Arc<WebsiteConfiguration>>> {
        parsed(&self.websites, bucket, Document::Website, from_xml)
    }
}

pub(crate) fn from_xml<T: for<'xml> xml::Deserialize<'xml>>(text: &[u8]) -> Result<T> {
    T::deserialize(&mut xml::Deserializer::new(text)).map_err(|error| refusal!(MalformedXML, "{error}"))
}

pub(crate) fn to_xml(value: &impl xml::Serialize) -> Result<Bytes> {
    let mut text = Vec::new();
    value.serialize(&mut xml::Serializer::new(&mut text)).map_err(|error| refusal!(InternalError, "{error}"))?;
    Ok(text.into())
}
