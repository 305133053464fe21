//! What the transport promises, on an imaginary network. All times here are imaginary too.

mod attacks;
mod world;

use std::{collections::HashSet, num::NonZeroU64, time::Duration};

use bytes::Bytes;
use cobble_host::{
    Class, NetError,
    net::{MAX_MESSAGE, MAX_STRANGER_MESSAGE},
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use self::world::{ONE_WAY, Pending, SECOND, World, reply_to, request};
use super::MAX_STRANGER_SESSIONS;
use crate::{
    Cap, NodeKey,
    crypto::{Greeting, Opening},
    wire::{Frame, PIECE, Piece, SessionId},
};

const ROUND_TRIP: Duration = ONE_WAY.saturating_mul(2);
const MIB: usize = 1 << 20;

fn warm(nodes: usize) -> World {
    let mut world = World::new(nodes, 0);
    world.warm_all();
    world
}

#[test]
fn every_request_arrives_once_and_whole_despite_loss_duplicates_and_disorder() {
    let sizes = [8, 100, PIECE, PIECE + 1, 5000, 16 * PIECE, 16 * PIECE + 1, 200_000];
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
    assert_eq!(world.sent.iter().map(|(_, packet)| packet.len() - 100).collect::<Vec<_>>(), [34, 33]);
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
fn calls_fail_while_a_link_is_cut_and_work_as_soon_as_it_returns() {
    for absence in [0, 10, 270, 6 * 3600] {
        let mut world = warm(2);
        world.cut(0, 1);
        let start = world.now;
        assert!(matches!(world.call(0, 1), Err(NetError::Unreachable(_))));
        assert!(world.now - start < 5 * SECOND);
        world.run(absence * SECOND);
        world.cuts.clear();
        assert!(world.call(0, 1).unwrap() < SECOND, "after {absence} s");
        assert!(world.call(1, 0).unwrap() < SECOND, "after {absence} s");
    }
}

#[test]
fn a_call_to_an_absent_node_does_not_set_the_whole_cluster_dialling() {
    let (mut world, others) = (World::new(30, 0), 1..30);
    for node in others.clone() {
        world.cut(0, node);
        (1..node).for_each(|other| assert!(world.call(node, other).is_ok()));
    }
    world.run(SECOND);
    world.sent.clear();
    assert!(world.call(1, 0).is_err());
    world.run(30 * SECOND);
    // The caller, and two relays for each of three hellos.
    let senders: HashSet<usize> = world.sent.iter().map(|(from, _)| *from).collect();
    assert!(senders.len() <= 7, "{senders:?}");
}

#[test]
fn a_link_that_returns_keeps_its_keys() {
    let mut world = warm(2);
    let keys = |world: &World| world.nodes[0].engine.best_session(world.now, world.id(1));
    let mut kept = 0;
    for seconds in 5..25 {
        let before = keys(&world);
        world.cut(0, 1);
        for _ in 0..seconds * 2 + seconds % 2 {
            drop(world.start(0, 1, Class::Request, request(1, 100, 100)));
            world.run(SECOND / 2);
        }
        world.cuts.clear();
        assert!(world.call(0, 1).unwrap() < SECOND);
        world.run(5 * SECOND);
        kept += u32::from(before.is_some() && keys(&world) == before);
    }
    assert!(kept >= 12, "{kept} of 20");
}

#[test]
fn knocks_from_a_peer_that_hears_nothing_keep_no_call_waiting() {
    let mut world = warm(2);
    world.cuts.insert((0, 1));
    assert!(world.call(1, 0).is_err());
    let mut pending = world.start(0, 1, Class::Request, request(1, 100, 100));
    (0..3).for_each(|_| assert!(world.call(1, 0).is_err()));
    assert!(matches!(pending.try_recv(), Ok(Err(_))));
}

#[test]
fn a_node_that_restarted_while_it_was_cut_off_is_reached_as_soon_as_it_returns() {
    for returns_after in (0..5).map(|hellos| hellos * SECOND / 2) {
        let mut world = warm(2);
        world.cut(0, 1);
        assert!(world.call(0, 1).is_err());
        world.run(3 * SECOND);
        world.restart(1);
        let pending = world.start(0, 1, Class::Request, request(1, 100, 100));
        world.run(returns_after);
        world.cuts.clear();
        let start = world.now;
        assert!(world.finish(pending).is_ok() && world.now - start < SECOND, "{returns_after:?}");
    }
}

#[test]
fn a_link_that_works_one_way_fails_calls_in_both() {
    let mut world = warm(2);
    world.cuts.insert((0, 1));
    assert!(world.call(1, 0).is_err() && world.call(0, 1).is_err());
    world.cuts.clear();
    assert!(world.call(1, 0).is_ok() && world.call(0, 1).is_ok());
}

#[test]
fn a_restarted_node_is_noticed_in_a_round_trip_and_never_gets_an_old_request() {
    let mut world = warm(2);
    let unanswered = world.start(0, 1, Class::Request, request(1, 100, 100));
    world.cuts.insert((1, 0));
    world.run(ROUND_TRIP);
    world.cuts.clear();
    world.restart(1);
    let start = world.now;
    assert!(world.finish(unanswered).is_err());
    assert!(world.now - start < 2 * ROUND_TRIP);
    world.call(0, 1).unwrap();
    assert_eq!(world.nodes[1].served.len(), 2);
}

#[test]
fn a_node_that_stalls_for_a_moment_costs_no_handshake_and_a_repeated_hello_costs_one() {
    let mut world = World::new(2, 0);
    let first = world.start(0, 1, Class::Request, request(1, 100, 100));
    let hello = world.sent[0].1.clone();
    (0..10).for_each(|_| world.deliver(0, 1, &hello));
    world.finish(first).unwrap();

    world.cut(0, 1);
    let held_up = world.start(0, 1, Class::Request, request(2, 100, 100));
    world.run(SECOND);
    world.cuts.clear();
    world.finish(held_up).unwrap();
    world.run(3 * SECOND);
    assert!(world.nodes.iter().all(|node| node.engine.sessions.len() == 1));
}

#[test]
fn idle_peers_stay_warm_for_days_at_under_a_byte_a_second() {
    let (mut world, days) = (warm(2), 2 * 86_400);
    world.sent.clear();
    world.run(days * SECOND);
    let bytes: usize = world.sent.iter().map(|(_, packet)| packet.len() + 28).sum();
    assert!(bytes < days as usize, "{bytes} bytes");
    assert_eq!(world.call(0, 1).unwrap(), ROUND_TRIP);
    assert_eq!(world.nodes[0].engine.sessions.len(), 1);
}

#[test]
fn a_peer_that_is_not_kept_warm_is_forgotten() {
    let mut world = World::new(2, 0);
    world.call(0, 1).unwrap();
    world.run(600 * SECOND);
    assert!(world.nodes.iter().all(|node| node.engine.sessions.is_empty() && node.engine.deadline().is_none()));
    assert_eq!(world.call(1, 0).unwrap(), 2 * ROUND_TRIP);
}

#[test]
fn a_stranger_may_only_ask_briefly_and_a_bad_request_is_refused() {
    let mut world = World::new(2, 0);
    let mut call = |member, request| {
        world.nodes[0].member = member;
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
    let numbers = [0, 1, 2, PIECE as u64, 5000, MAX_MESSAGE as u64, u32::MAX.into(), 1 << 32, u64::MAX];
    for _ in 0..20_000 {
        let [call, len, index, behind] = [(); 4].map(|()| *numbers.choose(&mut random).unwrap());
        let piece = Piece { call, len: len as u32, index: index as u32 };
        let bytes: [u8; 48] = std::array::from_fn(|at| random.random_range(0..if at == 0 { 15 } else { 255 }));
        let frame = match random.random_range(0..3) {
            0 => Frame::Request { piece, behind },
            1 => Frame::Reply(piece),
            _ => postcard::from_bytes(&bytes).unwrap_or(Frame::Ask(call)),
        };
        let payload = vec![0; *[0, 1, 2, PIECE].choose(&mut random).unwrap()];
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
fn two_nodes_that_cannot_reach_each_other_go_through_a_third_until_they_can() {
    let mut world = warm(3);
    world.cut(0, 1);
    assert!(world.call(0, 1).unwrap() < 4 * SECOND, "the call that met the cut goes on by the relay");
    assert_eq!(world.call(0, 1).unwrap(), 2 * ROUND_TRIP);
    assert_eq!(world.call(1, 0).unwrap(), 2 * ROUND_TRIP);
    let block = request(1, MIB, MIB);
    let pending = world.start(0, 1, Class::Bulk, block.clone());
    assert!(world.finish(pending).ok() == reply_to(&block));

    world.cuts.clear();
    for _ in 0..90 {
        world.call(0, 1).unwrap();
        world.run(SECOND);
    }
    assert_eq!(world.call(0, 1).unwrap(), ROUND_TRIP);
}

#[test]
fn a_pair_that_was_relayed_does_not_depend_on_its_relay_once_its_own_link_returns() {
    for (cut_for, in_use) in [(15, true), (200, true), (15, false)] {
        let mut world = warm(3);
        world.cut(0, 1);
        let healed = world.now + cut_for * SECOND;
        while world.now < healed {
            world.call(0, 1).unwrap();
        }
        world.run(if in_use { Duration::ZERO } else { 5 * SECOND });
        world.cuts.clear();
        let until = world.now + SECOND;
        while in_use && world.now < until {
            world.call(0, 1).unwrap();
        }
        world.cut(0, 2);
        let limit = if in_use { ROUND_TRIP } else { SECOND };
        assert!(world.call(0, 1).unwrap() <= limit && world.call(1, 0).unwrap() <= limit, "{cut_for} s, {in_use}");
    }
}

/// Keeps blocks going from each of `senders` to the last node for 20 s, over one line of 20 Mbit/s. Returns the share
/// of the line that each got, and how long node 0's small calls took.
fn share_a_line(world: &mut World, senders: &[Class]) -> (Vec<f64>, Vec<Duration>) {
    let (byte_time, block, far) = (Duration::from_nanos(400), request(1, MIB / 4, 0), world.nodes.len() - 1);
    world.line = Some((byte_time, far));
    let start = |world: &mut World, sender: usize| world.start(sender, far, senders[sender], block.clone());
    let mut blocks: Vec<Pending> = (0..senders.len() * 8).map(|slot| start(world, slot / 8)).collect();
    let (end, mut shares, mut waits) = (world.now + 20 * SECOND, vec![0.0; senders.len()], Vec::new());
    while world.now < end {
        waits.push(world.call(0, far).unwrap());
        for (slot, pending) in blocks.iter_mut().enumerate() {
            if pending.try_recv().is_ok_and(|outcome| outcome.is_ok()) {
                shares[slot / 8] += (byte_time * block.len() as u32).div_duration_f64(20 * SECOND);
                *pending = start(world, slot / 8);
            }
        }
    }
    waits.sort();
    (shares, waits)
}

#[test]
fn an_upload_fills_a_long_lossy_line() {
    let mut world = warm(2);
    world.loss = 0.01;
    let (shares, _) = share_a_line(&mut world, &[Class::Bulk]);
    assert!(shares[0] > 0.8, "{shares:?}");
}

#[test]
fn uploads_from_many_nodes_leave_small_calls_their_speed() {
    let (shares, waits) = share_a_line(&mut warm(9), &[Class::Bulk; 8]);
    assert!(shares.iter().sum::<f64>() > 0.8, "{shares:?}");
    assert!(waits[waits.len() * 9 / 10] < ROUND_TRIP * 3 / 2, "{waits:?}");
}

#[test]
fn repair_that_begins_behind_a_standing_queue_does_not_take_it_for_part_of_the_path() {
    [true, false].into_iter().for_each(repair_yields_to_a_standing_queue);
}

fn repair_yields_to_a_standing_queue(began_the_handshake: bool) {
    const UPLOADS: usize = 30;
    let (mut world, far) = (World::new(UPLOADS + 2, 0), UPLOADS + 1);
    let (dialler, other) = if began_the_handshake { (0, world.id(far)) } else { (far, world.id(0)) };
    world.act(dialler, |engine, now, out| engine.keep_warm(now, other, out));
    world.run(SECOND);
    world.warm_all();
    world.run(30 * SECOND);
    world.line = Some((Duration::from_nanos(400), far));
    let upload = |sender| world.start(sender, far, Class::Bulk, request(0, 3 * MIB, 0));
    let _uploads: Vec<_> = (1..=UPLOADS).map(upload).collect();
    world.run(5 * SECOND);

    let (before, _repair) = (world.sent.len(), world.start(0, far, Class::Repair, request(0, 3 * MIB, 0)));
    world.run(15 * SECOND);
    let packets = |node| world.sent[before..].iter().filter(|(from, _)| *from == node).count();
    assert!(packets(0) < packets(1) / 2, "repair sent {} packets, and an upload {}", packets(0), packets(1));
}

#[test]
fn fifty_uploads_do_not_drown_a_line_whose_queue_does_not_show() {
    let mut world = warm(51);
    world.longest_queue = Duration::from_millis(10);
    let (before, start) = (world.sent.len(), world.now);
    let (shares, _) = share_a_line(&mut world, &[Class::Bulk; 50]);
    let bytes: usize = world.sent[before..].iter().filter(|(from, _)| *from < 50).map(|(_, packet)| packet.len()).sum();
    let offered = (world.line.unwrap().0 * bytes as u32).div_duration_f64(world.now - start);
    assert!(offered < 1.3 && shares.iter().sum::<f64>() > 0.6, "{offered} of the line, {shares:?}");
}

#[test]
fn repair_takes_an_idle_line_and_yields_it_to_an_upload_from_another_node() {
    let (alone, _) = share_a_line(&mut warm(4), &[Class::Repair; 3]);
    assert!(alone.iter().sum::<f64>() > 0.75, "{alone:?}");
    let (shared, _) = share_a_line(&mut warm(5), &[Class::Bulk, Class::Repair, Class::Repair, Class::Repair]);
    assert!(shared[0] > 0.6, "{shared:?}");
}

#[test]
fn a_route_that_has_become_longer_is_not_taken_for_a_queue() {
    let mut world = warm(2);
    world.one_way *= 2;
    let (shares, _) = share_a_line(&mut world, &[Class::Bulk]);
    assert!(shares[0] > 0.5, "{shares:?}");
}

#[test]
fn the_nodes_of_a_site_share_its_cap_and_any_one_may_use_it_all() {
    // A quarter of the line.
    let rate = NonZeroU64::new(625_000);
    for (senders, one_way) in [(1, ONE_WAY), (4, ONE_WAY), (4, Duration::from_millis(2))] {
        for (site, cap) in [(0..4, Cap { send: rate, receive: None }), (4..5, Cap { send: None, receive: rate })] {
            let mut world = World::new(5, 0);
            world.one_way = one_way;
            world.warm_all();
            for node in site.clone() {
                let neighbours = site.clone().filter(|other| *other != node).map(|other| world.id(other)).collect();
                world.nodes[node].engine.set_cap(cap, neighbours);
            }
            let (shares, _) = share_a_line(&mut world, &vec![Class::Bulk; senders]);
            let total: f64 = shares.iter().sum();
            assert!((0.18..0.26).contains(&total), "{shares:?} with {cap:?} at {one_way:?}");
        }
    }
}
