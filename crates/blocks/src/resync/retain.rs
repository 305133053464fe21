//! Retaining all blocks after an accepted loss of references.
//!
//! Invariant: a replica frees no block because of references that may be incomplete.
//!
//! An object's entry and the references to its blocks lie in different partitions, so a live object may have lost its
//! references. [Rebuilding](super::rebuilding) them takes long, and such a block may have one copy left. So each replica
//! first takes a reference that never runs out to every block that it holds whose references lay among the lost names.
//! Repair spreads these as any others, which gives each such block its three copies back.
//!
//! Once the references are rebuilt, a block that has another no longer needs this one. A block without another keeps it,
//! since it may be all that is left of an object whose entry was lost.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use cobble_model::{
    BLOCK_SIZE, BlockHash, BlockRef, Key, Kind, PartitionId, mutation,
    ranges::{Ranges, only},
    reference::{Claim, Reference},
};
use cobble_peers::{Result, rpc::Refusal};
use cobble_table::replica::{Txn, rows};

use super::marks::is_open;
use crate::{Blocks, calls::MAX_BATCH, store::references::record};

fn lasting_reference(partition: PartitionId, hash: BlockHash) -> Reference {
    // The length only sizes transfers.
    let block = BlockRef { hash, partition, len: BLOCK_SIZE as u32 };
    let claim =
        Claim { object: Key { partition, name: Default::default() }, upload: Default::default(), deadline: u64::MAX };
    Reference { block, claim }
}

impl Blocks {
    /// The lasting ones among these references whose work others have taken over.
    pub(crate) async fn relieved(&self, references: &[Reference]) -> Vec<Reference> {
        let is_lasting = |it: &&Reference| it.claim == lasting_reference(it.block.partition, it.block.hash).claim;
        let (store, mut rebuilt, mut relieved) = (self.table.replica.store.background(), BTreeMap::new(), Vec::new());
        for reference in references.iter().filter(is_lasting).filter(|_| mutation::rule("rebuilt_reference_takes_over"))
        {
            let BlockRef { partition, hash, .. } = reference.block;
            if let Entry::Vacant(unknown) = rebuilt.entry(partition) {
                let is_closed = |mark: Option<_>| mark.is_some() && !is_open(mark);
                unknown.insert(!self.owes_mark(partition) && self.mark(partition).await.is_ok_and(is_closed));
            }
            let names = Key::new(partition, Kind::REFERENCE, &[&hash.0]).name;
            if rebuilt[&partition]
                && rows::scan_heads(&*store, partition, &[], &names, 2).await.is_ok_and(|all| all.len() > 1)
            {
                relieved.push(reference.clone());
            }
        }
        relieved
    }

    /// Takes a lasting reference to each block. Nothing is freed in the partition until this has succeeded, and
    /// the names that it returns are [noted](Self::note_retained). A node that is leaving it may be gone before anybody pulls
    /// from it, so it places each block as an upload does.
    pub(super) async fn refer_to_all(
        self: &Arc<Self>,
        partition: PartitionId,
        held: &[BlockHash],
        stays: bool,
    ) -> Result<Ranges> {
        let lost = self.table.replica.state().partition(partition).lost_references.clone();
        let names = |hash: &BlockHash| rows::all_with(Key::new(partition, Kind::REFERENCE, &[&hash.0]).name);
        let held: Vec<BlockHash> = held.iter().copied().filter(|hash| lost.overlaps(names(hash))).collect();
        if stays || !mutation::rule("leaver_hands_on_what_it_keeps") {
            for hashes in held.chunks(MAX_BATCH.get()).filter(|_| stays) {
                let references: Vec<_> = hashes.iter().map(|&hash| lasting_reference(partition, hash)).collect();
                let (keys, now) = (references.iter().map(Reference::key).collect(), self.peers.now().micros());
                let refer = move |txn: &mut Txn| {
                    txn.state().whole_partition_epoch(partition).ok_or(Refusal::NotCounting)?;
                    references.iter().for_each(|reference| record(txn, reference, now));
                    Ok::<_, Refusal>(())
                };
                self.table.replica.update(keys, refer).await??;
            }
        } else {
            for hash in held {
                if let Some(block) = self.read_own(partition, hash).await {
                    self.place(&block, &lasting_reference(partition, hash).claim, &[partition]).await?;
                }
            }
        }
        Ok(lost)
    }

    /// Only their marks are owed from now on. The partitions share one commit, since a commit copies the state of all.
    pub(super) async fn note_retained(&self, retained: Vec<(PartitionId, Ranges)>) {
        if retained.is_empty() {
            return;
        }
        let note = move |txn: &mut Txn| {
            for (partition, lost) in retained {
                txn.change_partition(partition, |state| {
                    state.lost_references = state.lost_references.clone().without(&lost);
                    state.lost_references.extend([only(&Key::loss_mark(partition).name)]);
                });
            }
        };
        // Otherwise their next audits retain them again.
        let _ = self.table.replica.update(Vec::new(), note).await;
    }
}
