//! What keeps a large bucket cheap: sketches, folders that are told of, bulk work, and hints for the sweep.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_cluster::Tuning;
use cobble_model::{NodeId, mutation, shard_move::Stage};
use cobble_objects::{Acl, Bucket, DAY, Doomed, Expiry, ListRequest, NewBucket, Rule};
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::{StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep};

use crate::staging::{needs_rule_without, set_round_trip, unknown_to, without};

const TRIP: Duration = Duration::from_millis(100);

async fn with_even_links(w: &World, trip: Duration) {
    for one in w.nodes() {
        w.nodes_except(&[one]).into_iter().for_each(|other| set_round_trip(w, one, other, trip.as_millis() as u64));
    }
    w.wait(60).await;
}

/// Each object's body is its key.
async fn filled(w: &World, name: &str, shards: u16, keys: &[String]) -> Arc<Bucket> {
    let (gateway, new) = (w.objects(w.nodes()[0]), NewBucket { shards: Some(shards), ..NewBucket::default() });
    let bucket = gateway.create_bucket(name, "a member", new).await.unwrap();
    let put = async |key: &String| _ = gateway.put(&bucket, key, key.clone().into()).await.unwrap();
    stream::iter(keys).for_each_concurrent(100, put).await;
    w.wait(30).await;
    bucket
}

fn keys(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("photos/{number:05}.jpg")).collect()
}

/// The keys and folders of the first page, and the bytes between sites.
async fn first_page(w: &World, node: NodeId, bucket: &Arc<Bucket>, delimiter: &str) -> (Vec<String>, u64) {
    let sent = || {
        w.net()
            .traffic(|from, to, name| from != to && ["Range", "Sketch", "SketchUntil", "FoundFolders"].contains(&name))
    };
    let (before, request) =
        (sent(), ListRequest { delimiter: delimiter.into(), limit: 1000, ..ListRequest::default() });
    let page = w.objects(node).list(&w.known_record(node, bucket), request).await.unwrap();
    let names = BTreeSet::from_iter(page.items.into_iter().map(|(key, _)| key).chain(page.prefixes));
    (names.into_iter().collect(), sent().bytes - before.bytes)
}

#[test]
fn a_page_of_keys_brings_only_hashes_from_other_sites() {
    needs_rule("far_replica_sends_hashes", || {
        Setup { partitions: 16, ..Setup::default() }.run(async |w| {
            let bucket = filled(w, "photos", 16, &keys(2000)).await;
            let (listed, bytes) = first_page(w, w.nodes()[1], &bucket, "").await;
            assert_eq!(listed, keys(1000));
            assert!(bytes < 32_000, "it took {bytes} bytes");
        })
    });
}

#[test]
fn a_key_that_the_gateway_knows_only_by_its_hash_is_listed() {
    needs_rule("sketch_ends_at_an_unknown_item", || {
        Setup::default().run(async |w| {
            let (missed, known): (Vec<_>, Vec<_>) = keys(30).into_iter().partition(|key| key.ends_with("5.jpg"));
            let (bucket, _stopped) = (filled(w, "photos", 1, &known).await, w.stop_repair());
            for (node, key) in w.nodes().into_iter().zip(missed) {
                let through = w.objects(w.nodes_except(&[node])[0]);
                let put = async || _ = through.put(&bucket, &key, "body".into()).await.unwrap();
                without(w, node, async || unknown_to(w, node, put).await).await;
            }
            w.wait(10).await;
            for node in w.nodes() {
                assert_eq!(first_page(w, node, &bucket, "").await.0, keys(30));
            }
        })
    });
}

/// Between the large folders lie keys, folders of one key, and folders whose only key was deleted.
#[test]
fn each_folder_is_sent_by_few_shards_and_none_is_missed_even_if_no_replica_is_told_of_them() {
    needs_rule("found_folders_are_not_sent_again", || {
        Setup { partitions: 48, fast_writes: true, ..Setup::default() }.run(async |w| {
            let large = (0..300).flat_map(|folder| (0..40).map(move |number| format!("{folder:03}/{number}")));
            let rare = |end: &'static str| (0..300).step_by(7).map(move |number| format!("{number:03}{end}"));
            let kept = Vec::from_iter(large.chain(rare(".txt")).chain(rare("-rare/one")));
            let (bucket, node) = (filled(w, "photos", 48, &kept).await, w.nodes()[1]);
            join_all(rare("-gone/one").map(async |key| w.objects(node).delete(&bucket, &key).await.unwrap())).await;
            w.wait(30).await;
            let expected = BTreeSet::from_iter(kept.iter().flat_map(|key| key.split_inclusive('/').next()));

            let _all_sent_whole = mutation::without("far_replica_sends_hashes");
            let (listed, bytes) = first_page(w, node, &bucket, "/").await;
            assert_eq!(listed, Vec::from_iter(expected));
            assert!(bytes < 300_000, "it took {bytes} bytes");
            let _untold = w.net().lose(Calls::named("FoundFolders"));
            assert_eq!(first_page(w, node, &bucket, "/").await.0, listed);
        })
    });
}

const MANY: usize = 4000;

/// Whether a job took fewer trips than batches of 32 would, one after another.
fn is_quick(began: Instant, trips_each: u32) -> bool {
    began.elapsed() < TRIP * trips_each * (MANY / 32) as u32 / 2
}

#[test]
fn thousands_of_objects_are_moved_and_deleted_by_force_in_few_trips() {
    needs_rule("long_jobs_go_in_bulk", || {
        Setup { sites: 4, fast_writes: true, ..Setup::default() }.run(async |w| {
            with_even_links(w, TRIP).await;
            let (bucket, node) = (filled(w, "photos", 2, &keys(MANY)).await, w.nodes()[0]);
            w.move_bucket(node, &bucket, 8).await.unwrap();
            let stage = || w.known_record(node, &bucket).moving_to().map(|(stage, _)| stage);
            w.until("it is copying", async || stage() == Some(Stage::Copying)).await;
            let began = Instant::now();
            w.until("it has moved", async || stage().is_none()).await;
            assert!(is_quick(began, 4), "the move took {:?}", began.elapsed());

            let (gateway, moved) = (w.objects(w.nodes()[1]), w.known_record(node, &bucket));
            let read = async |key: String| {
                assert_eq!(gateway.get(&moved, &key).await.unwrap().unwrap().inline().unwrap(), &key)
            };
            stream::iter(keys(MANY)).for_each_concurrent(100, read).await;

            let began = Instant::now();
            gateway.delete_by_force(Doomed::Bucket { name: moved.name.clone(), id: moved.id }).await.unwrap();
            w.until("it is gone", async || gateway.forced_deletions().is_empty()).await;
            assert!(is_quick(began, 2), "the deletion took {:?}", began.elapsed());
        })
    });
}

fn expiring() -> Vec<Rule> {
    vec![Rule { expiry: Some(Expiry::AfterDays(1)), ..Rule::default() }]
}

async fn count(w: &World, bucket: &Bucket) -> u64 {
    w.objects(w.nodes()[1]).bucket_usage(bucket).await.unwrap().objects
}

/// The scenario begins with the pass.
fn while_thousands_expire(scenario: impl AsyncFnOnce(&World, Arc<Bucket>)) {
    Setup { sites: 4, fast_writes: true, ..Setup::default() }.run(async |w| {
        with_even_links(w, TRIP).await;
        let (bucket, tidier) = (filled(w, "photos", 4, &keys(MANY)).await, w.nodes()[0]);
        let ruled = w.objects(tidier).configure(&bucket, |it| it.lifecycle = expiring()).await.unwrap();
        let _pass = w.as_member(tidier, |it| async move { it.tidy(&ruled, it.now() + 3 * DAY).await });
        scenario(w, bucket).await;
    })
}

#[test]
fn thousands_of_objects_expire_in_few_trips() {
    needs_rule("long_jobs_go_in_bulk", || {
        while_thousands_expire(async |w, bucket| {
            let began = Instant::now();
            w.until("all have expired", async || count(w, &bucket).await == 0).await;
            assert!(is_quick(began, 6), "it took {:?}", began.elapsed());
        })
    });
}

#[test]
fn bundles_that_are_held_up_at_any_step_delete_nothing_once_their_rule_is_removed() {
    needs_rule("recall_buries_deletions", || {
        for trips in [0, 3, 6] {
            while_thousands_expire(async |w, bucket| {
                w.until("many batches are under way", async || count(w, &bucket).await < MANY as u64 - 300).await;
                sleep(TRIP * trips).await;
                let (held, member) = (w.net().hold(Calls::named("Bundle").from(w.nodes()[0])), w.nodes()[1]);
                w.objects(member)
                    .configure_lifecycle(&bucket, &bucket.owner_as_spender(), |it| it.lifecycle.clear())
                    .await
                    .unwrap();
                let is_there = async |key: String| w.objects(member).get(&bucket, &key).await.unwrap().is_some();
                let left = async || stream::iter(keys(MANY)).map(is_there).buffered(500).collect::<Vec<_>>().await;
                let before = left().await;
                held.release();
                w.wait(60).await;
                assert!(before.contains(&true) && left().await == before);
            });
        }
    });
}

#[test]
fn a_small_bucket_expires_while_long_passes_are_held_up() {
    needs_rule("long_pass_steps_aside", || {
        Setup { fast_writes: true, ..Setup::default() }.run(async |w| {
            let (gateway, _held) = (w.objects(w.nodes()[0]), w.net().hold(Calls::named("Bundle")));
            let long_ago =
                vec![Rule { expiry: Some(Expiry::At(cobble_model::Date::from_micros(0))), ..Rule::default() }];
            let expire = async |bucket: Arc<Bucket>| {
                gateway
                    .configure_lifecycle(&bucket, &bucket.owner_as_spender(), |it| it.lifecycle = long_ago.clone())
                    .await
                    .unwrap();
            };
            let small = filled(w, "small", 1, &keys(10)).await;
            let large = join_all((0..4).map(async |number| filled(w, &format!("large{number}"), 1, &keys(100)).await));
            join_all(large.await.into_iter().map(expire)).await;
            w.wait(10).await;
            expire(small.clone()).await;
            w.wait(15).await;
            assert_eq!(count(w, &small).await, 0);
        })
    });
}

#[test]
fn no_change_of_an_acl_fails_while_its_bucket_moves_over_the_longest_links() {
    needs_rule("old_set_outlasts_its_swaps", || {
        Setup { sites: 4, fast_writes: true, ..Setup::default() }.run(async |w| {
            with_even_links(w, TRIP / 5).await;
            let (near, far) = (w.nodes()[0], w.nodes()[3]);
            w.nodes_except(&[far]).into_iter().for_each(|other| set_round_trip(w, far, other, 300));
            let bucket = filled(w, "photos", 4, &keys(40)).await;
            for shards in [2, 1] {
                w.move_bucket(near, &bucket, shards).await.unwrap();
                let keep_changing = async |key: String| {
                    while w.known_record(near, &bucket).moving_to().is_some() {
                        sleep(w.dice().millis(0..=300)).await;
                        let (gateway, bucket) = (w.objects(far), w.known_record(far, &bucket));
                        let object = gateway.get(&bucket, &key).await.unwrap().unwrap();
                        gateway.edit(&bucket, &key, object, |it| it.acl = Acl::PublicRead).await.unwrap();
                    }
                };
                join_all(keys(40).into_iter().map(keep_changing)).await;
            }
        })
    });
}

#[test]
fn hints_alone_free_the_blocks_of_deleted_objects_and_so_does_the_sweep_alone() {
    let tuning = Tuning { collection_delay: Duration::from_secs(5), ..Tuning::default() };
    let scenario = || {
        Setup { sites: 5, tuning: tuning.clone(), ..Setup::default() }.run(async |w| {
            let (bucket, gateway) = (filled(w, "photos", 4, &[]).await, w.objects(w.nodes()[0]));
            for (key, byte) in keys(10).iter().zip(0..) {
                gateway.put(&bucket, key, vec![byte; 20_000].into()).await.unwrap();
            }
            for key in &keys(6)[1..] {
                gateway.delete(&bucket, key).await.unwrap();
            }
            gateway.put(&bucket, &keys(1)[0], "small".into()).await.unwrap();
            let blocks = || w.nodes().into_iter().map(|node| w.disk(node).image().blocks.len()).sum::<usize>();
            w.until("six objects' blocks are freed", async || blocks() == 3 * 4).await;
        })
    };
    needs_rule_without("sweep_checks_every_reference", "sweep_follows_hints", scenario);
    needs_rule_without("sweep_follows_hints", "sweep_checks_every_reference", scenario);
}
