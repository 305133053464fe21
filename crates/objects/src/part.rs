//! A part of a [multipart upload](crate::multipart) as an entry, and the id that ties it to its upload.

use std::{fmt, str::FromStr, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{BlockRef, Date, Key, Stamp};
use data_encoding::HEXLOWER;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::timeout};

use crate::{Bucket, Error, Etag, Objects, Result, Segment, names::PART, table::Table};

/// An upload of up to this many parts is read, and later removed, in one round of trips.
pub(crate) const PARTS_AT_ONCE: usize = 128;

/// How long an answer waits for its upload's parts to go: a listing and two rounds of removals over the longest links.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(2);

/// The time at which the upload began, then 64 random bits. So a key's uploads list in order of age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
cobble_model::record!(const PART_HEAD: Counted<(Segment, Etag, Option<Date>)> = "head of a part");

#[derive(Clone, Debug)]
pub struct Part {
    pub segment: Segment,
    pub etag: Etag,
    pub modified: Date,
    /// Absent from a listing.
    pub(crate) blocks: Option<Table<BlockRef>>,
}

impl Part {
    pub(crate) fn decode_head(head: &[u8], stamp: Stamp) -> Result<Self> {
        let (segment, etag, modified) = PART_HEAD.decode(head)?.head;
        Ok(Self { segment, etag, modified: modified.unwrap_or(stamp.date()), blocks: None })
    }
}

/// Without a time of its own, the part was modified at that of the entry's stamp.
pub(crate) fn head_of_part(segment: &Segment, etag: Etag, modified: Option<Date>) -> Bytes {
    PART_HEAD.encode(&Counted { size: segment.size, metadata: 0, head: (segment.clone(), etag, modified) })
}

/// The head for a copy of a part's entry under another stamp.
pub(crate) fn dated_head(head: &[u8], stamp: Stamp) -> Result<Bytes> {
    let Part { segment, etag, modified, .. } = Part::decode_head(head, stamp)?;
    Ok(head_of_part(&segment, etag, Some(modified)))
}

impl Objects {
    /// All the blocks that the body of a part's entry needs.
    pub(crate) async fn blocks_of_part(&self, body: &[u8]) -> Result<Vec<BlockRef>> {
        self.blocks_of(&BLOCKS.decode(body)?).await
    }

    /// For an upload that has ended. Its parts count toward the quota until they are gone, so the answer waits for that
    /// if it is quick. What this node fails to remove is left to housekeeping.
    pub(crate) async fn clear_parts(self: &Arc<Self>, bucket: &Arc<Bucket>, id: MultipartId) {
        let (objects, bucket, (ends, ended)) = (self.clone(), bucket.clone(), oneshot::channel::<()>());
        self.cluster.spawn(async move {
            if let Err(error) = objects.remove_parts(&bucket, id).await {
                tracing::debug!(bucket = bucket.name, %error, "left an upload's parts to housekeeping");
            }
            drop(ends);
        });
        _ = timeout(REMOVAL_PATIENCE, ended).await;
    }

    pub(crate) async fn remove_parts(&self, bucket: &Bucket, id: MultipartId) -> Result<()> {
        let mut scan = self.scan_bucket(bucket, PART, &id.0);
        while let Some(rows) = scan.page().await? {
            let remove = |key: Key| async move { self.write_entry(bucket, &key, None).await.map(drop) };
            stream::iter(rows).map(|row| Ok(row.key)).try_for_each_concurrent(PARTS_AT_ONCE, remove).await?;
        }
        Ok(())
    }
}
