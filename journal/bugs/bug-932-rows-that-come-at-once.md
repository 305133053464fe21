# Bug 932: rows that come all at once pass their share of a full disk's reserve (open)

A model found it in the simulator. It loses nothing, and gives no wrong answer.

**How it showed.** `deletions_make_room_for_a_move_that_has_filled_the_disks` demands that half of the reserve is left. It failed under 2 shifts of 40 (52020 and 52035), and does so until this is mended.

**The cause** (`table/src/replica/room.rs`). A share is of what was taken plus what is available. A row that is admitted and not yet written counts in both.
So a burst of copies may take a third where a quarter is meant, and the write-backs of the mover's reads more than their half. The excess is at most what is under way at one time.

| Fix that was tried | What came of it |
|---|---|
| Count admitted bytes as unavailable until the disk shows as many, or for a second | The move's scenarios passed under 18 shifts, with those two. But sizes are overrated, and the rest added up: reads in a row were refused after 14 instead of 26 (`restarts_do_not_lower_that_floor`) |
| Forget them whenever the disk grows fuller | Reads were served again, but the copies still passed their quarter |

An exact fix has each admission return a guard, which its row holds until it is written. That reaches into every caller, and came too late for release 0.5.

**Test.** `copies_that_come_all_at_once_take_no_more_of_the_reserve_than_their_share`, which is marked.
