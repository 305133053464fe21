//! Who sent a request: signatures of version 4 and 2, in a header or in a presigned URL.
//!
//! The parsing and the arithmetic are those of `s3s`. The steps are taken here and not by its service, which would
//! judge dates by this machine's clock, so that one dead battery refused everybody. `s3s` then sees an unsigned
//! request.

use std::{
    collections::HashSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use cobble_names::Settings;
use cobble_objects::{AccountState, Date, Signer};
use hyper::{
    HeaderMap, Uri,
    header::{AUTHORIZATION, DATE, HOST},
    http::request::Parts,
};
use percent_encoding::percent_decode_str;
use s3s::{
    auth::SecretKey,
    header::{X_AMZ_CONTENT_SHA256, X_AMZ_DATE},
};
use s3s_sigv2::{AuthorizationV2, Mode, PresignedUrlV2};
use s3s_sigv4::{AmzDate, AuthorizationV4, CredentialV4, Payload, PresignedUrlV4};
use subtle::ConstantTimeEq;

use super::names::addressed_by_host;
use crate::{
    admission::Payer,
    call::{Context, Query, overrides_a_header},
    chunks::{Chain, has_signed_chunks},
    dates,
    error::{Refusal, Result},
    headers::{encode_path, is_chunked, text},
};

pub(super) const V4_ALGORITHM: &str = "AWS4-HMAC-SHA256";
const MAX_SKEW: Duration = Duration::from_secs(15 * 60);
const MAX_PRESIGNED_SECONDS: u32 = 7 * 24 * 60 * 60;

const V4_PARAMETER: &str = "X-Amz-Signature";
pub(super) const V2_PARAMETER: &str = crate::call::OLD_SIGNATURE;

/// The cluster's time. Its two readings differ only after most clocks have jumped.
#[derive(Clone, Copy)]
pub(crate) struct Now {
    pub median: Date,
    pub steady: Date,
    pub later: Date,
    pub ended: Date,
}

/// What judging a signature needs to know.
pub(crate) trait Keys: Sync {
    fn settings(&self) -> Arc<Settings>;

    fn now(&self) -> impl Future<Output = Result<Now>> + Send;

    /// Call it before refusing something because `end` has come, so that no clock revives it.
    fn remember_end(&self, _end: Date) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Fails unless the key exists and still works.
    fn secret(&self, id: &str) -> impl Future<Output = Result<SecretKey>> + Send;
}

/// The cluster's keys, for one request.
pub(super) struct Keyring<'a> {
    context: &'a Context,
    /// Who pays if a key must be looked up.
    payer: &'a Payer,
    /// The id that the request names, and its key as it was when its secret was asked for.
    named: OnceLock<(String, Signer)>,
    /// It goes by this node's copies even if they may be out of date.
    takes_no_trip: bool,
}

impl<'a> Keyring<'a> {
    pub(super) fn new(context: &'a Context, payer: &'a Payer) -> Self {
        Self { context, payer, named: OnceLock::new(), takes_no_trip: false }
    }

    /// Who has signed the request, by keys that may have been revoked since. That grants no right.
    pub(super) async fn likely_signer(self, mut request: Parts, query: &Query) -> Option<Signer> {
        let keys = Self { takes_no_trip: true, ..self };
        authenticate(&keys, &mut request, query).await.ok()?;
        keys.named.into_inner().map(|(_, signer)| signer).filter(|it| it.account_state == AccountState::Active)
    }

    /// The key of this id, whose signature has proved good.
    pub(super) fn signer(self, id: Option<String>) -> Result<Option<Signer>> {
        let Some(id) = id else { return Ok(None) };
        let (_, signer) = self.named.into_inner().filter(|(it, _)| *it == id).ok_or_else(|| refusal!(InternalError))?;
        require!(
            signer.account_state == AccountState::Active,
            AccessDenied,
            "This account is suspended; ask an operator."
        );
        self.context.objects.note_use(&signer);
        Ok(Some(signer))
    }
}

impl Keys for Keyring<'_> {
    fn settings(&self) -> Arc<Settings> {
        self.context.names.settings()
    }

    async fn now(&self) -> Result<Now> {
        let times = self.context.objects.times().await?;
        Ok(Now { median: times.median, steady: times.steady, later: times.later(), ended: times.ended() })
    }

    async fn remember_end(&self, end: Date) {
        Box::pin(self.context.objects.remember_end(end)).await
    }

    async fn secret(&self, id: &str) -> Result<SecretKey> {
        let named = match self.takes_no_trip {
            true => self.context.objects.known_key_called(id).ok_or_else(|| refusal!(InvalidAccessKeyId))?,
            false => self.context.key_called(self.payer, id).await?,
        };
        let now = self.now().await?.later;
        if let Some(end) = named.key.expires.filter(|&end| end <= now) {
            self.remember_end(end).await;
        }
        require!(
            named.key.works_at(now),
            InvalidAccessKeyId,
            "This access key has expired, or was revoked or switched off."
        );
        let secret = named.key.secret.as_str().into();
        let _ = self.named.set((id.into(), named));
        Ok(secret)
    }
}

pub(super) fn check_v2_is_on(keys: &impl Keys) -> Result<()> {
    require!(keys.settings().sigv2, AccessDenied, "Signature version 2 is turned off; use version 4.");
    Ok(())
}

/// Returns the id of the key that signed the request, if any did, and leaves the request as `s3s` is to see it.
/// If its chunks are signed, their [`Chain`] is then among its extensions.
pub(crate) async fn authenticate(keys: &impl Keys, request: &mut Parts, query: &Query) -> Result<Option<String>> {
    let in_chunks = is_chunked(&request.headers);
    let in_url = query.has(V4_PARAMETER) || query.has(V2_PARAMETER);
    let in_header = request.headers.contains_key(AUTHORIZATION);
    require!(!(in_url && in_header), InvalidArgument, "Sign a request in its URL or in a header, not both.");

    let id = match text(&request.headers, AUTHORIZATION) {
        Some(header) if !header.starts_with("AWS ") => {
            let payload = text(&request.headers, X_AMZ_CONTENT_SHA256);
            let (id, chain) = v4_header(keys, request, query, ("s3", payload)).await?;
            chain.map(|chain| request.extensions.insert(chain));
            Some(id)
        }
        _ if has_signed_chunks(&request.headers) || (in_chunks && in_header) => return Err(needs_v4_header()),
        Some(_) => Some(Box::pin(v2(keys, request, query, Mode::HeaderAuth)).await?),
        None if query.has(V4_PARAMETER) => Some(Box::pin(v4_url(keys, request, query)).await?),
        None if query.has(V2_PARAMETER) => Some(Box::pin(v2(keys, request, query, Mode::PresignedUrl)).await?),
        None => None,
    };
    query.hoist(&mut request.headers)?;
    if !in_chunks && has_signed_chunks(&request.headers) {
        return Err(needs_v4_header());
    }
    if in_url || query.pairs().any(|(name, _)| overrides_a_header(name).is_some()) {
        request.uri = for_s3s(&request.uri).ok_or_else(|| refusal!(InvalidURI))?;
    }
    request.headers.remove(AUTHORIZATION);
    Ok(id)
}

fn needs_v4_header() -> Refusal {
    refusal!(NotImplemented, "A body in signed chunks needs a version 4 header.")
}

/// Without a signature, which has been judged, and without the headers that it chooses, which `s3s` wants in ASCII.
fn for_s3s(uri: &Uri) -> Option<Uri> {
    let is_ours = |name: &str| matches!(name, V4_PARAMETER | V2_PARAMETER) || overrides_a_header(name).is_some();
    let is_kept = |pair: &&str| !pair.split('=').next().is_some_and(is_ours);
    format!("{}?{}", uri.path(), uri.query()?.split('&').filter(is_kept).collect::<Vec<_>>().join("&")).parse().ok()
}

pub(super) fn check_match(sent: &str, computed: &str) -> Result<()> {
    let matches = sent.as_bytes().ct_eq(computed.as_bytes()).into();
    require!(matches, SignatureDoesNotMatch, "The signature is wrong; check the secret key.");
    Ok(())
}

fn check_skew(date: Date, Now { median, steady, .. }: Now) -> Result<()> {
    let is_close = date.abs_diff(median).min(date.abs_diff(steady)) <= MAX_SKEW;
    require!(is_close, RequestTimeTooSkewed, "The cluster's time is {}; check your clock.", dates::http_date(median));
    Ok(())
}

const EXPIRED: &str = "Request has expired";

/// Refuses with this message if `end` has come.
pub(super) async fn check_end(keys: &impl Keys, end: Date, now: Date, message: &'static str) -> Result<()> {
    if end <= now {
        keys.remember_end(end).await;
    }
    require!(now < end, AccessDenied, "{message}");
    Ok(())
}

/// The time at which a request with a signed header was sent.
fn sent_at(headers: &HeaderMap) -> Result<Date> {
    let date = text(headers, X_AMZ_DATE).or(text(headers, DATE)).and_then(dates::parse_request_date);
    date.ok_or_else(|| refusal!(AccessDenied, "A signed request needs a valid Date or x-amz-date header."))
}

/// By how many seconds the date of a request with a signed header is behind `now`.
pub(super) fn lag(headers: &HeaderMap, now: Date) -> Option<i64> {
    let sent = headers.contains_key(AUTHORIZATION).then(|| sent_at(headers).ok())??;
    now.seconds().checked_signed_diff(sent.seconds()).filter(|lag| lag.unsigned_abs() <= MAX_SKEW.as_secs())
}

/// What the two forms of version 4 have in common.
struct V4<'a> {
    service: &'a str,
    algorithm: &'a str,
    credential: CredentialV4<'a>,
    date: AmzDate,
    signed_headers: &'a [&'a str],
    signature: &'a str,
    /// Absent in a presigned URL.
    payload: Option<&'a str>,
}

impl V4<'_> {
    async fn verify(&self, keys: &impl Keys, request: &Parts, query: &Query) -> Result<(String, Option<Chain>)> {
        let CredentialV4 { access_key_id, date, aws_region, aws_service } = self.credential;
        require!(self.algorithm == V4_ALGORITHM, NotImplemented, "The only algorithm is {V4_ALGORITHM}.");
        let is_ours = aws_service == self.service && date == self.date.fmt_date().as_str();
        require!(
            is_ours,
            AuthorizationHeaderMalformed,
            "The credential must be for {}, and of the request's day.",
            self.service
        );
        for name in request.headers.keys() {
            let matters = name == HOST || (name.as_str().starts_with("x-amz-") && name != X_AMZ_CONTENT_SHA256);
            require!(!matters || self.signed_headers.contains(&name.as_str()), AccessDenied, "{name} is not signed.");
        }
        // In order and each once, or one long header could be named thousands of times.
        require!(
            self.signed_headers.is_sorted_by(|a, b| a < b),
            SignatureDoesNotMatch,
            "Signed headers are not sorted."
        );
        let mut headers = Vec::with_capacity(self.signed_headers.len());
        for &name in self.signed_headers {
            require!(request.headers.contains_key(name), SignatureDoesNotMatch, "The signed header {name} is missing.");
            for value in request.headers.get_all(name) {
                let value = str::from_utf8(value.as_bytes());
                headers.push((name, value.map_err(|_| refusal!(InvalidArgument, "The header {name} is not UTF-8."))?));
            }
        }

        let secret = keys.secret(access_key_id).await?;
        let check = |canonical: String| {
            let signed = s3s_sigv4::create_string_to_sign(&canonical, &self.date, aws_region, aws_service);
            let computed =
                s3s_sigv4::calculate_signature(&signed, secret.expose(), &self.date, aws_region, aws_service);
            check_match(self.signature, &computed)
        };
        let (method, sent_path, query) = (request.method.as_str(), request.uri.path(), query.as_slice());
        let canonical = |path: &str| match self.payload.map(Payload::SingleChunk) {
            Some(payload) => {
                s3s_sigv4::create_canonical_request_with_raw_uri_path(method, path, query, &headers, payload)
            }
            None => s3s_sigv4::create_presigned_canonical_request_with_raw_uri_path(method, path, query, &headers),
        };
        // Clients sign the path as they send it, but a proxy or a browser may have encoded it differently since.
        check(canonical(sent_path)).or_else(|_| {
            let path = percent_decode_str(sent_path).decode_utf8().map_err(|_| refusal!(InvalidURI))?;
            check(canonical(&encode_path(&path)))
        })?;
        let chain = || Chain::new(secret.expose(), self.date.clone(), aws_region, self.signature);
        Ok((access_key_id.to_owned(), has_signed_chunks(&request.headers).then(chain)))
    }
}

/// Returns the id of the key that signed a body with this hash. No other form of signature covers the body.
pub(super) async fn authenticate_for_iam(keys: &impl Keys, request: &Parts, body_hash: &str) -> Result<String> {
    Ok(v4_header(keys, request, &Query::default(), ("iam", Some(body_hash))).await?.0)
}

async fn v4_header(
    keys: &impl Keys,
    request: &Parts,
    query: &Query,
    (service, payload): (&str, Option<&str>),
) -> Result<(String, Option<Chain>)> {
    let header = text(&request.headers, AUTHORIZATION).unwrap_or_default();
    let header = AuthorizationV4::parse(header).map_err(|_| refusal!(AuthorizationHeaderMalformed))?;
    let (sent, times) = (sent_at(&request.headers)?, keys.now().await?);
    check_skew(sent, times)?;
    require!(payload.is_some(), InvalidRequest, "A signed request needs the header {X_AMZ_CONTENT_SHA256}.");
    let AuthorizationV4 { algorithm, credential, signed_headers, signature } = header;
    let date = text(&request.headers, X_AMZ_DATE).and_then(|date| AmzDate::parse(date).ok());
    let date =
        date.or_else(|| dates::amz_date(sent)).ok_or_else(|| refusal!(AccessDenied, "The date is not valid."))?;
    let parts = V4 { service, algorithm, credential, date, signed_headers: &signed_headers, signature, payload };
    parts.verify(keys, request, query).await
}

async fn v4_url(keys: &impl Keys, request: &Parts, query: &Query) -> Result<String> {
    let url = PresignedUrlV4::parse(query.as_slice(), MAX_PRESIGNED_SECONDS).map_err(|_| {
        refusal!(
            AuthorizationQueryParametersError,
            "A presigned URL needs all its parameters, and lasts a week at most."
        )
    })?;
    let (from, times) = (dates::from_amz_date(&url.amz_date).unwrap_or(Date::UNIX_EPOCH), keys.now().await?);
    let until = from + Duration::from_secs(url.expires.as_secs().try_into().unwrap_or(0));
    // Clocks that have jumped back must not revive a URL.
    if !(from - MAX_SKEW..until).contains(&times.steady.max(times.ended)) {
        require!(from <= times.later + MAX_SKEW, AccessDenied, "Request is not valid yet");
        check_end(keys, until, times.later, EXPIRED).await?;
    }
    let PresignedUrlV4 { algorithm, credential, amz_date: date, signed_headers, signature, .. } = url;
    let parts =
        V4 { service: "s3", algorithm, credential, date, signed_headers: &signed_headers, signature, payload: None };
    Ok(parts.verify(keys, request, query).await?.0)
}

/// Each names an operation, so whoever holds a presigned URL could make it into another by adding one.
const UNSIGNED_IN_V2: [&str; 5] = ["attributes", "legal-hold", "policyStatus", "publicAccessBlock", "retention"];

pub(super) fn is_signed_in_v2(parameter: &str) -> bool {
    let query = [(parameter.to_owned(), String::new())];
    s3s_sigv2::create_string_to_sign(Mode::PresignedUrl, "GET", "/", Some(&query[..]), &[], None).contains('?')
}

async fn v2(keys: &impl Keys, request: &Parts, query: &Query, mode: Mode) -> Result<String> {
    check_v2_is_on(keys)?;
    // The signature covers a fixed list of parameters, and of those only the ones that appear once.
    let mut names = HashSet::new();
    require!(query.pairs().all(|(name, _)| names.insert(name)), InvalidArgument, "A parameter appears twice.");
    for name in UNSIGNED_IN_V2 {
        require!(!query.has(name), AccessDenied, "Signature version 2 does not cover ?{name}; use version 4.");
    }
    // Values are signed as they are, so `partNumber=1%26uploadId%3D..` would turn a part's upload into a plain PUT, and a
    // link to one version could be made to name none.
    for (name, value) in query.pairs().filter(|(name, _)| is_signed_in_v2(name)) {
        let hides_another =
            value.split('&').skip(1).any(|rest| is_signed_in_v2(rest.split('=').next().unwrap_or(rest)));
        require!(!hides_another, InvalidArgument, "Signature version 2 cannot tell where {name} ends; use version 4.");
    }
    // Parameters that stand for headers will be taken as headers, so the signature must cover them as such.
    let mut covered = request.headers.clone();
    query.hoist(&mut covered)?;

    let times = keys.now().await?;
    let (id, signature) = if let Mode::PresignedUrl = mode {
        let url =
            PresignedUrlV2::parse(query.as_slice()).map_err(|_| refusal!(AccessDenied, "The URL is incomplete."))?;
        let expires = dates::from_seconds(url.expires_time.as_second());
        check_end(keys, expires, times.later, EXPIRED).await?;
        // It has no start, so it is taken to begin a week before its end.
        let latest = times.later + MAX_SKEW + Duration::from_secs(MAX_PRESIGNED_SECONDS.into());
        require!(expires <= latest, AccessDenied, "A presigned URL lasts a week at most. For longer, share a link.");
        (url.access_key, url.signature)
    } else {
        let header = AuthorizationV2::parse(text(&request.headers, AUTHORIZATION).unwrap_or_default());
        let header = header.map_err(|_| refusal!(InvalidArgument, "The Authorization header cannot be read."))?;
        // The date that is signed, which is not the Date header if the query has an x-amz-date.
        check_skew(sent_at(&covered)?, times)?;
        (header.access_key, header.signature)
    };
    let mut headers = Vec::with_capacity(covered.len());
    for (name, value) in &covered {
        let is_single = name.as_str().starts_with("x-amz-meta-") || covered.get_all(name).iter().nth(1).is_none();
        let value = str::from_utf8(value.as_bytes()).ok().filter(|_| is_single);
        headers
            .push((name.as_str(), value.ok_or_else(|| refusal!(InvalidArgument, "{name} is repeated or not UTF-8."))?));
    }
    let bucket = addressed_by_host(text(&request.headers, HOST).unwrap_or_default(), &keys.settings());
    let secret = keys.secret(id).await?;
    let check = |path: &str| {
        let (method, query) = (request.method.as_str(), Some(query.as_slice()));
        let signed = s3s_sigv2::create_string_to_sign(mode, method, path, query, &headers, bucket.as_deref());
        check_match(signature, &s3s_sigv2::calculate_signature(secret.expose(), &signed))
    };
    // botocore signs a request for a bucket as if its path ended in a slash.
    let path = request.uri.path();
    let names_bucket = bucket.is_none() && path.len() > 1 && path.rfind('/') == Some(0);
    check(path).or_else(|refusal| if names_bucket { check(&format!("{path}/")) } else { Err(refusal) })?;
    Ok(id.to_owned())
}

#[test]
fn version_2_signs_or_refuses_every_parameter_that_names_a_change() {
    for name in crate::strict::operations::CHANGES.iter().flat_map(|operation| operation.parameters) {
        assert!(is_signed_in_v2(name) || UNSIGNED_IN_V2.contains(name), "{name}");
    }
}
