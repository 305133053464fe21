# As a move began, a failed write undid a later PUT

**How it showed.** An AI tester found it. The moving node was cut off just after it had begun to drain a bucket, and a DELETE there got 503. A PUT elsewhere got 200. When the node returned, the key read as deleted.

**The cause.** The DELETE was sent to the new set at the same time as the seal to the old. Neither reached a quorum, so the others went on in the old set, under the DELETE.

**The fix.** While the old set is open, nothing is sent to the new one before the seal has a quorum. That takes the same trip as the write's [intent](bug-failed-write-in-a-move.md).

**Test.** `test_a_plain_write_is_not_undone_by_one_that_failed_as_a_move_began`, in `tests/faults/late_writes/test_buried_swaps.py`.
