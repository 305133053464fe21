//! Writing [notes](crate::schema::note), and recording the sightings of provisional objects. The rules are in
//! [`cobble_model::completion`].
//!
//! Invariant: nothing is answered or stored on account of a provisional object, unless its sighting had been recorded
//! before it was read. Reads, listings and swaps each see to that in one place.

use bytes::Bytes;
use cobble_cluster::requester::regardless;
use cobble_model::{Content, Key, UploadId};

use crate::{
    Bucket, Objects, Result,
    schema::{
        names,
        note::{NOTE, Note, Subject},
        object::Provisional,
    },
};

impl Objects {
    pub(crate) async fn write_note(&self, bucket: &Bucket, key: &Key, subject: Subject, body: Bytes) -> Result<()> {
        let head = NOTE.encode(&Note { bucket: bucket.name.clone(), subject });
        Ok(regardless(self.cluster.write(key, Some(Content { head, body }))).await.map(drop)?)
    }

    pub(crate) async fn delete_note(&self, key: &Key) -> Result<()> {
        Ok(regardless(self.cluster.write(key, None)).await.map(drop)?)
    }

    /// `key` is that of the object's entry.
    pub(crate) async fn record_sighting(&self, bucket: &Bucket, key: &Key, of: Provisional) -> Result<()> {
        let subject = Subject::Sighting { key: names::parse_object(&key.name)?, upload: of.upload };
        self.write_note(bucket, &bucket.sighting_key(of.writer, self.cluster.partitions()), subject, Bytes::new()).await
    }

    pub(crate) async fn was_sighted(&self, bucket: &Bucket, writer: UploadId) -> Result<bool> {
        let found = self.cluster.read(&bucket.sighting_key(writer, self.cluster.partitions())).await?;
        Ok(found.entry.is_some_and(|entry| entry.content.is_some()))
    }
}
