# Bug 506: with four sites, a node that returns beside a dead one is not used again

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** Four sites have one node each. Graz is off and gets stand-ins, porto dies, and graz returns. Three sound sites run, but graz stays absent, porto gets no stand-ins,
and 12 of 16 partitions keep two replicas. When gent was lost too, all 200 reads got 503. Removing porto from the layout ends the wait.

**Cause.** Two rules of `crates/cluster/src/layout/relief.rs` wait for each other. `is_calm` keeps graz out while porto is a silent replica.
And only graz could relieve porto, but no offer is taken from a node that is absent anywhere.

**It is open,** and no fix was tried.

**A possible fix.** Let one version give graz its place back, and make its stand-in porto's. Only handing the place back would make graz vital while it enters.

**Test.** `test_a_node_that_returns_beside_a_dead_one_is_used_again` in `tests/faults/test_second_failures.py`, which is expected to fail.
