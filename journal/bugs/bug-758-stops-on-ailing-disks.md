# Bug 758: a stop on an ailing disk did not outdate its snapshots

**Found by** a model, on real nodes, as it tried to break [the notes of the last run](bug-520-three-restored-folders.md).

**How it showed.** A running node's disk was snapshotted. Later it turned read-only or ran out of inodes, so the operator stopped the node and rolled the disk back. With the other current replica away, 20 deleted objects
were served and 20 acknowledged ones got 404. The same happened if the disk of the cache folder was full at the stop.

**Cause.** A stop was counted only in `meta/`, and the note in the cache folder repeated that count. And a note that could not be replaced was deleted.

**Fix** (`cobble/src/last_run.rs`). Where `meta/` cannot count a start or a stop, the note has the number of the rows' commits, and rows with fewer count as a copy. A note that cannot be replaced stays, unless it would outdate the folder that is running.
Comparing the commits after every stop was not chosen: rows that have lost commits to damage are handled by rules of their own, and would then count as a backup too.

**Cost.** None while disks are well. A node whose cache folder takes no writes still cannot note a stop, which is known issue 25.

**Tests.** `a_stop_that_its_folder_could_not_count_outdates_the_rows_from_before_it`, and the slow `tests/faults/restores/test_snapshots_of_ailing_disks.py`.

**Bug 860,** which a second model found on real nodes: a disk that hung kept the stop from reaching its note, with the same wrong answers. A stop now begins by writing the rows' commits to the note in the cache folder, from memory.
That costs one more synced file. The process still waits for its disk until that answers, or until it is killed. The test is the slow `tests/faults/restores/test_snapshots_of_hung_disks.py`.
