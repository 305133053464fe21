//! What every node keeps of members' buckets: bounded for each member, and dropped some time after a deletion.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::NodeId;
use cobble_objects::{Bucket, Document, Error};
use cobble_sim::{Calls, Failure, Setup, Started, World, needs_rule};
use futures::future::join_all;

const BUDGET: u64 = 1 << 20;

fn put_policy(w: &World, node: NodeId, bucket: &Arc<Bucket>, size: usize) -> impl Started<Arc<Bucket>> + use<> {
    put_document(w, node, bucket.clone(), vec![b' '; size].into())
}

fn put_document(w: &World, node: NodeId, bucket: Arc<Bucket>, policy: Bytes) -> impl Started<Arc<Bucket>> + use<> {
    w.as_member(node, |objects| async move {
        objects
            .configure_within_limits(&bucket, &bucket.owner_as_spender(), |it| {
                _ = it.documents.insert(Document::Policy, policy.clone())
            })
            .await
    })
}

async fn outlast_tombstones(w: &World) {
    w.wait(w.cluster(w.nodes()[0]).tombstone_lifetime().as_secs() + 20).await;
}

fn holds(w: &World, node: NodeId, bucket: &str) -> bool {
    w.cluster(node).gossip().get(format!("bucket/{bucket}").as_bytes()).is_some()
}

#[test]
fn documents_put_through_every_node_at_once_stay_within_their_owners_budget() {
    needs_rule("records_stay_within_a_budget", || {
        Setup { sites: 4, nodes_per_site: 3, ..Setup::default() }.run(async |w| {
            let nodes = w.nodes();
            let making = (0..96).map(|number| w.create_bucket(nodes[0], &format!("fat-{number}")));
            let buckets: Vec<_> = join_all(making).await.into_iter().map(Result::unwrap).collect();
            let before = w.cluster(nodes[0]).gossip().size();
            join_all(
                buckets.iter().zip(nodes.iter().cycle()).map(|(bucket, &node)| put_policy(w, node, bucket, 20_000)),
            )
            .await;
            let mut refused = Vec::new();
            for (bucket, &node) in buckets.iter().zip(nodes.iter().cycle()) {
                let current = w.objects(node).bucket(&bucket.name).await.unwrap();
                match put_policy(w, node, &current, 20_000).await {
                    Err(Failure::Objects(Error::RecordsTooLarge(_))) => refused.push(bucket),
                    other => _ = other.unwrap(),
                }
            }
            let grown = w.cluster(nodes[0]).gossip().size() - before;
            assert!((BUDGET * 9 / 10..=BUDGET).contains(&grown), "{grown}");

            let fat = buckets.iter().find(|bucket| refused.iter().all(|other| other.id != bucket.id)).unwrap();
            w.delete_bucket(nodes[1], fat).await.unwrap();
            put_policy(w, nodes[2], refused[0], 20_000).await.unwrap();
        })
    });
}

#[test]
fn a_member_who_keeps_rewriting_a_large_bucket_is_slowed_down_and_not_for_long() {
    Setup::default().run(async |w| {
        let node = w.nodes()[0];
        let bucket = put_policy(w, node, &w.create_bucket(node, "fat").await.unwrap(), 100_000).await.unwrap();
        let mut outcomes = Vec::new();
        for _ in 0..30 {
            outcomes.push(put_policy(w, node, &bucket, 100_000).await);
        }
        assert!(matches!(outcomes.last(), Some(Err(Failure::Objects(Error::ChangedTooOften)))));
        w.wait(10).await;
        put_policy(w, node, &bucket, 100_000).await.unwrap();
    });
}

#[test]
fn deleted_buckets_count_against_their_owner_until_they_have_left_every_node() {
    let mut setup = Setup::default();
    setup.tuning.collection_delay = Duration::from_secs(600);
    setup.run(async |w| {
        let node = w.nodes()[0];
        let before = w.cluster(node).gossip().size();
        // This leaves room for only some dozens of plain buckets.
        let fat = put_policy(w, node, &w.create_bucket(node, "fat").await.unwrap(), BUDGET as usize - 10_000).await;
        let mut made = 0;
        while let Ok(bucket) = w.create_bucket(node, &format!("brief-{made}")).await {
            w.delete_bucket(node, &bucket).await.unwrap();
            made += 1;
            assert!(made < 40);
        }
        assert!(made > 30 && holds(w, node, "brief-30"));

        outlast_tombstones(w).await;
        let again = w.create_bucket(node, "brief-0").await.unwrap();
        for bucket in [again, fat.unwrap()] {
            w.delete_bucket(node, &bucket).await.unwrap();
        }
        outlast_tombstones(w).await;
        w.restart(node).await;
        let sizes: Vec<u64> = w.nodes().into_iter().map(|node| w.cluster(node).gossip().size()).collect();
        assert!(sizes.iter().all(|&size| size == sizes[0] && size < before + 200), "{before}, then {sizes:?}");

        w.until("it is ready", async || w.is_ready(node)).await;
        w.as_member(node, |objects| async move { objects.bucket("brief-1").await }).await.unwrap_err();
        assert!(!holds(w, node, "brief-1"), "asking for its name brought the tombstone back");
    });
}

#[test]
fn a_site_that_was_away_for_longer_than_a_tombstone_lasts_does_not_bring_its_bucket_back() {
    needs_rule("old_gossip_is_checked", || {
        Setup { sites: 4, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
            let (node, away) = (w.site(0)[0], w.site(3));
            let deleted = w.create_bucket(node, "deleted").await.unwrap();
            w.create_bucket(node, "kept").await.unwrap();
            w.isolate(&away);
            w.delete_bucket(node, &deleted).await.unwrap();
            outlast_tombstones(w).await;
            let others = w.nodes_except(&away);
            assert!(others.iter().all(|&node| !holds(w, node, "deleted")) && holds(w, away[0], "deleted"));
            w.restart(node).await;

            w.heal().await;
            for _ in 0..300 {
                tokio::time::sleep(Duration::from_millis(100)).await;
                assert!(others.iter().all(|&node| w.objects(node).buckets().len() == 1));
            }
            assert!(away.iter().all(|&node| w.objects(node).buckets().len() == 1));
            outlast_tombstones(w).await;
            assert!(w.nodes().into_iter().all(|node| holds(w, node, "kept") && !holds(w, node, "deleted")));
        })
    });
}

/// Its version is the time on those clocks, which is before the deletion.
#[test]
fn a_new_record_is_everywhere_once_acknowledged_although_the_clocks_have_gone_back() {
    needs_rule("pushed_record_that_looks_old_is_checked", || {
        Setup::default().run(async |w| {
            let node = w.site(0)[0];
            let deleted = w.create_bucket(node, "deleted").await.unwrap();
            w.delete_bucket(node, &deleted).await.unwrap();
            outlast_tombstones(w).await;
            w.nodes().into_iter().for_each(|node| w.clock(node).set_error(-86_400));
            w.wait(20).await;
            let made = w.on(node, |it| async move { it.change_rights(b"new", |_| Some("x".into())).await?.1 });
            made.await.unwrap();
            for cluster in w.nodes().into_iter().map(|node| w.cluster(node)) {
                assert!(!cluster.judges_by_gossip() || cluster.gossip().get(b"new").is_some());
            }
        })
    });
}

#[test]
fn a_node_whose_pulls_keep_failing_says_so_until_one_succeeds() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let (node, stuck) = (w.site(0)[0], w.site(3)[0]);
        let traps =
            [Calls::named("PushRecords").to(stuck), Calls::named("Missing").from(stuck)].map(|it| w.net().lose(it));
        w.create_bucket(node, "photos").await.unwrap();
        // A bucket has other ways to reach a node, for the sake of leases. A plain record has none.
        w.cluster(node).publish_soon(b"plain", 1, Default::default());
        w.wait(90).await;
        assert!(w.cluster(stuck).gossip_stuck_for() > Duration::from_secs(60));
        assert!(w.cluster(node).gossip_stuck_for() < Duration::from_secs(10));

        drop(traps);
        w.wait(20).await;
        assert!(holds(w, stuck, "photos") && w.cluster(stuck).gossip_stuck_for().is_zero());
    });
}

#[test]
fn of_a_stored_register_only_the_version_is_gossiped() {
    Setup::default().run(async |w| {
        const NAME: &[u8] = b"stored/large";
        let value = Bytes::from(vec![7; 50_000]);
        let (put, other) = (value.clone(), w.nodes()[1]);
        w.on(w.nodes()[0], |cluster| async move { cluster.change(NAME, |_| Some(put.clone())).await }).await.unwrap();
        assert_eq!(w.on(other, |cluster| async move { cluster.lookup(NAME).await }).await.unwrap(), Some(value));
        assert!(w.cluster(other).gossip().version(NAME) > 0 && w.cluster(other).gossip().size() < 1000);
    });
}

#[test]
fn a_node_that_holds_many_records_fetches_the_few_that_it_missed() {
    Setup::default().run(async |w| {
        let (node, away) = (w.site(0)[0], w.site(2)[0]);
        let publish = |number: u32, version| {
            w.on(
                node,
                move |cluster| async move { cluster.publish(&number.to_be_bytes(), version, Bytes::new()).await },
            )
        };
        for hundreds in 0..50 {
            join_all((0..100).map(|number| publish(100 * hundreds + number, 1))).await;
        }
        w.isolate(&[away]);
        join_all([7, 4000, 9000].map(|number| publish(number, 2))).await;
        w.wait(60).await;
        assert_eq!(w.cluster(away).gossip().version(&7u32.to_be_bytes()), 1);
        w.heal().await;
        w.wait(10).await;
        assert_eq!(w.cluster(away).gossip().digest(), w.cluster(node).gossip().digest());
    });
}

/// The uplink takes 8 s for all the copies of his records.
#[test]
fn a_member_who_changes_many_buckets_at_once_on_a_thin_line_has_none_refused() {
    needs_rule("members_changes_spread_in_turn", || {
        Setup { sites: 12, nodes_per_site: 1, ..Setup::default() }.run(async |w| {
            let node = w.site(0)[0];
            let making = (0..40).map(|number| w.create_bucket(node, &format!("fat-{number}")));
            let buckets: Vec<_> = join_all(making).await.into_iter().map(Result::unwrap).collect();
            w.net().choke(&w.site_of(node), Some(400_000));
            let changed = join_all(buckets.iter().map(|bucket| put_noise(w, node, bucket, 7000))).await;
            assert_eq!(changed.iter().filter(|it| it.is_err()).count(), 0);
        })
    });
}

/// A document that cannot be compressed.
fn put_noise(w: &World, node: NodeId, bucket: &Arc<Bucket>, size: u32) -> impl Started<Arc<Bucket>> + use<> {
    let noise = Bytes::from_iter((0..size).map(|at| cobble_model::id::short_hash(&[&at.to_le_bytes()]) as u8));
    put_document(w, node, bucket.clone(), noise)
}

/// The first step is held up, so all other nodes count as missed, and get the record with the second.
#[test]
fn grantors_do_not_send_a_large_record_to_nodes_that_have_it() {
    needs_rule("grantor_asks_before_it_pushes", || {
        Setup { sites: 5, nodes_per_site: 3, ..Setup::default() }.run(async |w| {
            let node = w.site(0)[0];
            let bucket = w.create_bucket(node, "fat").await.unwrap();
            crate::returning::all_hold_leases(w).await;
            let _unheard = w.net().hold(Calls::named("PushRecords").from(node));
            let pushed = || w.net().traffic(|from, _, name| *from != w.site_of(node) && name == "PushRecords").bytes;
            let before = pushed();
            let _ = put_noise(w, node, &bucket, 20_000).await;
            let copies = (pushed() - before) / 20_000;
            assert!(copies < 2 * 15, "{copies} copies were pushed to 15 nodes");
        })
    });
}
