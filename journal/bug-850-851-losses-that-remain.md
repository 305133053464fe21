# Bugs 850 and 851: two losses that earlier fixes left

A model found both by reading the journal, which admitted them with no test. Both are **open**.

## 850: backups from before a run that left no note

**How it shows.** Two nodes stop, are backed up, and take uploads while the third is off. That run writes its notes elsewhere, as on another machine. The backups are put back. The uploads get 404, with no warning.

**No node can tell.** The two folders, their notes and the third replica are byte for byte what they would be if the folders had only been moved. The nodes must do the same in both cases.
So the one fix is to ask an operator after every move, and after every power cut on ZFS. [Bug 520](bug-520-three-restored-folders.md) chose against that.
It would not help either if the untouched originals were started in place of the backups, which is [bug 25](bug-25-rolled-back-image.md).

**Test.** `test_backups_from_before_a_run_on_other_machines_lose_no_write_in_silence`, marked. The case of ZFS has not been staged.

## 851: old versions that `accept-loss` can still lose

[Bug 670](bug-651-670-old-objects-on-two-replicas.md) has a replica keep a version that leaves one entry before it reaches the other. It does not in two cases, each with a marked scenario in `versions/accepted_losses.rs`.

**A promotion through release 0.4** removes the archive's copy by a tombstone that looks like a deletion. Keeping the version after every tombstone brings deleted ones back, as `DeletionLeavesItKept` in the model shows.
The case ends with the upgrade.

**A survivor that does not count** takes no writes, but pulls. It may have pulled the head and not yet the archive when the other two are lost. It keeps nothing aside, since it may have been away for so long
that the version has been deleted and its tombstone purged. A survivor that is damaged or has a stand-in was not staged.
Pulls bring the oldest entries first, so the archive's copy mostly comes before the head. Three stagings lost nothing. The scenario also crashes the survivor just as it has stored the head.

No fix was built. By reading, keeping the version all the same trades this loss for the return of a version that was deleted long ago. Storing each page oldest first would narrow it, but pages travel side by side.
