# Bug 349: a refill did not end while members uploaded

**Found by** a model, on real nodes. A far site had all its blocks again, and counted as recovering until the uploads paused.

**Cause.** An audit completed a partition only if no block was on its way. At a replica that makes third copies, one always is.

**Fix** (`blocks/src/resync/audit.rs`). Such a block no longer holds that up. It is under ten seconds old, so it was not lost with the disk. Where a leaving replica waits for the outcome, no block counts as on its way, so nothing is freed sooner.

**Cost.** None.

**Tests.** `a_refill_ends_although_some_new_block_is_always_on_its_way`, and `test_a_refill_ends_while_members_keep_uploading`.
