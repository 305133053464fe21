# The check for room counted no small object

**How it showed.** A dead node was replaced although the rest of its site had no room for its small objects, and the survivor filled up. A reading of 6f2fd36 found it.

**The cause.** A node that was asked how much it stores answered with its blocks alone.

**The fix.** It answers with all that counts against its capacity. `layout remove` and the sizes in `layout show` go by the same figure.

**The cost.** None. A node of 0.2 still answers with its blocks.

**Tests.** `the_room_that_a_removal_needs_counts_small_objects`. On real nodes, and slow: `test_a_dead_node_is_not_replaced_if_small_objects_would_overfill_the_rest`.
