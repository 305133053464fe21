# Deleted tables

A model found it on real nodes of 3420cf1.

**How it showed.** A node whose files `meta/rows/index/*.sst` are deleted while it runs goes on acknowledging uploads with no warning, and loses its copies of them when it is killed.

**The cause,** by reading. disk/src/rows/vanished.rs (`tend`) watches only files of values. By reading: the checkpoint with the log's salt is only in the
  index, so engine.rs (`Engine::open`, "Under a new salt no record is valid") cannot replay the intact log. The node logs "some commits are lost".

**It is open.** No fix has been tried.

**Test.** `tests/faults/test_deleted_tables.py`.
