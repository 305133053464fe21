# Bug 680, open: blocks that a stand-in does without are not counted as late

**Found by** a model, on real nodes. With a node dead and replaced by stand-ins, `status` counts nothing as having two copies.

**Cause.** A stand-in's audit leaves the old blocks out of `missing`, from which the figure comes.

**No fix was tried.** The audit could count them apart. Their age must not set off the warning about late entries.

**Test.** `test_blocks_that_a_stand_in_does_without_count_as_having_two_copies`, which is expected to fail.
