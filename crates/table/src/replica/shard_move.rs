//! The holds and seals that buckets' [moves](cobble_model::shard_move) have left in this replica.

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::{
    BucketId, Kind, PartitionId, Seal,
    mutation::{Limit, rule},
    shard_move::{Access, names_of_holds},
};

use super::{Replica, rows};

const ROWS_PER_SCAN: Limit = Limit::new(1024, 2);

impl Replica {
    async fn heads_of(&self, partition: PartitionId, kind: Kind) -> Result<Vec<(Bytes, rows::Head)>, DiskError> {
        let mut all: Vec<(Bytes, rows::Head)> = Vec::new();
        loop {
            let from = all.last().map(|(name, _)| rows::successor(name)).unwrap_or_default();
            let page = rows::scan_heads(&*self.store, partition, &from, &[kind.0], ROWS_PER_SCAN.get()).await?;
            let is_last = page.len() < ROWS_PER_SCAN.get();
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    /// Each with its label.
    pub async fn holds(&self, partition: PartitionId) -> Result<Vec<(BucketId, Bytes)>, DiskError> {
        let holds = self.heads_of(partition, Kind::HOLD).await?.into_iter();
        Ok(holds.filter_map(|(name, row)| Some((BucketId(*name.last_chunk()?), row.head?))).collect())
    }

    /// Whether no closed watermark may rise to an announcement that was read before this call. Damage may hide a hold,
    /// and an accepted loss may have taken one that its review has yet to place again.
    pub(crate) async fn is_held(&self, partition: PartitionId) -> bool {
        if self.state().acceptance(partition).is_some_and(|it| it.unreviewed.overlaps(names_of_holds()))
            && rule("loss_may_have_taken_a_hold")
        {
            return true;
        }
        !self.holds(partition).await.is_ok_and(|holds| holds.is_empty()) && rule("move_holds_the_closed_watermark")
    }

    /// Whether some bucket has left, or is leaving, a shard in this partition, or has fenced one against plain writes.
    /// True also if the seals cannot be read, or a learner would vote without them.
    pub(crate) async fn has_left_shards(&self, partition: PartitionId) -> bool {
        let Ok(seals) = self.heads_of(partition, Kind::SEAL).await else { return rule("damage_may_hide_a_seal") };
        let is_fence = |seal: Seal| seal.is_fence() && rule("learner_takes_the_fence");
        seals.iter().map(|(_, row)| Seal::of(row.stamp)).any(|seal| seal.access() != Access::Open || is_fence(seal))
    }
}
