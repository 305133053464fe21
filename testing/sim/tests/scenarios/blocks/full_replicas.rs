//! Replicas that are full keep nobody from freeing blocks, themselves included.

use cobble_sim::{Calls, needs_rule};

use super::{stand_ins::is_relieved, *};
use crate::staging::{add_successor, missing_writes, needs_rule_without, write_in_bulk};

/// Fills the third replica beyond its capacity, and has the others take many entries that it lacks.
fn beside_a_full_replica(small_limits: bool, scenario: impl AsyncFnOnce(&World, NodeId, Vec<Stored>)) {
    Setup { partitions: 1, small_limits, ..collecting() }.run(async |w| {
        let ([gateway, _, full], mut objects) = (w.replicas("k"), Vec::new());
        write_in_bulk(w, gateway, 0..300, true).await;
        for number in 0..20 {
            objects.push(store(w, gateway, &format!("old{number}"), noise(w, 1, SMALL)).await);
        }
        w.wait(30).await;
        w.converge().await;
        w.set_capacity(full, 10_000).await;
        w.wait(5).await;
        write_in_bulk(w, gateway, 300..600, true).await;
        scenario(w, gateway, objects).await;
        assert!(!w.cluster(full).room().takes_objects());
    })
}

#[test]
fn deleted_objects_are_freed_everywhere_beside_a_full_replica() {
    for rule in ["laggard_is_pulled_from_in_the_end", "pull_goes_on_without_room"] {
        needs_rule_without("full_replicas_third_is_walked", rule, || {
            beside_a_full_replica(true, async |w, gateway, objects| {
                // By the time that it pulls again, the releases lie behind pages that it has no room for.
                let no_pulls = w.net().lose(Calls::named("Compare").from(w.replicas("k")[2]));
                for number in 0..objects.len() {
                    delete(w, gateway, &format!("old{number}")).await.unwrap();
                }
                w.wait(30).await;
                write_in_bulk(w, gateway, 600..1200, true).await;
                no_pulls.release();
                for object in objects {
                    object.is_freed(w).await;
                }
            })
        });
    }
}

#[test]
fn a_version_that_a_full_replica_holds_is_freed_once_it_is_overwritten() {
    needs_rule("full_replica_takes_a_successor", || {
        beside_a_full_replica(false, async |w, gateway, objects| {
            let new = store(w, gateway, "old0", noise(w, 1, SMALL)).await;
            objects[0].is_freed(w).await;
            new.assert_readable(w, gateway).await;
            objects[1].assert_copies(w, 3);
        })
    });
}

#[test]
fn so_are_a_version_and_an_abandoned_upload_that_it_never_had() {
    needs_rule("full_replica_awaits_no_version", || {
        beside_a_full_replica(false, async |w, gateway, _| {
            let body = noise(w, 6, SMALL);
            let abandoned = Stored { blocks: Draft::begin(w, gateway, "other").put(&body).await.unwrap(), body };
            let old = store(w, gateway, "k", noise(w, 6, SMALL)).await;
            let new = store(w, gateway, "k", noise(w, 6, SMALL)).await;
            old.is_freed(w).await;
            abandoned.is_freed(w).await;
            w.wait(60).await;
            new.assert_copies(w, 2);
        })
    });
}

/// What is left of a full disk's reserve.
const RESERVE: u64 = 100_000;

fn one_partition() -> Setup {
    Setup { partitions: 1, ..collecting() }
}

/// Leaves the node's disk nothing but its reserve, so that whatever it frees is room.
fn fill(w: &World, node: NodeId) {
    w.disk(node).leave_only(RESERVE, RESERVE);
}

/// Two objects on all their replicas. The first, "k", takes more room than the scenarios' entries.
async fn doomed_and_kept(w: &World, gateway: NodeId) -> [Stored; 2] {
    let both = [store(w, gateway, "k", noise(w, 5, LARGE)).await, store(w, gateway, "kept", noise(w, 3, SMALL)).await];
    for stored in &both {
        stored.settles(w).await;
    }
    both
}

#[test]
fn references_leave_a_full_replica_its_reserve_and_are_released_although_it_lacks_them() {
    for rule in ["rows_that_free_nothing_are_rationed", "full_replicas_third_is_walked"] {
        needs_rule(rule, || {
            one_partition().run(async |w| {
                let ([gateway, _, full], mut objects) = (w.replicas("k"), Vec::new());
                fill(w, full);
                for number in 0..40 {
                    objects.push(store(w, gateway, &format!("new{number}"), noise(w, 20, 64)).await);
                }
                w.wait(30).await;
                assert!(w.disk(full).available() > RESERVE * 3 / 4);
                for number in 0..objects.len() {
                    delete(w, gateway, &format!("new{number}")).await.unwrap();
                }
                for object in objects {
                    object.is_freed(w).await;
                }
                assert!(w.disk(full).available() > RESERVE * 3 / 4);
            })
        });
    }
}

#[test]
fn two_full_replicas_free_what_is_deleted_within_its_lease_and_keep_what_is_not() {
    needs_rule("stalled_claim_is_restamped", || {
        Setup { fast_writes: false, ..one_partition() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            let [doomed, kept] = doomed_and_kept(w, a).await;
            let body = noise(w, 2, SMALL);
            let abandoned = Stored { blocks: Draft::begin(w, a, "failed").put(&body).await.unwrap(), body };
            // This upload ends after a deletion of its key, and one full replica never gets it.
            let (draft, body) = (Draft::begin(w, a, "raced"), noise(w, 2, SMALL));
            let raced = Stored { blocks: draft.put(&body).await.unwrap(), body };
            delete(w, a, "raced").await.unwrap();
            w.wait(1).await;
            let unheard = (w.stop_repair(), missing_writes(w, &[c]));
            draft.commit().await.unwrap();
            [b, c].into_iter().for_each(|node| w.disk(node).leave_only(RESERVE, 100 * RESERVE));
            drop(unheard);
            w.put(a, "refused").await.unwrap_err();

            delete(w, a, "k").await.unwrap();
            doomed.is_freed(w).await;
            abandoned.is_freed(w).await;
            w.wait(60).await;
            kept.assert_copies(w, 3);
            raced.assert_copies(w, 2);
        })
    });
}

#[test]
fn two_full_replicas_free_a_part_that_never_got_its_entry_once_its_upload_has_ended() {
    needs_rule("unwritten_part_gets_a_tombstone", || {
        one_partition().run(async |w| {
            let [a, b, c] = w.replicas("k");
            let (bucket, body) = (w.create_bucket(a, "films").await.unwrap(), noise(w, 6, LARGE).concat());
            let given_up = w.as_member(a, |objects| async move {
                let id = objects.begin_multipart(&bucket, "k", None, None, &Default::default()).await?;
                let upload = objects.multipart(&bucket, "k", id).await?;
                let mut part = objects.draft_part(&upload, 1);
                part.body.write(&body).await?;
                part.body.drain().await.map(|()| upload)
            });
            let (upload, held) = (given_up.await.unwrap(), || [a, b, c].map(|node| blocks_on(w, node)));
            w.until("each block has three copies", async || held() == [2; 3]).await;
            [b, c].into_iter().for_each(|node| w.disk(node).leave_only(RESERVE, 100 * RESERVE));
            w.put(a, "refused").await.unwrap_err();
            w.wait(120).await;
            assert_eq!(held(), [2; 3], "a part that may yet be sent again got a tombstone");

            w.as_member(a, |objects| async move { objects.end_multipart(upload).await }).await.unwrap();
            w.until("the blocks are freed", async || held() == [0; 3]).await;
        })
    });
}

#[test]
fn a_full_node_that_has_stand_ins_frees_what_was_deleted_and_returns() {
    needs_rule("full_node_frees_spares", || {
        let tuning = Tuning { stand_in_after: Duration::from_secs(30), ..collecting().tuning };
        Setup { sites: 4, tuning, ..one_partition() }.run(async |w| {
            let [gateway, _, full] = w.replicas("k");
            let [doomed, kept] = doomed_and_kept(w, gateway).await;
            fill(w, full);
            w.crash(full);
            is_relieved(w, full).await;
            write_in_bulk(w, gateway, 0..600, true).await;
            w.restart(full).await;
            w.wait(60).await;
            assert_eq!(blocks_on(w, full), doomed.blocks.len() + kept.blocks.len());

            let _no_way_back = w.net().lose(Calls::named("FetchBlock"));
            delete(w, gateway, "k").await.unwrap();
            doomed.is_freed(w).await;
            w.until("it has its place back", async || w.replicas("k").contains(&full)).await;
            assert_eq!(blocks_on(w, full), kept.blocks.len());
        })
    });
}

#[test]
fn a_learner_that_has_no_room_to_join_keeps_no_owner_from_freeing() {
    for rule in ["owner_frees_during_a_move", "stalled_claim_is_restamped"] {
        needs_rule(rule, || {
            one_partition().run(async |w| {
                let [gateway, _, leaver] = w.replicas("k");
                let learner = add_successor(w, leaver).await;
                let [doomed, kept] = doomed_and_kept(w, gateway).await;
                w.disk(learner).leave_only(RESERVE, 2 * RESERVE);
                w.remove(gateway, &[leaver]).await.unwrap();
                delete(w, gateway, "k").await.unwrap();
                doomed.is_freed(w).await;
                kept.assert_copies(w, 3);

                w.disk(learner).leave_only(1 << 30, RESERVE);
                kept.settles(w).await;
            })
        });
    }
}

#[test]
fn a_replica_that_has_no_room_to_refill_gets_it_by_a_deletion() {
    for rule in ["full_node_frees_spares", "full_joiner_abstains"] {
        needs_rule(rule, || {
            one_partition().run(async |w| {
                let [gateway, _, full] = w.replicas("k");
                let mut old = w.disk(full).image();
                write_in_bulk(w, gateway, 0..600, true).await;
                let [doomed, kept] = doomed_and_kept(w, gateway).await;
                w.crash(full);
                old.blocks = w.disk(full).image().blocks;
                w.restore(full, old);
                // Not even a tombstone fits.
                w.disk(full).leave_only(1000, RESERVE);
                let _no_way_back = w.net().lose(Calls::named("FetchBlock"));
                w.restart(full).await;

                delete(w, gateway, "k").await.unwrap();
                doomed.is_freed(w).await;
                w.until("it has refilled", async || w.cluster(full).recovering_partitions() == 0).await;
                kept.assert_copies(w, 3);
            })
        });
    }
}

#[test]
fn a_full_leaver_frees_the_blocks_that_all_replicas_have_while_a_full_replica_holds_up_the_move() {
    needs_rule("full_node_frees_spares", || {
        one_partition().run(async |w| {
            let [gateway, full, leaver] = w.replicas("k");
            let shared = store(w, gateway, "k", noise(w, 5, SMALL)).await;
            shared.settles(w).await;
            // It has room for entries, and for no block.
            w.disk(full).leave_only(RESERVE + LARGE as u64 / 2, RESERVE);
            let no_block = w.net().lose(Calls::named("HoldBlock").to(full));
            let twice = store(w, gateway, "twice", noise(w, 2, LARGE)).await;
            no_block.release();
            let successor = add_successor(w, leaver).await;
            w.disk(leaver).leave_only(RESERVE, 100 * RESERVE);
            w.remove(gateway, &[leaver]).await.unwrap();

            w.until("the blocks have followed", async || blocks_on(w, successor) == 7).await;
            shared.settles(w).await;
            w.wait(60).await;
            twice.assert_copies(w, 3);
        })
    });
}

#[test]
fn a_full_replica_mends_a_damaged_block_among_many_that_it_lacks() {
    needs_rule("mending_needs_no_room", || {
        beside_a_full_replica(true, async |w, gateway, objects| {
            let (full, block) = (w.replicas("k")[2], objects[0].blocks[0]);
            store(w, gateway, "new", noise(w, 40, 64)).await;
            let name = (block.partition, block.hash);
            let sound = w.disk(full).image().blocks[&name].clone();
            w.disk(full).tamper(|image| _ = image.blocks.insert(name, vec![0; sound.len()].into()));
            objects[0].assert_readable(w, full).await;
            w.wait(20).await;
            assert!(w.disk(full).image().blocks[&name] == sound);
        })
    });
}
