//! A body that lives in its entry is compressed once, by its gateway, and stays so on every line and disk.
//!
//! No flag marks it: the entry's head has the body's size, and only a compressed body is shorter than that.

use std::{borrow::Cow, cell::RefCell};

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

use crate::{Error, INLINE_LIMIT, Result};

/// The fastest level that still codes literals, which is most of the gain on short text.
const LEVEL: i32 = 1;
/// A shorter body saves less than its packet's headers.
const SHORTEST: usize = 256;

thread_local! {
    /// Making a context costs more than using it on a few kilobytes.
    static COMPRESSOR: RefCell<Option<Compressor<'static>>> = RefCell::new(Compressor::new(LEVEL).ok());
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The body as it is, unless compression saves a sixteenth.
pub(crate) fn compress(body: &[u8]) -> Cow<'_, [u8]> {
    if body.len() < SHORTEST || looks_like_noise(body) {
        return body.into();
    }
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.as_mut()?.compress(body).ok());
    compressed.filter(|compressed| compressed.len() < body.len() - body.len() / 16).map_or(body.into(), Cow::Owned)
}

/// Whether samples from its start to its end all have as many different bytes as encrypted data does. Of 64, that has
/// about 57, base64 has 41, and text has 25. To look costs a tenth of what a vain attempt does.
fn looks_like_noise(body: &[u8]) -> bool {
    const SAMPLES: usize = 4;
    const SAMPLE_SIZE: usize = SHORTEST / SAMPLES;
    const VARIETY: u32 = 48;
    (0..SAMPLES).all(|number| {
        let mut seen = [0_u64; 4];
        let sample = &body[(body.len() - SAMPLE_SIZE) * number / (SAMPLES - 1)..][..SAMPLE_SIZE];
        sample.iter().for_each(|byte| seen[usize::from(byte / 64)] |= 1 << (byte % 64));
        seen.into_iter().map(u64::count_ones).sum::<u32>() >= VARIETY
    })
}

pub(crate) fn decompress(stored: Bytes, size: u64) -> Result<Bytes> {
    if stored.len() as u64 == size {
        return Ok(stored);
    }
    let room = size.min(INLINE_LIMIT as u64) as usize;
    let body = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&stored, room));
    body.ok().filter(|body| body.len() as u64 == size).map(Bytes::from).ok_or(Error::Unreadable)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn text_shrinks_and_is_refused_under_any_other_size() {
        let text = include_bytes!("compression.rs");
        let stored = Bytes::copy_from_slice(&compress(text));
        assert!(stored.len() < text.len() / 2);
        assert_eq!(decompress(stored.clone(), text.len() as u64).unwrap(), text[..]);
        for size in [0, text.len() as u64 - 1, text.len() as u64 + 1, u64::MAX] {
            assert!(decompress(stored.clone(), size).is_err());
        }
    }

    #[test]
    fn noise_is_not_tried_unless_a_part_of_the_body_is_something_else() {
        let mut noise = vec![0; 6000];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        assert!(looks_like_noise(&noise) && looks_like_noise(&noise[..SHORTEST]));
        let text = &include_bytes!("compression.rs")[..2000];
        for body in [[text, &noise].concat(), [&noise, text].concat(), data_encoding::BASE64.encode(&noise).into()] {
            assert!(!looks_like_noise(&body));
        }
    }

    proptest! {
        #[test]
        fn any_body_comes_back_and_none_grows(noise: Vec<u8>, times in 1..160_usize) {
            let once = noise.repeat(times);
            // A member may upload what is itself compressed.
            for body in [compress(&once).into_owned(), once] {
                let stored = Bytes::copy_from_slice(&compress(&body));
                prop_assert!(stored.len() <= body.len());
                prop_assert_eq!(decompress(stored, body.len() as u64).unwrap(), body);
            }
        }
    }
}
