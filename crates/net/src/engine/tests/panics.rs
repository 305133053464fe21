//! The panics here are real ones: a session's count of bytes is set so high that its next packet overflows it.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use cobble_host::{Class, runtime::is_expendable};

use super::{
    ROUND_TRIP, warm,
    world::{SECOND, World, request},
};
use crate::Traffic;

const STRANGER: usize = 0;
const NODE: usize = 1;
const MEMBER: usize = 2;

/// Those on which a real node would abort.
static FATAL_PANICS: AtomicUsize = AtomicUsize::new(0);

fn survives(before: fn(&mut World), count: Traffic, after: fn(&mut World)) {
    let (report, thread) = (std::panic::take_hook(), std::thread::current().id());
    std::panic::set_hook(Box::new(move |panic| {
        FATAL_PANICS.fetch_add((std::thread::current().id() == thread && !is_expendable()).into(), SeqCst);
        report(panic);
    }));
    let mut world = warm(3);
    world.estrange(STRANGER);
    world.panics = Some(0);
    before(&mut world);
    let stranger = world.id(STRANGER);
    let slots = world.nodes[NODE].engine.sessions.values_mut();
    slots.filter(|slot| slot.session.peer == stranger).for_each(|slot| slot.session.link.traffic = count);
    let members_call = world.start(MEMBER, NODE, Class::Bulk, request(9, 200_000, 200_000));
    after(&mut world);
    world.run(SECOND);

    assert!(world.panics > Some(0) && FATAL_PANICS.load(SeqCst) == 0);
    world.finish(members_call).unwrap();
    assert_eq!(world.call(MEMBER, NODE).unwrap(), ROUND_TRIP);
    // Even the stranger is served again.
    world.call(STRANGER, NODE).or_else(|_| world.call(STRANGER, NODE)).unwrap();
}

#[test]
fn a_panic_on_a_strangers_packet_ends_only_its_session() {
    let send = |world: &mut World| drop(world.start(STRANGER, NODE, Class::Request, request(1, 8, 8)));
    survives(|_| {}, Traffic { sent: 0, received: u64::MAX }, send);
}

#[test]
fn a_panic_on_the_reply_to_a_stranger_ends_only_its_session() {
    let ask = |world: &mut World| {
        world.nodes[NODE].held = Some(Vec::new());
        drop(world.start(STRANGER, NODE, Class::Request, request(1, 8, 8)));
        world.run(SECOND);
    };
    let reply = |world: &mut World| {
        let ticket = world.nodes[NODE].held.take().unwrap()[0];
        world.act(NODE, |engine, now, out| engine.reply(now, ticket, Some("reply".into()), out));
    };
    survives(ask, Traffic { sent: u64::MAX, received: 0 }, reply);
}

#[test]
fn a_panic_on_an_alarm_that_a_stranger_has_set_ends_only_its_session() {
    // The node will ask for the other fragment.
    let send_one_fragment_of_two = |world: &mut World| {
        world.loss = 1.0;
        drop(world.start(STRANGER, NODE, Class::Request, request(1, 2000, 8)));
        world.loss = 0.0;
        let (_, fragment) = world.sent.last().unwrap().clone();
        world.deliver(STRANGER, NODE, &fragment);
    };
    survives(send_one_fragment_of_two, Traffic { sent: u64::MAX, received: 0 }, |_| {});
}
