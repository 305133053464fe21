//! The first pass of new lifecycle rules in an outage.

use std::sync::Arc;

use cobble_model::NodeId;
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
fn outage(node_restarts: bool) {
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
        if node_restarts {
            w.crash(node);
            w.restart(node).await;
        }
        w.wait(200).await;
        w.heal().await;
        w.wait(120).await;
        for bucket in ruled {
            assert_eq!(usage(w, node, bucket).await.objects, 0, "the objects have not expired");
            put(w, node, bucket, 0, 10).await.unwrap();
            w.wait(15).await;
            assert_eq!(usage(w, node, bucket).await.objects, 1, "the pass is made again and again");
        }
    });
}

#[test]
fn a_first_pass_outlasts_an_outage() {
    needs_rule("outage_costs_no_pass", || outage(false));
}

#[test]
fn so_does_one_whose_register_has_no_quorum() {
    needs_rule("unregistered_pass_is_owed", || outage(false));
}

/// Known issue 843.
#[test]
fn also_if_its_node_restarts_meanwhile() {
    known_issue(Shows::Always, "have not expired", || outage(true));
}
