# Backups beside a moved folder

A model found it on real nodes of 3420cf1.

**How it showed.** If two replicas are restored from backups while the folder of the third was moved, or lost power on ZFS, the writes that it missed are gone with no warning.

**The cause,** by reading. table/src/recovery/copied.rs:146: any three copies release each other.

**The fix** is that of [bug 520](bug-520-three-restored-folders.md): the moved folder goes on, and the two backups wait.

**Test.** `tests/faults/restores/test_backups_beside_a_moved_folder.py`.
