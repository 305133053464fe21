//! The small languages that members configure buckets in. Each module checks a document and applies it, and touches
//! nothing else.

pub(crate) mod cors;
pub(crate) mod lifecycle;
pub(crate) mod policy;
pub(crate) mod policy_conditions;
mod policy_denials;
pub(crate) mod website;

use std::sync::Arc;

use bytes::Bytes;
use cobble_objects::{Bucket, Document};
use quick_cache::sync::Cache;
use s3s::{
    dto::{CORSConfiguration, PublicAccessBlockConfiguration, WebsiteConfiguration},
    xml,
};

use self::policy::Policy;
use crate::error::Result;

/// Of each kind. A miss costs some microseconds of parsing.
const DOCUMENTS_KEPT: usize = 1024;

/// Parsed documents by their text, so nothing here can be out of date.
pub(crate) struct Rules {
    policies: Cache<Bytes, Arc<Policy>>,
    cors: Cache<Bytes, Arc<CORSConfiguration>>,
    blocks: Cache<Bytes, Arc<PublicAccessBlockConfiguration>>,
    websites: Cache<Bytes, Arc<WebsiteConfiguration>>,
}

fn parsed<T>(
    cache: &Cache<Bytes, Arc<T>>,
    bucket: &Bucket,
    document: Document,
    parse: fn(&[u8]) -> Result<T>,
) -> Result<Option<Arc<T>>> {
    let text = bucket.settings.documents.get(&document);
    text.map(|text| cache.get_or_insert_with(text, || parse(text).map(Arc::new))).transpose()
}

impl Rules {
    pub(crate) fn new() -> Self {
        Self {
            policies: Cache::new(DOCUMENTS_KEPT),
            cors: Cache::new(DOCUMENTS_KEPT),
            blocks: Cache::new(DOCUMENTS_KEPT),
            websites: Cache::new(DOCUMENTS_KEPT),
        }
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
