# Bug 2334: deletions left traces past any quota

A model found it, on real nodes. Under a quota of 10 kB, 40,000 deletions of made-up keys in a bucket that was open to imports left 11 MB on each node, in 31 s.

**The cause.** Each deletion leaves a trace until the import is finished, so that the key does not arrive later. Nothing counted those.

**The fix** (`quota/traces.rs`). In such a bucket a gateway counts each member's write and deletion against an allowance: one for each 64 bytes of the quota, or 100 for each object.
Beyond that it reads first, and refuses only a key that has neither an entry nor a trace. So a real key can always be deleted, and what got 204 has its trace.

| Option, judged by reading | What is wrong with it |
|---|---|
| No trace for an absent key | The key arrives with the next run, although its deletion got 204 |
| Refuse all deletions beyond an allowance | Deleting must work at a full quota |
| Count only deletions | She stores empty objects through one node and deletes them through another, or by a rule. Those deletions cannot be refused |
| Count the traces on the replicas | They lie in all partitions, so each count would ask all |

**The cost.** Beyond the allowance each change takes a read more, and a new key gets 403 through that node until the import is finished.
As with failed uploads, each node has its own allowance, and a restart forgets it. So the bound is a multiple of the quota (known issue 2652).

**The tests.** `traces_are_bounded_by_a_quota_and_a_full_one_lets_members_delete` in the simulator, and `tests/test_import_quotas.py`.
