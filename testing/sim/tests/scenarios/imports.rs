//! A second run of an import, beside members, lifecycle rules and a source whose listings cannot be trusted.

use std::sync::Arc;

use cobble_cluster::Tuning;
use cobble_import::Event;
use cobble_model::{Format, Kind, PartitionId};
use cobble_objects::{Bucket, DAY, Error, Expiry, NewBucket, Quota, Rule, VersionRule, Versioning};
use cobble_sim::{OtherStore, Setup, World, needs_rule};
use tokio::time::{Duration, sleep};

const NAME: &str = "photos";
const BOTH: [Option<Versioning>; 2] = [None, Some(Versioning::Enabled)];

fn setup() -> Setup {
    Setup { tuning: Tuning { collection_delay: Duration::from_secs(6), ..Tuning::default() }, ..Setup::default() }
}

/// A bucket that has been imported with these keys.
async fn imported(w: &World, versioning: Option<Versioning>, keys: &str) -> (Arc<OtherStore>, Arc<Bucket>) {
    let store = OtherStore::new(versioning);
    keys.split(' ').for_each(|key| store.put(key, Some(40)));
    w.import(w.nodes()[0], &store, NAME).await.unwrap();
    (store, w.bucket_named(NAME).await)
}

/// Runs an import, and gives the causes of what it has skipped.
async fn import(w: &World, store: &Arc<OtherStore>) -> String {
    let cause = |event| match event {
        Event::Skipped(it) => Some(it.cause),
        Event::End { error } => error,
        _ => None,
    };
    w.import(w.nodes()[1], store, NAME).await.unwrap().into_iter().filter_map(cause).collect()
}

async fn has(w: &World, bucket: &Arc<Bucket>, key: &'static str) -> bool {
    let bucket = bucket.clone();
    w.as_member(w.nodes()[2], async move |it| it.get(&bucket, key).await).await.unwrap().is_some()
}

async fn delete(w: &World, bucket: &Arc<Bucket>, key: &'static str) {
    let bucket = bucket.clone();
    w.as_member(w.nodes()[2], async move |it| it.delete(&bucket, key).await).await.unwrap();
}

/// Tombstones included.
async fn count(w: &World, kind: Kind) -> usize {
    let mut count = 0;
    for partition in (0..w.setup().partitions).map(PartitionId) {
        count += w.entries(w.nodes()[0], partition).await.iter().filter(|(key, _)| key.kind() == kind).count();
    }
    count
}

#[test]
fn what_a_member_has_deleted_stays_deleted_once_its_tombstone_is_gone() {
    needs_rule("change_leaves_a_trace", || {
        setup().run(async |w| {
            let (store, bucket) = imported(w, None, "a b").await;
            for key in ["a", "b", "later"] {
                delete(w, &bucket, key).await;
            }
            w.until("the tombstones are gone", async || count(w, Kind::OBJECT).await == 0).await;
            ["b", "later", "other"].into_iter().for_each(|key| store.put(key, Some(40)));
            assert_eq!(import(w, &store).await, "");
            for key in ["a", "b", "later", "other"] {
                assert_eq!(has(w, &bucket, key).await, key == "other", "{key}");
            }
        });
    });
}

/// The member acts at each moment of a run that has a new object for the key.
fn member_acts_amid_a_run(act: impl AsyncFn(&World, &Arc<Bucket>, String) -> Option<u64>) {
    for versioning in BOTH {
        setup().run(async |w| {
            let (store, bucket) = imported(w, versioning, "first").await;
            for tenths in 0..40 {
                let key = format!("key {tenths}");
                store.put(&key, Some(40));
                let run = w.import(w.nodes()[1], &store, NAME);
                sleep(Duration::from_millis(100 * tenths)).await;
                let size = act(w, &bucket, key.clone()).await;
                run.await.unwrap();
                let bucket = bucket.clone();
                let found = w.as_member(w.nodes()[0], async move |it| it.get(&bucket, &key).await).await.unwrap();
                assert_eq!(found.map(|it| it.summary.size), size);
            }
        });
    }
}

#[test]
fn a_deletion_amid_a_run_is_not_undone() {
    needs_rule("import_looks_at_traces_last", || {
        member_acts_amid_a_run(async |w, bucket, key| {
            let bucket = bucket.clone();
            w.as_member(w.nodes()[2], async move |it| it.delete(&bucket, &key).await).await.map(|()| None).unwrap()
        });
    });
}

#[test]
fn a_write_amid_a_run_is_not_replaced() {
    needs_rule("import_replaces_only_what_it_saw", || {
        member_acts_amid_a_run(async |w, bucket, key| {
            let bucket = bucket.clone();
            Some(
                w.as_member(w.nodes()[2], async move |it| it.put(&bucket, &key, "mine".into()).await)
                    .await
                    .unwrap()
                    .size,
            )
        });
    });
}

#[test]
fn nothing_beneath_a_version_that_a_member_writes_amid_a_run_is_retagged_or_removed() {
    needs_rule("import_reaches_under_no_members_version", || {
        setup().run(async |w| {
            let (store, bucket) = imported(w, Some(Versioning::Enabled), "first").await;
            for tenths in 0..40 {
                let key = format!("key {tenths}");
                (0..2).for_each(|_| store.put(&key, Some(40)));
                import(w, &store).await;
                if tenths % 2 == 0 {
                    store.retag(&key, 1)
                } else {
                    store.remove(&key, 1)
                }
                let run = w.import(w.nodes()[1], &store, NAME);
                sleep(Duration::from_millis(100 * tenths)).await;
                let (held, name) = (bucket.clone(), key.clone());
                w.as_member(w.nodes()[2], async move |it| it.put(&held, &name, "mine".into()).await).await.unwrap();
                let beneath = w.shown(w.nodes()[2], &bucket, &key).await.unwrap();
                run.await.unwrap();
                assert_eq!(w.shown(w.nodes()[2], &bucket, &key).await.unwrap(), beneath);
            }
        });
    });
}

#[test]
fn what_a_rule_has_expired_stays_gone_and_the_sources_later_versions_arrive() {
    needs_rule("import_passes_an_expiry", || {
        for versioning in BOTH {
            setup().run(async |w| {
                let (store, bucket) = imported(w, versioning, "same same changed changed").await;
                let (rules, of_versions) = (
                    vec![Rule { expiry: Some(Expiry::AfterDays(1)), ..Rule::default() }],
                    vec![VersionRule { keep_days: Some(1), ..VersionRule::default() }],
                );
                let held = bucket.clone();
                let expire = w.as_member(w.nodes()[0], async move |it| {
                    it.configure(&held, |it| (it.lifecycle, it.version_rules) = (rules.clone(), of_versions.clone()))
                        .await?;
                    it.tidy(&held, it.now() + 3 * DAY).await?;
                    it.configure(&held, |it| (it.lifecycle, it.version_rules) = Default::default()).await
                });
                expire.await.unwrap();
                let expired = w.shown(w.nodes()[0], &bucket, "same").await.unwrap();
                store.put("changed", Some(42));
                assert_eq!(import(w, &store).await, "");
                assert!(!has(w, &bucket, "same").await);
                assert_eq!(w.shown(w.nodes()[0], &bucket, "same").await.unwrap(), expired);
                assert_eq!(w.shown(w.nodes()[0], &bucket, "changed").await.unwrap()[0], store.shown("changed")[0]);
            });
        }
    });
}

#[test]
fn a_listing_that_breaks_or_leaves_a_key_out_deletes_nothing() {
    needs_rule("import_asks_before_it_deletes", || {
        setup().run(async |w| {
            let (store, bucket) = imported(w, None, "a b c d e f g").await;
            store.put("a", None);
            (*store.breaks_listings.lock(), *store.hidden.lock()) = (true, Some("b".into()));
            assert_eq!(import(w, &store).await, "its listing broke");
            assert!(has(w, &bucket, "a").await && has(w, &bucket, "g").await);
            *store.breaks_listings.lock() = false;
            let told = import(w, &store).await;
            assert!(!has(w, &bucket, "a").await && has(w, &bucket, "b").await);
            assert!(told.starts_with("the source has it, but leaves it out of its listings"), "{told}");
        });
    });
}

#[test]
fn a_deleted_bucket_is_not_made_again_nor_is_a_new_one_of_its_name_filled() {
    needs_rule("import_spares_a_deleted_bucket", || {
        setup().run(async |w| {
            let (store, bucket) = imported(w, None, "a").await;
            delete(w, &bucket, "a").await;
            w.as_member(w.nodes()[0], async move |it| it.delete_bucket(&bucket).await).await.unwrap();
            assert!(import(w, &store).await.contains("has been deleted here since"));
            assert!(w.as_member(w.nodes()[0], async |it| it.current_bucket(NAME).await).await.is_err());
            let make =
                w.as_member(w.nodes()[0], async |it| it.create_bucket(NAME, "member", NewBucket::default()).await);
            let bucket = make.await.unwrap();
            assert!(import(w, &store).await.contains("has been deleted here since"));
            assert!(!has(w, &bucket, "a").await);
        });
    });
}

#[test]
fn traces_stay_until_the_import_is_finished_and_then_it_brings_nothing_more() {
    Setup::default().run(async |w| {
        let (store, bucket) = imported(w, None, "a b").await;
        delete(w, &bucket, "a").await;
        let traces = async || {
            let note = async |partition| w.entries(w.nodes()[0], PartitionId(partition)).await;
            let entries = futures::future::join_all((0..w.setup().partitions).map(note)).await.concat();
            entries.iter().filter(|(key, entry)| key.kind() == Kind::NOTE && entry.content.is_some()).count()
        };
        // Housekeeping visits each partition once in 24 hours by the clocks.
        let pass_a_day = async || {
            w.wait(21 * 60).await;
            w.nodes()
                .into_iter()
                .for_each(|node| w.clock(node).set_error((w.elapsed().as_secs() / 1200 * 86_400) as i64));
            w.wait(41 * 60).await;
        };
        pass_a_day().await;
        assert_eq!(traces().await, 1);
        w.as_member(w.nodes()[0], async move |it| it.finish_import(&bucket).await).await.unwrap();
        let bucket = w.bucket_named(NAME).await;
        delete(w, &bucket, "b").await;
        assert_eq!(traces().await, 1);
        pass_a_day().await;
        assert_eq!(traces().await, 0);
        assert!(import(w, &store).await.contains("has been finished"));
        assert!(!has(w, &bucket, "a").await && !has(w, &bucket, "b").await);
    });
}

#[test]
fn no_import_begins_before_the_switch_to_its_format() {
    let mut setup = setup();
    setup.tuning.newest_format = Format::RELEASE_0_5;
    setup.run(async |w| {
        assert!(import(w, &OtherStore::new(None)).await.contains("needs a newer release"));
        assert!(w.objects(w.nodes()[1]).buckets().is_empty());
    });
}

#[test]
fn traces_are_bounded_by_a_quota_and_a_full_one_lets_members_delete() {
    let is_refused =
        |outcome: Result<(), Error>| matches!(outcome, Err(Error::TooManyTraces)) || outcome.map(|()| false).unwrap();
    needs_rule("traces_need_room", || {
        for is_stored_first in [false, true] {
            setup().run(async |w| {
                let (store, bucket) = imported(w, None, "a b").await;
                let [first, second] = [1, 2].map(|node| w.objects(w.nodes()[node]));
                let bucket = first.set_bucket_quota(&bucket, crate::quotas::bytes(2000)).await.unwrap();
                let mut deleted = Vec::new();
                for key in (0..100).map(|number| format!("new {number}")) {
                    // Through another node than the deletion, which no quota may then refuse.
                    let is_stored = is_stored_first && !is_refused(first.put(&bucket, &key, "".into()).await.map(drop));
                    let is_deleted = !is_refused(second.delete(&bucket, &key).await);
                    assert!(is_deleted || !is_stored);
                    deleted.extend(is_deleted.then_some(key));
                }
                assert!((20..70).contains(&count(w, Kind::NOTE).await), "traces have passed the quota");
                delete(w, &bucket, "a").await;
                second.put(&bucket, "b", "mine".into()).await.unwrap();

                let bucket = first.set_bucket_quota(&bucket, Quota::default()).await.unwrap();
                w.wait(20).await;
                deleted.iter().for_each(|key| store.put(key, Some(40)));
                assert_eq!(import(w, &store).await, "");
                for key in deleted.iter().map(String::as_str).chain(["a"]) {
                    assert!(first.get(&bucket, key).await.unwrap().is_none(), "{key} has come back");
                }
            });
        }
    });
}
