//! Buckets and accounts whose registers have lost two replicas, and of which nodes still have records.

use std::time::Duration;

use bytes::Bytes;
use cobble_cluster::{DELETED, Staged, Tuning};
use cobble_model::NodeId;
use cobble_objects::AccountState;
use cobble_sim::{Calls, Setup, Shows, World, fake::Image, known_issue, needs_rule};

use crate::staging::{accept_loss, outsider, stop_anti_entropy};

/// Every register has the same three replicas. A tombstone stays in the gossip map for one to two minutes.
fn one_partition(sites: usize) -> Setup {
    let tuning = Tuning { collection_delay: Duration::from_secs(60), ..Tuning::default() };
    Setup { sites, partitions: 1, tuning, ..Setup::default() }
}

async fn set(w: &World, node: NodeId, name: &'static str, value: &'static [u8]) {
    w.on(node, |it| async move { it.change(name.as_bytes(), |_| Some(value.into())).await }).await.unwrap();
    w.wait(10).await;
}

/// The value that a node would go by, unless it fails.
async fn live(w: &World, node: NodeId, name: &'static str) -> Option<Option<Bytes>> {
    let found = w.on(node, |cluster| async move { cluster.lookup(name.as_bytes()).await }).await.ok()?;
    Some(found.filter(|value| !value.starts_with(DELETED)))
}

async fn assert_everywhere(w: &World, name: &'static str, value: Option<&'static str>) {
    w.until("all have caught up", async || w.nodes().into_iter().all(|node| w.cluster(node).is_caught_up())).await;
    for node in w.nodes() {
        assert_eq!(live(w, node, name).await, Some(value.map(Bytes::from)));
        let held = w.cluster(node).gossip().get(name.as_bytes()).filter(|value| !value.starts_with(DELETED));
        assert_eq!(held, value.map(Bytes::from));
    }
}

async fn outlast_tombstones(w: &World) {
    w.wait(150).await;
}

async fn lose_and_accept(w: &World, replicas: [NodeId; 3]) {
    lose(w, replicas).await;
    accept(w, replicas).await;
}

/// The operator takes a node that is `stopped` for lost, if any survivor has heard of it, and then wants it back.
async fn lose_and_accept_without(w: &World, replicas: [NodeId; 3], stopped: NodeId) {
    lose(w, replicas).await;
    let is_heard_of = w.stage(replicas[2], stopped, Staged::Remove).await.is_ok();
    accept(w, replicas).await;
    if is_heard_of {
        w.stage(replicas[2], stopped, Staged::Restore).await.unwrap();
    }
}

async fn lose(w: &World, [a, b, c]: [NodeId; 3]) {
    [a, b].into_iter().for_each(|node| w.wipe(node));
    for node in [a, b, c] {
        w.restart(node).await;
    }
    w.wait(30).await;
}

async fn accept(w: &World, replicas: [NodeId; 3]) {
    assert_eq!(accept_loss(w, replicas[2], true).await.unwrap().len(), 1);
    count_again(w, replicas).await;
}

async fn count_again(w: &World, replicas: [NodeId; 3]) {
    w.until("they count again", async || replicas.iter().all(|&it| w.cluster(it).not_counting().is_empty())).await;
}

#[test]
fn what_the_third_replica_missed_is_in_its_register_when_that_answers_again() {
    needs_rule("accepted_loss_keeps_gossiped_records", || {
        one_partition(4).run(async |w| {
            let replicas @ [a, _, c] = w.replicas("k");
            set(w, a, "revoked", b"active").await;
            set(w, a, "deleted", b"there").await;
            w.crash(c);
            let changes = [("made", &b"new"[..]), ("revoked", b"revoked"), ("deleted", DELETED)];
            for (name, value) in changes {
                set(w, a, name, value).await;
            }
            lose_and_accept(w, replicas).await;
            for (name, value) in changes {
                let found = w.on(c, |cluster| async move { cluster.lookup_quietly(name.as_bytes()).await }).await;
                assert_eq!(found.unwrap().as_deref(), Some(value));
            }
        })
    });
}

#[test]
fn a_third_replica_that_was_long_away_revives_no_deleted_bucket_or_account() {
    needs_rule("lack_shows_a_deletion", || {
        one_partition(4).run(async |w| {
            let replicas @ [a, _, c] = w.replicas("k");
            let [old, kept] = [w.create_bucket(a, "old").await.unwrap(), w.create_bucket(a, "kept").await.unwrap()];
            let account = w.as_member(a, |objects| async move { objects.create_account("ada").await }).await.unwrap();
            w.wait(10).await;
            w.crash(c);
            w.delete_bucket(a, &old).await.unwrap();
            let id = account.id.clone();
            w.as_member(a, |it| async move { it.set_account_state(&id, AccountState::Deleted).await }).await.unwrap();
            outlast_tombstones(w).await;

            lose_and_accept(w, replicas).await;
            assert_everywhere(w, "bucket/old", None).await;
            for node in w.nodes() {
                assert_eq!(w.objects(node).accounts().count(), 0);
                assert_eq!(w.objects(node).bucket("kept").await.unwrap().id, kept.id);
            }
            assert_ne!(w.create_bucket(c, "old").await.unwrap().id, old.id);
        })
    });
}

#[test]
fn a_deletion_that_only_the_third_register_missed_outlasts_its_tombstone() {
    needs_rule("dropped_tombstone_stays_in_its_register", || {
        one_partition(4).run(async |w| {
            let replicas @ [a, _, c] = w.replicas("k");
            set(w, a, "name", b"there").await;
            let missed = (w.stop_repair(), stop_anti_entropy(w), w.net().lose(Calls::named("Accept").to(c)));
            set(w, a, "name", DELETED).await;
            outlast_tombstones(w).await;
            replicas[..2].iter().for_each(|&node| w.wipe(node));
            drop(missed);
            lose_and_accept(w, replicas).await;
            assert_everywhere(w, "name", None).await;
        })
    });
}

#[test]
fn a_record_that_returns_only_after_the_loss_was_accepted_is_put_back() {
    needs_rule("register_does_not_fall_behind_gossip", || {
        one_partition(3).run(async |w| {
            let (replicas @ [a, _, c], late) = (w.replicas("k"), w.add_node(3).await);
            set(w, a, "revoked", b"active").await;
            w.crash(c);
            set(w, a, "made", b"new").await;
            set(w, a, "revoked", b"revoked").await;
            w.crash(late);
            lose_and_accept_without(w, replicas, late).await;
            w.restart(late).await;
            w.wait(30).await;
            let unchanged = w.on(a, |cluster| async move { cluster.change(b"revoked", |_| None).await }).await;
            assert_eq!(unchanged.unwrap().unwrap(), "revoked");
            assert_everywhere(w, "made", Some("new")).await;
        })
    });
}

#[test]
fn one_that_was_deleted_long_ago_is_not() {
    let scenario = || {
        one_partition(4).run(async |w| {
            let replicas @ [a, _, c] = w.replicas("k");
            let late = w.add_node(4).await;
            w.crash(c);
            set(w, a, "name", b"there").await;
            w.crash(late);
            set(w, a, "name", DELETED).await;
            outlast_tombstones(w).await;
            lose_and_accept_without(w, replicas, late).await;

            let behind = w.net().lose(Calls::named("BranchSums").from(late));
            w.restart(late).await;
            w.wait(10).await;
            assert_eq!(live(w, late, "name").await.flatten(), None);
            behind.release();
            assert_everywhere(w, "name", None).await;
        })
    };
    needs_rule("lagging_node_restores_no_record", scenario);
    needs_rule("old_record_without_a_register_goes", scenario);
}

#[test]
fn a_node_that_has_lost_its_gossip_shows_no_deletion() {
    needs_rule("lost_gossip_was_not_deleted", || {
        one_partition(4).run(async |w| {
            let (replicas @ [a, ..], damaged) = (w.replicas("k"), outsider(w, "k"));
            set(w, a, "kept", b"there").await;
            set(w, a, "other", DELETED).await;
            outlast_tombstones(w).await;
            w.nodes().into_iter().for_each(|node| w.crash(node));
            w.disk(damaged).tamper(|image| {
                let row = image.rows.keys().find(|key| key[1..] == *b"kept").unwrap().clone();
                image.damage.unreadable.extend([row.clone()..[&row[..], &[0]].concat().into()]);
            });
            w.salvage(damaged, &Image::default()).await;
            lose_and_accept(w, replicas).await;
            assert_everywhere(w, "kept", Some("there")).await;
        })
    });
}

/// The others would later take their lack of it for a deletion.
#[test]
fn no_bucket_is_acknowledged_that_only_a_minority_of_the_sites_knows_of() {
    needs_rule("new_bucket_is_known_to_most_sites", || {
        for seconds_after_the_cut in [0, 10] {
            one_partition(7).run(async |w| {
                let replicas @ [a, ..] = w.replicas("k");
                w.isolate(&replicas);
                w.wait(seconds_after_the_cut).await;
                for _ in 0..2 {
                    assert!(w.create_bucket(a, "photos").await.is_err());
                }
                w.heal().await;
                w.until("it is made", async || w.create_bucket(a, "photos").await.is_ok()).await;
            })
        }
    });
}

#[test]
fn a_record_that_only_a_stopped_node_has_is_put_back_although_another_was_deleted_later() {
    needs_rule("record_newer_than_the_loss_is_put_back", || {
        one_partition(3).run(async |w| {
            let (replicas @ [a, _, c], late) = (w.replicas("k"), w.add_node(3).await);
            w.crash(c);
            set(w, a, "made", b"new").await;
            w.crash(late);
            lose_and_accept_without(w, replicas, late).await;
            set(w, a, "other", DELETED).await;
            outlast_tombstones(w).await;
            w.restart(late).await;
            w.wait(60).await;
            assert!(live(w, late, "made").await.flatten().is_some(), "its record is gone");
            assert_everywhere(w, "made", Some("new")).await;
        })
    });
}

#[test]
fn a_loss_waits_for_a_stopped_node_that_may_alone_know_of_a_record() {
    needs_rule("loss_waits_for_who_may_know_more", || {
        one_partition(3).run(async |w| {
            let (replicas @ [a, _, c], late) = (w.replicas("k"), w.add_node(3).await);
            w.wait(10).await;
            w.crash(c);
            set(w, a, "made", b"new").await;
            w.crash(late);
            lose(w, replicas).await;
            let refusal = accept_loss(w, c, true).await.unwrap_err();
            assert!(format!("{refusal:?}").contains("the last record"), "{refusal:?}");
            assert_ne!(live(w, a, "made").await, Some(None), "it is called absent");
            w.restart(late).await;
            w.wait(10).await;
            accept(w, replicas).await;
            assert_everywhere(w, "made", Some("new")).await;
        })
    });
}

/// Known issue 700: the third replica stops in the instant in which that node joins.
#[test]
fn nor_is_a_record_called_absent_whose_stopped_node_no_survivor_has_heard_of() {
    known_issue(Shows::OnSomeDraws, "it is called absent", || {
        one_partition(3).run(async |w| {
            let (replicas @ [a, _, c], late) = (w.replicas("k"), w.add_node(3).await);
            w.crash(c);
            set(w, a, "made", b"new").await;
            w.crash(late);
            lose(w, replicas).await;
            match accept_loss(w, c, true).await {
                Ok(_) => count_again(w, replicas).await,
                Err(refusal) => assert!(format!("{refusal:?}").contains("the last record"), "{refusal:?}"),
            }
            assert_ne!(live(w, a, "made").await, Some(None), "it is called absent");
        })
    });
}

/// The third replica has missed the bucket, and so have two other sites. The votes are not lost.
#[test]
fn a_loss_also_waits_where_most_sites_run_but_two_of_those_have_forgotten() {
    needs_rule("loss_waits_for_who_may_know_more", || {
        one_partition(7).run(async |w| {
            let replicas @ [a, _, c] = w.replicas("k");
            let others = w.nodes_except(&replicas);
            let (missing, knowing) = others.split_at(2);
            [c].iter().chain(missing).for_each(|&node| w.crash(node));
            w.wait(10).await;
            let made = w.create_bucket(a, "photos").await.unwrap();
            [&replicas[..2], knowing].concat().into_iter().for_each(|node| w.crash(node));
            for &node in missing {
                w.restart(node).await;
            }
            lose(w, replicas).await;
            let refusal = accept_loss(w, c, true).await.unwrap_err();
            assert!(format!("{refusal:?}").contains("the last record"), "{refusal:?}");
            w.create_bucket(c, "photos").await.unwrap_err();
            w.restart(knowing[0]).await;
            w.wait(30).await;
            accept(w, replicas).await;
            assert_eq!(w.objects(c).bucket("photos").await.unwrap().id, made.id);
        })
    });
}

#[test]
fn it_does_not_wait_for_one_while_those_that_run_have_every_record() {
    one_partition(7).run(async |w| {
        let (replicas @ [a, _, c], stopped) = (w.replicas("k"), outsider(w, "k"));
        let made = w.create_bucket(a, "photos").await.unwrap();
        w.crash(stopped);
        lose_and_accept(w, replicas).await;
        assert_eq!(w.objects(c).bucket("photos").await.unwrap().id, made.id);
    })
}

#[test]
fn a_node_that_stops_while_a_loss_is_accepted_is_not_passed_over() {
    one_partition(3).run(async |w| {
        let (replicas @ [a, _, c], late) = (w.replicas("k"), w.add_node(3).await);
        w.wait(10).await;
        let _no_gossip = w.net().lose(Calls::named("BranchSums").to(late));
        w.crash(c);
        set(w, a, "made", b"new").await;
        lose(w, replicas).await;
        let unasked = w.net().lose(Calls::named("AskCopies").to(late));
        let accepting = accept_loss(w, c, true);
        w.wait(10).await;
        w.crash(late);
        accepting.await.unwrap_err();
        unasked.release();
        assert_ne!(live(w, a, "made").await, Some(None), "it is called absent");
    })
}
