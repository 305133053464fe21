//! Releases that differ, and the switch from one format to the next.
//!
//! An older release is this one, held to the older format. It could still read the newer records, so each scenario
//! looks at the disks: no node may hold a record that its release would not know.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use cobble_cluster::Tuning;
use cobble_model::{Format, Kind, NodeId, PartitionId};
use cobble_objects::{Attributes, Bucket, Field, Manager, NewKey};
use cobble_sim::{Calls, Failure, Setup, Started, World, needs_rule};
use futures::{
    FutureExt,
    future::{join, join_all},
};

use crate::staging::recover;

const BEFORE: Format = Format::OLDEST;
const AFTER: Format = Format::NEWEST;
const OLD: RangeInclusive<Format> = BEFORE..=BEFORE;
const NEW: RangeInclusive<Format> = BEFORE..=AFTER;
/// A release that has dropped the older format.
const NEXT: RangeInclusive<Format> = AFTER..=AFTER;
/// In seconds. It stands for the day.
const TRIAL: u64 = 100;

fn old_cluster(sites: usize, nodes_per_site: usize) -> Setup {
    let tuning = Tuning { newest_format: BEFORE, switch_format_after: Duration::from_secs(TRIAL), ..Tuning::default() };
    Setup { sites, nodes_per_site, tuning, fast_writes: true, ..Setup::default() }
}

async fn install(w: &World, nodes: &[NodeId], release: RangeInclusive<Format>) {
    for &node in nodes {
        w.install_release(node, release.clone()).await;
        w.until("it serves", async || w.is_ready(node)).await;
    }
}

fn formats(w: &World, nodes: &[NodeId]) -> Vec<Format> {
    let mut formats: Vec<_> = nodes.iter().map(|&node| w.cluster(node).format()).collect();
    formats.dedup();
    formats
}

fn finish(w: &World, node: NodeId, force: bool) -> impl Started<Vec<NodeId>> + use<> {
    w.on(node, move |cluster| async move { cluster.finish_upgrade(force).await })
}

fn photo(media_type: &str) -> Attributes {
    Attributes { fields: vec![(Field::ContentType, media_type.into())], ..Attributes::default() }
}

/// A gateway that has the newer format gives another media type, which stands for a record of that format.
fn put_photo(w: &World, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<u64> + use<> {
    let is_newer = w.is_running(node) && w.cluster(node).has_format(AFTER);
    w.put_object_with(node, bucket, key, photo(if is_newer { "image/heic" } else { "image/jpeg" }))
}

/// Has a new member share the bucket from a sign-in, which only the newer format notes.
async fn share(w: &World, node: NodeId, bucket: &Arc<Bucket>, member: &'static str) {
    let (bucket, hour) = (bucket.clone(), Duration::from_secs(3600));
    let shared = w.as_member(node, move |objects| async move {
        let typed = objects.create_account(member).await?.id.clone();
        let new = NewKey { expires: Some(objects.now() + hour), ..NewKey::named("members-page") };
        let sign_in = objects.add_key(&typed, Manager::Member(&typed), new).await?;
        objects.share(&sign_in.id, &bucket, "", hour).await
    });
    shared.await.unwrap();
}

/// The objects on this node whose bodies name that media type, and the accounts and buckets whose records only the newer
/// format has.
async fn newer_records(w: &World, node: NodeId) -> usize {
    let mut count = 0;
    for partition in (0..w.setup().partitions).map(PartitionId) {
        for (key, entry) in w.entries(node, partition).await {
            let is = |prefix: &[u8]| key.name[1..].starts_with(prefix);
            count += usize::from(entry.content.is_some_and(|content| match key.kind() {
                Kind::OBJECT => matches!(content.body[..], [1, 16..=255, ..]),
                Kind::REGISTER if is(b"key/") => matches!(content.head[..], [5..=254, ..]),
                Kind::REGISTER if is(b"bucket/") => matches!(content.head[..], [4..=254, ..]),
                _ => false,
            }));
        }
    }
    count
}

/// Every node reads and writes a few keys for as long as `scenario` lasts. Returns how many of the requests succeeded.
async fn under_load(w: &World, bucket: &Arc<Bucket>, scenario: impl AsyncFnOnce()) -> usize {
    let is_over = std::cell::Cell::new(false);
    let load = async {
        let mut requests = Vec::new();
        while !is_over.get() {
            let (node, key) = (w.dice().pick(&w.nodes()), format!("hot {}", w.dice().within(0..=5)));
            requests.push(match w.dice().within(0..=9) {
                0..=3 => put_photo(w, node, bucket, &key).map(|outcome| outcome.is_ok()).boxed_local(),
                4 => w.delete_object(node, bucket, &key).map(|outcome| outcome.is_ok()).boxed_local(),
                _ => w.get_object(node, bucket, &key).map(|outcome| outcome.is_ok()).boxed_local(),
            });
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        join_all(requests).await.into_iter().filter(|&succeeded| succeeded).count()
    };
    join(load, scenario().map(|()| is_over.set(true))).await.0
}

#[test]
fn a_new_cluster_has_the_newest_format_that_all_its_nodes_read() {
    for (setup, format) in [(Setup::default(), Format::NEWEST), (old_cluster(3, 1), BEFORE)] {
        setup.run(async |w| {
            w.wait(10).await;
            assert_eq!(formats(w, &w.nodes()), [format]);
        });
    }
}

fn upgrade_node_by_node() {
    old_cluster(3, 2).run(async |w| {
        let (nodes, bucket) = (w.nodes(), w.create_bucket(w.nodes()[0], "photos").await.unwrap());
        put_photo(w, nodes[0], &bucket, "from before").await.unwrap();
        let count = async || join_all(nodes.iter().map(|&node| newer_records(w, node))).await.iter().sum::<usize>();
        let scenario = async || {
            install(w, &nodes, NEW).await;
            w.create_bucket(nodes[1], "during-the-trial").await.unwrap();
            share(w, nodes[1], &bucket, "ada").await;
            w.wait(TRIAL * 3 / 4).await;
            install(w, &nodes[3..4], OLD).await;
            w.wait(TRIAL).await;
            assert_eq!((formats(w, &nodes), count().await), (vec![BEFORE], 0));

            install(w, &nodes[3..4], NEW).await;
            w.wait(TRIAL * 3 / 4).await;
            assert_eq!(formats(w, &nodes), [BEFORE], "the node that went back has not had its day");
            // A restart does not begin the day again.
            recover(w, nodes[3]).await;
            w.wait(TRIAL / 2).await;
            assert_eq!(formats(w, &nodes), [AFTER]);
        };
        assert!(under_load(w, &bucket, scenario).await > 500);

        // From now on an account does get the newer record.
        w.converge().await;
        let before = count().await;
        share(w, nodes[1], &bucket, "bob").await;
        w.converge().await;
        assert_eq!(count().await, before + 3);

        // An old object keeps its attributes, also once an edit has written it anew.
        for node in [nodes[1], nodes[2]] {
            let held = bucket.clone();
            let edit = w.as_member(node, |objects| async move {
                let object = objects.get(&held, "from before").await?.expect("the object");
                let attributes = object.attributes.clone();
                objects.edit(&held, "from before", object, |_| {}).await.map(|()| attributes)
            });
            assert_eq!(edit.await.unwrap(), photo("image/jpeg"));
        }
        w.get_object(nodes[2], &bucket, "from before").await.unwrap().expect("the object");
    });
}

#[test]
fn the_format_switches_a_day_after_the_last_upgrade() {
    needs_rule("switch_waits_a_day", upgrade_node_by_node);
}

#[test]
fn a_node_that_went_back_has_a_whole_day_again() {
    needs_rule("going_back_voids_the_trial", upgrade_node_by_node);
}

#[test]
fn until_the_switch_no_record_is_newer_than_the_old_release() {
    needs_rule("new_records_wait_for_their_format", upgrade_node_by_node);
}

#[test]
fn an_absent_site_holds_the_switch_back_even_if_it_was_upgraded() {
    needs_rule("absent_node_holds_the_switch_back", || {
        old_cluster(4, 1).run(async |w| {
            let (away, others) = (w.site(3), w.nodes_except(&w.site(3)));
            install(w, &away, NEW).await;
            w.wait(2 * TRIAL).await;
            w.isolate(&away);
            install(w, &others, NEW).await;
            w.wait(3 * TRIAL).await;
            assert!(finish(w, others[0], false).await.unwrap_err().to_string().contains("in site3"));
            assert_eq!(formats(w, &w.nodes()), [BEFORE]);

            w.heal().await;
            w.until("the switch", async || formats(w, &w.nodes()) == [AFTER]).await;
        });
    });
}

#[test]
fn force_passes_over_neither_a_node_that_answers_nor_a_quorum() {
    needs_rule("force_leaves_every_quorum", || {
        old_cluster(3, 1).run(async |w| {
            let nodes = w.nodes();
            install(w, &nodes[..2], NEW).await;
            assert!(finish(w, nodes[0], true).await.unwrap_err().to_string().contains("too new"));
            w.isolate(&nodes[..1]);
            assert!(finish(w, nodes[0], true).await.is_err());
            assert_eq!(formats(w, &nodes), [BEFORE]);
        });
    });
}

fn force_past_a_site() {
    old_cluster(3, 2).run(async |w| {
        let (away, others) = (w.site(2), w.nodes_except(&w.site(2)));
        let bucket = w.create_bucket(others[0], "photos").await.unwrap();
        // The only copies of this one are in site 1 and the site that is about to go.
        w.isolate(&w.site(0));
        let kept = put_photo(w, away[0], &bucket, "kept").await.unwrap();
        w.net().heal();
        w.isolate(&away);

        let scenario = async || {
            install(w, &others, NEW).await;
            assert_eq!(finish(w, others[0], true).await.unwrap(), away);
            put_photo(w, others[1], &bucket, "newer").await.unwrap();
            w.net().heal();
            w.wait(120).await;
            for &node in &away {
                let advice = w.cluster(node).format_mismatch().expect("advice").to_string();
                assert!(advice.contains("Install the newer release"));
                assert_eq!(newer_records(w, node).await, 0);
                w.get_object(node, &bucket, "newer").await.expect_err("it is shut out");
                recover(w, others[0]).await;
                put_photo(w, node, &bucket, &format!("from outside {node:?}")).await.expect_err("it is shut out");
            }
            let keys = w.list_objects(others[0], &bucket).await.unwrap();
            assert!(!keys.iter().any(|key| key.starts_with("from outside")));
            install(w, &away, NEW).await;
        };
        under_load(w, &bucket, scenario).await;
        w.recover().await;
        w.converge().await;
        w.isolate(&w.site(1));
        assert_eq!(w.get_object(away[1], &bucket, "kept").await.unwrap(), Some(kept));
        assert!(w.get_object(away[0], &bucket, "newer").await.unwrap().is_some());
        assert_eq!((formats(w, &w.nodes()), w.cluster(away[0]).format_mismatch()), (vec![AFTER], None));
    });
}

#[test]
fn a_site_that_was_forced_past_is_told_and_loses_nothing() {
    needs_rule("format_spreads_with_every_message", force_past_a_site);
}

/// The switch comes while an old node's calls are on their way, in both directions.
#[test]
fn an_old_node_takes_in_nothing_after_the_switch() {
    needs_rule("newer_formats_are_refused", || {
        old_cluster(3, 1).run(async |w| {
            let [a, b, old] = w.nodes()[..] else { unreachable!() };
            let bucket = w.create_bucket(a, "photos").await.unwrap();
            install(w, &[a, b], NEW).await;
            w.isolate(&[old]);
            finish(w, a, true).await.unwrap();
            w.net().heal();
            w.net().cut(&[a], &[b]);
            put_photo(w, a, &bucket, "newer").await.expect_err("the old node is no second copy");
            assert_eq!(newer_records(w, old).await, 0);
        });
    });
}

#[test]
fn a_write_through_an_old_node_has_no_effect_after_the_switch() {
    needs_rule("old_release_has_no_effect", || {
        old_cluster(3, 1).run(async |w| {
            let [a, b, old] = w.nodes()[..] else { unreachable!() };
            install(w, &[a, b], NEW).await;
            w.wait(10).await;
            let _unasked = w.net().lose(Calls::named("AskRelease").to(old));
            finish(w, a, true).await.unwrap();
            w.put(old, "k").await.expect_err("it is shut out");
            assert_eq!((w.held(a, "k").await, w.held(b, "k").await), (None, None));
        });
    });
}

/// The node learns of the switch from the very write that brings it a newer record, and loses power at once.
fn go_back_after_the_first_newer_record() {
    old_cluster(3, 1).run(async |w| {
        let [a, b, c] = w.nodes()[..] else { unreachable!() };
        let bucket = w.create_bucket(a, "photos").await.unwrap();
        install(w, &[a, b, c], NEW).await;
        w.isolate(&[c]);
        finish(w, a, true).await.unwrap();
        w.net().heal();
        w.isolate(&[b]);
        w.until("a write reaches it", async || put_photo(w, a, &bucket, "newer").await.is_ok()).await;
        w.install_release(c, OLD).await;
        assert!(!w.is_running(c), "an old release runs on newer records");

        w.install_release(c, NEW).await;
        assert_eq!((w.cluster(c).format(), newer_records(w, c).await), (AFTER, 1));
    });
}

#[test]
fn a_disk_says_which_format_it_holds() {
    needs_rule("format_is_saved_with_its_first_row", go_back_after_the_first_newer_record);
}

#[test]
fn an_old_release_refuses_a_newer_disk() {
    needs_rule("newer_disk_is_refused", go_back_after_the_first_newer_record);
}

#[test]
fn an_empty_disk_does_not_switch_the_cluster_whatever_its_release() {
    needs_rule("empty_disk_raises_no_format", || {
        old_cluster(4, 1).run(async |w| {
            let [founder, b, c, _old] = w.nodes()[..] else { unreachable!() };
            install(w, &[b, c], NEW).await;
            w.wipe(founder);
            w.install_release(founder, NEXT).await;
            w.wait(60).await;
            assert_eq!(formats(w, &w.nodes()[1..]), [BEFORE]);
            assert!(w.cluster(founder).format_mismatch().unwrap().to_string().contains("still uses format"));

            w.wipe(founder);
            install(w, &[founder], NEW).await;
            w.recover().await;
            assert_eq!(formats(w, &w.nodes()), [BEFORE]);
        });
    });
}

/// A start takes this long with ten million objects on a spinning disk.
const SLOW_START: u64 = 4;

#[test]
fn with_a_site_away_requests_wait_for_a_planned_restart() {
    needs_rule("requests_wait_for_a_planned_restart", || {
        for seed in 0..4 {
            Setup { seed, fast_writes: true, ..Setup::default() }.run(async |w| {
                let [gateway, restarted, away] = w.nodes()[..] else { unreachable!() };
                let bucket = w.create_bucket(gateway, "photos").await.unwrap();
                w.isolate(&[away]);
                w.put_object(restarted, &bucket, "old").await.unwrap();
                w.wait(10).await;

                let stop =
                    w.on(restarted, |cluster| async move { cluster.announce_stop().map(Ok::<_, Failure>).await });
                let restart = async {
                    stop.await.unwrap();
                    w.crash(restarted);
                    w.wait(SLOW_START).await;
                    w.restart(restarted).await;
                };
                let requests = (0..40).map(async |number| {
                    tokio::time::sleep(Duration::from_millis(200 * number)).await;
                    let key = format!("new {number}");
                    let (put, get) = (w.put_object(gateway, &bucket, &key), w.get_object(gateway, &bucket, "old"));
                    let list = w.list_objects(gateway, &bucket);
                    futures::try_join!(put, get, list).unwrap_or_else(|error| panic!("request {number}: {error}"));
                });
                join(restart, join_all(requests)).await;
            });
        }
    });
}

/// Nodes go forward and back, crash and are cut off at random, and an operator forces the switch at a random moment.
#[test]
fn no_order_of_upgrades_and_faults_gives_a_wrong_answer_or_a_newer_record_to_an_old_release() {
    for seed in 0..6 {
        Setup { seed, ..old_cluster(4, 1) }.run(async |w| {
            let (nodes, bucket) = (w.nodes(), w.create_bucket(w.nodes()[0], "photos").await.unwrap());
            let scenario = async || {
                for step in 0..60 {
                    let node = w.dice().pick(&nodes);
                    match w.dice().within(0..=9) {
                        0..=3 => w.install_release(node, NEW).await,
                        4 => w.install_release(node, OLD).await,
                        5 => w.isolate(&[node]),
                        6 => w.heal().await,
                        7 => w.crash(node),
                        _ if step > 15 => drop(finish(w, node, true)),
                        _ => {}
                    }
                    drop(w.create_bucket(node, &format!("step-{step}")));
                    tokio::time::sleep(Duration::from_millis(w.dice().within(0..=3000))).await;
                    for &node in nodes.iter().filter(|&&node| w.is_running(node)) {
                        let (held, cluster) = (newer_records(w, node).await, w.cluster(node));
                        assert!(held == 0 || cluster.format() == AFTER);
                    }
                }
                w.heal().await;
                join_all(nodes.iter().map(|node| install(w, std::slice::from_ref(node), NEW))).await;
                w.until("the switch", async || formats(w, &nodes) == [AFTER]).await;
            };
            under_load(w, &bucket, scenario).await;
            w.recover().await;
            w.converge().await;
            for key in 0..=5 {
                w.get_object(nodes[0], &bucket, &format!("hot {key}")).await.unwrap();
            }
        });
    }
}
