//! A stand-in's watch over the old blocks that it leaves to the two regular replicas.
//!
//! Invariant: such a block does not stay on one disk for long while the stand-in has room. Why the second replica lacks it
//! does not matter: it may be silent, full, or have a dead disk.
//!
//! Asking about every block of a 4 TB node takes millions of lookups. So the stand-in asks about one batch of each partition
//! at a time. That finds a large loss at once, and a single block within a day.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::{Key, Kind, PartitionId, mutation::rule};
use cobble_table::replica::rows;
use futures::{StreamExt, future::ready, stream};
use tokio::time::{Instant, sleep};

use super::{audit::BlockNeeds, fetch::MissingBlock};
use crate::{Blocks, calls::MAX_BATCH};

/// How often a partition is sampled within the time for which a block may have one copy.
const LOOKS_PER_DELAY: u32 = 3;
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// In percent. The rest is for new blocks, whose quorums need the stand-in while the second replica is out.
pub(super) const MAX_FILL: u8 = 90;

struct Watch {
    /// The name at which the next batch begins.
    from: Bytes,
    /// Since when that batch has had blocks with one copy. A reboot must not set off any copying.
    short_since: Option<Instant>,
}

pub(crate) async fn run(blocks: Arc<Blocks>) {
    let mut watches = BTreeMap::<PartitionId, Watch>::new();
    loop {
        sleep((blocks.stand_in_after() / LOOKS_PER_DELAY).max(MIN_PAUSE)).await;
        for partition in (0..blocks.table.partitions()).map(PartitionId) {
            if !blocks.guards(partition) {
                watches.remove(&partition);
                continue;
            }
            // At random, so that a node which restarts every night does not always look at the same blocks.
            let start = || Key::new(partition, Kind::REFERENCE, &[&blocks.peers.random().to_be_bytes()]).name;
            let watch = watches.entry(partition).or_insert_with(|| Watch { from: start(), short_since: None });
            if let Err(error) = blocks.sample(partition, watch).await {
                tracing::debug!("cannot check the old blocks of partition {}: {error}", partition.0);
            }
        }
    }
}

impl Blocks {
    fn stand_in_after(&self) -> Duration {
        *self.settings.stand_in_after.borrow()
    }

    fn guards(&self, partition: PartitionId) -> bool {
        let duty = self.duty(partition);
        duty.defers && duty.has_joined && self.condition().fill < MAX_FILL && rule("stand_in_fetches_last_copies")
    }

    async fn sample(self: &Arc<Self>, partition: PartitionId, watch: &mut Watch) -> Result<(), DiskError> {
        let (last_copies, next) = self.last_copies(partition, watch.from.clone()).await?;
        if last_copies.is_empty() {
            *watch = Watch { from: next.unwrap_or_default(), short_since: None };
        } else if watch.short_since.get_or_insert_with(Instant::now).elapsed() >= self.stand_in_after() {
            self.fetch_last_copies(partition).await?;
            self.backlog.audit_soon(partition);
        }
        Ok(())
    }

    async fn fetch_last_copies(self: &Arc<Self>, partition: PartitionId) -> Result<(), DiskError> {
        let mut next = Some(Bytes::new());
        while let Some(from) = next.filter(|_| self.guards(partition)) {
            let wanted;
            (wanted, next) = self.last_copies(partition, from).await?;
            let wanted = stream::iter(wanted).take_while(|_| ready(self.guards(partition)));
            self.concurrency.run(wanted.map(|wanted| self.fetch_wanted(wanted)), drop).await;
        }
        Ok(())
    }

    /// Of one batch of the blocks that this node lacks, those that only one holder can give. And where the next batch begins.
    async fn last_copies(
        self: &Arc<Self>,
        partition: PartitionId,
        from: Bytes,
    ) -> Result<(Vec<MissingBlock>, Option<Bytes>), DiskError> {
        let (mut scan, mut lacking, mut next) = (BlockNeeds::starting_at(partition, from), Vec::new(), None);
        for _ in 0..MAX_BATCH.get() {
            let found = scan.next(self).await?;
            next = found.map(|(hash, _)| rows::prefix_end(&Key::new(partition, Kind::REFERENCE, &[&hash.0]).name));
            let Some((_, need)) = found else { break };
            if let Some((block, _)) = need.live
                && !self.holds(&block).await
            {
                lacking.push(block);
            }
        }
        let mut found = self.find_sources(lacking.iter()).await;
        found.retain(MissingBlock::has_one_copy);
        Ok((found, next))
    }
}
