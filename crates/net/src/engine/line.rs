//! The site's line, as one node behind it sees it: whether it loses packets, and how much of it the site may use.
//!
//! A **cap** is an imaginary queue that drains at the permitted rate. The nodes of a site tell each other what they
//! have put into it, so each sees the same queue and any one may use the whole cap. Its delay counts as a real queue's
//! does: large transfers slow down, repair first, and small calls are counted but never held.

use std::{
    collections::HashSet,
    net::SocketAddr,
    num::NonZeroU64,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use cobble_host::net::{Carried, Congestion, Inflow, Pacing, Path};
use cobble_model::NodeId;

use super::{Alarm, Engine};
use crate::{
    Cap, Traffic,
    outbox::{Outbox, Route},
    session::LineState,
    wire::{Frame, HEADERS, SessionId},
};

/// At this loss, one call in fifty would lose one of its four packets. Loss is averaged over about so many packets,
/// and over fewer just after a start.
const LOSSY: f64 = 0.005;
const LOSS_PACKETS: RangeInclusive<f64> = 400.0..=2000.0;

/// How often a capped node that is busy reports to the others of its site.
const REPORT_INTERVAL: Duration = Duration::from_millis(40);

/// The imaginary queue is ignored up to this, since reports arrive in lumps, and it holds no more than that.
pub(super) const ALLOWANCE: Duration = Duration::from_millis(100);
const MAX_BACKLOG: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Line {
    /// Of the packets that met no overload, and of all. The first stands still on a busy line, so the second must agree.
    noise: Loss,
    loss: Loss,
    pub congestion: Congestion,
    /// The sessions that have measured something since [`Engine::measure`].
    pub heard: foldhash::HashSet<SessionId>,
    pub(super) sending: Meter,
    receiving: Meter,
    /// For each lane of answers to clients, until when this node has used up its share of the cap.
    pub(super) shares_spent_until: [Option<Instant>; 2],
    /// The other nodes of this site, and where their packets come from. Traffic with them is not on the line.
    pub(super) neighbours: Vec<NodeId>,
    lan: HashSet<SocketAddr>,
    report: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Meter {
    pub bytes_per_second: Option<NonZeroU64>,
    empty_at: Option<Instant>,
    pub unreported: u64,
}

impl Meter {
    fn add(&mut self, now: Instant, bytes: u64) {
        if let Some(rate) = self.bytes_per_second {
            let time = Duration::from_nanos(bytes.saturating_mul(1_000_000_000) / rate);
            self.empty_at = Some(now + (self.backlog(now) + time).min(MAX_BACKLOG));
        }
    }

    fn count(&mut self, now: Instant, packet_len: usize) {
        self.spend(now, packet_len as u64 + HEADERS);
    }

    pub fn spend(&mut self, now: Instant, bytes: u64) {
        self.add(now, bytes);
        self.unreported += bytes;
    }

    pub fn backlog(&self, now: Instant) -> Duration {
        self.empty_at.map_or(Duration::ZERO, |at| at - now)
    }
}

#[derive(Default)]
struct Loss {
    share: f64,
    packets: f64,
}

impl Loss {
    fn note(&mut self, missed: f64) {
        self.packets = (self.packets + 1.0).min(*LOSS_PACKETS.end());
        self.share += (missed - self.share) / self.packets.max(*LOSS_PACKETS.start());
    }
}

impl Line {
    /// `missed` is the number of packets that one which has arrived shows to be lost, or -1 if it was thought lost.
    pub fn note_loss(&mut self, missed: f64, is_noise: bool) {
        self.loss.note(missed);
        if is_noise {
            self.noise.note(missed);
        }
    }

    pub fn state(&self, now: Instant, route: Route) -> LineState {
        let excess = |meter: &Meter| {
            if self.is_capped(route) { meter.backlog(now).saturating_sub(ALLOWANCE) } else { Duration::ZERO }
        };
        LineState {
            lossy: self.noise.share.min(self.loss.share) > LOSSY,
            congestion: self.congestion,
            sending: excess(&self.sending),
            receiving: excess(&self.receiving),
        }
    }

    pub fn on_report(&mut self, now: Instant, from: NodeId, used: Traffic) {
        if self.neighbours.contains(&from) {
            self.sending.add(now, used.sent);
            self.receiving.add(now, used.received);
        }
    }

    fn is_capped(&self, route: Route) -> bool {
        let any = self.sending.bytes_per_second.or(self.receiving.bytes_per_second).is_some();
        any && route.remote().is_none_or(|remote| !self.lan.contains(&remote))
    }
}

impl Engine {
    pub fn measure(&mut self, own: Congestion) -> Vec<(NodeId, Path)> {
        self.line.congestion = own;
        let take = |id| {
            let session = &mut self.sessions.get_mut(&id)?.session;
            Some((session.peer, std::mem::take(&mut session.link.path)))
        };
        self.line.heard.drain().filter_map(take).collect()
    }

    pub fn carried(&self) -> Carried {
        self.hurrying.rates.lock().carried
    }

    pub fn pace(&self, pacing: Option<Pacing>) {
        self.hurrying.rates.lock().pacer.pacing = pacing;
    }

    pub fn limit_inflow(&self, inflow: Option<Inflow>) {
        self.hurrying.rates.lock().downlink.inflow = inflow;
    }

    pub fn set_cap(&mut self, cap: Cap, neighbours: Vec<NodeId>) {
        self.hurrying.rates.lock().set_cap(cap);
        (self.line.sending.bytes_per_second, self.line.receiving.bytes_per_second) = (cap.send, cap.receive);
        let slots = neighbours.iter().filter_map(|id| self.peers.get(id)).flat_map(|peer| self.slots_of(peer));
        self.line.lan = slots.filter_map(|slot| slot.session.link.route.remote()).collect();
        self.line.neighbours = neighbours;
    }

    pub(super) fn meter_received(&mut self, now: Instant, route: Route, packet: &[u8]) {
        // A relayed packet has been counted inside the one that brought it.
        if self.line.is_capped(route) && route.remote().is_some() {
            self.line.receiving.count(now, packet.len());
            self.report_soon(now);
        }
    }

    pub(super) fn meter_sent(&mut self, now: Instant, out: &Outbox) {
        for (route, packet) in &out.packets {
            if self.line.is_capped(*route) {
                self.line.sending.count(now, packet.len());
                self.report_soon(now);
            }
        }
    }

    pub(super) fn report_soon(&mut self, now: Instant) {
        let at = self.line.report.or(Some(now + REPORT_INTERVAL));
        self.alarms.set(Alarm::Report, &mut self.line.report, at);
    }

    pub(super) fn report_usage(&mut self, now: Instant, out: &mut Outbox) {
        self.alarms.set(Alarm::Report, &mut self.line.report, None);
        let [sent, received] =
            [&mut self.line.sending, &mut self.line.receiving].map(|meter| std::mem::take(&mut meter.unreported));
        for neighbour in self.line.neighbours.clone() {
            self.send_directly(now, neighbour, Frame::Used(Traffic { sent, received }), &[], out);
        }
    }
}
