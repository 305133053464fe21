//! Objects of one block: where they lie, and how their entry travels with the block.

use cobble_cluster::LastLook;
use cobble_model::{BLOCK_SIZE, BlockHash, Site, mutation};
use cobble_objects::Bucket;
use cobble_sim::{Calls, needs_rule};
use futures::StreamExt;
use tokio::time::sleep;

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);
const THUMBNAIL: usize = 40 << 10;

/// Runs a scenario in which each site is [`ROUND_TRIP`] times its number from the first one.
fn run(sites: usize, nodes_per_site: usize, scenario: impl AsyncFnOnce(&World, NodeId)) {
    run_with(ROUND_TRIP, sites, nodes_per_site, scenario);
}

fn run_with<T>(
    step: Duration,
    sites: usize,
    nodes_per_site: usize,
    scenario: impl AsyncFnOnce(&World, NodeId) -> T,
) -> T {
    Setup { sites, nodes_per_site, partitions: 256, fast_writes: true, ..Setup::default() }.run(async |w| {
        for site in 1..sites {
            w.net().set_round_trip(&w.site_name(0), &w.site_name(site), step * site as u32);
        }
        // It forgets the round trips that the seed drew, once no message is on its way at their speed.
        w.wait(2).await;
        w.restart(w.site(0)[0]).await;
        w.wait(40).await;
        scenario(w, w.site(0)[0]).await
    })
}

/// Writes `key`, with the name of its block as its body.
fn put(w: &World, node: NodeId, key: &str, bytes: Bytes) -> impl Started<()> + use<> {
    let key = w.key(key);
    let content = |block| Content { head: Bytes::new(), body: postcard::to_stdvec(&block).unwrap().into() };
    w.on(node, move |cluster| async move {
        let mut upload = cluster.begin_short_upload(key, SALT);
        let (block, start) = upload.put_with_entry(bytes, content, LastLook::default()).await?;
        upload.write(Write { start, ..Write::new(Some(content(block))) }).await?.done().map(drop)
    })
}

/// The blocks that the replicas of `key` name.
async fn named_blocks(w: &World, key: &str) -> Vec<BlockRef> {
    let mut named = Vec::new();
    for node in w.replicas(key) {
        let content = w.held(node, key).await.and_then(|entry| entry.content);
        named.extend(content.map(|content| postcard::from_bytes::<BlockRef>(&content.body).unwrap()));
    }
    named
}

async fn assert_no_entry_before_two_copies(w: &World, key: &str) {
    for block in named_blocks(w, key).await {
        assert!(copies(w, &block).len() >= 2, "an entry names a block that is only on {:?}", copies(w, &block));
    }
}

fn put_object(w: &World, node: NodeId, bucket: &Arc<Bucket>, key: usize, body: Bytes) -> impl Started<()> + use<> {
    let bucket = bucket.clone();
    w.as_member(node, move |objects| async move { objects.put(&bucket, &key.to_string(), body).await.map(drop) })
}

fn get_object(w: &World, node: NodeId, bucket: &Arc<Bucket>, key: usize) -> impl Started<Bytes> + use<> {
    let bucket = bucket.clone();
    w.as_member(node, move |objects| async move {
        let object = objects.get(&bucket, &key.to_string()).await?.unwrap();
        objects.body(&object, 0..object.summary.size).next().await.unwrap()
    })
}

#[test]
fn an_object_of_one_block_is_written_in_one_trip_and_read_in_one() {
    needs_rule("entry_travels_with_its_block", || {
        run(3, 2, async |w, node| {
            let bucket = w.create_bucket(node, "photos").await.unwrap();
            for (key, size) in [THUMBNAIL, BLOCK_SIZE - 8].repeat(4).into_iter().enumerate() {
                let (body, began) = (noise(w, 1, size).remove(0), w.elapsed());
                put_object(w, node, &bucket, key, body.clone()).await.unwrap();
                let written = w.elapsed();
                assert!(get_object(w, node, &bucket, key).await.unwrap() == body);
                let waits = [written - began, w.elapsed() - written];
                assert!(waits.iter().all(|&wait| wait < ROUND_TRIP * 2), "{waits:?}");
            }
        })
    });
}

#[test]
fn no_replica_has_the_entry_while_the_second_copy_of_its_block_waits_for_a_disk() {
    needs_rule("entry_follows_the_second_copy", || {
        run(3, 3, async |w, node| {
            let others = w.nodes_except(&[&w.replicas("k")[..], &w.site(0)].concat());
            others.iter().for_each(|&other| w.disk(other).slow_down(20));
            for bytes in noise(w, 8, THUMBNAIL) {
                let watch = async {
                    for _ in 0..100 {
                        assert_no_entry_before_two_copies(w, "k").await;
                        sleep(Duration::from_millis(5)).await;
                    }
                };
                tokio::join!(put(w, node, "k", bytes), watch).0.unwrap();
                w.wait(60).await;
            }
            assert!(mutation::times("entry_travelled_with_its_block") > 0);
        })
    });
}

#[test]
fn the_entry_is_not_forwarded_on_the_vote_of_a_disk_that_has_been_emptied_since() {
    needs_rule("entry_is_forwarded_on_a_quorum", || {
        run(3, 3, async |w, node| {
            for (key, bytes) in noise(w, 6, THUMBNAIL).into_iter().enumerate() {
                let (key, hash) = (key.to_string(), BlockHash::of(&SALT, &bytes));
                let mut doors: Vec<_> = w
                    .nodes_except(&w.site(0))
                    .into_iter()
                    .map(|to| (to, w.net().hold(Calls::named("HoldBlock").to(to))))
                    .collect();
                let write = put(w, node, &key, bytes);
                sleep(ROUND_TRIP).await;
                let has_it = |it: &NodeId| w.disk(*it).image().blocks.keys().any(|&(_, held)| held == hash);
                let first = w.site(0).into_iter().find(has_it).unwrap();
                let carrier = doors.iter().position(|(_, door)| door.caught() > 0).unwrap();
                if first != node {
                    let no_repair = w.net().lose(Calls::named("FetchBlock"));
                    w.pause(node);
                    w.wipe(first);
                    w.restart(first).await;
                    w.wait(60).await;
                    drop(doors.remove(carrier));
                    w.wait(2).await;
                    w.resume(node);
                    assert_no_entry_before_two_copies(w, &key).await;
                    drop(no_repair);
                }
                drop(doors);
                let _ = write.await;
                w.wait(120).await;
            }
        })
    });
}

#[test]
fn a_write_whose_forwarded_entry_was_read_and_overwritten_before_it_heard_of_it_does_not_come_back() {
    run(3, 1, async |w, node| {
        let unheard = w.net().hold(Calls::named("HoldBlock").replies());
        let write = put(w, node, "k", noise(w, 1, THUMBNAIL).remove(0));
        sleep(ROUND_TRIP).await;
        let (rival, key) = (w.site(1)[0], w.key("k"));
        let seen = w.on(rival, |cluster| async move { cluster.read(&key).await }).await.unwrap();
        assert!(seen.entry.is_some());
        delete(w, rival, "k").await.unwrap();
        drop(unheard);
        let _ = write.await;
        w.converge().await;
        assert_eq!(named_blocks(w, "k").await, []);
    });
}

#[test]
fn a_block_whose_entry_may_be_out_does_not_go_to_another_partition() {
    needs_rule("named_block_stays_put", || {
        run(3, 3, async |w, node| {
            let _no_repair = w.stop_repair();
            let broken = [1, 2].map(|site| w.site(site)[1..].to_vec()).concat();
            let _lost: Vec<_> = broken.iter().map(|&to| w.net().lose(Calls::named("HoldBlock").to(to))).collect();
            for (key, bytes) in noise(w, 12, THUMBNAIL).into_iter().enumerate() {
                // With a replica broken in each of two sites it may fail, as a small write would.
                let _ = put(w, node, &key.to_string(), bytes).await;
                assert_no_entry_before_two_copies(w, &key.to_string()).await;
                w.wait(30).await;
            }
        })
    });
}

#[test]
fn a_write_whose_second_site_is_cut_off_at_any_moment_goes_on_through_the_third() {
    for millis in [0, 20, 55, 70, 90] {
        run(3, 2, async |w, node| {
            let bytes = noise(w, 1, THUMBNAIL).remove(0);
            let write = put(w, node, "k", bytes.clone());
            sleep(Duration::from_millis(millis)).await;
            w.isolate(&w.site(1));
            write.await.unwrap();
            let named = named_blocks(w, "k").await;
            assert!(named.len() >= 2 && named.iter().all(|block| *block == named[0]));
            assert_eq!(read(w, w.site(2)[0], &named[..1]).await.unwrap(), [bytes]);
        });
    }
}

fn blocks_in(w: &World, site: &Site) -> usize {
    w.nodes().into_iter().filter(|&node| w.site_of(node) == *site).map(|node| blocks_on(w, node)).sum()
}

/// The site that has the fewest partitions in common with `home`, but no fewer than the mean. A block can lie in two
/// sites only if one of its candidates does, so between sites that share few partitions it often cannot.
fn site_with_an_average_share_in_common(w: &World, home: usize) -> usize {
    let (layout, others) = (w.layout(), (0..w.setup().sites).filter(|&site| site != home));
    let shared = |site| {
        let pair = [home, site].map(|site| w.site(site)[0]);
        layout.placements.iter().filter(|at| pair.iter().all(|node| at.replicas.contains(node))).count()
    };
    let mean = others.clone().map(shared).sum::<usize>().div_ceil(others.clone().count());
    others.filter(|&site| shared(site) >= mean).min_by_key(|&site| shared(site)).unwrap()
}

#[test]
fn blocks_that_come_through_a_far_site_lie_in_their_buckets_home_too() {
    needs_rule("blocks_lie_near_their_home", || {
        twelve_sites().run(async |w| {
            w.wait(30).await;
            let bucket = w.create_bucket(w.site(0)[0], "photos").await.unwrap();
            w.wait(30).await;
            let far = site_with_an_average_share_in_common(w, 0);
            for (key, body) in noise(w, 40, THUMBNAIL).into_iter().enumerate() {
                put_object(w, w.site(far)[0], &bucket, key, body).await.unwrap();
            }
            w.converge().await;
            let [at_home, at_gateway] = [0, far].map(|site| blocks_in(w, &w.site_name(site)));
            assert!(at_home >= 32 && at_gateway >= 39, "{at_home} and {at_gateway} of 40");
        })
    });
}

#[test]
fn blocks_lie_in_their_buckets_home_where_they_can_however_little_it_shares_with_their_gateway() {
    twelve_sites().run(async |w| {
        w.wait(30).await;
        let pair @ [home, far] = [0, 7].map(|site| w.site(site)[0]);
        let bucket = w.create_bucket(home, "photos").await.unwrap();
        w.wait(30).await;
        for (key, body) in noise(w, 40, THUMBNAIL).into_iter().enumerate() {
            put_object(w, far, &bucket, key, body).await.unwrap();
        }
        w.converge().await;
        let (layout, at_gateway) = (w.layout(), w.disk(far).image().blocks);
        let is_in_both = |at: &cobble_model::PartitionId| {
            pair.iter().all(|node| layout.placements[usize::from(at.0)].replicas.contains(node))
        };
        let can = at_gateway.keys().filter(|(_, hash)| hash.candidates(w.setup().partitions).iter().any(is_in_both));
        let (can, at_home, at_gateway) = (can.count(), blocks_on(w, home), at_gateway.len());
        assert!(at_home * 40 >= can * 32 && at_gateway >= 39, "{at_home} of {can}, and {at_gateway} of 40");
    });
}

/// Uploads 100 blocks through the first of six sites, while the last `away` of them are down. Returns how many each of
/// the others then holds, the nearest first. Each block takes a hundredth of their disks.
fn fill_small_disks(step: Duration, away: usize) -> Vec<usize> {
    run_with(step, 6, 1, async |w, node| {
        for other in w.nodes_except(&[node]) {
            w.set_capacity(other, 20 << 20).await;
        }
        w.wait(40).await;
        let bucket = w.create_bucket(node, "photos").await.unwrap();
        (6 - away..6).for_each(|site| w.crash(w.site(site)[0]));
        w.wait(20).await;
        for (key, body) in noise(w, 100, LARGE).into_iter().enumerate() {
            put_object(w, node, &bucket, key, body).await.unwrap();
        }
        w.heal().await;
        w.converge().await;
        (1..6 - away).map(|site| blocks_in(w, &w.site_name(site))).collect()
    })
}

#[test]
fn the_nearest_site_does_not_fill_up_before_the_others() {
    needs_rule("blocks_spare_a_fuller_disk", || {
        let held = fill_small_disks(ROUND_TRIP / 2, 0);
        assert!(held.iter().all(|blocks| (20..=50).contains(blocks)), "{held:?}");
    });
}

/// The simulated jitter of a link of over 300 ms can look like a queue, which blocks avoid.
#[test]
fn nor_does_it_where_the_furthest_links_look_queued() {
    let held = fill_small_disks(ROUND_TRIP, 0);
    assert!(held[0] <= 60, "{held:?}");
}

#[test]
fn nor_does_it_while_an_empty_site_is_away() {
    needs_rule("blocks_spare_the_fullest_disk_most", || {
        let held = fill_small_disks(ROUND_TRIP / 2, 1);
        assert!(held.iter().all(|blocks| (30..=60).contains(blocks)), "{held:?}");
    });
}
