# A returning node brought failed deletions back

A model found it on real nodes of ba22673. No release had it: [the fix of bug 417](bug-417-506-509-returns.md) caused it.

**How it showed.** A DELETE fails at a node that is being cut off, and its tombstone lies only there. Hours later the node is put back into the layout, or returns while another is dead. Reads then spread the tombstone, which destroyed
up to 14 of 40 versions that had been protected since. If it was purged first, those keys got 503 while a site was away.

**The cause.** Such a node now prunes, where 0.4 erased. Comparisons leave out the tombstones that any replica may have purged, so the prune never saw these. A mirror had hidden that, by fetching the live version over them.
The model's prune compares everything, so it could not show this.

**The fix** (`table/src/repair/uncompared.rs`). After a mirror or a prune, and before it votes, the node drops all that comparisons leave out.

**The cost.** Where it holds such entries, it reads the partition's index by time once.

**Tests.** `a_node_that_is_put_back_into_the_layout_brings_no_failed_deletion_with_it`, and `tests/faults/layout/test_old_tombstones.py`.
