//! Buckets and keys in host names and URLs.
//!
//! Many tools put a bucket's name before their endpoint's. A request in whose host that goes unnoticed means something
//! else: a listing becomes that of the buckets, and a key's first folder becomes the bucket.

use std::net::Ipv4Addr;

use cobble_names::Settings;
use hyper::{header::HOST, http::request::Parts};
use percent_encoding::percent_decode_str;
use s3s::path::{ParseS3PathError, S3Path, parse_virtual_hosted_style};

use super::Request;
use crate::{call::Context, error::Result, headers::text, strict::operations::Target};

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
    let host = (!domains.is_empty()).then(|| without_port(host).to_ascii_lowercase())?;
    let fronts = domains.iter().filter_map(|domain| host.strip_suffix(&domain.to_ascii_lowercase()));
    let front = fronts.filter(|front| front.is_empty() || front.ends_with('.')).min_by_key(|front| front.len())?;
    front.strip_suffix('.').map(str::to_owned)
}

/// The bucket that an S3 request names by its host. Only presigned reads come under a website's name.
pub(crate) fn addressed_by_host(host: &str, settings: &Settings) -> Option<String> {
    let in_zone = bucket_in_host(host, settings.domain.as_slice());
    if let Some(site) = in_zone.as_ref().and_then(|front| front.strip_suffix(".site")) {
        // An operator's own name within that of the sites comes first.
        let is_nearer = |front: String| front.len() < site.len();
        let domains = [&settings.website_domains, &settings.s3_domains];
        if !is_listed(host, settings) && !domains.iter().any(|it| bucket_in_host(host, it).is_some_and(is_nearer)) {
            return site.rsplit_once('.').map(|(bucket, _)| bucket.into());
        }
    }
    bucket_in_host(host, &settings.website_domains).or_else(|| bucket_in_host(host, &settings.s3_domains))
}

/// Whether a setting gives this very name to the cluster.
pub(super) fn is_listed(host: &str, settings: &Settings) -> bool {
    let Settings { domain, name_servers, s3_domains, website_domains, page_url, .. } = settings;
    let lists = [name_servers, s3_domains, website_domains].into_iter().flatten();
    let mut names = lists.chain(domain).chain(page_url.iter().map(|page| &page.host));
    names.any(|name| name.eq_ignore_ascii_case(without_port(host)))
}

/// The bucket and the rest of the path of an S3 request.
pub(super) fn split<'r>(context: &Context, request: &'r Request) -> Option<(String, &'r str)> {
    let path = request.uri().path().strip_prefix('/')?;
    let (bucket, rest) =
        match addressed_by_host(text(request.headers(), HOST).unwrap_or_default(), &context.names.settings()) {
            Some(bucket) => (bucket, path),
            None => path.split_once('/').map_or((path.to_owned(), ""), |(bucket, rest)| (bucket.to_owned(), rest)),
        };
    s3s::path::check_bucket_name(&bucket).then_some((bucket, rest))
}

/// What a request names. It reads the path as `s3s` does.
pub(super) fn path(settings: &Settings, request: &Parts) -> Result<S3Path> {
    let in_host = addressed_by_host(text(&request.headers, HOST).unwrap_or_default(), settings);
    let path = percent_decode_str(request.uri.path()).decode_utf8().map_err(|_| refusal!(InvalidURI))?;
    parse_virtual_hosted_style(in_host.as_deref(), &path).map_err(|error| match error {
        ParseS3PathError::InvalidPath => refusal!(InvalidURI),
        ParseS3PathError::InvalidBucketName => refusal!(InvalidBucketName),
        ParseS3PathError::KeyTooLong => refusal!(KeyTooLongError),
    })
}

/// The bucket that a change is for, and whether the path goes on to a key.
pub(crate) fn target(settings: &Settings, request: &Parts) -> Result<(String, Target)> {
    match path(settings, request)? {
        S3Path::Bucket { bucket } => Ok((bucket.into(), Target::Bucket)),
        S3Path::Object { bucket, .. } => Ok((bucket.into(), Target::Object)),
        S3Path::Root => Err(refusal!(NotImplemented, "The request names no bucket; put it first in the path.")),
    }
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

    #[test]
    fn a_bucket_may_stand_before_a_sites_name() {
        let s3_domains = ["example.org", "s3.lyon.site.example.org"].map(String::from).into();
        let settings = Settings { domain: Some("example.org".into()), s3_domains, ..Settings::default() };
        let bucket = |front| addressed_by_host(&format!("{front}.site.example.org"), &settings).unwrap_or_default();
        assert_eq!(
            ["my.photos.lyon", "lyon", "s3.lyon", "photos.s3.lyon"].map(bucket),
            ["my.photos", "", "", "photos"]
        );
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
