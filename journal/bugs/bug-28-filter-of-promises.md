# A slow lookup could miss a partition's first promise

**How it showed.** By reading. The [filter of promises](../decisions/conditional-writes.md) lay in the binary's wiring, so no simulated run had it. Staged in the simulator, a GET
returned a failed write, and afterwards a conditional write took effect whose condition was the version before that. Release 0.2 has no conditional writes.

**Cause.** A replica must not vote for an entry that is *late*: one that reached it after it had promised a swap. So a vote reads the entry and then its promise.
The filter decided that the partition has no promise *before* the lookup, which may then wait for the disk. If the partition had its first promise meanwhile, and
repair then brought an older write of that key, the lookup returned that write with no promise beside it.

**Fix.** The filter looks again once the lookup has ended. If the partition may have a promise by then, it reads the row that it had skipped (`filter_looks_again`).
And the replica wraps its own store in the filter, so the simulator runs what ships. That drew every seed anew.

**Cousins**, by reading. A listing scans for promises after its page, and the collector's lookups pass the filter by and name the promises last. The real store looks rows up in the order
given, and its cache drops a row before a commit changes it. The simulated disk is harsher, and may read the rows of one lookup in any order.

**Cost.** One more load of an atomic for each vote, and one more lookup for the votes that overlap a partition's first promise. Not measured. No format or call has changed.

**Tests.** The scenario `a_lookup_that_waits_through_a_partitions_first_promise_does_not_vote_for_a_late_entry`, which the judge fails without the rule, and the filter's unit test.
