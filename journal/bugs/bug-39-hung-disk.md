# Bug 39: a node whose disk had hung was never replaced

**How it showed.** A reading of 6f2fd36 found it. A node's disk stopped answering, and the node did not. Its partitions stayed on two copies. After any change of layout most requests through it failed, while its health
check said 200.

**The cause.** Replacement asked only whether a node answers. And a node uses a layout only once it has saved it, which the health check did not look at.

**The fix.** The node times its own disks. Once its writer or a data disk has hung for as long as a node may stay dead, it asks a voter to replace it (`cluster/src/layout/replace.rs`). The voter makes the usual checks of
room and of sites that are away. A full disk does not count. The health check fails while a layout has waited for the disk for 5 s.

**What it costs.** One new call, which a voter of release 0.2 refuses. A restart of the node begins the three days anew.

**The tests.** `a_node_whose_disk_has_hung_is_replaced_and_then_says_that_it_cannot_serve`, `a_disk_that_is_full_or_hangs_only_now_and_then_is_not_replaced`, and the two tests of a hung disk in `tests/faults/operators/test_unattended.py`.
