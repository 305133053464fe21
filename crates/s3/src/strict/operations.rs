//! Every operation that changes something, with all that a request for it may say in its head.

use hyper::{HeaderMap, Method, header::TRANSFER_ENCODING};
use s3s::header::X_AMZ_COPY_SOURCE;

use self::{Payload::Streamed, Target::*};
use super::grammar::{self, Element};
use crate::{
    access::Action,
    call::{Query, SIGNATURE_PARAMETERS, overrides_a_header, stands_for_header},
    error::Result,
};

/// Completing 10,000 parts with the longest checksums takes 2.5 MiB.
const LONG_LIST: usize = 3 << 20;

/// A document is kept in 20 KiB, but may come with any amount of indentation.
const DOCUMENT: usize = 256 << 10;

pub(crate) struct Operation {
    /// As `s3s` names it.
    pub name: &'static str,
    method: &'static str,
    target: Target,
    /// It has all of these and no others, in this order once they are sorted.
    pub parameters: &'static [&'static str],
    headers: &'static [Headers],
    pub payload: Payload,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Target {
    Bucket,
    Object,
}

#[derive(Clone, Copy)]
pub(crate) enum Payload {
    /// The operation judges rights and then reads it, piece by piece.
    Streamed,
    /// With no `right`, any member may send it. With no `grammar`, it is not XML.
    Whole { most: usize, grammar: Option<&'static Element>, right: Option<Action> },
}

const EMPTY: Payload = Payload::Whole { most: 0, grammar: None, right: None };

const fn xml(most: usize, root: &'static Element, right: Action) -> Payload {
    Payload::Whole { most, grammar: Some(root), right: Some(right) }
}

const fn setting(root: &'static Element, right: &'static str) -> Payload {
    xml(DOCUMENT, root, Action::administer(right))
}

/// Names without their `x-amz-`. One that ends in a hyphen stands for all that start with it.
type Headers = &'static [&'static str];

/// These prove who sent a request and what, or describe the client.
const ANY_REQUEST: Headers = &[
    "api-version",
    "cf-id",
    "checksum-algorithm",
    "checksum-mode",
    "checksum-type",
    "content-sha256",
    "date",
    "decoded-content-length",
    "expected-bucket-owner",
    "request-payer",
    "sdk-checksum-algorithm",
    "security-token",
    "trailer",
    "user-agent",
];
/// Some clients repeat these with every part and at completion. As on S3, those at the upload's start count.
const NEW_OBJECT: Headers = &[
    "acl",
    "meta-",
    "object-lock-legal-hold",
    "object-lock-mode",
    "object-lock-retain-until-date",
    "server-side-encryption-customer-",
    "storage-class",
    "tagging",
    "website-redirect-location",
];
const SOURCE: Headers = &[
    "copy-source",
    "copy-source-if-match",
    "copy-source-if-modified-since",
    "copy-source-if-none-match",
    "copy-source-if-unmodified-since",
    "copy-source-server-side-encryption-customer-",
    "source-expected-bucket-owner",
];
/// Clients that copy in parts send these with the start of the upload and with each part too. No object here has
/// annotations, so to copy them and to exclude them are the same. s3cmd also sends back two headers of the source's HEAD,
/// which ask for nothing.
const DIRECTIVES: Headers =
    &["expiration", "metadata-directive", "object-annotation-directive", "tagging-count", "tagging-directive"];
const ACL: Headers = &["acl", "grant-full-control", "grant-read", "grant-read-acp", "grant-write", "grant-write-acp"];
const NEW_BUCKET: Headers =
    &["bucket-namespace", "bucket-object-lock-enabled", "object-ownership", "x-cobble-shards", "x-cobble-versioning"];
const BYPASS: Headers = &["bypass-governance-retention"];
const CONDITIONS: Headers = &["if-match", "if-none-match"];
const CONDITIONS_OF_DELETION: Headers = &["if-match", "if-match-last-modified-time", "if-match-size"];
const REWIND: Headers = &["x-cobble-rewind"];
const FORM_SIGNATURE: Headers = &["algorithm", "credential", "signature"];

/// Headers of HTTP's own that would make a request act on a piece of an object, or with another method.
const NEVER: Headers = &["content-range", "range", "x-http-method", "x-http-method-override", "x-method-override"];

const fn operation(
    name: &'static str,
    (method, target, parameters): (&'static str, Target, &'static [&'static str]),
    headers: &'static [Headers],
    payload: Payload,
) -> Operation {
    Operation { name, method, target, parameters, headers, payload }
}

/// The changes that may name a version.
const OF_A_VERSION: [&str; 6] = [
    "DeleteObject",
    "DeleteObjectTagging",
    "PutObjectAcl",
    "PutObjectLegalHold",
    "PutObjectRetention",
    "PutObjectTagging",
];

const PART: &[&str] = &["partNumber", "uploadId"];

/// Of two that differ only in having a source, the one that has comes first.
#[rustfmt::skip]
pub(crate) static CHANGES: &[Operation] = &[
    operation("CopyObject", ("PUT", Object, &[]), &[SOURCE, DIRECTIVES, NEW_OBJECT, CONDITIONS, REWIND], EMPTY),
    operation("PutObject", ("PUT", Object, &[]), &[DIRECTIVES, NEW_OBJECT, CONDITIONS], Streamed),
    operation("DeleteObject", ("DELETE", Object, &[]), &[BYPASS, CONDITIONS_OF_DELETION, REWIND], EMPTY),
    operation("DeleteObjects", ("POST", Bucket, &["delete"]), &[BYPASS],
        xml(LONG_LIST, &grammar::DELETE, Action::DELETE)),
    operation("CreateMultipartUpload", ("POST", Object, &["uploads"]), &[DIRECTIVES, NEW_OBJECT], EMPTY),
    operation("UploadPartCopy", ("PUT", Object, PART), &[SOURCE, &["copy-source-range"], DIRECTIVES, NEW_OBJECT], EMPTY),
    operation("UploadPart", ("PUT", Object, PART), &[NEW_OBJECT], Streamed),
    operation("CompleteMultipartUpload", ("POST", Object, &["uploadId"]), &[&["mp-object-size"], NEW_OBJECT, CONDITIONS],
        xml(LONG_LIST, &grammar::COMPLETION, Action::PUT)),
    operation("AbortMultipartUpload", ("DELETE", Object, &["uploadId"]), &[], EMPTY),
    operation("PutObjectAcl", ("PUT", Object, &["acl"]), &[&["acl"]], xml(DOCUMENT, &grammar::ACL, Action::PUT_ACL)),
    operation("PutObjectTagging", ("PUT", Object, &["tagging"]), &[],
        xml(DOCUMENT, &grammar::TAGGING, Action::PUT_TAGS)),
    operation("DeleteObjectTagging", ("DELETE", Object, &["tagging"]), &[], EMPTY),
    operation("PutObjectRetention", ("PUT", Object, &["retention"]), &[BYPASS],
        xml(DOCUMENT, &grammar::RETENTION, Action::PUT_RETENTION)),
    operation("PutObjectLegalHold", ("PUT", Object, &["legal-hold"]), &[],
        xml(DOCUMENT, &grammar::LEGAL_HOLD, Action::PUT_HOLD)),

    operation("CreateBucket", ("PUT", Bucket, &[]), &[ACL, NEW_BUCKET],
        Payload::Whole { most: DOCUMENT, grammar: Some(&grammar::NEW_BUCKET), right: None }),
    operation("DeleteBucket", ("DELETE", Bucket, &[]), &[], EMPTY),
    operation("PutBucketAcl", ("PUT", Bucket, &["acl"]), &[ACL], setting(&grammar::ACL, "s3:PutBucketAcl")),
    operation("PutBucketCors", ("PUT", Bucket, &["cors"]), &[], setting(&grammar::CORS, "s3:PutBucketCORS")),
    operation("DeleteBucketCors", ("DELETE", Bucket, &["cors"]), &[], EMPTY),
    operation("PutBucketLifecycleConfiguration", ("PUT", Bucket, &["lifecycle"]),
        &[&["transition-default-minimum-object-size"]], setting(&grammar::LIFECYCLE, "s3:PutLifecycleConfiguration")),
    operation("DeleteBucketLifecycle", ("DELETE", Bucket, &["lifecycle"]), &[], EMPTY),
    operation("PutBucketPolicy", ("PUT", Bucket, &["policy"]), &[&["confirm-remove-self-bucket-access"]],
        Payload::Whole { most: DOCUMENT, grammar: None, right: Some(Action::administer("s3:PutBucketPolicy")) }),
    operation("DeleteBucketPolicy", ("DELETE", Bucket, &["policy"]), &[], EMPTY),
    operation("PutPublicAccessBlock", ("PUT", Bucket, &["publicAccessBlock"]), &[],
        setting(&grammar::PUBLIC_ACCESS_BLOCK, "s3:PutBucketPublicAccessBlock")),
    operation("DeletePublicAccessBlock", ("DELETE", Bucket, &["publicAccessBlock"]), &[], EMPTY),
    operation("PutBucketTagging", ("PUT", Bucket, &["tagging"]), &[], setting(&grammar::TAGGING, "s3:PutBucketTagging")),
    operation("DeleteBucketTagging", ("DELETE", Bucket, &["tagging"]), &[], EMPTY),
    operation("PutBucketVersioning", ("PUT", Bucket, &["versioning"]), &[],
        setting(&grammar::VERSIONING, "s3:PutBucketVersioning")),
    operation("PutObjectLockConfiguration", ("PUT", Bucket, &["object-lock"]), &[&["bucket-object-lock-token"]],
        xml(DOCUMENT, &grammar::OBJECT_LOCK, Action::CONFIGURE_LOCK)),
    operation("PutBucketWebsite", ("PUT", Bucket, &["website"]), &[], setting(&grammar::WEBSITE, "s3:PutBucketWebsite")),
    operation("DeleteBucketWebsite", ("DELETE", Bucket, &["website"]), &[], EMPTY),
];

/// The one operation that accounts for all of a request's head. `headers` has those that the query stands for.
pub(crate) fn identify(
    method: &Method,
    target: Target,
    query: &Query,
    headers: &HeaderMap,
) -> Result<&'static Operation> {
    let mut own = Vec::new();
    for (index, (name, value)) in query.pairs().enumerate() {
        require!(
            query.as_slice().get(index + 1).is_none_or(|(next, _)| next != name),
            InvalidArgument,
            "{name} appears twice."
        );
        require!(!value.contains(char::REPLACEMENT_CHARACTER), InvalidArgument, "{name} is not UTF-8.");
        let is_general = SIGNATURE_PARAMETERS.contains(&name)
            || stands_for_header(name)
            || overrides_a_header(name).is_some()
            || name == "x-id";
        if !is_general && (name, target) != ("versionId", Object) {
            require!(
                PART.contains(&name) || value.is_empty(),
                NotImplemented,
                "The parameter {name} is not supported with a value."
            );
            own.push(name);
        }
    }
    let fits = |operation: &&Operation| {
        (operation.method, operation.target, operation.parameters) == (method.as_str(), target, &own)
            && (headers.contains_key(X_AMZ_COPY_SOURCE) || !operation.headers.contains(&SOURCE))
    };
    let operation = CHANGES.iter().find(fits).ok_or_else(|| {
        let (target, own) = (if target == Bucket { "a bucket" } else { "an object" }, own.join("&"));
        refusal!(NotImplemented, "{method} ?{own} is not supported for {target}. Nothing was changed.")
    })?;
    let name = operation.name;
    let names_no_version = query.get("versionId").is_none_or(|id| id == "null");
    require!(names_no_version || OF_A_VERSION.contains(&name), InvalidArgument, "{name} takes no version id.");
    require!(query.get("x-id").is_none_or(|id| id == name), InvalidRequest, "This is a {name}, whatever x-id says.");
    check_headers(name, operation.headers, headers)?;
    // s3fs sends REPLACE, which a PUT does anyway. Anything else may be a copy that has lost its source.
    let is_directive = |name: &str| name.strip_prefix("x-amz-").is_some_and(|name| DIRECTIVES.contains(&name));
    let is_clear =
        name != "PutObject" || headers.iter().all(|(name, value)| !is_directive(name.as_str()) || value == "REPLACE");
    require!(is_clear, NotImplemented, "PutObject takes no directive but REPLACE. Nothing was changed.");
    Ok(operation)
}

/// A form says everything in its `fields`, which stand for headers.
pub(crate) fn check_form(query: Option<&str>, headers: &HeaderMap, fields: &HeaderMap) -> Result<()> {
    require!(query.is_none_or(str::is_empty), NotImplemented, "A form takes no parameters in its URL.");
    check_headers("a form's request", &[], headers)?;
    check_headers("a form", &[NEW_OBJECT, FORM_SIGNATURE], fields)
}

fn check_headers(operation: &str, known: &[Headers], headers: &HeaderMap) -> Result<()> {
    // HTTP undoes only the last coding, and the body would be stored in the others.
    let mut codings = headers.get_all(TRANSFER_ENCODING).iter();
    let is_plain =
        codings.next().is_none_or(|it| it.as_bytes().eq_ignore_ascii_case(b"chunked")) && codings.next().is_none();
    require!(is_plain, NotImplemented, "The only Transfer-Encoding is chunked. Nothing was changed.");
    for header in headers.keys() {
        let full = header.as_str();
        let is_ours = full.starts_with("x-amz-") || full.starts_with("x-cobble-");
        let name = full.strip_prefix("x-amz-").unwrap_or(full);
        let covers = |listed: &&str| name == *listed || (listed.ends_with('-') && name.starts_with(listed));
        let is_condition = name.starts_with("if-");
        let is_known = if is_condition && is_ours != name.starts_with("if-match-") {
            false
        } else if is_ours || is_condition {
            known.iter().chain([&ANY_REQUEST]).any(|group| group.iter().any(covers))
                || crate::checksum::algorithms().any(|algorithm| crate::checksum::header(algorithm) == full)
        } else {
            !NEVER.contains(&name)
        };
        require!(is_known, NotImplemented, "{full} is not supported in {operation}. Nothing was changed.");
        let is_single = headers.get_all(header).iter().nth(1).is_none();
        require!(
            is_single || !(is_ours || is_condition || full.starts_with("content-")),
            InvalidArgument,
            "{full} appears twice."
        );
    }
    Ok(())
}
