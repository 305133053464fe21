//! A lifecycle rule is removed or changed in the middle of a pass, and deletes nothing after that is acknowledged.

use std::{sync::Arc, time::Duration};

use cobble_model::{Date, NodeId};
use cobble_objects::{Acl, Attributes, Bucket, DAY, Expiry, ListRequest, Rule, VersionRule, Versioning};
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::future::join_all;
use tokio::time::sleep;

use crate::staging::set_round_trip;

const TRIP: Duration = Duration::from_millis(300);
const KEYS: usize = 300;

/// What the rule deletes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Doomed {
    Objects,
    Uploads,
    UploadsWithPermits,
    CurrentVersions,
    OldVersions,
    Markers,
}

const ALL: [Doomed; 6] = [
    Doomed::Objects,
    Doomed::Uploads,
    Doomed::UploadsWithPermits,
    Doomed::CurrentVersions,
    Doomed::OldVersions,
    Doomed::Markers,
];

impl Doomed {
    fn rules(self, prefix: &str) -> (Vec<Rule>, Vec<VersionRule>) {
        let filter = Rule { prefix: prefix.into(), ..Rule::default() };
        match self {
            Self::Objects | Self::CurrentVersions => {
                (vec![Rule { expiry: Some(Expiry::AfterDays(1)), ..filter }], vec![])
            }
            Self::Uploads | Self::UploadsWithPermits => (vec![Rule { abort_after_days: Some(1), ..filter }], vec![]),
            Self::OldVersions => (vec![], vec![VersionRule { filter, keep_days: Some(1), ..VersionRule::default() }]),
            Self::Markers => {
                (vec![], vec![VersionRule { filter, removes_lone_markers: true, ..VersionRule::default() }])
            }
        }
    }
}

/// The member's node is a replica, and the one that makes the pass is not.
struct Scene<'a> {
    w: &'a World,
    bucket: Arc<Bucket>,
    doomed: Doomed,
    member: NodeId,
    tidier: NodeId,
}

impl Scene<'_> {
    async fn store(&self, key: String) {
        let (gateway, bucket) = (self.w.objects(self.member), &self.bucket);
        match self.doomed {
            Doomed::Uploads => {
                gateway.begin_multipart(bucket, &key, None, None, &Attributes::default()).await.unwrap();
                // That spends its permit, so the abort's only swap is its deletion.
                gateway.delete(bucket, &key).await.unwrap();
            }
            Doomed::UploadsWithPermits => {
                _ = gateway.begin_multipart(bucket, &key, None, None, &Attributes::default()).await.unwrap()
            }
            Doomed::Markers => gateway.delete(bucket, &key).await.unwrap(),
            _ => {
                for _ in 0..if self.doomed == Doomed::OldVersions { 2 } else { 1 } {
                    gateway.put(bucket, &key, "body".into()).await.unwrap();
                }
            }
        }
    }

    /// How many of the doomed are still there.
    async fn left(&self) -> usize {
        let (gateway, bucket) = (self.w.objects(self.member), &self.bucket);
        let request = ListRequest { limit: 1000, ..ListRequest::default() };
        match self.doomed {
            Doomed::Uploads | Doomed::UploadsWithPermits => {
                gateway.list_multiparts(bucket, request, None).await.unwrap().items.len()
            }
            Doomed::Objects | Doomed::CurrentVersions => gateway.list(bucket, request).await.unwrap().items.len(),
            Doomed::Markers => gateway.list_versions(bucket, request, None).await.unwrap().page.items.len(),
            Doomed::OldVersions => gateway.list_versions(bucket, request, None).await.unwrap().page.items.len() - KEYS,
        }
    }

    /// As a member does.
    async fn change_rules(&self, rules: (Vec<Rule>, Vec<VersionRule>)) {
        let bucket = self.bucket.clone();
        let change = self.w.as_member(self.member, |it| async move {
            it.configure_lifecycle(&bucket, &bucket.owner_as_spender(), |it| {
                (it.lifecycle, it.version_rules) = rules.clone()
            })
            .await
        });
        change.await.unwrap();
    }

    /// What is left now is left for good, whatever `then` sets going again.
    async fn nothing_more_goes(&self, then: impl AsyncFnOnce()) {
        let left = self.left().await;
        assert!(left > 0, "the pass over {:?} had ended", self.doomed);
        then().await;
        self.w.wait(60).await;
        assert_eq!(self.left().await, left, "{:?}", self.doomed);
    }
}

/// The scenario begins once the pass has deleted something.
fn in_mid_pass(doomed: Doomed, scenario: impl AsyncFnOnce(&Scene)) {
    Setup { sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
        let (member, tidier) = (w.replicas("")[0], w.nodes_except(&w.replicas(""))[0]);
        for (a, b) in w.nodes().into_iter().flat_map(|a| w.nodes_except(&[a]).into_iter().map(move |b| (a, b))) {
            w.net().set_round_trip(
                &w.site_of(a),
                &w.site_of(b),
                if a == tidier || b == tidier { TRIP } else { TRIP / 30 },
            );
        }
        w.wait(60).await;
        let mut bucket = w.create_bucket(member, "photos").await.unwrap();
        if !matches!(doomed, Doomed::Objects | Doomed::Uploads) {
            bucket = w.set_versioning(member, &bucket, Versioning::Enabled).await.unwrap();
        }
        let s = Scene { w, bucket: bucket.clone(), doomed, member, tidier };
        join_all((0..KEYS).map(|number| s.store(format!("{number:03}")))).await;
        w.objects(member).configure(&bucket, |it| (it.lifecycle, it.version_rules) = doomed.rules("")).await.unwrap();
        let _pass = w.as_member(tidier, |it| async move { it.tidy(&bucket, it.now() + 3 * DAY).await });
        w.until("the pass has begun", async || s.left().await < KEYS).await;
        scenario(&s).await;
    });
}

#[test]
fn a_rule_deletes_nothing_once_its_removal_or_change_is_acknowledged() {
    for rule in ["deletion_looks_at_its_notice", "change_of_rules_recalls_notices"] {
        needs_rule(rule, || {
            for doomed in ALL {
                for new in [Default::default(), doomed.rules("other/")] {
                    in_mid_pass(doomed, async |s| {
                        s.change_rules(new).await;
                        s.nothing_more_goes(async || ()).await;
                    });
                }
            }
        });
    }
}

#[test]
fn nor_at_a_node_that_was_frozen_at_any_point_of_its_pass() {
    for doomed in ALL {
        needs_rule("change_of_rules_recalls_notices", || {
            for half_trips in 0..8 {
                in_mid_pass(doomed, async |s| {
                    sleep(TRIP / 2 * half_trips).await;
                    s.w.pause(s.tidier);
                    s.change_rules(Default::default()).await;
                    s.nothing_more_goes(async || s.w.resume(s.tidier)).await;
                });
            }
        });
    }
}

#[test]
fn nor_does_a_change_of_an_object_finish_the_expiry_that_such_a_node_left_half_made() {
    let scenario = || {
        in_mid_pass(Doomed::Objects, async |s| {
            let accepted = s.w.net().hold(Calls::named("AcceptSwap").from(s.tidier).replies());
            accepted.catches(3).await;
            s.w.pause(s.tidier);
            accepted.release();
            s.change_rules(Default::default()).await;
            let publish = async |number| {
                let (gateway, key) = (s.w.objects(s.member), format!("{number:03}"));
                if let Some(object) = gateway.get(&s.bucket, &key).await.unwrap() {
                    gateway.edit(&s.bucket, &key, object, |it| it.acl = Acl::PublicRead).await.unwrap();
                }
            };
            s.nothing_more_goes(async || {
                join_all((0..KEYS).map(publish)).await;
                s.w.resume(s.tidier);
            })
            .await;
        })
    };
    scenario();
    // As in format 7, no recall finishes or buries the expiry.
    let _unburied = cobble_model::mutation::without("recall_buries_deletions");
    scenario();
}

/// The first swap of a lone marker, or of an upload with a permit, is not yet its deletion, so holding that up needs no burial.
fn needs_burial(scenario: impl AsyncFn(&Scene)) {
    for doomed in ALL {
        match doomed {
            Doomed::Markers | Doomed::UploadsWithPermits => in_mid_pass(doomed, &scenario),
            _ => needs_rule("recall_buries_deletions", || in_mid_pass(doomed, &scenario)),
        }
    }
}

#[test]
fn nor_does_a_deletion_that_was_sent_in_time_and_is_held_up_on_its_way() {
    needs_burial(async |s| {
        let on_their_way = s.w.net().hold(Calls::named("AcceptSwap").from(s.tidier));
        on_their_way.catches(3).await;
        s.change_rules(Default::default()).await;
        s.nothing_more_goes(async || on_their_way.release()).await;
    });
}

#[test]
fn nor_one_whose_first_trip_was_held_up_while_the_rest_of_its_batch_went_on() {
    needs_rule("shared_look_begins_after_the_ballot", || {
        in_mid_pass(Doomed::Objects, async |s| {
            let on_their_way = s.w.net().hold(Calls::named("PrepareSwap").from(s.tidier));
            on_their_way.catches(3).await;
            s.change_rules(Default::default()).await;
            s.nothing_more_goes(async || on_their_way.release()).await;
        })
    });
}

#[test]
fn nor_one_that_has_reached_only_a_replica_that_is_away_while_the_rule_is_removed() {
    needs_burial(async |s| {
        let ([a, b, away], repair) = (s.w.replicas(""), s.w.stop_repair());
        let never_arrive = s.w.net().hold(Calls::named("AcceptSwap").from(s.tidier).to(a).to(b));
        never_arrive.catches(2).await;
        sleep(3 * TRIP).await;
        s.w.restart(s.tidier).await;
        s.w.isolate(&[away]);
        repair.release();
        s.w.wait(10).await;
        s.change_rules(Default::default()).await;
        s.nothing_more_goes(async || s.w.heal().await).await;
    });
}

#[test]
fn a_pass_that_was_frozen_goes_on_by_rules_that_still_apply() {
    for doomed in ALL {
        in_mid_pass(doomed, async |s| {
            s.w.pause(s.tidier);
            let (mut rules, version_rules) = doomed.rules("");
            rules.push(Rule { id: "another".into(), ..Rule::default() });
            let configure = s.w.objects(s.member);
            let rules = (rules, version_rules);
            configure.configure(&s.bucket, |it| (it.lifecycle, it.version_rules) = rules.clone()).await.unwrap();
            s.w.wait(5).await;
            s.w.resume(s.tidier);
            s.w.until("the pass has ended", async || s.left().await == 0).await;
        });
    }
}

#[test]
fn a_pass_goes_on_over_the_longest_links_while_its_line_is_full() {
    for doomed in ALL {
        in_mid_pass(doomed, async |s| {
            s.w.net().choke(&s.w.site_of(s.tidier), Some(250_000));
            s.w.net().set_packet_loss(0.02);
            let other = s.w.create_bucket(s.member, "films").await.unwrap();
            let _uploads = Vec::from_iter((0..8).map(|number| {
                let other = other.clone();
                s.w.as_member(s.tidier, move |it| async move {
                    it.put(&other, &number.to_string(), vec![number; 2 << 20].into()).await
                })
            }));
            s.w.until("the pass has ended", async || s.left().await == 0).await;
        });
    }
}

#[test]
fn a_pass_gets_through_however_slow_its_links_are() {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let [a, b, c] = w.replicas("");
        let (gateway, bucket) = (w.objects(a), w.create_bucket(a, "photos").await.unwrap());
        w.wait(21 * 60).await;
        gateway.put(&bucket, "k", "body".into()).await.unwrap();
        let at_once = Rule { expiry: Some(Expiry::At(Date::UNIX_EPOCH)), ..Rule::default() };
        gateway.configure(&bucket, |it| it.lifecycle = vec![at_once.clone()]).await.unwrap();

        // The clocks jump past the bucket's hour, and to half a day before the next.
        let hours = 24 + (u64::from_le_bytes(bucket.id.0) % 24 + 36 - gateway.now().seconds() / 3600 % 24) % 24;
        w.nodes().into_iter().for_each(|node| w.clock(node).set_error(hours as i64 * 3600));
        [(a, b), (a, c), (b, c)].into_iter().for_each(|(x, y)| set_round_trip(w, x, y, 1800));
        w.wait(25 * 60).await;
        assert!(gateway.get(&bucket, "k").await.unwrap().is_none());
    });
}

#[test]
fn nor_once_new_rules_are_acknowledged_that_were_put_just_after_its_removal() {
    needs_rule("change_of_rules_recalls_notices", || {
        in_mid_pass(Doomed::Objects, async |s| {
            let removed = s.w.objects(s.member).configure(&s.bucket, |it| it.lifecycle.clear()).await.unwrap();
            Scene { bucket: removed, ..*s }.change_rules(s.doomed.rules("other/")).await;
            s.nothing_more_goes(async || ()).await;
        });
    });
}
