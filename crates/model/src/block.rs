//! Blocks: the parts of a large body, and the partitions that may hold each.
//!
//! A block never changes, so it needs no fixed home. Its hash names a few candidate partitions, the gateway ranks them
//! by what it knows of their replicas, and the object's entry records the choice. The ranking is coarse on purpose:
//! while nothing is wrong, one site makes the same choice every time, and so stores a repeated block once.

use serde::{Deserialize, Serialize};

use crate::{BlockHash, PartitionId};

/// The most bytes in one block, before compression.
pub const BLOCK_SIZE: usize = 1 << 20;

/// With 12 sites a partition has replicas in two given ones, the gateway's and a near one, one time in 22. So one of 64
/// has, 95 times in 100.
pub const CANDIDATES: usize = 64;

/// Keys the hashes of one owner's blocks, so that deduplication tells nobody what another member stores.
pub type Salt = [u8; 32];

/// Where to find one block of a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockRef {
    pub hash: BlockHash,
    pub partition: PartitionId,
    /// Before compression.
    pub len: u32,
}

impl BlockHash {
    pub fn of(salt: &Salt, bytes: &[u8]) -> Self {
        Self(blake3::keyed_hash(salt, bytes).into())
    }

    /// The partitions that may hold this block, each once, in the order that breaks ties between them.
    pub fn candidates(&self, partitions: u16) -> Vec<PartitionId> {
        let mut draws = [0; 4 * CANDIDATES];
        blake3::Hasher::new().update(&self.0).finalize_xof().fill(&mut draws);
        let mut candidates = Vec::with_capacity(CANDIDATES);
        for draw in draws.as_chunks().0 {
            let partition = PartitionId((u32::from_le_bytes(*draw) % u32::from(partitions)) as u16);
            if !candidates.contains(&partition) {
                candidates.push(partition);
            }
        }
        candidates
    }
}

/// How well a node could take a block now, as far as the gateway knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Fit,
    /// It would take the block, but its line or its disk is slow, or it has little room.
    Overloaded,
    /// It is unreachable, or its disk is full or hung. It would have to fetch the block later.
    Unfit,
}

/// The drawbacks of a candidate partition. The least is the best, and the fields are compared in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// How many of its replicas are unfit. With two, there is no quorum.
    unfit: usize,
    /// Without a replica in the gateway's site, the block crosses the WAN three times and not twice.
    remote: bool,
    overloaded: usize,
    /// How many replicas vote. A moving partition has more than three, and needs more copies.
    voters: usize,
}

impl Rank {
    /// Ranks a candidate by its voters: how fit each is, and whether it is in the gateway's site.
    pub fn of(voters: impl IntoIterator<Item = (Fitness, bool)>) -> Self {
        let mut rank = Self { unfit: 0, remote: true, overloaded: 0, voters: 0 };
        for (fitness, local) in voters {
            rank.unfit += usize::from(fitness == Fitness::Unfit);
            rank.overloaded += usize::from(fitness == Fitness::Overloaded);
            rank.remote &= !local || fitness == Fitness::Unfit;
            rank.voters += 1;
        }
        rank
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::id::short_hash;

    const SITES: u64 = 12;

    /// Three different sites, spread evenly.
    fn sites_of(partition: PartitionId) -> Vec<u64> {
        let mut sites: Vec<u64> = (0..SITES).collect();
        sites.sort_by_key(|site| short_hash(&[&partition.0.to_le_bytes(), &site.to_le_bytes()]));
        sites[..3].to_vec()
    }

    /// The sites that site 0 chooses for each of 1,000 blocks.
    fn choices(fitness: impl Fn(u64) -> Fitness) -> Vec<Vec<u64>> {
        let choose = |block: u32| {
            let candidates = BlockHash::of(&[0; 32], &block.to_le_bytes()).candidates(4096).into_iter().map(sites_of);
            candidates.min_by_key(|sites| Rank::of(sites.iter().map(|&site| (fitness(site), site == 0)))).unwrap()
        };
        (0..1000).map(choose).collect()
    }

    fn wan_copies(choices: &[Vec<u64>]) -> f64 {
        choices.iter().flatten().filter(|&&site| site != 0).count() as f64 / choices.len() as f64
    }

    #[test]
    fn nearly_every_block_has_a_replica_in_the_gateways_site() {
        assert!(wan_copies(&choices(|_| Fitness::Fit)) < 2.03);
    }

    #[test]
    fn no_block_is_hinted_to_a_site_that_is_cut_off() {
        let choices = choices(|site| if site == 5 { Fitness::Unfit } else { Fitness::Fit });
        assert!(choices.iter().all(|sites| !sites.contains(&5)));
        assert!(wan_copies(&choices) < 2.06);
    }

    #[test]
    fn an_overloaded_site_is_spared_unless_that_costs_a_wan_copy() {
        let choices = choices(|site| if site == 5 { Fitness::Overloaded } else { Fitness::Fit });
        assert!(choices.iter().filter(|sites| sites.contains(&5)).count() < 40);
        assert!(wan_copies(&choices) < 2.03);
    }

    #[test]
    fn owners_share_no_hash() {
        assert_ne!(BlockHash::of(&[1; 32], b"photo"), BlockHash::of(&[2; 32], b"photo"));
    }

    proptest! {
        #[test]
        fn candidates_are_distinct_partitions_of_the_cluster(hash: [u8; 32], partitions in 1..=u16::MAX) {
            let mut candidates = BlockHash(hash).candidates(partitions);
            prop_assert!(!candidates.is_empty() && candidates.iter().all(|partition| partition.0 < partitions));
            candidates.sort();
            prop_assert!(candidates.windows(2).all(|pair| pair[0] != pair[1]));
        }
    }
}
