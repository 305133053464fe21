# Reads used up a full node's reserve

**How it showed.** One node was full, and the others went on taking uploads. One listing through it left its disk with 0 bytes. With a site away, every DELETE then got 507. A reading of 6f2fd36 found it.

**The cause.** A write-back needed no room, and went to every replica. Edits, aborts and the steps of versions also brought whole entries to a replica that lacked them.

**The fix** (`table/src/replica/room.rs`). A read first offers its write-back, which a full replica refuses. The third replica then completes the quorum. Only if that one fails or is late does the read insist.
Whatever live entry a full replica takes has a rank, and each rank leaves a floor.

| Rank | For | Share of what was left |
|---|---|---|
| Successor | a move's copies, repair of a version that the replica holds, proposals of edits | a quarter |
| Read | a write-back that is insisted on, an edit that has been chosen | half |
| Deletion | a step or a copy that a deletion needs, of a key that the replica lacks | seven eighths |

A floor in bytes would not do. Another program may leave only the ballast, which lies below any such floor, and a key whose last write reached one replica could then never be read.
So a node counts what these entries have taken since it last had room, and compares that with what is free now. An entry that replaces another counts only by what it adds.

**The cost.** With one node full and a second site away, reads of what the full node has missed get 507 once their share is used. Before, they succeeded until the disk was at zero.
The offer is a new variant of `Store`, so until an upgrade from 0.2 has ended every write-back insists. The floor holds even then.

**What is left.** The count was in memory, so each restart let reads take half of the rest, which was [mended later](../decisions/one-rule-for-the-reserve.md). References to blocks are bookkeeping and have no rank: a full node still takes about 300 bytes for each new block of its partitions.

**Tests.** The two scenarios of reads in `room.rs`. On real nodes: `test_a_listing_does_not_use_up_the_reserve_of_a_full_node`.
