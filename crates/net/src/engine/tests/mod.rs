//! What the transport promises, on an imaginary network. All times here are imaginary too.

mod absences;
mod attacks;
mod hurrying;
mod panics;
mod sharing;

use std::{collections::HashSet, time::Duration};

use bytes::Bytes;
use cobble_host::{
    Class, NetError,
    net::{MAX_MESSAGE, MAX_STRANGER_MESSAGE},
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    MAX_STRANGER_SESSIONS,
    world::{self, ONE_WAY, Pending, SECOND, World, reply_to, request},
};
use crate::{
    NodeKey,
    crypto::{Greeting, Opening},
    wire::{FRAGMENT, Formats, Fragment, Frame, Packet, SessionId},
};

const ROUND_TRIP: Duration = ONE_WAY.saturating_mul(2);
const MIB: usize = 1 << 20;

fn warm(nodes: usize) -> World {
    let mut world = World::new(nodes, 0);
    world.warm_all();
    world
}

#[test]
fn a_request_that_wants_no_reply_is_one_packet_that_counts_once_and_only_from_a_node_of_the_cluster() {
    let mut world = warm(2);
    let (to, before) = (world.id(1), world.sent.len());
    world.duplication = 1.0;
    for (name, is_known) in [(1, true), (2, false)] {
        world.nodes[0].node = is_known;
        world.act(0, |engine, now, out| engine.tell(now, to, &request(name, 50, 0), out));
        world.run(5 * SECOND);
    }
    assert_eq!(world.nodes[1].served, [request(1, 50, 0)]);
    assert_eq!(world.sent.len() - before, 2);
}

/// The packets that each of these calls takes, if its callee serves it for that long.
fn packets_per_call(world: &mut World, callees: impl Iterator<Item = usize>, serving: Duration) -> Vec<usize> {
    let call = |callee: usize| {
        let before = world.sent.len();
        world.nodes[callee].held = Some(Vec::new());
        let pending = world.start(0, callee, Class::Request, request(0, 50, 50));
        world.run(ONE_WAY + serving);
        for ticket in world.nodes[callee].held.take().unwrap() {
            world.act(callee, |engine, now, out| engine.reply(now, ticket, Some(Bytes::new()), out));
        }
        world.finish(pending).unwrap();
        world.run(ROUND_TRIP);
        world.sent.len() - before
    };
    callees.map(call).collect()
}

#[test]
fn a_node_whose_peers_are_all_slow_stops_probing_them_although_it_calls_each_only_twice() {
    let mut world = warm(50);
    let packets = packets_per_call(&mut world, (1..50).chain(1..50), Duration::from_millis(120));
    assert!(packets[0] > 2 && packets[78..].iter().filter(|&&packets| packets > 2).count() <= 4, "{packets:?}");
}

#[test]
fn a_peer_that_is_always_a_little_late_is_soon_left_alone() {
    for millis in [30, 50, 100, 200, 400] {
        let packets = packets_per_call(&mut warm(2), [1; 60].into_iter(), Duration::from_millis(millis));
        assert!(packets[20..].iter().filter(|&&packets| packets > 2).count() <= 3, "{millis} ms: {packets:?}");
    }
}

#[test]
fn one_slow_peer_does_not_delay_the_probe_for_a_packet_that_was_lost_on_the_way_to_another() {
    let mut world = warm(12);
    for _ in 0..20 {
        packets_per_call(&mut world, [1].into_iter(), SECOND);
        packets_per_call(&mut world, 2..12, Duration::ZERO);
    }
    world.cuts.insert((0, 2));
    let (began, pending) = (world.now, world.start(0, 2, Class::Request, request(0, 50, 50)));
    world.cuts.clear();
    world.finish(pending).unwrap();
    assert!(world.now - began < 2 * ROUND_TRIP + Duration::from_millis(50), "{:?}", world.now - began);
}

#[test]
fn every_request_arrives_once_and_whole_despite_loss_duplicates_and_disorder() {
    let sizes = [8, 100, FRAGMENT, FRAGMENT + 1, 5000, 16 * FRAGMENT, 16 * FRAGMENT + 1, 200_000];
    for seed in 0..20 {
        let (mut world, mut random) = (World::new(2, seed), StdRng::seed_from_u64(seed));
        (world.loss, world.duplication, world.jitter) = (0.1, 0.1, Duration::from_millis(30));
        let mut calls = Vec::new();
        for name in 0..100 {
            let [len, reply_len] = [(); 2].map(|()| *sizes.choose(&mut random).unwrap());
            let class = *[Class::Request, Class::Bulk, Class::Repair].choose(&mut random).unwrap();
            let (from, request) = (random.random_range(0..2), request(name, len, reply_len - 8));
            calls.push((request.clone(), world.start(from, 1 - from, class, request)));
            world.run(Duration::from_millis(random.random_range(0..100)));
        }
        let asked: HashSet<Bytes> = calls.iter().map(|(request, _)| request.clone()).collect();
        for (request, pending) in calls {
            assert!(Some(world.finish(pending).unwrap()) == reply_to(&request), "seed {seed}");
        }
        world.run(5 * SECOND);
        let served: Vec<Bytes> = world.nodes.iter().flat_map(|node| node.served.clone()).collect();
        assert!(served.len() == asked.len() && HashSet::from_iter(served) == asked, "seed {seed}");
    }
}

#[test]
fn a_small_call_is_two_packets_and_one_round_trip() {
    let mut world = warm(2);
    world.sent.clear();
    assert_eq!(world.call(0, 1).unwrap(), ROUND_TRIP);
    world.run(60 * SECOND);
    assert_eq!(world.sent.iter().map(|(_, packet)| packet.len() - 100).collect::<Vec<_>>(), [35, 34]);
}

#[test]
fn a_lost_packet_costs_its_own_call_one_round_trip_and_the_next_call_nothing() {
    for direction in [(0, 1), (1, 0)] {
        let mut world = warm(2);
        let (start, lost) = (world.now, world.start(0, 1, Class::Request, request(1, 100, 100)));
        world.cuts.insert(direction);
        world.run(ROUND_TRIP);
        world.cuts.clear();
        assert_eq!(world.call(0, 1).unwrap(), ROUND_TRIP);
        world.finish(lost).unwrap();
        assert!(world.now - start < ROUND_TRIP * 9 / 4);
    }
}

#[test]
fn on_a_lossy_line_parity_spares_small_calls_the_second_round_trip() {
    let mut world = warm(2);
    world.loss = 0.01;
    let mut late = 0;
    for name in 0..4000 {
        let (start, request) = (world.now, request(name, [100, 5000][name as usize % 2], 3000));
        let pending = world.start(0, 1, Class::Request, request.clone());
        assert!(world.finish(pending).ok() == reply_to(&request));
        late += u32::from(name >= 1000 && world.now - start > ROUND_TRIP);
    }
    // Without parity it would be one in twenty.
    assert!(late < 15, "{late} of 3000");
    assert_eq!(world.nodes[1].served.len(), 4000);
}

#[test]
fn parity_ends_with_the_loss_although_the_line_stays_busy() {
    let mut world = warm(2);
    let packets_of_calls = |world: &mut World, calls| {
        world.sent.clear();
        (0..calls).for_each(|_| _ = world.call(0, 1).unwrap());
        world.sent.len()
    };
    world.loss = 0.02;
    packets_of_calls(&mut world, 1000);
    world.loss = 0.0;
    for node in &mut world.nodes {
        node.engine.measure(cobble_host::net::Congestion { down: 9, ..Default::default() });
    }
    assert_eq!(packets_of_calls(&mut world, 10), 40);
    packets_of_calls(&mut world, 3000);
    assert_eq!(packets_of_calls(&mut world, 10), 20);
}

#[test]
fn a_stranger_may_only_ask_briefly_and_a_bad_request_is_refused() {
    let mut world = World::new(2, 0);
    let mut call = |node, request| {
        world.nodes[0].node = node;
        let pending = world.start(0, 1, Class::Request, request);
        world.finish(pending).is_ok()
    };
    assert!(call(false, request(1, MAX_STRANGER_MESSAGE, 100_000)));
    assert!(!call(false, request(2, MAX_STRANGER_MESSAGE + 1, 0)));
    assert!(!call(false, request(3, MIB, 0)));
    assert!(call(true, request(4, MAX_MESSAGE, MAX_MESSAGE)));
    assert!(!call(true, request(5, MAX_MESSAGE + 1, 0)));
    assert!(!call(true, request(6, 8, MAX_MESSAGE + 1)));
    assert!(!call(true, Bytes::new()));
}

#[test]
fn replayed_and_damaged_packets_change_nothing() {
    let (mut world, mut random) = (World::new(2, 0), StdRng::seed_from_u64(0));
    world.call(0, 1).unwrap();
    let recorded = world.sent.clone();
    for (from, packet) in recorded.iter().cycle().take(2000) {
        let mut damaged = packet.to_vec();
        damaged[random.random_range(0..packet.len())] = random.random();
        damaged.truncate(random.random_range(0..2 * packet.len()));
        world.deliver(*from, 1 - from, packet);
        world.deliver(*from, 1 - from, &damaged);
    }
    world.run(30 * SECOND);
    assert_eq!(world.nodes[1].served.len(), 1);
    assert_eq!(world.nodes[1].engine.sessions.len(), 1);
    assert_eq!(world.call(0, 1).unwrap(), ROUND_TRIP);
    assert_eq!(world.call(1, 0).unwrap(), ROUND_TRIP);
}

#[test]
fn nonsense_from_a_member_crashes_nobody() {
    let (mut world, mut random) = (warm(3), StdRng::seed_from_u64(0));
    let session = world.nodes[0].engine.best_session(world.now, world.id(1)).unwrap();
    let _in_progress = world.start(1, 0, Class::Bulk, request(1, MIB, MIB));
    let numbers = [0, 1, 2, FRAGMENT as u64, 5000, MAX_MESSAGE as u64, u32::MAX.into(), 1 << 32, u64::MAX];
    for _ in 0..20_000 {
        let [call, len, index, behind] = [(); 4].map(|()| *numbers.choose(&mut random).unwrap());
        let fragment = Fragment { call, len: len as u32, index: index as u32 };
        let bytes: [u8; 48] = std::array::from_fn(|at| random.random_range(0..if at == 0 { 15 } else { 255 }));
        let frame = match random.random_range(0..3) {
            0 => Frame::Request { fragment, behind },
            1 => Frame::Reply(fragment),
            _ => postcard::from_bytes(&bytes).unwrap_or(Frame::Ask(call)),
        };
        let payload = vec![0; *[0, 1, 2, FRAGMENT].choose(&mut random).unwrap()];
        world.act(0, |engine, now, out| {
            engine.with_session(now, session, out, |to, out| to.send(now, frame, &payload, out))
        });
        world.run(Duration::from_millis(1));
    }
    assert!(world.call(2, 1).is_ok());
}

#[test]
fn a_flood_of_strangers_is_bounded_and_leaves_members_their_sessions() {
    let mut world = warm(2);
    let target = world.id(1);
    for _ in 0..MAX_STRANGER_SESSIONS + 500 {
        let greeting = Greeting { session: SessionId::random(), life: 0 };
        let mut hello = Vec::new();
        Opening::new(&NodeKey::generate(), target, greeting).unwrap().hello().write(&mut hello);
        world.deliver(9, 1, &hello);
        world.run(Duration::from_millis(1));
    }
    assert!(world.nodes[1].engine.sessions.len() <= MAX_STRANGER_SESSIONS + 2);
    assert_eq!(world.call(0, 1).unwrap(), ROUND_TRIP);
    world.run(30 * SECOND);
    let engine = &world.nodes[1].engine;
    assert!(engine.sessions.len() <= 2 && engine.peers.len() == 1 && engine.welcomed.is_empty());
}

#[test]
fn a_node_of_another_version_is_refused_by_name() {
    let mut world = World::new(2, 0);
    world.cut(0, 1);
    let pending = world.start(0, 1, Class::Request, request(1, 100, 100));
    let mut hello = world.sent[0].1.to_vec();
    hello[1] = 99;
    world.deliver(0, 1, &hello);
    let mut refusal = world.sent[1].1.to_vec();
    refusal[1] = 99;
    world.deliver(1, 0, &refusal);
    assert!(world.finish(pending).unwrap_err().to_string().contains("version 99"));
}

#[test]
fn a_neighbouring_release_is_welcomed_unless_its_formats_were_changed_on_the_way() {
    let answer = |oldest, newest, claimed_newest| {
        let (mut world, key, mut hello) = (World::new(2, 0), NodeKey::generate(), Vec::new());
        let greeting = Greeting { session: SessionId::random(), life: 0 };
        let payload = postcard::to_stdvec(&(key.id(), greeting)).unwrap();
        let formats = Formats { oldest, newest };
        let mut opening = Opening::saying(&key, world.id(1), greeting.session, formats, &payload).unwrap();
        opening.hello().write(&mut hello);
        hello[6] = claimed_newest;
        world.deliver(9, 1, &hello);
        match world.sent.pop().as_ref().and_then(|(_, packet)| Packet::parse(packet)) {
            Some(Packet::Welcome { noise, .. }) if opening.read_welcome(noise).is_some() => "welcome",
            Some(Packet::Incompatible { .. }) => "incompatible",
            _ => "nothing",
        }
    };
    let Formats { oldest, newest } = Formats::OWN;
    assert_eq!(answer(oldest - 1, oldest, oldest), "welcome");
    assert_eq!(answer(newest, newest + 1, newest + 1), "welcome");
    assert_eq!(answer(oldest - 2, oldest - 1, oldest - 1), "incompatible");
    assert_eq!(answer(newest + 1, newest + 2, newest + 2), "incompatible");
    assert_eq!(answer(oldest, newest, oldest), "nothing");
}

#[test]
fn a_full_queue_refuses_its_own_class_alone() {
    let mut world = warm(2);
    let block = request(1, MIB, 0);
    let mut queued: Vec<Pending> = (0..33).map(|_| world.start(0, 1, Class::Repair, block.clone())).collect();
    assert!(matches!(world.finish(queued.pop().unwrap()), Err(NetError::Congested)));
    assert_eq!(world.call(0, 1).unwrap(), ROUND_TRIP);
    let bulk = world.start(0, 1, Class::Bulk, block);
    world.finish(bulk).unwrap();
}

#[test]
fn a_call_that_takes_minutes_ends_well_and_keeps_no_other_from_being_served() {
    let mut world = warm(2);
    (world.one_way, world.nodes[1].held) = (Duration::from_micros(10), Some(Vec::new()));
    let slow: Vec<Pending> = (0..200).map(|name| world.start(0, 1, Class::Request, request(name, 8, 8))).collect();
    world.run(120 * SECOND);
    let held = world.nodes[1].held.take().unwrap();
    // More replies than the callee may keep.
    for name in 200..4200 {
        let quick = world.start(0, 1, Class::Request, request(name, 8, 20_000));
        world.finish(quick).unwrap();
        world.sent.clear();
    }
    for (ticket, pending) in held.into_iter().zip(slow) {
        world.act(1, |engine, now, out| engine.reply(now, ticket, Some("late".into()), out));
        assert_eq!(world.finish(pending).unwrap(), "late");
    }
}

#[test]
fn a_small_block_does_not_wait_for_whole_ones_to_the_same_peer() {
    let mut world = warm(2);
    let whole = [1, 2, 3, 4].map(|number| world.start(0, 1, Class::Bulk, request(number, 1 << 20, 100)));
    let (start, small) = (world.now, world.start(0, 1, Class::Bulk, request(5, 20_000, 100)));
    world.finish(small).unwrap();
    assert!(world.now - start < ROUND_TRIP * 3);
    for call in whole {
        world.finish(call).unwrap();
    }
}
