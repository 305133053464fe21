//! The Paxos proposer for layouts: it proposes the step to the next epoch, and tells all nodes what was decided.
//!
//! Once the voters can make no quorum, an accepted loss asks the **survivors** instead: all nodes that are not gone, with a vote
//! or without. Each must agree. So two such elections meet, and neither overlooks a step that some living node has learnt.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    Ballot, Epoch, Layout, NodeId,
    layout::{Step, Vote, Voters},
    mutation,
};
use cobble_peers::{
    paxos::{Decision, Phase, Stop, require_promises},
    quorum::{Calls, Event, Plan, Round, gather},
    rpc::{Call, Failure, Refusal, Router},
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::voter::{RequestVote, VoterState};
use crate::{Cluster, Error, Result};

/// How long one round waits for its quorum: a layout of 1,000 nodes for each of [`VOTERS_PER_LIMIT`], over 5 Mbit/s.
const ROUND_LIMIT: Duration = Duration::from_secs(8);
const VOTERS_PER_LIMIT: usize = 36;
/// The survivors' ballots lie above this, and so above any date. A proposal that has the promises of voters that have died since
/// must not come between them.
const SURVIVORS_FLOOR: Ballot = Ballot { round: 1 << 62, random: 0 };
/// How long the proposer waits for its decision to spread before it returns. Heartbeats carry it to whoever misses it.
const SPREAD_WAIT: Duration = Duration::from_secs(2);

/// The decision on the step that follows `base`.
pub(crate) struct Election<'a> {
    cluster: &'a Arc<Cluster>,
    /// Empty before the first layout.
    base: Arc<Layout>,
    voters: Voters,
    /// Whether this node has found that `base` names it in a life that is over.
    is_reborn: bool,
    /// They take the place of the voters.
    survivors: Option<&'a BTreeSet<NodeId>>,
}

#[derive(Serialize, Deserialize)]
struct Announce {
    base: Epoch,
    step: Step,
    /// Whether the receiver should tell the rest of its site.
    relay: bool,
}

impl Call for Announce {
    const ID: u8 = 35;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, from, Announce { base, step, relay }| async move {
        let known = cluster.table.newest_layout().unwrap_or_default();
        if known.epoch == base {
            cluster.table.learn_layout(step.take_from(&known))?;
        }
        cluster.table.reach_epoch(from, base.next()).await;
        if relay {
            cluster.poll(cluster.site_mates(), &Announce { base, step, relay: false }).await;
        }
        Ok(())
    });
}

impl Cluster {
    /// Starts the election of the step after `base`.
    pub(crate) fn election<'a>(self: &'a Arc<Self>, base: Arc<Layout>) -> Election<'a> {
        let voters = match base.version {
            0 => Voters::choose(&self.joined_nodes(), |node| node == self.founder()),
            _ => base.voters(),
        };
        Election { cluster: self, base, voters, is_reborn: false, survivors: None }
    }

    /// Catches up with the layout. Afterwards [`Self::layout`] is no older than any that a node held when this was
    /// called. If this node had lost its right to vote with its disk, it has that back too.
    pub(crate) async fn latest_layout(self: &Arc<Self>) -> Result<()> {
        self.catch_up_with_layout(true).await
    }

    /// Fewer voters can show which layout is the latest than can give a vote back.
    pub(crate) async fn catch_up_with_layout(self: &Arc<Self>, needs_vote: bool) -> Result<()> {
        loop {
            let mut election = self.election(self.layout().unwrap_or_default());
            let votes = match election.look().await {
                Ok(votes) => votes,
                Err(Stop::Failed(error)) => return Err(error),
                Err(Stop::Done(()) | Stop::Outbid(_)) => continue,
            };
            let rebirth = self.rebirth(&election.base).await?;
            election.is_reborn = rebirth.is_some() && mutation::rule("reborn_voter_breaks_a_tie");
            let is_pending = Vote::pending(votes).is_some();
            if (rebirth.is_some() || is_pending)
                && let Err(error) = election.decide(rebirth).await
                && (needs_vote || is_pending)
            {
                return Err(error);
            }
            if self.table.epoch() == election.base.epoch {
                return Ok(());
            }
        }
    }
}

/// One request to all voters.
struct Canvass<'a, F> {
    election: &'a Election<'a>,
    ballot: Ballot,
    enough: F,
    deadline: Instant,
    calls: Calls<VoterState>,
    votes: BTreeMap<NodeId, Vote<Step>>,
}

impl<F: Fn(&[NodeId]) -> bool> Round for Canvass<'_, F> {
    type Vote = VoterState;
    type Outcome = Result<Vec<Vote<Step>>, Stop<()>>;

    fn calls(&mut self) -> &mut Calls<VoterState> {
        &mut self.calls
    }

    fn plan(&mut self) -> Result<Plan<Self::Outcome>> {
        let promised = self.votes.values().map(|vote| vote.promised).filter(|_| self.ballot != Ballot::default());
        let outcome = if let Err(outbid) = require_promises(self.ballot, promised) {
            Err(outbid)
        } else if !self.votes.is_empty() && (self.enough)(&Vec::from_iter(self.votes.keys().copied())) {
            Ok(std::mem::take(&mut self.votes).into_values().collect())
        } else if self.election.cluster.table.epoch() > self.election.base.epoch {
            Err(Stop::Done(()))
        } else if self.calls.is_idle() || Instant::now() >= self.deadline {
            return Err(self.shortfall());
        } else {
            return Ok(Plan::Wait(Some(self.deadline)));
        };
        Ok(Plan::Done(outcome))
    }

    fn hear(&mut self, event: Event<VoterState>) {
        if let Event::Done(node, Ok(state)) = event
            && self.election.counts(node, &state)
        {
            self.votes.insert(node, state.vote);
        }
    }

    fn shortfall(&self) -> Error {
        self.election.shortfall(&Vec::from_iter(self.votes.keys().copied()))
    }
}

struct Proposal<'a> {
    election: &'a Election<'a>,
    /// `None` only finishes what another node has begun.
    step: Option<Step>,
}

impl Decision for Proposal<'_> {
    type Value = Step;
    type Outcome = ();

    async fn prepare(&mut self, ballot: Ballot) -> Phase<Step, Self> {
        let promises = self.election.canvass(ballot, None).await?;
        let pending = Vote::pending(promises).filter(|_| mutation::rule("adopt_pending_step"));
        pending.or(self.step.clone()).ok_or(Stop::Done(()))
    }

    async fn accept(&mut self, ballot: Ballot, step: &Step) -> Phase<(), Self> {
        self.election.canvass(ballot, Some(step.clone())).await.map(drop)
    }

    async fn commit(&mut self, _: Ballot, step: Step) -> Phase<(), Self> {
        Ok(self.election.announce(step).await?)
    }
}

impl<'a> Election<'a> {
    /// Has the `survivors` decide, if there are any. That is safe only if all other nodes never run again.
    pub(super) fn among(self, survivors: Option<&'a BTreeSet<NodeId>>) -> Self {
        Self { survivors, ..self }
    }

    /// Runs Paxos and adopts the decided step: one that may have been chosen already, and otherwise `proposal`.
    pub(super) async fn decide(&self, proposal: Option<Step>) -> Result<()> {
        let floor = if self.survivors.is_some() { SURVIVORS_FLOOR } else { Ballot::default() };
        self.cluster.peers.propose(Proposal { election: self, step: proposal }, floor).await
    }

    async fn canvass(&self, ballot: Ballot, step: Option<Step>) -> Result<Vec<Vote<Step>>, Stop<()>> {
        self.gather(RequestVote { base: self.base.epoch, ballot, step }, |voted| self.is_quorum(voted)).await
    }

    /// Fails unless enough voters answer to decide a step, or one has been decided. It changes no vote.
    pub(crate) async fn require_a_quorum(&self) -> Result<()> {
        match self.canvass(Ballot::default(), None).await {
            Err(Stop::Failed(error)) => Err(error),
            _ => Ok(()),
        }
    }

    /// Reads enough votes to meet every quorum, and changes none.
    async fn look(&self) -> Result<Vec<Vote<Step>>, Stop<()>> {
        let cluster = self.cluster;
        let is_first = self.base.version == 0;
        if is_first && cluster.nodes().len() == 1 {
            let is_new_founder = cluster.founder() == cluster.id() && cluster.contacts().is_empty();
            return if is_new_founder { Ok(Vec::new()) } else { Err(Error::NoLayout.into()) };
        }
        // No voter's life is recorded before the first layout, so this node cannot tell whether it has forgotten a
        // vote.
        let is_unheard = |voted: &[NodeId], node| !voted.contains(&node) || (is_first && node == cluster.id());
        let enough = |voted: &[NodeId]| self.voters.meet_every_quorum(|node| !is_unheard(voted, node));
        self.gather(RequestVote { base: self.base.epoch, ballot: Ballot::default(), step: None }, enough).await
    }

    /// It is done as soon as this node holds a later epoch than `base`.
    async fn gather(
        &self,
        request: RequestVote,
        enough: impl Fn(&[NodeId]) -> bool,
    ) -> Result<Vec<Vote<Step>>, Stop<()>> {
        let (asked, limit): (Vec<NodeId>, _) = match self.survivors {
            Some(all) => (all.iter().copied().collect(), ROUND_LIMIT * all.len().div_ceil(VOTERS_PER_LIMIT) as u32),
            None => (self.voters.nodes().collect(), ROUND_LIMIT),
        };
        let mut calls = Calls::default();
        for node in asked {
            let (table, call) = (self.cluster.table.clone(), self.cluster.peers.call(node, &request));
            calls.start(node, None, async move {
                let reply = call.await;
                if let Err(Failure::Refused(Refusal::NewerLayout(epoch))) = reply {
                    table.reach_epoch(node, epoch).await;
                }
                reply
            });
        }
        let (ballot, deadline, votes) = (request.ballot, Instant::now() + limit, BTreeMap::new());
        gather(&mut Canvass { election: self, ballot, enough, deadline, calls, votes }).await?
    }

    /// Whether these voters may decide. A first layout also needs the founder, the one node that all others have heard
    /// of.
    fn is_quorum(&self, voted: &[NodeId]) -> bool {
        if let Some(survivors) = self.survivors {
            return survivors.iter().all(|node| voted.contains(node)) || !mutation::rule("every_survivor_votes");
        }
        if self.is_reborn {
            return self.voters.suffice_for_rebirth(self.cluster.id(), |node| voted.contains(&node));
        }
        self.voters.is_quorum(|node| voted.contains(&node))
            && (self.base.version > 0
                || voted.contains(&self.cluster.founder())
                || !mutation::rule("first_layout_needs_founder"))
    }

    fn counts(&self, node: NodeId, voter_state: &VoterState) -> bool {
        self.survivors.is_some()
            || self.base.voter(node).is_none_or(|voter| voter.life == voter_state.life)
            || !mutation::rule("vote_dies_with_disk")
    }

    fn shortfall(&self, voted: &[NodeId]) -> Error {
        if let Some(survivors) = self.survivors {
            let missing = Vec::from_iter(survivors.iter().copied().filter(|node| !voted.contains(node)));
            return Error::Refused(format!(
                "every node that is left must agree, and {} could not; run this again. If a node has a failing disk, stop \
                 it and remove it first",
                self.cluster.named(&missing)
            ));
        }
        if self.voters.is_quorum(|node| voted.contains(&node)) && !self.is_quorum(voted) {
            return Error::Refused("the first layout needs the node that founded the cluster; start it".into());
        }
        Error::NoQuorum { unreachable: self.voters.absent_sites(|node| voted.contains(&node)) }
    }

    async fn announce(&self, step: Step) -> Result<()> {
        let cluster = self.cluster;
        cluster.table.adopt_layout(step.take_from(&self.base)).await?;
        let announce = Announce { base: self.base.epoch, step, relay: true };
        let sites = cluster.links().into_iter().filter(|link| link.up);
        let relays = sites.filter_map(|link| cluster.peers.relays(&link.site).first().copied());
        let calls: Vec<_> = relays.map(|relay| cluster.peers.call(relay, &announce)).collect();
        let _ = timeout(SPREAD_WAIT, join_all(calls)).await;
        Ok(())
    }
}
