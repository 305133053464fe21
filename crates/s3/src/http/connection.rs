//! Connections: accepting them, bounding what an idle, slow or deaf client can hold, and ending them politely.

use std::{convert::Infallible, io, pin::pin, time::Duration};

use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{sleep, timeout},
};

use super::{Server, Shared};
use crate::admission::{Payer, Slot};

/// How long a connection may wait for a whole request head, idle time included. Clients keep idle connections for up
/// to 90 seconds, and a request fails if the server closes one just as it is reused.
const HEAD_TIMEOUT: Duration = Duration::from_secs(100);

/// How long a client may leave a response unread.
const DEAF_TIMEOUT: Duration = Duration::from_secs(120);

/// Also the longest request head. A body is read in pieces of up to this size.
const MAX_BUFFER: usize = 64 << 10;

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
}

impl Server {
    /// Serves until `shutdown` resolves, then lets requests in progress finish.
    pub async fn serve(&self, listener: TcpListener, shutdown: impl Future<Output = ()>) {
        let mut background = tokio::task::JoinSet::new();
        background.spawn(crate::strain::watch(self.0.context.clone()));
        let (stop, stopping) = watch::channel(());
        let accept = async {
            loop {
                match listener.accept().await {
                    Ok((stream, from)) => {
                        let slot = self.0.context.admission.connect(from.ip());
                        let client = Client { address: Payer::at(from.ip()), slot };
                        let (shared, stopping) = (self.0.clone(), stopping.clone());
                        tokio::spawn(cobble_host::runtime::expendable(async move {
                            let ended = tokio::select! {
                                biased;
                                () = client.slot.evicted() => Err(io::Error::other("it was closed to make room")),
                                ended = shared.connect(stream, &client, stopping.clone()) => ended,
                            };
                            if let Err(error) = ended {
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
        let reload = async {
            match &self.0.certificates {
                Some(certificates) => certificates.keep_fresh().await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = accept => {}
            () = reload => {}
            () = shutdown => {}
        }
        drop((listener, stopping));
        stop.send_replace(());
        if timeout(DRAIN_TIMEOUT, stop.closed()).await.is_err() {
            tracing::info!("stopping with requests still in progress");
        }
    }
}

impl Shared {
    async fn connect(&self, stream: TcpStream, client: &Client, mut stopping: watch::Receiver<()>) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let socket = socket2::SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(DEAF_TIMEOUT))?;
        socket.set_tcp_notsent_lowat(MAX_UNSENT)?;
        if let Some(certificates) = &self.certificates {
            let mut first = [0];
            tokio::select! {
                peeked = timeout(HEAD_TIMEOUT, stream.peek(&mut first)) => peeked??,
                _ = stopping.changed() => return Ok(()),
            };
            if first == [TLS_HANDSHAKE] {
                let stream = timeout(HEAD_TIMEOUT, Box::pin(certificates.acceptor.accept(stream))).await??;
                return Box::pin(self.converse(stream, client, true, stopping)).await;
            }
        }
        self.converse(stream, client, false, stopping).await
    }

    async fn converse(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        client: &Client,
        secure: bool,
        mut stopping: watch::Receiver<()>,
    ) -> io::Result<()> {
        let service =
            service_fn(|request| async move { Ok::<_, Infallible>(self.respond(request, client, secure).await) });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(MAX_BUFFER).half_close(true);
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
