//! A part of a [multipart upload](crate::uploads::multipart) as an entry, and the id that ties it to its upload.

use std::{fmt, str::FromStr};

use bytes::Bytes;
use cobble_model::{BlockRef, Date, Stamp};
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

use crate::{Error, Etag, Objects, Result, Segment, schema::table::Table};

/// The time at which the upload began, then 64 random bits. So a key's uploads list in order of age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MultipartId(pub(crate) [u8; 16]);

impl MultipartId {
    pub fn initiated(self) -> Date {
        Stamp::from(self.0).date()
    }
}

impl fmt::Display for MultipartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&HEXLOWER.encode(&self.0))
    }
}

impl FromStr for MultipartId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = HEXLOWER.decode(text.as_bytes()).map_err(|_| Error::NoSuchUpload)?;
        bytes.try_into().map(Self).map_err(|_| Error::NoSuchUpload)
    }
}

/// The head of an upload or of a part. The first two fields are what the cluster adds up when it tallies heads.
#[derive(Serialize, Deserialize)]
pub(crate) struct Counted<T> {
    pub size: u64,
    pub metadata: u64,
    pub head: T,
}

cobble_model::record!(pub(crate) const BLOCKS: Table<BlockRef> = "body of a part");

type Description = Counted<(Segment, Etag, Option<Date>)>;

#[derive(Serialize, Deserialize)]
enum PartHead {
    V1(Description),
    /// Since [`Format::RELEASE_0_4`](cobble_model::Format::RELEASE_0_4). It repeats the body, so that a completion lists its
    /// parts, and needs neither a call nor a seek for each.
    WithBlocks(Description, Table<BlockRef>),
}

cobble_model::record!(const PART_HEAD: enum PartHead = "head of a part");

#[derive(Clone, Debug)]
pub struct Part {
    pub segment: Segment,
    pub etag: Etag,
    pub modified: Date,
    /// Absent from a listing, if it was stored in format 7.
    pub(crate) blocks: Option<Table<BlockRef>>,
}

impl Part {
    pub(crate) fn decode_head(head: &[u8], stamp: Stamp) -> Result<Self> {
        let ((segment, etag, modified), blocks) = match PART_HEAD.decode(head)? {
            PartHead::V1(counted) => (counted.head, None),
            PartHead::WithBlocks(counted, blocks) => (counted.head, Some(blocks)),
        };
        Ok(Self { segment, etag, modified: modified.unwrap_or(stamp.date()), blocks })
    }
}

/// Without a time of its own, the part was modified at that of the entry's stamp.
pub(crate) fn head_of_part(
    segment: &Segment,
    etag: Etag,
    modified: Option<Date>,
    blocks: Option<Table<BlockRef>>,
) -> Bytes {
    let counted = Counted { size: segment.size, metadata: 0, head: (segment.clone(), etag, modified) };
    PART_HEAD.encode(&match blocks {
        Some(blocks) => PartHead::WithBlocks(counted, blocks),
        None => PartHead::V1(counted),
    })
}

/// The head for a copy of a part's entry under another stamp.
pub(crate) fn dated_head(head: &[u8], stamp: Stamp) -> Result<Bytes> {
    let Part { segment, etag, modified, blocks } = Part::decode_head(head, stamp)?;
    Ok(head_of_part(&segment, etag, Some(modified), blocks))
}

pub(crate) fn table_of_part(body: &[u8]) -> Result<Table<BlockRef>> {
    Ok(BLOCKS.decode(body)?)
}

impl Objects {
    /// All the blocks that the body of a part's entry needs.
    pub(crate) async fn blocks_of_part(&self, body: &[u8], upload: cobble_model::UploadId) -> Result<Vec<BlockRef>> {
        self.blocks_of(&table_of_part(body)?, upload).await
    }
}
