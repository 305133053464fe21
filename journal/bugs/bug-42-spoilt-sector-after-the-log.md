# Bug 42: a spoilt sector after the last record stopped two nodes' partitions

**How it showed.** The power failed at two sites, and each disk left garbage or a read error in the sector under way. Nothing acknowledged was harmed. Yet no partition
had a quorum until `accept-loss`. A reading of 6f2fd36 found it.

**The cause.** A start could not know whether a commit had been acknowledged there, so it listed every key as lost.

**The fix** is the synced receipt of [bug 24](bug-24-damage-passed-for-a-torn-write.md). Whatever lies beyond it was never seen, and is dropped unless it is whole. If the sector under way was
the receipt's, the record before it is whole, and the other receipt stands.

**The cost** is that of bug 24.

**The tests.** `test_a_power_cut_that_spoils_the_sector_under_way_at_two_sites_needs_no_operator`, and `whatever_a_power_cut_leaves_of_a_commit_without_a_receipt_is_no_damage` for each sector of a record.
