# Bug 560: a full node that has had stand-ins never returns, and frees nothing

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node's disk was full of blocks. It was off until it had stand-ins, and missed more entries than it had room for. It returned, and members deleted every large object.
75 s later, with a `collection_delay` of 2 s, it held all 68 MB, and others stood in for all its partitions. Since it answers, it is never replaced either.

**Cause.** By reading: an absent node frees no block (`crates/blocks/src/store/duty.rs`). It stops being absent only by a whole mirror, which fails for want of room.

**It is open,** and no fix was tried.

**A possible fix.** Let an absent node free blocks by the rule for strays, on a quorum's word. It must not go by its own references, which are half mirrored.

**Test.** `test_a_full_node_that_had_stand_ins_frees_deleted_objects_and_returns` in `tests/faults/test_room_for_full_nodes.py`, which is expected to fail.
