//! Compare-and-set registers, by leaderless single-key Paxos (CASPaxos).
//!
//! They decide what two gateways must never both win, such as a bucket's name. [`lookup`](super::lookup) reads them.
//!
//! A node runs one ballot at a time for each register. The changes that wait for their turn **ride** in it: after the
//! promises, each is handed the value that the one before it has made. Each runs in its own caller's task, so it is judged
//! as that caller's, and any of them may be given up without harm to the others.
//!
//! Urgent changes have a queue of their own, as if they were another node's, so no member's request can hold them up.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Ballot, Date, PartitionId, mutation::rule};
use cobble_peers::{
    Error, Result,
    paxos::{Decision, Phase, Stop, require_promises},
    requester::{is_urgent, last_look},
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::quorum::Fanout;
use crate::{
    Table,
    replica::calls::{Accept, Prepare, Register},
};

/// How long a ballot waits for a rider's last look, which seldom waits for anything. A slower one gets a later ballot.
const BOARDING: Duration = Duration::from_millis(100);

/// A register's value, and the ballot that chose it. A later choice has a ballot of a later round.
#[derive(Clone, Debug)]
pub struct Agreed {
    pub ballot: Ballot,
    pub value: Bytes,
}

/// A value that was chosen before a change began. After an accepted loss, the replicas may lack it.
pub struct Known {
    pub agreed: Agreed,
    /// It may have been deleted so long ago that only the lost replicas still knew.
    pub is_in_doubt: bool,
}

/// The outcome of one change.
pub struct Changed {
    /// The value as this change left it.
    pub value: Bytes,
    /// The value after the last change of the same ballot.
    pub agreed: Agreed,
}

/// This node's changes of one register.
#[derive(Default)]
pub(super) struct Queue {
    turn: tokio::sync::Mutex<()>,
    riders: Mutex<Vec<Rider>>,
}

/// It is sent one message at a time, and is closed once its change has ended or has got its own turn.
type Rider = mpsc::UnboundedSender<Message>;

enum Message {
    Apply(Draft, oneshot::Sender<Draft>),
    /// Of the ballot in which it was last applied.
    Ended(Result<Agreed>),
}

/// A value on its way through the changes of one ballot.
#[derive(Clone)]
struct Draft {
    value: Option<Bytes>,
    unchanged_for: Duration,
}

impl Queue {
    fn riders(&self) -> Vec<Rider> {
        let mut riders = self.riders.lock();
        riders.retain(|rider| !rider.is_closed());
        riders.clone()
    }
}

/// `None` if the rider has gone, or is slow.
async fn apply_in(rider: &Rider, draft: Draft) -> Option<Draft> {
    let (next, applied) = oneshot::channel();
    rider.send(Message::Apply(draft, next)).ok()?;
    timeout(BOARDING, applied).await.ok()?.ok()
}

impl Table {
    /// Replaces a register's value by what `change` makes of it, or leaves it if that is `None`. `change` may run several
    /// times, and may be shown its own earlier result.
    pub async fn agree_on(
        self: &Arc<Self>,
        name: &[u8],
        change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Changed>> {
        self.agree_after(name, None, change).await
    }

    /// The same, but it begins from `known` if the replicas have nothing as new.
    pub async fn agree_after(
        self: &Arc<Self>,
        name: &[u8],
        known: Option<Known>,
        change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Changed>> {
        let name = &Bytes::copy_from_slice(name);
        let is_apart = is_urgent() && rule("urgent_changes_queue_apart");
        let queues = if is_apart { &self.coordinator.urgent_changes } else { &self.coordinator.changes };
        let (queue, mut own) = (queues.enter(name), Own { change, value: Ok(None) });
        let (rider, mut messages) = mpsc::unbounded_channel();
        queue.riders.lock().push(rider);
        let mut turn = pin!(queue.turn.lock());
        let _turn = loop {
            tokio::select! {
                biased;
                Some(message) = messages.recv() => match message {
                    Message::Apply(mut draft, next) => {
                        own.apply(&mut draft).await?;
                        drop(next.send(draft));
                    }
                    Message::Ended(agreed) => return own.outcome(Some(agreed?)),
                },
                turn = &mut turn => break Some(turn),
                () = async {}, if !rule("changes_share_a_ballot") => break None,
            }
        };
        drop(messages);

        let (waiting, partition) = (queue.riders(), PartitionId::of(name, self.partitions()));
        let (riders, was_at_rest) = (Vec::new(), false);
        let change = Change { table: self, name, known, partition, queue: &queue, own: &mut own, riders, was_at_rest };
        let agreed = self.peers.propose(change, Ballot::default()).await;
        // Those that have waited through all of this would fail in the same way, one after another.
        if let Err(error @ (Error::NoQuorum { .. } | Error::Overloaded)) = &agreed {
            waiting.iter().for_each(|rider| drop(rider.send(Message::Ended(Err(error.clone())))));
        }
        own.outcome(agreed?)
    }
}

/// One caller's change.
struct Own<F> {
    change: F,
    /// What it last made, or why it has been withdrawn for good.
    value: Result<Option<Bytes>>,
}

impl<F: FnMut(Option<&Bytes>) -> Option<Bytes> + Send> Own<F> {
    /// Leaves the draft as it is if it fails.
    async fn apply(&mut self, draft: &mut Draft) -> Result<()> {
        self.value.clone()?;
        let value = (self.change)(draft.value.as_ref()).or_else(|| draft.value.clone());
        if value != draft.value {
            last_look(draft.unchanged_for).await.inspect_err(|error| self.value = Err(error.clone()))?;
            *draft = Draft { value: value.clone(), unchanged_for: Duration::ZERO };
        }
        self.value = Ok(value);
        Ok(())
    }

    fn outcome(self, agreed: Option<Agreed>) -> Result<Option<Changed>> {
        Ok(self.value?.zip(agreed).map(|(value, agreed)| Changed { value, agreed }))
    }
}

struct Change<'a, F> {
    table: &'a Arc<Table>,
    name: &'a Bytes,
    known: Option<Known>,
    partition: PartitionId,
    queue: &'a Queue,
    own: &'a mut Own<F>,
    /// Those that were applied in the latest ballot.
    riders: Vec<Rider>,
    /// Whether the latest promises showed no ballot under way.
    was_at_rest: bool,
}

impl<F: FnMut(Option<&Bytes>) -> Option<Bytes> + Send> Decision for Change<'_, F> {
    type Value = Bytes;
    type Outcome = Option<Agreed>;

    async fn prepare(&mut self, ballot: Ballot) -> Phase<Bytes, Self> {
        let name = self.name;
        let prepare = || Prepare { name: name.clone(), ballot: Some(ballot) };
        let promises = self.table.gather(self.partition, Fanout::All, prepare).await?;
        let is_at_rest = |it: &Register| it.accepted.as_ref().is_some_and(|(accepted, _)| *accepted == it.promised);
        self.was_at_rest = promises.answers().all(is_at_rest);
        require_promises(ballot, promises.answers().map(|register| register.promised))?;
        let current = promises.answers().filter_map(|register| register.accepted.as_ref()).max();
        let (mut changed_at, mut value) = current.map(|(ballot, value)| (ballot.round, value.clone())).unzip();
        if let Some(known) = self.known.as_ref().filter(|known| Some(known.agreed.ballot.round) > changed_at) {
            if known.is_in_doubt && value.is_none() {
                return Err(Error::NoQuorum { unreachable: Vec::new() }.into());
            } else if known.agreed.ballot.round >= ballot.round {
                return Err(Stop::Outbid(known.agreed.ballot));
            }
            (changed_at, value) = (Some(known.agreed.ballot.round), Some(known.agreed.value.clone()));
        }
        let unchanged_for = self.table.peers.date().since(Date::from_micros(changed_at.unwrap_or(0)));
        let mut draft = Draft { value, unchanged_for };
        // A change that is withdrawn still carries the riders, or a row of such would keep them waiting.
        let is_wanted = self.own.apply(&mut draft).await.is_ok();
        self.riders.clear();
        for rider in self.queue.riders() {
            if let Some(applied) = apply_in(&rider, draft.clone()).await {
                draft = applied;
                self.riders.push(rider);
            }
        }
        draft.value.filter(|_| is_wanted || !self.riders.is_empty()).ok_or(Stop::Done(None))
    }

    async fn accept(&mut self, ballot: Ballot, value: &Bytes) -> Phase<(), Self> {
        let name = self.name;
        let accept = || Accept { name: name.clone(), ballot, value: value.clone() };
        require_promises(ballot, self.table.gather(self.partition, Fanout::All, accept).await?.answers().copied())
    }

    async fn commit(&mut self, ballot: Ballot, value: Bytes) -> Phase<Option<Agreed>, Self> {
        let agreed = Agreed { ballot, value };
        self.riders.iter().for_each(|rider| drop(rider.send(Message::Ended(Ok(agreed.clone())))));
        Ok(Some(agreed))
    }

    fn has_met_a_rival(&self, losses: u32) -> bool {
        // A second ballot is above all that the first has met, so only a rival can make it lose.
        !self.was_at_rest || losses > 0
    }

    fn is_urgent(&self) -> bool {
        is_urgent()
    }
}
