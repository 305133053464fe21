# One lost block made a versioned key unwritable, and stopped a move

**How it showed.** A key whose current version had a lost block could be neither overwritten nor given a marker. Its bucket's move never ended, which stopped collection for other buckets too. A reading of 6f2fd36 found it.

**The cause.** An entry that is archived, promoted or moved claims its blocks again, and a replica voted for a claim only with the bytes.

**The fix** (`blocks/src/write/adopt.rs`). If every holder answers and none has the block, such a claim is stored without it, on all replicas. So a copy that turns up again is kept, and `doctor` goes on naming the object.
A new upload, a copy and a completion still need their bytes.

A long list of blocks is itself in blocks. At first, if every holder lacked a page of it, the blocks that it named were let go. **That lost data, and is undone.** An AI tester booted the holders once without their disks of blocks, and overwrote the key
meanwhile. The page came back with the disks, and its blocks were freed. `tests/faults/disks/test_absent_disks.py` shows that, and is slow. Its twin is `a_list_of_blocks_that_is_missing_for_a_while_loses_none_of_them`.

**The references now stand in for the list** (`blocks/src/claimed.rs`). Each names its upload, and the entry's stamp does too. So a quorum of every partition is asked for the blocks of that upload, and those are claimed again.
References are ordered by hash, so each replica reads all of its own, as its hourly audit does. An index by upload would spare that, and cost every block a row for an event that should never happen.
The search counts only if it finds the pages' own references. It was not timed on full nodes.

**The cost.** None for other objects. The search is a call of format 8.

While one of a lost block's holders was away, the request still got 503. [That is mended](bug-63-versions-waited-for-their-bytes.md).

**Tests.** The scenarios in `versions/lost_blocks.rs`, and two in `aftermath.rs`. On real nodes, and slow: `test_a_version_whose_block_is_lost_can_be_deleted_and_its_bucket_then_moves_on`.
