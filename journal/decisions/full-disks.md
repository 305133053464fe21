# A full node that still starts, reads and deletes

## The problem

Only blocks heeded `capacity` and the reserve. Small objects live in their entries, so they filled a 512 MiB disk under a
capacity of 200 MB. A deletion is a write too: every DELETE then got 507, and a restarted node exited, because opening the
store writes. Nothing short of a larger disk got the cluster out. `tests/faults/full_disks/test_space.py` stages it on small file systems.

## The choice

Writes are ranked, and the lower rank is refused first.

| What | Refused when | Why |
|---|---|---|
| Blocks | 98% of the capacity is used, or the disk is down to its reserve | They can go to another partition |
| Entries with members' data, also from repair | the capacity is used, or the disk is down to three quarters of the reserve | They have nowhere else to go |
| What a move, a read or a deletion needs | they have had [their share of the reserve](../bugs/bug-32-reads-took-the-reserve.md) | They carry members' data |
| Tombstones, marks, ballots, the layout | the disk refuses them | They are how a node stops being full |

| Option for the last rank | What is wrong with it |
|---|---|
| One threshold for all writes | Deletions stop with the uploads |
| A reserve alone | A log file or another program takes it |
| Preallocate the whole capacity | A capacity is also a weight, and volunteers share their disks |
| **A reserve, and a ballast file that is deleted when the disk is about to run out** | It works once for each time that the disk fills: a program that goes on writing takes that space too |

What the ballast frees is less than the reserve, so no new data can use it. CockroachDB keeps such a file too, but leaves
deleting it to an operator, and we have none on call.

**Deleting did not make room at first.** The store drops dead rows as it compacts, and compacts as it takes new ones, which a
full node does not. So a full node asks its store to reclaim space, and rests nine times as long as that took.
