# Bug 313: old objects were erased when only the newest tables were lost

**How it showed.** A model deleted the newest tables of the index on three nodes. After `accept-loss`, 100 objects that had never been changed got 404.

**The cause.** Compaction had moved their values, and only the lost tables said where to. The salvage left the older rows, which named a file that was gone.

**The fix** (`disk/src/rows/moved_values.rs`). An opening that lists losses looks for such rows' values in the newer files, and points the rows at them.
Those files have no keys or boundaries, but each value is a record that tells its length. A CRC is linear, so the row's checksum gives that of the value alone, and one pass with a map finds them all.

Trying the checksum at every offset was the first idea. Over 64 MiB it matches falsely once in 64. Even at true boundaries, ten million values of one length give one row in 400 a wrong match.
So the value's head must also be the one in the entry's small row, and long enough to hold a digest, unless there is no body. Entries with shorter heads are not found this way.

**A full node** lets go of the files that a salvage has kept, and with them went these values, which could be the second copy. They now have their rows back before anything is let go.
What is left in those files has no row at all, and so no name: nothing could restore it. An object is still lost if no replica has any row of it, and the command's question now says so.

**The cost.** Such an opening reads the newer files of values once, if some row names a missing file.

**Tests.** `tests/faults/disks/test_lost_tables.py`, and `a_moved_value_is_found_if_its_head_agrees_and_outlasts_the_release_of_orphans`.
