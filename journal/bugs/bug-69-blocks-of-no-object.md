# Lost blocks of no object were reported, and objects without blocks were not

A reading of 6f2fd36 found both.

**A false alarm.** An upload broke off, and the disks with its blocks were replaced. `status` said for hours that data was at risk, since a reference outlives its upload.
A node that finds a block lost now asks a quorum what each of its claims' objects holds (`blocks/src/resync/losses.rs`). If none holds the claimed version, nobody is told. Without an answer the alarm stands.
An upload that is still running [finds out by itself](bug-19-long-upload-with-one-copy.md). The alarm also ends within a minute or two of the object's deletion.

**No alarm.** If all three replicas lose a key's newest rows, `accept-loss` may find an older version. Its references were released, so its blocks were freed or soon would be, and nothing said so.
Each version that no undamaged replica vouches for now claims its blocks again (`objects/src/revival.rs`). Those that are left stay, and `doctor` names the object if any is gone.

**The cost.** One trip for each object with a lost block, once a minute, and for at most 10 s of a round. No format changed.

**An object that was listed and could not be read** was what remained, as known issue 69. Missing blocks alone also fit a current version whose data disks are only unmounted. But that one still has its references.
So a revived version is deleted, by its id and on condition of its ETag and date, if one of its blocks has no reference at a quorum and every holder says that it lacks it. That costs a trip for each block of a revived version.

**What is left.** The list of revived versions is in memory and has room for 250,000, so a restart of all three replicas just after `accept-loss` forgets it. A version is listed for the seconds until it is deleted.

**Tests.** `a_lost_block_is_reported_only_if_an_object_needs_it`, and the last scenarios of `versions/lost_blocks.rs`. On real nodes: `test_status_reports_no_lost_block_that_only_a_failed_upload_named`.
