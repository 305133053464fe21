//! NAT traversal: reaching nodes behind home routers, with no help from outside the cluster.
//!
//! Peers tell each other where their packets come from. A node that is seen at an address not its own is **hidden**
//! behind a router. It keeps sessions with a few nodes that can be reached from outside, its **relays**, and names them
//! among its addresses. A dial that gets no direct answer goes through those, or through any reachable node, which also
//! joins two sites that cannot reach each other. Over the relayed session the two ends **meet**, by hole punching: both
//! send hellos at once, so that each router takes the other's for a reply, and a direct session takes over. If the
//! routers do not allow that, the relayed session stays.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    time::{Duration, Instant},
};

use cobble_host::net::Way;
use cobble_model::NodeId;

use super::Engine;
use crate::{
    chance,
    outbox::{Outbox, Route},
    wire::{Frame, SessionId, Sighting},
};

/// An address of the form `via:ID@IP:PORT` names a relay. It says where, so that a node with only a token can use it.
const VIA: &str = "via:";

/// Each at another site, so that losing two sites does not hide a node for good.
const RELAYS: usize = 3;

/// The most addresses of one peer that hellos go to.
const MAX_ADDRESSES: usize = 8;

/// Hellos go straight to a peer that is not known to be hidden, until this many have failed. During a long absence,
/// one in every few still tries a relay.
const DIRECT_HELLOS: u64 = 2;
const EAGER_HELLOS: u64 = 8;
const HELLOS_PER_RELAYED: u64 = 5;

/// Host names are looked up again once in this many hellos.
const HELLOS_PER_LOOKUP: u64 = 25;

/// While a relayed session is in use, each attempt to meet begins before the last one's hellos have ended, so a cut
/// path is used again as soon as it returns. Only where routers have never allowed a meeting does the pause double.
const MIN_MEETING_PAUSE: Duration = Duration::from_millis(1500);
const MAX_MEETING_PAUSE: Duration = Duration::from_secs(60);

/// How others get to this node.
#[derive(Default)]
pub struct Reach {
    /// Where the socket listens, and where the operator says that the router forwards to it.
    own: Vec<SocketAddr>,
    /// Where the node was last seen that is none of those.
    router: Option<SocketAddr>,
    relays: Vec<NodeId>,
}

impl Reach {
    pub fn is_hidden(&self) -> bool {
        self.router.is_some()
    }

    pub fn sighting(&self, route: Route) -> Sighting {
        Sighting { you: route.remote(), my_router: self.router }
    }
}

/// How this node gets to a peer.
#[derive(Default)]
pub struct PeerReach {
    introduced: Vec<String>,
    looked_up: Vec<SocketAddr>,
    /// Where it last answered from.
    last_seen: Option<SocketAddr>,
    router: Option<SocketAddr>,
    /// Whether it sees this node's router, and so is beyond it.
    beyond_router: bool,
    next_meeting: Option<Instant>,
    meeting_pause: Duration,
}

impl PeerReach {
    pub fn is_hidden(&self) -> bool {
        self.router.is_some()
    }

    pub fn is_introduced(&self) -> bool {
        !self.introduced.is_empty()
    }

    pub fn worked(&mut self, route: Route) {
        if let Some(address) = route.remote() {
            (self.last_seen, self.next_meeting, self.meeting_pause) = (Some(address), None, Duration::ZERO);
        }
    }

    fn addresses(&self) -> BTreeSet<SocketAddr> {
        let given = self.introduced.iter().filter_map(|address| address.parse().ok());
        given
            .chain(self.looked_up.iter().copied())
            .take(MAX_ADDRESSES)
            .chain(self.last_seen)
            .chain(self.router)
            .collect()
    }

    fn names(&self) -> Vec<String> {
        let is_name = |address: &&String| !address.starts_with(VIA) && address.parse::<SocketAddr>().is_err();
        self.introduced.iter().filter(is_name).take(MAX_ADDRESSES).cloned().collect()
    }

    fn relays(&self) -> Vec<(NodeId, String)> {
        let relay = |address: &String| {
            let (id, at) = address.strip_prefix(VIA)?.split_once('@')?;
            Some((id.parse().ok()?, at.to_owned()))
        };
        self.introduced.iter().filter_map(relay).take(RELAYS).collect()
    }
}

impl Engine {
    pub fn introduce(&mut self, now: Instant, id: NodeId, addresses: &[String], out: &mut Outbox) {
        let peer = self.peers.entry(id).or_default();
        if peer.reach.introduced != addresses {
            self.introduced_peers -= usize::from(peer.reach.is_introduced());
            peer.reach.introduced = addresses.to_vec();
            self.introduced_peers += usize::from(peer.reach.is_introduced());
            peer.warm &= !addresses.is_empty();
            if peer.warm {
                self.dial_unless_connected(now, id, out);
            }
        }
    }

    /// See [`Network::recall`](crate::Network::recall).
    pub fn recall(&mut self, id: NodeId, address: SocketAddr) {
        self.peers.entry(id).or_default().reach.last_seen.get_or_insert(address);
    }

    /// Takes the answer to one of [`Outbox::lookups`].
    pub fn looked_up(&mut self, id: NodeId, addresses: Vec<SocketAddr>) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|_| !addresses.is_empty()) {
            peer.reach.looked_up = addresses;
        }
    }

    pub fn set_own_addresses(&mut self, own: Vec<SocketAddr>) {
        self.reach.router.take_if(|router| own.contains(router));
        self.reach.own = own;
    }

    /// The addresses that name this node's relays. A relay is replaced only when it fails, so they seldom change.
    pub fn relay_addresses(&mut self, now: Instant, out: &mut Outbox) -> Vec<String> {
        let mut relays = Vec::new();
        if self.reach.is_hidden() {
            let beyond = self.peers.iter().filter(|(_, peer)| peer.reach.beyond_router).map(|(id, _)| id);
            let mut sites = BTreeSet::new();
            let candidates = self.reach.relays.iter().chain(beyond).copied();
            let at_another_site = |id: &NodeId| self.relay_route(now, *id).is_some_and(|at| sites.insert(at.ip()));
            relays.extend(candidates.filter(at_another_site).take(RELAYS));
        }
        relays.iter().for_each(|relay| self.keep_warm(now, *relay, out));
        self.reach.relays = relays;
        let address = |relay: &NodeId| Some(format!("{VIA}{relay}@{}", self.relay_route(now, *relay)?));
        self.reach.relays.iter().filter_map(address).collect()
    }

    /// The node through which calls to `peer` go, unless they go directly.
    pub fn relay_to(&self, now: Instant, peer: NodeId) -> Option<NodeId> {
        match self.sessions.get(&self.best_session(now, peer)?)?.session.link.route {
            Route::Relayed { relay, .. } => Some(relay),
            Route::Direct { .. } => None,
        }
    }

    pub fn way_to(&self, now: Instant, peer: NodeId) -> Option<Way> {
        Some(match self.working_route(now, peer)? {
            Route::Relayed { relay, .. } => Way::Through(relay),
            Route::Direct { .. } => Way::Direct { can_relay: self.relay_route(now, peer).is_some() },
        })
    }

    pub fn has_twin(&self, now: Instant, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.lives.has_twin(now))
    }

    /// Where the packets of `peer` come from, or last came from. Behind a router, that is the router's public address.
    pub fn address_of(&self, now: Instant, peer: NodeId) -> Option<SocketAddr> {
        let reach = &self.peers.get(&peer)?.reach;
        self.working_route(now, peer).and_then(|route| route.remote()).or(reach.router).or(reach.last_seen)
    }

    /// Seals each packet that goes by way of a relay inside this node's session with that relay.
    pub(super) fn wrap_relayed(&mut self, now: Instant, out: &mut Outbox) {
        let relayed: Vec<_> = out.packets.extract_if(.., |(route, _)| route.remote().is_none()).collect();
        for (route, range) in relayed {
            if let Route::Relayed { relay, peer } = route {
                let packet = out.bytes[range].to_vec();
                self.send_directly(now, relay, Frame::RelayTo(peer), &packet, out);
            }
        }
    }

    /// Where the hello with this number goes.
    pub(super) fn direct_routes_to(&self, id: NodeId, hello: u64, out: &mut Outbox) -> Vec<Route> {
        let Some(reach) = self.peers.get(&id).map(|peer| &peer.reach) else { return Vec::new() };
        if hello.is_multiple_of(HELLOS_PER_LOOKUP) {
            out.lookups.extend(Some((id, reach.names())).filter(|(_, names)| !names.is_empty()));
        }
        reach.addresses().into_iter().map(Route::to).collect()
    }

    /// The relays that it goes through as well.
    pub(super) fn relayed_routes_to(&mut self, now: Instant, id: NodeId, hello: u64, out: &mut Outbox) -> Vec<Route> {
        let Some(reach) = self.peers.get(&id).map(|peer| &peer.reach) else { return Vec::new() };
        let meeting = self.working_route(now, id).is_some();
        if meeting || (hello >= EAGER_HELLOS && !hello.is_multiple_of(HELLOS_PER_RELAYED)) {
            return Vec::new();
        }
        let (ready, cold): (Vec<_>, Vec<_>) =
            reach.relays().into_iter().partition(|(relay, _)| self.relay_route(now, *relay).is_some());
        let mut relays: Vec<NodeId> = ready.into_iter().map(|(relay, _)| relay).collect();
        if hello >= DIRECT_HELLOS {
            relays.extend(self.some_relays(now).filter(|other| *other != id).take(if hello < EAGER_HELLOS {
                2
            } else {
                1
            }));
        }
        for (relay, address) in cold {
            if relay != self.id {
                let introduced = &mut self.peers.entry(relay).or_default().reach.introduced;
                if introduced.is_empty() {
                    introduced.push(address);
                    self.introduced_peers += 1;
                }
                self.keep_warm(now, relay, out);
                self.dial_unless_connected(now, relay, out);
            }
        }
        relays.into_iter().map(|relay| Route::Relayed { relay, peer: id }).collect()
    }

    /// Asks the other end of a relayed session to meet, unless that was tried a moment ago.
    pub(super) fn try_meeting(&mut self, now: Instant, id: SessionId, out: &mut Outbox) {
        let Some(session) = self.sessions.get_mut(&id).map(|slot| &mut slot.session) else { return };
        let Some(reach) = self.peers.get_mut(&session.peer).map(|peer| &mut peer.reach) else { return };
        if reach.next_meeting.is_none_or(|at| at <= now) {
            let hopeless = reach.last_seen.is_none() && reach.is_hidden() && self.reach.is_hidden();
            let longest = if hopeless { MAX_MEETING_PAUSE } else { MIN_MEETING_PAUSE };
            reach.meeting_pause = (2 * reach.meeting_pause).clamp(MIN_MEETING_PAUSE, longest);
            reach.next_meeting = Some(now + reach.meeting_pause);
            session.ping(now, self.reach.sighting(session.link.route), out);
            session.send(now, Frame::Meet, &[], out);
            let peer = session.peer;
            self.dial(now, peer, out);
        }
    }

    pub(super) fn on_reach_frame(
        &mut self,
        now: Instant,
        id: SessionId,
        frame: Frame,
        payload: &[u8],
        out: &mut Outbox,
    ) {
        let Some(session) = self.sessions.get_mut(&id).map(|slot| &mut slot.session) else { return };
        let (peer, route) = (session.peer, session.link.route);
        // A node that is joining knows no other node's record yet, but it has been introduced to some.
        let known = self.peers.get_mut(&peer).map(|peer| &mut peer.reach);
        let trusted = session.node || known.as_ref().is_some_and(|reach| reach.is_introduced());
        match (frame, known) {
            (Frame::Ping(sighting) | Frame::Pong(sighting), Some(reach)) => {
                reach.router = sighting.my_router.filter(|_| trusted);
                let router = sighting.you.filter(|seen| trusted && !self.reach.own.contains(seen));
                reach.beyond_router = router.is_some();
                self.reach.router = router.or(self.reach.router);
                if matches!(frame, Frame::Ping(_)) {
                    session.send(now, Frame::Pong(self.reach.sighting(route)), &[], out);
                }
            }
            (Frame::Meet, _) if trusted => self.dial(now, peer, out),
            (Frame::RelayTo(to), _) if route.remote().is_some() => {
                // One end may be a node that is asking to join, but two strangers get no relay.
                if !trusted && !self.rate_limits.may_relay_for_a_stranger(now) {
                    return;
                }
                let introduced = self.is_introduced(to);
                let passed_on =
                    (trusted || introduced) && self.send_directly(now, to, Frame::RelayedFrom(peer), payload, out);
                if !passed_on && introduced {
                    self.dial_for_another(now, to, out);
                }
            }
            (Frame::RelayedFrom(from), _) if trusted => {
                out.unwrapped.push((Route::Relayed { relay: peer, peer: from }, payload.to_vec()));
            }
            _ => {}
        }
    }

    /// Peers that could be relays, from a random one on.
    fn some_relays(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let first = chance::random_range(0..=self.peers.len());
        let in_turn = self.peers.keys().skip(first).chain(self.peers.keys().take(first)).copied();
        in_turn.filter(move |id| self.relay_route(now, *id).is_some())
    }

    /// Where a peer is that could be a relay: it is known, is in the open, and answers directly.
    fn relay_route(&self, now: Instant, id: NodeId) -> Option<SocketAddr> {
        self.peers.get(&id).filter(|peer| peer.reach.is_introduced() && !peer.reach.is_hidden())?;
        self.working_route(now, id)?.remote()
    }

    /// Returns whether there is a direct session to send it by. No packet is relayed twice.
    pub(super) fn send_directly(
        &mut self,
        now: Instant,
        to: NodeId,
        frame: Frame,
        payload: &[u8],
        out: &mut Outbox,
    ) -> bool {
        let best = self.best_session(now, to).and_then(|id| self.sessions.get_mut(&id));
        let direct = best.filter(|slot| slot.session.link.route.remote().is_some());
        direct.map(|slot| slot.session.send(now, frame, payload, out)).is_some()
    }
}
