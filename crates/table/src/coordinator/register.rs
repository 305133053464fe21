//! Compare-and-set registers, by leaderless single-key Paxos (CASPaxos).
//!
//! They decide what two gateways must never both win, such as a bucket's name. [`lookup`](super::lookup) reads them.
//!
//! A node runs one ballot at a time for each register. The changes that wait for their turn [ride](super::riders) in it.
//!
//! Urgent changes have a queue of their own, as if they were another node's, so no member's request can hold them up.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    Ballot, Date, Key, Kind, NodeId, PartitionId,
    mutation::{reached, rule},
    register::{Fate, Step},
};
use cobble_peers::{
    Error, Result,
    paxos::{Decision, Phase, Stop, require_promises},
    requester::{is_urgent, last_look},
};
use futures::future::BoxFuture;
use tokio::sync::{Mutex, mpsc};

use super::{
    quorum::Fanout,
    riders::{Message, Proposal, Riders},
    ticket::{Precedence, Ticket},
};
use crate::{
    Table,
    replica::{
        calls::{Accept, Range},
        registers,
    },
};

/// A page of so many registers has at most 16 kB, and one more value.
const LISTED_AT_ONCE: u32 = 64;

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

impl Table {
    /// One page of a partition's registers, and where the next begins. Each is named with every round that a quorum has
    /// accepted, so none has a chosen value that is later than all of those.
    pub async fn rounds_of_registers(
        self: &Arc<Self>,
        partition: PartitionId,
        from: Bytes,
    ) -> Result<(Vec<(Bytes, u64)>, Option<Bytes>)> {
        let prefix = Bytes::from_static(&[Kind::REGISTER.0]);
        let range = Range { prefix, from, delimiter: None, limit: LISTED_AT_ONCE, seal: None };
        let votes = self.gather(partition, Fanout::Nearest, || range.clone()).await?;
        let rounds = votes
            .answers()
            .flat_map(|page| &page.rows)
            .map(|row| (row.suffix.clone(), Ballot::stored_as(row.stamp).round));
        Ok((rounds.collect(), votes.answers().filter_map(|page| page.cut.clone()).min()))
    }

    /// Replaces a register's value by what `change` makes of it, or leaves it if that is `None`. `change` may run several
    /// times, and may be shown its own earlier result. It takes effect at most once: if a ballot of it may have won, and
    /// [nobody can tell](super::lineage), it fails with [`Error::Overloaded`].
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
        mut change: impl FnMut(Option<&Bytes>) -> Option<Bytes> + Send,
    ) -> Result<Option<Changed>> {
        self.agree_boxed(name, known, &mut change).await
    }

    /// Compiled once, in this crate, and not again for each caller.
    #[inline(never)]
    fn agree_boxed<'a>(
        self: &'a Arc<Self>,
        name: &'a [u8],
        known: Option<Known>,
        change: Edit<'a>,
    ) -> BoxFuture<'a, Result<Option<Changed>>> {
        Box::pin(self.agree(name, known, change))
    }

    async fn agree(self: &Arc<Self>, name: &[u8], known: Option<Known>, change: Edit<'_>) -> Result<Option<Changed>> {
        let name = &Bytes::copy_from_slice(name);
        let is_apart = is_urgent() && rule("urgent_changes_queue_apart");
        let queues = if is_apart { &self.coordinator.urgent_changes } else { &self.coordinator.changes };
        let (riders, id) = (&**queues.enter(name), self.peers.random());
        let own = &Mutex::new(Own {
            change,
            known,
            ballot: Ballot::default(),
            proposed: None,
            carried_in: Vec::new(),
            value: Ok(None),
        });
        let propose = async {
            let _turn = if rule("changes_share_a_ballot") { Some(riders.turn.lock().await) } else { None };
            let key = Key::new(PartitionId::of(name, self.partitions()), Kind::REGISTER, &[name]);
            let goes_first = is_urgent() && rule("urgent_change_jumps");
            let ticket = self.new_ticket(if goes_first { Precedence::Urgent } else { Precedence::Ordinary });
            let (waiting, (has_lost, aboard, guests)) = (riders.ids(), Default::default());
            let change = Change { table: self, name, key, ticket, riders, id, own, has_lost, aboard, guests };
            let agreed = self.peers.propose(change, Ballot::default()).await;
            // Those that have waited through all of this would fail in the same way, one after another.
            if let Err(error @ (Error::NoQuorum { .. } | Error::Overloaded)) = &agreed {
                riders.end(&waiting, &Err(error.clone()));
            }
            agreed
        };
        let agreed = tokio::select! {
            biased;
            Some(agreed) = async { ride(self, (name, id), own, riders.join(id)).await }, if rule("changes_share_a_ballot") => Some(agreed?),
            agreed = propose => agreed?,
        };
        Ok(own.lock().await.value.clone()?.zip(agreed).map(|(value, agreed)| Changed { value, agreed }))
    }
}

type Edit<'e> = &'e mut (dyn FnMut(Option<&Bytes>) -> Option<Bytes> + Send);

/// One caller's change.
struct Own<'e> {
    change: Edit<'e>,
    known: Option<Known>,
    /// The ballot in which it was last applied. Only that one's outcome agrees with what `change` has last seen.
    ballot: Ballot,
    /// The first round in which it changed the value.
    proposed: Option<u64>,
    /// The round in which `change` last ran, and the later ones whose values were known to rest on that.
    carried_in: Vec<u64>,
    /// What it made there, or why it has been withdrawn for good.
    value: Result<Option<Bytes>>,
}

impl Own<'_> {
    /// The value that it must begin from, if the replicas have nothing as new.
    fn knows_better(&self, proposal: &Proposal) -> Option<&Known> {
        self.known.as_ref().filter(|known| Some(known.agreed.ballot.round) > proposal.base)
    }

    /// `fate` says whether the proposal's value rests on this change already. It leaves the proposal as it is if it fails.
    async fn apply(&mut self, proposal: &mut Proposal, fate: Fate) -> Result<()> {
        self.ballot = proposal.ballot;
        self.value.clone()?;
        if matches!(fate, Fate::Made(round) if self.carried_in.contains(&round)) {
            reached("change_was_made_in_a_lost_ballot");
            self.carried_in.push(proposal.ballot.round);
            return Ok(());
        }
        self.carried_in = vec![proposal.ballot.round];
        let value = (self.change)(proposal.value.as_ref()).or_else(|| proposal.value.clone());
        if value != proposal.value {
            let may_go_on = if fate == Fate::NotMade {
                last_look(proposal.unchanged_for).await
            } else {
                reached("change_is_in_doubt");
                Err(Error::Overloaded)
            };
            may_go_on.inspect_err(|error| self.value = Err(error.clone()))?;
            self.proposed.get_or_insert(proposal.ballot.round);
            (proposal.value, proposal.unchanged_for) = (value.clone(), Duration::ZERO);
        }
        self.value = Ok(value);
        Ok(())
    }
}

/// Takes part in other changes' ballots, until one of those has ended.
async fn ride(
    table: &Table,
    (name, id): (&Bytes, u64),
    own: &Mutex<Own<'_>>,
    mut messages: mpsc::UnboundedReceiver<Message>,
) -> Option<Result<Agreed>> {
    // Each try may cost a probe, of which a client takes only a few. One that is too far away waits for a ballot of its own.
    let mut tries_left = 2;
    loop {
        let (message, mut own) = (messages.recv().await?, own.lock().await);
        match message {
            Message::Apply(mut proposal, next) => {
                // A ballot cannot wait while a rider asks the replicas.
                let lineage = &table.coordinator.lineage;
                let fate = own.proposed.map_or(Fate::NotMade, |it| lineage.fate_of(name, id, it, proposal.base));
                if tries_left > 0
                    && fate != Fate::Unknown
                    && !next.is_closed()
                    && proposal.ballot > own.ballot
                    && own.knows_better(&proposal).is_none()
                {
                    match own.apply(&mut proposal, fate).await {
                        Ok(()) => tries_left -= u8::from(next.send(proposal).is_err()),
                        Err(withdrawn) => return Some(Err(withdrawn)),
                    }
                }
            }
            Message::Ended(Ok(agreed)) if agreed.ballot != own.ballot && rule("rider_heeds_only_its_last_ballot") => {}
            Message::Ended(outcome) => return Some(outcome),
        }
    }
}

/// The ballots of one change, and of those that ride with it.
struct Change<'a, 'e> {
    table: &'a Arc<Table>,
    name: &'a Bytes,
    key: Key,
    ticket: Arc<Ticket>,
    riders: &'a Riders,
    id: u64,
    own: &'a Mutex<Own<'e>>,
    has_lost: bool,
    /// The riders of the latest ballot, on this node and on others.
    aboard: Vec<u64>,
    guests: Vec<(NodeId, Vec<u64>)>,
}

impl Decision for Change<'_, '_> {
    type Value = Bytes;
    type Outcome = Option<Agreed>;

    async fn prepare(&mut self, ballot: Ballot) -> Phase<Bytes, Self> {
        let (table, name, has_rivals) = (self.table, self.name, std::mem::replace(&mut self.has_lost, true));
        self.ticket.enter(&self.key);
        let prepare = || registers::Prepare { name: name.clone(), ballot, ticket: self.ticket.number() };
        let promises = table.gather(self.key.partition, Fanout::All, prepare).await?;
        require_promises(ballot, promises.answers().map(|register| register.promised))?;
        let current = promises.answers().filter_map(|register| register.accepted.clone()).max();
        let after = |current: Option<(Ballot, Bytes)>| {
            let (base, value) = current.map(|(ballot, value)| (ballot.round, value)).unzip();
            Proposal {
                ballot,
                base,
                value,
                unchanged_for: table.peers.date().since(Date::from_micros(base.unwrap_or(0))),
            }
        };
        let (mut proposal, mut own) = (after(current), self.own.lock().await);
        if own.ballot > ballot {
            return Err(Stop::Outbid(own.ballot));
        } else if let Some(Known { agreed, is_in_doubt }) = own.knows_better(&proposal) {
            if *is_in_doubt && proposal.value.is_none() {
                return Err(Error::NoQuorum { unreachable: Vec::new() }.into());
            } else if agreed.ballot.round >= ballot.round {
                return Err(Stop::Outbid(agreed.ballot));
            }
            proposal = after(Some((agreed.ballot, agreed.value.clone())));
        }
        // A change that is withdrawn still carries the riders, or a row of such would keep them waiting.
        let fate = match own.proposed {
            Some(round) => table.trace_change(name, self.id, round, proposal.base).await,
            None => Fate::NotMade,
        };
        let is_wanted = own.apply(&mut proposal, fate).await.is_ok();
        drop(own);
        self.aboard = self.riders.board(&mut proposal, Some(self.id)).await;
        let tours = has_rivals && !is_urgent() && rule("site_shares_a_ballot");
        self.guests = if tours { table.tour_site(name, &mut proposal).await } else { Vec::new() };
        let guests = self.guests.iter().flat_map(|(_, ids)| ids);
        let changes = Vec::from_iter(self.aboard.iter().chain(guests).copied().chain(is_wanted.then_some(self.id)));
        let value = proposal.value.filter(|_| !changes.is_empty()).ok_or(Stop::Done(None))?;
        table.announce_step(name, Step { round: ballot.round, base: proposal.base, changes });
        Ok(value)
    }

    async fn accept(&mut self, ballot: Ballot, value: &Bytes) -> Phase<(), Self> {
        let name = self.name;
        let accept = || Accept { name: name.clone(), ballot, value: value.clone() };
        self.ticket.use_turn();
        require_promises(ballot, self.table.gather(self.key.partition, Fanout::All, accept).await?.answers().copied())
    }

    async fn commit(&mut self, ballot: Ballot, value: Bytes) -> Phase<Option<Agreed>, Self> {
        let agreed = Agreed { ballot, value };
        self.riders.end(&self.aboard, &Ok(agreed.clone()));
        self.table.tell_guests(self.name, std::mem::take(&mut self.guests), &agreed);
        // It may have boarded another node's ballot meanwhile.
        require_promises(ballot, [self.own.lock().await.ballot].into_iter())?;
        Ok(Some(agreed))
    }

    fn has_a_place(&self) -> bool {
        true
    }
}
