//! Finding a version's blocks by their references, when every copy of its list of blocks is lost.
//!
//! A reference names its upload, and lies on a quorum of the block's partition. So a quorum of every partition knows them
//! all. Each reads all of its references for that, as its audit does every hour.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cobble_model::{BlockRef, Key, Kind, NodeId, PartitionId, UploadId, mutation::Limit, reference::Reference};
use cobble_peers::{Result, requester::note_progress, rpc::Refusal};
use cobble_table::{
    coordinator::Fanout,
    replica::{
        calls::{At, QuorumRequest, Voted},
        rows,
    },
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::Blocks;

const ROWS_PER_SCAN: Limit = Limit::new(4096, 3);
/// About four for each of 120 nodes.
const PARTITIONS_AT_ONCE: usize = 256;

/// Asks for the blocks that have a live reference of this upload.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindClaimed(UploadId);

impl QuorumRequest for FindClaimed {
    const ID: u8 = 160;
    type Answer = Vec<BlockRef>;
}

pub(crate) async fn answer(
    blocks: Arc<Blocks>,
    asker: NodeId,
    At(partition_epoch, FindClaimed(upload)): At<FindClaimed>,
) -> Result<Voted<Vec<BlockRef>>, Refusal> {
    let (store, partition) = (&*blocks.table.replica.store.background(), partition_epoch.partition);
    let look = || async move {
        let (mut from, mut found) = (Bytes::new(), Vec::new());
        loop {
            let page = rows::scan_heads(store, partition, &from, &[Kind::REFERENCE.0], ROWS_PER_SCAN.get()).await?;
            let Some((last, _)) = page.last() else { return Ok(found) };
            from = rows::successor(last);
            found.extend(page.into_iter().filter_map(|(name, row)| {
                let key = Key { partition, name };
                Reference::upload_and_deadline(&key).filter(|(of, _)| *of == upload)?;
                Reference::block_of(&key, &row.head?)
            }));
        }
    };
    blocks.table.vote_reading(asker, partition_epoch, |_| look()).await
}

impl Blocks {
    /// Every block that is kept for this upload. A node makes one such search at a time.
    pub async fn claimed_by(self: &Arc<Self>, upload: UploadId) -> Result<Vec<BlockRef>> {
        let _turn = self.searching.lock().await;
        let ask = |number| self.table.gather(PartitionId(number), Fanout::Nearest, move || FindClaimed(upload));
        let mut answers = stream::iter(0..self.table.partitions()).map(ask).buffer_unordered(PARTITIONS_AT_ONCE);
        let mut found = BTreeMap::new();
        while let Some(votes) = answers.try_next().await? {
            note_progress();
            found.extend(votes.votes.into_iter().flat_map(|vote| vote.answer).map(|it| ((it.partition, it.hash), it)));
        }
        Ok(found.into_values().collect())
    }
}
