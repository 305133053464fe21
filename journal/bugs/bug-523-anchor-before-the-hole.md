# Bug 523: a restored index of blocks could pass for the current one

**How it showed.** Only by a model's reading of [the earlier fix](bug-blocks-beyond-a-restored-pack.md). A backup takes `blocks/index`, blocks are freed, and the node crashes within a second.
After a restore in place, the index's anchor is still there, and freed blocks count as held until the scrub.

**The cause.** The anchor was replaced up to a second after the hole was made.

**The fix** (`disk/src/blocks/shelf/mod.rs`). It is replaced before. If that fails, as on a full disk, the hole is made all the same, and the anchor follows as soon as it can. Otherwise such a disk could never free anything.

**The cost.** Three more syncs for each group of blocks that are freed together, during which that disk's writes wait. It was three a second.

**The test.** `the_anchor_of_an_earlier_index_is_gone_as_soon_as_a_block_is_freed`.
