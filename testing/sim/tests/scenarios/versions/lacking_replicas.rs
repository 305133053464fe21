//! A version changes places beside a replica that lacks its blocks, while a holder of them is away.

use bytes::Bytes;
use cobble_model::BLOCK_SIZE;
use cobble_sim::Calls;

use super::*;
use crate::staging::recover;

#[test]
fn a_version_is_archived_and_promoted_without_its_bytes_and_keeps_every_copy() {
    needs_rule("version_inherits_its_blocks", || {
        scene(async |s| {
            let [_, away, behind] = s.w.replicas("");
            s.w.crash(behind);
            s.w.wait(10).await;
            let version = s.put().await;
            let no_bytes = ["FetchBlock", "HoldBlock"].map(|call| s.w.net().lose(Calls::named(call)));
            recover(s.w, behind).await;
            s.w.crash(away);
            s.w.wait(10).await;
            s.delete(&[s.mark("k").await]).await;

            s.w.restart(away).await;
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;
            assert_eq!([s.near, away].map(|node| s.w.disk(node).image().blocks.len()), [1, 1]);
            assert_eq!(s.versions().await, [version]);
            drop(no_bytes);
            s.w.until("the third copy is made", async || s.w.disk(behind).image().blocks.len() == 1).await;
            s.delete(&[version]).await;
            s.until_blocks_are(0).await;
        })
    });
}

/// With small limits, the longer body has its list of blocks in a block.
#[test]
fn a_version_is_replaced_while_the_only_holder_of_its_blocks_is_away() {
    for (size, rule) in
        [(20_000, "version_inherits_its_blocks"), (BLOCK_SIZE + 1, "references_stand_in_for_a_lost_list")]
    {
        needs_rule(rule, || {
            scene_in(Setup { small_limits: true, ..collecting() }, async |s| {
                let put = |size: usize| {
                    let (bucket, body) = (s.bucket.clone(), Bytes::from(vec![1; size]));
                    s.w.as_member(s.near, |it| async move { it.put(&bucket, "long", body).await })
                };
                put(size).await.unwrap();
                s.w.wait(15).await;
                let [near, away, third] = s.w.replicas("");
                s.w.crash(away);
                [near, third].into_iter().for_each(|node| s.w.disk(node).tamper(|image| image.blocks.clear()));
                s.w.wait(10).await;
                put(1).await.unwrap();

                let blocks = s.w.disk(away).image().blocks.len();
                s.w.restart(away).await;
                s.w.wait(4 * SEVERAL_COLLECTIONS).await;
                s.until_blocks_are(blocks).await;
            })
        });
    }
}
