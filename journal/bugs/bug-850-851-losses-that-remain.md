# Bugs 850 and 851: two losses that earlier fixes left

A model found both by reading the journal, which admitted them with no test. 850 has [since been mended](bug-850-1001-1003-1007-who-vouches.md), and 851 is mended in part.

## 850: backups from before a run that left no note

**How it shows.** Two nodes stop, are backed up, and take uploads while the third is off. That run writes its notes elsewhere, as on another machine. The backups are put back. The uploads get 404, with no warning.

**No node can tell.** The two folders, their notes and the third replica are byte for byte what they would be if the folders had only been moved. The nodes must do the same in both cases.
So the one fix is to ask an operator after every move, and after every power cut on ZFS. [Bug 520](bug-520-three-restored-folders.md) chose against that.
It would not help either if the untouched originals were started in place of the backups, which is [bug 25](bug-25-rolled-back-image.md).

**Test.** `test_backups_from_before_a_run_on_other_machines_lose_no_write_in_silence`, marked. The case of ZFS has not been staged.

## 851: old versions that `accept-loss` can still lose

[Bug 670](bug-651-670-old-objects-on-two-replicas.md) has a replica keep a version that leaves one entry before it reaches the other. It did not in two cases.

**A promotion through release 0.4** removes the archive's copy by a tombstone that looks like a deletion. Keeping the version after every tombstone brings deleted ones back, as `DeletionLeavesItKept` in the model shows.
The case ends with the upgrade. It is **open**, with a marked scenario in `versions/accepted_losses.rs`.

**A survivor that does not count** takes no writes, but pulls. It could have pulled the head and not yet the archive when the other two are lost. It keeps nothing aside, since it may have been away for so long
that the version has been deleted and its tombstone purged.
Pulls bring the oldest entries first, so the archive's copy mostly comes before the head. Three stagings lost nothing. The scenario also crashes the survivor just as it has stored the head.

**Cures for that survivor were tried in a first model.** It added to the model of 670 a join, during which the others may purge a tombstone that the replica has never seen.
Each row had up to 18,000 states.

| While it does not count, the replica | A loss takes the version | Once it counts, a loss brings back a purged one |
|---|---|---|
| keeps nothing | yes | no |
| keeps every displaced version | no | yes |
| keeps those that are younger than the others' purge watermark | yes | yes, if the purge comes later |
| keeps them until it counts | yes | no |
| keeps them longer, unless the others have purged meanwhile | yes | no |
| keeps them, and counts only once it has asked the others for the archive's entry of each | **no** | **no** |
| takes a head only in one batch with the others' entry for the version that it replaces | **no** | **no** |

No rule that looks only at what the replica holds has passed. A join may read the archive before a write and the head after it, and then the replica holds the same whether the version was archived or purged.
Keeping it until the replica counts would close the scenario's case, but leaves that one, and a loss amid the join could bring back a purged version, as in known issue 120.

That model left out that a join also **drops** what its source lacks. A backup drops its old head as soon as it compares that span, before any successor has come. Neither cure covered that.

### The fix

It is the second cure, with an order in place of one batch. It needs no new call and no format.

- **A join, or a node that catches up beside its stand-in,** goes through its source's snapshot in three passes (`table/src/repair/leftovers.rs`). It takes what displaces no version, then fetches the rest again, and then drops.
  The snapshot is fixed, so later writes cannot prolong it. Nothing is kept aside, so nothing purged can return.
- **A resync** has no snapshot. Before it replaces an entry that a version leaves, it asks the same peers for the other entry (`table/src/recovery/counterparts.rs`).
- **A survivor whose archive is damaged** did keep the version aside, but `accept-loss` passed over damaged names. It now puts the version back, if no other replica is left that could hold its deletion.

**The model,** `testing/proofs/src/displaced/joining.rs`, now has these passes and the resync, and fails without either order. It takes a source to have both writes, and has a resync ask for both entries at one moment.

**The tests** are in `versions/recovering_survivors.rs`. Each of the four rules has a scenario that fails without it. Two more show that no purged version returns, and that a join ends under steady writes with a site away.
The scenario with a stand-in is a weak one: without the order it lost the version on 1 of 19 draws, and early drops lost it on none of 32.

**The cost.** An entry that displaces a version travels twice in a join. A return from stand-ins whose missed writes were all such entries took 220 s in place of 81, and three times the bytes.
A join frees the room of dead entries only at the end of a source's pull, and lists them in memory until then.
A page of a resync takes one more round trip for each 256 versions that have moved. An empty disk displaces nothing in its first pull.

**What the order does not cover.** A model found three cases by reading. Two have since been staged, each beside a control, and both lose the version on each of 100 draws. They are **open**, with marked scenarios in the same file.

- **The joiner has no room for the other entry.** A full disk refuses the archive's copy, which is a new entry, and takes the head, which replaces one. The join also still drops, since that makes room.
  `so_does_a_joiner_with_a_full_disk` stages the replaced head. A promotion and a drop have not been staged on a full disk.
- **The source is itself behind,** and has only the write that takes the version away. It has kept the version aside, where no pull looks. The loss must come before the joiner has pulled from its second source.
  The other write had a quorum without that source, so the scenario has the joiner take it and then go back to a backup. `so_does_a_joiner_whose_source_is_behind` loses both a replaced and a promoted version.
  A first staging of the promotion lost nothing on 21 draws. It crashed the joiner at the archive's first change, which is the marker's tombstone and comes a pass before the removal of the copy.
- **A returning node prunes** what its source lacks just before it votes. Only the loss of all three other holders would leave it alone then. This has not been staged.
