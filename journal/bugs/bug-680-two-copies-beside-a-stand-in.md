# Bug 680: blocks that a stand-in does without were not counted as late

**Found by** a model, on real nodes. With a node dead and replaced by stand-ins, `status` counted nothing as having two copies.

**Cause.** A stand-in's audit leaves the old blocks out of `missing`, from which the figure came.

**Fix.** The audit counts them apart. They have no age, which would set off the warning about late entries. Counting them as missing would have shown the stand-in as behind for good.

**Cost.** One more audit after a stand-in has fetched last copies. The figure is as old as the last audit.

**Tests.** `the_blocks_that_a_stand_in_does_without_count_as_late_until_the_node_is_back`, and `test_blocks_that_a_stand_in_does_without_count_as_having_two_copies`.
