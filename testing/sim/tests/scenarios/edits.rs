//! Changes of one object's tags and ACL that meet each other.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{BLOCK_SIZE, Kind, NodeId, PartitionId};
use cobble_objects::{Acl, Attributes, Bucket, INLINE_LIMIT, Tag};
use cobble_sim::{Calls, Setup, Started, World};
use futures::{TryStreamExt, future::join_all};

use crate::staging::collecting;

/// Gives the scenario two gateways that are no replicas. Then reads the object's bytes, and returns its attributes.
fn with_object(setup: Setup, size: usize, scenario: impl AsyncFnOnce(&World, &Arc<Bucket>, [NodeId; 2])) -> Attributes {
    Setup { sites: 5, partitions: 1, ..setup }.run(async |w| {
        let nodes = w.replicas("");
        let bucket = w.create_bucket(nodes[0], "photos").await.unwrap();
        let there = bucket.clone();
        let put =
            w.as_member(nodes[0], move |objects| async move { objects.put(&there, "k", vec![7; size].into()).await });
        put.await.unwrap();
        w.wait(5).await;
        let gateways = w.nodes_except(&nodes);
        scenario(w, &bucket, [gateways[0], gateways[1]]).await;
        let read = w.as_member(nodes[2], move |objects| async move {
            let object = objects.get(&bucket, "k").await?.unwrap();
            let pieces: Vec<Bytes> = objects.body(&object, 0..object.summary.size).try_collect().await?;
            assert_eq!(pieces.concat(), vec![7; size]);
            Ok(object.attributes)
        });
        read.await.unwrap()
    })
}

fn edit<F>(w: &World, node: NodeId, bucket: &Arc<Bucket>, change: F) -> impl Started<()> + use<F>
where
    F: Fn(&mut Attributes) + Send + Sync + 'static,
{
    let bucket = bucket.clone();
    w.as_member(node, |objects| async move {
        let seen = objects.get(&bucket, "k").await?.unwrap();
        objects.edit(&bucket, "k", seen, change).await
    })
}

fn tag(name: usize) -> impl Fn(&mut Attributes) + Send + Sync {
    move |attributes| {
        let tag = Tag { key: name.to_string(), value: String::new() };
        attributes.tags.retain(|other| *other != tag);
        attributes.tags.push(tag);
    }
}

fn has_tag(attributes: &Attributes, name: usize) -> bool {
    attributes.tags.iter().any(|tag| tag.key == name.to_string())
}

fn publish(attributes: &mut Attributes) {
    attributes.acl = Acl::PublicRead;
}

#[test]
fn an_edit_that_stalled_before_its_bid_finds_the_one_that_overtook_it() {
    // Which of the two ballots is the greater is a matter of chance.
    for seed in 0..16 {
        let attributes = with_object(Setup { seed, ..Setup::default() }, 3, async |w, bucket, [x, y]| {
            let stalled = w.net().hold(Calls::named("PrepareSwap").from(y));
            let second = edit(w, y, bucket, tag(0));
            stalled.catches(3).await;
            edit(w, x, bucket, publish).await.unwrap();
            stalled.release();
            second.await.unwrap();
        });
        assert_eq!((attributes.acl, attributes.tags.len()), (Acl::PublicRead, 1));
    }
}

#[test]
fn a_change_of_tags_takes_three_trips_whatever_the_size_and_the_age() {
    const TRIP: Duration = Duration::from_millis(200);
    for size in [3, 3 * BLOCK_SIZE] {
        with_object(collecting(), size, async |w, bucket, [x, _]| {
            w.replicas("").iter().for_each(|&replica| w.net().set_round_trip(&w.site_of(x), &w.site_of(replica), TRIP));
            // Between two rounds of the watermarks, which would outbid the ballot.
            let period = w.setup().tuning.collection_delay.as_micros() as u64;
            w.wait(60).await;
            tokio::time::sleep(Duration::from_micros(period * 3 / 2 - w.cluster(x).now().micros() % period)).await;
            let began = w.elapsed();
            edit(w, x, bucket, publish).await.unwrap();
            assert_eq!((w.elapsed() - began).div_duration_f64(TRIP) as u32, 3);
        });
    }
}

#[test]
fn a_crowd_of_edits_of_an_old_object_loses_nothing_and_leaves_nothing_behind() {
    let cases = (0..12).zip([3, INLINE_LIMIT + 1].into_iter().cycle());
    for (seed, size) in cases {
        let mut acknowledged = Vec::new();
        let attributes = with_object(Setup { seed, ..collecting() }, size, async |w, bucket, _| {
            w.wait(60).await;
            let edits = w.nodes().into_iter().enumerate().map(|(name, node)| edit(w, node, bucket, tag(name)));
            let outcomes = join_all(edits.collect::<Vec<_>>()).await;
            acknowledged.extend((0..outcomes.len()).filter(|&name| outcomes[name].is_ok()));

            w.wait(600).await;
            let entries = w.entries(w.replicas("")[0], PartitionId(0)).await;
            let of_ballots = [Kind::SWAP_PROMISE, Kind::LINEAGE];
            assert!(entries.iter().all(|(key, _)| !of_ballots.contains(&key.kind())));
        });
        let is_kept = |name: &usize| has_tag(&attributes, *name);
        assert!(acknowledged.len() > 1 && acknowledged.iter().all(is_kept), "{acknowledged:?} left {attributes:?}");
    }
}

#[test]
fn in_a_crowd_over_long_links_every_edit_is_answered_in_time() {
    with_object(Setup::default(), 3, async |w, bucket, _| {
        let (nodes, began) = (w.nodes(), w.elapsed());
        for (site, other) in (0..nodes.len()).flat_map(|site| (0..site).map(move |other| (site, other))) {
            w.net().set_round_trip(&w.site_name(site), &w.site_name(other), Duration::from_millis(300));
        }
        let edits: Vec<_> = (0..20).map(|name| edit(w, nodes[name % nodes.len()], bucket, tag(name))).collect();
        assert!(join_all(edits).await.iter().any(Result::is_ok));
        assert!(w.elapsed() - began < Duration::from_secs(21));
    });
}

#[test]
fn a_crowd_over_long_links_gets_some_edits_made_whatever_the_seed() {
    let made = |seed| {
        let mut made = 0;
        with_object(Setup { seed, ..Setup::default() }, 3, async |w, bucket, _| {
            let nodes = w.nodes();
            for (site, other) in (0..nodes.len()).flat_map(|site| (0..site).map(move |other| (site, other))) {
                w.net().set_round_trip(&w.site_name(site), &w.site_name(other), Duration::from_millis(300));
            }
            let edits = (0..20).map(|name| edit(w, nodes[name % nodes.len()], bucket, tag(name)));
            made = join_all(edits).await.into_iter().flatten().count();
        });
        made
    };
    let made: Vec<usize> = (0..50).map(made).collect();
    println!("{} edits were made: {made:?}", made.iter().sum::<usize>());
    assert!(!made.contains(&0));
}

#[test]
fn changes_lose_nothing_while_nodes_crash_and_sites_are_cut_off() {
    let mut total = 0;
    for seed in 0..40 {
        let mut acknowledged = Vec::new();
        let size = [3, INLINE_LIMIT + 1][seed as usize % 2];
        let setup = Setup { seed, fast_writes: true, ..collecting() };
        let attributes = with_object(setup, size, async |w, bucket, _| {
            let (nodes, mut edits) = (w.nodes(), Vec::new());
            let any_node = || nodes[w.dice().within(0..=nodes.len() - 1)];
            for name in 0..12 {
                edits.push(edit(w, any_node(), bucket, tag(name)));
                tokio::time::sleep(Duration::from_millis(w.dice().within(0..=1500))).await;
                match name % 4 {
                    1 if w.dice().within(0..=1) == 0 => w.crash(any_node()),
                    1 => w.isolate(&[any_node()]),
                    3 => w.heal().await,
                    _ => {}
                }
            }
            let outcomes = join_all(edits).await;
            acknowledged.extend((0..outcomes.len()).filter(|&name| outcomes[name].is_ok()));
            w.wait(60).await;
        });
        assert!(
            acknowledged.iter().all(|&name| has_tag(&attributes, name)),
            "seed {seed} lost one of {acknowledged:?}"
        );
        total += acknowledged.len();
    }
    assert!(total > 200, "only {total} edits were acknowledged");
}

#[test]
fn a_crowd_over_long_links_gets_all_its_swaps_made() {
    for seed in 0..12 {
        let attributes = with_object(Setup { seed, ..Setup::default() }, 3, async |w, bucket, _| {
            let nodes = w.nodes();
            for (site, other) in (0..nodes.len()).flat_map(|site| (0..site).map(move |other| (site, other))) {
                w.net().set_round_trip(&w.site_name(site), &w.site_name(other), Duration::from_millis(300));
            }
            let edits = (0..10).map(|name| edit(w, nodes[name % nodes.len()], bucket, tag(name)));
            join_all(edits).await.into_iter().for_each(Result::unwrap);
        });
        assert_eq!(attributes.tags.len(), 10);
    }
}
