# Bug 561: while a joining node is full, no node frees a block of its partitions

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node came into the layout with no room for its entries. Members deleted all 60 MB of photos. 70 s later, with a `collection_delay` of 2 s, the three healthy nodes still held 60 MB each.

**Cause.** By reading: the join fails for want of room, so the move never ends, and no replica frees a block during a move (`crates/blocks/src/store/duty.rs`).
A full node is neither silent nor hung, so nothing redirects the move.

**It is open,** and no fix was tried.

**A possible fix.** Treat a learner that stays full as a silent one, or let owners free blocks during a move. Mind [bug 560](bug-560-full-node-never-returns.md).

**Test.** `test_a_full_node_that_is_joining_keeps_no_other_from_freeing_blocks` in `tests/faults/test_room_for_full_nodes.py`, which is expected to fail.
