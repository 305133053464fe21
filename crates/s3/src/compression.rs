//! Compressing a website's text, as a visitor's `Accept-Encoding` asks. A node compresses each file once, and keeps the
//! result while it has room.
//!
//! Invariant: a result is found only by the very write that it was made from, which the visitor has just been allowed
//! to read. So keeping it makes no answer stale.

use std::io::{self, Write};

use bytes::Bytes;
use cobble_objects::{Bucket, Field, Object};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};

/// A shorter file fits into one packet as it is. A longer one would wait too long for its first byte.
const SHORTEST: u64 = 1000;
const LONGEST: u64 = 4 << 20;

/// The results may take this fraction of the node's memory.
const SHARE_OF_MEMORY: u64 = 128;
const TYPICAL_RESULT: u64 = 16 << 10;
const BYTES_PER_ENTRY: u64 = 128;

/// Its window is 2 MiB, and browsers take up to 8.
const ZSTD_LEVEL: i32 = 6;

/// Besides `text/*`, and whatever ends in `+json` or `+xml`.
const TYPES: [&str; 9] = [
    "application/javascript",
    "application/json",
    "application/wasm",
    "application/x-javascript",
    "application/xml",
    "font/otf",
    "font/ttf",
    "image/vnd.microsoft.icon",
    "image/x-icon",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Coding {
    Gzip,
    Zstd,
}

impl Coding {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Gzip => "gzip",
            Self::Zstd => "zstd",
        }
    }

    /// The one that an `Accept-Encoding` weighs most, and of equals zstd. A weight that cannot be read counts as zero.
    pub(crate) fn preferred(accepted: &str) -> Option<Self> {
        let listed = |wanted: &str| {
            let mut items = accepted.split(',').map(|item| item.split_once(';').unwrap_or((item, "q=1")));
            let (_, weight) = items.find(|(name, _)| name.trim().eq_ignore_ascii_case(wanted))?;
            let number = weight.trim().strip_prefix(['q', 'Q']).and_then(|rest| rest.strip_prefix('=')?.parse().ok());
            Some(number.map_or(0, |number: f32| (number * 1000.0) as u16))
        };
        let weight = |name| listed(name).or_else(|| listed("*")).unwrap_or(0);
        let best = [Self::Gzip, Self::Zstd].into_iter().max_by_key(|coding| weight(coding.name()));
        best.filter(|coding| weight(coding.name()) >= weight("identity").max(1))
    }

    /// It takes up to some tenths of a second.
    pub(crate) fn apply(self, plain: &[u8]) -> io::Result<Bytes> {
        let packed = match self {
            Self::Zstd => zstd::bulk::compress(plain, ZSTD_LEVEL)?,
            Self::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
                encoder.write_all(plain)?;
                encoder.finish()?
            }
        };
        // The buffer may be as long as the plain text.
        Ok(Bytes::copy_from_slice(&packed))
    }
}

/// Whether it is worth compressing, and its owner has neither done nor forbidden that.
pub(crate) fn suits(object: &Object) -> bool {
    let values = |wanted: Field| {
        let found = object.attributes.fields.iter().filter(move |(field, _)| *field == wanted);
        found.map(|(_, value)| String::from_utf8_lossy(value).to_ascii_lowercase())
    };
    (SHORTEST..=LONGEST).contains(&object.summary.size)
        && object.attributes.encryption.is_none()
        && values(Field::ContentType).any(|kind| is_text(&kind))
        && values(Field::ContentEncoding).next().is_none()
        && !values(Field::CacheControl).any(|rules| rules.contains("no-transform"))
}

fn is_text(content_type: &str) -> bool {
    let kind = content_type.split(';').next().unwrap_or_default().trim();
    kind.starts_with("text/") || kind.ends_with("+json") || kind.ends_with("+xml") || TYPES.contains(&kind)
}

/// Names one write of one key, in one coding. The ETag would not do, since two files can have the same MD5.
pub(crate) fn name_of_result(bucket: &Bucket, key: &str, object: &Object, coding: Coding) -> blake3::Hash {
    blake3::hash(format!("{:?}", (bucket.id, key, <[u8; 16]>::from(object.stamp), object.summary, coding)).as_bytes())
}

#[derive(Clone)]
pub(crate) struct ByLength;

impl Weighter<blake3::Hash, Bytes> for ByLength {
    fn weight(&self, _: &blake3::Hash, packed: &Bytes) -> u64 {
        BYTES_PER_ENTRY + packed.len() as u64
    }
}

pub(crate) type Results = Cache<blake3::Hash, Bytes, ByLength>;

/// `memory` is all that the node may use.
pub(crate) fn results(memory: u64) -> Results {
    let bytes = memory / SHARE_OF_MEMORY;
    // An entry must fit into one shard.
    let mut options = OptionsBuilder::new();
    options.shards(1).estimated_items_capacity((bytes / TYPICAL_RESULT) as usize).weight_capacity(bytes);
    let options = options.build().expect("both capacities are set");
    Cache::with_options(options, ByLength, Default::default(), Default::default())
}

#[cfg(test)]
mod tests {
    use super::{Coding::*, *};

    #[test]
    fn the_visitors_weights_choose_the_coding() {
        for (accepted, chosen) in [
            ("gzip, deflate, br, zstd", Some(Zstd)),
            ("deflate,GZIP", Some(Gzip)),
            ("zstd;q=0.5, gzip ; Q=0.8", Some(Gzip)),
            ("*, zstd;q=0", Some(Gzip)),
            ("gzip;q=0.5, identity", None),
            ("gzip;q=0.000", None),
            ("gzip;q=NaN, zstd;q=-1", None),
            ("gzip;", None),
            ("br", None),
            ("", None),
        ] {
            assert_eq!(Coding::preferred(accepted), chosen, "{accepted}");
        }
    }

    #[test]
    fn a_small_node_keeps_the_result_of_a_long_file() {
        let (results, name) = (results(512 << 20), blake3::hash(b"app.js"));
        results.insert(name, vec![0; LONGEST as usize / 2].into());
        assert!(results.get(&name).is_some());
    }
}
