# An idle node did not notice a dead disk

**How it showed.** A data disk's file system was shut down, so that it answered EIO. For 2.5 minutes `status` said that any site could be lost. When a download found it, the advice was "Free some space".

**The cause.** The index answers from memory, `statvfs` does too, and the scrub of a small node reads a block every few hours.

**The fix** (`disk/src/probe.rs`). Every second the node drops one small file of each index from the page cache, and reads it. If that and a second file fail three times in a row, and a trial file cannot be written and read back,
the disk is closed. Its blocks are then missing, so `status` says what is at risk and the node refills. The disk of `meta/` gets the same probe, without the trial.

| Option | What is wrong with it |
|---|---|
| A trial write with a sync | A commit of the file system's journal each time, in members' way |
| Open the index again at the first error | One error that passes can then cost a rebuild of hours |
| One file only | A bad sector there would hide a whole disk |

**The cost.** One read of a page a second for each disk, which the drive mostly answers from its own cache. Disks do not spin down.

**What is left.** A disk that hangs, and gives no error, shows only once a request waits for it. So does one that reads and no longer writes.

**The tests.** The two `test_an_idle_node_notices…` of `tests/faults/disks/test_dead_disks.py`.
