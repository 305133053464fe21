# One full node kept the others from freeing blocks

**How it showed.** Beside a full node, a healthy one kept 200 MB for 20 MB of backups that were overwritten nightly. A third of what was deleted stayed too. A reading of 6f2fd36 found it.

**The causes, and their fixes.**

| Cause | Now |
|---|---|
| A release waits until the third replica is done with the version, and a full one refused the version after it | Repair brings it the successor of any entry that it holds |
| If it held nothing, it waited for its resolved watermark, which stands still | It goes by its closed watermark, since it pulls no new key. The proof is still a quorum's, of the other two |
| Nobody pulled from a source that is behind. A full one stays behind, and kept its third of the releases | It is waited for during half a collection delay, and then pulled from |
| Its own pulls ended at the first page that did not fit | They go on, and fail at their end. So they still raise no watermark |

**The cost.** A full node fetches what it lacks in every session, and drops it. It therefore rests nine times as long as the session took, which also delays the releases that it hears of.
The proof of a release asks three replicas and not two. No format changed.

**What is left.** Tombstones stay in a full node's partitions until it has room, as they do while a replica is away. If such a node gets room at the very moment of a release, it can pull the dead version from a snapshot
that is still open. That shows only if both other replicas are lost before the next repair.

**Tests.** The scenarios in `blocks/full_replicas.rs`. On real nodes, and slow: `test_nodes_with_room_free_overwritten_objects_while_the_third_is_full` and `test_every_node_frees_deleted_objects_while_one_is_full`.
