//! What strangers try.

use std::time::Duration;

use cobble_host::Class;
use cobble_model::NodeId;

use super::{
    warm,
    world::{SECOND, World, address, request},
};
use crate::{
    NodeKey,
    crypto::{Greeting, Opening},
    engine::{KEY_LIFE, MAX_STRANGER_SESSIONS},
    outbox::{Outbox, Route},
    session::Session,
    wire::{Frame, SessionId, Sighting},
};

#[test]
fn a_stranger_cannot_get_itself_dialled_by_coming_through_a_relay() {
    let mut world = World::new(3, 0);
    world.estrange(0);
    for (from, to) in [(0, 1), (0, 2), (2, 1)] {
        world.call(from, to).unwrap();
    }
    world.cuts.insert((0, 1));
    let _lost = world.call(0, 1);
    world.call(0, 1).unwrap();
    world.cuts.clear();
    world.run(5 * SECOND);

    let (stranger, engine) = (world.id(0), &world.nodes[1].engine);
    assert!(engine.sessions.values().all(|slot| slot.session.peer != stranger || !slot.dialled));
    assert!(engine.openings.is_empty());
}

/// Node 0 restarts and calls node 1, while hellos flood in from the address of `source`.
fn connects_through_a_flood(source: usize, burst: u32, within_millis: u32) -> bool {
    let mut world = warm(2);
    world.restart(0);
    let mut hello = Vec::new();
    let greeting = Greeting { session: SessionId::random(), life: 0 };
    Opening::new(&NodeKey::generate(), world.id(1), greeting).unwrap().hello().write(&mut hello);
    // One recorded hello will do: under another id it is not recognised as a repeat.
    hello[5] ^= 1;
    (0..burst).for_each(|_| world.deliver(source, 1, &hello));

    // The member's hello arrives between two of the moments at which the allowance has room.
    world.one_way = Duration::from_micros(74_500);
    let mut pending = world.start(0, 1, Class::Request, request(1, 8, 8));
    for _ in 0..within_millis {
        (0..3).for_each(|_| world.deliver(source, 1, &hello));
        world.run(Duration::from_millis(1));
    }
    pending.try_recv().is_ok_and(|reply| reply.is_ok())
}

#[test]
fn a_flood_of_hellos_keeps_no_member_out() {
    assert!(connects_through_a_flood(9, 600, 400));
}

#[test]
fn an_expelled_node_is_no_relay_and_is_not_believed() {
    let mut world = warm(3);
    world.estrange(2);
    let session = world.nodes[2].engine.best_session(world.now, world.id(0)).unwrap();
    let lie = Frame::Ping(Sighting { you: Some(([192, 0, 2, 1], 1).into()), my_router: None });
    world.act(2, |engine, now, out| engine.with_session(now, session, out, |to, out| to.send(now, lie, &[], out)));
    world.run(SECOND);
    assert!(!world.nodes[0].engine.reach.is_hidden());

    world.cut(0, 1);
    assert!(world.call(0, 1).is_err() && world.call(0, 1).is_err());
}

#[test]
fn a_flood_of_hellos_from_a_members_forged_address_costs_it_one_round_trip() {
    assert!(connects_through_a_flood(0, 1200, 480));
}

#[test]
fn a_relay_passes_on_only_a_trickle_of_a_strangers_packets() {
    let mut world = warm(3);
    world.estrange(0);
    let (session, to) = (world.nodes[0].engine.best_session(world.now, world.id(1)).unwrap(), world.id(2));
    world.sent.clear();
    for _ in 0..1000 {
        let send =
            |session: &mut Session, now, out: &mut Outbox| session.send(now, Frame::RelayTo(to), &[0; 1000], out);
        world.act(0, |engine, now, out| engine.with_session(now, session, out, |session, out| send(session, now, out)));
    }
    world.run(SECOND);
    let relayed = world.sent.iter().filter(|(from, packet)| *from == 1 && packet.len() > 1000).count();
    assert!((10..100).contains(&relayed), "{relayed}");
}

#[test]
fn a_stranger_cannot_have_answers_sent_to_somebody_else() {
    let mut world = warm(2);
    world.estrange(0);
    let route = |world: &World| world.nodes[1].engine.sessions.values().map(|slot| slot.session.link.route).collect();
    let before: Vec<_> = route(&world);
    world.cut(0, 1);
    let _pending = world.start(0, 1, Class::Request, request(1, 8, 8));
    let (_, packet) = world.sent.last().unwrap().clone();
    world.deliver(9, 1, &packet);
    assert_eq!(world.nodes[1].served.len(), 1);
    assert_eq!(route(&world), before);
}

#[test]
fn keys_expire_although_the_peer_goes_on_using_them() {
    let mut world = warm(2);
    let old = world.nodes[0].engine.best_session(world.now, world.id(1)).unwrap();
    let at_the_peer = world.nodes[0].engine.sessions[&old].session.link.remote;
    for _ in 0..KEY_LIFE.as_secs() / 100 + 1 {
        let ping = |session: &mut Session, now, out: &mut Outbox| {
            session.ping(now, Sighting { you: None, my_router: None }, out)
        };
        world.act(0, |engine, now, out| engine.with_session(now, old, out, |session, out| ping(session, now, out)));
        world.run(100 * SECOND);
    }
    assert!(!world.nodes[1].engine.sessions.contains_key(&at_the_peer));
    world.call(0, 1).unwrap();
}

#[test]
fn a_stranger_cannot_open_a_session_from_a_forged_address() {
    let (mut world, somebody_else) = (World::new(2, 0), 9);
    world.estrange(0);
    // The hello comes first from the forged address, and then from where the welcome can be read.
    let _pending = world.start(0, 1, Class::Request, request(1, 8, 8));
    let (_, hello) = world.sent[0].clone();
    world.deliver(somebody_else, 1, &hello);
    world.run(SECOND);
    assert_eq!(world.nodes[1].served.len(), 1);
    let mut proven = world.nodes[1].engine.sessions.values().filter(|slot| slot.unproven.is_none());
    assert!(proven.all(|slot| slot.session.link.route == Route::to(address(0))));
}

#[test]
fn strangers_get_only_a_trickle_of_answers_and_members_theirs() {
    const FLOOD: usize = 20_000;
    let mut world = warm(3);
    world.estrange(0);
    let mut hello = Vec::new();
    let greeting = Greeting { session: SessionId::random(), life: 0 };
    Opening::new(&NodeKey::generate(), world.id(1), greeting).unwrap().hello().write(&mut hello);
    let (no_such_session, other_version) = (vec![0xff; 8], vec![1, 0, 0, 0, 0, 0]);
    let answers = |world: &mut World| {
        let pending = world.start(2, 1, Class::Request, request(1, 8, 8));
        world.finish(pending).unwrap();
        world.run(5 * SECOND);
        world.sent.drain(..).filter(|(from, _)| *from == 1).count()
    };
    for packet in [no_such_session, other_version, hello] {
        (0..FLOOD).for_each(|_| world.deliver(9, 1, &packet));
        assert!((1..FLOOD / 5).contains(&answers(&mut world)));
    }
    (0..FLOOD).for_each(|_| send(&mut world, 0, 1, Frame::Ping(Sighting { you: None, my_router: None })));
    assert!((1..FLOOD / 5).contains(&answers(&mut world)));

    // A member's knock is answered by pings until it replies.
    send(&mut world, 0, 1, Frame::Knock);
    world.cuts.insert((1, 0));
    assert_eq!(answers(&mut world), 1, "only the member's call is answered");
}

#[test]
fn a_crowd_of_strangers_does_not_delay_warming() {
    let mut world = World::new(2, 0);
    for _ in 0..MAX_STRANGER_SESSIONS {
        // As a stranger is kept while it has a session.
        world.nodes[0].engine.peers.entry(NodeId(crate::chance::random())).or_default();
    }
    let peer = world.id(1);
    world.act(0, |engine, now, out| engine.keep_warm(now, peer, out));
    world.run(SECOND);
    assert!(world.nodes[0].engine.best_session(world.now, peer).is_some());
}

fn send(world: &mut World, from: usize, to: usize, frame: Frame) {
    let session = world.nodes[from].engine.best_session(world.now, world.id(to)).unwrap();
    world.act(from, |engine, now, out| engine.with_session(now, session, out, |to, out| to.send(now, frame, &[], out)));
}
