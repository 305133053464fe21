//! Compare-and-set registers, by leaderless single-key Paxos (CASPaxos).
//!
//! They decide what two gateways must never both win, such as a bucket's name. Each value that is agreed also goes on
//! the bulletin, so that reading it seldom costs a trip.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{PartitionId, Stamp, probe::rule};
use tokio::time::Instant;

use super::quorum::Fanout;
use crate::{
    Cluster, Error, Result,
    bulletin::{Kind, Record},
    replica::calls::{Accept, Prepare},
};

/// A value that starts with this leaves the bulletin after [`Cluster::tombstone_lifetime`]. Its register keeps it.
pub const DELETED: &[u8] = b"\0deleted";
/// Of a register whose name starts with this, the bulletin holds only the version. For values that are large and many.
const NOT_GOSSIPED: &[u8] = b"stored/";

/// How long a gateway keeps losing to others before it gives up.
const CONTEST_LIMIT: Duration = Duration::from_secs(30);
/// The least that rivals back off by, however short a round is.
const MIN_BACKOFF: Duration = Duration::from_millis(5);

impl Cluster {
    /// Replaces a register's value by what `change` makes of it, or leaves it if that is `None`, and returns the value
    /// now in force. `change` may run several times, and may be shown its own earlier result.
    pub async fn change(
        self: &Arc<Self>,
        name: &[u8],
        change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Bytes>> {
        Ok(self.agree_on(name, change).await?.map(|record| record.value))
    }

    async fn agree_on(
        self: &Arc<Self>,
        name: &[u8],
        mut change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Record>> {
        let (name, partition) = (Bytes::copy_from_slice(name), PartitionId::of(name, self.partitions()));
        let give_up = Instant::now() + CONTEST_LIMIT;
        let mut highest = Stamp::default();
        let mut losses = 0;
        while Instant::now() < give_up {
            let began = Instant::now();
            let ballot = Stamp::after(highest, self.now(), self.random());
            let prepare = || Prepare { name: name.clone(), ballot: Some(ballot) };
            let promises = self.gather(partition, Fanout::All, prepare).await?;
            highest = promises.answers().map(|register| register.promised).fold(ballot, Stamp::max);
            if promises.answers().all(|register| register.promised == ballot) {
                let current = promises.answers().filter_map(|register| register.accepted.as_ref()).max();
                let current = current.map(|(_, value)| value);
                let Some(value) = change(current).or_else(|| current.cloned()) else { return Ok(None) };
                let accept = || Accept { name: name.clone(), ballot, value: value.clone() };
                highest =
                    self.gather(partition, Fanout::All, accept).await?.answers().copied().fold(ballot, Stamp::max);
                if highest == ballot {
                    let record = record(ballot, value);
                    self.spread(&name, gossiped(&name, &record)).await?;
                    return Ok(Some(record));
                }
            }
            losses += 1;
            self.back_off(began, losses).await;
        }
        Err(Error::Overloaded)
    }

    /// Waits after losing a contest that began at `began`, at random so that the rivals do not meet again.
    pub async fn back_off(&self, began: Instant, losses: u32) {
        let window = began.elapsed().max(MIN_BACKOFF) * (1 << losses.min(4));
        tokio::time::sleep(window.mul_f64(self.random() as f64 / u64::MAX as f64)).await;
    }

    /// A register's value, by quorum.
    pub async fn lookup(self: &Arc<Self>, name: &[u8]) -> Result<Option<Bytes>> {
        let Some(record) = self.read_register(name).await? else { return Ok(None) };
        let held = self.bulletin.version(name);
        // A tombstone that has left the bulletin stays away, however often somebody asks for its name.
        if held < record.version && (held > 0 || record.kind != Kind::Tombstone) {
            self.spread(name, gossiped(name, &record)).await?;
        }
        Ok(Some(record.value))
    }

    pub(crate) async fn read_register(self: &Arc<Self>, name: &[u8]) -> Result<Option<Record>> {
        let peek = || Prepare { name: Bytes::copy_from_slice(name), ballot: None };
        let votes = self.gather(PartitionId::of(name, self.partitions()), Fanout::All, peek).await?;
        let Some(latest) = votes.answers().filter_map(|register| register.accepted.as_ref()).max() else {
            return Ok(None);
        };
        // Repair may copy an accepted value past a later promise, so only replicas with no later promise vouch for it.
        let (ballot, value) = latest.clone();
        let is_chosen =
            votes.answers().all(|register| register.promised == ballot && register.accepted.as_ref() == Some(latest));
        if !is_chosen && rule("lookup_finishes_changes") {
            return self.agree_on(name, |_| None).await;
        }
        Ok(Some(record(ballot, value)))
    }
}

fn record(ballot: Stamp, value: Bytes) -> Record {
    let kind = if value.starts_with(DELETED) { Kind::Tombstone } else { Kind::Register };
    Record { version: ballot.time, kind, value }
}

pub(crate) fn gossiped(name: &[u8], record: &Record) -> Record {
    Record { value: if name.starts_with(NOT_GOSSIPED) { Bytes::new() } else { record.value.clone() }, ..*record }
}
