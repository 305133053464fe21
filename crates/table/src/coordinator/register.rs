//! Compare-and-set registers, by leaderless single-key Paxos (CASPaxos).
//!
//! They decide what two gateways must never both win, such as a bucket's name. [`lookup`](super::lookup) reads them.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{Ballot, Date, PartitionId};
use cobble_peers::{
    Result,
    paxos::{Decision, Phase, Stop, require_promises},
    requester::last_look,
};

use super::quorum::Fanout;
use crate::{
    Table,
    replica::calls::{Accept, Prepare},
};

/// A register's value, and the ballot that chose it. A later choice has a ballot of a later round.
#[derive(Clone, Debug)]
pub struct Agreed {
    pub ballot: Ballot,
    pub value: Bytes,
}

impl Table {
    /// Replaces a register's value by what `change` makes of it, or leaves it if that is `None`, and returns the value
    /// now in force. `change` may run several times, and may be shown its own earlier result.
    pub async fn agree_on(
        self: &Arc<Self>,
        name: &[u8],
        change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Agreed>> {
        let (name, partition) = (Bytes::copy_from_slice(name), PartitionId::of(name, self.partitions()));
        self.peers.propose(Change { table: self, name, partition, change }, Ballot::default()).await
    }
}

struct Change<'a, F> {
    table: &'a Arc<Table>,
    name: Bytes,
    partition: PartitionId,
    change: F,
}

impl<F: FnMut(Option<&Bytes>) -> Option<Bytes> + Send> Decision for Change<'_, F> {
    type Value = Bytes;
    type Outcome = Option<Agreed>;

    async fn prepare(&mut self, ballot: Ballot) -> Phase<Bytes, Self> {
        let name = &self.name;
        let prepare = || Prepare { name: name.clone(), ballot: Some(ballot) };
        let promises = self.table.gather(self.partition, Fanout::All, prepare).await?;
        require_promises(ballot, promises.answers().map(|register| register.promised))?;
        let current = promises.answers().filter_map(|register| register.accepted.as_ref()).max();
        let (changed_at, current) = current.map(|(ballot, value)| (ballot.round, value)).unzip();
        let value = (self.change)(current).or_else(|| current.cloned()).ok_or(Stop::Done(None))?;
        if Some(&value) != current {
            last_look(self.table.peers.now().since(Date::from_micros(changed_at.unwrap_or(0)))).await?;
        }
        Ok(value)
    }

    async fn accept(&mut self, ballot: Ballot, value: &Bytes) -> Phase<(), Self> {
        let name = &self.name;
        let accept = || Accept { name: name.clone(), ballot, value: value.clone() };
        require_promises(ballot, self.table.gather(self.partition, Fanout::All, accept).await?.answers().copied())
    }

    async fn commit(&mut self, ballot: Ballot, value: Bytes) -> Phase<Option<Agreed>, Self> {
        Ok(Some(Agreed { ballot, value }))
    }
}
