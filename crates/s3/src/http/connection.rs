//! Connections: accepting them, bounding what an idle, slow or deaf client can hold, and ending them politely.

use std::{
    convert::Infallible,
    io,
    net::IpAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_host::runtime::{expendable, extra_threads};
use cobble_names::{Arrivals, is_handover};
use futures::{FutureExt, future::RemoteHandle};
use hyper::{HeaderMap, body::Incoming, header::REFERER, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{Response, Server, Shared, tls::HTTP2};
use crate::{
    access::MAX_KEY_BYTES,
    admission::{Payer, Slot},
    headers::{scheme, text},
    presence::{DEAF_TIMEOUT, Line, Pace, Socket},
    rules::policy_conditions::Source,
};

/// How long a connection may wait for a whole request head, idle time included. Clients keep idle connections for up
/// to 90 seconds, and a request fails if the server closes one just as it is reused.
const HEAD_TIMEOUT: Duration = Duration::from_secs(100);

/// Also the longest request head. A body is read in pieces of up to this size.
const MAX_BUFFER: usize = 64 << 10;

/// An object's 8 KiB of metadata may come in fields of 8 bytes, beside the headers that any request has.
const MAX_HEADERS: usize = 1024 + 100;

/// The kernel would otherwise hold megabytes for each client that reads nothing. Bytes in flight do not count.
const MAX_UNSENT: u32 = 128 << 10;

/// How long the rest of a refused request is read and thrown away, since closing on it would reset the connection
/// before the client has read why.
const LINGER: Duration = Duration::from_secs(2);

/// How long requests in progress get to finish when the node stops.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// After running out of file descriptors, for instance.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The first byte of a TLS handshake. No HTTP request starts with it.
const TLS_HANDSHAKE: u8 = 0x16;

/// The other end of a connection.
pub(super) struct Client {
    /// Pays for whatever no member has signed.
    pub address: Payer,
    pub slot: Slot,
    pub ip: IpAddr,
    /// Whether it came to port 80 or 443 of this site.
    pub is_public: bool,
    pub since: Instant,
    pub line: Arc<Line>,
    uses_tls: AtomicBool,
    is_tls_proxy: bool,
}

impl Client {
    pub(super) fn source(&self, request: &HeaderMap) -> Source {
        // Matching it must cost no more than matching a key does.
        let referer =
            text(request, REFERER).map(|referer| referer[..referer.floor_char_boundary(MAX_KEY_BYTES)].into());
        let is_believed = self.is_tls_proxy || self.uses_tls.load(Relaxed);
        Source { address: self.ip.to_canonical(), is_secure: is_believed && scheme(request) == "https", referer }
    }

    async fn unless_evicted<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            () = self.slot.evicted() => Err(io::Error::other("it was closed to make room")),
            done = work => done,
        }
    }

    /// Leaves it to be read again.
    async fn first_byte(&self, stream: &TcpStream, stopping: &mut watch::Receiver<()>) -> io::Result<Option<u8>> {
        let mut first = [0];
        tokio::select! {
            peeked = self.unless_evicted(async { timeout(HEAD_TIMEOUT, stream.peek(&mut first)).await? }) => {
                Ok((peeked? > 0).then_some(first[0]))
            }
            _ = stopping.changed() => Ok(None),
        }
    }
}

impl Server {
    /// Serves the S3 port and the public ones until `shutdown` resolves, then lets requests in progress finish.
    pub async fn serve(&self, listener: TcpListener, mut public: Arrivals, shutdown: impl Future<Output = ()>) {
        let (stop, stopping) = watch::channel(());
        let accept = async {
            loop {
                let (accepted, is_public) = tokio::select! {
                    accepted = listener.accept() => (accepted, false),
                    Some(arrival) = public.recv() => (Ok(arrival), true),
                };
                match accepted {
                    Ok((stream, from)) => {
                        let (shared, stopping) = (self.0.clone(), stopping.clone());
                        tokio::spawn(expendable(async move {
                            if let Err(error) = shared.connect(stream, from.ip(), is_public, stopping.clone()).await {
                                tracing::debug!(%error, "a client's connection failed");
                            }
                            drop(stopping);
                        }));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a client's connection");
                        sleep(ACCEPT_PAUSE).await;
                    }
                }
            }
        };
        tokio::select! {
            () = accept => {}
            () = shutdown => {}
        }
        drop((listener, public, stopping));
        stop.send_replace(());
        if timeout(DRAIN_TIMEOUT, stop.closed()).await.is_err() {
            tracing::info!("stopping with requests still in progress");
        }
    }
}

impl Shared {
    fn admit(&self, ip: IpAddr, is_public: bool, line: Line) -> Arc<Client> {
        let slot = self.context.admission.connect(ip);
        let is_tls_proxy = self.context.names.settings().tls_proxies.contains(&ip.to_canonical());
        Arc::new(Client {
            address: Payer::at(ip),
            slot,
            ip,
            is_public,
            since: Instant::now(),
            line: line.into(),
            uses_tls: AtomicBool::new(false),
            is_tls_proxy,
        })
    }

    async fn connect(
        self: &Arc<Self>,
        mut stream: TcpStream,
        from: IpAddr,
        is_public: bool,
        mut stopping: watch::Receiver<()>,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let socket = socket2::SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(DEAF_TIMEOUT))?;
        socket.set_tcp_notsent_lowat(MAX_UNSENT)?;
        // One that is handed over takes no place here, where it could never show that it is a member's.
        let names = &self.context.names;
        let mut share = is_public.then(|| names.balancer().assign(names.is_serving(), self.most_handed_over));
        if let Some(share) = &mut share
            && Box::pin(names.balancer().hand_over(share, &mut stream, from)).await
        {
            return Ok(());
        }
        let mut client = self.admit(from, is_public, Line::new(&stream));
        let mut first = client.first_byte(&stream, &mut stopping).await?;
        if first.is_some_and(is_handover) && !is_public && names.is_serving() {
            let (from, carrier) = names.balancer().take_over(&mut stream).await?;
            client = self.admit(from, true, client.line.handed_on(carrier));
            first = client.first_byte(&stream, &mut stopping).await?;
        }
        if matches!(first, Some(b'\r' | b'P'))
            && client
                .unless_evicted(async { timeout(HEAD_TIMEOUT, client.line.skip_preamble(&mut stream)).await? })
                .await?
        {
            first = client.first_byte(&stream, &mut stopping).await?;
        }
        let stream = client.line.attach(stream, Pace::new(self.uplink.clone(), client.ip));
        match first {
            Some(TLS_HANDSHAKE) => {
                client.unless_evicted(Box::pin(self.converse_securely(stream, &client, stopping))).await
            }
            Some(_) => client.unless_evicted(self.converse(stream, &client, false, stopping)).await,
            None => Ok(()),
        }
    }

    async fn converse_securely(
        self: &Arc<Self>,
        stream: Socket,
        client: &Arc<Client>,
        stopping: watch::Receiver<()>,
    ) -> io::Result<()> {
        let stream = timeout(HEAD_TIMEOUT, self.shake_hands(stream, client)).await??;
        client.uses_tls.store(true, Relaxed);
        if stream.get_ref().1.alpn_protocol() == Some(HTTP2) {
            self.converse_in_http2(stream, client, stopping).await
        } else {
            self.converse(stream, client, true, stopping).await
        }
    }

    /// The work ends if the result is dropped, and its panic is that of whoever waits for the result.
    fn respond_on(
        self: &Arc<Self>,
        threads: &Handle,
        request: hyper::Request<Incoming>,
        client: &Arc<Client>,
        secure: bool,
    ) -> RemoteHandle<Response> {
        let (shared, client) = (self.clone(), client.clone());
        let (work, response) = async move { shared.respond(request, &client, secure).await }.boxed().remote_handle();
        threads.spawn(expendable(work));
        response
    }

    async fn converse(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        client: &Arc<Client>,
        secure: bool,
        mut stopping: watch::Receiver<()>,
    ) -> io::Result<()> {
        let mut stream = client.line.with_probes(stream);
        let service = service_fn(|mut request| async move {
            if self.context.objects.cpu().is_overloaded()
                && let Some(refusal) = self.refuse_early(&mut request, client).await
            {
                return Ok(refusal);
            }
            Ok::<_, Infallible>(match extra_threads() {
                Some(threads) => self.respond_on(&threads, request, client, secure).await,
                None => self.respond(request, client, secure).await,
            })
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).half_close(true);
        builder.max_buf_size(MAX_BUFFER).max_headers(MAX_HEADERS);
        {
            let mut connection = pin!(builder.serve_connection(TokioIo::new(&mut stream), service));
            tokio::select! {
                biased;
                ended = &mut connection => ended.map_err(io::Error::other)?,
                _ = stopping.changed() => {
                    connection.as_mut().graceful_shutdown();
                    return connection.await.map_err(io::Error::other);
                }
            }
        }
        let linger = async {
            stream.shutdown().await?;
            let mut discarded = vec![0; MAX_BUFFER];
            while stream.read(&mut discarded).await? > 0 {}
            Ok(())
        };
        timeout(LINGER, linger).await.unwrap_or(Ok(()))
    }
}
