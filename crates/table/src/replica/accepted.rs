//! What an operator's `accept-loss` still asks of this replica.
//!
//! Invariant: it is on disk before the command answers, and covers no later loss. So each part ends when it is done, and
//! the leave to ask fewer replicas also ends when the node forgets again, or loses its place.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cobble_host::{DiskError, Rows};
use cobble_model::{Layout, PartitionId, mutation::rule, ranges::Ranges, record};
use serde::{Deserialize, Serialize};

use super::{
    State,
    rows::{self, Keyspace},
};

/// In [`Keyspace::Disk`], followed by the partition. No earlier release reads these rows, so they wait for no format.
const ROWS: &[u8] = b"accepted loss";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The number of sources that will do for its join, instead of two.
    pub sources: Option<usize>,
    /// Whether it may restore damaged names without two sound peers. Every replica knows of the loss by then.
    pub forces_resync: bool,
    /// The names at which a version may be back whose blocks were let go.
    pub unreviewed: Ranges,
}

impl Acceptance {
    pub(crate) fn stop_forcing(&mut self) {
        (self.sources, self.forces_resync) = (None, false);
    }

    /// For a disk that may be old. It may have carried this out before, and voted since.
    pub(crate) fn doubt(&mut self) {
        if rule("acceptance_is_not_restored") {
            self.stop_forcing();
        }
    }

    pub(super) fn row(&self, partition: PartitionId) -> (Bytes, Option<Bytes>) {
        let is_due = *self != Self::default() && rule("acceptance_is_saved");
        let value = is_due.then(|| ACCEPTANCE.encode(&(partition, self.clone())));
        (Keyspace::Disk.key(&[ROWS, &partition.0.to_be_bytes()]), value)
    }
}

record!(const ACCEPTANCE: (PartitionId, Acceptance) = "acceptance of a loss");

pub(super) async fn load(store: &dyn Rows) -> Result<BTreeMap<PartitionId, Arc<Acceptance>>, DiskError> {
    let saved = rows::all_in(store, rows::all_with(Keyspace::Disk.key(&[ROWS]))).await?;
    let decode = |(_, value): &(Bytes, Bytes)| ACCEPTANCE.decode(value).map(|(partition, it)| (partition, it.into()));
    Ok(saved.iter().map(decode).collect::<Result<_, _>>()?)
}

impl State {
    pub fn acceptance(&self, partition: PartitionId) -> Option<&Acceptance> {
        self.acceptances.get(&partition).map(Arc::as_ref)
    }

    /// The names that are still to be reviewed, in the partitions that this replica has restored.
    pub fn due_for_review(&self) -> impl Iterator<Item = (PartitionId, &Ranges)> {
        let is_restored = |it| self.is_whole(it) && self.partition(it).accepted_loss.is_empty();
        let all = self.acceptances.iter().map(|(&partition, acceptance)| (partition, &acceptance.unreviewed));
        all.filter(move |&(partition, names)| !names.is_empty() && is_restored(partition))
    }

    /// The partitions in which `next` takes this node's place, or in which it may have been without one meanwhile.
    pub(super) fn outdated_acceptances(&self, next: &Layout) -> Vec<PartitionId> {
        let stays = |partition| {
            let (now, then) = (self.placement(partition)?, next.placement(partition)?);
            let is_unbroken = now.since == then.since
                || self.layout.as_ref()?.is_followed_directly(next, partition)
                || [now, then].iter().all(|it| it.owners().contains(&self.id));
            Some(then.voters().any(|node| node == self.id) && is_unbroken)
        };
        let outdated = self.acceptances.keys().copied().filter(|&partition| stays(partition) != Some(true));
        outdated.filter(|_| rule("acceptance_ends_with_its_place")).collect()
    }
}
