# Bug 318: a node went on acknowledging into a log that was deleted

**Found** by a model that ran a clean-up of `*.log` beside a real node of 0.4.0.

**How it showed.** `status` said that any site could be lost. Twenty uploads that were acknowledged afterwards were gone after that node's restart and the loss of a second.

**Cause.** Writes and syncs of an open file succeed after its name has gone.

**The fix** (`disk/src/rows/vanished.rs`). After its sync, each commit compares the log's inode with that at its path. Upkeep does so for every file of values, each second.
A file that has lost its name is copied from the open handle back to that name. Until that has succeeded the store says that it is failing, and `doctor` names it.

**What was rejected,** by reasoning. A new start loses the only copy. Sealing the log and compacting it needs room that a full disk lacks, and leaves out the files that are kept for a salvage.
Sealing in the middle of a commit would also let compaction delete the log before the index names the commit's values.

**Tests.** `tests/faults/disks/test_deleted_files.py`, with a kill right after the uploads, a renamed log, and a full disk.

**Cost.** Two `stat` calls for each commit, and two a second for each file of up to 64 MiB. Commits wait while a file is copied.

## Logs that are emptied, or deleted just before the node ends

**A deleted log** now has a second name, a hard link (`disk/src/rows/second_names.rs`), from which a start or the running store puts it back. That needs no room, which matters: logs are deleted when a disk is full, and a reboot often follows.
Only logs get one. `rsync` without `-H` copies both names, which would double a whole store.

**An emptied log** was worse than the loss of its bytes: later commits went behind a hole, and the next start took the whole store for damaged. Each commit now reads the log's first 16 bytes afterwards, and upkeep compares every file's length.
The length alone would miss it, since the commit's own write makes the file long again. The store writes back the values that it still has in memory, which are the last 4 MB, and flushes the index (`disk/src/rows/clean_ups.rs`).
If that was not all, it lists its values as lost and starts again, and the replica fetches them.

**Tests.** `disk/src/rows/tests/clean_ups.rs`, and `tests/faults/disks/test_deleted_files.py`.

**Cost.** One read from the page cache for each commit, and one link for each log. A node that goes back to 0.4 keeps the room of its last logs until it is upgraded again.

**What remains.** Older bytes of an emptied file are gone from this node, as after damage. Only writing each value twice could keep them. `test_older_values_that_are_emptied_need_no_other_replica` shows it, and is expected to fail.

We then tried to keep the file from being emptied at all.

| Way | Outcome |
|---|---|
| Mode 0400 | Tried: root empties it all the same, and `logrotate` runs as root |
| `chattr +a` | Needs `CAP_LINUX_IMMUTABLE`, which the service lacks, and would stop an operator's `rm` and `mv` |
| A lease on the file, and a copy while the kernel holds the other process up | Tried: it does hold up a truncation. But a file that is open for writing can only have a write lease, which a mere `cat` breaks too, and which cannot be lowered. `copytruncate` reads first |

So it stays a disk that loses part of one copy. No answer is wrong, and the 503 needs a second fault.
