//! Clearing [notes](crate::schema::note) away.
//!
//! Invariant: a note is deleted only once nothing depends on it, and never for its age.

use cobble_model::{Kind, PartitionId, mutation::rule};
use futures::{StreamExt, stream};

use crate::{
    Bucket, Objects, Result,
    entries::scan::Row,
    schema::{
        names,
        note::{NOTE, Note, Subject},
    },
};

const NOTES_AT_ONCE: usize = 16;

impl Objects {
    /// Deletes the notes in one of this node's partitions that are not needed, or can be made so. One that has to stay
    /// keeps no other.
    pub(crate) async fn clear_notes_in(&self, partition: PartitionId) -> Result<()> {
        if self.cluster.local_prefixes(partition, Kind::NOTE, 1).await?.is_empty() || !rule("notes_are_cleared") {
            return Ok(());
        }
        let (mut scan, mut outcome) = (self.scan(vec![partition], vec![Kind::NOTE.0].into()), Ok(()));
        while let Some(rows) = scan.page().await? {
            let cleared = stream::iter(rows).map(|row| self.clear_note(row)).buffer_unordered(NOTES_AT_ONCE);
            outcome = cleared.collect::<Vec<_>>().await.into_iter().fold(outcome, Result::and);
        }
        outcome
    }

    async fn clear_note(&self, row: Row) -> Result<()> {
        let Note { bucket, subject } = NOTE.decode(&row.head)?;
        let is_its_bucket = |bucket: &Bucket| bucket.exists() && names::is_note_of(&row.key, bucket);
        // Traces may be millions, and one that is kept a day too long does no harm.
        if subject == Subject::Trace && self.cached(&bucket).is_some_and(|it| is_its_bucket(&it) && it.keeps_traces()) {
            return Ok(());
        }
        let Some(bucket) = self.lookup(&bucket).await?.filter(is_its_bucket) else {
            return self.delete_note(&row.key).await;
        };
        match subject {
            Subject::Deletions { .. } => self.recall_notice(&bucket, &row.key).await,
            Subject::Trace if bucket.keeps_traces() => Ok(()),
            Subject::Trace => self.delete_note(&row.key).await,
            Subject::Sighting { key, upload } => match self.find_multipart(&bucket.into(), &key, upload).await? {
                Some(_) => Ok(()),
                None => self.delete_note(&row.key).await,
            },
        }
    }
}
