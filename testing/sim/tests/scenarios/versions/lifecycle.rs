//! Lifecycle rules delete versions behind the judge's back, so these scenarios make their requests without it.

use cobble_model::NodeId;
use cobble_objects::{DAY, Expiry, ListRequest, Rule, Tag, VersionId, VersionRule};
use cobble_sim::{Calls, Setup, Started, needs_rule};

use super::{Scene, calm, scene, scene_in};
use crate::staging::{SEVERAL_COLLECTIONS, YEAR, set_clocks, write_in_bulk};

impl Scene<'_> {
    pub(super) fn tidy_as_in(&self, node: NodeId, days: u32) -> impl Started<()> + use<> {
        let bucket = self.bucket.clone();
        self.w.as_member(node, move |it| async move { it.tidy(&bucket, it.now() + days * DAY).await })
    }

    async fn give_rules(&self, rules: &[Rule], version_rules: &[VersionRule]) {
        let (objects, rules) = (self.w.objects(self.near), (rules.to_vec(), version_rules.to_vec()));
        objects.configure(&self.bucket, |it| (it.lifecycle, it.version_rules) = rules.clone()).await.unwrap();
    }

    /// Oldest first.
    async fn store(&self, key: &str, count: usize) -> Vec<VersionId> {
        let mut ids = Vec::new();
        for _ in 0..count {
            ids.push(self.w.objects(self.near).put(&self.bucket, key, "body".into()).await.unwrap().version);
        }
        ids
    }

    /// Each with whether it is a delete marker, oldest first.
    async fn left(&self, key: &str) -> Vec<(VersionId, bool)> {
        let request = ListRequest { prefix: key.into(), limit: 2000, ..ListRequest::default() };
        let listed = self.w.objects(self.near).list_versions(&self.bucket, request, None).await.unwrap();
        listed.page.items.iter().rev().map(|(_, it)| (it.summary.version, it.summary.is_marker)).collect()
    }
}

fn after_two_days() -> VersionRule {
    VersionRule { keep_days: Some(2), ..VersionRule::default() }
}

fn objects(ids: &[VersionId]) -> Vec<(VersionId, bool)> {
    ids.iter().map(|&id| (id, false)).collect()
}

#[test]
fn old_versions_go_when_they_are_due_but_for_the_newest_also_across_pages() {
    scene_in(calm(), async |s| {
        let [many, few, other] = [s.store("in/a", 1100).await, s.store("in/b", 2).await, s.store("out", 5).await];
        let filter = Rule { prefix: "in/".into(), ..Rule::default() };
        s.give_rules(&[], &[VersionRule { filter, keep_newest: 2, ..after_two_days() }]).await;
        s.tidy_as_in(s.far, 1).await.unwrap();
        assert_eq!(s.left("in/a").await, objects(&many));
        s.tidy_as_in(s.far, 4).await.unwrap();
        assert_eq!(
            [s.left("in/a").await, s.left("in/b").await, s.left("out").await],
            [&many[1097..], &few, &other].map(objects)
        );
    })
}

#[test]
fn a_version_stays_that_has_become_one_of_the_newest_since_the_rules_were_applied_to_it() {
    needs_rule("expiry_counts_newer_versions_again", || {
        scene_in(calm(), async |s| {
            let (ids, gateway) = (s.store("k", 3).await, s.w.objects(s.near));
            s.give_rules(&[], &[VersionRule { keep_newest: 1, ..after_two_days() }]).await;
            s.w.wait(5).await;
            let held = s.w.net().hold(Calls::named("Read").from(s.far));
            let tidying = s.tidy_as_in(s.far, 4);
            held.catches(2).await;
            gateway.delete_versions(&s.bucket, "k", &[(ids[1], &Default::default())]).await.unwrap();
            held.release();
            tidying.await.unwrap();
            assert_eq!(s.left("k").await, objects(&[ids[0], ids[2]]));
        })
    });
}

#[test]
fn a_rule_with_tags_takes_only_the_versions_that_have_them() {
    scene_in(calm(), async |s| {
        let (ids, gateway) = (s.store("k", 3).await, s.w.objects(s.near));
        let tags = vec![Tag { key: "kind".into(), value: "draft".into() }];
        let object = gateway.get_version(&s.bucket, "k", Some(ids[0])).await.unwrap().unwrap();
        gateway.edit_version(&s.bucket, ("k", Some(ids[0])), object, |it| it.tags = tags.clone()).await.unwrap();
        s.give_rules(&[], &[VersionRule { filter: Rule { tags, ..Rule::default() }, ..after_two_days() }]).await;
        s.tidy_as_in(s.far, 4).await.unwrap();
        assert_eq!(s.left("k").await, objects(&ids[1..]));
    })
}

#[test]
fn an_expiry_only_adds_a_marker_which_goes_once_it_is_alone() {
    scene_in(calm(), async |s| {
        let ids = s.store("k", 1).await;
        let lone = VersionRule { removes_lone_markers: true, ..VersionRule::default() };
        s.give_rules(&[Rule { expiry: Some(Expiry::AfterDays(2)), ..Rule::default() }], std::slice::from_ref(&lone))
            .await;
        for _ in 0..2 {
            s.tidy_as_in(s.far, 4).await.unwrap();
            assert!(matches!(s.left("k").await[..], [(id, false), (_, true)] if id == ids[0]));
        }
        s.give_rules(&[], &[after_two_days(), lone]).await;
        s.tidy_as_in(s.far, 4).await.unwrap();
        assert!(matches!(s.left("k").await[..], [(_, true)]));
        s.tidy_as_in(s.far, 0).await.unwrap();
        assert_eq!(s.left("k").await, []);
    })
}

#[test]
fn a_version_that_is_restored_after_the_rules_were_applied_to_it_stays() {
    needs_rule("expiry_spares_a_restored_version", || {
        scene_in(calm(), async |s| {
            let (ids, gateway) = (s.store("k", 1).await, s.w.objects(s.near));
            let marker = gateway.delete_if(&s.bucket, "k", &Default::default()).await.unwrap().unwrap().version;
            s.give_rules(&[], &[after_two_days()]).await;
            s.w.wait(5).await;
            let held = s.w.net().hold(Calls::named("Read").from(s.far));
            let tidying = s.tidy_as_in(s.far, 4);
            held.catches(2).await;
            gateway.delete_versions(&s.bucket, "k", &[(marker, &Default::default())]).await.unwrap();
            held.release();
            tidying.await.unwrap();
            assert_eq!(s.left("k").await, objects(&ids));
        })
    });
}

#[test]
fn a_version_that_is_made_while_most_clocks_are_behind_ends_nothing_early() {
    needs_rule("version_is_dated_by_the_later_time", || {
        scene_in(calm(), async |s| {
            let before = s.store("k", 1).await;
            s.w.wait(10).await;
            set_clocks(s.w, &s.w.nodes(), -YEAR).await;
            let meanwhile = s.store("k", 1).await;
            set_clocks(s.w, &s.w.nodes(), 0).await;
            s.give_rules(&[Rule { expiry: Some(Expiry::AfterDays(30)), ..Rule::default() }], &[after_two_days()]).await;
            s.tidy_as_in(s.far, 0).await.unwrap();
            assert_eq!(s.left("k").await, objects(&[before, meanwhile].concat()));
        })
    });
}

#[test]
fn rules_free_full_disks_although_those_take_no_marker() {
    needs_rule("expiry_passes_over_a_key", || {
        scene(async |s| {
            let keys = Vec::from_iter((0..40).map(|number| format!("{number:02}")));
            for key in &keys {
                s.store(key, 2).await;
            }
            s.give_rules(&[Rule { expiry: Some(Expiry::AfterDays(2)), ..Rule::default() }], &[after_two_days()]).await;
            write_in_bulk(s.w, s.near, 0..2000, true).await;
            for node in s.w.replicas("") {
                s.w.set_capacity(node, s.w.cluster(node).room().used() * 9 / 10).await;
            }
            s.w.wait(SEVERAL_COLLECTIONS).await;
            s.tidy_as_in(s.far, 4).await.unwrap();
            for key in &keys {
                assert_eq!(s.left(key).await.len(), 1, "{key}");
            }
        })
    });
}

#[test]
fn a_marker_with_which_a_page_ends_goes_only_if_it_is_alone() {
    needs_rule("marker_at_the_end_of_a_page_expires", || {
        for older in [0, 1] {
            scene_in(Setup { small_limits: true, ..calm() }, async |s| {
                let gateway = s.w.objects(s.near);
                s.store("a", 2).await;
                s.store("k", older).await;
                gateway.delete_if(&s.bucket, "k", &Default::default()).await.unwrap();
                s.store("z", 1).await;
                assert_eq!(s.left("k").await.len(), older + 1);
                s.give_rules(&[], &[VersionRule { removes_lone_markers: true, ..VersionRule::default() }]).await;
                s.tidy_as_in(s.far, 4).await.unwrap();
                assert_eq!(s.left("k").await.len(), 2 * older);
            })
        }
    });
}
