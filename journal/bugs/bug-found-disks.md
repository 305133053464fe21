# A new node erased the disks that it found

**How it showed.** The disk with a node's folder died, and its two data disks did not. Its operator followed the guide: a new node, with the same `data_disks`. Four seconds after the start
179 MB were 11 MB, and the log said only "serving". After `layout apply` all of it came back over the line. A user found it on f7d41da.

**The cause.** The audit freed every block of a partition that the layout did not give to the node. That is sound for a node that has drained the partition, since the layout dismisses it only once all three
replicas are complete. Nobody had asked whether the node ever had. Nothing on a disk said whose it was, either, so another cluster's blocks went the same way, or as unreferenced.

**The fix.**

- The layout is proof only for a partition that this process saw itself drain. Any other block outside its partitions is a **stray** (`blocks/src/resync/strays.rs`). It is freed if all three
  replicas say that they have it, or if a quorum has no reference to it. If it has a reference and no replica has it, it is placed again. A node that is not in the layout yet frees none.
- Two empty files name a folder's cluster and node, and the node locks the folder (`disk/src/blocks/owner.rs`). One that is locked, or holds another cluster's packs, stays closed.
- `init --join` accepts a `blocks/` that holds data. It used to say "empty this one".

| Option | What is wrong with it |
|---|---|
| Refuse any disk that another node has used | Safe, and the terabytes still cross the line |
| Free nothing until the node is in the layout | The first `apply` may give it other partitions, and the dead node's come with the second |
| Always ask the replicas | Three seeks for each block of every move, and a full node would wait for any absent site before it got room |
| Save which partitions were drained | A row that a backup can bring back, to save only the questions after a restart |
| Tell a disk's cluster from its blocks | Our first guess. But hashes are salted by what is stored with each block, so any block verifies anywhere |

So a folder that release 0.3 wrote cannot be told from another cluster's. A node takes such folders only in the run in which it upgrades, and otherwise on an operator's word.

**The cost.** Nothing for a node that stays, or drains without a restart. A stray costs each replica one seek, and one that is not on all three a listing by quorum. No call is new, and release 0.3 ignores the files.

**What is left.** Strays count against the capacity until their partition is at rest, so two new nodes that are each full of the other's strays wait for each other.
A disk that is mounted only after `accept-loss` has run [was a bug of its own](bug-100-late-disks.md). A node that is only stopped loses its disk to another that is given it, and says so when it starts.

**The tests.** `blocks/strays.rs` in the simulator, `disk/tests/owners.rs`, and the first two of `tests/faults/disks/test_dead_disks.py`.
