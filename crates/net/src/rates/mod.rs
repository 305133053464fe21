//! What the sites' lines carry, so that a member's block can start at that rate.
//!
//! A window needs a round trip for each step of its growth, and belongs to one pair of nodes. A line's rate belongs to
//! the site, and changes seldom. So nodes measure it on their transfers, and tell each other. While no line has a queue,
//! a fragment that its window holds back may then be **hurried**: it leaves all the same, if these have room for it.
//!
//! - This site's uplink, less what all its nodes are sending. They report that to each other within milliseconds.
//! - For a request, the other site's downlink: half of it until the first ack, since a third site may be starting too.
//! - For a reply, the share of its downlink that the caller has **offered**, since it may be asking several holders.
//! - The path between the two sites, if that has proved thinner than both lines.
//!
//! Invariant: this only ever adds to what a window allows, and for no more than a round trip once a queue has formed.

mod estimate;
mod inflow;
mod pacer;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use cobble_host::{
    Class,
    net::{Carried, Congestion},
};
use cobble_model::{NodeId, Site};
use parking_lot::Mutex;

pub use self::{
    estimate::{CALM, Estimate, Mark, Sample, Sampler},
    inflow::Limit,
};
use crate::{
    Cap, Traffic,
    wire::{FRAGMENT, Frame},
};

/// A full fragment with all its headers.
const PACKET: u64 = FRAGMENT as u64 + 72;
/// The fastest line that is expected, in bytes a second: 1 Gbit/s. No peer's word takes a node beyond it.
const FASTEST: f64 = 125e6;
/// A window's own start is no slower than this.
const SLOWEST: f64 = 200e3;
/// Timers are no finer than this, so this much of a pace may leave at once.
pub const BURST: Duration = Duration::from_millis(3);
/// What is sent above a pace is held against it for no longer than this.
const LONGEST_DEBT: Duration = Duration::from_millis(100);
/// A node reports to its neighbours once it has sent so much of the line's time, or so many bytes if that is more.
const REPORT_AFTER: (Duration, u64) = (Duration::from_millis(5), 12 * PACKET);
/// Beyond this many replies at once, no share of the downlink is worth offering.
const MAX_OFFERS: usize = 12;
/// How long an offer holds, and a reply is expected at most.
pub const OFFER_LIFE: Duration = Duration::from_secs(2);
/// The rate of small messages is averaged over about this long.
const SMALL_MEMORY: Duration = Duration::from_secs(1);

/// The time until which a line is taken by what has been put on it.
#[derive(Clone, Copy, Default)]
pub struct Pace(Option<Instant>);

impl Pace {
    pub fn add(&mut self, now: Instant, bytes: u64, rate: f64) {
        let since = self.0.max(now.checked_sub(BURST)).unwrap_or(now);
        self.0 = Some((since + Duration::from_secs_f64(bytes as f64 / rate.max(SLOWEST))).min(now + LONGEST_DEBT));
    }
}

/// One direction of this site's line.
#[derive(Default)]
struct Own {
    estimate: Estimate,
    /// As the neighbours last heard or told it.
    shared: Estimate,
    cap: Option<f64>,
    has_queue: bool,
    /// The bytes of long messages so far: upwards those of all the site's nodes, and downwards this one's.
    carried: u64,
    /// This node's other bytes lately, and the rate that they make if its neighbours have as many.
    small: (u64, f64),
}

impl Own {
    fn spare(&self, now: Instant) -> f64 {
        self.estimate.offer(now).min(self.cap.unwrap_or(FASTEST)).min(FASTEST) - self.small.1
    }
}

#[derive(Default)]
struct Other {
    down: Estimate,
    path: Option<Estimate>,
    has_queue: bool,
    pace: Pace,
    /// Bytes for it that the neighbours have not been told of.
    unreported: u64,
    /// In the latest ack from any of its nodes.
    limit: Option<(Limit, Instant)>,
}

impl Other {
    /// A share of a rate that is not the line's limit would never find that.
    fn part_of_downlink(&self, now: Instant, share: f64) -> f64 {
        self.down.offer(now) * if self.down.is_limit(now) { share } else { 1.0 }
    }

    /// The thinner of the path and `end`.
    fn bound(&self, now: Instant, end: f64) -> f64 {
        self.path.map_or(end, |path| path.offer(now).min(end))
    }
}

#[derive(Default)]
pub struct Rates {
    up: Own,
    down: Own,
    uplink: Pace,
    others: BTreeMap<Site, Other>,
    /// Which nodes of this site expect long replies from which others, and by when the line will have carried them all.
    expected: (BTreeSet<(NodeId, NodeId)>, Option<Instant>),
    ticked: Option<Instant>,
    /// For the neighbours.
    pub reports: Vec<Frame>,
    pub carried: Carried,
    pub pacer: pacer::Pacer,
    pub downlink: inflow::Downlink,
}

/// What the other end of a session allows one message.
#[derive(Clone, Copy)]
pub enum Leave {
    /// A share of its site's downlink, for all that this site sends there.
    Share(f64),
    /// A rate for this session alone.
    Offer(f64),
}

impl Rates {
    pub fn set_cap(&mut self, cap: Cap) {
        [self.up.cap, self.down.cap] = [cap.send, cap.receive].map(|rate| rate.map(|rate| rate.get() as f64));
    }

    /// To be called several times a second.
    pub fn tick(&mut self, now: Instant, congestion: Congestion, nodes_in_site: usize) {
        let elapsed = now - self.ticked.replace(now).unwrap_or(now);
        for (own, level) in [(&mut self.up, congestion.up), (&mut self.down, congestion.down)] {
            let (bytes, rate) = own.small;
            let sum = rate * SMALL_MEMORY.as_secs_f64() + bytes as f64 * nodes_in_site as f64;
            (own.small, own.has_queue) = ((0, sum / (SMALL_MEMORY + elapsed).as_secs_f64()), level > 0);
        }
        let [up, down] = [&mut self.up, &mut self.down].map(|own| {
            own.estimate.differs_from(own.shared, now).then(|| {
                own.shared = Estimate::from_wire(now, own.estimate.to_wire(now));
                own.estimate.to_wire(now)
            })
        });
        self.reports.extend(up.or(down).map(|_| Frame::Rates { up, down }));
    }

    /// Takes what a neighbour has measured.
    pub fn adopt(&mut self, [up, down]: [Option<Estimate>; 2]) {
        for (own, told) in [(&mut self.up, up), (&mut self.down, down)] {
            (own.estimate, own.shared) = told.map_or((own.estimate, own.shared), |told| (told, told));
        }
    }

    /// Counts bytes of long messages that any node of this site has sent.
    pub fn count_sent(&mut self, now: Instant, to: &Site, bytes: u64, share: f64) {
        self.up.carried += bytes;
        self.uplink.add(now, bytes, self.up.spare(now));
        let other = self.other(to);
        other.pace.add(now, bytes, other.bound(now, other.part_of_downlink(now, share)));
    }

    /// Notes that `caller`, of this site, expects a reply. Returns whom the node `own` must make a new offer, and that.
    pub fn expect(
        &mut self,
        now: Instant,
        own: NodeId,
        (caller, callee): (NodeId, NodeId),
        bytes: u32,
    ) -> Option<(Vec<NodeId>, u32)> {
        let (spare, (pairs, until)) = (self.down.spare(now), &mut self.expected);
        if until.take_if(|until| *until <= now).is_some() {
            pairs.clear();
        }
        let time = Duration::from_secs_f64(f64::from(bytes) / spare.max(SLOWEST));
        *until = Some((until.unwrap_or(now) + time).min(now + OFFER_LIFE));
        (spare >= SLOWEST && !self.down.has_queue && pairs.len() < MAX_OFFERS).then(|| {
            let is_new = pairs.insert((caller, callee));
            let callees = pairs.iter().filter(|pair| pair.0 == own && (is_new || **pair == (caller, callee)));
            (callees.map(|(_, callee)| *callee).collect(), (spare / pairs.len() as f64 / 1e3) as u32)
        })
    }

    /// With whether that is a limit.
    pub fn rate_to(&self, now: Instant, site: &Site) -> Option<(f64, bool)> {
        let estimate = self.others.get(site).map(|other| other.path.unwrap_or(other.down))?;
        Some((estimate.offer(now).clamp(SLOWEST, FASTEST), estimate.is_limit(now)))
    }

    fn other(&mut self, site: &Site) -> &mut Other {
        self.others.entry(site.clone()).or_default()
    }
}

/// A session's view of the rates, if its peer is in another site.
pub struct Wan {
    rates: Arc<Mutex<Rates>>,
    pub site: Site,
    peer: NodeId,
    /// The peer's latest offer, and when it came.
    offer: Option<(f64, Instant)>,
    /// The session's bytes until the last tick, and those of long messages since.
    counted: Option<Traffic>,
    offered: Pace,
    /// What the peer was last told of this site's downlink, and when.
    told: Option<(Estimate, Instant)>,
    outward: Sampler,
    inward: Sampler,
    /// In the peer's latest ack.
    limit: Option<(Limit, Instant)>,
    /// Whether a fragment of repair has come since the last ack to the peer.
    has_repair: bool,
}

/// A peer is told of this site's downlink no more often than this.
const TELL_EVERY: Duration = Duration::from_secs(2);

impl Wan {
    pub fn new(rates: Arc<Mutex<Rates>>, site: Site, peer: NodeId) -> Self {
        let (offer, counted, offered, told, outward, inward, limit) = Default::default();
        Self { rates, site, peer, offer, counted, offered, told, outward, inward, limit, has_repair: false }
    }

    pub fn count_sent(&self, class: Class, bytes: u64) {
        self.rates.lock().carried.sent[class as usize] += bytes;
    }

    pub fn count_received(&mut self, class: Class, bytes: u64) {
        self.has_repair |= class == Class::Repair;
        self.rates.lock().carried.received[class as usize] += bytes;
    }

    /// When the node's pacing lets one more fragment of this class leave.
    pub fn book(&self, now: Instant, class: Class) -> Instant {
        self.rates.lock().pacer.book(now, class)
    }

    /// What an ack to the peer says, if this site's downlink has a budget.
    pub fn limit_for_peer(&mut self, now: Instant) -> Option<Limit> {
        self.rates.lock().downlink.limit(now, self.peer, std::mem::take(&mut self.has_repair))
    }

    pub fn on_limit(&mut self, now: Instant, limit: Option<Limit>) {
        self.limit = limit.map(|limit| (limit, now));
        self.rates.lock().other(&self.site).limit = self.limit;
    }

    /// The least time between two fragments of this class that the peer's downlink allows.
    pub fn gap(&self, now: Instant, class: Class) -> Duration {
        let fresh = |limit: Option<(Limit, Instant)>, life| limit.filter(|(_, at)| now - *at < life);
        let of_site = || fresh(self.rates.lock().others.get(&self.site)?.limit, inflow::SITE_LIFE);
        fresh(self.limit, inflow::OWN_LIFE).or_else(of_site).map_or(Duration::ZERO, |(limit, _)| limit.gap(class))
    }

    pub fn on_offer(&mut self, now: Instant, kilobytes: u32) {
        self.offer = Some((f64::from(kilobytes) * 1e3, now));
    }

    pub fn on_downlink(&self, down: Estimate) {
        self.rates.lock().other(&self.site).down = down;
    }

    pub fn offer(&self, now: Instant) -> Option<Leave> {
        self.offer.filter(|(_, at)| now - *at < OFFER_LIFE).map(|(rate, _)| Leave::Offer(rate))
    }

    /// Takes the session's `traffic` so far, and what the peer says of its line. Returns the frame that tells it of this
    /// site's downlink, if its knowledge is out of date.
    pub fn tick(&mut self, now: Instant, traffic: Traffic, congestion: Congestion) -> Option<Frame> {
        let (mut rates, counted) = (self.rates.lock(), self.counted.replace(traffic).unwrap_or(traffic));
        rates.up.small.0 += traffic.sent.saturating_sub(counted.sent);
        rates.down.small.0 += traffic.received.saturating_sub(counted.received);
        rates.other(&self.site).has_queue = congestion.down > 0 || congestion.is_saturated;

        let (estimate, (told, at)) = (rates.down.estimate.capped(now, rates.down.cap), self.told.unzip());
        let is_due = !rates.down.has_queue && at.is_none_or(|at| now - at >= TELL_EVERY);
        (is_due && estimate.differs_from(told.unwrap_or_default(), now)).then(|| {
            self.told = Some((Estimate::from_wire(now, estimate.to_wire(now)), now));
            Frame::Rates { up: None, down: Some(estimate.to_wire(now)) }
        })
    }

    /// When a fragment may next be hurried, if the rates are known.
    pub fn hurry_at(&self, now: Instant, leave: Leave) -> Option<Instant> {
        let mut rates = self.rates.lock();
        let (up, uplink, other) = (rates.up.spare(now), rates.uplink, rates.other(&self.site));
        let (rate, pace) = match leave {
            Leave::Share(share) => (other.part_of_downlink(now, share), other.pace),
            Leave::Offer(rate) => (rate, self.offered),
        };
        (other.bound(now, rate).min(up) >= SLOWEST && !other.has_queue).then(|| uplink.0.max(pace.0).unwrap_or(now))
    }

    /// Whether the thinnest part of the way is known to carry no more than hurrying puts on it.
    pub fn is_at_limit(&self, now: Instant) -> bool {
        let mut rates = self.rates.lock();
        let (up, other) = (rates.up.estimate, rates.other(&self.site));
        let parts = [up, other.down].into_iter().chain(other.path);
        parts.min_by(|a, b| a.offer(now).total_cmp(&b.offer(now))).is_some_and(|thinnest| thinnest.is_limit(now))
    }

    /// Counts a fragment of any long message, hurried or not. Returns [`Mark::on_line`] for it.
    pub fn on_sent(&mut self, now: Instant, (class, bytes): (Class, u64), leave: Option<Leave>) -> u64 {
        self.counted.iter_mut().for_each(|counted| counted.sent += bytes);
        let mut rates = self.rates.lock();
        rates.pacer.on_sent(now, class);
        rates.count_sent(now, &self.site, PACKET, if let Some(Leave::Share(share)) = leave { share } else { 1.0 });
        let enough = REPORT_AFTER.1.max((rates.up.spare(now) * REPORT_AFTER.0.as_secs_f64()) as u64);
        let (has_queue, other) = (rates.up.has_queue, rates.other(&self.site));
        if let Some(Leave::Offer(rate)) = leave {
            self.offered.add(now, PACKET, other.bound(now, rate));
        }
        // Behind a queue nobody hurries, so nobody needs to know.
        other.unreported += if has_queue { 0 } else { PACKET };
        if other.unreported >= enough {
            let sent = std::mem::take(&mut other.unreported) as u32;
            rates.reports.push(Frame::Moving { peer: self.peer, sent, expected: 0 });
        }
        rates.up.carried
    }

    pub fn on_acknowledged(&mut self, mark: Mark, fragments: u32, was_hurried: bool) {
        let Some(Sample { path, line, is_queued }) = self.outward.add(mark, fragments) else { return };
        let (now, rates) = (mark.arrived, &mut *self.rates.lock());
        let (up, other) = (rates.up.estimate, rates.other(&self.site));
        let is_theirs = other.down.is_limit(now) && other.down.explains(path);
        match &mut other.path {
            Some(known) => known.learn(now, path, is_queued, was_hurried),
            None if is_queued && was_hurried && !is_theirs && !up.explains(line) => {
                other.path = Some(Estimate::surprise(now, path));
            }
            None => {}
        }
        other.path.take_if(|path| path.offer(now) > up.offer(now).min(other.down.offer(now)));
        if !(is_queued && is_theirs) || rates.up.has_queue {
            rates.up.estimate.learn(now, line, is_queued, rates.up.has_queue);
        }
    }

    /// Takes a fragment of a long message.
    pub fn on_received(&mut self, arrived: Instant, bytes: u64, queue: Duration) {
        self.counted.iter_mut().for_each(|counted| counted.received += bytes);
        let down = &mut self.rates.lock().down;
        down.carried += PACKET;
        let mark = Mark { sent: arrived.checked_sub(queue).unwrap_or(arrived), arrived, queue, on_line: down.carried };
        if let Some(Sample { line, is_queued, .. }) = self.inward.add(mark, 1) {
            // A queue that this site's other packets do not meet is on the sender's line.
            down.estimate.learn(arrived, line, is_queued, down.has_queue);
        }
    }
}
