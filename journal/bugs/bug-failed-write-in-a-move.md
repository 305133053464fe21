# While a bucket moved, a failed write undid a later swap

**How it showed.** An AI tester found it. A site was cut off while a bucket was draining, which keeps it in that stage. A PUT or DELETE there got 503. Its client wrote the key again elsewhere, in parts or with `If-Match`,
and got 200. When the site returned, the failed write came out on top, for 16 keys of 16.

**The cause.** The failed write lay on one replica of the new set. A quorum there showed no entry, so the swap was made in the old set. Any entry of the new set lies over the old, whatever its stamp.

**The fix.** Until the old set is final, a plain write of an object first stores an **intent** on a quorum of the new set: a tombstone of a kind of its own, which the move's hold keeps. A swap that finds an intent
and no entry waits. Either the write shows, and the swap follows it in the new set, or the old set becomes final, and the swap's stamp buries the write there. A plain write that would end in the old set fails if it finds one. This has no model, since it only holds requests back.

**Not chosen.** Copying the swap's result into the new set would bury an acknowledged write that raced it. Asking all three replicas would fail every completion in that bucket for as long as a site is away.

**What it costs.** By the code: while a bucket drains and freezes, which takes about 12 s, each gateway's first plain write of a key takes a trip more. A swap reads one more key, in the same trip. If a write fails between
its intent and its end, swaps of that key wait for the freeze. While a site is away they then get 503, until a plain write of the key succeeds. Format 7 gains the kind 21.

**Test.** `test_a_write_in_a_moving_bucket_is_not_undone_by_one_that_failed_before`, in `tests/faults/late_writes/test_buried_swaps.py`.
