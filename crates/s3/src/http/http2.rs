//! HTTP/2, for websites' host names alone, where nothing can be changed. One connection can hold what several of HTTP/1
//! do, so it counts as that many.

use std::{
    convert::Infallible,
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cobble_host::runtime::expendable;
use futures::future::select_all;
use http_body_util::BodyExt;
use hyper::{
    HeaderMap, Method, StatusCode,
    body::Incoming,
    header::{CONNECTION, HOST},
    rt::Executor,
    server::conn::http2,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::Body;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use tokio_rustls::server::TlsStream;

use super::{Client, Response, Shared, names::site_host, response, steering::MAX_AGE, website};
use crate::{
    headers::header_value,
    presence::{DEAF_TIMEOUT, Socket},
};

/// Of a request's head, and of what a stream has waiting to be sent.
const MAX_BUFFER: u32 = 16 << 10;
/// Each of its own 16 streams may hold a head and a short response, 48 kB, and a connection's place stands for 128 kB.
const PLACES: usize = 6;
/// Websites take no bodies, so the protocol's least will do.
const WINDOW: u32 = 65_535;

#[derive(Clone)]
struct Streams;

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for Streams {
    fn execute(&self, stream: F) {
        tokio::spawn(expendable(stream));
    }
}

#[derive(Default)]
struct Signs {
    should_close: Notify,
    has_sent: AtomicBool,
}

impl Shared {
    pub(super) async fn converse_in_http2(
        self: &Arc<Self>,
        mut stream: TlsStream<Socket>,
        client: &Arc<Client>,
        mut stopping: watch::Receiver<()>,
    ) -> io::Result<()> {
        let places: Vec<_> = (1..PLACES).map(|_| self.context.admission.connect(client.ip)).collect();
        let (signs, room) = (Arc::new(Signs::default()), self.spare_streams.connect());
        let service = service_fn(|mut request: hyper::Request<Incoming>| {
            let (shared, client, signs, room) = (self.clone(), client.clone(), signs.clone(), room.clone());
            async move {
                let turn = room.turn().await;
                request.extensions_mut().insert(turn.clone());
                let mut response = shared.respond_in_http2(request, &client).await;
                response.headers_mut().remove(CONNECTION).inspect(|_| signs.should_close.notify_one());
                let note = move |frame| {
                    let _held_by_the_body = &turn;
                    signs.has_sent.store(true, Relaxed);
                    frame
                };
                Ok::<_, Infallible>(response.map(|body| body.map_frame(note)))
            }
        });
        let mut builder = http2::Builder::new(Streams);
        builder.timer(TokioTimer::new()).max_concurrent_streams(room.most()).max_header_list_size(MAX_BUFFER);
        builder.max_send_buf_size(MAX_BUFFER as usize);
        builder.initial_connection_window_size(WINDOW).initial_stream_window_size(WINDOW);
        let mut serve = async |stream: &mut TlsStream<Socket>| {
            let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
            tokio::select! {
                ended = &mut connection => return ended.map_err(io::Error::other),
                () = sleep(MAX_AGE) => {}
                () = signs.should_close.notified() => {}
                _ = stopping.changed() => {}
            }
            connection.as_mut().graceful_shutdown();
            // A client can stall a stream while TCP sees nothing wrong.
            loop {
                match timeout(DEAF_TIMEOUT, &mut connection).await {
                    Err(_) if signs.has_sent.swap(false, Relaxed) => {}
                    ended => return ended?.map_err(io::Error::other),
                }
            }
        };
        let converse = async {
            serve(&mut stream).await?;
            // Any frame that came to a closed socket would reset it, and so discard the ends of the responses.
            timeout(DEAF_TIMEOUT, tokio::io::copy(stream.get_mut().0, &mut tokio::io::sink())).await?.map(drop)
        };
        tokio::select! {
            ended = converse => ended,
            _ = select_all(places.iter().map(|place| Box::pin(place.evicted()))) => Ok(()),
        }
    }

    async fn respond_in_http2(&self, mut request: hyper::Request<Incoming>, client: &Client) -> Response {
        let authority = request.uri().authority().map_or("", |authority| authority.as_str());
        // A browser may try this connection for any name in the certificate. It then opens another.
        match header_value(authority) {
            Ok(host) if site_host(authority).is_some_and(|host| website::is_host(&self.context, &host)) => {
                request.headers_mut().insert(HOST, host);
                // hyper drops the body of an answer to HEAD only in HTTP/1.
                let is_head = request.method() == Method::HEAD;
                self.respond(request, client, true).await.map(|body| if is_head { Body::empty() } else { body })
            }
            _ => response(StatusCode::MISDIRECTED_REQUEST, HeaderMap::new(), Body::empty()),
        }
    }
}
