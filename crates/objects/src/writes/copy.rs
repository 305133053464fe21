//! Copying an object. The copy references the same blocks, and counts against the quota in full.

use std::sync::Arc;

use bytes::Bytes;
use cobble_cluster::Upload;
use cobble_model::{BlockRef, Stamp, mutation::rule};

use crate::{
    Attributes, Bucket, Condition, Error, Object, Objects, Result, Summary, Usage,
    entries::change::Change,
    schema::{
        body,
        object::{Data, Head, Manifest},
        table,
    },
    versions::archive::Seen,
    writes::draft::following_moves,
};

/// The version that an expiry or a copy onto itself has read. Its date tells it from another write of the same bytes, and
/// stays when its stamp changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Original {
    summary: Summary,
    revision: Vec<u32>,
    attributes: Attributes,
}

fn require(is_unchanged: bool) -> Result<()> {
    if is_unchanged || !rule("copy_onto_itself_replaces_what_it_read") { Ok(()) } else { Err(Error::Conflict) }
}

impl Original {
    /// Without versioning, new tags show in the head's revision.
    pub(crate) fn check(&self, current: Option<(Stamp, &Bytes)>) -> Result<()> {
        let Some((stamp, head)) = current else { return require(false) };
        let head = Head::decode(head)?;
        require(head.summary(stamp) == self.summary && head.revision == self.revision)
    }

    pub(crate) fn check_head(&self, seen: &Seen<'_>) -> Result<()> {
        let Some((current, _)) = &seen.current else { return require(false) };
        require(seen.summary() == Some(self.summary) && body::decode(&current.body)?.0 == self.attributes)
    }
}

impl Objects {
    /// The condition for a request that may replace only this version.
    pub fn original(&self, Object { summary, revision, attributes, .. }: &Object) -> Box<Original> {
        // No copy takes its lock along.
        let attributes = Attributes { lock: Default::default(), ..attributes.clone() };
        Box::new(Original { summary: *summary, revision: revision.clone(), attributes })
    }

    /// Stores `source` again under `key`, with other attributes. No block moves.
    pub async fn copy(
        self: &Arc<Self>,
        source: &Object,
        bucket: &Bucket,
        key: &str,
        attributes: &Attributes,
        condition: &Condition,
    ) -> Result<Summary> {
        self.note_request(bucket);
        let Summary { size, etag, .. } = source.summary;
        let (key, head) = (bucket.object_key(key), self.new_head(size, etag, attributes).await?);
        self.allow_a_trace(bucket, &key).await?;
        let mut room = self.reserve(bucket, Usage::of_entry(&key, size, head.metadata)).await?;
        let replaced = match &source.data {
            Data::Inline(_) => {
                let content = source.data.content(&head, attributes);
                self.admit(room.spend(self.replace(bucket, &key, Change::put(content), condition))).await?
            }
            Data::Blocks(manifest) => {
                let upload = self.cluster.begin_upload(key.clone(), bucket.salt());
                let blocks = self.load(&manifest.blocks).await?;
                let (upload, key, head) = (&upload.movable().resuming(&blocks).await, &key, &head);
                let commit = |blocks: Vec<BlockRef>| async move {
                    let data = self.adopt(upload, &blocks, manifest).await?;
                    let content = data.content(head, attributes);
                    self.replace(bucket, key, Change::put(content).naming(upload), condition).await
                };
                room.spend(following_moves(upload, blocks, commit)).await?
            }
        };
        Ok(replaced.summary(&head))
    }

    /// The same body, with all its `blocks` now referenced by `upload` as well.
    async fn adopt(&self, upload: &Upload, blocks: &[BlockRef], manifest: &Manifest) -> Result<Data> {
        let blocks = table::store(upload, upload.adopt(blocks).await?).await?;
        let assembly = match &manifest.assembly {
            Some((id, segments)) => Some((*id, table::store(upload, self.load(segments).await?).await?)),
            None => None,
        };
        Ok(Data::Blocks(Arc::new(Manifest { blocks, assembly })))
    }
}
