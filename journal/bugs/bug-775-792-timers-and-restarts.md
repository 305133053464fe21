# Bugs 775 and 792: restarts kept a node from being replaced

**Found by** models: 775 [among 0.4's known faults](remainders-disks.md), and 792 [by restoring a test](bug-791-794-what-loosened-tests-hid.md). Both are the rest of [406](bug-405-406-510-who-counts.md).

## 775: a node whose only data disk hangs

**Cause.** It times the hang itself, and did so in memory.

**Fix** (`cluster/src/layout/hangs.rs`). The time is saved in a row, as that of silences is, and dropped in the same cases. After a start a disk that still hangs can seem to work until its probe has waited.
So the saved time ends only once the disks have worked for 30 s after the start, or have come back under the running node.

**Cost.** One small row every 45 s while the disk hangs. A new disk that hangs within 30 s of its first start inherits the old one's time, which at worst costs a move.

**Tests.** `a_node_whose_data_disk_hangs_is_replaced_although_it_keeps_restarting`, on real nodes too, and `two_hangs_are_not_added_up_if_the_disk_has_worked_in_between`.

## 792: a dead node, while the others restart every few seconds

**Causes.** After each start a voter slept for a tick, waited 4 s to miss the node, asked whether the other voters' timers agreed, and then had them call the node. A restart began all that again.
And with the default delays a tick is 45 s, so a shorter run counted no time at all.

**Fix** (`cluster/src/layout/replace.rs`). A voter whose saved timer had run out says so from its start, and makes the three checks at once, side by side. None is left out.
The first looks come after 5, 10, 20 and 40 s.

**Cost.** None for requests. A node that was due already, and boots more slowly than the others after a power cut, has 4 s to answer where it had a tick more. That costs a move.

**What must remain.** A run has to last for the 4 to 5 s that it takes to miss a node. In a shorter one nobody can tell that it is dead.

**Tests.** `test_a_dead_node_is_replaced_although_the_others_restart_every_night[8]`, and the last two scenarios of `saved_silences.rs`.
