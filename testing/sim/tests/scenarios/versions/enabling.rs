//! Enabling and suspending, beside gateways that have not heard and plain writes that have not ended.

use std::time::Duration;

use cobble_cluster::Tuning;
use cobble_model::{Entry, Format, Key, Kind, NodeId, PartitionId, Stamp, shard_move::Stage};
use cobble_objects::{Condition, Error, ListRequest, VersionId, Versioning};
use cobble_sim::{Setup, needs_rule};
use futures::future::{join, join_all};

use super::{Scene, calm, unversioned};
use crate::staging::{missing_writes, set_round_trip, without};

impl Scene<'_> {
    /// Leaves on one replica a plain DELETE of "k" that has failed, from a gateway whose clock is a minute ahead.
    pub(super) async fn stray_delete(&self, replica: NodeId) {
        let _lost = missing_writes(self.w, &self.w.nodes_except(&[replica]));
        let key = Key::new(PartitionId(0), Kind::OBJECT, &[&self.bucket.id.0, b"k"]);
        let stamp = Stamp::after(Stamp::default(), self.w.cluster(replica).now().micros() + 60_000_000, 1 << 40);
        let stored = self.w.on(self.far, move |it| async move {
            it.store_copy(&key, Entry { stamp, content: None }, &[], cobble_cluster::Rank::New).await?.done()
        });
        assert!(stored.await.is_err());
    }
}

#[test]
fn a_gateway_that_has_not_heard_of_versioning_keeps_versions() {
    for fast_writes in [true, false] {
        needs_rule("fenced_shard_refuses_plain_writes", || {
            unversioned(Setup { fast_writes, ..calm() }, async |s| {
                s.put().await;
                s.w.wait(30).await;
                s.set(Versioning::Enabled).await;
                let marker = s.w.put_marker(s.far, &s.bucket, "k").await.unwrap();
                s.w.wait(30).await;
                assert_eq!([s.put().await, marker, VersionId::Null][..], s.versions().await);
            })
        });
    }
}

#[test]
fn a_gateway_that_has_heard_neither_of_versioning_nor_of_a_move_keeps_versions() {
    needs_rule("fence_follows_the_bucket", || {
        unversioned(calm(), async |s| {
            s.put().await;
            s.set(Versioning::Enabled).await;
            s.w.move_bucket(s.far, &s.bucket, 1).await.unwrap();
            s.w.wait(5).await;
            s.w.buckets_have_moved().await;
            assert_eq!([s.put().await, VersionId::Null][..], s.versions().await);
        })
    });
}

#[test]
fn a_conditional_write_through_a_gateway_that_has_not_heard_of_versioning_keeps_versions() {
    needs_rule("fenced_shard_refuses_plain_writes", || {
        unversioned(calm(), async |s| {
            let objects = s.w.objects(s.far);
            let first = objects.put(&s.bucket, "c", "first".into()).await.unwrap();
            s.set(Versioning::Enabled).await;
            let marker = objects.delete_if(&s.bucket, "c", &Condition::matching(first.etag)).await.unwrap();
            assert!(marker.is_some_and(|marker| marker.version != VersionId::Null));
            let kept = objects.get_version(&s.bucket, "c", Some(VersionId::Null)).await.unwrap();
            assert_eq!(kept.map(|kept| kept.summary), Some(first));
            let refused = objects.delete_if(&s.bucket, "c", &Condition::matching(first.etag)).await;
            assert!(matches!(refused, Err(Error::PreconditionFailed)));
            let mut draft = objects.draft(&s.bucket, "c");
            draft.condition = Condition::absent();
            assert_ne!(draft.commit(first.etag, &Default::default()).await.unwrap().version, VersionId::Null);
        })
    });
}

#[test]
fn a_gateway_that_has_not_heard_of_the_end_of_a_suspension_keeps_the_null_version() {
    for rule in ["change_of_versioning_seals_the_shards", "writer_heeds_a_change_of_versioning"] {
        needs_rule(rule, || {
            unversioned(calm(), async |s| {
                let s = Scene { bucket: s.set(Versioning::Suspended).await, ..s };
                s.put().await;
                s.set(Versioning::Enabled).await;
                assert_eq!([s.put().await, VersionId::Null][..], s.versions().await);
            })
        });
    }
}

#[test]
fn nor_does_one_that_has_also_missed_the_start_of_a_move() {
    needs_rule("step_seals_the_old_set_too", || {
        unversioned(calm(), async |s| {
            let s = Scene { bucket: s.set(Versioning::Suspended).await, ..s };
            s.put().await;
            s.w.move_bucket(s.far, &s.bucket, 1).await.unwrap();
            let unaware = Scene { bucket: s.w.known_record(s.far, &s.bucket), ..s };
            while s.w.known_record(s.far, &s.bucket).moving_to().is_some_and(|(stage, _)| stage == Stage::Preparing) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            s.w.crash(s.far);
            s.set(Versioning::Enabled).await;
            assert_eq!([unaware.put().await, VersionId::Null][..], s.versions().await);
        })
    });
}

#[test]
fn a_plain_write_that_stalled_before_versioning_replaces_no_version() {
    needs_rule("fenced_shard_refuses_plain_writes", || {
        unversioned(calm(), async |s| {
            let (objects, bucket) = (s.w.objects(s.far), s.bucket.clone());
            let mut draft = objects.draft(&bucket, "k");
            draft.write(&vec![7; cobble_model::BLOCK_SIZE]).await.unwrap();
            s.w.wait(5).await;
            let s = Scene { bucket: s.set(Versioning::Enabled).await, ..s };
            let id = s.put().await;
            assert_ne!(draft.commit(Default::default(), &Default::default()).await.unwrap().version, VersionId::Null);
            assert_eq!(s.w.get_version(s.near, &s.bucket, "k", Some(id)).await.unwrap(), Some(id));
        })
    });
}

#[test]
fn no_request_fails_because_its_bucket_is_being_given_versioning() {
    for seed in 0..8 {
        unversioned(Setup { seed, fast_writes: seed % 2 == 0, ..calm() }, async |s| {
            let client = async |(number, node): (usize, NodeId)| {
                for round in 0..8 {
                    let key = &format!("{number} {}", round / 2);
                    s.w.put_version(node, &s.bucket, key).await.unwrap();
                    match round % 2 {
                        0 => drop(s.w.delete_versions(node, &s.bucket, key, &[VersionId::Null]).await.unwrap()),
                        _ => drop(s.w.put_marker(node, &s.bucket, key).await.unwrap()),
                    }
                    s.w.get_version(node, &s.bucket, key, None).await.unwrap();
                }
            };
            let clients = join_all(s.w.nodes().into_iter().cycle().take(24).enumerate().map(client));
            join(clients, s.set(Versioning::Enabled)).await;
        })
    }
}

#[test]
fn a_new_replica_that_has_pulled_nothing_yet_takes_no_plain_write() {
    needs_rule("learner_takes_the_fence", || {
        unversioned(calm(), async |s| {
            let old = s.w.replicas("");
            // Were the two that stay nearer, they would be asked alone.
            set_round_trip(s.w, s.far, old[2], 10);
            s.set(Versioning::Enabled).await;
            let first = s.put().await;
            s.w.wait(30).await;
            let repair = s.w.stop_repair();
            s.w.remove(s.near, &old[2..]).await.unwrap();
            s.w.wait(5).await;
            let second = s.w.put_version(s.far, &s.bucket, "k").await.unwrap();
            repair.release();
            s.w.entries_have_moved().await;
            assert_eq!(s.versions().await, [second, first]);
        })
    });
}

#[test]
fn a_bucket_is_given_versioning_although_its_partition_begins_to_move_just_then() {
    needs_rule("fence_gives_way_to_a_moving_partition", || {
        unversioned(calm(), async |s| {
            s.put().await;
            let (old, _repair) = (s.w.replicas(""), s.w.stop_repair());
            let seals = s.w.net().hold(cobble_sim::Calls::named("Store").from(s.near).to(old[1]));
            let begin_the_move = async {
                s.w.wait(2).await;
                s.w.remove(s.far, &old[2..]).await.unwrap();
                s.w.wait(1).await;
                seals.release();
            };
            join(s.set(Versioning::Enabled), begin_the_move).await;
            assert_eq!([s.put().await, VersionId::Null][..], s.versions().await);
        })
    });
}

#[test]
fn a_listing_goes_on_after_a_null_version_that_is_deleted_between_its_pages() {
    unversioned(calm(), async |s| {
        s.put().await;
        s.set(Versioning::Enabled).await;
        s.put().await;
        let objects = s.w.objects(s.far);
        objects.put(&s.bucket, "later", "body".into()).await.unwrap();
        let request = ListRequest { limit: 2, ..ListRequest::default() };
        let first = objects.list_versions(&s.bucket, request.clone(), None).await.unwrap();
        s.delete(&[VersionId::Null]).await;
        let request = ListRequest { after: first.page.next.unwrap(), ..request };
        let second = objects.list_versions(&s.bucket, request, first.next_version).await.unwrap();
        assert_eq!(Vec::from_iter(second.page.items.iter().map(|(key, _)| key)), ["later"]);
    })
}

#[test]
fn a_listing_goes_on_after_an_object_that_becomes_a_version_and_goes_between_its_pages() {
    unversioned(calm(), async |s| {
        s.put().await;
        let objects = s.w.objects(s.far);
        objects.put(&s.bucket, "later", "body".into()).await.unwrap();
        let request = ListRequest { limit: 1, ..ListRequest::default() };
        let first = objects.list_versions(&s.bucket, request.clone(), None).await.unwrap();
        s.set(Versioning::Enabled).await;
        s.put().await;
        s.delete(&[VersionId::Null]).await;
        let request = ListRequest { after: first.page.next.unwrap(), ..request };
        let second = objects.list_versions(&s.bucket, request, first.next_version).await.unwrap();
        assert_eq!(Vec::from_iter(second.page.items.iter().map(|(key, _)| key)), ["later"]);
    })
}

#[test]
fn a_failed_plain_write_on_one_replica_replaces_no_version() {
    needs_rule("versions_pass_all_plain_writes", || {
        unversioned(calm(), async |s| {
            let (third, repair) = (s.w.replicas("")[2], s.w.stop_repair());
            s.stray_delete(third).await;
            let s = Scene { bucket: s.set(Versioning::Enabled).await, ..s };
            let id = without(s.w, third, async || s.put().await).await;
            repair.release();
            s.w.converge().await;
            assert_eq!(s.versions().await, [id]);
        })
    });
}

#[test]
fn versioning_waits_for_a_replica_that_is_being_restarted() {
    unversioned(calm(), async |s| {
        let third = s.w.replicas("")[2];
        s.w.crash(third);
        s.w.wait(30).await;
        let restart = async {
            s.w.wait(1).await;
            s.w.restart(third).await;
        };
        join(s.set(Versioning::Enabled), restart).await;
    })
}

#[test]
fn a_bucket_of_the_last_release_gains_versions_after_a_rolling_upgrade() {
    let (before, trial) = (Format::OLDEST, Duration::from_secs(100));
    let tuning = Tuning { newest_format: before, switch_format_after: trial, ..Tuning::default() };
    unversioned(Setup { tuning, ..calm() }, async |s| {
        s.put().await;
        for node in s.w.nodes() {
            s.delete(&[VersionId::Null]).await;
            s.put().await;
            s.w.install_release(node, before..=Format::NEWEST).await;
            s.w.until("it serves", async || s.w.is_ready(node)).await;
        }
        s.w.wait(3 * trial.as_secs()).await;
        s.set(Versioning::Enabled).await;
        assert_eq!([s.put().await, VersionId::Null][..], s.versions().await);
    });
}
