# Bug 438: a change of layout made a node with a hung disk grow until it was killed

**Found by** a model, on real nodes of 0.4.0 with 2 GiB each and 4,096 partitions.

**How it showed.** A node's syncs hung, and another node was added. It grew from 40 MiB to over 1,600 within 100 s. With syncs of 3 s, requests through it took up to 30 s or failed.

**Cause.** A layout counted only once it was saved. So each call that named the new epoch fetched it again, and put its own copy into the writer's queue. The gateway waited for the same sync.

**The fix** (`table/src/replica/layout.rs`). The node keeps the newest layout that a peer has saved, and one task saves it. There is at most one fetch from each peer.
The gateway goes by that layout at once, and hands it to peers that ask. The replica still votes by the saved one alone. A call waits at most 10 s for the save, and not at all once the disk is known to fail.

A gateway may hold any agreed layout, since the replicas refuse a placement that is not theirs. So no step of a protocol changes.
A layout that the node has decided itself stays unseen until it is saved: after `accept-loss` or a theft, that disk may be the only record of the decision.

**Tests.** `hung_disks.rs` among the scenarios, and the first two of `tests/faults/disks/test_slow_disks.py`.

**Cost.** One more lock each time a request looks up a placement.

Such a node went on failing its health check, although it served. That was [bug 859](bug-852-859-admitted-shortfalls.md).
