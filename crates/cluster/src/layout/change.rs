//! An operator's changes to the layout: staging, planning and applying them.
//!
//! The next layout has every node that has joined, except those that are staged for removal, or were removed earlier
//! and not restored. What is staged lies in the gossip map, so every node makes the same plan.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_model::{
    Layout, LayoutNode, NodeId, PartitionId,
    layout::{self, Plan, SitePair},
    mutation::rule,
};
use cobble_peers::rpc::{Call, Router};
use cobble_table::replica::AskIfFull;
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, Error, Result,
    gossip::names::{STAGED, name_of},
};

/// Nodes asked how much they store. Ids are random, so the first few dozen tell about as much as all.
const USAGE_SAMPLE: usize = 64;
/// How often a change is planned again because a move's progress made a new epoch first.
const MAX_REPLANS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Staged {
    Remove,
    /// Calls off a staged removal, or takes back a node that was removed or replaced.
    Restore,
}

#[derive(Serialize, Deserialize)]
struct WantedNodes {
    staged: Staged,
    /// The layout version that the operator saw. Restoring a node does not undo a replacement that came later.
    version: u32,
}

/// What operators have asked of the next layout, as of one moment.
pub(super) struct Goal {
    nodes: Vec<LayoutNode>,
    fail_together: BTreeSet<SitePair>,
    follows: Arc<Layout>,
}

/// Whether `later` has undone or done nothing that operators ask for. The voters make versions of their own, to move votes.
fn has_same_nodes(earlier: &Layout, later: &Layout) -> bool {
    let is_alike = earlier.nodes == later.nodes && earlier.fail_together == later.fail_together;
    earlier.version == later.version || (is_alike && rule("moved_votes_refuse_no_change"))
}

cobble_model::record!(const WISH: WantedNodes = "staged change");

#[derive(Serialize, Deserialize)]
pub(super) struct AskUsage;

impl Call for AskUsage {
    const ID: u8 = 36;
    type Reply = u64;
}

/// The partitions of which a new node has found blocks on its disks.
#[derive(Serialize, Deserialize)]
struct AskFoundBlocks;

impl Call for AskFoundBlocks {
    const ID: u8 = 142;
    type Reply = BTreeSet<PartitionId>;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskFoundBlocks| async move { Ok(cluster.blocks.partitions_with_strays()) });
    router.on(|cluster, _, AskUsage| async move { Ok(cluster.room().used()) });
}

impl Cluster {
    /// Notes what the next [`Self::apply_layout`], on any node, should do with `node`.
    pub async fn stage(self: &Arc<Self>, node: NodeId, staged: Staged) -> Result<()> {
        let layout = self.layout().unwrap_or_default();
        if layout.node(node).is_none() && self.peers.site_of(node).is_none() {
            return Err(Error::Refused(format!("there is no node {node}; `cobble status` lists the nodes")));
        }
        let name = name_of(STAGED, node);
        let wanted = WISH.encode(&WantedNodes { staged, version: layout.version });
        self.publish(&name, self.gossip.version(&name).saturating_add(1), wanted).await
    }

    /// What [`Self::apply_layout`] would do now.
    pub async fn plan_layout(self: &Arc<Self>) -> Result<Plan> {
        let base = self.layout().unwrap_or_default();
        self.plan_from(&base, &self.goal_after(&base)).await
    }

    /// Makes one new version with every joined node and staged change, unless there is nothing to change. Returns the
    /// version in force once it is agreed. The moves go on afterwards. It refuses any other plan than the one that was `shown`.
    pub async fn apply_layout(self: &Arc<Self>, shown: Option<&str>) -> Result<u32> {
        if self.layout().is_some() {
            self.latest_layout().await?;
        }
        self.apply(None, None, shown).await
    }

    /// For an accepted loss. Its nodes are shut out by now, so it goes on although others of the layout are silent.
    /// What has been staged since `goal` is left for the next change.
    pub(super) async fn apply_after_loss(
        self: &Arc<Self>,
        survivors: Option<&BTreeSet<NodeId>>,
        goal: &Goal,
    ) -> Result<u32> {
        self.apply(survivors, Some(goal), None).await
    }

    async fn apply(
        self: &Arc<Self>,
        survivors: Option<&BTreeSet<NodeId>>,
        rescue: Option<&Goal>,
        shown: Option<&str>,
    ) -> Result<u32> {
        let (is_rescue, mut announced) = (rescue.is_some(), None);
        for _ in 0..MAX_REPLANS {
            let base = self.layout().unwrap_or_default();
            let latest = self.goal_after(&base);
            let goal = rescue.filter(|_| rule("loss_applies_what_was_shown")).unwrap_or(&latest);
            let plan = self.plan_from(&base, goal).await?;
            let would_undo_another = !has_same_nodes(&goal.follows, &base) && !plan.is_empty();
            if would_undo_another || shown.is_some_and(|shown| shown != plan.id()) {
                return Err(Error::Refused(
                    "the plan has changed since it was shown, so nothing was applied; review it again".into(),
                ));
            }
            if plan.is_empty() {
                return Ok(base.version);
            }
            let wanted = (plan.layout.nodes.clone(), plan.layout.fail_together.clone());
            let step = self.version_step(&base, plan.layout, |node| is_rescue && base.node(node).is_some()).await?;
            let next = step.take_from(&base);
            let proposal = (base.version, wanted.clone(), next.voters.clone());
            // Where the survivors decide, most sites may be gone.
            if survivors.is_none() && announced.replace(proposal.clone()) != Some(proposal) {
                self.announce_sites(&base, &next).await?;
            }
            self.election(base.clone()).among(survivors).decide(Some(step)).await?;
            let decided = self.layout().unwrap_or_default();
            if decided.version > base.version && decided.nodes == wanted.0 && decided.fail_together == wanted.1 {
                return Ok(decided.version);
            }
            if !has_same_nodes(&base, &decided) {
                return Err(Error::Refused(format!(
                    "another change became version {} first; look at `cobble layout show`, and apply again",
                    decided.version
                )));
            }
            self.make_way_if_overtaken(&base).await;
        }
        Err(Error::Refused("the layout keeps changing under this command; try again".into()))
    }

    /// Whether a replica of one of these partitions says that it is full.
    pub async fn has_full_replica(self: &Arc<Self>, partitions: &[PartitionId]) -> bool {
        let layout = self.layout().unwrap_or_default();
        let replicas: BTreeSet<_> =
            partitions.iter().flat_map(|&it| layout.placement(it)).flat_map(|it| it.replicas).collect();
        self.poll(replicas, &AskIfFull).await.into_iter().any(|(_, is_full)| is_full)
    }

    /// About how many bytes of blocks and entries one replica of one partition holds, on average.
    pub async fn stored_bytes_per_partition(self: &Arc<Self>) -> u64 {
        let layout = self.layout().unwrap_or_default();
        let holders: BTreeSet<NodeId> = layout.placements.iter().flat_map(|placement| placement.holders()).collect();
        // A stand-in holds only part of a partition, so its use says little.
        let stand_ins = BTreeSet::from_iter(layout.placements.iter().flat_map(|it| &it.stand_ins).map(|it| it.node));
        let absent = layout.absent_nodes();
        let up = holders.into_iter().filter(|node| self.is_up(*node) && !absent.contains_key(node));
        let (mixed, plain): (Vec<NodeId>, Vec<NodeId>) = up.partition(|node| stand_ins.contains(node));
        let sample = if layout.placements.iter().flat_map(|it| it.owners()).any(|node| plain.contains(&node)) {
            plain
        } else {
            mixed
        };
        let used = BTreeMap::from_iter(self.poll(sample.into_iter().take(USAGE_SAMPLE), &AskUsage).await);
        // What the new replicas of a moving partition still lack, its old ones have.
        let owners =
            layout.placements.iter().flat_map(|it| it.owners().into_iter().filter(|&node| !it.defers_blocks(node)));
        let replicas = owners.filter(|node| used.contains_key(node)).count() as u64;
        used.into_values().fold(0, u64::saturating_add).checked_div(replicas).unwrap_or(0)
    }

    /// How many bytes members have stored, counting one copy.
    pub(super) async fn stored_in_all(self: &Arc<Self>) -> u64 {
        self.stored_bytes_per_partition().await.saturating_mul(self.partitions().into())
    }

    pub(super) fn goal_after(&self, base: &Arc<Layout>) -> Goal {
        // The layout may name nodes whose own records have not arrived here yet.
        let known: BTreeMap<NodeId, LayoutNode> =
            base.nodes.iter().cloned().chain(self.joined_nodes()).map(|node| (node.id, node)).collect();
        let nodes = known.into_values().filter(|node| self.is_wanted(base, node.id)).collect();
        Goal { nodes, fail_together: self.failing_together(base), follows: base.clone() }
    }

    pub(super) async fn plan_from(self: &Arc<Self>, base: &Layout, goal: &Goal) -> Result<Plan> {
        let (wanted, stored) = (&goal.nodes, self.stored_in_all().await);
        let may_have_found =
            |&id: &NodeId| base.version > 0 && base.node(id).is_none() && rule("heir_gets_what_it_found");
        let (mut geography, found) = futures::join!(
            self.geography(wanted, goal.fail_together.clone()),
            self.poll(wanted.iter().map(|node| node.id).filter(may_have_found).collect::<Vec<_>>(), &AskFoundBlocks)
        );
        geography.found_blocks = found.into_iter().filter(|(_, found)| !found.is_empty()).collect();
        let plan = layout::plan_with(&geography, Some(base), wanted, self.partitions(), stored)?;
        let was_interrupted = self.counted_sites(base).len() > 1 && rule("apply_ends_an_open_announcement");
        Ok(if plan.is_empty() && was_interrupted { Plan::renewal(base) } else { plan })
    }

    pub(super) fn joined_nodes(&self) -> Vec<LayoutNode> {
        self.nodes().iter().map(Into::into).collect()
    }

    /// Whether the layout after `base` is to have the node.
    pub fn is_wanted(&self, base: &Layout, node: NodeId) -> bool {
        let retired_in = base.retired.iter().find(|retired| retired.node.id == node).map(|retired| retired.version);
        let wanted = self.gossip.get(&name_of(STAGED, node)).and_then(|wanted| WISH.decode(&wanted).ok());
        !self.is_expelled(node)
            && match wanted {
                Some(WantedNodes { staged: Staged::Remove, .. }) => false,
                Some(WantedNodes { staged: Staged::Restore, version }) => retired_in <= Some(version),
                None => retired_in.is_none(),
            }
    }
}
