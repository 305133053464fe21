//! Floods of new members, each with an account and a bucket.

use std::{collections::BTreeMap, time::Duration};

use cobble_model::{NodeId, mutation};
use cobble_objects::NewBucket;
use cobble_sim::{Setup, World, needs_rule};
use futures::future::join_all;
use tokio::time::{Instant, sleep_until};

use crate::returning::all_hold_leases;

/// The lines of the target's twelve homes, in Mbit/s.
const LINES: [u64; 12] = [200, 100, 150, 20, 50, 200, 80, 100, 40, 60, 20, 100];
const CHOKED: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    None,
    DeadNode,
    ChokedSite { kbit: u64 },
}

#[derive(Debug)]
struct Flood {
    failed: usize,
    /// Accounts and buckets, in the last third of the time in which members came.
    made_per_second: u64,
    /// For a member's account and bucket together.
    slowest: Duration,
    /// Between sites, for each account or bucket, by the name of the call.
    bytes: BTreeMap<&'static str, u64>,
    /// How often a node outside the troubled site had no leases, when a member came.
    lapses: usize,
}

/// Members come at an even rate, through so many of the nodes outside the troubled site.
async fn flood(w: &World, trouble: Trouble, gateways: usize, per_second: u32, seconds: u32) -> Flood {
    all_hold_leases(w).await;
    (0..w.setup().sites).for_each(|site| w.net().choke(&w.site_name(site), Some(LINES[site] * 125_000)));
    match trouble {
        Trouble::None => {}
        Trouble::DeadNode => w.crash(w.site(CHOKED)[0]),
        Trouble::ChokedSite { kbit } => w.net().choke(&w.site_name(CHOKED), Some(kbit * 125)),
    }
    let sound = w.nodes_except(&w.site(CHOKED));
    let gateways = Vec::from_iter([w.site(0)[0]].into_iter().chain(sound.iter().copied().skip(1)).take(gateways));
    w.wait(3).await;
    let sent = || {
        let of = |call| (call, w.net().traffic(|from, to, name| from != to && name == call).bytes);
        BTreeMap::from_iter(std::collections::BTreeSet::from_iter(w.net().names()).into_iter().map(of))
    };
    let (before, began, mut members, mut lapses) = (sent(), Instant::now(), Vec::new(), 0);
    for number in 0..per_second * seconds {
        sleep_until(began + Duration::from_secs(1) * number / per_second).await;
        let node: NodeId = gateways[number as usize % gateways.len()];
        lapses += usize::from(!w.cluster(sound[number as usize % sound.len()]).judges_by_gossip());
        members.push(w.as_member(node, move |objects| async move {
            let (came, name) = (Instant::now(), format!("member-{number}"));
            let account = objects.create_account(&name).await?;
            let has_account = Instant::now();
            objects.create_bucket(&name, &account.id, NewBucket::default()).await?;
            Ok([came, has_account, Instant::now()])
        }));
    }
    let (end, last_third) = (Instant::now(), Duration::from_secs(seconds.into()) / 3);
    let made = Vec::from_iter(join_all(members).await.into_iter().flatten());
    let lately = made.iter().flat_map(|times| &times[1..]).filter(|time| (end - last_third..end).contains(time));
    let for_each = |(call, bytes): (_, u64)| {
        (call, (bytes - before.get(call).unwrap_or(&0)) / u64::from(2 * per_second * seconds))
    };
    Flood {
        failed: (per_second * seconds) as usize - made.len(),
        made_per_second: (lately.count() as f64 / last_third.as_secs_f64()) as u64,
        slowest: made.iter().map(|[came, _, done]| *done - *came).max().unwrap_or_default(),
        bytes: sent().into_iter().map(for_each).filter(|(_, bytes)| *bytes >= 50).collect(),
        lapses,
    }
}

#[test]
fn a_choked_site_fails_no_new_member_elsewhere_and_every_node_gets_all_of_them() {
    Setup { sites: 5, nodes_per_site: 2, partitions: 64, ..Setup::default() }.run(async |w| {
        let flood = flood(w, Trouble::ChokedSite { kbit: 200 }, 2, 60, 4).await;
        println!("{flood:?}");
        assert_eq!((flood.failed, flood.lapses), (0, 0));
        w.heal().await;
        all_hold_leases(w).await;
        let has_all = |node| w.objects(node).buckets().len() == 240 && w.objects(node).accounts().count() == 240;
        assert!(w.nodes().into_iter().all(has_all));
    });
}

#[test]
fn new_members_share_their_calls() {
    needs_rule("new_records_spread_in_batches", || {
        Setup { sites: 4, ..Setup::default() }.run(async |w| {
            let pushes = || w.net().traffic(|from, to, name| from != to && name == "PushRecords").messages;
            let before = pushes();
            assert_eq!(flood(w, Trouble::None, 1, 100, 1).await.failed, 0);
            // One by one, 200 records would take a call and a reply for each of three sites.
            assert!(pushes() - before < 300, "{} messages", pushes() - before);
        })
    });
}

/// The figures of `journal/decisions/floods.md`. `COBBLE_WITHOUT` names rules to take out, with commas between them.
fn at_full_size(trouble: Trouble, gateways: usize) {
    let without = std::env::var("COBBLE_WITHOUT").unwrap_or_default();
    let _without = Vec::from_iter(without.split(',').map(mutation::without));
    Setup { sites: 12, nodes_per_site: 4, partitions: 256, ..Setup::default() }.run(async |w| {
        let flood = flood(w, trouble, gateways, 275, 27).await;
        println!("{trouble:?}, through {gateways}: {flood:?}");
        assert!(flood.failed == 0 && flood.made_per_second >= 500 && flood.slowest < Duration::from_secs(30));
        assert!(flood.bytes.values().sum::<u64>() < 30_000);
    });
}

#[test]
#[ignore = "48 nodes"]
fn at_full_size_when_all_is_well() {
    at_full_size(Trouble::None, 44);
}

#[test]
#[ignore = "48 nodes"]
fn at_full_size_with_a_dead_node() {
    at_full_size(Trouble::DeadNode, 44);
}

#[test]
#[ignore = "48 nodes"]
fn at_full_size_with_a_choked_site() {
    at_full_size(Trouble::ChokedSite { kbit: 2000 }, 44);
}

#[test]
#[ignore = "48 nodes"]
fn at_full_size_through_one_node_with_a_choked_site() {
    at_full_size(Trouble::ChokedSite { kbit: 2000 }, 1);
}
