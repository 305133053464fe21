# A node that started with a slow clock stamped its writes in the past

**How it showed.** One of three sites is away, and a node of another starts with a flat battery. Its writes got stamps from years ago, or from when that site left. Found by an AI tester.
Their objects had the right dates since [bug 9](bug-09-back-dating.md), but a stamp also tells how recent a write is, and so whether a request that was given up may still replace it.

**The cause.** Of two clocks that differ, a node that has just started goes by its own. Fast writes, other writes, ballots and completions all take that time.

**The fix** (`peers/src/clock/`). Unless most sites' clocks agree, the cluster's time is raised to what [the calendar](bug-23-clocks-ahead.md) has reached, as far as the later of the two middle clocks bears that out. So it
needs both, and neither one clock that is ahead nor a wrong calendar leaves stamps in the future.

**The cost.** None that we know of. After a blackout of both sites the stamps begin where the calendar stopped, so they are behind by its length. Dates are not.

**That was wrong.** A write that had failed could still undo them. Entries now go by [the stamp clock](../decisions/stamp-clock.md), and this fix serves only dates and registers.

**Test.** `a_node_that_starts_with_a_slow_clock_while_a_site_is_away_stamps_nothing_in_the_past`.
