//! A node whose disk hangs while the layout changes.

use std::time::Duration;

use bytes::Bytes;
use cobble_sim::{Setup, fake::Disk, needs_rule};
use futures::future::try_join_all;

use crate::replacement::{impatient, retired};

#[test]
fn requests_pass_through_a_node_that_cannot_save_the_new_layout() {
    needs_rule("gateway_goes_by_the_newest_layout", || {
        Setup { sites: 5, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
            let replicas @ [leaver, through, _] = w.replicas("k");
            let gateway = w.nodes_except(&replicas).into_iter().find(|&it| w.layout().voter(it).is_none()).unwrap();
            w.remove(through, &[gateway]).await.unwrap();
            w.settle().await;
            w.disk(gateway).stall_syncs();
            w.remove(through, &[leaver]).await.unwrap();
            w.wait(20).await;
            let value = w.put(gateway, "k").await.unwrap();
            assert_eq!(w.get(through, "k").await.unwrap(), Some(value));
            let value = w.put(through, "k").await.unwrap();
            assert_eq!(w.get(gateway, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_node_with_a_hung_disk_fetches_a_layout_once_and_votes_by_it_only_once_it_is_saved() {
    for hang in [Disk::hang, Disk::stall_syncs] {
        Setup { sites: 3, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
            let [hung, through, leaver] = w.replicas("k");
            w.put(through, "k").await.unwrap();
            w.converge().await;
            let saved = || w.cluster(hung).layout().unwrap().epoch;
            let before = saved();
            hang(&w.disk(hung));
            w.remove(through, &[leaver]).await.unwrap();
            w.wait(60).await;

            let fetches = || w.net().traffic(|_, _, call| call == "FetchLayout").messages;
            let earlier = fetches();
            for round in 0..20 {
                try_join_all((0..10).map(|key| w.put(through, &format!("{round}-{key}")))).await.unwrap();
                w.wait(1).await;
            }
            assert!(fetches() - earlier < 10, "{} messages", fetches() - earlier);
            assert_eq!(saved(), before);

            let value = w.put(through, "k").await.unwrap();
            w.heal().await;
            w.settle().await;
            w.until("the layout is saved", async || saved() == w.layout().epoch).await;
            assert_eq!(w.get(hung, "k").await.unwrap(), Some(value));
        })
    }
}

#[test]
fn nobody_is_replaced_while_one_site_hangs_and_another_is_away() {
    needs_rule("hung_site_is_a_fault", || {
        let mut setup = Setup { nodes_per_site: 1, ..impatient(5) };
        [setup.tuning.stand_in_after, setup.tuning.stand_in_for_site_after] = [Duration::from_secs(10); 2];
        setup.run(async |w| {
            let [hung, off] = [0, 1].map(|site| w.site(site)[0]);
            w.crash(off);
            w.wait(40).await;
            w.disk(hung).hang_block_disk();
            w.wait(400).await;
            assert_eq!(retired(w), []);

            w.disk(hung).mend();
            w.until("the site that stays away is replaced", async || retired(w) == [off]).await;
        })
    });
}

#[test]
fn a_write_that_another_passes_waits_only_once_for_a_slow_disk() {
    needs_rule("slow_disk_is_waited_for_once", || (0..24).for_each(write_beside_a_slow_disk));
}

/// The sites are far apart, and the write may take as long as in a random run.
fn write_beside_a_slow_disk(seed: u64) {
    Setup { seed, nodes_per_site: 1 + seed as usize % 2, fast_writes: true, ..Setup::default() }.run(async |w| {
        for (a, b) in [(0, 1), (0, 2), (1, 2)] {
            w.net().set_round_trip(&w.site_name(a), &w.site_name(b), w.dice().millis(330..=360));
        }
        let (gateway, rival) = (w.site(0)[0], w.site(w.dice().pick(&[0, 2]))[0]);
        let bucket = w.create_bucket(gateway, "photos").await.unwrap();
        w.wait(60).await;
        let put = |node, key: &'static str, size| {
            let (bucket, body) = (bucket.clone(), Bytes::from_iter((0..size).map(|_| w.dice().within(0..=u8::MAX))));
            w.as_member(node, move |it| async move { it.put(&bucket, key, body).await })
        };
        put(gateway, "warm", 20_000).await.unwrap();
        let disk = w.disk(w.dice().pick(&w.site(1)));
        match seed / 2 % 3 {
            0 => disk.hang(),
            1 => disk.stall_syncs(),
            _ => disk.slow_down(100),
        }
        let (delay, began) = (w.dice().millis(0..=2000), w.elapsed());
        let first = async { put(gateway, "k", 20_000).await.map(|_| w.elapsed() - began).unwrap() };
        let second = async {
            tokio::time::sleep(delay).await;
            put(rival, "k", 10).await.unwrap()
        };
        let (took, _) = futures::join!(first, second);
        assert!(took < Duration::from_secs(4), "the write took {took:?}");
    })
}
