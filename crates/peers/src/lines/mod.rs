//! How full each site's line is, and who may use this site's. Nothing else decides that.
//!
//! The transport times every packet. From that, a `gauge` finds the queue on this site's own line, which sets its
//! `congestion` in each direction. Every packet announces that congestion level, so all sites know each other's.
//!
//! A queue also shows the line's `capacity`. From then on, and for as long as small calls are much of its load, the site
//! goes by a `budget` of its nodes' `loads`. That keeps the line just short of full, where it has no queue.
//!
//! As the congestion level on a line rises, things give way in this order:
//!
//! 1. What costs nobody anything: bodies are sent by other sites, and the site fetches a small body once for all nodes.
//! 2. Third copies, and repair, whose `pages` and blocks pass one `throttle`. `moves` get most of its share.
//! 3. Members' `transfers` of blocks, which take turns.
//! 4. Members' small requests: `admission` holds them briefly, and refuses the rest.
//! 5. If the line overflows even so it is **saturated**, and other sites ask this one only what they must.
//!
//! Invariant: all of this only chooses among ways that are each correct. A wrong belief costs time, or a refusal.

mod admission;
mod budget;
mod capacity;
mod congestion;
mod gauge;
mod loads;
mod meter;
mod moves;
mod pages;
#[cfg(test)]
mod tests;
mod throttle;
mod transfers;
mod waiting;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_host::net::{Carried, Congestion, Inflow, Pacing, Path};
use cobble_model::{NodeId, Site, mutation::rule};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::{
    admission::Admission,
    budget::{Budget, Load},
    capacity::Capacity,
    congestion::Level,
    gauge::{Gauge, Reading},
    loads::{Loads, Report},
    meter::Meter,
    moves::NeighboursMoves,
    pages::Pacer,
    throttle::Throttle,
    transfers::Crowd,
};
use crate::{
    Peers, Result,
    links::{LinkEstimate, SLACK},
};

pub use self::loads::ReportLoad;
pub use self::moves::ReportMoves;
pub use self::pages::{MAX_PAGE, Page};
pub use self::throttle::Need;

const TICK: Duration = Duration::from_millis(100);
/// While so few peers are heard that no line can be in trouble.
const IDLE_TICK: Duration = Duration::from_millis(500);
const IDLE_PEERS: usize = 3;
/// After a budget, repair takes this long to grow into the line.
const RATIONED_FOR: Duration = Duration::from_secs(3);
/// A loss shows only with the next packet that arrives, so a line that has widened hears of its old ones for this long.
const LOSSES_TRAIL: Duration = Duration::from_secs(1);
const LONGEST_ALLOWANCE: Duration = Duration::from_millis(500);
/// A downlink that has reached this congestion level counts as thin, even after saving bytes has relieved it.
const THIN_LEVEL: u8 = 3;
const THIN_FOR: Duration = Duration::from_secs(600);
/// A relayed body takes up to a trip longer, so an uplink gives up nearly all third copies first.
const RELAY_LEVEL: u8 = 10;
/// The wait that one congestion level counts as, when replicas are compared.
const COST_PER_LEVEL: Duration = Duration::from_millis(4);
/// The longer wait that a request takes on to spare a line that has no room at all: the longest round trip.
const COST_OF_A_FULL_LINE: Duration = Duration::from_millis(300);

/// A direction of this site's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Out,
    In,
}

pub struct Lines {
    own_site: Site,
    state: Mutex<LinesState>,
    admission: Admission,
    crowd: Crowd,
    /// By [`Direction`].
    throttles: [Throttle; 2],
    moves: [Throttle; 2],
    pacer: Pacer,
    meter: Arc<Meter>,
}

#[derive(Default)]
struct LinesState {
    sites: HashMap<NodeId, Site>,
    links: BTreeMap<Site, LinkEstimate>,
    /// Each by [`Direction`].
    gauges: [Gauge; 2],
    readings: [Reading; 2],
    levels: [Level; 2],
    capacities: [Capacity; 2],
    budgets: [Option<Budget>; 2],
    loads: Loads,
    moves: NeighboursMoves,
    thin_until: Option<Instant>,
    rationed_until: Option<Instant>,
    is_saturated: bool,
    /// When either direction last carried twice what had been taken for its capacity.
    widened: Option<Instant>,
}

impl LinesState {
    fn own_congestion(&self) -> Congestion {
        let [up, down] = self.levels.map(Level::announced);
        Congestion { up, down, is_saturated: self.is_saturated }
    }

    /// Works out the budget from what this node and its neighbours have measured.
    fn plan(&mut self, direction: Direction, moved: f64, elapsed: Duration) -> Option<Budget> {
        let (reports, reading) = (self.loads.of_neighbours(direction), self.readings[direction as usize]);
        let others = reports.clone().map(|report| report.load.map(f64::from));
        let loads: Vec<_> = [self.loads.own(direction)].into_iter().chain(others).collect();
        let capacity = &mut self.capacities[direction as usize];
        if capacity.follow(direction, reading, Load::sum(&loads).total(), elapsed) && rule("widened_line_starts_afresh")
        {
            self.widened = Some(Instant::now());
        }
        if capacity.is_out_of_hand() {
            return None;
        }
        let rate = mean(reports.clone().filter_map(|report| report.capacity.map(f64::from)).chain(capacity.rate()))?;
        mean(reports.map(|report| report.level.into()))
            .inspect(|&level| self.levels[direction as usize].approach(level));
        Budget::of(rate, &loads, self.moves.beside(moved, direction))
            .map(|budget| budget.eased(self.budgets[direction as usize], reading, elapsed))
    }

    /// For the neighbours, if it matters and it is time to tell them.
    fn report(&mut self, nodes_in_site: usize) -> Option<ReportLoad> {
        let reports = [Direction::Out, Direction::In].map(|direction| Report {
            load: self.loads.own(direction).map(|rate| rate as u32),
            capacity: self.capacities[direction as usize].rate().map(|rate| rate as u32),
            level: self.levels[direction as usize].hundredths(),
        });
        let matters = |report: &Report| report.matters(nodes_in_site);
        (reports.iter().any(matters) && self.loads.take_turn_to_report(nodes_in_site, Instant::now()))
            .then_some(ReportLoad(reports))
    }
}

fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    (count > 0.0).then(|| sum / count)
}

impl Lines {
    pub(crate) fn new(own_site: Site) -> Self {
        Self {
            own_site,
            state: Mutex::default(),
            admission: Admission::default(),
            crowd: Crowd::default(),
            throttles: Default::default(),
            moves: Default::default(),
            pacer: Pacer::default(),
            meter: Arc::default(),
        }
    }

    pub(crate) fn place(&self, node: NodeId, site: &Site) {
        self.state.lock().sites.insert(node, site.clone());
    }

    /// Takes what the transport has measured in the last `elapsed`.
    fn update(&self, paths: &[(NodeId, Path)], carried: Carried, elapsed: Duration, nodes_in_site: usize) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let mut by_site = BTreeMap::<&Site, Vec<&Path>>::new();
        for (node, path) in paths {
            if let Some(site) = state.sites.get(node) {
                by_site.entry(site).or_default().push(path);
            }
        }
        for (&site, paths) in &by_site {
            state.links.entry(site.clone()).or_default().note(paths, now);
            if *site == self.own_site {
                continue;
            }
            state.gauges[Direction::Out as usize].note(site, paths.iter().map(|path| path.outward), now);
            state.gauges[Direction::In as usize].note(site, paths.iter().map(|path| path.inward), now);
        }
        if state.widened.is_some_and(|at| now - at < LOSSES_TRAIL) {
            state.gauges.iter_mut().for_each(Gauge::forget_losses);
            self.admission.note_widening(nodes_in_site);
        }
        state.readings = state.gauges.each_mut().map(|gauge| gauge.read(elapsed, now));
        self.admission.follow(state.readings, nodes_in_site);
        state.is_saturated = self.admission.is_saturated();
        let members_wait = self.admission.has_waiters();
        state.loads.note(carried, nodes_in_site, now);
        if state.budgets[Direction::In as usize].is_some() {
            state.rationed_until = Some(now + RATIONED_FOR);
            // A busy line that is cut has not become free. It will be busier than ever when it returns.
            if by_site.keys().all(|&site| *site == self.own_site) {
                return;
            }
        }
        for direction in [Direction::Out, Direction::In] {
            let budget = state.plan(direction, self.moves[direction as usize].used(), elapsed);
            state.budgets[direction as usize] = budget;
            let (reading, level) = (state.readings[direction as usize], &mut state.levels[direction as usize]);
            // Holding members back shortens the queue, which must not be taken for room.
            let is_short_of_room = members_wait && level.is_shedding();
            match budget {
                _ if is_short_of_room => level.follow(Duration::MAX, elapsed),
                Some(budget) if !reading.is_ruinous() => level.follow_budget(budget, reading, elapsed),
                _ => level.follow(reading.queue, elapsed),
            }
            let carried = self.bytes_by_call(direction).map(|(_, bytes)| bytes).sum();
            let is_long = is_short_of_room || reading.is_long();
            self.throttles[direction as usize].tick(elapsed, is_long, carried, budget.map(|it| it.repair));
            self.moves[direction as usize].tick(elapsed, is_long, carried, budget.map(|it| it.moves));
        }
        if state.own_congestion().down >= THIN_LEVEL {
            state.thin_until = Some(now + THIN_FOR);
        }
    }

    pub(crate) fn hear(&self, from: NodeId, report: ReportLoad) {
        if self.is_in_site(from) {
            self.state.lock().loads.hear(from, report);
        }
    }

    fn reading(&self, direction: Direction) -> Reading {
        self.state.lock().readings[direction as usize]
    }

    /// Whether calls in general are held up on this site's line, which would make any one peer look slow.
    pub fn is_full(&self) -> bool {
        Reading::is_full(self.state.lock().readings)
    }

    /// How much later than usual an answer may come. On a full line all are late, and asking others would fill it more.
    pub fn allowance(&self, own: NodeId, peer: NodeId) -> Duration {
        let readings @ [outward, inward] = self.state.lock().readings;
        let applies = Reading::is_full(readings) && !self.share_a_site(own, peer);
        if applies { LONGEST_ALLOWANCE.min(outward.queue + inward.queue) } else { Duration::ZERO }
    }

    /// Whether this site's downlink is worth saving bytes on, at some cost in CPU.
    pub fn is_thin(&self) -> bool {
        self.state.lock().thin_until.is_some_and(|until| Instant::now() < until)
    }

    /// What this site's downlink carries, in bytes a second, once a queue has shown that.
    pub fn capacity_of_downlink(&self) -> Option<f64> {
        self.state.lock().capacities[Direction::In as usize].rate()
    }

    /// The congestion on the line of the site of `node`, which may be this one.
    pub fn congestion(&self, node: NodeId) -> Congestion {
        let state = self.state.lock();
        match state.sites.get(&node) {
            Some(site) if *site == self.own_site => state.own_congestion(),
            site => {
                site.and_then(|site| state.links.get(site)).map(|it| it.congestion(Instant::now())).unwrap_or_default()
            }
        }
    }

    pub fn is_in_site(&self, node: NodeId) -> bool {
        self.state.lock().sites.get(&node) == Some(&self.own_site)
    }

    pub fn share_a_site(&self, a: NodeId, b: NodeId) -> bool {
        let state = self.state.lock();
        state.sites.get(&a) == state.sites.get(&b)
    }

    /// The wait that it is worth to spare the uplink of `from` a body for `to`, and their link if one of them is here.
    pub fn cost_of_sending(&self, from: NodeId, to: NodeId) -> Duration {
        if self.share_a_site(from, to) {
            return Duration::ZERO;
        }
        let queue = {
            let state = self.state.lock();
            let link = |here, there| {
                let is_here = state.sites.get(here) == Some(&self.own_site);
                state.sites.get(there).filter(|_| is_here).and_then(|site| state.links.get(site))
            };
            // Of a queue on the own line, all links have the same.
            let common = state.readings.iter().map(|reading| reading.queue).sum::<Duration>() + SLACK;
            link(&from, &to).or(link(&to, &from)).map_or(Duration::ZERO, |link| link.queue().saturating_sub(common))
        };
        COST_PER_LEVEL * self.congestion(from).up.into() + queue
    }

    /// The same for the downlink of `to`. It is free until turning all third copies away is not enough.
    pub fn cost_of_receiving(&self, from: NodeId, to: NodeId) -> Duration {
        let detour = if self.share_a_site(from, to) { 0.0 } else { congestion::detour(self.congestion(to).down) };
        COST_OF_A_FULL_LINE.mul_f64(detour)
    }

    /// The wait that it is worth to spare both lines a body that `to` reads from `from`.
    pub fn cost_of_reading(&self, from: NodeId, to: NodeId) -> Duration {
        if self.share_a_site(from, to) {
            return Duration::ZERO;
        }
        let detours = congestion::detour(self.congestion(from).up) + congestion::detour(self.congestion(to).down);
        self.cost_of_sending(from, to) + COST_OF_A_FULL_LINE.mul_f64(detours)
    }

    /// Whether a body for two other sites should go to `to` by way of `from`: this site's uplink has a long queue, and
    /// that of `from` has not.
    pub fn should_relay(&self, from: NodeId, to: NodeId) -> bool {
        let is_full = self.state.lock().own_congestion().up >= RELAY_LEVEL;
        is_full && !self.is_in_site(from) && !self.is_in_site(to) && self.congestion(from).up <= Congestion::BUSY
    }

    /// How much to avoid giving `to` a block that could go elsewhere. It is 0 for a line that is not thin.
    pub fn reluctance(&self, from: NodeId, to: NodeId) -> u32 {
        if self.share_a_site(from, to) { 0 } else { self.congestion(to).down.saturating_sub(THIN_LEVEL).into() }
    }

    /// The share of third copies, which nobody waits for, that the two lines have room for.
    pub fn room(&self, from: NodeId, to: NodeId) -> f64 {
        if self.share_a_site(from, to) {
            1.0
        } else {
            congestion::room(self.congestion(from).up.max(self.congestion(to).down))
        }
    }

    /// Whether this site's uplink is so full that members go out of their way for it.
    pub fn has_no_room_upwards(&self) -> bool {
        congestion::detour(self.state.lock().own_congestion().up) > 0.0
    }

    /// Whether this site's downlink has lately had a budget, or is turning third copies away.
    fn is_rationed(&self) -> bool {
        let state = self.state.lock();
        state.levels[Direction::In as usize].is_shedding() || state.rationed_until > Some(Instant::now())
    }

    /// Runs a member's small request if this site's line has room for it. It may be dropped before its end.
    pub async fn admit<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.admission.small(request).await
    }
}

/// Reads the transport's measurements for ever, and acts on them.
pub async fn run(peers: Arc<Peers>, send_report: fn(&Arc<Peers>, NodeId, &ReportLoad, Option<ReportMoves>)) {
    let (lines, mut tick, mut adjusted) = (&peers.lines, IDLE_TICK, Instant::now());
    loop {
        sleep(tick).await;
        let own = lines.state.lock().own_congestion();
        let paths = peers.net.measure(own);
        let (carried, mates) = (peers.net.carried(), peers.site_mates());
        lines.update(&paths, carried, tick, mates.len() + 1);
        let ([uplink, downlink], report) = {
            let mut state = lines.state.lock();
            (state.budgets, state.report(mates.len() + 1))
        };
        peers.net.pace(uplink.map(|Budget { long, repair, .. }| Pacing { long, repair }));
        peers.net.limit_inflow(downlink.map(|Budget { block, repair, .. }| Inflow { block, repair }));
        report.inspect(|report| mates.iter().for_each(|&mate| send_report(&peers, mate, report, lines.report_moves())));
        let is_full = lines.is_full();
        peers.health.follow(lines.state.lock().links.iter(), is_full);
        if adjusted.elapsed() >= transfers::ADJUST_EVERY {
            adjusted = Instant::now();
            lines.crowd.adjust(is_full);
        }
        let is_idle = paths.len() <= IDLE_PEERS && own == Congestion::default() && !lines.admission.is_limiting();
        tick = if is_idle { IDLE_TICK } else { TICK };
    }
}
