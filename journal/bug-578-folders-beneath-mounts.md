# Folders beneath mounts

A model found it on real nodes of 3420cf1.

**How it showed.** A data disk that is not mounted goes unnoticed if an earlier copy of its folder lies beneath the mount point, and the node then uses that copy.

**The cause,** by reading. disk/src/blocks/owner.rs:51 skips the note for a labelled folder, and line 96 then deletes the note.

**It is open.** No fix has been tried.

**Test.** `tests/faults/test_folders_beneath_mounts.py`.
