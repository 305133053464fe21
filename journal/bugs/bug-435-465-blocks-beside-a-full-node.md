# Bugs 435 and 465: blocks beside a full node

**Found by** a model, on real nodes of 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| A full node never mended a flipped bit (435) | The sound copy counted as new data | It passes the capacity, and borrows from the reserve. The damaged one is not removed first, since a read error may pass. A full node's audit names damaged blocks apart from the many that it lacks |
| With a site away too, deleting a current version got 507 (435) | The older version claims its blocks in two sites, and the full node lacked them | If there is no room, a quorum takes the reference without the bytes |
| A versioned PUT of one block got 507 if a site failed during it (465) | Its copies were counted again, and only longer uploads could move a block | It may move too, until its entry leaves |

**The second fix alone is unsafe.** The holder that was away may hear of the old reference's release before it hears of the new one, free its copy, and leave one. So every replica now asks a quorum for
references before it frees a block. Both wait for format 9. Until then such a reference must reach all three replicas.

**Cost.** Freeing takes one more trip for each 256 blocks of a partition, and needs a quorum.

**Tests.** `a_full_replica_mends_a_damaged_block_among_many_that_it_lacks`, `a_current_version_is_deleted_beside_a_full_replica_and_an_absent_one_which_keeps_the_older_block` and
`a_versioned_put_of_one_block_outlasts_a_site_beside_a_node_without_room`. Their cases on real nodes are in `test_room_for_full_nodes.py` and `test_writes_with_a_quorum.py`.
