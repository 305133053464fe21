//! How a proxy makes itself known: by a header in each request, or by version 2 of the PROXY protocol at the start of a
//! connection. Either only makes the node stricter, so anybody may say so. The addresses in them are not used.

use std::{io, sync::atomic::Ordering::Relaxed};

use hyper::Request;
use tokio::{io::AsyncReadExt, net::TcpStream};

use super::Line;
use crate::headers::FORWARDED_SCHEME;

const SIGNATURE: &[u8; 12] = b"\r\n\r\n\0\r\nQUIT\n";

pub(super) fn has_passed_on<B>(request: &Request<B>) -> bool {
    ["x-forwarded-for", FORWARDED_SCHEME, "forwarded", "via"].iter().any(|name| request.headers().contains_key(*name))
}

impl Line {
    /// Takes a proxy's preamble off the stream, and says whether there was one. Its protocol has it sent in one piece.
    pub(crate) async fn skip_preamble(&self, stream: &mut TcpStream) -> io::Result<bool> {
        let mut start = [0; SIGNATURE.len() + 2];
        stream.peek(&mut start).await?;
        if !start.starts_with(SIGNATURE) {
            return Ok(false);
        }
        stream.read_exact(&mut start).await?;
        let length = stream.read_u16().await?;
        tokio::io::copy(&mut stream.take(length.into()), &mut tokio::io::sink()).await?;
        self.is_from_a_proxy.store(true, Relaxed);
        Ok(true)
    }
}
