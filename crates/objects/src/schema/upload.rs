//! A [multipart upload](crate::uploads::multipart) as an entry.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{BucketId, Content, Date, Entry, Key, Stamp, UploadId, completion::Permit};
use serde::{Deserialize, Serialize};

use crate::{
    Algorithm, Attributes, Bucket, Etag, Receipt, Result, StorageClass,
    schema::{
        part::{Counted, MultipartId},
        tail::Locks,
    },
};

cobble_model::record!(pub(crate) const ATTRIBUTES: Attributes = "body of a multipart upload");

pub(crate) fn encode_body(attributes: &Attributes) -> Bytes {
    ATTRIBUTES.encode_with_tail(attributes, &Locks { own: attributes.lock, ..Locks::default() }.to_tail())
}

pub(crate) fn decode_body(body: &[u8]) -> Result<Attributes> {
    let (attributes, tail) = ATTRIBUTES.decode_with_tail(body)?;
    Ok(Attributes { lock: Locks::from_tail(tail)?.own, ..attributes })
}

/// The checksum that the finished object is to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumPlan {
    pub algorithm: Algorithm,
    pub composite: bool,
}

/// What a listing shows of an upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadSummary {
    pub id: MultipartId,
    /// The id of the access key that began it, if any did.
    pub initiator: Option<String>,
    pub checksum: Option<ChecksumPlan>,
    #[serde(skip)]
    pub class: StorageClass,
    /// How far the stamp clock was ahead of the date when it began.
    #[serde(skip)]
    pub(crate) lead: Duration,
}

/// An upload that is under way.
#[derive(Clone, Debug)]
pub struct Multipart {
    pub bucket: Arc<Bucket>,
    pub key: String,
    pub summary: UploadSummary,
    /// Those of the finished object.
    pub attributes: Attributes,
    pub(crate) progress: Progress,
    /// Where its entry lies, and that entry's stamp and body.
    pub(crate) place: Key,
    pub(crate) stamp: Stamp,
    pub(crate) body: Bytes,
    /// What it counts toward a quota.
    pub(crate) metadata: u64,
    /// What its key held, if that was read together with it.
    pub(crate) glimpse: Option<Box<(Bucket, Key, Option<Entry>)>>,
    /// The first trip of the next swap, of its key or of its entry.
    pub(crate) promise: Option<cobble_cluster::Promise>,
}

impl Multipart {
    /// The `random` number sets the head apart from any other with this progress.
    pub(crate) fn content_with(&self, progress: Progress, random: u64) -> Content {
        Content { head: encode_head(self.summary.clone(), self.metadata, progress, random), body: self.body.clone() }
    }

    pub(crate) fn permit(&self) -> Option<Permit> {
        if let Progress::Permitted(permit) = self.progress { Some(permit) } else { None }
    }

    pub(crate) fn part_key(&self, number: u16) -> Key {
        self.bucket.part_key(self.summary.id, number)
    }
}

#[derive(Serialize, Deserialize)]
enum UploadHead {
    V1(Counted<UploadSummary>),
    Edited(Counted<UploadSummary>, Progress, u64),
    /// Since [`Format::RELEASE_0_4`](cobble_model::Format::RELEASE_0_4).
    Classed(Counted<UploadSummary>, Progress, StorageClass, Duration),
}

cobble_model::record!(const UPLOAD_HEAD: enum UploadHead = "head of a multipart upload");

pub(crate) fn encode_head(summary: UploadSummary, metadata: u64, progress: Progress, random: u64) -> Bytes {
    let (class, lead, counted) = (summary.class, summary.lead, Counted { size: 0, metadata, head: summary });
    UPLOAD_HEAD.encode(&match class {
        _ if class != StorageClass::Standard || !lead.is_zero() => UploadHead::Classed(counted, progress, class, lead),
        _ if random == 0 && progress == Progress::NONE => UploadHead::V1(counted),
        _ => UploadHead::Edited(counted, progress, random),
    })
}

pub(crate) fn decode_head(head: &[u8]) -> Result<(Counted<UploadSummary>, Progress)> {
    Ok(match UPLOAD_HEAD.decode(head)? {
        UploadHead::V1(counted) => (counted, Progress::NONE),
        UploadHead::Edited(counted, progress, _) => (counted, progress),
        UploadHead::Classed(counted, progress, class, lead) => {
            (Counted { head: UploadSummary { class, lead, ..counted.head }, ..counted }, progress)
        }
    })
}

/// Whether an upload's head shows that some request has begun to complete it.
pub(crate) fn is_half_completed(head: &[u8]) -> bool {
    decode_head(head).is_ok_and(|(_, it)| it != Progress::NONE && !matches!(it, Progress::Permitted(_)))
}

/// What [format 7](crate::uploads::stored_attempts) has in place of a permit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// What the stamp of its swap will show.
    pub writer: UploadId,
    /// The set of shards in which its base lies.
    pub set: Option<BucketId>,
    pub base: Stamp,
    /// Which object the base is, if any.
    pub replaces: Option<(Date, Etag)>,
    pub is_conditional: bool,
    pub is_versioned: bool,
    /// Its answer in a bucket without versioning.
    pub receipt: Receipt,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    Attempts(Vec<Attempt>),
    /// It has ended with this answer, and writes no object any more.
    Answered(Receipt),
    /// Since [`Format::RELEASE_0_4`](cobble_model::Format::RELEASE_0_4).
    Permitted(Permit),
}

impl Progress {
    /// No completion may write the object as things stand.
    pub(crate) const NONE: Self = Self::Attempts(Vec::new());

    pub(crate) fn is_answered(&self) -> bool {
        matches!(self, Self::Answered(_))
    }
}
