//! A block as it lies on a disk and crosses a link: one byte for its encoding, its owner's salt, then its bytes.
//!
//! The salt travels with the block, so that any node can check it against its hash.

use bytes::Bytes;
use cobble_host::Buffer;
use cobble_model::{BLOCK_SIZE, BlockHash, Salt, mutation};
use zstd::bulk::Compressor;

use crate::Blocks;

/// The values are part of the disk and wire formats.
const PLAIN: u8 = 0;
const ZSTD: u8 = 1;

/// Links are the scarce thing, and this level still runs faster than any of them.
const ZSTD_LEVEL: i32 = 3;
/// Most bytes are photos and encrypted backups. A few samples say so at a fortieth of the cost of trying it all.
const SAMPLES: usize = 3;
const SAMPLE_SIZE: usize = 8 << 10;
/// Hashing this much takes about as long as handing the work to another thread.
const INLINE_WORK: usize = 32 << 10;

/// A block that is known to match its hash.
#[derive(Clone)]
pub struct Verified {
    pub hash: BlockHash,
    pub stored: Bytes,
    pub plain: Bytes,
}

impl Verified {
    pub(super) fn salt(&self) -> Option<&Salt> {
        self.stored.get(1..)?.first_chunk()
    }

    /// Unless the block is compressed, its plain bytes lie within the stored ones.
    pub(crate) fn memory(&self) -> usize {
        self.stored.len() + if self.stored.first() == Some(&PLAIN) { 0 } else { self.plain.len() }
    }
}

pub fn encode(salt: &Salt, plain: Bytes) -> Verified {
    // Making a compressor takes longer than a sample does.
    let mut compressor = Compressor::new(ZSTD_LEVEL).ok();
    let mut compress = |plain: &[u8]| compressor.as_mut()?.compress(plain).ok().filter(|it| is_worth_it(it, plain));
    let mut samples = plain.chunks(plain.len().div_ceil(SAMPLES).max(SAMPLE_SIZE));
    let promising = samples.any(|piece| compress(&piece[..piece.len().min(SAMPLE_SIZE)]).is_some());
    let hash = BlockHash::of(salt, &plain);
    if let Some(compressed) = promising.then(|| compress(&plain)).flatten() {
        return Verified { hash, stored: Buffer::concat(&[&[ZSTD], salt, &compressed]).into(), plain };
    }
    let stored = Bytes::from(Buffer::concat(&[&[PLAIN], salt, &plain]));
    Verified { hash, plain: stored.slice(stored.len() - plain.len()..), stored }
}

cobble_model::fixture!("block", bytes encode(&[1; 32], "plain".into()).stored);

fn is_worth_it(compressed: &[u8], plain: &[u8]) -> bool {
    compressed.len() < plain.len() - plain.len() / 16
}

pub fn decode(hash: BlockHash, stored: Bytes) -> Option<Verified> {
    let (&encoding, rest) = stored.split_first()?;
    let (salt, payload) = rest.split_first_chunk()?;
    let plain = match encoding {
        PLAIN if payload.len() <= BLOCK_SIZE => stored.slice_ref(payload),
        ZSTD => {
            let size = zstd::zstd_safe::get_frame_content_size(payload).ok()??.min(BLOCK_SIZE as u64);
            let mut plain = Buffer::zeroed(size as usize);
            let len = zstd::bulk::decompress_to_buffer(payload, &mut plain).ok()?;
            Bytes::from(plain).slice(..len)
        }
        _ => return None,
    };
    let matches = BlockHash::of(salt, &plain) == hash || !mutation::rule("verify_blocks");
    matches.then_some(Verified { hash, stored, plain })
}

impl Blocks {
    /// `None` only if the node is stopping.
    pub(crate) async fn encode_block(&self, salt: Salt, plain: Bytes) -> Option<Verified> {
        self.work_on_block(plain.len(), move || Some(encode(&salt, plain))).await
    }

    /// `None` if the bytes are not the block with this hash.
    pub(crate) async fn verify_block(&self, hash: BlockHash, stored: Bytes) -> Option<Verified> {
        let size = if stored.first() == Some(&PLAIN) { stored.len() } else { BLOCK_SIZE };
        self.work_on_block(size, move || decode(hash, stored)).await
    }

    async fn work_on_block(
        &self,
        size: usize,
        work: impl FnOnce() -> Option<Verified> + Send + 'static,
    ) -> Option<Verified> {
        if size <= INLINE_WORK { work() } else { self.peers.compute(work).await? }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(len: usize) -> Bytes {
        let mut bytes = vec![0; len];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes.into()
    }

    #[test]
    fn text_is_compressed_and_noise_is_not_and_both_come_back() {
        let text = Bytes::from(b"a line of a log\n".repeat(BLOCK_SIZE / 16));
        for (plain, encoding) in [(text, ZSTD), (noise(BLOCK_SIZE), PLAIN), (Bytes::new(), PLAIN)] {
            let block = encode(&[7; 32], plain.clone());
            assert_eq!(block.stored[0], encoding);
            assert_eq!(decode(block.hash, block.stored).unwrap().plain, plain);
        }
    }

    #[test]
    fn no_changed_or_shortened_block_yields_other_bytes() {
        for plain in [Bytes::from(vec![b'x'; 300]), noise(300)] {
            let block = encode(&[7; 32], plain.clone());
            for at in 0..block.stored.len() {
                let mut changed = block.stored.to_vec();
                changed[at] ^= 1;
                assert!(decode(block.hash, changed.into()).is_none_or(|decoded| decoded.plain == plain));
                assert!(decode(block.hash, block.stored.slice(..at)).is_none());
            }
        }
    }

    #[test]
    fn a_block_cannot_expand_past_the_block_size() {
        let bomb = encode(&[7; 32], vec![0; 2 * BLOCK_SIZE].into());
        assert!(decode(bomb.hash, bomb.stored).is_none());
    }
}
