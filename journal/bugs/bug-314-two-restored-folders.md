# Bug 314: two restored folders lost writes with no warning

**How it showed.** A model restored two nodes from backups, after uploads that the third had missed. All 20 got 404, and `status` said that data was safe.

**The cause.** [Two copies counted as they were](../decisions/restored-folders.md) if no replica remembered more of them. The third had been away, and remembered nothing.

**The fix** (`table/src/recovery/copied.rs`). Two copies now wait, and their partitions answer 503. The operator can put the right folders back, accept the loss, or say with `layout confirm-folder` that a folder was only moved.
No program can choose for him: stopping all three and moving two folders leaves the very same bytes.

| Option | What is wrong with it |
|---|---|
| Believe a third replica that has been running | One that was cut off has been running too |
| Let `accept-loss` serve for moved folders | It loses no entry, but keeps the room of all their blocks for good |
| Make three copies wait too | On ZFS a power cut at all sites makes three copies, and a cluster must come back from that with no command |

That last row became [bug 520](bug-520-three-restored-folders.md), whose fix replaces this rule.

**The cost.** Two folders that are moved at once, or two sites on ZFS that lose power together, stop their shared partitions until one command is run.

**Tests.** `two_restored_folders_do_not_vouch_for_each_other`, `three_folders_that_are_moved_at_once_need_no_command`, and `tests/faults/restores/test_copies.py`.
Two older tests demanded that two moved folders need no command, which contradicts this one. They now give the command, and assert what they did before.
