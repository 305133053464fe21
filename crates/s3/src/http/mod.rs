//! The HTTP server. One port serves S3, browser forms, IAM and websites, told apart by the Host header, the method and the
//! signature.

mod api;
mod changes;
mod connection;
mod door;
mod exchange;
pub(crate) mod form;
mod form_parts;
mod http2;
mod iam;
mod metrics;
pub(crate) mod names;
mod old_links;
mod page;
mod plain;
mod request_id;
pub(crate) mod signature;
mod small_waits;
mod steering;
mod tls;
mod unlisted;
mod website;

use std::{pin::pin, sync::Arc};

use cobble_activity::Activity;
use cobble_certificates::Certificates;
use cobble_host::{priority::Urgency, uplink::Uplink, waits};
use cobble_names::Names;
use cobble_objects::{AccessKey, Bucket, Objects, Signer};
use hyper::{
    HeaderMap, Method, StatusCode,
    body::{Body as _, Incoming},
    header::{
        ACCESS_CONTROL_REQUEST_METHOD, CONNECTION, CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_SECURITY_POLICY,
        CONTENT_TYPE, DATE, EXPECT, HOST, HeaderName, HeaderValue, IF_MATCH, IF_MODIFIED_SINCE, IF_NONE_MATCH,
        IF_UNMODIFIED_SINCE, ORIGIN, RANGE, X_CONTENT_TYPE_OPTIONS,
    },
    http::request::Parts,
};
use prometheus_client::registry::Registry;
use s3s::{Body, S3Error, path::S3Path, service::S3Service};
use tokio::time::Instant;
use tracing::Instrument;

use self::{
    changes::LogOnDrop, connection::Client, exchange::RequestBody, metrics::Metrics, plain::PlainRequest,
    request_id::RequestIds, signature::Keyring,
};
use crate::{
    admission::{Admission, BYTES_PER_WEIGHT, COST_OF_UNSIGNED, Payer, SpareStreams},
    call::{Call, Context, Query, SIGNATURE_PARAMETERS, Sender, SigningKey},
    chunks, compression,
    dates::http_date,
    error::{Refusal, Result},
    headers::{FORWARDED_SCHEME, header_value, is_chunked, join_lists, text},
    intake,
    pending::Pending,
    presence,
    rules::{Rules, cors},
    strict::{
        self,
        operations::{Payload, Target},
    },
    unsupported,
};

pub(crate) use self::{exchange::Exchange, names::bucket_in_host};

type Request = hyper::Request<Body>;
type Response = hyper::Response<Body>;

/// A connection that is carried for another node holds a quarter of this at worst, most of it in the kernel.
const MEMORY_PER_HANDOVER: u64 = 1 << 20;
/// Each takes two open files.
const MOST_HANDED_OVER: u64 = 4096;

/// Serves S3 and websites for one node.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

struct Shared {
    context: Arc<Context>,
    api: S3Service,
    certificates: Arc<Certificates>,
    uplink: Arc<dyn Uplink>,
    tls: rustls::ServerConfig,
    /// Connections that this node carries for the other nodes of its site.
    most_handed_over: usize,
    spare_streams: SpareStreams,
    metrics: Metrics,
    request_ids: RequestIds,
}

impl Server {
    /// `memory` is all that the node may use, in bytes. Clients can tie up a quarter of it.
    pub fn new(
        objects: Arc<Objects>,
        names: Arc<Names>,
        certificates: Arc<Certificates>,
        uplink: Arc<dyn Uplink>,
        activity: Arc<Activity>,
        memory: u64,
        registry: &mut Registry,
    ) -> Self {
        let request_ids = RequestIds::new(objects.node().0, u64::from_le_bytes(objects.random()));
        let admission = Admission::new(memory, objects.cpu().clone());
        let (rules, compressed) = (Rules::new(), compression::results(memory));
        let context =
            Arc::new(Context { objects, names, activity, rules, admission, compressed, provider: Default::default() });
        let api = api::service(context.clone());
        let (tls, metrics) = (tls::common_config(), Metrics::new(registry));
        let most_handed_over = (memory / MEMORY_PER_HANDOVER).min(MOST_HANDED_OVER) as usize;
        let spare_streams = SpareStreams::new(memory);
        Self(Arc::new(Shared {
            context,
            api,
            certificates,
            uplink,
            tls,
            most_handed_over,
            spare_streams,
            metrics,
            request_ids,
        }))
    }
}

impl Shared {
    /// Some SDKs sign by the `Date` of the last response, so that is the time by which signatures are judged.
    fn dated(&self, mut response: Response) -> Response {
        let now = header_value(http_date(self.context.objects.known_times().median));
        response.headers_mut().extend(now.ok().map(|now| (DATE, now)));
        response
    }

    async fn respond(&self, mut request: hyper::Request<Incoming>, client: &Client, secure: bool) -> Response {
        let sender = (!request.method().is_safe()).then(|| presence::Sender::of(&request, secure));
        if secure {
            request.headers_mut().entry(FORWARDED_SCHEME).or_insert(HeaderValue::from_static("https"));
        }
        if let Some(response) = self.intercept(&request, client) {
            return self.dated(response);
        }
        let lag = || signature::lag(request.headers(), self.context.objects.now());
        if sender.is_none() {
            client.line.note_read(lag);
        }
        let presence = |sender| client.line.presence(lag(), sender);
        let (started, exchange) = (Instant::now(), Exchange::new(sender.map(presence)));
        let forwarded_for = sender.and_then(|_| changes::forwarded_for(client, request.headers()));
        let expects_continue = request.headers().contains_key(EXPECT);
        let sent = request.body().size_hint().exact();
        let request = request.map(|body| RequestBody::wrap(body, &exchange, &client.slot));
        let came_by_name = names::is_name(text(request.headers(), HOST).unwrap_or_default());

        let id = self.request_ids.next();
        let span = tracing::debug_span!("request", %id);
        let urgency = request.extensions().get::<Urgency>().copied();
        let routed = pin!(self.route(request, client, &exchange).instrument(span));
        let routed = pin!(waits::split(started, routed));
        let routed = pin!(client.slot.serve(Urgency::request(urgency, routed)));
        let (mut response, split) = match exchange.presence.clone() {
            Some(presence) => {
                let (context, pending) = (&self.context, &Pending::new(self.context.clone(), presence));
                let log = LogOnDrop { context, pending, exchange: &exchange, forwarded_for, answer: None };
                let served = pending.serve(routed).await;
                log.answered(&served.0);
                served
            }
            None => routed.await,
        };
        self.request_ids.conclude(id, exchange.operation(), started, &mut response);
        if !response.status().is_server_error() {
            let bytes = sent.zip(response.body().size_hint().exact()).map(|(sent, got)| sent.max(got));
            self.metrics.small_waits.record(exchange.operation(), bytes, split);
        }
        exchange.finish(response.body_mut());
        self.metrics.record(exchange.operation(), response.status(), started.elapsed());
        // hyper sends "100 Continue" only for a body that is read. Without one, boto3 misreads the connection's next
        // response, or finds that hyper has closed it.
        let is_last = expects_continue && !exchange.has_read_body();
        let is_last = (came_by_name && self.should_move_on(client, &response, started).await) || is_last;
        response.headers_mut().extend(is_last.then(|| (CONNECTION, HeaderValue::from_static("close"))));
        client.line.note_answer();
        let declared = || text(response.headers(), CONTENT_LENGTH)?.parse().ok();
        client.line.expect(response.body().size_hint().exact().or_else(declared));
        self.dated(response)
    }

    async fn route(&self, request: Request, client: &Client, exchange: &Arc<Exchange>) -> Response {
        let context = &*self.context;
        let site = match names::site_host(text(request.headers(), HOST).unwrap_or_default()) {
            Some(host) => {
                let is_signed = request.headers().contains_key(hyper::header::AUTHORIZATION);
                Box::pin(website::find(context, &client.address, &host, is_signed)).await
            }
            None => None,
        };
        let mut consent = HeaderMap::new();
        let is_preflight = request.method() == Method::OPTIONS;
        if is_preflight || request.headers().contains_key(ORIGIN) {
            let bucket = match &site {
                Some(site) => site.as_ref().ok().cloned(),
                None => Box::pin(self.addressed_bucket(client, names::bucket_of(context, &request))).await,
            };
            consent = bucket.and_then(|bucket| self.consent(&bucket, &request)).unwrap_or_default();
        }

        let result = if is_preflight {
            exchange.name("Preflight");
            let charged = context.admission.charge(&client.address, COST_OF_UNSIGNED).await;
            charged.and_then(|()| preflight(request.headers(), &consent))
        } else if let Some(site) = site.filter(|_| !website::is_presigned_read(context, &request)) {
            Ok(Box::pin(website::serve(context, client, site, request, exchange)).await)
        } else if page::is_asked_for(context, &request) {
            Box::pin(page::serve(context, client, request, exchange)).await
        } else if iam::is_for_iam(context, &request) {
            Ok(Box::pin(iam::serve(context, client, request, exchange)).await)
        } else if form::is_form(&request) {
            Box::pin(form::upload(context, client, request, exchange)).await
        } else {
            let mut new_endpoint = None;
            let answer = self.call_api(client, request, exchange, &mut new_endpoint).await;
            let is_served = |it: &Response| it.extensions().get().copied().unwrap_or(it.status()).is_success();
            if let Some(endpoint) = new_endpoint.filter(|_| answer.as_ref().is_ok_and(is_served)) {
                Box::pin(endpoint.note(context)).await;
            }
            answer
        };
        let mut response = exchange.body_fault().map_or(result, Err).unwrap_or_else(error_response);
        if let Some(status) = response.extensions_mut().remove::<StatusCode>() {
            *response.status_mut() = status;
        }
        if let Some(crate::ops::OwnBody(bytes)) = response.extensions_mut().remove() {
            *response.body_mut() = bytes.into();
        }
        if !consent.is_empty() {
            response.headers_mut().extend(consent);
            cors::note_variation(response.headers_mut());
        }
        response
    }

    async fn call_api(
        &self,
        client: &Client,
        request: Request,
        exchange: &Arc<Exchange>,
        new_endpoint: &mut Option<unlisted::NewEndpoint>,
    ) -> Result<Response> {
        let (mut head, mut body) = request.into_parts();
        let query = Query::parse(head.uri.query());
        let is_old_link = query.has(signature::V2_PARAMETER);
        let is_presigned = query.has("X-Amz-Signature") || is_old_link;
        let keys = || Keyring::new(&self.context, &client.address);
        // While a key is looked up, its connection would be among the strangers', and be closed to make room there.
        if !self.context.objects.judges_by_gossip()
            && client.slot.is_a_strangers()
            && let Some(signer) = Box::pin(keys().likely_signer(head.clone(), &query)).await
        {
            self.context.admission.note_signer(&client.slot, &payer_for(signer.account, &signer.key, is_presigned));
        }
        let keys = keys();
        let signer = signature::authenticate(&keys, &mut head, &query).await.and_then(|id| keys.signer(id));
        if signer.as_ref().is_err_and(|refusal| refusal.status().is_server_error()) {
            self.operation_of(&head, &query).inspect(|operation| exchange.name(operation));
        }
        let (payer, key) = identify_as(&self.context, client, signer, is_presigned).await?;
        exchange.hold(self.context.admission.enter(&payer, self.bytes_to_charge(&head, &query, &body)).await?);
        *new_endpoint = unlisted::check_is_understood(&self.context, &payer, &head, &query).await?;
        if is_old_link && !matches!(names::path(&self.context.names.settings(), &head)?, S3Path::Object { .. }) {
            old_links::check_is_no_listing(&head.method, &query)?;
        }
        join_lists(&mut head.headers)?;
        unsupported::check(&head.method, &head.headers)?;
        let source = client.source(&head.headers);
        let plain = PlainRequest::recognise(&self.context, &head, &query);
        if let Some(plain) = plain.as_ref().filter(|_| head.method == Method::GET) {
            let mut response =
                plain.get(Call::plain(&self.context, payer, key, source, head.headers), exchange).await?;
            confine(response.headers_mut());
            return Ok(response);
        }
        if head.method.is_safe() && head.uri.query().is_some() {
            // Whoever holds a link of version 2 can add parameters to it.
            let is_signed = key.is_some() && !is_old_link;
            strict::reads::check(&names::path(&self.context.names.settings(), &head)?, &query, is_signed)?;
        }
        let stream = head.extensions.remove();
        let mut sender =
            Sender { payer, key, source, query, withheld: Vec::new(), change: None, trailer: None, stream };
        let (mut _parsed, mut may_only_create) = (None, false);
        if !head.method.is_safe() {
            let (bucket, target) = names::target(&self.context.names.settings(), &head)?;
            let operation = strict::operations::identify(&head.method, target, &sender.query, &head.headers)?;
            exchange.name(operation.name);
            sender.change = Some(operation.name);
            if operation.name == "CreateBucket" && sender.key.is_some() {
                unlisted::check_blocks_no_endpoint(&self.context, &bucket)?;
            }
            may_only_create = is_old_link && old_links::confine_change(operation.name, &mut head.headers)?;
            if matches!(operation.payload, Payload::Streamed) {
                strict::check_framing(&head, &body)?;
                if let Some(plain) = plain {
                    let call = Call::plain(&self.context, sender.payer, sender.key, sender.source, head.headers);
                    return Box::pin(plain.put(Call { stream: sender.stream, ..call }, body)).await;
                }
                if is_chunked(&head.headers) {
                    sender.trailer = Some(chunks::decode(&mut head.headers, &mut body, head.extensions.remove())?);
                }
            } else {
                let call = Call::plain(
                    &self.context,
                    sender.payer.clone(),
                    sender.key.clone(),
                    sender.source.clone(),
                    HeaderMap::new(),
                );
                _parsed = Box::pin(strict::prepare(&call, operation, &bucket, &mut head, &mut body)).await?;
            }
        }
        sender
            .withheld
            .extend(READ_BY_HTTP_RULES.iter().filter_map(|name| Some((name.clone(), head.headers.remove(name)?))));
        // `s3s` would take an upload of the type `multipart/form-data` for a form.
        if head.method == Method::POST {
            sender.withheld.extend(head.headers.remove(CONTENT_TYPE).map(|kind| (CONTENT_TYPE, kind)));
        }
        head.extensions.insert(sender);
        head.extensions.insert(exchange.clone());
        let request = Request::from_parts(head, body);
        let mut response = self.api.call(request).await.map_err(|error| refusal!(InternalError, "{error}"))?;
        if may_only_create && response.status() == StatusCode::PRECONDITION_FAILED {
            return Err(old_links::cannot_replace());
        }
        confine(response.headers_mut());
        Ok(response)
    }

    /// What a request pays for as it arrives. That is a length which HTTP or `intake` enforces, and never a mere claim.
    fn bytes_to_charge(&self, head: &Parts, query: &Query, body: &Body) -> Option<u64> {
        let (length, headers) = (body.size_hint().exact(), &head.headers);
        let is_upload = || matches!(self.operation_of(head, query), Some("PutObject" | "UploadPart"));
        match length {
            Some(..BYTES_PER_WEIGHT) => length,
            _ if intake::pays_in_turn(headers) && is_upload() => Some(0),
            None if is_chunked(headers) && is_upload() => intake::declared_length(headers),
            _ => length,
        }
    }

    /// For the log, when a request's key could not be looked up. Of the reads it knows only the common ones.
    fn operation_of(&self, head: &Parts, query: &Query) -> Option<&'static str> {
        let (_, target) = names::target(&self.context.names.settings(), head).ok()?;
        let is_general = |name: &str| ["x-id", "versionId"].contains(&name) || SIGNATURE_PARAMETERS.contains(&name);
        match (&head.method, target) {
            (&Method::HEAD, Target::Object) => Some("HeadObject"),
            (&Method::GET, Target::Object) => query.pairs().all(|(name, _)| is_general(name)).then_some("GetObject"),
            (&Method::GET, Target::Bucket) => query.has("list-type").then_some("ListObjectsV2"),
            (method, _) => Some(strict::operations::identify(method, target, query, &head.headers).ok()?.name),
        }
    }

    async fn addressed_bucket(&self, client: &Client, name: Option<String>) -> Option<Arc<Bucket>> {
        self.context.bucket(&client.address, &name?).await.ok()
    }

    fn consent(&self, bucket: &Bucket, request: &Request) -> Option<HeaderMap> {
        cors::consent(&*self.context.rules.cors(bucket).ok()??, request.method().as_str(), request.headers())
    }
}

fn payer_for(account: String, key: &AccessKey, is_presigned: bool) -> Payer {
    if key.is_link() {
        Payer::Links(account)
    } else if is_presigned && !key.is_sign_in() {
        Payer::Presigned(account)
    } else if is_presigned || !key.may_manage() {
        Payer::Limited(account)
    } else {
        Payer::Member(account)
    }
}

/// Who pays for a request, and which key signed it. One whose signature is wrong costs its address as much as one that has none.
async fn identify(context: &Context, client: &Client, signer: Result<Option<Signer>>) -> Result<(Payer, SigningKey)> {
    identify_as(context, client, signer, false).await
}

async fn identify_as(
    context: &Context,
    client: &Client,
    signer: Result<Option<Signer>>,
    is_presigned: bool,
) -> Result<(Payer, SigningKey)> {
    if let Ok(Some(Signer { account, key, .. })) = signer {
        let member = payer_for(account, &key, is_presigned);
        context.admission.note_signer(&client.slot, &member);
        return Ok((member, Some(Arc::new(key))));
    }
    context.admission.charge(&client.address, COST_OF_UNSIGNED).await?;
    signer.map(|_| (client.address.clone(), None))
}

/// All members' objects share one origin here, so a browser must not run any of them as a page of that origin. Websites
/// have an origin each. Browsers cannot show a PDF in a sandbox, and give it no access to the origin anyway.
fn confine(response: &mut HeaderMap) {
    let Some(kind) = response.get(CONTENT_TYPE) else {
        return;
    };
    if kind != "application/pdf" || response.get_all(CONTENT_TYPE).iter().count() > 1 {
        response.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox"));
    }
    response.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
}

/// `s3s` would refuse a list of ETags, several ranges or a date that it cannot read. Browsers and caches send them all.
/// It would also refuse a file name with an accent.
static READ_BY_HTTP_RULES: [HeaderName; 6] =
    [CONTENT_DISPOSITION, RANGE, IF_MATCH, IF_NONE_MATCH, IF_MODIFIED_SINCE, IF_UNMODIFIED_SINCE];

fn preflight(request: &HeaderMap, consent: &HeaderMap) -> Result<Response> {
    let is_complete = request.contains_key(ORIGIN) && request.contains_key(ACCESS_CONTROL_REQUEST_METHOD);
    require!(is_complete, InvalidRequest, "A preflight needs Origin and Access-Control-Request-Method.");
    require!(!consent.is_empty(), AccessDenied, "The bucket's CORS rules do not allow this request.");
    Ok(Response::default())
}

fn response(status: StatusCode, headers: HeaderMap, body: Body) -> Response {
    let mut response = Response::new(body);
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    response
}

fn error_response(refusal: Refusal) -> Response {
    let status = refusal.status();
    S3Error::from(refusal).to_http_response().unwrap_or_else(|_| response(status, HeaderMap::new(), Body::empty()))
}
