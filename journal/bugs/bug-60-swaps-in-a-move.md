# Bug 60: swaps wait or fail while their bucket moves

A model found it on real nodes. **Two parts are open.**

Its four marked tests passed either way. They have passed since the old set [outlasts its swaps](../decisions/bulk-work.md) by 8 s, and are now strict. Seed 826049 of `--moves --swaps` passes at 9165a8e6 even with `--strict`.
It draws another run there, so that proves nothing, and its slow PUT was not traced. The failure that lasted was [bug 463](bug-463-keys-with-an-intent.md).

| What stays | Why | Considered, not built |
|---|---|---|
| A swap waits while the old set is frozen and not yet final. With a silent replica it took 4.4 s in the simulator (`--shards --swaps`, seed 1014 at 9165a8e6). So does a read that must settle its key | The replicas can be compared only while nothing changes | Closing the key in place of waiting. That needs a ballot, which a frozen shard refuses |
| A swap gets 503 if its gateway stands still or is cut off after an attempt, for the 10 s until the old set is erased | The lineage that tells its fate is gone | Copying lineages would have to give the same bytes from every node, and they are purged at different times. Comparing heads cannot tell "never made" from "made and deleted" |

**Tests.** The last two scenarios of `swaps_in_moves.rs` are marked, and show these every time.
