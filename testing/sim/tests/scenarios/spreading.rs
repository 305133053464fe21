//! A bucket that is used through every site.

use std::{sync::Arc, time::Duration};

use cobble_model::NodeId;
use cobble_objects::Bucket;
use cobble_sim::{Setup, World, needs_rule};
use futures::future::join_all;
use tokio::time::sleep;

const SITES: usize = 8;
const READS_PER_SECOND: usize = 112;

fn shards_at_home(w: &World, bucket: &Arc<Bucket>) -> usize {
    let (home, layout) = (w.site(0)[0], w.layout());
    let record = w.known_record(home, bucket);
    record.shards().iter().filter(|&&shard| layout.placement(shard).unwrap().replicas.contains(&home)).count()
}

/// Reads through the gateways in turn, while the first site's line has a long queue.
async fn read_steadily(w: &World, bucket: &Arc<Bucket>, gateways: &[NodeId], seconds: u64) {
    let expected = w.get_object(gateways[0], bucket, "k").await.unwrap();
    for _ in 0..seconds {
        for (other, millis) in (1..SITES).flat_map(|other| [(other, 10), (other, 110)]) {
            w.net().set_round_trip(&w.site_name(0), &w.site_name(other), Duration::from_millis(millis));
        }
        let read = |&node| w.get_object(node, &w.known_record(node, bucket), "k");
        let reads = join_all(gateways.iter().cycle().take(READS_PER_SECOND).map(read));
        for found in tokio::join!(reads, sleep(Duration::from_secs(1))).0 {
            assert_eq!(found.unwrap(), expected);
        }
    }
}

async fn bucket_at_home(w: &World) -> Arc<Bucket> {
    w.wait(30).await;
    let bucket = w.create_bucket(w.site(0)[0], "news").await.unwrap();
    w.put_object(w.site(0)[0], &bucket, "k").await.unwrap();
    assert!(shards_at_home(w, &bucket) > 10);
    bucket
}

async fn keep_house(w: &World, bucket: &Arc<Bucket>) {
    let bucket = bucket.clone();
    w.as_member(w.site(1)[0], |objects| async move { objects.tidy(&bucket, objects.now()).await }).await.unwrap();
    w.buckets_have_moved().await;
}

fn setup() -> Setup {
    Setup { sites: SITES, partitions: 128, fast_writes: true, ..Setup::default() }
}

#[test]
fn a_bucket_leaves_a_home_whose_line_its_visitors_fill_and_returns_once_they_have_gone() {
    for rule in ["popular_bucket_leaves_its_home", "popular_bucket_stays_away"] {
        needs_rule(rule, || {
            setup().run(async |w| {
                let bucket = bucket_at_home(w).await;
                read_steadily(w, &bucket, &w.nodes_except(&w.site(0)), 200).await;
                w.buckets_have_moved().await;
                assert!(shards_at_home(w, &bucket) <= 10, "it has stayed");

                keep_house(w, &bucket).await;
                assert!(shards_at_home(w, &bucket) <= 10, "it has returned at once");
                w.wait(600).await;
                keep_house(w, &bucket).await;
                assert!(shards_at_home(w, &bucket) > 10, "it has not returned");
            })
        });
    }
}

#[test]
fn one_that_its_own_site_uses_as_much_stays() {
    setup().run(async |w| {
        let bucket = bucket_at_home(w).await;
        let (locals, visitors) = (w.site(0), w.nodes_except(&w.site(0)));
        tokio::join!(read_steadily(w, &bucket, &locals, 200), read_steadily(w, &bucket, &visitors, 200));
        w.buckets_have_moved().await;
        assert_eq!(w.known_record(locals[0], &bucket).shards(), bucket.shards());
    });
}
