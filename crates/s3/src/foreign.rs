//! Reading what another S3 store says of its buckets and objects.
//!
//! Invariant: an import stores only what a member's request could have, since the same parsers judge both. Each error is the
//! message that such a request would get.

use bytes::Bytes;
use cobble_objects::{
    Acl, Attributes, BucketSettings, Checksum, Date, Document, Tag,
    lock::{BucketLock, Retention},
};
use hyper::HeaderMap;
use s3s::{
    dto::{
        BucketLifecycleConfiguration, CORSConfiguration, ObjectLockConfiguration, Tagging, Timestamp, TimestampFormat,
        WebsiteConfiguration,
    },
    header::X_AMZ_STORAGE_CLASS,
    xml::Deserialize,
};

use crate::{
    attributes::{self, MAX_OBJECT_TAGS, tags_from_xml},
    classes,
    dates::from_exact_timestamp,
    error::{Refusal, Result},
    locks,
    ops::{bucket::check_host_name, documents, lock::default_from},
    rules::{
        cors, from_xml,
        lifecycle::{self, Lifecycle},
        policy::Policy,
        policy_minio, to_xml, website,
    },
    strict::{grammar, grammar::Element, xml::simplify},
    versions::STATUSES,
};
pub use crate::{dates::amz_date, headers::encode_path};

fn in_words(Refusal(error): Refusal) -> String {
    error.message().unwrap_or(error.code().as_str()).to_owned()
}

fn strictly<T: for<'xml> Deserialize<'xml>>(text: &[u8], root: &'static Element) -> Result<T> {
    from_xml(simplify(text, root)?.text.as_bytes())
}

pub fn check_bucket_name(name: &str) -> Result<(), String> {
    let rule = "A bucket's name has 3 to 63 small letters, digits, dots and hyphens.";
    s3s::path::check_bucket_name(name).then_some(()).ok_or(rule)?;
    check_host_name(name).map_err(in_words)
}

/// As listings write it.
pub fn date(text: &str) -> Option<Date> {
    Timestamp::parse(TimestampFormat::DateTime, text).ok().map(from_exact_timestamp)
}

/// From the answer to a GET or a HEAD, which has no tags. A class that Cobble does not know becomes the standard one.
pub fn attributes(mut headers: HeaderMap) -> Result<Attributes, String> {
    if classes::asked(&headers).is_err() {
        headers.remove(X_AMZ_STORAGE_CLASS);
    }
    let lock = locks::from_headers(&headers, |mode, until| Ok(Retention { mode, until: from_exact_timestamp(until) }));
    Ok(Attributes { lock: lock.map_err(in_words)?, ..attributes::from_headers(&headers).map_err(in_words)? })
}

/// From the answer about a whole object, whose ETag counts so many `parts`. `None` unless it would be shown as it came.
pub fn checksum(headers: &HeaderMap, parts: u16) -> Option<Checksum> {
    let (algorithm, text) = crate::checksum::claimed(headers).ok()??;
    let digest = data_encoding::BASE64.decode(text.split('-').next()?.as_bytes()).ok()?;
    let is_whole = digest.len() == crate::checksum::hasher(algorithm).finish().len();
    let checksum = Checksum { algorithm, digest, composite: text.contains('-') };
    (is_whole && crate::checksum::render(&checksum, parts) == text).then_some(checksum)
}

/// As `x-amz-acl` has it.
pub fn acl_name(acl: Acl) -> &'static str {
    match acl {
        Acl::Private => "private",
        Acl::AuthenticatedRead => "authenticated-read",
        Acl::PublicRead => "public-read",
        Acl::PublicReadWrite => "public-read-write",
    }
}

/// Those of an object, sorted.
pub fn tags(text: &[u8]) -> Result<Vec<Tag>, String> {
    strictly(text, &grammar::TAGGING)
        .and_then(|it: Tagging| tags_from_xml(it.tag_set, MAX_OBJECT_TAGS))
        .map_err(in_words)
}

/// `status` is empty for a bucket that has never had versioning.
pub fn set_versioning(settings: &mut BucketSettings, status: &str) -> Result<(), String> {
    settings.versioning = STATUSES.into_iter().find(|(name, _)| *name == status).map(|(_, versioning)| versioning);
    let is_known = settings.versioning.is_some() || ["", "Disabled", "Off"].contains(&status);
    is_known.then_some(()).ok_or_else(|| format!("Its versioning is {status:?}."))
}

pub fn set_lock(settings: &mut BucketSettings, text: &[u8]) -> Result<(), String> {
    let ObjectLockConfiguration { object_lock_enabled, rule } =
        strictly(text, &grammar::OBJECT_LOCK).map_err(in_words)?;
    let rule = rule.filter(|rule| rule.default_retention.is_some());
    let default = rule.map(|rule| default_from(rule, false)).transpose().map_err(in_words)?;
    settings.lock =
        object_lock_enabled.filter(|it| !it.as_str().is_empty()).map(|_| BucketLock { default, promised: None });
    Ok(())
}

/// It leaves the settings as they are if it fails.
pub fn set_document(
    settings: &mut BucketSettings,
    bucket: &str,
    document: Document,
    text: &[u8],
) -> Result<(), String> {
    let (stored, lifecycle) = read_document(bucket, document, text).map_err(in_words)?;
    settings.documents.insert(document, stored);
    if document == Document::Lifecycle {
        Lifecycle { rules: settings.lifecycle, version_rules: settings.version_rules } = lifecycle;
    }
    Ok(())
}

/// As [`set_document`], for a policy that MinIO has judged. Gives what strangers could do there, and cannot here.
pub fn set_policy_of_minio(settings: &mut BucketSettings, bucket: &str, text: &[u8]) -> Result<Vec<String>, String> {
    documents::check_size(text).map_err(in_words)?;
    let (text, losses) = policy_minio::from_minio(text, bucket);
    set_document(settings, bucket, Document::Policy, &text).map(|()| losses.into_iter().collect())
}

fn read_document(bucket: &str, document: Document, text: &[u8]) -> Result<(Bytes, Lifecycle)> {
    let mut meaning = Lifecycle::default();
    let stored = match document {
        Document::Cors => {
            let rules: CORSConfiguration = strictly(text, &grammar::CORS)?;
            cors::validate(&rules).and_then(|()| to_xml(&rules))?
        }
        Document::Website => {
            let site: WebsiteConfiguration = strictly(text, &grammar::WEBSITE)?;
            website::validate(&site).and_then(|()| to_xml(&site))?
        }
        Document::Lifecycle => {
            let mut configuration: BucketLifecycleConfiguration = strictly(text, &grammar::LIFECYCLE)?;
            meaning = lifecycle::interpret(&mut configuration.rules)?;
            to_xml(&configuration)?
        }
        Document::Policy => {
            documents::check_size(text)?;
            let names_nobody = Policy::parse(text)?.check_denials(bucket)?.is_empty();
            require!(names_nobody, MalformedPolicy, "A Deny names accounts of the other store, whose ids differ here.");
            Bytes::copy_from_slice(text)
        }
        Document::Tagging => documents::tagging(strictly::<Tagging>(text, &grammar::TAGGING)?.tag_set)?,
        Document::PublicAccessBlock => documents::public_access_block(strictly(text, &grammar::PUBLIC_ACCESS_BLOCK)?)?,
    };
    documents::check_size(&stored).map(|()| (stored, meaning))
}
