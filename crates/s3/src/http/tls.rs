//! The TLS handshake. The certificate is chosen after the client's hello, since it may have to be read from the
//! cluster.

use std::{io, sync::Arc};

use rustls::{ServerConfig, server::Acceptor, sign::SingleCertAndKey};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};

use super::{Client, Shared, website};
use crate::{admission::COST_OF_LOOKUP, presence::Socket};

pub(super) const HTTP2: &[u8] = b"h2";

/// What every handshake has in common, the cache of sessions included.
pub(super) fn common_config() -> ServerConfig {
    let builder = ServerConfig::builder_with_provider(cobble_certificates::provider());
    let builder = builder.with_safe_default_protocol_versions().expect("the provider supports them");
    builder.with_no_client_auth().with_cert_resolver(Arc::new(rustls::server::ResolvesServerCertUsingSni::new()))
}

impl Shared {
    pub(super) async fn shake_hands(&self, stream: Socket, client: &Client) -> io::Result<TlsStream<Socket>> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        self.context.admission.charge(&client.address, COST_OF_LOOKUP).await.map_err(io::Error::other)?;
        let hello = start.client_hello();
        let host = hello.server_name().unwrap_or_default().to_ascii_lowercase();
        let mut config = self.tls.clone();
        // S3 tools would put all their transfers on one connection, and some keep using that long after its site died.
        if website::is_host(&self.context, &host)
            && hello.alpn().is_some_and(|mut offered| offered.any(|it| it == HTTP2))
        {
            config.alpn_protocols.push(HTTP2.into());
        }
        if let Some(key) = self.certificates.choose(&host).await {
            config.cert_resolver = Arc::new(SingleCertAndKey::from(key));
        }
        start.into_stream(config.into()).await
    }
}
