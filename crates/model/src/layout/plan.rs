//! The next version of a layout, and what it takes to get there.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytesize::ByteSize;
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};

use super::{
    Geography, Layout, LayoutNode, Placement, Retired,
    assign::{Share, assign},
    shares::shares,
};
use crate::{NodeId, Site, format::digest_of};

/// What a site's LAN is taken to carry, in bytes a second: gigabit Ethernet, or one spinning disk.
const LAN_SPEED: u64 = 100_000_000;
/// The part of an idle line that blocks get, after headers and the pauses between rounds of fetching.
const LINE_SHARE: f64 = 0.8;
/// What even the smallest move takes, to agree on its epochs and to join.
const FORMALITIES: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("a layout needs nodes in three sites, and this one would have {0}: add a node in another site first")]
    TooFewSites(usize),
    #[error("the sites {0} and {1} look like one: give them the same `zone` in cobble.toml, or names that differ more")]
    TwoSpellings(Site, Site),
    #[error("the nodes would have room for {}, and {} are stored: add capacity first", size(*usable), size(*stored))]
    TooLittleRoom { usable: u64, stored: u64 },
}

fn size(bytes: u64) -> impl std::fmt::Display {
    ByteSize(bytes).display().si()
}

/// Replicas that are copied from one site to another, or within a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub from: Site,
    pub to: Site,
    /// The node that holds them now.
    pub leaver: NodeId,
    pub replicas: u32,
}

impl Transfer {
    /// Whether the blocks come from other sites. Within a site they do if the leaver is not among the `sound` nodes.
    pub fn crosses_lines(&self, sound: &BTreeSet<NodeId>) -> bool {
        self.from != self.to || !sound.contains(&self.leaver)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The layout as it would be.
    pub layout: Layout,
    pub added: Vec<LayoutNode>,
    pub removed: Vec<LayoutNode>,
    /// Nodes with another capacity or site, as they would be.
    pub resized: Vec<LayoutNode>,
    /// Whether other sites are now said to fail together.
    pub regroups_sites: bool,
    /// Whether it makes a version although nothing changes.
    pub renews: bool,
    pub transfers: Vec<Transfer>,
}

/// [`plan_with`] no knowledge of the sites.
pub fn plan(current: Option<&Layout>, nodes: &[LayoutNode], partitions: u16, stored: u64) -> Result<Plan, Refusal> {
    plan_with(&Geography::default(), current, nodes, partitions, stored)
}

/// Plans the layout of `nodes` that follows `current`, in a cluster whose members have `stored` this many bytes.
pub fn plan_with(
    geography: &Geography,
    current: Option<&Layout>,
    nodes: &[LayoutNode],
    partitions: u16,
    stored: u64,
) -> Result<Plan, Refusal> {
    let nothing = Layout::default();
    let current = current.unwrap_or(&nothing);
    let by_id: BTreeMap<NodeId, &LayoutNode> = nodes.iter().map(|node| (node.id, node)).collect();
    let nodes: Vec<LayoutNode> = by_id.values().copied().cloned().collect();
    let sites: BTreeSet<&Site> = nodes.iter().map(|node| &node.site).collect();
    let mut pairs = sites.iter().flat_map(|&a| sites.range::<&Site, _>(a..).map(move |&b| (a, b)));
    if let Some((a, b)) = pairs.find(|(a, b)| a.is_respelling_of(b)) {
        return Err(Refusal::TwoSpellings(a.clone(), b.clone()));
    }
    if sites.len() < 3 {
        return Err(Refusal::TooFewSites(sites.len()));
    }
    let regroups_sites = geography.fail_together != current.fail_together;
    if nodes == current.nodes && !regroups_sites {
        return Ok(Plan { layout: current.clone(), ..Plan::default() });
    }

    let changed = nodes.iter().filter(|&node| current.node(node.id) != Some(node));
    let (added, resized) = changed.cloned().partition(|node| current.node(node.id).is_none());
    let removed: Vec<_> = current.nodes.iter().filter(|node| !by_id.contains_key(&node.id)).cloned().collect();

    let mut layout = Layout { nodes, ..current.next_version() };
    layout.fail_together.clone_from(&geography.fail_together);
    layout.retired.retain(|retired| !by_id.contains_key(&retired.node.id));
    layout.retired.extend(removed.iter().map(|node| Retired { node: node.clone(), version: layout.version }));
    for (partition, target) in targets(geography, current, &layout.nodes, partitions.into()).into_iter().enumerate() {
        match layout.placements.get_mut(partition) {
            Some(placement) => {
                let (stand_ins, site) = (placement.stand_ins.clone(), |id| by_id.get(&id).map(|node| &node.site));
                placement.move_with(target, &stand_ins, site, layout.epoch);
            }
            None => layout.placements.push(Placement::settled(layout.epoch, target)),
        }
    }

    // A cluster that is already too full may still grow.
    let usable = layout.usable_capacity();
    if usable < stored && usable < current.usable_capacity() {
        return Err(Refusal::TooLittleRoom { usable, stored });
    }
    Ok(Plan { transfers: transfers(current, &layout), layout, added, removed, resized, regroups_sites, renews: false })
}

/// Where each partition should be. A node that has changed its site counts as one that leaves and one that comes.
fn targets(geography: &Geography, current: &Layout, nodes: &[LayoutNode], partitions: usize) -> Vec<[NodeId; 3]> {
    let mut everyone: Vec<&LayoutNode> = nodes.iter().collect();
    let mut index_before = BTreeMap::new();
    for node in &current.nodes {
        let stays = nodes.iter().position(|other| other.id == node.id && other.site == node.site);
        index_before.insert(node.id, stays.unwrap_or(everyone.len()));
        everyone.extend(stays.is_none().then_some(node));
    }
    let mut before: Vec<[usize; 3]> =
        current.placements.iter().map(|placement| placement.regulars().map(|id| index_before[&id])).collect();
    let mut held = vec![0; everyone.len()];
    before.iter().flatten().for_each(|&index| held[index] += 1);
    for (heir, found) in nodes.iter().enumerate().filter_map(|(at, it)| Some((at, geography.found_blocks.get(&it.id)?)))
    {
        let due = shares(nodes, &held, partitions);
        let surplus = |held: &[usize], node: usize| held[node] as isize - due.get(node).map_or(0, |&due| due as isize);
        // It counts as holding those partitions already. With one more than is due, it also wins a tie.
        for partition in found.iter().take(due[heir] + 1) {
            let trio = before.get_mut(usize::from(partition.0)).into_iter().flatten();
            let yields =
                |node: usize| (everyone[node].site == nodes[heir].site, node >= nodes.len(), surplus(&held, node));
            if let Some(place) = trio.max_by_key(|node| yields(**node)) {
                held[std::mem::replace(place, heir)] -= 1;
                held[heir] += 1;
            }
        }
    }

    let sites = Vec::from_iter(everyone.iter().map(|node| &node.site).collect::<BTreeSet<_>>());
    let due = shares(nodes, &held, partitions).into_iter().chain(std::iter::repeat(0));
    let share = |(node, replicas): (&&LayoutNode, usize)| Share {
        site: sites.partition_point(|&site| *site < node.site),
        replicas,
    };
    let shares: Vec<Share> = everyone.iter().zip(due).map(share).collect();
    let mut trios = assign(&shares, &before, current.version.into());
    geography.arrange(&sites, &shares, &before, &mut trios, &mut Pcg64Mcg::seed_from_u64(!u64::from(current.version)));
    trios.iter().map(|trio| trio.map(|index| everyone[index].id)).collect()
}

/// Pairs each replica that comes with one that goes: the one in its own site, if there is one.
fn transfers(before: &Layout, after: &Layout) -> Vec<Transfer> {
    let sites_of = |layout: &Layout| layout.nodes.iter().map(|node| (node.id, node.site.clone())).collect();
    let (site_before, site_after): (BTreeMap<NodeId, Site>, BTreeMap<NodeId, Site>) =
        (sites_of(before), sites_of(after));
    let mut counts = BTreeMap::<(NodeId, &Site), u32>::new();
    for (was, is) in before.placements.iter().zip(&after.placements) {
        let (was, is) = (was.regulars(), is.regulars());
        let going: Vec<_> = was.into_iter().filter(|id| !is.contains(id)).collect();
        let coming: Vec<_> = is.iter().filter(|id| !was.contains(id)).map(|id| &site_after[id]).collect();
        let mut going_away = going.iter().filter(|id| !coming.contains(&&site_before[id]));
        for &to in &coming {
            let leaver = going.iter().find(|id| site_before[id] == *to).or_else(|| going_away.next());
            *counts.entry((*leaver.unwrap_or(&going[0]), to)).or_default() += 1;
        }
    }
    let transfer = |((leaver, to), replicas): ((NodeId, &Site), u32)| Transfer {
        from: site_before[&leaver].clone(),
        to: to.clone(),
        leaver,
        replicas,
    };
    counts.into_iter().map(transfer).collect()
}

impl Plan {
    /// The same layout under the next version. Sites that were announced for that version then count no longer.
    pub fn renewal(current: &Layout) -> Self {
        Self { layout: current.next_version(), renews: true, ..Self::default() }
    }

    /// Whether the layout in force is already the one that is wanted.
    pub fn is_empty(&self) -> bool {
        self.added.is_empty()
            && self.removed.is_empty()
            && self.resized.is_empty()
            && !self.regroups_sites
            && !self.renews
    }

    /// A digest of what an operator agrees to. It leaves out the placements, which change while partitions move.
    pub fn id(&self) -> String {
        format!("{:016x}", digest_of(&(&self.layout.nodes, &self.removed, &self.layout.fail_together)))
    }

    /// How many replicas move.
    pub fn moved(&self) -> u32 {
        self.transfers.iter().map(|transfer| transfer.replicas).sum()
    }

    /// About how long the move takes, if each site's line carries `line_speed` bytes a second each way.
    ///
    /// A block comes from any of its holders that is `sound`, so the sites that were there before share the sending.
    pub fn duration(&self, partition_bytes: u64, line_speed: u64, sound: &BTreeSet<NodeId>) -> Duration {
        let stayers = self.layout.nodes.iter().filter(|node| !self.added.contains(node));
        let holders = stayers.chain(&self.removed).filter(|node| sound.contains(&node.id));
        let senders = holders.map(|node| &node.site).collect::<BTreeSet<_>>().len().max(1);
        let (mut sending, mut receiving) = (0.0, BTreeMap::<(&Site, bool), f64>::new());
        for transfer in &self.transfers {
            let crosses_lines = transfer.crosses_lines(sound);
            let speed = if crosses_lines { line_speed as f64 * LINE_SHARE } else { LAN_SPEED as f64 };
            let seconds = f64::from(transfer.replicas) * partition_bytes as f64 / speed;
            *receiving.entry((&transfer.to, crosses_lines)).or_default() += seconds;
            sending += if crosses_lines { seconds / senders as f64 } else { 0.0 };
        }
        let busiest = Duration::try_from_secs_f64(receiving.into_values().fold(sending, f64::max));
        busiest.unwrap_or(Duration::MAX).saturating_add(FORMALITIES)
    }
}
