//! Where a listing of versions goes on within a key.
//!
//! A new null version deletes the old one, and lies where the listing has been. Showing neither would leave the key without
//! one, and showing the new one would break the order. So a marker carries the row of a null version that is still to come.

use std::{fmt, str::FromStr};

use cobble_model::versions::Number;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

use crate::{Date, Error, Etag, StorageClass, Summary, VersionId};

/// The length of a numbered id.
const ID_LENGTH: usize = 32;
/// The year 10000, which no answer can show.
const END_OF_DATES: Date = Date::from_micros(253_402_300_800_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionMarker {
    /// The listing goes on with the versions that are older, even if this one has been deleted.
    pub(super) after: VersionId,
    pub(super) owed: Option<OwedNull>,
}

/// What a listing shows of a null version. A client that forges it deceives only itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OwedNull {
    pub number: Number,
    size: u64,
    etag: Etag,
    modified: Date,
    is_marker: bool,
    class: StorageClass,
}

cobble_model::record!(const OWED_NULL: OwedNull = "null version in a listing's marker");

impl OwedNull {
    pub(super) fn new(number: Number, summary @ Summary { size, etag, is_marker, class, .. }: Summary) -> Self {
        Self { number, size, etag, modified: summary.last_modified(), is_marker, class }
    }

    pub(super) fn summary(self) -> Summary {
        let Self { size, etag, modified, is_marker, class, .. } = self;
        Summary { size, etag, modified, began: None, version: VersionId::Null, is_marker, class }
    }
}

impl VersionMarker {
    pub(super) fn after(last: Number) -> Self {
        Self { after: VersionId::Numbered(last), owed: None }
    }
}

impl fmt::Display for VersionMarker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let owed = self.owed.map(|owed| HEXLOWER.encode(&OWED_NULL.encode(&owed)));
        write!(f, "{}{}", self.after, owed.unwrap_or_default())
    }
}

impl FromStr for VersionMarker {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let Some((id, rest)) = text.split_at_checked(ID_LENGTH).filter(|(_, rest)| !rest.is_empty()) else {
            return Ok(Self { after: text.parse()?, owed: None });
        };
        let owed = HEXLOWER.decode(rest.as_bytes()).ok().and_then(|bytes| OWED_NULL.decode(&bytes).ok());
        let owed = owed.filter(|it| it.modified < END_OF_DATES && i64::try_from(it.size).is_ok());
        Ok(Self { after: id.parse()?, owed: Some(owed.ok_or(Error::NotAVersionId)?) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marker_is_read_back_and_a_spoilt_one_is_refused() {
        let (number, etag, class) = Default::default();
        let owed = OwedNull { number, size: 7, etag, modified: Date::from_micros(9), is_marker: false, class };
        let marker = VersionMarker { owed: Some(owed), ..VersionMarker::after(Number { time: 5, random: 6 }) };
        let text = marker.to_string();
        assert_eq!(text.parse().ok(), Some(marker));

        let too_late = VersionMarker { owed: Some(OwedNull { modified: Date::MAX, ..owed }), ..marker };
        for spoilt in [&text[..text.len() - 2], &too_late.to_string(), &"€".repeat(20)] {
            assert!(spoilt.parse::<VersionMarker>().is_err(), "{spoilt}");
        }
    }
}
