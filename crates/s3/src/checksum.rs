//! S3's checksums: their names, computing them, and making one for a whole object from those of its parts.

use cobble_objects::{Algorithm, Checksum, ChecksumPlan};
use crc_fast::CrcAlgorithm;
use data_encoding::BASE64;
use hyper::{HeaderMap, header::HeaderValue};
use s3s::{crypto, dto, header::X_AMZ_CHECKSUM_TYPE};

use crate::{
    error::Result,
    headers::{header_value, text},
};

const HEADER_PREFIX: &str = "x-amz-checksum-";

/// Each algorithm and its header. The header's last word is its name.
const HEADERS: [(Algorithm, &str); 10] = [
    (Algorithm::Crc32, "x-amz-checksum-crc32"),
    (Algorithm::Crc32c, "x-amz-checksum-crc32c"),
    (Algorithm::Crc64Nvme, "x-amz-checksum-crc64nvme"),
    (Algorithm::Sha1, "x-amz-checksum-sha1"),
    (Algorithm::Sha256, "x-amz-checksum-sha256"),
    (Algorithm::Sha512, "x-amz-checksum-sha512"),
    (Algorithm::Md5, "x-amz-checksum-md5"),
    (Algorithm::XxHash64, "x-amz-checksum-xxhash64"),
    (Algorithm::XxHash3, "x-amz-checksum-xxhash3"),
    (Algorithm::XxHash128, "x-amz-checksum-xxhash128"),
];

/// The field for an algorithm in any of the `s3s` types that have one for each.
macro_rules! checksum_field {
    ($holder:expr, $algorithm:expr) => {{
        use cobble_objects::Algorithm::*;
        match $algorithm {
            Crc32 => &mut $holder.checksum_crc32,
            Crc32c => &mut $holder.checksum_crc32c,
            Crc64Nvme => &mut $holder.checksum_crc64nvme,
            Sha1 => &mut $holder.checksum_sha1,
            Sha256 => &mut $holder.checksum_sha256,
            Sha512 => &mut $holder.checksum_sha512,
            Md5 => &mut $holder.checksum_md5,
            XxHash64 => &mut $holder.checksum_xxhash64,
            XxHash3 => &mut $holder.checksum_xxhash3,
            XxHash128 => &mut $holder.checksum_xxhash128,
        }
    }};
}

/// `holder` with an optional checksum filled in. `parts` is the count that a composite one ends in.
macro_rules! with_checksum {
    ($holder:expr, $checksum:expr, $parts:expr) => {{
        let mut holder = $holder;
        if let Some(checksum) = $checksum {
            *checksum_field!(holder, checksum.algorithm) = Some($crate::checksum::render(checksum, $parts));
        }
        holder
    }};
}

pub(crate) fn algorithms() -> impl Iterator<Item = Algorithm> {
    HEADERS.into_iter().map(|(algorithm, _)| algorithm)
}

pub(crate) fn header(algorithm: Algorithm) -> &'static str {
    HEADERS.iter().find(|(other, _)| *other == algorithm).map_or(HEADER_PREFIX, |(_, header)| header)
}

pub(crate) fn name(algorithm: Algorithm) -> dto::ChecksumAlgorithm {
    header(algorithm)[HEADER_PREFIX.len()..].to_ascii_uppercase().into()
}

/// From a name such as `CRC32`, or from the name of its header.
pub(crate) fn parse(name: &str) -> Result<Algorithm> {
    let name = name.trim().to_ascii_lowercase();
    let found = HEADERS.iter().find(|(_, header)| **header == name || header[HEADER_PREFIX.len()..] == name);
    found
        .map(|(algorithm, _)| *algorithm)
        .ok_or_else(|| refusal!(InvalidRequest, "There is no checksum called {name}."))
}

pub(crate) fn kind(composite: bool) -> &'static str {
    if composite { dto::ChecksumType::COMPOSITE } else { dto::ChecksumType::FULL_OBJECT }
}

pub(crate) fn render(checksum: &Checksum, parts: u16) -> String {
    let digest = BASE64.encode(&checksum.digest);
    if checksum.composite { format!("{digest}-{parts}") } else { digest }
}

pub(crate) fn add_to_headers(checksum: &Checksum, parts: u16, headers: &mut HeaderMap) -> Result<()> {
    headers.insert(header(checksum.algorithm), header_value(render(checksum, parts))?);
    headers.insert(X_AMZ_CHECKSUM_TYPE, HeaderValue::from_static(kind(checksum.composite)));
    Ok(())
}

/// The checksum that these headers or trailers claim, if any.
pub(crate) fn claimed(headers: &HeaderMap) -> Result<Option<(Algorithm, String)>> {
    let named = headers.keys().filter(|name| name.as_str().starts_with(HEADER_PREFIX));
    let mut claims = named.filter_map(|name| {
        let (algorithm, _) = HEADERS.iter().find(|(_, header)| name == header)?;
        Some((*algorithm, text(headers, name)?.to_owned()))
    });
    let claim = claims.next();
    require!(claims.next().is_none(), InvalidRequest, "A request may carry only one checksum.");
    Ok(claim)
}

pub(crate) trait Hasher: Send {
    fn update(&mut self, bytes: &[u8]);
    fn finish(self: Box<Self>) -> Vec<u8>;
}

impl<T: crypto::Checksum + Send> Hasher for T {
    fn update(&mut self, bytes: &[u8]) {
        crypto::Checksum::update(self, bytes);
    }

    fn finish(self: Box<Self>) -> Vec<u8> {
        self.finalize().as_ref().to_vec()
    }
}

pub(crate) fn hasher(algorithm: Algorithm) -> Box<dyn Hasher> {
    fn new<T: crypto::Checksum + Send + 'static>() -> Box<dyn Hasher> {
        Box::new(T::new())
    }
    match algorithm {
        Algorithm::Crc32 => new::<crypto::Crc32>(),
        Algorithm::Crc32c => new::<crypto::Crc32c>(),
        Algorithm::Crc64Nvme => new::<crypto::Crc64Nvme>(),
        Algorithm::Sha1 => new::<crypto::Sha1>(),
        Algorithm::Sha256 => new::<crypto::Sha256>(),
        Algorithm::Sha512 => new::<crypto::Sha512>(),
        Algorithm::Md5 => new::<crypto::Md5>(),
        Algorithm::XxHash64 => new::<crypto::XxHash64>(),
        Algorithm::XxHash3 => new::<crypto::XxHash3>(),
        Algorithm::XxHash128 => new::<crypto::XxHash128>(),
    }
}

/// Only for a CRC does the checksum of a whole follow from those of its parts.
fn crc(algorithm: Algorithm) -> Option<CrcAlgorithm> {
    match algorithm {
        Algorithm::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
        Algorithm::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
        Algorithm::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
        _ => None,
    }
}

/// The checksum that a new multipart upload asks for.
pub(crate) fn plan(algorithm: Option<&str>, kind: Option<&str>) -> Result<Option<ChecksumPlan>> {
    let Some(algorithm) = algorithm.map(parse).transpose()? else {
        require!(kind.is_none(), InvalidRequest, "A checksum type needs a checksum algorithm.");
        return Ok(None);
    };
    let composite = match kind {
        None => algorithm != Algorithm::Crc64Nvme,
        Some(dto::ChecksumType::COMPOSITE) if algorithm != Algorithm::Crc64Nvme => true,
        Some(dto::ChecksumType::FULL_OBJECT) if crc(algorithm).is_some() => false,
        Some(kind) => return Err(refusal!(InvalidRequest, "This algorithm has no checksum of type {kind}.")),
    };
    Ok(Some(ChecksumPlan { algorithm, composite }))
}

/// The checksum of an object, from the digest and the size of each part.
pub(crate) fn combine(ChecksumPlan { algorithm, composite }: ChecksumPlan, parts: &[(&[u8], u64)]) -> Checksum {
    let digest = match crc(algorithm).filter(|_| !composite) {
        Some(crc) => {
            let number = |digest: &[u8]| digest.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
            let whole = parts
                .iter()
                .fold(0, |whole, (digest, size)| crc_fast::checksum_combine(crc, whole, number(digest), *size));
            whole.to_be_bytes()[if algorithm == Algorithm::Crc64Nvme { 0 } else { 4 }..].to_vec()
        }
        None => {
            let mut hasher = hasher(algorithm);
            parts.iter().for_each(|(digest, _)| hasher.update(digest));
            hasher.finish()
        }
    };
    Checksum { algorithm, digest, composite }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn digest(algorithm: Algorithm, bytes: &[u8]) -> Vec<u8> {
        let mut hasher = hasher(algorithm);
        hasher.update(bytes);
        hasher.finish()
    }

    proptest! {
        #[test]
        fn combined_crcs_are_the_crc_of_the_whole(parts in prop::collection::vec(any::<Vec<u8>>(), 1..5)) {
            for algorithm in algorithms().filter(|&algorithm| crc(algorithm).is_some()) {
                let digests: Vec<_> = parts.iter().map(|part| digest(algorithm, part)).collect();
                let sized: Vec<_> =
                    digests.iter().zip(&parts).map(|(digest, part)| (&digest[..], part.len() as u64)).collect();
                let combined = combine(ChecksumPlan { algorithm, composite: false }, &sized);
                prop_assert_eq!(combined.digest, digest(algorithm, &parts.concat()));
            }
        }
    }

    #[test]
    fn every_algorithm_is_found_by_its_name_and_by_its_header() {
        for algorithm in algorithms() {
            assert_eq!(parse(name(algorithm).as_str()).unwrap(), algorithm);
            assert_eq!(parse(header(algorithm)).unwrap(), algorithm);
        }
    }
}
