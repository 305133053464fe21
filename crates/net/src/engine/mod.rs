//! All of one node's sessions and peers. It touches no socket and reads no clock, so tests drive it through hours of
//! faults in milliseconds.
//!
//! After anything has happened to a session, [`Engine::settle`] decides what follows and when to look at it again.

mod answers;
mod contain;
mod dial;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod hurrying;
mod line;
mod lives;
mod rate_limit;
mod reach;
#[cfg(test)]
mod tests;
#[cfg(any(test, feature = "fuzz"))]
#[cfg_attr(not(test), allow(dead_code))]
mod world;

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_model::NodeId;

use self::{
    dial::{Dial, Unproven},
    line::Line,
    rate_limit::RateLimits,
    reach::Reach,
};
use crate::{
    NodeKey, Traffic,
    chance::{self, HashMap},
    outbox::{Arrival, Outbox, Route, Ticket},
    session::{Health, Order, ServiceTime, Session},
    wire::{Frame, MAX_PACKET, Packet, SessionId},
};

/// A session that is kept warm is pinged after this long without a packet. Routers forget a flow after 30 s or more.
const QUIET_BEHIND_ROUTER: Duration = Duration::from_secs(20);
const QUIET_IN_THE_OPEN: Duration = Duration::from_secs(240);

/// This long after that it takes no more calls, and after twice as long it is forgotten. The margin keeps one end from
/// using what the other has dropped.
const QUIET_MARGIN: Duration = Duration::from_secs(10);

/// Keys are replaced by a new handshake after this long, or this many packets, which is what QUIC allows AES-GCM.
const MAX_SESSION_AGE: Duration = Duration::from_secs(6 * 3600);
const MAX_SESSION_PACKETS: u32 = 1 << 28;
/// They are forgotten after this long even if no handshake has succeeded, or the peer still uses them.
const KEY_LIFE: Duration = Duration::from_secs(7 * 3600);

/// The most sessions with peers that are not known to belong to the cluster. The oldest makes way for a new one.
const MAX_STRANGER_SESSIONS: usize = 2048;

/// Each acknowledgement lets a burst of fragments go, which must leave before the next is made.
const MAX_OUTPUT_OF_A_RUN: usize = 32 << 10;

/// A longer run of lost packets was a cut, and counts as no more than this.
const MAX_MISSED: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Alarm {
    Session(SessionId),
    Dial(NodeId),
    Report,
}

#[derive(Default)]
struct Alarms(BTreeSet<(Instant, Alarm)>);

impl Alarms {
    /// `slot` remembers when the alarm is set for.
    fn set(&mut self, alarm: Alarm, slot: &mut Option<Instant>, at: Option<Instant>) {
        if *slot != at {
            if let Some(old) = std::mem::replace(slot, at) {
                self.0.remove(&(old, alarm));
            }
            self.0.extend(at.map(|at| (at, alarm)));
        }
    }
}

/// A session, and what the engine knows about it.
struct Slot {
    session: Session,
    opened: Instant,
    /// Whether this end sent the hello.
    dialled: bool,
    /// Until the first sealed packet proves that the hello was no replay.
    unproven: Option<Box<Unproven>>,
    alarm: Option<Instant>,
}

#[derive(Default)]
struct Peer {
    /// Those that are proven, the most preferred last.
    sessions: Vec<SessionId>,
    lives: lives::Lives,
    warm: bool,
    reach: reach::PeerReach,
    dial: Dial,
    /// Of sessions that have ended.
    traffic: Traffic,
}

pub struct Engine {
    key: NodeKey,
    id: NodeId,
    life: u64,
    sessions: HashMap<SessionId, Box<Slot>>,
    peers: HashMap<NodeId, Peer>,
    /// How many of the peers belong to the cluster.
    introduced_peers: usize,
    /// Whom each hello that waits for its welcome was sent to.
    openings: HashMap<SessionId, NodeId>,
    /// The sessions that others have opened, oldest first.
    newcomers: VecDeque<SessionId>,
    /// The session that each recent hello opened, by the id that the hello gave.
    welcomed: HashMap<SessionId, SessionId>,
    rate_limits: RateLimits,
    reach: Reach,
    line: Line,
    hurrying: hurrying::Hurrying,
    alarms: Alarms,
    service_time: ServiceTime,
}

impl Engine {
    pub fn new(key: NodeKey) -> Self {
        Self {
            id: key.id(),
            key,
            life: chance::random(),
            sessions: HashMap::default(),
            peers: HashMap::default(),
            introduced_peers: 0,
            openings: HashMap::default(),
            newcomers: VecDeque::new(),
            rate_limits: RateLimits::default(),
            welcomed: HashMap::default(),
            reach: Reach::default(),
            line: Line::default(),
            hurrying: Default::default(),
            alarms: Alarms::default(),
            service_time: ServiceTime::new(),
        }
    }

    pub fn call(&mut self, now: Instant, peer: NodeId, order: Order, out: &mut Outbox) {
        // A session in doubt is given nothing more: it may be dead, and its line may be choked.
        match self.answering_session(now, peer).map(|session| session.id) {
            Some(id) => self.with_session(now, id, out, |session, out| session.call(now, order, out)),
            None => self.call_when_connected(now, peer, order, out),
        }
    }

    pub fn tell(&mut self, now: Instant, peer: NodeId, request: &[u8], out: &mut Outbox) {
        if let Some(id) = self.answering_session(now, peer).map(|session| session.id) {
            self.with_session(now, id, out, |session, out| session.send(now, Frame::Tell, request, out));
        }
    }

    pub fn reply(&mut self, now: Instant, Ticket(id, call): Ticket, reply: Option<Bytes>, out: &mut Outbox) {
        self.contain(now, Some(id), out, |engine, out| {
            engine.with_session(now, id, out, |session, out| session.reply(now, call, reply, out));
        });
    }

    /// Whose session the packet claims to belong to.
    pub fn sender_of(&self, packet: &[u8]) -> Option<NodeId> {
        self.sessions.get(&SessionId::at_start_of(packet)?).map(|slot| slot.session.peer)
    }

    /// Takes one packet, or a **run** of those that are sealed for one session. Each came by a route, and then waited in
    /// the socket. `node` is what the service says of [`Engine::sender_of`] them. It may leave the end of a run for the next call.
    pub fn receive<'a>(&mut self, now: Instant, run: impl Iterator<Item = Arrival<'a>>, node: bool, out: &mut Outbox) {
        let mut run = run.peekable();
        let session = run.peek().and_then(|(.., packet)| SessionId::at_start_of(packet));
        self.contain(now, session, out, |engine, out| {
            let mut was_heard = false;
            for arrival in run {
                was_heard |= engine.on_packet(now, arrival, node, out);
                if out.bytes.len() >= MAX_OUTPUT_OF_A_RUN {
                    break;
                }
            }
            if let Some(id) = session.filter(|_| was_heard) {
                engine.settle(now, id, out);
            }
        });
    }

    /// Returns whether it was sealed and genuine.
    fn on_packet(&mut self, now: Instant, (route, waited, packet): Arrival, node: bool, out: &mut Outbox) -> bool {
        self.meter_received(now, route, packet);
        match Packet::parse(packet) {
            Some(Packet::Sealed { to, counter, sealed }) => {
                return self.on_sealed(now, (route, waited), (to, counter, sealed), node, out);
            }
            Some(Packet::Hello { formats, from, cookie, noise }) => {
                self.on_hello(now, route, (formats, from, cookie, noise), out)
            }
            Some(Packet::Challenge { to, cookie }) => self.on_challenge(route, to, cookie, out),
            Some(Packet::Welcome { to, noise }) => self.on_welcome(now, route, to, noise, out),
            Some(Packet::Incompatible { newest, to }) => self.on_incompatible(to, newest),
            Some(Packet::Unknown(remote)) => self.on_unknown(now, route, remote, out),
            None => {}
        }
        false
    }

    /// Makes the packets that have been collected ready for the socket.
    pub fn finish(&mut self, now: Instant, out: &mut Outbox) {
        self.contain(now, None, out, |engine, out| {
            engine.report_to_neighbours(now, out);
            engine.wrap_relayed(now, out);
        });
        self.meter_sent(now, out);
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.alarms.0.first().map(|(at, _)| *at)
    }

    pub fn on_time(&mut self, now: Instant, out: &mut Outbox) {
        let due: Vec<Alarm> = self.alarms.0.iter().take_while(|(at, _)| *at <= now).map(|(_, alarm)| *alarm).collect();
        for alarm in due {
            match alarm {
                Alarm::Dial(peer) => self.on_dial_time(now, peer, out),
                Alarm::Report => self.report_usage(now, out),
                Alarm::Session(id) => {
                    self.contain(now, Some(id), out, |engine, out| engine.on_session_time(now, id, out))
                }
            }
        }
    }

    /// Tells every peer that this node is going, and fails every call.
    pub fn close(&mut self, now: Instant, out: &mut Outbox) {
        for slot in self.sessions.values_mut() {
            slot.session.send(now, Frame::Goodbye, &[], out);
        }
        self.wrap_relayed(now, out);
        *self = Self::new(self.key.clone());
    }

    pub fn traffic(&self, peer: NodeId) -> Traffic {
        let Some(peer) = self.peers.get(&peer) else { return Traffic::default() };
        self.slots_of(peer).fold(peer.traffic, |total, slot| total + slot.session.link.traffic)
    }

    fn on_sealed(
        &mut self,
        now: Instant,
        (route, waited): (Route, Duration),
        (id, counter, sealed): (SessionId, u32, &[u8]),
        node: bool,
        out: &mut Outbox,
    ) -> bool {
        let Some(slot) = self.sessions.get_mut(&id) else {
            if self.rate_limits.may_answer(now) {
                out.send(route, |buffer| Packet::Unknown(id).write(buffer));
            }
            return false;
        };
        let (session, plain) = (&mut slot.session, &mut [0; MAX_PACKET]);
        let trusted = node || self.peers.get(&session.peer).is_some_and(|peer| peer.reach.is_introduced());
        if !trusted && !self.rate_limits.may_hear_a_stranger(now) {
            return false;
        }
        let newest = session.link.cipher.newest();
        let Some((frame, payload)) = session.link.open(now, waited, counter, sealed, plain) else { return false };
        // The peer's address may have changed. A stranger stays where its handshake proved it to be, or it could have
        // answers sent to anybody.
        if counter == session.link.cipher.newest() && trusted {
            session.link.route = route;
        }
        if matches!(frame, Frame::Knock) {
            // Pings are repeated, so a stranger would get ten packets for one.
            if trusted {
                session.ping(now, self.reach.sighting(route), out);
            }
            return true;
        }
        let missed = if counter < newest { -1.0 } else { (counter - newest).saturating_sub(1).min(MAX_MISSED).into() };
        let is_noise = session.link.note_loss(missed, now - session.heard);
        if node {
            self.line.note_loss(missed, is_noise);
            self.line.heard.insert(id);
        }
        (session.node, session.link.line) = (node, self.line.state(now, route));
        let was_in_doubt = session.health() != Health::Answering;
        session.on_frame(now, frame, payload, out);
        let peer = session.peer;
        match slot.unproven.take() {
            Some(unproven) => {
                // This packet answers the welcome.
                session.link.delay.sample_round_trip(now - slot.opened);
                // Its echo will show this end too what the path takes now, before any queue has formed.
                if node {
                    session.ping(now, self.reach.sighting(route), out);
                }
                self.welcomed.remove(&session.link.remote);
                self.adopt(now, id, unproven.life, out);
            }
            None if was_in_doubt || self.peers.get(&peer).is_some_and(|peer| peer.dial.has_orders()) => {
                self.stop_dialling(now, id, out);
            }
            None => {}
        }
        match frame {
            Frame::Goodbye => self.end_session(now, id, "it has stopped", out),
            Frame::Rates { .. } | Frame::Offer(_) | Frame::Moving { .. } if node => {
                self.on_rates_frame(now, id, frame, out)
            }
            Frame::Used(traffic) => self.line.on_report(now, peer, traffic),
            frame => self.on_reach_frame(now, id, frame, payload, out),
        }
        true
    }

    /// This is not authenticated. But only somebody on the path, who could as well drop its packets, knows a session's
    /// id and route.
    fn on_unknown(&mut self, now: Instant, route: Route, remote: SessionId, out: &mut Outbox) {
        if !self.rate_limits.may_search(now) {
            return;
        }
        let mut sessions = self.sessions.values().map(|slot| &slot.session);
        let Some(session) = sessions.find(|session| session.link.remote == remote && session.link.route == route)
        else {
            return;
        };
        // The sessions that came before this one are gone too.
        let all = self.peers.get(&session.peer).map_or(&[][..], |peer| &peer.sessions);
        let gone = all.iter().position(|id| *id == session.id).map_or(vec![session.id], |last| all[..=last].to_vec());
        let peer = session.peer;
        gone.into_iter().for_each(|id| self.end_session(now, id, "it has restarted", out));
        self.repeat_last_attempt(now, peer, out);
    }

    fn on_session_time(&mut self, now: Instant, id: SessionId, out: &mut Outbox) {
        let Some(slot) = self.sessions.get(&id) else { return };
        let (sighting, silence) = (self.reach.sighting(slot.session.link.route), now - slot.session.heard);
        if silence >= self.quiet(slot) + 2 * QUIET_MARGIN {
            return self.end_session(now, id, "it has stopped answering", out);
        }
        if now - slot.opened >= KEY_LIFE {
            return self.end_session(now, id, "its keys have expired", out);
        }
        let keep_alive = self.keep_alive_at(now, slot).is_some_and(|at| at <= now);
        self.with_session(now, id, out, |session, out| {
            if keep_alive {
                session.ping(now, sighting, out);
            }
            session.on_time(now, sighting, out);
        });
    }

    fn with_session(
        &mut self,
        now: Instant,
        id: SessionId,
        out: &mut Outbox,
        act: impl FnOnce(&mut Session, &mut Outbox),
    ) {
        if let Some(slot) = self.sessions.get_mut(&id) {
            slot.session.link.line.congestion = self.line.congestion;
            act(&mut slot.session, out);
            self.settle(now, id, out);
        }
    }

    /// Looks for a better session if this one is wanting, and sets its alarm.
    fn settle(&mut self, now: Instant, id: SessionId, out: &mut Outbox) {
        let Some(slot) = self.sessions.get(&id) else { return };
        let (session, peer) = (&slot.session, slot.session.peer);
        let end = (session.heard + self.quiet(slot) + 2 * QUIET_MARGIN).min(slot.opened + KEY_LIFE);
        let at = [session.deadline(), self.keep_alive_at(now, slot), Some(end)].into_iter().flatten().min();

        let worn = now - slot.opened > MAX_SESSION_AGE || session.link.cipher.next() > MAX_SESSION_PACKETS;
        let relayed = session.link.route.remote().is_none();
        let troubled = worn || session.health() == Health::Doubted;
        // A stranger is never dialled: sessions that this node opens do not count against the bound on strangers.
        if (troubled || relayed)
            && (session.node || self.is_introduced(peer))
            && self.best_session(now, peer) == Some(id)
        {
            if troubled {
                self.dial(now, peer, out);
            } else {
                self.try_meeting(now, id, out);
            }
        }
        if let Some(slot) = self.sessions.get_mut(&id) {
            self.alarms.set(Alarm::Session(id), &mut slot.alarm, at);
        }
    }

    fn is_introduced(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.reach.is_introduced())
    }

    fn quiet(&self, slot: &Slot) -> Duration {
        let peer = self.peers.get(&slot.session.peer).filter(|_| slot.unproven.is_none());
        match peer {
            None => Duration::ZERO,
            Some(peer) if self.reach.is_hidden() || peer.reach.is_hidden() => QUIET_BEHIND_ROUTER,
            Some(_) => QUIET_IN_THE_OPEN,
        }
    }

    fn keep_alive_at(&self, now: Instant, slot: &Slot) -> Option<Instant> {
        let (session, peer) = (&slot.session, self.peers.get(&slot.session.peer)?);
        let wanted = peer.warm && session.link.awaited.is_none();
        let best = || peer.sessions == [session.id] || self.best_session(now, session.peer) == Some(session.id);
        // One end goes first, so that the two do not both ping.
        let turn = if slot.dialled { Duration::ZERO } else { QUIET_MARGIN / 4 };
        (wanted && best()).then(|| session.heard + self.quiet(slot) + turn)
    }

    fn slots_of<'a>(&'a self, peer: &'a Peer) -> impl Iterator<Item = &'a Slot> {
        peer.sessions.iter().filter_map(|id| self.sessions.get(id).map(Box::as_ref))
    }

    /// The session that new calls to `peer` go by.
    fn best_session(&self, now: Instant, peer: NodeId) -> Option<SessionId> {
        let peer = self.peers.get(&peer)?;
        let preferred = &self.sessions.get(peer.sessions.last()?)?.session;
        // An earlier session probably shares the preferred one's fate, unless it has been heard since.
        let stands_in = |other: &Session| preferred.link.awaited.is_some_and(|since| other.heard > since);
        self.slots_of(peer)
            .filter(|slot| slot.session.id == preferred.id || stands_in(&slot.session))
            .filter(|slot| slot.session.health() != Health::Silent)
            .filter(|slot| self.is_remembered(now, slot))
            .max_by_key(|slot| slot.session.health())
            .map(|slot| slot.session.id)
    }

    /// Whether the peer must still have the session's keys, unless it has restarted.
    fn is_remembered(&self, now: Instant, slot: &Slot) -> bool {
        now - slot.session.heard < self.quiet(slot) + QUIET_MARGIN
    }

    /// The best session, if the peer answers there.
    fn answering_session(&self, now: Instant, peer: NodeId) -> Option<&Session> {
        let session = &self.sessions.get(&self.best_session(now, peer)?)?.session;
        (session.health() == Health::Answering).then_some(session)
    }

    fn working_route(&self, now: Instant, peer: NodeId) -> Option<Route> {
        self.answering_session(now, peer).map(|session| session.link.route)
    }

    fn end_session(&mut self, now: Instant, id: SessionId, cause: &str, out: &mut Outbox) {
        let Some(mut slot) = self.sessions.remove(&id) else { return };
        self.alarms.set(Alarm::Session(id), &mut slot.alarm, None);
        self.line.heard.remove(&id);
        slot.session.fail_calls(now, cause, out);
        if slot.unproven.is_some() {
            self.welcomed.remove(&slot.session.link.remote);
        }
        let Some(peer) = self.peers.get_mut(&slot.session.peer).filter(|_| slot.unproven.is_none()) else { return };
        peer.sessions.retain(|other| *other != id);
        peer.traffic = peer.traffic + slot.session.link.traffic;
        self.on_dial_time(now, slot.session.peer, out);
    }

    /// Counts a session that another node has opened against the bound on strangers.
    fn admit_newcomer(&mut self, now: Instant, id: SessionId, out: &mut Outbox) {
        self.newcomers.push_back(id);
        if self.newcomers.len() > MAX_STRANGER_SESSIONS
            && let Some(oldest) = self.newcomers.pop_front()
            && self.sessions.get(&oldest).is_some_and(|slot| !slot.session.node && !slot.dialled)
        {
            self.end_session(now, oldest, "it is not a member", out);
        }
    }
}
