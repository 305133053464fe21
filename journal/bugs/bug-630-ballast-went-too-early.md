# Bug 630: the program that filled a disk took the ballast's room too

**Found by** the gate: `test_disks_that_something_else_has_filled_still_start_read_and_delete` failed now and then. A model traced it.

**How it showed.** Deletions got 507 in 2 of 24 runs on a busy machine. In both, the file that filled the running node's disk was 17 MB larger than on the others, and that node had no byte left.

**Cause.** A running node gave up its whole ballast just before the disk's end. If it looked in that moment, the other program was still writing, and took that room as well. Our first guess was bug 156, but the deletions were too few.

**Fix** (`disk/src/reserve.rs`). A running node frees a quarter first, and the rest no sooner than a second later. By then a fast program has met the end and given up. Waiting with all of it would fail the commits in between.

**What is left.** A program that never gives up takes all that is freed, as before.

**Test.** That test's second case, in which the program goes on writing after the first release. It failed 2 of 8 runs without the fix, and both cases passed 8 of 8 with it. No test fails every time without it.
