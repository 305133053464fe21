//! Replicas that lack blocks, or hold rotten ones.

use cobble_sim::{Calls, needs_rule};

use super::*;

#[test]
fn a_site_that_was_away_fetches_each_block_that_it_missed_once_and_says_how_far_it_is() {
    Setup::default().run(async |w| {
        let away = w.site(2)[0];
        w.isolate(&[away]);
        w.wait(10).await;
        let stored = store(w, w.site(0)[0], "k", noise(w, 50, LARGE)).await;
        w.wait(60).await;
        w.heal().await;
        w.net().choke(&w.site_name(2), Some(500_000));

        let backlog = || w.cluster(away).block_backlog();
        w.until("it has an estimate", async || backlog().resynced >= 20).await;
        assert_eq!(backlog().missing + backlog().resynced, 50);
        let (estimate, began) = (backlog().time_left.unwrap(), w.elapsed());
        stored.settles(w).await;
        let took = w.elapsed() - began;
        assert!(estimate > took / 2 && estimate < took * 2, "it said {estimate:?} and took {took:?}");
        w.wait(30).await;
        assert_eq!(backlog().missing, 0);
        assert!((wan_bytes(w, &["FetchBlock"]) as f64) < 1.02 * stored.size());
    });
}

#[test]
fn every_estimate_of_a_refill_is_within_a_factor_of_two() {
    Setup { partitions: 256, ..Setup::default() }.run(async |w| {
        let emptied = w.site(2)[0];
        store(w, w.site(0)[0], "k", noise(w, 400, LARGE / 4)).await.settles(w).await;
        w.wipe(emptied);
        w.net().choke(&w.site_name(2), Some(200_000));
        w.restart(emptied).await;
        let mut estimates = Vec::new();
        while blocks_on(w, emptied) < 400 {
            estimates.extend(w.cluster(emptied).block_backlog().time_left.map(|left| (left, w.elapsed())));
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        assert!(estimates.len() > 100);
        for (said, took) in estimates.into_iter().map(|(said, at)| (said, w.elapsed() - at)) {
            assert!(took.as_secs() < 5 || (said > took / 2 && said < took * 2), "it said {said:?} and took {took:?}");
        }
    });
}

#[test]
fn a_backlog_larger_than_any_list_in_memory_is_fetched_across_a_restart() {
    Setup { partitions: 4, ..Setup::default() }.run(async |w| {
        let away = w.site(2)[0];
        w.crash(away);
        for batch in 0..9 {
            store(w, w.site(0)[0], &format!("k{batch}"), noise(w, 1000, 8)).await;
        }
        w.restart(away).await;
        w.until("it has begun", async || blocks_on(w, away) > 100).await;
        w.restart(away).await;
        w.until("it has every block", async || blocks_on(w, away) == 9000).await;
    });
}

#[test]
fn blocks_with_one_copy_are_fetched_before_those_with_two() {
    needs_rule("fewest_copies_first", || {
        Setup::default().run(async |w| {
            let [_, damaged, emptied] = w.replicas("k");
            let stored = store(w, damaged, "k", noise(w, 60, LARGE)).await;
            stored.settles(w).await;
            w.wait(30).await;
            let endangered: Vec<_> = stored.blocks.iter().step_by(6).collect();
            for block in &endangered {
                w.disk(damaged).tamper(|image| image.blocks.remove(&(block.partition, block.hash)));
            }
            w.crash(emptied);
            w.disk(emptied).tamper(|image| image.blocks.clear());
            w.net().choke(&w.site_of(emptied), Some(500_000));
            w.restart(emptied).await;
            w.until("it has a third of them", async || blocks_on(w, emptied) >= 20).await;
            assert!(endangered.iter().all(|block| copies(w, block).contains(&emptied)));
        })
    });
}

#[test]
fn an_empty_disk_refills_with_blocks() {
    Setup::default().run(async |w| {
        let stored = store(w, w.nodes()[0], "k", noise(w, 30, SMALL)).await;
        for node in w.nodes() {
            stored.settles(w).await;
            w.wipe(node);
            w.restart(node).await;
            stored.assert_readable(w, w.nodes_except(&[node])[0]).await;
            stored.settles(w).await;
            w.wait(30).await;
        }
    });
}

#[test]
fn a_third_replica_that_was_never_told_finds_out_by_repair() {
    Setup::default().run(async |w| {
        let _never_told = w.net().lose(Calls::named("HintBlock"));
        store(w, w.nodes()[0], "k", noise(w, 10, SMALL)).await.settles(w).await;
    });
}

#[test]
fn a_read_that_meets_rot_is_served_from_another_copy_and_the_rot_is_resynced() {
    needs_rule("verify_blocks", || {
        Setup::default().run(async |w| {
            let [reader, other, _] = w.replicas("k");
            let stored = store(w, reader, "k", noise(w, 4, SMALL)).await;
            stored.settles(w).await;
            w.wait(30).await;
            let sound = w.disk(reader).image().blocks;
            for block in &stored.blocks {
                [reader, other].into_iter().for_each(|node| w.disk(node).rot(block.partition, block.hash));
            }
            stored.assert_readable(w, reader).await;
            w.until("the rot is mended", async || w.disk(reader).image().blocks == sound).await;
            assert_eq!(w.cluster(reader).block_backlog().damaged, 4);
        })
    });
}

#[test]
fn a_block_that_rots_just_after_its_upload_is_not_taken_to_be_on_its_way() {
    Setup { sites: 3, ..Setup::default() }.run(async |w| {
        let reader = w.nodes()[0];
        let stored = store(w, reader, "k", noise(w, 1, SMALL)).await;
        w.wait(2).await;
        let sound = w.disk(reader).image().blocks;
        w.disk(reader).rot(stored.blocks[0].partition, stored.blocks[0].hash);
        stored.assert_readable(w, reader).await;
        w.wait(3).await;
        assert!(w.cluster(reader).block_backlog().damaged == 1 && w.disk(reader).image().blocks == sound);
    });
}

#[test]
fn a_block_that_is_rotten_everywhere_gives_an_error_and_no_bytes() {
    Setup::default().run(async |w| {
        let stored = store(w, w.nodes()[0], "k", noise(w, 1, SMALL)).await;
        stored.settles(w).await;
        w.nodes().into_iter().for_each(|node| w.disk(node).rot(stored.blocks[0].partition, stored.blocks[0].hash));
        assert!(read(w, w.nodes()[0], &stored.blocks).await.is_err());
    });
}

#[test]
fn the_scrub_resyncs_rotten_and_vanished_blocks_that_nobody_reads() {
    let tuning = Tuning { block_scrub_interval: Duration::from_secs(120), ..Tuning::default() };
    Setup { tuning, ..Setup::default() }.run(async |w| {
        let node = w.nodes()[1];
        let stored = store(w, w.nodes()[0], "k", noise(w, 20, SMALL)).await;
        stored.settles(w).await;
        w.wait(30).await;
        let sound = w.disk(node).image().blocks;
        for pair in stored.blocks.chunks(2) {
            w.disk(node).rot(pair[0].partition, pair[0].hash);
            w.disk(node).tamper(|image| image.blocks.remove(&(pair[1].partition, pair[1].hash)));
        }
        w.until("all is mended", async || w.disk(node).image().blocks == sound).await;
    });
}

#[test]
fn a_reference_left_by_an_abandoned_attempt_does_not_count_as_a_lost_block_for_ever() {
    needs_rule("seek_in_other_candidates", || {
        Setup { nodes_per_site: 3, partitions: 64, ..Setup::default() }.run(async |w| {
            w.wait(20).await;
            let refusing = [w.site(1)[0], w.site(1)[1], w.site(2)[0], w.site(2)[1]];
            let refusals = w.net().lose(refusing.iter().fold(Calls::named("HoldBlock"), |calls, &node| calls.to(node)));
            let no_copies = w.net().lose(Calls::named("FetchBlock"));
            store(w, w.site(0)[0], "k", noise(w, 20, SMALL)).await;
            w.wait(120).await;
            for node in w.site(0) {
                w.crash(node);
                w.disk(node).tamper(|image| image.blocks.clear());
            }
            drop((refusals, no_copies));
            w.heal().await;
            w.wait(300).await;
            assert!(w.nodes().into_iter().all(|node| w.cluster(node).block_backlog().missing == 0));
        })
    });
}

#[test]
fn a_block_whose_reference_comes_late_and_syncs_slowly_gets_its_third_copy() {
    needs_rule("observer_hears_after_the_sync", || {
        // With one partition, the reference is in the first commit that the pull makes.
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [a, _, c] = w.nodes()[..] else { unreachable!() };
            let bucket = w.create_bucket(a, "photos").await.unwrap();
            w.wait(60).await;
            let missed = w.net().lose(Calls::any().to(c));
            let apart = w.stop_repair();
            w.put_object(a, &bucket, "large").await.unwrap();
            w.wait(30).await;
            drop(missed);
            w.wait(120).await;

            w.disk(c).stall_syncs();
            apart.release();
            w.wait(15).await;
            w.heal().await;
            w.recover().await;
        });
    });
}

#[test]
fn blocks_that_are_lost_for_good_keep_no_other_from_being_sought() {
    needs_rule("lost_blocks_are_sought_in_turn", || {
        // In some worlds, no block that can be had comes behind those that cannot.
        for seed in 0..6 {
            Setup { seed, nodes_per_site: 3, partitions: 64, small_limits: true, ..Setup::default() }.run(async |w| {
                w.wait(20).await;
                let lost = store(w, w.site(0)[0], "lost", noise(w, 100, SMALL)).await;
                lost.settles(w).await;
                let refusing = [w.site(1)[0], w.site(1)[1], w.site(2)[0], w.site(2)[1]];
                let refusals =
                    w.net().lose(refusing.iter().fold(Calls::named("HoldBlock"), |calls, &node| calls.to(node)));
                let no_copies = w.net().lose(Calls::named("FetchBlock"));
                store(w, w.site(0)[0], "k", noise(w, 20, SMALL)).await;
                w.wait(120).await;
                for node in w.nodes() {
                    w.crash(node);
                    let stays = |hash| !w.site(0).contains(&node) && lost.blocks.iter().all(|block| block.hash != hash);
                    w.disk(node).tamper(|image| {
                        image.blocks = image.blocks.clone().into_iter().filter(|((_, hash), _)| stays(*hash)).collect()
                    });
                }
                drop((refusals, no_copies));
                w.heal().await;
                let missing = || w.nodes().into_iter().map(|node| w.cluster(node).block_backlog().missing).sum::<u64>();
                w.wait(2400).await;
                assert_eq!(missing(), 3 * 100);
            });
        }
    });
}
