//! A bucket moves to new shards while gateways with any record of it go on using it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Kind, NodeId, PartitionId, mutation, shard_move::Stage};
use cobble_objects::{Attributes, Bucket, DAY, Error, Etag, ListRequest, NewBucket, Tag};
use cobble_sim::{Calls, Edits, Failure, Setup, World, fake::Trap, needs_rule};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use crate::staging::{SEVERAL_COLLECTIONS, collecting, missing_writes, place, set_clocks, set_round_trip};

/// One partition on three replicas, and a fourth node, which moves the bucket. The record is from before the move,
/// and gateways use the record that they are given, as if no gossip had reached them.
struct Scene<'a> {
    w: &'a World,
    old: Arc<Bucket>,
    replicas: [NodeId; 3],
    mover: NodeId,
}

fn scene(fast_writes: bool, scenario: impl AsyncFnOnce(Scene)) {
    let _unaware = mutation::without("write_takes_the_latest_record");
    Setup { fast_writes, ..collecting() }.run(async |w| {
        let (replicas, old) = (w.replicas(""), w.create_bucket(w.nodes()[0], "photos").await.unwrap());
        scenario(Scene { w, old, replicas, mover: w.nodes_except(&replicas)[0] }).await;
    });
}

impl Scene<'_> {
    fn record(&self) -> Arc<Bucket> {
        self.w.known_record(self.mover, &self.old)
    }

    async fn reach(&self, stage: Stage) -> Arc<Bucket> {
        if self.record().moving_to().is_none() {
            self.w.move_bucket(self.mover, &self.old, 1).await.unwrap();
        }
        let began = Instant::now();
        while self.record().moving_to().is_none_or(|(now, _)| now != stage) {
            assert!(began.elapsed() < Duration::from_secs(200), "the move never came to {stage:?}");
            sleep(Duration::from_millis(5)).await;
        }
        self.record()
    }

    /// Returns the new record. The old shard is sealed, and the move goes no further until the trap is released.
    async fn draining(&self) -> (Arc<Bucket>, Trap) {
        let (new, stalled) = (self.reach(Stage::Draining).await, self.w.net().lose(Calls::named("Count")));
        self.w.wait(4).await;
        (new, stalled)
    }

    async fn moved(&self) -> Arc<Bucket> {
        self.reach(Stage::Clearing).await;
        self.w.buckets_have_moved().await;
        self.record()
    }

    async fn get(&self, key: &str) -> Option<u64> {
        self.w.get_object(self.mover, &self.record(), key).await.unwrap()
    }
}

#[test]
fn objects_keep_their_blocks_and_dates_and_the_old_shards_keep_nothing() {
    needs_rule("copy_claims_its_blocks", || {
        scene(true, async |s| {
            let (w, keys) = (s.w, Vec::from_iter((0..20).map(|number| number.to_string())));
            try_join_all(keys.iter().map(|key| w.put_object(s.mover, &s.old, key))).await.unwrap();
            w.put_object_in_parts(s.mover, &s.old, "in parts").await.unwrap();
            let list = async || {
                let (bucket, all) = (s.record(), ListRequest { limit: 100, ..ListRequest::default() });
                w.as_member(s.mover, |objects| async move { objects.list(&bucket, all).await }).await.unwrap().items
            };
            let before = list().await;
            s.moved().await;
            w.moves_leave_nothing_behind().await;
            w.wait(SEVERAL_COLLECTIONS).await;

            assert_eq!(list().await, before);
            join_all(before.iter().map(|(key, _)| s.get(key))).await;
            let entries = w.entries(s.replicas[0], PartitionId(0)).await;
            assert!(entries.iter().all(|(key, _)| key.bucket() != Some(s.old.id)));

            try_join_all(before.iter().map(|(key, _)| w.delete_object(s.mover, &s.old, key))).await.unwrap();
            w.until("the blocks are freed", async || w.disk(s.replicas[0]).image().blocks.is_empty()).await;
        })
    });
}

#[test]
fn a_gateway_that_missed_the_whole_move_reads_and_writes_the_new_shards() {
    for (rule, fast_writes) in [
        ("read_heeds_a_newer_seal", true),
        ("shard_that_is_left_refuses_fast_writes", true),
        ("first_trip_reports_the_move", false),
    ] {
        needs_rule(rule, || {
            scene(fast_writes, async |s| {
                let first = s.w.put_object(s.mover, &s.old, "k").await.unwrap();
                s.moved().await;
                assert_eq!(s.w.get_object(s.replicas[0], &s.old, "k").await.unwrap(), Some(first));
                for key in ["k", "new"] {
                    s.w.delete_object(s.replicas[1], &s.old, key).await.unwrap();
                    assert_eq!(s.get(key).await, None);
                }
            })
        });
    }
}

#[test]
fn a_write_to_the_new_shards_is_seen_at_once_by_a_gateway_that_has_not_heard_of_the_move() {
    needs_rule("new_set_waits_for_the_seal", || {
        scene(false, async |s| {
            s.w.put_object(s.mover, &s.old, "k").await.unwrap();
            let new = s.reach(Stage::Draining).await;
            s.w.crash(s.mover);
            s.w.delete_object(s.replicas[0], &new, "k").await.unwrap();
            assert_eq!(s.w.get_object(s.replicas[1], &s.old, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn a_write_that_stalled_until_its_key_was_copied_is_not_acknowledged() {
    needs_rule("frozen_shard_refuses_writes", || {
        scene(false, async |s| {
            s.w.put_object(s.mover, &s.old, "k").await.unwrap();
            let gateway = s.w.add_node(0).await;
            s.w.until("it is ready", async || s.w.is_ready(gateway)).await;
            let _closed_watermarks_stand_still = s.w.net().lose(Calls::named("AskStatus"));
            s.reach(Stage::Preparing).await;
            let stalled = s.w.net().hold(Calls::named("Store").from(gateway));
            let deletion = s.w.delete_object(gateway, &s.old, "k");
            stalled.catches(1).await;
            s.w.pause(gateway);
            s.reach(Stage::Clearing).await;
            stalled.release();
            s.w.resume(gateway);
            assert!(deletion.await.is_err() || s.get("k").await.is_none());
        })
    });
}

#[test]
fn a_deletion_in_the_new_shards_outlasts_any_number_of_collections() {
    needs_rule("move_holds_the_closed_watermark", || {
        scene(false, async |s| {
            s.w.put_object(s.mover, &s.old, "k").await.unwrap();
            let (new, stalled) = s.draining().await;
            s.w.delete_object(s.mover, &new, "k").await.unwrap();
            s.w.wait(SEVERAL_COLLECTIONS).await;
            assert_eq!(s.get("k").await, None);
            stalled.release();
            s.moved().await;
            assert_eq!(s.get("k").await, None);
        })
    });
}

#[test]
fn a_write_under_clocks_that_went_back_still_beats_the_copy() {
    crate::staging::needs_rule_if_unaware("writes_stay_above_the_copies", || {
        scene(false, async |s| {
            s.w.put_object(s.mover, &s.old, "k").await.unwrap();
            s.w.wait(SEVERAL_COLLECTIONS).await;
            // So that the hold finds the last announcement that there will be.
            let _stand_still = s.w.net().lose(Calls::named("AskStatus"));
            s.w.wait(10).await;
            let (_, stalled) = s.draining().await;
            set_clocks(s.w, &s.w.nodes(), -3600).await;
            stalled.release();
            let new = s.reach(Stage::Copying).await;
            let copy = s.w.net().hold(Calls::named("Store").from(s.mover));
            copy.catches(1).await;
            s.w.delete_object(s.replicas[0], &new, "k").await.unwrap();
            copy.release();
            s.w.buckets_have_moved().await;
            assert_eq!(s.get("k").await, None);
        })
    });
}

/// The mover deletes "k" with `old`, while its nearest replica does not answer fast writes.
async fn delete_past_a_silent_replica(s: &Scene<'_>) -> Result<(), Failure> {
    s.replicas[1..].iter().for_each(|&far| place(s.w, s.mover, s.replicas[0], far));
    s.w.wait(20).await;
    let _silent = s.w.net().lose(Calls::named("FastWrite").to(s.replicas[0]));
    s.w.delete_object(s.mover, &s.old, "k").await
}

#[test]
fn a_fast_write_that_a_silent_replica_may_have_taken_is_acknowledged_only_if_no_newer_write_hides_it() {
    needs_rule("doubtful_fast_write_is_not_spread", || {
        for is_hidden in [false, true] {
            scene(true, async |s| {
                s.w.put_object(s.mover, &s.old, "k").await.unwrap();
                let (new, _stalled) = s.draining().await;
                if is_hidden {
                    s.w.put_object(s.mover, &new, "k").await.unwrap();
                }
                assert_eq!(delete_past_a_silent_replica(&s).await.is_err(), is_hidden);
                assert_eq!(s.get("k").await.is_some(), is_hidden);
            })
        }
    });
}

#[test]
fn a_write_that_begins_just_before_the_seal_succeeds_while_a_replica_is_silent() {
    needs_rule("no_fast_write_before_a_seal", || {
        scene(true, async |mut s| {
            s.w.put_object(s.mover, &s.old, "k").await.unwrap();
            let preparing = s.reach(Stage::Preparing).await;
            let (new, _stalled) = s.draining().await;
            s.w.put_object(s.mover, &new, "k").await.unwrap();
            s.old = preparing;
            delete_past_a_silent_replica(&s).await.unwrap();
            assert_eq!(s.w.get_object(s.mover, &new, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn a_request_that_held_its_record_through_a_whole_move_is_served_while_a_replica_is_silent() {
    needs_rule("write_takes_the_latest_record", || {
        Setup { fast_writes: true, ..collecting() }.run(async |w| {
            let (replicas, old) = (w.replicas(""), w.create_bucket(w.nodes()[0], "photos").await.unwrap());
            let s = Scene { w, old, replicas, mover: w.nodes_except(&replicas)[0] };
            s.moved().await;
            delete_past_a_silent_replica(&s).await.unwrap();
        })
    });
}

#[test]
fn a_move_waits_for_a_replica_that_is_away_and_everything_works_meanwhile() {
    needs_rule("copy_waits_for_all_three", || {
        scene(false, async |s| {
            let [a, b, c] = s.replicas;
            let first = s.w.put_object(s.mover, &s.old, "k").await.unwrap();
            // A failed deletion lies on c alone, which then goes away.
            let (repair, missing) = (s.w.stop_repair(), missing_writes(s.w, &[a, b]));
            s.w.delete_object(c, &s.old, "k").await.unwrap_err();
            missing.release();
            s.reach(Stage::Draining).await;
            s.w.crash(c);
            repair.release();
            s.w.wait(120).await;
            assert_eq!((s.get("k").await, s.record().moving_to()), (Some(first), Some((Stage::Draining, 1))));
            s.w.put_object(a, &s.old, "other").await.unwrap();
            s.w.restart(c).await;
            s.moved().await;
            assert_eq!(s.w.list_objects(b, &s.old).await.unwrap(), ["other"]);
        })
    });
}

#[test]
fn a_move_that_cannot_begin_holds_up_nobodys_garbage() {
    needs_rule("move_waits_for_its_replicas", || {
        scene(false, async |s| {
            s.w.crash(s.replicas[2]);
            s.w.wait(30).await;
            s.reach(Stage::Preparing).await;
            s.w.wait(30).await;
            let entries = s.w.entries(s.replicas[0], PartitionId(0)).await;
            assert!(entries.iter().all(|(key, _)| key.kind() != Kind::HOLD));
        })
    });
}

#[test]
fn another_node_finishes_a_move_whose_node_died_in_any_stage() {
    needs_rule("moves_are_resumed", || {
        for stage in [Stage::Preparing, Stage::Draining, Stage::Freezing, Stage::Copying, Stage::Clearing] {
            scene(true, async |s| {
                let value = s.w.put_object(s.mover, &s.old, "k").await.unwrap();
                s.reach(stage).await;
                s.w.wait(if stage == Stage::Copying { 0 } else { 2 }).await;
                s.w.crash(s.mover);
                s.w.wait(5).await;
                s.w.buckets_have_moved().await;
                assert_eq!(s.w.get_object(s.replicas[0], &s.old, "k").await.unwrap(), Some(value));
            })
        }
    });
}

#[test]
fn uploads_that_began_before_the_move_end_after_it() {
    needs_rule("upload_claims_again", || {
        scene(true, async |s| {
            let (objects, old) = (s.w.objects(s.mover), s.old.clone());
            let (bucket, body) = (old.clone(), vec![7; 3 << 20]);
            let (whole, part, upload) =
                s.w.as_member(s.mover, |objects| async move {
                    let id = objects.begin_multipart(&bucket, "parts", None, None, &Attributes::default()).await?;
                    let upload = objects.multipart(&bucket, "parts", id).await?;
                    let (mut first, mut part) = (objects.draft_part(&upload, 1), objects.draft_part(&upload, 2));
                    let mut whole = objects.draft(&bucket, "whole");
                    futures::try_join!(first.body.write(&body), part.body.write(&body), whole.write(&body))?;
                    first.commit(Etag::default(), None, None).await?;
                    Ok((whole, part, upload))
                })
                .await
                .unwrap();
            s.moved().await;
            whole.commit(Etag::default(), &Attributes::default()).await.unwrap();
            part.commit(Etag::default(), None, None).await.unwrap();
            assert_eq!(objects.list_parts(&upload, 0, 10).await.unwrap().len(), 2);
            let parts = objects.parts(&upload, vec![1, 2]).await.unwrap().into_iter().flatten().collect();
            objects.complete(upload, parts, Etag::default()).await.unwrap();

            s.w.moves_leave_nothing_behind().await;
            s.w.wait(SEVERAL_COLLECTIONS).await;
            for (key, size) in [("whole", 3 << 20), ("parts", 6 << 20)] {
                let object = objects.get(&old, key).await.unwrap().unwrap();
                let pieces: Vec<_> = futures::TryStreamExt::try_collect(objects.body(&object, 0..size)).await.unwrap();
                assert!(pieces.concat() == vec![7; size as usize]);
            }
        })
    });
}

/// Tags are changed in this stage, by a node that is not the mover. The mover is dead by then.
fn edit_in(stage: Stage, with_a_replica_away: bool) {
    collecting().run(async |w| {
        let (edits, replicas) = (Edits::new(w).await, w.replicas(""));
        let s = Scene { w, old: edits.bucket.clone(), replicas, mover: w.nodes_except(&replicas)[0] };
        let first = edits.put(s.mover, "k").await.unwrap();
        s.reach(stage).await;
        if stage == Stage::Freezing {
            w.net().lose(Calls::named("Count")).catches(1).await;
        }
        w.crash(s.mover);
        if with_a_replica_away {
            w.crash(replicas[2]);
        }
        let edit = edits.edit(replicas[0], "k").await.unwrap().unwrap();
        w.heal().await;
        w.buckets_have_moved().await;
        assert_eq!(edits.get(replicas[1], "k").await.unwrap(), [first, edit]);
    });
}

#[test]
fn tags_can_be_changed_in_every_stage() {
    for stage in [Stage::Preparing, Stage::Draining, Stage::Freezing, Stage::Copying] {
        edit_in(stage, false);
    }
    needs_rule("frozen_set_reopens", || edit_in(Stage::Freezing, true));
}

#[test]
fn an_edit_of_a_version_that_was_read_before_the_move_is_made_in_the_new_shards() {
    scene(false, async |s| {
        s.w.put_object(s.mover, &s.old, "k").await.unwrap();
        let (objects, old) = (s.w.objects(s.replicas[0]), s.old.clone());
        let seen = objects.get(&old, "k").await.unwrap().unwrap();
        s.reach(Stage::Freezing).await;
        let stalled = s.w.net().hold(Calls::named("PrepareSwap").from(s.replicas[0]));
        let tag = || Tag { key: "seen".into(), value: String::new() };
        let edit = s.w.as_member(s.replicas[0], move |objects| async move {
            objects.edit(&old, "k", seen, |attributes| attributes.tags.push(tag())).await
        });
        s.reach(Stage::Clearing).await;
        stalled.release();
        edit.await.unwrap();
        assert_eq!(objects.get(&s.old, "k").await.unwrap().unwrap().attributes.tags, [tag()]);
    });
}

#[test]
fn a_listing_in_mid_move_shows_exactly_what_is_there_with_any_delimiter_and_page_size() {
    needs_rule("listing_lays_tombstones_over", || {
        Setup { sites: 4, ..Setup::default() }.run(async |w| {
            let (old, mover) = (w.create_bucket(w.nodes()[0], "photos").await.unwrap(), w.nodes()[0]);
            let s = Scene { w, old, replicas: w.replicas(""), mover };
            let (objects, dice) = (&w.objects(mover), w.dice());
            let names = |count| (0..count).map(|_| format!("{}/{}", dice.within(0..=9), dice.within(0..=400)));
            let mut there: BTreeSet<String> = names(900).chain(["loose".into(), "zz".into()]).collect();
            let put = async |bucket: &Arc<Bucket>, keys: &BTreeSet<String>| {
                try_join_all(keys.iter().map(|key| objects.put(bucket, key, "x".into()))).await.unwrap();
            };
            put(&s.old, &there).await;
            let (new, _stalled) = s.draining().await;

            // Three folders lose everything, one of them behind more tombstones than a page holds, and one is new.
            let gone = there.iter().filter(|key| key.starts_with(['1', '4', '9', 'z']) || dice.chance(0.3)).cloned();
            let gone: BTreeSet<String> = gone.chain((0..300).map(|number| format!("4/never {number}"))).collect();
            let added: BTreeSet<String> = ["9/z", "5/5", "a/b"].map(String::from).into();
            try_join_all(gone.iter().map(|key| objects.delete(&new, key))).await.unwrap();
            put(&new, &added).await;
            there = &(&there - &gone) | &added;

            for (prefix, delimiter, limit) in
                [("", "", 1000), ("", "", 70), ("", "/", 1000), ("", "/", 1), ("5/", "0", 9)]
            {
                let shown = |key: &String| match key.strip_prefix(prefix)?.find(delimiter) {
                    Some(at) if !delimiter.is_empty() => Some(key[..=prefix.len() + at].to_owned()),
                    _ => Some(key.clone()),
                };
                let (mut found, mut next) = (Vec::new(), Some(String::new()));
                while let Some(after) = next {
                    let request = ListRequest { prefix: prefix.into(), delimiter: delimiter.into(), after, limit };
                    let page = objects.list(&s.old, request).await.unwrap();
                    found.extend(page.items.into_iter().map(|(key, _)| key).chain(page.prefixes));
                    next = page.next;
                }
                found.sort();
                assert_eq!(found, Vec::from_iter(BTreeSet::from_iter(there.iter().filter_map(shown))));
            }
        })
    });
}

#[test]
fn a_bucket_can_be_deleted_in_mid_move_only_if_both_sets_together_are_empty() {
    needs_rule("orphaned_holds_are_lifted", || {
        scene(true, async |s| {
            s.w.put_object(s.mover, &s.old, "k").await.unwrap();
            let (new, _stalled) = s.draining().await;
            let refused = s.w.delete_bucket(s.mover, &s.old).await;
            assert!(matches!(refused, Err(Failure::Objects(Error::BucketNotEmpty))));
            s.w.delete_object(s.mover, &new, "k").await.unwrap();

            // The deleting node dies before it has tidied up, and the name is taken again at once.
            let _deletion = s.w.delete_bucket(s.mover, &s.old);
            while s.w.objects(s.mover).known_bucket("photos").is_some() {
                sleep(Duration::from_millis(1)).await;
            }
            s.w.crash(s.mover);
            s.w.create_bucket(s.replicas[0], "photos").await.unwrap();
            for bucket in [&s.old, &new] {
                s.w.put_object(s.replicas[1], bucket, "k").await.unwrap_err();
            }
            s.w.restart(s.mover).await;
            s.w.moves_leave_nothing_behind().await;
        })
    });
}

#[test]
fn a_new_replica_takes_no_write_for_a_shard_that_its_bucket_has_left() {
    needs_rule("learner_takes_seals", || {
        scene(true, async |s| {
            // Were the two that stay nearer, they would be asked alone.
            set_round_trip(s.w, s.mover, s.replicas[2], 10);
            s.moved().await;
            let _not_joined = s.w.net().lose(Calls::named("Open"));
            s.w.remove(s.mover, &s.replicas[2..]).await.unwrap();
            s.w.wait(10).await;
            s.w.delete_object(s.mover, &s.old, "k").await.unwrap();
            let entries = s.w.entries(s.mover, PartitionId(0)).await;
            assert!(entries.iter().all(|(key, _)| key.bucket() != Some(s.old.id)));
        })
    });
}

#[test]
fn a_little_bucket_stays_and_one_of_one_shard_spreads_under_load_without_a_failure() {
    Setup { sites: 6, partitions: 64, fast_writes: true, ..Setup::default() }.run(async |w| {
        let (node, objects) = (w.nodes()[0], w.objects(w.nodes()[0]));
        let bucket = w.create_bucket(node, "photos").await.unwrap();
        let fixed = objects.create_bucket("fixed", "a member", NewBucket { shards: Some(4), ..NewBucket::default() });
        let fixed = fixed.await.unwrap();
        let shards = |bucket| w.known_record(node, bucket).shards().len();
        for (age, expected) in [(Duration::ZERO, 16), (DAY, 16)] {
            try_join_all([&bucket, &fixed].map(|bucket| objects.tidy(bucket, objects.now() + age))).await.unwrap();
            w.buckets_have_moved().await;
            assert_eq!([&bucket, &fixed].map(shards), [expected, 4]);
        }
        assert_eq!(mutation::times("bucket_moved"), 0);
        // Release 0.3 has left little buckets with one shard, and their number open.
        for count in [1, 0] {
            w.move_bucket(node, &bucket, count).await.unwrap();
            w.buckets_have_moved().await;
        }

        // 50 requests a second for a minute, first with a fixed number of shards.
        let load = async |bucket: &Arc<Bucket>| {
            let request = async |number: u64| {
                sleep(Duration::from_millis(20 * number)).await;
                let (node, key) = (w.dice().pick(&w.nodes()), w.dice().within(0..=2000).to_string());
                let (objects, record, began) = (w.objects(node), w.known_record(node, bucket), Instant::now());
                match number % 4 {
                    0 => drop(objects.put(&record, &key, "x".into()).await.unwrap()),
                    _ => drop(objects.get(&record, &key).await.unwrap()),
                }
                (number.is_multiple_of(4), began.elapsed())
            };
            let mut waits = join_all((0..3000).map(request)).await;
            waits.sort();
            Vec::from_iter(waits.chunk_by(|a, b| a.0 == b.0).map(|waits| waits[waits.len() * 99 / 100].1))
        };
        let (at_rest, spreading) = (load(&fixed).await, load(&bucket).await);
        println!("p99 of GET and PUT: {at_rest:?} at rest, {spreading:?} while spreading");
        assert_eq!(([&bucket, &fixed].map(shards), mutation::times("bucket_moved")), ([16, 4], 3));
        assert_eq!(objects.bucket_traffic(&bucket).await.values().filter(|site| site.lately > 0.1).count(), 6);
    });
}

#[test]
fn shards_come_back_to_a_home_that_a_change_of_layout_took_them_from() {
    Setup { sites: 5, partitions: 64, ..Setup::default() }.run(async |w| {
        let (home, other) = (w.nodes()[1], w.nodes()[0]);
        // Shards lie in the home or near it. So no site is so near that it would do as well.
        for site in (0..8).map(|site| w.site_name(site)).filter(|site| *site != w.site_of(home)) {
            w.net().set_round_trip(&w.site_of(home), &site, Duration::from_millis(150));
        }
        w.wait(30).await;
        let bucket = w.create_bucket(home, "photos").await.unwrap();
        let value = w.put_object(home, &bucket, "k").await.unwrap();
        let at_home = || {
            let (layout, record) = (w.layout(), w.known_record(other, &bucket));
            record.shards().iter().filter(|&&shard| layout.placement(shard).unwrap().replicas.contains(&home)).count()
        };
        assert_eq!(at_home(), 16);
        for site in 5..8 {
            let node = w.add_node(site).await;
            w.until("it is ready", async || w.is_ready(node)).await;
        }
        w.apply_layout(other).await.unwrap();
        w.settle().await;
        assert!(at_home() <= 14);

        let objects = w.objects(other);
        objects.tidy(&bucket, objects.now()).await.unwrap();
        w.buckets_have_moved().await;
        assert_eq!((at_home(), w.get_object(other, &bucket, "k").await.unwrap()), (16, Some(value)));
    });
}
