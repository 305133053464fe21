//! What a presigned URL of version 2 may do. Its signature covers neither a listing's parameters nor a condition, and
//! boto3 leaves a condition out of such a URL without a word.
//!
//! Invariant: its holder can list nothing, and can neither replace nor delete an object.

use hyper::{
    HeaderMap, Method,
    header::{HeaderValue, IF_MATCH, IF_NONE_MATCH},
};

use super::signature::is_signed_in_v2;
use crate::{
    call::Query,
    error::{Refusal, Result},
};

fn cannot(what: &str) -> Refusal {
    refusal!(
        AccessDenied,
        "A presigned URL of version 2 cannot {what}; sign it with version 4. In boto3 that is signature_version='s3v4'."
    )
}

pub(super) fn cannot_replace() -> Refusal {
    cannot("replace an object")
}

/// For a request whose path names no object.
pub(super) fn check_is_no_listing(method: &Method, query: &Query) -> Result<()> {
    let names_a_setting = |(name, _)| is_signed_in_v2(name) && !["versions", "uploads"].contains(&name);
    if method == Method::GET && !query.pairs().any(names_a_setting) { Err(cannot("list")) } else { Ok(()) }
}

/// Says whether it has added the condition that there be no object.
pub(super) fn confine_change(operation: &str, headers: &mut HeaderMap) -> Result<bool> {
    match operation {
        "DeleteObject" | "DeleteObjects" => Err(cannot("delete an object")),
        "PutObject" | "CopyObject" | "CompleteMultipartUpload" => match headers.contains_key(IF_MATCH) {
            true => Err(cannot_replace()),
            false => Ok(headers.insert(IF_NONE_MATCH, HeaderValue::from_static("*")).is_none()),
        },
        _ => Ok(false),
    }
}
