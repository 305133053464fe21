# Bug 100: a disk that came after `accept-loss` lost blocks

**How it showed.** Seven sites lost three nodes, and their data disks came back after the loss was accepted. [22 of 76 listed objects](../runs/attempts-to-break-format-8.md) could not be read, and `status` said that data was safe.

**The cause.** An object's entry can survive while the references to its blocks do not. Each holder took lasting references to what it held at that moment, and then forgot the loss. A later disk was judged by references that looked complete.

**The fix.** The references are rebuilt from the entries that survived, whether or not the blocks are at hand. A late disk is then an ordinary one, on any node and after any move, and until it comes `status` names the objects that need it.

1. Each holder stores a **mark** in the partition that lost references (`blocks/src/resync/marks.rs`). It is an entry, so it follows moves, and a node with strays can ask for it. While it is open, no block is freed for lack of a reference.
   Until the holder has stored it, it tells nobody that it lacks a block.
2. A replica of the first marked partition stores an **order** in every partition (`rebuilding.rs`).
3. Each replica **walks** its own rows, and claims the blocks that lie in marked partitions (`objects/src/upkeep/reclaiming.rs`). The first signs the order, and the second closes it. Two replicas hold every acknowledged entry between them.
   An entry that changes places meanwhile takes new references by itself.
4. When all orders are closed, so are the marks.

Two more bugs of this kind were found on the way. A node that had handed a partition over erased all its blocks, although the new replicas had fetched only those with references. And a
[revived version](bug-69-blocks-of-no-object.md) whose references were lost and whose disks were unmounted passed for a deleted one, and was deleted. Both now ask for the mark.

| Option | What is wrong with it |
|---|---|
| Remember the loss for good, and keep whatever a node finds at its start | Our first plan. A block does not say when it was written, so every restart would pin all new blocks as well. And `status` would still not know |
| The same, only for blocks without any reference | A released reference is purged, so deleted blocks leak. A block that a later copy shares has a reference, and goes with that copy |
| Label each disk with the losses that it has seen | Packs can be copied without their label, and `status` would still not know |
| One node lists all objects by quorum | No orders are needed. But 400 million heads of 100 bytes from two replicas are 80 GB, and a read of each at 640 a second takes a week |
| Stop taking lasting references | It would free their space. But a block with one copy left would wait for the walk before it got more |

**What went wrong at first.** A walk that could not read an object's list of blocks claimed that list again every 5 s. Its reference was then always new, so the block counted as still on its way, and `status` never named the object.
The list in that test stayed missing after the disks were back, and we suspected the packs. But a small block lies in `meta/` for its first two seconds, and the test had wiped both of those.

**The cost.** Without a loss: two local lookups in each audit, two more for a freed block, and one small question to a quorum for each partition that a node has handed over.
After a loss each node reads its rows once, which is 10 million at full size. We have not timed that. Only references into marked partitions cross the lines, and the leader's two questions to each partition in a turn.

**What is left.**

- Marked partitions free no space until the walks end. A block that nobody has is claimed on all three replicas, so that can wait for a node that is away.
- An object over 64 MiB keeps its list of blocks in a block. While that is missing, any block could be the object's, so the marks stay open until it is back or the object is deleted. `status` names it.
- The rebuilding has no model in `testing/proofs`, and the random runs accept no loss.
- Marks are format 8. During an upgrade from 0.3 a holder keeps its mark in its own state until the switch, and frees nothing of that partition. No node frees a stray for lack of a reference before the switch.
  A node of 0.3, or one that gets the partition between the loss and the switch, knows nothing of this. Nor is there any record of a loss that 0.3 accepted.

**A revived upload in parts** was neither deleted nor named if its date was [ambiguous](bug-82-date-of-an-upload.md), since the deletion was on condition of that date. The condition is now the moment of its commit, and a version that is not deleted after all claims its blocks, and so is named.

**The tests.** `versions/late_disks.rs` and the last two of `versions/lost_blocks.rs` in the simulator, and `tests/faults/losses/test_late_disks.py`.
