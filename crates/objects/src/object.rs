//! An object as an entry: the head is what a listing shows, and the body is the attributes and then either the bytes
//! themselves or a manifest of the blocks that hold them.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{BlockRef, Content, Entry, Format, Stamp, format::encoded_len};
use serde::{Deserialize, Serialize};

use crate::{
    Attributes, Bucket, Checksum, Etag, MultipartId, Nonce, Objects, Result, Usage, body, compression, deletion::Shows,
    edit::Editors, table::Table,
};

/// What a listing shows of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub size: u64,
    pub etag: Etag,
    pub modified: u64,
}

/// The first two fields are what the cluster adds up when it tallies heads.
#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub size: u64,
    /// The size of the attributes.
    pub metadata: u64,
    pub etag: Etag,
    pub editors: Editors,
}

cobble_model::record!(const HEAD: Head = "head of an object");

impl Head {
    pub(crate) fn new(size: u64, etag: Etag, attributes: &Attributes) -> Self {
        Self { size, metadata: encoded_len(attributes), etag, editors: Editors::default() }
    }

    pub(crate) fn summary(&self, stamp: Stamp) -> Summary {
        Summary { size: self.size, etag: self.etag, modified: stamp.time }
    }
}

impl Summary {
    pub(crate) fn decode(head: &[u8], stamp: Stamp) -> Result<Self> {
        Ok(HEAD.decode(head)?.summary(stamp))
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
    pub(crate) fn content(&self, head: &Head, attributes: &Attributes, format: Format) -> Content {
        let (manifest, tail) = match self {
            Self::Inline(bytes) => (None, compression::compress(bytes)),
            Self::Blocks(manifest) => (Some(manifest.clone()), Default::default()),
        };
        Content { head: HEAD.encode(head), body: body::encode(attributes, manifest, &tail, format) }
    }
}

/// One version of an object.
#[derive(Clone, Debug)]
pub struct Object {
    pub summary: Summary,
    pub attributes: Attributes,
    pub stamp: Stamp,
    pub(crate) editors: Editors,
    pub(crate) data: Data,
}

impl Object {
    /// `None` for a tombstone.
    pub(crate) fn decode(entry: Entry) -> Result<Option<Self>> {
        let Some(content) = entry.content else { return Ok(None) };
        let head = HEAD.decode(&content.head)?;
        let summary = head.summary(entry.stamp);
        let (attributes, manifest, tail) = body::decode(&content.body)?;
        let data = match manifest {
            Some(manifest) => Data::Blocks(manifest),
            None => Data::Inline(compression::decompress(tail, summary.size)?),
        };
        Ok(Some(Self { summary, attributes, stamp: entry.stamp, editors: head.editors, data }))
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
    pub async fn get(&self, bucket: &Bucket, key: &str) -> Result<Option<Object>> {
        let found = self.cluster.admit(self.cluster.read(&bucket.object_key(key))).await?;
        let object = found.entry.map(Object::decode).transpose()?.flatten();
        self.confirm(bucket, found.delete_generation, Shows::an_object_if(object.is_some())).await?;
        Ok(object)
    }

    pub async fn delete(&self, bucket: &Bucket, key: &str) -> Result<()> {
        let written = self.cluster.admit(self.cluster.write(&bucket.object_key(key), None)).await?;
        self.confirm(bucket, written.delete_generation, Shows::NoObject).await
    }

    /// Stores `source` again under `key`, with other attributes. No block moves.
    pub async fn copy(
        self: &Arc<Self>,
        source: &Object,
        bucket: &Bucket,
        key: &str,
        attributes: &Attributes,
    ) -> Result<Summary> {
        let Summary { size, etag, .. } = source.summary;
        let (key, head) = (bucket.object_key(key), Head::new(size, etag, attributes));
        let mut room = self.reserve(bucket, Usage::of_entry(&key, size, head.metadata)).await?;
        let written = match &source.data {
            Data::Inline(_) => {
                let content = source.data.content(&head, attributes, self.cluster.format());
                self.cluster.admit(room.spend(self.cluster.write(&key, Some(content)))).await?
            }
            Data::Blocks(manifest) => {
                let upload = self.cluster.begin_upload(key.clone(), bucket.salt());
                let data = self.adopt(&upload, manifest).await?;
                room.spend(upload.commit(data.content(&head, attributes, self.cluster.format()))).await?
            }
        };
        self.conclude(bucket, &key, &head, written).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Error, Field};

    fn entry(data: &Data, size: u64, attributes: &Attributes) -> Entry {
        let content = data.content(&Head::new(size, Etag::default(), attributes), attributes, Format::NEWEST);
        Entry { stamp: Stamp { time: 99, writer: 1 }, content: Some(content) }
    }

    #[test]
    fn a_small_object_costs_few_bytes_besides_its_body() {
        let attributes = Attributes { fields: vec![(Field::ContentType, b"image/png".into())], ..Default::default() };
        let mut photo = [0; 5000];
        blake3::Hasher::new().finalize_xof().fill(&mut photo);
        let entry = entry(&Data::Inline(photo.to_vec().into()), 5000, &attributes);
        let content = entry.content.clone().unwrap();
        assert_eq!((content.head.len(), content.body.len() - 5000), (22, 8));

        let object = Object::decode(entry).unwrap().unwrap();
        assert_eq!((object.summary.modified, &object.attributes), (99, &attributes));
        assert_eq!(object.inline().unwrap()[..], photo);
    }

    #[test]
    fn a_small_text_is_compressed_in_its_entry() {
        let page = Bytes::from(b"<li>one more line</li>".repeat(200));
        let entry = entry(&Data::Inline(page.clone()), page.len() as u64, &Attributes::default());
        assert!(entry.content.as_ref().unwrap().body.len() < 100);
        assert_eq!(Object::decode(entry).unwrap().unwrap().inline(), Some(&page));
    }

    #[test]
    fn a_body_of_the_wrong_length_is_never_served() {
        let entry = entry(&Data::Inline(vec![7; 10].into()), 11, &Attributes::default());
        assert!(matches!(Object::decode(entry), Err(Error::Unreadable)));
    }
}
