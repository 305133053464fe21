# Bugs 156 and 431: rows that free nothing used up the reserve

**Found by** a model, on real nodes.

**How it showed.** Beside a full node, members went on with versioned uploads, or with copies. The node refused them, ran out of its reserve all the same, and could not write (431).
On disks that another program had filled, deleting a bucket of 40,000 tiny objects did the same (156).

**Cause.** Only live entries of buckets had a [rank](../decisions/one-rule-for-the-reserve.md). Promises, lineages, references, receipts, notes and tombstones were taken without a look. None is purged
while a full node's watermarks stand still.

**Fix** (`table/src/replica/room.rs`). All of those are counted, whether a gateway or repair brings them.

| Eighths of the reserve | For |
|---|---|
| 1 | any such row that is only offered, or pulled |
| 2 | successors, and references to blocks that the node holds |
| 4 | what a read insists on |
| 5 | tombstones of tiny objects that no member waits for |
| 7 | what a deletion insists on, and members' deletions of tiny objects |
| all | a deletion that frees more than it takes, its promise, and the release of a reference |

A gateway insists only when it has had no quorum, so plain use beside one full node takes an eighth. For a promise that is a new call. A pull that drops a row stays incomplete, and raises no watermark.
A full node now lacks references, so the next replica sweeps its third too.

**Wrong guesses.**

- One floor for all promises needs no new call. But refused uploads then use it up, and a version that the full node lacks cannot be deleted while a site is away.
- At first a gateway insisted as soon as the third replica was late, as a read does. The scenario's burst of deletions then took more than its share with all nodes up. It now waits for the third as for any vote.
- We counted a tombstone by its rows, and the case of 156 still failed, with 2 of 50 MB left. The room had gone to the log, which holds the old rows and the new, each twice. The flush that frees the log then did not fit.
  A tombstone that replaces a tiny object now counts four times. It failed once more: the log kept its 40 MB, while reclaiming rested. That rest now ends when a quarter of the room has gone.

**Cost.** With a site away and a node past its eighth, a deletion of what that node lacks takes one more trip, after the wait for the absent site. Through a gateway of 0.4 it gets 507.
Where two replicas are past it, a conditional PUT gets 507 even if its condition fails. Each sweep asks each node once whether it is full. On a node with room, a write pays one more look at the free space.
A cluster that is full of nothing but tiny objects needs a disk or a node.

**Tests.** The scenarios of the rule `rows_that_free_nothing_are_rationed`. On real nodes, `test_uploads_that_a_full_node_refuses_leave_it_room_to_delete` and `test_mass_deletions.py`.
