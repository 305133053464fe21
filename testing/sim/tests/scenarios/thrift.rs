//! Bodies that need not cross a line, or not that one.

use std::time::Duration;

use cobble_sim::{Calls, Setup, World, needs_rule};
use tokio::time::sleep;

use crate::lines::{LONG_QUEUE, count_bodies, keys, press_first_site, read, sites, write};

/// Reads through the first site while a write through it is held up on its way to the others.
async fn read_beside_a_slow_write(w: &World, held_for: Duration) -> Duration {
    let (node, door) = (w.site(0)[0], w.net().hold(Calls::named("FastWrite")));
    let reader = async {
        sleep(Duration::from_millis(100)).await;
        let began = w.elapsed();
        (read(w, node, "k").await, w.elapsed() - began)
    };
    let doorman = async {
        sleep(held_for).await;
        door.release();
    };
    let (written, (found, took), ()) = tokio::join!(write(w, node, "k"), reader, doorman);
    assert_eq!(found, written);
    took
}

#[test]
fn a_read_does_not_send_a_body_over_a_full_line_while_its_writer_is_at_it() {
    needs_rule("reader_leaves_the_body_to_its_writer", || {
        sites(3).run(async |w| {
            press_first_site(w, LONG_QUEUE).await;
            let sent = count_bodies(w, true, &["Store"]);
            read_beside_a_slow_write(w, Duration::from_millis(600)).await;
            assert_eq!(sent(), 0);
        })
    });
}

#[test]
fn a_write_of_two_trips_leaves_a_full_line_once() {
    needs_rule("stored_copy_yields", || {
        Setup { fast_writes: false, ..sites(3) }.run(async |w| {
            press_first_site(w, LONG_QUEUE).await;
            let sent = count_bodies(w, true, &["Store"]);
            for key in keys(w, true) {
                write(w, w.site(0)[0], &key).await;
            }
            assert!(sent() < 15, "{} bodies left for 10 writes", sent());
        })
    });
}

#[test]
fn but_it_does_not_wait_long_for_a_writer_that_is_stuck() {
    sites(3).run(async |w| {
        press_first_site(w, LONG_QUEUE).await;
        let took = read_beside_a_slow_write(w, Duration::from_secs(3)).await;
        assert!(took < Duration::from_millis(1500), "it took {took:?}");
    });
}

#[test]
fn a_read_that_confirms_a_fast_write_does_not_fetch_its_body_again() {
    needs_rule("confirmation_brings_no_body", || {
        sites(4).run(async |w| {
            press_first_site(w, Duration::ZERO).await;
            let (key, _unconfirmed) = (keys(w, true).next().unwrap(), w.net().lose(Calls::named("Confirm")));
            let body = write(w, w.nodes_except(&w.replicas(&key))[0], &key).await;
            w.wait(2).await;
            let received = count_bodies(w, false, &["Read"]);
            assert_eq!(read(w, w.site(0)[0], &key).await, body);
            assert_eq!(received(), 0);
        })
    });
}

#[test]
fn a_body_that_has_just_left_a_site_does_not_come_back_with_a_read() {
    needs_rule("body_does_not_return_to_its_writers_site", || {
        sites(3).run(async |w| {
            press_first_site(w, Duration::ZERO).await;
            let (received, body) = (count_bodies(w, false, &["Read"]), write(w, w.site(0)[0], "k").await);
            assert_eq!(read(w, w.site(0)[0], "k").await, body);
            assert_eq!(received(), 0);
        })
    });
}

#[test]
fn a_read_that_has_its_body_and_lacks_a_stamp_hedges_for_the_stamp_alone() {
    needs_rule("hedge_brings_no_second_body", || {
        sites(4).run(async |w| {
            press_first_site(w, Duration::ZERO).await;
            for (silent, key) in (1..4).zip(keys(w, false)) {
                let body = write(w, w.site(1)[0], &key).await;
                w.wait(30).await;
                let _silence = w.net().hold(Calls::named("Read").to(w.site(silent)[0]));
                let received = count_bodies(w, false, &["Read"]);
                assert_eq!(read(w, w.site(0)[0], &key).await, body);
                assert_eq!(received(), 1);
            }
        })
    });
}

#[test]
fn a_body_that_a_returned_site_has_read_need_not_come_again() {
    needs_rule("reader_makes_its_sites_copy", || {
        sites(3).run(async |w| {
            let (returned, _no_repair) = (w.site(0)[0], w.net().lose(Calls::named("Compare")));
            let _no_second_chance = w.net().lose(Calls::named("FastWrite").to(returned));
            w.isolate(&[returned]);
            w.wait(30).await;
            let body = write(w, w.site(1)[0], "k").await;
            w.net().heal();
            w.wait(10).await;
            assert_eq!(w.held(returned, "k").await, None);
            assert_eq!(read(w, returned, "k").await, body);
            w.wait(1).await;
            assert_eq!(w.held(returned, "k").await.and_then(|entry| entry.content).map(|it| it.body), Some(body));
        })
    });
}

#[test]
fn a_late_copy_comes_from_the_holder_whose_uplink_is_freer() {
    needs_rule("repair_comes_from_the_freer_line", || {
        sites(3).run(async |w| {
            let [full, free, behind] = [0, 1, 2].map(|site| w.site(site)[0]);
            let _left_out = ["FastWrite", "Store"].map(|name| w.net().lose(Calls::named(name).to(behind)));
            let [from_full, from_free] =
                [full, free].map(|holder| w.net().hold(Calls::named("Compare").from(behind).to(holder)));
            w.wait(5).await;
            write(w, full, "k").await;
            press_first_site(w, LONG_QUEUE).await;
            let sent = count_bodies(w, true, &["Fetch", "Fill"]);
            from_full.release();
            w.wait(3).await;
            from_free.release();
            w.until("the copy is made", async || w.held(behind, "k").await.is_some()).await;
            assert_eq!(sent(), 0);
        })
    });
}
