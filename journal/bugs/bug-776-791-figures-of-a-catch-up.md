# Bugs 776 and 791: a catch-up looked younger and shorter than it was

**Found by** models: 776 [among 0.4's known faults](remainders-disks.md), and 791 [by restoring a test](bug-791-794-what-loosened-tests-hid.md).

## 776: the age of a late copy began anew at a restart

**Cause.** The moment at which a partition last had everything lived in memory, and began as the start.

**Fix.** The node's `history` file now says when it last had every copy. That date does not advance while the node is cut off. After a start it bounds the age in each partition, until that partition has caught up.
So time for which the node was off counts, as that of a cut always has. It changes only reports: the order of repair goes by the timers in memory.

| Rejected, by reasoning | Why |
|---|---|
| The stamps of what is missing | They make an emptied disk years late |
| The resolved watermark | It lags by a collection delay, so `doctor` would warn after every restart |
| A row in the store | An idle node would have to commit all the time |

**Cost.** The file is written every ten minutes and at a stop, so after a crash the age can be ten minutes too high. It is a date, so a clock that is wrong at the start shifts it.

**Test.** `test_the_age_of_a_late_copy_counts_the_time_before_a_restart`. It has late entries, and no test has late blocks across a restart.

## 791: too little time left

**Cause.** The backlog compares counts of entries in spans of time. An overwrite and its predecessor cancel where one span has both. After an outage that is only the span in which the outage began, but each span
is four times as large as the next newer one. It hid 4,521 of 10,000 entries.

**Fix** (`table/src/repair/overwrites.rs`). With a backlog of 2,048 entries or more, four partitions split that span up to three times, only to count. The others are taken to hide as much in proportion.

**What failed.** We first let every partition split the span, and walk on from the finer outline. The count was right, but a catch-up of 1,000 entries cost 1.107 times their bytes, where 1.1 is the limit.
It also changed the order of fetching, and showed 1,234 late entries of 1,200.

**Cost.** Up to twelve small calls and three round trips before a large catch-up, for each source. `entries_missing` is now an estimate, and no lower bound. A smaller backlog is counted as before.

**Tests.** `the_backlog_counts_overwrites`, `so_does_the_time_that_is_left`, and the assertion of a time left that is back in `a_catch_up_that_is_interrupted_resumes`.
