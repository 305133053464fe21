//! Many transfers on one thin line.

use std::num::NonZeroU64;

use cobble_host::net::Congestion;

use super::*;
use crate::Cap;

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
fn jitter_is_not_taken_for_a_queue() {
    for (millis, keeps_order, class) in
        [(40, true, Class::Bulk), (150, true, Class::Bulk), (75, true, Class::Repair), (75, false, Class::Repair)]
    {
        let (mut world, jitter) = (warm(2), Duration::from_millis(millis));
        (world.jitter, world.in_order) = (jitter, keeps_order.then(Default::default));
        let (shares, waits) = share_a_line(&mut world, &[class]);
        // A transfer that takes it for one gets 0 to 14%.
        assert!(shares[0] > 0.33, "{shares:?} with {jitter:?}");
        assert!(waits[waits.len() * 9 / 10] < ROUND_TRIP + jitter * 3, "{waits:?} with {jitter:?}");
    }
}

#[test]
fn repair_does_not_rest_for_fragments_that_were_only_late() {
    let mut world = warm(2);
    world.stalled = Some((1, world.now + SECOND / 2));
    let (start, block) = (world.now, world.start(0, 1, Class::Repair, request(1, 30_000, 0)));
    world.finish(block).unwrap();
    assert!(world.now - start < 3 * SECOND, "{:?}", world.now - start);
}

/// How long one block takes to a node that announces this congestion level for its downlink.
fn time_of_block(len: usize, down: u8) -> Duration {
    let mut world = warm(2);
    world.nodes[1].engine.measure(Congestion { down, ..Congestion::default() });
    world.run(30 * SECOND);
    world.call(0, 1).unwrap();
    let (start, block) = (world.now, world.start(0, 1, Class::Bulk, request(1, len, 0)));
    world.finish(block).unwrap();
    world.now - start
}

#[test]
fn a_thumbnail_takes_one_round_trip_and_its_time_on_the_thinnest_line_unless_a_line_is_congested() {
    let ([free, congested], on_the_line) = ([0, 1].map(|down| time_of_block(125_000, down)), Duration::from_millis(50));
    assert!(free <= ROUND_TRIP + on_the_line && congested > ROUND_TRIP * 2, "{free:?}, {congested:?}");
}

#[test]
fn a_photo_starts_with_a_small_window_on_any_line() {
    for time in [0, 1].map(|down| time_of_block(250_000, down)) {
        assert!(time > ROUND_TRIP * 5 / 2 && time < ROUND_TRIP * 7 / 2, "{time:?}");
    }
}

#[test]
fn photos_that_leave_a_thin_line_at_once_do_not_hold_up_small_calls() {
    let mut world = warm(5);
    world.run(30 * SECOND);
    world.line = Some((Duration::from_nanos(400), 4));
    (0..4).for_each(|sender| _ = world.call(sender, 4).unwrap());
    let _photos: Vec<_> = (0..4).map(|sender| world.start(sender, 4, Class::Bulk, request(1, 450_000, 0))).collect();
    let longest = (0..8).map(|_| world.call(0, 4).unwrap()).max().unwrap();
    // Most routers drop what would wait for longer.
    assert!(longest < ROUND_TRIP + Duration::from_millis(100), "{longest:?}");
}

#[test]
fn calls_that_were_under_way_when_a_line_became_saturated_fail_and_later_ones_get_through() {
    let mut world = warm(2);
    world.nodes[1].held = Some(Vec::new());
    let before = world.start(0, 1, Class::Request, request(1, 5000, 0));
    world.run(SECOND);
    world.nodes[1].engine.measure(Congestion { is_saturated: true, ..Congestion::default() });
    assert!(matches!(world.finish(before), Err(NetError::Unreachable(_))));
    (world.nodes[1].held, world.loss) = (None, 0.2);
    (0..20).for_each(|_| _ = world.call(0, 1).unwrap());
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
fn nor_is_it_on_a_line_that_loses_packets() {
    let mut world = warm(2);
    world.loss = 0.01;
    share_a_line(&mut world, &[Class::Bulk]);
    world.run(10 * SECOND);
    world.one_way *= 2;
    let (shares, _) = share_a_line(&mut world, &[Class::Bulk]);
    assert!(shares[0] > 0.3, "{shares:?}");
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
