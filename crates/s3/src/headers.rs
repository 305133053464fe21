//! Small readers and writers of headers and URLs, which every other part uses.

use hyper::{
    HeaderMap,
    header::{CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LANGUAGE, HOST, HeaderName, HeaderValue},
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::header::X_AMZ_CONTENT_SHA256;

use crate::error::Result;

const ESCAPED_IN_PATH: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b'~');
pub(crate) const CHUNKED_PAYLOAD: &str = "STREAMING-";

/// A header's value. One that is not UTF-8 reads as a replacement character, so that it is refused and not overlooked.
pub(crate) fn text(headers: &HeaderMap, name: impl AsRef<str>) -> Option<&str> {
    find_text(headers, name.as_ref())
}

/// A request has few headers and is asked for many. To compare their lengths costs less than to parse and hash a name.
#[inline(never)]
fn find_text<'h>(headers: &'h HeaderMap, name: &str) -> Option<&'h str> {
    let (_, value) = headers.iter().find(|(held, _)| held.as_str().eq_ignore_ascii_case(name))?;
    Some(str::from_utf8(value.as_bytes()).unwrap_or("\u{fffd}"))
}

pub(crate) fn header_value(value: impl AsRef<[u8]>) -> Result<HeaderValue> {
    HeaderValue::from_bytes(value.as_ref())
        .map_err(|_| refusal!(InvalidArgument, "A value cannot be sent as a header."))
}

pub(crate) fn header_name(name: &str) -> Result<HeaderName> {
    name.try_into().map_err(|_| refusal!(InvalidArgument, "A name cannot be sent as a header."))
}

/// HTTP lets a list come on several lines, and S3 reads an object's own metadata in the same way.
pub(crate) fn join_lists(headers: &mut HeaderMap) -> Result<()> {
    if headers.len() == headers.keys_len() {
        return Ok(());
    }
    let is_list = |name: &&HeaderName| {
        [CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LANGUAGE].contains(name) || name.as_str().starts_with("x-amz-meta-")
    };
    for name in headers.keys().filter(is_list).cloned().collect::<Vec<_>>() {
        let joined = headers.get_all(&name).iter().map(HeaderValue::as_bytes).collect::<Vec<_>>().join(&b',');
        headers.insert(name, header_value(joined)?);
    }
    Ok(())
}

pub(crate) fn is_chunked(headers: &HeaderMap) -> bool {
    text(headers, X_AMZ_CONTENT_SHA256).is_some_and(|hash| hash.starts_with(CHUNKED_PAYLOAD))
}

pub fn encode_path(path: &str) -> String {
    utf8_percent_encode(path, ESCAPED_IN_PATH).to_string()
}

/// The URL of an object, as the client that sent `request` reaches it.
pub(crate) fn location(request: &HeaderMap, bucket: &str, key: &str) -> String {
    let (host, key) = (text(request, HOST).unwrap_or_default(), encode_path(key));
    let names_bucket = host.strip_prefix(bucket).is_some_and(|rest| rest.starts_with('.'));
    let scheme = scheme(request);
    if names_bucket { format!("{scheme}://{host}/{key}") } else { format!("{scheme}://{host}/{bucket}/{key}") }
}

/// Set by a proxy that ends TLS, or by this server when it does. It shapes URLs in responses. Policies
/// believe it only over TLS, or from a proxy that the settings name.
pub(crate) const FORWARDED_SCHEME: &str = "x-forwarded-proto";

pub(crate) fn scheme(request: &HeaderMap) -> &'static str {
    if text(request, FORWARDED_SCHEME) == Some("https") { "https" } else { "http" }
}
