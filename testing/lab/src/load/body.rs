//! Bodies that say which write they belong to, so that any reader can check every byte with no other knowledge.
//!
//! A body is a run of 64-bit words: its version, its size, then noise that follows from the version and the position.
//! No two writes share a block, and nothing compresses.

use bytes::Bytes;
use md5::{Digest, Md5};

pub const HEADER: usize = 16;

/// The SplitMix64 finaliser: a bijection that looks random.
pub fn scramble(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

#[derive(Clone, Copy, Debug)]
pub struct Body {
    pub version: u64,
    /// At least [`HEADER`].
    pub size: u64,
}

impl Body {
    pub fn slice(self, offset: u64, length: usize) -> Bytes {
        let skipped = (offset % 8) as usize;
        let mut bytes = vec![0; (skipped + length).next_multiple_of(8)];
        for (word, index) in bytes.chunks_exact_mut(8).zip(offset / 8..) {
            let value = match index {
                0 => self.version,
                1 => self.size,
                _ => scramble(self.version.wrapping_add(index)),
            };
            word.copy_from_slice(&value.to_le_bytes());
        }
        Bytes::from(bytes).slice(skipped..skipped + length)
    }

    pub fn whole(self) -> Bytes {
        self.slice(0, self.size as usize)
    }
}

/// The first 8 bytes of a body's MD5, by which listings name it.
pub fn etag(bytes: &[u8]) -> u64 {
    (u128::from_be_bytes(Md5::digest(bytes).into()) >> 64) as u64
}

/// As a condition names it.
pub fn whole_etag(bytes: &[u8]) -> String {
    format!("\"{:032x}\"", u128::from_be_bytes(Md5::digest(bytes).into()))
}

/// Checks a body as it arrives.
#[derive(Default)]
pub struct Checker {
    header: [u8; HEADER],
    pub received: u64,
    differs: bool,
}

impl Checker {
    fn claimed(&self) -> Body {
        let header = u128::from_le_bytes(self.header);
        Body { version: header as u64, size: (header >> 64) as u64 }
    }

    pub fn take(&mut self, bytes: &[u8]) {
        let header = self.header.get_mut(self.received as usize..).unwrap_or_default();
        let (of_header, rest) = bytes.split_at(header.len().min(bytes.len()));
        header[..of_header.len()].copy_from_slice(of_header);
        self.differs |= self.claimed().slice(self.received + of_header.len() as u64, rest.len()) != rest;
        self.received += bytes.len() as u64;
    }

    /// The version, if what arrived was wholly one write's.
    pub fn finish(&self) -> Option<u64> {
        let Body { version, size } = self.claimed();
        (!self.differs && self.received >= HEADER as u64 && self.received == size).then_some(version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(bytes: &[u8], chunk: usize) -> Option<u64> {
        let mut checker = Checker::default();
        bytes.chunks(chunk).for_each(|chunk| checker.take(chunk));
        checker.finish()
    }

    #[test]
    fn only_the_whole_body_of_one_write_passes() {
        let [ours, other] = [7, 8].map(|version| Body { version, size: 1001 }.whole());
        for chunk in [1, 5, 16, 333, 2000] {
            assert_eq!(check(&ours, chunk), Some(7));
            assert_eq!(check(&ours[..1000], chunk), None, "cut short");
            assert_eq!(check(&[&ours[..], &[0]].concat(), chunk), None, "too long");
            assert_eq!(check(&[&ours[..500], &other[500..]].concat(), chunk), None, "two writes");
            assert_eq!(check(&[&ours[..16], &ours[24..32], &ours[16..24], &ours[32..]].concat(), chunk), None);
        }
        assert_eq!(check(&[], 1), None);
    }
}
