//! Reads from disks that seek. Each key is read once through each gateway, so that no cache helps.

use std::time::Duration;

use cobble_cluster::Error;
use cobble_sim::{Calls, Failure, Setup, Shows, World, known_issue, needs_rule};
use futures::{
    FutureExt,
    future::{join, join_all},
};
use tokio::time::sleep;

use crate::staging::{place, set_round_trip};

const SEEK: Duration = Duration::from_millis(20);
/// What three disks can do in a second.
const CAPACITY: u32 = 150;
const FOUR_SLOW_TRIPS: Duration = Duration::from_millis(1400);

/// Writes that many keys, and waits until the gateways have forgotten them.
async fn fill(w: &World, keys: u32) {
    for some in (0..keys).collect::<Vec<_>>().chunks(100) {
        let puts = some.iter().map(|key| w.put(w.nodes()[0], &key.to_string()));
        assert!(join_all(puts).await.iter().all(Result::is_ok));
    }
    for node in w.nodes() {
        w.crash(node);
        w.restart(node).await;
    }
    w.wait(30).await;
}

/// Reads the keys at this rate, through each node in turn. Returns the waits of the reads that were refused.
async fn read(w: &World, keys: std::ops::Range<u32>, per_s: u32) -> Vec<Duration> {
    let read = async |(turn, key): (u32, u32)| {
        sleep(Duration::from_secs(1) * turn / per_s).await;
        let start = w.elapsed();
        match w.get(w.nodes()[key as usize % 3], &key.to_string()).await {
            Ok(Some(_)) => None,
            Err(Failure::Cluster(Error::Overloaded)) => Some(w.elapsed() - start),
            other => panic!("{other:?}"),
        }
    };
    join_all((0..).zip(keys).map(read)).await.into_iter().flatten().collect()
}

fn seeks(w: &World) -> u64 {
    w.nodes().into_iter().map(|node| w.disk(node).seeks()).sum()
}

#[test]
fn one_slow_disk_of_three_is_not_asked_for_bodies() {
    for slow in 0..3 {
        Setup::default().run(async |w| {
            fill(w, 600).await;
            w.disk(w.nodes()[slow]).spin(SEEK);
            assert_eq!(read(w, 0..600, CAPACITY).await, []);
            assert!(seeks(w) < 30, "{}", seeks(w));
        });
    }
}

#[test]
fn a_read_succeeds_while_any_one_disk_has_time() {
    needs_rule("third_disk_is_tried", read_with_one_free_disk);
}

fn read_with_one_free_disk() {
    for free in 0..3 {
        Setup::default().run(async |w| {
            fill(w, 60).await;
            w.nodes_except(&[w.nodes()[free]]).into_iter().for_each(|node| w.disk(node).refuse_seeks());
            assert_eq!(read(w, 0..60, 20).await, [], "refused beside a free disk");
        });
    }
}

#[test]
fn a_read_succeeds_although_two_disks_refuse_it_before_the_third_replica_has_answered() {
    needs_rule("third_disk_is_tried_unheard", || {
        Setup::default().run(async |w| {
            let [gateway, free, far] = [0, 1, 2].map(|site| w.site(site)[0]);
            place(w, gateway, free, far);
            fill(w, 1).await;
            [gateway, far].into_iter().for_each(|node| w.disk(node).refuse_seeks());
            let _late = w.net().hold(Calls::named("Read").to(free).replies().first(1));
            assert_eq!(read(w, 0..1, 1).await, []);
        })
    });
}

#[test]
fn so_does_one_through_a_gateway_that_remembers_an_older_version() {
    needs_rule("any_attempt_turns_to_a_free_disk", || {
        for free in 0..3 {
            Setup::default().run(async |w| {
                fill(w, 1).await;
                assert_eq!(read(w, 0..1, 1).await, []);
                w.put(w.nodes()[1], "0").await.unwrap();
                w.wait(1).await;
                w.nodes_except(&[w.nodes()[free]]).into_iter().for_each(|node| w.disk(node).refuse_seeks());
                assert_eq!(read(w, 0..1, 1).await, []);
            });
        }
    });
}

async fn overload_the_disks(w: &World) {
    fill(w, 4000).await;
    w.nodes().into_iter().for_each(|node| w.disk(node).spin(SEEK));
    assert_eq!(read(w, 0..500, CAPACITY / 2).await, []);
    let before = seeks(w);
    assert!(before < 525, "{before}");

    let refused = read(w, 500..3500, CAPACITY * 2).await;
    let answered = 3000 - refused.len() as u64;
    assert!(answered > u64::from(CAPACITY) * 10 * 95 / 100, "{answered}");
    assert!(seeks(w) - before < answered * 105 / 100, "{} for {answered}", seeks(w) - before);

    assert_eq!(read(w, 3500..4000, CAPACITY / 2).await, []);
    let slowest = refused.into_iter().max().unwrap_or_default();
    assert!(slowest < FOUR_SLOW_TRIPS, "{slowest:?}");
    assert!(slowest < Duration::from_secs(1), "a refusal took over a second: {slowest:?}");
}

#[test]
fn a_read_is_one_seek_and_overloaded_disks_keep_working_and_refuse_the_rest_at_once() {
    Setup::default().run(async |w| {
        for (one, other, millis) in [(0, 1, 60), (0, 2, 140), (1, 2, 200)] {
            set_round_trip(w, w.nodes()[one], w.nodes()[other], millis);
        }
        overload_the_disks(w).await;
    });
}

/// A read must not ask the busy disks one after another.
#[test]
fn overloaded_disks_refuse_a_read_within_a_second_over_any_links() {
    needs_rule("extra_calls_have_a_budget", || Setup::default().run(overload_the_disks));
}

/// Known issue 1521.
#[test]
fn a_read_that_waits_for_a_late_replica_turns_to_a_disk_that_has_time_again() {
    known_issue(Shows::Always, "the read ended after", || {
        Setup::default().run(async |w| {
            let [gateway, near, far] = [0, 1, 2].map(|site| w.site(site)[0]);
            place(w, gateway, near, far);
            fill(w, 1).await;
            w.disk(gateway).refuse_seeks();
            let (_late, began) = (w.net().hold(Calls::named("Read").to(far).replies()), w.elapsed());
            let (refused, ()) = join(read(w, 0..1, 1), w.wait(1).map(|()| w.disk(gateway).spin(SEEK))).await;
            let took = w.elapsed() - began;
            assert!(refused.is_empty() && took < Duration::from_secs(3), "the read ended after {took:?}");
        })
    });
}
