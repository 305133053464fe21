//! Deleting a bucket while gateways that have not heard of it go on writing.

use std::{sync::Arc, time::Duration};

use cobble_model::{Entry, Key, NodeId};
use cobble_objects::{Bucket, Error, Versioning};
use cobble_sim::{Calls, Failure, Setup, World, needs_rule};

use crate::staging::{missing_writes, without};

fn with_a_bucket(scenario: impl AsyncFnOnce(&World, &Arc<Bucket>, [NodeId; 3])) {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let bucket = w.create_bucket(w.nodes()[0], "photos").await.unwrap();
        scenario(w, &bucket, w.replicas("")).await;
    });
}

#[test]
fn a_put_through_a_gateway_that_missed_the_deletion_is_refused() {
    needs_rule("seal_before_listing", || {
        with_a_bucket(async |w, bucket, [a, b, _]| {
            w.delete_bucket(a, bucket).await.unwrap();
            let put = w.put_object(b, bucket, "k").await;
            assert!(matches!(put, Err(Failure::Objects(Error::NoSuchBucket))), "{put:?}");
        })
    });
}

#[test]
fn a_put_that_one_replica_took_before_its_seal_and_an_unsealed_one_takes_later_keeps_the_bucket() {
    needs_rule("sealed_list_counts_one_copy", || {
        with_a_bucket(async |w, bucket, [a, b, c]| {
            let _repair = w.stop_repair();
            // The deletion finds the bucket empty, and is held up before it seals anything. It never
            // reaches b.
            let _unsealed = w.net().lose(Calls::named("Range").to(b));
            let deciding = w.net().hold(Calls::named("Prepare").from(c));
            let deletion = w.delete_bucket(c, bucket);
            deciding.catches(1).await;

            // A PUT reaches a, and is held up on its way to b.
            let _missing = missing_writes(w, &[c]);
            let second_copy = w.net().hold(Calls::named("Store").from(a).to(b));
            let put = w.put_object(a, bucket, "k");
            second_copy.catches(1).await;

            // A read to settle the difference between a and c would ask b and c, and find nothing.
            let _unheard = w.net().lose(Calls::named("Read").to(a));
            deciding.release();
            let deletion = deletion.await;
            second_copy.release();
            put.await.unwrap();
            assert!(matches!(deletion, Err(Failure::Objects(Error::BucketNotEmpty))), "{deletion:?}");
        })
    });
}

#[test]
fn a_deletion_that_meets_a_change_of_versioning_does_not_call_its_bucket_not_empty() {
    needs_rule("empty_bucket_is_tried_again", || {
        with_a_bucket(async |w, bucket, [a, b, _]| {
            let first_look = w.net().hold(Calls::named("Prepare").from(a));
            let deletion = w.delete_bucket(a, bucket);
            first_look.catches(1).await;
            let sealed = w.net().hold(Calls::named("Range").from(a).replies());
            first_look.release();
            sealed.catches(1).await;

            w.set_versioning(b, bucket, Versioning::Enabled).await.unwrap();
            sealed.release();
            deletion.await.unwrap();
        })
    });
}

#[test]
fn a_put_that_meets_the_seal_of_a_deletion_that_stalled_keeps_the_bucket() {
    with_a_bucket(async |w, bucket, [a, b, _]| {
        let first_look = w.net().hold(Calls::named("Prepare").from(a));
        let deletion = w.delete_bucket(a, bucket);
        first_look.catches(1).await;
        let sealed = w.net().hold(Calls::named("Range").from(a).replies());
        first_look.release();
        sealed.catches(1).await;

        let value = w.put_object(b, bucket, "k").await.unwrap();
        sealed.release();
        assert!(matches!(deletion.await, Err(Failure::Objects(Error::BucketNotEmpty))));
        assert_eq!(w.get_object(a, bucket, "k").await.unwrap(), Some(value));
    });
}

#[test]
fn a_bucket_that_is_made_again_first_clears_the_uploads_that_the_deletion_has_left() {
    needs_rule("new_bucket_clears_the_last", || {
        with_a_bucket(async |w, old, [a, b, _]| {
            let bucket = old.clone();
            let unfinished = w.as_member(a, |objects| async move {
                let id = objects.begin_multipart(&bucket, "film", None, None, &Default::default()).await?;
                let mut part = objects.draft_part(&objects.multipart(&bucket, "film", id).await?, 1);
                part.body.write(&[7; 100_000]).await?;
                part.commit(Default::default(), None, None).await
            });
            unfinished.await.unwrap();
            // The part's third copy must not fall into the trap for the deletion.
            w.wait(5).await;
            let never_cleared = w.net().lose(Calls::named("Store").from(a));
            let _deletion = w.delete_bucket(a, old);
            never_cleared.catches(1).await;
            // The trap stays, for the erasures that are still on their way.
            w.crash(a);

            assert_ne!(w.create_bucket(b, "photos").await.unwrap().id, old.id);
            let entries = w.entries(b, old.shards()[0]).await;
            let is_left = |(key, entry): &(Key, Entry)| key.bucket() == Some(old.id) && entry.content.is_some();
            assert!(!entries.iter().any(is_left));
        })
    });
}

#[test]
fn a_bucket_that_is_made_again_shares_nothing_with_the_last_of_its_name() {
    with_a_bucket(async |w, old, [a, b, _]| {
        w.delete_bucket(a, old).await.unwrap();
        let new = w.create_bucket(a, "photos").await.unwrap();
        w.put_object(b, old, "k").await.unwrap_err();
        assert!(w.list_objects(b, &new).await.unwrap().is_empty());
    });
}

#[test]
fn a_node_that_has_not_heard_of_a_new_key_asks_a_quorum() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let (a, late) = (w.nodes()[0], w.nodes()[3]);
        let _no_gossip = w.net().lose(Calls::named("BranchSums"));
        let create = async || w.as_member(a, |objects| async move { objects.create_account("new").await }).await;
        let id = without(w, late, create).await.unwrap().id.clone();

        assert!(w.objects(late).accounts().next().is_none());
        w.as_member(late, |objects| async move { objects.key(&id).await }).await.unwrap();
    });
}

#[test]
fn a_flood_of_made_up_keys_keeps_only_a_few_quorum_reads_in_flight() {
    Setup::default().run(async |w| {
        let in_flight = w.net().hold(Calls::named("Prepare"));
        let guess =
            |n| w.as_member(w.nodes()[0], move |objects| async move { objects.key(&format!("CK{n:018}")).await });
        let guesses: Vec<_> = (0..200).map(guess).collect();
        w.wait(1).await;
        assert!((1..50).contains(&in_flight.caught()), "{}", in_flight.caught());

        in_flight.release();
        for refused in futures::future::join_all(guesses).await {
            assert!(matches!(refused, Err(cobble_sim::Failure::Objects(cobble_objects::Error::NoSuchAccessKey))));
        }
    });
}

#[test]
fn a_creation_that_tries_again_does_not_bring_back_the_bucket_that_it_had_made() {
    needs_rule("change_takes_effect_once", || {
        Setup::default().run(async |w| {
            let [slow, other, third] = [0, 1, 2].map(|site| w.site(site)[0]);
            let unheard = w.net().lose(Calls::named("Accept").from(slow).replies());
            let creation = w.create_bucket(slow, "photos");
            unheard.catches(2).await;
            let asking_again = w.net().hold(Calls::named("Accept").from(slow));
            w.net().set_round_trip(&w.site_of(other), &w.site_of(third), Duration::from_millis(10));

            // Others find the bucket, delete it, and make and delete another.
            let first = w.create_bucket(other, "photos").await.unwrap();
            w.delete_bucket(other, &first).await.unwrap();
            let second = w.create_bucket(other, "photos").await.unwrap();
            w.delete_bucket(other, &second).await.unwrap();

            unheard.release();
            asking_again.release();
            let _ = creation.await;
            w.put_object(other, &first, "k").await.unwrap_err();
        })
    });
}

#[test]
fn a_read_that_straddles_the_deletion_shows_no_object_that_came_after_it() {
    needs_rule("write_back_reports_seal", || {
        with_a_bucket(async |w, bucket, [a, b, c]| {
            let _repair = w.stop_repair();
            // The read hears a before the seal, and b, which is never sealed, after a late PUT has reached
            // it alone.
            let _unheard = w.net().lose(Calls::named("Read").to(c));
            let second_reply = w.net().hold(Calls::named("Read").to(b));
            let get = w.get_object(a, bucket, "k");
            second_reply.catches(1).await;

            let _unsealed = w.net().lose(Calls::named("Range").to(b));
            w.delete_bucket(c, bucket).await.unwrap();
            let missing = w.net().lose(Calls::named("Store").from(b));
            let _put = w.put_object(b, bucket, "k");
            missing.catches(1).await;
            tokio::time::sleep(Duration::from_millis(50)).await;

            second_reply.release();
            let get = get.await;
            assert!(matches!(get, Err(Failure::Objects(Error::NoSuchBucket))), "{get:?}");
        })
    });
}

#[test]
fn a_read_that_straddles_the_deletion_shows_no_fast_write_that_came_after_it() {
    needs_rule("confirmation_reports_seal", || {
        Setup { partitions: 1, fast_writes: true, ..Setup::default() }.run(async |w| {
            let [a, b, c] = w.replicas("");
            let bucket = &w.create_bucket(a, "photos").await.unwrap();
            w.wait(10).await;
            let _repair = w.stop_repair();
            let _unheard = w.net().lose(Calls::named("Read").to(c));
            let second_reply = w.net().hold(Calls::named("Read").to(b));
            let get = w.get_object(a, bucket, "k");
            second_reply.catches(1).await;

            // Only the writer learns of the seal, and it is held up before it can take its entry away
            // again.
            let _unsealed = w.net().lose(Calls::named("Range").to(b));
            w.delete_bucket(c, bucket).await.unwrap();
            let [_consulting, confirming] = ["Prepare", "Confirm"].map(|name| w.net().hold(Calls::named(name).from(b)));
            let (objects, stale) = (w.objects(b), bucket.clone());
            let _put = w.on(b, |_| async move { objects.put(&stale, "k", "small enough to fast write".into()).await });
            confirming.catches(1).await;
            tokio::time::sleep(Duration::from_millis(50)).await;

            second_reply.release();
            let get = get.await;
            assert!(matches!(get, Err(Failure::Objects(Error::NoSuchBucket))), "{get:?}");
        })
    });
}

#[test]
fn a_bucket_moves_although_a_deletion_is_open_that_has_sealed_nothing() {
    needs_rule("move_ends_an_open_deletion", || {
        for has_died in [true, false] {
            with_a_bucket(async |w, bucket, [a, b, _]| {
                let deciding = w.net().hold(Calls::named("Prepare").from(a));
                let deletion = w.delete_bucket(a, bucket);
                deciding.catches(1).await;
                let sealing = w.net().hold(Calls::named("Range").from(a));
                deciding.release();
                sealing.catches(1).await;
                if has_died {
                    w.crash(a);
                }
                w.move_bucket(b, bucket, 1).await.unwrap();
                sealing.release();
                let deletion = deletion.await;
                assert!(has_died || matches!(deletion, Err(Failure::Objects(Error::StillMoving))), "{deletion:?}");
                w.heal().await;
                w.buckets_have_moved().await;
                w.delete_bucket(b, bucket).await.unwrap();
            })
        }
    });
}

#[test]
fn a_domain_is_listed_by_a_node_that_has_not_heard_of_it() {
    with_a_bucket(async |w, bucket, [a, _, c]| {
        let host = "www.example.org";
        let unheard = [Calls::named("PushRecords").to(c), Calls::named("Missing").from(c)].map(|it| w.net().lose(it));
        let _ = without(w, c, async || w.objects(a).add_domain(host, bucket).await).await;
        assert!(w.objects(c).domains().is_empty());
        drop(unheard);
        assert_eq!(w.objects(c).domains_of(bucket).await.unwrap(), [host]);
    });
}

#[test]
fn a_domain_is_removed_through_a_node_that_has_not_heard_of_it() {
    with_a_bucket(async |w, bucket, [a, _, c]| {
        let host = "www.example.org";
        let _unheard = [Calls::named("PushRecords").to(c), Calls::named("Missing").from(c)].map(|it| w.net().lose(it));
        let _ = without(w, c, async || w.objects(a).add_domain(host, bucket).await).await;
        assert_eq!([a, c].map(|node| w.objects(node).domains().len()), [1, 0]);

        assert!(w.objects(c).may_serve(host, bucket).await.unwrap());
        assert!(!w.objects(c).may_serve("other.example.org", bucket).await.unwrap());
        w.objects(c).remove_domain(host, bucket).await.unwrap();
        assert!(w.objects(a).bucket_at(host).await.is_none());
    });
}

#[test]
fn a_name_is_used_again_although_the_cleared_shards_of_its_last_bucket_do_not_answer() {
    needs_rule("cleared_bucket_holds_up_no_other", || {
        Setup { sites: 9, partitions: 32, ..Setup::default() }.run(async |w| {
            let old = w.create_bucket(w.nodes()[0], "photos").await.unwrap();
            w.delete_bucket(w.nodes()[0], &old).await.unwrap();
            for &shard in old.shards() {
                let away = &w.layout().placement(shard).unwrap().replicas[..2].to_vec();
                let node = w.nodes_except(away)[0];
                w.isolate(away);
                w.wait(30).await;
                let new_name = w.create_bucket(node, &format!("other{}", shard.0)).await;
                let has_its_record = w.as_member(node, |it| async move {
                    Ok(matches!(it.current_bucket("photos").await, Err(Error::NoSuchBucket)))
                });
                if new_name.is_ok() && has_its_record.await.unwrap_or(false) {
                    return assert_ne!(w.create_bucket(node, "photos").await.unwrap().id, old.id);
                }
                w.heal().await;
                w.wait(30).await;
            }
            panic!("every shard shares two nodes with the bucket's record or its owner's");
        })
    });
}
