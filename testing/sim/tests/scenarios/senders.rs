//! Which replica sends a read's body: the one in the bucket's home, the reader's own if it has it in memory, and only one.

use std::{sync::Arc, time::Duration};

use cobble_cluster::Tuning;
use cobble_model::NodeId;
use cobble_objects::{Bucket, Versioning};
use cobble_sim::{Setup, World, needs_rule};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::{
    lines::{count_bodies, keys, noise, press_first_site, read, sites, write},
    staging::{missing_writes, set_round_trip},
};

const SEEK: Duration = Duration::from_millis(20);

/// Makes a bucket in the first site, with objects that no gateway remembers, and has all disks spin.
async fn cold_bucket(w: &World, objects: u32) -> Arc<Bucket> {
    let (nodes, home) = (w.nodes(), w.site(0)[0]);
    for (index, &node) in nodes.iter().enumerate() {
        nodes[..index].iter().for_each(|&other| set_round_trip(w, node, other, 60));
    }
    w.use_small_bodies();
    let bucket = w.create_bucket(home, "photos").await.unwrap();
    for some in (0..objects).collect::<Vec<_>>().chunks(100) {
        try_join_all(some.iter().map(|key| w.put_object(home, &bucket, &key.to_string()))).await.unwrap();
    }
    for &node in &nodes {
        w.crash(node);
        w.restart(node).await;
    }
    w.wait(60).await;
    nodes.iter().for_each(|&node| w.disk(node).spin(SEEK));
    bucket
}

async fn read_objects(w: &World, node: NodeId, bucket: &Arc<Bucket>, keys: std::ops::Range<u32>, per_s: u32) {
    let read = async |(turn, key): (u32, u32)| {
        sleep(Duration::from_secs(1) * turn / per_s).await;
        assert!(w.get_object(node, bucket, &key.to_string()).await.unwrap().is_some());
    };
    join_all((0..).zip(keys).map(read)).await;
}

/// Those at home, and those elsewhere.
fn seeks(w: &World) -> (u64, u64) {
    let of = |nodes: Vec<NodeId>| nodes.into_iter().map(|node| w.disk(node).seeks()).sum();
    (of(w.site(0)), of(w.nodes_except(&w.site(0))))
}

/// Each node reads 60 objects. Until it has heard of their disks, it asks the nearest replicas.
async fn assert_that_the_home_seeks(w: &World, bucket: &Arc<Bucket>, readers: &[NodeId]) {
    for &node in readers {
        read_objects(w, node, bucket, 0..60, 10).await;
    }
    let (at_home, elsewhere) = seeks(w);
    assert!(at_home > elsewhere * 5, "{at_home} seeks at home, and {elsewhere} elsewhere");
}

#[test]
fn the_replica_in_a_buckets_home_sends_its_bodies_to_every_site() {
    needs_rule("home_sends_the_body", || {
        sites(4).run(async |w| assert_that_the_home_seeks(w, &cold_bucket(w, 60).await, &w.nodes()).await)
    });
}

#[test]
fn it_does_so_while_the_partitions_move() {
    sites(3).run(async |w| {
        let (bucket, readers) = (cold_bucket(w, 60).await, w.nodes());
        let learner = w.add_node(1).await;
        w.until("the new node is ready", async || w.is_ready(learner)).await;
        let _no_joins = w.stop_repair();
        w.remove(readers[0], &[w.site(1)[0]]).await.unwrap();
        w.wait(5).await;
        assert_that_the_home_seeks(w, &bucket, &readers).await;
    });
}

#[test]
fn a_home_whose_disk_cannot_keep_up_shares_its_reads_and_none_is_refused() {
    sites(3).run(async |w| {
        let bucket = cold_bucket(w, 1500).await;
        // Twice what one disk can do.
        read_objects(w, w.site(0)[0], &bucket, 0..1500, 100).await;
        let (at_home, elsewhere) = seeks(w);
        assert!(at_home > 650 && at_home + elsewhere < 1575, "{at_home} seeks at home, and {elsewhere} elsewhere");
    });
}

#[test]
fn a_body_that_the_readers_site_has_in_memory_crosses_no_line() {
    needs_rule("own_site_sends_what_it_has_in_memory", || {
        let tuning = Tuning { least_read_time: SEEK, ..sites(3).tuning };
        Setup { tuning, ..sites(3) }.run(async |w| {
            press_first_site(w, Duration::ZERO).await;
            let stored = join_all(keys(w, true).map(async |key| (write(w, w.site(1)[0], &key).await, key))).await;
            w.wait(2).await;
            w.get(w.site(0)[0], "absent").await.unwrap();
            let received = count_bodies(w, false, &["Read"]);
            for (body, key) in stored {
                assert_eq!(read(w, w.site(0)[0], &key).await, body);
            }
            assert_eq!(received(), 0);
        })
    });
}

#[test]
fn a_sender_that_is_behind_is_not_asked_for_its_old_body_again() {
    needs_rule("second_attempt_brings_one_body", || {
        let tuning = Tuning { least_read_time: SEEK, ..sites(4).tuning };
        Setup { fast_writes: false, tuning, ..sites(4) }.run(async |w| {
            press_first_site(w, Duration::ZERO).await;
            let (reader, key) = (w.site(0)[0], keys(w, false).next().unwrap());
            let [behind, near, far] = w.replicas(&key);
            [(near, 60), (far, 120)].into_iter().for_each(|(node, millis)| set_round_trip(w, reader, node, millis));
            write(w, near, &key).await;
            w.wait(30).await;
            let (_no_repair, missed) = (w.stop_repair(), missing_writes(w, &[behind]));
            let body = write(w, near, &key).await;
            w.wait(30).await;
            drop(missed);
            // The reader hears that the disks are slow.
            for absent in keys(w, false).skip(1) {
                w.get(reader, &absent).await.unwrap();
            }
            let (received, key, home) = (count_bodies(w, false, &["Read"]), w.key(&key), w.site_of(behind));
            let found = w.on(reader, |cluster| async move { cluster.read_homed(&key, Some(&home.0)).await });
            assert_eq!(found.await.unwrap().entry.unwrap().content.unwrap().body, body);
            assert_eq!(received(), 2);
        })
    });
}

#[test]
fn a_thin_site_shares_the_bodies_of_a_bucket_that_was_given_versioning() {
    needs_rule("sealed_bucket_uses_the_sites_cache", || {
        Setup { nodes_per_site: 2, ..sites(7) }.run(async |w| {
            let writer = w.site(1)[0];
            w.nodes_except(&w.site(0)).into_iter().for_each(|node| set_round_trip(w, w.site(0)[0], node, 300));
            w.wait(60).await;
            let bucket = w.create_bucket(writer, "photos").await.unwrap();
            w.put_object(writer, &bucket, "earlier").await.unwrap();
            let bucket = w.set_versioning(writer, &bucket, Versioning::Enabled).await.unwrap();
            for key in 0..20 {
                let (bucket, body) = (bucket.clone(), noise(w, 8000));
                let put =
                    w.as_member(
                        writer,
                        move |objects| async move { objects.put(&bucket, &key.to_string(), body).await },
                    );
                put.await.unwrap();
            }
            w.wait(30).await;
            press_first_site(w, Duration::from_millis(10)).await;
            let received = count_bodies(w, false, &["Read"]);
            let mut after_each = Vec::new();
            for node in w.site(0) {
                for key in 0..20 {
                    let bucket = bucket.clone();
                    let get =
                        w.as_member(node, move |objects| async move { objects.get(&bucket, &key.to_string()).await });
                    assert!(get.await.unwrap().is_some());
                }
                after_each.push(received());
            }
            assert!(after_each[0] >= 5 && after_each[1] <= after_each[0] + 2, "{after_each:?} bodies");
        })
    });
}
