//! Records that come back with their node only after their registers' loss was accepted.
//!
//! Such a node has a record whose register is empty. Either it was deleted, and its tombstone was dropped before the loss,
//! or only nodes that were off knew of it. So accepting a loss leaves a **mark** among the partition's registers: the version
//! up to which tombstones had been dropped by then. Every later tombstone that a running node knew is in its register.
//!
//! Invariant: a record that is newer than the mark is put back, however many tombstones have been dropped since.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Date, PartitionId, mutation::rule};
use futures::future::try_join_all;

use super::{DROPPED, GossipRecord, GossipRecords, RecordKind};
use crate::{Cluster, Result};

pub(super) const MARK: &[u8] = b"lost registers/";

cobble_model::fixture!("name of a mark of lost registers", bytes name_of_mark(258));

fn name_of_mark(number: u32) -> Bytes {
    [MARK, &number.to_be_bytes()].concat().into()
}

impl Cluster {
    /// A register's name picks its partition, so each mark has the first number that leads to its own.
    fn names_of_marks(&self, mut wanted: BTreeSet<PartitionId>) -> Vec<Bytes> {
        let (count, names) = (wanted.len(), (0..=u32::MAX).map(name_of_mark));
        names.filter(|name| wanted.remove(&PartitionId::of(name, self.partitions()))).take(count).collect()
    }

    pub(super) fn marks_of_loss(&self, lost: BTreeSet<PartitionId>, dropped_through: u64) -> GossipRecords {
        let (version, value) = (self.stamp_time().micros(), DROPPED.encode(&dropped_through));
        let mark = GossipRecord { version, kind: RecordKind::Register, value };
        self.names_of_marks(lost).into_iter().map(|name| (name, mark.clone())).collect()
    }

    /// How long ago a loss was last accepted in one of these partitions, if ever.
    pub async fn last_loss_in(self: &Arc<Self>, partitions: BTreeSet<PartitionId>) -> Result<Option<Duration>> {
        let names = self.names_of_marks(partitions);
        let marks = try_join_all(Vec::from_iter(names.iter().map(|name| self.read_register(name)))).await?;
        Ok(marks.into_iter().flatten().map(|mark| self.stamp_time().since(Date::from_micros(mark.version))).min())
    }

    /// Like [`Self::read_register`], but an empty one first gets this node's record, if that was never deleted.
    pub(super) async fn read_or_restore_register(self: &Arc<Self>, name: &[u8]) -> Result<Option<GossipRecord>> {
        let (found, held) = (self.read_register(name).await?, self.gossip.version(name));
        if found.is_none() && held > 0 && rule("record_newer_than_the_loss_is_put_back") {
            for mark in self.names_of_marks([PartitionId::of(name, self.partitions())].into()) {
                let mark = self.lookup_quietly(&mark).await?.and_then(|value| DROPPED.decode(&value).ok());
                if mark.is_some_and(|dropped_through| held > dropped_through) {
                    return self.put_back(name).await;
                }
            }
        }
        Ok(found)
    }
}
