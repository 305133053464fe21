# Quotas and `bucket delete` took a bound for the count

A model found both on real nodes.

**How 780 showed.** One replica's `meta/` turned read-only, and a member emptied her bucket. Every upload still got `QuotaExceeded`. A full replica, or one that was catching up, did the same.

**How 781 showed.** A move waited for a site. `bucket delete` named 50 objects of 100, and deleting made no room.

**The cause.** A count was the greater of two replicas' numbers, and the greater of a move's two sets. That is too high after deletions, and too low if each side has objects that the other lacks. Its users took it for exact.

**The fix.**

- If two replicas differ, the third is asked (`table/src/coordinator/tally.rs`). Equal digests from a quorum are exact, since one of them has each acknowledged write. So the fingerprint of [bug 312](bug-312-408-forced-deletions.md) still changes with every write.
- Otherwise, and amid a move, a census has bounds, and a **walk** adds up a listing (`objects/src/buckets/usage.rs`).
- A write that would fit by the lower bound is refused only after a walk that began after it did, and otherwise gets 503 (`objects/src/quota/walks.rs`). The gateway remembers by how much the sets of a move overlap, so later writes need no walk.
- An operator's look walks up to 20,000 objects. Beyond that it says "up to" the sum of both sets. A deletion is refused while replicas differ on a bucket that is too large to walk.

| Option | Why not |
|---|---|
| The sum of both sets for quotas | Every move of a bucket that is over half full would hold up its uploads |
| 503 for every inexact count | A move can wait for days, and deleting would not help |
| Replicas count what the new set hides | The two sets lie on different nodes |

**The cost.** No call or format changes, and a PUT with room pays nothing. A disputed count takes one more call for each such shard, and waits up to a second for it. A refusal amid a move takes half a second and a listing.
One gateway walks 1,000 entries a second for one quota on average. So a large bucket that is full and moving mostly answers 503, and not 403.

**What is left.** A moving bucket may still reach twice its quota. The lower bound could be too high, and some counts made no walk, which became [bugs 840 and 841](bug-840-841-false-bounds.md).

**Tests.** The first five scenarios of `counts.rs`, and `tests/faults/buckets/test_counts.py`.
