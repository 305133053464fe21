//! How a proxy makes itself known: by a header in each request, or by the PROXY protocol at the start of a
//! connection. Either only makes the node stricter, so anybody may say so. The addresses in them are only logged.

use std::{io, net::IpAddr, sync::atomic::Ordering::Relaxed};

use hyper::Request;
use tokio::{io::AsyncReadExt, net::TcpStream};

use super::Line;
use crate::headers::FORWARDED_SCHEME;

const SIGNATURE: &[u8; 12] = b"\r\n\r\n\0\r\nQUIT\n";
/// Version 1 is a line of text, which begins like this and has at most so many bytes.
const FIRST_WORD: &[u8] = b"PROXY ";
const LONGEST_LINE: usize = 107;

pub(super) fn has_passed_on<B>(request: &Request<B>) -> bool {
    ["x-forwarded-for", FORWARDED_SCHEME, "forwarded", "via"].iter().any(|name| request.headers().contains_key(*name))
}

/// The client's address, from the start of a preamble of either version.
fn source_in(preamble: &[u8]) -> Option<IpAddr> {
    const IPV4: u8 = 1;
    const IPV6: u8 = 2;
    match preamble.strip_prefix(SIGNATURE) {
        Some([_, family, _, _, rest @ ..]) if family >> 4 == IPV4 => Some((*rest.first_chunk::<4>()?).into()),
        Some([_, family, _, _, rest @ ..]) if family >> 4 == IPV6 => Some((*rest.first_chunk::<16>()?).into()),
        Some(_) => None,
        None => str::from_utf8(preamble.split(|&byte| byte == b' ').nth(2)?).ok()?.parse().ok(),
    }
}

impl Line {
    pub(crate) fn told_address(&self) -> Option<IpAddr> {
        self.told_address.get().copied()
    }

    /// Takes a proxy's preamble off the stream, and says whether there was one. Its protocol has it sent in one piece.
    pub(crate) async fn skip_preamble(&self, stream: &mut TcpStream) -> io::Result<bool> {
        let mut start = [0; LONGEST_LINE];
        stream.peek(&mut start).await?;
        let source = source_in(&start);
        let length = if start.starts_with(SIGNATURE) {
            stream.read_exact(&mut start[..SIGNATURE.len() + 2]).await?;
            stream.read_u16().await?.into()
        } else if start.starts_with(FIRST_WORD)
            && let Some(end) = start.iter().position(|&byte| byte == b'\n')
        {
            end as u64 + 1
        } else {
            return Ok(false);
        };
        tokio::io::copy(&mut stream.take(length), &mut tokio::io::sink()).await?;
        self.is_from_a_proxy.store(true, Relaxed);
        source.map(|address| self.told_address.set(address));
        Ok(true)
    }
}
