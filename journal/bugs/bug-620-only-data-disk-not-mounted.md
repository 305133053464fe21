# Bug 620: a node whose only data disk was not mounted did not start

**Found** by a model that compared [the fix of 434](bug-304-434-439-absent-disks.md) with the guide, which says that a node runs without such a disk.

**How it showed.** The node ended at its start. So its sound `meta/` gave no votes, and `doctor` could not say what was wrong.

**Cause.** The start demanded one open folder of blocks. Before that fix a bare mount point had passed for one.

**The fix.** A disk that is not mounted or hangs is late, and the node starts without it. It votes on entries, sends its members' blocks to other nodes, and says of each block that it cannot tell.
All that was read from a disk once at the start is now read at each opening: its ballast, its scheduler, and whether it was being drained. A late disk had forgotten its drain.

**Tests.** `test_a_node_runs_without_its_only_data_disk_and_takes_it_up_when_it_is_mounted` and `test_a_drain_goes_on_when_its_disk_is_mounted_late` in `tests/faults/disks/test_mounts.py`, and `a_disk_that_hangs_at_the_start_is_taken_up_when_it_wakes`.

**Cost.** None.
