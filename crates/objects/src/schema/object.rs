//! An object as an entry: the head is what a listing shows, and the body is the attributes and then either the bytes
//! themselves or a manifest of the blocks that hold them.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{
    BlockRef, Content, Date, Entry, Key, Kind, Stamp, UploadId, format::encoded_len, lock::Lock, versions,
};
use serde::{Deserialize, Serialize};

use crate::{
    Attributes, Checksum, Etag, MultipartId, Nonce, Objects, Origin, Receipt, Result, StorageClass, VersionId,
    schema::{body, compression, table::Table, tail::Locks, versioning::History},
};

/// A body of up to this many bytes lives in its entry.
pub const INLINE_LIMIT: usize = 16 << 10;

/// What a listing shows of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub size: u64,
    pub etag: Etag,
    /// When it was stored. Lifecycle rules count from this, and clients are shown [`Self::last_modified`].
    pub modified: Date,
    pub began: Option<Began>,
    /// Cobble's own id. Clients are shown [`Self::id`].
    pub version: VersionId,
    /// Only the operations that deal in versions ever show a delete marker.
    pub is_marker: bool,
    pub class: StorageClass,
    /// Only an imported version has one.
    pub origin: Option<Origin>,
}

/// When the upload in parts began that an object came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Began {
    pub date: Date,
    /// Whether the key changed in that second or later, so that another of its objects may have shown the same date.
    pub is_ambiguous: bool,
}

/// The first two fields are what the cluster adds up when it tallies heads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Head {
    pub size: u64,
    /// The size of the attributes.
    pub metadata: u64,
    pub etag: Etag,
    /// A random number that each change of the tags or the ACL draws anew, so that it shows in the head. It is a list
    /// because earlier releases kept several.
    #[serde(rename = "editors")]
    pub revision: Vec<u32>,
    /// Otherwise it is the time of the entry's stamp, which a move does not keep.
    pub modified: Option<Date>,
    /// In a key's own entry, once that has been changed under versioning.
    #[serde(skip)]
    pub history: Option<Box<History>>,
    #[serde(skip)]
    pub is_marker: bool,
    #[serde(skip)]
    pub began: Option<Began>,
    #[serde(skip)]
    pub class: StorageClass,
    /// Only an object without a history is ever provisional.
    #[serde(skip)]
    pub provisional: Option<Arc<Provisional>>,
    #[serde(skip)]
    pub lock: Lock,
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// The completion that a [provisional](crate::entries::notes) object came from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Provisional {
    pub upload: MultipartId,
    pub permit: UploadId,
    /// The answer that the upload gets, if the object counts.
    pub receipt: Receipt,
}

impl Provisional {
    /// That of the entry with this key and head, if it is a provisional object.
    pub(crate) fn of(key: &Key, head: &[u8]) -> Option<Arc<Self>> {
        let is_one = key.kind() == Kind::OBJECT && head.first() == Some(&PROVISIONAL_TAG);
        is_one.then(|| Head::decode(head).ok()?.provisional)?
    }
}

/// The index of [`StoredHead::Provisional`], by which a read tells it without decoding the head.
const PROVISIONAL_TAG: u8 = 5;

#[derive(Serialize, Deserialize)]
enum StoredHead {
    V1(Head),
    Versioned(Head, Box<History>),
    /// Replicas know it by [its index](cobble_model::versions::MARKER_TAG).
    Marker(Head, Option<Box<History>>),
    Assembled(Head, Option<Box<History>>, Began),
    /// Since [`cobble_model::Format::RELEASE_0_4`].
    Classed(Head, Option<Box<History>>, Option<Began>, StorageClass),
    Provisional(Head, Began, StorageClass, Arc<Provisional>),
}

/// The head for a copy of the entry under another stamp.
pub(crate) fn dated_head(head: &[u8], stamp: Stamp) -> Result<Bytes> {
    Ok(Head::decode(head)?.dated(stamp).encode())
}

pub(crate) fn split_head(head: &[u8], stamp: Stamp) -> Option<(versions::History<()>, Bytes)> {
    let (head, history) = Head::decode(head).ok()?.split(stamp);
    Some((history.map_or_else(History::unversioned, |history| *history).with_amendment(None), head.encode()))
}

pub(crate) fn join_head(
    version: (&[u8], Stamp),
    history: versions::History<()>,
    former: Option<&[u8]>,
) -> Option<Bytes> {
    let amended = former.and_then(|former| Head::decode(former).ok()?.history?.amended);
    let history = history.clone().with_amendment(amended.filter(|(number, _)| *number < history.current));
    Some(Head { history: Some(history.into()), ..Head::decode(version.0).ok()?.split(version.1).0 }.encode())
}

cobble_model::record!(const HEAD: enum StoredHead = "head of an object");

impl Head {
    pub(crate) fn new(size: u64, etag: Etag, attributes: &Attributes) -> Self {
        Self {
            size,
            metadata: encoded_len(attributes),
            etag,
            revision: Vec::new(),
            modified: None,
            history: None,
            is_marker: false,
            began: None,
            class: attributes.class(),
            provisional: None,
            lock: attributes.lock,
            origin: None,
        }
    }

    pub(crate) fn encode(mut self) -> Bytes {
        let amended = self.history.as_ref().and_then(|history| Some(history.amended.as_ref()?.1.lock));
        let (class, tail) =
            (self.class, Locks { own: self.lock, amended: amended.unwrap_or_default(), origin: self.origin }.to_tail());
        if let Some((began, provisional)) = self.began.zip(self.provisional.take()).filter(|_| self.history.is_none()) {
            return HEAD.encode_with_tail(&StoredHead::Provisional(self, began, class, provisional), &tail);
        }
        let stored = match (self.history.take(), self.is_marker, self.began) {
            (history, false, began) if class != StorageClass::Standard => {
                StoredHead::Classed(self, history, began, class)
            }
            (None, false, None) => StoredHead::V1(self),
            (Some(history), false, None) => StoredHead::Versioned(self, history),
            (history, false, Some(began)) => StoredHead::Assembled(self, history, began),
            (history, true, _) => StoredHead::Marker(self, history),
        };
        HEAD.encode_with_tail(&stored, &tail)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let (stored, tail) = HEAD.decode_with_tail(bytes)?;
        let mut head = match stored {
            StoredHead::V1(head) => head,
            StoredHead::Versioned(head, history) => Self { history: Some(history), ..head },
            StoredHead::Marker(head, history) => Self { history, is_marker: true, ..head },
            StoredHead::Assembled(head, history, began) => Self { history, began: Some(began), ..head },
            StoredHead::Classed(head, history, began, class) => Self { history, began, class, ..head },
            StoredHead::Provisional(head, began, class, it) => {
                Self { began: Some(began), class, provisional: Some(it), ..head }
            }
        };
        let Locks { own, amended, origin } = Locks::from_tail(tail)?;
        if let Some((_, amendment)) = head.history.as_mut().and_then(|history| history.amended.as_mut()) {
            amendment.lock = amended;
        }
        Ok(Self { lock: own, origin, ..head })
    }

    /// With a date that no longer depends on this stamp.
    pub(crate) fn dated(self, stamp: Stamp) -> Self {
        Self { modified: self.modified.or(Some(stamp.date())), ..self }
    }

    /// What belongs to its version wherever that lies, and what belongs to the key.
    pub(crate) fn split(mut self, stamp: Stamp) -> (Self, Option<Box<History>>) {
        let history = self.history.take();
        (Self { revision: Vec::new(), provisional: None, ..self.dated(stamp) }, history)
    }

    pub(crate) fn summary(&self, stamp: Stamp) -> Summary {
        Summary {
            size: self.size,
            etag: self.etag,
            modified: self.modified.unwrap_or(stamp.date()),
            began: self.began,
            version: self.history.as_ref().map_or(VersionId::Null, |it| VersionId::of(it.current, it)),
            is_marker: self.is_marker,
            class: self.class,
            origin: self.origin,
        }
    }
}

impl Summary {
    /// An imported version keeps the id that it had.
    pub fn id(&self) -> VersionId {
        self.origin.and_then(Origin::alias).map_or(self.version, VersionId::Alias)
    }

    /// As on S3, an object that was uploaded in parts shows the start of its upload.
    pub fn last_modified(&self) -> Date {
        self.began.map_or(self.modified, |began| began.date.min(self.modified))
    }

    /// Whether a client that was shown this date was shown this object, as far as seconds can tell.
    pub fn is_known_by(&self, date: Date) -> bool {
        let is_ambiguous = self.began.is_some_and(|began| began.is_ambiguous);
        date.seconds() == self.last_modified().seconds() && (!is_ambiguous || date.seconds() == self.modified.seconds())
    }

    pub(crate) fn decode(head: &[u8], stamp: Stamp) -> Result<Self> {
        Ok(Head::decode(head)?.summary(stamp))
    }
}

/// One part of a multipart object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub size: u64,
    pub number: u16,
    pub checksum: Option<Checksum>,
    pub nonce: Option<Nonce>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub blocks: Table<BlockRef>,
    /// For a multipart object: the upload that it came from, and its parts.
    pub assembly: Option<(MultipartId, Table<Segment>)>,
}

#[derive(Clone, Debug)]
pub(crate) enum Data {
    Inline(Bytes),
    Blocks(Arc<Manifest>),
}

impl Data {
    pub(crate) fn content(&self, head: &Head, attributes: &Attributes) -> Content {
        let (manifest, tail) = match self {
            Self::Inline(bytes) => (None, compression::compress(bytes)),
            Self::Blocks(manifest) => (Some(manifest.clone()), Default::default()),
        };
        Content { head: head.clone().encode(), body: body::encode(attributes, manifest, &tail) }
    }
}

/// One version of an object.
#[derive(Clone, Debug)]
pub struct Object {
    pub summary: Summary,
    pub attributes: Attributes,
    pub stamp: Stamp,
    /// Where the entry with that stamp lies.
    pub(crate) place: Key,
    pub(crate) revision: Vec<u32>,
    /// Whether it can be changed only by a [step](crate::versions::archive).
    pub(crate) is_versioned: bool,
    pub(crate) data: Data,
}

impl Object {
    /// `None` for a tombstone.
    pub(crate) fn decode(place: Key, entry: Entry) -> Result<Option<Self>> {
        let Some(content) = entry.content else { return Ok(None) };
        let head = Head::decode(&content.head)?;
        let summary = head.summary(entry.stamp);
        let (attributes, manifest, tail) = body::decode(&content.body)?;
        let data = match manifest {
            Some(manifest) => Data::Blocks(manifest),
            None => Data::Inline(compression::decompress(tail, summary.size)?),
        };
        Ok(Some(Self {
            summary,
            attributes: Attributes { lock: head.lock, ..attributes },
            stamp: entry.stamp,
            place,
            revision: head.revision,
            is_versioned: head.history.is_some(),
            data,
        }))
    }

    /// The whole body, if it came with the entry.
    pub fn inline(&self) -> Option<&Bytes> {
        match &self.data {
            Data::Inline(bytes) => Some(bytes),
            Data::Blocks(_) => None,
        }
    }

    /// The multipart upload that it was assembled from, if any.
    pub fn assembled_from(&self) -> Option<MultipartId> {
        self.assembly().map(|(id, _)| *id)
    }

    pub(crate) fn assembly(&self) -> Option<&(MultipartId, Table<Segment>)> {
        match &self.data {
            Data::Inline(_) => None,
            Data::Blocks(manifest) => manifest.assembly.as_ref(),
        }
    }
}

impl Objects {
    /// The head of an object that is about to be stored. While the clocks are in doubt its stamp may lie in the past, so
    /// it carries its own date.
    pub(crate) async fn new_head(&self, size: u64, etag: Etag, attributes: &Attributes) -> Result<Head> {
        Ok(Head { modified: self.times().await?.date_beside_stamp(), ..Head::new(size, etag, attributes) })
    }

    /// All the blocks that the body of an object's entry needs.
    pub(crate) async fn blocks_of_object(&self, body: &Bytes, upload: cobble_model::UploadId) -> Result<Vec<BlockRef>> {
        let Some(manifest) = body::decode(body)?.1 else { return Ok(Vec::new()) };
        let pages_of_parts = manifest.assembly.iter().flat_map(|(_, segments)| segments.pages());
        Ok(self
            .blocks_of(&manifest.blocks, upload)
            .await?
            .into_iter()
            .chain(pages_of_parts.map(|page| page.block))
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Bucket;
    use crate::{Error, Field};

    fn decode(entry: Entry) -> Result<Option<Object>> {
        Object::decode(Bucket::example([0; 8]).object_key("photo"), entry)
    }

    fn entry(data: &Data, size: u64, attributes: &Attributes) -> Entry {
        let content = data.content(&Head::new(size, Etag::default(), attributes), attributes);
        Entry { stamp: Stamp { time: 99, writer: 1 }, content: Some(content) }
    }

    #[test]
    fn a_small_object_costs_few_bytes_besides_its_body() {
        let attributes = Attributes { fields: vec![(Field::ContentType, b"image/png".into())], ..Default::default() };
        let mut photo = [0; 5000];
        blake3::Hasher::new().finalize_xof().fill(&mut photo);
        let entry = entry(&Data::Inline(photo.to_vec().into()), 5000, &attributes);
        let content = entry.content.clone().unwrap();
        assert_eq!((content.head.len(), content.body.len() - 5000), (23, 8));

        let object = decode(entry).unwrap().unwrap();
        assert_eq!((object.summary.modified.micros(), &object.attributes), (99, &attributes));
        assert_eq!(object.inline().unwrap()[..], photo);
    }

    #[test]
    fn replicas_can_tell_a_delete_marker() {
        let (name, head) =
            (Bucket::example([0; 8]).object_key("photo").name, Head::new(2, Etag::default(), &Attributes::default()));
        for (is_marker, history) in
            [true, false].into_iter().flat_map(|it| [(it, None), (it, Some(History::unversioned().into()))])
        {
            let head = Head { is_marker, history, ..head.clone() }.encode();
            assert_eq!(cobble_model::versions::is_delete_marker(&name, &head), is_marker);
        }
    }

    #[test]
    fn a_read_can_tell_a_provisional_object() {
        let key = Bucket::example([0; 8]).object_key("photo");
        let began = Some(Began { date: Date::UNIX_EPOCH, is_ambiguous: false });
        let head = Head { began, ..Head::new(2, Etag::default(), &Attributes::default()) };
        let receipt = Receipt::new(head.summary(Stamp::default()), None);
        for provisional in
            [None, Some(Provisional { upload: MultipartId([1; 16]), permit: UploadId(2), receipt }.into())]
        {
            let head = Head { provisional: provisional.clone(), ..head.clone() };
            assert_eq!(Provisional::of(&key, &head.encode()), provisional);
        }
    }

    #[test]
    fn a_small_text_is_compressed_in_its_entry() {
        let page = Bytes::from(b"<li>one more line</li>".repeat(200));
        let entry = entry(&Data::Inline(page.clone()), page.len() as u64, &Attributes::default());
        assert!(entry.content.as_ref().unwrap().body.len() < 100);
        assert_eq!(decode(entry).unwrap().unwrap().inline(), Some(&page));
    }

    #[test]
    fn a_body_of_the_wrong_length_is_never_served() {
        let entry = entry(&Data::Inline(vec![7; 10].into()), 11, &Attributes::default());
        assert!(matches!(decode(entry), Err(Error::Unreadable)));
    }
}
