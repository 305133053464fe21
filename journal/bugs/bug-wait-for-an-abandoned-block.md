# `wait --allow-absent` waited for a block that no object needed

**How it showed.** `planned_restarts` failed once on a very busy machine. With porto cut off, `cobble wait --allow-absent` did not return.

**The cause.** An upload stores a block and its reference in its gateway's site first. Repair can spread the reference before the block has crossed a slow line. If the site is cut off then, the others have
a reference to a block that only the absent node has. The upload was never acknowledged. Yet they counted the block as missing and endangered until the site returned, so `status` said that data was at risk.

**The fix** (`blocks/src/resync/losses.rs`). A block that only an absent node may have is treated like a lost one: it is reported only if an object needs it. It is still fetched when the node returns.

**The cost.** A quorum read for each such block, in each look at its partition. The asking ends at the first one that is needed.

**The test.** `a_block_that_only_an_absent_node_has_is_reported_only_if_an_object_needs_it`.
