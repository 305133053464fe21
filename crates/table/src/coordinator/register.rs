//! Compare-and-set registers, by leaderless single-key Paxos (CASPaxos).
//!
//! They decide what two gateways must never both win, such as a bucket's name.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{PartitionId, Stamp, mutation::rule};
use cobble_peers::{Error, Result};
use tokio::time::Instant;

use super::quorum::Fanout;
use crate::{
    Table,
    replica::calls::{Accept, Prepare},
};

/// How long a gateway keeps losing to others before it gives up.
const CONTEST_LIMIT: Duration = Duration::from_secs(30);
/// The least that rivals back off by, however short a round is.
const MIN_BACKOFF: Duration = Duration::from_millis(5);

/// A register's value, and the ballot that chose it. A later choice has a ballot with a later time.
#[derive(Clone, Debug)]
pub struct Agreed {
    pub ballot: Stamp,
    pub value: Bytes,
    /// Whether it was this call that had the value chosen under this ballot.
    pub is_new: bool,
}

impl Table {
    /// Replaces a register's value by what `change` makes of it, or leaves it if that is `None`, and returns the value
    /// now in force. `change` may run several times, and may be shown its own earlier result.
    pub async fn agree_on(
        self: &Arc<Self>,
        name: &[u8],
        mut change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Agreed>> {
        let (name, partition) = (Bytes::copy_from_slice(name), PartitionId::of(name, self.partitions()));
        let give_up = Instant::now() + CONTEST_LIMIT;
        let mut highest = Stamp::default();
        let mut losses = 0;
        while Instant::now() < give_up {
            let began = Instant::now();
            let ballot = Stamp::after(highest, self.peers.now(), self.peers.random());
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
                    return Ok(Some(Agreed { ballot, value, is_new: true }));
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
        tokio::time::sleep(window.mul_f64(self.peers.random() as f64 / u64::MAX as f64)).await;
    }

    /// A register's value, by quorum. It finishes a change that it finds half made.
    pub async fn read_register(self: &Arc<Self>, name: &[u8]) -> Result<Option<Agreed>> {
        let peek = || Prepare { name: Bytes::copy_from_slice(name), ballot: None };
        let votes = self.gather(PartitionId::of(name, self.partitions()), Fanout::All, peek).await?;
        let Some(latest) = votes.answers().filter_map(|register| register.accepted.as_ref()).max() else {
            return Ok(None);
        };
        // // Repair may copy an accepted value past a later promise, so only replicas with no later promise count as
        // having accepted it.
        let (ballot, value) = latest.clone();
        let is_chosen =
            votes.answers().all(|register| register.promised == ballot && register.accepted.as_ref() == Some(latest));
        if !is_chosen && rule("lookup_finishes_changes") {
            return self.agree_on(name, |_| None).await;
        }
        Ok(Some(Agreed { ballot, value, is_new: false }))
    }
}
