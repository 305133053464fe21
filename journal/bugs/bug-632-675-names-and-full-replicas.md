# Bugs 632 and 675: two fixes that made other things wait

Models found both on real nodes.

## 632: a deleted bucket's name

**How it showed.** With two of five sites away, 46 of 48 deleted names could not be used again.

**The cause.** Since bug 416, CreateBucket listed every shard of the name's last bucket, and released its holdings, even if the deletion had done all that.

**The fix** (`objects/src/upkeep/remains.rs`). Whoever has cleared the bucket sets `held_bytes` to 0 in its record, which needs no new format. CreateBucket then looks for late parts for at most a second, and goes on whatever comes of it.
A bucket whose clearing has not ended still needs its shards, or its uploads would take room for good.

**The cost.** DeleteBucket changes the register a third time.

**Tests.** The last scenario of `buckets.rs`, and `test_names_used_again.py`.

## 675: copies that fill a disk

**How it showed.** A move stayed in Copying for good if one replica had room for the bucket only once.

**The cause.** Since [bug 651](bug-651-670-old-objects-on-two-replicas.md) the old set stayed whole until every entry had three copies, for which only erasing it could make room.

**The fix** (`objects/src/upkeep/third_copies.rs`). A move that has run out of room erases the old entries that have their three copies, and goes on. A reader may have missed such a copy, and be about to find the old set empty.
So the mover first takes a step in the record and seals all three old replicas with it, and that reader starts again. Swaps take the set for cleared from then on. `status` and `bucket show` say whether a move waits for room or for a replica.

**Bug 731** showed in that fix's scenario, with three small disks and `COBBLE_SEED_SHIFT=5000`. A read met a copy that only one replica had taken, found no room to write it back, and got 507.
It now asks for the highest stamp, and if that is the copy's, answers from the old set. Listings were not examined.

| Rejected, on paper | Why |
|---|---|
| Do not wait for a full replica | That is bug 651 again |
| Wait for each entry's third copy in Clearing | Readers no longer look at the old set, so after a loss old objects would be missing for a while |
| Refuse a move that will not fit | Disks also fill during a move |

**The cost.** None while there is room. Each round checks the old entries again, and takes at least 8 s. It needs format 9.

**What stays** as known issue 675: a node that is full, and holds nothing of the old shards that could be erased, still holds the move up.
If the copies fill all three disks, it stalled in one draw of eleven (`COBBLE_SEED_SHIFT=5000`). That was not traced.

**Tests.** The last three scenarios of `versions/full_disks.rs`, of which two are marked, and `test_moves_that_fill_a_replica.py`. The model `third_copies.rs` has the wait of bug 651 and the reader's race. No scenario stages that race.
