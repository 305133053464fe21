# A restored backup lacked blocks, and nothing said so

**How it showed.** `tar` took a running node's open pack, and its `blocks/index` a little later. After the restore `status` said that all was safe. Two such restores and
one dead disk lost 20 acknowledged objects. An AI tester found it.

**The cause.** The index named records beyond the end of the pack, and `list`, by which the audit goes, believed it.

**The fix** (`disk/src/blocks/shelf/mod.rs`). `list` leaves out what an earlier run's pack is too short for, so the audit fetches it. In the other order, index first, the pack can
have a hole where the index names a block. `has` now reads the record's name, so that no upload relies on such a block.

A folder that is a copy also marks each partition as doubted, in the index. Its next `list` reads every record's name, and forgets those that are not there. Such a block had been freed, but may have been
uploaded again since.

**`blocks/` alone** used to go unnoticed, and so did a copy whose disk could not be written at its first start. Each index now names an **anchor** file by its inode and time of change (`disk/src/blocks/anchor.rs`),
and the anchor is replaced within a second after blocks are freed. An index from before a hole names one that is gone or was made again, and all its partitions are doubted. That takes three syncs a second while blocks are being freed, and none otherwise.
Comparing a pack's allocated size with the index would be free, but fails on a file system that compresses, and after a tool that fills holes.
What is left is a backup of the index, a freeing and a crash within one second, with a restore before the next start.

**The cost.** One look at each pack after a start, and one small read for each `has`. A copy, or a folder that was only moved, takes a seek for each block: by arithmetic, half a day for five million on a spinning disk.
It serves meanwhile, and its audit waits.

**The tests.** `test_a_backup_that_ran_during_uploads_costs_no_copy_once_wait_has_returned`, and `blocks_that_a_backup_took_into_the_index_but_not_into_the_pack_are_missing` and
`a_copy_lists_no_block_whose_record_is_a_hole_also_after_a_restart`.
