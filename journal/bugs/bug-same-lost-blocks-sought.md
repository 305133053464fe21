# Blocks that were lost for good kept others from being sought

**How it showed.** By [reading what lies beyond each cap](../decisions/small-limits.md). With more than 32 blocks lost for good, one that could still be had from another of its candidate
partitions was never looked for there.

**The cause.** Of the lost blocks each round sought only the first 32, which were the same every time.

**The fix.** The search begins at a random one (`blocks/src/resync/fetch.rs`). It costs nothing, but with many lost blocks each one's turn comes only after some rounds, a minute apart.

**The test.** `blocks_that_are_lost_for_good_keep_no_other_from_being_sought`.
