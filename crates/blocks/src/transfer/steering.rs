//! Choosing peers and partitions for blocks, by the links, by what is under way on them, and by how each node says it
//! is doing.
//!
//! It only orders choices. A wrong belief costs time, never an answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    BLOCK_SIZE, BlockHash, NodeId, PartitionId, Site,
    block::{Fitness, Rank},
    mutation,
};
use cobble_peers::{
    Direction, Status,
    rpc::{Failure, Refusal},
};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    Blocks,
    calls::{CheckCondition, Condition},
};

/// In seconds for each byte: that of a typical line, 50 Mbit/s, and of the slowest that is expected.
const TYPICAL_PACE: f64 = 8.0 / 50e6;
const SLOWEST_PACE: f64 = 8.0 / 20e6;
/// A transfer is slow once it has taken this many times what a typical line would.
const SLOW_FACTOR: f64 = 4.0;
/// What any transfer is allowed besides its bytes' time, for a cold link and a disk.
const SLOW_AFTER: Duration = Duration::from_secs(1);
/// Nor is a block that is sent slow before it has taken this many times what the best other link has lately needed.
const BEHIND_OTHERS: f64 = 3.0;
const LATELY: Duration = Duration::from_secs(15);
/// A disk that takes this long for a block is slow, and one that takes the longer time may be hung.
pub(crate) const SLOW_DISK: Duration = Duration::from_millis(400);
pub(super) const STALLED_DISK: Duration = Duration::from_secs(1);
/// A node in a bad condition is asked this often whether it has recovered, for as long as blocks might go there.
const RECHECK_AFTER: Duration = Duration::from_secs(2);
/// And any other this often, since one that is fuller than the rest gets no block with whose answer to say otherwise.
const RECHECK_FILL_AFTER: Duration = Duration::from_secs(600);
/// In percent. A node that is this much fuller than the mean gets blocks last, or central sites would fill up first.
const FILL_MARGIN: u8 = 3;
/// Transfers that are hedged only for being slow. If this site's own line is the cause, more would make it worse.
const MAX_SLOW_HEDGES: usize = 4;
/// Blocks still being sent to a third replica after two have answered. Beyond it, the third fetches its copy later.
const MAX_STRAGGLERS: usize = 16;

/// Sites that would have a block within this of each other are equally good, so that they share the work.
const AS_SOON: Duration = Duration::from_millis(60);
/// A site's round trip and pace count as changed only by these factors, so that a repeated block goes where it
/// went before.
const CHANGED: [f64; 2] = [1.4, 2.0];

/// Where an object's blocks should lie, as far as lines and disks allow.
#[derive(Clone, Default)]
pub(crate) struct Near {
    /// Of its bucket.
    pub home: Option<Site>,
    /// The site whose replica is to take its entry, if that is to travel with the block.
    pub companion: Option<Site>,
    /// Those that hold its bucket's shards.
    pub sites: BTreeSet<Site>,
}

/// One node, as a place for a block.
#[derive(Clone, Copy)]
struct Appraisal {
    fitness: Fitness,
    is_in_site: bool,
    reluctance: u32,
    /// By how many margins its disk is fuller than the mean allows.
    excess_fill: u8,
    is_at_home: bool,
    is_companion: bool,
    is_far: bool,
    /// When it could have the second copy, in steps of [`AS_SOON`].
    soon: u32,
}

pub(crate) struct Steering {
    /// In bytes, to and from each other site.
    under_way: Mutex<BTreeMap<(Direction, Site), usize>>,
    /// When a block last reached each other site, and at what pace the link had moved until then.
    achieved: Mutex<BTreeMap<Site, (Instant, f64)>>,
    /// With the time at which each was last heard or asked for.
    conditions: Mutex<BTreeMap<NodeId, (Condition, Option<Instant>)>>,
    /// The round trip to each other site in seconds, and its pace, as they are used to rank partitions.
    distances: Mutex<BTreeMap<Site, [f64; 2]>>,
    pub slow_hedges: Arc<Semaphore>,
    pub stragglers: Arc<Semaphore>,
}

impl Default for Steering {
    fn default() -> Self {
        Self {
            under_way: Mutex::default(),
            achieved: Mutex::default(),
            conditions: Mutex::default(),
            distances: Mutex::default(),
            slow_hedges: Arc::new(Semaphore::new(MAX_SLOW_HEDGES)),
            stragglers: Arc::new(Semaphore::new(MAX_STRAGGLERS)),
        }
    }
}

impl Steering {
    pub(crate) fn heard(&self, node: NodeId, condition: Condition) {
        self.conditions.lock().insert(node, (condition, Some(Instant::now())));
    }

    /// Learns what a refusal says about the node's disks.
    pub(crate) fn refused(&self, node: NodeId, failure: &Failure) {
        if matches!(failure, Failure::Refused(Refusal::DiskFull | Refusal::DiskFailed(_))) {
            self.heard(node, Condition { full: true, fill: 100, ..Condition::default() });
        }
    }

    /// Of the nodes that blocks might have gone to.
    fn mean_fill(&self) -> u8 {
        let conditions = self.conditions.lock();
        let sum: usize = conditions.values().map(|(condition, _)| usize::from(condition.fill)).sum();
        sum.checked_div(conditions.len()).map_or(100, |mean| mean.min(100) as u8)
    }

    /// If even that is slow, this site's own line is the cause, or its other nodes' share of it.
    fn best_pace_besides(&self, site: &Site) -> Option<f64> {
        let achieved = self.achieved.lock();
        let others = achieved.iter().filter(|(other, (at, _))| *other != site && at.elapsed() < LATELY);
        others.map(|(_, &(_, pace))| pace).reduce(f64::min)
    }

    fn bytes_under_way(&self, direction: Direction) -> usize {
        self.under_way.lock().iter().filter(|((of, _), _)| *of == direction).map(|(_, bytes)| bytes).sum()
    }
}

/// A block on a link, until it is dropped.
pub(super) struct Transfer {
    blocks: Arc<Blocks>,
    line: Option<(Direction, Site)>,
    len: usize,
    /// The bytes on the link when it began, its own included.
    shared_with: usize,
    due: Instant,
}

impl Transfer {
    pub(super) fn note_arrival(&self) {
        // The time of a few bytes is that of a disk.
        if let Some((Direction::Out, site)) = self.line.as_ref().filter(|_| self.shared_with >= BLOCK_SIZE) {
            let pace = self.due.elapsed().as_secs_f64() / self.shared_with as f64;
            self.blocks.steering.achieved.lock().insert(site.clone(), (Instant::now(), pace));
        }
    }

    /// How much longer it may take before its peer is to blame. It must have taken several times what a typical line
    /// would and what the other links do, and longer than this site's own line could need for all that is on it.
    pub(super) fn time_until_slow(&self) -> Option<Duration> {
        let allowed = self.line.as_ref().map_or(0.0, |(direction, site)| {
            let on_own_line = self.blocks.steering.bytes_under_way(*direction);
            let elsewhere = self.blocks.steering.best_pace_besides(site).filter(|_| *direction == Direction::Out);
            let pace = (TYPICAL_PACE * SLOW_FACTOR).max(elsewhere.unwrap_or(0.0) * BEHIND_OTHERS);
            (self.shared_with as f64 * pace).max(on_own_line as f64 * SLOWEST_PACE)
        });
        (self.due + SLOW_AFTER + Duration::from_secs_f64(allowed))
            .checked_duration_since(Instant::now())
            .filter(|left| !left.is_zero())
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        if let Some(line) = self.line.take() {
            self.blocks.steering.under_way.lock().entry(line).and_modify(|bytes| *bytes -= self.len);
        }
    }
}

impl Blocks {
    pub(crate) fn is_in_site(&self, node: NodeId) -> bool {
        self.peers.lines.is_in_site(node)
    }

    fn line_with(&self, node: NodeId, direction: Direction) -> Option<(Direction, Site)> {
        self.peers.site_of(node).filter(|site| site != self.peers.site()).map(|site| (direction, site))
    }

    pub(super) fn begin_transfer(self: &Arc<Self>, node: NodeId, direction: Direction, len: usize) -> Transfer {
        let line = self.line_with(node, direction);
        let add = |line| *self.steering.under_way.lock().entry(line).and_modify(|bytes| *bytes += len).or_insert(len);
        let shared_with = line.clone().map_or(0, add);
        let due = Instant::now() + self.peers.health.round_trip(node).min(SLOW_AFTER);
        Transfer { blocks: self.clone(), line, len, shared_with, due }
    }

    /// Whether what is on its way to the site of `node` would take a thin line about a second.
    pub(crate) fn has_blocks_queued_for(&self, node: NodeId) -> bool {
        let under_way =
            self.line_with(node, Direction::Out).and_then(|line| self.steering.under_way.lock().get(&line).copied());
        under_way.unwrap_or(0) as f64 * SLOWEST_PACE > SLOW_AFTER.as_secs_f64()
    }

    /// The nodes, those with which a block is likely to be exchanged soonest coming first.
    pub(crate) fn soonest_first(
        self: &Arc<Self>,
        nodes: impl Iterator<Item = NodeId>,
        direction: Direction,
        len: usize,
    ) -> Vec<NodeId> {
        let mut ranked = self.peers.health.rank(nodes);
        ranked.sort_by_cached_key(|&(node, status)| {
            let pace = if direction == Direction::Out { self.pace_to(node) } else { TYPICAL_PACE };
            let on_line = self
                .line_with(node, direction)
                .map_or(0.0, |line| (self.steering.under_way.lock().get(&line).unwrap_or(&0) + len) as f64 * pace);
            let condition = self.condition_of(node);
            let refuses = direction == Direction::Out && condition.full;
            let mut time = self.peers.health.round_trip(node) + Duration::from_secs_f64(on_line) + condition.disk_time;
            if direction == Direction::In {
                time += self.peers.lines.cost_of_sending(node, self.peers.id());
            }
            (refuses || !self.peers.is_up(node), status >= Status::Saturated && node != self.peers.id(), time)
        });
        ranked.into_iter().map(|(node, _)| node).collect()
    }

    /// In seconds for each byte.
    fn pace_to(&self, node: NodeId) -> f64 {
        match self.peers.rate_to(node) {
            Some((rate, true)) => rate.recip(),
            Some((rate, false)) => rate.recip().min(TYPICAL_PACE),
            None => TYPICAL_PACE,
        }
    }

    /// About how long a block takes to the site of `node`, if nothing else is on its way there.
    fn steady_time_to(&self, node: NodeId, site: Site, len: usize) -> f64 {
        let latest = [self.peers.health.round_trip(node).as_secs_f64(), self.pace_to(node)];
        let mut distances = self.steering.distances.lock();
        let steady = distances.entry(site).or_insert(latest);
        for ((steady, latest), changed) in steady.iter_mut().zip(latest).zip(CHANGED) {
            if latest > *steady * changed || *steady > latest * changed {
                *steady = latest;
            }
        }
        steady[0] + steady[1] * len as f64
    }

    /// The partitions that may hold the block, the best first: by their replicas' fitness, then by room on lines and
    /// disks, then by how soon another site would have it, and by how near its bucket they are.
    pub(crate) fn rank_candidates(self: &Arc<Self>, hash: BlockHash, len: usize, near: &Near) -> Vec<PartitionId> {
        let mut candidates = hash.candidates(self.table.partitions());
        let Some(layout) = self.table.newest_layout().filter(|_| mutation::rule("steer_blocks")) else {
            return candidates;
        };
        let (mut known, fullest) = (BTreeMap::new(), self.steering.mean_fill() + FILL_MARGIN);
        candidates.sort_by_cached_key(|&partition| {
            let voters = layout.placement(partition).into_iter().flat_map(|placement| placement.voters());
            let look = |node| *known.entry(node).or_insert_with(|| self.appraise(node, len, near, fullest));
            let voters: Vec<Appraisal> = voters.map(look).collect();
            let count = |test: fn(&&Appraisal) -> bool| voters.iter().filter(test).count();
            let excess_fill = || voters.iter().map(|it| u32::from(it.excess_fill)).sum::<u32>();
            (
                Rank::of(voters.iter().map(|it| (it.fitness, it.is_in_site))),
                voters.iter().map(|it| it.reluctance).sum::<u32>(),
                // One node that stays empty, as while it is away, can make all the others fuller than the mean.
                (
                    count(|it| it.excess_fill > 0),
                    mutation::rule("blocks_spare_the_fullest_disk_most").then(excess_fill),
                ),
                [count(|it| it.is_at_home), count(|it| it.is_companion)].map(|found| found == 0),
                voters
                    .iter()
                    .map(|it| it.soon)
                    .min()
                    .filter(|_| mutation::rule("second_copy_goes_to_the_soonest_site")),
                count(|it| it.is_far),
            )
        });
        candidates
    }

    fn appraise(self: &Arc<Self>, node: NodeId, len: usize, near: &Near, fullest: u8) -> Appraisal {
        let (peers, is_in_site, site) = (&self.peers, self.is_in_site(node), self.peers.site_of(node));
        let is_degraded = node != peers.id() && peers.health.status(node) > Status::Up;
        let reluctance = peers.lines.reluctance(peers.id(), node);
        let excess_fill = self.condition_of(node).fill.saturating_sub(fullest).div_ceil(FILL_MARGIN);
        let time = site.clone().filter(|_| !is_in_site).map(|site| self.steady_time_to(node, site, len));
        Appraisal {
            soon: time.map_or(u32::MAX, |time| (time / AS_SOON.as_secs_f64()) as u32),
            fitness: self.fitness(node).max(if is_degraded { Fitness::Overloaded } else { Fitness::Fit }),
            is_in_site,
            reluctance: if reluctance > 0 && mutation::rule("blocks_spare_a_thin_line") { reluctance } else { 0 },
            excess_fill: if excess_fill > 0 && mutation::rule("blocks_spare_a_fuller_disk") { excess_fill } else { 0 },
            is_at_home: site == near.home,
            is_companion: site == near.companion,
            is_far: !is_in_site && site.is_none_or(|site| !near.sites.contains(&site)),
        }
    }

    /// Leaves the link aside, unless it is down.
    pub(crate) fn fitness(self: &Arc<Self>, node: NodeId) -> Fitness {
        if self.peers.is_up(node) { self.condition_of(node).fitness() } else { Fitness::Unfit }
    }

    /// For a node that keeps a block waiting. The write's later rounds must not each wait for it again.
    pub(crate) fn suspect_if_its_disk_is_slow(self: &Arc<Self>, node: NodeId) {
        if self.condition_of(node).disk_time >= SLOW_DISK && mutation::rule("slow_disk_is_waited_for_once") {
            self.peers.health.note_slow_disk(node);
        }
    }

    /// A node's last known condition. Bad news stands until the node itself says otherwise, so no member's block is
    /// spent on finding out.
    fn condition_of(self: &Arc<Self>, node: NodeId) -> Condition {
        if node == self.peers.id() {
            return self.condition();
        }
        let mut conditions = self.steering.conditions.lock();
        let (condition, at) = conditions.entry(node).or_default();
        let life = if condition.fitness() == Fitness::Fit { RECHECK_FILL_AFTER } else { RECHECK_AFTER };
        if at.is_none_or(|at| at.elapsed() >= life) {
            *at = Some(Instant::now());
            let blocks = self.clone();
            self.peers.spawn(async move {
                if let Ok(condition) = blocks.peers.call(node, &CheckCondition).await {
                    blocks.steering.heard(node, condition);
                }
            });
        }
        *condition
    }
}

impl Condition {
    fn fitness(&self) -> Fitness {
        if self.full || self.disk_time >= STALLED_DISK {
            Fitness::Unfit
        } else if self.overloaded || self.disk_time >= SLOW_DISK {
            Fitness::Overloaded
        } else {
            Fitness::Fit
        }
    }
}
