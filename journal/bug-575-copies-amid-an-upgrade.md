# Copies amid an upgrade

A model found it on real nodes of 3420cf1.

**How it showed.** If all sites lose power on ZFS while one of three replicas still runs 0.4, their partitions get 503 until you run `cobble layout confirm-folder` on the upgraded nodes.

**The cause,** by reading. table/src/recovery/copied.rs:146. The node of 0.4 releases itself before either new node has seen all three wait, so they take themselves for two copies.

**It is open.** No fix has been tried.

**Test.** `tests/faults/test_copies_amid_an_upgrade.py`.
