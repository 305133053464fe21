# A step of the clock made fresh requests overdue

**How it showed.** In [the outside checks](../runs/outside-checks-of-the-fixes.md), 100 writes got 503 "held up for long", though they were a fraction of a second old. Each was
under way at a node whose clock was set ahead by 30 s or more. The bug came with [the last look](bug-02-given-up-requests.md), and no release has it.

**The cause.** A request's age was the greater of what the monotonic and the wall clock said, since the first leaves out the time for which a machine is suspended.

**The fix.** `s3/src/presence.rs` reads the time since boot in place of the wall clock. That counts a suspension too, and cannot be set.

**The cost.** A virtual machine that its host has frozen may count that time on neither clock. Setting its wall clock afterwards no longer makes its requests overdue. This was not tried.

**The test.** `test_a_clock_that_is_set_ahead_makes_no_request_overdue`, in `tests/faults/late_writes/test_last_look.py`.
