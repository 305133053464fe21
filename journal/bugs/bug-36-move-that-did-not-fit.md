# A move that did not fit never ended

**How it showed.** A bucket's move filled a cluster with second copies of small objects, and stalled. Deleting the bucket's large objects then freed nothing, and deleting versions got 507. A reading of 6f2fd36 found it.

**The cause.** Copies needed room like any upload. Old entries, which keep their blocks, were erased only after the last copy. And a version is deleted in the new set, so its head had to be copied first.

**The fix** (`objects/src/moving.rs`).

- No move begins while a replica of the old or the new shards is full.
- Copies may pass the capacity, and take [a quarter of the reserve](bug-32-reads-took-the-reserve.md). So may repair of a shard that is being left, whose replicas must become equal.
- A move that runs out of room all the same erases the old entries of the keys that have been deleted since, which frees their blocks. That is safe only under a tombstone:
  a reader that misses it, and then finds the old set empty, was running while the key was deleted. `proofs/src/shard_moves.rs` checks that, and fails if copied entries are erased too.
- The copy that a deletion needs has the rank of a deletion.

**The cost.** A node may pass its capacity by the entries of a bucket until its move has ended. A stalled move reads all its keys at each try. One new call and one new variant, in format 7.

**What is left.** Nothing checks beforehand that the copies will fit. If a disk fills in the seconds before the old set is frozen, and lacks more than its share of the reserve can take, the move waits until that node gets room.

**Tests.** The scenarios in `versions/full_disks.rs`. On real nodes: `test_full_nodes_delete_versions_in_a_bucket_that_moves`, and the slow `test_a_full_cluster_takes_uploads_again_after_deletions_in_a_bucket_that_moves`.
