//! What the cluster remembers of the time: no clock brings an expiry forward, or revives what has run out.

use std::time::Duration;

use cobble_model::{Date, NodeId, mutation};
use cobble_objects::{Expiry, Manager, NewKey, Rule};
use cobble_sim::{Setup, Shows, World, known_issue, needs_rule};
use futures::future::join_all;

use crate::staging::{YEAR, recover, set_clocks};

const MINUTE: Duration = Duration::from_secs(60);

struct Scene<'a> {
    w: &'a World,
    nodes: [NodeId; 3],
    /// The right time when the world was made.
    epoch: Date,
}

fn scene(scenario: impl AsyncFnOnce(&Scene)) {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let nodes = w.replicas("");
        w.wait(10).await;
        scenario(&Scene { w, nodes, epoch: w.cluster(nodes[0]).now() - w.elapsed() }).await;
    });
}

impl Scene<'_> {
    fn truth(&self) -> Date {
        self.epoch + self.w.elapsed()
    }

    async fn black_out(&self, seconds: u64, error: i64) {
        self.nodes.into_iter().for_each(|node| self.w.crash(node));
        self.w.wait(seconds).await;
        set_clocks(self.w, &self.nodes, error).await;
        join_all(self.nodes.map(|node| self.w.restart(node))).await;
        self.w.wait(20).await;
    }

    /// At every node, rules are late by no more than this, and not early.
    fn rules_are_late_by_at_most(&self, minutes: u32) {
        for node in self.nodes {
            let (time, truth) = (self.w.cluster(node).times().of_rules(), self.truth());
            assert!((truth - minutes * MINUTE..=truth).contains(&time), "{time:?} at {node:?}, when it is {truth:?}");
        }
    }

    async fn confirm_time(&self) {
        self.w.as_member(self.nodes[0], |objects| async move { objects.confirm_time().await }).await.unwrap();
        self.w.wait(10).await;
    }

    /// The id of a new account, and of its key.
    async fn key(&self, name: &'static str, lifetime: Option<Duration>) -> String {
        let made = self.w.as_member(self.nodes[0], move |objects| async move {
            let expires = lifetime.map(|lifetime| objects.known_times().earlier() + lifetime);
            objects.create_lone_key(NewKey { expires, ..NewKey::named(name) }).await
        });
        made.await.unwrap().id.clone()
    }

    /// All nodes must agree.
    fn works(&self, key: &str) -> bool {
        let works =
            |node| self.w.objects(node).known_key(key).unwrap().key.works_at(self.w.cluster(node).times().later());
        let answers = self.nodes.map(works);
        assert_eq!(answers, [answers[0]; 3]);
        answers[0]
    }
}

#[test]
fn clocks_that_are_slewed_ahead_bring_no_expiry_forward() {
    needs_rule("rules_wait_for_the_proven_time", || {
        scene(async |s| {
            for second in 1..=3600 {
                s.nodes.into_iter().for_each(|node| s.w.clock(node).set_error(second));
                s.w.wait(1).await;
            }
            s.rules_are_late_by_at_most(11);
            let proven = s.nodes.map(|node| s.w.cluster(node).times().proven.unwrap());
            assert!(proven.iter().all(|&time| time < s.truth() + Duration::from_secs(1)), "{proven:?}");
        })
    });
}

#[test]
fn nor_do_empty_disks_begin_another_calendar_by_clocks_that_are_ahead() {
    needs_rule("rules_wait_for_the_proven_time", || {
        scene(async |s| {
            s.black_out(0, YEAR).await;
            for node in s.nodes {
                s.w.wipe(node);
                recover(s.w, node).await;
                s.w.wait(10).await;
            }
            s.rules_are_late_by_at_most(12);
        })
    });
}

#[test]
fn rules_lose_no_time_while_one_site_after_another_is_off() {
    scene(async |s| {
        for node in s.nodes {
            s.w.crash(node);
            s.w.wait(1200).await;
            recover(s.w, node).await;
            s.w.wait(10).await;
        }
        s.rules_are_late_by_at_most(11);
    });
}

/// The other two are off meanwhile, and return with their clocks behind. What they date must not be old by its count.
#[test]
fn a_site_that_is_alone_proves_no_time() {
    scene(async |s| {
        let [alone, a, b] = s.nodes;
        s.w.wait(280).await;
        [a, b].into_iter().for_each(|node| s.w.crash(node));
        s.w.wait(3600).await;
        s.w.isolate(&[alone]);
        set_clocks(s.w, &[a, b], -YEAR).await;
        join_all([a, b].map(|node| s.w.restart(node))).await;
        s.w.wait(20).await;
        assert!(s.w.cluster(alone).times().of_rules() < s.w.cluster(a).times().latest());
    });
}

#[test]
fn the_length_of_a_blackout_counts_once_an_operator_confirms_the_time() {
    scene(async |s| {
        s.black_out(3600, 0).await;
        assert!(s.w.cluster(s.nodes[0]).times().of_rules() < s.truth() - 60 * MINUTE);
        s.confirm_time().await;
        s.rules_are_late_by_at_most(11);
        s.black_out(0, 0).await;
        s.rules_are_late_by_at_most(12);
    });
}

/// The clocks stand still in a blackout of three days, and NTP corrects them once the newer object is stored.
#[test]
fn confirming_the_right_time_expires_only_what_is_older_than_the_blackout() {
    needs_rule("confirmed_time_ages_nothing_newer", || {
        scene(async |s| {
            let (node, rule) = (s.nodes[0], Rule { expiry: Some(Expiry::AfterDays(1)), ..Rule::default() });
            let bucket = s.w.create_bucket(node, "backups").await.unwrap();
            let bucket = s.w.objects(node).configure(&bucket, |it| it.lifecycle = vec![rule.clone()]).await.unwrap();
            s.w.objects(node).put(&bucket, "older", "a backup".into()).await.unwrap();
            s.black_out(0, 0).await;
            s.w.objects(node).put(&bucket, "newer", "a backup".into()).await.unwrap();
            s.black_out(0, 72 * 3600).await;
            s.confirm_time().await;
            s.w.objects(s.nodes[1]).tidy_soon(bucket.clone());
            s.w.wait(60).await;
            assert!(s.w.objects(node).get(&bucket, "older").await.unwrap().is_none());
            assert!(s.w.objects(node).get(&bucket, "newer").await.unwrap().is_some(), "it has lived for minutes");
        })
    });
}

#[test]
fn so_it_does_in_the_first_moment_after_the_blackout() {
    needs_rule("confirmation_awaits_the_blackouts_note", || {
        scene(async |s| {
            let (node, rule) = (s.nodes[0], Rule { expiry: Some(Expiry::AfterDays(1)), ..Rule::default() });
            let bucket = s.w.create_bucket(node, "backups").await.unwrap();
            let bucket = s.w.objects(node).configure(&bucket, |it| it.lifecycle = vec![rule.clone()]).await.unwrap();
            s.w.objects(node).put(&bucket, "older", "a backup".into()).await.unwrap();
            s.w.wait(10).await;
            s.nodes.into_iter().for_each(|node| s.w.crash(node));
            set_clocks(s.w, &s.nodes, 72 * 3600).await;
            join_all(s.nodes.map(|node| s.w.restart(node))).await;
            while s.w.as_member(node, |objects| async move { objects.confirm_time().await }).await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            s.w.wait(10).await;
            s.w.objects(s.nodes[1]).tidy_soon(bucket.clone());
            s.w.wait(60).await;
            assert!(s.w.objects(node).get(&bucket, "older").await.unwrap().is_none());
        })
    });
}

#[test]
fn a_time_that_the_operators_clock_does_not_show_is_not_confirmed() {
    needs_rule("confirmed_time_is_the_operators", || {
        scene(async |s| {
            set_clocks(s.w, &s.nodes[1..], YEAR).await;
            assert!(s.w.objects(s.nodes[0]).confirm_time().await.is_err());
        })
    });
}

/// Also of what ran out during an earlier blackout, or in the minutes that the calendar had not yet saved.
#[test]
fn clocks_that_go_back_in_a_blackout_revive_nothing() {
    for error in [-1800, -YEAR] {
        needs_rule("what_ran_out_stays_so", || {
            scene(async |s| {
                s.black_out(7200, 0).await;
                s.w.wait(240).await;
                let ran_out = s.truth();
                s.black_out(0, error).await;
                assert!(s.nodes.iter().all(|&node| s.w.cluster(node).times().later() >= ran_out));
            })
        });
    }
}

#[test]
fn an_operator_takes_back_a_time_that_never_was_even_at_a_site_that_is_away() {
    scene(async |s| {
        let ends_early = |node| s.w.cluster(node).times().later() > s.truth() + MINUTE;
        s.black_out(0, YEAR).await;
        s.black_out(0, 0).await;
        assert_eq!(s.nodes.map(ends_early), [true; 3]);
        assert!(s.w.cluster(s.nodes[0]).times().latest() < s.truth() + MINUTE, "new objects are dated ahead");
        s.w.crash(s.nodes[2]);
        s.confirm_time().await;
        recover(s.w, s.nodes[2]).await;
        s.w.wait(10).await;
        assert_eq!(s.nodes.map(ends_early), [false; 3]);
    });
}

#[test]
fn confirming_the_time_gives_no_key_more_life_than_it_had_left() {
    needs_rule("confirmed_time_takes_back_ends", || {
        scene(async |s| {
            let node = s.nodes[0];
            let [rotated, limited] = [s.key("rotated", None).await, s.key("limited", None).await];
            let from_before = s.key("before", Some(600 * MINUTE)).await;
            s.black_out(0, YEAR).await;
            let [short, long] = [s.key("short", Some(MINUTE)).await, s.key("long", Some(20 * MINUTE)).await];
            let (first, second) = (rotated.clone(), limited.clone());
            let changes = s.w.as_member(node, |objects| async move {
                let successors = objects.rotate_keys(&first, |_| true, MINUTE).await?.everywhere()?;
                objects.delete_key(&successors[0].1.id, Manager::Operator).await?;
                objects.expire_key(&second, Some(objects.known_times().earlier() + 20 * MINUTE)).await
            });
            changes.await.unwrap();
            s.w.wait(70).await;
            s.black_out(0, 0).await;
            let (from_after, parent) = (s.key("after", Some(600 * MINUTE)).await, long.clone());
            let heir = s.w.as_member(node, |objects| async move {
                let heir = objects.add_key(&parent, Manager::Member(&parent), NewKey::named("heir")).await?;
                objects.delete_key(&parent, Manager::Operator).await.map(|()| heir.id)
            });
            let heir = heir.await.unwrap();

            let working = || [&rotated, &short, &limited, &heir, &from_before, &from_after].map(|key| s.works(key));
            assert_eq!(working(), [false, false, true, true, false, false]);
            for _ in 0..2 {
                s.confirm_time().await;
                assert_eq!(working(), [false, false, true, true, true, true]);
            }
            s.w.wait(20 * 60).await;
            assert_eq!(working(), [false, false, false, false, true, true]);
        })
    });
}

/// An old key gets an end while all clocks are ahead, and runs out. Then they are corrected.
fn ending_a_key_under_wrong_clocks(by_release_0_3: bool) {
    scene(async |s| {
        let key = s.key("old", None).await;
        s.black_out(0, YEAR).await;
        let (id, unnoted) = (key.clone(), by_release_0_3.then(|| mutation::without("end_notes_when_it_was_set")));
        let ending = s.w.as_member(s.nodes[0], |objects| async move {
            objects.expire_key(&id, Some(objects.known_times().earlier() + MINUTE)).await
        });
        ending.await.unwrap();
        drop(unnoted);
        s.w.wait(70).await;
        s.black_out(0, 0).await;
        assert!(!s.works(&key));
        s.confirm_time().await;
        assert!(!s.works(&key), "the key works again");
    })
}

#[test]
fn nor_does_it_revive_an_old_key_that_got_its_end_meanwhile() {
    needs_rule("end_notes_when_it_was_set", || ending_a_key_under_wrong_clocks(false));
}

/// Known issue 858.
#[test]
fn nor_one_that_got_it_from_release_0_3() {
    known_issue(Shows::Always, "the key works again", || ending_a_key_under_wrong_clocks(true));
}

#[test]
fn nor_does_it_revive_an_invitation() {
    needs_rule("confirmed_time_ends_untimed_invitations", || {
        scene(async |s| {
            let invite = async || s.w.on(s.nodes[0], |it| async move { it.invite(1, MINUTE).await }).await.unwrap();
            let gets_in = async |token| {
                let node = s.w.join(3, token).await;
                s.w.wait(10).await;
                s.w.cluster(s.nodes[0]).nodes().iter().any(|member| member.id == node)
            };
            s.black_out(0, YEAR).await;
            let ran_out = invite().await;
            s.w.wait(70).await;
            s.black_out(0, 0).await;
            let fresh = invite().await;
            s.confirm_time().await;
            assert!(!gets_in(ran_out).await && gets_in(fresh).await);
            let later = invite().await;
            s.black_out(0, 0).await;
            assert!(gets_in(later).await);
        })
    });
}

/// The node that has refused it stays off.
#[test]
fn what_was_refused_stays_so_when_clocks_lose_some_minutes_in_a_blackout() {
    needs_rule("refusal_waits_for_the_calendar", || {
        scene(async |s| {
            let [refuser, others @ ..] = s.nodes;
            s.w.wait(200).await;
            let end = s.w.cluster(refuser).times().later();
            let refusal = s.w.as_member(refuser, move |objects| async move {
                objects.remember_end(end).await;
                Ok(())
            });
            refusal.await.unwrap();
            s.nodes.into_iter().for_each(|node| s.w.crash(node));
            set_clocks(s.w, &s.nodes, -180).await;
            join_all(others.map(|node| s.w.restart(node))).await;
            s.w.wait(5).await;
            assert!(others.iter().all(|&node| s.w.cluster(node).times().later() >= end));
        })
    });
}

#[test]
fn rules_lose_no_time_once_half_of_the_sites_have_retired() {
    needs_rule("calendar_counts_the_layouts_sites", || {
        Setup { sites: 6, partitions: 1, ..Setup::default() }.run(async |w| {
            let (nodes, retired) = (w.replicas(""), w.nodes_except(&w.replicas("")));
            w.remove(nodes[0], &retired).await.unwrap();
            w.settle().await;
            w.wait(30).await;
            retired.into_iter().for_each(|node| w.crash(node));
            let scene = Scene { w, nodes, epoch: w.cluster(nodes[0]).now() - w.elapsed() };
            w.wait(1200).await;
            scene.rules_are_late_by_at_most(11);
        })
    });
}
