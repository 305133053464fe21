//! Going on after two replicas of a partition are gone for good.
//!
//! No node can tell "gone for good" from "cut off", so this is the one place where safety rests on an operator's word.
//! A node counts as gone only if it has been staged for removal and does not answer, or says itself that its disk has
//! forgotten. The others then join from the replica that is left, and what only the lost two had acknowledged is lost.
//! The same goes for the names at which two replicas are damaged. Whatever any disk can still read is kept,
//! and so is every bucket and account that some node has in its gossip.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_blocks::Walk;
use cobble_model::{
    Epoch, Key, Kind, Layout, NodeId, PartitionId, Placement,
    damage::ALL_NAMES,
    layout::{LayoutVoter, MoveProgressStep, Step},
    mutation::rule,
    ranges::{Ranges, in_two, only},
};
use cobble_peers::rpc::{Call, Refusal, Router};
use cobble_table::replica::{Txn, rows};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::POLL_LIMIT;
use crate::{Cluster, Error, Result};

/// How often a node is told of the loss. One that has just started on an empty disk may need several tries to find its
/// cluster.
const MAX_TELLINGS: usize = 6;
/// What a reply spends on naming damage.
const MAX_DAMAGE_BYTES: usize = 512 << 10;

#[derive(Serialize, Deserialize)]
struct AskDamage;

#[derive(Serialize, Deserialize)]
struct DamageReport {
    life: u64,
    /// The partitions that the node is joining, or `None` if it has forgotten everything.
    joining: Option<BTreeSet<PartitionId>>,
    names: BTreeMap<PartitionId, Ranges>,
}

impl Call for AskDamage {
    const ID: u8 = 40;
    type Reply = DamageReport;
}

#[derive(Serialize, Deserialize)]
struct AcceptLoss {
    epoch: Epoch,
    lost: BTreeMap<PartitionId, Lost>,
    /// Whether all replicas have been told of the loss. None goes on before that, or it could discard an untrusted
    /// entry because of another's guess.
    all_know: bool,
}

#[derive(Serialize, Deserialize)]
struct Lost {
    /// The replicas that are left to join from.
    left: usize,
    names: Ranges,
}

impl Call for AcceptLoss {
    const ID: u8 = 41;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskDamage| async move {
        let state = cluster.table.replica.state();
        let own = state.own_partitions().map(|(partition, _)| partition);
        let joining =
            (!state.disk.forgot).then(|| own.filter(|&partition| state.partition(partition).joining).collect());
        let damaged = cluster.damaged_partitions();
        let names = |&it: &PartitionId| state.partition(it).damage.names().shortened(MAX_DAMAGE_BYTES / damaged.len());
        let names = damaged.iter().map(|partition| (*partition, names(partition))).collect();
        Ok(DamageReport { life: cluster.life().await?, joining, names })
    });
    router.on(|cluster, operator, AcceptLoss { epoch, mut lost, all_know }| async move {
        cluster.table.reach_epoch(operator, epoch).await;
        let mut changes = cluster.table.replica.changes();
        let is_ready = async { changes.wait_for(|state| state.is_sound() && state.epoch() >= epoch).await.is_ok() };
        if timeout(POLL_LIMIT, is_ready).await != Ok(true) {
            return Err(Refusal::NotCounting);
        }
        let own: BTreeSet<PartitionId> = cluster.table.replica.state().own_partitions().map(|(it, _)| it).collect();
        if all_know {
            lost.retain(|partition, _| own.contains(partition));
            for (partition, Lost { left, .. }) in lost {
                cluster.table.force_join(partition, left.min(2));
                cluster.table.force_resyncing(partition);
            }
            return Ok(());
        }
        let note = move |txn: &mut Txn| {
            for (partition, Lost { names, .. }) in lost {
                let references = names.within(rows::all_with(vec![Kind::REFERENCE.0].into()));
                // A mark that is lost may have been an open one.
                let references = references.chain(names.within(only(&Key::loss_mark(partition).name)));
                let id = txn.state().id;
                let holds = txn.state().placement(partition).is_some_and(|at| at.holders().any(|node| node == id));
                txn.change_partition(partition, |state| {
                    state.lost_references.extend(references.filter(|_| holds && rule("accepted_loss_keeps_blocks")));
                    state.accepted_loss.extend(names.iter().filter(|_| own.contains(&partition)));
                });
            }
        };
        cluster.table.replica.update(Vec::new(), note).await
    });
}

/// What the nodes said, and who is taken to be gone.
struct DamageSurvey {
    layout: Arc<Layout>,
    answers: BTreeMap<NodeId, DamageReport>,
    gone: Vec<NodeId>,
}

impl DamageSurvey {
    async fn take(cluster: &Arc<Cluster>) -> Result<Self> {
        let layout = cluster.layout().ok_or(Error::NoLayout)?;
        let holders = layout.placements.iter().flat_map(|placement| placement.holders());
        let nodes: BTreeSet<NodeId> = holders.chain(layout.nodes.iter().map(|node| node.id)).collect();
        let answers = BTreeMap::from_iter(cluster.poll(nodes.iter().copied(), &AskDamage).await);
        let is_gone = |node: &NodeId| !answers.contains_key(node) && !cluster.is_wanted(&layout, *node);
        Ok(Self { gone: nodes.into_iter().filter(is_gone).collect(), layout, answers })
    }

    /// The names of a partition that this node no longer knows about, unless it has forgotten them all.
    fn damaged_names(&self, node: NodeId, partition: PartitionId) -> Option<Ranges> {
        match self.answers.get(&node) {
            Some(DamageReport { joining: Some(joining), names, .. }) if !joining.contains(&partition) => {
                Some(names.get(&partition).cloned().unwrap_or_default())
            }
            None if !self.gone.contains(&node) => Some(Ranges::default()),
            _ => None,
        }
    }

    fn loss_in(&self, partition: PartitionId, placement: &Placement) -> Option<Lost> {
        let damaged = placement.owners().map(|node| self.damaged_names(node, partition));
        let left = damaged.iter().flatten().count();
        let names = in_two(damaged.map(|names| names.unwrap_or_else(|| ALL_NAMES.into())));
        (!names.is_empty()).then_some(Lost { left, names })
    }

    fn lost(&self) -> BTreeMap<PartitionId, Lost> {
        let lost = |(partition, placement)| Some((partition, self.loss_in(partition, placement)?));
        self.layout.partitions().filter_map(lost).collect()
    }

    /// The voters that answered with a life that the layout does not name, because their disks were replaced.
    fn reborn(&self) -> Vec<LayoutVoter> {
        let now = |named: &LayoutVoter| Some(LayoutVoter { life: self.answers.get(&named.node)?.life, ..*named });
        self.layout.voters.iter().filter_map(|named| now(named).filter(|now| now != named)).collect()
    }

    /// The voters that the election must do without: none, if the rest could make a quorum.
    fn struck(&self) -> Vec<NodeId> {
        let lost: Vec<NodeId> = self.reborn().iter().map(|voter| voter.node).chain(self.gone.clone()).collect();
        if self.layout.voters(&[]).is_quorum(|node| !lost.contains(&node)) { Vec::new() } else { lost }
    }
}

impl Cluster {
    /// Returns the partitions that have lost two replicas for good. With `confirm` it also accepts the loss: it expels
    /// the nodes that are gone, applies the staged changes by the votes of the sites that are left, and has those
    /// partitions go on with what their third replica holds.
    pub async fn accept_loss(self: &Arc<Self>, confirm: bool) -> Result<Vec<PartitionId>> {
        let survey = DamageSurvey::take(self).await?;
        let lost = survey.lost();
        let partitions: Vec<PartitionId> = lost.keys().copied().collect();
        if !confirm {
            return Ok(partitions);
        }
        if !survey.gone.is_empty() {
            // Nobody is shut out for the sake of a change that would be refused.
            self.plan_layout().await?;
        }
        // Should they come back after all, they must not vote, or answer a gateway that knows no better.
        try_join_all(survey.gone.iter().map(|&node| self.expel(node))).await?;
        let reborn = survey.reborn();
        if !reborn.is_empty() {
            let step = Step::MoveProgressStep(MoveProgressStep { reborn, ..MoveProgressStep::default() });
            let election = self.election(survey.layout.clone(), &survey.struck());
            // With nobody left to ask, the operator's word decides. The step only gives the same voters their votes
            // back.
            if election.has_no_voters() { election.announce(step).await? } else { election.decide(Some(step)).await? }
        }
        if !survey.gone.is_empty() {
            self.apply_without(&DamageSurvey::take(self).await?.struck()).await?;
        }

        let layout = self.layout().ok_or(Error::NoLayout)?;
        let placements = partitions.iter().filter_map(|&partition| layout.placement(partition));
        let draining = placements.clone().flat_map(|at| at.holders()).filter(|node| survey.answers.contains_key(node));
        let voters = placements.flat_map(|at| at.voters()).filter(|node| !survey.gone.contains(node));
        let holders: BTreeSet<NodeId> = voters.chain(draining).collect();
        let mut accept = AcceptLoss { epoch: layout.epoch, lost, all_know: false };
        self.tell_all(holders.clone(), &accept).await?;
        self.restore_registers(partitions.iter().copied().collect(), &holders).await?;
        accept.all_know = true;
        self.tell_all(holders, &accept).await.map(|()| partitions)
    }

    /// Waits for partitions whose entries may have to claim their blocks again, since references were lost.
    pub async fn partitions_to_walk(&self) -> BTreeSet<PartitionId> {
        self.blocks.partitions_to_walk().await
    }

    pub async fn walk_due(&self, partition: PartitionId) -> Result<Option<Walk>> {
        self.blocks.walk_due(partition).await
    }

    pub async fn end_walk(&self, walk: &Walk) -> Result<()> {
        self.blocks.end_walk(walk).await
    }

    async fn tell_all(self: &Arc<Self>, mut untold: BTreeSet<NodeId>, accept: &AcceptLoss) -> Result<()> {
        for _ in 0..MAX_TELLINGS {
            let told = self.poll(untold.clone(), accept).await;
            untold.retain(|node| !told.contains(&(*node, ())));
        }
        match untold.first() {
            Some(node) => Err(Error::Refused(format!("node {node} could not be told; run this again once it answers"))),
            None => Ok(()),
        }
    }
}
