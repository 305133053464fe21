//! Blocks that must be freed, and blocks that look as if they could be.

use cobble_model::{mutation, ranges::only};
use cobble_sim::{Calls, fake::Image, needs_rule};

use super::*;
use crate::staging::{YEAR, accept_loss, missing_writes, needs_rule_without, set_clocks};

/// Long enough for leases to end, resolved watermarks to pass them, and anything released to be freed, several times
/// over.
const MANY_COLLECTIONS: u64 = 150;

#[test]
fn deleted_overwritten_and_abandoned_uploads_leave_nothing_behind() {
    Setup { sites: 4, ..collecting() }.run(async |w| {
        let node = w.nodes()[0];
        let deleted = store(w, node, "deleted", noise(w, 10, SMALL)).await;
        let overwritten = store(w, node, "overwritten", noise(w, 10, SMALL)).await;
        Draft::begin(w, node, "abandoned").put(&noise(w, 10, SMALL)).await.unwrap();
        delete(w, node, "deleted").await.unwrap();
        let kept = store(w, node, "overwritten", noise(w, 10, SMALL)).await;

        deleted.is_freed(w).await;
        overwritten.is_freed(w).await;
        w.wait(MANY_COLLECTIONS).await;
        assert_eq!(w.nodes().into_iter().map(|node| blocks_on(w, node)).sum::<usize>(), 3 * 10);
        let mut rows = 0;
        for (partition, placement) in w.layout().partitions() {
            rows += w.entries(placement.replicas[0], partition).await.len();
        }
        assert_eq!(rows, 1 + 10, "one object and its references");
        kept.assert_readable(w, w.nodes()[3]).await;
    });
}

#[test]
fn a_block_that_two_objects_share_goes_with_the_last() {
    collecting().run(async |w| {
        let node = w.nodes()[0];
        let source = store(w, node, "source", noise(w, 5, SMALL)).await;
        let copy = Draft::begin(w, node, "copy");
        copy.adopt(&source.blocks).await.unwrap();
        copy.commit().await.unwrap();
        drop(copy);
        delete(w, node, "source").await.unwrap();
        w.wait(MANY_COLLECTIONS).await;
        source.assert_copies(w, 3);
        delete(w, node, "copy").await.unwrap();
        source.is_freed(w).await;
    });
}

#[test]
fn an_unacknowledged_delete_that_dies_with_its_replica_frees_nothing() {
    needs_rule_without("freeing_asks_a_quorum", "release_needs_quorum", || {
        collecting().run(async |w| {
            // Each replica checks a random third of the references, and some must fall to the doomed one.
            const OBJECTS: u32 = 40;
            let [doomed, second, third] = w.replicas("k");
            let mut stored = Vec::new();
            for key in 0..OBJECTS {
                stored.push(store(w, doomed, &key.to_string(), noise(w, 1, SMALL)).await);
            }
            w.wait(60).await;
            let unheard = (missing_writes(w, &[second, third]), w.stop_repair());
            futures::future::join_all((0..OBJECTS).map(|key| delete(w, doomed, &key.to_string()))).await;
            w.wait(MANY_COLLECTIONS).await;
            stored.iter().for_each(|stored| stored.assert_copies(w, 3));
            w.wipe(doomed);
            drop(unheard);
            for stored in &stored {
                stored.assert_readable(w, second).await;
            }
        })
    });
}

#[test]
fn an_entry_that_is_long_on_its_way_still_finds_its_blocks() {
    let scenario = || {
        // With one of its replicas away, the closed watermarks of the object's partition stand still, and the entry is
        // let in however late.
        Setup { sites: 5, partitions: 64, ..collecting() }.run(async |w| {
            let [first, second, away] = w.replicas("k");
            let gateway = w.nodes_except(&[first, second, away])[0];
            w.crash(away);
            w.wait(20).await;
            let (draft, body) = (Draft::begin(w, gateway, "k"), noise(w, 10, SMALL));
            let blocks = draft.put(&body).await.unwrap();
            let late = w.net().hold(Calls::named("Store").from(gateway));
            let _commit = draft.commit();
            late.catches(2).await;
            w.pause(gateway);
            w.wait(MANY_COLLECTIONS).await;
            late.release();
            w.wait(1).await;
            assert!(w.held(first, "k").await.is_some());
            let stored = Stored { body, blocks };
            stored.assert_copies(w, 2);
            w.heal().await;
            w.wait(MANY_COLLECTIONS).await;
            stored.assert_readable(w, first).await;
        })
    };
    scenario();
    // Waiting for the absent replica would keep the blocks too.
    let _quorum_alone = mutation::without("release_waits_for_the_third");
    needs_rule("release_waits_for_resolved_watermarks", scenario);
}

#[test]
fn a_slow_upload_renews_its_references() {
    needs_rule("commit_within_deadline", || {
        collecting().run(async |w| {
            let (draft, body) = (Draft::begin(w, w.nodes()[0], "k"), noise(w, 6, SMALL));
            let mut blocks = Vec::new();
            for bytes in body.chunks(1) {
                blocks.extend(draft.put(bytes).await.unwrap());
                w.wait(60).await;
            }
            draft.commit().await.unwrap();
            drop(draft);
            w.wait(2 * MANY_COLLECTIONS).await;
            let stored = Stored { body, blocks };
            stored.assert_copies(w, 3);
            delete(w, w.nodes()[0], "k").await.unwrap();
            stored.is_freed(w).await;
        })
    });
}

#[test]
fn a_gateway_that_was_frozen_until_its_blocks_were_freed_commits_nothing() {
    needs_rule("commit_within_deadline", || {
        collecting().run(async |w| {
            let gateway = w.add_node(0).await;
            w.until("it can take requests", async || w.is_ready(gateway)).await;
            let (draft, body) = (Draft::begin(w, gateway, "k"), noise(w, 3, SMALL));
            let blocks = draft.put(&body).await.unwrap();
            w.pause(gateway);
            Stored { body, blocks }.is_freed(w).await;
            w.resume(gateway);
            assert!(draft.commit().await.is_err());
            assert_eq!(w.get(gateway, "k").await.unwrap(), None);
        })
    });
}

/// Copies arrive at every moment around the one at which a slow disk deletes their source's block.
#[test]
fn a_copy_that_races_with_the_freeing_of_its_source_either_fails_or_keeps_the_block() {
    needs_rule("block_lock", || {
        collecting().run(async |w| {
            let node = w.nodes()[0];
            let source = store(w, node, "source", noise(w, 1, SMALL)).await;
            source.settles(w).await;
            delete(w, node, "source").await.unwrap();
            let is_released = async |node| {
                let entries = w.entries(node, source.blocks[0].partition).await;
                entries.iter().all(|(_, entry)| entry.content.is_none())
            };
            for node in w.nodes() {
                w.until("the reference is released", async || is_released(node).await).await;
            }
            // Each deletion is now decided, and stuck on its way to the disk.
            w.nodes().into_iter().for_each(|node| w.disk(node).stall_syncs());
            w.wait(10).await;
            let copy = Draft::begin(w, node, "copy");
            let adopted = copy.adopt(&source.blocks);
            tokio::time::sleep(Duration::from_millis(400)).await;
            w.nodes().into_iter().for_each(|node| w.disk(node).mend());
            if let Ok(blocks) = adopted.await {
                w.wait(1).await;
                Stored { blocks, ..source }.assert_copies(w, 2);
            }
        })
    });
}

#[test]
fn a_reader_of_a_deleted_version_has_the_collection_delay_to_finish() {
    needs_rule("readers_get_a_delay", || {
        let tuning = Tuning { collection_delay: Duration::from_secs(60), ..Tuning::default() };
        Setup { tuning, ..Setup::default() }.run(async |w| {
            let stored = store(w, w.nodes()[0], "k", noise(w, 5, SMALL)).await;
            w.wait(300).await;
            delete(w, w.nodes()[0], "k").await.unwrap();
            w.wait(40).await;
            // A start audits every partition.
            for node in w.nodes() {
                w.restart(node).await;
                w.wait(5).await;
            }
            stored.assert_copies(w, 3);
            stored.is_freed(w).await;
        })
    });
}

#[test]
fn a_replica_that_has_lost_its_rows_keeps_its_blocks() {
    needs_rule_without("freeing_asks_a_quorum", "joiner_frees_nothing", || {
        collecting().run(async |w| {
            let node = w.nodes()[1];
            let stored = store(w, w.nodes()[0], "k", noise(w, 20, SMALL)).await;
            stored.settles(w).await;
            w.crash(node);
            w.disk(node).tamper(|image| image.rows.clear());
            let slow_join = w.stop_repair();
            w.restart(node).await;
            w.wait(60).await;
            stored.assert_copies(w, 3);
            slow_join.release();
            w.wait(MANY_COLLECTIONS).await;
            assert_eq!(w.cluster(node).block_backlog().resynced, 0);
            stored.assert_copies(w, 3);
        })
    });
}

#[test]
fn blocks_deleted_while_a_replica_was_away_are_freed_when_it_returns() {
    collecting().run(async |w| {
        let stored = store(w, w.nodes()[0], "k", noise(w, 10, SMALL)).await;
        stored.settles(w).await;
        w.crash(w.nodes()[2]);
        delete(w, w.nodes()[0], "k").await.unwrap();
        w.wait(MANY_COLLECTIONS).await;
        w.heal().await;
        stored.is_freed(w).await;
    });
}

#[test]
fn blocks_are_freed_after_the_clocks_have_been_set_back() {
    for rule in ["far_deadlines_are_checked", "watermarks_go_on_ahead_of_the_clock"] {
        crate::staging::needs_rule_if_unaware(rule, || {
            collecting().run(async |w| {
                w.wait(10).await;
                let stored = store(w, w.nodes()[0], "k", noise(w, 3, SMALL)).await;
                set_clocks(w, &w.nodes(), -YEAR).await;
                delete(w, w.nodes()[0], "k").await.unwrap();
                stored.is_freed(w).await;
            })
        });
    }
}

#[test]
fn an_upload_that_a_gateway_began_before_it_had_compared_clocks_leaves_nothing_behind() {
    needs_rule("deadline_from_agreed_clock", || {
        collecting().run(async |w| {
            let gateway = w.nodes()[0];
            w.wait(10).await;
            set_clocks(w, &[gateway], YEAR).await;
            let unread = w.net().lose(Calls::named("Heartbeat"));
            w.restart(gateway).await;
            w.wait(2).await;
            let body = noise(w, 3, SMALL);
            let abandoned = Stored { blocks: Draft::begin(w, gateway, "k").put(&body).await.unwrap(), body };
            unread.release();
            abandoned.is_freed(w).await;
        })
    });
}

fn lose_all_rows(w: &World, nodes: [NodeId; 2]) {
    for node in nodes {
        let mut image = w.disk(node).image();
        image.rows.clear();
        w.restore(node, image);
    }
}

/// The third replica has the entry, and the references to any number of its blocks.
#[test]
fn an_accepted_loss_frees_no_block_of_a_surviving_entry_whichever_references_are_left() {
    for lost in 0..=4 {
        Setup { sites: 3, ..collecting() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            let unrepaired = ["Open", "Fill", "FetchBlock"].map(|name| w.net().lose(Calls::named(name)));
            let unsent = w.net().lose(Calls::named("HoldBlock").to(c));
            let unhinted = (lost > 0).then(|| w.net().lose(Calls::named("HintBlock").first(lost)));
            let stored = store(w, a, "k", noise(w, 4, SMALL)).await;
            w.until("it has the entry", async || w.held(c, "k").await.is_some()).await;
            w.wait(1).await;
            lose_all_rows(w, [a, b]);
            drop((unrepaired, unsent, unhinted));
            w.heal().await;
            w.wait(30).await;
            accept_loss(w, c, true).await.unwrap();
            w.wait(MANY_COLLECTIONS).await;
            stored.assert_copies(w, 3);
        })
    }
}

#[test]
fn an_accepted_loss_frees_no_block_whose_reference_it_took() {
    needs_rule("accepted_loss_keeps_blocks", || {
        Setup { sites: 3, ..collecting() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.crash(c);
            let stored = store(w, a, "k", noise(w, 4, SMALL)).await;
            lose_all_rows(w, [a, b]);
            // A reference that is still on its way to the third replica would not be lost.
            w.wait(1).await;
            w.heal().await;
            w.wait(30).await;
            accept_loss(w, c, true).await.unwrap();
            w.wait(120).await;
            stored.assert_copies(w, 3);
        })
    });
}

#[test]
fn the_version_that_an_accepted_loss_brings_back_still_has_its_blocks() {
    needs_rule("release_waits_for_the_third", || {
        // One replica sweeps all references of an upload, so each is the third in turn.
        (0..3).for_each(|turn| {
            Setup { sites: 3, ..collecting() }.run(async |w| {
                let replicas = w.replicas("k");
                let stored = store(w, replicas[0], "k", noise(w, 20, SMALL)).await;
                let [a, b, c] = [0, 1, 2].map(|index| replicas[(index + turn) % 3]);
                w.wait(MANY_COLLECTIONS).await;
                w.crash(c);
                delete(w, a, "k").await.unwrap();
                w.wait(MANY_COLLECTIONS).await;
                stored.assert_copies(w, 3);
                [a, b].into_iter().for_each(|node| w.wipe(node));
                w.heal().await;
                w.wait(30).await;
                accept_loss(w, c, true).await.unwrap();
                w.wait(MANY_COLLECTIONS).await;
                assert!(w.held(a, "k").await.is_some_and(|entry| entry.content.is_some()));
                stored.assert_readable(w, a).await;
            })
        })
    });
}

/// The node starts again without anything of its references to this block.
async fn lose_references(w: &World, node: NodeId, block: &BlockRef) {
    let mut rows: Vec<Bytes> = w.disk(node).image().rows.keys().cloned().collect();
    rows.retain(|row| row[0] == b'x' || row.windows(32).any(|part| part == block.hash.0));
    w.disk(node).tamper(|image| image.damage.unreadable.extend(rows.iter().map(|row| only(row))));
    w.salvage(node, &Image::default()).await;
}

#[test]
fn an_unproven_reference_stops_no_other_block_from_being_resynced() {
    needs_rule("audit_steps_over_damaged_ranges", || {
        Setup { sites: 3, partitions: 1, ..Setup::default() }.run(async |w| {
            let [a, b, _] = w.replicas("k");
            let stored = store(w, a, "k", noise(w, 8, SMALL)).await;
            stored.settles(w).await;
            let resyncing = w.net().lose(Calls::named("ReadExcerpt"));
            let mut blocks = stored.blocks.clone();
            blocks.sort_by_key(|block| block.hash);
            lose_references(w, b, &blocks[0]).await;
            w.disk(a).tamper(|image| _ = image.blocks.remove(&(blocks[7].partition, blocks[7].hash)));
            lose_references(w, a, &blocks[0]).await;
            drop(resyncing);
            w.wait(MANY_COLLECTIONS).await;
            stored.assert_copies(w, 3);
        })
    });
}

#[test]
fn a_replica_that_is_leaving_hands_on_the_blocks_whose_references_were_lost() {
    needs_rule("leaver_hands_on_what_it_keeps", || {
        Setup { sites: 3, partitions: 1, ..collecting() }.run(async |w| {
            let [a, b, c] = w.replicas("k");
            w.crash(c);
            let stored = store(w, a, "k", noise(w, 1, SMALL)).await;
            w.wipe(b);
            lose_references(w, a, &stored.blocks[0]).await;
            w.heal().await;
            w.wait(30).await;
            w.add_node((0..3).find(|&site| w.site(site).contains(&a)).unwrap()).await;
            w.remove(c, &[a]).await.unwrap();
            accept_loss(w, c, true).await.unwrap();
            w.settle().await;
            w.wait(MANY_COLLECTIONS).await;
            stored.assert_copies(w, 3);
        })
    });
}
