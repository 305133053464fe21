# Bugs 840 and 841: counts that were still taken for more than they are

A model found both by reading what [bug 780](bug-780-781-inexact-counts.md) had left, and another on real nodes.

**How 840 showed.** Each of two replicas had missed three other deletions of nine objects, and the third was away. An upload that fitted got `QuotaExceeded`.

**The cause.** The smaller of two replicas' counts was taken for a lower bound. It is none, since each may lack other deletions.

**The fix.** A shard on which no quorum agrees adds nothing to the lower bound, so no write is refused by it without a walk. Reading showed a second way to the same answer: a later count could take the place of a walk before the write was judged.
Such a write now asks for another walk. That race has no test.
The test on real nodes still failed then. By reading, a disputed count that another node had published could arrive during the wait for a walk, and overrule the gateway's own. That now calls for another count.

**How 841 showed.** Amid a stalled move, `key show` said 50 objects of 100. The list of accounts and the members' page went by the same count.

**The fix.** `key show` counts as `account show` does, and says "up to" where it cannot tell. The other two walk up to 5,000 objects, and a member is charged for that as for a listing.
The page is loaded often, and a walk of 20,000 would take four seconds of her allowance each time. Beyond 5,000 they still show the running count, unmarked. That stays as known issue 841.

**The cost.** A full bucket whose replicas differ is walked before a refusal. If it is large, uploads mostly get 503 in place of 403 until two replicas agree.

**Tests.** In `counts.rs`, `deleting_makes_room_while_each_of_two_replicas_lacks_other_deletions` and the two of what a member is shown. `tests/faults/buckets/test_counts.py` has 840 on real nodes, and the commands.
