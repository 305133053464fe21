# Many lost blocks kept a move from ending

**How it showed.** By [reading what lies beyond each cap](../decisions/small-limits.md). With more than 256 blocks of one partition lost on all their holders, its move never ended.

**The cause.** A replica is complete once each block that it lacks is known to be lost, but an audit names only a sample of 256.

**The fix.** After a sample in which every block was lost, the next audit names them all (`blocks/src/resync/audit.rs`).

**The cost.** While such blocks stay lost, each minute's question to the other holders names all of them, at about 40 bytes each.

**The test.** `a_move_ends_although_more_blocks_are_lost_than_one_audit_names`.
