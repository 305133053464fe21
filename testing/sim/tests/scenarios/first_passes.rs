//! The first pass of new lifecycle rules, in an outage and before the switch to format 9.

use std::sync::Arc;

use cobble_model::{Format, NodeId};
use cobble_objects::{Bucket, Date, Expiry, Rule};
use cobble_sim::{Setup, Shows, World, known_issue, needs_rule};

use crate::quotas::{put, usage};

async fn expire_all(w: &World, node: NodeId, bucket: &Arc<Bucket>) -> bool {
    let (long_ago, bucket) = (Rule { expiry: Some(Expiry::At(Date::UNIX_EPOCH)), ..Rule::default() }, bucket.clone());
    let change = w.as_member(node, |objects| async move {
        objects
            .configure_lifecycle(&bucket, &bucket.owner_as_spender(), |it| it.lifecycle = vec![long_ago.clone()])
            .await
    });
    change.await.is_ok()
}

/// The rules of 24 buckets are put while two of five sites are away. Some passes then lack a quorum, and some registers.
fn outage() {
    Setup { sites: 5, partitions: 16, ..Setup::default() }.run(async |w| {
        let ([node, away @ ..], mut buckets) = (w.replicas(""), Vec::new());
        for number in 0..24 {
            let bucket = w.create_bucket(node, &format!("bucket{number}")).await.unwrap();
            for key in 0..5 {
                put(w, node, &bucket, key, 10).await.unwrap();
            }
            buckets.push(bucket);
        }
        away.iter().for_each(|&node| w.crash(node));
        w.wait(10).await;
        let mut ruled = Vec::new();
        for bucket in &buckets {
            ruled.extend(expire_all(w, node, bucket).await.then_some(bucket));
        }
        assert!(!ruled.is_empty());
        w.wait(200).await;
        w.heal().await;
        w.wait(120).await;
        for bucket in ruled {
            assert_eq!(usage(w, node, bucket).await.objects, 0);
            put(w, node, bucket, 0, 10).await.unwrap();
            w.wait(15).await;
            assert_eq!(usage(w, node, bucket).await.objects, 1, "the pass is made again and again");
        }
    });
}

#[test]
fn a_first_pass_outlasts_an_outage() {
    needs_rule("outage_costs_no_pass", outage);
}

#[test]
fn so_does_one_whose_register_has_no_quorum() {
    needs_rule("unregistered_pass_is_owed", outage);
}

fn stop_before_the_switch(comes_back: bool) {
    let mut setup = Setup { partitions: 1, ..Setup::default() };
    setup.tuning.newest_format = Format::RELEASE_0_4;
    setup.run(async |w| {
        let [a, b, _] = w.replicas("");
        let bucket = &w.create_bucket(a, "photos").await.unwrap();
        put(w, a, bucket, 0, 10).await.unwrap();
        w.wait(60).await;
        assert!(expire_all(w, b, bucket).await);
        w.crash(b);
        if comes_back {
            w.restart(b).await;
        }
        w.wait(120).await;
        assert!(usage(w, a, bucket).await.objects == 0, "the object has not expired");

        put(w, a, bucket, 0, 10).await.unwrap();
        w.wait(120).await;
        assert_eq!(usage(w, a, bucket).await.objects, 1, "the pass is made again and again");
    });
}

#[test]
fn before_the_switch_it_outlasts_a_restart_of_its_node() {
    needs_rule("start_owes_recent_passes", || stop_before_the_switch(true));
}

/// Known issue 843.
#[test]
fn before_the_switch_it_outlasts_the_death_of_its_node() {
    known_issue(Shows::Always, "has not expired", || stop_before_the_switch(false));
}
