# Leaving stand-ins

A model found it on real nodes of 3420cf1.

**How it showed.** If a stand-in gives way to another while a second replica is still catching up, recent objects get 503 while the third replica's site is away; a leaving node of 0.4 erases their second copy.

**The cause,** by reading. cluster/src/layout/rebalancer.rs:63: the new stand-in says `filled` at once, since `defers_blocks` (model/src/layout/stand_ins.rs:56)
lost `&& !has_leavers()`. Porto says `filled` too: `blocks_complete` knows only the references that it has heard of. 332's doubt
(`may_lack_references_since`) went into problems.rs only.

**The fix.** While a leaver waits, a replica beside a stand-in says that it is filled only once it has caught up. Before format 9 the stand-in fetches all blocks, as in 0.4. The leaver is dismissed a round of repair later.

**Test.** `tests/faults/layout/test_leaving_stand_ins.py`.
