# Bug 25: a disk image that is rolled back serves deleted objects

**How it shows.** gent goes away. porto's disk is imaged, lyon and porto acknowledge deletions, and lyon goes away. porto is put back to the image, and gent returns. The two serve the deleted objects.
A reading of 6f2fd36 found it.

**Why the nodes alone cannot tell.** Take a second history. gent goes away at the same moment. At the moment of the image, lyon is destroyed and porto goes down. Nobody deletes anything. gent and porto start at the
same times as before.

In both histories their disks hold the same bytes, inodes and times, their clocks read the same, and lyon is silent. So any program does the same in both. In the second it must serve those objects with no operator,
since an upload survives the loss of a site and a power cut at all. So it serves them in the first. Waiting longer changes nothing, and neither does any record on those two disks.

The argument has two ways out: something that the rollback does not restore, or a node that heard of the later state and is within reach. The second is what witnesses are for. With three nodes there is none.

**The fix, where the machine has a generation id** (`cobble/src/generation.rs`).

- `generation_file` names a file that holds the id. The lineage's record keeps its digest, and a start that finds another makes the folder a [copy](../decisions/restored-folders.md).
- Linux announces a new id when a machine is resumed from a snapshot of its memory. The node listens for that, ends its lineage and starts again.
- It used to answer until then, which took a sync. Now it takes in no message once it has heard, and reads `generation_file` for each message: an open and a read, only where that is set.
  Without the file, the moment between the resumption and Linux's word remains, and no program can know of it sooner.

The file is a setting, and is not looked for. Linux has no general place for the id, and QEMU with `guid=auto` draws a new one at each boot, so that every power cut would look like a rollback.
Both ways were tested with a staged file and a staged announcement, and not under a real hypervisor.

**What is left.** A snapshot of LVM, ZFS or btrfs on a bare machine, and a virtual one without the id. A counter in a TPM or in the firmware's variables would outlast those. But it wears out if it follows commits, and
if it only follows starts, it misses a snapshot from the same run. That was not built.

**The cost.** One thread that sleeps. A node does not start if it cannot read the file that it was given.

**The tests.** `test_a_node_counts_as_a_copy_once_its_machine_has_a_new_generation` and `test_a_virtual_machine_that_is_rolled_back_brings_no_deleted_object_back`.
`test_a_disk_image_that_is_rolled_back_brings_no_deleted_object_back` had no id, and was a known issue. Release 0.4 listed that as an assumption, and its test showed what is promised: the node that remembers exposes the image.

**Since 0.5 it is a [known issue](../../docs/known-issues.md) again,** because an assumption mends nothing. `test_a_disk_image_that_is_rolled_back_brings_no_deleted_object_back` is back, and is expected to fail.

## A note outside the disk

The argument's first way out needs no hypervisor where only the node's disk is rolled back: the system's disk is not. [The note of the last run](bug-520-three-restored-folders.md) lies there, and that test now passes.
It follows starts and stops, so it misses a snapshot from a run that crashed, if the node is not started before the rollback.

For a whole machine the argument stands. `test_a_whole_machine_that_is_rolled_back_brings_no_deleted_object_back` is expected to fail, and passes with [`doubt_every_start`](bug-72-lying-disk.md).
