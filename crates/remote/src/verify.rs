//! The digests by which a body is verified. An ETag is usually the MD5 of the body, or of its parts' MD5s. Where it is not, or
//! the parts are unknown, the body is read twice and the two hashes are compared.

use std::{collections::VecDeque, mem::replace};

use bytes::Bytes;
use cobble_import::Fault;
use cobble_objects::{Etag, MAX_PARTS};
use s3s::crypto::{Checksum, Md5};

use crate::Result;

/// A longer piece would hold up the thread that serves members for over 30 µs.
const LONGEST_IN_PLACE: usize = 16 << 10;

/// With whether it is kept. Any other becomes a hash of itself, with one part, so that no client takes it for an MD5.
pub(crate) fn parse_etag(text: &str) -> (Etag, bool) {
    match Etag::parse(text).filter(|etag| etag.parts <= MAX_PARTS) {
        Some(etag) => (etag, true),
        None => (Etag { digest: Md5::checksum(text.as_bytes()), parts: 1 }, false),
    }
}

pub(crate) struct Digests {
    /// What is yet to come of each part.
    left: VecDeque<u64>,
    of_part: Md5,
    of_parts: Vec<[u8; 16]>,
    hash: Box<blake3::Hasher>,
}

impl Digests {
    pub(crate) fn new(parts: &[u64]) -> Self {
        Self { left: parts.iter().copied().collect(), of_part: Md5::new(), of_parts: Vec::new(), hash: Box::default() }
    }

    pub(crate) async fn with(mut self, piece: Bytes) -> Result<Self> {
        let is_short = piece.len() <= LONGEST_IN_PLACE;
        let add = move || {
            self.add(&piece);
            self
        };
        if is_short {
            Ok(add())
        } else {
            tokio::task::spawn_blocking(add).await.map_err(|it| Fault::Unreachable(it.to_string()))
        }
    }

    fn add(&mut self, mut bytes: &[u8]) {
        self.hash.update(bytes);
        while let Some(left) = self.left.pop_front_if(|left| *left <= bytes.len() as u64) {
            let end;
            (end, bytes) = bytes.split_at(left as usize);
            self.of_part.update(end);
            self.of_parts.push(replace(&mut self.of_part, Md5::new()).finalize());
        }
        self.of_part.update(bytes);
        self.left.front_mut().into_iter().for_each(|left| *left -= bytes.len() as u64);
    }

    pub(crate) fn finish(self) -> (Etag, blake3::Hash) {
        let parts = self.of_parts.len() as u16;
        let digest = if parts == 0 { self.of_part.finalize() } else { Md5::checksum(self.of_parts.as_flattened()) };
        (Etag { digest, parts }, self.hash.finalize())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_etag_of_parts_does_not_depend_on_where_the_pieces_end() {
        let body = b"abcdefghij";
        let of_parts = [&body[..4], &body[4..8], &body[8..], b""].map(Md5::checksum);
        for length in 1..=body.len() {
            let mut digests = Digests::new(&[4, 4, 2, 0]);
            body.chunks(length).for_each(|piece| digests.add(piece));
            assert_eq!(digests.finish().0, Etag { digest: Md5::checksum(of_parts.as_flattened()), parts: 4 });
        }
    }

    #[test]
    fn an_etag_is_kept_only_if_it_would_be_shown_as_it_came() {
        let md5 = "49f68a5c8493ec2c0bf489821c21fc3b";
        let is_kept = |suffix| parse_etag(&format!("{md5}{suffix}")).1;
        assert_eq!(["", "-7", "-0", "-07", "-99999", "0"].map(is_kept), [true, true, false, false, false, false]);
    }
}
