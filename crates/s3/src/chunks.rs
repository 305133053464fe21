//! A body in `aws-chunked` framing, with or without a signature for each chunk. `s3s` would decode it only after it has
//! verified the request's signature a second time, by rules of its own.
//!
//! Invariant: no byte of a signed chunk or trailer is passed on before its signature has been verified.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use data_encoding::HEXLOWER;
use futures::{TryStreamExt, stream};
use hyper::{
    HeaderMap,
    header::{CONTENT_LENGTH, HeaderValue, TRANSFER_ENCODING},
};
use parking_lot::Mutex;
use s3s::{
    Body,
    dto::StreamingBlob,
    header::{X_AMZ_CONTENT_SHA256, X_AMZ_DECODED_CONTENT_LENGTH},
};
use s3s_sigv4::{AmzDate, create_chunk_string_to_sign, create_trailer_string_to_sign};
use subtle::ConstantTimeEq;
use sync_wrapper::SyncStream;

use crate::{
    error::{Refusal, Result},
    headers::{header_name, header_value, is_chunked, text},
};

/// More than a chunk's size and signature take.
const LONGEST_LINE: usize = 256;
/// More than the longest checksum and its signature take.
const LONGEST_TRAILER: usize = 512;
/// A signed chunk is held in memory until its signature is verified. SDKs send 64 KiB to 1 MiB.
const LONGEST_SIGNED_CHUNK: usize = 2 << 20;

const UNSIGNED: &str = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
const SIGNED: [&str; 2] = ["STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"];
const SERVICE: &str = "s3";

/// What follows a body in chunks, once that has been read.
#[derive(Clone, Default)]
pub(crate) struct Trailer(Arc<Mutex<Option<HeaderMap>>>);

impl Trailer {
    pub(crate) fn take(&self) -> Option<HeaderMap> {
        self.0.lock().take()
    }
}

/// The chain of signatures that begins with that of the request.
#[derive(Clone)]
pub(crate) struct Chain {
    date: AmzDate,
    region: String,
    key: [u8; 32],
    last: String,
}

impl Chain {
    pub(crate) fn new(secret: &str, date: AmzDate, region: &str, signature: &str) -> Self {
        let key = s3s_sigv4::derive_signing_key(secret, &date, region, SERVICE);
        Self { date, region: region.into(), key, last: signature.into() }
    }

    fn verify_chunk(&mut self, bytes: &[u8], sent: Option<&str>) -> Result<()> {
        self.verify(&create_chunk_string_to_sign(&self.date, &self.region, SERVICE, &self.last, &[bytes]), sent)
    }

    fn verify_trailer(&mut self, bytes: &[u8], sent: Option<&str>) -> Result<()> {
        self.verify(&create_trailer_string_to_sign(&self.date, &self.region, SERVICE, &self.last, bytes), sent)
    }

    fn verify(&mut self, signed: &str, sent: Option<&str>) -> Result<()> {
        self.last = HEXLOWER.encode(&s3s_sigv4::calculate_signature_with_key(signed, &self.key));
        let matches = self.last.as_bytes().ct_eq(sent.unwrap_or_default().as_bytes()).into();
        require!(matches, SignatureDoesNotMatch, "A chunk's signature is wrong.");
        Ok(())
    }
}

pub(crate) fn has_signed_chunks(headers: &HeaderMap) -> bool {
    is_chunked(headers) && text(headers, X_AMZ_CONTENT_SHA256) != Some(UNSIGNED)
}

/// Leaves the request as if it had come without chunks. Signed ones need their `chain`.
pub(crate) fn decode(headers: &mut HeaderMap, body: &mut Body, chain: Option<Chain>) -> Result<Trailer> {
    let kind = text(headers, X_AMZ_CONTENT_SHA256).unwrap_or(UNSIGNED);
    let is_known = if chain.is_some() { SIGNED.contains(&kind) } else { kind == UNSIGNED };
    require!(is_known, NotImplemented, "This kind of chunks is not supported.");
    let length = text(headers, X_AMZ_DECODED_CONTENT_LENGTH).and_then(|length| length.parse::<u64>().ok());
    let length = length.ok_or_else(|| refusal!(MissingContentLength, "Chunks need {X_AMZ_DECODED_CONTENT_LENGTH}."))?;
    headers.insert(X_AMZ_CONTENT_SHA256, HeaderValue::from_static("UNSIGNED-PAYLOAD"));
    headers.insert(CONTENT_LENGTH, length.into());
    headers.remove(TRANSFER_ENCODING);

    let (sent, trailer) = (std::mem::take(body), Trailer::default());
    let chunks = Chunks { sent, unread: Bytes::new(), left: None, length, chain, trailer: trailer.clone() };
    let next = |mut chunks: Chunks| async { Result::<_>::Ok(chunks.next().await?.map(|it| (it, chunks))) };
    *body = StreamingBlob::wrap(SyncStream::new(stream::try_unfold(chunks, next))).into();
    Ok(trailer)
}

fn malformed(what: impl std::fmt::Display) -> Refusal {
    refusal!(IncompleteBody, "The body broke off or is malformed: {what}")
}

/// Why a request's body ended early.
pub(crate) fn broken(error: s3s::StdError) -> Refusal {
    error.downcast().map_or_else(malformed, |refusal| *refusal)
}

struct Chunks {
    sent: Body,
    unread: Bytes,
    /// Of the present chunk, once there is one.
    left: Option<usize>,
    /// Of all chunks, as the request declares it. That is what it is charged for.
    length: u64,
    chain: Option<Chain>,
    trailer: Trailer,
}

impl Chunks {
    /// Says whether there is more to read.
    async fn fill(&mut self) -> Result<bool> {
        while self.unread.is_empty() {
            let Some(piece) = self.sent.try_next().await.map_err(broken)? else { return Ok(false) };
            self.unread = piece;
        }
        Ok(true)
    }

    async fn line(&mut self) -> Result<String> {
        let mut line = Vec::new();
        while !line.ends_with(b"\r\n") {
            if line.len() == LONGEST_LINE || !self.fill().await? {
                return Err(malformed("a line between chunks does not end"));
            }
            line.push(self.unread.get_u8());
        }
        Ok(str::from_utf8(line.trim_ascii_end()).map_err(malformed)?.to_owned())
    }

    async fn piece(&mut self, most: usize) -> Result<Bytes> {
        if !self.fill().await? {
            return Err(malformed("a chunk is shorter than it says"));
        }
        Ok(self.unread.split_to(most.min(self.unread.len())))
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        if self.left == Some(0) && !self.line().await?.is_empty() {
            return Err(malformed("a chunk is longer than it says"));
        }
        let (left, piece) = match self.left {
            None | Some(0) => self.begin_chunk().await?,
            Some(left) => (left, self.piece(left).await?),
        };
        self.left = Some(left - piece.len());
        if left == 0 { self.read_trailer().await.map(|()| None) } else { Ok(Some(piece)) }
    }

    /// The next chunk's size, and its first piece. Of a signed chunk that is all.
    async fn begin_chunk(&mut self) -> Result<(usize, Bytes)> {
        let line = self.line().await?;
        let (size, signature) = line.split_once(";chunk-signature=").filter(|_| self.chain.is_some()).unzip();
        let size = usize::from_str_radix(size.unwrap_or(&line), 16).map_err(malformed)?;
        if self.chain.is_none() {
            return Ok((size, if size == 0 { Bytes::new() } else { self.piece(size).await? }));
        }
        require!(size <= LONGEST_SIGNED_CHUNK, EntityTooLarge, "A signed chunk may have {LONGEST_SIGNED_CHUNK} bytes.");
        require!(size as u64 <= self.length, IncompleteBody, "A chunk is longer than the request says its body is.");
        let mut whole = Vec::with_capacity(size);
        while whole.len() < size {
            whole.extend_from_slice(&self.piece(size - whole.len()).await?);
        }
        self.chain.iter_mut().try_for_each(|chain| chain.verify_chunk(&whole, signature))?;
        Ok((size, whole.into()))
    }

    /// Clients differ in how they end its lines, and in the empty lines that they add.
    async fn read_trailer(&mut self) -> Result<()> {
        let mut rest = Vec::new();
        while rest.len() <= LONGEST_TRAILER && self.fill().await? {
            rest.extend_from_slice(&self.piece(LONGEST_TRAILER).await?);
        }
        if rest.len() > LONGEST_TRAILER || rest.last().is_some_and(|&last| last != b'\n') {
            return Err(malformed("the trailer does not end"));
        }
        let mut lines = str::from_utf8(&rest).map_err(malformed)?.lines().filter(|line| !line.is_empty());
        let Some(line) = lines.next() else {
            return if self.chain.is_some() { Ok(()) } else { Err(malformed("the chunks have no trailer")) };
        };
        let (name, value) = line.split_once(':').ok_or_else(|| malformed("the trailer is no header"))?;
        let (name, value) = (header_name(name)?, value.trim());
        if let Some(chain) = &mut self.chain {
            let signature = lines.next().and_then(|line| line.strip_prefix("x-amz-trailer-signature:"));
            chain.verify_trailer(format!("{name}:{value}\n").as_bytes(), signature.map(str::trim))?;
        }
        *self.trailer.0.lock() = Some(HeaderMap::from_iter([(name, header_value(value)?)]));
        if lines.next().is_none() { Ok(()) } else { Err(malformed("more follows the trailer")) }
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    fn decoded(sent: &[u8], cut: usize) -> Option<(Vec<u8>, HeaderMap)> {
        let pieces: Vec<_> = sent.chunks(cut).map(|piece| std::io::Result::Ok(Bytes::copy_from_slice(piece))).collect();
        let mut body = StreamingBlob::wrap(stream::iter(pieces)).into();
        let trailer =
            decode(&mut HeaderMap::from_iter([(X_AMZ_DECODED_CONTENT_LENGTH, 0.into())]), &mut body, None).ok()?;
        Some((block_on(body.map_ok(Vec::from).try_concat()).ok()?, trailer.take()?))
    }

    proptest! {
        #[test]
        fn chunks_are_read_whole_or_not_at_all(
            chunks in prop::collection::vec("[0a:\r\n]{1,40}", 0..4), cut in 1..50usize, short_by in 3..200usize,
        ) {
            let sent: String = chunks.iter().map(|chunk| format!("{:x}\r\n{chunk}\r\n", chunk.len())).collect();
            let sent = (sent + "0\r\nsum:1\r\n\r\n").into_bytes();
            let (body, trailer) = decoded(&sent, cut).unwrap();
            prop_assert_eq!((body, text(&trailer, "sum")), (chunks.concat().into_bytes(), Some("1")));
            prop_assert!(decoded(&sent[..sent.len().saturating_sub(short_by)], cut).is_none());
            prop_assert!(decoded(&[&sent[..], b"more"].concat(), cut).is_none());
        }

        #[test]
        fn no_body_panics(sent in "[0-9a-f:\r\n+-]{0,60}", cut in 1..9usize) {
            decoded(sent.as_bytes(), cut);
        }
    }
}
