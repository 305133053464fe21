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

**Cures for that survivor were tried in a model,** `testing/proofs/src/displaced/joining.rs`. It adds to the model of 670 a join, during which the others may purge a tombstone that the replica has never seen.
Each row has up to 18,000 states.

| While it does not count, the replica | A loss takes the version | Once it counts, a loss brings back a purged one |
|---|---|---|
| keeps nothing, as today | yes | no |
| keeps every displaced version | no | yes |
| keeps those that are younger than the others' purge watermark | yes | yes, if the purge comes later |
| keeps them until it counts | yes | no |
| keeps them longer, unless the others have purged meanwhile | yes | no |
| keeps them, and counts only once it has asked the others for the archive's entry of each | **no** | **no** |
| takes a head only in one batch with the others' entry for the version that it replaces | **no** | **no** |

No rule that looks only at what the replica holds has passed. A join may read the archive before a write and the head after it, and then the replica holds the same whether the version was archived or purged.
Keeping it until the replica counts would close the scenario's case, but leaves that one, and a loss amid the join could bring back a purged version, as in known issue 120.

**Neither cure that passes was built,** since both change how a join pulls, and there was no time to test that before the release. The one that asks later looks smaller.
The model takes the answer to be a quorum's, and at one instant. It does not show that a join ends while writes keep displacing versions, and it has no promotion through 0.4.
