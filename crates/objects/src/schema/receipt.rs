//! The answer to an upload's completion, as it is stored.

use cobble_model::{Date, versions::Number};
use serde::{Deserialize, Serialize};

use crate::{Checksum, Etag, Summary, VersionId};

/// The answer to an upload's completion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    size: u64,
    pub(crate) etag: Etag,
    modified: Date,
    /// `None` is the null version.
    version: Option<Number>,
    pub checksum: Option<Checksum>,
}

impl Receipt {
    pub fn new(Summary { size, etag, modified, version, .. }: Summary, checksum: Option<Checksum>) -> Self {
        let version = if let VersionId::Numbered(number) = version { Some(number) } else { None };
        Self { size, etag, modified, version, checksum }
    }

    pub fn summary(&self) -> Summary {
        let version = self.version.map_or(VersionId::Null, VersionId::Numbered);
        Summary {
            size: self.size,
            etag: self.etag,
            modified: self.modified,
            began: None,
            version,
            is_marker: false,
            class: Default::default(),
            origin: None,
        }
    }
}

cobble_model::record!(pub(crate) const RECEIPT: Receipt = "receipt of a multipart upload");
