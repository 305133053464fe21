# Blocks filled the disk under `meta/`

**How it showed.** A node ran for a while without its data disk, and fetched its blocks onto its small SSD. When the disk was back they stayed, and the node refused uploads with the large disk empty. A reading of 6f2fd36 found it.

**The cause.** `blocks/` was a data disk like any other, and blocks could take all but its reserve. Nothing moved a block between disks.

**The fix** (`disk/src/blocks/clearing.rs`). On a node with `data_disks`, blocks leave the entries' share of the capacity free on the disk of `meta/`. They come within 1 GiB of that only if no other disk
takes them, and are moved away as soon as one does. A block is dropped only once another disk has the same bytes. If two copies differ, both stay.

**The test's control failed now and then,** with no disk absent. Its small disk has 256 MiB, and refuses entries at 48 MiB free. The ballasts take 35 MiB, and 40 MB of uploads take 62 to 72 MiB with their logs.
That leaves about 100 MiB for blocks. The small disk got each of the 16 partitions with a chance of one in five, by a hash of its path: between 10 and 84 MiB in nine nodes that we measured, and more than 100 MiB in about one of 40.
It now gets none.

**Empty logs counted as data.** The next log and the zeros of the present one were part of a node's `capacity`: 16 MiB of a small store, and up to 128 MiB. A node of 40 MB refused uploads at 25.7 to 29.9 MB, by the
moment at which its logs turned over, and its test demands 25. A log now counts by the values in it, so compaction hardly changes the figure either.

**The cost.** While its data disk is absent, a node holds fewer third copies. Moving blocks takes up to half of the disks' time. A node's files may pass its capacity by its logs, as they do by its ballast.

**Tests.** Three in `disk/src/blocks/tests.rs`, and `the_size_of_a_store_is_that_of_its_rows_and_not_of_its_logs`. On real nodes: `test_a_node_takes_uploads_again_once_its_data_disk_is_back`.
