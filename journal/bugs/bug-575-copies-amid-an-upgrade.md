# Copies amid an upgrade

A model found it on real nodes of 3420cf1.

**How it showed.** If all sites lose power on ZFS while one of three replicas still runs 0.4, their partitions get 503 until you run `cobble layout confirm-folder` on the upgraded nodes.

**The cause,** by reading. table/src/recovery/copied.rs:146. The node of 0.4 releases itself before either new node has seen all three wait, so they take themselves for two copies.

**The fix** is that of [bug 520](bug-520-three-restored-folders.md). A node that has only lost power no longer counts the copies, so the order does not matter.
The test used to move folders in place of ZFS. This release tells the two apart, so its nodes now set `doubt_every_start`, which takes ZFS's path. Nothing ran on real ZFS.

**Test.** `tests/faults/upgrades/test_copies_amid_an_upgrade.py`.

**What stays open.** Folders that are moved together after a crash wait for `confirm-folder`. We built the likeliest cure, and ran it on real nodes: each copy vouches for itself once both other replicas have answered.
The marked test passed. But `test_folders_that_are_restored_at_once_lose_no_write_in_silence` failed for two folders and for three, with 404 for acknowledged uploads. A crash leaves no note of how far the rows had come,
so nothing tells these folders from backups.
