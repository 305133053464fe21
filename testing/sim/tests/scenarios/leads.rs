//! Plain writes beside a swap whose ballot is ahead of the clock.

use std::time::Duration;

use cobble_cluster::import;
use cobble_model::{Entry, Stamp};
use cobble_sim::{Setup, needs_rule};
use tokio::time::{Instant, sleep};

use crate::swaps::scene;

/// As much as that of a far proposer whom plain writes have overtaken.
const LEAD: Duration = Duration::from_millis(400);

#[test]
fn a_write_that_was_given_up_during_a_lead_undoes_no_later_one() {
    needs_rule("write_waits_out_a_lead", || {
        for seed in 0..8 {
            scene(Setup { seed, ..Setup::default() }, async |s| {
                let ([x, y], moment) = (s.gateways, || sleep(Duration::from_millis(40)));
                s.set_round_trips(10).await;
                let written = Instant::now();
                s.put(x).await.unwrap();
                s.until_equal(&s.replicas).await;
                let (key, held) = s.held(s.replicas[0]).await.unwrap();
                let ballot = held.stamp.time + (written.elapsed() + LEAD).as_micros() as u64;
                let settled = Entry { stamp: Stamp::swapped(ballot | 1, held.stamp.upload()), ..held };
                for replica in s.replicas {
                    let (key, entry) = (key.clone(), settled.clone());
                    s.w.on(replica, |cluster| async move { import::entry(&cluster, key, entry).await }).await.unwrap();
                }

                let (on_its_way, _given_up) = (s.hold("Store", x, &[]), s.put(x));
                on_its_way.catches(3).await;
                s.w.pause(x);
                moment().await;
                let last = s.put(y).await.unwrap();
                on_its_way.release();
                moment().await;
                assert_eq!(s.get(y).await.unwrap(), Some(last));
                s.w.crash(x);
            });
        }
    });
}
