//! A body in chunks that are not signed, from a request without a signed header: a visitor's, or one to a presigned URL.
//! `s3s` decodes chunks only for a request whose header it has verified.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::{TryStreamExt, stream};
use hyper::{
    HeaderMap,
    header::{CONTENT_LENGTH, HeaderValue, TRANSFER_ENCODING},
};
use parking_lot::Mutex;
use s3s::{
    Body, StdError, TrailingHeaders,
    dto::StreamingBlob,
    header::{X_AMZ_CONTENT_SHA256, X_AMZ_DECODED_CONTENT_LENGTH},
};
use sync_wrapper::SyncStream;

use crate::{
    error::Result,
    headers::{header_name, header_value, is_chunked, text},
};

/// More than a trailer with the longest checksum takes.
const LONGEST_LINE: usize = 256;

/// What follows a body in chunks, once that has been read.
#[derive(Clone)]
pub(crate) enum Trailer {
    Signed(TrailingHeaders),
    Unsigned(Arc<Mutex<Option<HeaderMap>>>),
}

impl Trailer {
    pub(crate) fn take(&self) -> Option<HeaderMap> {
        match self {
            Self::Signed(headers) => headers.take(),
            Self::Unsigned(headers) => headers.lock().take(),
        }
    }
}

pub(crate) fn is_announced(headers: &HeaderMap) -> bool {
    text(headers, X_AMZ_CONTENT_SHA256) == Some("STREAMING-UNSIGNED-PAYLOAD-TRAILER")
}

pub(crate) fn has_signed_chunks(headers: &HeaderMap) -> bool {
    is_chunked(headers) && !is_announced(headers)
}

/// Leaves the request as if it had come without chunks.
pub(crate) fn decode(headers: &mut HeaderMap, body: &mut Body) -> Result<Trailer> {
    let length = text(headers, X_AMZ_DECODED_CONTENT_LENGTH).and_then(|length| length.parse::<u64>().ok());
    let length = length.ok_or_else(|| refusal!(MissingContentLength, "Chunks need {X_AMZ_DECODED_CONTENT_LENGTH}."))?;
    headers.insert(X_AMZ_CONTENT_SHA256, HeaderValue::from_static("UNSIGNED-PAYLOAD"));
    headers.insert(CONTENT_LENGTH, length.into());
    headers.remove(TRANSFER_ENCODING);

    let trailer = Arc::default();
    let chunks = Chunks { sent: std::mem::take(body), unread: Bytes::new(), left: None, trailer: Arc::clone(&trailer) };
    let pieces = stream::try_unfold(chunks, |mut chunks| async { Ok(chunks.next().await?.map(|it| (it, chunks))) });
    *body = StreamingBlob::wrap(SyncStream::new(pieces.map_err(|error: StdError| std::io::Error::other(error)))).into();
    Ok(Trailer::Unsigned(trailer))
}

struct Chunks {
    sent: Body,
    unread: Bytes,
    /// Of the present chunk, once there is one.
    left: Option<usize>,
    trailer: Arc<Mutex<Option<HeaderMap>>>,
}

impl Chunks {
    /// Says whether there is more to read.
    async fn fill(&mut self) -> Result<bool, StdError> {
        while self.unread.is_empty() {
            let Some(piece) = self.sent.try_next().await? else { return Ok(false) };
            self.unread = piece;
        }
        Ok(true)
    }

    async fn line(&mut self) -> Result<String, StdError> {
        let mut line = Vec::new();
        while !line.ends_with(b"\r\n") {
            if line.len() == LONGEST_LINE || !self.fill().await? {
                return Err("a line between chunks does not end".into());
            }
            line.push(self.unread.get_u8());
        }
        Ok(str::from_utf8(line.trim_ascii_end())?.to_owned())
    }

    async fn next(&mut self) -> Result<Option<Bytes>, StdError> {
        if self.left == Some(0) && !self.line().await?.is_empty() {
            return Err("a chunk is longer than it says".into());
        }
        let left = match self.left {
            None | Some(0) => usize::from_str_radix(&self.line().await?, 16)?,
            Some(left) => left,
        };
        if left == 0 {
            return self.read_trailer().await.map(|()| None);
        } else if !self.fill().await? {
            return Err("a chunk is shorter than it says".into());
        }
        let piece = self.unread.split_to(left.min(self.unread.len()));
        self.left = Some(left - piece.len());
        Ok(Some(piece))
    }

    async fn read_trailer(&mut self) -> Result<(), StdError> {
        let line = self.line().await?;
        let (name, value) = line.split_once(':').ok_or("the chunks have no trailer")?;
        *self.trailer.lock() = Some(HeaderMap::from_iter([(header_name(name)?, header_value(value.trim())?)]));
        // Some clients leave out the empty line at the end.
        let is_end = !self.fill().await? || (self.line().await?.is_empty() && !self.fill().await?);
        if is_end { Ok(()) } else { Err("more follows the trailer".into()) }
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
        let trailer = decode(&mut HeaderMap::from_iter([(X_AMZ_DECODED_CONTENT_LENGTH, 0.into())]), &mut body).ok()?;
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
