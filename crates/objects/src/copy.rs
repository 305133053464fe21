//! Copying an object. The copy references the same blocks, and counts against the quota in full.

use std::sync::Arc;

use crate::{Attributes, Bucket, Condition, Object, Objects, Result, Summary, Usage, object::Data};

impl Objects {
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
        let mut room = self.reserve(bucket, Usage::of_entry(&key, size, head.metadata)).await?;
        let replaced = match &source.data {
            Data::Inline(_) => {
                let content = source.data.content(&head, attributes, self.cluster.format());
                self.admit(room.spend(self.replace(bucket, &key, (Some(content), None), condition))).await?
            }
            Data::Blocks(manifest) => {
                let upload = self.cluster.begin_upload(key.clone(), bucket.salt());
                let data = self.adopt(&upload, manifest).await?;
                let content = data.content(&head, attributes, self.cluster.format());
                room.spend(self.replace(bucket, &key, (Some(content), Some(&upload)), condition)).await?
            }
        };
        Ok(replaced.summary(&head))
    }
}
