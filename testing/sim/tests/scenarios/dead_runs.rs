//! A listing skips runs of deleted keys on which the replicas agree, and no others.

use std::{cell::Cell, sync::Arc};

use cobble_model::{mutation, ranges::only};
use cobble_objects::{Bucket, ListRequest, NewBucket, Objects, Versioning};
use cobble_sim::{Calls, Setup, World, fake::Image, needs_rule};
use futures::{
    StreamExt,
    future::{join, join_all},
    stream,
};

use crate::staging::{missing_writes, needs_rule_without, put_unknown_to, unknown_to, without};

async fn create(w: &World, shards: u16) -> (Arc<Objects>, Arc<Bucket>) {
    let (gateway, new) = (w.objects(w.nodes()[0]), NewBucket { shards: Some(shards), ..NewBucket::default() });
    let bucket = gateway.create_bucket("photos", "a member", new).await.unwrap();
    (gateway, bucket)
}

fn key(number: usize) -> String {
    format!("deleted/{number:0200}")
}

async fn delete_all(gateway: &Arc<Objects>, bucket: &Bucket, count: usize) {
    let delete = async |number| gateway.delete(bucket, &key(number)).await.unwrap();
    stream::iter(0..count).for_each_concurrent(50, delete).await;
}

/// All keys, and what the pages have cost.
async fn list(gateway: &Objects, bucket: &Bucket) -> (Vec<String>, u64) {
    let (mut keys, mut passed_over, mut next) = (Vec::new(), 0, Some(String::new()));
    while let Some(after) = next {
        let page = gateway.list(bucket, ListRequest { after, limit: 10, ..ListRequest::default() }).await.unwrap();
        keys.extend(page.items.into_iter().map(|(key, _)| key));
        (passed_over, next) = (passed_over + page.passed_over, page.next);
    }
    (keys, passed_over)
}

#[test]
fn deleted_keys_and_delete_markers_cross_no_line() {
    for (shards, is_versioned) in [(1, false), (4, true)] {
        needs_rule("listing_skips_dead_runs", || {
            Setup::default().run(async |w| {
                let (gateway, mut bucket) = create(w, shards).await;
                if is_versioned {
                    bucket = w.set_versioning(w.nodes()[0], &bucket, Versioning::Enabled).await.unwrap();
                }
                delete_all(&gateway, &bucket, 2000).await;
                gateway.put(&bucket, "kept", "body".into()).await.unwrap();
                w.wait(30).await;
                let (keys, passed_over) = list(&gateway, &bucket).await;
                assert_eq!(keys, ["kept"]);
                assert!(passed_over < 2000 * 200 / 8, "the deleted keys took {passed_over} bytes");
            })
        });
    }
}

#[test]
fn a_key_that_one_replica_holds_as_deleted_is_not_skipped() {
    needs_rule("sketch_ends_at_an_unknown_item", || {
        Setup::default().run(async |w| {
            let (gateway, bucket) = create(w, 1).await;
            delete_all(&gateway, &bucket, 1000).await;
            w.wait(30).await;
            let (_stopped, mut stored) = (w.stop_repair(), Vec::new());
            // Each is missed by another replica, so whichever answers first lacks one.
            for (node, number) in w.nodes().into_iter().zip((200..).step_by(90)) {
                let through = w.objects(w.nodes_except(&[node])[0]);
                let put = async || _ = through.put(&bucket, &key(number), "body".into()).await.unwrap();
                without(w, node, async || unknown_to(w, node, put).await).await;
                stored.push(key(number));
            }
            for node in w.nodes() {
                assert_eq!(list(&w.objects(node), &bucket).await.0, stored);
            }
            assert!(mutation::times("listing_skipped_a_dead_run") > 0);
        })
    });
}

#[test]
fn a_second_listing_recalls_runs_and_still_finds_a_key_that_was_stored_among_them() {
    needs_rule("change_forgets_its_run", || {
        Setup::default().run(async |w| {
            let (gateway, bucket) = create(w, 1).await;
            delete_all(&gateway, &bucket, 3000).await;
            w.wait(30).await;
            for _ in 0..2 {
                assert_eq!(list(&gateway, &bucket).await.0, [""; 0]);
            }
            assert!(mutation::times("listing_recalled_a_run") > 0);
            let stored = [1200, 1900, 2600].map(key);
            for key in &stored {
                gateway.put(&bucket, key, "body".into()).await.unwrap();
            }
            assert_eq!(list(&gateway, &bucket).await.0, stored);
        })
    });
}

/// Every hundredth key stays, so those must be found in the gaps. The judge sees all requests.
#[test]
fn a_listing_overtakes_keys_that_are_deleted_in_order_and_misses_none_among_them() {
    const KEYS: usize = 6000;
    let (name, stays) = (|number: usize| format!("{number:05}"), |number: usize| number % 100 == 99);
    needs_rule("listing_fills_its_gaps", || {
        Setup { partitions: 2, fast_writes: true, ..Setup::default() }.run(async |w| {
            let (nodes, is_over) = (w.nodes(), Cell::new(false));
            let put = async |number| _ = w.put(nodes[0], &name(number)).await.unwrap();
            stream::iter(0..KEYS).for_each_concurrent(200, put).await;
            w.wait(60).await;
            let deleting = async {
                let delete = async |number| w.delete(nodes[0], &name(number)).await.unwrap();
                stream::iter((0..KEYS).filter(|&number| !stays(number))).for_each_concurrent(200, delete).await;
                is_over.set(true);
            };
            let listing = async |&node| {
                let mut pages = 0;
                while !is_over.get() {
                    let page = w.list_page(node, "", None, None, 100).await.unwrap();
                    let shown = Vec::from_iter(page.found.into_iter().map(|(key, _)| key));
                    let due = (0..KEYS).filter(|&number| stays(number)).map(name);
                    assert!(due.take_while(|key| Some(key) <= shown.last()).all(|key| shown.contains(&key)));
                    pages += 1;
                }
                pages
            };
            let (pages, ()) = join(join_all(nodes.iter().map(listing)), deleting).await;
            assert!(pages.iter().all(|&pages| pages >= 3), "pages through each node: {pages:?}");
        })
    });
}

/// Repair is stopped, so the replicas differ at the end of the run as they do while it grows.
#[test]
fn what_follows_a_run_on_which_replicas_differ_is_not_asked_for_again() {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let ((gateway, bucket), [a, b, c]) = (create(w, 1).await, w.replicas(""));
        let put = async |number| _ = gateway.put(&bucket, &key(number), "body".into()).await.unwrap();
        stream::iter(0..360).for_each_concurrent(50, put).await;
        delete_all(&gateway, &bucket, 330).await;
        w.wait(30).await;
        let (_stopped, other) = (w.stop_repair(), w.objects(b));
        for number in [330, 331, 333] {
            without(w, a, async || other.delete(&bucket, &key(number)).await.unwrap()).await;
        }
        w.wait(30).await;
        let left = Vec::from_iter([332].into_iter().chain(334..360).map(key));
        without(w, c, async || assert_eq!(list(&w.objects(a), &bucket).await.0, left)).await;
        assert!(mutation::times("listing_crossed_a_gap") > 0);
    })
}

#[test]
fn a_replica_that_has_missed_many_deletions_is_left_out_unless_it_is_needed() {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let ((gateway, bucket), [a, b, c]) = (create(w, 1).await, w.replicas(""));
        let put = async |number| _ = gateway.put(&bucket, &key(number), "body".into()).await.unwrap();
        stream::iter(0..401).for_each_concurrent(50, put).await;
        w.wait(30).await;
        let _stopped = w.stop_repair();
        without(w, a, async || delete_all(&w.objects(b), &bucket, 400).await).await;
        w.wait(30).await;
        assert_eq!(list(&w.objects(a), &bucket).await.0, [key(400)]);
        assert!(mutation::times("listing_left_out_a_laggard") > 0);
        without(w, c, async || assert_eq!(list(&w.objects(a), &bucket).await.0, [key(400)])).await;
    })
}

/// It is the judge that objects, if the listing skips the key and the read finds it.
#[test]
fn a_deletion_that_only_one_replica_holds_is_written_back_and_not_skipped() {
    needs_rule_without("far_replica_sends_hashes", "dead_run_is_agreed", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let ([a, b, c], _stopped) = (w.replicas("k"), w.stop_repair());
            w.delete(a, "k").await.unwrap();
            w.wait(1).await;
            put_unknown_to(w, b, a).await;
            let missing = missing_writes(w, &[b, c]);
            w.delete(a, "k").await.unwrap_err();
            w.wait(10).await;
            drop(missing);
            without(w, c, async || w.list(a, "").await.unwrap()).await;
            without(w, a, async || w.get(c, "k").await.unwrap()).await;
        })
    });
}

/// Each name is still sound on two replicas.
#[test]
fn a_run_is_listed_though_two_replicas_are_damaged_at_different_names() {
    needs_rule("dead_run_ends_at_damage", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let (gateway, bucket) = create(w, 1).await;
            delete_all(&gateway, &bucket, 1000).await;
            gateway.put(&bucket, "kept", "body".into()).await.unwrap();
            w.wait(30).await;
            let ([a, b, c], _no_resync) = (w.replicas(""), w.net().lose(Calls::named("ReadExcerpt")));
            for (node, number) in [(a, 300), (b, 600)] {
                w.disk(node).tamper(|image| {
                    let is_lost =
                        |row: &[u8]| row[0] == b'x' || b"ev".contains(&row[0]) && row.ends_with(key(number).as_bytes());
                    let lost: Vec<_> = image.rows.keys().filter(|row| is_lost(row)).map(|row| only(row)).collect();
                    image.damage.unreadable.extend(lost);
                });
                w.salvage(node, &Image::default()).await;
                w.wait(10).await;
            }
            assert_eq!(list(&w.objects(c), &bucket).await.0, ["kept"]);
        })
    });
}
