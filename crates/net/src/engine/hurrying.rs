//! Passing the [rates](crate::rates) of lines between sessions, and between the nodes of a site.

use std::{sync::Arc, time::Instant};

use cobble_model::{NodeId, Site};
use parking_lot::Mutex;

use super::Engine;
use crate::{
    chance::HashMap,
    outbox::Outbox,
    rates::{Estimate, Rates, Wan},
    wire::{Frame, SessionId},
};

#[derive(Default)]
pub struct Hurrying {
    pub rates: Arc<Mutex<Rates>>,
    neighbours: Vec<NodeId>,
    /// Of the nodes in other sites.
    sites: HashMap<NodeId, Site>,
}

impl Hurrying {
    pub fn wan_to(&self, peer: NodeId) -> Option<Box<Wan>> {
        self.sites.get(&peer).map(|site| Box::new(Wan::new(self.rates.clone(), site.clone(), peer)))
    }
}

impl Engine {
    /// Until it knows the nodes' sites, a node neither hurries nor sends any frame about rates.
    pub fn set_sites(&mut self, own: &Site, nodes: Vec<(NodeId, Site)>) {
        let (here, elsewhere): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|(_, site)| site == own);
        self.hurrying.neighbours = here.into_iter().map(|(node, _)| node).filter(|&node| node != self.id).collect();
        self.hurrying.sites = elsewhere.into_iter().collect();
        for session in self.sessions.values_mut().map(|slot| &mut slot.session) {
            if session.link.wan.as_ref().map(|wan| &wan.site) != self.hurrying.sites.get(&session.peer) {
                session.link.wan = self.hurrying.wan_to(session.peer);
            }
        }
    }

    pub fn rate_to(&self, now: Instant, peer: NodeId) -> Option<(f64, bool)> {
        self.hurrying.rates.lock().rate_to(now, self.hurrying.sites.get(&peer)?)
    }

    /// Offers `peer` a share of this site's downlink, for a reply of so many bytes.
    pub fn expect(&mut self, now: Instant, peer: NodeId, bytes: u32, out: &mut Outbox) {
        if self.hurrying.sites.contains_key(&peer) && self.share_downlink(now, (self.id, peer), bytes, out) {
            self.hurrying.rates.lock().reports.push(Frame::Moving { peer, sent: 0, expected: bytes });
        }
    }

    fn share_downlink(&mut self, now: Instant, pair: (NodeId, NodeId), bytes: u32, out: &mut Outbox) -> bool {
        let offers = self.hurrying.rates.lock().expect(now, self.id, pair, bytes);
        let Some((callees, rate)) = offers else { return false };
        for callee in callees {
            if let Some(id) = self.answering_session(now, callee).map(|session| session.id) {
                self.with_session(now, id, out, |session, out| session.send(now, Frame::Offer(rate), &[], out));
            }
        }
        true
    }

    /// To be called just before each [`Engine::measure`].
    pub fn follow_rates(&mut self, now: Instant, out: &mut Outbox) {
        for id in &self.line.heard {
            let Some(session) = self.sessions.get_mut(id).map(|slot| &mut slot.session) else { continue };
            let link = &mut session.link;
            if let Some(news) = link.wan.as_mut().and_then(|wan| wan.tick(now, link.traffic, link.path.congestion)) {
                session.send(now, news, &[], out);
            }
        }
        self.hurrying.rates.lock().tick(now, self.line.congestion, self.hurrying.neighbours.len() + 1);
    }

    /// Takes a frame about rates from a node of the cluster.
    pub(super) fn on_rates_frame(&mut self, now: Instant, id: SessionId, frame: Frame, out: &mut Outbox) {
        let Some(session) = self.sessions.get_mut(&id).map(|slot| &mut slot.session) else { return };
        let (from, estimate) = (session.peer, |rate| Estimate::from_wire(now, rate));
        match (frame, &mut session.link.wan) {
            (Frame::Rates { down: Some(down), .. }, Some(wan)) => wan.on_downlink(estimate(down)),
            (Frame::Offer(rate), Some(wan)) => wan.on_offer(now, rate),
            _ if !self.hurrying.neighbours.contains(&from) => {}
            (Frame::Rates { up, down }, _) => self.hurrying.rates.lock().adopt([up.map(estimate), down.map(estimate)]),
            (Frame::Moving { peer, sent, expected }, _) => match self.hurrying.sites.get(&peer) {
                Some(_) if expected > 0 => _ = self.share_downlink(now, (from, peer), expected, out),
                Some(site) => self.hurrying.rates.lock().count_sent(now, site, sent.into(), 1.0),
                None => {}
            },
            _ => {}
        }
    }

    pub(super) fn report_to_neighbours(&mut self, now: Instant, out: &mut Outbox) {
        let reports = std::mem::take(&mut self.hurrying.rates.lock().reports);
        for report in reports {
            for neighbour in self.hurrying.neighbours.clone() {
                self.send_directly(now, neighbour, report, &[], out);
            }
        }
    }
}
