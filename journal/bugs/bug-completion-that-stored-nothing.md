# A repeated completion got 200 and stored nothing

**How it showed.** The disks were full, and a completion got 507. The member deleted the old object to make room, and completed again. That got 200, and the key
held nothing. The same followed a hang-up, a revoked right, or the death of the gateway between listing its attempt and making it. The bug came with
[the fix of repeated completions](bug-03-uploads-once.md), and no release has it.

**The cause.** Without versioning, any listed attempt counted as made and then overwritten once a plain write had followed its base. That is true to a client only
if the write came while its request was under way. Afterwards it may have seen that the attempt had failed.

**The fix.** Only the request that listed an attempt takes it for overwritten, and only if its client still waits. Any other goes by the lineage, and is in doubt where that
does not tell. A completion that is refused for want of room, or by its last look, settles its attempt before it answers. A move settles attempts before it begins too, while their lineages can be read.

**The cost.** An upload whose gateway died or lost its quorum between those two steps, and whose key then gets a plain write, is left in doubt: each repetition gets 503, and the file has to be
uploaded again. So is one that was made, if its gateway dies and its key is written while the bucket moves. That was known issue 3, and most of it has been [mended since](bug-56-57-58-rivals-for-one-key.md). The model has the new rule, but no property that needs it, since it has no clients.

**The tests.** `tests/faults/late_writes/test_failed_completions.py`, and `a_repetition_undoes_no_write_that_replaced_the_object`, which had accepted such a 200.
