//! Encryption with a key that the member sends with each request, and that is never stored (SSE-C).
//!
//! The gateway encrypts with AES-256 in counter mode, under a key derived from the member's and a random nonce. So
//! sizes stay the same, any range can be decrypted alone, and no other node sees plain bytes. Each part of a multipart
//! object has its own nonce. Damage is caught by the hashes that name blocks, as for any object.

use std::collections::VecDeque;

use aes::{
    Aes256,
    cipher::{KeyIvInit, StreamCipher, StreamCipherSeek},
};
use cobble_objects::{Encryption, Nonce};
use data_encoding::BASE64;
use hyper::{HeaderMap, header::HeaderValue};
use s3s::crypto::{Checksum, Md5};
use subtle::ConstantTimeEq;

use crate::{
    error::Result,
    headers::{header_value, text},
};

/// The names of the three headers: algorithm, key, and the key's MD5.
pub(crate) struct KeyHeaders([&'static str; 3]);

pub(crate) const OF_OBJECT: KeyHeaders = KeyHeaders([
    "x-amz-server-side-encryption-customer-algorithm",
    "x-amz-server-side-encryption-customer-key",
    "x-amz-server-side-encryption-customer-key-md5",
]);

pub(crate) const OF_SOURCE: KeyHeaders = KeyHeaders([
    "x-amz-copy-source-server-side-encryption-customer-algorithm",
    "x-amz-copy-source-server-side-encryption-customer-key",
    "x-amz-copy-source-server-side-encryption-customer-key-md5",
]);

impl KeyHeaders {
    pub(crate) fn read(&self, headers: &HeaderMap) -> Result<Option<CustomerKey>> {
        let (algorithm, key, md5) = match self.0.map(|name| text(headers, name)) {
            [None, None, None] => return Ok(None),
            [Some(algorithm), Some(key), Some(md5)] => (algorithm, key, md5),
            _ => return Err(refusal!(InvalidArgument, "A customer key needs an algorithm, the key and its MD5.")),
        };
        require!(algorithm == "AES256", InvalidEncryptionAlgorithmError, "The algorithm must be AES256.");
        let key = BASE64.decode(key.as_bytes()).ok().and_then(|key| key.try_into().ok()).map(CustomerKey);
        let key = key.ok_or_else(|| refusal!(InvalidArgument, "A customer key is 32 bytes in base64."))?;
        require!(key.md5() == md5, InvalidArgument, "The customer key does not have the MD5 that was sent with it.");
        Ok(Some(key))
    }

    /// The key for something that is stored with `encryption`. There must be one exactly if it is encrypted.
    pub(crate) fn unlock(&self, headers: &HeaderMap, encryption: Option<Encryption>) -> Result<Option<CustomerKey>> {
        match (self.read(headers)?, encryption) {
            (None, None) => Ok(None),
            (Some(key), Some(stored)) if key.seal(stored.nonce).proof.ct_eq(&stored.proof).into() => Ok(Some(key)),
            (Some(_), Some(_)) => Err(refusal!(InvalidArgument, "This is not the key that it was encrypted with.")),
            (None, Some(_)) => Err(refusal!(InvalidRequest, "This is encrypted; send the customer key.")),
            (Some(_), None) => Err(refusal!(InvalidRequest, "This is not encrypted; leave out the customer key.")),
        }
    }
}

#[derive(Clone)]
pub(crate) struct CustomerKey([u8; 32]);

impl CustomerKey {
    fn md5(&self) -> String {
        BASE64.encode(&Md5::checksum(&self.0))
    }

    fn derive<const N: usize>(&self, purpose: u8, input: &[u8; 16]) -> [u8; N] {
        let mut derived = [0; N];
        blake3::Hasher::new_keyed(&self.0).update(&[purpose]).update(input).finalize_xof().fill(&mut derived);
        derived
    }

    /// What is stored in order to recognise this key.
    pub(crate) fn seal(&self, nonce: Nonce) -> Encryption {
        Encryption { nonce, proof: self.derive(b'p', &nonce) }
    }

    /// An ETag that does not give away the MD5 of the plain bytes.
    pub(crate) fn disguise(&self, md5: [u8; 16]) -> [u8; 16] {
        self.derive(b'e', &md5)
    }

    /// The cipher for a body made of `runs`, each a nonce and a length, standing at `offset`.
    pub(crate) fn cipher(&self, runs: impl IntoIterator<Item = (Nonce, u64)>, offset: u64) -> Cipher {
        Cipher { key: self.clone(), runs: runs.into_iter().collect(), offset }
    }

    pub(crate) fn add_to_headers(&self, headers: &mut HeaderMap) -> Result<()> {
        let [algorithm, _, md5] = OF_OBJECT.0;
        headers.insert(algorithm, HeaderValue::from_static("AES256"));
        headers.insert(md5, header_value(self.md5())?);
        Ok(())
    }
}

/// Encrypts or decrypts consecutive pieces of a body; the two are the same.
pub(crate) struct Cipher {
    key: CustomerKey,
    runs: VecDeque<(Nonce, u64)>,
    /// From the start of the first run.
    offset: u64,
}

impl Cipher {
    pub(crate) fn apply(&mut self, mut bytes: &mut [u8]) {
        while let Some(&(nonce, length)) = self.runs.front().filter(|_| !bytes.is_empty()) {
            if self.offset >= length {
                self.offset -= length;
                self.runs.pop_front();
                continue;
            }
            let (within, rest) = bytes.split_at_mut((length - self.offset).min(bytes.len() as u64) as usize);
            let mut stream = ctr::Ctr128BE::<Aes256>::new(&self.key.derive::<32>(b'k', &nonce).into(), &[0; 16].into());
            stream.seek(self.offset);
            stream.apply_keystream(within);
            self.offset += within.len() as u64;
            bytes = rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_range_decrypts_in_any_pieces(
            parts in prop::collection::vec(any::<Vec<u8>>(), 1..5), from: prop::sample::Index, piece in 1..40usize,
        ) {
            let key = CustomerKey([7; 32]);
            let runs: Vec<_> = (0..).zip(&parts).map(|(number, part)| ([number; 16], part.len() as u64)).collect();
            let mut stored = parts.clone();
            for (part, &(nonce, _)) in stored.iter_mut().zip(&runs) {
                key.cipher([(nonce, u64::MAX)], 0).apply(part);
            }
            let (plain, mut stored) = (parts.concat(), stored.concat());
            prop_assert!(plain.len() < 16 || plain != stored);

            let from = from.index(plain.len() + 1);
            let mut cipher = key.cipher(runs, from as u64);
            stored[from..].chunks_mut(piece).for_each(|piece| cipher.apply(piece));
            prop_assert_eq!(&stored[from..], &plain[from..]);
        }
    }
}
