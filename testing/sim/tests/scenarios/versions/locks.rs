//! No member removes a locked version, by any way.

use std::sync::Arc;

use cobble_model::{
    lock::{Authority, DefaultRetention, Locked, Mode, Period},
    mutation,
    shard_move::Stage,
};
use cobble_objects::{Bucket, DAY, Error, Quota, Removal, VersionId, VersionRule, Versioning};
use cobble_sim::{Calls, Failure, Setup, needs_rule};
use futures::future::{join, join_all};
use tokio::time::{Duration, sleep};

use super::{Scene, calm, scene_in, unversioned};
use crate::staging::{SEVERAL_COLLECTIONS, YEAR, collecting, needs_rule_without, set_clocks};

const FOR_A_DAY: DefaultRetention =
    DefaultRetention { mode: Mode::Compliance, period: Period::Days(1), is_rolling: false };
const ROLLING: DefaultRetention = DefaultRetention { is_rolling: true, ..FOR_A_DAY };

fn with_lock(setup: Setup, default: Option<DefaultRetention>, scenario: impl AsyncFnOnce(Scene)) {
    scene_in(setup, async |s| scenario(Scene { bucket: s.set_default(default).await, ..s }).await);
}

impl Scene<'_> {
    async fn set_default(&self, default: Option<DefaultRetention>) -> Arc<Bucket> {
        self.w.set_bucket_lock(self.near, &self.bucket, default).await.unwrap()
    }

    async fn lock(&self, id: VersionId, is_locked: bool) {
        self.w.lock_version(self.near, &self.bucket, ("k", id), is_locked).await.unwrap();
    }

    /// Tries to delete it.
    async fn is_kept(&self, id: VersionId) -> bool {
        let removals = self.w.delete_versions(self.far, &self.bucket, "k", &[id]).await.unwrap();
        matches!(removals[0], Removal::Locked(_))
    }

    /// As if so many hours had passed since the start.
    async fn confirm_hours(&self, hours: i64) {
        set_clocks(self.w, &self.w.nodes(), hours * 3600).await;
        let cluster = self.w.cluster(self.near);
        cluster.confirm_time(cluster.time_to_confirm().unwrap());
        self.w.wait(30).await;
    }
}

#[test]
fn of_a_lock_and_a_deletion_exactly_one_succeeds_with_a_site_away() {
    with_lock(calm(), None, async |s| {
        s.w.crash(s.w.replicas("")[2]);
        let mut locked = 0;
        for round in 0..24 {
            let id = [s.put().await, s.put().await][round as usize % 2];
            let after = |rounds: u64| sleep(Duration::from_millis(rounds * rounds * 10));
            let lock = async {
                after(12u64.saturating_sub(round)).await;
                s.w.lock_version(s.near, &s.bucket, ("k", id), true).await
            };
            let deletion = async {
                after(round.saturating_sub(12)).await;
                s.is_kept(id).await
            };
            let (lock, is_kept) = join(lock, deletion).await;
            assert_eq!(lock.is_ok(), is_kept, "{lock:?}");
            assert_eq!(s.w.get_version(s.far, &s.bucket, "k", Some(id)).await.unwrap().is_some(), is_kept);
            locked += u32::from(is_kept);
        }
        assert!((1..24).contains(&locked));
    })
}

#[test]
fn a_locked_version_outlasts_tags_promotion_rules_a_move_and_collection() {
    needs_rule("removal_heeds_the_lock", || {
        with_lock(collecting(), None, async |s| {
            let [first, second] = [s.put().await, s.put().await];
            for id in [first, second] {
                s.lock(id, true).await;
                s.w.tag_version(s.far, &s.bucket, "k", id).await.unwrap();
            }
            s.delete(&[s.put().await]).await;
            s.mark("k").await;
            let rules = vec![VersionRule { keep_days: Some(1), ..VersionRule::default() }];
            s.w.objects(s.near).configure(&s.bucket, |it| it.version_rules = rules.clone()).await.unwrap();
            s.tidy_as_in(s.near, 10).await.unwrap();
            s.w.move_bucket(s.near, &s.bucket, 2).await.unwrap();
            s.w.buckets_have_moved().await;
            s.w.wait(SEVERAL_COLLECTIONS).await;
            assert!(s.is_kept(first).await && s.is_kept(second).await);
            assert!(matches!(s.w.delete_bucket(s.far, &s.bucket).await, Err(Failure::Objects(Error::BucketNotEmpty))));
            assert_eq!(s.versions().await[1..], [second, first]);
            s.lock(first, false).await;
            assert!(!s.is_kept(first).await);
        })
    });
}

#[test]
fn versioning_stays_enabled() {
    needs_rule("lock_keeps_versioning_enabled", || {
        with_lock(calm(), None, async |s| {
            let suspended = s.w.set_versioning(s.far, &s.bucket, Versioning::Suspended).await;
            assert!(matches!(suspended, Err(Failure::Objects(Error::LockNeedsVersioning))));
        })
    });
}

#[test]
fn a_gateway_that_takes_versioning_for_suspended_replaces_no_locked_null_version() {
    needs_rule("null_version_heeds_the_lock", || {
        for is_current in [true, false] {
            unversioned(calm(), async |s| {
                s.put().await;
                let suspended = s.set(Versioning::Suspended).await;
                // As if each change had failed between the register and the seals.
                let _unsealed =
                    ["change_of_versioning_seals_the_shards", "change_of_lock_seals_the_shards"].map(mutation::without);
                s.set(Versioning::Enabled).await;
                let s = Scene { bucket: s.set_default(None).await, ..s };
                if !is_current {
                    s.put().await;
                }
                s.lock(VersionId::Null, true).await;
                assert_ne!(s.w.put_version(s.far, &suspended, "k").await.unwrap(), VersionId::Null);
                assert_ne!(s.w.put_marker(s.far, &suspended, "k").await.unwrap(), VersionId::Null);
                assert!(s.is_kept(VersionId::Null).await);
            })
        }
    });
}

#[test]
fn a_new_default_holds_through_a_gateway_that_has_not_heard_of_it() {
    needs_rule("change_of_lock_seals_the_shards", || {
        scene_in(calm(), async |s| {
            s.set_default(Some(FOR_A_DAY)).await;
            assert!(s.is_kept(s.w.put_version(s.far, &s.bucket, "k").await.unwrap()).await);
        })
    });
}

/// Where a request stalls before its step is sent: before its head is read, just after that, and last of all.
fn before_the_step() -> [fn() -> Calls; 3] {
    [|| Calls::named("PrepareSwap"), || Calls::named("PrepareSwap").replies(), || Calls::named("InheritBlocks")]
}

/// A deletion and a write stall at these calls while the bucket gets a rolling default.
fn stalls_over_the_switch(calls: fn() -> Calls) {
    for deletes in [true, false] {
        scene_in(calm(), async |s| {
            let [_, id] = [s.put().await, s.put().await];
            s.w.converge().await;
            let stalled = s.w.net().hold(calls().from(s.far));
            let request = async {
                match deletes {
                    true => drop(s.w.delete_versions(s.far, &s.bucket, "k", &[id]).await),
                    false => drop(s.w.put_version(s.far, &s.bucket, "k").await),
                }
            };
            let switch = async {
                stalled.catches(2).await;
                s.set_default(Some(ROLLING)).await;
                stalled.release();
            };
            join(request, switch).await;
            assert!(s.is_kept(id).await, "the version that was current is unprotected");
        })
    }
}

#[test]
fn a_step_that_read_its_head_before_a_rolling_default_goes_by_it() {
    needs_rule("step_heeds_a_later_seal", || before_the_step().into_iter().for_each(stalls_over_the_switch));
}

#[test]
fn so_does_one_that_had_been_sent_already() {
    needs_rule("new_default_buries_stale_steps", || stalls_over_the_switch(|| Calls::named("AcceptSwap")));
}

#[test]
fn so_does_one_that_lies_on_a_replica_which_is_away() {
    needs_rule("new_default_buries_stale_steps", || {
        scene_in(calm(), async |s| {
            let ([_, id], away) = ([s.put().await, s.put().await], s.w.replicas("")[2]);
            s.w.converge().await;
            // A step that repair has brought to another replica is rightly finished, before the default holds.
            let no_pulls = s.w.stop_repair();
            let others =
                [0, 1].map(|it| s.w.net().hold(Calls::named("AcceptSwap").from(s.far).to(s.w.replicas("")[it])));
            let switch = async {
                join_all(others.iter().map(|it| it.catches(1))).await;
                s.w.wait(1).await;
                s.w.crash(s.far);
                s.w.crash(away);
                no_pulls.release();
                s.set_default(Some(ROLLING)).await;
            };
            assert!(join(s.w.delete_versions(s.far, &s.bucket, "k", &[id]), switch).await.0.is_err());
            drop(others);
            s.w.heal().await;
            s.w.converge().await;
            assert!(s.is_kept(id).await, "the version that was current is unprotected");
        })
    });
}

#[test]
fn so_does_one_in_the_old_shards_of_a_move() {
    for call in ["PrepareSwap", "AcceptSwap"] {
        needs_rule("stale_steps_of_the_old_set_are_buried", || {
            scene_in(calm(), async |s| {
                let [_, id] = [s.put().await, s.put().await];
                // The move goes no further while it cannot compare the old shard's replicas.
                let comparing = s.w.net().hold(Calls::named("Count"));
                s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
                let known = || s.w.known_record(s.far, &s.bucket);
                while known().moving_to().is_none_or(|(stage, _)| stage != Stage::Draining) {
                    sleep(Duration::from_millis(5)).await;
                }
                let stalled = s.w.net().hold(Calls::named(call).from(s.far));
                let switch = async {
                    stalled.catches(2).await;
                    s.set_default(Some(ROLLING)).await;
                    stalled.release();
                };
                drop(join(s.w.delete_versions(s.far, &known(), "k", &[id]), switch).await);
                comparing.release();
                assert!(s.is_kept(id).await, "the version that was current is unprotected");
            })
        });
    }
}

#[test]
fn so_does_one_that_goes_on_in_shards_which_are_newer_than_the_default() {
    let scenario = |calls: fn() -> Calls| {
        scene_in(calm(), async |s| {
            let [_, id] = [s.put().await, s.put().await];
            let stalled = s.w.net().hold(calls().from(s.far));
            let switch = async {
                stalled.catches(2).await;
                s.set_default(Some(ROLLING)).await;
                s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
                while s.w.known_record(s.near, &s.bucket).moving_to().is_some_and(|(stage, _)| stage < Stage::Copying) {
                    sleep(Duration::from_millis(5)).await;
                }
                stalled.release();
            };
            drop(join(s.w.delete_versions(s.far, &s.bucket, "k", &[id]), switch).await);
            assert!(s.is_kept(id).await, "the version that was current is unprotected");
        })
    };
    needs_rule("step_heeds_a_later_record", || before_the_step().into_iter().for_each(scenario));
}

#[test]
fn a_new_default_stores_only_those_keys_again_that_have_a_step_under_way() {
    scene_in(Setup { small_limits: true, ..calm() }, async |s| {
        for key in ["a", "b", "c", "d", "e", "f", "g"] {
            s.mark(key).await;
        }
        s.w.converge().await;
        let stalled = s.w.net().hold(Calls::named("AcceptSwap").from(s.far));
        let steps = join_all(["b", "c", "g"].map(|key| s.w.put_marker(s.far, &s.bucket, key)));
        let [near, other] = [s.near, s.w.replicas("")[1]].map(|it| s.w.site_of(it));
        let swaps = || s.w.net().traffic(|from, to, name| (from, to, name) == (&near, &other, "AcceptSwap")).messages;
        let switch = async {
            stalled.catches(9).await;
            let before = swaps();
            s.set_default(Some(ROLLING)).await;
            assert_eq!(swaps() - before, 3);
            stalled.release();
        };
        join(steps, switch).await;
    })
}

#[test]
fn no_clock_ends_a_retention() {
    needs_rule_without("steady_time", "locks_wait_for_the_proven_time", || {
        with_lock(calm(), Some(FOR_A_DAY), async |s| {
            let id = s.put().await;
            set_clocks(s.w, &s.w.nodes(), YEAR).await;
            s.w.wait(600).await;
            let shortened = s.w.objects(s.near).set_retention(&s.bucket, ("k", None), None, Authority::Bypass).await;
            assert!(matches!(shortened, Err(Error::Locked(Locked::Retained(_)))) && s.is_kept(id).await);
        })
    });
}

#[test]
fn a_default_counts_from_the_right_time_while_all_clocks_are_wrong() {
    for error in [YEAR, -YEAR] {
        with_lock(calm(), Some(FOR_A_DAY), async |s| {
            s.w.wait(60).await;
            let due = s.w.objects(s.near).now() + DAY;
            set_clocks(s.w, &s.w.nodes(), error).await;
            s.put().await;
            let lock = s.w.objects(s.near).get(&s.bucket, "k").await.unwrap().unwrap().attributes.lock;
            assert!((due..due + DAY / 24).contains(&lock.retention.unwrap().until), "{lock:?}");
        })
    }
}

/// The clocks stood still in a blackout of two days, and NTP has just corrected them.
#[test]
fn a_default_counts_from_the_right_time_once_the_clocks_are_corrected() {
    needs_rule("default_follows_corrected_clocks", || {
        with_lock(calm(), Some(FOR_A_DAY), async |s| {
            s.w.wait(60).await;
            let due = s.w.objects(s.near).now() + 3 * DAY;
            set_clocks(s.w, &s.w.nodes(), 48 * 3600).await;
            s.put().await;
            let lock = s.w.objects(s.near).get(&s.bucket, "k").await.unwrap().unwrap().attributes.lock;
            assert!((due..due + DAY / 24).contains(&lock.retention.unwrap().until), "{lock:?}");
        })
    });
}

#[test]
fn under_a_rolling_default_an_old_file_stays_for_a_period_after_its_deletion() {
    for rule in ["rolling_default_keeps_the_current_version", "rolling_default_keeps_what_is_replaced"] {
        let _believed = mutation::without("steady_time");
        needs_rule(rule, || {
            scene_in(calm(), async |s| {
                let id = s.put().await;
                s.set_default(Some(ROLLING)).await;
                s.confirm_hours(100).await;
                assert!(s.is_kept(id).await);
                s.mark("k").await;
                s.confirm_hours(123).await;
                assert!(s.is_kept(id).await);
                s.tidy_as_in(s.near, 0).await.unwrap();
                assert!(s.is_kept(id).await);
                s.confirm_hours(125).await;
                assert!(!s.is_kept(id).await);
            })
        });
    }
}

#[test]
fn a_rolling_default_holds_for_a_period_after_a_thief_has_ended_it() {
    let _believed = mutation::without("steady_time");
    needs_rule("rolling_default_outlasts_its_end", || {
        scene_in(calm(), async |s| {
            let id = s.put().await;
            s.set_default(Some(ROLLING)).await;
            s.confirm_hours(100).await;
            s.set_default(None).await;
            assert!(s.is_kept(id).await);
            let newer = s.put().await;
            s.confirm_hours(123).await;
            assert!(s.is_kept(id).await);
            s.confirm_hours(125).await;
            assert!(!s.is_kept(newer).await && !s.is_kept(id).await);
        })
    });
}

#[test]
fn a_full_quota_refuses_no_lock() {
    with_lock(calm(), None, async |s| {
        let ids = [s.put().await, s.put().await];
        s.w.objects(s.near).set_bucket_quota(&s.bucket, Quota { bytes: Some(1), objects: Some(1) }).await.unwrap();
        s.w.wait(10).await;
        let s = Scene { bucket: s.w.known_record(s.near, &s.bucket), ..s };
        assert!(s.w.put_version(s.near, &s.bucket, "k").await.is_err());
        for id in ids {
            s.lock(id, true).await;
            assert!(s.is_kept(id).await);
        }
    })
}
