//! One request, once it is known who sent it.

use std::sync::Arc;

use cobble_objects::{Objects, Times};
use hyper::{
    HeaderMap,
    header::{AsHeaderName, HeaderName, HeaderValue},
};
use s3s::{TrailingHeaders, auth::SecretKey};

use crate::{Settings, error::Result, fairness::Fairness, rules::Rules};

/// What all of a node's requests share.
pub(crate) struct Context {
    pub objects: Arc<Objects>,
    pub settings: Settings,
    pub rules: Rules,
    pub fairness: Arc<Fairness>,
}

impl Context {
    pub(crate) async fn secret(&self, id: &str) -> Result<SecretKey> {
        self.secret_at(id, self.objects.times().await?).await
    }

    pub(crate) async fn secret_at(&self, id: &str, times: Times) -> Result<SecretKey> {
        let key = self.objects.key(id).await?;
        require!(key.works_at(times.later()), InvalidAccessKeyId, "This access key has expired or was revoked.");
        Ok(key.secret.as_str().into())
    }

    pub(crate) fn check_v2_is_on(&self) -> Result<()> {
        require!(self.settings.sigv2, AccessDenied, "Signature version 2 is turned off; use version 4.");
        Ok(())
    }
}

/// What is known of a request before `s3s` parses it. It travels among the request's extensions.
#[derive(Clone)]
pub(crate) struct Sender {
    pub caller: Option<String>,
    pub query: Query,
    /// Headers that `s3s` is not to parse.
    pub withheld: Vec<(HeaderName, HeaderValue)>,
}

pub(crate) struct Call<'a> {
    pub context: &'a Context,
    /// The id of the access key that signed the request, if one did.
    pub caller: Option<String>,
    /// With whatever a presigned URL or a form carried in place of headers.
    pub headers: HeaderMap,
    pub query: Query,
    pub trailers: Option<TrailingHeaders>,
}

impl<'a> Call<'a> {
    /// A request that did not come through `s3s`.
    pub(crate) fn plain(context: &'a Context, caller: Option<String>, headers: HeaderMap) -> Self {
        Self { context, caller, headers, query: Query::default(), trailers: None }
    }

    pub(crate) fn objects(&self) -> &'a Arc<Objects> {
        &self.context.objects
    }

    pub(crate) fn header(&self, name: impl AsHeaderName) -> Option<&str> {
        text(&self.headers, name)
    }

    pub(crate) fn signer(&self) -> Result<&str> {
        self.caller.as_deref().ok_or_else(|| refusal!(AccessDenied, "This request must be signed."))
    }
}

/// A header's value. One that is not UTF-8 reads as a replacement character, so that it is refused and not overlooked.
pub(crate) fn text(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    headers.get(name).map(|value| str::from_utf8(value.as_bytes()).unwrap_or("\u{fffd}"))
}

pub(crate) fn header_value(value: impl AsRef<[u8]>) -> Result<HeaderValue> {
    HeaderValue::from_bytes(value.as_ref())
        .map_err(|_| refusal!(InvalidArgument, "A value cannot be sent as a header."))
}

pub(crate) fn header_name(name: &str) -> Result<HeaderName> {
    name.try_into().map_err(|_| refusal!(InvalidArgument, "A name cannot be sent as a header."))
}

/// A query string, decoded, and sorted by name as the signature functions of `s3s` need it.
#[derive(Clone, Default)]
pub(crate) struct Query(Vec<(String, String)>);

impl Query {
    pub(crate) fn parse(query: Option<&str>) -> Self {
        let mut pairs: Vec<_> = form_urlencoded::parse(query.unwrap_or_default().as_bytes()).into_owned().collect();
        pairs.sort_by(|(a, _), (b, _)| a.cmp(b));
        Self(pairs)
    }

    pub(crate) fn as_slice(&self) -> &[(String, String)] {
        &self.0
    }

    pub(crate) fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }

    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        self.pairs().find_map(|(other, value)| (other == name).then_some(value))
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.get(name).is_some()
    }

    /// Adds the parameters that stand for headers to the headers, which is how presigned URLs carry them: those that
    /// start with `x-amz-`, and any that `also` picks.
    pub(crate) fn hoist(&self, headers: &mut HeaderMap, also: impl Fn(&str) -> bool) -> Result<()> {
        // The JavaScript SDK adds the CRC of an empty body to every URL that it signs for a PUT, and S3 passes over it.
        let pairs = self.pairs().filter(|&pair| pair != ("x-amz-checksum-crc32", "AAAAAA=="));
        for (name, value) in pairs.filter(|(name, _)| name.starts_with("x-amz-") || also(name)) {
            headers.entry(header_name(name)?).or_insert(header_value(value)?);
        }
        Ok(())
    }
}
