//! A site whose line is thin, or is offered more than it carries.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::Error;
use cobble_model::{Content, NodeId, mutation};
use cobble_objects::Bucket;
use cobble_sim::{Calls, Failure, Setup, World, needs_rule};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use crate::staging::set_round_trip;

const BODY: usize = 8000;
/// Times the usual. A sync then takes about as long as on a strained disk.
const SLOW_SYNCS: u32 = 20;
/// Between the first site and any other, besides the queue.
const ROUND_TRIP: Duration = Duration::from_millis(10);
/// In a round trip. The short one only sends bodies other ways, and the long one turns third copies away too.
const SHORT_QUEUE: Duration = Duration::from_millis(20);
pub(crate) const LONG_QUEUE: Duration = Duration::from_millis(100);

pub(crate) fn sites(sites: usize) -> Setup {
    Setup { sites, partitions: 64, fast_writes: true, ..Setup::default() }
}

pub(crate) fn noise(w: &World, size: usize) -> Bytes {
    (0..size / 8).flat_map(|_| w.dice().within(0..=u64::MAX).to_le_bytes()).collect()
}

/// Uploads through the first site at a steady rate. Returns, for each, its wait and whether it was refused.
async fn upload_steadily(
    w: &World,
    bucket: &Arc<Bucket>,
    size: usize,
    per_second: u32,
    seconds: u32,
) -> Vec<(Duration, bool)> {
    let mut uploads = Vec::new();
    for _ in 0..per_second * seconds {
        let (bucket, key, body) = (bucket.clone(), w.dice().within(0..=u64::MAX).to_string(), noise(w, size));
        uploads.push(w.as_member(w.site(0)[0], |objects| async move {
            let began = Instant::now();
            match objects.put(&bucket, &key, body).await {
                Ok(_) => Ok((began.elapsed(), false)),
                Err(cobble_objects::Error::Cluster(Error::Overloaded)) => Ok((began.elapsed(), true)),
                Err(other) => Err(other),
            }
        }));
        sleep(Duration::from_secs(1) / per_second).await;
    }
    join_all(uploads).await.into_iter().collect::<Result<_, Failure>>().unwrap()
}

/// Until a node has heard the others' stamp clocks for a term, it must hold the error of any write that has left.
async fn await_the_first_term(w: &World) {
    w.wait(10).await;
}

fn refusals(outcomes: &[(Duration, bool)]) -> impl Iterator<Item = Duration> {
    outcomes.iter().filter(|(_, was_refused)| *was_refused).map(|(wait, _)| *wait)
}

/// Puts `queue` on the first site's line, for long enough that everybody knows. Up to a long one, that site stays the
/// nearest to every other.
pub(crate) async fn press_first_site(w: &World, queue: Duration) {
    let (sites, far) = (w.setup().sites, queue.clamp(SHORT_QUEUE, LONG_QUEUE) * 2);
    for (a, b) in (0..sites).flat_map(|a| (0..a).map(move |b| (a, b))) {
        w.net().set_round_trip(&w.site_name(a), &w.site_name(b), if b == 0 { ROUND_TRIP } else { far });
    }
    w.wait(30).await;
    for other in 1..sites {
        w.net().set_round_trip(&w.site_name(0), &w.site_name(other), ROUND_TRIP + queue);
    }
    for number in 0..60 {
        let reads = try_join_all(w.nodes().into_iter().map(|node| w.get(node, &format!("absent{number}"))));
        tokio::join!(reads, sleep(Duration::from_millis(120))).0.unwrap();
    }
}

/// Names of keys that have a replica in the first site, or that have none.
pub(crate) fn keys(w: &World, in_first_site: bool) -> impl Iterator<Item = String> {
    all_keys(w, in_first_site).take(10)
}

fn all_keys(w: &World, in_first_site: bool) -> impl Iterator<Item = String> {
    let is_there = |key: &String| w.replicas(key).iter().any(|node| w.site(0).contains(node));
    (0..).map(|number| format!("k{number}")).filter(move |key| is_there(key) == in_first_site)
}

pub(crate) async fn write(w: &World, node: NodeId, key: &str) -> Bytes {
    let (key, body) = (w.key(key), noise(w, BODY));
    let content = Content { head: Bytes::new(), body: body.clone() };
    w.on(node, |cluster| async move { cluster.write(&key, Some(content)).await }).await.unwrap();
    body
}

pub(crate) async fn read(w: &World, node: NodeId, key: &str) -> Bytes {
    let key = w.key(key);
    let found = w.on(node, |cluster| async move { cluster.read(&key).await }).await.unwrap();
    found.entry.unwrap().content.unwrap().body
}

/// Counts the bodies that cross the first site's line in calls of these names from now on, outward or inward.
pub(crate) fn count_bodies(w: &World, outward: bool, names: &[&str]) -> impl Fn() -> u64 {
    let bytes = move || {
        let on_line = |from: &_, to: &_| from != to && *(if outward { from } else { to }) == w.site_name(0);
        w.net().traffic(|from, to, name| on_line(from, to) && names.contains(&name)).bytes
    };
    let before = bytes();
    move || (bytes() - before) / BODY as u64
}

#[test]
fn a_line_that_is_offered_twice_too_much_stays_at_work_refuses_the_rest_soon_and_recovers() {
    needs_rule("full_line_refuses", || {
        sites(4).run(async |w| {
            let bucket = w.create_bucket(w.site(0)[0], "photos").await.unwrap();
            await_the_first_term(w).await;
            // An upload leaves once if its key has a replica here, and otherwise twice.
            w.net().choke(&w.site_name(0), Some(100 * BODY as u64 * 5 / 4));
            let outcomes = upload_steadily(w, &bucket, BODY, 200, 20).await;
            let done = outcomes.len() - refusals(&outcomes).count();
            assert!(done >= 80 * 20, "only {done} were done");
            let longest = outcomes.iter().map(|(wait, _)| *wait).max().unwrap();
            assert!(longest < Duration::from_secs(4) && refusals(&outcomes).max() < Some(Duration::from_secs(2)));

            assert_eq!(refusals(&upload_steadily(w, &bucket, BODY, 30, 10).await[30..]).count(), 0);
        })
    });
}

#[test]
fn requests_that_were_let_in_just_before_a_line_was_choked_do_not_hold_their_clients() {
    needs_rule("excess_requests_are_given_up", || {
        sites(4).run(async |w| {
            let bucket = w.create_bucket(w.site(0)[0], "photos").await.unwrap();
            await_the_first_term(w).await;
            upload_steadily(w, &bucket, BODY, 200, 2).await;
            w.net().choke(&w.site_name(0), Some(50 * BODY as u64));
            let outcomes = upload_steadily(w, &bucket, BODY, 200, 4).await;
            let held = outcomes.iter().filter(|(wait, _)| *wait > Duration::from_secs(3)).count();
            assert!(held < outcomes.len() / 8, "{held} clients were held");
        })
    });
}

#[test]
fn requests_do_not_pile_up_for_their_rights_in_a_choke_and_none_fails_soon_after_it() {
    const PER_SECOND: usize = 200;
    needs_rule("lookups_of_rights_are_admitted", || {
        sites(4).run(async |w| {
            let node = w.site(0)[0];
            let names = (0..40).map(|number| w.create_bucket(node, &format!("photos{number}")));
            let buckets = try_join_all(names).await.unwrap();
            let _no_leases = w.net().lose(Calls::named("AskLease"));
            w.wait(10).await;
            let choke = async {
                w.net().choke(&w.site_name(0), Some(BODY as u64));
                w.wait(20).await;
                w.net().choke(&w.site_name(0), None);
            };
            let request = async |number: usize| {
                sleep(Duration::from_secs(1) * number as u32 / PER_SECOND as u32).await;
                let (bucket, began) = (buckets[number % buckets.len()].clone(), Instant::now());
                let read = w.as_member(node, move |objects| async move {
                    objects.refresh_bucket(&bucket.name).await?;
                    objects.get(&bucket, "absent").await.map(drop)
                });
                let has_failed = matches!(read.await, Err(Failure::Objects(cobble_objects::Error::Cluster(_))));
                (began.elapsed(), has_failed)
            };
            let ((), outcomes) = tokio::join!(choke, join_all((0..30 * PER_SECOND).map(request)));
            let held = outcomes.iter().filter(|(wait, _)| *wait > Duration::from_secs(3)).count();
            assert!(held < 2 * PER_SECOND, "{held} clients were held");
            assert_eq!(refusals(&outcomes[22 * PER_SECOND..]).count(), 0);
        })
    });
}

#[test]
fn a_line_that_is_far_behind_with_its_blocks_refuses_new_transfers_at_once() {
    needs_rule("backlog_refuses_transfers", || {
        sites(4).run(async |w| {
            let (node, bucket) = (w.site(0)[0], w.create_bucket(w.site(0)[0], "photos").await.unwrap());
            let door = w.net().hold(Calls::named("HoldBlock"));
            let upload = |key: &'static str| {
                let (bucket, body) = (bucket.clone(), noise(w, BODY * 4));
                w.as_member(node, move |objects| async move { objects.put(&bucket, key, body).await })
            };
            let waiting = ["a", "b", "c"].map(upload);
            press_first_site(w, LONG_QUEUE).await;
            let last = upload("d");
            w.wait(1).await;
            door.release();
            assert!(matches!(last.await, Err(Failure::Objects(cobble_objects::Error::Cluster(Error::Overloaded)))));
            try_join_all(waiting).await.unwrap();
            upload("d").await.unwrap();
        })
    });
}

#[test]
fn a_thin_site_is_not_asked_for_a_body_that_another_has() {
    needs_rule("body_comes_from_the_freer_line", || {
        sites(5).run(async |w| {
            let mut stored = Vec::new();
            for key in keys(w, true) {
                stored.push((write(w, w.replicas(&key)[0], &key).await, key));
            }
            press_first_site(w, SHORT_QUEUE / 2).await;
            let sent = count_bodies(w, true, &["Read"]);
            for (body, key) in stored {
                assert_eq!(read(w, w.nodes_except(&w.replicas(&key))[0], &key).await, body);
            }
            assert_eq!(sent(), 0);
        })
    });
}

#[test]
fn a_body_leaves_a_thin_site_once_and_a_holder_passes_it_on() {
    needs_rule("freer_line_passes_on", || {
        sites(4).run(async |w| {
            press_first_site(w, SHORT_QUEUE).await;
            let (sent, all) =
                (count_bodies(w, true, &["FastWrite", "Store"]), || w.net().traffic(|_, _, it| it == "Store"));
            let before = all().bytes;
            for key in keys(w, true) {
                write(w, w.site(0)[0], &key).await;
            }
            w.wait(1).await;
            // A write may be hedged now and then.
            let passed_on = (all().bytes - before) / BODY as u64;
            assert!(sent() <= 12 && sent() + passed_on == 20, "{} sent, {passed_on} passed on", sent());
        })
    });
}

/// Writes keys whose third replica is in the first site, while that site's line has a long queue.
async fn write_past_first_site(w: &World) -> Vec<(String, Bytes)> {
    press_first_site(w, LONG_QUEUE * 2).await;
    let mut stored = Vec::new();
    // About one write in a thousand is hedged, and so does not leave that site out. Another key takes its place.
    let asked = || w.net().traffic(|_, to, name| *to == w.site_name(0) && name == "FastWrite").messages;
    for key in all_keys(w, true).take(11) {
        let gateway = *w.replicas(&key).iter().find(|node| !w.site(0).contains(node)).unwrap();
        let (asked_before, body) = (asked(), write(w, gateway, &key).await);
        // A hedged request may leave in the instant of the answer.
        sleep(Duration::from_millis(1)).await;
        if asked() == asked_before {
            stored.push((key, body));
        } else {
            assert_eq!(read(w, gateway, &key).await, body);
        }
        if stored.len() == 10 {
            return stored;
        }
    }
    panic!("only {} writes have left the first site out", stored.len())
}

#[test]
fn a_full_line_is_sent_no_third_copies_and_repair_brings_them() {
    needs_rule("third_copy_yields", || {
        sites(4).run(async |w| {
            let received = count_bodies(w, false, &["Store"]);
            let stored = write_past_first_site(w).await;
            assert!(received() == 0 && mutation::times("third_copy_left_to_repair") > 0);
            w.converge().await;
            for (key, body) in stored {
                assert_eq!(read(w, w.site(0)[0], &key).await, body);
            }
        })
    });
}

#[test]
fn a_write_takes_a_slightly_longer_trip_to_spare_a_full_line() {
    needs_rule("write_goes_around_a_full_line", || {
        sites(4).run(async |w| {
            press_first_site(w, LONG_QUEUE).await;
            let received = count_bodies(w, false, &["FastWrite"]);
            for key in keys(w, true) {
                write(w, *w.replicas(&key).iter().find(|node| !w.site(0).contains(node)).unwrap(), &key).await;
            }
            assert_eq!(received(), 0);
        })
    });
}

#[test]
fn new_blocks_go_where_downlinks_have_room() {
    needs_rule("blocks_spare_a_thin_line", || {
        sites(5).run(async |w| {
            let bucket = w.create_bucket(w.site(1)[0], "photos").await.unwrap();
            press_first_site(w, SHORT_QUEUE).await;
            let uploads = (0..20).map(|number| {
                let (bucket, body) = (bucket.clone(), noise(w, BODY * 4));
                w.as_member(w.site(1)[0], move |it| async move { it.put(&bucket, &format!("k{number}"), body).await })
            });
            try_join_all(uploads).await.unwrap();
            w.converge().await;
            assert!(w.disk(w.site(0)[0]).image().blocks.len() <= 2);
        })
    });
}

/// Reads through a replica that was left out, after so many writes of other keys.
async fn read_where_copies_are_late(w: &World, later_writes: usize) {
    let _no_repair = w.net().lose(Calls::named("Compare"));
    let stored = write_past_first_site(w).await;
    let elsewhere = |key: &String| !w.replicas(key).contains(&w.site(0)[0]);
    let later = (0..).map(|number| format!("later{number}")).filter(elsewhere).take(later_writes);
    w.wait(1).await;
    join_all(later.map(async |key| write(w, w.site(1)[0], &key).await)).await;
    for (key, body) in stored {
        let began = w.elapsed();
        assert_eq!(read(w, w.site(0)[0], &key).await, body);
        assert!(w.elapsed() - began < (ROUND_TRIP + LONG_QUEUE * 2) * 3 / 2);
    }
}

#[test]
fn a_reader_whose_own_replica_was_left_out_gets_the_body_in_its_first_trip() {
    needs_rule("holder_stands_in_for_the_left_out", || sites(4).run(async |w| read_where_copies_are_late(w, 0).await));
}

#[test]
fn that_holds_for_longer_than_fast_writes_are_remembered() {
    needs_rule("late_copy_is_remembered", || {
        Setup { small_limits: true, ..sites(4) }.run(async |w| read_where_copies_are_late(w, 100).await)
    });
}

#[test]
fn that_holds_for_a_site_that_has_just_returned() {
    needs_rule("absent_replica_is_left_out", || {
        sites(4).run(async |w| {
            press_first_site(w, Duration::ZERO).await;
            let _no_repair = w.net().lose(Calls::named("Compare"));
            let no_second_chance = w.net().lose(Calls::named("FastWrite").to(w.site(0)[0]));
            w.isolate(&w.site(0));
            w.wait(60).await;
            let stored = join_all(keys(w, true).map(async |key| (write(w, w.site(1)[0], &key).await, key))).await;
            w.net().heal();
            w.wait(30).await;
            no_second_chance.release();
            let messages = || w.net().traffic(|from, to, name| from != to && name == "Read").messages;
            let before = messages();
            for (body, key) in stored {
                assert_eq!(read(w, w.site(0)[0], &key).await, body);
            }
            assert!(messages() - before < 30, "{} messages", messages() - before);
        })
    });
}

#[test]
fn a_hedged_read_of_a_body_that_the_site_has_brings_only_a_stamp() {
    needs_rule("hedge_brings_no_second_body", || {
        sites(3).run(async |w| {
            let received = count_bodies(w, false, &["Read"]);
            for (silent, key) in [(1, "a"), (2, "b")] {
                let body = write(w, w.site(1)[0], key).await;
                w.wait(30).await;
                let _silence = w.net().hold(Calls::named("Read").to(w.site(silent)[0]));
                assert_eq!(read(w, w.site(0)[0], key).await, body);
            }
            assert_eq!(received(), 0);
        })
    });
}

#[test]
fn a_thin_site_fetches_a_small_body_once_for_all_its_nodes_and_never_serves_it_stale() {
    needs_rule("site_shares_small_bodies", || {
        Setup { nodes_per_site: 3, ..sites(5) }.run(async |w| {
            press_first_site(w, SHORT_QUEUE / 2).await;
            let received = count_bodies(w, false, &["Read"]);
            for key in keys(w, false).take(4).flat_map(|key| [key.clone(), key]) {
                let body = write(w, w.site(1)[0], &key).await;
                w.wait(1).await;
                for node in w.site(0) {
                    assert_eq!(read(w, node, &key).await, body);
                    sleep(ROUND_TRIP).await;
                }
            }
            // Eight versions, of which a hedged read may bring a second copy. Without sharing there are 24.
            assert!(received() <= 12, "{} bodies", received());
        })
    });
}

#[test]
fn a_body_leaves_a_full_line_once_although_its_key_has_no_replica_there() {
    needs_rule("body_leaves_a_full_line_once", || {
        sites(5).run(async |w| {
            press_first_site(w, LONG_QUEUE).await;
            let sent = count_bodies(w, true, &["FastWrite", "Store"]);
            let mut stored = Vec::new();
            for key in keys(w, false) {
                stored.push((write(w, w.site(0)[0], &key).await, key));
            }
            w.wait(1).await;
            assert!(sent() <= 12 && mutation::times("body_relayed") >= 8, "{} were sent", sent());
            for (body, key) in stored {
                for node in w.replicas(&key) {
                    assert_eq!(read(w, node, &key).await, body);
                }
            }
        })
    });
}

#[test]
fn a_replica_whose_relayed_body_is_lost_stores_nothing_until_the_gateway_sends_it() {
    sites(5).run(async |w| {
        let key = keys(w, false).next().unwrap();
        press_first_site(w, LONG_QUEUE).await;
        let lost = w.net().lose(Calls::named("RelayedBody"));
        let _third_is_silent = w.net().hold(Calls::named("FastWrite").to(w.replicas(&key)[2]));
        let body = write(w, w.site(0)[0], &key).await;
        assert!(lost.caught() > 0);
        for node in w.replicas(&key) {
            assert!(w.held(node, &key).await.is_none_or(|entry| entry.content.unwrap().body == body));
        }
    });
}

/// How many of another site's reads go to the first site, while its members ask for far more than its line carries.
async fn reads_sent_to_a_saturated_line(w: &World, bodies_per_second: u64) -> u64 {
    press_first_site(w, Duration::ZERO).await;
    let bucket = w.create_bucket(w.site(0)[0], "photos").await.unwrap();
    let choke = |bodies_per_second| w.net().choke(&w.site_name(0), Some(bodies_per_second * BODY as u64));
    // The limit on requests may catch the fastest line before it is saturated. Once it is, it stays so while it refuses.
    choke(50);
    let others = async {
        w.wait(3).await;
        choke(bodies_per_second);
        w.wait(5).await;
        let asked = || w.net().traffic(|_, to, name| *to == w.site_name(0) && name == "Read").messages;
        let before = asked();
        w.net().set_round_trip(&w.site_name(1), &w.site_name(2), Duration::from_secs(1));
        w.net().set_round_trip(&w.site_name(1), &w.site_name(3), Duration::from_secs(1));
        w.wait(5).await;
        try_join_all(keys(w, true).map(|key| w.get(w.site(1)[0], &key))).await.unwrap();
        asked() - before
    };
    tokio::join!(upload_steadily(w, &bucket, BODY, 400, 16), others).1
}

#[test]
fn other_sites_leave_a_saturated_line_to_its_own_members() {
    needs_rule("saturated_site_is_spared", || {
        // Behind the shorter queue of the fastest line, the first site still answers sooner than any other.
        for bodies_per_second in [50, 100, 200] {
            sites(4).run(async |w| assert_eq!(reads_sent_to_a_saturated_line(w, bodies_per_second).await, 0));
        }
    });
}

#[test]
fn a_write_to_slow_disks_turns_to_the_third_replica_once_a_read_has_found_the_second_cut_off() {
    needs_rule("write_heeds_what_reads_have_found", || {
        sites(3).run(async |w| {
            let [own, near, far] = [0, 1, 2].map(|site| w.site(site)[0]);
            [(near, 20), (far, 200)].into_iter().for_each(|(node, millis)| set_round_trip(w, own, node, millis));
            w.wait(60).await;
            w.nodes().into_iter().for_each(|node| w.disk(node).slow_down(SLOW_SYNCS));
            for number in 0..60 {
                write(w, own, &format!("early{number}")).await;
            }
            let asked = count_bodies(w, true, &["FastWrite"]);
            w.isolate(&[near]);
            let look = async {
                w.get(own, "absent").await.unwrap();
                asked()
            };
            assert_eq!(tokio::join!(write(w, own, "late"), look).1, 2);
        })
    });
}
