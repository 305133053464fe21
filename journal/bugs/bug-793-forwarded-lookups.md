# Bug 793: a node that reached one other site refused good keys

A model found it on real nodes, when [loosened assertions were restored](bug-791-794-what-loosened-tests-hid.md).

**The cause.** Since [bug 373](bug-373-leases-by-node.md), a node that is cut off from its site's voter and from a second site has no leases. So it looks up each request's key and bucket, and may reach only one of their replicas.
A replica in its own site is waited for for 8 s at each lookup, which would explain the requests that got no answer.

**The fix** (`table/src/coordinator/forwarded_lookup.rs`). A node that knows a quorum to be out of its reach also asks a node of another site to make the lookup, and takes the first answer.
That lookup lies within its own in time, so no rule of the registers changes, and nothing was modelled. Forwarding leases was rejected: their proof rests on who has asked whom, and when.

**The cost.** Call 248, which a node can do without, so it needs no format. Such a lookup takes a trip more. One that fails may take a trip longer to do so, and 2 s at most.
The other node is picked at random among the sites in reach, so with several of those a request may need a retry. Changes of keys and buckets are not forwarded.

**Tests.** `a_node_that_reaches_one_other_site_obeys_good_keys_and_no_revoked_one`, and `tests/faults/rights/test_partial_cuts.py`.
