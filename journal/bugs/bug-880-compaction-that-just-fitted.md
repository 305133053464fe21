# Bug 880: a compaction that only just fitted filled the disk

**Found by** a model, which ran all the slow fault tests. It is a rest of [34](bug-34-flush-waited-for-room.md).

**How it showed.** Another program had filled the disks of nodes with an index of some 60 MiB. In one of two runs on a busy machine, 3 of 1,046 deletions got 507, within two seconds.

**Cause.** We listed each node's files five times a second in the other run, which came down to 4 MiB free. With the ballast gone 78 MiB were free, which counted as enough to write 57 MiB of the index again.
But a log was being sorted meanwhile, which writes the row of each value that it moves. So flushes of 15 and 12 MiB went on beside the compaction, and its margin was 8 MiB and an eighth.

**Fix** (`disk/src/rows/tight.rs`). RocksDB compacts only if its two write buffers fit as well. An index that is smaller than those needs only its own size more.
A fixed 32 MiB would have kept a small disk from ever compacting a small index.

**Cost.** A disk counts as tight up to 32 MiB sooner. Deleted rows then keep their room in the index.

**Tests.** `an_index_is_not_compacted_if_a_flush_would_not_fit_beside_that`. `test_nodes_with_a_large_index_still_delete_and_start_on_disks_that_something_else_has_filled` shows the bug by chance.
