//! A node whose disk hangs while the layout changes.

use std::time::Duration;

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
