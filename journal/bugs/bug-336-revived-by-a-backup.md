# Bug 336: objects that a backup revived stayed listed and unreadable

**How it showed.** A model restored one replica from before some 280 deletions, and emptied the other two. After `accept-loss` all were listed, each GET got 503, and nobody was told.

**The cause.** Only the mending of damaged ranges noted what it revived, and a forced join noted nothing. That list was also only in memory, and was cut at 250,000 keys.

**The fix** (`objects/src/upkeep/revival.rs`). The list is gone. Each replica saves the accepted names, and once it has recovered it goes through its entries there. One whose block was freed is deleted again.
Any other claims its blocks, so that `doctor` names it if they are missing. A name leaves the record only when that is done.

Live objects now pass the same test, so it had to be stricter (`blocks/src/resync/need.rs`). No block counts as freed before the cluster has marks, or while a replica cannot tell.

**A wrong try.** Each round claimed an object's list of blocks again while that could not be read. The list then always seemed to be on its way, and was never reported. Five scenarios of `late_disks.rs` caught that.

**What stays.** If the references were lost too, the object is [reported and kept](bug-120-lost-deletions.md).

**The cost.** After a loss, each replica reads those partitions once, and writes a reference for each of their blocks.

**Tests.** `test_an_object_that_a_backup_revives_without_bytes_is_deleted_again`, with a restart after the command. That an object on an unmounted disk survives is shown by `late_disks.rs` and `test_late_disks.py`.
