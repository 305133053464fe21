//! Whose the blocks are that no holder can read.
//!
//! A reference outlives its upload or its version by hours, so a lost block may belong to no object at all. So may one
//! that only an absent node has, if that node's upload was cut off with it.
//!
//! Invariant: this decides only what operators are told. A lost block whose object cannot be asked counts as needed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cobble_model::{
    BlockRef, Key, Kind, Stamp,
    mutation::rule,
    reference::{Claim, Reference},
};
use cobble_table::replica::rows;
use tokio::time::{Instant, timeout_at};

use crate::{Blocks, calls::MAX_BATCH};

/// The objects with a lost block that one partition names for the operators. It looks no further once it has them.
const MAX_LOST_OBJECTS: usize = 8;
/// A block with more references than this is taken to be needed.
const MAX_REFERENCES: usize = 1024;
/// How long one partition goes on asking. Nothing is fetched meanwhile.
const ASKING_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Losses {
    /// Some of the objects that need one of the blocks.
    pub objects: BTreeSet<Key>,
    /// The blocks that none needs. An upload that is still running finds out before its commit.
    pub unwanted: BTreeSet<BlockRef>,
}

impl Blocks {
    /// How many of these blocks this node should hold and does not, and how many of the others no holder can read. A holder
    /// that does not answer may have them, so those are not counted.
    pub async fn blocks_missing(self: &Arc<Self>, blocks: &[BlockRef]) -> usize {
        let Some(layout) = self.table.layout() else { return 0 };
        let mut missing = 0;
        for blocks in blocks.chunks(MAX_BATCH.get()) {
            let mut elsewhere = Vec::new();
            for block in blocks {
                if self.holds(block).await {
                    continue;
                }
                match layout.placement(block.partition).is_some_and(|it| it.replicas.contains(&self.peers.id())) {
                    true => missing += 1,
                    false => elsewhere.extend(rule("inspection_asks_the_holders").then_some(*block)),
                }
            }
            missing += self.find_sources(elsewhere.iter()).await.iter().filter(|it| it.is_unreadable()).count();
        }
        missing
    }

    /// The blocks that are `out_of_reach` are not lost, so their objects are not named.
    pub(super) async fn losses(self: &Arc<Self>, unreadable: Vec<BlockRef>, out_of_reach: Vec<BlockRef>) -> Losses {
        let (mut losses, until) = (Losses::default(), Instant::now() + ASKING_TIME);
        // What a quorum holds of each object, if one has answered.
        let mut asked = BTreeMap::<Key, Option<Option<Stamp>>>::new();
        let out_of_reach = out_of_reach.into_iter().filter(|_| rule("block_out_of_reach_asks_the_object"));
        for (block, is_lost) in unreadable.into_iter().map(|it| (it, true)).chain(out_of_reach.map(|it| (it, false))) {
            let Some(claims) = self.claims_on(block).await else { continue };
            let mut is_needed = false;
            for claim in claims {
                // The references that an accepted loss leaves name no object.
                if claim.object.name.is_empty() {
                    is_needed = true;
                    continue;
                }
                if !asked.contains_key(&claim.object) && Instant::now() < until {
                    let heard = timeout_at(until, self.table.ask(&claim.object)).await.ok().and_then(Result::ok);
                    asked.insert(claim.object.clone(), heard.map(|heard| heard.held));
                }
                let held = asked.get(&claim.object).copied().flatten().filter(|_| rule("loss_asks_the_object"));
                if held.is_none_or(|held| held.is_some_and(|held| claim.covers(held))) {
                    // One is enough to raise the alarm, and there may be very many.
                    if !is_lost {
                        return losses;
                    }
                    is_needed = true;
                    losses.objects.insert(claim.object);
                }
                if losses.objects.len() == MAX_LOST_OBJECTS {
                    return losses;
                }
            }
            losses.unwanted.extend((!is_needed).then_some(block));
        }
        losses
    }

    /// Those of the block's live references, if they can all be read.
    async fn claims_on(&self, BlockRef { partition, hash, .. }: BlockRef) -> Option<Vec<Claim>> {
        let (store, prefix) =
            (&*self.table.replica.store.background(), Key::new(partition, Kind::REFERENCE, &[&hash.0]));
        let heads = rows::scan_heads(store, partition, &[], &prefix.name, MAX_REFERENCES).await.ok()?;
        let (mut claims, is_whole) = (Vec::new(), heads.len() < MAX_REFERENCES);
        for (name, head) in heads {
            let key = Key { partition, name };
            if let Some(content) = rows::content(store, &key, &head).await.ok()? {
                claims.push(Reference::parse(&key, &content)?.claim);
            }
        }
        is_whole.then_some(claims)
    }
}
