# A write that had failed undid a later change that kept the bytes

**How it showed.** A node was cut off, and its PUT or DELETE got 503. The write lay on that node's own replica. The member changed the object's tags through another node, and got 200.
When the first node returned, the failed write replaced the object and its tags. An AI tester found it, and also the second of these cousins:

- An add-only key sent an object's bytes again and got 200. Then a DELETE that had failed before took the object away.
- With versioning suspended, a PUT failed, and the member deleted the `null` version. It appeared afterwards.
- DeleteBucket failed, CreateBucket got 200, and then the bucket was gone.

**Cause.** A later write beats a failed one by its stamp. But an [edit](../decisions/edits.md) is stamped just above the version that it changes, and the cousins answered from a read and stored nothing.

**Fix.** A change of tags or ACL is a [swap](../decisions/conditional-writes.md), under a stamp of its own time. It is made from whatever object the key holds when the swap has its promises, so overwrites cannot starve it.
The add-only key and the deletion store the key's entry again under a new stamp. CreateBucket takes a ballot if it finds a deletion begun, which finishes or buries that.

**Not chosen.** To keep the edit where all three replicas show nothing newer. The failed write may still be on its way, or in a frozen gateway.

**Looked at, and left.** A refusal, such as 412 or 404, can be followed by an earlier failed write, and so can an expiry. Neither is a write that was acknowledged. Settings always take a ballot.

**What is left.** Until an upgrade from 0.2 has ended, nodes cannot swap, and tags change by edits as before.

**Cost.** Counted from the code: a change of tags takes three trips in place of four. For about an hour afterwards its key takes no fast writes, and a plain write at that very moment may have to be finished as a late one.
It now counts as newer than a stalled upload, which gets 503 where it would have replaced the object. The add-only key's repetition takes three more trips, and the deletion of a missing `null` version two.

**Tests.** `testing/sim/tests/scenarios/failed_writes.rs` and `tests/faults/late_writes/test_failed_writes.py`. The scenarios that stage an edit's calls now ask for edits, and so do a third of the random runs.
