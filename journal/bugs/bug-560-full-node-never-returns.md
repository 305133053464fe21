# Bug 560: a full node that has had stand-ins never returns, and frees nothing

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** A node's disk was full of blocks. It was off until it had stand-ins, and missed more entries than it had room for. It returned, and members deleted every large object.
75 s later, with a `collection_delay` of 2 s, it held all 68 MB, and others stood in for all its partitions. Since it answers, it is never replaced either.

**Cause.** By reading: an absent node frees no block (`crates/blocks/src/store/duty.rs`). It stops being absent only by a whole mirror, which fails for want of room.

**Fix** (`blocks/src/resync/spares.rs`). A full node that cannot go by its own references asks a quorum, in batches, which of its blocks have none, and frees those. It heeds an open mark as a stray does.
An absent node never frees a block merely because the replicas have it: a stand-in holds no old blocks. A mirror or a join now goes on past a page that does not fit, since later pages have the tombstones.
It then rests nine times as long as it took, or until there is room, because it fetches all that it lacks each time.

**Wrong guess.** The strays' own question would have needed no new call. But it is one listing for each block, and an absent node keeps millions that are alive.

**Cost.** While it is full, such a node sends about 100 bytes for each of its blocks in each round, and rests four times as long as a round takes. It needs format 9, and all voters of the partition up.

**Tests.** `a_full_node_that_has_stand_ins_frees_what_was_deleted_and_returns`, and on real nodes `test_a_full_node_that_had_stand_ins_frees_deleted_objects_and_returns`.
