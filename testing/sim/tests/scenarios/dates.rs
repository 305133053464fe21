//! No single wrong clock makes an object, a version or an upload older than it is.

use std::{sync::Arc, time::Duration};

use cobble_model::{BLOCK_SIZE, Date, NodeId, PartitionId};
use cobble_objects::{
    Attributes, Bucket, Condition, DAY, Etag, Expiry, INLINE_LIMIT, ListRequest, Objects, Rule, Versioning,
};
use cobble_sim::{Calls, Setup, World, needs_rule};
use futures::future::join_all;

use crate::staging::{YEAR, set_clocks};

/// How far a date may be from the truth.
const SLACK: Duration = Duration::from_secs(3);

/// Three sites, and a bucket with versions and one without.
struct Scene<'a> {
    w: &'a World,
    buckets: [Arc<Bucket>; 2],
    nodes: [NodeId; 3],
    /// The right time when the world was made.
    epoch: Date,
}

fn scene(scenario: impl AsyncFnOnce(&Scene)) {
    Setup { partitions: 1, fast_writes: true, ..Setup::default() }.run(async |w| {
        let nodes = w.replicas("");
        let [plain, versioned] =
            [w.create_bucket(nodes[0], "plain").await, w.create_bucket(nodes[0], "versioned").await];
        let versioned = w.set_versioning(nodes[0], &versioned.unwrap(), Versioning::Enabled).await;
        w.wait(10).await;
        let epoch = w.cluster(nodes[0]).now() - w.elapsed();
        scenario(&Scene { w, buckets: [plain.unwrap(), versioned.unwrap()], nodes, epoch }).await;
    });
}

/// Makes an object in each way that there is, and begins an upload. Returns all their dates.
async fn store_everything(
    gateway: Arc<Objects>,
    bucket: Arc<Bucket>,
    prefix: String,
) -> cobble_objects::Result<Vec<Date>> {
    let (key, plain) = (|name: &str| format!("{prefix}{name}"), Attributes::default());
    for (name, size) in [("small", 1), ("one block", INLINE_LIMIT + 1), ("large", BLOCK_SIZE + 1)] {
        gateway.put(&bucket, &key(name), vec![7; size].into()).await?;
    }
    let mut conditional = gateway.draft(&bucket, &key("conditional"));
    conditional.condition = Condition::absent();
    conditional.commit(Etag::default(), &plain).await?;
    let source = gateway.get(&bucket, &key("large")).await?.unwrap();
    gateway.copy(&source, &bucket, &key("copy"), &plain, &Condition::default()).await?;

    let id = gateway.begin_multipart(&bucket, &key("assembled"), None, None, &plain).await?;
    let upload = gateway.multipart(&bucket, &key("assembled"), id).await?;
    let mut part = gateway.draft_part(&upload, 1);
    part.body.write(b"a part").await?;
    let part = part.commit(Etag::default(), None, None).await?;
    gateway.complete(upload, vec![part], Etag::default()).await?;

    let page = gateway.list(&bucket, ListRequest { prefix, limit: 10, ..ListRequest::default() }).await?;
    assert_eq!(page.items.len(), 6);
    Ok(page.items.iter().map(|(_, summary)| summary.modified).chain([id.initiated()]).collect())
}

impl Scene<'_> {
    fn truth(&self) -> Date {
        self.epoch + self.w.elapsed()
    }

    /// What is stored through these nodes has the right date.
    async fn dates_are_right(&self, gateways: &[NodeId]) {
        for (&gateway, bucket) in gateways.iter().flat_map(|it| self.buckets.iter().map(move |bucket| (it, bucket))) {
            let (began, bucket) = (self.truth(), bucket.clone());
            let dates =
                self.w.as_member(gateway, |it| store_everything(it, bucket, format!("{gateway:?}/"))).await.unwrap();
            let right = began - SLACK..self.truth() + SLACK;
            assert!(dates.iter().all(|date| right.contains(date)), "{dates:?} are not in {right:?}");
        }
    }

    /// The third site stays away while these nodes start, the second with a clock that is wrong by `error` seconds.
    async fn restart_without_the_third(&self, nodes: &[NodeId], error: i64) {
        let [_, wrong, away] = self.nodes;
        nodes.iter().chain([&away]).for_each(|&node| self.w.crash(node));
        self.w.wait(600).await;
        self.w.clock(wrong).set_error(error);
        join_all(nodes.iter().map(|&node| self.w.restart(node))).await;
        self.w.wait(20).await;
    }

    /// The second node's clock loses ten minutes, in steps that are too small to count as jumps. An earlier blackout has
    /// left the proven time too far behind to help.
    async fn creep_back_without_the_third(&self) {
        self.nodes.into_iter().for_each(|node| self.w.crash(node));
        self.w.wait(3600).await;
        join_all(self.nodes.map(|node| self.w.restart(node))).await;
        self.w.wait(20).await;
        self.creep_back_with_no_blackout().await;
    }

    async fn creep_back_with_no_blackout(&self) {
        self.restart_without_the_third(&[], 0).await;
        for step in 1..=20 {
            self.w.clock(self.nodes[1]).set_error(-30 * step);
            self.w.wait(10).await;
        }
    }
}

#[test]
fn one_of_the_two_clocks_that_return_from_a_blackout_dates_nothing_back() {
    for rule in ["doubtful_stamp_is_no_date", "date_heeds_the_later_clock"] {
        needs_rule(rule, || {
            scene(async |s| {
                let (w, [right, wrong, away]) = (s.w, s.nodes);
                s.restart_without_the_third(&[right, wrong], -20 * YEAR).await;
                s.dates_are_right(&[right, wrong]).await;

                w.clock(wrong).set_error(0);
                w.restart(away).await;
                w.wait(60).await;
                let (gateway, bucket) = (w.objects(right), &s.buckets[0]);
                let a_day = Rule { expiry: Some(Expiry::AfterDays(1)), ..Rule::default() };
                gateway.configure(bucket, |it| it.lifecycle = vec![a_day.clone()]).await.unwrap();
                for (days, left) in [(0, 12), (2, 0)] {
                    gateway.tidy(bucket, s.truth() + days * DAY).await.unwrap();
                    let all = ListRequest { limit: 100, ..ListRequest::default() };
                    assert_eq!(gateway.list(bucket, all).await.unwrap().items.len(), left);
                }
            })
        });
    }
}

/// A node that starts with its clock ahead cannot tell that from a steady time that has crept back, and goes by its clock.
#[test]
fn a_node_that_knows_the_time_dates_rightly_beside_a_wrong_clock() {
    for (error, gateways) in [(-20 * YEAR, 2), (20 * YEAR, 1)] {
        scene(async |s| {
            s.restart_without_the_third(&s.nodes[1..2], error).await;
            s.dates_are_right(&s.nodes[..gateways]).await;
        });
    }
}

#[test]
fn a_replica_that_has_heard_no_other_clock_yet_dates_nothing_back() {
    scene(async |s| {
        let _deaf = s.w.net().lose(Calls::named("Heartbeat").from(s.nodes[1]));
        s.restart_without_the_third(&s.nodes[1..2], -20 * YEAR).await;
        s.dates_are_right(&s.nodes[..1]).await;
    });
}

#[test]
fn nor_does_a_clock_that_has_crept_back_while_a_site_is_away() {
    needs_rule("date_heeds_the_later_clock", || {
        scene(async |s| {
            s.creep_back_without_the_third().await;
            s.dates_are_right(&s.nodes[..2]).await;
        })
    });
}

#[test]
fn not_even_if_the_only_other_node_then_restarts_and_takes_its_time() {
    for downtime in [0, 600] {
        needs_rule("restart_takes_back_no_date", || {
            scene(async |s| {
                s.creep_back_without_the_third().await;
                s.w.crash(s.nodes[0]);
                s.w.wait(downtime).await;
                s.w.restart(s.nodes[0]).await;
                s.w.wait(20).await;
                s.dates_are_right(&s.nodes[..2]).await;
            })
        });
    }
}

/// Both nodes then carry the wrong steady time, and the right clock looks like one that is ahead.
#[test]
fn nor_if_the_node_whose_clock_has_crept_restarts_after_that() {
    needs_rule("restart_takes_back_no_date", || {
        scene(async |s| {
            s.creep_back_without_the_third().await;
            for node in [s.nodes[0], s.nodes[1]] {
                s.w.crash(node);
                s.w.restart(node).await;
                s.w.wait(20).await;
            }
            s.dates_are_right(&s.nodes[..2]).await;
        })
    });
}

#[test]
fn nor_in_any_of_these_without_an_earlier_blackout() {
    for restarts in [&[][..], &[(0, 0)], &[(0, 600)], &[(0, 0), (1, 0)]] {
        scene(async |s| {
            s.creep_back_with_no_blackout().await;
            for &(node, downtime) in restarts {
                s.w.crash(s.nodes[node]);
                s.w.wait(downtime).await;
                s.w.restart(s.nodes[node]).await;
                s.w.wait(20).await;
            }
            s.dates_are_right(&s.nodes[..2]).await;
        })
    }
}

/// Every clock is behind after a blackout.
#[test]
fn clocks_that_are_all_behind_make_nothing_expire_early_once_they_are_set_right() {
    needs_rule("no_date_before_the_proven_time", || {
        scene(async |s| {
            let (w, bucket) = (s.w, &s.buckets[0]);
            s.nodes.into_iter().for_each(|node| w.crash(node));
            set_clocks(w, &s.nodes, -YEAR).await;
            join_all(s.nodes.map(|node| w.restart(node))).await;
            w.wait(20).await;
            let stored = bucket.clone();
            w.as_member(s.nodes[0], |it| store_everything(it, stored, String::new())).await.unwrap();

            set_clocks(w, &s.nodes, 0).await;
            let gateway = w.objects(s.nodes[1]);
            let a_day = Rule { expiry: Some(Expiry::AfterDays(1)), ..Rule::default() };
            gateway.configure(bucket, |it| it.lifecycle = vec![a_day.clone()]).await.unwrap();
            gateway.tidy(bucket, s.truth()).await.unwrap();
            let all = ListRequest { limit: 100, ..ListRequest::default() };
            assert_eq!(gateway.list(bucket, all).await.unwrap().items.len(), 6);
        })
    });
}

/// A write that looks old may be replaced by a request that was given up, so the stamps must be right too.
#[test]
fn a_node_that_starts_with_a_slow_clock_while_a_site_is_away_stamps_nothing_in_the_past() {
    needs_rule("time_heeds_the_calendar", || {
        scene(async |s| {
            let [right, slow, _] = s.nodes;
            s.restart_without_the_third(&[slow], -20 * YEAR).await;
            let began = s.truth();
            s.dates_are_right(&[slow]).await;
            assert!(s.w.cluster(slow).now() > began - SLACK, "registers' ballots go by the date");
            let held = s.w.cluster(right).local_entries(PartitionId(0), Default::default(), 1000).await.unwrap();
            let prefix = format!("{slow:?}/");
            let is_new = |name: &[u8]| name.windows(prefix.len()).any(|part| part == prefix.as_bytes());
            let new = Vec::from_iter(held.iter().filter(|(key, _)| is_new(&key.name)));
            assert!(new.len() >= 12);
            for (key, entry) in new {
                assert!(entry.stamp.date() > began - SLACK, "{key:?} has the stamp {}", entry.stamp);
            }
        })
    });
}

/// Whether an upload in parts is known by its own date, if its key was written and deleted before it began, or meanwhile.
async fn is_known_by_its_date(
    gateway: Arc<Objects>,
    bucket: Arc<Bucket>,
    meanwhile: bool,
) -> cobble_objects::Result<bool> {
    let key = format!("film {meanwhile}");
    let come_and_go = async || {
        gateway.put(&bucket, &key, "earlier".into()).await?;
        gateway.delete_if(&bucket, &key, &Condition::default()).await?;
        tokio::time::sleep(SLACK).await;
        cobble_objects::Result::<()>::Ok(())
    };
    come_and_go().await?;
    let id = gateway.begin_multipart(&bucket, &key, None, None, &Attributes::default()).await?;
    let upload = gateway.multipart(&bucket, &key, id).await?;
    let part = gateway.draft_part(&upload, 1).commit(Etag::default(), None, None).await?;
    if meanwhile {
        come_and_go().await?;
    }
    tokio::time::sleep(SLACK).await;
    gateway.complete(upload, vec![part], Etag::default()).await?;
    let summary = gateway.get(&bucket, &key).await?.unwrap().summary;
    Ok(summary.is_known_by(summary.last_modified()))
}

#[test]
fn an_upload_in_parts_is_known_by_its_date_while_stamps_are_ahead() {
    needs_rule("upload_notes_the_lead_of_stamps", || {
        scene(async |s| {
            s.restart_without_the_third(&s.nodes[..2], 0).await;
            s.nodes[..2].iter().for_each(|&node| s.w.crash(node));
            join_all(s.nodes[..2].iter().map(|&node| s.w.restart(node))).await;
            s.w.wait(20).await;
            for (bucket, meanwhile) in s.buckets.iter().flat_map(|it| [(it.clone(), false), (it.clone(), true)]) {
                let is_known = s.w.as_member(s.nodes[0], |it| is_known_by_its_date(it, bucket, meanwhile)).await;
                assert_eq!(is_known.unwrap(), !meanwhile);
            }
        });
    });
}
