# A completion was lost to a write that had failed before it

**How it showed.** An AI tester found it. A PUT or DELETE got 503 at a site that was cut off, and stayed on that site's replica. Its client then uploaded the key in parts elsewhere. The site returned between the
completion's read and its swap. The completion got 200, and the key held the failed write for good. That hit 1 to 5 of 40 uploads in each run.

**The cause.** The fix of [bug 3](bug-03-uploads-once.md) counts an attempt as made just before a plain write that follows its base. But the base may be years old, so a write that had failed long ago qualified too.

**The fix.** That write must be stamped after the completion began. Otherwise the completion tries again on the new base. It so loses to a failed write only where a plain PUT would.

**What it costs.** A completion that meets a slightly earlier plain write takes another turn.

**Test.** `test_an_upload_in_parts_is_not_lost_to_a_write_that_failed_before_it_began`, in `tests/faults/late_writes/test_buried_swaps.py`.
