# Bug 931: a deletion amid a move freed nothing, if one replica had missed the copy

A model found it in the simulator. It loses nothing, and gives no wrong answer.

**How it showed.** Under `COBBLE_SEED_SHIFT=52001`, `deletions_make_room_for_a_move_that_has_filled_the_disks` waited for good. Six large objects had been deleted, and all their blocks stayed.

**The cause.** A copy claims its object's blocks anew, and that claim is released only once all three replicas have ruled it out. One of them had had room neither for the copies nor for their tombstones:
a tombstone over nothing gets the smallest share of the reserve, and other copies had used that up. A full replica usually rules such a claim out by its closed watermark. But the move holds that, and waited for the room.

**The fix** (`table/src/replica/room.rs`). In a set that a move is filling, a pulled tombstone gets the share of an erasure, as it already did in the set that the move leaves.

**The cost.** A full replica reads one more row for each entry that it pulls. Amid a move, such tombstones may take up to five eighths of its reserve.

**Test.** `a_deletion_amid_a_move_frees_its_blocks_although_one_replica_had_no_room_for_the_copy`.

## Another shift's failure, which was the scenario's

Under `COBBLE_SEED_SHIFT=64101`, `so_does_one_that_lies_on_a_replica_which_is_away` found its version deleted. A pull had brought the stalled deletion to a surviving replica just before the crash.
The change of the default then finished that deletion before it returned, which is right. The scenario now stops repair until the crash, so that the step does lie only on the absent replica.
