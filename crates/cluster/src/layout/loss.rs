//! Going on after two replicas of a partition are gone for good.
//!
//! No node can tell "gone for good" from "cut off", so this is the one place where safety rests on an operator's word.
//! A node counts as gone only if it has been staged for removal and does not answer, or says itself that its disk has
//! forgotten. The others then join from an [heir](super::heirs), and what only the lost two had acknowledged is lost.
//! The same goes for the names at which two replicas are damaged. Whatever any disk can still read is kept,
//! and so is every bucket and account that some node has in its gossip. No node that may alone know of one, or of a later
//! layout, is passed over unless the operator has removed it.
//!
//! Invariant: accepting acts on one [`LossSurvey`], which the operator was shown. It shuts out no other node, strikes no
//! other vote, applies no other layout, and gives up nothing in any other partition.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_blocks::Walk;
use cobble_model::{
    Epoch, Key, Kind, Layout, NodeId, PartitionId, Placement,
    damage::ALL_NAMES,
    layout::{LayoutVoter, MoveProgressStep, Plan, Step},
    mutation::rule,
    ranges::{Ranges, in_two, only},
};
use cobble_peers::rpc::{Call, Router};
use cobble_table::replica::{Txn, rows};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::change::Goal;
use crate::{Cluster, Error, Result};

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

impl DamageReport {
    /// `None` if the node has forgotten the whole partition.
    fn damaged_names(&self, partition: PartitionId) -> Option<Ranges> {
        (!self.joining.as_ref()?.contains(&partition)).then(|| self.names.get(&partition).cloned().unwrap_or_default())
    }

    /// A partition is listed without names until its rows are rebuilt, and any of them may then turn out damaged.
    fn is_sound_at(&self, partition: PartitionId, names: &Ranges) -> bool {
        self.names.get(&partition).is_none_or(|damaged| !damaged.is_empty())
            && self.damaged_names(partition).is_some_and(|damaged| damaged.intersection(names).is_empty())
    }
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
    router.on(|cluster, operator, AcceptLoss { epoch, lost, all_know }| async move {
        cluster.until_sound_at(operator, epoch).await?;
        if all_know {
            return cluster.table.go_on_after_loss(lost.into_iter().map(|(it, lost)| (it, lost.left)).collect()).await;
        }
        let own: BTreeSet<PartitionId> = cluster.table.replica.state().own_partitions().map(|(it, _)| it).collect();
        for (&partition, Lost { left, names }) in lost.iter().filter(|(it, _)| own.contains(it)) {
            // Any other may lack a deletion that the heir has gathered.
            if *left == 0 || cluster.table.replica.state().has_joined(partition) {
                let unsound = if *left <= 1 { ALL_NAMES.into() } else { Ranges::default() };
                cluster.table.put_back_displaced(partition, names.clone(), unsound).await?;
            }
        }
        let note = move |txn: &mut Txn| {
            for (partition, Lost { names, .. }) in lost {
                let references = names.within(rows::all_with(vec![Kind::REFERENCE.0].into()));
                // A mark that is lost may have been an open one.
                let references = references.chain(names.within(only(&Key::loss_mark(partition).name)));
                let id = txn.state().id;
                let holds = txn.state().placement(partition).is_some_and(|at| at.keepers().any(|node| node == id));
                txn.change_partition(partition, |state| {
                    state.lost_references.extend(references.filter(|_| holds && rule("accepted_loss_keeps_blocks")));
                    state.accepted_loss.extend(names.iter().filter(|_| own.contains(&partition)));
                });
                txn.change_acceptance(partition, |acceptance| {
                    acceptance.unreviewed.extend(names.iter().filter(|_| own.contains(&partition)));
                });
            }
        };
        cluster.table.replica.update(Vec::new(), note).await
    });
}

/// What the nodes said, and who is taken to be gone.
pub struct LossSurvey {
    layout: Arc<Layout>,
    goal: Goal,
    answers: BTreeMap<NodeId, DamageReport>,
    gone: Vec<NodeId>,
    /// Those that do not answer, and have not been removed.
    silent: Vec<NodeId>,
}

impl LossSurvey {
    /// The partitions that have lost two replicas for good, at some names or at all.
    pub fn partitions(&self) -> Vec<PartitionId> {
        self.lost().into_keys().collect()
    }

    /// The nodes that accepting shuts out.
    pub fn gone(&self) -> &[NodeId] {
        &self.gone
    }

    /// The nodes that stay in the cluster, and do not answer.
    pub fn silent(&self) -> &[NodeId] {
        &self.silent
    }

    /// Whether the nodes that do not answer could be the larger side of a cut, or half of one.
    pub fn lacks_majority(&self) -> bool {
        !self.gone.is_empty() && !self.layout.voters().is_quorum(|node| self.answers.contains_key(&node))
    }

    /// The names of a partition that this node no longer knows about, unless it has forgotten them all.
    fn damaged_names(&self, node: NodeId, partition: PartitionId) -> Option<Ranges> {
        match self.answers.get(&node) {
            Some(report) => report.damaged_names(partition),
            None => (!self.gone.contains(&node)).then(Ranges::default),
        }
    }

    fn lost(&self) -> BTreeMap<PartitionId, Ranges> {
        let lost = |(partition, placement): (PartitionId, &Placement)| {
            let damaged = |node| self.damaged_names(node, partition).unwrap_or_else(|| ALL_NAMES.into());
            (partition, in_two(placement.owners().map(damaged)))
        };
        self.layout.partitions().map(lost).filter(|(_, names)| !names.is_empty()).collect()
    }

    /// The names of a partition that no owner knows about any more.
    fn unsound(&self, partition: PartitionId) -> Ranges {
        let owners = self.layout.placement(partition).into_iter().flat_map(Placement::owners);
        let damaged = owners.filter_map(|node| self.damaged_names(node, partition));
        damaged.fold(ALL_NAMES.into(), |all: Ranges, damaged| all.intersection(&damaged))
    }

    /// The nodes that have to take part: all that keep anything of the lost partitions under this layout, and are not gone.
    fn holders_in(&self, layout: &Layout) -> BTreeSet<NodeId> {
        let placements = self.lost().into_keys().filter_map(|partition| layout.placement(partition));
        placements.flat_map(Placement::keepers).filter(|node| !self.gone.contains(node)).collect()
    }

    /// The voters that answered with a life that the layout does not name, because their disks were replaced.
    fn reborn(&self) -> Vec<LayoutVoter> {
        let now = |named: &LayoutVoter| Some(LayoutVoter { life: self.answers.get(&named.node)?.life, ..*named });
        self.layout.voters.iter().filter_map(|named| now(named).filter(|now| now != named)).collect()
    }

    /// The voters whose votes are lost: none, if the rest could make a quorum.
    pub fn struck(&self) -> Vec<NodeId> {
        let lost: Vec<NodeId> = self.reborn().iter().map(|voter| voter.node).chain(self.gone.clone()).collect();
        if self.layout.voters().is_quorum(|node| !lost.contains(&node)) { Vec::new() } else { lost }
    }
}

impl Cluster {
    /// Asks the nodes what is lost. It changes nothing.
    pub async fn survey_loss(self: &Arc<Self>) -> Result<LossSurvey> {
        let layout = self.layout().ok_or(Error::NoLayout)?;
        let holders = layout.placements.iter().flat_map(|placement| placement.holders());
        let joined = self.nodes().into_iter().map(|node| node.id).filter(|&node| self.is_wanted(&layout, node));
        let nodes: BTreeSet<NodeId> = holders.chain(layout.nodes.iter().map(|node| node.id)).chain(joined).collect();
        let answers = BTreeMap::from_iter(self.poll_all(Vec::from_iter(nodes.clone()), &AskDamage).await);
        let missing = nodes.into_iter().filter(|node| !answers.contains_key(node));
        let (silent, gone) = missing.partition(|&node| self.is_wanted(&layout, node));
        Ok(LossSurvey { goal: self.goal_after(&layout), layout, answers, gone, silent })
    }

    /// Whether both other replicas say that they are sound wherever this node has lost anything.
    pub async fn can_be_mended(self: &Arc<Self>) -> bool {
        let (state, mut wanted) = (self.table.replica.state(), Vec::new());
        for (partition, placement) in state.own_partitions() {
            let own = state.partition(partition);
            let is_known = !own.joining && own.damage.salvaged.is_none() && self.blocks.has_all_readable(partition);
            let names = if is_known { own.damage.names() } else { ALL_NAMES.into() }.without(&own.accepted_loss);
            let others = placement.owners().into_iter().filter(|&node| node != self.id() && !names.is_empty());
            wanted.extend(others.map(|node| (node, partition, names.clone())));
        }
        let others: BTreeSet<NodeId> = wanted.iter().map(|(node, ..)| *node).collect();
        if !state.is_sound() || others.iter().any(|&node| !self.is_up(node)) {
            return false;
        }
        let answers = BTreeMap::from_iter(self.poll(others, &AskDamage).await);
        wanted.iter().all(|(node, it, names)| answers.get(node).is_some_and(|report| report.is_sound_at(*it, names)))
    }

    /// The change of layout that accepting makes, if any node is gone.
    pub async fn plan_after_loss(self: &Arc<Self>, survey: &LossSurvey) -> Result<Plan> {
        self.plan_from(&survey.layout, &survey.goal).await
    }

    /// Expels the nodes that are gone, applies the staged changes by the votes of those that are left, and has the
    /// lost partitions go on with all that is left of them.
    pub async fn accept_loss(self: &Arc<Self>, survey: &LossSurvey) -> Result<()> {
        self.check_acceptable(survey).await?;
        // Should they come back after all, they must not vote, or answer a gateway that knows no better.
        try_join_all(survey.gone.iter().map(|&node| self.expel(node))).await?;
        let survivors = BTreeSet::from_iter(survey.answers.keys().chain(&survey.silent).copied());
        let deciders = |survey: &LossSurvey| (!survey.struck().is_empty()).then_some(&survivors);
        let reborn = survey.reborn();
        if !reborn.is_empty() {
            let step = Step::MoveProgressStep(MoveProgressStep { reborn, ..MoveProgressStep::default() });
            self.election(survey.layout.clone()).among(deciders(survey)).decide(Some(step)).await?;
        }
        if !survey.gone.is_empty() {
            let mut now = self.survey_loss().await?;
            now.gone.retain(|node| survey.gone.contains(node));
            self.apply_after_loss(deciders(&now), &survey.goal).await?;
        }

        let (layout, lost) = (self.layout().ok_or(Error::NoLayout)?, &survey.lost());
        let holders = &survey.holders_in(&layout);
        let successions = &self.hand_down(&layout, lost.keys().copied().collect(), holders).await?;
        let tell = async |node: NodeId, all_know| {
            let lost = successions.iter().map(|(partition, succession)| {
                (*partition, Lost { left: succession.sources_for(node), names: lost[partition].clone() })
            });
            let accept = AcceptLoss { epoch: layout.epoch, lost: lost.collect(), all_know };
            self.call_patiently(node, &accept).await
        };
        try_join_all(holders.iter().map(|&node| tell(node, false))).await?;
        let witnesses = survey.answers.keys().copied().collect();
        let registers = self.restore_registers(lost.keys().copied().collect(), holders, &witnesses).await?;
        self.forward_left_sets(successions, lost, registers).await?;
        self.reconcile(successions, |it| (lost[&it].clone(), survey.unsound(it))).await?;
        try_join_all(holders.iter().map(|&node| tell(node, true))).await.map(drop)
    }

    /// Nobody is shut out for the sake of a change that would be refused, and no holder's entries are passed over.
    async fn check_acceptable(self: &Arc<Self>, survey: &LossSurvey) -> Result<()> {
        let (holders, why) = (survey.holders_in(&survey.layout), "where the last copy of some objects may be");
        self.require_holders(holders.clone(), why).await?;
        // One that has forgotten everything cannot say what it has left before the layout names its new life.
        let remembers = |node: &NodeId| survey.answers.get(node).is_some_and(|report| report.joining.is_some());
        let survivors = holders.into_iter().filter(remembers).collect();
        let old = self.outdated_heirs(&survey.layout, survey.lost().into_keys().collect(), &survivors).await?;
        if !old.is_empty() {
            return Err(Error::Refused(format!("an older release runs on {}, {why}; upgrade first", self.named(&old))));
        }
        let are_votes_lost = !survey.struck().is_empty();
        let needs_records = !survey.silent.is_empty() && !survey.lost().is_empty();
        if (are_votes_lost || needs_records && !self.is_caught_up() && self.catch_up().await.is_err())
            && rule("loss_waits_for_who_may_know_more")
        {
            self.require_answers(&survey.silent, "where the last record of a bucket, a key or the layout may be")?;
        }
        if !survey.gone.is_empty() {
            let (voters, answered) = (survey.layout.voters(), |node| survey.answers.contains_key(&node));
            if !are_votes_lost && !voters.is_quorum(answered) {
                return Err(Error::NoQuorum { unreachable: voters.absent_sites(answered) });
            }
            let next = self.plan_after_loss(survey).await?.layout;
            let mut planned = survey.holders_in(&next);
            // The plan is made again when it is applied, and gets stand-ins. So any node that runs may become a holder.
            if !planned.is_empty() {
                planned.extend(next.nodes.iter().map(|node| node.id).filter(|node| survey.answers.contains_key(node)));
            }
            // An absent node gets stand-ins in its new places.
            let absent = survey.layout.absent_nodes();
            planned.retain(|node| survey.answers.contains_key(node) || !absent.contains_key(node));
            self.require_holders(planned, "where some objects are to go").await?;
        }
        Ok(())
    }

    async fn require_holders(self: &Arc<Self>, nodes: BTreeSet<NodeId>, why: &str) -> Result<()> {
        self.require_answers(&Vec::from_iter(self.unable_to_hand_down(nodes).await), why)
    }

    fn require_answers(&self, silent: &[NodeId], why: &str) -> Result<()> {
        if silent.is_empty() {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "there is no answer from {}, {why}. Start what can run, remove the rest with `cobble layout remove`, and run \
             this again",
            self.named(silent)
        )))
    }

    pub async fn confirm_folder(&self) -> Result<(usize, usize)> {
        Ok(self.table.confirm_folder().await?)
    }

    /// Takes the machine's word that this folder is no backup, for as long as the node runs.
    pub fn vouch_for_folder(&self, may_be_snapshot: bool) {
        self.table.vouch_for_folder(may_be_snapshot);
    }

    /// False once it is certain that no partition waits because this folder is a copy.
    pub fn may_wait_as_copy(&self) -> bool {
        self.table.may_wait_as_copy()
    }

    /// Waits for names at which an accepted loss may have brought back a version whose blocks were let go.
    pub async fn due_for_review(&self) -> BTreeMap<PartitionId, Ranges> {
        let _ = self.table.replica.changes().wait_for(|state| state.due_for_review().next().is_some()).await;
        self.table.replica.state().due_for_review().map(|(partition, names)| (partition, names.clone())).collect()
    }

    /// Records that these names are reviewed, unless a further loss is being accepted.
    pub async fn end_reviews(&self, reviewed: Vec<(PartitionId, Ranges)>) -> Result<()> {
        let end = move |txn: &mut Txn| {
            for (partition, names) in reviewed {
                if txn.state().partition(partition).accepted_loss.is_empty() {
                    txn.change_acceptance(partition, |it| {
                        it.unreviewed = std::mem::take(&mut it.unreviewed).without(&names)
                    });
                }
            }
        };
        Ok(self.table.replica.update(Vec::new(), end).await?)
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
}
