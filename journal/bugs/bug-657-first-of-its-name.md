# Bug 657: behind a proxy, a slow clock could not fill a new bucket

A model found it [on real nodes](bug-654-655-656-657-browsers-and-slow-clocks.md).

**The cause.** A move leaves the past of a bucket's keys behind, and so does making it again. So every change of a bucket's record counted as a write of each key, and a request whose date was older was refused.

**The fix.** A register keeps a deleted bucket's record for good, so whoever makes a bucket knows whether it is the first of its name. The record now says so. Until such a bucket moves, its entries tell all, and only the key's own age counts.

**What is left** is known issue 657. After a move or in a bucket that was made again, such a request has the same bytes and dates as one that was given up earlier. Those buckets still go by their record's last change, since it does not say when a move ended.
So do those that were made before format 9. A second change of the bucket's settings, or of one key, is refused for as long as the clock is behind, as before.

**The cost.** A fourth form of the record, in format 9, which is up to 6 bytes longer.

**Tests.** `tests/faults/late_writes/test_slow_clocks_behind_proxies.py`, whose second test is marked.
