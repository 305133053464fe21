//! The fuzz targets for the engine. An input is a list of steps that an attacker takes against one node, the victim.
//!
//! Besides not panicking, the victim must hand over only requests that were made, and each at most once; send no
//! oversized packet; still serve an honest node afterwards; and in the end keep nothing of the attacker's.

use std::{collections::HashSet, time::Duration};

use bytes::Bytes;
use cobble_host::{Class, net::MAX_STRANGER_MESSAGE};
use serde::Deserialize;

use super::{
    KEY_LIFE,
    world::{Pending, SECOND, World, address, request},
};
use crate::{
    NodeKey,
    crypto::{self, Opening},
    outbox::{Outbox, Route},
    session::Session,
    wire::{CLASSES, FRAGMENT, Formats, Frame, MAX_PACKET, Packet, SessionId},
};

const VICTIM: usize = 0;
const HONEST: usize = 1;
const ATTACKER: usize = 2;

/// Keeps one input to milliseconds.
const MAX_STEPS: usize = 200;

/// What somebody on the path does, who has no session. `from` chooses the route by which a packet seems to come.
#[derive(Deserialize)]
enum Outside<'a> {
    Packet {
        from: u8,
        bytes: &'a [u8],
    },
    /// A packet that names a session or a handshake of the victim's, between two runs of any bytes.
    Aimed {
        from: u8,
        head: &'a [u8],
        session: u8,
        tail: &'a [u8],
    },
    /// A packet that was really sent, counted from the latest, with its end cut off and some bits flipped.
    Replay {
        from: u8,
        back: u8,
        cut: u8,
        at: u8,
        flips: &'a [u8],
    },
    /// Any bytes, with the label that gets them to Noise.
    Labelled {
        from: u8,
        noise: &'a [u8],
    },
    /// A sound handshake that says anything, after the id of one of the nodes or of its own key.
    Hello {
        from: u8,
        with_cookie: bool,
        claims: u8,
        says: &'a [u8],
    },
    /// As if hellos had used up their allowances.
    Flood,
    HonestCall {
        by_victim: bool,
    },
    Restart {
        victim: bool,
    },
    Wait(u8),
}

/// What a node does that has a session.
#[derive(Deserialize)]
enum Inside<'a> {
    /// Seals any bytes, after losing some packets.
    Plain {
        lost: u16,
        bytes: &'a [u8],
    },
    /// Sends a frame. A fragment of a message gets a payload of the right length.
    Frame(Frame, &'a [u8]),
    /// Asks the victim to relay to a node, or claims to relay from it: these bytes, or else a packet that was sent.
    Relay {
        onward: bool,
        node: u8,
        back: u8,
        bytes: &'a [u8],
    },
    VictimCalls {
        class: u8,
        len: u16,
    },
    VictimGivesUp,
    VictimAnswers {
        len: Option<u16>,
    },
    /// Whether the attacker's own engine, which is honest, stops hearing the victim and answering it.
    Deaf(bool),
    Wait(u8),
}

/// Before the handshake: forged, changed and repeated packets, while two honest nodes dial and call each other.
pub fn handshake(bytes: &[u8]) {
    let mut siege = Siege::new(2);
    let (victim, stranger) = (siege.world.id(VICTIM), NodeKey::from_secret([7; 32]));
    let mut made = HashSet::new();
    for step in steps(bytes) {
        let (world, mut packet) = (&mut siege.world, Vec::new());
        let from = match step {
            Outside::Packet { from, bytes } => {
                packet.extend(bytes);
                from
            }
            Outside::Aimed { from, head, session, tail } => {
                let engine = &world.nodes[VICTIM].engine;
                let ids = engine.sessions.iter().flat_map(|(id, slot)| [*id, slot.session.link.remote]);
                let ids: Vec<_> = engine.openings.keys().copied().chain(ids).collect();
                packet = [head, &pick(&ids, session).map_or([0; 4], |id| id.0), tail].concat();
                from
            }
            Outside::Replay { from, back, cut, at, flips } => {
                packet = recorded(world, back);
                packet.truncate(packet.len().saturating_sub(cut.into()));
                packet.iter_mut().skip(at.into()).zip(flips).for_each(|(byte, flip)| *byte ^= flip);
                from
            }
            Outside::Labelled { from, noise } => {
                let noise = &[noise, &crypto::label(victim, noise)].concat();
                Packet::Hello { formats: Formats::OWN, from: SessionId::random(), cookie: None, noise }
                    .write(&mut packet);
                from
            }
            Outside::Hello { from, with_cookie, claims, says } => {
                let claimed = [stranger.id(), victim, world.id(HONEST)][usize::from(claims) % 3];
                let payload = [&claimed.0, says].concat();
                let Some(opening) = Opening::saying(&stranger, victim, SessionId::random(), Formats::OWN, &payload)
                else {
                    continue;
                };
                let (now, source) = (world.now, route(world, from).remote().filter(|_| with_cookie));
                let cookie = source.map(|source| world.nodes[VICTIM].engine.rate_limits.cookie(now, source));
                opening.hello_with(cookie).write(&mut packet);
                let in_that_name = |world: &World| {
                    world.nodes[VICTIM].engine.sessions.values().filter(|slot| slot.session.peer == claimed).count()
                };
                let before = in_that_name(world);
                world.receive(VICTIM, route(world, from), &packet);
                assert!(claimed == stranger.id() || in_that_name(world) <= before, "a false name was believed");
                from
            }
            Outside::Flood => {
                while world.nodes[VICTIM].engine.rate_limits.may_welcome(world.now, true) {}
                continue;
            }
            Outside::HonestCall { by_victim } => {
                let (from, to) = if by_victim { (VICTIM, HONEST) } else { (HONEST, VICTIM) };
                let request = request(made.len() as u32, 8, 8);
                made.insert(request.clone());
                siege.calls.push(world.start(from, to, Class::Request, request));
                continue;
            }
            Outside::Restart { victim } => {
                siege.calls.clear();
                world.restart(if victim { VICTIM } else { HONEST });
                continue;
            }
            Outside::Wait(time) => {
                wait(world, time);
                continue;
            }
        };
        world.receive(VICTIM, route(world, from), &packet);
        let engine = &world.nodes[VICTIM].engine;
        assert!(engine.peers.keys().all(|peer| *peer == world.id(HONEST)), "a peer was adopted without proof");
    }
    siege.world.run(SECOND);
    let mut served = siege.world.nodes.iter().flat_map(|node| &node.served);
    assert!(served.all(|request| made.remove(request)), "a request was forged, or handed over twice");
    siege.end();
}

/// After the handshake: anything at all under a session's keys. The first byte says whether the sender belongs to the
/// cluster.
pub fn session(bytes: &[u8]) {
    let Some((first, bytes)) = bytes.split_first() else { return };
    let (mut siege, record) = (Siege::new(3), first % 2 == 1);
    let (world, mut answered) = (&mut siege.world, 0);
    if !record {
        world.estrange(ATTACKER);
    }
    world.call(ATTACKER, VICTIM).expect("anybody may open a session");
    world.nodes[VICTIM].held = Some(Vec::new());
    for step in steps(bytes) {
        match step {
            Inside::Plain { lost, bytes } => attack(world, |session, _, out| {
                let link = &mut session.link;
                (0..lost % 2048).for_each(|_| link.cipher.seal(link.remote, &[], &mut Vec::new()));
                let bytes = &bytes[..bytes.len().min(FRAGMENT)];
                out.send(link.route, |buffer| link.cipher.seal(link.remote, &[bytes], buffer));
            }),
            Inside::Frame(frame, payload) => {
                let mut payload = payload[..payload.len().min(FRAGMENT)].to_vec();
                if let (Frame::Request { fragment, .. } | Frame::Reply(fragment), []) = (frame, &payload[..]) {
                    let rest = (fragment.len as usize).checked_sub(fragment.index as usize * FRAGMENT);
                    payload.resize(rest.unwrap_or(fragment.len as usize).min(FRAGMENT), 0);
                }
                attack(world, |session, now, out| session.send(now, frame, &payload, out));
            }
            Inside::Relay { onward, node, back, bytes } => {
                let node = world.id(usize::from(node) % 3);
                let frame = if onward { Frame::RelayTo(node) } else { Frame::RelayedFrom(node) };
                let mut packet = if bytes.is_empty() { recorded(world, back) } else { bytes.to_vec() };
                packet.truncate(FRAGMENT);
                attack(world, |session, now, out| session.send(now, frame, &packet, out));
            }
            Inside::VictimCalls { class, len } => {
                let class = CLASSES[usize::from(class) % CLASSES.len()];
                // Longer than the first window of a class, and with a reply that is long too.
                let request = request(0, usize::from(len) * 2, usize::from(len));
                siege.calls.push(world.start(VICTIM, ATTACKER, class, request));
            }
            Inside::VictimGivesUp => drop(siege.calls.pop()),
            Inside::VictimAnswers { len } => {
                let Some(&ticket) = world.nodes[VICTIM].held.iter().flatten().nth(answered) else { continue };
                answered += 1;
                let reply = len.map(|len| Bytes::from(vec![0; len.into()]));
                world.act(VICTIM, |engine, now, out| engine.reply(now, ticket, reply, out));
            }
            Inside::Deaf(true) => _ = world.cuts.insert((VICTIM, ATTACKER)),
            Inside::Deaf(false) => world.cuts.clear(),
            Inside::Wait(time) => wait(world, time),
        }
    }
    world.cut(VICTIM, ATTACKER);
    world.cut(HONEST, ATTACKER);
    world.run(SECOND);
    let (tickets, mut seen) = (world.nodes[VICTIM].held.take().unwrap_or_default(), HashSet::new());
    assert!(tickets.iter().all(|ticket| seen.insert((ticket.0, ticket.1))), "a request was handed over twice");
    assert!(record || world.nodes[VICTIM].served.iter().all(|request| request.len() <= MAX_STRANGER_MESSAGE));
    siege.end();
}

struct Siege {
    world: World,
    calls: Vec<Pending>,
}

impl Siege {
    fn new(nodes: usize) -> Self {
        Self { world: World::new(nodes, 0), calls: Vec::new() }
    }

    fn end(self) {
        let Self { mut world, calls } = self;
        // A session that was misdirected or forgotten may cost one call.
        world.run(5 * SECOND);
        world.call(HONEST, VICTIM).or_else(|_| world.call(HONEST, VICTIM)).expect("an honest member is served");
        calls.into_iter().for_each(|call| drop(world.finish(call)));
        assert!(world.sent.iter().all(|(_, packet)| packet.len() <= MAX_PACKET));

        world.run(KEY_LIFE + SECOND);
        let engine = &world.nodes[VICTIM].engine;
        assert!(engine.sessions.is_empty() && engine.welcomed.is_empty() && engine.deadline().is_none());
        assert!(engine.peers.values().all(|peer| peer.reach.is_introduced()), "a stranger is remembered");
    }
}

/// A byte that begins no step is skipped, so that one mutation spoils only one step.
fn steps<'a, Step: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = Step> {
    let next = move || {
        loop {
            match postcard::take_from_bytes(bytes) {
                Ok((step, rest)) => {
                    bytes = rest;
                    return Some(step);
                }
                Err(_) => bytes = bytes.get(1..)?,
            }
        }
    };
    std::iter::from_fn(next).take(MAX_STEPS)
}

/// Acts on the attacker's newest session with the victim. It arrives when the input next waits.
fn attack(world: &mut World, act: impl FnOnce(&mut Session, std::time::Instant, &mut Outbox)) {
    let victim = world.id(VICTIM);
    world.act(ATTACKER, |engine, now, out| {
        if let Some(&id) = engine.peers.get(&victim).and_then(|peer| peer.sessions.last()) {
            engine.with_session(now, id, out, |session, out| act(session, now, out));
        }
    });
}

/// From a millisecond to a minute, most of them short.
fn wait(world: &mut World, time: u8) {
    world.run(Duration::from_millis(u64::from(time).pow(2) + 1));
}

fn route(world: &World, choice: u8) -> Route {
    match usize::from(choice) % 4 {
        3 => Route::Relayed { relay: world.id(HONEST), peer: world.id(usize::from(choice / 4) % 2) },
        node => Route::to(address(node)),
    }
}

fn recorded(world: &World, back: u8) -> Vec<u8> {
    world.sent.iter().rev().nth(back.into()).map_or(Vec::new(), |(_, packet)| packet.to_vec())
}

fn pick<T>(list: &[T], choice: u8) -> Option<&T> {
    list.get(usize::from(choice).checked_rem(list.len())?)
}
