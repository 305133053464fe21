# Bug 432: two full nodes got no room from a deletion or a new node

**Found by** a model, on real nodes of 0.4.0.

## A deletion

**How it showed.** The objects that had filled two of three nodes were deleted at once. No block was ever freed.

**Cause.** A tombstone before the claim's deadline proves nothing, since the upload may still stamp its entry again. So the release waits for a quorum's resolved watermarks, and those of full nodes stand still.

**Fix** (`blocks/src/full_replicas.rs`). If a voter is full and the quorum's watermark is over four delays old, the sweep settles the key after the deadline, by a swap that changes nothing. The usual proof then holds.
A part cannot be swapped, but its tombstone is final, so it gets a second one.

| Option | What is wrong with it |
|---|---|
| Release if the replica has held that version, and now holds a later one | It frees the blocks of an upload that is stamped again |
| Let a full replica resolve past what it lacks | It calls an acknowledged write dead |
| Go by the closed watermarks of all three, and write nothing | Those stand still too in a move or a join, as in bugs 561 and 562 |
| Restamp in every partition, as our first draft did | **It loses data.** While a bucket moves, a claim precedes its copy. A tombstone in the new shard would beat that copy. So partitions with a hold are left alone |

**Cost.** A swap for each such key, and in each sweep a question about each live object that is newer than the watermark. A part that never got its entry is [bug 710](bug-710-parts-without-entries.md).

## A new node

**Cause.** A leaver is dismissed only when all three replicas lack nothing, and a full one fetches nothing. Each full node waited for the other.

**Fix.** A full leaver frees each block that all three replicas have, as a [spare](bug-560-full-node-never-returns.md). Dismissing it at once could leave a block with one copy.

**Why its case had begun to pass.** Its refused uploads were whole blocks, whose copy in the gateway's own site is made last. A trace showed that they left no block at all, so the full nodes lacked none.
Three of eight partitions finished within 8 s, before the later uploads, and their room let the rest follow. With refused uploads of a little less than a block, all eight stuck.

**Tests.** `two_full_replicas_free_what_is_deleted_within_its_lease_and_keep_what_is_not`, `large_objects_outlast_a_move_that_full_disks_have_stalled_between_their_claims_and_their_copies`
and `a_full_leaver_frees_the_blocks_that_all_replicas_have_while_a_full_replica_holds_up_the_move`. On real nodes, the first two of `test_room_for_full_nodes.py`.
