//! Writing [notes](crate::schema::note), and recording the sightings of provisional objects.
//!
//! A plain write leaves no lasting trace of what it replaced. So an upload's object is **provisional** until the upload has
//! its answer, and whoever finds one records a **sighting** and reads the key again before acting on it. Whoever finds the
//! object gone looks for the sighting afterwards. One of the two sees what the other has done.
//!
//! Invariant: nothing is answered or stored on account of a provisional object, unless its sighting had been recorded
//! before it was read. Reads, listings and swaps each see to that in one place.

use bytes::Bytes;
use cobble_model::{Content, Key, UploadId};

use crate::{
    Bucket, MultipartId, Objects, Receipt, Result,
    schema::{
        names,
        note::{NOTE, Note, Subject},
        object::Provisional,
        receipt::RECEIPT,
    },
};

impl Objects {
    pub(crate) async fn write_note(&self, bucket: &Bucket, key: &Key, subject: Subject, body: Bytes) -> Result<()> {
        let head = NOTE.encode(&Note { bucket: bucket.name.clone(), subject });
        Ok(self.cluster.write(key, Some(Content { head, body })).await.map(drop)?)
    }

    pub(crate) async fn delete_note(&self, key: &Key) -> Result<()> {
        Ok(self.cluster.write(key, None).await.map(drop)?)
    }

    /// `key` is that of the object's entry.
    pub(crate) async fn record_sighting(&self, bucket: &Bucket, key: &Key, of: &Provisional) -> Result<()> {
        let subject = Subject::Sighting { key: names::parse_object(&key.name)?, upload: of.upload };
        let note = bucket.sighting_key(of.permit, self.cluster.partitions());
        self.write_note(bucket, &note, subject, RECEIPT.encode(&of.receipt)).await
    }

    pub(crate) async fn read_receipt(&self, bucket: &Bucket, key: &str, id: MultipartId) -> Result<Option<Receipt>> {
        let entry = self.cluster.read(&bucket.receipt_key(key, id, self.cluster.partitions())).await?.entry;
        Ok(entry.and_then(|entry| entry.content).map(|content| RECEIPT.decode(&content.head)).transpose()?)
    }

    /// The answer that goes with a permit's object, if that has been sighted.
    pub(crate) async fn sighting(&self, bucket: &Bucket, permit: UploadId) -> Result<Option<Receipt>> {
        let found = self.cluster.read(&bucket.sighting_key(permit, self.cluster.partitions())).await?;
        Ok(found.entry.and_then(|entry| entry.content).map(|content| RECEIPT.decode(&content.body)).transpose()?)
    }
}
