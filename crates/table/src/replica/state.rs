//! What a replica knows besides its entries, and whether that lets it vote.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cobble_host::{DiskError, Rows};
use cobble_model::{
    Epoch, Key, Layout, NodeId, PartitionId, Placement, Site, Stamp, Watermark, Watermarks,
    damage::Damage,
    fast_write::ReplacedStamps,
    mutation::rule,
    position::{History, LogPosition},
    ranges::Ranges,
    record,
};
use cobble_peers::rpc::Refusal;
use serde::{Deserialize, Serialize};

use super::{
    accepted::{self, Acceptance},
    calls::PartitionEpoch,
    rows::{self, Head, Keyspace},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionState {
    pub watermarks: Watermarks,
    /// The latest incarnation known of each replica under this placement, this one included. If not listed, it is 0.
    pub incarnations: BTreeMap<NodeId, u32>,
    /// Whether this replica may have forgotten something that it acknowledged.
    pub joining: bool,
    /// It is joining only because its folder was copied.
    pub may_be_whole: bool,
    /// For a move's learner: the placements under which it has taken the closed watermark, and has finished pulling.
    pub entered: Epoch,
    pub joined: Epoch,
    /// The greatest stamp taken during a join. Up to it, the replica cannot say which fast writes it or its predecessor
    /// has held.
    pub past_unknown: Stamp,
    pub damage: Damage,
    /// The names whose loss an operator has accepted. Until they are restored, untrusted entries count as copies there.
    pub accepted_loss: Ranges,
    /// The names of references that may have been lost. No block may be freed before theirs have new ones.
    pub lost_references: Ranges,
}

impl PartitionState {
    pub fn incarnation(&self, node: NodeId) -> u32 {
        self.incarnations.get(&node).copied().unwrap_or(0)
    }

    pub(crate) fn hear_incarnation(&mut self, node: NodeId, heard: u32) {
        if heard > self.incarnation(node) {
            self.incarnations.insert(node, heard);
        }
    }

    /// Stops voting and takes a new incarnation, which ends every pull under way. The resolved watermark stays until the
    /// join pulls: should this disk be the best that is left, nothing else shows what had been purged.
    pub(crate) fn begin_joining(&mut self, own_id: NodeId) {
        self.hear_incarnation(own_id, self.incarnation(own_id).saturating_add(1));
        (self.joining, self.may_be_whole, self.watermarks.cleared) = (true, false, Watermark::default());
        if !rule("old_disk_keeps_its_resolved_watermark") {
            self.watermarks.resolved = Watermark::default();
        }
    }

    /// What this replica can say of the fast writes that it held for a key, given the key's row.
    pub(crate) fn past_of(&self, held: Option<&Head>) -> ReplacedStamps {
        let (stamp, past) = held.map(|held| (held.stamp, held.past.clone())).unzip();
        past.unwrap_or_default().given(stamp, self.watermarks.resolved, self.past_unknown)
    }

    /// The resolved watermark as it applies to this key.
    pub fn resolved_watermark_for(&self, key: &Key) -> Watermark {
        if key.kind().is_collected() { self.watermarks.resolved } else { Watermark::default() }
    }
}

/// What a node knows of its own disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskState {
    pub history: History,
    /// The disk is empty or old, and its partitions have yet to be marked as joining.
    pub forgot: bool,
    /// The lineage of the folder in which these rows were last used.
    pub lineage: Option<u64>,
    /// The life in which the folder was last found to be a copy.
    pub copied_in_life: Option<u32>,
}

impl DiskState {
    pub(crate) fn forget(&mut self, exposed_by: LogPosition) {
        self.history.begin_life(exposed_by);
        self.forgot = true;
    }
}

record!(pub(super) const PARTITION: (PartitionId, Arc<PartitionState>) = "state of a partition");
record!(pub(super) const DISK: DiskState = "state of a disk");
record!(pub(super) const BATCHES: (cobble_peers::FormatNote, u64) = "format and count of batches");

pub(super) const DISK_ROW: &[u8] = b"state";
pub(super) const BATCHES_ROW: &[u8] = b"batches";

/// What a replica may do in one partition. It follows from the layout and the stored state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The layout gives it no vote.
    Outside,
    /// It does not vote until witnesses have shown that its disk is not an old one.
    Unconfirmed,
    /// It may have forgotten something, or has yet to enter a move. It does not vote.
    Joining,
    /// A move's learner, which votes while it still pulls the history.
    Learning,
    /// It votes, pulls and serves pulls.
    Whole,
}

#[derive(Clone)]
pub struct State {
    pub id: NodeId,
    pub layout: Option<Arc<Layout>>,
    /// The partitions in which `layout` makes this node a voter. They are kept since many tasks ask at every change.
    own: Arc<[PartitionId]>,
    /// Where the machine stands, by its own settings.
    site: Site,
    /// The other nodes that `layout` puts there, or `None` if it does not put this one there.
    mates: Option<Arc<[NodeId]>>,
    pub(super) partitions: BTreeMap<PartitionId, Arc<PartitionState>>,
    untouched: Arc<PartitionState>,
    pub(super) acceptances: Arc<BTreeMap<PartitionId, Arc<Acceptance>>>,
    pub disk: DiskState,
    /// Whether witnesses in other sites have answered since the start, without showing this disk to be old.
    pub confirmed: bool,
}

impl State {
    /// A node that `has_served` before and has no history has lost its disk.
    pub(super) async fn load(
        store: &dyn Rows,
        (id, site): (NodeId, Site),
        has_served: bool,
    ) -> Result<Self, DiskError> {
        let layout = rows::get(store, Keyspace::Layout.key(&[]), rows::LAYOUT).await?;
        let partitions = rows::whole_table(store, Keyspace::Partitions).await?;
        let partitions = partitions.iter().map(|(_, value)| PARTITION.decode(value)).collect::<Result<_, _>>()?;
        let disk = rows::get(store, Keyspace::Disk.key(&[DISK_ROW]), DISK).await?;
        let disk = disk.unwrap_or_else(|| {
            let mut disk = DiskState::default();
            if has_served && rule("old_disk_is_detected") {
                disk.forget(LogPosition::default());
            }
            disk
        });
        let (own, untouched) = Default::default();
        let acceptances = Arc::new(accepted::load(store).await?);
        let mut state = Self {
            id,
            layout: None,
            own,
            site,
            mates: None,
            partitions,
            untouched,
            acceptances,
            disk,
            confirmed: false,
        };
        if let Some(layout) = layout {
            state.set_layout(layout);
        }
        Ok(state)
    }

    pub(super) fn set_layout(&mut self, layout: Arc<Layout>) {
        let own = layout.partitions().filter(|(_, placement)| placement.voters().any(|node| node == self.id));
        self.own = own.map(|(partition, _)| partition).collect();
        let mates = layout.nodes.iter().filter(|node| node.site == self.site && node.id != self.id);
        let is_at_home = layout.node(self.id).is_some_and(|node| node.site == self.site);
        self.mates = is_at_home.then(|| mates.map(|node| node.id).collect());
        self.layout = Some(layout);
    }

    pub fn epoch(&self) -> Epoch {
        self.layout.as_ref().map_or(Epoch::default(), |layout| layout.epoch)
    }

    pub fn partition(&self, partition: PartitionId) -> &PartitionState {
        self.partitions.get(&partition).unwrap_or(&self.untouched)
    }

    pub fn placement(&self, partition: PartitionId) -> Option<&Placement> {
        self.layout.as_ref()?.placement(partition)
    }

    /// The partitions in which this node is a voter.
    pub fn own_partitions(&self) -> impl Iterator<Item = (PartitionId, &Placement)> {
        self.own.iter().filter_map(|&partition| Some((partition, self.placement(partition)?)))
    }

    /// Those with damage on record, whether this node holds them or not.
    pub fn damaged_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions.iter().filter(|(_, state)| !state.damage.is_empty()).map(|(&partition, _)| partition)
    }

    /// Whether the disk as a whole can be trusted.
    pub fn is_sound(&self) -> bool {
        (self.confirmed || !rule("confirm_before_counting")) && !self.disk.forgot
    }

    fn is_learner(&self, placement: &Placement) -> bool {
        placement.learners().any(|node| node == self.id)
    }

    pub fn standing(&self, partition: PartitionId) -> Standing {
        let (state, Some(placement)) = (self.partition(partition), self.placement(partition)) else {
            return Standing::Joining;
        };
        let is_voter = placement.voters().any(|node| node == self.id);
        let is_learner = self.is_learner(placement);
        let may_vote = is_voter && self.is_sound() && (!is_learner || state.entered == placement.since);
        if state.joining && (rule("joining_does_not_count") || !may_vote) {
            Standing::Joining
        } else if state.joining || (is_learner && state.joined != placement.since) {
            if may_vote { Standing::Learning } else { Standing::Joining }
        } else if may_vote {
            Standing::Whole
        } else if is_voter {
            Standing::Unconfirmed
        } else {
            Standing::Outside
        }
    }

    /// Whether this replica has no join to finish.
    pub fn has_joined(&self, partition: PartitionId) -> bool {
        !matches!(self.standing(partition), Standing::Joining | Standing::Learning)
    }

    /// Whether this replica votes.
    pub fn counts(&self, partition: PartitionId) -> bool {
        matches!(self.standing(partition), Standing::Learning | Standing::Whole)
    }

    pub fn is_whole(&self, partition: PartitionId) -> bool {
        self.standing(partition) == Standing::Whole
    }

    /// The partition's epoch, if this replica is whole there.
    pub fn whole_partition_epoch(&self, partition: PartitionId) -> Option<PartitionEpoch> {
        let partition_epoch = PartitionEpoch { partition, since: self.placement(partition)?.since };
        self.is_whole(partition).then_some(partition_epoch)
    }

    /// The other two replicas, if the watermarks may rise: this one is whole, and the partition is not moving.
    pub(crate) fn other_settled_replicas(&self, partition: PartitionId) -> Option<[NodeId; 2]> {
        self.whole_partition_epoch(partition)?;
        let placement = self.placement(partition).filter(|placement| placement.old.is_none())?;
        let mut others = placement.replicas.into_iter().filter(|&node| node != self.id);
        Some([others.next()?, others.next()?])
    }

    /// The partitions that have incarnations on record and another placement in `next`. Votes are compared only within
    /// one placement, so each starts from 0. Otherwise a node that left, lost its disk and came back could take a lower
    /// incarnation than some replica remembers, and cast void votes.
    pub(super) fn outdated_incarnations(&self, next: &Layout) -> Vec<PartitionId> {
        let since = |layout: &Layout, partition| layout.placement(partition).map(|placement| placement.since);
        let has_changed =
            |partition| self.layout.as_ref().and_then(|now| since(now, partition)) != since(next, partition);
        let on_record = self.partitions.iter().filter(|(_, state)| !state.incarnations.is_empty());
        let outdated = on_record.map(|(&partition, _)| partition).filter(|&partition| has_changed(partition));
        outdated.filter(|_| rule("incarnations_end_with_their_placement")).collect()
    }

    /// The partitions in which what this replica has forgotten no longer matters, since `next` gives them a placement
    /// whose history others keep. Under that one it has cast no vote, and as a learner it starts from nothing.
    pub(super) fn needless_joins(&self, next: &Layout) -> Vec<PartitionId> {
        let is_relieved = |&partition: &PartitionId| {
            let both = self.placement(partition).zip(next.placement(partition));
            both.is_some_and(|(now, next)| next.since > now.since && !next.owners().contains(&self.id))
        };
        let joining = self.partitions.iter().filter(|(_, state)| state.joining).map(|(&partition, _)| partition);
        joining.filter(is_relieved).filter(|_| rule("forgetting_ends_with_its_placement")).collect()
    }

    /// The partitions that this node has entered as a learner, and of which `next` makes it a learner under another
    /// placement. With each goes whether it can go on counting: it has forgotten nothing, and has missed no placement
    /// under which the watermarks could rise without it.
    pub(super) fn redirected_moves(&self, next: &Layout) -> Vec<(PartitionId, Epoch, bool)> {
        let redirected = |(partition, now): (PartitionId, &Placement)| {
            let (state, then) = (self.partition(partition), next.placement(partition)?);
            let stays = self.is_learner(now) && self.is_learner(then) && then.since != now.since;
            let is_unbroken = self.layout.as_ref()?.is_followed_directly(next, partition);
            (stays && state.entered == now.since).then_some((partition, then.since, is_unbroken && !state.joining))
        };
        self.own_partitions().filter_map(redirected).filter(|_| rule("redirected_learner_keeps_its_entries")).collect()
    }

    /// The partitions whose history `next` trusts this node with, although it never had that history.
    pub(super) fn unearned_partitions(&self, next: &Layout) -> Vec<PartitionId> {
        let keeps = |placement: &Placement| placement.owners().contains(&self.id);
        let earned = |partition, next: &Placement| match self.placement(partition) {
            Some(now) => keeps(now) || (self.is_learner(now) && self.partition(partition).joined == now.since),
            None => next.since <= Epoch::default().next() && self.disk.history.life() == 0,
        };
        let unearned = next.partitions().filter(|&(partition, next)| keeps(next) && !earned(partition, next));
        unearned.map(|(partition, _)| partition).collect()
    }

    /// If this replica may vote under that epoch, the incarnations that its vote must carry.
    pub fn admit(&self, partition_epoch: PartitionEpoch) -> Result<Vec<u32>, Refusal> {
        let placement = self.placement(partition_epoch.partition).ok_or(Refusal::NotCounting)?;
        if placement.since > partition_epoch.since {
            if !rule("same_placement") {
                return Ok(Vec::new());
            }
            return Err(Refusal::NewerLayout(self.epoch()));
        }
        let state = self.partition(partition_epoch.partition);
        if placement.since < partition_epoch.since || !self.counts(partition_epoch.partition) {
            return Err(Refusal::NotCounting);
        }
        let is_alone = self.mates.as_ref().is_some_and(|mates| !placement.voters().any(|node| mates.contains(&node)));
        let site = (!is_alone && rule("carried_voter_names_its_site")).then(|| self.site.digest());
        Ok(placement.voters().map(|node| state.incarnation(node)).chain(site).collect())
    }
}

impl PartitionEpoch {
    pub(crate) fn key(self, name: Bytes) -> Key {
        Key { partition: self.partition, name }
    }
}
