# Many lost blocks kept a move from ending, and others from being sought

**How it showed.** By [reading what lies beyond each cap](small-limits.md). With more than 256 blocks of one partition lost on all their holders, its move never
ended. And with more than 32 lost for good, a block that could still be had from another of its candidate partitions was never looked for there.

**The cause.** A replica is complete once each block that it lacks is known to be lost, but an audit names only a sample of 256. Of the lost ones, each round
sought only the first 32, which were the same every time.

**The fix.** After a sample in which every block was lost, the next audit names them all. The search begins at a random one (`blocks/src/resync/`).

**The cost.** While such blocks stay lost, each minute's question to the other holders names all of them, at about 40 bytes each.

**The tests.** `a_move_ends_although_more_blocks_are_lost_than_one_audit_names` and `blocks_that_are_lost_for_good_keep_no_other_from_being_sought`.
