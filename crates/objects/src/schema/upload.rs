//! A [multipart upload](crate::uploads::multipart) as an entry.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{BucketId, Content, Date, Key, Stamp, UploadId};
use serde::{Deserialize, Serialize};

use crate::{
    Algorithm, Attributes, Bucket, Etag, Receipt, Result, StorageClass,
    schema::part::{Counted, MultipartId},
};

cobble_model::record!(pub(crate) const ATTRIBUTES: Attributes = "body of a multipart upload");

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
    /// Whether its attempts make [provisional](cobble_model::completion) objects. Those that 0.3 has listed do not.
    pub(crate) has_sightings: bool,
    /// Where its entry lies, and that entry's stamp and body.
    pub(crate) place: Key,
    pub(crate) stamp: Stamp,
    pub(crate) body: Bytes,
    /// What it counts toward a quota.
    pub(crate) metadata: u64,
}

impl Multipart {
    /// `editor` is a random number, since two edits of one entry must differ in their heads.
    pub(crate) fn content_with(&self, progress: Progress, editor: u64) -> Content {
        let counted = Counted { size: 0, metadata: self.metadata, head: self.summary.clone() };
        let head = UploadHead::encode(counted, Some((progress, editor)), self.has_sightings);
        Content { head, body: self.body.clone() }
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
    Classed(Counted<UploadSummary>, Progress, u64, StorageClass),
    WithSightings(Counted<UploadSummary>, Progress, u64, StorageClass),
    /// With sightings too, and its [lead](UploadSummary::lead).
    WithLead(Counted<UploadSummary>, Progress, u64, StorageClass, Duration),
}

impl UploadHead {
    /// `edit` is its progress and its editor, unless it has just begun.
    fn encode(counted: Counted<UploadSummary>, edit: Option<(Progress, u64)>, has_sightings: bool) -> Bytes {
        let (class, lead, is_edited) = (counted.head.class, counted.head.lead, edit.is_some());
        let (progress, editor) = edit.unwrap_or((Progress::Attempts(Vec::new()), 0));
        UPLOAD_HEAD.encode(&match class {
            _ if !lead.is_zero() => Self::WithLead(counted, progress, editor, class, lead),
            _ if has_sightings => Self::WithSightings(counted, progress, editor, class),
            StorageClass::Standard if is_edited => Self::Edited(counted, progress, editor),
            StorageClass::Standard => Self::V1(counted),
            _ => Self::Classed(counted, progress, editor, class),
        })
    }
}

cobble_model::record!(const UPLOAD_HEAD: enum UploadHead = "head of a multipart upload");

/// Also says whether the upload [has sightings](Multipart::has_sightings).
pub(crate) fn decode_head(head: &[u8]) -> Result<(Counted<UploadSummary>, Progress, bool)> {
    let (mut counted, progress, class, has_sightings) = match UPLOAD_HEAD.decode(head)? {
        UploadHead::V1(counted) => (counted, Progress::Attempts(Vec::new()), StorageClass::Standard, false),
        UploadHead::Edited(counted, progress, _) => (counted, progress, StorageClass::Standard, false),
        UploadHead::Classed(counted, progress, _, class) => (counted, progress, class, false),
        UploadHead::WithSightings(counted, progress, _, class) => (counted, progress, class, true),
        UploadHead::WithLead(mut counted, progress, _, class, lead) => {
            counted.head.lead = lead;
            (counted, progress, class, true)
        }
    };
    counted.head.class = class;
    Ok((counted, progress, has_sightings))
}

/// The head of an upload that has just begun.
pub(crate) fn first_head(summary: UploadSummary, metadata: u64) -> Bytes {
    UploadHead::encode(Counted { size: 0, metadata, head: summary }, None, false)
}

/// Whether this is the head of an upload that some request has begun to complete.
pub(crate) fn has_progress(head: &[u8]) -> bool {
    decode_head(head).is_ok_and(|(_, progress, _)| progress != Progress::Attempts(Vec::new()))
}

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
    /// It has this answer, and writes no object.
    Answered(Receipt),
}
