# Bugs 316 and 563: a removed node erased the last copies of blocks

**Found by** models, on real nodes of 0.4.0.

**How it showed.** A node was removed, and was away while its blocks were still on their way. Another disk died meanwhile. The node came back with every block and erased them within seconds: up to 186 of 200 objects were lost.

**Cause.** The replicas asked no holder that was expelled, and one on a bare mount point said that it had nothing. So the blocks counted as lost, the move ended, and the layout dismissed the node.
The node took its dismissal for proof that the replicas had its blocks.

**Fix.** A dismissal proves nothing. A node that has left a partition frees each block as a stray: once the owners say that they have it, or a quorum has no reference to it. It hands on those of which it has the last copy.
Doubting only after a restart would have missed a node that is expelled while it runs.

**Bug 563.** Strays waited for as long as a partition had any draining replica, and an absent node is one for days. So a removed node was not safe to stop beside stand-ins.
With every move now leaving strays, a second move would also have kept a full node from its room. So the owners are asked at any time, and a stand-in that does without old blocks need not have them.
Only the proof by references waits for the end of a move.

**Tests.** The last two scenarios of `blocks/strays.rs`, and `tests/faults/layout/test_removed_nodes.py`.

**Cost.** Three lookups for each block that a node gives up. A leaver keeps a partition's blocks while one of its owners is away.
