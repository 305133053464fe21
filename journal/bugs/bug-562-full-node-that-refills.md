# Bug 562: a full node that must refill its entries never votes, and no node frees anything

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** One of three nodes was full, and started with an empty `meta/`. Members deleted all large objects. 80 s later, with a `collection_delay` of 2 s, it was still recovering in all partitions,
and all three nodes held every deleted block.

**Cause.** By reading: the join needs room for every entry, and a joining node frees no block. The others release no reference, since `prove_dead` in `crates/blocks/src/gc.rs` waits for the third replica.

**Fix.** As for [bug 560](bug-560-full-node-never-returns.md). Besides, a replica that has forgotten and is full holds up no release. The proof is a quorum's as ever, and so that of the other two.

**Cost.** If both of those are lost before it has refilled, and the loss is accepted, a deleted object that it had pulled can return without its bytes.

**Tests.** `a_replica_that_has_no_room_to_refill_gets_it_by_a_deletion`, and on real nodes `test_a_full_node_that_refills_its_entries_gets_room_by_deletions`.
