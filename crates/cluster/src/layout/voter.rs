//! A node as a Paxos acceptor for layouts. It stores one vote, and its **life**: a random number that identifies this
//! disk's memory.
//!
//! Invariant: every vote cast in one life is remembered. The life lies in the same row as the vote, so an empty disk
//! has a new one, and an old disk is given a new one before it votes again. The layout names each voter's life, so a
//! voter that has forgotten its vote no longer counts.

use std::{sync::Arc, time::Duration};

use cobble_model::{
    Ballot, Epoch, LayoutNode, NodeId,
    format::leading_fields,
    layout::{Layout, LayoutVoter, MoveProgressStep, Step, Vote, Voters},
    mutation, record,
};
use cobble_peers::rpc::{Call, Refusal, Router};
use cobble_table::replica::rows::{self, Keyspace};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{
    Cluster, Error, Result,
    gossip::names::{LIFE, name_of},
};

/// How often a voter checks that the layout names its present life.
const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Stands for the life of a voter that could not be asked and has published none. It names its own when it returns.
const UNKNOWN_LIFE: u64 = 0;

/// What a voter keeps on disk. The first two fields are also read without the rest.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct VoterState {
    pub life: u64,
    /// The life in this node's log position, which rises when its disk turns out to be old.
    disk: u32,
    /// The vote is on the step that follows this epoch.
    base: Epoch,
    pub vote: Vote<Step>,
}

record!(const LEDGER: VoterState = "vote on the next epoch");
record!(const PUBLISHED_LIFE: u64 = "life of a voter");

/// Asks for a promise, or with a `step` for its acceptance. The reply shows the ballot that is promised now.
#[derive(Serialize, Deserialize)]
pub(super) struct RequestVote {
    pub base: Epoch,
    pub ballot: Ballot,
    pub step: Option<Step>,
}

impl Call for RequestVote {
    const ID: u8 = 33;
    type Reply = VoterState;
}

#[derive(Serialize, Deserialize)]
pub(super) struct AskLife;

impl Call for AskLife {
    const ID: u8 = 34;
    type Reply = u64;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(vote);
    router.on(|cluster, _, AskLife| async move { cluster.life().await });
}

async fn vote(cluster: Arc<Cluster>, proposer: NodeId, canvass: RequestVote) -> Result<VoterState, Refusal> {
    let RequestVote { base, ballot, step } = canvass;
    // A node that has accepted a trust list has cast its last vote on the layouts from before.
    if base.generation() != cluster.peers.generation.number {
        return Err(Refusal::NotCounting);
    }
    if base > Epoch::default() && !cluster.table.replica.state().confirmed {
        return Err(Refusal::NotCounting);
    }
    // A vote on an earlier step is overwritten below, so this node must first hold what came of it.
    cluster.table.reach_epoch(proposer, base).await;
    let _alone = cluster.layouts.voting.lock().await;
    let mut voter_state = cluster.voter_state().await?;
    match cluster.table.epoch() {
        held if held > base => return Err(Refusal::NewerLayout(held)),
        held if held < base => return Err(Refusal::NotCounting),
        _ => {}
    }
    if voter_state.base != base {
        voter_state = VoterState { base, vote: Vote::default(), ..voter_state };
    }
    let is_proposal = step.is_some();
    if ballot != Ballot::default() && voter_state.vote.cast(ballot, step) {
        cluster.save_ledger(&voter_state).await?;
    }
    voter_state.vote.accepted.take_if(|_| is_proposal);
    Ok(voter_state)
}

impl Cluster {
    fn disk_life(&self) -> u32 {
        self.table.replica.state().disk.history.position(0).life
    }

    /// Reads the voter's state from disk. The caller holds `voting`.
    async fn voter_state(&self) -> Result<VoterState, Refusal> {
        let disk = self.disk_life();
        let saved = rows::get(&*self.host.store, Keyspace::VoterState.key(&[]), LEDGER).await?;
        if let Some(voter_state) = saved.filter(|voter_state| voter_state.disk == disk) {
            return Ok(voter_state);
        }
        let voter_state = VoterState {
            life: self.random().max(UNKNOWN_LIFE + 1),
            disk,
            base: Epoch::default(),
            vote: Vote::default(),
        };
        self.save_ledger(&voter_state).await.map(|()| voter_state)
    }

    pub(super) async fn vote_on_step_after(&self, base: Epoch) -> Result<Vote<Step>, Refusal> {
        let _alone = self.layouts.voting.lock().await;
        let voter_state = self.voter_state().await?;
        Ok(if voter_state.base == base { voter_state.vote } else { Vote::default() })
    }

    async fn save_ledger(&self, voter_state: &VoterState) -> Result<(), Refusal> {
        let row = LEDGER.encode(voter_state);
        self.table.replica.update(Vec::new(), |txn| txn.set_row(Keyspace::VoterState.key(&[]), Some(row))).await
    }

    pub(super) async fn life(&self) -> Result<u64, Refusal> {
        let _alone = self.layouts.voting.lock().await;
        // This is asked every few seconds, and the rest of the ledger can be a whole layout.
        let row = self.host.store.get(vec![Keyspace::VoterState.key(&[])]).await?.pop().flatten();
        match row.and_then(|row| leading_fields::<(u64, u32)>(&row)) {
            Some((life, disk)) if disk == self.disk_life() => Ok(life),
            _ => Ok(self.voter_state().await?.life),
        }
    }

    fn published_life(&self, node: NodeId) -> Option<u64> {
        PUBLISHED_LIFE.decode(&self.gossip.get(&name_of(LIFE, node))?).ok()
    }

    /// Gossips this node's life, so that it can be made a voter while it is away. Otherwise it would have no vote until
    /// the others gave it one, and if one of them lost a disk first, they never could.
    async fn publish_life(self: &Arc<Self>) -> Result<()> {
        let (life, name) = (self.life().await?, name_of(LIFE, self.id()));
        if self.published_life(self.id()) == Some(life) {
            return Ok(());
        }
        self.publish(&name, self.gossip.version(&name).saturating_add(1), PUBLISHED_LIFE.encode(&life)).await
    }

    /// The voters that have lost their votes with their disks, if too few others are up to give those back.
    pub fn lost_votes(&self) -> Vec<NodeId> {
        let layout = self.layout().unwrap_or_default();
        let is_lost = |voter: &&LayoutVoter| self.published_life(voter.node).is_some_and(|life| life != voter.life);
        let lost: Vec<NodeId> = layout.voters.iter().filter(is_lost).map(|voter| voter.node).collect();
        let (voters, votes) = (layout.voters(), |node| self.is_up(node) && !lost.contains(&node));
        let mends_itself = |&node: &NodeId| self.is_up(node) && voters.suffice_for_rebirth(node, votes);
        if voters.is_quorum(votes) || lost.iter().any(mends_itself) { Vec::new() } else { lost }
    }

    /// The step that gives this node its vote back, if the layout names it as a voter in another life.
    pub(super) async fn rebirth(&self, layout: &Layout) -> Result<Option<Step>> {
        let Some(named) = layout.voter(self.id()) else { return Ok(None) };
        let reborn = LayoutVoter { life: self.life().await?, ..named };
        Ok((reborn != named)
            .then(|| Step::MoveProgressStep(MoveProgressStep { reborn: vec![reborn], ..MoveProgressStep::default() })))
    }

    /// Which of `nodes` would be appointed now: those that can vote before those that cannot, and otherwise as before.
    pub(super) fn fittest_voters(&self, layout: &Layout, nodes: &[LayoutNode]) -> Voters {
        let voters =
            Voters::choose(nodes, |node| (self.can_vote(node), self.is_up(node), layout.voter(node).is_some()));
        let may_pair = mutation::rule("voters_pair_up_while_a_site_is_away");
        if may_pair { voters.with_pairs(nodes, |node| self.can_vote(node)) } else { voters }
    }

    /// Gives a planned layout its voters.
    pub(super) async fn appoint_voters(self: &Arc<Self>, layout: Layout) -> Result<Step> {
        let nodes = candidates(self, &layout);
        self.appoint_voters_among(layout, &nodes).await
    }

    pub(super) async fn appoint_voters_among(
        self: &Arc<Self>,
        mut layout: Layout,
        nodes: &[LayoutNode],
    ) -> Result<Step> {
        let voters = self.fittest_voters(&layout, nodes);
        let lives = self.poll(voters.nodes(), &AskLife).await;
        let answered =
            |node| lives.iter().find(|(other, _)| *other == node).map(|&(node, life)| LayoutVoter { node, life });
        if !voters.is_quorum(|node| answered(node).is_some()) {
            // Nobody could change such a layout again.
            return Err(Error::NoQuorum { unreachable: voters.absent_sites(|node| answered(node).is_some()) });
        }
        let voter = |node| {
            let published = self.published_life(node).filter(|_| mutation::rule("absent_voters_keep_their_life"));
            answered(node)
                .or(layout.voter(node))
                .unwrap_or(LayoutVoter { node, life: published.unwrap_or(UNKNOWN_LIFE) })
        };
        layout.voters = voters.listed().into_iter().map(voter).collect();
        Ok(Step::Version(Arc::new(layout)))
    }
}

/// An absent node may answer and yet be unable to save a vote, so it is a candidate only if its site has no other.
/// And such a site keeps its votes only if fewer than three sites would be left.
/// A node without places never becomes absent, so its silence is enough to take its site's votes.
pub(super) fn candidates(cluster: &Cluster, layout: &Layout) -> Vec<LayoutNode> {
    let is_absent = |node: &LayoutNode| layout.has_given_up(node.id) && mutation::rule("absent_node_is_no_voter");
    let is_idle_and_silent = |node: &LayoutNode| {
        !cluster.can_vote(node.id) && !layout.has_a_place(node.id) && mutation::rule("silent_idle_site_has_no_vote")
    };
    let is_out = |node: &LayoutNode| {
        let mut site = layout.nodes.iter().filter(|it| it.site == node.site);
        is_absent(node) || site.all(|it| is_idle_and_silent(it) || is_absent(it))
    };
    let (mut absent, mut nodes): (Vec<_>, Vec<_>) = layout.nodes.iter().cloned().partition(is_out);
    absent.retain(|node| nodes.iter().all(|other| other.site != node.site));
    let are_enough = Voters::from_iter(&nodes).by_site.len() >= 3;
    if !(are_enough && mutation::rule("absent_site_has_no_vote")) {
        nodes.extend(absent);
    }
    nodes
}

/// A node that needs no vote back has the disk on which it saved changes of rights, or has acknowledged none as a voter.
async fn give_leases_once_the_vote_is_sound(cluster: Arc<Cluster>) {
    loop {
        if let Some(layout) = cluster.layout().filter(|_| cluster.is_ready())
            && let Ok(None) = cluster.rebirth(&layout).await
        {
            return cluster.note_changes_are_recalled();
        }
        sleep(cobble_peers::TICK).await;
    }
}

/// A voter whose life was unknown when it was appointed claims its vote once it is back.
pub(super) async fn keep_the_right_to_vote(cluster: Arc<Cluster>) {
    cluster.spawn(give_leases_once_the_vote_is_sound(cluster.clone()));
    loop {
        sleep(CHECK_EVERY).await;
        if cluster.is_ready() {
            // What cannot be spread now spreads when links return.
            let _ = cluster.publish_life().await;
        }
        if let Some(layout) = cluster.layout()
            && let Ok(Some(_)) = cluster.rebirth(&layout).await
            && let Err(error) = cluster.latest_layout().await
        {
            tracing::debug!("cannot vote on the layout again yet: {error}");
        }
    }
}
