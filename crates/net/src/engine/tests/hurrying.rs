//! Transfers that start at the rate which their lines have shown before.

use cobble_host::net::{Congestion, Inflow, Pacing};
use cobble_model::Site;

use super::*;

const PHOTO: usize = 450_000;
const TICK: Duration = Duration::from_millis(100);

fn byte_time(mbit: u32) -> Duration {
    Duration::from_nanos(8_000) / mbit
}

/// Nodes in these sites. What all but the last `beyond` send passes one line, which a long transfer has filled before.
fn with_known_line(sites: &[usize], beyond: usize, mbit: u32) -> World {
    let mut world = World::new(sites.len(), 0);
    world.sites = sites.to_vec();
    world.warm_all();
    let nodes: Vec<_> = (0..sites.len()).map(|node| (world.id(node), Site(sites[node].to_string().into()))).collect();
    world.nodes.iter_mut().zip(&nodes).for_each(|(node, (_, site))| node.engine.set_sites(site, nodes.clone()));
    (world.line, world.longest_queue) = (Some((byte_time(mbit), sites.len() - beyond)), TICK);
    for _ in 0..2 {
        transfer(&mut world, &vec![(0, sites.len() - 1, MIB, 0); 3 + mbit as usize / 8]);
        pass(&mut world, 30 * SECOND);
    }
    for (from, to) in (0..sites.len()).flat_map(|from| (0..from).map(move |to| (from, to))) {
        world.call(from, to).unwrap();
    }
    pass(&mut world, SECOND);
    world
}

fn pass(world: &mut World, time: Duration) {
    for _ in 0..time.as_millis() / TICK.as_millis() {
        world.run(TICK);
        for node in 0..world.nodes.len() {
            world.act(node, |engine, now, out| engine.follow_rates(now, out));
            let engine = &mut world.nodes[node].engine;
            engine.measure(engine.line.congestion);
        }
    }
}

/// Makes calls at once, each from and to a node, with its request's and its reply's length. Returns how long they took
/// beyond a round trip, over their bytes' time on the line, and the longest queue there.
fn transfer(world: &mut World, calls: &[(usize, usize, usize, usize)]) -> (f64, Duration) {
    let (start, mut queue) = (world.now, Duration::ZERO);
    let mut pending: Vec<_> = calls
        .iter()
        .map(|&(from, to, len, reply)| world.start(from, to, Class::Bulk, request(1, len, reply)))
        .collect();
    while !pending.is_empty() {
        world.run(Duration::from_millis(1));
        queue = queue.max(world.queue());
        pending.retain_mut(|call| call.try_recv().map(Result::unwrap).is_err());
    }
    let bytes: usize = calls.iter().map(|(.., len, reply)| len + reply).sum();
    let figures = ((world.now - start - ROUND_TRIP).div_duration_f64(world.line.unwrap().0 * bytes as u32), queue);
    println!("{} x {} bytes: {figures:.2?}", calls.len(), bytes / calls.len());
    figures
}

#[track_caller]
fn assert_prompt_and_calm((slowness, queue): (f64, Duration), at_most: f64) {
    assert!(slowness < at_most && queue < ROUND_TRIP / 4, "{slowness} times the bytes' time, a queue of {queue:?}");
}

#[test]
fn a_photo_starts_at_half_the_rate_that_a_neighbour_has_seen() {
    for mbit in [20, 200] {
        let mut world = with_known_line(&[0, 0, 1], 1, mbit);
        assert_prompt_and_calm(transfer(&mut world, &[(1, 2, PHOTO, 0)]), 2.4);
    }
}

#[test]
fn photos_that_leave_several_nodes_at_once_share_the_uplink() {
    let mut world = with_known_line(&[0, 0, 0, 0, 1, 1], 2, 50);
    let photos = [0, 1, 2, 3].map(|from| (from, 4 + from % 2, PHOTO, 0));
    assert_prompt_and_calm(transfer(&mut world, &photos), 1.5);
}

#[test]
fn blocks_that_several_nodes_fetch_from_several_sites_share_the_downlink() {
    let mut world = with_known_line(&[0, 1, 2, 3, 3], 2, 100);
    for holder in [1, 2] {
        transfer(&mut world, &[(holder, 3, MIB, 0); 12]);
        pass(&mut world, 30 * SECOND);
    }
    let blocks = [(3, 0, 0, MIB), (3, 1, 0, MIB), (4, 2, 0, MIB), (4, 0, 0, MIB)];
    for (from, to, _, len) in blocks {
        let to = world.id(to);
        world.act(from, |engine, now, out| engine.expect(now, to, len as u32, out));
    }
    assert_prompt_and_calm(transfer(&mut world, &blocks), 1.2);
}

#[test]
fn a_line_that_has_been_choked_overflows_once() {
    let mut world = with_known_line(&[0, 1], 1, 200);
    world.line = Some((byte_time(20), 1));
    assert!(transfer(&mut world, &[(0, 1, PHOTO, 0)]).1 >= TICK);
    pass(&mut world, 5 * SECOND);
    assert_prompt_and_calm(transfer(&mut world, &[(0, 1, PHOTO, 0)]), 2.4);
}

#[test]
fn photos_alone_find_a_line_that_has_become_faster() {
    let mut world = with_known_line(&[0, 1], 1, 20);
    world.line = Some((byte_time(100), 1));
    pass(&mut world, 600 * SECOND);
    for _ in 0..12 {
        transfer(&mut world, &[(0, 1, PHOTO, 0)]);
        pass(&mut world, 3 * SECOND);
    }
    assert_prompt_and_calm(transfer(&mut world, &[(0, 1, PHOTO, 0)]), 2.4);
}

#[test]
fn nothing_is_hurried_into_a_line_that_has_a_queue() {
    for (node, up, down) in [(0, 1, 0), (2, 0, 1)] {
        let mut world = with_known_line(&[0, 1, 1], 2, 200);
        world.nodes[node].engine.measure(Congestion { up, down, is_saturated: false });
        world.call(0, 2).unwrap();
        pass(&mut world, SECOND);
        assert!(transfer(&mut world, &[(0, 1, PHOTO, 0)]).0 > 10.0);
    }
}

#[test]
fn nothing_is_hurried_beyond_a_cap() {
    // A tenth of the line.
    let rate = std::num::NonZeroU64::new(2_500_000);
    for (node, send, receive) in [(0, rate, None), (1, None, rate)] {
        let mut world = with_known_line(&[0, 1], 1, 200);
        world.nodes[node].engine.set_cap(crate::Cap { send, receive }, Vec::new());
        pass(&mut world, 3 * SECOND);
        world.call(0, 1).unwrap();
        pass(&mut world, SECOND);
        assert!(transfer(&mut world, &[(0, 1, PHOTO, 0)]).0 > 9.0);
    }
}

#[test]
fn all_of_a_nodes_transfers_together_keep_to_its_pacing_and_blocks_do_not_wait_behind_repair() {
    let mut world = with_known_line(&[0, 1, 2, 3], 3, 20);
    world.nodes[0].engine.pace(Some(Pacing { long: 1e6, repair: 0.2e6 }));
    let (start, before) = (world.now, world.nodes[0].engine.carried().sent);
    let _repair = [1, 2, 3].map(|to| world.start(0, to, Class::Repair, request(1, MIB, 0)));
    let (_, queue) = transfer(&mut world, &[1, 2, 3].map(|to| (0, to, MIB, 0)));
    let (seconds, after) = ((world.now - start).as_secs_f64(), world.nodes[0].engine.carried().sent);
    let [blocks, repair] = [1, 2].map(|class| (after[class] - before[class]) as f64 / seconds);
    assert!((0.7e6..0.82e6).contains(&blocks) && (0.18e6..0.21e6).contains(&repair), "{blocks} and {repair}");
    assert!(queue < Duration::from_millis(5), "{queue:?}");
}

#[test]
fn flows_to_a_thin_downlink_keep_to_its_limits_from_their_first_fragment_until_it_lifts_them() {
    let mut world = with_known_line(&[0, 1, 2, 3], 1, 20);
    let photos = [0, 1, 2].map(|from| (from, 3, PHOTO, 0));
    let after_acks = |world: &mut World, inflow| {
        world.nodes[3].engine.limit_inflow(inflow);
        (0..3).for_each(|from| _ = transfer(world, &[(from, 3, 5000, 0)]));
        pass(world, 5 * SECOND);
        transfer(world, &photos)
    };
    let (slowness, queue) = after_acks(&mut world, Some(Inflow { block: 0.25e6, repair: 0.3e6 }));
    assert!((2.0..2.4).contains(&slowness) && queue < Duration::from_millis(5), "{slowness}, {queue:?}");

    let _repair = [0, 1, 2].map(|from| world.start(from, 3, Class::Repair, request(1, 2 * MIB, 0)));
    let [before, after] = [1, 5].map(|seconds| {
        pass(&mut world, seconds * SECOND);
        world.nodes[3].engine.carried().received[Class::Repair as usize]
    });
    assert!((300_000..400_000).contains(&((after - before) / 5)), "{} bytes in 5 s", after - before);

    pass(&mut world, 30 * SECOND);
    assert!(after_acks(&mut world, None).0 < 1.8);
}
