//! The changes of one register that wait in one site **ride** in the ballot of whichever of them has its turn.
//!
//! After the promises, each is handed the value that the one before it has made. To the replicas that is one change. Each
//! runs in its own caller's task, so it is judged as that caller's, and any may be given up without harm to the others.
//!
//! Invariant: a change is told that a ballot has ended only if the value of that ballot went through it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Ballot, NodeId};
use cobble_peers::{
    Result,
    rpc::{Call, Router},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout},
};

use super::Agreed;
use crate::Table;

/// How long a ballot waits for a rider's last look, which seldom waits for anything, or for all riders of another node.
/// Slower ones get a later ballot.
const BOARDING: Duration = Duration::from_millis(100);
/// How long it goes on from node to node.
const LONGEST_TOUR: Duration = Duration::from_millis(400);

/// A value on its way through the changes of one ballot.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Proposal {
    pub ballot: Ballot,
    /// The round in which the value that it began with was accepted.
    pub base: Option<u64>,
    pub value: Option<Bytes>,
    pub unchanged_for: Duration,
}

pub(super) enum Message {
    /// The answer is the proposal after this change. There is none if the change stays behind.
    Apply(Proposal, oneshot::Sender<Proposal>),
    Ended(Result<Agreed>),
}

/// This node's changes of one register.
#[derive(Default)]
pub(super) struct Riders {
    /// The one that holds it is this node's proposer.
    pub turn: tokio::sync::Mutex<()>,
    waiting: Mutex<Vec<(u64, mpsc::UnboundedSender<Message>)>>,
}

impl Riders {
    /// A change waits for as long as it keeps its messages. It gets at most two from each ballot.
    pub(super) fn join(&self, id: u64) -> mpsc::UnboundedReceiver<Message> {
        let (rider, messages) = mpsc::unbounded_channel();
        self.waiting.lock().push((id, rider));
        messages
    }

    pub(super) fn ids(&self) -> Vec<u64> {
        let mut waiting = self.waiting.lock();
        waiting.retain(|(_, rider)| !rider.is_closed());
        waiting.iter().map(|(id, _)| *id).collect()
    }

    fn send(&self, id: u64, message: Message) {
        if let Some((_, rider)) = self.waiting.lock().iter().find(|(it, _)| *it == id) {
            drop(rider.send(message));
        }
    }

    /// Passes the proposal through each change but the proposer's own, and returns those that ride in it.
    pub(super) async fn board(&self, proposal: &mut Proposal, proposer: Option<u64>) -> Vec<u64> {
        let mut aboard = Vec::new();
        for id in self.ids().into_iter().filter(|&id| Some(id) != proposer) {
            let (next, applied) = oneshot::channel();
            self.send(id, Message::Apply(proposal.clone(), next));
            if let Ok(Ok(applied)) = timeout(BOARDING, applied).await {
                *proposal = applied;
                aboard.push(id);
            }
        }
        aboard
    }

    pub(super) fn end(&self, ids: &[u64], outcome: &Result<Agreed>) {
        ids.iter().for_each(|&id| self.send(id, Message::Ended(outcome.clone())));
    }
}

/// Passes a proposal through the changes that wait on another node.
#[derive(Serialize, Deserialize)]
struct Board {
    name: Bytes,
    proposal: Proposal,
}

impl Call for Board {
    const ID: u8 = 182;
    type Reply = Option<(Proposal, Vec<u64>)>;
}

/// The ballot of these riders has chosen this value. If they do not hear of it, they find their changes made in the next.
#[derive(Serialize, Deserialize)]
struct Alight {
    name: Bytes,
    riders: Vec<u64>,
    ballot: Ballot,
    value: Bytes,
}

impl Call for Alight {
    const ID: u8 = 183;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, Board { name, mut proposal }| async move {
        let aboard = table.coordinator.changes.enter(&name).board(&mut proposal, None).await;
        Ok((!aboard.is_empty()).then_some((proposal, aboard)))
    });
    router.on(|table, _, Alight { name, riders, ballot, value }| async move {
        table.coordinator.changes.enter(&name).end(&riders, &Ok(Agreed { ballot, value }));
        Ok(())
    });
}

impl Table {
    /// Passes the proposal through the other nodes of this site, and returns the riders of each.
    pub(super) async fn tour_site(self: &Arc<Self>, name: &Bytes, proposal: &mut Proposal) -> Vec<(NodeId, Vec<u64>)> {
        let (began, mut guests) = (Instant::now(), Vec::new());
        for node in self.peers.site_mates() {
            let board = Board { name: name.clone(), proposal: proposal.clone() };
            if self.peers.is_up(node)
                && began.elapsed() < LONGEST_TOUR
                && let Ok(Ok(Some((applied, riders)))) = timeout(BOARDING, self.peers.call(node, &board)).await
            {
                *proposal = applied;
                guests.push((node, riders));
            }
        }
        guests
    }

    pub(super) fn tell_guests(&self, name: &Bytes, guests: Vec<(NodeId, Vec<u64>)>, Agreed { ballot, value }: &Agreed) {
        for (node, riders) in guests {
            let call =
                self.peers.call(node, &Alight { name: name.clone(), riders, ballot: *ballot, value: value.clone() });
            self.peers.straggle(async { drop(call.await) });
        }
    }
}
