//! Reading a piece of a block in a site that does not hold it.

use std::ops::Range;

use cobble_model::BLOCK_SIZE;
use cobble_sim::needs_rule;

use super::*;

/// The scenario gets the nodes of a site without a copy.
fn far_from_a_block(scenario: impl AsyncFnOnce(&World, &Stored, Vec<NodeId>)) {
    Setup { sites: 4, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
        let stored = store(w, w.nodes()[0], "video", noise(w, 1, BLOCK_SIZE)).await;
        stored.settles(w).await;
        let holders = replicas(w, &stored.blocks[0]);
        let far = (0..4).map(|site| w.site(site)).find(|nodes| !nodes.iter().any(|node| holders.contains(node)));
        scenario(w, &stored, far.unwrap()).await;
    })
}

async fn read_piece(w: &World, stored: &Stored, node: NodeId, piece: Range<u32>) {
    let (block, expected) = (stored.blocks[0], stored.body[0].slice(piece.start as usize..piece.end as usize));
    let read = w.on(node, |cluster| async move { cluster.read_piece(&block, piece).await });
    assert!(read.await.unwrap() == expected, "{node:?} read other bytes");
}

fn crossed(w: &World) -> u64 {
    wan_bytes(w, &["ReadPiece", "ReadBlock"])
}

#[test]
fn only_a_piece_crosses_the_line() {
    needs_rule("range_fetches_a_piece", || {
        far_from_a_block(async |w, stored, far| {
            read_piece(w, stored, far[0], 500_000..504_000).await;
            assert!(crossed(w) < 2 * 4_000 + 64_000);
            read_piece(w, stored, far[1], 1..300_001).await;
            assert!(crossed(w) < 2 * 304_000 + 2 * 64_000);
        })
    });
}

#[test]
fn a_block_that_is_read_in_many_pieces_comes_to_rest_in_the_site() {
    far_from_a_block(async |w, stored, far| {
        let mut totals = Vec::new();
        for number in 0..60 {
            read_piece(w, stored, far[number % 2], 1_000..17_000).await;
            totals.push(crossed(w));
        }
        assert!(totals.iter().zip(1..).all(|(&total, reads)| total < reads * (2 * 16_000 + 64_000)), "{totals:?}");
        assert_eq!(totals[40], totals[59]);
    })
}

#[test]
fn a_piece_is_read_with_one_holder_dead_another_damaged_and_a_neighbour_dead() {
    for (intact, dead_neighbour) in [(0, 0), (1, 1), (2, 0)] {
        far_from_a_block(async |w, stored, far| {
            let holders = replicas(w, &stored.blocks[0]);
            let BlockRef { partition, hash, .. } = stored.blocks[0];
            w.crash(holders[(intact + 1) % 3]);
            w.disk(holders[(intact + 2) % 3])
                .tamper(|image| image.blocks.get_mut(&(partition, hash)).unwrap().truncate(600_000));
            w.crash(far[dead_neighbour]);
            read_piece(w, stored, far[1 - dead_neighbour], 500_000..504_000).await;
        })
    }
}

#[test]
fn a_seek_reads_no_further_ahead_than_its_reader_has_come() {
    needs_rule("seek_reads_little_ahead", || {
        Setup { sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
            let (near, far) = (w.replicas("")[0], crate::staging::outsider(w, ""));
            let (bucket, body) = (w.create_bucket(near, "videos").await.unwrap(), noise(w, 12, BLOCK_SIZE));
            let (to, whole) = (bucket.clone(), body.concat().into());
            w.as_member(near, |objects| async move { objects.put(&to, "film", whole).await }).await.unwrap();
            w.wait(30).await;
            let seek = w.as_member(far, |objects| async move {
                let object = objects.get(&bucket, "film").await?.unwrap();
                let mut rest = objects.body(&object, BLOCK_SIZE as u64..object.summary.size);
                let first = futures::TryStreamExt::try_next(&mut rest).await;
                tokio::time::sleep(Duration::from_secs(20)).await;
                first
            });
            assert!(seek.await.unwrap().unwrap() == body[1]);
            assert!(crossed(w) < 3 * BLOCK_SIZE as u64, "{} bytes", crossed(w));
        })
    });
}
