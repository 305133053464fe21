//! What `cobble rewind` and the page need beyond S3, and ask for with one header.
//!
//! | Request | With the header |
//! |---|---|
//! | CopyObject | copies a version onto its own name as it is stored, so an encrypted one needs no key |
//! | CopyObject and DeleteObject | take effect only while versioning is enabled, so they erase nothing |
//! | HeadObject | tells only what two versions are compared by, also of an encrypted one |
//!
//! As a parameter of ListObjectVersions it dates an upload in parts by its end.

use cobble_objects::{Bucket, Object};
use hyper::{HeaderMap, header::ETAG};

use crate::{
    access::Action,
    call::Call,
    error::Result,
    headers::{header_name, header_value},
};

pub(crate) const REWIND: &str = "x-cobble-rewind";

/// The ETag, how open the ACL is from 0 to 3, and a digest of all else that a copy takes along.
/// It tells nothing that the caller may not read.
pub(super) fn describe(call: &Call<'_>, bucket: &Bucket, key: &str, object: &Object) -> Result<HeaderMap> {
    let (version, attributes) = (call.version()?, &object.attributes);
    let may = |action: Action| call.may(bucket, action.on_version(bucket, version), Some(key));
    let mut fields = Vec::from_iter(attributes.fields.iter().map(|it| format!("{it:?}")));
    let mut tags = if may(Action::GET_TAGS)? { attributes.tags.clone() } else { Vec::new() };
    fields.sort();
    tags.sort();
    let digest = blake3::hash(format!("{:?}", (fields, tags, attributes.encryption.map(|it| it.nonce))).as_bytes());
    let mut headers = HeaderMap::new();
    headers.insert(ETAG, header_value(format!("\"{}\"", object.summary.etag))?);
    headers.insert(header_name("x-cobble-digest")?, header_value(digest.to_string())?);
    if may(Action::GET_ACL)? {
        headers.insert(header_name("x-cobble-acl")?, header_value((attributes.acl as u8).to_string())?);
    }
    Ok(headers)
}
