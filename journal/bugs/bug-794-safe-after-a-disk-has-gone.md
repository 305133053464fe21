# Bug 794: `status` went by audits from before a disk had gone

**Found by** a model, [which restored a loosened test](bug-791-794-what-loosened-tests-hid.md).

**How it showed.** After a disk hung or was let go by force, `status` said that any site could be lost. It had counted 60 of the 92 blocks that the node lacked, and knew nothing of who had the rest.

**Cause.** The task that resyncs blocks looks for a change of disks between two of its rounds, and a round lasts for 15 s or more. Until then the old audits stood.

**Fix** (`blocks/src/store/backlog.rs`). The audits now carry the disks' count of surprises under which they were made. While that differs from the present count, every partition is reported as unchecked.

**Our wrong guess.** We expected the marked test to pass then. It still failed, since it demanded that a node lack nothing whenever data is called safe. A trace showed "safe" beside 20 missing blocks, all counted, and all
on both other nodes. Losing a site would have cost nothing, which is what the verdict promises, and it says the same of late third copies and of a refill. Withholding it would claim for hours that some requests would stop.
So the test was wrong. It now checks at every look, and not only at the first, that a node which says "safe" has counted every missing block in that node's own row, and that both other nodes have them.

**Tests.** `a_disk_that_goes_amid_a_round_of_resyncing_counts_at_once` always fails without the fix: the block that goes has one other copy. On real nodes,
`test_a_node_refills_after_its_hung_disk_is_let_go_by_force` and `test_a_disk_that_is_let_go_amid_a_long_round_of_resyncing_counts_at_once` both failed before it.

**Cost.** `status` says that the node is checking blocks from the change on, and not only from the end of the round. A disk counts as hung only after 10 s, so nothing shows it sooner.
