//! HTTPS to the authority, for `instant_acme`. It also keeps the authority's `Retry-After`, which that library drops.

use std::{
    error::Error,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use http::{HeaderMap, Request, Response, header::RETRY_AFTER};
use http_body_util::{BodyExt, Full};
use instant_acme::{BodyWrapper, BytesResponse, HttpClient};
use ureq::{
    Agent,
    tls::{Certificate, PemItem, RootCerts, TlsConfig, parse_pem},
};

const TIME_LIMIT: Duration = Duration::from_secs(20);
/// Far more than any chain, and well within what an entry may hold.
const MAX_REPLY: u64 = 64 << 10;
/// The longest window of Let's Encrypt's limits, in seconds.
const LONGEST_WAIT: u64 = 7 * 86_400;

#[derive(Clone)]
pub(crate) struct Client {
    agent: Agent,
    retry_after: Arc<AtomicU64>,
}

/// With `roots` in PEM, a client trusts those alone.
pub fn tls_trusting(roots: Option<&str>) -> Result<TlsConfig, ureq::Error> {
    let certificate = |item| if let PemItem::Certificate(it) = item { Some(it) } else { None };
    let roots = match roots {
        Some(pem) => {
            // It fails if there is none.
            Certificate::from_pem(pem.as_bytes())?;
            parse_pem(pem.as_bytes())
                .filter_map(|item| item.map(certificate).transpose())
                .collect::<Result<Vec<_>, _>>()?
                .into()
        }
        None => RootCerts::WebPki,
    };
    Ok(TlsConfig::builder().unversioned_rustls_crypto_provider(crate::provider()).root_certs(roots).build())
}

/// A client that speaks only HTTPS, and [trusts](tls_trusting) these `roots`.
pub fn https_agent(roots: Option<&str>, time_limit: Duration) -> Result<Agent, ureq::Error> {
    let config = Agent::config_builder().tls_config(tls_trusting(roots)?).https_only(true).http_status_as_error(false);
    Ok(config.timeout_global(Some(time_limit)).build().new_agent())
}

impl Client {
    pub(crate) fn new(root: Option<&str>) -> Result<Self, ureq::Error> {
        Ok(Self { agent: https_agent(root, TIME_LIMIT)?, retry_after: Arc::default() })
    }

    /// The seconds that the authority has asked for in a refusal, since this was last called.
    pub(crate) fn take_retry_after(&self) -> u64 {
        self.retry_after.swap(0, Relaxed)
    }

    async fn send(self, request: Request<BodyWrapper<Bytes>>) -> Result<BytesResponse, Box<dyn Error + Send + Sync>> {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let exchange = move || {
            let reply = if body.is_empty() {
                self.agent.run(Request::from_parts(head, ()))
            } else {
                self.agent.run(Request::from_parts(head, &body[..]))
            };
            let (head, mut body) = reply?.into_parts();
            if !head.status.is_success() {
                self.retry_after.fetch_max(retry_after(&head.headers).unwrap_or(0).min(LONGEST_WAIT), Relaxed);
            }
            let body = body.with_config().limit(MAX_REPLY).read_to_vec();
            body.map(|body| Response::from_parts(head, Full::new(Bytes::from(body))))
        };
        Ok(tokio::task::spawn_blocking(exchange).await??.into())
    }
}

impl HttpClient for Client {
    fn request(
        &self,
        request: Request<BodyWrapper<Bytes>>,
    ) -> BoxFuture<'static, Result<BytesResponse, instant_acme::Error>> {
        self.clone().send(request).map(|reply| reply.map_err(instant_acme::Error::Other)).boxed()
    }
}

fn retry_after(headers: &HeaderMap) -> Option<u64> {
    let value = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let until_date = || Some(httpdate::parse_http_date(value).ok()?.duration_since(SystemTime::now()).ok()?.as_secs());
    value.parse().ok().or_else(until_date)
}
