# Bug 561: while a joining node is full, no node frees a block of its partitions

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node came into the layout with no room for its entries. Members deleted all 60 MB of photos. 70 s later, with a `collection_delay` of 2 s, the three healthy nodes still held 60 MB each.

**Cause.** By reading: the join fails for want of room, so the move never ends, and no replica frees a block during a move (`crates/blocks/src/store/duty.rs`).
A full node is neither silent nor hung, so nothing redirects the move.

**Fix.** The old replicas free blocks during a move. Each has every reference that was acknowledged to it, which is all that freeing asks. One field had stood both for that and for
"may report the move complete". Watermarks stand still in a move, so recent objects also need the [restamping](bug-432-two-full-nodes.md).

**Not chosen.** Treating the learner as silent would give its partitions back to their owners, but only after 15 minutes, and would call a node absent that answers.

**Cost.** None. The move itself still waits until the learner has room or is removed, and tombstones stay until then.

**Tests.** `a_learner_that_has_no_room_to_join_keeps_no_owner_from_freeing`, and on real nodes `test_a_full_node_that_is_joining_keeps_no_other_from_freeing_blocks`.
