# Bug 701: blocks that were held at an accepted loss kept their room for good

**Found** by a model, on real nodes: 430 MB stayed on each after all objects were deleted.

**The cause.** After a loss of references, each holder takes a lasting one to every block that it has. Nothing released those, although [the real ones are rebuilt](bug-100-late-disks.md).

**The fix** (`blocks/src/resync/retain.rs`). The sweep releases a lasting reference once the partition's mark is closed and the block has another. It costs one question to a quorum for each such partition in a sweep.

**What is open.** A block that no entry claims keeps its lasting reference. Its object was deleted, or its entry was lost, and nothing tells which. Releasing those too takes one condition less,
but would delete the last bytes of lost objects unasked, which the scenario of `accepted_loss_keeps_blocks` forbids. It needs a command by which the operator gives them up.

**A second attempt** took that condition out. The marked scenario then passed, and so did all of `versions/late_disks.rs`. But both scenarios of `blocks/freeing.rs` in which a lost entry leaves its blocks
ended with no copy of them. It was undone. No narrower condition was found:

- In the marked scenario and in those, the survivor has no entry, tombstone or reference, and the other two have only the block.
- The survivor's resolved watermark proves that an object from before it was deleted. But a block's hash does not say when an upload last claimed it. The references did, and they are what was lost.
- Waiting proves nothing, and would only put the deletion off.

**The tests** are the last two of `versions/accepted_losses.rs`. The second is marked.
