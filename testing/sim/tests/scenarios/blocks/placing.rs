//! Where an upload's blocks go, what that costs, and how they are read.

use cobble_model::mutation;
use cobble_sim::{Calls, Failure, needs_rule};

use super::*;

/// Far below the time after which any call gives up, in simulated time.
const PROMPT: Duration = Duration::from_secs(3);

#[test]
fn an_acknowledged_block_survives_the_loss_of_the_gateways_site() {
    needs_rule("block_in_two_sites", || {
        Setup::default().run(async |w| {
            let [gateway, other, _] = w.replicas("k");
            let body = noise(w, 8, SMALL);
            let blocks = Draft::begin(w, gateway, "k").put(&body).await.unwrap();
            let stored = Stored { body, blocks };
            stored.assert_copies(w, 2);
            w.wipe(gateway);
            stored.assert_readable(w, other).await;
        })
    });
}

#[test]
fn an_upload_leaves_its_site_once_and_crosses_the_wan_twice() {
    needs_rule("steer_blocks", || {
        twelve_sites().run(async |w| {
            w.wait(20).await;
            let stored = store(w, w.site(0)[0], "k", noise(w, 60, LARGE)).await;
            stored.settles(w).await;
            w.wait(30).await;
            let copies = wan_bytes(w, &["HoldBlock", "FetchBlock"]) as f64 / stored.size();
            assert!((2.0..2.1).contains(&copies), "{copies} copies crossed the WAN");
            let sent =
                w.net().traffic(|from, to, _| *from == w.site_name(0) && from != to).bytes as f64 / stored.size();
            assert!(sent < 1.2, "{sent} copies left the gateway's site");
        })
    });
}

#[test]
fn no_new_block_is_hinted_to_a_site_that_is_cut_off() {
    needs_rule("steer_blocks", || {
        twelve_sites().run(async |w| {
            let away = w.site(5)[0];
            w.isolate(&[away]);
            w.until("the gateway has noticed", async || !w.cluster(w.site(0)[0]).is_up(away)).await;
            let stored = store(w, w.site(0)[0], "k", noise(w, 60, SMALL)).await;
            assert!(stored.blocks.iter().all(|block| !replicas(w, block).contains(&away)));
        })
    });
}

#[test]
fn the_same_bytes_are_stored_once() {
    twelve_sites().run(async |w| {
        w.wait(20).await;
        let first = store(w, w.site(0)[0], "monday", noise(w, 20, SMALL)).await;
        let second = store(w, w.site(0)[0], "tuesday", first.body.clone()).await;
        assert_eq!(first.blocks, second.blocks);
    });
}

#[test]
fn text_crosses_the_wan_compressed() {
    Setup::default().run(async |w| {
        let stored = store(w, w.nodes()[0], "k", vec![b"GET /index.html 200\n".repeat(10_000).into()]).await;
        stored.settles(w).await;
        assert!((wan_bytes(w, &["HoldBlock", "FetchBlock"]) as f64) < stored.size() / 10.0);
        stored.assert_readable(w, w.nodes()[1]).await;
    });
}

/// Whichever of the other two sites the gateway prefers, one of the two turns hits it in mid-upload.
fn upload_outlasts(fault: fn(&World, NodeId)) {
    for victim in [1, 2] {
        Setup::default().run(async |w| {
            w.wait(5).await;
            let (draft, body, began) = (Draft::begin(w, w.site(0)[0], "k"), noise(w, 4, SMALL), w.elapsed());
            let put = draft.put(&body);
            fault(w, w.site(victim)[0]);
            put.await.unwrap();
            draft.commit().await.unwrap();
            assert!(w.elapsed() - began < PROMPT, "it took {:?}", w.elapsed() - began);
        });
    }
}

#[test]
fn an_upload_does_not_wait_for_a_site_that_goes_silent() {
    upload_outlasts(|w, node| w.isolate(&[node]));
    assert!(mutation::times("transfer_doubted") > 0);
}

#[test]
fn an_upload_does_not_wait_for_a_hung_disk_on_a_node_that_answers() {
    upload_outlasts(|w, node| w.disk(node).hang());
}

#[test]
fn an_upload_does_not_wait_for_a_choked_line() {
    upload_outlasts(|w, node| w.net().choke(&w.site_of(node), Some(1000)));
}

#[test]
fn uploads_go_on_past_a_node_that_answers_everything_but_blocks() {
    for victim in [1, 2] {
        Setup::default().run(async |w| {
            w.wait(5).await;
            let _swallowed = w.net().hold(Calls::named("HoldBlock").to(w.site(victim)[0]));
            for _ in 0..12 {
                let began = w.elapsed();
                store(w, w.site(0)[0], "k", noise(w, 2, SMALL)).await;
                assert!(w.elapsed() - began < PROMPT, "it took {:?}", w.elapsed() - began);
            }
        });
    }
}

#[test]
fn a_replica_that_failed_once_is_tried_again_when_the_one_in_its_place_is_slow() {
    needs_rule("retry_beside_a_slow_replica", || {
        Setup::default().run(async |w| {
            for (site, millis) in [(1, 40), (2, 200)] {
                w.net().set_round_trip(&w.site_name(0), &w.site_name(site), Duration::from_millis(millis));
            }
            w.wait(20).await;
            let broken = w.net().lose(Calls::named("HoldBlock").to(w.site(1)[0]));
            let _swallowed = w.net().hold(Calls::named("HoldBlock").to(w.site(2)[0]));
            let (began, upload) = (w.elapsed(), Draft::begin(w, w.site(0)[0], "k").put(&noise(w, 1, SMALL)));
            w.wait(1).await;
            broken.release();
            upload.await.unwrap();
            assert!(w.elapsed() - began < PROMPT, "it took {:?}", w.elapsed() - began);
        })
    });
}

#[test]
fn an_upload_passes_a_full_disk_by() {
    upload_outlasts(|w, node| w.disk(node).fill());
}

#[test]
fn an_upload_does_not_wait_for_its_own_nodes_hung_disk() {
    Setup::default().run(async |w| {
        w.wait(5).await;
        let began = w.elapsed();
        w.disk(w.site(0)[0]).hang();
        store(w, w.site(0)[0], "k", noise(w, 4, SMALL)).await.assert_copies(w, 2);
        assert!(w.elapsed() - began < 2 * PROMPT);
    });
}

#[test]
fn blocks_go_to_other_partitions_when_a_site_is_away_and_a_disk_hangs_in_another() {
    Setup { nodes_per_site: 3, partitions: 64, ..Setup::default() }.run(async |w| {
        w.wait(20).await;
        let hung = w.site(1)[0];
        w.isolate(&w.site(2));
        w.disk(hung).hang();
        let (draft, body, began) = (Draft::begin(w, w.site(0)[0], "k"), noise(w, 20, SMALL), w.elapsed());
        let blocks = draft.put(&body).await.unwrap();
        assert!(w.elapsed() - began < 2 * PROMPT);
        assert!(mutation::times("block_changed_partition") > 0);
        Stored { body, blocks }.assert_copies(w, 2);
    });
}

#[test]
fn gateways_learn_to_steer_around_full_and_slow_disks() {
    twelve_sites().run(async |w| {
        let (gateway, full, slow) = (w.site(0)[0], w.site(3)[0], w.site(4)[0]);
        w.disk(full).fill();
        w.disk(slow).slow_down(300);
        for _ in 0..3 {
            Draft::begin(w, gateway, "k").put(&noise(w, 40, SMALL)).await.unwrap();
            w.wait(3).await;
        }
        let blocks = Draft::begin(w, gateway, "k").put(&noise(w, 40, SMALL)).await.unwrap();
        let share = |node| blocks.iter().filter(|block| replicas(w, block).contains(&node)).count();
        assert_eq!(share(full), 0);
        assert!(share(slow) <= 2, "{} of 40 blocks are for the slow disk", share(slow));
    });
}

#[test]
fn a_slow_disk_that_only_makes_third_copies_is_steered_around() {
    needs_rule("third_copy_reports_a_slow_disk", || {
        Setup { sites: 5, partitions: 64, ..Setup::default() }.run(async |w| {
            let (gateway, slow) = (w.site(0)[0], w.site(4)[0]);
            for other in w.nodes_except(&[gateway]) {
                crate::staging::set_round_trip(w, gateway, other, if other == slow { 40 } else { 10 });
            }
            w.wait(30).await;
            w.disk(slow).slow_down(500);
            let for_the_slow_disk = async || {
                let blocks = Draft::begin(w, gateway, "k").put(&noise(w, 40, SMALL)).await.unwrap();
                blocks.iter().filter(|block| replicas(w, block).contains(&slow)).count()
            };
            assert!(for_the_slow_disk().await > 0);
            w.wait(9).await;
            assert_eq!(for_the_slow_disk().await, 0);
        })
    });
}

#[test]
fn without_a_quorum_an_upload_is_refused_promptly_and_says_why() {
    Setup::default().run(async |w| {
        let gateway = w.site(0)[0];
        w.isolate(&[gateway]);
        for limit in [5, 2] {
            let began = w.elapsed();
            let refused = Draft::begin(w, gateway, "k").put(&noise(w, 2, SMALL)).await;
            assert!(
                matches!(&refused, Err(Failure::Cluster(Error::NoQuorum { unreachable })) if unreachable.len() == 2)
            );
            assert!(w.elapsed() - began < Duration::from_secs(limit), "it took {:?}", w.elapsed() - began);
        }
        w.heal().await;
        w.wait(5).await;
        w.nodes_except(&[gateway]).into_iter().for_each(|node| w.disk(node).fill());
        let refused = Draft::begin(w, gateway, "k").put(&noise(w, 2, SMALL)).await;
        assert!(matches!(refused, Err(Failure::Cluster(Error::DiskFull))), "{refused:?}");
    });
}

#[test]
fn a_hot_block_crosses_the_wan_once_for_each_site() {
    needs_rule("site_cache", || {
        Setup { sites: 6, nodes_per_site: 3, ..Setup::default() }.run(async |w| {
            w.wait(20).await;
            let stored = store(w, w.nodes()[0], "k", noise(w, 1, LARGE)).await;
            stored.settles(w).await;
            for _ in 0..3 {
                try_join_all(w.nodes().into_iter().map(|node| read(w, node, &stored.blocks))).await.unwrap();
            }
            let copies = wan_bytes(w, &["ReadBlock", "RelayBlock"]) as f64 / stored.size();
            assert_eq!(copies.round(), 3.0, "three of the six sites hold it");
        })
    });
}

#[test]
fn a_small_block_comes_from_another_site_while_the_local_disk_is_slow() {
    needs_rule("small_block_comes_from_the_sooner_site", || {
        Setup::default().run(async |w| {
            let node = w.nodes()[0];
            w.net().set_round_trip(&w.site_name(0), &w.site_name(1), Duration::from_millis(40));
            w.wait(60).await;
            let stored = store(w, node, "k", noise(w, 20, SMALL)).await;
            stored.settles(w).await;
            stored.assert_readable(w, node).await;
            assert_eq!(wan_bytes(w, &["ReadBlock"]), 0);

            w.disk(node).slow_down(400);
            for block in &stored.blocks {
                read(w, node, std::slice::from_ref(block)).await.unwrap();
            }
            let share = wan_bytes(w, &["ReadBlock"]) as f64 / stored.size();
            assert!(share > 0.5, "{share}");
        })
    });
}

#[test]
fn a_read_does_not_wait_for_silent_holders_or_a_silent_cache() {
    Setup { sites: 5, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
        let stored = store(w, w.site(1)[0], "k", noise(w, 20, SMALL)).await;
        stored.settles(w).await;
        let [reader, mate] = w.site(0)[..] else { unreachable!() };
        let _silent = w.net().hold(Calls::any().to(mate));
        w.isolate(&w.site(1));
        let began = w.elapsed();
        stored.assert_readable(w, reader).await;
        assert!(w.elapsed() - began < PROMPT, "it took {:?}", w.elapsed() - began);
    });
}

#[test]
fn a_copy_moves_no_bytes_and_takes_one_call_for_each_node() {
    Setup { sites: 4, partitions: 64, ..Setup::default() }.run(async |w| {
        let stored = store(w, w.nodes()[0], "k", noise(w, 100, SMALL)).await;
        stored.settles(w).await;
        let moved = || wan_bytes(w, &["HoldBlock", "FetchBlock", "ReadBlock"]);
        let before = moved();
        assert_eq!(Draft::begin(w, w.nodes()[1], "copy").adopt(&stored.blocks).await.unwrap(), stored.blocks);
        w.wait(30).await;
        assert_eq!(moved(), before);
        assert_eq!(w.net().traffic(|_, _, name| name == "AdoptBlocks").messages, 2 * 3);
    });
}

#[test]
fn a_copy_moves_no_bytes_when_every_disk_is_slow() {
    Setup::default().run(async |w| {
        let stored = store(w, w.nodes()[0], "k", noise(w, 10, SMALL)).await;
        stored.settles(w).await;
        w.nodes().into_iter().for_each(|node| w.disk(node).stall_syncs());
        let adopted = Draft::begin(w, w.nodes()[1], "copy").adopt(&stored.blocks);
        w.wait(5).await;
        w.heal().await;
        adopted.await.unwrap();
        assert_eq!(mutation::times("adoption_moved_bytes"), 0);
    });
}

#[test]
fn a_copy_moves_the_bytes_where_only_one_reachable_replica_has_them() {
    needs_rule("reference_needs_bytes", || {
        Setup::default().run(async |w| {
            let _no_third_copy = w.stop_repair();
            let gateway = w.nodes()[0];
            let stored = store(w, gateway, "k", noise(w, 1, SMALL)).await;
            let second = copies(w, &stored.blocks[0]).into_iter().find(|&node| node != gateway).unwrap();
            w.wipe(second);
            let blocks = Draft::begin(w, gateway, "copy").adopt(&stored.blocks).await.unwrap();
            Stored { blocks, ..stored }.assert_copies(w, 2);
        })
    });
}

#[test]
fn a_cut_off_site_refuses_an_upload_within_five_seconds_then_at_once_and_takes_one_as_soon_as_it_is_back() {
    needs_rule("cut_off_upload_gives_up", || {
        twelve_sites().run(async |w| {
            let node = w.site(0)[0];
            w.wait(30).await;
            w.isolate(&[node]);
            w.wait(30).await;

            for limit in [5000, 1] {
                let start = w.elapsed();
                let put = Draft::begin(w, node, "k").put(&noise(w, 1, SMALL)).await;
                assert!(matches!(put, Err(Failure::Cluster(Error::NoQuorum { .. }))), "{put:?}");
                assert!(w.elapsed() - start < Duration::from_millis(limit), "{:?}", w.elapsed() - start);
            }
            w.wait(30).await;
            w.heal().await;
            store(w, node, "k", noise(w, 1, SMALL)).await;
        })
    });
}

#[test]
fn a_busy_site_that_is_cut_off_gives_up_a_block_that_it_lacks_within_five_seconds() {
    needs_rule("cut_off_download_gives_up", || {
        twelve_sites().run(async |w| {
            let stored = store(w, w.site(0)[0], "k", noise(w, 1, SMALL)).await;
            stored.settles(w).await;
            let reader = w.nodes_except(&replicas(w, &stored.blocks[0]))[0];
            w.isolate(&[reader]);

            let (start, block) = (w.elapsed(), read(w, reader, &stored.blocks));
            w.wait(1).await;
            let _others: Vec<_> = (0..100).map(|number| w.get(reader, &format!("k{number}"))).collect();
            block.await.unwrap_err();
            assert!(w.elapsed() - start < Duration::from_secs(5), "{:?}", w.elapsed() - start);
        })
    });
}

#[test]
fn the_second_copy_goes_to_the_site_that_has_it_soonest() {
    needs_rule("second_copy_goes_to_the_soonest_site", || {
        Setup { sites: 6, partitions: 256, ..Setup::default() }.run(async |w| {
            let (gateway, near) = (w.nodes()[0], w.nodes()[3]);
            for other in w.nodes_except(&[gateway]) {
                crate::staging::set_round_trip(w, gateway, other, if other == near { 10 } else { 300 });
            }
            // It would take round trips that have grown for queues.
            w.crash(gateway);
            crate::staging::recover(w, gateway).await;
            crate::staging::write_in_bulk(w, gateway, 0..30, true).await;
            w.wait(120).await;
            let _no_third_copies = w.net().lose(cobble_sim::Calls::named("FetchBlock"));
            let (body, start) = (noise(w, 20, SMALL), w.elapsed());
            let blocks = Draft::begin(w, gateway, "photo").put(&body).await.unwrap();
            println!("The blocks were in two sites after {:?}.", w.elapsed() - start);
            let in_near_site = blocks.iter().filter(|block| copies(w, block).contains(&near)).count();
            assert!(in_near_site >= 17, "{in_near_site} of 20");
        })
    });
}

#[test]
fn two_replicas_that_say_they_are_in_one_site_save_no_block_and_no_entry_alone() {
    for is_block in [true, false] {
        needs_rule("write_leaves_its_site", || {
            Setup::default().run(async |w| {
                let [gateway, carried, far] = w.replicas("k");
                let home = (0..w.setup().sites).find(|&site| w.site(site).contains(&gateway)).unwrap();
                w.move_to_site(carried, home).await;
                w.wait(30).await;
                let is_saved = async || match is_block {
                    true => Draft::begin(w, gateway, "k").put(&noise(w, 1, SMALL)).await.is_ok(),
                    false => w.put(gateway, "k").await.is_ok(),
                };
                assert!(is_saved().await);
                w.isolate(&[far]);
                assert!(!is_saved().await);
            })
        });
    }
}

#[test]
fn nor_do_they_before_gossip_has_told_the_gateway() {
    for is_block in [true, false] {
        needs_rule("carried_voter_names_its_site", || {
            Setup::default().run(async |w| {
                let [gateway, carried, far] = w.replicas("k");
                let home = (0..w.setup().sites).find(|&site| w.site(site).contains(&gateway)).unwrap();
                let gossip = [Calls::named("Missing").from(gateway), Calls::named("PushRecords").to(gateway)];
                let _unaware = gossip.map(|calls| w.net().lose(calls));
                w.move_to_site(carried, home).await;
                w.wait(30).await;
                let is_saved = async || match is_block {
                    true => Draft::begin(w, gateway, "k").put(&noise(w, 1, SMALL)).await.is_ok(),
                    false => w.put(gateway, "k").await.is_ok(),
                };
                assert!(is_saved().await);
                w.isolate(&[far]);
                assert!(!is_saved().await);
            })
        });
    }
}
