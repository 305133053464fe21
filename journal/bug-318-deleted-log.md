# Bug 318: a node went on acknowledging into a log that was deleted

**Found** by a model that ran a clean-up of `*.log` beside a real node of 0.4.0.

**How it showed.** `status` said that any site could be lost. Twenty uploads that were acknowledged afterwards were gone after that node's restart and the loss of a second.

**Cause.** Writes and syncs of an open file succeed after its name has gone.

**The fix** (`disk/src/rows/vanished.rs`). After its sync, each commit compares the log's inode with that at its path. Upkeep does so for every file of values, each second.
A file that has lost its name is copied from the open handle back to that name. Until that has succeeded the store says that it is failing, and `doctor` names it.

**What was rejected,** by reasoning. A new start loses the only copy. Sealing the log and compacting it needs room that a full disk lacks, and leaves out the files that are kept for a salvage.
Sealing in the middle of a commit would also let compaction delete the log before the index names the commit's values.

**Tests.** `tests/faults/test_deleted_files.py`, with a kill right after the uploads, a renamed log, and a full disk.

**Cost.** Two `stat` calls for each commit, and two a second for each file of up to 64 MiB. Commits wait while a file is copied.

**What remains.** A file that is emptied in place has lost its bytes, which is found as other damage is. So has one whose node ends before it is written again.
