//! Links and peers that go away and return.

use super::*;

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

#[test]
fn a_peer_that_reads_its_packets_in_fits_is_not_sent_them_twice() {
    let (mut world, mut random) = (warm(2), StdRng::seed_from_u64(0));
    world.sent.clear();
    let (mut uploads, photo) = (Vec::new(), request(1, 50 * FRAGMENT, 0));
    for _ in 0..100 {
        uploads.push(world.start(0, 1, Class::Bulk, photo.clone()));
        world.stalled = Some((1, world.now + Duration::from_millis(random.random_range(0..400))));
        world.run(SECOND);
        (0..10).for_each(|_| assert!(world.call(0, 1).is_ok()));
    }
    uploads.into_iter().for_each(|upload| assert!(world.finish(upload).is_ok()));
    let fragments = world.sent.iter().filter(|(_, packet)| packet.len() > FRAGMENT).count();
    assert!(fragments < 100 * 50 * 11 / 10, "{fragments} fragments");
}

/// How long a small upload takes if the link is cut one way, for a moment, as it leaves.
fn upload_despite(world: &mut World, cut: (usize, usize)) -> Duration {
    let (start, upload) = (world.now, world.start(0, 1, Class::Bulk, request(1, 20 * FRAGMENT, 0)));
    world.cuts.insert(cut);
    world.run(ROUND_TRIP * 3 / 2);
    world.cuts.clear();
    world.finish(upload).unwrap();
    world.now - start
}

#[test]
fn a_lost_ack_does_not_make_the_next_loss_take_longer_to_notice() {
    let mut world = warm(2);
    upload_despite(&mut world, (1, 0));
    world.run(SECOND);
    let took = upload_despite(&mut world, (0, 1));
    assert!(took < 4 * ROUND_TRIP, "{took:?}");
}

#[test]
fn nor_do_late_receipts_on_a_line_that_drops_packets() {
    let mut world = warm(2);
    for stall in [140, 165, 230, 400] {
        let upload = world.start(0, 1, Class::Bulk, request(1, 20 * FRAGMENT, 0));
        world.stalled = Some((1, world.now + Duration::from_millis(stall)));
        world.finish(upload).unwrap();
        (0..30).for_each(|_| assert!(world.call(0, 1).is_ok()));
    }
    let (first, second) = (upload_despite(&mut world, (0, 1)), upload_despite(&mut world, (0, 1)));
    assert!(first > SECOND && second < SECOND, "{first:?}, then {second:?}");
}
