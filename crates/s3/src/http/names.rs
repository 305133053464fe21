//! Buckets and keys in host names and URLs.

use std::net::Ipv4Addr;

use hyper::{HeaderMap, header::HOST};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::Request;
use crate::call::{Context, text};

const ESCAPED_IN_PATH: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b'~');

pub(crate) fn encode_path(path: &str) -> String {
    utf8_percent_encode(path, ESCAPED_IN_PATH).to_string()
}

/// The URL of an object, as the client that sent `request` reaches it.
pub(crate) fn location(request: &HeaderMap, bucket: &str, key: &str) -> String {
    let (host, key) = (text(request, HOST).unwrap_or_default(), encode_path(key));
    let names_bucket = host.strip_prefix(bucket).is_some_and(|rest| rest.starts_with('.'));
    let scheme = super::scheme(request);
    if names_bucket { format!("{scheme}://{host}/{key}") } else { format!("{scheme}://{host}/{bucket}/{key}") }
}

fn without_port(host: &str) -> &str {
    host.split_once(':').map_or(host, |(name, _)| name).trim_end_matches('.')
}

/// The Host header as a name that a website could have, or `None` if it is an address.
pub(super) fn site_host(host: &str) -> Option<String> {
    is_name(host).then(|| without_port(host).to_ascii_lowercase())
}

pub(super) fn is_name(host: &str) -> bool {
    let name = without_port(host);
    name.contains('.') && name.parse::<Ipv4Addr>().is_err()
}

/// What stands before the longest of `domains` that the Host header ends in.
pub(crate) fn bucket_in_host(host: &str, domains: &[String]) -> Option<String> {
    let host = without_port(host).to_ascii_lowercase();
    let fronts = domains.iter().filter_map(|domain| host.strip_suffix(&domain.to_ascii_lowercase()));
    let front = fronts.filter(|front| front.is_empty() || front.ends_with('.')).min_by_key(|front| front.len())?;
    front.strip_suffix('.').map(str::to_owned)
}

/// The bucket and the rest of the path of an S3 request.
pub(super) fn split<'r>(context: &Context, request: &'r Request) -> Option<(String, &'r str)> {
    let path = request.uri().path().strip_prefix('/')?;
    let (bucket, rest) =
        match bucket_in_host(text(request.headers(), HOST).unwrap_or_default(), &context.names.settings().s3_domains) {
            Some(bucket) => (bucket, path),
            None => path.split_once('/').map_or((path.to_owned(), ""), |(bucket, rest)| (bucket.to_owned(), rest)),
        };
    s3s::path::check_bucket_name(&bucket).then_some((bucket, rest))
}

pub(super) fn bucket_of(context: &Context, request: &Request) -> Option<String> {
    split(context, request).map(|(bucket, _)| bucket)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_longest_domain_decides() {
        let domains = ["example.org".into(), "s3.example.org".into()];
        let bucket = |host| bucket_in_host(host, &domains);
        assert_eq!(bucket("My.Photos.s3.example.org:3900").as_deref(), Some("my.photos"));
        assert_eq!([bucket("s3.example.org"), bucket("badexample.org"), bucket("[::1]:3900")], [None, None, None]);
    }

    proptest! {
        #[test]
        fn a_bucket_is_only_ever_found_directly_before_a_domain(host in "[aB.:é\\[]{0,9}") {
            if let Some(bucket) = bucket_in_host(&host, &["a.b".into()]) {
                let expected_start = format!("{bucket}.a.b");
                prop_assert!(host.to_ascii_lowercase().starts_with(&expected_start));
            }
        }
    }
}
