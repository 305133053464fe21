//! Serving a bucket as a website. A visitor is an anonymous S3 client and sees only what one could read. A path is only
//! ever a key in this one bucket, so `..` means nothing.

use std::sync::Arc;

use cobble_objects::{Bucket, Field, Object};
use hyper::{
    HeaderMap, Method, StatusCode,
    header::{ACCEPT_ENCODING, CONTENT_RANGE, CONTENT_TYPE, HOST, HeaderValue, LOCATION, RANGE, VARY},
};
use percent_encoding::percent_decode_str;
use s3s::{Body, dto::WebsiteConfiguration};

use super::{
    Client, Exchange, Request, Response, bucket_in_host, identify,
    names::{addressed_by_host, is_listed},
    response,
};
use crate::{
    access::{Action, MAX_KEY_BYTES},
    admission::{COST_OF_LOOKUP, Payer},
    call::{Call, Context, Query},
    compression::{self, Coding},
    download::{Download, Wanted},
    error::{Refusal, Result},
    headers::{header_value, text},
    rules::website::{Origin, redirect},
};

/// It takes no trip.
pub(super) fn is_host(context: &Context, host: &str) -> bool {
    bucket_in_host(host, &context.names.settings().website_domains).is_some()
        || context.objects.known_bucket_at(host).is_some()
}

/// For a request to a website's host: whether S3 is to answer it. That is how a gallery of private pictures gets HTTP/2.
pub(super) fn is_presigned_read(context: &Context, request: &Request) -> bool {
    let (host, query) = (text(request.headers(), HOST).unwrap_or_default(), Query::parse(request.uri().query()));
    (query.has("X-Amz-Signature") || query.has("AWSAccessKeyId") && query.has("Signature"))
        && matches!(*request.method(), Method::GET | Method::HEAD)
        && request.uri().path() != "/"
        && bucket_in_host(host, &context.names.settings().website_domains).is_some()
}

/// The bucket whose website has this host name, or `None` if the name is not a website's.
pub(super) async fn find(context: &Context, payer: &Payer, host: &str, is_signed: bool) -> Option<Result<Arc<Bucket>>> {
    // Whoever signs is no visitor, so tools that use an unlisted endpoint pay no trip for this.
    if !is_signed
        && !context.objects.judges_by_gossip()
        && let Err(refusal) = Box::pin(look_for_a_missed_domain(context, payer, host)).await
    {
        return Some(Err(refusal));
    }
    if let Some(found) = context.objects.bucket_at(host).await {
        return Some(async { context.in_service(payer, found?).await }.await);
    }
    let name = bucket_in_host(host, &context.names.settings().website_domains)?;
    let is_valid = s3s::path::check_bucket_name(&name);
    Some(if is_valid { context.bucket(payer, &name).await } else { Err(refusal!(NoSuchBucket)) })
}

/// A node that has been away cannot tell from its own copies that a name is no website's.
async fn look_for_a_missed_domain(context: &Context, payer: &Payer, host: &str) -> Result<()> {
    let settings = context.names.settings();
    let is_in_zone = bucket_in_host(host, settings.domain.as_slice()).is_some();
    let is_own = is_in_zone || is_listed(host, &settings) || addressed_by_host(host, &settings).is_some();
    if !is_own && !is_host(context, host) {
        context.admission.charge(payer, COST_OF_LOOKUP).await?;
        context.objects.look_up_domain(host).await?;
    }
    Ok(())
}

pub(super) async fn serve(
    context: &Context,
    client: &Client,
    site: Result<Arc<Bucket>>,
    request: Request,
    exchange: &Exchange,
) -> Response {
    exchange.name("Website");
    let (request, _) = request.into_parts();
    let serve = async {
        let (payer, _) = identify(context, client, Ok(None)).await?;
        let bucket = site?;
        exchange.hold(context.admission.enter(&payer, Some(0)).await?);
        require!(matches!(request.method, Method::GET | Method::HEAD), MethodNotAllowed);
        let site = context.rules.website(&bucket)?.ok_or_else(|| refusal!(NoSuchWebsiteConfiguration))?;
        let path = request.uri.path().strip_prefix('/').and_then(|path| percent_decode_str(path).decode_utf8().ok());
        require!(path.as_ref().is_none_or(|path| path.len() <= MAX_KEY_BYTES), KeyTooLongError);
        let call = Call::plain(context, payer, None, client.source(&request.headers), request.headers);
        let visit = Visit {
            call: Call { stream: request.extensions.get().cloned(), ..call },
            bucket: &bucket,
            site: &site,
            query: request.uri.query(),
            with_body: request.method == Method::GET,
        };
        visit.answer(&path.ok_or_else(|| refusal!(InvalidURI))?).await
    };
    serve.await.unwrap_or_else(error_page)
}

struct Visit<'a> {
    call: Call<'a>,
    bucket: &'a Bucket,
    site: &'a WebsiteConfiguration,
    query: Option<&'a str>,
    with_body: bool,
}

impl Visit<'_> {
    async fn answer(&self, path: &str) -> Result<Response> {
        let origin = Origin {
            scheme: crate::headers::scheme(&self.call.headers),
            host: self.call.header(HOST).unwrap_or_default(),
        };
        if let Some((status, url)) = redirect(self.site, &origin, path, None) {
            return self.redirect(status, url);
        }
        let index = self.site.index_document.as_ref().map_or("", |index| &index.suffix);
        let is_folder = path.is_empty() || path.ends_with('/');
        let key = if is_folder { format!("{path}{index}") } else { path.to_owned() };
        let refusal = match self.object(&key).await? {
            Ok(object) => return self.page(&self.call, &key, &object).await,
            Err(refusal) => refusal,
        };
        if !is_folder && self.object(&format!("{path}/{index}")).await?.is_ok() {
            return self.redirect(StatusCode::FOUND, origin.url(None, None, &format!("{path}/")));
        }
        if let Some((status, url)) = redirect(self.site, &origin, path, Some(refusal.status())) {
            return self.redirect(status, url);
        }
        let Some(key) = self.site.error_document.as_ref().map(|document| &document.key) else { return Err(refusal) };
        let Ok(object) = self.object(key).await? else { return Err(refusal) };
        // The visitor's ranges and conditions were meant for another object.
        let plain =
            Call::plain(self.call.context, self.call.payer.clone(), None, self.call.source.clone(), HeaderMap::new());
        let mut page = self.page(&Call { stream: self.call.stream.clone(), ..plain }, key, &object).await?;
        if page.status().is_success() {
            *page.status_mut() = refusal.status();
        }
        Ok(page)
    }

    /// The outer error is the cluster's, which must never be shown as a missing page. The inner one is the visitor's.
    async fn object(&self, key: &str) -> Result<Result<Object>> {
        // The name of an index or an error page can be of any length, and a policy would be matched against it.
        if key.len() > MAX_KEY_BYTES {
            return Ok(Err(refusal!(NoSuchKey)));
        }
        match self.call.object(&self.bucket.name, Action::GET, key).await {
            Ok((bucket, _)) if bucket.id != self.bucket.id => Err(refusal!(NoSuchBucket)),
            Err(refusal) if refusal.status().is_server_error() => Err(refusal),
            found => Ok(found.map(|(_, object)| object)),
        }
    }

    async fn page(&self, call: &Call<'_>, key: &str, object: &Object) -> Result<Response> {
        if let Some((_, place)) = object.attributes.fields.iter().find(|(field, _)| *field == Field::WebsiteRedirect) {
            return moved(StatusCode::MOVED_PERMANENTLY, place);
        }
        let is_text = compression::suits(object);
        let accepted = self.call.header(ACCEPT_ENCODING).filter(|_| is_text && !call.headers.contains_key(RANGE));
        let compressed = match accepted.and_then(Coding::preferred) {
            Some(coding) => Box::pin(call.download_compressed(self.bucket, key, object, coding)).await?,
            None => None,
        };
        let Download { status, mut headers, body } = match compressed {
            Some(download) => download,
            None => call.download(self.bucket, key, object, Wanted { body: self.with_body, part: None }).await?,
        };
        if is_text {
            headers.append(VARY, HeaderValue::from_static("Accept-Encoding"));
        }
        Ok(response(status, headers, body.filter(|_| self.with_body).map(Body::from).unwrap_or_default()))
    }

    fn redirect(&self, status: StatusCode, url: String) -> Result<Response> {
        moved(status, self.query.into_iter().fold(url, |url, query| format!("{url}?{query}")).as_bytes())
    }
}

fn moved(status: StatusCode, place: &[u8]) -> Result<Response> {
    Ok(response(status, HeaderMap::from_iter([(LOCATION, header_value(place)?)]), Body::empty()))
}

/// It shows nothing that the visitor sent, so it needs no escaping.
fn error_page(refusal: Refusal) -> Response {
    let (status, code) = (refusal.status(), refusal.0.code().as_str());
    let mut headers = HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("text/html; charset=utf-8"))]);
    // A refusal's other headers would tell visitors of deleted files.
    headers.extend(refusal.0.headers().and_then(|own| Some((CONTENT_RANGE, own.get(CONTENT_RANGE)?.clone()))));
    response(status, headers, format!("<!doctype html><title>{status}</title><h1>{status}</h1><p>{code}</p>\n").into())
}
