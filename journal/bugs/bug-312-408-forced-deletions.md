# `bucket delete` destroyed what it had not shown, and Ctrl-C left a bucket suspended

A model found both on real nodes of 774372d.

**How 312 showed.** While the operator read the question, a member overwrote a file with one of the same size, or another member took the bucket's name. The operator agreed, and the new bytes went.

**The cause.** What was shown was sent back as names and two sums.

**The fix.** Replicas already kept a sum over the stamps of what they count. A count now adds those sums and the buckets' ids into a **fingerprint**, which the command and the dashboard send back. One replica of every quorum has each acknowledged write, so any such write changes it.
The second count is now also made if somebody else has just suspended the bucket. Suspending before the question was rejected: it shuts members out for as long as nobody answers, and does not stop a name from changing hands.

**How 408 showed.** After Ctrl-C the bucket was neither served nor deleted. The handler suspends, counts and orders, and was dropped with its connection.

**The fix** (`admin/src/routes/mod.rs`). Every request that changes something runs in a task of its own.

**The cost.** A deletion is also refused if objects were deleted, the bucket moved or a late copy arrived while the question was open. The operator runs it again. Ctrl-C no longer stops a change that has reached the node.

**Tests.** `tests/faults/buckets/test_forced_deletions.py`. The other member's bucket there is exactly as large as the one shown.
