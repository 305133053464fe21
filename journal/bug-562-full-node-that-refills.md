# Bug 562: a full node that must refill its entries never votes, and no node frees anything

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** One of three nodes was full, and started with an empty `meta/`. Members deleted all large objects. 80 s later, with a `collection_delay` of 2 s, it was still recovering in all partitions,
and all three nodes held every deleted block.

**Cause.** By reading: the join needs room for every entry, and a joining node frees no block. The others release no reference, since `prove_dead` in `crates/blocks/src/gc.rs` waits for the third replica.

**It is open,** and no fix was tried.

**A possible fix.** As for [bug 560](bug-560-full-node-never-returns.md). Besides, `prove_dead` must pass over a third replica that has forgotten, and a join must go on to take tombstones when a page does not fit.

**Test.** `test_a_full_node_that_refills_its_entries_gets_room_by_deletions` in `tests/faults/test_room_for_full_nodes.py`, which is expected to fail.
