# Bug 34: on a full disk the index's flush waited for ever

**How it showed.** Another program filled the disks of nodes whose index was as large as the ballast. After some minutes of deletions they freed nothing, refused some, and hung at their next start.
A reading of 6f2fd36 found it.

**The cause.** RocksDB's next compaction did not fit. Each attempt to free room flushed one more table, and at some twenty a flush waits for that compaction.

**The fix** (`disk/src/rows/tight.rs`). While the disk may lack room for a compaction, RocksDB's own are off, which also lifts its limits. The store merges only the newest tables, as far as they fit, so
their number stays small. No flush waits for a compaction. After a flush has met a full disk, RocksDB wants 16 MiB before it writes again, so the node now restarts if less would do.

| Option | What is wrong with it |
|---|---|
| Only flush without waiting | Commits stop at 36 tables, and each failed compaction fills the disk for a moment |
| Flush seldom | The tables still pile up, in days |
| Give RocksDB a limit on its room | A compaction that barely fits can pass the limit, which stops all writes |

**The cost.** Each start rewrites RocksDB's options once more. While less is free than the index takes, or 450 MiB for a large one, deleted rows keep their room in the index. Values and blocks are freed as ever.

**The tests.** `test_nodes_with_a_large_index_still_delete_and_start_on_disks_that_something_else_has_filled`, and its quick twin `an_index_that_cannot_be_compacted_goes_on_deleting_and_starting`.
The restart after a failed flush has no test of its own.

**It is only narrowed.** That slow test passed once with this fix alone. On `bb3ad77`, with the other fixes for full disks, it failed: all nodes started, but 280 of 1,145 deletions got 507, and two disks had no room left.
The cause was [traced and mended later](../decisions/one-rule-for-the-reserve.md).
