//! Small blocks on their way from the rows' log into the packs.

use std::{path::Path, sync::Arc};

use bytes::Bytes;
use cobble_disk::{BlockDisks, RocksStore, StagedBlocks};
use cobble_host::BlockStore;
use cobble_model::{BlockHash, PartitionId};

const PARTITION: PartitionId = PartitionId(7);
const HASHES: [BlockHash; 3] = [BlockHash([1; 32]), BlockHash([2; 32]), BlockHash([3; 32])];

async fn open(dir: &Path) -> (StagedBlocks, Arc<BlockDisks>) {
    let rows = Arc::new(RocksStore::open(&dir.join("rows")).unwrap());
    let packs = Arc::new(BlockDisks::open(&[dir.join("blocks")]).unwrap());
    (StagedBlocks::open(rows, packs.clone()).await.unwrap(), packs)
}

#[tokio::test]
async fn a_small_block_outlives_a_crash_before_and_after_it_reaches_a_pack() {
    let dir = tempfile::tempdir().unwrap();
    let ([kept, removed, large], body) = (HASHES, Bytes::from(vec![9; 20_000]));
    let (blocks, packs) = open(dir.path()).await;
    blocks.put(PARTITION, kept, body.clone()).await.unwrap();
    blocks.put(PARTITION, removed, body.clone()).await.unwrap();
    blocks.put(PARTITION, large, vec![9; 200_000].into()).await.unwrap();
    blocks.remove(PARTITION, removed).await.unwrap();
    assert_eq!(packs.list(PARTITION).await.unwrap(), [large]);
    drop((blocks, packs));

    let (blocks, packs) = open(dir.path()).await;
    assert_eq!(blocks.list(PARTITION).await.unwrap(), [kept, large]);
    assert_eq!(blocks.get(PARTITION, kept).await.unwrap().as_ref(), Some(&body));
    blocks.move_into_packs().await.unwrap();
    drop((blocks, packs));

    let (blocks, packs) = open(dir.path()).await;
    assert_eq!(packs.get(PARTITION, kept).await.unwrap(), Some(body));
    assert_eq!(blocks.space().used, packs.space().used);
}

#[tokio::test]
async fn a_block_that_is_removed_and_put_again_during_a_move_is_kept() {
    let dir = tempfile::tempdir().unwrap();
    let ((blocks, _), body) = (open(dir.path()).await, Bytes::from(vec![9; 20_000]));
    for _ in 0..50 {
        futures::future::try_join_all(HASHES.map(|hash| blocks.put(PARTITION, hash, body.clone()))).await.unwrap();
        let again = async {
            blocks.remove(PARTITION, HASHES[0]).await?;
            blocks.put(PARTITION, HASHES[0], body.clone()).await
        };
        tokio::try_join!(blocks.move_into_packs(), again).unwrap();
        assert_eq!(blocks.list(PARTITION).await.unwrap(), HASHES);
    }
}
