//! Requests that ask for what Cobble does not do. A client that believes its object is encrypted
//! is worse off than one that is refused, so each of these gets 501.

use hyper::{HeaderMap, Method};

use crate::error::Result;

/// The feature that a header asks for, if Cobble lacks it.
fn missing_feature(method: &Method, name: &str, value: &[u8]) -> Option<&'static str> {
    let Some(name) = name.strip_prefix("x-amz-") else {
        let is_on_a_date = matches!(name, "if-modified-since" | "if-unmodified-since");
        return (is_on_a_date && !method.is_safe()).then_some("Writes that depend on a date");
    };
    let starts = |prefix| name.starts_with(prefix);
    Some(match name {
        "storage-class" if matches!(value, b"GLACIER" | b"DEEP_ARCHIVE") => "Storage classes that need a restore",
        "object-ownership" if value != b"BucketOwnerPreferred" => "Settings for object ownership",
        "bucket-namespace" if value != b"global" => "Bucket namespaces",
        "write-offset-bytes" => "Appends",
        "mfa" => "Second factors",
        "security-token" if !value.is_empty() => "Temporary credentials",
        _ if starts("server-side-encryption") && !starts("server-side-encryption-customer-") => {
            "Encryption keys that the server manages"
        }
        _ => return None,
    })
}

pub(crate) fn check(method: &Method, headers: &HeaderMap) -> Result<()> {
    for (name, value) in headers {
        if let Some(feature) = missing_feature(method, name.as_str(), value.as_bytes()) {
            return Err(refusal!(NotImplemented, "{feature} are not supported; leave out the header {name}."));
        }
    }
    Ok(())
}
