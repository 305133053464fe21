//! How full each site's line is, and who may use this site's. Nothing else decides that.
//!
//! The transport times every packet. From that, a `gauge` finds the queue on this site's own line, which sets its
//! `congestion` in each direction. Every packet announces that congestion level, so all sites know each other's.
//!
//! As the congestion level on a line rises, things give way in this order:
//!
//! 1. What costs nobody anything: bodies are sent by other sites, and the site fetches a small body once for all nodes.
//! 2. Third copies, and repair, whose `pages` and blocks pass one `throttle`.
//! 3. Members' `transfers` of blocks, which take turns.
//! 4. Members' small requests: `admission` holds them briefly, and refuses the rest.
//! 5. If the line overflows even so it is **saturated**, and other sites ask this one only what they must.
//!
//! Invariant: all of this only chooses among ways that are each correct. A wrong belief costs time, or a refusal.

mod admission;
mod congestion;
mod gauge;
mod meter;
mod pages;
mod throttle;
mod transfers;
mod waiting;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_host::net::{Congestion, Path};
use cobble_model::{NodeId, Site};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::{
    admission::Admission,
    congestion::Level,
    gauge::{Gauge, Reading},
    meter::Meter,
    pages::Pacer,
    throttle::Throttle,
    transfers::Crowd,
};
use crate::{
    Peers, Result,
    links::{LinkEstimate, SLACK},
};

pub use self::pages::MAX_PAGE;

const TICK: Duration = Duration::from_millis(100);
/// While so few peers are heard that no line can be in trouble.
const IDLE_TICK: Duration = Duration::from_millis(500);
const IDLE_PEERS: usize = 3;
const LONGEST_ALLOWANCE: Duration = Duration::from_millis(500);
/// A downlink that has reached this congestion level counts as thin, even after saving bytes has relieved it.
const THIN_LEVEL: u8 = 3;
const THIN_FOR: Duration = Duration::from_secs(600);
/// The wait that one congestion level counts as, when replicas are compared.
const COST_PER_LEVEL: Duration = Duration::from_millis(4);
/// The longer wait that a writer takes on to spare a downlink that has no room at all: the longest round trip.
const COST_OF_A_FULL_DOWNLINK: Duration = Duration::from_millis(300);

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
    thin_until: Option<Instant>,
    is_saturated: bool,
}

impl LinesState {
    fn own_congestion(&self) -> Congestion {
        let [up, down] = self.levels.map(Level::announced);
        Congestion { up, down, is_saturated: self.is_saturated }
    }
}

impl Lines {
    pub(crate) fn new(own_site: Site) -> Self {
        Self {
            own_site,
            state: Mutex::default(),
            admission: Admission::default(),
            crowd: Crowd::default(),
            throttles: Default::default(),
            pacer: Pacer::default(),
            meter: Arc::default(),
        }
    }

    pub(crate) fn place(&self, node: NodeId, site: &Site) {
        self.state.lock().sites.insert(node, site.clone());
    }

    /// Takes what the transport has measured in the last `elapsed`.
    fn update(&self, paths: &[(NodeId, Path)], elapsed: Duration, nodes_in_site: usize) {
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
        state.readings = state.gauges.each_mut().map(|gauge| gauge.read(elapsed, now));
        self.admission.follow(state.readings, nodes_in_site);
        state.is_saturated = self.admission.is_saturated();
        let members_wait = self.admission.has_waiters();
        for direction in [Direction::Out, Direction::In] {
            let (reading, level) = (state.readings[direction as usize], &mut state.levels[direction as usize]);
            // Holding members back shortens the queue, which must not be taken for room.
            let is_short_of_room = members_wait && level.is_shedding();
            level.follow(if is_short_of_room { Duration::MAX } else { reading.queue }, elapsed);
            let carried = self.bytes_by_call(direction).map(|(_, bytes)| bytes).sum();
            self.throttles[direction as usize].tick(elapsed, is_short_of_room || reading.is_long(), carried);
        }
        if state.own_congestion().down >= THIN_LEVEL {
            state.thin_until = Some(now + THIN_FOR);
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
        COST_OF_A_FULL_DOWNLINK.mul_f64(detour)
    }

    /// Whether a body for two other sites should go to `to` by way of `from`: this site's uplink has a long queue, and
    /// that of `from` has not.
    pub fn should_relay(&self, from: NodeId, to: NodeId) -> bool {
        let is_full = self.state.lock().levels[Direction::Out as usize].is_shedding();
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

    /// Whether this site's downlink is turning third copies away.
    fn is_shedding(&self) -> bool {
        self.state.lock().levels[Direction::In as usize].is_shedding()
    }

    /// Runs a member's small request if this site's line has room for it. It may be dropped before its end.
    pub async fn admit<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.admission.small(request).await
    }
}

/// Reads the transport's measurements for ever, and acts on them.
pub async fn run(peers: Arc<Peers>) {
    let (lines, mut tick, mut adjusted) = (&peers.lines, IDLE_TICK, Instant::now());
    loop {
        sleep(tick).await;
        let own = lines.state.lock().own_congestion();
        let paths = peers.net.measure(own);
        lines.update(&paths, tick, peers.membership.in_site(peers.site()).len());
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
