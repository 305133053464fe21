//! Dialling a peer: sending hellos to every place where the peer may be, until the first welcome.
//!
//! A call always starts the hellos at once, however long the peer has been away, so a link that returns is in use again
//! within one interval and a round trip. Only **warming**, which opens sessions before any call needs them, backs off.
//!
//! When a site returns, every node that was dialling it gets through in the same moment. So where the keys of a silent
//! session are still good, most attempts are only a **knock** on that session, which costs neither end a handshake.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    time::{Duration, Instant},
};

use cobble_host::NetError;
use cobble_model::NodeId;

use super::{Alarm, Engine, Slot};
use crate::{
    chance,
    crypto::{self, Greeting, Opening},
    outbox::{Outbox, Route},
    session::{Health, Link, MAX_CALL_BYTES, MAX_CALLS, Order, Session},
    wire::{Cookie, Formats, Frame, Packet, SessionId},
};

const HELLO_INTERVAL: Duration = Duration::from_millis(500);

/// A call fails when this many hellos have gone unanswered since it was made.
const HELLOS_PER_DIAL: u64 = 5;

/// The time between dials to a warm peer that is away doubles from the first to the second.
const MIN_WARMING_PAUSE: Duration = Duration::from_secs(2);
const MAX_WARMING_PAUSE: Duration = Duration::from_secs(120);

/// Warming begins at random within this times the square of the number of peers: 3 s for 120, and 200 s for 1,000.
/// A whole cluster that starts at once then makes a few thousand handshakes a second, whatever its size.
const WARMING_SPREAD: Duration = Duration::from_micros(200);

/// The most sessions with one peer. Beyond the newest, they only finish their calls.
const MAX_SESSIONS: usize = 8;

/// Two sessions that open within this time, one from each end, have crossed.
const CROSSING_TIME: Duration = Duration::from_secs(1);

/// A hello that was answered, with its welcome. If it comes again, or by another route, it costs no second handshake.
pub struct Unproven {
    pub life: u64,
    hello: Vec<u8>,
    welcome: Vec<u8>,
}

#[derive(Default)]
pub struct Dial {
    /// Kept from one dial to the next, so that even a very late welcome counts.
    opening: Option<Opening>,
    /// Hellos sent since the last session opened, and the count at which they stop.
    hellos: u64,
    last_hello: u64,
    /// The count up to which this node wants the session itself, and not only to relay for another.
    last_own_hello: u64,
    next_hello: Option<Instant>,
    /// Each with the count of hellos at which it fails.
    orders: VecDeque<(u64, Order)>,
    order_bytes: usize,
    warming_at: Option<Instant>,
    warming_pause: Duration,
    /// The peer's newest format, if it has said that it reads none of ours.
    other_format: Option<u8>,
    alarm: Option<Instant>,
}

impl Dial {
    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    fn extend(&mut self, now: Instant) {
        self.last_hello = self.hellos + HELLOS_PER_DIAL;
        self.last_own_hello = self.last_hello;
        self.next_hello.get_or_insert(now);
    }

    fn fail_overdue_orders(&mut self) {
        while let Some((_, order)) = self.orders.pop_front_if(|(fails_at, _)| *fails_at <= self.hellos) {
            self.order_bytes -= order.request.len();
            order.fail(NetError::Unreachable(match self.other_format {
                Some(theirs) => too_far_apart(theirs),
                None => "it does not answer".into(),
            }));
        }
    }
}

fn too_far_apart(theirs: u8) -> String {
    let Formats { oldest, newest } = Formats::OWN;
    format!("its newest format is version {theirs}, and it reads none of this node's {oldest} to {newest}")
}

impl Engine {
    pub fn keep_warm(&mut self, now: Instant, id: NodeId, out: &mut Outbox) {
        let peer = self.peers.entry(id).or_default();
        if !std::mem::replace(&mut peer.warm, true) {
            for session in peer.sessions.clone() {
                self.settle(now, session, out);
            }
            self.on_dial_time(now, id, out);
        }
    }

    pub(super) fn call_when_connected(&mut self, now: Instant, id: NodeId, order: Order, out: &mut Outbox) {
        let dial = &mut self.peers.entry(id).or_default().dial;
        if dial.orders.len() >= MAX_CALLS || dial.order_bytes + order.request.len() > MAX_CALL_BYTES {
            return order.fail(NetError::Congested);
        }
        dial.order_bytes += order.request.len();
        dial.orders.push_back((dial.hellos + HELLOS_PER_DIAL, order));
        self.dial(now, id, out);
    }

    pub(super) fn dial(&mut self, now: Instant, id: NodeId, out: &mut Outbox) {
        self.peers.entry(id).or_default().dial.extend(now);
        self.on_dial_time(now, id, out);
    }

    pub(super) fn dial_unless_connected(&mut self, now: Instant, id: NodeId, out: &mut Outbox) {
        if self.best_session(now, id).is_none() {
            self.dial(now, id, out);
        }
    }

    /// A relay tries once for each packet that it cannot pass on, and only directly. If it asked other relays, they
    /// would ask others in turn, and one call would set the whole cluster dialling an absent node.
    pub(super) fn dial_for_another(&mut self, now: Instant, id: NodeId, out: &mut Outbox) {
        if self.best_session(now, id).is_none() {
            let dial = &mut self.peers.entry(id).or_default().dial;
            dial.last_hello = dial.last_hello.max(dial.hellos + 1);
            dial.next_hello.get_or_insert(now);
            self.on_dial_time(now, id, out);
        }
    }

    /// For a peer that has forgotten the session: a knock on it does not count, and a hello is due at once.
    pub(super) fn repeat_last_attempt(&mut self, now: Instant, id: NodeId, out: &mut Outbox) {
        if let Some(dial) = self.peers.get_mut(&id).map(|peer| &mut peer.dial).filter(|dial| dial.next_hello.is_some())
        {
            (dial.next_hello, dial.hellos) = (Some(now), dial.hellos.saturating_sub(1));
            self.on_dial_time(now, id, out);
        }
    }

    /// Does whatever is due for getting a session with this peer, and forgets a peer that nothing refers to.
    pub(super) fn on_dial_time(&mut self, now: Instant, id: NodeId, out: &mut Outbox) {
        let (connected, peers) = (self.best_session(now, id).is_some(), self.introduced_peers as f64);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let dial = &mut peer.dial;
        if dial.warming_at.take_if(|at| *at <= now).is_some() && !connected {
            dial.warming_pause = (2 * dial.warming_pause).clamp(MIN_WARMING_PAUSE, MAX_WARMING_PAUSE);
            dial.extend(now);
        }
        let mut hello = None;
        if dial.next_hello.take_if(|at| *at <= now).is_some() {
            dial.fail_overdue_orders();
            if dial.hellos < dial.last_hello {
                hello = Some((dial.hellos, dial.hellos < dial.last_own_hello));
                dial.hellos += 1;
                dial.next_hello = Some(now + HELLO_INTERVAL);
            }
        }
        if peer.warm && !connected && dial.next_hello.or(dial.warming_at).is_none() {
            let spread = WARMING_SPREAD.mul_f64(chance::random::<f64>() * peers * peers);
            dial.warming_at = Some(now + dial.warming_pause + spread);
        }
        let at = dial.next_hello.into_iter().chain(dial.warming_at).min();
        self.alarms.set(Alarm::Dial(id), &mut dial.alarm, at);

        if let Some((attempt, is_own)) = hello {
            let mut routes = self.direct_routes_to(id, attempt, out);
            // One attempt of each dial is a hello all the same, in case this machine's own address has changed.
            if !attempt.is_multiple_of(HELLOS_PER_DIAL)
                && let Some(knocked) = self.knock(now, id, out)
            {
                routes.retain(|route| route.remote() != Some(knocked));
            }
            if is_own {
                routes.extend(self.relayed_routes_to(now, id, attempt, out));
            }
            self.send_hello(id, routes, out);
        } else if at.is_none() && peer.sessions.is_empty() && !peer.reach.is_introduced() {
            let opening = self.peers.remove(&id).and_then(|peer| peer.dial.opening);
            opening.map(|opening| self.openings.remove(&opening.session));
        }
    }

    /// Tries the preferred session, if it is a direct one that has lapsed, and returns where that goes to.
    fn knock(&mut self, now: Instant, id: NodeId, out: &mut Outbox) -> Option<SocketAddr> {
        let preferred = *self.peers.get(&id)?.sessions.last()?;
        self.sessions.get(&preferred).filter(|slot| self.is_remembered(now, slot))?;
        let session = &mut self.sessions.get_mut(&preferred)?.session;
        let address = session.link.route.remote()?;
        match session.health() {
            Health::Answering => return None,
            // It is still sending its own pings.
            Health::Doubted => {}
            Health::Silent => session.send(now, Frame::Knock, &[], out),
        }
        Some(address)
    }

    fn send_hello(&mut self, id: NodeId, routes: Vec<Route>, out: &mut Outbox) {
        let greeting = self.greeting();
        self.rate_limits.expect_hellos(&routes);
        let Some(peer) = self.peers.get_mut(&id).filter(|_| !routes.is_empty()) else { return };
        if peer.dial.opening.is_none() {
            peer.dial.opening = Opening::new(&self.key, id, greeting);
        }
        let Some(opening) = &peer.dial.opening else { return };
        self.openings.insert(opening.session, id);
        for route in routes {
            out.send(route, |buffer| opening.hello().write(buffer));
        }
    }

    fn greeting(&self) -> Greeting {
        loop {
            let session = SessionId::random();
            if !self.sessions.contains_key(&session) && !self.openings.contains_key(&session) {
                return Greeting { session, life: self.life };
            }
        }
    }

    pub(super) fn on_hello(
        &mut self,
        now: Instant,
        route: Route,
        (formats, from, cookie, hello): (Formats, SessionId, Option<Cookie>, &[u8]),
        out: &mut Outbox,
    ) {
        if !formats.overlaps(Formats::OWN) {
            if self.rate_limits.may_answer(now) {
                out.send(route, |buffer| Packet::Incompatible { newest: Formats::OWN.newest, to: from }.write(buffer));
            }
            return;
        }
        let Some(hello) = crypto::addressed_to(self.id, hello) else { return };
        // A stranger's welcome goes to one address only, or its answer would not prove that it receives there.
        let may_repeat = |slot: &Slot| slot.session.link.route == route || self.is_introduced(slot.session.peer);
        let earlier = self.welcomed.get(&from).and_then(|id| self.sessions.get(id)).filter(|slot| may_repeat(slot));
        let earlier = earlier.and_then(|slot| slot.unproven.as_deref()).filter(|earlier| earlier.hello == hello);
        if let Some(Unproven { welcome, .. }) = earlier.filter(|_| self.rate_limits.may_answer(now)) {
            out.send(route, |buffer| Packet::Welcome { to: from, noise: welcome }.write(buffer));
            return;
        }
        let is_familiar = match route {
            Route::Direct { remote, .. } => self.rate_limits.is_familiar(remote.ip()),
            Route::Relayed { peer, .. } => self.is_introduced(peer),
        };
        if !self.rate_limits.may_welcome(now, is_familiar) {
            let Some(remote) = route.remote().filter(|_| is_familiar) else { return };
            let expected = self.rate_limits.cookie(now, remote);
            if cookie.is_none() {
                out.send(route, |buffer| Packet::Challenge { to: from, cookie: expected }.write(buffer));
            }
            if cookie != Some(expected) || !self.rate_limits.may_welcome_proven(now) {
                return;
            }
        }
        let mine = self.greeting();
        let Some(crypto::Welcomed { peer, greeting, welcome, cipher }) =
            crypto::welcome(&self.key, hello, formats, mine)
        else {
            return;
        };
        out.send(route, |buffer| Packet::Welcome { to: greeting.session, noise: &welcome }.write(buffer));
        let unproven = Unproven { life: greeting.life, hello: hello.to_vec(), welcome };
        self.open_session(now, mine.session, peer, Link::new(now, route, greeting.session, cipher), Some(unproven));
        self.welcomed.insert(greeting.session, mine.session);
        self.settle(now, mine.session, out);
        self.admit_newcomer(now, mine.session, out);
    }

    pub(super) fn on_challenge(&mut self, route: Route, id: SessionId, cookie: Cookie, out: &mut Outbox) {
        let opening = self.openings.get(&id).and_then(|peer| self.peers.get(peer)?.dial.opening.as_ref());
        let is_familiar = route.remote().is_some_and(|remote| self.rate_limits.is_familiar(remote.ip()));
        if let Some(opening) = opening.filter(|_| is_familiar) {
            out.send(route, |buffer| opening.hello_with(Some(cookie)).write(buffer));
        }
    }

    pub(super) fn on_welcome(&mut self, now: Instant, route: Route, id: SessionId, welcome: &[u8], out: &mut Outbox) {
        let Some(&peer) = self.openings.get(&id) else { return };
        // A direct session that has come back meanwhile is better than a new one through a relay.
        let is_needless =
            route.remote().is_none() && self.working_route(now, peer).is_some_and(|best| best.remote().is_some());
        let Some(opening) = self.peers.get_mut(&peer).map(|peer| &mut peer.dial.opening) else { return };
        let Some(greeting) = opening.as_mut().and_then(|opening| opening.read_welcome(welcome)) else { return };
        self.openings.remove(&id);
        let Some(cipher) = opening.take().filter(|_| !is_needless).and_then(Opening::into_cipher) else { return };
        self.open_session(now, id, peer, Link::new(now, route, greeting.session, cipher), None);
        let sighting = self.reach.sighting(route);
        self.sessions.entry(id).and_modify(|slot| slot.session.ping(now, sighting, out));
        self.adopt(now, id, greeting.life, out);
    }

    pub(super) fn on_incompatible(&mut self, id: SessionId, theirs: u8) {
        let Some(&peer) = self.openings.get(&id) else { return };
        if self.peers.get_mut(&peer).is_some_and(|peer| peer.dial.other_format.replace(theirs).is_none()) {
            tracing::warn!(%peer, "{}: upgrade the older, one release at a time", too_far_apart(theirs));
        }
    }

    /// `unproven` is for a session that the peer opened.
    fn open_session(&mut self, now: Instant, id: SessionId, peer: NodeId, mut link: Link, unproven: Option<Unproven>) {
        link.wan = self.hurrying.wan_to(peer);
        let (session, dialled, unproven) =
            (Session::new(now, id, peer, link, self.service_time.clone()), unproven.is_none(), unproven.map(Box::new));
        self.sessions.insert(id, Box::new(Slot { session, opened: now, dialled, unproven, alarm: None }));
    }

    /// Puts a session to use, now that the peer is proven to be at its other end.
    pub(super) fn adopt(&mut self, now: Instant, id: SessionId, life: u64, out: &mut Outbox) {
        let Some(slot) = self.sessions.get(&id) else { return };
        let (peer_id, dialled, route) = (slot.session.peer, slot.dialled, slot.session.link.route);
        let peer = self.peers.entry(peer_id).or_default();
        let earlier = peer.sessions.clone();
        let restarted = peer.lives.meet(now, peer_id, life);

        // The newest session is preferred. Of two that crossed, both ends prefer the one from the lower id.
        let last = earlier.last().and_then(|last| self.sessions.get(last));
        let crossed = last.is_some_and(|last| last.dialled != dialled && now - last.opened < CROSSING_TIME);
        let yields = crossed && dialled != (self.id < peer_id);
        peer.sessions.insert(earlier.len() - usize::from(yields), id);
        peer.reach.worked(route);

        let (gone, cause) = match restarted {
            true => (earlier.len(), "it has restarted"),
            false => ((earlier.len() + 1).saturating_sub(MAX_SESSIONS), "its session has been replaced"),
        };
        // The calls that are still on earlier sessions finish by the route that has just been shown to work.
        for old in &earlier[gone..] {
            self.sessions.entry(*old).and_modify(|old| old.session.link.route = route);
        }
        for old in &earlier[..gone] {
            self.end_session(now, *old, cause, out);
        }
        self.stop_dialling(now, id, out);
    }

    /// The peer has answered on `id`, which gets the calls that were waiting for a connection.
    pub(super) fn stop_dialling(&mut self, now: Instant, id: SessionId, out: &mut Outbox) {
        let Some(Slot { session, .. }) = self.sessions.get_mut(&id).map(Box::as_mut) else { return };
        let Some(dial) = self.peers.get_mut(&session.peer).map(|peer| &mut peer.dial) else { return };
        self.alarms.set(Alarm::Dial(session.peer), &mut dial.alarm, None);
        let Dial { opening, orders, .. } = std::mem::take(dial);
        dial.opening = opening;
        let wanted = orders.into_iter().filter(|(_, order)| !order.outcome.is_closed());
        wanted.for_each(|(_, order)| session.call(now, order, out));
        self.settle(now, id, out);
    }
}
