//! A read that asks for a subresource gets that subresource, or is refused.
//!
//! `s3s` serves the object or the listing for any subresource that it does not know, and S3 keeps adding some. They are
//! parameters with no value, as in `?acl`. Web pages add such parameters too, as in `style.css?2027`, but sign none.

use s3s::path::S3Path;

use crate::{
    call::{Query, overrides_a_header, stands_for_header},
    error::Result,
};

const OF_AN_OBJECT: &[&str] = &["acl", "attributes", "legal-hold", "retention", "tagging"];
const OF_A_BUCKET: &[&str] = &[
    "accelerate",
    "acl",
    "cors",
    "encryption",
    "lifecycle",
    "location",
    "logging",
    "notification",
    "object-lock",
    "ownershipControls",
    "policy",
    "policyStatus",
    "publicAccessBlock",
    "replication",
    "requestPayment",
    "tagging",
    "uploads",
    "versioning",
    "versions",
    "website",
];
/// Subresources of S3 that `s3s` does not know. They are refused even if nobody has signed them.
const UNKNOWN_TO_S3S: [&str; 2] = ["default-storage-class", "part"];

/// Parameters that take a value. Clients also send them with an empty one.
const ARGUMENTS: [&str; 20] = [
    "bucket-region",
    "continuation-token",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "key-marker",
    "marker",
    "max-buckets",
    "max-keys",
    "max-parts",
    "max-uploads",
    "part-number-marker",
    "partNumber",
    "prefix",
    "start-after",
    "upload-id-marker",
    "uploadId",
    "version-id-marker",
    "versionId",
    "x-id",
];

pub(crate) fn check(path: &S3Path, query: &Query, is_signed: bool) -> Result<()> {
    let (target, served) = match path {
        S3Path::Root => ("the list of buckets", &[][..]),
        S3Path::Bucket { .. } => ("a bucket", OF_A_BUCKET),
        S3Path::Object { .. } => ("an object", OF_AN_OBJECT),
    };
    let is_argument = |name| ARGUMENTS.contains(&name) || stands_for_header(name) || overrides_a_header(name).is_some();
    let is_subresource = |name| match is_signed {
        true => !is_argument(name),
        false => served.contains(&name) || UNKNOWN_TO_S3S.contains(&name),
    };
    let mut asked = query.pairs().filter(|&(name, value)| value.is_empty() && is_subresource(name)).map(|it| it.0);
    if let Some(name) = asked.next() {
        require!(served.contains(&name), NotImplemented, "?{name:.64} is not supported for {target}.");
        require!(asked.all(|other| other == name), NotImplemented, "A request can read only one subresource.");
    }
    let is_known_listing = !matches!(path, S3Path::Bucket { .. }) || query.get("list-type").is_none_or(|it| it == "2");
    require!(is_known_listing, NotImplemented, "The only list-type is 2.");
    Ok(())
}
