# Deleted tables

A model found it on real nodes of 3420cf1.

**How it showed.** A node whose files `meta/rows/index/*.sst` are deleted while it runs goes on acknowledging uploads with no warning, and loses its copies of them when it is killed.

**The cause.** Only files of values were watched. RocksDB goes on with its open handles, and the salt without which no log can be replayed lies only in the index.

**The fix** (`disk/src/rows/index_files.rs`). The store keeps a handle of each live table and of the manifest, and copies one that has lost its name back. It looks each second, after each flush, and before a commit if the index's folder has changed.
While a copy finds no room, commits fail and `doctor` names the disk.

- RocksDB goes on appending to a deleted manifest. So its deletions are switched off, the copy is renewed at each look, and the node starts again.
- A table that goes before the store has opened it is written again by a compaction, from RocksDB's own handle.
- A table that is emptied is damage, and is salvaged at once. Deleted marks or a deleted lineage make the folder a copy, as before, which loses nothing.

**What was rejected,** by reasoning. Hard links to all tables would double the index in a copy, and keep dead tables after a return to 0.4. A compaction alone cannot read a table that RocksDB has not opened yet.

**Tests.** `disk/src/rows/tests/clean_ups.rs`, `tests/faults/disks/test_deleted_tables.py`, and `test_uploads_survive_when_a_running_nodes_index_is_cleaned_up`.

**Cost.** One `stat` for each commit, and one descriptor for each table. A merged table's room comes back up to a second later.
