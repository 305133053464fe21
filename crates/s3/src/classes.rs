//! Storage classes, by S3's names. Only those are taken whose objects can be read at once, since a tool that is told any
//! other waits for a restore.

use cobble_objects::StorageClass::{self, *};
use hyper::HeaderMap;
use s3s::header::X_AMZ_STORAGE_CLASS;

use crate::{error::Result, headers::text};

const ALL: [StorageClass; 6] =
    [Standard, ReducedRedundancy, StandardInfrequent, OneZoneInfrequent, IntelligentTiering, GlacierInstant];

pub(crate) fn name(class: StorageClass) -> &'static str {
    match class {
        Standard => "STANDARD",
        ReducedRedundancy => "REDUCED_REDUNDANCY",
        StandardInfrequent => "STANDARD_IA",
        OneZoneInfrequent => "ONEZONE_IA",
        IntelligentTiering => "INTELLIGENT_TIERING",
        GlacierInstant => "GLACIER_IR",
    }
}

/// The class that a request asks for, unless that is the standard one.
pub(crate) fn asked(headers: &HeaderMap) -> Result<Option<StorageClass>> {
    let Some(asked) = text(headers, X_AMZ_STORAGE_CLASS).filter(|asked| !asked.is_empty()) else { return Ok(None) };
    let class = ALL.into_iter().find(|&class| name(class) == asked);
    let class = class.ok_or_else(|| refusal!(InvalidStorageClass, "The classes are {}.", ALL.map(name).join(", ")))?;
    Ok(Some(class).filter(|&class| class != Standard))
}
